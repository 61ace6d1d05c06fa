//! The effect of jitter on the round trips that the transport measures.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use crate::NodeIndex;

/// The transport reports the lowest round trip of this period.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(20);

/// The pings are not simulated. Their delays are hashes, so reading a round trip changes no state.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTripJitter {
    pub seed: u64,
    /// The largest delay in each direction.
    pub max_jitter: Duration,
    /// The number of pings to each peer in [`SAMPLE_LIFETIME`].
    pub sample_count: u8,
}

impl RoundTripJitter {
    /// Returns the lowest jitter of the last `sample_count` pings, or zero if that count is zero.
    pub fn compute_increase(&self, from: NodeIndex, to: NodeIndex, now: Duration) -> Duration {
        if self.sample_count == 0 {
            return Duration::ZERO;
        }
        let sample_fraction = |ping_index: u64, purpose: u8| {
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            hasher.hash_one((self.seed, from, to, ping_index, purpose)) as f64 / u64::MAX as f64
        };
        let sample_ping = |index| sample_fraction(index, 0) + sample_fraction(index, 1);
        let (ping_interval, phase) =
            (SAMPLE_LIFETIME / self.sample_count.into(), sample_fraction(0, 2));
        let first_index = (now.div_duration_f64(ping_interval) + phase) as u64;
        let samples = (first_index..).take(self.sample_count.into()).map(sample_ping);
        self.max_jitter.mul_f64(samples.fold(f64::MAX, f64::min))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_samples_lower_the_mean_increase() {
        let max_jitter = Duration::from_millis(10);
        for (sample_count, expected_us) in [(0, 0..1), (1, 9700..10_300), (3, 6200..6800)] {
            let jitter = RoundTripJitter { seed: 1, max_jitter, sample_count };
            let increases = (1..=10_000).map(|to| jitter.compute_increase(0, to, Duration::ZERO));
            assert!(increases.clone().all(|increase| increase <= 2 * max_jitter));
            let mean_us = increases.sum::<Duration>().as_micros() / 10_000;
            assert!(expected_us.contains(&mean_us), "{sample_count} samples: {mean_us} us");
        }
    }
}
