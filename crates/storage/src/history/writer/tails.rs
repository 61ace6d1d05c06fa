//! The *tail* of an entries file: its bytes from the first invalid frame that no index covers.
//!
//! The later entries may be intact, but their Merkle nodes depend on the invalid one. So they stay on
//! the disk as a gap, until backfill overwrites the invalid frames and a scan continues.

use handoff_types::merkle::Frontier;

use super::{Writer, ignore_damage};
use crate::StorageError;
use crate::history::History;
use crate::history::entry_frame::{EntriesHeader, EntryEncoding};
use crate::history::segment::{Record, Segment, get_entries_path, get_id_key};
use crate::volume::{File, PAGE_BYTES, format_path};

/// Durably removes the bytes of `file` from `offset` on.
pub(super) fn truncate_entries(file: &File, offset: u64) -> Result<(), StorageError> {
    if offset < file.get_length()? {
        tracing::warn!(path = file.get_path(), offset, "truncating the history");
        file.truncate(offset)?;
        file.sync()?;
    }
    Ok(())
}

/// Appends the frames of the nonempty `records` to `bytes`, until that has `min_length`.
fn append_frames(
    mut bytes: Vec<u8>,
    encoding: EntryEncoding,
    records: &[Record],
    min_length: u64,
) -> Vec<u8> {
    for Record { entry, id, .. } in records {
        encoding.append_entry(&mut bytes, get_id_key(id), entry);
        if bytes.len() as u64 >= min_length {
            break;
        }
    }
    bytes
}

impl History {
    /// Removes a torn write at the end of the log. Call it once the whole journal is replayed, which
    /// ends at `log_size`.
    pub fn remove_torn_write(&self, log_size: u64) -> Result<(), StorageError> {
        self.lock_writer()?.resolve_invalid_tails(log_size)
    }

    /// Moves each undecided tail to a file that no node reads. Call it before a snapshot skips entries
    /// that a recovery may have discarded: the extent of a tail is unknown, so it cannot be unproven.
    pub fn quarantine_invalid_tails(&self) -> Result<(), StorageError> {
        let (mut writer, volume) = (self.lock_writer()?, &self.0.volume);
        for (start, position, offset) in writer.list_invalid_tails() {
            let (file, offset) =
                (volume.open_file(&get_entries_path(volume, start))?, offset.unwrap_or(0));
            let (end, mut bytes) = (file.get_length()?, Vec::new());
            while let first = offset + bytes.len() as u64
                && first < end
            {
                // An unreadable page becomes zeros.
                let length = ((first + 1).next_multiple_of(PAGE_BYTES).min(end) - first) as usize;
                let page = ignore_damage(file.read_bytes(first, length))?;
                bytes.extend(page.unwrap_or_else(|| vec![0; length]));
            }
            let path = format_path("history", position, "tail");
            volume.create_file(&path, [bytes])?;
            tracing::warn!(
                path,
                "moved the entries from a corrupt one on, since a recovery may have discarded them"
            );
        }
        writer.resolve_invalid_tails(0)
    }
}

impl Writer<'_> {
    /// Records that the file at `start` has a tail from `offset`. In the last file, the tail may be a
    /// torn write, which [`Writer::resolve_invalid_tails`] decides.
    pub(super) fn keep_invalid_tail(
        &mut self,
        start: u64,
        offset: u64,
    ) -> Result<(), StorageError> {
        let is_last = self.is_last_readable_file(start)?;
        self.set_unread(start, !is_last);
        if is_last {
            self.state.write().invalid_tail_starts.insert(start);
        } else {
            let path = get_entries_path(self.volume, start);
            tracing::warn!(
                path,
                offset,
                "a history segment without an index is corrupt, so its rest is a gap until backfill"
            );
        }
        Ok(())
    }

    /// Lists the start of the file, the first position and the offset of each undecided tail.
    fn list_invalid_tails(&self) -> Vec<(u64, u64, Option<u64>)> {
        let state = self.state.read();
        let describe_tail = |&start: &u64| match state.segments.get(start) {
            Some(Segment { summary, .. }) => {
                (start, summary.positions.end, Some(summary.file_length.into()))
            }
            None => (start, start, None),
        };
        state.invalid_tail_starts.iter().map(describe_tail).collect()
    }

    /// Keeps each tail at the end of the log that begins below `next_position`, from which the node
    /// executes. The others stay undecided, since a later snapshot may skip them too.
    pub(super) fn keep_invalid_tails(&mut self, next_position: u64) {
        for (start, position, _) in self.list_invalid_tails() {
            if position < next_position {
                tracing::warn!(
                    position,
                    next_position,
                    "log entries are corrupt and require backfill"
                );
                self.set_unread(start, true);
            }
        }
    }

    /// Is like [`Writer::keep_invalid_tails`], and removes the other tails, since execution writes their
    /// entries again.
    pub(super) fn resolve_invalid_tails(&mut self, next_position: u64) -> Result<(), StorageError> {
        self.keep_invalid_tails(next_position);
        for (start, _, offset) in self.list_invalid_tails() {
            match offset {
                Some(offset) => {
                    let file = self.volume.open_file(&get_entries_path(self.volume, start))?;
                    truncate_entries(&file, offset)?;
                }
                None => self.remove_segment(start)?,
            }
            self.set_unread(start, false);
        }
        Ok(())
    }

    /// Overwrites the beginning of each tail that the consecutive `records` reach, and loads the intact
    /// entries after it. `frontier` is the log before the first record.
    pub fn restore_tails(
        &mut self,
        records: &[Record],
        frontier: &Frontier,
    ) -> Result<(), StorageError> {
        let (first, starts) = (frontier.get_size(), self.state.read().unread_starts.clone());
        let covered = first..first + records.len() as u64;
        for start in starts {
            let Some(gap) = self.find_unread_gap(start).filter(|gap| covered.contains(&gap.start))
            else {
                continue;
            };
            let (earlier, records) = records[..(gap.end.min(covered.end) - first) as usize]
                .split_at((gap.start - first) as usize);
            let mut frontier = frontier.clone();
            earlier.iter().for_each(|record| frontier.append_leaf(*record.leaf_hash));
            // After a read error, the records go to a new file.
            if ignore_damage(self.overwrite_tail(start, records, frontier))?.is_some() {
                self.reload_segment(start)?;
            }
        }
        Ok(())
    }

    /// `records` begin with the first entry of the tail, and `frontier` is the log before it.
    fn overwrite_tail(
        &self,
        start: u64,
        records: &[Record],
        frontier: Frontier,
    ) -> Result<(), StorageError> {
        let file = self.volume.open_file(&get_entries_path(self.volume, start))?;
        let state = self.state.read();
        let segment = state.segments.get(start);
        let offset = segment.map_or(0, |segment| segment.summary.file_length.into());
        let tail_length = file.get_length()?.saturating_sub(offset);
        let candidates = match segment {
            Some(segment) => {
                let encoding = segment.recover_header(self.volume)?.encoding;
                vec![append_frames(Vec::new(), encoding, records, tail_length)]
            }
            // The header may be corrupt, so the stored frames decide the encoding.
            None => Vec::from([EntryEncoding::Canonical, EntryEncoding::Short].map(|encoding| {
                let header = EntriesHeader { frontier: frontier.clone(), encoding };
                append_frames(header.encode_frame(), encoding, records, tail_length)
            })),
        };
        drop(state);
        let max_length = candidates.iter().map(Vec::len).max().unwrap_or(0);
        let stored = file.read_bytes(offset, max_length.min(tail_length as usize))?;
        let count_matches = |bytes: &Vec<u8>| {
            bytes.iter().zip(&stored).filter(|(new, old)| new == old && **old != 0).count()
        };
        let bytes = candidates.into_iter().max_by_key(count_matches).expect("there is a candidate");
        file.overwrite_damage(offset, &bytes)?;
        file.sync()
    }
}
