//! The messages between replicas, on [`Channel::Consensus`].

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::Chain;
use handoff_consensus::{Certificates, ConsensusMessage, Proposal};
use handoff_crypto::Signature;
use handoff_dissemination::{Compressible, Manifest, Shard};
use handoff_mempool::Segment;
use handoff_resume::RecordState;
use handoff_sync::ProgressEvidence;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{
    Announcements, Barrier, Block, Certificate, Channel, CommittedBlocks, Domain, Epoch, Hash,
    Height, PublicKey, ReconfigurationCommand, Round, RoundTripReport, SharedPayload, VoteDomains,
    decode, encode,
};

use crate::{GenerationProof, Host, RelayPlan};

/// A full payload with its header and certificates.
pub const MAX_REPLICA_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + (256 << 10);
/// Above a [`Message::Progress`] with six certificates of the largest set.
const MAX_PERIODIC_BYTES: usize = 4 << 10;

/// How a proposal's payload travels.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Delivery {
    Inline(SharedPayload),
    Shards {
        manifest: Manifest,
        plan: RelayPlan,
    },
    /// The encoded payload after compression, which the gateways pass on like an inline one.
    Compressed(Vec<u8>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A part of the sender's stream, for a proposer.
    Stream(Segment),
    /// A part of the sender's stream, for a gateway, which relays it to the proposers. If no other
    /// gateway gets it, it has the number of a [`Message::StreamReceipt`].
    GatewayStream(Segment, Option<u32>),
    /// A gateway's verified parts of streams, each with its origin.
    RelayedStreams(Compressible<Vec<(PublicKey, Segment)>>),
    /// What the leader has left out. The receiver forwards it too, and complains if it stays out.
    InclusionRequest(Segment),
    /// The sender has queued the [`Message::GatewayStream`] with this number for relaying.
    StreamReceipt(u32),
    /// The number of the sender's generation. A receiver of a newer one responds with its proof.
    Generation {
        number: u64,
        /// The hash of the statement that the sender's operator trusts.
        trusted_hash: Option<Hash>,
    },
    GenerationProof(Box<GenerationProof>),
    Proposal {
        proposal: Box<Proposal>,
        payload: Delivery,
    },
    Shard(Shard),
    Consensus(ConsensusMessage),
    /// Asks for a block and, unless `above` is `None`, for its ancestors above that height.
    FetchBlocks {
        hash: Hash,
        above: Option<Height>,
    },
    /// Newest first.
    Blocks(Vec<Block>),
    /// Asks for [`Message::Progress`].
    Probe {
        challenge: Barrier,
    },
    Progress {
        height: Height,
        certificates: Box<Certificates>,
        /// Those of the next epoch, while both are live.
        next_certificates: Option<Box<Certificates>>,
        /// The newest vote domains of those epochs. Certificates of any other would not verify.
        vote_domains: Vec<Hash>,
        generation_number: u64,
        /// The probe's challenge, if the sender sees no commits either and has reached its resume floor.
        stalled_challenge: Option<Barrier>,
        record_state: RecordState,
    },
    /// An observer asks for [`Message::Committed`] for the next few seconds.
    Subscribe,
    /// The same, for a second copy that the receiver may omit.
    SubscribeAsBackup,
    Unsubscribe,
    Committed(Box<CommittedBlocks>),
    /// The lowest identity near the sender. Peers that name the same one are near each other.
    Locality {
        anchor: PublicKey,
        /// How long the sender's votes usually wait for its threads and its disk.
        vote_delay_ms: u16,
    },
    /// A handoff step. The receiver sends it to the proposers too, and complains if it stays out.
    Command(ReconfigurationCommand),
    RoundTrips {
        epoch: Epoch,
        sequence: u64,
        report: RoundTripReport,
    },
    /// A proposal that its round's aggregators pass on to their groups, and the leader's relays to the other relays.
    SignedProposal {
        proposal: Box<Proposal>,
        payload: Delivery,
        signature: Signature,
    },
    /// Tells a subscriber where to send its transactions.
    Proposers(Vec<PublicKey>),
    /// Precedes the [`Message::Progress`] of a node that has verified a later history. It is a
    /// checkpoint of the recipient's epoch, or the next handoff and a statement that its key has signed.
    FloorProof(Vec<ProgressEvidence>),
    /// Precedes the [`Message::Probe`] of a node that has not recovered, and names its epoch. A peer in
    /// an earlier epoch may have the [`Message::FloorProof`] for that one.
    FloorQuery(Epoch),
    /// Asks a validator to repeat one of its votes for a later round.
    VoteRequest {
        after: (Epoch, Round),
    },
    /// Announcements of the version after that of `epoch`, for a proposer or a joiner's upstream.
    Announcements {
        epoch: Epoch,
        announcements: Announcements,
    },
    /// Asks a validator for [`Message::Lock`] in the epoch and the generation of a vote domain.
    LockQuery {
        domain: Hash,
        nonce: Barrier,
    },
    /// The sender had signed no commit vote above `round` when it received `nonce`.
    Lock {
        domain: Hash,
        nonce: Barrier,
        round: Round,
    },
    /// Asks a member of `epoch` for [`Message::PlanAttestation`].
    PlanQuery {
        plan_hash: Hash,
        epoch: Epoch,
    },
    /// The sender has applied that recovery plan, and its record covers every vote of its own in `epoch`.
    PlanAttestation {
        plan_hash: Hash,
        epoch: Epoch,
    },
    /// Asks the relay of a parity shard for the [`Message::Shard`] that it holds back.
    ShardRequest {
        block_hash: Hash,
        shard_index: u8,
    },
}

/// Returns what a leader signs for [`Message::SignedProposal`]. The header covers an inline payload.
pub fn hash_proposal(domains: &VoteDomains, proposal: &Proposal, payload: &Delivery) -> Hash {
    let delivery = (!matches!(payload, Delivery::Inline(_))).then_some(payload);
    Domain::Proposal.hash(&(domains.newest, proposal, delivery))
}

impl Message {
    /// Whether `bytes` begin like one of the first five variants, which the payload actor handles.
    pub(crate) fn is_stream_encoding(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(0..5))
    }

    /// Whether `bytes` begin like [`Message::Generation`] or [`Message::GenerationProof`].
    pub(crate) fn is_generation_encoding(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(5..7))
    }

    /// Whether `bytes` are a ping, a progress probe or a response to one. No commit waits for those.
    pub fn is_periodic_encoding(bytes: &[u8]) -> bool {
        bytes.len() <= MAX_PERIODIC_BYTES
            && matches!(
                decode(bytes),
                Ok(Self::Probe { .. }
                    | Self::Progress { .. }
                    | Self::Consensus(
                        ConsensusMessage::Ping { .. } | ConsensusMessage::Pong { .. }
                    ))
            )
    }

    /// Returns the epoch of a message that only one epoch's consensus can handle.
    pub fn get_epoch(&self) -> Option<Epoch> {
        match self {
            Self::Proposal { proposal, .. } | Self::SignedProposal { proposal, .. } => {
                Some(proposal.header.epoch)
            }
            Self::Consensus(message) => Some(message.get_epoch()),
            _ => None,
        }
    }

    /// Returns a message that claims the head of `chain`. It counts toward no resumption.
    pub fn advertise_head(chain: &Chain) -> Self {
        let view = chain.get_view();
        let highest = Certificate::for_epoch_start(view.get_epoch(), view.start_block_hash);
        Self::Progress {
            height: chain.get_head().height,
            certificates: Box::new(Certificates { highest, commit: None, timeout: None }),
            next_certificates: None,
            vote_domains: vec![view.build_vote_domains(&view.lineage).newest],
            generation_number: view.lineage.get_number(),
            stalled_challenge: None,
            record_state: RecordState::Missing,
        }
    }

    pub(crate) fn send(&self, recipients: &[PublicKey], host: &mut dyn Host) {
        if !recipients.is_empty() {
            host.send(recipients, Channel::Consensus, encode(self));
        }
    }
}
