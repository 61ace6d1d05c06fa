//! Linking stored Merkle nodes to the verified log, by hashes alone.

use std::ops::Range;

use handoff_types::Hash;
use handoff_types::merkle::{Frontier, hash_node};

use super::UnprovenRange;
use crate::ReadError;
use crate::history::list_siblings;
use crate::history::reader::{Reader, State};
use crate::history::root_file::{SUBTREE_LEVEL, iter_peak_nodes, read_node};
use crate::history::segment::{Segment, get_group_end};
use crate::volume::Volume;

/// A prefix of the chain's log.
#[derive(Clone, Copy)]
pub struct Anchor {
    pub size: u64,
    pub root: Hash,
}

/// Returns the nearest size above `position` at which the history has a verified frontier.
fn find_anchor_size(state: &State, mut position: u64) -> Option<u64> {
    loop {
        let size = match state.find_segment(position) {
            Some(segment) => (get_group_end(position).min(segment.summary.positions.end))
                .min(state.get_served_size()),
            None => state.find_next_start(position),
        };
        if size <= position || size > state.get_served_size() {
            return None;
        }
        match state.find_unproven(size - 1..size) {
            Some(unproven) => position = unproven.end,
            None => return Some(size),
        }
    }
}

/// Returns the nearest verified log that includes `position`.
pub fn read_anchor(reader: &mut Reader, position: u64) -> Result<Anchor, ReadError> {
    let state = reader.get_state();
    let size = find_anchor_size(state, position).ok_or_else(|| report_gap(position))?;
    let segment = state.find_preceding(size).ok_or_else(|| report_gap(position))?;
    Ok(Anchor { size, root: read_segment_frontier(reader, segment, size)?.compute_root() })
}

fn report_gap(position: u64) -> ReadError {
    ReadError::Gap { position: handoff_types::Position(position) }
}

/// Returns the frontier at `size` from `segment` alone.
pub fn read_segment_frontier(
    reader: &mut Reader,
    segment: &Segment,
    size: u64,
) -> Result<Frontier, ReadError> {
    let levels = (0..u64::BITS).rev().filter(|level| size >> level & 1 == 1);
    let peaks =
        levels.map(|level| reader.read_segment_node(segment, level, size >> level << level));
    Ok(Frontier::from_peaks(size, peaks.collect::<Result<_, _>>()?)
        .expect("there is one peak for each set bit"))
}

/// Returns the frontier of the log that the entry before `size` belongs to. Unlike
/// [`Reader::read_frontier`], it takes no peak from a later segment.
pub fn read_stored_frontier(
    reader: &mut Reader,
    volume: &Volume,
    size: u64,
) -> Result<Frontier, ReadError> {
    let state = reader.get_state();
    if let Some(segment) = state.find_segment(size - 1) {
        return read_segment_frontier(reader, segment, size);
    }
    // Pruning keeps the nodes of whole subtrees.
    if size > state.floor || size.trailing_zeros() < SUBTREE_LEVEL {
        return Err(report_gap(size - 1));
    }
    let peaks = iter_peak_nodes(size >> SUBTREE_LEVEL)
        .map(|id| read_node(volume, id)?.ok_or_else(|| report_gap(size - 1)));
    Ok(Frontier::from_peaks(size, peaks.collect::<Result<_, _>>()?)
        .expect("there is one peak for each set bit"))
}

/// Whether `node`, the root of the `2^level` entries before `end`, belongs to the log of `anchor`.
pub fn verify_node(
    (node, level, end): (Hash, u32, u64),
    anchor: Anchor,
    mut read_sibling: impl FnMut(Range<u64>) -> Result<Hash, ReadError>,
) -> Result<bool, ReadError> {
    let mut root = node;
    for sibling in list_siblings(end - 1, anchor.size).skip(level as usize) {
        root = match sibling.start < end {
            true => hash_node(&read_sibling(sibling)?, &root),
            false => hash_node(&root, &read_sibling(sibling)?),
        };
    }
    Ok(root == anchor.root)
}

pub fn read_range_root(reader: &mut Reader, leaves: Range<u64>) -> Result<Hash, ReadError> {
    Ok(reader.read_roots(std::iter::once(leaves))?[0])
}

/// Whether every peak of `frontier` belongs to the log of `anchor`, which is not shorter.
pub fn verify_frontier(
    reader: &mut Reader,
    frontier: &Frontier,
    anchor: Anchor,
) -> Result<bool, ReadError> {
    let (size, mut peaks) = (frontier.get_size(), frontier.get_peaks().iter().rev().copied());
    let Some(last_peak) = peaks.next() else { return Ok(true) };
    verify_node((last_peak, size.trailing_zeros(), size), anchor, |sibling| {
        match sibling.start < size {
            true => Ok(peaks.next().expect("the left-hand siblings are the other peaks")),
            false => read_range_root(reader, sibling),
        }
    })
}

/// Yields the ends of the peaks of each run, in decreasing order. The proof of any other size requires
/// all the right-hand siblings that the proof of the next higher one of these does.
pub fn iter_candidate_sizes(range: &UnprovenRange) -> impl Iterator<Item = u64> {
    range.runs.iter().rev().flat_map(|run| {
        std::iter::successors(Some(run.end), |size| Some(size & size.checked_sub(1)?))
            .take_while(|size| *size > run.start)
    })
}
