//! Failover against mock nodes. The assertions count requests, and do not depend on speed.

mod support;

use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Bytes;
use axum::routing::post;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use handoff_api::binary::encode_results;
use handoff_api::{ApiError, BatchItem, Commit, ErrorCode, MAX_BATCH_SIZE};
use handoff_client::{
    AttemptResult, Client, ClientError, ClientOptions, NodeClient, Protocol, SubmitError,
};
use handoff_types::{AccountId, Action, Position, Proposal, Transaction};
use support::limited_node::start_limited_node;
use support::{Behavior, GENESIS_HASH, MockNode, build_status, build_transaction, decode_batch};

const COMMIT: Behavior = Behavior::Commit { latency: Duration::ZERO };

async fn start_nodes<const N: usize>(behaviors: [Behavior; N]) -> (Vec<MockNode>, Client) {
    let nodes = join_all(behaviors.map(MockNode::start)).await;
    let client = Client::with_genesis_hash(nodes.iter().map(|node| &node.url), GENESIS_HASH)
        .expect("the URLs are valid");
    (nodes, client)
}

async fn submit_sequentially(client: &Client, count: u64) {
    for nonce in 0..count {
        let commit = client.submit_transaction(&build_transaction(nonce)).await;
        assert_eq!(commit.expect("a node commits").position, Position(nonce));
    }
}

/// The nodes send no heartbeats, which a stall of this process would make late.
#[tokio::test]
async fn submissions_spread_over_all_nodes() {
    let (nodes, client) = start_nodes([Behavior::HideHeartbeats; 4]).await;
    submit_sequentially(&client, 40).await;
    assert!(nodes.iter().all(|node| node.get_submission_count() >= 10));
}

#[tokio::test]
async fn a_node_is_avoided_only_while_it_forwards_much_more_slowly_than_most() {
    let (nodes, client) = start_nodes([COMMIT; 4]).await;
    let list_used_nodes = async || {
        let initial_counts = Vec::from_iter(nodes.iter().map(MockNode::get_submission_count));
        submit_sequentially(&client, 12).await;
        let counts = nodes.iter().map(MockNode::get_submission_count).zip(initial_counts);
        Vec::from_iter(counts.map(|(count, initial_count)| count > initial_count))
    };
    for (times_ms, expected) in [
        ([450, 150, 170, 130], [false, true, true, true]),
        ([450, 400, 420, 0], [true; 4]),
        ([30, 30, 330, 30], [true, true, false, true]),
        ([30, 30, 120, 30], [true; 4]),
    ] {
        for (node, time_ms) in nodes.iter().zip(times_ms) {
            node.forwarding_ms.send_replace(time_ms);
        }
        let wait_for_selection = async {
            while list_used_nodes().await != expected || list_used_nodes().await != expected {}
        };
        let result = tokio::time::timeout(Duration::from_secs(60), wait_for_selection).await;
        assert!(result.is_ok(), "expected the nodes {expected:?} at {times_ms:?}");
    }
}

/// Submits batches of two until `condition` holds, and returns whether that took under a minute.
async fn submit_batches_until(client: &Client, mut condition: impl FnMut() -> bool) -> bool {
    let submit = async {
        while !condition() {
            let results = client.submit_batch(&[0, 1].map(build_transaction)).await;
            assert!(results.iter().all(Result::is_ok), "{results:?}");
        }
    };
    tokio::time::timeout(Duration::from_secs(60), submit).await.is_ok()
}

#[tokio::test]
async fn batches_avoid_a_node_only_while_it_executes_later_than_most() {
    let (nodes, client) = start_nodes([COMMIT; 4]).await;
    for (heights, expected) in
        [([5, 9, 9, 9], [false, true, true, true]), ([9, 9, 9, 1000], [true; 4])]
    {
        nodes.iter().zip(heights).for_each(|(node, height)| _ = node.height.send_replace(height));
        let list_counts = || Vec::from_iter(nodes.iter().map(MockNode::get_submission_count));
        let mut history = Vec::new();
        let has_expected_nodes = || {
            history.push(list_counts());
            history.last_chunk::<24>().is_some_and(|[first, .., last]| {
                first.iter().zip(last).map(|(first, last)| last > first).eq(expected)
            })
        };
        assert!(submit_batches_until(&client, has_expected_nodes).await, "heights {heights:?}");
    }
}

/// The node keeps acknowledging other requests, so only a hedge can complete the batch.
#[tokio::test]
async fn an_overtaken_batch_is_hedged() {
    let hour = Duration::from_secs(3600);
    let (nodes, client) = start_nodes([Behavior::Commit { latency: hour }, COMMIT]).await;
    client.set_nodes([&nodes[0].url]).expect("the URL is valid");
    let batch = [7, 8].map(build_transaction);
    let mut submission = Box::pin(client.submit_batch(&batch));
    while nodes[0].get_submission_count() == 0 {
        assert!(tokio::time::timeout(Duration::from_millis(5), &mut submission).await.is_err());
    }
    nodes[0].behavior.send_replace(COMMIT);
    client.set_nodes(nodes.iter().map(|node| &node.url)).expect("the URLs are valid");
    let overtake = async {
        loop {
            client.submit_batch(&[build_transaction(0)]).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        results = submission => assert!(results.iter().all(Result::is_ok), "{results:?}"),
        _ = tokio::time::timeout(Duration::from_secs(10), overtake) => panic!("the batch was not hedged"),
    }
}

/// No request is acknowledged, so none is overtaken. The client's timeout precedes that of an attempt.
#[tokio::test]
async fn the_batch_of_a_lagging_node_is_hedged_before_it_is_overtaken() {
    let (nodes, client) = start_nodes([Behavior::Hang; 2]).await;
    nodes[1].height.send_replace(9);
    let (client, batch) =
        (client.with_timeout(Duration::from_millis(2900)), [0, 1].map(build_transaction));
    let wait_for_hedge = async {
        while nodes[1].get_submission_count() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = join_all([(); 2].map(|()| client.submit_batch(&batch))) => panic!("no batch was hedged"),
        () = wait_for_hedge => assert_eq!(nodes[0].get_submission_count(), 1),
    }
}

#[tokio::test]
async fn a_failing_node_is_tried_once_and_used_again_when_it_is_ready() {
    for failure in [Behavior::Refuse(ErrorCode::Stale), Behavior::Hang] {
        let (nodes, client) = start_nodes([failure, COMMIT]).await;
        submit_sequentially(&client, 20).await;
        assert_eq!(nodes[0].get_submission_count(), 1, "{failure:?}");
        nodes[0].behavior.send_replace(COMMIT);
        let resubmit = async {
            while nodes[0].get_submission_count() == 1 {
                submit_sequentially(&client, 1).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), resubmit).await.expect("a probe succeeds");
    }
}

#[tokio::test]
async fn the_observer_sees_failed_abandoned_and_committed_attempts() {
    let (nodes, client) = start_nodes([Behavior::Hang, COMMIT]).await;
    // A bound socket that does not listen refuses connections, and keeps its port reserved.
    let socket = tokio::net::TcpSocket::new_v4().expect("a socket is available");
    socket.bind(([127, 0, 0, 1], 0).into()).expect("a port is free");
    let closed_url = format!("http://{}", socket.local_addr().expect("the socket is bound"));
    client.set_nodes([&closed_url, &nodes[0].url, &nodes[1].url]).expect("the URLs are valid");
    let mut seen = std::collections::BTreeSet::new();
    for nonce in 0..6 {
        let transaction = build_transaction(nonce);
        let result = client.submit_with_observer(&transaction, |attempt| {
            let expected_url = match attempt.result {
                AttemptResult::Failed(_) => &closed_url,
                AttemptResult::Abandoned => &nodes[0].url,
                AttemptResult::Committed(_) => &nodes[1].url,
            };
            assert_eq!(attempt.node_url, expected_url);
            seen.insert(expected_url);
        });
        result.await.expect("a node commits");
    }
    assert_eq!(seen.len(), 3);
}

/// The other node commits nothing before it has every request, so no latency can reveal the pause.
#[tokio::test]
async fn all_requests_leave_a_paused_node_which_is_avoided_until_it_resumes() {
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let nodes = join_all([Behavior::Hang; 2].map(MockNode::start)).await;
        let client = Client::with_options(
            nodes.iter().map(|node| &node.url),
            ClientOptions { genesis_hash: Some(GENESIS_HASH), protocol },
        )
        .expect("the URLs are valid");
        let transactions: Vec<_> = (0..100).map(build_transaction).collect();
        let singles =
            join_all(transactions.iter().map(|transaction| client.submit_transaction(transaction)));
        let batches = join_all([(); 2].map(|()| client.submit_batch(&transactions)));
        let pause_node = async {
            let mut heartbeat_count = nodes[0].heartbeat_count.subscribe();
            let heartbeats = heartbeat_count.wait_for(|count| *count >= 5);
            assert!(tokio::time::timeout(Duration::from_secs(60), heartbeats).await.is_ok());
            nodes[0].behavior.send_replace(Behavior::Pause);
            // Rate-limited hedges would take 2.5 s, which is 125 heartbeats.
            let max_heartbeat_count = *nodes[1].heartbeat_count.borrow() + 100;
            while nodes[1].get_submission_count() < transactions.len() + 2 {
                assert!(*nodes[1].heartbeat_count.borrow() < max_heartbeat_count, "{protocol:?}");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            nodes[1].behavior.send_replace(COMMIT);
        };
        let (singles, batches, ()) = tokio::join!(singles, batches, pause_node);
        assert!(singles.iter().chain(batches.iter().flatten()).all(Result::is_ok));

        let paused_count = nodes[0].get_submission_count();
        submit_sequentially(&client, 20).await;
        assert_eq!(nodes[0].get_submission_count(), paused_count, "{protocol:?}");
        nodes[0].behavior.send_replace(COMMIT);
        let resubmit = async {
            while nodes[0].get_submission_count() == paused_count {
                submit_sequentially(&client, 1).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), resubmit)
            .await
            .expect("the node is live again");
    }
}

#[tokio::test]
async fn nodes_without_heartbeats_get_each_transaction_once() {
    let (nodes, client) = start_nodes([Behavior::HideHeartbeats; 2]).await;
    let batch = [build_transaction(0), build_transaction(1)];
    for _ in 0..10 {
        assert!(client.submit_batch(&batch).await.iter().all(Result::is_ok));
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(nodes.iter().all(|node| node.get_submission_count() == 5));
    assert_eq!(client.get_submission_count(), 20);
}

#[tokio::test]
async fn a_transaction_is_invalid_once_every_node_has_refused_it_once() {
    let (nodes, client) = start_nodes([Behavior::Refuse(ErrorCode::InvalidTransaction); 3]).await;
    for result in submit_single_and_batch(&client).await {
        assert!(matches!(result, Err(SubmitError::Refused(_))), "{result:?}");
    }
    assert!(nodes.iter().all(|node| node.get_submission_count() == 2));
}

#[tokio::test]
async fn a_node_of_another_chain_cannot_rule_out_a_commit() {
    let other_chain = Behavior::Refuse(ErrorCode::InvalidTransaction);
    let (nodes, client) =
        start_nodes([Behavior::Refuse(ErrorCode::Stale), other_chain, other_chain]).await;
    for result in submit_single_and_batch(&client).await {
        assert!(matches!(result, Err(SubmitError::Unresolved(_))), "{result:?}");
    }
    nodes[0].behavior.send_replace(COMMIT);
    submit_sequentially(&client, 3).await;
}

#[tokio::test]
async fn a_live_node_is_asked_before_the_requests_to_three_silent_nodes_time_out() {
    let (nodes, client) = start_nodes([Behavior::Pause; 3]).await;
    let (live_node, transaction) = (MockNode::start(COMMIT).await, build_transaction(0));
    let add_live_node = async {
        while nodes.iter().any(|node| node.get_submission_count() == 0) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let urls = nodes.iter().chain([&live_node]).map(|node| &node.url);
        client.set_nodes(urls).expect("the URLs are valid");
    };
    let submission = client.submit_with_observer(&transaction, |attempt| {
        assert!(!matches!(attempt.result, AttemptResult::Failed(_)), "{attempt:?}");
    });
    tokio::join!(submission, add_live_node).0.expect("the live node commits");
}

const NON_FINAL_CODES: [ErrorCode; 7] = [
    ErrorCode::Pruned,
    ErrorCode::ExpiryTooFar,
    ErrorCode::UnknownAccount,
    ErrorCode::InvalidRequest,
    ErrorCode::UnknownRoute,
    ErrorCode::MethodNotAllowed,
    ErrorCode::TooLarge,
];

/// Submits one transaction alone and in a batch.
async fn submit_single_and_batch(client: &Client) -> [Result<Commit, SubmitError>; 2] {
    let batch = [build_transaction(0)];
    [client.submit_transaction(&batch[0]).await, client.submit_batch(&batch).await.remove(0)]
}

#[tokio::test]
async fn one_committing_node_is_found_among_any_number_of_refusing_nodes() {
    for code in NON_FINAL_CODES {
        let mut behaviors = [Behavior::Refuse(code); 12];
        behaviors[0] = COMMIT;
        let (_nodes, client) = start_nodes(behaviors).await;
        for _ in 0..behaviors.len() {
            let results = submit_single_and_batch(&client).await;
            assert!(results.iter().all(Result::is_ok), "{code:?}: {results:?}");
        }
    }
}

#[tokio::test]
async fn a_non_final_refusal_by_every_node_leaves_the_outcome_unknown() {
    for code in NON_FINAL_CODES {
        let (nodes, client) = start_nodes([Behavior::Refuse(code); 5]).await;
        for result in submit_single_and_batch(&client).await {
            let expected = SubmitError::Unresolved(ApiError::new(code, "refused").into());
            assert_eq!(result, Err(expected));
        }
        assert!(nodes.iter().all(|node| node.get_submission_count() == 2), "{code:?}");
    }
}

#[tokio::test]
async fn an_unavailable_archive_is_retried_after_the_other_nodes_respond_with_pruned() {
    let (nodes, client) =
        start_nodes([ErrorCode::Stale, ErrorCode::Pruned].map(Behavior::Refuse)).await;
    let restore_archive = async {
        while nodes[0].get_submission_count() < 3 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        nodes[0].behavior.send_replace(COMMIT);
    };
    tokio::join!(submit_sequentially(&client, 1), restore_archive);
    assert_eq!(nodes[1].get_submission_count(), 1);
}

#[tokio::test]
async fn an_unavailable_node_is_not_awaited_after_a_refusal_that_describes_the_chain() {
    let (_nodes, client) =
        start_nodes([ErrorCode::Stale, ErrorCode::UnknownAccount].map(Behavior::Refuse)).await;
    let result = client.submit_transaction(&build_transaction(0)).await;
    assert!(matches!(result, Err(SubmitError::Unresolved(_))), "{result:?}");
}

#[tokio::test]
async fn refusals_by_all_nodes_cause_backoff_and_an_unknown_outcome() {
    for code in [ErrorCode::Overloaded, ErrorCode::Stale] {
        let (nodes, client) = start_nodes([Behavior::Refuse(code); 3]).await;
        let client = client.with_timeout(Duration::from_secs(1));
        let result = client.submit_transaction(&build_transaction(0)).await;
        assert!(matches!(result, Err(SubmitError::Timeout { .. })));
        // Three nodes, then backoffs of at least 25, 50, 100, 200 and 400 ms.
        let count: usize = nodes.iter().map(MockNode::get_submission_count).sum();
        assert!(count <= 8, "{count} requests after {code:?}");
    }
}

/// With their backoff, 12 probes would take 19 s.
#[tokio::test]
async fn the_backlog_of_an_outage_waits_in_the_client_and_keeps_the_probes_frequent() {
    let (nodes, client) = start_nodes([Behavior::Refuse(ErrorCode::Stale)]).await;
    let batch = [0, 1].map(build_transaction);
    let mut backlog = Box::pin(join_all((0..100).map(|_| client.submit_batch(&batch))));
    let (started_at, mut probe_count) = (Instant::now(), nodes[0].probe_count.subscribe());
    tokio::select! {
        _ = &mut backlog => panic!("the backlog ended during the outage"),
        _ = probe_count.wait_for(|count| *count >= 12) => {}
        () = tokio::time::sleep(Duration::from_secs(18)) => panic!("the probes backed off"),
    }
    let trial_limit = 1 + started_at.elapsed().as_millis() as usize / 200;
    let request_count = nodes[0].get_submission_count();
    assert!(request_count <= 100 + trial_limit, "{request_count} requests");
    nodes[0].behavior.send_replace(COMMIT);
    assert!(backlog.await.iter().flatten().all(Result::is_ok));
}

#[tokio::test]
async fn a_stall_of_the_whole_chain_causes_few_hedges() {
    let (nodes, client) = start_nodes([Behavior::Hang; 4]).await;
    let client = client.with_timeout(Duration::from_secs(2));
    let transactions: Vec<_> = (0..200).map(build_transaction).collect();
    let started_at = Instant::now();
    join_all(transactions.iter().map(|transaction| client.submit_transaction(transaction))).await;
    let hedge_limit = started_at.elapsed().as_millis() as usize / 50;
    let count: usize = nodes.iter().map(MockNode::get_submission_count).sum();
    assert!(count <= transactions.len() + hedge_limit, "{count} requests");
}

#[tokio::test]
async fn submissions_past_the_limit_wait_and_then_fail_without_a_request() {
    let node = MockNode::start(Behavior::Hang).await;
    let client = Client::with_options(
        [&node.url],
        ClientOptions { genesis_hash: None, protocol: Protocol::Http2 },
    )
    .expect("the URL is valid");
    let mut active = tokio::task::JoinSet::new();
    for nonce in 0..2048 {
        let client = client.clone();
        active.spawn(async move { client.submit_transaction(&build_transaction(nonce)).await });
    }
    while node.get_submission_count() < 200 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let (short_timeout_client, transaction) =
        (client.with_timeout(Duration::from_millis(100)), build_transaction(0));
    let result = short_timeout_client
        .submit_with_observer(&transaction, |_| panic!("a request was sent"))
        .await;
    assert!(
        matches!(result, Err(SubmitError::Unresolved(error)) if error.get_code() == Some(ErrorCode::Overloaded))
    );
    node.behavior.send_replace(COMMIT);
    submit_sequentially(&client, 1).await;
    assert!(active.join_all().await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_waiting_submission_uses_a_node_that_is_added_later() {
    let (nodes, client) = start_nodes([COMMIT]).await;
    client.set_nodes([""; 0]).expect("an empty list is valid");
    let add_node = async { client.set_nodes([&nodes[0].url]).expect("the URL is valid") };
    tokio::join!(biased; submit_sequentially(&client, 1), add_node);
}

#[tokio::test]
async fn a_large_batch_is_split_and_fails_over() {
    let (_nodes, client) = start_nodes([Behavior::Refuse(ErrorCode::Stale), COMMIT]).await;
    let results = client.submit_batch(&(0..2500).map(build_transaction).collect::<Vec<_>>()).await;
    let positions = results.into_iter().map(|result| result.expect("a node commits").position.0);
    assert!(positions.eq(0..2500));
}

#[tokio::test]
async fn the_batches_of_one_call_share_its_timeout() {
    let (nodes, client) = start_nodes([Behavior::Hang]).await;
    let transactions: Vec<_> = (0..3000).map(build_transaction).collect();
    let results = client.with_timeout(Duration::from_millis(500)).submit_batch(&transactions).await;
    assert_eq!(results.len(), transactions.len());
    assert!(results.iter().all(|result| matches!(result, Err(SubmitError::Timeout { .. }))));
    assert!(nodes[0].get_submission_count() <= 1);
}

#[tokio::test]
async fn a_batch_behind_a_backlog_fails_unsent() {
    let (_nodes, client) = start_nodes([Behavior::Refuse(ErrorCode::Overloaded)]).await;
    let batch: Vec<_> = (0..1000).map(build_transaction).collect();
    let backlog = futures_util::future::join_all((0..16).map(|_| client.submit_batch(&batch)));
    let last_client = client.with_timeout(Duration::from_secs(1));
    let results = tokio::select! {
        biased;
        _ = backlog => panic!("the backlog ended before its timeout"),
        results = last_client.submit_batch(&batch) => results,
    };
    let Err(SubmitError::Unresolved(error)) = &results[0] else { panic!("{:?}", results[0]) };
    assert!(error.to_string().contains("was not sent"), "{error}");
}

#[tokio::test]
async fn a_slow_batch_is_not_repeated_while_its_node_acknowledges_others() {
    let (nodes, client) = start_nodes([Behavior::Commit { latency: Duration::from_secs(4) }]).await;
    let (batch, mut single_count) = ([build_transaction(0)], 0);
    let submit_singles = async {
        while nodes[0].get_submission_count() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        nodes[0].behavior.send_replace(COMMIT);
        while single_count < 20 {
            submit_sequentially(&client, 1).await;
            single_count += 1;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (results, ()) = tokio::join!(client.submit_batch(&batch), submit_singles);
    let batch_request_count = nodes[0].get_submission_count() - single_count;
    assert!(results[0].is_ok());
    assert_eq!(batch_request_count, 1);
}

#[test]
fn an_invalid_url_is_refused_without_being_quoted() {
    let urls = [
        "",
        "localhost:7480",
        "http://localhost/?a=b",
        "ftp://user:secret@localhost",
        "user:secret@localhost:7480",
        "http://user:secret",
        "http://user:12/secret@localhost",
        "http://user:12#secret@localhost",
        "http://user:secret@",
        "http://user:secret@localhost:99999",
    ];
    for url in urls {
        let error = NodeClient::new(url).expect_err(url);
        assert!(matches!(error, ClientError::InvalidUrl(_)), "{url}: {error}");
        assert!(!format!("{error} {error:?}").contains("secret"), "{error}");
    }
}

#[test]
fn a_client_never_shows_its_credentials() {
    let node = NodeClient::new("http://user:secret@[::1]:7480/api/").expect("the URL is valid");
    assert_eq!(node.get_url(), "http://[::1]:7480/api");
    let debug_text = format!("{node:?}");
    assert!(!debug_text.contains("secret") && !debug_text.contains("Basic"), "{debug_text}");
}

/// Returns the result of a batch that meets `count` nodes with `failure` before one that commits.
async fn submit_batch_after_failures(
    failure: Behavior,
    count: usize,
    timeout: Duration,
) -> Result<Commit, SubmitError> {
    let nodes = join_all((0..=count).map(|_| MockNode::start(failure))).await;
    let client = Client::with_genesis_hash(nodes.iter().map(|node| &node.url), GENESIS_HASH)
        .expect("the URLs are valid");
    // The round-robin order returns to this node last.
    let last = client.select_node().expect("the client has nodes");
    let last = nodes.iter().find(|node| node.url == last.get_url()).expect("it is a mock node");
    last.behavior.send_replace(COMMIT);
    client.with_timeout(timeout).submit_batch(&[build_transaction(0)]).await.remove(0)
}

#[tokio::test]
async fn a_batch_leaves_each_failing_node_without_a_backoff() {
    // With a backoff after each failure, the last 30 alone would take at least 30 s.
    let failure = Behavior::Refuse(ErrorCode::Stale);
    submit_batch_after_failures(failure, 40, Duration::from_secs(30))
        .await
        .expect("a node commits");
}

#[tokio::test]
async fn the_timeout_of_a_batch_does_not_double_from_node_to_node() {
    // Four timeouts take 12 s, and would take 45 s if they doubled.
    submit_batch_after_failures(Behavior::Pause, 4, Duration::from_secs(40))
        .await
        .expect("a node commits");
}

#[tokio::test]
async fn a_batch_above_the_body_limit_is_split() {
    let (nodes, client) = start_nodes([COMMIT]).await;
    let mut transaction = build_transaction(0);
    let proposal = Proposal::Remove { accounts: vec![AccountId::default(); 32] };
    transaction.body.action = Action::Vote { proposal: proposal.into() };
    let results = client.submit_batch(&vec![transaction; 1000]).await;
    assert!(results.len() == 1000 && results.iter().all(Result::is_ok));
    assert_eq!(nodes[0].get_submission_count(), 2);
}

#[tokio::test]
async fn a_transaction_that_is_retried_until_the_timeout_does_not_block_later_batches() {
    let submit_batch = async |body: Bytes| {
        let build_item = |transaction: &Transaction| match transaction.body.nonce.0 {
            0 => BatchItem::Error { error: ApiError::new(ErrorCode::Overloaded, "refused") },
            _ => BatchItem::Status(build_status(transaction)),
        };
        encode_results(&Vec::from_iter(decode_batch(&body).iter().map(build_item)))
    };
    let router = Router::new().route("/v1/transactions/batch", post(submit_batch));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    support::serve_router(listener, router);
    let client = Client::new([url]).expect("the URL is valid");
    let transactions: Vec<_> = (0..=MAX_BATCH_SIZE as u64).map(build_transaction).collect();
    let observed_indices = parking_lot::Mutex::new(Vec::new());
    let observer = |indices: &[usize]| observed_indices.lock().extend_from_slice(indices);
    let client = client.with_timeout(Duration::from_secs(10));
    let results = client.submit_batch_with_observer(&transactions, observer).await;
    assert!(observed_indices.into_inner().into_iter().eq(1..=MAX_BATCH_SIZE));
    assert!(matches!(results[0], Err(SubmitError::Timeout { .. })));
    for (index, result) in results.into_iter().enumerate().skip(1) {
        assert_eq!(result.map(|commit| commit.position), Ok(Position(index as u64)));
    }
}

#[tokio::test]
async fn an_idle_node_is_asked_before_an_overloaded_one_is_asked_again() {
    let overloaded = Behavior::Refuse(ErrorCode::Overloaded);
    let (nodes, client) = start_nodes([overloaded, overloaded, overloaded, COMMIT]).await;
    let client = client.with_timeout(Duration::from_secs(20));
    for _ in 0..2 * nodes.len() {
        let mut failed_urls = std::collections::BTreeSet::new();
        let transaction = build_transaction(0);
        let result = client.submit_with_observer(&transaction, |attempt| {
            if let AttemptResult::Failed(_) = attempt.result {
                assert!(failed_urls.insert(attempt.node_url.to_owned()), "{attempt:?}");
            }
        });
        result.await.expect("the idle node commits");
    }
}

#[tokio::test]
async fn the_replacement_of_a_silent_node_is_retried_with_a_backoff() {
    let (nodes, client) =
        start_nodes([Behavior::Hang, Behavior::Refuse(ErrorCode::Overloaded)]).await;
    let (client, transaction) = (client.with_timeout(Duration::from_secs(4)), build_transaction(0));
    let pause_node = async {
        let mut heartbeat_count = nodes[0].heartbeat_count.subscribe();
        assert!(heartbeat_count.wait_for(|count| *count >= 5).await.is_ok());
        nodes[0].behavior.send_replace(Behavior::Pause);
    };
    assert!(tokio::join!(client.submit_transaction(&transaction), pause_node).0.is_err());
    // Ten backoffs take at least 4.5 s.
    let count = nodes[1].get_submission_count();
    assert!(count <= 10, "{count} requests to the overloaded node");
}

#[tokio::test]
async fn an_overloaded_node_is_retried_beside_a_node_that_never_responds() {
    let (nodes, client) =
        start_nodes([Behavior::Pause, Behavior::Refuse(ErrorCode::Overloaded)]).await;
    let end_overload = async {
        while nodes.iter().any(|node| node.get_submission_count() == 0) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        nodes[1].behavior.send_replace(COMMIT);
    };
    let transaction = build_transaction(0);
    let submission = client.submit_with_observer(&transaction, |attempt| {
        assert!(
            !matches!(attempt.result, AttemptResult::Failed(ClientError::Timeout { .. })),
            "{attempt:?}"
        );
    });
    tokio::join!(submission, end_overload).0.expect("the second node commits");
}

#[tokio::test]
async fn a_silent_node_is_abandoned_after_unknown_account() {
    let refusal = Behavior::Refuse(ErrorCode::UnknownAccount);
    for behaviors in [[Behavior::Pause, refusal], [refusal, Behavior::Pause]] {
        let (_nodes, client) = start_nodes(behaviors).await;
        // The timeout is below the timeout of one request.
        let client = client.with_timeout(Duration::from_secs(14));
        let result = client.submit_transaction(&build_transaction(0)).await;
        let Err(SubmitError::Unresolved(error)) = result else { panic!("{result:?}") };
        assert_eq!(error.get_code(), Some(ErrorCode::UnknownAccount));
    }
}

#[tokio::test]
async fn the_largest_timeout_does_not_overflow_the_deadline() {
    let (_nodes, client) = start_nodes([COMMIT]).await;
    for result in submit_single_and_batch(&client.with_timeout(Duration::MAX)).await {
        result.expect("the node commits");
    }
}

#[tokio::test]
async fn several_nodes_that_are_known_to_be_silent_do_not_delay_unknown_account() {
    let (nodes, client) = start_nodes([COMMIT, Behavior::Pause, Behavior::Pause]).await;
    // The hedged commits make both paused nodes suspect.
    submit_sequentially(&client, 6).await;
    nodes[0].behavior.send_replace(Behavior::Refuse(ErrorCode::UnknownAccount));
    // The timeout is below the timeout of one request.
    let client = client.with_timeout(Duration::from_secs(14));
    for nonce in 0..4 {
        let result = client.submit_transaction(&build_transaction(nonce)).await;
        let Err(SubmitError::Unresolved(error)) = result else { panic!("{result:?}") };
        assert_eq!(error.get_code(), Some(ErrorCode::UnknownAccount));
    }
}

#[tokio::test]
async fn a_backlog_causes_fewer_than_two_requests_for_each_transaction() {
    const TRANSACTION_COUNT: u64 = 6000;
    for batch_size in [1, 20] {
        let urls =
            join_all([(); 2].map(|()| start_limited_node(50, Duration::from_millis(5)))).await;
        let options = ClientOptions { genesis_hash: Some(GENESIS_HASH), protocol: Protocol::Http2 };
        let client = Client::with_options(urls, options).expect("the URLs are valid");
        let transactions: Vec<_> = (0..TRANSACTION_COUNT).map(build_transaction).collect();
        let submit_chunk = async |chunk: &[Transaction]| match chunk {
            [transaction] => vec![client.submit_transaction(transaction).await],
            _ => client.submit_batch(chunk).await,
        };
        // The backlog is ten times the nodes' queues.
        let submissions = stream::iter(transactions.chunks(batch_size)).map(submit_chunk);
        let results = submissions.buffer_unordered(1000 / batch_size).concat().await;
        assert!(results.iter().all(Result::is_ok), "batch_size is {batch_size}");
        let request_count = client.get_submission_count();
        assert!(request_count < 2 * TRANSACTION_COUNT, "{request_count} for {batch_size}");
    }
}

#[tokio::test]
async fn the_only_node_is_not_asked_again_before_its_retry_time() {
    // The retry time is 2 s.
    let url = start_limited_node(0, Duration::from_secs(8)).await;
    let client = Client::new([url]).expect("the URL is valid");
    let results = submit_single_and_batch(&client.with_timeout(Duration::from_secs(1))).await;
    assert!(results.iter().all(|result| matches!(result, Err(SubmitError::Timeout { .. }))));
    assert_eq!(client.get_submission_count(), 2);
}

#[tokio::test]
async fn a_node_that_refuses_everything_does_not_limit_the_other_node() {
    let (nodes, client) = start_nodes([Behavior::Refuse(ErrorCode::Overloaded), COMMIT]).await;
    let batch: Vec<_> = (0..500).map(build_transaction).collect();
    for _ in 0..20 {
        assert!(client.submit_batch(&batch).await.iter().all(Result::is_ok));
    }
    assert_eq!(nodes[1].get_submission_count(), 20);
}
