//! A history that meets another log than the one that it holds.

use handoff_storage::{
    AccountIndex, History, MemoryDisk, PageError, ReadError, Scrubber, Storage, StorageError,
};
use handoff_types::*;

use crate::fixtures::*;
use crate::history::fill_gaps;

pub const LOG_SIZE: usize = 600;
const OTHER_SENDER: AccountId = PublicKey([7; 32]);

pub fn create_disk() -> MemoryDisk {
    MemoryDisk::with_segment_bytes(30_000)
}

/// Builds a log that differs from [`Log::new`] only in the sender at `position`.
pub fn build_fork(position: usize) -> Log {
    let mut entries = Log::new(LOG_SIZE as u64).entries;
    entries[position].transaction.body.sender = OTHER_SENDER;
    Log::from_entries(entries)
}

#[track_caller]
pub fn assert_conflict(result: Result<(), StorageError>) {
    assert!(matches!(result, Err(StorageError::Conflict(_))), "{result:?}");
}

#[test]
fn another_entry_at_a_held_position_is_a_durable_conflict_that_keeps_both_entries() {
    let (log, fork, disk) = (Log::new(300), build_fork(290), create_disk());
    let history = log.build_history(&disk);
    assert_conflict(fork.append_to(&history, 280..320));
    assert!(matches!(history.sync(), Err(StorageError::Failed(_))));
    disk.crash(0);
    let storage = open_storage(&disk);
    assert!(storage.check_conflict().unwrap_err().to_string().contains("position 290"));
    assert_eq!(storage.history.read_entries(Position(0), LOG_SIZE).unwrap(), log.entries);
    let evidence = encode(&fork.entries[290]);
    disk.edit_file("history/conflict", |bytes| {
        assert!(bytes.windows(evidence.len()).any(|window| window == evidence));
        bytes.clear();
    });
    assert_conflict(open_storage(&disk).check_conflict());
}

#[test]
fn a_frontier_within_the_history_conflicts_exactly_if_it_covers_a_different_entry() {
    let original = create_disk();
    Log::new(400).build_history(&original);
    for position in [0, 63, 200, 399] {
        for (size, frontier) in build_fork(position).frontiers[..=400].iter().enumerate() {
            let result = open_storage(&original.deep_copy()).history.skip_to(frontier);
            if size > position { assert_conflict(result) } else { result.unwrap() }
        }
    }
}

#[test]
fn backfill_does_not_join_two_different_logs() {
    for size in [1, 64, 130, 255] {
        let (fork, disk) = (build_fork(size / 2), create_disk());
        let history = Log::new(size as u64).build_history(&disk);
        history.skip_to(&fork.frontiers[LOG_SIZE]).unwrap();
        let result = fill_gaps(&history, &fork.build_history(&create_disk()));
        assert!(matches!(result, Err(PageError::Storage(StorageError::Conflict(_)))), "{size}");
    }
}

#[test]
fn the_scrubber_finds_adjacent_segments_of_different_logs() {
    let (fork, disk, fork_disk) = (build_fork(5), MemoryDisk::new(), MemoryDisk::new());
    Log::new(100).build_history(&disk);
    let history = open_storage(&fork_disk).history;
    history.skip_to(&fork.frontiers[100]).unwrap();
    fork.append_to(&history, 100..LOG_SIZE).unwrap();
    let path = list_paths(&fork_disk, ".entries").remove(0);
    let file = handoff_storage::Disk::create_file(&disk, &path).unwrap();
    fork_disk.edit_file(&path, |bytes| file.write_all_at(0, bytes).unwrap());
    assert_conflict(Scrubber::new(open_storage(&disk).history).run_step());
}

#[test]
fn withheld_entries_are_served_only_after_they_are_compared() {
    let log = Log::new(300);
    let history = log.build_history(&create_disk());
    history.withhold_entries();
    history.skip_to(&log.frontiers[100]).unwrap();
    log.append_to(&history, 100..200).unwrap();
    assert_eq!((history.get_size(), history.list_present().pop()), (200, Some(0..200)));
    assert_eq!(history.read_entries(Position(0), 300).unwrap(), log.entries[..200]);
    assert!(matches!(history.get_entry(Position(200)), Err(ReadError::PastEnd { .. })));
    assert_eq!(history.find_transaction(&CHAIN_ID, &log.ids[200], MAX_EXPIRY_MS).unwrap(), None);
    log.append_to(&history, 200..300).unwrap();
    log.assert_served(&history, 0..300, 300);
}

/// Returns a restarted history of 300 entries, of which those from position 100 are unproven.
fn build_unproven_history(log: &Log, disk: &MemoryDisk) -> History {
    let history = open_storage(disk).history;
    log.append_to(&history, 0..300).unwrap();
    history.sync().unwrap();
    history.mark_unproven(100..300).unwrap();
    drop(history);
    disk.crash(0);
    let history = open_storage(disk).history;
    history.withhold_entries();
    log.append_to(&history, 0..300).unwrap();
    history
}

#[track_caller]
fn assert_unproven_entries_withheld(history: &History, log: &Log) {
    assert_eq!(history.read_entries(Position(0), LOG_SIZE).unwrap(), log.entries[..100]);
    assert!(matches!(history.get_entry(Position(299)), Err(ReadError::Gap { .. })));
    let result = history.find_transaction(&CHAIN_ID, &log.ids[200], MAX_EXPIRY_MS);
    assert!(matches!(result, Err(ReadError::Gap { .. })), "{result:?}");
}

#[test]
fn unproven_entries_are_served_once_blocks_or_backfill_link_them_to_a_later_entry() {
    for is_snapshot_installed in [false, true] {
        let (log, disk) = (Log::new(LOG_SIZE as u64), create_disk());
        let history = build_unproven_history(&log, &disk);
        assert_unproven_entries_withheld(&history, &log);
        if is_snapshot_installed {
            // A frontier below 512 has a peak that proves the first 256 entries.
            history.skip_to(&log.frontiers[520]).unwrap();
            log.append_to(&history, 520..LOG_SIZE).unwrap();
            assert_unproven_entries_withheld(&history, &log);
            fill_gaps(&history, &log.build_history(&create_disk())).unwrap();
        } else {
            log.append_to(&history, 300..LOG_SIZE).unwrap();
        }
        log.assert_served(&history, 0..LOG_SIZE, LOG_SIZE);
        disk.crash(0);
        assert_eq!(open_storage(&disk).history.list_unproven(), []);
    }
}

#[test]
fn unproven_entries_of_another_log_are_never_served() {
    let (log, fork) = (Log::new(LOG_SIZE as u64), build_fork(299));
    let history = build_unproven_history(&fork, &create_disk());
    history.skip_to(&log.frontiers[LOG_SIZE]).unwrap();
    assert_unproven_entries_withheld(&history, &fork);
    let result = fill_gaps(&history, &log.build_history(&create_disk()));
    assert!(matches!(result, Err(PageError::Storage(StorageError::Conflict(_)))), "{result:?}");
    assert_unproven_entries_withheld(&history, &fork);
}

fn build_account_index(storage: &Storage) -> AccountIndex {
    let index = AccountIndex::open(storage, 32).unwrap();
    while index.update_index().unwrap() {}
    index
}

#[test]
fn a_discarded_suffix_is_replaced_everywhere_despite_a_crash_at_any_operation() {
    let original = create_disk();
    Log::new(500).build_history(&original).sync_with_index().unwrap();
    build_account_index(&open_storage(&original));
    assert_conflict(build_fork(499).append_to(&open_storage(&original).history, 499..500));
    for size in [0, 130, 499] {
        let fork = build_fork(size);
        for seed in 0.. {
            let disk = original.deep_copy();
            let storage = open_storage(&disk);
            disk.fail_after(seed);
            let result = storage.discard_log_from(size as u64);
            disk.crash(seed);
            if result.is_err() {
                open_storage(&disk).discard_log_from(size as u64).unwrap();
            }
            let storage = open_storage(&disk);
            storage.check_conflict().unwrap();
            assert_eq!(storage.history.get_size(), size as u64, "seed {seed}");
            fork.append_to(&storage.history, size..LOG_SIZE).unwrap();
            fork.assert_served(&storage.history, [0, size, 499].into_iter(), LOG_SIZE);
            let page = build_account_index(&storage).read_page(&OTHER_SENDER, 0..500, 9);
            assert_eq!(page.unwrap().entries, fork.entries[size..=size], "seed {seed}");
            if result.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn a_recovery_after_a_conflict_removes_the_entries_that_the_node_has_not_executed() {
    let (fork, disk) = (build_fork(100), create_disk());
    let history = Log::new(110).build_history(&disk);
    let without_conflict = open_storage(&disk.deep_copy());
    without_conflict.discard_log_for_plan(101, 100, &[]).unwrap();
    assert_eq!(without_conflict.history.get_size(), 101);

    assert_conflict(fork.append_to(&history, 100..101));
    open_storage(&disk).discard_log_for_plan(101, 100, &[]).unwrap();
    let storage = open_storage(&disk);
    storage.check_conflict().unwrap();
    fork.append_to(&storage.history, 100..120).unwrap();
    fork.assert_served(&storage.history, 0..120, 120);
}

#[test]
fn a_recovery_after_a_conflict_keeps_the_signed_entries_of_a_node_without_a_state() {
    let (fork, disk) = (build_fork(100), create_disk());
    assert_conflict(fork.append_to(&Log::new(110).build_history(&disk), 100..101));
    let logs = [40, 90, 105, 200].map(|size| (size as u64, fork.frontiers[size].compute_root()));
    open_storage(&disk).discard_log_for_plan(300, 0, &logs).unwrap();
    assert_eq!(open_storage(&disk).history.list_stored(), [0..90; 1]);
}

#[test]
fn an_account_page_ends_before_unproven_entries() {
    let (log, disk) = (Log::new(300), create_disk());
    let storage = open_storage(&disk);
    log.append_to(&storage.history, 0..300).unwrap();
    let index = build_account_index(&storage);
    storage.history.mark_unproven(100..300).unwrap();
    let page = index.read_page(&log.entries[0].transaction.body.sender, 0..300, 300).unwrap();
    assert_eq!(page.next_position, Position(100));
    assert!(matches!(index.read_page(&OTHER_SENDER, 0..300, 10), Err(ReadError::Gap { .. })));
}
