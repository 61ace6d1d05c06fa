//! Network time: the time by which a validator proposes, votes and complains.
//!
//! Chain time never decreases, so a jump of a quorum's system clocks must not reach it, and a
//! validator with a wrong system clock must still vote. Network time is therefore the uptime plus
//! an offset that moves only where validators with more than half of the *total* stake demand it.
//!
//! | State | Network time | Majority's network times differ by more than [`TOLERANCE_MS`] |
//! | --- | --- | --- |
//! | Outside the set | The system clock | No report is known |
//! | Unsynchronized | The system clock | It steps to them |
//! | Synchronized | It slews toward the majority's system clocks, by 1% | It steps to them, but forward only as far as the system clock or chain time |
//!
//! A node that no majority synchronizes takes the time of synchronized validators with more than a
//! third of the stake. Otherwise restarted nodes would add up to a majority, one at a time.
//!
//! The trusting period never uses network time, or retired validators could extend it.
//! `docs/protocol/safety.md` has the bounds that these rules give.

mod bounds;
mod status;
#[cfg(test)]
mod tests;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use bounds::{Bounds, Interval};
pub use status::{ClockFault, ClockStatus};

/// Voters refuse a block whose timestamp is further ahead of their network time.
pub const MAX_CLOCK_DRIFT_MS: u64 = 2000;
/// A block that is older than this at its commit indicates a clock fault, not latency.
pub const MAX_BLOCK_AGE_MS: u64 = 10_000;
/// Two clocks agree if they differ by at most this much.
const TOLERANCE_MS: i64 = 500;
/// A synchronized clock slews by at most 1 ms in this time.
const SLEW_PERIOD: Duration = Duration::from_millis(100);
/// A longer interval between two updates is a pause, and counts as only this much.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Both local clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// A clock that never jumps, and that includes any suspension of the machine.
    pub uptime: Duration,
    pub system_ms: u64,
}

/// The Unix times that a validator states in a pong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReport {
    pub system_ms: u64,
    /// An unsynchronized validator repeats no other validator's time here. Otherwise a wrong time
    /// would outlive the system clocks that it came from.
    pub network_ms: u64,
    /// Whether a majority has confirmed `network_ms`.
    pub is_synchronized: bool,
}

/// A peer's clocks as offsets from this node's uptime.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    system: Interval,
    network: Interval,
    is_synchronized: bool,
}

impl ClockSample {
    /// The peer created `report` between the two uptimes, so no delay can make its clocks seem wrong.
    pub fn new(report: ClockReport, requested_at: Duration, received_at: Duration) -> Self {
        // Both nodes round their readings down to milliseconds.
        let build_interval = |unix_ms| Interval {
            min_ms: compute_offset(received_at, unix_ms).saturating_sub(1),
            max_ms: compute_offset(requested_at, unix_ms).saturating_add(1),
        };
        Self {
            system: build_interval(report.system_ms),
            network: build_interval(report.network_ms),
            is_synchronized: report.is_synchronized,
        }
    }
}

/// The clocks of a validator set that includes this node.
pub struct SetClocks {
    pub total_stake: u128,
    pub own_stake: u128,
    /// The stake and the newest sample of each other member that has reported.
    pub samples: Vec<(u128, ClockSample)>,
}

impl SetClocks {
    fn find_bounds(&self, own_ms: i64, select_clock: fn(&ClockSample) -> Interval) -> Bounds {
        let own_interval = Interval { min_ms: own_ms, max_ms: own_ms };
        let intervals = self.samples.iter().map(|(stake, sample)| (*stake, select_clock(sample)));
        let clocks = intervals.chain([(self.own_stake, own_interval)]).collect();
        Bounds::find(clocks, self.total_stake / 2)
    }

    /// More than a third of the stake includes an honest validator, whose time a majority confirmed.
    fn find_synchronized_bounds(&self) -> Bounds {
        let samples = self.samples.iter().filter(|(_, sample)| sample.is_synchronized);
        let clocks = samples.map(|(stake, sample)| (*stake, sample.network)).collect();
        Bounds::find(clocks, self.total_stake / 3)
    }
}

/// What a node knows of chain time.
#[derive(Clone, Copy, Debug)]
pub struct ChainTime {
    pub timestamp_ms: u64,
    /// The time since that block committed. It is `None` unless the node is current, because the age
    /// of a block that catch-up fetched says nothing about the clocks.
    pub commit_age: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// `floor_ms` is the offset of chain time when this node joined the set, if its system clock was
    /// too slow to vote then. The new set may have no majority that could correct it.
    Unsynchronized { floor_ms: Option<i64> },
    /// The slew until the uptime `slewed_until` has been applied.
    Synchronized { slewed_until: Duration },
}

const INITIAL_STATE: State = State::Unsynchronized { floor_ms: None };

/// Every `_ms` field is an offset: the Unix time at which the uptime was zero.
#[derive(Clone, Debug)]
pub struct NetworkClock {
    state: State,
    offset_ms: i64,
    monitor: status::ClockMonitor,
}

fn compute_offset(uptime: Duration, unix_ms: u64) -> i64 {
    i64::try_from(unix_ms).unwrap_or(i64::MAX).saturating_sub(uptime.as_millis() as i64)
}

fn has_reached_chain_time(offset_ms: i64, chain_ms: i64) -> bool {
    chain_ms.saturating_sub(offset_ms) <= MAX_CLOCK_DRIFT_MS as i64 + TOLERANCE_MS
}

impl ClockReading {
    /// Returns the Unix time of a clock that is `offset_ms` ahead of the uptime.
    pub fn add_offset(&self, offset_ms: i64) -> u64 {
        (self.uptime.as_millis() as u64).saturating_add_signed(offset_ms)
    }
}

impl Default for NetworkClock {
    /// The clock has no time before its first [`NetworkClock::update_time`].
    fn default() -> Self {
        Self { state: INITIAL_STATE, offset_ms: 0, monitor: Default::default() }
    }
}

impl NetworkClock {
    /// Network time is [`ClockReading::add_offset`] of this value.
    pub fn get_offset_ms(&self) -> i64 {
        self.offset_ms
    }

    pub fn create_report(&self, now: ClockReading) -> ClockReport {
        let network_ms = match self.state {
            State::Synchronized { .. } => now.add_offset(self.offset_ms),
            State::Unsynchronized { floor_ms } => {
                now.system_ms.max(floor_ms.map_or(0, |floor_ms| now.add_offset(floor_ms)))
            }
        };
        ClockReport {
            system_ms: now.system_ms,
            network_ms,
            is_synchronized: self.is_synchronized(),
        }
    }

    fn is_synchronized(&self) -> bool {
        matches!(self.state, State::Synchronized { .. })
    }

    /// `set` is `None` while this node is not a validator.
    pub fn update_time(
        &mut self,
        now: ClockReading,
        chain_time: ChainTime,
        set: Option<&SetClocks>,
    ) -> ClockStatus {
        let system_ms = compute_offset(now.uptime, now.system_ms);
        let chain_ms = compute_offset(now.uptime, chain_time.timestamp_ms);
        let mut majority_ms = None;
        if let Some(set) = set {
            let system_bounds = set.find_bounds(system_ms, |sample| sample.system);
            let own_ms = self.compute_own_offset(now.uptime, system_ms, system_bounds);
            let network_bounds = set.find_bounds(own_ms, |sample| sample.network);
            self.follow_majority(now.uptime, (own_ms, system_ms, chain_ms), network_bounds);
            if !self.is_synchronized() {
                self.follow_synchronized_peers(now.uptime, (system_ms, chain_ms), set);
            }
            majority_ms = Some(system_bounds.clamp(self.offset_ms));
        } else {
            let is_slow = chain_ms.saturating_sub(system_ms) > MAX_CLOCK_DRIFT_MS as i64;
            self.state = State::Unsynchronized { floor_ms: is_slow.then_some(chain_ms) };
            self.offset_ms = system_ms;
        }
        let is_synchronized = self.is_synchronized();
        self.monitor.build_status(now, (self.offset_ms, is_synchronized), majority_ms, chain_time)
    }

    /// Returns the offset that this node has unless the majority's network times contradict it.
    fn compute_own_offset(&mut self, uptime: Duration, system_ms: i64, targets: Bounds) -> i64 {
        match &mut self.state {
            State::Unsynchronized { floor_ms } => system_ms.max(floor_ms.unwrap_or(i64::MIN)),
            State::Synchronized { slewed_until } => {
                *slewed_until = uptime.saturating_sub(MAX_UPDATE_INTERVAL).max(*slewed_until);
                let period_count =
                    uptime.saturating_sub(*slewed_until).as_nanos() / SLEW_PERIOD.as_nanos();
                *slewed_until += SLEW_PERIOD * period_count as u32;
                let max_slew_ms = period_count as i64;
                let error_ms = targets.clamp(self.offset_ms).saturating_sub(self.offset_ms);
                self.offset_ms + error_ms.clamp(-max_slew_ms, max_slew_ms)
            }
        }
    }

    /// Takes the time of the synchronized peers as this node's own, for a majority to confirm or correct.
    fn follow_synchronized_peers(
        &mut self,
        uptime: Duration,
        (system_ms, chain_ms): (i64, i64),
        set: &SetClocks,
    ) {
        let own_ms = set.find_synchronized_bounds().clamp(self.offset_ms);
        if own_ms.saturating_sub(self.offset_ms).saturating_abs() > TOLERANCE_MS
            && has_reached_chain_time(own_ms, chain_ms)
        {
            let network_bounds = set.find_bounds(own_ms, |sample| sample.network);
            self.follow_majority(uptime, (own_ms, system_ms, chain_ms), network_bounds);
        }
    }

    fn follow_majority(
        &mut self,
        uptime: Duration,
        (own_ms, system_ms, chain_ms): (i64, i64, i64),
        bounds: Bounds,
    ) {
        let mut target_ms = bounds.clamp(own_ms);
        if self.is_synchronized() {
            // Chain time follows a quorum for good, so a mere majority cannot pull this node forward.
            target_ms = target_ms.min(own_ms.max(system_ms).max(chain_ms));
        }
        let step_ms = target_ms.saturating_sub(own_ms);
        self.offset_ms = if step_ms.saturating_abs() > TOLERANCE_MS { target_ms } else { own_ms };
        if step_ms < -TOLERANCE_MS {
            self.state = INITIAL_STATE;
        }
        // A time before chain time is probably that of machines that await their time service.
        if !self.is_synchronized()
            && has_reached_chain_time(self.offset_ms, chain_ms)
            && bounds.is_within(self.offset_ms, TOLERANCE_MS)
        {
            self.state = State::Synchronized { slewed_until: uptime };
        }
    }
}
