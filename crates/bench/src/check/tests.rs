use std::sync::Arc;

use handoff_crypto::adversary::{TranscriptFault, corrupt_transcript};
use handoff_devnet::SubmissionKind;
use handoff_types::*;

use super::Promise::{self, *};
use super::fixture::{ENTRIES_PER_EPOCH, Fixture, KEYS};

/// The positions of the last epoch's first transfer and first stake change.
const TRANSFER: usize = 2 * ENTRIES_PER_EPOCH as usize;
const STAKE_CHANGE: usize = TRANSFER + 1;

#[track_caller]
fn assert_violation(promise: Promise, expected_text: &str, corrupt: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    corrupt(&mut fixture);
    let violations = fixture.check_history();
    let is_reported = violations
        .iter()
        .any(|violation| violation.promise == promise && violation.message.contains(expected_text));
    assert!(is_reported, "expected {promise:?} with {expected_text:?}, found {violations:#?}");
}

fn corrupt_last_transcript(fixture: &mut Fixture, fault: TranscriptFault) {
    let transcript = &mut fixture.history.epochs[2].transcript;
    *transcript = Arc::new(corrupt_transcript(transcript, fault));
}

#[test]
fn valid_history_has_no_violation() {
    let violations = Fixture::new().check_history();
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn suspension_without_the_parameter_violates_p4() {
    assert_violation(P4, "suspends validators, but max_inactive_epochs is 0", |fixture| {
        let record = &mut fixture.history.epochs[1];
        record.suspended_validators.push(record.validators[0].account);
    });
}

#[test]
fn second_key_or_set_for_an_epoch_violates_p1() {
    assert_violation(P1, "node 0 reported", |fixture| {
        fixture.history.epoch_reads[1].response.as_mut().unwrap().group_key.0[9] ^= 1;
    });
    assert_violation(P1, "node 1 reported", |fixture| {
        fixture.history.past_epochs[2].response.validator_set_hash.0[0] ^= 1;
    });
    assert_violation(P1, "do not hash", |fixture| {
        fixture.history.epochs[1].validators[3].stake.0 += 1
    });
    assert_violation(P1, "not the genesis", |fixture| {
        fixture.history.epochs[0].response.group_key.0[9] ^= 1
    });
    assert_violation(P1, "another set or key", |fixture| {
        fixture.history.epochs[2].response.group_key.0[9] ^= 1
    });
}

#[test]
fn lost_moved_or_repeated_transfer_violates_p2() {
    assert_violation(P2, "an acknowledged position is 11", |fixture| drop(fixture.log.pop()));
    assert_violation(P2, "a client recorded", |fixture| {
        fixture.log.swap(TRANSFER, TRANSFER + 2);
        fixture.log.iter_mut().zip(0..).for_each(|(entry, index)| entry.position = Position(index));
    });
    assert_violation(P2, "twice", |fixture| {
        fixture.log[TRANSFER + 2].transaction = fixture.log[0].transaction.clone()
    });
    assert_violation(P2, "before it was created", |fixture| {
        fixture.history.submissions[0].scheduled_us = 500
    });
}

#[test]
fn wrong_page_or_status_is_a_violation() {
    assert_violation(P2, "a page at position 1 differs", |fixture| {
        fixture.history.served_leaves.insert(1, fixture.log[0].compute_leaf_hash());
    });
    assert_violation(P2, "a page's position is 99", |fixture| {
        fixture.history.served_leaves.insert(99, Hash::default());
    });
    assert_violation(P3, "a checkpoint of epoch", |fixture| {
        let mut signed = fixture.history.receipts[0].receipt.checkpoint.clone();
        signed.checkpoint.timestamp_ms += 1;
        fixture.history.page_checkpoints.push(signed);
    });
    assert_violation(P5, "node 2", |fixture| fixture.history.wrong_responses.push("node 2".into()));
}

#[test]
fn order_across_drivers_is_checked_beyond_their_clock_error() {
    let set_creation_time = |fixture: &mut Fixture, scheduled_us| {
        let submission = &mut fixture.history.submissions[0];
        (submission.scheduled_us, submission.clock_error_ms) = (scheduled_us, 1);
    };
    let mut fixture = Fixture::new();
    set_creation_time(&mut fixture, 500);
    assert_eq!(fixture.check_history().len(), 0);
    assert_violation(P2, "before it was created", |fixture| set_creation_time(fixture, 1500));
}

#[test]
fn wrong_outcome_or_unsigned_transfer_violates_p2() {
    let overdraft = Outcome::Rejected(Rejection::InsufficientBalance);
    assert_violation(P2, "a client recorded", |fixture| {
        fixture.log[TRANSFER].outcome = overdraft.clone()
    });
    assert_violation(P2, "from a balance of 96", |fixture| {
        fixture.set_outcome(TRANSFER, overdraft)
    });
    assert_violation(P2, "never validly signed", |fixture| {
        fixture.history.submissions[0].kind = SubmissionKind::BadSignature;
    });
}

#[test]
fn invalid_receipt_or_rewritten_prefix_violates_p2() {
    assert_violation(P2, "inclusion proof", |fixture| {
        fixture.history.receipts[0].receipt.proof[0].0[0] ^= 1
    });
    assert_violation(P2, "receipt of position 0", |fixture| {
        fixture.history.receipts[0].receipt.checkpoint.checkpoint.epoch = Epoch(1);
    });
    assert_violation(P2, "differs from the final log", |fixture| fixture.log[0].timestamp_ms += 1);
    assert_violation(P2, "signed root", |fixture| fixture.log[2].timestamp_ms += 1);
}

#[test]
fn skipped_or_unendorsed_epoch_violates_p3() {
    assert_violation(P3, "served as epoch 1", |fixture| drop(fixture.history.epochs.remove(1)));
    assert_violation(P3, "has no handoff", |fixture| fixture.history.handoffs.truncate(1));
    assert_violation(P3, "expected the handoff", |fixture| fixture.history.handoffs.swap(0, 1));
    assert_violation(P3, "not signed by the previous", |fixture| {
        let message = fixture.history.handoffs[1].statement.encode_message();
        fixture.history.handoffs[1].signature = fixture.sign_message(2, &message);
    });
}

#[test]
fn epoch_without_a_sufficient_committed_transcript_violates_p3() {
    assert_violation(P3, "expected over half", |fixture| {
        corrupt_last_transcript(fixture, TranscriptFault::MissingDealer);
        corrupt_last_transcript(fixture, TranscriptFault::MissingDealer);
    });
    assert_violation(P3, "is invalid", |fixture| {
        corrupt_last_transcript(fixture, TranscriptFault::WrongShare)
    });
    assert_violation(P3, "ascending order", |fixture| {
        fixture.history.epochs[1].start_position.0 -= 1
    });
    assert_violation(P3, "outside its epoch", |fixture| fixture.log[TRANSFER - 1].epoch = Epoch(2));
}

#[test]
fn early_late_or_lost_stake_change_violates_p4() {
    let change = |epoch| Outcome::StakeChanged { effective_epoch: Epoch(epoch) };
    assert_violation(P4, "expected effective epoch 3", |fixture| {
        fixture.set_outcome(STAKE_CHANGE, change(4))
    });
    assert_violation(P4, "expected effective epoch 4", |fixture| {
        fixture.set_outcome(STAKE_CHANGE + 2, change(3))
    });
    assert_violation(P4, "changes before its freeze", |fixture| {
        fixture.history.epochs[2].validators[1].stake.0 -= 1;
    });
    assert_violation(P4, "the freeze was due", |fixture| {
        fixture.history.epochs[2].freeze_position = Some(Position(STAKE_CHANGE as u64));
    });
}

#[test]
fn only_an_unjustified_rejection_violates_p4() {
    let rejection = Outcome::Rejected(Rejection::NotValidator);
    assert_violation(P4, "wrongly rejected", |fixture| {
        fixture.set_outcome(STAKE_CHANGE, rejection.clone())
    });

    let mut fixture = Fixture::new();
    let body = &mut fixture.log[STAKE_CHANGE].transaction.body;
    body.sender = AccountId::default();
    fixture.history.submissions[STAKE_CHANGE].id =
        body.compute_id(&fixture.genesis.spec.get_chain_id());
    fixture.set_outcome(STAKE_CHANGE, rejection);
    assert!(fixture.check_history().is_empty());
}

#[test]
fn stale_epoch_or_balance_violates_p5() {
    assert_violation(P5, "responded with epoch 1", |fixture| {
        fixture.history.epoch_reads[1].sent_us = 5000
    });
    assert_violation(P5, "at log size 2 to", |fixture| {
        fixture.history.balance_reads[0].sent_us = 211
    });
    assert_violation(P5, "responded with balance 1", |fixture| {
        fixture.history.balance_reads[1].response.as_mut().unwrap().balance = Amount(1);
    });
}

#[test]
fn read_concurrent_with_a_commit_may_miss_it() {
    let mut fixture = Fixture::new();
    let read = &mut fixture.history.balance_reads[0];
    (read.sent_us, read.received_us) = (209, 5000);
    assert!(fixture.check_history().is_empty());
}

#[test]
fn drop_outside_a_late_handoff_violates_p4() {
    let withdraw = |fixture: &mut Fixture, position: usize| {
        let epoch = fixture.log[position].epoch.next();
        let outcome = Outcome::StakeChanged { effective_epoch: epoch };
        fixture.replace_entry(position, 0, Action::Withdraw { epoch }, outcome);
    };
    assert_violation(P4, "cannot apply", |fixture| withdraw(fixture, STAKE_CHANGE));
    assert_violation(P4, "cannot apply", |fixture| withdraw(fixture, STAKE_CHANGE + 2));
    let withdraw_late = |fixture: &mut Fixture, position: usize| {
        withdraw(fixture, position);
        fixture.log[position].timestamp_ms += 1000;
    };
    let mut fixture = Fixture::new();
    withdraw_late(&mut fixture, STAKE_CHANGE + 2);
    assert!(fixture.check_history().is_empty());
    // The next epoch's set still has the member, or the transcript had committed.
    assert_violation(P4, "changes before its freeze", |fixture| withdraw_late(fixture, 3));
    assert_violation(P4, "cannot apply", |fixture| {
        withdraw_late(fixture, 3);
        fixture.history.handoffs[0].statement.log_size = 3;
    });
}

#[test]
fn proposal_that_passes_at_another_vote_than_the_deciding_one_violates_p4() {
    let cast_votes = |fixture: &mut Fixture, owners: [usize; 3], passing_index: usize| {
        let proposal = Proposal::Admit { account: AccountId::default(), stake: Stake(1) };
        for (index, owner) in owners.into_iter().enumerate() {
            let outcome = match index == passing_index {
                true => Outcome::ProposalPassed { effective_epoch: Epoch(2) },
                false => Outcome::VoteRecorded,
            };
            let vote = Action::Vote { proposal: proposal.clone().into() };
            fixture.replace_entry(STAKE_CHANGE + index, owner, vote, outcome);
        }
    };
    let mut fixture = Fixture::new();
    cast_votes(&mut fixture, [0, 1, 2], 2);
    assert!(fixture.check_history().is_empty());
    assert_violation(P4, "outcome VoteRecorded", |fixture| cast_votes(fixture, [0, 1, 2], 1));
    assert_violation(P4, "outcome VoteRecorded", |fixture| cast_votes(fixture, [0, 1, 1], 2));
    assert_violation(P4, "outcome ProposalPassed", |fixture| cast_votes(fixture, [0, 1, 2], 3));
}

#[test]
fn owner_change_without_an_offer_or_a_later_vote_of_the_old_key_violates_p4() {
    let change_owner = |fixture: &mut Fixture, offered_owner: usize, voter: usize| {
        let [account, owner] =
            [0, offered_owner].map(|index| KEYS.derive_owner_key(index).get_public_key());
        let change = Outcome::StakeChanged { effective_epoch: Epoch(4) };
        let proposal = Proposal::Remove { accounts: vec![account] }.into();
        fixture.replace_entry(STAKE_CHANGE, 0, Action::SetOwner { owner }, Outcome::Transferred);
        fixture.replace_entry(STAKE_CHANGE + 1, 8, Action::AcceptOwnership { account }, change);
        fixture.replace_entry(
            STAKE_CHANGE + 2,
            voter,
            Action::Vote { proposal },
            Outcome::VoteRecorded,
        );
    };
    let mut fixture = Fixture::new();
    change_owner(&mut fixture, 8, 8);
    assert!(fixture.check_history().is_empty());
    assert_violation(P4, "position 10 cannot apply", |fixture| change_owner(fixture, 9, 8));
    assert_violation(P4, "position 11 cannot apply", |fixture| change_owner(fixture, 8, 0));
}

#[test]
fn skipped_version_violates_p3_and_an_outdated_node_that_serves_violates_p5() {
    for number in [4, 7] {
        assert_violation(P3, "has protocol version", |fixture| {
            fixture.history.epochs[2].protocol_version = ProtocolVersion(number)
        });
    }
    let activate_version = |fixture: &mut Fixture, first_index: usize| {
        let records = &mut fixture.history.epochs[first_index..];
        records.iter_mut().for_each(|record| record.protocol_version = ProtocolVersion(6));
        fixture.history.outdated_node_indices = vec![0, 1];
    };
    assert_violation(P5, "served epoch 2 without", |fixture| activate_version(fixture, 1));
    // The read of epoch 2 precedes that epoch's first acknowledgement, unless it is moved.
    let mut fixture = Fixture::new();
    activate_version(&mut fixture, 2);
    assert!(fixture.check_history().is_empty());
    assert_violation(P5, "served epoch 2 without", |fixture| {
        activate_version(fixture, 2);
        let read = &mut fixture.history.epoch_reads[2];
        (read.sent_us, read.received_us) = (1 << 40, 1 << 41);
    });
}
