//! Faulty leaders and aggregators that send only valid messages.

use std::time::Duration;

use handoff_consensus::{ConsensusMessage, TuningProfile};
use handoff_engine::Message;
use handoff_types::{Epoch, Hash, Payload, Term};

/// A slow leader uses this much of the silence margin. The rest covers the jitter of its links.
const MARGIN_PERCENT: u32 = 85;

/// Releases a leader's proposals so slowly that its voters almost find it silent.
pub(super) struct ProposalThrottle {
    tuning: TuningProfile,
    term: (Epoch, Term),
    block_hash: Hash,
    release_at: Duration,
    /// The time after `release_at` at which the voters expect the next proposal.
    expected_gap: Duration,
}

impl ProposalThrottle {
    pub fn new(tuning: TuningProfile) -> Self {
        Self {
            tuning,
            term: Default::default(),
            block_hash: Hash::default(),
            release_at: Duration::ZERO,
            expected_gap: Duration::ZERO,
        }
    }

    /// Returns how long to hold `message`, if it is a proposal or one of that proposal's shards.
    /// Each proposal is `lateness` later than the previous one lets the voters expect.
    pub fn compute_delay(
        &mut self,
        message: &Message,
        lateness: Option<Duration>,
        now: Duration,
    ) -> Option<Duration> {
        let header = match message {
            Message::Proposal { proposal, .. } | Message::SignedProposal { proposal, .. } => {
                &proposal.header
            }
            Message::Shard(shard) if shard.block_hash == self.block_hash => {
                return Some(self.release_at.saturating_sub(now));
            }
            _ => return None,
        };
        let (block_hash, term) = (header.compute_hash(), (header.epoch, header.round.get_term()));
        if std::mem::replace(&mut self.block_hash, block_hash) != block_hash {
            if std::mem::replace(&mut self.term, term) != term {
                (self.release_at, self.expected_gap) = (now, Duration::ZERO);
            }
            let lateness = lateness.unwrap_or(self.tuning.stage_margin * MARGIN_PERCENT / 100);
            self.release_at = now.max(self.release_at + self.expected_gap + lateness);
            self.expected_gap = match header.payload_hash == Payload::default().compute_hash() {
                true => self.tuning.idle_interval,
                false => self.tuning.block_interval,
            };
        }
        Some(self.release_at.saturating_sub(now))
    }
}

/// Whether `message` asks its receiver to propose another node's transactions or barriers.
pub(super) fn is_forwarded(message: &Message) -> bool {
    matches!(
        message,
        Message::Stream(_)
            | Message::GatewayStream(..)
            | Message::RelayedStreams(_)
            | Message::InclusionRequest(_)
    )
}

pub(super) fn is_complaint(message: &Message) -> bool {
    matches!(message, Message::Consensus(ConsensusMessage::Complaint { .. }))
}

/// Whether `message` carries a sum of votes, as aggregators send it.
pub(super) fn is_aggregate(message: &Message) -> bool {
    matches!(
        message,
        Message::Consensus(
            ConsensusMessage::PartialAggregate(_) | ConsensusMessage::Certificate(_)
        )
    )
}
