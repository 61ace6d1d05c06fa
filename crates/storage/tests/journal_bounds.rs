//! A journal that has lost the file which says how many of its bytes were synced.
#![cfg(test)]

use std::sync::Arc;

use handoff_storage::{Disk, JournalRecord, MemoryDisk, Storage};
use handoff_types::{PublicKey, SafetyRecord};

#[test]
fn a_truncated_journal_is_reported_although_its_bounds_are_lost() {
    let disk = MemoryDisk::new();
    let (storage, _) = Storage::open(Arc::new(disk.clone())).unwrap();
    for _ in 0..8 {
        storage.journal.append(&JournalRecord::Safety(SafetyRecord::default())).unwrap();
        storage.journal.sync().unwrap();
    }
    drop(storage);
    let path = disk.list_paths().into_iter().find(|path| path.ends_with(".segment")).unwrap();
    disk.edit_file(&path, |bytes| bytes.truncate(bytes.len() / 2));
    assert!(Storage::open(Arc::new(disk.deep_copy())).is_err());

    disk.remove_file("journal/bounds").unwrap();
    let result = Storage::open(Arc::new(disk));
    assert!(result.is_err(), "a journal without its synced tail and its bounds opens");
}

#[test]
fn a_recovery_opens_a_journal_without_bounds_and_its_record_covers_no_key() {
    for (is_lost, expected_keys) in [(false, vec![PublicKey([1; 32])]), (true, Vec::new())] {
        let disk = Arc::new(MemoryDisk::new());
        Storage::initialize_for_keys(disk.clone(), vec![PublicKey([1; 32])]).unwrap();
        if is_lost {
            disk.remove_file("journal/bounds").unwrap();
        }
        Storage::open_for_recovery(disk.clone()).unwrap();
        let (_, recovered) = Storage::open(disk).unwrap();
        assert_eq!(recovered.safety.unwrap().covered_keys, Some(expected_keys));
    }
}
