//! An operator key acts for a validator, and a stolen one can do no lasting harm.

use std::convert::Infallible;

use handoff_chain::{Chain, Refusal};
use handoff_ledger::testing::{
    GENESIS_BALANCE, TestChain, build_parameters, build_transfer, derive_account,
};
use handoff_ledger::{FEE_ACCOUNT, Ledger, LedgerQueries, rewind_balance};
use handoff_staking::{Profile, Staking};
use handoff_types::{
    Action, Amount, Epoch, FreeAction, Metadata, Outcome, Proposal, ProtocolVersion, Rejection,
    Stake, Transaction, TransactionError, decode, encode,
};

use crate::fees::start_chain_with_fee;
use crate::governance::{
    commit_vote, expect_change, expect_pass, list_seeds, propose_removal, start_chain,
};
use crate::owners::{build_offer, change_owner};
use crate::staking::build_join;

/// These two accounts have no balance.
const OPERATOR: u64 = 20;
const OTHER_OPERATOR: u64 = 21;
const NOT_OPERATOR: Outcome = Outcome::Rejected(Rejection::NotOperator);
/// No owner can pay it.
const HIGH_FEE: Amount = Amount(GENESIS_BALANCE.0 + 1);

fn build_appointment(operator: Option<u64>) -> Action {
    Action::SetOperator { operator: operator.map(derive_account) }
}

fn build_operation(owner: u64, action: Action) -> Action {
    Action::Operate { account: derive_account(owner), action: action.into() }
}

fn build_metadata(name: &str) -> Action {
    Action::SetMetadata { name: name.into(), contact: "ops@example.org".into() }
}

fn build_vote(proposal: Proposal) -> Action {
    Action::Vote { proposal: proposal.into() }
}

/// Returns a chain in epoch 1, on which [`OPERATOR`] operates validator 0.
fn start_operated_chain(fee: Amount) -> TestChain {
    let mut chain = start_chain_with_fee(fee);
    chain.activate_next_version();
    assert_eq!(chain.commit_action(0, build_appointment(Some(OPERATOR))), Outcome::Transferred);
    chain
}

/// Reads the profile from a decoded snapshot, on which the chain then continues.
fn read_profile(chain: &mut TestChain, owner: u64) -> Option<Profile> {
    let chunks = chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    chain.ledger = Chain::from_chunks::<Ledger>(chunks).unwrap();
    let staking = Staking::find_in_snapshot(&chain.ledger).unwrap();
    staking.get_profile(chain.ledger.get_view(), &derive_account(owner)).cloned()
}

fn check_operation(chain: &mut TestChain, operator: u64, owner: u64) -> Result<(), Refusal> {
    let transaction = chain.build_transaction(operator, build_operation(owner, build_metadata("")));
    chain.ledger.check_transaction(&transaction)
}

fn expect_refusal(owner: u64) -> Result<(), Refusal> {
    Err(Refusal::NotOperator(derive_account(owner)))
}

#[test]
fn version_5_executes_none_of_the_actions_and_a_cleared_profile_leaves_no_bytes() {
    let mut chain = start_chain(build_parameters());
    let actions =
        [build_appointment(Some(5)), build_metadata("a"), build_operation(1, build_metadata("a"))];
    let transactions = Vec::from(actions.map(|action| chain.build_transaction(0, action)));
    let (expected, actual) = (ProtocolVersion::V6, ProtocolVersion::V5);
    for transaction in &transactions {
        let result = chain.ledger.check_transaction(transaction);
        assert_eq!(result, Err(Refusal::InactiveVersion { expected, actual }));
    }
    assert!(chain.commit_block(transactions, None).entries.is_empty());
    assert!(!chain.ledger.list_free_actions(&derive_account(0)).contains(&FreeAction::SetOperator));

    chain.activate_next_version();
    chain.commit_block(Vec::new(), None);
    let encode_state = |chain: &TestChain| {
        encode(&**Staking::find_in_snapshot(&chain.ledger).unwrap().get_state())
    };
    let initial_bytes = encode_state(&chain);
    chain.commit_action(0, build_appointment(Some(5)));
    let bytes = encode_state(&chain);
    assert!(bytes.len() > initial_bytes.len() && bytes.starts_with(&initial_bytes));
    assert!(read_profile(&mut chain, 0).is_some());
    assert_eq!(encode_state(&chain), bytes);
    chain.commit_action(0, build_appointment(None));
    assert_eq!(encode_state(&chain), initial_bytes);
}

#[test]
fn an_operator_without_a_balance_changes_the_keys_the_address_and_the_metadata() {
    let mut chain = start_operated_chain(Amount(7));
    let (keys, address) = (TestChain::prove_keys(0, 9), "moved.invalid:2".to_owned());
    for (action, expected) in [
        (Action::RotateKeys { keys: keys.clone() }, expect_change(2)),
        (Action::SetAddress { address: address.clone() }, expect_change(2)),
        (build_metadata("North"), Outcome::Transferred),
        // The proofs of possession name the owner.
        (
            Action::RotateKeys { keys: TestChain::prove_keys(OPERATOR, 10) },
            Outcome::Rejected(Rejection::InvalidKeyProof),
        ),
    ] {
        assert_eq!(chain.commit_action(OPERATOR, build_operation(0, action)), expected);
        let entry = &chain.history.last().unwrap().1.entries[0];
        assert_eq!(chain.ledger.get_paid_fee(entry), Some(Amount(0)));
        assert!(entry.iter_accounts().eq(&[OPERATOR, 0].map(derive_account)));
        let balance =
            rewind_balance(&chain.ledger, &derive_account(0), std::slice::from_ref(entry));
        assert_eq!(balance, Ok(GENESIS_BALANCE));
    }
    let metadata = Metadata { name: "North".into(), contact: "ops@example.org".into() };
    let operator = Some(derive_account(OPERATOR));
    assert_eq!(read_profile(&mut chain, 0), Some(Profile { operator, metadata }));
    chain.finish_epoch();
    let set = chain.ledger.get_view().get_validators();
    let member = &set[set.find_account(&derive_account(0)).unwrap()];
    assert_eq!((&member.keys, &member.address), (&keys.keys, &address));
    assert!(!chain.ledger.has_account(&FEE_ACCOUNT));
    assert!(!chain.ledger.has_account(&derive_account(OPERATOR)));
}

#[test]
fn no_block_can_contain_an_owners_action_inside_an_operation() {
    let mut chain = start_operated_chain(Amount(0));
    let admission = Proposal::Admit { account: derive_account(5), stake: Stake(1) };
    for action in [
        build_transfer(OPERATOR, 1),
        build_join(0, 9, 50),
        Action::Leave {},
        Action::SetStake { stake: Stake(200) },
        Action::Withdraw { epoch: Epoch(2) },
        build_offer(OPERATOR),
        Action::AcceptOwnership { account: derive_account(1) },
        build_appointment(Some(OTHER_OPERATOR)),
        build_vote(admission.clone()),
        Action::RetractVote { proposal: admission.into() },
        build_vote(Proposal::SetParameters { changes: Default::default() }),
        build_vote(Proposal::RequireBoundSignatures {}),
        Action::Application { work: 0, data: [].into() },
        build_operation(1, build_metadata("a")),
    ] {
        let is_nested = matches!(action, Action::Operate { .. });
        let transaction = chain.build_transaction(OPERATOR, build_operation(0, action));
        assert_eq!(transaction.body.check_form(), Err(TransactionError::OwnerOnlyAction));
        assert_eq!(decode::<Transaction>(&encode(&transaction)).is_err(), is_nested);
        assert!(chain.commit_block(vec![transaction], None).entries.is_empty());
    }
    let transfer = chain.build_transaction(OPERATOR, build_transfer(5, 1));
    let refusal = Refusal::UnknownSender(derive_account(OPERATOR));
    assert_eq!(chain.ledger.check_transaction(&transfer), Err(refusal));
}

#[test]
fn metadata_is_bounded_and_has_no_control_characters() {
    let mut chain = start_operated_chain(Amount(0));
    let mut check_metadata = |name: &str, contact: &str| {
        let action = Action::SetMetadata { name: name.into(), contact: contact.into() };
        let transaction = chain.build_transaction(OPERATOR, build_operation(0, action));
        (transaction.body.check_form(), decode::<Transaction>(&encode(&transaction)).is_ok())
    };
    assert_eq!(check_metadata(&"é".repeat(32), &"<\"\\=".repeat(32)), (Ok(()), true));
    for (field, name, contact, limit) in [("name", 65, 0, 64), ("contact", 0, 129, 128)] {
        let error = TransactionError::MetadataLength { field, actual: limit + 1, limit };
        assert_eq!(check_metadata(&"a".repeat(name), &"a".repeat(contact)), (Err(error), false));
    }
    for character in ['\0', '\n', '\u{1b}', '\u{9b}', '\u{2028}', '\u{202e}', '\u{2066}'] {
        let error =
            TransactionError::MetadataCharacter { field: "contact", code_point: character.into() };
        assert_eq!(check_metadata("", &format!("a{character}")).0, Err(error));
    }
}

#[test]
fn an_operator_leaves_half_of_the_allowance_for_the_owners_revocation() {
    let mut chain = start_operated_chain(HIGH_FEE);
    let count_entries = |chain: &mut TestChain, sender, action: Action| {
        let transactions = (0..100).map(|_| chain.build_transaction(sender, action.clone()));
        let transactions = transactions.collect();
        chain.commit_block(transactions, None).entries.len()
    };
    let operation = build_operation(0, build_metadata("thief"));
    let free_action = FreeAction::Operate { account: derive_account(0) };
    assert_eq!(chain.ledger.list_free_actions(&derive_account(OPERATOR)), [free_action]);
    // The appointment has used one entry.
    assert_eq!(count_entries(&mut chain, OPERATOR, operation.clone()), 31);
    assert_eq!(chain.ledger.list_free_actions(&derive_account(OPERATOR)), []);
    chain.time_ms += 60_000;
    assert_eq!(count_entries(&mut chain, OPERATOR, operation), 1);
    assert_eq!(count_entries(&mut chain, 0, build_appointment(None)), 32);
    assert_eq!(read_profile(&mut chain, 0).unwrap().operator, None);
    assert_eq!(chain.ledger.get_balance(&derive_account(0)), GENESIS_BALANCE);
}

#[test]
fn an_operator_pays_from_its_own_balance_beyond_the_allowance_and_after_its_revocation() {
    let (fee, operator) = (Amount(7), 5);
    let mut chain = start_operated_chain(fee);
    chain.commit_action(0, build_appointment(Some(operator)));
    let operation = build_operation(0, build_metadata("a"));
    let transactions = (0..33).map(|_| chain.build_transaction(operator, operation.clone()));
    let transactions = transactions.collect();
    let mut entries = chain.commit_block(transactions, None).entries.to_vec();
    chain.commit_action(0, build_appointment(None));
    assert_eq!(chain.commit_action(operator, operation), NOT_OPERATOR);
    entries.extend(chain.history.last().unwrap().1.entries.iter().cloned());
    let fees = entries.iter().map(|entry| chain.ledger.get_paid_fee(entry).unwrap());
    assert_eq!(Vec::from_iter(fees), [&[Amount(0); 30][..], &[fee; 4]].concat());
    let balances = [0, operator].map(|seed| chain.ledger.get_balance(&derive_account(seed)));
    assert_eq!(balances, [GENESIS_BALANCE, Amount(GENESIS_BALANCE.0 - 4 * fee.0)]);
}

#[test]
fn a_revocation_takes_effect_within_its_block_and_no_transaction_executes_twice() {
    let mut chain = start_operated_chain(Amount(0));
    let [early, late] = ["early", "late"]
        .map(|name| chain.build_transaction(OPERATOR, build_operation(0, build_metadata(name))));
    let revocation = chain.build_transaction(0, build_appointment(None));
    let block = vec![early.clone(), revocation.clone(), late.clone()];
    assert_eq!(chain.commit_block(block, None).entries.len(), 2);
    assert_eq!(chain.ledger.check_transaction(&late), expect_refusal(0));
    assert!(chain.ledger.predict_rejection(&late));

    chain.commit_action(0, build_metadata("owner"));
    chain.commit_action(0, build_appointment(Some(OPERATOR)));
    assert!(!chain.ledger.predict_rejection(&late));
    assert!(chain.commit_block(vec![early, revocation], None).entries.is_empty());
    assert_eq!(read_profile(&mut chain, 0).unwrap().metadata.name, "owner");
}

#[test]
fn one_key_passes_an_emergency_vote_for_several_validators_and_acts_for_no_other() {
    let mut chain = start_operated_chain(HIGH_FEE);
    for owner in [1, 2] {
        chain.commit_action(owner, build_appointment(Some(OPERATOR)));
    }
    assert_eq!(check_operation(&mut chain, OPERATOR, 3), expect_refusal(3));
    for proposal in [propose_removal(3), Proposal::FreezeNow { epoch: Epoch(1) }] {
        let vote = build_vote(proposal);
        let outcomes = [0, 0, 1, 2]
            .map(|owner| chain.commit_action(OPERATOR, build_operation(owner, vote.clone())));
        assert_eq!(outcomes[..3], [const { Outcome::VoteRecorded }; 3]);
        assert_eq!(outcomes[3], expect_pass(2));
    }
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2]);
}

#[test]
fn an_operator_replaces_no_other_vote_and_its_votes_end_with_it() {
    let mut chain = start_operated_chain(Amount(0));
    let admission = Proposal::Admit { account: derive_account(5), stake: Stake(50) };
    commit_vote(&mut chain, 0, &admission);
    commit_vote(&mut chain, 1, &propose_removal(2));
    for seed in 30..50 {
        let mut accounts = vec![derive_account(3), derive_account(seed)];
        accounts.sort();
        let operation = build_operation(0, build_vote(Proposal::Remove { accounts }));
        assert_eq!(chain.commit_action(OPERATOR, operation), Outcome::VoteRecorded);
    }
    let list_proposals = |chain: &TestChain| {
        let proposals = chain.ledger.summarize_governance().proposals;
        Vec::from_iter(proposals.into_iter().map(|open| open.proposal))
    };
    chain.commit_action(0, build_appointment(Some(OPERATOR)));
    assert_eq!(list_proposals(&chain).len(), 10);
    chain.commit_action(0, build_appointment(Some(OTHER_OPERATOR)));
    assert_eq!(list_proposals(&chain), [propose_removal(2), admission]);
    assert_eq!(check_operation(&mut chain, OPERATOR, 0), expect_refusal(0));
    assert_eq!(check_operation(&mut chain, OTHER_OPERATOR, 0), Ok(()));
}

#[test]
fn a_profile_ends_with_a_change_of_owner() {
    let mut chain = start_operated_chain(Amount(0));
    chain.commit_action(0, build_metadata("seller"));
    assert_eq!(change_owner(&mut chain, 0, 8), expect_change(2));
    assert_eq!([0, 8].map(|owner| read_profile(&mut chain, owner)), [None, None]);
    // The former owner registers another validator.
    assert_eq!(chain.commit_action(0, build_join(0, 9, 50)), expect_change(2));
    for owner in [0, 8] {
        assert_eq!(check_operation(&mut chain, OPERATOR, owner), expect_refusal(owner));
    }
    chain.commit_action(8, build_metadata("buyer"));
    let staking = Staking::find_in_snapshot(&chain.ledger).unwrap();
    let profile = staking.get_member_profile(chain.ledger.get_view(), Epoch(1), derive_account(0));
    assert_eq!(profile.unwrap().metadata.name, "buyer");
}

#[test]
fn a_profile_lasts_while_a_set_has_the_validator_and_does_not_return() {
    for is_join in [true, false] {
        let mut chain = start_operated_chain(Amount(0));
        assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(2));
        let vote = build_vote(Proposal::FreezeNow { epoch: Epoch(1) });
        assert_eq!(chain.commit_action(OPERATOR, build_operation(0, vote)), Outcome::VoteRecorded);
        chain.finish_epoch();
        assert_eq!(chain.commit_action(0, build_metadata("leaver")), Outcome::Transferred);
        chain.finish_epoch();
        assert_eq!(read_profile(&mut chain, 0), None);
        let outcome = chain.commit_action(0, build_appointment(Some(OPERATOR)));
        assert_eq!(outcome, Outcome::Rejected(Rejection::NotValidator));
        let outcome = match is_join {
            true => chain.commit_action(0, build_join(0, 9, 50)),
            false => change_owner(&mut chain, 1, 0),
        };
        assert_eq!(outcome, expect_change(4));
        assert_eq!(check_operation(&mut chain, OPERATOR, 0), expect_refusal(0));
    }
}
