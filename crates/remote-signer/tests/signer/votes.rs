//! Votes, timeouts and the handoffs that name the set of each epoch.

use std::sync::Arc;

use handoff_remote_signer::SigningService;
use handoff_remote_signer::protocol::{ConsensusRequest, EpochStart, Response};
use handoff_signer::{OnlineKeys, PrepareRequest, Seed, VoteRequest};
use handoff_types::{
    Certificate, Epoch, Hash, Round, Term, ValidatorSet, VoteKind, encode_timeout_message,
};

use crate::fixture::{
    Fixture, MINORITY, QUORUM, assert_refused, build_follow, build_round, request_vote,
    send_request,
};

const UNSAFE: &str = "the safety rules forbid it";
const INVALID: &str = "a certificate is invalid";

#[track_caller]
fn assert_signed(fixture: &Fixture, response: Response, message: &[u8]) {
    let Response::Signature(signature) = response else { panic!("expected a signature") };
    assert_eq!(signature, fixture.keys[0].expose_consensus_key().sign(message));
}

#[test]
fn one_of_two_conflicting_blocks_gets_a_vote_in_one_batch_and_after_a_restart() {
    let fixture = Fixture::new();
    let [first, twin] = [1, 2].map(|time| fixture.build_header(None, build_round(1, 0), time));
    let requests = [&first, &twin].map(|header| ConsensusRequest::Vote {
        epoch: Epoch(0),
        request: fixture.build_prepare(&[header], None).into(),
    });
    let mut responses = fixture.start_service().handle_consensus_requests(requests.into()).unwrap();
    assert_refused(responses.remove(1), UNSAFE);
    let message = first
        .compute_vote_target()
        .encode_message(VoteKind::Prepare, &fixture.build_genesis_domains());
    assert_signed(&fixture, responses.remove(0), &message);

    let service = fixture.start_service();
    let fork = fixture.build_header(Some(&twin), build_round(1, 1), 3);
    assert_refused(request_vote(&service, fixture.build_prepare(&[&twin], None)), UNSAFE);
    assert_refused(request_vote(&service, fixture.build_prepare(&[&twin, &fork], None)), UNSAFE);
    assert_refused(request_vote(&service, fixture.build_prepare(&[], None)), UNSAFE);

    // The signer missed the request for `second`, which the node has recorded as its last vote.
    let second = fixture.build_header(Some(&first), build_round(1, 1), 4);
    let third = fixture.build_header(Some(&second), build_round(1, 2), 5);
    let message = third
        .compute_vote_target()
        .encode_message(VoteKind::Prepare, &fixture.build_genesis_domains());
    let request = fixture.build_prepare(&[&first, &second, &third], None);
    assert_signed(&fixture, request_vote(&service, request), &message);
}

#[test]
fn only_a_quorum_moves_the_signer_to_another_branch() {
    let (fixture, round) = (Fixture::new(), build_round(1, 0));
    let (service, [first, twin]) =
        (fixture.start_service(), [1, 2].map(|time| fixture.build_header(None, round, time)));
    request_vote(&service, fixture.build_prepare(&[&first], None));
    let fork = fixture.build_header(Some(&twin), build_round(1, 1), 3);
    let mut forged = fixture.certify_block(&first, QUORUM);
    forged.quorum.target = twin.compute_vote_target();
    for certificate in [forged, fixture.certify_block(&twin, MINORITY)] {
        let prepare = fixture.build_prepare(&[&fork], Some(certificate.clone()));
        assert_refused(request_vote(&service, prepare), INVALID);
        assert_refused(request_vote(&service, VoteRequest::Commit(certificate.clone())), INVALID);
        let timeout = VoteRequest::Timeout { term: Term(1), highest: certificate, previous: None };
        assert_refused(request_vote(&service, timeout), INVALID);
    }
    let request = fixture.build_prepare(&[&fork], Some(fixture.certify_block(&twin, QUORUM)));
    assert!(matches!(request_vote(&service, request), Response::Signature(_)));

    let next_term = fixture.build_header(Some(&twin), build_round(2, 0), 4);
    let request_next_term = |timeout_signers, parent_signers| {
        let timeout = fixture.certify_timeout(Term(1), round, timeout_signers);
        let request = PrepareRequest {
            path: vec![next_term.clone()],
            highest: fixture.get_root_certificate(),
            justification: Some((timeout, fixture.certify_block(&twin, parent_signers))),
        };
        request_vote(&service, VoteRequest::Prepare(request.into()))
    };
    assert_refused(request_next_term(MINORITY, QUORUM), INVALID);
    assert_refused(request_next_term(QUORUM, MINORITY), INVALID);
    assert!(matches!(request_next_term(QUORUM, QUORUM), Response::Signature(_)));
}

#[test]
fn a_timeout_reports_the_lock_and_ends_the_term_across_restarts() {
    let fixture = Fixture::new();
    let first = fixture.build_header(None, build_round(1, 0), 1);
    let second = fixture.build_header(Some(&first), build_round(1, 1), 2);
    let lock = fixture.certify_block(&first, QUORUM);
    let request_once = |request| request_vote(&fixture.start_service(), request);
    let message =
        lock.get_target().encode_message(VoteKind::Commit, &fixture.build_genesis_domains());
    assert_signed(&fixture, request_once(VoteRequest::Commit(lock.clone())), &message);

    let build_timeout = |highest| VoteRequest::Timeout { term: Term(1), highest, previous: None };
    let response = request_once(build_timeout(fixture.get_root_certificate()));
    assert!(matches!(response, Response::Locked(reported) if *reported == lock));
    let message = encode_timeout_message(&fixture.build_genesis_domains(), Term(1), first.round);
    assert_signed(&fixture, request_once(build_timeout(lock.clone())), &message);

    assert_refused(request_once(fixture.build_prepare(&[&second], Some(lock))), UNSAFE);
    assert_refused(
        request_once(VoteRequest::Commit(fixture.certify_block(&second, QUORUM))),
        UNSAFE,
    );
}

#[test]
fn only_a_signed_handoff_starts_an_epoch() {
    let fixture = Fixture::new();
    let (service, genesis_hash) = (fixture.start_service(), fixture.genesis.compute_hash());
    let (next_key, start_hash) =
        (fixture.create_key(1, fixture.validators.clone(), 1), Hash([7; 32]));
    let statement = fixture.build_statement(&next_key, genesis_hash);
    let domains = fixture.build_domains(1, statement.compute_hash(), &Default::default());
    let handoff = fixture.sign_handoff(&fixture.genesis_key, statement.clone());
    let follow = |handoffs, start| send_request(&service, build_follow(handoffs, vec![start]));
    let request_timeout = || {
        let highest = Certificate::for_epoch_start(Epoch(1), start_hash);
        let request = VoteRequest::Timeout { term: Term(1), highest, previous: None }.into();
        send_request(&service, ConsensusRequest::Vote { epoch: Epoch(1), request })
    };
    let start = fixture.build_start(1, start_hash);
    let self_signed = fixture.sign_handoff(&next_key, statement);
    assert_refused(follow(vec![self_signed], start.clone()), "is invalid");
    assert_refused(follow(vec![handoff.clone(); 65], start.clone()), "at most 64");
    follow(Vec::new(), start.clone());
    assert_refused(request_timeout(), "the signer is in epoch 0");

    let alone = ValidatorSet::new(fixture.validators.get_members()[..1].to_vec()).unwrap();
    let false_set = EpochStart { validators: Arc::new(alone), ..start.clone() };
    assert_refused(follow(vec![handoff], false_set), "the validator set is");

    follow(Vec::new(), start);
    assert_refused(follow(Vec::new(), fixture.build_start(1, Hash([8; 32]))), "the start block is");
    let message = encode_timeout_message(&domains, Term(1), Round(0));
    assert_signed(&fixture, request_timeout(), &message);

    // The ending epoch has a record of its own.
    let first = fixture.build_header(None, build_round(1, 0), 1);
    let response = request_vote(&service, fixture.build_prepare(&[&first], None));
    assert!(matches!(response, Response::Signature(_)));
}

#[test]
fn a_false_start_block_gives_no_timeout_that_hides_the_lock_of_another_epoch() {
    let fixture = Fixture::new();
    let (service, genesis_hash) = (fixture.start_service(), fixture.genesis.compute_hash());
    let first = fixture.build_header(None, build_round(1, 0), 1);
    request_vote(&service, VoteRequest::Commit(fixture.certify_block(&first, QUORUM)));
    let next_key = fixture.create_key(1, fixture.validators.clone(), 1);
    let statement = fixture.build_statement(&next_key, genesis_hash);
    let handoffs = vec![fixture.sign_handoff(&fixture.genesis_key, statement)];
    let epochs = vec![fixture.build_start(1, genesis_hash)];
    send_request(&service, build_follow(handoffs, epochs));

    let highest = Certificate::for_epoch_start(Epoch(1), genesis_hash);
    let request = VoteRequest::Timeout { term: Term(1), highest, previous: None }.into();
    let response = send_request(&service, ConsensusRequest::Vote { epoch: Epoch(1), request });
    let Response::Signature(signature) = response else { panic!("expected a signature") };
    let message = encode_timeout_message(&fixture.build_genesis_domains(), Term(1), Round(0));
    assert_ne!(signature, fixture.keys[0].expose_consensus_key().sign(&message));
}

#[test]
fn a_timeout_needs_a_valid_certificate_that_its_term_has_begun() {
    let (fixture, root_round) = (Fixture::new(), build_round(0, 0));
    let service = fixture.start_service();
    let request_timeout = |signers: Option<_>| {
        let previous = signers.map(|signers| fixture.certify_timeout(Term(1), root_round, signers));
        let highest = fixture.get_root_certificate();
        request_vote(&service, VoteRequest::Timeout { term: Term(2), highest, previous })
    };
    assert_refused(request_timeout(None), UNSAFE);
    assert_refused(request_timeout(Some(MINORITY)), INVALID);
    assert!(matches!(request_timeout(Some(QUORUM)), Response::Signature(_)));
}

#[test]
fn a_key_that_is_removed_before_its_first_epoch_signs_in_that_epoch() {
    let fixture = Fixture::new();
    let seeds = [9, 0].map(|byte| Seed::from_bytes([byte; 32]));
    let service =
        SigningService::new(&fixture.genesis.spec, fixture.open_record().unwrap(), &seeds);
    // The second reload must not drop what the first has kept.
    service.set_seeds(&seeds[..1]);
    service.set_seeds(&seeds[..1]);
    let epochs = vec![fixture.build_start(0, fixture.genesis.compute_hash())];
    send_request(&service, build_follow(Vec::new(), epochs));
    let header = fixture.build_header(None, build_round(1, 0), 1);
    let response = request_vote(&service, fixture.build_prepare(&[&header], None));
    assert!(matches!(response, Response::Signature(_)));
}

/// Hands off from genesis to `validators`, and requests a timeout.
fn request_timeout_after_handoff(
    fixture: &Fixture,
    service: &SigningService,
    validators: Arc<ValidatorSet>,
) -> Response {
    let key = fixture.create_key(1, fixture.validators.clone(), 1);
    let mut statement = fixture.build_statement(&key, fixture.genesis.compute_hash());
    statement.validator_set_hash = validators.get_hash();
    let start_block_hash = statement.compute_hash();
    let handoffs = vec![fixture.sign_handoff(&fixture.genesis_key, statement)];
    let epochs = vec![EpochStart { validators, ..fixture.build_start(1, start_block_hash) }];
    send_request(service, build_follow(handoffs, epochs));
    let highest = Certificate::for_epoch_start(Epoch(1), start_block_hash);
    let request = VoteRequest::Timeout { term: Term(1), highest, previous: None };
    send_request(service, ConsensusRequest::Vote { epoch: Epoch(1), request: request.into() })
}

#[test]
fn an_older_key_that_is_removed_during_a_rotation_back_to_it_signs_in_the_next_epoch() {
    let [has_signed_with_key, has_signed_after_removal] = [0, 1].map(|removed_count| {
        let fixture = Fixture::new();
        let seeds = [9, 0].map(|byte| Seed::from_bytes([byte; 32]));
        let service =
            SigningService::new(&fixture.genesis.spec, fixture.open_record().unwrap(), &seeds);
        let epochs = vec![fixture.build_start(0, fixture.genesis.compute_hash())];
        send_request(&service, build_follow(Vec::new(), epochs));
        service.set_seeds(&seeds[removed_count..]);
        let mut members = fixture.validators.get_members().to_vec();
        members[0].keys = OnlineKeys::from_seed(&[9; 32]).public;
        let validators = Arc::new(ValidatorSet::new(members).unwrap());
        let response = request_timeout_after_handoff(&fixture, &service, validators);
        matches!(response, Response::Signature(_))
    });
    assert!(has_signed_with_key);
    assert!(has_signed_after_removal, "the signer has dropped the pending key");
}
