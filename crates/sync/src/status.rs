//! What one node knows about its own catch-up and backfill.

use std::ops::Range;
use std::time::Duration;

use handoff_types::{Amount, Epoch, Height, TrustedHash};
use serde::{Deserialize, Serialize};

use crate::StoreStatus;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncStage {
    /// No peer is known to be ahead.
    #[default]
    Idle,
    FetchingBlocks,
    /// Verifying handoff statements, and a checkpoint under the newest key.
    VerifyingHandoffs,
    FetchingSnapshot,
    /// The newest key that this node trusts is older than the trusting period.
    TrustExpired,
}

/// Diagnostics of the local node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncStatus {
    pub stage: SyncStage,
    /// Why catch-up needs the operator, in stage `trust_expired`.
    pub error: Option<String>,
    /// The `--trusted-hash` that nodes of earlier epochs need, if the chain has stopped before this
    /// node's epoch had a signed checkpoint.
    #[serde(default)]
    pub trusted_hash: Option<TrustedHash>,
    /// The newest epoch whose key this node has verified.
    pub verified_epoch: Epoch,
    /// The checkpoint whose snapshot is being fetched.
    pub target_height: Option<Height>,
    pub chunk_count: usize,
    pub missing_chunk_count: usize,
    /// Log entries that backfill has yet to fetch.
    pub missing_entry_count: u64,
    /// The missing positions that no reachable peer holds. Backfill keeps asking for them.
    #[serde(default)]
    pub permanent_gaps: Vec<Range<u64>>,
    /// Why this node keeps entries that `retained_log_entries` would let it delete.
    #[serde(default)]
    pub pruning_error: Option<String>,
    /// The object stores of this node's configuration.
    #[serde(default)]
    pub stores: Vec<StoreStatus>,
    /// Validator sets and transcripts of past epochs that backfill has yet to fetch.
    pub missing_blob_count: usize,
    /// The current stake that reports complete history through this node's last epoch as a
    /// validator. Zero while this node is in the current or the next set.
    pub history_stake: Amount,
    pub history_stake_required: Amount,
    /// This node is in neither the current nor the next set, and `history_stake` is sufficient.
    pub is_safe_to_remove: bool,
    /// The monotonic time from which `is_safe_to_remove` must not be repeated to a client.
    #[serde(skip)]
    pub removal_expires_at: Option<Duration>,
    /// How often the archives have begun to verify this node's entries again, if its removal depends
    /// on them. Each pass begins when the previous one is complete.
    #[serde(default)]
    pub audit_pass_count: Option<u64>,
    /// Why `is_safe_to_remove` cannot become true without the operator.
    #[serde(default)]
    pub removal_error: Option<String>,
}

impl SyncStatus {
    /// Counts the entries in `permanent_gaps`.
    pub fn count_lost_entries(&self) -> u64 {
        self.permanent_gaps.iter().map(|gap| gap.end - gap.start).sum()
    }
}
