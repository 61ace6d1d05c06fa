//! The index of the last segment, as it was at the newest snapshot.
//!
//! A scan cannot continue past a damaged entry, because every later Merkle node depends on it. The
//! journal restores the entries after the snapshot, and this file lets the scan skip those before it.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::Hash;
use handoff_types::merkle::Frontier;

use super::segment::{OpenIndex, Segment, Summary};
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

    pub fn into_segment(self, volume: &Volume, file: File) -> Segment {
        let Self { summary, frontier, nodes, group_offsets, id_keys } = self;
        let full_length = volume.sample_segment_bytes();
        let open = OpenIndex { file, full_length, frontier, nodes, group_offsets, id_keys };
        Segment { summary, open: Some(Box::new(open)) }
    }
}
