//! One point of the first curve, for a signature and its subgroup check. The independent products
//! of each formula in `point.rs` share one vector multiplication.

use std::arch::x86_64::*;

use blst::{blst_fp, blst_fp_mul, blst_p1, blst_p1_is_equal};

use super::endomorphism::{get_cube_root, recode_halves};
use super::field::{Element, Factor, pack_lanes};
use super::point::expand_mask;
use crate::curve::digits::{TABLE_SIZE, WINDOW_BITS};
use crate::curve::pairing::iterate_parameter_bits;
use crate::curve::{G1, Scalar};

const Y_LANE: __mmask8 = 0b010;

/// Lanes 0 to 2 are the homogeneous coordinates `x`, `y` and `z`. All magnitudes are below `4·p`.
#[derive(Clone, Copy)]
struct Point(Element);

/// Reorders the lanes of `value`.
#[inline]
#[target_feature(enable = "avx512f")]
fn permute(value: Element, lanes: [i64; 8]) -> Element {
    value.gather(pack_lanes(lanes), &value)
}

/// These replace [`Element::blend`] and [`Element::negate`], which may compile to masked loads.
impl Element {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn merge(self, mask: __mmask8, other: &Self) -> Self {
        self.select(expand_mask(mask), other)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn negate_lanes(self, mask: __mmask8) -> Self {
        self.merge(mask, &Self::zero().subtract(self))
    }
}

impl Point {
    /// A factor common to all three coordinates does not change the point.
    #[inline]
    fn from_coordinates(coordinates: [blst_fp; 3]) -> Self {
        Self(Factor::load_scaled(coordinates).to_element())
    }

    #[inline]
    fn get_identity() -> Self {
        Self::from_coordinates([blst_fp::default(), G1::get_generator().0.z, blst_fp::default()])
    }

    /// Converts Jacobian coordinates to `(xz, y, z³)`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn load(point: &G1) -> Self {
        if point.is_identity() {
            return Self::get_identity();
        }
        let (blst_p1 { x, y, z }, one) = (point.0, G1::get_generator().0.z);
        let multiply = |left: Element, right: [blst_fp; 3]| {
            left.to_factor().multiply(&Element::load(right).to_factor())
        };
        let product = multiply(Self::from_coordinates([x, y, z]).0, [z, one, z]);
        Self(multiply(product, [one, one, z]))
    }

    /// Converts to the Jacobian coordinates `(xz, yz², z)`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn store(&self) -> G1 {
        let z = permute(self.0, [2; 8]).to_factor();
        let once = self.0.to_factor().multiply(&z);
        let coordinates = once.merge(Y_LANE, &once.to_factor().multiply(&z)).merge(0b100, &self.0);
        let [x, y, z, ..] = coordinates.store();
        G1(blst_p1 { x, y, z })
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(&self) -> Self {
        let factor = self.0.to_factor();
        let gather = |lanes| factor.gather(pack_lanes(lanes), &factor);
        // The lanes are xy, zz, yz and yy.
        let first = gather([0, 2, 1, 1, 0, 0, 0, 0]).multiply(&gather([1, 2, 2, 1, 0, 0, 0, 0]));
        // The curve constant is b = 4, so 3·b = 12.
        let (yy, zz12) = (permute(first, [3; 8]), permute(first.triple(), [1; 8]).shift::<2>());
        let left = yy.subtract(zz12.triple()).merge(0b1100, &yy.shift::<3>());
        let right = first.merge(0b0001, &first.shift::<1>()).merge(0b1000, &zz12);
        let right = right.merge(Y_LANE, &yy.add(zz12));
        let second = left.to_factor().multiply(&right.to_factor());
        Self(second.merge(Y_LANE, &second.add(permute(second, [3; 8]))))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&self, other: &Self) -> Self {
        const FIRST_TERMS: [i64; 8] = [0, 1, 2, 0, 1, 0, 0, 0];
        const SECOND_TERMS: [i64; 8] = [8, 8, 8, 1, 2, 2, 8, 8];
        // The lanes are x, y, z, x + y, y + z and x + z.
        let get_sums = |value: Element| value.gather(pack_lanes(SECOND_TERMS), &Element::zero());
        let [left, right] =
            [self.0, other.0].map(|value| permute(value, FIRST_TERMS).add(get_sums(value)));
        let products = left.to_factor().multiply(&right.to_factor());
        let mixed = products.subtract(permute(products, FIRST_TERMS)).subtract(get_sums(products));
        // The lanes are 3xx, yy, 12zz, xy, yz and 12xz.
        let values = products.merge(0b11_1000, &mixed);
        let values = values.merge(0b10_0101, &values.triple());
        let values = values.merge(0b10_0100, &values.shift::<2>());
        // Lane 1 becomes yy + 12zz, and lane 2 becomes yy - 12zz.
        let terms = permute(values, [0, 2, 1, 0, 0, 0, 0, 0]).add(values.negate_lanes(0b100));
        let factor = values.merge(0b110, &terms).to_factor();
        let gather = |lanes| factor.gather(pack_lanes(lanes), &factor);
        let second = gather([3, 1, 4, 4, 0, 0, 0, 0]).multiply(&gather([2, 2, 1, 5, 5, 3, 0, 0]));
        Self(second.add(permute(second, [3, 4, 5, 0, 0, 0, 0, 0]).negate_lanes(0b1)))
    }

    /// Multiplies by `-z`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_by_parameter(&self) -> Self {
        iterate_parameter_bits().fold(*self, |product, bit| {
            if bit { product.double().add(self) } else { product.double() }
        })
    }
}

/// The multiples 0 to [`TABLE_SIZE`] of a point.
struct Table([Point; TABLE_SIZE + 1]);

impl Table {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn new(point: Point) -> Self {
        let mut multiples = [Point::get_identity(); TABLE_SIZE + 1];
        multiples[1] = point;
        for index in 2..=TABLE_SIZE {
            multiples[index] = match index % 2 {
                0 => multiples[index / 2].double(),
                _ => multiples[index - 1].add(&point),
            };
        }
        Self(multiples)
    }

    /// Returns the table of `λ` times the point, which must be in the subgroup.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn apply_endomorphism(&self) -> Self {
        let one = G1::get_generator().0.z;
        let factor = Element::load([get_cube_root(), one, one]).to_factor();
        Self(self.0.map(|point| Point(point.0.to_factor().multiply(&factor))))
    }

    /// Returns a signed multiple. It reads every entry, whatever the digit is.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn select(&self, digit: &i64) -> Point {
        let (digit, mut result) = (_mm512_set1_epi64(*digit), self.0[0].0);
        for (index, entry) in self.0.iter().enumerate().skip(1) {
            let index = _mm512_set1_epi64(index as i64);
            let mask = expand_mask(_mm512_cmpeq_epi64_mask(_mm512_abs_epi64(digit), index));
            result = result.select(mask, &entry.0);
        }
        let is_negative = expand_mask(_mm512_cmplt_epi64_mask(digit, _mm512_setzero_si512()));
        Point(result.select(is_negative, &result.negate_lanes(Y_LANE)))
    }
}

/// Multiplies a subgroup element. No branch or memory address depends on `scalar`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_secret(point: &G1, scalar: &Scalar) -> G1 {
    let low_table = Table::new(Point::load(point));
    let (high_table, mut sum) = (low_table.apply_endomorphism(), Point::get_identity());
    let [low_digits, high_digits] = &recode_halves(scalar);
    for (window, (low, high)) in low_digits.iter().zip(high_digits.iter()).enumerate().rev() {
        sum = sum.add(&low_table.select(low)).add(&high_table.select(high));
        if window > 0 {
            (0..WINDOW_BITS).for_each(|_| sum = sum.double());
        }
    }
    sum.store()
}

/// A curve point is in the subgroup exactly if `z²·(x, y) = (β²·x, -y)` (Scott, ePrint 2021/1130).
/// blst makes the same test.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn check_subgroup(point: &G1) -> bool {
    let multiple = Point::load(point).multiply_by_parameter().multiply_by_parameter().store();
    let (root, mut squared_root, mut image) = (get_cube_root(), blst_fp::default(), -*point);
    // SAFETY: all pointers are references.
    unsafe {
        blst_fp_mul(&mut squared_root, &root, &root);
        blst_fp_mul(&mut image.0.x, &point.0.x, &squared_root);
        blst_p1_is_equal(&multiple.0, &image.0)
    }
}
