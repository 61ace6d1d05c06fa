//! Commands whose `--node` is paused, is behind, has pruned its log or belongs to another chain.

use std::process::Output;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::ErrorCode;
use handoff_client::{Client, SubmitError};
use handoff_devnet::{CONFIG_FILE, Signal};
use handoff_node::files::Config;
use handoff_types::{ChainId, Epoch, Parameters, Position};
use serde_json::json;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::cluster::*;
use crate::command::{assert_failure, build_command, run_command};
use crate::static_provider::{start_static_provider, start_static_routes};

/// The timeout is below the 15 s timeout of a request, which a command must not wait for.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(14);

#[tokio::test(flavor = "multi_thread")]
async fn commands_leave_a_paused_node_before_the_request_timeout() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let account = KEYS.derive_load_key(0).get_public_key();
    let urls = [0, 1].map(|index| cluster.get_node(index).get_url()).join(",");
    let third_url = cluster.get_node(2).get_url();
    cluster.send_signal(&[0], Signal::STOP)?;
    cluster.commit_transfers(0..1).await?;
    for command in [
        format!("transfer --owner-key owner.key --recipient {account} --amount 1 --output tx.json"),
        "submit tx.json".into(),
        format!("entries {account}"),
        // A light client leaves a silent node only beside a majority.
        format!("verify-balance {account} --genesis genesis.json --node {third_url}"),
    ] {
        let arguments = format!("{command} --node {urls}");
        let run = run_command(cluster.directory.path(), &arguments, 0);
        tokio::time::timeout(COMMAND_TIMEOUT, run).await.context(command)??;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pruned_node_does_not_prevent_the_reachability_check() -> Result<()> {
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, |config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
        config.archives = Some(Vec::new());
    })
    .await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    cluster.commit_prunable_transfers(0..300).await?;
    let has_pruned =
        async || node.get_status().await.is_ok_and(|status| status.oldest_position > Position(0));
    wait_until(has_pruned).await?;
    let prove = format!("keys prove --account {} --output proof.json", local.node.account);
    let output =
        build_command(&local.directory, &prove).args(["--chain-name", CHAIN_NAME]).output().await?;
    assert!(output.status.success(), "{output:?}");
    let join = format!(
        "validator join --keys proof.json --stake 1000 --address {} --owner-key owner.key --node {}",
        local.node.peer_address,
        node.get_url()
    );
    // The sender is a validator already, so a rejection shows that the join was submitted.
    assert_failure(&local.directory, &join, 5, "was rejected").await
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_skip_a_node_of_another_chain_with_the_same_name() -> Result<()> {
    let (cluster, other) =
        tokio::try_join!(Cluster::start(LONG_EPOCH_MS), Cluster::start(LONG_EPOCH_MS + 1))?;
    let id = cluster.commit_transfers(0..1).await?[0].id;
    other.commit_transfers(1..3).await?;
    let (directory, account) = (cluster.directory.path(), KEYS.derive_load_key(0).get_public_key());
    let urls = [&other, &cluster].map(|cluster| cluster.get_node(0).get_url()).join(",");
    let other_urls = [0, 1].map(|index| other.get_node(index).get_url()).join(",");
    for (command, field) in
        [(format!("transaction {id}"), "/id"), (format!("entries {account}"), "/entries/0/id")]
    {
        let result = run_command(directory, &format!("{command} --node {urls}"), 0).await?;
        assert_eq!(result.pointer(field), Some(&id.to_string().into()), "{result}");
        let arguments = format!("{command} --node {other_urls}");
        assert_failure(directory, &arguments, 3, "another chain").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_keys_refuses_a_node_of_another_genesis_with_the_same_name() -> Result<()> {
    let other = Cluster::start(LONG_EPOCH_MS + 1).await?;
    other.wait_for_epoch(Epoch(0)).await?;
    let api_address = Config::read(&other.nodes[0].directory.join(CONFIG_FILE))?.api_address;
    let cluster = Cluster::create(LONG_EPOCH_MS, |config| config.api_address = api_address)?;
    assert_failure(&cluster.nodes[0].directory, "keys prune", 3, "genesis_hash").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_comes_from_a_node_that_is_not_ready_only_as_a_fallback() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    cluster.commit_transfers(0..1).await?;
    let old_receipt = retry_request(async || node.get_receipt(Position(0)).await).await?;
    let old_epoch = old_receipt.checkpoint.epoch;
    let stale_url = start_static_provider("/v1/receipts/0", &old_receipt).await?;
    cluster.wait_for_epoch(old_epoch.next()).await?;
    let fetch_epoch = async |file: &str, urls: &str| {
        let from = old_epoch.next();
        let arguments = format!("receipt 0 --from-epoch {from} --output {file} --node {urls}");
        let result = run_command(directory, &arguments, 0).await?;
        result["checkpoint_epoch"].as_u64().map(Epoch).context("checkpoint_epoch is missing")
    };
    let urls = [0, 1, 2, 3].map(|index| cluster.get_node(index).get_url()).join(",");
    assert!(fetch_epoch("new.json", &format!("{stale_url},{urls}")).await? > old_epoch);
    assert_eq!(fetch_epoch("old.json", &stale_url).await?, old_epoch);
    Ok(())
}

/// Waits for epoch 1, and returns the URL of a mock node that has remained in epoch 0.
async fn start_stale_provider(cluster: &Cluster) -> Result<String> {
    let node = cluster.get_node(0);
    cluster.wait_for_epoch(Epoch(1)).await?;
    let mut status = node.get_status().await?;
    (status.local_epoch, status.timestamp_ms) = (Epoch(0), 0);
    status.not_ready_reason = Some("the node has no peers".into());
    let genesis = String::from_utf8(node.get_bytes("/v1/genesis").await?.into())?;
    let routes = vec![("/v1/status", serde_json::to_string(&status)?), ("/v1/genesis", genesis)];
    start_static_routes(routes).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_trusted_hash_does_not_come_from_a_stale_first_node() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    let stale_url = start_stale_provider(&cluster).await?;
    let urls = format!("{stale_url},{}", node.get_url());
    let result = run_command(directory, &format!("trusted-hash --node {urls}"), 0).await?;
    assert_ne!(result["local_epoch"], 0);
    run_command(directory, &format!("wait --epoch 1 --timeout-seconds 60 --node {urls}"), 0)
        .await?;
    let arguments = format!("trusted-hash --node {stale_url}");
    assert_failure(directory, &arguments, 4, "may have ended").await?;
    assert_failure(directory, &format!("{arguments} --allow-not-ready"), 0, "may have ended").await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_other_node_responds_for_the_state_of_the_first() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    let failing_url = start_static_routes(Vec::new()).await?;
    for command in ["status", "wait --timeout-seconds 2"] {
        let arguments = format!("{command} --node {failing_url},{}", cluster.get_node(0).get_url());
        run_command(cluster.directory.path(), &arguments, 4).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_leaves_a_node_that_fails_after_its_readiness_check() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.wait_for_epoch(Epoch(0)).await?;
    let health = serde_json::json!({ "status": "ready" });
    let failing_url = start_static_provider("/health/ready", &health).await?;
    let urls = [0, 1, 2, 3].map(|index| cluster.get_node(index).get_url()).join(",");
    let arguments = format!("audit --genesis genesis.json --node {failing_url},{urls}");
    assert_eq!(run_command(cluster.directory.path(), &arguments, 0).await?["epoch"], 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_node_is_asked_again_if_no_other_has_the_response() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    let node = cluster.get_node(0);
    retry_request(async || node.get_receipt(commit.position).await).await?;
    let stale_url = start_static_provider("/health/live", &()).await?;
    for command in [
        &format!("transaction {}", commit.id),
        "light-client --genesis genesis.json --state state.json --once",
    ] {
        let arguments = format!("{command} --node {},{stale_url}", node.get_url());
        cluster.send_signal(&[0], Signal::STOP)?;
        let resume_node = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            cluster.send_signal(&[0], Signal::CONT)
        };
        tokio::try_join!(run_command(cluster.directory.path(), &arguments, 0), resume_node)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_node_ends_a_long_poll_early() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
    wait_until(async || node.check_readiness().await.is_err()).await?;
    let poll = node.get_log(Position(0), 1, Duration::from_secs(30));
    let result = tokio::time::timeout(Duration::from_secs(29), poll).await?;
    assert_eq!(get_error_code(result), Some(ErrorCode::Stale));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_balance_is_verified_with_a_long_checkpoint_interval() -> Result<()> {
    let parameters = Parameters { checkpoint_interval_ms: 10_000, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (account, url) = (KEYS.derive_load_key(1).get_public_key(), cluster.get_node(0).get_url());
    let arguments = format!("verify-balance {account} --genesis genesis.json --node {url}");
    // The second transfer commits just after a checkpoint.
    for nonce in 0..2 {
        let position = cluster.commit_transfers(nonce..nonce + 1).await?[0].position;
        let result = run_command(cluster.directory.path(), &arguments, 0).await?;
        assert_eq!(result["log_size"], position.next().0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn receipt_waits_for_a_checkpoint_with_a_long_interval() -> Result<()> {
    let parameters = Parameters { checkpoint_interval_ms: 10_000, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let url = cluster.get_node(0).get_url();
    // The second transfer commits just after a checkpoint.
    for nonce in 0..2 {
        let position = cluster.commit_transfers(nonce..nonce + 1).await?[0].position;
        let arguments = format!("receipt {position} --output {position}.json --node {url}");
        let result = run_command(cluster.directory.path(), &arguments, 0).await?;
        assert_eq!(result["position"], position.0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_that_follows_an_acceptance_needs_a_reachable_node() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    // The keys are those of node 1, so the address of node 0 does not prove them.
    let (directory, validator) = (&cluster.nodes[1].directory, cluster.nodes[0].node.account);
    let owner = run_command(directory, "keys generate-owner --output new.key", 0).await?;
    let owner = owner["account"].as_str().context("account is missing")?;
    for arguments in [
        &format!("keys prove --account {owner} --output proof.json"),
        &format!(
            "validator accept-ownership --account {validator} --owner-key new.key --output accept.json"
        ),
        "validator rotate-keys --keys proof.json --owner-key new.key --output rotate.json",
    ] {
        let output =
            build_command(directory, arguments).args(["--chain-name", CHAIN_NAME]).output().await?;
        assert!(output.status.success(), "{output:?}");
    }
    cluster.commit_transfers(0..1).await?;
    let submit = format!("submit accept.json rotate.json --node {}", cluster.get_node(0).get_url());
    assert_failure(directory, &submit, 4, "nothing was submitted").await
}

/// Runs `entries` beside the intended chain's `genesis.json`, while that chain's node fails.
async fn read_entries_from_another_chain() -> Result<Output> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let other = Cluster::start(LONG_EPOCH_MS + 1).await?;
    other.commit_transfers(0..1).await?;
    let failing_url = start_static_routes(Vec::new()).await?;
    let urls = [0, 1, 2, 3].map(|index| other.get_node(index).get_url()).join(",");
    let account = KEYS.derive_load_key(0).get_public_key();
    let arguments = format!("entries {account} --node {failing_url},{urls}");
    Ok(build_command(cluster.directory.path(), &arguments).output().await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_fails_if_only_nodes_of_another_chain_respond() {
    let output = read_entries_from_another_chain().await.expect("the set-up succeeds");
    assert!(!output.status.success(), "the command prints the entries of another chain");
}

async fn request_trusted_hash_from_stale_node() -> Result<Output> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let arguments = format!("trusted-hash --node {}", start_stale_provider(&cluster).await?);
    Ok(build_command(cluster.directory.path(), &arguments).output().await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_trusted_hash_is_printed_if_only_stale_nodes_respond() {
    let output = request_trusted_hash_from_stale_node().await.expect("the set-up succeeds");
    assert!(!output.status.success(), "the command prints the hash of an ended epoch");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_genesis_hash_is_checked_for_a_ready_node_and_for_a_fallback() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    cluster.wait_for_epoch(Epoch(1)).await?;
    let hash = cluster.get_genesis_hash();
    for is_ready in [true, false] {
        if !is_ready {
            cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
            wait_until(async || node.check_readiness().await.is_err()).await?;
        }
        let url = node.get_url();
        let command = format!("trusted-hash --allow-not-ready --node {url} --genesis-hash");
        run_command(directory, &format!("{command} {hash}"), 0).await?;
        let arguments = format!("{command} {}", "00".repeat(32));
        assert_failure(directory, &arguments, 3, "another chain").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submission_reaches_only_the_chain_of_the_genesis_hash() -> Result<()> {
    let (cluster, other) =
        tokio::try_join!(Cluster::start(LONG_EPOCH_MS), Cluster::start(LONG_EPOCH_MS + 1))?;
    tokio::try_join!(cluster.commit_transfers(0..1), other.commit_transfers(0..1))?;
    let account = KEYS.derive_load_key(0).get_public_key();
    let urls = [&other, &cluster].map(|cluster| cluster.get_node(0).get_url()).join(",");
    let hash = cluster.get_node(0).get_genesis().await?.compute_hash();
    for command in ["status", "wait"] {
        let url = other.get_node(0).get_url();
        let arguments = format!("{command} --node {url} --genesis-hash {hash}");
        let output = build_command(cluster.directory.path(), &arguments).output().await?;
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        assert!(String::from_utf8(output.stderr)?.contains("another chain"));
    }
    let other_url = other.get_node(0).get_url();
    for (nodes, expected_code) in [
        (urls.clone(), 0),
        (format!("{urls} --genesis-hash {hash}"), 0),
        (format!("{other_url} --genesis-hash {hash}"), 3),
    ] {
        let arguments = format!(
            "transfer --owner-key owner.key --recipient {account} --amount 1 --node {nodes}"
        );
        let mut command = build_command(cluster.directory.path(), &arguments);
        let output = command.args(["--chain-name", CHAIN_NAME]).output().await?;
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
        assert!(String::from_utf8(output.stderr)?.contains("another chain"));
    }
    assert_eq!(cluster.commit_transfers(1..2).await?[0].position, Position(3));
    assert_eq!(other.commit_transfers(1..2).await?[0].position, Position(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_balance_waits_for_a_checkpoint_while_one_node_fails() -> Result<()> {
    let parameters = Parameters { checkpoint_interval_ms: 10_000, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (account, url) = (KEYS.derive_load_key(1).get_public_key(), cluster.get_node(0).get_url());
    let failing_url = start_static_routes(Vec::new()).await?;
    let arguments =
        format!("verify-balance {account} --genesis genesis.json --node {url},{failing_url}");
    // The second transfer commits just after a checkpoint.
    for nonce in 0..2 {
        cluster.commit_transfers(nonce..nonce + 1).await?;
        run_command(cluster.directory.path(), &arguments, 0).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_balance_ignores_the_log_size_of_another_chain() -> Result<()> {
    let parameters = Parameters { checkpoint_interval_ms: 10_000, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (account, node) = (KEYS.derive_load_key(1).get_public_key(), cluster.get_node(0));
    let mut status = node.get_status().await?;
    status.chain_id = ChainId::from_name("other");
    let balance = json!({ "account": account, "balance": "0", "log_size": 1 });
    let other_url = start_static_routes(vec![
        ("/v1/status", serde_json::to_string(&status)?),
        (format!("/v1/accounts/{account}/balance").leak(), balance.to_string()),
    ])
    .await?;
    let urls = format!("{other_url},{}", node.get_url());
    let arguments = format!("verify-balance {account} --genesis genesis.json --node {urls}");
    // The second transfer commits just after a checkpoint.
    for nonce in 0..2 {
        let position = cluster.commit_transfers(nonce..nonce + 1).await?[0].position;
        let result = run_command(cluster.directory.path(), &arguments, 0).await?;
        assert_eq!(result["log_size"], position.next().0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_does_not_require_the_readiness_route() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let epoch = retry_request(async || cluster.get_node(0).get_current_epoch().await).await?;
    let url = start_static_provider("/v1/epoch", &epoch).await?;
    let arguments = format!("audit --genesis genesis.json --node {url}");
    assert_eq!(run_command(cluster.directory.path(), &arguments, 0).await?["epoch"], 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_of_another_position_is_refused() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    let receipt =
        retry_request(async || cluster.get_node(0).get_receipt(Position(0)).await).await?;
    let url = start_static_provider("/v1/receipts/1", &receipt).await?;
    let arguments = format!("receipt 1 --output receipt.json --node {url}");
    assert_failure(cluster.directory.path(), &arguments, 4, "position 0, expected 1").await
}

/// Returns the URL of a proxy to the first node of `cluster`, and the sender that replaces its target.
async fn start_movable_proxy(cluster: &Cluster) -> Result<(String, watch::Sender<String>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let (sender, target_url) = watch::channel(cluster.get_node(0).get_url().to_owned());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut target_url = target_url.clone();
            tokio::spawn(async move {
                let address = target_url.borrow_and_update().replace("http://", "");
                let mut server = TcpStream::connect(address).await?;
                tokio::select! {
                    biased;
                    _ = target_url.changed() => Ok(()),
                    result = copy_bidirectional(&mut client, &mut server) => result.map(drop),
                }
            });
        }
    });
    Ok((url, sender))
}

#[tokio::test(flavor = "multi_thread")]
async fn another_chain_at_a_known_url_executes_no_submission() -> Result<()> {
    let (cluster, other) =
        tokio::try_join!(Cluster::start(LONG_EPOCH_MS), Cluster::start(LONG_EPOCH_MS + 1))?;
    tokio::try_join!(cluster.commit_transfers(0..1), other.commit_transfers(0..1))?;
    let (url, target_url) = start_movable_proxy(&cluster).await?;
    let client = Client::new([&url])?;
    client.submit_transaction(&sign_transfer(1, 1, 200_000)).await?;

    target_url.send_replace(other.get_node(0).get_url().into());
    let batch = [sign_transfer(2, 1, 200_000)];
    for result in
        [client.submit_transaction(&batch[0]).await, client.submit_batch(&batch).await.remove(0)]
    {
        assert!(matches!(result, Err(SubmitError::Unresolved(_))), "{result:?}");
    }
    assert!(client.get_nodes()[0].get_entry(Position(0)).await.is_err());
    assert_eq!(other.commit_transfers(3..4).await?[0].position, Position(1));

    client.set_nodes([&url, cluster.get_node(1).get_url()])?;
    for _ in 0..2 {
        assert_eq!(client.submit_transaction(&batch[0]).await?.position, Position(2));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_for_another_chain_name_is_invalid_input() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    let account = KEYS.derive_load_key(0).get_public_key();
    let (url, failing_url) =
        (cluster.get_node(0).get_url(), start_static_routes(Vec::new()).await?);
    for urls in [url.into(), format!("{failing_url},{url}")] {
        let arguments = format!(
            "transfer --owner-key owner.key --recipient {account} --amount 1 --chain-name base \
             --node {urls}"
        );
        assert_failure(cluster.directory.path(), &arguments, 3, CHAIN_NAME).await?;
    }
    Ok(())
}

async fn read_from_unknown_chain() -> Result<Output> {
    let other = Cluster::start(LONG_EPOCH_MS).await?;
    other.commit_transfers(0..1).await?;
    let (url, failing_url) = (other.get_node(0).get_url(), start_static_routes(Vec::new()).await?);
    let account = KEYS.derive_load_key(0).get_public_key();
    let arguments = format!("entries {account} --node {failing_url},{url}");
    Ok(build_command(tempfile::tempdir()?.path(), &arguments).output().await?)
}

/// The failing node stands for the intended chain.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_without_a_genesis_fails_if_only_nodes_of_another_chain_respond() {
    let output = read_from_unknown_chain().await.expect("the set-up succeeds");
    assert!(!output.status.success(), "the command prints the entries of another chain");
    assert!(String::from_utf8_lossy(&output.stderr).contains("HANDOFF_GENESIS_HASH"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_chain_can_be_audited() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    wait_until(async || node.get_checkpoint().await.is_ok_and(|newest| newest.epoch > Epoch(0)))
        .await?;
    cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
    wait_until(async || node.check_readiness().await.is_err()).await?;
    let arguments = format!("audit --genesis genesis.json --node {}", node.get_url());
    let result = run_command(cluster.directory.path(), &arguments, 0).await?;
    assert!(result["epoch"].as_u64() >= Some(node.get_checkpoint().await?.epoch.0), "{result}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unavailable_node_does_not_hide_the_refusal_of_a_request() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    let node = cluster.get_node(0);
    let stake = node.get_genesis().await?.spec.validators[0].stake;
    assert_eq!(cluster.commit_stake(stake.0 + 1).await?.reason, None);
    let unavailable_url = start_static_routes(Vec::new()).await?;
    let (account, url) = (cluster.nodes[0].node.account, node.get_url());
    let arguments = format!("balance {account} --log-size 0 --node {url},{unavailable_url}");
    assert_failure(cluster.directory.path(), &arguments, 3, "does not show how it changed").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_retried_until_its_timeout_does_not_delay_later_files() -> Result<()> {
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, |config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
        config.archives = Some(Vec::new());
    })
    .await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    cluster.commit_transfers(0..1).await?;
    let old_transaction = sign_transfer(0, 2, 1);
    cluster.commit_prunable_transfers(1..300).await?;
    let is_pruned = async || {
        get_error_code(node.submit_transaction(&old_transaction).await) == Some(ErrorCode::Pruned)
    };
    wait_until(is_pruned).await?;
    // The unavailable node may be an archive, so the first file is retried for 15 s.
    let unavailable_url = start_static_routes(Vec::new()).await?;
    let mut arguments = format!("submit --node {},{unavailable_url}", node.get_url());
    let transfers = (300..600).map(|nonce| sign_transfer(nonce, 1, 14_000));
    for (index, transaction) in [old_transaction].into_iter().chain(transfers).enumerate() {
        std::fs::write(directory.join(format!("{index}.json")), serde_json::to_vec(&transaction)?)?;
        arguments += &format!(" {index}.json");
    }
    let output = build_command(directory, &arguments).output().await?;
    assert_eq!(String::from_utf8(output.stdout)?.matches("success").count(), 300);
    assert_eq!(output.status.code(), Some(6));
    Ok(())
}
