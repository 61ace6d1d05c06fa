//! The responses that one peer may get from the replica. Each validator has its own budgets. Identities are free, so
//! all other peers share one set.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{Peer, PublicKey, Transport};

use crate::penalties::Source;

/// The responses to block and progress requests between two ticks, for one source and for all.
const MAX_RESPONSE_BYTES: usize = 2 << 20;
const MAX_TOTAL_RESPONSE_BYTES: usize = 16 << 20;
/// A smaller response counts as this much, which also limits their number.
const MIN_RESPONSE_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct PeerLimits {
    /// The peers that owe this node a response to a probe.
    probed_peers: BTreeSet<PublicKey>,
    response_bytes: BTreeMap<Source, usize>,
}

impl PeerLimits {
    pub fn record_probes(&mut self, peers: &[PublicKey], transport: &dyn Transport) {
        self.probed_peers.extend(peers);
        self.probed_peers.retain(|peer| transport.is_connected(peer));
    }

    /// Returns whether this node has probed `peer` since its last response.
    pub fn take_probe(&mut self, peer: &Peer) -> bool {
        peer.get_identities().iter().any(|identity| self.probed_peers.remove(identity))
    }

    /// Whether `source` may get another response in this tick.
    pub fn can_respond(&self, source: Source) -> bool {
        // A source's first response in a tick is small or rare, so a flood by others does not stop it.
        self.response_bytes.get(&source).is_none_or(|bytes| {
            *bytes < MAX_RESPONSE_BYTES
                && self.response_bytes.values().sum::<usize>() < MAX_TOTAL_RESPONSE_BYTES
        })
    }

    pub fn record_response(&mut self, source: Source, bytes: usize) {
        *self.response_bytes.entry(source).or_default() += bytes.max(MIN_RESPONSE_BYTES);
    }

    pub fn start_tick(&mut self) {
        self.response_bytes.clear();
    }
}
