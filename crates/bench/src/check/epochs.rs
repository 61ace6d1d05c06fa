//! P1 and P3: the chain of epochs from genesis, and every response that names an epoch's key.

use std::sync::Arc;

use handoff_types::merkle::compute_proof_root;
use handoff_types::{
    ChainId, Epoch, EpochKey, Genesis, KeySession, Randomness, Receipt, SignedCheckpoint,
    SignedHandoff, ValidatorSet, ValidatorSetError,
};
use rayon::prelude::*;

use super::{Findings, Promise, require};
use crate::history::{EpochRecord, EpochResponse, History, Read, ReceiptResponse};

pub(super) fn check_epochs(genesis: &Genesis, history: &History, findings: &mut Findings) {
    let chain_id = genesis.spec.get_chain_id();
    let epochs = &history.epochs;
    let genesis_set_hash =
        genesis.spec.build_session().ok().map(|session| session.recipients.get_hash());
    let is_genesis = |EpochRecord { response, .. }: &EpochRecord| {
        Some(response.validator_set_hash) == genesis_set_hash
            && response.group_key == genesis.transcript.get_group_key()
    };
    require!(findings, P1, epochs.first().is_some_and(is_genesis), "epoch 0 is not the genesis");
    for (record, index) in epochs.iter().zip(0..) {
        let EpochResponse { epoch, validator_set_hash, .. } = record.response;
        require!(findings, P3, epoch == Epoch(index), "epoch {epoch} is served as epoch {index}");
        require!(
            findings,
            P1,
            build_set(record).is_ok_and(|set| set.get_hash() == validator_set_hash),
            "the validators of epoch {epoch} do not hash to {validator_set_hash}"
        );
    }
    check_handoffs(genesis, history, findings);
    check_versions(history, findings);

    let current =
        history.epoch_reads.iter().filter_map(|read| Some((read.node_index, read.response?)));
    let past = history.past_epochs.iter().map(|past| (past.node_index, past.response));
    for (node_index, response) in current.chain(past) {
        let expected = find_epoch(epochs, response.epoch).map(|record| record.response);
        require!(
            findings,
            P1,
            expected == Some(response),
            "node {node_index} reported {response:?}, but the final chain has {expected:?}"
        );
    }

    let verify_handoff =
        |pair: &[EpochRecord]| verify_transcript(chain_id, &pair[0], &pair[1]).err();
    for error in epochs.par_windows(2).filter_map(verify_handoff).collect::<Vec<_>>() {
        findings.add_violation(Promise::P3, format_args!("{error}"));
    }
    for signed in history.checkpoints.iter().chain(&history.page_checkpoints) {
        if let Err(error) = verify_checkpoint(chain_id, epochs, signed) {
            let epoch = signed.checkpoint.epoch;
            findings
                .add_violation(Promise::P3, format_args!("a checkpoint of epoch {epoch}: {error}"));
        }
    }
    for (node_index, position) in &history.malformed_receipts {
        let message = format_args!("node {node_index}, receipt of position {position}: malformed");
        findings.add_violation(Promise::P2, message);
    }
    let find_error =
        |response| verify_receipt(chain_id, epochs, response).err().map(|error| (response, error));
    for (response, error) in history.receipts.par_iter().filter_map(find_error).collect::<Vec<_>>()
    {
        let ReceiptResponse { node_index, position, .. } = response;
        let message = format_args!("node {node_index}, receipt of position {position}: {error}");
        findings.add_violation(Promise::P2, message);
    }
}

/// A handoff raises the protocol version by at most one, and a node without it stops serving.
fn check_versions(history: &History, findings: &mut Findings) {
    for [previous, record] in history.epochs.array_windows() {
        let (epoch, version) = (record.response.epoch, record.protocol_version);
        let previous = previous.protocol_version;
        require!(
            findings,
            P3,
            version == previous || version == previous.next(),
            "epoch {epoch} has protocol version {version} after {previous}"
        );
    }
    let last_version = history.epochs.last().map(|record| record.protocol_version);
    let is_activated = |record: &&EpochRecord| Some(record.protocol_version) == last_version;
    let Some(first_record) = history.epochs.iter().find(is_activated) else { return };
    let first_epoch = first_record.response.epoch;
    // A barrier in the previous epoch's tail ends in the first epoch's initial state, which needs no
    // block of that epoch. No barrier is in the tail once a later transaction is acknowledged.
    let acknowledged = history.submissions.iter().filter(|submission| {
        submission.acknowledgement.as_ref().is_some_and(|commit| commit.epoch >= first_epoch)
    });
    let tail_end_us = acknowledged.map(|submission| submission.finished_us).min();
    let is_outdated = |read: &&Read<_>| history.outdated_node_indices.contains(&read.node_index);
    for Read { node_index, sent_us, response, .. } in history.epoch_reads.iter().filter(is_outdated)
    {
        let Some(EpochResponse { epoch, .. }) = *response else { continue };
        require!(
            findings,
            P5,
            epoch <= first_epoch && tail_end_us.is_none_or(|end_us| *sent_us <= end_us),
            "node {node_index} served epoch {epoch} without its protocol version"
        );
    }
}

pub(super) fn find_epoch(epochs: &[EpochRecord], epoch: Epoch) -> Option<&EpochRecord> {
    epochs.get(usize::try_from(epoch.0).ok()?)
}

fn build_set(record: &EpochRecord) -> Result<Arc<ValidatorSet>, ValidatorSetError> {
    ValidatorSet::new(record.validators.clone()).map(Arc::new)
}

fn build_key(chain_id: ChainId, record: &EpochRecord) -> EpochKey {
    EpochKey { chain_id, epoch: record.response.epoch, group_key: record.response.group_key }
}

fn check_handoffs(genesis: &Genesis, history: &History, findings: &mut Findings) {
    let chain_id = genesis.spec.get_chain_id();
    let mut previous_hash = genesis.compute_hash();
    let mut handoffs = history.handoffs.iter();
    for pair in history.epochs.windows(2) {
        let (outgoing, incoming) = (&pair[0], &pair[1]);
        let epoch = incoming.response.epoch;
        let Some(SignedHandoff { statement, signature }) = handoffs.next() else {
            return findings
                .add_violation(Promise::P3, format_args!("epoch {epoch} has no handoff"));
        };
        require!(
            findings,
            P3,
            (statement.chain_id, statement.epoch, statement.previous_hash)
                == (chain_id, epoch, previous_hash),
            "expected the handoff to epoch {epoch} after {previous_hash}, found {statement:?}"
        );
        require!(
            findings,
            P3,
            build_key(chain_id, outgoing).verify(&statement.encode_message(), signature).is_ok(),
            "the handoff to epoch {epoch} is not signed by the previous group key"
        );
        require!(
            findings,
            P3,
            statement.transcript_hash == incoming.transcript.get_hash(),
            "the handoff to epoch {epoch} names another transcript than the epoch"
        );
        require!(
            findings,
            P1,
            (statement.validator_set_hash, statement.group_key)
                == (incoming.response.validator_set_hash, incoming.response.group_key),
            "the handoff to epoch {epoch} names another set or key than the epoch"
        );
        let positions = outgoing.freeze_position.map(|freeze_position| {
            [
                outgoing.start_position.0,
                freeze_position.0,
                statement.log_size,
                incoming.start_position.0,
            ]
        });
        require!(
            findings,
            P3,
            positions.is_some_and(|positions| positions.is_sorted()),
            "before epoch {epoch}, the positions of start, freeze, transcript and switch are \
             {positions:?}, expected ascending order"
        );
        previous_hash = statement.compute_hash();
    }
}

fn verify_transcript(
    chain_id: ChainId,
    outgoing: &EpochRecord,
    incoming: &EpochRecord,
) -> anyhow::Result<()> {
    let (epoch, transcript) = (incoming.response.epoch, &incoming.transcript);
    let dealers = transcript.get_dealers();
    let sum_stake = |is_counted: &dyn Fn(u16) -> bool| -> u128 {
        let members = outgoing.validators.iter().zip(0..).filter(|(_, index)| is_counted(*index));
        members.map(|(member, _)| u128::from(member.stake.0)).sum()
    };
    let (dealer_stake, total_stake) =
        (sum_stake(&|index| dealers.contains(&index)), sum_stake(&|_| true));
    anyhow::ensure!(
        dealer_stake * 2 > total_stake,
        "the dealers of epoch {epoch} hold {dealer_stake} of {total_stake} stake, expected over half"
    );
    anyhow::ensure!(
        transcript.get_group_key() == incoming.response.group_key,
        "the group key of epoch {epoch} is not that of its transcript"
    );
    let (dealers, recipients) = (build_set(outgoing)?, build_set(incoming)?);
    let session = KeySession::new(chain_id, epoch, incoming.anchor_hash, dealers, recipients);
    let result =
        session.build_dkg_session().verify_transcript(transcript, &mut Randomness::from_os());
    result
        .map_err(|error| anyhow::anyhow!("the transcript of epoch {epoch} is invalid: {error}"))?;
    Ok(())
}

fn verify_receipt(
    chain_id: ChainId,
    epochs: &[EpochRecord],
    response: &ReceiptResponse,
) -> anyhow::Result<()> {
    let Receipt { entry, proof, checkpoint: signed @ SignedCheckpoint { checkpoint, .. } } =
        &response.receipt;
    anyhow::ensure!(entry.position == response.position, "it proves position {}", entry.position);
    let leaf_hash = entry.compute_leaf_hash();
    let root = compute_proof_root(leaf_hash, entry.position.0, checkpoint.log_size, proof);
    anyhow::ensure!(root == Some(checkpoint.log_root), "the inclusion proof is invalid");
    verify_checkpoint(chain_id, epochs, signed)
}

fn verify_checkpoint(
    chain_id: ChainId,
    epochs: &[EpochRecord],
    SignedCheckpoint { checkpoint, signature }: &SignedCheckpoint,
) -> anyhow::Result<()> {
    let record = find_epoch(epochs, checkpoint.epoch)
        .ok_or_else(|| anyhow::anyhow!("epoch {} never started", checkpoint.epoch))?;
    Ok(build_key(chain_id, record).verify(&checkpoint.encode_message(), signature)?)
}
