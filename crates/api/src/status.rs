//! Diagnostics. They describe one node, which may be behind the chain, and contain no set or key.

pub use handoff_dkg::{DkgPhase, DkgStatus};
use handoff_types::{
    AccountId, Amount, ChainId, Epoch, Hash, Height, Position, Round, SigningDomain,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DiskUsage, EpochPhase, LateHandoff, MissingValidator, ProtocolStatus, Suspension};

/// Whether a node signs consensus messages after its last start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Recovery {
    /// The node waits for its nonce to commit, or resumes from its disk if the whole chain has stopped.
    AwaitingNonceOrQuorum,
    /// The node's disk has no witness, so it waits for its nonce to commit or for `handoff confirm-intact`.
    AwaitingNonceOrConfirmation,
    /// The node's disk was lost or restored, so it waits for its nonce to commit.
    AwaitingNonce,
    Recovered,
}

/// What shows that a node's safety record is not a restored copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RecordFreshness {
    Unknown,
    /// `handoff confirm-intact` or `max_unwitnessed_downtime_ms`, for this run.
    Confirmed,
    /// A witness outside the data directory, or a recovery in this run.
    Witnessed,
}

/// The local state of one node. `GET /v1/epoch` is the authority on the current epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Always `local`.
    pub scope: String,
    pub software_version: String,
    /// A node before release 0.6.0 omits it.
    pub protocol: Option<ProtocolStatus>,
    pub chain_name: String,
    pub chain_id: ChainId,
    /// The hash tells apart two chains with the same name. A node of release 0.3.0 omits it.
    pub genesis_hash: Option<Hash>,
    /// Whether a transaction's signature should cover `genesis_hash`, because another chain may have
    /// this `chain_id` or the owners have voted to require it.
    #[serde(default)]
    pub needs_bound_signatures: bool,
    /// Changes with `local_epoch`, `phase`, `leader`, `checkpoint_epoch`, `recovery`, `is_ready`
    /// and `has_retired`. Pass it as `changed_from` to wait for the next change.
    pub change_token: u32,
    /// Whether `/health/ready` succeeds.
    pub is_ready: bool,
    pub not_ready_reason: Option<String>,
    /// Which clocks are far from this node's network time.
    pub clock_fault: Option<String>,
    /// The system clock minus network time. It is 0 at a node outside the validator set.
    #[serde(default)]
    pub clock_offset_ms: i64,
    pub recovery: Recovery,
    /// A node before release 0.6.0 omits it.
    pub record_freshness: Option<RecordFreshness>,
    /// A random value that changes with each start. A node before release 0.6.0 omits it.
    pub run_id: Option<Hash>,

    /// Each incident, and each risk of one, as a sentence. The list is empty if all is well.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The time since the last commit, once neither this node nor its peers commit. A node that is
    /// cut off from its peers reports it too.
    pub chain_stopped_for_ms: Option<u64>,
    /// The validators of `local_epoch` that are unreachable or silent, or that cannot vote,
    /// largest first.
    #[serde(default)]
    pub missing_validators: Vec<MissingValidator>,
    /// The chain stops when this reaches a third of `total_stake`.
    #[serde(default)]
    pub missing_stake: Amount,
    /// The validators that claim to vote, but are in no certificate of the last 3 s. A certificate
    /// closes at a quorum, so each is either slower than a quorum or withholds its votes.
    #[serde(default)]
    pub unconfirmed_validators: Vec<AccountId>,
    #[serde(default)]
    pub total_stake: Amount,
    pub late_handoff: Option<LateHandoff>,
    pub disk: Option<DiskUsage>,

    pub local_epoch: Epoch,
    pub phase: EpochPhase,
    /// 0 until the first block.
    pub epoch_start_timestamp_ms: u64,
    pub epoch_duration_ms: u64,
    pub freeze_timestamp_ms: Option<u64>,
    pub transcript_timestamp_ms: Option<u64>,
    pub leader: Option<AccountId>,
    pub round: Round,
    pub height: Height,
    /// The highest height that a peer has claimed lately. Unverified.
    pub peer_height: Height,
    /// Direct connections, also those of observers.
    pub peer_count: usize,
    /// The timestamp of the last executed block.
    pub timestamp_ms: u64,
    pub log_size: u64,
    /// Entries below this position are pruned.
    pub oldest_position: Position,
    /// The entries that this node has yet to backfill.
    pub missing_entry_count: u64,
    /// The epoch of the newest checkpoint that this node has verified.
    pub checkpoint_epoch: Option<Epoch>,
    pub checkpoint_height: Option<Height>,
    pub pending_transaction_count: usize,

    /// This node's validator in `local_epoch`. `null` on a non-voting node.
    pub validator: Option<AccountId>,
    /// The field is present while this node's validator is suspended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspension: Option<Suspension>,
    /// Whether another node holds the lease of this node's remote signer, and so runs its validator.
    #[serde(default)]
    pub is_standby: bool,
    /// Whether the frozen next set names this node.
    pub is_next_validator: bool,
    /// Whether this node is ready, no current, frozen, pending or suspended set names it or a validator
    /// whose keys it has lost, and it has verified a checkpoint under the key of `local_epoch`.
    /// A leaver may stop once this is true. It is also true before
    /// a join, until the first checkpoint height after the join commits.
    pub has_retired: bool,
    /// Whether this node has retired and the current validators report that they have its log.
    pub is_disk_removable: bool,
    pub dkg: DkgStatus,
    /// The progress of catch-up and backfill.
    #[schema(value_type = Object)]
    pub sync: serde_json::Value,
}

impl Status {
    /// Returns the domain in which to sign a transaction for this node's chain.
    pub fn get_signing_domain(&self) -> SigningDomain {
        let genesis_hash = self.genesis_hash.filter(|_| self.needs_bound_signatures);
        SigningDomain { chain_id: self.chain_id, genesis_hash }
    }
}

/// The body of a successful health check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// `live` or `ready`.
    pub status: String,
}

/// The time from submission to commit, for the commits of one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LatencySample {
    /// The start of the second.
    pub timestamp_ms: u64,
    pub commit_count: u64,
    pub median_ms: u64,
    pub max_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LatencySamples {
    /// Oldest first.
    pub samples: Vec<LatencySample>,
}
