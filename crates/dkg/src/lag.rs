//! Measures how long this node's own steps take, so that a shortage of CPU time expires no timer.
//!
//! The *lag* is the time from a participant's deadline to its next call. It includes the
//! cryptography of the previous call and the wait for a core. All validators do similar work at the
//! same time, so a node that lags expects late responses. A fixed limit keeps every timer finite.

use std::time::Duration;

const MAX_LAG: Duration = Duration::from_secs(2);
/// The estimate falls by one second in this many seconds.
const DECAY_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct LagEstimator {
    peak: Duration,
    peak_at: Duration,
}

impl LagEstimator {
    pub fn record_lag(&mut self, lag: Duration, now: Duration) {
        if lag > self.get_lag(now) {
            *self = Self { peak: lag.min(MAX_LAG), peak_at: now };
        }
    }

    pub fn get_lag(&self, now: Duration) -> Duration {
        self.peak.saturating_sub(now.saturating_sub(self.peak_at) / DECAY_DIVISOR)
    }
}
