//! The action `upgrade`: the nodes restart with another program, one after another.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use handoff_devnet::{
    Event, EventKind, Generator, LocalNode, Timeline, convert_to_ms, derive_generator,
};
use handoff_types::{Epoch, ProtocolVersion};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;

use super::{Faults, POLL_INTERVAL};
use crate::driver::print_progress;
use crate::report::find_maximum;
use crate::scenario::Fault;

/// The nodes that restart at once have at most this part of the stake, unless they are only one.
const MAX_RESTARTING_STAKE_FRACTION: f64 = 0.1;
const RESTART_PERMIT_COUNT: u32 = 1000;
/// A handoff whose support fails completes under the old version, and a later one activates the new.
const MAX_HANDOFFS_UNTIL_ACTIVATION: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plan {
    Never,
    /// Each time is a fraction of the fault's duration. The program alternates, from the new one on.
    Once([f64; 1]),
    Rollback([f64; 3]),
}

impl Plan {
    fn get_restart_times(&self) -> &[f64] {
        match self {
            Self::Never => &[],
            Self::Once(times) => times,
            Self::Rollback(times) => times,
        }
    }
}

/// `stake_fractions` has 0 for a node that must simply upgrade. A node goes back in the first half,
/// which precedes the activation.
fn plan_restarts(fault: &Fault, stake_fractions: &[f64], generator: &mut Generator) -> Vec<Plan> {
    let mut indices = Vec::from_iter(0..stake_fractions.len());
    indices.shuffle(generator);
    let mut remaining = [fault.never_stake_fraction, fault.rollback_stake_fraction];
    let mut plans = vec![Plan::Never; indices.len()];
    for index in indices {
        let fraction = stake_fractions[index];
        let group = remaining.iter().position(|remaining| fraction > 0.0 && fraction <= *remaining);
        group.inspect(|group| remaining[*group] -= fraction);
        plans[index] = match group {
            Some(0) => Plan::Never,
            Some(_) => Plan::Rollback(
                [0.0..0.25, 0.35..0.5, 0.5..1.0].map(|range| generator.random_range(range)),
            ),
            None => Plan::Once([generator.random()]),
        };
    }
    plans
}

impl Faults {
    /// Whether the node runs a program that lacks the chain's version.
    pub fn is_outdated(&self, local: &LocalNode) -> bool {
        let has_activated = self.cluster.network.timeline.borrow().find_activation().is_some();
        has_activated && local.get_executable().is_none()
    }

    /// Returns the first epoch from `first_epoch` on whose freeze selects a new version.
    pub(super) async fn wait_for_selection(&self, first_epoch: Epoch) -> Epoch {
        let find_epoch = |timeline: &Timeline| {
            // A short handoff may fall between two status polls.
            let activating_epoch = timeline.find_activation().map(|(epoch, _)| Epoch(epoch.0 - 1));
            timeline.selecting_epochs.range(first_epoch..).next().copied().or(activating_epoch)
        };
        self.cluster.network.wait_for_timeline(find_epoch).await
    }

    /// Returns the time from the node's stop until it serves again.
    async fn restart_node(
        &self,
        local: &LocalNode,
        executable: Option<&Path>,
    ) -> Result<Option<f64>> {
        self.wait_to_stop(local).await;
        let stop_us = self.cluster.network.clock.get_time_us();
        if let Some(process) = local.take_process() {
            process.terminate(self.scenario.get_timeout()).await?;
        }
        local.set_executable(executable.map(Into::into));
        local.start_process().await?;
        self.state.lock().stopped.remove(&local.node.index);
        Ok(self.measure_recovery(local, stop_us).await)
    }

    pub(super) async fn run_upgrade(
        &self,
        fault: &Fault,
        number: usize,
        due_us: u64,
    ) -> Result<()> {
        let (network, clock) = (&self.cluster.network, self.cluster.network.clock);
        let program = self.upgrade_program.as_deref().context("--upgrade-program is missing")?;
        self.cluster.set_joiner_executable(program.into());
        let mut nodes = self.cluster.list_nodes();
        nodes.retain(|local| local.get_executable().is_none());
        let get_stake = |local: &Arc<LocalNode>| {
            let membership = local.node.membership.lock();
            (membership.get_stake(network.get_epoch()).0 as f64, membership.is_leaving)
        };
        let stakes: Vec<_> = nodes.iter().map(get_stake).collect();
        let total_stake: f64 = stakes.iter().map(|(stake, _)| stake).sum();
        let staying_fractions: Vec<_> = (stakes.iter())
            .map(|(stake, is_leaving)| if *is_leaving { 0.0 } else { stake / total_stake })
            .collect();
        let generator = &mut derive_generator(self.scenario.seed, "fault", number as u64);
        let plans = plan_restarts(fault, &staying_fractions, generator);
        let (mut upgraded_nodes, mut group_fractions) = (Vec::new(), [0.0; 2]);
        for ((local, plan), fraction) in nodes.iter().zip(&plans).zip(&staying_fractions) {
            upgraded_nodes.extend((*plan != Plan::Never).then(|| local.clone()));
            match plan {
                Plan::Never => {
                    group_fractions[0] += fraction;
                    self.state.lock().held_back.insert(local.node.index);
                    local.node.membership.lock().is_pinned = true;
                }
                Plan::Rollback(_) => group_fractions[1] += fraction,
                Plan::Once(_) => {}
            }
        }
        let start_us = self.record_start(fault, number, &upgraded_nodes, due_us);
        let permits = &Semaphore::new(RESTART_PERMIT_COUNT as usize);
        let run_plan =
            async |((local, plan), (stake, _)): ((&Arc<LocalNode>, &Plan), &(f64, bool))| {
                let share = (stake / total_stake / MAX_RESTARTING_STAKE_FRACTION).min(1.0);
                let mut times_ms = Vec::new();
                for (step, time) in plan.get_restart_times().iter().enumerate() {
                    let delay_us = time * fault.duration_ms.unwrap_or_default() as f64 * 1000.0;
                    clock.sleep_until(start_us + delay_us as u64).await;
                    let _permit = permits
                        .acquire_many((share * f64::from(RESTART_PERMIT_COUNT)) as u32)
                        .await?;
                    let _retirement_guard = local.retirement_lock.read().await;
                    if network.list_nodes().iter().any(|node| node.index == local.node.index) {
                        let executable = step.is_multiple_of(2).then_some(program);
                        times_ms.push(self.restart_node(local, executable).await?);
                    }
                }
                anyhow::Ok(times_ms)
            };
        let times_ms =
            try_join_all(nodes.iter().zip(&plans).zip(&stakes).map(run_plan)).await?.concat();
        print_progress(
            clock,
            format_args!("fault {number} has restarted {} processes", times_ms.len()),
        );
        {
            let report = &mut self.state.lock().reports[number - 1];
            report.end_time_ms = Some(convert_to_ms(clock.get_time_us()));
            report.effect_count = times_ms.len() as u64;
            report.max_time_to_serve_ms = find_maximum(times_ms.iter().copied());
            report.time_to_serve_ms = times_ms;
            [report.never_stake_fraction, report.rollback_stake_fraction] =
                group_fractions.map(Some);
        }
        self.wait_for_activation().await
    }

    /// Returns at the end of the activating handoff's window, which may follow the scenario's last.
    async fn wait_for_activation(&self) -> Result<()> {
        let network = &self.cluster.network;
        let last_epoch = Epoch(network.get_epoch().0 + MAX_HANDOFFS_UNTIL_ACTIVATION);
        let wait = network.wait_for_timeline(|timeline| {
            let activation = timeline.find_activation();
            (activation.is_some() || timeline.get_epoch() >= last_epoch).then_some(activation)
        });
        let epoch_duration = Duration::from_micros(network.get_epoch_duration_us());
        let timeout =
            (epoch_duration + self.scenario.get_timeout()) * MAX_HANDOFFS_UNTIL_ACTIVATION as u32;
        let (epoch, version) =
            tokio::time::timeout(timeout, wait).await.ok().flatten().with_context(|| {
                format!("no new protocol version was active by epoch {}", network.get_epoch())
            })?;
        print_progress(network.clock, format_args!("epoch {epoch} has protocol version {version}"));
        let switch_us = network.wait_for_event(Event::new(epoch, EventKind::EpochStart)).await;
        network.clock.sleep_until(crate::latency::compute_window(switch_us).end).await;
        Ok(())
    }

    /// Fails unless each running node with the old program says that it needs the chain's version.
    pub async fn check_outdated_nodes(&self) -> Result<()> {
        let Some((_, version)) = self.cluster.network.timeline.borrow().find_activation() else {
            return Ok(());
        };
        let mut nodes = self.cluster.list_nodes();
        nodes.retain(|local| {
            self.is_outdated(local) && !self.state.lock().stopped.contains(&local.node.index)
        });
        try_join_all(nodes.iter().map(|local| self.check_refusal(local, version))).await.map(drop)
    }

    async fn check_refusal(&self, local: &LocalNode, version: ProtocolVersion) -> Result<()> {
        let (name, client) = (&local.node.name, &local.node.client);
        let wait = async {
            while !client.get_status().await.is_ok_and(|status| {
                status.protocol.is_some_and(|protocol| protocol.required_version == Some(version))
            }) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(self.scenario.get_timeout(), wait).await;
        result
            .with_context(|| format!("{name} does not report that it needs version {version}"))?;
        let (result, release) = (client.get_current_epoch().await, version.format_first_release());
        let response =
            result.map_or_else(|error| error.to_string(), |info| format!("epoch {}", info.epoch));
        ensure!(
            response.contains(&release),
            "{name} responds with {response:?}, expected release {release}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_group_has_at_most_its_stake_and_no_leaver() {
        let fault: Fault = toml::from_str(
            "epoch = 0\nat = 'freeze'\naction = 'upgrade'\nselect = 'all'\n\
             never_stake_fraction = 0.1\nrollback_stake_fraction = 0.05",
        )
        .unwrap();
        let fractions = [[0.0; 10], [0.015; 10], [0.015; 10], [0.07; 10]].concat();
        for seed in 0..20 {
            let plans = plan_restarts(&fault, &fractions, &mut derive_generator(seed, "test", 0));
            let sum_stake = |restart_count| {
                let members = plans.iter().zip(&fractions);
                let group =
                    members.filter(|(plan, _)| plan.get_restart_times().len() == restart_count);
                group.map(|(_, fraction)| fraction).sum::<f64>()
            };
            assert!((0.084..=0.1001).contains(&sum_stake(0)), "seed {seed}: {plans:?}");
            assert!((0.034..=0.0501).contains(&sum_stake(3)), "seed {seed}: {plans:?}");
            assert!(plans[..10].iter().all(|plan| matches!(plan, Plan::Once(_))), "seed {seed}");
            assert!(plans.iter().all(|plan| plan.get_restart_times().is_sorted()), "seed {seed}");
        }
    }
}
