//! The signature with which a key states that it signs nothing more on one chain.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, CryptoError};
use handoff_types::{Domain, Hash, PublicKey, ValidatorSet};

use crate::{ConsensusKeyHolder, Keyring};

/// The consensus key signs it, because a node with a remote signer holds the identity key too.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub identity_key: PublicKey,
    pub signature: ConsensusSignature,
}

impl Seal {
    /// Fails if `validators` has a member with `identity_key` that has not signed `report_hash`.
    pub fn verify(&self, report_hash: &Hash, validators: &ValidatorSet) -> Result<(), CryptoError> {
        let Some(index) = validators.find_identity(&self.identity_key) else { return Ok(()) };
        let message = Domain::SealedReport.encode(report_hash);
        validators.get_key_table().verify(&[index.into()], &message, &self.signature)
    }
}

impl Keyring {
    /// Signs `report_hash` with each key in this process. The caller has durably disabled those keys.
    pub fn sign_seals(&self, report_hash: &Hash) -> Vec<Seal> {
        let message = Domain::SealedReport.encode(report_hash);
        let seals = self.0.iter().filter_map(|keys| match keys.get_consensus_key() {
            ConsensusKeyHolder::Local(keys) => Some(Seal {
                identity_key: keys.public.identity_key,
                signature: keys.consensus.sign(&message),
            }),
            ConsensusKeyHolder::Remote(_) => None,
        });
        seals.collect()
    }
}
