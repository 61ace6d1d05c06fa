//! The suspension of a stopped validator and its return, through the command line.

use anyhow::{Context, Result};
use handoff_client::api::Suspension;
use handoff_devnet::{OWNER_KEY_FILE, Signal};
use handoff_types::{Amount, Epoch, Parameters, Stake};

use crate::cluster::{Cluster, retry_request, wait_until};
use crate::command::{assert_failure, build_command};
use crate::governance::{pass_proposal, run_as_owner};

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
    pass_proposal(&cluster, "set-parameters --parameters ../../changes.toml").await?;

    wait_until(async || {
        node.get_current_epoch().await.is_ok_and(|info| info.validators.len() == 3)
    })
    .await?;
    let suspended = retry_request(async || node.get_governance().await).await?.suspended_validators;
    assert_eq!(Vec::from_iter(suspended.iter().map(|item| item.account)), [account]);
    let arguments = format!("governance show --node {}", node.get_url());
    let text =
        String::from_utf8(build_command(&stopped.directory, &arguments).output().await?.stdout)?;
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

    let mut result = run_as_owner(&cluster, 0, "validator resume").await?;
    cluster.wait_for_epoch(serde_json::from_value(result["effective_epoch"].take())?).await?;
    let status = observer.get_status().await?;
    assert_eq!((status.validator, status.suspension), (Some(account), None));
    // Every further commit needs the vote of the resumed validator.
    cluster.send_signal(&[3], Signal::KILL)?;
    cluster.commit_transfers(0..3).await.map(drop)
}
