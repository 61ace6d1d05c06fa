//! Which chain a transaction's signature covers.
//!
//! An *unbound* signature covers the transaction's digest, and so only the chain id, which two chains
//! from before release 0.5.0 share if they have one name. A *bound* signature also covers the genesis
//! hash. Both are valid at any time, and the id is the same under both. Only execution depends on the
//! state: after a vote, it skips the transactions whose signature is unbound.
//!
//! A bound signature has its highest bit set. That bit is 0 in every valid Ed25519 signature, whose
//! scalar is below 2^253, so no stored transaction has it. Changing it makes a signature invalid.

use handoff_crypto::{Hash, Signature, SigningKey};

use crate::{ChainId, Domain, Genesis, Transaction, TransactionBody, TransactionError};

const FLAG_INDEX: usize = 63;
const BOUND_FLAG: u8 = 0x80;

/// The chain for which a transaction is signed or verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SigningDomain {
    pub chain_id: ChainId,
    /// With it, new signatures are bound. Without it, only unbound ones are made and accepted.
    pub genesis_hash: Option<Hash>,
}

impl From<&ChainId> for SigningDomain {
    fn from(chain_id: &ChainId) -> Self {
        Self { chain_id: *chain_id, genesis_hash: None }
    }
}

impl From<&Genesis> for SigningDomain {
    fn from(genesis: &Genesis) -> Self {
        Self { chain_id: genesis.spec.get_chain_id(), genesis_hash: Some(genesis.compute_hash()) }
    }
}

fn bind_digest(genesis_hash: &Hash, digest: &Hash) -> Hash {
    Domain::BoundTransaction.hash(&(genesis_hash, digest))
}

impl SigningDomain {
    pub(crate) fn sign_digest(&self, digest: &Hash, key: &SigningKey) -> Signature {
        self.encode_signature(key.sign(&self.compute_message(digest).0))
    }

    fn compute_message(&self, digest: &Hash) -> Hash {
        self.genesis_hash.map_or(*digest, |genesis_hash| bind_digest(&genesis_hash, digest))
    }

    fn encode_signature(&self, mut signature: Signature) -> Signature {
        if self.genesis_hash.is_some() {
            signature.0[FLAG_INDEX] |= BOUND_FLAG;
        }
        signature
    }

    /// Returns the message and the signature that Ed25519 must accept for `transaction`.
    pub(crate) fn decode_signature(
        &self,
        transaction: &Transaction,
        digest: &Hash,
    ) -> (Hash, Signature) {
        let mut signature = transaction.signature;
        match self.genesis_hash.filter(|_| transaction.has_bound_signature()) {
            Some(genesis_hash) => {
                signature.0[FLAG_INDEX] &= !BOUND_FLAG;
                (bind_digest(&genesis_hash, digest), signature)
            }
            None => (*digest, signature),
        }
    }
}

impl TransactionBody {
    /// Returns the 32 bytes that an external signer signs with plain Ed25519 (RFC 8032).
    pub fn compute_signing_message(&self, domain: impl Into<SigningDomain>) -> Hash {
        let domain = domain.into();
        domain.compute_message(&self.compute_digest(&domain.chain_id))
    }

    /// Completes the transaction with its sender's `signature` of [`Self::compute_signing_message`] in
    /// the same `domain`. It fails unless a node would accept the form and the signature.
    pub fn attach_signature(
        self,
        domain: impl Into<SigningDomain>,
        signature: Signature,
    ) -> Result<Transaction, TransactionError> {
        let domain = domain.into();
        let transaction = Transaction { body: self, signature: domain.encode_signature(signature) };
        Ok(transaction.verify(domain)?.into_transaction())
    }
}

impl Transaction {
    /// Whether the signature claims to cover the genesis hash. This does not verify it.
    pub fn has_bound_signature(&self) -> bool {
        self.signature.0[FLAG_INDEX] & BOUND_FLAG != 0
    }

    /// Unlike [`Self::verify`], it does not check the form, whose rules a later release may change.
    pub fn has_valid_signature(&self, domain: SigningDomain) -> bool {
        let digest = self.body.compute_digest(&domain.chain_id);
        let (message, signature) = domain.decode_signature(self, &digest);
        self.body.sender.verify(&message.0, &signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Action, HashedTransaction, Nonce, Randomness, TransactionBody, TransactionVerifier,
        verify_each_transaction,
    };

    #[test]
    fn an_attached_signature_must_be_the_senders_for_the_same_domain() {
        let [key, other_key] = [1, 2].map(|byte| SigningKey::from_seed(&[byte; 32]));
        let chain_id = ChainId::from_name("test");
        let domains = [None, Some(Hash([1; 32]))]
            .map(|genesis_hash| SigningDomain { chain_id, genesis_hash });
        let (sender, action) = (key.get_public_key(), Action::Leave {});
        let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action };
        for (domain, other_domain) in [(domains[0], domains[1]), (domains[1], domains[0])] {
            let attach_signature = |key: &SigningKey, message_domain| {
                let signature = key.sign(&body.compute_signing_message(message_domain).0);
                body.clone().attach_signature(domain, signature)
            };
            assert_eq!(attach_signature(&key, domain), Ok(body.clone().sign(domain, &key)));
            assert_eq!(attach_signature(&key, other_domain), Err(TransactionError::Signature));
            assert_eq!(attach_signature(&other_key, domain), Err(TransactionError::Signature));
        }
    }

    #[test]
    fn every_verifier_accepts_both_signatures_and_refuses_another_genesis_or_flag() {
        let (key, chain_id) = (SigningKey::from_seed(&[1; 32]), ChainId::from_name("test"));
        let [domain, other_domain] =
            [1, 2].map(|byte| SigningDomain { chain_id, genesis_hash: Some(Hash([byte; 32])) });
        let (sender, action) = (key.get_public_key(), Action::Leave {});
        let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action };
        let [unbound, bound, foreign] = [(&chain_id).into(), domain, other_domain]
            .map(|domain| body.clone().sign(domain, &key));
        assert!(bound.clone().verify(&chain_id).is_err());
        let invert_flag = |transaction: &Transaction| {
            let mut transaction = transaction.clone();
            transaction.signature.0[FLAG_INDEX] ^= BOUND_FLAG;
            transaction
        };
        let transactions = [invert_flag(&unbound), invert_flag(&bound), foreign, unbound, bound];
        let expected = [false, false, false, true, true];

        assert_eq!(transactions.clone().map(|raw| raw.verify(domain).is_ok()), expected);
        let mut randomness = Randomness::from_seed(1);
        let results = verify_each_transaction(domain, transactions.to_vec(), &mut randomness);
        assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), expected);
        let mut verifier = TransactionVerifier::new(domain, 1, randomness);
        // The second pass finds the valid signatures in the cache.
        for _ in 0..2 {
            let groups =
                transactions.clone().map(|raw| vec![HashedTransaction::new(&chain_id, raw)]);
            let results = verifier.verify_groups(groups.into());
            assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), expected);
            assert_eq!(
                transactions.clone().map(|raw| verifier
                    .verify_payload(
                        &crate::Payload { transactions: vec![raw], ..Default::default() }.into()
                    )
                    .is_ok()),
                expected
            );
        }
    }
}
