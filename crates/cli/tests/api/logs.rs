//! The log of a node and of a signer with `--log-format json`.

use anyhow::{Context, Result};
use handoff_devnet::Process;
use serde_json::Value;

use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::build_command;

fn parse_lines(log: &str) -> Result<Vec<Value>> {
    log.lines().map(|line| serde_json::from_str(line).context(line.to_owned())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_of_a_json_log_is_an_object_with_the_fields_of_its_event() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let local = &cluster.nodes[0];
    let command = [&local.command[..], &["--log-format=json".into()]].concat();
    let process = Process::spawn(&command, &local.get_log_path()).await?;
    wait_until(async || local.node.client.get_status().await.is_ok()).await?;
    process.terminate(TIMEOUT).await?;
    let lines = parse_lines(&std::fs::read_to_string(local.get_log_path())?)?;
    let start = lines.iter().find(|line| line["fields"]["message"] == "started");
    let start = start.context("the log has no start")?;
    assert_eq!(start["fields"]["version"], env!("CARGO_PKG_VERSION"));
    assert_eq!(start["level"], "INFO");
    assert!(start["timestamp"].is_string() && start["target"].is_string(), "{start}");
    Ok(())
}

#[tokio::test]
async fn the_error_that_ends_a_node_or_a_signer_is_a_line_of_its_json_log() -> Result<()> {
    let directory = tempfile::tempdir()?;
    for arguments in ["node --config absent.toml", "signer run --config absent.toml"] {
        let mut command = build_command(directory.path(), arguments);
        let output = command.env("HANDOFF_LOG_FORMAT", "json").output().await?;
        assert_eq!(output.status.code(), Some(3), "{output:?}");
        let lines = parse_lines(&String::from_utf8(output.stderr)?)?;
        let error = lines.last().context("the log is empty")?;
        assert_eq!((&error["level"], &error["fields"]["exit_code"]), (&"ERROR".into(), &3.into()));
        assert!(error["fields"]["message"].to_string().contains("absent.toml"), "{error}");
    }
    Ok(())
}
