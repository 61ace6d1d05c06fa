//! The safety record from which every node restarts. It depends only on the set of reports.
//!
//! In each live epoch, the record abandons every term in which a lost signature may exist, and locks
//! the highest certificate whose blocks the reports hold. If a part of the log may be lost, the plan
//! also retires every group key that may have signed it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use handoff_crypto::hash_parts;
use handoff_types::{
    AccountId, Amount, Block, Certificate, ChainId, Epoch, Genesis, Hash, Height,
    ReconfigurationCommand, Round, Term, Threshold, TransactionId, Validator, ValidatorIndex,
    ValidatorSet, VotingRecord,
};
use serde::Serialize;

use crate::report::{REPORT_FORMAT_VERSION, compute_epoch_term_count, list_uncovered_ranges};
use crate::{RecoveryError, Report};

/// A certificate of term t moves a validator to t + 1 at most, and it votes one term beyond that.
const TERM_MARGIN: u64 = 2;
/// The nodes time out each abandoned term in turn, so a false distance would stall them for hours. A
/// report may be this far beyond the terms that fit into an epoch.
const MAX_EXCESS_TERM_COUNT: u64 = 100_000;
/// A round has 32 bits for its term, and the chain needs further terms after the recovery.
const MAX_TERM: u64 = 1 << 31;
/// How far the clocks of two operators may differ without making a report count as premature.
const CLOCK_MARGIN_MS: u64 = 1000;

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
    /// The sets of the live epochs.
    sets: Vec<(Epoch, Arc<ValidatorSet>)>,
    /// The next set, once its transcript has committed or is in `blocks`.
    incoming_set: Option<(Epoch, Arc<ValidatorSet>)>,
    /// The first epoch whose DKG has begun neither in the newest state nor in `blocks`.
    first_new_key_epoch: Epoch,
}

/// What the operators read before they apply a plan.
#[derive(Serialize)]
pub struct PlanSummary {
    pub plan_hash: Hash,
    /// Whether the reports prove that every acknowledged transaction is kept.
    pub is_lossless: bool,
    pub possible_loss: Vec<String>,
    /// Earlier keys may have signed receipts of a lost history, so the nodes hand off until this epoch.
    pub first_trusted_epoch: Option<Epoch>,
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
    epoch: Epoch,
    total: Amount,
    reported: Amount,
    intact: Amount,
}

#[derive(Serialize)]
pub struct ReportSummary {
    file: String,
    is_intact: bool,
    epoch: Epoch,
    height: Height,
    log_size: u64,
}

/// The reports, and their uncommitted blocks by hash.
struct Evidence<'a> {
    chain_id: ChainId,
    reports: &'a [NamedReport],
    blocks: BTreeMap<Hash, &'a Block>,
    /// How many terms a report may be above the lock.
    max_term_distance: u64,
}

impl Plan {
    /// `reports` must not be empty. Each comes with the path of its file.
    pub fn new(genesis: &Genesis, reports: Vec<NamedReport>) -> Result<Self, RecoveryError> {
        let mut plan = Self::merge_reports(genesis, reports)?;
        plan.check_quorums()?;
        plan.assess_stake();
        let is_handoff_pending =
            |report: &Report| report.state.first_trusted_epoch > plan.summary.epoch;
        if !plan.summary.is_lossless || plan.reports.iter().any(is_handoff_pending) {
            plan.summary.first_trusted_epoch = Some(plan.first_new_key_epoch);
        }
        // A lost entry keeps its position and its effect, so it retires no key.
        plan.assess_log();
        Ok(plan)
    }

    /// Finds the blocks to keep, and the losses that the reports show whatever their stake.
    pub(crate) fn merge_reports(
        genesis: &Genesis,
        mut reports: Vec<NamedReport>,
    ) -> Result<Self, RecoveryError> {
        reports.sort_by_cached_key(|(_, report)| report.compute_hash());
        check_consistency(genesis.compute_hash(), &reports)?;
        let newest_report @ (file, Report { state: newest, has_committed_key, .. }) = (reports
            .iter())
        .max_by_key(|(_, it)| (it.state.epoch, it.state.head.height))
        .expect("there is at least one report");
        newest.verify_validators(genesis).map_err(|cause| describe_invalid(file, cause))?;
        let evidence = Evidence::new(genesis, newest.epoch, &reports)?;

        let epoch = newest.epoch;
        let (record, mut blocks) = evidence.build_record(epoch, Some(&newest.validators))?;
        let mut records = [record, VotingRecord::default()];
        let is_switching = newest.has_committed_switch()
            || blocks.iter().any(|block| block.payload.get_switch().is_some());
        let next_validators = newest.next_validators.as_deref().filter(|_| is_switching);
        if is_switching {
            let verified = next_validators.filter(|_| newest.has_committed_switch());
            let (record, next_blocks) = evidence.build_record(epoch.next(), verified)?;
            records[1] = record;
            blocks.extend(next_blocks);
        }
        // Whether the plan drops the block of `round` in `other_epoch`.
        let is_dropped = |other_epoch: Epoch, round: Round| {
            let offset = other_epoch.0.checked_sub(epoch.0);
            let get_lock_round = |it| records.get(it as usize).map(VotingRecord::get_lock_round);
            offset.is_some_and(|offset| round > get_lock_round(offset).unwrap_or_default())
        };

        let hashes: Vec<_> = reports.iter().map(|(_, report)| report.compute_hash()).collect();
        let mut summary = PlanSummary {
            plan_hash: hash_parts(&hashes.iter().map(|hash| &hash.0[..]).collect::<Vec<_>>()),
            is_lossless: false,
            possible_loss: Vec::new(),
            first_trusted_epoch: None,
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
            let counter_epoch = state.vote_counter.0;
            if counter_epoch.0 > epoch.0 + u64::from(is_switching) {
                let text =
                    format!("The vote counter in {file} shows that epoch {counter_epoch} began.");
                summary.possible_loss.push(text);
            }
            let (file, height, log_size) = (file.clone(), state.head.height, state.log_size);
            let (is_intact, epoch) = (report.iter_intact_keys().next().is_some(), state.epoch);
            summary.reports.push(ReportSummary { file, is_intact, epoch, height, log_size });
        }
        check_lock(&records[0], &blocks, newest_report, &reports)?;
        summary.reports.sort_by(|left, right| left.file.cmp(&right.file));
        let dkg_blocks = blocks.iter().filter(|block| has_dkg_result(block));
        let frozen_epochs = dkg_blocks.map(|block| block.header.epoch);
        let frozen_epoch =
            frozen_epochs.chain(newest.next_validators.as_ref().map(|_| epoch)).max();
        let first_new_key_epoch = frozen_epoch.map_or(epoch, Epoch::next).next();
        let incoming_set = (newest.next_validators.clone())
            .filter(|_| *has_committed_key || blocks.iter().any(has_dkg_result))
            .map(|validators| (epoch.next(), validators));
        let (files, reports) = reports.into_iter().unzip();
        Ok(Self {
            summary,
            reports,
            files,
            records,
            blocks,
            sets,
            incoming_set,
            first_new_key_epoch,
        })
    }

    /// Returns the members of `validators` that have a report, and the others.
    fn match_reports<'a>(
        &'a self,
        validators: &'a ValidatorSet,
    ) -> (BTreeMap<ValidatorIndex, &'a Report>, Vec<&'a Validator>) {
        let (mut reports, mut missing) = (BTreeMap::new(), Vec::new());
        for (member, index) in validators.get_members().iter().zip(0..) {
            let key = &member.keys.identity_key;
            match self.reports.iter().find(|report| report.identity_keys.contains(key)) {
                Some(report) => _ = reports.insert(index, report),
                None => missing.push(member),
            }
        }
        (reports, missing)
    }

    /// Fails unless the reports can form a quorum in each live epoch, and after a certain switch.
    fn check_quorums(&self) -> Result<(), RecoveryError> {
        for &(epoch, ref validators) in self.sets.iter().chain(&self.incoming_set) {
            let (reports, missing) = self.match_reports(validators);
            let actual = validators.sum_stake(reports.into_keys());
            let required = validators.get_required_stake(Threshold::TwoThirds);
            if actual < required {
                let names = missing
                    .iter()
                    .map(|member| format!("{} at {}", member.account, member.address));
                let missing = names.collect::<Vec<_>>().join(", ");
                return Err(RecoveryError::InsufficientStake { epoch, required, actual, missing });
            }
        }
        Ok(())
    }

    /// Sets `is_lossless` if no loss is known, and every quorum contains an intact record.
    pub(crate) fn assess_stake(&mut self) {
        for &(epoch, ref validators) in &self.sets {
            let (mut reports, missing) = self.match_reports(validators);
            let missing: Vec<_> = missing.iter().map(|member| member.account).collect();
            let reported = validators.sum_stake(reports.keys().copied());
            reports.retain(|index, report| {
                report.iter_intact_keys().any(|key| *key == validators[*index].keys.identity_key)
                    && !self.has_unrecorded_signature(report, epoch, *index)
            });
            let claimed_count = reports.len();
            reports.retain(|_, report| !self.is_premature(report));
            let premature_count = claimed_count - reports.len();
            let (total, intact) =
                (validators.get_total_stake(), validators.sum_stake(reports.into_keys()));
            let summary = &mut self.summary;
            if total - intact >= validators.get_required_stake(Threshold::TwoThirds) {
                summary.possible_loss.push(format!(
                    "Intact disks hold {intact} of {total} stake in epoch {epoch}, so the others \
                     can have committed without them. Transactions from log position {} on, after \
                     chain time {} ms, may be lost.",
                    summary.log_size, summary.timestamp_ms
                ));
                summary.possible_loss.extend((premature_count > 0).then(|| {
                    format!(
                        "{premature_count} of the intact reports may predate another node's last \
                         vote, and do not count. Stop every node and check the clocks. Write the \
                         reports without --intact first, and those with --intact after all of them."
                    )
                }));
            }
            let [total, reported, intact] = [total, reported, intact].map(Amount);
            summary.stake.push(StakeSummary { epoch, total, reported, intact });
            summary.missing_validators.extend(missing);
        }
        self.summary.is_lossless = self.summary.possible_loss.is_empty();
    }

    /// Whether some node may have voted after `report` was written, so that the node of `report` may
    /// have run again too.
    fn is_premature(&self, report: &Report) -> bool {
        let members = self.sets.iter().flat_map(|(_, set)| self.match_reports(set).0.into_values());
        let last_vote_at_ms = (self.reports.iter().filter_map(|other| other.last_vote_at_ms))
            .chain(members.filter_map(Report::get_max_vote_time_ms))
            .max();
        (report.written_at_ms)
            .is_some_and(|time_ms| Some(time_ms.saturating_add(CLOCK_MARGIN_MS)) < last_vote_at_ms)
    }

    /// Clears `is_lossless` unless some report holds each committed entry.
    fn assess_log(&mut self) {
        let held = self.reports.iter().flat_map(|report| &report.log_ranges);
        for gap in list_uncovered_ranges(0..self.summary.log_size, held) {
            self.summary.is_lossless = false;
            let mut text = format!(
                "No report holds log positions {} to {}. The balances include those transactions, \
                 but their entries and receipts are lost unless an archive or a backup has them. \
                 Add the report of such a node.",
                gap.start,
                gap.end - 1
            );
            if gap.start > 0 {
                text += &format!(
                    " Receipts below position {} may be lost too, because their proofs need \
                     hashes of those entries.",
                    gap.start
                );
            }
            self.summary.possible_loss.push(text);
        }
    }

    /// Lists the validators that have signed after the record that their reports call intact.
    pub(crate) fn list_outdated_validators(&self) -> BTreeSet<AccountId> {
        let mut accounts = BTreeSet::new();
        for (epoch, validators) in &self.sets {
            let outdated =
                self.match_reports(validators).0.into_iter().filter(|(index, report)| {
                    report.is_intact && self.has_unrecorded_signature(report, *epoch, *index)
                });
            accounts.extend(outdated.map(|(index, _)| validators[index].account));
        }
        accounts
    }

    /// Whether the member at `index` signed a certificate above the record in its `report`, as a key
    /// does that has moved to another machine.
    fn has_unrecorded_signature(
        &self,
        report: &Report,
        epoch: Epoch,
        index: ValidatorIndex,
    ) -> bool {
        self.reports.iter().flat_map(|other| other.state.iter_certificates()).any(|certificate| {
            certificate.get_target().epoch == epoch
                && certificate.quorum.votes.signers.contains(index)
                && (epoch, certificate.get_round()) > report.state.record.get_progress()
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

/// Checks that the reports are of different nodes of one chain.
fn check_consistency(expected: Hash, reports: &[NamedReport]) -> Result<(), RecoveryError> {
    let mut files_by_key = BTreeMap::new();
    for (name, report) in reports {
        let file = name.clone();
        if report.format_version != REPORT_FORMAT_VERSION {
            let (expected, actual) = (REPORT_FORMAT_VERSION, report.format_version);
            return Err(RecoveryError::Version { file, expected, actual });
        }
        if report.genesis_hash != expected {
            return Err(RecoveryError::Genesis { file, expected, actual: report.genesis_hash });
        }
        if let Some(other) =
            report.identity_keys.iter().find_map(|it| files_by_key.insert(it, name))
        {
            return Err(RecoveryError::DuplicateKey { file, other_file: other.clone() });
        }
    }
    for (file, report) in reports {
        let height = report.get_height();
        let mut later_reports = reports.iter().filter(|(_, other)| other.get_height() >= height);
        if let Some((other_file, _)) = later_reports.find(|(_, later)| report.is_fork_of(later)) {
            let (file, other_file) = (file.clone(), other_file.clone());
            return Err(RecoveryError::Fork { file, other_file, height });
        }
    }
    Ok(())
}

/// Checks that the lock of `record`, which `blocks` connect to some reported head or to the epoch's
/// start, extends the head of `newest`.
fn check_lock(
    record: &VotingRecord,
    blocks: &[Block],
    (file, newest): &NamedReport,
    reports: &[NamedReport],
) -> Result<(), RecoveryError> {
    let Some(lock) = &record.lock else { return Ok(()) };
    let (target, head) = (lock.get_target(), newest.state.head);
    let first_block = blocks.first().filter(|block| block.header.epoch == target.epoch);
    let base_hash = first_block.map_or(target.block_hash, |block| block.header.get_parent_hash());
    if head.round == Round(0) || base_hash == head.block_hash {
        return Ok(());
    }
    let (other_file, _) = (reports.iter())
        .find(|(_, report)| report.iter_certificates().any(|certificate| certificate == lock))
        .expect("the lock is from a report");
    let (file, other_file) = (file.clone(), other_file.clone());
    Err(RecoveryError::Fork { file, other_file, height: head.height })
}

impl<'a> Evidence<'a> {
    /// `epoch` is the newest in `reports`.
    fn new(
        genesis: &Genesis,
        epoch: Epoch,
        reports: &'a [NamedReport],
    ) -> Result<Self, RecoveryError> {
        let mut blocks = BTreeMap::new();
        for (file, report) in reports {
            for block in &report.state.blocks {
                let hash = block.header.compute_hash();
                if block.payload.compute_hash() != block.header.payload_hash {
                    return Err(describe_invalid(
                        file,
                        format!("block {hash} has a wrong payload"),
                    ));
                }
                blocks.insert(hash, block);
            }
        }
        // The lowest count applies, so that one false report cannot raise its own limit.
        let newest_reports = reports.iter().filter(|(_, report)| report.state.epoch == epoch);
        let term_count = (newest_reports.filter_map(|(_, report)| report.epoch_term_count).min())
            .unwrap_or_else(|| compute_epoch_term_count(&genesis.spec.parameters));
        let max_term_distance = term_count.saturating_add(MAX_EXCESS_TERM_COUNT);
        Ok(Self { chain_id: genesis.spec.get_chain_id(), reports, blocks, max_term_distance })
    }

    fn list_transactions<'b>(
        &self,
        blocks: impl Iterator<Item = &'b Block>,
    ) -> BTreeSet<TransactionId> {
        let transactions = blocks.flat_map(|block| &block.payload.transactions);
        transactions.map(|transaction| transaction.body.compute_id(&self.chain_id)).collect()
    }

    /// Returns the record of `epoch` and the uncommitted blocks up to its lock. Without
    /// `validators`, no certificate can be verified and the record has no lock.
    fn build_record(
        &self,
        epoch: Epoch,
        validators: Option<&ValidatorSet>,
    ) -> Result<(VotingRecord, Vec<Block>), RecoveryError> {
        let (mut record, mut blocks) = (VotingRecord::default(), Vec::new());
        for (file, report) in self.reports {
            for certificate in report.iter_certificates() {
                if let Some(validators) = validators
                    && certificate.get_target().epoch == epoch
                    && certificate.get_round() > record.get_lock_round()
                    && let Some(path) = self.find_path(certificate)
                {
                    let result = certificate.verify(&self.chain_id, validators);
                    result.map_err(|error| describe_invalid(file, error))?;
                    (record.lock, blocks) = (Some(certificate.clone()), path);
                }
            }
        }
        let max = Term(
            record
                .get_lock_round()
                .get_term()
                .0
                .saturating_add(self.max_term_distance)
                .min(MAX_TERM),
        );
        for (file, report) in self.reports {
            let actual =
                report.state.get_highest_term(epoch).max(record.get_lock_round().get_term());
            if actual > max {
                return Err(RecoveryError::TermTooHigh { file: file.clone(), epoch, max, actual });
            }
            record.abandoned_term = record.abandoned_term.max(Term(actual.0 + TERM_MARGIN));
        }
        record.last_voted_round = record.abandoned_term.get_last_round();
        Ok((record, blocks))
    }

    /// Lists the blocks from a committed head, or from the epoch's start, to the certified block.
    fn find_path(&self, certificate: &Certificate) -> Option<Vec<Block>> {
        let is_head = |hash| self.reports.iter().any(|(_, it)| it.state.head.block_hash == hash);
        let (mut target, mut path) = (certificate.get_target(), Vec::new());
        while target.round > Round(0) && !is_head(target.block_hash) {
            let block = *self.blocks.get(&target.block_hash)?;
            path.push(block.clone());
            target = &block.header.parent.target;
        }
        path.reverse();
        Some(path)
    }
}
