//! What the report of a stopped node finds in its stores.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use handoff_crypto::hash_parts;
use handoff_storage::{MemoryDisk, SUBTREE_LENGTH, SubtreeGap, SubtreePage};
use handoff_store::names::{DIRECTORY_LENGTH, format_subtree};
use handoff_types::merkle::Frontier;

use crate::fixtures::*;
use crate::server::Server;

const SIZE: u64 = 3 * SUBTREE_LENGTH + 100;

/// Returns the indices of the verified subtrees, those of the listed ones, and the number of errors.
fn take_inventory(node: &Node, has_time: bool) -> (Vec<u64>, Vec<u64>, usize) {
    let inventory = node.log.take_inventory((&[0..SIZE; 1], SIZE), || has_time);
    let list_indices = |ranges: Vec<Range<u64>>| {
        let starts = ranges.into_iter().flat_map(|range| range.step_by(SUBTREE_LENGTH as usize));
        starts.map(|start| start / SUBTREE_LENGTH).collect()
    };
    let error_count = inventory.errors.len();
    (list_indices(inventory.verified_ranges), list_indices(inventory.listed_ranges), error_count)
}

#[test]
fn an_inventory_has_only_the_subtrees_of_the_own_log_that_some_store_has_intact() {
    let stores = [create_directory(), create_directory()];
    let configs = stores.each_ref().map(build_config);
    let node = Node::open(&create_disk(SIZE, build_entry).0, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(3);
    assert_eq!(take_inventory(&node, true), (vec![0, 1, 2], vec![], 0));
    assert_eq!(take_inventory(&node, false), (vec![], vec![0, 1, 2], 0));

    let build_other_entry = |position| {
        let mut entry = build_entry(position);
        entry.timestamp_ms += u64::from(position == 2 * SUBTREE_LENGTH);
        entry
    };
    let other = Node::open(&create_disk(SIZE, build_other_entry).0, &configs);
    assert_eq!(take_inventory(&other, false), (vec![], vec![0, 1], 0));

    let [first, second] = stores.each_ref().map(|store| list_objects(store, "log"));
    [&first[0], &first[1], &second[1]]
        .into_iter()
        .for_each(|path| edit_file(path, |bytes| bytes[100_000] ^= 1));
    [&first[2], &second[2]].into_iter().for_each(|path| std::fs::remove_file(path).unwrap());
    assert_eq!(take_inventory(&node, true), (vec![0], vec![], 2));
    assert!(list_objects(&stores[0], "repairs").is_empty());
}

#[test]
fn an_inventory_reports_a_store_whose_directory_is_missing() {
    let store = create_directory();
    let node = Node::open(&create_disk(SIZE, build_entry).0, &[build_config(&store)]);
    assert_eq!(take_inventory(&node, true), (vec![], vec![], 0));
    store.close().unwrap();
    assert_eq!(take_inventory(&node, true), (vec![], vec![], 1));
}

#[test]
fn an_inventory_without_time_lists_the_outermost_directories_and_finds_a_missing_end() {
    const SUBTREE_COUNT: u64 = 2 * DIRECTORY_LENGTH + 2;
    const MIDDLE_SUBTREE: u64 = DIRECTORY_LENGTH + 7;
    let (store, mut tree) = (create_directory(), Frontier::default());
    let node = Node::open(&MemoryDisk::new(), &[build_config(&store)]);
    let roots = Vec::from_iter((0..SUBTREE_COUNT).map(|index| hash_parts(&[&index.to_le_bytes()])));
    tree.append_leaves(&roots);
    let (history, size) = (&node.storage.history, SUBTREE_COUNT * SUBTREE_LENGTH);
    history.skip_to(&Frontier::from_peaks(size, tree.get_peaks().to_vec()).unwrap()).unwrap();
    let (trusted_count, trusted_root) = (SUBTREE_COUNT, tree.compute_root());
    let page = SubtreePage { frontier: Frontier::default(), roots, right_siblings: Vec::new() };
    let gap = SubtreeGap { indices: 0..SUBTREE_COUNT, trusted_count, trusted_root };
    history.insert_subtree_page(&page, &gap).unwrap();
    let get_path = |index: u64| {
        let name = format_subtree(index, page.roots[index as usize]);
        store.path().join(GENESIS_HASH.to_string()).join(name)
    };
    for index in (0..SUBTREE_COUNT).filter(|index| *index != MIDDLE_SUBTREE) {
        std::fs::create_dir_all(get_path(index).parent().unwrap()).unwrap();
        std::fs::write(get_path(index), []).unwrap();
    }
    // The time suffices for `listing_count` further directories, and for no download.
    let list_subtrees = |listing_count: usize| {
        let call_count = AtomicUsize::new(0);
        let has_time = || call_count.fetch_add(1, Ordering::Relaxed) < listing_count;
        let inventory = node.log.take_inventory((&[0..size; 1], size), has_time);
        assert!(inventory.verified_ranges.is_empty() && inventory.errors.is_empty());
        let ranges = inventory.listed_ranges.into_iter();
        Vec::from_iter(
            ranges.map(|range| (range.start / SUBTREE_LENGTH, range.end / SUBTREE_LENGTH)),
        )
    };
    assert_eq!(list_subtrees(0), [(0, SUBTREE_COUNT)]);
    assert_eq!(list_subtrees(1), [(0, MIDDLE_SUBTREE), (MIDDLE_SUBTREE + 1, SUBTREE_COUNT)]);
    std::fs::remove_file(get_path(DIRECTORY_LENGTH - 1)).unwrap();
    assert_eq!(
        list_subtrees(0),
        [(0, DIRECTORY_LENGTH - 1), (2 * DIRECTORY_LENGTH, SUBTREE_COUNT)]
    );
}

#[test]
fn an_inventory_counts_no_listed_subtree_of_a_store_that_cannot_read_its_oldest() {
    let server = Server::default();
    let node = Node::open(&create_disk(SIZE, build_entry).0, &[server.add_endpoint("s3://bucket")]);
    node.run_tasks_during(|| node.wait_for_publication());
    let take_short_inventory = || {
        // The first call selects the number of threads, and the second permits one download.
        let call_count = AtomicUsize::new(0);
        let has_time = || call_count.fetch_add(1, Ordering::Relaxed) < 2;
        let inventory = node.log.take_inventory((&[0..SIZE; 1], SIZE), has_time);
        (inventory.verified_ranges, inventory.listed_ranges, inventory.errors.len())
    };
    let later_positions = SUBTREE_LENGTH..3 * SUBTREE_LENGTH;
    assert_eq!(take_short_inventory(), (vec![0..SUBTREE_LENGTH; 1], vec![later_positions], 0));
    server.0.lock().read_failure = Some(("/0000000000-", 403));
    assert_eq!(take_short_inventory(), (vec![], vec![], 1));
}
