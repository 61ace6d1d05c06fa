//! Compares failover policies under open-loop load on mock nodes in this process.
//!
//! The percentiles cover the transactions from one latency before the fault to the end.
//!
//! `cargo run --release -p handoff-client --example failover_benchmark -- NODES RATE LATENCY_MS`

#[path = "../tests/support/mod.rs"]
#[expect(dead_code, reason = "no mock node refuses a request here")]
mod support;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use handoff_client::{Client, NodeClient, Protocol};
use handoff_types::Randomness;
use support::{ArrivalTimes, Behavior, MockNode, build_transaction};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const FAULT_START: Duration = Duration::from_secs(4);
/// HTTP/1.1 is skipped above this many requests in flight: each takes two file descriptors here.
const MAX_HTTP1_REQUESTS: u32 = 1000;
const RUN_DURATION: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug)]
enum Policy {
    Sdk(Protocol),
    /// Adds a request to a random node each time twice the usual latency has passed.
    FixedHedge,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// One node in 15 sends nothing until the end.
    Pause,
    /// One node in 15 sends only heartbeats.
    Partition,
    /// One node in 15 sends everything 300 ms late.
    Delay,
    /// All nodes send only heartbeats for a second.
    Stall,
    /// All nodes send nothing for a second.
    PauseAll,
}

async fn submit_with_fixed_hedge(nodes: &[NodeClient], nonce: u64, delay: Duration) {
    let (transaction, mut randomness) = (build_transaction(nonce), Randomness::from_seed(nonce));
    let mut requests = FuturesUnordered::new();
    loop {
        requests.push(nodes[randomness.sample_index(nodes.len())].submit_transaction(&transaction));
        if let Ok(Some(Ok(_))) = timeout(delay, requests.next()).await {
            return;
        }
    }
}

async fn run_case(node_count: u32, rate: u32, latency: Duration, policy: Policy, fault: Fault) {
    // Latencies are spread evenly from 0.8 to 1.2 times the usual one.
    let get_behavior = |index| Behavior::Commit {
        latency: latency * 4 / 5 + latency * 2 / 5 * index / node_count,
    };
    let arrival_times = ArrivalTimes::default();
    let nodes = join_all(
        (0..node_count)
            .map(|index| MockNode::join_chain(get_behavior(index), arrival_times.clone())),
    )
    .await;
    let protocol = if let Policy::Sdk(protocol) = policy { protocol } else { Protocol::Http2 };
    let options =
        handoff_client::ClientOptions { genesis_hash: Some(support::GENESIS_HASH), protocol };
    let client = Client::with_options(nodes.iter().map(|node| &node.url), options)
        .expect("the URLs are valid");
    let (node_clients, started_at) = (Arc::new(client.get_nodes()), Instant::now());
    let inject_fault = async {
        sleep(FAULT_START).await;
        for (node, index) in nodes.iter().zip(0..) {
            match (fault, index % 15) {
                (Fault::PauseAll, _) | (Fault::Pause, 0) => {
                    _ = node.behavior.send_replace(Behavior::Pause)
                }
                (Fault::Stall, _) | (Fault::Partition, 0) => {
                    _ = node.behavior.send_replace(Behavior::Hang)
                }
                (Fault::Delay, 0) => _ = node.send_delay.send_replace(Duration::from_millis(300)),
                _ => {}
            }
        }
        sleep(Duration::from_secs(1)).await;
        for (node, index) in
            nodes.iter().zip(0..).filter(|_| matches!(fault, Fault::Stall | Fault::PauseAll))
        {
            node.behavior.send_replace(get_behavior(index));
        }
    };
    let offer_load = async {
        let mut tasks = Vec::new();
        for nonce in 0..rate * RUN_DURATION.as_secs() as u32 {
            let scheduled_at = started_at + Duration::from_secs(1) * nonce / rate;
            sleep_until(scheduled_at).await;
            let (client, nodes, nonce) = (client.clone(), node_clients.clone(), u64::from(nonce));
            tasks.push(tokio::spawn(async move {
                match policy {
                    Policy::Sdk(_) => {
                        client
                            .submit_transaction(&build_transaction(nonce))
                            .await
                            .expect("it commits");
                    }
                    Policy::FixedHedge => submit_with_fixed_hedge(&nodes, nonce, 2 * latency).await,
                }
                scheduled_at.elapsed()
            }));
        }
        join_all(tasks).await
    };
    let (results, ()) = tokio::join!(offer_load, inject_fault);
    let total_count = results.len();
    let window =
        results.into_iter().skip((FAULT_START.saturating_sub(latency) * rate).as_secs() as usize);
    let mut latencies: Vec<_> = window.map(|result| result.expect("no task panics")).collect();
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let extra_count = nodes.iter().map(MockNode::get_submission_count).sum::<usize>() - total_count;
    println!(
        "{fault:?} {policy:?}: p50 {} ms, p99 {} ms, max {} ms, {extra_count} extra requests",
        p50.as_millis(),
        p99.as_millis(),
        max.as_millis()
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Result<Vec<u32>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let [node_count, rate, latency_ms] = arguments?[..] else {
        return Err("expected NODES RATE LATENCY_MS".into());
    };
    let latency = Duration::from_millis(latency_ms.into());
    for fault in
        [Fault::None, Fault::Pause, Fault::Partition, Fault::Delay, Fault::Stall, Fault::PauseAll]
    {
        for policy in
            [Policy::Sdk(Protocol::Http1), Policy::Sdk(Protocol::Http2), Policy::FixedHedge]
        {
            if matches!(policy, Policy::Sdk(Protocol::Http1))
                && rate * latency_ms / 1000 > MAX_HTTP1_REQUESTS
            {
                continue;
            }
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(4).enable_all().build()?;
            runtime.block_on(run_case(node_count, rate, latency, policy, fault));
        }
    }
    Ok(())
}
