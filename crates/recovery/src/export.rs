//! The validator sets, the parameters and the balances of a stopped node, as text files.
//!
//! A node acknowledges a transaction before its commit record is durable, so the export also executes
//! the certified blocks that a recovery [`Plan`] would keep.

use std::path::Path;

use handoff_chain::Snapshot;
use handoff_ledger::LedgerQueries;
use handoff_node::files::{
    Config, FileError, WriteMode, read_genesis, write_balances, write_json, write_toml,
};
use handoff_storage::has_journal_file;
use handoff_types::{AccountId, Amount, Epoch, Hash, Height, Parameters, Validator};
use serde::Serialize;

use crate::{NamedReport, Plan, RecoveryError, Report, StoppedNode};

const UNPROVEN_EXPORT_WARNING: &str = "Another disk may hold later transactions. To exclude that, \
    pass the reports of `handoff recover report --intact` from a third or more of the stake.";
const EXPORT_FORMAT_VERSION: u32 = 1;
/// A run without the exporting node leaves no trace in an export's inputs, so reports expire.
const MAX_REPORT_AGE_MINUTES: u64 = 60;

/// Identifies the exported state.
#[derive(Serialize)]
pub struct ExportSummary {
    /// Whether the reports prove that the state includes every acknowledged transaction.
    is_lossless: bool,
    possible_loss: Vec<String>,
    genesis_hash: Hash,
    epoch: Epoch,
    height: Height,
    timestamp_ms: u64,
    log_size: u64,
    state_root: Hash,
    account_count: usize,
    /// The sum of the balances, the pending set's stake and the unbonding stake.
    supply: Amount,
}

#[derive(Serialize)]
struct UnbondingStake {
    account: AccountId,
    amount: Amount,
}

#[derive(Serialize)]
struct ValidatorsFile<'a> {
    format_version: u32,
    #[serde(flatten)]
    summary: &'a ExportSummary,
    current_set: &'a [Validator],
    frozen_set: Option<&'a [Validator]>,
    pending_set: Vec<&'a Validator>,
    unbonding: Vec<UnbondingStake>,
}

/// Returns why the chain may have run since a report was written. Any of the other reports
/// may then be as old, so that they prove nothing together.
pub(crate) fn describe_outdated_reports(plan: &Plan, own_report: &Report) -> Option<String> {
    let max_age_ms = MAX_REPORT_AGE_MINUTES * 60_000;
    let min_time_ms = own_report.written_at_ms.map(|now_ms| now_ms.saturating_sub(max_age_ms));
    let is_expired = |report: &Report| report.is_intact && report.written_at_ms < min_time_ms;
    let cause = if plan.reports.iter().any(is_expired) {
        format!("An intact report is not from the last {MAX_REPORT_AGE_MINUTES} minutes")
    } else if plan.reports.iter().any(|report| report.has_state(&own_report.state)) {
        format!("Validator {} has voted since its report", plan.list_outdated_validators().first()?)
    } else {
        "No report matches this node's present state".to_owned()
    };
    Some(format!(
        "{cause}, so the reports may be outdated. Stop every node, and write all reports again, \
         also that of this node."
    ))
}

/// Returns the parameters after every change that has passed, whatever its effective epoch.
pub(crate) fn get_last_parameters(state: &Snapshot) -> Parameters {
    let last_change = state.summarize_governance().scheduled_parameters.pop();
    last_change.map_or_else(|| state.get_parameters().clone(), |(_, parameters)| parameters)
}

/// Returns the pending set and the unbonding stake. The stake of a departing member counts as
/// unbonding, so that the set meets `max_validators`.
pub(crate) fn partition_stake(state: &Snapshot) -> (Vec<&Validator>, Vec<(AccountId, Amount)>) {
    let departing_accounts = state.summarize_governance().departing_validators;
    let (departing, remaining): (Vec<_>, _) =
        state.iter_pending_set().partition(|member| departing_accounts.contains(&member.account));
    let departing = departing.iter().map(|member| (member.account, Amount(member.stake.0.into())));
    (remaining, state.iter_unbonding_stake().chain(departing).collect())
}

/// Writes `validators.json`, `parameters.toml` and `balances.csv`. It overwrites no file.
///
/// Unless `accepts_loss` is set, it fails if `reports` do not prove the state lossless or, without
/// reports, if the node's own files show that something is missing.
pub fn export_state(
    config: Config,
    mut reports: Vec<NamedReport>,
    accepts_loss: bool,
    output_directory: &Path,
) -> Result<ExportSummary, RecoveryError> {
    let path = config.data_directory.clone();
    let describe_empty = || FileError::new(&path, "has no committed block; export another node");
    if !has_journal_file(&path) {
        return Err(describe_empty().into());
    }
    let (genesis, has_reports) = (read_genesis(&config.genesis_file)?, !reports.is_empty());
    let (node, mut possible_loss) = (StoppedNode::open(config)?, Vec::new());
    let own_report = node.build_anonymous_report()?;
    if !has_reports {
        let (name, reason) = (path.display().to_string(), own_report.state.find_rollback_reason());
        possible_loss
            .extend(reason.map(|reason| format!("{name} is not intact, because {reason}.")));
        reports.push((name, own_report.clone()));
    }
    let mut plan = Plan::merge_reports(&genesis, reports)?;
    node.check_reported_heads(&plan)?;
    let mut chain = node.chain;
    if plan.reports.iter().all(|report| report.conflict.is_none()) {
        possible_loss.extend(own_report.describe_conflict(&path.display().to_string()));
    }
    if has_reports {
        plan.assess_stake();
        possible_loss.extend(describe_outdated_reports(&plan, &own_report));
    }
    let (expected, actual) = (plan.summary.height, chain.get_head().height);
    if actual < expected {
        return Err(RecoveryError::BehindReport { expected, actual });
    }
    for block in &plan.blocks {
        // This skips the blocks past an epoch's boundary, and those after an incomplete tail.
        if chain.get_view().is_next_block(&chain.get_head(), &block.header) {
            chain.execute_block(block);
        }
    }
    if chain.get_head().height == Height(0) {
        return Err(describe_empty().into());
    }
    possible_loss.extend(plan.summary.possible_loss);
    if !possible_loss.is_empty() && !accepts_loss {
        return Err(RecoveryError::PossibleLoss(possible_loss));
    }
    possible_loss.extend((!has_reports).then(|| UNPROVEN_EXPORT_WARNING.to_owned()));

    let (state, checkpoint) = (chain.get_view(), chain.compute_checkpoint());
    let summary = ExportSummary {
        is_lossless: possible_loss.is_empty(),
        possible_loss,
        genesis_hash: chain.get_genesis_hash(),
        epoch: checkpoint.epoch,
        height: checkpoint.height,
        timestamp_ms: checkpoint.timestamp_ms,
        log_size: checkpoint.log_size,
        state_root: checkpoint.state_root,
        account_count: chain.get_account_count(),
        supply: chain.compute_supply(),
    };
    let (pending_set, unbonding) = partition_stake(&chain);
    let file = ValidatorsFile {
        format_version: EXPORT_FORMAT_VERSION,
        summary: &summary,
        current_set: state.get_validators().get_members(),
        frozen_set: state.get_next_validators().map(|set| set.get_members()),
        pending_set,
        unbonding: unbonding
            .into_iter()
            .map(|(account, amount)| UnbondingStake { account, amount })
            .collect(),
    };
    write_json(&output_directory.join("validators.json"), &file, WriteMode::CreateNew)?;
    let parameters_path = output_directory.join("parameters.toml");
    write_toml(&parameters_path, &get_last_parameters(&chain), WriteMode::CreateNew)?;
    let balances: Vec<_> = chain.iter_balances().collect();
    write_balances(&output_directory.join("balances.csv"), &balances)?;
    Ok(summary)
}
