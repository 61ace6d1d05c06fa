//! The reconfiguration command that the current phase waits for, and the round-trip reports from
//! which a leader builds a placement.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_epoch::match_command;
use handoff_types::{
    Epoch, EpochState, Landmarks, Lineage, Phase, Placement, PlacementError,
    ReconfigurationCommand, RoundTripReport, ValidatorIndex,
};

use super::announcements::AnnouncementPool;

/// An epoch's first placement is due this long after its start. The time grows eightfold for each
/// further one, since connections settle after a launch, up to the interval.
const FIRST_PLACEMENT_AGE_MS: u64 = 2000;
const MAX_PLACEMENT_INTERVAL_MS: u64 = 10 * 60 * 1000;
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A report that its landmark has not repeated for this long is left out of a placement.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);
/// Once enough landmarks have reported, the leader waits this long for the others.
const REPORT_GRACE_PERIOD: Duration = Duration::from_millis(400);
/// In one locality, reports start once some validator has been unreachable for this long.
const MIN_REPORTED_ABSENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct CommandPool {
    /// The command is verified, and has not committed.
    pub pending: Option<ReconfigurationCommand>,
    pub announcements: AnnouncementPool,
    /// The epoch and the sequence number of the placement that the reports are for.
    placement_id: (Epoch, u64),
    /// The landmarks of that placement, once a report has arrived.
    landmarks: Option<Landmarks>,
    /// The newest report of each landmark, with the time of its arrival.
    reports: BTreeMap<ValidatorIndex, (RoundTripReport, Duration)>,
    /// The end of the grace period, which the last report that was needed began.
    placement_due_at: Option<Duration>,
    next_report_at: Duration,
    absent_since: Option<Duration>,
}

impl CommandPool {
    /// Whether `command` is the handoff step that the phase waits for, and this pool lacks it.
    pub fn is_needed(&self, state: &EpochState, command: &ReconfigurationCommand) -> bool {
        self.pending.is_none()
            && !matches!(
                command,
                ReconfigurationCommand::Placement(_) | ReconfigurationCommand::Announcements(_)
            )
            && match_command(state, command).is_ok()
    }

    /// Drops what the new state no longer accepts.
    pub fn follow_state(&mut self, state: &EpochState) {
        self.pending.take_if(|command| match_command(state, command).is_err());
        self.announcements.follow_state(state);
        let placement_id = (state.get_epoch(), state.get_placement_sequence());
        if std::mem::replace(&mut self.placement_id, placement_id) != placement_id {
            self.reports.clear();
            self.landmarks = None;
            (self.placement_due_at, self.next_report_at) = (None, Duration::ZERO);
        }
    }

    /// Whether a validator has long been unreachable, or an earlier placement may need correcting.
    pub fn is_absence_reportable(
        &mut self,
        state: &EpochState,
        has_absent: bool,
        now: Duration,
    ) -> bool {
        self.absent_since = has_absent.then(|| self.absent_since.unwrap_or(now));
        self.absent_since.is_some_and(|since| now >= since + MIN_REPORTED_ABSENCE)
            || state.get_preferred_leaders().len() < state.get_validators().get_members().len()
    }

    /// Returns whether this node should send its round trips to the leader now.
    pub fn start_report(&mut self, state: &EpochState, chain_time_ms: u64, now: Duration) -> bool {
        let get_interval_ms =
            |index| FIRST_PLACEMENT_AGE_MS.saturating_mul(8_u64.saturating_pow(index));
        let intervals_ms = (0..).map(|index| get_interval_ms(index).min(MAX_PLACEMENT_INTERVAL_MS));
        let due_age_ms: u64 =
            intervals_ms.take(state.get_placement_sequence().min(1 << 16) as usize + 1).sum();
        let is_due = matches!(state.phase, Phase::Active)
            && now >= self.next_report_at
            && chain_time_ms >= state.summary.start_timestamp_ms + due_age_ms;
        if is_due {
            self.next_report_at = now + REPORT_INTERVAL;
        }
        is_due
    }

    /// Verifies `report` for the next placement of `state`, and replaces its landmark's earlier one.
    /// A landmark gets at most two signatures verified in each [`REPORT_INTERVAL`].
    pub fn add_report(
        &mut self,
        state: &EpochState,
        report: RoundTripReport,
        now: Duration,
    ) -> Result<(), PlacementError> {
        let previous = self.reports.get(&report.reporter);
        if previous.is_some_and(|(_, arrived_at)| now < *arrived_at + REPORT_INTERVAL / 2) {
            return Ok(());
        }
        let landmarks = self.landmarks.get_or_insert_with(|| Landmarks::for_next_placement(state));
        if landmarks.get_weight(report.reporter) == 0 {
            return Err(PlacementError::Landmark { reporter: report.reporter });
        }
        report.verify(state)?;
        if !self.has_enough_reports(now) {
            self.placement_due_at = Some(now + REPORT_GRACE_PERIOD);
        }
        self.reports.insert(report.reporter, (report, now));
        Ok(())
    }

    fn iter_recent_reports(&self, now: Duration) -> impl Iterator<Item = &RoundTripReport> {
        let reports = self.reports.values();
        reports.filter(move |(_, at)| now < *at + REPORT_LIFETIME).map(|(report, _)| report)
    }

    fn has_enough_reports(&self, now: Duration) -> bool {
        let reporters = self.iter_recent_reports(now).map(|report| report.reporter);
        self.landmarks
            .as_ref()
            .is_some_and(|landmarks| landmarks.check_reporters(reporters).is_ok())
    }

    /// Returns the command for a block whose uncommitted ancestors have none.
    pub fn get_command(
        &self,
        state: &EpochState,
        lineage: &Lineage,
        now: Duration,
    ) -> Option<ReconfigurationCommand> {
        if let [generation, ..] = lineage.list_generations_since(&state.lineage) {
            return Some(ReconfigurationCommand::Recover(Arc::new(generation.clone())));
        }
        let build_placement = || {
            let placement = Placement::new(state, self.iter_recent_reports(now).cloned());
            ReconfigurationCommand::Placement(Arc::new(placement))
        };
        let is_placement_due = matches!(state.phase, Phase::Active)
            && self.placement_due_at.is_some_and(|at| now >= at)
            && self.has_enough_reports(now);
        (self.pending.clone())
            .or_else(|| is_placement_due.then(build_placement))
            .or_else(|| self.announcements.get_batch().map(ReconfigurationCommand::Announcements))
    }
}

#[cfg(test)]
mod tests {
    use handoff_ledger::testing::{TestChain, build_parameters, derive_keys};
    use handoff_signer::Signer;
    use handoff_types::UNKNOWN_ROUND_TRIP_MS;

    use super::*;

    /// See `journal/bugs/outdated-round-trip-reports.md`.
    #[test]
    fn a_placement_has_the_newest_report_of_each_landmark() {
        let chain = TestChain::with_current_rules(4, build_parameters());
        let (state, mut pool) = (chain.ledger.get_view(), CommandPool::default());
        let validators = state.get_validators();
        let mut add_report = |seed, round_trip_ms, now| {
            let keys = derive_keys(seed);
            let index = validators.find_identity(&keys.get_public_keys().identity_key).unwrap();
            let report = keys.create_round_trip_report(state, index, &[1, 1, 1, round_trip_ms]);
            pool.add_report(state, report, now).unwrap();
        };
        add_report(0, 1, Duration::ZERO);
        let now = Duration::from_secs(60);
        (0..3).for_each(|seed| add_report(seed, UNKNOWN_ROUND_TRIP_MS, now));

        let command = pool.get_command(state, &state.lineage, now + REPORT_GRACE_PERIOD);
        let Some(ReconfigurationCommand::Placement(placement)) = command else {
            panic!("no placement is due");
        };
        let reports = placement.reports.iter();
        let actual = Vec::from_iter(reports.map(|report| report.get_round_trip_ms(validators, 3)));
        assert_eq!(actual, [UNKNOWN_ROUND_TRIP_MS; 3], "the placement has an outdated report");
    }

    #[test]
    fn a_report_is_replaced_at_a_limited_rate_and_expires_unless_it_is_repeated() {
        let chain = TestChain::with_current_rules(4, build_parameters());
        let state = chain.ledger.get_view();
        let validators = state.get_validators();
        // Landmark 0 reports 1 ms at time 0, and each of `seeds` reports `UNKNOWN_ROUND_TRIP_MS` at `now`.
        let count_reports = |seeds: std::ops::Range<_>, now| {
            let mut pool = CommandPool::default();
            let later_reports = seeds.map(|seed| (seed, UNKNOWN_ROUND_TRIP_MS, now));
            for (seed, round_trip_ms, at) in
                [(0, 1, Duration::ZERO)].into_iter().chain(later_reports)
            {
                let keys = derive_keys(seed);
                let index = validators.find_identity(&keys.get_public_keys().identity_key).unwrap();
                let report = keys.create_round_trip_report(state, index, &[1, 1, 1, round_trip_ms]);
                pool.add_report(state, report, at).unwrap();
            }
            let command = pool.get_command(state, &state.lineage, now + REPORT_GRACE_PERIOD)?;
            let ReconfigurationCommand::Placement(placement) = command else { return None };
            let is_old = |report: &&RoundTripReport| report.get_round_trip_ms(validators, 3) == 1;
            Some((placement.reports.len(), placement.reports.iter().filter(is_old).count()))
        };
        assert_eq!(count_reports(0..3, REPORT_INTERVAL / 4), Some((3, 1)));
        assert_eq!(count_reports(0..3, REPORT_INTERVAL), Some((3, 0)));
        assert_eq!(count_reports(1..3, REPORT_INTERVAL), Some((3, 1)));
        assert_eq!(count_reports(1..3, REPORT_LIFETIME), None);
        assert_eq!(count_reports(1..4, REPORT_LIFETIME), Some((3, 0)));
    }
}
