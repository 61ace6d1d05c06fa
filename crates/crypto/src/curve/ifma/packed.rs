//! Four values of `Fp2` in one vector: *slot* `k` has its real part in lane `2k`, and its imaginary
//! part in lane `2k + 1`. Four products then take two vector products and one reduction.

use blst::blst_fp2;

use super::field::{Element, Factor, pack_lanes};

const REAL_LANES: u8 = 0x55;

#[derive(Clone, Copy)]
pub struct PackedFp2(pub Element);

/// The operands of `a·b + c·d` in each lane.
pub struct Operands([Element; 4]);

impl PackedFp2 {
    /// Converts up to four values.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn load(values: &[blst_fp2]) -> Self {
        Self(Element::load(values.iter().flat_map(|value| value.fp)))
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn store(self) -> [blst_fp2; 4] {
        let lanes = self.0.store();
        std::array::from_fn(|slot| blst_fp2 { fp: [lanes[2 * slot], lanes[2 * slot + 1]] })
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add(self, other: Self) -> Self {
        Self(self.0.add(other.0))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(self, other: Self) -> Self {
        Self(self.0.subtract(other.0))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn negate(self) -> Self {
        Self(Element::zero().subtract(self.0))
    }

    /// Multiplies by `2^BITS`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn shift<const BITS: u32>(self) -> Self {
        Self(self.0.shift::<BITS>())
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn triple(self) -> Self {
        Self(self.0.triple())
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn multiply_by_xi(self) -> Self {
        Self(self.0.add(self.multiply_by_i()))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn multiply_by_i(self) -> Element {
        self.select_parts(1, 0).negate(REAL_LANES)
    }

    /// Replaces the two lanes of each slot by its lanes `first` and `second`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn select_parts(self, first: i64, second: i64) -> Element {
        let (a, b) = (first, second);
        self.0.gather(pack_lanes([a, b, a + 2, b + 2, a + 4, b + 4, a + 6, b + 6]), &self.0)
    }

    /// Gathers slots: indices 0 to 3 select from `self`, and 4 to 7 from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn gather(self, [a, b, c, d]: [i64; 4], other: Self) -> Self {
        let lanes = [2 * a, 2 * a + 1, 2 * b, 2 * b + 1, 2 * c, 2 * c + 1, 2 * d, 2 * d + 1];
        Self(self.0.gather(pack_lanes(lanes), &other.0))
    }

    /// Copies one slot to all slots.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn broadcast(self, slot: i64) -> Self {
        self.gather([slot; 4], self)
    }

    /// Takes slot `k` from `values[k]`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn assemble<const N: usize>(values: [Self; N]) -> Self {
        let mut result = values[0].0;
        for (slot, value) in values.iter().enumerate().skip(1) {
            result = result.blend(3 << (2 * slot), &value.0);
        }
        Self(result)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(self, other: Self) -> Self {
        Operands::from_product(self, other).evaluate()
    }
}

impl Operands {
    /// Returns the operands of `left·right`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn from_product(left: PackedFp2, right: PackedFp2) -> Self {
        Self([left.select_parts(0, 0), right.0, left.select_parts(1, 1), right.multiply_by_i()])
    }

    /// Returns the operands of `first² - 12·second²`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn from_squares(first: PackedFp2, second: PackedFp2) -> Self {
        // The square of a + b·i is (a + b)(a - b) + (2a·b)·i.
        let split_square = |value: PackedFp2| {
            let swapped = value.select_parts(1, 0);
            let difference = value.0.blend(REAL_LANES, &value.0.subtract(swapped));
            (value.select_parts(0, 0).add(swapped), difference)
        };
        let ((a, b), (c, d)) = (split_square(first), split_square(second));
        Self([a, b, c.triple(), Element::zero().subtract(d.shift::<2>())])
    }

    /// Takes the operands of one slot from `other`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn replace_slot(mut self, slot: usize, other: &Self) -> Self {
        for (operand, replacement) in self.0.iter_mut().zip(&other.0) {
            *operand = operand.blend(3 << (2 * slot), replacement);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn evaluate(&self) -> PackedFp2 {
        let [a, b, c, d] = &self.0;
        let (a, b, c, d) = (a.to_factor(), b.to_factor(), c.to_factor(), d.to_factor());
        PackedFp2(Factor::add_products(&a, &b, &c, &d))
    }
}
