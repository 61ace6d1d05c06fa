//! `handoff upgrade check`, and a start under the same conditions.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_node::files::{write_balances, write_genesis};
use handoff_storage::{JournalRecord, OsDisk, RecoveryMetadata, Storage, read_format_version};
use handoff_types::{Action, ChainHead, Epoch, ProtocolVersion, Term};

use crate::cluster::{Cluster, LONG_EPOCH_MS, SHORT_EPOCH_MS, wait_until};
use crate::command::{assert_failure, build_command, run_command};

const SEGMENT_PATH: &str = "data/journal/00000000000000000000.segment";

/// Computes the CRC-32 of a file's first frame.
fn compute_checksum(body: &[u8]) -> u32 {
    let shift_bit = |crc: u32, _| (crc >> 1) ^ (0xedb8_8320 * (crc & 1));
    !body.iter().fold(!0, |crc, byte| (0..8).fold(crc ^ u32::from(*byte), shift_bit))
}

fn set_format_version(directory: &Path, version: u8) -> Result<()> {
    let mut bytes = fs::read(directory.join(SEGMENT_PATH))?;
    bytes[16] = version;
    let checksum = compute_checksum(&bytes[8..][..usize::from(bytes[0])]);
    bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
    Ok(fs::write(directory.join(SEGMENT_PATH), bytes)?)
}

/// Creates a node of release 0.4.0, on whose chain owner 0 has passed its validator to owner 6.
async fn create_legacy_node(is_change_pending: bool) -> Result<tempfile::TempDir> {
    let mut chain = TestChain::new(10, build_parameters());
    (chain.term, chain.protocol_version) = (Term::FIRST, ProtocolVersion::V2);
    chain.commit_action(0, Action::SetOwner { owner: derive_account(6) });
    if !is_change_pending {
        chain.finish_epoch();
    }
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    run_command(path, "config init --listen-address 127.0.0.1:0 --api-address 127.0.0.2:0", 0)
        .await?;
    run_command(path, "keys generate", 0).await?;
    write_genesis(&path.join("genesis.json"), &chain.genesis)?;
    write_balances(&path.join("balances.csv"), &chain.balances)?;
    let (storage, _) = Storage::open(Arc::new(OsDisk::open(path.join("data"))?))?;
    for (block, executed) in &chain.history {
        let ChainHead { height, block_hash, .. } = executed.head;
        storage.journal.append(&JournalRecord::Block(block.clone()))?;
        storage.journal.append(&JournalRecord::Commit {
            height,
            block_hash,
            proof: Default::default(),
        })?;
    }
    storage.journal.sync()?;
    fs::remove_file(path.join("data/journal/bounds"))?;
    set_format_version(path, 3)?;
    Ok(directory)
}

async fn wait_for_conversion(directory: &Path, arguments: &str) -> Result<()> {
    let _node =
        build_command(directory, arguments).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
    wait_until(async || matches!(read_format_version(&directory.join("data")), Ok(Some(6)))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pending_change_of_owner_fails_the_check_and_the_start_and_changes_no_file() -> Result<()>
{
    let (directory, backup) = (create_legacy_node(true).await?, tempfile::tempdir()?);
    let path = directory.path();
    ensure!(Command::new("cp").arg("-rT").args([path, backup.path()]).status()?.success());
    let expected = format!("owner_change: in epoch 0, a change of owner to {}", derive_account(6));
    for arguments in ["upgrade check", "node", "node --restored"] {
        assert_failure(path, arguments, 3, &expected).await?;
        assert_failure(path, arguments, 3, "run release 0.4.0 until epoch 1 has begun").await?;
    }
    ensure!(Command::new("diff").arg("-r").args([path, backup.path()]).status()?.success());
    wait_for_conversion(path, "node --allow-pending-owner-change").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_owner_that_has_taken_effect_permits_the_upgrade() -> Result<()> {
    let directory = create_legacy_node(false).await?;
    let report = run_command(directory.path(), "upgrade check", 0).await?;
    assert_eq!(report, serde_json::json!({ "stored_format_version": 3, "format_version": 6 }));
    wait_for_conversion(directory.path(), "node").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_reports_every_unmet_precondition_at_once() -> Result<()> {
    let directory = create_legacy_node(true).await?;
    let path = directory.path();
    fs::rename(path.join("node.key"), path.join(".tmpA1b2C3"))?;
    for expected in
        ["\nconfiguration: ", "\nowner_change: ", ".tmpA1b2C3, which may hold plain seeds"]
    {
        assert_failure(path, "upgrade check", 3, expected).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_reports_a_newer_damaged_or_missing_journal() -> Result<()> {
    let directory = create_legacy_node(false).await?;
    let path = directory.path();
    set_format_version(path, 7)?;
    assert_failure(path, "upgrade check", 3, "has format version 7").await?;
    set_format_version(path, 5)?;
    assert_failure(path, "upgrade check", 3, "stored_state: journal/bounds is missing").await?;
    set_format_version(path, 4)?;
    let mut bytes = fs::read(path.join(SEGMENT_PATH))?;
    *bytes.get_mut(60).context("the segment is empty")? ^= 1;
    fs::write(path.join(SEGMENT_PATH), bytes)?;
    assert_failure(path, "upgrade check", 3, "is corrupt at byte").await?;
    fs::remove_dir_all(path.join("data"))?;
    assert_failure(path, "upgrade check", 3, "has no journal").await?;
    ensure!(!path.join("data").exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_passes_beside_a_running_node() -> Result<()> {
    let cluster =
        Cluster::start_with_config(SHORT_EPOCH_MS, |config| config.limits.snapshot_interval = 100)
            .await?;
    for index in 0..10 {
        let check = run_command(&cluster.nodes[0].directory, "upgrade check", 0);
        tokio::try_join!(check, cluster.commit_transfers(50 * index..50 * (index + 1)))?;
    }
    cluster.local.check_processes()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_recovery_of_an_earlier_release_fails_the_check_and_the_start() -> Result<()>
{
    let directory = create_legacy_node(false).await?;
    let path = directory.path();
    let set_first_trusted_epoch = |first_trusted_epoch| {
        let (storage, _) = Storage::open(Arc::new(OsDisk::open(path.join("data"))?))?;
        storage.write_recovery_metadata(&RecoveryMetadata {
            first_trusted_epoch,
            ..Default::default()
        })?;
        set_format_version(path, 5)
    };
    set_first_trusted_epoch(Epoch(2))?;
    for arguments in ["upgrade check", "node"] {
        assert_failure(path, arguments, 3, "run that release until epoch 2 has begun").await?;
    }
    set_first_trusted_epoch(Epoch(1))?;
    run_command(path, "upgrade check", 0).await?;
    wait_for_conversion(path, "node").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_reports_a_key_file_without_the_validators_key() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    cluster.local.stop_nodes().await?;
    let [directory, other_directory] = [0, 1].map(|index| &cluster.nodes[index].directory);
    run_command(directory, "upgrade check", 0).await?;
    fs::copy(other_directory.join("node.key"), directory.join("node.key"))?;
    assert_failure(directory, "upgrade check", 3, "\nkeys: the data directory is a validator's")
        .await
}
