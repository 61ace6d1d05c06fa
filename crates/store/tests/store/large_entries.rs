//! A subtree that is too large for one request, since it has application transactions of the largest size.

use std::ops::Range;

use handoff_storage::{MAX_ENTRY_PAGE_BYTES, SUBTREE_LENGTH};
use handoff_store::StoreError;
use handoff_sync::ObjectStores;
use handoff_types::limits::{MAX_APPLICATION_BYTES, MAX_ENTRY_BYTES, MAX_RESULT_BYTES};
use handoff_types::{Action, ApplicationResult, LogEntry, Outcome, Position, get_encoded_size};

use crate::fixtures::*;

const LARGE_POSITIONS: Range<u64> = 1000..1500;

fn build_mixed_entry(position: u64) -> LogEntry {
    let mut entry = build_entry(position);
    if LARGE_POSITIONS.contains(&position) {
        let data = vec![position as u8; MAX_APPLICATION_BYTES].into();
        entry.transaction.body.action = Action::Application { work: 0, data };
        entry.outcome =
            Outcome::Application(ApplicationResult::new(0, &[1; MAX_RESULT_BYTES]).unwrap());
    }
    entry
}

/// Reads the large entries and their neighbors in pages of the log and of an account.
fn check_pages(node: &Node) {
    let (start, end) = (LARGE_POSITIONS.start - 10, LARGE_POSITIONS.end + 600);
    for is_filtered in [false, true] {
        let mut from = start;
        while from < end {
            let page = match is_filtered {
                true => {
                    node.log
                        .read_account_page(&node.accounts, &ACTIVE_ACCOUNT, from..end, 1000)
                        .unwrap()
                        .entries
                }
                false => node.log.read_entries(Position(from), 1000).unwrap(),
            };
            let page_bytes: usize = page.iter().map(get_encoded_size).sum();
            assert!(
                (1..MAX_ENTRY_PAGE_BYTES + 4 * MAX_ENTRY_BYTES).contains(&page_bytes),
                "{page_bytes} bytes"
            );
            for entry in page {
                assert!(entry == build_mixed_entry(from), "position {from}");
                from += 1;
            }
        }
    }
}

#[test]
fn large_entries_are_published_paged_found_restored_and_repaired() {
    let (disk, frontier) = create_disk(SUBTREE_LENGTH, build_mixed_entry);
    let stores = [create_directory(), create_directory()];
    let configs = stores.each_ref().map(build_config);
    let archive = Node::open(&disk, &configs);
    archive.run_tasks_during(|| archive.wait_for_publication());
    check_pages(&archive);
    let [path, other_path] = stores.each_ref().map(|store| list_objects(store, "log").remove(0));
    let original = std::fs::read(&path).unwrap();
    assert!(original.len() > 40 << 20 && original == std::fs::read(other_path).unwrap());

    let joiner = Node::join(&archive, &frontier, &configs[..1]);
    check_pages(&joiner);
    assert_eq!(joiner.find_position(&compute_id(&build_mixed_entry(1234))).unwrap(), Some(1234));
    let expected = archive.storage.history.prove_inclusion(Position(1234), SUBTREE_LENGTH).unwrap();
    assert_eq!(joiner.log.prove_inclusion(Position(1234), SUBTREE_LENGTH).unwrap(), expected);

    // The batches before the damage are stored, and no later one is.
    edit_file(&path, |bytes| bytes[20 << 20] ^= 1);
    assert!(matches!(joiner.log.restore_subtree(0), Err(StoreError::Altered { .. })));
    assert!(joiner.storage.history.list_present().iter().all(|range| range.end < 1320));

    // Without the entries on a disk, the other store repairs the object.
    archive.prune_subtrees(1);
    archive.log.read_entry(Position(1310)).unwrap();
    archive.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
    archive.run_tasks_during(|| wait_until(|| std::fs::read(&path).unwrap() == original));
    joiner.log.restore_subtree(0).unwrap();
    assert_eq!(joiner.storage.history.list_present(), vec![0..SUBTREE_LENGTH; 1]);
    check_pages(&joiner);
}

#[test]
fn an_account_query_reads_about_one_page_of_large_entries() {
    let build_large_entry = |position| {
        let mut entry = build_entry(position);
        if position < 8192 {
            let data = vec![position as u8; 5000].into();
            entry.transaction.body.action = Action::Application { work: 0, data };
        }
        entry
    };
    let (disk, frontier) = create_disk(SUBTREE_LENGTH, build_large_entry);
    let store = create_directory();
    let configs = [build_config(&store)];
    let archive = Node::open(&disk, &configs);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let joiner = Node::join(&archive, &frontier, &configs);
    let read_page = |limit| {
        let page = joiner.log.read_account_page(
            &joiner.accounts,
            &ACTIVE_ACCOUNT,
            0..SUBTREE_LENGTH,
            limit,
        );
        page.unwrap().entries.len()
    };
    // The first query also reads the index.
    assert_eq!(read_page(1), 1);
    let initial_bytes = joiner.count_read_bytes();
    assert!(read_page(800) == 800);
    let read_bytes = joiner.count_read_bytes() - initial_bytes;
    assert!(read_bytes <= 2 * MAX_ENTRY_PAGE_BYTES as u64, "{read_bytes} bytes");
}
