//! Eight elements of the base field, as eight 52-bit limbs each, in Montgomery form with R = 2^416.
//!
//! R exceeds the modulus `p` by 35 bits, so nothing needs a conditional subtraction:
//!
//! - [`Wide::reduce`] of at most 64 products returns an [`Element`] in `(-p/100, 1.01·p)`;
//! - elements are added and scaled limb by limb, as signed integers;
//! - [`Element::to_factor`] accepts magnitudes below `1024·p`, and returns a [`Factor`].
//!
//! No branch or memory address depends on a value.

use std::arch::x86_64::*;

use blst::{blst_fp, blst_fp_add};

pub const LANE_COUNT: usize = 8;
const LIMB_MASK: i64 = (1 << 52) - 1;

type Limbs = [i64; 8];

#[rustfmt::skip]
mod constants {
    use super::Limbs;

    pub const MODULUS: Limbs = [
        0xeffffffffaaab, 0xfeb153ffffb9f, 0x6b0f6241eabff, 0x12bf6730d2a0f,
        0x764774b84f385, 0x1ba7b6434bacd, 0x1ea397fe69a4b, 0x1a011,
    ];
    /// `1024·p`.
    pub const OFFSET: Limbs = [
        0xffffffeaaac00, 0xc54ffffee7fbf, 0x3d8907aaffffa, 0xfd9cc34a83dac,
        0x1dd2e13ce144a, 0x9ed90d2eb35d9, 0x8e5ff9a692c6e, 0x680447a,
    ];
    /// `2^448 mod p`: converts from blst's Montgomery form, whose R is 2^384.
    pub const FROM_BLST: Limbs = [
        0x7fde37dba9366, 0x4e27525bc342b, 0x1f5b1e9778489, 0xb872b2b91b9dc,
        0xb206f497dfcaf, 0x4137cc89a9b0b, 0xd9d20d7e39959, 0x411c,
    ];
    /// `2^384 mod p`: converts to blst's Montgomery form.
    pub const TO_BLST: Limbs = [
        0x900000002fffd, 0x0bc40c0002760, 0x3c758baebf400, 0x57455f4898575,
        0xd77ce58537052, 0x071a97a256ec6, 0xec3fa80e4935c, 0x15f65,
    ];
    /// `-1/p mod 2^52`.
    pub const NEGATIVE_INVERSE: i64 = 0x3fffcfffcfffd;
    /// `(p + 1)/4`, most significant word first.
    pub const SQUARE_ROOT_EXPONENT: [u64; 6] = [
        0x0680447a8e5ff9a6, 0x92c6e9ed90d2eb35, 0xd91dd2e13ce144af,
        0xd9cc34a83dac3d89, 0x07aaffffac54ffff, 0xee7fbfffffffeaab,
    ];
}
use constants::*;

/// Signed values whose limbs may be negative or exceed 52 bits.
#[derive(Clone, Copy)]
pub struct Element([__m512i; 8]);

/// Values in `[0, 2048·p)` whose limbs have 52 bits: the input of a multiplication.
#[derive(Clone, Copy)]
pub struct Factor([__m512i; 8]);

/// A signed sum of unreduced products.
#[derive(Clone, Copy)]
pub struct Wide([__m512i; 16]);

#[inline]
pub fn pack_lanes(lanes: [i64; LANE_COUNT]) -> __m512i {
    // SAFETY: both types are 64 bytes, and every bit pattern is valid for both.
    unsafe { std::mem::transmute(lanes) }
}

fn unpack_lanes(vector: __m512i) -> [u64; LANE_COUNT] {
    // SAFETY: both types are 64 bytes, and every bit pattern is valid for both.
    unsafe { std::mem::transmute(vector) }
}

impl Element {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn zero() -> Self {
        Self([_mm512_setzero_si512(); 8])
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add(mut self, other: Self) -> Self {
        for_each_limb!(i, { self.0[i] = _mm512_add_epi64(self.0[i], other.0[i]) });
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(mut self, other: Self) -> Self {
        for_each_limb!(i, { self.0[i] = _mm512_sub_epi64(self.0[i], other.0[i]) });
        self
    }

    /// Multiplies by `2^BITS`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn shift<const BITS: u32>(mut self) -> Self {
        for_each_limb!(i, { self.0[i] = _mm512_slli_epi64::<BITS>(self.0[i]) });
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn triple(self) -> Self {
        self.shift::<1>().add(self)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn blend(mut self, mask: __mmask8, other: &Self) -> Self {
        for_each_limb!(i, { self.0[i] = _mm512_mask_blend_epi64(mask, self.0[i], other.0[i]) });
        self
    }

    /// Takes the bits that are set in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn select(mut self, mask: __m512i, other: &Self) -> Self {
        for_each_limb!(i, {
            self.0[i] = _mm512_ternarylogic_epi64::<0xca>(mask, other.0[i], self.0[i])
        });
        self
    }

    /// Negates the lanes in `mask`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn negate(self, mask: __mmask8) -> Self {
        self.blend(mask, &Self::zero().subtract(self))
    }

    /// Gathers lanes: indices 0 to 7 select from `self`, and 8 to 15 from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn gather(mut self, indices: __m512i, other: &Self) -> Self {
        for_each_limb!(i, {
            self.0[i] = _mm512_permutex2var_epi64(self.0[i], indices, other.0[i])
        });
        self
    }

    /// Brings all limbs but the last into `[0, 2^52)`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn propagate_carries(mut self) -> Self {
        for_each_limb!(i, {
            self.0[i + 1] = _mm512_add_epi64(self.0[i + 1], _mm512_srai_epi64::<52>(self.0[i]));
            self.0[i] = _mm512_and_si512(self.0[i], _mm512_set1_epi64(LIMB_MASK));
        }, 0 1 2 3 4 5 6);
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn to_factor(self) -> Factor {
        Factor(self.add(Factor::splat(&OFFSET).to_element()).propagate_carries().0)
    }

    /// Returns congruent values in `[0, 3·p)`, by subtracting a multiple of `p` estimated from the last limb.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn shrink(self) -> Self {
        let (mut result, zero) = (self.to_factor().to_element(), _mm512_setzero_si512());
        let quotient = _mm512_madd52hi_epu64(
            zero,
            result.0[7],
            _mm512_set1_epi64((1 << 52) / (MODULUS[7] + 1)),
        );
        let mut carry = zero;
        for_each_limb!(i, {
            let limb = _mm512_set1_epi64(MODULUS[i]);
            result.0[i] =
                _mm512_sub_epi64(result.0[i], _mm512_madd52lo_epu64(carry, quotient, limb));
            carry = _mm512_madd52hi_epu64(zero, quotient, limb);
        });
        let _ = carry;
        result
    }

    /// Converts up to eight values. Other lanes are zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn load(values: impl IntoIterator<Item = blst_fp>) -> Self {
        Factor::load_scaled(values).multiply(&Factor::splat(&FROM_BLST))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn store(self) -> [blst_fp; LANE_COUNT] {
        let limbs = self.to_factor().multiply(&Factor::splat(&TO_BLST)).0.map(unpack_lanes);
        std::array::from_fn(|lane| {
            let get_word = |word: usize| {
                let (index, shift) = (64 * word / 52, 64 * word % 52);
                let window = (index..8.min(index + 3))
                    .rev()
                    .fold(0, |sum: u128, i| (sum << 52) | u128::from(limbs[i][lane]));
                (window >> shift) as u64
            };
            let (value, mut reduced) =
                (blst_fp { l: std::array::from_fn(get_word) }, blst_fp::default());
            // SAFETY: all pointers are references. Adding zero reduces a value below `2·p`.
            unsafe { blst_fp_add(&mut reduced, &value, &blst_fp::default()) };
            reduced
        })
    }
}

impl Factor {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn splat(limbs: &Limbs) -> Self {
        let mut result = Element::zero();
        for_each_limb!(i, { result.0[i] = _mm512_set1_epi64(limbs[i]) });
        Self(result.0)
    }

    /// Loads up to eight values without converting the Montgomery form, which scales each by 2^-32.
    #[inline]
    pub fn load_scaled(values: impl IntoIterator<Item = blst_fp>) -> Self {
        let mut limbs = [[0; LANE_COUNT]; 8];
        for (lane, value) in values.into_iter().enumerate() {
            for_each_limb!(i, {
                let (word, shift) = (52 * i / 64, 52 * i % 64);
                let window = u128::from(value.l[word])
                    | (u128::from(value.l.get(word + 1).copied().unwrap_or(0)) << 64);
                limbs[i][lane] = (window >> shift) as i64 & LIMB_MASK;
            });
        }
        Self(limbs.map(pack_lanes))
    }

    /// The result keeps the magnitude of this factor.
    #[inline]
    pub fn to_element(self) -> Element {
        Element(self.0)
    }

    /// See [`Element::gather`].
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn gather(&self, indices: __m512i, other: &Self) -> Self {
        Self(self.to_element().gather(indices, &other.to_element()).0)
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Element {
        Wide::zero().add_product(self, other).reduce()
    }

    /// A product of factors is not negative, so it is a factor as it is.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply_to_factor(&self, other: &Self) -> Self {
        Self(self.multiply(other).0)
    }

    /// Returns `a·b + c·d` with one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add_products(a: &Self, b: &Self, c: &Self, d: &Self) -> Element {
        Wide::zero().add_product(a, b).add_product(c, d).reduce()
    }
}

impl Wide {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn zero() -> Self {
        Self([_mm512_setzero_si512(); 16])
    }

    #[inline(always)]
    pub fn add_product(mut self, left: &Factor, right: &Factor) -> Self {
        for_each_limb!(i, {
            for_each_limb!(j, { self.accumulate(i + j, left.0[i], right.0[j]) });
        });
        self
    }

    /// Adds the 104-bit products of two limbs at `column`.
    #[inline(always)]
    fn accumulate(&mut self, column: usize, left: __m512i, right: __m512i) {
        // SAFETY: a `Wide` starts in `zero`, which only code with a `Backend` reaches. This function
        // has no `target_feature` attribute because that excludes `inline(always)`.
        unsafe {
            self.0[column] = _mm512_madd52lo_epu64(self.0[column], left, right);
            self.0[column + 1] = _mm512_madd52hi_epu64(self.0[column + 1], left, right);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(mut self, other: &Self) -> Self {
        for_each_limb!(i, {
            self.0[i] = _mm512_sub_epi64(self.0[i], other.0[i]);
            self.0[i + 8] = _mm512_sub_epi64(self.0[i + 8], other.0[i + 8]);
        });
        self
    }

    /// Montgomery reduction.
    #[inline(always)]
    pub fn reduce(mut self) -> Element {
        for_each_limb!(i, { self.eliminate_limb(i) });
        self.get_high_half()
    }

    /// Interleaves two reductions, since each is a chain of dependent instructions.
    #[inline(always)]
    pub fn reduce_pair(mut first: Self, mut second: Self) -> [Element; 2] {
        for_each_limb!(i, {
            first.eliminate_limb(i);
            second.eliminate_limb(i);
        });
        [first.get_high_half(), second.get_high_half()]
    }

    /// Adds the multiple of `p` that makes limb `index` zero.
    #[inline(always)]
    fn eliminate_limb(&mut self, index: usize) {
        // SAFETY: as in `accumulate`.
        unsafe {
            let inverse = _mm512_set1_epi64(NEGATIVE_INVERSE);
            let quotient = _mm512_madd52lo_epu64(_mm512_setzero_si512(), self.0[index], inverse);
            // The low product would only round the limb up to a multiple of 2^52.
            let rounded = _mm512_add_epi64(self.0[index], _mm512_set1_epi64(LIMB_MASK));
            let next = _mm512_add_epi64(self.0[index + 1], _mm512_srai_epi64::<52>(rounded));
            self.0[index + 1] =
                _mm512_madd52hi_epu64(next, quotient, _mm512_set1_epi64(MODULUS[0]));
            for_each_limb!(j, {
                self.accumulate(index + j, quotient, _mm512_set1_epi64(MODULUS[j]))
            }, 1 2 3 4 5 6 7);
        }
    }

    #[inline(always)]
    fn get_high_half(&self) -> Element {
        let [_, _, _, _, _, _, _, _, limbs @ ..] = self.0;
        // SAFETY: as in `accumulate`.
        unsafe { Element(limbs).propagate_carries() }
    }
}

/// Raises each value to `(p + 1)/4`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn compute_square_roots(values: &[blst_fp]) -> Vec<blst_fp> {
    let mut roots = Vec::with_capacity(values.len());
    for chunk in values.chunks(LANE_COUNT) {
        let mut powers = [Element::load(chunk.iter().copied()).to_factor(); 16];
        for exponent in 2..16 {
            powers[exponent] = powers[exponent - 1].multiply_to_factor(&powers[1]);
        }
        let digits = SQUARE_ROOT_EXPONENT
            .iter()
            .flat_map(|word| (0..16).rev().map(move |index| (word >> (4 * index)) as usize & 15));
        let mut digits = digits.skip_while(|digit| *digit == 0);
        let mut root = powers[digits.next().expect("the exponent is positive")];
        for digit in digits {
            for _ in 0..4 {
                root = root.multiply_to_factor(&root);
            }
            if digit != 0 {
                root = root.multiply_to_factor(&powers[digit]);
            }
        }
        // The last operation was a product, so the magnitude is below `2·p`.
        roots.extend(&root.to_element().store()[..chunk.len()]);
    }
    roots
}
