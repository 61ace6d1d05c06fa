//! Resuming a chain that was stopped for its trusting period, in an epoch without a signed checkpoint.

use std::sync::Arc;

use anyhow::{Context, Result};
use handoff_client::get_unix_time_ms;
use handoff_devnet::{GENESIS_FILE, LocalNode, Process};
use handoff_storage::{JournalRecord, OsDisk, Storage};
use handoff_types::{Epoch, Hash, Parameters};
use serde_json::Value;

use crate::cluster::{Cluster, SHORT_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::run_command;
use crate::health::wait_for_status;
use crate::recovery::{format_apply_command, plan_recovery};

const TRUSTING_PERIOD_MS: u64 = 30_000;

/// Leaves the journal without a checkpoint of any of its blocks, as if none had been signed.
fn invalidate_checkpoint(local: &LocalNode) -> Result<()> {
    let (storage, recovered) = Storage::open(Arc::new(OsDisk::open(&local.data_directory)?))?;
    let (mut signed, statement_hash) = recovered.checkpoint.context("no checkpoint")?;
    signed.checkpoint.block_hash = Hash::default();
    storage.journal.append(&JournalRecord::Checkpoint(signed, statement_hash))?;
    Ok(storage.journal.sync()?)
}

async fn start_with_hash(local: &LocalNode, hash: &Value) -> Result<Process> {
    let hash = hash.as_str().context("the hash is no string")?;
    let command = [&local.command[..], &["--trusted-hash".into(), hash.into()]].concat();
    Process::spawn(&command, &local.get_log_path()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_hash_of_a_lossy_plan_resumes_a_chain_from_one_disk_with_an_unsigned_state()
-> Result<()> {
    let cluster = Cluster::start_with_parameters(Parameters {
        epoch_duration_ms: SHORT_EPOCH_MS,
        trusting_period_ms: TRUSTING_PERIOD_MS,
        ..Default::default()
    })
    .await?;
    let (nodes, directory) = (&cluster.nodes, cluster.directory.path());
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    cluster.wait_for_epoch(Epoch(commit.epoch.0 + 2)).await?;
    cluster.local.stop_nodes().await?;
    let expiry_ms = get_unix_time_ms() + TRUSTING_PERIOD_MS;
    invalidate_checkpoint(&nodes[0])?;
    nodes[1..].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
    let plan = plan_recovery(&cluster, &[0]).await?;
    assert!(plan["generation"].is_object(), "{plan}");
    for local in nodes {
        let arguments = format!("{} --accept-loss", format_apply_command(&plan));
        run_command(&local.directory, &arguments, 0).await?;
    }
    wait_until(async || get_unix_time_ms() > expiry_ms).await?;

    let mut processes = vec![start_with_hash(&nodes[0], &plan["trusted_hash"]).await?];
    wait_for_status(cluster.get_node(0), |_| true).await?;
    let arguments =
        format!("trusted-hash --allow-not-ready --node {}", cluster.get_node(0).get_url());
    let printed = run_command(directory, &arguments, 0).await?;
    assert_eq!(printed["trusted_hash"], plan["trusted_hash"]);

    let process = start_with_hash(&nodes[1], &printed["statement_hash"]).await?;
    let status = wait_for_status(cluster.get_node(1), |status| {
        status.sync["error"].as_str().is_some_and(|error| error.contains("--allow-not-ready"))
    })
    .await?;
    assert_eq!(status.local_epoch, Epoch(0));
    process.terminate(TIMEOUT).await?;

    // An installed state without a signature is not on disk, so a restart fetches it again.
    let process = start_with_hash(&nodes[1], &plan["trusted_hash"]).await?;
    wait_for_status(cluster.get_node(1), |status| status.local_epoch > Epoch(0)).await?;
    process.send_signal(handoff_devnet::Signal::KILL)?;
    process.wait_for_exit().await?;

    for local in &nodes[1..] {
        processes.push(start_with_hash(local, &plan["trusted_hash"]).await?);
    }
    for node in cluster.client.get_nodes() {
        wait_for_status(&node, |status| status.is_ready).await?;
    }
    let later_commit = cluster.commit_transfers(1..2).await?[0].clone();
    assert!(later_commit.position > commit.position);
    let arguments = format!(
        "light-client --genesis {GENESIS_FILE} --state state.json --once --trusted-hash {} --node {}",
        plan["trusted_hash"].as_str().unwrap_or_default(),
        cluster.get_node(1).get_url()
    );
    run_command(directory, &arguments, 0).await?;
    for process in processes {
        process.terminate(TIMEOUT).await?;
    }
    Ok(())
}
