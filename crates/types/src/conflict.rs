//! Proof that a validator's consensus key has broken the voting rules.
//!
//! An honest validator signs a commit vote only for a prepared block, and a round has at most one
//! in each domain. A recovery changes neither fact. It can explain two prepare votes or two proposals in a round, so
//! those are no proof (`docs/protocol/safety.md`).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, CryptoError};

use crate::vote_domain::compute_vote_domain;
use crate::{
    AccountId, ChainId, Epoch, Hash, Round, ValidatorIndex, ValidatorSet, VoteKind, VoteTarget,
};

#[derive(Debug, thiserror::Error)]
pub enum ConflictError {
    #[error("the votes are not for different blocks in one round of one epoch")]
    Targets,
    #[error("validator index {0} is outside the epoch's set")]
    Signer(ValidatorIndex),
    #[error(
        "the votes sign only the chain id, which other chains from before release 0.5.0 can share"
    )]
    SharedChainId,
    #[error(transparent)]
    Crypto(#[from] CryptoError),
}

/// Two commit votes of `signer`. The encoding ends with `generation_id`, and omits a `None`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConflictingVotes {
    pub signer: ValidatorIndex,
    pub votes: [(VoteTarget, ConsensusSignature); 2],
    /// The generation that both votes name. It is `None` if they sign the chain id.
    pub generation_id: Option<Hash>,
}

impl BorshSerialize for ConflictingVotes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.signer, self.votes).serialize(writer)?;
        self.generation_id.iter().try_for_each(|id| id.serialize(writer))
    }
}

impl BorshDeserialize for ConflictingVotes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (signer, votes) = BorshDeserialize::deserialize_reader(reader)?;
        let mut remaining_bytes = Vec::new();
        let has_generation = reader.read_to_end(&mut remaining_bytes)? > 0;
        let generation_id =
            has_generation.then(|| borsh::from_slice(&remaining_bytes)).transpose()?;
        Ok(Self { signer, votes, generation_id })
    }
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

    /// Returns the signer's account. `validators` must be the set of the votes' epoch, and
    /// `statement_hash` the hash of the statement that began it, or the genesis hash.
    pub fn verify(
        &self,
        unique_chain_id: Option<ChainId>,
        statement_hash: Hash,
        validators: &ValidatorSet,
    ) -> Result<AccountId, ConflictError> {
        if !self.has_conflicting_targets() {
            return Err(ConflictError::Targets);
        }
        let domain = match self.generation_id {
            Some(generation_id) => compute_vote_domain(statement_hash, generation_id),
            None => Hash(unique_chain_id.ok_or(ConflictError::SharedChainId)?.0),
        };
        let index = usize::from(self.signer);
        let member =
            validators.get_members().get(index).ok_or(ConflictError::Signer(self.signer))?;
        for (target, signature) in &self.votes {
            let message = target.encode_in_domain(VoteKind::Commit, domain);
            validators.get_key_table().verify(&[index], &message, signature)?;
        }
        Ok(member.account)
    }
}
