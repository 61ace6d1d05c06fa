//! The optimal ate pairing, with the coefficients of one `Fp12` value spread over the lanes.
//! blst computes the few operations outside the loops.

use std::sync::OnceLock;

use blst::*;

use super::extension::Fp12;
use super::lines::{Argument, Line, compute_lines};
use crate::curve::pairing::{MAX_PAIRS_PER_LOOP, iterate_parameter_bits};
use crate::curve::{G1Affine, G2, G2Affine};

/// Three cyclotomic squarings take a magnitude of `3·p` to at most `115·p`.
const SQUARINGS_PER_SHRINK: usize = 3;

/// Returns the product of the Miller loops, up to a factor that the final exponentiation removes.
#[target_feature(enable = "avx512f,avx512ifma")]
fn run_miller_loop(first: &[G1Affine], second: &[G2Affine]) -> Fp12 {
    static GENERATOR_LINES: OnceLock<Vec<Line>> = OnceLock::new();
    let generator = G2::get_generator().to_affine();
    let computed_lines: Vec<_> =
        second.iter().map(|point| (*point != generator).then(|| compute_lines(point))).collect();
    let generator_lines = GENERATOR_LINES
        .get_or_init(|| compute_lines(&generator).iter().map(|line| line.normalize()).collect());
    let arguments: Vec<_> = first.iter().map(|point| Argument::new(point)).collect();
    let mut product = Fp12::load(&blst_fp12::default());
    let steps = iterate_parameter_bits()
        .flat_map(|bit| [true, false].into_iter().take(1 + usize::from(bit)));
    for (index, is_tangent) in steps.enumerate() {
        if is_tangent {
            product = product.square();
        }
        for (lines, argument) in computed_lines.iter().zip(&arguments) {
            product = match lines {
                Some(lines) => product.multiply_line(&lines[index].evaluate(argument)),
                None => {
                    product.multiply_normalized_line(&generator_lines[index].evaluate(argument))
                }
            };
        }
    }
    product.conjugate()
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_pairings(first: &[G1Affine], second: &[G2Affine]) -> blst_fp12 {
    let chunks = first.chunks(MAX_PAIRS_PER_LOOP).zip(second.chunks(MAX_PAIRS_PER_LOOP));
    let loops = chunks.map(|(first, second)| run_miller_loop(first, second));
    let product = loops.reduce(|product, factor| product.multiply(&factor));
    product.map_or(blst_fp12::default(), |product| run_final_exponentiation(&product).store())
}

/// Raises an element of the cyclotomic subgroup to `z`. Its magnitudes must be below `3·p`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn raise_to_parameter(base: &Fp12) -> Fp12 {
    let mut power = *base;
    for (bit, count) in iterate_parameter_bits().zip(1..) {
        power = power.square_cyclotomic();
        if bit {
            power = power.multiply(base);
        } else if usize::is_multiple_of(count, SQUARINGS_PER_SHRINK) {
            power = power.shrink();
        }
    }
    power.conjugate()
}

/// Raises to `3·(p¹² - 1)/r = (p⁶ - 1)(p² + 1)·((z - 1)²(z + p)(z² + p² - 1) + 3)`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn run_final_exponentiation(value: &Fp12) -> Fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: both pointers are references.
    unsafe { blst_fp12_inverse(&mut inverse, &value.store()) };
    let unitary = value.conjugate().multiply(&Fp12::load(&inverse));
    let base = unitary.apply_frobenius::<2>().multiply(&unitary);
    let power = raise_to_parameter(&base).multiply(&base.conjugate());
    let power = raise_to_parameter(&power).multiply(&power.conjugate());
    let power = raise_to_parameter(&power).multiply(&power.apply_frobenius::<1>());
    let power = raise_to_parameter(&raise_to_parameter(&power))
        .multiply(&power.apply_frobenius::<2>())
        .multiply(&power.conjugate());
    power.multiply(&base.square_cyclotomic()).multiply(&base)
}
