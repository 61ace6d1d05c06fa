//! Receiving proposals and deciding whether to vote for them.

use std::sync::Arc;
use std::time::Duration;

use handoff_types::{Block, Header, Payload, Round, Time, ValidatorIndex};

use super::{Consensus, MAX_CLOCK_DRIFT_MS};
use crate::safety::is_justified;
use crate::tree::Node;
use crate::{ConsensusError, Proposal};

/// A validator whose disk is this many syncs behind skips votes instead of queueing more.
const MAX_PENDING_SYNCS: u64 = 8;

impl Consensus {
    /// Verifies and adopts a proposal's certificates, and checks that its proposer is a candidate.
    ///
    /// Only a proposal whose authenticated `sender` is its proposer can get this node's vote.
    pub fn handle_proposal(
        &mut self,
        sender: Option<ValidatorIndex>,
        proposal: &Proposal,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        let Proposal { header, timeout_certificate } = proposal;
        let Header { round, proposer, .. } = *header;
        let parent_round = header.parent.target.round;
        self.check_epoch(header.epoch)?;
        if !is_justified(&self.schedule, round, parent_round, timeout_certificate.as_ref()) {
            return Err(ConsensusError::Unjustified { round, parent_round });
        }
        let term = self.schedule.get_term(round);
        if !self.schedule.list_candidates(term).contains(&proposer) {
            return Err(ConsensusError::Proposer { proposer, round });
        }
        let is_successor_valid = match self.schedule.is_last_round(round) {
            true => self.schedule.list_candidates(term.next()).contains(&header.next_leader),
            false => header.next_leader == proposer,
        };
        if !is_successor_valid {
            return Err(ConsensusError::NextLeader { next_leader: header.next_leader, round });
        }
        if round < self.round {
            // It cannot get a vote, and its block matters only if a later certificate names it.
            return Ok(());
        }
        self.verify_certificate(&header.parent)?;
        self.adopt_certificate(&header.parent, now);
        if let Some(certificate) = timeout_certificate {
            self.verify_timeout_certificate(certificate)?;
            self.adopt_timeout_certificate(certificate, now);
        }
        let is_first = self.proposals.iter().all(|known| known.header.proposer != proposer);
        if sender == Some(proposer) && round == self.round && is_first {
            self.proposals.push(proposal.clone());
        }
        Ok(())
    }

    /// Stores the block of a handled proposal, at most one for each round and proposer.
    /// The caller has matched `payload` to the header. Returns whether the block is new.
    pub fn add_proposed_block(&mut self, header: Header, payload: Arc<Payload>) -> bool {
        let is_new = header.epoch == self.schedule.epoch
            && (header.round == self.round
                || header.round <= self.certificates.highest.target.round)
            && header.round > self.tree.get_head().round
            && header.round > header.parent.target.round
            && !self.tree.has_proposal(&header);
        if is_new {
            self.insert_block(Block { header, payload }, false);
        }
        is_new
    }

    /// Answers [`super::Effect::VerifyPayload`].
    pub fn approve_payload(&mut self, round: Round) {
        self.safety.sign_reserved_vote(&self.schedule, round, &mut self.effects);
    }

    pub(super) fn reserve_vote(&mut self, now: Time) -> Option<Block> {
        if !self.safety.can_vote(self.schedule.epoch, self.round)
            || self.safety.count_pending_syncs() >= MAX_PENDING_SYNCS
        {
            return None;
        }
        for Proposal { header, timeout_certificate } in &self.proposals {
            let hash = header.compute_hash();
            let Ok(path) = self.tree.find_path(hash, header.round) else { continue };
            let Some((node, ancestors)) = path.split_last() else { continue };
            let (block, certificate) = (node.block.clone(), timeout_certificate.as_ref());
            if let Err(error) = self.check_block(&block, certificate.is_some(), ancestors, now) {
                tracing::debug!(round = %header.round, %error, "refusing to vote");
                continue;
            }
            let (highest, effects) = (&self.certificates.highest, &mut self.effects);
            if self.safety.reserve_vote(&self.schedule, &block, certificate, highest, effects) {
                self.tree.mark_journaled(&hash);
                return Some(block);
            }
        }
        None
    }

    /// The rules that depend on the block's uncommitted ancestors or on the clock.
    fn check_block(
        &self,
        block: &Block,
        follows_timeout: bool,
        ancestors: &[&Node],
        now: Time,
    ) -> Result<(), ConsensusError> {
        let Header { round, proposer, height, timestamp_ms, .. } = block.header;
        if Some(proposer) != self.find_leader(&block.header.parent, round, follows_timeout) {
            return Err(ConsensusError::Proposer { proposer, round });
        }
        let (expected, min) = self.get_child_height_and_min_timestamp(ancestors);
        if height != expected {
            return Err(ConsensusError::Height { expected, actual: height });
        }
        let max = now.wall_ms.saturating_add(MAX_CLOCK_DRIFT_MS);
        if !(min..=max).contains(&timestamp_ms) {
            return Err(ConsensusError::Timestamp { actual: timestamp_ms, min, max });
        }
        let follows_switch = ancestors.iter().any(|node| node.block.payload.get_switch().is_some());
        if follows_switch && !block.payload.is_empty() {
            return Err(ConsensusError::PayloadAfterSwitch);
        }
        let parent_round = block.header.parent.target.round;
        if !self.schedule.allows_payload(round, parent_round) && !block.payload.is_empty() {
            return Err(ConsensusError::PayloadAfterTimeouts { round, parent_round });
        }
        Ok(())
    }
}
