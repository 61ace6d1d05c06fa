//! The validator sets, the parameters and the balances of a stopped node, as text files.
//!
//! A node acknowledges a transaction before its commit record is durable, so the export also executes
//! the certified blocks that a recovery [`Plan`] would keep. Only sealed reports prove that the chain
//! has no later block, because any other node can run again.

use std::fs::remove_file;
use std::path::{Path, PathBuf};

use handoff_api::ValidatorProfile;
use handoff_chain::{Application, Snapshot};
use handoff_node::files::{
    Config, FileError, WriteMode, read_genesis, write_balances, write_json, write_public_file,
    write_toml,
};
use handoff_staking::{GovernanceSummary, Staking};
use handoff_storage::has_journal_file;
use handoff_types::{AccountId, Amount, Epoch, Hash, Height, Parameters, Validator};
use serde::Serialize;

use crate::{NamedReport, Plan, RecoveryError, StoppedNode};

#[derive(Serialize)]
struct ExportedParameters {
    #[serde(flatten)]
    parameters: Parameters,
    /// `parameters` omits a 0, and a ceremony replaces an omitted value with its default.
    #[serde(skip_serializing_if = "Option::is_none")]
    max_inactive_epochs: Option<u32>,
}

const UNPROVEN_EXPORT_WARNING: &str = "Another disk may hold later transactions. To exclude that, \
    pass the reports of `handoff recover report --intact --seal GENESIS_HASH` from \
    a third or more of the stake.";
const EXPORT_FORMAT_VERSION: u32 = 1;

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
    profiles: Vec<ValidatorProfile>,
}

fn summarize_governance(state: &Snapshot) -> Option<GovernanceSummary> {
    Some(Staking::find_in_snapshot(state)?.summarize_governance(state.get_context()))
}

/// Returns the parameters after every change that has passed, whatever its effective epoch.
pub(crate) fn get_last_parameters(state: &Snapshot) -> Parameters {
    let last_change =
        summarize_governance(state).and_then(|mut summary| summary.scheduled_parameters.pop());
    last_change.map_or_else(|| state.get_next_parameters().clone(), |(_, parameters)| parameters)
}

/// Returns the pending set and the unbonding stake. The stake of a departing or a suspended member
/// counts as unbonding, so that the set meets `max_validators` and has no validator that is known to be down.
pub(crate) fn partition_stake(state: &Snapshot) -> (Vec<&Validator>, Vec<(AccountId, Amount)>) {
    let departing_accounts =
        summarize_governance(state).map_or(Vec::new(), |summary| summary.departing_validators);
    let (departing, remaining): (Vec<_>, _) = state
        .list_pending_validators()
        .into_iter()
        .partition(|member| departing_accounts.contains(&member.account));
    let suspended = state.get_validator_policy().get_suspended_set();
    let departing =
        (departing.into_iter().chain(suspended.into_iter().flat_map(|set| set.values())))
            .map(|member| (member.account, Amount(member.stake.0.into())));
    let releases = Staking::find_in_snapshot(state).into_iter().flat_map(Staking::iter_unreleased);
    let unbonding = releases.map(|release| (release.account, Amount(release.stake.0.into())));
    (remaining, unbonding.chain(departing).collect())
}

/// The files that one export has created.
struct OutputFiles<'a> {
    directory: &'a Path,
    created_paths: Vec<PathBuf>,
}

impl OutputFiles<'_> {
    /// If `write_file` fails, it removes the earlier files, so that the export can be repeated.
    fn create_file(
        &mut self,
        file_name: &str,
        write_file: impl FnOnce(&Path) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let path = self.directory.join(file_name);
        write_file(&path).inspect_err(|_| {
            // A file that remains is named by the next export's error.
            self.created_paths.iter().for_each(|created_path| _ = remove_file(created_path));
        })?;
        self.created_paths.push(path);
        Ok(())
    }
}

/// Writes `validators.json`, `parameters.toml`, `balances.csv` and the application's own file. It
/// overwrites no file, and leaves none after a failed write.
///
/// Unless `accepts_loss` is set, it fails if `reports` do not prove the state lossless or, without
/// reports, if the node's own files show that something is missing.
pub fn export_state<A: Application>(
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
    let (node, mut possible_loss) = (StoppedNode::open_state::<A>(config, false)?, Vec::new());
    let own_report = node.build_anonymous_report()?;
    let name = path.display().to_string();
    if !has_reports {
        let reason = own_report.state.find_rollback_reason();
        possible_loss
            .extend(reason.map(|reason| format!("{name} is not intact, because {reason}.")));
    }
    // This node's own files pass the same checks as a report, and may hold further blocks.
    let is_reported = |(_, report): &NamedReport| {
        report.has_state(&own_report.state) && report.conflict == own_report.conflict
    };
    if !reports.iter().any(is_reported) {
        reports.push((name, own_report));
    }
    let plan = Plan::merge_reports(&genesis, reports)?;
    node.check_reported_heads(&plan)?;
    let mut chain = node.chain;
    if has_reports {
        possible_loss.extend(plan.describe_unsealed_epochs()?);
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
    let (queries, (pending_set, unbonding)) = (chain.get_queries(), partition_stake(&chain));
    let amounts = queries.iter_balances().chain(unbonding.clone()).map(|(_, amount)| amount.0);
    let stakes = pending_set.iter().map(|member| member.stake.0.into());
    let summary = ExportSummary {
        is_lossless: possible_loss.is_empty(),
        possible_loss,
        genesis_hash: chain.get_genesis_hash(),
        epoch: checkpoint.epoch,
        height: checkpoint.height,
        timestamp_ms: checkpoint.timestamp_ms,
        log_size: checkpoint.log_size,
        state_root: checkpoint.state_root,
        account_count: queries.iter_balances().count(),
        supply: Amount(amounts.chain(stakes).fold(0, u128::saturating_add)),
    };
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
        profiles: handoff_node::list_profiles(&chain),
    };
    let mut output = OutputFiles { directory: output_directory, created_paths: Vec::new() };
    output.create_file("balances.csv", |path| write_balances(path, queries.iter_balances()))?;
    if let Some(file_name) = queries.get_export_file_name() {
        output.create_file(file_name, |path| {
            write_public_file(path, |writer| queries.export_state(writer))
        })?;
    }
    output.create_file("parameters.toml", |path| {
        let parameters = get_last_parameters(&chain);
        let max_inactive_epochs = (parameters.max_inactive_epochs == 0).then_some(0);
        write_toml(
            path,
            &ExportedParameters { parameters, max_inactive_epochs },
            WriteMode::CreateNew,
        )
    })?;
    // This file is last, so that a killed command leaves no summary of files that do not exist.
    output.create_file("validators.json", |path| write_json(path, &file, WriteMode::CreateNew))?;
    Ok(summary)
}
