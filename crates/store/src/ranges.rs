//! Sets of positions or subtrees, as lists of ranges.

use std::ops::Range;

/// Lists the parts of `positions` that are in none of `ranges`.
pub fn list_uncovered_ranges<'a>(
    positions: Range<u64>,
    ranges: impl IntoIterator<Item = &'a Range<u64>>,
) -> Vec<Range<u64>> {
    let mut ranges: Vec<_> = ranges.into_iter().collect();
    ranges.sort_by_key(|range| range.start);
    let (mut start, mut uncovered) = (positions.start, Vec::new());
    for range in ranges {
        uncovered.push(start..range.start.min(positions.end));
        start = start.max(range.end);
    }
    uncovered.push(start..positions.end);
    uncovered.retain(|range| !range.is_empty());
    uncovered
}

/// Returns the parts of `ranges` that are in none of `removed`.
pub(crate) fn subtract_ranges(ranges: &[Range<u64>], removed: &[Range<u64>]) -> Vec<Range<u64>> {
    let complement = list_uncovered_ranges(0..u64::MAX, ranges);
    list_uncovered_ranges(0..u64::MAX, complement.iter().chain(removed))
}

/// Returns the union of `ranges` as maximal ranges, in order.
pub(crate) fn join_ranges<'a>(ranges: impl IntoIterator<Item = &'a Range<u64>>) -> Vec<Range<u64>> {
    list_uncovered_ranges(0..u64::MAX, &list_uncovered_ranges(0..u64::MAX, ranges))
}
