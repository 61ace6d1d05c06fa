//! Transactions that `openssl` signs, with a key that `handoff` never reads.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use handoff_types::{AccountId, PublicKey};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::cluster::{Cluster, LONG_EPOCH_MS};
use crate::command::{assert_failure, build_command, run_command};
use crate::governance::run_as_owner;

async fn run_openssl(directory: &Path, arguments: &str) -> Result<Vec<u8>> {
    let mut command = Command::new("openssl");
    let output = command.args(arguments.split(' ')).current_dir(directory).output().await?;
    ensure!(output.status.success(), "openssl {arguments}: {output:?}");
    Ok(output.stdout)
}

/// Creates `key.pem`.
async fn generate_key(directory: &Path) -> Result<AccountId> {
    run_openssl(directory, "genpkey -algorithm ed25519 -out key.pem").await?;
    let encoding = run_openssl(directory, "pkey -in key.pem -pubout -outform DER").await?;
    Ok(PublicKey(*encoding.last_chunk().context("the public key is too short")?))
}

/// Signs `{name}.unsigned` into `{name}.signature`, and returns what `signature prepare` has shown.
async fn sign_file(directory: &Path, name: &str) -> Result<Value> {
    let arguments = format!("signature prepare {name}.unsigned --output {name}.message");
    let result = run_command(directory, &arguments, 0).await?;
    let arguments =
        format!("pkeyutl -sign -rawin -inkey key.pem -in {name}.message -out {name}.signature");
    run_openssl(directory, &arguments).await?;
    Ok(result)
}

fn format_attach_command(name: &str) -> String {
    format!("signature attach {name}.unsigned --signature {name}.signature --output {name}.json")
}

#[tokio::test(flavor = "multi_thread")]
async fn an_external_key_transfers_operates_and_owns_a_validator() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(1).get_url());
    let (key, owner) = (generate_key(directory).await?, cluster.nodes[0].node.account);
    for arguments in [
        format!("transfer --recipient {key} --amount 50"),
        format!("validator set-operator --operator {key}"),
        format!("validator set-owner --new-owner {key}"),
    ] {
        run_as_owner(&cluster, 0, &arguments).await?;
    }
    let commands = [
        format!("transfer --recipient {owner} --amount 5"),
        format!("governance vote freeze-now --epoch 0 --validator {owner}"),
        format!("validator accept-ownership --account {owner}"),
        "validator set-stake --stake 1040".into(),
        "validator set-metadata --name North --contact ops@north.example".into(),
        "validator leave".into(),
    ];
    for (index, command) in commands.iter().enumerate() {
        let name = index.to_string();
        let arguments =
            format!("{command} --external-key {key} --output {name}.unsigned --node {url}");
        let unsigned = run_command(directory, &arguments, 0).await?;
        assert_eq!(sign_file(directory, &name).await?["message"], unsigned["message"]);
        run_command(directory, &format_attach_command(&name), 0).await?;
        let commit = run_command(directory, &format!("submit {name}.json --node {url}"), 0).await?;
        assert_eq!((&commit["id"], &commit["outcome"]), (&unsigned["id"], &json!("success")));
    }
    Ok(())
}

#[tokio::test]
async fn only_the_signature_of_the_shown_transaction_is_attached() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let directory = directory.path();
    let (key, genesis_hash) = (generate_key(directory).await?, "ab".repeat(32));
    let transfer = format!("transfer --recipient {key} --amount 5 --chain-name offline");
    let output = build_command(directory, &format!("{transfer} --external-key {key}")).output();
    assert_eq!(output.await?.status.code(), Some(2));
    let arguments = format!(
        "{transfer} --genesis-hash {genesis_hash} --external-key {key} --output bound.unsigned"
    );
    run_command(directory, &arguments, 0).await?;
    let shown = sign_file(directory, "bound").await?;
    assert_eq!(shown["genesis_hash"], genesis_hash);
    assert_eq!(shown["message"], hex::encode(std::fs::read(directory.join("bound.message"))?));

    let [unsigned_path, signature_path] =
        ["bound.unsigned", "bound.signature"].map(|name| directory.join(name));
    let (unsigned, signature) =
        (std::fs::read_to_string(&unsigned_path)?, std::fs::read(&signature_path)?);
    let (attach, mismatch) = (format_attach_command("bound"), "not the plain Ed25519 signature");
    for (unsigned, signature, expected_text) in [
        (unsigned.replace("\"5\"", "\"6\""), &signature[..], mismatch),
        (unsigned.replace("offline", "other"), &signature, mismatch),
        (unsigned.replace(&genesis_hash, &"cd".repeat(32)), &signature, mismatch),
        (unsigned.replace("\"5\"", "\"0\""), &signature, "amount must be positive"),
        (unsigned.clone(), &signature[..63], "expected 64 bytes or 128 hex digits"),
    ] {
        std::fs::write(&unsigned_path, unsigned)?;
        std::fs::write(&signature_path, signature)?;
        assert_failure(directory, &attach, 3, expected_text).await?;
        assert!(!directory.join("bound.json").exists());
    }
    std::fs::write(&signature_path, hex::encode(signature) + "\r\n")?;
    assert_eq!(run_command(directory, &attach, 0).await?["id"], shown["id"]);
    let transaction: handoff_types::Transaction =
        handoff_node::files::read_json(&directory.join("bound.json"))?;
    assert!(transaction.has_bound_signature());
    Ok(())
}
