//! Operations on many points at once. Those on the first curve use the vector backend if it is
//! available. Of these, only [`G1::multiply_pairs`] accepts secrets.

use blst::*;

use super::fixed_base::FixedBase;
use super::ifma::Backend;
use super::{G1, G1Affine, G2, G2Affine, Scalar};
use crate::work::{CurveOperation, record_operations};

/// Fewer points than this leave too many lanes idle to gain from the vector backend.
const MIN_VECTOR_COUNT: usize = 2;
/// A table of multiples pays for itself from this many multiplications on.
const MIN_FIXED_BASE_COUNT: usize = 16;

fn select_backend(point_count: usize) -> Option<Backend> {
    Backend::detect().filter(|_| point_count >= MIN_VECTOR_COUNT)
}

impl G1 {
    /// Computes `Σ scalars[i]·points[i]` for any curve points and public scalars, in variable time.
    /// Only the subgroup component of the result is specified.
    pub fn combine(points: &[G1Affine], scalars: &[Scalar]) -> Self {
        assert_eq!(points.len(), scalars.len(), "one scalar for each point");
        record_operations(CurveOperation::Combination, points.len());
        match select_backend(points.len()) {
            Some(backend) => backend.combine(points, scalars),
            None => Self::combine_portably(points, scalars),
        }
    }

    /// Computes each `scalars[i]·points[i]`, for subgroup elements and public scalars.
    pub fn multiply_each(points: &[Self], scalars: &[Scalar]) -> Vec<Self> {
        assert_eq!(points.len(), scalars.len(), "one scalar for each point");
        match select_backend(points.len()) {
            Some(backend) => {
                record_operations(CurveOperation::Multiplication, points.len());
                backend.multiply_each(&Self::batch_to_affine(points), scalars)
            }
            None => points.iter().zip(scalars).map(|(point, scalar)| *point * *scalar).collect(),
        }
    }

    /// Computes each `base_scalars[i]·base + scalars[i]·points[i]`, for subgroup elements, in time
    /// that does not depend on the scalars. `trace_tests.rs` checks that for the compiled code.
    pub fn multiply_pairs(
        (base, base_scalars): (Self, &[Scalar]),
        (points, scalars): (&[G1Affine], &[Scalar]),
    ) -> Vec<Self> {
        let counts = [base_scalars.len(), scalars.len()];
        assert_eq!(counts, [points.len(); 2], "two scalars for each point");
        let Some(backend) = select_backend(points.len()) else {
            return Self::multiply_pairs_portably((base, base_scalars), (points, scalars));
        };
        record_operations(CurveOperation::Multiplication, points.len());
        let mut products = vec![Self::default(); points.len()];
        backend.multiply_pairs((base.to_affine(), base_scalars), (points, scalars), &mut products);
        products
    }

    pub(super) fn multiply_pairs_portably(
        (base, base_scalars): (Self, &[Scalar]),
        (points, scalars): (&[G1Affine], &[Scalar]),
    ) -> Vec<Self> {
        let products =
            points.iter().zip(scalars).map(|(point, scalar)| Self::from(*point) * *scalar);
        let terms = products.zip(base_scalars);
        if points.len() < MIN_FIXED_BASE_COUNT {
            return terms.map(|(product, scalar)| product + base * *scalar).collect();
        }
        let table = FixedBase::new(base);
        terms.map(|(product, scalar)| table.add_multiple(product, scalar)).collect()
    }
}

impl G2 {
    /// See [`G1::combine`].
    pub fn combine(points: &[G2Affine], scalars: &[Scalar]) -> Self {
        record_operations(CurveOperation::Combination, 2 * points.len());
        Self::combine_portably(points, scalars)
    }
}

impl G1Affine {
    /// Returns [`Self::decompress`] of each encoding.
    pub fn decompress_each(encodings: &[[u8; 48]]) -> Vec<Option<Self>> {
        record_operations(CurveOperation::Decompression, encodings.len());
        let Some(backend) = select_backend(encodings.len()) else {
            return encodings.iter().map(Self::decompress).collect();
        };
        let (abscissas, squares): (Vec<_>, Vec<_>) =
            encodings.iter().map(evaluate_curve_equation).unzip();
        let roots = backend.compute_square_roots(&squares);
        // A root is only a hint: a point is accepted if it is on the curve and has this encoding.
        let finish = |index: usize| {
            Self::match_encoding(abscissas[index], roots[index], &encodings[index])
                .or_else(|| Self::decompress(&encodings[index]))
        };
        (0..encodings.len()).map(finish).collect()
    }

    /// Like [`Self::decompress_each`], but fails if any encoding is invalid.
    pub fn decompress_all(encodings: &[[u8; 48]]) -> Option<Vec<Self>> {
        Self::decompress_each(encodings).into_iter().collect()
    }

    /// Returns `(x, y)` or `(x, -y)` if it is on the curve and compresses to `encoding`.
    fn match_encoding(x: blst_fp, y: blst_fp, encoding: &[u8; 48]) -> Option<Self> {
        let mut negated = y;
        // SAFETY: all pointers are references.
        let is_on_curve = unsafe {
            blst_fp_cneg(&mut negated, &y, true);
            blst_p1_affine_on_curve(&blst_p1_affine { x, y })
        };
        [y, negated]
            .map(|y| Self(blst_p1_affine { x, y }))
            .into_iter()
            .find(|point| is_on_curve && point.compress() == *encoding)
    }
}

/// Returns `x` and `x³ + 4` for a compressed point.
fn evaluate_curve_equation(encoding: &[u8; 48]) -> (blst_fp, blst_fp) {
    let mut bytes = *encoding;
    bytes[0] &= 0x1f;
    let [mut x, mut square, mut cube, mut four, mut sum] = [blst_fp::default(); 5];
    // SAFETY: `bytes` has 48 bytes, the integer has six limbs, and the other pointers are references.
    unsafe {
        blst_fp_from_be_bytes(&mut x, bytes.as_ptr(), bytes.len());
        blst_fp_from_uint64(&mut four, [4, 0, 0, 0, 0, 0].as_ptr());
        blst_fp_sqr(&mut square, &x);
        blst_fp_mul(&mut cube, &square, &x);
        blst_fp_add(&mut sum, &cube, &four);
    }
    (x, sum)
}
