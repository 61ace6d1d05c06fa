//! Handling every message but a proposal.
//!
//! A certificate is verified only if it advances this node, so valid messages cost no more pairings
//! than the chain has certificates, however often they are repeated or regrouped.

use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{
    Certificate, Round, Signers, TimeoutCertificate, ValidatorIndex, VoteKind, planted_bug,
};

use super::Consensus;
use crate::health::is_within;
use crate::ordering::MAX_SYNC_DELAY;
use crate::votes::Contribution;
use crate::{Certificates, ConsensusError, ConsensusMessage, Effect, PartialAggregate, Vote};

/// Each pong is a system call on the replica's thread. A validator sends one ping in each of its
/// ping intervals, and a burst covers those that have waited through a stall of this node.
const MAX_PONG_COST: Duration = Duration::from_millis(5);
const MAX_PONG_BURST: Duration = Duration::from_secs(1);

impl Consensus {
    /// `sender` is `None` for a peer outside the set, of which only certificates count.
    pub fn handle_message(
        &mut self,
        sender: Option<ValidatorIndex>,
        message: ConsensusMessage,
        safety: &SafetyRules,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        self.context.check_epoch(message.get_epoch())?;
        // Voters dispute a handover that skips a candidate whose pongs they receive.
        let is_pong = matches!(message, ConsensusMessage::Pong { .. });
        let sender = sender.filter(|index| is_pong || !self.health[*index].has_invalid_signature);
        match (message, sender) {
            (ConsensusMessage::Certificate(certificate), _) => {
                let result = self.handle_certificate(&certificate, now);
                if let Some(sender) = sender {
                    self.health[sender].is_distrusted |= result.is_err();
                    self.router.record_certificate_copy(sender, &certificate);
                    let signers = &certificate.quorum.votes.signers;
                    self.record_delivery(sender, certificate.get_round(), (signers, true), now);
                }
                result?;
            }
            (ConsensusMessage::Certificates(certificates), _) => {
                self.handle_certificates(&certificates, now)?;
            }
            (_, None) => {}
            (ConsensusMessage::Vote(vote), Some(sender)) => self.handle_vote(sender, &vote, now),
            (ConsensusMessage::PartialAggregate(partial), Some(sender)) => {
                self.handle_partial(sender, partial, now)?;
            }
            (ConsensusMessage::Complaint(complaint), Some(sender)) => {
                self.handle_certificates(&complaint.certificates, now)?;
                self.leadership.record_timeout_request(sender, complaint.term);
                self.view_change.add_complaint(sender, &complaint, now);
                (self.health[sender].active_at, self.health[sender].bypassed_at) =
                    (Some(now), Some(now));
            }
            (ConsensusMessage::Retraction { .. }, Some(sender)) => {
                self.view_change.remove_complaint(sender);
            }
            (ConsensusMessage::Timeout(timeout), Some(sender)) => {
                self.handle_certificates(&timeout.certificates, now)?;
                self.leadership.record_timeout_request(sender, timeout.term);
                self.view_change.add_timeout(sender, &timeout)?;
                self.health[sender].active_at = Some(now);
            }
            (ConsensusMessage::Abstention { term, .. }, Some(sender)) => {
                let interval = self.context.tuning.abstention_interval;
                if term == self.leadership.term
                    && !is_within(self.health[sender].abstained_at, interval, now)
                {
                    self.succession.abstainers.insert(sender);
                }
            }
            (ConsensusMessage::PresenceRequest { block_hash, .. }, Some(sender)) => {
                self.handle_presence_request(sender, block_hash, safety, now);
            }
            (ConsensusMessage::PresenceProof(proof), Some(sender)) => {
                self.handle_presence_proof(sender, proof, now)?;
            }
            (ConsensusMessage::Ping { id, .. }, Some(sender)) => {
                let cost = MAX_PONG_COST.min(self.context.tuning.ping_interval / 2);
                if self.health[sender].pong_budget.try_charge_cost(cost, MAX_PONG_BURST, now) {
                    let pong = self.create_pong(id, safety, now);
                    self.outbox.send_message([sender], pong);
                }
            }
            (
                ConsensusMessage::Pong {
                    id, sync_delay_ms, delay_ms, available_ms, can_sign, ..
                },
                Some(sender),
            ) => {
                let limit = if planted_bug!("pause-as-sync-delay") {
                    Duration::MAX
                } else {
                    MAX_SYNC_DELAY
                };
                let sync_delay = Duration::from_millis(sync_delay_ms.into()).min(limit);
                let queue_delay = self.condition.record_pong((id, sender), sync_delay, now);
                if queue_delay.is_some() {
                    self.health[sender].sync_delay = sync_delay;
                }
                if let Some(delay) = queue_delay.filter(|_| !self.outbox.is_own(sender)) {
                    self.condition.record_queue_delay(delay);
                    let peer_delay = Duration::from_millis(delay_ms.into());
                    self.resignation.record_pong(delay.max(self.own_votes.sync_delay), peer_delay);
                }
                self.health[sender].outstanding_pings.take_if(|_| can_sign);
                self.health[sender].declined_at =
                    available_ms.is_none_or(|time_ms| time_ms == 0).then_some(now);
                if let Some(available_ms) = available_ms {
                    self.health[sender].last_pong_at = Some(now);
                    let presence = (sender, Duration::from_millis(available_ms.into()));
                    self.succession.record_presence(&self.condition, presence, now);
                }
            }
        }
        Ok(())
    }

    /// A successor proposes only once it has recovered, and has all ancestors of its block.
    pub(super) fn can_lead(&self, safety: &SafetyRules) -> bool {
        self.find_voting_record(safety).is_some() && !self.core.lacks_committed_block()
    }

    /// The messages that have waited through a stall precede the poll that records it.
    pub(super) fn find_available_since(&self, now: Duration) -> Option<Duration> {
        self.available_since.filter(|_| !self.has_stalled(now))
    }

    pub(super) fn create_pong(
        &self,
        id: u64,
        safety: &SafetyRules,
        now: Duration,
    ) -> ConsensusMessage {
        let has_recovered = self.find_voting_record(safety).is_some();
        let (can_lead, available_since) = (self.can_lead(safety), self.find_available_since(now));
        let available_ms = now.saturating_sub(available_since.unwrap_or(now)).as_millis();
        ConsensusMessage::Pong {
            epoch: self.context.epoch,
            id,
            sync_delay_ms: self.own_votes.sync_delay.as_millis().try_into().unwrap_or(u16::MAX),
            delay_ms: self
                .resignation
                .get_latest_delay()
                .as_millis()
                .try_into()
                .unwrap_or(u16::MAX),
            available_ms: can_lead.then_some(available_ms.try_into().unwrap_or(u16::MAX)),
            can_sign: has_recovered && self.own_votes.can_sign(now),
            clock: Default::default(),
        }
    }

    pub fn handle_certificates(
        &mut self,
        Certificates { highest, commit, timeout }: &Certificates,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        for certificate in commit.iter().chain([highest]) {
            self.handle_certificate(certificate, now)?;
        }
        timeout.iter().try_for_each(|timeout| self.handle_timeout_certificate(timeout, now))
    }

    pub fn handle_certificate(
        &mut self,
        certificate: &Certificate,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        self.context.check_epoch(certificate.get_target().epoch)?;
        if self.core.store.is_new(certificate.kind, certificate.get_round()) {
            if !planted_bug!("unverified-certificate") {
                self.core.store.verify_certificate(certificate)?;
            }
            self.adopt_certificate(certificate, now);
        }
        Ok(())
    }

    pub(super) fn handle_timeout_certificate(
        &mut self,
        certificate: &TimeoutCertificate,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        if self.core.store.is_new_timeout(certificate) {
            self.core.store.verify_timeout(certificate)?;
            self.core.store.adopt_timeout(certificate);
            self.update_term(now);
        }
        Ok(())
    }

    /// `certificate` must be verified.
    pub(super) fn adopt_certificate(&mut self, certificate: &Certificate, now: Duration) {
        if !self.core.store.adopt_certificate(certificate) {
            return;
        }
        tracing::trace!(epoch = %self.context.epoch, round = %certificate.get_round(), kind = ?certificate.kind, "certified");
        self.new_certificates.push(certificate.clone());
        self.update_term(now);
        self.aggregator.retry_contributions((&self.core, &self.router));
        let round = certificate.get_round();
        let is_current_term = round.get_term() == self.leadership.term;
        // The signers of a block from before a timeout may have failed with its leader.
        let is_timely = is_current_term || self.leadership.timeout_count == 0;
        if is_timely {
            let signers = certificate.quorum.votes.signers.list(&self.context.validators);
            self.health.record_activity(signers.unwrap_or_default(), now);
        }
        if certificate.kind == VoteKind::Prepare
            && let Some(arrived_at) = self.monitor.find_arrival_time(round)
        {
            let is_own = self.outbox.is_own(self.leadership.leader)
                && round >= self.leadership.takeovers.first_round;
            self.resignation.record_certificate(now.saturating_sub(arrived_at), is_own);
        }
        if certificate.kind == VoteKind::Commit {
            let delay = self.monitor.record_commit(&self.condition, (round, is_current_term), now);
            delay.into_iter().for_each(|delay| self.condition.record_commit_delay(delay));
            // A stall lasts while one term after another times out soon after its first commits.
            if is_timely && self.is_term_settled(now) {
                self.monitor.timeout_scale.last_timely_commit_at = Some(now);
            }
        }
    }

    /// Whether this node leads, or is an aggregator of any undecided block.
    pub fn is_aggregating(&self) -> bool {
        let has_role = |index| self.router.iter_routes().any(|route| route.has_role(index));
        self.outbox.is_own(self.leadership.leader) || self.outbox.own_index.is_some_and(has_role)
    }

    pub(super) fn handle_vote(&mut self, sender: ValidatorIndex, vote: &Vote, now: Duration) {
        let Vote { kind, target, signature } = *vote;
        if let Some(conflict) = self.conflicts.check_vote(sender, vote, &self.context.domains) {
            self.outbox.effects.push_back(Effect::ReportConflict(Box::new(conflict)));
        }
        self.health[sender].active_at = Some(now);
        let is_addressee = |index: &ValidatorIndex| self.outbox.is_own(*index);
        if self.outbox.is_own(self.leadership.leader)
            && !self.outbox.is_own(sender)
            && let Some(route) = self.router.find_route(target.round)
            && !route.list_collectors(sender, target.round).iter().any(is_addressee)
        {
            let bypassed_at = self.health[sender].bypassed_at.replace(now);
            // The voter gets new certificates from now on, but no proposal will carry the earlier ones.
            if !is_within(bypassed_at, self.condition.get_commit_timeout(), now)
                && self.has_reached_boundary()
            {
                let certificates = Box::new(self.core.get_certificates().clone());
                self.outbox.send_message([sender], ConsensusMessage::Certificates(certificates));
            }
        }
        // The proposal that has yet to arrive may name this node.
        if self.is_aggregating() || !self.core.is_known_target(&target) {
            let vote = Contribution::from_signer(&self.context.validators, sender, signature);
            self.aggregator.add_contribution((&self.core, &self.router), (kind, target), vote);
        }
    }

    fn handle_partial(
        &mut self,
        sender: ValidatorIndex,
        PartialAggregate { kind, target, votes }: PartialAggregate,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        let signers = votes.signers.list(&self.context.validators)?;
        let route = self.router.find_route(target.round);
        if let Some(group) =
            route.and_then(|route| route.routing.find_served_group(sender, target.round))
        {
            let members = signers.iter().copied().filter(|index| group.members.contains(*index));
            self.health.record_activity(members, now);
        }
        self.record_delivery(sender, target.round, (&votes.signers, false), now);
        let sum = Contribution::new(&self.context.validators, sender, signers, votes.signature);
        if sum.stake > 0 {
            self.aggregator.add_contribution((&self.core, &self.router), (kind, target), sum);
        }
        Ok(())
    }

    /// An aggregator does not keep its role by replaying old sums.
    fn record_delivery(
        &mut self,
        sender: ValidatorIndex,
        round: Round,
        (signers, is_certificate): (&Signers, bool),
        now: Duration,
    ) {
        let lifetime = self.condition.get_commit_timeout();
        if round >= self.core.store.get_commit_round() {
            let is_active = |index| is_within(self.health[index].active_at, lifetime, now);
            self.planner.record_delivery(sender, (signers, is_certificate), is_active);
        }
    }

    /// Records that the validator sent something that no honest aggregator sends. This node then
    /// gives it no role, and does not depend on it for its votes.
    pub fn distrust_validator(&mut self, index: ValidatorIndex) {
        self.health[index].is_distrusted = true;
    }
}
