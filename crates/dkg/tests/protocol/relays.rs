//! Partial sums and relayed candidates, with groups small enough for a test.

use std::time::Duration;

use handoff_crypto::adversary::{TranscriptFault, corrupt_partial_sum, corrupt_transcript};
use handoff_dkg::{DkgProfile, Message};
use handoff_types::{Epoch, Phase};

use crate::cluster::{Cluster, Packet};
use crate::small_groups::any_profile::faults::create_transcript;

/// Every validator uses relays.
pub const PROFILE: DkgProfile =
    DkgProfile { direct_bytes: 0, group_size: 8, ..DkgProfile::DEDICATED_CORES };
/// With equal stakes, the groups are ranges of node numbers.
const STAKES: [u64; 40] = [10; 40];
const GROUP_COUNT: usize = STAKES.len() / PROFILE.group_size;
/// The freeze commit, and the links of a dealing, a partial sum, a candidate, its copy and `Ready`.
const MIN_CERTIFICATION_TIME: Duration = Duration::from_millis(50 + 5 * 5);

fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(PROFILE, seed, &STAKES, STAKES.len());
    cluster.run_until_signed();
    cluster.history.clear();
    cluster
}

fn run_until_certified(cluster: &mut Cluster) -> Duration {
    cluster.run_until(|cluster| matches!(cluster.view.phase, Phase::KeyCommitted { .. }))
}

fn is_from_relay(packet: &Packet) -> bool {
    matches!(packet.envelope.message, Message::PartialSum { .. } | Message::RelayedCandidate { .. })
}

/// Returns one relay of each group in the session that `seed` gives.
fn list_relays(seed: u64) -> Vec<usize> {
    let mut cluster = start_cluster(seed);
    cluster.freeze(&STAKES);
    run_until_certified(&mut cluster);
    let relayed = cluster.history.iter().filter(|packet| is_from_relay(packet));
    let mut relays: Vec<_> = relayed.map(|packet| packet.sender).collect();
    relays.sort_unstable();
    relays.dedup_by_key(|relay| *relay / PROFILE.group_size);
    assert_eq!(relays.len(), GROUP_COUNT);
    relays
}

#[test]
fn no_node_exchanges_dealings_or_candidates_with_the_whole_set() {
    let mut cluster = start_cluster(1);
    cluster.freeze(&STAKES);
    assert_eq!(run_until_certified(&mut cluster), MIN_CERTIFICATION_TIME);
    for node in 0..STAKES.len() {
        let sender_count = cluster.count_distinct(|Packet { sender, recipient, envelope }| {
            let is_dealing =
                matches!(envelope.message, Message::Dealing { .. } | Message::PartialSum { .. });
            (is_dealing && *recipient == node).then_some(*sender)
        });
        assert!(sender_count <= PROFILE.group_size + 2 * GROUP_COUNT, "{sender_count} senders");
        let recipient_count = cluster.count_distinct(|Packet { sender, recipient, envelope }| {
            let is_candidate = matches!(envelope.message, Message::Candidate { .. });
            (is_candidate && *sender == node).then_some(*recipient)
        });
        // The next eight aggregators also get the candidate directly.
        assert!(recipient_count <= 8 + 2 * GROUP_COUNT, "{recipient_count} recipients");
    }
}

#[test]
fn a_paused_relay_in_every_group_costs_no_time() {
    for seed in 0..3 {
        let (mut cluster, relays) = (start_cluster(seed), list_relays(seed));
        cluster.filter = Box::new(move |packet| {
            !relays.contains(&packet.sender) && !relays.contains(&packet.recipient)
        });
        cluster.freeze(&STAKES);
        assert_eq!(run_until_certified(&mut cluster), MIN_CERTIFICATION_TIME);
    }
}

#[test]
fn a_relay_in_every_group_that_sends_invalid_messages_costs_no_timeout() {
    let (mut cluster, relays) = (start_cluster(3), list_relays(3));
    cluster.filter = Box::new(move |Packet { sender, envelope, .. }| {
        match &mut envelope.message {
            _ if !relays.contains(sender) => {}
            Message::PartialSum { sum, .. } => *sum = corrupt_partial_sum(sum),
            Message::RelayedCandidate { transcript, .. } => {
                *transcript = corrupt_transcript(transcript, TranscriptFault::ALL[0]);
            }
            _ => {}
        }
        true
    });
    cluster.freeze(&STAKES);
    assert_eq!(run_until_certified(&mut cluster), MIN_CERTIFICATION_TIME);
    cluster.run_until_signed();
}

#[test]
fn a_handoff_finishes_without_any_relay() {
    let mut cluster = start_cluster(4);
    cluster.filter = Box::new(|packet| !is_from_relay(packet));
    cluster.freeze(&STAKES);
    assert!(cluster.run_until_signed() < Duration::from_secs(2));
    assert_eq!(cluster.view.get_epoch(), Epoch(1));
}

#[test]
fn relays_that_lack_dealings_send_a_smaller_sum_after_one_request() {
    let mut cluster = start_cluster(5);
    cluster.filter = Box::new(|packet| {
        !matches!(packet.envelope.message, Message::Dealing { .. })
            || packet.sender % PROFILE.group_size > 2
    });
    cluster.freeze(&STAKES);
    assert!(run_until_certified(&mut cluster) < Duration::from_millis(400));
    let is_request =
        |packet: &Packet| matches!(packet.envelope.message, Message::DealingRequest { .. });
    assert!(!cluster.history.iter().any(is_request));
}

#[test]
fn only_its_group_verifies_the_candidates_of_a_relay_and_only_four() {
    let (mut cluster, relay) = (start_cluster(6), list_relays(6)[0]);
    cluster.filter = Box::new(|_| false);
    let (session, aggregators) = cluster.freeze(&STAKES);
    cluster.run_for(Duration::from_millis(60));
    // Each candidate claims an earlier aggregator than the last.
    for aggregator in aggregators[..6].iter().rev().map(|node| *node as u16) {
        let transcript = create_transcript(&session, &mut cluster.randomness);
        let session_id = session.session_id;
        cluster.inject_message(
            relay,
            Message::RelayedCandidate { session_id, aggregator, transcript },
        );
        cluster.run_for(Duration::from_millis(10));
    }
    for node in (0..STAKES.len()).filter(|node| *node != relay) {
        let attested_count = cluster.count_distinct(|packet| match packet.envelope.message {
            Message::Attestation { transcript_hash, .. } if packet.sender == node => {
                Some(transcript_hash)
            }
            _ => None,
        });
        assert_eq!(attested_count, if node < PROFILE.group_size { 4 } else { 0 }, "node {node}");
    }
}

#[test]
fn peers_that_connect_during_the_selection_of_dealers_cause_no_panic() {
    for direct_bytes in [140_000, 210_000, 280_000, 350_000] {
        let profile = DkgProfile { direct_bytes, first_dealers_percent: 51, ..PROFILE };
        let mut cluster = Cluster::new(profile, 1, &STAKES, STAKES.len());
        cluster.run_until_signed();
        cluster.has_unstable_links = true;
        cluster.freeze(&STAKES);
        cluster.run_for(Duration::from_millis(200));
        cluster.has_unstable_links = false;
        run_until_certified(&mut cluster);
    }
}
