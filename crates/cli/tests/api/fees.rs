//! A chain with a fee: every entry is paid for, and previews and the history show the fee.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use handoff_client::get_unix_time_ms;
use handoff_crypto::SigningKey;
use handoff_devnet::OWNER_KEY_FILE;
use handoff_storage::{OsDisk, Storage};
use handoff_types::{
    AccountId, Action, Amount, ChainId, Height, Nonce, Parameters, Position, Transaction,
    TransactionBody,
};
use tokio::task::JoinSet;

use crate::cluster::{CHAIN_NAME, Cluster, KEYS, retry_request, wait_until};
use crate::command::{assert_failure, build_command, run_command};
use crate::governance::{pass_proposal, run_as_owner};
use crate::recovery::{kill_nodes, start_nodes};

const FEE: Amount = Amount(1000);

async fn start_cluster() -> Result<Cluster> {
    Cluster::start_with_parameters(Parameters { transaction_fee: FEE, ..Default::default() }).await
}

pub fn sign_action(key: &SigningKey, nonce: u64, action: &Action) -> Transaction {
    let (sender, expires_at_ms) = (key.get_public_key(), get_unix_time_ms() + 280_000);
    let body =
        TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms, action: action.clone() };
    body.sign(&ChainId::from_name(CHAIN_NAME), key)
}

fn build_transfer(recipient: &SigningKey, amount: Amount) -> Action {
    Action::Transfer { recipient: recipient.get_public_key(), amount, reference: String::new() }
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_thousand_transfers_of_an_account_with_one_fee_get_one_entry() -> Result<()> {
    let cluster = start_cluster().await?;
    let (key, funded_key) = (SigningKey::from_seed(&[7; 32]), KEYS.derive_load_key(0));
    cluster
        .client
        .submit_transaction(&sign_action(&funded_key, 0, &build_transfer(&key, FEE)))
        .await?;
    let action = build_transfer(&funded_key, Amount(1));
    let transfers: Vec<_> = (0..10_000).map(|nonce| sign_action(&key, nonce, &action)).collect();
    let mut submissions = JoinSet::new();
    for batch in transfers.chunks(1000) {
        for node in cluster.client.get_nodes() {
            let (node, batch) = (node.clone(), batch.to_vec());
            submissions.spawn(async move { node.submit_batch(batch).await.is_ok() });
        }
    }
    submissions.join_all().await;
    let node = cluster.get_node(0);
    let fee_account = retry_request(async || node.get_account(&AccountId::default()).await).await?;
    assert_eq!((fee_account.log_size, fee_account.balance.0), (2, 2 * FEE.0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn previews_and_entries_show_the_fee_across_its_change() -> Result<()> {
    let cluster = start_cluster().await?;
    let (node, account) = (cluster.get_node(1), cluster.nodes[1].node.account);
    let get_balance = async |log_size| {
        anyhow::Ok(
            retry_request(async || node.get_balance(&account, log_size).await).await?.balance.0,
        )
    };
    let assert_failed_preview = async |arguments: &str| {
        let url = node.get_url();
        let arguments = format!("{arguments} --dry-run --owner-key {OWNER_KEY_FILE} --node {url}");
        assert_failure(&cluster.nodes[1].directory, &arguments, 5, "plus the transaction fee of")
            .await
    };
    let opening_balance = get_balance(None).await?;
    let transfer = format!("transfer --recipient {} --amount", cluster.nodes[0].node.account);
    assert_failed_preview(&format!("{transfer} {opening_balance}")).await?;
    assert_eq!(run_as_owner(&cluster, 1, &format!("{transfer} 1 --dry-run")).await?["fee"], "1000");
    run_as_owner(&cluster, 1, &format!("{transfer} 1")).await?;

    std::fs::write(cluster.directory.path().join("changes.toml"), "transaction_fee = \"7\"")?;
    pass_proposal(&cluster, "set-parameters --parameters ../../changes.toml").await?;
    cluster.wait_for_epoch(pass_proposal(&cluster, "freeze-now --epoch 0").await?).await?;
    run_as_owner(&cluster, 1, &format!("{transfer} {}", get_balance(None).await? - 7)).await?;
    assert_failed_preview("validator leave").await?;

    let read_page =
        async || node.get_account_entries(&account, Position(0), 10, Duration::ZERO).await;
    let fees: Vec<_> =
        retry_request(read_page).await?.entries.iter().map(|entry| entry.fee).collect();
    assert_eq!(fees, [1000, 0, 0, 7].map(|fee| Some(Amount(fee))));
    assert_eq!((get_balance(Some(0)).await?, get_balance(None).await?), (opening_balance, 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn preview_shows_the_fee_of_an_action_that_the_owner_may_no_longer_send() -> Result<()> {
    let cluster = start_cluster().await?;
    run_as_owner(&cluster, 1, "validator leave").await?;
    for (arguments, expected_fee) in
        [("governance vote freeze-now --epoch 0", "0"), ("validator withdraw --epoch 1", "1000")]
    {
        let preview = run_as_owner(&cluster, 1, &format!("{arguments} --dry-run")).await?;
        assert_eq!(preview["fee"], expected_fee, "{arguments}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_admits_only_the_transfers_whose_fees_the_sender_can_pay_together() -> Result<()> {
    let cluster = start_cluster().await?;
    let (node, funded_key) = (cluster.get_node(0), KEYS.derive_load_key(0));
    for (seed, amount, refusal_count) in [(7, 1, 11), (8, 4 * FEE.0, 18), (9, 20 * FEE.0, 10)] {
        let key = SigningKey::from_seed(&[seed; 32]);
        let funding = sign_action(&funded_key, 0, &build_transfer(&key, Amount(10 * FEE.0)));
        retry_request(async || node.submit_transaction(&funding).await).await?;
        let action = build_transfer(&funded_key, Amount(amount));
        let transfers: Vec<_> = (0..20).map(|nonce| sign_action(&key, nonce, &action)).collect();
        let body = serde_json::to_vec(&serde_json::json!({ "transactions": transfers }))?;
        let text = cluster.send_request("POST /v1/transactions/batch", &body).await?.body;
        assert_eq!(text.matches("\"overloaded\"").count(), refusal_count, "{text}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn previews_payments_and_entries_show_the_account_fee() -> Result<()> {
    let parameters =
        Parameters { transaction_fee: Amount(3), account_fee: FEE, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (node, sender) = (cluster.get_node(1), cluster.nodes[1].node.account);
    let fetch_balance = async |log_size| {
        anyhow::Ok(
            retry_request(async || node.get_balance(&sender, log_size).await).await?.balance.0,
        )
    };
    let opening_balance = fetch_balance(None).await?;
    let recipients = [7, 8, 9].map(|seed| SigningKey::from_seed(&[seed; 32]).get_public_key());
    let transfer = format!("transfer --recipient {} --amount 1", recipients[0]);
    assert_eq!(run_as_owner(&cluster, 1, &format!("{transfer} --dry-run")).await?["fee"], "1000");
    assert_eq!(run_as_owner(&cluster, 1, &transfer).await?["account_fee"], "1000");
    assert_eq!(run_as_owner(&cluster, 1, &format!("{transfer} --dry-run")).await?["fee"], "3");

    // Two of the four rows create an account, and the file spends the whole balance.
    let (directory, balance) = (&cluster.nodes[1].directory, opening_balance - 1001);
    let write_rows = |last_amount: u128| {
        let [existing, first, second] = recipients;
        let text = format!(
            "recipient,amount\n{existing},1\n{first},1\n{first},1\n{second},{last_amount}\n"
        );
        std::fs::write(directory.join("rows.csv"), text)
    };
    let pay = format!(
        "pay rows.csv --journal rows.journal --owner-key {OWNER_KEY_FILE} --node {}",
        node.get_url()
    );
    write_rows(balance - 2008)?;
    assert_failure(
        directory,
        &pay,
        5,
        "fees of 2006 for 4 open rows, of which 2 create an account",
    )
    .await?;
    write_rows(balance - 2009)?;
    let preview = run_command(directory, &format!("{pay} --dry-run"), 0).await?;
    assert_eq!(preview["total_with_fees"], balance.to_string());
    assert_eq!(preview["account_fee_count"], 2);
    wait_until(async || {
        let output = build_command(directory, &pay).output().await;
        output.is_ok_and(|output| output.status.success())
    })
    .await?;

    let read_page =
        async || node.get_account_entries(&sender, Position(0), 10, Duration::ZERO).await;
    let mut fees =
        Vec::from_iter(retry_request(read_page).await?.entries.iter().map(|entry| entry.fee));
    fees.sort();
    assert_eq!(fees, [3, 3, 1000, 1000, 1000].map(|fee| Some(Amount(fee))));
    assert_eq!((fetch_balance(Some(0)).await?, fetch_balance(None).await?), (opening_balance, 0));
    Ok(())
}

/// Each sender has the fees of 200 transfers, and gives every node transfers that take its whole balance.
#[tokio::test(flavor = "multi_thread")]
async fn a_sender_that_spends_its_balance_on_every_node_pays_for_what_blocks_hold() -> Result<()> {
    let (cluster, funded_key) = (start_cluster().await?, KEYS.derive_load_key(0));
    let balance = 200 * (1 + FEE.0);
    for seed in 10..20 {
        let key = SigningKey::from_seed(&[seed; 32]);
        let funding = sign_action(&funded_key, 0, &build_transfer(&key, Amount(balance)));
        cluster.client.submit_transaction(&funding).await?;
        let mut submissions = JoinSet::new();
        for (node, index) in cluster.client.get_nodes().iter().cloned().zip(0..) {
            let (amount, count) = if index == 0 { (balance - FEE.0, 1) } else { (1, 200) };
            let action = build_transfer(&funded_key, Amount(amount));
            let batch = Vec::from_iter(
                (0..count).map(|nonce| sign_action(&key, 200 * index + nonce, &action)),
            );
            submissions.spawn(async move { node.submit_batch(batch).await.is_ok() });
        }
        submissions.join_all().await;
    }
    kill_nodes(&cluster.nodes).await?;
    let (storage, _) =
        Storage::open(Arc::new(OsDisk::open(cluster.nodes[0].directory.join("data"))?))?;
    let (mut height, mut ids, chain_id) =
        (Height(1), HashSet::new(), ChainId::from_name(CHAIN_NAME));
    while let Some(page) = storage.journal.read_committed(height, 1 << 20)? {
        ids.extend(page.blocks.iter().flat_map(|block| block.payload.iter_ids(&chain_id)));
        height.0 += page.blocks.len() as u64;
    }
    drop(storage);
    start_nodes(&cluster.nodes).await?;
    let node = cluster.get_node(0);
    let log_size =
        retry_request(async || node.get_account(&AccountId::default()).await).await?.log_size;
    println!("blocks hold {} transfers, and the log {log_size}", ids.len());
    assert!(
        (10..=log_size).contains(&(ids.len() as u64)),
        "blocks hold {} transfers, and the log {log_size}",
        ids.len()
    );
    Ok(())
}
