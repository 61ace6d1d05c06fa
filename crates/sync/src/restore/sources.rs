//! The peers from which a restore fetches, and how many entries it has in transit.
//!
//! The window converges to the size at which a page takes [`MAX_QUEUE_DELAY`], plus an eighth, longer
//! than the fastest one from its peer. That fills the slowest link without building a queue in which
//! votes would wait, whether that link is this node's or the peer's.
//!
//! A host without idle cores also delays pages, which no smaller window prevents. So a delay that
//! persists at the smallest window is tolerated, and halves until it is measured again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use handoff_types::PublicKey;

use crate::requests::{Context, Requests};

const MAX_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// The bounds of the window, in entries. The upper one is 50 MB, or 2.6 million entries a second at a
/// round trip of 100 ms.
const MIN_WINDOW: f64 = 512.0;
const INITIAL_WINDOW: f64 = 4096.0;
const MAX_WINDOW: f64 = 262_144.0;
/// With fewer pages in the window, they share a slow link, arrive together and leave it idle.
const MIN_PAGES_PER_WINDOW: u64 = 8;
/// A peer queues at most 24 MiB for one connection, and serves bursts of 16 MB.
const MAX_PAGES_PER_SOURCE: usize = 24;
const MAX_SOURCE_COUNT: usize = 8;
/// How long a peer that has lacked a page, or failed its first request, is not asked again.
const EXCLUSION_INTERVAL: Duration = Duration::from_secs(30);
/// The time after which a tolerated delay halves.
const HOST_DELAY_HALF_LIFE: Duration = Duration::from_secs(10);
/// A peer can fake the delay, so this limits the queue that it can cause.
const MAX_HOST_DELAY: Duration = Duration::from_millis(500);

struct Latencies {
    lowest: Duration,
    last: Duration,
}

pub struct Sources {
    /// The peers whose last response was a page.
    latencies: BTreeMap<PublicKey, Latencies>,
    excluded_peers: BTreeSet<PublicKey>,
    next_reset_at: Duration,
    window: f64,
    /// Until then the window was above [`MIN_WINDOW`], so an earlier request may have met its queue.
    min_window_reached_at: Duration,
    /// The lowest latency of a page for each of its entries. The link takes no longer than that.
    time_per_entry: Duration,
    /// The highest recent part of a latency that the smallest window cannot have caused.
    host_delay: Duration,
    host_delay_changed_at: Duration,
}

impl Sources {
    /// `peer` has just delivered a page of `entry_count` entries in `latency`.
    pub fn new(peer: PublicKey, entry_count: u64, latency: Duration) -> Self {
        let latencies = [(peer, Latencies { lowest: latency, last: latency })].into();
        Self {
            latencies,
            excluded_peers: BTreeSet::new(),
            next_reset_at: Duration::ZERO,
            window: INITIAL_WINDOW,
            min_window_reached_at: Duration::ZERO,
            time_per_entry: latency / entry_count as u32,
            host_delay: Duration::ZERO,
            host_delay_changed_at: Duration::ZERO,
        }
    }

    pub fn get_max_page_length(&self) -> u64 {
        self.window as u64 / MIN_PAGES_PER_WINDOW
    }

    /// Returns the peer for a further request, given the peer of each one in transit and their total
    /// `entry_count`. One request at a time tries a new peer.
    pub fn select_peer(
        &mut self,
        (busy_peers, entry_count): (&[PublicKey], u64),
        requests: &mut Requests,
        context: &Context,
    ) -> Option<PublicKey> {
        if entry_count >= self.window as u64 {
            return None;
        }
        if context.now.monotonic >= self.next_reset_at {
            self.next_reset_at = context.now.monotonic + EXCLUSION_INTERVAL;
            self.excluded_peers.clear();
        }
        self.latencies.retain(|peer, _| context.transport.is_connected(peer));
        let is_known = |peer: &PublicKey| {
            self.latencies.contains_key(peer) || self.excluded_peers.contains(peer)
        };
        if self.latencies.len() < MAX_SOURCE_COUNT
            && busy_peers.iter().all(is_known)
            && let Some(peer) = requests.sample_peer(is_known, context)
        {
            return Some(peer);
        }
        let usable = self.latencies.iter().filter(|(peer, _)| requests.is_usable(peer, context));
        let estimates = usable.filter_map(|(peer, latencies)| {
            let count = busy_peers.iter().filter(|busy_peer| *busy_peer == peer).count();
            (count < MAX_PAGES_PER_SOURCE).then(|| (latencies.last * (count as u32 + 1), *peer))
        });
        estimates.min().map(|(_, peer)| peer)
    }

    /// `times` extends from the request to the arrival of the page.
    pub fn record_page(&mut self, peer: PublicKey, entry_count: u64, times: Range<Duration>) {
        let latency = times.end - times.start;
        self.time_per_entry = self.time_per_entry.min(latency / entry_count as u32);
        let lowest = self.latencies.get(&peer).map_or(latency, |known| known.lowest.min(latency));
        self.latencies.insert(peer, Latencies { lowest, last: latency });
        self.update_host_delay(latency - lowest, times);
        let target = lowest * 9 / 8 + 2 * self.host_delay + MAX_QUEUE_DELAY;
        let change = (target.div_duration_f64(latency) - 1.0).min(1.0);
        self.window = (self.window + change * entry_count as f64).clamp(MIN_WINDOW, MAX_WINDOW);
    }

    /// `delay` is how much longer a page took than the fastest one from its peer.
    fn update_host_delay(&mut self, delay: Duration, Range { start, end: now }: Range<Duration>) {
        if now >= self.host_delay_changed_at + HOST_DELAY_HALF_LIFE {
            (self.host_delay, self.host_delay_changed_at) = (self.host_delay / 2, now);
        }
        let host_delay = delay.saturating_sub(self.time_per_entry.mul_f64(MIN_WINDOW));
        if self.window > MIN_WINDOW {
            self.min_window_reached_at = now;
        } else if start >= self.min_window_reached_at && host_delay > self.host_delay {
            (self.host_delay, self.host_delay_changed_at) = (host_delay.min(MAX_HOST_DELAY), now);
        }
    }

    pub fn record_timeout(&mut self, peer: PublicKey) {
        match self.latencies.remove(&peer) {
            Some(_) => self.window = (self.window / 2.0).max(MIN_WINDOW),
            None if self.latencies.is_empty() => {}
            None => self.exclude_peer(peer),
        }
    }

    pub fn exclude_peer(&mut self, peer: PublicKey) {
        self.latencies.remove(&peer);
        self.excluded_peers.insert(peer);
    }
}
