//! What the group key signs (handoff statements and checkpoints) and the entries of a handoff.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{
    CryptoError, GroupKey, Hash, ThresholdSignature, Transcript, verify_threshold_signature,
};

use crate::{
    CertificateError, ChainId, Domain, Epoch, Height, KeySession, LogEntry, MultiSignature,
    Threshold, planted_bug,
};

/// The old group key's endorsement of the next epoch's set and key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoffStatement {
    pub chain_id: ChainId,
    /// The epoch entered.
    pub epoch: Epoch,
    pub validator_set_hash: Hash,
    pub group_key: GroupKey,
    pub transcript_hash: Hash,
    /// The log after the block that committed the transcript.
    pub log_size: u64,
    pub log_root: Hash,
    /// The timestamp of that block.
    pub timestamp_ms: u64,
    /// The hash of the previous statement, or the genesis hash.
    pub previous_hash: Hash,
}

impl HandoffStatement {
    pub fn encode_message(&self) -> Vec<u8> {
        Domain::Handoff.encode(self)
    }

    pub fn compute_hash(&self) -> Hash {
        Domain::Handoff.hash(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHandoff {
    pub statement: HandoffStatement,
    /// By the group key of the epoch before `statement.epoch`.
    pub signature: ThresholdSignature,
}

/// A summary of committed state after one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub chain_id: ChainId,
    /// The epoch whose key signs. After a switch block, that is the epoch entered.
    pub epoch: Epoch,
    pub height: Height,
    pub block_hash: Hash,
    pub log_size: u64,
    pub log_root: Hash,
    pub state_root: Hash,
    pub timestamp_ms: u64,
}

impl Checkpoint {
    pub fn encode_message(&self) -> Vec<u8> {
        Domain::Checkpoint.encode(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCheckpoint {
    pub checkpoint: Checkpoint,
    pub signature: ThresholdSignature,
}

/// Proves that an entry is in the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub entry: LogEntry,
    pub proof: Vec<Hash>,
    pub checkpoint: SignedCheckpoint,
}

/// Proves with one multiproof that some entries are in the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedPage {
    /// In the order of their positions.
    pub entries: Vec<LogEntry>,
    /// See [`crate::merkle::compute_multiproof_root`].
    pub proof: Vec<Hash>,
    pub checkpoint: SignedCheckpoint,
    /// The start of the next page.
    pub next_position: crate::Position,
}

/// A transcript that at least one honest outgoing validator has verified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CertifiedTranscript {
    pub session_id: Hash,
    pub transcript: Arc<Transcript>,
    pub attestations: MultiSignature,
}

impl CertifiedTranscript {
    /// Verifies the attestations, not the transcript.
    pub fn verify(&self, session: &KeySession) -> Result<(), CertificateError> {
        let message = session.encode_attestation_message(&self.transcript.get_hash());
        self.attestations.verify(&session.dealers, Threshold::OneThird, &message)
    }
}

/// A certified transcript with which the incoming set can take over. Once it is committed, nothing
/// that the incoming validators do or omit can prevent their epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadyTranscript {
    pub certified: CertifiedTranscript,
    /// From more than 2/3 of the incoming stake.
    pub readiness: MultiSignature,
}

impl ReadyTranscript {
    /// Verifies the attestations and the `Ready` signatures, not the transcript.
    pub fn verify(&self, session: &KeySession) -> Result<(), CertificateError> {
        if !planted_bug!("no-attestation-check") {
            self.certified.verify(session)?;
        }
        if planted_bug!("no-readiness-check") {
            return Ok(());
        }
        let message = session.encode_ready_message(&self.certified.transcript.get_hash());
        self.readiness.verify(&session.recipients, Threshold::TwoThirds, &message)
    }
}

/// The entry that ends an epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Switch {
    pub handoff: SignedHandoff,
    /// Repeats [`ReadyTranscript::readiness`]. Release 0.3.0 signed the statement here instead.
    pub readiness: MultiSignature,
}

/// A group key together with the chain and epoch that its verifier trusts it for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochKey {
    pub chain_id: ChainId,
    pub epoch: Epoch,
    pub group_key: GroupKey,
}

impl EpochKey {
    pub fn verify(
        &self,
        message: &[u8],
        signature: &ThresholdSignature,
    ) -> Result<(), CryptoError> {
        let Self { chain_id, epoch, group_key } = self;
        verify_threshold_signature(&chain_id.0, epoch.0, group_key, message, signature)
    }
}
