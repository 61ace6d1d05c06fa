//! Replacing a leader: complaints, timeouts, and the end of a recovery.
//!
//! Packet loss stalls single validators all the time, so a validator that finds fault with the
//! leader only complains, and withdraws the complaint when the fault passes. It signs a timeout,
//! which ends its voting in the term, once more than 1/3 of stake complains.

use std::time::Duration;

use handoff_signer::{Reservation, SafetyRules};
use handoff_types::{Certificate, Term, Time, ValidatorIndex, VoteKind};

use super::voting::MAX_PENDING_SYNCS;
use super::{Consensus, Effect, Recipients, RoundTrips};
use crate::pacemaker::LeaderFault;
use crate::timeouts::COMPLAINT_LIFETIME;
use crate::{Certificates, ConsensusMessage, Timeout};

#[derive(Default)]
pub(super) struct OwnComplaint {
    /// The term of the standing complaint, and when to repeat it.
    standing: Option<(Term, Duration)>,
    pub is_overdue: bool,
    /// The last term for which this node reserved a timeout, and when it may repeat that.
    pub timed_out_term: Option<Term>,
    repeat_timeout_at: Duration,
    reserved_timeout: Option<(Term, Certificates, Reservation)>,
    pub deadline: Option<Duration>,
}

impl Consensus {
    /// Reports whether something that this node forwarded to the leader is overdue.
    pub fn set_overdue(&mut self, is_overdue: bool) {
        self.own_complaint.is_overdue = is_overdue;
    }

    /// Returns how long the leader may take to propose what it receives.
    pub fn get_inclusion_timeout(&self) -> Duration {
        let timing = &self.pacemaker.timing;
        (timing.block_interval + timing.processing_margin) * self.pacemaker.get_backoff_factor()
    }

    /// Whether this node has received a proposal of the leader's term, and expects another.
    pub fn is_receiving_proposals(&self) -> bool {
        self.pacemaker.get_last_proposal_time().is_some() && !self.has_reached_boundary()
    }

    /// Returns when the followed leader began to lead. A switch under that leader does not reset it.
    pub fn get_term_start_time(&self) -> Duration {
        self.pacemaker.leading_since
    }

    /// Abandons the current term if this node's key has not recovered. `has_nonce` is false if the
    /// chain is stalled, in which case nothing but a timeout can end the term.
    pub fn abandon_for_recovery(&mut self, safety: &mut SafetyRules, has_nonce: bool) {
        let Some(voter) = self.voter.as_ref().filter(|it| safety.find_voting_record(it).is_none())
        else {
            return;
        };
        safety.abandon_for_recovery(voter, self.get_term(), self.store.get_highest());
        if !has_nonce {
            self.pacemaker.objection = Some(LeaderFault::Abandoned);
        }
    }

    /// A certificate with this node's signature above its record shows that the record is old.
    pub fn detect_rollback(&self, safety: &mut SafetyRules) {
        let Some(voter) = self.voter.as_ref().filter(|it| safety.find_voting_record(it).is_none())
        else {
            return;
        };
        let Some(record) = safety.get_record().get_voting_record(voter.epoch) else { return };
        let (index, identity) = (voter.membership.index, voter.get_identity());
        let Certificates { highest, commit, timeout } = self.store.get_certificates();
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
                && timeout.groups.iter().any(|(_, it)| it.contains(index))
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

    /// The timeout's certificates must have been handled.
    pub(super) fn collect_timeout(
        &mut self,
        sender: ValidatorIndex,
        timeout: &Timeout,
        now: Duration,
    ) {
        self.timeouts.record_contest(sender, timeout.term);
        self.selector.record_activity([sender], now);
        if timeout.term == self.get_term() {
            self.timeouts.add_timeout(&self.store.validators, sender, timeout);
        }
    }

    pub(super) fn poll_timeouts(
        &mut self,
        safety: &mut SafetyRules,
        get_round_trip: RoundTrips,
        now: Time,
    ) {
        self.release_timeout(safety, now.monotonic);
        let (validators, start) =
            (&self.store.validators, (self.store.get_epoch(), self.store.get_start_block_hash()));
        let (term, invalid_signers) = (self.store.get_term(), &mut self.invalid_signers);
        if let Some(certificate) =
            self.timeouts.try_certify(validators, start, term, invalid_signers)
        {
            self.store.adopt_timeout(&certificate);
            self.update_leadership(now.monotonic);
        }
        self.own_complaint.deadline = None;
        let Some(voter) = self.voter.clone() else { return };
        let Some(record) = safety.find_voting_record(&voter) else { return };
        // A restart forgets timeout certificates, so the record may be terms ahead.
        let is_record_ahead = record.abandoned_term > self.leadership.term;
        let fault = self
            .find_fault(get_round_trip, now)
            .or(is_record_ahead.then_some(LeaderFault::Abandoned));
        let now = now.monotonic;
        self.update_complaint(voter.membership.index, fault, now);

        let (term, own) = (self.store.get_term(), &mut self.own_complaint);
        // A repetition need not queue behind a stalled disk.
        let is_due = own.timed_out_term != Some(term)
            || (now >= own.repeat_timeout_at
                && safety.count_pending_syncs() < MAX_PENDING_SYNCS
                && own.reserved_timeout.is_none());
        if is_due
            && self.timeouts.is_term_contested(&self.store.validators, term, now)
            && let Some(reservation) =
                safety.reserve_timeout(&voter, term, self.store.get_highest())
        {
            own.timed_out_term = Some(term);
            own.repeat_timeout_at = now + 2 * self.pacemaker.get_base_timeout();
            own.reserved_timeout = Some((term, self.store.get_certificates().clone(), reservation));
            self.own_votes.clear();
        }
    }

    fn release_timeout(&mut self, safety: &SafetyRules, now: Duration) {
        let reserved =
            self.own_complaint.reserved_timeout.take_if(|(.., it)| safety.is_releasable(it));
        // A crash can lose a commit vote's record that a remote signer has synced.
        if let Some(lock) = reserved.as_ref().and_then(|(.., it)| it.get_remote_lock()) {
            self.adopt_certificate(lock, now);
        }
        if let (Some((term, certificates, reservation)), Some(own_index)) =
            (reserved, self.get_own_index())
            && let Some(signature) = safety.sign_reservation(&reservation)
        {
            let timeout = Box::new(Timeout { term, certificates, signature });
            self.collect_timeout(own_index, &timeout, now);
            self.effects.push_back(Effect::Send(
                Recipients::AllValidators,
                ConsensusMessage::Timeout(timeout),
            ));
        }
    }

    /// Also sets the deadline of the next fault.
    fn find_fault(&mut self, get_round_trip: RoundTrips, now: Time) -> Option<LeaderFault> {
        let (window, oldest_at) = self.measure_undecided_blocks();
        if window.block_count == 0 && self.has_reached_boundary() {
            return None;
        }
        let is_disconnected = self.get_leader().is_some_and(|it| get_round_trip(it).is_none());
        // Past the boundary, the leader has nothing to propose and may have left this epoch.
        let expects_proposals = !self.has_reached_boundary();
        let deadlines = self.pacemaker.list_deadlines(window, oldest_at).into_iter();
        let (deadline, fault) = deadlines
            .filter(|(_, fault)| expects_proposals || *fault == LeaderFault::NoProgress)
            .min_by_key(|(deadline, _)| *deadline)?;
        self.own_complaint.deadline = Some(deadline).filter(|deadline| now.monotonic < *deadline);
        (now.monotonic >= deadline)
            .then_some(fault)
            .or(is_disconnected.then_some(LeaderFault::Disconnected))
            .or(self.own_complaint.is_overdue.then_some(LeaderFault::Overdue))
            .or_else(|| self.pacemaker.find_conduct_fault(now.monotonic, now.wall_ms))
    }

    fn update_complaint(
        &mut self,
        own_index: ValidatorIndex,
        fault: Option<LeaderFault>,
        now: Duration,
    ) {
        let (epoch, term, standing) =
            (self.get_epoch(), self.leadership.term, &mut self.own_complaint.standing);
        // A complaint about a term that has ended needs no withdrawal.
        standing.take_if(|(standing_term, _)| *standing_term < self.store.get_term());
        match (fault, *standing) {
            (None, None) => return,
            (Some(_), Some((standing_term, repeat_at)))
                if standing_term == term && now < repeat_at =>
            {
                return;
            }
            (Some(fault), _) => {
                tracing::debug!(%epoch, %term, ?fault, "complaining");
                *standing = Some((term, now + COMPLAINT_LIFETIME / 3));
                self.timeouts.add_complaint(own_index, term, now);
            }
            (None, Some(_)) => {
                *standing = None;
                self.timeouts.remove_complaint(own_index);
            }
        }
        let complaint = ConsensusMessage::Complaint { epoch, term, is_active: fault.is_some() };
        self.effects.push_back(Effect::Send(Recipients::AllValidators, complaint));
    }
}
