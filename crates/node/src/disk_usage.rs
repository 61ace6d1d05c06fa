//! The free space of the data directory's file system, and when it will run out.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use handoff_api::DiskUsage;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 3600;
/// Snapshots and journal segments come and go, so a shorter window shows no trend.
const MIN_TREND_WINDOW: Duration = Duration::from_secs(600);
const WARNING_AVAILABLE_PERCENT: u64 = 10;
const WARNING_FULL_IN: Duration = Duration::from_secs(7 * 24 * 3600);

pub(crate) struct DiskMonitor {
    directory: PathBuf,
    /// Monotonic times and available bytes, oldest first.
    samples: VecDeque<(Duration, u64)>,
    usage: Option<DiskUsage>,
}

impl DiskMonitor {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, samples: VecDeque::new(), usage: None }
    }

    /// Returns `None` if the file system does not report its size.
    pub(crate) fn measure_usage(&mut self, now: Duration) -> Option<DiskUsage> {
        if self.samples.back().is_none_or(|(sampled_at, _)| now >= *sampled_at + SAMPLE_INTERVAL) {
            let statistics = rustix::fs::statvfs(&self.directory).ok();
            self.usage =
                statistics.filter(|statistics| statistics.f_blocks > 0).map(|statistics| {
                    let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
                    DiskUsage {
                        available_bytes,
                        total_bytes: statistics.f_blocks.saturating_mul(statistics.f_frsize),
                        full_in_ms: self.record_sample(now, available_bytes),
                    }
                });
        }
        self.usage
    }

    /// Returns the milliseconds until no space is left.
    fn record_sample(&mut self, now: Duration, available_bytes: u64) -> Option<u64> {
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((now, available_bytes));
        let (first_sampled_at, first_available_bytes) = self.samples[0];
        let window = Some(now - first_sampled_at).filter(|window| *window >= MIN_TREND_WINDOW)?;
        let used_bytes = first_available_bytes.checked_sub(available_bytes)?;
        let full_in_ms = u128::from(available_bytes) * window.as_millis();
        full_in_ms.checked_div(used_bytes.into())?.try_into().ok()
    }
}

pub(crate) fn is_disk_filling(usage: &DiskUsage) -> bool {
    usage.available_bytes < usage.total_bytes / 100 * WARNING_AVAILABLE_PERCENT
        || usage.full_in_ms.is_some_and(|ms| Duration::from_millis(ms) < WARNING_FULL_IN)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use handoff_api::DiskUsage;

    use super::{DiskMonitor, MAX_SAMPLE_COUNT, is_disk_filling};

    #[test]
    fn the_forecast_follows_the_growth_of_the_last_hour() {
        let mut monitor = DiskMonitor::new(".".into());
        let mut record_sample = |seconds, available_bytes| {
            monitor.record_sample(Duration::from_secs(seconds), available_bytes)
        };
        assert!((0..600).all(|second| record_sample(second, 10_000 - second).is_none()));
        assert_eq!(record_sample(600, 9400), Some(9_400_000));
        assert_eq!((601..4300).map(|second| record_sample(second, 9400)).last(), Some(None));
        assert_eq!(record_sample(4300, 20_000), None);
        assert_eq!(monitor.samples.len(), MAX_SAMPLE_COUNT);
    }

    #[test]
    fn a_warning_precedes_a_full_disk_by_a_tenth_of_its_size_or_by_a_week() {
        let day_ms = 86_400_000;
        for (available_bytes, full_in_ms, expected) in [
            (100, None, false),
            (99, None, true),
            (900, Some(7 * day_ms), false),
            (900, Some(6 * day_ms), true),
        ] {
            let usage = DiskUsage { available_bytes, total_bytes: 1000, full_in_ms };
            assert_eq!(is_disk_filling(&usage), expected, "{usage:?}");
        }
    }
}
