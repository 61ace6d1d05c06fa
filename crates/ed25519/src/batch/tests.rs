//! Boundary values that signatures cannot be made to reach, compared with `num-bigint` and
//! `curve25519-dalek`. Each vector test exists once for each backend, and fails without its hardware.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;

use super::decompress::decompress_with_hints;
use super::field::{Element, Limbs, Unreduced};
use super::multiscalar::{choose_layout, compute_bias, is_sum_small_order};
use super::point::AffinePoints;
use super::scalar::LongScalar;
use super::vector::{MAX_LANE_COUNT, avx2, ifma};
use super::*;

const MAX_MASKED_LIMB: u64 = (1 << 51) - 1;
const MAX_ELEMENT_LIMB: u64 = (1 << 51) + (1 << 18) - 1;
const MAX_UNREDUCED_LIMB: u64 = (267 << 52) - 1;

fn decompress_points<V: Vector>(encodings: &[[u8; 32]]) -> Option<Vec<AffinePoints<V>>> {
    decompress_with_hints(encodings, &[]).map(|(points, _)| points)
}

/// Defines a test whose body is generic over the vector type `V`.
macro_rules! define_vector_test {
    (fn $name:ident() $body:block) => {
        mod $name {
            use super::*;

            struct Test;

            impl Task for Test {
                type Output = ();

                fn run<V: Vector>(self) {
                    V::call_outlined(
                        #[inline(always)]
                        || $body,
                    )
                }
            }

            #[test]
            fn on_avx2() {
                avx2::run_if_supported(Test).expect("this test requires AVX2 and FMA");
            }

            #[test]
            #[ignore = "requires AVX-512 IFMA"]
            fn on_ifma() {
                ifma::run_if_supported(Test).expect("this test requires AVX-512 IFMA and DQ");
            }
        }
    };
}

fn get_field_order() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// Returns every sequence of five limbs from `choices`.
fn list_limb_combinations(choices: &[u64]) -> Vec<[u64; 5]> {
    let get_limb =
        |number: usize, index: u32| choices[number / choices.len().pow(index) % choices.len()];
    (0..choices.len().pow(5))
        .map(|number| [0, 1, 2, 3, 4].map(|index| get_limb(number, index)))
        .collect()
}

fn join_limbs(limbs: [u64; 5]) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |integer, &limb| (integer << 51) + limb)
}

#[track_caller]
fn assert_congruent<V: Vector>(actual: Limbs<V>, max_limb: u64, expected: BigUint) {
    let limbs = actual.map(|limb| {
        let mut words = [0; MAX_LANE_COUNT];
        limb.store_words(&mut words);
        words[V::LANE_COUNT - 1]
    });
    assert!(limbs.iter().all(|&limb| limb <= max_limb), "{limbs:x?} exceeds {max_limb:x}");
    assert_eq!(join_limbs(limbs) % get_field_order(), expected % get_field_order());
}

/// Checks the square of each of `operands` and the product of each pair.
#[inline(always)]
fn assert_products<V: Vector>(operands: &[[u64; 5]]) {
    for &left in operands {
        let element = Element::<V>::splat_limbs(left);
        assert_congruent(element.square().0, MAX_UNREDUCED_LIMB, join_limbs(left).pow(2));
        for &right in operands {
            let product = element.multiply(&Element::splat_limbs(right));
            assert_congruent(product.0, MAX_UNREDUCED_LIMB, join_limbs(left) * join_limbs(right));
        }
    }
}

fn convert_scalar(scalar: LongScalar) -> Scalar {
    Scalar::from_bytes_mod_order(bytemuck::must_cast([scalar.low, scalar.high]))
}

define_vector_test! {
    fn products_are_exact_and_bounded_at_limb_boundaries() {
        assert_products::<V>(&list_limb_combinations(&[0, MAX_MASKED_LIMB, MAX_ELEMENT_LIMB]));
    }
}

define_vector_test! {
    fn products_are_exact_and_bounded_at_rounding_boundaries() {
        // Products of these limbs are at and next to 2^50 modulo 2^51, where the FMA backend's
        // remainder changes sign. Equal limbs put all remainders at the same extreme.
        let half = 1 << 50;
        let choices =
            [1, 3, 1 << 25, half - 1, half, half + 1, MAX_MASKED_LIMB, 1 << 51, (1 << 51) + 1];
        let mut rng = ChaCha20Rng::seed_from_u64(51);
        let mut operands = choices.map(|limb| [limb; 5]).to_vec();
        for _ in 0..100 {
            operands.push([(); 5].map(|()| choices[rng.next_u32() as usize % choices.len()]));
            operands.push([(); 5].map(|()| rng.next_u64() % (MAX_ELEMENT_LIMB + 1)));
        }
        assert_products::<V>(&operands);
    }
}

define_vector_test! {
    fn sums_and_differences_are_exact_and_bounded_at_limb_boundaries() {
        let operands = list_limb_combinations(&[0, MAX_MASKED_LIMB, MAX_UNREDUCED_LIMB]);
        for &left in &operands {
            for &right in &operands {
                let [a, b] = [left, right].map(|limbs| Unreduced(limbs.map(V::splat_word)));
                let difference = (get_field_order() << 11) + join_limbs(left) - join_limbs(right);
                assert_congruent(a.subtract(&b).0, MAX_ELEMENT_LIMB, difference);
                assert_congruent(a.add(&b).0, MAX_ELEMENT_LIMB, join_limbs(left) + join_limbs(right));
            }
        }
    }
}

define_vector_test! {
    fn zero_and_parity_tests_use_the_canonical_value() {
        let near_mask = [19, 18, 17, 1, 0].map(|offset| MAX_MASKED_LIMB - offset);
        let choices = [&near_mask[..], &[0, 1, 1 << 51, MAX_ELEMENT_LIMB]].concat();
        for limbs in list_limb_combinations(&choices) {
            let expected = join_limbs(limbs) % get_field_order();
            let element = Element::<V>::splat_limbs(limbs);
            assert_eq!(element.find_zero_lanes() != 0, expected == BigUint::ZERO, "{limbs:x?}");
            assert_eq!(element.find_odd_lanes() != 0, expected.bit(0), "{limbs:x?}");
        }
    }
}

define_vector_test! {
    fn decompression_matches_the_library_at_limb_boundaries() {
        let mut ys = list_limb_combinations(&[0, 1, MAX_MASKED_LIMB]);
        for offset in 0..40 {
            ys.push([offset, 0, 0, 0, 0]);
            ys.push([offset, 0, 0, 0, 0].map(|limb| MAX_MASKED_LIMB - limb));
        }
        for (index, y) in ys.iter().flat_map(|&y| [y, y]).enumerate() {
            let mut bytes = (join_limbs(y) + (BigUint::from(index % 2) << 255u8)).to_bytes_le();
            bytes.resize(32, 0);
            let encoding: [u8; 32] = bytes.try_into().unwrap();
            // The encoding moves through all lanes and chains, after points with a scalar of 0.
            let mut encodings = vec![NEGATED_BASE_POINT; index % 37];
            encodings.push(encoding);
            let expected = CompressedEdwardsY(encoding).decompress();
            assert_eq!(decompress_points::<V>(&encodings).is_some(), expected.is_some(), "{y:x?}");
            if let Some(point) = expected {
                let mut scalars = vec![0; index % 37];
                scalars.extend([2, 1]);
                encodings.push((-point - point).compress().0);
                let points = decompress_points::<V>(&encodings).unwrap();
                assert!(is_sum_small_order(&points, &[], &scalars), "{y:x?}");
            }
        }
    }
}

define_vector_test! {
    fn a_hint_spares_a_square_root_only_if_it_is_a_root_and_never_changes_a_point() {
        let build_encoding = |factor: u8| EdwardsPoint::mul_base(&Scalar::from(factor)).compress().0;
        let encodings = Vec::from_iter((0..26).map(build_encoding));
        let decompress = |encodings: &[[u8; 32]], hints: &[[u8; 32]]| {
            let (points, hinted_count) = decompress_with_hints::<V>(encodings, hints)?;
            let roots = points.iter().flat_map(|lanes| lanes.compute_x().encode().into_iter().take(V::LANE_COUNT));
            Some((Vec::from_iter(roots.take(encodings.len())), hinted_count))
        };
        let (roots, _) = decompress(&encodings, &[]).unwrap();
        assert_eq!(decompress(&encodings, &roots), Some((roots.clone(), 24)));
        for index in 1..24 {
            // A key and its negation share a slot of the cache.
            let mut negated = encodings.clone();
            negated[index][31] ^= 0x80;
            let (negated_roots, _) = decompress(&negated, &[]).unwrap();
            assert_ne!(negated_roots, roots);
            assert_eq!(decompress(&negated, &roots), Some((negated_roots, 24)));
            for wrong_hint in [[0; 32], [0xff; 32], roots[index + 1]] {
                let mut hints = roots.clone();
                hints[index] = wrong_hint;
                let expected = (roots.clone(), index - index % V::LANE_COUNT);
                assert_eq!(decompress(&encodings, &hints), Some(expected), "index {index}");
            }
            // No point has the `y` coordinate 2.
            let mut invalid = encodings.clone();
            invalid[index] = std::array::from_fn(|byte_index| if byte_index == 0 { 2 } else { 0 });
            assert_eq!(decompress(&invalid, &roots), None, "index {index}");
        }
    }
}

define_vector_test! {
    fn a_batch_replaces_a_wrong_cached_root() {
        let keys = Vec::from_iter((0..16).map(|index| crate::SigningKey::from_seed(&[index + 16 * V::LANE_COUNT as u8; 32])));
        let pairs = Vec::from_iter(keys.iter().map(|key| (key.get_public_key(), key.sign(b"message"))));
        let items = pairs.iter().map(|(public_key, signature)| Item { public_key, message: b"message", signature });
        let (items, key) = (Vec::from_iter(items), &pairs[3].0);
        assert!(verify_batch::<V>(&items, &[1; 32]));
        let expected = root_cache::find_root(key).unwrap();
        root_cache::insert_root(key, [7; 32], 0);
        assert!(verify_batch::<V>(&items, &[2; 32]));
        assert_eq!(root_cache::find_root(key), Some(expected));
    }
}

define_vector_test! {
    fn extreme_digits_give_the_library_sum_in_every_window_layout() {
        let point = EdwardsPoint::mul_base(&Scalar::from(215u8));
        let lane_bits = 128 / V::LANE_COUNT as u32;
        let mut point_counts: Vec<usize> = (1..1000).collect();
        point_counts.dedup_by_key(|point_count| choose_layout(lane_bits, *point_count));
        assert_eq!(point_counts.len() as u32, lane_bits / 4 - lane_bits / 8 + 1);
        for point_count in point_counts {
            // `!bias` makes every digit the largest, and `-bias` makes every digit the smallest.
            let bias = compute_bias::<V>(&choose_layout(lane_bits, point_count));
            assert!(bias < (1 << 127) + (1 << 124));
            for half in [0, 1, u128::MAX / 0xffff, u128::MAX, bias, !bias, bias.wrapping_neg()] {
                let long_scalar = LongScalar { low: half, high: half & (u128::MAX >> 2) };
                let short_scalar = long_scalar.high;
                let total = convert_scalar(long_scalar) * Scalar::from(point_count as u64)
                    + Scalar::from(short_scalar);
                let mut encodings = vec![point.compress().0; point_count + 1];
                encodings.push((-point * total).compress().0);
                let points = decompress_points::<V>(&encodings).unwrap();
                let long_scalars = vec![long_scalar; point_count];
                assert!(is_sum_small_order(&points, &long_scalars, &[short_scalar, 1]), "{half:x}");
                assert!(!is_sum_small_order(&points, &long_scalars, &[short_scalar + 1, 1]));
            }
        }
    }
}

#[test]
fn product_sums_are_congruent_and_below_2_to_the_254() {
    let mut total = ProductSum::default();
    let mut expected_total = Scalar::ZERO;
    for coefficient in [0, 1, u64::MAX.into(), 1 << 64, u128::MAX] {
        for word_mask in 0..256 {
            let words: [u64; 8] = std::array::from_fn(|index| (word_mask >> index & 1) * u64::MAX);
            let expected = Scalar::from(coefficient)
                * Scalar::from_bytes_mod_order_wide(&bytemuck::must_cast(words));
            let mut product = ProductSum::default();
            product.add_product(coefficient, &words);
            total.add_product(coefficient, &words);
            expected_total += expected;
            for (actual, expected) in
                [(product.reduce(), expected), (total.reduce(), expected_total)]
            {
                assert!(actual.high < 1 << 126);
                assert_eq!(convert_scalar(actual), expected, "{coefficient:x} * {words:x?}");
            }
        }
    }
}
