//! Look-up of the log entries that an account sent or received.
//!
//! The index is a cache of the history. It consists of *runs*, which are files, and the *tail*,
//! which is in memory. Each states a range of positions and has the records of all of them. A query
//! scans the history wherever neither covers a position, so a missing, corrupt or lagging index
//! costs time and never an entry. Committed entries never change, so no write order matters.

mod block;
mod maintenance;
mod recent;
pub(crate) mod run;
mod sorting;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use handoff_types::merkle::{hash_leaf, hash_leaves};
use handoff_types::prefetch_item;
use handoff_types::{AccountId, Hash, LogEntry, Position};
use parking_lot::RwLock;

pub(crate) use self::recent::RecentRecords;
use self::run::{Record, Run, get_run_path};
use crate::volume::Volume;
use crate::{History, MAX_ENTRY_PAGE_BYTES, ReadError, Storage, StorageError};

/// The positions of a new run. The tail takes at most 32 bytes for each.
pub const DEFAULT_RUN_LENGTH: u64 = 1 << 16;
/// The most entries that one query scans, which takes about 20 ms.
const MAX_SCANNED_ENTRIES: u64 = 1 << 16;
/// This many bytes of an application's data count as one more scanned entry.
const SCANNED_BYTES_PER_ENTRY: u64 = 1024;
/// The most entries that are read under one acquisition of the history's lock.
const READ_BATCH_LENGTH: u64 = 1024;
/// The accounts of 8 entries are hashed together, while the next ones load.
const PREFETCH_DISTANCE: usize = 16;

/// A hash, because a sender could choose recipients with any given prefix.
fn compute_key(account: &AccountId) -> u64 {
    truncate_hash(&hash_leaf(&account.0))
}

fn truncate_hash(hash: &Hash) -> u64 {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// Lists the key of each account of `entries` with its position, in the order of the log.
fn list_records(entries: &[LogEntry]) -> Vec<Record> {
    let mut records = Vec::with_capacity(2 * entries.len());
    let accounts = entries.iter().enumerate().flat_map(|(index, entry)| {
        prefetch_item(entries, index + PREFETCH_DISTANCE);
        entry.iter_accounts().map(|account| (account, entry.position.0))
    });
    let hashes = hash_leaves(accounts, |(account, position), leaf| {
        records.push((0, position));
        leaf.extend_from_slice(&account.0);
    });
    records.iter_mut().zip(&hashes).for_each(|((key, _), hash)| *key = truncate_hash(hash));
    records
}

/// Removes the newest run while no [`AccountIndex`] is open. Returns whether there was one.
pub(crate) fn remove_newest_run(volume: &Volume) -> Result<bool, StorageError> {
    let start = volume.list_numbers(run::DIRECTORY, run::EXTENSION)?.pop();
    start.map_or(Ok(false), |start| volume.remove_file_durably(&get_run_path(start)).map(|()| true))
}

/// The records of the newest positions, in the order of the log.
#[derive(Default)]
struct Tail {
    positions: Range<u64>,
    records: Vec<Record>,
}

/// All entries of one account from the requested position to `next_position`.
#[derive(Debug, PartialEq, Eq)]
pub struct AccountPage {
    pub entries: Vec<LogEntry>,
    pub next_position: Position,
}

/// A cheap handle. One thread calls [`AccountIndex::update_index`], and any may query.
#[derive(Clone)]
pub struct AccountIndex {
    volume: Volume,
    history: History,
    run_length: u64,
    /// The start and the end of each run. They do not overlap.
    runs: Arc<RwLock<BTreeMap<u64, u64>>>,
    tail: Arc<RwLock<Tail>>,
}

impl AccountIndex {
    /// Removes the runs that are unreadable, or that an interrupted merge has replaced.
    /// `run_length` is from 1 to [`DEFAULT_RUN_LENGTH`].
    pub fn open(storage: &Storage, run_length: u64) -> Result<Self, StorageError> {
        assert!((1..=DEFAULT_RUN_LENGTH).contains(&run_length), "run_length is {run_length}");
        let (volume, history) = (storage.volume.isolate_failures(), storage.history.clone());
        let (mut runs, mut end) = (BTreeMap::new(), 0);
        for start in volume.list_numbers(run::DIRECTORY, run::EXTENSION)? {
            match Run::open(&volume, start) {
                Ok(run) if start >= end => {
                    end = run.header.positions.end;
                    runs.insert(start, end);
                }
                // A file that cannot be removed is ignored, and is replaced when its run is rebuilt.
                _ => _ = volume.remove_file(&get_run_path(start)),
            }
        }
        Ok(Self { volume, history, run_length, runs: Arc::new(runs.into()), tail: Arc::default() })
    }

    /// Returns up to `limit` entries of `account` among `positions`, oldest first.
    ///
    /// The page ends early before a gap, at [`MAX_ENTRY_PAGE_BYTES`] or after a long scan.
    /// The read fails instead if it would then be
    /// empty, so an empty page covers all of `positions`.
    pub fn read_page(
        &self,
        account: &AccountId,
        positions: Range<u64>,
        limit: usize,
    ) -> Result<AccountPage, ReadError> {
        let first_retained = self.history.get_first_retained();
        if positions.start < first_retained.0 {
            return Err(ReadError::Pruned { first_retained });
        }
        let mut page =
            AccountPage { entries: Vec::new(), next_position: Position(positions.start) };
        // The index of unproven entries may omit the account's entries at those positions.
        let gap_start = self.history.find_first_unproven(positions.clone());
        let result = self.fill_page(&mut page, account, gap_start.unwrap_or(positions.end), limit);
        let gap = gap_start.map(|start| ReadError::Gap { position: Position(start) });
        match result.and(gap.map_or(Ok(()), Err)) {
            Err(ReadError::Gap { .. } | ReadError::Unindexed { .. })
                if !page.entries.is_empty() =>
            {
                Ok(page)
            }
            result => result.map(|()| page),
        }
    }

    fn fill_page(
        &self,
        page: &mut AccountPage,
        account: &AccountId,
        end: u64,
        limit: usize,
    ) -> Result<(), ReadError> {
        let (key, mut scanned_count, mut page_bytes) = (compute_key(account), 0, 0);
        while page.next_position.0 < end && page.entries.len() < limit {
            let (from, remaining_count) = (page.next_position.0, limit - page.entries.len());
            let (entries, covered_end) = match self.find_positions(key, from, remaining_count)? {
                Some((mut positions, index_end)) => {
                    let last = positions.get(remaining_count - 1);
                    let covered_end = last.map_or(index_end, |last| last + 1).min(end);
                    positions.retain(|position| *position < end);
                    // Two accounts of one entry may have the same key.
                    positions.dedup();
                    let entries = self.history.get_entries(&positions)?;
                    let unread_position = positions.get(entries.len()).copied();
                    (entries, unread_position.unwrap_or(covered_end))
                }
                None if scanned_count >= MAX_SCANNED_ENTRIES => {
                    return Err(ReadError::Unindexed { position: Position(from) });
                }
                None => {
                    let entries = self.read_batch(from..end)?;
                    let count = entries.len() as u64;
                    let byte_count: usize =
                        entries.iter().map(LogEntry::count_application_bytes).sum();
                    scanned_count += count + byte_count as u64 / SCANNED_BYTES_PER_ENTRY;
                    (entries, from + count)
                }
            };
            for entry in entries
                .into_iter()
                .filter(|entry| entry.iter_accounts().any(|other| other == account))
            {
                page.next_position = entry.position.next();
                page_bytes += entry.count_application_bytes();
                page.entries.push(entry);
                if page.entries.len() == limit || page_bytes >= MAX_ENTRY_PAGE_BYTES {
                    return Ok(());
                }
            }
            page.next_position = Position(covered_end);
        }
        Ok(())
    }

    /// Reads at least the first of `positions`.
    fn read_batch(&self, positions: Range<u64>) -> Result<Vec<LogEntry>, ReadError> {
        let count = (positions.end - positions.start).min(READ_BATCH_LENGTH);
        let position = Position(positions.start);
        let entries = self.history.read_entry_page(position, count as usize)?;
        if entries.is_empty() { Err(ReadError::Gap { position }) } else { Ok(entries) }
    }

    /// Returns the first `limit` positions from `from` with `key` in the tail or the run that
    /// covers `from`, and the end of that part. Returns `None` if no part covers `from`.
    fn find_positions(
        &self,
        key: u64,
        from: u64,
        limit: usize,
    ) -> Result<Option<(Vec<u64>, u64)>, StorageError> {
        let tail = self.tail.read();
        if tail.positions.contains(&from) {
            let records = &tail.records[tail.records.partition_point(|record| record.1 < from)..];
            let matches = records.iter().filter(|record| record.0 == key).take(limit);
            return Ok(Some((matches.map(|record| record.1).collect(), tail.positions.end)));
        }
        drop(tail);
        // The lock keeps a merge from removing the file before it is open.
        let runs = self.runs.read();
        let Some((&start, _)) = runs.range(..=from).next_back().filter(|(_, end)| from < **end)
        else {
            return Ok(None);
        };
        let run = Run::open(&self.volume, start);
        drop(runs);
        let result = run.and_then(|run| {
            let end = run.header.positions.end;
            if end <= from {
                return Err(StorageError::report_corruption(&get_run_path(start), 0));
            }
            Ok(Some((run.find_positions(key, from, limit)?, end)))
        });
        result.or_else(|error| self.discard_corrupt_run(start, error).map(|()| None))
    }

    /// Returns `error` unless it shows that the run is corrupt or missing.
    fn discard_corrupt_run(&self, start: u64, error: StorageError) -> Result<(), StorageError> {
        if !error.is_not_found() && !error.is_damage() {
            return Err(error);
        }
        tracing::warn!(%error, "discarding a part of the account index");
        self.remove_run(start)
    }

    /// Removes the runs that cover any position from `log_size` on.
    pub(crate) fn remove_runs_after(&self, log_size: u64) -> Result<(), StorageError> {
        let runs = self.runs.read().clone();
        let mut obsolete = runs.into_iter().filter(|(_, end)| *end > log_size);
        obsolete.try_for_each(|(start, _)| self.remove_run(start))?;
        self.volume.sync_directory(run::DIRECTORY)
    }

    fn remove_run(&self, start: u64) -> Result<(), StorageError> {
        self.runs.write().remove(&start);
        self.volume.remove_file(&get_run_path(start))
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Action, ChainId, Epoch, Nonce, Outcome, Transaction, TransactionBody};

    use super::{AccountId, AccountIndex, Arc, LogEntry, Position, Storage, Tail, compute_key};
    use crate::MemoryDisk;

    #[test]
    fn an_entry_whose_accounts_have_one_key_is_listed_once() {
        let (sender, action) = (AccountId::default(), Action::Leave {});
        let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action };
        let id = body.compute_id(&ChainId([1; 32]));
        let entry = LogEntry {
            position: Position(0),
            epoch: Epoch(0),
            timestamp_ms: 0,
            transaction: Transaction { body, signature: Default::default() },
            outcome: Outcome::Transferred,
        };
        let storage = Storage::open(Arc::new(MemoryDisk::new())).unwrap().0;
        let leaf_hash = entry.compute_leaf_hash();
        storage.history.append(&[entry], &[id], &[leaf_hash]).unwrap();
        let index = AccountIndex::open(&storage, 8).unwrap();
        *index.tail.write() = Tail { positions: 0..1, records: vec![(compute_key(&sender), 0); 2] };
        assert_eq!(index.read_page(&sender, 0..1, 9).unwrap().entries.len(), 1);
    }
}
