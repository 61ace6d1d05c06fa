//! The suspension of a stopped validator and its return, through the command line.

use anyhow::{Context, Result};
use handoff_client::api::{Status, Suspension};
use handoff_devnet::{OWNER_KEY_FILE, Signal};
use handoff_types::{Amount, Epoch, Parameters, Stake};

use crate::cluster::{Cluster, retry_request, wait_until};
use crate::command::{assert_failure, build_command, run_command};
use crate::governance::{pass_proposal, run_as_owner};
use crate::health::wait_for_status;
use crate::operators::{prove_foreign_keys, prove_new_keys};

async fn read_governance_text(cluster: &Cluster) -> Result<String> {
    let arguments = format!("governance show --node {}", cluster.get_node(1).get_url());
    let output = build_command(cluster.directory.path(), &arguments).output().await?;
    Ok(String::from_utf8(output.stdout)?)
}

/// Node 0 runs, and its validator is suspended. Afterwards that validator has new keys.
async fn check_key_changes_during_suspension(cluster: &Cluster) -> Result<()> {
    let (directory, account) = (&cluster.nodes[0].directory, cluster.nodes[0].node.account);
    prove_new_keys(directory, account, &directory.join("own.json")).await?;
    // The command fails until the node has a checkpoint of the current epoch.
    wait_until(async || {
        let output = build_command(directory, "keys prune").output().await;
        output.is_ok_and(|output| output.status.success())
    })
    .await?;
    let keys = run_command(directory, "keys show", 0).await?["keys"].take();
    assert_eq!(keys.as_array().map(Vec::len), Some(2), "the registered key was pruned");

    let foreign_key = &prove_foreign_keys(directory, account).await?;
    let rotation = "validator rotate-keys --skip-reachability-check --keys";
    run_as_owner(cluster, 0, &format!("{rotation} other.json")).await?;
    let has_warning =
        |status: &Status| status.warnings.iter().any(|text| text.contains(foreign_key));
    let status = wait_for_status(cluster.get_node(0), has_warning).await?;
    assert_eq!(status.suspension.map(|suspension| suspension.account), Some(account));
    run_as_owner(cluster, 0, &format!("{rotation} own.json")).await?;
    wait_for_status(cluster.get_node(0), |status| !has_warning(status)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_validator_is_suspended_after_a_vote_and_resumes() -> Result<()> {
    // An epoch's first placement is due after 2 s.
    let parameters =
        Parameters { epoch_duration_ms: 5000, transaction_fee: Amount(1), ..Default::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let (stopped, node) = (&cluster.nodes[0], cluster.get_node(1));
    let account = stopped.node.account;
    let process = stopped.take_process().context("node 0 has no process")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await?;
    std::fs::write(cluster.directory.path().join("changes.toml"), "max_inactive_epochs = 2")?;
    let proposal = "set-parameters --parameters ../../changes.toml";
    run_as_owner(&cluster, 1, &format!("governance vote {proposal}")).await?;
    wait_until(async || {
        let text = read_governance_text(&cluster).await;
        text.is_ok_and(|text| text.contains(r#"{"max_inactive_epochs":2}"#))
    })
    .await?;
    pass_proposal(&cluster, proposal).await?;

    wait_until(async || {
        node.get_current_epoch().await.is_ok_and(|info| info.validators.len() == 3)
    })
    .await?;
    let suspended = retry_request(async || node.get_governance().await).await?.suspended_validators;
    assert_eq!(Vec::from_iter(suspended.iter().map(|item| item.account)), [account]);
    let text = read_governance_text(&cluster).await?;
    let (_, table) = text.split_once("suspended_validators").context("the table is missing")?;
    assert!(table.contains(&account.to_string()), "{text}");
    let first_epoch = suspended[0].first_epoch;
    let record = retry_request(async || node.get_epoch(Epoch(first_epoch.0 - 1)).await).await?;
    assert_eq!(record.suspended_validators, [account]);
    let holdings = retry_request(async || node.get_account(&account).await).await?;
    assert_eq!((holdings.bonded_stake, holdings.unbondings.len()), (Stake(1000), 0));
    let resumption =
        format!("validator resume --owner-key {OWNER_KEY_FILE} --node {}", node.get_url());
    assert_failure(&stopped.directory, &resumption, 4, "start the validator's node").await?;
    assert_failure(&cluster.nodes[1].directory, &resumption, 5, "no suspended validator").await?;
    let log = std::fs::read_to_string(cluster.nodes[1].get_log_path())?;
    assert_eq!(log.matches("an inactive validator is suspended").count(), 1);

    stopped.start_process().await?;
    let observer = cluster.get_node(0);
    wait_until(async || {
        let status = observer.get_status().await;
        status.is_ok_and(|status| {
            status.is_ready
                && status.suspension.is_some()
                && status.checkpoint_epoch > Some(first_epoch)
        })
    })
    .await?;
    let status = observer.get_status().await?;
    assert_eq!((status.validator, status.has_retired), (None, false));
    assert_eq!(status.suspension, Some(Suspension { account, first_epoch }));
    assert!(status.warnings.iter().any(|text| text.contains("`handoff validator resume`")));
    let metrics = cluster.send_request("GET /metrics", &[]).await?.body;
    assert!(metrics.contains("handoff_is_validator_suspended 1"), "{metrics}");
    assert_eq!(retry_request(async || observer.get_epoch(record.epoch).await).await?, record);
    wait_until(async || {
        let log = std::fs::read_to_string(stopped.get_log_path());
        log.is_ok_and(|log| log.contains("`handoff validator resume`"))
    })
    .await?;

    check_key_changes_during_suspension(&cluster).await?;

    let mut result = run_as_owner(&cluster, 0, "validator resume").await?;
    cluster.wait_for_epoch(serde_json::from_value(result["effective_epoch"].take())?).await?;
    let status = observer.get_status().await?;
    assert_eq!((status.validator, status.suspension), (Some(account), None));
    // Every further commit needs the vote of the resumed validator.
    cluster.send_signal(&[3], Signal::KILL)?;
    cluster.commit_transfers(0..3).await.map(drop)
}
