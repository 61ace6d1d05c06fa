//! The safety record from which every node restarts. It depends only on the set of reports.
//!
//! In each live epoch, the record abandons every term in which a lost signature may exist, and locks
//! the highest certificate whose blocks the reports hold. If a part of the log may be lost, the plan
//! also begins a generation, which retires every group key that may have signed that part.

mod consistency;
mod coverage;
mod evidence;
mod generation;
mod summary;
mod trust;
mod withheld;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use handoff_crypto::hash_parts;
use handoff_engine::is_block_of_entry;
use handoff_types::{
    Block, Certificate, Epoch, Genesis, Lineage, LogEntry, ReconfigurationCommand, Round,
    SafetyRecord, ValidatorSet, VotingRecord,
};

use crate::{RecoveryError, Report};
use consistency::{check_heads, check_identities, check_lock, find_unproven_positions};
use evidence::Evidence;
use generation::select_lineage;
pub use summary::PlanSummary;
use summary::ReportSummary;

/// A report and the path of its file.
pub type NamedReport = (String, Report);

pub struct Plan {
    pub summary: PlanSummary,
    pub(crate) reports: Vec<Report>,
    /// The path of each of `reports`.
    pub(crate) files: Vec<String>,
    /// The records of `summary.epoch` and of the epoch after it.
    pub(crate) records: [VotingRecord; 2],
    /// The blocks between the committed head and the locks, oldest first.
    pub(crate) blocks: Vec<Block>,
    /// The generations of the plan's history, including `summary.generation`.
    pub(crate) lineage: Lineage,
    /// The sets of the live epochs.
    sets: Vec<(Epoch, Arc<ValidatorSet>)>,
    /// The next set, once its transcript has committed or is in `blocks`.
    incoming_set: Option<(Epoch, Arc<ValidatorSet>)>,
    /// The first epoch whose DKG has begun neither in the newest state nor in `blocks`.
    first_new_key_epoch: Epoch,
    /// Whether the intact reports show that no commit is lost, provided that they are current.
    keeps_all_commits: bool,
}

impl Plan {
    /// `reports` must not be empty. Each comes with the path of its file.
    pub fn new(genesis: &Genesis, reports: Vec<NamedReport>) -> Result<Self, RecoveryError> {
        if let Some((file, _)) = reports.iter().find(|(_, report)| !report.seals.is_empty()) {
            return Err(RecoveryError::SealedReport { file: file.clone() });
        }
        let mut plan = Self::merge_reports(genesis, reports)?;
        plan.check_quorums()?;
        plan.assess_stake();
        if plan.needs_generation() {
            plan.begin_generation()?;
        }
        // A lost entry keeps its position and its effect, so it retires no key.
        plan.assess_log();
        plan.summary.trusted_hash = plan.compute_trusted_hash()?;
        Ok(plan)
    }

    /// Returns the record with which the node of `report` restarts.
    pub(crate) fn build_safety_record(&self, report: &Report) -> SafetyRecord {
        SafetyRecord {
            first_epoch: self.summary.epoch,
            epochs: self.records.clone(),
            covered_keys: Some(report.identity_keys.clone()),
        }
    }

    pub(crate) fn find_unproven_positions(&self, report: &Report) -> Option<Range<u64>> {
        find_unproven_positions(report, &self.reports, self.summary.height)
    }

    /// Finds the blocks to keep, and the losses that the reports show whatever their stake.
    pub(crate) fn merge_reports(
        genesis: &Genesis,
        mut reports: Vec<NamedReport>,
    ) -> Result<Self, RecoveryError> {
        reports.sort_by_cached_key(|(_, report)| report.compute_hash());
        check_identities(genesis.compute_hash(), &reports)?;
        let lineage = select_lineage(&reports)?;
        check_heads(&reports)?;
        let named_report @ (file, newest_report @ Report { state: newest, .. }) = (reports.iter())
            .max_by_key(|(_, report)| (report.state.epoch, report.get_height()))
            .expect("there is at least one report");
        newest.verify_validators(genesis).map_err(|cause| describe_invalid(file, cause))?;
        let evidence = Evidence::new(genesis, newest.epoch, &reports, &lineage)?;

        let epoch = newest.epoch;
        let (record, mut blocks) = evidence.build_record(epoch, newest_report)?;
        let mut records = [record, VotingRecord::default()];
        let is_switching = newest.has_committed_switch()
            || blocks.iter().any(|block| block.payload.get_switch().is_some());
        if is_switching {
            let (record, next_blocks) = evidence.build_record(epoch.next(), newest_report)?;
            records[1] = record;
            blocks.extend(next_blocks);
        }
        // Whether the plan drops the block of `round` in `other_epoch`.
        let is_dropped = |other_epoch: Epoch, round: Round| {
            let offset = other_epoch.0.checked_sub(epoch.0);
            let get_lock_round =
                |index| records.get(index as usize).map(VotingRecord::get_lock_round);
            offset.is_some_and(|offset| round > get_lock_round(offset).unwrap_or_default())
        };

        let hashes: Vec<_> = reports.iter().map(|(_, report)| report.compute_hash()).collect();
        let statement_hash = (newest_report.find_statement_hash(epoch))
            .expect("the handoffs up to the epoch are verified");
        let mut summary = PlanSummary {
            plan_hash: hash_parts(&hashes.iter().map(|hash| &hash.0[..]).collect::<Vec<_>>()),
            is_lossless: false,
            possible_loss: Vec::new(),
            unverified_positions: Vec::new(),
            first_trusted_epoch: None,
            generation: None,
            trusted_hash: statement_hash.into(),
            epoch,
            height: newest.head.height,
            log_size: newest.log_size,
            timestamp_ms: newest.head.timestamp_ms,
            certified_transaction_count: evidence.list_transactions(blocks.iter()).len(),
            uncertified_transactions: evidence.list_transactions(
                (evidence.blocks.values().copied())
                    .filter(|block| is_dropped(block.header.epoch, block.header.round)),
            ),
            stake: Vec::new(),
            missing_validators: BTreeSet::new(),
            reports: Vec::new(),
        };
        let mut sets = vec![(epoch, newest.validators.clone())];
        match newest.next_validators.clone().filter(|_| is_switching) {
            Some(validators) => sets.push((epoch.next(), validators)),
            None if is_switching => summary.possible_loss.push(format!(
                "Epoch {} may have begun, and no report has its validators.",
                epoch.next()
            )),
            None => {}
        }
        for (file, report @ Report { state, .. }) in &reports {
            let is_unreachable = |certificate: &Certificate| {
                is_dropped(certificate.get_target().epoch, certificate.get_round())
                    && !state.is_discarded(certificate, &lineage)
            };
            if is_dropped(state.epoch, state.head.round)
                || state.last_commit.iter().any(is_unreachable)
            {
                return Err(RecoveryError::UnreachableCommit { file: file.clone() });
            }
            if state.iter_certificates().any(is_unreachable) {
                let text = format!("{file} has a certificate whose blocks no report holds.");
                summary.possible_loss.push(text);
            }
            summary.possible_loss.extend(report.describe_conflict(file));
            let kept_size = report.find_kept_log_size(&lineage);
            if let Some(entry @ LogEntry { position, .. }) = &report.unexecuted_entry
                && (summary.log_size..kept_size.unwrap_or(u64::MAX)).contains(&position.0)
                && !blocks.iter().any(|block| is_block_of_entry(block, entry))
            {
                summary.possible_loss.push(format!(
                    "{file} has a log entry at position {position}, whose block no report has certified."
                ));
            }
            let counter_epoch = state.vote_counter.0;
            if counter_epoch.0 > epoch.0 + u64::from(is_switching) {
                let text =
                    format!("The vote counter in {file} shows that epoch {counter_epoch} began.");
                summary.possible_loss.push(text);
            }
            let all_reports = reports.iter().map(|(_, other)| other);
            summary.reports.push(ReportSummary {
                file: file.clone(),
                is_intact: report.iter_intact_keys().next().is_some(),
                generation: state.lineage.get_number(),
                epoch: state.epoch,
                height: state.head.height,
                log_size: state.log_size,
                unproven_positions: find_unproven_positions(report, all_reports, summary.height),
            });
        }
        check_lock(&records[0], &blocks, named_report, &reports)?;
        summary.reports.sort_by(|left, right| left.file.cmp(&right.file));
        let dkg_blocks = blocks.iter().filter(|block| has_dkg_result(block));
        let frozen_epochs = dkg_blocks.map(|block| block.header.epoch);
        let frozen_epoch =
            frozen_epochs.chain(newest.next_validators.as_ref().map(|_| epoch)).max();
        let first_new_key_epoch = frozen_epoch.map_or(epoch, Epoch::next).next();
        let incoming_set = (newest.next_validators.clone())
            .filter(|_| newest_report.has_committed_key || blocks.iter().any(has_dkg_result))
            .map(|validators| (epoch.next(), validators));
        let (files, reports) = reports.into_iter().unzip();
        Ok(Self {
            summary,
            reports,
            files,
            records,
            blocks,
            lineage,
            sets,
            incoming_set,
            first_new_key_epoch,
            keeps_all_commits: false,
        })
    }
}

fn has_dkg_result(block: &Block) -> bool {
    use ReconfigurationCommand::{Freeze, Placement, Recover};
    !matches!(block.payload.command, None | Some(Freeze | Placement(_) | Recover(_)))
}

fn describe_invalid(file: &str, cause: impl ToString) -> RecoveryError {
    RecoveryError::InvalidReport { file: file.to_owned(), cause: cause.to_string() }
}
