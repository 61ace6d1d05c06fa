//! A validator with two nodes and one remote signer. Validator 3 is stopped, so nothing commits
//! unless one of the two votes.

use std::sync::Arc;

use anyhow::{Context, Result};
use handoff_devnet::{CONFIG_FILE, LocalNode, LocalSigner, PortAllocator, Signal};
use handoff_node::files::{Config, WriteMode};
use handoff_types::Epoch;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, sign_transfers, wait_until};
use crate::command::{assert_failure, run_command};
use crate::health::wait_for_status;
use crate::recovery::kill_nodes;

struct Setup {
    cluster: Cluster,
    primary: Arc<LocalNode>,
    standby: Arc<LocalNode>,
    metrics_address: String,
    next_nonce: u64,
    _ports: PortAllocator,
}

async fn fetch_metric(address: &str, name: &str) -> Result<f64> {
    let mut stream = TcpStream::connect(address.trim_start_matches("http://")).await?;
    stream.write_all(b"GET /metrics HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\r\n").await?;
    let mut text = String::new();
    stream.read_to_string(&mut text).await?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("no metric {name}"))?.parse()?)
}

async fn kill_node(local: &LocalNode) -> Result<()> {
    let process = local.take_process().context("the node is stopped")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await.map(drop)
}

fn edit_config(directory: &std::path::Path, edit: impl FnOnce(&mut Config)) -> Result<()> {
    let mut config = Config::read(&directory.join(CONFIG_FILE))?;
    edit(&mut config);
    Ok(config.write(&directory.join(CONFIG_FILE), WriteMode::Replace)?)
}

impl Setup {
    /// `configure_primary` runs before any process starts.
    async fn start(
        configure_primary: impl FnOnce(&LocalNode, &LocalSigner) -> Result<()>,
    ) -> Result<Self> {
        let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
        let (primary, mut ports) = (cluster.nodes[0].clone(), PortAllocator::default());
        let (signer, metrics_address) =
            (cluster.local.add_signer(&primary)?, ports.allocate_address()?);
        edit_config(&signer.directory, |config| {
            config
                .signer
                .iter_mut()
                .for_each(|signer| signer.metrics_address = Some(metrics_address))
        })?;
        configure_primary(&primary, signer)?;
        cluster.local.start_nodes(TIMEOUT).await?;
        let standby = cluster.local.add_standby(&primary)?;
        let metrics_address = metrics_address.to_string();
        let setup =
            Self { cluster, primary, standby, metrics_address, next_nonce: 0, _ports: ports };
        let has_voted = async || {
            let name = "handoff_signer_signing_seconds_count";
            let vote_count = fetch_metric(&setup.metrics_address, name).await;
            // The first signature may be a complaint, which the record omits.
            vote_count.is_ok_and(|count| count >= 10.0)
        };
        wait_until(has_voted).await?;
        run_command(&setup.standby.directory, "config check", 0).await?;
        setup.standby.start_process().await?;
        setup.wait_for_standby(&setup.standby).await?;
        kill_node(&setup.cluster.nodes[3]).await?;
        Ok(setup)
    }

    async fn wait_for_standby(&self, local: &LocalNode) -> Result<()> {
        let status =
            wait_for_status(&local.node.client, |status| status.is_standby && status.is_ready);
        let status = status.await?;
        assert_eq!((status.validator, status.has_retired), (None, false));
        for name in ["handoff_signer_standby_nodes", "handoff_signer_is_failover_prompt"] {
            wait_until(async || fetch_metric(&self.metrics_address, name).await.ok() == Some(1.0))
                .await?;
        }
        Ok(())
    }

    /// Waits until `local` runs the validator, and the chain has committed and handed off with it.
    async fn wait_for_active(&mut self, local: &Arc<LocalNode>) -> Result<()> {
        let (client, account) = (&local.node.client, Some(self.primary.node.account));
        let status =
            wait_for_status(client, |status| status.validator == account && status.is_ready);
        let epoch = Some(Epoch(status.await?.local_epoch.0 + 2));
        self.next_nonce += 10;
        self.cluster.commit_transfers(self.next_nonce - 10..self.next_nonce).await?;
        wait_for_status(client, |status| status.checkpoint_epoch >= epoch).await?;
        for index in [1, 2] {
            let url = self.cluster.get_node(index).get_url();
            assert_eq!(fetch_metric(url, "handoff_conflicting_votes_total").await?, 0.0);
        }
        self.cluster.local.check_processes()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_takes_over_on_command_and_when_the_active_node_is_killed_or_paused() -> Result<()>
{
    let mut setup = Setup::start(|_, _| Ok(())).await?;
    let (primary, standby) = (setup.primary.clone(), setup.standby.clone());
    assert_failure(&standby.directory, "signer promote --name other:1", 4, "0 running nodes")
        .await?;
    let nodes = run_command(&standby.directory, "signer promote", 0).await?;
    assert_eq!(nodes["nodes"].as_array().map(Vec::len), Some(2));
    setup.wait_for_active(&standby).await?;
    setup.wait_for_standby(&primary).await?;
    // A script repeats the command after exit code 4, which the lease may have preceded.
    run_command(&standby.directory, "signer promote", 0).await?;

    kill_node(&standby).await?;
    setup.wait_for_active(&primary).await?;
    let report = "recover report --intact --output report.json";
    assert_failure(&standby.directory, report, 3, "another node may have sent").await?;
    standby.start_process().await?;
    setup.wait_for_standby(&standby).await?;

    setup.cluster.send_signal(&[0], Signal::STOP)?;
    setup.wait_for_active(&standby).await?;
    setup.cluster.send_signal(&[0], Signal::CONT)?;
    setup.wait_for_standby(&primary).await?;
    setup.wait_for_active(&standby).await?;
    assert!(
        fetch_metric(&setup.metrics_address, "handoff_signer_lease_changes_total").await? >= 4.0
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_loses_only_its_signer_cannot_keep_the_identity() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let (proxy_address, mut proxy) = (listener.local_addr()?, None);
    let mut setup = Setup::start(|primary, signer| {
        let signer_address = signer.address;
        proxy = Some(tokio::spawn(async move {
            while let Ok((mut node, _)) = listener.accept().await {
                if let Ok(mut signer) = TcpStream::connect(signer_address).await {
                    tokio::io::copy_bidirectional(&mut node, &mut signer).await.ok();
                }
            }
        }));
        edit_config(&primary.directory, |config| {
            config
                .remote_signer
                .iter_mut()
                .for_each(|signer| signer.address = proxy_address.to_string())
        })
    })
    .await?;
    proxy.inspect(|proxy| proxy.abort());
    let standby = setup.standby.clone();
    setup.wait_for_active(&standby).await?;
    // The standby's probe of the listed address then finds the other process.
    let has_lost = |status: &handoff_client::api::Status| {
        status.warnings.iter().any(|warning| warning.contains("this one signs nothing"))
    };
    wait_for_status(&setup.primary.node.client, has_lost).await?;
    setup.wait_for_active(&standby).await
}

/// The standby has never run the validator, so only the signer's record covers its key.
#[tokio::test(flavor = "multi_thread")]
async fn a_standby_resumes_a_stopped_chain_after_every_process_is_killed() -> Result<()> {
    let mut setup = Setup::start(|_, _| Ok(())).await?;
    let (primary, standby) = (setup.primary.clone(), setup.standby.clone());
    let signer = primary.signer.get().context("node 0 has no signer")?;
    let process = signer.take_process().context("the signer is stopped")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await?;
    for local in setup.cluster.nodes[..3].iter().chain([&standby]) {
        kill_node(local).await?;
    }
    signer.start_process().await?;
    for local in setup.cluster.nodes[1..3].iter().chain([&standby]) {
        local.start_process().await?;
    }
    // A signer on the node's machine is no witness.
    let awaiting = handoff_client::api::Recovery::AwaitingNonceOrConfirmation;
    wait_for_status(&standby.node.client, |status| status.recovery == awaiting).await?;
    run_command(&standby.directory, "confirm-intact", 0).await?;
    setup.wait_for_active(&standby).await
}

/// The second node starts after the first has stopped, so the signer never has a standby. Validators
/// 1 and 2 then lose their disks, and only the second node and the signer know of its commits.
#[tokio::test(flavor = "multi_thread")]
async fn the_intact_report_of_a_replaced_node_covers_the_votes_of_its_successor() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let replaced = &cluster.nodes[0];
    cluster.local.add_signer(replaced)?;
    cluster.local.start_nodes(TIMEOUT).await?;
    cluster.commit_transfers(0..5).await?;
    kill_node(replaced).await?;
    let report = "recover report --intact --output";
    run_command(&replaced.directory, &format!("{report} ../../early.json"), 0).await?;

    let successor = cluster.local.add_standby(replaced)?;
    // Another machine shares no witness with the first.
    let witness_directory = Some(successor.directory.join("witnesses"));
    edit_config(&successor.directory, |config| config.witness_directory = witness_directory)?;
    successor.start_process().await?;
    let (client, account) = (&successor.node.client, Some(replaced.node.account));
    wait_for_status(client, |status| status.validator == account && status.is_ready).await?;
    kill_node(&cluster.nodes[3]).await?;
    for item in client.submit_batch(sign_transfers(5..10)).await? {
        assert!(item.into_result().is_ok_and(|status| status.get_commit().is_some()));
    }
    assert_failure(&replaced.directory, &format!("{report} unused.json"), 3, "still runs").await?;
    kill_nodes(&[successor, cluster.nodes[1].clone(), cluster.nodes[2].clone()]).await?;

    for index in [1, 2, 3, 0] {
        let local = &cluster.nodes[index];
        let is_lost = [1, 2].contains(&index);
        if is_lost {
            std::fs::remove_dir_all(&local.data_directory)?;
        }
        let command = if is_lost { "recover report --output" } else { report };
        run_command(&local.directory, &format!("{command} ../../{index}.json"), 0).await?;
    }
    let plan_recovery = async |first_report: &str| {
        let reports = format!("../../{first_report} ../../1.json ../../2.json ../../3.json");
        let plan = run_command(&replaced.directory, &format!("recover plan {reports}"), 0).await?;
        anyhow::Ok((plan, reports))
    };
    let (plan, _) = plan_recovery("0.json").await?;
    assert_eq!(plan["is_lossless"], false, "{plan}");
    assert!(plan["possible_loss"].to_string().contains("whose blocks no report holds"), "{plan}");

    let (plan, reports) = plan_recovery("early.json").await?;
    let hash = plan["plan_hash"].as_str().context("the plan has no hash")?;
    let apply = format!("recover apply {reports} --plan-hash {hash} --accept-loss");
    assert_failure(&replaced.directory, &apply, 3, "no report matches").await
}
