//! A history with a corrupt entry that no index covers.

use handoff_storage::{Disk, History, MemoryDisk, PageError, Scrubber};
use handoff_types::Position;

use crate::fixtures::*;
use crate::history::{build_sealed_history, fill_gaps};

/// The ways in which the header, the first entry or a later entry of a file is damaged.
const FAULTS: [fn(&mut Vec<u8>); 4] = [
    |bytes| bytes[10] ^= 1,
    |bytes| {
        let header_length = 8 + u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize;
        bytes[header_length + 30] ^= 1;
    },
    |bytes| bytes[30_000] ^= 1,
    |bytes| bytes[28_672..32_768].fill(0),
];

fn read_file(disk: &MemoryDisk, path: &str) -> Vec<u8> {
    let mut content = Vec::new();
    disk.edit_file(path, |bytes| content.clone_from(bytes));
    content
}

fn remove_indexes(disk: &MemoryDisk, path: &str) {
    for extension in [".index", ".backup"] {
        disk.remove_file(&path.replace(".entries", extension)).unwrap();
    }
    disk.sync_directory("history").unwrap();
}

/// Inserts the page of 40 entries from `position`.
fn insert_page(history: &History, peer: &History, position: u64) -> Result<(), PageError> {
    let size = peer.get_size();
    let page = peer.read_range(position..position + 40, size, usize::MAX)?.unwrap();
    history.insert_page(&CHAIN_ID, &page, size, peer.compute_root(size)?.unwrap())
}

fn find_gap_start(history: &History) -> u64 {
    history.list_gaps().unwrap()[0].positions.start
}

#[test]
fn the_later_entries_of_a_sealed_segment_stay_and_return_with_one_page() {
    let (log, peer, original, path, end) = build_sealed_history();
    for (fault_index, damage_bytes) in FAULTS.iter().enumerate() {
        for is_running in [false, true] {
            let disk = original.deep_copy();
            let running = is_running.then(|| open_storage(&disk).history);
            disk.edit_file(&path, damage_bytes);
            remove_indexes(&disk, &path);
            let damaged_bytes = read_file(&disk, &path);
            let history = running.unwrap_or_else(|| open_storage(&disk).history);
            history.get_entry(Position(end - 1)).unwrap_err();
            let mut scrubber = Scrubber::new(history.clone());
            (0..60).for_each(|_| scrubber.run_step().unwrap());
            let restarted = open_storage(&disk.deep_copy()).history;
            assert!(read_file(&disk, &path) == damaged_bytes, "fault {fault_index}");
            for history in [history, restarted] {
                assert!(history.find_first_unread().is_some(), "fault {fault_index}");
                insert_page(&history, &peer, find_gap_start(&history)).unwrap();
                log.assert_served(&history, (0..2000).step_by(31), 2000);
                assert_eq!(history.find_first_unread(), None, "fault {fault_index}");
            }
        }
    }
}

#[test]
fn the_entries_of_the_last_segment_before_a_snapshot_stay_and_return_with_one_page() {
    let (log, original) = (Log::new(600), MemoryDisk::new());
    let peer = log.build_history(&MemoryDisk::new());
    Log::new(550).build_history(&original);
    for damage_bytes in FAULTS {
        let disk = original.deep_copy();
        disk.edit_file(&list_paths(&disk, ".entries")[0], damage_bytes);
        for _ in 0..2 {
            let history = open_storage(&disk).history;
            history.skip_to(&log.frontiers[500]).unwrap();
            log.append_to(&history, 500..600).unwrap();
        }
        let history = open_storage(&disk).history;
        insert_page(&history, &peer, find_gap_start(&history)).unwrap();
        log.assert_served(&history, (0..600).step_by(7), 600);
    }
}

#[test]
fn a_tail_after_the_replayed_journal_is_removed() {
    let (log, original) = (Log::new(600), MemoryDisk::new());
    Log::new(550).build_history(&original);
    for damage_bytes in FAULTS {
        let disk = original.deep_copy();
        disk.edit_file(&list_paths(&disk, ".entries")[0], damage_bytes);
        let history = open_storage(&disk).history;
        history.skip_to(&log.frontiers[0]).unwrap();
        history.remove_torn_write(0).unwrap();
        history.skip_to(&log.frontiers[600]).unwrap();
        assert_eq!(open_storage(&disk).history.find_first_unread(), None);
    }
}

#[test]
fn a_start_without_a_snapshot_keeps_the_tail_for_the_snapshot_of_a_peer() {
    let (log, original) = (Log::new(600), MemoryDisk::new());
    let peer = log.build_history(&MemoryDisk::new());
    Log::new(550).build_history(&original);
    for damage_bytes in FAULTS {
        let disk = original.deep_copy();
        disk.edit_file(&list_paths(&disk, ".entries")[0], damage_bytes);
        open_storage(&disk).history.skip_to(&log.frontiers[0]).unwrap();
        let history = open_storage(&disk).history;
        history.skip_to(&log.frontiers[0]).unwrap();
        history.skip_to(&log.frontiers[600]).unwrap();
        insert_page(&history, &peer, find_gap_start(&history)).unwrap();
        assert_eq!(find_gap_start(&history), 550);
        fill_gaps(&history, &peer).unwrap();
        log.assert_served(&history, (0..600).step_by(7), 600);
    }
}

#[test]
fn a_quarantined_tail_keeps_its_bytes_and_no_page_restores_it() {
    let (log, original) = (Log::new(600), MemoryDisk::new());
    let peer = log.build_history(&MemoryDisk::new());
    Log::new(550).build_history(&original);
    for damage_bytes in FAULTS {
        let (disk, path) = (original.deep_copy(), &list_paths(&original, ".entries")[0]);
        disk.edit_file(path, damage_bytes);
        let (damaged_bytes, history) = (read_file(&disk, path), open_storage(&disk).history);
        history.quarantine_invalid_tails().unwrap();
        let paths = [".entries", ".tail"].map(|extension| list_paths(&disk, extension)).concat();
        assert!(paths.iter().flat_map(|path| read_file(&disk, path)).eq(damaged_bytes));
        history.skip_to(&log.frontiers[600]).unwrap();
        let history = open_storage(&disk).history;
        let gap_start = find_gap_start(&history);
        insert_page(&history, &peer, gap_start).unwrap();
        assert_eq!(find_gap_start(&history), gap_start + 40);
    }
}

#[test]
fn a_page_from_the_middle_of_a_tail_deletes_no_later_entry() {
    let (_, peer, disk, path, end) = build_sealed_history();
    let intact_bytes = read_file(&disk, &path);
    disk.edit_file(&path, FAULTS[2]);
    remove_indexes(&disk, &path);
    let history = open_storage(&disk).history;
    let gap_start = find_gap_start(&history);
    insert_page(&history, &peer, (gap_start + end) / 2).unwrap();
    insert_page(&history, &peer, gap_start).unwrap();
    assert!(read_file(&disk, &path) == intact_bytes);
}

#[test]
fn a_recovery_keeps_a_tail_below_its_size_and_serves_none_of_it_above() {
    let (log, peer, original, path, end) = build_sealed_history();
    for damage_bytes in FAULTS {
        let disk = original.deep_copy();
        disk.edit_file(&path, damage_bytes);
        remove_indexes(&disk, &path);
        let size = end as usize - 50;
        open_storage(&disk).discard_log_from(size as u64).unwrap();
        let history = open_storage(&disk).history;
        history.skip_to(&log.frontiers[size]).unwrap();
        insert_page(&history, &peer, find_gap_start(&history)).unwrap();
        log.assert_served(&history, (0..size).step_by(31), size);
        assert_eq!(open_storage(&disk).history.get_size(), size as u64);
    }
}

#[test]
fn a_power_loss_at_any_operation_of_the_repair_loses_no_entry() {
    let (log, peer, original, path, _) = build_sealed_history();
    remove_indexes(&original, &path);
    let repair_history = |disk: &MemoryDisk| -> Result<_, PageError> {
        let history = try_open(disk)?.0.history;
        if let Some(gap) = history.list_gaps()?.first() {
            insert_page(&history, &peer, gap.positions.start)?;
        }
        Ok(history)
    };
    for damage_bytes in FAULTS {
        let damaged = original.deep_copy();
        damaged.edit_file(&path, damage_bytes);
        let repaired = damaged.deep_copy();
        repair_history(&repaired).unwrap();
        for seed in 0..2 * (repaired.get_operation_count() - damaged.get_operation_count()) {
            let disk = damaged.deep_copy();
            disk.fail_after(seed / 2);
            repair_history(&disk).ok();
            disk.crash(seed);
            log.assert_served(&repair_history(&disk).unwrap(), (0..2000).step_by(97), 2000);
        }
    }
}

#[test]
fn corruption_of_a_backfilled_segment_before_a_permanent_gap_costs_one_group() {
    let (log, disk) = (Log::new(1000), MemoryDisk::new());
    let (peer, history) = (log.build_history(&MemoryDisk::new()), open_storage(&disk).history);
    history.skip_to(&log.frontiers[1000]).unwrap();
    (0..10).for_each(|index| insert_page(&history, &peer, 40 * index).unwrap());
    history.sync_backfilled().unwrap();
    disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[1000] ^= 1);
    let history = open_storage(&disk).history;
    assert_eq!(history.get_entry(Position(399)).unwrap(), log.entries[399]);
    history.verify_entries(0..400).unwrap();
    fill_gaps(&history, &peer).unwrap();
    log.assert_served(&history, (0..1000).step_by(31), 1000);
}
