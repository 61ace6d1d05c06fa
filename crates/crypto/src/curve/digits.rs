//! Signed digits of a scalar, for the multiplications that use a table for each window.

use zeroize::Zeroizing;

use super::Scalar;

pub const WINDOW_BITS: usize = 5;
/// 255 bits and the last carry.
pub const WINDOW_COUNT: usize = 52;
/// The largest magnitude of a digit.
pub const TABLE_SIZE: usize = 1 << (WINDOW_BITS - 1);

/// Splits `scalar` into digits in `-15..=16`, least significant first, in constant time.
pub fn recode_scalar(scalar: &Scalar) -> Zeroizing<[i64; WINDOW_COUNT]> {
    recode_bytes(&*Zeroizing::new(scalar.encode()))
}

/// Like [`recode_scalar`], for a little-endian integer.
pub fn recode_bytes<const COUNT: usize>(bytes: &[u8]) -> Zeroizing<[i64; COUNT]> {
    let get_byte = |index: usize| i64::from(bytes.get(index).copied().unwrap_or(0));
    let (mut digits, mut carry) = (Zeroizing::new([0; COUNT]), 0);
    for (window, digit) in digits.iter_mut().enumerate() {
        let (index, shift) = (window * WINDOW_BITS / 8, window * WINDOW_BITS % 8);
        let bits =
            ((get_byte(index) | (get_byte(index + 1) << 8)) >> shift) & ((1 << WINDOW_BITS) - 1);
        // An overflow check would be a branch on the secret.
        let sum = bits.wrapping_add(carry);
        carry = sum.wrapping_add(TABLE_SIZE as i64 - 1) >> WINDOW_BITS;
        *digit = sum.wrapping_sub(carry << WINDOW_BITS);
    }
    digits
}
