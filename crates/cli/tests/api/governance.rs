//! The exits from a stalled handoff and the other votes, through the command line.

mod bound_signatures;

use anyhow::{Context, Result};
use handoff_devnet::{OWNER_KEY_FILE, Signal};
use handoff_types::{
    Action, Amount, Epoch, ParameterChanges, Parameters, Proposal, Randomness, Stake,
};
use serde_json::Value;

use crate::cluster::{
    Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, retry_request, wait_until,
};
use crate::command::{assert_failure, build_command, run_command};
use crate::fees::sign_action;

/// Runs `arguments` in the directory of node `index`, with its owner key, against node 1.
pub async fn run_as_owner(cluster: &Cluster, index: usize, arguments: &str) -> Result<Value> {
    let url = cluster.get_node(1).get_url();
    let arguments = format!("{arguments} --owner-key {OWNER_KEY_FILE} --node {url}");
    run_command(&cluster.nodes[index].directory, &arguments, 0).await
}

async fn assert_rejected_leave(cluster: &Cluster, index: usize, reason: &str) -> Result<()> {
    let url = cluster.get_node(1).get_url();
    let arguments = format!("validator leave --owner-key {OWNER_KEY_FILE} --node {url}");
    assert_failure(&cluster.nodes[index].directory, &arguments, 5, reason).await
}

/// Returns the effective epoch.
pub async fn pass_proposal(cluster: &Cluster, proposal: &str) -> Result<Epoch> {
    let mut result = Value::Null;
    for (index, expected) in [(1, "recorded"), (2, "recorded"), (3, "passed")] {
        result = run_as_owner(cluster, index, &format!("governance vote {proposal}")).await?;
        assert_eq!(result["vote"], expected);
    }
    Ok(serde_json::from_value(result["effective_epoch"].take())?)
}

/// Returns the number of validators of `epoch`, once node 1 has entered it.
async fn wait_for_validator_count(cluster: &Cluster, epoch: Epoch) -> Result<usize> {
    let node = cluster.get_node(1);
    wait_until(async || node.get_status().await.is_ok_and(|status| status.local_epoch >= epoch))
        .await?;
    Ok(retry_request(async || node.get_epoch(epoch).await).await?.validators.len())
}

async fn wait_for_late_handoff(cluster: &Cluster, epoch: Epoch) -> Result<()> {
    wait_until(async || {
        let info = cluster.get_node(1).get_governance().await;
        info.is_ok_and(|info| info.late_handoff.is_some_and(|late| late.epoch == epoch))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn absent_joiner_is_refused_and_once_admitted_can_withdraw_or_be_dropped() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let path = cluster.directory.path();
    let account = run_command(path, "keys show --owner-key owner.key", 0).await?["account"].take();
    let account = account.as_str().unwrap_or_default();
    let seed = handoff_node::files::Seed::generate();
    let keys = handoff_signer::OnlineKeys::prove_keys(
        &seed.derive_online_keys(),
        &cluster.local.network.chain_id,
        &account.parse()?,
        &mut handoff_types::Randomness::from_os(),
    );
    let chain_name = crate::cluster::CHAIN_NAME;
    let proof = serde_json::json!({ "chain_name": chain_name, "account": account, "keys": keys });
    std::fs::write(path.join("keys.json"), proof.to_string())?;
    // This listener belongs to the test, and never responds.
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let options = format!("--owner-key owner.key --node {}", cluster.get_node(1).get_url());
    let join = format!(
        "validator join --keys keys.json --stake 5000 --address {} {options}",
        listener.local_addr()?
    );
    assert_failure(path, &join, 4, "nothing was submitted").await?;
    let join = format!("{join} --skip-reachability-check");
    assert_failure(path, &join, 5, "new and inactive stake").await?;

    for (is_withdrawal, nonces) in [(true, 0..5), (false, 5..10)] {
        pass_proposal(&cluster, &format!("admit --account {account} --stake 5000")).await?;
        let epoch =
            serde_json::from_value(run_command(path, &join, 0).await?["effective_epoch"].take())?;
        wait_for_late_handoff(&cluster, epoch).await?;
        cluster.commit_transfers(nonces).await?;
        // No validator has registered again, so the frozen set has no replacement.
        let vote = format!("governance vote drop --epoch {epoch} {options}");
        let (directory, replacement) =
            (&cluster.nodes[0].directory, format!("{vote} --all-members"));
        assert_failure(directory, &replacement, 5, "min_validators").await?;
        for arguments in [vote, format!("{replacement} --account {account}")] {
            let output = build_command(directory, &arguments).output().await?;
            assert_eq!(output.status.code(), Some(2), "{arguments}");
        }
        if is_withdrawal {
            run_command(path, &format!("validator withdraw --epoch {epoch} {options}"), 0).await?;
        } else {
            let drop = format!("drop --epoch {epoch} --account {account}");
            assert_eq!(pass_proposal(&cluster, &drop).await?, epoch);
        }
        assert_eq!(wait_for_validator_count(&cluster, epoch).await?, 4);
    }
    // The audit derives each restarted session from its anchor.
    let audit = format!("audit --genesis genesis.json --node {}", cluster.get_node(1).get_url());
    run_command(path, &audit, 0).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_validator_blocks_a_leave_until_the_owners_remove_it() -> Result<()> {
    let cluster = Cluster::start(4000).await?;
    let dead = cluster.nodes[0].node.account;
    cluster.send_signal(&[0], Signal::KILL)?;
    let node = cluster.get_node(1);
    wait_until(async || {
        node.get_governance().await.is_ok_and(|info| info.inactive_validators == [dead])
    })
    .await?;
    assert_rejected_leave(&cluster, 3, "remove the inactive validators").await?;
    pass_proposal(&cluster, &format!("remove --account {dead}")).await?;
    let mut leave = run_as_owner(&cluster, 3, "validator leave").await?;
    let epoch = serde_json::from_value(leave["effective_epoch"].take())?;
    assert_eq!(wait_for_validator_count(&cluster, epoch).await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn validator_is_inactive_while_its_signer_is_down() -> Result<()> {
    let cluster = Cluster::create(4000, |_| {})?;
    let signer = cluster.local.add_signer(&cluster.nodes[0])?;
    cluster.local.start_nodes(TIMEOUT).await?;
    let wait_for_inactive = async |expected: &[_]| {
        let node = cluster.get_node(1);
        wait_until(async || {
            node.get_governance().await.is_ok_and(|info| info.inactive_validators == expected)
        })
        .await
    };
    signer.take_process().context("the signer is stopped")?.terminate(TIMEOUT).await?;
    wait_for_inactive(&[cluster.nodes[0].node.account]).await?;
    signer.start_process().await?;
    wait_for_inactive(&[]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn parameters_and_an_owner_key_change_at_a_handoff() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let path = cluster.directory.path();
    let changes = "epoch_duration_ms = 2500\ntransaction_fee = \"7\"\nblock_interval_ms = 100\n";
    std::fs::write(path.join("changes.toml"), changes)?;
    let epoch = pass_proposal(&cluster, "set-parameters --parameters ../../changes.toml").await?;
    cluster.wait_for_epoch(epoch).await?;
    let node = cluster.get_node(1);
    assert_eq!(node.get_status().await?.epoch_duration_ms, 2500);
    cluster.commit_transfers(0..3).await?;
    let fees = retry_request(async || node.get_account(&Default::default()).await).await?;
    assert_eq!(fees.balance, Amount(21));

    let mut owner = run_command(path, "keys generate-owner --output new.key", 0).await?;
    let owner: handoff_types::AccountId = serde_json::from_value(owner["account"].take())?;
    run_as_owner(&cluster, 0, &format!("validator set-owner --new-owner {owner}")).await?;
    let (account, url) = (cluster.nodes[0].node.account, node.get_url());
    let offers = retry_request(async || node.get_governance().await).await?.ownership_offers;
    assert_eq!((offers[0].account, offers[0].new_owner), (account, owner));
    let accept = format!("validator accept-ownership --account {account} --owner-key new.key");
    let mut change = run_command(path, &format!("{accept} --node {url}"), 0).await?;
    let epoch: Epoch = serde_json::from_value(change["effective_epoch"].take())?;
    cluster.wait_for_epoch(epoch.next()).await?;
    assert_eq!(cluster.get_node(0).get_status().await?.validator, Some(owner));
    assert_rejected_leave(&cluster, 0, "not a validator").await
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_validator_is_out_of_the_set_after_a_vote_to_freeze_now() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let removal = format!("remove --account {}", cluster.nodes[0].node.account);
    assert_eq!(pass_proposal(&cluster, &removal).await?, Epoch(1));
    assert_eq!(pass_proposal(&cluster, "freeze-now --epoch 0").await?, Epoch(1));
    assert_eq!(wait_for_validator_count(&cluster, Epoch(1)).await?, 3);
    assert_eq!(cluster.commit_transfers(0..1).await?[0].epoch, Epoch(1));
    let audit = format!("audit --genesis genesis.json --node {}", cluster.get_node(1).get_url());
    run_command(cluster.directory.path(), &audit, 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_parameter_is_named_before_anything_is_signed() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (path, url) = (&cluster.nodes[0].directory, cluster.get_node(0).get_url());
    let vote = format!(
        "governance vote set-parameters --parameters changes.toml --owner-key {OWNER_KEY_FILE} \
         --node {url}"
    );
    let modes = ["", " --dry-run", " --output vote.json", " --output vote.json --chain-name test"];
    for (changes, modes, exit_code, message) in [
        ("", &modes[..], 3, "lists no parameter"),
        ("checkpoint_interval_ms = 5", &modes, 5, "checkpoint_interval_ms is 5, but must be from"),
        ("block_interval_ms = 126", &modes[..3], 5, "block_interval_ms is 126, but must be from"),
        ("max_validators = 3", &modes[..3], 5, "max_validators is 3, but the pending set has 4"),
    ] {
        std::fs::write(path.join("changes.toml"), changes)?;
        for mode in modes {
            assert_failure(path, &format!("{vote}{mode}"), exit_code, message).await?;
        }
    }
    assert!(!path.join("vote.json").exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn owners_can_revert_the_slowest_valid_timing() -> Result<()> {
    let initial = Parameters { epoch_duration_ms: 3000, ..Default::default() };
    let cluster = Cluster::start_with_parameters(initial.clone()).await?;
    let changes = "min_round_timeout_ms = 60000\nblock_interval_ms = 30000\n";
    std::fs::write(cluster.directory.path().join("changes.toml"), changes)?;
    let epoch = pass_proposal(&cluster, "set-parameters --parameters ../../changes.toml").await?;
    let node = cluster.get_node(0);
    wait_until(async || node.get_status().await.is_ok_and(|status| status.local_epoch >= epoch))
        .await?;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;

    let changes = ParameterChanges {
        epoch_duration_ms: Some(3001),
        block_interval_ms: Some(initial.block_interval_ms),
        min_round_timeout_ms: Some(initial.min_round_timeout_ms),
        ..Default::default()
    };
    let action = Action::Vote { proposal: Proposal::SetParameters { changes }.into() };
    let votes = [0, 1, 2].map(|index| sign_action(&KEYS.derive_owner_key(index), 0, &action));
    wait_until(async || {
        for (index, vote) in votes.iter().enumerate() {
            cluster.get_node(index).enqueue_transaction(vote).await.ok();
        }
        node.get_status().await.is_ok_and(|status| status.epoch_duration_ms == 3001)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn node_without_a_quorum_serves_a_free_entry_after_its_latest_checkpoint() -> Result<()> {
    let parameters = Parameters {
        transaction_fee: Amount(1),
        checkpoint_interval_ms: 5000,
        ..Default::default()
    };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    cluster.commit_transfers(0..1).await?;
    // The receipt needs a new checkpoint, so the vote commits early in the next interval.
    wait_until(async || {
        cluster
            .send_request("GET /v1/receipts/0", &[])
            .await
            .is_ok_and(|response| response.status == 200)
    })
    .await?;
    let action = Action::Vote { proposal: Proposal::FreezeNow { epoch: Epoch(0) }.into() };
    let vote = sign_action(&KEYS.derive_owner_key(0), 0, &action);
    retry_request(async || cluster.get_node(0).submit_transaction(&vote).await).await?;
    cluster.send_signal(&[1, 2, 3], Signal::KILL)?;
    let response = cluster.send_request("GET /v1/log/1", &[]).await?;
    assert_eq!(response.status, 200, "{}", response.parse_json()?);
    assert_eq!(response.parse_json()?.get("fee"), None, "a fee of 0 is omitted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn check_of_a_vote_does_not_count_a_departing_member() -> Result<()> {
    let parameters = Parameters { max_validators: 4, ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (joiner, chain_id) = (KEYS.derive_treasury_key(), &cluster.local.network.chain_id);
    let keys = KEYS.derive_online_keys(4).prove_keys(
        chain_id,
        &joiner.get_public_key(),
        &mut Randomness::from_seed(1),
    );
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    for (key, action) in [
        (KEYS.derive_owner_key(3), Action::SetStake { stake: Stake(900) }),
        (joiner, Action::Join { stake: Stake(1000), keys: keys.into(), address }),
    ] {
        cluster.client.submit_transaction(&sign_action(&key, 0, &action)).await?;
    }
    let (path, url) = (&cluster.nodes[0].directory, cluster.get_node(0).get_url());
    let vote = format!(
        "governance vote set-parameters --parameters changes.toml --owner-key {OWNER_KEY_FILE} \
         --node {url}"
    );
    std::fs::write(path.join("changes.toml"), "min_validators = 5\nmax_validators = 5")?;
    assert_failure(path, &vote, 5, "min_validators is 5, but the pending set has 4").await?;
    std::fs::write(path.join("changes.toml"), "min_validators = 4\nmax_validators = 4")?;
    assert_eq!(run_command(path, &vote, 0).await?["vote"], "recorded");
    Ok(())
}
