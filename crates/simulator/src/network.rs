//! Who is connected to whom, and what happens to a message.
//!
//! Two running nodes are connected if either lists the other as a peer or is a seed. Messages are
//! not ordered, except between regions, which model TCP. A message to an identity goes to each connected node that has it, so to both twins.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;
use std::time::Duration;

use handoff_consensus::ConsensusMessage;
use handoff_engine::Message;
use handoff_types::{
    Channel, Epoch, Header, Peer, PublicKey, Randomness, Round, VoteKind, VoteTarget, decode,
};

use crate::round_trips::RoundTripJitter;
use crate::sampler::Sampler;
use crate::{NodeIndex, Regions};

const CONNECT_TIME: Duration = Duration::from_millis(20);
const MAX_REGIONAL_JITTER: Duration = Duration::from_millis(1);
/// The least time that TCP takes to notice the loss of a last segment.
const MIN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub loss_percent: usize,
    /// The share of messages that arrive two round trips late, as after a loss that TCP repairs.
    pub retransmitted_percent: usize,
    pub duplicate_percent: usize,
    /// The share of messages that take up to `max_extra_delay` longer.
    pub delayed_percent: usize,
    pub max_extra_delay: Duration,
}

/// A decoded message.
#[derive(Clone, Debug)]
pub enum Content {
    Consensus(Message),
    Keys(handoff_dkg::Message),
    Sync(handoff_sync::Message),
    Malformed,
}

impl Content {
    pub(crate) fn decode(channel: Channel, bytes: &[u8]) -> Self {
        let content = match channel {
            Channel::Consensus => decode(bytes).map(Self::Consensus),
            Channel::Keys => {
                decode(bytes).map(|envelope: handoff_dkg::Envelope| Self::Keys(envelope.message))
            }
            Channel::Sync => handoff_sync::Message::from_bytes(bytes).map(Self::Sync),
        };
        content.unwrap_or(Self::Malformed)
    }

    /// Turns a signed proposal into a plain one, so that filters and adversaries treat both alike.
    /// Returns whether it was signed.
    pub(crate) fn remove_signature(self) -> (Self, bool) {
        match self {
            Self::Consensus(Message::SignedProposal { proposal, payload, .. }) => {
                (Self::Consensus(Message::Proposal { proposal, payload }), true)
            }
            content => (content, false),
        }
    }

    pub fn get_consensus_message(&self) -> Option<&ConsensusMessage> {
        match self {
            Self::Consensus(Message::Consensus(message)) => Some(message),
            _ => None,
        }
    }

    /// Returns a number that only messages of the same variant share.
    pub fn get_kind(&self) -> u64 {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        match self {
            Self::Consensus(Message::Consensus(ConsensusMessage::Vote(vote))) => {
                hasher.hash_one((3, vote.kind))
            }
            Self::Consensus(Message::Consensus(ConsensusMessage::Certificate(certificate))) => {
                hasher.hash_one((4, certificate.kind))
            }
            Self::Consensus(Message::Consensus(message)) => {
                hasher.hash_one((5, discriminant(message)))
            }
            Self::Consensus(message) => hasher.hash_one((0, discriminant(message))),
            Self::Keys(message) => hasher.hash_one((1, discriminant(message))),
            Self::Sync(message) => hasher.hash_one((2, discriminant(message))),
            Self::Malformed => 0,
        }
    }

    /// Describes the message in one line.
    pub(crate) fn summarize(&self) -> String {
        let describe_round = |epoch: Epoch, round: Round| {
            format!("epoch {epoch} round {}.{}", round.get_term(), round.get_index())
        };
        let describe_target = |kind: VoteKind, target: &VoteTarget| {
            format!(
                "{kind:?} {} {:.8}",
                describe_round(target.epoch, target.round),
                target.block_hash
            )
        };
        match self {
            Self::Consensus(Message::Proposal { proposal, .. }) => {
                let Header { epoch, round, height, next_leader, .. } = proposal.header;
                format!(
                    "Proposal {} height {height} {:.8} on {:.8}, next leader {next_leader}",
                    describe_round(epoch, round),
                    proposal.header.compute_hash(),
                    proposal.header.get_parent_hash(),
                )
            }
            Self::Consensus(Message::Consensus(message)) => match message {
                ConsensusMessage::Vote(vote) => {
                    format!("Vote {}", describe_target(vote.kind, &vote.target))
                }
                ConsensusMessage::PartialAggregate(aggregate) => {
                    format!(
                        "Partial {} {:?}",
                        describe_target(aggregate.kind, &aggregate.target),
                        aggregate.votes.signers
                    )
                }
                ConsensusMessage::Certificate(certificate) => {
                    format!(
                        "Certificate {}",
                        describe_target(certificate.kind, certificate.get_target())
                    )
                }
                ConsensusMessage::Certificates(set) => {
                    format!(
                        "Certificates {}",
                        describe_target(set.highest.kind, set.highest.get_target())
                    )
                }
                ConsensusMessage::Timeout(timeout) => {
                    let highest = &timeout.certificates.highest;
                    format!(
                        "Timeout {}, {}",
                        timeout.term,
                        describe_target(highest.kind, highest.get_target())
                    )
                }
                _ => format!("{message:?}"),
            },
            _ => format!("{:.160}", format!("{self:?}")),
        }
    }
}

/// What a filter sees of a message, before a Byzantine sender rewrites it. A signed proposal, also
/// a relayed one, appears as a plain proposal.
pub struct Packet<'a> {
    pub sent_at: Duration,
    pub sender: NodeIndex,
    pub recipient: NodeIndex,
    pub content: &'a Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Deliver,
    Delay(Duration),
    Drop,
}

pub(crate) struct Endpoint {
    pub peer: Peer,
    pub is_seed: bool,
    /// The node accepts connections from this time.
    pub started_at: Duration,
    /// The peers notice that the node has stopped at this time.
    pub stopped_at: Duration,
    pub versions: handoff_types::VersionRange,
    /// Sorted.
    pub dialed: Vec<NodeIndex>,
    /// The one-way delay of a link is the sum of this value at its two ends, plus jitter.
    pub latency: Duration,
}

pub(crate) struct Partition {
    /// Sorted.
    pub isolated: Vec<NodeIndex>,
    /// If this is set, only the links between `isolated` and these nodes fail.
    pub remote_nodes: Option<Vec<NodeIndex>>,
    /// Until this time, the connections stay open and lose every message.
    pub closes_at: Duration,
    /// Only what the isolated nodes send is lost.
    pub is_one_way: bool,
}

#[derive(Default)]
pub(crate) struct Network {
    pub endpoints: Vec<Endpoint>,
    pub nodes_by_identity: BTreeMap<PublicKey, Vec<NodeIndex>>,
    /// By fault id.
    pub partitions: BTreeMap<u64, Partition>,
    pub conditions: Conditions,
    pub regions: Option<Regions>,
    pub round_trip_jitter: RoundTripJitter,
    /// With `regions`, the arrival time of the last message on each link and channel.
    last_arrivals: BTreeMap<(NodeIndex, NodeIndex, u8), Duration>,
}

impl Network {
    pub fn new(regions: Option<Regions>) -> Self {
        Self { regions, ..Self::default() }
    }

    fn iter_cuts(&self, from: NodeIndex, to: NodeIndex) -> impl Iterator<Item = &Partition> {
        self.partitions.values().filter(move |partition| {
            let [has_from, has_to] =
                [from, to].map(|node| partition.isolated.binary_search(&node).is_ok());
            let remote = if has_from { to } else { from };
            has_from != has_to
                && (has_from || !partition.is_one_way)
                && partition.remote_nodes.as_ref().is_none_or(|nodes| nodes.contains(&remote))
        })
    }

    pub fn is_connected(&self, from: NodeIndex, to: NodeIndex, now: Duration) -> bool {
        let (local, remote) = (&self.endpoints[from], &self.endpoints[to]);
        let is_dialing = |endpoint: &Endpoint, other| endpoint.dialed.binary_search(&other).is_ok();
        local.peer.get_identity() != remote.peer.get_identity()
            && (local.started_at.max(remote.started_at) + CONNECT_TIME..remote.stopped_at)
                .contains(&now)
            && (local.is_seed
                || remote.is_seed
                || is_dialing(local, to)
                || is_dialing(remote, from))
            && self.iter_cuts(from, to).all(|partition| now < partition.closes_at)
    }

    pub fn iter_connected(
        &self,
        from: NodeIndex,
        identity: &PublicKey,
        now: Duration,
    ) -> impl Iterator<Item = NodeIndex> + use<'_> {
        let nodes = self.nodes_by_identity.get(identity).into_iter().flatten().copied();
        nodes.filter(move |to| self.is_connected(from, *to, now))
    }

    pub fn get_latency(&self, from: NodeIndex, to: NodeIndex) -> Duration {
        match &self.regions {
            Some(regions) => regions.get_latency(from, to),
            None => self.endpoints[from].latency + self.endpoints[to].latency,
        }
    }

    /// Returns the round trip that the transport of `from` reports.
    pub fn measure_round_trip(&self, from: NodeIndex, to: NodeIndex, now: Duration) -> Duration {
        2 * self.get_latency(from, to) + self.round_trip_jitter.compute_increase(from, to, now)
    }

    pub fn get_retransmission_delay(&self, from: NodeIndex, to: NodeIndex) -> Duration {
        (4 * self.get_latency(from, to)).max(MIN_RETRANSMISSION_DELAY)
    }

    /// Returns when a message arrives that is due at `time`. With regions, it overtakes no other.
    pub fn order_arrival(
        &mut self,
        (from, to): (NodeIndex, NodeIndex),
        channel: Channel,
        time: Duration,
    ) -> Duration {
        if self.regions.is_none() {
            return time;
        }
        let last_arrival = self.last_arrivals.entry((from, to, channel as u8)).or_default();
        *last_arrival = time.max(*last_arrival);
        *last_arrival
    }

    /// Samples the delay of each copy of a message that arrives.
    pub fn sample_delays(
        &self,
        from: NodeIndex,
        to: NodeIndex,
        randomness: &mut Randomness,
    ) -> [Option<Duration>; 2] {
        let (conditions, latency) = (self.conditions, self.get_latency(from, to));
        let is_lost = self.iter_cuts(from, to).next().is_some()
            || randomness.sample_chance(conditions.loss_percent);
        let is_duplicated = randomness.sample_chance(conditions.duplicate_percent);
        [!is_lost, !is_lost && is_duplicated].map(|arrives| {
            let is_delayed = randomness.sample_chance(conditions.delayed_percent);
            let max_jitter = match (is_delayed, &self.regions) {
                (true, _) => conditions.max_extra_delay,
                (false, Some(_)) => MAX_REGIONAL_JITTER,
                (false, None) => latency / 4,
            };
            let is_retransmitted = randomness.sample_chance(conditions.retransmitted_percent);
            let delay =
                latency + self.get_retransmission_delay(from, to) * u32::from(is_retransmitted);
            arrives.then(|| delay + randomness.sample_duration(max_jitter))
        })
    }
}
