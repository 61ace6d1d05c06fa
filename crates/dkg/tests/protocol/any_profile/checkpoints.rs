use std::time::Duration;

use handoff_dkg::Message;
use handoff_types::{Height, SignedCheckpoint};

use super::PROFILE;
use super::handoffs::{NEXT_STAKES, NO_RESEND_TIME, NODE_COUNT, start_cluster};
use crate::cluster::{Cluster, Packet};
use crate::fixtures::create_checkpoint;

fn get_collector(packet: &Packet) -> Option<usize> {
    matches!(packet.envelope.message, Message::Checkpoint(_)).then_some(packet.sender)
}

#[test]
fn one_collector_combines_each_checkpoint_and_collectors_rotate() {
    let mut cluster = start_cluster(1);
    for _ in 0..10 {
        cluster.commit_checkpoint();
        assert!(cluster.run_until_signed() < NO_RESEND_TIME);
    }
    assert_eq!(cluster.history.iter().filter_map(get_collector).count(), 10 * (NODE_COUNT - 1));
    assert!(cluster.count_distinct(get_collector) > 3);
}

#[test]
fn checkpoints_are_signed_despite_silent_collectors() {
    let mut cluster = start_cluster(2);
    cluster.filter = Box::new(|packet| ![0, 3].contains(&packet.sender));
    let mut slowest = Duration::ZERO;
    for _ in 0..10 {
        cluster.commit_checkpoint();
        slowest = slowest.max(cluster.run_until_signed());
    }
    assert!(slowest > NO_RESEND_TIME, "this seed must select a silent collector");
}

#[test]
fn the_first_checkpoint_of_an_epoch_does_not_wait_for_silent_collectors() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(PROFILE, seed, &[10; 10], 10);
        cluster.freeze(&[10; 10]);
        cluster.filter = Box::new(|packet| packet.envelope.epoch.0 == 0 || packet.sender > 2);
        assert!(cluster.run_until_signed() < NO_RESEND_TIME);
    }
}

#[test]
fn an_observer_that_is_connected_only_to_another_observer_obtains_checkpoints() {
    let mut cluster = start_cluster(3);
    cluster.missing_links = (0..11).map(|peer| [12, peer]).collect();
    // Checkpoints follow each other faster than the resend timer expires.
    for _ in 0..5 {
        cluster.commit_checkpoint();
        cluster.run_for(Duration::from_millis(100));
    }
    assert!(cluster.nodes[12].signed.as_ref().unwrap().height >= Height(3));
    cluster.run_until_signed();
}

#[test]
fn a_checkpoint_of_the_next_epoch_waits_for_the_local_view() {
    let mut cluster = start_cluster(4);
    cluster.nodes[12].commit_lag = Duration::from_millis(30);
    cluster.filter =
        Box::new(|packet| !matches!(packet.envelope.message, Message::CheckpointRequest { .. }));
    cluster.freeze(&NEXT_STAKES);
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
}

#[test]
fn a_signature_for_another_checkpoint_is_rejected() {
    let mut cluster = start_cluster(5);
    cluster.commit_checkpoint();
    cluster.run_until_signed();
    let signature = cluster.history.iter().find_map(|packet| match &packet.envelope.message {
        Message::Checkpoint(signed) => Some(signed.signature),
        _ => None,
    });
    let checkpoint = create_checkpoint(&cluster.view, Height(u64::MAX));
    let forged = SignedCheckpoint { checkpoint, signature: signature.unwrap() };
    for sender in [9, 12] {
        cluster.inject_message(sender, Message::Checkpoint(forged.clone()));
    }
    cluster.commit_checkpoint();
    cluster.run_until_signed();
    assert!(cluster.nodes.iter().all(|node| node.signed.as_ref().unwrap().height == Height(2)));
}
