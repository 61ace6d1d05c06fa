//! Filling the gaps of the history from the stores, several subtrees at a time.
//!
//! A pass begins at the end of a gap, since backfill from peers begins at its start.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use handoff_storage::{LogPage, PageError, SUBTREE_LENGTH};
use handoff_types::LogEntry;
use handoff_types::merkle::Frontier;

use super::RETRY_BACKOFF;
use crate::catalog::{NodeId, find_covering_subtrees, get_subtree_positions};
use crate::error::Result;
use crate::subtree::{MAX_WHOLE_BYTES, decode_entries};
use crate::threads::map_concurrently;
use crate::{StopSignal, StoreError, StoredLog, names};

/// A pass leaves a gap after a batch of this many subtrees for each thread has failed entirely.
const SUBTREES_PER_THREAD: usize = 8;

impl StoredLog {
    /// Verifies a subtree, and stores the entries that the history lacks.
    pub fn restore_subtree(&self, index: u64) -> Result<()> {
        let (node, Range { start, end }) =
            (NodeId::from_subtree(index), get_subtree_positions(index));
        let root = self.read_root(node)?;
        let frontiers = self.history.find_frontier(start)?.zip(self.history.find_frontier(end)?);
        let (frontier, end_frontier) =
            frontiers.ok_or(StoreError::Untrusted { position: start })?;
        let name = names::format_subtree(index, root);
        self.read_any_store(node, |bucket| {
            let insert_entries = |frontier: &Frontier, entries, end_frontier: &Frontier| {
                let page =
                    LogPage { frontier: frontier.clone(), entries, right_siblings: Vec::new() };
                let (size, root) = (end_frontier.get_size(), end_frontier.compute_root());
                self.history.insert_page(&self.settings.chain_id, &page, size, root).map_err(
                    |error| match error {
                        PageError::Invalid { .. } => bucket.report_alteration(&name),
                        PageError::Storage(error) => error.into(),
                    },
                )
            };
            match bucket.read_small_object(&name, MAX_WHOLE_BYTES)? {
                (Some(bytes), _) => {
                    let entries = decode_entries(&bytes, root)
                        .ok_or_else(|| bucket.report_alteration(&name))?;
                    insert_entries(&frontier, entries, &end_frontier)
                }
                // Each batch is verified against the subtree's root, so the frontier after it is trusted.
                (None, metadata) => {
                    let (header, mut frontier) =
                        (bucket.read_large_header(&name, root, &metadata)?, frontier.clone());
                    bucket.visit_batches(&name, &header, |entries, _| {
                        let previous = frontier.clone();
                        LogEntry::compute_leaf_hashes(&entries)
                            .into_iter()
                            .for_each(|leaf| frontier.append_leaf(leaf));
                        insert_entries(&previous, entries, &frontier)
                    })
                }
            }
        })
    }
}

pub struct Restorer<'a> {
    log: &'a StoredLog,
    stop: &'a StopSignal,
    /// Consecutive passes in which a store failed and no subtree was restored.
    failure_count: u32,
}

#[derive(Default)]
struct Pass {
    restored_count: u64,
    error: Option<StoreError>,
}

impl<'a> Restorer<'a> {
    pub fn new(log: &'a StoredLog, stop: &'a StopSignal) -> Self {
        Self { log, stop, failure_count: 0 }
    }

    fn get_first_subtree(&self) -> u64 {
        self.log.stores.retained_start.load(Ordering::Relaxed) / SUBTREE_LENGTH
    }

    fn restore_gap(&self, mut subtrees: Range<u64>, pass: &mut Pass) -> Result<()> {
        let thread_count = self.log.settings.restore_thread_count;
        while !self.stop.wait_for_stop(Duration::ZERO) && !self.log.history.is_disk_full() {
            subtrees.start = subtrees.start.max(self.get_first_subtree());
            // The other direction reaches the subtrees behind a run that no store has.
            let take_next = || {
                if self.failure_count.is_multiple_of(2) {
                    subtrees.next_back()
                } else {
                    subtrees.next()
                }
            };
            let batch: Vec<_> =
                std::iter::from_fn(take_next).take(thread_count * SUBTREES_PER_THREAD).collect();
            let previous_count = pass.restored_count;
            for result in
                map_concurrently(&batch, thread_count, |index| self.log.restore_subtree(*index))
            {
                match result {
                    Ok(()) => pass.restored_count += 1,
                    Err(StoreError::Untrusted { .. }) => {}
                    Err(error) => pass.error = Some(error),
                }
            }
            if pass.restored_count == previous_count {
                break;
            }
            self.log.stores.is_restoring.store(true, Ordering::Relaxed);
            self.log.history.sync()?;
        }
        Ok(())
    }

    fn restore_gaps(&self, pass: &mut Pass) -> Result<()> {
        let (count, mut end) = (self.log.history.count_subtrees(), u64::MAX);
        for gap in self.log.history.list_gaps()?.into_iter().rev() {
            let subtrees = find_covering_subtrees(&gap.positions);
            let subtrees =
                subtrees.start.max(self.get_first_subtree())..subtrees.end.min(count).min(end);
            if !subtrees.is_empty() {
                end = subtrees.start;
                if self.failure_count == 0
                    && self.log.find_root(NodeId::from_subtree(subtrees.end - 1))?.is_some()
                {
                    self.log.stores.is_restoring.store(true, Ordering::Relaxed);
                }
                self.restore_gap(subtrees, pass)?;
            }
        }
        Ok(())
    }

    pub fn run_pass(&mut self) -> Duration {
        let (started_at, mut pass) = (Instant::now(), Pass::default());
        let error = self.restore_gaps(&mut pass).err().or(pass.error);
        if pass.restored_count > 0 {
            let (entry_count, duration_ms) =
                (pass.restored_count * SUBTREE_LENGTH, started_at.elapsed().as_millis());
            tracing::info!(entry_count, duration_ms, "restored entries from the stores");
            self.failure_count = 0;
            // The status learns of the closed gaps during this delay.
            return RETRY_BACKOFF.first_delay;
        }
        self.log.stores.is_restoring.store(false, Ordering::Relaxed);
        let Some(error) = error else {
            self.failure_count = 0;
            return RETRY_BACKOFF.first_delay;
        };
        if self.failure_count == 0 {
            tracing::warn!(%error, "cannot restore entries from the stores");
        }
        self.failure_count += 1;
        RETRY_BACKOFF.get_delay(self.failure_count.min(4))
    }
}
