//! `handoff keys`. No subcommand prints a secret or overwrites a key that may be in use.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use handoff_client::api::{format_checksummed_account, parse_account};
use handoff_node::files::{self, Config, FileError, KeyFile, OwnerKeyFile, Seed, WriteMode};
use handoff_types::{AccountId, ChainId, ProvenKeys, PublicKey, Randomness};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::config::{ConfigPath, check_local_genesis, create_local_client};
use crate::exit::Exit;
use crate::governance::fetch_suspended_validators;
use crate::output::{Output, print_progress};
use crate::passphrases::{self, Encryption, PassphrasePath};

/// The node that proves its newest keys, and whom it proves them for.
#[derive(clap::Args)]
pub struct Prover {
    #[command(flatten)]
    config: ConfigPath,
    /// The owner's account
    #[arg(long, value_parser = parse_account)]
    account: AccountId,
    /// The chain_name of the genesis file, or for `genesis register` the agreed base name
    #[arg(long, value_name = "NAME")]
    chain_name: String,
}

/// Carries a node's public keys to the machine that has the owner key.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyProofFile {
    pub chain_name: String,
    pub account: AccountId,
    pub keys: ProvenKeys,
}

impl KeyProofFile {
    /// Fails unless the proofs are for the account and the chain that the file names.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let file: Self = files::read_json(path)?;
        let Self { chain_name, account, keys } = &file;
        keys.verify(&ChainId::from_name(chain_name), account).map_err(|_| {
            let cause = format!("the keys are not proved for account {account} on {chain_name:?}");
            FileError::new(path, cause)
        })?;
        Ok(file)
    }
}

impl Prover {
    pub fn prove_newest_keys(self) -> Result<KeyProofFile> {
        let Self { config, account, chain_name } = self;
        let newest = config
            .read_key_file()?
            .seeds
            .pop()
            .context("the key file has no seed")?
            .derive_online_keys();
        let chain_id = ChainId::from_name(&chain_name);
        let keys = newest.prove_keys(&chain_id, &account, &mut Randomness::from_os());
        Ok(KeyProofFile { chain_name, account, keys })
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate the key of an account, which controls its balance and its stake, or an operator key
    #[command(visible_alias = "generate-operator")]
    GenerateOwner {
        /// The key file to create
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        encryption: Encryption,
        #[command(flatten)]
        passphrase: PassphrasePath,
    },
    /// Generate a new node's key file, and the first safety record in its data directory
    Generate {
        #[command(flatten)]
        config: ConfigPath,
        #[command(flatten)]
        encryption: Encryption,
    },
    /// Add new keys to a node's key file, for a rotation. A running node loads them
    Add(ConfigPath),
    /// Show a node's public keys, oldest first, or the account of an owner key
    Show {
        #[command(flatten)]
        config: ConfigPath,
        /// Show this file's account
        #[arg(long, visible_alias = "operator-key", value_name = "FILE")]
        owner_key: Option<PathBuf>,
    },
    /// Write a node's newest public keys and their proofs, for a join or a rotation
    Prove {
        #[command(flatten)]
        prover: Prover,
        /// The file to write. It contains no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Remove the keys that a rotation has retired. The node must be running
    Prune(ConfigPath),
    #[command(flatten)]
    Passphrase(passphrases::Command),
}

fn describe_account(account: &AccountId) -> Value {
    json!({ "account": account, "checksummed_account": format_checksummed_account(account) })
}

fn list_identities(file: &KeyFile) -> Vec<PublicKey> {
    file.derive_keyring().iter_identities().collect()
}

/// Keeps every key that a set names, and those added after it, which may be about to be named.
fn select_retained(identities: &[PublicKey], named: &HashSet<PublicKey>) -> Vec<bool> {
    let newest_named = identities.iter().rposition(|identity| named.contains(identity));
    let first_unregistered = newest_named.unwrap_or(identities.len() - 1);
    let is_retained = |(index, key)| index >= first_unregistered || named.contains(key);
    identities.iter().enumerate().map(is_retained).collect()
}

async fn fetch_named_identities(config: &Config) -> Result<HashSet<PublicKey>> {
    let node = create_local_client(config)?;
    // A key moves from the pending set to the frozen and the current one, so this order misses none.
    // A key also moves to and from the suspended set, which is therefore read before and after them.
    let mut suspended = fetch_suspended_validators(&node).await?;
    let next = node.get_next_validators().await?;
    let current = node.get_current_epoch().await?;
    suspended.extend(fetch_suspended_validators(&node).await?);
    let status = node.get_status().await?;
    check_local_genesis(config, &status)?;
    if status.checkpoint_epoch < Some(current.epoch) {
        let message = format!("the node has no checkpoint of epoch {} yet; retry", current.epoch);
        return Err(Exit::Unavailable.create_error(message));
    }
    let future = next.frozen.into_iter().chain([next.pending]).flat_map(|set| set.validators);
    let keys = future.chain(current.validators).map(|member| member.keys);
    let keys = keys.chain(suspended.into_iter().map(|member| member.keys));
    Ok(keys.map(|keys| keys.identity_key).collect())
}

impl Command {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let result = match self {
            Self::GenerateOwner { output: path, encryption, passphrase } => {
                let passphrase =
                    encryption.read_passphrase(passphrase.passphrase_file.as_deref(), &path)?;
                let file = OwnerKeyFile { seed: Seed::generate() };
                file.create(&path, passphrase.as_ref())?;
                let mut result = describe_account(&file.derive_account());
                result["key_file"] = json!(path);
                result
            }
            Self::Generate { config, encryption } => {
                let config = config.read_key_config()?;
                let Config { key_file, passphrase_file, data_directory, .. } = config.clone();
                let passphrase =
                    encryption.read_passphrase(passphrase_file.as_deref(), &key_file)?;
                let file = KeyFile { seeds: vec![Seed::generate()] };
                // The key file comes first: existing keys must never get a fresh safety record.
                file.create(&key_file, passphrase.as_ref())?;
                if let Err(error) = files::initialize_data_directory_for_keys(
                    &data_directory,
                    list_identities(&file),
                ) {
                    std::fs::remove_file(&key_file)?;
                    return Err(FileError::from_storage_error(&data_directory, error).into());
                }
                if let Err(error) =
                    files::create_unused_witness(&config, &list_identities(&file)[0])
                {
                    print_progress(format_args!(
                        "{error}; if this validator launches a chain, it needs `handoff confirm-intact`"
                    ));
                }
                json!({
                    "identity_keys": list_identities(&file),
                    "key_file": key_file,
                    "data_directory": data_directory,
                })
            }
            Self::Add(config) => {
                let config = config.read_key_config()?;
                let source = &mut config.build_passphrase_source();
                // A running node reads the marker when the key file changes.
                let seed = Seed::generate();
                let identity = seed.derive_online_keys().public.identity_key;
                files::record_generated_key(&config.data_directory, identity).context(
                    "no key was added, because data_directory must be writable and have free space",
                )?;
                files::record_generated_signer_key(&config, identity)?;
                let file = KeyFile::update(&config.key_file, source, |file| file.seeds.push(seed))?;
                json!({ "identity_keys": list_identities(&file) })
            }
            Self::Show { owner_key: Some(path), config } => describe_account(
                &OwnerKeyFile::unlock(&path, &mut config.passphrase.build_source())?
                    .derive_account(),
            ),
            Self::Show { config, .. } => {
                let keyring = config.read_key_file()?.derive_keyring();
                json!({ "keys": keyring.0.iter().map(|keys| keys.get_public_keys()).collect::<Vec<_>>() })
            }
            Self::Prove { prover, output: path } => {
                let proof = prover.prove_newest_keys()?;
                files::write_json(&path, &proof, WriteMode::CreateNew)?;
                json!({ "identity_key": proof.keys.keys.identity_key, "file": path })
            }
            Self::Prune(config) => {
                let config = config.read_key_config()?;
                let named = fetch_named_identities(&config).await?;
                let (source, mut removed_count) = (&mut config.build_passphrase_source(), 0);
                let file = KeyFile::update(&config.key_file, source, |file| {
                    let initial_count = file.seeds.len();
                    let mut retained = select_retained(&list_identities(file), &named).into_iter();
                    file.seeds.retain(|_| retained.next() == Some(true));
                    removed_count = initial_count - file.seeds.len();
                })?;
                json!({ "removed_count": removed_count, "identity_keys": list_identities(&file) })
            }
            Self::Passphrase(command) => command.run_command()?,
        };
        output.print_result(&result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pruning_keeps_named_keys_and_keys_added_after_them() {
        let identities = [0, 1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let select = |named: &[usize]| {
            select_retained(&identities, &named.iter().map(|index| identities[*index]).collect())
        };
        assert_eq!(select(&[0]), [true, true, true, true]);
        assert_eq!(select(&[0, 2]), [true, false, true, true]);
        assert_eq!(select(&[3]), [false, false, false, true]);
        assert_eq!(select(&[]), [false, false, false, true]);
    }
}
