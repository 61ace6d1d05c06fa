//! The rate of inbound handshakes from one source that do not prove a listed identity.
//!
//! A handshake is charged before any cryptography, and refunded if it is a validator's or a seed's.
//! Sources share a fixed number of buckets by a keyed hash.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use handoff_types::{PeerSource, TokenBucket};
use parking_lot::Mutex;

const BUCKET_COUNT: usize = 4096;
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(100);
/// Above the number of validators that one machine runs, which may all dial at once.
const MAX_BURST_COUNT: u32 = 256;

pub(crate) struct Throttle {
    seed: RandomState,
    created_at: Instant,
    /// Their time counts from `created_at`.
    buckets: Mutex<Vec<TokenBucket>>,
}

impl Throttle {
    pub(crate) fn new() -> Self {
        let buckets = Mutex::new(vec![TokenBucket::default(); BUCKET_COUNT]);
        Self { seed: RandomState::new(), created_at: Instant::now(), buckets }
    }

    fn select_bucket(&self, source: PeerSource) -> usize {
        self.seed.hash_one(source) as usize % BUCKET_COUNT
    }

    /// Returns whether the handshake may start.
    pub(crate) fn charge_handshake(&self, source: PeerSource, now: Instant) -> bool {
        let now = now.saturating_duration_since(self.created_at);
        let bucket = &mut self.buckets.lock()[self.select_bucket(source)];
        bucket.try_charge_cost(HANDSHAKE_INTERVAL, HANDSHAKE_INTERVAL * MAX_BURST_COUNT, now)
    }

    pub(crate) fn refund_handshake(&self, source: PeerSource) {
        self.buckets.lock()[self.select_bucket(source)].refund_cost(HANDSHAKE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn a_source_gets_a_burst_then_a_rate_and_refunds_and_other_sources_are_unaffected() {
        let (throttle, start) = (Throttle::new(), Instant::now());
        let mut sources = (1..).map(|host| PeerSource::from(IpAddr::from([10, 0, 0, host])));
        let source = sources.next().unwrap();
        let count_allowed = |source, seconds| {
            let now = start + Duration::from_secs(seconds);
            (0..1000).filter(|_| throttle.charge_handshake(source, now)).count()
        };
        assert_eq!((count_allowed(source, 0), count_allowed(source, 1)), (256, 10));
        throttle.refund_handshake(source);
        assert_eq!(count_allowed(source, 1), 1);
        let other =
            sources.find(|other| throttle.select_bucket(*other) != throttle.select_bucket(source));
        assert_eq!((count_allowed(other.unwrap(), 1), count_allowed(source, 1000)), (256, 256));
    }
}
