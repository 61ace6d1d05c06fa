//! A history with damage gives its intact entries to a peer that backfills.

use std::ops::Range;

use handoff_storage::{Disk, History, MemoryDisk};
use handoff_types::Position;

use crate::fixtures::*;

const LOG_SIZE: u64 = 3000;
const GROUP_LENGTH: u64 = 64;

/// Returns a log, a disk with it, and the path and the positions of the second segment.
fn build_source() -> (Log, MemoryDisk, String, Range<u64>) {
    let (log, disk) = (Log::new(LOG_SIZE), MemoryDisk::with_segment_bytes(200_000));
    log.build_history(&disk);
    let paths = list_paths(&disk, ".entries");
    let [start, end] = [1, 2].map(|index| paths[index]["history/".len()..][..20].parse().unwrap());
    (log, disk, paths[1].clone(), start..end)
}

/// Copies every page that `source` can prove, and checks that only the groups with `lost` remain.
fn assert_copy_lacks_only(log: &Log, source: &History, lost: Range<u64>) {
    let copy = open_storage(&MemoryDisk::new()).history;
    copy.skip_to(&log.frontiers[LOG_SIZE as usize]).unwrap();
    while let Some((gap, page)) = copy.list_gaps().unwrap().into_iter().find_map(|gap| {
        let page = source.read_page(Position(gap.positions.start), gap.trusted_size, 50_000);
        Some((gap, page.unwrap()?))
    }) {
        copy.insert_page(&CHAIN_ID, &page, gap.trusted_size, gap.trusted_root).unwrap();
    }
    let (start, end) =
        (lost.start / GROUP_LENGTH * GROUP_LENGTH, lost.end.next_multiple_of(GROUP_LENGTH));
    for position in (0..start).chain(end..LOG_SIZE) {
        assert_eq!(copy.get_entry(Position(position)).unwrap(), log.entries[position as usize]);
    }
}

#[test]
fn a_damaged_group_hides_no_other_group() {
    for percent in [1, 30, 99] {
        let (log, disk, path, _) = build_source();
        disk.edit_file(&path, |bytes| {
            let offset = bytes.len() * percent / 100;
            bytes[offset] ^= 1;
        });
        let verified = open_storage(&disk.deep_copy()).history;
        verified.verify_entries(0..LOG_SIZE).unwrap();
        let lost = verified.list_gaps().unwrap().remove(0).positions;
        assert!(lost.end - lost.start <= GROUP_LENGTH);
        assert_copy_lacks_only(&log, &open_storage(&disk).history, lost);
    }
}

#[test]
fn a_lost_or_truncated_file_hides_no_other_segment() {
    for (is_running, remaining_bytes) in
        [(true, None), (false, None), (true, Some(5)), (false, Some(900))]
    {
        let (log, disk, path, positions) = build_source();
        let running = is_running.then(|| open_storage(&disk).history);
        match remaining_bytes {
            Some(length) => disk.edit_file(&path, |bytes| bytes.truncate(length)),
            None => disk.remove_file(&path).unwrap(),
        }
        let source = running.unwrap_or_else(|| open_storage(&disk).history);
        assert_copy_lacks_only(&log, &source, positions.clone());
        assert_copy_lacks_only(&log, &open_storage(&disk).history, positions);
    }
}
