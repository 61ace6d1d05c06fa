//! What the journal's records add up to. Appending and recovery apply records in the same way.

use std::collections::BTreeMap;
use std::num::NonZero;

use handoff_types::{
    Block, CommitProof, Epoch, Hash, Height, ResumeFloor, SafetyRecord, SignedCheckpoint,
    get_encoded_size,
};

use super::{JournalRecord, Recovered};

/// Where a record is.
#[derive(Clone, Copy)]
pub struct RecordAddress {
    pub segment: u32,
    pub offset: u32,
}

/// Where a committed block is.
#[derive(Clone, Copy)]
pub struct Location {
    pub epoch: Epoch,
    pub block: RecordAddress,
    /// The length of the block's canonical encoding, which may exceed that of its record.
    pub encoded_length: u32,
    /// The commit record that names this block, in the same segment.
    pub commit_offset: Option<NonZero<u32>>,
}

#[derive(Default)]
pub struct State {
    safety: Option<SafetyRecord>,
    checkpoint: Option<(SignedCheckpoint, Hash)>,
    resume_floor: Option<ResumeFloor>,
    highest_commit: Option<(Height, Hash, CommitProof)>,
    /// All in the current segment.
    uncommitted: BTreeMap<Hash, (Block, RecordAddress)>,
    newly_committed: Vec<(Height, Location)>,
}

impl State {
    /// Forgets the uncommitted blocks, which the new segment repeats.
    pub fn begin_segment(&mut self) {
        self.uncommitted.clear();
    }

    pub fn apply_record(&mut self, record: JournalRecord, address: RecordAddress) {
        match record {
            JournalRecord::Block(block) => {
                self.uncommitted.insert(block.header.compute_hash(), (block, address));
            }
            JournalRecord::LegacySafety(legacy) => self.safety = Some(legacy.into()),
            JournalRecord::Safety(safety) => self.safety = Some(safety),
            JournalRecord::Checkpoint(signed, hash) => self.checkpoint = Some((signed, hash)),
            JournalRecord::ResumeFloor(floor) => self.resume_floor = Some(floor),
            JournalRecord::Commit { height, block_hash, proof } => {
                let epoch = proof.certificate.target.epoch;
                self.commit_chain(block_hash, address);
                // Blocks past an epoch's boundary share their heights with blocks of the next epoch.
                // They stay until that epoch's first commit.
                self.uncommitted.retain(|_, (block, _)| {
                    block.header.height > height && block.header.epoch >= epoch
                });
                if self.highest_commit.as_ref().is_none_or(|(highest, ..)| height >= *highest) {
                    self.highest_commit = Some((height, block_hash, proof));
                }
            }
        }
    }

    fn commit_chain(&mut self, mut block_hash: Hash, commit: RecordAddress) {
        let (mut commit_offset, mut epoch) = (NonZero::new(commit.offset), None);
        while let Some((Block { header, payload }, block)) = self.uncommitted.remove(&block_hash) {
            // The parent of an epoch's first block is the switch block, which another record commits.
            if *epoch.get_or_insert(header.epoch) != header.epoch {
                break;
            }
            let encoded_length = (get_encoded_size(&header) + payload.get_size()) as u32;
            let location = Location { epoch: header.epoch, block, encoded_length, commit_offset };
            self.newly_committed.push((header.height, location));
            // An ancestor that was appended again keeps the location that has its commit record.
            let parent = header.get_parent_hash();
            if self.highest_commit.as_ref().is_some_and(|(_, hash, _)| *hash == parent) {
                break;
            }
            (block_hash, commit_offset) = (parent, None);
        }
    }

    /// Returns the blocks committed since the last call.
    pub fn take_committed(&mut self) -> impl Iterator<Item = (Height, Location)> + use<> {
        std::mem::take(&mut self.newly_committed).into_iter()
    }

    fn list_blocks(&self) -> Vec<Block> {
        let mut blocks: Vec<_> =
            self.uncommitted.values().map(|(block, _)| block.clone()).collect();
        blocks.sort_by_key(|block| (block.header.epoch, block.header.round));
        blocks
    }

    /// Lists the records that reproduce this state in a new segment.
    pub fn list_live_records(&self) -> Vec<JournalRecord> {
        let safety = self.safety.clone().map(JournalRecord::Safety);
        let commit = self
            .highest_commit
            .clone()
            .map(|(height, block_hash, proof)| JournalRecord::Commit { height, block_hash, proof });
        let blocks = self.list_blocks().into_iter().map(JournalRecord::Block);
        let checkpoint =
            self.checkpoint.clone().map(|(signed, hash)| JournalRecord::Checkpoint(signed, hash));
        let floor = self.resume_floor.clone().map(JournalRecord::ResumeFloor);
        safety.into_iter().chain(commit).chain(checkpoint).chain(floor).chain(blocks).collect()
    }

    pub fn get_recovered(&self) -> Recovered {
        Recovered {
            safety: self.safety.clone(),
            blocks: self.list_blocks(),
            last_commit: self.highest_commit.clone().map(|(height, _, proof)| (height, proof)),
            checkpoint: self.checkpoint.clone(),
            resume_floor: self.resume_floor.clone().unwrap_or_default(),
        }
    }
}
