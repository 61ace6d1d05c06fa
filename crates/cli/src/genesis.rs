//! `handoff genesis`: the ceremony that creates the first group key. No file in it is secret.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use handoff_client::get_unix_time_ms;
use handoff_dkg::ceremony::{self, CeremonyError};
use handoff_node::files::{self, Config, FileError, WriteMode};
use handoff_signer::Keyring;
use handoff_storage::{has_genesis_file, has_journal_file};
use handoff_types::{
    Amount, GENESIS_FORMAT_VERSION, Genesis, GenesisError, GenesisSpec, Parameters, PublicKey,
    Randomness, Registration, Stake,
};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::Program;
use crate::agreement::{
    Balances, Expectations, check_new_spec, complete_inactive_epochs, describe_spec,
};
use crate::config::ConfigPath;
use crate::exit::Exit;
use crate::keys::Prover;
use crate::output::{Output, print_progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Step 1, each validator: write its public keys, stake and address
    Register {
        #[command(flatten)]
        prover: Prover,
        /// Bonded at genesis, in addition to the account's balance
        #[arg(long)]
        stake: Stake,
        /// Where peers reach this validator
        #[arg(long, value_name = "HOST:PORT", value_parser = crate::validator::parse_address)]
        address: String,
        /// The registration to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Step 2, the coordinator: combine registrations, balances and parameters
    Spec {
        /// The name in the registrations. The chain's name is this plus a hash of the specification
        #[arg(long, value_name = "NAME")]
        chain_name: String,
        /// The opening balances, as rows of `account,balance`
        #[arg(long, value_name = "FILE")]
        balances: PathBuf,
        /// A TOML file of protocol parameters that replace the defaults. The ledger requires its
        /// transaction_fee
        #[arg(long, value_name = "FILE")]
        parameters: Option<PathBuf>,
        /// The name of the state machine, if it is not this program's
        #[arg(long, value_name = "NAME")]
        application: Option<String>,
        /// The specification to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[arg(required = true, value_name = "REGISTRATION")]
        registrations: Vec<PathBuf>,
    },
    /// Step 3, each validator: verify the specification and deal a secret to its validators
    Deal {
        #[command(flatten)]
        config: ConfigPath,
        /// The coordinator's specification
        #[arg(long, value_name = "FILE")]
        spec: PathBuf,
        #[command(flatten)]
        expectations: Expectations,
        /// The dealing to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Step 4, the coordinator: sum dealings from more than half of the stake into a genesis file
    Finalize {
        /// The specification that the dealers read
        #[arg(long, value_name = "FILE")]
        spec: PathBuf,
        /// The genesis file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[arg(required = true, value_name = "DEALING")]
        dealings: Vec<PathBuf>,
    },
    /// Step 5, everyone: verify the genesis file and show the hash to compare
    Verify {
        /// The genesis file
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        #[command(flatten)]
        expectations: Expectations,
    },
}

pub fn read_json_files<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>, FileError> {
    paths.iter().map(|path| files::read_json_object(path)).collect()
}

/// No fee suits every supply, and 0 lets any account fill blocks. So the
/// ledger's fee has no default.
fn read_parameters(path: Option<&Path>, is_ledger: bool) -> Result<Parameters> {
    #[derive(Default, serde::Deserialize)]
    struct ExplicitFee {
        transaction_fee: Option<Amount>,
    }
    let mut parameters = path.map_or(Ok(Parameters::default()), files::read_toml)?;
    complete_inactive_epochs(&mut parameters, path)?;
    let ExplicitFee { transaction_fee } = path.map_or(Ok(Default::default()), files::read_toml)?;
    if is_ledger && transaction_fee.is_none() {
        return Err(Exit::InvalidInput.create_error(format!(
            "{} must set transaction_fee, as in `transaction_fee = \"1\"`. With \"0\", any account \
             can fill blocks at no cost",
            path.map_or("a --parameters file".into(), Path::to_string_lossy)
        )));
    }
    Ok(parameters)
}

/// Names the file of the registration whose key proofs are invalid.
fn locate_spec_error(error: GenesisError, spec: &GenesisSpec, paths: &[PathBuf]) -> anyhow::Error {
    let is_cause = |validator: &Registration| matches!(error, GenesisError::KeyProof { account, .. } if account == validator.account);
    match spec.validators.iter().position(is_cause) {
        Some(index) => FileError::new(&paths[index], error).into(),
        None => Exit::InvalidInput.create_error(error),
    }
}

fn describe_genesis(genesis: &Genesis, balances: Option<&Balances>) -> Value {
    let mut result = describe_spec(&genesis.spec, balances);
    result["dealer_count"] = json!(genesis.transcript.get_dealers().len());
    result["group_key"] = json!(genesis.transcript.get_group_key());
    result["genesis_hash"] = json!(genesis.compute_hash());
    result
}

fn locate_ceremony_error(error: CeremonyError, dealing_paths: &[PathBuf]) -> anyhow::Error {
    match error {
        CeremonyError::SpecMismatch { index, .. } | CeremonyError::InvalidDealing { index, .. } => {
            FileError::new(&dealing_paths[index], error).into()
        }
        _ => Exit::InvalidInput.create_error(error),
    }
}

/// Without this check, the coordinator could give the chain the id of another one.
fn check_name_suffix(spec: &GenesisSpec) -> Result<()> {
    spec.find_base_name().map(drop).ok_or_else(|| {
        Exit::VerificationFailed.create_error(format!(
            "chain_name {:?} does not end in the hash of this specification; create the file with \
             `handoff genesis spec` of this release, and do not edit it",
            spec.chain_name
        ))
    })
}

/// A validator starts a new chain only with an unused safety record that covers `registered_key`.
/// Otherwise it votes only after a commit, which a new chain cannot supply. The data directory of a
/// remote signer's node may be on another machine.
fn check_first_record(
    config: &Config,
    keyring: &Keyring,
    registered_key: PublicKey,
) -> Result<(), FileError> {
    let create_error = |path: &Path, cause: &str| {
        let advice = "so this validator could not start a new chain; create new keys with \
                      `handoff keys generate` in a new directory, and register them";
        Err(FileError::new(path, format!("{cause}, {advice}")))
    };
    let (directory, record_file) = (&config.data_directory, config.get_signer_config().record_file);
    if record_file.exists() {
        return create_error(&record_file, "signer.record_file belongs to an earlier genesis");
    }
    if has_genesis_file(directory) {
        return create_error(directory, "data_directory belongs to an earlier genesis");
    }
    if !has_journal_file(directory) {
        return match config.signer {
            Some(_) => Ok(()),
            None => create_error(directory, "data_directory has no safety record"),
        };
    }
    let identities: Vec<_> = keyring.iter_identities().collect();
    let covered_keys = files::list_covered_keys(directory, &identities);
    if !covered_keys
        .map_err(|error| FileError::from_storage_error(directory, error))?
        .contains(&registered_key)
    {
        let cause = "the safety record in data_directory does not cover the registered keys";
        return create_error(directory, cause);
    }
    Ok(())
}

impl Command {
    pub fn run_command(self, program: &Program, output: &Output) -> Result<()> {
        let randomness = &mut Randomness::from_os();
        let result = match self {
            Self::Register { prover, stake, address, output: path } => {
                let proof = prover.prove_newest_keys()?;
                let registration =
                    Registration { account: proof.account, stake, keys: proof.keys, address };
                files::write_json(&path, &registration, WriteMode::CreateNew)?;
                json!({
                    "chain_name": proof.chain_name,
                    "account": registration.account,
                    "stake": stake,
                    "address": registration.address,
                    "identity_key": registration.keys.keys.identity_key,
                    "file": path,
                })
            }
            Self::Spec {
                chain_name,
                balances,
                parameters,
                application,
                output: path,
                registrations,
            } => {
                let validators = read_json_files(&registrations)?;
                let balances = Balances::read_proposal(&balances, &validators)?;
                let application = application.or(program.get_application_name());
                let mut parameters = read_parameters(parameters.as_deref(), application.is_none())?;
                if application.is_none() {
                    balances.complete_parameters(&mut parameters, &validators);
                }
                let spec = GenesisSpec {
                    format_version: GENESIS_FORMAT_VERSION,
                    protocol_version: Some(handoff_types::ProtocolVersion::NEWEST),
                    application,
                    chain_name,
                    created_at_ms: get_unix_time_ms(),
                    parameters,
                    balances_hash: balances.hash,
                    validators,
                }
                .append_name_suffix();
                print_progress(format_args!("verifying {} registrations", spec.validators.len()));
                spec.verify().map_err(|error| locate_spec_error(error, &spec, &registrations))?;
                check_new_spec(&spec)?;
                files::write_json(&path, &spec, WriteMode::CreateNew)?;
                describe_spec(&spec, Some(&balances))
            }
            Self::Deal { config, spec, expectations, output: path } => {
                let spec: GenesisSpec = files::read_json(&spec)?;
                let keyring = config.read_key_file()?.derive_keyring();
                let membership = keyring.find_membership(&spec.build_session()?.dealers);
                let membership = membership.ok_or_else(|| {
                    Exit::InvalidInput.create_error("the specification names no key of this node")
                })?;
                check_new_spec(&spec)?;
                let config = config.read_config()?;
                let expectations = expectations.with_default_balances(config.balances_file.clone());
                let balances = expectations.check_spec(&spec)?;
                check_name_suffix(&spec)?;
                check_first_record(
                    &config,
                    &keyring,
                    membership.keys.get_public_keys().identity_key,
                )?;
                print_progress(format_args!("dealing to {} validators", spec.validators.len()));
                let dealing = ceremony::deal(&spec, &*membership.keys, randomness);
                let dealing = dealing.map_err(|error| locate_ceremony_error(error, &[]))?;
                files::write_json(&path, &dealing, WriteMode::CreateNew)?;
                let is_own = |registration: &&Registration| {
                    registration.keys.keys == *membership.keys.get_public_keys()
                };
                let own = spec.validators.iter().find(is_own).context("no registration is ours")?;
                let mut result = describe_spec(&spec, balances.as_ref());
                result["dealer"] =
                    json!({ "account": own.account, "stake": own.stake, "address": own.address });
                result["unchecked"] = json!(expectations.list_unchecked(&spec)?);
                result["file"] = json!(path);
                result
            }
            Self::Finalize { spec, output: path, dealings: paths } => {
                print_progress(format_args!("verifying {} dealings", paths.len()));
                let (spec, dealings) = (files::read_json(&spec)?, read_json_files(&paths)?);
                let genesis = ceremony::finalize(&spec, &dealings, randomness);
                let genesis = genesis.map_err(|error| locate_ceremony_error(error, &paths))?;
                files::write_genesis(&path, &genesis)?;
                describe_genesis(&genesis, None)
            }
            Self::Verify { genesis: path, expectations } => {
                let genesis = files::read_genesis(&path)?;
                print_progress("verifying the key proofs and the transcript");
                genesis.verify(randomness).with_context(|| path.display().to_string())?;
                let balances = expectations.check_spec(&genesis.spec)?;
                let mut result = describe_genesis(&genesis, balances.as_ref());
                result["unchecked"] = json!(expectations.list_unchecked(&genesis.spec)?);
                result
            }
        };
        output.print_result(&result)
    }
}
