//! Which validator a node runs. Only diagnostics depend on it.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{AccountId, PublicKey};

use crate::frame::Format;
use crate::{Storage, StorageError};

const PATH: &str = "journal/validator";

/// The owner and the keys of a validator can each change, so either one identifies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorRecord {
    /// The newest known owner.
    pub account: AccountId,
    /// The keys by which the current, the frozen and the pending set name the validator.
    pub identity_keys: Vec<PublicKey>,
    /// The validator's address in the pending set, unless it is leaving or another member has that address too.
    /// This identifies the validator if the node misses a change of both the owner and the keys.
    pub address: Option<String>,
}

impl Storage {
    /// Returns what [`Storage::write_validator_record`] stored. A corrupt file counts as absent.
    pub fn read_validator_record(&self) -> Result<Option<ValidatorRecord>, StorageError> {
        // Up to version 4, the file has only the account.
        let migrate =
            |account| ValidatorRecord { account, identity_keys: Vec::new(), address: None };
        Ok(self.read_validator_file()?.or(self.read_validator_file()?.map(migrate)))
    }

    fn read_validator_file<T: BorshDeserialize>(&self) -> Result<Option<T>, StorageError> {
        match self.volume.read_value(PATH, Format::Validator) {
            Err(StorageError::Corrupt { .. }) => Ok(None),
            result => result.map(Option::flatten),
        }
    }

    pub fn write_validator_record(
        &self,
        record: Option<&ValidatorRecord>,
    ) -> Result<(), StorageError> {
        self.volume.isolate_failures().write_value(PATH, Format::Validator, &record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_only_the_account_is_migrated() -> Result<(), StorageError> {
        let (storage, _) = Storage::open(std::sync::Arc::new(crate::MemoryDisk::new()))?;
        let account = AccountId::default();
        storage.volume.write_value(PATH, Format::Validator, &Some(account))?;
        let expected = ValidatorRecord { account, identity_keys: Vec::new(), address: None };
        assert_eq!(storage.read_validator_record()?, Some(expected));
        Ok(())
    }
}
