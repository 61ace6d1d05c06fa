//! The file with the Merkle nodes that cover at least [`SUBTREE_LENGTH`] entries. It is never pruned.
//!
//! After the header, each node has a slot of one frame, in the order of the nodes' completion. A node
//! never changes, so a crash cannot damage a synced slot. A slot with an invalid frame is absent.

use std::collections::BTreeMap;
use std::ops::Range;

use handoff_types::Hash;
use handoff_types::merkle::Frontier;
pub use handoff_types::merkle::{SUBTREE_LENGTH, SUBTREE_LEVEL};

use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};
use crate::volume::{File, PAGE_BYTES, Volume};

const PATH: &str = "history/roots";
const HEADER_BYTES: u64 = FRAME_OVERHEAD as u64 + 12;
const SLOT_BYTES: usize = FRAME_OVERHEAD + size_of::<Hash>();

/// The node above the `2^level` entries before position `end`. The order is that of the slots.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId {
    pub end: u64,
    /// At least [`SUBTREE_LEVEL`].
    pub level: u32,
}

pub type Nodes = BTreeMap<NodeId, Hash>;

/// Counts the slots of the first `subtree_count` subtrees.
fn count_slots(subtree_count: u64) -> u64 {
    2 * subtree_count - u64::from(subtree_count.count_ones())
}

fn get_offset(slot: u64) -> u64 {
    HEADER_BYTES + slot * SLOT_BYTES as u64
}

impl NodeId {
    /// Returns the index of the last subtree below this node.
    pub fn get_subtree_index(&self) -> u64 {
        self.end / SUBTREE_LENGTH - 1
    }

    fn get_slot(&self) -> u64 {
        count_slots(self.get_subtree_index()) + u64::from(self.level - SUBTREE_LEVEL)
    }

    fn parse_slot(&self, bytes: &[u8]) -> Option<Hash> {
        parse_frame(bytes, self.get_slot() as u32)?.try_into().ok().map(Hash)
    }
}

/// Yields the nodes that the subtrees with `indices` complete.
pub fn iter_completed_nodes(indices: Range<u64>) -> impl Iterator<Item = NodeId> {
    indices.map(|index| (index + 1) * SUBTREE_LENGTH).flat_map(|end| {
        (SUBTREE_LEVEL..=end.trailing_zeros()).map(move |level| NodeId { end, level })
    })
}

/// Yields the peaks of a log of `subtree_count` subtrees, largest first.
pub fn iter_peak_nodes(subtree_count: u64) -> impl Iterator<Item = NodeId> {
    let size = subtree_count * SUBTREE_LENGTH;
    let levels = (SUBTREE_LEVEL..u64::BITS).rev().filter(move |level| size >> level & 1 == 1);
    levels.map(move |level| NodeId { end: size >> level << level, level })
}

/// Converts the frontier of a log to that of the tree whose leaves are its complete subtrees.
pub fn convert_frontier(frontier: &Frontier) -> Frontier {
    let subtree_count = frontier.get_size() / SUBTREE_LENGTH;
    let peaks = frontier.get_peaks()[..subtree_count.count_ones() as usize].to_vec();
    Frontier::from_peaks(subtree_count, peaks).expect("there is one peak for each set bit")
}

pub fn read_node(volume: &Volume, id: NodeId) -> Result<Option<Hash>, StorageError> {
    let Some(file) = volume.find_file(PATH)? else { return Ok(None) };
    match file.read_bytes(get_offset(id.get_slot()), SLOT_BYTES) {
        Err(error) if error.is_damage() => Ok(None),
        result => Ok(id.parse_slot(&result?)),
    }
}

/// Returns the nodes that the subtrees with `indices` complete, each with its hash unless it is absent.
pub fn read_nodes(
    volume: &Volume,
    indices: Range<u64>,
) -> Result<Vec<(NodeId, Option<Hash>)>, StorageError> {
    let [start, end] = [indices.start, indices.end].map(|index| get_offset(count_slots(index)));
    let bytes = match volume.find_file(PATH)? {
        Some(file) => read_slots(&file, start..end)?,
        None => Vec::new(),
    };
    let mut slots = bytes.chunks(SLOT_BYTES);
    let parse_node = |id: NodeId| (id, slots.next().and_then(|slot| id.parse_slot(slot)));
    Ok(iter_completed_nodes(indices).map(parse_node).collect())
}

/// Lists the absent nodes among those that the subtrees with `indices` complete.
pub fn list_absent_nodes(
    volume: &Volume,
    indices: Range<u64>,
) -> Result<Vec<NodeId>, StorageError> {
    let nodes = read_nodes(volume, indices)?.into_iter();
    Ok(nodes.filter_map(|(id, node)| node.is_none().then_some(id)).collect())
}

/// Reads the part of `range` that `file` has. An unreadable page yields zeros.
fn read_slots(file: &File, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
    let length = range.end.min(file.get_length()?).saturating_sub(range.start) as usize;
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let offset = range.start + bytes.len() as u64;
        let readable = file.read_readable_bytes(offset, length - bytes.len())?;
        match readable.is_empty() {
            true => bytes.resize(bytes.len() + (PAGE_BYTES - offset % PAGE_BYTES) as usize, 0),
            false => bytes.extend(readable),
        }
    }
    Ok(bytes)
}

/// Stores `nodes` durably.
pub fn write_nodes(volume: &Volume, nodes: &Nodes) -> Result<(), StorageError> {
    let header = Format::Roots.encode_header(&());
    let file = match volume.find_file(PATH)? {
        Some(file) => file,
        None => volume.create_file(PATH, [&header])?,
    };
    let nodes: Vec<_> = nodes.iter().map(|(id, node)| (id.get_slot(), node)).collect();
    for run in nodes.chunk_by(|(left, _), (right, _)| left + 1 == *right) {
        let mut bytes = Vec::with_capacity(run.len() * SLOT_BYTES);
        for (slot, node) in run {
            append_frame(&mut bytes, *slot as u32, |body| body.extend_from_slice(&node.0));
        }
        write_bytes(&file, get_offset(run[0].0), &bytes)?;
    }
    // No slot depends on the header, so this is its only repair.
    write_bytes(&file, 0, &header)?;
    file.sync()
}

/// Linux fails a partial write of an unreadable page, so this first overwrites such a page with zeros.
fn write_bytes(file: &File, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
    for edge in [offset, offset + bytes.len() as u64 - 1] {
        let page_offset = edge - edge % PAGE_BYTES;
        if file.read_bytes(page_offset, 1).is_err_and(|error| error.is_unreadable()) {
            file.write_bytes(page_offset, &[0; PAGE_BYTES as usize])?;
        }
    }
    file.write_bytes(offset, bytes)
}

/// Durably removes the nodes that cover an entry from position `size` on.
pub fn truncate_nodes(volume: &Volume, size: u64) -> Result<(), StorageError> {
    let Some(file) = volume.find_file(PATH)? else { return Ok(()) };
    file.truncate(get_offset(count_slots(size / SUBTREE_LENGTH)).min(file.get_length()?))?;
    file.sync()
}
