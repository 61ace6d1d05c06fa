use handoff_storage::{Disk, History, MemoryDisk, PageError, ReadError, Scrubber, StorageError};
use handoff_types::*;

use crate::fixtures::*;

const SEGMENT_BYTES: u64 = 50_000;

fn create_disk() -> MemoryDisk {
    MemoryDisk::with_segment_bytes(SEGMENT_BYTES)
}

fn list_gap_ranges(history: &History) -> Vec<(u64, u64)> {
    history
        .list_gaps()
        .unwrap()
        .iter()
        .map(|gap| (gap.positions.start, gap.positions.end))
        .collect()
}

pub fn fill_gaps(history: &History, peer: &History) -> Result<(), PageError> {
    while let Some(gap) = history.list_gaps()?.pop() {
        let page = peer.read_page(Position(gap.positions.start), gap.trusted_size, 20_000)?;
        history.insert_page(&CHAIN_ID, &page.unwrap(), gap.trusted_size, gap.trusted_root)?;
    }
    Ok(())
}

#[test]
fn every_entry_is_served_and_provable_against_every_later_size() {
    let (log, disk) = (Log::new(1100), create_disk());
    let history = open_storage(&disk).history;
    for start in (0..1100).step_by(7) {
        // Each append repeats entries of the one before.
        log.append_to(&history, start..(start + 20).min(1100)).unwrap();
    }
    assert!(list_paths(&disk, ".index").len() > 3);
    for history in [history, open_storage(&disk).history] {
        log.assert_served(&history, 0..1100, 1100);
        (1..1100)
            .for_each(|size| log.assert_served(&history, [size / 3, size - 1].into_iter(), size));
        assert_eq!(history.read_entries(Position(90), usize::MAX).unwrap(), log.entries[90..]);
        assert!(history.read_entries(Position(u64::MAX), 5).unwrap().is_empty());
        assert!(matches!(history.get_entry(Position(1100)), Err(ReadError::PastEnd { .. })));
        assert!(matches!(
            history.prove_inclusion(Position(5), 1101),
            Err(ReadError::PastEnd { .. })
        ));
    }
}

#[test]
fn an_id_with_the_same_index_key_is_not_found() {
    let log = Log::new(500);
    let history = log.build_history(&create_disk());
    for mut id in [log.ids[3], log.ids[499]] {
        id.0[31] ^= 1;
        assert_eq!(history.find_transaction(&CHAIN_ID, &id, MAX_EXPIRY_MS).unwrap(), None);
    }
}

#[test]
fn an_append_past_the_end_is_refused() {
    let result = Log::new(9).append_to(&open_storage(&create_disk()).history, 5..9);
    assert!(matches!(result, Err(StorageError::Discontiguous { expected: 0, actual: 5 })));
}

#[test]
fn entries_after_a_skip_are_provable_at_once_and_older_ones_after_backfill() {
    let log = Log::new(1500);
    let peer = log.build_history(&create_disk());
    for seed in 0..60 {
        let (disk, mut randomness) = (create_disk(), Randomness::from_seed(seed));
        let mut history = open_storage(&disk).history;
        let mut size = 0;
        for _ in 0..6 {
            let start = size + randomness.sample_index(150);
            size = start + randomness.sample_index(3) * randomness.sample_index(50);
            history.skip_to(&log.frontiers[start]).unwrap();
            log.append_to(&history, start..size).unwrap();
            log.assert_served(&history, start..size, size);
            if randomness.sample_index(3) == 0 {
                history = open_storage(&disk).history;
            }
        }
        assert_eq!(history.get_size(), size as u64, "seed {seed}");
        fill_gaps(&history, &peer).unwrap();
        log.append_to(&history, size..1500).unwrap();
        log.assert_served(&open_storage(&disk).history, (0..1500).step_by(11), 1500);
    }
}

#[test]
fn a_gap_is_named_unless_timestamps_rule_it_out() {
    let (log, history) = (Log::new(1000), open_storage(&create_disk()).history);
    log.append_to(&history, 0..300).unwrap();
    history.skip_to(&log.frontiers[600]).unwrap();
    log.append_to(&history, 600..1000).unwrap();
    assert_eq!(list_gap_ranges(&history), [(300, 600)]);
    assert_eq!(history.read_entries(Position(290), 99).unwrap().len(), 10);
    assert!(matches!(history.get_entry(Position(300)), Err(ReadError::Gap { .. })));
    assert!(matches!(history.prove_inclusion(Position(5), 1000), Err(ReadError::Gap { .. })));
    let find_altered = |index: usize| {
        let mut id = log.ids[index];
        id.0[8] ^= 1;
        history.find_transaction(&CHAIN_ID, &id, MAX_EXPIRY_MS)
    };
    assert!((300..600).all(|index| matches!(find_altered(index), Err(ReadError::Gap { .. }))));
    assert!([10, 900].into_iter().all(|index| find_altered(index).unwrap().is_none()));
    let page = history.read_page(Position(0), 1000, 1000).unwrap().unwrap();
    assert_eq!(page.entries[0].position, Position(600));
}

#[test]
fn a_page_with_any_changed_byte_is_refused() {
    let log = Log::new(300);
    let peer = log.build_history(&create_disk());
    let history = open_storage(&create_disk()).history;
    history.skip_to(&log.frontiers[300]).unwrap();
    let root = log.frontiers[300].compute_root();
    let page = peer.read_page(Position(77), 300, 800).unwrap().unwrap();
    for offset in 0..encode(&page).len() {
        let mut bytes = encode(&page);
        bytes[offset] ^= 1 << (offset % 8);
        if let Ok(changed) = decode(&bytes) {
            let result = history.insert_page(&CHAIN_ID, &changed, 300, root);
            assert!(matches!(result, Err(PageError::Invalid { .. })), "offset {offset}");
        }
    }
    history.insert_page(&CHAIN_ID, &page, 300, root).unwrap();
    assert_eq!(list_gap_ranges(&history), [(0, 77), (77 + page.entries.len() as u64, 300)]);
    for (from, size) in [(300, 300), (0, 301), (u64::MAX, u64::MAX), (0, 0)] {
        assert_eq!(peer.read_page(Position(from), size, 800).unwrap(), None);
    }
}

#[test]
fn pruned_entries_are_reported_as_pruned_and_not_backfilled() {
    let (log, disk) = (Log::new(1000), create_disk());
    let history = log.build_history(&disk);
    let file_count = disk.list_paths().len();
    history.prune_below(Position(700)).unwrap();
    assert!(disk.list_paths().len() < file_count);
    disk.crash(0);
    let history = open_storage(&disk).history;
    log.append_to(&history, 0..1000).unwrap();
    log.assert_served(&history, 700..1000, 1000);
    assert!(list_gap_ranges(&history).is_empty());
    let lookup = history.find_transaction(&CHAIN_ID, &log.ids[5], MAX_EXPIRY_MS).map(drop);
    for result in [lookup, history.prove_inclusion(Position(699), 1000).map(drop)] {
        assert!(matches!(result, Err(ReadError::Pruned { first_retained: Position(700) })));
    }
}

#[test]
fn synced_entries_survive_a_crash_at_every_operation() {
    let log = Log::new(900);
    let peer = log.build_history(&create_disk());
    let run_node = |disk: &MemoryDisk, synced_size: &mut usize| {
        let history = try_open(disk)?.0.history;
        history.skip_to(&log.frontiers[*synced_size])?;
        while *synced_size < 900 {
            let start = if *synced_size == 200 { 500 } else { *synced_size };
            history.skip_to(&log.frontiers[start])?;
            log.append_to(&history, start..start + 30)?;
            log.append_to(&history, start + 30..start + 100)?;
            history.sync()?;
            *synced_size = start + 100;
        }
        fill_gaps(&history, &peer)?;
        // Backfill ends with the backup of an index, whose failure is not an error.
        Ok::<_, PageError>(history.sync()?)
    };
    let disk = create_disk();
    run_node(&disk, &mut 0).unwrap();
    for seed in 0..disk.get_operation_count() * 5 {
        let (disk, mut synced_size) = (create_disk(), 0);
        disk.fail_after(seed / 5);
        run_node(&disk, &mut synced_size).unwrap_err();
        disk.crash(seed);
        let history = open_storage(&disk).history;
        for index in (0..synced_size).filter(|index| !(200..500).contains(index)).step_by(9) {
            assert_eq!(history.get_entry(Position(index as u64)).unwrap(), log.entries[index]);
        }
        run_node(&disk, &mut synced_size).unwrap();
        log.assert_served(&open_storage(&disk).history, (0..900).step_by(29), 900);
    }
}

#[test]
fn appending_continues_after_a_sealed_last_segment_with_a_corrupt_last_entry() {
    let (log, disk) = (Log::new(700), create_disk());
    log.build_history(&disk);
    let mut paths = list_paths(&disk, ".entries");
    disk.remove_file(&paths.pop().unwrap()).unwrap();
    let size = open_storage(&disk.deep_copy()).history.get_size() as usize;
    disk.edit_file(&paths.pop().unwrap(), |bytes| *bytes.last_mut().unwrap() ^= 1);
    let history = open_storage(&disk).history;
    history.skip_to(&log.frontiers[size]).unwrap();
    log.append_to(&history, size..700).unwrap();
    log.assert_served(&history, size..700, 700);
    assert_eq!(list_gap_ranges(&history), [(size as u64 - 1, size as u64)]);
}

#[test]
fn appending_continues_after_corruption_leaves_the_size_below_the_floor() {
    for snapshot_size in [0, 23] {
        let (log, disk) = (Log::new(60), create_disk());
        log.build_history(&disk).prune_below(Position(29)).unwrap();
        disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[0] ^= 1);
        let history = open_storage(&disk).history;
        assert_eq!((history.get_size(), history.get_first_retained()), (0, Position(29)));
        history.skip_to(&log.frontiers[snapshot_size]).unwrap();
        log.append_to(&history, snapshot_size..26).unwrap();
        log.append_to(&history, 26..60).unwrap();
        for history in [history, open_storage(&disk).history] {
            log.assert_served(&history, 29..60, 60);
            assert!(list_gap_ranges(&history).is_empty());
            assert!(matches!(history.get_entry(Position(28)), Err(ReadError::Pruned { .. })));
        }
    }
}

#[test]
fn corruption_becomes_a_gap_that_backfill_repairs() {
    // Without the backups, the history has to rebuild each damaged index.
    assert_backfill_repairs_corruption(false);
}

#[test]
fn corruption_beside_index_backups_becomes_a_gap_that_backfill_repairs() {
    assert_backfill_repairs_corruption(true);
}

fn assert_backfill_repairs_corruption(has_backups: bool) {
    let (log, original) = (Log::new(700), create_disk());
    let peer = log.build_history(&original);
    if !has_backups {
        for path in list_paths(&original, ".backup") {
            original.remove_file(&path).unwrap();
        }
    }
    let paths =
        [".entries", ".index", ".backup"].map(|suffix| list_paths(&original, suffix)).concat();
    let mut gap_count = 0;
    for seed in 0..200 {
        let (disk, mut randomness) = (original.deep_copy(), Randomness::from_seed(seed));
        let running = (seed % 2 == 0).then(|| open_storage(&disk).history);
        for _ in 0..=randomness.sample_index(2) {
            let path = &paths[randomness.sample_index(paths.len())];
            if !disk.list_paths().contains(path) {
                continue;
            }
            match randomness.sample_index(5) {
                0 => disk.remove_file(path).unwrap(),
                1 => disk.edit_file(path, |bytes| {
                    bytes.truncate(1 + randomness.sample_index(bytes.len()))
                }),
                _ => disk.edit_file(path, |bytes| {
                    let span = [bytes.len(), bytes.len().min(100)][randomness.sample_index(2)];
                    bytes[randomness.sample_index(span)] ^= 0x10;
                }),
            }
        }
        let history = running.unwrap_or_else(|| open_storage(&disk).history);
        history.skip_to(&log.frontiers[700]).unwrap();
        for index in (0..700).step_by(13).chain(690..700) {
            match history.get_entry(Position(index as u64)) {
                Ok(entry) => assert_eq!(entry, log.entries[index], "seed {seed}"),
                Err(error) => {
                    assert!(matches!(error, ReadError::Gap { .. }), "seed {seed}: {error}")
                }
            }
        }
        gap_count += list_gap_ranges(&history).len();
        // Only a query that reads the damaged bytes finds them.
        for (index, id) in log.ids.iter().enumerate() {
            while history.find_transaction(&CHAIN_ID, id, MAX_EXPIRY_MS).is_err()
                || history.prove_inclusion(Position(index as u64), 700).is_err()
            {
                assert!(!list_gap_ranges(&history).is_empty(), "seed {seed}");
                fill_gaps(&history, &peer).unwrap();
            }
        }
        log.assert_served(&history, (0..700).step_by(7), 700);
    }
    assert!(gap_count > 50);
}

/// Returns a log, a complete peer, a disk with a copy, and the path and end of its second segment.
pub fn build_sealed_history() -> (Log, History, MemoryDisk, String, u64) {
    let (log, disk) = (Log::new(2000), MemoryDisk::with_segment_bytes(4 * SEGMENT_BYTES));
    log.build_history(&disk);
    let paths = list_paths(&disk, ".entries");
    let end = paths[2]["history/".len()..][..20].parse().unwrap();
    let peer = open_storage(&disk.deep_copy()).history;
    (log, peer, disk, paths[1].clone(), end)
}

#[test]
fn a_truncated_sealed_file_becomes_one_gap_at_start_at_a_read_and_without_a_read() {
    for detection in ["start", "read", "scrubber"] {
        let (log, peer, disk, path, end) = build_sealed_history();
        let mut history = open_storage(&disk).history;
        let mut scrubber = Scrubber::new(history.clone());
        scrubber.run_step().unwrap();
        disk.edit_file(&path, |bytes| bytes.truncate(bytes.len() / 4));
        match detection {
            "start" => history = open_storage(&disk).history,
            "read" => {
                assert!(matches!(history.get_entry(Position(end - 1)), Err(ReadError::Gap { .. })))
            }
            _ => scrubber.run_step().unwrap(),
        }
        let [(gap_start, gap_end)] = list_gap_ranges(&history)[..] else { panic!("{detection}") };
        assert!(gap_end == end && gap_end - gap_start > 300, "{detection}");
        fill_gaps(&history, &peer).unwrap();
        log.assert_served(&open_storage(&disk).history, 0..2000, 2000);
    }
}

#[test]
fn overwritten_entries_become_one_gap_at_the_first_read_and_without_a_read() {
    for is_read in [true, false] {
        let (log, peer, disk, path, end) = build_sealed_history();
        disk.edit_file(&path, |bytes| bytes[10_000..].fill(0));
        let history = open_storage(&disk).history;
        match is_read {
            true => assert!(history.get_entry(Position(end - 1)).is_err()),
            false => Scrubber::new(history.clone()).run_step().unwrap(),
        }
        let [(gap_start, gap_end)] = list_gap_ranges(&history)[..] else { panic!("{is_read}") };
        assert!(gap_end == end && gap_end - gap_start > 300);
        fill_gaps(&history, &peer).unwrap();
        disk.crash(0);
        log.assert_served(&open_storage(&disk).history, 0..2000, 2000);
    }
}

#[test]
fn synced_entries_survive_a_failed_sync_a_restart_and_a_later_power_loss() {
    let (log, disk) = (Log::new(400), create_disk());
    let history = open_storage(&disk).history;
    log.append_to(&history, 0..50).unwrap();
    disk.fail_once_after(0);
    history.sync().unwrap_err();
    log.build_history(&disk);
    disk.crash(0);
    log.assert_served(&open_storage(&disk).history, 0..400, 400);
}

#[test]
fn known_damage_is_still_a_gap_after_a_power_loss() {
    let (_, peer, disk, path, _) = build_sealed_history();
    disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
    let history = open_storage(&disk).history;
    Scrubber::new(history.clone()).run_step().unwrap();
    let present = history.list_present();
    assert_eq!(present.len(), 2);
    disk.crash(0);
    let history = open_storage(&disk).history;
    assert_eq!(history.list_present(), present);
    fill_gaps(&history, &peer).unwrap();
    assert!(list_gap_ranges(&open_storage(&disk).history).is_empty());
}

#[test]
fn a_lost_index_is_written_again_so_that_later_damage_costs_one_group() {
    for is_running in [false, true] {
        let (_, _, disk, path, end) = build_sealed_history();
        let running = is_running.then(|| open_storage(&disk).history);
        for extension in [".index", ".backup"] {
            disk.remove_file(&path.replace(".entries", extension)).unwrap();
        }
        let history = running.unwrap_or_else(|| open_storage(&disk).history);
        history.get_entry(Position(end - 1)).unwrap();
        disk.edit_file(&path, |bytes| bytes[30_000] ^= 1);
        let history = open_storage(&disk).history;
        Scrubber::new(history.clone()).run_step().unwrap();
        let [(gap_start, gap_end)] = list_gap_ranges(&history)[..] else { panic!("{is_running}") };
        assert_eq!(gap_end - gap_start, 64);
    }
}

#[test]
fn a_failed_index_write_is_repeated() {
    let (log, original) = (Log::new(700), create_disk());
    log.build_history(&original);
    let mut tolerated_count = 0;
    for failing_operation in 0..original.get_operation_count() {
        let disk = create_disk();
        disk.fail_once_after(failing_operation);
        if try_open(&disk).and_then(|(storage, _)| log.append_to(&storage.history, 0..700)).is_ok()
        {
            tolerated_count += 1;
            assert_eq!(list_paths(&disk, ".index").len() + 1, list_paths(&disk, ".entries").len());
        }
    }
    assert!(tolerated_count > 5);
}

#[test]
fn the_scrubber_finds_damage_in_the_open_segment() {
    let (log, disk) = (Log::new(500), MemoryDisk::new());
    let history = log.build_history(&disk);
    disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[1000] ^= 1);
    Scrubber::new(history.clone()).run_step().unwrap();
    assert_eq!(list_gap_ranges(&history), [(0, 64)]);
}

#[test]
fn damage_in_the_open_segment_before_a_snapshot_costs_one_group_at_a_start() {
    let (log, disk) = (Log::new(500), MemoryDisk::new());
    let history = Log::new(400).build_history(&disk);
    history.sync_with_index().unwrap();
    log.append_to(&history, 400..450).unwrap();
    disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[1000] ^= 1);
    let history = open_storage(&disk).history;
    assert_eq!(history.get_size(), 450);
    log.append_to(&history, 400..500).unwrap();
    Scrubber::new(history.clone()).run_step().unwrap();
    assert_eq!(list_gap_ranges(&history), [(0, 64)]);
    fill_gaps(&history, &log.build_history(&MemoryDisk::new())).unwrap();
    log.assert_served(&history, 0..500, 500);
}

#[test]
fn an_unreadable_sector_is_repaired_like_corruption_and_deletes_no_entries_file() {
    let (log, peer, original, sealed_path, _) = build_sealed_history();
    let open_path = list_paths(&original, ".entries").pop().unwrap();
    let index_path = sealed_path.replace(".entries", ".index");
    for (path, offset) in [(&sealed_path, 30_000), (&index_path, 0), (&open_path, 1000)] {
        let disk = original.deep_copy();
        disk.fail_reads_at(path, offset);
        let history = open_storage(&disk).history;
        history.skip_to(&log.frontiers[2000]).unwrap();
        Scrubber::new(history.clone()).run_step().unwrap();
        assert_eq!(list_gap_ranges(&history).is_empty(), *path == index_path);
        let get_length = |disk: &MemoryDisk| disk.open_file(path).unwrap().get_length().unwrap();
        assert_eq!(get_length(&disk), get_length(&original));
        fill_gaps(&history, &peer).unwrap();
        log.assert_served(&history, (0..2000).step_by(31), 2000);
    }
}

#[test]
fn the_scrubber_reaches_the_newest_entries_although_restarts_interrupt_each_cycle() {
    let (log, disk) = (Log::new(210_000), MemoryDisk::with_segment_bytes(4 << 20));
    log.build_history(&disk).sync_with_index().unwrap();
    let paths = list_paths(&disk, ".entries");
    let corrupt_file = |path| disk.edit_file(path, |bytes| *bytes.last_mut().unwrap() ^= 1);
    let restart_and_count_gaps = || {
        disk.crash(0);
        let history = open_storage(&disk).history;
        let mut scrubber = Scrubber::new(history.clone());
        (0..10).for_each(|_| scrubber.run_step().unwrap());
        history.list_gaps().unwrap().len()
    };
    corrupt_file(&paths[paths.len() - 1]);
    assert_eq!(restart_and_count_gaps(), 0);
    // No pause precedes the entries that were last verified before the restart.
    corrupt_file(&paths[0]);
    assert_eq!(restart_and_count_gaps(), 2);
    disk.edit_file("history/scrubber", |bytes| bytes[10] ^= 1);
    assert_eq!(restart_and_count_gaps(), 2);
}

#[test]
fn pruning_continues_although_the_floor_cannot_be_stored() {
    let disk = create_disk();
    let history = Log::new(1000).build_history(&disk);
    // The sync of the entries precedes the creation of the file.
    disk.fail_once_after(1);
    history.prune_below(Position(10)).unwrap();
    assert_eq!(list_paths(&disk, "floor").len(), 0);
    history.prune_below(Position(700)).unwrap();
    disk.crash(0);
    assert_eq!(open_storage(&disk).history.get_first_retained(), Position(700));
}

#[test]
fn segments_of_version_5_are_extended_and_repaired_in_their_own_encoding() {
    let log = Log::new(65_700);
    let (source, disk) = (log.build_history(&MemoryDisk::new()), crate::directory::load_version(5));
    let history = open_storage(&disk).history;
    history.clear_floor().unwrap();
    log.append_to(&history, 65_560..65_700).unwrap();
    history.sync_with_index().unwrap();
    for start in [0, 65_520] {
        let (disk, path) = (disk.deep_copy(), format!("history/{start:020}.entries"));
        let (history, mut intact) = (open_storage(&disk).history, Vec::new());
        disk.edit_file(&path, |bytes| intact = std::mem::replace(bytes, vec![0; bytes.len()]));
        assert!(matches!(history.get_entry(Position(start)), Err(ReadError::Gap { .. })));
        fill_gaps(&history, &source).unwrap();
        // The first frame has the format version.
        let header_length = 8 + u32::from_le_bytes(*intact.first_chunk().unwrap()) as usize;
        disk.edit_file(&path, |bytes| assert!(bytes[header_length..] == intact[header_length..]));
        history.sync().unwrap();
        disk.crash(start);
        log.assert_served(&open_storage(&disk).history, (0..40).chain(65_500..65_700), 65_700);
    }
}
