//! Clients and a signer on a loopback port.

use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_crypto::SigningKey;
use handoff_network::Program;
use handoff_remote_signer::protocol::MAX_REQUEST_BYTES;
use handoff_remote_signer::{Credentials, NodeLink, RemoteSigner, fetch_status, serve_nodes};
use handoff_signer::{ConsensusKeyHolder, Seed, VoteOutcome, VoteRequest};
use handoff_types::{
    Domain, Epoch, EpochState, EpochSummary, Hash, LeaderPreference, Phase, Position,
    ProtocolVersion, SignedHandoff, VersionRange, encode,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::fixture::{Fixture, Key, build_round};

struct History(Vec<EpochSummary>);

impl NodeLink for History {
    fn wake_replica(&self) {}

    fn find_epoch_summary(&self, epoch: Epoch) -> Option<EpochSummary> {
        self.0.iter().find(|summary| summary.epoch == epoch).cloned()
    }

    fn record_vote_latency(&self, _: Duration) {}
}

fn build_credentials(fixture: &Fixture, key_byte: u8) -> Credentials {
    Credentials::new(SigningKey::from_seed(&[key_byte; 32]), fixture.genesis.compute_hash())
        .unwrap()
}

/// The signer has connection key 1, and stops when the runtime is dropped.
fn start_server(fixture: &Fixture) -> (Runtime, String) {
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    runtime.spawn(serve_nodes(
        listener,
        build_credentials(fixture, 1),
        fixture.start_service().into(),
    ));
    (runtime, address)
}

fn wait_until(mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "the condition never held");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn build_state(
    key: &Key,
    handoff: Option<SignedHandoff>,
    start_block_hash: Hash,
) -> Arc<EpochState> {
    let summary = EpochSummary {
        epoch: key.session.epoch,
        validator_set_hash: key.session.recipients.get_hash(),
        group_key: key.verified.get_group_key(),
        transcript_hash: key.verified.get_transcript().get_hash(),
        anchor_hash: Hash::default(),
        handoff,
        start_position: Position(0),
        start_timestamp_ms: 0,
        freeze_position: None,
        freeze_timestamp_ms: None,
        transcript_timestamp_ms: None,
        suspended_accounts: Vec::new(),
    };
    Arc::new(EpochState {
        summary,
        session: key.session.clone(),
        transcript: Arc::new(key.verified.get_transcript().clone()),
        start_block_hash,
        first_leader: 0,
        phase: Phase::Active,
        leader_preference: LeaderPreference::for_whole_set(&key.session.recipients),
        protocol_version: Default::default(),
        support: Default::default(),
        ended_versions: Vec::new(),
        lineage: Default::default(),
    })
}

fn connect_client(fixture: &Fixture, address: &str) -> RemoteSigner {
    let client =
        RemoteSigner::start(address.into(), build_credentials(fixture, 1), "node".into()).unwrap();
    wait_until(|| client.subscribe_keyring().borrow().is_some());
    client
}

fn request_vote(client: &RemoteSigner, request: VoteRequest) -> VoteOutcome {
    let keyring = client.subscribe_keyring().borrow().clone().unwrap();
    let ConsensusKeyHolder::Remote(voter) = keyring.0[0].get_consensus_key() else {
        panic!("expected a remote key");
    };
    voter.request_vote(Epoch(0), request).wait().clone()
}

#[test]
fn two_nodes_that_race_for_conflicting_votes_get_one_signature_in_each_round() {
    let fixture = Fixture::new();
    let (server, address) = start_server(&fixture);
    let clients = [(); 2].map(|()| connect_client(&fixture, &address));
    let mut parent = None;
    for index in 0..20 {
        let headers =
            [1, 2].map(|time| fixture.build_header(parent.as_ref(), build_round(1, index), time));
        let are_signed = std::thread::scope(|scope| {
            let threads = [0, 1].map(|node| {
                let (client, request) =
                    (&clients[node], fixture.build_prepare(&[&headers[node]], None));
                scope.spawn(move || matches!(request_vote(client, request), VoteOutcome::Signed(_)))
            });
            threads.map(|thread| thread.join().unwrap())
        });
        assert_ne!(are_signed[0], are_signed[1], "round {index}");
        parent = Some(headers[usize::from(are_signed[1])].clone());
    }
    assert_eq!(clients.iter().map(|client| client.get_status().refusal_count).sum::<u64>(), 20);

    drop(server);
    let header = fixture.build_header(parent.as_ref(), build_round(1, 20), 1);
    let outcome = request_vote(&clients[0], fixture.build_prepare(&[&header], None));
    assert!(matches!(outcome, VoteOutcome::NotSigned));
    wait_until(|| {
        clients[0].get_status().fault.is_some_and(|fault| fault.contains("no connection"))
    });
}

#[test]
fn a_signer_catches_up_on_more_handoffs_than_one_request_holds() {
    let fixture = Fixture::new();
    let (mut handoffs, mut key) = (Vec::<SignedHandoff>::new(), None);
    for epoch in 1..=70 {
        let next_key = fixture.create_key(epoch, fixture.validators.clone(), epoch);
        let previous_hash = handoffs
            .last()
            .map_or(fixture.genesis.compute_hash(), |handoff| handoff.statement.compute_hash());
        let statement = fixture.build_statement(&next_key, previous_hash);
        handoffs
            .push(fixture.sign_handoff(key.as_ref().unwrap_or(&fixture.genesis_key), statement));
        key = Some(next_key);
    }
    let (_server, address) = start_server(&fixture);
    let client = connect_client(&fixture, &address);
    let state = build_state(&key.unwrap(), handoffs.pop(), Hash([1; 32]));
    let summaries = handoffs.into_iter().map(|handoff| EpochSummary {
        epoch: handoff.statement.epoch,
        handoff: Some(handoff),
        ..state.summary.clone()
    });
    client.attach_node(History(summaries.collect()));
    client.follow_state(&state, &state.lineage);
    let credentials = build_credentials(&fixture, 1);
    wait_until(|| {
        fetch_status(&address, &credentials)
            .is_ok_and(|status| status.started_epochs == [Epoch(70)])
    });
}

#[test]
fn another_connection_key_or_genesis_is_refused() {
    let fixture = Fixture::new();
    let (_server, address) = start_server(&fixture);
    let other_genesis = Credentials::new(SigningKey::from_seed(&[1; 32]), Hash([1; 32])).unwrap();
    for (credentials, expected) in [
        (build_credentials(&fixture, 2), "different connection keys"),
        (other_genesis, "expected genesis hash"),
    ] {
        let message = fetch_status(&address, &credentials).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let status = fetch_status(&address, &build_credentials(&fixture, 1)).unwrap();
    assert_eq!(status.keys, [fixture.keys[0].public.clone()]);
}

#[test]
fn a_disjoint_range_a_reflected_role_and_an_oversized_frame_end_only_their_connection() {
    let fixture = Fixture::new();
    let (server, address) = start_server(&fixture);
    // Returns everything that the signer sends before it closes the connection.
    let send_bytes = async |newest: u8, is_signer: bool, suffix: &[u8]| {
        let socket = TcpStream::connect(&address).await.unwrap();
        let (connector, _) = handoff_network::tls::create_endpoints().unwrap();
        let server_name = socket.peer_addr().unwrap().ip().into();
        let mut stream = connector.connect(server_name, socket).await.unwrap().into();
        let binding = handoff_network::tls::export_channel_binding(&stream).unwrap();
        let message = Domain::SignerConnection.encode(&(binding, is_signer));
        let proof = SigningKey::from_seed(&[1; 32]).sign(&message);
        let header = Program::new(VersionRange::ending_at(ProtocolVersion(newest))).encode_header();
        let hello = encode(&encode(&(fixture.genesis.compute_hash(), proof)));
        stream.write_all(&[&header, &hello, suffix].concat()).await.unwrap();
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).await.ok();
        reply
    };
    server.block_on(async {
        let newest = ProtocolVersion::NEWEST.0;
        let reply = send_bytes(newest + 2, false, &[]).await;
        assert!(String::from_utf8_lossy(&reply).contains("this program is too old"));
        let reply = send_bytes(newest, true, &[]).await;
        assert!(String::from_utf8_lossy(&reply).contains("different connection keys"));
        let hello_bytes = 10 + 4 + 1 + 32 + 64;
        let (oversized, malformed) =
            (encode(&(MAX_REQUEST_BYTES as u32 + 1)), encode(&vec![0_u8; 20]));
        for frame in [&oversized, &malformed] {
            assert_eq!(send_bytes(newest, false, frame).await.len(), hello_bytes);
        }
        // The signer responds to an unknown request, and closes the connection once it is idle.
        let reply = send_bytes(newest, false, &encode(&vec![0xff_u8; 20])).await;
        assert!(String::from_utf8_lossy(&reply).contains("of a later protocol version"));
    });
    fetch_status(&address, &build_credentials(&fixture, 1)).unwrap();
}

#[test]
fn only_a_signature_ends_the_fault_of_a_vote_that_timed_out() {
    let fixture = Fixture::new();
    // This signer responds only inside `serve_until`.
    let server = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let serve_until = |is_satisfied: &dyn Fn() -> bool| {
        wait_until(|| {
            server.block_on(async { tokio::time::sleep(Duration::from_millis(20)).await });
            is_satisfied()
        });
    };
    let listener = server.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let (address, service) = (listener.local_addr().unwrap(), Arc::new(fixture.start_service()));
    server.spawn(serve_nodes(listener, build_credentials(&fixture, 1), service.clone()));
    let client =
        RemoteSigner::start(address.to_string(), build_credentials(&fixture, 1), "node".into())
            .unwrap();
    let get_keyring = || client.subscribe_keyring().borrow().clone();
    serve_until(&|| get_keyring().is_some());
    let header = fixture.build_header(None, build_round(1, 0), 1);
    let request = fixture.build_prepare(&[&header], None);
    assert!(matches!(request_vote(&client, request), VoteOutcome::NotSigned));

    // A new key shows that the client has reconnected and received responses.
    service.set_seeds(&[0, 9].map(|byte| Seed::from_bytes([byte; 32])));
    serve_until(&|| get_keyring().is_some_and(|keyring| keyring.0.len() == 2));
    let status = client.get_status();
    assert!(!status.is_connected && status.fault.is_some(), "{status:?}");

    std::thread::scope(|scope| {
        // The signer may have signed the first request after the client gave up.
        let child = fixture.build_header(Some(&header), build_round(1, 1), 1);
        let request = fixture.build_prepare(&[&header, &child], None);
        let voter = scope.spawn(|| request_vote(&client, request));
        serve_until(&|| voter.is_finished() && client.get_status().fault.is_none());
    });
}

#[test]
fn a_node_and_a_signer_connect_if_either_is_one_version_ahead() {
    let fixture = Fixture::new();
    let newest = ProtocolVersion::NEWEST.0;
    for (node_newest, signer_newest, expected_fault) in [
        (newest + 1, newest, None),
        (newest, newest + 1, None),
        (newest + 2, newest, Some("the other end is too old")),
        (newest, newest + 2, Some("this program is too old")),
    ] {
        let [node_versions, signer_versions] = [node_newest, signer_newest]
            .map(|newest| VersionRange::ending_at(ProtocolVersion(newest)));
        let server = Runtime::new().unwrap();
        let listener = server.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let credentials = build_credentials(&fixture, 1).with_versions(signer_versions);
        server.spawn(serve_nodes(listener, credentials, fixture.start_service().into()));
        let credentials = build_credentials(&fixture, 1).with_versions(node_versions);
        let client = RemoteSigner::start(address, credentials, "node".into()).unwrap();
        if let Some(expected) = expected_fault {
            wait_until(|| client.get_status().fault.is_some_and(|fault| fault.contains(expected)));
            continue;
        }
        wait_until(|| client.subscribe_keyring().borrow().is_some());
        assert_eq!(client.get_status().versions, Some(signer_versions));
        let keyring = client.subscribe_keyring().borrow().clone().unwrap();
        let is_next_supported = keyring.0[0].supports_version(ProtocolVersion(newest + 1));
        assert_eq!(is_next_supported, signer_newest > newest);
        let outcome =
            request_vote(&client, VoteRequest::Complaint { term: handoff_types::Term(1) });
        assert!(matches!(outcome, VoteOutcome::Signed(_)));
    }
}
