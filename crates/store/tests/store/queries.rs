//! What a node serves and restores from an intact store.

use std::num::NonZeroU64;

use handoff_storage::SUBTREE_LENGTH;
use handoff_store::{EpochRecord, SnapshotManifest, StateSource, StoreConfig};
use handoff_sync::ObjectStores;
use handoff_types::*;

use crate::fixtures::*;

const SIZE: u64 = 4 * SUBTREE_LENGTH + 100;

#[test]
fn a_pruned_node_answers_like_an_archive_without_downloading_a_subtree() {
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

struct OneEpoch(EpochRecord);

impl StateSource for OneEpoch {
    fn find_epoch(&self, epoch: Epoch) -> Option<EpochRecord> {
        (epoch == Epoch(0)).then(|| self.0.clone())
    }

    fn find_generation(&self, _: &SignedCheckpoint) -> Option<u64> {
        Some(0)
    }
}

fn write_snapshot(node: &Node, height: u64, hour: u64) {
    let checkpoint = Checkpoint {
        chain_id: CHAIN_ID,
        epoch: Epoch(0),
        height: Height(height),
        block_hash: Hash::default(),
        log_size: 0,
        log_root: Hash::default(),
        state_root: Hash::default(),
        timestamp_ms: hour * 3_600_000,
    };
    let signed = SignedCheckpoint { checkpoint, signature: Default::default() };
    node.storage
        .snapshots
        .write(Height(height), [encode(&signed), b"shared".to_vec(), encode(&height)])
        .unwrap();
}

#[test]
fn snapshots_of_two_days_share_their_equal_chunks() {
    let store = create_directory();
    let node = Node::open(&create_disk(0, build_entry).0, &[build_config(&store)]);
    let [validator_set_hash, transcript_hash] = [Hash([6; 32]), Hash([7; 32])];
    node.storage.blobs.put(validator_set_hash, b"set").unwrap();
    node.storage.blobs.put(transcript_hash, b"transcript").unwrap();
    let record = EpochRecord { handoff: None, validator_set_hash, transcript_hash };
    node.run_with_state(&OneEpoch(record.clone()), || {
        for day in 0..2 {
            write_snapshot(&node, day, day * 24);
            wait_until(|| list_objects(&store, "snapshots").len() as u64 > day);
        }
    });
    let read_objects =
        |kind| list_objects(&store, kind).into_iter().map(|path| std::fs::read(path).unwrap());
    assert_eq!(Vec::from_iter(read_objects("epochs")), [encode(&record)]);
    assert_eq!(Vec::from_iter(read_objects("blobs")), [&b"set"[..], b"transcript"]);
    assert_eq!(read_objects("chunks").count(), 3);
    let manifest: SnapshotManifest =
        decode(&read_objects("snapshots").next_back().unwrap()).unwrap();
    let expected =
        [&b"shared"[..], &encode(&1u64)].map(|chunk| handoff_crypto::hash_parts(&[chunk]));
    assert_eq!(manifest.chunk_hashes, expected);
}

#[test]
fn one_of_several_nodes_publishes_the_snapshot_and_altered_epochs_are_written_again() {
    let store = create_directory();
    let configs = [StoreConfig { scrub_interval_ms: Some(1), ..build_config(&store) }];
    let hash = Hash([6; 32]);
    let source =
        OneEpoch(EpochRecord { handoff: None, validator_set_hash: hash, transcript_hash: hash });
    let nodes = [1, 2, 3].map(|height| {
        let node = Node::open(&create_disk(0, build_entry).0, &configs);
        node.storage.blobs.put(hash, b"blob").unwrap();
        write_snapshot(&node, height, 0);
        node
    });
    std::thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(|| {
                node.run_with_state(&source, || {
                    wait_until(|| !list_objects(&store, "snapshots").is_empty())
                })
            });
        }
    });
    assert_eq!(["snapshots", "chunks"].map(|kind| list_objects(&store, kind).len()), [1, 2]);
    let paths = ["epochs", "blobs"].map(|kind| list_objects(&store, kind).remove(0));
    let read_objects = || paths.each_ref().map(|path| std::fs::read(path).unwrap());
    let originals = read_objects();
    paths.iter().for_each(|path| edit_file(path, |bytes| bytes[1] ^= 1));
    nodes[0].run_with_state(&source, || wait_until(|| read_objects() == originals));
}
