//! The encoding of a put. An application cannot add an [`Action`], so a put is a transfer whose
//! `recipient` is the key, padded with zeros, and whose `reference` is the value.

use handoff_types::limits::MAX_REFERENCE_BYTES;
use handoff_types::{Action, Amount, PublicKey};

const MAX_KEY_BYTES: usize = 32;

pub(crate) type Key = [u8; MAX_KEY_BYTES];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PutError {
    #[error("key is {0:?}, expected 1 to {MAX_KEY_BYTES} ASCII letters, digits, `-` or `_`")]
    InvalidKey(String),
    #[error("value has {0} bytes, above the limit of {MAX_REFERENCE_BYTES}")]
    ValueTooLong(usize),
}

/// Returns `None` if `key` is too long, or if the padding would make it equal to a shorter key.
pub(crate) fn pad_key(key: &str) -> Option<Key> {
    let mut bytes = Key::default();
    bytes.get_mut(..key.len())?.copy_from_slice(key.as_bytes());
    (!key.ends_with('\0')).then_some(bytes)
}

/// Accepts only keys that need no escaping in a URL path.
pub(crate) fn is_valid_key(key: &Key) -> bool {
    let is_allowed = |byte: &&u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
    let length = key.iter().take_while(is_allowed).count();
    length > 0 && key[length..].iter().all(|byte| *byte == 0)
}

pub(crate) fn encode_key(key: &str) -> Result<Key, PutError> {
    pad_key(key).filter(is_valid_key).ok_or_else(|| PutError::InvalidKey(key.into()))
}

pub fn encode_put(key: &str, value: &str) -> Result<Action, PutError> {
    if value.len() > MAX_REFERENCE_BYTES {
        return Err(PutError::ValueTooLong(value.len()));
    }
    // The chain refuses an `amount` of 0. The store ignores the field.
    let (recipient, amount) = (PublicKey(encode_key(key)?), Amount(1));
    Ok(Action::Transfer { recipient, amount, reference: value.into() })
}

#[cfg(test)]
mod tests {
    use super::{PutError, encode_put};

    #[test]
    fn keys_and_values_outside_the_limits_are_refused() {
        assert!(encode_put(&"k".repeat(32), &"v".repeat(64)).is_ok());
        assert_eq!(encode_put("key", &"v".repeat(65)), Err(PutError::ValueTooLong(65)));
        for key in ["", "a/b", "a\0", &"k".repeat(33)] {
            assert_eq!(encode_put(key, ""), Err(PutError::InvalidKey(key.into())));
        }
    }
}
