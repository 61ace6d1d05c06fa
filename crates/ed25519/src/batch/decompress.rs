//! Point decompression under the ZIP 215 rules: `y` may be `p` or above, and the sign bit may be
//! set when `x` is zero.

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use super::field::Element;
use super::point::{AffinePoints, D};
use super::vector::{LaneMask, MAX_LANE_COUNT, Vector};

/// A square root of `-1`.
const SQRT_MINUS_ONE: [u64; 5] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// Independent exponentiations that run together, to hide the latency of a squaring.
const CHAIN_COUNT: usize = 4;

type Chains<V> = [Element<V>; CHAIN_COUNT];

/// Returns `None` unless all `encodings` are curve points. Point `i` is in lane `i % LANE_COUNT`
/// of output `i / LANE_COUNT`; any further lanes hold the base point.
///
/// `hints` are the presumed `x` coordinates of the first encodings, and do not affect the points.
/// Also returns the number of leading points that needed no square root, a multiple of `LANE_COUNT`.
pub fn decompress_with_hints<V: Vector>(
    encodings: &[[u8; 32]],
    hints: &[[u8; 32]],
) -> Option<(Vec<AffinePoints<V>>, usize)> {
    V::call_outlined(
        #[inline(always)]
        || {
            let mut points = Vec::with_capacity(encodings.len().div_ceil(V::LANE_COUNT));
            let chunks = encodings.chunks(V::LANE_COUNT).zip(hints.chunks_exact(V::LANE_COUNT));
            for (lane_encodings, lane_hints) in chunks {
                let candidate = decode_lanes(lane_hints).0;
                match Equation::<V>::decode(lane_encodings).select_root(candidate) {
                    Some(lane_points) => points.push(lane_points),
                    None => break,
                }
            }
            let hinted_count = points.len() * V::LANE_COUNT;
            append_points(&mut points, &encodings[hinted_count..])?;
            Some((points, hinted_count))
        },
    )
}

fn append_points<V: Vector>(
    points: &mut Vec<AffinePoints<V>>,
    encodings: &[[u8; 32]],
) -> Option<()> {
    V::call_outlined(
        #[inline(always)]
        || {
            let mut equations = Vec::with_capacity(CHAIN_COUNT);
            let mut bases = [Element::splat_integer(0); CHAIN_COUNT];
            for chunk in encodings.chunks(CHAIN_COUNT * V::LANE_COUNT) {
                equations.clear();
                for (lane_encodings, base) in chunk.chunks(V::LANE_COUNT).zip(&mut bases) {
                    let equation = Equation::<V>::decode(lane_encodings);
                    *base = equation.u.multiply(&equation.v).reduce();
                    equations.push(equation);
                }
                let powers = raise_to_root_exponent(&bases, equations.len());
                for (equation, power) in equations.iter().zip(&powers) {
                    // If a root exists, it is `u·power` or `sqrt(-1)` times that.
                    points.push(equation.select_root(equation.u.multiply(power).reduce())?);
                }
            }
            Some(())
        },
    )
}

#[inline(always)]
fn decode_lanes<V: Vector>(encodings: &[[u8; 32]]) -> (Element<V>, LaneMask) {
    let mut padded = [ED25519_BASEPOINT_COMPRESSED.0; MAX_LANE_COUNT];
    padded[..encodings.len()].copy_from_slice(encodings);
    Element::decode(&padded)
}

/// The curve equation `v·x² = u` for a given `y`. `v = d·y² + 1` is never zero.
struct Equation<V> {
    y: Element<V>,
    u: Element<V>,
    v: Element<V>,
    sign_mask: LaneMask,
}

impl<V: Vector> Equation<V> {
    #[inline(always)]
    fn decode(encodings: &[[u8; 32]]) -> Self {
        let (y, sign_mask) = decode_lanes::<V>(encodings);
        let one = Element::splat_integer(1).widen();
        let y_squared = y.square();
        let v = y_squared.reduce().multiply(&Element::splat_limbs(D)).add(&one);
        Self { y, u: y_squared.subtract(&one), v, sign_mask }
    }

    /// Returns `None` unless `candidate` or `sqrt(-1)` times it solves the equation in each lane.
    #[inline(always)]
    fn select_root(&self, candidate: Element<V>) -> Option<AffinePoints<V>> {
        let left_side = candidate.square().reduce().multiply(&self.v);
        let root_mask = left_side.subtract(&self.u.widen()).find_zero_lanes();
        let rotated_root_mask = left_side.add(&self.u.widen()).find_zero_lanes();
        if root_mask | rotated_root_mask != V::ALL_LANES {
            return None;
        }
        let rotated = candidate.multiply(&Element::splat_limbs(SQRT_MINUS_ONE)).reduce();
        let root = candidate.replace_lanes(rotated_root_mask, &rotated);
        let x = root.replace_lanes(root.find_odd_lanes() ^ self.sign_mask, &root.negate());
        Some(AffinePoints::from_coordinates(&x, &self.y))
    }
}

/// Raises the first `chain_count` elements of `base` to `(p-5)/8 = 2^252 - 3`.
fn raise_to_root_exponent<V: Vector>(base: &Chains<V>, chain_count: usize) -> Chains<V> {
    let square_and_multiply = |input: &Chains<V>, squaring_count: u32, factors: &Chains<V>| {
        V::call_outlined(
            #[inline(always)]
            || {
                let mut powers = *input;
                for _ in 0..squaring_count {
                    for power in &mut powers[..chain_count] {
                        *power = power.square().reduce();
                    }
                }
                for (power, factor) in powers[..chain_count].iter_mut().zip(factors) {
                    *power = power.multiply(factor).reduce();
                }
                powers
            },
        )
    };
    // `ones_n` is `base^(2^n - 1)`.
    let ones_2 = square_and_multiply(base, 1, base);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, base);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_40 = square_and_multiply(&ones_20, 20, &ones_20);
    let ones_50 = square_and_multiply(&ones_40, 10, &ones_10);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, base)
}
