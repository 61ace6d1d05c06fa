use handoff_ledger::testing::{TestChain, build_parameters};
use handoff_storage::{Disk, SUBTREE_LENGTH};
use handoff_sync::{Archives, Message, Request, Response};
use handoff_types::*;

use crate::cluster::*;

/// The client has a snapshot, and lacks the 8,000 entries and three epochs before it.
fn build_cluster_with_gap(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 20);
    (0..4).for_each(|_| cluster.commit_transfers(1970));
    cluster.run_epochs(3);
    cluster.run_until(200, Cluster::is_client_current);
    cluster.run_until(1100, |cluster| cluster.get_client_status().missing_entry_count > 0);
    cluster
}

fn is_backfilled(cluster: &Cluster) -> bool {
    let status = cluster.get_client_status();
    (status.missing_entry_count, status.missing_blob_count) == (0, 0)
}

#[test]
fn the_history_before_a_snapshot_counts_as_missing_before_its_installation() {
    let mut cluster = Cluster::new(1, 20);
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_epochs(3);
    let mut previous_status = cluster.get_client_status();
    while cluster.installed_count == 0 {
        previous_status = cluster.get_client_status();
        cluster.run_for(5);
    }
    for status in [previous_status, cluster.get_client_status()] {
        assert!(status.missing_entry_count == 120 && status.missing_blob_count > 0, "{status:?}");
    }
    cluster.run_for(2000);
    assert_eq!(cluster.get_client_status().missing_entry_count, 120);
}

#[test]
fn backfill_restores_entries_and_blobs_despite_lying_peers() {
    for seed in 0..4 {
        let mut cluster = build_cluster_with_gap(seed);
        cluster.fault = build_mutation_fault(seed as usize, seed);
        cluster.run_until(20_000, is_backfilled);
        let [server, client] = [0, CLIENT].map(|index| &cluster.nodes[index].storage);
        let entries = client.history.read_entries(Position(0), usize::MAX).unwrap();
        assert_eq!(entries.len(), 8000);
        assert!(entries == server.history.read_entries(Position(0), usize::MAX).unwrap());
        for summary in cluster.chain.ledger.iter_epoch_summaries(Epoch(0)) {
            for key in [summary.validator_set_hash, summary.transcript_hash] {
                assert_eq!(
                    client.blobs.get(key).unwrap().unwrap(),
                    server.blobs.get(key).unwrap().unwrap()
                );
            }
        }
    }
}

#[test]
fn backfill_takes_what_peers_have_not_pruned() {
    let mut cluster = build_cluster_with_gap(1);
    for node in &cluster.nodes[..CLIENT] {
        node.storage.history.prune_below(Position(5000)).unwrap();
    }
    cluster.run_for(5000);
    let history = &cluster.nodes[CLIENT].storage.history;
    assert_eq!(history.read_entries(Position(5000), usize::MAX).unwrap().len(), 3000);
    let status = cluster.get_client_status();
    assert!(status.missing_entry_count > 0);
    assert_eq!(status.count_lost_entries(), status.missing_entry_count);
    history.prune_below(Position(5000)).unwrap();
    cluster.run_until(2000, is_backfilled);
}

#[test]
fn leaver_keeps_its_disk_until_two_thirds_of_stake_hold_the_history() {
    let mut cluster = Cluster::new(1, 20);
    let keys = TestChain::prove_keys(4, 4);
    cluster.chain.commit_action(4, Action::Join { stake: Stake(100), keys, address: "a:1".into() });
    cluster.chain.commit_action(0, Action::Leave {});
    cluster.run_epochs(3);
    cluster.nodes[3].storage.history.prune_below(Position(1)).unwrap();
    // Nodes 1 and 2 hold the history. Node 3 has pruned it, and the joiner cannot fetch it.
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_for(5000);
    let get_status =
        |cluster: &Cluster, index: usize| cluster.nodes[index].synchronizer.get_status();
    let status = get_status(&cluster, 0);
    assert_eq!((status.history_stake, status.history_stake_required), (Amount(200), Amount(267)));
    assert!(cluster.is_client_current() && !status.is_safe_to_remove);
    cluster.fault = build_mutation_fault(0, 1);
    cluster.run_until(10_000, |cluster| get_status(cluster, 0).is_safe_to_remove);
    assert!((1..5).all(|member| !get_status(&cluster, member).is_safe_to_remove));

    // The statement ends when a holder loses its disk.
    cluster.nodes[1] = cluster.create_node(1, None);
    cluster.run_until(1100, |cluster| !get_status(cluster, 0).is_safe_to_remove);
}

#[test]
fn a_permanent_gap_is_filled_when_an_archive_connects() {
    let mut cluster = build_cluster_with_gap(1);
    for node in &cluster.nodes[..3] {
        node.storage.history.prune_below(Position(8000)).unwrap();
    }
    let archive = cluster.nodes[CLIENT].transport.peers.pop().unwrap();
    cluster.run_until(5000, |cluster| cluster.get_client_status().count_lost_entries() > 0);
    cluster.nodes[CLIENT].transport.peers.push(archive);
    cluster.run_until(10_000, is_backfilled);
    assert_eq!(cluster.get_client_status().permanent_gaps, []);
}

#[test]
fn a_gap_is_not_permanent_while_the_validators_do_not_respond() {
    let mut cluster = build_cluster_with_gap(1);
    cluster.fault = Box::new(|server, _| (server < 2).then_some(Response::Unavailable));
    cluster.run_for(30_000);
    let status = cluster.get_client_status();
    assert!(status.missing_entry_count > 0 && status.permanent_gaps.is_empty(), "{status:?}");
}

#[test]
fn an_exact_page_whose_proof_is_in_a_gap_is_unavailable() {
    let mut cluster = build_cluster_with_gap(1);
    // The client gets the first page and the entries after the gap.
    cluster.fault = Box::new(|_, response| match &response {
        Response::LogPage(page) if page.frontier.get_size() > 0 => None,
        _ => Some(response),
    });
    cluster.commit_transfers(10);
    cluster.publish_blocks();
    cluster.run_until(5000, |cluster| {
        let history = &cluster.nodes[CLIENT].storage.history;
        history.get_entry(Position(0)).is_ok() && history.get_size() > 8000
    });
    let (now, peer) = (cluster.get_time(), Peer::new([cluster.identities[0]]));
    let Node { synchronizer, transport, storage, .. } = &mut cluster.nodes[CLIENT];
    assert!(!storage.history.list_gaps().unwrap().is_empty());
    let size = storage.history.get_size();
    let request = Request::LogPage { from: Position(0), size, is_exact: true };
    let bytes = Message::Request { id: 1, request }.to_bytes();
    synchronizer.handle_message(&peer, &bytes, now, transport).unwrap();
    let response = Message::from_bytes(&transport.sent.pop().unwrap().1).unwrap();
    assert!(matches!(response, Message::Response { id: 1, response: Response::Unavailable }));
}

#[test]
fn blobs_are_requested_many_at_a_time() {
    let parameters = Parameters { epoch_duration_ms: 100, ..build_parameters() };
    let mut cluster = Cluster::with_chain(TestChain::new(10, parameters), 1, 100);
    (0..200).for_each(|_| cluster.chain.finish_epoch());
    cluster.publish_blocks();
    cluster.run_until(2000, |cluster| cluster.get_client_status().missing_blob_count > 0);
    assert!(
        cluster.get_client_status().missing_blob_count > 150,
        "{:?}",
        cluster.get_client_status()
    );
    // This is 10 round trips of virtual time.
    cluster.run_until(1000, is_backfilled);
    for summary in cluster.chain.ledger.iter_epoch_summaries(Epoch(0)) {
        assert!(cluster.nodes[CLIENT].storage.blobs.contains(summary.transcript_hash).unwrap());
    }
}

#[test]
fn validators_that_prune_release_a_leaver_that_prunes_and_not_an_archive() {
    let mut cluster = Cluster::new(1, 20);
    let keys = TestChain::prove_keys(4, 4);
    cluster.chain.commit_action(4, Action::Join { stake: Stake(100), keys, address: "a:1".into() });
    cluster.chain.commit_action(0, Action::Leave {});
    cluster.run_epochs(3);
    cluster.nodes[CLIENT].transport.peers.retain(|peer| *peer != cluster.identities[0]);
    // Node 3 stays silent, so the report of the joiner, whose log begins at 50, is required.
    cluster.nodes[3] = cluster.create_node(3, None);
    for node in &cluster.nodes[1..3] {
        node.storage.history.prune_below(Position(50)).unwrap();
    }
    cluster.run_for(10_000);
    let status = cluster.nodes[0].synchronizer.get_status();
    assert!(!status.is_safe_to_remove);
    assert!(status.removal_error.unwrap().contains("300 of 400 stake have pruned"));
    cluster.enable_pruning(0, Archives::Listed(Vec::new()));
    let status = cluster.nodes[0].synchronizer.get_status();
    assert_eq!((status.is_safe_to_remove, status.removal_error), (true, None));
}

#[test]
fn a_node_that_never_validated_keeps_its_disk_while_the_validators_lack_its_entries() {
    for (epoch_count, has_gap) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::new(1, 20);
        cluster.run_for(100);
        cluster.commit_transfers(40);
        cluster.run_epochs(epoch_count);
        cluster.run_for(5000);
        assert!(cluster.is_client_current() && cluster.get_client_status().is_safe_to_remove);
        cluster.fault = Box::new(|_, _| None);
        for index in 0..CLIENT {
            cluster.nodes[index] = cluster.create_node(index, None);
            if has_gap {
                let history = &cluster.nodes[index].storage.history;
                history.skip_to(cluster.chain.ledger.get_frontier()).unwrap();
            }
        }
        cluster.run_for(1100);
        let status = cluster.get_client_status();
        assert_eq!((status.is_safe_to_remove, status.history_stake), (false, Amount(0)));
    }
}

#[test]
fn entries_before_a_gap_of_the_only_archive_are_verified_by_a_handoff() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(3);
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_until(1000, Cluster::is_client_current);
    for node in &cluster.nodes[..3] {
        node.storage.history.prune_below(Position(120)).unwrap();
    }
    // The archive executes the 80 entries of two epochs, and then installs a snapshot.
    let mut archive = cluster.create_node(3, None);
    let history = &archive.storage.history;
    for (_, executed) in cluster.chain.history.iter().take_while(|_| history.get_size() < 80) {
        history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
    }
    history.skip_to(cluster.chain.ledger.get_frontier()).unwrap();
    archive.synchronizer.update_snapshot(cluster.chain.ledger.take_snapshot());
    (cluster.nodes[3], cluster.fault) = (archive, build_mutation_fault(0, 1));
    cluster.run_until(30_000, |cluster| cluster.get_client_status().count_lost_entries() > 0);
    assert_eq!(cluster.get_client_status().count_lost_entries(), 40);
}

#[test]
fn a_blob_that_is_damaged_after_its_scan_is_fetched_again() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(3);
    cluster.run_for(3000);
    let key = cluster.chain.ledger.iter_epoch_summaries(Epoch(1)).next().unwrap().transcript_hash;
    cluster.nodes[0].disk.edit_file(&format!("blobs/{key}"), |bytes| bytes[100] ^= 1);
    let has_blob = |cluster: &Cluster| cluster.nodes[0].storage.blobs.contains(key).unwrap();
    assert!(!has_blob(&cluster));
    cluster.run_until(3000, has_blob);
}

#[test]
fn entries_before_a_segment_whose_entries_and_index_the_only_archive_lost_are_copied() {
    let mut cluster = build_cluster_with_gap(1);
    for node in &cluster.nodes[..3] {
        node.storage.history.prune_below(Position(8000)).unwrap();
    }
    let disk = &cluster.nodes[3].disk;
    let paths = disk.list_paths();
    let starts =
        paths.iter().filter_map(|path| path.strip_prefix("history/")?.strip_suffix(".entries"));
    let starts: Vec<u64> = starts.map(|start| start.parse().unwrap()).collect();
    let lost = starts[starts.len() - 3]..starts[starts.len() - 2];
    for extension in ["entries", "index"] {
        disk.remove_file(&format!("history/{:020}.{extension}", lost.start)).unwrap();
    }
    cluster.run_for(30_000);
    // A proof within a group requires all of its entries.
    let gaps = cluster.get_client_status().permanent_gaps;
    assert_eq!(gaps.len(), 1);
    assert_eq!(gaps[0], lost.start / 64 * 64..lost.end);
}

/// Returns a cluster in which node 3 has the first `archived_count` entries, and then installed a
/// snapshot. The other servers have pruned their logs, and the client has only a snapshot.
fn build_cluster_with_archive_gap(mut cluster: Cluster, archived_count: u64) -> Cluster {
    cluster.fault = Box::new(|_, response| {
        (!matches!(response, Response::LogPage(_) | Response::SubtreeRoots(_))).then_some(response)
    });
    cluster.run_until(1000, Cluster::is_client_current);
    for node in &cluster.nodes[..3] {
        node.storage.history.prune_below(Position(u64::MAX)).unwrap();
    }
    let mut archive = cluster.create_node(3, None);
    let history = &archive.storage.history;
    let blocks = cluster.chain.history.iter();
    for (_, executed) in blocks.take_while(|_| history.get_size() < archived_count) {
        history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
    }
    assert_eq!(history.get_size(), archived_count);
    history.skip_to(cluster.chain.ledger.get_frontier()).unwrap();
    archive.synchronizer.update_snapshot(cluster.chain.ledger.take_snapshot());
    (cluster.nodes[3], cluster.fault) = (archive, build_mutation_fault(0, 1));
    cluster
}

/// Runs until the client reports the gap from `expected_start` as its only one, and as permanent.
fn wait_for_permanent_gap(cluster: &mut Cluster, expected_start: u64) {
    let expected = expected_start..cluster.chain.ledger.get_log_size();
    cluster.run_until(30_000, |cluster| {
        let status = cluster.get_client_status();
        status.permanent_gaps == std::slice::from_ref(&expected)
            && status.missing_entry_count == status.count_lost_entries()
    });
    let [archive, client] = [3, CLIENT].map(|index| {
        cluster.nodes[index]
            .storage
            .history
            .read_entries(Position(0), expected_start as usize)
            .unwrap()
    });
    assert!(client.len() as u64 == expected_start && client == archive);
}

/// The archive has 70,040 entries, of which 70,000 follow the last handoff. Its gap spans a subtree.
fn build_cluster_with_long_epoch() -> Cluster {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(1);
    (0..40).for_each(|_| cluster.commit_transfers(5000));
    cluster.run_epochs(2);
    build_cluster_with_archive_gap(cluster, 70_040)
}

#[test]
fn entries_between_a_handoff_and_a_gap_of_the_only_archive_are_copied() {
    let mut cluster = build_cluster_with_long_epoch();
    // Node 0 changes one bit of each response.
    cluster.fault = build_mutation_fault(1, 1);
    wait_for_permanent_gap(&mut cluster, SUBTREE_LENGTH);
    // Both nodes installed a snapshot, and have obtained the roots that a receipt needs.
    let frontier = cluster.chain.ledger.get_frontier();
    for history in [3, CLIENT].map(|index| &cluster.nodes[index].storage.history) {
        let (position, size) = (Position(SUBTREE_LENGTH - 1), frontier.get_size());
        let leaf_hash = history.get_entry(position).unwrap().compute_leaf_hash();
        let proof = history.prove_inclusion(position, size).unwrap();
        let root = merkle::compute_proof_root(leaf_hash, position.0, size, &proof);
        assert_eq!(root, Some(frontier.compute_root()));
    }
}

#[test]
fn an_archive_without_the_roots_of_its_gap_serves_its_whole_subtrees() {
    let mut cluster = build_cluster_with_long_epoch();
    cluster.nodes[3].transport.peers.clear();
    wait_for_permanent_gap(&mut cluster, SUBTREE_LENGTH);
    let history = &cluster.nodes[3].storage.history;
    assert!(history.prove_inclusion(Position(0), history.get_size()).is_err());
}

#[test]
fn only_entries_after_both_the_last_handoff_and_the_last_subtree_are_not_copied() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(1);
    cluster.commit_transfers(25);
    cluster.run_epochs(2);
    // No remaining hash links the archive's 25 entries after the first handoff to a trusted root.
    wait_for_permanent_gap(&mut build_cluster_with_archive_gap(cluster, 65), 40);
}
