//! When this node finds its leader silent, and when it finds it at fault.
//!
//! Silence and slowness are separate. A leader says when its next proposal is due, which lets a
//! standby notice a crash quickly. Slowness is judged by commits and by the time between them, so
//! nothing that a leader merely sends postpones its replacement.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Header, Payload, Round, Time, compute_transfer_time, planted_bug};

use super::pacer::compute_interval;
use crate::MAX_CLOCK_DRIFT_MS;
use crate::condition::NetworkCondition;

/// The backoff factor doubles at most this many times.
const MAX_DOUBLINGS: u64 = 6;
/// Every voter signs every third block, so the next commit waits for at most this many bytes.
const MAX_BYTES_PER_COMMIT: usize = 3 * MAX_PAYLOAD_BYTES;

/// Why a validator complains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaderFault {
    /// No standby has replaced a silent leader.
    Silent,
    NoCommit,
    /// Proposal after proposal is late, although the previous block has committed.
    SlowPace,
    /// An item that this node forwarded is in no block.
    Overdue,
    StillChainTime,
    /// The leader has exceeded its term, or has a term that another candidate should lead.
    OutOfTurn,
    /// This node's safety record keeps it from voting until the term ends, or its earlier proposals
    /// keep it from leading the term.
    CannotVote,
}

pub(crate) struct LeaderMonitor {
    /// When the term began, or the last term of the previous epoch if its leader has stayed.
    pub leading_since: Duration,
    pub term_started_at: Duration,
    pub is_overdue: bool,
    /// The factor by which consecutive timeouts have extended the timeouts.
    pub backoff_factor: u32,
    /// The part of the backoff that the recent commits have needed, which later terms and epochs keep.
    /// Only timeouts can raise it, so a slow leader cannot.
    retained_factor: u32,
    /// A decaying maximum of how long the commits have taken.
    commit_delay: Duration,
    /// The backoff of the inclusion bound. Commits do not lower it, since an overloaded leader commits
    /// empty blocks quickly, and its successor would start with a larger backlog.
    pub inclusion_factor: u32,
    /// When a block last committed without a timeout after its proposal. It is `None` after a start,
    /// since a stall may be older than the process.
    pub last_timely_commit_at: Option<Duration>,
    last_commit_at: Duration,
    /// The rounds of the accepted proposals without a commit, each with the time of its arrival.
    undecided: VecDeque<(Round, Duration)>,
    /// The same for the previous term, until its handover has a certificate.
    inherited: VecDeque<(Round, Duration)>,
    last_heard_at: Duration,
    /// The gap that the last proposal announced. It is `None` until the present leader proposes.
    announced_gap: Option<Duration>,
    /// Whether the leader of the epoch's first block also leads the tail, and so knows of its turn.
    is_leader_continuing: bool,
    /// When the next proposal is due by this node's own pacing, unless a commit is outstanding.
    next_block_at: Duration,
    /// The total lateness of the present leader's proposals, less their allowances.
    lateness: Duration,
    /// When the term's blocks first exceeded their number.
    overrun_at: Option<Duration>,
    /// The time and the chain time of the term's first proposal.
    first_proposal: Option<(Duration, u64)>,
    chain_time_ms: u64,
}

impl LeaderMonitor {
    pub fn new(chain_time_ms: u64, now: Duration) -> Self {
        Self {
            leading_since: now,
            term_started_at: now,
            is_overdue: false,
            backoff_factor: 1,
            retained_factor: 1,
            commit_delay: Duration::ZERO,
            inclusion_factor: 1,
            last_timely_commit_at: None,
            last_commit_at: now,
            undecided: VecDeque::new(),
            inherited: VecDeque::new(),
            last_heard_at: now,
            announced_gap: None,
            is_leader_continuing: false,
            next_block_at: now,
            lateness: Duration::ZERO,
            overrun_at: None,
            first_proposal: None,
            chain_time_ms,
        }
    }

    /// `previous` is the monitor of the previous epoch.
    pub fn inherit_backoff(&mut self, previous: &Self) {
        (self.retained_factor, self.commit_delay) =
            (previous.retained_factor, previous.commit_delay);
        self.backoff_factor = self.retained_factor;
    }

    /// The epoch's first block follows the last message of the `tail`, if both have the same leader.
    pub fn follow_tail(&mut self, tail: &Self, is_leader_continuing: bool) {
        self.is_leader_continuing = is_leader_continuing;
        if is_leader_continuing {
            self.last_heard_at = self.last_heard_at.max(tail.last_heard_at);
        }
    }

    /// Timeouts double at the third consecutive one, and then at every second, since a faulty leader
    /// can cause two by handing over a term that has not committed. Such terms time out together, so
    /// the timeouts also stay within half of the stall's duration.
    pub fn start_term(
        &mut self,
        condition: &NetworkCondition,
        timeout_count: u64,
        chain_time_ms: u64,
        now: Duration,
    ) {
        let last_timely_commit_at = self.last_timely_commit_at;
        let max_factor = last_timely_commit_at
            .map_or(u32::MAX, |at| compute_factor(condition, now.saturating_sub(at) / 2));
        let doubling_count = (timeout_count.saturating_sub(1) / 2).min(MAX_DOUBLINGS);
        let backoff_factor = max_factor.min(1 << doubling_count).max(self.retained_factor);
        let inherited = std::mem::take(&mut self.inherited);
        *self = Self {
            backoff_factor,
            retained_factor: self.retained_factor,
            commit_delay: self.commit_delay,
            inclusion_factor: 1 << doubling_count.min(MAX_DOUBLINGS / 2),
            last_timely_commit_at,
            inherited,
            ..Self::new(chain_time_ms, now)
        };
    }

    /// Call it before the next term starts. The successor may be unable to extend the block of
    /// `round`, so the present commit deadline stays until [`LeaderMonitor::confirm_term`].
    pub fn record_handover(&mut self, condition: &NetworkCondition, round: Round, now: Duration) {
        self.undecided.push_back((round, now.min(self.get_next_block_time(condition))));
        self.inherited.append(&mut self.undecided);
    }

    /// Call it once the certificates justify the followed term.
    pub fn confirm_term(&mut self) {
        self.inherited.clear();
    }

    pub fn has_proposal(&self) -> bool {
        self.first_proposal.is_some()
    }

    pub fn count_undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Returns when the term's oldest undecided proposal arrived.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.undecided.front().map(|(_, arrived_at)| *arrived_at)
    }

    /// Whether the present leader has yet to propose.
    pub fn awaits_leader(&self) -> bool {
        self.announced_gap.is_none()
    }

    /// Starts the wait for a leader that this node follows without having its latest proposal.
    pub fn record_new_leader(&mut self, chain_time_ms: u64, now: Duration) {
        (self.last_heard_at, self.announced_gap, self.is_leader_continuing) = (now, None, false);
        self.chain_time_ms = self.chain_time_ms.max(chain_time_ms);
    }

    pub fn record_proposal(
        &mut self,
        condition: &NetworkCondition,
        header: &Header,
        announced_gap: Duration,
        now: Duration,
    ) {
        self.record_pace(condition, header, now);
        self.record_new_leader(header.timestamp_ms, now);
        self.announced_gap = Some(announced_gap);
        self.undecided.push_back((header.round, now));
        self.first_proposal.get_or_insert((now, self.chain_time_ms));
        if header.round.get_index() >= condition.tuning.term_rounds {
            self.overrun_at.get_or_insert(now);
        }
    }

    /// A leader with undecided blocks may be waiting for them, so only the time since they committed
    /// counts as lateness.
    fn record_pace(&mut self, condition: &NetworkCondition, header: &Header, now: Duration) {
        let tuning = &condition.tuning;
        let allowance = tuning.pace_margin / 4
            + condition.commit_round_trip
            + 2 * condition.get_queue_delay()
            + compute_transfer_time(2 * condition.block_bytes);
        if self.awaits_leader() {
            self.lateness = Duration::ZERO;
        } else if self.undecided.is_empty() {
            let due_at = self.next_block_at.max(self.last_commit_at);
            self.lateness += now.saturating_sub(due_at).min(tuning.pace_margin);
        }
        self.lateness = self.lateness.saturating_sub(allowance);
        let is_empty = header.payload_hash == Payload::default().compute_hash();
        let min_interval = if is_empty { tuning.idle_interval } else { Duration::ZERO };
        self.next_block_at = now + compute_interval(condition).max(min_interval);
    }

    pub fn is_pace_slow(&self, condition: &NetworkCondition) -> bool {
        !self.awaits_leader() && self.lateness > 4 * condition.tuning.pace_margin
    }

    /// Returns how long the oldest block that `round` decides has waited. A commit in the current
    /// term limits the backoff to twice the time that it took. Otherwise a fault after an outage
    /// would go unnoticed for as long as the outage's last term.
    pub fn record_commit(
        &mut self,
        condition: &NetworkCondition,
        (round, is_current_term): (Round, bool),
        now: Duration,
    ) -> Option<Duration> {
        // An earlier leader can withhold its commits, and release them one at a time.
        if is_current_term || round == round.get_term().get_last_round() {
            self.last_commit_at = now;
        }
        self.inherited.retain(|(inherited_round, _)| *inherited_round > round);
        let oldest = self.undecided.front().copied().filter(|(oldest, _)| *oldest <= round);
        self.undecided.retain(|(undecided_round, _)| *undecided_round > round);
        let delay = oldest.map(|(_, arrived_at)| now.saturating_sub(arrived_at));
        if let Some(delay) = delay {
            self.commit_delay = delay.max(self.commit_delay * 7 / 8);
            // The allowance is left out, since the answer on which it rests may expire.
            let timeout = condition.get_commit_timeout() - 2 * condition.get_load_allowance();
            let factor = (2 * self.commit_delay).div_duration_f64(timeout);
            let max_factor =
                if planted_bug!("median-sync-delay") { 1 } else { self.backoff_factor };
            self.retained_factor = (factor.ceil() as u32).clamp(1, max_factor);
        }
        if is_current_term {
            let factor = compute_factor(condition, 2 * now.saturating_sub(self.term_started_at));
            self.backoff_factor = self.backoff_factor.min(factor).max(self.retained_factor);
        }
        delay
    }

    /// Returns when the next proposal is due. A new leader may learn of its turn up to a round trip
    /// later than this node, and then builds a block of everything that is pending.
    pub fn get_proposal_deadline(
        &self,
        condition: &NetworkCondition,
        leader_round_trip: Duration,
    ) -> Duration {
        let first_gap = match self.is_leader_continuing {
            true => condition.get_stage_timeout(),
            false => leader_round_trip + 2 * condition.get_stage_timeout(),
        };
        self.last_heard_at + self.announced_gap.unwrap_or(first_gap * self.backoff_factor)
    }

    /// Returns the latest time at which an honest leader follows the last commit with a block.
    fn get_next_block_time(&self, condition: &NetworkCondition) -> Duration {
        let tuning = &condition.tuning;
        self.last_commit_at + tuning.idle_interval.max(tuning.block_interval * tuning.max_slowdown)
    }

    /// Returns when the next commit is due. This node has stored `voted_bytes` of undecided payloads.
    pub fn get_commit_deadline(
        &self,
        condition: &NetworkCondition,
        voted_bytes: usize,
    ) -> Duration {
        let compute_timeout = |payload_bytes| {
            let transfer_time = compute_transfer_time(payload_bytes + condition.block_bytes);
            (condition.get_commit_timeout() + transfer_time) * self.backoff_factor
        };
        let gap_deadline = self.get_next_block_time(condition)
            + compute_timeout(voted_bytes.min(MAX_BYTES_PER_COMMIT));
        let oldest = self.inherited.front().or(self.undecided.front());
        oldest.map_or(gap_deadline, |(_, arrived_at)| {
            gap_deadline.min(*arrived_at + compute_timeout(voted_bytes))
        })
    }

    pub fn get_term_deadline(&self, condition: &NetworkCondition) -> Duration {
        let tuning = &condition.tuning;
        let full_term_end = self.leading_since + tuning.term_duration;
        let commit_timeout = condition.get_commit_timeout() * self.backoff_factor;
        full_term_end.min(self.overrun_at.unwrap_or(Duration::MAX))
            + tuning.term_grace_period.max(2 * commit_timeout)
    }

    /// Whether chain time is behind by more than the clock drift, and advances at under half speed.
    pub fn is_chain_time_still(&self, now: Time) -> bool {
        let min_age = Duration::from_millis(MAX_CLOCK_DRIFT_MS / 2) * self.backoff_factor;
        self.first_proposal.is_some_and(|(first_at, first_ms)| {
            let age = self.last_heard_at.saturating_sub(first_at);
            age > min_age
                && Duration::from_millis(self.chain_time_ms - first_ms) < age / 2
                && self.chain_time_ms.saturating_add(MAX_CLOCK_DRIFT_MS) < now.wall_ms
        })
    }
}

/// Returns the smallest backoff factor with which a commit may take `duration`.
fn compute_factor(condition: &NetworkCondition, duration: Duration) -> u32 {
    (duration.div_duration_f64(condition.get_base_timeout()).ceil() as u32).max(1)
}

#[cfg(test)]
mod tests {
    use handoff_types::{Header, Parameters, Round};

    use super::{Duration, LeaderMonitor, NetworkCondition};
    use crate::TuningProfile;

    fn create_condition() -> NetworkCondition {
        NetworkCondition::new(TuningProfile::new(&Parameters::default(), 4, false))
    }

    #[test]
    fn the_backoff_is_limited_by_the_timeout_count_and_by_half_of_the_stall() {
        let condition = create_condition();
        for (timeout_count, stall_in_timeouts, expected_factor) in
            [(5, 2, 1), (5, 3, 2), (5, 100, 4), (13, 20, 10), (13, 200, 64), (2, 100, 1)]
        {
            let mut monitor = LeaderMonitor::new(0, Duration::ZERO);
            monitor.last_timely_commit_at = Some(Duration::ZERO);
            let now = stall_in_timeouts * condition.get_base_timeout();
            monitor.start_term(&condition, timeout_count, 0, now);
            let actual_factor = monitor.backoff_factor;
            assert_eq!(actual_factor, expected_factor, "{timeout_count} timeouts in {now:?}");
        }
    }

    #[test]
    fn a_quick_commit_does_not_undo_the_backoff_of_the_inclusion_bound() {
        let (condition, mut monitor) = (create_condition(), LeaderMonitor::new(0, Duration::ZERO));
        monitor.start_term(&condition, 5, 0, Duration::ZERO);
        monitor.record_commit(&condition, (Round(1 << 32), true), Duration::from_millis(10));
        assert_eq!((monitor.backoff_factor, monitor.inclusion_factor), (1, 4));
    }

    #[test]
    fn neither_proposals_nor_their_announced_gaps_extend_the_deadlines() {
        let (condition, mut monitor) = (create_condition(), LeaderMonitor::new(0, Duration::ZERO));
        for index in 0..32 {
            let header = Header { round: Round(1 << 32 | index), ..Header::default() };
            let now = Duration::from_millis(25 * index);
            monitor.record_proposal(&condition, &header, Duration::from_secs(60), now);
        }
        assert_eq!(monitor.get_commit_deadline(&condition, 0), Duration::from_millis(250));
        let full_bytes = condition.tuning.voter_window.payload_bytes;
        let full_deadline = monitor.get_commit_deadline(&condition, full_bytes);
        assert_eq!(full_deadline, Duration::from_millis(100 + 250 + 768));
        assert_eq!(monitor.get_term_deadline(&condition), Duration::from_millis(11_500));
    }
}
