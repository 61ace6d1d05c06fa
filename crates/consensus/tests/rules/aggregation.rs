//! What faulty voters and aggregators can cost those that sum the votes.

use std::time::Duration;

use handoff_consensus::{
    ConsensusMessage, Effect, PartialAggregate, Proposal, Recipients, Routing, Timeout, Vote,
    VoteGroup,
};
use handoff_crypto::{ConsensusSignature, measure_verification_work};
use handoff_types::{
    Epoch, SafetyRecord, Term, ValidatorIndex, VoteKind, VoteTarget, encode_timeout_message,
};

use crate::committee::{
    Committee, OWN_INDEX, QUORUM, TWO_THIRDS, build_block, build_domains, build_round,
    get_round_trip,
};

/// The validators of stake 1, which follow six large ones.
const TINY_INDICES: std::ops::Range<ValidatorIndex> = 6..856;
/// The pairings of one verification.
const VERIFICATION_PAIRINGS: u64 = 2;

fn start_committee(stakes: &[u64], preferred_leader: ValidatorIndex) -> Committee {
    let mut committee =
        Committee::start_with_stakes(stakes, SafetyRecord::default(), preferred_leader);
    committee.safety.recover_with_nonce(Epoch(0), false);
    committee
}

fn start_with_tiny_validators(preferred_leader: ValidatorIndex) -> (Committee, ConsensusSignature) {
    let stakes = [vec![1_000_000; 6], vec![1; TINY_INDICES.len()]].concat();
    let committee = start_committee(&stakes, preferred_leader);
    let invalid_signature = committee.sign_message(b"another message", &[0]).signature;
    (committee, invalid_signature)
}

fn deliver_signed_votes(
    committee: &mut Committee,
    target: VoteTarget,
    votes: impl IntoIterator<Item = (ValidatorIndex, ConsensusSignature)>,
) {
    for (sender, signature) in votes {
        let vote = ConsensusMessage::Vote(Vote { kind: VoteKind::Prepare, target, signature });
        committee.deliver_message(sender, vote).expect("a vote is not verified on arrival");
    }
}

fn deliver_votes(committee: &mut Committee, target: VoteTarget, voters: &[ValidatorIndex]) {
    let message = target.encode_message(VoteKind::Prepare, &build_domains());
    let sign_vote =
        |voter: &ValidatorIndex| (*voter, committee.sign_message(&message, &[*voter]).signature);
    let votes: Vec<_> = voters.iter().map(sign_vote).collect();
    deliver_signed_votes(committee, target, votes);
}

fn count_poll_pairings(committee: &mut Committee) -> u64 {
    measure_verification_work(|| committee.poll_node()).1.pairing_count
}

/// Delivers the first block, whose routing has `groups` with one aggregator each.
fn deliver_routing(
    committee: &mut Committee,
    groups: &[(ValidatorIndex, &[ValidatorIndex])],
) -> VoteTarget {
    let build_group = |(aggregator, members): &(ValidatorIndex, &[ValidatorIndex])| VoteGroup {
        members: members.iter().copied().collect(),
        aggregators: vec![*aggregator],
    };
    let routing =
        Routing { groups: groups.iter().map(build_group).collect(), ..Routing::default() };
    let block = build_block(None, build_round(1, 0));
    let (header, certificates) = (block.header.clone(), Vec::new());
    let proposal = Proposal {
        header,
        justification: None,
        certificates,
        routing,
        max_gap_ms: 100,
        delay_ms: 0,
    };
    let result = committee.node.handle_proposal(&proposal, Duration::ZERO);
    result.expect("the proposal is well-formed");
    block.header.compute_vote_target()
}

fn list_partials(committee: &mut Committee) -> Vec<PartialAggregate> {
    let find_partial = |message| match message {
        ConsensusMessage::PartialAggregate(partial) => Some(partial),
        _ => None,
    };
    committee.now.monotonic += Duration::from_millis(20);
    committee.run_node().into_iter().filter_map(find_partial).collect()
}

/// In rounds 0 and 1 the large votes form a quorum. From round 2 on the last of them is late, and
/// the tiny ones would complete the quorum.
#[test]
fn invalid_votes_of_850_tiny_validators_cost_a_leader_at_most_one_search() {
    let (mut committee, invalid_signature) = start_with_tiny_validators(OWN_INDEX);
    committee.deliver_timeout_certificate(1, None);
    for index in 0..6 {
        let proposal =
            committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
        let target = proposal.header.compute_vote_target();
        deliver_signed_votes(
            &mut committee,
            target,
            TINY_INDICES.map(|voter| (voter, invalid_signature)),
        );
        deliver_votes(&mut committee, target, TWO_THIRDS);
        if index >= 2 {
            let pairing_count = count_poll_pairings(&mut committee);
            assert_eq!(pairing_count > 0, index == 2, "round {index}: {pairing_count} pairings");
        }
        deliver_votes(&mut committee, target, QUORUM);
        assert_eq!(count_poll_pairings(&mut committee), VERIFICATION_PAIRINGS, "round {index}");
        assert_eq!(*committee.node.get_core().get_certificates().highest.get_target(), target);
    }
}

#[test]
fn invalid_timeouts_of_850_tiny_validators_cost_at_most_one_search() {
    let (mut committee, invalid_signature) = start_with_tiny_validators(0);
    for term in (1..=6).map(Term) {
        let certificates = committee.node.get_core().get_certificates().clone();
        let cause = committee.sign_complaints(term, QUORUM);
        let deliver_timeout = |committee: &mut Committee, sender, signature| {
            let timeout = Timeout {
                term,
                certificates: certificates.clone(),
                signature,
                cause: cause.clone(),
            };
            committee
                .deliver_message(sender, ConsensusMessage::Timeout(Box::new(timeout)))
                .unwrap();
        };
        TINY_INDICES.for_each(|sender| deliver_timeout(&mut committee, sender, invalid_signature));
        let round = certificates.highest.get_round();
        let message = encode_timeout_message(&build_domains(), term, round);
        for sender in QUORUM {
            if *sender == 4 && term >= Term(3) {
                assert_eq!(count_poll_pairings(&mut committee) > 0, term == Term(3), "{term}");
            }
            let signature = committee.sign_message(&message, &[*sender]).signature;
            deliver_timeout(&mut committee, *sender, signature);
        }
        assert_eq!(count_poll_pairings(&mut committee), VERIFICATION_PAIRINGS, "{term}");
        assert_eq!(committee.node.get_core().get_term(), term.next());
    }
}

#[test]
fn invalid_votes_of_850_tiny_validators_cost_an_aggregator_no_search() {
    let (mut committee, invalid_signature) = start_with_tiny_validators(0);
    let members: Vec<_> = (3..TINY_INDICES.end).collect();
    let target = deliver_routing(&mut committee, &[(OWN_INDEX, &members)]);
    deliver_signed_votes(
        &mut committee,
        target,
        TINY_INDICES.map(|voter| (voter, invalid_signature)),
    );
    deliver_votes(&mut committee, target, &[3, 4]);
    let (partials, work) = measure_verification_work(|| list_partials(&mut committee));
    assert_eq!(work.pairing_count, VERIFICATION_PAIRINGS);
    assert_eq!(partials[0].votes.signers, [3, 4].into_iter().collect());
}

#[test]
fn a_partial_aggregate_has_no_vote_from_another_group() {
    let mut committee = Committee::new();
    let target = deliver_routing(&mut committee, &[(1, &[0, 1, 2]), (OWN_INDEX, &[3, 4, 5])]);
    deliver_votes(&mut committee, target, &[2, 3, 4]);
    assert_eq!(list_partials(&mut committee)[0].votes.signers, [3, 4].into_iter().collect());
}

#[test]
fn a_valid_sum_across_groups_does_not_displace_their_partial_aggregates() {
    let mut committee = start_committee(&[1; 10], 0);
    let groups: [(_, &[_]); 4] =
        [(0, &[0, 1]), (2, &[2, 3]), (OWN_INDEX, &[4, 5, 6]), (7, &[7, 8, 9])];
    let (kind, target) = (VoteKind::Prepare, deliver_routing(&mut committee, &groups));
    deliver_votes(&mut committee, target, &[4, 6]);
    for (sender, signers) in [(0, &[0, 1, 3, 8][..]), (2, &[2, 3]), (7, &[7, 8, 9])] {
        let votes = committee.sign_message(&target.encode_message(kind, &build_domains()), signers);
        let partial = ConsensusMessage::PartialAggregate(PartialAggregate { kind, target, votes });
        committee.deliver_message(sender, partial).unwrap();
    }
    committee.run_node();
    assert_eq!(*committee.node.get_core().get_certificates().highest.get_target(), target);
}

#[test]
fn an_aggregator_that_sends_an_invalid_certificate_is_replaced_at_once() {
    let mut committee = start_committee(&[1; 6], OWN_INDEX);
    committee.deliver_timeout_certificate(1, None);
    let list_aggregators = |committee: &mut Committee| {
        let localities = [vec![0, 1, 2, 3], vec![4, OWN_INDEX]];
        let proposal =
            committee.node.propose(Default::default(), &localities, &get_round_trip, committee.now);
        proposal.routing.find_group(0).unwrap().aggregators.clone()
    };
    let faulty_index = list_aggregators(&mut committee)[0];
    let block = build_block(None, build_round(2, 0));
    let certificate = committee.certify_block(VoteKind::Prepare, &block, TWO_THIRDS);
    committee
        .deliver_message(faulty_index, ConsensusMessage::Certificate(certificate))
        .unwrap_err();
    let aggregators = list_aggregators(&mut committee);
    assert!(aggregators.len() == 2 && !aggregators.contains(&faulty_index), "{aggregators:?}");
}

#[test]
fn a_certificate_goes_to_the_other_groups_if_it_precedes_the_partial_aggregate() {
    let mut committee = Committee::new();
    let target = deliver_routing(&mut committee, &[(1, &[0, 1, 2]), (OWN_INDEX, &[3, 4, 5])]);
    let (kind, message) =
        (VoteKind::Prepare, target.encode_message(VoteKind::Prepare, &build_domains()));
    let votes = committee.sign_message(&message, &[0, 1, 2]);
    let partial = ConsensusMessage::PartialAggregate(PartialAggregate { kind, target, votes });
    committee.deliver_message(1, partial).unwrap();
    // This node counts as active, so the partial aggregate waits for its vote on `target`.
    deliver_votes(&mut committee, VoteTarget { round: build_round(1, 1), ..target }, &[OWN_INDEX]);
    deliver_votes(&mut committee, target, &[3, 4]);
    let is_expected = |effect: &Effect| {
        matches!(effect, Effect::Send(Recipients::Validators(peers), ConsensusMessage::Certificate(_))
            if peers.contains(&1))
    };
    assert!(committee.poll_node().iter().any(is_expected));
}

#[test]
fn a_slow_validator_is_an_aggregator_only_while_no_faster_one_is_free() {
    let mut committee = start_committee(&[9, 9, 9, 9, 9, 9, 1, 1], OWN_INDEX);
    committee.deliver_timeout_certificate(1, None);
    let mut list_aggregators = |delays_ms: &[(ValidatorIndex, u64)]| {
        for (index, delay_ms) in delays_ms {
            committee.node.record_vote_delay(*index, Duration::from_millis(*delay_ms));
        }
        let localities = [vec![0, 1, 2], vec![3, 4, OWN_INDEX, 6, 7]];
        let proposal =
            committee.node.propose(Default::default(), &localities, &get_round_trip, committee.now);
        let mut aggregators = proposal.routing.find_group(0).unwrap().aggregators.clone();
        aggregators.sort_unstable();
        aggregators
    };
    // The median is 1 ms, so a validator is slow above 5 ms.
    let delays_ms = Vec::from_iter((0..8).map(|index| (index, if index == 0 { 6 } else { 1 })));
    assert_eq!(list_aggregators(&delays_ms), [1, 2]);
    assert_eq!(list_aggregators(&[(0, 1), (1, 10)]), [1, 2], "a holder may be twice as slow");
    assert_eq!(list_aggregators(&[(1, 11)]), [0, 2]);
    assert_eq!(list_aggregators(&[(2, 50)]), [0, 2], "the only candidate is slow too");
}
