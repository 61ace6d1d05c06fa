//! The node's two clocks. Reading them takes no lock.
//!
//! Wall time is the time since boot plus an offset that [`WallClock`] filters. The time since boot
//! includes a suspension of the machine, so the trusting period is right at once after one.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use handoff_engine::ReplicaStatus;
use handoff_types::{ClockFault, Time, WallClock};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::diagnosis::is_catching_up;

#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;
/// A reading that takes longer was interrupted, and would look like a change of the offset.
const MAX_READING_DURATION: Duration = Duration::from_millis(1);

/// Returns the milliseconds to add to a reading of the system clock.
pub type GetClockOffset = Box<dyn Fn() -> i64 + Send + Sync>;

pub(crate) struct Clock {
    pub(crate) started_at: Instant,
    get_injected_offset_ms: GetClockOffset,
    filter: Mutex<WallClock>,
    /// A copy of the filter's offset.
    offset_ms: AtomicI64,
    /// A copy of the filter's pending jump.
    jump_ms: AtomicI64,
}

pub(crate) struct ClockStatus {
    pub fault: Option<ClockFault>,
    pub jump_ms: i64,
    pub chain_lead_ms: i64,
}

fn get_uptime() -> Duration {
    clock_gettime(UPTIME_CLOCK).try_into().unwrap_or_default()
}

/// Returns the time since boot and the system clock, at the same instant.
fn read_clocks(injected_offset_ms: i64) -> (Duration, u64) {
    loop {
        let (uptime, unix_time) = (get_uptime(), SystemTime::UNIX_EPOCH.elapsed());
        if get_uptime() <= uptime + MAX_READING_DURATION {
            let unix_ms = unix_time.unwrap_or_default().as_millis() as u64;
            return (uptime, unix_ms.saturating_add_signed(injected_offset_ms));
        }
    }
}

impl Clock {
    pub(crate) fn new(get_injected_offset_ms: GetClockOffset) -> Self {
        let (uptime, system_ms) = read_clocks(get_injected_offset_ms());
        let filter = WallClock::new(uptime, system_ms);
        let offset_ms = AtomicI64::new(filter.get_offset_ms());
        Self {
            started_at: Instant::now(),
            get_injected_offset_ms,
            filter: Mutex::new(filter),
            offset_ms,
            jump_ms: AtomicI64::new(0),
        }
    }

    pub(crate) fn get_time(&self) -> Time {
        let offset_ms = self.offset_ms.load(Ordering::Relaxed);
        let wall_ms = (get_uptime().as_millis() as u64).saturating_add_signed(offset_ms);
        Time { monotonic: self.started_at.elapsed(), wall_ms }
    }

    pub(crate) fn get_jump_ms(&self) -> i64 {
        self.jump_ms.load(Ordering::Relaxed)
    }

    /// Gives the filter a reading of the system clock and the replica's head.
    pub(crate) fn update_filter(&self, replica: &ReplicaStatus) {
        let (uptime, system_ms) = read_clocks((self.get_injected_offset_ms)());
        let commit_time =
            replica.last_commit_at.filter(|_| replica.is_current && !is_catching_up(replica));
        let commit_age = commit_time.map(|at| self.started_at.elapsed().saturating_sub(at));
        let mut filter = self.filter.lock();
        filter.record_head(
            replica.head.timestamp_ms,
            commit_age.map(|age| uptime.saturating_sub(age)),
        );
        filter.set_confirmed(replica.is_clock_confirmed);
        let jump_ms = filter.record_reading(uptime, system_ms);
        self.offset_ms.store(filter.get_offset_ms(), Ordering::Relaxed);
        self.jump_ms.store(filter.get_jump_ms(), Ordering::Relaxed);
        drop(filter);
        if let Some(jump_ms) = jump_ms {
            tracing::warn!(jump_ms, "adopted a jump of the system clock");
        }
    }

    pub(crate) fn get_status(&self) -> ClockStatus {
        let (filter, uptime) = (self.filter.lock(), get_uptime());
        ClockStatus {
            fault: filter.find_fault(uptime),
            jump_ms: filter.get_jump_ms(),
            chain_lead_ms: filter.get_chain_lead_ms(uptime),
        }
    }
}
