use handoff_sync::{Archives, PruningPolicy, Response};
use handoff_types::{Action, Position};

use crate::cluster::{CLIENT, Cluster, build_mutation_fault};

/// The 10 entries that a node retains are a whole epoch.
const EPOCH_LENGTHS: [u64; 3] = [40, 70, 10];

fn get_first_retained(cluster: &Cluster) -> u64 {
    cluster.nodes[0].storage.history.get_first_retained().0
}

fn list_seeds(indices: &[usize]) -> Archives {
    Archives::SeedsOrValidators(indices.iter().map(usize::to_string).collect())
}

#[test]
fn a_node_prunes_only_what_every_listed_archive_holds() {
    let mut cluster = Cluster::new(1, 20);
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    cluster.enable_pruning(0, Archives::Listed(vec!["1".into(), CLIENT.to_string()]));
    cluster.run_for(10_000);
    assert!(cluster.is_client_current());
    assert_eq!(get_first_retained(&cluster), 0);
    let error = cluster.nodes[0].synchronizer.get_status().pruning_error.unwrap();
    assert!(error.contains("110 entries") && error.ends_with("confirmed them: 4"), "{error}");

    cluster.fault = build_mutation_fault(0, 1);
    cluster.run_until(15_000, |cluster| get_first_retained(cluster) == 110);
    assert_eq!(cluster.nodes[0].synchronizer.get_status().pruning_error, None);
}

/// The client holds the whole log, but has no stake.
#[test]
fn the_default_requires_two_seeds_or_two_nodes_with_more_than_a_third_of_stake() {
    for (pruning_count, archives, expected) in [
        (2, list_seeds(&[1]), 110),
        (3, list_seeds(&[1]), 0),
        (3, list_seeds(&[3]), 0),
        (3, list_seeds(&[3, CLIENT]), 110),
        (4, list_seeds(&[CLIENT]), 0),
        (4, list_seeds(&[CLIENT, CLIENT]), 0),
        (4, Archives::Listed(Vec::new()), 110),
    ] {
        let mut cluster = Cluster::new(1, 20);
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        (0..pruning_count).for_each(|index| cluster.enable_pruning(index, archives.clone()));
        cluster.run_for(10_000);
        assert_eq!(get_first_retained(&cluster), expected, "{pruning_count} with {archives:?}");
        let error = cluster.nodes[0].synchronizer.get_status().pruning_error;
        assert_eq!(error.is_some(), expected == 0);
    }
}

#[test]
fn one_validator_with_half_of_the_stake_permits_no_pruning() {
    let mut cluster = Cluster::new(1, 20);
    cluster.chain.commit_action(3, Action::SetStake { stake: handoff_types::Stake(300) });
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    assert_eq!(cluster.chain.ledger.get_view().get_validators().get_total_stake(), 600);
    (0..3).for_each(|index| cluster.enable_pruning(index, list_seeds(&[3])));
    cluster.run_for(10_000);
    assert_eq!(get_first_retained(&cluster), 0);
}

#[test]
fn an_archive_repairs_unnoticed_damage_before_it_confirms_the_entries() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    cluster.nodes[CLIENT].transport.peers.clear();
    cluster.nodes[3].disk.edit_file(&format!("history/{:020}.entries", 0), |bytes| bytes[500] ^= 1);
    (0..3).for_each(|index| cluster.enable_pruning(index, Archives::Listed(vec!["3".into()])));
    cluster.run_until(15_000, |cluster| get_first_retained(cluster) == 110);
    let entries = cluster.nodes[3].storage.history.read_entries(Position(0), usize::MAX);
    assert_eq!(entries.unwrap().len(), 120);
}

#[test]
fn a_confirmation_from_before_a_pause_permits_no_pruning() {
    // The pause begins while the confirmation is in transit, or after it has arrived.
    for pause_start_ms in [15, 100] {
        let mut cluster = Cluster::new(1, 20);
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        cluster.enable_pruning(0, Archives::Listed(vec!["1".into()]));
        cluster.run_for(pause_start_ms);
        cluster.elapsed += std::time::Duration::from_secs(60);
        cluster.nodes[1] = cluster.create_node(1, None);
        cluster.run_for(5000);
        assert_eq!(get_first_retained(&cluster), 0, "pause at {pause_start_ms} ms");
    }
}

#[test]
fn a_new_node_backfills_exactly_the_old_entries_that_its_archive_lacks() {
    for is_archive_connected in [false, true] {
        let mut cluster = Cluster::new(1, 20);
        cluster.fault =
            Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        cluster.run_until(1000, Cluster::is_client_current);
        cluster.nodes[CLIENT].transport.peers.pop_if(|_| !is_archive_connected);
        cluster.enable_pruning(CLIENT, Archives::Listed(vec!["3".into()]));
        cluster.run_for(3000);
        cluster.fault = build_mutation_fault(0, 1);
        cluster.run_for(15_000);
        let present = cluster.nodes[CLIENT].storage.history.list_present();
        assert_eq!(present.first(), Some(&(if is_archive_connected { 110 } else { 0 }..120)));
    }
}

#[test]
fn a_pruning_leaver_waits_until_its_archive_has_what_the_validators_pruned() {
    let mut cluster = Cluster::new(1, 20);
    cluster.chain.commit_action(0, Action::Leave {});
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    (1..CLIENT).for_each(|index| cluster.enable_pruning(index, Archives::Listed(Vec::new())));
    let archives = Archives::Listed(vec![CLIENT.to_string()]);
    let policy = PruningPolicy { retained_log_entries: 1000, archives };
    cluster.nodes[0].synchronizer.enable_pruning(policy);
    let archive_peers = std::mem::take(&mut cluster.nodes[CLIENT].transport.peers);
    cluster.run_for(10_000);
    let is_removable =
        |cluster: &Cluster| cluster.nodes[0].synchronizer.get_status().is_safe_to_remove;
    assert!(!is_removable(&cluster));
    cluster.nodes[CLIENT].transport.peers = archive_peers;
    cluster.run_until(15_000, is_removable);
    assert!(cluster.nodes[CLIENT].storage.history.get_entry(Position(0)).is_ok());
}

#[test]
fn a_node_without_archives_retains_more_than_the_validators() {
    let mut cluster = Cluster::new(1, 20);
    cluster.chain.commit_action(0, Action::Leave {});
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    (1..CLIENT).for_each(|index| cluster.enable_pruning(index, Archives::Listed(Vec::new())));
    let archives = Archives::Listed(Vec::new());
    let policy = PruningPolicy { retained_log_entries: 1000, archives };
    cluster.nodes[0].synchronizer.enable_pruning(policy);
    cluster.run_for(10_000);
    assert!(cluster.nodes[1].storage.history.get_first_retained() > Position(0));
    assert_eq!(get_first_retained(&cluster), 0);
    assert_eq!(cluster.nodes[0].synchronizer.get_status().pruning_error, None);
}

#[test]
fn a_slow_confirmation_counts_until_it_expires() {
    for (round_trip_ms, expected) in [(1100, 110), (2800, 110), (3200, 0)] {
        let mut cluster = Cluster::new(1, round_trip_ms);
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        cluster.enable_pruning(0, Archives::Listed(vec!["1".into()]));
        cluster.run_for(10_000);
        assert_eq!(get_first_retained(&cluster), expected, "round trip of {round_trip_ms} ms");
    }
}

#[test]
fn a_new_node_skips_what_the_validators_pruned_while_an_archive_is_down() {
    // The validators without a horizon keep the whole log.
    for (horizons, expected_start) in
        [(&[70, 60, 50][..], 60), (&[70, 0, 0], 0), (&[120; 3], 110), (&[70], 70)]
    {
        let mut cluster = Cluster::new(1, 20);
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        for (index, horizon) in horizons.iter().enumerate() {
            cluster.nodes[index].storage.history.prune_below(Position(*horizon)).unwrap();
            cluster.enable_pruning(index, Archives::Listed(vec!["stopped".into()]));
        }
        cluster.enable_pruning(CLIENT, Archives::Listed(vec!["3".into(), "stopped".into()]));
        cluster.run_until(1000, Cluster::is_client_current);
        cluster.run_for(1500);
        cluster.nodes[CLIENT].synchronizer.record_durable_snapshot(120);
        cluster.run_for(15_000);
        let present = cluster.nodes[CLIENT].storage.history.list_present();
        assert_eq!(present.first(), Some(&(expected_start..120)), "horizons {horizons:?}");
    }
}

#[test]
fn an_archive_confirms_no_unproven_entry() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    let history = cluster.nodes[3].storage.history.clone();
    history.mark_unproven(30..history.get_size()).unwrap();
    cluster.enable_pruning(0, Archives::Listed(vec!["3".into()]));
    cluster.run_for(10_000);
    assert_eq!(get_first_retained(&cluster), 30);
    assert!(cluster.nodes[0].synchronizer.get_status().pruning_error.is_some());

    let log = (history.get_size(), cluster.chain.ledger.get_frontier().compute_root());
    history.release_prefixes(&[log]).unwrap();
    cluster.run_until(15_000, |cluster| get_first_retained(cluster) == 110);
}

#[test]
fn an_archive_with_another_history_confirms_nothing() {
    for discarded_count in [50, 500] {
        let mut discarded = Cluster::new(1, 20);
        discarded.commit_transfers(discarded_count);
        discarded.publish_blocks();
        let mut cluster = Cluster::new(1, 20);
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        cluster.nodes[CLIENT].transport.peers.clear();
        cluster.nodes[3] = discarded.nodes.remove(3);
        cluster.nodes[3].transport.peers.clear();
        cluster.enable_pruning(0, Archives::Listed(vec!["3".into()]));
        cluster.run_for(10_000);
        assert_eq!(get_first_retained(&cluster), 0, "{discarded_count} discarded entries");
        assert!(cluster.nodes[0].synchronizer.get_status().pruning_error.is_some());
    }
}

#[test]
fn a_pruning_leaver_keeps_the_only_intact_copy_until_its_archive_is_repaired() {
    let is_removable =
        |cluster: &Cluster| cluster.nodes[0].synchronizer.get_status().is_safe_to_remove;
    for is_damaged_after_verification in [false, true] {
        let mut cluster = Cluster::new(1, 20);
        cluster.chain.commit_action(0, Action::Leave {});
        cluster.run_epochs_with(&EPOCH_LENGTHS);
        cluster.run_for(5000);
        cluster.fault =
            Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
        (1..CLIENT).for_each(|index| cluster.enable_pruning(index, Archives::Listed(Vec::new())));
        cluster.run_for(2000);
        let archives = Archives::Listed(vec![CLIENT.to_string()]);
        let policy = PruningPolicy { retained_log_entries: 1000, archives };
        cluster.nodes[0].synchronizer.enable_pruning(policy);
        if is_damaged_after_verification {
            cluster.run_until(5000, is_removable);
        }
        let path = format!("history/{:020}.entries", 0);
        cluster.nodes[CLIENT].disk.edit_file(&path, |bytes| bytes[500] ^= 1);
        cluster.run_for(6000);
        assert!(!is_removable(&cluster), "after verification: {is_damaged_after_verification}");
        cluster.fault = build_mutation_fault(0, 1);
        cluster.run_until(30_000, is_removable);
        let get_pass_count = |cluster: &Cluster| {
            cluster.nodes[0].synchronizer.get_status().audit_pass_count.unwrap()
        };
        let expected_count = get_pass_count(&cluster) + 2;
        cluster.run_until(5000, |cluster| get_pass_count(cluster) == expected_count);
        let entries = cluster.nodes[CLIENT].storage.history.read_entries(Position(0), usize::MAX);
        assert_eq!(entries.unwrap().len(), 121);
    }
}

#[test]
fn a_read_error_permits_no_pruning_without_a_confirmation() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    cluster.nodes[CLIENT].transport.peers.clear();
    for node in &cluster.nodes[..CLIENT] {
        node.disk.fail_pages(&format!("history/{:020}.entries", 0), 0..16);
        assert!(node.storage.history.get_entry(Position(0)).is_err());
    }
    cluster.enable_pruning(0, Archives::Listed(vec!["stopped".into()]));
    cluster.run_for(15_000);
    assert_eq!(get_first_retained(&cluster), 0);
    assert!(!cluster.nodes[0].synchronizer.get_status().permanent_gaps.is_empty());
}

/// Returns a cluster in which node 0 can neither read nor backfill the first group of its log.
fn build_cluster_with_read_errors() -> Cluster {
    let mut cluster = Cluster::new(1, 20);
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    cluster.nodes[0].disk.fail_pages(&format!("history/{:020}.entries", 0), 0..1);
    assert!(cluster.nodes[0].storage.history.get_entry(Position(0)).is_err());
    cluster
}

#[test]
fn unreadable_entries_are_pruned_only_as_far_as_the_archive_has_verified_them() {
    let mut cluster = build_cluster_with_read_errors();
    cluster.max_verified_end = 20;
    cluster.enable_pruning(0, Archives::Listed(vec!["3".into()]));
    cluster.run_for(5000);
    assert_eq!(get_first_retained(&cluster), 20);
    cluster.max_verified_end = u64::MAX;
    cluster.run_until(5000, |cluster| get_first_retained(cluster) == 110);
}

/// Returns a cluster in which the first group is unreadable on node 0 and corrupt on its peers.
fn build_cluster_without_readable_copy() -> Cluster {
    let mut cluster = build_cluster_with_read_errors();
    cluster.fault = build_mutation_fault(0, 1);
    for node in &cluster.nodes[1..CLIENT] {
        node.disk.edit_file(&format!("history/{:020}.entries", 0), |bytes| bytes[500] ^= 1);
    }
    cluster.enable_pruning(0, Archives::Listed(vec!["3".into()]));
    cluster.run_for(30_000);
    cluster
}

#[test]
fn an_unreadable_group_that_no_peer_has_is_not_pruned() {
    let mut cluster = build_cluster_without_readable_copy();
    assert_eq!(get_first_retained(&cluster), 0);
    assert!(cluster.nodes[0].synchronizer.get_status().pruning_error.is_some());
    cluster.nodes[0].disk.clear_page_failures();
    cluster.run_until(300_000, |cluster| get_first_retained(cluster) == 110);
    cluster.nodes[3].storage.history.get_entry(Position(0)).unwrap();
}

#[test]
fn pruning_resumes_when_a_retry_finds_the_unreadable_group_corrupt() {
    let mut cluster = build_cluster_without_readable_copy();
    let disk = &cluster.nodes[0].disk;
    disk.clear_page_failures();
    disk.edit_file(&format!("history/{:020}.entries", 0), |bytes| bytes[500] ^= 1);
    cluster.run_until(70_000, |cluster| get_first_retained(cluster) == 110);
}

#[test]
fn a_new_node_fetches_only_its_retained_entries_until_a_quorum_reports_its_horizons() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs_with(&EPOCH_LENGTHS);
    cluster.silent_nodes = vec![1, 2, 3];
    cluster.enable_pruning(CLIENT, Archives::Listed(vec!["stopped".into()]));
    cluster.run_until(15_000, Cluster::is_client_current);
    cluster.nodes[CLIENT].synchronizer.record_durable_snapshot(120);
    for expected_start in [110, 0] {
        cluster.run_for(60_000);
        let present = cluster.nodes[CLIENT].storage.history.list_present();
        assert_eq!(present.first(), Some(&(expected_start..120)));
        assert_eq!(cluster.get_client_status().missing_entry_count, expected_start);
        // No validator has pruned, so the node must then hold what its archive has not confirmed.
        cluster.silent_nodes.clear();
    }
}

#[test]
fn an_epoch_is_pruned_only_as_a_whole_unless_the_disk_is_full() {
    let mut cluster = Cluster::new(1, 20);
    cluster.run_epochs(3);
    cluster.enable_pruning(0, Archives::Listed(vec!["1".into()]));
    cluster.run_for(10_000);
    assert_eq!(get_first_retained(&cluster), 80);
    assert_eq!(cluster.nodes[0].synchronizer.get_status().pruning_error, None);
    for old_size in (80..=120).filter_map(std::num::NonZeroU64::new) {
        cluster.nodes[0].storage.history.prove_consistency(old_size, 120).unwrap();
    }
    cluster.nodes[0].disk.set_available_bytes((1 << 30) - 1);
    cluster.run_until(5000, |cluster| get_first_retained(cluster) == 110);
}
