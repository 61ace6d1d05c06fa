//! Which direct voters a leader on shared cores asks for a commit vote, and when.

use std::time::Duration;

use handoff_consensus::{ConsensusMessage, Effect, Recipients, TuningProfile, Vote};
use handoff_types::{Epoch, Parameters, SafetyRecord, ValidatorIndex, VoteKind, VoteTarget};

use crate::committee::{Committee, OWN_INDEX, build_domains, get_round_trip};

/// Validators 0, 1 and the leader are a quorum of 70%. With validator 2 they hold 82%.
const STAKES: [u64; 6] = [30, 25, 12, 10, 8, 15];

fn deliver_votes(
    committee: &mut Committee,
    (kind, target): (VoteKind, VoteTarget),
    voters: &[ValidatorIndex],
) {
    for voter in voters {
        let message = target.encode_message(kind, &build_domains());
        let signature = committee.sign_message(&message, &[*voter]).signature;
        let vote = ConsensusMessage::Vote(Vote { kind, target, signature });
        committee.deliver_message(*voter, vote).expect("the vote is valid");
    }
}

/// Runs the leader for `duration`, and lists the recipients of its certificates of `kind`.
fn list_recipients(
    committee: &mut Committee,
    kind: VoteKind,
    duration: Duration,
) -> Vec<ValidatorIndex> {
    let mut recipients = Vec::new();
    for _ in 0..duration.as_millis() {
        committee.now.monotonic += Duration::from_millis(1);
        for effect in committee.poll_node() {
            if let Effect::Send(Recipients::Validators(indices), message) = effect
                && matches!(message, ConsensusMessage::Certificate(sent) if sent.kind == kind)
            {
                recipients.extend(indices);
            }
        }
        committee.complete_sync();
    }
    recipients
}

/// Returns a leader whose first block has the prepare votes of validators 0 to 2.
fn prepare_block() -> (Committee, VoteTarget, Duration) {
    let tuning = TuningProfile::new(&Parameters::default(), STAKES.len(), true);
    let mut committee =
        Committee::start_with_tuning(&STAKES, SafetyRecord::default(), OWN_INDEX, tuning);
    committee.safety.recover_with_nonce(Epoch(0), false);
    committee.deliver_timeout_certificate(1, None);
    let proposal = committee.node.propose(Default::default(), &[], &get_round_trip, committee.now);
    let target = proposal.header.compute_vote_target();
    committee.run_node();
    deliver_votes(&mut committee, (VoteKind::Prepare, target), &[0, 1, 2]);
    let recipients = list_recipients(&mut committee, VoteKind::Prepare, tuning.block_interval / 2);
    assert_eq!(recipients, [0, 1, 2]);
    (committee, target, tuning.block_interval)
}

#[test]
fn spare_voters_get_only_the_certificate_of_a_timely_commit() {
    let (mut committee, target, interval) = prepare_block();
    deliver_votes(&mut committee, (VoteKind::Commit, target), &[0, 1]);
    assert_eq!(list_recipients(&mut committee, VoteKind::Commit, interval / 10), [0, 1, 2, 3, 4]);
    assert_eq!(list_recipients(&mut committee, VoteKind::Prepare, interval), [0; 0]);
}

#[test]
fn spare_voters_replace_one_that_withholds_its_commit_vote() {
    let (mut committee, target, interval) = prepare_block();
    deliver_votes(&mut committee, (VoteKind::Commit, target), &[1, 2]);
    assert_eq!(list_recipients(&mut committee, VoteKind::Prepare, interval), [3, 4]);
    deliver_votes(&mut committee, (VoteKind::Commit, target), &[3, 4]);
    assert_eq!(list_recipients(&mut committee, VoteKind::Commit, interval / 10), [0, 1, 2, 3, 4]);
}
