//! Counting the independent copies of the entries that no report has verified.

use std::collections::BTreeSet;
use std::ops::Range;

use handoff_types::Hash;

use crate::report::{Report, list_uncovered_ranges};

/// Returns the unverified ranges of each copy. Disks and stores that share an identifier, directly or
/// through others, are one copy.
pub(super) fn list_unverified_copies(reports: &[Report]) -> Vec<Vec<Range<u64>>> {
    let mut copies = Vec::<(BTreeSet<Hash>, Vec<Range<u64>>)>::new();
    for report in reports {
        let disk = ([report.nonce; 2], report.unverified_log_ranges.clone());
        for (ids, ranges) in report.unverified_store_ranges.iter().chain([&disk]) {
            let (mut merged_ids, mut merged_ranges) = (BTreeSet::from(*ids), ranges.clone());
            let shared =
                copies.extract_if(.., |(other, _)| ids.iter().any(|id| other.contains(id)));
            for (other_ids, other_ranges) in shared {
                merged_ids.extend(other_ids);
                merged_ranges.extend(other_ranges);
            }
            copies.push((merged_ids, merged_ranges));
        }
    }
    copies.into_iter().map(|(_, ranges)| ranges).collect()
}

/// Returns the parts of `positions` that at least two of `copies` cover. The parts may overlap.
pub(super) fn list_duplicated_ranges(
    positions: Range<u64>,
    copies: &[Vec<Range<u64>>],
) -> Vec<Range<u64>> {
    let invert = |ranges: &Vec<_>| list_uncovered_ranges(positions.clone(), ranges);
    // The ranges of one copy are disjoint after two inversions.
    let mut ranges = Vec::from_iter(copies.iter().flat_map(|ranges| invert(&invert(ranges))));
    ranges.sort_by_key(|range| range.start);
    let (mut covered_end, mut duplicated) = (positions.start, Vec::new());
    for range in ranges {
        if range.start < covered_end {
            duplicated.push(range.start..range.end.min(covered_end));
        }
        covered_end = covered_end.max(range.end);
    }
    duplicated
}
