//! Operator keys and metadata through the command line.

use std::path::Path;

use anyhow::{Context, Result};
use handoff_client::api::{Status, ValidatorProfile};
use handoff_crypto::SigningKey;
use handoff_devnet::{GENESIS_FILE, LocalCluster, NetworkSpec, NodePool, TestDirectory};
use handoff_node::files::read_json;
use handoff_types::{
    AccountId, Action, Amount, Epoch, Parameters, ProtocolVersion, Randomness, Stake,
};
use serde_json::{Value, json};

use crate::cluster::{
    CHAIN_NAME, Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, retry_request, wait_until,
};
use crate::command::{assert_failure, build_command, run_command};
use crate::fees::sign_action;
use crate::governance::run_as_owner;
use crate::health::{commit_action, wait_for_status};
use crate::recovery::{format_apply_command, kill_nodes, plan_recovery, resume_chain};

/// Each of these characters has a meaning in HTML, in JSON, in a log line or in a label of a metric.
const NAME: &str = r#"<b>"North"\},x="é"#;
const CONTACT: &str = "=ops@north.example";

async fn start_cluster_with_fee() -> Result<Cluster> {
    let parameters = Parameters { transaction_fee: Amount(1000), ..Default::default() };
    Cluster::start_with_parameters(parameters).await
}

/// Creates `operator.key` in the cluster's directory, and names it for the validators of `indices`.
async fn appoint_operator(cluster: &Cluster, indices: &[usize]) -> Result<AccountId> {
    let arguments = "keys generate-operator --output operator.key";
    let mut result = run_command(cluster.directory.path(), arguments, 0).await?;
    let operator = serde_json::from_value(result["account"].take())?;
    for index in indices {
        run_as_owner(cluster, *index, &format!("validator set-operator --operator {operator}"))
            .await?;
    }
    Ok(operator)
}

fn format_operator_command(cluster: &Cluster, arguments: &str) -> String {
    format!("{arguments} --operator-key operator.key --node {}", cluster.get_node(1).get_url())
}

async fn run_as_operator(cluster: &Cluster, index: usize, arguments: &str) -> Result<Value> {
    let arguments = format!("{arguments} --validator {}", cluster.nodes[index].node.account);
    run_command(cluster.directory.path(), &format_operator_command(cluster, &arguments), 0).await
}

async fn read_balance(cluster: &Cluster, account: &AccountId) -> Result<Amount> {
    Ok(retry_request(async || cluster.get_node(1).get_account(account).await).await?.balance)
}

/// Adds keys to the node in `directory`, and returns the result of proving them into `output_path`.
pub async fn prove_new_keys(
    directory: &Path,
    owner: AccountId,
    output_path: &Path,
) -> Result<Value> {
    run_command(directory, "keys add", 0).await?;
    let mut command = build_command(directory, &format!("keys prove --json --account {owner}"));
    let output = command.args(["--chain-name", CHAIN_NAME, "--output"]).arg(output_path).output();
    Ok(serde_json::from_slice(&output.await?.stdout)?)
}

/// Writes `other.json` with keys that no node has, and returns their identity key.
pub async fn prove_foreign_keys(directory: &Path, owner: AccountId) -> Result<String> {
    let other_directory = &directory.join("other");
    std::fs::create_dir(other_directory)?;
    for arguments in ["config init", "keys generate"] {
        run_command(other_directory, arguments, 0).await?;
    }
    let proof = prove_new_keys(other_directory, owner, &directory.join("other.json")).await?;
    Ok(proof["identity_key"].as_str().context("the proof has no identity key")?.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emergency_handoff_needs_no_owner_key_and_no_balance() -> Result<()> {
    let cluster = start_cluster_with_fee().await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(1).get_url());
    let [dead, owner] = [0, 3].map(|index| cluster.nodes[index].node.account);
    let initial_balance = read_balance(&cluster, &owner).await?;
    let operator = appoint_operator(&cluster, &[1, 2, 3]).await?;
    kill_nodes(&cluster.nodes[..1]).await?;

    let removal = format!("governance vote remove --account {dead}");
    for (arguments, expected_code, expected_text) in [
        (removal.clone(), 3, "operates 3 validators"),
        (format!("{removal} --validator {dead}"), 5, "not the operator"),
        (format!("transfer --recipient {operator} --amount 1"), 3, "needs the owner key"),
        (format!("validator leave --validator {owner}"), 3, "needs the owner key"),
        ("governance vote require-bound-signatures".into(), 3, "needs the owner key"),
    ] {
        let arguments = format_operator_command(&cluster, &arguments);
        assert_failure(directory, &arguments, expected_code, expected_text).await?;
    }
    let proof =
        prove_new_keys(&cluster.nodes[3].directory, owner, &directory.join("keys.json")).await?;
    let rotation = "validator rotate-keys --keys keys.json";
    let preview = run_as_operator(&cluster, 3, &format!("{rotation} --dry-run")).await?;
    assert_eq!((&preview["fee"], &preview["effective_epoch"]), (&json!("0"), &json!(1)));
    assert_eq!(run_as_operator(&cluster, 3, rotation).await?["effective_epoch"], 1);
    for vote in [&removal, "governance vote freeze-now --epoch 0"] {
        for (index, expected) in [(1, "recorded"), (2, "recorded"), (3, "passed")] {
            assert_eq!(run_as_operator(&cluster, index, vote).await?["vote"], expected);
        }
    }
    run_command(directory, &format!("wait --epoch 1 --timeout-seconds 120 --node {url}"), 0)
        .await?;
    let epoch = retry_request(async || cluster.get_node(1).get_epoch(Epoch(1)).await).await?;
    let member = epoch.validators.iter().find(|member| member.account == owner);
    let identity_key = member.context("the validator has left")?.keys.identity_key;
    assert_eq!((epoch.validators.len(), &json!(identity_key)), (3, &proof["identity_key"]));
    assert_eq!(read_balance(&cluster, &owner).await?, initial_balance);

    // The owner's history shows what its operator has done.
    let page = run_command(directory, &format!("entries {owner} --node {url}"), 0).await?;
    let entries = page["entries"].as_array().context("the page has no entries")?;
    let senders = entries.iter().map(|entry| entry["transaction"]["body"]["sender"].clone());
    assert_eq!(
        Vec::from_iter(senders),
        [owner, operator, operator, operator].map(|key| json!(key))
    );
    for command in ["audit".into(), format!("verify-entries {owner}")] {
        run_command(directory, &format!("{command} --genesis {GENESIS_FILE} --node {url}"), 0)
            .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_exhausts_its_allowance_cannot_prevent_its_revocation() -> Result<()> {
    let cluster = start_cluster_with_fee().await?;
    let (key, account) = (SigningKey::from_seed(&[7; 32]), cluster.nodes[0].node.account);
    let initial_balance = read_balance(&cluster, &account).await?;
    commit_action(&cluster, 0, Action::SetOperator { operator: Some(key.get_public_key()) })
        .await?;
    let address = "elsewhere.invalid:1".into();
    let action = Action::Operate { account, action: Action::SetAddress { address }.into() };
    let (node, operator) = (cluster.get_node(1), key.get_public_key());
    let mut nonces = 0..;
    wait_until(async || {
        let batch = nonces.by_ref().take(100).map(|nonce| sign_action(&key, nonce, &action));
        node.submit_batch(batch.collect()).await.ok();
        node.get_account(&operator).await.is_ok_and(|info| info.free_actions.is_empty())
    })
    .await?;

    run_as_owner(&cluster, 0, "validator set-operator --revoke").await?;
    assert_eq!(read_balance(&cluster, &account).await?, initial_balance);
    let result = cluster.client.submit_transaction(&sign_action(&key, u64::MAX, &action)).await;
    let error = result.err().context("the revoked key has sent a transaction")?;
    assert!(error.to_string().contains("not the operator"), "{error}");
    cluster.commit_transfers(0..5).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_warns_of_a_rotation_to_keys_that_it_lacks_until_the_owner_undoes_it() -> Result<()>
{
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, owner) = (cluster.directory.path(), cluster.nodes[0].node.account);
    appoint_operator(&cluster, &[0]).await?;
    let url = cluster.get_node(1).get_url();
    let arguments =
        format!("governance vote freeze-now --epoch 0 --owner-key operator.key --node {url}");
    let output = build_command(directory, &arguments).output().await?;
    assert!(String::from_utf8(output.stderr)?.contains("only with --operator-key"));

    let identity_key = &prove_foreign_keys(directory, owner).await?;
    let rotation = "validator rotate-keys --skip-reachability-check --keys";
    run_as_operator(&cluster, 0, &format!("{rotation} other.json")).await?;
    let has_warning =
        |status: &Status| status.warnings.iter().any(|warning| warning.contains(identity_key));
    wait_for_status(cluster.get_node(0), has_warning).await?;
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    assert!(metrics.contains("\nhandoff_has_foreign_next_keys 1"), "{metrics}");

    let own_path = directory.join("own.json");
    prove_new_keys(&cluster.nodes[0].directory, owner, &own_path).await?;
    run_as_owner(&cluster, 0, &format!("{rotation} {}", own_path.display())).await?;
    let is_clear =
        |status: &Status| !status.warnings.iter().any(|warning| warning.contains("is rotating"));
    wait_for_status(cluster.get_node(0), is_clear).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_to_the_present_keys_is_refused_unless_it_undoes_another() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, owner) = (cluster.directory.path(), cluster.nodes[0].node.account);
    appoint_operator(&cluster, &[0]).await?;
    let mut prove =
        build_command(&cluster.nodes[0].directory, &format!("keys prove --account {owner}"));
    prove.args(["--chain-name", CHAIN_NAME, "--output"]).arg(directory.join("own.json"));
    assert!(prove.output().await?.status.success());
    let rotation = "validator rotate-keys --skip-reachability-check --keys";
    let arguments = format_operator_command(&cluster, &format!("{rotation} own.json"));
    assert_failure(directory, &arguments, 3, "already has identity key").await?;

    prove_foreign_keys(directory, owner).await?;
    run_as_operator(&cluster, 0, &format!("{rotation} other.json")).await?;
    run_as_operator(&cluster, 0, &format!("{rotation} own.json")).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_names_the_protocol_version_that_the_chain_lacks() -> Result<()> {
    let spec = NetworkSpec {
        protocol_version: ProtocolVersion::V5,
        application: None,
        chain_name: CHAIN_NAME.into(),
        keys: KEYS,
        parameters: Parameters { epoch_duration_ms: LONG_EPOCH_MS, ..Default::default() },
        stakes: vec![Stake(1000)],
        load_account_count: 0,
    };
    let (directory, program) = (TestDirectory::create()?, env!("CARGO_BIN_EXE_handoff").into());
    let cluster = LocalCluster::create_with_shared_cores(spec, directory.path(), &[program], true)?;
    cluster.start_nodes(TIMEOUT).await?;
    let local = &cluster.list_nodes()[0];
    let url = local.node.client.get_url();
    let arguments =
        format!("validator set-operator --revoke --dry-run --owner-key owner.key --node {url}");
    assert_failure(&local.directory, &arguments, 5, "needs protocol version 6").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_handoff_says_whom_to_call_and_metadata_stays_text() -> Result<()> {
    let cluster = Cluster::start(8000).await?;
    let directory = cluster.directory.path();
    appoint_operator(&cluster, &[2]).await?;
    for (name, expected_text) in [("a\u{1b}[2J", "U+001B"), (&"a".repeat(65), "limit of 64")] {
        let arguments = format!("validator set-metadata --name {name} --contact a");
        let arguments = format_operator_command(&cluster, &arguments);
        assert_failure(directory, &arguments, 3, expected_text).await?;
    }
    let arguments = format!("validator set-metadata --name {NAME} --contact {CONTACT}");
    run_command(directory, &format_operator_command(&cluster, &arguments), 0).await?;
    for index in [2, 3] {
        let (chain_id, account) =
            (&cluster.local.network.chain_id, cluster.nodes[index].node.account);
        let undeployed_keys = KEYS.derive_online_keys(100 + index);
        let keys = undeployed_keys.prove_keys(chain_id, &account, &mut Randomness::from_os());
        commit_action(&cluster, index, Action::RotateKeys { keys: Box::new(keys) }).await?;
    }

    let expected_text = r#"contact "<b>\"North\"\\},x=\"é" at "=ops@north.example""#;
    let status = wait_for_status(cluster.get_node(0), |status| {
        status.warnings.iter().any(|warning| warning.ends_with(expected_text))
    })
    .await?;
    let missing = status.late_handoff.context("the handoff is not late")?.missing_validators;
    let metadata = missing.iter().map(|validator| (&*validator.name, &*validator.contact));
    assert!(metadata.filter(|metadata| *metadata != ("", "")).eq([(NAME, CONTACT)]), "{missing:?}");
    let arguments = format!("status --node {}", cluster.get_node(0).get_url());
    let text = String::from_utf8(build_command(directory, &arguments).output().await?.stdout)?;
    let address = &cluster.nodes[2].node.peer_address;
    let is_row = |line: &str| [address, NAME, CONTACT].iter().all(|cell| line.contains(cell));
    assert!(text.lines().any(is_row), "{text}");
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    let labels = r#"name="<b>\"North\"\\},x=\"é",contact="=ops@north.example"} 1000"#;
    assert!(metrics.contains(labels), "{metrics}");
    let log_path = cluster.nodes[0].get_log_path();
    wait_until(async || std::fs::read_to_string(&log_path).is_ok_and(|log| log.contains(CONTACT)))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn profiles_survive_a_recovery_a_catch_up_and_an_export() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, account) = (cluster.directory.path(), cluster.nodes[0].node.account);
    let operator = Some(appoint_operator(&cluster, &[0]).await?);
    let arguments = format!("validator set-metadata --name {NAME} --contact {CONTACT}");
    run_as_owner(&cluster, 0, &arguments).await?;
    let expected =
        [ValidatorProfile { account, operator, name: NAME.into(), contact: CONTACT.into() }];

    kill_nodes(&cluster.nodes).await?;
    for local in &cluster.nodes[..2] {
        std::fs::remove_dir_all(&local.data_directory)?;
    }
    let plan = plan_recovery(&cluster, &[2, 3]).await?;
    resume_chain(&cluster, &format_apply_command(&plan)).await?;
    let observer = cluster.local.acquire_node().await?.context("no node is free")?;
    for node in [cluster.get_node(0), &observer.client] {
        let response = retry_request(async || node.get_validator_profiles().await).await?;
        assert_eq!(response.profiles, expected);
    }
    let arguments = format!("validator profiles --node {}", cluster.get_node(1).get_url());
    assert_eq!(run_command(directory, &arguments, 0).await?["profiles"], json!(expected));
    let address = &cluster.nodes[0].node.peer_address;
    run_as_operator(&cluster, 0, &format!("validator set-address --address {address}")).await?;

    cluster.local.stop_nodes().await?;
    let directory = &cluster.nodes[2].directory;
    run_command(directory, "export --output-directory export", 0).await?;
    let file: Value = read_json(&directory.join("export/validators.json"))?;
    assert_eq!(file["profiles"], json!(expected));
    Ok(())
}
