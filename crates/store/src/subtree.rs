//! The object with the entries of one subtree.
//!
//! It is [`MAGIC`], then `root ‖ end offset: u32` for each of the 1,024 groups of 64 entries, then
//! the entries in their canonical encoding. The groups' roots hash to the subtree's root, so the
//! header and any group can be verified alone. A wrong offset fails the verification of its group.

use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::merkle::{Frontier, hash_leaf};
use handoff_types::{Hash, LogEntry, encode_into};

const MAGIC: &[u8; 8] = b"HOFFlog1";
pub const SUBTREE_LEVEL: u32 = SUBTREE_LENGTH.ilog2();
pub const GROUP_LEVEL: u32 = 6;
pub const GROUP_LENGTH: usize = 1 << GROUP_LEVEL;
const GROUP_COUNT: usize = SUBTREE_LENGTH as usize / GROUP_LENGTH;
const SLOT_BYTES: usize = size_of::<Hash>() + size_of::<u32>();
pub const HEADER_BYTES: usize = MAGIC.len() + GROUP_COUNT * SLOT_BYTES;
/// A transfer has about 200 bytes, and no entry has more than 4 KiB.
const MAX_GROUP_BYTES: usize = GROUP_LENGTH * 4096;
pub const MAX_SUBTREE_BYTES: usize = HEADER_BYTES + GROUP_COUNT * MAX_GROUP_BYTES;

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
            |group| (1..=MAX_GROUP_BYTES).contains(&header.get_byte_range(group..group + 1).len());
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

    pub fn get_byte_range(&self, groups: Range<usize>) -> Range<usize> {
        let get_offset = |group: usize| match group.checked_sub(1) {
            Some(previous) => u32::from_le_bytes(
                *self.get_slot(previous).last_chunk().expect("a slot ends with an offset"),
            ) as usize,
            None => HEADER_BYTES,
        };
        get_offset(groups.start)..get_offset(groups.end)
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

/// Verifies the header of a whole object, and joins what `decode` returns for each group and its root.
fn decode_groups(
    bytes: &Bytes,
    root: Hash,
    decode: impl Fn(&[u8], Hash) -> Option<Vec<LogEntry>>,
) -> Option<Vec<LogEntry>> {
    let header = SubtreeHeader::verify(bytes.slice(..HEADER_BYTES.min(bytes.len())), root)?;
    if header.get_byte_range(0..GROUP_COUNT).end != bytes.len() {
        return None;
    }
    let mut entries = Vec::with_capacity(SUBTREE_LENGTH as usize);
    for group in 0..GROUP_COUNT {
        let range = header.get_byte_range(group..group + 1);
        entries.extend(decode(&bytes[range], header.get_group_root(group))?);
    }
    Some(entries)
}

/// Decodes a whole object. The caller must verify the entries.
pub fn decode_entries(bytes: &Bytes, root: Hash) -> Option<Vec<LogEntry>> {
    decode_groups(bytes, root, |bytes, _| decode_group(bytes, |_| {}))
}

/// The verified entries of a subtree, and their only valid encoding.
pub struct Subtree {
    pub entries: Vec<LogEntry>,
    pub bytes: Bytes,
}

impl Subtree {
    /// Returns `None` unless `entries` hash to `root`, and each group is within its size limit.
    pub fn encode(entries: Vec<LogEntry>, root: Hash) -> Option<Self> {
        let (mut bytes, mut header) = (vec![0; HEADER_BYTES], MAGIC.to_vec());
        for group in entries.chunks(GROUP_LENGTH) {
            let group_root = compute_root(group.iter().map(|entry| {
                let start = bytes.len();
                encode_into(entry, &mut bytes);
                hash_leaf(&bytes[start..])
            }));
            encode_into(&(group_root, u32::try_from(bytes.len()).ok()?), &mut header);
        }
        let header = SubtreeHeader::verify(header.into(), root)?;
        bytes[..HEADER_BYTES].copy_from_slice(&header.0);
        Some(Self { entries, bytes: bytes.into() })
    }

    pub fn verify(bytes: Bytes, root: Hash) -> Option<Self> {
        Some(Self { entries: decode_groups(&bytes, root, verify_group)?, bytes })
    }
}
