//! A history on a disk whose reads fail, for a while or until the pages are written again.

use handoff_storage::{Disk, History, MemoryDisk, ReadError, Scrubber};
use handoff_types::Position;

use crate::fixtures::*;
use crate::history::{build_sealed_history, fill_gaps};

const PAGE_BYTES: usize = 4096;

fn count_pages(disk: &MemoryDisk, path: &str) -> usize {
    (disk.open_file(path).unwrap().get_length().unwrap() as usize).div_ceil(PAGE_BYTES)
}

fn fail_history_reads(disk: &MemoryDisk) {
    for path in disk.list_paths().iter().filter(|path| path.starts_with("history/")) {
        disk.fail_pages(path, 0..count_pages(disk, path));
    }
}

fn scrub_for_one_minute(history: &History) {
    let mut scrubber = Scrubber::new(history.clone());
    (0..60).for_each(|_| scrubber.run_step().unwrap());
}

/// Ends the read errors, and checks that both a restart and the scrubber restore all of `log`.
fn assert_restored(log: &Log, history: &History, disk: &MemoryDisk) {
    disk.clear_page_failures();
    let restarted = open_storage(&disk.deep_copy()).history;
    scrub_for_one_minute(history);
    for history in [&restarted, history, &open_storage(&disk.deep_copy()).history] {
        assert_eq!(history.list_gaps().unwrap(), []);
        log.assert_served(history, (0..log.entries.len()).step_by(31), log.entries.len());
    }
}

#[test]
fn transient_read_errors_of_a_running_node_lose_no_entry() {
    let (log, _, disk, ..) = build_sealed_history();
    let history = open_storage(&disk).history;
    fail_history_reads(&disk);
    assert!(matches!(history.get_entry(Position(0)), Err(ReadError::Gap { .. })));
    scrub_for_one_minute(&history);
    assert_restored(&log, &history, &disk);
}

#[test]
fn transient_read_errors_at_a_start_lose_no_entry() {
    let (original, log) = (build_sealed_history().2, Log::new(2600));
    for snapshot_size in (100..=2000).step_by(190) {
        let disk = original.deep_copy();
        fail_history_reads(&disk);
        let history = open_storage(&disk).history;
        history.skip_to(&log.frontiers[snapshot_size]).unwrap();
        log.append_to(&history, snapshot_size..2600).unwrap();
        assert_restored(&log, &history, &disk);
    }
}

#[test]
fn a_transient_read_error_of_an_index_keeps_the_entries_after_a_corrupt_group() {
    for is_running in [true, false] {
        let (log, _, disk, path, end) = build_sealed_history();
        let running = is_running.then(|| open_storage(&disk).history);
        disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
        for extension in [".index", ".backup"] {
            disk.fail_pages(&path.replace(".entries", extension), 0..1);
        }
        let history = running.unwrap_or_else(|| open_storage(&disk).history);
        history.get_entry(Position(end - 1)).unwrap_err();
        disk.clear_page_failures();
        scrub_for_one_minute(&history);
        log.assert_served(&history, [end as usize - 1].into_iter(), 2000);
    }
}

#[test]
fn an_unreadable_page_of_the_open_segment_hides_no_earlier_entry_and_deletes_no_later_one() {
    for snapshot_size in [200, 500] {
        let (log, disk) = (Log::new(600), MemoryDisk::new());
        Log::new(500).build_history(&disk);
        let path = list_paths(&disk, ".entries").remove(0);
        let page_index = count_pages(&disk, &path) - 4;
        disk.fail_pages(&path, page_index..page_index + 1);
        let history = open_storage(&disk).history;
        history.skip_to(&log.frontiers[snapshot_size]).unwrap();
        log.append_to(&history, snapshot_size..600).unwrap();
        assert_eq!(history.read_entries(Position(0), 300).unwrap(), log.entries[..300]);
        assert_eq!(history.list_gaps().unwrap().is_empty(), snapshot_size == 200);
        assert_restored(&log, &history, &disk);
    }
}

#[test]
fn discarding_entries_fails_while_they_are_unreadable() {
    for page_index in [0, 3] {
        let disk = MemoryDisk::new();
        Log::new(500).build_history(&disk);
        disk.fail_pages(&list_paths(&disk, ".entries")[0], page_index..page_index + 1);
        assert!(open_storage(&disk).discard_log_from(400).unwrap_err().is_damage());
    }
}

#[test]
fn backfill_repairs_unreadable_pages_anywhere_in_a_sealed_segment() {
    let (log, peer, original, path, _) = build_sealed_history();
    let page_count = count_pages(&original, &path);
    for pages in [0..1, page_count - 1..page_count, 2..20, 0..page_count] {
        for unreadable_extensions in [&[][..], &[".index"], &[".index", ".backup"]] {
            let disk = original.deep_copy();
            disk.fail_pages(&path, pages.clone());
            for extension in unreadable_extensions {
                disk.fail_pages(&path.replace(".entries", extension), 0..1);
            }
            let history = open_storage(&disk).history;
            Scrubber::new(history.clone()).run_step().unwrap();
            fill_gaps(&history, &peer).unwrap();
            disk.crash(0);
            log.assert_served(&open_storage(&disk).history, (0..2000).step_by(13), 2000);
        }
    }
}

#[test]
fn a_lost_index_and_a_corrupt_group_in_one_segment_cost_one_group() {
    let (_, _, disk, path, end) = build_sealed_history();
    disk.remove_file(&path.replace(".entries", ".index")).unwrap();
    disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
    let result = open_storage(&disk).history.get_entry(Position(end - 1));
    result.expect("an intact entry after the corrupt group is not served");
}

#[test]
fn a_retry_continues_while_it_restores_groups() {
    let (log, disk) = (Log::new(25_000), MemoryDisk::with_segment_bytes(64 << 20));
    let history = open_storage(&disk).history;
    log.append_to(&history, 0..25_000).unwrap();
    fail_history_reads(&disk);
    history.get_entry(Position(0)).unwrap_err();
    disk.clear_page_failures();
    let mut scrubber = Scrubber::new(history.clone());
    (0..62).for_each(|_| scrubber.run_step().unwrap());
    assert_eq!(history.list_gaps().unwrap().len(), 0);
}
