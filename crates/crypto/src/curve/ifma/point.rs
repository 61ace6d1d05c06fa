//! Eight points of the first curve, with the complete projective formulas of Renes, Costello and
//! Batina. The curve has odd order, so they hold for all its points, inside the subgroup or not.

use std::arch::x86_64::*;

use blst::{blst_fp, blst_p1};
use zeroize::Zeroizing;

use super::endomorphism::{HALF_WINDOW_COUNT, get_cube_root, recode_halves};
use super::field::{Element, Factor, LANE_COUNT, pack_lanes};
use crate::curve::digits::{TABLE_SIZE, WINDOW_BITS, WINDOW_COUNT, recode_scalar};
use crate::curve::{G1, G1Affine, Scalar};

/// Homogeneous coordinates, each of magnitude below `2·p`.
#[derive(Clone, Copy)]
struct Points {
    x: Element,
    y: Element,
    z: Element,
}

impl Points {
    /// Loads up to eight points. Other lanes hold the identity.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn load(points: &[G1Affine]) -> Self {
        let (zero, one) = (blst_fp::default(), G1::get_generator().0.z);
        let coordinates: [[blst_fp; 3]; LANE_COUNT] =
            std::array::from_fn(|lane| match points.get(lane) {
                Some(point) if !point.is_identity() => [point.0.x, point.0.y, one],
                _ => [zero, one, zero],
            });
        // A factor common to all three coordinates does not change the point.
        let [x, y, z] = [0, 1, 2]
            .map(|axis| Factor::load_scaled(coordinates.map(|point| point[axis])).to_element());
        Self { x, y, z }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn store(&self) -> [G1; LANE_COUNT] {
        let z = self.z.to_factor();
        let x = self.x.to_factor().multiply(&z).store();
        let y = self.y.to_factor().multiply(&z.multiply_to_factor(&z)).store();
        let z = self.z.store();
        std::array::from_fn(|lane| G1(blst_p1 { x: x[lane], y: y[lane], z: z[lane] }))
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&self, other: &Self) -> Self {
        let xx = self.x.to_factor().multiply(&other.x.to_factor());
        let yy = self.y.to_factor().multiply(&other.y.to_factor());
        let zz = self.z.to_factor().multiply(&other.z.to_factor());
        let xy = self
            .x
            .add(self.y)
            .to_factor()
            .multiply(&other.x.add(other.y).to_factor())
            .subtract(xx.add(yy));
        let yz = self
            .y
            .add(self.z)
            .to_factor()
            .multiply(&other.y.add(other.z).to_factor())
            .subtract(yy.add(zz));
        let xz = self
            .x
            .add(self.z)
            .to_factor()
            .multiply(&other.x.add(other.z).to_factor())
            .subtract(xx.add(zz));
        // The curve constant is b = 4, so 3·b = 12.
        let (zz12, xz12) = (zz.triple().shift::<2>(), xz.triple().shift::<2>());
        let (sum, difference) = (yy.add(zz12).to_factor(), yy.subtract(zz12).to_factor());
        let (xx3, xy, yz) = (xx.triple().to_factor(), xy.to_factor(), yz.to_factor());
        Self {
            x: Factor::add_products(&xy, &difference, &yz, &xz12.negate(u8::MAX).to_factor()),
            y: Factor::add_products(&sum, &difference, &xx3, &xz12.to_factor()),
            z: Factor::add_products(&yz, &sum, &xx3, &xy),
        }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(&self) -> Self {
        let (y, z) = (self.y.to_factor(), self.z.to_factor());
        let (yy, zz12) = (y.multiply(&y), z.multiply(&z).triple().shift::<2>());
        let (xy2, yz) =
            (self.x.shift::<1>().to_factor().multiply_to_factor(&y), y.multiply_to_factor(&z));
        let (difference, yy8) =
            (yy.subtract(zz12.triple()).to_factor(), yy.shift::<3>().to_factor());
        Self {
            x: xy2.multiply(&difference),
            y: Factor::add_products(
                &difference,
                &yy.add(zz12).to_factor(),
                &yy8,
                &zz12.to_factor(),
            ),
            z: yy8.multiply(&yz),
        }
    }

    /// Multiplies by the radix of the windows.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn shift_window(&mut self) {
        for _ in 0..WINDOW_BITS {
            *self = self.double();
        }
    }
}

/// The multiples 0 to [`TABLE_SIZE`] of eight points.
struct Table([Points; TABLE_SIZE + 1]);

impl Table {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn new(points: &[G1Affine]) -> Self {
        let mut multiples = [Points::load(&[]); TABLE_SIZE + 1];
        multiples[1] = Points::load(points);
        for index in 2..=TABLE_SIZE {
            multiples[index] = if index.is_multiple_of(2) {
                multiples[index / 2].double()
            } else {
                multiples[index - 1].add(&multiples[1])
            };
        }
        Self(multiples)
    }

    /// Returns one signed multiple per lane. It reads every entry, whatever the digits are.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn select(&self, digits: &[i64; LANE_COUNT]) -> Points {
        let digits = pack_lanes(*digits);
        let Points { mut x, mut y, mut z } = self.0[0];
        for (index, entry) in self.0.iter().enumerate().skip(1) {
            let mask = expand_mask(_mm512_cmpeq_epi64_mask(
                _mm512_abs_epi64(digits),
                _mm512_set1_epi64(index as i64),
            ));
            (x, y, z) =
                (x.select(mask, &entry.x), y.select(mask, &entry.y), z.select(mask, &entry.z));
        }
        let is_negative = expand_mask(_mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512()));
        Points { x, y: y.select(is_negative, &Element::zero().subtract(y)), z }
    }
}

/// Sets all bits of the lanes in `mask`. The compiler would turn a selection by `mask` itself into
/// a masked load, which a processor may skip.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn expand_mask(mask: __mmask8) -> __m512i {
    std::hint::black_box(_mm512_maskz_set1_epi64(mask, -1))
}

/// Returns the digits of up to eight scalars, by window.
fn recode(scalars: &[Scalar]) -> Zeroizing<[[i64; LANE_COUNT]; WINDOW_COUNT]> {
    let mut windows = Zeroizing::new([[0; LANE_COUNT]; WINDOW_COUNT]);
    for (lane, scalar) in scalars.iter().enumerate() {
        for (window, digit) in windows.iter_mut().zip(recode_scalar(scalar).iter()) {
            window[lane] = *digit;
        }
    }
    windows
}

/// Returns the digits of both halves of up to eight scalars, by window.
fn recode_split(scalars: &[Scalar]) -> Zeroizing<[[[i64; LANE_COUNT]; 2]; HALF_WINDOW_COUNT]> {
    let mut windows = Zeroizing::new([[[0; LANE_COUNT]; 2]; HALF_WINDOW_COUNT]);
    for (lane, scalar) in scalars.iter().enumerate() {
        for (half, digits) in recode_halves(scalar).iter().enumerate() {
            for (window, digit) in windows.iter_mut().zip(digits.iter()) {
                window[half][lane] = *digit;
            }
        }
    }
    windows
}

/// Straus's method with one accumulator per window, so that only one table is in the cache at a
/// time. It skips zero digits, so adjacent short scalars cost less.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn combine(points: &[G1Affine], scalars: &[Scalar]) -> G1 {
    let mut accumulators: Vec<Option<Points>> = vec![None; WINDOW_COUNT];
    for (points, scalars) in points.chunks(LANE_COUNT).zip(scalars.chunks(LANE_COUNT)) {
        let table = Table::new(points);
        for (accumulator, digits) in accumulators.iter_mut().zip(recode(scalars).iter()) {
            match accumulator {
                _ if *digits == [0; LANE_COUNT] => {}
                Some(sum) => *sum = sum.add(&table.select(digits)),
                None => *accumulator = Some(table.select(digits)),
            }
        }
    }
    let mut sum = Points::load(&[]);
    for accumulator in accumulators.iter().rev().skip_while(|accumulator| accumulator.is_none()) {
        sum.shift_window();
        if let Some(accumulator) = accumulator {
            sum = sum.add(accumulator);
        }
    }
    sum.store().into_iter().fold(G1::default(), |sum, lane| sum + lane)
}

/// Computes each `scalars[i]·points[i]`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_each(points: &[G1Affine], scalars: &[Scalar]) -> Vec<G1> {
    let mut results = Vec::with_capacity(points.len());
    for (points, scalars) in points.chunks(LANE_COUNT).zip(scalars.chunks(LANE_COUNT)) {
        let (table, mut sum) = (Table::new(points), Points::load(&[]));
        for digits in recode(scalars).iter().rev().skip_while(|digits| **digits == [0; LANE_COUNT])
        {
            sum.shift_window();
            sum = sum.add(&table.select(digits));
        }
        results.extend(&sum.store()[..points.len()]);
    }
    results
}

/// Sets `products[i]` to `base_scalars[i]·base + scalars[i]·points[i]`, for subgroup elements. No
/// branch or memory address depends on a scalar.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_pairs(
    (base, base_scalars): (G1Affine, &[Scalar]),
    (points, scalars): (&[G1Affine], &[Scalar]),
    products: &mut [G1],
) {
    let base_table = Table::new(&[base; LANE_COUNT]);
    let cube_root = Element::load([get_cube_root(); LANE_COUNT]).to_factor();
    for (index, products) in products.chunks_mut(LANE_COUNT).enumerate() {
        let range = index * LANE_COUNT..index * LANE_COUNT + products.len();
        let (table, mut sum) = (Table::new(&points[range.clone()]), Points::load(&[]));
        let (base_digits, digits) =
            (recode_split(&base_scalars[range.clone()]), recode_split(&scalars[range]));
        for ([base_low, base_high], [low, high]) in base_digits.iter().zip(digits.iter()).rev() {
            let mut high_sum = base_table.select(base_high).add(&table.select(high));
            high_sum.x = high_sum.x.to_factor().multiply(&cube_root);
            sum.shift_window();
            sum = sum.add(&base_table.select(base_low)).add(&table.select(low)).add(&high_sum);
        }
        products.copy_from_slice(&sum.store()[..products.len()]);
    }
}
