//! The items in which two versions of a chunk differ.
//!
//! A difference is a sequence of records, each with an item's offset in the chunk and its new
//! content. A later record replaces an earlier one. So the concatenation of consecutive differences
//! is a difference too, and it applies to any version from its first to its last.

use std::any::Any;
use std::io;

use handoff_types::{DecodeError, Hash};

use crate::Chunk;

/// The content of a chunk that has differences. [`Chunk`] documents each method.
pub(crate) trait ChunkItems {
    fn get_item_count(&self) -> usize;
    fn list_page_hashes(&self) -> Vec<Hash>;
    fn encode_difference(&self, earlier: &dyn Any) -> Option<Vec<u8>>;
    fn encode_pages(&self, earlier_count: usize, is_changed: &dyn Fn(usize) -> bool) -> Vec<u8>;
    fn apply_difference(&mut self, bytes: &[u8]) -> io::Result<()>;
    fn share_data(&mut self, earlier: &dyn Any);
}

impl Chunk {
    /// Returns 0 for a chunk that has no differences, such as a value.
    pub fn get_item_count(&self) -> usize {
        self.0.as_items().map_or(0, ChunkItems::get_item_count)
    }

    /// The result is empty for a chunk that has no differences.
    pub fn list_page_hashes(&self) -> Vec<Hash> {
        self.0.as_items().map(ChunkItems::list_page_hashes).unwrap_or_default()
    }

    /// Encodes the items that `earlier` lacks or that have changed since. It skips the pages that
    /// both share. Returns `None` if no difference leads from `earlier` to this chunk.
    pub fn encode_difference(&self, earlier: &Self) -> Option<Vec<u8>> {
        self.0.as_items()?.encode_difference(&*earlier.0)
    }

    /// Like [`Chunk::encode_difference`] for an earlier version that only a peer has. It encodes the
    /// items from `earlier_item_count` on, and all of each page whose index `is_page_changed` selects.
    pub fn encode_page_difference(
        &self,
        earlier_item_count: usize,
        is_page_changed: impl Fn(usize) -> bool,
    ) -> Option<Vec<u8>> {
        let items =
            self.0.as_items().filter(|items| earlier_item_count <= items.get_item_count())?;
        Some(items.encode_pages(earlier_item_count, &is_page_changed))
    }

    /// Applies an untrusted difference. It copies only those changed pages that another version
    /// shares. The caller verifies the hash of the result.
    pub fn apply_difference(mut self, bytes: &[u8]) -> Result<Self, DecodeError> {
        let refuse = || DecodeError("the chunk has no items, so it accepts no difference".into());
        let items = self.0.as_items_mut().ok_or_else(refuse)?;
        items.apply_difference(bytes).map_err(|error| DecodeError(error.to_string()))?;
        Ok(self)
    }

    /// Returns an equal chunk that shares the memory of whatever is unchanged since `earlier`.
    pub fn share_data(mut self, earlier: &Self) -> Self {
        if let Some(items) = self.0.as_items_mut() {
            items.share_data(&*earlier.0);
        }
        self
    }
}

pub(crate) fn check_offset(offset: usize, end: usize) -> io::Result<()> {
    let describe = || format!("a difference has item offset {offset}, expected less than {end}");
    (offset < end).then_some(()).ok_or_else(|| io::Error::other(describe()))
}

#[cfg(test)]
mod tests {
    use handoff_types::{Randomness, encode};

    use crate::{Chunk, Hashed, MerkleVector};

    type Vector = MerkleVector<u64, 2>;

    fn assert_equal(actual: &Chunk, expected: &Chunk, seed: u64) {
        let describe =
            |chunk: &Chunk| (chunk.0.compute_hash(&mut vec![]), chunk.0.encode_content());
        assert_eq!(describe(actual), describe(expected), "seed {seed}");
    }

    #[test]
    fn concatenated_differences_lead_from_each_version_to_the_last() {
        for seed in 0..20 {
            let (mut randomness, mut vector) = (Randomness::from_seed(seed), Vector::default());
            let (mut versions, mut bytes) = (Vec::<Chunk>::new(), Vec::new());
            for _ in 0..6 {
                (0..=randomness.sample_u64() % 170).for_each(|value| vector.push_item(value));
                for _ in 0..randomness.sample_u64() % 20 {
                    let index = randomness.sample_u64() as usize % vector.get_length();
                    *vector.get_item_mut(index) = randomness.sample_u64();
                }
                let chunk = vector.get_chunk(0).unwrap();
                bytes.extend(
                    versions
                        .last()
                        .into_iter()
                        .flat_map(|earlier| chunk.encode_difference(earlier).unwrap()),
                );
                versions.push(chunk);
            }
            let last = vector.get_chunk(0).unwrap();
            for earlier in versions {
                let decoded = Vector::decode_chunk(&last.0.encode_content()).unwrap();
                assert_equal(&decoded.share_data(&earlier), &last, seed);
                let [old_hashes, new_hashes] = [&earlier, &last].map(Chunk::list_page_hashes);
                let is_changed = |page| old_hashes.get(page) != new_hashes.get(page);
                let pages = last.encode_page_difference(earlier.get_item_count(), is_changed);
                assert_equal(
                    &earlier.clone().apply_difference(&pages.unwrap()).unwrap(),
                    &last,
                    seed,
                );
                assert_equal(&earlier.apply_difference(&bytes).unwrap(), &last, seed);
            }
        }
    }

    #[test]
    fn a_difference_has_only_the_changed_items() {
        let mut vector = Vector::default();
        (0..100).for_each(|value| vector.push_item(value));
        let earlier = vector.get_chunk(0).unwrap();
        *vector.get_item_mut(41) = 7;
        let chunk = vector.get_chunk(0).unwrap();
        assert_eq!(chunk.encode_difference(&earlier), Some(encode(&(41u16, 7u64))));
        vector.push_item(0);
        assert_eq!(chunk.encode_difference(&vector.get_chunk(0).unwrap()), None);
    }

    #[test]
    fn a_gap_an_overflow_and_a_truncated_record_are_refused() {
        let apply = |length: u64, bytes: &[u8]| {
            let mut vector = Vector::default();
            (0..length).for_each(|value| vector.push_item(value));
            vector.get_chunk(0).unwrap().apply_difference(bytes).is_ok()
        };
        let record = |offset: u16| encode(&(offset, 7u64));
        assert!(apply(10, &record(10)));
        assert!(!apply(10, &record(11)));
        assert!(!apply(1024, &record(1024)));
        assert!(!apply(10, &record(3)[..9]));
        assert!(Chunk::from_value(&Hashed::new(1u8)).apply_difference(&record(0)).is_err());
    }
}
