//! A network whose nodes are child processes on loopback ports.
//!
//! Every node's configuration lists the same seed addresses, most of them vacant. A joiner takes a
//! vacant one whenever few belong to validators that are staying, so an old configuration finds
//! the network after any turnover of the set.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use handoff_node::files::{Config, RemoteSignerConfig, WitnessFiles, WriteMode};
use handoff_types::{Epoch, Hash, Position};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::task::{JoinSet, block_in_place};

use crate::{
    CONFIG_FILE, LocalSigner, Network, NetworkSpec, Node, NodePool, PortAllocator, Process, Usage,
    get_node_directory,
};

/// A smaller network fits one machine with the default configuration.
pub const MIN_SHARED_CORES_VALIDATORS: usize = 17;
const STAYING_SEED_COUNT: usize = 3;
/// A leaver holds its address for up to two epochs after its selection.
const SEED_ADDRESS_COUNT: usize = 4 * STAYING_SEED_COUNT;
const GRACE_PERIOD: Duration = Duration::from_secs(5);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINE_COUNT: usize = 10;

pub struct LocalNode {
    pub node: Arc<Node>,
    pub directory: PathBuf,
    pub data_directory: PathBuf,
    pub command: Vec<String>,
    /// A leaver is not stopped while anyone holds this for reading.
    pub retirement_lock: Arc<tokio::sync::RwLock<()>>,
    /// See [`LocalCluster::add_signer`].
    pub signer: OnceLock<LocalSigner>,
    addresses: (SocketAddr, SocketAddr),
    executable: Mutex<Option<PathBuf>>,
    /// `None` while the cluster has stopped the node.
    process: Mutex<Option<Arc<Process>>>,
    /// Of the node's earlier processes.
    past_usage: Mutex<Usage>,
}

impl LocalNode {
    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub fn get_process(&self) -> Option<Arc<Process>> {
        self.process.lock().clone()
    }

    /// Makes later starts run `executable` instead of the cluster's program. `None` undoes that.
    pub fn set_executable(&self, executable: Option<PathBuf>) {
        *self.executable.lock() = executable;
    }

    pub fn get_executable(&self) -> Option<PathBuf> {
        self.executable.lock().clone()
    }

    pub async fn start_process(&self) -> Result<Arc<Process>> {
        let mut command = self.command.clone();
        if let (Some(executable), [.., program, _, _, _]) =
            (self.get_executable(), &mut command[..])
        {
            *program = executable.to_str().context("the executable's path is not UTF-8")?.into();
        }
        let process = Arc::new(Process::spawn(&command, &self.get_log_path()).await?);
        *self.process.lock() = Some(process.clone());
        Ok(process)
    }

    /// The caller stops the process, and its exit is no longer unexpected.
    pub fn take_process(&self) -> Option<Arc<Process>> {
        let mut past_usage = self.past_usage.lock();
        let process = self.process.lock().take()?;
        past_usage.add_usage(&Usage::read_process(process.get_pid()).unwrap_or_default());
        Some(process)
    }

    async fn stop_process(&self) -> Result<()> {
        if let Some(process) = self.take_process() {
            process.terminate(GRACE_PERIOD).await?;
        }
        if let Some(process) = self.signer.get().and_then(LocalSigner::take_process) {
            process.terminate(GRACE_PERIOD).await?;
        }
        Ok(())
    }

    fn read_usage(&self) -> Usage {
        let past_usage = self.past_usage.lock();
        let current = self.get_process().and_then(|process| Usage::read_process(process.get_pid()));
        let mut usage = current.unwrap_or_default();
        usage.add_usage(&past_usage);
        usage
    }

    /// The status of a process that ended although the cluster did not stop it.
    pub fn find_unexpected_exit(&self) -> Option<ExitStatus> {
        self.get_process()?.get_exit_status()
    }
}

#[derive(Default)]
struct State {
    ports: PortAllocator,
    nodes: BTreeMap<usize, Arc<LocalNode>>,
    vacant_seeds: Vec<SocketAddr>,
    next_index: usize,
    retired_usage: Usage,
    joiner_executable: Option<PathBuf>,
}

/// Dropping it kills every node that nothing else refers to.
pub struct LocalCluster {
    pub network: Arc<Network>,
    pub directory: PathBuf,
    genesis_hash: Hash,
    spec: NetworkSpec,
    program: Vec<PathBuf>,
    has_shared_cores: bool,
    seeds: Vec<SocketAddr>,
    state: Mutex<State>,
}

impl LocalCluster {
    /// Runs the ceremony and writes the files. Each node will run `program node --config FILE`,
    /// where `program` is an executable and its first arguments.
    pub fn create(spec: NetworkSpec, directory: &Path, program: &[PathBuf]) -> Result<Self> {
        let has_shared_cores = spec.stakes.len() >= MIN_SHARED_CORES_VALIDATORS;
        Self::create_with_shared_cores(spec, directory, program, has_shared_cores)
    }

    /// Like [`LocalCluster::create`], with `has_shared_cores` as each node's `shared_cores`.
    pub fn create_with_shared_cores(
        spec: NetworkSpec,
        directory: &Path,
        program: &[PathBuf],
        has_shared_cores: bool,
    ) -> Result<Self> {
        let directory = directory.canonicalize()?;
        let mut state = State { next_index: spec.stakes.len(), ..State::default() };
        let mut allocate = |count| (0..count).map(|_| state.ports.allocate_address()).collect();
        let [peer_addresses, api_addresses, vacant_seeds]: [Result<Vec<_>>; 3] =
            [spec.stakes.len(), spec.stakes.len(), SEED_ADDRESS_COUNT - STAYING_SEED_COUNT]
                .map(&mut allocate);
        let (peer_addresses, api_addresses) = (peer_addresses?, api_addresses?);
        state.vacant_seeds = vacant_seeds?;
        let genesis_seeds = peer_addresses.iter().rev().take(STAYING_SEED_COUNT);
        let seeds = genesis_seeds.chain(&state.vacant_seeds).copied().collect();

        let advertised: Vec<_> = peer_addresses.iter().map(ToString::to_string).collect();
        let genesis = spec.create_genesis(&advertised, spec.write_balances(&directory)?)?;
        spec.write_shared_files(&directory, &genesis)?;
        let network = Arc::new(Network::new(genesis, spec.keys)?);
        let program = program.to_owned();
        let cluster = Self {
            genesis_hash: network.genesis.compute_hash(),
            network,
            directory,
            spec,
            program,
            has_shared_cores,
            seeds,
            state: Mutex::new(state),
        };
        let addresses = peer_addresses.into_par_iter().zip(api_addresses).enumerate();
        addresses.try_for_each(|(index, addresses)| {
            let node = cluster.create_node(index, addresses)?.node.clone();
            node.membership.lock().record_stake(Epoch(0), Position(0), cluster.spec.stakes[index]);
            anyhow::Ok(())
        })?;
        cluster.network.add_nodes(cluster.list_nodes().iter().map(|local| local.node.clone()))?;
        Ok(cluster)
    }

    fn create_node(
        &self,
        index: usize,
        addresses: (SocketAddr, SocketAddr),
    ) -> Result<Arc<LocalNode>> {
        let seeds = self.seeds.iter().filter(|seed| **seed != addresses.0).map(ToString::to_string);
        let data_directory = self.spec.write_node_files(
            &self.directory,
            index,
            addresses,
            seeds.collect(),
            self.has_shared_cores,
        )?;
        self.spec.initialize_node(&self.directory, index, self.genesis_hash)?;
        let directory = get_node_directory(&self.directory, index);
        let convert_path = |path: &Path| {
            path.to_str()
                .map(str::to_owned)
                .with_context(|| format!("{} is not UTF-8", path.display()))
        };
        let config_path = convert_path(&directory.join(CONFIG_FILE))?;
        let api_url = format!("http://{}", addresses.1);
        let local = Arc::new(LocalNode {
            node: Arc::new(Node::new(self.spec.keys, index, addresses.0.to_string(), &api_url)?),
            directory,
            data_directory,
            command: (self.program.iter().map(|argument| convert_path(argument)))
                .chain(["node".into(), "--config".into(), config_path].map(Ok))
                .collect::<Result<_>>()?,
            retirement_lock: Arc::default(),
            signer: OnceLock::new(),
            addresses,
            executable: Mutex::new(self.state.lock().joiner_executable.clone()),
            process: Mutex::default(),
            past_usage: Mutex::default(),
        });
        self.state.lock().nodes.insert(index, local.clone());
        Ok(local)
    }

    /// Applies [`LocalNode::set_executable`] to each node that is created from now on.
    pub fn set_joiner_executable(&self, executable: PathBuf) {
        self.state.lock().joiner_executable = Some(executable);
    }

    /// Moves the keys of a node that has not started to a remote signer, which starts with the nodes.
    /// Churn keeps that validator in the set.
    pub fn add_signer<'a>(&self, local: &'a LocalNode) -> Result<&'a LocalSigner> {
        let address = self.state.lock().ports.allocate_address()?;
        let signer = LocalSigner::create(&local.directory, address, &self.program)?;
        local.node.membership.lock().is_pinned = true;
        Ok(local.signer.get_or_init(|| signer))
    }

    /// Writes the files of another node for the signer of `primary`. It has an empty data directory
    /// and no key, and is not started.
    pub fn add_standby(&self, primary: &LocalNode) -> Result<Arc<LocalNode>> {
        let signer = primary.signer.get().context("the primary has no signer")?;
        let (index, addresses) = self.allocate_joiner()?;
        let standby = self.create_node(index, addresses)?;
        let path = standby.directory.join(CONFIG_FILE);
        let mut config = Config::read(&path)?;
        std::fs::remove_file(&config.key_file)?;
        std::fs::remove_dir_all(&config.data_directory)?;
        let connection_key_file = Config::read(&signer.directory.join(CONFIG_FILE))?
            .get_signer_config()
            .connection_key_file;
        config.remote_signer =
            Some(RemoteSignerConfig { address: signer.address.to_string(), connection_key_file });
        config.write(&path, WriteMode::Replace)?;
        Ok(standby)
    }

    /// Deletes the witness of a stopped node's first key, as a power loss of its machine would.
    pub fn remove_witness(&self, local: &LocalNode) -> Result<()> {
        let config = Config::read(&local.directory.join(CONFIG_FILE))?;
        let identity = self.spec.keys.derive_online_keys(local.node.index).public.identity_key;
        let path = WitnessFiles::open(&config, self.genesis_hash)?.get_path(&identity);
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }

    /// The nodes that have not retired, in order of index.
    pub fn list_nodes(&self) -> Vec<Arc<LocalNode>> {
        self.state.lock().nodes.values().cloned().collect()
    }

    /// Starts the genesis validators and waits until each is ready.
    pub async fn start_nodes(&self, timeout: Duration) -> Result<()> {
        let start = |local: Arc<LocalNode>| async move {
            if let Some(signer) = local.signer.get() {
                signer.start_process().await?;
            }
            local.start_process().await
        };
        for result in
            self.list_nodes().into_iter().map(start).collect::<JoinSet<_>>().join_all().await
        {
            result?;
        }
        let deadline = tokio::time::Instant::now() + timeout;
        for local in self.list_nodes() {
            while let Err(error) = local.node.client.check_readiness().await {
                self.check_processes()?;
                ensure!(
                    tokio::time::Instant::now() < deadline,
                    "{} is not ready after {timeout:?}: {error}; its log is {}",
                    local.node.name,
                    local.get_log_path().display()
                );
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Fails, with the end of its log, if a node or a signer exited by itself.
    pub fn check_processes(&self) -> Result<()> {
        for local in self.list_nodes() {
            let node_exit =
                local.find_unexpected_exit().map(|status| (status, local.get_log_path()));
            let find_signer_exit = |signer: &LocalSigner| {
                Some((signer.get_process()?.get_exit_status()?, signer.get_log_path()))
            };
            if let Some((status, path)) =
                node_exit.or(local.signer.get().and_then(find_signer_exit))
            {
                let name = &local.node.name;
                let log = std::fs::read_to_string(&path).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
                bail!("{name} exited by itself ({status}); {} ends with:\n{tail}", path.display());
            }
        }
        Ok(())
    }

    /// The CPU time of all nodes so far, and the peak memory of the largest.
    pub fn read_usage(&self) -> Usage {
        let (mut usage, nodes) = {
            let state = self.state.lock();
            (state.retired_usage.clone(), state.nodes.clone())
        };
        nodes.values().for_each(|local| usage.add_usage(&local.read_usage()));
        usage
    }

    pub async fn stop_nodes(&self) -> Result<()> {
        let stop = |local: Arc<LocalNode>| async move { local.stop_process().await };
        self.list_nodes()
            .into_iter()
            .map(stop)
            .collect::<JoinSet<_>>()
            .join_all()
            .await
            .into_iter()
            .collect()
    }

    fn allocate_joiner(&self) -> Result<(usize, (SocketAddr, SocketAddr))> {
        let state = &mut *self.state.lock();
        let is_leaving_seed = |local: &&Arc<LocalNode>| {
            self.seeds.contains(&local.addresses.0) && local.node.membership.lock().is_leaving
        };
        let leaving_count = state.nodes.values().filter(is_leaving_seed).count();
        let staying_count = self.seeds.len() - state.vacant_seeds.len() - leaving_count;
        let peer_address = match state.vacant_seeds.pop_if(|_| staying_count < STAYING_SEED_COUNT) {
            Some(address) => address,
            None => state.ports.allocate_address()?,
        };
        state.next_index += 1;
        Ok((state.next_index - 1, (peer_address, state.ports.allocate_address()?)))
    }
}

impl NodePool for LocalCluster {
    async fn acquire_node(&self) -> Result<Option<Arc<Node>>> {
        let (index, addresses) = self.allocate_joiner()?;
        let local = block_in_place(|| self.create_node(index, addresses))?;
        local.start_process().await?;
        Ok(Some(local.node.clone()))
    }

    async fn release_node(&self, node: Arc<Node>, delete_disk: bool) -> Result<()> {
        let local = self.state.lock().nodes.get(&node.index).cloned().context("unknown node")?;
        let _guard = local.retirement_lock.write().await;
        self.network.remove_node(&node)?;
        if local.find_unexpected_exit().is_some() {
            // Someone else may have restarted it, and their process uses its disk and ports.
            return Ok(());
        }
        local.stop_process().await?;
        if delete_disk {
            // The rename keeps a process that someone starts now from writing into the directory.
            let path = local.data_directory.with_extension("deleted");
            block_in_place(|| {
                std::fs::rename(&local.data_directory, &path)
                    .and_then(|()| std::fs::remove_dir_all(&path))
            })
            .with_context(|| format!("cannot delete {}", local.data_directory.display()))?;
        }
        let state = &mut *self.state.lock();
        state.nodes.remove(&node.index);
        state.retired_usage.add_usage(&local.read_usage());
        let (peer_address, api_address) = local.addresses;
        state.ports.release_address(api_address);
        match self.seeds.contains(&peer_address) {
            true => state.vacant_seeds.push(peer_address),
            false => state.ports.release_address(peer_address),
        }
        Ok(())
    }
}
