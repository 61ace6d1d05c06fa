//! The wall time that actors read, filtered so that a short jump of the system clock has no effect.
//!
//! Block timestamps never decrease, so a jump on a quorum's clocks would move chain time for good.
//! The filter holds the offset of wall time from a monotonic clock. It follows small corrections
//! at once, and a jump only after [`JUMP_PERSISTENCE`], unless the jump approaches chain time.
//! A backward jump does not age while chain time and other validators' clocks contradict it.

use std::fmt;
use std::time::Duration;

/// How long the system clock must keep a jump before the filter adopts it.
pub const JUMP_PERSISTENCE: Duration = Duration::from_secs(10);
/// A larger change of the offset between two readings is a jump.
const MAX_CORRECTION_MS: u64 = 500;
/// Voters refuse a block that is further ahead of their clock.
const MAX_CHAIN_LEAD_MS: u64 = 2000;
/// A block that is older than this at its commit indicates a clock fault, not latency.
pub const MAX_BLOCK_AGE_MS: u64 = 10_000;
/// After a pause or an outage, the first commits are of old blocks. Only a lag that lasts this
/// long is a fault.
const LAG_PERSISTENCE: Duration = Duration::from_secs(10);
/// A longer interval between two readings is a pause, and counts as only this much.
const MAX_READING_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockFault {
    /// The system clock differs from the filtered time by `offset_ms`.
    Jump {
        offset_ms: i64,
    },
    ChainAhead {
        offset_ms: u64,
    },
    ChainBehind {
        offset_ms: u64,
    },
}

impl fmt::Display for ClockFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Jump { offset_ms } => write!(
                formatter,
                "the system clock jumped by {offset_ms:+} ms, which this node ignores for at \
                 least {JUMP_PERSISTENCE:?}"
            ),
            Self::ChainAhead { offset_ms } => {
                write!(formatter, "chain time is {offset_ms} ms ahead of this node's clock")
            }
            Self::ChainBehind { offset_ms } => {
                write!(formatter, "chain time is {offset_ms} ms behind this node's clock")
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Jump {
    offset_ms: i64,
    first_seen_at: Duration,
}

/// Every `monotonic` argument is a reading of one clock that never jumps.
#[derive(Clone, Debug)]
pub struct WallClock {
    offset_ms: i64,
    pending_jump: Option<Jump>,
    /// The offset of chain time at the newest live commit.
    chain_offset_ms: Option<i64>,
    head_timestamp_ms: u64,
    last_reading_at: Duration,
    /// How long every commit has been older than [`MAX_BLOCK_AGE_MS`] by the system clock.
    lag_duration: Duration,
    /// The age of the newest live commit by the system clock.
    lag_ms: u64,
    is_confirmed: bool,
}

fn compute_offset(monotonic: Duration, unix_ms: u64) -> i64 {
    (unix_ms.min(i64::MAX as u64) as i64).saturating_sub(monotonic.as_millis() as i64)
}

impl WallClock {
    /// The first reading of the system clock is trusted.
    pub fn new(monotonic: Duration, system_ms: u64) -> Self {
        let offset_ms = compute_offset(monotonic, system_ms);
        Self {
            offset_ms,
            pending_jump: None,
            chain_offset_ms: None,
            head_timestamp_ms: 0,
            last_reading_at: monotonic,
            lag_duration: Duration::ZERO,
            lag_ms: 0,
            is_confirmed: false,
        }
    }

    /// The wall time at which the monotonic clock read zero.
    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms
    }

    pub fn get_wall_ms(&self, monotonic: Duration) -> u64 {
        (monotonic.as_millis() as u64).saturating_add_signed(self.offset_ms)
    }

    /// Records the timestamp of the head block. `committed_at` is `None` unless the node is current,
    /// because the age of a block that catch-up fetched says nothing about the clocks.
    pub fn record_head(&mut self, timestamp_ms: u64, committed_at: Option<Duration>) {
        self.head_timestamp_ms = timestamp_ms;
        self.chain_offset_ms = committed_at.map(|at| compute_offset(at, timestamp_ms));
    }

    /// Records whether the system clocks of more than 1/3 of the stake have reached the filtered time.
    pub fn set_confirmed(&mut self, is_confirmed: bool) {
        self.is_confirmed = is_confirmed;
    }

    /// Records a reading of the system clock. Returns the size of the jump that it adopts, if any.
    pub fn record_reading(&mut self, monotonic: Duration, system_ms: u64) -> Option<i64> {
        let offset_ms = compute_offset(monotonic, system_ms);
        self.measure_lag(monotonic, offset_ms);
        let is_near = |other_ms: i64| other_ms.abs_diff(offset_ms) <= MAX_CORRECTION_MS;
        let previous_jump = self.pending_jump.take().filter(|jump| is_near(jump.offset_ms));
        if is_near(self.offset_ms) {
            self.offset_ms = offset_ms;
            return None;
        }
        let first_seen_at = previous_jump
            .filter(|_| !self.is_contradicted(offset_ms))
            .map_or(monotonic, |jump| jump.first_seen_at);
        if monotonic < first_seen_at + JUMP_PERSISTENCE && !self.is_toward_chain(offset_ms) {
            self.pending_jump = Some(Jump { offset_ms, first_seen_at });
            return None;
        }
        Some(offset_ms.saturating_sub(std::mem::replace(&mut self.offset_ms, offset_ms)))
    }

    fn measure_lag(&mut self, monotonic: Duration, system_offset_ms: i64) {
        let interval =
            monotonic.saturating_sub(std::mem::replace(&mut self.last_reading_at, monotonic));
        // A slow clock that the quorum needs makes this node stale at times, which must not hide it.
        let Some(chain_ms) = self.chain_offset_ms else { return };
        self.lag_ms = system_offset_ms.saturating_sub(chain_ms).max(0) as u64;
        self.lag_duration = match self.lag_ms > MAX_BLOCK_AGE_MS {
            true => self.lag_duration + interval.min(MAX_READING_INTERVAL),
            false => Duration::ZERO,
        };
    }

    /// Whether a jump to `offset_ms` goes back from a time that other clocks and the chain have reached.
    fn is_contradicted(&self, offset_ms: i64) -> bool {
        let has_reached =
            |chain_ms: i64| chain_ms.saturating_add_unsigned(MAX_BLOCK_AGE_MS) >= self.offset_ms;
        self.is_confirmed
            && offset_ms < self.offset_ms
            && self.chain_offset_ms.is_some_and(has_reached)
    }

    /// Whether a jump to `offset_ms` approaches chain time and passes it by at most 2 s.
    fn is_toward_chain(&self, offset_ms: i64) -> bool {
        let Some(chain_ms) = self.chain_offset_ms else { return false };
        let has_passed = (offset_ms > chain_ms) != (self.offset_ms > chain_ms);
        let distance_ms = offset_ms.abs_diff(chain_ms);
        distance_ms < self.offset_ms.abs_diff(chain_ms)
            && (!has_passed || distance_ms <= MAX_CHAIN_LEAD_MS)
    }

    /// How far the system clock is ahead of the filtered time.
    pub fn get_jump_ms(&self) -> i64 {
        self.pending_jump.map_or(0, |jump| jump.offset_ms.saturating_sub(self.offset_ms))
    }

    /// How far chain time is ahead of the filtered time. Only a current node can tell that chain
    /// time is behind.
    pub fn get_chain_lead_ms(&self, monotonic: Duration) -> i64 {
        let head_offset_ms = compute_offset(monotonic, self.head_timestamp_ms).max(self.offset_ms);
        self.chain_offset_ms.unwrap_or(head_offset_ms).saturating_sub(self.offset_ms)
    }

    pub fn find_fault(&self, monotonic: Duration) -> Option<ClockFault> {
        let lead_ms = self.get_chain_lead_ms(monotonic);
        let offset_ms = lead_ms.unsigned_abs();
        if self.pending_jump.is_some() {
            Some(ClockFault::Jump { offset_ms: self.get_jump_ms() })
        } else if lead_ms > 0 {
            (offset_ms > MAX_CHAIN_LEAD_MS).then_some(ClockFault::ChainAhead { offset_ms })
        } else {
            (self.lag_duration >= LAG_PERSISTENCE)
                .then_some(ClockFault::ChainBehind { offset_ms: self.lag_ms })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{ClockFault, Duration, WallClock};

    const START_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    /// A node that reads its system clock and commits a block every 100 ms.
    struct Node {
        clock: WallClock,
        elapsed: Duration,
    }

    impl Node {
        fn new(system_error_ms: i64) -> Self {
            let system_ms = START_MS.saturating_add_signed(system_error_ms);
            Self { clock: WallClock::new(Duration::ZERO, system_ms), elapsed: Duration::ZERO }
        }

        /// Runs with the given errors from true time. Returns the error of the filtered time.
        fn run_for(&mut self, duration_ms: u64, system_error_ms: i64, chain_error_ms: i64) -> i64 {
            let mut true_ms = 0;
            for _ in 0..duration_ms / 100 {
                self.elapsed += Duration::from_millis(100);
                true_ms = START_MS + self.elapsed.as_millis() as u64;
                let timestamp_ms = true_ms.saturating_add_signed(chain_error_ms) - 50;
                self.clock.record_head(timestamp_ms, Some(self.elapsed));
                self.clock
                    .record_reading(self.elapsed, true_ms.saturating_add_signed(system_error_ms));
            }
            self.clock.get_wall_ms(self.elapsed) as i64 - true_ms as i64
        }

        fn find_fault(&self) -> Option<ClockFault> {
            self.clock.find_fault(self.elapsed)
        }
    }

    #[test]
    fn short_jumps_are_named_and_ignored_however_often_they_repeat() {
        let mut node = Node::new(0);
        for offset_ms in [8 * HOUR_MS, -8 * HOUR_MS, 3000].repeat(5) {
            assert_eq!(node.run_for(9900, offset_ms, 0), 0);
            assert_eq!(node.find_fault(), Some(ClockFault::Jump { offset_ms }));
        }
        assert_eq!((node.run_for(100, 0, 0), node.find_fault()), (0, None));
    }

    #[test]
    fn old_blocks_after_a_pause_are_no_fault_but_a_lasting_lag_is() {
        let mut node = Node::new(0);
        for _ in 0..5 {
            node.run_for(100, 0, 0);
            node.elapsed += Duration::from_secs(60);
            // The node first commits the blocks that waited in its sockets.
            for lag_ms in [60_000, 40_000, 20_000] {
                node.run_for(100, 0, -lag_ms);
                assert_eq!(node.find_fault(), None);
            }
        }
        node.run_for(10_000, 0, -20_000);
        assert_eq!(node.find_fault(), Some(ClockFault::ChainBehind { offset_ms: 20_050 }));
    }

    #[test]
    fn a_lasting_lag_is_a_fault_although_the_node_is_current_only_at_times() {
        let mut node = Node::new(0);
        for _ in 0..4 {
            node.run_for(3000, 0, -HOUR_MS);
            node.clock.record_head(START_MS - HOUR_MS as u64, None);
            node.clock.record_reading(node.elapsed, node.clock.get_wall_ms(node.elapsed));
        }
        assert_eq!(node.find_fault(), Some(ClockFault::ChainBehind { offset_ms: 3_600_050 }));
        node.run_for(100, 0, 0);
        assert_eq!(node.find_fault(), None);
    }

    #[test]
    fn a_small_correction_applies_at_once() {
        let mut node = Node::new(0);
        assert_eq!((node.run_for(100, 400, 0), node.find_fault()), (400, None));
    }

    #[test]
    fn a_lasting_jump_is_adopted_and_its_reversal_applies_at_once() {
        let mut node = Node::new(0);
        assert_eq!(node.run_for(10_100, HOUR_MS, 0), HOUR_MS);
        assert_eq!(node.find_fault(), Some(ClockFault::ChainBehind { offset_ms: 3_600_050 }));
        assert_eq!((node.run_for(100, 0, 0), node.find_fault()), (0, None));
    }

    #[test]
    fn a_jump_far_past_chain_time_must_persist() {
        let mut node = Node::new(-8 * HOUR_MS);
        assert_eq!(node.run_for(3000, 7 * HOUR_MS, 0), -8 * HOUR_MS);
        assert_eq!(node.run_for(100, -HOUR_MS, 0), -HOUR_MS);
        assert_eq!(node.find_fault(), Some(ClockFault::ChainAhead { offset_ms: 3_599_950 }));
    }

    #[test]
    fn without_live_commits_only_a_head_in_the_future_is_a_fault() {
        let mut node = Node::new(0);
        node.clock.record_head(START_MS - 86_400_000, None);
        assert_eq!(node.find_fault(), None);
        assert_eq!(node.clock.record_reading(Duration::ZERO, START_MS - 60_000), None);
        node.clock.record_reading(Duration::ZERO, START_MS);
        node.clock.record_head(START_MS + 60_000, None);
        assert_eq!(node.find_fault(), Some(ClockFault::ChainAhead { offset_ms: 60_000 }));
    }

    #[test]
    fn a_confirmation_postpones_only_a_backward_jump_from_chain_time() {
        for (system_error_ms, chain_error_ms, expected_error_ms) in
            [(-HOUR_MS, 0, 0), (-HOUR_MS, -60_000, -HOUR_MS), (HOUR_MS, 0, HOUR_MS)]
        {
            let mut node = Node::new(0);
            node.clock.set_confirmed(true);
            assert_eq!(node.run_for(60_000, system_error_ms, chain_error_ms), expected_error_ms);
            assert!(node.find_fault().is_some());
            node.clock.set_confirmed(false);
            assert_eq!(node.run_for(10_000, system_error_ms, chain_error_ms), system_error_ms);
        }
    }
}
