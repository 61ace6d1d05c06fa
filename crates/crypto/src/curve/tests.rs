//! Compares the bulk operations, on whichever backend this processor selects, with blst.

use std::cell::Cell;

use super::ifma::Backend;
use super::pairing::multiply_pairings;
use super::*;
use crate::{
    Aggregator, ConsensusSecretKey, DecryptionKey, DkgSession, Hash, Randomness, SigningKey,
};

thread_local! {
    /// How often this thread has tried to select the vector backend.
    pub(super) static DETECTION_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Samples a curve point outside the subgroup, with overwhelming probability.
fn sample_curve_point<const N: usize, P>(
    randomness: &mut Randomness,
    decompress: fn(&[u8; N]) -> Option<P>,
) -> P {
    loop {
        let mut bytes = randomness.sample_bytes::<N>();
        bytes[0] = (bytes[0] & 0x3f) | 0x80;
        if let Some(point) = decompress(&bytes) {
            return point;
        }
    }
}

/// Samples a point of the first curve whose subgroup component is the identity.
pub(crate) fn sample_g1_torsion(randomness: &mut Randomness) -> G1 {
    let point = G1::from(sample_curve_point(randomness, G1Affine::decompress));
    point - point.project()
}

/// Samples a point of the second curve whose subgroup component is the identity.
pub(crate) fn sample_g2_torsion(randomness: &mut Randomness) -> G2 {
    let point = G2::from(sample_curve_point(randomness, G2Affine::decompress));
    point - point.project()
}

/// Returns `(0, 2)`, which has order 3.
pub(crate) fn get_point_of_order_three() -> G1Affine {
    G1Affine::decompress(&std::array::from_fn(|index| if index == 0 { 0x80 } else { 0 })).unwrap()
}

fn sample_edge_scalar(randomness: &mut Randomness) -> Scalar {
    match randomness.sample_index(6) {
        0 => Scalar::from_index(randomness.sample_index(34)),
        1 => -Scalar::from_index(randomness.sample_index(34)),
        2 => Scalar::sample_short(randomness),
        _ => Scalar::sample(randomness),
    }
}

#[test]
fn projection_removes_exactly_the_torsion() {
    let randomness = &mut Randomness::from_seed(1);
    let scalar = Scalar::sample(randomness);
    let (first, second) = (G1::get_generator() * scalar, G2::get_generator() * scalar);
    for torsion in [sample_g1_torsion(randomness), get_point_of_order_three().into()] {
        assert!(!(first + torsion).is_in_subgroup());
        assert_eq!((first + torsion).project().compress(), first.compress());
    }
    let torsion = sample_g2_torsion(randomness);
    assert!(!(second + torsion).is_in_subgroup());
    assert_eq!((second + torsion).project().compress(), second.compress());
}

#[test]
fn combination_is_right_for_identities_repeats_inverses_and_torsion() {
    let randomness = &mut Randomness::from_seed(2);
    for count in [0, 1, 2, 3, 7, 8, 9, 17, 31, 32, 33, 100] {
        let (mut points, mut scalars, mut logarithm_sum) =
            (Vec::new(), Vec::new(), Scalar::default());
        for _ in 0..count {
            let logarithm = Scalar::from_index(randomness.sample_index(5)) - Scalar::from_index(2);
            let torsion =
                [G1::default(), get_point_of_order_three().into(), sample_g1_torsion(randomness)];
            let scalar = sample_edge_scalar(randomness);
            points.push(
                (G1::get_generator() * logarithm + torsion[randomness.sample_index(3)]).to_affine(),
            );
            scalars.push(scalar);
            logarithm_sum = logarithm_sum + scalar * logarithm;
        }
        let expected = (G1::get_generator() * logarithm_sum).compress();
        assert_eq!(G1::combine(&points, &scalars).project().compress(), expected, "count {count}");
        assert_eq!(
            G1::combine_portably(&points, &scalars).project().compress(),
            expected,
            "count {count}"
        );
    }
}

#[test]
fn bulk_multiplication_matches_single_multiplication() {
    let randomness = &mut Randomness::from_seed(3);
    let base = G1::get_generator() * Scalar::sample(randomness);
    for count in [1, 3, 8, 61] {
        let mut sample_scalars =
            || (0..count).map(|_| sample_edge_scalar(randomness)).collect::<Vec<_>>();
        let scalars = sample_scalars();
        let points: Vec<_> = sample_scalars().into_iter().map(|scalar| base * scalar).collect();
        let results = G1::multiply_each(&points, &scalars);
        assert_eq!(results.len(), count);
        for (index, result) in results.iter().enumerate() {
            let expected = points[index] * scalars[index];
            assert_eq!(result.compress(), expected.compress(), "count {count}, index {index}");
        }
    }
}

#[test]
fn pair_multiplication_matches_single_multiplication() {
    let randomness = &mut Randomness::from_seed(9);
    let base = G1::get_generator() * Scalar::sample(randomness);
    for count in [1, 3, 8, 16, 301] {
        let [base_scalars, scalars, logarithms] = [(); 3]
            .map(|()| (0..count).map(|_| sample_edge_scalar(randomness)).collect::<Vec<_>>());
        let points: Vec<_> =
            logarithms.iter().map(|logarithm| (base * *logarithm).to_affine()).collect();
        let multiply =
            |i: usize| (base * (base_scalars[i] + logarithms[i] * scalars[i])).compress();
        let expected: Vec<_> = (0..count).map(multiply).collect();
        for multiply_pairs in [G1::multiply_pairs, G1::multiply_pairs_portably] {
            let products = multiply_pairs((base, &base_scalars), (&points, &scalars));
            assert_eq!(products.iter().map(G1::compress).collect::<Vec<_>>(), expected);
        }
    }
}

#[test]
fn only_the_two_constant_time_multiplications_take_secrets_to_the_vector_backend() {
    let randomness = &mut Randomness::from_seed(7);
    let signing_key = SigningKey::from_seed(&[1; 32]);
    let decryption_keys = [1, 2, 3, 4].map(|byte| DecryptionKey::from_seed(&[byte; 32]));
    let recipients = decryption_keys.iter().map(|key| (key.get_public_key(), 1)).collect();
    let dealers = vec![(signing_key.get_public_key(), 1)];
    let session = DkgSession::new(&[0; 32], 1, Hash::default(), dealers, recipients);
    let mut aggregator = Aggregator::new(&session);
    aggregator.add(&session.deal(0, &signing_key, randomness)).unwrap();
    let verified = aggregator.finish(randomness).unwrap();

    DETECTION_COUNT.set(0);
    session.deal(0, &signing_key, randomness);
    assert_eq!(DETECTION_COUNT.replace(0), 1);
    verified.decrypt_shares(0, &decryption_keys[0]).unwrap().sign(b"message", randomness);
    DecryptionKey::from_seed(&[5; 32]).prove_knowledge(b"context", randomness);
    let consensus_key = ConsensusSecretKey::from_seed(&[6; 32]);
    consensus_key.prove_possession(b"context");
    assert_eq!(DETECTION_COUNT.get(), 0);
    consensus_key.sign(b"message");
    assert_eq!(DETECTION_COUNT.get(), 1);
}

#[test]
fn secret_multiplication_matches_that_of_blst() {
    let randomness = &mut Randomness::from_seed(11);
    for index in 0..1000 {
        let point = G1::get_generator() * sample_edge_scalar(randomness);
        let scalar = sample_edge_scalar(randomness);
        assert_eq!(
            point.multiply_secret(&scalar).compress(),
            (point * scalar).compress(),
            "{index}"
        );
    }
}

#[test]
fn the_subgroup_check_refuses_torsion_of_each_order() {
    // The cofactor is 3 times the squares of the others, so their product is its exponent.
    const PRIMES: [u64; 5] = [3, 11, 10_177, 859_267, 52_437_899];
    let randomness = &mut Randomness::from_seed(12);
    assert!(G1::default().check_subgroup());
    for prime in PRIMES.into_iter().chain([1]).cycle().take(300) {
        let factor = if prime == 1 { 1 } else { PRIMES.iter().product::<u64>() / prime };
        let torsion = sample_g1_torsion(randomness).multiply_integer(&factor.to_be_bytes());
        let element = G1::get_generator() * sample_edge_scalar(randomness);
        for point in [torsion, element + torsion, (element + torsion).to_affine().into()] {
            assert_eq!(point.check_subgroup(), torsion.is_identity(), "order {prime}");
        }
        assert!(element.check_subgroup());
    }
}

#[test]
fn bulk_decompression_matches_single_decompression() {
    let randomness = &mut Randomness::from_seed(4);
    let mut encodings: Vec<[u8; 48]> = (0..2000).map(|_| randomness.sample_bytes()).collect();
    for flags in 0..8 {
        encodings.push(std::array::from_fn(|index| if index == 0 { flags << 5 } else { 0 }));
        encodings
            .push(std::array::from_fn(|index| if index == 0 { (flags << 5) | 0x1f } else { 0xff }));
    }
    let expected: Vec<_> = encodings.iter().map(G1Affine::decompress).collect();
    assert!(expected.iter().flatten().count() > 100);
    assert!(G1Affine::decompress_each(&encodings) == expected);
}

#[test]
#[ignore = "requires AVX-512 IFMA"]
fn vector_square_roots_are_right_without_the_fallback() {
    let backend = Backend::detect().expect("this test requires AVX-512 IFMA");
    let randomness = &mut Randomness::from_seed(5);
    let values: Vec<_> =
        (0..99).map(|_| sample_curve_point(randomness, G1Affine::decompress).0.y).collect();
    let square = |value: &blst::blst_fp| {
        let mut result = *value;
        // SAFETY: both pointers are references.
        unsafe { blst::blst_fp_sqr(&mut result, value) };
        result
    };
    let squares: Vec<_> = values.iter().map(square).collect();
    assert_eq!(
        backend.compute_square_roots(&squares).iter().map(square).collect::<Vec<_>>(),
        squares
    );
}

#[test]
#[ignore = "requires AVX-512 IFMA"]
fn vector_pairing_has_the_same_value_as_blst() {
    let backend = Backend::detect().expect("this test requires AVX-512 IFMA");
    let randomness = &mut Randomness::from_seed(6);
    for count in [0, 7, 8, 9, 33].into_iter().chain([1, 2, 3].repeat(100)) {
        let mut sample_nonzero = || {
            Some(sample_edge_scalar(randomness))
                .filter(|scalar| *scalar != Scalar::default())
                .unwrap_or(Scalar::from_index(1))
        };
        let first: Vec<_> =
            (0..count).map(|_| (G1::get_generator() * sample_nonzero()).to_affine()).collect();
        let second: Vec<_> =
            (0..count).map(|_| (G2::get_generator() * sample_nonzero()).to_affine()).collect();
        assert!(
            backend.multiply_pairings(&first, &second) == multiply_pairings(&first, &second),
            "count {count}"
        );
    }
}

#[test]
fn portable_pairing_has_the_same_value_as_blst() {
    let randomness = &mut Randomness::from_seed(10);
    for count in [0, 1, 2, 3, 8, 9, 20] {
        let sample_pair = |index: usize| {
            let logarithm = Scalar::sample(randomness).pow(index % 3);
            let first = G1::get_generator() * Scalar::sample(randomness);
            (first.to_affine(), (G2::get_generator() * logarithm).to_affine())
        };
        let (first, second): (Vec<_>, Vec<_>) = (0..count).map(sample_pair).unzip();
        let loops =
            first.iter().zip(&second).map(|(p, q)| blst::blst_fp12::miller_loop(&q.0, &p.0));
        let expected = loops.fold(blst::blst_fp12::default(), |product, factor| product * factor);
        assert!(multiply_pairings(&first, &second) == expected.final_exp(), "count {count}");
    }
}

#[test]
fn pairing_equation_treats_the_identity_as_one() {
    let (first, second) = (G1::get_generator(), G2::get_generator().to_affine());
    assert!(check_pairing_equation(G1::default(), &[]));
    assert!(check_pairing_equation(G1::default(), &[(first, second), (-first, second)]));
    assert!(check_pairing_equation(
        first,
        &[(first, second), (G1::default(), second), (first, G2Affine::default())]
    ));
    assert!(!check_pairing_equation(first, &[(first, G2Affine::default())]));
    assert!(!check_pairing_equation(G1::default(), &[(first, second)]));
}

/// A relay sends sums uncompressed, and two dealers can make one of their points have x = 0.
#[test]
fn both_encodings_accept_the_points_with_x_equal_to_zero() {
    let point = get_point_of_order_three();
    for point in [point, (-G1::from(point)).to_affine()] {
        assert!(G1Affine::decompress(&point.compress()) == Some(point));
        assert!(G1Affine::deserialize(&point.serialize()) == Some(point));
    }
}
