//! Products of pairings.

use std::sync::LazyLock;

use blst::*;

use super::ifma::Backend;
use super::{G1, G1Affine, G2, G2Affine};

/// Pairs that share the squarings of one Miller loop, which holds all of their lines.
pub(super) const MAX_PAIRS_PER_LOOP: usize = 8;

/// Returns whether `e(left, g2)` equals the product of `e(p, q)` over `right`. All points must be
/// in their subgroups.
pub(crate) fn check_pairing_equation(left: G1, right: &[(G1, G2Affine)]) -> bool {
    let generator = (-left, G2::get_generator().to_affine());
    let pairs =
        right.iter().chain([&generator]).filter(|(p, q)| !p.is_identity() && !q.is_identity());
    let (first, second): (Vec<G1>, Vec<G2Affine>) = pairs.copied().unzip();
    crate::work::record_pairings(first.len());
    let first = G1::batch_to_affine(&first);
    let product = match Backend::detect() {
        Some(backend) => backend.multiply_pairings(&first, &second),
        None => multiply_pairings(&first, &second),
    };
    product == blst_fp12::default()
}

/// The lines of one Miller loop: a tangent for each bit, and a chord for each bit that is set.
type Lines = [blst_fp6; 68];

/// The magnitude of the curve parameter `z`, which is negative.
const PARAMETER: u64 = 0xd201_0000_0001_0000;

/// Returns the bits of [`PARAMETER`] after the leading one.
pub(super) fn iterate_parameter_bits() -> impl Iterator<Item = bool> {
    (0..63).rev().map(|bit| (PARAMETER >> bit) & 1 == 1)
}

fn compute_lines(point: &G2Affine) -> Lines {
    let mut lines: Lines = std::array::from_fn(|_| blst_fp6::default());
    // SAFETY: `lines` has the 68 elements that the function writes.
    unsafe { blst_precompute_lines(lines.as_mut_ptr(), &point.0) };
    lines
}

/// Returns `(-2·x, 2·y)`, the factors of the second and the third coefficient of blst's lines.
fn compute_line_factors(G1Affine(point): &G1Affine) -> [blst_fp; 2] {
    let [mut doubled, mut x, mut y] = [blst_fp::default(); 3];
    // SAFETY: all pointers are references.
    unsafe {
        blst_fp_add(&mut doubled, &point.x, &point.x);
        blst_fp_cneg(&mut x, &doubled, true);
        blst_fp_add(&mut y, &point.y, &point.y);
    }
    [x, y]
}

/// Multiplies pairings of points other than the identity. The default `blst_fp12` is one.
///
/// Unlike `blst_miller_loop_n`, it computes the generator's lines only once.
pub(super) fn multiply_pairings(first: &[G1Affine], second: &[G2Affine]) -> blst_fp12 {
    static GENERATOR_LINES: LazyLock<Lines> =
        LazyLock::new(|| compute_lines(&G2::get_generator().to_affine()));
    assert_eq!(first.len(), second.len(), "one G2 point for each G1 point");
    let generator = G2::get_generator().to_affine();
    let mut product = blst_fp12::default();
    for (first, second) in first.chunks(MAX_PAIRS_PER_LOOP).zip(second.chunks(MAX_PAIRS_PER_LOOP)) {
        let get_lines =
            |point: &G2Affine| (*point != generator).then(|| Box::new(compute_lines(point)));
        let computed_lines: Vec<_> = second.iter().map(get_lines).collect();
        let lines = computed_lines.iter().map(|lines| lines.as_deref().unwrap_or(&GENERATOR_LINES));
        let pairs: Vec<_> = lines.zip(first.iter().map(compute_line_factors)).collect();
        product *= run_miller_loop(&pairs);
    }
    product.final_exp()
}

fn run_miller_loop(pairs: &[(&Lines, [blst_fp; 2])]) -> blst_fp12 {
    let mut product = blst_fp12::default();
    let target = &raw mut product;
    let steps = iterate_parameter_bits()
        .flat_map(|bit| [true, false].into_iter().take(1 + usize::from(bit)));
    // SAFETY: all pointers are valid, and blst allows an output to alias an input.
    unsafe {
        for (index, is_tangent) in steps.enumerate() {
            if is_tangent && index > 0 {
                blst_fp12_sqr(target, target);
            }
            for (lines, factors) in pairs {
                let mut line = lines[index];
                for (coefficient, factor) in line.fp2[1..].iter_mut().zip(factors) {
                    for part in coefficient.fp.iter_mut().map(std::ptr::from_mut) {
                        blst_fp_mul(part, part, factor);
                    }
                }
                blst_fp12_mul_by_xy00z0(target, target, &line);
            }
        }
        blst_fp12_conjugate(target);
    }
    product
}
