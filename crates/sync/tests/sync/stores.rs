//! How object stores count toward pruning. `handoff-store` tests what real stores report.

use std::ops::Range;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};

use handoff_chain::{ChunkId, StoredChunk};
use handoff_storage::SUBTREE_LENGTH;
use handoff_sync::{Archives, ObjectStores, StoreReport};
use handoff_types::Hash;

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
