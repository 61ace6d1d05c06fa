//! Signing with a random nonce and the default expiry. [`TransactionBody::sign`] takes any.

use std::time::{Duration, SystemTime};

use handoff_crypto::SigningKey;
use handoff_types::{
    AccountId, Action, Nonce, Randomness, SigningDomain, Transaction, TransactionBody,
};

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
    build_body(key.get_public_key(), action, randomness).sign(domain, key)
}

/// Returns the body that [`sign_action`] would sign, for a `sender` whose key is in an external signer.
///
/// ```
/// # use {handoff_crypto::SigningKey, handoff_types::{Action, ChainId, Randomness}};
/// # let (domain, device) = (&ChainId::from_name("example"), SigningKey::from_seed(&[7; 32]));
/// let sender = device.get_public_key();
/// let body = handoff_client::build_body(sender, Action::Leave {}, &mut Randomness::from_os());
/// let signature = device.sign(&body.compute_signing_message(domain).0);
/// let transaction = body.attach_signature(domain, signature)?;
/// # Ok::<(), handoff_types::TransactionError>(())
/// ```
pub fn build_body(
    sender: AccountId,
    action: Action,
    randomness: &mut Randomness,
) -> TransactionBody {
    let expires_at_ms = get_unix_time_ms() + DEFAULT_EXPIRY.as_millis() as u64;
    TransactionBody { sender, nonce: Nonce(randomness.sample_u64()), expires_at_ms, action }
}
