//! Reading what the consensus of release 0.3.0 stored.
//!
//! That release's rounds are those of term 0, in which no later release votes. Its certificates count as
//! prepare certificates, so the first timeout certificate after an upgrade preserves every block
//! that it committed. `docs/protocol/safety.md` has the argument.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::Hash;

use crate::{
    Certificate, CommitProof, Epoch, QuorumCertificate, Round, SafetyRecord, VoteKind, VoteTarget,
    VotingRecord,
};

/// The safety record in a data directory of version 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LegacySafetyRecord {
    pub epoch: Epoch,
    pub last_voted_round: Round,
    pub highest_certificate: Option<QuorumCertificate>,
    pub requires_nonce: bool,
}

impl From<LegacySafetyRecord> for SafetyRecord {
    fn from(legacy: LegacySafetyRecord) -> Self {
        let kind = VoteKind::Prepare;
        let lock = legacy.highest_certificate.map(|quorum| Certificate { kind, quorum });
        let last_voted_round = legacy.last_voted_round;
        let record = VotingRecord { last_voted_round, lock, ..VotingRecord::default() };
        Self {
            first_epoch: legacy.epoch,
            epochs: [record, VotingRecord::default()],
            covered_keys: legacy.requires_nonce.then(Vec::new),
        }
    }
}

impl CommitProof {
    /// Returns the proof's certificate, and the block that it commits if its votes are valid.
    ///
    /// In term 0, a certificate commits its block's parent if their rounds are consecutive. The
    /// result then certifies that parent, because no node may hold the uncommitted child.
    pub fn get_commit(&self) -> (Certificate, Option<Hash>) {
        let quorum = self.certificate.clone();
        let target = quorum.target;
        if !target.round.is_legacy() {
            return (Certificate { kind: VoteKind::Commit, quorum }, Some(target.block_hash));
        }
        let parent = Some(target.swap_blocks()).filter(VoteTarget::is_certified_by_child);
        let quorum = QuorumCertificate { target: parent.unwrap_or(target), ..quorum };
        (Certificate { kind: VoteKind::Prepare, quorum }, parent.map(|parent| parent.block_hash))
    }
}

impl VoteTarget {
    /// Returns the target that the votes of a certificate for this one have signed.
    ///
    /// A header of term 0 contains its parent's certificate, so the votes for a block also prove that
    /// its parent is certified. Such a certificate names the child in the place of the parent.
    pub(crate) fn get_signed_target(self) -> Self {
        if self.is_certified_by_child() { self.swap_blocks() } else { self }
    }

    /// No block has such a target, because a parent's round is lower than its child's.
    fn is_certified_by_child(&self) -> bool {
        self.round > Round(0)
            && self.parent_round.is_legacy()
            && self.parent_round.0.checked_sub(1) == Some(self.round.0)
    }

    fn swap_blocks(self) -> Self {
        Self {
            epoch: self.epoch,
            round: self.parent_round,
            block_hash: self.parent_hash,
            parent_round: self.round,
            parent_hash: self.block_hash,
        }
    }
}
