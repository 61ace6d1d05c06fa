//! Handoffs among honest nodes that may be slow, stopped or badly connected.

use std::collections::HashSet;
use std::mem::discriminant;
use std::time::Duration;

use handoff_dkg::{DkgPhase, Message};
use handoff_types::{Amount, Epoch, Phase, Randomness};

use super::PROFILE;
use crate::cluster::{Cluster, Packet};
use crate::fixtures::get_account;

pub const STAKES: [u64; 10] = [30, 20, 16, 13, 11, 10, 9, 8, 8, 7];
/// Nodes 1 and 9 leave, and nodes 10 and 11 join.
pub const NEXT_STAKES: [u64; 12] = [25, 0, 16, 20, 11, 10, 9, 8, 8, 0, 15, 10];
/// Node 12 is never a member.
pub const NODE_COUNT: usize = 13;
/// Below the shortest resend interval, so only a run without resends finishes in this virtual time.
pub const NO_RESEND_TIME: Duration = Duration::from_millis(250);

pub fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(PROFILE, seed, &STAKES, NODE_COUNT);
    cluster.run_until_signed();
    cluster.history.clear();
    cluster
}

pub fn count_candidates(cluster: &Cluster) -> usize {
    cluster.count_distinct(|packet| match &packet.envelope.message {
        Message::Candidate { transcript, .. } => Some(transcript.get_hash()),
        _ => None,
    })
}

#[test]
fn a_finished_handoff_leaves_no_timer_and_no_traffic() {
    let mut cluster = start_cluster(1);
    cluster.freeze(&NEXT_STAKES);
    cluster.run_until_signed();
    cluster.run_for(Duration::from_secs(1));
    for node in &cluster.nodes {
        assert_eq!(node.participant.as_ref().unwrap().get_deadline(), None);
    }
}

#[test]
fn single_validators_and_complete_turnovers_hand_off() {
    let mut cluster = Cluster::new(PROFILE, 2, &[1], 4);
    for next_stakes in [&[1][..], &[0, u64::MAX, u64::MAX, 1], &[5], &[1, 1]] {
        cluster.freeze(next_stakes);
        cluster.run_until_signed();
    }
    assert_eq!(cluster.view.get_epoch(), Epoch(4));
}

#[test]
fn messages_that_precede_the_local_view_are_not_lost() {
    let mut cluster = start_cluster(3);
    for (node, state) in cluster.nodes.iter_mut().enumerate() {
        state.commit_lag = Duration::from_millis(if node < 4 { 0 } else { 12 });
    }
    let (_, aggregators) = cluster.freeze(&NEXT_STAKES);
    assert!(aggregators[0] >= 4, "this seed must give a lagging first aggregator");
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
}

#[test]
fn stopped_aggregators_cost_no_timeout() {
    let mut cluster = Cluster::new(PROFILE, 4, &[10; 10], 10);
    let (_, aggregators) = cluster.freeze(&[10; 10]);
    aggregators[..3].iter().for_each(|node| cluster.stop_node(*node));
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
}

#[test]
fn silent_aggregators_are_replaced() {
    let mut cluster = Cluster::new(PROFILE, 5, &[10; 10], 10);
    let (_, aggregators) = cluster.freeze(&[10; 10]);
    cluster.filter = Box::new(move |packet| !aggregators[..3].contains(&packet.sender));
    cluster.run_until_signed();
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
}

#[test]
fn silent_large_dealers_are_replaced_by_smaller_ones() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        cluster.filter = Box::new(|packet| ![0, 3].contains(&packet.sender));
        cluster.freeze(&NEXT_STAKES[..2].iter().chain(&[30; 8]).copied().collect::<Vec<_>>());
        assert!(cluster.run_until_signed() < Duration::from_millis(1500));
    }
}

#[test]
fn the_next_aggregator_adopts_the_candidate_of_one_that_stopped() {
    let mut cluster = start_cluster(6);
    let (_, aggregators) = cluster.freeze(&NEXT_STAKES);
    cluster.run_until(|cluster| count_candidates(cluster) == 1);
    cluster.stop_node(aggregators[0]);
    cluster.run_until_signed();
    assert_eq!((cluster.view.get_epoch(), count_candidates(&cluster)), (Epoch(1), 1));
}

#[test]
fn the_first_transmission_of_every_message_type_may_be_lost() {
    let mut cluster = start_cluster(7);
    let mut seen = HashSet::new();
    cluster.filter = Box::new(move |Packet { sender, recipient, envelope }| {
        !seen.insert((*sender, *recipient, discriminant(&envelope.message)))
    });
    cluster.freeze(&NEXT_STAKES);
    cluster.run_until_signed();
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
}

#[test]
fn handoffs_finish_when_half_of_all_messages_are_lost() {
    for seed in 0..4 {
        let (mut cluster, mut randomness) = (start_cluster(seed), Randomness::from_seed(seed));
        cluster.filter = Box::new(move |_| randomness.sample_index(2) == 0);
        for next_stakes in [&NEXT_STAKES[..], &STAKES] {
            cluster.freeze(next_stakes);
            cluster.run_until_signed();
        }
        assert_eq!(cluster.view.get_epoch(), Epoch(2));
    }
}

#[test]
fn any_nodes_may_restart_at_any_point_of_a_handoff() {
    for (seed, restart_ms) in (52..240).step_by(12).enumerate() {
        let mut cluster = start_cluster(seed as u64);
        cluster.freeze(&NEXT_STAKES);
        cluster.run_for(Duration::from_millis(restart_ms));
        for node in 0..NODE_COUNT {
            if seed % 2 == 0 || cluster.randomness.sample_index(2) == 0 {
                cluster.start_node(node);
            }
        }
        cluster.run_until_signed();
        assert_eq!(cluster.view.get_epoch(), Epoch(1));
    }
}

#[test]
fn steps_are_repeated_until_they_are_committed() {
    let mut cluster = start_cluster(8);
    cluster.freeze(&NEXT_STAKES);
    for _ in 0..2 {
        cluster.is_committing = false;
        cluster.run_for(Duration::from_secs(10));
        cluster.is_committing = true;
        let phase = cluster.view.phase.get_name();
        cluster.run_until(|cluster| cluster.view.phase.get_name() != phase);
    }
    assert_eq!((cluster.view.get_epoch(), count_candidates(&cluster)), (Epoch(1), 1));
}

#[test]
fn every_node_names_the_missing_dealers() {
    let mut cluster = start_cluster(9);
    let (_, aggregators) = cluster.freeze(&NEXT_STAKES);
    let blocked: Vec<_> = (0..10).filter(|node| !aggregators[..4].contains(node)).collect();
    let blocked_stake: u64 = blocked.iter().map(|node| STAKES[*node]).sum();
    assert!(blocked_stake >= 66, "this seed must leave too few dealers");
    let expected: Vec<_> = blocked.iter().map(|node| get_account(*node)).collect();
    cluster.filter = Box::new(move |packet| !blocked.contains(&packet.sender));
    cluster.run_for(Duration::from_millis(2200));
    for node in [aggregators[0], 10, 12] {
        let status = cluster.get_status(node);
        assert_eq!((status.phase, &status.missing_dealers), (DkgPhase::Frozen, &expected));
        assert_eq!(status.dealer_stake_received, Amount((132 - blocked_stake).into()));
        assert_eq!(status.dealer_stake_required, Amount(67));
    }
    cluster.filter = Box::new(|_| true);
    cluster.run_until_signed();
}

#[test]
fn the_switch_waits_for_absent_incoming_members_and_every_node_names_them() {
    let mut cluster = start_cluster(10);
    cluster.stop_node(10);
    cluster.set_ready(11, false);
    cluster.freeze(&[10, 10, 10, 10, 10, 10, 0, 0, 0, 0, 40, 5]);
    cluster.run_for(Duration::from_secs(30));
    assert!(matches!(cluster.view.phase, Phase::Frozen { .. }));
    for node in (0..NODE_COUNT).filter(|node| *node != 10) {
        let status = cluster.get_status(node);
        assert_eq!(status.not_ready, [get_account(10), get_account(11)]);
        assert_eq!((status.ready_stake, status.ready_stake_required), (Amount(60), Amount(71)));
        assert_eq!(status.awaiting_connections.len(), 6);
        assert!(status.attested_stake >= status.attested_stake_required);
    }
    cluster.commit_checkpoint();
    cluster.run_until(|cluster| cluster.nodes[12].signed.as_ref() == Some(&cluster.checkpoint));
    cluster.start_node(10);
    cluster.run_until_signed();
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
}

#[test]
fn a_member_that_missed_the_whole_dkg_signs_after_it_returns() {
    let mut cluster = Cluster::new(PROFILE, 11, &[10; 4], 5);
    cluster.stop_node(4);
    cluster.freeze(&[10, 10, 10, 0, 10]);
    cluster.run_until_signed();
    cluster.stop_node(0);
    cluster.commit_checkpoint();
    cluster.run_for(Duration::from_secs(5));
    assert_ne!(cluster.nodes[1].signed.as_ref(), Some(&cluster.checkpoint));
    cluster.start_node(4);
    cluster.run_until_signed();
}

/// Returns a late handoff that needs joiners 4 and 5, after joiner 4 has signed `Ready` and stopped.
/// Node 3 is connected and cannot sign, and joiner 5 has not started.
fn start_handoff_with_stopped_joiner() -> Cluster {
    let mut cluster = Cluster::new(PROFILE, 12, &[25, 25, 25, 32], 6);
    cluster.set_ready(3, false);
    cluster.stop_node(5);
    cluster.freeze(&[25, 25, 25, 32, 20, 20]);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_status(0).ready_stake, Amount(95));
    cluster.stop_node(4);
    cluster.run_for(Duration::from_secs(20));
    cluster
}

#[test]
fn the_ready_of_a_stopped_joiner_does_not_complete_a_late_handoff() {
    let mut cluster = start_handoff_with_stopped_joiner();
    cluster.start_node(5);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.view.phase.get_name(), "frozen");
    for node in [0, 1, 2, 3, 5] {
        assert_eq!(cluster.get_status(node).not_ready, [get_account(3), get_account(4)]);
    }
    cluster.start_node(4);
    cluster.run_until(|cluster| cluster.view.get_epoch() == Epoch(1));
}

#[test]
fn a_restarted_joiner_counts_only_after_it_signs_ready_again() {
    let mut cluster = start_handoff_with_stopped_joiner();
    cluster.set_ready(4, false);
    cluster.start_node(4);
    cluster.start_node(5);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.view.phase.get_name(), "frozen");
    cluster.set_ready(4, true);
    cluster.run_until(|cluster| cluster.view.get_epoch() == Epoch(1));
}

#[test]
fn a_ready_quorum_that_awaits_attestations_excludes_a_member_while_it_is_disconnected() {
    let mut cluster = Cluster::new(PROFILE, 13, &[10; 4], 5);
    cluster.filter =
        Box::new(|packet| !matches!(packet.envelope.message, Message::Attestation { .. }));
    cluster.freeze(&[10, 10, 10, 10, 30]);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_status(0).ready_stake, Amount(70));
    cluster.missing_links = (0..4).map(|node| [node, 4]).collect();
    cluster.run_for(Duration::from_secs(1));
    cluster.filter = Box::new(|_| true);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.view.phase.get_name(), "frozen");
    cluster.missing_links.clear();
    cluster.run_until(|cluster| cluster.view.get_epoch() == Epoch(1));
}

/// Returns a late handoff that needs joiners 4 and 5, 30 s after joiner 4 has signed `Ready`. Node 3
/// is connected and cannot sign, and joiner 5 has not started.
fn start_handoff_with_old_readiness() -> Cluster {
    let mut cluster = Cluster::new(PROFILE, 14, &[25, 25, 25, 32], 6);
    cluster.set_ready(3, false);
    cluster.stop_node(5);
    cluster.freeze(&[25, 25, 25, 32, 20, 20]);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_status(0).ready_stake, Amount(95));
    cluster
}

#[test]
fn the_old_ready_of_a_connected_member_that_cannot_vote_does_not_complete_a_late_handoff() {
    let mut cluster = start_handoff_with_old_readiness();
    cluster.set_ready(4, false);
    cluster.start_node(5);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.view.phase.get_name(), "frozen");
    for node in 0..6 {
        assert_eq!(cluster.get_status(node).not_ready, [get_account(3), get_account(4)]);
    }
    cluster.set_ready(4, true);
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
}

#[test]
fn the_old_ready_of_a_member_that_reaches_no_quorum_does_not_complete_a_late_handoff() {
    let mut cluster = start_handoff_with_old_readiness();
    cluster.missing_links = vec![[3, 4], [4, 5]];
    cluster.start_node(5);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.view.phase.get_name(), "frozen");
    assert_eq!(cluster.get_status(0).awaiting_connections, [get_account(4)]);
    cluster.missing_links.clear();
    cluster.run_until(|cluster| cluster.view.get_epoch() == Epoch(1));
}

#[test]
fn a_late_handoff_completes_without_a_resend_if_its_members_become_ready_one_by_one() {
    for interval_s in [1, 3, 7, 11] {
        let mut cluster = Cluster::new(PROFILE, 15, &[10; 10], 10);
        (0..10).for_each(|node| cluster.set_ready(node, false));
        cluster.freeze(&[10; 10]);
        for node in 0..7 {
            cluster.run_for(Duration::from_secs(interval_s));
            cluster.set_ready(node, true);
        }
        assert!(cluster.run_until_signed() < NO_RESEND_TIME, "interval_s is {interval_s}");
    }
}
