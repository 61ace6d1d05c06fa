//! Independent elements of the field of order `p = 2^255 - 19`, one per lane.
//!
//! A value is five limbs in radix `2^51`. The multipliers of both backends accept only a bounded
//! factor, so the types carry the limb bounds:
//!
//! | Type | Every limb is below | Input of |
//! |---|---|---|
//! | [`Element`] | `2^51 + 2^18` | `multiply`, `square` |
//! | [`Unreduced`] | `267·2^52` (under `2^60.1`) | `add`, `subtract`, `reduce` |
//!
//! A product stays unreduced, so a sum of two products needs one carry pass instead of three.
//! Nothing here runs in constant time: all inputs are public.

use super::vector::{LaneMask, MAX_LANE_COUNT, Vector, gather_words, scatter_words};

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

pub type Limbs<V> = [V; LIMB_COUNT];

#[derive(Clone, Copy)]
pub struct Element<V>(pub Limbs<V>);

#[derive(Clone, Copy)]
pub struct Unreduced<V>(pub Limbs<V>);

/// Returns the limbs of `p`, each times `factor`.
pub const fn get_order_multiple(factor: u64) -> [u64; LIMB_COUNT] {
    let mut limbs = [LIMB_MASK * factor; LIMB_COUNT];
    limbs[0] -= 18 * factor;
    limbs
}

impl<V: Vector> Element<V> {
    /// Puts the same `limbs`, each below `2^51`, in every lane.
    #[inline(always)]
    pub fn splat_limbs(limbs: [u64; LIMB_COUNT]) -> Self {
        let mut vectors = [V::splat_word(0); LIMB_COUNT];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = V::splat_word(limb);
        }
        Self(vectors)
    }

    #[inline(always)]
    pub fn splat_integer(integer: u8) -> Self {
        Self::splat_limbs([integer.into(), 0, 0, 0, 0])
    }

    /// Relaxes the limb bound, at no cost.
    #[inline(always)]
    pub fn widen(&self) -> Unreduced<V> {
        Unreduced(self.0)
    }

    /// Returns the low 255 bits of each little-endian encoding, and the mask of the top bits.
    /// Values of `p` and above are accepted.
    #[inline(always)]
    pub fn decode(encodings: &[[u8; 32]; MAX_LANE_COUNT]) -> (Self, LaneMask) {
        let rows: [[u64; 8]; _] =
            encodings.map(|encoding| bytemuck::must_cast([encoding, [0; 32]]));
        let words: [V; 4] = gather_words(|lane_index| &rows[lane_index]);
        let mut limbs = [
            words[0],
            words[0].shift_right(51).or(words[1].shift_left(13)),
            words[1].shift_right(38).or(words[2].shift_left(26)),
            words[2].shift_right(25).or(words[3].shift_left(39)),
            words[3].shift_right(12),
        ];
        for limb in &mut limbs {
            *limb = limb.and(V::splat_word(LIMB_MASK));
        }
        (Self(limbs), words[3].find_negative_lanes())
    }

    /// Returns the little-endian encoding of each lane's representative in `0..p`.
    #[inline(always)]
    pub fn encode(&self) -> [[u8; 32]; MAX_LANE_COUNT] {
        let limbs = self.get_canonical_limbs();
        let words = [
            limbs[0].or(limbs[1].shift_left(51)),
            limbs[1].shift_right(13).or(limbs[2].shift_left(38)),
            limbs[2].shift_right(26).or(limbs[3].shift_left(25)),
            limbs[3].shift_right(39).or(limbs[4].shift_left(12)),
        ];
        let mut rows = [[0; 8]; MAX_LANE_COUNT];
        scatter_words(
            &words,
            #[inline(always)]
            |lane_index, offset, row| row.store_words(&mut rows[lane_index][offset..]),
        );
        rows.map(|row| bytemuck::must_cast::<_, [[u8; 32]; 2]>(row)[0])
    }

    #[inline(always)]
    pub fn multiply(&self, other: &Self) -> Unreduced<V> {
        Unreduced(V::multiply_limbs(&self.0, &other.0))
    }

    /// Equals `self.multiply(self)`, with 15 limb products instead of 25.
    #[inline(always)]
    pub fn square(&self) -> Unreduced<V> {
        Unreduced(V::square_limbs(&self.0))
    }

    #[inline(always)]
    pub fn negate(&self) -> Self {
        self.widen().subtract_from_sum(&[])
    }

    /// See [`Vector::replace_lanes`].
    #[inline(always)]
    pub fn replace_lanes(mut self, mask: LaneMask, replacement: &Self) -> Self {
        for (limb, &new_limb) in self.0.iter_mut().zip(&replacement.0) {
            *limb = limb.replace_lanes(mask, new_limb);
        }
        self
    }

    /// See [`Vector::broadcast_lane`].
    #[inline(always)]
    pub fn broadcast_lane(&self, lane_index: usize, mask: LaneMask, other: &Self) -> Self {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = self.0[index].broadcast_lane(lane_index, mask, &other.0[index]);
        }
        Self(limbs)
    }

    /// See [`Vector::permute_lanes`].
    #[inline(always)]
    pub fn permute_lanes(&self, indices: [u8; 4]) -> Self {
        Self(self.widen().permute_lanes(indices).0)
    }

    /// Returns the mask of the lanes that are zero modulo `p`.
    #[inline(always)]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let [a, b, c, d, e] = self.get_canonical_limbs();
        a.or(b).or(c).or(d).or(e).subtract(V::splat_word(1)).find_negative_lanes()
    }

    /// Returns the mask of the lanes whose representative in `0..p` is odd.
    #[inline(always)]
    pub fn find_odd_lanes(&self) -> LaneMask {
        self.get_canonical_limbs()[0].shift_left(63).find_negative_lanes()
    }

    #[inline(always)]
    fn get_canonical_limbs(&self) -> Limbs<V> {
        // The value is below 2·p, so its quotient by p is bit 255 of value + 19.
        let mut quotient = V::splat_word(19);
        for limb in self.0 {
            quotient = limb.add(quotient).shift_right(LIMB_BITS);
        }
        // Subtract quotient·p: add 19·quotient and drop bit 255.
        let mut limbs = self.0;
        let mut carry = V::splat_word(0).add_folded_carry(quotient);
        for limb in &mut limbs {
            let sum = limb.add(carry);
            carry = sum.shift_right(LIMB_BITS);
            *limb = sum.and(V::splat_word(LIMB_MASK));
        }
        limbs
    }
}

impl<V: Vector> Unreduced<V> {
    #[inline(always)]
    pub fn reduce(&self) -> Element<V> {
        propagate_carries(self.0)
    }

    #[inline(always)]
    pub fn add(&self, other: &Self) -> Element<V> {
        let mut limbs = self.0;
        for (limb, &other_limb) in limbs.iter_mut().zip(&other.0) {
            *limb = limb.add(other_limb);
        }
        propagate_carries(limbs)
    }

    #[inline(always)]
    pub fn subtract(&self, other: &Self) -> Element<V> {
        other.subtract_from_sum(&[*self])
    }

    /// Returns the sum of up to 12 `addends`, minus `self`.
    #[inline(always)]
    pub fn subtract_from_sum<const COUNT: usize>(&self, addends: &[Self; COUNT]) -> Element<V> {
        // Each limb of 1024·p is within 2^15 of 2^61, so the results are in 0..2^64.
        const { assert!(COUNT <= 12) };
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let mut sum = V::splat_word(const { get_order_multiple(1024) }[index]);
            for addend in addends {
                sum = sum.add(addend.0[index]);
            }
            *limb = sum.subtract(*limb);
        }
        propagate_carries(limbs)
    }

    /// See [`Vector::permute_lanes`].
    #[inline(always)]
    pub fn permute_lanes(mut self, indices: [u8; 4]) -> Self {
        for limb in &mut self.0 {
            *limb = limb.permute_lanes(indices);
        }
        self
    }
}

/// Accepts any `limbs`: each carry is below `2^13`, and 19 times the last is below `2^18`.
#[inline(always)]
fn propagate_carries<V: Vector>(limbs: Limbs<V>) -> Element<V> {
    let mut output = limbs;
    for limb in &mut output {
        *limb = limb.and(V::splat_word(LIMB_MASK));
    }
    output[0] = output[0].add_folded_carry(limbs[4].shift_right(LIMB_BITS));
    for index in 1..LIMB_COUNT {
        output[index] = output[index].add(limbs[index - 1].shift_right(LIMB_BITS));
    }
    Element(output)
}
