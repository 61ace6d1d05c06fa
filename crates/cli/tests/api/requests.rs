//! Bad input and limits.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use handoff_client::api::{BatchItem, ErrorCode, MAX_BATCH_SIZE, headers};
use handoff_client::{NodeClient, Protocol, SubmitError};
use handoff_types::{Action, Position, TransactionBody};
use serde_json::json;
use tokio::task::JoinSet;

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn bad_input_gets_a_stable_error_that_names_its_cause() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let valid = json!(sign_transfer(0, 1, 200_000));
    let change_field = |pointer, value| {
        let mut transaction = valid.clone();
        *transaction.pointer_mut(pointer).expect("the field exists") = value;
        transaction.to_string()
    };
    let (submit, submit_batch) = ("POST /v1/transactions", "POST /v1/transactions/batch");
    let large_batch = json!({"transactions": vec![&valid; MAX_BATCH_SIZE + 1]}).to_string();
    let empty = String::new;
    let cases = [
        ("GET /v2/epoch", empty(), 404, "unknown_route", "openapi.json"),
        ("DELETE /v1/epoch", empty(), 405, "method_not_allowed", "DELETE"),
        ("POST /", empty(), 405, "method_not_allowed", "POST"),
        ("GET /v1/epochs/-1", empty(), 400, "invalid_request", "epoch"),
        ("GET /v1/epochs/%ff", empty(), 400, "invalid_request", "path"),
        ("GET /v1/epochs/18446744073709551615", empty(), 404, "not_found", "has not started"),
        ("GET /v1/log/18446744073709551616", empty(), 400, "invalid_request", "position"),
        ("GET /v1/receipts/18446744073709551615", empty(), 404, "not_found", "past the end"),
        ("GET /v1/log?limit=0", empty(), 400, "invalid_request", "limit"),
        ("GET /v1/log?form=1", empty(), 400, "invalid_request", "form"),
        ("GET /v1/epochs/0?log_size=1", empty(), 400, "invalid_request", "log_size"),
        ("GET /v1/log?from=0&%77ait=true", empty(), 400, "invalid_request", "`wait`"),
        ("GET /v1/status?min_position=5", empty(), 503, "stale", "min_position is 5"),
        ("GET /v1/accounts/abc", empty(), 400, "invalid_request", "64 hex digits"),
        (submit, empty(), 400, "invalid_request", "EOF"),
        (submit, "[".repeat(10_000), 400, "invalid_request", "JSON"),
        (submit, format!("{valid} x"), 400, "invalid_request", "trailing"),
        (submit, change_field("/body/sender", json!("00")), 400, "invalid_request", "body.sender"),
        (submit, change_field("/body/nonce", json!("1")), 400, "invalid_transaction", "signature"),
        (
            submit,
            change_field("/body/action/amount", json!("0")),
            400,
            "invalid_transaction",
            "amount",
        ),
        (
            submit,
            json!(sign_transfer(0, 1, 3_600_000)).to_string(),
            400,
            "expiry_too_far",
            "300000",
        ),
        (submit, " ".repeat(8 << 20), 413, "too_large", "bytes"),
        (submit_batch, large_batch, 413, "too_large", "1001 transactions"),
        (
            submit_batch,
            json!({"transactions": [valid, 7]}).to_string(),
            400,
            "invalid_request",
            "[1]",
        ),
    ];
    for (request, body, status, code, cause) in cases {
        let response = cluster.send_request(request, body.as_bytes()).await?;
        let (error, context) = (response.parse_json()?, format!("{request}: {}", response.body));
        assert_eq!((response.status, &error["code"]), (status, &json!(code)), "{context}");
        assert_eq!(error["retryable"], status == 503, "{context}");
        assert!(error["message"].as_str().is_some_and(|text| text.contains(cause)), "{context}");
        let chain_header = format!("{}: {}", headers::CHAIN_ID, cluster.local.network.chain_id);
        assert!(response.head.contains(&chain_header), "{request}: {}", response.head);
    }

    let mut saved_file = valid.clone();
    saved_file["signature"] = json!(valid["signature"].as_str().map(str::to_uppercase));
    let saved_file = format!("\u{feff}{saved_file:#}\n").replace('\n', "\r\n");
    let response = cluster.send_request(submit, saved_file.as_bytes()).await?;
    assert_eq!(response.parse_json()?["position"], 0, "{}", response.body);
    assert!(response.head.contains(&format!("{}: 1\r", headers::LOG_SIZE)), "{}", response.head);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_queue_refuses_transactions_and_loses_none() -> Result<()> {
    let limit_queue =
        |config: &mut handoff_node::files::Config| config.limits.max_pending_transactions = 10;
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, limit_queue).await?;
    let transactions = sign_transfers(0..100);
    let items = cluster.get_node(0).submit_batch(transactions.clone()).await?;
    let is_overloaded = |item: &BatchItem| matches!(item, BatchItem::Error { error } if error.code == ErrorCode::Overloaded && error.retry_after_ms.is_some());
    assert!(items[10..].iter().all(is_overloaded), "{items:?}");

    let mut positions = Vec::new();
    for (item, result) in items.iter().zip(cluster.client.submit_batch(&transactions).await) {
        let commit = result?;
        if let BatchItem::Status(status) = item {
            assert_eq!(status.get_commit(), Some(commit.clone()));
        }
        positions.push(commit.position.0);
    }
    positions.sort();
    assert!(positions.into_iter().eq(0..100));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_batches_is_refused_whole_and_a_light_sender_is_not() -> Result<()> {
    let limit_queue =
        |config: &mut handoff_node::files::Config| config.limits.max_pending_transactions = 2000;
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, limit_queue).await?;
    let (refusal_count, mut flood) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    let is_overloaded = |item: &BatchItem| matches!(item, BatchItem::Error { error } if error.code == ErrorCode::Overloaded);
    for task_index in 0..8 {
        let (node, refusal_count) = (cluster.get_node(0).clone(), refusal_count.clone());
        flood.spawn(async move {
            for first_nonce in (task_index << 32..).step_by(500) {
                let batch = sign_transfers(first_nonce..first_nonce + 500);
                while let Err(error) = node.submit_batch(batch.clone()).await.inspect(|items| {
                    assert!(!items.iter().any(is_overloaded), "a batch was admitted in part");
                }) {
                    let is_refusal = error.get_code() == Some(ErrorCode::Overloaded);
                    refusal_count.fetch_add(is_refusal.into(), Ordering::SeqCst);
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
        });
    }
    let (key, chain_id) = (KEYS.derive_load_key(1), cluster.local.network.chain_id);
    let (mut next_nonce, mut contended_count) = (0, 0);
    while contended_count < 10 {
        let mut batch = sign_transfers(next_nonce..next_nonce + 20);
        for transfer in &mut batch {
            let body = TransactionBody { sender: key.get_public_key(), ..transfer.body.clone() };
            *transfer = body.sign(&chain_id, &key);
        }
        let previous_count = refusal_count.load(Ordering::SeqCst);
        let result = cluster.get_node(0).submit_batch(batch).await;
        let is_refused = match &result {
            Ok(items) => items.iter().any(is_overloaded),
            Err(error) => error.get_code() == Some(ErrorCode::Overloaded),
        };
        assert!(!is_refused, "{result:?}");
        flood.try_join_next().transpose()?;
        contended_count += usize::from(refusal_count.load(Ordering::SeqCst) > previous_count);
        next_nonce += 20;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undecodable_transaction_of_a_binary_batch_does_not_affect_the_others() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let mut batch = sign_transfers(0..4);
    if let Action::Transfer { reference, .. } = &mut batch[1].body.action {
        *reference = "a".repeat(65);
    }
    batch[2].signature = batch[0].signature;
    let results = cluster.client.submit_batch(&batch).await;
    let is_invalid = |result: &Result<_, _>| matches!(result, Err(SubmitError::Refused(error)) if error.code == ErrorCode::InvalidTransaction);
    assert!(results[1..3].iter().all(is_invalid), "{results:?}");
    for index in [0, 3] {
        let expected_id = batch[index].body.compute_id(&cluster.local.network.chain_id);
        assert_eq!(results[index].clone()?.id, expected_id);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn long_polls_past_the_limit_are_refused_and_the_others_are_served() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = NodeClient::with_protocol(cluster.get_node(0).get_url(), Protocol::Http2)?;
    let poll_log = |node: NodeClient| async move {
        node.get_log(Position(0), 1, Duration::from_secs(30)).await
    };
    node.check_liveness().await?;
    let mut polls: JoinSet<_> = vec![node.clone(); 1025].into_iter().map(poll_log).collect();
    let first_result = polls.join_next().await.expect("there are polls")?;
    assert_eq!(get_error_code(first_result), Some(ErrorCode::Overloaded));
    node.check_liveness().await?;
    cluster.commit_transfers(0..1).await?;
    for result in polls.join_all().await {
        assert_eq!(result?.next_position, Position(1));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn woken_long_polls_do_not_queue_behind_readers_of_the_log() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = NodeClient::with_protocol(cluster.get_node(0).get_url(), Protocol::Http2)?;
    cluster.commit_transfers(0..1000).await?;
    let poll_log = |node: NodeClient| async move {
        node.get_log(Position(1000), 1, Duration::from_secs(30)).await
    };
    node.check_liveness().await?;
    let mut polls: JoinSet<_> = vec![node.clone(); 1025].into_iter().map(poll_log).collect();
    // The refusal of one poll shows that the others are waiting.
    polls.join_next().await;
    let page_count = Arc::new(AtomicUsize::new(0));
    let read_pages = |(node, page_count): (NodeClient, Arc<AtomicUsize>)| async move {
        loop {
            let result = node.get_bytes("/v1/log?limit=1000").await;
            page_count.fetch_add(result.is_ok().into(), Ordering::Relaxed);
        }
    };
    let readers = vec![(cluster.get_node(0).clone(), page_count.clone()); 32];
    let _readers: JoinSet<()> = readers.into_iter().map(read_pages).collect();
    let transfer = sign_transfer(1000, 1, 200_000);
    let client = cluster.client.clone();
    tokio::spawn(async move { client.submit_transaction(&transfer).await });
    polls.join_next().await;
    page_count.store(0, Ordering::Relaxed);
    // On a starved host, `wait_ms` can end first, and such a poll may get `overloaded`.
    let mut pages = polls.join_all().await.into_iter().flatten();
    assert!(pages.all(|page| page.next_position == Position(1001)));
    let page_count = page_count.load(Ordering::Relaxed);
    assert!(page_count < 4 * 1024, "{page_count} pages overtook the last of 1,024 polls");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_past_the_limit_are_refused_until_others_close() -> Result<()> {
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    let limit = rustix::process::Rlimit { current: maximum, maximum };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let address = cluster.get_node(0).get_url().trim_start_matches("http://");
    let mut connections = Vec::new();
    for _ in 0..4096 {
        connections.push(tokio::net::TcpStream::connect(address).await?);
    }
    let response = cluster.send_request("GET /v1/epoch", b"").await?;
    assert_eq!((response.status, &response.parse_json()?["code"]), (429, &json!("overloaded")));
    drop(connections);
    wait_until(async || {
        cluster
            .send_request("GET /v1/epoch", b"")
            .await
            .is_ok_and(|response| response.status == 200)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_for_a_size_past_the_end_of_the_log_is_not_found() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    for path in ["/v1/receipts/0?log_size=2", "/v1/consistency-proof?old_size=1&new_size=2"] {
        let response = cluster.send_request(&format!("GET {path}"), b"").await?;
        assert_eq!(response.parse_json()?["code"], "not_found", "{path}: {}", response.body);
    }
    Ok(())
}
