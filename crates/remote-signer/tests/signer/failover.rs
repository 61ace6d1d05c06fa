//! The record that a node offers, and the one that the holder of a lease gets.

use handoff_remote_signer::SigningService;
use handoff_remote_signer::protocol::{ConsensusRequest, Lease, NodeRole, Response};
use handoff_signer::{Seed, VoteRequest};
use handoff_types::{Epoch, Hash, SafetyRecord, Term, VotingRecord};

use crate::fixture::{
    Fixture, MINORITY, QUORUM, assert_refused, build_round, request_vote, send_request,
};

fn build_record(fixture: &Fixture, voting: VotingRecord) -> SafetyRecord {
    let covered_keys = Some(vec![fixture.keys[0].public.identity_key]);
    SafetyRecord { epochs: [voting, VotingRecord::default()], covered_keys, ..Default::default() }
}

fn offer_record(
    service: &SigningService,
    generation_number: u64,
    record: SafetyRecord,
) -> Response {
    send_request(
        service,
        ConsensusRequest::OfferRecord { generation_number, record: record.into() },
    )
}

fn grant_lease(service: &SigningService) -> Lease {
    service.grant_lease(NodeRole::Standby, true).unwrap()
}

#[test]
fn an_offer_forbids_what_the_node_has_promised_and_its_hash_is_no_anchor() {
    let fixture = Fixture::new();
    let service = fixture.start_service();
    let locked = fixture.build_header(None, build_round(1, 0), 1);
    let voted = fixture.build_header(Some(&locked), build_round(1, 1), 1);
    let lock = fixture.certify_block(&locked, QUORUM);
    let voting = VotingRecord {
        last_voted_round: voted.round,
        last_voted_hash: voted.compute_hash(),
        lock: Some(lock.clone()),
        ..Default::default()
    };
    offer_record(&service, 0, build_record(&fixture, voting.clone()));
    let expected =
        build_record(&fixture, VotingRecord { last_voted_hash: Hash::default(), ..voting });
    let lease = grant_lease(&service);
    assert_eq!((lease.record, lease.is_record_current), (Some(expected), true));

    let conflicting = fixture.build_header(Some(&locked), voted.round, 2);
    let request = fixture.build_prepare(&[&conflicting], Some(lock.clone()));
    assert_refused(request_vote(&service, request), "the safety rules forbid it");
    let highest = fixture.get_root_certificate();
    let timeout = VoteRequest::Timeout { term: Term(1), highest, previous: None };
    assert!(matches!(request_vote(&service, timeout), Response::Locked(known) if *known == lock));
    let child = fixture.build_header(Some(&voted), build_round(1, 2), 1);
    let request = fixture.build_prepare(&[&child], None);
    assert_refused(request_vote(&service, request), "the safety rules forbid it");
    let request = fixture.build_prepare(&[&child], Some(fixture.certify_block(&voted, QUORUM)));
    assert!(matches!(request_vote(&service, request), Response::Signature(_)));
}

#[test]
fn an_offer_with_a_false_lock_generation_or_epoch_changes_nothing() {
    let fixture = Fixture::new();
    let service = fixture.start_service();
    let header = fixture.build_header(None, build_round(1, 0), 1);
    let lock = Some(fixture.certify_block(&header, MINORITY));
    let empty = build_record(&fixture, VotingRecord::default());
    let mut next_epoch = empty.clone();
    next_epoch.epochs[1].abandoned_term = Term(9);
    for (generation_number, record, expected) in [
        (0, build_record(&fixture, VotingRecord { lock, ..Default::default() }), "is invalid"),
        (1, empty.clone(), "generation 1"),
        (0, SafetyRecord { first_epoch: Epoch(9), ..empty }, "epoch 9"),
        (0, next_epoch, "epoch 1"),
    ] {
        assert_refused(offer_record(&service, generation_number, record), expected);
    }
    let lease = grant_lease(&service);
    let expected = SafetyRecord { covered_keys: Some(Vec::new()), ..Default::default() };
    assert_eq!((lease.record, lease.is_record_current), (Some(expected), false));
}

#[test]
fn a_restart_keeps_the_lease_number_and_the_covered_keys_but_needs_another_offer() {
    let fixture = Fixture::new();
    let service = fixture.start_service();
    assert_eq!(service.grant_lease(NodeRole::Starting, true).unwrap().record, None);
    offer_record(&service, 0, build_record(&fixture, VotingRecord::default()));
    let lease = grant_lease(&service);
    drop(service);
    let service = fixture.start_service();
    let role = NodeRole::Active { lease_number: lease.number };
    let expected = Lease { is_record_current: false, ..lease };
    assert_eq!(service.grant_lease(role, true).unwrap(), expected);
    assert!(grant_lease(&service).number > expected.number);

    for seed_byte in [9, 0] {
        service.set_seeds(&[Seed::from_bytes([seed_byte; 32])]);
    }
    assert_eq!(grant_lease(&service).record.unwrap().covered_keys, Some(Vec::new()));
}

#[test]
fn a_record_covers_no_key_before_an_offer_or_after_the_loss_of_a_slot() {
    let fixture = Fixture::new();
    let count_covered_keys =
        || match send_request(&fixture.start_service(), ConsensusRequest::CoveredKeys) {
            Response::CoveredKeys(keys) => keys.len(),
            _ => panic!("expected covered keys as the response"),
        };
    assert_eq!(count_covered_keys(), 0);
    for round in [build_round(1, 0), build_round(1, 1)] {
        let voting = VotingRecord { last_voted_round: round, ..Default::default() };
        offer_record(&fixture.start_service(), 0, build_record(&fixture, voting));
    }
    assert_eq!(count_covered_keys(), 1);

    let bytes = std::fs::read(fixture.get_record_path()).unwrap();
    for slot in [0..bytes.len() / 2, bytes.len() / 2..bytes.len()] {
        let mut damaged = bytes.clone();
        damaged[slot].fill(0);
        std::fs::write(fixture.get_record_path(), damaged).unwrap();
        assert_eq!(count_covered_keys(), 0);
    }
}
