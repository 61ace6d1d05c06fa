//! How much of the stake and of the log the reports cover, and what may therefore be lost.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{AccountId, Amount, Epoch, Threshold, Validator, ValidatorIndex, ValidatorSet};

use super::Plan;
use super::summary::StakeSummary;
use crate::report::list_uncovered_ranges;
use crate::{RecoveryError, Report};

/// How far the clocks of two operators may differ without making a report count as premature.
const CLOCK_MARGIN_MS: u64 = 1000;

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
    pub(super) fn assess_log(&mut self) {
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
