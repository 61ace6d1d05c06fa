//! `handoff participation` and `handoff verify-conflicts`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use handoff_client::api::{ConflictProof, Participation};
use handoff_node::files::read_json;
use handoff_types::{ConflictingVotes, Epoch, GenesisSpec, Hash, ValidatorSet, decode};
use serde_json::{Value, json};

use crate::exit::Exit;
use crate::nodes::Nodes;
use crate::output::Output;

fn summarize_conflicts(proofs: &[ConflictProof]) -> Value {
    proofs.iter().map(|proof| json!({ "account": proof.account, "round": proof.round })).collect()
}

/// The text output lists the lowest `vote_fraction` first.
pub async fn show_participation(
    epoch: Option<Epoch>,
    nodes: &Nodes,
    output: &Output,
) -> Result<()> {
    let record = nodes.query(async |node| match epoch {
        Some(epoch) => node.get_participation(epoch).await,
        None => node.get_participation(node.get_status().await?.local_epoch).await,
    });
    let mut record = record.await?;
    let result = json!(record);
    record.validators.sort_by(|first, second| {
        first.vote_fraction.unwrap_or(1.0).total_cmp(&second.vote_fraction.unwrap_or(1.0))
    });
    let mut summary = json!(record);
    summary["conflicts"] = summarize_conflicts(&record.conflicts);
    summary["note"] = json!(
        "the fractions are this node's observation; a healthy validator can have a \
         certified_fraction of 0 and has_dealt false"
    );
    output.print_with_summary(&result, &summary)
}

fn verify_proof(
    proof: &ConflictProof,
    (spec, epoch, statement_hash): (&GenesisSpec, Epoch, Hash),
    validators: &ValidatorSet,
) -> Result<()> {
    let votes: ConflictingVotes = decode(&proof.votes)?;
    let (signed_epoch, round) = (votes.get_epoch(), votes.get_round());
    let account = votes.verify(spec.find_unique_chain_id(), statement_hash, validators)?;
    anyhow::ensure!(
        (account, signed_epoch, round) == (proof.account, epoch, proof.round),
        "its votes are of account {account}, epoch {signed_epoch} and round {round}"
    );
    Ok(())
}

/// Trusts `nodes` for the genesis and the epoch's statement and set, and trusts nothing in the file at `path`.
pub async fn verify_conflicts(path: &Path, nodes: &Nodes, output: &Output) -> Result<()> {
    let Participation { epoch, conflicts, .. } = read_json(path)?;
    if conflicts.is_empty() {
        return Err(Exit::VerificationFailed.create_error("the file has no conflicts"));
    }
    let genesis = nodes.query(async |node| node.get_genesis().await).await?;
    let statement_hash = match epoch {
        Epoch(0) => genesis.compute_hash(),
        _ => {
            let page =
                nodes.query(async |node| node.get_handoffs(epoch, 1, Duration::ZERO).await).await?;
            let handoff =
                page.handoffs.first().ok_or_else(|| anyhow!("epoch {epoch} has not begun"))?;
            handoff.decode()?.statement.compute_hash()
        }
    };
    let members = nodes.query(async |node| node.get_epoch(epoch).await).await?.validators;
    let validators = ValidatorSet::new(members)?;
    for proof in &conflicts {
        verify_proof(proof, (&genesis.spec, epoch, statement_hash), &validators).map_err(
            |error| {
                let message = format!("the proof against {} is invalid: {error}", proof.account);
                Exit::VerificationFailed.create_error(message)
            },
        )?;
    }
    output.print_result(&json!({ "epoch": epoch, "verified": summarize_conflicts(&conflicts) }))
}
