//! `handoff-bench generate` and `drive`: a scenario on nodes that someone else runs.
//!
//! The shared part of a network is its directory's `scenario.toml`, `layout.json` and
//! `genesis.json`. Everything else is derived from the scenario's seed on the machine that needs
//! it. Whoever has the scenario has every key, so such a network is only for tests.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use handoff_devnet::{
    CONFIG_FILE, Event, EventKind, GENESIS_FILE, KeySource, LoadShare, Network, Node, NodePool,
    build_runtime, get_node_directory, run_monitor,
};
use handoff_node::files::{self, WriteMode};
use handoff_types::{Epoch, Position, Stake, is_valid_address};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::driver::{Driver, Environment, Output, OutputArguments, print_progress};
use crate::latency::compute_window;
use crate::scenario::{Fault, Scenario, read_text};
use crate::upload::{RunIdentity, Upload, UploadReceiver};

const LAYOUT_FORMAT_VERSION: u32 = 1;
const LAYOUT_FILE: &str = "layout.json";
const SCENARIO_FILE: &str = "scenario.toml";
/// Leavers keep running as observers, so these nodes remain seeds.
const SEED_COUNT: usize = 4;
const THREAD_COUNT: usize = 32;
/// A further driver may wait for its last responses for the SDK's 75 s, and then uploads.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(180);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(3);
/// The scenario's epoch 0 is the first whose freeze is at least this far ahead, or a new one.
const MIN_LEAD_US: u64 = 5_000_000;

#[derive(clap::Args)]
pub struct GenerateArguments {
    scenario: PathBuf,
    /// One host name or IP address per line. Nodes beyond the scenario's validators are spares.
    #[arg(long)]
    hosts: PathBuf,
    /// Receives the shared part of the network, which `install` and `drive` read.
    #[arg(long)]
    directory: PathBuf,
    /// Node `n` runs on host `n` modulo the number of hosts.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes_per_host: u16,
    /// A host's node `k` listens for peers on this port plus `2 k`, and for clients on the next.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=60_000))]
    first_port: u16,
}

#[derive(clap::Args)]
pub struct InstallArguments {
    /// The directory that `generate` wrote.
    pub network: PathBuf,
    /// This machine, as the hosts file names it.
    #[arg(long)]
    pub host: String,
    /// Receives the keys, the configuration and the data of this host's nodes.
    #[arg(long)]
    pub directory: PathBuf,
    /// The address to listen on.
    #[arg(long, default_value = "0.0.0.0")]
    listen: IpAddr,
    /// Create no safety record, as for a machine that replaces a lost one.
    #[arg(long)]
    replacement: bool,
}

#[derive(clap::Args)]
pub struct DriveArguments {
    /// The directory that `generate` wrote.
    network: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
    /// Take the handoff count, the churn and the load from this scenario instead.
    #[arg(long)]
    scenario: Option<PathBuf>,
    /// Submit transactions only to the hosts in this file. Reads go to all hosts.
    #[arg(long)]
    submit_hosts: Option<PathBuf>,
    /// The chain's epoch that is the scenario's epoch 0 [default: the next one with several
    /// drivers; otherwise the current one, unless its freeze is near].
    #[arg(long)]
    first_epoch: Option<u64>,
    /// How many drivers share the load equally. Each runs this command with its own index.
    #[arg(long, default_value_t = 1, requires = "first_driver", value_parser = clap::value_parser!(u16).range(1..=i64::from(LoadShare::MAX_COUNT)))]
    drivers: u16,
    /// Driver 0 also runs the churn and the reads, and checks the records of all drivers.
    #[arg(long, default_value_t = 0)]
    driver_index: u16,
    /// The HOST:PORT on which driver 0 listens, and to which the others upload their records.
    #[arg(long)]
    first_driver: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    format_version: u32,
    hosts: Vec<String>,
    nodes_per_host: u16,
    first_port: u16,
}

impl Layout {
    /// Returns at least one index.
    pub fn list_node_indices(&self, host: &str) -> Result<Vec<usize>> {
        let indices = (0..self.count_nodes()).filter(|index| self.locate_node(*index).0 == host);
        let indices = Vec::from_iter(indices);
        ensure!(!indices.is_empty(), "--host {host} is not in the network's {LAYOUT_FILE}");
        Ok(indices)
    }

    pub fn count_nodes(&self) -> usize {
        self.hosts.len() * usize::from(self.nodes_per_host)
    }

    /// Returns the host, the peer port and the API port.
    fn locate_node(&self, node_index: usize) -> (&str, u16, u16) {
        let peer_port = self.first_port + 2 * (node_index / self.hosts.len()) as u16;
        (&self.hosts[node_index % self.hosts.len()], peer_port, peer_port + 1)
    }

    fn get_peer_address(&self, node_index: usize) -> String {
        let (host, peer_port, _) = self.locate_node(node_index);
        format!("{host}:{peer_port}")
    }
}

/// Ignores blank lines and `#` comments.
fn read_hosts(path: &Path) -> Result<Vec<String>> {
    let mut hosts = Vec::new();
    for (line, number) in read_text(path)?.lines().zip(1..) {
        let host = line.split('#').next().unwrap_or_default().trim().to_owned();
        let location = format!("{}, line {number}", path.display());
        if !host.is_empty() {
            let has_port = host.contains(':') && !host.ends_with(']');
            let is_valid = !has_port && is_valid_address(&format!("{host}:1"));
            ensure!(
                is_valid,
                "{location}: expected a host name or an IP address without a port, found {host:?}"
            );
            ensure!(!hosts.contains(&host), "{location}: {host} is repeated; use --nodes-per-host");
            hosts.push(host);
        }
    }
    ensure!(!hosts.is_empty(), "{} lists no host", path.display());
    Ok(hosts)
}

pub fn read_network(directory: &Path) -> Result<(Scenario, Layout, handoff_types::Genesis)> {
    let layout: Layout = files::read_json(&directory.join(LAYOUT_FILE))?;
    let version = layout.format_version;
    ensure!(
        version == LAYOUT_FORMAT_VERSION,
        "{LAYOUT_FILE} has format_version {version}, expected {LAYOUT_FORMAT_VERSION}"
    );
    let genesis = files::read_genesis(&directory.join(GENESIS_FILE))?;
    Ok((Scenario::read_file(&directory.join(SCENARIO_FILE))?, layout, genesis))
}

pub fn generate_network(arguments: GenerateArguments) -> Result<()> {
    let GenerateArguments { directory, nodes_per_host, first_port, .. } = arguments;
    let scenario = Scenario::read_file(&arguments.scenario)?;
    let hosts = read_hosts(&arguments.hosts)?;
    let layout =
        Layout { format_version: LAYOUT_FORMAT_VERSION, hosts, nodes_per_host, first_port };
    let (node_count, validator_count) = (layout.count_nodes(), scenario.validators);
    ensure!(
        node_count >= validator_count,
        "the hosts have capacity for {node_count} nodes, but validators is {validator_count}"
    );
    let spec = scenario.build_network_spec()?;
    let addresses: Vec<_> =
        (0..validator_count).map(|index| layout.get_peer_address(index)).collect();
    let genesis = spec.create_genesis(&addresses, spec.hash_balances())?;
    files::write_genesis(&directory.join(GENESIS_FILE), &genesis)?;
    files::write_json(&directory.join(LAYOUT_FILE), &layout, WriteMode::Replace)?;
    std::fs::write(directory.join(SCENARIO_FILE), read_text(&arguments.scenario)?)?;
    println!(
        "Wrote {validator_count} validators and {} spares to {}",
        node_count - validator_count,
        directory.display()
    );
    Ok(())
}

/// Returns the path of each node's configuration.
pub fn install_host(arguments: &InstallArguments) -> Result<Vec<PathBuf>> {
    let InstallArguments { network, host, directory, listen, replacement } = arguments;
    let (scenario, layout, genesis) = read_network(network)?;
    let indices = layout.list_node_indices(host)?;
    let spec = scenario.build_network_spec()?;
    ensure!(
        spec.hash_balances() == genesis.spec.balances_hash,
        "{SCENARIO_FILE} does not match {GENESIS_FILE}"
    );
    spec.write_balances(directory)?;
    spec.write_shared_files(directory, &genesis)?;
    let node_count = layout.count_nodes();
    for &index in &indices {
        let (_, peer_port, api_port) = layout.locate_node(index);
        let addresses = (SocketAddr::new(*listen, peer_port), SocketAddr::new(*listen, api_port));
        // Each node has its own seeds, so that no node serves all observers.
        let seed_indices = (1..node_count.min(SEED_COUNT + 1))
            .map(|step| (index + node_count - step) % node_count);
        let seeds = seed_indices.map(|seed_index| layout.get_peer_address(seed_index)).collect();
        spec.write_node_files(directory, index, addresses, seeds, false)?;
        if !replacement {
            spec.initialize_node(directory, index, genesis.compute_hash())?;
        }
    }
    Ok(indices
        .iter()
        .map(|index| get_node_directory(directory, *index).join(CONFIG_FILE))
        .collect())
}

/// Spares and retired leavers, which run as observers until they join.
struct RemoteNodes {
    network: Arc<Network>,
    spares: Mutex<VecDeque<Arc<Node>>>,
    uploads: Mutex<Option<UploadReceiver>>,
    /// Those that `host` applies. Their epochs are the chain's.
    faults: Vec<Fault>,
}

impl NodePool for RemoteNodes {
    /// Skips spares that are not ready, as an operator would.
    async fn acquire_node(&self) -> Result<Option<Arc<Node>>> {
        let spare_count = self.spares.lock().len();
        for _ in 0..spare_count {
            let Some(node) = self.spares.lock().pop_front() else { break };
            if node.client.with_timeout(LIVENESS_TIMEOUT).check_readiness().await.is_ok() {
                return Ok(Some(node));
            }
            self.spares.lock().push_back(node);
        }
        print_progress(self.network.clock, "skipped a join: no spare is ready");
        Ok(None)
    }

    async fn release_node(&self, node: Arc<Node>, _delete_disk: bool) -> Result<()> {
        self.spares.lock().push_back(node);
        Ok(())
    }
}

impl Environment for RemoteNodes {
    /// The load continues through the window in which the faulted nodes return.
    async fn run_faults(&self) -> Result<()> {
        for fault in &self.faults {
            if let Some(duration_ms) = fault.duration_ms {
                let start_us =
                    self.network.wait_for_trigger(fault.get_start_event(), fault.offset_ms).await;
                self.network
                    .clock
                    .sleep_until(compute_window(start_us + duration_ms * 1000).end)
                    .await;
            }
        }
        Ok(())
    }

    async fn collect_uploads(&self, run: RunIdentity) -> Vec<Result<Upload>> {
        let Some(mut receiver) = self.uploads.lock().take() else { return Vec::new() };
        print_progress(self.network.clock, "waiting for the other drivers' records");
        receiver.collect_uploads(run, UPLOAD_TIMEOUT).await
    }

    async fn list_running_nodes(&self) -> Vec<Arc<Node>> {
        let find_live_node = async |node: Arc<Node>| {
            node.client.with_timeout(LIVENESS_TIMEOUT).check_liveness().await.ok().map(|()| node)
        };
        join_all(self.network.list_nodes().into_iter().map(find_live_node))
            .await
            .into_iter()
            .flatten()
            .collect()
    }
}

/// Returns the scenario's epoch 0. Several drivers all begin at the start of an epoch.
async fn select_first_epoch(
    network: &Network,
    requested: Option<Epoch>,
    share: LoadShare,
) -> Result<Epoch> {
    let epoch = network.wait_for_timeline(|timeline| timeline.get_last_event()).await.epoch;
    let is_freeze_near =
        network.predict_freeze_us(epoch).await < network.clock.get_time_us() + MIN_LEAD_US;
    let earliest = if is_freeze_near || share.count > 1 { epoch.next() } else { epoch };
    let first_epoch = requested.unwrap_or(earliest);
    ensure!(
        first_epoch >= earliest,
        "--first-epoch is {first_epoch}, expected at least {earliest}"
    );
    Ok(first_epoch)
}

/// Waits for `epoch` and records its members' stakes, so that a network can be driven repeatedly.
async fn join_network(network: &Network, epoch: Epoch) {
    print_progress(network.clock, format_args!("waiting for epoch {epoch}"));
    network.wait_for_event(Event::new(epoch, EventKind::EpochStart)).await;
    let (current, next) = loop {
        if let Some(client) =
            network.client.select_node().map(|client| client.with_timeout(LIVENESS_TIMEOUT))
            && let Ok(sets) =
                tokio::try_join!(client.get_current_epoch(), client.get_next_validators())
        {
            break sets;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    for node in network.list_nodes() {
        for (epoch, members) in
            [(epoch, &current.validators), (next.pending.epoch, &next.pending.validators)]
        {
            let member = members.iter().find(|member| member.account == node.account);
            node.membership.lock().record_stake(
                epoch,
                Position(0),
                member.map_or(Stake(0), |member| member.stake),
            );
        }
    }
}

pub fn drive_network(arguments: DriveArguments) -> Result<ExitCode> {
    let (mut scenario, layout, genesis) = read_network(&arguments.network)?;
    if let Some(path) = &arguments.scenario {
        scenario.replace_workload(Scenario::read_file(path)?)?;
    }
    if !scenario.faults.is_empty() {
        eprintln!("The scenario's faults apply only to nodes that `handoff-bench host` runs");
    }
    let submit_hosts = arguments.submit_hosts.as_deref().map(read_hosts).transpose()?;
    if let Some(host) = submit_hosts.iter().flatten().find(|host| !layout.hosts.contains(host)) {
        anyhow::bail!("--submit-hosts names {host}, which is not in {LAYOUT_FILE}");
    }
    let share = LoadShare { index: arguments.driver_index, count: arguments.drivers };
    ensure!(
        share.index < share.count,
        "--driver-index is {}, expected less than --drivers {}",
        share.index,
        share.count
    );
    let first_driver = arguments.first_driver.as_deref();
    ensure!(
        first_driver.is_none_or(is_valid_address),
        "--first-driver is {first_driver:?}, expected HOST:PORT"
    );
    let mut output = Output::create(arguments.output)?;
    let report = build_runtime(THREAD_COUNT)?.block_on(async {
        let network = Arc::new(Network::new(genesis, KeySource { seed: scenario.seed })?);
        let own_address = first_driver.filter(|_| share.index == 0);
        let uploads = own_address
            .map(|address| UploadReceiver::listen(address, network.clock))
            .transpose()?;
        let create_node = |index| {
            let (host, _, api_port) = layout.locate_node(index);
            let is_submit_target =
                submit_hosts.as_ref().is_none_or(|hosts| hosts.iter().any(|other| other == host));
            let node = Node::new(
                network.keys,
                index,
                layout.get_peer_address(index),
                &format!("http://{host}:{api_port}"),
            )?;
            anyhow::Ok(Arc::new(Node { is_submit_target, ..node }))
        };
        network
            .add_nodes((0..layout.count_nodes()).map(create_node).collect::<Result<Vec<_>>>()?)?;
        tokio::spawn(run_monitor(network.clone()));
        let timeout = scenario.get_timeout() + Duration::from_micros(MIN_LEAD_US);
        let selection = select_first_epoch(&network, arguments.first_epoch.map(Epoch), share);
        let first_epoch = tokio::time::timeout(timeout, selection).await;
        let first_epoch = first_epoch
            .with_context(|| format!("the network did not serve within {timeout:?}"))??;
        let epoch_count = first_epoch.0.saturating_sub(network.get_epoch().0).max(1);
        let timeout = (timeout + Duration::from_micros(network.get_epoch_duration_us()))
            .saturating_mul(epoch_count.try_into().unwrap_or(u32::MAX));
        let result = tokio::time::timeout(timeout, join_network(&network, first_epoch)).await;
        result.with_context(|| format!("epoch {first_epoch} did not serve within {timeout:?}"))?;

        let mut spares = network.list_nodes();
        spares.retain(|node| {
            let membership = node.membership.lock();
            membership.get_stake(first_epoch).0 == 0 && membership.get_pending_stake().0 == 0
        });
        let nodes = Arc::new(RemoteNodes {
            network: network.clone(),
            spares: Mutex::new(spares.into()),
            uploads: Mutex::new(uploads),
            faults: scenario.list_faults_from(first_epoch),
        });
        let driver = Driver::new(&scenario, network, first_epoch, share)?;
        anyhow::Ok(match first_driver.filter(|_| share.index > 0) {
            Some(address) => driver.run_share(&*nodes, address).await,
            None => driver.run_scenario(&*nodes, nodes.clone(), &mut output).await,
        })
    })?;
    output.write_report(&report)
}
