use std::time::Duration;

use handoff_ledger::testing::*;
use handoff_sync::{Response, SyncStage};
use handoff_types::*;

use crate::cluster::*;

fn is_fetching_snapshot(cluster: &Cluster) -> bool {
    cluster.get_client_status().stage == SyncStage::FetchingSnapshot
}

#[test]
fn node_slightly_behind_fetches_blocks_across_a_switch() {
    let mut cluster = Cluster::new(1, 250);
    cluster.run_epochs(1);
    cluster.commit_transfers(10);
    cluster.publish_blocks();
    cluster.run_until(2 * 250 + 50, Cluster::is_client_current);
    cluster.run_for(10);
    assert_eq!((cluster.installed_count, cluster.get_client_status().stage), (0, SyncStage::Idle));
}

#[test]
fn node_fetches_blocks_that_are_smaller_than_the_balances_and_the_replay_window() {
    let mut cluster = Cluster::new(1, 20);
    // These take 6.6 MB as blocks and 1.6 MB in the replay window. The balances take 1.4 MB.
    (0..40).for_each(|_| cluster.commit_transfers(1000));
    cluster.publish_blocks();
    cluster.run_until(2000, Cluster::is_client_current);
    assert_eq!(cluster.installed_count, 0);
}

#[test]
fn the_page_after_a_long_one_is_fetched_during_its_execution_and_again_if_it_is_lost() {
    // The first two would take 1,000 ms without the overlap. After the loss, the pages are short.
    for (round_trip_ms, execution_ms, is_lost, timeout_ms) in
        [(200, 300, false, 850), (300, 200, false, 850), (100, 700, true, 5000)]
    {
        let mut cluster = Cluster::new(1, round_trip_ms);
        cluster.execution_delay = Duration::from_millis(execution_ms);
        // These take two pages.
        (0..40).for_each(|_| cluster.commit_transfers(1000));
        cluster.publish_blocks();
        let mut page_count = 0;
        cluster.fault = Box::new(move |_, response| {
            page_count +=
                u32::from(matches!(response, Response::Blocks(_) | Response::BlockRange(_)));
            (!is_lost || page_count != 2).then_some(response)
        });
        cluster.run_until(timeout_ms, Cluster::is_client_current);
        assert_eq!(cluster.installed_count, 0);
    }
}

#[test]
fn node_five_epochs_behind_needs_three_round_trips() {
    let mut cluster = Cluster::new(1, 250);
    cluster.run_epochs(5);
    cluster.chain.commit_action(5, build_transfer(6, 1));
    cluster.publish_blocks();
    cluster.run_until(3 * 250 + 50, Cluster::is_client_current);
    assert_eq!(cluster.installed_count, 1);
    assert!((0..CLIENT).all(|server| cluster.served_counts[&server] > 0), "all peers serve chunks");
}

#[test]
fn node_fetches_a_snapshot_if_the_blocks_are_pruned() {
    let mut cluster = Cluster::new(1, 20);
    (0..8).for_each(|_| cluster.commit_transfers(1000));
    cluster.publish_blocks();
    cluster.nodes.iter().for_each(|node| node.storage.journal.prune_below(Height(8)).unwrap());
    cluster.run_until(200, Cluster::is_client_current);
    assert_eq!(cluster.installed_count, 1);
}

#[test]
fn one_honest_peer_suffices_among_silent_or_lying_ones() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, 50);
        cluster.run_epochs(1 + seed % 2);
        cluster.commit_transfers(10);
        cluster.publish_blocks();
        let substitutes = [None, Some(Response::Unavailable), Some(Response::Handoffs(Vec::new()))];
        cluster.fault = match substitutes.get(seed as usize / 2).cloned() {
            Some(lie) => Box::new(
                move |server, response| if server == 3 { Some(response) } else { lie.clone() },
            ),
            None => build_mutation_fault(3, seed),
        };
        cluster.run_until(15_000, Cluster::is_client_current);
    }
}

#[test]
fn peers_that_failed_are_asked_again() {
    let mut cluster = Cluster::new(1, 50);
    cluster.run_epochs(2);
    cluster.fault = build_mutation_fault(4, 1);
    cluster.run_for(20_000);
    assert_eq!(cluster.installed_count, 0);
    cluster.fault = build_mutation_fault(0, 1);
    cluster.run_until(9000, Cluster::is_client_current);
}

#[test]
fn peer_that_is_always_busy_does_not_hold_the_download() {
    let mut cluster = Cluster::new(1, 50);
    cluster.run_epochs(2);
    cluster.fault = Box::new(|server, response| match response {
        Response::Bytes(_) if server < 3 => Some(Response::Busy),
        response => Some(response),
    });
    cluster.run_until(1000, Cluster::is_client_current);
}

#[test]
fn pinned_snapshot_outlives_a_handoff_during_the_download() {
    let mut cluster = Cluster::new(1, 250);
    cluster.run_epochs(2);
    cluster.run_until(300, is_fetching_snapshot);
    cluster.run_epochs(2);
    cluster.run_until(1000, |cluster| cluster.installed_count == 1);
    assert_eq!(cluster.nodes[CLIENT].ledger.get_view().get_epoch(), Epoch(2));
    cluster.run_until(1000, Cluster::is_client_current);
}

#[test]
fn stalled_download_keeps_its_unchanged_chunks() {
    let mut cluster = Cluster::new(1, 50);
    cluster.run_epochs(2);
    let mut remaining_count = 9;
    cluster.fault = Box::new(move |_, response| {
        remaining_count -= i32::from(matches!(response, Response::Bytes(_)));
        (remaining_count >= 0).then_some(response)
    });
    cluster.run_for(8000);
    assert_eq!(cluster.installed_count, 0);
    cluster.chain.time_ms += 1000;
    cluster.chain.commit_action(5, build_transfer(6, 1));
    cluster.publish_blocks();
    cluster.fault = build_mutation_fault(0, 1);
    cluster.run_until(9000, is_fetching_snapshot);
    let status = cluster.get_client_status();
    assert!(status.missing_chunk_count + 5 <= status.chunk_count, "{status:?}");
    cluster.run_until(9000, Cluster::is_client_current);
}

#[test]
fn responses_that_arrive_after_their_timeout_still_count() {
    let mut cluster = Cluster::new(1, 10);
    cluster.round_trip = std::time::Duration::from_secs(5);
    cluster.run_epochs(2);
    cluster.commit_transfers(10);
    cluster.publish_blocks();
    cluster.run_until(60_000, Cluster::is_client_current);
}

/// The client's history has the chain's first entry with `timestamp_offset_ms` added to its time.
fn build_cluster_with_stored_entry(timestamp_offset_ms: u64) -> Cluster {
    let mut cluster = Cluster::new(1, 250);
    cluster.run_epochs(3);
    let executed = &cluster.chain.history[0].1;
    let mut entry = executed.entries[0].clone();
    entry.timestamp_ms += timestamp_offset_ms;
    let (history, leaf_hash) = (&cluster.nodes[CLIENT].storage.history, entry.compute_leaf_hash());
    history.append(&[entry], &executed.ids[..1], &[leaf_hash]).unwrap();
    cluster
}

#[test]
fn snapshot_of_another_log_is_not_installed_if_one_peer_proves_the_conflict() {
    let mut cluster = build_cluster_with_stored_entry(1);
    cluster.is_conflict_expected = true;
    cluster.fault = Box::new(|server, response| match response {
        Response::LogPage(_) if server < 3 => Some(Response::Unavailable),
        response => Some(response),
    });
    cluster.run_until(3000, |cluster| cluster.nodes[CLIENT].storage.check_conflict().is_err());
    assert_eq!(cluster.installed_count, 0);
    assert!(!cluster.has_contradicting_evidence);
}

#[test]
fn snapshot_of_the_same_log_is_installed_at_once_or_after_a_timeout_without_a_valid_page() {
    for (has_valid_pages, timeout_ms) in [(true, 2 * 250 + 50), (false, 2 * 250 + 3050)] {
        let mut cluster = build_cluster_with_stored_entry(0);
        cluster.fault = Box::new(move |_, mut response| {
            if let (Response::LogPage(page), false) = (&mut response, has_valid_pages) {
                page.frontier = merkle::Frontier::from_peaks(1, vec![Hash::default()]).unwrap();
            }
            Some(response)
        });
        cluster.run_until(timeout_ms, |cluster| cluster.installed_count == 1);
    }
}

#[test]
fn snapshot_of_another_log_is_not_installed_while_its_peers_withhold_the_log_page() {
    let mut cluster = build_cluster_with_stored_entry(1);
    cluster.is_conflict_expected = true;
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_for(10_000);
    assert_eq!(cluster.installed_count, 0, "the snapshot of another log is installed");
}

#[test]
fn only_silent_peers_with_more_than_a_third_of_the_stake_delay_a_snapshot_indefinitely() {
    for (silent_count, duration_ms, expected_count) in [(1, 4000, 1), (2, 40_000, 0)] {
        let mut cluster = build_cluster_with_stored_entry(0);
        cluster.fault = Box::new(move |server, response| match response {
            Response::LogPage(_) => (server >= silent_count).then_some(Response::Unavailable),
            response => Some(response),
        });
        cluster.run_for(duration_ms);
        assert_eq!(cluster.installed_count, expected_count, "{silent_count} silent peers");
        cluster.fault = build_mutation_fault(0, 1);
        cluster.run_until(10_000, Cluster::is_client_current);
    }
}

/// Returns whether a client whose own fork has `handoff_count` handoffs finds the conflict.
fn detect_fork(handoff_count: usize) -> bool {
    detect_fork_of_servers(handoff_count, CLIENT)
}

/// Only the first `server_count` servers respond.
fn detect_fork_of_servers(handoff_count: usize, server_count: usize) -> bool {
    let mut cluster = Cluster::new(1, 20);
    cluster.fault = Box::new(move |server, response| (server < server_count).then_some(response));
    cluster.is_conflict_expected = true;
    cluster.run_epochs(3);
    let mut fork = TestChain::new(ACCOUNT_COUNT, build_parameters());
    fork.commit_action(5, build_transfer(6, 2));
    (0..handoff_count).for_each(|_| fork.finish_epoch());
    for (block, _) in &fork.history {
        cluster.nodes[CLIENT].apply_block(block);
    }
    (0..2000).any(|_| {
        cluster.run_for(5);
        cluster.has_contradicting_evidence
            || cluster.nodes[CLIENT].storage.check_conflict().is_err()
    })
}

#[test]
fn forks_that_have_each_passed_a_handoff_detect_their_conflict() {
    assert!(detect_fork(0));
    assert!(detect_fork(1), "the fork is undetected after its own handoff");
}

#[test]
fn a_handoff_of_a_retired_key_stops_a_node_only_with_more_than_a_third_of_the_stake() {
    assert!(!detect_fork_of_servers(2, 1));
    assert!(detect_fork_of_servers(2, 2));
}

/// Catches up on a link of 100 kB/s, within `max_factor` times the transmission time of the blocks.
fn fetch_blocks_on_slow_link(block_count: u64, transfer_count: u64, max_factor: u64) {
    let mut cluster = Cluster::new(1, 50);
    (0..block_count).for_each(|_| cluster.commit_transfers(transfer_count));
    cluster.publish_blocks();
    cluster.client_bytes_per_s = Some(100_000);
    let blocks = cluster.chain.history.iter();
    let byte_count: usize = blocks.map(|(block, _)| get_encoded_size(block)).sum();
    cluster.run_until(max_factor * byte_count as u64 / 100, Cluster::is_client_current);
}

#[test]
fn a_slow_link_carries_small_blocks_in_three_times_their_transmission_time() {
    fetch_blocks_on_slow_link(80, 250, 3);
}

#[test]
fn a_slow_link_carries_at_most_one_copy_of_a_large_block_from_each_peer() {
    fetch_blocks_on_slow_link(4, 6000, CLIENT as u64 + 1);
}

#[test]
fn a_slow_link_carries_a_snapshot() {
    let mut cluster = Cluster::new(1, 50);
    cluster.run_epochs(2);
    cluster.client_bytes_per_s = Some(100_000);
    // The balances take 15 s to transmit.
    cluster.run_until(60_000, |cluster| cluster.installed_count == 1);
}

/// A recovery has discarded the history of node 3, which the key of genesis has signed too. A node
/// that lacks the generation cannot tell the histories apart, so it serves no entry before its barrier.
#[test]
fn an_empty_node_that_knows_the_generation_installs_no_discarded_history() {
    for is_server_honest in [true, false] {
        let mut cluster = Cluster::with_chain(build_history(Some(1), 1), 1, 20);
        let mut discarded = Cluster::with_chain(build_history(None, 3), 1, 20);
        [&mut cluster, &mut discarded].into_iter().for_each(Cluster::publish_blocks);
        let lineage = cluster.chain.ledger.get_view().lineage.clone();
        cluster.nodes[3] = discarded.nodes.remove(3);
        cluster.nodes[CLIENT].synchronizer.adopt_lineage(&lineage);
        if !is_server_honest {
            cluster.nodes[3].synchronizer.adopt_lineage(&lineage);
        }
        cluster.silent_nodes = vec![0, 1, 2];
        cluster.run_for(10_000);
        let has_downloaded = cluster.served_counts.get(&3).is_some_and(|count| *count > 0);
        assert_eq!((has_downloaded, cluster.installed_count), (!is_server_honest, 0));
        cluster.silent_nodes.clear();
        cluster.run_until(30_000, Cluster::is_client_current);
    }
}

/// The discarded log differs from the node's, and the key of the node's epoch has signed it.
#[test]
fn a_discarded_snapshot_from_a_dishonest_peer_stops_no_recovered_node() {
    let mut cluster = Cluster::with_chain(build_history(Some(1), 2), 1, 20);
    let mut discarded = Cluster::with_chain(build_history(None, 0), 1, 20);
    discarded.run_epochs(3);
    for (block, _) in &cluster.chain.history[..2] {
        cluster.nodes[CLIENT].apply_block(block);
    }
    cluster.nodes[3] = discarded.nodes.remove(3);
    cluster.nodes[3].synchronizer.adopt_lineage(&cluster.chain.ledger.get_view().lineage);
    cluster.silent_nodes = vec![0, 1, 2];
    cluster.run_for(10_000);
    assert!(cluster.served_counts[&3] > 0);
    assert_eq!(cluster.installed_count, 0);
}

/// Returns whether a client whose fork has `handoff_count` handoffs records a conflict. The servers
/// are in epoch 1, and only the first `server_count` of them respond.
fn detect_earlier_fork(handoff_count: usize, server_count: usize) -> bool {
    let mut cluster = Cluster::new(1, 20);
    cluster.silent_nodes = (server_count..CLIENT).collect();
    cluster.is_conflict_expected = true;
    cluster.run_epochs(1);
    let mut fork = TestChain::new(ACCOUNT_COUNT, build_parameters());
    (0..handoff_count).for_each(|_| fork.finish_epoch());
    run_fork_check(cluster, &fork)
}

/// Gives the client the blocks of `fork`, and returns whether its check of node 0 ends in a conflict.
fn run_fork_check(mut cluster: Cluster, fork: &TestChain) -> bool {
    for (block, _) in &fork.history {
        cluster.nodes[CLIENT].apply_block(block);
    }
    cluster.run_for(1000);
    let now = cluster.get_time();
    let Node { synchronizer, transport, .. } = &mut cluster.nodes[CLIENT];
    synchronizer.compare_handoffs(cluster.identities[0], now, transport);
    (0..2000).any(|_| {
        cluster.run_for(5);
        cluster.nodes[CLIENT].storage.check_conflict().is_err()
    })
}

#[test]
fn validators_in_an_earlier_epoch_stop_a_node_only_if_they_are_a_quorum() {
    assert!(!detect_earlier_fork(3, 2));
    assert!(detect_earlier_fork(3, 3));
}

/// Returns a history of `generation_number`, or of generation 0, that begins with a transfer of its
/// own and has `handoff_count` handoffs.
fn build_history(generation_number: Option<u64>, handoff_count: usize) -> TestChain {
    let mut chain = TestChain::new(ACCOUNT_COUNT, build_parameters());
    generation_number.into_iter().for_each(|number| chain.commit_generation(number));
    chain.commit_action(5, build_transfer(6, 2 + u128::from(generation_number.unwrap_or(0))));
    (0..handoff_count).for_each(|_| chain.finish_epoch());
    chain
}

/// Returns whether a client on `own` records a conflict, if `server_count` of the four validators
/// serve `other` and the rest are down.
fn detect_other_history(own: &TestChain, other: TestChain, server_count: usize) -> bool {
    let mut cluster = Cluster::with_chain(other, 1, 20);
    cluster.silent_nodes = (server_count..CLIENT).collect();
    cluster.is_conflict_expected = true;
    cluster.clock_offset_ms = own.time_ms.saturating_sub(cluster.chain.time_ms);
    cluster.publish_blocks();
    run_fork_check(cluster, own)
}

/// Without the replica's proof of the generation, a leaked key may have signed that history.
#[test]
fn a_newer_history_of_a_quarter_of_the_stake_stops_no_node() {
    for handoff_count in [1, 3] {
        let newer = build_history(Some(1), handoff_count);
        assert!(!detect_other_history(&build_history(None, 2), newer, 1));
    }
}

#[test]
fn no_stake_on_a_discarded_history_stops_a_recovered_node() {
    for (recovered_count, discarded_count) in [(1, 3), (3, 1), (3, 2)] {
        let recovered = build_history(Some(1), recovered_count);
        assert!(!detect_other_history(&recovered, build_history(None, discarded_count), CLIENT));
    }
}

#[test]
fn a_discarded_history_stops_no_intact_node_after_a_full_page_of_common_handoffs() {
    let (mut discarded, mut recovered) = (build_history(None, 256), build_history(None, 256));
    (0..2).for_each(|_| discarded.finish_epoch());
    recovered.commit_generation(1);
    recovered.finish_epoch();
    assert!(!detect_other_history(&recovered, discarded, 3));
}

#[test]
fn a_fork_is_detected_if_the_chain_is_more_than_one_page_of_handoffs_behind() {
    assert!(detect_earlier_fork(258, CLIENT));
}

#[test]
fn a_peer_of_an_older_generation_offers_nothing() {
    let mut discarded = Cluster::new(1, 20);
    discarded.run_epochs(2);
    for (block, _) in &build_history(Some(1), 1).history {
        discarded.nodes[CLIENT].apply_block(block);
    }
    let (sender, receiver) = std::sync::mpsc::channel();
    discarded.fault = Box::new(move |_, response| {
        sender.send(response.clone()).unwrap();
        Some(response)
    });
    discarded.run_for(10_000);
    let responses = Vec::from_iter(receiver.try_iter());
    assert!(!responses.is_empty());
    assert!(responses.iter().all(|response| matches!(response, Response::Unavailable)));
}

#[test]
fn a_peer_that_repeats_an_outdated_offer_and_then_is_busy_delays_a_download_by_seconds() {
    let mut cluster = Cluster::new(1, 100);
    cluster.run_epochs(2);
    let old_offer = std::rc::Rc::new(std::cell::RefCell::new(None));
    let recorded_offer = old_offer.clone();
    cluster.fault = Box::new(move |_, response| {
        recorded_offer.borrow_mut().get_or_insert(response);
        None
    });
    cluster.run_for(200);
    cluster.run_epochs(2);
    cluster.run_for(40_000);
    cluster.nodes[CLIENT] = cluster.create_node(CLIENT, None);
    let mut old_offer = old_offer.take();
    assert!(matches!(old_offer, Some(Response::Offer(_))));
    cluster.fault = Box::new(move |server, response| match response {
        Response::Offer(_) => old_offer.take().or(Some(response)),
        _ if server < 2 => Some(Response::Busy),
        response => Some(response),
    });
    cluster.run_until(3000, Cluster::is_client_current);
}
