//! What a validator signs, and what it refuses to sign.

use handoff_consensus::{
    ConsensusError, ConsensusMessage, Effect, Justification, MAX_CLOCK_DRIFT_MS,
};
use handoff_signer::{Anchor, PrepareRequest};
use handoff_types::{Block, Epoch, Height, Round, SafetyRecord, Term, VoteKind};

use crate::committee::{Committee, EPOCH, QUORUM, TWO_THIRDS, build_block, build_round};

fn build_twin(block: &Block) -> Block {
    let mut twin = block.clone();
    twin.header.timestamp_ms += 1;
    twin
}

fn has_vote(effects: &[Effect]) -> bool {
    effects.iter().any(|effect| matches!(effect, Effect::Send(_, ConsensusMessage::Vote(_))))
}

#[test]
fn a_vote_waits_for_both_the_sync_and_the_verification() {
    for syncs_first in [false, true] {
        let (mut committee, block) = (Committee::new(), build_block(None, build_round(1, 0)));
        committee.complete_sync();
        committee.deliver_block(&block, None).unwrap();
        let mut effects = committee.poll_node();
        assert!(matches!(effects[..], [Effect::Append(_), Effect::VerifyPayload(_)]));
        for is_sync in [syncs_first, !syncs_first] {
            assert!(!has_vote(&effects));
            match is_sync {
                true => committee.complete_sync(),
                false => committee.node.approve_payload(&block.header.compute_hash()),
            }
            effects = committee.poll_node();
        }
        assert!(has_vote(&effects));
    }
}

#[test]
fn the_last_vote_anchors_only_its_own_descendants() {
    let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
    assert!(committee.request_vote(&first, None));
    let (voter, twin) = (committee.node.get_voter().unwrap().clone(), build_twin(&first));
    let can_vote = |block: &Block| {
        committee.safety.check_prepare_vote(&voter, Anchor::LastVote, &[&block.header]).is_some()
    };
    assert!(!can_vote(&twin));
    assert!(!can_vote(&build_block(Some(&twin), build_round(1, 1))));
    assert!(!can_vote(&build_block(Some(&first), build_round(1, 2))));
    assert!(!can_vote(&build_block(Some(&first), build_round(2, 0))));
    assert!(can_vote(&build_block(Some(&first), build_round(1, 1))));
}

#[test]
fn a_certificate_anchors_a_vote_only_from_the_last_vote_and_the_lock_on() {
    for (is_voted, is_locked) in [(false, false), (true, false), (false, true)] {
        let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
        let second = build_block(Some(&first), build_round(1, 1));
        assert!(committee.request_vote(&first, None));
        assert!(!is_voted || committee.request_vote(&second, None));
        if is_locked {
            committee.deliver_certificate(VoteKind::Prepare, &second);
            committee.run_node();
        }
        let certificate = committee.certify_block(VoteKind::Prepare, &first, QUORUM);
        let fork = build_block(Some(&first), Term(1).get_last_round());
        let (voter, anchor) =
            (committee.node.get_voter().unwrap(), Anchor::Certificate(&certificate));
        let round = committee.safety.check_prepare_vote(voter, anchor, &[&fork.header]);
        assert_eq!(round.is_some(), !is_voted && !is_locked);
    }
}

#[test]
fn a_new_term_must_extend_the_highest_certificate_in_its_timeouts() {
    let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
    let second = build_block(Some(&first), build_round(1, 1));
    assert!(committee.request_vote(&first, None) && committee.request_vote(&second, None));
    let valid = committee.build_justification(1, Some(&second));
    let parent = committee.certify_block(VoteKind::Prepare, &first, QUORUM);
    let (low, fork) =
        (Justification { parent, ..valid.clone() }, build_block(Some(&first), build_round(2, 0)));
    let (voter, anchor) =
        (committee.node.get_voter().unwrap(), Anchor::Timeout(&low.timeout, &low.parent));
    assert!(committee.safety.check_prepare_vote(voter, anchor, &[&fork.header]).is_none());
    let late = build_block(Some(&second), build_round(3, 0));
    for (block, justification) in [(&fork, Some(low)), (&fork, None), (&late, Some(valid.clone()))]
    {
        let result = committee.deliver_block(block, justification);
        assert!(matches!(result, Err(ConsensusError::Unjustified { .. })));
    }
    let mut forged = committee.build_justification(1, Some(&first));
    forged.timeout.signature = valid.timeout.signature;
    let result = committee.deliver_block(&fork, Some(forged));
    assert!(matches!(result, Err(ConsensusError::Certificate(_))));
    assert!(committee.request_vote(&build_block(Some(&second), build_round(2, 0)), Some(valid)));
}

#[test]
fn a_timeout_needs_complaints_from_over_a_third_and_abandons_its_term_only() {
    let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
    assert!(committee.request_vote(&first, None));
    for sender in 1..=3 {
        committee.deliver_complaint(sender, Term(1));
        let messages = committee.run_node();
        assert_eq!(
            messages.iter().any(|message| matches!(message, ConsensusMessage::Timeout(_))),
            sender == 3
        );
    }
    assert!(!committee.request_vote(&build_block(Some(&first), build_round(1, 1)), None));
    committee.deliver_certificate(VoteKind::Prepare, &first);
    assert!(
        !committee.run_node().iter().any(|message| matches!(message, ConsensusMessage::Vote(_)))
    );
    let justification = committee.build_justification(1, Some(&first));
    assert!(
        committee.request_vote(&build_block(Some(&first), build_round(2, 0)), Some(justification))
    );
}

#[test]
fn a_timeout_never_reports_less_than_the_highest_commit_vote() {
    let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
    let [low, high] = [&first, &build_block(Some(&first), build_round(1, 1))]
        .map(|block| committee.certify_block(VoteKind::Prepare, block, QUORUM));
    let (voter, safety) = (committee.node.get_voter().unwrap(), &mut committee.safety);
    assert!(
        [&high, &low]
            .iter()
            .all(|certificate| safety.reserve_commit_vote(voter, certificate).is_some())
    );
    assert!(safety.reserve_timeout(voter, Term(1), &low, None).is_none());
    assert!(safety.reserve_timeout(voter, Term(1), &high, None).is_some());
}

#[test]
fn a_certificate_from_two_thirds_of_stake_is_refused() {
    let (mut committee, block) = (Committee::new(), build_block(None, build_round(1, 0)));
    for kind in [VoteKind::Prepare, VoteKind::Commit] {
        let message =
            ConsensusMessage::Certificate(committee.certify_block(kind, &block, TWO_THIRDS));
        assert!(matches!(
            committee.deliver_message(0, message),
            Err(ConsensusError::Certificate(_))
        ));
    }
    assert_eq!(committee.node.get_core().get_certificates().highest.get_round(), Round(0));
}

#[test]
fn a_block_with_a_wrong_height_or_a_future_timestamp_gets_no_vote() {
    let max_ms = 1000 + MAX_CLOCK_DRIFT_MS;
    for (height, timestamp_ms, is_valid) in
        [(1, max_ms, true), (2, 1, false), (1, max_ms + 1, false)]
    {
        let mut block = build_block(None, build_round(1, 0));
        (block.header.height, block.header.timestamp_ms) = (Height(height), timestamp_ms);
        assert_eq!(Committee::new().request_vote(&block, None), is_valid);
    }
}

#[test]
fn a_node_signs_nothing_before_its_recovery_and_no_vote_in_that_term() {
    let mut committee = Committee::start_with_record(SafetyRecord::default(), 0);
    let first = build_block(None, build_round(1, 0));
    assert!(!committee.request_vote(&first, None));
    committee.deliver_certificate(VoteKind::Prepare, &first);
    assert!(committee.run_node().is_empty());
    committee.node.abandon_for_recovery(&mut committee.safety, true);
    committee.safety.recover_with_nonce(EPOCH, false);
    assert!(!committee.request_vote(&build_block(Some(&first), build_round(1, 1)), None));
    let justification = committee.build_justification(1, Some(&first));
    assert!(
        committee.request_vote(&build_block(Some(&first), build_round(2, 0)), Some(justification))
    );
}

#[test]
fn a_node_signs_nothing_in_a_forgotten_epoch_or_after_a_nonce_in_the_previous_tail() {
    for (first_epoch, follows_switch) in [(EPOCH.next(), false), (Epoch(0), true)] {
        let record = SafetyRecord { first_epoch, ..SafetyRecord::default() };
        let mut committee = Committee::start_with_record(record, 0);
        committee.safety.recover_with_nonce(Epoch(0), follows_switch);
        assert!(!committee.request_vote(&build_block(None, build_round(1, 0)), None));
    }
}

#[test]
fn a_node_that_voted_under_the_old_release_does_not_vote_on_the_epoch_start() {
    let mut record = SafetyRecord::default();
    record.get_voting_record_mut(EPOCH).last_voted_round = Round(7);
    let mut committee = Committee::start_with_record(record, 0);
    committee.safety.resume_from_record();
    assert!(!committee.request_vote(&build_block(None, build_round(1, 0)), None));
}

#[test]
fn the_signer_needs_a_certificate_for_a_vote_two_terms_ahead_or_a_timeout_one_term_ahead() {
    let mut chain: Vec<Block> = Vec::new();
    for round in [Term(1), Term(2), Term(3)]
        .map(|term| [term.get_first_round(), term.get_last_round()])
        .concat()
    {
        chain.push(build_block(chain.last(), round));
    }
    // The certificate of the second block, which is the first term's last, begins the second term.
    for (certified_index, is_allowed) in [(0, false), (1, true)] {
        let mut committee = Committee::new();
        let highest = committee.certify_block(VoteKind::Prepare, &chain[certified_index], QUORUM);
        let (voter, safety) = (committee.node.get_voter().unwrap(), &mut committee.safety);
        let mut request_vote = |block_count: usize| {
            let path = chain[..block_count].iter().map(|block| block.header.clone()).collect();
            let request = PrepareRequest { path, highest: highest.clone(), justification: None };
            safety.reserve_prepare_vote(voter, request).is_some()
        };
        assert!(request_vote(4));
        assert_eq!(request_vote(5), is_allowed);
        assert_eq!(safety.reserve_timeout(voter, Term(2), &highest, None).is_some(), is_allowed);
    }
}

#[test]
fn a_repeated_timeout_needs_no_further_sync() {
    let mut committee = Committee::new();
    (0..3).for_each(|sender| committee.deliver_complaint(sender, Term(1)));
    let is_timeout = |message: &ConsensusMessage| matches!(message, ConsensusMessage::Timeout(_));
    assert!(committee.run_node().iter().any(is_timeout));
    committee.now.monotonic += std::time::Duration::from_secs(60);
    let effects = committee.poll_node();
    assert!(committee.safety.take_sync_request().is_none());
    assert!(
        effects
            .iter()
            .any(|effect| matches!(effect, Effect::Send(_, message) if is_timeout(message)))
    );
}
