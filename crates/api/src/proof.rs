//! Handoffs, checkpoints and receipts.
//!
//! Each carries the bytes that are signed or hashed, and readable copies of their fields. `decode`
//! reads the bytes and refuses copies that differ from them. It verifies no signature.

use handoff_crypto::ThresholdSignature;
use handoff_types::{
    Checkpoint, DecodeError, Domain, Epoch, Generation, GenerationPreimage, GroupKey, Hash, Height,
    Receipt, SignedCheckpoint, SignedHandoff, decode, encode,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Entry;

fn create_inconsistency_error() -> DecodeError {
    DecodeError("a JSON field differs from the signed or hashed bytes".into())
}

/// Returns `decoded` if `json` is its JSON form.
fn require_consistency<Json, T>(json: &Json, decoded: T) -> Result<T, DecodeError>
where
    Json: PartialEq + for<'a> From<&'a T>,
{
    let is_consistent = Json::from(&decoded) == *json;
    is_consistent.then_some(decoded).ok_or_else(create_inconsistency_error)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Handoff {
    /// The epoch entered.
    pub epoch: Epoch,
    pub group_key: GroupKey,
    /// The signed bytes.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub message: Vec<u8>,
    /// `S ‖ R`, by the key of the previous epoch.
    pub signature: ThresholdSignature,
    /// What the message's `transcript_hash` field hashes. It is absent before the chain's first
    /// recovery with a loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation_preimage: Option<GenerationPreimage>,
}

impl From<&SignedHandoff> for Handoff {
    fn from(SignedHandoff { statement, signature }: &SignedHandoff) -> Self {
        Self {
            epoch: statement.epoch,
            group_key: statement.group_key,
            message: statement.encode_message(),
            signature: *signature,
            generation_preimage: None,
        }
    }
}

impl Handoff {
    pub fn decode(&self) -> Result<SignedHandoff, DecodeError> {
        let statement = Domain::Handoff.decode(&self.message)?;
        let handoff = SignedHandoff { statement, signature: self.signature };
        let generation_preimage = (self.generation_preimage.clone())
            .filter(|preimage| preimage.matches_statement(&handoff.statement));
        let is_consistent = Self { generation_preimage, ..Self::from(&handoff) } == *self;
        is_consistent.then_some(handoff).ok_or_else(create_inconsistency_error)
    }
}

/// Consecutive handoffs. Only an empty page means that none followed when the request arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HandoffPage {
    pub handoffs: Vec<Handoff>,
}

impl HandoffPage {
    pub fn decode(&self) -> Result<Vec<SignedHandoff>, DecodeError> {
        self.handoffs.iter().map(Handoff::decode).collect()
    }

    pub fn list_preimages(&self) -> Vec<GenerationPreimage> {
        self.handoffs.iter().filter_map(|handoff| handoff.generation_preimage.clone()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointInfo {
    /// The epoch whose key signed.
    pub epoch: Epoch,
    pub height: Height,
    pub log_size: u64,
    pub log_root: Hash,
    pub timestamp_ms: u64,
    /// The signed bytes.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub message: Vec<u8>,
    pub signature: ThresholdSignature,
}

impl From<&SignedCheckpoint> for CheckpointInfo {
    fn from(SignedCheckpoint { checkpoint, signature }: &SignedCheckpoint) -> Self {
        let Checkpoint { epoch, height, log_size, log_root, timestamp_ms, .. } = *checkpoint;
        let (message, signature) = (checkpoint.encode_message(), *signature);
        Self { epoch, height, log_size, log_root, timestamp_ms, message, signature }
    }
}

impl CheckpointInfo {
    pub fn decode(&self) -> Result<SignedCheckpoint, DecodeError> {
        let checkpoint = Domain::Checkpoint.decode(&self.message)?;
        require_consistency(self, SignedCheckpoint { checkpoint, signature: self.signature })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptInfo {
    pub entry: Entry,
    /// The canonical encoding of `entry`, which the log's Merkle tree hashes.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub leaf: Vec<u8>,
    /// The siblings on the path from the leaf to the checkpoint's `log_root`, lowest first.
    pub proof: Vec<Hash>,
    pub checkpoint: CheckpointInfo,
    /// `prefix` is present if the request has a `log_size`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefix: Option<PrefixProof>,
    /// The node's generation, unless it is 0. No proof covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<u64>,
}

/// The inclusion proof of an entry in a prefix of the log, for a verifier that has that prefix's root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrefixProof {
    pub log_size: u64,
    /// The siblings on the path from the leaf to the root of the first `log_size` entries, lowest first.
    pub proof: Vec<Hash>,
}

impl From<&Receipt> for ReceiptInfo {
    fn from(Receipt { entry, proof, checkpoint }: &Receipt) -> Self {
        Self {
            entry: Entry::new(&checkpoint.checkpoint.chain_id, entry.clone()),
            leaf: encode(entry),
            proof: proof.clone(),
            checkpoint: checkpoint.into(),
            prefix: None,
            generation: None,
        }
    }
}

impl ReceiptInfo {
    pub fn decode(&self) -> Result<Receipt, DecodeError> {
        let (entry, checkpoint) = (decode(&self.leaf)?, self.checkpoint.decode()?);
        let receipt = Receipt { entry, proof: self.proof.clone(), checkpoint };
        require_consistency(&Self { prefix: None, generation: None, ..self.clone() }, receipt)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GenerationList {
    /// They are ordered by `number`, and each is the parent of the next.
    pub generations: Vec<Generation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConsistencyProof {
    /// The root of the old log's last complete subtree, and then its siblings in the new log,
    /// lowest first.
    pub proof: Vec<Hash>,
}
