//! Handoffs with Byzantine validators. The cluster verifies every step that results.

use std::collections::HashMap;
use std::time::Duration;

use handoff_crypto::adversary::{
    DealingFault, TranscriptFault, corrupt_partial_sum, corrupt_transcript, deal_invalid,
};
use handoff_crypto::{Aggregator, Transcript};
use handoff_dkg::Message;
use handoff_types::{Epoch, Hash, KeySession, Randomness, encode};

use super::PROFILE;
use super::handoffs::{NEXT_STAKES, NO_RESEND_TIME, NODE_COUNT, start_cluster};
use crate::cluster::{Cluster, Packet};
use crate::fixtures::create_keys;

pub fn create_transcript(session: &KeySession, randomness: &mut Randomness) -> Transcript {
    let dkg_session = session.build_dkg_session();
    let mut aggregator = Aggregator::new(&dkg_session);
    for dealer in 0..session.dealers.get_members().len() {
        let dealing =
            dkg_session.deal(dealer, create_keys(dealer).expose_identity_key(), randomness);
        aggregator.add(&dealing).expect("the dealing is valid");
    }
    aggregator.finish(randomness).expect("the sum is valid").get_transcript().clone()
}

/// Replaces each dealing that `dealers` send with a fresh one that has `fault`, if any.
fn replace_dealings(
    cluster: &mut Cluster,
    session: &KeySession,
    dealers: Vec<usize>,
    fault: Option<DealingFault>,
) {
    let (session, mut randomness) = (session.build_dkg_session(), cluster.randomness.fork());
    cluster.filter = Box::new(move |Packet { sender, envelope, .. }| {
        // A dealer's partial sums and candidates contain its own dealing, which passes no filter.
        match &mut envelope.message {
            _ if fault.is_none() || !dealers.contains(sender) => {}
            Message::PartialSum { sum, .. } => *sum = corrupt_partial_sum(sum),
            Message::Candidate { transcript, .. }
            | Message::RelayedCandidate { transcript, .. } => {
                *transcript = corrupt_transcript(transcript, TranscriptFault::ALL[0]);
            }
            _ => {}
        }
        if let Message::Dealing { dealing, .. } = &mut envelope.message
            && dealers.contains(sender)
        {
            let keys = create_keys(*sender);
            let key = keys.expose_identity_key();
            *dealing = match fault {
                Some(fault) => deal_invalid(&session, *sender, key, fault, &mut randomness),
                None => session.deal(*sender, key, &mut randomness),
            };
        }
        true
    });
}

#[test]
fn invalid_dealings_stay_out_of_the_transcript() {
    for (seed, fault) in (0..).zip(DealingFault::ALL) {
        let mut cluster = Cluster::new(PROFILE, seed, &[10; 10], 10);
        let (session, aggregators) = cluster.freeze(&[10; 10]);
        let dealers: Vec<_> = (0..4).filter(|node| *node != aggregators[0]).take(3).collect();
        replace_dealings(&mut cluster, &session, dealers.clone(), Some(fault));
        cluster.run_until_signed();
        let committed = cluster.view.transcript.get_dealers();
        assert!(committed.iter().all(|dealer| !dealers.contains(&(*dealer).into())), "{fault:?}");
    }
}

#[test]
fn conflicting_dealings_cost_no_time() {
    let mut cluster = start_cluster(1);
    let (session, _) = cluster.freeze(&NEXT_STAKES);
    replace_dealings(&mut cluster, &session, vec![0, 3], None);
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
}

#[test]
fn invalid_dealings_of_tiny_validators_are_not_examined() {
    let stakes = [[1000; 4].as_slice(), &[1; 12]].concat();
    let mut cluster = Cluster::new(PROFILE, 2, &stakes, stakes.len());
    let (session, _) = cluster.freeze(&stakes);
    let (session_id, dkg_session) = (session.session_id, session.build_dkg_session());
    for dealer in 4..stakes.len() {
        let keys = create_keys(dealer);
        let (key, fault) = (keys.expose_identity_key(), DealingFault::WrongShare);
        let dealing = deal_invalid(&dkg_session, dealer, key, fault, &mut cluster.randomness);
        cluster.inject_message(dealer, Message::Dealing { session_id, dealing });
    }
    // With two large dealings, one tiny dealing would reach the threshold.
    cluster.filter = Box::new(|packet| !matches!(packet.envelope.message, Message::Dealing { .. }));
    cluster.run_for(Duration::from_millis(100));
    for node in 0..4 {
        assert_eq!(cluster.get_status(node).dealer_stake_received.0 % 1000, 0);
    }
    cluster.filter = Box::new(|_| true);
    cluster.run_until_signed();
}

#[test]
fn invalid_candidates_get_no_attestation() {
    for (seed, fault) in (0..).zip(TranscriptFault::ALL) {
        let mut cluster = start_cluster(seed);
        let (session, aggregators) = cluster.freeze(&NEXT_STAKES);
        let valid = create_transcript(&session, &mut cluster.randomness);
        let (session_id, transcript) = (session.session_id, corrupt_transcript(&valid, fault));
        let invalid_hash = transcript.get_hash();
        cluster.inject_message(aggregators[1], Message::Candidate { session_id, transcript });
        assert!(cluster.run_until_signed() < NO_RESEND_TIME);
        assert!(cluster.history.iter().all(|packet| !matches!(packet.envelope.message,
            Message::Attestation { transcript_hash, .. } if transcript_hash == invalid_hash)));
    }
}

#[test]
fn an_aggregator_that_splits_valid_candidates_and_withholds_the_result_is_replaced() {
    let mut cluster = start_cluster(3);
    let (session, aggregators) = cluster.freeze(&NEXT_STAKES);
    let (byzantine, mut randomness) = (aggregators[0], cluster.randomness.fork());
    let mut transcripts = HashMap::new();
    cluster.filter =
        Box::new(move |Packet { sender, recipient, envelope }| match &mut envelope.message {
            Message::Candidate { transcript, .. } if *sender == byzantine => {
                let create = || create_transcript(&session, &mut randomness);
                *transcript = transcripts.entry(*recipient).or_insert_with(create).clone();
                true
            }
            _ => *sender != byzantine,
        });
    cluster.run_until_signed();
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
}

#[test]
fn verifications_of_one_aggregators_candidates_are_rate_limited() {
    let mut cluster = Cluster::new(PROFILE, 4, &[10; 4], 4);
    cluster.is_committing = false;
    let (session, aggregators) = cluster.freeze(&[10; 4]);
    cluster.run_for(Duration::from_millis(100));
    cluster.history.clear();
    for _ in 0..30 {
        let transcript = create_transcript(&session, &mut cluster.randomness);
        let message = Message::Candidate { session_id: session.session_id, transcript };
        cluster.inject_message(aggregators[3], message);
        cluster.run_for(Duration::from_millis(20));
    }
    // Attesters start at different times, so they verify different candidates.
    let count_attested = |attester| {
        cluster.count_distinct(|packet| match packet.envelope.message {
            Message::Attestation { transcript_hash, .. }
                if (packet.sender, packet.recipient) == (attester, aggregators[3]) =>
            {
                Some(transcript_hash)
            }
            _ => None,
        })
    };
    assert_eq!((0..4).map(count_attested).max(), Some(2));
}

#[test]
fn invalid_signatures_and_partial_signatures_are_excluded() {
    let mut cluster = Cluster::new(PROFILE, 5, &[10; 10], 10);
    cluster.run_until_signed();
    // Each Byzantine node replays its signature on the first checkpoint in place of every other.
    let mut partials = HashMap::new();
    for packet in &cluster.history {
        if let Message::CheckpointPart { partial, .. } = &packet.envelope.message {
            partials.insert(packet.sender, partial.clone());
        }
    }
    let other_signature = create_keys(0).expose_consensus_key().sign(b"another message");
    cluster.filter = Box::new(move |Packet { sender, envelope, .. }| {
        match &mut envelope.message {
            _ if *sender > 2 => {}
            Message::Endorsement { partial, .. } | Message::CheckpointPart { partial, .. } => {
                *partial = partials[sender].clone();
            }
            Message::Attestation { signature, .. }
            | Message::Ready { signature: Some(signature), .. } => *signature = other_signature,
            _ => {}
        }
        true
    });
    cluster.freeze(&[10; 10]);
    cluster.run_until_signed();
    cluster.commit_checkpoint();
    cluster.run_until_signed();
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
}

#[test]
fn messages_of_an_earlier_session_have_no_effect() {
    let mut cluster = Cluster::new(PROFILE, 6, &[10; 4], 4);
    cluster.freeze(&[10; 4]);
    cluster.run_until_signed();
    let recorded = std::mem::take(&mut cluster.history);
    cluster.freeze(&[10; 4]);
    for Packet { sender, envelope, .. } in recorded {
        cluster.inject_message(sender, envelope.message);
    }
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
    assert_eq!(cluster.view.get_epoch(), Epoch(2));
}

#[test]
fn mutated_messages_neither_panic_nor_stop_a_handoff() {
    const BYZANTINE_NODES: [usize; 3] = [2, 3, 9];
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        cluster.freeze(&NEXT_STAKES);
        while cluster.view.get_epoch() == Epoch(0) {
            assert!(cluster.now < Duration::from_secs(60), "timed out");
            cluster.run_for(Duration::from_millis(3));
            for packet in std::mem::take(&mut cluster.history) {
                for sender in BYZANTINE_NODES {
                    let (mut bytes, randomness) =
                        (encode(&packet.envelope), &mut cluster.randomness);
                    let limit = [16, 64, bytes.len()][randomness.sample_index(3)].min(bytes.len());
                    let offset = randomness.sample_index(limit);
                    match randomness.sample_index(8) {
                        0 => bytes.truncate(offset),
                        1 => bytes[offset] = 0xff,
                        _ => bytes[offset] ^= 1 << randomness.sample_index(8),
                    }
                    let recipient = [packet.recipient, randomness.sample_index(NODE_COUNT)];
                    for recipient in recipient.into_iter().filter(|node| *node != sender) {
                        cluster.send_bytes(sender, recipient, bytes.clone());
                    }
                }
            }
        }
        cluster.run_until_signed();
    }
}

#[test]
fn a_collector_keeps_one_validators_signatures_for_only_four_candidates_of_others() {
    for (hash_count, expected_stake) in [(3, 20), (4, 10)] {
        let mut cluster = Cluster::new(PROFILE, 7, &[10; 4], 4);
        cluster.is_committing = false;
        let (session, aggregators) = cluster.freeze(&[10; 4]);
        let (signer, collector) = (aggregators[0], aggregators[3]);
        let signature = create_keys(signer).expose_consensus_key().sign(b"another message");
        for index in 0..hash_count {
            let (session_id, transcript_hash) = (session.session_id, Hash([index; 32]));
            cluster.inject_message(
                signer,
                Message::Attestation { session_id, transcript_hash, signature },
            );
        }
        cluster.filter = Box::new(move |packet| {
            packet.sender == signer
                || !matches!(packet.envelope.message, Message::Attestation { .. })
        });
        cluster.run_for(Duration::from_millis(200));
        assert_eq!(cluster.get_status(collector).attested_stake.0, expected_stake);
    }
}
