//! Exponential backoff with jitter.

use std::time::Duration;

use handoff_types::Randomness;

const MIN_BACKOFF: Duration = Duration::from_millis(50);
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// A node's retry time is cut to this, so that one response cannot stop the client.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Backoff {
    mean_delay: Duration,
}

impl Backoff {
    /// Returns a delay of at least `retry_after`, which is a node's retry time or zero.
    pub fn sample_delay(&mut self, retry_after: Duration, randomness: &mut Randomness) -> Duration {
        self.mean_delay = (self.mean_delay * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        let retry_after = retry_after.min(MAX_RETRY_AFTER);
        let max_jitter = self.mean_delay.max(retry_after / 4);
        let jitter_us = randomness.sample_index(max_jitter.as_micros() as usize);
        retry_after.max(self.mean_delay / 2) + Duration::from_micros(jitter_us as u64)
    }
}
