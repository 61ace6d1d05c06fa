//! Input that the ceremony and the signing commands refuse before they write anything.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::command::{assert_failure, run_command};

const SPEC_COMMAND: &str = "genesis spec --chain-name test --balances opening.csv --parameters fee.toml \
     --output spec.json registration.json";

/// Creates a node and its registration. Returns their directory and the owner's account.
async fn register_validator() -> Result<(TempDir, String)> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    run_command(path, "config init", 0).await?;
    run_command(path, "keys generate", 0).await?;
    let owner = run_command(path, "keys generate-owner --output owner.key", 0).await?;
    let account = owner["account"].as_str().context("no account")?.to_owned();
    let options =
        "--chain-name test --stake 10 --address node.example:1 --output registration.json";
    run_command(path, &format!("genesis register --account {account} {options}"), 0).await?;
    fs::write(path.join("opening.csv"), format!("# team, vested\n{account},7\n"))?;
    fs::write(path.join("fee.toml"), r#"transaction_fee = "0""#)?;
    Ok((directory, account))
}

/// Copies the JSON file `source` to `edited.json`, with `value` at `pointer`.
fn write_edited_copy(directory: &Path, source: &str, pointer: &str, value: Value) -> Result<()> {
    let mut content: Value = serde_json::from_slice(&fs::read(directory.join(source))?)?;
    *content.pointer_mut(pointer).context("no such field")? = value;
    Ok(fs::write(directory.join("edited.json"), content.to_string())?)
}

#[tokio::test]
async fn a_balances_row_is_never_dropped() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let cases = [
        (format!("{account},7\n#N/A,500000\n"), "line 2: \"#N/A\""),
        (format!("{account};7\r\n\r\n\"#REF!\";\"5\"\r\n"), "line 3: \"#REF!\""),
        (format!("# opening balances\r{account},7\r"), "line 1: contains the line break"),
        (format!("{account},\"2,500\"\n"), "line 1: balance \"2,500\""),
        (format!("balance,account\n7,{account}\n"), "line 1: the header is"),
        ("account,balance\n".into(), "found no row"),
        (String::new(), "found no row"),
    ];
    for (content, expected_text) in cases {
        fs::write(directory.path().join("opening.csv"), content)?;
        assert_failure(directory.path(), SPEC_COMMAND, 3, expected_text).await?;
    }
    assert!(!directory.path().join("spec.json").exists());
    Ok(())
}

#[tokio::test]
async fn a_new_ledger_requires_an_explicit_fee() -> Result<()> {
    let (directory, _) = register_validator().await?;
    let path = directory.path();
    let command = SPEC_COMMAND.replace(" --parameters fee.toml", "");
    assert_failure(path, &command, 3, "a --parameters file must set transaction_fee").await?;
    for content in ["", "epoch_duration_ms = 5000"] {
        fs::write(path.join("fee.toml"), content)?;
        assert_failure(path, SPEC_COMMAND, 3, "fee.toml must set transaction_fee").await?;
    }
    assert!(!path.join("spec.json").exists());
    fs::write(path.join("fee.toml"), r#"transaction_fee = "7""#)?;
    assert_eq!(run_command(path, SPEC_COMMAND, 0).await?["parameters"]["transaction_fee"], "7");
    Ok(())
}

#[tokio::test]
async fn a_new_chain_suspends_after_a_day_unless_its_file_states_another_value() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let path = directory.path();
    fs::write(path.join("opening.csv"), format!("{account},1\n"))?;
    for (parameters, expected) in [
        ("", Some(12)),
        ("epoch_duration_ms = 600000", Some(144)),
        ("epoch_duration_ms = 172800000", Some(2)),
        ("max_inactive_epochs = 5", Some(5)),
        ("max_inactive_epochs = 0", None),
    ] {
        fs::write(path.join("fee.toml"), format!("transaction_fee = '1'\n{parameters}"))?;
        let spec = run_command(path, SPEC_COMMAND, 0).await?;
        assert_eq!(spec["parameters"]["max_inactive_epochs"].as_u64(), expected, "{parameters}");
        fs::rename(path.join("spec.json"), path.join("last.json"))?;
    }
    fs::write(path.join("fee.toml"), "transaction_fee = '1'")?;
    let deal = "genesis deal --spec last.json --parameters fee.toml --output dealing.json";
    assert_failure(path, deal, 7, "max_inactive_epochs is null in the specification, expected 12")
        .await
}

#[tokio::test]
async fn a_new_ledger_gets_an_account_fee_unless_its_transaction_fee_covers_it() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let path = directory.path();
    fs::write(path.join("opening.csv"), format!("{account},70000000000\n"))?;
    for (parameters, expected) in [
        ("transaction_fee = '7'", Some("8")),
        ("transaction_fee = '8'", None),
        ("transaction_fee = '0'\naccount_fee = '2'", Some("2")),
    ] {
        fs::write(path.join("fee.toml"), parameters)?;
        let spec = run_command(path, SPEC_COMMAND, 0).await?;
        assert_eq!(spec["parameters"]["account_fee"].as_str(), expected, "{parameters}");
        fs::rename(path.join("spec.json"), path.join("last.json"))?;
    }
    // An operator whose file has the default notices the coordinator's other value.
    fs::write(path.join("fee.toml"), "transaction_fee = '0'")?;
    let deal = "genesis deal --spec last.json --balances opening.csv --parameters fee.toml --output dealing.json";
    assert_failure(path, deal, 7, r#"account_fee is "2" in the specification, expected "8""#).await
}

#[tokio::test]
async fn an_invalid_registration_is_reported_with_its_file() -> Result<()> {
    let ((directory, _), (other_directory, _)) =
        tokio::try_join!(register_validator(), register_validator())?;
    let path = directory.path();
    fs::copy(other_directory.path().join("registration.json"), path.join("other.json"))?;
    write_edited_copy(path, "other.json", "/keys/identity_proof", json!("00".repeat(64)))?;
    assert_failure(path, &format!("{SPEC_COMMAND} edited.json"), 3, "edited.json: the key").await
}

#[tokio::test]
async fn a_dealer_sees_and_checks_what_it_agrees_to() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let path = directory.path();
    run_command(path, SPEC_COMMAND, 0).await?;
    fs::copy(path.join("opening.csv"), path.join("balances.csv"))?;
    fs::write(path.join("parameters.toml"), "")?;
    let deal = "genesis deal --spec edited.json --output dealing.json";
    let cases = [
        ("/balances_hash", json!("00".repeat(32)), "", 7, "balances_hash is"),
        ("/created_at_ms", json!(1_u64 << 47), "", 3, "created_at_ms is"),
        ("/created_at_ms", json!(0), "", 3, "created_at_ms is 0"),
        ("/validators/0/address", json!("127.0.0.300:1"), "", 3, "127.0.0.300:1"),
        ("/validators/0/stake", json!("9"), " --registration registration.json", 7, "stake is"),
        ("/parameters/min_stake", json!("2"), " --parameters parameters.toml", 7, "min_stake is"),
        ("/parameters/min_stake", json!("2"), "", 7, "does not end in the hash"),
        ("/chain_name", json!("test"), "", 7, "does not end in the hash"),
    ];
    for (pointer, value, options, expected_code, expected_text) in cases {
        write_edited_copy(path, "spec.json", pointer, value)?;
        assert_failure(path, &format!("{deal}{options}"), expected_code, expected_text).await?;
    }
    fs::copy(path.join("spec.json"), path.join("edited.json"))?;
    let result = run_command(path, &format!("{deal} --registration registration.json"), 0).await?;
    let dealer = json!({ "account": account, "stake": "10", "address": "node.example:1" });
    let shown = ["dealer", "account_count", "total_balance", "total_stake", "unchecked"];
    let expected = [dealer, json!(1), json!("7"), json!("10"), json!(["--parameters"])];
    assert_eq!(shown.map(|name| result[name].clone()), expected);
    assert_eq!(result["validators"][0]["stake_percent"], "100.00");
    Ok(())
}

#[tokio::test]
async fn two_ceremonies_with_the_same_inputs_have_different_chain_ids() -> Result<()> {
    let (directory, _) = register_validator().await?;
    let rehearsal = run_command(directory.path(), SPEC_COMMAND, 0).await?;
    fs::remove_file(directory.path().join("spec.json"))?;
    let production = run_command(directory.path(), SPEC_COMMAND, 0).await?;
    assert_ne!(rehearsal["chain_id"], production["chain_id"]);
    Ok(())
}

const DEAL_COMMAND: &str = "genesis deal --spec spec.json --output dealing.json";

/// Completes a ceremony, and then writes the specification of another one with the same keys.
async fn rehearse_ceremony() -> Result<TempDir> {
    let (directory, _) = register_validator().await?;
    let path = directory.path();
    let finalize = "genesis finalize --spec spec.json --output genesis.json dealing.json";
    for arguments in [SPEC_COMMAND, DEAL_COMMAND, finalize] {
        run_command(path, arguments, 0).await?;
    }
    fs::remove_file(path.join("spec.json"))?;
    fs::remove_file(path.join("dealing.json"))?;
    run_command(path, SPEC_COMMAND, 0).await?;
    Ok(directory)
}

#[tokio::test]
async fn a_dealer_refuses_the_data_directory_of_a_rehearsal() -> Result<()> {
    let directory = rehearse_ceremony().await?;
    let path = directory.path();
    // This opens the data directory for the rehearsal's genesis, as a node's start does.
    fs::copy(path.join("opening.csv"), path.join("balances.csv"))?;
    run_command(path, "recover report --output report.json", 0).await?;
    assert_failure(path, DEAL_COMMAND, 3, "belongs to an earlier genesis").await
}

#[tokio::test]
async fn a_dealer_refuses_the_signer_record_of_a_rehearsal() -> Result<()> {
    let directory = rehearse_ceremony().await?;
    run_command(directory.path(), "signer init", 0).await?;
    assert_failure(directory.path(), DEAL_COMMAND, 3, "belongs to an earlier genesis").await
}

#[tokio::test]
async fn a_dealer_refuses_the_first_safety_record_of_other_keys() -> Result<()> {
    let (directory, (other_directory, _)) =
        (rehearse_ceremony().await?, register_validator().await?);
    let path = directory.path();
    fs::remove_dir_all(path.join("data"))?;
    fs::rename(other_directory.path().join("data"), path.join("data"))?;
    assert_failure(path, DEAL_COMMAND, 3, "does not cover the registered keys").await
}

#[tokio::test]
async fn a_dealer_accepts_keys_that_were_added_to_an_unused_data_directory() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let path = directory.path();
    fs::remove_file(path.join("registration.json"))?;
    let register = format!(
        "genesis register --account {account} --chain-name test --stake 10 \
         --address node.example:1 --output registration.json"
    );
    for arguments in ["keys add", &register, SPEC_COMMAND, DEAL_COMMAND] {
        run_command(path, arguments, 0).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_unexpanded_path_creates_nothing() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    for arguments in [
        "config init --data-directory ~/data",
        "config init --data-directory $HOME/data",
        "config init --config ~/config.toml",
        "keys generate-owner --output ~/owner.key",
    ] {
        assert_failure(path, arguments, 3, "is not expanded").await?;
    }
    assert_eq!(path.read_dir()?.count(), 0);
    fs::write(path.join("config.toml"), "data_directory = \"~/data\"")?;
    assert_failure(path, "keys generate", 3, "is not expanded").await?;
    assert_eq!(path.read_dir()?.count(), 1);
    Ok(())
}

#[tokio::test]
async fn an_undialable_address_or_the_keys_of_another_account_are_not_signed() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let path = directory.path();
    let signing = "--chain-name test --output signed.json --owner-key";
    for address in ["::1", "127.0.0.300:1", "0.0.0.0:7400"] {
        let arguments = format!("validator set-address --address {address} {signing} owner.key");
        assert_failure(path, &arguments, 2, address).await?;
        let arguments = format!("config init --config other.toml --seed {address}");
        assert_failure(path, &arguments, 3, address).await?;
    }
    let prove = format!("keys prove --chain-name test --account {account} --output keys.json");
    run_command(path, &prove, 0).await?;
    let other = run_command(path, "keys generate-owner --output other.key", 0).await?;
    write_edited_copy(path, "keys.json", "/account", other["account"].clone())?;
    for (keys, owner_key) in [("keys.json", "other.key"), ("edited.json", "owner.key")] {
        for command in ["rotate-keys", "join --stake 1 --address node.example:1"] {
            let arguments = format!("validator {command} --keys {keys} {signing} {owner_key}");
            assert_failure(path, &arguments, 3, "not proved for account").await?;
        }
    }
    assert!(!path.join("signed.json").exists() && !path.join("other.toml").exists());
    Ok(())
}

#[tokio::test]
async fn a_checksummed_recipient_is_accepted_unless_it_is_mistyped() -> Result<()> {
    let (directory, account) = register_validator().await?;
    let path = directory.path();
    let shown = run_command(path, "keys show --owner-key owner.key", 0).await?;
    let recipient = shown["checksummed_account"].as_str().context("no checksummed form")?;
    let transfer = "transfer --owner-key owner.key --amount 1 --chain-name test --output t.json";
    let mistyped = &recipient[..recipient.len() - 1];
    assert_failure(path, &format!("{transfer} --recipient {mistyped}"), 2, "mistyped").await?;
    run_command(path, &format!("{transfer} --recipient {recipient}"), 0).await?;
    let signed: Value = serde_json::from_slice(&fs::read(path.join("t.json"))?)?;
    assert_eq!(signed["body"]["action"]["recipient"], account);
    Ok(())
}

#[tokio::test]
async fn the_hash_of_a_specification_covers_its_application() -> Result<()> {
    let (directory, _) = register_validator().await?;
    let path = directory.path();
    let shown = run_command(path, &format!("{SPEC_COMMAND} --application store/1"), 0).await?;
    assert_eq!(shown["application"], "store/1");
    run_command(path, "genesis deal --spec spec.json --output dealing.json", 0).await?;
    let finalize = "genesis finalize --output genesis.json dealing.json --spec";
    for application in [json!("store/2"), json!(""), json!(null)] {
        write_edited_copy(path, "spec.json", "/application", application)?;
        assert_failure(path, &format!("{finalize} edited.json"), 3, "specification").await?;
    }
    run_command(path, &format!("{finalize} spec.json"), 0).await?;
    for command in ["config check", "node", "export --output-directory export"] {
        assert_failure(path, command, 3, "\"store/1\", but this program runs the ledger").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_validator_or_an_application_that_the_coordinator_added_is_unchecked() -> Result<()> {
    let ((directory, _), (other_directory, _)) =
        tokio::try_join!(register_validator(), register_validator())?;
    let path = directory.path();
    fs::copy(other_directory.path().join("registration.json"), path.join("added.json"))?;
    run_command(path, &format!("{SPEC_COMMAND} added.json --application store/1"), 0).await?;
    fs::write(path.join("parameters.toml"), "")?;
    let deal = "genesis deal --spec spec.json --output dealing.json --balances opening.csv \
                --parameters parameters.toml --registration registration.json";
    let arguments = format!("{deal} --application store/2");
    assert_failure(path, &arguments, 7, "application is \"store/1\"").await?;
    for (options, expected) in [
        ("--registration registration.json", json!(["--registration", "--application"])),
        ("--registration added.json --application store/1", json!([])),
    ] {
        let result = run_command(path, &format!("{deal} {options}"), 0).await?;
        assert_eq!(result["unchecked"], expected);
        fs::remove_file(path.join("dealing.json"))?;
    }
    Ok(())
}
