//! Input as people type and paste it.

use anyhow::Result;
use handoff_client::api::format_checksummed_account;
use handoff_devnet::CONFIG_FILE;
use handoff_node::files::{Config, WriteMode};

use crate::cluster::*;
use crate::command::{assert_failure, build_command, run_command};
use crate::passphrases::write_secret;

#[tokio::test]
async fn a_passphrase_opens_its_file_in_either_unicode_form() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    write_secret(path, "nfc", "caf\u{e9} \u{d55c}")?;
    write_secret(path, "nfd", "cafe\u{301} \u{1112}\u{1161}\u{11ab}")?;
    for (form, other_form) in [("nfc", "nfd"), ("nfd", "nfc")] {
        let generate =
            format!("keys generate-owner --encrypt --output {form}.key --passphrase-file {form}");
        let show = format!("keys show --owner-key {form}.key --passphrase-file {other_form}");
        let expected = run_command(path, &generate, 0).await?;
        assert_eq!(run_command(path, &show, 0).await?["account"], expected["account"]);
    }
    Ok(())
}

#[tokio::test]
async fn an_indented_encrypted_key_file_opens() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    write_secret(path, "passphrase", "secret")?;
    let generate = "keys generate-owner --encrypt --output key --passphrase-file passphrase";
    let expected = run_command(path, generate, 0).await?;
    let text = std::fs::read_to_string(path.join("key"))?;
    write_secret(path, "key", format!("    {}", text.replace('\n', " \r\n\r\n\t  ")))?;
    let actual =
        run_command(path, "keys show --owner-key key --passphrase-file passphrase", 0).await?;
    assert_eq!(actual["account"], expected["account"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checksummed_account_works_in_commands_and_routes() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (node, account) = (cluster.get_node(0), KEYS.derive_load_key(0).get_public_key());
    let text = format_checksummed_account(&account);
    cluster.commit_transfers(0..1).await?;
    for route in ["", "/entries", "/balance", "/proof"] {
        let path = format!("/v1/accounts/{text}{route}");
        let body = retry_request(async || node.get_bytes(&path).await).await?;
        assert!(str::from_utf8(&body)?.contains(&account.to_string()), "{path}");
    }
    let response = cluster.send_request(&format!("GET /v1/accounts/{text}q"), b"").await?;
    assert!(response.status == 400 && response.body.contains("mistyped"), "{}", response.body);
    for argument in [format!("{text} "), format!("{text}\r"), text.replacen('h', "H", 1)] {
        let command = format!("account --field account --node {}", node.get_url());
        let output =
            build_command(cluster.directory.path(), &command).arg(argument).output().await?;
        assert_eq!(str::from_utf8(&output.stdout)?.trim(), account.to_string(), "{output:?}");
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn config_check_refuses_an_unknown_congestion_control() -> Result<()> {
    let cluster =
        Cluster::create(LONG_EPOCH_MS, |config| config.congestion_control = "BBR.".into())?;
    let directory = &cluster.nodes[0].directory;
    assert_failure(directory, "config check", 3, "congestion_control is \"BBR.\"").await?;
    for name in ["reno", ""] {
        let path = directory.join(CONFIG_FILE);
        Config { congestion_control: name.into(), ..Config::read(&path)? }
            .write(&path, WriteMode::Replace)?;
        run_command(directory, "config check", 0).await?;
    }
    Ok(())
}

#[tokio::test]
async fn submit_names_a_json_array_as_the_error() -> Result<()> {
    let directory = tempfile::tempdir()?;
    std::fs::write(directory.path().join("all.json"), serde_json::to_vec(&sign_transfers(0..2))?)?;
    assert_failure(directory.path(), "submit all.json", 3, "all.json: found a JSON array").await
}

#[tokio::test]
async fn a_transfer_to_the_all_zero_account_needs_its_checksummed_form() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (path, account) = (directory.path(), handoff_types::AccountId::default());
    run_command(path, "keys generate-owner --output key", 0).await?;
    let command = "transfer --owner-key key --chain-name test --amount 1 --output signed.json";
    let checksummed = format_checksummed_account(&account);
    assert_failure(path, &format!("{command} --recipient {account}"), 2, &checksummed).await?;
    assert!(!path.join("signed.json").exists());
    run_command(path, &format!("{command} --recipient {checksummed}"), 0).await?;
    Ok(())
}
