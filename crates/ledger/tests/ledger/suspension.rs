//! The suspension of inactive validators, and their return.

use std::collections::BTreeSet;
use std::convert::Infallible;

use handoff_chain::{Chain, Refusal};
use handoff_ledger::testing::{GENESIS_BALANCE, TestChain, build_parameters, derive_account};
use handoff_ledger::{Ledger, LedgerQueries};
use handoff_staking::Staking;
use handoff_types::{
    AccountId, Action, Amount, Epoch, EpochSummary, Outcome, ParameterChanges, Parameters, Phase,
    Proposal, ProtocolVersion, Randomness, Registration, Rejection, Stake, Term, decode, encode,
};

use crate::governance::{commit_vote, expect_change, expect_pass, list_seeds, pass_proposal};
use crate::limits::set_stake;
use crate::owners::{build_acceptance, build_offer, change_owner};
use crate::staking::build_join;

const RESUMPTION: Action = Action::Resume {};
const EQUAL_STAKES: [u64; 4] = [100; 4];

fn build_suspending_parameters() -> Parameters {
    Parameters { max_inactive_epochs: 2, max_validators: 10, ..build_parameters() }
}

/// Validator `seed` has `stakes[seed]`, and accounts below `account_count` have a balance.
pub fn start_configured_chain(
    stakes: &[u64],
    parameters: Parameters,
    (version, account_count): (ProtocolVersion, u64),
) -> TestChain {
    let template = TestChain::new(account_count, build_parameters());
    let register = |(seed, stake): (u64, &u64)| Registration {
        account: derive_account(seed),
        stake: Stake(*stake),
        keys: *TestChain::prove_keys(seed, seed),
        address: format!("validator-{seed}.invalid:1"),
    };
    let mut spec = template.genesis.spec;
    (spec.parameters, spec.protocol_version) = (parameters, Some(version));
    spec.validators = (0..).zip(stakes).map(register).collect();
    let mut chain = TestChain::from_spec(spec, template.balances);
    chain.term = Term::FIRST;
    chain.commit_block(Vec::new(), None);
    chain
}

fn start_chain(stakes: &[u64], parameters: Parameters) -> TestChain {
    start_configured_chain(stakes, parameters, (ProtocolVersion::V6, 16))
}

fn list_accounts(seeds: &[u64]) -> Vec<AccountId> {
    BTreeSet::from_iter(seeds.iter().copied().map(derive_account)).into_iter().collect()
}

fn list_current_seeds(chain: &TestChain) -> Vec<u64> {
    list_seeds(chain.ledger.get_view().get_validators())
}

fn get_staking(chain: &TestChain) -> &Staking {
    Staking::find_in_snapshot(&chain.ledger).unwrap()
}

fn reload_state(chain: &mut TestChain) {
    let state_root = chain.ledger.compute_checkpoint().state_root;
    let chunks = chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    chain.ledger = Chain::from_chunks::<Ledger>(chunks).unwrap();
    assert_eq!(chain.ledger.compute_checkpoint().state_root, state_root);
}

/// Runs two epochs, after which validator 0 is suspended.
fn suspend_first_validator(mut chain: TestChain) -> TestChain {
    assert_eq!(chain.finish_epoch_without(&[0]), []);
    reload_state(&mut chain);
    assert_eq!(chain.finish_epoch_without(&[0]), [derive_account(0)]);
    reload_state(&mut chain);
    chain
}

/// Returns epoch 2 of four equal validators, of which validator 0 is suspended.
fn start_with_suspension(parameters: Parameters) -> TestChain {
    suspend_first_validator(start_chain(&EQUAL_STAKES, parameters))
}

fn reject(rejection: Rejection) -> Outcome {
    Outcome::Rejected(rejection)
}

#[test]
fn an_unreachable_validator_is_suspended_without_a_penalty_until_it_resumes() {
    let mut chain = start_with_suspension(build_suspending_parameters());
    assert_eq!(list_current_seeds(&chain), [1, 2, 3]);
    let summary = chain.ledger.get_epoch_summary(Epoch(1)).unwrap();
    assert_eq!(summary.suspended_accounts, [derive_account(0)]);
    let first_epochs = get_staking(&chain).iter_suspended_members().map(|(_, epoch)| epoch);
    assert_eq!(Vec::from_iter(first_epochs), [Epoch(2)]);
    assert_eq!(chain.ledger.compute_supply(), Amount(16 * GENESIS_BALANCE.0 + 400));
    chain.finish_epoch();
    assert_eq!(list_current_seeds(&chain), [1, 2, 3]);

    assert_eq!(chain.commit_action(1, RESUMPTION), reject(Rejection::NotSuspended));
    assert_eq!(chain.commit_action(0, build_join(0, 0, 100)), reject(Rejection::AlreadyValidator));
    assert_eq!(chain.commit_action(5, build_join(5, 0, 20)), reject(Rejection::DuplicateKey));
    for expected in [expect_change(4), reject(Rejection::NotSuspended)] {
        let account = chain.ledger.get_account(&derive_account(0));
        assert_eq!((account.balance, account.bonded_stake), (GENESIS_BALANCE, Stake(100)));
        assert_eq!(account.unbondings, []);
        assert_eq!(chain.commit_action(0, RESUMPTION), expected);
    }
    chain.finish_epoch();
    let genesis_set = chain.genesis.spec.build_session().unwrap().recipients;
    assert_eq!(chain.ledger.get_view().get_validators().get_hash(), genesis_set.get_hash());
    // The count begins again.
    suspend_first_validator(chain);
}

#[test]
fn a_placement_that_reaches_a_validator_restarts_its_count() {
    let mut chain = start_chain(&EQUAL_STAKES, build_suspending_parameters());
    assert_eq!(chain.finish_epoch_without(&[0]), []);
    for _ in 0..3 {
        chain.commit_reports(|_| Some(list_accounts(&[0])));
    }
    let counts = Vec::from_iter(get_staking(&chain).iter_inactive_epoch_counts());
    assert_eq!(counts, [(derive_account(0), 2)]);
    assert_eq!(chain.finish_epoch_without(&[]), []);
    suspend_first_validator(chain);
}

#[test]
fn leaders_that_omit_every_later_placement_cannot_use_an_old_count() {
    let mut chain = start_chain(&EQUAL_STAKES, build_suspending_parameters());
    chain.finish_epoch_without(&[0]);
    chain.commit_action(0, set_stake(99));
    assert_eq!(chain.finish_epoch_without(&[0]), []);
    for _ in 0..3 {
        chain.finish_epoch();
        assert_eq!(list_current_seeds(&chain), [0, 1, 2, 3]);
    }
}

/// Validators 1 to 3 lie. Of the honest reports, the leader includes only those that help it.
#[test]
fn a_suspension_needs_reports_from_more_than_two_thirds_of_the_stake() {
    for (failing_stake, expected) in [(34, vec![]), (35, list_accounts(&[0]))] {
        let stakes = [10, 12, 10, 10, failing_stake, 10, 48 - failing_stake];
        let mut chain = start_chain(&stakes, build_suspending_parameters());
        for _ in 0..2 {
            chain.commit_reports(|reporter| match reporter {
                _ if list_accounts(&[1, 2, 3, 4]).contains(reporter) => Some(list_accounts(&[0])),
                _ => (*reporter == derive_account(5)).then(Vec::new),
            });
            chain.finish_epoch();
        }
        assert_eq!(chain.ledger.get_epoch_summary(Epoch(1)).unwrap().suspended_accounts, expected);
    }
}

#[test]
fn a_minority_that_claims_to_reach_a_validator_cannot_restart_its_count() {
    let mut chain = start_chain(&[10, 33, 28, 29], build_suspending_parameters());
    chain.finish_epoch_without(&[0]);
    chain.commit_reports(|reporter| {
        let is_byzantine = *reporter == derive_account(1);
        (*reporter != derive_account(0))
            .then(|| list_accounts(if is_byzantine { &[] } else { &[0] }))
    });
    assert_eq!(chain.finish_epoch_without(&[0]), [derive_account(0)]);
}

#[test]
fn an_accepted_change_takes_effect_before_the_suspension() {
    let rotation = Action::RotateKeys { keys: TestChain::prove_keys(0, 9) };
    let address_change = Action::SetAddress { address: "moved.invalid:1".into() };
    for action in [rotation, address_change, set_stake(90)] {
        for is_after_freeze in [false, true] {
            let mut chain = start_chain(&EQUAL_STAKES, build_suspending_parameters());
            chain.commit_reports(|_| Some(list_accounts(&[0])));
            if is_after_freeze {
                drop(chain.advance_phase())
            } else {
                chain.finish_epoch()
            }
            assert_eq!(chain.commit_action(0, action.clone()), expect_change(2));
            if is_after_freeze {
                chain.finish_epoch();
            }
            let expected = chain.ledger.get_pending_validator(&derive_account(0)).unwrap().clone();
            assert_eq!(chain.finish_epoch_without(&[0]), []);
            assert!(chain.ledger.get_view().get_validators().get_members().contains(&expected));
            assert_eq!(chain.finish_epoch_without(&[0]), [derive_account(0)]);
        }
    }
}

#[test]
fn one_freeze_suspends_a_sixth_of_the_stake_or_one_validator() {
    let stakes = [11, 10, 10, 30, 30, 29];
    let mut chain = start_chain(&stakes, build_suspending_parameters());
    let dead_seeds = [0, 1, 2];
    assert_eq!(chain.finish_epoch_without(&dead_seeds), []);
    assert_eq!(chain.finish_epoch_without(&dead_seeds), [derive_account(0)], "21 is above 120 / 6");
    assert_eq!(chain.finish_epoch_without(&dead_seeds).len(), 1, "20 is above 109 / 6");
    assert_eq!(chain.finish_epoch_without(&dead_seeds).len(), 1);

    let mut chain = start_chain(&[10, 10, 10, 30, 30, 30], build_suspending_parameters());
    chain.finish_epoch_without(&[0, 1]);
    assert_eq!(chain.finish_epoch_without(&[0, 1]), list_accounts(&[0, 1]));

    let parameters = Parameters { has_stake_limits: false, ..build_suspending_parameters() };
    let mut chain = start_chain(&EQUAL_STAKES, Parameters { min_validators: 1, ..parameters });
    chain.finish_epoch_without(&[0]);
    chain.commit_action(1, Action::Leave {});
    assert_eq!(chain.finish_epoch_without(&[0]), [], "100 is a third of the pending stake");
}

#[test]
fn a_suspension_keeps_min_validators() {
    let parameters = Parameters { min_validators: 4, ..build_suspending_parameters() };
    let mut chain = start_chain(&EQUAL_STAKES, parameters);
    for _ in 0..3 {
        assert_eq!(chain.finish_epoch_without(&[0]), []);
    }
    assert_eq!(chain.commit_action(5, build_join(5, 5, 20)), expect_change(4));
    assert_eq!(chain.finish_epoch_without(&[0]), [derive_account(0)]);
}

#[test]
fn a_suspended_validator_can_be_repaired_and_sold_but_cannot_vote() {
    let mut chain = start_with_suspension(build_suspending_parameters());
    let vote = Action::Vote { proposal: Proposal::FreezeNow { epoch: Epoch(2) }.into() };
    assert_eq!(chain.commit_action(0, vote), reject(Rejection::NotValidator));
    let (keys, address) = (TestChain::prove_keys(0, 9), "moved.invalid:1".to_owned());
    for action in [
        Action::RotateKeys { keys: keys.clone() },
        Action::SetAddress { address: address.clone() },
        set_stake(500),
    ] {
        assert_eq!(chain.commit_action(0, action), expect_change(3));
    }
    assert_eq!(chain.commit_action(0, RESUMPTION), reject(Rejection::TooMuchUnprovenStake));
    assert_eq!(chain.commit_action(0, set_stake(5)), reject(Rejection::StakeTooLow));
    assert_eq!(chain.commit_action(0, set_stake(120)), expect_change(3));
    for _ in 0..2 {
        chain.finish_epoch();
    }
    assert_eq!(list_current_seeds(&chain), [1, 2, 3]);
    assert_eq!(chain.commit_action(1, build_offer(0)), reject(Rejection::OwnerInUse));
    assert_eq!(change_owner(&mut chain, 0, 7), expect_change(5));
    assert_eq!(chain.commit_action(0, RESUMPTION), reject(Rejection::NotSuspended));
    assert_eq!(chain.commit_action(7, RESUMPTION), expect_change(5));
    let outcome = chain.commit_action(7, build_offer(8));
    assert_eq!(outcome, reject(Rejection::OwnerChangedRecently));
    let member = chain.ledger.get_pending_validator(&derive_account(7)).unwrap();
    assert_eq!((member.stake, &member.keys, &member.address), (Stake(120), &keys.keys, &address));
    assert_eq!(chain.ledger.compute_supply(), Amount(16 * GENESIS_BALANCE.0 + 400));
}

#[test]
fn a_leave_or_a_vote_unbonds_a_suspended_validator() {
    for is_voted in [false, true] {
        let mut chain = start_with_suspension(build_suspending_parameters());
        if is_voted {
            let removal = Proposal::Remove { accounts: list_accounts(&[0]) };
            assert_eq!(pass_proposal(&mut chain, removal), expect_pass(3));
        } else {
            assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(3));
        }
        assert_eq!(chain.commit_action(0, RESUMPTION), reject(Rejection::NotSuspended));
        chain.finish_epoch();
        chain.time_ms += chain.ledger.get_parameters().unbonding_period_ms;
        chain.commit_block(Vec::new(), None);
        let account = chain.ledger.get_account(&derive_account(0));
        assert_eq!((account.balance.0, account.bonded_stake), (GENESIS_BALANCE.0 + 100, Stake(0)));
    }
}

#[test]
fn a_resumption_into_a_full_set_displaces_only_a_smaller_member() {
    let parameters = Parameters {
        max_validators: 4,
        requires_join_approval: true,
        ..build_suspending_parameters()
    };
    let displacement = Outcome::Displaced { effective_epoch: Epoch(5), account: derive_account(5) };
    for (stake, expected) in [(99, displacement), (100, reject(Rejection::TooManyValidators))] {
        let mut chain = start_with_suspension(parameters.clone());
        let admission = Proposal::Admit { account: derive_account(5), stake: Stake(stake) };
        pass_proposal(&mut chain, admission);
        assert_eq!(chain.commit_action(5, build_join(5, 5, stake)), expect_change(3));
        for _ in 0..2 {
            chain.finish_epoch();
        }
        assert_eq!(chain.commit_action(0, RESUMPTION), expected);
        assert_eq!(chain.ledger.get_account(&derive_account(0)).bonded_stake, Stake(100));
    }
}

#[test]
fn an_owner_without_a_balance_or_its_operator_resumes_for_free() {
    let parameters = Parameters { transaction_fee: Amount(5), ..build_suspending_parameters() };
    let operation = Action::Operate { account: derive_account(0), action: RESUMPTION.into() };
    for (sender, action) in [(0, RESUMPTION), (9, operation)] {
        let mut chain =
            start_configured_chain(&EQUAL_STAKES, parameters.clone(), (ProtocolVersion::V6, 0));
        chain.commit_action(0, Action::SetOperator { operator: Some(derive_account(9)) });
        let mut chain = suspend_first_validator(chain);
        for _ in 0..2 {
            chain.finish_epoch();
        }
        assert_eq!(chain.commit_action(sender, action), expect_change(5));
        let (_, executed) = chain.history.last().unwrap();
        assert_eq!(chain.ledger.get_paid_fee(&executed.entries[0]), Some(Amount(0)));
        let profile = get_staking(&chain).get_profile(chain.ledger.get_view(), &derive_account(0));
        assert_eq!(profile.unwrap().operator, Some(derive_account(9)));
    }
}

#[test]
fn an_existing_chain_suspends_only_after_version_6_and_a_vote() {
    let mut chain =
        start_configured_chain(&EQUAL_STAKES, build_parameters(), (ProtocolVersion::V5, 16));
    let propose = |count| Proposal::SetParameters {
        changes: ParameterChanges { max_inactive_epochs: Some(count), ..Default::default() },
    };
    let (expected, actual) = (ProtocolVersion::V6, ProtocolVersion::V5);
    for action in [
        RESUMPTION,
        Action::Vote { proposal: propose(2).into() },
        Action::RetractVote { proposal: propose(2).into() },
    ] {
        let transaction = chain.build_transaction(1, action);
        let result = chain.ledger.check_transaction(&transaction);
        assert_eq!(result, Err(Refusal::InactiveVersion { expected, actual }));
    }
    chain.finish_epoch_without(&[0]);
    assert!(get_staking(&chain).get_state().extension == Default::default());
    chain.activate_next_version();
    for _ in 0..3 {
        assert_eq!(chain.finish_epoch_without(&[0]), []);
    }
    assert_eq!(commit_vote(&mut chain, 1, &propose(1)), reject(Rejection::InvalidParameters));
    assert_eq!(pass_proposal(&mut chain, propose(2)), expect_pass(6));
    assert_eq!(chain.finish_epoch_without(&[0]), [derive_account(0)]);
}

#[test]
fn the_parameter_and_the_summary_have_one_encoding_that_is_unchanged_without_a_suspension() {
    for (account_fee, max_inactive_epochs) in [(0, 0), (0, 2), (7, u32::MAX)] {
        let account_fee = Amount(account_fee);
        let parameters = Parameters { account_fee, max_inactive_epochs, ..Parameters::default() };
        assert_eq!(decode(&encode(&parameters)).ok(), Some(parameters));
        let changes = ParameterChanges {
            account_fee: Some(account_fee).filter(|fee| fee.0 > 0),
            max_inactive_epochs: Some(max_inactive_epochs),
            ..Default::default()
        };
        assert_eq!(decode(&encode(&changes)).ok(), Some(changes));
    }
    let mut bytes = encode(&Parameters { max_inactive_epochs: 2, ..Parameters::default() });
    assert_eq!(std::mem::take(&mut bytes[26]), 2);
    assert!(decode::<Parameters>(&bytes).is_err(), "a count of 0 must be omitted");
    assert_eq!(Parameters::default().compute_default_inactive_epochs(), 12);

    let chain = start_with_suspension(build_suspending_parameters());
    let summary = chain.ledger.get_epoch_summary(Epoch(1)).unwrap();
    assert_eq!(decode::<EpochSummary>(&encode(summary)).ok().as_ref(), Some(summary));
    let plain_bytes = encode(&EpochSummary { suspended_accounts: Vec::new(), ..summary.clone() });
    let (start, end) = plain_bytes.split_at(plain_bytes.len() - 27);
    assert_eq!(encode(summary), [start, &[2, 1, 0, 0, 0], &derive_account(0).0, end].concat());
    assert!(decode::<EpochSummary>(&[start, &[2, 0, 0, 0, 0], end].concat()).is_err());
}

/// The owners of two validators that never run send random actions, as do other accounts.
#[test]
fn random_changes_beside_suspensions_keep_the_supply_and_take_effect() {
    let (mut suspension_count, mut resumption_count) = (0, 0);
    for seed in 0..8 {
        let randomness = &mut Randomness::from_seed(seed);
        let mut sample = |count: u64| randomness.sample_u64() % count;
        let parameters = Parameters { max_validators: 7, ..build_suspending_parameters() };
        let mut chain = start_chain(&[30, 20, 100, 100, 100, 25], parameters);
        let supply = chain.ledger.compute_supply();
        let mut changed_accounts = BTreeSet::new();
        for _ in 0..250 {
            let sender = [0, 0, 1, 1, 5, 6, 7, 8][sample(8) as usize];
            let action = match sample(40) {
                0..3 => RESUMPTION,
                3 => set_stake(10 + sample(30)),
                4 => build_join(sender, sender, 10 + sample(30)),
                5 if sample(4) == 0 => Action::Leave {},
                6 => build_offer(8),
                7 => build_acceptance(sample(2)),
                _ if matches!(chain.ledger.get_view().phase, Phase::Active) && sample(3) > 0 => {
                    chain.commit_reports(|_| Some(list_accounts(&[0, 1, 8])));
                    continue;
                }
                _ => {
                    let was_active = matches!(chain.ledger.get_view().phase, Phase::Active);
                    chain.advance_phase();
                    while matches!(chain.ledger.get_view().phase, Phase::Switching { .. }) {
                        chain.advance_phase();
                    }
                    if was_active {
                        let accounts = &chain.ledger.get_view().summary.suspended_accounts;
                        let changed = std::mem::take(&mut changed_accounts);
                        assert!(
                            accounts.iter().all(|account| !changed.contains(account)),
                            "{seed}"
                        );
                        suspension_count += accounts.len();
                    }
                    continue;
                }
            };
            let outcome = chain.commit_action(sender, action.clone());
            if matches!(outcome, Outcome::StakeChanged { .. } | Outcome::Displaced { .. }) {
                changed_accounts.insert(derive_account(sender));
                resumption_count += usize::from(action == RESUMPTION);
            }
            reload_state(&mut chain);
            assert_eq!(chain.ledger.compute_supply(), supply, "seed {seed}");
            let mut registered = chain.ledger.iter_registered_validators();
            let mut accounts = BTreeSet::new();
            assert!(registered.all(|member| accounts.insert(member.account)), "seed {seed}");
        }
    }
    assert!(
        suspension_count >= 10 && resumption_count >= 5,
        "{suspension_count} {resumption_count}"
    );
}
