//! The random part of the delay of the action `regions`.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use handoff_types::PublicKey;
use parking_lot::Mutex;

/// The transport reports the lowest round trip of the last 20 s, in which a node with 150 peers pings
/// each about three times.
const ROUND_TRIP_SAMPLE_COUNT: u64 = 3;
const PING_INTERVAL_SECONDS: u64 = 7;

/// The actors of a process share it, as they share their connections.
#[derive(Default)]
pub(super) struct Jitter {
    hasher: RandomState,
    /// The due time of the last message to each peer.
    last_due_times: Mutex<BTreeMap<PublicKey, Duration>>,
}

impl Jitter {
    /// Adds up to `max_jitter` to `due_time`. The result never precedes an earlier one for `peer`.
    pub fn sample_due_time(
        &self,
        peer: PublicKey,
        due_time: Duration,
        max_jitter: Duration,
    ) -> Duration {
        let mut last_due_times = self.last_due_times.lock();
        let last_due_time = last_due_times.entry(peer).or_default();
        *last_due_time = (due_time + max_jitter.mul_f64(rand::random())).max(*last_due_time);
        *last_due_time
    }

    /// Returns what `max_jitter` in each direction would add to the transport's round trip to `peer`.
    /// The transport's pings bypass the actors, so they are not delayed themselves.
    pub fn compute_round_trip_increase(
        &self,
        peer: &PublicKey,
        max_jitter: Duration,
        now: Duration,
    ) -> Duration {
        let sample_ping = |ping_index: u64| {
            let hashes =
                [0, 1].map(|direction| self.hasher.hash_one((peer.0, ping_index, direction)));
            hashes.map(|hash| max_jitter.mul_f64(hash as f64 / u64::MAX as f64)).iter().sum()
        };
        let first_index = now.as_secs() / PING_INTERVAL_SECONDS;
        let indices = first_index..first_index + ROUND_TRIP_SAMPLE_COUNT;
        indices.map(sample_ping).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_JITTER: Duration = Duration::from_millis(10);

    #[test]
    fn due_times_are_ordered_for_each_peer_and_within_the_max_jitter() {
        let jitter = Jitter::default();
        let times = Vec::from_iter((0..1000).map(Duration::from_millis));
        // The second peer's times restart at zero, so the first peer's messages must not delay them.
        for peer in [PublicKey([1; 32]), PublicKey([2; 32])] {
            let sample_due_time = |time: &Duration| jitter.sample_due_time(peer, *time, MAX_JITTER);
            let due_times = Vec::from_iter(times.iter().map(sample_due_time));
            assert!(due_times.is_sorted());
            let delays = due_times.iter().zip(&times).map(|(due_time, time)| *due_time - *time);
            assert!(delays.clone().all(|delay| delay <= MAX_JITTER));
            assert!(delays.clone().any(|delay| delay > MAX_JITTER * 3 / 4));
            assert!(delays.clone().any(|delay| delay < MAX_JITTER * 3 / 4));
        }
    }

    #[test]
    fn the_round_trip_increase_is_the_lowest_of_several_pings() {
        let (jitter, peer) = (Jitter::default(), PublicKey([1; 32]));
        let compute_increase = |max_jitter, seconds| {
            jitter.compute_round_trip_increase(&peer, max_jitter, Duration::from_secs(seconds))
        };
        assert_eq!(compute_increase(Duration::ZERO, 0), Duration::ZERO);
        assert_eq!(compute_increase(MAX_JITTER, 0), compute_increase(MAX_JITTER, 1));
        let increases = (0..10_000).map(|index| compute_increase(MAX_JITTER, 60 * index));
        assert!(increases.clone().all(|increase| increase <= 2 * MAX_JITTER));
        let mean = increases.sum::<Duration>() / 10_000;
        assert!((MAX_JITTER * 6 / 10..MAX_JITTER * 7 / 10).contains(&mean), "{mean:?}");
    }
}
