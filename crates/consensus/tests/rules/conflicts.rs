//! Which pairs of votes are reported, and which of them prove a fault.

use handoff_consensus::{ConsensusMessage, Effect, Vote};
use handoff_crypto::measure_verification_work;
use handoff_types::{ConflictingVotes, Epoch, Hash, VoteKind, VoteTarget};

use crate::committee::{Committee, EPOCH, STATEMENT_HASH, build_domains, build_round};

const SIGNER: u16 = 2;

fn build_target(round_index: u64, hash_byte: u8) -> VoteTarget {
    let (round, block_hash) = (build_round(1, round_index), Hash([hash_byte; 32]));
    VoteTarget { epoch: EPOCH, round, block_hash, ..VoteTarget::default() }
}

fn sign_vote(committee: &Committee, kind: VoteKind, target: VoteTarget) -> Vote {
    let message = target.encode_message(kind, &build_domains());
    Vote { kind, target, signature: committee.sign_message(&message, &[SIGNER]).signature }
}

fn list_conflicts(kind: VoteKind, targets: &[(u64, u8)]) -> Vec<ConflictingVotes> {
    let mut committee = Committee::new();
    for &(round_index, hash_byte) in targets {
        let vote = sign_vote(&committee, kind, build_target(round_index, hash_byte));
        let deliver_vote = || committee.deliver_message(SIGNER, ConsensusMessage::Vote(vote));
        assert_eq!(measure_verification_work(deliver_vote).1.pairing_count, 0);
    }
    let select_conflict = |effect| match effect {
        Effect::ReportConflict(conflict) => Some(*conflict),
        _ => None,
    };
    committee.poll_node().into_iter().filter_map(select_conflict).collect()
}

#[test]
fn votes_that_an_honest_validator_can_sign_are_not_reported() {
    assert_eq!(list_conflicts(VoteKind::Prepare, &[(0, 1), (0, 2)]), []);
    assert_eq!(list_conflicts(VoteKind::Commit, &[(0, 1), (1, 2), (0, 1)]), []);
}

#[test]
fn conflicting_commit_votes_are_reported_once_and_verify() {
    let conflicts = list_conflicts(VoteKind::Commit, &[(0, 1), (1, 2), (0, 3), (0, 4), (1, 5)]);
    let validators = Committee::new().node.get_schedule().get_validators().clone();
    assert_eq!(conflicts.len(), 1);
    let account = conflicts[0].verify(None, STATEMENT_HASH, &validators).unwrap();
    assert_eq!(account, validators[SIGNER].account);
    assert!(conflicts[0].verify(None, Hash([2; 32]), &validators).is_err());
}

#[test]
fn honest_votes_cannot_be_combined_into_a_proof() {
    let committee = Committee::new();
    let first = sign_vote(&committee, VoteKind::Commit, build_target(0, 1));
    for (signer, kind, target) in [
        (SIGNER, VoteKind::Prepare, build_target(0, 2)),
        (SIGNER, VoteKind::Commit, build_target(0, 1)),
        (SIGNER, VoteKind::Commit, build_target(1, 2)),
        (SIGNER, VoteKind::Commit, VoteTarget { epoch: Epoch(2), ..build_target(0, 2) }),
        (SIGNER + 1, VoteKind::Commit, build_target(0, 2)),
        (u16::MAX, VoteKind::Commit, build_target(0, 2)),
    ] {
        let second = sign_vote(&committee, kind, target);
        let votes = [&first, &second].map(|vote| (vote.target, vote.signature));
        let validators = committee.node.get_schedule().get_validators();
        let conflict = ConflictingVotes { signer, votes, generation_id: Some(Hash::default()) };
        assert!(conflict.verify(None, STATEMENT_HASH, validators).is_err());
    }
}
