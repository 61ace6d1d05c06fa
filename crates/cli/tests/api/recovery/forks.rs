//! Recoveries whose reports hold different or discarded histories.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::Commit;
use handoff_devnet::LocalNode;
use handoff_node::files::{WriteMode, read_json, write_json};
use handoff_storage::{JournalRecord, OsDisk, Storage};
use handoff_types::{CommittedBlocks, Epoch, Height, Position};
use serde_json::{Value, json};

use super::{
    EXPORT_COMMAND, REPORTS, assert_commits_kept, back_up_nodes, copy_directory,
    format_apply_command, plan_recovery, restore_backups, resume_chain, start_nodes,
    wait_for_log_line, write_reports,
};
use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::{assert_failure, build_command, run_command};
use crate::health::wait_for_status;

/// Rewrites the stopped node's journal as after a crash before it recorded the commit of `position`.
/// Only its lock then certifies that block and the later ones.
fn remove_commit_records(local: &LocalNode, position: Position) -> Result<()> {
    let source_directory = local.directory.join("complete-journal");
    std::fs::rename(&local.data_directory, &source_directory)?;
    std::fs::create_dir(&local.data_directory)?;
    let (source, recovered) = Storage::open(Arc::new(OsDisk::open(&source_directory)?))?;
    let (destination, _) = Storage::open(Arc::new(OsDisk::open(&local.data_directory)?))?;
    let mut record = recovered.safety.context("the journal has no safety record")?;
    let (mut height, mut log_size) = (Height(0), 0);
    while let Some(CommittedBlocks { blocks, proof }) =
        source.journal.read_committed(height.next(), 0)?
    {
        let block_hash = blocks.last().context("the page is empty")?.header.compute_hash();
        for block in blocks {
            height = block.header.height;
            log_size += block.payload.transactions.len() as u64;
            destination.journal.append(&JournalRecord::Block(block))?;
        }
        record.epochs[0].lock = Some(proof.get_commit().0);
        if log_size <= position.0 {
            destination.journal.append(&JournalRecord::Commit { height, block_hash, proof })?;
        }
    }
    for block in recovered.blocks {
        destination.journal.append(&JournalRecord::Block(block))?;
    }
    destination.journal.append(&JournalRecord::Safety(record))?;
    Ok(destination.journal.sync()?)
}

/// Commits a transfer with `nonce` and stops all nodes. Node 0 stops first, and holds that transfer
/// only under its lock.
async fn stop_with_locked_transfer(cluster: &Cluster, nonce: u64) -> Result<Commit> {
    let commit = cluster.commit_transfers(nonce..nonce + 1).await?[0].clone();
    let node = cluster.get_node(0);
    wait_for_status(node, |status| status.log_size > commit.position.0).await?;
    let height = node.get_status().await?.height;
    wait_for_status(node, |status| status.height > height).await?;
    cluster.nodes[0].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let height = cluster.get_node(1).get_status().await?.height;
    wait_for_status(cluster.get_node(1), |status| status.height.0 > height.0 + 20).await?;
    cluster.local.stop_nodes().await?;
    // The rewritten record may have a lower lock than the witness, which a power loss removes too.
    cluster.local.remove_witness(&cluster.nodes[0])?;
    remove_commit_records(&cluster.nodes[0], commit.position).map(|()| commit)
}

/// Returns stopped nodes with their reports, and the last commit of the fork of node 0. The other
/// nodes have a higher fork.
async fn create_reported_forks(intact_indices: &[usize]) -> Result<(Cluster, Commit)> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(1..2).await?;
    back_up_nodes(&cluster).await?;
    cluster.commit_transfers(2..5).await?;
    let commit = stop_with_locked_transfer(&cluster, 5).await?;
    let height = plan_recovery(&cluster, &[0]).await?["height"].as_u64().context("no height")?;
    let report_path = cluster.directory.path().join("0.json");
    let report = std::fs::read(&report_path)?;
    let lower_node = &cluster.nodes[0];
    let counter_path = lower_node.directory.join("node.key.counter");
    let counter = std::fs::read(&counter_path)?;
    copy_directory(&lower_node.data_directory, &lower_node.directory.join("lower-fork"))?;
    let (_, recovered) = Storage::open(Arc::new(OsDisk::open(&lower_node.data_directory)?))?;
    let record = recovered.safety.context("the journal has no safety record")?;
    let lower_term = record.epochs[0].get_lock_round().get_term();

    restore_backups(&cluster.nodes)?;
    for local in &cluster.nodes {
        std::fs::remove_file(local.directory.join("node.key.counter"))?;
    }
    // Only a false confirmation lets the restored quorum fork. Node 0 has no witness already.
    cluster.nodes[1..].iter().try_for_each(|local| cluster.local.remove_witness(local))?;
    start_nodes(&cluster.nodes).await?;
    for local in &cluster.nodes {
        wait_until(async || {
            let output = build_command(&local.directory, "confirm-intact").output().await;
            output.is_ok_and(|output| output.status.success())
                || local.node.client.check_readiness().await.is_ok()
        })
        .await?;
    }
    cluster.commit_transfers(6..20).await?;
    // A lower term would reveal the fork by itself. Each restart begins a new one.
    loop {
        cluster.local.stop_nodes().await?;
        cluster.local.start_nodes(TIMEOUT).await?;
        if cluster.get_node(1).get_status().await?.round.get_term() > lower_term {
            break;
        }
    }
    for node in cluster.client.get_nodes() {
        wait_for_status(&node, |status| status.height.0 > height + 20).await?;
    }
    plan_recovery(&cluster, intact_indices).await?;
    std::fs::write(report_path, report)?;
    std::fs::write(counter_path, counter)?;
    std::fs::rename(lower_node.directory.join("lower-fork"), lower_node.directory.join("backup"))?;
    restore_backups(&cluster.nodes[..1])?;
    Ok((cluster, commit))
}

/// Edits the reports of nodes 1 to 3 as if their journals were pruned above the head of node 0.
fn remove_block_fingerprints(cluster: &Cluster) -> Result<()> {
    for index in 1..4 {
        let path = cluster.directory.path().join(format!("{index}.json"));
        let mut report: Value = read_json(&path)?;
        // This is the encoding of an empty list.
        report["block_fingerprints"] = json!("00000000");
        write_json(&path, &report, WriteMode::Replace)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_lower_report_of_another_fork() -> Result<()> {
    let (cluster, _) = create_reported_forks(&[1]).await?;
    let directory = &cluster.nodes[1].directory;
    assert_failure(directory, &format!("recover plan {REPORTS}"), 7, "have different blocks")
        .await?;

    remove_block_fingerprints(&cluster)?;
    let plan = run_command(directory, &format!("recover plan {REPORTS}"), 0).await?;
    for command in [format_apply_command(&plan), format!("{EXPORT_COMMAND} {REPORTS}")] {
        let arguments = format!("{command} --accept-loss");
        assert_failure(directory, &arguments, 7, "have different blocks").await?;
    }
    Ok(())
}

/// Applies the plan on node 0, which the reports without fingerprints cannot prove, and starts only it.
async fn start_unproven_node(cluster: &Cluster) -> Result<Value> {
    remove_block_fingerprints(cluster)?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let plan = run_command(&local.directory, &format!("recover plan {REPORTS}"), 0).await?;
    let log_size = &plan["reports"][0]["log_size"];
    assert_eq!(plan["reports"][0]["unproven_positions"], json!({ "start": 0, "end": log_size }));
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    run_command(&local.directory, &arguments, 0).await?;
    local.start_process().await?;
    wait_for_status(node, |status| json!(status.log_size) == *log_size).await?;
    assert_entries_withheld(cluster, log_size.as_u64().context("no log_size")?).await;
    Ok(plan)
}

async fn assert_entries_withheld(cluster: &Cluster, log_size: u64) {
    for position in (0..log_size).map(Position) {
        let page = cluster.get_node(0).get_log(position, 1, Duration::ZERO).await;
        assert!(page.is_err(), "position {position} is served: {page:?}");
        assert!(cluster.get_node(0).get_receipt(position).await.is_err(), "position {position}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lower_node_of_a_fork_that_no_report_shows_serves_none_of_it_and_stops() -> Result<()> {
    let (cluster, _) = create_reported_forks(&[1, 2, 3]).await?;
    // The plan begins no generation, so the higher nodes can resume although they refuse it.
    assert_eq!(start_unproven_node(&cluster).await?["generation"], Value::Null);
    start_nodes(&cluster.nodes[1..]).await?;
    wait_for_log_line(&cluster.nodes[0], "conflicts with the verified chain").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_node_serves_its_unproven_entries_once_it_has_caught_up() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let mut commits = cluster.commit_transfers(1..5).await?;
    wait_for_status(cluster.get_node(0), |status| status.log_size == 4).await?;
    cluster.nodes[0].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    commits.extend(cluster.commit_transfers(5..9).await?);
    plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    let arguments = format_apply_command(&start_unproven_node(&cluster).await?);
    for local in &cluster.nodes[1..] {
        run_command(&local.directory, &arguments, 0).await?;
    }
    start_nodes(&cluster.nodes[1..]).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_refuses_a_report_of_a_discarded_history_by_name() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (mut commits, local) = (cluster.commit_transfers(1..3).await?, &cluster.nodes[0]);
    back_up_nodes(&cluster).await?;
    cluster.commit_transfers(3..5).await?;
    wait_for_status(cluster.get_node(0), |status| status.log_size == 4).await?;
    cluster.local.stop_nodes().await?;
    let discarded_directory = local.directory.join("discarded");
    copy_directory(&local.data_directory, &discarded_directory)?;
    restore_backups(&cluster.nodes)?;
    let first = plan_recovery(&cluster, &[]).await?;
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&first))).await?;
    commits.extend(cluster.commit_transfers(5..9).await?);
    cluster.local.stop_nodes().await?;

    std::fs::rename(discarded_directory, local.directory.join("backup"))?;
    restore_backups(&cluster.nodes[..1])?;
    write_reports(&cluster, &[]).await?;
    let number = &first["generation"]["number"];
    let expected = format!("0.json holds a history that the recovery of generation {number}");
    assert_failure(&local.directory, &format!("recover plan {REPORTS}"), 3, &expected).await?;

    std::fs::remove_dir_all(&local.data_directory)?;
    std::fs::remove_file(local.directory.join("node.key.counter"))?;
    let second = plan_recovery(&cluster, &[]).await?;
    assert!(second["generation"]["number"].as_u64() > number.as_u64(), "{second}");
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&second))).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_of_a_fork_with_pruned_journals_loses_no_transfer_of_the_lower_node() -> Result<()> {
    let (cluster, commit) = create_reported_forks(&[1]).await?;
    remove_block_fingerprints(&cluster)?;
    let nodes = &cluster.nodes;
    let plan = run_command(&nodes[0].directory, &format!("recover plan {REPORTS}"), 0).await?;
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    run_command(&nodes[0].directory, &arguments, 0).await?;
    assert_failure(&nodes[1].directory, &arguments, 7, "have different blocks").await?;
    assert_first_node_recovers_commit(&cluster, commit).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_node_keeps_its_locked_transfer_if_the_higher_disks_fail_after_apply() -> Result<()>
{
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commit = stop_with_locked_transfer(&cluster, 1).await?;
    // The second plan must retain the lock that the first one replaced.
    for _ in 0..2 {
        let plan = plan_recovery(&cluster, &[1, 2, 3]).await?;
        run_command(&cluster.nodes[0].directory, &format_apply_command(&plan), 0).await?;
    }
    assert_first_node_recovers_commit(&cluster, commit).await
}

/// Checks that a recovery and an export from the data directory of node 0 alone keep `commit`.
async fn assert_first_node_recovers_commit(cluster: &Cluster, commit: Commit) -> Result<()> {
    let nodes = &cluster.nodes;
    nodes[1..].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
    let plan = plan_recovery(cluster, &[]).await?;
    assert_ne!(plan["certified_transaction_count"], 0, "{plan}");
    let arguments = format!("{EXPORT_COMMAND} --accept-loss");
    let summary = run_command(&nodes[0].directory, &arguments, 0).await?;
    assert_eq!(summary["log_size"], commit.position.0 + 1, "{summary}");
    resume_chain(cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_commits_kept(cluster, &[commit]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorded_conflict_is_a_possible_loss_of_an_export_and_of_a_plan() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commits = cluster.commit_transfers(1..2).await?;
    cluster.local.stop_nodes().await?;
    let local = &cluster.nodes[0];
    std::fs::write(local.data_directory.join("history/conflict"), [0; 64])?;
    assert_failure(&local.directory, EXPORT_COMMAND, 3, "has recorded a conflict").await?;
    run_command(&local.directory, &format!("{EXPORT_COMMAND} --accept-loss"), 0).await?;

    let plan = plan_recovery(&cluster, &[1, 2, 3]).await?;
    assert!(plan["possible_loss"].to_string().contains("0.json has recorded a conflict"), "{plan}");
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_plan_with_the_same_safety_record_is_refused() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let first_plan = plan_recovery(&cluster, &[0, 1]).await?;
    let directory = &cluster.nodes[0].directory;
    run_command(directory, &format_apply_command(&first_plan), 0).await?;

    std::fs::remove_file(cluster.directory.path().join("1.json"))?;
    run_command(&cluster.nodes[1].directory, "recover report --output ../../1.json", 0).await?;
    let plan = run_command(directory, &format!("recover plan {REPORTS}"), 0).await?;
    assert_eq!(plan["is_lossless"], false);
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    assert_failure(directory, &arguments, 3, "no report matches").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_backup_of_a_discarded_later_epoch_stops() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let recover_until = async |epoch| {
        let plan = plan_recovery(&cluster, &[]).await?;
        resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
        cluster.wait_for_epoch(epoch).await?;
        cluster.local.stop_nodes().await
    };
    back_up_nodes(&cluster).await?;
    // Each recovery with a loss causes one handoff.
    recover_until(Epoch(1)).await?;
    recover_until(Epoch(2)).await?;
    let local = &cluster.nodes[3];
    let discarded_directory = local.directory.join("discarded");
    copy_directory(&local.data_directory, &discarded_directory)?;
    restore_backups(&cluster.nodes)?;
    recover_until(Epoch(1)).await?;

    std::fs::rename(discarded_directory, local.directory.join("backup"))?;
    restore_backups(&cluster.nodes[3..])?;
    start_nodes(&cluster.nodes).await?;
    wait_for_log_line(local, "conflicts with the verified chain").await?;
    assert!(local.data_directory.join("history/conflict").exists());
    wait_for_status(cluster.get_node(0), |status| status.is_ready).await.map(drop)
}
