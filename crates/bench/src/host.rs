//! `handoff-bench host`: runs one host's nodes of a generated network, and applies the scenario's
//! faults to them.
//!
//! Hosts do not coordinate. Each learns the events, the set and the leader from its own nodes, and
//! makes the same seeded selection.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use handoff_api::Status;
use handoff_client::{NodeClient, get_unix_time_ms};
use handoff_devnet::{
    CONFIG_FILE, Event, EventKind, KeySource, Process, Signal, build_runtime, derive_generator,
    get_node_directory, get_node_name, is_process_paused, wait_for_interrupt,
};
use handoff_types::{AccountId, Epoch, Validator};

use crate::faults::{Candidate, select_nodes};
use crate::injector::{Effect, Injections, write_injection_file};
use crate::operator::{connect_to_node, wait_for_status};
use crate::remote::{InstallArguments, install_host, read_network};
use crate::scenario::{Fault, FaultAction, Scenario, Selector};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct HostArguments {
    #[command(flatten)]
    install: InstallArguments,
    /// The chain's epoch that is the scenario's epoch 0. Give `drive` the same.
    #[arg(long, default_value_t = 1)]
    first_epoch: u32,
    /// The program whose `node` subcommand runs the nodes [default: `handoff` beside this one, or
    /// this program for faults inside the process].
    #[arg(long)]
    node_program: Option<PathBuf>,
}

fn check_fault(fault: &Fault) -> Result<()> {
    ensure!(
        !matches!(
            fault.action,
            FaultAction::WipeDisk | FaultAction::RollbackDisk | FaultAction::Upgrade
        ),
        "action is {:?}, which only `run` supports",
        fault.action
    );
    ensure!(
        !matches!(fault.select, Selector::Joining | Selector::Leaving),
        "select is {:?}, which only `run` supports",
        fault.select
    );
    ensure!(
        fault.duration_epochs.is_none() || fault.action.requires_hooks(),
        "duration_epochs is set, but a stopped node reports no epoch: use duration_ms"
    );
    Ok(())
}

/// Repeats `request` while the node starts or catches up.
async fn retry_request<T, E>(request: impl AsyncFn() -> Result<T, E>) -> T {
    loop {
        match request().await {
            Ok(value) => return value,
            Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}

struct HostedNode<'a> {
    scenario: &'a Scenario,
    /// The account of each node of the network.
    accounts: &'a [AccountId],
    index: usize,
    directory: PathBuf,
    command: Vec<String>,
    client: NodeClient,
}

impl HostedNode<'_> {
    async fn wait_for_event(&self, event: Event) -> Status {
        retry_request(async || wait_for_status(&self.client, event).await).await
    }

    async fn start_process(&self) -> Result<Process> {
        Process::spawn(&self.command, &self.directory.join("node.log")).await
    }

    fn set_injections(&self, process: &Process, injections: &Injections) -> Result<()> {
        write_injection_file(&self.directory, injections)?;
        process.write_line("reload")
    }

    /// Returns whether the node has stopped itself as the leader between a switch and its boundary.
    async fn pause_in_overlap(
        &self,
        process: &Process,
        epoch: Epoch,
        number: usize,
    ) -> Result<bool> {
        self.set_injections(process, &[(number, Effect::PauseInOverlap)].into())?;
        let check_pause = async || is_process_paused(process.get_pid()).then_some(()).ok_or(());
        let has_paused = tokio::select! {
            () = retry_request(check_pause) => true,
            _ = self.wait_for_event(Event::new(epoch, EventKind::Switch)) => false,
        };
        self.set_injections(process, &Injections::new()).map(|()| has_paused)
    }

    /// Returns the indices of the selected nodes at the start of the fault.
    async fn wait_for_selection(&self, fault: &Fault, number: usize) -> Vec<usize> {
        let epoch_start = Event::new(fault.epoch, EventKind::EpochStart);
        let first_status = self.wait_for_event(epoch_start).await;
        // The set is read before the event, after which the chain may be stopped.
        let members = retry_request(async || self.client.get_epoch(fault.epoch).await).await;
        let describe_node = |&account: &AccountId| {
            let member = members.validators.iter().find(|member| member.account == account);
            let stake = member.map_or(0, |Validator { stake, .. }| stake.0);
            Candidate { account, stake, is_available: true, ..Candidate::default() }
        };
        let candidates: Vec<_> = self.accounts.iter().map(describe_node).collect();
        let status = if fault.offset_ms < 0 {
            let freeze_ms = first_status.epoch_start_timestamp_ms + first_status.epoch_duration_ms;
            let due_ms = freeze_ms.saturating_add_signed(fault.offset_ms);
            tokio::time::sleep(Duration::from_millis(due_ms.saturating_sub(get_unix_time_ms())))
                .await;
            self.wait_for_event(epoch_start).await
        } else {
            let mut status = self.wait_for_event(fault.get_start_event()).await;
            if fault.offset_ms > 0 {
                tokio::time::sleep(Duration::from_millis(fault.offset_ms.unsigned_abs())).await;
                status = self.wait_for_event(fault.get_start_event()).await;
            }
            status
        };
        let generator = &mut derive_generator(self.scenario.seed, "fault", number as u64);
        select_nodes(fault, &candidates, status.leader, generator)
    }

    async fn run_fault(&self, process: &mut Process, fault: &Fault, number: usize) -> Result<()> {
        let selected = tokio::select! {
            selected = self.wait_for_selection(fault, number) => selected,
            status = process.wait_for_exit() => bail!("the node exited by itself ({})", status?),
        };
        let is_selected = match fault.in_overlap {
            true => self.pause_in_overlap(process, fault.epoch, number).await?,
            false => selected.contains(&self.index),
        };
        if !is_selected {
            return Ok(());
        }
        let effect = fault.build_effect(KeySource { seed: self.scenario.seed }, selected);
        match (&effect, fault.action) {
            (Some(effect), _) => {
                self.set_injections(process, &[(number, effect.clone())].into())?
            }
            (None, FaultAction::Pause) => process.send_signal(Signal::STOP)?,
            (None, _) => process.send_signal(Signal::KILL)?,
        }
        let (unix_ms, name) = (get_unix_time_ms(), get_node_name(self.index));
        println!("{}", serde_json::json!({"unix_ms": unix_ms, "fault": number, "node": name}));
        match (fault.duration_ms, fault.get_end_event()) {
            (Some(duration_ms), _) => tokio::time::sleep(Duration::from_millis(duration_ms)).await,
            (None, Some(event)) => _ = self.wait_for_event(event).await,
            (None, None) => std::future::pending().await,
        }
        match (effect, fault.action) {
            (Some(_), _) => self.set_injections(process, &Injections::new()),
            (None, FaultAction::Pause) => process.send_signal(Signal::CONT),
            (None, _) => {
                process.wait_for_exit().await?;
                self.start_process().await.map(|restarted| *process = restarted)
            }
        }
    }

    /// Returns only with an error. A fault that is due during the node's previous one starts after it.
    async fn run_node(&self) -> Result<()> {
        let mut process = self.start_process().await?;
        let mut faults: Vec<_> = self.scenario.faults.iter().zip(1..).collect();
        faults.sort_by_key(|(fault, _)| (fault.get_start_event(), fault.offset_ms));
        for (fault, number) in faults {
            self.run_fault(&mut process, fault, number).await?;
        }
        bail!("the node exited by itself ({})", process.wait_for_exit().await?)
    }
}

/// Runs until SIGINT or SIGTERM, and prints one line of JSON for each fault that it applies.
pub fn run_host(arguments: HostArguments) -> Result<()> {
    let HostArguments { install, first_epoch, node_program } = arguments;
    let (mut scenario, layout, _) = read_network(&install.network)?;
    scenario.faults = scenario.list_faults_from(Epoch(first_epoch.into()));
    for (fault, number) in scenario.faults.iter().zip(1..) {
        check_fault(fault).with_context(|| format!("fault {number}"))?;
    }
    let program =
        node_program.map_or_else(|| crate::local::find_node_program(&scenario, None), Ok)?;
    let indices = layout.list_node_indices(&install.host)?;
    if !get_node_directory(&install.directory, indices[0]).join(CONFIG_FILE).exists() {
        install_host(&install)?;
    }
    let keys = KeySource { seed: scenario.seed };
    let derive_account = |index| keys.derive_owner_key(index).get_public_key();
    let (scenario, accounts) =
        (&scenario, &Vec::from_iter((0..layout.count_nodes()).map(derive_account)));
    let run_node = async |index| {
        let directory = get_node_directory(&install.directory, index);
        let config = directory.join(CONFIG_FILE);
        let (program, client) = (program.display().to_string(), connect_to_node(&config)?);
        let command = vec![program, "node".into(), "--config".into(), config.display().to_string()];
        let node = HostedNode { scenario, accounts, index, directory, command, client };
        node.run_node().await.with_context(|| node.directory.display().to_string())
    };
    build_runtime(1)?.block_on(async {
        tokio::select! {
            _ = wait_for_interrupt()? => Ok(()),
            result = try_join_all(indices.into_iter().map(run_node)) => result.map(drop),
        }
    })
}
