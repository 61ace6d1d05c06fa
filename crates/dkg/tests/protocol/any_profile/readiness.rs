//! `Ready` commits before anyone endorses, and the incoming set is prepared at the boundary.

use std::sync::Arc;
use std::time::Duration;

use handoff_dkg::{DkgPhase, Message};
use handoff_types::{
    CertifiedTranscript, Epoch, EpochState, MultiSignature, Phase, ReadyTranscript,
    ReconfigurationCommand,
};

use super::faults::create_transcript;
use super::handoffs::{NEXT_STAKES, NO_RESEND_TIME, count_candidates, start_cluster};
use crate::cluster::Packet;
use crate::fixtures::{apply_step, get_account};

/// Node 10 joins with 55% of the stake.
const MAJORITY_JOINER_STAKES: [u64; 11] = [9, 9, 9, 9, 9, 0, 0, 0, 0, 0, 55];

fn is_endorsement(packet: &Packet) -> bool {
    matches!(packet.envelope.message, Message::Endorsement { .. })
}

fn is_ready(packet: &Packet) -> bool {
    matches!(packet.envelope.message, Message::Ready { .. })
}

#[test]
fn the_old_key_signs_nothing_for_a_joiner_that_withholds_ready() {
    let mut cluster = start_cluster(1);
    cluster.filter = Box::new(|packet| packet.sender != 10 || !is_ready(packet));
    cluster.freeze(&MAJORITY_JOINER_STAKES);
    cluster.run_for(Duration::from_secs(30));
    assert!(matches!(cluster.view.phase, Phase::Frozen { .. }));
    assert!(!cluster.history.iter().any(is_endorsement));
    assert_eq!(cluster.get_status(12).not_ready, [get_account(10)]);

    // The wait repeats no transcript, although every validator is an aggregator by now.
    cluster.history.clear();
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(count_candidates(&cluster), 0);
}

#[test]
fn a_joiner_cannot_prevent_its_epoch_once_ready_is_committed() {
    let mut cluster = start_cluster(2);
    cluster.freeze(&MAJORITY_JOINER_STAKES);
    cluster.run_until(|cluster| matches!(cluster.view.phase, Phase::KeyCommitted { .. }));
    cluster.stop_node(10);
    cluster.run_until(|cluster| cluster.view.get_epoch() == Epoch(1));
}

#[test]
fn a_replica_that_catches_up_signs_ready_without_a_resend() {
    let mut cluster = start_cluster(3);
    cluster.set_ready(10, false);
    cluster.freeze(&MAJORITY_JOINER_STAKES);
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.get_status(0).not_ready, [get_account(10)]);
    cluster.set_ready(10, true);
    assert!(cluster.run_until_signed() < NO_RESEND_TIME);
}

#[test]
fn a_transcript_that_was_committed_without_ready_gets_ready_before_any_endorsement() {
    for is_restarted in [false, true] {
        let mut cluster = start_cluster(4);
        cluster.set_ready(10, false);
        let (session, _) = cluster.freeze(&MAJORITY_JOINER_STAKES);
        cluster.run_for(Duration::from_secs(1));
        let transcript = Arc::new(create_transcript(&session, &mut cluster.randomness));
        let (session_id, attestations) = (session.session_id, MultiSignature::default());
        let certified =
            CertifiedTranscript { session_id, transcript: transcript.clone(), attestations };
        let ready = Arc::new(ReadyTranscript { certified, readiness: MultiSignature::default() });
        let mut view: EpochState =
            apply_step(&cluster.view, &ReconfigurationCommand::ReadyTranscript(ready));
        if let Phase::KeyCommitted { readiness, .. } = &mut view.phase {
            *readiness = None;
        }
        cluster.commit_view(view);
        if is_restarted {
            (0..cluster.nodes.len()).for_each(|node| cluster.start_node(node));
        }
        cluster.run_for(Duration::from_secs(5));
        assert!(!cluster.history.iter().any(is_endorsement));
        let status = cluster.get_status(12);
        assert_eq!(
            (status.phase, status.not_ready),
            (DkgPhase::KeyCommitted, vec![get_account(10)])
        );
        cluster.set_ready(10, true);
        cluster.run_until_signed();
        assert_eq!((cluster.view.get_epoch(), &cluster.view.transcript), (Epoch(1), &transcript));
    }
}

#[test]
fn the_tail_has_no_resends_and_ends_with_every_incoming_validator_prepared() {
    let mut cluster = start_cluster(5);
    cluster.is_tail_extended = true;
    cluster.freeze(&NEXT_STAKES);
    cluster.run_until(|cluster| cluster.view.get_next_epoch().is_some());
    cluster.start_node(10);
    cluster.run_for(Duration::from_millis(400));
    for node in (0..NEXT_STAKES.len()).filter(|node| NEXT_STAKES[*node] > 0) {
        assert_eq!(cluster.get_status(node).has_valid_next_shares, Some(true), "node {node}");
    }
    cluster.history.clear();
    cluster.run_for(Duration::from_secs(3));
    assert!(!cluster.history.iter().any(is_endorsement));
    cluster.end_tail();
    // The commit, the parts and the signed checkpoint.
    assert_eq!(cluster.run_until_signed(), Duration::from_millis(50) + 2 * cluster.link_delay);
}

#[test]
fn a_late_handoff_completes_after_one_aggregator_has_made_many_candidates() {
    let mut cluster = start_cluster(6);
    cluster.set_ready(10, false);
    let (session, aggregators) = cluster.freeze(&MAJORITY_JOINER_STAKES);
    // Every validator proposes a candidate by then.
    cluster.run_for(Duration::from_secs(30));
    for _ in 0..12 {
        let transcript = create_transcript(&session, &mut cluster.randomness);
        let candidate = Message::Candidate { session_id: session.session_id, transcript };
        cluster.inject_message(aggregators[0], candidate);
        cluster.run_for(Duration::from_secs(3));
    }
    cluster.stop_node(aggregators[0]);
    cluster.set_ready(10, true);
    cluster.run_until(|cluster| cluster.view.get_epoch() == Epoch(1));
}
