//! The index of the last segment, as it was at the newest snapshot.
//!
//! A scan cannot continue past a damaged entry, because every later Merkle node depends on it. The
//! journal restores the entries after the snapshot, and this file lets the scan skip those before it.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::Hash;
use handoff_types::merkle::Frontier;

use super::entry_frame::EntriesHeader;
use super::index::IndexContent;
use super::segment::{GROUP_LEVEL, OpenIndex, Segment, Summary};
use crate::volume::{File, Volume};

/// The file and its backup.
pub const PREFIX_PATHS: [&str; 2] = ["history/prefix", "history/prefix.backup"];

#[derive(BorshSerialize, BorshDeserialize)]
pub struct PrefixIndex {
    pub summary: Summary,
    frontier: Frontier,
    nodes: Vec<Hash>,
    group_offsets: Vec<u32>,
    id_keys: Vec<u32>,
}

impl PrefixIndex {
    /// Returns `None` if `segment` is sealed or empty.
    pub fn from_segment(Segment { summary, open }: &Segment) -> Option<Self> {
        open.as_ref().filter(|_| !summary.positions.is_empty()).map(|open| Self {
            summary: summary.clone(),
            frontier: open.frontier.clone(),
            nodes: open.nodes.clone(),
            group_offsets: open.group_offsets.clone(),
            id_keys: open.id_keys.clone(),
        })
    }

    /// Returns the prefix up to the last group boundary within `max_end` and `max_file_length`. The
    /// frontier there requires no entry.
    pub fn from_whole_groups(
        content: IndexContent,
        max_end: u64,
        max_file_length: u64,
    ) -> Option<Self> {
        let IndexContent { mut summary, mut nodes, mut group_offsets, mut id_keys } = content;
        let start = summary.positions.start;
        let last_boundary = summary.positions.end.min(max_end) >> GROUP_LEVEL;
        let boundaries = ((start >> GROUP_LEVEL) + 1..=last_boundary).rev();
        let (end, file_length) = boundaries.map(|index| index << GROUP_LEVEL).find_map(|end| {
            let offset = group_offsets.get(summary.get_group_index(end));
            let file_length = *offset.unwrap_or(&summary.file_length);
            (u64::from(file_length) <= max_file_length).then_some((end, file_length))
        })?;
        let levels = (0..u64::BITS).rev().filter(|level| end >> level & 1 == 1);
        let get_peak = |level| Some(nodes[summary.find_node_index(level, end >> level << level)?]);
        let frontier = Frontier::from_peaks(end, levels.map(get_peak).collect::<Option<_>>()?)?;
        nodes.truncate(summary.count_nodes(end));
        group_offsets.truncate(summary.get_group_index(end));
        id_keys.truncate((end - start) as usize);
        (summary.positions.end, summary.file_length) = (end, file_length);
        Some(Self { summary, frontier, nodes, group_offsets, id_keys })
    }

    /// Returns the part of this prefix within `max_end` and `max_file_length`.
    pub fn limit_extent(self, max_end: u64, max_file_length: u64) -> Option<Self> {
        if self.summary.positions.end <= max_end
            && u64::from(self.summary.file_length) <= max_file_length
        {
            return Some(self);
        }
        let Self { summary, nodes, group_offsets, id_keys, .. } = self;
        Self::from_whole_groups(
            IndexContent { summary, nodes, group_offsets, id_keys },
            max_end,
            max_file_length,
        )
    }

    pub fn into_segment(self, volume: &Volume, file: File) -> Segment {
        let Self { summary, frontier, nodes, group_offsets, id_keys } = self;
        let full_length = volume.sample_segment_bytes();
        let start = summary.positions.start;
        let first_frontier =
            Frontier::from_peaks(start, nodes[..start.count_ones() as usize].to_vec());
        let first_frontier = first_frontier.expect("there is one peak for each set bit");
        let encoding = EntriesHeader::from_length(first_frontier, group_offsets[0]).encoding;
        let open =
            OpenIndex { file, encoding, full_length, frontier, nodes, group_offsets, id_keys };
        Segment { summary, open: Some(Box::new(open)) }
    }
}
