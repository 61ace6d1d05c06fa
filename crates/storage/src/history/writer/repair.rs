//! Recording damaged entries as gaps, and overwriting them with verified ones.

use std::ops::Range;

use super::{DAMAGE_PATH, Writer, ignore_damage};
use crate::StorageError;
use crate::frame::Format;
use crate::history::index::{IndexFile, get_index_path};
use crate::history::reader::{Damage, DamagedGroup};
use crate::history::segment::{Record, Segment, get_entries_path, get_id_key, parse_entries};
use crate::volume::File;

/// Adjacent groups share a write, since a partial write of an unreadable page fails.
struct GroupWrite {
    file: File,
    offset: u64,
    bytes: Vec<u8>,
}

/// The frames of a group in an entries file.
struct GroupLocation {
    file: File,
    byte_range: Range<u32>,
    positions: Range<u64>,
}

impl GroupLocation {
    /// Returns the position and the offset after the group's leading intact entries below `max_end`.
    fn find_intact_end(&self, max_end: u64) -> Result<(u64, u64), StorageError> {
        let (mut position, mut offset) = (self.positions.start, u64::from(self.byte_range.start));
        if position < max_end {
            let end = self.file.get_length()?.min(self.byte_range.end.into());
            let bytes =
                self.file.read_readable_bytes(offset, end.saturating_sub(offset) as usize)?;
            for frame in parse_entries(&bytes, position..max_end.min(self.positions.end)) {
                (position, offset) = (position + 1, offset + frame.get_length() as u64);
            }
        }
        Ok((position, offset))
    }
}

impl Writer<'_> {
    pub fn repair_damage(&mut self, damage: Damage) -> Result<(), StorageError> {
        let previous_starts = self.list_damaged_segments();
        self.handle_damage(damage)?;
        self.store_damage(&previous_starts);
        Ok(())
    }

    fn handle_damage(&mut self, damage: Damage) -> Result<(), StorageError> {
        match damage {
            Damage::Group(positions) => self.record_damaged_groups(positions.start),
            Damage::Segment { start, is_unreadable }
                if self.state.read().segments.get(start).is_some() =>
            {
                let restored = self.restore_index(start);
                let is_unreadable =
                    is_unreadable || restored.as_ref().is_err_and(StorageError::is_unreadable);
                let index = ignore_damage(restored)?;
                if let Some(index) = index.as_ref().filter(|_| is_unreadable) {
                    // The error may recur, so a new file replaces this one.
                    self.write_index_copy(&get_index_path(self.volume, start), index);
                }
                let next_start = Some(self.state.read().find_next_start(start));
                let next_start = next_start.filter(|next_start| *next_start < u64::MAX);
                if let Some(position) = self.pad_entries_file(start, next_start)? {
                    return self.record_damaged_groups(position);
                }
                if index.is_some() && ignore_damage(self.read_summary(start))?.is_some() {
                    return Ok(());
                }
                tracing::warn!(start, "rebuilding the index of a history segment");
                self.scan_segment(start, is_unreadable)?;
                self.seal_complete_segments()
            }
            Damage::Segment { .. } => Ok(()),
        }
    }

    /// Verifies the whole segment with the damaged group at `position`, so that backfill does not
    /// wait for a read of each further damaged group.
    pub(super) fn record_damaged_groups(&mut self, position: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let is_new = !state.damaged_groups.contains_key(&position);
        let Some(segment) = state.find_segment(position).filter(|_| is_new) else { return Ok(()) };
        let (mut damaged, mut unverified) = (Vec::new(), segment.summary.positions.clone());
        while !unverified.is_empty() {
            let Range { start, end } = segment.summary.get_group_positions(unverified.start);
            if let Some(Err(error)) = ignore_damage(segment.read_group(self.volume, start))? {
                damaged.push((start, DamagedGroup { end, next_position: start, error }));
            }
            unverified.start = end;
        }
        drop(state);
        let entry_count: u64 = damaged.iter().map(|(start, group)| group.end - start).sum();
        if entry_count > 0 {
            tracing::warn!(position, entry_count, "log entries are corrupt and require backfill");
        }
        self.state.write().damaged_groups.extend(damaged);
        Ok(())
    }

    /// Serves the damaged group at `position` again if it is intact, as after a transient read error.
    pub fn recheck_group(&mut self, position: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let Some(segment) = state.find_segment(position) else { return Ok(()) };
        let result = ignore_damage(segment.read_group(self.volume, position))?;
        drop(state);
        match result {
            Some(Ok(_)) => self.clear_damage(&[position]),
            Some(Err(error)) => {
                let groups = &mut self.state.write().damaged_groups;
                groups.entry(position).and_modify(|group| group.error = error);
            }
            None => {}
        }
        Ok(())
    }

    fn clear_damage(&mut self, positions: &[u64]) {
        let previous_starts = self.list_damaged_segments();
        positions
            .iter()
            .for_each(|position| _ = self.state.write().damaged_groups.remove(position));
        self.store_damage(&previous_starts);
    }

    fn list_damaged_segments(&self) -> Vec<u64> {
        let state = self.state.read();
        let segments = state.damaged_groups.keys().filter_map(|start| state.find_segment(*start));
        let mut starts: Vec<_> = segments.map(|segment| segment.summary.positions.start).collect();
        starts.dedup();
        starts
    }

    /// Stores the starts of the damaged segments, if they differ from `previous_starts`.
    pub(super) fn store_damage(&self, previous_starts: &[u64]) {
        let (starts, volume) = (self.list_damaged_segments(), self.volume.isolate_failures());
        if starts != previous_starts
            && let Err(error) = volume.write_value(DAMAGE_PATH, Format::Damage, &starts)
        {
            tracing::warn!(%error, "cannot store the list of damaged history segments");
        }
    }

    /// Restores the length of a missing or truncated entries file with zeros, if its index is intact
    /// and a segment follows at `next_start`. The index then stays, because the proofs of earlier
    /// entries require its Merkle nodes. Returns the first position of a padded file's last group.
    pub(super) fn pad_entries_file(
        &self,
        start: u64,
        next_start: Option<u64>,
    ) -> Result<Option<u64>, StorageError> {
        let Some(index) = ignore_damage(IndexFile::open(self.volume, start))? else {
            return Ok(None);
        };
        let segment = Segment { summary: index.into_summary(), open: None };
        let summary = &segment.summary;
        if next_start < Some(summary.positions.end)
            || ignore_damage(summary.check_length(self.volume))?.is_some()
        {
            return Ok(None);
        }
        let Some(header) = ignore_damage(segment.recover_header(self.volume))? else {
            return Ok(None);
        };
        let (path, header) = (get_entries_path(self.volume, start), header.encode_frame());
        let file = match self.volume.find_file(&path)? {
            Some(file) if file.get_length()? >= header.len() as u64 => file,
            _ => self.volume.create_file(&path, [header])?,
        };
        file.write_bytes(u64::from(summary.file_length) - 1, &[0])?;
        file.sync()?;
        Ok(Some(summary.get_group_positions(summary.positions.end - 1).start))
    }

    /// Overwrites the entries of damaged groups with the consecutive `records`. A segment's encoding is
    /// deterministic, so the entries return to their offsets.
    pub fn restore_groups(&mut self, records: &[Record]) -> Result<(), StorageError> {
        let Some(first) = records.first().map(|record| record.entry.position.0) else {
            return Ok(());
        };
        let state = self.state.read();
        let earlier = state.damaged_groups.range(..first + records.len() as u64).rev();
        let overlapping = earlier.take_while(|(_, group)| group.end > first);
        let damaged: Vec<_> = overlapping.map(|(position, _)| *position).collect();
        drop(state);
        let (mut writes, mut locations) = (Vec::<GroupWrite>::new(), Vec::new());
        for position in damaged.into_iter().rev() {
            let state = self.state.read();
            let Some(segment) = state.find_segment(position) else { continue };
            let (start, positions) =
                (segment.summary.positions.start, segment.summary.get_group_positions(position));
            let result =
                segment.locate_group(self.volume, position).and_then(|(file, byte_range)| {
                    let header = segment.recover_header(self.volume)?;
                    Ok((GroupLocation { file, byte_range, positions }, header))
                });
            drop(state);
            let is_unreadable = result.as_ref().is_err_and(StorageError::is_unreadable);
            let Some((location, header)) = ignore_damage(result)? else {
                self.repair_damage(Damage::Segment { start, is_unreadable })?;
                continue;
            };
            // The index has no offset within a group, so the earlier entries must be intact.
            let (position, offset) = location.find_intact_end(first)?;
            if let Some(first_index) = position.checked_sub(first) {
                // The first group shares a page with the header.
                let mut bytes = if position == start { header.encode_frame() } else { Vec::new() };
                let (file, offset) = (location.file.clone(), offset - bytes.len() as u64);
                let end_index = records.len().min((location.positions.end - first) as usize);
                for Record { entry, id, .. } in &records[first_index as usize..end_index] {
                    header.encoding.append_entry(&mut bytes, get_id_key(id), entry);
                }
                match writes.last_mut() {
                    Some(write)
                        if write.file.get_path() == file.get_path()
                            && write.offset + write.bytes.len() as u64 == offset =>
                    {
                        write.bytes.extend(bytes);
                    }
                    _ => writes.push(GroupWrite { file, offset, bytes }),
                }
            }
            locations.push(location);
        }
        for GroupWrite { file, offset, bytes } in &writes {
            file.overwrite_damage(*offset, bytes)?;
            file.sync()?;
        }
        self.record_restored_entries(&locations)
    }

    /// Reads back the damaged groups at `locations`, and records where backfill continues in each.
    fn record_restored_entries(&mut self, locations: &[GroupLocation]) -> Result<(), StorageError> {
        let mut restored = Vec::new();
        for location in locations {
            let Range { start, end } = location.positions;
            let (next_position, _) = location.find_intact_end(end)?;
            if next_position == end {
                restored.push(start);
            } else if let Some(group) = self.state.write().damaged_groups.get_mut(&start) {
                group.next_position = next_position;
            }
        }
        self.clear_damage(&restored);
        Ok(())
    }
}
