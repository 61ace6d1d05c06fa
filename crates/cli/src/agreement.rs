//! What an operator agrees to in a genesis ceremony: how it is shown, and how it is checked.
//!
//! The coordinator is not trusted. A key proof binds an account and a chain name, but no stake,
//! address, balance or parameter, so each operator compares those with its own files.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use anyhow::Result;
use handoff_client::get_unix_time_ms;
use handoff_client::verifier::MAX_CLOCK_DRIFT_MS;
use handoff_ledger::compute_default_account_fee;
use handoff_node::files::{self, FileError};
use handoff_types::{
    AccountId, Amount, BalancesHasher, Feature, GenesisSpec, Hash, Parameters, Registration,
    check_dialable_address,
};
use serde_json::{Value, json};

use crate::exit::Exit;
use crate::genesis::read_json_files;
use crate::output::print_progress;

/// A summary of a balances file.
pub struct Balances {
    pub hash: Hash,
    account_count: usize,
    total: Amount,
}

fn sum_stake(validators: &[Registration]) -> u128 {
    validators.iter().map(|validator| u128::from(validator.stake.0)).sum()
}

impl Balances {
    /// Refuses now what the ledger would refuse only after the whole ceremony.
    pub fn read_proposal(path: &Path, validators: &[Registration]) -> Result<Self, FileError> {
        print_progress(format_args!("reading {}", path.display()));
        // The check keeps 8 bytes of each row, and compares accounts only if those are equal.
        let (seed, mut fingerprints) = (RandomState::new(), Vec::new());
        let (mut hasher, mut total) = (BalancesHasher::default(), Some(0u128));
        files::visit_proposed_balances(path, |row @ (account, balance)| {
            hasher.add_row(row);
            total = total.and_then(|total| total.checked_add(balance.0));
            fingerprints.push(seed.hash_one(account));
        })?;
        let total = total.filter(|total| total.checked_add(sum_stake(validators)).is_some());
        let cause = "the balances and stakes must sum to less than 2^128";
        let total = Amount(total.ok_or_else(|| FileError::new(path, cause))?);
        fingerprints.sort_unstable();
        for run in fingerprints.chunk_by(u64::eq).filter(|run| run.len() > 1) {
            refuse_duplicate(path, |account| seed.hash_one(account) == run[0])?;
        }
        Ok(Self { hash: hasher.finish(), account_count: fingerprints.len(), total })
    }

    /// Fills in the ledger's default account fee, unless the transaction fee covers it. A new chain thus
    /// has no free accounts that one sender could use up.
    pub fn complete_parameters(&self, parameters: &mut Parameters, validators: &[Registration]) {
        let default_fee = compute_default_account_fee(Amount(self.total.0 + sum_stake(validators)));
        if parameters.account_fee.0 == 0 && parameters.transaction_fee < default_fee {
            parameters.account_fee = default_fee;
        }
    }
}

/// Fills in the default `max_inactive_epochs` of a new chain, unless the file at `path` states a value.
pub fn complete_inactive_epochs(parameters: &mut Parameters, path: Option<&Path>) -> Result<()> {
    #[derive(Default, serde::Deserialize)]
    struct ExplicitLimit {
        max_inactive_epochs: Option<u32>,
    }
    let ExplicitLimit { max_inactive_epochs } =
        path.map_or(Ok(Default::default()), files::read_toml)?;
    parameters.max_inactive_epochs =
        max_inactive_epochs.unwrap_or(parameters.compute_default_inactive_epochs());
    Ok(())
}

/// Fails if the file at `path` has two rows of an account that `is_candidate` selects.
fn refuse_duplicate(
    path: &Path,
    is_candidate: impl Fn(&AccountId) -> bool,
) -> Result<(), FileError> {
    let (mut candidates, mut duplicate) = (HashSet::new(), None);
    files::visit_proposed_balances(path, |(account, _)| {
        if is_candidate(account) && !candidates.insert(*account) {
            duplicate = Some(*account);
        }
    })?;
    duplicate.map_or(Ok(()), |account| {
        Err(FileError::new(path, format!("account {account} has two rows")))
    })
}

/// The operator's own copies of the ceremony's inputs.
#[derive(clap::Args)]
pub struct Expectations {
    /// Check that the opening balances are those in this file
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
    /// Check that the protocol parameters are the defaults with this TOML file's changes
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// Check that this registration is included unchanged. May be repeated
    #[arg(long = "registration", value_name = "FILE")]
    registrations: Vec<PathBuf>,
    /// Check that the state machine has this name, if the nodes do not run the ledger
    #[arg(long, value_name = "NAME")]
    application: Option<String>,
}

/// Fails at the first field that differs, or that only one of the objects has.
fn compare_fields(path: &Path, expected: &Value, actual: &Value) -> Result<()> {
    let mut fields = [expected, actual].into_iter().filter_map(Value::as_object).flatten();
    let Some((name, _)) = fields.find(|(name, _)| actual[name] != expected[name]) else {
        return Ok(());
    };
    let value = expected.get(name).map_or("the default".into(), Value::to_string);
    let cause = format!("{name} is {} in the specification, expected {value}", actual[name]);
    Err(Exit::VerificationFailed.create_error(FileError::new(path, cause)))
}

fn check_balances(path: &Path, spec: &GenesisSpec) -> Result<Balances> {
    let balances = Balances::read_proposal(path, &spec.validators)?;
    let [expected, actual] =
        [balances.hash, spec.balances_hash].map(|hash| json!({ "balances_hash": hash }));
    compare_fields(path, &expected, &actual).map(|()| balances)
}

impl Expectations {
    /// Without `--balances`, checks the file at `path` if it exists.
    pub fn with_default_balances(self, path: PathBuf) -> Self {
        Self { balances: self.balances.or(path.exists().then_some(path)), ..self }
    }

    /// Returns the summary of the balances, if their file was given.
    pub fn check_spec(&self, spec: &GenesisSpec) -> Result<Option<Balances>> {
        if self.application.is_some() && self.application != spec.application {
            let [expected, actual] = [&self.application, &spec.application].map(|name| json!(name));
            let cause =
                format!("application is {actual} in the specification, expected {expected}");
            return Err(Exit::VerificationFailed.create_error(cause));
        }
        for path in &self.registrations {
            let expected: Registration = files::read_json(path)?;
            let actual = spec.validators.iter().find(|member| member.account == expected.account);
            compare_fields(path, &json!(expected), &json!(actual))?;
        }
        let balances =
            self.balances.as_deref().map(|path| check_balances(path, spec)).transpose()?;
        if let Some(path) = &self.parameters {
            let mut expected: Parameters = files::read_toml(path)?;
            if spec.protocol_version.is_some_and(|version| version.has_feature(Feature::Suspension))
            {
                complete_inactive_epochs(&mut expected, Some(path))?;
            }
            // Only the balances determine the default account fee, and an earlier release omitted it.
            if expected.account_fee.0 == 0 && spec.parameters.account_fee.0 > 0 {
                match &balances {
                    Some(balances) => balances.complete_parameters(&mut expected, &spec.validators),
                    None => expected.account_fee = spec.parameters.account_fee,
                }
            }
            compare_fields(path, &json!(expected), &json!(spec.parameters))?;
        }
        Ok(balances)
    }

    /// Returns the options whose absence left a part of the specification unchecked.
    pub fn list_unchecked(&self, spec: &GenesisSpec) -> Result<Vec<&'static str>> {
        let registrations: Vec<Registration> = read_json_files(&self.registrations)?;
        let is_checked = |validator: &Registration| {
            registrations.iter().any(|registration| registration.account == validator.account)
        };
        let options = [
            ("--balances", self.balances.is_none()),
            ("--parameters", self.parameters.is_none()),
            ("--registration", !spec.validators.iter().all(is_checked)),
            ("--application", self.application != spec.application),
        ];
        Ok(options.into_iter().filter_map(|(name, is_absent)| is_absent.then_some(name)).collect())
    }
}

/// Refuses a specification that is valid for a stored chain, but cannot start a working new one.
pub fn check_new_spec(spec: &GenesisSpec) -> Result<()> {
    for Registration { account, address, .. } in &spec.validators {
        check_dialable_address(address).map_err(|error| {
            Exit::InvalidInput.create_error(format!("validator {account}: {error}"))
        })?;
    }
    let (created_at_ms, now_ms) = (spec.created_at_ms, get_unix_time_ms());
    let (min, max) =
        (now_ms.saturating_sub(spec.parameters.trusting_period_ms), now_ms + MAX_CLOCK_DRIFT_MS);
    if !(min..=max).contains(&created_at_ms) {
        return Err(Exit::InvalidInput.create_error(format!(
            "created_at_ms is {created_at_ms}, expected {min} to {max}: it starts the trusting period"
        )));
    }
    Ok(())
}

/// Shows every field that the specification's hash covers.
pub fn describe_spec(spec: &GenesisSpec, balances: Option<&Balances>) -> Value {
    let total_stake = sum_stake(&spec.validators);
    let describe_validator = |validator: &Registration| {
        let (mut row, share) = (json!(validator), validator.stake.0 as f64 / total_stake as f64);
        row["stake_percent"] = json!(format!("{:.2}", 100.0 * share));
        row["identity_key"] = json!(validator.keys.keys.identity_key);
        row
    };
    json!({
        "chain_name": spec.chain_name,
        "chain_id": spec.get_chain_id(),
        "application": spec.application,
        "protocol_version": spec.protocol_version,
        "spec_hash": spec.compute_hash(),
        "created_at_ms": spec.created_at_ms,
        "balances_hash": spec.balances_hash,
        "account_count": balances.map(|balances| balances.account_count),
        "total_balance": balances.map(|balances| balances.total),
        "total_stake": Amount(total_stake),
        "parameters": spec.parameters,
        "validators": spec.validators.iter().map(describe_validator).collect::<Vec<_>>(),
    })
}
