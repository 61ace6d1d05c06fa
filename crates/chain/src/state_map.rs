//! A map from text keys to bytes that proves a key's value or its absence.
//!
//! The map is the table of an application. Each page has one slot, which is vacant or holds a row. A row
//! names the next larger key, so it also proves that no key lies between the two. The row of the empty
//! key starts that list. A new row takes the first vacant slot, so the table has one slot more than the
//! highest number of keys so far.

use std::ops::Bound;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{DecodeError, decode};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};

use crate::{ApplicationLayout, Chunk, MerkleVector, ProvedItem};

pub const MAX_STATE_KEY_BYTES: usize = 256;
/// With this limit, a chunk of 512 rows is within the 8 MiB that a catch-up accepts.
pub const MAX_STATE_VALUE_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateMapError {
    #[error("the key has {0} bytes, expected 1 to {MAX_STATE_KEY_BYTES}")]
    KeyLength(usize),
    #[error("the value has {0} bytes, above the limit of {MAX_STATE_VALUE_BYTES}")]
    ValueLength(usize),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Row {
    key: Arc<str>,
    /// `next_key` is empty in the row of the largest key.
    next_key: Arc<str>,
    value: Arc<[u8]>,
}

type Slots = MerkleVector<Option<Row>, 1>;

/// Clones share all data, so a snapshot takes constant time. Keys are ordered by their UTF-8 bytes.
#[derive(Clone)]
pub struct StateMap {
    slots: Slots,
    /// This field and the next are derived from `slots`.
    slot_indices: RedBlackTreeMapSync<Arc<str>, usize>,
    vacant_indices: RedBlackTreeSetSync<usize>,
}

impl Default for StateMap {
    fn default() -> Self {
        let mut slots = Slots::default();
        slots.push_item(Some(Row { key: "".into(), next_key: "".into(), value: [].into() }));
        Self::from_slots(slots)
    }
}

impl StateMap {
    fn from_slots(slots: Slots) -> Self {
        let mut slot_indices = RedBlackTreeMapSync::new_sync();
        let mut vacant_indices = RedBlackTreeSetSync::new_sync();
        for (slot_index, slot) in slots.iter_from(0).enumerate() {
            match slot {
                Some(row) => slot_indices.insert_mut(row.key.clone(), slot_index),
                None => vacant_indices.insert_mut(slot_index),
            }
        }
        Self { slots, slot_indices, vacant_indices }
    }

    /// Checks what [`StateMap::insert_value`] checks, so that several writes can be atomic.
    pub fn check_lengths(key: &str, value: &[u8]) -> Result<(), StateMapError> {
        if !(1..=MAX_STATE_KEY_BYTES).contains(&key.len()) {
            return Err(StateMapError::KeyLength(key.len()));
        }
        if value.len() > MAX_STATE_VALUE_BYTES {
            return Err(StateMapError::ValueLength(value.len()));
        }
        Ok(())
    }

    fn get_row(&self, slot_index: usize) -> &Row {
        self.slots.get_item(slot_index).and_then(Option::as_ref).expect("the index lists only rows")
    }

    fn get_row_mut(&mut self, slot_index: usize) -> &mut Row {
        self.slots.get_item_mut(slot_index).as_mut().expect("the index lists only rows")
    }

    /// Returns the slot of the largest key up to `end`, which is not below the empty key.
    fn find_last_slot(&self, end: Bound<&str>) -> usize {
        let last = self.slot_indices.range::<str, _>((Bound::Unbounded, end)).next_back();
        *last.expect("the empty key has a row").1
    }

    fn find_slot(&self, key: &str) -> Option<usize> {
        self.slot_indices.get(key).copied().filter(|_| !key.is_empty())
    }

    pub fn get_key_count(&self) -> usize {
        self.slot_indices.size() - 1
    }

    pub fn get_value(&self, key: &str) -> Option<&[u8]> {
        Some(&self.get_row(self.find_slot(key)?).value)
    }

    /// Yields the keys from `first_key` on in increasing order, each with its value.
    pub fn iter_from<'a>(
        &'a self,
        first_key: &'a str,
    ) -> impl Iterator<Item = (&'a str, &'a [u8])> {
        let indices =
            self.slot_indices.range::<str, _>((Bound::Included(first_key), Bound::Unbounded));
        let rows = indices.map(|(_, slot_index)| self.get_row(*slot_index));
        rows.filter(|row| !row.key.is_empty()).map(|row| (&*row.key, &*row.value))
    }

    /// Returns whether `key` had a value. An error changes nothing.
    pub fn insert_value(&mut self, key: &str, value: &[u8]) -> Result<bool, StateMapError> {
        Self::check_lengths(key, value)?;
        let previous = self.get_row_mut(self.find_last_slot(Bound::Included(key)));
        if *previous.key == *key {
            previous.value = value.into();
            return Ok(true);
        }
        let key = Arc::<str>::from(key);
        let next_key = std::mem::replace(&mut previous.next_key, key.clone());
        let slot_index = self.vacant_indices.first().copied().unwrap_or(self.slots.get_length());
        if !self.vacant_indices.remove_mut(&slot_index) {
            self.slots.push_item(None);
        }
        self.slot_indices.insert_mut(key.clone(), slot_index);
        *self.slots.get_item_mut(slot_index) = Some(Row { key, next_key, value: value.into() });
        Ok(false)
    }

    /// Returns whether `key` had a value.
    pub fn remove_value(&mut self, key: &str) -> bool {
        let Some(slot_index) = self.find_slot(key) else { return false };
        let next_key = self.get_row(slot_index).next_key.clone();
        self.get_row_mut(self.find_last_slot(Bound::Excluded(key))).next_key = next_key;
        *self.slots.get_item_mut(slot_index) = None;
        self.slot_indices.remove_mut(key);
        self.vacant_indices.insert_mut(slot_index);
        true
    }

    /// Implements [`crate::Queries::prove_state`]. [`find_proved_value`] reads the page.
    pub fn prove_key(&self, key: &str) -> Option<ProvedItem> {
        self.slots.prove_item(self.find_last_slot(Bound::Included(key)))
    }

    /// Returns `layout` with this map as its table.
    pub fn extend_layout(&self, layout: ApplicationLayout) -> ApplicationLayout {
        let (table_chunk_count, table_length) =
            (self.slots.get_chunk_count(), self.slots.get_length());
        ApplicationLayout { table_chunk_count, table_length, ..layout }
    }

    pub fn get_chunk(&self, chunk_index: u32) -> Option<Chunk> {
        self.slots.get_chunk(chunk_index)
    }

    pub fn decode_chunk(bytes: &[u8]) -> Result<Chunk, DecodeError> {
        Slots::decode_chunk(bytes)
    }

    /// Returns `None` if `chunks` do not form a map.
    pub fn from_chunks(chunks: Vec<Chunk>) -> Option<Self> {
        Some(Self::from_slots(Slots::from_chunks(chunks)?))
            .filter(|map| map.slot_indices.contains_key(""))
    }
}

/// Whether `page` has the structure of a page of a [`StateMap`], whose writers choose its bytes.
pub fn is_state_map_page(page: &[u8]) -> bool {
    decode::<Option<[Vec<u8>; 3]>>(page).is_ok()
}

/// Returns the value that the untrusted `page` of a [`StateMap`] shows for `key`, or `None` if it
/// shows that `key` is absent. It fails if the page shows neither.
pub fn find_proved_value(page: &[u8], key: &str) -> Result<Option<Vec<u8>>, DecodeError> {
    let row =
        decode::<Option<Row>>(page)?.ok_or_else(|| DecodeError("the slot is vacant".into()))?;
    if *row.key == *key {
        return Ok((!key.is_empty()).then(|| row.value.to_vec()));
    }
    if *row.key < *key && (row.next_key.is_empty() || *key < *row.next_key) {
        return Ok(None);
    }
    Err(DecodeError(format!(
        "the row covers the keys from {:?} to {:?}, expected {key:?}",
        row.key, row.next_key
    )))
}
