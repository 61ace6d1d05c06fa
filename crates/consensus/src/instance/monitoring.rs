//! Watching the leader and the network: pings, takeovers, complaints, and the end of a recovery.

use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{Certificate, Time, ValidatorIndex, VoteKind, VotingRecord, planted_bug};

use super::Consensus;
use crate::leaders::LeaderFault;
use crate::{Certificates, ConsensusMessage, Effect, Recipients, RoundTrips};

/// One ping in this many also goes to a validator whose answer is overdue.
const PING_RETRY_PERIOD: u64 = 10;

impl Consensus {
    /// Whether the validator has long left this node's pings unanswered, or says that it cannot sign.
    pub fn is_silent(&self, index: ValidatorIndex, now: Duration) -> bool {
        self.health[index].is_silent(now)
    }

    /// Selects the connected validators with an overdue answer in turn, since the rotation seldom
    /// reaches one with little stake.
    fn select_retried_peer(
        &self,
        get_round_trip: RoundTrips,
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let ping_count = self.condition.ping_count;
        ping_count.is_multiple_of(PING_RETRY_PERIOD).then_some(())?;
        let peers: Vec<_> = (self.context.iter_indices())
            .filter(|index| self.health[*index].has_overdue_ping(now))
            .filter(|index| get_round_trip(*index).is_some())
            .collect();
        Some(peers[((ping_count / PING_RETRY_PERIOD) as usize).checked_rem(peers.len())?])
    }

    /// Reports whether something that this node forwarded to the leader is overdue.
    pub fn set_overdue(&mut self, is_overdue: bool) {
        self.monitor.is_overdue = is_overdue;
    }

    /// Returns how long the leader may take to propose what it receives.
    pub fn get_inclusion_timeout(&self) -> Duration {
        let tuning = &self.context.tuning;
        let timeout =
            tuning.block_interval.mul_f64(self.condition.slowdown) + tuning.processing_margin;
        let timeout = timeout + 2 * self.condition.get_load_allowance();
        // An inclusion request takes four timeouts, which the backoff keeps within half a term.
        (timeout * self.monitor.inclusion_factor).min(tuning.term_duration / 8).max(timeout)
    }

    /// Whether a timeout began the followed term.
    pub fn follows_timeout(&self) -> bool {
        self.leadership.timeout_count > 0
    }

    /// Whether this node has received a proposal of the leader's term, and expects another.
    pub fn is_receiving_proposals(&self) -> bool {
        self.monitor.has_proposal() && !self.has_reached_boundary()
    }

    /// Returns when the followed term began. Neither a takeover nor a switch resets it.
    pub fn get_term_start_time(&self) -> Duration {
        self.monitor.leading_since
    }

    /// Returns this node's record of the epoch, if it may sign in it.
    pub(super) fn find_voting_record<'a>(
        &self,
        safety: &'a SafetyRules,
    ) -> Option<&'a VotingRecord> {
        safety.find_voting_record(self.voter.as_ref()?)
    }

    /// Abandons the current term if this node's key has not recovered. `has_nonce` is false if the
    /// chain is stalled, in which case nothing but a timeout can end the term.
    pub fn abandon_for_recovery(&mut self, safety: &mut SafetyRules, has_nonce: bool) {
        if let (Some(voter), None) = (&self.voter, self.find_voting_record(safety)) {
            let term = self.core.get_term();
            safety.abandon_for_recovery(voter, term, self.core.store.get_highest());
            self.resumed_term = (!has_nonce).then_some(term);
        }
    }

    /// A certificate with this node's signature above its record shows that the record is old.
    pub fn detect_rollback(&self, safety: &mut SafetyRules) {
        let (Some(voter), None) = (&self.voter, self.find_voting_record(safety)) else { return };
        let Some(record) = safety.get_record().get_voting_record(voter.epoch) else { return };
        let (index, identity) = (voter.membership.index, voter.get_identity());
        let Certificates { highest, commit, timeout } = self.core.get_certificates();
        let is_forgotten = |certificate: &Certificate| {
            let round = certificate.get_round();
            let recorded_round = match certificate.kind {
                VoteKind::Prepare => record.last_voted_round,
                VoteKind::Commit => record.get_lock_round(),
            };
            let is_abandoned = !round.is_legacy() && round.get_term() <= record.abandoned_term;
            certificate.quorum.votes.signers.contains(index)
                && round > recorded_round
                && !is_abandoned
        };
        let has_forgotten_timeout = timeout.as_ref().is_some_and(|timeout| {
            timeout.term > record.abandoned_term
                && timeout.groups.iter().any(|(_, signers)| signers.contains(index))
        });
        if (has_forgotten_timeout || commit.iter().chain([highest]).any(is_forgotten))
            && safety.is_covered(&identity)
        {
            tracing::warn!(
                "a certificate has a signature of this node that its data directory does not \
                 record, so the directory is old: the node will not vote until its nonce commits"
            );
            safety.report_rollback();
        }
    }

    /// Pings the next validator of the rotation, and the candidates whose presence matters. Also
    /// tells the leader if this node has recovered, but only for later terms.
    pub(super) fn send_pings(
        &mut self,
        safety: &SafetyRules,
        get_round_trip: RoundTrips,
        now: Duration,
    ) {
        let own_index = self.outbox.own_index;
        let Some(own_index) =
            own_index.filter(|_| self.outbox.poll_deadline(self.next_ping_at, now))
        else {
            return;
        };
        self.next_ping_at = now + self.context.tuning.ping_interval;
        self.condition.ping_count += 1;
        let (epoch, term, id) =
            (self.context.epoch, self.leadership.term, self.condition.ping_count);
        let peer = self.leadership.schedule.find_rotation_member(id + u64::from(own_index));
        let peers = (&self.health, get_round_trip);
        self.condition.update_quorum_sync(&self.context.validators, peers, now);
        if let Some(round_trip) = get_round_trip(peer) {
            self.condition.confirm_delays(&self.context.validators, self.own_votes.sync_delay);
            self.condition.record_ping(peer, now + round_trip, now);
        }
        let mut peers = self.succession.list_probed(&self.leadership, now);
        for peer in self.select_retried_peer(get_round_trip, now).into_iter().chain([peer]) {
            peers.extend((!peers.contains(&peer)).then_some(peer));
            if get_round_trip(peer).is_some() {
                self.health[peer].record_ping(now);
            }
        }
        if peers.contains(&own_index) {
            self.handle_own_message(self.create_pong(id, safety, now), safety, now);
        }
        self.outbox.send_message(peers, ConsensusMessage::Ping { epoch, id });
        if self.find_voting_record(safety).is_some_and(|record| record.abandoned_term >= term)
            && !self.view_change.has_timed_out(term)
        {
            let abstention = ConsensusMessage::Abstention { epoch, term };
            self.outbox.send_message(self.leadership.leader, abstention);
        }
    }

    fn handle_own_message(
        &mut self,
        message: ConsensusMessage,
        safety: &SafetyRules,
        now: Duration,
    ) {
        if let Err(error) = self.handle_message(self.outbox.own_index, message, safety, now) {
            tracing::warn!(%error, "the remote signer returned an invalid lock");
        }
    }

    /// Whether the term began without a timeout, or has outlasted the backlog of that timeout.
    pub(super) fn is_term_settled(&self, now: Duration) -> bool {
        self.leadership.timeout_count == 0
            || now >= self.monitor.term_started_at + self.context.tuning.short_term_duration
    }

    /// Returns when the leader's next proposal is due.
    fn get_proposal_deadline(&self, get_round_trip: RoundTrips) -> Duration {
        let round_trip = self.get_leader().and_then(get_round_trip).unwrap_or_default();
        self.monitor.get_proposal_deadline(&self.condition, round_trip)
    }

    /// Returns since when this node follows a standby whose branch has no certificate yet.
    fn get_pending_takeover_time(&self) -> Option<Duration> {
        let takeovers = &self.leadership.takeovers;
        takeovers.followed_at.filter(|_| takeovers.first_round > self.core.get_highest_id().0)
    }

    /// Follows a standby's claim, or makes this node's own, once the leader is silent. A voter
    /// waits for half as long as the first standby, so a true claim finds it ready. The second
    /// standby also waits until it would have heard from the first.
    pub(super) fn poll_takeover(
        &mut self,
        safety: &SafetyRules,
        get_round_trip: RoundTrips,
        now: Duration,
    ) {
        let margin = self.context.tuning.takeover_margin * self.monitor.backoff_factor;
        if self.outbox.is_own(self.leadership.leader) && !self.leadership.standbys.is_empty() {
            // A block that left together with the standby's claim would split the votes. So a
            // leader that is about that late first waits for the claim.
            let deadline = self.get_proposal_deadline(get_round_trip);
            if (deadline + margin * 3 / 4..deadline + 2 * margin).contains(&now) {
                self.pacer.postpone_block(deadline + 2 * margin);
            }
        }
        let find_own_claim = || {
            let own_index =
                self.outbox.own_index.filter(|_| self.get_pending_takeover_time().is_none())?;
            let rank = self.leadership.find_standby_rank(own_index)? as u32;
            let round_trip = get_round_trip(self.leadership.standbys[0]).unwrap_or_default();
            let rank_delay = margin * 3 / 2 + round_trip + self.condition.get_load_allowance();
            // A standby that wakes late was stalled itself, and has yet to read its sockets.
            let delay = margin + rank * rank_delay + self.condition.own_delay * 3 / 2;
            Some(((own_index, self.leadership.get_next_round()), delay))
        };
        let claim = self.leadership.takeovers.claim.map(|claim| (claim, margin / 2));
        let Some(((standby, round), delay)) = claim.or_else(find_own_claim) else { return };
        let deadline = self.get_proposal_deadline(get_round_trip) + delay;
        if !self.outbox.poll_deadline(deadline, now) {
            return;
        }
        if self.outbox.is_own(standby) {
            // An overloaded standby cannot tell silence from slowness, and would lead no better.
            if self.condition.get_wake_delay() > margin || self.find_slot(safety).is_none() {
                return;
            }
            if let Some(routing) = self.get_routing().cloned() {
                self.planner.reset_roles(routing.iter_slots(), routing.standbys.clone(), now);
            }
        }
        let (epoch, leader) = (self.context.epoch, self.leadership.leader);
        tracing::info!(%epoch, %round, leader, standby, "a standby takes over");
        leader.into_iter().for_each(|leader| self.health[leader].record_replacement(now));
        self.leadership.install_standby(standby, round);
        self.leadership.takeovers.followed_at = Some(now);
        self.monitor.record_new_leader(0, now);
    }

    pub(super) fn poll_view_change(
        &mut self,
        safety: &mut SafetyRules,
        get_round_trip: RoundTrips,
        time: Time,
    ) {
        let (interval, now) = (self.condition.get_commit_timeout(), time.monotonic);
        // This node's own complaint or timeout may complete a sum.
        loop {
            if let Some(timeout) = self.view_change.try_certify(&mut self.health, 3 * interval, now)
            {
                self.core.store.adopt_timeout(&timeout);
                self.update_term(now);
            }
            let Some(record) = self.find_voting_record(safety) else { return };
            let fault = self.find_fault(record, get_round_trip, time);
            let voter = self.voter.as_ref().expect("a node with a voting record is a voter");
            let (store, outbox) = (&self.core.store, &mut self.outbox);
            let (signer, cause) = ((&mut *safety, voter), (fault, interval));
            let should_retract =
                self.view_change.reserve_requests(store, signer, cause, outbox, now);
            let term = self.core.get_term();
            if self.view_change.has_timed_out(term) {
                self.own_votes.abandon_term(term);
                self.router.abandon_term(term);
            }
            let mut messages = self.view_change.release_requests(safety);
            let retraction = ConsensusMessage::Retraction { epoch: self.context.epoch };
            messages.extend(should_retract.then_some((retraction, false)));
            if messages.is_empty() {
                return;
            }
            for (message, is_repeated) in messages {
                self.send_to_collectors(message.clone(), is_repeated);
                self.handle_own_message(message, safety, now);
            }
        }
    }

    /// A collector's own messages go to everyone, and show that it is running. So does the complaint
    /// of a leader that cannot begin its term.
    fn send_to_collectors(&mut self, message: ConsensusMessage, is_repeated: bool) {
        let mut recipients = self.leadership.list_collectors(self.core.get_term());
        let is_resigning = self.leadership.tip.is_none() && self.outbox.is_own(self.get_leader());
        if is_repeated || is_resigning || recipients.iter().any(|index| self.outbox.is_own(*index))
        {
            return self.outbox.effects.push_back(Effect::Send(Recipients::AllValidators, message));
        }
        recipients.extend(self.get_leader().filter(|leader| !recipients.contains(leader)));
        self.outbox.send_message(recipients, message);
    }

    fn find_fault(
        &mut self,
        record: &VotingRecord,
        get_round_trip: RoundTrips,
        time: Time,
    ) -> Option<LeaderFault> {
        let (monitor, condition, now) = (&self.monitor, &self.condition, time.monotonic);
        let (term, tip) = (self.leadership.term, self.leadership.tip);
        let commit_round = self.core.store.get_commit_round();
        // Past the boundary, the leader has nothing to propose and may have left this epoch.
        let expects_proposals = !self.has_reached_boundary();
        if !expects_proposals && tip.is_some_and(|tip| tip.round <= commit_round) {
            return None;
        }
        let ancestors = tip.iter().flat_map(|tip| self.core.tree.iter_ancestors(tip.get_id()));
        let voted = ancestors.filter(|node| node.is_journaled && node.header.round > commit_round);
        let voted_bytes = voted.map(|node| node.payload_bytes).sum();
        let has_standby = |index: &ValidatorIndex| get_round_trip(*index).is_some();
        let has_standby = self.leadership.standbys.iter().any(has_standby);
        let is_disconnected =
            self.get_leader().is_some_and(|index| get_round_trip(index).is_none());
        // The standbys have failed too. Under overload, or soon after a view change, a silent leader
        // is more likely busy, and only its commits count.
        let is_calm = condition.get_wake_delay() <= condition.tuning.takeover_margin
            && self.is_term_settled(now);
        let silence_deadline = self.get_proposal_deadline(get_round_trip)
            + (condition.commit_round_trip + condition.get_stage_timeout())
                * monitor.backoff_factor;
        // A restart forgets timeout certificates, so the record may be terms ahead. A vote beyond a
        // handover that then timed out keeps this node from voting for the term's new first block.
        let cannot_vote = self.resumed_term >= Some(term)
            || record.abandoned_term > term
            || (tip.is_none()
                && self.core.store.get_certified_term() < term
                && record.last_voted_round.get_term() >= term);
        // A leader that was only late splits the votes with its standby, and neither gets a quorum.
        let split_timeout = 2 * condition.quorum_round_trip + condition.get_stage_timeout();
        let split_deadline = self
            .get_pending_takeover_time()
            .map(|since| since + split_timeout * monitor.backoff_factor);
        // A successor whose handover timed out has already used the term's first round.
        let cannot_propose = tip.is_none()
            && self.outbox.is_own(self.get_leader())
            && self.core.store.get_certified_term() < term
            && self.last_proposal.is_some_and(|last| last.round.get_term() >= term);
        let is_resigned =
            |index| !self.outbox.is_own(index) && self.view_change.has_complaint(index);
        let has_resigned = tip.is_none() && self.get_leader().is_some_and(is_resigned);
        let mut has_passed = |deadline| self.outbox.poll_deadline(deadline, now);
        let is_silent = has_resigned
            || (is_disconnected && !has_standby)
            || (is_calm && has_passed(silence_deadline));
        let is_commit_timer_stopped = planted_bug!("unknown-parents")
            && tip.is_some_and(|tip| {
                self.core.tree.find_path(tip.get_id()).is_err()
                    && self.core.tree.iter_ancestors(tip.get_id()).count() == 1
            });
        let faults = [
            (expects_proposals && is_silent, LeaderFault::Silent),
            (
                has_passed(monitor.get_commit_deadline(condition, voted_bytes))
                    && !is_commit_timer_stopped,
                LeaderFault::NoCommit,
            ),
            (split_deadline.is_some_and(has_passed), LeaderFault::NoCommit),
            (is_calm && monitor.is_pace_slow(condition), LeaderFault::SlowPace),
            (monitor.is_overdue, LeaderFault::Overdue),
            (monitor.is_chain_time_still(time), LeaderFault::StillChainTime),
            (now < self.succession.disputed_until, LeaderFault::OutOfTurn),
            (
                expects_proposals && now >= monitor.get_term_deadline(condition),
                LeaderFault::OutOfTurn,
            ),
            (cannot_vote || cannot_propose, LeaderFault::CannotVote),
        ];
        faults.into_iter().find_map(|(is_present, fault)| is_present.then_some(fault))
    }
}
