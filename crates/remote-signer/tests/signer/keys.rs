//! Attestations, `Ready`, endorsements and checkpoints.

use std::sync::Arc;

use handoff_remote_signer::SigningService;
use handoff_remote_signer::protocol::{DkgRequest, Response};
use handoff_types::{
    Checkpoint, Epoch, HandoffStatement, Hash, Height, KeySession, Randomness, ValidatorSet,
};

use crate::fixture::{Fixture, Key, MINORITY, QUORUM, assert_refused};

/// Starts the signer, and loads `keys` into it.
fn start_service(fixture: &Fixture, keys: &[&Key]) -> SigningService {
    let service = fixture.start_service();
    for key in keys {
        let response = service.handle_dkg_request(key.build_load_request()).unwrap();
        assert!(matches!(response, Response::TranscriptLoaded));
    }
    service
}

/// Asserts that the response and the shares of two other validators give a signature on `message`.
fn assert_partial_signature(fixture: &Fixture, response: Response, message: &[u8]) {
    let Response::PartialSignature(own) = response else { panic!("expected a partial signature") };
    let verified = &fixture.genesis_key.verified;
    let [second, third] = [1, 2].map(|index| {
        let shares = verified.decrypt_shares(index, fixture.keys[index].expose_decryption_key());
        shares.unwrap().sign(message, &mut Randomness::from_seed(0))
    });
    verified.combine(message, &[(0, &own), (1, &second), (2, &third)]).unwrap();
}

#[test]
fn only_a_valid_transcript_of_the_trusted_dealers_is_signed() {
    let fixture = Fixture::new();
    let (service, key) =
        (fixture.start_service(), fixture.create_key(1, fixture.validators.clone(), 1));
    let send_request = |request| service.handle_dkg_request(request).unwrap();
    assert!(matches!(
        send_request(DkgRequest::Ready(key.get_id())),
        Response::MissingTranscript(_)
    ));

    let alone = ValidatorSet::new(fixture.validators.get_members()[..1].to_vec()).unwrap();
    assert_refused(
        send_request(fixture.create_key(1, Arc::new(alone), 2).build_load_request()),
        "dealers",
    );
    let late_key = fixture.create_key(2, fixture.validators.clone(), 3);
    assert_refused(send_request(late_key.build_load_request()), "the signer is in epoch 0");
    let transcript = key.verified.get_transcript().clone();
    let session = KeySession { session_id: Hash([1; 32]), ..key.session.clone() };
    assert_refused(send_request(DkgRequest::LoadTranscript { session, transcript }), "is invalid");

    send_request(key.build_load_request());
    let hash = key.verified.get_transcript().get_hash();
    let version = handoff_types::ProtocolVersion::NEWEST;
    assert_refused(
        send_request(DkgRequest::Confirmation(key.get_id(), version.next())),
        "is outdated",
    );
    for (request, message) in [
        (DkgRequest::Ready(key.get_id()), key.session.encode_ready_message(&hash)),
        (
            DkgRequest::Confirmation(key.get_id(), version),
            key.session.encode_confirmation_message(&hash, version),
        ),
        (DkgRequest::Attestation(key.get_id()), key.session.encode_attestation_message(&hash)),
    ] {
        let expected = fixture.keys[0].expose_consensus_key().sign(&message);
        assert!(matches!(send_request(request), Response::Signature(actual) if actual == expected));
    }
}

#[test]
fn one_statement_is_endorsed_in_an_epoch_and_only_with_a_ready_quorum() {
    let fixture = Fixture::new();
    let [first, second] =
        [1, 2].map(|seed| fixture.create_key(1, fixture.validators.clone(), seed));
    let endorse = |next_key: &Key, statement: &HandoffStatement, signers| {
        let hash = next_key.verified.get_transcript().get_hash();
        let request = DkgRequest::Endorsement {
            key: fixture.genesis_key.get_id(),
            next_key: next_key.get_id(),
            statement: statement.clone(),
            readiness: fixture
                .sign_together(&next_key.session.encode_ready_message(&hash), signers),
        };
        let service = start_service(&fixture, &[&fixture.genesis_key, next_key]);
        service.handle_dkg_request(request).unwrap()
    };
    let [statement, other] =
        [&first, &second].map(|key| fixture.build_statement(key, fixture.genesis.compute_hash()));
    assert_refused(endorse(&first, &statement, MINORITY), "a certificate is invalid");
    for wrong in [
        HandoffStatement { group_key: other.group_key, ..statement.clone() },
        HandoffStatement { validator_set_hash: Hash([1; 32]), ..statement.clone() },
        HandoffStatement { previous_hash: Hash([1; 32]), ..statement.clone() },
        HandoffStatement { epoch: Epoch(2), ..statement.clone() },
    ] {
        assert_refused(endorse(&first, &wrong, QUORUM), "the statement is");
    }
    for _ in 0..2 {
        let response = endorse(&first, &statement, QUORUM);
        assert_partial_signature(&fixture, response, &statement.encode_message());
        assert_refused(endorse(&second, &other, QUORUM), "another handoff statement");
    }
}

#[test]
fn checkpoints_rise_and_use_only_the_trusted_key() {
    let fixture = Fixture::new();
    let sign = |key: &Key, checkpoint: &Checkpoint| {
        let request = DkgRequest::Checkpoint { key: key.get_id(), checkpoint: checkpoint.clone() };
        start_service(&fixture, &[key]).handle_dkg_request(request).unwrap()
    };
    let checkpoint = Checkpoint {
        chain_id: fixture.chain_id,
        epoch: Epoch(0),
        height: Height(5),
        block_hash: Hash([1; 32]),
        log_size: 0,
        log_root: Hash::default(),
        state_root: Hash::default(),
        timestamp_ms: 0,
    };
    let key = &fixture.genesis_key;
    for _ in 0..2 {
        assert_partial_signature(&fixture, sign(key, &checkpoint), &checkpoint.encode_message());
    }
    let twin = Checkpoint { state_root: Hash([2; 32]), ..checkpoint.clone() };
    assert_refused(sign(key, &twin), "another checkpoint");
    assert_refused(sign(key, &Checkpoint { height: Height(4), ..twin }), "another checkpoint");

    let early = Checkpoint { epoch: Epoch(1), height: Height(6), ..checkpoint };
    assert_refused(sign(key, &early), "is for epoch 1");
    let candidate = fixture.create_key(1, fixture.validators.clone(), 1);
    assert_refused(sign(&candidate, &early), "the signer is in epoch 0");
}
