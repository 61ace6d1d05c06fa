//! Whole segments that several threads may store in a gap.

use std::ops::Range;

use handoff_storage::{History, MemoryDisk, PageError, StorageError, VerifiedPage};
use handoff_types::{Position, decode, encode};

use crate::fixtures::*;
use crate::history::fill_gaps;

const LOG_SIZE: usize = 900;

/// Returns a history that lacks the positions from 100 to 800.
fn build_history_with_gap(log: &Log, disk: &MemoryDisk) -> History {
    disk.set_shard_length(2);
    let history = open_storage(disk).history;
    log.append_to(&history, 0..100).unwrap();
    history.skip_to(&log.frontiers[800]).unwrap();
    log.append_to(&history, 800..LOG_SIZE).unwrap();
    history.sync().unwrap();
    history
}

fn fetch_pages(log: &Log, peer: &History, positions: Range<u64>) -> Vec<VerifiedPage> {
    let (size, root) = (LOG_SIZE as u64, log.frontiers[LOG_SIZE].compute_root());
    let fetch_page = |start: u64| {
        let page = peer.read_range(start..positions.end.min(start + 50), size, usize::MAX);
        VerifiedPage::new(&CHAIN_ID, &page.unwrap().unwrap(), size, root).unwrap()
    };
    positions.clone().step_by(50).map(fetch_page).collect()
}

#[test]
fn imported_segments_serve_every_query_in_any_order_of_arrival() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), MemoryDisk::new());
    let (peer, history) =
        (log.build_history(&MemoryDisk::new()), build_history_with_gap(&log, &disk));
    std::thread::scope(|scope| {
        for positions in [513..800, 100..256, 256..257, 257..513] {
            let (history, pages) = (&history, fetch_pages(&log, &peer, positions));
            scope.spawn(move || assert!(history.import_pages(&pages).unwrap()));
        }
    });
    log.assert_served(&history, 0..LOG_SIZE, LOG_SIZE);
    history.sync().unwrap();
    disk.crash(0);
    log.assert_served(&open_storage(&disk).history, 0..LOG_SIZE, LOG_SIZE);
    assert_eq!(list_paths(&disk, ".backup").len(), list_paths(&disk, ".index").len());
}

#[test]
fn an_import_changes_nothing_unless_its_pages_are_consecutive_and_in_a_gap() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), MemoryDisk::new());
    let (peer, history) =
        (log.build_history(&MemoryDisk::new()), build_history_with_gap(&log, &disk));
    let mut scattered = fetch_pages(&log, &peer, 200..400);
    scattered.remove(1);
    let overlapping = [99..200, 700..801, 0..900].map(|range| fetch_pages(&log, &peer, range));
    let operation_count = disk.get_operation_count();
    for pages in overlapping.iter().chain([&scattered, &Vec::new()]) {
        assert!(!history.import_pages(pages).unwrap());
    }
    assert_eq!(disk.get_operation_count(), operation_count);
    history.prune_below(Position(300)).unwrap();
    assert!(!history.import_pages(&fetch_pages(&log, &peer, 299..400)).unwrap());
}

#[test]
fn an_import_keeps_a_file_that_is_only_unreadable() {
    let (log, disk) = (Log::new(LOG_SIZE as u64), MemoryDisk::new());
    let peer = log.build_history(&MemoryDisk::new());
    drop(build_history_with_gap(&log, &disk));
    for extension in ["entries", "index", "backup"] {
        disk.fail_pages(&format!("history/{:020}.{extension}", 0), 0..1);
    }
    let history = open_storage(&disk).history;
    assert!(!history.import_pages(&fetch_pages(&log, &peer, 0..50)).unwrap());
}

#[test]
fn a_page_with_any_changed_byte_is_not_verified() {
    let log = Log::new(LOG_SIZE as u64);
    let (size, root) = (LOG_SIZE as u64, log.frontiers[LOG_SIZE].compute_root());
    let page = log.build_history(&MemoryDisk::new()).read_range(77..81, size, usize::MAX);
    let original = encode(&page.unwrap().unwrap());
    for offset in 0..original.len() {
        let mut bytes = original.clone();
        bytes[offset] ^= 1 << (offset % 8);
        if let Ok(changed) = decode(&bytes) {
            let result = VerifiedPage::new(&CHAIN_ID, &changed, size, root);
            assert!(matches!(result, Err(PageError::Invalid { .. })), "offset {offset}");
        }
    }
}

#[test]
fn an_import_after_entries_of_another_log_is_a_conflict() {
    let log = Log::new(LOG_SIZE as u64);
    let mut entries = log.entries[..100].to_vec();
    entries[7].timestamp_ms += 1;
    let history = Log::from_entries(entries).build_history(&MemoryDisk::new());
    history.skip_to(&log.frontiers[800]).unwrap();
    let pages = fetch_pages(&log, &log.build_history(&MemoryDisk::new()), 100..200);
    assert!(matches!(history.import_pages(&pages), Err(StorageError::Conflict(_))));
}

#[test]
fn a_power_loss_keeps_synced_imports_and_leaves_only_right_entries() {
    let (log, original) = (Log::new(LOG_SIZE as u64), MemoryDisk::new());
    let peer = log.build_history(&MemoryDisk::new());
    drop(build_history_with_gap(&log, &original));
    let parts = [100..300, 300..400, 600..800, 400..600];
    for seed in 0.. {
        let disk = original.deep_copy();
        let history = open_storage(&disk).history;
        disk.fail_after(seed / 4);
        let is_stored = |pair: &&[Range<u64>]| {
            let import_part = |part: &Range<u64>| {
                history.import_pages(&fetch_pages(&log, &peer, part.clone())).unwrap_or(false)
            };
            pair.iter().all(import_part) && history.sync().is_ok()
        };
        let stored: Vec<_> = parts.chunks(2).take_while(is_stored).flatten().cloned().collect();
        disk.crash(seed);
        let history = open_storage(&disk).history;
        for part in stored.iter().chain(&[0..100, 800..900]).cloned().chain(history.list_present())
        {
            let expected = &log.entries[part.start as usize..part.end as usize];
            let actual = history.read_entries(Position(part.start), expected.len()).unwrap();
            assert_eq!(actual, expected, "seed {seed}");
        }
        assert!(list_paths(&disk, ".tmp").is_empty());
        fill_gaps(&history, &peer).unwrap();
        log.assert_served(&open_storage(&disk).history, (0..LOG_SIZE).step_by(61), LOG_SIZE);
        if stored.len() == parts.len() {
            break;
        }
    }
}

#[test]
fn a_long_page_becomes_one_segment() {
    let (log, disk) = (Log::new(40_000), MemoryDisk::new());
    let page = log.build_history(&MemoryDisk::new()).read_range(5..39_000, 40_000, usize::MAX);
    let history = open_storage(&disk).history;
    history.skip_to(&log.frontiers[40_000]).unwrap();
    let root = log.frontiers[40_000].compute_root();
    history.insert_page(&CHAIN_ID, &page.unwrap().unwrap(), 40_000, root).unwrap();
    assert_eq!(list_paths(&disk, ".entries").len(), 2);
    log.assert_served(&history, (5..39_000).step_by(499), 39_000);
}
