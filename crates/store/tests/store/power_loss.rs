//! The node's own files about its stores, after failed writes, power losses and damage.

use handoff_storage::{MemoryDisk, SUBTREE_LENGTH};
use handoff_store::StoreConfig;
use handoff_types::{Action, Amount, LogEntry};

use crate::fixtures::*;

const SIZE: u64 = SUBTREE_LENGTH;

/// Restarts the node, publishes, prunes and queries.
fn assert_node_recovers(disk: &MemoryDisk, configs: &[StoreConfig]) {
    let node = Node::open(disk, configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(1);
    assert_eq!(node.list_account_positions(&RARE_ACCOUNT, 0..SIZE).unwrap(), RARE_POSITIONS[..2]);
    assert_eq!(node.find_position(&compute_id(&build_entry(500))).unwrap(), Some(500));
}

#[test]
fn a_power_loss_at_any_write_of_the_catalog_or_the_progress_changes_no_result() {
    let (store, (original, _)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [build_config(&store)];
    for operation_count in 0.. {
        let disk = original.deep_copy();
        let node = Node::open(&disk, &configs);
        disk.fail_after(operation_count);
        let is_complete = node.run_tasks_during(|| {
            wait_until(|| node.get_report(0).unpublished_start.is_none());
            node.get_report(0).status.error.is_none()
        });
        drop(node);
        disk.crash(operation_count);
        disk.clear_failure();
        assert_node_recovers(&disk, &configs);
        if is_complete {
            assert!(operation_count >= 8, "only {operation_count} operations were tested");
            return;
        }
    }
}

#[test]
fn what_is_published_survives_a_power_loss_and_is_not_read_again() {
    let (store, (disk, _)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [build_config(&store)];
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(1);
    drop(node);
    disk.crash(1);
    let node = Node::open(&disk, &configs);
    assert_eq!(node.find_position(&compute_id(&build_entry(500))).unwrap(), Some(500));
    assert!(node.count_read_bytes() < 1 << 20, "{} bytes", node.count_read_bytes());
}

#[test]
fn damaged_files_and_those_of_another_history_are_ignored() {
    let (store, (original, _)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [build_config(&store)];
    let build_other_entry = |position| -> LogEntry {
        let mut entry = build_entry(position);
        let body = &mut entry.transaction.body;
        body.action = Action::Transfer {
            recipient: RARE_ACCOUNT,
            amount: Amount(2),
            reference: String::new(),
        };
        body.sender = ACTIVE_ACCOUNT;
        entry
    };
    let other_disk = create_disk(SIZE, build_other_entry).0;
    let other = Node::open(&other_disk, &configs);
    other.run_tasks_during(|| other.wait_for_publication());
    let paths =
        other_disk.list_paths().into_iter().filter(|path| path.starts_with("history/store-"));
    let paths: Vec<_> = paths.collect();
    assert_eq!(paths.len(), 5, "{paths:?}");
    for is_damaged in [false, true] {
        let disk = original.deep_copy();
        for path in &paths {
            let mut bytes = Vec::new();
            other_disk.edit_file(path, |content| bytes.clone_from(content));
            *bytes.last_mut().unwrap() ^= u8::from(is_damaged);
            handoff_storage::Disk::create_file(&disk, path)
                .unwrap()
                .write_all_at(0, &bytes)
                .unwrap();
        }
        let node = Node::open(&disk.deep_copy(), &configs);
        assert_eq!(node.find_position(&compute_id(&build_entry(500))).unwrap(), Some(500));
        assert_node_recovers(&disk, &configs);
    }
}
