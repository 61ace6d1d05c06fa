//! Applies a scenario's faults to a local cluster and confirms that each took effect.
//!
//! At most one fault at a time stops a node. A selected leaver is not retired until its fault has
//! ended and it serves again.

mod actions;
mod selection;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use handoff_devnet::{
    Event, EventKind, LocalCluster, LocalNode, convert_to_ms, derive_generator, is_process_paused,
};
use handoff_types::{AccountId, Epoch};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::OwnedRwLockReadGuard;
use tokio::task::JoinSet;

pub use self::selection::{Candidate, select_nodes};
use crate::driver::print_progress;
use crate::injector::{
    COUNT_WRITE_INTERVAL, Effect, Injections, read_effect_count, write_injections,
};
use crate::probes::Probes;
use crate::report::{LeaderReport, find_maximum};
use crate::scenario::{Fault, FaultAction, Scenario, Selector};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const OVERLAP_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Serialize)]
pub struct FaultReport {
    /// The fault's position in the scenario, from 1.
    pub number: usize,
    pub action: FaultAction,
    pub nodes: Vec<String>,
    /// Of the epoch that was current at the start.
    pub stake_fraction: f64,
    /// Of the next epoch, with the stake changes so far. From 1/3 on, the gate waits for these nodes.
    pub incoming_stake_fraction: f64,
    /// In an upgrade, the stake that kept the old program, and the stake that returned to it once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub never_stake_fraction: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback_stake_fraction: Option<f64>,
    pub start_time_ms: Option<f64>,
    /// How long after its scheduled time it started.
    pub delay_ms: f64,
    pub end_time_ms: Option<f64>,
    /// The processes that were stopped, or the messages and clock readings that were altered.
    pub effect_count: u64,
    /// For each node, from the fault's end to its first response about the current epoch.
    pub time_to_serve_ms: Vec<Option<f64>>,
    pub max_time_to_serve_ms: Option<f64>,
    /// Each time for which one of its nodes led while the fault lasted.
    pub lead_durations_ms: Vec<f64>,
    pub max_lead_ms: Option<f64>,
    /// The longest time for which its nodes led one after another.
    pub max_consecutive_lead_ms: Option<f64>,
    #[serde(skip)]
    targets: Vec<Arc<LocalNode>>,
}

impl FaultReport {
    fn measure_leads(&mut self, leaders: &[LeaderReport]) {
        let Some(start_ms) = self.start_time_ms else { return };
        let (end_ms, mut consecutive_ms) = (self.end_time_ms.unwrap_or(f64::MAX), 0.0);
        for leader in leaders {
            let duration_ms =
                (leader.time_ms + leader.duration_ms).min(end_ms) - leader.time_ms.max(start_ms);
            let is_faulty = self.targets.iter().any(|target| target.node.account == leader.account);
            if is_faulty && duration_ms > 0.0 {
                consecutive_ms += duration_ms;
                self.lead_durations_ms.push(duration_ms);
                self.max_lead_ms = find_maximum([self.max_lead_ms, Some(duration_ms)]);
                self.max_consecutive_lead_ms =
                    find_maximum([self.max_consecutive_lead_ms, Some(consecutive_ms)]);
            } else {
                consecutive_ms = 0.0;
            }
        }
    }

    pub fn has_target(&self, account: &AccountId) -> bool {
        self.targets.iter().any(|local| local.node.account == *account)
    }

    pub fn find_error(&self) -> Option<String> {
        let cause = match self {
            Self { start_time_ms: None, .. } => "it never started",
            Self { nodes, .. } if nodes.is_empty() => "its selector matched no running node",
            Self { effect_count: 0, .. } => "its nodes sent nothing that it applies to",
            _ => return None,
        };
        Some(format!("fault {} ({:?}) did not take effect: {cause}", self.number, self.action))
    }
}

#[derive(Default)]
struct State {
    reports: Vec<FaultReport>,
    /// The indices of the nodes that a fault has killed or paused.
    stopped: BTreeSet<usize>,
    /// The indices of the nodes that never upgrade. They cannot retire, so churn keeps them.
    held_back: BTreeSet<usize>,
    injections: BTreeMap<usize, Injections>,
    last_end_us: u64,
    /// The reads of faulted nodes, and the faults that last to the end of the run.
    tasks: JoinSet<()>,
}

struct Target {
    local: Arc<LocalNode>,
    _retirement_guard: OwnedRwLockReadGuard<()>,
}

pub struct Faults {
    scenario: Scenario,
    cluster: Arc<LocalCluster>,
    probes: Arc<Probes>,
    upgrade_program: Option<PathBuf>,
    state: Mutex<State>,
}

impl Faults {
    pub fn new(
        scenario: &Scenario,
        cluster: Arc<LocalCluster>,
        probes: Arc<Probes>,
        upgrade_program: Option<PathBuf>,
    ) -> Self {
        let create_report = |(fault, number): (&Fault, usize)| FaultReport {
            number,
            action: fault.action,
            nodes: Vec::new(),
            stake_fraction: 0.0,
            incoming_stake_fraction: 0.0,
            never_stake_fraction: None,
            rollback_stake_fraction: None,
            start_time_ms: None,
            delay_ms: 0.0,
            end_time_ms: None,
            effect_count: 0,
            time_to_serve_ms: Vec::new(),
            max_time_to_serve_ms: None,
            lead_durations_ms: Vec::new(),
            max_lead_ms: None,
            max_consecutive_lead_ms: None,
            targets: Vec::new(),
        };
        let reports = scenario.faults.iter().zip(1..).map(create_report).collect();
        let state = Mutex::new(State { reports, ..State::default() });
        Self { scenario: scenario.clone(), cluster, probes, upgrade_program, state }
    }

    pub fn get_last_end_us(&self) -> u64 {
        self.state.lock().last_end_us
    }

    /// Whether an active fault or an outdated program may keep the node from serving.
    pub fn is_unavailable(&self, local: &LocalNode) -> bool {
        if self.is_outdated(local) {
            return true;
        }
        let (state, index) = (self.state.lock(), local.node.index);
        let mut effects = state.injections.get(&index).into_iter().flat_map(BTreeMap::values);
        state.stopped.contains(&index) || effects.any(Effect::may_prevent_serving)
    }

    pub async fn collect_reports(&self, leaders: &[LeaderReport]) -> Vec<FaultReport> {
        tokio::time::sleep(2 * COUNT_WRITE_INTERVAL).await;
        let mut reports = self.state.lock().reports.clone();
        for report in reports.iter_mut().filter(|report| report.action.requires_hooks()) {
            let read_count =
                |local: &Arc<LocalNode>| read_effect_count(&local.directory, report.number);
            report.effect_count = report.targets.iter().map(read_count).sum();
        }
        reports.iter_mut().for_each(|report| report.measure_leads(leaders));
        reports
    }

    /// Returns once every fault has started, and those that end within the run have ended.
    pub async fn run_schedule(self: &Arc<Self>) -> Result<()> {
        let mut tasks = JoinSet::new();
        for (mut fault, number) in self.scenario.faults.iter().cloned().zip(1..) {
            let faults = self.clone();
            tasks.spawn(async move {
                if fault.in_activation {
                    fault.epoch = faults.wait_for_selection(fault.epoch).await;
                }
                faults.run_fault(&fault, number).await.with_context(|| format!("fault {number}"))
            });
        }
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        Ok(())
    }

    fn select_targets(
        &self,
        fault: &Fault,
        number: usize,
        leader: Option<AccountId>,
    ) -> Vec<Target> {
        let (network, nodes) = (&self.cluster.network, self.cluster.list_nodes());
        let (epoch, state) = (network.get_epoch(), self.state.lock());
        let describe_node = |local: &Arc<LocalNode>| {
            let membership = local.node.membership.lock();
            Candidate {
                account: local.node.account,
                stake: membership.get_stake(epoch).0,
                outgoing_stake: membership.get_stake(fault.epoch).0,
                incoming_stake: membership.get_stake(fault.epoch.next()).0,
                is_joining: membership.is_joining || membership.get_pending_stake().0 > 0,
                is_leaving: membership.is_leaving,
                is_available: local.get_process().is_some()
                    && !state.stopped.contains(&local.node.index),
            }
        };
        let candidates: Vec<_> = nodes.iter().map(describe_node).collect();
        let generator = &mut derive_generator(self.scenario.seed, "fault", number as u64);
        let lock_node = |index: usize| {
            let _retirement_guard = nodes[index].retirement_lock.clone().try_read_owned().ok()?;
            Some(Target { local: nodes[index].clone(), _retirement_guard })
        };
        select_nodes(fault, &candidates, leader, generator)
            .into_iter()
            .filter_map(lock_node)
            .collect()
    }

    /// Copies disks at the start of the epoch before the fault's. Returns the targets if they do
    /// not depend on the time of the fault; otherwise it copies every node's disk.
    async fn back_up_disks(&self, fault: &Fault, number: usize) -> Result<Option<Vec<Target>>> {
        let event = Event::new(Epoch(fault.epoch.0.saturating_sub(1)), EventKind::EpochStart);
        self.cluster.network.wait_for_event(event).await;
        let is_fixed = !fault.include_leader
            && matches!(fault.select, Selector::Random | Selector::Largest | Selector::Smallest);
        let every_node = Fault {
            select: Selector::All,
            count: None,
            stake_fraction: None,
            include_leader: false,
            ..fault.clone()
        };
        let targets = self.select_targets(if is_fixed { fault } else { &every_node }, number, None);
        for Target { local, .. } in &targets {
            local.node.membership.lock().is_pinned |= is_fixed;
        }
        for Target { local, .. } in &targets {
            self.wait_to_stop(local).await;
            actions::back_up_disk(local, number).await?;
            self.state.lock().stopped.remove(&local.node.index);
        }
        Ok(is_fixed.then_some(targets))
    }

    /// Marks the node as stopped, once nothing else has stopped it.
    async fn wait_to_stop(&self, local: &LocalNode) {
        while !self.state.lock().stopped.insert(local.node.index) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The overlap is shorter than a status poll, so the leader stops itself. Returns its account.
    async fn pause_leader_in_overlap(&self, number: usize) -> Result<AccountId> {
        let (nodes, timeout) = (self.cluster.list_nodes(), self.scenario.get_timeout());
        let set_injections = |effect: Option<Effect>| {
            let nodes = self.cluster.list_nodes();
            nodes.iter().try_for_each(|local| self.set_injection(local, number, effect.clone()))
        };
        let is_paused = |local: &&Arc<LocalNode>| {
            local.get_process().is_some_and(|process| is_process_paused(process.get_pid()))
                && !self.state.lock().stopped.contains(&local.node.index)
        };
        let find_leader = async {
            loop {
                match nodes.iter().find(is_paused) {
                    Some(local) => return local.node.account,
                    None => tokio::time::sleep(OVERLAP_POLL_INTERVAL).await,
                }
            }
        };
        set_injections(Some(Effect::PauseInOverlap))?;
        let leader = tokio::time::timeout(timeout, find_leader).await;
        set_injections(None)?;
        leader.with_context(|| format!("no leader reached an overlap within {timeout:?}"))
    }

    async fn run_fault(self: &Arc<Self>, fault: &Fault, number: usize) -> Result<()> {
        let (network, clock) = (&self.cluster.network, self.cluster.network.clock);
        let early_targets = match fault.action {
            FaultAction::RollbackDisk => self.back_up_disks(fault, number).await?,
            _ => None,
        };
        let due_us = network.wait_for_trigger(fault.get_start_event(), fault.offset_ms).await;
        if fault.action == FaultAction::Upgrade {
            return self.run_upgrade(fault, number, due_us).await;
        }
        let leader = match fault.in_overlap {
            true => Some(self.pause_leader_in_overlap(number).await?),
            false => network.get_leader(),
        };
        let mut targets =
            early_targets.unwrap_or_else(|| self.select_targets(fault, number, leader));
        // If another fault has just stopped the leader, this one is for its successor.
        let deadline_us = due_us + self.scenario.get_timeout().as_micros() as u64;
        while targets.is_empty() && fault.requires_leader() && clock.get_time_us() < deadline_us {
            tokio::time::sleep(POLL_INTERVAL).await;
            targets = self.select_targets(fault, number, network.get_leader());
        }
        if !fault.action.requires_hooks() {
            targets.retain(|target| self.state.lock().stopped.insert(target.local.node.index));
        }
        let nodes: Vec<_> = targets.iter().map(|target| target.local.clone()).collect();
        let start_us = self.record_start(fault, number, &nodes, due_us);
        self.apply_fault(fault, number, &nodes).await?;

        let (probes, probed_nodes) = (self.probes.clone(), nodes.clone());
        let reads = self.state.lock().tasks.spawn(async move {
            join_all(probed_nodes.iter().map(|local| probes.run_faulted_reads(&local.node))).await;
        });
        if !self.wait_for_end(fault, start_us).await {
            self.state.lock().tasks.spawn(async move {
                let _targets = targets;
                std::future::pending().await
            });
            return Ok(());
        }
        reads.abort();
        let end_us = clock.get_time_us();
        try_join_all(nodes.iter().map(|local| self.undo_fault(fault, number, local))).await?;
        let times_ms =
            join_all(nodes.iter().map(|local| self.measure_recovery(local, end_us))).await;
        let max_ms = find_maximum(times_ms.iter().copied());
        let suffix =
            max_ms.map(|ms| format!("; its nodes served after {ms:.0} ms")).unwrap_or_default();
        print_progress(clock, format_args!("fault {number} has ended{suffix}"));
        let report = &mut self.state.lock().reports[number - 1];
        report.end_time_ms = Some(convert_to_ms(end_us));
        (report.time_to_serve_ms, report.max_time_to_serve_ms) = (times_ms, max_ms);
        Ok(())
    }

    fn record_start(
        &self,
        fault: &Fault,
        number: usize,
        nodes: &[Arc<LocalNode>],
        due_us: u64,
    ) -> u64 {
        let (clock, epoch) = (self.cluster.network.clock, self.cluster.network.get_epoch());
        let sum_stake = |nodes: &[Arc<LocalNode>], epoch| -> f64 {
            nodes.iter().map(|local| local.node.membership.lock().get_stake(epoch).0 as f64).sum()
        };
        let [stake_fraction, incoming_stake_fraction] = [epoch, epoch.next()]
            .map(|epoch| sum_stake(nodes, epoch) / sum_stake(&self.cluster.list_nodes(), epoch));
        let incoming_percent = incoming_stake_fraction * 100.0;
        let (action, count, percent) = (fault.action, nodes.len(), stake_fraction * 100.0);
        print_progress(
            clock,
            format_args!(
                "fault {number}: {action:?} on {count} nodes with {percent:.1}% of stake, and \
                 {incoming_percent:.1}% of the next set's"
            ),
        );
        let (start_us, state) = (clock.get_time_us(), &mut *self.state.lock());
        let report = &mut state.reports[number - 1];
        report.nodes = nodes.iter().map(|local| local.node.name.clone()).collect();
        (report.targets, report.stake_fraction) = (nodes.to_vec(), stake_fraction);
        report.incoming_stake_fraction = incoming_stake_fraction;
        report.start_time_ms = Some(convert_to_ms(start_us));
        report.delay_ms = convert_to_ms(start_us.saturating_sub(due_us));
        state.last_end_us = state.last_end_us.max(start_us + fault.duration_ms.unwrap_or(0) * 1000);
        start_us
    }

    /// Returns `false` if the fault outlasts the run: it has no duration, or ends more than the
    /// scenario's timeout after the last handoff.
    async fn wait_for_end(&self, fault: &Fault, start_us: u64) -> bool {
        let network = &self.cluster.network;
        let last_event = Event::new(Epoch(self.scenario.handoffs), EventKind::EpochStart);
        if let Some(event) = fault.get_end_event().filter(|event| *event <= last_event) {
            network.wait_for_trigger(event, fault.offset_ms).await;
            return true;
        }
        let Some(end_us) = fault.duration_ms.map(|duration_ms| start_us + duration_ms * 1000)
        else {
            return false;
        };
        let timeout_us = self.scenario.get_timeout().as_micros() as u64;
        tokio::select! {
            () = network.clock.sleep_until(end_us) => return true,
            last_us = network.wait_for_event(last_event) => if end_us > last_us + timeout_us { return false },
        }
        network.clock.sleep_until(end_us).await;
        true
    }

    fn set_injection(
        &self,
        local: &LocalNode,
        number: usize,
        effect: Option<Effect>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        let injections = state.injections.entry(local.node.index).or_default();
        injections.remove(&number);
        injections.extend(effect.map(|effect| (number, effect)));
        write_injections(local, injections)
    }

    async fn apply_fault(
        &self,
        fault: &Fault,
        number: usize,
        nodes: &[Arc<LocalNode>],
    ) -> Result<()> {
        let indices = nodes.iter().map(|local| local.node.index);
        let Some(effect) = fault.build_effect(self.cluster.network.keys, indices) else {
            return self.stop_nodes(fault.action, number, nodes).await;
        };
        nodes.iter().try_for_each(|local| self.set_injection(local, number, Some(effect.clone())))
    }

    async fn stop_nodes(
        &self,
        action: FaultAction,
        number: usize,
        nodes: &[Arc<LocalNode>],
    ) -> Result<()> {
        match action {
            FaultAction::Pause => actions::pause_nodes(nodes).await?,
            _ => actions::kill_nodes(nodes).await?,
        }
        for local in nodes {
            match action {
                FaultAction::WipeDisk => actions::wipe_disk(local).await?,
                FaultAction::RollbackDisk => actions::restore_disk(local, number).await?,
                _ => {}
            }
        }
        self.state.lock().reports[number - 1].effect_count = nodes.len() as u64;
        Ok(())
    }

    async fn undo_fault(&self, fault: &Fault, number: usize, local: &LocalNode) -> Result<()> {
        match fault.action {
            action if action.requires_hooks() => return self.set_injection(local, number, None),
            FaultAction::Pause => actions::resume_node(local)?,
            _ => _ = local.start_process().await?,
        }
        let is_held_back = self.state.lock().held_back.contains(&local.node.index);
        local.node.membership.lock().is_pinned = is_held_back;
        self.state.lock().stopped.remove(&local.node.index);
        Ok(())
    }

    /// Returns `None` if another fault intervenes or the scenario's timeout passes.
    async fn measure_recovery(&self, local: &LocalNode, end_us: u64) -> Option<f64> {
        let wait_for_other_fault = async {
            while !self.is_unavailable(local) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = self.probes.wait_until_serving(&local.node) => {
                Some(convert_to_ms(self.cluster.network.clock.get_time_us() - end_us))
            }
            _ = tokio::time::timeout(self.scenario.get_timeout(), wait_for_other_fault) => None,
        }
    }
}
