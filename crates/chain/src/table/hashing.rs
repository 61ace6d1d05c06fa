//! Fills the hash caches of chunks one level at a time, so that the messages of a level are hashed
//! together. A node with a cached hash has the cached hashes of all its descendants.

use std::sync::OnceLock;

use handoff_crypto::hash_messages;
use handoff_types::Hash;

use super::chunk::{BRANCH_LENGTH, TableChunk};
use super::leaf::LEAF_LENGTH;
use super::{ROWS_PER_PAGE, encode_row};
use crate::vector::{BRANCH_TAG, PAGE_TAG};

/// A node without a hash: its hash cache, and what its message is built from.
type Pending<'a, T> = (&'a OnceLock<Hash>, T);

fn list_pending<'a, T>(nodes: impl Iterator<Item = Pending<'a, T>>) -> Vec<Pending<'a, T>> {
    let mut pending = Vec::new();
    nodes.filter(|(cache, _)| cache.get().is_none()).for_each(|node| pending.push(node));
    pending
}

fn fill_caches<T>(nodes: &[Pending<T>], write_message: impl Fn(&T, &mut Vec<u8>)) {
    let hashes = hash_messages(nodes.iter().map(|(_, node)| node), write_message);
    nodes.iter().zip(hashes).for_each(|((cache, _), hash)| _ = cache.set(hash));
}

fn write_branch<'a>(children: impl Iterator<Item = &'a OnceLock<Hash>>, buffer: &mut Vec<u8>) {
    buffer.push(BRANCH_TAG);
    children.for_each(|cache| buffer.extend_from_slice(&get_cached_hash(cache).0));
}

pub(super) fn get_cached_hash(cache: &OnceLock<Hash>) -> Hash {
    *cache.get().expect("the caller has filled the caches")
}

pub(super) fn hash_chunks<'a>(chunks: impl Iterator<Item = &'a TableChunk>) {
    let chunks = list_pending(chunks.map(|chunk| (chunk.get_hash_cache(), chunk)));
    let branches = list_pending(chunks.iter().flat_map(|(_, chunk)| {
        let branches = chunk.get_branches().iter().zip(chunk.get_accounts().chunks(BRANCH_LENGTH));
        branches.map(|(branch, accounts)| (branch.get_hash_cache(), (branch, accounts)))
    }));
    let leaves = list_pending(branches.iter().flat_map(|(_, (branch, accounts))| {
        let leaves = branch.iter().zip(accounts.chunks(LEAF_LENGTH));
        leaves.map(|(leaf, accounts)| (leaf.get_hash_cache(), (leaf, accounts)))
    }));
    let pages = list_pending(leaves.iter().flat_map(|(_, (leaf, accounts))| {
        let pages = accounts.chunks(ROWS_PER_PAGE).zip((0..).step_by(ROWS_PER_PAGE));
        leaf.get_page_hash_caches(accounts).iter().zip(pages.map(move |page| (leaf, page)))
    }));
    fill_caches(&pages, |(leaf, (accounts, start)), buffer| {
        buffer.push(PAGE_TAG);
        for (account, offset) in accounts.iter().zip(*start..) {
            buffer.extend_from_slice(&encode_row((*account, leaf.get_balance(offset))));
        }
    });
    fill_caches(&leaves, |(leaf, accounts), buffer| {
        write_branch(leaf.get_page_hash_caches(accounts).iter(), buffer)
    });
    fill_caches(&branches, |(branch, _), buffer| {
        write_branch(branch.iter().map(|leaf| leaf.get_hash_cache()), buffer)
    });
    fill_caches(&chunks, |chunk, buffer| {
        write_branch(chunk.get_branches().iter().map(|branch| branch.get_hash_cache()), buffer)
    });
}
