//! Watching the network and this node: pings, stalls, and the end of a recovery.

use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{Certificate, Threshold, ValidatorIndex, VoteKind, VotingRecord};

use super::Consensus;
use crate::health::is_within;
use crate::leaders::Leadership;
use crate::{Certificates, ConsensusMessage, RoundTrips};

/// One ping in this many also goes to a validator whose response is overdue.
const PING_RETRY_PERIOD: u64 = 10;
/// One ping in this many also reads the round trip of every connection.
const QUORUM_UPDATE_PERIOD: u64 = 5;

impl Consensus {
    /// Whether the validator has long left this node's pings without a response, or says that it cannot sign.
    pub fn is_silent(&self, index: ValidatorIndex, now: Duration) -> bool {
        self.health[index].is_silent(now)
    }

    /// Whether a quorum is running and can sign, as it is while it only waits for a slow disk.
    pub fn is_quorum_responding(&self, now: Duration) -> bool {
        let validators = &self.context.validators;
        let indices =
            self.context.iter_indices().filter(|index| self.health[*index].is_responding(now));
        validators.sum_stake(indices) >= validators.get_required_stake(Threshold::TwoThirds)
    }

    /// Selects the connected validators with an overdue response in turn, since the rotation seldom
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
        (timeout * self.monitor.timeout_scale.initial_factor)
            .min(tuning.term_duration / 8)
            .max(timeout)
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
        if id.is_multiple_of(QUORUM_UPDATE_PERIOD) {
            let peers = (&self.health, get_round_trip);
            self.condition.update_quorum_delays(&self.context.validators, peers, now);
        }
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

    pub(super) fn handle_own_message(
        &mut self,
        message: ConsensusMessage,
        safety: &SafetyRules,
        now: Duration,
    ) {
        if let Err(error) = self.handle_message(self.outbox.own_index, message, safety, now) {
            tracing::warn!(%error, "the remote signer returned an invalid lock");
        }
    }

    /// Whether the poll that this node requested is overdue by more than a slow machine explains.
    pub(super) fn has_stalled(&self, now: Duration) -> bool {
        self.outbox.deadline.is_some_and(|at| now > at + self.context.tuning.processing_margin)
    }

    /// Call it at the start of each poll.
    pub(super) fn record_wake_time(&mut self, safety: &SafetyRules, now: Duration) {
        if self.has_stalled(now) {
            self.monitor.record_own_stall(now);
            self.available_since = None;
        }
        let Leadership { leader, takeovers, .. } = &self.leadership;
        // Whatever made a standby replace this node would probably recur in its next term.
        if !self.outbox.is_own(*leader)
            && takeovers.former_leaders.iter().any(|index| self.outbox.is_own(*index))
        {
            self.replaced_at = Some(now);
        }
        let has_recovered = self.find_voting_record(safety).is_some();
        // Voters do not dispute a handover that skips a validator which finds itself slow.
        let max_vote_delay = self.condition.get_max_leader_vote_delay();
        let is_slow = |index| self.health[index].vote_delay > max_vote_delay;
        let is_available = has_recovered
            && !self.core.lacks_committed_block()
            && !self.outbox.own_index.is_some_and(is_slow)
            && !is_within(self.replaced_at, self.context.tuning.term_duration, now);
        self.available_since = is_available.then_some(self.available_since.unwrap_or(now));
        let deadline = self.outbox.deadline.take().unwrap_or(now);
        self.condition.record_lateness(now.saturating_sub(deadline));
    }
}
