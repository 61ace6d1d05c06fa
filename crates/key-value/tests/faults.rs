//! Conditional writes of all sizes while validators join, leave, crash and pause. The log is then
//! read with proofs and replayed on a model.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{Commit, Cursor};
use handoff_client::verifier::TrustedState;
use handoff_client::{LightClient, LightClientError};
use handoff_devnet::{ChurnSettings, Event, EventKind, Signal, run_churn, run_monitor};
use handoff_key_value::{AtomicWrite, Cluster, Operation, TIMEOUT, WriteResult, get_value};
use handoff_types::{Action, Epoch, Outcome, Position, Randomness, Stake};
use tokio::time::{sleep, timeout};

const HANDOFF_COUNT: u64 = 6;
const KEY_COUNT: usize = 24;
const WRITES_PER_BATCH: usize = 12;
/// Node 0 has no fault, and nodes 1 and 2 have them in turn. None of them leaves.
const PINNED_NODE_COUNT: usize = 3;

type Model = BTreeMap<String, String>;

/// The longest writes almost fill a transaction.
fn sample_write(randomness: &mut Randomness) -> Vec<Operation> {
    let (put_count, length) =
        [(2, 1), (2, 1), (2, 1), (2, 600), (2, 5000), (8, 8000)][randomness.sample_index(6)];
    let sample_operation = |operation_index: usize| {
        let key = format!("key/{}", randomness.sample_index(KEY_COUNT));
        let value = randomness.sample_index(2).to_string().repeat(length);
        match randomness.sample_index(3) {
            _ if operation_index < put_count => Operation::Put { key, value },
            0 => Operation::Require { key, value: Some(value[..1].into()) },
            1 => Operation::Require { key, value: None },
            _ => Operation::Delete { key },
        }
    };
    (0..put_count + 2).map(sample_operation).collect()
}

fn apply_write(model: &mut Model, operations: &[Operation]) -> WriteResult {
    let (mut next, mut had_values) = (model.clone(), Vec::new());
    for (operation, operation_index) in operations.iter().zip(0..) {
        had_values.push(match operation {
            Operation::Put { key, value } => next.insert(key.clone(), value.clone()).is_some(),
            Operation::Delete { key } => next.remove(key).is_some(),
            Operation::Require { key, value } if model.get(key) == value.as_ref() => {
                value.is_some()
            }
            Operation::Require { .. } => return WriteResult::UnmetRequirement { operation_index },
        });
    }
    *model = next;
    WriteResult::Applied { had_values }
}

async fn send_writes(cluster: &Cluster, seed: u64, is_done: &Cell<bool>) -> Result<Vec<Commit>> {
    let (randomness, mut commits) = (&mut Randomness::from_seed(seed), Vec::new());
    let client = &cluster.local.network.client;
    while !is_done.get() {
        let writes = (0..WRITES_PER_BATCH).map(|_| cluster.sign_write(sample_write(randomness)));
        let writes = writes.collect::<Result<Vec<_>>>()?;
        let (single, batch) =
            tokio::join!(client.submit_transaction(&writes[0]), client.submit_batch(&writes[1..]));
        commits.extend(batch.into_iter().chain([single]).collect::<Result<Vec<_>, _>>()?);
        sleep(Duration::from_millis(50)).await;
    }
    Ok(commits)
}

/// Each fault begins at a freeze, and lasts until the next epoch has started.
async fn inject_faults(cluster: &Cluster) -> Result<()> {
    let (network, nodes) = (&cluster.local.network, cluster.local.list_nodes());
    for epoch in (0..HANDOFF_COUNT).step_by(2).map(Epoch) {
        network.wait_for_event(Event::new(epoch, EventKind::Freeze)).await;
        let next_start = network.wait_for_event(Event::new(epoch.next(), EventKind::EpochStart));
        if epoch.0 % 4 == 0 {
            let process = nodes[1].take_process().context("node 1 has no process")?;
            process.send_signal(Signal::KILL)?;
            process.wait_for_exit().await?;
            next_start.await;
            nodes[1].start_process().await?;
        } else {
            let process = nodes[2].get_process().context("node 2 has no process")?;
            process.send_signal(Signal::STOP)?;
            next_start.await;
            process.send_signal(Signal::CONT)?;
        }
    }
    Ok(())
}

/// Repeats a request of the light client while its provider lacks a checkpoint or entries.
async fn retry_request<T>(
    mut request: impl AsyncFnMut() -> Result<T, LightClientError>,
) -> Result<T> {
    loop {
        match request().await {
            Err(LightClientError::Request(error)) if error.is_retryable() => {
                sleep(Duration::from_millis(50)).await
            }
            result => return Ok(result?),
        }
    }
}

/// Compares each result with the model and with its acknowledgement, and returns the final model.
async fn replay_log(
    light_client: &mut LightClient,
    mut commits: BTreeMap<Position, Commit>,
) -> Result<Model> {
    let (mut model, mut cursor, mut codes) =
        (Model::new(), Cursor::default(), BTreeMap::<_, usize>::new());
    while !commits.is_empty() {
        let page = retry_request(async || {
            light_client.fetch_entries(None, cursor, Duration::from_secs(1)).await
        })
        .await?;
        cursor = page.next_cursor;
        for entry in page.entries {
            let Action::Application { data, .. } = &entry.transaction.body.action else { continue };
            let write = AtomicWrite::decode_data(data).map_err(anyhow::Error::msg)?;
            let expected = apply_write(&mut model, write.get_operations()).encode_result();
            *codes.entry(expected.get_code()).or_default() += 1;
            assert_eq!(entry.commit.get_outcome(), Outcome::Application(expected));
            assert_eq!(commits.remove(&entry.commit.position), Some(entry.commit));
        }
    }
    println!("the number of writes with each result code is {codes:?}");
    assert_eq!(codes.len(), 2, "expected applied and unmet writes");
    Ok(model)
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_results_and_proved_values_match_the_log_after_churn_and_faults() -> Result<()>
{
    let mut spec = Cluster::build_spec(2500);
    (spec.stakes, spec.parameters.has_stake_limits) = (vec![Stake(1000); 8], false);
    let cluster =
        Cluster::start_with_spec(Path::new(env!("CARGO_BIN_EXE_handoff-key-value")), spec).await?;
    let (network, nodes) = (cluster.local.network.clone(), cluster.local.list_nodes());
    nodes[..PINNED_NODE_COUNT]
        .iter()
        .for_each(|local| local.node.membership.lock().is_pinned = true);
    tokio::spawn(run_monitor(network.clone()));

    let is_done = Cell::new(false);
    let run_schedule = async {
        let churn = ChurnSettings { joins: 1, leaves: 1, ..ChurnSettings::default() };
        let churn = run_churn(network.clone(), cluster.local.clone(), churn, 0..HANDOFF_COUNT);
        let result = tokio::try_join!(churn, inject_faults(&cluster));
        is_done.set(true);
        result
    };
    let writers = [1, 2].map(|seed| send_writes(&cluster, seed, &is_done));
    let [first_writer, second_writer] = writers;
    let run = async { tokio::try_join!(run_schedule, first_writer, second_writer) };
    let (_, first_commits, second_commits) = timeout(2 * TIMEOUT, run).await??;
    let commits = first_commits.into_iter().chain(second_commits);
    let commits = BTreeMap::from_iter(commits.map(|commit| (commit.position, commit)));
    let last_position = commits.keys().next_back().copied();

    let members = nodes[0].node.client.get_current_epoch().await?.validators;
    let is_joiner = |account| nodes.iter().all(|local| local.node.account != account);
    assert!(members.iter().any(|member| is_joiner(member.account)), "no joiner is a member");
    let state = TrustedState::from_genesis(&network.genesis)?;
    let mut light_client = LightClient::new(state.clone(), vec![nodes[0].node.client.clone()]);
    let model = timeout(TIMEOUT, replay_log(&mut light_client, commits)).await??;

    for node in network.list_nodes() {
        let mut light_client = LightClient::new(state.clone(), vec![node.client.clone()]);
        for key in (0..KEY_COUNT).map(|index| format!("key/{index}")) {
            let fetch_value = async || light_client.fetch_state_value(&key, last_position).await;
            let proved = timeout(TIMEOUT, retry_request(fetch_value)).await??.value;
            assert!(
                proved.as_deref() == model.get(&key).map(String::as_bytes),
                "{key} at {}",
                node.name
            );
            assert!(
                get_value(&node.client, &key).await?.as_ref() == model.get(&key),
                "{key} at {}",
                node.name
            );
        }
    }
    cluster.local.check_processes()
}
