//! Who leads, and what a faulty leader or voter can do to the others.

use std::time::Duration;

use handoff_consensus::{ConsensusMessage, Effect, Recipients, Vote};
use handoff_types::{
    Barrier, Block, Epoch, Hash, Payload, Round, SafetyRecord, SharedPayload, Term, ValidatorIndex,
    VoteKind,
};

use crate::committee::{
    Committee, EPOCH, OWN_INDEX, build_block, build_domains, build_round, build_schedule,
    get_round_trip,
};

/// Returns a node that has accepted the handover to itself, after `junk_count` unrelated headers.
fn start_successor(junk_count: u64) -> Committee {
    let mut committee = Committee::start_with_record(SafetyRecord::default(), OWN_INDEX);
    committee.safety.recover_with_nonce(Epoch(0), false);
    let first = build_block(None, build_round(1, 0));
    committee.deliver_block(&first, None).expect("the header is well-formed");
    for index in 1..=junk_count {
        let mut junk = build_block(None, build_round(1, index + 1));
        junk.header.parent.target.round = build_round(1, index);
        junk.header.parent.target.block_hash = Hash([1; 32]);
        committee.deliver_block(&junk, None).expect("the header is well-formed");
    }
    let mut last = build_block(Some(&first), Term(1).get_last_round());
    last.header.next_leader = OWN_INDEX;
    assert!(committee.request_vote(&last, None));
    committee
}

#[test]
fn a_leader_advances_although_its_predecessor_filled_the_block_tree() {
    let mut committee = start_successor(382);
    for index in 0..3 {
        assert!(committee.node.get_proposal_slot(&committee.safety).is_some());
        let proposal =
            committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
        assert_eq!(proposal.header.round, build_round(2, index));
    }
}

#[test]
fn an_invalid_signer_neither_counts_nor_prevents_a_certificate() {
    let mut committee = start_successor(0);
    let proposal = committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
    let (kind, target) = (VoteKind::Prepare, proposal.header.compute_vote_target());
    committee.run_node();
    for (sender, signer) in [(0, 1), (1, 1), (2, 2), (3, 3), (0, 0), (4, 4)] {
        assert_eq!(committee.node.get_core().get_certificates().highest.get_round(), Round(0));
        let message = target.encode_message(kind, &build_domains());
        let signature = committee.sign_message(&message, &[signer]).signature;
        committee
            .deliver_message(sender, ConsensusMessage::Vote(Vote { kind, target, signature }))
            .unwrap();
        committee.run_node();
    }
    let certificate = &committee.node.get_core().get_certificates().highest;
    assert_eq!(*certificate.get_target(), target);
    assert!(!certificate.quorum.votes.signers.contains(0));
}

#[test]
fn the_highest_timestamp_does_not_disturb_the_next_term() {
    let (mut committee, mut block) = (Committee::new(), build_block(None, build_round(1, 0)));
    block.header.timestamp_ms = u64::MAX;
    assert!(!committee.request_vote(&block, None));
    let mut block = build_block(None, build_round(2, 0));
    assert!(committee.request_vote(&block, Some(committee.build_justification(1, None))));
    for index in 1..=20 {
        committee.deliver_certificate(VoteKind::Commit, &block);
        committee.now.monotonic += Duration::from_millis(100);
        block = build_block(Some(&block), build_round(2, index));
        assert!(committee.request_vote(&block, None));
    }
}

#[test]
fn a_timeout_certificate_supersedes_an_uncertified_handover() {
    let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
    assert!(committee.request_vote(&first, None));
    let mut last = build_block(Some(&first), Term(1).get_last_round());
    last.header.next_leader = 1;
    assert!(committee.request_vote(&last, None));
    let justification = committee.build_justification(1, Some(&first));
    assert!(
        committee.request_vote(&build_block(Some(&first), build_round(2, 0)), Some(justification))
    );
}

#[test]
fn a_timeout_certificate_supersedes_two_uncertified_handovers() {
    let (mut committee, mut parent) = (Committee::new(), None);
    for round in [Term(1), Term(2)]
        .into_iter()
        .flat_map(|term| [term.get_first_round(), term.get_last_round()])
    {
        let block = build_block(parent.as_ref(), round);
        assert!(committee.request_vote(&block, None));
        parent = Some(block);
    }
    assert_eq!(committee.node.get_leadership().0, Term(3));
    committee.deliver_timeout_certificate(1, None);
    assert_eq!(committee.node.get_leadership(), (Term(2), None));
}

#[test]
fn a_leader_that_must_wait_for_a_certificate_announces_no_gap() {
    let mut committee = Committee::new();
    let has_slot = |term: &u64| {
        committee.deliver_timeout_certificate(*term, None);
        committee.node.get_proposal_slot(&committee.safety).is_some()
    };
    (4..100).find(has_slot).expect("the node leads some term");
    let proposal = committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
    assert!(committee.node.get_proposal_slot(&committee.safety).is_none());
    assert_eq!(proposal.max_gap_ms, u16::MAX);
}

#[test]
fn splitting_a_stake_among_many_accounts_gains_no_terms() {
    // Validators 0 to 29 together hold 30% of the stake.
    let stakes = [vec![1; 30], vec![10; 7]].concat();
    for seed in 0..8 {
        let (schedule, _) = build_schedule(&stakes, seed, &(0..37).collect::<Vec<_>>());
        let leaders = (1..=1000).map(|term| schedule.list_candidates(Term(term), 0)[0]);
        let term_count = leaders.filter(|leader| *leader < 30).count();
        assert!((285..=315).contains(&term_count), "seed {seed}: {term_count} of 1000 terms");
    }
}

#[test]
fn an_aggregator_that_delivers_nothing_is_replaced() {
    let (mut committee, localities) = (start_successor(0), [vec![0, 1, 2, 3], vec![4, OWN_INDEX]]);
    let [first, second, third] = [0, 1, 2000].map(|time_ms| {
        committee.now.monotonic = Duration::from_millis(time_ms);
        let proposal =
            committee.node.propose(Default::default(), &localities, &get_round_trip, committee.now);
        proposal.routing.find_group(0).unwrap().aggregators.clone()
    });
    assert_eq!((first.len(), third.len(), &first), (2, 2, &second));
    assert!(third.iter().all(|index| !first.contains(index)), "{first:?}, then {third:?}");
}

#[test]
fn an_ancestor_that_claims_a_later_round_does_not_take_the_next_term() {
    let mut committee = Committee::new();
    let mut ancestor = build_block(None, Term(2).get_last_round());
    ancestor.header.parent.target.round = build_round(2, 0);
    let mut last = build_block(Some(&ancestor), Term(1).get_last_round());
    (last.header.parent.target.round, last.header.next_leader) = (build_round(1, 0), 1);
    committee.deliver_block(&last, None).unwrap();
    assert_eq!(committee.node.get_leadership(), (Term(2), Some(1)));
    committee.deliver_block(&ancestor, None).unwrap();
    assert_eq!(committee.node.get_leadership(), (Term(2), Some(1)));
}

#[test]
fn a_chain_of_200_certified_blocks_without_a_commit_still_commits() {
    let (mut committee, mut block) = (Committee::new(), build_block(None, build_round(1, 0)));
    assert!(committee.request_vote(&block, None));
    for term in 1..=200 {
        let justification = committee.build_justification(term, Some(&block));
        committee.deliver_timeout_certificate(term, Some(&block));
        block = build_block(Some(&block), build_round(term + 1, 0));
        block.header.proposer = committee.node.get_leader().unwrap();
        if term == 195 {
            // The node misses this proposal, and fetches the block once it is certified.
            committee.deliver_certificate(VoteKind::Prepare, &block);
            assert!(committee.node.add_missing_block(&block, committee.now.monotonic).unwrap());
        } else {
            committee.request_vote(&block, Some(justification));
            let record = committee.safety.get_record().get_voting_record(EPOCH).unwrap();
            assert_eq!(record.last_voted_round, block.header.round);
        }
    }
    committee.deliver_certificate(VoteKind::Commit, &block);
    assert_eq!(committee.node.take_committed_blocks(Duration::ZERO).unwrap().blocks.len(), 201);
}

#[test]
fn a_leader_whose_handover_is_superseded_and_then_certified_continues_its_branch() {
    let mut committee = start_successor(0);
    let propose_block = |committee: &mut Committee| {
        assert!(committee.node.get_proposal_slot(&committee.safety).is_some());
        let proposal =
            committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
        committee.run_node();
        Block { header: proposal.header, payload: SharedPayload::default() }
    };
    let [first, second] = [(); 2].map(|()| propose_block(&mut committee));
    committee.deliver_timeout_certificate(1, None);
    committee.deliver_certificate(VoteKind::Prepare, &first);
    committee.run_node();
    let third = propose_block(&mut committee);
    assert_eq!(third.header.get_parent_hash(), second.header.compute_hash());
}

#[test]
fn a_prompt_commit_ends_the_backoff_of_an_outage() {
    for is_committed in [false, true] {
        let mut committee = Committee::new();
        committee.deliver_timeout_certificate(9, None);
        let mut block = build_block(None, build_round(10, 0));
        block.header.proposer = committee.node.get_leader().unwrap();
        committee.request_vote(&block, Some(committee.build_justification(9, None)));
        if is_committed {
            committee.deliver_certificate(VoteKind::Commit, &block);
        }
        let messages = committee.run_for(2 * committee.node.get_base_timeout());
        let is_complaint = |message: &_| matches!(message, ConsensusMessage::Complaint { .. });
        assert_eq!(messages.iter().any(is_complaint), is_committed);
    }
}

#[test]
fn nodes_expect_the_same_leader_whether_or_not_they_followed_an_uncertified_one() {
    for preferred_leader in 0..=OWN_INDEX {
        let [follower_leader, other_leader] = [true, false].map(|has_proposal| {
            let mut committee =
                Committee::start_with_record(SafetyRecord::default(), preferred_leader);
            committee.deliver_timeout_certificate(1, None);
            if has_proposal {
                let mut block = build_block(None, build_round(2, 0));
                block.header.proposer = committee.node.get_leader().unwrap();
                let justification = committee.build_justification(1, None);
                committee.deliver_block(&block, Some(justification)).unwrap();
            }
            committee.deliver_timeout_certificate(2, None);
            committee.node.get_leader()
        });
        assert_eq!(follower_leader, other_leader, "with preferred leader {preferred_leader}");
    }
}

#[test]
fn consecutive_timeouts_leave_time_for_an_inclusion_request_within_a_term() {
    let mut committee = Committee::new();
    let initial_timeout = committee.node.get_inclusion_timeout();
    for term in 1..=12 {
        committee.deliver_timeout_certificate(term, None);
    }
    let (timeout, tuning) = (committee.node.get_inclusion_timeout(), committee.node.get_tuning());
    assert!(
        timeout > 2 * initial_timeout && 4 * timeout <= tuning.term_duration / 2,
        "{timeout:?}"
    );
}

/// Returns the first and the last block of `term`, in which `leader` hands over to `next_leader`.
fn build_short_term(
    parent: Option<&Block>,
    term: Term,
    (leader, next_leader): (ValidatorIndex, ValidatorIndex),
) -> [Block; 2] {
    let mut first = build_block(parent, term.get_first_round());
    (first.header.proposer, first.header.next_leader) = (leader, leader);
    let mut last = build_block(Some(&first), term.get_last_round());
    (last.header.proposer, last.header.next_leader) = (leader, next_leader);
    [first, last]
}

#[test]
fn a_leader_out_of_turn_cannot_evade_the_complaints_by_handing_over_again() {
    for is_candidate in [false, true] {
        let mut committee = Committee::start_with_record(SafetyRecord::default(), 1);
        committee.safety.recover_with_nonce(Epoch(0), false);
        let candidates = committee.node.get_schedule().list_candidates(Term(2), 0);
        let leader =
            [0, 2, 3, 4].into_iter().find(|index| candidates.contains(index) == is_candidate);
        let leader = leader.unwrap();
        let [first, handover] = build_short_term(None, Term(1), (0, leader));
        assert!(committee.request_vote(&first, None) && committee.request_vote(&handover, None));
        committee.deliver_certificate(VoteKind::Prepare, &handover);
        let pong = ConsensusMessage::Pong {
            epoch: EPOCH,
            id: 0,
            sync_delay_ms: 0,
            delay_ms: 0,
            available_ms: Some(u16::MAX),
            can_sign: true,
            clock: Default::default(),
        };
        committee.deliver_message(candidates[0], pong).unwrap();

        let [first, handover] = build_short_term(Some(&handover), Term(2), (leader, leader));
        let [next_first, next_handover] =
            build_short_term(Some(&handover), Term(3), (leader, leader));
        let votes =
            [&first, &handover, &next_first].map(|block| committee.request_vote(block, None));
        assert_eq!(votes, [true, false, false], "is_candidate: {is_candidate}");
        // Other validators have certified that handover before they knew of the fault.
        committee.deliver_certificate(VoteKind::Prepare, &handover);
        assert!(!committee.request_vote(&next_handover, None), "is_candidate: {is_candidate}");
    }
}

#[test]
fn a_skipped_candidate_that_has_only_just_resumed_causes_no_complaint() {
    for (available_ms, expects_complaint) in [(None, false), (Some(300), false), (Some(900), true)]
    {
        let mut committee = Committee::start_with_record(SafetyRecord::default(), 1);
        committee.safety.recover_with_nonce(Epoch(0), false);
        let candidates = committee.node.get_schedule().list_candidates(Term(2), 0);
        let [first, handover] = build_short_term(None, Term(1), (0, candidates[1]));
        assert!(committee.request_vote(&first, None) && committee.request_vote(&handover, None));
        let pong = ConsensusMessage::Pong {
            epoch: EPOCH,
            id: 0,
            sync_delay_ms: 0,
            delay_ms: 0,
            available_ms,
            can_sign: true,
            clock: Default::default(),
        };
        committee.deliver_message(candidates[0], pong).unwrap();
        let is_complaint = |message: &_| matches!(message, ConsensusMessage::Complaint(_));
        let has_complaint = committee.run_node().iter().any(is_complaint);
        assert_eq!(has_complaint, expects_complaint, "available_ms: {available_ms:?}");
    }
}

#[test]
fn a_pong_reports_the_time_since_the_last_stall() {
    let mut committee = Committee::new();
    for (run_ms, stall_ms, expected_ms) in [(501, 0, 500), (0, 6000, 0), (20, 0, 20)] {
        committee.run_for(Duration::from_millis(run_ms));
        committee.now.monotonic += Duration::from_millis(stall_ms);
        committee.deliver_message(0, ConsensusMessage::Ping { epoch: EPOCH, id: 0 }).unwrap();
        let actual_ms = committee.run_node().into_iter().find_map(|message| match message {
            ConsensusMessage::Pong { available_ms, .. } => available_ms,
            _ => None,
        });
        assert_eq!(actual_ms, Some(expected_ms));
    }
}

#[test]
fn a_leader_gives_notice_before_it_hands_over_for_a_restarted_validator() {
    let mut committee = start_successor(0);
    let mut propose_after = |delay: Duration| {
        committee.now.monotonic += delay;
        let abstention = ConsensusMessage::Abstention { epoch: EPOCH, term: Term(2) };
        committee.deliver_message(0, abstention).unwrap();
        committee.node.propose(Default::default(), &[], &get_round_trip, committee.now).header.round
    };
    let rounds = [0, 5000, 299, 1].map(|delay_ms| propose_after(Duration::from_millis(delay_ms)));
    let [first, second, third] = [0, 1, 2].map(|index| build_round(2, index));
    assert_eq!(rounds, [first, second, third, Term(2).get_last_round()]);
}

#[test]
fn a_successor_whose_disputed_handover_times_out_resigns_only_if_it_has_proposed() {
    for has_proposed in [false, true] {
        let mut committee = Committee::start_with_record(SafetyRecord::default(), OWN_INDEX);
        committee.safety.recover_with_nonce(Epoch(0), false);
        // The leader of term 2 is no candidate, so the node withholds its vote for the next handover.
        let candidates = committee.node.get_schedule().list_candidates(Term(2), 0);
        let leader = (0..OWN_INDEX).find(|index| !candidates.contains(index)).unwrap();
        let [first, handover] = build_short_term(None, Term(1), (0, leader));
        assert!(committee.request_vote(&first, None) && committee.request_vote(&handover, None));
        let [first, handover] = build_short_term(Some(&handover), Term(2), (leader, OWN_INDEX));
        assert!(committee.request_vote(&first, None));
        committee.deliver_certificate(VoteKind::Prepare, &first);
        assert!(!committee.request_vote(&handover, None));
        assert!(committee.node.get_proposal_slot(&committee.safety).is_some());
        if has_proposed {
            committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
            committee.run_node();
        }
        let record = committee.safety.get_record().get_voting_record(EPOCH).unwrap();
        assert_eq!(record.last_voted_round, first.header.round);

        committee.deliver_timeout_certificate(2, Some(&first));
        assert_eq!(committee.node.get_leader(), Some(OWN_INDEX));
        assert_eq!(committee.node.get_proposal_slot(&committee.safety).is_none(), has_proposed);
        // The clock has not advanced, so no timer causes this complaint.
        let has_resigned = committee.poll_node().iter().any(|effect| {
            matches!(
                effect,
                Effect::Send(Recipients::AllValidators, ConsensusMessage::Complaint(complaint))
                    if complaint.term == Term(3)
            )
        });
        assert_eq!(has_resigned, has_proposed, "expected a complaint only after a proposal");
    }
}

/// Returns whether the node complains about blocks with a payload that are `gaps_ms` apart, each of
/// which commits after `commit_delay_ms`.
fn has_complaint_at_pace(gaps_ms: &[u64], commit_delay_ms: u64) -> bool {
    let (mut committee, mut parent, mut messages) = (Committee::new(), None, Vec::new());
    for (gap_ms, index) in gaps_ms.iter().cycle().zip(0..20) {
        let mut block = build_block(parent.as_ref(), build_round(1, index));
        let barriers = vec![Barrier([index as u8; 16])];
        block.payload = SharedPayload::from(Payload { barriers, ..Payload::default() });
        block.header.payload_hash = block.payload.compute_hash();
        committee.deliver_block(&block, None).expect("the proposal is well-formed");
        messages.extend(committee.run_for(Duration::from_millis(commit_delay_ms)));
        committee.deliver_certificate(VoteKind::Commit, &block);
        messages.extend(committee.run_for(Duration::from_millis(gap_ms - commit_delay_ms)));
        parent = Some(block);
    }
    messages.iter().any(|message| matches!(message, ConsensusMessage::Complaint(_)))
}

#[test]
fn only_a_leader_that_is_persistently_late_without_a_cause_gets_a_complaint() {
    for (gaps_ms, commit_delay_ms, expected) in [
        (&[25][..], 5, false),
        (&[25, 25, 25, 25, 190], 5, false),
        (&[110], 105, false),
        (&[110], 5, true),
        (&[110], 50, true),
    ] {
        let actual = has_complaint_at_pace(gaps_ms, commit_delay_ms);
        assert_eq!(actual, expected, "gaps of {gaps_ms:?} ms, commits after {commit_delay_ms} ms");
    }
}

/// Returns the highest load allowance in 60 s in which the first `slow_count` validators report a
/// sync delay of 10 s.
fn measure_max_allowance(stakes: &[u64], slow_count: ValidatorIndex) -> Duration {
    let mut committee = Committee::start_with_stakes(stakes, SafetyRecord::default(), 0);
    let run_interval = |_| {
        committee.now.monotonic += committee.node.get_tuning().ping_interval;
        committee.node.poll(&mut committee.safety, &get_round_trip, committee.now);
        while let Some(effect) = committee.node.pop_effect() {
            if let Effect::Send(
                Recipients::Validators(peers),
                ConsensusMessage::Ping { epoch, id },
            ) = effect
            {
                let sync_delay_ms = if peers[0] < slow_count { 10_000 } else { 0 };
                let pong = ConsensusMessage::Pong {
                    epoch,
                    id,
                    sync_delay_ms,
                    delay_ms: 0,
                    available_ms: None,
                    can_sign: false,
                    clock: Default::default(),
                };
                committee.deliver_message(peers[0], pong).expect("the pong is valid");
            }
        }
        committee.node.get_load_allowance()
    };
    (0..600).map(run_interval).max().unwrap_or_default()
}

#[test]
fn many_small_validators_with_under_a_third_of_the_stake_do_not_move_the_timeouts() {
    for small_count in [32, 40, 64, 80] {
        let stakes = [vec![3200 / small_count; small_count as usize], vec![400; 17]].concat();
        let small_count = small_count as ValidatorIndex;
        assert_eq!(measure_max_allowance(&stakes, small_count), Duration::ZERO, "{small_count}");
        assert_eq!(measure_max_allowance(&stakes, small_count + 10), Duration::from_secs(10));
    }
}

#[test]
fn a_pong_reports_only_a_sync_delay_that_has_repeated() {
    let (mut committee, mut parent) = (Committee::new(), None);
    let slow_cases = [(25_000, 0), (800, 800), (25_000, 5000)];
    let cases = [&slow_cases[..], &[(1, 5000); 5], &[(1, 800), (1, 1)]].concat();
    for ((delay_ms, expected_ms), index) in cases.into_iter().zip(0..) {
        let block = build_block(parent.as_ref(), build_round(1, index));
        committee.deliver_block(&block, None).unwrap();
        committee.poll_node();
        committee.now.monotonic += Duration::from_millis(delay_ms);
        committee.run_node();
        committee.deliver_message(0, ConsensusMessage::Ping { epoch: EPOCH, id: 0 }).unwrap();
        let actual_ms = committee.run_node().into_iter().find_map(|message| match message {
            ConsensusMessage::Pong { sync_delay_ms, .. } => Some(sync_delay_ms),
            _ => None,
        });
        assert_eq!(actual_ms, Some(expected_ms), "vote {index}");
        parent = Some(block);
    }
}
