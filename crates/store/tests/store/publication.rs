//! `unpublished_entry_count`, for which an operator waits before deleting another copy.

use handoff_storage::SUBTREE_LENGTH;
use handoff_store::StoreConfig;
use handoff_types::{Epoch, Generation, Hash, Lineage, LogEntry, Position, Round};

use crate::fixtures::*;
use crate::server::Server;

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

/// Returns the first count that the node reports for a store.
fn read_first_count(node: &Node, index: usize) -> u64 {
    let mut count = None;
    wait_until(|| {
        count = node.get_report(index).status.unpublished_entry_count;
        count.is_some()
    });
    count.unwrap()
}

#[test]
fn entries_that_the_node_cannot_publish_count_until_another_node_has_published_them() {
    let original = create_disk(SUBTREE_LENGTH, build_entry).0;
    for (cause, expected_count) in [
        ("damage", SUBTREE_LENGTH),
        ("pruning", SUBTREE_LENGTH - 1000),
        ("read_only", SUBTREE_LENGTH),
    ] {
        let (store, disk) = (create_directory(), original.deep_copy());
        std::fs::write(store.path().join("identity"), "identity").unwrap();
        if cause == "damage" {
            disk.edit_file(&format!("history/{:020}.entries", 0), |bytes| bytes[20_000] ^= 1);
        }
        let configs = [StoreConfig { read_only: cause == "read_only", ..build_config(&store) }];
        let node = Node::open(&disk, &configs);
        node.storage.history.verify_entries(0..SUBTREE_LENGTH).unwrap();
        if cause == "pruning" {
            node.storage.history.prune_below(Position(1000)).unwrap();
        }
        node.run_tasks_during(|| {
            node.wait_for_publication();
            assert_eq!(read_first_count(&node, 0), expected_count, "{cause}");
            let archive = Node::open(&original.deep_copy(), &[build_config(&store)]);
            archive.run_tasks_during(|| archive.wait_for_publication());
            node.wait_for_unpublished_count(0, 0);
        });
    }
}

#[test]
fn an_altered_object_of_the_right_length_is_not_published() {
    let (server, (disk, _)) = (Server::default(), create_disk(SUBTREE_LENGTH, build_entry));
    let configs = [server.add_endpoint("s3://bucket")];
    let other = Node::open(&disk.deep_copy(), &configs);
    other.run_tasks_during(|| other.wait_for_publication());
    let original = server.0.lock().objects.clone();
    let key = original.keys().find(|key| key.contains("/log/")).unwrap();
    server.0.lock().objects.get_mut(key).unwrap()[100_000] ^= 1;
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| {
        node.wait_for_unpublished_count(0, 0);
        assert!(server.0.lock().objects[key] == original[key]);
    });
}

#[test]
fn the_count_of_a_replaced_bucket_covers_what_the_node_has_pruned() {
    const SIZE: u64 = 2 * SUBTREE_LENGTH;
    let (servers, (disk, _)) =
        ([Server::default(), Server::default()], create_disk(SIZE, build_entry));
    let configs = servers.each_ref().map(|server| server.add_endpoint("s3://bucket"));
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(2);
    drop(node);
    servers[0].0.lock().objects.clear();
    servers[0].0.lock().write_failure = Some(("/log/", 507));
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| {
        assert_eq!(read_first_count(&node, 0), SIZE);
        servers[0].0.lock().write_failure = None;
        node.wait_for_unpublished_count(0, 0);
        assert_eq!(
            servers[0].0.lock().objects.keys().filter(|key| key.contains("/log/")).count(),
            2
        );
    });
}

#[test]
fn the_count_of_a_replaced_bucket_covers_a_store_that_fails_since_the_start() {
    let (servers, (disk, _)) =
        ([Server::default(), Server::default()], create_disk(SUBTREE_LENGTH, build_entry));
    let configs = servers.each_ref().map(|server| server.add_endpoint("s3://bucket"));
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(1);
    drop(node);
    servers[0].0.lock().objects.clear();
    servers[1].0.lock().read_failure = Some(("/bucket", 403));
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| assert_eq!(read_first_count(&node, 0), SUBTREE_LENGTH));
}

/// Release 0.6.0 wrote only the first of the publisher's two records.
#[test]
fn a_publication_that_was_never_read_back_is_verified_before_it_counts() {
    let (server, (disk, _)) = (Server::default(), create_disk(SUBTREE_LENGTH, build_entry));
    let configs = [server.add_endpoint("s3://bucket")];
    server.0.lock().objects.insert("/bucket/identity".into(), "text".into());
    let node = Node::open(&disk, &configs);
    let identity = record_legacy_progress(&node, "text");
    node.run_tasks_during(|| node.wait_for_publication());
    let key = handoff_crypto::hash_parts(&[&identity.0, b"confirmed"]);
    drop(node);
    let path = handoff_storage::StoreCatalog::get_progress_path(key);
    handoff_storage::Disk::remove_file(&disk, &path).unwrap();
    server.0.lock().read_failure = Some(("/log/", 500));
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| {
        assert_eq!(read_first_count(&node, 0), SUBTREE_LENGTH);
        server.0.lock().read_failure = None;
        node.wait_for_unpublished_count(0, 0);
    });
}
