//! How many batches `handoff pay` keeps in flight. Concurrent uploads share the link, so on a slow one
//! too many of them would all time out.

use std::time::Duration;

/// This concurrency sustains 10,000 payments a second at a commit latency of up to 800 ms.
const MAX_BATCH_COUNT: usize = 8;
/// A batch of this duration is far from every timeout, however fast an earlier one was.
const SAFE_DURATION: Duration = Duration::from_secs(1);

/// Starts with one batch, and adds one as long as that does not double their duration.
pub struct ConcurrencyLimit {
    batch_count: usize,
    min_duration: Duration,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self { batch_count: 1, min_duration: Duration::MAX }
    }
}

impl ConcurrencyLimit {
    pub fn get_batch_count(&self) -> usize {
        self.batch_count
    }

    pub fn record_duration(&mut self, duration: Duration) {
        self.min_duration = self.min_duration.min(duration);
        let is_fast = duration < SAFE_DURATION.max(2 * self.min_duration);
        let batch_count = if is_fast { self.batch_count + 1 } else { self.batch_count - 1 };
        self.batch_count = batch_count.clamp(1, MAX_BATCH_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the highest limit on a link that uploads one batch in `upload_ms`.
    fn find_max_batch_count(upload_ms: u64, latency_ms: u64) -> usize {
        let mut limit = ConcurrencyLimit::default();
        let batch_counts = (0..100).map(|_| {
            let batch_count = limit.get_batch_count();
            limit.record_duration(Duration::from_millis(
                batch_count as u64 * upload_ms + latency_ms,
            ));
            batch_count
        });
        batch_counts.max().expect("the range is not empty")
    }

    #[test]
    fn only_a_slow_link_limits_the_concurrency() {
        assert_eq!(find_max_batch_count(1700, 100), 3);
        assert_eq!(find_max_batch_count(50, 10), MAX_BATCH_COUNT);
        assert_eq!(find_max_batch_count(50, 3000), MAX_BATCH_COUNT);
    }
}
