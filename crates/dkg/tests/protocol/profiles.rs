//! The work that each profile saves or defers.

use std::time::Duration;

use handoff_dkg::{DkgProfile, Message};
use handoff_types::Epoch;

use crate::cluster::{Cluster, Packet};
use crate::shared_cores::any_profile::handoffs::{
    NEXT_STAKES, NO_RESEND_TIME, count_candidates, start_cluster,
};

fn get_dealer(packet: &Packet) -> Option<usize> {
    matches!(packet.envelope.message, Message::Dealing { .. }).then_some(packet.sender)
}

#[test]
fn validators_that_deferred_their_verification_replace_ready_signers_that_fail_at_the_switch() {
    let mut cluster = Cluster::new(DkgProfile::SHARED_CORES, 6, &[10; 60], 60);
    cluster.freeze(&[10; 60]);
    cluster.run_until(|cluster| cluster.view.get_epoch().0 == 1);
    let has_shares = |node: &usize| cluster.get_status(*node).has_valid_next_shares.is_some();
    let prepared_nodes: Vec<_> = (0..60).filter(has_shares).collect();
    assert!(prepared_nodes.len() < 55, "{} nodes have shares", prepared_nodes.len());
    prepared_nodes[..19].iter().for_each(|node| cluster.stop_node(*node));
    assert!(cluster.run_until_signed() < Duration::from_secs(2));
}

#[test]
fn a_handoff_without_faults_needs_one_candidate_and_only_the_largest_dealers() {
    let mut cluster = start_cluster(1);
    cluster.freeze(&NEXT_STAKES);
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
    assert_eq!((count_candidates(&cluster), cluster.count_distinct(get_dealer)), (1, 4));
    let (leaver, joiner) = (cluster.get_status(1), cluster.get_status(10));
    assert_eq!((leaver.share_count, leaver.has_valid_shares), (0, None));
    assert_eq!((joiner.share_count > 0, joiner.has_valid_shares), (true, Some(true)));
}

#[test]
fn an_aggregator_that_has_received_nothing_repeats_its_request_before_it_adds_dealers() {
    let mut cluster = start_cluster(1);
    cluster.filter = Box::new(|packet| get_dealer(packet).is_none());
    cluster.freeze(&NEXT_STAKES);
    cluster.run_for(Duration::from_millis(1000));
    assert_eq!(cluster.count_distinct(get_dealer), 4);
    cluster.run_for(Duration::from_millis(1000));
    assert!(cluster.count_distinct(get_dealer) > 4);
}

#[test]
fn separate_machines_defer_nothing_on_a_network_without_delay() {
    let mut cluster = Cluster::new(DkgProfile::DEDICATED_CORES, 6, &[10; 30], 30);
    cluster.link_delay = Duration::ZERO;
    cluster.run_until_signed();
    cluster.freeze(&[10; 30]);
    // Three commits.
    assert_eq!(cluster.run_until_signed(), Duration::from_millis(150));
    for (node, state) in cluster.nodes.iter().enumerate() {
        assert_eq!(state.participant.as_ref().unwrap().get_checkpoint_delay(), Duration::ZERO);
        assert_eq!(cluster.get_status(node).has_valid_shares, Some(true), "node {node}");
    }
}
