//! A flood of reads refuses no submission, and runs at a low priority.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::ErrorCode;
use handoff_client::{ClientError, NodeClient, Protocol};
use handoff_types::{Position, TransactionId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, KEYS, LONG_EPOCH_MS, TIMEOUT, retry_request, sign_transfers};

/// Lists the niceness of each thread of the process `pid` that has `name`.
fn list_niceness(pid: u32, name: &str) -> Result<BTreeSet<i32>> {
    let mut values = BTreeSet::new();
    for entry in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        // The thread may have ended.
        let text = std::fs::read_to_string(entry?.path().join("stat")).unwrap_or_default();
        if let Some((_, fields)) = text.split_once(&format!(" ({name}) ")) {
            values.insert(fields.split(' ').nth(16).context("stat has no niceness")?.parse()?);
        }
    }
    Ok(values)
}

#[tokio::test(flavor = "multi_thread")]
async fn look_ups_past_their_limit_refuse_no_other_request() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (node, retry_delay) = (cluster.get_node(0), watch::Sender::new(None));
    let mut flood = JoinSet::new();
    for _ in 0..3 {
        let client = NodeClient::with_protocol(node.get_url(), Protocol::Http2)?;
        client.check_liveness().await?;
        for _ in 0..1500 {
            let (client, retry_delay) = (client.clone(), retry_delay.clone());
            flood.spawn(async move {
                // Each look-up waits a second for the position.
                let path =
                    format!("/v1/transactions/{}?min_position=999", TransactionId::default());
                loop {
                    if let Err(ClientError::Api(error)) = client.get_bytes(&path).await
                        && error.code == ErrorCode::Overloaded
                    {
                        retry_delay.send_replace(error.retry_after_ms);
                        tokio::time::sleep(Duration::from_millis(200)).await;
                    }
                }
            });
        }
    }
    tokio::time::timeout(TIMEOUT, retry_delay.subscribe().wait_for(Option::is_some)).await??;

    // One HTTP/1.1 connection moves to the threads of low priority and back.
    let account = KEYS.derive_load_key(0).get_public_key();
    for (transfer, position) in sign_transfers(0..3).iter().zip(0..) {
        for _ in 0..10 {
            node.check_liveness().await?;
        }
        assert_eq!(node.submit_transaction(transfer).await?.position, Position(position));
        let info = retry_request(async || node.get_account(&account).await).await?;
        assert_eq!(info.log_size, position + 1);
    }

    let pid = cluster.nodes[0].get_process().context("the node is stopped")?.get_pid();
    let normal = list_niceness(pid, "replica")?;
    let low = BTreeSet::from_iter(normal.iter().map(|niceness| (niceness + 10).min(19)));
    assert_eq!([list_niceness(pid, "http")?, list_niceness(pid, "http-read")?], [normal, low]);
    Ok(())
}
