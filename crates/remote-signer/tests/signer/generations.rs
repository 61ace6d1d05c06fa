//! When a signer follows a recovery with a loss.

use std::time::{SystemTime, UNIX_EPOCH};

use handoff_remote_signer::SigningService;
use handoff_remote_signer::protocol::{ConsensusRequest, Response};
use handoff_signer::VoteRequest;
use handoff_types::{
    Certificate, Epoch, Generation, HandoffStatement, Hash, Lineage, RecoveryProof, Round,
    SignedHandoff, Term, encode_timeout_message,
};

use crate::fixture::{
    Fixture, QUORUM, assert_refused, build_follow, build_round, request_vote, send_request,
};

const REMEDY: &str = "replace signer.record";

fn build_lineage(branch_round: Round) -> Lineage {
    let generation = Generation {
        number: 5,
        parent_id: Hash::default(),
        plan_hash: Hash::default(),
        branch_epoch: Epoch(0),
        branch_rounds: [branch_round, Round(0)],
        log_size: 0,
        first_trusted_epoch: Epoch(1),
    };
    vec![generation].try_into().unwrap()
}

/// Returns `count` handoffs from genesis in the generation of `lineage`, and the first one's proof.
fn build_handoffs(
    fixture: &Fixture,
    lineage: &Lineage,
    count: u64,
    timestamp_ms: u64,
) -> (Vec<SignedHandoff>, RecoveryProof) {
    let create_key =
        |epoch| fixture.create_key(epoch, fixture.validators.clone(), epoch + lineage.get_number());
    let keys = Vec::from_iter((1..=count).map(create_key));
    let (mut handoffs, mut previous_hash) = (Vec::new(), fixture.genesis.compute_hash());
    for (signing_key, key) in [&fixture.genesis_key].into_iter().chain(&keys).zip(&keys) {
        let statement = fixture.build_statement(key, previous_hash);
        let transcript_hash = lineage.commit_to_transcript(statement.transcript_hash);
        let statement = HandoffStatement { transcript_hash, timestamp_ms, ..statement };
        previous_hash = statement.compute_hash();
        handoffs.push(fixture.sign_handoff(signing_key, statement));
    }
    let transcript_hash = keys[0].verified.get_transcript().get_hash();
    (handoffs.clone(), RecoveryProof { handoffs: handoffs[..1].to_vec(), transcript_hash })
}

/// Lets a signer follow three handoffs of `age_ms`, which a recovery discards, and restarts it.
fn start_on_discarded_history(fixture: &Fixture, age_ms: u64) -> SigningService {
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let (handoffs, _) = build_handoffs(fixture, &Lineage::default(), 3, now_ms - age_ms);
    let service = fixture.start_service();
    send_request(&service, build_follow(handoffs, vec![fixture.build_start(3, Hash([3; 32]))]));
    assert!(matches!(request_timeout(&service, 3, Hash([3; 32])), Response::Signature(_)));
    drop(service);
    fixture.start_service()
}

fn request_timeout(service: &SigningService, epoch: u64, start_block_hash: Hash) -> Response {
    let highest = Certificate::for_epoch_start(Epoch(epoch), start_block_hash);
    let request = VoteRequest::Timeout { term: Term(1), highest, previous: None }.into();
    send_request(service, ConsensusRequest::Vote { epoch: Epoch(epoch), request })
}

/// Returns the request of a node in epoch 2 of the recovered chain, and that epoch's statement hash.
fn build_recovered_follow(
    fixture: &Fixture,
    edit_proof: impl FnOnce(RecoveryProof) -> Option<RecoveryProof>,
) -> (ConsensusRequest, Hash) {
    let lineage = build_lineage(Round(0));
    let (handoffs, proof) = build_handoffs(fixture, &lineage, 2, 0);
    let (statement_hash, recovery_proof) =
        (handoffs[1].statement.compute_hash(), edit_proof(proof));
    let epochs = vec![fixture.build_start(2, Hash([2; 32]))];
    (ConsensusRequest::Follow { lineage, recovery_proof, handoffs, epochs }, statement_hash)
}

#[test]
fn a_signer_with_a_lost_handoff_follows_the_recovered_chain() {
    let fixture = Fixture::new();
    let service = start_on_discarded_history(&fixture, 0);
    let (follow, statement_hash) = build_recovered_follow(&fixture, Some);
    assert!(matches!(send_request(&service, follow.clone()), Response::Status(_)));
    let domains = fixture.build_domains(2, statement_hash, &build_lineage(Round(0)));
    let message = encode_timeout_message(&domains, Term(1), Round(0));
    let expected = fixture.keys[0].expose_consensus_key().sign(&message);
    let response = request_timeout(&service, 2, Hash([2; 32]));
    assert!(matches!(response, Response::Signature(actual) if actual == expected));

    // A repeated proof keeps the abandoned term, and the older generation stays refused.
    drop(service);
    let service = fixture.start_service();
    send_request(&service, follow);
    let mut header = fixture.build_header(None, build_round(1, 0), 1);
    (header.epoch, header.parent.target.block_hash) = (Epoch(2), Hash([2; 32]));
    let request = fixture.build_prepare(&[&header], None).into();
    let response = send_request(&service, ConsensusRequest::Vote { epoch: Epoch(2), request });
    assert_refused(response, "abandoned term 1");
    let response = send_request(&service, build_follow(Vec::new(), Vec::new()));
    assert_refused(response, "the node is in generation 0, and the signer in generation 5");
}

#[test]
fn a_signer_with_a_lost_handoff_names_its_record_without_a_valid_proof() {
    let fixture = Fixture::new();
    let service = start_on_discarded_history(&fixture, 0);
    let edits: [fn(RecoveryProof) -> Option<RecoveryProof>; 3] = [
        |_| None,
        |proof| Some(RecoveryProof { transcript_hash: Hash::default(), ..proof }),
        |mut proof| {
            proof.handoffs[0].statement.log_size += 1;
            Some(proof)
        },
    ];
    for edit_proof in edits {
        assert_refused(
            send_request(&service, build_recovered_follow(&fixture, edit_proof).0),
            REMEDY,
        );
    }
}

#[test]
fn a_key_proves_no_generation_after_its_trusting_period() {
    let fixture = Fixture::new();
    let age_ms = fixture.genesis.spec.parameters.trusting_period_ms;
    let service = start_on_discarded_history(&fixture, age_ms);
    assert_refused(send_request(&service, build_recovered_follow(&fixture, Some).0), REMEDY);
}

#[test]
fn an_unproven_generation_must_keep_the_lock() {
    let fixture = Fixture::new();
    let service = fixture.start_service();
    let locked = fixture.build_header(None, build_round(1, 0), 1);
    request_vote(&service, VoteRequest::Commit(fixture.certify_block(&locked, QUORUM)));
    let follow_generation = |branch_round| {
        let (lineage, handoffs, epochs) = (build_lineage(branch_round), Vec::new(), Vec::new());
        let request = ConsensusRequest::Follow { lineage, recovery_proof: None, handoffs, epochs };
        send_request(&service, request)
    };
    assert_refused(follow_generation(Round(0)), REMEDY);
    let response = follow_generation(locked.round);
    assert!(matches!(response, Response::Status(status) if status.generation_number == 5));
    let response = request_timeout(&service, 0, fixture.genesis.compute_hash());
    assert!(matches!(response, Response::Locked(lock) if lock.get_round() == locked.round));
}
