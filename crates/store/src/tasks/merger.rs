//! Building the account indexes above level 0 from their children in the stores.
//!
//! A merge holds one part of each child in memory, which is 84 MB.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::{Duration, Instant};

use handoff_types::Hash;

use super::{IDLE_INTERVAL, RETRY_BACKOFF};
use crate::catalog::{CatalogRecord, NodeId};
use crate::error::Result;
use crate::stores::Store;
use crate::table::{Part, Record, TableReader, TableWriter, build_record, split_record};
use crate::{StoredLog, names};

/// Yields the distinct keys of one child in order.
struct ChildKeys<'a> {
    reader: TableReader<'a>,
    unread_parts: Vec<Hash>,
    records: std::vec::IntoIter<Record>,
    last_key: Option<u64>,
}

impl ChildKeys<'_> {
    fn read_next_key(&mut self) -> Result<Option<u64>> {
        loop {
            let mut keys = self.records.by_ref().map(|record| split_record(&record).0);
            if let Some(key) = keys.find(|key| Some(*key) != self.last_key) {
                self.last_key = Some(key);
                return Ok(Some(key));
            }
            match self.reader.read_next_records(&mut self.unread_parts)? {
                Some(records) => self.records = records.into_iter(),
                None => return Ok(None),
            }
        }
    }
}

/// Removes from `stores` those that neither have nor accept `part`, and fails if that is all of them.
fn publish_part(stores: &mut Vec<&Store>, part: Part) -> Result<()> {
    let (name, mut last_error) = (names::format_index_part(part.hash), None);
    stores.retain(|store| {
        let result = store.bucket.repair_object(&name, part.bytes.clone());
        result.map_err(|error| last_error = Some(error)).is_ok()
    });
    last_error.filter(|_| stores.is_empty()).map_or(Ok(()), Err)
}

pub struct Merger<'a> {
    log: &'a StoredLog,
    /// The number of subtrees up to which the catalog was searched for merges that a restart interrupted.
    scanned_count: u64,
    /// The number of failures of each failed merge, and when to repeat it.
    failures: BTreeMap<NodeId, (u32, Instant)>,
}

impl<'a> Merger<'a> {
    pub fn new(log: &'a StoredLog) -> Self {
        Self { log, scanned_count: 0, failures: BTreeMap::new() }
    }

    fn schedule_absent_nodes(&mut self) -> Result<()> {
        let count = self.log.history.count_subtrees();
        for level in 1..=self.log.get_top_level() {
            let [start, end] =
                [self.scanned_count, count].map(|index| self.log.get_ancestor(index, level).index);
            for node in (start..end).map(|index| NodeId { level, index }) {
                if self.log.find_record(node)?.is_none() {
                    self.log.schedule_merge(node);
                }
            }
        }
        self.scanned_count = count;
        Ok(())
    }

    /// Does nothing unless the catalog has every child.
    fn merge_children(&self, node: NodeId) -> Result<()> {
        let (log, mut children) = (self.log, Vec::new());
        let Some(root) = log.find_root(node)? else { return Ok(()) };
        for node in log.iter_children(node) {
            let Some(record) = log.find_record(node)? else { return Ok(()) };
            children.push(ChildKeys {
                reader: TableReader { log, node },
                unread_parts: vec![record.accounts_hash],
                records: Vec::new().into_iter(),
                last_key: None,
            });
        }
        let mut heap = BinaryHeap::new();
        for (child, offset) in children.iter_mut().zip(0u16..) {
            heap.extend(child.read_next_key()?.map(|key| Reverse((key, offset))));
        }
        let (mut writer, mut stores) = (TableWriter::default(), log.stores.stores.iter().collect());
        while let Some(Reverse((key, offset))) = heap.pop() {
            if let Some(part) = writer.push_record(&build_record(key, offset)) {
                publish_part(&mut stores, part)?;
            }
            heap.extend(
                children[usize::from(offset)].read_next_key()?.map(|key| Reverse((key, offset))),
            );
        }
        let (accounts_hash, parts) = writer.finish_table();
        parts.into_iter().try_for_each(|part| publish_part(&mut stores, part))?;
        log.store_record(node, root, &CatalogRecord { accounts_hash, ..CatalogRecord::default() });
        Ok(log.catalog.sync_slots(node.level)?)
    }

    pub fn run_step(&mut self) -> Duration {
        if let Err(error) = self.schedule_absent_nodes() {
            tracing::warn!(%error, "cannot read the catalog of the stores' indexes");
            return RETRY_BACKOFF.max_delay;
        }
        let now = Instant::now();
        let is_due =
            |node: &NodeId| self.failures.get(node).is_none_or(|(_, retry_at)| *retry_at <= now);
        let mut pending = self.log.pending_merges.lock();
        let Some(node) = pending.iter().copied().find(is_due) else { return IDLE_INTERVAL };
        pending.remove(&node);
        drop(pending);
        let failure_count = self.failures.remove(&node).map_or(0, |(count, _)| count);
        if let Err(error) = self.merge_children(node) {
            if failure_count == 0 {
                tracing::warn!(%error, ?node, "cannot merge the stores' account indexes yet");
            }
            self.failures.insert(
                node,
                (failure_count + 1, Instant::now() + RETRY_BACKOFF.get_delay(failure_count)),
            );
            self.log.schedule_merge(node);
            return IDLE_INTERVAL;
        }
        Duration::ZERO
    }
}
