//! Offers twice the capacity of mock nodes for 10 s, and counts the requests for each transfer.
//!
//! `cargo run --release -p handoff-client --example overload_benchmark -- NODES CAPACITY BATCH_SIZE`

#[path = "../tests/support/mod.rs"]
#[expect(dead_code, reason = "only the limited node is used here")]
mod support;

use std::time::Duration;

use futures_util::future::join_all;
use handoff_client::{Client, ClientOptions, Protocol};
use support::limited_node::start_limited_node;
use support::{GENESIS_HASH, build_transaction};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const LATENCY: Duration = Duration::from_millis(500);
const LOAD_DURATION: Duration = Duration::from_secs(10);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Result<Vec<u32>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let [node_count, capacity, batch_size] = arguments?[..] else {
        return Err("expected NODES CAPACITY BATCH_SIZE, with CAPACITY in transfers/s".into());
    };
    let queue_length = (LATENCY * capacity / node_count).as_secs() as usize;
    let urls = join_all((0..node_count).map(|_| start_limited_node(queue_length, LATENCY))).await;
    let options = ClientOptions { genesis_hash: Some(GENESIS_HASH), protocol: Protocol::Http2 };
    let client = Client::with_options(urls, options)?;
    let transfer_count = 2 * capacity * LOAD_DURATION.as_secs() as u32;
    let (started_at, mut tasks) = (Instant::now(), JoinSet::new());
    for first_nonce in (0..transfer_count).step_by(batch_size as usize) {
        sleep_until(started_at + LOAD_DURATION * first_nonce / transfer_count).await;
        let nonces = first_nonce..first_nonce + batch_size;
        let batch: Vec<_> = nonces.map(|nonce| build_transaction(nonce.into())).collect();
        let client = client.clone();
        tasks.spawn(async move {
            let results = match &batch[..] {
                [transaction] => vec![client.submit_transaction(transaction).await],
                _ => client.submit_batch(&batch).await,
            };
            results.iter().flatten().count()
        });
    }
    let acknowledged_count: usize = tasks.join_all().await.into_iter().sum();
    let throughput = acknowledged_count as f64 / started_at.elapsed().as_secs_f64();
    println!(
        "{:.2} requests for each transfer, {:.0}% of the capacity, {} unacknowledged",
        client.get_submission_count() as f64 / f64::from(transfer_count),
        100.0 * throughput / f64::from(capacity),
        (transfer_count as usize).saturating_sub(acknowledged_count)
    );
    Ok(())
}
