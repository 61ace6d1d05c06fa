//! What the report of a stopped node finds in its stores.

use std::ops::Range;

use handoff_storage::SUBTREE_LENGTH;

use crate::fixtures::*;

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
