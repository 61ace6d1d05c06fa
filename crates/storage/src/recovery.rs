//! What a node and `handoff recover` tell each other, apart from the safety record.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Epoch, Hash, Lineage, PublicKey, Round, SafetyRecord};

use crate::frame::Format;
use crate::volume::Volume;
use crate::{AccountIndex, DEFAULT_RUN_LENGTH, Storage, StorageError, conflict};

const PATH: &str = "journal/recovery";
const LINEAGE_PATH: &str = "journal/lineage";
const UNCONFIRMED_PATH: &str = "history/unconfirmed";
const SEAL_PATH: &str = "journal/seal";

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecoveryMetadata {
    /// The key of an earlier epoch may have signed a history that a recovery plan discarded. Only
    /// releases without generations wrote it.
    pub first_trusted_epoch: Epoch,
    /// The keys that the safety record covered until a start with `--restored`. Only the operator's
    /// statement that the disk was intact makes them count again. It is empty if the record was not
    /// bound to a key file yet, as after release 0.3.0.
    pub suspended_keys: Vec<PublicKey>,
    /// The progress of the safety record at that start. `suspended_keys` apply to no other record.
    pub suspended_progress: (Epoch, Round),
}

impl RecoveryMetadata {
    /// Makes `record` cover no key. Returns whether this metadata has changed.
    pub fn suspend_keys(&mut self, record: &mut SafetyRecord) -> bool {
        let keys = record.covered_keys.replace(Vec::new());
        let was_covering = keys != record.covered_keys;
        if was_covering {
            self.suspended_keys = keys.unwrap_or_default();
            self.suspended_progress = record.get_progress();
        }
        was_covering
    }

    /// Undoes [`Self::suspend_keys`], unless `record` has advanced since.
    pub fn restore_keys(&self, record: &mut SafetyRecord) {
        if record.get_progress() != self.suspended_progress {
            return;
        }
        // After a crash between the writes of this metadata and of the record, it still has its keys.
        if let Some(keys) = record.covered_keys.as_mut().filter(|keys| keys.is_empty()) {
            keys.extend(&self.suspended_keys);
        }
        // The default progress also stands for a directory in which nothing was suspended.
        if self.suspended_progress != Default::default() {
            record.covered_keys.take_if(|keys| keys.is_empty());
        }
    }
}

/// Makes [`RecoveryMetadata::restore_keys`] restore no key.
pub(crate) fn clear_suspended_keys(volume: &Volume) -> Result<(), StorageError> {
    let metadata = volume.read_value::<RecoveryMetadata>(PATH, Format::Recovery)?;
    metadata.map_or(Ok(()), |RecoveryMetadata { first_trusted_epoch, .. }| {
        let metadata = RecoveryMetadata { first_trusted_epoch, ..RecoveryMetadata::default() };
        volume.write_value(PATH, Format::Recovery, &metadata)
    })
}

impl Storage {
    pub fn read_recovery_metadata(&self) -> Result<RecoveryMetadata, StorageError> {
        Ok(self.volume.read_value(PATH, Format::Recovery)?.unwrap_or_default())
    }

    pub fn write_recovery_metadata(&self, metadata: &RecoveryMetadata) -> Result<(), StorageError> {
        self.volume.write_value(PATH, Format::Recovery, metadata)
    }

    /// Returns the lineage that a recovery plan or a peer's proof gave this node. That of the chain's
    /// state applies instead if its number is higher.
    pub fn read_lineage(&self) -> Result<Lineage, StorageError> {
        Ok(self.volume.read_value(LINEAGE_PATH, Format::Lineage)?.unwrap_or_default())
    }

    pub fn write_lineage(&self, lineage: &Lineage) -> Result<(), StorageError> {
        self.volume.write_value(LINEAGE_PATH, Format::Lineage, lineage)
    }

    /// Durably records that nothing shows the blocks that follow to be those of the running chain.
    pub fn mark_history_unconfirmed(&self) -> Result<(), StorageError> {
        self.volume.write_value(UNCONFIRMED_PATH, Format::Recovery, &())
    }

    pub fn mark_history_confirmed(&self) -> Result<(), StorageError> {
        self.volume.remove_file_durably(UNCONFIRMED_PATH)
    }

    pub fn is_history_unconfirmed(&self) -> Result<bool, StorageError> {
        Ok(self.volume.find_file(UNCONFIRMED_PATH)?.is_some())
    }

    /// Durably makes every later [`Storage::open`] fail.
    pub fn write_seal(&self) -> Result<(), StorageError> {
        self.volume.write_value(SEAL_PATH, Format::Recovery, &())
    }

    /// Fails if the directory is sealed, even if the seal's file is corrupt.
    pub fn check_unsealed(&self) -> Result<(), StorageError> {
        self.volume.find_file(SEAL_PATH)?.map_or(Ok(()), |_| Err(StorageError::Sealed))
    }

    /// Durably removes the entries from position `log_size` on, their part of the account index and
    /// the record of a conflict. After a crash, the same call completes the removal.
    pub fn discard_log_from(&self, log_size: u64) -> Result<(), StorageError> {
        AccountIndex::open(self, DEFAULT_RUN_LENGTH)?.remove_runs_after(log_size)?;
        self.history.truncate_log(log_size)?;
        self.volume.remove_file_durably(conflict::PATH)
    }

    /// Makes the history serve what it would if a plan continued from the executed log of this stopped
    /// node, which has `executed_size` entries. It writes nothing until [`History::store_unproven`].
    ///
    /// [`History::store_unproven`]: crate::History::store_unproven
    pub fn assume_executed_log(&self, executed_size: u64) -> Result<(), StorageError> {
        match self.check_conflict() {
            // After a snapshot, the conflicting entry may also be one below the executed log.
            Err(StorageError::Conflict(_)) => self.history.distrust_entries()?,
            result => result?,
        }
        let replay_start = self.snapshots.read_log_size()?.max(self.history.get_stored_size());
        self.history.trust_executed_log(replay_start.min(executed_size)..executed_size);
        Ok(())
    }

    /// Returns the highest size among `logs` at which the history has the same root, or 0.
    fn find_signed_size(&self, logs: &[(u64, Hash)]) -> Result<u64, StorageError> {
        for &(size, root) in logs.iter().rev() {
            if self.history.compute_root(size)? == Some(root) {
                return Ok(size);
            }
        }
        Ok(0)
    }

    /// Removes the entries that a recovery plan with a log of `plan_size` entries discards, on a node
    /// that has executed `executed_size` entries. `handoff_logs` are the sizes and roots that the
    /// plan's handoffs sign, in order.
    pub fn discard_log_for_plan(
        &self,
        plan_size: u64,
        executed_size: u64,
        handoff_logs: &[(u64, Hash)],
    ) -> Result<(), StorageError> {
        self.discard_log_from(match self.check_conflict() {
            // The conflicting entry may be any that the node has not executed, and no handoff signs.
            Err(StorageError::Conflict(_)) => {
                self.find_signed_size(handoff_logs)?.max(executed_size)
            }
            // The node is ahead of the plan only if it has run since an interrupted application.
            result => result.map(|()| plan_size.max(executed_size))?,
        })
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::LegacySafetyRecord;

    use super::{PublicKey, RecoveryMetadata, Round, SafetyRecord};

    #[test]
    fn restore_keys_undoes_repeated_suspensions_of_any_record() {
        let legacy = LegacySafetyRecord { last_voted_round: Round(7), ..Default::default() };
        for covered_keys in [None, Some(Vec::new()), Some(vec![PublicKey([1; 32])])] {
            let expected = SafetyRecord { covered_keys, ..legacy.clone().into() };
            let (mut metadata, mut record) = (RecoveryMetadata::default(), expected.clone());
            metadata.suspend_keys(&mut record);
            assert!(!metadata.suspend_keys(&mut record));
            assert_eq!(record.covered_keys, Some(Vec::new()));
            for mut record in [record, expected.clone()] {
                metadata.restore_keys(&mut record);
                assert_eq!(record, expected);
            }
        }
    }
}
