//! A journal whose syncs overwrite zeros.

use handoff_storage::{Disk, MemoryDisk, Storage, StorageError};

use crate::fixtures::*;
use crate::journal::{build_safety, get_voted_round};

/// Padding then has steps of 16 to 32 KiB, and stops above 2 KiB for each sync.
const SEGMENT_BYTES: u64 = 2 << 20;
/// One sync spans several sectors.
const RECORDS_PER_VOTE: usize = 8;

fn sync_votes(storage: &Storage, round: u64, record_count: usize) -> Result<(), StorageError> {
    (0..record_count).try_for_each(|_| storage.journal.append(&build_safety(round)))?;
    storage.journal.sync()
}

fn build_journal(vote_count: u64) -> MemoryDisk {
    let disk = MemoryDisk::with_segment_bytes(SEGMENT_BYTES);
    let storage = open_storage(&disk);
    for round in 1..=vote_count {
        sync_votes(&storage, round, RECORDS_PER_VOTE).unwrap();
        storage.journal.prepare_sync().unwrap();
    }
    disk
}

fn list_segment_lengths(disk: &MemoryDisk) -> Vec<u64> {
    let get_length = |path: &String| disk.open_file(path).unwrap().get_length().unwrap();
    list_paths(disk, ".segment").iter().map(get_length).collect()
}

/// Returns the length of the only segment without its final zeros.
fn count_frame_bytes(disk: &MemoryDisk) -> usize {
    let mut length = 0;
    disk.edit_file(&list_paths(disk, ".segment")[0], |bytes| {
        length = bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    });
    length
}

#[test]
fn no_prepared_sync_extends_or_creates_a_segment() {
    let disk = MemoryDisk::with_segment_bytes(SEGMENT_BYTES);
    let storage = open_storage(&disk);
    for round in 1..=6000 {
        storage.journal.prepare_sync().unwrap();
        let expected_lengths = list_segment_lengths(&disk);
        sync_votes(&storage, round, RECORDS_PER_VOTE).unwrap();
        assert_eq!(list_segment_lengths(&disk), expected_lengths, "round {round}");
    }
    assert!(list_segment_lengths(&disk).len() > 2);
    disk.crash(0);
    assert_eq!(get_voted_round(&try_open(&disk).unwrap().1), 6000);
}

#[test]
fn padding_stops_under_a_heavy_load_and_on_a_nearly_full_disk() {
    let disk = MemoryDisk::with_segment_bytes(SEGMENT_BYTES);
    let storage = open_storage(&disk);
    let is_padded_after = |vote_count, record_count| {
        for round in 0..vote_count {
            sync_votes(&storage, round, record_count).unwrap();
            storage.journal.prepare_sync().unwrap();
        }
        list_segment_lengths(&disk)[0] > count_frame_bytes(&disk) as u64
    };
    assert!(is_padded_after(1, 1));
    assert!(!is_padded_after(20, 100));
    assert!(is_padded_after(80, 1));
    disk.set_available_bytes(SEGMENT_BYTES);
    assert!(!is_padded_after(600, 1));
}

#[test]
fn synced_votes_survive_a_failure_at_every_operation_and_any_subset_of_unsynced_sectors() {
    const VOTE_COUNT: u64 = 60;
    let run_votes = |disk: &MemoryDisk, synced_round: &mut u64| {
        let (storage, recovered) = try_open(disk)?;
        assert!((*synced_round..=*synced_round + 1).contains(&get_voted_round(&recovered)));
        while *synced_round < VOTE_COUNT {
            sync_votes(&storage, *synced_round + 1, RECORDS_PER_VOTE)?;
            *synced_round += 1;
            storage.journal.prepare_sync()?;
        }
        Ok::<_, StorageError>(())
    };
    for seed in 0..build_journal(VOTE_COUNT).get_operation_count() * 8 {
        let (disk, mut synced_round) = (MemoryDisk::with_segment_bytes(SEGMENT_BYTES), 0);
        // The second failure may hit the recovery from the first.
        for failing_operation in [seed / 8, seed % 37] {
            disk.fail_once_after(failing_operation);
            let _ = run_votes(&disk, &mut synced_round);
            // Otherwise only the process stops, and the page cache survives.
            if seed % 4 != 0 {
                disk.crash(seed);
            }
        }
        disk.clear_failure();
        run_votes(&disk, &mut synced_round).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        disk.crash(seed);
        assert_eq!(get_voted_round(&try_open(&disk).unwrap().1), VOTE_COUNT, "seed {seed}");
    }
}

/// The new records may have the same lengths, and so end where a frame of the torn write begins.
#[test]
fn the_frames_after_a_lost_sector_never_return() {
    let disk = build_journal(5);
    let (path, storage) = (list_paths(&disk, ".segment").remove(0), open_storage(&disk));
    storage.journal.prepare_sync().unwrap();
    let offset = count_frame_bytes(&disk);
    (6..20).for_each(|round| storage.journal.append(&build_safety(round)).unwrap());
    storage.journal.flush().unwrap();
    disk.edit_file(&path, |bytes| bytes[offset..(offset + 1).next_multiple_of(512)].fill(0));
    let (storage, recovered) = try_open(&disk).unwrap();
    assert_eq!(get_voted_round(&recovered), 5);
    for round in 6..20 {
        storage.journal.append(&build_safety(round)).unwrap();
        storage.journal.flush().unwrap();
        assert_eq!(get_voted_round(&try_open(&disk.deep_copy()).unwrap().1), round);
    }
}

#[test]
fn synced_records_that_are_changed_zeroed_or_truncated_are_reported() {
    const MARKER_BYTES: usize = 9;
    let original = build_journal(3);
    let path = list_paths(&original, ".segment").remove(0);
    let edits: [fn(&mut Vec<u8>, usize); 3] = [
        |bytes, offset| bytes[offset] ^= 1,
        |bytes, offset| bytes[offset..].fill(0),
        |bytes, offset| bytes.truncate(offset),
    ];
    for (offset, edit) in (0..count_frame_bytes(&original) - MARKER_BYTES)
        .flat_map(|offset| edits.map(|edit| (offset, edit)))
    {
        let (disk, mut is_changed) = (original.deep_copy(), false);
        disk.edit_file(&path, |bytes| {
            let records_end = bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1 - MARKER_BYTES;
            let records = bytes[..records_end].to_vec();
            edit(bytes, offset);
            is_changed = !bytes.starts_with(&records);
        });
        let is_reported = matches!(try_open(&disk), Err(StorageError::Corrupt { .. }));
        assert_eq!(is_reported, is_changed, "offset {offset}");
    }
}
