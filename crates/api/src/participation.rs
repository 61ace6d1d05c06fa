//! The record of each validator's work in one epoch. `docs/operators/participation.md` explains the figures.

use handoff_types::{AccountId, Epoch, Round, Stake};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Participation {
    pub epoch: Epoch,
    /// Whether the epoch has ended on this node. Until then, every `has_dealt` is false.
    pub has_ended: bool,
    /// The committed blocks from which this node has counted the terms.
    pub block_count: u64,
    /// Whether those are all of the epoch's blocks that this node has passed. The term counts of an
    /// ended epoch are equal on all nodes for which this is true.
    pub has_all_blocks: bool,
    /// The commit certificates from which this node has computed the fractions.
    pub certificate_count: u64,
    /// The latest 16 intervals of 3 s or more between two committed blocks.
    pub stops: Vec<ChainStop>,
    pub validators: Vec<ValidatorParticipation>,
    /// At most one proof for each validator, from the votes that this node has received.
    pub conflicts: Vec<ConflictProof>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorParticipation {
    pub account: AccountId,
    pub stake: Stake,
    /// This node's observation: the fraction of commits at which the validator had signed the
    /// certificate, or reported that it votes. It is `null` if this node could never tell.
    pub vote_fraction: Option<f64>,
    /// This node's observation: the fraction of its certificates that the validator had signed. A
    /// certificate closes at a quorum, so this can be 0 for a healthy validator.
    pub certified_fraction: Option<f64>,
    /// From the committed blocks: the terms that it led, was handed or took over.
    pub led_term_count: u64,
    /// From the committed blocks: those of its terms that a standby took over or a timeout ended.
    pub failed_term_count: u64,
    /// From the committed blocks: its dealing is in the transcript of the next epoch's key. A
    /// transcript closes at half of the stake, so this can be false for a healthy validator.
    pub has_dealt: bool,
    /// The version that it reports on its present connection to this node, if it has one.
    pub software_version: Option<String>,
}

/// The chain times of two consecutive blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainStop {
    pub start_timestamp_ms: u64,
    pub end_timestamp_ms: u64,
}

/// Two commit votes of one validator for different blocks in one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConflictProof {
    pub account: AccountId,
    pub round: Round,
    /// The encoded votes with their signatures, which `handoff verify-conflicts` verifies.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub votes: Vec<u8>,
}
