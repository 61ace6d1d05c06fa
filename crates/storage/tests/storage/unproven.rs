//! What proves each part of a history, and what stays withheld.

use std::ops::Range;

use handoff_storage::{History, MemoryDisk, PageError, ReadError, SUBTREE_LENGTH, StorageError};
use handoff_types::*;

use crate::conflicts::{LOG_SIZE, assert_conflict, build_fork, create_disk};
use crate::fixtures::*;
use crate::subtrees::{SparseLog, fetch_roots};

const PATH: &str = "history/unproven";

/// Stores each of `runs` as after a snapshot.
fn append_runs(history: &History, log: &Log, runs: &[Range<usize>]) {
    for run in runs {
        history.skip_to(&log.frontiers[run.start]).unwrap();
        log.append_to(history, run.clone()).unwrap();
    }
    history.sync().unwrap();
}

/// Opens the history as a node does.
fn restart_history(disk: &MemoryDisk) -> History {
    disk.crash(0);
    let history = open_storage(disk).history;
    history.withhold_entries();
    history
}

fn build_history(disk: &MemoryDisk, log: &Log, runs: &[Range<usize>]) -> History {
    append_runs(&open_storage(disk).history, log, runs);
    restart_history(disk)
}

/// Backfills the ten entries from `position`.
fn insert_page(history: &History, log: &Log, position: u64) -> Result<(), PageError> {
    let (size, root) = (LOG_SIZE as u64, log.frontiers[LOG_SIZE].compute_root());
    let source = log.build_history(&create_disk());
    let page = source.read_range(position..position + 10, size, usize::MAX)?.unwrap();
    history.insert_page(&CHAIN_ID, &page, size, root)
}

fn list_logs(log: &Log, sizes: &[usize]) -> Vec<(u64, Hash)> {
    sizes.iter().map(|size| (*size as u64, log.frontiers[*size].compute_root())).collect()
}

/// Requires that reads and [`History::list_present`] yield exactly the `expected` entries of `log`.
#[track_caller]
fn assert_served_ranges(history: &History, log: &Log, expected: &[Range<u64>]) {
    assert_eq!(history.list_present(), expected);
    for entry in &log.entries {
        let is_expected = expected.iter().any(|range| range.contains(&entry.position.0));
        assert_eq!(history.get_entry(entry.position).ok().as_ref(), is_expected.then_some(entry));
    }
}

#[test]
fn a_range_before_a_permanent_gap_withholds_no_later_range() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), create_disk());
    let history = build_history(&disk, &log, &[0..100; 1]);
    history.mark_unproven(50..100).unwrap();
    append_runs(&history, &log, &[200..400; 1]);
    history.mark_unproven(300..400).unwrap();

    let history = restart_history(&disk);
    append_runs(&history, &log, &[350..400; 1]);
    assert_served_ranges(&history, &log, &[0..50, 200..300]);
    append_runs(&history, &log, &[400..410; 1]);
    assert_served_ranges(&history, &log, &[0..50, 200..410]);
    assert_eq!(restart_history(&disk).list_unproven(), [50..100; 1]);
}

#[test]
fn a_proof_releases_one_log_across_its_gaps_but_not_an_earlier_range() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), create_disk());
    let history = build_history(&disk, &log, &[0..100; 1]);
    history.mark_unproven(50..100).unwrap();
    let history = build_history(&disk, &log, &[150..200, 270..400]);
    history.mark_unproven(0..400).unwrap();
    append_runs(&history, &log, &[550..LOG_SIZE; 1]);
    assert_served_ranges(&history, &log, &[550..600; 1]);

    history.release_prefixes(&list_logs(&build_fork(0), &[300])).unwrap();
    assert_served_ranges(&history, &log, &[550..600; 1]);
    history.release_prefixes(&list_logs(&log, &[300, 500])).unwrap();
    assert_served_ranges(&history, &log, &[0..50, 150..200, 270..300, 550..600]);
    insert_page(&history, &log, 400).unwrap();
    assert_served_ranges(&history, &log, &[0..50, 150..200, 270..410, 550..600]);
}

#[test]
fn the_peaks_of_a_later_frontier_prove_the_entries_below_them() {
    let log = Log::new(LOG_SIZE as u64);
    let history = build_history(&create_disk(), &log, &[0..300; 1]);
    history.mark_unproven(0..300).unwrap();
    history.skip_to(&log.frontiers[310]).unwrap();
    assert_served_ranges(&history, &log, &[0..288; 1]);
}

#[test]
fn entries_that_fill_a_gap_do_not_prove_the_other_log_before_it() {
    let (log, fork) = (Log::new(LOG_SIZE as u64), build_fork(70));
    let history = build_history(&create_disk(), &fork, &[0..100, 300..400]);
    history.mark_unproven(0..400).unwrap();
    history.skip_to(&log.frontiers[LOG_SIZE]).unwrap();
    insert_page(&history, &log, 246).unwrap();
    history.release_prefixes(&list_logs(&log, &[64, 256])).unwrap();
    assert_served_ranges(&history, &log, &[0..64; 1]);
}

/// Release 0.6.0 reads and writes only the first frame, and joins the ranges of different logs in it.
#[test]
fn without_the_list_each_run_requires_its_own_proof() {
    const FIRST_FRAME_BYTES: usize = 36;
    let (log, fork, original) = (Log::new(LOG_SIZE as u64), build_fork(70), create_disk());
    build_history(&original, &fork, &[0..100; 1]).mark_unproven(50..100).unwrap();
    build_history(&original, &log, &[200..400; 1]).mark_unproven(300..400).unwrap();
    let mut length = 0;
    original.edit_file(PATH, |bytes| {
        assert_eq!(bytes[FIRST_FRAME_BYTES - 16..FIRST_FRAME_BYTES], encode(&(50u64..400)));
        length = bytes.len();
    });
    for index in 0..=length {
        let disk = original.deep_copy();
        disk.edit_file(PATH, |bytes| match bytes.get_mut(index) {
            Some(byte) => *byte ^= 1,
            None => bytes.truncate(FIRST_FRAME_BYTES),
        });
        let history = open_storage(&disk).history;
        history.withhold_entries();
        history.release_prefixes(&list_logs(&log, &[50])).unwrap();
        append_runs(&history, &log, &[400..410; 1]);
        assert_served_ranges(&history, &log, &[0..50, 200..410]);
    }
}

#[test]
fn the_unread_part_of_a_file_does_not_join_two_logs() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), MemoryDisk::new());
    build_history(&disk, &build_fork(20), &[0..100; 1]).mark_unproven(0..100).unwrap();
    build_history(&disk, &log, &[200..400; 1]);
    for (extension, tenths) in [("entries", 9), ("index", 0), ("backup", 0)] {
        disk.edit_file(&format!("history/{:020}.{extension}", 0), |bytes| {
            let index = bytes.len() * tenths / 10 + 10;
            bytes[index] ^= 1;
        });
    }
    disk.edit_file(PATH, |bytes| bytes[10] ^= 1);
    let history = open_storage(&disk).history;
    assert_eq!(history.list_stored(), [0..400; 1]);
    history.withhold_entries();
    append_runs(&history, &log, &[400..410; 1]);
    assert_served_ranges(&history, &log, &[200..410; 1]);
}

#[test]
fn the_entries_around_an_unproven_range_and_its_gap_bound_the_ids_in_both() {
    let (log, history) = (Log::new(LOG_SIZE as u64), open_storage(&create_disk()).history);
    append_runs(&history, &log, &[0..100, 200..LOG_SIZE]);
    history.mark_unproven(0..100).unwrap();
    let find_absent_id = |expires_at_ms| {
        let body = TransactionBody { expires_at_ms, ..build_entry(0).transaction.body };
        let id = TransactionBody { nonce: Nonce(u64::MAX), ..body }.compute_id(&CHAIN_ID);
        history.find_transaction(&CHAIN_ID, &id, MAX_EXPIRY_MS)
    };
    let last_expiry_ms = log.entries[200].timestamp_ms + MAX_EXPIRY_MS;
    assert!(matches!(find_absent_id(last_expiry_ms), Err(ReadError::Gap { .. })));
    assert_eq!(find_absent_id(last_expiry_ms + 1).unwrap(), None);
}

#[test]
fn pruning_forgets_a_range_only_with_its_entries() {
    let (log, fork, disk) = (Log::new(LOG_SIZE as u64), build_fork(70), MemoryDisk::new());
    let history = build_history(&disk, &fork, &[0..100; 1]);
    history.mark_unproven(50..80).unwrap();
    history.mark_unproven(50..100).unwrap();
    append_runs(&history, &log, &[200..300; 1]);
    for (floor, expected) in [(90, vec![50..100; 1]), (100, vec![])] {
        history.prune_below(Position(floor)).unwrap();
        history.release_unproven().unwrap();
        assert_eq!(history.list_unproven(), expected);
    }
}

/// Returns a history with two unproven subtrees of `own_log`, and then a snapshot of `log`.
fn build_subtree_history(own_log: &SparseLog, log: &SparseLog, is_pruned: bool) -> History {
    let disk = MemoryDisk::new();
    own_log.append_to(&open_storage(&disk).history, 0..2);
    let history = restart_history(&disk);
    history.mark_unproven(0..2 * SUBTREE_LENGTH).unwrap();
    history.skip_to(&log.final_frontier).unwrap();
    history.prune_below(Position(if is_pruned { history.get_size() } else { 0 })).unwrap();
    history.release_unproven().unwrap();
    assert_eq!(history.find_trusted_node(16, SUBTREE_LENGTH).unwrap(), None);
    assert_eq!(history.find_frontier(3 * SUBTREE_LENGTH).unwrap(), None);
    history
}

#[test]
fn the_roots_of_subtrees_prove_their_entries_or_show_a_conflict() {
    let (log, fork) = (SparseLog::new(8, 1), SparseLog::new(8, 2));
    let source = log.build_pruned(&MemoryDisk::new());
    for is_pruned in [false, true] {
        let history = build_subtree_history(&log, &log, is_pruned);
        fetch_roots(&history, &source).unwrap();
        assert_eq!(history.list_unproven(), []);

        let history = build_subtree_history(&fork, &log, is_pruned);
        let result = fetch_roots(&history, &source);
        assert!(matches!(result, Err(PageError::Storage(StorageError::Conflict(_)))), "{result:?}");
        assert_eq!(history.list_unproven(), [0..2 * SUBTREE_LENGTH; 1]);
    }
}

#[test]
fn a_proven_root_is_trusted_although_its_subtree_has_unproven_entries() {
    let log = SparseLog::new(4, 1);
    let (source, disk) = (log.build_pruned(&MemoryDisk::new()), MemoryDisk::new());
    let history = build_history(&disk, &Log::new(100), &[0..100; 1]);
    history.mark_unproven(50..100).unwrap();
    history.skip_to(&log.final_frontier).unwrap();
    assert_eq!(history.find_trusted_node(16, SUBTREE_LENGTH).unwrap(), None);
    fetch_roots(&history, &source).unwrap();
    let expected = source.find_trusted_node(16, SUBTREE_LENGTH).unwrap().unwrap();
    assert_eq!(history.find_trusted_node(16, SUBTREE_LENGTH).unwrap(), Some(expected));
    assert_eq!(history.find_frontier(SUBTREE_LENGTH).unwrap().unwrap().get_peaks(), [expected]);
    assert!(matches!(history.get_entry(Position(50)), Err(ReadError::Gap { .. })));
}

#[test]
fn a_plan_after_a_conflict_withholds_the_entries_that_do_not_lead_to_the_executed_log() {
    let (log, fork) = (Log::new(LOG_SIZE as u64), build_fork(60));
    for has_gap in [true, false] {
        let (disk, chain_disk) = (MemoryDisk::new(), MemoryDisk::new());
        let start = if has_gap { 200 } else { 100 };
        build_history(&disk, &fork, &[0..100; 1]);
        build_history(&chain_disk, &log, &[start..300; 1]);
        let path = list_paths(&chain_disk, ".entries").remove(0);
        let file = handoff_storage::Disk::create_file(&disk, &path).unwrap();
        chain_disk.edit_file(&path, |bytes| file.write_all_at(0, bytes).unwrap());
        assert_conflict(open_storage(&disk).history.skip_to(&log.frontiers[100]));

        let storage = open_storage(&disk);
        storage.assume_executed_log(300).unwrap();
        assert_served_ranges(&storage.history, &log, &[start as u64..300; 1]);
        storage.history.store_unproven(None).unwrap();
        storage.discard_log_for_plan(300, 300, &[]).unwrap();
        let history = restart_history(&disk);
        append_runs(&history, &log, &[300..310; 1]);
        history.release_prefixes(&list_logs(&log, &[50, 100])).unwrap();
        assert_served_ranges(&history, &log, &[0..50, start as u64..310]);
    }
}

#[test]
fn a_plan_from_the_executed_log_proves_only_the_range_that_ends_it() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), create_disk());
    build_history(&disk, &log, &[0..100; 1]).mark_unproven(50..100).unwrap();
    // The journal has 20 entries more than the history.
    build_history(&disk, &log, &[200..380; 1]).mark_unproven(300..400).unwrap();
    let storage = open_storage(&disk);
    storage.assume_executed_log(400).unwrap();
    assert_eq!(storage.history.list_unproven(), [50..100; 1]);
    assert_eq!(open_storage(&disk).history.list_unproven(), [50..100, 300..400]);
}
