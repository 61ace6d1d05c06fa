//! The procedures of "Stored receipts" in `docs/integrators/light-client.md`.

use anyhow::{Context, Result};
use handoff_client::verifier::TrustedState;
use handoff_node::files::{WriteMode, read_json, write_json};
use handoff_types::Epoch;
use serde_json::Value;

use crate::cluster::{Cluster, SHORT_EPOCH_MS};
use crate::command::{assert_failure, run_command};

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_verifies_after_the_trusting_period_by_either_procedure() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    let (commit, url) = (cluster.commit_transfers(0..1).await?[0].clone(), node.get_url());
    cluster.wait_for_epoch(commit.epoch.next()).await?;
    let mut state = TrustedState::from_genesis(&node.get_genesis().await?)?;
    write_json(&directory.join("state.json"), &state, WriteMode::CreateNew)?;
    run_command(directory, &format!("receipt 0 --output stored.json --node {url}"), 0).await?;
    let verify = "verify stored.json --state state.json";
    let verified = run_command(directory, verify, 0).await?;
    let stored_epoch = verified["verified_with_epoch"].as_u64().context("no epoch")?;
    cluster.wait_for_epoch(Epoch(stored_epoch + 2)).await?;

    // Moving the state back in time has the same effect as waiting for the trusting period.
    state.trusted_at_ms -= state.trusting_period_ms;
    write_json(&directory.join("state.json"), &state, WriteMode::Replace)?;
    assert_failure(directory, verify, 7, "expired").await?;

    let recorded_hash = verified["statement_hash"].as_str().context("no statement_hash")?;
    let arguments = format!("{verify} --trusted-hash {recorded_hash}");
    assert_eq!(run_command(directory, &arguments, 0).await?, verified);

    let current = run_command(directory, &format!("trusted-hash --node {url}"), 0).await?;
    let current_hash = current["trusted_hash"].as_str().context("no trusted_hash")?;
    cluster.wait_for_epoch(Epoch(current["local_epoch"].as_u64().context("no epoch")?)).await?;
    run_command(directory, &format!("receipt 0 --output new.json --node {url}"), 0).await?;
    let arguments = format!("verify new.json --state state.json --trusted-hash {current_hash}");
    assert_eq!(run_command(directory, &arguments, 0).await?["id"], verified["id"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_in_a_receipt_names_the_field() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    cluster.wait_for_epoch(commit.epoch.next()).await?;
    write_json(&directory.join("trusted.json"), &node.get_genesis().await?, WriteMode::CreateNew)?;
    let arguments = format!("receipt 0 --output receipt.json --node {}", node.get_url());
    run_command(directory, &arguments, 0).await?;
    let fields = [
        ("/entry/position", "entry.position"),
        ("/checkpoint/log_root", "checkpoint.log_root"),
        ("/handoffs/0/signature", "handoffs[0].signature"),
    ];
    for (pointer, expected_text) in fields {
        let mut receipt: Value = read_json(&directory.join("receipt.json"))?;
        *receipt.pointer_mut(pointer).context("no such field")? = "x".into();
        write_json(&directory.join("edited.json"), &receipt, WriteMode::Replace)?;
        let arguments = "verify edited.json --genesis trusted.json";
        assert_failure(directory, arguments, 3, expected_text).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_accepts_the_trusted_hash_of_an_ancestor_of_its_state() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    let (commit, url) = (cluster.commit_transfers(0..1).await?[0].clone(), node.get_url());
    cluster.wait_for_epoch(Epoch(commit.epoch.0 + 3)).await?;
    let update = "light-client --genesis genesis.json --state state.json --once";
    run_command(directory, &format!("{update} --node {url}"), 0).await?;
    run_command(directory, &format!("receipt 0 --output receipt.json --node {url}"), 0).await?;
    let verify = "verify receipt.json --state state.json --trusted-hash";
    let genesis_hash = node.get_genesis().await?.compute_hash();
    run_command(directory, &format!("{verify} {genesis_hash}"), 0).await?;
    let unknown_hash = "11".repeat(32);
    assert_failure(directory, &format!("{verify} {unknown_hash}"), 7, &unknown_hash).await
}
