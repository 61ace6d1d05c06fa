//! The operator's commands on a chain of the store.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use handoff_key_value::{Cluster, TIMEOUT, get_value};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_handoff-key-value");

fn run_command(directory: &Path, arguments: &str) -> Result<Value> {
    let mut command = Command::new(PROGRAM);
    let output =
        command.current_dir(directory).args(arguments.split(' ')).arg("--json").output()?;
    ensure!(output.status.success(), "`{arguments}` failed: {output:?}");
    Ok(serde_json::from_slice(&output.stdout)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_the_store_is_checked_exported_and_recovered() -> Result<()> {
    let cluster = Cluster::start_nodes(Path::new(PROGRAM), 1500).await?;
    let nodes = cluster.local.list_nodes();
    let (directory, url) = (&nodes[0].directory, nodes[0].node.client.get_url());
    let write = format!(
        "write --owner-key owner.key --node {url} --put greeting=hello --require-absent greeting"
    );
    assert_eq!(
        run_command(directory, &format!("{write} --dry-run"))?["transaction"]["action"]["work"],
        256
    );
    assert_eq!(run_command(directory, &write)?["result"], json!({ "code": 0, "data": "0000" }));
    let error = run_command(directory, &write).err().context("the requirement was met twice")?;
    assert!(error.to_string().contains("the application returned code 1"), "{error}");
    for (position, expected_code) in [(0, 0), (1, 5)] {
        let file = format!("receipt-{position}.json");
        run_command(directory, &format!("receipt {position} --output {file} --node {url}"))?;
        let arguments = ["verify", &file, "--genesis", "../../genesis.json"];
        let output = Command::new(PROGRAM).current_dir(directory).args(arguments).output()?;
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
    cluster.wait_for_handoffs(1).await?;
    for (key, expected) in [("greeting", json!("hello")), ("a/b?%ü", Value::Null)] {
        let arguments = format!("verify-state {key} --node {url} --genesis ../../genesis.json");
        assert_eq!(run_command(directory, &arguments)?["value"], expected);
    }
    assert_eq!(run_command(directory, &format!("state greeting --node {url}"))?["value"], "hello");
    assert_eq!(run_command(directory, "config check")?["chain_name"], "key-value-demo");
    cluster.local.stop_nodes().await?;
    let upgrade = run_command(directory, "upgrade check")?;
    assert_eq!(upgrade["stored_format_version"], upgrade["format_version"]);

    // Half of the stake loses its data, so only a recovery restarts the chain.
    let mut heights = Vec::new();
    for (node_index, node) in nodes.iter().enumerate() {
        let flag = if node_index < 2 { " --intact" } else { "" };
        if flag.is_empty() {
            std::fs::remove_dir_all(&node.data_directory)?;
        }
        let arguments = format!("recover report --output ../{node_index}.json{flag}");
        heights.push(run_command(&node.directory, &arguments)?["height"].as_u64());
    }
    // An export needs the node with the highest block.
    let directory = &nodes[usize::from(heights[1] > heights[0])].directory;
    let reports = "../0.json ../1.json ../2.json ../3.json";
    let export =
        run_command(directory, &format!("export --accept-loss --output-directory . {reports}"))?;
    assert_eq!(export["log_size"], 2);
    let rows = std::fs::read_to_string(directory.join("rows.jsonl"))?;
    assert_eq!(
        serde_json::from_str::<Value>(&rows)?,
        json!({ "key": "greeting", "value": "hello" })
    );
    let plan = run_command(directory, &format!("recover plan {reports}"))?;
    let plan_hash = plan["plan_hash"].as_str().unwrap_or_default();
    for node in &nodes {
        run_command(
            &node.directory,
            &format!("recover apply --accept-loss --plan-hash {plan_hash} {reports}"),
        )?;
    }
    cluster.local.start_nodes(TIMEOUT).await?;
    assert_eq!(get_value(&nodes[3].node.client, "greeting").await?.as_deref(), Some("hello"));
    cluster.put_values(&[("greeting".into(), "recovered".into())]).await?;
    cluster.local.check_processes()
}
