//! A history whose segments fill several directories, most of which a start knows only by catalogs.

use handoff_storage::{Disk, History, MemoryDisk, PageError, ReadError, Scrubber};
use handoff_types::{Position, Randomness};

use crate::fixtures::*;
use crate::history::fill_gaps;

const LOG_SIZE: usize = 600;
const SHARD_LENGTH: usize = 3;

fn create_disk(shard_length: usize) -> MemoryDisk {
    let disk = MemoryDisk::with_segment_bytes(10_000);
    disk.set_shard_length(shard_length);
    disk
}

fn build_sharded_history() -> (Log, History, MemoryDisk) {
    let (log, disk) = (Log::new(LOG_SIZE as u64), create_disk(SHARD_LENGTH));
    log.build_history(&disk);
    assert!(list_paths(&disk, ".shard").len() >= 4);
    assert_complete_catalogs(&disk);
    let peer = open_storage(&disk.deep_copy()).history;
    (log, peer, disk)
}

/// Every shard but the last has a catalog.
fn assert_complete_catalogs(disk: &MemoryDisk) {
    assert_eq!(list_paths(disk, "/catalog").len(), list_paths(disk, ".shard").len());
}

fn check_all_files(history: &History) {
    while history.has_unchecked_files() {
        history.check_cataloged_files().unwrap();
    }
}

/// Checks that the history holds exactly the entries that it lists, and returns their number.
fn assert_listed_entries(log: &Log, history: &History, label: &str) -> usize {
    let present = history.list_present();
    let mut count = 0;
    for positions in present.iter().map(|range| range.start as usize..range.end as usize) {
        let entries = history.read_entries(Position(positions.start as u64), positions.len());
        assert_eq!(entries.unwrap(), log.entries[positions.clone()], "{label}");
        count += positions.len();
    }
    assert_eq!(history.list_present(), present, "{label}");
    count
}

/// Cuts the power after each operation of `change`, and passes the disk and a label to `check`.
fn crash_at_every_operation(
    original: &MemoryDisk,
    change: impl Fn(&MemoryDisk) -> Result<(), PageError>,
    check: impl Fn(&MemoryDisk, &str),
) {
    let completed = original.deep_copy();
    change(&completed).unwrap();
    for seed in 0..3 * (completed.get_operation_count() - original.get_operation_count() + 1) {
        let disk = original.deep_copy();
        disk.fail_after(seed / 3);
        change(&disk).ok();
        if seed % 3 == 0 {
            // Only the process is killed, and the power fails after its next start.
            disk.clear_failure();
            open_storage(&disk);
        }
        disk.crash(seed);
        check(&disk, &format!("seed {seed}"));
    }
}

#[test]
fn a_start_reads_no_segment_of_a_cataloged_shard() {
    let (log, _, disk) = build_sharded_history();
    let last_shard = list_paths(&disk, ".shard").pop().unwrap();
    let paths = [".entries", ".index", ".backup"].map(|suffix| list_paths(&disk, suffix)).concat();
    for path in paths.iter().filter(|path| !path.starts_with(&last_shard)) {
        disk.fail_pages(path, 0..4);
    }
    let history = open_storage(&disk).history;
    disk.clear_page_failures();
    assert_eq!(assert_listed_entries(&log, &history, "start"), LOG_SIZE);
    assert_eq!(history.list_stored(), history.list_present());
    log.assert_served(&history, 0..LOG_SIZE, LOG_SIZE);
}

#[test]
fn a_lost_or_damaged_catalog_is_written_again() {
    let (log, _, original) = build_sharded_history();
    let faults: [fn(&MemoryDisk, &str); 4] = [
        |disk, path| disk.remove_file(path).unwrap(),
        |disk, path| disk.edit_file(path, |bytes| bytes[40] ^= 1),
        |disk, path| disk.edit_file(path, |bytes| bytes.truncate(30)),
        |disk, path| disk.fail_pages(path, 0..1),
    ];
    for path in list_paths(&original, "/catalog") {
        for damage_file in faults {
            let disk = original.deep_copy();
            damage_file(&disk, &path);
            assert_eq!(assert_listed_entries(&log, &open_storage(&disk).history, &path), LOG_SIZE);
            assert_complete_catalogs(&disk);
        }
    }
}

#[test]
fn files_that_are_lost_behind_a_catalog_become_gaps_without_a_read() {
    let (log, peer, original) = build_sharded_history();
    let paths = list_paths(&original, ".entries");
    for seed in 0..150 {
        let (disk, mut randomness) = (original.deep_copy(), Randomness::from_seed(seed));
        let path = &paths[randomness.sample_index(paths.len())];
        match randomness.sample_index(3) {
            0 => disk.remove_file(path).unwrap(),
            1 => disk.edit_file(path, |bytes| bytes.truncate(bytes.len() / 2)),
            _ => {}
        }
        for extension in [".index", ".backup"].into_iter().take(randomness.sample_index(3)) {
            disk.remove_file(&path.replace(".entries", extension)).ok();
        }
        let history = open_storage(&disk).history;
        check_all_files(&history);
        history.skip_to(&log.frontiers[LOG_SIZE]).unwrap();
        let count = assert_listed_entries(&log, &history, &format!("seed {seed}"));
        disk.crash(seed);
        let history = open_storage(&disk).history;
        assert_eq!(assert_listed_entries(&log, &history, &format!("seed {seed}")), count);
        fill_gaps(&history, &peer).unwrap();
        Scrubber::new(history).run_step().unwrap();
        assert_complete_catalogs(&disk);
        log.assert_served(&open_storage(&disk).history, (0..LOG_SIZE).step_by(7), LOG_SIZE);
    }
}

#[test]
fn a_lost_shard_is_a_gap_at_the_start() {
    let (log, peer, original) = build_sharded_history();
    for shard in list_paths(&original, ".shard") {
        let disk = original.deep_copy();
        for path in disk.list_paths().iter().filter(|path| path.starts_with(&shard)) {
            disk.remove_file(path).unwrap();
        }
        let history = open_storage(&disk).history;
        assert!(assert_listed_entries(&log, &history, &shard) < LOG_SIZE);
        history.skip_to(&log.frontiers[LOG_SIZE]).unwrap();
        fill_gaps(&history, &peer).unwrap();
        log.assert_served(&open_storage(&disk).history, (0..LOG_SIZE).step_by(7), LOG_SIZE);
    }
}

#[test]
fn a_catalog_of_other_segments_stops_the_node_once() {
    let (log, _, disk) = build_sharded_history();
    // The copy of another node ends its first segment at another position.
    let other_disk = MemoryDisk::with_segment_bytes(4000);
    log.build_history(&other_disk);
    for extension in ["entries", "index", "backup"] {
        let (path, mut content) = (format!("history/{:020}.{extension}", 0), Vec::new());
        other_disk.edit_file(&path, |bytes| content.clone_from(bytes));
        disk.edit_file(&path, |bytes| *bytes = content);
    }
    let error = open_storage(&disk).history.check_cataloged_files().unwrap_err();
    assert!(error.to_string().contains("differs from its catalog"), "{error}");
    let history = open_storage(&disk).history;
    check_all_files(&history);
    assert!(assert_listed_entries(&log, &history, "restart") < LOG_SIZE);
}

#[test]
fn a_power_loss_while_shards_fill_loses_no_synced_entry() {
    let (log, peer, _) = build_sharded_history();
    let synced_size = std::cell::Cell::new(0);
    let run_node = |disk: &MemoryDisk| {
        synced_size.set(0);
        let history = try_open(disk)?.0.history;
        for positions in [0..150, 400..500, 500..LOG_SIZE] {
            history.skip_to(&log.frontiers[positions.start])?;
            log.append_to(&history, positions.clone())?;
            history.sync()?;
            synced_size.set(positions.end);
        }
        fill_gaps(&history, &peer)?;
        Ok(Scrubber::new(history).run_step()?)
    };
    crash_at_every_operation(&create_disk(SHARD_LENGTH), run_node, |disk, label| {
        let history = open_storage(disk).history;
        assert_listed_entries(&log, &history, label);
        let present = history.list_present();
        let is_present = |index: usize| present.iter().any(|range| range.contains(&(index as u64)));
        assert!(
            (0..synced_size.get()).all(|index| (150..400).contains(&index) || is_present(index))
        );
        run_node(disk).unwrap();
        assert_eq!(assert_listed_entries(&log, &open_storage(disk).history, label), LOG_SIZE);
        assert_complete_catalogs(disk);
    });
}

#[test]
fn a_power_loss_while_a_directory_of_an_earlier_release_is_divided_loses_nothing() {
    let (log, original) = (Log::new(LOG_SIZE as u64), create_disk(usize::MAX >> 32));
    log.build_history(&original);
    let file_count = |disk: &MemoryDisk| {
        [".entries", ".index", ".backup"].map(|suffix| list_paths(disk, suffix).len())
    };
    assert!(list_paths(&original, ".shard").is_empty());
    original.set_shard_length(SHARD_LENGTH);
    let divide = |disk: &MemoryDisk| Ok(try_open(disk).map(drop)?);
    crash_at_every_operation(&original, divide, |disk, label| {
        assert_eq!(assert_listed_entries(&log, &open_storage(disk).history, label), LOG_SIZE);
        assert_eq!(file_count(disk), file_count(&original), "{label}");
        assert!(list_paths(disk, ".shard").len() >= 2, "{label}");
        assert_complete_catalogs(disk);
    });
}

#[test]
fn a_power_loss_during_pruning_leaves_no_catalog_of_removed_segments() {
    let (log, _, original) = build_sharded_history();
    let prune = |disk: &MemoryDisk| Ok(try_open(disk)?.0.history.prune_below(Position(400))?);
    crash_at_every_operation(&original, prune, |disk, label| {
        let history = open_storage(disk).history;
        assert_listed_entries(&log, &history, label);
        history.prune_below(Position(400)).unwrap();
        log.assert_served(&history, (400..LOG_SIZE).step_by(19), LOG_SIZE);
        assert!(matches!(history.get_entry(Position(399)), Err(ReadError::Pruned { .. })));
    });
    let shard_count = list_paths(&original, ".shard").len();
    prune(&original).unwrap();
    let (shards, paths) = (list_paths(&original, ".shard"), list_paths(&original, ".entries"));
    assert!(shards.len() < shard_count);
    assert!(shards.iter().all(|shard| paths.iter().any(|path| path.starts_with(shard))));
}

#[test]
fn discarded_entries_of_cataloged_shards_never_return() {
    let (log, _, original) = build_sharded_history();
    let discard = |disk: &MemoryDisk| Ok(try_open(disk)?.0.discard_log_from(170)?);
    crash_at_every_operation(&original, discard, |disk, label| {
        assert!(assert_listed_entries(&log, &open_storage(disk).history, label) >= 170);
        discard(disk).unwrap();
        disk.crash(0);
        let history = open_storage(disk).history;
        assert_eq!((history.get_size(), assert_listed_entries(&log, &history, label)), (170, 170));
        log.append_to(&history, 170..LOG_SIZE).unwrap();
        assert_eq!(assert_listed_entries(&log, &open_storage(disk).history, label), LOG_SIZE);
    });
}
