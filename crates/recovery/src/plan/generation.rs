//! The history that a plan continues, and the generation that it begins.
//!
//! A plan continues the highest generation in which some report has a block or a certificate. A
//! generation that the nodes have only applied is skipped, so that a repeated attempt can include a
//! disk that the first one lacked. The new generation has a higher number, and so replaces it.
//!
//! The operators' clocks order this recovery after any that the backups do not know. If the members
//! of a frozen set do not take part, the second handoff after the recovery waits for its normal
//! time.

use handoff_types::{Generation, Hash, Lineage, VotingRecord};

use super::{NamedReport, Plan};
use crate::{RecoveryError, Report};

/// Returns the lineage that the plan continues. Fails if it has discarded the head of a report.
pub(super) fn select_lineage(reports: &[NamedReport]) -> Result<Lineage, RecoveryError> {
    let lineages: Vec<_> =
        reports.iter().map(|(_, report)| report.find_started_lineage()).collect();
    let ((newest_file, _), newest) = (reports.iter().zip(&lineages))
        .max_by_key(|(_, lineage)| lineage.get_number())
        .expect("there is at least one report");
    for ((file, Report { state, .. }), lineage) in reports.iter().zip(&lineages) {
        let (file, other_file, generation) =
            (file.clone(), newest_file.clone(), newest.get_number());
        if lineage.get_number() == generation && lineage != newest {
            return Err(RecoveryError::Fork { file, other_file, height: state.head.height });
        }
        if newest.discards_head(lineage, state.epoch, state.head.round) {
            return Err(RecoveryError::DiscardedHistory { file, other_file, generation });
        }
    }
    Ok(newest.clone())
}

impl Plan {
    fn find_highest_reported_number(&self) -> u64 {
        self.reports.iter().map(|report| report.state.lineage.get_number()).fold(0, u64::max)
    }

    /// Whether a commit may be lost, or an earlier plan has yet to complete its handoffs.
    pub(super) fn needs_generation(&self) -> bool {
        let reported_epochs = self.reports.iter().map(|report| report.state.first_trusted_epoch);
        let first_trusted_epoch =
            reported_epochs.fold(self.lineage.get_first_trusted_epoch(), Ord::max);
        !self.summary.is_lossless
            || first_trusted_epoch > self.summary.epoch
            || self.find_highest_reported_number() > self.lineage.get_number()
    }

    /// Returns the median of the times of the current validators' reports, weighted by stake.
    fn compute_median_report_time_ms(&self) -> u64 {
        let (_, validators) = &self.sets[0];
        let (reports, _) = self.match_reports(validators);
        let total_stake = validators.sum_stake(reports.keys().copied());
        let mut times: Vec<_> = (reports.into_iter())
            .map(|(index, report)| {
                (report.written_at_ms.unwrap_or(0), validators.sum_stake([index]))
            })
            .collect();
        times.sort_unstable();
        let mut cumulative_stake = 0;
        let median = times.into_iter().find(|(_, stake)| {
            cumulative_stake += stake;
            2 * cumulative_stake >= total_stake
        });
        median.expect("the reports hold a quorum").0
    }

    /// A counter alone would be restored with the backups, so the number is at least the time in seconds.
    pub(super) fn begin_generation(&mut self) -> Result<(), RecoveryError> {
        let next_number = self.find_highest_reported_number().saturating_add(1);
        let generation = Generation {
            number: next_number.max(self.compute_median_report_time_ms() / 1000),
            parent_id: self.lineage.compute_id(),
            plan_hash: self.summary.plan_hash,
            branch_epoch: self.summary.epoch,
            branch_rounds: self.records.each_ref().map(VotingRecord::get_lock_round),
            log_size: self.summary.log_size,
            first_trusted_epoch: self.first_new_key_epoch,
        };
        self.lineage.append_generation(generation.clone())?;
        self.summary.first_trusted_epoch = Some(generation.first_trusted_epoch);
        self.summary.generation = Some(generation);
        Ok(())
    }

    /// Lists the size and the root of the log that each handoff of the plan's history signs.
    pub(crate) fn list_handoff_logs(&self) -> Vec<(u64, Hash)> {
        let newest = self.reports.iter().find(|report| report.get_height() == self.summary.height);
        let handoffs = newest.iter().flat_map(|report| &report.state.handoffs);
        handoffs.map(|signed| (signed.statement.log_size, signed.statement.log_root)).collect()
    }

    /// Returns how many entries of the history of `report` the plan keeps, if later ones may belong
    /// to a discarded history.
    pub(crate) fn find_kept_log_size(&self, report: &Report) -> Option<u64> {
        report.find_kept_log_size(&self.lineage)
    }
}

impl Report {
    /// Like [`Plan::find_kept_log_size`], for a plan with `lineage`.
    pub(super) fn find_kept_log_size(&self, lineage: &Lineage) -> Option<u64> {
        // A power loss can leave the entries of a generation without any of its blocks.
        let stored_number = self.state.lineage.get_number();
        lineage.find_shared_log_size(match lineage.has_generation(stored_number) {
            true => stored_number,
            false => self.find_started_lineage().get_number(),
        })
    }
}
