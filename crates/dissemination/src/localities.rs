//! Which nodes are near each other. Each node announces an *anchor*: the lowest identity among the
//! validators near it. Nodes with the same anchor form a locality.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_types::PublicKey;

/// An announcement may be lost, so it is repeated.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Localities {
    /// It has an entry for each connected peer, and keeps those of validators.
    anchors: BTreeMap<PublicKey, PublicKey>,
    /// It is `None` while this node has seen no distant validator.
    own_anchor: Option<PublicKey>,
    near_validators: Vec<PublicKey>,
    informed_peers: BTreeSet<PublicKey>,
    next_announcement_at: Duration,
}

impl Localities {
    pub fn record_anchor(&mut self, peer: PublicKey, anchor: PublicKey) {
        self.anchors.insert(peer, anchor);
    }

    pub fn retain_peers(&mut self, is_kept: impl Fn(&PublicKey) -> bool) {
        self.anchors.retain(|peer, _| is_kept(peer));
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

    /// Takes the round trip to each connected validator, with zero for this node. Returns this
    /// node's anchor, and those of `peers` that must be told of it.
    pub fn update_own_anchor(
        &mut self,
        round_trips: impl Iterator<Item = (PublicKey, Duration)>,
        max_near_round_trip: Duration,
        mut peers: Vec<PublicKey>,
        now: Duration,
    ) -> Option<(PublicKey, Vec<PublicKey>)> {
        let (near, distant): (Vec<_>, Vec<_>) =
            round_trips.partition(|(_, it)| *it <= max_near_round_trip);
        self.near_validators = near.into_iter().map(|(validator, _)| validator).collect();
        let anchor = *self.near_validators.iter().min()?;
        if distant.is_empty() && self.own_anchor.is_none() {
            return None;
        }
        let informed = std::mem::replace(&mut self.informed_peers, peers.iter().copied().collect());
        if self.own_anchor.replace(anchor) == Some(anchor) && now < self.next_announcement_at {
            peers.retain(|peer| !informed.contains(peer));
        } else {
            self.next_announcement_at = now + ANNOUNCEMENT_INTERVAL;
        }
        Some((anchor, peers))
    }
}
