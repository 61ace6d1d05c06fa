//! How object stores count toward pruning. `handoff-store` tests what real stores report.

use std::ops::Range;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};

use handoff_chain::{ChunkId, StoredChunk};
use handoff_storage::SUBTREE_LENGTH;
use handoff_sync::{Archives, ObjectStores, PruningPolicy, Response, StoreReport};
use handoff_types::{Action, Hash};

use crate::cluster::{CLIENT, Cluster};

#[derive(Debug, Default)]
struct ScriptedStores(Mutex<Vec<StoreReport>>);

impl ObjectStores for ScriptedStores {
    fn set_verification_demand(&self, _: [Range<u64>; 3]) {}

    fn set_retained_start(&self, _: u64) {}

    fn list_reports(&self) -> Vec<StoreReport> {
        self.0.lock().unwrap().clone()
    }

    fn is_restoring(&self) -> bool {
        false
    }

    fn read_chunks(self: Arc<Self>, _: Vec<ChunkId>) -> Receiver<(ChunkId, StoredChunk)> {
        channel().1
    }
}

/// Returns the report of a store that has confirmed the first subtree.
fn build_report(identity: u8, copy_index: Option<usize>) -> StoreReport {
    StoreReport {
        identity: Some(Hash([identity; 32])),
        copy_index,
        verified_ranges: vec![0..SUBTREE_LENGTH; 1],
        is_reachable: true,
        ..StoreReport::default()
    }
}

/// Returns a cluster whose first subtree is due for deletion on a node that prunes.
fn build_cluster() -> Cluster {
    let mut cluster = Cluster::new(1, 20);
    cluster.nodes[CLIENT].transport.peers.clear();
    (0..8).for_each(|_| cluster.commit_transfers(SUBTREE_LENGTH / 8));
    cluster.run_epochs_with(&[40, 10]);
    cluster
}

#[test]
fn pruning_is_not_suspended_while_a_store_is_being_verified() {
    let mut cluster = build_cluster();
    let report = StoreReport { is_verifying: true, ..StoreReport::default() };
    let stores = Arc::new(ScriptedStores(vec![report].into()));
    cluster.nodes[0].synchronizer.set_stores(Some(stores.clone()));
    cluster.enable_pruning(0, Archives::Listed(Vec::new()));
    cluster.run_for(60_000);
    assert_eq!(cluster.nodes[0].synchronizer.get_status().pruning_error, None);
    stores.0.lock().unwrap()[0].is_verifying = false;
    cluster.run_for(10_000);
    assert!(cluster.nodes[0].synchronizer.get_status().pruning_error.is_some());
    assert_eq!(cluster.nodes[0].storage.history.get_first_retained().0, 0);
}

#[test]
fn each_policy_prunes_a_whole_subtree_only_with_its_last_report() {
    let mut cluster = build_cluster();
    let [first, second] = [0, 1].map(|index| build_report(index as u8, Some(index)));
    let unverified = StoreReport { verified_ranges: Vec::new(), ..second.clone() };
    let unpublished = StoreReport { unpublished_start: Some(0), ..unverified.clone() };
    let failing = StoreReport { is_reachable: false, ..unverified.clone() };
    // Node 3 is the only archive, and the store `first` is on its disk.
    let archive_stores = ScriptedStores(vec![build_report(0, None)].into());
    cluster.nodes[3].synchronizer.set_stores(Some(Arc::new(archive_stores)));
    let scripts = [
        (
            Archives::SeedsOrValidators(Vec::new()),
            vec![
                vec![first.clone(), unverified.clone()],
                vec![first.clone(), build_report(1, Some(0))],
                vec![first.clone(), build_report(1, None)],
                vec![first.clone(), second.clone(), unpublished],
                vec![first.clone(), second.clone(), failing],
            ],
        ),
        (
            Archives::SeedsOrValidators(vec!["3".into()]),
            vec![vec![build_report(1, None)], vec![first.clone()], vec![second.clone()]],
        ),
        (Archives::Listed(Vec::new()), vec![vec![first.clone(), unverified], vec![first, second]]),
    ];
    let stores = [(); 3].map(|()| Arc::new(ScriptedStores(vec![StoreReport::default()].into())));
    for (index, (archives, _)) in scripts.iter().enumerate() {
        cluster.nodes[index].synchronizer.set_stores(Some(stores[index].clone()));
        cluster.enable_pruning(index, archives.clone());
    }
    for (index, (_, script)) in scripts.into_iter().enumerate() {
        let history = cluster.nodes[index].storage.history.clone();
        for reports in script {
            assert_eq!(history.get_first_retained().0, 0, "node {index}, before {reports:?}");
            *stores[index].0.lock().unwrap() = reports;
            cluster.run_for(8000);
        }
        assert_eq!(history.get_first_retained().0, SUBTREE_LENGTH, "node {index}");
    }
}

#[test]
fn without_archives_a_new_node_skips_only_the_entries_that_its_stores_confirm() {
    let mut cluster = Cluster::new(1, 20);
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    (0..8).for_each(|_| cluster.commit_transfers(SUBTREE_LENGTH / 8));
    cluster.run_epochs_with(&[40, 10]);
    cluster.run_until(10_000, Cluster::is_client_current);
    assert_eq!(cluster.installed_count, 1);
    let stores = Arc::new(ScriptedStores(vec![StoreReport::default()].into()));
    cluster.nodes[CLIENT].synchronizer.set_stores(Some(stores.clone()));
    cluster.enable_pruning(CLIENT, Archives::Listed(Vec::new()));
    let history = cluster.nodes[CLIENT].storage.history.clone();
    cluster.run_for(10_000);
    assert_eq!(history.get_first_retained().0, 0);
    *stores.0.lock().unwrap() = vec![build_report(0, Some(0))];
    cluster.run_until(5000, |_| history.get_first_retained().0 == SUBTREE_LENGTH);
}

#[test]
fn an_archive_confirms_nothing_before_it_has_identified_its_directory_store() {
    let mut cluster = build_cluster();
    let report = StoreReport { is_identifying: true, ..StoreReport::default() };
    let archive_stores = Arc::new(ScriptedStores(vec![report].into()));
    cluster.nodes[3].synchronizer.set_stores(Some(archive_stores.clone()));
    let stores = ScriptedStores(vec![build_report(0, Some(0))].into());
    cluster.nodes[0].synchronizer.set_stores(Some(Arc::new(stores)));
    (1..3)
        .for_each(|index| cluster.enable_pruning(index, Archives::Listed(vec!["stopped".into()])));
    cluster.enable_pruning(0, Archives::SeedsOrValidators(vec!["3".into()]));
    let history = cluster.nodes[0].storage.history.clone();
    cluster.run_for(8000);
    assert_eq!(history.get_first_retained().0, 0);
    *archive_stores.0.lock().unwrap() = vec![build_report(1, None)];
    cluster.run_until(8000, |_| history.get_first_retained().0 == SUBTREE_LENGTH);
}

#[test]
fn a_leavers_disk_is_removable_only_while_a_store_on_another_disk_has_its_entries() {
    let mut cluster = Cluster::new(1, 20);
    cluster.chain.commit_action(0, Action::Leave {});
    cluster.run_epochs_with(&[40, 40, 30, 10]);
    (1..CLIENT).for_each(|index| cluster.enable_pruning(index, Archives::Listed(Vec::new())));
    let stores = Arc::new(ScriptedStores::default());
    let policy =
        PruningPolicy { retained_log_entries: 1000, archives: Archives::Listed(Vec::new()) };
    cluster.nodes[0].synchronizer.set_stores(Some(stores.clone()));
    cluster.nodes[0].synchronizer.enable_pruning(policy);
    let remote = build_report(0, Some(0));
    let emptied = StoreReport { absent_ranges: vec![0..SUBTREE_LENGTH; 1], ..remote.clone() };
    for (report, expected) in [
        (StoreReport::default(), (false, false)),
        (build_report(0, None), (false, true)),
        (remote, (true, false)),
        (emptied, (false, false)),
    ] {
        *stores.0.lock().unwrap() = vec![report.clone()];
        cluster.run_for(10_000);
        let status = cluster.nodes[0].synchronizer.get_status();
        assert_eq!(
            (status.is_safe_to_remove, status.removal_error.is_some()),
            expected,
            "{report:?}"
        );
    }
}
