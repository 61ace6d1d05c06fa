//! The messages of [`handoff_types::Channel::Keys`]. The connection authenticates their sender.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, Dealing, PartialSignature, PartialSum, Transcript};
use handoff_types::{Checkpoint, Epoch, Hash, Height, SignedCheckpoint, Signers, ValidatorIndex};

use crate::DkgPhase;

/// What the wire carries.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    /// The sender's current epoch. It tells an early message from a stale one.
    pub epoch: Epoch,
    pub message: Message,
}

impl Envelope {
    pub fn new(epoch: Epoch, message: Message) -> Self {
        Self { epoch, message }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From an aggregator to a dealer whose dealing it lacks.
    DealingRequest {
        session_id: Hash,
    },
    /// From its dealer to an aggregator or a relay.
    Dealing {
        session_id: Hash,
        dealing: Dealing,
    },
    /// From an aggregator. It and the first collectors get the attestations and `Ready` signatures.
    Candidate {
        session_id: Hash,
        transcript: Transcript,
    },
    /// Takes the place of a repeated [`Self::Candidate`], which is far larger.
    CandidateOffer {
        session_id: Hash,
        transcript_hash: Hash,
    },
    /// Responds to an offer of a candidate that the sender does not hold.
    CandidateRequest {
        session_id: Hash,
    },
    Attestation {
        session_id: Hash,
        transcript_hash: Hash,
        signature: ConsensusSignature,
    },
    /// From an outgoing validator to the collectors: its part of the old key's signature.
    Endorsement {
        statement_hash: Hash,
        partial: PartialSignature,
    },
    /// From an incoming validator that has verified a candidate. Without a signature, it
    /// reports that the sender lacks only connections to the incoming set.
    Ready {
        session_id: Hash,
        transcript_hash: Hash,
        signature: Option<ConsensusSignature>,
        /// `confirmation` accompanies `signature` if the sender supports the version that the freeze selected.
        confirmation: Option<ConsensusSignature>,
    },
    /// From the first collectors to every peer while a phase is late. Only diagnostics use it.
    Progress {
        session_id: Hash,
        progress: Progress,
    },
    CheckpointPart {
        checkpoint: Checkpoint,
        partial: PartialSignature,
    },
    /// Asks for the newest signed checkpoint, if it has at least `min_height`.
    CheckpointRequest {
        min_height: Height,
    },
    Checkpoint(SignedCheckpoint),
    /// From an aggregator to the relays of a group whose dealings it lacks.
    PartialSumRequest {
        session_id: Hash,
    },
    /// From a relay to an aggregator: the verified sum of dealings of the relay's group.
    PartialSum {
        session_id: Hash,
        sum: PartialSum,
    },
    /// From a relay to its group: a candidate that the relay has verified.
    RelayedCandidate {
        session_id: Hash,
        aggregator: ValidatorIndex,
        transcript: Transcript,
    },
}

impl Message {
    pub(crate) fn get_session_id(&self) -> Option<Hash> {
        match self {
            Self::DealingRequest { session_id }
            | Self::Dealing { session_id, .. }
            | Self::PartialSumRequest { session_id, .. }
            | Self::PartialSum { session_id, .. }
            | Self::RelayedCandidate { session_id, .. }
            | Self::Candidate { session_id, .. }
            | Self::CandidateOffer { session_id, .. }
            | Self::CandidateRequest { session_id }
            | Self::Attestation { session_id, .. }
            | Self::Ready { session_id, .. }
            | Self::Progress { session_id, .. } => Some(*session_id),
            Self::Endorsement { .. }
            | Self::CheckpointPart { .. }
            | Self::CheckpointRequest { .. }
            | Self::Checkpoint(_) => None,
        }
    }

    /// The only phase in which the message has an effect, if there is one.
    pub(crate) fn get_phase(&self) -> Option<DkgPhase> {
        match self {
            Self::DealingRequest { .. }
            | Self::Dealing { .. }
            | Self::PartialSumRequest { .. }
            | Self::PartialSum { .. }
            | Self::RelayedCandidate { .. }
            | Self::Candidate { .. }
            | Self::CandidateOffer { .. }
            | Self::CandidateRequest { .. }
            | Self::Attestation { .. }
            | Self::Ready { .. } => Some(DkgPhase::Frozen),
            Self::Endorsement { .. } => Some(DkgPhase::KeyCommitted),
            Self::Progress { .. }
            | Self::CheckpointPart { .. }
            | Self::CheckpointRequest { .. }
            | Self::Checkpoint(_) => None,
        }
    }
}

/// The validators from which one collector has received each kind of message.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub dealers: Signers,
    pub attesters: Signers,
    pub endorsers: Signers,
    /// Incoming validators that have the state and their shares.
    pub prepared: Signers,
    /// Incoming validators that have signed `Ready`.
    pub ready: Signers,
}
