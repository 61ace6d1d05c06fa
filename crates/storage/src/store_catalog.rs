//! What a node records about its object stores. No entry depends on it.
//!
//! A catalog file is an array of slots of one frame each, which are written without a sync. A hole,
//! a torn write and damage are all absent slots.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Hash, decode, encode_into};
use parking_lot::Mutex;

use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};
use crate::volume::Volume;
use crate::{Storage, StorageError};

const HEADER_BYTES: u64 = FRAME_OVERHEAD as u64 + 12;
const PROGRESS_PREFIX: &str = "history/store-progress-";

pub struct StoreCatalog {
    volume: Volume,
    /// A second creation of a file would discard the slots of the first.
    creation_lock: Mutex<()>,
}

fn get_catalog_path(level: u32) -> String {
    format!("history/store-catalog-{level}")
}

fn ignore_damage<T>(result: Result<Option<T>, StorageError>) -> Result<Option<T>, StorageError> {
    result.or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
}

impl StoreCatalog {
    pub fn new(storage: &Storage) -> Self {
        Self { volume: storage.volume.isolate_failures(), creation_lock: Mutex::default() }
    }

    /// `value_bytes` is the encoded size of every value of `level`.
    pub fn read_slot<T: BorshDeserialize>(
        &self,
        level: u32,
        index: u64,
        value_bytes: usize,
    ) -> Result<Option<T>, StorageError> {
        let Some(file) = self.volume.find_file(&get_catalog_path(level))? else { return Ok(None) };
        let slot_bytes = FRAME_OVERHEAD + value_bytes;
        let slot = file.read_bytes(HEADER_BYTES + index * slot_bytes as u64, slot_bytes);
        let slot = ignore_damage(slot.map(Some))?;
        Ok(slot.and_then(|slot| decode(parse_frame(&slot, index as u32)?).ok()))
    }

    pub fn write_slot(
        &self,
        level: u32,
        index: u64,
        value: &impl BorshSerialize,
    ) -> Result<(), StorageError> {
        let (path, guard) = (get_catalog_path(level), self.creation_lock.lock());
        let file = match self.volume.find_file(&path)? {
            Some(file) => file,
            None => self.volume.create_file(&path, [Format::StoreCatalog.encode_header(&())])?,
        };
        drop(guard);
        let mut slot = Vec::new();
        append_frame(&mut slot, index as u32, |body| encode_into(value, body));
        file.write_bytes(HEADER_BYTES + index * slot.len() as u64, &slot)
    }

    /// Makes the slots of `level` durable.
    pub fn sync_slots(&self, level: u32) -> Result<(), StorageError> {
        self.volume.find_file(&get_catalog_path(level))?.map_or(Ok(()), |file| file.sync())
    }

    /// Returns the path of a record in the data directory.
    pub fn get_progress_path(store_key: Hash) -> String {
        format!("{PROGRESS_PREFIX}{store_key}")
    }

    /// Whether the record exists, even if it is damaged.
    pub fn has_progress(&self, store_key: Hash) -> Result<bool, StorageError> {
        Ok(self.volume.find_file(&Self::get_progress_path(store_key))?.is_some())
    }

    pub fn read_progress<T: BorshDeserialize>(
        &self,
        store_key: Hash,
    ) -> Result<Option<T>, StorageError> {
        ignore_damage(
            self.volume.read_value(&Self::get_progress_path(store_key), Format::StoreProgress),
        )
    }

    /// Replaces the record atomically and durably.
    pub fn write_progress(
        &self,
        store_key: Hash,
        value: &impl BorshSerialize,
    ) -> Result<(), StorageError> {
        self.volume.write_value(&Self::get_progress_path(store_key), Format::StoreProgress, value)
    }
}
