//! Questions about accounts and epochs. These commands trust the node that responds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use handoff_client::api::{Status, format_checksummed_account};
use handoff_client::{ClientError, NodeClient};
use handoff_types::{AccountId, Epoch, Hash, TrustedHash, TrustedHashError};
use serde_json::{Value, json};

use crate::exit::Exit;
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};

/// How long a node that has just started or stalled may take to hash its epoch's initial state.
const STATE_HASH_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn show_account(account: AccountId, nodes: &Nodes, output: &Output) -> Result<()> {
    let mut result = json!(nodes.query(async |node| node.get_account(&account).await).await?);
    result["checksummed_account"] = format_checksummed_account(&account).into();
    output.print_result(&result)
}

async fn fetch_epoch(node: &NodeClient, epoch: Option<Epoch>) -> Result<Value, ClientError> {
    let (info, next) = match epoch {
        Some(epoch) => (node.get_epoch(epoch).await?, None),
        None => {
            let next = node.get_next_validators().await?;
            (node.get_epoch(next.current_epoch).await?, Some(next))
        }
    };
    let weights = node.get_weights(info.epoch).await?;
    let mut result = json!(info);
    result["min_forging_stake"] = json!(weights.min_forging_stake);
    result["always_signing_stake"] = json!(weights.always_signing_stake);
    if let Some(next) = next {
        result["frozen_set"] = json!(next.frozen);
        result["pending_set"] = json!(next.pending);
    }
    Ok(result)
}

pub async fn show_epoch(epoch: Option<Epoch>, nodes: &Nodes, output: &Output) -> Result<()> {
    output.print_result(&nodes.query(async |node| fetch_epoch(node, epoch).await).await?)
}

/// Whether the node has neither a signed checkpoint of its epoch nor, yet, a state hash instead.
fn is_hashing_state(status: &Status) -> bool {
    !status.is_ready
        && status.checkpoint_epoch.unwrap_or_default() < status.local_epoch
        && status.sync.get("trusted_hash").is_some_and(Value::is_null)
}

/// The inner error is an invalid response, after which no other node is asked.
async fn fetch_trusted_hash(node: &NodeClient) -> Result<(Status, Result<Hash>), ClientError> {
    let (mut status, deadline) = (node.get_status().await?, Instant::now() + STATE_HASH_TIMEOUT);
    while is_hashing_state(&status) && Instant::now() < deadline {
        tokio::time::sleep(STATE_HASH_TIMEOUT / 100).await;
        status = node.get_status().await?;
    }
    if status.local_epoch == Epoch(0) {
        return Ok((status, Ok(node.get_genesis().await?.compute_hash())));
    }
    let page = node.get_handoffs(status.local_epoch, 1, Duration::ZERO).await?;
    let handoff = page.handoffs.first().context("the node lacks its epoch's handoff");
    Ok((status, handoff.and_then(|handoff| Ok(handoff.decode()?.statement.compute_hash()))))
}

/// Parses a `--trusted-hash` for a verifier, which needs no state.
pub fn parse_statement_hash(text: &str) -> Result<Hash, TrustedHashError> {
    text.parse().map(|hash: TrustedHash| hash.statement_hash)
}

/// Needs no read barrier, so with `allow_not_ready` it works while the chain is stopped.
pub async fn show_trusted_hash(
    allow_not_ready: bool,
    nodes: &Nodes,
    output: &Output,
) -> Result<()> {
    // A recovery may lower the epoch and the height, so the newest block decides.
    let (status, hash) = nodes
        .select_chain()?
        .query_ready_node(fetch_trusted_hash, |(status, _)| status.timestamp_ms)
        .await?;
    let (epoch, statement_hash) = (status.local_epoch, hash?);
    // A ready node will soon have a signed checkpoint, for which the statement hash suffices.
    let hash = serde_json::from_value::<Option<TrustedHash>>(status.sync["trusted_hash"].clone())?
        .filter(|hash| hash.statement_hash == statement_hash && !status.is_ready)
        .unwrap_or(statement_hash.into());
    if let Some(reason) = &status.not_ready_reason {
        let message = format!("epoch {epoch} may have ended, since no --node is ready: {reason}");
        if !allow_not_ready {
            return Err(Exit::Unavailable.create_error(format!(
                "{message}. Pass --allow-not-ready only if the whole chain has stopped"
            )));
        }
        print_progress(format_args!("warning: {message}"));
    }
    output.print_result(&json!({
        "local_epoch": epoch,
        "last_block_timestamp_ms": status.timestamp_ms,
        "statement_hash": statement_hash,
        "trusted_hash": hash,
    }))
}
