//! Nodes that take no part in a recovery with a loss, and start after it.
//!
//! Validators 0 to 2 recover the chain from their backups. Validator 3 is the straggler.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{Commit, Cursor, ErrorCode};
use handoff_devnet::{CONFIG_FILE, LocalNode, NodePool};
use handoff_node::files::{Config, Role, WriteMode};
use handoff_types::{Epoch, Position};
use serde_json::Value;

use crate::cluster::{Cluster, LONG_EPOCH_MS, SHORT_EPOCH_MS, get_error_code, wait_until};
use crate::command::run_command;
use crate::health::wait_for_status;
use crate::recovery::{copy_directory, kill_nodes, restore_backups, start_nodes};
use crate::retention::enable_pruning;

const PARTICIPANT_COUNT: usize = 3;
const REPORTS: &str = "../../0.json ../../1.json ../../2.json";

struct Incident {
    cluster: Cluster,
    kept_commits: Vec<Commit>,
}

async fn wait_for_entry(local: &LocalNode, commit: &Commit) -> Result<()> {
    let node = &local.node.client;
    wait_until(async || {
        node.get_entry(commit.position).await.is_ok_and(|entry| entry.commit.id == commit.id)
    })
    .await
    .with_context(|| format!("{} does not serve {commit:?}", local.node.name))
}

async fn wait_for_readiness(local: &LocalNode) -> Result<()> {
    wait_for_status(&local.node.client, |status| status.is_ready).await.map(drop)
}

/// Checks that the process exits, and has recorded a conflict.
async fn wait_for_conflict(local: &LocalNode) -> Result<()> {
    wait_until(async || local.find_unexpected_exit().is_some()).await?;
    local.take_process();
    let log = std::fs::read_to_string(local.get_log_path())?;
    assert!(local.data_directory.join("history/conflict").exists(), "{log}");
    Ok(())
}

/// Follows the runbook's "Conflicting log".
async fn restart_with_empty_directory(local: &LocalNode) -> Result<()> {
    std::fs::remove_dir_all(&local.data_directory)?;
    std::fs::remove_file(local.directory.join("node.key.counter")).ok();
    local.start_process().await.map(drop)
}

impl Incident {
    /// The straggler is stopped, and its head is below those of the participants' backups.
    async fn create(epoch_duration_ms: u64) -> Result<Self> {
        let cluster = Cluster::start(epoch_duration_ms).await?;
        let mut kept_commits = cluster.commit_transfers(1..5).await?;
        let (participants, stragglers) = cluster.nodes.split_at(PARTICIPANT_COUNT);
        for commit in &kept_commits {
            wait_for_entry(&stragglers[0], commit).await?;
        }
        kill_nodes(stragglers).await?;
        kept_commits.extend(cluster.commit_transfers(5..9).await?);
        for local in participants {
            for commit in &kept_commits {
                wait_for_entry(local, commit).await?;
            }
        }
        cluster.local.stop_nodes().await?;
        for local in participants {
            copy_directory(&local.data_directory, &local.directory.join("backup"))?;
        }
        start_nodes(participants).await?;
        for local in participants {
            wait_for_readiness(local).await?;
        }
        Ok(Self { cluster, kept_commits })
    }

    fn get_participants(&self) -> &[Arc<LocalNode>] {
        &self.cluster.nodes[..PARTICIPANT_COUNT]
    }

    fn get_straggler(&self) -> &Arc<LocalNode> {
        &self.cluster.nodes[PARTICIPANT_COUNT]
    }

    /// Returns a stopped observer with an empty data directory.
    async fn create_observer(&self) -> Result<Arc<LocalNode>> {
        self.cluster.local.acquire_node().await?;
        let local = self.cluster.local.list_nodes().pop().context("the cluster has no node")?;
        kill_nodes(std::slice::from_ref(&local)).await?;
        std::fs::remove_dir_all(&local.data_directory)?;
        let path = local.directory.join(CONFIG_FILE);
        Config { role: Role::Observer, ..Config::read(&path)? }.write(&path, WriteMode::Replace)?;
        Ok(local)
    }

    /// Commits a transfer that no backup has, waits until `holder` serves it, and stops all nodes.
    async fn commit_discarded_transfer(&self, holder: &LocalNode) -> Result<Commit> {
        let commit = self.cluster.commit_transfers(9..10).await?[0].clone();
        wait_for_entry(holder, &commit).await?;
        self.cluster.local.stop_nodes().await.map(|()| commit)
    }

    /// Restores the participants' backups and returns their plan.
    async fn plan_recovery(&self) -> Result<Value> {
        restore_backups(self.get_participants())?;
        for (index, local) in self.get_participants().iter().enumerate() {
            let arguments = format!("recover report --output ../../{index}.json");
            run_command(&local.directory, &arguments, 0).await?;
        }
        run_command(&self.cluster.nodes[0].directory, &format!("recover plan {REPORTS}"), 0).await
    }

    /// Applies `plan` on the participants, starts them and waits until they are ready.
    async fn resume_chain(&self, plan: &Value) -> Result<()> {
        let plan_hash = plan["plan_hash"].as_str().context("the plan has no plan_hash")?;
        let arguments = format!("recover apply {REPORTS} --plan-hash {plan_hash} --accept-loss");
        for local in self.get_participants() {
            run_command(&local.directory, &arguments, 0).await?;
        }
        start_nodes(self.get_participants()).await?;
        for local in self.get_participants() {
            wait_for_readiness(local).await?;
        }
        Ok(())
    }

    /// Checks that `local` serves the kept transfers and a new one with `nonce`, and that it refuses
    /// a cursor after `discarded`.
    async fn assert_recovered_log(
        &self,
        local: &LocalNode,
        discarded: &Commit,
        nonce: u64,
    ) -> Result<()> {
        wait_for_readiness(local).await?;
        let new_commits = self.cluster.commit_transfers(nonce..nonce + 1).await?;
        for commit in self.kept_commits.iter().chain(&new_commits) {
            wait_for_entry(local, commit).await?;
        }
        let node = &local.node.client;
        assert_ne!(node.get_entry(discarded.position).await?.commit.id, discarded.id);
        let cursor = Cursor { position: discarded.position.next(), generation: 0 };
        let page = node.get_log(cursor, 1, Duration::ZERO).await;
        assert_eq!(get_error_code(page), Some(ErrorCode::HistoryReplaced));
        Ok(())
    }

    /// Kills a participant, so that the next commit needs the vote of the straggler.
    async fn assert_straggler_votes(&self) -> Result<()> {
        kill_nodes(&self.cluster.nodes[1..2]).await?;
        self.cluster.commit_transfers(100..101).await?;
        self.cluster.local.check_processes()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_below_and_at_the_branch_follow_the_generation() -> Result<()> {
    let incident = Incident::create(LONG_EPOCH_MS).await?;
    let observer = incident.create_observer().await?;
    let discarded = incident.commit_discarded_transfer(&incident.cluster.nodes[0]).await?;
    let plan = incident.plan_recovery().await?;
    let has_plan_height = |index: &usize| plan["reports"][index]["height"] == plan["height"];
    let highest_index = (0..PARTICIPANT_COUNT).find(has_plan_height).context("no such report")?;
    let highest = &incident.cluster.nodes[highest_index];
    copy_directory(&highest.data_directory, &observer.data_directory)?;

    let stragglers = [incident.get_straggler().clone(), observer];
    start_nodes(&stragglers).await?;
    incident.resume_chain(&plan).await?;
    for (local, nonce) in stragglers.iter().zip(10..) {
        incident.assert_recovered_log(local, &discarded, nonce).await?;
    }
    incident.assert_straggler_votes().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_beyond_the_branch_stops_and_then_votes_from_an_empty_directory() -> Result<()>
{
    let incident = Incident::create(LONG_EPOCH_MS).await?;
    let straggler = incident.get_straggler();
    straggler.start_process().await?;
    let discarded = incident.commit_discarded_transfer(straggler).await?;
    incident.resume_chain(&incident.plan_recovery().await?).await?;

    straggler.start_process().await?;
    wait_for_conflict(straggler).await?;
    restart_with_empty_directory(straggler).await?;
    incident.assert_recovered_log(straggler, &discarded, 10).await?;
    incident.assert_straggler_votes().await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_serves_nothing_that_it_copies_from_a_discarded_history() -> Result<()> {
    let incident = Incident::create(LONG_EPOCH_MS).await?;
    let (straggler, observer) = (incident.get_straggler(), incident.create_observer().await?);
    straggler.start_process().await?;
    let discarded = incident.commit_discarded_transfer(straggler).await?;
    let plan = incident.plan_recovery().await?;

    straggler.start_process().await?;
    let node = &observer.node.client;
    // The second start finds a data directory that is no longer empty.
    for _ in 0..2 {
        kill_nodes(std::slice::from_ref(&observer)).await?;
        observer.start_process().await?;
        wait_for_status(node, |status| status.log_size > discarded.position.0).await?;
        let actual = [
            get_error_code(node.get_log(Position(0), 100, Duration::ZERO).await),
            get_error_code(node.get_entry(discarded.position).await),
            get_error_code(node.get_receipt(discarded.position).await),
            get_error_code(node.get_checkpoint().await),
        ];
        assert_eq!(actual, [Some(ErrorCode::Stale); 4]);
    }

    incident.resume_chain(&plan).await?;
    wait_for_conflict(straggler).await?;
    wait_for_conflict(&observer).await?;
    restart_with_empty_directory(&observer).await?;
    incident.assert_recovered_log(&observer, &discarded, 10).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_releases_no_discarded_entry_that_is_ahead_of_the_journal() -> Result<()> {
    let incident = Incident::create(SHORT_EPOCH_MS).await?;
    let (cluster, straggler) = (&incident.cluster, incident.get_straggler());
    let backup_directory = straggler.directory.join("backup");
    copy_directory(&straggler.data_directory, &backup_directory)?;
    straggler.start_process().await?;
    let discarded = incident.commit_discarded_transfer(straggler).await?;
    // A power loss can keep the history and lose the end of the journal.
    std::fs::remove_dir_all(backup_directory.join("history"))?;
    copy_directory(&straggler.data_directory.join("history"), &backup_directory)?;
    restore_backups(std::slice::from_ref(straggler))?;

    // The participants prune the entries that would show the conflict.
    let plan = incident.plan_recovery().await?;
    for local in incident.get_participants() {
        enable_pruning(local, Some(Vec::new()))?;
    }
    incident.resume_chain(&plan).await?;
    cluster.commit_prunable_transfers(10..1000).await?;
    let snapshot_epoch = Epoch(plan["epoch"].as_u64().context("the plan has no epoch")? + 2);
    for local in incident.get_participants() {
        wait_for_status(&local.node.client, |status| {
            status.oldest_position > Position(500)
                && status.checkpoint_epoch >= Some(snapshot_epoch)
        })
        .await?;
    }

    straggler.start_process().await?;
    wait_for_readiness(straggler).await?;
    wait_for_entry(straggler, &cluster.commit_transfers(1000..1001).await?[0]).await?;
    let entry = straggler.node.client.get_entry(discarded.position).await;
    assert!(entry.is_err(), "the discarded entry is served: {entry:?}");
    Ok(())
}
