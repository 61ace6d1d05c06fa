//! The map `(x, y) → (β·x, y)` of the first curve, which halves the doublings of a multiplication
//! (Gallant, Lambert and Vanstone, 2001).

use blst::{blst_fp, blst_fp_from_uint64};
use zeroize::Zeroizing;

use crate::curve::Scalar;
use crate::curve::digits::recode_bytes;

/// 128 bits and the last carry.
pub const HALF_WINDOW_COUNT: usize = 26;
/// `λ`, by which the first curve's endomorphism multiplies a subgroup element. The group order is `λ² + λ + 1`.
const EIGENVALUE: u128 = 0xac45a401_0001a402_00000000_ffffffff;
/// The limbs of `2^320 / λ`, rounded down.
const RECIPROCAL: [u64; 4] = [0x389f49a7_268bf7a3, 0x63f6e522_f6cfee30, 0x7c6becf1_e01faadd, 1];
/// The limbs of `β`, a cube root of 1 in the base field.
const CUBE_ROOT: [u64; 6] = [
    0x8bfd0000_0000aaac,
    0x409427eb_4f49fffd,
    0x897d2965_0fb85f9b,
    0xaa0d857d_89759ad4,
    0xec024086_63d4de85,
    0x1a0111ea_397fe699,
];

pub fn get_cube_root() -> blst_fp {
    let mut root = blst_fp::default();
    // SAFETY: the function reads six limbs.
    unsafe { blst_fp_from_uint64(&mut root, CUBE_ROOT.as_ptr()) };
    root
}

/// Returns the digits of `low` and `high` with `scalar = low + high·λ`, in constant time.
///
/// `high` is `scalar / λ - ε` rounded down, with `0 ≤ ε < 2^-65`. So both are below `1.01·λ < 2^128`.
pub fn recode_halves(scalar: &Scalar) -> [Zeroizing<[i64; HALF_WINDOW_COUNT]>; 2] {
    let bytes = Zeroizing::new(scalar.encode());
    let mut product = Zeroizing::new([0u64; 8]);
    for (row, limb) in bytes.as_chunks().0.iter().enumerate() {
        let (limb, mut carry) = (u128::from(u64::from_le_bytes(*limb)), 0);
        for (target, factor) in product[row..].iter_mut().zip(RECIPROCAL) {
            // Nothing overflows, but an overflow check would be a branch on the secret.
            let sum = limb.wrapping_mul(factor.into()).wrapping_add((*target).into());
            let sum = sum.wrapping_add(carry);
            (*target, carry) = (sum as u64, sum >> 64);
        }
        product[row + RECIPROCAL.len()] = carry as u64;
    }
    let high = u128::from(product[5]) | (u128::from(product[6]) << 64);
    let low =
        u128::from_le_bytes(bytes.as_chunks().0[0]).wrapping_sub(high.wrapping_mul(EIGENVALUE));
    [low, high].map(|half| recode_bytes(&*Zeroizing::new(half.to_le_bytes())))
}

#[cfg(test)]
mod tests {
    use super::{EIGENVALUE, recode_halves};
    use crate::Randomness;
    use crate::curve::Scalar;

    fn sum_digits(digits: &[i64]) -> Scalar {
        digits.iter().rev().fold(Scalar::default(), |sum, digit| {
            sum * Scalar::from_index(32) + Scalar::from_index((digit + 15) as usize)
                - Scalar::from_index(15)
        })
    }

    #[test]
    fn the_halves_sum_to_the_scalar_also_beside_multiples_of_the_eigenvalue() {
        let (randomness, eigenvalue) =
            (&mut Randomness::from_seed(1), Scalar::from_u128(EIGENVALUE));
        let extremes = [0, 1, EIGENVALUE, EIGENVALUE + 1].map(Scalar::from_u128);
        let quotients = (0..1000).map(|_| Scalar::sample_short(randomness)).chain(extremes);
        for multiple in Vec::from_iter(quotients.map(|quotient| quotient * eigenvalue)) {
            let one = Scalar::from_index(1);
            for scalar in [multiple - one, multiple, multiple + one, Scalar::sample(randomness)] {
                let [low, high] = recode_halves(&scalar).map(|digits| sum_digits(&*digits));
                assert_eq!((low + high * eigenvalue).encode(), scalar.encode());
            }
        }
    }
}
