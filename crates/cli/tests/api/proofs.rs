//! Epochs, handoffs and receipts, checked by the light client and the audit.

use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{EpochPhase, ErrorCode, PrefixProof};
use handoff_client::verifier::TrustedState;
use handoff_client::{
    AuditError, ClientError, LightClient, NodeClient, audit_chain, audit_to_epoch,
};
use handoff_devnet::Signal;
use handoff_types::*;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::*;
use crate::command::run_command;

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_verifies_from_genesis_two_epochs_later() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let commit = cluster.commit_transfers(0..50).await?[17].clone();
    let state = TrustedState::from_genesis(&cluster.local.network.genesis)?;
    let mut light_client = LightClient::new(state, cluster.client.get_nodes());
    for epoch in [commit.epoch, commit.epoch.next().next()] {
        cluster.wait_for_epoch(epoch).await?;
        let receipt = light_client.fetch_receipt(commit.position).await?;
        assert_eq!(
            receipt.entry.transaction.body.compute_id(&cluster.local.network.chain_id),
            commit.id
        );
        assert!(light_client.get_state().current.epoch >= epoch);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_with_a_log_size_has_the_proof_of_that_earlier_log() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (node, position) =
        (cluster.get_node(0), cluster.commit_transfers(0..11).await?[5].position);
    let earlier = retry_request(async || node.get_receipt(position).await).await?;
    let log_size = earlier.checkpoint.log_size;
    let last_position = cluster.commit_transfers(11..40).await?[0].position;
    retry_request(async || node.get_receipt(last_position).await).await?;
    let receipt = node.get_prefix_receipt(position, log_size).await?;
    assert!(receipt.decode()?.checkpoint.checkpoint.log_size > log_size);
    assert_eq!(receipt.prefix, Some(PrefixProof { log_size, proof: earlier.proof }));
    for (log_size, expected) in
        [(position.0, ErrorCode::InvalidRequest), (u64::MAX, ErrorCode::NotFound)]
    {
        assert_eq!(
            get_error_code(node.get_prefix_receipt(position, log_size).await),
            Some(expected)
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stake_change_appears_in_the_subscription_the_epoch_and_the_audit() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (node, account) = (cluster.get_node(1), cluster.nodes[0].node.account);
    let find_stake = |validators: &[Validator]| {
        validators.iter().find(|member| member.account == account).map(|member| member.stake)
    };
    let epoch =
        cluster.commit_stake(700).await?.effective_epoch.context("the change is accepted")?;
    let next = retry_request(async || node.get_next_validators().await).await?;
    assert_eq!(find_stake(&next.pending.validators), Some(Stake(700)));
    let owner = retry_request(async || node.get_account(&account).await).await?;
    assert_eq!((owner.bonded_stake, owner.unbondings[0].amount), (Stake(700), Amount(300)));

    let page =
        retry_request(async || node.get_handoffs(epoch, 1, Duration::from_secs(30)).await).await?;
    let statement = &page.decode()?[0].statement;
    let info = retry_request(async || node.get_epoch(epoch).await).await?;
    assert_eq!(
        (info.group_key, info.validator_set_hash),
        (statement.group_key, statement.validator_set_hash)
    );
    assert_eq!(find_stake(&info.validators), Some(Stake(700)));
    assert!(info.dealer_stake >= info.dealer_stake_required);
    let previous = node.get_epoch(Epoch(epoch.0 - 1)).await?;
    assert_eq!(
        (previous.phase, previous.end_timestamp_ms),
        (EpochPhase::Ended, Some(info.start_timestamp_ms))
    );
    assert_eq!(find_stake(&previous.validators), Some(Stake(1000)));
    let weights = node.get_weights(epoch).await?;
    assert!(weights.min_forging_stake > Amount(3700 / 2), "{weights:?}");
    assert!(weights.always_signing_stake <= Amount(3700 * 2 / 3 + 1), "{weights:?}");

    let mut keys = Vec::new();
    audit_chain(&node.get_genesis().await?, node, |audited| keys.push(audited.group_key)).await?;
    assert_eq!(keys[epoch.0 as usize], info.group_key);
    let status = node.get_status().await?;
    let changed = node.wait_for_status_change(status.change_token, Duration::from_secs(30)).await?;
    assert_ne!(changed.change_token, status.change_token);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_without_a_quorum_proves_balances() -> Result<()> {
    // With this interval, the chain stops above its last checkpoint.
    let parameters = Parameters { checkpoint_interval_ms: 10_000, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (node, account) = (cluster.get_node(0), KEYS.derive_load_key(0).get_public_key());
    let position = cluster.commit_transfers(0..1).await?[0].position;
    let fetch_proof = async || node.get_balance_proof(&account, Some(position)).await;
    retry_request(fetch_proof).await?;
    cluster.commit_transfers(1..2).await?;
    cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
    wait_until(async || node.check_readiness().await.is_err()).await?;
    let expected = fetch_proof().await?.decode()?;

    cluster.nodes[0].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    cluster.nodes[0].start_process().await?;
    retry_request(async || node.get_receipt(position).await).await?;
    assert_eq!(fetch_proof().await?.decode()?, expected);
    Ok(())
}

/// Returns the URL of a proxy of `node` that sends one handoff in each page, after `page_delay`.
async fn start_short_page_proxy(node: &NodeClient, page_delay: Duration) -> Result<String> {
    let (node, listener) = (node.clone(), TcpListener::bind("127.0.0.1:0").await?);
    let url = format!("http://{}", listener.local_addr()?);
    let forward_request = move |node: NodeClient, stream: TcpStream| async move {
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while stream.read_line(&mut head).await? > "\r\n".len() {}
        let path = head.split(' ').nth(1).unwrap_or_default();
        let mut body: serde_json::Value = node.get_json(path).await?;
        if let Some(serde_json::Value::Array(handoffs)) = body.get_mut("handoffs") {
            handoffs.truncate(1);
            tokio::time::sleep(page_delay).await;
        }
        let response = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
        anyhow::Ok(stream.write_all(response.as_bytes()).await?)
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(forward_request(node.clone(), stream));
        }
    });
    Ok(url)
}

#[tokio::test(flavor = "multi_thread")]
async fn short_pages_do_not_extend_the_timeout_of_an_audit_or_a_receipt() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    cluster.commit_transfers(0..1).await?;
    for epoch in (1..=3).map(Epoch) {
        wait_until(async || node.get_checkpoint().await.is_ok_and(|newest| newest.epoch >= epoch))
            .await?;
    }
    let url = start_short_page_proxy(node, Duration::from_secs(8)).await?;
    let (genesis, proxy) = (node.get_genesis().await?, NodeClient::new(&url)?);
    let arguments = format!("receipt 0 --output receipt.json --node {url}");
    let (audit_result, receipt_result) = tokio::join!(
        audit_to_epoch(&genesis, &proxy, Epoch(3), |_| {}),
        run_command(cluster.directory.path(), &arguments, 4),
    );
    assert!(
        matches!(audit_result, Err(AuditError::Request(ClientError::Timeout { .. }))),
        "audit: {audit_result:?}, receipt: {receipt_result:?}"
    );
    receipt_result.map(drop)
}
