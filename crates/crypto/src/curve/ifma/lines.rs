//! The lines of a Miller loop. The independent products of a step share one vector multiplication.

use blst::{blst_fp2, blst_fp2_inverse};

use super::extension::Fp2Factor;
use super::field::{Element, Factor};
use super::packed::{Operands, PackedFp2};
use crate::curve::pairing::iterate_parameter_bits;
use crate::curve::{G1, G1Affine, G2Affine};

/// A line, up to a factor in `Fp2`. Slots 0 to 2 are its coefficients of `1`, `x·w²` and `y·w³`.
pub struct Line(Factor);

/// The vector `(1, x, y)` of a G1 point, in both lanes of slots 0 to 2.
pub struct Argument(Factor);

impl Argument {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn new(G1Affine(point): &G1Affine) -> Self {
        let one = G1::get_generator().0.z;
        Self(Element::load([one, one, point.x, point.x, point.y, point.y]).to_factor())
    }
}

impl Line {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn new(coefficients: [PackedFp2; 3]) -> Self {
        Self(PackedFp2::assemble(coefficients).0.to_factor())
    }

    /// Divides by the first coefficient, which must not be zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn normalize(&self) -> Self {
        // The product with one brings the magnitudes within the limit of `store`.
        let coefficients =
            PackedFp2(self.0.multiply(&Element::load([G1::get_generator().0.z; 8]).to_factor()));
        let mut inverse = blst_fp2::default();
        // SAFETY: both pointers are references.
        unsafe { blst_fp2_inverse(&mut inverse, &coefficients.store()[0]) };
        Self(coefficients.multiply(PackedFp2::load(&[inverse; 4])).0.to_factor())
    }

    /// Returns the coefficients of `1`, `w²` and `w³` in lanes 0, 2 and 4.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn evaluate(&self, argument: &Argument) -> Fp2Factor {
        let coefficients = PackedFp2(self.0.multiply(&argument.0));
        Fp2Factor::new(coefficients.0, coefficients.select_parts(1, 0))
    }
}

/// A point of the second curve. Slots 0 to 2 are its homogeneous coordinates `x`, `y` and `z`, each
/// of magnitude below `16·p`.
struct Point(PackedFp2);

impl Point {
    /// Doubles this point and returns its tangent.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(&mut self) -> Line {
        let point = self.0;
        // The slots are xy, zz, yy and yz.
        let first = point.gather([0, 2, 1, 1], point).multiply(point.gather([1, 2, 1, 2], point));
        let (yy, yz) = (first.broadcast(2), first.broadcast(3));
        // The curve constant is b = 4ξ, so 3·b = 12ξ.
        let scaled_zz = first.triple().broadcast(1).shift::<2>().multiply_by_xi();
        let (sum, difference) = (yy.add(scaled_zz.triple()), yy.subtract(scaled_zz.triple()));
        let left = first.gather([0, 0, 2, 4], point);
        let right = PackedFp2::assemble([difference.shift::<1>(), left, yz.shift::<3>(), left]);
        let squares = Operands::from_squares(sum, scaled_zz);
        // The slots are the new x, y and z, and the previous xx.
        self.0 = Operands::from_product(left, right).replace_slot(1, &squares).evaluate();
        Line::new([scaled_zz.subtract(yy), self.0.broadcast(3).triple(), yz.shift::<1>().negate()])
    }

    /// Adds the affine point in slots 0 and 1 of `other`, and returns their chord. That point must
    /// not be this point or its inverse.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&mut self, other: PackedFp2) -> Line {
        let multiply_each = |left: [PackedFp2; 4], right: [PackedFp2; 4]| {
            let products = PackedFp2::assemble(left).multiply(PackedFp2::assemble(right));
            [0, 1, 2, 3].map(|slot| products.broadcast(slot))
        };
        let [x, y, z] = [0, 1, 2].map(|slot| self.0.broadcast(slot));
        let differences = self.0.subtract(other.multiply(z));
        let (dx, dy) = (differences.broadcast(0), differences.broadcast(1));
        let [dx_squared, dy_squared, dy_x, dx_y] =
            multiply_each([dx, dy, dy, dx], [dx, dy, other.broadcast(0), other.broadcast(1)]);
        let [dx_cubed, scaled_z, scaled_x, _] =
            multiply_each([dx, z, x, x], [dx_squared, dy_squared, dx_squared, x]);
        let result_x = dx_cubed.add(scaled_z).subtract(scaled_x.shift::<1>());
        let [new_x, minuend, subtrahend, new_z] = multiply_each(
            [dx, dy, y, z],
            [result_x, scaled_x.subtract(result_x), dx_cubed, dx_cubed],
        );
        self.0 = PackedFp2::assemble([new_x, minuend.subtract(subtrahend), new_z]);
        Line::new([dy_x.subtract(dx_y), dy.negate(), dx])
    }
}

/// Returns the 68 lines of a G2 element other than the identity: a tangent for each bit of the
/// curve parameter, followed by a chord if the bit is set.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn compute_lines(G2Affine(point): &G2Affine) -> Vec<Line> {
    let one = blst_fp2 { fp: [G1::get_generator().0.z, Default::default()] };
    let point = PackedFp2::load(&[point.x, point.y, one]);
    let (mut multiple, mut lines) = (Point(point), Vec::with_capacity(68));
    for bit in iterate_parameter_bits() {
        lines.push(multiple.double());
        if bit {
            lines.push(multiple.add(point));
        }
    }
    lines
}
