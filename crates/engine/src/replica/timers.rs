//! When the replica's periodic work is due.

use std::time::Duration;

/// How often the replica checks its coarse timers: resends, probes and subscriptions.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a tick also measures the network, audits votes and sends announcements.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tick {
    Plain,
    WithMeasurement,
}

#[derive(Default)]
pub(super) struct Timers {
    next_tick_at: Option<Duration>,
    next_measurement_at: Duration,
}

impl Timers {
    /// Returns `None` before the first tick.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.next_tick_at
    }

    /// Returns the tick that is due, and schedules the next one.
    pub fn start_tick(&mut self, now: Duration) -> Option<Tick> {
        if self.next_tick_at.is_some_and(|due_at| now < due_at) {
            return None;
        }
        self.next_tick_at = Some(now + TICK_INTERVAL);
        if now < self.next_measurement_at {
            return Some(Tick::Plain);
        }
        self.next_measurement_at = now + MEASUREMENT_INTERVAL;
        Some(Tick::WithMeasurement)
    }
}
