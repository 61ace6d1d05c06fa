//! `handoff-bench run`: a scenario on child processes.
//!
//! The nodes run at niceness 9, so that the clients do not wait for a core behind them, and inherit
//! `RUST_LOG`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use handoff_devnet::{
    Event, EventKind, LoadShare, LocalCluster, MIN_SHARED_CORES_VALIDATORS, NODES_DIRECTORY, Node,
    Usage, build_runtime, check_free_space, run_monitor, wait_for_interrupt,
};
use handoff_types::Epoch;

use crate::activation::ActivationReport;
use crate::driver::{Driver, Environment, Output, OutputArguments, print_progress};
use crate::faults::Faults;
use crate::report::{Report, find_maximum};
use crate::scenario::{Fault, FaultAction, Scenario};

/// On a saturated machine the scheduler shares cores by thread, so few threads would starve.
const THREAD_COUNT: usize = 8;
/// What one transfer adds to one node's journal and history.
const DISK_BYTES_PER_TRANSFER: f64 = 400.0;
const MIN_FREE_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct RunArguments {
    scenario: PathBuf,
    #[command(flatten)]
    output: OutputArguments,
    /// Replaces the scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Where to create the run's directory [default: the temporary directory].
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Keep the nodes' data and logs. Otherwise only a failed run's logs are kept.
    #[arg(long)]
    keep: bool,
    /// The program whose `node` subcommand runs the nodes [default: `handoff` beside this one].
    /// A scenario with faults inside the process always uses this program's own.
    #[arg(long)]
    node_program: Option<PathBuf>,
    /// The program to which the action `upgrade` moves the nodes. The chain starts with the protocol
    /// version before this one's newest, which --node-program must speak.
    #[arg(long, value_name = "P")]
    upgrade_program: Option<PathBuf>,
}

struct LocalEnvironment {
    cluster: Arc<LocalCluster>,
    faults: Arc<Faults>,
}

impl Environment for LocalEnvironment {
    async fn run_faults(&self) -> Result<()> {
        self.faults.run_schedule().await
    }

    fn get_fault_end_us(&self) -> u64 {
        self.faults.get_last_end_us()
    }

    fn check_health(&self) -> Result<()> {
        self.cluster.check_processes()?;
        check_free_space(&self.cluster.directory, MIN_FREE_BYTES)
    }

    fn read_usage(&self) -> Option<Usage> {
        Some(self.cluster.read_usage())
    }

    fn list_outdated_indices(&self) -> Vec<usize> {
        let nodes = self.cluster.list_nodes().into_iter();
        nodes.filter(|local| self.faults.is_outdated(local)).map(|local| local.node.index).collect()
    }

    async fn list_running_nodes(&self) -> Vec<Arc<Node>> {
        let nodes = self.cluster.list_nodes().into_iter();
        let running = nodes
            .filter(|local| local.get_process().is_some() && !self.faults.is_unavailable(local));
        running.map(|local| local.node.clone()).collect()
    }
}

pub fn find_node_program(scenario: &Scenario, node_program: Option<PathBuf>) -> Result<PathBuf> {
    let own_program = std::env::current_exe()?;
    if scenario.faults.iter().any(Fault::requires_hooks) {
        return Ok(own_program);
    }
    let program = node_program.unwrap_or(own_program.with_file_name("handoff"));
    ensure!(
        program.is_file(),
        "{} does not exist: build it, or pass --node-program",
        program.display()
    );
    Ok(program)
}

fn estimate_disk_bytes(scenario: &Scenario) -> u64 {
    let seconds = (scenario.epoch_seconds + 2.0) * scenario.handoffs as f64;
    let bursts =
        scenario.load.bursts.iter().map(|burst| burst.rate * f64::from(burst.duration_ms) / 1000.0);
    let transfer_count = scenario.load.rate * seconds + bursts.sum::<f64>();
    let node_count = scenario.validators as f64
        + f64::from(scenario.churn.joins) * scenario.handoffs as f64 / 2.0;
    MIN_FREE_BYTES.saturating_add((transfer_count * node_count * DISK_BYTES_PER_TRANSFER) as u64)
}

pub fn run_locally(arguments: RunArguments) -> Result<ExitCode> {
    let mut scenario = Scenario::read_file(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    // Real clients have machines of their own. Here they would wait for a core behind the nodes.
    let program = find_node_program(&scenario, arguments.node_program)?;
    let program = ["nice".into(), "-n".into(), "9".into(), program];
    let upgrade_program = arguments.upgrade_program;
    ensure!(
        upgrade_program.is_some() == scenario.has_upgrade(),
        "--upgrade-program is required by a fault with the action upgrade, and invalid without one"
    );
    if let Some(path) = &upgrade_program {
        ensure!(path.is_file(), "--upgrade-program {} does not exist", path.display());
    }
    let mut output = Output::create(arguments.output)?;
    let parent = arguments.directory.unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)
        .with_context(|| format!("cannot create {}", parent.display()))?;
    check_free_space(&parent, estimate_disk_bytes(&scenario))?;
    let mut directory = tempfile::Builder::new().prefix("handoff-bench-").tempdir_in(parent)?;
    directory.disable_cleanup(arguments.keep);

    let result = build_runtime(THREAD_COUNT)?.block_on(async {
        let interrupt = wait_for_interrupt()?;
        eprintln!(
            "Generating {} validators in {}",
            scenario.validators,
            directory.path().display()
        );
        // A node that shares cores takes every peer for near, and so would see no regions.
        let has_shared_cores = scenario.validators >= MIN_SHARED_CORES_VALIDATORS
            && scenario.faults.iter().all(|fault| fault.action != FaultAction::Regions);
        let cluster = LocalCluster::create_with_shared_cores(
            scenario.build_network_spec()?,
            directory.path(),
            &program,
            has_shared_cores,
        )?;
        let cluster = Arc::new(cluster);
        let report = tokio::select! {
            () = interrupt => None,
            report = run_cluster(&scenario, &cluster, upgrade_program, &mut output) => Some(report),
        };
        cluster.stop_nodes().await?;
        anyhow::Ok(report)
    });
    let Some(result) = result? else { bail!("interrupted") };
    let report = result.unwrap_or_else(|error| Report {
        errors: vec![format!("{error:#}")],
        ..Report::new(&scenario)
    });
    if !arguments.keep && !report.is_success() {
        directory.disable_cleanup(true);
        delete_node_data(directory.path())?;
        eprintln!("The nodes' logs are in {}", directory.path().display());
    }
    output.write_report(&report)
}

/// Deletes the subdirectories of each node's directory, which leaves its log and configuration.
fn delete_node_data(directory: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(directory.join(NODES_DIRECTORY)).min_depth(2).max_depth(2) {
        let entry = entry?;
        if entry.file_type().is_dir() {
            std::fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

async fn run_cluster(
    scenario: &Scenario,
    cluster: &Arc<LocalCluster>,
    upgrade_program: Option<PathBuf>,
    output: &mut Output,
) -> Result<Report> {
    let network = &cluster.network;
    let driver = Driver::new(scenario, network.clone(), Epoch(0), LoadShare::WHOLE)?;
    tokio::spawn(run_monitor(network.clone()));
    print_progress(network.clock, "starting the nodes");
    cluster.start_nodes(scenario.get_timeout()).await?;
    let start = network.wait_for_event(Event::new(Epoch(0), EventKind::EpochStart));
    tokio::time::timeout(scenario.get_timeout(), start).await.context("the chain did not start")?;

    let faults =
        Arc::new(Faults::new(scenario, cluster.clone(), driver.probes.clone(), upgrade_program));
    let environment = LocalEnvironment { cluster: cluster.clone(), faults: faults.clone() };
    let mut report = driver.run_scenario(&environment, cluster.clone(), output).await;
    report.faults = faults.collect_reports(&report.leaders).await;
    report.max_time_to_serve_ms =
        find_maximum(report.faults.iter().map(|fault| fault.max_time_to_serve_ms));
    let faults_ms = report.faults.iter().filter_map(|fault| {
        let recovery_ms =
            fault.max_time_to_serve_ms.filter(|_| fault.action != FaultAction::Upgrade);
        Some((
            fault.start_time_ms?,
            fault.end_time_ms.unwrap_or(f64::MAX) + recovery_ms.unwrap_or(0.0),
        ))
    });
    let activation = network.timeline.borrow().find_activation();
    report.activation = activation.and_then(|activation| {
        ActivationReport::new(activation, &report.handoffs, &Vec::from_iter(faults_ms))
    });
    if report.errors.is_empty() {
        report
            .errors
            .extend(faults.check_outdated_nodes().await.err().map(|error| format!("{error:#}")));
        report.errors.extend(cluster.check_processes().err().map(|error| error.to_string()));
        report.errors.extend(report.faults.iter().filter_map(|fault| fault.find_error()));
        for account in report.handoffs.iter().flat_map(|handoff| &handoff.suspended_validators) {
            if !report.faults.iter().any(|fault| fault.has_target(account)) {
                report.errors.push(format!("validator {account} was suspended without a fault"));
            }
        }
    }
    Ok(report)
}
