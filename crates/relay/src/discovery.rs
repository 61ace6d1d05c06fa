//! Which member to ask for its links next, and which path to try through the links learned so far.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use handoff_types::{PublicKey, Randomness};

use crate::packet::{MAX_RELAYS, Probe};
use crate::route::Destination;

/// Between the first [`FAST_QUERY_COUNT`] queries after a loss, and while the loss is large.
const FAST_QUERY_INTERVAL: Duration = Duration::from_millis(200);
const FAST_QUERY_COUNT: usize = 4;
/// Between later queries. It sets the cost of members that are not running.
const SLOW_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OUTSTANDING_QUERIES: usize = 16;
const RELAY_COST: usize = 16;
/// Further failures do not raise the cost of a relay, so no path is excluded for good.
const MAX_COUNTED_FAILURES: u32 = 6;

#[derive(Default)]
pub(crate) struct Discovery {
    /// The members that have yet to be asked in this pass. The last one is next.
    queue: Vec<PublicKey>,
    last_query_at: Option<Duration>,
    fast_query_count: usize,
    /// Probes that were sent on a direct link, oldest first.
    outstanding: VecDeque<(PublicKey, Probe)>,
}

impl Discovery {
    /// Speeds up the next queries, after a link or a route was lost.
    pub fn record_loss(&mut self) {
        self.fast_query_count = FAST_QUERY_COUNT;
    }

    /// Returns the member to ask, if a query is due. Each pass asks every reachable member once.
    pub fn select_member(
        &mut self,
        reachable: &BTreeSet<PublicKey>,
        is_urgent: bool,
        randomness: &mut Randomness,
        now: Duration,
    ) -> Option<PublicKey> {
        let is_fast = is_urgent || self.fast_query_count > 0;
        let interval = if is_fast { FAST_QUERY_INTERVAL } else { SLOW_QUERY_INTERVAL };
        if self.last_query_at.is_some_and(|time| now < time + interval) {
            return None;
        }
        self.queue.retain(|member| reachable.contains(member));
        if self.queue.is_empty() {
            self.queue = sample_members(reachable.iter().copied(), usize::MAX, randomness);
        }
        self.last_query_at = Some(now);
        self.fast_query_count = self.fast_query_count.saturating_sub(1);
        self.queue.pop()
    }

    pub fn record_query(&mut self, member: PublicKey, probe: Probe) {
        if self.outstanding.len() == MAX_OUTSTANDING_QUERIES {
            self.outstanding.pop_front();
        }
        self.outstanding.push_back((member, probe));
    }

    pub fn take_query(&mut self, member: &PublicKey, nonce: u128) -> Option<Probe> {
        let mut queries = self.outstanding.iter();
        let index = queries.position(|(asked, probe)| asked == member && probe.nonce == nonce)?;
        self.outstanding.remove(index).map(|(_, probe)| probe)
    }
}

/// Returns up to `max_count` of `members` in a random order.
pub(crate) fn sample_members(
    members: impl Iterator<Item = PublicKey>,
    max_count: usize,
    randomness: &mut Randomness,
) -> Vec<PublicKey> {
    let mut members: Vec<_> = members.collect();
    members.sort_by_cached_key(|_| randomness.sample_u64());
    members.truncate(max_count);
    members
}

/// Returns the relays of the cheapest claimed path to `target`, from a linked member onward.
///
/// The cost of a relay is random, and its range grows with the relay's failures. A failure does not
/// show which relay caused it, and with fixed costs Byzantine relays could keep an honest path the
/// most expensive one.
pub(crate) fn select_path(
    target: &PublicKey,
    destinations: &BTreeMap<PublicKey, Destination>,
    linked: &BTreeSet<PublicKey>,
    randomness: &mut Randomness,
) -> Option<Vec<PublicKey>> {
    let failure_counts = &destinations.get(target)?.failure_counts;
    let mut visited = BTreeSet::from([*target]);
    let mut frontier = BinaryHeap::from([(Reverse(0), *target, Vec::new())]);
    while let Some((Reverse(cost), member, relays)) = frontier.pop() {
        if linked.contains(&member) {
            return Some(relays);
        }
        let Some(destination) = destinations.get(&member).filter(|_| relays.len() < MAX_RELAYS)
        else {
            continue;
        };
        for neighbor in destination.neighbors.iter().filter(|neighbor| visited.insert(**neighbor)) {
            let failure_count = failure_counts.get(neighbor).copied().unwrap_or(0);
            let range = RELAY_COST << (3 * failure_count.min(MAX_COUNTED_FAILURES));
            let cost = cost + RELAY_COST + randomness.sample_index(range);
            frontier.push((Reverse(cost), *neighbor, [&[*neighbor], &relays[..]].concat()));
        }
    }
    None
}
