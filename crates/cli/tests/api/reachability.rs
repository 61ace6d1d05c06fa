//! A validator whose registered address leads nowhere.

use anyhow::{Context, Result};
use handoff_client::api::AbsenceReason;
use handoff_devnet::{NodePool, Signal};

use crate::cluster::{Cluster, SHORT_EPOCH_MS};
use crate::command::{assert_failure, run_command};
use crate::health::{has_warning, wait_for_status};

const WARNING: &str = "has reached this validator at its address";

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_address_is_refused_and_then_named_only_by_its_own_node() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (&cluster.nodes[0].directory, cluster.get_node(0));
    // A socket that is bound but does not listen refuses connections, and keeps its port.
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let set_address = |address: &str| {
        let url = node.get_url();
        format!("validator set-address --owner-key owner.key --node {url} --address {address}")
    };
    let set_wrong_address = set_address(&socket.local_addr()?.to_string());
    let skip_check = async {
        run_command(directory, &format!("{set_wrong_address} --skip-reachability-check"), 0)
            .await?;
        wait_for_status(node, |status| has_warning(status, WARNING)).await
    };
    tokio::try_join!(
        assert_failure(directory, &set_wrong_address, 4, "nothing was submitted"),
        skip_check
    )?;
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    assert!(metrics.contains("\nhandoff_is_address_unreachable 1"), "{metrics}");
    assert!(!has_warning(&cluster.get_node(1).get_status().await?, WARNING));

    // Node 0 is no seed. It is paused while the observer still knows its genesis address.
    cluster.send_signal(&[0], Signal::STOP)?;
    let observer = cluster.local.acquire_node().await?.context("no node is free")?;
    let account = cluster.nodes[0].node.account;
    wait_for_status(&observer.client, |status| {
        let missing = status.missing_validators.iter();
        status.is_ready
            && missing
                .map(|validator| (validator.account, validator.reason))
                .eq([(account, AbsenceReason::Unreachable)])
    })
    .await?;
    cluster.send_signal(&[0], Signal::CONT)?;
    wait_for_status(&observer.client, |status| {
        status.is_ready && status.peer_count == 3 && status.missing_validators.is_empty()
    })
    .await?;

    run_command(directory, &set_address(&cluster.nodes[0].node.peer_address), 0).await?;
    wait_for_status(node, |status| status.is_ready && !has_warning(status, WARNING)).await?;
    Ok(())
}
