//! How a leader and its voters agree that a candidate is absent.

use std::time::Duration;

use handoff_consensus::{ConsensusError, ConsensusMessage, PresenceProof, Proposal};
use handoff_types::{Epoch, Hash, SafetyRecord, Term, ValidatorIndex};

use crate::committee::{Committee, EPOCH, OWN_INDEX, build_block, build_round, get_round_trip};

const COMMIT_TIMEOUT: Duration = Duration::from_millis(250);
const BLOCK_INTERVAL: Duration = Duration::from_millis(25);
/// A term of this age is over, and so is the time for its notice.
const EXPIRED_TERM_AGE: Duration = Duration::from_secs(11);

/// Returns a node whose schedule has validator 1 as the first candidate of every term.
fn start_node() -> Committee {
    let mut committee = Committee::start_with_record(SafetyRecord::default(), 1);
    committee.safety.recover_with_nonce(Epoch(0), false);
    committee
}

fn build_proof(
    committee: &Committee,
    signer: ValidatorIndex,
    block_hash: Hash,
) -> ConsensusMessage {
    let signature = committee.sign_presence(signer, &block_hash);
    let proof = PresenceProof { epoch: EPOCH, candidate: 1, block_hash, signature };
    ConsensusMessage::PresenceProof(Box::new(proof))
}

fn build_pong() -> ConsensusMessage {
    ConsensusMessage::Pong {
        epoch: EPOCH,
        id: 0,
        sync_delay_ms: 0,
        delay_ms: 0,
        available_ms: Some(u16::MAX),
        can_sign: true,
        clock: Default::default(),
    }
}

/// The leader lists candidate 1, and skips it after `query_ms`. The candidate sends its proof after
/// `proof_ms`, and a pong after the handover. Returns whether the node forwards the proof, and complains.
fn observe_skip(proof_ms: u64, query_ms: u64) -> (bool, bool) {
    let mut committee = start_node();
    let first = build_block(None, build_round(1, 0));
    committee.routing.absent_validators = [1].into_iter().collect();
    committee.deliver_block(&first, None).expect("the block is valid");
    let hash = first.header.compute_hash();
    let is_request = |message: &_| matches!(message, ConsensusMessage::PresenceRequest { block_hash, .. } if *block_hash == hash);
    assert_eq!(committee.run_node().iter().filter(|message| is_request(message)).count(), 1);
    let mut messages = Vec::new();
    for elapsed_ms in 0..query_ms {
        if elapsed_ms == proof_ms {
            committee
                .deliver_message(1, build_proof(&committee, 1, hash))
                .expect("the message is valid");
        }
        messages.extend(committee.run_for(Duration::from_millis(1)));
    }
    committee.routing = Default::default();
    let mut handover = build_block(Some(&first), Term(1).get_last_round());
    handover.header.next_leader = committee.node.get_schedule().list_candidates(Term(2), 0)[1];
    assert!(committee.request_vote(&handover, None));
    committee.deliver_message(1, build_pong()).expect("the message is valid");
    messages.extend(committee.run_node());
    (
        messages.iter().any(|message| matches!(message, ConsensusMessage::PresenceProof(_))),
        messages.iter().any(|message| matches!(message, ConsensusMessage::Complaint(_))),
    )
}

#[test]
fn a_voter_disputes_a_skip_unless_the_candidate_has_missed_the_deadline_of_its_request() {
    assert_eq!(observe_skip(10, 150), (true, true), "the leader ignores a proof");
    assert_eq!(observe_skip(u64::MAX, 100), (false, true), "the leader does not wait");
    assert_eq!(observe_skip(u64::MAX, 150), (false, false), "the candidate sends only the pong");
    assert_eq!(observe_skip(140, 150), (false, false), "the proof is late");
}

#[test]
fn a_node_proves_its_presence_only_while_it_can_lead() {
    let mut committee = Committee::start_with_record(SafetyRecord::default(), 1);
    let block_hash = Hash([7; 32]);
    let request_proof = |committee: &mut Committee| {
        let request = ConsensusMessage::PresenceRequest { epoch: EPOCH, block_hash };
        committee.deliver_message(0, request).expect("the message is valid");
        committee.run_node().into_iter().find_map(|message| match message {
            ConsensusMessage::PresenceProof(proof) => Some(proof.signature),
            _ => None,
        })
    };
    assert_eq!(request_proof(&mut committee), None, "the node has not recovered");
    committee.safety.recover_with_nonce(Epoch(0), false);
    committee.run_node();
    let expected = committee.sign_presence(OWN_INDEX, &block_hash);
    assert_eq!(request_proof(&mut committee), Some(expected));
    committee.now.monotonic += Duration::from_secs(6);
    assert_eq!(request_proof(&mut committee), None, "the node has stalled");
}

#[test]
fn a_flood_of_requests_gets_few_signatures_and_displaces_no_other_voter() {
    let mut committee = start_node();
    committee.run_node();
    for (sender, expected_count) in [(0, 3), (0, 0), (2, 3)] {
        for byte in 0..100 {
            let request =
                ConsensusMessage::PresenceRequest { epoch: EPOCH, block_hash: Hash([byte; 32]) };
            committee.deliver_message(sender, request).expect("the message is valid");
        }
        let mut messages = committee.run_node();
        messages.retain(|message| matches!(message, ConsensusMessage::PresenceProof(_)));
        assert_eq!(messages.len(), expected_count, "sender {sender}");
    }
}

/// Proposes the next block of a leader that is connected to `peers`, and has just received their messages.
fn propose_block_with_peers(committee: &mut Committee, peers: &[ValidatorIndex]) -> Proposal {
    committee.now.monotonic += BLOCK_INTERVAL;
    for sender in peers {
        committee.deliver_message(*sender, build_pong()).expect("the message is valid");
    }
    let is_connected = |index| index == OWN_INDEX || peers.contains(&index);
    let get_round_trip = |index| get_round_trip(index).filter(|_| is_connected(index));
    committee.node.propose(Default::default(), &[], &get_round_trip, committee.now)
}

/// Proposes the next block of a leader that has no connection to candidate 1.
fn propose_block(committee: &mut Committee) -> Proposal {
    propose_block_with_peers(committee, &[0, 2, 3, 4])
}

/// Returns a leader of term 2 with its first proposal at `term_age`. It is no preferred leader.
fn start_query(term_age: Duration) -> (Committee, Proposal) {
    let mut committee = start_node();
    let first = build_block(None, build_round(1, 0));
    let mut handover = build_block(Some(&first), Term(1).get_last_round());
    handover.header.next_leader = OWN_INDEX;
    assert!(committee.request_vote(&first, None) && committee.request_vote(&handover, None));
    committee.now.monotonic += term_age;
    let proposal = propose_block(&mut committee);
    assert!(proposal.routing.absent_validators.contains(1));
    (committee, proposal)
}

fn propose_until_handover(committee: &mut Committee) -> Proposal {
    let mut proposals = (0..30).map(|_| propose_block(committee));
    let is_handover = |proposal: &Proposal| proposal.header.round == Term(2).get_last_round();
    proposals.find(is_handover).expect("the term ends")
}

#[test]
fn a_leader_skips_a_disconnected_candidate_only_after_a_commit_timeout() {
    let (mut committee, _) = start_query(EXPIRED_TERM_AGE);
    let listed_at = committee.now.monotonic;
    assert_ne!(propose_until_handover(&mut committee).header.next_leader, 1);
    assert!(committee.now.monotonic >= listed_at + COMMIT_TIMEOUT);
}

#[test]
fn a_leader_skips_a_responding_candidate_only_if_its_pongs_decline() {
    for (time_ms, is_skipped) in [(0, true), (1, false)] {
        let (mut committee, _) = start_query(EXPIRED_TERM_AGE);
        let mut pong = build_pong();
        if let ConsensusMessage::Pong { available_ms, .. } = &mut pong {
            *available_ms = Some(time_ms);
        }
        let headers = std::iter::repeat_with(|| {
            committee.now.monotonic += BLOCK_INTERVAL;
            for sender in [0, 1, 2, 3, 4] {
                let message = if sender == 1 { pong.clone() } else { build_pong() };
                committee.deliver_message(sender, message).expect("the message is valid");
            }
            committee.node.propose(Default::default(), &[], &get_round_trip, committee.now).header
        });
        let handover = headers.take(30).find(|header| header.round == Term(2).get_last_round());
        assert_eq!(handover.expect("the term is over").next_leader != 1, is_skipped);
    }
}

#[test]
fn a_leader_hands_over_to_a_candidate_whose_proof_a_voter_forwards() {
    let (mut committee, query) = start_query(EXPIRED_TERM_AGE);
    committee.deliver_message(0, build_proof(&committee, 1, query.header.compute_hash())).unwrap();
    assert_eq!(propose_until_handover(&mut committee).header.next_leader, 1);
}

#[test]
fn a_leader_counts_a_proof_that_arrives_while_the_candidate_is_briefly_connected() {
    let (mut committee, query) = start_query(Duration::ZERO);
    let proposal = propose_block_with_peers(&mut committee, &[0, 1, 2, 3, 4]);
    assert!(!proposal.routing.absent_validators.contains(1));
    committee.deliver_message(0, build_proof(&committee, 1, query.header.compute_hash())).unwrap();
    assert_eq!(propose_block(&mut committee).header.next_leader, 1);
}

/// A proof is valid for less than the notice, so the leader has to renew it.
#[test]
fn a_leader_announces_no_other_successor_while_it_renews_a_proof() {
    let (mut committee, mut proposal) = start_query(Duration::from_millis(9800));
    for _ in 0..20 {
        if proposal.routing.absent_validators.contains(1) {
            let proof = build_proof(&committee, 1, proposal.header.compute_hash());
            committee.deliver_message(0, proof).unwrap();
        }
        proposal = propose_block(&mut committee);
        assert!([1, OWN_INDEX].contains(&proposal.header.next_leader), "{:?}", proposal.header);
        if proposal.header.round == Term(2).get_last_round() {
            return assert_eq!(proposal.header.next_leader, 1);
        }
    }
    panic!("expected a handover within 20 blocks");
}

#[test]
fn a_voter_can_neither_forge_nor_replay_a_proof() {
    let (mut committee, query) = start_query(EXPIRED_TERM_AGE);
    let forged = build_proof(&committee, 0, query.header.compute_hash());
    let result = committee.deliver_message(0, forged);
    assert!(matches!(result, Err(ConsensusError::Presence(1))), "{result:?}");
    committee
        .deliver_message(0, build_proof(&committee, 1, query.header.get_parent_hash()))
        .unwrap();
    assert_ne!(propose_until_handover(&mut committee).header.next_leader, 1);
}

#[test]
fn a_flood_of_pings_uses_only_its_senders_budget_of_pongs() {
    let mut committee = start_node();
    let count_pongs = |committee: &mut Committee, sender, ping_count| {
        for id in 0..ping_count {
            let ping = ConsensusMessage::Ping { epoch: EPOCH, id };
            committee.deliver_message(sender, ping).expect("the message is valid");
        }
        let is_pong = |message: &&_| matches!(message, ConsensusMessage::Pong { .. });
        committee.run_node().iter().filter(is_pong).count()
    };
    assert_eq!(count_pongs(&mut committee, 1, 5000), 200);
    assert_eq!(count_pongs(&mut committee, 2, 1), 1);
    committee.run_for(BLOCK_INTERVAL);
    assert_eq!(count_pongs(&mut committee, 1, 5000), 5);
}
