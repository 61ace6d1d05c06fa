//! When a leader is replaced, as pure functions of the recorded term and an [`Observation`].
//!
//! Silence and slowness are separate. A leader says when its next proposal is due, which lets a
//! standby notice a crash quickly. Slowness is judged by commits and by the time between them, so
//! nothing that a leader merely sends postpones its replacement.
//!
//! A block of the leader and one of its standby in the same round split the votes, and while 30% of
//! the stake is down, any split costs a view change. So the roles act in a fixed order:
//!
//! | Takeover margins after a proposal was due | What happens |
//! | --- | --- |
//! | 1/2 | A voter would follow a claim, and withholds its vote for a block of the leader |
//! | 3/4 | The leader holds its block back |
//! | 1 | The first standby claims the term |
//! | 2 | Without a claim, the voters vote after all, and a leader without a second standby proposes |
//! | 2, and a round trip | A first standby that has missed its time waits for the second |
//! | 5/2, and a round trip | The second standby claims the term |
//! | 3, and two round trips | Without a claim, the leader proposes after all |
//! | 5/2, a round trip to a quorum and a stage timeout | Voters complain |

use std::time::Duration;

use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Time, compute_transfer_time};

use super::LeaderMonitor;
use super::monitor::ExpectedGap;
use super::pacer::get_pace_margin;
use crate::MAX_CLOCK_DRIFT_MS;
use crate::condition::NetworkCondition;

/// Why a validator complains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaderFault {
    /// No standby has replaced a silent leader.
    Silent,
    NoCommit,
    /// The block of a standby has no certificate.
    SplitVotes,
    /// Proposal after proposal is late, although the previous block has committed.
    SlowPace,
    /// An item that this node forwarded is in no block.
    Overdue,
    ChainTimeStalled,
    /// The leader has exceeded its term, or has a term that another candidate should lead.
    OutOfTurn,
    /// This node's safety record keeps it from voting until the term ends, or its earlier proposals
    /// keep it from leading the term.
    CannotVote,
}

/// This node's connection to the followed leader.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LeaderLink {
    /// The variant holds the round trip, which is zero while no leader is known.
    Connected(Duration),
    Disconnected,
}

/// This node's part in a takeover.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Role {
    /// The node leads, and has named a standby.
    Leader,
    /// The node holds a standby's claim.
    Voter,
    /// `rank` standbys precede it, and `round_trip` is that to the first.
    Standby { rank: u32, round_trip: Duration },
}

/// What the other components know of the followed term.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Observation {
    /// Whether the leader has proposed the epoch's last block, so that it owes only commits.
    pub has_reached_boundary: bool,
    pub has_connected_standby: bool,
    /// Whether the leader has complained about a term that it cannot begin.
    pub has_declined_term: bool,
    /// Whether the term began without a timeout, or has outlasted the backlog of that timeout.
    pub is_term_settled: bool,
    /// Since when this node follows a standby whose branch has no certificate.
    pub uncertified_takeover_at: Option<Duration>,
    /// The undecided payloads that this node has stored.
    pub voted_bytes: usize,
    pub is_handover_disputed: bool,
    pub cannot_vote: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Policy<'a> {
    pub monitor: &'a LeaderMonitor,
    pub condition: &'a NetworkCondition,
    pub leader_link: LeaderLink,
}

impl Policy<'_> {
    /// Returns the factor of the deadlines that cause a complaint. No other leader would be faster in
    /// a congested network, and a view change adds to its load.
    fn get_complaint_factor(self) -> u32 {
        self.monitor.timeout_scale.factor.max(1 + u32::from(self.condition.is_congested()))
    }

    fn get_takeover_margin(self) -> Duration {
        self.condition.tuning.takeover_margin * self.monitor.timeout_scale.factor
    }

    /// Returns when the next proposal is due. A new leader may learn of its turn up to a round trip
    /// later than this node, and then builds a block of everything that is pending.
    fn get_proposal_deadline(self) -> Duration {
        let stage_timeout = self.condition.get_stage_timeout();
        let factor = self.monitor.timeout_scale.factor;
        self.monitor.last_message_at
            + match (self.monitor.expected_gap, self.leader_link) {
                (ExpectedGap::NewLeader, LeaderLink::Connected(round_trip)) => {
                    (round_trip + 2 * stage_timeout) * factor
                }
                (ExpectedGap::NewLeader, LeaderLink::Disconnected) => 2 * stage_timeout * factor,
                (ExpectedGap::ContinuingLeader, _) => stage_timeout * factor,
                (ExpectedGap::Announced(gap), _) => gap,
                (ExpectedGap::Resigned, _) => Duration::ZERO,
            }
    }

    /// A node that wakes late was stalled itself, and has yet to read its sockets.
    fn get_read_time(self) -> Duration {
        self.condition.own_delay * 3 / 2
    }

    /// Returns the time from which the takeover margins count, and the first standby's margin.
    fn get_takeover_origin(self) -> (Duration, Duration) {
        // Neither a resignation nor a closed connection is followed by a proposal.
        if self.monitor.expected_gap == ExpectedGap::Resigned
            || matches!(self.leader_link, LeaderLink::Disconnected)
        {
            return (self.monitor.last_message_at, Duration::ZERO);
        }
        (self.get_proposal_deadline(), self.get_takeover_margin())
    }

    /// Returns when `role` gives up on the leader's next proposal.
    pub fn get_takeover_time(self, role: Role) -> Duration {
        let (monitor, condition) = (self.monitor, self.condition);
        let ((due_at, first_margin), margin) =
            (self.get_takeover_origin(), self.get_takeover_margin());
        let read_time = self.get_read_time();
        match role {
            // A standby resends a block that the leader stopped sending, and its claim follows that.
            Role::Voter if monitor.held_until.is_some() => monitor.last_message_at,
            Role::Voter => due_at + first_margin / 2,
            Role::Leader => due_at + first_margin * 3 / 4,
            Role::Standby { rank: 0, .. } => due_at + first_margin + read_time,
            Role::Standby { rank, round_trip } => {
                let rank_delay = margin * 3 / 2 + round_trip + condition.get_load_allowance();
                due_at + margin + rank * rank_delay + read_time
            }
        }
    }

    /// Returns until when a leader that finds itself late at `now` waits for a claim. After a longer
    /// stall, that claim is already in its sockets.
    pub fn get_hold_end(self, now: Duration) -> Duration {
        let margin = self.get_takeover_margin();
        // The standby of a slow leader may be slow too.
        let is_resigned = self.monitor.expected_gap == ExpectedGap::Resigned;
        let allowance = self.condition.get_load_allowance() * is_resigned.into();
        (self.get_proposal_deadline() + 2 * margin + allowance)
            .max(now + self.get_read_time().max(margin / 2))
    }

    /// Postpones a block of the leader or the first standby that is due at `block_at`, if it could cross
    /// the claim of the second standby at `round_trip`. A late leader always waits that long, since the
    /// first standby's claim may be in the queue that has made it late.
    pub fn postpone_contested_block(
        self,
        role: Role,
        block_at: Duration,
        round_trip: Duration,
    ) -> Duration {
        let ((due_at, _), margin) = (self.get_takeover_origin(), self.get_takeover_margin());
        if block_at <= due_at + 2 * margin + round_trip && !matches!(role, Role::Leader) {
            return block_at;
        }
        let claim_delay = 3 * margin + 2 * round_trip + self.condition.get_load_allowance();
        // If the second standby has failed too, the block must precede the voters' complaints.
        let max_delay = 2 * margin + self.get_silence_timeout();
        block_at.max(due_at + claim_delay.min(max_delay))
    }

    /// Returns when the last block's payload counts as lost with its leader. One that has resigned runs.
    pub fn find_payload_deadline(self) -> Option<Duration> {
        matches!(self.monitor.expected_gap, ExpectedGap::Announced(_)).then(|| {
            self.get_proposal_deadline() + self.get_takeover_margin() + self.get_read_time()
        })
    }

    /// Returns how long voters wait for a silent leader beyond the time of its standbys.
    fn get_silence_timeout(self) -> Duration {
        (self.condition.commit_round_trip + self.condition.get_stage_timeout())
            * self.get_complaint_factor()
    }

    /// Returns until when a voter withholds its vote for the last proposal, if that may have
    /// crossed a standby's claim. The next proposal ends the wait too.
    pub fn find_vote_hold_end(self) -> Option<Duration> {
        let (lateness, margin) = (self.monitor.last_lateness, self.get_takeover_margin());
        // A claim follows a resignation, and may replace that block. Otherwise its vote covers both.
        if self.monitor.expected_gap == ExpectedGap::Resigned {
            return Some(self.get_hold_end(self.monitor.last_message_at));
        }
        let remaining_time = (2 * margin).checked_sub(lateness)?;
        // An overloaded voter may be the cause of the lateness, and would get a claim too late as well.
        (lateness > margin / 2 && self.condition.own_delay <= margin / 2)
            .then(|| self.monitor.last_message_at + remaining_time)
    }

    /// An overloaded node cannot tell silence from slowness, and would lead no better.
    pub fn can_take_over(self) -> bool {
        self.condition.get_wake_delay()
            <= self.condition.tuning.max_wake_delay * self.monitor.timeout_scale.factor
    }

    /// Returns the first fault that the leader has or will have without a further event, and from when.
    pub fn find_first_fault(self, observed: &Observation, now: Time) -> (Duration, LeaderFault) {
        let (monitor, condition) = (self.monitor, self.condition);
        let (factor, owes_blocks) = (self.get_complaint_factor(), !observed.has_reached_boundary);
        // Under overload, or soon after a view change, a silent leader is more likely busy, and only
        // its commits count.
        let is_timing_reliable = observed.is_term_settled
            && condition.get_wake_delay() <= condition.tuning.max_wake_delay;
        let is_absent = observed.has_declined_term
            || (matches!(self.leader_link, LeaderLink::Disconnected)
                && !observed.has_connected_standby);
        let standby_timeout =
            self.get_takeover_margin() * 5 / 2 * observed.has_connected_standby.into();
        let silent_at = self.get_proposal_deadline() + standby_timeout + self.get_silence_timeout();
        let split_timeout = 2 * condition.get_voting_round_trip() + condition.get_stage_timeout();
        let is_pace_slow =
            !monitor.awaits_leader() && monitor.total_lateness > 4 * get_pace_margin(condition);
        let overrun_at = monitor.get_term_end(condition) + get_grace_period(monitor, condition);

        // A node that was stalled has yet to read the blocks and the commits that it has missed.
        let resumed_at = monitor.resumed_at.map(|at| at + condition.get_base_timeout());
        let delay_if_resumed = |deadline| resumed_at.unwrap_or_default().max(deadline);
        let at_once = Duration::ZERO;
        let timed_faults = [
            (LeaderFault::Silent, (owes_blocks && is_timing_reliable).then_some(silent_at)),
            (
                LeaderFault::SplitVotes,
                observed.uncertified_takeover_at.map(|at| at + split_timeout * factor),
            ),
            (LeaderFault::SlowPace, (is_timing_reliable && is_pace_slow).then_some(at_once)),
            (LeaderFault::Overdue, monitor.is_overdue.then_some(at_once)),
            (LeaderFault::ChainTimeStalled, self.is_chain_time_stalled(now).then_some(at_once)),
            (LeaderFault::OutOfTurn, owes_blocks.then_some(overrun_at)),
        ];
        let certain_faults = [
            (LeaderFault::Silent, owes_blocks && is_absent),
            (LeaderFault::OutOfTurn, observed.is_handover_disputed),
            (LeaderFault::CannotVote, observed.cannot_vote),
        ];
        if let Some((fault, _)) = certain_faults.into_iter().find(|(_, is_present)| *is_present) {
            return (at_once, fault);
        }
        let no_commit = (self.get_commit_deadline(observed.voted_bytes), LeaderFault::NoCommit);
        let faults = timed_faults.into_iter().filter_map(|(fault, at)| Some((at?, fault)));
        let (deadline, fault) =
            faults.fold(no_commit, |first, other| if other.0 < first.0 { other } else { first });
        (delay_if_resumed(deadline), fault)
    }

    /// A voter cannot tell padding from load, so `voted_bytes` count up to one full block. Their time
    /// overlaps the allowance for a more distant quorum, since a leader could otherwise use both.
    fn get_commit_deadline(self, voted_bytes: usize) -> Duration {
        let (monitor, condition) = (self.monitor, self.condition);
        let payload_bytes = voted_bytes.min(MAX_PAYLOAD_BYTES) + condition.block_bytes;
        let transfer_time = compute_transfer_time(payload_bytes);
        let timeout = condition.get_commit_timeout()
            + transfer_time.saturating_sub(condition.get_distance_allowance());
        let next_block_at = monitor.get_next_block_time(condition);
        let waiting_since =
            next_block_at.min(monitor.get_oldest_inherited_time().unwrap_or(Duration::MAX));
        waiting_since + timeout * self.get_complaint_factor()
    }

    /// Whether chain time is behind by more than the clock drift, and advances at under half speed.
    fn is_chain_time_stalled(self, now: Time) -> bool {
        let monitor = self.monitor;
        let min_age = Duration::from_millis(MAX_CLOCK_DRIFT_MS / 2) * monitor.timeout_scale.factor;
        monitor.first_proposal.is_some_and(|(first_at, first_ms)| {
            let age = monitor.last_message_at.saturating_sub(first_at);
            age > min_age
                && Duration::from_millis(monitor.chain_time_ms - first_ms) < age / 2
                && monitor.chain_time_ms.saturating_add(MAX_CLOCK_DRIFT_MS) < now.wall_ms
        })
    }
}

/// Returns by how much a leader may exceed its term. It may have to find an absent candidate, commit
/// a command and a tail, find an absent candidate of the next epoch, and give notice.
pub(super) fn get_grace_period(monitor: &LeaderMonitor, condition: &NetworkCondition) -> Duration {
    let commit_timeout = condition.get_commit_timeout() * monitor.timeout_scale.factor;
    (4 * commit_timeout).max(5 * condition.tuning.handover_notice)
}

#[cfg(test)]
mod tests;
