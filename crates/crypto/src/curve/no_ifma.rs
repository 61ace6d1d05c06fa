//! The vector backend on architectures that have none: a type without values.

use blst::{blst_fp, blst_fp12};

use super::{G1, G1Affine, G2Affine, Scalar};

#[derive(Clone, Copy)]
pub(super) enum Backend {}

impl Backend {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn compute_square_roots(self, _: &[blst_fp]) -> Vec<blst_fp> {
        match self {}
    }

    pub fn combine(self, _: &[G1Affine], _: &[Scalar]) -> G1 {
        match self {}
    }

    pub fn multiply_each(self, _: &[G1Affine], _: &[Scalar]) -> Vec<G1> {
        match self {}
    }

    pub fn multiply_pairs(
        self,
        _: (G1Affine, &[Scalar]),
        _: (&[G1Affine], &[Scalar]),
        _: &mut [G1],
    ) {
        match self {}
    }

    pub fn multiply_secret(self, _: &G1, _: &Scalar) -> G1 {
        match self {}
    }

    pub fn check_subgroup(self, _: &G1) -> bool {
        match self {}
    }

    pub fn multiply_pairings(self, _: &[G1Affine], _: &[G2Affine]) -> blst_fp12 {
        match self {}
    }
}
