//! What invalid input costs. A node that has examined invalid input ignores its sender.

use std::time::Duration;

use handoff_crypto::adversary::{DealingFault, deal_invalid};
use handoff_dkg::{Envelope, Message};
use handoff_types::{Height, SignedCheckpoint, encode};

use super::PROFILE;
use crate::cluster::{Cluster, Packet};
use crate::fixtures::{create_checkpoint, create_keys};

const LARGE_COUNT: usize = 5;
const NODE_COUNT: usize = 35;

fn start_cluster(seed: u64) -> (Cluster, Vec<u64>) {
    let stakes = [[100_000; LARGE_COUNT].as_slice(), &[1; NODE_COUNT - LARGE_COUNT]].concat();
    let mut cluster = Cluster::new(PROFILE, seed, &stakes, NODE_COUNT);
    cluster.run_until_signed();
    (cluster, stakes)
}

/// Lists the validators whose checkpoint requests `node` ignores.
fn list_excluded(cluster: &mut Cluster, node: usize) -> Vec<usize> {
    let message = Message::CheckpointRequest { min_height: Height(0) };
    let request = encode(&Envelope::new(cluster.view.get_epoch(), message));
    let mut senders: Vec<_> = (0..NODE_COUNT).filter(|sender| *sender != node).collect();
    senders.iter().for_each(|sender| cluster.send_bytes(*sender, node, request.clone()));
    cluster.history.clear();
    cluster.run_for(cluster.link_delay);
    for Packet { sender, recipient, envelope } in &cluster.history {
        if *sender == node && matches!(envelope.message, Message::Checkpoint(_)) {
            senders.retain(|sender| sender != recipient);
        }
    }
    senders
}

fn corrupt_signatures(cluster: &mut Cluster, is_byzantine: fn(usize) -> bool) {
    let other_signature = create_keys(0).expose_consensus_key().sign(b"another message");
    cluster.filter = Box::new(move |Packet { sender, envelope, .. }| {
        if let Message::Attestation { signature, .. }
        | Message::Ready { signature: Some(signature), .. } = &mut envelope.message
            && is_byzantine(*sender)
        {
            *signature = other_signature;
        }
        true
    });
}

#[test]
fn invalid_signatures_of_small_validators_are_not_examined() {
    let (mut cluster, stakes) = start_cluster(1);
    corrupt_signatures(&mut cluster, |node| node >= LARGE_COUNT);
    cluster.is_committing = false;
    let (_, aggregators) = cluster.freeze(&stakes);
    cluster.run_for(Duration::from_millis(200));
    let status = cluster.get_status(aggregators[0]);
    assert!(status.ready_stake >= status.ready_stake_required);
    assert_eq!(list_excluded(&mut cluster, aggregators[0]), [0_usize; 0]);
}

#[test]
fn small_validators_count_when_their_stake_is_needed() {
    let stakes = [100_000, 100_000, 100_000, 1, 1, 1];
    let mut cluster = Cluster::new(PROFILE, 2, &stakes, stakes.len());
    cluster.stop_node(2);
    cluster.freeze(&stakes);
    cluster.run_until(|cluster| cluster.view.phase.get_name() == "key_committed");
}

#[test]
fn an_invalid_signer_is_ignored_until_the_epoch_ends() {
    let (mut cluster, stakes) = start_cluster(3);
    corrupt_signatures(&mut cluster, |node| node == 0);
    cluster.is_tail_extended = true;
    let (_, aggregators) = cluster.freeze(&stakes);
    assert_ne!(aggregators[0], 0, "this seed must give an honest first aggregator");
    cluster.run_until(|cluster| cluster.view.get_next_epoch().is_some());
    assert_eq!(list_excluded(&mut cluster, aggregators[0]), [0]);
    cluster.end_tail();
    cluster.run_until_signed();
    assert_eq!(list_excluded(&mut cluster, aggregators[0]), [0_usize; 0]);
}

#[test]
fn invalid_dealings_of_small_validators_are_not_examined_while_large_dealers_are_late() {
    let (mut cluster, stakes) = start_cluster(4);
    cluster.is_committing = false;
    cluster.filter = Box::new(|packet| !matches!(packet.envelope.message, Message::Dealing { .. }));
    let (session, aggregators) = cluster.freeze(&stakes);
    cluster.run_for(Duration::from_secs(10));
    let (session_id, dkg_session) = (session.session_id, session.build_dkg_session());
    for dealer in LARGE_COUNT..NODE_COUNT {
        let (keys, fault) = (create_keys(dealer), DealingFault::WrongShare);
        let key = keys.expose_identity_key();
        let dealing = deal_invalid(&dkg_session, dealer, key, fault, &mut cluster.randomness);
        cluster.inject_message(dealer, Message::Dealing { session_id, dealing });
    }
    cluster.run_for(Duration::from_millis(100));
    // Only the first aggregator, which has asked everyone by now, gets the late dealings.
    let aggregator = aggregators[0];
    cluster.filter = Box::new(move |packet| {
        packet.recipient == aggregator
            || !matches!(packet.envelope.message, Message::Dealing { .. })
    });
    cluster.run_until(|cluster| cluster.get_status(aggregator).attested_stake.0 > 0);
    assert_eq!(list_excluded(&mut cluster, aggregator), [0_usize; 0]);
}

#[test]
fn small_validators_share_one_budget_for_signed_checkpoints() {
    let (mut cluster, _) = start_cluster(5);
    let checkpoint = create_checkpoint(&cluster.view, Height(u64::MAX));
    let forged = SignedCheckpoint { checkpoint, signature: Default::default() };
    for sender in LARGE_COUNT..NODE_COUNT {
        cluster.inject_message(sender, Message::Checkpoint(forged.clone()));
    }
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(list_excluded(&mut cluster, 0).len(), 1);
}
