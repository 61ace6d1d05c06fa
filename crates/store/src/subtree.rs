//! The object with the entries of one subtree.
//!
//! The object is [`MAGIC`], then `root ‖ end offset: u32` for each of the 1,024 groups of 64 entries, then
//! the entries in their canonical encoding. The groups' roots hash to the subtree's root, so the
//! header and any group can be verified alone. A wrong offset fails the verification of its group.
//! The offsets wrap around in an object of more than 4 GiB.

use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::limits::MAX_ENTRY_BYTES;
use handoff_types::merkle::{Frontier, hash_leaf};
use handoff_types::{Hash, LogEntry, encode_into};

const MAGIC: &[u8; 8] = b"HOFFlog1";
pub const SUBTREE_LEVEL: u32 = SUBTREE_LENGTH.ilog2();
pub const GROUP_LEVEL: u32 = 6;
pub const GROUP_LENGTH: usize = 1 << GROUP_LEVEL;
pub const GROUP_COUNT: usize = SUBTREE_LENGTH as usize / GROUP_LENGTH;
const SLOT_BYTES: usize = size_of::<Hash>() + size_of::<u32>();
pub const HEADER_BYTES: usize = MAGIC.len() + GROUP_COUNT * SLOT_BYTES;
const MAX_GROUP_BYTES: usize = GROUP_LENGTH * MAX_ENTRY_BYTES;
/// An object up to this size is transferred in one request, and any other in batches of groups. A
/// subtree of transfers has at most 17 MB.
pub const MAX_WHOLE_BYTES: usize = 32 << 20;

/// Returns the root above a power of two of `nodes`.
pub fn compute_root(nodes: impl IntoIterator<Item = Hash>) -> Hash {
    let mut frontier = Frontier::default();
    nodes.into_iter().for_each(|node| frontier.append_leaf(node));
    frontier.compute_root()
}

/// A header whose groups' roots are verified.
#[derive(Clone)]
pub struct SubtreeHeader(Bytes);

impl SubtreeHeader {
    pub fn verify(bytes: Bytes, root: Hash) -> Option<Self> {
        let header = Self::from_verified(bytes);
        let has_valid_length =
            |group| (1..=MAX_GROUP_BYTES).contains(&header.get_group_bytes(group));
        (header.0.len() == HEADER_BYTES
            && header.0.starts_with(MAGIC)
            && (0..GROUP_COUNT).all(has_valid_length)
            && compute_root((0..GROUP_COUNT).map(|group| header.get_group_root(group))) == root)
            .then_some(header)
    }

    pub(crate) fn from_verified(bytes: Bytes) -> Self {
        Self(bytes)
    }

    fn get_slot(&self, group: usize) -> &[u8] {
        &self.0[MAGIC.len() + group * SLOT_BYTES..][..SLOT_BYTES]
    }

    pub fn get_group_root(&self, group: usize) -> Hash {
        Hash(*self.get_slot(group).first_chunk().expect("a slot begins with a hash"))
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn get_group_bytes(&self, group: usize) -> usize {
        let get_end = |group| {
            u32::from_le_bytes(
                *self.get_slot(group).last_chunk().expect("a slot ends with an offset"),
            )
        };
        get_end(group).wrapping_sub(group.checked_sub(1).map_or(HEADER_BYTES as u32, get_end))
            as usize
    }

    pub fn get_byte_range(&self, groups: Range<usize>) -> Range<usize> {
        let sum_bytes =
            |groups: Range<usize>| groups.map(|group| self.get_group_bytes(group)).sum::<usize>();
        let start = HEADER_BYTES + sum_bytes(0..groups.start);
        start..start + sum_bytes(groups)
    }

    /// Returns the first of the nonempty `groups`, and as many more as fit `max_bytes` with it.
    pub fn limit_groups(&self, groups: Range<usize>, max_bytes: usize) -> Range<usize> {
        let mut byte_count = self.get_group_bytes(groups.start);
        let excess_group = (groups.start + 1..groups.end).find(|group| {
            byte_count += self.get_group_bytes(*group);
            byte_count > max_bytes
        });
        groups.start..excess_group.unwrap_or(groups.end)
    }

    /// Yields the bytes and the root of each of `groups`, whose byte range `bytes` must have.
    pub fn split_groups<'a>(
        &'a self,
        groups: Range<usize>,
        mut bytes: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], Hash)> {
        groups.map(move |group| {
            let group_bytes =
                bytes.split_off(..self.get_group_bytes(group)).expect("the range has the group");
            (group_bytes, self.get_group_root(group))
        })
    }

    /// Verifies the header of a whole object, and returns it with the bytes of the groups.
    pub fn split_object(bytes: &Bytes, root: Hash) -> Option<(Self, &[u8])> {
        let header = Self::verify(bytes.slice(..HEADER_BYTES.min(bytes.len())), root)?;
        (header.get_byte_range(0..GROUP_COUNT).end == bytes.len())
            .then(|| (header, &bytes[HEADER_BYTES..]))
    }
}

/// Builds the header of an object from its entries, in their order.
pub struct HeaderBuilder {
    header: Vec<u8>,
    object_bytes: usize,
}

impl Default for HeaderBuilder {
    fn default() -> Self {
        Self { header: MAGIC.to_vec(), object_bytes: HEADER_BYTES }
    }
}

impl HeaderBuilder {
    /// Appends the encoding of `entries`, which are whole groups, to `bytes`.
    pub fn encode_groups(&mut self, entries: &[LogEntry], bytes: &mut Vec<u8>) {
        for group in entries.chunks(GROUP_LENGTH) {
            let group_start = bytes.len();
            let group_root = compute_root(group.iter().map(|entry| {
                let start = bytes.len();
                encode_into(entry, bytes);
                hash_leaf(&bytes[start..])
            }));
            self.object_bytes += bytes.len() - group_start;
            encode_into(&(group_root, self.object_bytes as u32), &mut self.header);
        }
    }

    /// Returns `None` unless the entries hash to `root`.
    pub fn finish(self, root: Hash) -> Option<SubtreeHeader> {
        SubtreeHeader::verify(self.header.into(), root)
    }
}

/// Decodes all of `bytes` as one group, and passes each entry's encoding to `visit_entry`.
pub fn decode_group(mut bytes: &[u8], mut visit_entry: impl FnMut(&[u8])) -> Option<Vec<LogEntry>> {
    let mut entries = Vec::with_capacity(GROUP_LENGTH);
    for _ in 0..GROUP_LENGTH {
        let previous = bytes;
        entries.push(LogEntry::deserialize(&mut bytes).ok()?);
        visit_entry(&previous[..previous.len() - bytes.len()]);
    }
    bytes.is_empty().then_some(entries)
}

pub fn verify_group(bytes: &[u8], root: Hash) -> Option<Vec<LogEntry>> {
    let mut frontier = Frontier::default();
    let entries = decode_group(bytes, |entry| frontier.append_leaf(hash_leaf(entry)))?;
    (frontier.compute_root() == root).then_some(entries)
}

/// Decodes a whole object. The caller must verify the entries.
pub fn decode_entries(bytes: &Bytes, root: Hash) -> Option<Vec<LogEntry>> {
    let (header, group_bytes) = SubtreeHeader::split_object(bytes, root)?;
    let mut entries = Vec::with_capacity(SUBTREE_LENGTH as usize);
    for (bytes, _) in header.split_groups(0..GROUP_COUNT, group_bytes) {
        entries.extend(decode_group(bytes, |_| {})?);
    }
    Some(entries)
}

/// Passes each verified group of a whole object to `visit_group`, and returns the header if all are valid.
pub fn verify_object(
    bytes: &Bytes,
    root: Hash,
    mut visit_group: impl FnMut(&[LogEntry]),
) -> Option<SubtreeHeader> {
    let (header, group_bytes) = SubtreeHeader::split_object(bytes, root)?;
    for (bytes, root) in header.split_groups(0..GROUP_COUNT, group_bytes) {
        visit_group(&verify_group(bytes, root)?);
    }
    Some(header)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offsets_of_the_largest_object_wrap_around() {
        let mut bytes = MAGIC.to_vec();
        for group in 1..=GROUP_COUNT {
            encode_into(
                &(Hash::default(), (HEADER_BYTES + group * MAX_GROUP_BYTES) as u32),
                &mut bytes,
            );
        }
        let header =
            SubtreeHeader::verify(bytes.into(), compute_root([Hash::default(); GROUP_COUNT]))
                .unwrap();
        let end = HEADER_BYTES + GROUP_COUNT * MAX_GROUP_BYTES;
        assert!(end > u32::MAX as usize);
        assert_eq!(header.get_byte_range(GROUP_COUNT - 1..GROUP_COUNT), end - MAX_GROUP_BYTES..end);
    }
}
