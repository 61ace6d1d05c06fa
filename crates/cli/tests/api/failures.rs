//! The responses of a stale, a pruning and a wiped node.

use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{ErrorCode, TransactionStatus};
use handoff_devnet::Signal;
use handoff_network::Activity;
use handoff_node::files::Config;
use handoff_types::*;

use crate::cluster::*;
use crate::health::{commit_action, wait_for_status};
use crate::mock_peer::start_mock_peer;

#[tokio::test(flavor = "multi_thread")]
async fn an_isolated_node_serves_immutable_facts_and_nothing_about_the_present() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (node, commit) = (cluster.get_node(0), cluster.commit_transfers(0..1).await?[0].clone());
    cluster.wait_for_epoch(commit.epoch.next()).await?;
    cluster.send_signal(&[1, 2, 3], Signal::STOP)?;
    let queued = sign_transfer(1, 1, 200_000);
    let enqueued = node.enqueue_transaction(&queued).await;
    wait_until(async || get_error_code(node.check_readiness().await) == Some(ErrorCode::Stale))
        .await?;

    let status = node.get_status().await?;
    assert!(status.not_ready_reason.is_some() && !status.is_ready);
    let epoch = status.local_epoch;
    let paths = [
        "/v1/epoch".into(),
        format!("/v1/epochs/{epoch}"),
        format!("/v1/epochs/{}", epoch.next()),
        format!("/v1/handoffs?from={}", epoch.next()),
        "/v1/validators/next".into(),
        format!("/v1/accounts/{}", AccountId::default()),
        format!("/v1/transactions/{}", TransactionId::default()),
        "/v1/log/1".into(),
        "/v1/log?from=1".into(),
        "/v1/receipts/1".into(),
    ];
    let request_path = |path: String| {
        let node = node.clone();
        async move { (get_error_code(node.get_json::<serde_json::Value>(&path).await), path) }
    };
    for (code, path) in tokio::task::JoinSet::from_iter(paths.map(request_path)).join_all().await {
        assert_eq!(code, Some(ErrorCode::Stale), "{path}");
    }
    let result = node.submit_transaction(&sign_transfer(2, 1, 200_000)).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Stale));

    assert_eq!(node.get_transaction(&commit.id).await?.get_commit(), Some(commit.clone()));
    assert_eq!(node.get_receipt(commit.position).await?.entry.commit, commit);
    assert_eq!(node.get_epoch(Epoch(0)).await?.epoch, Epoch(0));
    let start: serde_json::Value = node.get_json(&format!("/v1/epochs/{epoch}/start")).await?;
    assert!(start["total_stake"] == "4000" && start.get("phase").is_none(), "{start}");
    assert_eq!(node.get_handoffs(Epoch(0), 1, Duration::ZERO).await?.handoffs[0].epoch, Epoch(1));

    cluster.send_signal(&[1, 2, 3], Signal::CONT)?;
    retry_request(async || node.get_current_epoch().await).await?;
    if let Ok(TransactionStatus::Pending { id }) = enqueued {
        wait_until(async || {
            node.get_transaction(&id).await.is_ok_and(|status| status.get_commit().is_some())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn submissions_fail_over_from_a_paused_node() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.send_signal(&[2], Signal::STOP)?;
    for (transaction, position) in sign_transfers(0..8).iter().zip(0..) {
        assert_eq!(
            cluster.client.submit_transaction(transaction).await?.position,
            Position(position)
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_node_judges_an_expiry_by_the_present_time() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.send_signal(&[0], Signal::STOP)?;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let state =
        retry_request(async || cluster.get_node(1).get_account(&AccountId::default()).await)
            .await?;
    let mut body = sign_transfer(0, 1, 0).body;
    body.expires_at_ms = state.timestamp_ms + Parameters::default().max_expiry_ms;
    let transaction = body.sign(&cluster.local.network.chain_id, &KEYS.derive_load_key(0));
    let resume = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        cluster.send_signal(&[0], Signal::CONT)
    };
    let submit = retry_request(async || cluster.get_node(0).submit_transaction(&transaction).await);
    let (commit, resumed) = tokio::join!(submit, resume);
    assert_eq!(commit?.position, Position(0));
    resumed
}

#[tokio::test(flavor = "multi_thread")]
async fn pruned_entries_are_reported_as_pruned_and_handoffs_remain() -> Result<()> {
    let enable_pruning = |config: &mut Config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
    };
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, enable_pruning).await?;
    let (node, first) = (cluster.get_node(0), cluster.commit_transfers(0..1).await?[0].clone());
    cluster.commit_prunable_transfers(1..300).await?;
    cluster.wait_for_epoch(Epoch(1)).await?;
    wait_until(async || {
        node.get_status().await.is_ok_and(|status| status.oldest_position == Position(290))
    })
    .await?;
    let codes = [
        get_error_code(node.get_entry(Position(289)).await),
        get_error_code(node.get_log(Position(0), 1000, Duration::ZERO).await),
        get_error_code(node.get_receipt(Position(0)).await),
        get_error_code(node.get_transaction(&first.id).await),
    ];
    assert_eq!(codes, [Some(ErrorCode::Pruned); 4]);
    assert_eq!(
        retry_request(async || node.get_receipt(Position(290)).await)
            .await?
            .decode()?
            .entry
            .position,
        Position(290)
    );
    assert_eq!(node.get_transcript(Epoch(0)).await?.epoch, Epoch(0));
    assert_eq!(node.get_handoffs(Epoch(1), 1, Duration::ZERO).await?.handoffs.len(), 1);
    assert_eq!(cluster.get_node(1).get_entry(Position(0)).await?.commit, first);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_an_empty_disk_never_denies_a_committed_transfer() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (node, commit) =
        (cluster.get_node(0), cluster.commit_transfers(0..2000).await?[1000].clone());
    cluster.wait_for_epoch(commit.epoch.next().next()).await?;
    let process = cluster.nodes[0].take_process().context("the node is running")?;
    process.terminate(TIMEOUT).await?;
    std::fs::remove_dir_all(&cluster.nodes[0].data_directory)?;
    cluster.nodes[0].start_process().await?;
    let (status, receipt, epoch) = tokio::try_join!(
        retry_request(async || node.get_transaction(&commit.id).await),
        retry_request(async || node.get_receipt(commit.position).await),
        retry_request(async || node.get_epoch(commit.epoch.next()).await),
    )?;
    assert_eq!((status.get_commit(), receipt.entry.commit), (Some(commit.clone()), commit));
    assert_eq!(epoch.group_key, cluster.get_node(1).get_epoch(epoch.epoch).await?.group_key);
    Ok(())
}

/// Node 0 misses a handoff, and then reaches only validator 1, which reports a stopped chain.
async fn request_epoch_after_false_report() -> Result<Response> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.nodes[0].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    for owner_index in 1..4 {
        let proposal = Proposal::FreezeNow { epoch: Epoch(0) }.into();
        commit_action(&cluster, owner_index, Action::Vote { proposal }).await?;
    }
    wait_for_status(cluster.get_node(1), |status| status.local_epoch == Epoch(1)).await?;
    cluster.local.stop_nodes().await?;
    cluster.nodes[0].start_process().await?;
    let byzantine_peer = start_mock_peer(&cluster, 1)?;
    byzantine_peer.set_activity(Activity::Waiting);
    let account = cluster.nodes[1].node.account;
    wait_for_status(cluster.get_node(0), |status| {
        status.chain_stopped_for_ms.is_some()
            && status.missing_validators.iter().all(|validator| validator.account != account)
    })
    .await?;
    let mut response = cluster.send_request("GET /v1/epoch", b"").await?;
    // On a loaded machine, a late heartbeat can invalidate the report for a moment.
    for _ in 0..5 {
        if response.status != 200 {
            response = cluster.send_request("GET /v1/epoch", b"").await?;
        }
    }
    Ok(response)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_activity_report_does_not_make_a_partitioned_node_serve_an_ended_set() {
    let response = request_epoch_after_false_report().await.expect("the set-up succeeds");
    assert_ne!(response.status, 200, "the node serves the set of an ended epoch");
}

/// Returns the status or the error code of each transaction, or the code of the whole request.
async fn submit_unwaited_batch(cluster: &Cluster, batch: &[Transaction]) -> Result<Vec<String>> {
    let body = serde_json::json!({ "transactions": batch }).to_string();
    let response = cluster.send_request("POST /v1/transactions/batch?wait=false", body.as_bytes());
    let response = response.await?.parse_json()?;
    let get_outcome = |item: &serde_json::Value| {
        let fields = [&item["status"], &item["error"]["code"], &item["code"]];
        fields.into_iter().find_map(|field| field.as_str()).unwrap_or_default().to_owned()
    };
    let items =
        response["results"].as_array().map_or(std::slice::from_ref(&response), |items| items);
    Ok(items.iter().map(get_outcome).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unwaited_batch_fails_within_5_s_without_a_quorum() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (chain_id, unknown_key) = (&cluster.local.network.chain_id, KEYS.derive_load_key(9));
    let new = sign_transfer(0, 1, 200_000);
    let expired = TransactionBody { expires_at_ms: 1, ..new.body.clone() };
    let expired = expired.sign(chain_id, &KEYS.derive_load_key(0));
    // The admission of this one waits for a barrier too.
    let unfunded = TransactionBody { sender: unknown_key.get_public_key(), ..new.body.clone() };
    let unfunded = unfunded.sign(chain_id, &unknown_key);
    let batches = [[new, expired.clone()], [unfunded, expired]];
    cluster.send_signal(&[2, 3], Signal::KILL)?;
    for local in &cluster.nodes[2..] {
        local.get_process().context("the node has no process")?.wait_for_exit().await?;
    }
    let start = std::time::Instant::now();
    let (first, second) = tokio::try_join!(
        submit_unwaited_batch(&cluster, &batches[0]),
        submit_unwaited_batch(&cluster, &batches[1]),
    )?;
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    assert_eq!([first, second].concat(), ["stale"; 4]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_of_a_refused_batch_do_not_hide_a_committed_batch() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (committed, refused) = (sign_transfers(0..100), sign_transfers(100..1100));
    assert!(cluster.client.submit_batch(&committed).await.iter().all(Result::is_ok));
    wait_for_status(cluster.get_node(0), |status| status.log_size == 100).await?;
    cluster.send_signal(&[2, 3], Signal::KILL)?;
    wait_for_status(cluster.get_node(0), |status| status.chain_stopped_for_ms.is_some()).await?;
    for _ in 0..10 {
        assert_eq!(submit_unwaited_batch(&cluster, &refused).await?[0], "stale");
        assert_eq!(submit_unwaited_batch(&cluster, &committed).await?, ["committed"; 100]);
    }
    Ok(())
}

/// Only a verified transaction can get `invalid_transaction`.
#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_follows_a_refused_one_is_not_verified() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    cluster.send_signal(&[2, 3], Signal::KILL)?;
    wait_for_status(cluster.get_node(0), |status| status.chain_stopped_for_ms.is_some()).await?;
    let mut batch = sign_transfers(1..201);
    for index in 1..batch.len() {
        batch[index].signature = batch[0].signature;
    }
    let expected = ["stale"];
    let refused = sign_transfers(201..401);
    // On a loaded host, the refusal of `refused` can expire before `batch` arrives.
    wait_until(async || {
        submit_unwaited_batch(&cluster, &refused).await.is_ok()
            && submit_unwaited_batch(&cluster, &batch).await.is_ok_and(|actual| actual == expected)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn changing_and_invalid_batches_do_not_hide_committed_transactions() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let committed = sign_transfers(0..1000);
    assert!(cluster.client.submit_batch(&committed).await.iter().all(Result::is_ok));
    wait_for_status(cluster.get_node(0), |status| status.log_size == 1000).await?;
    cluster.send_signal(&[2, 3], Signal::KILL)?;
    wait_for_status(cluster.get_node(0), |status| status.chain_stopped_for_ms.is_some()).await?;
    for batch_index in 1..=12 {
        let mut refused = sign_transfers(1000 * batch_index..1000 * (batch_index + 1));
        if batch_index % 2 == 0 {
            refused[0].signature = refused[1].signature;
        }
        let outcomes = submit_unwaited_batch(&cluster, &refused).await?;
        assert_eq!(outcomes.last().context("the response is empty")?, "stale");
        assert_eq!(submit_unwaited_batch(&cluster, &committed).await?, ["committed"; 1000]);
        let mixed = [&refused[1..101], &committed[..100], &refused[101..201]].concat();
        let expected = [["stale"; 100], ["committed"; 100], ["stale"; 100]].concat();
        assert_eq!(submit_unwaited_batch(&cluster, &mixed).await?, expected);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_node_resolves_a_committed_batch_after_its_expiry() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let committed = Vec::from_iter((0..10).map(|nonce| sign_transfer(nonce, 1, 15_000)));
    assert!(cluster.client.submit_batch(&committed).await.iter().all(Result::is_ok));
    // The replay window drops an id with its bucket, which is 1 s wide.
    let forgotten_at_ms = committed[9].body.expires_at_ms + 2000;
    wait_for_status(cluster.get_node(0), |status| status.timestamp_ms > forgotten_at_ms).await?;
    cluster.send_signal(&[2, 3], Signal::KILL)?;
    wait_for_status(cluster.get_node(0), |status| status.chain_stopped_for_ms.is_some()).await?;
    assert_eq!(submit_unwaited_batch(&cluster, &sign_transfers(100..1100)).await?[0], "stale");
    assert_eq!(submit_unwaited_batch(&cluster, &committed).await?, ["committed"; 10]);
    Ok(())
}
