//! Ed25519 with the ZIP 215 validity rule, under which single and batch verification agree.

use crate::error::{Result, require};
use crate::work::{CurveOperation, record_operations};
use crate::{CryptoError, Randomness};

crate::define_bytes!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
crate::define_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SigningKey(handoff_ed25519::SigningKey);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(handoff_ed25519::SigningKey::from_seed(seed))
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.get_public_key())
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        record_operations(CurveOperation::Ed25519, 1);
        Signature(self.0.sign(message))
    }
}

impl PublicKey {
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<()> {
        require(
            crate::memo::memoize("Ed25519", (self, message, signature), || {
                record_operations(CurveOperation::Ed25519, 1);
                crate::work::record_signatures(1);
                handoff_ed25519::verify(&self.0, message, &signature.0)
            }),
            CryptoError::InvalidSignature,
        )
    }

    /// Whether anyone can sign for this key. It costs only a few comparisons.
    pub fn has_small_order(&self) -> bool {
        handoff_ed25519::has_small_order(&self.0)
    }

    /// Rejects keys that are not curve points, and keys of small order, for which anyone can sign.
    pub fn validate(&self) -> Result<()> {
        require(
            handoff_ed25519::is_strong_public_key(&self.0),
            CryptoError::InvalidPoint { name: "the public key" },
        )
    }
}

/// Returns whether every `(key, message, signature)` is valid.
pub fn verify_batch<'a>(
    items: impl IntoIterator<Item = (&'a PublicKey, &'a [u8], &'a Signature)>,
    randomness: &mut Randomness,
) -> bool {
    let (items, seed) = (Vec::from_iter(items), randomness.sample_bytes());
    crate::memo::memoize("Ed25519 batch", &items, || {
        let items: Vec<_> = items
            .iter()
            .map(|(key, message, signature)| handoff_ed25519::Item {
                public_key: &key.0,
                message,
                signature: &signature.0,
            })
            .collect();
        record_operations(CurveOperation::Ed25519, 1);
        crate::work::record_signatures(items.len());
        handoff_ed25519::verify_batch(&items, &seed)
    })
}
