//! The commands that trust no node, after a recovery with a loss.

use anyhow::{Context, Result};
use handoff_client::api::CheckpointInfo;
use handoff_client::verifier::TrustedState;
use handoff_types::{Epoch, Hash};
use serde_json::json;

use crate::cluster::{Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, retry_request, wait_until};
use crate::command::{assert_failure, run_command};
use crate::recovery::{
    back_up_nodes, format_apply_command, plan_recovery, restore_backups, resume_chain,
};
use crate::static_provider::start_static_routes;

fn format_update(state_file: &str, urls: &str) -> String {
    format!("light-client --once --genesis genesis.json --state {state_file} --node {urls}")
}

#[tokio::test(flavor = "multi_thread")]
async fn light_clients_order_a_recovered_and_a_discarded_history() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (root, node) = (cluster.directory.path(), cluster.get_node(0));
    let (url, account) = (node.get_url(), KEYS.derive_load_key(0).get_public_key());
    let position = cluster.commit_transfers(10..13).await?[2].position;
    retry_request(async || node.get_receipt(position).await).await?;
    run_command(root, &format_update("prefix.json", url), 0).await?;
    back_up_nodes(&cluster).await?;
    let position = cluster.commit_transfers(20..30).await?[9].position;
    run_command(root, &format!("receipt {position} --output lost.json --node {url}"), 0).await?;
    for state_file in ["followed.json", "offline.json"] {
        run_command(root, &format_update(state_file, url), 0).await?;
    }
    let proof = retry_request(async || node.get_balance_proof(&account, None).await).await?;
    let routes = vec![
        ("/v1/checkpoint", serde_json::to_string(&proof.checkpoint)?),
        (&*format!("/v1/accounts/{account}/proof").leak(), serde_json::to_string(&proof)?),
    ];
    let discarded_url = start_static_routes(routes).await?;
    cluster.local.stop_nodes().await?;
    restore_backups(&cluster.nodes)?;

    let plan = plan_recovery(&cluster, &[]).await?;
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    cluster.wait_for_epoch(Epoch(1)).await?;
    let position = cluster.commit_transfers(30..31).await?[0].position;
    run_command(root, &format!("receipt {position} --output kept.json --node {url}"), 0).await?;
    let audited =
        run_command(root, &format!("audit --genesis genesis.json --node {url}"), 0).await?;
    let generation = &audited["generation"];
    assert!(generation.as_u64() > Some(0), "{audited}");

    let urls = format!("{discarded_url},{url}");
    let verify_balance = format!("verify-balance {account} --node {urls} --state");
    let balance = run_command(root, &format!("{verify_balance} prefix.json"), 0).await?;
    assert_eq!(balance["log_size"], position.next().0, "{balance}");
    // The first update starts in the common prefix, and the second on the recovered history.
    for _ in 0..2 {
        let update = run_command(root, &format_update("prefix.json", &urls), 0).await?;
        assert_eq!(&update["generation"], generation);
        assert_eq!(update["uncompared_providers"][0]["url"], discarded_url, "{update}");
    }
    let arguments = format!("{} --min-providers 2", format_update("prefix.json", &urls));
    assert_failure(root, &arguments, 4, "was not compared").await?;
    assert_failure(root, "verify lost.json --state prefix.json", 7, "is retired").await?;

    // The first command of each state finds the recovery, and the others read its record.
    for arguments in [
        format_update("followed.json", &urls),
        format_update("followed.json", &discarded_url),
        format!("{verify_balance} followed.json"),
        "verify lost.json --state followed.json".into(),
        "verify kept.json --state offline.json".into(),
        "verify lost.json --state offline.json".into(),
    ] {
        let error = &run_command(root, &arguments, 9).await?["error"];
        let actual = [&error["code"], &error["generation"], &error["log_size"]];
        assert_eq!(actual, [&json!("history_replaced"), generation, &plan["log_size"]]);
    }
    // A cursor in the discarded part gets `resume_from` also after the state has recorded the recovery.
    let log_size = plan["log_size"].as_u64().context("the plan has no log_size")?;
    let resume_from = json!({ "position": log_size, "generation": generation });
    for (from, expected) in [(log_size, json!(null)), (log_size + 1, resume_from)] {
        let arguments =
            format!("verify-entries {account} --state followed.json --from {from} --node {url}");
        assert_eq!(run_command(root, &arguments, 9).await?["error"]["resume_from"], expected);
    }
    let hash = audited["statement_hash"].as_str().unwrap_or_default();
    run_command(root, &format!("{} --trusted-hash {hash}", format_update("new.json", &urls)), 0)
        .await?;
    run_command(root, "verify kept.json --state new.json", 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_whose_history_no_provider_serves_verifies_no_receipt() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (root, node) = (cluster.directory.path(), cluster.get_node(0));
    let (url, position) = (node.get_url(), cluster.commit_transfers(0..1).await?[0].position);
    wait_until(async || node.get_checkpoint().await.is_ok_and(|newest| newest.epoch > Epoch(0)))
        .await?;
    run_command(root, &format_update("state.json", url), 0).await?;
    run_command(root, &format!("receipt {position} --output receipt.json --node {url}"), 0).await?;
    // A release before 0.5.0 saves no history.
    std::fs::remove_file(root.join("state.json.handoffs.json"))?;
    run_command(root, "verify receipt.json --state state.json", 0).await?;

    // The state cannot verify this checkpoint, as it cannot verify one of a recovered chain.
    let state: TrustedState = serde_json::from_slice(&std::fs::read(root.join("state.json"))?)?;
    let mut forged = state.checkpoint.clone().context("the state has no checkpoint")?;
    forged.checkpoint.block_hash = Hash::default();
    let mut routes =
        vec![("/v1/checkpoint", serde_json::to_string(&CheckpointInfo::from(&forged))?)];
    let arguments = format_update("state.json", &start_static_routes(routes.clone()).await?);
    assert_failure(root, &arguments, 7, "is invalid").await?;
    run_command(root, "verify receipt.json --state state.json", 0).await?;

    // This provider also has no handoff to the state's epoch.
    let path = format!("/v1/handoffs?from={}&limit=1&wait_ms=0", state.get_latest().epoch);
    routes.push((path.leak(), json!({ "handoffs": [] }).to_string()));
    let arguments = format_update("state.json", &start_static_routes(routes).await?);
    for arguments in [&arguments, "verify receipt.json --state state.json"] {
        assert_failure(root, arguments, 7, "lacks the handoffs").await?;
    }
    run_command(root, &format_update("state.json", url), 0).await?;
    run_command(root, &format!("receipt {position} --output newer.json --node {url}"), 0).await?;
    run_command(root, "verify newer.json --state state.json", 0).await.map(drop)
}
