//! The local configuration: addresses, paths and resource limits. Protocol rules are in genesis.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use handoff_store::{StoreConfig, StoreLocation};
use handoff_types::check_dialable_address;
use serde::{Deserialize, Serialize};

use super::{
    FileError, PassphraseSource, WriteMode, check_expansion, get_directory, read_toml, write_toml,
};

const CONFIG_FORMAT_VERSION: u32 = 1;
const MAX_SEEDS: usize = 64;

/// Whether a node may vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The node votes in each epoch whose set names one of its keys. It does not start without a
    /// key of a live set that its safety record covers.
    #[default]
    Validator,
    /// The node never votes, and discards what its data directory records about a validator.
    Observer,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The content of `config.toml`. Every key is optional.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub format_version: u32,
    #[serde(skip_serializing_if = "is_default")]
    pub role: Role,
    /// Where peers connect.
    pub listen_address: SocketAddr,
    /// Where the HTTP API listens.
    pub api_address: SocketAddr,
    /// The web origins whose pages may read the HTTP API, or `["*"]` for all.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cors_origins: Vec<String>,
    /// `host:port` of nodes to stay connected to besides the validators.
    pub seeds: Vec<String>,
    pub genesis_file: PathBuf,
    /// Read only while the data directory has no snapshot.
    pub balances_file: PathBuf,
    pub key_file: PathBuf,
    /// Holds the passphrase of encrypted key files. Without it, the terminal asks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passphrase_file: Option<PathBuf>,
    /// See [`Config::get_vote_counter_file`].
    pub vote_counter_file: Option<PathBuf>,
    /// A tmpfs directory that only the node's user may write. The default is `/dev/shm/handoff-UID`.
    pub witness_directory: Option<PathBuf>,
    /// See [`Config::get_vm_generation_file`].
    pub vm_generation_file: Option<PathBuf>,
    /// A validator without a witness resumes by itself if its last block is less than this old, so
    /// a chain in one building survives a power loss without its operators. It is 0 because a
    /// quorum of backups of that age then forks: see `journal/decisions/witnesses.md`.
    #[serde(skip_serializing_if = "is_default")]
    pub max_unwitnessed_downtime_ms: u64,
    pub data_directory: PathBuf,
    /// Deletes log entries older than this many. Without it the node keeps the whole log.
    pub retained_log_entries: Option<u64>,
    /// `host:port` of the nodes that must all hold an entry before this node deletes it. An empty
    /// list keeps no archive. Without the key, a seed or more than 1/3 of the stake must hold it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archives: Option<Vec<String>>,
    /// Maintains the index behind `/v1/accounts/{id}/entries`. A node without clients can save its
    /// disk space and CPU time: see `journal/decisions/account-history.md`.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub account_index: bool,
    /// The TCP congestion control of connections to other hosts. Empty for the system's default,
    /// which is slower after an idle period: see `journal/decisions/peer-transport.md`.
    pub congestion_control: String,
    /// Many validators run on this machine's cores, so work that is not urgent is spread over
    /// time. It is off because that only adds delay for a validator that has its own cores. Turn
    /// it on for a test network on one machine: see `journal/decisions/structure.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub shared_cores: bool,
    pub limits: Limits,
    /// The node's keys are in this signer, and it does not read `key_file`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remote_signer: Option<RemoteSignerConfig>,
    /// See [`Config::get_signer_config`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signer: Option<SignerConfig>,
    /// The object stores to which the node publishes its log, and from which it reads what it lacks.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stores: Vec<StoreConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RemoteSignerConfig {
    /// The signer's `host:port`.
    pub address: String,
    /// A copy of the signer's file.
    #[serde(default = "get_default_connection_key_file")]
    pub connection_key_file: PathBuf,
}

/// The settings of `handoff signer`, which also reads `genesis_file` and `key_file`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SignerConfig {
    /// Where the node connects.
    pub listen_address: SocketAddr,
    pub connection_key_file: PathBuf,
    pub record_file: PathBuf,
    /// Where the signer serves `/metrics`, without authentication.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics_address: Option<SocketAddr>,
}

fn get_default_connection_key_file() -> PathBuf {
    "connection.key".into()
}

impl Default for SignerConfig {
    fn default() -> Self {
        Self {
            listen_address: ([127, 0, 0, 1], 7410).into(),
            connection_key_file: get_default_connection_key_file(),
            record_file: "signer.record".into(),
            metrics_address: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Transactions of this node's clients that await their commit.
    pub max_pending_transactions: usize,
    /// Inbound connections from nodes that are neither current nor upcoming validators.
    pub max_observers: usize,
    /// A snapshot is written before this many transactions and blocks follow the last one.
    pub snapshot_interval: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            format_version: CONFIG_FORMAT_VERSION,
            role: Role::default(),
            listen_address: ([0, 0, 0, 0], 7400).into(),
            api_address: ([127, 0, 0, 1], 7480).into(),
            cors_origins: Vec::new(),
            seeds: Vec::new(),
            genesis_file: "genesis.json".into(),
            balances_file: "balances.csv".into(),
            key_file: "node.key".into(),
            passphrase_file: None,
            vote_counter_file: None,
            witness_directory: None,
            vm_generation_file: None,
            max_unwitnessed_downtime_ms: 0,
            data_directory: "data".into(),
            retained_log_entries: None,
            archives: None,
            account_index: true,
            congestion_control: "bbr".into(),
            shared_cores: false,
            limits: Limits::default(),
            remote_signer: None,
            signer: None,
            stores: Vec::new(),
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_pending_transactions: 20_000, max_observers: 128, snapshot_interval: 500_000 }
    }
}

impl Config {
    /// Resolves relative paths against the directory of `path`.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_toml::<Self>(path)?.resolve_paths(path)
    }

    /// Checks the settings, and resolves relative paths against the directory of `path`.
    fn resolve_paths(self, path: &Path) -> Result<Self, FileError> {
        let mut config = self;
        let Self {
            genesis_file,
            balances_file,
            key_file,
            passphrase_file,
            vote_counter_file,
            witness_directory,
            vm_generation_file,
            data_directory,
            remote_signer,
            signer,
            ..
        } = &mut config;
        let required_paths = [genesis_file, balances_file, key_file, data_directory];
        let remote_signer_paths =
            remote_signer.iter_mut().map(|table| &mut table.connection_key_file);
        let signer_paths = signer
            .iter_mut()
            .flat_map(|table| [&mut table.connection_key_file, &mut table.record_file]);
        for file in required_paths
            .into_iter()
            .chain(passphrase_file)
            .chain(vote_counter_file)
            .chain(witness_directory)
            .chain(vm_generation_file)
            .chain(remote_signer_paths)
            .chain(signer_paths)
        {
            if file.as_os_str().is_empty() {
                return Err(FileError::new(
                    path,
                    "a path is empty; remove its key for the default",
                ));
            }
            check_expansion(file).map_err(|cause| FileError::new(path, cause))?;
            *file = get_directory(path).join(&file);
        }
        for (index, store) in config.stores.iter_mut().enumerate() {
            let describe = |cause| FileError::new(path, format!("stores[{index}]: {cause}"));
            if let StoreLocation::Directory(directory) = store.parse_location().map_err(describe)? {
                check_expansion(&directory).map_err(|cause| describe(cause.to_string()))?;
                let directory = normalize_path(&get_directory(path).join(directory));
                if directory.starts_with(normalize_path(&config.data_directory)) {
                    return Err(describe(
                        "url is inside data_directory, so it would be lost with it".into(),
                    ));
                }
                let url = directory.into_os_string().into_string();
                store.url =
                    url.map_err(|path| describe(format!("the path {path:?} is not UTF-8")))?;
            }
        }
        config.validate().map_err(|cause| FileError::new(path, cause))?;
        Ok(config)
    }

    /// The file that reveals a rollback of the data directory. By default it is the key file's
    /// path with `.counter` appended.
    pub fn get_vote_counter_file(&self) -> PathBuf {
        self.vote_counter_file
            .clone()
            .unwrap_or_else(|| self.key_file.with_added_extension("counter"))
    }

    /// The file whose content changes when the machine's memory is restored from a snapshot.
    /// `deploy/handoff-vm-generation.service` writes the default one. It need not exist.
    pub fn get_vm_generation_file(&self) -> PathBuf {
        self.vm_generation_file.clone().unwrap_or_else(|| "/run/handoff-vm-generation".into())
    }

    /// Without a `[signer]` table, the signer's files are beside the key file.
    pub fn get_signer_config(&self) -> SignerConfig {
        self.signer.clone().unwrap_or_else(|| {
            let defaults = SignerConfig::default();
            let [connection_key_file, record_file] =
                [&defaults.connection_key_file, &defaults.record_file]
                    .map(|name| self.key_file.with_file_name(name));
            SignerConfig { connection_key_file, record_file, ..defaults }
        })
    }

    pub fn build_passphrase_source(&self) -> PassphraseSource {
        PassphraseSource::new(self.passphrase_file.as_deref())
    }

    pub fn write(&self, path: &Path, mode: WriteMode) -> Result<(), FileError> {
        self.clone().resolve_paths(path)?;
        write_toml(path, self, mode)
    }

    /// Either path may be relative to the working directory.
    fn is_in_data_directory(&self, path: &Path) -> bool {
        normalize_path(path).starts_with(normalize_path(&self.data_directory))
    }

    fn validate(&self) -> Result<(), String> {
        let Limits { max_pending_transactions, max_observers, snapshot_interval } = self.limits;
        let version = u64::from(CONFIG_FORMAT_VERSION);
        let archives = self.archives.as_deref().unwrap_or_default();
        let ranges = [
            ("format_version", self.format_version.into(), version..=version),
            ("the length of seeds", self.seeds.len() as u64, 0..=MAX_SEEDS as u64),
            ("the length of archives", archives.len() as u64, 0..=MAX_SEEDS as u64),
            (
                "the length of stores",
                self.stores.len() as u64,
                0..=handoff_sync::MAX_STORE_COUNT as u64,
            ),
            ("retained_log_entries", self.retained_log_entries.unwrap_or(1), 1..=1 << 62),
            ("limits.max_pending_transactions", max_pending_transactions as u64, 1..=10_000_000),
            ("limits.max_observers", max_observers as u64, 0..=10_000),
            ("limits.snapshot_interval", snapshot_interval, 1..=1 << 62),
        ];
        for (name, actual, range) in ranges {
            if !range.contains(&actual) {
                let (min, max) = range.into_inner();
                return Err(format!("{name} is {actual}, but must be from {min} to {max}"));
            }
        }
        for (name, addresses) in [("seeds", &self.seeds[..]), ("archives", archives)] {
            for address in addresses {
                check_dialable_address(address).map_err(|error| format!("{name}: {error}"))?;
            }
        }
        for (index, store) in self.stores.iter().enumerate() {
            if self.stores[..index].iter().any(|other| other.format_name() == store.format_name()) {
                return Err(format!("stores has {} twice", store.format_name()));
            }
        }
        crate::http::build_cors_layer(&self.cors_origins).map(drop)?;
        if let Some(RemoteSignerConfig { address, .. }) = &self.remote_signer {
            check_dialable_address(address)
                .map_err(|error| format!("remote_signer.address: {error}"))?;
            if self.signer.is_some() {
                return Err("remote_signer is for the node and signer is for its signer; give each its own file".into());
            }
        }
        if self.listen_address == self.api_address {
            return Err(format!("listen_address and api_address are both {}", self.api_address));
        }
        if self.is_in_data_directory(&self.key_file) {
            return Err("key_file is inside data_directory, so it would be lost with it".into());
        }
        if self.is_in_data_directory(&self.get_vote_counter_file()) {
            return Err(
                "vote_counter_file is inside data_directory, so it would be restored with it"
                    .into(),
            );
        }
        Ok(())
    }
}

/// Returns `path` as an absolute path without `..`. Only a symbolic link before `..` is resolved.
fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in &std::path::absolute(path).unwrap_or_else(|_| path.into()) {
        if component == ".." {
            if normalized.is_symlink() {
                normalized = normalized.canonicalize().unwrap_or(normalized);
            }
            normalized.pop();
        } else {
            normalized.push(component);
        }
    }
    normalized
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_inside_the_data_directory_is_refused_if_only_one_path_is_absolute() {
        let absolute = std::path::absolute("data").unwrap();
        for (data_directory, file) in
            [(absolute.clone(), "data/file".into()), ("data".into(), absolute.join("file"))]
        {
            let valid = Config { data_directory, ..Config::default() };
            for config in [
                Config { key_file: PathBuf::clone(&file), ..valid.clone() },
                Config { vote_counter_file: Some(file), ..valid.clone() },
            ] {
                let error = config.resolve_paths(Path::new("config.toml")).err().unwrap();
                assert!(error.to_string().contains("is inside data_directory"), "{error}");
            }
            valid.resolve_paths(Path::new("config.toml")).unwrap();
        }
    }

    #[test]
    fn parent_components_are_resolved_in_both_paths() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        std::fs::create_dir_all(root.join("other/keys")).unwrap();
        std::os::unix::fs::symlink("other/keys", root.join("link")).unwrap();
        for (data_directory, key_file, expected) in [
            ("node", "other/../node/node.key", true),
            ("node/../node", "node/node.key", true),
            ("node/.", "node/../node/node.key", true),
            ("node", "node/keys/../../node.key", false),
            ("node", "link/../node/node.key", false),
        ] {
            let config = Config { data_directory: root.join(data_directory), ..Config::default() };
            assert_eq!(config.is_in_data_directory(&root.join(key_file)), expected, "{key_file}");
        }
    }

    #[test]
    fn a_key_file_in_the_parent_of_the_data_directory_is_accepted() {
        let data_directory = std::env::current_dir().unwrap();
        let config = Config { data_directory, key_file: "../node.key".into(), ..Config::default() };
        config.resolve_paths(Path::new("config.toml")).unwrap();
    }
}
