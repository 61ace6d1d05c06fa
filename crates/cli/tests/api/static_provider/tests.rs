//! Commands whose `--node` list has a mock with an old, an invalid or a hidden response.

use std::time::Duration;

use anyhow::Result;
use handoff_client::api::{ApiError, CheckpointInfo, ErrorCode};
use handoff_client::verifier::TrustedState;
use handoff_devnet::Signal;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use super::{NOT_FOUND_PAGE, start_static_provider, start_static_routes};
use crate::cluster::*;
use crate::command::{build_command, run_command};

const LIGHT_CLIENT: &str = "light-client --genesis genesis.json --state state.json --once";

/// Runs `command` with a mock that serves `routes`, and with node 0, which is paused for `duration`.
async fn run_during_pause(
    cluster: &Cluster,
    command: &str,
    mut routes: Vec<(&'static str, String)>,
    duration: Duration,
) -> Result<serde_json::Value> {
    routes.push(("/health/live", "null".into()));
    let urls = format!("{},{}", cluster.get_node(0).get_url(), start_static_routes(routes).await?);
    let arguments = format!("{command} --node {urls}");
    cluster.send_signal(&[0], Signal::STOP)?;
    let resume_node = async {
        tokio::time::sleep(duration).await;
        cluster.send_signal(&[0], Signal::CONT)
    };
    Ok(tokio::try_join!(run_command(cluster.directory.path(), &arguments, 0), resume_node)?.0)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_light_client_leaves_a_paused_node_before_the_request_timeout() {
    let cluster = Cluster::start(LONG_EPOCH_MS).await.expect("the cluster starts");
    let urls = [0, 1, 2].map(|index| cluster.get_node(index).get_url()).join(",");
    cluster.send_signal(&[0], Signal::STOP).expect("the node is running");
    let arguments = format!("{LIGHT_CLIENT} --node {urls}");
    let run = run_command(cluster.directory.path(), &arguments, 0);
    let result = tokio::time::timeout(Duration::from_secs(14), run).await;
    let result =
        result.expect("light-client waits for the paused node").expect("the update succeeds");
    assert_eq!(result["uncompared_providers"][0]["url"], cluster.get_node(0).get_url());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_light_client_waits_for_a_slow_provider_although_another_has_responded() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    let old_checkpoint = retry_request(async || node.get_checkpoint().await).await?;
    let routes = vec![("/v1/checkpoint", serde_json::to_string(&old_checkpoint)?)];
    let position = cluster.commit_transfers(0..1).await?[0].position;
    retry_request(async || node.get_receipt(position).await).await?;
    let result = run_during_pause(&cluster, LIGHT_CLIENT, routes, Duration::from_secs(4)).await?;
    assert_eq!(result["log_size"], position.next().0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_provider_is_asked_again_after_an_invalid_proof_of_another() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (node, account) = (cluster.get_node(0), KEYS.derive_load_key(0).get_public_key());
    let position = cluster.commit_transfers(0..1).await?[0].position;
    let mut proof =
        retry_request(async || node.get_balance_proof(&account, Some(position)).await).await?;
    proof.balance.0 += 1;
    let path: &str = format!("/v1/accounts/{account}/proof?min_position={position}").leak();
    let command =
        format!("verify-balance {account} --genesis genesis.json --min-position {position}");
    let routes = vec![(path, serde_json::to_string(&proof)?)];
    run_during_pause(&cluster, &command, routes, Duration::from_secs(4)).await.map(drop)
}

/// Returns the result of `verify-balance` with a mock at log size 1 and a paused node at log size 2.
async fn verify_balance_beside_old_proof() -> Result<serde_json::Value> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (node, account) = (cluster.get_node(0), KEYS.derive_load_key(0).get_public_key());
    let position = cluster.commit_transfers(0..1).await?[0].position;
    let proof =
        retry_request(async || node.get_balance_proof(&account, Some(position)).await).await?;
    let last_position = cluster.commit_transfers(1..2).await?[0].position;
    retry_request(async || node.get_receipt(last_position).await).await?;
    let path: &str = format!("/v1/accounts/{account}/proof?min_position={position}").leak();
    let command =
        format!("verify-balance {account} --genesis genesis.json --min-position {position}");
    let routes = vec![(path, serde_json::to_string(&proof)?)];
    run_during_pause(&cluster, &command, routes, Duration::from_secs(14)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_is_compared_with_a_slow_linked_provider() {
    let result = verify_balance_beside_old_proof().await.expect("the command succeeds");
    assert_eq!(result["log_size"], 2, "the slow provider was not compared");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newer_checkpoint_of_an_earlier_epoch_is_a_failed_verification() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    let mut signed = retry_request(async || node.get_checkpoint().await).await?.decode()?;
    let old_epoch = signed.checkpoint.epoch;
    wait_until(async || node.get_checkpoint().await.is_ok_and(|newest| newest.epoch > old_epoch))
        .await?;
    run_command(directory, &format!("{LIGHT_CLIENT} --node {}", node.get_url()), 0).await?;
    for (offset_ms, expected_code) in [(0, 4), (500_000, 7)] {
        signed.checkpoint.timestamp_ms += offset_ms;
        let url = start_static_provider("/v1/checkpoint", &CheckpointInfo::from(&signed)).await?;
        run_command(directory, &format!("{LIGHT_CLIENT} --node {url}"), expected_code).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_succeeds_if_proxies_hide_the_status_route() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let id = cluster.commit_transfers(0..1).await?[0].id;
    let status = retry_request(async || cluster.get_node(0).get_transaction(&id).await).await?;
    let path: &str = format!("/v1/transactions/{id}").leak();
    let routes =
        vec![(path, serde_json::to_string(&status)?), ("/v1/status", NOT_FOUND_PAGE.into())];
    let urls = [start_static_routes(routes.clone()).await?, start_static_routes(routes).await?];
    let arguments = format!("transaction {id} --node {}", urls.join(","));
    run_command(cluster.directory.path(), &arguments, 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_succeeds_if_the_status_route_of_every_node_fails() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let id = cluster.commit_transfers(0..1).await?[0].id;
    let status = retry_request(async || cluster.get_node(0).get_transaction(&id).await).await?;
    let url = start_static_provider(format!("/v1/transactions/{id}").leak(), &status).await?;
    let hash = cluster.get_genesis_hash();
    let arguments = format!("transaction {id} --node {url},{url} --genesis-hash {hash}");
    run_command(tempfile::tempdir()?.path(), &arguments, 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_light_client_holds_no_lock_while_it_waits_for_a_provider() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (directory, listener) = (cluster.directory.path(), TcpListener::bind("127.0.0.1:0").await?);
    let arguments = format!("{LIGHT_CLIENT} --node http://{}", listener.local_addr()?);
    let _process = build_command(directory, &arguments).kill_on_drop(true).spawn()?;
    let _connection = listener.accept().await?;
    Ok(std::fs::File::create(directory.join("state.json.lock"))?.try_lock()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_concurrent_update_does_not_discard_the_trusted_hash() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    retry_request(async || node.get_checkpoint().await).await?;
    let mut state = TrustedState::from_genesis(&node.get_genesis().await?)?;
    state.trusted_at_ms = 0;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (hash, address) = (state.current.statement_hash, listener.local_addr()?);
    let arguments = format!("{LIGHT_CLIENT} --trusted-hash {hash} --node http://{address}");
    let forward_connections = async {
        loop {
            let (mut client, _) = listener.accept().await?;
            // The command has read its state before it connects.
            if !directory.join("state.json").exists() {
                std::fs::write(directory.join("state.json"), serde_json::to_vec(&state)?)?;
            }
            let mut server = TcpStream::connect(node.get_url().replace("http://", "")).await?;
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    };
    tokio::select! {
        result = run_command(directory, &arguments, 0) => result.map(drop),
        result = forward_connections => result,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_concurrent_update_may_advance_beyond_the_trusted_hash() -> Result<()> {
    let cluster = Cluster::start(4000).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    while retry_request(async || node.get_checkpoint().await).await?.epoch.0 == 0 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let hash = TrustedState::from_genesis(&node.get_genesis().await?)?.current.statement_hash;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let [proxied_arguments, direct_arguments] =
        [format!("http://{}", listener.local_addr()?), node.get_url().to_owned()]
            .map(|url| format!("{LIGHT_CLIENT} --trusted-hash {hash} --node {url}"));
    let forward_connections = async {
        loop {
            let (mut client, _) = listener.accept().await?;
            if !directory.join("state.json").exists() {
                run_command(directory, &direct_arguments, 0).await?;
            }
            let mut server = TcpStream::connect(node.get_url().replace("http://", "")).await?;
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    };
    tokio::select! {
        result = run_command(directory, &proxied_arguments, 0) => result.map(drop),
        result = forward_connections => result,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_provider_without_a_checkpoint_cannot_report_an_account_as_absent() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let account = KEYS.derive_load_key(0).get_public_key();
    let encode_error = |code| serde_json::to_string(&ApiError::new(code, "mock"));
    for checkpoint_code in [ErrorCode::NotFound, ErrorCode::HistoryUnavailable] {
        let mut routes = vec![("/v1/checkpoint", encode_error(checkpoint_code)?)];
        for resource in ["proof", "balance"] {
            let path = format!("/v1/accounts/{account}/{resource}").leak();
            routes.push((path, encode_error(ErrorCode::NotFound)?));
        }
        let url = start_static_routes(routes).await?;
        let command = format!("verify-balance {account} --genesis genesis.json --node {url}");
        run_command(cluster.directory.path(), &command, 4).await?;
    }
    Ok(())
}
