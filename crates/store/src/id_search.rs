//! Look-up by transaction id, and the search of one subtree's indexes that it shares with accounts.
//!
//! An id begins with its expiry time, and timestamps do not decrease. So a binary search finds the
//! few subtrees that can have it.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{Hash, LogEntry, Position, TransactionId};

use crate::catalog::{CatalogRecord, IndexBuilder, NodeId, find_covering_subtrees, get_id_key};
use crate::error::Result;
use crate::log::QUERY_TIMEOUT;
use crate::table::TableReader;
use crate::threads::map_concurrently;
use crate::{StoreError, StoredLog};

/// One query reads at most this many indexes at once.
pub(crate) const CONCURRENT_INDEX_COUNT: usize = 8;

/// What one query may still read.
pub(crate) struct QueryBudget {
    index_count: AtomicUsize,
    download_count: AtomicUsize,
}

impl Default for QueryBudget {
    fn default() -> Self {
        Self { index_count: 512.into(), download_count: 8.into() }
    }
}

fn charge_count(count: &AtomicUsize, position: u64) -> Result<()> {
    let result =
        count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1));
    result.map(drop).map_err(|_| StoreError::Unindexed { position })
}

impl QueryBudget {
    pub fn charge_index(&self, position: u64) -> Result<()> {
        charge_count(&self.index_count, position)
    }
}

/// Like `partition_point` of a slice.
fn find_partition_point(
    mut range: Range<u64>,
    is_before: impl Fn(u64) -> Result<bool>,
) -> Result<u64> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_before(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}

impl StoredLog {
    /// Returns increasing positions of the subtree `index`, among them all whose entries match. It
    /// searches the table that `select_table` returns for `key`. If this node has no hash of that
    /// table, or no store has it intact, it reads all entries of the subtree and records the hashes.
    pub(crate) fn find_candidates(
        &self,
        index: u64,
        (select_table, key): (fn(&CatalogRecord) -> Hash, u64),
        is_match: impl Fn(&LogEntry) -> bool,
        budget: &QueryBudget,
    ) -> Result<Vec<u64>> {
        let (node, start) = (NodeId::from_subtree(index), index * SUBTREE_LENGTH);
        budget.charge_index(start)?;
        let record = self.find_record(node)?;
        if let Some(record) = &record {
            match (TableReader { log: self, node }).find_values(select_table(record), key) {
                Ok(offsets) => {
                    return Ok(offsets
                        .into_iter()
                        .map(|offset| start + u64::from(offset))
                        .collect());
                }
                Err(error) if !error.is_damage() => return Err(error),
                Err(_) => {}
            }
        }
        let root = self.read_root(node)?;
        charge_count(&budget.download_count, start)?;
        let acquisition =
            async { tokio::time::timeout(QUERY_TIMEOUT, self.downloads.acquire()).await };
        let _permit =
            self.stores.get_runtime().block_on(acquisition).map_err(|_| StoreError::Overloaded)?;
        let add_entries = |(builder, positions): &mut (IndexBuilder, Vec<_>),
                           entries: &[LogEntry]| {
            if record.is_none() {
                builder.add_entries(&self.settings.chain_id, entries);
            }
            positions.extend(
                entries.iter().filter(|entry| is_match(entry)).map(|entry| entry.position.0),
            );
        };
        let (builder, positions) = self.fold_subtree(index, root, add_entries)?;
        if record.is_none() {
            self.store_record(node, root, &builder.finish().0);
        }
        Ok(positions)
    }

    fn read_first_timestamp_ms(&self, index: u64) -> Result<u64> {
        match self.find_record(NodeId::from_subtree(index))? {
            Some(record) => Ok(record.first_timestamp_ms),
            None => Ok(self.read_entry(Position(index * SUBTREE_LENGTH))?.timestamp_ms),
        }
    }

    /// Returns `None` only if no entry at `positions` has `id`. `max_expiry_ms` is the chain's limit
    /// on the time from a commit to the expiry.
    pub fn find_transaction(
        &self,
        id: &TransactionId,
        positions: Range<u64>,
        max_expiry_ms: u64,
    ) -> Result<Option<LogEntry>> {
        let (expiry_ms, size) = (id.get_expiry_ms(), positions.end.min(self.history.get_size()));
        let subtrees = find_covering_subtrees(&(positions.start..size));
        // The first subtree is searched whatever its first timestamp is.
        let first_index = find_partition_point(subtrees.start + 1..subtrees.end, |index| {
            Ok(self.read_first_timestamp_ms(index)?.saturating_add(max_expiry_ms) < expiry_ms)
        })? - 1;
        let end_index = find_partition_point(first_index + 1..subtrees.end, |index| {
            Ok(self.read_first_timestamp_ms(index)? < expiry_ms)
        })?;
        let has_id = |entry: &LogEntry| {
            let body = &entry.transaction.body;
            body.expires_at_ms == expiry_ms && body.compute_id(&self.settings.chain_id) == *id
        };
        let budget = QueryBudget::default();
        let search_subtree = |&index: &u64| -> Result<Option<LogEntry>> {
            if index == self.history.count_subtrees() {
                let mut start = index * SUBTREE_LENGTH;
                while start < size {
                    let entries = self.read_positions(start..size.min(start + 1024))?;
                    start += entries.len() as u64;
                    let entry = entries.into_iter().find(has_id);
                    if entry.is_some() {
                        return Ok(entry);
                    }
                }
                return Ok(None);
            }
            let record = self.find_record(NodeId::from_subtree(index))?;
            if record.is_some_and(|record| {
                !(record.min_expiry_ms..=record.max_expiry_ms).contains(&expiry_ms)
            }) {
                return Ok(None);
            }
            let candidates = self.find_candidates(
                index,
                (|record| record.ids_hash, get_id_key(id)),
                has_id,
                &budget,
            )?;
            let mut entries =
                candidates.into_iter().map(|position| self.read_entry(Position(position)));
            entries.find(|entry| entry.as_ref().map_or(true, has_id)).transpose()
        };
        // Most transactions expire soon after their commit.
        let indices: Vec<_> = (first_index..end_index.min(subtrees.end)).rev().collect();
        let mut first_error = None;
        for batch in indices.chunks(CONCURRENT_INDEX_COUNT) {
            for result in map_concurrently(batch, CONCURRENT_INDEX_COUNT, search_subtree) {
                match result {
                    Ok(Some(entry)) => return Ok(Some(entry)),
                    Ok(None) => {}
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
        }
        first_error.map_or(Ok(None), Err)
    }
}
