//! Independent points of the curve `-x² + y² = 1 + d·x²·y²`, one per lane.
//!
//! The formulas are the extended-coordinate ones of RFC 8032, section 5.1.4. They are complete:
//! the identity, equal operands and small-order points need no special case.

use super::field::{Element, LIMB_COUNT, Unreduced};
use super::vector::{LaneMask, MAX_LANE_COUNT, Vector, ZERO_LANE, gather_words, scatter_words};

/// The curve constant `d = -121665/121666`.
pub const D: [u64; 5] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
/// `2·d`.
const DOUBLE_D: [u64; 5] =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
/// `1/2`.
const HALF: [u64; 5] =
    [0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff];

/// Extended coordinates: the affine point is `(x/z, y/z)`, and `t = x·y/z`.
#[derive(Clone, Copy)]
pub struct Points<V> {
    x: Unreduced<V>,
    y: Unreduced<V>,
    z: Unreduced<V>,
    t: Unreduced<V>,
}

/// Affine points in the form that makes an addition cost seven multiplications.
pub struct AffinePoints<V> {
    /// `(y + x)/2`.
    half_sum: Element<V>,
    /// `(y - x)/2`.
    half_difference: Element<V>,
    /// `d·x·y`.
    product: Element<V>,
    negated_product: Element<V>,
}

/// One lane of [`Points`] in three cache lines: its 20 limbs, then padding.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct StoredPoint([u64; 24]);

impl StoredPoint {
    pub const IDENTITY: Self = {
        let mut words = [0; 24];
        (words[LIMB_COUNT], words[2 * LIMB_COUNT]) = (1, 1);
        Self(words)
    };
}

impl<V: Vector> AffinePoints<V> {
    #[inline(always)]
    pub fn from_coordinates(x: &Element<V>, y: &Element<V>) -> Self {
        let half = Element::splat_limbs(HALF);
        let product = x.multiply(y).reduce().multiply(&Element::splat_limbs(D)).reduce();
        Self {
            half_sum: y.widen().add(&x.widen()).multiply(&half).reduce(),
            half_difference: y.widen().subtract(&x.widen()).multiply(&half).reduce(),
            product,
            negated_product: product.negate(),
        }
    }

    #[inline(always)]
    pub fn compute_x(&self) -> Element<V> {
        self.half_sum.widen().subtract(&self.half_difference.widen())
    }
}

impl<V: Vector> Points<V> {
    #[inline(always)]
    pub fn splat_identity() -> Self {
        let (zero, one) = (Element::splat_integer(0).widen(), Element::splat_integer(1).widen());
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Adds the point in lane `lane_index` of `addends` to every lane, or subtracts it in the
    /// lanes of `negation_mask`.
    #[inline(always)]
    pub fn add_affine(
        &self,
        addends: &AffinePoints<V>,
        lane_index: usize,
        negation_mask: LaneMask,
    ) -> Self {
        let AffinePoints { half_sum, half_difference, product, negated_product } = addends;
        let sum = half_sum.broadcast_lane(lane_index, negation_mask, half_difference);
        let difference = half_difference.broadcast_lane(lane_index, negation_mask, half_sum);
        let product = product.broadcast_lane(lane_index, negation_mask, negated_product);
        let a = self.y.subtract(&self.x).multiply(&difference);
        let b = self.y.add(&self.x).multiply(&sum);
        let c = self.t.reduce().multiply(&product);
        Self::from_factors(b.subtract(&a), self.z.subtract(&c), self.z.add(&c), b.add(&a))
    }

    pub fn add(&self, other: &Self) -> Self {
        V::call_outlined(
            #[inline(always)]
            || {
                let scaled_t = other.t.reduce().multiply(&Element::splat_limbs(DOUBLE_D));
                let a = self.y.subtract(&self.x).multiply(&other.y.subtract(&other.x));
                let b = self.y.add(&self.x).multiply(&other.y.add(&other.x));
                let d = self.z.add(&self.z).multiply(&other.z.reduce());
                let c = self.t.reduce().multiply(&scaled_t.reduce());
                Self::from_factors(b.subtract(&a), d.subtract(&c), d.add(&c), b.add(&a))
            },
        )
    }

    /// Returns, in every lane, `2^exponent` times the point in lane `lane_index`.
    ///
    /// The lanes work on the four coordinates of that one point, so a doubling is one vector
    /// squaring and one vector multiplication.
    pub fn double_lane(&self, lane_index: u8, exponent: u32) -> Self {
        V::call_outlined(
            #[inline(always)]
            || {
                let mut packed = Element::splat_integer(0);
                for (index, coordinate) in [self.x, self.y, self.z, self.t].iter().enumerate() {
                    packed = packed.replace_lanes(
                        1 << index,
                        &coordinate.permute_lanes([lane_index; 4]).reduce(),
                    );
                }
                let mut packed = packed.widen();
                for _ in 0..exponent {
                    // (a, b, c, s) = (x², y², z², (x + y)²).
                    let squares = packed
                        .permute_lanes([0, 1, 2, 0])
                        .add(&packed.permute_lanes([ZERO_LANE, ZERO_LANE, ZERO_LANE, 1]))
                        .square();
                    // (e, f, g, h) = (a + b - s, a + 2·c - b, a - b, a + b).
                    let addends = [
                        squares.permute_lanes([0, 0, 0, 0]),
                        squares.permute_lanes([1, 2, ZERO_LANE, 1]),
                        squares.permute_lanes([ZERO_LANE, 2, ZERO_LANE, ZERO_LANE]),
                    ];
                    let factors =
                        squares.permute_lanes([3, 1, 1, ZERO_LANE]).subtract_from_sum(&addends);
                    packed = factors
                        .permute_lanes([0, 2, 1, 0])
                        .multiply(&factors.permute_lanes([1, 3, 2, 3]));
                }
                Self {
                    x: packed.permute_lanes([0; 4]),
                    y: packed.permute_lanes([1; 4]),
                    z: packed.permute_lanes([2; 4]),
                    t: packed.permute_lanes([3; 4]),
                }
            },
        )
    }

    #[inline(always)]
    fn from_factors(e: Element<V>, f: Element<V>, g: Element<V>, h: Element<V>) -> Self {
        Self { x: e.multiply(&f), y: g.multiply(&h), z: f.multiply(&g), t: e.multiply(&h) }
    }

    /// Returns the mask of the lanes that hold the identity.
    #[inline(always)]
    pub fn find_identity_lanes(&self) -> LaneMask {
        self.x.reduce().find_zero_lanes() & self.y.subtract(&self.z).find_zero_lanes()
    }

    /// Returns the points `table[indices[i]]`.
    #[inline(always)]
    pub fn gather_lanes(table: &[StoredPoint], indices: &[u64; MAX_LANE_COUNT]) -> Self {
        let words: [V; 4 * LIMB_COUNT] =
            gather_words(|lane_index| &table[indices[lane_index] as usize].0);
        let limbs = words.as_chunks::<LIMB_COUNT>().0;
        let [x, y, z, t] = [limbs[0], limbs[1], limbs[2], limbs[3]].map(Unreduced);
        Self { x, y, z, t }
    }

    /// Writes lane `i` to `table[indices[i]]`.
    #[inline(always)]
    pub fn scatter_lanes(&self, table: &mut [StoredPoint], indices: &[u64; MAX_LANE_COUNT]) {
        scatter_words(
            [self.x.0, self.y.0, self.z.0, self.t.0].as_flattened(),
            #[inline(always)]
            |lane_index, offset, row| {
                row.store_words(&mut table[indices[lane_index] as usize].0[offset..])
            },
        );
    }
}
