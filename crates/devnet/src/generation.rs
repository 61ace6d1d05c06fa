//! The genesis ceremony and the files of a generated network.
//!
//! A network's directory holds `genesis.json`, `balances.csv`, `owner.key` (a funded account) and
//! `nodes/NAME/` with `config.toml`, `node.key`, `owner.key`, `node.log` and `data/`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use handoff_node::files::{self, Config, KeyFile, OwnerKeyFile, Seed, WriteMode};
use handoff_types::{
    AccountId, Amount, BalancesHasher, ChainId, GENESIS_FORMAT_VERSION, Genesis, GenesisSpec, Hash,
    Parameters, Randomness, Registration, SafetyRecord, Stake,
};
use rayon::prelude::*;

use crate::KeySource;

pub const GENESIS_FILE: &str = "genesis.json";
pub const BALANCES_FILE: &str = "balances.csv";
pub const OWNER_KEY_FILE: &str = "owner.key";
pub const CONFIG_FILE: &str = "config.toml";
pub const NODES_DIRECTORY: &str = "nodes";

/// Everything that determines a network but its addresses.
#[derive(Clone)]
pub struct NetworkSpec {
    pub chain_name: String,
    /// See [`GenesisSpec::application`].
    pub application: Option<String>,
    /// The version of epoch 0, which every node's program must support.
    pub protocol_version: handoff_types::ProtocolVersion,
    pub keys: KeySource,
    pub parameters: Parameters,
    /// The genesis validators are the nodes from index 0.
    pub stakes: Vec<Stake>,
    pub load_account_count: u64,
}

pub fn get_node_name(node_index: usize) -> String {
    format!("validator-{node_index}")
}

pub fn get_node_directory(directory: &Path, node_index: usize) -> PathBuf {
    directory.join(NODES_DIRECTORY).join(get_node_name(node_index))
}

/// Fails if the file system of `directory` has less than `required_bytes` available.
pub fn check_free_space(directory: &Path, required_bytes: u64) -> Result<()> {
    let statistics = rustix::fs::statvfs(directory)
        .with_context(|| format!("cannot read the free space of {}", directory.display()))?;
    let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    ensure!(
        available_bytes >= required_bytes,
        "{} has {} MiB free, but {} MiB is required",
        directory.display(),
        available_bytes >> 20,
        required_bytes >> 20
    );
    Ok(())
}

impl NetworkSpec {
    pub fn iter_balances(&self) -> impl Iterator<Item = (AccountId, Amount)> + use<> {
        self.keys.iter_balances(self.stakes.len(), self.load_account_count)
    }

    pub fn hash_balances(&self) -> Hash {
        let mut hasher = BalancesHasher::default();
        self.iter_balances().for_each(|row| hasher.add_row(&row));
        hasher.finish()
    }

    /// Writes the balances file of the network in `directory`, and returns its `balances_hash`.
    pub fn write_balances(&self, directory: &Path) -> Result<Hash> {
        let mut hasher = BalancesHasher::default();
        let rows = self.iter_balances().inspect(|row| hasher.add_row(row));
        files::write_balances(&directory.join(BALANCES_FILE), rows)?;
        Ok(hasher.finish())
    }

    /// Runs the ceremony. `peer_addresses` starts with those of the genesis validators.
    pub fn create_genesis(
        &self,
        peer_addresses: &[String],
        balances_hash: Hash,
    ) -> Result<Genesis> {
        let chain_id = ChainId::from_name(&self.chain_name);
        let register = |(index, (stake, address)): (usize, (&Stake, &String))| {
            let online_keys = self.keys.derive_online_keys(index);
            let account = self.keys.derive_owner_key(index).get_public_key();
            let keys = online_keys.prove_keys(&chain_id, &account, &mut Randomness::from_os());
            (Registration { account, stake: *stake, keys, address: address.clone() }, online_keys)
        };
        let (validators, online_keys): (Vec<_>, Vec<_>) =
            self.stakes.par_iter().zip(peer_addresses).enumerate().map(register).unzip();
        let spec = GenesisSpec {
            format_version: GENESIS_FORMAT_VERSION,
            protocol_version: Some(self.protocol_version),
            application: self.application.clone(),
            chain_name: self.chain_name.clone(),
            created_at_ms: handoff_client::get_unix_time_ms(),
            parameters: self.parameters.clone(),
            validators,
            balances_hash,
        };
        Ok(handoff_dkg::ceremony::run_local(&spec, &online_keys, &mut Randomness::from_os())?)
    }

    /// Writes the other files that all nodes in `directory` share.
    pub fn write_shared_files(&self, directory: &Path, genesis: &Genesis) -> Result<()> {
        files::write_genesis(&directory.join(GENESIS_FILE), genesis)?;
        let user = OwnerKeyFile { seed: Seed::from_bytes(self.keys.derive_user_seed()) };
        Ok(user.write(&directory.join(OWNER_KEY_FILE))?)
    }

    /// Creates the data directory and the witness of a node whose key has never signed on the chain.
    pub fn initialize_node(
        &self,
        directory: &Path,
        node_index: usize,
        genesis_hash: Hash,
    ) -> Result<()> {
        let config = Config::read(&get_node_directory(directory, node_index).join(CONFIG_FILE))?;
        files::initialize_data_directory(&config.data_directory)?;
        let identity = self.keys.derive_online_keys(node_index).public.identity_key;
        let record = SafetyRecord { covered_keys: Some(vec![identity]), ..SafetyRecord::default() };
        let error = files::reset_witnesses(&config, genesis_hash, &record, 0)?;
        error.map_or(Ok(()), |error| Err(anyhow::anyhow!(error)))
    }

    /// Writes a node's keys and configuration. Returns its data directory, which is not created.
    pub fn write_node_files(
        &self,
        directory: &Path,
        node_index: usize,
        (listen_address, api_address): (SocketAddr, SocketAddr),
        seeds: Vec<String>,
        has_shared_cores: bool,
    ) -> Result<PathBuf> {
        let node_directory = get_node_directory(directory, node_index);
        let config = Config {
            listen_address,
            api_address,
            seeds,
            genesis_file: Path::new("../..").join(GENESIS_FILE),
            balances_file: Path::new("../..").join(BALANCES_FILE),
            shared_cores: has_shared_cores,
            ..Config::default()
        };
        config.write(&node_directory.join(CONFIG_FILE), WriteMode::CreateNew)?;
        let key_file =
            KeyFile { seeds: vec![Seed::from_bytes(self.keys.derive_online_seed(node_index))] };
        key_file.write(&node_directory.join(&config.key_file), WriteMode::CreateNew)?;
        let owner =
            OwnerKeyFile { seed: Seed::from_bytes(self.keys.derive_owner_seed(node_index)) };
        owner.write(&node_directory.join(OWNER_KEY_FILE))?;
        Ok(node_directory.join(config.data_directory))
    }
}
