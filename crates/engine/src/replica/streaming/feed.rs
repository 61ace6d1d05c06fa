//! Getting commits from another validator while a leader withholds its proposals from this one.
//!
//! The response to a probe may commit a block that this node has not received. Its sender then proves
//! that it is ahead of every other source, so this node subscribes to it, and keeps probing. The
//! proposals may also be late because this node's link is full, so it has one subscription at a time.

use std::time::Duration;

use handoff_consensus::{Certificates, Consensus};
use handoff_types::{Certificate, PublicKey};

use super::{FormerSources, LagMeter, RENEWAL_INTERVAL, SUBSCRIPTION_DURATION};
use crate::{Host, Message};

/// A source keeps its subscription for this long without a new block.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(300);

struct Source {
    identity: PublicKey,
    selected_at: Duration,
    renewed_at: Duration,
    /// When it last sent a block that no proposal had brought, or else `selected_at`.
    last_block_at: Duration,
}

#[derive(Default)]
pub(crate) struct Feed {
    source: Option<Source>,
    former_sources: FormerSources,
    /// The lag since `lag_detected_at`.
    lag: LagMeter,
    lag_detected_at: Option<Duration>,
}

impl Feed {
    /// Returns whether `sender` is the present or a recent source.
    pub(super) fn record_page(
        &mut self,
        sender: &PublicKey,
        has_new_block: impl FnOnce() -> bool,
        now: Duration,
    ) -> bool {
        let Some(source) = self.source.as_mut().filter(|source| source.identity == *sender) else {
            return self.former_sources.has_identity(sender);
        };
        if has_new_block() {
            source.last_block_at = now;
        }
        true
    }

    /// Whether there is no source, or it has stopped, or chain time has fallen behind despite it.
    fn needs_source(&self, now: Duration) -> bool {
        self.source.as_ref().is_none_or(|source| {
            now >= source.last_block_at + SOURCE_TIMEOUT
                || self.lag_detected_at >= Some(source.selected_at + SOURCE_TIMEOUT)
        })
    }

    pub(super) fn has_source(&self) -> bool {
        self.source.is_some()
    }

    /// Whether a source sends new blocks at the chain's pace.
    pub fn is_delivering(&self, now: Duration) -> bool {
        let source = self.source.as_ref();
        source.is_some_and(|source| source.last_block_at > source.selected_at)
            && !self.needs_source(now)
    }

    /// Returns the source that `identity` replaces.
    fn replace_source(&mut self, identity: PublicKey, now: Duration) -> Option<PublicKey> {
        let source = Source { identity, selected_at: now, renewed_at: now, last_block_at: now };
        let previous = self.source.replace(source)?.identity;
        self.former_sources.add_source(previous, now);
        (previous != identity).then_some(previous)
    }

    /// Subscribes to `identity`, which has proven to be ahead, unless the present source works.
    pub fn offer_source(&mut self, identity: PublicKey, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        if self.needs_source(now) {
            Message::Unsubscribe.send(self.replace_source(identity, now).as_slice(), host);
            Message::Subscribe.send(&[identity], host);
        }
    }

    /// Renews the subscription while its blocks arrive before their proposals.
    pub(super) fn renew_subscription(&mut self, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        if let Some(source) = &mut self.source
            && now >= source.renewed_at + RENEWAL_INTERVAL
            && source.last_block_at > source.renewed_at
        {
            source.renewed_at = now;
            Message::Subscribe.send(&[source.identity], host);
        }
    }

    /// Returns whether to probe although blocks commit: they come from a subscription, or chain time
    /// has fallen behind by another `max_lag`, as it does if a leader sends them ever later.
    pub fn poll_probe(&mut self, chain_time_ms: u64, max_lag: Duration, now: Duration) -> bool {
        // A source's last pages, and the next source's response, follow the end of its subscription.
        self.source.take_if(|source| now >= source.renewed_at + 2 * SUBSCRIPTION_DURATION);
        self.former_sources.remove_expired(2 * SUBSCRIPTION_DURATION, now);
        if self.lag.measure_growth(chain_time_ms, now) >= max_lag {
            (self.lag, self.lag_detected_at) = (LagMeter::default(), Some(now));
            self.lag.measure_growth(chain_time_ms, now);
        }
        self.source.is_some() || self.lag_detected_at.is_some_and(|at| now < at + max_lag)
    }
}

/// Whether the unverified `certificates` commit a block that `consensus` lacks.
pub(crate) fn is_feed_candidate(consensus: &Consensus, certificates: &Certificates) -> bool {
    let core = consensus.get_core();
    let known_round = core.get_certificates().commit.as_ref().map(Certificate::get_round);
    certificates.commit.as_ref().map(Certificate::get_target).is_some_and(|target| {
        certificates.get_epoch() == core.get_epoch()
            && Some(target.round) > known_round
            && core.get_block(&target.block_hash).is_none()
    })
}

#[cfg(test)]
mod tests {
    use super::{Duration, Feed, PublicKey};

    const MAX_LAG: Duration = Duration::from_millis(250);

    /// Counts the probes in 100 ticks of 100 ms, in each of which chain time advances by `step_ms`.
    fn count_probes(feed: &mut Feed, step_ms: u64) -> usize {
        let is_due = |tick: &u64| {
            feed.poll_probe(tick * step_ms, MAX_LAG, Duration::from_millis(tick * 100))
        };
        (0..100).filter(is_due).count()
    }

    #[test]
    fn a_node_without_a_subscription_probes_only_while_chain_time_falls_behind() {
        assert_eq!(count_probes(&mut Feed::default(), 100), 0);
        assert_eq!(count_probes(&mut Feed::default(), 50), 19 * 3);
    }

    #[test]
    fn a_source_is_replaced_only_once_it_sends_no_new_blocks_and_then_expires() {
        let (mut feed, sources) = (Feed::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let from_ms = Duration::from_millis;
        assert_eq!(feed.replace_source(sources[0], Duration::ZERO), None);
        let accepted = sources.map(|source| feed.record_page(&source, || true, from_ms(200)));
        assert_eq!(accepted, [true, false]);
        assert!(feed.record_page(&sources[0], || false, from_ms(400)));
        assert_eq!([499, 500].map(|time_ms| feed.needs_source(from_ms(time_ms))), [false, true]);
        assert_eq!(count_probes(&mut feed, 100), 30);
        assert!(!feed.record_page(&sources[0], || true, from_ms(10_000)));
    }
}
