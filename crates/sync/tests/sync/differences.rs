//! A catch-up that fetches only what has changed.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use handoff_chain::{
    Chain, ChunkChange, ChunkId, PageFingerprints, Snapshot, SnapshotBuilder, StoredChunk,
};
use handoff_ledger::Ledger;
use handoff_ledger::testing::*;
use handoff_signer::Keyring;
use handoff_sync::{
    CatchUpRequest, Message, ObjectStores, Request, Response, StoreReport, Synchronizer,
};
use handoff_types::*;

use crate::cluster::*;

const STATE_BYTES: usize = 48 * ACCOUNT_COUNT as usize;

/// Makes the servers respond to chunk requests only while the result is positive, and subtracts from it.
fn limit_chunk_bytes(cluster: &mut Cluster, byte_count: usize) -> Rc<Cell<usize>> {
    let remaining = Rc::new(Cell::new(byte_count));
    let result = remaining.clone();
    cluster.fault = Box::new(move |_, response| match &response {
        Response::Bytes(_) if remaining.get() == 0 => Some(Response::Unavailable),
        Response::Bytes(bytes) => {
            remaining.set(remaining.get().saturating_sub(bytes.len()));
            Some(response)
        }
        _ => Some(response),
    });
    result
}

#[test]
fn a_catch_up_receives_only_the_changed_pages() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(3);
    let remaining = limit_chunk_bytes(&mut cluster, STATE_BYTES);
    cluster.run_until(200, |cluster| cluster.installed_count == 1);
    let received_bytes = STATE_BYTES - remaining.get();
    assert!(received_bytes < STATE_BYTES / 30, "{received_bytes}");
}

#[test]
fn a_download_converges_although_each_snapshot_is_served_only_for_a_fifth_of_it() {
    let mut cluster = Cluster::with_chain(TestChain::new(8, build_parameters()), 1, 20);
    let commit_transfers = |cluster: &mut Cluster, recipients: &mut dyn Iterator<Item = u64>| {
        let chain = &mut cluster.chain;
        let transfers = recipients.map(|seed| chain.build_transaction(5, build_transfer(seed, 1)));
        let transfers = transfers.collect();
        chain.commit_block(transfers, None);
    };
    commit_transfers(&mut cluster, &mut (0..ACCOUNT_COUNT));
    cluster.chain.time_ms += 40_000;
    cluster.chain.finish_epoch();
    let mut snapshot_count = 0;
    while cluster.installed_count == 0 {
        // These change every chunk of balances.
        commit_transfers(&mut cluster, &mut (snapshot_count..ACCOUNT_COUNT).step_by(1000));
        cluster.chain.finish_epoch();
        cluster.publish_blocks();
        limit_chunk_bytes(&mut cluster, STATE_BYTES / 5);
        cluster.run_for(2000);
        snapshot_count += 1;
        assert!(snapshot_count < 8, "{:?}", cluster.get_client_status());
    }
    assert!(snapshot_count >= 4, "{snapshot_count}");
}

#[test]
fn a_chunk_is_fetched_whole_after_a_difference_that_omits_a_page() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(2);
    cluster.fault = Box::new(|_, response| match &response {
        Response::Bytes(bytes) if matches!(decode(bytes), Ok(ChunkChange::Difference(_))) => {
            Some(Response::Bytes(encode(&ChunkChange::Difference(Vec::new()))))
        }
        _ => Some(response),
    });
    cluster.run_until(3000, Cluster::is_client_current);
}

#[test]
fn a_node_with_a_large_state_fetches_the_blocks_of_three_short_epochs() {
    let mut cluster = Cluster::with_chain(TestChain::new(700_000, build_parameters()), 1, 20);
    cluster.run_epochs(3);
    cluster.run_until(1000, Cluster::is_client_current);
    assert_eq!(cluster.installed_count, 0);
}

/// The store has the table of one state. If `is_forged`, each chunk is that of the next index.
#[derive(Debug)]
struct SnapshotStore {
    state: Snapshot,
    is_forged: bool,
}

impl ObjectStores for SnapshotStore {
    fn set_verification_demand(&self, _: [Range<u64>; 3]) {}

    fn set_retained_start(&self, _: u64) {}

    fn list_reports(&self) -> Vec<StoreReport> {
        Vec::new()
    }

    fn is_restoring(&self) -> bool {
        false
    }

    fn read_chunks(self: Arc<Self>, ids: Vec<ChunkId>) -> Receiver<(ChunkId, StoredChunk)> {
        let (sender, receiver) = channel();
        for id in ids {
            let ChunkId::ApplicationTable(index) = id else { continue };
            let source = ChunkId::ApplicationTable(index + u32::from(self.is_forged));
            let mut chunk = StoredChunk::default();
            chunk.add_change(ChunkChange::Content(
                self.state.encode_chunk(source).unwrap_or(vec![1]),
            ));
            sender.send((id, chunk)).unwrap();
        }
        receiver
    }
}

#[test]
fn a_joiner_fetches_only_the_differences_from_an_honest_store_and_everything_after_a_forged_one() {
    let account_count = 70 * 4096;
    for is_forged in [false, true] {
        let mut cluster =
            Cluster::with_chain(TestChain::new(account_count, build_parameters()), 1, 20);
        let store = SnapshotStore { state: cluster.chain.ledger.take_snapshot(), is_forged };
        cluster.run_epochs(1);
        let (genesis, client) = (&cluster.chain.genesis, &mut cluster.nodes[CLIENT]);
        client.ledger = Chain::create_placeholder::<Ledger>(genesis).unwrap();
        client.synchronizer = Synchronizer::new(
            genesis,
            client.storage.clone(),
            client.ledger.take_snapshot(),
            Keyring(Vec::new()),
            None,
            Randomness::from_seed(1),
        );
        client.synchronizer.set_stores(Some(Arc::new(store)));
        let remaining = limit_chunk_bytes(&mut cluster, usize::MAX);
        cluster.run_until(1000, Cluster::is_client_current);
        let percent = (usize::MAX - remaining.get()) * 100 / (48 * account_count as usize);
        assert!(if is_forged { percent >= 95 } else { percent < 12 }, "{percent}%");
    }
}

fn send_message(cluster: &mut Cluster, message: &[u8]) -> Option<Response> {
    let (now, peer) = (cluster.get_time(), Peer::new([cluster.identities[CLIENT]]));
    let Node { synchronizer, transport, .. } = &mut cluster.nodes[0];
    synchronizer.handle_message(&peer, message, now, transport).unwrap();
    match Message::from_bytes(&transport.sent.pop()?.1) {
        Ok(Message::Response { response, .. }) => Some(response),
        _ => None,
    }
}

#[test]
fn observers_share_the_pinned_snapshots_of_a_large_state() {
    let mut cluster = Cluster::with_chain(TestChain::new(1 << 20, build_parameters()), 1, 20);
    let request = Request::CatchUp(CatchUpRequest {
        height: Height(0),
        log_size: 0,
        epoch: Epoch(0),
        accepts_blocks: false,
        generation_number: 0,
        max_page_bytes: 1,
        state_hash: None,
    });
    let heights = [(); 5].map(|()| {
        cluster.commit_transfers(1);
        cluster.publish_blocks();
        match send_message(&mut cluster, &Message::Request { id: 1, request }.to_bytes()) {
            Some(Response::Offer(offer)) => offer.checkpoint.checkpoint.height.0,
            response => panic!("expected an offer, found {response:?}"),
        }
    });
    assert_eq!(heights, [1, 2, 3, 3, 3]);
}

#[test]
fn mutated_fingerprints_get_a_response_that_is_no_larger_than_twice_the_chunk() {
    let mut cluster = Cluster::new(1, 20);
    cluster.commit_transfers(40);
    cluster.publish_blocks();
    let (client, chunk_id) = (&cluster.nodes[CLIENT].ledger, ChunkId::ApplicationTable(7));
    let mut builder = SnapshotBuilder::new(cluster.chain.ledger.compute_manifest(), client);
    builder.reuse_snapshot(client);
    let bytes = encode(&builder.compute_fingerprints(chunk_id, 5).unwrap());
    let max_bytes = 2 * cluster.chain.ledger.encode_chunk(chunk_id).unwrap().len();
    for bit in 0..8 * 24 {
        let mut mutated = bytes.clone();
        mutated[bit / 8] ^= 1 << (bit % 8);
        let Ok(fingerprints) = decode::<PageFingerprints>(&mutated) else { continue };
        let request = Message::ChangeRequest { id: 1, height: Height(1), chunk_id, fingerprints };
        cluster.elapsed += std::time::Duration::from_millis(10);
        let response = send_message(&mut cluster, &request.to_bytes());
        assert!(matches!(response, Some(Response::Bytes(bytes)) if bytes.len() <= max_bytes));
    }
}
