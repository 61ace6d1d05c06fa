//! Gaps that are long enough for a restore. The histories are generated and belong to no block.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use handoff_ledger::testing::{TestChain, build_parameters};
use handoff_storage::{SUBTREE_LENGTH, SubtreeGap, SubtreePage};
use handoff_sync::{Archives, PruningPolicy, Response};
use handoff_types::*;

use crate::cluster::*;

const LOG_SIZE: u64 = 2 * SUBTREE_LENGTH + 1000;
/// Backfill takes this long with one page at a time.
const SEQUENTIAL_DURATION_MS: u64 = LOG_SIZE / 55;

fn build_entry(position: u64) -> LogEntry {
    let (sender, reference) = (AccountId::default(), "r".repeat(position as usize % 9));
    let action = Action::Transfer { recipient: sender, amount: Amount(1), reference };
    let body =
        TransactionBody { sender, nonce: Nonce(position), expires_at_ms: position + 9, action };
    let transaction = Transaction { body, signature: Default::default() };
    let (timestamp_ms, position) = (position, Position(position));
    LogEntry { position, epoch: Epoch(0), timestamp_ms, transaction, outcome: Outcome::Transferred }
}

/// The servers have the whole log, and the client only its frontier.
fn build_cluster(seed: u64, round_trip_ms: u64) -> Cluster {
    build_cluster_with_log(seed, round_trip_ms, build_entry)
}

fn build_cluster_with_log(
    seed: u64,
    round_trip_ms: u64,
    build_entry: fn(u64) -> LogEntry,
) -> Cluster {
    let mut cluster =
        Cluster::with_chain(TestChain::new(4, build_parameters()), seed, round_trip_ms);
    let chain_id = cluster.chain.ledger.get_view().session.chain_id;
    let entries: Vec<_> = (0..LOG_SIZE).map(build_entry).collect();
    let ids: Vec<_> =
        entries.iter().map(|entry| entry.transaction.body.compute_id(&chain_id)).collect();
    let leaf_hashes: Vec<_> = entries.iter().map(LogEntry::compute_leaf_hash).collect();
    for node in &cluster.nodes[..CLIENT] {
        node.storage.history.append(&entries, &ids, &leaf_hashes).unwrap();
    }
    let mut frontier = merkle::Frontier::default();
    leaf_hashes.iter().for_each(|leaf_hash| frontier.append_leaf(*leaf_hash));
    cluster.nodes[CLIENT].storage.history.skip_to(&frontier).unwrap();
    cluster.run_for(5);
    cluster
}

fn is_restored(cluster: &Cluster) -> bool {
    cluster.nodes[CLIENT].storage.history.list_gaps().unwrap().is_empty()
}

fn assert_whole_log(cluster: &Cluster) {
    let entries = cluster.nodes[CLIENT].storage.history.read_entries(Position(0), usize::MAX);
    assert!(entries.unwrap().into_iter().eq((0..LOG_SIZE).map(build_entry)));
}

/// Makes all but 10 entries due for pruning, which no archive confirms.
fn enable_pruning(cluster: &mut Cluster) {
    let archives = Archives::Listed(vec!["absent".into()]);
    let policy = PruningPolicy { retained_log_entries: 10, archives };
    cluster.nodes[CLIENT].synchronizer.enable_pruning(policy);
}

/// Returns the number of log entries that each server has sent since this call.
fn count_sent_entries(cluster: &mut Cluster) -> Rc<RefCell<[usize; CLIENT + 1]>> {
    let counts = Rc::new(RefCell::new([0; CLIENT + 1]));
    let shared_counts = counts.clone();
    cluster.fault = Box::new(move |server, response| {
        if let Response::LogPage(page) = &response {
            shared_counts.borrow_mut()[server] += page.entries.len();
        }
        Some(response)
    });
    counts
}

#[test]
fn a_long_gap_is_fetched_once_from_all_peers_in_parallel() {
    let mut cluster = build_cluster(1, 20);
    let counts = count_sent_entries(&mut cluster);
    cluster.run_until(SEQUENTIAL_DURATION_MS / 8, is_restored);
    assert_whole_log(&cluster);
    let counts = counts.borrow();
    assert!(counts[..CLIENT].iter().all(|count| *count > 0), "{counts:?}");
    assert_eq!(counts.iter().sum::<usize>() as u64, LOG_SIZE);
}

#[test]
fn a_restore_over_a_slow_link_fetches_no_entry_twice() {
    let mut cluster = build_cluster(1, 100);
    cluster.client_bytes_per_s = Some(2_500_000);
    let counts = count_sent_entries(&mut cluster);
    cluster.run_until(30_000, is_restored);
    assert_eq!(counts.borrow().iter().sum::<usize>() as u64, LOG_SIZE);
}

#[test]
fn a_restore_keeps_the_queue_of_a_slow_link_short() {
    // The smallest window takes 400 ms on the slowest link.
    for (bytes_per_s, round_trip_ms, max_delay_ms) in
        [(2_500_000, 20, 50), (2_500_000, 100, 120), (250_000, 20, 500)]
    {
        let mut cluster = build_cluster(1, round_trip_ms);
        cluster.client_bytes_per_s = Some(bytes_per_s);
        // The first page and the initial window do not depend on the link.
        cluster.run_for(8_000_000_000 / bytes_per_s as u64);
        cluster.max_link_delay = Duration::ZERO;
        cluster.run_until(30_000_000_000 / bytes_per_s as u64, is_restored);
        let delay = cluster.max_link_delay;
        assert!(delay.as_millis() <= max_delay_ms, "{delay:?} at {bytes_per_s} bytes/s");
    }
}

#[test]
fn a_restore_between_hosts_without_idle_cores_outpaces_the_growth_of_the_log() {
    for (seed, max_delay_ms, is_pruning, min_entries_per_s) in
        [(1, 100, false, 30_000), (2, 400, false, 12_000), (3, 400, true, 12_000)]
    {
        let mut cluster = build_cluster(seed, 0);
        if is_pruning {
            enable_pruning(&mut cluster);
        }
        // The lowest latency is measured while the hosts are idle.
        let counts = count_sent_entries(&mut cluster);
        cluster.run_until(60_000, |_| counts.borrow().iter().sum::<usize>() > 5000);
        cluster.max_scheduling_delay = Duration::from_millis(max_delay_ms);
        cluster.run_until(LOG_SIZE * 1000 / min_entries_per_s, is_restored);
        assert_whole_log(&cluster);
    }
}

#[test]
fn a_restore_completes_despite_peers_that_lie_are_silent_or_truncate_pages() {
    for seed in 0..3 {
        let mut cluster = build_cluster(seed, 20);
        let mut mutate_response = build_mutation_fault(1, seed);
        let mut response_count = 0;
        cluster.fault = Box::new(move |server, mut response| {
            response_count += 1;
            match (server, &mut response) {
                // The faults begin once the restore uses every peer.
                _ if response_count < 12 => Some(response),
                (1, _) => None,
                (2, Response::LogPage(page)) => {
                    page.entries.truncate(1);
                    Some(response)
                }
                _ => mutate_response(server, response),
            }
        });
        cluster.run_until(SEQUENTIAL_DURATION_MS, is_restored);
        assert_whole_log(&cluster);
    }
}

#[test]
fn backfill_takes_what_a_restore_cannot_fetch_from_the_only_archive() {
    let mut cluster = build_cluster(1, 20);
    for node in &cluster.nodes[1..CLIENT] {
        node.storage.history.prune_below(Position(LOG_SIZE)).unwrap();
    }
    let archive = &cluster.nodes[0];
    let paths = archive.disk.list_paths().into_iter().filter(|path| path.ends_with(".entries"));
    let path = paths.into_iter().nth(50).unwrap();
    archive.disk.edit_file(&path, |bytes| bytes[20_000] ^= 1);
    cluster.run_until(20_000, |cluster| {
        let [archive, client] = [0, CLIENT].map(|index| &cluster.nodes[index].storage.history);
        archive.list_present().len() == 2 && client.list_present() == archive.list_present()
    });
}

#[test]
fn a_pruning_node_restores_the_entries_below_its_retention_at_the_rate_of_backfill() {
    let mut cluster = build_cluster(1, 20);
    enable_pruning(&mut cluster);
    let counts = count_sent_entries(&mut cluster);
    cluster.run_until(60_000, |_| counts.borrow().iter().sum::<usize>() > 0);
    cluster.run_for(500);
    assert!(counts.borrow().iter().sum::<usize>() < LOG_SIZE as usize / 3);
}

#[test]
fn a_gap_with_more_bytes_than_a_restore_holds_is_closed() {
    let build_mixed_entry = |position| {
        let mut entry = build_entry(position);
        if (70_000..70_600).contains(&position) {
            let data = vec![position as u8; limits::MAX_APPLICATION_BYTES].into();
            entry.transaction.body.action = Action::Application { work: 0, data };
        }
        entry
    };
    let mut cluster = build_cluster_with_log(6, 20, build_mixed_entry);
    cluster.run_until(10 * SEQUENTIAL_DURATION_MS, is_restored);
    let entries = cluster.nodes[CLIENT].storage.history.read_entries(Position(0), usize::MAX);
    assert!(entries.unwrap().into_iter().eq((0..LOG_SIZE).map(build_mixed_entry)));
}

#[test]
fn a_joiner_fetches_the_roots_of_many_pruned_subtrees_from_the_only_peer_that_has_them() {
    const SUBTREE_COUNT: u64 = 70_000;
    // One batch in each pass would take 3.5 s on the fast link.
    for (bytes_per_s, timeout_ms) in [(None, 1500), (Some(100_000), 300_000)] {
        let mut cluster = Cluster::with_chain(TestChain::new(4, build_parameters()), 1, 20);
        let roots =
            Vec::from_iter((0..SUBTREE_COUNT).map(|index| merkle::hash_leaf(&encode(&index))));
        let mut tree = merkle::Frontier::default();
        let page = SubtreePage { frontier: tree.clone(), roots, right_siblings: Vec::new() };
        tree.append_leaves(&page.roots);
        let size = SUBTREE_COUNT * SUBTREE_LENGTH;
        for history in [0, CLIENT].map(|index| &cluster.nodes[index].storage.history) {
            let frontier = merkle::Frontier::from_peaks(size, tree.get_peaks().to_vec()).unwrap();
            history.skip_to(&frontier).unwrap();
            history.prune_below(Position(size)).unwrap();
        }
        let (trusted_count, trusted_root) = (SUBTREE_COUNT, tree.compute_root());
        let gap = SubtreeGap { indices: 0..SUBTREE_COUNT, trusted_count, trusted_root };
        cluster.nodes[0].storage.history.insert_subtree_page(&page, &gap).unwrap();
        cluster.client_bytes_per_s = bytes_per_s;
        let history = cluster.nodes[CLIENT].storage.history.clone();
        let find_root = |index: u64| history.read_node(16, (index + 1) * SUBTREE_LENGTH).ok();
        let sampled_indices = (0..SUBTREE_COUNT).step_by(1000);
        cluster.run_until(timeout_ms, |_| {
            sampled_indices.clone().all(|index| find_root(index).is_some())
        });
        cluster.run_for(timeout_ms / 10);
        assert!((0..SUBTREE_COUNT).map(find_root).eq(page.roots.into_iter().map(Some)));
    }
}
