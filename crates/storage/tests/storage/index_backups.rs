//! A history that loses one copy of an index together with entries that the index covers.

use handoff_storage::{Disk, History, MemoryDisk, Scrubber};
use handoff_types::Position;

use crate::fixtures::*;
use crate::history::{build_sealed_history, fill_gaps};

/// The ways in which a file is damaged.
const FAULTS: [fn(&MemoryDisk, &str); 5] = [
    |disk, path| disk.remove_file(path).unwrap(),
    |disk, path| disk.edit_file(path, |bytes| bytes[10] ^= 1),
    |disk, path| disk.edit_file(path, |bytes| bytes[1200..].fill(0)),
    |disk, path| disk.edit_file(path, |bytes| bytes.truncate(200)),
    |disk, path| disk.fail_pages(path, 0..1),
];

fn count_unserved_entries(history: &History) -> usize {
    (0..history.get_size())
        .filter(|position| history.get_entry(Position(*position)).is_err())
        .count()
}

#[test]
fn a_damaged_index_and_a_corrupt_entry_cost_one_group() {
    let (log, peer, original, path, end) = build_sealed_history();
    for (fault_index, damage_file) in FAULTS.iter().enumerate() {
        for is_running in [false, true] {
            let disk = original.deep_copy();
            let running = is_running.then(|| open_storage(&disk).history);
            disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
            let history = running.unwrap_or_else(|| {
                damage_file(&disk, &path.replace(".entries", ".index"));
                open_storage(&disk).history
            });
            // The second fault requires that the first repair has written the backup again.
            for _ in 0..2 {
                assert_eq!(count_unserved_entries(&history), 64, "fault {fault_index}");
                damage_file(&disk, &path.replace(".entries", ".index"));
            }
            log.assert_served(&history, [0, end as usize - 1].into_iter(), 2000);
            fill_gaps(&history, &peer).unwrap();
            disk.crash(0);
            log.assert_served(&open_storage(&disk).history, (0..2000).step_by(13), 2000);
        }
    }
}

#[test]
fn the_scrubber_repairs_each_copy_of_an_index_before_the_other_is_lost() {
    let (_, _, original, path, _) = build_sealed_history();
    let [index, backup] =
        [".index", ".backup"].map(|extension| path.replace(".entries", extension));
    for (fault_index, damage_file) in FAULTS.iter().enumerate() {
        for (damaged_paths, lost_path) in
            [(&[&index][..], &backup), (&[&backup], &index), (&[&index, &backup], &index)]
        {
            let disk = original.deep_copy();
            let history = open_storage(&disk).history;
            damaged_paths.iter().for_each(|path| damage_file(&disk, path));
            Scrubber::new(history).run_step().unwrap();
            disk.remove_file(lost_path).unwrap();
            disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
            let unserved_count = count_unserved_entries(&open_storage(&disk).history);
            assert_eq!(unserved_count, 64, "fault {fault_index} of {damaged_paths:?}");
        }
    }
}

#[test]
fn a_transient_read_error_of_the_only_copy_of_an_index_truncates_nothing() {
    let (_, _, original, path, _) = build_sealed_history();
    for is_running in [false, true] {
        let disk = original.deep_copy();
        let running = is_running.then(|| open_storage(&disk).history);
        disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
        disk.remove_file(&path.replace(".entries", ".index")).unwrap();
        disk.fail_pages(&path.replace(".entries", ".backup"), 0..1);
        let history = running.unwrap_or_else(|| open_storage(&disk).history);
        assert!(count_unserved_entries(&history) > 64);
        disk.clear_page_failures();
        let mut scrubber = Scrubber::new(history.clone());
        (0..60).for_each(|_| scrubber.run_step().unwrap());
        assert_eq!(count_unserved_entries(&history), 64);
    }
}

#[test]
fn entries_before_a_segment_without_its_entries_and_index_stay_provable() {
    let (log, peer, original, path, _) = build_sealed_history();
    for is_running in [false, true] {
        let disk = original.deep_copy();
        let running = is_running.then(|| open_storage(&disk).history);
        disk.remove_file(&path).unwrap();
        disk.remove_file(&path.replace(".entries", ".index")).unwrap();
        let history = running.unwrap_or_else(|| open_storage(&disk).history);
        log.assert_served(&history, 0..64, 2000);
        fill_gaps(&history, &peer).unwrap();
        log.assert_served(&history, (0..2000).step_by(13), 2000);
    }
}

#[test]
fn a_damaged_prefix_and_a_corrupt_entry_in_the_open_segment_cost_one_group() {
    for (fault_index, damage_file) in FAULTS.iter().enumerate() {
        let disk = MemoryDisk::new();
        Log::new(500).build_history(&disk).sync_with_index().unwrap();
        disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[1000] ^= 1);
        damage_file(&disk, "history/prefix");
        let history = open_storage(&disk).history;
        let actual = (history.get_size(), count_unserved_entries(&history));
        assert_eq!(actual, (500, 64), "fault {fault_index}");
    }
}

#[test]
fn pruned_and_discarded_segments_leave_no_backup() {
    let (_, _, disk, _, end) = build_sealed_history();
    let storage = open_storage(&disk);
    storage.history.sync_with_index().unwrap();
    storage.discard_log_from(end - 100).unwrap();
    storage.history.prune_below(Position(end - 200)).unwrap();
    disk.remove_file("history/prefix").unwrap();
    assert_eq!(open_storage(&disk).history.get_size(), end - 100);
    assert_eq!(list_paths(&disk, ".backup"), ["history/prefix.backup"]);
}

#[test]
fn backups_leave_free_space_for_the_log() {
    let (log, disk) = (Log::new(700), MemoryDisk::with_segment_bytes(50_000));
    disk.set_available_bytes(1 << 29);
    let history = log.build_history(&disk);
    assert_eq!(list_paths(&disk, ".backup").len(), 0);
    disk.set_available_bytes(1 << 31);
    Scrubber::new(history).run_step().unwrap();
    assert_eq!(list_paths(&disk, ".backup").len(), list_paths(&disk, ".index").len());
}

#[test]
fn a_failure_at_any_operation_of_a_restoration_costs_no_further_entry() {
    let (_, _, original, path, _) = build_sealed_history();
    original.edit_file(&path, |bytes| bytes[30_000] ^= 1);
    let repair_history = |disk: &MemoryDisk| Scrubber::new(try_open(disk)?.0.history).run_step();
    for (fault_index, damage_file) in FAULTS.iter().enumerate() {
        let damaged = original.deep_copy();
        damage_file(&damaged, &path.replace(".entries", ".index"));
        let repaired = damaged.deep_copy();
        repair_history(&repaired).unwrap();
        for seed in 0..3 * (repaired.get_operation_count() - damaged.get_operation_count()) {
            let disk = damaged.deep_copy();
            disk.fail_after(seed / 3);
            repair_history(&disk).ok();
            disk.crash(seed);
            let unserved_count = count_unserved_entries(&open_storage(&disk).history);
            assert_eq!(unserved_count, 64, "fault {fault_index}, seed {seed}");
        }
    }
}

#[test]
fn intermittent_read_errors_of_an_index_are_not_fatal_and_lose_no_entry() {
    let (log, _, original, path, _) = build_sealed_history();
    for period in 2..20 {
        let disk = original.deep_copy();
        let history = open_storage(&disk).history;
        disk.fail_periodic_reads(&path.replace(".entries", ".index"), period);
        let mut scrubber = Scrubber::new(history.clone());
        for _ in 0..60 {
            scrubber.run_step().unwrap();
            history.list_gaps().unwrap();
        }
        disk.clear_page_failures();
        (0..60).for_each(|_| scrubber.run_step().unwrap());
        log.assert_served(&history, (0..2000).step_by(31), 2000);
    }
}

#[test]
fn a_corrupt_entry_costs_one_group_of_a_sealed_segment_that_becomes_the_last() {
    let (log, peer, disk, path, end) = build_sealed_history();
    disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
    for later_path in list_paths(&disk, "").iter().filter(|other| other.starts_with("history/0")) {
        if *later_path >= format!("history/{end:020}") {
            disk.remove_file(later_path).unwrap();
        }
    }
    // The second start finds no index.
    drop(open_storage(&disk));
    disk.crash(0);
    let history = open_storage(&disk).history;
    assert_eq!((history.get_size(), count_unserved_entries(&history)), (end, 64));
    log.append_to(&history, end as usize..2000).unwrap();
    fill_gaps(&history, &peer).unwrap();
    log.assert_served(&open_storage(&disk).history, 0..2000, 2000);
}

#[test]
fn discarding_entries_keeps_those_after_a_corrupt_group() {
    let (log, peer, sealed_disk, sealed_path, end) = build_sealed_history();
    let open_disk = MemoryDisk::new();
    log.build_history(&open_disk).sync_with_index().unwrap();
    let open_path = list_paths(&open_disk, ".entries").remove(0);
    for (original, path) in [(sealed_disk, sealed_path), (open_disk, open_path)] {
        original.edit_file(&path, |bytes| bytes[30_000] ^= 1);
        for size in [end - 1, end / 64 * 64 - 64] {
            for seed in 0.. {
                let disk = original.deep_copy();
                let storage = open_storage(&disk);
                disk.fail_after(seed);
                let result = storage.discard_log_from(size);
                disk.crash(seed);
                open_storage(&disk).discard_log_from(size).unwrap();
                let history = open_storage(&disk).history;
                let actual = (history.get_size(), count_unserved_entries(&history));
                assert_eq!(actual, (size, 64), "{path}, seed {seed}");
                if result.is_ok() {
                    log.append_to(&history, size as usize..2000).unwrap();
                    fill_gaps(&history, &peer).unwrap();
                    log.assert_served(&history, (0..2000).step_by(7), 2000);
                    break;
                }
            }
        }
    }
}

#[test]
fn a_deferred_backup_is_logged() {
    let (log, disk) = (Log::new(700), MemoryDisk::with_segment_bytes(50_000));
    disk.set_available_bytes(1 << 29);
    let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
    // A thread's own subscriber can miss an event whose call site another test has reached first.
    tracing_subscriber::fmt().with_writer(file).init();
    log.build_history(&disk);
    let output = std::fs::read_to_string(path).unwrap();
    assert!(output.contains("deferring a copy of a history index"), "{output}");
}
