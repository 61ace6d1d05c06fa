//! Storing executed and backfilled entries.

use std::ops::Range;

use handoff_types::merkle::Frontier;

use super::{Writer, ignore_damage};
use crate::history::import::StagedSegment;
use crate::history::index::{get_backup_path, get_index_path};
use crate::history::index_batch::IndexBatch;
use crate::history::reader::Reader;
use crate::history::segment::{Record, Segment, get_entries_path, get_id_key};
use crate::history::shards::Shard;
use crate::{ReadError, StorageError};

impl Writer<'_> {
    pub fn skip_to(&mut self, frontier: &Frontier) -> Result<(), StorageError> {
        let size = frontier.get_size();
        self.keep_invalid_tails(size);
        let state = self.state.read();
        let end = state.find_preceding(size).map_or(0, |segment| segment.summary.positions.end);
        let is_known = size <= end || size < state.floor.min(state.get_size());
        drop(state);
        if is_known {
            return Ok(());
        }
        self.create_segment(frontier.clone())?;
        // The gap may never be filled, and a scan of an open segment ends at its first damage.
        self.seal_segments(|_, next_start| next_start == size)
    }

    /// Stores the consecutive `records` that the history lacks. `frontier` is the log before the
    /// first, and is required to begin in the middle of a gap.
    pub fn write_records(
        &mut self,
        records: &[Record],
        frontier: Option<&Frontier>,
    ) -> Result<(), StorageError> {
        let Some(first) = records.first().map(|record| record.entry.position.0) else {
            return Ok(());
        };
        if first + records.len() as u64 > self.state.read().get_size() {
            self.resolve_invalid_tails(first)?;
        }
        let mut index = 0;
        while index < records.len() {
            let position = first + index as u64;
            let state = self.state.read();
            let preceding = state.find_preceding(position);
            let (start, end, is_open) = preceding.map_or((0, 0, false), |segment| {
                let Range { start, end } = segment.summary.positions;
                (start, end, segment.open.is_some())
            });
            let next_start = state.find_next_start(position);
            // Corruption can leave the size below the floor. The last segment then stores pruned
            // positions again, because only its entries give the frontier at the floor.
            let is_last = next_start == u64::MAX;
            let first_missing = if is_last { end } else { end.max(state.floor.min(next_start)) };
            drop(state);
            let count_until =
                |end: u64| (end - position).min((records.len() - index) as u64) as usize;
            if position < first_missing {
                index += count_until(first_missing);
            } else if is_open && position == end {
                index +=
                    self.extend_segment(start, &records[index..][..count_until(next_start)])?;
            } else if let Some(frontier) = frontier {
                let mut frontier = frontier.clone();
                records[..index].iter().for_each(|record| frontier.append_leaf(*record.leaf_hash));
                self.create_segment(frontier)?;
            } else if let Some(frontier) = self.find_frontier(position)? {
                self.create_segment(frontier)?;
            } else if !is_last {
                index += count_until(next_start);
            } else {
                return Err(StorageError::Discontiguous { expected: end, actual: position });
            }
        }
        Ok(())
    }

    fn find_frontier(&self, size: u64) -> Result<Option<Frontier>, StorageError> {
        match Reader::new(self.volume, &self.state.read()).read_frontier(size) {
            Err(ReadError::Storage(error)) => ignore_damage(Err(error)),
            result => Ok(result.ok()),
        }
    }

    fn create_segment(&mut self, frontier: Frontier) -> Result<(), StorageError> {
        let start = frontier.get_size();
        self.state.write().invalid_tail_starts.remove(&start);
        if self.state.write().unread_starts.remove(&start) {
            self.remove_index(start)?;
        }
        self.prepare_shard(start)?;
        let segment = Segment::create(self.volume, frontier)?;
        self.publish_segment(start, Some(segment));
        self.seal_complete_segments()?;
        self.write_catalogs();
        self.limit_open_segments(start)
    }

    /// Gives the files of `segment` their names and publishes it, if its positions are still vacant.
    pub(in crate::history) fn insert_segment(
        &mut self,
        StagedSegment { summary, entries, index, backup }: StagedSegment,
    ) -> Result<bool, StorageError> {
        let start = summary.positions.start;
        if !self.state.read().is_vacant(&summary.positions) {
            return Ok(false);
        }
        self.prepare_shard(start)?;
        // After a crash, a start rebuilds a missing index, and takes missing entries for damage.
        entries.rename_to(self.volume, &get_entries_path(self.volume, start))?;
        index.rename_to(self.volume, &get_index_path(self.volume, start))?;
        if let Some(backup) = backup {
            backup.rename_to(self.volume, &get_backup_path(self.volume, start))?;
        }
        self.state.write().unsynced_shards.insert(Shard::find(self.volume, start).starts.start);
        self.publish_segment(start, Some(Segment { summary, open: None }));
        self.seal_complete_segments()?;
        self.write_catalogs();
        Ok(true)
    }

    /// Appends to an open segment until it is full. Returns the number of records appended.
    fn extend_segment(&mut self, start: u64, records: &[Record]) -> Result<usize, StorageError> {
        let state = self.state.read();
        let Segment { summary, open } = state.segments.get(start).expect("the segment exists");
        let open = open.as_ref().expect("the segment is open");
        if state.unread_starts.contains(&start) {
            // An append would be a partial write of the unreadable page, which fails.
            let frontier = open.frontier.clone();
            drop(state);
            self.seal_segment(start)?;
            return self.create_segment(frontier).map(|()| 0);
        }
        let (file, offset) = (open.file.clone(), u64::from(summary.file_length));
        let free_bytes = open.full_length.saturating_sub(offset) as usize;
        let next_start = state.find_next_start(start);
        let (mut batch, encoding) = (IndexBatch::new(open.frontier.clone()), open.encoding);
        drop(state);

        self.buffer.clear();
        for Record { entry, id, .. } in records {
            let id_key = get_id_key(id);
            batch.add_entry(entry, id_key, encoding.append_entry(&mut self.buffer, id_key, entry));
            if self.buffer.len() >= free_bytes {
                break;
            }
        }
        let count = batch.get_entry_count();
        batch.add_leaves(&Vec::from_iter(records[..count].iter().map(|record| *record.leaf_hash)));
        file.write_paced(offset, &self.buffer)?;
        file.record_append(offset..offset + self.buffer.len() as u64);

        self.state.write().segments.update(start, |segment| segment.index_entries(&batch));
        let frontier = batch.frontier;
        let end = frontier.get_size();
        if end == next_start {
            self.seal_segment(start)?;
        } else if self.buffer.len() >= free_bytes {
            self.seal_segment(start)?;
            self.create_segment(frontier)?;
        }
        Ok(count)
    }
}
