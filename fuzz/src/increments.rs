//! The changes between two states: on disk, between peers and in a store.

use std::sync::LazyLock;

use handoff_chain::{
    Chain, ChunkChange, ChunkId, PageFingerprints, PartReader, Snapshot, SnapshotBuilder,
};
use handoff_ledger::Ledger;
use handoff_store::SnapshotCatalog;
use handoff_types::{decode, encode};

use crate::fixtures::CHAIN;
use crate::limit_allocation;

const CHUNK_ID: ChunkId = ChunkId::ApplicationTable(0);

static GENESIS_STATE: LazyLock<Snapshot> = LazyLock::new(|| {
    Chain::from_genesis::<Ledger>(&CHAIN.genesis, &CHAIN.balances).unwrap().take_snapshot()
});

fn wrap_part(bytes: Vec<u8>) -> PartReader<'static> {
    Box::new(move || Ok(Some(bytes)))
}

fn create_builder() -> SnapshotBuilder {
    let mut builder = SnapshotBuilder::new(CHAIN.ledger.compute_manifest(), &GENESIS_STATE);
    builder.reuse_snapshot(&GENESIS_STATE);
    builder
}

/// The first byte selects the part of an increment that the rest replaces. Part 1 is the manifest.
/// The rest is also read as each other format.
pub fn check_increment(input: &[u8]) {
    let Some((&index, bytes)) = input.split_first() else { return };
    let mut parts = Vec::from_iter(CHAIN.ledger.encode_increment(&GENESIS_STATE));
    if let Some(part) = parts.get_mut(usize::from(index)) {
        *part = bytes.to_vec();
        let [base, increment] = [Vec::from_iter(GENESIS_STATE.encode_chunks()), parts]
            .map(|parts| parts.into_iter().map(wrap_part));
        let load_chain = || Chain::from_increments::<Ledger, _>(base, vec![increment], None);
        if let Ok(chain) = limit_allocation(bytes, load_chain) {
            let is_same_state = chain.compute_checkpoint() == CHAIN.ledger.compute_checkpoint();
            assert!(index == 1 || is_same_state, "part {index} changed the state");
        }
    }
    if let Ok(change) = decode::<ChunkChange>(bytes) {
        let mut builder = create_builder();
        let verifier = builder.create_verifier(CHUNK_ID).unwrap();
        if let Ok(chunk) = limit_allocation(bytes, || verifier.verify_change(&change)) {
            builder.insert_chunk(chunk);
            assert!(builder.has_chunk(CHUNK_ID));
        }
    }
    if let Ok(fingerprints) = decode::<PageFingerprints>(bytes) {
        let change =
            limit_allocation(bytes, || CHAIN.ledger.encode_change(CHUNK_ID, &fingerprints));
        assert!(change.is_some());
    }
    limit_allocation(bytes, || CHAIN.ledger.compare_chunk(CHUNK_ID, bytes));
    limit_allocation(bytes, || decode::<SnapshotCatalog>(bytes).ok());
}

pub fn list_increments() -> Vec<Vec<u8>> {
    let fingerprints = create_builder().compute_fingerprints(CHUNK_ID, 1).unwrap();
    let change = CHAIN.ledger.encode_change(CHUNK_ID, &fingerprints).unwrap();
    let parts = CHAIN.ledger.encode_increment(&GENESIS_STATE);
    let parts = parts.chain([encode(&fingerprints), encode(&change)]).zip(0..);
    parts.map(|(part, index)| [vec![index], part].concat()).collect()
}
