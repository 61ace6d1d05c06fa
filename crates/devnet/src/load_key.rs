//! Valid Ed25519 signatures at a twentieth of the usual cost, for keys that are not secret.
//!
//! The nonces of a thread form an arithmetic progression, so each nonce point costs one addition.
//! **Such signatures reveal their key.** Anyone can derive a load account's key from the seed anyway.
//! Each signature has its own point, so a verifier does the same work as for any other.

use std::cell::RefCell;
use std::ops::Range;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use handoff_crypto::Signature;
use handoff_types::{AccountId, ChainId, PublicKey, Randomness, Transaction, TransactionBody};
use sha2::{Digest, Sha512};

/// This many points share the field inversion that compresses them.
const NONCE_BATCH_LENGTH: usize = 64;

struct NonceSequence {
    step: (Scalar, EdwardsPoint),
    last: (Scalar, EdwardsPoint),
    /// Each with its compressed point.
    unused: Vec<(Scalar, [u8; 32])>,
}

impl NonceSequence {
    fn new() -> Self {
        let [step, last] = [(); 2].map(|()| {
            let scalar = Scalar::from_bytes_mod_order(Randomness::from_os().sample_bytes());
            (scalar, EdwardsPoint::mul_base(&scalar))
        });
        Self { step, last, unused: Vec::new() }
    }

    fn take_nonce(&mut self) -> (Scalar, [u8; 32]) {
        if self.unused.is_empty() {
            let nonces = [(); NONCE_BATCH_LENGTH].map(|()| {
                self.last = (self.last.0 + self.step.0, self.last.1 + self.step.1);
                self.last
            });
            let points = EdwardsPoint::compress_batch(&nonces.map(|(_, point)| point));
            self.unused.extend(nonces.iter().zip(points).map(|(nonce, point)| (nonce.0, point.0)));
        }
        self.unused.pop().expect("a batch is not empty")
    }
}

thread_local! {
    static NONCES: RefCell<NonceSequence> = RefCell::new(NonceSequence::new());
}

#[derive(Clone, Copy)]
pub(crate) struct LoadKey {
    pub account: AccountId,
    scalar: Scalar,
}

impl LoadKey {
    /// Derives the key of RFC 8032, section 5.1.5.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let hash = Sha512::digest(seed);
        let bytes = clamp_integer(std::array::from_fn(|index| hash[index]));
        Self::from_scalar(Scalar::from_bytes_mod_order(bytes))
    }

    fn from_scalar(scalar: Scalar) -> Self {
        Self { account: PublicKey(EdwardsPoint::mul_base(&scalar).compress().0), scalar }
    }

    /// The signature is unbound.
    pub fn sign_body(&self, chain_id: &ChainId, body: TransactionBody) -> Transaction {
        let (nonce, nonce_point) = NONCES.with_borrow_mut(NonceSequence::take_nonce);
        let message = [nonce_point, self.account.0, body.compute_digest(chain_id).0];
        let challenge =
            Scalar::from_bytes_mod_order_wide(&Sha512::digest(message.as_flattened()).into());
        let mut signature = Signature::default();
        signature.0[..32].copy_from_slice(&nonce_point);
        signature.0[32..].copy_from_slice((nonce + challenge * self.scalar).as_bytes());
        Transaction { body, signature }
    }
}

/// Keys whose scalars form an arithmetic progression, so that each next account costs one addition.
pub(crate) struct KeySequence {
    first: Scalar,
    step: Scalar,
}

impl KeySequence {
    pub fn new(seeds: [[u8; 32]; 2]) -> Self {
        let [first, step] = seeds.map(Scalar::from_bytes_mod_order);
        Self { first, step }
    }

    fn compute_scalar(&self, index: u64) -> Scalar {
        self.first + Scalar::from(index) * self.step
    }

    pub fn derive_key(&self, index: u64) -> LoadKey {
        LoadKey::from_scalar(self.compute_scalar(index))
    }

    pub fn iter_accounts(&self, indices: Range<u64>) -> impl Iterator<Item = AccountId> + use<> {
        let scalars = [self.compute_scalar(indices.start) - self.step, self.step];
        let [mut point, step] = scalars.map(|scalar| EdwardsPoint::mul_base(&scalar));
        let compress_batch = move || {
            EdwardsPoint::compress_batch(&[(); NONCE_BATCH_LENGTH].map(|()| {
                point += step;
                point
            }))
        };
        let points = std::iter::repeat_with(compress_batch).flatten();
        indices.zip(points).map(|(_, point)| PublicKey(point.0))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use handoff_crypto::SigningKey;
    use handoff_types::{Action, Nonce};

    use super::*;

    #[test]
    fn signatures_are_valid_and_have_distinct_points() {
        let (chain_id, mut points) = (ChainId::from_name("test"), HashSet::new());
        for seed_byte in 0..=2 * NONCE_BATCH_LENGTH as u8 {
            let key = LoadKey::from_seed(&[seed_byte; 32]);
            assert_eq!(key.account, SigningKey::from_seed(&[seed_byte; 32]).get_public_key());
            let (sender, action) = (key.account, Action::Leave {});
            let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action };
            let transaction = key.sign_body(&chain_id, body);
            assert!(points.insert(transaction.signature.0[..32].to_vec()));
            assert!(transaction.verify(&chain_id).is_ok());
        }
    }
}
