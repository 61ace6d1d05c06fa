use std::collections::BTreeMap;

use handoff_ledger::LedgerQueries;
use handoff_ledger::Unbonding;
use handoff_ledger::testing::*;
use handoff_types::*;

const ADDRESS: &str = "joiner.invalid:1";

pub fn build_join(account: u64, key_seed: u64, stake: u64) -> Action {
    let keys = TestChain::prove_keys(account, key_seed);
    Action::Join { stake: Stake(stake), keys, address: ADDRESS.into() }
}

#[test]
fn unbonding_period_starts_at_the_switch() {
    let mut chain = TestChain::new(10, build_parameters());
    chain.commit_action(0, Action::Leave {});
    let get_account = |chain: &TestChain| chain.ledger.get_account(&derive_account(0));
    let mut expected =
        Unbonding { amount: Amount(100), effective_epoch: Epoch(1), release_at_ms: None };
    chain.time_ms += 2 * build_parameters().unbonding_period_ms;
    chain.advance_phase();
    assert_eq!(get_account(&chain).unbondings, [expected]);
    chain.finish_epoch();
    let release_at_ms =
        chain.ledger.get_head().timestamp_ms + build_parameters().unbonding_period_ms;
    expected.release_at_ms = Some(release_at_ms);
    chain.time_ms = release_at_ms - 1;
    for (credit, unbondings) in [(0, vec![expected]), (100, vec![]), (100, vec![])] {
        chain.commit_block(Vec::new(), None);
        let account = get_account(&chain);
        assert_eq!(
            (account.balance.0 - GENESIS_BALANCE.0, account.unbondings),
            (credit, unbondings)
        );
    }
}

#[test]
fn key_is_reserved_until_its_last_set_is_two_epochs_old() {
    let mut chain = TestChain::new(10, build_parameters());
    chain.commit_action(0, Action::RotateKeys { keys: TestChain::prove_keys(0, 9) });
    for _ in 0..2 {
        for key_seed in [0, 9] {
            let outcome = chain.commit_action(5, build_join(5, key_seed, 50));
            assert_eq!(outcome, Outcome::Rejected(Rejection::DuplicateKey));
        }
        chain.finish_epoch();
    }
    let outcome = chain.commit_action(5, build_join(5, 0, 50));
    assert_eq!(outcome, Outcome::StakeChanged { effective_epoch: Epoch(3) });
}

#[test]
fn one_shared_key_of_three_is_a_duplicate() {
    let mut chain = TestChain::new(10, build_parameters());
    let taken = derive_keys(1).public;
    let mut variants = [(); 3].map(|()| TestChain::prove_keys(0, 9));
    variants[0].keys.identity_key = taken.identity_key;
    variants[1].keys.consensus_key = taken.consensus_key;
    variants[2].keys.encryption_key = taken.encryption_key;
    for keys in variants {
        let outcome = chain.commit_action(0, Action::RotateKeys { keys });
        assert_eq!(outcome, Outcome::Rejected(Rejection::DuplicateKey));
    }
}

/// From account seed to stake and key seed.
type ModelSet = BTreeMap<u64, (u64, u64)>;

#[derive(Clone, Copy, Debug)]
enum Change {
    Join { stake: u64, key: u64, is_proven: bool },
    Leave,
    SetStake(u64),
    RotateKeys { key: u64, is_proven: bool },
}

/// The staking rules, with one explicit set for each epoch.
struct Model {
    /// The sets of all started epochs, and the frozen set.
    sets: Vec<ModelSet>,
    epoch: usize,
    pending: ModelSet,
    balances: Vec<u128>,
    /// Account, amount and effective epoch.
    unbondings: Vec<(u64, u64, usize)>,
    start_times_ms: Vec<u64>,
}

impl Model {
    fn apply_change(&mut self, sender: u64, change: Change) -> Result<Epoch, Rejection> {
        let old = self.pending.get(&sender).copied();
        let (old_stake, balance) = (old.map_or(0, |old| old.0), self.balances[sender as usize]);
        let (new, proof) = match (change, old) {
            (Change::Join { .. }, Some(_)) => return Err(Rejection::AlreadyValidator),
            (Change::Join { stake, key, is_proven }, None) => (Some((stake, key)), Some(is_proven)),
            (_, None) => return Err(Rejection::NotValidator),
            (Change::Leave, _) => (None, None),
            (Change::SetStake(stake), Some((_, key))) => (Some((stake, key)), None),
            (Change::RotateKeys { key, is_proven }, _) => (Some((old_stake, key)), Some(is_proven)),
        };
        let (stake, key) = new.unwrap_or((0, u64::MAX));
        let sets = self.sets[self.epoch.saturating_sub(1)..].iter().chain([&self.pending]);
        let is_duplicate = sets.flatten().any(|(owner, other)| *owner != sender && other.1 == key);
        let failures = [
            (new.is_some() && stake < 10, Rejection::StakeTooLow),
            (old.is_none() && self.pending.len() == 6, Rejection::TooManyValidators),
            (new.is_none() && self.pending.len() == 3, Rejection::TooFewValidators),
            (u128::from(stake.saturating_sub(old_stake)) > balance, Rejection::InsufficientBalance),
            (proof.is_some() && is_duplicate, Rejection::DuplicateKey),
            (proof == Some(false), Rejection::InvalidKeyProof),
        ];
        failures
            .into_iter()
            .find(|(has_failed, _)| *has_failed)
            .map_or(Ok(()), |failure| Err(failure.1))?;
        self.balances[sender as usize] -= u128::from(stake.saturating_sub(old_stake));
        self.unbondings.push((sender, old_stake.saturating_sub(stake), self.sets.len()));
        self.pending.remove(&sender);
        self.pending.extend(new.map(|new| (sender, new)));
        Ok(Epoch(self.sets.len() as u64))
    }

    fn release_stake(&mut self, time_ms: u64) {
        let period_ms = build_parameters().unbonding_period_ms;
        let is_due = |(_, _, epoch): &mut (u64, u64, usize)| {
            self.start_times_ms.get(*epoch).is_some_and(|start_ms| time_ms >= start_ms + period_ms)
        };
        for (account, amount, _) in self.unbondings.extract_if(.., is_due) {
            self.balances[account as usize] += u128::from(amount);
        }
    }
}

fn sample_change(join_weight: usize, randomness: &mut Randomness) -> Change {
    let stake = [0, 9, 10, 100, 170, 400_000, 999_999, u64::MAX][randomness.sample_index(8)];
    let key = randomness.sample_index(KEY_SEED_COUNT as usize) as u64;
    let is_proven = randomness.sample_index(5) > 0;
    match randomness.sample_index(4 + join_weight) {
        0 => Change::Leave,
        1..=2 => Change::SetStake(stake),
        3 => Change::RotateKeys { key, is_proven },
        _ => Change::Join { stake, key, is_proven },
    }
}

fn build_action(sender: u64, change: Change) -> Action {
    let get_prover = |is_proven: bool| sender + u64::from(!is_proven);
    match change {
        Change::Join { stake, key, is_proven } => build_join(get_prover(is_proven), key, stake),
        Change::Leave => Action::Leave {},
        Change::SetStake(stake) => Action::SetStake { stake: Stake(stake) },
        Change::RotateKeys { key, is_proven } => {
            Action::RotateKeys { keys: TestChain::prove_keys(get_prover(is_proven), key) }
        }
    }
}

#[test]
fn random_changes_are_rejected_or_applied_exactly_once() {
    let keys: Vec<_> = (0..KEY_SEED_COUNT).map(|seed| derive_keys(seed).public).collect();
    let mut seen_rejections = std::collections::BTreeSet::new();
    for seed in 0..6 {
        let randomness = &mut Randomness::from_seed(seed);
        let mut chain = TestChain::new(8, build_parameters());
        chain.commit_block(Vec::new(), None);
        let supply = chain.ledger.compute_supply();
        let pending: ModelSet = (0..4).map(|seed| (seed, (GENESIS_STAKE.0, seed))).collect();
        let mut model = Model {
            sets: vec![pending.clone()],
            epoch: 0,
            pending,
            balances: vec![GENESIS_BALANCE.0; 8],
            unbondings: Vec::new(),
            start_times_ms: vec![START_TIME_MS],
        };
        while model.epoch < 10 {
            chain.time_ms += randomness.sample_index(3000) as u64;
            let step = (randomness.sample_index(6) == 0).then(|| chain.prepare_step()).flatten();
            let is_switch = matches!(step, Some(ReconfigurationCommand::Switch(_)));
            let time_ms = chain.time_ms;
            let is_active = model.sets.len() == model.epoch + 1;
            if is_active && time_ms >= model.start_times_ms[model.epoch] + 10_000 {
                model.sets.push(model.pending.clone());
            }
            model.release_stake(time_ms);
            let (sender, change) =
                (randomness.sample_index(8) as u64, sample_change(1 << seed, randomness));
            let expected = match model.apply_change(sender, change) {
                Ok(effective_epoch) => Outcome::StakeChanged { effective_epoch },
                Err(rejection) => {
                    seen_rejections.insert(rejection as u8);
                    Outcome::Rejected(rejection)
                }
            };
            let transaction = chain.build_transaction(sender, build_action(sender, change));
            let actual = chain.commit_block(vec![transaction], step).entries[0].outcome.clone();
            assert_eq!(actual, expected, "seed {seed}, {change:?}");
            if is_switch {
                model.epoch += 1;
                model.start_times_ms.push(time_ms);
            }

            let validators = chain.ledger.get_view().get_validators();
            assert_eq!(
                validators.get_members().len(),
                model.sets[model.epoch].len(),
                "seed {seed}"
            );
            for (account, (stake, key)) in &model.sets[model.epoch] {
                let member =
                    &validators[validators.find_account(&derive_account(*account)).unwrap()];
                assert_eq!(
                    (member.stake.0, &member.keys),
                    (*stake, &keys[*key as usize]),
                    "seed {seed}"
                );
            }
            let balances =
                (0..8).map(|account| chain.ledger.get_balance(&derive_account(account)).0);
            assert_eq!(balances.collect::<Vec<_>>(), model.balances, "seed {seed}");
            assert_eq!(chain.ledger.compute_supply(), supply, "seed {seed}");
        }
    }
    assert_eq!(seen_rejections.len(), 8, "the sequences reach every rejection");
}

#[test]
fn address_change_takes_effect_in_the_next_epoch() {
    let mut chain = TestChain::new(10, build_parameters());
    let action = Action::SetAddress { address: ADDRESS.into() };
    assert_eq!(chain.commit_action(5, action.clone()), Outcome::Rejected(Rejection::NotValidator));
    chain.commit_action(0, action);
    for expected in ["validator-0.invalid:1", ADDRESS] {
        let set = chain.ledger.get_view().get_validators();
        assert_eq!(set[set.find_account(&derive_account(0)).unwrap()].address, expected);
        chain.finish_epoch();
    }
}
