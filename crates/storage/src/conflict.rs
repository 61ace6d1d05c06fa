//! The record that this node has verified two things that cannot both belong to one chain.
//!
//! The data directory keeps what the node held, and the record keeps what contradicts it.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::merkle::Frontier;
use handoff_types::{
    Checkpoint, CommittedBlocks, Epoch, Hash, Header, Height, Lineage, LogEntry, ResumeFloor,
    SignedCheckpoint, SignedHandoff, encode,
};

use crate::frame::Format;
use crate::volume::Volume;
use crate::{Storage, StorageError};

pub(crate) const PATH: &str = "history/conflict";

/// Each variant holds the side that the data directory lacks, and its message names both sides.
#[derive(Clone, Debug, thiserror::Error, BorshSerialize)]
pub enum Conflict {
    #[error(
        "this node committed block {local_hash} at height {height}, but a quorum committed a child \
         of block {other_hash} at the next height"
    )]
    CommittedBlock {
        height: Height,
        local_hash: Hash,
        other_hash: Hash,
        page: Box<CommittedBlocks>,
    },
    #[error(
        "the signed handoff to epoch {} contradicts the blocks that this node executed up to height \
         {height}", .handoff.statement.epoch
    )]
    Handoff { height: Height, handoff: Box<SignedHandoff> },
    #[error(
        "the signed checkpoint at height {} contradicts the blocks that this node executed up to \
         height {height}", .signed.checkpoint.height
    )]
    Checkpoint { height: Height, signed: Box<SignedCheckpoint> },
    #[error(
        "this node's nonce committed in epoch {} at height {}, below the resume floor (epoch {}, \
         height {}) that it had verified before", .header.epoch, .header.height, .floor.epoch, .floor.height
    )]
    NonceBelowFloor { header: Box<Header>, floor: ResumeFloor },
    #[error(
        "this node has executed {executed_size} entries, but the later checkpoint at height {} has {}",
        .checkpoint.height, .checkpoint.log_size
    )]
    ShorterLog { executed_size: u64, checkpoint: Box<Checkpoint> },
    #[error(
        "the stored entry at position {} has hash {stored}, but the committed one has hash {expected}",
        .entry.position
    )]
    LogEntry { stored: Hash, expected: Hash, entry: Box<LogEntry> },
    #[error(
        "the stored entries at positions {first} to {last} have hash {stored}, but those of the \
         verified log have hash {expected}"
    )]
    LogSubtree { first: u64, last: u64, stored: Hash, expected: Hash, frontier: Frontier },
    #[error(
        "validators with {stake} of {total_stake} stake serve signed handoffs that differ from this \
         node's, such as the one to epoch {epoch}"
    )]
    PeerHandoffs { stake: u128, total_stake: u128, epoch: Epoch, handoffs: Vec<SignedHandoff> },
    #[error(
        "a recovery has replaced this node's history with generation {}, which shares only its first \
         {log_size} entries", .lineage.get_number()
    )]
    HistoryReplaced { log_size: u64, lineage: Lineage },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ConflictRecord {
    description: String,
    /// The canonical encoding of the [`Conflict`]. It is for the operator, and no program reads it.
    evidence: Vec<u8>,
}

impl Conflict {
    pub(crate) fn record_on(self, volume: &Volume) -> StorageError {
        let record = ConflictRecord { description: self.to_string(), evidence: encode(&self) };
        if let Err(error) = volume.write_value(PATH, Format::Conflict, &record) {
            tracing::error!(%error, "cannot record the conflict");
        }
        let error = StorageError::Conflict(record.description);
        volume.record_failure(&error);
        error
    }
}

impl Storage {
    /// Stores `conflict` durably and makes the storage read-only. Returns the error with which the
    /// caller must stop the node.
    pub fn record_conflict(&self, conflict: Conflict) -> StorageError {
        conflict.record_on(&self.volume)
    }

    /// Fails if a conflict is recorded, even if the record is corrupt.
    pub fn check_conflict(&self) -> Result<(), StorageError> {
        match self.volume.read_value::<ConflictRecord>(PATH, Format::Conflict) {
            Ok(None) => Ok(()),
            Ok(Some(conflict)) => Err(StorageError::Conflict(conflict.description)),
            Err(error) if error.is_damage() => Err(StorageError::Conflict(error.to_string())),
            Err(error) => Err(error),
        }
    }
}
