//! BLS12-381 arithmetic on eight lanes with AVX-512 IFMA.
//!
//! [`Backend`] is the only entry point. Each of its functions has a counterpart built on `blst`,
//! which runs on other processors and which the tests compare it with. Only
//! [`Backend::multiply_pairs`] and [`Backend::multiply_secret`] are constant-time, so no secret may
//! reach any other.

/// Repeats `$body` for the limb indices 0 to 7, so that limbs stay in registers.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident, $body:block, $($value:literal)*) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}

mod endomorphism;
mod extension;
mod field;
mod lines;
mod packed;
mod pairing;
mod point;
mod single_point;

use blst::{blst_fp, blst_fp12};
use handoff_ed25519::SimdLimit;

use super::{G1, G1Affine, G2Affine, Scalar};

/// Proof that the processor has the required instructions.
#[derive(Clone, Copy)]
pub(super) struct Backend(());

impl Backend {
    /// Returns the backend if the operator allows it and the processor supports it.
    pub fn detect() -> Option<Self> {
        #[cfg(test)]
        super::tests::DETECTION_COUNT.with(|count| count.update(|count| count + 1));
        let is_supported =
            is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        (is_supported && SimdLimit::Avx512.is_allowed()).then_some(Self(()))
    }

    /// Returns a square root of each value that has one.
    pub fn compute_square_roots(self, values: &[blst_fp]) -> Vec<blst_fp> {
        // SAFETY: `self` proves the target features.
        unsafe { field::compute_square_roots(values) }
    }

    /// See [`G1::combine`].
    pub fn combine(self, points: &[G1Affine], scalars: &[Scalar]) -> G1 {
        // SAFETY: `self` proves the target features.
        unsafe { point::combine(points, scalars) }
    }

    /// See [`G1::multiply_each`].
    pub fn multiply_each(self, points: &[G1Affine], scalars: &[Scalar]) -> Vec<G1> {
        // SAFETY: `self` proves the target features.
        unsafe { point::multiply_each(points, scalars) }
    }

    /// See [`G1::multiply_pairs`].
    pub fn multiply_pairs(
        self,
        base_terms: (G1Affine, &[Scalar]),
        terms: (&[G1Affine], &[Scalar]),
        products: &mut [G1],
    ) {
        // SAFETY: `self` proves the target features.
        unsafe { point::multiply_pairs(base_terms, terms, products) }
    }

    /// See [`G1::multiply_secret`].
    pub fn multiply_secret(self, point: &G1, scalar: &Scalar) -> G1 {
        // SAFETY: `self` proves the target features.
        unsafe { single_point::multiply_secret(point, scalar) }
    }

    /// See [`G1::check_subgroup`].
    pub fn check_subgroup(self, point: &G1) -> bool {
        // SAFETY: `self` proves the target features.
        unsafe { single_point::check_subgroup(point) }
    }

    /// Returns the same value as the portable `multiply_pairings`.
    pub fn multiply_pairings(self, first: &[G1Affine], second: &[G2Affine]) -> blst_fp12 {
        // SAFETY: `self` proves the target features.
        unsafe { pairing::multiply_pairings(first, second) }
    }
}
