//! `handoff config`.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Result;
use handoff_client::NodeClient;
use handoff_client::api::Status;
use handoff_node::files::{
    Config, FileError, KeyFile, RemoteSignerConfig, Role, SignerConfig, StoreConfig, WriteMode,
    read_genesis,
};
use serde_json::json;

use crate::Program;
use crate::exit::Exit;
use crate::output::Output;
use crate::passphrases::PassphrasePath;

#[derive(clap::Args)]
pub struct ConfigPath {
    /// The node's configuration
    #[arg(long, value_name = "FILE", env = "HANDOFF_CONFIG", default_value = "config.toml")]
    config: PathBuf,
    #[command(flatten)]
    pub passphrase: PassphrasePath,
}

impl ConfigPath {
    /// `--passphrase-file` replaces the configuration's `passphrase_file`.
    pub fn read_config(&self) -> Result<Config, FileError> {
        let config = Config::read(&self.config)?;
        let passphrase_file = self.passphrase.passphrase_file.clone().or(config.passphrase_file);
        Ok(Config { passphrase_file, ..config })
    }

    /// Reads the configuration of the machine that has the key file.
    pub fn read_key_config(&self) -> Result<Config, FileError> {
        let config = self.read_config()?;
        match &config.remote_signer {
            Some(RemoteSignerConfig { address, .. }) => Err(FileError::new(
                &self.config,
                format!("the keys are in the signer at {address}; run this with its configuration"),
            )),
            None => Ok(config),
        }
    }

    pub fn read_key_file(&self) -> Result<KeyFile, FileError> {
        let config = self.read_key_config()?;
        KeyFile::unlock(&config.key_file, &mut config.build_passphrase_source())
    }
}

/// Returns a client of the node that runs on this machine with `config`.
pub fn create_local_client(config: &Config) -> Result<NodeClient> {
    let address = match config.api_address {
        SocketAddr::V4(any) if any.ip().is_unspecified() => {
            (Ipv4Addr::LOCALHOST, any.port()).into()
        }
        SocketAddr::V6(any) if any.ip().is_unspecified() => {
            (Ipv6Addr::LOCALHOST, any.port()).into()
        }
        address => address,
    };
    Ok(NodeClient::new(&format!("http://{address}"))?)
}

/// Two chains may have one name, so only the genesis hash identifies the chain.
pub fn check_local_genesis(config: &Config, status: &Status) -> Result<()> {
    let (address, expected) =
        (config.api_address, read_genesis(&config.genesis_file)?.compute_hash());
    if status.genesis_hash != Some(expected) {
        let actual = status.genesis_hash.map_or("unknown".into(), |hash| hash.to_string());
        let message =
            format!("the genesis_hash of the node at {address} is {actual}, expected {expected}");
        return Err(Exit::InvalidInput.create_error(message));
    }
    Ok(())
}

/// A day of entries at 4,000 transfers/s.
const DAY_LOG_ENTRIES: u64 = 346_000_000;
/// The default trusting period, for which clients need receipts.
const OBSERVER_RETENTION_DAYS: u64 = 14;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum NodeRole {
    /// May vote, and keeps a day of the log at 4,000 transfers/s
    Validator,
    /// Never votes, and keeps the whole log
    Archive,
    /// Never votes, and keeps 14 days of the log, or one day if it has a store
    Observer,
}

impl NodeRole {
    /// Returns `role` and `retained_log_entries`.
    fn select_settings(self, has_stores: bool) -> (Role, Option<u64>) {
        match self {
            Self::Validator => (Role::Validator, Some(DAY_LOG_ENTRIES)),
            Self::Archive => (Role::Observer, None),
            Self::Observer if has_stores => (Role::Observer, Some(DAY_LOG_ENTRIES)),
            Self::Observer => (Role::Observer, Some(OBSERVER_RETENTION_DAYS * DAY_LOG_ENTRIES)),
        }
    }
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a new configuration. Paths in it are relative to its directory
    Init {
        #[command(flatten)]
        path: ConfigPath,
        /// What the node is for. Older entries are deleted only once they have two other copies
        #[arg(long, value_enum, default_value_t = NodeRole::Validator)]
        role: NodeRole,
        /// An object store for the log: s3://BUCKET/PREFIX or a directory. May be repeated
        #[arg(long = "store", value_name = "URL")]
        stores: Vec<String>,
        /// Where peers connect
        #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().listen_address)]
        listen_address: SocketAddr,
        /// Where the HTTP API listens
        #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().api_address)]
        api_address: SocketAddr,
        /// The peer address of a node to stay connected to. May be repeated
        #[arg(long = "seed", value_name = "HOST:PORT")]
        seeds: Vec<String>,
        /// Where the node keeps its state
        #[arg(long, value_name = "PATH", default_value_os_t = Config::default().data_directory)]
        data_directory: PathBuf,
        /// For a node whose keys are in a remote signer: where that listens
        #[arg(long, value_name = "HOST:PORT")]
        remote_signer: Option<String>,
        /// For a remote signer: where its node connects
        #[arg(long, value_name = "IP:PORT", conflicts_with = "remote_signer")]
        signer_listen_address: Option<SocketAddr>,
    },
    /// Check the files, the data directory and the addresses as `node` would, and show the settings
    Check {
        #[command(flatten)]
        path: ConfigPath,
        /// Accept a genesis validator whose data directory was lost
        #[arg(long)]
        restored: bool,
    },
}

/// The default is exempt, because a node falls back to the system's algorithm if the kernel lacks it.
#[cfg(target_os = "linux")]
fn check_congestion_control(name: &str) -> Result<(), String> {
    if name.is_empty() || name == Config::default().congestion_control {
        return Ok(());
    }
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None);
    socket.and_then(|socket| socket.set_tcp_congestion(name.as_bytes())).map_err(|error| {
        format!(
            "congestion_control is {name:?}, which the kernel refuses: {error}; expected \"\" or a \
             name from `sysctl net.ipv4.tcp_allowed_congestion_control`"
        )
    })
}

impl Command {
    pub fn run_command(self, program: &Program, output: &Output) -> Result<()> {
        match self {
            Self::Init {
                path,
                role,
                stores,
                listen_address,
                api_address,
                seeds,
                data_directory,
                remote_signer,
                signer_listen_address,
            } => {
                let connection_key_file = SignerConfig::default().connection_key_file;
                let (role, retained_log_entries) = role.select_settings(!stores.is_empty());
                let config = Config {
                    role,
                    retained_log_entries,
                    stores: stores.into_iter().map(StoreConfig::new).collect(),
                    listen_address,
                    api_address,
                    seeds,
                    data_directory,
                    passphrase_file: path.passphrase.passphrase_file.clone(),
                    remote_signer: remote_signer
                        .map(|address| RemoteSignerConfig { address, connection_key_file }),
                    signer: signer_listen_address.map(|listen_address| SignerConfig {
                        listen_address,
                        ..SignerConfig::default()
                    }),
                    ..Config::default()
                };
                config.write(&path.config, WriteMode::CreateNew)?;
                output.print_result(&path.read_config()?)
            }
            Self::Check { path, restored } => {
                let config = path.read_config()?;
                #[cfg(target_os = "linux")]
                check_congestion_control(&config.congestion_control)
                    .map_err(|cause| FileError::new(&path.config, cause))?;
                let (genesis, identities) =
                    (program.select_tools(&config).check_start)(&config, restored)?;
                output.print_result(&json!({
                    "chain_name": genesis.spec.chain_name,
                    "genesis_hash": genesis.compute_hash(),
                    "key_count": identities.len(),
                    "config": config,
                }))
            }
        }
    }
}
