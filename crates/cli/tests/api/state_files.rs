//! Commands that share the state file of `handoff light-client`.

use std::io::Write;
use std::process::Stdio;

use anyhow::{Context, Result};
use handoff_client::api::{CheckpointInfo, ConsistencyProof, Handoff, ReceiptInfo};
use handoff_client::get_unix_time_ms;
use handoff_client::verifier::{Evidence, HandoffHistory, TrustedState};
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
use handoff_node::files::read_json;
use handoff_types::{Checkpoint, Epoch, Generation, Hash, Height, Receipt, Round, merkle};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::cluster::*;
use crate::command::{assert_failure, build_command, run_command};
use crate::static_provider::{start_static_provider, start_static_routes};

const LIGHT_CLIENT: &str = "light-client --genesis genesis.json --state state.json";

#[tokio::test(flavor = "multi_thread")]
async fn no_command_uses_a_state_with_a_recorded_conflict() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let position = cluster.commit_transfers(0..1).await?[0].position;
    retry_request(async || cluster.get_node(0).get_receipt(position).await).await?;
    run_command(directory, &format!("receipt 0 --output receipt.json --node {url}"), 0).await?;
    run_command(directory, &format!("{LIGHT_CLIENT} --once --node {url}"), 0).await?;
    run_command(directory, "verify receipt.json --state state.json", 0).await?;

    std::fs::write(directory.join("state.json.evidence.json"), "{}")?;
    std::os::unix::fs::symlink("state.json", directory.join("link.json"))?;
    let account = KEYS.derive_load_key(0).get_public_key();
    for arguments in [
        "verify receipt.json --state state.json",
        "verify receipt.json --state link.json",
        &format!("verify-balance {account} --state state.json --node {url}"),
    ] {
        assert_failure(directory, arguments, 7, "records a conflict").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_light_client_adopts_the_state_and_the_conflict_of_another() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    let read_state = || read_json::<TrustedState>(&directory.join("state.json"));
    let update = format!("{LIGHT_CLIENT} --once --node {}", node.get_url());
    cluster.wait_for_epoch(Epoch(1)).await?;
    run_command(directory, &update, 0).await?;
    let old_checkpoint = read_state()?.checkpoint.context("the state has no checkpoint")?;
    let old_checkpoint = CheckpointInfo::from(&old_checkpoint);
    let stale_url = start_static_provider("/v1/checkpoint", &old_checkpoint).await?;
    let arguments = format!("{LIGHT_CLIENT} --json --interval-seconds 1 --node {stale_url}");
    let mut command = build_command(directory, &arguments);
    let mut child =
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut results = BufReader::new(child.stdout.take().context("stdout is not piped")?).lines();
    let mut errors = BufReader::new(child.stderr.take().context("stderr is not piped")?).lines();
    timeout(TIMEOUT, results.next_line()).await??;

    cluster.wait_for_epoch(old_checkpoint.epoch.next()).await?;
    let expected_epoch = run_command(directory, &update, 0).await?["epoch"].clone();
    let wait_for_refusal = async {
        while !errors.next_line().await?.context("the client has exited")?.contains("no update") {}
        anyhow::Ok(())
    };
    timeout(TIMEOUT, wait_for_refusal).await.context("the client accepts the retired key")??;
    let epoch = read_state()?.current.epoch;
    assert_eq!(epoch.0, expected_epoch);
    let history: HandoffHistory = read_json(&directory.join("state.json.handoffs.json"))?;
    assert_eq!(history.get_epoch_range(), Some(Epoch(1)..=epoch));

    std::fs::write(directory.join("state.json.evidence.json"), "{}")?;
    assert_eq!(timeout(TIMEOUT, child.wait()).await??.code(), Some(7));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_is_verified_with_a_state_from_a_pipe() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let position = cluster.commit_transfers(0..1).await?[0].position;
    retry_request(async || cluster.get_node(0).get_receipt(position).await).await?;
    run_command(directory, &format!("receipt 0 --output receipt.json --node {url}"), 0).await?;
    run_command(directory, &format!("{LIGHT_CLIENT} --once --node {url}"), 0).await?;
    let (reader, mut writer) = std::io::pipe()?;
    writer.write_all(&std::fs::read(directory.join("state.json"))?)?;
    drop(writer);
    let mut command = build_command(directory, "verify receipt.json --state /dev/stdin");
    let output = command.stdin(reader).output().await?;
    assert!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_records_a_conflict_with_the_checkpoint_of_its_state() -> Result<()> {
    let (directory, now_ms) = (tempfile::tempdir()?, get_unix_time_ms());
    let [(genesis, lost), (_, restored)] = [111, 222].map(|amount| {
        let mut chain = TestChain::new(4, build_parameters());
        chain.time_ms = now_ms;
        chain.commit_action(0, build_transfer(1, amount));
        let entry = chain.history[0].1.entries[0].clone();
        let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
        (chain.genesis, Receipt { entry, proof: Vec::new(), checkpoint })
    });
    let state = TrustedState { trusted_at_ms: now_ms, ..TrustedState::from_genesis(&genesis)? };
    let (path, saved_state) = (directory.path(), state.verify_receipt(&lost, now_ms)?);
    std::fs::write(path.join("state.json"), serde_json::to_vec(&saved_state)?)?;
    let mut unsigned = restored.clone();
    unsigned.checkpoint.signature = lost.checkpoint.signature;
    for (receipt, expected_code) in [(&unsigned, 7), (&lost, 0), (&restored, 7), (&lost, 7)] {
        std::fs::write(
            path.join("receipt.json"),
            serde_json::to_vec(&ReceiptInfo::from(receipt))?,
        )?;
        run_command(path, "verify receipt.json --state state.json", expected_code).await?;
    }
    let evidence: Evidence = read_json(&path.join("state.json.evidence.json"))?;
    Ok(evidence.verify(&state, &[])?)
}

/// Returns the receipt file of position 1, in a log of 2 or 3 entries.
fn build_receipt_file(chain: &TestChain) -> (Receipt, Value) {
    let entries = Vec::from_iter(chain.history.iter().flat_map(|(_, block)| block.entries.iter()));
    let siblings = entries.iter().step_by(2).map(|entry| entry.compute_leaf_hash());
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let receipt = Receipt { entry: entries[1].clone(), proof: siblings.collect(), checkpoint };
    let lineage = chain.ledger.get_view().lineage.clone();
    let handoffs = chain.ledger.iter_epoch_summaries(Epoch(1)).filter_map(|summary| {
        let generation_preimage = summary.find_preimage(&lineage);
        Some(Handoff { generation_preimage, ..summary.handoff.as_ref()?.into() })
    });
    let mut file = json!(ReceiptInfo::from(&receipt));
    file["handoffs"] = json!(Vec::from_iter(handoffs));
    (receipt, file)
}

/// Returns a chain with one entry, and its genesis state.
fn start_chain(now_ms: u64) -> Result<(TestChain, TrustedState)> {
    let mut chain = TestChain::new(4, build_parameters());
    chain.time_ms = now_ms;
    chain.commit_action(0, build_transfer(1, 1));
    let state =
        TrustedState { trusted_at_ms: now_ms, ..TrustedState::from_genesis(&chain.genesis)? };
    Ok((chain, state))
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_refuses_a_state_whose_log_a_recovery_in_the_receipt_file_has_replaced() -> Result<()>
{
    let (directory, now_ms) = (tempfile::tempdir()?, get_unix_time_ms());
    let ((mut lost, state), (mut recovered, _)) = (start_chain(now_ms)?, start_chain(now_ms)?);
    let common_checkpoint = lost.sign_checkpoint(lost.ledger.compute_checkpoint());
    lost.commit_action(0, build_transfer(1, 2));
    recovered.commit_generation(10);
    while recovered.ledger.get_view().get_epoch()
        < recovered.ledger.get_view().lineage.get_first_trusted_epoch()
    {
        recovered.finish_epoch();
    }
    for amount in [3, 4] {
        recovered.commit_action(0, build_transfer(1, amount));
    }
    let (lost_receipt, lost_file) = build_receipt_file(&lost);
    // A fork repeats an epoch with the recovered history's handoff, which the verifier skips.
    let (mut fork, _) = start_chain(now_ms)?;
    fork.commit_action(0, build_transfer(1, 5));
    (0..4).for_each(|_| fork.finish_epoch());
    let (mut fork_file, recovered_file) =
        (build_receipt_file(&fork).1, build_receipt_file(&recovered).1);
    let skipped = recovered_file["handoffs"].as_array().and_then(|handoffs| handoffs.last());
    fork_file["handoffs"]
        .as_array_mut()
        .context("the file has no handoffs")?
        .extend(skipped.cloned());
    let lost_state = json!(state.verify_receipt(&lost_receipt, now_ms)?);
    for (name, value) in [
        ("lost.json", lost_file),
        ("fork.json", fork_file),
        ("recovered.json", recovered_file),
        ("common_state.json", json!(state.verify_checkpoint(&common_checkpoint, now_ms)?)),
        ("lost_state.json", lost_state.clone()),
        ("forked_state.json", lost_state),
    ] {
        std::fs::write(directory.path().join(name), value.to_string())?;
    }
    let lost_checkpoint = CheckpointInfo::from(&lost_receipt.checkpoint);
    let lost_url = start_static_provider("/v1/checkpoint", &lost_checkpoint).await?;
    for (arguments, expected_code) in [
        ("verify recovered.json --state common_state.json", 0),
        ("verify lost.json --state lost_state.json", 0),
        ("verify recovered.json --state lost_state.json", 9),
        ("verify lost.json --state lost_state.json", 9),
        (&format!("light-client --once --state lost_state.json --node {lost_url}"), 0),
        ("verify lost.json --state lost_state.json", 9),
        ("verify fork.json --state forked_state.json", 7),
    ] {
        run_command(directory.path(), arguments, expected_code).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_reports_no_fork_for_a_receipt_from_before_the_first_trusted_epoch() -> Result<()> {
    let (directory, now_ms) = (tempfile::tempdir()?, get_unix_time_ms());
    let ((mut lost, state), (mut recovered, _)) = (start_chain(now_ms)?, start_chain(now_ms)?);
    lost.commit_action(0, build_transfer(1, 2));
    recovered.commit_generation(10);
    recovered.commit_action(0, build_transfer(1, 3));
    let write_file =
        |name, value: &Value| std::fs::write(directory.path().join(name), value.to_string());
    write_file("state.json", &json!(state.verify_receipt(&build_receipt_file(&lost).0, now_ms)?))?;
    let mut file = build_receipt_file(&recovered).1;
    for (generation, expected_code) in [(Some(10), 4), (None, 7)] {
        file["generation"] = json!(generation);
        write_file("receipt.json", &file)?;
        run_command(directory.path(), "verify receipt.json --state state.json", expected_code)
            .await?;
        let has_evidence = directory.path().join("state.json.evidence.json").exists();
        assert_eq!(has_evidence, generation.is_none());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_reports_no_fork_with_a_state_from_before_the_first_trusted_epoch() -> Result<()> {
    let (directory, now_ms) = (tempfile::tempdir()?, get_unix_time_ms());
    let ((mut lost, state), (mut recovered, _)) = (start_chain(now_ms)?, start_chain(now_ms)?);
    lost.commit_action(0, build_transfer(1, 2));
    recovered.commit_generation(10);
    recovered.commit_action(0, build_transfer(1, 3));
    let (root, receipt) = (directory.path(), build_receipt_file(&recovered).0);
    std::fs::write(
        root.join("state.json"),
        json!(state.verify_receipt(&receipt, now_ms)?).to_string(),
    )?;
    std::fs::write(root.join("receipt.json"), build_receipt_file(&lost).1.to_string())?;
    let start_provider = async |first_trusted_epoch| {
        let generation = Generation {
            number: 10,
            parent_id: Hash::default(),
            plan_hash: Hash::default(),
            branch_epoch: Epoch(0),
            branch_rounds: [Round(0); 2],
            log_size: 1,
            first_trusted_epoch,
        };
        start_static_routes(vec![
            ("/v1/checkpoint", json!(CheckpointInfo::from(&receipt.checkpoint)).to_string()),
            ("/v1/generations", json!({ "generations": [generation] }).to_string()),
        ])
        .await
    };
    let (claiming_url, refuting_url) =
        (start_provider(Epoch(2)).await?, start_provider(Epoch(0)).await?);
    let both_urls = format!("{claiming_url},{refuting_url}");
    for (urls, expected_code) in [(claiming_url, 4), (both_urls, 7)] {
        run_command(root, &format!("light-client --state state.json --once --node {urls}"), 0)
            .await?;
        run_command(root, "verify receipt.json --state state.json", expected_code).await?;
        assert_eq!(root.join("state.json.evidence.json").exists(), expected_code == 7);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn receipt_commands_leave_a_node_with_false_handoffs_or_another_entry() -> Result<()> {
    let (directory, now_ms) = (tempfile::tempdir()?, get_unix_time_ms());
    let ((mut chain, _), (mut other, _)) = (start_chain(now_ms)?, start_chain(now_ms)?);
    chain.commit_action(0, build_transfer(1, 2));
    other.commit_action(0, build_transfer(1, 3));
    (0..2).for_each(|_| chain.finish_epoch());
    let (mut endless_receipt, file) = build_receipt_file(&chain);
    endless_receipt.checkpoint.checkpoint.epoch = Epoch(1 << 50);
    let start_node = async |receipt: &Value, handoffs: &Value| {
        let page = json!({ "handoffs": handoffs }).to_string();
        start_static_routes(vec![
            ("/health/ready", "null".into()),
            ("/v1/receipts/1", receipt.to_string()),
            ("/v1/handoffs?from=1&limit=2&wait_ms=1000", page),
        ])
        .await
    };
    let (handoffs, first) = (&file["handoffs"], &file["handoffs"][0]);
    let honest_url = start_node(&file, handoffs).await?;
    let options = format!("--genesis-hash {} --output", chain.genesis.compute_hash());
    let repeating_url = start_node(&file, &json!([first, first])).await?;
    let other_url = start_node(&build_receipt_file(&other).1, handoffs).await?;
    for (command, url, name) in [
        ("receipt 1", repeating_url, "saved.json"),
        ("link-receipt saved.json", other_url, "linked.json"),
    ] {
        let arguments = format!("{command} --node {url},{honest_url} {options} {name}");
        run_command(directory.path(), &arguments, 0).await?;
        assert_eq!(read_json::<Value>(&directory.path().join(name))?, file);
    }
    let url = start_node(&json!(ReceiptInfo::from(&endless_receipt)), handoffs).await?;
    let arguments = format!("receipt 1 --node {url} {options} endless.json");
    assert_failure(directory.path(), &arguments, 4, "at most 100000 handoffs").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_that_an_earlier_process_compared_needs_no_second_proof() -> Result<()> {
    let (directory, now_ms) = (tempfile::tempdir()?, get_unix_time_ms());
    let mut chain = TestChain::new(4, build_parameters());
    chain.time_ms = now_ms;
    chain.commit_action(0, build_transfer(1, 1));
    let [first, second] = [1, 2].map(|byte| merkle::hash_leaf(&[byte]));
    let roots = [merkle::hash_node(&first, &second), merkle::hash_node(&second, &first)];
    let [old, old_fork, trusted, trusted_fork] =
        [(1, first), (1, second), (2, roots[0]), (2, roots[1])].map(|(log_size, log_root)| {
            let (height, base) = (Height(log_size), chain.ledger.compute_checkpoint());
            chain.sign_checkpoint(Checkpoint { height, log_size, log_root, ..base })
        });
    let state =
        TrustedState { trusted_at_ms: now_ms, ..TrustedState::from_genesis(&chain.genesis)? };
    let write_state = |checkpoint| {
        let json = serde_json::to_vec(&state.verify_checkpoint(checkpoint, now_ms)?)?;
        anyhow::Ok(std::fs::write(directory.path().join("state.json"), json)?)
    };
    let start_provider = async |checkpoint, proof| {
        start_static_routes(vec![
            ("/v1/checkpoint", serde_json::to_string(&CheckpointInfo::from(checkpoint))?),
            (
                "/v1/consistency-proof?old_size=1&new_size=2",
                serde_json::to_string(&ConsistencyProof { proof })?,
            ),
        ])
        .await
    };
    let run_update = async |first_url: &str, second_url: &str, expected_code| {
        let command =
            format!("light-client --state state.json --once --node {first_url},{second_url}");
        run_command(directory.path(), &command, expected_code).await
    };
    let stopped_url = start_provider(&old, Vec::new()).await?;
    let pruned_url = start_provider(&trusted, Vec::new()).await?;
    write_state(&trusted)?;
    std::fs::write(directory.path().join("state.json.prefixes.json"), "damaged")?;
    run_update(&stopped_url, &pruned_url, 7).await?;
    run_update(&stopped_url, &start_provider(&trusted, vec![first, second]).await?, 0).await?;
    for _ in 0..2 {
        run_update(&stopped_url, &pruned_url, 0).await?;
    }

    // The saved result covers neither another prefix nor another trusted log.
    run_update(&start_provider(&old_fork, Vec::new()).await?, &pruned_url, 7).await?;
    write_state(&trusted_fork)?;
    run_update(&stopped_url, &start_provider(&trusted_fork, Vec::new()).await?, 7).await?;
    assert!(!directory.path().join("state.json.evidence.json").exists());
    Ok(())
}
