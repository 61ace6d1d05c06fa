//! Missing, truncated and altered objects.

use handoff_storage::SUBTREE_LENGTH;
use handoff_store::{StoreConfig, StoreError};
use handoff_sync::ObjectStores;
use handoff_types::{Position, Randomness};

use crate::fixtures::*;
use crate::server::Server;

const SIZE: u64 = 2 * SUBTREE_LENGTH;
const HEADER_BYTES: usize = 8 + 1024 * 36;

#[test]
fn a_damaged_subtree_gives_an_error_and_never_a_wrong_entry() {
    let (store, (disk, frontier)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [build_config(&store)];
    let archive = Node::open(&disk, &configs);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let [path, other_path] = &list_objects(&store, "log")[..] else {
        panic!("there are two subtrees")
    };
    let [original, other] = [path, other_path].map(|path| std::fs::read(path).unwrap());
    let flip_bit = |offset: usize| {
        let mut bytes = original.clone();
        bytes[offset] ^= 1;
        bytes
    };
    // The magic, the first root, the first offset, and fields of the first entries.
    let mut randomness = Randomness::from_seed(2);
    let offsets =
        [0, 8, 40].into_iter().chain((0..4).map(|_| HEADER_BYTES + randomness.sample_index(8000)));
    let truncations =
        [0, 100, HEADER_BYTES, HEADER_BYTES + 100].map(|length| original[..length].to_vec());
    for bytes in offsets.map(flip_bit).chain(truncations).chain([other]) {
        std::fs::write(path, bytes).unwrap();
        let node = Node::join(&archive, &frontier, &configs);
        let errors = [
            node.log.read_entry(Position(7)).err(),
            node.log.prove_inclusion(Position(7), SIZE).err(),
            node.find_position(&compute_id(&build_entry(7))).err(),
            node.list_account_positions(&RARE_ACCOUNT, 0..SIZE).err(),
            node.log.restore_subtree(0).err(),
        ];
        assert!(
            errors.iter().all(|error| matches!(error, Some(StoreError::Altered { .. }))),
            "{errors:?}"
        );
        assert_eq!(node.storage.history.list_present(), []);
        std::fs::write(path, &original).unwrap();
        assert_eq!(node.log.read_entry(Position(7)).unwrap(), build_entry(7));
    }
    std::fs::remove_file(path).unwrap();
    let error = Node::join(&archive, &frontier, &configs).log.read_entry(Position(7)).unwrap_err();
    assert!(error.to_string().contains("lacks the object log/000000/0000000000-"), "{error}");
}

#[test]
fn damaged_indexes_hide_no_entry_and_are_written_again() {
    let (store, (disk, _)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [build_config(&store)];
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| {
        wait_until(|| disk.list_paths().contains(&"history/store-catalog-1".into()))
    });
    node.prune_subtrees(2);
    let paths = list_objects(&store, "indexes");
    let read_indexes =
        || Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap_or_default()));
    let originals = read_indexes();
    // Each object is first another valid index, then has pages without any record, and is then missing.
    for round in 0..3 {
        for (index, path) in paths.iter().enumerate() {
            match round {
                0 => std::fs::write(path, &originals[(index + 1) % paths.len()]).unwrap(),
                1 => edit_file(path, |bytes| bytes[13 + 128 * 42..].fill(0)),
                _ => std::fs::remove_file(path).unwrap(),
            }
        }
        let node = Node::open(&disk, &configs);
        assert_eq!(
            node.list_account_positions(&RARE_ACCOUNT, 0..SIZE).unwrap(),
            RARE_POSITIONS[..2]
        );
        assert_eq!(node.find_position(&compute_id(&build_entry(70_000))).unwrap(), Some(70_000));
        node.run_tasks_during(|| wait_until(|| read_indexes() == originals));
    }
}

#[test]
fn a_node_that_cannot_repair_a_subtree_asks_one_that_holds_it() {
    let (store, (disk, frontier)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [StoreConfig { scrub_interval_ms: Some(86_400_000), ..build_config(&store) }];
    let archive = Node::open(&disk, &configs);
    archive.run_tasks_during(|| archive.wait_for_publication());
    for path in list_objects(&store, "log") {
        edit_file(&path, |bytes| bytes[HEADER_BYTES + 50] ^= 1);
    }
    let node = Node::join(&archive, &frontier, &configs);
    node.run_tasks_during(|| {
        node.log.read_entry(Position(0)).unwrap_err();
        node.log.read_entry(Position(SUBTREE_LENGTH)).unwrap_err();
        wait_until(|| node.get_report(0).status.count_damaged_entries() == SIZE);
        wait_until(|| list_objects(&store, "repairs").len() == 2);
        archive.run_tasks_during(|| {
            wait_until(|| node.get_report(0).status.damaged_positions.is_empty());
            wait_until(|| list_objects(&store, "repairs").is_empty());
        });
    });
    assert_eq!(archive.get_report(0).status.repair_count, 2);
    assert_eq!(node.log.read_entry(Position(0)).unwrap(), build_entry(0));
}

#[test]
fn an_emptied_store_is_read_around_and_filled_from_the_other_one() {
    let (stores, (disk, _)) =
        ([create_directory(), create_directory()], create_disk(SIZE, build_entry));
    let node = Node::open(&disk, &stores.each_ref().map(build_config));
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(2);
    std::fs::remove_dir_all(&stores[0]).unwrap();
    std::fs::create_dir(&stores[0]).unwrap();
    assert_eq!(node.log.read_entry(Position(7)).unwrap(), build_entry(7));
    node.run_tasks_during(|| wait_until(|| list_objects(&stores[0], "log").len() == 2));
    let [restored, original] = stores.each_ref().map(|store| {
        Vec::from_iter(list_objects(store, "log").iter().map(|path| std::fs::read(path).unwrap()))
    });
    assert!(restored == original);
}

#[test]
fn a_read_only_store_is_confirmed_only_while_it_is_intact() {
    let (store, (disk, _)) = (create_store(), create_disk(SIZE, build_entry));
    let archive = Node::open(&disk.deep_copy(), &[build_config(&store)]);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let node = Node::open(&disk, &[StoreConfig { read_only: true, ..build_config(&store) }]);
    node.stores.set_verification_demand([0..SIZE, 0..0, 0..0]);
    node.run_tasks_during(|| {
        wait_until(|| node.get_report(0).verified_ranges.first() == Some(&(0..SIZE)));
        edit_file(&list_objects(&store, "log")[0], |bytes| *bytes.last_mut().unwrap() ^= 1);
        wait_until(|| {
            node.get_report(0).status.damaged_positions.first() == Some(&(0..SUBTREE_LENGTH))
        });
        assert!(
            node.get_report(0).verified_ranges.iter().all(|range| range.start == SUBTREE_LENGTH)
        );
    });
    assert_eq!(node.stores.iter_traffic().map(|traffic| traffic.written_bytes).sum::<u64>(), 0);
}

/// Returns a node that has pruned its only subtree into two buckets, and the server of the first.
fn prune_into_buckets(scrub_interval_ms: u64) -> (Node, Server) {
    let servers = [Server::default(), Server::default()];
    let configs = servers.each_ref().map(|server| StoreConfig {
        scrub_interval_ms: Some(scrub_interval_ms),
        ..server.add_endpoint("s3://bucket")
    });
    let node = Node::open(&create_disk(SUBTREE_LENGTH, build_entry).0, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(1);
    (node, servers[0].clone())
}

/// MinIO responds with 503 for a bad checksum, and Amazon with 403 for an archival storage class.
#[test]
fn an_object_that_a_working_server_cannot_read_is_written_again() {
    let (node, server) = prune_into_buckets(500);
    node.run_tasks_during(|| {
        for (repair_count, failure) in (1..).zip([("/log/", 503), ("/log/", 403)]) {
            server.0.lock().read_failure = Some(failure);
            wait_until(|| node.get_report(0).status.repair_count == repair_count);
            assert_eq!(server.0.lock().read_failure, None);
        }
    });
}

#[test]
fn a_failed_read_of_a_client_starts_the_repair_and_its_failure_is_reported() {
    let (node, server) = prune_into_buckets(86_400_000);
    let read_bytes = node.count_read_bytes();
    node.run_tasks_during(|| {
        // A scrubber downloads one subtree at its start.
        wait_until(|| node.count_read_bytes() > read_bytes + (20 << 20));
        server.0.lock().write_failure = Some(("/log/", 507));
        server.0.lock().read_failure = Some(("/log/", 503));
        assert_eq!(node.log.read_entry(Position(7)).unwrap(), build_entry(7));
        wait_until(|| node.get_report(0).status.error.is_some_and(|error| error.contains("507")));
        server.0.lock().write_failure = None;
        wait_until(|| server.0.lock().read_failure.is_none());
    });
}

#[test]
fn an_outage_is_no_damage() {
    let (node, server) = prune_into_buckets(1);
    server.0.lock().read_failure = Some(("/bucket", 503));
    node.run_tasks_during(|| {
        wait_until(|| node.get_report(0).status.error.is_some());
        assert_eq!(node.log.read_entry(Position(7)).unwrap(), build_entry(7));
        assert_eq!(node.get_report(0).status.damaged_positions, []);
        server.0.lock().read_failure = None;
        node.wait_for_publication();
    });
    assert_eq!(node.get_report(0).status.repair_count, 0);
}
