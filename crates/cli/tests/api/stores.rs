//! Nodes with object stores.

mod s3;

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{Commit, ErrorCode, ReceiptPage, TransactionStatus};
use handoff_client::verifier::{PageRequest, TrustedState};
use handoff_client::{LightClient, NodeClient, get_unix_time_ms, sign_action};
use handoff_devnet::{CONFIG_FILE, LocalNode};
use handoff_node::files::{Config, Role, StoreConfig, WriteMode};
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{AccountId, Action, Amount, Epoch, Position, Randomness};

use crate::cluster::{Cluster, KEYS, SHORT_EPOCH_MS, TIMEOUT, retry_request, wait_until};
use crate::command::{assert_failure, run_command};
use crate::health::{has_warning, wait_for_status};
use crate::recovery::{format_apply_command, plan_recovery, resume_chain};
use crate::retention::{enable_pruning, prune_as_on_full_disk, stop_node};

fn edit_config(local: &LocalNode, edit: impl FnOnce(&mut Config)) -> Result<()> {
    let path = local.directory.join(CONFIG_FILE);
    let mut config = Config::read(&path)?;
    edit(&mut config);
    Ok(config.write(&path, WriteMode::Replace)?)
}

async fn restart_node(local: &LocalNode, edit: impl FnOnce(&mut Config)) -> Result<()> {
    stop_node(local).await?;
    edit_config(local, edit)?;
    local.start_process().await.map(drop)
}

fn create_store(directory: &Path) -> Result<()> {
    std::fs::create_dir(directory)?;
    Ok(std::fs::write(directory.join("confirmed"), "")?)
}

fn get_depositor() -> AccountId {
    KEYS.derive_load_key(7).get_public_key()
}

/// Commits a deposit at position 0, and then enough transfers to make one subtree prunable.
async fn commit_subtree(cluster: &Cluster) -> Result<Commit> {
    let action = Action::Transfer {
        recipient: get_depositor(),
        amount: Amount(5),
        reference: String::new(),
    };
    let chain_id = &cluster.local.network.chain_id;
    let deposit =
        sign_action(chain_id, &KEYS.derive_load_key(0), action, &mut Randomness::from_seed(1));
    let commit = cluster.client.submit_transaction(&deposit).await?;
    for start in (0..SUBTREE_LENGTH).step_by(8192) {
        cluster.commit_transfers(start..start + 8192).await?;
    }
    cluster.commit_prunable_transfers(SUBTREE_LENGTH..SUBTREE_LENGTH + 20).await?;
    Ok(commit)
}

async fn wait_for_pruning(node: &NodeClient) -> Result<()> {
    wait_for_status(node, |status| status.oldest_position.0 == SUBTREE_LENGTH).await.map(drop)
}

/// Reads the deposit from node 0 by each route, and verifies the proofs from genesis.
async fn assert_deposit_is_served(cluster: &Cluster, deposit: &Commit) -> Result<()> {
    let (node, account) = (cluster.get_node(0), get_depositor());
    let status = retry_request(async || node.get_transaction(&deposit.id).await).await?;
    assert_eq!(status, TransactionStatus::from(deposit.clone()));
    let mut absent_id = deposit.id;
    absent_id.0[31] ^= 1;
    let status = retry_request(async || node.get_transaction(&absent_id).await).await?;
    assert!(
        matches!(status, TransactionStatus::Unknown { .. } | TransactionStatus::Expired { .. }),
        "{status:?}"
    );
    let page = retry_request(async || {
        node.get_account_entries(&account, Position(0), 9, Duration::ZERO).await
    })
    .await?;
    assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| entry.commit.id)), [deposit.id]);
    assert_eq!(
        retry_request(async || node.get_balance(&account, Some(0)).await).await?.balance,
        Amount(0)
    );
    let page =
        retry_request(async || node.get_log(Position(0), 1000, Duration::ZERO).await).await?;
    assert_eq!((page.entries.len(), page.entries[0].commit.id), (1000, deposit.id));
    retry_request(async || node.get_consistency_proof(3, SUBTREE_LENGTH + 1).await).await?;

    let state = TrustedState::from_genesis(&cluster.local.network.genesis)?;
    let (mut light_client, mut receipt) = (LightClient::new(state, vec![node.clone()]), None);
    wait_until(async || {
        receipt = light_client.fetch_receipt(Position(0)).await.ok();
        receipt.is_some()
    })
    .await?;
    let account_path = format!("/v1/accounts/{account}/receipts?from=0");
    for (path, account, expected_count) in
        [(&*account_path, Some(account), 1), ("/v1/receipts?from=0", None, 100)]
    {
        let page =
            retry_request(async || node.get_json::<ReceiptPage>(path).await).await?.decode()?;
        assert_eq!(
            (page.entries.len(), page.entries.first()),
            (expected_count, receipt.as_ref().map(|receipt| &receipt.entry))
        );
        let checkpoint = &page.checkpoint.checkpoint;
        let mut state = TrustedState::from_genesis(&cluster.local.network.genesis)?;
        for epoch in 1..=checkpoint.epoch.0 {
            let handoff =
                node.get_handoffs(Epoch(epoch), 1, Duration::ZERO).await?.handoffs[0].decode()?;
            state = state.verify_handoffs(&[handoff], get_unix_time_ms(), NonZeroUsize::MIN)?;
        }
        state.verify_page(&page, PageRequest { from: Position(0), account }, get_unix_time_ms())?;
    }
    Ok(())
}

async fn assert_read_fails(node: &NodeClient, position: u64, expected_text: &str) -> Result<()> {
    let mut error = None;
    // A loaded node may time out first.
    wait_until(async || {
        error = node.get_entry(Position(position)).await.err();
        error.as_ref().is_none_or(|error| error.to_string().contains(expected_text))
    })
    .await?;
    assert_eq!(
        error.context("the entry was served")?.get_code(),
        Some(ErrorCode::HistoryUnavailable)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_on_the_own_disk_serves_pruned_entries_but_is_no_further_copy() -> Result<()> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    let (local, archive, node) = (&cluster.nodes[0], &cluster.nodes[3], cluster.get_node(0));
    let (store, archive_address) =
        (cluster.directory.path().join("a \"store\""), archive.node.peer_address.clone());
    create_store(&store)?;
    let store_config = StoreConfig::new(store.to_str().context("the path is not UTF-8")?);
    cluster.nodes[..3].iter().try_for_each(|local| enable_pruning(local, None))?;
    edit_config(local, |config| {
        (config.seeds, config.stores) = (vec![archive_address.clone()], vec![store_config.clone()]);
    })?;
    cluster.local.start_nodes(TIMEOUT).await?;
    let deposit = commit_subtree(&cluster).await?;
    let status =
        wait_for_status(node, |status| has_warning(status, "is not a further copy")).await?;
    assert_eq!(status.oldest_position, Position(0));
    let has_metric = async |name: &str, value: u64| {
        let line = format!("\nhandoff_store_{name}{{store={:?}}} {value}\n", store_config.url);
        node.get_metrics().await.is_ok_and(|metrics| metrics.contains(&line))
    };
    assert!(has_metric("is_copy", 0).await && has_metric("has_error", 0).await);
    assert!(has_metric("repairs_total", 0).await);

    stop_node(local).await?;
    assert_eq!(
        prune_as_on_full_disk(local, Some(vec![archive_address]))?,
        Position(SUBTREE_LENGTH)
    );
    local.start_process().await?;
    wait_for_status(node, |status| status.is_ready).await?;
    assert_deposit_is_served(&cluster, &deposit).await?;
    // The node ends a page where the store's entries end, and the command continues.
    let (sender, from) = (KEYS.derive_load_key(0).get_public_key(), SUBTREE_LENGTH - 2);
    let arguments = format!("entries {sender} --from {from} --limit 4 --node {}", node.get_url());
    wait_until(async || {
        let page = run_command(cluster.directory.path(), &arguments, 0).await;
        page.is_ok_and(|page| page["next_position"] == from + 4)
    })
    .await?;

    let directory = store.join(format!("{}/log/000000", cluster.get_genesis_hash()));
    let object = directory.read_dir()?.next().context("the store has no subtree")??.path();
    std::fs::File::options().write(true).open(&object)?.set_len(1 << 20)?;
    assert_read_fails(node, 60_000, "is altered or truncated").await?;
    wait_for_status(node, |status| has_warning(status, "that this node cannot repair")).await?;
    assert!(has_metric("damaged_entries", SUBTREE_LENGTH).await);
    restart_node(archive, |config| config.stores = vec![store_config.clone()]).await?;
    wait_for_status(node, |status| !has_warning(status, "that this node cannot repair")).await?;
    assert_eq!(
        retry_request(async || node.get_entry(Position(60_000)).await).await?.commit.position.0,
        60_000
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_loses_nothing_that_only_a_store_holds() -> Result<()> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    let (store, moved_store) =
        ["store", "moved"].map(|name| cluster.directory.path().join(name)).into();
    create_store(&store)?;
    let store_config = StoreConfig::new(store.to_str().context("the path is not UTF-8")?);
    for local in &cluster.nodes {
        enable_pruning(local, Some(Vec::new()))?;
        edit_config(local, |config| config.stores = vec![store_config.clone()])?;
    }
    cluster.local.start_nodes(TIMEOUT).await?;
    let deposit = commit_subtree(&cluster).await?;
    for index in 0..cluster.nodes.len() {
        wait_for_pruning(cluster.get_node(index)).await?;
    }
    let snapshots = store.join(format!("{}/snapshots", cluster.get_genesis_hash()));
    wait_until(async || snapshots.read_dir().is_ok_and(|entries| entries.count() > 0)).await?;

    cluster.local.stop_nodes().await?;
    std::fs::rename(&store, &moved_store)?;
    let plan = plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    assert!(plan["possible_loss"].to_string().contains("log positions 0 to 65535."), "{plan}");
    std::fs::rename(&moved_store, &store)?;
    let plan = plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    assert_eq!(plan["is_lossless"], true, "{plan}");
    resume_chain(&cluster, &format_apply_command(&plan)).await?;
    assert_deposit_is_served(&cluster, &deposit).await
}

#[tokio::test(flavor = "multi_thread")]
async fn config_init_writes_the_retention_of_each_role() -> Result<()> {
    for (arguments, expected) in [
        ("", (Role::Validator, Some(346_000_000), 0)),
        (" --role archive --store old --store s3://bucket/log", (Role::Observer, None, 2)),
        (" --role observer", (Role::Observer, Some(4_844_000_000), 0)),
        (" --role observer --store old", (Role::Observer, Some(346_000_000), 1)),
    ] {
        let directory = tempfile::tempdir()?;
        run_command(directory.path(), &format!("config init{arguments}"), 0).await?;
        let config = Config::read(&directory.path().join("config.toml"))?;
        assert_eq!((config.role, config.retained_log_entries, config.stores.len()), expected);
    }
    for (arguments, expected) in [
        ("--store data/old", "is inside data_directory"),
        ("--store old --store ./old", "twice"),
        ("--store gs://bucket", "expected s3://BUCKET"),
    ] {
        assert_failure(
            tempfile::tempdir()?.path(),
            &format!("config init {arguments}"),
            3,
            expected,
        )
        .await?;
    }
    Ok(())
}
