//! [`crate::Fault::SlowLeader`] and [`crate::Fault::Censor`]. Neither needs an invalid message.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use handoff_engine::Message;
use handoff_types::{Channel, Epoch, Hash, Round, encode};

use crate::{Content, NodeIndex, Simulation};

const INITIAL_PROPOSAL_GAP: Duration = Duration::from_millis(100);
/// Each gap is this much longer than the last, so that an adaptive timeout keeps up with it.
const GAP_GROWTH_PERCENT: u32 = 15;

/// Releases a leader's proposals with growing gaps between them.
pub(crate) struct ProposalThrottle {
    max_gap: Duration,
    gap: Duration,
    last_round: (Epoch, Round),
    release_at: Duration,
}

impl ProposalThrottle {
    pub fn new(max_gap: Duration) -> Self {
        let gap = INITIAL_PROPOSAL_GAP.min(max_gap);
        Self { max_gap, gap, last_round: Default::default(), release_at: Duration::ZERO }
    }

    /// Returns how long to hold `content`.
    pub fn compute_delay(&mut self, content: &Content, now: Duration) -> Duration {
        let Content::Consensus(Message::Proposal { proposal, .. }) = content else {
            return Duration::ZERO;
        };
        let round = (proposal.header.epoch, proposal.header.round);
        if std::mem::replace(&mut self.last_round, round) != round {
            // A long pause since the last release means that this is a new term.
            if now > self.release_at + 2 * self.max_gap {
                (self.gap, self.release_at) = (INITIAL_PROPOSAL_GAP.min(self.max_gap), now);
            }
            self.release_at = now.max(self.release_at + self.gap);
            self.gap = (self.gap + self.gap * GAP_GROWTH_PERCENT / 100).min(self.max_gap);
        }
        self.release_at.saturating_sub(now)
    }
}

/// The nodes that ignore forwarded transactions and barriers.
#[derive(Default)]
pub(crate) struct Censorship {
    /// Each censor's victim. `None` stands for every other node.
    pub victims: BTreeMap<NodeIndex, Option<NodeIndex>>,
    /// The node that first sent each transaction or barrier, so that a relay does not disguise it.
    origins: BTreeMap<Hash, NodeIndex>,
}

/// Keeps the transactions and barriers whose hash satisfies `predicate`. Returns `None` if the
/// message is of another kind, and otherwise whether anything remains.
fn retain_requests(message: &mut Message, mut predicate: impl FnMut(Hash) -> bool) -> Option<bool> {
    let mut is_retained = |bytes: Vec<u8>| predicate(handoff_crypto::hash_parts(&[&bytes]));
    let segments = match message {
        Message::Stream(segment)
        | Message::GatewayStream(segment, _)
        | Message::InclusionRequest(segment) => {
            vec![segment]
        }
        Message::RelayedStreams(streams) => {
            streams.0.iter_mut().map(|(_, segment)| segment).collect()
        }
        _ => return None,
    };
    let mut item_count = 0;
    for segment in segments {
        segment.barriers.retain(|barrier| is_retained(encode(barrier)));
        segment.urgent.retain(|transaction| is_retained(encode(transaction)));
        segment.transactions.retain(|transaction| is_retained(encode(transaction)));
        item_count += segment.count_items();
    }
    Some(item_count > 0)
}

impl Censorship {
    pub fn record_origins(&mut self, sender: NodeIndex, content: &Content) {
        if let Content::Consensus(message) = content
            && !self.victims.is_empty()
        {
            retain_requests(&mut message.clone(), |hash| {
                self.origins.entry(hash).or_insert(sender);
                true
            });
        }
    }
}

impl Simulation {
    /// Returns what `node` lets its engine see of a message.
    pub(crate) fn censor_message(
        &mut self,
        node: NodeIndex,
        channel: Channel,
        bytes: Bytes,
    ) -> Option<Bytes> {
        let Some(victim) = self.censorship.victims.get(&node).copied() else { return Some(bytes) };
        let Content::Consensus(mut message) = Content::decode(channel, &bytes) else {
            return Some(bytes);
        };
        let origins = &self.censorship.origins;
        let is_allowed = |hash| victim.is_some_and(|victim| origins.get(&hash) != Some(&victim));
        match retain_requests(&mut message, is_allowed) {
            None => Some(bytes),
            Some(true) => Some(encode(&message).into()),
            Some(false) => {
                self.count_event("censored messages");
                None
            }
        }
    }
}
