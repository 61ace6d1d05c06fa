//! Deterministic validators, genesis files and views.

use std::sync::Arc;

use handoff_crypto::{Transcript, hash_parts};
use handoff_signer::OnlineKeys;
use handoff_types::*;

const CHAIN_NAME: &str = "dkg-test";

/// Returns bytes that increase with `node`. Below 255, each of them is `node`.
fn get_node_bytes(node: usize) -> [u8; 32] {
    let mut bytes = [node.min(255) as u8; 32];
    if node >= 255 {
        bytes[24..].copy_from_slice(&(node as u64).to_be_bytes());
    }
    bytes
}

/// Accounts increase with `node`, so in a set of nodes `0..n` each node's index is its number.
pub fn get_account(node: usize) -> AccountId {
    PublicKey(get_node_bytes(node))
}

pub fn create_keys(node: usize) -> Arc<OnlineKeys> {
    Arc::new(OnlineKeys::from_seed(&get_node_bytes(node)))
}

pub fn create_spec(stakes: &[u64]) -> GenesisSpec {
    let (chain_id, mut randomness) = (ChainId::from_name(CHAIN_NAME), Randomness::from_seed(0));
    let validators = stakes.iter().enumerate().map(|(node, stake)| Registration {
        account: get_account(node),
        stake: Stake(*stake),
        keys: create_keys(node).prove_keys(&chain_id, &get_account(node), &mut randomness),
        address: "validator.test:1".into(),
    });
    GenesisSpec {
        format_version: GENESIS_FORMAT_VERSION,
        protocol_version: None,
        application: None,
        chain_name: CHAIN_NAME.into(),
        created_at_ms: 0,
        parameters: Parameters::default(),
        validators: validators.collect(),
        balances_hash: hash_balances(&[]),
    }
}

/// A node with stake 0 is not a member.
pub fn create_set(stakes: &[u64]) -> Arc<ValidatorSet> {
    let members = stakes.iter().enumerate().filter(|(_, stake)| **stake > 0);
    let members = members.map(|(node, stake)| Validator {
        account: get_account(node),
        stake: Stake(*stake),
        keys: create_keys(node).public.clone(),
        address: "validator.test:1".into(),
    });
    Arc::new(ValidatorSet::new(members.collect()).expect("the members are distinct"))
}

/// The view at the start of `session`'s epoch.
pub fn create_view(session: &KeySession, transcript: &Arc<Transcript>) -> EpochState {
    let summary = EpochSummary {
        epoch: session.epoch,
        validator_set_hash: session.recipients.get_hash(),
        group_key: transcript.get_group_key(),
        transcript_hash: transcript.get_hash(),
        anchor_hash: Hash::default(),
        handoff: None,
        start_position: Position(0),
        start_timestamp_ms: 0,
        freeze_position: None,
        freeze_timestamp_ms: None,
        transcript_timestamp_ms: None,
        suspended_accounts: Vec::new(),
    };
    EpochState {
        summary,
        session: session.clone(),
        transcript: transcript.clone(),
        start_block_hash: Hash::default(),
        first_leader: 0,
        phase: Phase::Active,
        leader_preference: handoff_types::LeaderPreference::for_whole_set(&session.recipients),
        protocol_version: Default::default(),
        support: Default::default(),
        ended_versions: Vec::new(),
        lineage: Default::default(),
    }
}

/// The view after `step`, which must match `view`.
pub fn apply_step(view: &EpochState, step: &ReconfigurationCommand) -> EpochState {
    match (&view.phase, step) {
        (Phase::Frozen { session }, ReconfigurationCommand::ReadyTranscript(ready)) => {
            let (session, transcript) = (session.clone(), ready.certified.transcript.clone());
            let readiness = Some(ready.readiness.clone());
            let statement = HandoffStatement {
                chain_id: session.chain_id,
                epoch: session.epoch,
                validator_set_hash: session.recipients.get_hash(),
                group_key: transcript.get_group_key(),
                transcript_hash: transcript.get_hash(),
                log_size: 0,
                log_root: Hash::default(),
                timestamp_ms: 0,
                previous_hash: Hash::default(),
            };
            EpochState {
                phase: Phase::KeyCommitted { session, transcript, statement, readiness },
                ..view.clone()
            }
        }
        (Phase::KeyCommitted { session, .. }, ReconfigurationCommand::ReadyTranscript(_)) => {
            let phase = Phase::Frozen { session: session.clone() };
            apply_step(&EpochState { phase, ..view.clone() }, step)
        }
        (Phase::KeyCommitted { session, transcript, .. }, _) => {
            let next = Arc::new(create_view(session, transcript));
            EpochState { phase: Phase::Switching { next, boundary: Height(0) }, ..view.clone() }
        }
        _ => panic!("the step does not match phase {}", view.phase.get_name()),
    }
}

pub fn create_checkpoint(view: &EpochState, height: Height) -> Checkpoint {
    Checkpoint {
        chain_id: view.session.chain_id,
        epoch: view.get_epoch(),
        height,
        block_hash: hash_parts(&[&height.0.to_le_bytes()]),
        log_size: 0,
        log_root: Hash::default(),
        state_root: Hash::default(),
        timestamp_ms: 0,
    }
}
