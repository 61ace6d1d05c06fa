//! The runbook's procedure for a new chain from the export of a stopped one.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use handoff_client::api::Recovery;
use handoff_client::{Client, NodeClient, sign_action};
use handoff_devnet::TestDirectory;
use handoff_node::files::{read_balances, read_json, write_balances};
use handoff_types::{AccountId, Action, Amount, ChainId, Outcome, Randomness, Validator};
use serde::Deserialize;

use crate::cluster::{Cluster, KEYS, SHORT_EPOCH_MS, TIMEOUT, retry_request, sign_transfer};
use crate::command::{assert_failure, build_command, run_command};
use crate::health::wait_for_status;

const FEE_ACCOUNT: AccountId = handoff_types::PublicKey([0; 32]);

#[derive(Deserialize)]
struct UnbondingStake {
    account: AccountId,
    amount: Amount,
}

#[derive(Deserialize)]
struct ExportedSets {
    supply: Amount,
    pending_set: Vec<Validator>,
    unbonding: Vec<UnbondingStake>,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_chain_starts_from_an_export_with_the_same_supply() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    cluster.commit_transfers(0..7).await?;
    cluster.commit_stake(900).await?;
    // The export then has a zero balance, and a balance of the account that nobody can spend from.
    let emptied_key = KEYS.derive_load_key(1);
    let emptied_account = emptied_key.get_public_key();
    let amount = retry_request(async || cluster.get_node(0).get_account(&emptied_account).await)
        .await?
        .balance;
    let action = Action::Transfer { recipient: FEE_ACCOUNT, amount, reference: String::new() };
    let (chain_id, randomness) = (&cluster.local.network.chain_id, &mut Randomness::from_seed(0));
    let transaction = sign_action(chain_id, &emptied_key, action, randomness);
    let position = cluster.client.submit_transaction(&transaction).await?.position;
    retry_request(async || cluster.get_node(0).get_receipt(position).await).await?;
    cluster.local.stop_nodes().await?;

    let directory = TestDirectory::create()?;
    let path = directory.path();
    let export = format!("export --output-directory {}/export", path.display());
    run_command(&cluster.nodes[0].directory, &export, 0).await?;
    let parameters = std::fs::read_to_string(path.join("export/parameters.toml"))?;
    assert!(parameters.lines().any(|line| line == "max_inactive_epochs = 0"), "{parameters}");
    let sets: ExportedSets = read_json(&path.join("export/validators.json"))?;
    let mut balances: BTreeMap<_, _> =
        read_balances(&path.join("export/balances.csv"))?.iter_rows().collect();
    assert_eq!((balances[&emptied_account], balances[&FEE_ACCOUNT]), (Amount(0), amount));
    for UnbondingStake { account, amount } in sets.unbonding {
        balances.entry(account).or_default().0 += amount.0;
    }
    // The last validator does not register again.
    let (absent, validators) = sets.pending_set.split_last().context("the set is empty")?;
    balances.entry(absent.account).or_default().0 += u128::from(absent.stake.0);
    write_balances(&path.join("balances.csv"), balances.clone())?;
    std::fs::write(
        path.join("parameters.toml"),
        format!("epoch_duration_ms = {SHORT_EPOCH_MS}\ntransaction_fee = \"0\""),
    )?;

    let mut urls = Vec::new();
    for (index, Validator { account, stake, address, .. }) in validators.iter().enumerate() {
        let local = cluster.nodes.iter().find(|local| local.node.account == *account);
        let url = local.context("a validator has no node")?.node.client.get_url();
        let api_address = url.trim_start_matches("http://");
        for command in [
            format!("config init --listen-address {address} --api-address {api_address}"),
            "keys generate".into(),
            format!(
                "genesis register --chain-name new --account {account} --stake {stake} --address {address} --output {index}.json"
            ),
        ] {
            run_command(path, &format!("{command} --config {index}/config.toml"), 0).await?;
        }
        urls.push(url);
    }
    let inputs = "--balances balances.csv --parameters parameters.toml";
    let arguments =
        format!("genesis spec --chain-name new {inputs} --output spec.json 0.json 1.json 2.json");
    let spec = run_command(path, &arguments, 0).await?;
    let read_amount = |name| serde_json::from_value::<Amount>(spec[name].clone());
    assert_eq!(read_amount("total_balance")?.0 + read_amount("total_stake")?.0, sets.supply.0);
    for index in 0..urls.len() {
        let options = format!("--config {index}/config.toml --output {index}.dealing");
        run_command(path, &format!("genesis deal --spec spec.json {inputs} {options}"), 0).await?;
    }
    run_command(
        path,
        "genesis finalize --spec spec.json --output genesis.json 0.dealing 1.dealing 2.dealing",
        0,
    )
    .await?;

    let mut processes = Vec::new();
    for index in 0..urls.len() {
        let node_directory = path.join(index.to_string());
        for name in ["genesis.json", "balances.csv"] {
            std::fs::copy(path.join(name), node_directory.join(name))?;
        }
        run_command(&node_directory, "config check", 0).await?;
        let log = std::fs::File::create(node_directory.join("node.log"))?;
        processes
            .push(build_command(&node_directory, "node").stderr(log).kill_on_drop(true).spawn()?);
    }
    let (url, timeout_seconds) = (urls[0], TIMEOUT.as_secs());
    run_command(
        path,
        &format!("wait --node {url} --epoch 1 --timeout-seconds {timeout_seconds}"),
        0,
    )
    .await?;
    let node = NodeClient::new(url)?;
    for (account, expected) in &balances {
        let actual = retry_request(async || node.get_account(account).await).await?.balance;
        assert_eq!(actual, *expected, "the balance of {account}");
    }
    // A transaction of the old chain cannot replay, and the same key can spend on the new one.
    let old_transfer = sign_transfer(0, 1, 200_000);
    std::fs::write(path.join("old.json"), serde_json::to_vec(&old_transfer)?)?;
    assert_failure(path, &format!("submit --node {url} old.json"), 3, "signature").await?;
    let chain_id = ChainId::from_name(spec["chain_name"].as_str().context("no chain_name")?);
    let transfer = old_transfer.body.sign(&chain_id, &KEYS.derive_load_key(0));
    let client = Client::with_genesis_hash(urls, node.get_genesis().await?.compute_hash())?;
    let commit = client.submit_transaction(&transfer).await?;
    assert_eq!(commit.get_outcome(), Outcome::Transferred);
    Ok(())
}

/// Repeats the ceremony with an old key file and an empty data directory. Returns the recovery state
/// of the only validator, or `None` if a command of the ceremony asks for new keys.
async fn relaunch_with_old_keys() -> Result<Option<Recovery>> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |config| {
        (config.genesis_file, config.seeds) = ("new.json".into(), Vec::new());
    })?;
    let local = &cluster.nodes[0];
    std::fs::remove_dir_all(&local.data_directory)?;
    let (account, address) = (local.node.account, &local.node.peer_address);
    let balances = "--balances ../../balances.csv";
    std::fs::write(local.directory.join("fee.toml"), r#"transaction_fee = "0""#)?;
    for arguments in [
        &format!(
            "genesis register --chain-name new --account {account} --stake 1000 --address {address} --output 0.json"
        ),
        &format!(
            "genesis spec --chain-name new {balances} --parameters fee.toml --output spec.json 0.json"
        ),
        &format!("genesis deal --spec spec.json {balances} --output 0.dealing"),
        "genesis finalize --spec spec.json --output new.json 0.dealing",
    ] {
        let output = build_command(&local.directory, arguments).output().await?;
        if !output.status.success() {
            let message = String::from_utf8(output.stderr)?;
            ensure!(message.contains("keys generate"), "{arguments}: {message}");
            return Ok(None);
        }
    }
    local.start_process().await?;
    let status = wait_for_status(cluster.get_node(0), |status| {
        status.is_ready || status.chain_stopped_for_ms.is_some()
    });
    Ok(Some(status.await?.recovery))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ceremony_with_old_node_keys_is_refused_or_its_chain_starts() {
    let recovery = relaunch_with_old_keys().await.expect("the set-up succeeds");
    assert_ne!(
        recovery,
        Some(Recovery::AwaitingNonce),
        "the new chain awaits a nonce that it cannot commit"
    );
}
