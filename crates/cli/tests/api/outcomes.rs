//! The command reports a transaction as rejected only if it can never take effect.

use anyhow::Result;
use handoff_client::get_unix_time_ms;
use handoff_node::files::{Config, WriteMode, write_json};
use handoff_types::{ChainId, Position};
use serde_json::json;

use crate::cluster::{
    CHAIN_NAME, Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, sign_transfer, wait_until,
};
use crate::command::{assert_failure, build_command, run_command};

#[tokio::test(flavor = "multi_thread")]
async fn a_pruned_transaction_is_found_on_the_archive_and_never_rejected() -> Result<()> {
    let enable_pruning = |config: &mut Config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
    };
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, enable_pruning).await?;
    let (directory, transfer) = (cluster.directory.path(), sign_transfer(0, 1, 200_000));
    write_json(&directory.join("transfer.json"), &transfer, WriteMode::CreateNew)?;
    let id = cluster.client.submit_transaction(&transfer).await?.id;
    cluster.commit_prunable_transfers(1..300).await?;
    let has_pruned = async || {
        cluster
            .get_node(0)
            .get_status()
            .await
            .is_ok_and(|status| status.oldest_position > Position(0))
    };
    wait_until(has_pruned).await?;

    let (pruned_url, archive_url) = (cluster.get_node(0).get_url(), cluster.get_node(1).get_url());
    let arguments = format!("submit transfer.json --node {pruned_url}");
    assert_failure(directory, &arguments, 6, "may have committed").await?;
    let urls = format!("{pruned_url},{pruned_url},{pruned_url},{pruned_url},{archive_url}");
    let commands = [format!("transaction {id}"), "receipt 0 --output receipt.json".into()];
    for command in commands.into_iter().chain(vec!["submit transfer.json".into(); 8]) {
        let result = run_command(directory, &format!("{command} --node {urls}"), 0).await?;
        assert_eq!(result["position"], 0, "{command}");
    }

    // A socket that is bound but not listening stands for an archive that is down.
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let arguments = format!("transaction {id} --node http://{},{pruned_url}", socket.local_addr()?);
    run_command(directory, &arguments, 4).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_transaction_that_can_never_commit_exits_as_rejected() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let now_ms = get_unix_time_ms();
    let cases = [
        (CHAIN_NAME, now_ms + 3_600_000, 6, "expires_at_ms"),
        ("another chain", now_ms + 200_000, 3, "invalid on the node's chain"),
        (CHAIN_NAME, now_ms - 60_000, 5, "expired"),
    ];
    for (chain_name, expires_at_ms, expected_code, expected_text) in cases {
        let mut body = sign_transfer(0, 1, 0).body;
        body.expires_at_ms = expires_at_ms;
        let transfer = body.sign(&ChainId::from_name(chain_name), &KEYS.derive_load_key(0));
        write_json(&directory.join("transfer.json"), &transfer, WriteMode::Replace)?;
        let arguments = format!("submit transfer.json --node {url}");
        assert_failure(directory, &arguments, expected_code, expected_text).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_submitted_file_has_one_named_result_in_every_output_mode() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let files = ["paid.json", "late.json", "overdraft.json"];
    let transfers = [(1, 200_000), (1, 3_600_000), (u128::MAX, 200_000)];
    for (file, (amount, expiry_ms)) in files.into_iter().zip(transfers) {
        let transfer = sign_transfer(0, amount, expiry_ms);
        write_json(&directory.join(file), &transfer, WriteMode::CreateNew)?;
    }
    run_command(directory, &format!("submit paid.json --node {url}"), 0).await?;
    let submit_files = async |options: &str| -> Result<Vec<String>> {
        let arguments = format!("submit {} --node {url}{options}", files.join(" "));
        let output = build_command(directory, &arguments).output().await?;
        assert_eq!(output.status.code(), Some(6), "{output:?}");
        assert!(String::from_utf8(output.stderr)?.contains("error: late.json: "));
        Ok(String::from_utf8(output.stdout)?.lines().map(str::to_owned).collect())
    };

    let expected = ["paid.json\t0", "late.json\terror: outcome_unknown", "overdraft.json\t1"];
    assert_eq!(submit_files(" --field position").await?, expected);
    let text = submit_files("").await?;
    assert_eq!(Vec::from_iter(text.iter().filter_map(|line| line.strip_prefix("file: "))), files);
    let mut results = Vec::new();
    for line in submit_files(" --json").await? {
        let result: serde_json::Value = serde_json::from_str(&line)?;
        results.push(json!([result["file"], result["position"], result["error"]["code"]]));
    }
    let expected = [
        json!(["paid.json", 0, null]),
        json!(["late.json", null, "outcome_unknown"]),
        json!(["overdraft.json", 1, "rejected"]),
    ];
    assert_eq!(results, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_cannot_be_printed_exits_as_outcome_unknown() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let transfer = sign_transfer(0, 1, 200_000);
    write_json(&directory.join("transfer.json"), &transfer, WriteMode::CreateNew)?;
    let arguments = format!("submit transfer.json --node {url}");
    let full_device = std::fs::File::options().write(true).open("/dev/full")?;
    let status = build_command(directory, &arguments).stdout(full_device).status().await?;
    assert_eq!(status.code(), Some(6));
    let arguments = format!("{arguments} --field absent");
    assert_failure(directory, &arguments, 6, "has committed at position 0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_write_is_not_reported_as_invalid_input() -> Result<()> {
    let (directory, arguments) = (tempfile::tempdir()?, "keys generate-owner --output owner.key");
    let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {arguments}");
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_handoff")]).current_dir(&directory);
    let output = command.output().await?;
    assert!(String::from_utf8_lossy(&output.stderr).contains("File too large"), "{output:?}");
    assert_eq!(output.status.code(), Some(1));
    run_command(directory.path(), arguments, 0).await?;
    assert_failure(directory.path(), arguments, 3, "already exists").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_write_to_the_data_directory_is_not_reported_as_invalid_input() -> Result<()> {
    let directory = tempfile::tempdir()?;
    std::fs::write(directory.path().join("config.toml"), "")?;
    // The key file is shorter than 160 bytes, and the journal's first segment is longer.
    let mut command = tokio::process::Command::new("sh");
    let script = "trap '' XFSZ; exec prlimit --fsize=160 \"$0\" keys generate --config config.toml";
    command.args(["-c", script, env!("CARGO_BIN_EXE_handoff")]).current_dir(&directory);
    let output = command.output().await?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains("journal") && stderr.contains("File too large"), "{output:?}");
    assert_eq!(output.status.code(), Some(1));
    Ok(())
}
