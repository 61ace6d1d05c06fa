//! The record that this node has verified two things that cannot both belong to one chain.
//!
//! The data directory keeps what the node held, and the record keeps what contradicts it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::frame::Format;
use crate::volume::Volume;
use crate::{Storage, StorageError};

pub(crate) const PATH: &str = "history/conflict";

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Conflict {
    /// A clause for the operator that names both sides.
    pub description: String,
    /// The canonical encoding of the side that the data directory lacks.
    pub evidence: Vec<u8>,
}

impl Conflict {
    pub(crate) fn record_on(self, volume: &Volume) -> StorageError {
        if let Err(error) = volume.write_value(PATH, Format::Conflict, &self) {
            tracing::error!(%error, "cannot record the conflict");
        }
        let error = StorageError::Conflict(self.description);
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
        match self.volume.read_value::<Conflict>(PATH, Format::Conflict) {
            Ok(None) => Ok(()),
            Ok(Some(conflict)) => Err(StorageError::Conflict(conflict.description)),
            Err(error) if error.is_damage() => Err(StorageError::Conflict(error.to_string())),
            Err(error) => Err(error),
        }
    }
}
