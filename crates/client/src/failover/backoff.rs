//! The delay before a retry: a backoff with jitter, or a node's retry time.

use std::time::Duration;

use handoff_types::{Backoff, Randomness};

pub(super) const RETRY_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(50), Duration::from_secs(2));
/// A node's retry time is cut to this, so that one response cannot stop the client.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct RetryDelay {
    mean_delay: Duration,
}

impl RetryDelay {
    /// Returns a delay of at least `retry_after`, which is a node's retry time or zero.
    pub fn sample_delay(&mut self, retry_after: Duration, randomness: &mut Randomness) -> Duration {
        self.mean_delay = RETRY_BACKOFF.get_next_delay(self.mean_delay);
        let retry_after = retry_after.min(MAX_RETRY_AFTER);
        let max_jitter = self.mean_delay.max(retry_after / 4);
        let jitter_us = randomness.sample_index(max_jitter.as_micros() as usize);
        retry_after.max(self.mean_delay / 2) + Duration::from_micros(jitter_us as u64)
    }
}
