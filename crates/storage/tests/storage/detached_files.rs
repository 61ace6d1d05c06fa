//! A real data directory that another program changes while the storage is open.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use handoff_storage::{Disk, JournalRecord, MemoryDisk, OsDisk, Scrubber, Storage, StorageError};
use handoff_types::{Height, SafetyRecord};

use crate::fixtures::*;

fn record_vote(storage: &Storage) -> Result<(), StorageError> {
    storage.journal.append(&JournalRecord::Safety(SafetyRecord::default()))?;
    storage.journal.sync()?;
    storage.journal.prepare_sync()
}

fn run_script(directory: &Path, script: &str) {
    let status = Command::new("sh").args(["-ec", script]).current_dir(directory).status();
    assert!(status.unwrap().success(), "{script}");
}

/// Returns a storage in `parent/data`, which has one more vote than its copy in `parent/backup`.
fn open_with_backup(parent: &Path) -> Storage {
    let (storage, _) = Storage::open(Arc::new(OsDisk::open(parent.join("data")).unwrap())).unwrap();
    Log::new(10).append_to(&storage.history, 0..10).unwrap();
    storage.snapshots.write(Height(1), [b"chunk"]).unwrap();
    run_script(parent, "cp -r data backup");
    record_vote(&storage).unwrap();
    storage
}

#[test]
fn a_journal_sync_fails_if_a_restart_would_not_find_its_records() {
    for script in [
        "rm -r data",
        "mv data moved",
        "mv data moved; mv backup data",
        "mv data moved; ln -s backup data",
        "rm -r data/journal",
        "rm data/journal/*.segment",
        "rm data/journal/bounds",
        "mv backup/journal/*.segment data/journal",
        "cp -r backup/. data",
    ] {
        let parent = tempfile::tempdir().unwrap();
        let storage = open_with_backup(parent.path());
        run_script(parent.path(), script);
        let error = record_vote(&storage).expect_err(script).to_string();
        assert!(error.contains("while this process used it"), "{script}: {error}");
        assert!(matches!(record_vote(&storage), Err(StorageError::Failed(_))), "{script}");
    }
}

#[test]
fn a_journal_sync_fails_after_a_copy_of_the_same_length_has_overwritten_its_segment() {
    let parent = tempfile::tempdir().unwrap();
    let storage = open_with_backup(parent.path());
    run_script(parent.path(), "cp data/journal/*.segment copy");
    record_vote(&storage).unwrap();
    run_script(parent.path(), "cp copy data/journal/*.segment");
    assert!(record_vote(&storage).unwrap_err().to_string().contains("have changed"));
}

#[test]
fn links_and_changed_permissions_do_not_fail_a_sync() {
    let parent = tempfile::tempdir().unwrap();
    let storage = open_with_backup(parent.path());
    run_script(
        parent.path(),
        "cp -rl data linked; chmod -R g+w data; mv data moved; ln -s moved data",
    );
    record_vote(&storage).unwrap();
    storage.journal.check_files().unwrap();
    storage.history.sync_with_index().unwrap();
}

#[test]
fn a_directory_that_replaced_the_open_one_is_not_changed() {
    let parent = tempfile::tempdir().unwrap();
    let storage = open_with_backup(parent.path());
    run_script(parent.path(), "mv data moved; cp -r backup data");
    storage.snapshots.write(Height(2), [b"chunk"]).unwrap_err();
    run_script(parent.path(), "diff -r backup data");
}

#[test]
fn the_loss_of_an_open_history_file_fails_its_sync_and_the_scrubber() {
    for is_scrubbed in [false, true] {
        let parent = tempfile::tempdir().unwrap();
        let history = open_with_backup(parent.path()).history;
        run_script(parent.path(), "rm data/history/*.entries");
        let result = if is_scrubbed { Scrubber::new(history).run_step() } else { history.sync() };
        assert!(result.unwrap_err().to_string().contains("deleted, replaced"));
    }
}

#[test]
fn the_loss_of_an_earlier_journal_segment_is_found_unless_it_was_pruned() {
    let disk = MemoryDisk::with_segment_bytes(256);
    let storage = open_storage(&disk);
    (0..20).for_each(|_| record_vote(&storage).unwrap());
    storage.journal.prune_below(Height(1)).unwrap();
    (0..20).for_each(|_| record_vote(&storage).unwrap());
    storage.journal.check_files().unwrap();
    disk.remove_file(&list_paths(&disk, ".segment")[0]).unwrap();
    storage.journal.check_files().unwrap_err();
    record_vote(&storage).unwrap_err();
}

#[test]
fn a_base_recreates_a_deleted_snapshot_directory() {
    for (script, is_written) in [("rm -r data/snapshots", true), ("rm -r data", false)] {
        let parent = tempfile::tempdir().unwrap();
        let storage = open_with_backup(parent.path());
        run_script(parent.path(), script);
        assert_eq!(storage.snapshots.write(Height(2), [b"chunk"]).is_ok(), is_written, "{script}");
        assert_eq!(storage.snapshots.list_heights().ok(), is_written.then(|| vec![Height(2)]));
        assert_eq!(parent.path().join("data").exists(), is_written);
    }
}
