//! Getting commits from other validators while a leader withholds its proposals from this one.
//!
//! The answer to a probe may commit a block that this node has not received. Its sender then proves
//! that it is ahead of every other source, so this node subscribes to it once, and keeps probing.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_consensus::Certificates;
use handoff_types::{Certificate, PublicKey};

use super::Replica;
use super::observers::SUBSCRIPTION_DURATION;
use crate::penalties::Sender;

/// The shortest time between two subscriptions, which limits them to five at once.
const SUBSCRIPTION_INTERVAL: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Feeds {
    /// The validators to which this node has subscribed, oldest first, each with the time.
    subscriptions: VecDeque<(PublicKey, Duration)>,
    /// The lowest difference between the monotonic time and the chain time since `lag_detected_at`.
    min_lag_ms: Option<i128>,
    lag_detected_at: Option<Duration>,
}

impl Feeds {
    pub fn is_source(&self, identity: &PublicKey) -> bool {
        self.subscriptions.iter().any(|(source, _)| source == identity)
    }

    /// Returns `false` if the previous subscription is too recent for another.
    pub fn try_add_subscription(&mut self, source: PublicKey, now: Duration) -> bool {
        let is_due =
            self.subscriptions.back().is_none_or(|(_, at)| now >= *at + SUBSCRIPTION_INTERVAL);
        self.subscriptions.extend(is_due.then_some((source, now)));
        is_due
    }

    /// Returns whether to probe although blocks commit: they come from a subscription, or chain time
    /// has fallen behind by another `max_lag`, as it does if a leader sends them ever later.
    pub fn poll_probe(&mut self, chain_time_ms: u64, max_lag: Duration, now: Duration) -> bool {
        // A source's last pages, and the next source's answer, follow the end of its subscription.
        self.subscriptions.retain(|(_, at)| now < *at + 2 * SUBSCRIPTION_DURATION);
        let lag_ms = now.as_millis() as i128 - i128::from(chain_time_ms);
        let min_lag_ms = self.min_lag_ms.get_or_insert(lag_ms);
        *min_lag_ms = lag_ms.min(*min_lag_ms);
        if lag_ms - *min_lag_ms >= max_lag.as_millis() as i128 {
            (*min_lag_ms, self.lag_detected_at) = (lag_ms, Some(now));
        }
        !self.subscriptions.is_empty() || self.lag_detected_at.is_some_and(|at| now < at + max_lag)
    }
}

impl Replica {
    /// Whether this node is a current validator of a chain with small blocks. Under load, a node
    /// may lag for lack of bandwidth, and further copies of the blocks would delay it more.
    pub(super) fn can_use_feeds(&self, now: Duration) -> bool {
        self.progress.is_current
            && self.epochs.current.consensus.get_own_index().is_some()
            && self.observers.get_upstream().is_none()
            && !self.is_loaded()
            && !self.block_sizer.is_loaded(now)
    }

    /// Whether `sender` is a validator whose unverified `certificates` commit a block that this node lacks.
    pub(super) fn is_feed_candidate(&self, sender: &Sender, certificates: &Certificates) -> bool {
        let core = &self.epochs.current.consensus.core;
        let known_round = core.get_certificates().commit.as_ref().map(Certificate::get_round);
        sender.is_validator()
            && certificates.commit.as_ref().map(Certificate::get_target).is_some_and(|target| {
                certificates.get_epoch() == core.get_epoch()
                    && Some(target.round) > known_round
                    && core.get_block(&target.block_hash).is_none()
            })
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Feeds, PublicKey};

    const MAX_LAG: Duration = Duration::from_millis(250);

    /// Counts the probes in 100 ticks of 100 ms, in each of which chain time advances by `step_ms`.
    fn count_probes(feeds: &mut Feeds, step_ms: u64) -> usize {
        let is_due = |tick: &u64| {
            feeds.poll_probe(tick * step_ms, MAX_LAG, Duration::from_millis(tick * 100))
        };
        (0..100).filter(is_due).count()
    }

    #[test]
    fn a_node_without_a_subscription_probes_only_while_chain_time_falls_behind() {
        assert_eq!(count_probes(&mut Feeds::default(), 100), 0);
        assert_eq!(count_probes(&mut Feeds::default(), 50), 19 * 3);
    }

    #[test]
    fn subscriptions_are_rate_limited_and_expire() {
        let (mut feeds, sources) = (Feeds::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        assert!(feeds.try_add_subscription(sources[0], Duration::ZERO));
        assert!(!feeds.try_add_subscription(sources[1], Duration::from_millis(299)));
        assert_eq!(sources.map(|source| feeds.is_source(&source)), [true, false]);
        assert_eq!(count_probes(&mut feeds, 100), 30);
        assert!(!feeds.is_source(&sources[0]));
    }
}
