//! The account index returns exactly the entries that a scan of the whole log finds.

use std::ops::Range;

use handoff_storage::{AccountIndex, Disk, MemoryDisk, ReadError, Storage};
use handoff_types::merkle::hash_leaf;
use handoff_types::{AccountId, Action, LogEntry, Position, PublicKey, Randomness, encode};

use crate::fixtures::{Log, build_entry, list_paths, open_storage};
use crate::history::fill_gaps;

const RUN_LENGTH: u64 = 16;
const ACCOUNT_COUNT: u8 = 12;

/// Low accounts are busy, the last one is unused, and some transfers go to their sender.
fn build_log(size: u64) -> Log {
    let mut randomness = Randomness::from_seed(size);
    let mut sample_account = || {
        let bound = 1 + randomness.sample_index(usize::from(ACCOUNT_COUNT) - 1);
        PublicKey([randomness.sample_index(bound) as u8; 32])
    };
    let mut entries: Vec<_> = (0..size).map(build_entry).collect();
    for LogEntry { transaction, .. } in &mut entries {
        transaction.body.sender = sample_account();
        if let Action::Transfer { recipient, .. } = &mut transaction.body.action {
            *recipient = sample_account();
        }
    }
    Log::from_entries(entries)
}

fn open_index(disk: &MemoryDisk) -> (Storage, AccountIndex) {
    let storage = open_storage(disk);
    let index = AccountIndex::open(&storage, RUN_LENGTH).unwrap();
    (storage, index)
}

fn finish_updates(index: &AccountIndex) {
    while index.update_index().unwrap() {}
}

fn list_expected(log: &Log, account: &AccountId, positions: &Range<u64>) -> Vec<LogEntry> {
    let entries = &log.entries[positions.start as usize..positions.end as usize];
    let has_account = |entry: &&LogEntry| {
        let body = &entry.transaction.body;
        body.sender == *account
            || matches!(body.action, Action::Transfer { recipient, .. } if recipient == *account)
    };
    entries.iter().filter(has_account).cloned().collect()
}

fn assert_complete(index: &AccountIndex, log: &Log, positions: Range<u64>) {
    for (byte, limit) in (0..ACCOUNT_COUNT).zip([7, 1000, 1].into_iter().cycle()) {
        let (account, mut from, mut entries) = (PublicKey([byte; 32]), positions.start, Vec::new());
        while from < positions.end {
            let page = index.read_page(&account, from..positions.end, limit).unwrap();
            assert!(page.entries.len() == limit || page.next_position.0 == positions.end);
            from = page.next_position.0;
            entries.extend(page.entries);
        }
        assert!(entries == list_expected(log, &account, &positions), "{account} in {positions:?}");
    }
}

#[test]
fn pages_are_complete_while_the_log_grows_and_runs_merge() {
    let (log, disk) = (build_log(1200), MemoryDisk::with_segment_bytes(50_000));
    let (storage, index) = open_index(&disk);
    for start in (0..1200).step_by(25) {
        log.append_to(&storage.history, start..start + 25).unwrap();
        let size = start as u64 + 25;
        assert_complete(&index, &log, size / 2..size);
        finish_updates(&index);
        assert_complete(&index, &log, 0..size - 3);
    }
    // One run of 1,024 positions, one of 128 and three of 16.
    assert_eq!(list_paths(&disk, ".accounts").len(), 5);
}

#[test]
fn a_crash_at_any_write_loses_no_entry_and_the_index_is_completed() {
    let (log, original) = (build_log(170), MemoryDisk::new());
    log.build_history(&original);
    for operation_count in 0.. {
        let disk = original.deep_copy();
        let (_, index) = open_index(&disk);
        disk.fail_after(operation_count);
        let result = std::iter::repeat_with(|| index.update_index());
        let has_finished =
            result.into_iter().find(|step| !matches!(step, Ok(true))).unwrap().is_ok();
        disk.clear_failure();
        disk.crash(operation_count);
        let (_, index) = open_index(&disk);
        assert_complete(&index, &log, 0..170);
        finish_updates(&index);
        assert_complete(&index, &log, 0..170);
        assert_eq!(list_paths(&disk, ".accounts").len(), 3, "operation {operation_count}");
        if has_finished {
            return;
        }
    }
}

#[test]
fn a_corrupt_run_is_bypassed_and_rebuilt() {
    let (log, original) = (build_log(256), MemoryDisk::new());
    let (storage, index) = open_index(&original);
    log.append_to(&storage.history, 0..240).unwrap();
    finish_updates(&index);
    let edits: [fn(&mut Vec<u8>); 3] =
        [|bytes| bytes[10] ^= 1, |bytes| bytes[100] ^= 1, |bytes| bytes.truncate(100)];
    for path in list_paths(&original, ".accounts") {
        for (edit, is_found_by_query) in
            edits.into_iter().flat_map(|edit| [(edit, true), (edit, false)])
        {
            let disk = original.deep_copy();
            let (storage, index) = open_index(&disk);
            disk.edit_file(&path, edit);
            if is_found_by_query {
                assert_complete(&index, &log, 0..240);
            }
            log.append_to(&storage.history, 240..256).unwrap();
            finish_updates(&index);
            assert_complete(&index, &log, 0..256);
            finish_updates(&index);
            assert_eq!(list_paths(&disk, ".accounts").len(), 2, "{path}");
        }
    }
}

#[test]
fn a_gap_ends_a_page_until_it_is_backfilled_and_pruning_is_reported() {
    let (log, disk) = (build_log(520), MemoryDisk::with_segment_bytes(5000));
    let ((storage, index), account) = (open_index(&disk), PublicKey([0; 32]));
    log.append_to(&storage.history, 0..100).unwrap();
    finish_updates(&index);
    storage.history.skip_to(&log.frontiers[301]).unwrap();
    log.append_to(&storage.history, 301..520).unwrap();
    finish_updates(&index);
    let page = index.read_page(&account, 0..520, 1000).unwrap();
    assert_eq!(page.entries, list_expected(&log, &account, &(0..100)));
    assert_eq!(page.next_position, Position(100));
    assert!(matches!(index.read_page(&account, 100..520, 1), Err(ReadError::Gap { .. })));
    assert_complete(&index, &log, 301..520);

    fill_gaps(&storage.history, &log.build_history(&MemoryDisk::new())).unwrap();
    assert_complete(&index, &log, 0..520);
    finish_updates(&index);
    assert_complete(&index, &log, 0..520);
    assert_eq!(list_paths(&disk, ".accounts").len(), 4);

    storage.history.prune_below(Position(260)).unwrap();
    finish_updates(&index);
    assert!(matches!(index.read_page(&account, 259..520, 1), Err(ReadError::Pruned { .. })));
    assert_complete(&index, &log, 260..520);
    assert_eq!(list_paths(&disk, ".accounts").len(), 2);
}

#[test]
fn a_long_unindexed_log_gives_an_error_and_never_an_empty_page() {
    let (log, disk) = (build_log(70_000), MemoryDisk::new());
    log.build_history(&disk);
    let index = AccountIndex::open(&open_storage(&disk), 4096).unwrap();
    let unused = PublicKey([ACCOUNT_COUNT; 32]);
    assert!(matches!(index.read_page(&unused, 0..70_000, 1), Err(ReadError::Unindexed { .. })));
    finish_updates(&index);
    let page = index.read_page(&unused, 0..70_000, 1).unwrap();
    assert_eq!((page.entries.len(), page.next_position), (0, Position(70_000)));
    assert_complete(&index, &log, 30_000..70_000);
}

#[test]
fn a_corrupt_entry_ends_a_page_until_it_is_backfilled() {
    let (log, disk) = (build_log(520), MemoryDisk::with_segment_bytes(50_000));
    log.build_history(&disk);
    let ((storage, index), account) = (open_index(&disk), PublicKey([0; 32]));
    finish_updates(&index);
    disk.edit_file(&list_paths(&disk, ".entries")[0], |bytes| bytes[15_000..20_000].fill(0));
    for limit in [1000, 1] {
        let (mut entries, mut end) = (Vec::new(), 0);
        let error = loop {
            match index.read_page(&account, end..520, limit) {
                Ok(page) => {
                    end = page.next_position.0;
                    entries.extend(page.entries);
                }
                Err(error) => break error,
            }
            assert!(end < 128, "next_position is {end}, past the corrupt group");
        };
        assert!(matches!(error, ReadError::Gap { .. }) && !entries.is_empty());
        assert_eq!(entries, list_expected(&log, &account, &(0..end)));
    }
    fill_gaps(&storage.history, &log.build_history(&MemoryDisk::new())).unwrap();
    assert_complete(&index, &log, 0..520);
}

#[test]
fn a_sparse_page_is_complete_or_ends_at_its_first_corrupt_entry() {
    const SIZE: u64 = 20_000;
    let account = PublicKey([0xaa; 32]);
    let mut entries: Vec<_> = (0..SIZE).map(build_entry).collect();
    entries.iter_mut().step_by(67).for_each(|entry| entry.transaction.body.sender = account);
    let (log, original) = (Log::from_entries(entries), MemoryDisk::with_segment_bytes(400_000));
    log.build_history(&original);
    let index = AccountIndex::open(&open_storage(&original), SIZE).unwrap();
    finish_updates(&index);
    let expected = list_expected(&log, &account, &(0..SIZE));
    assert!(index.read_page(&account, 0..SIZE, 1000).unwrap().entries == expected);
    for path in list_paths(&original, ".entries").iter().rev().skip(1) {
        let disk = original.deep_copy();
        let index = AccountIndex::open(&open_storage(&disk), SIZE).unwrap();
        disk.edit_file(path, |bytes| bytes[100_000..150_000].fill(0));
        let page = index.read_page(&account, 0..SIZE, 1000).unwrap();
        assert!(page.entries.len() < expected.len(), "{path}");
        assert!(
            page.entries == list_expected(&log, &account, &(0..page.next_position.0)),
            "{path}"
        );
    }
}

#[test]
fn a_failed_index_write_leaves_the_storage_writable_and_is_retried() {
    let (log, original) = (build_log(200), MemoryDisk::new());
    log.append_to(&open_storage(&original).history, 0..170).unwrap();
    for operation_count in 0.. {
        let disk = original.deep_copy();
        let (storage, index) = open_index(&disk);
        disk.fail_once_after(operation_count);
        let mut results = std::iter::repeat_with(|| index.update_index());
        if results.find(|result| !matches!(result, Ok(true))).unwrap().is_ok() {
            return assert!(operation_count > 50);
        }
        log.append_to(&storage.history, 170..200).unwrap();
        storage.journal.sync().unwrap();
        finish_updates(&index);
        assert_complete(&index, &log, 0..200);
        assert!(list_paths(&disk, ".tmp").is_empty(), "operation {operation_count}");
    }
}

#[test]
fn a_merge_waits_until_the_disk_has_space_for_it() {
    let (log, disk) = (build_log(130), MemoryDisk::new());
    log.build_history(&disk);
    let (_, index) = open_index(&disk);
    for (available_bytes, expected_run_count) in [(4000, 8), (1 << 20, 1)] {
        disk.set_available_bytes(available_bytes);
        finish_updates(&index);
        assert_complete(&index, &log, 0..130);
        assert_eq!(list_paths(&disk, ".accounts").len(), expected_run_count);
    }
}

/// Encodes a run as format versions up to 5 did: frames of 128 records of 12 bytes.
fn encode_fixed_run(log: &Log, positions: Range<u64>) -> Vec<u8> {
    let entries = log.entries[positions.start as usize..positions.end as usize].iter();
    let mut records = Vec::from_iter(entries.flat_map(|entry| {
        entry.iter_accounts().map(|account| {
            let key = u64::from_le_bytes(*hash_leaf(&account.0).0.first_chunk().unwrap());
            (key, (entry.position.0 - positions.start) as u32)
        })
    }));
    records.sort_unstable();
    let header = encode(&(*b"HOFFacct", 5_u32, &positions, records.len() as u64));
    let blocks = records.chunks(128).zip(0..).map(|(records, index)| {
        ((positions.end ^ index) as u32, records.iter().flat_map(encode).collect())
    });
    let encode_frame = |(seed, body): (u32, Vec<u8>)| {
        let mut hasher = crc32fast::Hasher::new_with_initial(seed);
        hasher.update(&body);
        [encode(&(body.len() as u32, hasher.finalize())), body].concat()
    };
    std::iter::once((0, header)).chain(blocks).flat_map(encode_frame).collect()
}

#[test]
fn a_run_of_version_5_is_searched_and_merged() {
    let (log, disk) = (build_log(1024), MemoryDisk::new());
    log.build_history(&disk);
    let (path, run) = (format!("history/{:020}.accounts", 0), encode_fixed_run(&log, 0..896));
    disk.create_file(&path).unwrap().write_all_at(0, &run).unwrap();
    let (_, index) = open_index(&disk);
    assert_complete(&index, &log, 0..1024);
    disk.edit_file(&path, |bytes| assert!(*bytes == run));
    let update_count = std::iter::repeat_with(|| index.update_index().unwrap())
        .take_while(|has_more| *has_more)
        .count();
    assert!(update_count < 12, "{update_count} updates, which suffice to rebuild that run");
    assert_eq!(list_paths(&disk, ".accounts"), [path]);
    assert_complete(&index, &log, 0..1024);
}

#[test]
fn a_run_that_is_truncated_after_a_whole_frame_omits_no_entry() {
    const FRAME_BYTES: usize = 1544;
    let (log, original) = (build_log(4096), MemoryDisk::new());
    log.build_history(&original);
    finish_updates(&AccountIndex::open(&open_storage(&original), 4096).unwrap());
    let (path, mut length) = (list_paths(&original, ".accounts").remove(0), 0);
    original.edit_file(&path, |bytes| length = bytes.len());
    let header_length = encode_fixed_run(&log, 0..0).len();
    assert!(length > 5 * FRAME_BYTES, "the run has {length} bytes");
    for truncated_length in (header_length..length).step_by(FRAME_BYTES) {
        let disk = original.deep_copy();
        disk.edit_file(&path, |bytes| bytes.truncate(truncated_length));
        assert_complete(&AccountIndex::open(&open_storage(&disk), 4096).unwrap(), &log, 0..4096);
    }
}

#[test]
fn appended_entries_are_indexed_without_being_read() {
    let (log, disk) = (build_log(128), MemoryDisk::new());
    let (storage, index) = open_index(&disk);
    finish_updates(&index);
    (0..128)
        .step_by(32)
        .for_each(|start| log.append_to(&storage.history, start..start + 32).unwrap());
    let (path, mut intact) = (list_paths(&disk, ".entries").remove(0), Vec::new());
    disk.edit_file(&path, |bytes| intact = std::mem::replace(bytes, vec![0; bytes.len()]));
    finish_updates(&index);
    assert_eq!(list_paths(&disk, ".accounts").len(), 1);
    disk.edit_file(&path, |bytes| *bytes = intact);
    assert_complete(&index, &log, 0..128);
}
