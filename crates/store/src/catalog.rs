//! The hashes of the indexes that this node has built from verified entries.
//!
//! No root of the log covers an index, so these hashes are what authenticates one. Each record
//! includes the root of its entries, and is ignored if the node's log has another root there.
//!
//! The indexes form a tree. One of level 0 maps an account to its entries in one subtree. One of a
//! higher level maps it to the children that have it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::merkle::hash_leaf;
use handoff_types::{AccountId, ChainId, Hash, LogEntry, TransactionId};

use crate::error::Result;
use crate::subtree::SUBTREE_LEVEL;
use crate::table::{Part, encode_table};
use crate::{StoreError, StoredLog};

/// A subtree at level 0, or an aligned run of subtrees above it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId {
    pub level: u32,
    pub index: u64,
}

impl NodeId {
    pub fn from_subtree(index: u64) -> Self {
        Self { level: 0, index }
    }
}

pub fn get_subtree_positions(index: u64) -> Range<u64> {
    index * SUBTREE_LENGTH..(index + 1) * SUBTREE_LENGTH
}

/// Returns the subtrees that have one of `positions`.
pub fn find_covering_subtrees(positions: &Range<u64>) -> Range<u64> {
    let start = positions.start / SUBTREE_LENGTH;
    start..if positions.is_empty() { start } else { positions.end.div_ceil(SUBTREE_LENGTH) }
}

/// A hash, because a sender could choose recipients with any given prefix.
pub fn compute_account_key(account: &AccountId) -> u64 {
    u64::from_be_bytes(*hash_leaf(&account.0).0.first_chunk().expect("a hash has 32 bytes"))
}

/// The first 6 bytes of an id are its expiry time.
pub fn get_id_key(id: &TransactionId) -> u64 {
    u64::from_be_bytes(*id.0[6..].first_chunk().expect("an id has 32 bytes"))
}

/// Above level 0, only `accounts_hash` is set.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct CatalogRecord {
    pub accounts_hash: Hash,
    pub ids_hash: Hash,
    pub first_timestamp_ms: u64,
    pub min_expiry_ms: u64,
    pub max_expiry_ms: u64,
}

/// A root and a record.
const SLOT_BYTES: usize = 3 * size_of::<Hash>() + 3 * size_of::<u64>();

impl StoredLog {
    pub(crate) fn get_subtrees(&self, node: NodeId) -> Range<u64> {
        let shift = node.level * self.settings.fan_out_bits;
        node.index << shift..(node.index + 1) << shift
    }

    /// Returns the node of `level` that covers the subtree `index`.
    pub(crate) fn get_ancestor(&self, index: u64, level: u32) -> NodeId {
        NodeId { level, index: index >> (level * self.settings.fan_out_bits) }
    }

    pub(crate) fn iter_children(
        &self,
        node: NodeId,
    ) -> impl DoubleEndedIterator<Item = NodeId> + use<> {
        let bits = self.settings.fan_out_bits;
        (node.index << bits..(node.index + 1) << bits)
            .map(move |index| NodeId { level: node.level - 1, index })
    }

    /// Returns the highest level that has a complete node.
    pub(crate) fn get_top_level(&self) -> u32 {
        self.history.count_subtrees().max(1).ilog2() / self.settings.fan_out_bits
    }

    pub(crate) fn find_root(&self, node: NodeId) -> Result<Option<Hash>> {
        let level = SUBTREE_LEVEL + node.level * self.settings.fan_out_bits;
        Ok(self.history.find_trusted_node(level, self.get_subtrees(node).end * SUBTREE_LENGTH)?)
    }

    pub(crate) fn read_root(&self, node: NodeId) -> Result<Hash> {
        let position = self.get_subtrees(node).start * SUBTREE_LENGTH;
        self.find_root(node)?.ok_or(StoreError::Untrusted { position })
    }

    pub(crate) fn find_record(&self, node: NodeId) -> Result<Option<CatalogRecord>> {
        let slot: Option<(Hash, _)> = self.catalog.read_slot(node.level, node.index, SLOT_BYTES)?;
        let Some((root, record)) = slot else { return Ok(None) };
        Ok((self.find_root(node)? == Some(root)).then_some(record))
    }

    /// A failure costs only a later download, so it is not an error.
    pub(crate) fn store_record(&self, node: NodeId, root: Hash, record: &CatalogRecord) {
        if let Err(error) = self.catalog.write_slot(node.level, node.index, &(root, record)) {
            tracing::warn!(%error, "cannot write the catalog of the stores' indexes");
        }
        self.schedule_merge(self.get_ancestor(self.get_subtrees(node).start, node.level + 1));
    }
}

/// Builds both indexes of one subtree from its verified entries, in their order.
#[derive(Default)]
pub(crate) struct IndexBuilder {
    accounts: Vec<(u64, u16)>,
    ids: Vec<(u64, u16)>,
    first_timestamp_ms: Option<u64>,
    expiry_range_ms: Option<(u64, u64)>,
}

impl IndexBuilder {
    pub fn add_entries(&mut self, chain_id: &ChainId, entries: &[LogEntry]) {
        for entry in entries {
            let (offset, body) = (self.ids.len() as u16, &entry.transaction.body);
            self.accounts.extend(
                entry.iter_accounts().map(|account| (compute_account_key(account), offset)),
            );
            self.ids.push((get_id_key(&body.compute_id(chain_id)), offset));
            self.first_timestamp_ms.get_or_insert(entry.timestamp_ms);
            let (min_ms, max_ms) = self.expiry_range_ms.unwrap_or((u64::MAX, 0));
            self.expiry_range_ms =
                Some((min_ms.min(body.expires_at_ms), max_ms.max(body.expires_at_ms)));
        }
    }

    pub fn finish(self) -> (CatalogRecord, Vec<Part>) {
        let [(accounts_hash, mut parts), (ids_hash, id_parts)] =
            [self.accounts, self.ids].map(encode_table);
        parts.extend(id_parts);
        let (min_expiry_ms, max_expiry_ms) = self.expiry_range_ms.unwrap_or_default();
        let first_timestamp_ms = self.first_timestamp_ms.unwrap_or_default();
        (
            CatalogRecord {
                accounts_hash,
                ids_hash,
                first_timestamp_ms,
                min_expiry_ms,
                max_expiry_ms,
            },
            parts,
        )
    }
}
