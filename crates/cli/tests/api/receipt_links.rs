//! Saved receipts whose entries every node has pruned.

use anyhow::Result;
use handoff_types::merkle::SUBTREE_LENGTH;
use serde_json::Value;

use crate::cluster::{Cluster, SHORT_EPOCH_MS, TIMEOUT};
use crate::command::{assert_failure, run_command};
use crate::health::wait_for_status;
use crate::retention::enable_pruning;

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_receipt_is_linked_by_nodes_that_have_pruned_its_entry() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (&cluster.nodes[0].directory, cluster.get_node(0));
    let with_node = |arguments: &str| format!("{arguments} --node {}", node.get_url());
    cluster.commit_transfers(0..10).await?;
    let result = run_command(directory, &with_node("receipt 5 --output early.json"), 0).await?;
    assert_eq!(result["is_linkable"], false);
    for start in (10..SUBTREE_LENGTH).step_by(8192) {
        cluster.commit_transfers(start..start + 8192).await?;
    }
    let log_size = 10 + SUBTREE_LENGTH;
    run_command(directory, &with_node(&format!("receipt {} --output last.json", log_size - 1)), 0)
        .await?;
    let arguments = with_node("link-receipt early.json --output saved.json");
    assert_eq!(run_command(directory, &arguments, 0).await?["is_linkable"], true);

    cluster.local.stop_nodes().await?;
    cluster.nodes.iter().try_for_each(|local| enable_pruning(local, Some(Vec::new())))?;
    cluster.local.start_nodes(TIMEOUT).await?;
    cluster.commit_prunable_transfers(log_size..log_size + 300).await?;
    wait_for_status(node, |status| status.oldest_position.0 > log_size).await?;
    let arguments = with_node("link-receipt early.json --output refused.json");
    assert_failure(directory, &arguments, 8, "pruned").await?;
    run_command(directory, &with_node("link-receipt saved.json --output linked.json"), 0).await?;
    let verified =
        run_command(directory, "verify linked.json --genesis ../../genesis.json", 0).await?;
    let mut saved: Value = serde_json::from_slice(&std::fs::read(directory.join("saved.json"))?)?;
    assert_eq!(verified["id"], saved["entry"]["id"]);
    assert!(verified["verified_with_epoch"].as_u64() > saved["checkpoint"]["epoch"].as_u64());

    saved["proof"][3] = saved["proof"][4].clone();
    std::fs::write(directory.join("altered.json"), saved.to_string())?;
    let arguments = with_node("link-receipt altered.json --output refused.json");
    assert_failure(directory, &arguments, 7, "does not match the receipt of position 5").await
}
