//! The delays between the attempts of anything that is retried.

use std::time::Duration;

/// A delay that doubles with each failure, up to a limit. The caller keeps the count, and adds any jitter.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first_delay: Duration,
    pub max_delay: Duration,
}

impl Backoff {
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { first_delay, max_delay }
    }

    /// Returns `first_delay`, doubled `failure_count` times.
    pub fn get_delay(self, failure_count: u32) -> Duration {
        self.first_delay.saturating_mul(2_u32.saturating_pow(failure_count)).min(self.max_delay)
    }

    /// Returns the delay that follows `delay`. `first_delay` follows zero.
    pub fn get_next_delay(self, delay: Duration) -> Duration {
        delay.saturating_mul(2).max(self.first_delay).min(self.max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_doubles_up_to_its_limit() {
        let backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(300));
        let mut delay = Duration::ZERO;
        for (failure_count, expected_ms) in [(0, 50), (1, 100), (2, 200), (3, 300), (u32::MAX, 300)]
        {
            delay = backoff.get_next_delay(delay);
            let expected = Duration::from_millis(expected_ms);
            assert_eq!([backoff.get_delay(failure_count), delay], [expected; 2]);
        }
        assert_eq!(backoff.get_next_delay(Duration::MAX), backoff.max_delay);
    }
}
