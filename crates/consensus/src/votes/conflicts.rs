//! Noticing that a validator sends commit votes for two blocks in one round.
//!
//! The detector verifies nothing, and reports each validator once in an epoch. So a sender can cost
//! it a few stored votes, and cost the recipient of the report two verifications.
//!
//! Conflicting prepare votes and proposals are ignored, since they can follow an honest recovery.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use handoff_crypto::ConsensusSignature;
use handoff_types::{ConflictingVotes, ValidatorIndex, VoteDomains, VoteKind, VoteTarget};

use crate::Vote;

/// A commit vote is compared with this many earlier ones of its sender.
const MAX_STORED_VOTES: usize = 4;

#[derive(Default)]
pub(crate) struct ConflictDetector {
    recent_votes: BTreeMap<ValidatorIndex, VecDeque<(VoteTarget, ConsensusSignature)>>,
    reported_signers: BTreeSet<ValidatorIndex>,
}

impl ConflictDetector {
    pub fn check_vote(
        &mut self,
        signer: ValidatorIndex,
        vote: &Vote,
        domains: &VoteDomains,
    ) -> Option<ConflictingVotes> {
        if vote.kind != VoteKind::Commit {
            return None;
        }
        let (recent, new) =
            (self.recent_votes.entry(signer).or_default(), (vote.target, vote.signature));
        let generation_id = domains.find_generation_id(vote.target.round);
        let mut pairs =
            recent.iter().map(|old| ConflictingVotes { signer, votes: [*old, new], generation_id });
        let conflict = pairs.find(ConflictingVotes::has_conflicting_targets);
        recent.truncate(MAX_STORED_VOTES - 1);
        recent.push_front(new);
        conflict.filter(|_| self.reported_signers.insert(signer))
    }
}
