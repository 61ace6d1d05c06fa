//! How far the other clocks are from network time, and which of them is at fault.

use std::time::Duration;

use super::{
    ChainTime, ClockReading, MAX_BLOCK_AGE_MS, MAX_CLOCK_DRIFT_MS, MAX_UPDATE_INTERVAL,
    TOLERANCE_MS, compute_offset,
};

/// After a pause or an outage, the first commits are of old blocks. Only a lag that lasts this
/// long is a fault.
const LAG_PERSISTENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClockFault {
    #[error(
        "the system clocks of more than half of the stake differ from network time by \
         {offset_ms:+} ms, and network time follows them by 36 s an hour"
    )]
    MajorityClocks { offset_ms: i64 },
    #[error("this machine's system clock differs from network time by {offset_ms:+} ms")]
    SystemClock { offset_ms: i64 },
    #[error("chain time is {offset_ms} ms ahead of this node's clock")]
    ChainAhead { offset_ms: u64 },
    #[error("chain time is {offset_ms} ms behind this node's clock")]
    ChainBehind { offset_ms: u64 },
}

/// Each `_lead_ms` field is a time minus this node's network time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockStatus {
    /// Network time is [`ClockReading::add_offset`] of this value.
    pub offset_ms: i64,
    pub is_synchronized: bool,
    pub system_lead_ms: i64,
    /// The distance that network time has yet to slew.
    pub majority_lead_ms: i64,
    /// Only a current node can tell that chain time is behind.
    pub chain_lead_ms: i64,
    pub fault: Option<ClockFault>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct ClockMonitor {
    updated_at: Duration,
    /// The age of the newest live block at its commit.
    lag_ms: u64,
    /// How long `lag_ms` has exceeded [`MAX_BLOCK_AGE_MS`].
    lag_duration: Duration,
}

impl ClockMonitor {
    /// `majority_ms` is the offset toward which network time slews.
    pub fn build_status(
        &mut self,
        now: ClockReading,
        (offset_ms, is_synchronized): (i64, bool),
        majority_ms: Option<i64>,
        ChainTime { timestamp_ms, commit_age }: ChainTime,
    ) -> ClockStatus {
        let compute_lead =
            |uptime, unix_ms| compute_offset(uptime, unix_ms).saturating_sub(offset_ms);
        let live_lead_ms =
            commit_age.map(|age| compute_lead(now.uptime.saturating_sub(age), timestamp_ms));
        self.measure_lag(now.uptime, live_lead_ms);
        let system_lead_ms = compute_lead(now.uptime, now.system_ms);
        let majority_lead_ms = majority_ms.unwrap_or(offset_ms).saturating_sub(offset_ms);
        let chain_lead_ms = live_lead_ms.unwrap_or(compute_lead(now.uptime, timestamp_ms).max(0));
        let fault = if chain_lead_ms > MAX_CLOCK_DRIFT_MS as i64 {
            Some(ClockFault::ChainAhead { offset_ms: chain_lead_ms.unsigned_abs() })
        } else if majority_lead_ms.saturating_abs() > TOLERANCE_MS {
            Some(ClockFault::MajorityClocks { offset_ms: majority_lead_ms })
        } else if system_lead_ms.saturating_abs() > TOLERANCE_MS {
            Some(ClockFault::SystemClock { offset_ms: system_lead_ms })
        } else {
            (self.lag_duration >= LAG_PERSISTENCE)
                .then_some(ClockFault::ChainBehind { offset_ms: self.lag_ms })
        };
        ClockStatus {
            offset_ms,
            is_synchronized,
            system_lead_ms,
            majority_lead_ms,
            chain_lead_ms,
            fault,
        }
    }

    fn measure_lag(&mut self, uptime: Duration, live_lead_ms: Option<i64>) {
        let interval = uptime.saturating_sub(std::mem::replace(&mut self.updated_at, uptime));
        // A slow clock that the quorum needs makes this node stale at times, which must not hide it.
        let Some(lead_ms) = live_lead_ms else { return };
        self.lag_ms = lead_ms.min(0).unsigned_abs();
        self.lag_duration = match self.lag_ms > MAX_BLOCK_AGE_MS {
            true => self.lag_duration + interval.min(MAX_UPDATE_INTERVAL),
            false => Duration::ZERO,
        };
    }
}
