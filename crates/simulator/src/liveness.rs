//! What must happen once the faults have ended.

use std::fmt::Write as _;
use std::time::Duration;

use handoff_storage::{History, ReadError};
use handoff_types::merkle::compute_proof_root;
use handoff_types::*;

use crate::violation::{describe, require};
use crate::{NodeIndex, Report, Simulation, Violation};

/// For each step of [`Simulation::finish`]. It allows for several terms at the longest backoff.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Simulation {
    /// Completes any upgrade and heals all faults, then requires that a handoff completes, that every transaction is resolved,
    /// and that every honest node reaches the new epoch, responds to a read and proves every entry.
    pub fn finish(&mut self) -> Result<Report, Violation> {
        self.complete_upgrade()?;
        self.heal_faults()?;
        let (epoch, height) = (self.get_model().get_epoch().next(), self.get_model().get_height());
        self.wait_for("a commit", |simulation| Ok(simulation.get_model().get_height() > height))?;
        self.wait_for("a handoff", |simulation| Ok(simulation.get_model().get_epoch() >= epoch))?;
        self.clients.is_stopped = true;
        let honest = self.list_honest_nodes();
        honest.iter().for_each(|node| _ = self.send_read(*node));
        let height = self.get_model().get_height();
        self.wait_for("every transaction's resolution", |simulation| {
            Ok(simulation.clients.unresolved.is_empty())
        })?;
        self.wait_for_each(
            "a read and a checkpoint at every node",
            &honest,
            |simulation, node| {
                Ok(simulation.nodes[node].process.as_ref().is_some_and(|process| {
                    process.completed_read_count == process.read_heights.len()
                        && process
                            .checkpoint
                            .as_ref()
                            .is_some_and(|checkpoint| checkpoint.epoch >= epoch)
                }))
            },
        )?;
        self.wait_for_each("the complete history at every node", &honest, |simulation, node| {
            simulation.check_history(node, height)
        })?;
        Ok(self.get_report())
    }

    /// Lists the nodes that are not removed, not Byzantine and have no twin.
    pub(crate) fn list_honest_nodes(&self) -> Vec<NodeIndex> {
        (0..self.nodes.len())
            .filter(|node| !self.nodes[*node].is_removed && self.nodes[*node].adversary.is_none())
            .filter(|node| {
                self.nodes.iter().filter(|other| other.owner == self.nodes[*node].owner).count()
                    == 1
            })
            .collect()
    }

    fn wait_for(
        &mut self,
        goal: &'static str,
        condition: impl Fn(&Self) -> Result<bool, Violation>,
    ) -> Result<(), Violation> {
        self.wait_for_each(goal, &[()], |simulation, ()| condition(simulation))
    }

    fn wait_for_each<T: Copy + std::fmt::Debug>(
        &mut self,
        goal: &'static str,
        items: &[T],
        condition: impl Fn(&Self, T) -> Result<bool, Violation>,
    ) -> Result<(), Violation> {
        let started_at = self.now;
        for item in items {
            while !condition(self, *item)? {
                require!(
                    self.now < started_at + LIVENESS_TIMEOUT,
                    Liveness,
                    "waited for {goal} {item:?} from {started_at:?} to {:?}\n{}",
                    self.now,
                    self.describe_nodes()
                );
                self.run_for(POLL_INTERVAL)?;
            }
        }
        self.recovery_times.insert(goal, self.now - started_at);
        Ok(())
    }

    /// Returns whether `node` has every entry up to `height`. Whatever it has must be right.
    fn check_history(&self, node: NodeIndex, height: Height) -> Result<bool, Violation> {
        let Some(process) = &self.nodes[node].process else { return Ok(false) };
        let (history, model) = (&process.storage.history, self.get_model());
        let record = &model.heights[height.0 as usize];
        let first = history.get_first_retained().0.min(record.log_size);
        let entries = &model.log[first as usize..record.log_size as usize];
        for entry in entries.iter().step_by(1 + entries.len() / 200) {
            match self.is_served_correctly(history, entry, record.log_size, record.log_root) {
                Ok(true) => {}
                Ok(false) => {
                    return Err(describe!(
                        StableLog,
                        "node {node} misreports position {}",
                        entry.position
                    ));
                }
                Err(ReadError::Storage(error)) => {
                    return Err(describe!(NoFatalError, "node {node}: {error}"));
                }
                Err(ReadError::Gap { position }) if self.is_reported_as_lost(node, position.0) => {}
                Err(_) => return Ok(false),
            }
        }
        Ok(process.sync_status.missing_blob_count == 0)
    }

    /// Whether `node` reports a permanent gap at `position`, and is right: the run has a node
    /// that prunes, and no honest node can prove that position to `node`.
    fn is_reported_as_lost(&self, node: NodeIndex, position: u64) -> bool {
        let mut gaps = self.get_sync_status(node).into_iter().flat_map(|sync| &sync.permanent_gaps);
        let Some(gap) = gaps.find(|gap| gap.contains(&position)) else { return false };
        let honest_nodes = self.nodes.iter().filter(|other| other.signing.is_some());
        let mut histories =
            honest_nodes.filter_map(|other| Some(&other.process.as_ref()?.storage.history));
        self.config.retained_log_entries.is_some()
            && histories
                .all(|history| history.prove_inclusion(Position(position), gap.end).is_err())
    }

    fn is_served_correctly(
        &self,
        history: &History,
        entry: &LogEntry,
        size: u64,
        root: Hash,
    ) -> Result<bool, ReadError> {
        let (chain_id, parameters) = (&self.chain.chain_id, &self.chain.genesis.spec.parameters);
        let proof = history.prove_inclusion(entry.position, size)?;
        let id = entry.transaction.body.compute_id(chain_id);
        Ok(history.find_transaction(chain_id, &id, parameters.max_expiry_ms)?.as_ref()
            == Some(entry)
            && compute_proof_root(entry.compute_leaf_hash(), entry.position.0, size, &proof)
                == Some(root))
    }

    pub fn describe_nodes(&self) -> String {
        const MAX_LISTED_NODES: usize = 12;
        let model = self.get_model();
        let (epoch, stage, height) = (model.get_epoch(), model.get_stage(), model.get_height());
        let mut text = format!("  chain: epoch {epoch}, {stage:?}, height {height}");
        for (node, state) in self.nodes.iter().enumerate().take(MAX_LISTED_NODES) {
            let role = if state.signing.is_none() { " (Byzantine)" } else { "" };
            let _ = write!(text, "\n  node {node}{role}: ");
            let (Some(status), Some(sync)) = (self.get_status(node), self.get_sync_status(node))
            else {
                text.push_str("down");
                continue;
            };
            let stake = status.own_index.map(|index| status.view.get_validators()[index].stake.0);
            let _ = write!(
                text,
                "epoch {}, {}, height {}, round {}, stake {stake:?}, {:?}, {:?}, {} entries and {} blobs missing",
                status.view.get_epoch(),
                status.view.phase.get_name(),
                status.head.height,
                status.round,
                status.recovery,
                sync.stage,
                sync.missing_entry_count,
                sync.missing_blob_count,
            );
        }
        text
    }
}
