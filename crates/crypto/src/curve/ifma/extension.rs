//! The extension fields `Fp2 = Fp[i]/(i² + 1)` and `Fp12 = Fp2[w]/(w⁶ - ξ)`, where `ξ = 1 + i`.
//!
//! An [`Fp2`] holds eight independent values. An [`Fp12`] holds one value: lane `k` is the
//! coefficient of `w^k`, and lanes 6 and 7 are unused.

use std::arch::x86_64::*;

use blst::{blst_fp2, blst_fp12, blst_fp12_frobenius_map};

use super::field::{Element, Factor, Wide, pack_lanes};

#[derive(Clone, Copy)]
pub struct Fp2 {
    pub real: Element,
    pub imaginary: Element,
}

/// The real parts, the imaginary parts and their sums: the input of a Karatsuba multiplication.
#[derive(Clone, Copy)]
pub struct Fp2Factor([Factor; 3]);

impl Fp2Factor {
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply(&self, other: &Self) -> Fp2 {
        let real = Wide::zero().add_product(&self.0[0], &other.0[0]);
        let imaginary = Wide::zero().add_product(&self.0[1], &other.0[1]);
        Fp2::reduce(&real, &imaginary, &Wide::zero().add_product(&self.0[2], &other.0[2]))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn new(real: Element, imaginary: Element) -> Self {
        Self([real.to_factor(), imaginary.to_factor(), real.add(imaginary).to_factor()])
    }
}

impl Fp2 {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add(self, other: Self) -> Self {
        Self { real: self.real.add(other.real), imaginary: self.imaginary.add(other.imaginary) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn negate(self, mask: __mmask8) -> Self {
        Self { real: self.real.negate(mask), imaginary: self.imaginary.negate(mask) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn multiply_by_xi(self) -> Self {
        Self { real: self.real.subtract(self.imaginary), imaginary: self.real.add(self.imaginary) }
    }

    /// See [`Element::gather`].
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn gather(self, indices: [i64; 8], other: &Self) -> Self {
        let indices = pack_lanes(indices);
        Self {
            real: self.real.gather(indices, &other.real),
            imaginary: self.imaginary.gather(indices, &other.imaginary),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn to_factor(self) -> Fp2Factor {
        Fp2Factor::new(self.real, self.imaginary)
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(self, other: Self) -> Self {
        Self {
            real: self.real.subtract(other.real),
            imaginary: self.imaginary.subtract(other.imaginary),
        }
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn blend(self, mask: __mmask8, other: &Self) -> Self {
        Self {
            real: self.real.blend(mask, &other.real),
            imaginary: self.imaginary.blend(mask, &other.imaginary),
        }
    }

    /// Finishes a Karatsuba multiplication from the three products of [`Fp2Factor`] parts.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduce(real: &Wide, imaginary: &Wide, sum: &Wide) -> Self {
        let [real, imaginary] =
            Wide::reduce_pair(real.subtract(imaginary), sum.subtract(real).subtract(imaginary));
        Self { real, imaginary }
    }
}

/// Coefficients have magnitudes below `128·p`, so a multiplication can add four of them. A product's
/// are below `2·p`.
#[derive(Clone, Copy)]
pub struct Fp12(Fp2);

/// For each power of `w`, the lanes that multiply by it: wrapped lanes come from a second operand
/// that is multiplied by `ξ`.
const ROTATIONS: [[i64; 8]; 6] = [
    [0, 1, 2, 3, 4, 5, 0, 0],
    [13, 0, 1, 2, 3, 4, 0, 0],
    [12, 13, 0, 1, 2, 3, 0, 0],
    [11, 12, 13, 0, 1, 2, 0, 0],
    [10, 11, 12, 13, 0, 1, 0, 0],
    [9, 10, 11, 12, 13, 0, 0, 0],
];

/// The coefficient of `w^power` in a multiplier is in these lanes, by the lane of the product.
type Term = (usize, [i64; 8]);

const EVEN_LANES: __mmask8 = 0b01_0101;

impl Fp12 {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn load(value: &blst_fp12) -> Self {
        let get_parts =
            |part: usize| (0..6).map(move |power| value.fp6[power % 2].fp2[power / 2].fp[part]);
        Self(Fp2 { real: Element::load(get_parts(0)), imaginary: Element::load(get_parts(1)) })
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn store(&self) -> blst_fp12 {
        let (real, imaginary, mut value) =
            (self.0.real.store(), self.0.imaginary.store(), blst_fp12::default());
        for power in 0..6 {
            value.fp6[power % 2].fp2[power / 2] = blst_fp2 { fp: [real[power], imaginary[power]] };
        }
        value
    }

    /// Multiplies by the sum of `terms`, with two reductions in all.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_terms(&self, coefficients: &Fp2Factor, terms: &[Term]) -> Self {
        let (plain, wrapped) = (self.0.to_factor(), self.0.multiply_by_xi().to_factor());
        let sum_products = |part: usize| {
            let (mut sum, coefficients) = (Wide::zero(), &coefficients.0[part]);
            for &(power, lanes) in terms {
                let rotated = plain.0[part].gather(pack_lanes(ROTATIONS[power]), &wrapped.0[part]);
                let coefficient = coefficients.gather(pack_lanes(lanes), coefficients);
                sum = sum.add_product(&coefficient, &rotated);
            }
            sum
        };
        Self(Fp2::reduce(&sum_products(0), &sum_products(1), &sum_products(2)))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        const TERMS: [Term; 6] =
            [(0, [0; 8]), (1, [1; 8]), (2, [2; 8]), (3, [3; 8]), (4, [4; 8]), (5, [5; 8])];
        self.multiply_terms(&other.0.to_factor(), &TERMS)
    }

    /// Multiplies by a line whose coefficients of `1`, `w²` and `w³` are in lanes 0, 2 and 4.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply_line(&self, line: &Fp2Factor) -> Self {
        self.multiply_terms(line, &[(0, [0; 8]), (2, [2; 8]), (3, [4; 8])])
    }

    /// Like [`Fp12::multiply_line`], if the first coefficient is one. The magnitudes grow by `2·p`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply_normalized_line(&self, line: &Fp2Factor) -> Self {
        Self(self.multiply_terms(line, &[(2, [2; 8]), (3, [4; 8])]).0.add(self.0))
    }

    /// With `v = w²`, `(a + b·w)² = (a + b)(a + vb) - ab - vab + 2ab·w`. The even lanes compute the
    /// first product in `Fp2[v]`, and the odd lanes `ab`. The magnitudes must be below `64·p`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn square(&self) -> Self {
        const TERMS: [Term; 3] = [
            (0, [0, 1, 0, 1, 0, 1, 0, 1]),
            (2, [2, 3, 2, 3, 2, 3, 2, 3]),
            (4, [4, 5, 4, 5, 4, 5, 4, 5]),
        ];
        // These return, in the even lanes, the odd half of a value and that half times v.
        let get_odd_half = |value: Fp2| value.gather([1, 1, 3, 3, 5, 5, 1, 1], &value);
        let get_shifted_half = |value: Fp2| value.gather(ROTATIONS[1], &value.multiply_by_xi());
        let value = self.0;
        let left = value.blend(EVEN_LANES, &value.add(get_odd_half(value)));
        let even_half = value.gather([0, 0, 2, 2, 4, 4, 0, 0], &value);
        let right = even_half.blend(EVEN_LANES, &value.add(get_shifted_half(value)));
        let products = Self(left).multiply_terms(&right.to_factor(), &TERMS).0;
        let even = products.subtract(get_odd_half(products)).subtract(get_shifted_half(products));
        Self(products.add(products).blend(EVEN_LANES, &even))
    }

    /// Raises to `p⁶`, which inverts an element of the cyclotomic subgroup.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn conjugate(&self) -> Self {
        Self(self.0.negate(!EVEN_LANES))
    }

    /// Raises to `p^POWER`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn apply_frobenius<const POWER: usize>(&self) -> Self {
        const { assert!(POWER >= 1 && POWER <= 3) };
        let (value, mut result) = (self.store(), blst_fp12::default());
        // SAFETY: both pointers are references, and blst has constants for the powers 1 to 3.
        unsafe { blst_fp12_frobenius_map(&mut result, &value, POWER) };
        Self::load(&result)
    }

    /// Brings the magnitudes below `3·p`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn shrink(&self) -> Self {
        Self(Fp2 { real: self.0.real.shrink(), imaginary: self.0.imaginary.shrink() })
    }

    /// Granger and Scott's squaring, for elements of the cyclotomic subgroup only.
    ///
    /// With `s = w³`, the value is `A + B·w + C·w²` over `Fp2[s]`, and its square is
    /// `(3A² - 2Ā) + (3sC² + 2B̄)·w + (3B² - 2C̄)·w²`. Each of the three squares
    /// `(a + b·s)² = (a + b)(a + ξb) - ab - ξab + 2ab·s` takes two lanes of one multiplication.
    ///
    /// A magnitude of `m·p` becomes at most `(2m + 13)·p`.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn square_cyclotomic(&self) -> Self {
        let (value, zero) = (self.0, Fp2 { real: Element::zero(), imaginary: Element::zero() });
        let high = value.gather([3, 4, 5, 8, 8, 8, 8, 8], &zero);
        let left = value.gather([0, 1, 2, 0, 1, 2, 0, 0], &value).add(high).to_factor();
        let right = value.add(high.multiply_by_xi()).to_factor();
        // Lanes 0 to 2 hold (a + b)(a + ξb), and lanes 3 to 5 hold ab, for A, B and C.
        let products = left.multiply(&right);
        let twisted = products.multiply_by_xi();
        let first = products.gather([0, 13, 1, 3, 2, 4, 0, 0], &twisted);
        let second =
            products.add(twisted).negate(u8::MAX).gather([3, 9, 4, 11, 5, 13, 0, 0], &first);
        let squares = first.add(second);
        let sum = squares.add(value.negate(EVEN_LANES));
        Self(sum.add(sum).add(squares))
    }
}
