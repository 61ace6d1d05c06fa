//! When a voter follows a standby, and when a standby takes over.

use std::time::Duration;

use handoff_consensus::{Acceptance, Proposal, Routing};
use handoff_types::{Block, Epoch, SafetyRecord, Term, ValidatorIndex, VoteKind};

use crate::committee::{Committee, OWN_INDEX, build_block, build_round, get_round_trip};

const STANDBY: ValidatorIndex = 1;
const ANNOUNCED_GAP_MS: u16 = 25;
const MARGIN_MS: u64 = 60;

/// Delivers the leader's next block, which names `standbys`.
fn deliver_leader_block(
    committee: &mut Committee,
    parent: Option<&Block>,
    standbys: &[ValidatorIndex],
) -> Block {
    let round = parent.map_or(build_round(1, 0), |parent| parent.header.round.next());
    let block = build_block(parent, round);
    let proposal = Proposal {
        header: block.header.clone(),
        justification: None,
        certificates: Vec::new(),
        routing: Routing { standbys: standbys.to_vec(), ..Routing::default() },
        max_gap_ms: ANNOUNCED_GAP_MS,
        delay_ms: 0,
    };
    let hash = block.header.compute_hash();
    let acceptance = committee.node.handle_proposal(&proposal, committee.now.monotonic);
    assert_eq!(acceptance.expect("the proposal is well-formed"), Acceptance::Accepted(hash));
    committee.node.add_payload(&hash, &block.payload).expect("the payload matches");
    committee.run_node();
    block
}

fn build_claim(parent: &Block, standby: ValidatorIndex) -> Block {
    let mut block = build_block(Some(parent), parent.header.round.next());
    (block.header.proposer, block.header.next_leader) = (standby, standby);
    block
}

/// Polls the node in each of the next `duration_ms` milliseconds, and returns its leader.
fn advance_time(committee: &mut Committee, duration_ms: u64) -> Option<ValidatorIndex> {
    committee.run_for(Duration::from_millis(duration_ms));
    committee.node.get_leader()
}

#[test]
fn a_voter_follows_only_a_named_standby_and_only_after_the_leaders_silence() {
    for (claimant, expected_leader) in [(STANDBY, STANDBY), (2, 0)] {
        let mut committee = Committee::new();
        let claim = build_claim(&deliver_leader_block(&mut committee, None, &[STANDBY]), claimant);
        assert!(!committee.request_vote(&claim, None));
        assert_eq!(advance_time(&mut committee, 25 + MARGIN_MS / 2 - 1), Some(0));
        assert_eq!(advance_time(&mut committee, 1), Some(expected_leader));
        assert_eq!(committee.request_vote(&claim, None), claimant == STANDBY);
    }
}

#[test]
fn a_standby_whose_claim_was_refuted_gets_no_second_one() {
    let mut committee = Committee::new();
    let first = deliver_leader_block(&mut committee, None, &[STANDBY]);
    assert!(!committee.request_vote(&build_claim(&first, STANDBY), None));
    let second = deliver_leader_block(&mut committee, Some(&first), &[STANDBY]);
    assert!(!committee.request_vote(&build_claim(&second, STANDBY), None));
    assert_eq!(advance_time(&mut committee, 100), Some(0));
}

#[test]
fn a_voter_returns_to_the_leader_only_for_a_certificate_beyond_the_takeover() {
    let mut committee = Committee::new();
    let first = deliver_leader_block(&mut committee, None, &[STANDBY]);
    let claim = build_claim(&first, STANDBY);
    committee.request_vote(&claim, None);
    advance_time(&mut committee, 25 + MARGIN_MS);
    assert!(committee.request_vote(&claim, None));
    committee.deliver_certificate(VoteKind::Prepare, &first);
    assert_eq!(advance_time(&mut committee, 1), Some(STANDBY));

    let second = build_block(Some(&first), build_round(1, 1));
    committee.deliver_certificate(VoteKind::Prepare, &second);
    assert!(committee.node.add_missing_block(&second, committee.now.monotonic).unwrap());
    assert_eq!(advance_time(&mut committee, 1), Some(0));
    assert!(committee.request_vote(&build_block(Some(&second), build_round(1, 2)), None));
}

#[test]
fn standbys_continue_the_term_in_the_order_of_their_ranks() {
    for (standbys, expected_ms) in [([OWN_INDEX, STANDBY], 85), ([STANDBY, OWN_INDEX], 175)] {
        let mut committee = Committee::new();
        let first = deliver_leader_block(&mut committee, None, &standbys);
        assert_eq!(advance_time(&mut committee, expected_ms - 1), Some(0));
        assert_eq!(advance_time(&mut committee, 1), Some(OWN_INDEX));
        let proposal =
            committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
        assert_eq!(proposal.header.round, build_round(1, 1));
        assert_eq!(proposal.header.get_parent_hash(), first.header.compute_hash());
    }
}

#[test]
fn a_standby_that_was_stalled_reads_its_messages_before_it_takes_over() {
    let mut committee = Committee::new();
    let first = deliver_leader_block(&mut committee, None, &[OWN_INDEX]);
    committee.now.monotonic += Duration::from_millis(200);
    assert_eq!(advance_time(&mut committee, 5), Some(0));
    deliver_leader_block(&mut committee, Some(&first), &[OWN_INDEX]);
    assert_eq!(advance_time(&mut committee, 25), Some(0));
}

#[test]
fn a_standby_of_an_expired_term_claims_it_before_it_hands_over() {
    let mut committee = Committee::start_with_record(SafetyRecord::default(), OWN_INDEX);
    committee.safety.recover_with_nonce(Epoch(0), false);
    committee.now.monotonic += committee.node.get_tuning().term_duration + Duration::from_secs(1);
    deliver_leader_block(&mut committee, None, &[OWN_INDEX]);
    assert_eq!(advance_time(&mut committee, 25 + MARGIN_MS), Some(OWN_INDEX));
    let rounds = [(); 2].map(|()| {
        committee.node.propose(Default::default(), &[], &get_round_trip, committee.now).header.round
    });
    assert_eq!(rounds, [build_round(1, 1), Term(1).get_last_round()]);
}

#[test]
fn a_claim_replaces_a_late_block_for_which_the_voter_has_not_voted() {
    for (delay_ms, claim_delay_ms, expects_vote) in [(25, 5, false), (85, 5, true), (85, 60, false)]
    {
        let mut committee = Committee::new();
        let first = deliver_leader_block(&mut committee, None, &[STANDBY]);
        advance_time(&mut committee, delay_ms);
        deliver_leader_block(&mut committee, Some(&first), &[STANDBY]);
        advance_time(&mut committee, claim_delay_ms);
        let claim = build_claim(&first, STANDBY);
        assert!(!committee.request_vote(&claim, None));
        let has_voted = committee.request_vote(&claim, None);
        assert_eq!(has_voted, expects_vote, "after {delay_ms} and {claim_delay_ms} ms");
    }
}

#[test]
fn a_voter_follows_a_claim_at_once_if_the_block_before_it_was_late() {
    for (delay_ms, is_followed) in [(25 + MARGIN_MS / 2, false), (25 + MARGIN_MS, true)] {
        let mut committee = Committee::new();
        let first = deliver_leader_block(&mut committee, None, &[STANDBY]);
        advance_time(&mut committee, delay_ms);
        let second = deliver_leader_block(&mut committee, Some(&first), &[STANDBY]);
        committee.request_vote(&build_claim(&second, STANDBY), None);
        assert_eq!(committee.node.get_leader() == Some(STANDBY), is_followed, "{delay_ms} ms");
    }
}
