//! A node whose connected peers cannot bring it up to date.

use anyhow::{Context, Result};
use handoff_devnet::{CONFIG_FILE, NodePool};
use handoff_node::files::{Config, KeyFile, Seed, WriteMode};
use handoff_types::{Action, Randomness};

use crate::cluster::{Cluster, SHORT_EPOCH_MS, TIMEOUT, wait_until};
use crate::health::{commit_action, wait_for_status};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_seeds_finds_validators_that_have_all_rotated_their_keys() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    cluster.local.acquire_node().await?.context("no observer is free")?;
    let observer = cluster.local.list_nodes().pop().context("no observer")?;
    wait_for_status(&observer.node.client, |status| status.is_ready).await?;
    observer.take_process().context("the observer is stopped")?.terminate(TIMEOUT).await?;
    let config_path = observer.directory.join(CONFIG_FILE);
    let config = Config { seeds: Vec::new(), ..Config::read(&config_path)? };
    config.write(&config_path, WriteMode::Replace)?;

    let mut key_files = Vec::new();
    for (index, local) in cluster.nodes.iter().enumerate() {
        let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
        let (mut file, seed) = (KeyFile::read(&path)?, Seed::generate());
        let (chain_id, keys) = (&cluster.local.network.chain_id, seed.derive_online_keys());
        let proven = keys.prove_keys(chain_id, &local.node.account, &mut Randomness::from_os());
        file.seeds.push(seed);
        file.write(&path, WriteMode::Replace)?;
        commit_action(&cluster, index, Action::RotateKeys { keys: Box::new(proven) }).await?;
        wait_until(async || {
            let epoch = cluster.get_node(0).get_current_epoch().await;
            epoch.is_ok_and(|epoch| {
                let mut members = epoch.validators.iter();
                members.any(|member| member.keys.identity_key == keys.public.identity_key)
            })
        })
        .await?;
        file.seeds.remove(0);
        key_files.push((path, file));
    }
    let epoch = cluster.get_node(0).get_status().await?.local_epoch;
    cluster.wait_for_epoch(epoch.next().next()).await?;
    cluster.local.stop_nodes().await?;
    key_files.iter().try_for_each(|(path, file)| file.write(path, WriteMode::Replace))?;
    cluster.local.start_nodes(TIMEOUT).await?;
    assert!(observer.node.client.get_status().await?.local_epoch > epoch);
    Ok(())
}
