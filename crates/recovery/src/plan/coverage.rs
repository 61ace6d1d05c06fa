//! How much of the stake and of the log the reports cover, and what may therefore be lost.
//!
//! `--intact` counts only if the report is newer than every node's last vote, and newer than the
//! report of each validator that has neither an intact disk nor a vote counter that is ahead of its
//! disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_storage::AppliedPlan;
use handoff_store::list_uncovered_ranges;
use handoff_types::{Amount, Epoch, Threshold, Validator, ValidatorIndex, ValidatorSet};

use super::summary::StakeSummary;
use super::withheld::describe_withheld_range;
use super::{Plan, describe_invalid};
use crate::{RecoveryError, Report};

/// How far the clocks of two operators may differ without making a report count as premature.
const CLOCK_MARGIN_MS: u64 = 1000;

fn intersects_every_quorum(validators: &ValidatorSet, stake: u128) -> bool {
    validators.get_total_stake() - stake < validators.get_required_stake(Threshold::TwoThirds)
}

impl Plan {
    /// Returns the members of `validators` that have a report, and the others.
    pub(super) fn match_reports<'a>(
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
    pub(super) fn check_quorums(&self) -> Result<(), RecoveryError> {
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
    pub(super) fn assess_stake(&mut self) {
        for &(epoch, ref validators) in &self.sets {
            let (mut reports, missing) = self.match_reports(validators);
            let missing: Vec<_> = missing.iter().map(|member| member.account).collect();
            let reported = validators.sum_stake(reports.keys().copied());
            reports.retain(|index, report| self.is_intact(report, epoch, validators, *index));
            let claimed_count = reports.len();
            reports.retain(|_, report| !self.is_premature(report));
            let premature_count = claimed_count - reports.len();
            let (total, intact) =
                (validators.get_total_stake(), validators.sum_stake(reports.into_keys()));
            let summary = &mut self.summary;
            if !intersects_every_quorum(validators, intact) {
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
        self.keeps_all_commits = self.summary.possible_loss.is_empty();
        self.summary.is_lossless = self.keeps_all_commits;
    }

    /// Returns what the node of `report` stores about this plan, unless the plan admits a lost commit.
    pub(crate) fn build_applied_plan(&self, report: &Report) -> Option<AppliedPlan> {
        let needs_attestations = |(epoch, validators): &&(Epoch, Arc<ValidatorSet>)| {
            let mut indices =
                report.identity_keys.iter().filter_map(|key| validators.find_identity(key));
            indices.any(|index| !self.is_intact(report, *epoch, validators, index))
        };
        self.keeps_all_commits.then(|| AppliedPlan {
            plan_hash: self.summary.plan_hash,
            unattested_sets: self.sets.iter().filter(needs_attestations).cloned().collect(),
        })
    }

    /// Lists the live epochs that may have committed, or may still commit, a block that the plan
    /// lacks. Only a sealed report excludes a later run of its node. Fails if a seal is invalid.
    pub(crate) fn describe_unsealed_epochs(&self) -> Result<Vec<String>, RecoveryError> {
        for (file, report) in self.files.iter().zip(&self.reports) {
            let report_hash = report.compute_hash();
            for (seal, (_, validators)) in
                report.seals.iter().flat_map(|seal| self.sets.iter().map(move |set| (seal, set)))
            {
                seal.verify(&report_hash, validators)
                    .map_err(|error| describe_invalid(file, format!("its seal: {error}")))?;
            }
        }
        let descriptions = self.sets.iter().filter_map(|&(epoch, ref validators)| {
            let (mut reports, _) = self.match_reports(validators);
            reports.retain(|index, report| {
                report.has_seal(&validators[*index].keys.identity_key)
                    && self.is_intact(report, epoch, validators, *index)
            });
            let (total, sealed) =
                (validators.get_total_stake(), validators.sum_stake(reports.into_keys()));
            (!intersects_every_quorum(validators, sealed)).then(|| {
                format!(
                    "Intact, sealed reports hold {sealed} of {total} stake in epoch {epoch}, so the \
                     others can commit without them. A lossless export needs `handoff recover \
                     report --intact --seal GENESIS_HASH` from a third or more of the stake."
                )
            })
        });
        Ok(descriptions.collect())
    }

    /// Whether `report` holds every signature of the member at `index`, as far as the reports show.
    fn is_intact(
        &self,
        report: &Report,
        epoch: Epoch,
        validators: &ValidatorSet,
        index: ValidatorIndex,
    ) -> bool {
        report.iter_intact_keys().any(|key| *key == validators[index].keys.identity_key)
            && !self.has_unrecorded_signature(report, epoch, index)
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

    /// Lists each committed entry that no report has verified as a possible loss.
    pub(super) fn assess_log(&mut self) {
        let positions = 0..self.summary.log_size;
        let verified = self
            .reports
            .iter()
            .flat_map(|report| report.log_ranges.iter().chain(&report.store_ranges));
        let unverified = self.reports.iter().flat_map(|report| {
            report.unverified_log_ranges.iter().chain(&report.unverified_store_ranges)
        });
        let gaps = list_uncovered_ranges(positions.clone(), verified.clone().chain(unverified));
        self.summary.unverified_positions = list_uncovered_ranges(positions, verified.chain(&gaps));
        self.summary.is_lossless &= gaps.is_empty() && self.summary.unverified_positions.is_empty();
        let withheld = self.list_withheld_ranges(&gaps);
        for gap in gaps {
            let mut text = format!(
                "No report holds log positions {} to {}. The balances include those transactions, \
                 but their entries and receipts are lost unless an archive, a backup or an object \
                 store has them. Add the report of such a node, or of one that can read that store.",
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
        self.summary.possible_loss.extend(withheld.iter().map(describe_withheld_range));
        let unverified = &self.summary.unverified_positions;
        if let Some(first) = unverified.first() {
            let count: u64 = unverified.iter().map(|range| range.end - range.start).sum();
            self.summary.possible_loss.push(format!(
                "No report has read {count} log entries from position {} on, so their copies may be \
                 damaged. The plan does not change them. To exclude that loss, write the report of \
                 a node that holds them with --verify-all.",
                first.start
            ));
        }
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
