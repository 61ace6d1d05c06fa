//! A paused validator keeps its connections and sends nothing. The gate must not wait for it.

use std::sync::Arc;
use std::time::Duration;

use handoff_dkg::{DkgProfile, Message, order_gate_collectors};
use handoff_types::{Epoch, Hash};

use crate::cluster::Cluster;

/// The first four validators hold 28% of the stake, and each of the others 4%.
const STAKES: [u64; 22] = [7, 7, 7, 7, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4];
const LINK_DELAY: Duration = Duration::from_millis(100);
/// Three commits of 50 ms, and the links of a dealing, a candidate, `Ready`, an endorsement and a
/// checkpoint part.
const MIN_GATE: Duration = Duration::from_millis(3 * 50 + 5 * 100);

fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(DkgProfile::DEDICATED_CORES, seed, &STAKES, STAKES.len());
    cluster.link_delay = LINK_DELAY;
    cluster.run_until_signed();
    cluster
}

fn measure_gate(cluster: &mut Cluster, paused_nodes: &[usize]) -> Duration {
    cluster.run_until(|cluster| {
        let mut running = (0..STAKES.len()).filter(|node| !paused_nodes.contains(node));
        running.any(|node| {
            cluster.nodes[node].signed.as_ref().is_some_and(|signed| signed.epoch == Epoch(1))
        })
    })
}

#[test]
fn the_first_two_collectors_are_preferred_leaders_and_not_large() {
    let mut view = Arc::unwrap_or_clone(
        Cluster::new(DkgProfile::DEDICATED_CORES, 0, &STAKES, STAKES.len()).view,
    );
    view.leader_preference.leaders = (0..8).collect();
    for seed in 0..=u8::MAX {
        let mut order = order_gate_collectors(&view, Hash([seed; 32]));
        assert!(order[..2].iter().all(|index| (4..8).contains(index)), "seed {seed}: {order:?}");
        order.sort_unstable();
        assert_eq!(order, Vec::from_iter(0..22), "seed {seed}");
    }
}

#[test]
fn pausing_all_large_validators_and_the_first_other_aggregator_costs_no_time() {
    for seed in 0..12 {
        let mut cluster = start_cluster(seed);
        let (_, aggregators) = cluster.freeze(&STAKES);
        let paused_nodes = [0, 1, 2, 3, *aggregators.iter().find(|node| **node >= 4).unwrap()];
        cluster.filter = Box::new(move |packet| {
            !paused_nodes.contains(&packet.sender) && !paused_nodes.contains(&packet.recipient)
        });
        assert_eq!(measure_gate(&mut cluster, &paused_nodes), MIN_GATE);
    }
}

#[test]
fn an_aggregator_that_pauses_after_sending_its_candidate_costs_no_time() {
    let mut cluster = start_cluster(1);
    let (_, aggregators) = cluster.freeze(&STAKES);
    let (paused_node, mut is_paused) = (aggregators[0], false);
    cluster.filter = Box::new(move |packet| {
        let is_candidate = matches!(packet.envelope.message, Message::Candidate { .. });
        if packet.sender == paused_node && is_candidate {
            is_paused = true;
            return true;
        }
        !is_paused || ![packet.sender, packet.recipient].contains(&paused_node)
    });
    assert_eq!(measure_gate(&mut cluster, &[paused_node]), MIN_GATE);
}

#[test]
fn on_a_wan_two_silent_aggregators_and_a_silent_dealer_cost_no_request() {
    let mut cluster = Cluster::new(DkgProfile::DEDICATED_CORES, 5, &[10; 10], 10);
    cluster.link_delay = Duration::from_millis(100);
    let (_, aggregators) = cluster.freeze(&[10; 10]);
    let silent = [aggregators[0], aggregators[1], aggregators[9]];
    cluster.filter = Box::new(move |packet| !silent.contains(&packet.sender));
    let duration = cluster.run_until(|cluster| cluster.view.phase.get_name() != "frozen");
    // The freeze commit, then dealing, candidate and attestation.
    assert_eq!(duration, Duration::from_millis(50) + 3 * cluster.link_delay);
}
