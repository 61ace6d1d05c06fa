//! Accepting proposals, and following the certificates to another term or branch.

use std::time::Duration;

use handoff_types::{Hash, Header, Term, ValidatorIndex, is_regular_link, planted_bug};

use super::Consensus;
use crate::leaders::{Leadership, Succession, Tip};
use crate::ordering::{PathError, Verification};
use crate::votes::{Aggregator, VoteRouter};
use crate::{ConsensusError, ConsensusMessage, Effect, Proposal, Recipients, Routing, Schedule};

/// What becomes of a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acceptance {
    /// The header is in the tree under this hash, and awaits its payload.
    Accepted(Hash),
    /// The proposal is from a standby, and counts once this node finds the leader silent.
    Claim,
    /// The block's proposer may lead once this node has caught up with the terms.
    Early,
    Ignored,
}

impl Consensus {
    /// Returns the leader that this node follows or, after a timeout, expects.
    pub fn get_leader(&self) -> Option<ValidatorIndex> {
        self.leadership.get_expected_leader()
    }

    /// Returns a value that changes whenever an early proposal or a claim may become acceptable.
    pub fn get_leadership(&self) -> (Term, Option<ValidatorIndex>) {
        (self.leadership.term, self.leadership.leader)
    }

    pub fn get_schedule(&self) -> &Schedule {
        &self.leadership.schedule
    }

    /// Follows a change of the preferred leaders.
    pub fn set_schedule(&mut self, schedule: Schedule) {
        self.leadership.schedule = schedule;
        self.succession.restart_probing();
    }

    /// Lists the validators that should have this node's transactions: the leader, and whoever may
    /// take over within the time that a transaction needs to reach it.
    pub fn list_expected_proposers(&self, standby_count: usize) -> Vec<ValidatorIndex> {
        let Leadership { term, successor, standbys, .. } = &self.leadership;
        let has_timed_out = self.view_change.has_timed_out(*term);
        let replacement = has_timed_out.then(|| self.leadership.find_replacement()).flatten();
        let leaders = [self.get_leader(), *successor, replacement].into_iter().flatten();
        leaders.chain(standbys.iter().copied().take(standby_count)).collect()
    }

    /// Follows the certificates into a new term. Call it after adopting any certificate.
    pub(super) fn update_term(&mut self, now: Duration) {
        let (term, certified_term) = (self.core.get_term(), self.core.store.get_certified_term());
        let is_new_term = self.view_change.enter_term(term);
        let timeout = self.core.get_certificates().timeout.clone();
        let Leadership { term: followed_term, timeout_count, .. } = self.leadership;
        // A timeout certificate supersedes the handovers whose blocks have no certificate.
        let is_superseded =
            (term == followed_term || is_new_term) && timeout_count == 0 && certified_term < term;
        if term >= followed_term || is_superseded {
            self.monitor.confirm_term();
        }
        if term <= followed_term && !is_superseded {
            // The successor must not be responsible for another handover that its predecessor showed this node.
            if is_new_term && term == followed_term && !self.is_followed_handover_certified() {
                self.succession.discard_handover(term);
                self.start_term(term, 0, now);
                self.outbox.effects.push_back(Effect::BranchChanged);
            }
            return;
        }
        let Some(timeout) = timeout else { return self.start_term(term, 0, now) };
        tracing::info!(epoch = %self.context.epoch, term = %timeout.term, "the term timed out");
        let is_consecutive = timeout.term == followed_term;
        // After a timeout, nodes may follow different candidates until one has a certificate. If each
        // passed over its own, they would disagree on the next leader too.
        let is_agreed = is_consecutive && (timeout_count == 0 || certified_term >= timeout.term);
        let timed_out_leader = self.leadership.get_first_leader().filter(|_| is_agreed);
        let observed_count = if is_consecutive { timeout_count + 1 } else { 1 };
        let collectors = self.leadership.list_collectors(timeout.term);
        self.start_term(term, observed_count.max(term.0 - certified_term.0), now);
        self.leadership.timed_out_leader = timed_out_leader;
        for index in self.context.iter_indices() {
            if timeout.groups.iter().any(|(_, signers)| signers.contains(index)) {
                self.leadership.record_timeout_request(index, timeout.term);
            }
            // Only the validators that took part in the view change are known to be running.
            self.health[index].active_at =
                self.leadership.was_running_before(index, term).then_some(now);
        }
        (self.router, self.succession) = (VoteRouter::default(), Succession::default());
        self.aggregator = Aggregator::new(self.context.clone());
        self.own_votes.abandon_term(term);
        self.core.tree.remove_orphans(self.core.get_highest_id());
        self.outbox.effects.push_back(Effect::TermTimedOut);
        let message =
            ConsensusMessage::Certificates(Box::new(self.core.get_certificates().clone()));
        if collectors.into_iter().any(|index| self.outbox.is_own(index)) {
            self.outbox.effects.push_back(Effect::Send(Recipients::AllValidators, message));
        } else {
            self.outbox.send_message(self.get_leader(), message);
        }
    }

    /// Whether the highest certified block is known to be the followed handover, or to descend from it.
    fn is_followed_handover_certified(&self) -> bool {
        let id @ (_, hash) = self.core.get_highest_id();
        let ancestors = self.core.tree.iter_ancestors(id).map(|node| node.header.get_parent_hash());
        ancestors.chain([hash]).any(|hash| hash == self.succession.handover_hash)
    }

    fn start_term(&mut self, term: Term, timeout_count: u64, now: Duration) {
        let chain_time_ms = self.core.get_head().timestamp_ms;
        self.leadership.start_term(term, timeout_count);
        self.monitor.start_term(&self.condition, timeout_count, chain_time_ms, now);
        self.planner.reset_roles([], Vec::new(), now);
        self.succession.start_term();
    }

    /// A node that missed proposals, or followed another candidate or standby, takes the leader
    /// from the highest certified block.
    pub(super) fn follow_certified_block(&mut self, now: Duration) {
        let (_, hash) = self.core.get_highest_id();
        let Some(node) = self.core.tree.get_node_mut(&hash) else { return };
        node.verification = Verification::Certified;
        let header = node.header.clone();
        self.follow_header(hash, &header, now);
    }

    /// `header` is certified.
    pub(super) fn follow_header(&mut self, hash: Hash, header: &Header, now: Duration) {
        if !self.leadership.should_follow(header) {
            return;
        }
        let leader = header.get_next_proposer();
        if self.leadership.follow_certified_leader(leader, header.round) {
            self.outbox.effects.push_back(Effect::BranchChanged);
        }
        // A leader whose handover was superseded has already used the rounds that follow.
        let own_descendant = self.last_proposal.filter(|last| {
            let mut ancestors = self.core.tree.iter_ancestors(last.get_id());
            self.outbox.is_own(leader)
                && last.round.next().get_term() == self.leadership.term
                && ancestors.any(|ancestor| ancestor.header.get_parent_hash() == hash)
        });
        self.leadership.tip = own_descendant.or(Some(Tip::new(hash, header)));
        self.monitor.record_new_leader(header.timestamp_ms, now);
    }

    /// Fails unless `routing` is within its limits, and names only members of this epoch.
    pub fn check_routing(&self, routing: &Routing) -> Result<(), ConsensusError> {
        routing.check_form(&self.context)
    }

    /// Returns what [`Consensus::handle_proposal`] would make of a header without a justification,
    /// at no cost in signatures.
    pub fn screen_header(&self, header: &Header) -> Acceptance {
        let (Leadership { term, leader, tip, takeovers, .. }, round) =
            (&self.leadership, header.round);
        let is_claimant = takeovers.claim.is_some_and(|(standby, _)| standby == header.proposer);
        if round.get_term() > *term
            || (round.get_term() == *term && leader.is_none())
            || is_claimant
        {
            return Acceptance::Early;
        }
        let hash = header.compute_hash();
        let begins_term = round.get_index() == 0 && tip.is_none_or(|tip| round > tip.round);
        if self.core.tree.get_node(&hash).is_some() || !self.core.can_admit(header, begins_term) {
            return Acceptance::Ignored;
        }
        // Proposals take several paths, and may overtake each other.
        let is_from_leader = (round.get_term(), Some(header.proposer)) == (*term, *leader)
            && tip.is_none_or(|tip| round != tip.round);
        let is_missing = |tip: Tip| {
            self.core.tree.find_path(tip.get_id()).err() == Some(PathError::Missing((round, hash)))
        };
        if is_from_leader || tip.is_some_and(|tip| round < tip.round && is_missing(tip)) {
            Acceptance::Accepted(hash)
        } else if takeovers.claim.is_none() && self.is_claim(header) {
            Acceptance::Claim
        } else {
            Acceptance::Ignored
        }
    }

    /// Adopts the proposal's certificates, and stores its header if it is the leader's next.
    /// The caller has authenticated the proposal as its proposer's.
    pub fn handle_proposal(
        &mut self,
        proposal: &Proposal,
        now: Duration,
    ) -> Result<Acceptance, ConsensusError> {
        let Proposal { header, justification, certificates, routing, .. } = proposal;
        self.core.check_header_form(header)?;
        routing.check_form(&self.context)?;
        let (round, parent) = (header.round, &header.parent.target);
        let is_justified =
            justification.as_ref().map_or(is_regular_link(parent.round, round), |proof| {
                let target = proof.parent.get_target();
                round == proof.timeout.term.next().get_first_round()
                    && (target.round, target.block_hash) == (parent.round, parent.block_hash)
                    && parent.round < round
                    && (parent.round >= proof.timeout.get_lock_round() || planted_bug!("no-lock"))
            });
        if !is_justified || certificates.len() > 2 {
            return Err(ConsensusError::Unjustified { round, parent_round: parent.round });
        }
        certificates
            .iter()
            .try_for_each(|certificate| self.handle_certificate(certificate, now))?;
        if let Some(justification) = justification {
            self.handle_certificate(&justification.parent, now)?;
            self.handle_timeout_certificate(&justification.timeout, now)?;
            if planted_bug!("repeated-justification") {
                self.core.store.verify_timeout(&justification.timeout)?;
            }
            // This holds at most once in a term.
            if self.leadership.awaits_justification(header) {
                self.core.store.verify_certificate(&justification.parent)?;
                self.core.store.verify_timeout(&justification.timeout)?;
                self.leadership.leader = Some(header.proposer);
                self.leadership.justification = Some(justification.clone());
            }
        }
        let acceptance = self.screen_header(header);
        match acceptance {
            Acceptance::Accepted(hash) => self.accept_proposal(hash, proposal, now),
            Acceptance::Claim => self.leadership.takeovers.claim = Some((header.proposer, round)),
            Acceptance::Early if justification.is_some() => return Ok(Acceptance::Ignored),
            // A standby's claim reaches a running leader after that leader's own block.
            Acceptance::Ignored
                if self.outbox.is_own(self.leadership.leader)
                    && self.leadership.standbys.contains(&header.proposer)
                    && round.get_term() == self.leadership.term =>
            {
                self.leadership.spend_standby(header.proposer)
            }
            Acceptance::Early | Acceptance::Ignored => {}
        }
        Ok(acceptance)
    }

    /// The header is this node's own, or [`Consensus::screen_header`] has accepted it.
    pub(super) fn accept_proposal(&mut self, hash: Hash, proposal: &Proposal, now: Duration) {
        let Proposal { header, routing, max_gap_ms, .. } = proposal;
        let Header { round, proposer, next_leader, .. } = *header;
        self.core.tree.insert_header(hash, header);
        self.router.add_route(round, proposer, routing);
        self.aggregator.retry_contributions((&self.core, &self.router));
        if self.leadership.tip.is_some_and(|tip| round < tip.round) {
            return;
        }
        if let Some((standby, _)) =
            self.leadership.takeovers.claim.take_if(|claim| claim.1 <= round)
        {
            self.leadership.spend_standby(standby);
        }
        self.leadership.standbys.clone_from(&routing.standbys);
        if !self.outbox.is_own(proposer) {
            self.resignation.record_other_leader(Duration::from_millis(proposal.delay_ms.into()));
        }
        if round == round.get_term().get_last_round() {
            for index in
                routing.absent_validators.list(&self.context.validators).unwrap_or_default()
            {
                self.health[index].abstained_at = Some(now);
            }
            if self.succession.check_handover(&self.leadership, &self.condition, next_leader, now) {
                self.next_ping_at = now;
            }
            self.succession.handover_hash = hash;
            self.monitor.record_handover(&self.condition, round, now);
            self.start_term(round.get_term().next(), 0, now);
            self.leadership.follow_successor(next_leader);
        } else {
            self.monitor.record_proposal(&self.condition, header, *max_gap_ms, now);
            self.hold_late_vote();
            if !self.outbox.is_own(proposer) {
                self.request_presence_proofs(&routing.absent_validators, hash, now);
            }
            self.leadership.successor = (next_leader != proposer).then_some(next_leader);
        }
        self.leadership.tip = Some(Tip::new(hash, header));
    }
}
