//! Requests to a remote signer that has voted for one block, and responses to its node. The first
//! byte selects which.

use std::sync::LazyLock;

use handoff_remote_signer::protocol::{ConsensusRequest, DkgRequest, Request, Response};
use handoff_signer::{PrepareRequest, VoteRequest};
use handoff_types::{
    Certificate, Checkpoint, Epoch, Generation, Hash, Header, Height, RecoveryProof, Round, Term,
    decode, encode,
};

use crate::limit_allocation;
use crate::signer_fixture::{Fixture, Key, QUORUM, build_round, request_vote};

struct History {
    fixture: Fixture,
    voted: Header,
    /// No other certificate of a block is valid.
    certificate: Certificate,
    next_key: Key,
    /// The content of the record's file after the vote.
    record: Vec<u8>,
}

static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let fixture = Fixture::new();
    let voted = fixture.build_header(None, build_round(1, 0), 1);
    request_vote(&fixture.start_service(), fixture.build_prepare(&[&voted], None));
    History {
        certificate: fixture.certify_block(&voted, QUORUM),
        next_key: fixture.create_key(1, fixture.validators.clone(), 1),
        record: std::fs::read(fixture.get_record_path()).unwrap(),
        voted,
        fixture,
    }
});

fn check_signed_vote(request: &VoteRequest) {
    let History { fixture, voted, certificate, .. } = &*HISTORY;
    match request {
        VoteRequest::Prepare(request) => {
            let mut path = request.path.iter().rev();
            let mut header = path.next().unwrap();
            assert!(header.round > voted.round);
            while header.get_parent_hash() != voted.compute_hash() {
                let parent = path.next().expect("the block descends from the last vote");
                assert_eq!(header.get_parent_hash(), parent.compute_hash());
                header = parent;
            }
        }
        VoteRequest::Complaint { .. } => {}
        VoteRequest::Commit(signed) => assert_eq!(signed, certificate),
        VoteRequest::Timeout { highest, .. } => {
            assert!(highest == certificate || *highest == fixture.get_root_certificate());
        }
    }
}

fn check_request(request: Request) {
    let History { fixture, next_key, record, .. } = &*HISTORY;
    std::fs::write(fixture.get_record_path(), record).unwrap();
    let service = fixture.start_service();
    match request {
        Request::Consensus(request) => {
            let responses = service.handle_consensus_requests(vec![request.clone()]).unwrap();
            if let (ConsensusRequest::Vote { request, .. }, [Response::Signature(_)]) =
                (request, &responses[..])
            {
                check_signed_vote(&request);
            }
        }
        Request::Failover(_) => {}
        Request::Dkg(request) => {
            for key in [&fixture.genesis_key, next_key] {
                service.handle_dkg_request(key.build_load_request()).unwrap();
            }
            let response = service.handle_dkg_request(*request.clone()).unwrap();
            if let (DkgRequest::Endorsement { statement, .. }, Response::PartialSignature(_)) =
                (*request, response)
            {
                assert_eq!(statement.group_key, next_key.verified.get_group_key());
            }
        }
    }
}

pub fn check_message(input: &[u8]) {
    match input {
        [0, bytes @ ..] => {
            limit_allocation(input, || decode(bytes)).into_iter().for_each(check_request)
        }
        [1, bytes @ ..] => drop(limit_allocation(input, || decode::<Response>(bytes))),
        _ => {}
    }
}

pub fn list_messages() -> Vec<Vec<u8>> {
    let History { fixture, voted, certificate, next_key, .. } = &*HISTORY;
    let justified = PrepareRequest {
        path: vec![fixture.build_header(Some(voted), build_round(2, 0), 2)],
        highest: certificate.clone(),
        justification: Some((
            fixture.certify_timeout(Term(1), voted.round, QUORUM),
            certificate.clone(),
        )),
    };
    let votes = [
        fixture.build_prepare(
            &[voted, &fixture.build_header(Some(voted), build_round(1, 1), 2)],
            None,
        ),
        VoteRequest::Prepare(justified.into()),
        VoteRequest::Commit(certificate.clone()),
        VoteRequest::Timeout { term: Term(1), highest: certificate.clone(), previous: None },
    ];
    let statement = fixture.build_statement(next_key, fixture.genesis.compute_hash());
    let handoffs = vec![fixture.sign_handoff(&fixture.genesis_key, statement.clone())];
    let generation = Generation {
        number: 1,
        parent_id: Hash::default(),
        plan_hash: Hash::default(),
        branch_epoch: Epoch(0),
        branch_rounds: [voted.round, Round(0)],
        log_size: 0,
        first_trusted_epoch: Epoch(1),
    };
    let follow = ConsensusRequest::Follow {
        lineage: vec![generation].try_into().unwrap(),
        recovery_proof: Some(RecoveryProof {
            handoffs: handoffs.clone(),
            transcript_hash: statement.transcript_hash,
        }),
        handoffs,
        epochs: vec![fixture.build_start(1, Hash([1; 32]))],
    };
    let consensus =
        votes.map(|vote| ConsensusRequest::Vote { epoch: Epoch(0), request: vote.into() });
    let consensus = consensus.into_iter().chain([
        follow,
        ConsensusRequest::IdentityKeys,
        ConsensusRequest::SignedVotes,
        ConsensusRequest::CoveredKeys,
    ]);

    let (key, next_id) = (fixture.genesis_key.get_id(), next_key.get_id());
    let ready_message = next_key.session.encode_ready_message(&statement.transcript_hash);
    let readiness = fixture.sign_together(&ready_message, QUORUM);
    let checkpoint = Checkpoint {
        chain_id: fixture.chain_id,
        epoch: Epoch(0),
        height: Height(1),
        block_hash: voted.compute_hash(),
        log_size: 0,
        log_root: Hash::default(),
        state_root: Hash::default(),
        timestamp_ms: 0,
    };
    let dkg = [
        next_key.build_load_request(),
        DkgRequest::Ready(next_id),
        DkgRequest::Checkpoint { key, checkpoint },
        DkgRequest::Endorsement { key, next_key: next_id, statement, readiness },
    ];
    let requests =
        consensus.map(Request::Consensus).chain(dkg.map(|request| Request::Dkg(request.into())));
    let response = Response::Locked(certificate.clone().into());
    requests.map(|request| encode(&(0_u8, request))).chain([encode(&(1_u8, response))]).collect()
}
