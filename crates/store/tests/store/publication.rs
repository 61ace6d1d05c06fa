//! `unpublished_entry_count`, for which an operator waits before deleting another copy.

use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{Epoch, Generation, Hash, Lineage, LogEntry, Round};

use crate::fixtures::*;

#[test]
fn the_count_is_not_zero_before_the_store_has_responded() {
    let (parent, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
    let store = parent.path().join("store");
    let node = Node::open(&disk, &[build_config(&store)]);
    assert_eq!(node.get_report(0).status.unpublished_entry_count, None);
    node.run_tasks_during(|| {
        wait_until(|| node.get_report(0).status.error.is_some());
        assert_eq!(node.get_report(0).status.unpublished_entry_count, None);
        std::fs::create_dir(&store).unwrap();
        wait_until(|| node.get_report(0).status.unpublished_entry_count == Some(0));
        assert_eq!(list_objects(&store, "log").len(), 1);
    });
}

#[test]
fn a_replaced_subtree_is_published_while_the_recovered_log_is_shorter_than_the_lost_one() {
    let (store, (disk, _)) = (create_directory(), create_disk(3 * SUBTREE_LENGTH, build_entry));
    let configs = [build_config(&store)];
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());

    let log_size = 2 * SUBTREE_LENGTH - 1;
    let mut lineage = Lineage::default();
    let generation = Generation {
        number: 10,
        parent_id: lineage.compute_id(),
        plan_hash: Hash::default(),
        branch_epoch: Epoch(0),
        branch_rounds: [Round(1), Round(0)],
        log_size,
        first_trusted_epoch: Epoch(1),
    };
    lineage.append_generation(generation).unwrap();
    node.storage.write_lineage(&lineage).unwrap();
    node.storage.discard_log_from(log_size).unwrap();
    let entry = LogEntry { epoch: Epoch(1), ..build_entry(log_size) };
    let (id, leaf_hash) = (compute_id(&entry), entry.compute_leaf_hash());
    node.storage.history.append(&[entry], &[id], &[leaf_hash]).unwrap();
    node.storage.history.sync().unwrap();
    drop(node);

    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    assert_eq!(list_objects(&store, "log").len(), 4);
    // The scrubber would count the same upload as a repair.
    assert_eq!(node.get_report(0).status.repair_count, 0);
}
