//! The part of a plan that `handoff recover plan` prints.

use std::collections::BTreeSet;
use std::ops::Range;

use handoff_types::{
    AccountId, Amount, Epoch, Generation, Hash, Height, TransactionId, TrustedHash,
};
use serde::Serialize;

/// What the operators read before they apply a plan.
#[derive(Serialize)]
pub struct PlanSummary {
    pub plan_hash: Hash,
    /// Whether the reports prove that every acknowledged transaction is kept, and its entry intact.
    pub is_lossless: bool,
    pub possible_loss: Vec<String>,
    /// The entries that some report stores and none has verified. They are a `possible_loss` too.
    pub unverified_positions: Vec<Range<u64>>,
    /// Earlier keys may have signed receipts of a lost history, so the nodes hand off until this epoch.
    pub first_trusted_epoch: Option<Epoch>,
    /// The history that the plan begins, if it has a `first_trusted_epoch`.
    pub generation: Option<Generation>,
    /// For the nodes whose state is older than the trusting period.
    pub trusted_hash: TrustedHash,
    pub epoch: Epoch,
    /// The newest committed state on any disk.
    pub height: Height,
    pub log_size: u64,
    pub timestamp_ms: u64,
    /// Transactions after `log_size` that commit when the chain resumes.
    pub certified_transaction_count: usize,
    /// Transactions in blocks for which no report has a certificate. The plan drops those blocks.
    pub uncertified_transactions: BTreeSet<TransactionId>,
    pub stake: Vec<StakeSummary>,
    pub missing_validators: BTreeSet<AccountId>,
    pub reports: Vec<ReportSummary>,
}

#[derive(Serialize)]
pub struct StakeSummary {
    pub epoch: Epoch,
    pub total: Amount,
    pub reported: Amount,
    pub intact: Amount,
}

#[derive(Serialize)]
pub struct ReportSummary {
    pub file: String,
    pub is_intact: bool,
    /// The number of the newest generation that the node knows.
    pub generation: u64,
    pub epoch: Epoch,
    pub height: Height,
    pub log_size: u64,
    /// The entries that the node withholds until it has linked them to the plan's log.
    pub unproven_positions: Option<Range<u64>>,
}
