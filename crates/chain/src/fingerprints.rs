//! Finding the changed pages of a chunk whose other version is on another node.
//!
//! A fingerprint has 24 bits of a page's hash, multiplied by a secret salt. So a changed page goes
//! unnoticed with a probability of at most 2^-23, whatever the transactions were. The hash of the
//! chunk reveals that, and the whole chunk is then fetched.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::Hash;

use crate::{Chunk, ChunkChange, ChunkId, Snapshot};

const FINGERPRINT_BYTES: usize = 3;

/// Describes one version of a chunk in at most 1.6 KB.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageFingerprints {
    item_count: u32,
    salt: u64,
    /// The concatenated fingerprints of all pages.
    bytes: Vec<u8>,
}

fn compute_fingerprint(hash: &Hash, salt: u64) -> [u8; FINGERPRINT_BYTES] {
    let prefix = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    *prefix.wrapping_mul(salt | 1).to_le_bytes().last_chunk().expect("a product has 8 bytes")
}

impl PageFingerprints {
    /// Returns `None` if `chunk` accepts no difference.
    pub(crate) fn new(chunk: &Chunk, salt: u64) -> Option<Self> {
        let hashes = chunk.list_page_hashes();
        let bytes = hashes.iter().flat_map(|hash| compute_fingerprint(hash, salt)).collect();
        let item_count = chunk.get_item_count() as u32;
        (!hashes.is_empty()).then_some(Self { item_count, salt, bytes })
    }
}

impl Snapshot {
    /// Encodes the pages of chunk `id` that differ from the version with the untrusted `fingerprints`.
    /// Returns `None` if this state has no such chunk.
    pub fn encode_change(
        &self,
        id: ChunkId,
        fingerprints: &PageFingerprints,
    ) -> Option<ChunkChange> {
        let (chunk, PageFingerprints { item_count, salt, bytes }) =
            (self.get_chunk(id)?, fingerprints);
        let (hashes, (earlier, _)) = (chunk.list_page_hashes(), bytes.as_chunks());
        let is_page_changed = |index: usize| {
            hashes.get(index).map(|hash| compute_fingerprint(hash, *salt)).as_ref()
                != earlier.get(index)
        };
        let difference = chunk.encode_page_difference(*item_count as usize, is_page_changed);
        Some(difference.map_or_else(|| ChunkChange::new(&chunk, None), ChunkChange::Difference))
    }
}
