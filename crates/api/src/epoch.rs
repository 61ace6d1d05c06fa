//! Epochs and validator sets.

use std::sync::Arc;

use handoff_crypto::Transcript;
use handoff_types::{
    AccountId, Amount, Epoch, GroupKey, Hash, Position, ProtocolVersion, Validator, ValidatorSet,
    hex_encoded,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EpochPhase {
    Active,
    /// The next set is fixed, and its key waits for the DKG and for that set's readiness.
    Frozen,
    /// The next key is fixed, and the switch waits for the old key's endorsement.
    KeyCommitted,
    /// A later epoch has started.
    Ended,
}

impl From<&handoff_types::Phase> for EpochPhase {
    fn from(phase: &handoff_types::Phase) -> Self {
        match phase {
            handoff_types::Phase::Active => Self::Active,
            handoff_types::Phase::Frozen { .. } => Self::Frozen,
            handoff_types::Phase::KeyCommitted { .. } | handoff_types::Phase::Switching { .. } => {
                Self::KeyCommitted
            }
        }
    }
}

fn get_first_epoch_version() -> ProtocolVersion {
    ProtocolVersion::FIRST_EPOCH_VERSION
}

/// A started epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochInfo {
    pub epoch: Epoch,
    pub phase: EpochPhase,
    /// The version with which the epoch began. It is 4 if release 0.5.0 or an earlier one began it.
    #[serde(default = "get_first_epoch_version")]
    pub protocol_version: ProtocolVersion,
    /// The newer version that the freeze has selected for the next epoch. It is final from phase
    /// `key_committed` on, and becomes null if the transcript commits without enough confirmations.
    #[serde(default)]
    pub next_protocol_version: Option<ProtocolVersion>,
    pub group_key: GroupKey,
    pub validator_set_hash: Hash,
    /// Ordered by account.
    pub validators: Vec<Validator>,
    pub total_stake: Amount,
    pub start_position: Position,
    pub start_timestamp_ms: u64,
    /// The first position whose stake change takes effect two epochs after this one.
    pub freeze_position: Option<Position>,
    pub freeze_timestamp_ms: Option<u64>,
    /// The members that this epoch's freeze has suspended, in increasing order. It is omitted if there
    /// are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended_validators: Vec<AccountId>,
    /// When the next epoch's transcript was committed.
    pub transcript_timestamp_ms: Option<u64>,
    /// When the next epoch started.
    pub end_timestamp_ms: Option<u64>,
    /// The transcript that produced `group_key`.
    pub transcript_hash: Hash,
    pub transcript_bytes: usize,
    /// The accounts that dealt it: validators of the previous epoch, or of epoch 0 for epoch 0.
    pub dealers: Vec<AccountId>,
    pub dealer_stake: Amount,
    pub dealer_stake_required: Amount,
}

/// The fields of [`EpochInfo`] that are fixed when the epoch starts. The epoch may have ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochStart {
    pub epoch: Epoch,
    pub group_key: GroupKey,
    pub validator_set_hash: Hash,
    pub validators: Vec<Validator>,
    pub total_stake: Amount,
    pub start_position: Position,
    /// Epoch 0 starts at its first block, so this is null on a node that lacks that block.
    pub start_timestamp_ms: Option<u64>,
    pub transcript_hash: Hash,
    pub transcript_bytes: usize,
    pub dealers: Vec<AccountId>,
    pub dealer_stake: Amount,
    pub dealer_stake_required: Amount,
}

impl From<EpochInfo> for EpochStart {
    fn from(info: EpochInfo) -> Self {
        Self {
            epoch: info.epoch,
            group_key: info.group_key,
            validator_set_hash: info.validator_set_hash,
            validators: info.validators,
            total_stake: info.total_stake,
            start_position: info.start_position,
            start_timestamp_ms: Some(info.start_timestamp_ms).filter(|time_ms| *time_ms > 0),
            transcript_hash: info.transcript_hash,
            transcript_bytes: info.transcript_bytes,
            dealers: info.dealers,
            dealer_stake: info.dealer_stake,
            dealer_stake_required: info.dealer_stake_required,
        }
    }
}

/// The key shares of an epoch, and what their rounding means in stake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochWeights {
    pub epoch: Epoch,
    /// The share count of each validator, in the set's order.
    pub weights: Vec<usize>,
    pub total_weight: usize,
    /// The share count that a signature needs.
    pub threshold: usize,
    pub total_stake: Amount,
    /// The least stake of any coalition that can sign.
    pub min_forging_stake: Amount,
    /// The least stake with which every coalition can sign.
    pub always_signing_stake: Amount,
}

/// With the two validator sets, everything that verifying an epoch's DKG needs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EpochTranscript {
    pub epoch: Epoch,
    /// The hash of the freeze block or of the last block that dropped a member. For epoch 0, that
    /// of the genesis specification.
    pub anchor_hash: Hash,
    #[serde(with = "hex_encoded")]
    #[schema(value_type = String)]
    pub transcript: Arc<Transcript>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FutureSet {
    /// The epoch in which the set takes effect.
    pub epoch: Epoch,
    pub validator_set_hash: Hash,
    pub validators: Vec<Validator>,
}

impl FutureSet {
    pub fn new(epoch: Epoch, set: &ValidatorSet) -> Self {
        Self { epoch, validator_set_hash: set.get_hash(), validators: set.get_members().to_vec() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NextValidators {
    pub current_epoch: Epoch,
    /// The next epoch's set, from the freeze on.
    pub frozen: Option<FutureSet>,
    /// The set with every accepted stake change applied. The next freeze fixes it.
    pub pending: FutureSet,
}
