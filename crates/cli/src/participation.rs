//! `handoff participation` and `handoff verify-conflicts`.

use std::path::Path;

use anyhow::Result;
use handoff_client::api::{ConflictProof, Participation};
use handoff_node::files::read_json;
use handoff_types::{ChainId, ConflictingVotes, Epoch, ValidatorSet, decode};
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
    (chain_id, epoch): (&ChainId, Epoch),
    validators: &ValidatorSet,
) -> Result<()> {
    let votes: ConflictingVotes = decode(&proof.votes)?;
    let (signed_epoch, round) = (votes.get_epoch(), votes.get_round());
    let account = votes.verify(chain_id, validators)?;
    anyhow::ensure!(
        (account, signed_epoch, round) == (proof.account, epoch, proof.round),
        "its votes are of account {account}, epoch {signed_epoch} and round {round}"
    );
    Ok(())
}

/// Trusts `nodes` for the chain id and the epoch's set, and trusts nothing in the file at `path`.
pub async fn verify_conflicts(path: &Path, nodes: &Nodes, output: &Output) -> Result<()> {
    let Participation { epoch, conflicts, .. } = read_json(path)?;
    if conflicts.is_empty() {
        return Err(Exit::VerificationFailed.create_error("the file has no conflicts"));
    }
    let chain_id = nodes.query(async |node| node.get_status().await).await?.chain_id;
    let members = nodes.query(async |node| node.get_epoch(epoch).await).await?.validators;
    let validators = ValidatorSet::new(members)?;
    for proof in &conflicts {
        verify_proof(proof, (&chain_id, epoch), &validators).map_err(|error| {
            let message = format!("the proof against {} is invalid: {error}", proof.account);
            Exit::VerificationFailed.create_error(message)
        })?;
    }
    output.print_result(&json!({ "epoch": epoch, "verified": summarize_conflicts(&conflicts) }))
}
