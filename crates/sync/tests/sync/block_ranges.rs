//! Catching up with a chain whose blocks outweigh one page for each round trip, or most of the link.

use std::cell::Cell;
use std::rc::Rc;

use handoff_chain::Chain;
use handoff_ledger::Ledger;
use handoff_signer::Keyring;
use handoff_sync::{Response, SyncStage, Synchronizer};
use handoff_types::*;

use crate::cluster::*;

/// The client is downloading a snapshot, which `block_count` blocks of `transfer_count` transfers follow.
fn build_outdated_download(round_trip_ms: u64, block_count: u64, transfer_count: u64) -> Cluster {
    let mut cluster = Cluster::new(1, round_trip_ms);
    cluster.run_epochs(2);
    cluster.run_until(1000, |cluster| {
        cluster.get_client_status().stage == SyncStage::FetchingSnapshot
    });
    cluster.run_for(round_trip_ms / 2 + 10);
    for _ in 0..block_count {
        cluster.commit_transfers(transfer_count);
        // The blocks are 200 ms apart.
        cluster.chain.time_ms -= 800;
    }
    cluster.publish_blocks();
    cluster
}

/// Sums the sizes of the responses that `is_counted` selects.
fn count_bytes(cluster: &mut Cluster, is_counted: fn(&Response) -> bool) -> Rc<Cell<usize>> {
    let byte_count = Rc::new(Cell::new(0));
    let counter = byte_count.clone();
    cluster.fault = Box::new(move |_, response| {
        counter.update(|count| {
            count + usize::from(is_counted(&response)) * get_encoded_size(&response)
        });
        Some(response)
    });
    byte_count
}

#[test]
fn blocks_follow_a_snapshot_at_twice_the_peak_rate_although_the_peers_prune() {
    // These have 33 MB, which the chain commits in 2 s at 100,000 transfers a second.
    let mut cluster = build_outdated_download(250, 50, 4000);
    let height = cluster.chain.ledger.get_head().height;
    for node in &cluster.nodes[..CLIENT] {
        node.storage.journal.prune_below(height).unwrap();
    }
    let backfilled_bytes =
        count_bytes(&mut cluster, |response| matches!(response, Response::LogPage(_)));
    cluster.run_until(500, |cluster| cluster.installed_count == 1);
    cluster.run_until(1050, Cluster::is_client_current);
    assert_eq!((cluster.installed_count, backfilled_bytes.get()), (1, 0));
    cluster.run_until(3000, |cluster| cluster.get_client_status().missing_entry_count == 0);

    cluster.run_for(21_000);
    let journal = &cluster.nodes[0].storage.journal;
    journal.prune_below(height).unwrap();
    assert!(journal.read_committed(Height(height.0 - 10), 0).unwrap().is_none());
}

#[test]
fn a_slow_link_is_used_fully_after_the_first_page() {
    for bytes_per_s in [3_000_000, 1_000_000] {
        let mut cluster = build_outdated_download(50, 400, 400);
        cluster.run_until(500, |cluster| cluster.installed_count == 1);
        cluster.client_bytes_per_s = Some(bytes_per_s);
        // Repeated requests compete with the first page, which has 4 MiB.
        let byte_count =
            400 * get_encoded_size(&cluster.chain.history.last().unwrap().0) + (4 << 20);
        let timeout_ms = byte_count * 1000 / (bytes_per_s * 19 / 20);
        cluster.run_until(timeout_ms as u64, Cluster::is_client_current);
        assert_eq!(cluster.installed_count, 1);
    }
}

#[test]
fn the_blocks_that_the_replica_holds_are_not_fetched() {
    let mut cluster = build_outdated_download(50, 40, 100);
    let height = Height(cluster.chain.ledger.get_head().height.0 - 30);
    cluster.nodes[CLIENT].synchronizer.set_first_held_height(Some(height.next()));
    cluster.run_until(500, |cluster| cluster.nodes[CLIENT].ledger.get_head().height == height);
}

#[test]
fn one_honest_peer_suffices_among_peers_with_false_ranges() {
    for kind in 0..7 {
        let mut cluster = build_outdated_download(50, 30, 1000);
        cluster.run_until(500, |cluster| cluster.installed_count == 1);
        cluster.fault = Box::new(move |server, mut response| {
            if let (0..3, Response::BlockRange(range)) = (server, &mut response) {
                match kind {
                    0 => return None,
                    1 => return Some(Response::Unavailable),
                    2 => range.blocks.clear(),
                    3 => range.blocks.truncate(1),
                    4 => range.blocks.reverse(),
                    5 => range.last_height = Height(u64::MAX),
                    _ => *range.blocks.last_mut()?.last_chunk_mut::<100>()?.first_mut()? ^= 1,
                }
            }
            Some(response)
        });
        cluster.run_until(5000, Cluster::is_client_current);
    }
}

#[test]
fn a_link_that_takes_ten_seconds_for_a_chunk_carries_few_repetitions() {
    let mut cluster = Cluster::new(1, 50);
    cluster.run_epochs(2);
    let chunk_bytes = count_bytes(&mut cluster, |response| matches!(response, Response::Bytes(_)));
    // Without the opening balances, the client needs whole chunks.
    let (genesis, client) = (&cluster.chain.genesis, &mut cluster.nodes[CLIENT]);
    client.ledger = Chain::create_placeholder::<Ledger>(genesis).unwrap();
    let (storage, state) = (client.storage.clone(), client.ledger.take_snapshot());
    client.synchronizer = Synchronizer::new(
        genesis,
        storage,
        state,
        Keyring(Vec::new()),
        None,
        Randomness::from_seed(1),
    );
    cluster.client_bytes_per_s = Some(20_000);
    // The balances take 72 s to transmit.
    cluster.run_until(100_000, |cluster| cluster.installed_count == 1);
    assert!(chunk_bytes.get() < 2_200_000, "{}", chunk_bytes.get());
}

#[test]
fn a_slow_executor_causes_no_repeated_requests() {
    let mut cluster = build_outdated_download(50, 60, 1000);
    cluster.run_until(500, |cluster| cluster.installed_count == 1);
    cluster.execution_delay = std::time::Duration::from_secs(2);
    cluster.nodes[CLIENT].synchronizer.set_replica_busy(true);
    let block_bytes = count_bytes(&mut cluster, |response| {
        matches!(response, Response::Blocks(_) | Response::BlockRange(_))
    });
    cluster.run_until(20_000, Cluster::is_client_current);
    assert!(block_bytes.get() < 60 * 170_000, "{}", block_bytes.get());
}

#[test]
fn a_snapshot_replaces_the_only_peer_with_the_blocks_if_that_is_slower_than_the_chain() {
    // That peer sends one block of 200 ms in each round trip.
    let mut cluster = build_outdated_download(400, 300, 200);
    cluster.run_until(1000, |cluster| cluster.installed_count == 1);
    cluster.fault = Box::new(|server, response| match response {
        Response::BlockRange(_) if server < 3 => Some(Response::Unavailable),
        Response::BlockRange(mut range) => {
            range.blocks.truncate(1);
            Some(Response::BlockRange(range))
        }
        response => Some(response),
    });
    cluster.run_until(12_000, |cluster| {
        cluster.get_client_status().stage == SyncStage::FetchingSnapshot
    });
}
