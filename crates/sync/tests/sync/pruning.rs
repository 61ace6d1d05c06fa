use handoff_sync::{Archives, Response};

use crate::cluster::{CLIENT, Cluster, build_mutation_fault};

fn get_first_retained(cluster: &Cluster) -> u64 {
    cluster.nodes[0].storage.history.get_first_retained().0
}

#[test]
fn a_node_prunes_only_what_every_listed_archive_holds() {
    let mut cluster = Cluster::new(1, 20);
    cluster.fault =
        Box::new(|_, response| (!matches!(response, Response::LogPage(_))).then_some(response));
    cluster.run_epochs(3);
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
fn a_confirmation_counts_from_a_seed_or_from_more_than_a_third_of_stake() {
    let list_seeds = |index: usize| Archives::SeedsOrValidators(vec![index.to_string()]);
    for (pruning_count, archives, expected) in [
        (2, list_seeds(1), 110),
        (3, list_seeds(1), 0),
        (4, list_seeds(CLIENT), 110),
        (4, Archives::Listed(Vec::new()), 110),
    ] {
        let mut cluster = Cluster::new(1, 20);
        cluster.run_epochs(3);
        (0..pruning_count).for_each(|index| cluster.enable_pruning(index, archives.clone()));
        cluster.run_for(10_000);
        assert_eq!(get_first_retained(&cluster), expected, "{pruning_count} with {archives:?}");
        let error = cluster.nodes[0].synchronizer.get_status().pruning_error;
        assert_eq!(error.is_some(), expected == 0);
    }
}
