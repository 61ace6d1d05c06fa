//! What one peer may cost the replica. Each validator has its own budgets. Identities are free, so
//! all other peers share one set.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_types::{Peer, PublicKey, Transport};

use crate::Message;
use crate::penalties::{Sender, Source};

/// The responses to block and progress requests between two ticks, for one source and for all.
const MAX_RESPONSE_BYTES: usize = 2 << 20;
const MAX_TOTAL_RESPONSE_BYTES: usize = 16 << 20;
/// A smaller response or early message counts as this much, which also limits their number.
const MIN_RESPONSE_BYTES: usize = 32 << 10;
const MIN_EARLY_BYTES: usize = 1 << 10;
/// Messages may overtake the switch or the handover that they follow. These limit such messages
/// from one validator, and from one that is expected to propose.
const MAX_EARLY_BYTES: usize = 64 << 10;
const MAX_PROPOSER_EARLY_BYTES: usize = 2 << 20;
const EARLY_MESSAGE_LIFETIME: Duration = Duration::from_secs(1);

struct EarlyMessage {
    sender: Sender,
    message: Message,
    bytes: usize,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct PeerLimits {
    /// The peers that owe this node a response to a probe.
    probed_peers: BTreeSet<PublicKey>,
    response_bytes: BTreeMap<Source, usize>,
    early_messages: VecDeque<EarlyMessage>,
    early_bytes: BTreeMap<PublicKey, usize>,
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

    pub fn record_answer(&mut self, source: Source, bytes: usize) {
        *self.response_bytes.entry(source).or_default() += bytes.max(MIN_RESPONSE_BYTES);
    }

    /// `sender` must be a validator.
    pub fn hold_early_message(
        &mut self,
        sender: Sender,
        message: Message,
        is_proposer: bool,
        now: Duration,
    ) {
        let bytes = handoff_types::get_encoded_size(&message).max(MIN_EARLY_BYTES);
        let held_bytes = self.early_bytes.entry(sender.identity).or_default();
        if *held_bytes + bytes
            <= if is_proposer { MAX_PROPOSER_EARLY_BYTES } else { MAX_EARLY_BYTES }
        {
            *held_bytes += bytes;
            let expires_at = now + EARLY_MESSAGE_LIFETIME;
            self.early_messages.push_back(EarlyMessage { sender, message, bytes, expires_at });
        }
    }

    pub fn take_early_messages(&mut self) -> Vec<(Sender, Message)> {
        self.early_bytes.clear();
        self.early_messages.drain(..).map(|early| (early.sender, early.message)).collect()
    }

    pub fn start_tick(&mut self, now: Duration) {
        self.response_bytes.clear();
        while let Some(early) = self.early_messages.pop_front_if(|early| now >= early.expires_at) {
            self.early_bytes.entry(early.sender.identity).and_modify(|bytes| *bytes -= early.bytes);
        }
        self.early_bytes.retain(|_, bytes| *bytes > 0);
    }
}
