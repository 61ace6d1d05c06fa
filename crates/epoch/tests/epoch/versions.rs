//! Announcements, the selection of the next protocol version, and its confirmation.

use std::sync::Arc;

use handoff_epoch::{CommandError, verify_command};
use handoff_ledger::testing::{TestChain, build_parameters, derive_keys};
use handoff_signer::Signer;
use handoff_types::{
    Activation, Announcement, Announcements, Epoch, EpochState, ProtocolVersion,
    ReconfigurationCommand, SignatureCollector, Term, Threshold, decode, encode,
};

use crate::readiness::build_ready_transcript;

const V5: ProtocolVersion = ProtocolVersion::V5;
const NEXT: ProtocolVersion = V5.next();

fn start_chain() -> TestChain {
    let mut chain = TestChain::with_current_rules(0, build_parameters());
    chain.commit_block(Vec::new(), None);
    chain
}

/// The keys of seeds 0 to 3 are those of the validators.
fn build_announcements(chain: &TestChain, seeds: &[u64]) -> ReconfigurationCommand {
    let announce = |seed: &u64| derive_keys(*seed).create_announcement(chain.ledger.get_view());
    ReconfigurationCommand::Announcements(Announcements(seeds.iter().map(announce).collect()))
}

fn commit_announcements(chain: &mut TestChain, seeds: &[u64]) {
    chain.commit_block(Vec::new(), Some(build_announcements(chain, seeds)));
}

/// Returns a command with valid `Ready` signatures, and `signer_count` confirmations of `version`.
fn build_activation(
    chain: &mut TestChain,
    signer_count: u64,
    version: ProtocolVersion,
) -> Activation {
    let step = chain.prepare_step().unwrap();
    let certified = Arc::new(step.get_ready_transcript().unwrap().certified.clone());
    let session = chain.ledger.get_view().phase.get_session().unwrap();
    let ready = build_ready_transcript(session, &ReconfigurationCommand::Transcript(certified), 4);
    let transcript = &ready.certified.transcript;
    let message = session.encode_confirmation_message(&transcript.get_hash(), version);
    let mut collector = SignatureCollector::new(session.recipients.clone(), message);
    for keys in (0..signer_count).map(derive_keys) {
        let index = session.recipients.find_identity(&keys.public.identity_key).unwrap();
        collector
            .add_signature(index, keys.sign_confirmation(session, transcript, version).unwrap());
    }
    Activation { confirmations: collector.try_finish(Threshold::OneThird).unwrap(), ready }
}

fn verify_activation(chain: &TestChain, activation: Activation) -> Result<(), CommandError> {
    verify_command(chain.ledger.get_view(), &ReconfigurationCommand::Activation(activation.into()))
}

#[test]
fn an_announcement_is_valid_only_with_its_signature_and_in_its_epoch() {
    let mut chain = start_chain();
    let command = build_announcements(&chain, &[0, 1]);
    verify_command(chain.ledger.get_view(), &command).unwrap();
    let own = derive_keys(0).create_announcement(chain.ledger.get_view());
    let forged = Announcement { identity_key: derive_keys(1).public.identity_key, ..own };
    let forged = ReconfigurationCommand::Announcements(Announcements(vec![own, forged]));
    assert!(verify_command(chain.ledger.get_view(), &forged).is_err());
    chain.finish_epoch();
    assert!(verify_command(chain.ledger.get_view(), &command).is_err());
    assert!(decode::<Announcements>(&encode(&vec![own; 64])).is_ok());
    assert!(decode::<Announcements>(&encode(&vec![own; 65])).is_err());
}

#[test]
fn only_announcements_of_pending_members_before_the_freeze_count() {
    let mut chain = start_chain();
    commit_announcements(&mut chain, &[0, 1, 2, 2, 7]);
    assert_eq!(chain.ledger.get_view().support.announced_identities.len(), 3);
    chain.advance_phase();
    commit_announcements(&mut chain, &[3]);
    assert_eq!(chain.ledger.get_view().get_selected_version(), None);
    let activation = build_activation(&mut chain, 4, NEXT);
    assert!(matches!(verify_activation(&chain, activation), Err(CommandError::Unselected)));
    chain.finish_epoch();
    commit_announcements(&mut chain, &[3]);
    chain.advance_phase();
    assert_eq!(chain.ledger.get_view().get_selected_version(), None);
}

#[test]
fn an_activation_gets_a_vote_only_with_confirmations_of_the_selected_version_from_five_sixths() {
    let mut chain = start_chain();
    commit_announcements(&mut chain, &[0, 1, 2, 3]);
    chain.advance_phase();
    for (signer_count, version, expected) in [(4, NEXT, true), (3, NEXT, false), (4, V5, false)] {
        let activation = build_activation(&mut chain, signer_count, version);
        assert_eq!(verify_activation(&chain, activation).is_ok(), expected);
    }
    let mut activation = build_activation(&mut chain, 4, NEXT);
    activation.ready.readiness = activation.confirmations.clone();
    assert!(verify_activation(&chain, activation).is_err());
}

#[test]
fn the_first_transcript_decides_the_version() {
    for (is_activation_first, expected) in [(true, NEXT), (false, V5)] {
        let mut chain = start_chain();
        commit_announcements(&mut chain, &[0, 1, 2, 3]);
        chain.advance_phase();
        let activation = build_activation(&mut chain, 4, NEXT);
        let mut commands = [
            ReconfigurationCommand::ReadyTranscript(activation.ready.clone().into()),
            ReconfigurationCommand::Activation(activation.into()),
        ];
        commands.rotate_left(is_activation_first.into());
        for command in commands {
            chain.commit_block(Vec::new(), Some(command));
        }
        assert_eq!(chain.ledger.get_view().get_confirmed_version(), expected);
        chain.finish_epoch();
        chain.finish_epoch();
        assert_eq!(chain.ledger.get_view().protocol_version, expected);
    }
}

#[test]
fn each_block_has_the_version_of_its_epoch_and_each_state_names_it_in_fixed_bytes() {
    let mut chain = start_chain();
    chain.finish_epoch();
    commit_announcements(&mut chain, &[0, 1, 2, 3]);
    while chain.ledger.get_view().get_epoch() < Epoch(3) {
        let state = chain.ledger.get_view().clone();
        let expected = if state.get_epoch() == Epoch(1) { V5 } else { NEXT };
        chain.advance_phase();
        assert_eq!(chain.history.last().unwrap().0.get_protocol_version(&state), expected);
        let bytes = encode(&state);
        assert_eq!(bytes[..9], [255, 255, 255, 255, 255, 255, 255, 255, expected.0]);
        assert_eq!(EpochState::peek_protocol_version(&bytes[..9]), expected);
        assert_eq!(encode(&decode::<EpochState>(&bytes).unwrap()), bytes);
    }
    let actual = [0, 1, 2, 3].map(|epoch| chain.ledger.get_view().find_epoch_version(Epoch(epoch)));
    assert_eq!(actual, [ProtocolVersion::V4, V5, NEXT, NEXT]);
}

#[test]
fn a_genesis_starts_at_its_version_which_its_hash_covers() {
    let legacy = start_chain();
    let mut spec = legacy.genesis.spec.clone();
    let legacy_bytes = encode(&spec);
    spec.protocol_version = Some(NEXT);
    assert_eq!(encode(&spec), [legacy_bytes, vec![NEXT.0]].concat());
    let mut chain = TestChain::from_spec(spec.clone(), legacy.balances.clone());
    assert_eq!(chain.ledger.get_context().protocol_version, NEXT);
    chain.term = Term::FIRST;
    chain.commit_block(Vec::new(), None);
    chain.finish_epoch();
    assert_eq!(chain.ledger.get_view().protocol_version, NEXT);
    spec.protocol_version = Some(ProtocolVersion::V4);
    assert!(spec.build_session().is_err());
}
