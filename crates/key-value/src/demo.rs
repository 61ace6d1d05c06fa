//! A demo on four local nodes.

use std::time::Instant;

use anyhow::{Result, ensure};
use handoff_client::NodeClient;
use handoff_key_value::{Cluster, TIMEOUT, get_value};

const EPOCH_DURATION_MS: u64 = 3000;

async fn time_step(name: &str, step: impl Future<Output = Result<()>>) -> Result<()> {
    let started_at = Instant::now();
    step.await?;
    println!("{:>7} ms  {name}", started_at.elapsed().as_millis());
    Ok(())
}

async fn check_row(node: &NodeClient, (key, expected): &(String, String)) -> Result<()> {
    let actual = get_value(node, key).await?;
    ensure!(actual.as_ref() == Some(expected), "{key} is {actual:?}, expected {expected:?}");
    Ok(())
}

pub async fn run_demo(key_count: u32) -> Result<()> {
    let cluster = Cluster::start_nodes(&std::env::current_exe()?, EPOCH_DURATION_MS).await?;
    let last_node = &cluster.local.list_nodes()[3];
    let (client, greeting) = (&last_node.node.client, [("greeting".into(), "hello".into())]);
    time_step("put greeting = hello", cluster.put_values(&greeting)).await?;
    time_step("get greeting from node 3", check_row(client, &greeting[0])).await?;

    drop(last_node.take_process());
    let rows: Vec<_> =
        (0..key_count).map(|index| (format!("key-{index}"), format!("{index:064}"))).collect();
    let last_row = &rows[rows.len() - 1];
    time_step(&format!("kill node 3, put {key_count} keys"), cluster.put_values(&rows)).await?;
    println!("            epoch {} has started", cluster.wait_for_handoffs(2).await?);
    time_step("start node 3, catch up, get the last key", async {
        last_node.start_process().await?;
        check_row(client, last_row).await
    })
    .await?;
    time_step("get the first key", check_row(client, &rows[0])).await?;

    cluster.local.stop_nodes().await?;
    time_step("restart all nodes, get the last key", async {
        cluster.local.start_nodes(TIMEOUT).await?;
        check_row(client, last_row).await
    })
    .await?;
    cluster.local.stop_nodes().await
}
