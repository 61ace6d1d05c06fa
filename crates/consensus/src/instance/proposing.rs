//! Who leads, and what a leader proposes.

use std::sync::Arc;

use handoff_types::*;

use super::Consensus;
use crate::Proposal;
use crate::tree::Node;

impl Consensus {
    /// The leader of the current round, unless the block that names it is missing.
    pub fn get_leader(&self) -> Option<ValidatorIndex> {
        self.find_leader(&self.certificates.highest, self.round, self.follows_timeout())
    }

    /// The validator that will propose the next block that this node has not seen.
    pub fn get_next_proposer(&self) -> Option<ValidatorIndex> {
        let leader = self.get_leader()?;
        Some(self.find_proposal(leader).map_or(leader, |header| header.next_leader))
    }

    /// Whether a timeout certificate, not a quorum certificate, began the current round.
    pub fn follows_timeout(&self) -> bool {
        self.certificates.timeout.is_some()
    }

    /// The uncommitted blocks that the next proposal is expected to extend, oldest first.
    pub fn list_uncommitted_blocks(&self) -> Vec<&Block> {
        let proposal = self.get_leader().and_then(|leader| self.find_proposal(leader));
        let path = proposal
            .and_then(|header| self.tree.find_path(header.compute_hash(), header.round).ok())
            .or_else(|| self.find_certified_path().ok());
        path.into_iter().flatten().map(|node| &node.block).collect()
    }

    /// Whether this node leads the round, has not proposed in it and has the blocks to extend.
    pub fn can_propose(&self) -> bool {
        !self.is_finished
            && self.last_proposed_round < self.round
            && self.safety.can_vote(self.schedule.epoch, self.round)
            && self.get_leader() == self.get_own_index()
            && self.find_certified_path().is_ok()
    }

    /// [`crate::Schedule::allows_payload`] for the current round's proposal.
    pub fn allows_payload(&self) -> bool {
        self.schedule.allows_payload(self.round, self.certificates.highest.target.round)
    }

    /// Whether this node, as the leader, has lately received a vote from `voter`.
    pub fn has_voted_lately(&self, voter: ValidatorIndex) -> bool {
        self.votes.has_voted_lately(voter, self.round)
    }

    /// Builds the round's proposal. Requires [`Consensus::can_propose`].
    ///
    /// It is not made durable first: a second proposal for a round cannot get a second certificate.
    pub fn propose(
        &mut self,
        payload: Arc<Payload>,
        wall_ms: u64,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Proposal {
        let proposer = self.get_own_index().expect("a node that can propose is a member");
        let ancestors = self.find_certified_path().expect("a node that can propose has the path");
        let (height, min_timestamp_ms) = self.get_child_height_and_min_timestamp(&ancestors);
        let next_leader = if self.schedule.is_last_round(self.round) {
            let candidates = self.schedule.list_candidates(self.get_term().next());
            let rank_candidate = |index: &ValidatorIndex| match *index == proposer {
                true => (false, false),
                false => (!is_connected(*index), !self.has_voted_lately(*index)),
            };
            candidates.into_iter().min_by_key(rank_candidate).unwrap_or(proposer)
        } else {
            proposer
        };
        let header = Header {
            epoch: self.schedule.epoch,
            round: self.round,
            height,
            timestamp_ms: wall_ms.max(min_timestamp_ms),
            proposer,
            next_leader,
            parent: self.certificates.highest.clone(),
            payload_hash: payload.compute_hash(),
        };
        self.last_proposed_round = self.round;
        self.insert_block(Block { header: header.clone(), payload }, false);
        let proposal = Proposal { header, timeout_certificate: self.certificates.timeout.clone() };
        self.proposals.push(proposal.clone());
        proposal
    }

    pub(super) fn find_leader(
        &self,
        parent: &QuorumCertificate,
        round: Round,
        follows_timeout: bool,
    ) -> Option<ValidatorIndex> {
        if follows_timeout || round == Round(1) {
            return Some(self.schedule.get_fallback_leader(self.schedule.get_term(round)));
        }
        self.tree.get_node(&parent.target.block_hash).map(|node| node.block.header.next_leader)
    }

    pub(super) fn get_child_height_and_min_timestamp(&self, ancestors: &[&Node]) -> (Height, u64) {
        let head = self.tree.get_head();
        let (height, timestamp_ms) = match ancestors.last() {
            Some(parent) => (parent.block.header.height, parent.block.header.timestamp_ms),
            None => (head.height, head.timestamp_ms),
        };
        (height.next(), timestamp_ms.saturating_add(1))
    }

    fn find_proposal(&self, leader: ValidatorIndex) -> Option<&Header> {
        let mut headers = self.proposals.iter().map(|proposal| &proposal.header);
        headers.find(|header| header.proposer == leader)
    }
}
