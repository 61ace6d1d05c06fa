//! `handoff devnet`: a local cluster with load, churn and progress lines.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use handoff_node::files::{WriteMode, write_json};
use handoff_types::{Action, Epoch, Parameters};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    BALANCES_FILE, ChurnSettings, Event, EventKind, GENESIS_FILE, KeySource, Load, LoadSettings,
    LoadShare, LocalCluster, LocalNode, NODES_DIRECTORY, NetworkSpec, Node, OWNER_KEY_FILE,
    Percentiles, StakeDistribution, SubmissionKind, check_free_space, run_churn, run_monitor,
};

const MANIFEST_FILE: &str = "devnet.json";
/// Marks a directory as a devnet's, and is locked while that runs.
const LOCK_FILE: &str = "devnet.lock";
const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
const TICK: Duration = Duration::from_millis(50);
const SUMMARY_INTERVAL_US: u64 = 2_000_000;
const MIN_FREE_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct DevnetArguments {
    /// The number of validators at genesis, each a process.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub validators: u16,
    /// The time from an epoch's start to its freeze.
    #[arg(long, default_value_t = 10.0)]
    pub epoch_seconds: f64,
    /// Transfers per second.
    #[arg(long, default_value_t = 200)]
    pub rate: u32,
    /// The number of joins, of leaves and of stake changes in each epoch. From a sixth of
    /// --validators on, the chain has no stake limits.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(0..=1000))]
    pub churn: u16,
    /// The number of validators whose keys are in a remote signer. They stay in the set.
    #[arg(long, default_value_t = 0)]
    pub remote_signers: u16,
    /// The number of epochs after which an unreachable validator is suspended, or 0 for never
    /// [default: those of a day].
    #[arg(long)]
    pub max_inactive_epochs: Option<u32>,
    /// Holds the keys, data and logs. The files of an earlier devnet in it are replaced.
    #[arg(long, default_value = "devnet")]
    pub directory: PathBuf,
}

/// Builds a runtime for clients, and raises this process's limit of open files to its maximum.
pub fn build_runtime(max_thread_count: usize) -> Result<tokio::runtime::Runtime> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit { current: Some(maximum.unwrap_or(10_240)), maximum };
    setrlimit(Resource::Nofile, limit).context("cannot raise the limit of open files")?;
    let thread_count = std::thread::available_parallelism()?.get().min(max_thread_count);
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?)
}

/// Installs handlers at once, and returns a future that waits for SIGINT or SIGTERM.
pub fn wait_for_interrupt() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Prints a line. A closed standard output does not stop the cluster.
fn print_line(line: impl std::fmt::Display) {
    writeln!(std::io::stdout(), "{line}").ok();
}

/// Returns the lock on `directory`, which then holds no file of an earlier devnet.
fn prepare_directory(directory: &Path) -> Result<File> {
    std::fs::create_dir_all(directory)?;
    let names = [MANIFEST_FILE, GENESIS_FILE, BALANCES_FILE, OWNER_KEY_FILE, NODES_DIRECTORY];
    let old_paths: Vec<_> =
        names.map(|name| directory.join(name)).into_iter().filter(|path| path.exists()).collect();
    let lock_path = directory.join(LOCK_FILE);
    if let Some(path) = old_paths.first().filter(|_| !lock_path.exists()) {
        bail!("{} exists and was not written by a devnet", path.display());
    }
    let lock = File::create(lock_path)?;
    lock.try_lock().context("another devnet is running in it")?;
    if !old_paths.is_empty() {
        print_line(format_args!("Replacing the earlier devnet in {}", directory.display()));
    }
    for path in old_paths {
        if path.is_dir() { std::fs::remove_dir_all(path)? } else { std::fs::remove_file(path)? }
    }
    check_free_space(directory, MIN_FREE_BYTES)?;
    Ok(lock)
}

/// Runs `handoff devnet`. The current executable must have the `node` subcommand for `application`.
pub fn run_devnet(
    arguments: DevnetArguments,
    application: Option<String>,
    build_action: Option<fn(u64) -> Action>,
) -> Result<()> {
    let DevnetArguments {
        validators,
        epoch_seconds,
        rate,
        churn,
        remote_signers,
        max_inactive_epochs,
        directory,
    } = arguments;
    ensure!(
        remote_signers <= validators,
        "--remote-signers is {remote_signers}, expected at most {validators}"
    );
    ensure!(epoch_seconds >= 0.1, "--epoch-seconds is {epoch_seconds}, expected at least 0.1");
    let mut parameters =
        Parameters { epoch_duration_ms: (epoch_seconds * 1000.0) as u64, ..Default::default() };
    parameters.validate().context("--epoch-seconds")?;
    parameters.max_inactive_epochs =
        max_inactive_epochs.unwrap_or(parameters.compute_default_inactive_epochs());
    parameters.validate().context("--max-inactive-epochs")?;
    let load = LoadSettings { rate: rate.into(), build_action, ..LoadSettings::default() };
    load.validate(0).context("--rate")?;
    let churn = ChurnSettings {
        joins: churn,
        leaves: churn,
        stake_changes: churn,
        delete_disks: true,
        ..Default::default()
    };
    let spec = NetworkSpec {
        protocol_version: Default::default(),
        application,
        chain_name: format!("devnet-{:08x}", rand::random::<u32>()),
        keys: KeySource { seed: rand::random() },
        parameters: Parameters {
            // The joiners of two epochs must stay below a third of the set.
            has_stake_limits: 6 * churn.joins < validators,
            ..parameters
        },
        stakes: StakeDistribution::default().compute_stakes(validators.into())?,
        load_account_count: load.accounts,
    };
    let _lock = prepare_directory(&directory)
        .with_context(|| format!("cannot use --directory {}", directory.display()))?;

    build_runtime(4)?.block_on(async {
        let interrupt = wait_for_interrupt()?;
        print_line(format_args!("Running the genesis ceremony of {validators} validators"));
        let cluster =
            Arc::new(LocalCluster::create(spec, &directory, &[std::env::current_exe()?])?);
        for local in &cluster.list_nodes()[..remote_signers.into()] {
            cluster.add_signer(local)?;
        }
        let result = tokio::select! {
            biased;
            () = interrupt => Ok(()),
            result = run_cluster(&cluster, load, churn) => result,
        };
        print_line("Stopping the nodes");
        result.and(cluster.stop_nodes().await)
    })
}

async fn run_cluster(
    cluster: &Arc<LocalCluster>,
    load: LoadSettings,
    churn: ChurnSettings,
) -> Result<()> {
    let network = &cluster.network;
    tokio::spawn(run_monitor(network.clone()));
    cluster.start_nodes(STARTUP_TIMEOUT).await?;
    network.wait_for_event(Event::new(Epoch(0), EventKind::EpochStart)).await;
    let mut progress =
        Progress { cluster, has_load: load.rate > 0.0, state: ProgressState::default() };
    progress.update_manifest()?;
    let directory = cluster.directory.display();
    // Churn must not retire the node whose URL is printed.
    let first_node = network.list_nodes()[0].clone();
    first_node.membership.lock().is_pinned = true;
    print_line(format_args!(
        "The chain is committing. Press Ctrl-C to stop it.\n  \
         API and status page  {}\n  All nodes            {directory}/{MANIFEST_FILE}\n  \
         A funded account     {directory}/{OWNER_KEY_FILE}\n  \
         For several nodes    export HANDOFF_GENESIS_HASH={}",
        first_node.client.get_url(),
        network.genesis.compute_hash()
    ));
    let load = Arc::new(Load::new(network.clone(), load, LoadShare::WHOLE)?);
    tokio::try_join!(
        load.run_load(Epoch(0), std::future::pending()),
        run_churn(network.clone(), cluster.clone(), churn, network.get_epoch().0..u64::MAX),
        progress.print_updates(),
    )?;
    Ok(())
}

#[derive(Default)]
struct ProgressState {
    last_event: Option<Event>,
    last_signed_epoch: Epoch,
    listed_pids: Vec<u32>,
    exited_pids: BTreeSet<u32>,
    committed_count: usize,
}

struct Progress<'a> {
    cluster: &'a LocalCluster,
    has_load: bool,
    state: ProgressState,
}

impl Progress<'_> {
    async fn print_updates(&mut self) -> Result<()> {
        let clock = self.cluster.network.clock;
        let mut summary_us = clock.get_time_us();
        loop {
            self.print_events();
            self.update_manifest()?;
            let elapsed_us = clock.get_time_us() - summary_us;
            if elapsed_us >= SUMMARY_INTERVAL_US {
                summary_us += elapsed_us;
                self.print_summary(elapsed_us);
                check_free_space(&self.cluster.directory, MIN_FREE_BYTES)?;
            }
            tokio::time::sleep(TICK).await;
        }
    }

    fn print_message(&self, epoch: Epoch, message: impl std::fmt::Display) {
        let seconds = self.cluster.network.clock.get_time_us() as f64 / 1e6;
        print_line(format_args!("{seconds:7.1} s  epoch {epoch}  {message}"));
    }

    fn print_events(&mut self) {
        let timeline = self.cluster.network.timeline.borrow();
        let get_delay_ms = |epoch, time_us: u64| {
            time_us
                .saturating_sub(timeline.find_event_us(epoch, EventKind::Freeze).unwrap_or(time_us))
                / 1000
        };
        let first_bound = self.state.last_event.map_or(Bound::Unbounded, Bound::Excluded);
        for (event, time_us) in timeline.events.range((first_bound, Bound::Unbounded)) {
            let (epoch, delay_ms) = (event.epoch, get_delay_ms(event.epoch, *time_us));
            let message = match event.kind {
                EventKind::EpochStart => continue,
                EventKind::Freeze => {
                    "freeze: the next validator set is fixed and its DKG starts".into()
                }
                EventKind::Transcript => {
                    format!("transcript committed {delay_ms} ms after the freeze")
                }
                EventKind::Switch => format!(
                    "handoff to epoch {} {delay_ms} ms after the freeze: {}",
                    epoch.next(),
                    self.describe_turnover(epoch)
                ),
            };
            self.print_message(epoch, message);
        }
        self.state.last_event = timeline.get_last_event();
        let first_epoch = self.state.last_signed_epoch.next();
        for (epoch, (time_us, _)) in timeline.first_checkpoints.range(first_epoch..) {
            let delay_ms = get_delay_ms(Epoch(epoch.0 - 1), *time_us);
            self.print_message(
                *epoch,
                format_args!("the new group key signed {delay_ms} ms after the freeze"),
            );
            self.state.last_signed_epoch = *epoch;
        }
    }

    fn describe_turnover(&self, epoch: Epoch) -> String {
        let nodes = self.cluster.network.list_nodes();
        let count_nodes = |predicate: fn(bool, bool) -> bool| {
            let is_member = |node: &Node, epoch| node.membership.lock().get_stake(epoch).0 > 0;
            nodes
                .iter()
                .filter(|node| predicate(is_member(node, epoch), is_member(node, epoch.next())))
                .count()
        };
        let joined = count_nodes(|was_member, is_member| is_member && !was_member);
        let left = count_nodes(|was_member, is_member| was_member && !is_member);
        format!("the devnet added {joined} and removed {left} validators")
    }

    fn print_summary(&mut self, elapsed_us: u64) {
        let network = &self.cluster.network;
        let submissions = std::mem::take(&mut *network.submissions.lock());
        let committed = submissions.iter().filter(|submission| {
            submission.kind == SubmissionKind::Transfer
                && submission
                    .acknowledgement
                    .as_ref()
                    .is_some_and(|response| !response.outcome.is_rejection())
        });
        let latency = Percentiles::compute(
            committed
                .map(|submission| submission.finished_us.saturating_sub(submission.scheduled_us)),
        );
        self.state.committed_count += latency.count;
        let message = match latency.p50_ms.zip(latency.p99_ms) {
            Some((p50_ms, p99_ms)) => format!(
                "{} transfers committed, {:.0}/s, p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms",
                self.state.committed_count,
                latency.count as f64 * 1e6 / elapsed_us as f64
            ),
            None if self.has_load => {
                format!("no transfer committed in {} s", elapsed_us / 1_000_000)
            }
            None => return,
        };
        self.print_message(network.get_epoch(), message);
    }

    /// Rewrites the manifest when a node has joined or retired, and reports exits.
    fn update_manifest(&mut self) -> Result<()> {
        let (mut pids, mut nodes) = (Vec::new(), Vec::new());
        for local in self.cluster.list_nodes() {
            let Some(pid) = local.get_process().map(|process| process.get_pid()) else { continue };
            if let Some(status) = local.find_unexpected_exit()
                && self.state.exited_pids.insert(pid)
            {
                let (name, log_path) = (&local.node.name, local.get_log_path());
                let message =
                    format!("{name} exited ({status}); its log is {}", log_path.display());
                self.print_message(self.cluster.network.get_epoch(), message);
            }
            pids.push(pid);
            nodes.push(local);
        }
        if pids == self.state.listed_pids {
            return Ok(());
        }
        let describe_node = |(local, pid): (&Arc<LocalNode>, &u32)| {
            serde_json::json!({
                "name": local.node.name,
                "api_url": local.node.client.get_url(),
                "pid": pid,
                "data_directory": local.data_directory,
                "command": local.command,
                "account": local.node.account,
                "peer_address": local.node.peer_address,
                "owner_key": local.directory.join(OWNER_KEY_FILE),
                "log": local.get_log_path(),
            })
        };
        let directory = &self.cluster.directory;
        let manifest = serde_json::json!({
            "format_version": 1,
            "genesis": directory.join(GENESIS_FILE),
            "owner_key": directory.join(OWNER_KEY_FILE),
            "nodes": nodes.iter().zip(&pids).map(describe_node).collect::<Vec<_>>(),
        });
        self.state.listed_pids = pids;
        Ok(write_json(&directory.join(MANIFEST_FILE), &manifest, WriteMode::Replace)?)
    }
}
