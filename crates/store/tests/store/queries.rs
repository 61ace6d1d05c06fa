//! What a node serves and restores from an intact store.

use std::num::NonZeroU64;

use handoff_storage::{ReadError, SUBTREE_LENGTH};
use handoff_store::StoreError;
use handoff_sync::ObjectStores;
use handoff_types::*;

use crate::fixtures::*;

const SIZE: u64 = 4 * SUBTREE_LENGTH + 100;

#[test]
fn a_pruned_node_responds_like_an_archive_without_downloading_a_subtree() {
    let (store, (disk, _)) = (create_directory(), create_disk(SIZE, build_entry));
    let configs = [build_config(&store)];
    let archive = Node::open(&disk.deep_copy(), &configs).storage.history;
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| {
        node.wait_for_publication();
        wait_until(|| disk.list_paths().contains(&"history/store-catalog-2".into()));
    });
    node.prune_subtrees(4);
    drop(node);

    let node = Node::open(&disk, &configs);
    assert!(node.storage.history.get_entry(Position(SIZE - 101)).is_err());
    let mut randomness = Randomness::from_seed(1);
    let sampled: Vec<_> = (0..20).map(|_| randomness.sample_u64() % SIZE).collect();
    for position in sampled.into_iter().chain([0, 63, 64, 65_535, 65_536, 262_143, SIZE - 1]) {
        let entry = build_entry(position);
        assert_eq!(node.log.read_entry(entry.position).unwrap(), entry);
        assert_eq!(node.find_position(&compute_id(&entry)).unwrap(), Some(position));
        let mut absent_id = compute_id(&entry);
        absent_id.0[31] ^= 1;
        assert_eq!(node.find_position(&absent_id).unwrap(), None);
        let recipient = entry.iter_accounts().nth(1).unwrap();
        assert_eq!(node.list_account_positions(recipient, 0..SIZE).unwrap(), [position]);
        for size in [position + 1 + randomness.sample_u64() % (SIZE - position), SIZE] {
            let expected = archive.prove_inclusion(entry.position, size).unwrap();
            assert_eq!(node.log.prove_inclusion(entry.position, size).unwrap(), expected);
            let old_size = NonZeroU64::new(position + 1).unwrap();
            let expected = archive.prove_consistency(old_size, size).unwrap();
            assert_eq!(node.log.prove_consistency(old_size, size).unwrap(), expected);
        }
    }
    assert_eq!(node.list_account_positions(&RARE_ACCOUNT, 0..SIZE).unwrap(), RARE_POSITIONS);
    assert_eq!(node.list_account_positions(&RARE_ACCOUNT, 8..196_609).unwrap(), [65_535, 196_608]);
    let expected: Vec<_> = (64_000..67_000).filter(|position| *position != 65_535).collect();
    assert_eq!(node.list_account_positions(&ACTIVE_ACCOUNT, 64_000..67_000).unwrap(), expected);
    let page = node.log.read_entries(Position(65_000), 1000).unwrap();
    assert_eq!(page, Vec::from_iter((65_000..65_536).map(build_entry)));
    assert!(node.count_read_bytes() < 8 << 20, "{} bytes", node.count_read_bytes());

    // The top index alone shows that an account has no entry: two headers and two pages.
    let node = Node::open(&disk, &configs);
    assert_eq!(node.list_account_positions(&PublicKey([9; 32]), 0..SIZE).unwrap(), [0; 0]);
    assert!(node.count_read_bytes() < 32 << 10, "{} bytes", node.count_read_bytes());
}

#[test]
fn a_joiner_serves_from_the_store_and_restores_what_it_retains() {
    let size = 4 * SUBTREE_LENGTH;
    let (store, (disk, frontier)) = (create_directory(), create_disk(size, build_entry));
    let archive = Node::open(&disk, &[build_config(&store)]);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let joiner = Node::join(&archive, &frontier, &[build_config(&store)]);
    assert_eq!(joiner.find_position(&compute_id(&build_entry(70_000))).unwrap(), Some(70_000));
    assert_eq!(joiner.list_account_positions(&RARE_ACCOUNT, 0..size).unwrap(), RARE_POSITIONS[..4]);
    let read_bytes = joiner.count_read_bytes();
    assert_eq!(joiner.list_account_positions(&RARE_ACCOUNT, 0..size).unwrap(), RARE_POSITIONS[..4]);
    assert!(joiner.count_read_bytes() - read_bytes < 1 << 20, "it downloads a subtree only once");

    let history = &joiner.storage.history;
    joiner.run_tasks_during(|| {
        for start in [2 * SUBTREE_LENGTH, 0] {
            joiner.stores.set_retained_start(start);
            wait_until(|| history.list_present().first() == Some(&(start..size)));
        }
    });
    for position in (0..size).step_by(997) {
        assert_eq!(history.get_entry(Position(position)).unwrap(), build_entry(position));
    }
}

#[test]
fn a_query_that_passes_the_stored_subtrees_fails_with_the_gap_that_follows_them() {
    let size = SUBTREE_LENGTH + 100;
    let (store, (disk, frontier)) = (create_directory(), create_disk(size, build_entry));
    let archive = Node::open(&disk, &[build_config(&store)]);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let joiner = Node::join(&archive, &frontier, &[build_config(&store)]);
    joiner.prune_subtrees(1);
    let entry = build_entry(SUBTREE_LENGTH + 50);
    let errors = [
        joiner.list_account_positions(entry.iter_accounts().nth(1).unwrap(), 0..size).err(),
        joiner.find_position(&compute_id(&entry)).err(),
        joiner.log.read_entry(entry.position).err(),
        joiner.log.prove_inclusion(Position(0), entry.position.0).err(),
    ];
    for error in errors {
        let Some(StoreError::Local(ReadError::Gap { position })) = error else {
            panic!("{error:?}, expected a gap")
        };
        assert!((SUBTREE_LENGTH..size).contains(&position.0), "the gap is at {position}");
    }
    assert_eq!(joiner.log.read_entry(Position(7)).unwrap(), build_entry(7));
}

#[test]
fn nodes_share_the_objects_of_one_history_and_none_of_another() {
    let (store, size) = (create_directory(), 2 * SUBTREE_LENGTH);
    let build_replaced_entry =
        |position| LogEntry { epoch: Epoch(position / 100_000), ..build_entry(position) };
    let configs = [build_config(&store)];
    let disks = [create_disk(size, build_entry).0, create_disk(size, build_replaced_entry).0];
    let nodes =
        [&disks[0].deep_copy(), &disks[0], &disks[1]].map(|disk| Node::open(disk, &configs));
    std::thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(|| node.run_tasks_during(|| node.wait_for_publication()));
        }
    });
    assert_eq!(list_objects(&store, "log").len(), 3);
    nodes.iter().for_each(|node| node.prune_subtrees(2));
    assert_eq!(nodes[0].log.read_entry(Position(100_000)).unwrap(), build_entry(100_000));
    assert_eq!(nodes[2].log.read_entry(Position(100_000)).unwrap(), build_replaced_entry(100_000));
}
