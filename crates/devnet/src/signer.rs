//! The remote signer of a local node: a second process, with its files in the node's `signer/`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use handoff_node::files::{Config, RemoteSignerConfig, SignerConfig, WriteMode};
use parking_lot::Mutex;

use crate::{CONFIG_FILE, Process};

pub struct LocalSigner {
    pub directory: PathBuf,
    pub address: SocketAddr,
    command: Vec<String>,
    process: Mutex<Option<Arc<Process>>>,
}

impl LocalSigner {
    /// Moves the key file of the node in `node_directory` to a new signer, which `program` runs.
    pub(crate) fn create(
        node_directory: &Path,
        address: SocketAddr,
        program: &[PathBuf],
    ) -> Result<Self> {
        let (node_path, directory) =
            (node_directory.join(CONFIG_FILE), node_directory.join("signer"));
        let (mut node_config, path) = (Config::read(&node_path)?, directory.join(CONFIG_FILE));
        let config = Config {
            api_address: node_config.api_address,
            genesis_file: node_config.genesis_file.clone(),
            signer: Some(SignerConfig { listen_address: address, ..SignerConfig::default() }),
            ..Config::default()
        };
        config.write(&path, WriteMode::CreateNew)?;
        let config = Config::read(&path)?;
        std::fs::rename(&node_config.key_file, &config.key_file)?;
        handoff_node::initialize_signer(&config)?;

        let connection_key_file = node_directory.join(SignerConfig::default().connection_key_file);
        std::fs::copy(config.get_signer_config().connection_key_file, &connection_key_file)?;
        node_config.remote_signer =
            Some(RemoteSignerConfig { address: address.to_string(), connection_key_file });
        node_config.write(&node_path, WriteMode::Replace)?;

        let arguments = ["signer".into(), "run".into(), "--config".into(), path];
        let command =
            program.iter().chain(&arguments).map(|argument| argument.to_str().map(str::to_owned));
        let command = command.collect::<Option<_>>().context("a path is not UTF-8")?;
        Ok(Self { directory, address, command, process: Mutex::default() })
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("signer.log")
    }

    pub fn get_process(&self) -> Option<Arc<Process>> {
        self.process.lock().clone()
    }

    pub async fn start_process(&self) -> Result<()> {
        let process = Process::spawn(&self.command, &self.get_log_path()).await?;
        *self.process.lock() = Some(Arc::new(process));
        Ok(())
    }

    /// The caller stops the process, and its exit is no longer unexpected.
    pub fn take_process(&self) -> Option<Arc<Process>> {
        self.process.lock().take()
    }
}
