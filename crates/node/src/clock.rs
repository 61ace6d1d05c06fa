//! The node's clocks. Reading them takes no lock.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use handoff_types::{ClockReading, Time};
use rustix::time::{ClockId, clock_gettime};

/// This clock includes a suspension of the machine, so network time is right at once after one.
#[cfg(target_os = "linux")]
const UPTIME_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const UPTIME_CLOCK: ClockId = ClockId::Monotonic;
/// A reading that takes longer was interrupted, and would look like a jump of the system clock.
const MAX_READING_DURATION: Duration = Duration::from_millis(1);

/// Returns the milliseconds to add to a reading of the system clock.
pub type GetClockOffset = Box<dyn Fn() -> i64 + Send + Sync>;

pub(crate) struct Clock {
    pub(crate) started_at: Instant,
    get_injected_offset_ms: GetClockOffset,
    /// A copy of the replica's [`handoff_types::ClockStatus::offset_ms`].
    network_offset_ms: AtomicI64,
}

fn get_uptime() -> Duration {
    clock_gettime(UPTIME_CLOCK).try_into().unwrap_or_default()
}

fn get_system_ms(injected_offset_ms: i64) -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (unix_time.as_millis() as u64).saturating_add_signed(injected_offset_ms)
}

impl Clock {
    pub(crate) fn new(get_injected_offset_ms: GetClockOffset) -> Self {
        let network_offset_ms = AtomicI64::default();
        Self { started_at: Instant::now(), get_injected_offset_ms, network_offset_ms }
    }

    pub(crate) fn read_clocks(&self) -> ClockReading {
        let injected_offset_ms = (self.get_injected_offset_ms)();
        loop {
            let (uptime, system_ms) = (get_uptime(), get_system_ms(injected_offset_ms));
            if get_uptime() <= uptime + MAX_READING_DURATION {
                return ClockReading { uptime, system_ms };
            }
        }
    }

    pub(crate) fn get_local_time(&self) -> Time {
        let wall_ms = get_system_ms((self.get_injected_offset_ms)());
        Time { monotonic: self.started_at.elapsed(), wall_ms }
    }

    /// The result's `wall_ms` is meaningless before the first [`Clock::set_network_offset`].
    pub(crate) fn get_network_time(&self) -> Time {
        let offset_ms = self.network_offset_ms.load(Ordering::Relaxed);
        let wall_ms = (get_uptime().as_millis() as u64).saturating_add_signed(offset_ms);
        Time { monotonic: self.started_at.elapsed(), wall_ms }
    }

    pub(crate) fn set_network_offset(&self, offset_ms: i64) {
        self.network_offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}
