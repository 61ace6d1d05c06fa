//! The entries that the reports hold, but that no node can link to the plan's log.

use std::ops::Range;

use handoff_store::list_uncovered_ranges;

use super::Plan;
use crate::Report;

fn iter_held_ranges(report: &Report) -> impl Iterator<Item = &Range<u64>> {
    let disk_ranges = report.log_ranges.iter().chain(&report.unverified_log_ranges);
    disk_ranges.chain(&report.store_ranges).chain(&report.unverified_store_ranges)
}

impl Plan {
    /// Lists the positions outside `gaps` that only reports with unproven positions hold, unless some
    /// node can serve the entry after those. Its page would prove them.
    pub(super) fn list_withheld_ranges(&self, gaps: &[Range<u64>]) -> Vec<Range<u64>> {
        let (mut served, mut pending) = (Vec::new(), Vec::new());
        for report in &self.reports {
            let unproven = self.find_unproven_positions(report);
            let list_proven = |held: &Range<u64>| list_uncovered_ranges(held.clone(), &unproven);
            served.extend(iter_held_ranges(report).flat_map(list_proven));
            pending.extend(unproven.map(|positions| (positions.end, report)));
        }
        pending.sort_by_key(|(end, _)| std::cmp::Reverse(*end));
        for (end, report) in pending {
            if served.iter().any(|range| range.contains(&end)) {
                served.extend(iter_held_ranges(report).cloned());
            }
        }
        list_uncovered_ranges(0..self.summary.log_size, served.iter().chain(gaps))
    }
}

pub(super) fn describe_withheld_range(positions: &Range<u64>) -> String {
    format!(
        "No report proves that the stored log positions {} to {} belong to the plan's log, because \
         later entries are missing. Their nodes keep those entries, but may withhold them until the \
         gap is filled.",
        positions.start,
        positions.end - 1
    )
}
