//! The log's entries, with inclusion proofs and look-up by transaction id.
//!
//! The history is a set of segments, each of which begins with the Merkle frontier at its first
//! position. So an entry is provable against any size up to the next gap, whatever is missing
//! before it, and the roots of the subtrees extend most proofs across a gap. Everything here can be
//! fetched again: corruption becomes a gap, never a wrong result.
//!
//! Nothing that it holds is assumed to be right: every append, frontier and page is compared with it.
//!
//! Memory holds 48 bytes for each segment, and 5 bytes for each entry of at most three open
//! segments. Only those keep a file open.

mod comparison;
mod entry_frame;
mod import;
mod index;
mod index_batch;
mod multiproof;
mod nodes;
mod page;
mod prefix;
mod reader;
mod root_file;
mod scrubber;
mod segment;
mod segment_map;
mod shards;
mod subtrees;
mod unproven;
mod writer;

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use handoff_types::merkle::Frontier;
use handoff_types::{ChainId, Hash, LogEntry, Position, TransactionId};
use parking_lot::{Mutex, RwLock};

pub use import::VerifiedPage;
pub use page::{LogPage, PageError, list_siblings};
pub use root_file::SUBTREE_LENGTH;
pub use scrubber::Scrubber;
pub use shards::SHARD_EXTENSION;
pub(crate) use shards::ShardTable;
pub use subtrees::{SUBTREE_PAGE_LENGTH, SubtreeGap, SubtreePage};

use crate::account_index::RecentRecords;
use crate::volume::{File, Volume};
use crate::{ReadError, StorageError};
use import::MIN_IMPORTED_PAGE_LENGTH;
use reader::{Damage, Reader, State};
use segment::{GroupError, Record};
use writer::Writer;

/// A page of entries for a client ends at about this size. No page of transfers reaches it.
pub const MAX_ENTRY_PAGE_BYTES: usize = 4 << 20;
const SCATTERED_BATCH_LENGTH: usize = 64;

/// Positions that the history lacks, and a log that covers them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub positions: Range<u64>,
    /// At least `positions.end`.
    pub trusted_size: u64,
    /// The root at `trusted_size`, from this node's own frontier.
    pub trusted_root: Hash,
}

#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    volume: Volume,
    state: RwLock<State>,
    write_buffer: Mutex<Vec<u8>>,
    recent_records: RecentRecords,
}

fn zip_records<'a>(
    entries: &'a [LogEntry],
    ids: &'a [TransactionId],
    leaf_hashes: &'a [Hash],
) -> Vec<Record<'a>> {
    assert!(
        entries.len() == ids.len() && ids.len() == leaf_hashes.len(),
        "the slices are parallel"
    );
    let triples = entries.iter().zip(ids).zip(leaf_hashes);
    triples.map(|((entry, id), leaf_hash)| Record { entry, id, leaf_hash }).collect()
}

impl History {
    pub(crate) fn open(volume: Volume) -> Result<Self, StorageError> {
        let (state, write_buffer, recent_records) = Default::default();
        let history = Self(Arc::new(Shared { volume, state, write_buffer, recent_records }));
        history.lock_writer()?.load_segments()?;
        history.load_unproven_positions()?;
        Ok(history)
    }

    fn lock_writer(&self) -> Result<Writer<'_>, StorageError> {
        let Shared { volume, state, write_buffer, .. } = &*self.0;
        let buffer = write_buffer.lock();
        volume.check_failure().map(|()| Writer { volume, state, buffer })
    }

    /// Runs `query`, and repairs or records the corruption that it meets.
    fn run_query<T>(
        &self,
        query: impl Fn(&mut Reader) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let mut rebuilt_starts = Vec::new();
        loop {
            let state = self.0.state.read();
            let mut reader = Reader::new(&self.0.volume, &state);
            let result = query(&mut reader);
            let damage = reader.damage;
            drop(state);
            match damage {
                Some(damage @ Damage::Segment { start, .. })
                    if !rebuilt_starts.contains(&start) =>
                {
                    rebuilt_starts.push(start);
                    self.lock_writer()?.repair_damage(damage)?;
                }
                Some(Damage::Segment { start, is_unreadable: true }) => {
                    self.lock_writer()?.suspend_segment(start);
                }
                Some(damage @ Damage::Group(_)) => {
                    self.lock_writer()?.repair_damage(damage)?;
                    return result;
                }
                _ => return result,
            }
        }
    }

    /// Like [`History::run_query`], but returns `None` if the history lacks a part of the result.
    fn run_optional_query<T>(
        &self,
        query: impl Fn(&mut Reader) -> Result<T, ReadError>,
    ) -> Result<Option<T>, StorageError> {
        match self.run_query(query) {
            Err(ReadError::Storage(error)) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// The position after the last entry that is served. There may be gaps below it.
    pub fn get_size(&self) -> u64 {
        self.0.state.read().get_served_size()
    }

    /// Like [`History::get_size`], but includes the entries that are withheld.
    pub fn get_stored_size(&self) -> u64 {
        self.0.state.read().get_size()
    }

    /// Withholds each stored entry from queries until an append or a frontier covers its position.
    ///
    /// A node calls this at start, because its history may be ahead of the state that it can replay.
    /// Peers still get pages of those entries, since they verify them.
    pub fn withhold_entries(&self) {
        self.0.state.write().verified_size = Some(0);
    }

    fn record_verified_size(&self, size: u64) -> Result<(), StorageError> {
        let mut state = self.0.state.write();
        let Some(previous_size) = state.verified_size else { return Ok(()) };
        state.verified_size = Some(size.max(previous_size));
        let has_new_anchor =
            state.iter_unproven().any(|unproven| (previous_size..size).contains(&unproven.end));
        drop(state);
        if has_new_anchor { self.release_unproven() } else { Ok(()) }
    }

    /// The lowest position that is not pruned.
    pub fn get_first_retained(&self) -> Position {
        Position(self.0.state.read().floor)
    }

    /// Returns the start of the first segment with unpruned entries, whether or not they are intact.
    pub fn find_first_stored(&self) -> Option<u64> {
        let state = self.0.state.read();
        let mut ranges = state.segments.iter_from(0).map(|segment| &segment.summary.positions);
        ranges.find(|range| range.end > state.floor.max(range.start)).map(|range| range.start)
    }

    /// Returns the start of the first file or unpruned group that is a gap although it may hold intact entries.
    pub fn find_first_unread(&self) -> Option<u64> {
        let state = self.0.state.read();
        let mut groups = state.damaged_groups.iter();
        let group = groups
            .find(|(_, group)| group.error == GroupError::Unreadable && group.end > state.floor);
        state.unread_starts.first().into_iter().chain(group.map(|(start, _)| start)).min().copied()
    }

    /// Lists the maximal ranges of unpruned positions that a file may hold. Unlike
    /// [`History::list_present`], it includes unreadable, corrupt and withheld entries.
    pub fn list_stored(&self) -> Vec<Range<u64>> {
        let state = self.0.state.read();
        let (mut start, size) = (0, state.get_size());
        let loaded = (state.segments.iter_gaps().chain(std::iter::once(size..size)))
            .map(|gap| std::mem::replace(&mut start, gap.end)..gap.start);
        let unread = state.unread_starts.iter().map(|start| *start..state.find_next_start(*start));
        let unpruned = loaded.chain(unread).map(|range| range.start.max(state.floor)..range.end);
        let mut ranges: Vec<_> = unpruned.filter(|range| !range.is_empty()).collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent {
                previous.end = previous.end.max(next.end);
            }
            is_adjacent
        });
        ranges
    }

    /// Stores consecutive executed entries, and compares those that it has. The three slices are
    /// parallel. The entries are readable at once and durable after [`History::sync`].
    ///
    /// The first position must not be above [`History::get_size`].
    pub fn append(
        &self,
        entries: &[LogEntry],
        ids: &[TransactionId],
        leaf_hashes: &[Hash],
    ) -> Result<(), StorageError> {
        self.compare_entries(entries, leaf_hashes)?;
        self.0.recent_records.add_entries(entries);
        self.lock_writer()?.write_records(&zip_records(entries, ids, leaf_hashes), None)?;
        self.0.volume.evict_bulk_writes();
        entries.last().map_or(Ok(()), |last| self.record_verified_size(last.position.next().0))
    }

    /// Lets the log continue at the trusted `frontier`, leaving a gap before it if necessary.
    ///
    /// Call it with the frontier of every snapshot that is loaded or installed, also at start:
    /// corruption may have shortened the history.
    pub fn skip_to(&self, frontier: &Frontier) -> Result<(), StorageError> {
        self.compare_frontier(frontier)?;
        self.lock_writer()?.skip_to(frontier)?;
        self.record_verified_size(frontier.get_size())
    }

    pub(crate) fn get_recent_records(&self) -> &RecentRecords {
        &self.0.recent_records
    }

    pub(crate) fn truncate_log(&self, size: u64) -> Result<(), StorageError> {
        self.0.recent_records.remove_batches(|positions| positions.end > size);
        self.lock_writer()?.truncate_log(size)?;
        self.truncate_unproven(size)
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.lock_writer()?.sync()
    }

    /// Like [`History::sync`], and also seals each segment that ends at a gap, so that damage to its
    /// entries costs one group. Call it when backfill expects no further page.
    pub fn sync_backfilled(&self) -> Result<(), StorageError> {
        let mut writer = self.lock_writer()?;
        writer.seal_earlier_segments()?;
        writer.sync()
    }

    /// Fails if the file of an open segment has lost its name. Reads of its entries still succeed
    /// then, but a restart would lack them.
    pub fn check_open_files(&self) -> Result<(), StorageError> {
        self.lock_writer()?.list_open_files().iter().try_for_each(File::check_identity)
    }

    /// Like [`History::sync`], and also stores the last segment's index, so that damage to its present
    /// entries costs one group. Call it before a snapshot, after which no start replays them.
    pub fn sync_with_index(&self) -> Result<(), StorageError> {
        self.lock_writer()?.sync_with_index()
    }

    /// Stores the last segment's index if it or its backup is missing, as after an upgrade.
    pub(crate) fn create_missing_prefix(&self) -> Result<(), StorageError> {
        for path in prefix::PREFIX_PATHS {
            if self.0.volume.find_file(path)?.is_none() {
                return self.sync_with_index();
            }
        }
        Ok(())
    }

    /// Stops serving and backfilling the entries below `position`, and removes their segments.
    pub fn prune_below(&self, position: Position) -> Result<(), StorageError> {
        self.lock_writer()?.prune_below(position.0)
    }

    /// Whether the disk has less than the 1 GiB of free space that the journal and the entries require.
    pub fn is_disk_full(&self) -> bool {
        !self.0.volume.has_space(0, u64::MAX)
    }

    /// Turns the pruned positions into a gap, which backfill fetches.
    pub fn clear_floor(&self) -> Result<(), StorageError> {
        self.lock_writer()?.clear_floor()
    }

    pub fn get_entry(&self, position: Position) -> Result<LogEntry, ReadError> {
        Ok(self.read_positions(&[position])?.remove(0))
    }

    /// Returns the entry at each of `positions`, which may be in any order. Adjacent ones share a read.
    pub fn read_positions(&self, positions: &[Position]) -> Result<Vec<LogEntry>, ReadError> {
        let mut entries = Vec::with_capacity(positions.len());
        // The writer gets the lock between two batches.
        for batch in positions.chunks(SCATTERED_BATCH_LENGTH) {
            entries.append(&mut self.run_query(|reader| {
                let read_entry = |position: &Position| {
                    reader.check_verified(position.0)?;
                    reader.read_entry(position.0)
                };
                batch.iter().map(read_entry).collect()
            })?);
        }
        Ok(entries)
    }

    /// Returns the entries at the increasing `positions`. It stops after [`MAX_ENTRY_PAGE_BYTES`]
    /// or before an absent one, and fails if that is the first.
    pub(crate) fn get_entries(&self, positions: &[u64]) -> Result<Vec<LogEntry>, ReadError> {
        let (mut entries, mut byte_count) = (Vec::with_capacity(positions.len()), 0);
        // The writer gets the lock between two batches.
        while entries.len() < positions.len() && byte_count < MAX_ENTRY_PAGE_BYTES {
            let batch = &positions[entries.len()..];
            let batch = &batch[..batch.len().min(SCATTERED_BATCH_LENGTH)];
            match self.run_query(|reader| reader.read_scattered(batch)) {
                Err(ReadError::Gap { .. }) if !entries.is_empty() => break,
                result => {
                    let batch = result?;
                    byte_count +=
                        batch.iter().map(LogEntry::count_application_bytes).sum::<usize>();
                    entries.extend(batch);
                }
            }
        }
        Ok(entries)
    }

    /// Lists the maximal ranges of positions that a read returns: those that are neither pruned,
    /// missing, withheld, unproven nor known as corrupt.
    pub fn list_present(&self) -> Vec<Range<u64>> {
        let state = self.0.state.read();
        let (mut absent, mut start) = (state.list_missing(), state.floor);
        absent.extend(state.list_damaged().into_iter().chain(state.iter_unproven()));
        absent.push(state.get_served_size()..u64::MAX);
        absent.sort_by_key(|range| range.start);
        let present = absent.into_iter().map(|range| {
            let before = start..range.start;
            start = start.max(range.end);
            before
        });
        present.filter(|range| !range.is_empty()).collect()
    }

    /// Returns up to `limit` consecutive entries. It stops before a gap, and fails if `from` is in
    /// one or is pruned. The result is empty at and past the end of the log.
    pub fn read_entries(&self, from: Position, limit: usize) -> Result<Vec<LogEntry>, ReadError> {
        self.read_limited_entries(from, limit, usize::MAX)
    }

    /// Is like [`History::read_entries`], and also stops at [`MAX_ENTRY_PAGE_BYTES`].
    pub fn read_entry_page(
        &self,
        from: Position,
        limit: usize,
    ) -> Result<Vec<LogEntry>, ReadError> {
        self.read_limited_entries(from, limit, MAX_ENTRY_PAGE_BYTES)
    }

    fn read_limited_entries(
        &self,
        from: Position,
        limit: usize,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, ReadError> {
        self.run_query(|reader| {
            let end = from.0.saturating_add(limit as u64).min(reader.get_state().get_served_size());
            reader.read_entries(from.0..end, max_bytes)
        })
    }

    /// Returns the mean size of an entry in the segment with `position`, or 0 if there is none.
    pub fn get_mean_entry_bytes(&self, position: u64) -> u64 {
        let state = self.0.state.read();
        state.find_segment(position).map_or(0, |segment| {
            let Range { start, end } = segment.summary.positions;
            u64::from(segment.summary.file_length) / (end - start).max(1)
        })
    }

    /// Returns `None` only if no entry below [`History::get_size`] has `id`. If a gap or the
    /// pruned entries could hold it, the result is an error. `max_expiry_ms` is the chain's limit
    /// on the time from a commit to the expiry.
    pub fn find_transaction(
        &self,
        chain_id: &ChainId,
        id: &TransactionId,
        max_expiry_ms: u64,
    ) -> Result<Option<LogEntry>, ReadError> {
        self.run_query(|reader| reader.find_transaction(chain_id, id, max_expiry_ms))
    }

    /// Returns the siblings of `position` in the log of `size` entries, lowest first.
    pub fn prove_inclusion(&self, position: Position, size: u64) -> Result<Vec<Hash>, ReadError> {
        self.run_query(|reader| reader.prove_inclusion(position.0, size))
    }

    /// Returns the proof that [`handoff_types::merkle::compute_consistency_roots`] takes.
    pub fn prove_consistency(
        &self,
        old_size: NonZeroU64,
        new_size: u64,
    ) -> Result<Vec<Hash>, ReadError> {
        self.run_query(|reader| reader.prove_consistency(old_size.get(), new_size))
    }

    /// Lists what backfill has to fetch, lowest position first.
    pub fn list_gaps(&self) -> Result<Vec<Gap>, StorageError> {
        let result = self.run_query(|reader| {
            let state = reader.get_state();
            let mut ranges = state.list_missing();
            ranges.extend(state.list_unrestored());
            ranges.sort_by_key(|range| range.start);
            let mut gaps = Vec::new();
            for positions in ranges {
                // The last segment is sealed only until the next append.
                if let Some(frontier) = reader.read_frontier_after(positions.start)? {
                    let (trusted_size, trusted_root) =
                        (frontier.get_size(), frontier.compute_root());
                    gaps.push(Gap { positions, trusted_size, trusted_root });
                }
            }
            Ok(gaps)
        });
        match result {
            Err(ReadError::Storage(error)) => Err(error),
            result => Ok(result.expect("the frontier at a segment's start requires no entries")),
        }
    }

    /// Returns at least one entry, and at most `max_bytes` of them, with a proof against the log
    /// of `size` entries. The page starts at the first position from `from` that can be proved,
    /// and is `None` if there is none. The arguments may come from a peer.
    pub fn read_page(
        &self,
        from: Position,
        size: u64,
        max_bytes: usize,
    ) -> Result<Option<LogPage>, StorageError> {
        let (mut from, end) = (from.0.max(self.get_first_retained().0), self.get_stored_size());
        while from < size && size <= end {
            match self.run_query(|reader| reader.read_page(from..size, size, max_bytes)) {
                Ok(page) => return Ok(Some(page)),
                Err(ReadError::Storage(error)) => return Err(error),
                Err(ReadError::Gap { position }) => {
                    from = self.0.state.read().find_gap_end(position.0.max(from));
                }
                Err(_) => break,
            }
        }
        Ok(None)
    }

    /// Like [`History::read_page`], but the page starts at the first of `positions` and stays within
    /// them. It is `None` if any entry that it would hold is withheld, or if it cannot be proved.
    pub fn read_range(
        &self,
        positions: Range<u64>,
        size: u64,
        max_bytes: usize,
    ) -> Result<Option<LogPage>, StorageError> {
        if positions.end > size.min(self.get_size()) || size > self.get_stored_size() {
            return Ok(None);
        }
        self.run_optional_query(|reader| reader.read_page(positions.clone(), size, max_bytes))
    }

    /// Verifies a peer's page against the trusted `size` and `root`, and stores what it adds. Several
    /// threads store long pages in parallel, if those are in a gap.
    pub fn insert_page(
        &self,
        chain_id: &ChainId,
        page: &LogPage,
        size: u64,
        root: Hash,
    ) -> Result<(), PageError> {
        // The page may otherwise replace a file that is readable again and holds more than the peer.
        self.lock_writer()?.reload_segment_before(page.frontier.get_size())?;
        if page.entries.len() >= MIN_IMPORTED_PAGE_LENGTH
            && self.import_pages(&[VerifiedPage::new(chain_id, page, size, root)?])?
        {
            return Ok(());
        }
        let leaf_hashes = self.compare_page(page, size, root)?;
        let ids = LogEntry::compute_ids(chain_id, &page.entries);
        let records = zip_records(&page.entries, &ids, &leaf_hashes);
        let mut writer = self.lock_writer()?;
        writer.restore_groups(&records)?;
        writer.restore_tails(&records, &page.frontier)?;
        writer.write_records(&records, Some(&page.frontier))?;
        drop(writer);
        Ok(self.release_unproven()?)
    }
}
