//! The record's file under damage and misuse.

use handoff_remote_signer::protocol::{ConsensusRequest, Response};
use handoff_remote_signer::{RecordFile, SigningService};
use handoff_signer::Seed;
use handoff_types::{Epoch, Hash};

use crate::fixture::{Fixture, assert_refused, build_round, request_vote, send_request};

const BLOCK_BYTES: usize = 4096;

#[test]
fn neither_a_damaged_block_nor_a_torn_write_forgets_a_released_vote() {
    let (fixture, round) = (Fixture::new(), build_round(1, 0));
    let (path, [first, twin]) =
        (fixture.get_record_path(), [1, 2].map(|time| fixture.build_header(None, round, time)));
    let request_once =
        |path: &[_]| request_vote(&fixture.start_service(), fixture.build_prepare(path, None));
    assert!(matches!(request_once(&[&first]), Response::Signature(_)));
    let before = std::fs::read(&path).unwrap();
    for block_index in 0..4 {
        let mut bytes = before.clone();
        bytes[block_index * BLOCK_BYTES + 50] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert_refused(request_once(&[&twin]), "safety rules");
    }

    std::fs::write(&path, &before).unwrap();
    let second = fixture.build_header(Some(&first), build_round(1, 1), 3);
    assert!(matches!(request_once(&[&second]), Response::Signature(_)));
    let mut torn = std::fs::read(&path).unwrap();
    for (block, old_block) in torn.chunks_mut(BLOCK_BYTES).zip(before.chunks(BLOCK_BYTES)) {
        block[512..].copy_from_slice(&old_block[512..]);
    }
    std::fs::write(&path, torn).unwrap();
    assert_refused(request_once(&[&twin]), "safety rules");
}

#[test]
fn a_record_that_is_in_use_foreign_cut_or_destroyed_does_not_open() {
    let fixture = Fixture::new();
    let path = fixture.get_record_path();
    let assert_error = |result: std::io::Result<RecordFile>, expected: &str| {
        let message = result.err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let record = fixture.open_record().unwrap();
    assert_error(fixture.open_record(), "another signer is using it");
    drop(record);
    assert_error(RecordFile::open(&path, Hash([1; 32])), "belongs to genesis");
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..2 * BLOCK_BYTES]).unwrap();
    assert_error(fixture.open_record(), "expected 16384 bytes, found 8192");
    std::fs::write(&path, vec![0; bytes.len()]).unwrap();
    assert_error(fixture.open_record(), "every copy is damaged");
}

#[test]
fn a_signer_whose_record_is_deleted_or_replaced_releases_no_vote() {
    for is_replaced in [false, true] {
        let fixture = Fixture::new();
        let (service, path) = (fixture.start_service(), fixture.get_record_path());
        let bytes = std::fs::read(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        if is_replaced {
            std::fs::write(&path, bytes).unwrap();
        }
        let header = fixture.build_header(None, build_round(1, 0), 1);
        let request = fixture.build_prepare(&[&header], None).into();
        let request = ConsensusRequest::Vote { epoch: Epoch(0), request };
        let error = service.handle_consensus_requests(vec![request]).err().unwrap();
        assert!(error.to_string().contains("deleted, replaced"), "{error}");
    }
}

#[test]
fn a_sealed_signer_signs_only_seals_also_after_a_restart() {
    let (fixture, report_hash) = (Fixture::new(), Hash([1; 32]));
    let header = fixture.build_header(None, build_round(1, 0), 1);
    let mut service = fixture.start_service();
    for _ in 0..2 {
        let response = send_request(&service, ConsensusRequest::Seal { report_hash });
        let Response::Seals(seals) = response else { panic!("expected seals") };
        assert_eq!(seals[0].verify(&report_hash, &fixture.validators), Ok(()));
        assert!(seals[0].verify(&Hash([2; 32]), &fixture.validators).is_err());
        let response = request_vote(&service, fixture.build_prepare(&[&header], None));
        assert_refused(response, "has sealed the signer");
        drop(service);
        let seeds = [Seed::from_bytes([0; 32])];
        service =
            SigningService::new(&fixture.genesis.spec, fixture.open_record().unwrap(), &seeds);
        let response = request_vote(&service, fixture.build_prepare(&[&header], None));
        assert_refused(response, "has sealed the signer");
    }
}

#[test]
fn a_record_of_version_1_keeps_its_votes() {
    let fixture = Fixture::new();
    let [first, second] =
        [1, 2].map(|time_ms| fixture.build_header(None, build_round(1, 0), time_ms));
    request_vote(&fixture.start_service(), fixture.build_prepare(&[&first], None));
    let mut bytes = std::fs::read(fixture.get_record_path()).unwrap();
    for copy in bytes.chunks_mut(4096) {
        let (body, checksum) = copy.split_at_mut(4096 - 32);
        body[0] = 1;
        checksum.copy_from_slice(&handoff_crypto::hash_parts(&[body]).0);
    }
    std::fs::write(fixture.get_record_path(), bytes).unwrap();
    let response = request_vote(&fixture.start_service(), fixture.build_prepare(&[&second], None));
    assert_refused(response, "the safety rules forbid it");
}
