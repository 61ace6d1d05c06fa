//! What this node has seen of the followed term: when proposals arrived, and when they committed.
//!
//! The monitor only records. [`super::Policy`] derives every deadline from it.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_types::{Header, Payload, Round};

use super::TimeoutScale;
use super::pacer::{compute_interval, compute_pace_allowance, get_pace_margin};
use crate::condition::NetworkCondition;

/// How long the leader may take for its next proposal.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ExpectedGap {
    /// The leader has yet to propose, and may not know of its turn.
    #[default]
    NewLeader,
    /// The leader has yet to propose in this epoch, but leads the tail of the previous one.
    ContinuingLeader,
    Announced(Duration),
    /// The leader has asked its standby to take over.
    Resigned,
}

#[derive(Default)]
pub(crate) struct LeaderMonitor {
    pub timeout_scale: TimeoutScale,
    /// When the term began, or the last term of the previous epoch if its leader has stayed.
    pub leading_since: Duration,
    pub term_started_at: Duration,
    /// Whether an item that this node forwarded is in no block.
    pub is_overdue: bool,
    /// The leader is late, so this node neither proposes nor votes before this time, unless it follows
    /// a standby.
    pub held_until: Option<Duration>,
    /// When this node resumed from its first stall since the last commit.
    pub(super) resumed_at: Option<Duration>,
    pub(super) last_commit_at: Duration,
    /// The rounds of the accepted proposals without a commit, each with the time of its arrival.
    undecided: VecDeque<(Round, Duration)>,
    /// The same for the previous term, until its handover has a certificate.
    inherited: VecDeque<(Round, Duration)>,
    pub(super) last_message_at: Duration,
    pub(super) expected_gap: ExpectedGap,
    /// How much later than announced the last proposal arrived.
    pub(super) last_lateness: Duration,
    /// When the next proposal is due by this node's own pacing, unless a commit is outstanding.
    next_block_at: Duration,
    /// The total lateness of the present leader's proposals by that pacing, less their allowances.
    pub(super) total_lateness: Duration,
    /// When the term's blocks first exceeded their number.
    overrun_at: Option<Duration>,
    /// The time and the chain time of the term's first proposal.
    pub(super) first_proposal: Option<(Duration, u64)>,
    pub(super) chain_time_ms: u64,
}

impl LeaderMonitor {
    pub fn new(chain_time_ms: u64, now: Duration) -> Self {
        Self {
            leading_since: now,
            term_started_at: now,
            last_commit_at: now,
            last_message_at: now,
            next_block_at: now,
            chain_time_ms,
            ..Self::default()
        }
    }

    pub fn start_term(
        &mut self,
        condition: &NetworkCondition,
        timeout_count: u64,
        chain_time_ms: u64,
        now: Duration,
    ) {
        self.timeout_scale.start_term(condition, timeout_count, now);
        let inherited = std::mem::take(&mut self.inherited);
        *self =
            Self { timeout_scale: self.timeout_scale, inherited, ..Self::new(chain_time_ms, now) };
    }

    /// The epoch's first block follows the last message of the `tail`, if its leader has led that too.
    pub fn follow_tail(&mut self, tail: &Self, is_leader_continuing: bool) {
        self.expected_gap = ExpectedGap::NewLeader;
        if is_leader_continuing {
            self.expected_gap = ExpectedGap::ContinuingLeader;
            self.last_message_at = self.last_message_at.max(tail.last_message_at);
        }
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

    /// Later stalls do not count before a commit, so a node that keeps stalling still complains.
    pub fn record_own_stall(&mut self, now: Duration) {
        self.resumed_at.get_or_insert(now);
    }

    /// Starts the wait for a leader that this node follows without having its latest proposal.
    pub fn record_new_leader(&mut self, chain_time_ms: u64, now: Duration) {
        (self.last_message_at, self.expected_gap) = (now, ExpectedGap::NewLeader);
        (self.last_lateness, self.held_until) = (Duration::ZERO, None);
        self.chain_time_ms = self.chain_time_ms.max(chain_time_ms);
    }

    pub fn record_proposal(
        &mut self,
        condition: &NetworkCondition,
        header: &Header,
        max_gap_ms: u16,
        now: Duration,
    ) {
        let lateness = match self.expected_gap {
            ExpectedGap::Announced(gap) => now.saturating_sub(self.last_message_at + gap),
            _ => Duration::ZERO,
        };
        self.record_pace(condition, header, now);
        self.record_new_leader(header.timestamp_ms, now);
        self.last_lateness = lateness;
        self.expected_gap = match max_gap_ms {
            0 => ExpectedGap::Resigned,
            _ => ExpectedGap::Announced(Duration::from_millis(max_gap_ms.into())),
        };
        self.undecided.push_back((header.round, now));
        self.first_proposal.get_or_insert((now, self.chain_time_ms));
        if header.round.get_index() >= condition.tuning.term_rounds {
            self.overrun_at.get_or_insert(now);
        }
    }

    /// A leader with undecided blocks may be waiting for them, so only the time since they committed
    /// counts as lateness.
    fn record_pace(&mut self, condition: &NetworkCondition, header: &Header, now: Duration) {
        if self.awaits_leader() {
            self.total_lateness = Duration::ZERO;
        } else if self.undecided.is_empty() {
            let due_at = self.next_block_at.max(self.last_commit_at);
            self.total_lateness += now.saturating_sub(due_at).min(get_pace_margin(condition));
        }
        self.total_lateness = self.total_lateness.saturating_sub(compute_pace_allowance(condition));
        let is_empty = header.payload_hash == Payload::default().compute_hash();
        let min_interval = if is_empty { condition.tuning.idle_interval } else { Duration::ZERO };
        self.next_block_at =
            now + compute_interval(condition, condition.block_bytes).max(min_interval);
    }

    /// Returns how long the oldest block that `round` decides has waited.
    pub fn record_commit(
        &mut self,
        condition: &NetworkCondition,
        (round, is_current_term): (Round, bool),
        now: Duration,
    ) -> Option<Duration> {
        // An earlier leader can withhold its commits, and release them one at a time.
        if is_current_term || round == round.get_term().get_last_round() {
            self.last_commit_at = now;
            self.resumed_at.take_if(|resumed_at| now >= *resumed_at + condition.get_base_timeout());
        }
        self.inherited.retain(|(inherited_round, _)| *inherited_round > round);
        let oldest = self.undecided.front().copied().filter(|(oldest, _)| *oldest <= round);
        self.undecided.retain(|(undecided_round, _)| *undecided_round > round);
        let delay = oldest.map(|(_, arrived_at)| now.saturating_sub(arrived_at));
        delay.into_iter().for_each(|delay| self.timeout_scale.record_commit_delay(delay));
        if is_current_term {
            self.timeout_scale.record_progress(condition, now.saturating_sub(self.term_started_at));
        }
        delay
    }

    pub fn has_proposal(&self) -> bool {
        self.first_proposal.is_some()
    }

    /// Whether the present leader has yet to propose.
    pub fn awaits_leader(&self) -> bool {
        matches!(self.expected_gap, ExpectedGap::NewLeader | ExpectedGap::ContinuingLeader)
    }

    pub fn count_undecided(&self) -> usize {
        self.undecided.len()
    }

    /// Returns when the undecided proposal of `round` arrived.
    pub fn find_arrival_time(&self, round: Round) -> Option<Duration> {
        let proposal = self.undecided.iter().rfind(|(other, _)| *other == round);
        proposal.map(|(_, arrived_at)| *arrived_at)
    }

    /// Returns when the term's oldest undecided proposal arrived.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.undecided.front().map(|(_, arrived_at)| *arrived_at)
    }

    /// Like [`LeaderMonitor::get_oldest_time`], but includes an uncertified handover's term.
    pub(super) fn get_oldest_inherited_time(&self) -> Option<Duration> {
        self.inherited.front().map(|(_, arrived_at)| *arrived_at).or(self.get_oldest_time())
    }

    /// Returns the latest time at which an honest leader follows the last commit with a block.
    pub(super) fn get_next_block_time(&self, condition: &NetworkCondition) -> Duration {
        let tuning = &condition.tuning;
        self.last_commit_at + tuning.idle_interval.max(tuning.block_interval * tuning.max_slowdown)
    }

    /// Returns when the term has had its time or its number of blocks.
    pub(super) fn get_term_end(&self, condition: &NetworkCondition) -> Duration {
        let full_term_end = self.leading_since + condition.tuning.term_duration;
        full_term_end.min(self.overrun_at.unwrap_or(Duration::MAX))
    }
}
