//! Encrypted key files, through the commands and a running node.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use handoff_devnet::CONFIG_FILE;
use handoff_node::files::{Config, WriteMode};
use handoff_types::PublicKey;

use crate::cluster::{CHAIN_NAME, Cluster, SHORT_EPOCH_MS, wait_until};
use crate::command::{assert_failure, build_command, run_command};

pub fn write_secret(directory: &Path, name: &str, content: impl AsRef<[u8]>) -> Result<()> {
    fs::write(directory.join(name), content)?;
    Ok(fs::set_permissions(directory.join(name), Permissions::from_mode(0o600))?)
}

/// Rotates validator 0 to the newest keys in `key_directory`, and waits until its set names them.
pub async fn rotate_to_newest_keys(cluster: &Cluster, key_directory: &Path) -> Result<()> {
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let proof_path = local.directory.join("rotation.json").display().to_string();
    let prove = format!("keys prove --account {} --output {proof_path} --json", local.node.account);
    let output = build_command(key_directory, &prove).args(["--chain-name", CHAIN_NAME]).output();
    let proof: serde_json::Value = serde_json::from_slice(&output.await?.stdout)?;
    let identity: PublicKey = serde_json::from_value(proof["identity_key"].clone())?;
    let (url, address) = (node.get_url(), &local.node.peer_address);
    let check = format!("validator check --keys {proof_path} --address {address}");
    wait_until(async || {
        let output = build_command(&local.directory, &check).output().await;
        output.is_ok_and(|output| output.status.success())
    })
    .await?;
    let rotate =
        format!("validator rotate-keys --keys {proof_path} --owner-key owner.key --node {url}");
    run_command(&local.directory, &rotate, 0).await?;
    wait_until(async || {
        let epoch = node.get_current_epoch().await;
        epoch.is_ok_and(|epoch| {
            epoch.validators.iter().any(|member| member.keys.identity_key == identity)
        })
    })
    .await
}

#[tokio::test]
async fn the_error_without_a_terminal_names_the_passphrase_option() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let command = build_command(directory.path(), "keys generate-owner --encrypt --output key");
    let command = command.as_std();
    // A new session has no controlling terminal.
    let output = std::process::Command::new("setsid")
        .arg("--wait")
        .arg(command.get_program())
        .args(command.get_args())
        .current_dir(directory.path())
        .output()?;
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--passphrase-file"), "{output:?}");
    assert!(!directory.path().join("key").exists());
    Ok(())
}

#[tokio::test]
async fn a_key_survives_encryption_a_new_passphrase_and_every_refused_command() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let directory = directory.path();
    write_secret(directory, "first", " two wörds \n")?;
    write_secret(directory, "first-windows", "\u{feff} two wörds \r\n")?;
    write_secret(directory, "second", "two wörds")?;
    write_secret(directory, "empty", "\r\n")?;
    write_secret(directory, "lines", "one\ntwo\n")?;
    write_secret(directory, "utf-16", b"\xff\xfea\0")?;
    write_secret(directory, "long", "a".repeat(5000))?;
    write_secret(directory, "public", "a")?;
    fs::set_permissions(directory.join("public"), Permissions::from_mode(0o644))?;
    let account = run_command(directory, "keys generate-owner --output key", 0).await?;
    let plaintext = fs::read_to_string(directory.join("key"))?;

    for (name, expected) in [
        ("empty", "is empty"),
        ("lines", "one line"),
        ("utf-16", "not UTF-8"),
        ("long", "longer than 1024 bytes"),
        ("public", "mode 644"),
        ("absent", "No such file"),
    ] {
        let encrypt = format!("keys encrypt key --passphrase-file {name}");
        assert_failure(directory, &encrypt, 3, expected).await?;
    }
    assert_failure(directory, "keys decrypt key", 3, "not encrypted").await?;
    assert_failure(directory, "keys encrypt first --passphrase-file first", 3, "line 1").await?;
    assert_eq!(fs::read_to_string(directory.join("key"))?, plaintext);

    run_command(directory, "keys encrypt key --passphrase-file first", 0).await?;
    let ciphertext = fs::read_to_string(directory.join("key"))?;
    assert!(ciphertext.starts_with("-----BEGIN AGE ENCRYPTED FILE-----\n"));
    assert_eq!(directory.join("key").metadata()?.permissions().mode() & 0o777, 0o600);
    assert_failure(directory, "keys encrypt key --passphrase-file first", 3, "already").await?;
    let change = "keys change-passphrase key --new-passphrase-file second --passphrase-file";
    assert_failure(directory, &format!("{change} second"), 3, "passphrase is wrong").await?;
    assert_eq!(fs::read_to_string(directory.join("key"))?, ciphertext);

    write_secret(directory, "cut", &ciphertext[..ciphertext.len() - 60])?;
    let show = "keys show --passphrase-file first-windows --owner-key";
    assert_failure(directory, &format!("{show} cut"), 3, "is damaged").await?;
    write_secret(directory, "key", format!("\u{feff}{}", ciphertext.replace('\n', "\r\n")))?;
    let shown = run_command(directory, &format!("{show} key"), 0).await?;
    assert_eq!(shown["account"], account["account"]);

    run_command(directory, &format!("{change} first"), 0).await?;
    run_command(directory, "keys decrypt key --passphrase-file second", 0).await?;
    assert_eq!(fs::read_to_string(directory.join("key"))?, plaintext);
    Ok(())
}

#[tokio::test]
async fn concurrent_commands_on_an_encrypted_file_lose_no_key() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let directory = directory.path();
    write_secret(directory, "passphrase", "secret\n")?;
    run_command(directory, "config init --passphrase-file passphrase", 0).await?;
    run_command(directory, "keys generate", 0).await?;
    let add_key = || run_command(directory, "keys add", 0);
    let (first, second) = tokio::try_join!(add_key(), add_key())?;
    let counts = [first, second].map(|result| result["identity_keys"].as_array().map(Vec::len));
    assert_eq!(counts.into_iter().max(), Some(Some(3)));
    assert!(fs::read_to_string(directory.join("node.key"))?.contains("AGE ENCRYPTED"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_an_encrypted_key_file_reloads_it_and_rotates() -> Result<()> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    let (directory, node) = (&cluster.nodes[0].directory, cluster.get_node(0));
    write_secret(directory, "passphrase", "first secret\n")?;
    write_secret(directory, "next", "second secret\n")?;
    run_command(directory, "keys encrypt node.key --passphrase-file passphrase", 0).await?;
    assert_failure(directory, "node --passphrase-file next", 3, "passphrase is wrong").await?;
    let path = directory.join(CONFIG_FILE);
    let config = Config { passphrase_file: Some("passphrase".into()), ..Config::read(&path)? };
    config.write(&path, WriteMode::Replace)?;
    cluster.local.start_nodes(crate::cluster::TIMEOUT).await?;

    run_command(directory, "keys add", 0).await?;
    rotate_to_newest_keys(&cluster, directory).await?;

    let change = "keys change-passphrase node.key --passphrase-file passphrase";
    run_command(directory, &format!("{change} --new-passphrase-file next"), 0).await?;
    wait_until(async || {
        let reason = node.get_status().await.ok().and_then(|status| status.not_ready_reason);
        reason.is_some_and(|reason| reason.contains("passphrase is wrong"))
    })
    .await?;
    fs::rename(directory.join("next"), directory.join("passphrase"))?;
    wait_until(async || node.check_readiness().await.is_ok()).await?;

    run_command(directory, "keys encrypt owner.key --passphrase-file passphrase", 0).await?;
    let sender = format!("--owner-key owner.key --node {}", node.get_url());
    let set_stake = format!("validator set-stake --stake 1001 {sender}");
    run_command(directory, &format!("{set_stake} --passphrase-file passphrase"), 0).await?;
    let log = fs::read_to_string(cluster.nodes[0].get_log_path()).context("no log")?;
    assert!(!log.contains("first secret") && !log.contains("second secret"));
    Ok(())
}
