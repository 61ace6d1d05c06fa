//! Signing with a random nonce and the default expiry. [`TransactionBody::sign`] takes any.

use std::time::{Duration, SystemTime};

use handoff_crypto::SigningKey;
use handoff_types::{Action, Nonce, Randomness, SigningDomain, Transaction, TransactionBody};

/// How long a transaction from [`sign_action`] may take to commit.
pub const DEFAULT_EXPIRY: Duration = Duration::from_secs(60);

pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Each call returns a distinct transaction. To retry, submit the same one again.
///
/// `domain` is the genesis, or the result of [`handoff_api::Status::get_signing_domain`].
pub fn sign_action(
    domain: impl Into<SigningDomain>,
    key: &SigningKey,
    action: Action,
    randomness: &mut Randomness,
) -> Transaction {
    let expires_at_ms = get_unix_time_ms() + DEFAULT_EXPIRY.as_millis() as u64;
    let (sender, nonce) = (key.get_public_key(), Nonce(randomness.sample_u64()));
    TransactionBody { sender, nonce, expires_at_ms, action }.sign(domain, key)
}
