//! The epochs and the daily snapshots in a store.

use std::path::Path;

use handoff_chain::{ChunkId, Snapshot, SnapshotBuilder};
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
use handoff_store::{EpochRecord, SnapshotCatalog, StateSource, StoreConfig};
use handoff_sync::ObjectStores;
use handoff_types::*;

use crate::fixtures::*;

const ACCOUNT_COUNT: u64 = 5 * 4096;
const STATE_BYTES: u64 = 48 * ACCOUNT_COUNT;
const BLOB_HASH: Hash = Hash([6; 32]);

/// A state with one epoch, whose set and transcript are the same blob.
struct FixedState(Snapshot);

impl StateSource for FixedState {
    fn find_epoch(&self, epoch: Epoch) -> Option<EpochRecord> {
        let (validator_set_hash, transcript_hash) = (BLOB_HASH, BLOB_HASH);
        (epoch == Epoch(0)).then_some(EpochRecord {
            handoff: None,
            validator_set_hash,
            transcript_hash,
        })
    }

    fn find_newest_state(&self) -> Option<Snapshot> {
        Some(self.0.clone())
    }

    fn find_newest_checkpoint(&self) -> Option<SignedCheckpoint> {
        let checkpoint = self.0.compute_checkpoint();
        Some(SignedCheckpoint { checkpoint, signature: Default::default() })
    }
}

fn open_node(configs: &[StoreConfig]) -> Node {
    let node = Node::open(&create_disk(0, build_entry).0, configs);
    node.storage.blobs.put(BLOB_HASH, b"blob").unwrap();
    node
}

/// Commits a transfer from each of `senders`, one day later and with a short expiry.
fn run_day(chain: &mut TestChain, senders: impl Iterator<Item = u64>) -> FixedState {
    chain.time_ms += 86_400_000;
    let transfers = senders.map(|sender| chain.build_transaction(sender, build_transfer(7, 1)));
    let transfers = transfers.collect();
    chain.commit_block(transfers, None);
    chain.time_ms += 60_000;
    chain.commit_block(Vec::new(), None);
    FixedState(chain.ledger.take_snapshot())
}

/// Lets a new node publish `state`. Returns the bytes that it has written and read.
fn publish_state(store: &Path, state: &FixedState) -> (u64, u64) {
    let (node, count) = (open_node(&[build_config(store)]), list_objects(store, "snapshots").len());
    node.run_with_state(state, || wait_until(|| list_objects(store, "snapshots").len() > count));
    let traffic = node.stores.iter_traffic().next().unwrap();
    (traffic.written_bytes, traffic.read_bytes)
}

/// Returns the chunks of `state` that the newest snapshot in `stores` does not supply.
fn list_missing_chunks(stores: &[&Path], state: &FixedState) -> Vec<ChunkId> {
    let node = open_node(&Vec::from_iter(stores.iter().map(build_config)));
    let mut builder = SnapshotBuilder::new(state.0.compute_manifest(), &state.0);
    for (id, chunk) in node.stores.clone().read_chunks(builder.iter_missing_chunks().collect()) {
        builder
            .insert_chunk(builder.create_verifier(id).unwrap().decode_unverified(&chunk).unwrap());
    }
    builder.iter_missing_chunks().collect()
}

#[test]
fn each_further_snapshot_costs_what_has_changed_and_can_be_read() {
    let (store, mut chain) =
        (create_directory(), TestChain::new(ACCOUNT_COUNT, build_parameters()));
    let state = run_day(&mut chain, 0..1);
    assert!(publish_state(store.path(), &state).0 > STATE_BYTES);
    assert_eq!(list_missing_chunks(&[store.path()], &state), []);
    for (sender_count, max_written_percent, max_read_percent) in
        [(0, 2, 65), (1, 2, 65), (ACCOUNT_COUNT, 25, 110), (ACCOUNT_COUNT, 25, 110)]
    {
        let state = run_day(&mut chain, 0..sender_count);
        let (written_bytes, read_bytes) = publish_state(store.path(), &state);
        assert!(written_bytes < STATE_BYTES * max_written_percent / 100, "{written_bytes}");
        assert!(read_bytes < STATE_BYTES * max_read_percent / 100, "{read_bytes}");
        assert_eq!(list_missing_chunks(&[store.path()], &state), []);
    }
    let newest = std::fs::read(list_objects(&store, "snapshots").pop().unwrap()).unwrap();
    let catalog: SnapshotCatalog = decode(&newest).unwrap();
    assert_eq!(catalog.manifest.compute_state_root(), catalog.checkpoint.checkpoint.state_root);
}

#[test]
fn damaged_objects_are_read_from_another_store_and_replaced_by_the_next_snapshot() {
    let directories = [create_directory(), create_directory()];
    let stores = directories.each_ref().map(|directory| directory.path());
    let mut chain = TestChain::new(ACCOUNT_COUNT, build_parameters());
    let state = run_day(&mut chain, 0..1);
    stores.iter().for_each(|store| _ = publish_state(store, &state));
    let mut objects = list_objects(stores[0], "chunks");
    objects.retain(|path| path.metadata().unwrap().len() == 48 * 4096);
    edit_file(&objects[0], |bytes| bytes[100] ^= 1);
    std::fs::remove_file(&objects[1]).unwrap();
    assert_eq!(list_missing_chunks(&stores[..1], &state).len(), 2);
    assert_eq!(list_missing_chunks(&stores, &state), []);

    let next_state = run_day(&mut chain, (0..ACCOUNT_COUNT).step_by(4096));
    publish_state(stores[0], &next_state);
    assert_eq!(list_missing_chunks(&stores[..1], &next_state), []);
    edit_file(&list_objects(stores[0], "snapshots")[1], |bytes| bytes.truncate(100));
    assert_eq!(list_missing_chunks(&stores[..1], &state).len(), 2);
}

#[test]
fn one_of_several_nodes_publishes_the_snapshot_and_altered_epochs_are_written_again() {
    let (store, mut chain) = (create_directory(), TestChain::new(8, build_parameters()));
    let configs = [StoreConfig { scrub_interval_ms: Some(1), ..build_config(&store) }];
    let nodes = [(); 3].map(|()| {
        chain.commit_action(5, build_transfer(6, 1));
        (open_node(&configs), FixedState(chain.ledger.take_snapshot()))
    });
    std::thread::scope(|scope| {
        for (node, state) in &nodes {
            scope.spawn(|| {
                node.run_with_state(state, || {
                    wait_until(|| !list_objects(&store, "snapshots").is_empty())
                })
            });
        }
    });
    let (node, state) = &nodes[0];
    let expected = [1, state.0.compute_manifest().get_chunk_count()];
    assert_eq!(["snapshots", "chunks"].map(|kind| list_objects(&store, kind).len()), expected);
    let paths = ["epochs", "blobs"].map(|kind| list_objects(&store, kind).remove(0));
    let read_objects = || paths.each_ref().map(|path| std::fs::read(path).unwrap());
    let originals = read_objects();
    assert_eq!(originals, [encode(&state.find_epoch(Epoch(0)).unwrap()), b"blob".to_vec()]);
    paths.iter().for_each(|path| edit_file(path, |bytes| bytes[1] ^= 1));
    node.run_with_state(state, || wait_until(|| read_objects() == originals));
}
