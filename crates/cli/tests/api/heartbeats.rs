//! The heartbeat stream of a real node, and the failover that it causes.

use anyhow::Result;
use handoff_client::api::{ErrorCode, Heartbeat, Status};
use handoff_client::{Attempt, AttemptResult, Client, ClientOptions, NodeClient, Protocol};
use handoff_devnet::Signal;
use handoff_types::{Parameters, Transaction};
use tokio::task::JoinSet;

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_has_one_line_for_each_interval_and_streams_are_limited() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = NodeClient::with_protocol(cluster.get_node(0).get_url(), Protocol::Http2)?;
    let body = node.get_bytes("/v1/heartbeats?wait_ms=2000").await?;
    let heartbeats: Vec<Heartbeat> =
        str::from_utf8(&body)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    assert!((2..=101).contains(&heartbeats.len()), "{heartbeats:?}");
    assert!(heartbeats.is_sorted_by(|first, second| first.uptime_ms < second.uptime_ms));
    assert!(heartbeats[0].height > 0);

    let open_stream = |_| {
        let node = node.clone();
        async move { node.get_bytes("/v1/heartbeats?wait_ms=30000").await }
    };
    let mut streams: JoinSet<_> = (0..257).map(open_stream).collect();
    let first_result = streams.join_next().await.transpose()?;
    assert_eq!(first_result.and_then(get_error_code), Some(ErrorCode::Overloaded));
    cluster.commit_transfers(0..1).await?;
    drop(streams);
    wait_until(async || node.get_bytes("/v1/heartbeats?wait_ms=20").await.is_ok()).await
}

/// The chain is stopped meanwhile, so no commit latency can reveal the paused nodes.
#[tokio::test(flavor = "multi_thread")]
async fn pending_transfers_leave_a_paused_node_and_commit_once() -> Result<()> {
    const TRANSFER_COUNT: u64 = 1000;
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let urls = [0, 1].map(|index| cluster.get_node(index).get_url());
    let genesis_hash = Some(cluster.get_genesis_hash());
    let client =
        Client::with_options(urls, ClientOptions { genesis_hash, protocol: Protocol::Http2 })?;
    let transfers = sign_transfers(0..TRANSFER_COUNT + 2);
    for transfer in &transfers[..2] {
        client.submit_transaction(transfer).await?;
    }
    cluster.send_signal(&[0, 3], Signal::STOP)?;
    let submit = |transfer: &Transaction| {
        let (client, transfer) = (client.clone(), transfer.clone());
        let paused_url = urls[0].to_owned();
        async move {
            let check_attempt = |attempt: Attempt<'_>| {
                let has_failed = matches!(attempt.result, AttemptResult::Failed(_));
                assert!(!has_failed || attempt.node_url != paused_url, "{attempt:?}");
            };
            client.submit_with_observer(&transfer, check_attempt).await
        }
    };
    let submissions: JoinSet<_> = transfers[2..].iter().map(submit).collect();
    let has_all_transfers =
        |status: Status| status.pending_transaction_count as u64 == TRANSFER_COUNT;
    wait_until(async || cluster.get_node(1).get_status().await.is_ok_and(has_all_transfers))
        .await?;
    cluster.send_signal(&[3], Signal::CONT)?;
    let mut positions = Vec::new();
    for result in submissions.join_all().await {
        positions.push(result?.position.0);
    }
    positions.sort_unstable();
    assert!(positions.into_iter().eq(2..TRANSFER_COUNT + 2));
    Ok(())
}

/// With this `min_round_timeout_ms`, the node stays current for over 40 s after its last commit.
#[tokio::test(flavor = "multi_thread")]
async fn the_status_counts_a_pending_transfer_without_a_further_commit() -> Result<()> {
    let parameters = Parameters { min_round_timeout_ms: 20_000, ..Parameters::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (node, transfers) = (cluster.get_node(1).clone(), sign_transfers(0..2));
    cluster.commit_transfers(2..3).await?;
    cluster.send_signal(&[0, 3], Signal::STOP)?;
    let mut submissions = JoinSet::new();
    // A commit that was in flight at the pause may update the first count.
    for transfer in transfers {
        let client = node.clone();
        submissions.spawn(async move { client.submit_transaction(&transfer).await });
        let has_count = |status: Status| status.pending_transaction_count == submissions.len();
        wait_until(async || node.get_status().await.is_ok_and(has_count)).await?;
    }
    assert!(node.get_status().await?.is_ready, "the count changed only once the node was stale");
    Ok(())
}
