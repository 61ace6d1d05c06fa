//! A history whose groups of 64 entries are larger than a page of backfill.

use handoff_storage::{History, MemoryDisk, Scrubber};
use handoff_types::{Action, Position};

use crate::fixtures::*;

const ENTRY_BYTES: usize = 16_000;

fn build_large_log(size: u64) -> Log {
    let build_large_entry = |position| {
        let mut entry = build_entry(position);
        entry.transaction.body.action =
            Action::Application { work: 0, data: vec![7; ENTRY_BYTES].into() };
        entry
    };
    Log::from_entries((0..size).map(build_large_entry).collect())
}

/// Fails unless each page of `max_bytes` changes the gaps, since backfill counts any other as a refusal.
fn fill_gaps_with_progress(history: &History, peer: &History, max_bytes: usize) {
    while let gaps @ [gap, ..] = &history.list_gaps().unwrap()[..] {
        let page = peer.read_page(Position(gap.positions.start), gap.trusted_size, max_bytes);
        let page = page.unwrap().unwrap();
        history.insert_page(&CHAIN_ID, &page, gap.trusted_size, gap.trusted_root).unwrap();
        assert_ne!(history.list_gaps().unwrap(), gaps);
    }
}

#[test]
fn short_pages_repair_a_group() {
    const FAULTS: [fn(&MemoryDisk, &str); 4] = [
        |disk, path| disk.edit_file(path, |bytes| bytes[120 * ENTRY_BYTES] ^= 1),
        |disk, path| disk.edit_file(path, |bytes| bytes.fill(0)),
        |disk, path| disk.edit_file(path, |bytes| bytes.truncate(10 * ENTRY_BYTES)),
        |disk, path| disk.fail_pages(path, 100..400),
    ];
    let (log, original) = (build_large_log(300), MemoryDisk::with_segment_bytes(4 << 20));
    let peer = log.build_history(&original);
    for (fault_index, damage_file) in FAULTS.iter().enumerate() {
        let disk = original.deep_copy();
        damage_file(&disk, &list_paths(&disk, ".entries")[0]);
        let history = open_storage(&disk).history;
        history.verify_entries(0..300).unwrap();
        assert_ne!(history.list_gaps().unwrap(), [], "fault {fault_index}");
        fill_gaps_with_progress(&history, &peer, 10 * ENTRY_BYTES);
        disk.crash(0);
        log.assert_served(&open_storage(&disk).history, (0..300).step_by(17), 300);
    }
}

#[test]
fn a_partly_repaired_group_is_not_present() {
    let (log, disk) = (build_large_log(128), MemoryDisk::with_segment_bytes(64 << 20));
    let history = log.build_history(&disk);
    let page = history.read_page(Position(0), 128, 10 * ENTRY_BYTES).unwrap().unwrap();
    disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[..60 * ENTRY_BYTES].fill(0));
    history.verify_entries(0..128).unwrap();
    history.insert_page(&CHAIN_ID, &page, 128, log.frontiers[128].compute_root()).unwrap();
    assert_eq!(history.list_gaps().unwrap()[0].positions, page.entries.len() as u64..64);
    assert_eq!(history.list_present().first(), Some(&(64..128)));
}

#[test]
fn a_peer_with_the_same_floor_repairs_the_group_of_that_floor() {
    let (log, disk) = (build_large_log(128), MemoryDisk::with_segment_bytes(64 << 20));
    let peer = log.build_history(&disk);
    peer.prune_below(Position(10)).unwrap();
    let disk = disk.deep_copy();
    let history = open_storage(&disk).history;
    disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[40 * ENTRY_BYTES] ^= 1);
    history.get_entry(Position(40)).unwrap_err();
    fill_gaps_with_progress(&history, &peer, 10 * ENTRY_BYTES);
    assert_eq!(history.get_entry(Position(40)).unwrap(), log.entries[40]);
}

#[test]
fn a_step_of_the_scrubber_verifies_about_4_mib() {
    let disk = MemoryDisk::with_segment_bytes(4 << 20);
    let history = build_large_log(800).build_history(&disk);
    let path = list_paths(&disk, ".entries").pop().unwrap();
    disk.edit_file(&path, |bytes| *bytes.last_mut().unwrap() ^= 1);
    let mut scrubber = Scrubber::new(history.clone());
    let step_count = (1..10).find(|_| {
        scrubber.run_step().unwrap();
        !history.list_gaps().unwrap().is_empty()
    });
    // The log has 12.4 MiB.
    assert!(matches!(step_count, Some(3 | 4)), "{step_count:?}");
}
