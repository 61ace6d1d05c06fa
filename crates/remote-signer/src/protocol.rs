//! The messages between a node and its signer.
//!
//! After the handshake, each frame is a `u32` length, a `u64` request id and a Borsh body. Each
//! request gets one response with its id. [`ConsensusRequest`]s are handled in order. A request that the
//! signer's versions lack is refused. `crates/types/README.md` has the rules for changing a message.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, PartialSignature, Transcript, hash_parts};
use handoff_signer::{Seal, VoteRequest};
use handoff_types::{
    Certificate, Checkpoint, Epoch, HandoffStatement, Hash, Height, KeySession, Lineage,
    MultiSignature, ProtocolVersion, PublicKey, RecoveryProof, Round, SafetyRecord, SignedHandoff,
    ValidatorKeys, ValidatorSet, encode,
};
use zeroize::ZeroizeOnDrop;

/// The largest request holds a transcript and two validator sets.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The largest response is a partial signature with all shares of the largest set.
pub const MAX_RESPONSE_BYTES: usize = 2 << 20;
/// Each handoff costs a signature verification, so a request has at most this many.
pub const MAX_HANDOFFS_PER_REQUEST: usize = 64;
/// A host name and a port.
pub const MAX_NODE_NAME_BYTES: usize = 300;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Consensus(ConsensusRequest),
    /// These may verify a transcript, so another thread handles them.
    Dkg(Box<DkgRequest>),
    Failover(FailoverRequest),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum FailoverRequest {
    /// A node's heartbeat.
    Lease(LeaseRequest),
    ListNodes,
    /// Makes that node the next holder of the lease.
    Promote {
        node_name: String,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaseRequest {
    /// Only the operator's commands and the log use it.
    pub node_name: String,
    pub role: NodeRole,
    /// `progress` is `None` while the node loads its state.
    pub progress: Option<NodeProgress>,
}

/// The last response that a node's process has had to a [`LeaseRequest`], on any connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum NodeRole {
    Starting,
    Active { lease_number: u64 },
    Standby,
}

/// The fields are compared in order, and the node with the higher value is more useful.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct NodeProgress {
    /// Whether the node receives messages from any validator. Heights show nothing while the chain is stopped.
    pub has_peers: bool,
    pub generation_number: u64,
    pub height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lease {
    /// The number rises with each change of the holder's process.
    pub number: u64,
    pub generation_number: u64,
    /// The signer's record, if it has had a standby. Its `covered_keys` are those of the last offer.
    pub record: Option<SafetyRecord>,
    /// Whether a recovered node has offered its record since the signer started.
    pub is_record_current: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeStatus {
    pub name: String,
    pub is_active: bool,
    pub is_lagging: bool,
    pub height: Option<Height>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsensusRequest {
    Status,
    IdentityKeys,
    /// Moves the signer to the node's generation and forward by `handoffs`, and describes the node's
    /// live epochs.
    Follow {
        lineage: Lineage,
        /// `recovery_proof` is needed if the signer has signed a history that `lineage` discards.
        recovery_proof: Option<RecoveryProof>,
        handoffs: Vec<SignedHandoff>,
        epochs: Vec<EpochStart>,
    },
    Vote {
        epoch: Epoch,
        request: Box<VoteRequest>,
    },
    /// Makes the record refuse every further signature, and then signs `report_hash`.
    Seal {
        report_hash: Hash,
    },
    /// The record of a node whose keys have all recovered.
    OfferRecord {
        generation_number: u64,
        record: Box<SafetyRecord>,
    },
    /// Asks for [`SignedVotes`]. An intact recovery report needs them.
    SignedVotes,
    /// Asks for the keys that the signer's record has covered since an offer. A new record has none.
    CoveredKeys,
}

impl ConsensusRequest {
    pub fn requires_lease(&self) -> bool {
        matches!(self, Self::Vote { .. } | Self::OfferRecord { .. })
    }
}

/// What a signer needs to vote in an epoch, beyond the handoff that began it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EpochStart {
    pub epoch: Epoch,
    pub validators: Arc<ValidatorSet>,
    pub start_block_hash: Hash,
    pub protocol_version: ProtocolVersion,
}

/// Names a transcript together with the session in which it is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TranscriptId(Hash);

impl TranscriptId {
    pub fn new(session: &KeySession, transcript: &Transcript) -> Self {
        let KeySession { chain_id, epoch, session_id, dealers, recipients } = session;
        let context = (chain_id, epoch, session_id, dealers.get_hash(), recipients.get_hash());
        Self(hash_parts(&[&encode(&context), &transcript.get_hash().0]))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a request is boxed")]
pub enum DkgRequest {
    /// Responds to [`Response::MissingTranscript`].
    LoadTranscript {
        session: KeySession,
        transcript: Transcript,
    },
    Attestation(TranscriptId),
    Ready(TranscriptId),
    Checkpoint {
        key: TranscriptId,
        checkpoint: Checkpoint,
    },
    Endorsement {
        key: TranscriptId,
        next_key: TranscriptId,
        statement: HandoffStatement,
        readiness: MultiSignature,
    },
    Confirmation(TranscriptId, ProtocolVersion),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerStatus {
    /// Oldest first.
    pub keys: Vec<ValidatorKeys>,
    /// Why the signer runs on the keys that it read before.
    pub key_file_error: Option<String>,
    /// The epoch of the last handoff that it has verified.
    pub trusted_epoch: Epoch,
    pub generation_number: u64,
    /// The epochs whose [`EpochStart`] it has, in that generation.
    pub started_epochs: Vec<Epoch>,
    /// The progress of its safety record.
    pub progress: (Epoch, Round),
    /// See [`crate::read_boot_id`].
    pub boot_id: Option<String>,
    /// Whether two nodes have used the signer, so that a node's own record may lack signatures.
    pub has_standby: bool,
}

/// The signer's safety record, which covers the votes that it has signed for any node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedVotes {
    pub generation_number: u64,
    pub record: SafetyRecord,
}

/// The one secret that a signer gives to its node. It has no `Debug`.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct ExportedIdentity {
    #[zeroize(skip)]
    pub keys: ValidatorKeys,
    pub identity_seed: [u8; 32],
    /// See [`handoff_signer::RemoteVoter::is_generated`].
    pub is_generated: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Response {
    Status(SignerStatus),
    IdentityKeys(Vec<ExportedIdentity>),
    Signature(ConsensusSignature),
    PartialSignature(PartialSignature),
    TranscriptLoaded,
    /// The node loads this transcript, and repeats its request.
    MissingTranscript(TranscriptId),
    /// A timeout reported a certificate below this lock.
    Locked(Box<Certificate>),
    Refused(String),
    Seals(Vec<Seal>),
    Lease(Box<Lease>),
    /// Another node holds the lease.
    Standby,
    /// The signer does not know yet whether the holder of the lease still runs.
    LeasePostponed,
    Nodes(Vec<NodeStatus>),
    SignedVotes(Box<SignedVotes>),
    CoveredKeys(Vec<PublicKey>),
}
