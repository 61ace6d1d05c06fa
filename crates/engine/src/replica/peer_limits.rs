//! What one peer may cost the replica. Each validator has its own budgets. Identities are free, so
//! all other peers share one set.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_mempool::Source;
use handoff_types::{EpochState, Peer, PublicKey, Transport};

use crate::Message;

/// How long a peer is ignored after it sent something that no honest node sends. For a validator,
/// it is four times as long after each repetition.
const PENALTY: Duration = Duration::from_secs(5);
const MAX_PENALTY_REPETITIONS: u32 = 5;
const MAX_PENALIZED_OTHERS: usize = 4096;
/// The answers to block and progress requests between two ticks, for one source and for all.
const MAX_ANSWER_BYTES: usize = 2 << 20;
const MAX_TOTAL_ANSWER_BYTES: usize = 16 << 20;
/// A smaller answer or early message counts as this much, which also limits their number.
const MIN_ANSWER_BYTES: usize = 32 << 10;
const MIN_EARLY_BYTES: usize = 1 << 10;
/// Messages may overtake the switch or the handover that they follow. These limit such messages
/// from one validator, and from one that is expected to propose.
const MAX_EARLY_BYTES: usize = 64 << 10;
const MAX_PROPOSER_EARLY_BYTES: usize = 2 << 20;
const EARLY_MESSAGE_LIFETIME: Duration = Duration::from_secs(1);

/// An authenticated peer, as the budgets know it.
#[derive(Clone)]
pub(super) struct Sender {
    pub peer: Peer,
    /// A validator's identity in its set, whichever others it presents.
    pub identity: PublicKey,
    pub source: Source,
}

impl Sender {
    pub fn new(peer: Peer, state: &EpochState) -> Self {
        let mut sets = std::iter::once(state.get_validators()).chain(state.iter_sets());
        let member = sets.find_map(|set| Some(set[set.find_peer(&peer)?].keys.identity_key));
        let identity = member.unwrap_or(peer.get_identity());
        Self { peer, identity, source: member.map_or(Source::Other, Source::Validator) }
    }

    pub fn is_validator(&self) -> bool {
        self.source != Source::Other
    }
}

struct EarlyMessage {
    sender: Sender,
    message: Message,
    bytes: usize,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct PeerLimits {
    /// When each validator's penalty ends, and how many it has had.
    validator_penalties: BTreeMap<PublicKey, (Duration, u32)>,
    other_penalties: BTreeMap<PublicKey, Duration>,
    /// The peers that owe this node an answer to a probe.
    probed_peers: BTreeSet<PublicKey>,
    answer_bytes: BTreeMap<Source, usize>,
    early_messages: VecDeque<EarlyMessage>,
    early_bytes: BTreeMap<PublicKey, usize>,
}

impl PeerLimits {
    pub fn penalize_peer(&mut self, sender: &Sender, cause: &dyn std::fmt::Display, now: Duration) {
        let peer = sender.identity;
        if self.is_penalized(sender, now) {
            return;
        }
        if sender.is_validator() {
            let (until, count) = self.validator_penalties.entry(peer).or_default();
            let penalty = PENALTY * 4_u32.pow((*count).min(MAX_PENALTY_REPETITIONS));
            (*until, *count) = (now + penalty, count.saturating_add(1));
            return tracing::warn!(%peer, %cause, "ignoring a validator for {penalty:?}");
        }
        // Identities are free, so only the first of several overlapping penalties is logged.
        if self.other_penalties.is_empty() {
            tracing::warn!(%peer, %cause, "ignoring a peer for {PENALTY:?}");
        }
        if self.other_penalties.len() < MAX_PENALIZED_OTHERS {
            self.other_penalties.insert(peer, now + PENALTY);
        }
    }

    pub fn is_penalized(&self, sender: &Sender, now: Duration) -> bool {
        let until = match sender.is_validator() {
            true => self.validator_penalties.get(&sender.identity).map(|(until, _)| until),
            false => self.other_penalties.get(&sender.identity),
        };
        until.is_some_and(|until| now < *until)
    }

    pub fn record_probes(&mut self, peers: &[PublicKey], transport: &dyn Transport) {
        self.probed_peers.extend(peers);
        self.probed_peers.retain(|peer| transport.is_connected(peer));
    }

    /// Returns whether this node has probed `peer` since its last answer.
    pub fn take_probe(&mut self, peer: &Peer) -> bool {
        peer.get_identities().iter().any(|identity| self.probed_peers.remove(identity))
    }

    /// Whether `source` may get another answer in this tick.
    pub fn can_answer(&self, source: Source) -> bool {
        // A source's first answer in a tick is small or rare, so a flood by others does not stop it.
        self.answer_bytes.get(&source).is_none_or(|bytes| {
            *bytes < MAX_ANSWER_BYTES
                && self.answer_bytes.values().sum::<usize>() < MAX_TOTAL_ANSWER_BYTES
        })
    }

    pub fn record_answer(&mut self, source: Source, bytes: usize) {
        *self.answer_bytes.entry(source).or_default() += bytes.max(MIN_ANSWER_BYTES);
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
        self.answer_bytes.clear();
        self.other_penalties.retain(|_, until| now < *until);
        while let Some(early) = self.early_messages.pop_front_if(|early| now >= early.expires_at) {
            self.early_bytes.entry(early.sender.identity).and_modify(|bytes| *bytes -= early.bytes);
        }
        self.early_bytes.retain(|_, bytes| *bytes > 0);
    }

    pub fn retain_validators(&mut self, is_member: impl Fn(&PublicKey) -> bool) {
        self.validator_penalties.retain(|identity, _| is_member(identity));
    }
}
