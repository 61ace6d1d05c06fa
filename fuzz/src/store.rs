//! The object with the entries of a subtree. An index is parsed only after its hash has matched.

use std::sync::LazyLock;

use bytes::Bytes;
use handoff_storage::SUBTREE_LENGTH;
use handoff_store::parsers::{HeaderBuilder, decode_entries, decode_group, verify_object};
use handoff_types::merkle::Frontier;
use handoff_types::*;

use crate::limit_allocation;

fn build_entry(position: u64) -> LogEntry {
    let (sender, action) = (AccountId::default(), Action::Leave {});
    let body = TransactionBody { sender, nonce: Nonce(position), expires_at_ms: 1, action };
    let transaction = Transaction { body, signature: Default::default() };
    let (position, epoch) = (Position(position), Epoch(0));
    LogEntry { position, epoch, timestamp_ms: 0, transaction, outcome: Outcome::Transferred }
}

static OBJECT: LazyLock<(Bytes, Hash)> = LazyLock::new(|| {
    let entries: Vec<_> = (0..SUBTREE_LENGTH).map(build_entry).collect();
    let mut frontier = Frontier::default();
    entries.iter().for_each(|entry| frontier.append_leaf(entry.compute_leaf_hash()));
    let root = frontier.compute_root();
    let (mut builder, mut bytes) = (HeaderBuilder::default(), Vec::new());
    builder.encode_groups(&entries, &mut bytes);
    ([&builder.finish(root).unwrap().get_bytes()[..], &bytes].concat().into(), root)
});

/// The input is a group. Its first bytes are also an offset, a length, and what to write there.
pub fn check_object(input: &[u8]) {
    limit_allocation(input, || decode_group(input, |_| {}));
    let Some((&[low, high, length], patch)) = input.split_first_chunk() else { return };
    let (original, root) = &*OBJECT;
    let (offset, mut bytes) = (usize::from(u16::from_le_bytes([low, high])), original.to_vec());
    match length {
        0 => bytes.truncate(offset),
        _ => (bytes[offset..].iter_mut().zip(patch).take(length.into()))
            .for_each(|(old, new)| *old = *new),
    }
    let bytes = Bytes::from(bytes);
    let is_decoded = decode_entries(&bytes, *root).is_some();
    let is_verified = verify_object(&bytes, *root, |_| {}).is_some();
    assert!(is_verified == (bytes == original) && (is_decoded || !is_verified));
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    vec![(0..64).flat_map(|position| encode(&build_entry(position))).collect(), vec![40, 0, 1, 0]]
}
