//! Which nodes are near each other. Each node announces an *anchor*: the lowest identity among the
//! validators near it. Nodes with the same anchor form a locality.
//!
//! An announcement also states the node's usual *vote delay*, by which leaders avoid slow hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_types::PublicKey;

/// An announcement may be lost, so a peer gets it again after at least this time.
const REPETITION_INTERVAL: Duration = Duration::from_secs(10);
/// The limits of one update's new and repeated announcements. The nodes of a locality change their
/// anchor together, and would otherwise send to every peer at once.
const MAX_ANNOUNCEMENT_COUNT: usize = 64;
const MAX_REPETITION_COUNT: usize = 8;
/// Changed anchors take effect together, this long after the first change. The members of a locality
/// notice the loss of their anchor at different times, which would split it meanwhile.
const CHANGE_DELAY: Duration = Duration::from_secs(1);
/// The usual vote delay is the median of this many updates, so one stall does not change it.
const DELAY_SAMPLE_COUNT: usize = 7;
/// That median is announced again once it differs by half of the lower value and this margin.
const DELAY_MARGIN: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Localities {
    /// The anchors in effect. The map has each connected peer, and keeps the entries of validators.
    anchors: BTreeMap<PublicKey, PublicKey>,
    /// The anchor in effect is `None` while this node has seen no distant validator.
    own_anchor: Option<PublicKey>,
    /// The anchors that take effect at `change_at`.
    changed_anchors: BTreeMap<PublicKey, PublicKey>,
    announced_anchor: Option<PublicKey>,
    change_at: Option<Duration>,
    /// In ascending order.
    near_validators: Vec<PublicKey>,
    /// The samples of this node's vote delay, newest first.
    vote_delays: [Duration; DELAY_SAMPLE_COUNT],
    announced_delay: Duration,
    /// When each connected peer last got `announced_anchor` and `announced_delay`.
    informed_at: BTreeMap<PublicKey, Duration>,
}

impl Localities {
    pub fn record_anchor(&mut self, peer: PublicKey, anchor: PublicKey, now: Duration) {
        if *self.anchors.entry(peer).or_insert(anchor) == anchor {
            self.changed_anchors.remove(&peer);
        } else {
            self.changed_anchors.insert(peer, anchor);
            self.change_at.get_or_insert(now + CHANGE_DELAY);
        }
    }

    /// The peer may have restarted, so it gets the anchor again when it connects.
    pub fn record_disconnection(&mut self, peer: &PublicKey) {
        self.informed_at.remove(peer);
    }

    pub fn retain_peers(&mut self, is_kept: impl Fn(&PublicKey) -> bool) {
        self.anchors.retain(|peer, _| is_kept(peer));
        self.changed_anchors.retain(|peer, _| is_kept(peer));
    }

    pub fn get_anchor(&self, member: &PublicKey) -> Option<PublicKey> {
        self.anchors.get(member).copied()
    }

    pub fn get_own_anchor(&self) -> Option<PublicKey> {
        self.own_anchor
    }

    /// Lists the connected validators near this node, which may include itself.
    pub fn get_near_validators(&self) -> &[PublicKey] {
        &self.near_validators
    }

    /// Takes a sample of this node's vote delay, and returns the value for its announcements.
    pub fn update_vote_delay(&mut self, sample: Duration) -> Duration {
        self.vote_delays.rotate_right(1);
        self.vote_delays[0] = sample;
        let mut delays = self.vote_delays;
        let median = *delays.select_nth_unstable(DELAY_SAMPLE_COUNT / 2).1;
        // Zero means that the delay is unknown, and an announcement has whole milliseconds.
        let is_first = self.announced_delay.is_zero() && !median.is_zero();
        if is_first
            || median.abs_diff(self.announced_delay)
                > median.min(self.announced_delay) / 2 + DELAY_MARGIN
        {
            self.announced_delay = median.max(Duration::from_millis(1));
            self.informed_at.clear();
        }
        self.announced_delay
    }

    /// Takes the round trip to each connected validator, with zero for this node. A validator becomes
    /// near within `max_near_round_trip`, and stays near within 5/4 of it.
    ///
    /// Returns this node's anchor, and those of `peers` that must now be told of it. Earlier `peers`
    /// are told first.
    pub fn update_own_anchor(
        &mut self,
        round_trips: impl Iterator<Item = (PublicKey, Duration)>,
        max_near_round_trip: Duration,
        peers: &[PublicKey],
        now: Duration,
    ) -> Option<(PublicKey, Vec<PublicKey>)> {
        if self.change_at.take_if(|change_at| now >= *change_at).is_some() {
            self.anchors.append(&mut self.changed_anchors);
            self.own_anchor = self.announced_anchor;
        }
        let (near, distant): (Vec<_>, Vec<_>) = round_trips.partition(|(validator, round_trip)| {
            let was_near = self.near_validators.binary_search(validator).is_ok();
            let margin = if was_near { max_near_round_trip / 4 } else { Duration::ZERO };
            round_trip.saturating_sub(margin) <= max_near_round_trip
        });
        self.near_validators = near.into_iter().map(|(validator, _)| validator).collect();
        self.near_validators.sort_unstable();
        let anchor = *self.near_validators.first()?;
        if distant.is_empty() && self.own_anchor.is_none() {
            return None;
        }
        if self.announced_anchor.replace(anchor) != Some(anchor) {
            self.informed_at.clear();
        }
        if *self.own_anchor.get_or_insert(anchor) != anchor {
            self.change_at.get_or_insert(now + CHANGE_DELAY);
        }
        Some((anchor, self.select_recipients(peers, now)))
    }

    fn select_recipients(&mut self, peers: &[PublicKey], now: Duration) -> Vec<PublicKey> {
        let connected: BTreeSet<_> = peers.iter().collect();
        self.informed_at.retain(|peer, _| connected.contains(peer));
        let mut by_age: Vec<_> = self.informed_at.iter().map(|(peer, at)| (*at, *peer)).collect();
        by_age.sort_unstable();
        let repeated = by_age.into_iter().filter(|(at, _)| now >= *at + REPETITION_INTERVAL);
        let uninformed = peers.iter().filter(|peer| !self.informed_at.contains_key(peer));
        let recipients: Vec<_> = (uninformed.copied().take(MAX_ANNOUNCEMENT_COUNT))
            .chain(repeated.map(|(_, peer)| peer).take(MAX_REPETITION_COUNT))
            .collect();
        self.informed_at.extend(recipients.iter().map(|peer| (*peer, now)));
        recipients
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(20);

    fn build_key(index: u8) -> PublicKey {
        PublicKey([index; 32])
    }

    /// This node is validator 2, and validator 3 is distant.
    fn update_anchor(
        localities: &mut Localities,
        first_round_trip_ms: u64,
        peers: &[PublicKey],
        now_ms: u64,
    ) -> (PublicKey, Vec<PublicKey>) {
        let round_trips = [(1, first_round_trip_ms), (2, 0), (3, 100)]
            .map(|(index, round_trip_ms)| (build_key(index), Duration::from_millis(round_trip_ms)));
        let now = Duration::from_millis(now_ms);
        localities.update_own_anchor(round_trips.into_iter(), LIMIT, peers, now).unwrap()
    }

    #[test]
    fn a_round_trip_that_varies_around_the_limit_does_not_change_the_anchor() {
        let mut localities = Localities::default();
        let anchors = [21, 20, 25, 19, 26, 21]
            .map(|round_trip_ms| update_anchor(&mut localities, round_trip_ms, &[], 0).0);
        assert_eq!(anchors, [2, 1, 1, 1, 2, 2].map(build_key));
    }

    #[test]
    fn a_locality_changes_its_anchor_at_once() {
        let (mut localities, peer) = (Localities::default(), build_key(4));
        localities.record_anchor(peer, build_key(1), Duration::ZERO);
        update_anchor(&mut localities, 1, &[], 0);
        localities.record_anchor(peer, build_key(2), Duration::from_millis(100));
        for (now_ms, expected_index) in [(500, 1), (1000, 1), (1500, 2)] {
            update_anchor(&mut localities, 100, &[], now_ms);
            let anchors = [localities.get_own_anchor(), localities.get_anchor(&peer)];
            assert_eq!(anchors, [Some(build_key(expected_index)); 2], "at {now_ms} ms");
        }
    }

    #[test]
    fn the_first_vote_delay_and_only_lasting_and_large_changes_are_announced() {
        let (mut localities, peers) = (Localities::default(), [build_key(1)]);
        update_anchor(&mut localities, 1, &peers, 0);
        let announced_ms = [2, 3, 90, 90, 90, 2, 40, 45, 50, 55].map(|sample_ms| {
            let delay = localities.update_vote_delay(Duration::from_millis(sample_ms));
            update_anchor(&mut localities, 1, &peers, 0).1.first().map(|_| delay.as_millis())
        });
        assert_eq!(
            announced_ms,
            [None, None, None, Some(2), None, None, Some(40), None, None, None]
        );
    }

    #[test]
    fn announcements_are_paced_and_reach_every_peer() {
        let (mut localities, peers) =
            (Localities::default(), Vec::from_iter((0..100).map(build_key)));
        let mut announce = |now_ms| update_anchor(&mut localities, 1, &peers, now_ms).1;
        assert_eq!([announce(0), announce(500), announce(1000)], [&peers[..64], &peers[64..], &[]]);
        assert_eq!([announce(10_000), announce(10_500)], [&peers[..8], &peers[8..16]]);
        localities.record_disconnection(&peers[0]);
        assert_eq!(update_anchor(&mut localities, 1, &peers, 11_000).1[0], peers[0]);
    }
}
