//! What a node and `handoff recover` tell each other, apart from the safety record.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Epoch, PublicKey, Round};

use crate::frame::Format;
use crate::{AccountIndex, DEFAULT_RUN_LENGTH, Storage, StorageError, conflict};

const PATH: &str = "journal/recovery";

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecoveryMetadata {
    /// The key of an earlier epoch may have signed a history that a recovery plan discarded.
    pub first_trusted_epoch: Epoch,
    /// The keys that the safety record covered until a start with `--restored`. Only the operator's
    /// statement that the disk was intact makes them count again.
    pub suspended_keys: Vec<PublicKey>,
    /// The progress of the safety record at that start. `suspended_keys` apply to no other record.
    pub suspended_progress: (Epoch, Round),
}

impl Storage {
    pub fn read_recovery_metadata(&self) -> Result<RecoveryMetadata, StorageError> {
        Ok(self.volume.read_value(PATH, Format::Recovery)?.unwrap_or_default())
    }

    pub fn write_recovery_metadata(&self, metadata: &RecoveryMetadata) -> Result<(), StorageError> {
        self.volume.write_value(PATH, Format::Recovery, metadata)
    }

    /// Durably removes the entries from position `log_size` on, their part of the account index and
    /// the record of a conflict. After a crash, the same call completes the removal.
    pub fn discard_log_from(&self, log_size: u64) -> Result<(), StorageError> {
        AccountIndex::open(self, DEFAULT_RUN_LENGTH)?.remove_runs_after(log_size)?;
        self.history.truncate_log(log_size)?;
        self.volume.remove_file_durably(conflict::PATH)
    }
}
