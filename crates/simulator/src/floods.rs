//! Floods: streams of messages that each aim at one limit on a node's memory or verification work.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use handoff_consensus::{ConsensusMessage, PartialAggregate, Vote};
use handoff_crypto::SigningKey;
use handoff_dissemination::Shard;
use handoff_engine::{Input, Message, Segment};
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{
    Action, Amount, Barrier, Channel, Epoch, Hash, Header, Height, Nonce, Payload, Peer, PublicKey,
    Round, SharedPayload, Transaction, TransactionBody, VoteKind, encode, get_encoded_size,
};

use crate::forgery::create_proposal_message;
use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::{GENESIS_TIME_MS, NodeIndex, Simulation};

const INVALID_TRANSACTION_COUNT: usize = 8192;
const UNFUNDED_TRANSFER_COUNT: usize = 200;
/// The number of small messages in one volley.
const SMALL_MESSAGE_COUNT: usize = 64;
const SHARD_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flood {
    /// Forwards a `set_address` transaction whose address has 2 MiB.
    OversizedAddresses,
    /// Forwards 8,192 transactions of existing accounts with invalid signatures.
    InvalidTransactions,
    /// Forwards valid transfers from accounts that do not exist.
    UnfundedTransfers,
    /// Sends certificates for later rounds with invalid signatures.
    InvalidCertificates,
    /// Sends such certificates for the next epoch. Nodes hold them until that epoch begins.
    NextEpochCertificates,
    /// Inclusion requests with invalid transactions, and with barriers that it never forwarded.
    InvalidInclusionRequests,
    /// Inclusion requests with such barriers alone, which no node can tell from valid ones.
    BarrierInclusionRequests,
    /// Sends invalid votes and partial aggregates, for the newest block and for unknown ones.
    InvalidVotes,
    /// Sends shards that no proposal names.
    UnusedShards,
    /// Sends full proposals for later rounds of the current epoch.
    FutureProposals,
    /// Sends full proposals for the next epoch.
    NextEpochProposals,
    /// Sends barriers, localities, subscriptions, probes and requests for blocks.
    Requests,
    /// Repeats the latest valid messages of all nodes, on every channel.
    Replays,
}

impl Flood {
    pub const ALL: [Self; 13] = [
        Self::OversizedAddresses,
        Self::InvalidTransactions,
        Self::UnfundedTransfers,
        Self::InvalidCertificates,
        Self::NextEpochCertificates,
        Self::InvalidInclusionRequests,
        Self::BarrierInclusionRequests,
        Self::InvalidVotes,
        Self::UnusedShards,
        Self::FutureProposals,
        Self::NextEpochProposals,
        Self::Requests,
        Self::Replays,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloodSource {
    Node(NodeIndex),
    /// Each volley comes from a new identity that is in no validator set.
    UnstakedPeers,
}

#[derive(Clone, Debug)]
pub(crate) struct ActiveFlood {
    pub flood: Flood,
    pub source: FloodSource,
    pub victims: Vec<NodeIndex>,
    pub interval: Duration,
}

/// The latest messages that any node sent, for [`Flood::Replays`].
#[derive(Default)]
pub(crate) struct RecentMessages(VecDeque<(Channel, Bytes)>);

impl RecentMessages {
    pub fn add_message(&mut self, channel: Channel, bytes: Bytes) {
        self.0.truncate(SMALL_MESSAGE_COUNT - 1);
        self.0.push_front((channel, bytes));
    }
}

impl Simulation {
    /// Hands `bytes` to `node` at once, from a peer that is no node of the simulation.
    pub fn inject_from_unstaked_peer(
        &mut self,
        identity: PublicKey,
        node: NodeIndex,
        channel: Channel,
        bytes: Bytes,
    ) {
        self.post_input(node, Input::from_message(Peer::new([identity]), channel, bytes));
    }

    /// Sends one volley to each victim, and schedules the next.
    pub(crate) fn send_volley(&mut self, flood_id: u64) {
        let Some(ActiveFlood { flood, source, victims, interval }) =
            self.floods.get(&flood_id).cloned()
        else {
            return;
        };
        self.schedule_event(interval, Event::Volley { flood_id });
        self.count_event("flood volleys");
        let identity = PublicKey(self.randomness.sample_bytes());
        let messages = match flood {
            Flood::Replays => self.recent_messages.0.iter().cloned().collect(),
            _ => Vec::from_iter(
                (self.create_volley(flood, source).iter())
                    .map(|message| (Channel::Consensus, Bytes::from(encode(message)))),
            ),
        };
        for victim in victims {
            for (channel, bytes) in &messages {
                match source {
                    FloodSource::Node(sender) if sender == victim => {}
                    FloodSource::Node(sender) => {
                        self.transmit_bytes(sender, victim, *channel, bytes, Duration::ZERO);
                    }
                    FloodSource::UnstakedPeers => {
                        self.inject_from_unstaked_peer(identity, victim, *channel, bytes.clone());
                    }
                }
            }
        }
    }

    fn create_volley(&mut self, flood: Flood, source: FloodSource) -> Vec<Message> {
        let Some(header) = self.checker.newest_header.clone() else { return Vec::new() };
        match flood {
            Flood::OversizedAddresses => {
                let action = Action::SetAddress { address: "a".repeat(MAX_PAYLOAD_BYTES) };
                vec![Message::Stream(self.forge_transactions(action, 1).into())]
            }
            Flood::InvalidTransactions => {
                let count = INVALID_TRANSACTION_COUNT / 2;
                let mut transactions = self.forge_transactions(Action::Leave {}, count);
                transactions.extend(self.forge_transactions(self.create_transfer(), count));
                vec![Message::Stream(transactions.into())]
            }
            Flood::UnfundedTransfers => {
                let sign_transfer = |_| self.sign_as_unfunded_account(self.create_transfer());
                let transfers: Vec<_> = (0..UNFUNDED_TRANSFER_COUNT).map(sign_transfer).collect();
                vec![Message::Stream(transfers.into())]
            }
            Flood::InvalidInclusionRequests | Flood::BarrierInclusionRequests => {
                let count = if flood == Flood::InvalidInclusionRequests { 16 } else { 0 };
                let create_message = |_| {
                    let transactions = self.forge_transactions(self.create_transfer(), count);
                    let barriers = vec![Barrier(self.randomness.sample_bytes())];
                    Message::InclusionRequest(Segment { barriers, ..transactions.into() })
                };
                (0..SMALL_MESSAGE_COUNT).map(create_message).collect()
            }
            Flood::InvalidCertificates | Flood::NextEpochCertificates => {
                let Some(mut certificate) = self.checker.newest_certificate.clone() else {
                    return Vec::new();
                };
                certificate.quorum.target.epoch.0 +=
                    u64::from(flood == Flood::NextEpochCertificates);
                let create_message = |_| {
                    certificate.quorum.target.round.0 += 1;
                    Message::Consensus(ConsensusMessage::Certificate(certificate.clone()))
                };
                (0..SMALL_MESSAGE_COUNT).map(create_message).collect()
            }
            Flood::InvalidVotes => {
                let Some(certificate) = self.checker.newest_certificate.clone() else {
                    return Vec::new();
                };
                let (votes, mut target) = (certificate.quorum.votes, header.compute_vote_target());
                let create_message = |index| {
                    let kind = self.randomness.sample_choice([VoteKind::Prepare, VoteKind::Commit]);
                    target.round.0 += u64::from(index >= 8);
                    Message::Consensus(match index % 2 {
                        0 => ConsensusMessage::Vote(Vote {
                            kind,
                            target,
                            signature: votes.signature,
                        }),
                        _ => {
                            let partial = PartialAggregate { kind, target, votes: votes.clone() };
                            ConsensusMessage::PartialAggregate(partial)
                        }
                    })
                };
                (0..SMALL_MESSAGE_COUNT).map(create_message).collect()
            }
            Flood::UnusedShards => {
                let create_message = |_| {
                    let block_hash = Hash(self.randomness.sample_bytes());
                    Message::Shard(Shard { block_hash, index: 0, bytes: vec![1; SHARD_BYTES] })
                };
                (0..SMALL_MESSAGE_COUNT / 2).map(create_message).collect()
            }
            Flood::FutureProposals => {
                let offset = self.randomness.sample_choice([1, 2, 8, 30]);
                let round = Round(header.round.0 + offset);
                vec![self.forge_full_proposal(source, Header { round, ..header })]
            }
            Flood::NextEpochProposals => {
                let epoch = Epoch(header.epoch.0 + 1);
                vec![self.forge_full_proposal(source, Header { epoch, ..header })]
            }
            Flood::Requests => {
                let create_message = |index| match index % 5 {
                    0 => Message::Stream(Segment {
                        barriers: vec![Barrier(self.randomness.sample_bytes()); 64],
                        ..Segment::default()
                    }),
                    1 => Message::Locality {
                        anchor: PublicKey(self.randomness.sample_bytes()),
                        vote_delay_ms: 0,
                    },
                    2 => Message::Subscribe,
                    3 => Message::Probe { challenge: Barrier(self.randomness.sample_bytes()) },
                    _ => {
                        Message::FetchBlocks { hash: header.compute_hash(), above: Some(Height(0)) }
                    }
                };
                (0..SMALL_MESSAGE_COUNT).map(create_message).collect()
            }
            Flood::Replays => unreachable!("replays are not created"),
        }
    }

    fn create_transfer(&self) -> Action {
        let recipient = self.chain.get_account(0);
        Action::Transfer { recipient, amount: Amount(1), reference: String::new() }
    }

    fn create_body(&self, key: &SigningKey, action: Action) -> TransactionBody {
        let expires_at_ms = GENESIS_TIME_MS + self.now.as_millis() as u64 + 60_000;
        TransactionBody { sender: key.get_public_key(), nonce: Nonce(0), expires_at_ms, action }
    }

    /// Signs `action` with a new key, whose account has never been credited.
    pub fn sign_as_unfunded_account(&mut self, action: Action) -> Transaction {
        let key = SigningKey::from_seed(&self.randomness.sample_bytes());
        self.create_body(&key, action).sign(&self.chain.chain_id, &key)
    }

    /// Returns distinct transactions of an existing account, with the signature of another one.
    fn forge_transactions(&mut self, action: Action, count: usize) -> Vec<Transaction> {
        let key = self.chain.owners.last().expect("there are spare accounts");
        let signature = key.sign(b"another message");
        let body = self.create_body(key, action);
        let forge_transaction = |_| {
            let nonce = Nonce(self.randomness.sample_u64());
            Transaction { body: TransactionBody { nonce, ..body.clone() }, signature }
        };
        (0..count).map(forge_transaction).collect()
    }

    fn forge_full_proposal(&mut self, source: FloodSource, mut header: Header) -> Message {
        // The whole message has 2 MiB, so that a few of them leave no capacity in a buffer.
        let envelope_bytes =
            get_encoded_size(&create_proposal_message(header.clone(), Default::default()));
        let free_bytes = MAX_PAYLOAD_BYTES - envelope_bytes;
        let transfer_bytes =
            get_encoded_size(&self.forge_transactions(self.create_transfer(), 1)[0]);
        let payload = Payload {
            transactions: self
                .forge_transactions(self.create_transfer(), free_bytes / transfer_bytes),
            barriers: vec![Barrier::default(); free_bytes % transfer_bytes / size_of::<Barrier>()],
            ..Payload::default()
        };
        if let FloodSource::Node(node) = source
            && let validators = &self.get_model().get_current().validators
            && let Some(index) = validators.find_account(&self.get_account(node))
        {
            (header.proposer, header.next_leader) = (index, index);
        }
        header.parent.target.epoch = header.epoch;
        header.payload_hash = payload.compute_hash();
        create_proposal_message(header, SharedPayload::from(payload))
    }
}
