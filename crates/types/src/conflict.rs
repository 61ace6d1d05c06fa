//! Proof that a validator's consensus key has broken the voting rules.
//!
//! An honest validator signs a commit vote only for a prepared block, and a round has at most one.
//! A recovery changes neither fact. It can explain two prepare votes or two proposals in a round, so
//! those are no proof (`docs/safety.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, CryptoError};

use crate::{AccountId, ChainId, Epoch, Round, ValidatorIndex, ValidatorSet, VoteKind, VoteTarget};

#[derive(Debug, thiserror::Error)]
pub enum ConflictError {
    #[error("the votes are not for different blocks in one round of one epoch")]
    Targets,
    #[error("validator index {0} is outside the epoch's set")]
    Signer(ValidatorIndex),
    #[error(transparent)]
    Crypto(#[from] CryptoError),
}

/// Two commit votes of `signer`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConflictingVotes {
    pub signer: ValidatorIndex,
    pub votes: [(VoteTarget, ConsensusSignature); 2],
}

impl ConflictingVotes {
    pub fn get_epoch(&self) -> Epoch {
        self.votes[0].0.epoch
    }

    pub fn get_round(&self) -> Round {
        self.votes[0].0.round
    }

    pub fn has_conflicting_targets(&self) -> bool {
        let [(first, _), (second, _)] = &self.votes;
        (first.epoch, first.round) == (second.epoch, second.round)
            && first.block_hash != second.block_hash
    }

    /// Returns the signer's account. `validators` must be the set of the votes' epoch.
    pub fn verify(
        &self,
        chain_id: &ChainId,
        validators: &ValidatorSet,
    ) -> Result<AccountId, ConflictError> {
        if !self.has_conflicting_targets() {
            return Err(ConflictError::Targets);
        }
        let index = usize::from(self.signer);
        let member =
            validators.get_members().get(index).ok_or(ConflictError::Signer(self.signer))?;
        for (target, signature) in &self.votes {
            let message = target.encode_message(VoteKind::Commit, chain_id);
            validators.get_key_table().verify(&[index], &message, signature)?;
        }
        Ok(member.account)
    }
}
