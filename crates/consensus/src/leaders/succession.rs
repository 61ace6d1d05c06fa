//! The regular end of a term: its leader names the next running candidate in a last block.
//!
//! The leader pings the candidates, and passes over one only after a long silence. Its voters then
//! ping that candidate themselves, and complain if it responds, unless they have already found it absent.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_types::{Hash, Round, Term, ValidatorIndex, planted_bug};

use super::absence::{AbsenceQueries, PresenceRequests};
use super::policy::get_grace_period;
use super::schedule::MAX_PREFERRED_TIMEOUTS;
use super::{LeaderMonitor, Leadership};
use crate::condition::NetworkCondition;
use crate::health::{PeerHealth, is_within};
use crate::votes::PlanningView;

/// A leader takes a short term if another location has a better score than its own. False reports
/// can lower the false reporters' own scores, so a location counts with the best score in it.
fn compute_term_duration(view: &PlanningView) -> Duration {
    let tuning = &view.condition.tuning;
    let max_round_trip = view.condition.get_near_round_trip();
    let is_near = |index| (view.get_round_trip)(index).is_some_and(|time| time <= max_round_trip);
    let mut best_leaders = view.schedule.get_best_leaders().iter().copied();
    let is_connected = |index| (view.get_round_trip)(index).is_some();
    match best_leaders.clone().any(is_near) || !best_leaders.any(is_connected) {
        true => tuning.term_duration,
        false => tuning.short_term_duration,
    }
}

#[derive(Default)]
pub(crate) struct Succession {
    /// Since when this node, as the leader, has been pinging the candidates.
    probing_since: Option<Duration>,
    /// The successor that this node has named, and since when.
    announcement: Option<(ValidatorIndex, Duration)>,
    pub queries: AbsenceQueries,
    pub requests: PresenceRequests,
    /// The validators that have told this node that they cannot vote in the followed term.
    pub abstainers: BTreeSet<ValidatorIndex>,
    /// How long this node leads the term. It is measured once for each schedule.
    own_term_duration: Option<Duration>,
    /// The candidates that recent handovers passed over, each with its term and the end of its time
    /// to respond.
    skipped: Vec<(ValidatorIndex, Term, Duration)>,
    /// A further handover does not clear the complaint about an improper one before this time.
    pub disputed_until: Duration,
    /// The first term of that dispute.
    disputed_term: Term,
    /// The last block that this node accepted as the end of a term.
    pub handover_hash: Hash,
}

impl Succession {
    pub fn start_term(&mut self) {
        self.restart_probing();
        self.abstainers.clear();
        self.requests = PresenceRequests::default();
    }

    /// Call it when the candidates change.
    pub fn restart_probing(&mut self) {
        (self.probing_since, self.announcement, self.own_term_duration) = (None, None, None);
        self.queries = AbsenceQueries::default();
    }

    /// Lists the candidates whose presence this node needs to know.
    pub fn list_probed(&mut self, leadership: &Leadership, now: Duration) -> Vec<ValidatorIndex> {
        self.skipped.retain(|(_, _, deadline)| now < *deadline);
        let list_candidates = |_| leadership.schedule.list_candidates(leadership.term.next(), 0);
        let mut candidates = self.probing_since.map(list_candidates).unwrap_or_default();
        candidates.extend(self.skipped.iter().map(|(index, ..)| *index));
        candidates
    }

    /// Judges the handover of the followed term to `successor`. Returns whether it skips a candidate.
    pub fn check_handover(
        &mut self,
        leadership: &Leadership,
        condition: &NetworkCondition,
        successor: ValidatorIndex,
        now: Duration,
    ) -> bool {
        let term = leadership.term.next();
        let candidates = leadership.schedule.list_candidates(term, 0);
        let Some(rank) = candidates.iter().position(|candidate| *candidate == successor) else {
            self.dispute_term(condition, term, now);
            return false;
        };
        let deadline = now + condition.get_presence_timeout();
        let unconfirmed =
            candidates[..rank].iter().filter(|index| !self.requests.has_expired(**index, now));
        self.skipped.extend(unconfirmed.map(|index| (*index, term, deadline)));
        rank > 0
    }

    /// Records the pong of a `candidate` that has been able to lead for `available_time`. One that has
    /// only just resumed or recovered was absent when the leader passed over it.
    pub fn record_presence(
        &mut self,
        condition: &NetworkCondition,
        (candidate, available_time): (ValidatorIndex, Duration),
        now: Duration,
    ) {
        if available_time < condition.get_commit_timeout() + condition.tuning.handover_notice {
            return;
        }
        let mut skipped = self.skipped.iter().copied();
        if let Some((_, term, _)) =
            skipped.find(|(index, _, deadline)| *index == candidate && now < *deadline)
        {
            self.dispute_term(condition, term, now);
        }
    }

    fn dispute_term(&mut self, condition: &NetworkCondition, term: Term, now: Duration) {
        if now >= self.disputed_until {
            self.disputed_term = term;
        }
        self.disputed_until = now + condition.tuning.short_term_duration;
    }

    /// Discards this node's judgement of the handover to `term`.
    pub fn discard_handover(&mut self, term: Term) {
        self.skipped.retain(|(_, skipped_term, _)| *skipped_term != term);
        if self.disputed_term == term {
            self.disputed_until = Duration::ZERO;
        }
    }

    /// Returns the first round for which a dispute withholds this node's vote. A certified handover
    /// voids the complaints, and takes fewer message delays than the view change that they cause.
    pub fn find_withheld_round(&self, certified_term: Term, now: Duration) -> Option<Round> {
        (now < self.disputed_until && !planted_bug!("vote-for-disputed-handover"))
            .then(|| self.disputed_term.max(certified_term).get_last_round())
    }

    /// Returns the `next_leader` of the leader's next block, and whether the term should end with it.
    pub fn plan_handover(
        &mut self,
        view: &PlanningView,
        (leadership, monitor, health): (&Leadership, &LeaderMonitor, &PeerHealth),
        replaced_leaders: &[ValidatorIndex],
    ) -> (ValidatorIndex, bool) {
        let PlanningView { schedule, condition, leader, now, .. } = *view;
        let (tuning, validators) = (&condition.tuning, schedule.get_validators());
        let duration = *self.own_term_duration.get_or_insert_with(|| compute_term_duration(view));
        let is_shortened = leadership.timeout_count < MAX_PREFERRED_TIMEOUTS;
        let mut ends_at =
            monitor.leading_since + if is_shortened { duration } else { tuning.term_duration };
        let abstaining_stake = validators.sum_stake(self.abstainers.iter().copied());
        if abstaining_stake * 100 >= validators.get_total_stake() * tuning.abstention_percent {
            ends_at = ends_at.min(monitor.term_started_at + tuning.short_term_duration);
        }
        let block_count = leadership.get_next_round().get_index() + 1;
        let remaining_rounds = tuning.term_rounds.saturating_sub(block_count);
        let remaining_time = tuning.block_interval.mul_f64(remaining_rounds.min(1 << 32) as f64);
        let remaining_time = remaining_time.min(ends_at.saturating_sub(now));
        let is_ending = remaining_time <= tuning.handover_notice;
        let is_preferred = |index| schedule.get_preferred_leaders().contains(&index);
        // A leader that got its term because the preferred ones failed keeps all of it.
        let is_misplaced =
            !is_preferred(leader) && leadership.timeout_count < MAX_PREFERRED_TIMEOUTS;
        // An absent candidate is known to be absent by the time of the notice.
        let should_probe =
            remaining_time <= tuning.handover_notice + condition.get_commit_timeout();
        let successor = (should_probe || is_misplaced)
            .then(|| self.select_successor(view, health, replaced_leaders));
        let Some(successor) =
            successor.flatten().filter(|index| is_ending || (is_misplaced && is_preferred(*index)))
        else {
            return (leader, false);
        };
        self.announcement.take_if(|(announced, _)| *announced != successor);
        let (_, announced_at) = *self.announcement.get_or_insert((successor, now));
        // Each switch changes the candidates, so an epoch may be too short for the notice.
        let latest_notice_at =
            monitor.get_term_end(condition) + get_grace_period(monitor, condition) / 4;
        let has_given_notice = now >= announced_at.min(latest_notice_at) + tuning.handover_notice;
        let is_term_short =
            tuning.block_interval.mul_f64(tuning.term_rounds as f64) < tuning.short_term_duration;
        let is_due = has_given_notice && (is_misplaced || remaining_time.is_zero());
        (successor, is_due || (is_term_short && remaining_rounds == 0))
    }

    /// Whether the voters have had the time to vouch for each candidate that precedes `successor`.
    pub fn can_skip_to(&self, view: &PlanningView, successor: ValidatorIndex) -> bool {
        let candidates = view.schedule.list_candidates(view.round.get_term().next(), 0);
        let mut skipped = candidates.into_iter().take_while(|index| *index != successor);
        skipped.all(|index| self.queries.has_expired(view.condition, index, view.now))
    }

    /// Returns the first candidate that is neither absent nor slow, once it is known to be running.
    fn select_successor(
        &mut self,
        view: &PlanningView,
        health: &PeerHealth,
        replaced_leaders: &[ValidatorIndex],
    ) -> Option<ValidatorIndex> {
        let PlanningView { condition, now, .. } = *view;
        let probing_since = *self.probing_since.get_or_insert(now);
        let candidates = view.schedule.list_candidates(view.round.get_term().next(), 0);
        let max_age = condition.tuning.ping_interval + condition.get_stage_timeout();
        let get_last_message_time =
            |index: ValidatorIndex| health[index].active_at.max(health[index].last_pong_at);
        // In each case the candidate finds itself unavailable, so its pongs cause no dispute. It does
        // so from half of this vote delay.
        let is_fast = |index: ValidatorIndex| {
            health[index].vote_delay / 2 <= condition.max_vote_delay
                && !is_within(health[index].declined_at, condition.get_commit_timeout(), now)
                && (index == view.leader || !replaced_leaders.contains(&index))
        };
        let find_round_trip = |index| (view.get_round_trip)(index).filter(|_| is_fast(index));
        let is_present = |&index: &ValidatorIndex| {
            let is_responsive =
                index == view.leader || is_within(get_last_message_time(index), max_age, now);
            (is_responsive && find_round_trip(index).is_some())
                || is_within(self.queries.get_proof_time(index), max_age, now)
        };
        let rank = candidates.iter().position(is_present);
        let silent_candidates = &candidates[..rank.unwrap_or(candidates.len())];
        self.queries.set_candidates(silent_candidates, now);
        let commit_timeout = condition.get_commit_timeout();
        // Another announcement while a proof is being renewed would restart the notice each time.
        let may_respond = |&index: &ValidatorIndex| {
            is_within(self.queries.get_proof_time(index), max_age + commit_timeout, now)
                || find_round_trip(index).is_some_and(|round_trip| {
                    let timeout = commit_timeout.max(2 * (round_trip + max_age));
                    is_within(get_last_message_time(index).max(Some(probing_since)), timeout, now)
                })
        };
        (!silent_candidates.iter().any(may_respond)).then(|| candidates[rank.unwrap_or(0)])
    }
}
