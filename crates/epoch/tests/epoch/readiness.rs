//! `Ready` commits with the transcript, also on a chain that release 0.3.0 left in any phase.

use std::sync::Arc;

use handoff_epoch::{CommandError, match_command, verify_command};
use handoff_ledger::testing::{TestChain, build_parameters, derive_keys};
use handoff_signer::Signer;
use handoff_types::{
    Epoch, EpochState, KeySession, MultiSignature, Phase, ReadyTranscript, ReconfigurationCommand,
    SignatureCollector, Switch, Threshold, decode, encode,
};

/// Returns a frozen chain of four equal validators, and the transcript command of release 0.3.0.
fn start_frozen_chain() -> (TestChain, ReconfigurationCommand) {
    let mut chain = TestChain::new(0, build_parameters());
    chain.commit_block(Vec::new(), None);
    chain.advance_phase();
    let command = chain.prepare_step().unwrap();
    (chain, command)
}

/// Adds attestations and `ready_count` `Ready` signatures to the transcript of `legacy_command`.
pub fn build_ready_transcript(
    session: &KeySession,
    legacy_command: &ReconfigurationCommand,
    ready_count: u64,
) -> ReadyTranscript {
    let ReconfigurationCommand::Transcript(certified) = legacy_command else {
        panic!("expected a transcript command")
    };
    let (mut certified, hash) = ((**certified).clone(), certified.transcript.get_hash());
    let validators = &session.dealers;
    let mut attestations =
        SignatureCollector::new(validators.clone(), session.encode_attestation_message(&hash));
    let mut readiness =
        SignatureCollector::new(validators.clone(), session.encode_ready_message(&hash));
    for keys in (0..ready_count).map(derive_keys) {
        let index = validators.find_identity(&keys.get_public_keys().identity_key).unwrap();
        attestations
            .add_signature(index, keys.sign_attestation(session, &certified.transcript).unwrap());
        readiness.add_signature(index, keys.sign_ready(session, &certified.transcript).unwrap());
    }
    certified.attestations = attestations.try_finish(Threshold::OneThird).unwrap();
    ReadyTranscript { certified, readiness: readiness.try_finish(Threshold::OneThird).unwrap() }
}

fn wrap_command(ready: &ReadyTranscript) -> ReconfigurationCommand {
    ReconfigurationCommand::ReadyTranscript(Arc::new(ready.clone()))
}

fn build_switch(chain: &mut TestChain, readiness: &MultiSignature) -> ReconfigurationCommand {
    let Some(ReconfigurationCommand::Switch(switch)) = chain.prepare_step() else {
        panic!("expected a switch")
    };
    let switch = Switch { handoff: switch.handoff.clone(), readiness: readiness.clone() };
    ReconfigurationCommand::Switch(Arc::new(switch))
}

#[test]
fn a_transcript_gets_a_vote_only_with_ready_from_more_than_two_thirds() {
    let (chain, legacy_command) = start_frozen_chain();
    let state = chain.ledger.get_view();
    let build =
        |count| build_ready_transcript(state.phase.get_session().unwrap(), &legacy_command, count);
    verify_command(state, &wrap_command(&build(3))).unwrap();
    assert!(verify_command(state, &wrap_command(&build(2))).is_err());
    let mut ready = build(3);
    ready.readiness = build(4).certified.attestations;
    assert!(verify_command(state, &wrap_command(&ready)).is_err());
    let legacy_command = ReconfigurationCommand::Transcript(Arc::new(ready.certified));
    assert!(matches!(verify_command(state, &legacy_command), Err(CommandError::Readiness)));
}

#[test]
fn a_legacy_transcript_is_committed_again_with_ready_and_keeps_its_statement() {
    let (mut chain, legacy_command) = start_frozen_chain();
    chain.commit_block(Vec::new(), Some(legacy_command.clone()));
    let state = chain.ledger.get_view().clone();
    let Phase::KeyCommitted { session, transcript, statement, readiness: None } = &state.phase
    else {
        panic!("expected a committed key without readiness")
    };
    assert_eq!(encode(&state.phase), encode(&(2u8, session, transcript, statement)));
    let ready = build_ready_transcript(session, &legacy_command, 3);
    let switch = build_switch(&mut chain, &ready.readiness);
    assert!(matches!(verify_command(&state, &switch), Err(CommandError::Readiness)));

    let mut other = ready.clone();
    other.certified.transcript = state.transcript.clone();
    assert!(match_command(&state, &wrap_command(&other)).is_err());

    verify_command(&state, &wrap_command(&ready)).unwrap();
    chain.time_ms += 1000;
    chain.commit_block(Vec::new(), Some(wrap_command(&ready)));
    let state: EpochState = decode(&encode(chain.ledger.get_view())).unwrap();
    assert!(match_command(&state, &wrap_command(&ready)).is_err());
    assert!(verify_command(&state, &build_switch(&mut chain, &MultiSignature::default())).is_err());
    verify_command(&state, &switch).unwrap();
    chain.commit_block(Vec::new(), Some(switch));
    assert_eq!(chain.ledger.get_view().get_epoch(), Epoch(1));
}
