use handoff_chain::ChunkId;
use handoff_sync::{CatchUpRequest, Message, Request, Response};
use handoff_types::*;

use crate::cluster::*;

fn deliver_bytes(cluster: &mut Cluster, sender: PublicKey, bytes: &[u8]) -> Option<Message> {
    let now = cluster.get_time();
    let Node { synchronizer, transport, .. } = &mut cluster.nodes[0];
    synchronizer.handle_message(&Peer::new([sender]), bytes, now, transport).unwrap();
    transport.sent.pop().map(|(_, bytes)| Message::from_bytes(&bytes).unwrap())
}

fn request_chunk(cluster: &mut Cluster, sender: PublicKey, height: Height) -> Response {
    let request = Request::Chunk { height, id: ChunkId::ApplicationTable(0) };
    match deliver_bytes(cluster, sender, &Message::Request { id: 1, request }.to_bytes()) {
        Some(Message::Response { id: 1, response }) => response,
        other => panic!("expected a response, found {other:?}"),
    }
}

#[test]
fn observers_share_a_rate_limit_that_spares_validators() {
    let mut cluster = Cluster::new(1, 10);
    let responses =
        (0..200).map(|index| request_chunk(&mut cluster, PublicKey([index; 32]), Height(0)));
    let served_count = responses.filter(|response| !matches!(response, Response::Busy)).count();
    assert!((64..100).contains(&served_count), "{served_count}");
    let validator = cluster.identities[1];
    assert!(matches!(request_chunk(&mut cluster, validator, Height(0)), Response::Bytes(_)));
    cluster.run_for(100);
    assert!(matches!(
        request_chunk(&mut cluster, PublicKey([0; 32]), Height(0)),
        Response::Bytes(_)
    ));
}

#[test]
fn observers_at_one_address_cannot_exhaust_the_rate_limit_for_another() {
    let mut cluster = Cluster::new(1, 10);
    cluster.nodes[0].transport.has_sources = true;
    let (mut flooding_identity, mut served_counts) = (PublicKey([1; 32]), [0; 2]);
    let is_served = |cluster: &mut Cluster, sender| {
        matches!(request_chunk(cluster, sender, Height(0)), Response::Bytes(_))
    };
    for _ in 0..100 {
        while is_served(&mut cluster, flooding_identity) {
            flooding_identity.0[1] = flooding_identity.0[1].wrapping_add(1);
            served_counts[0] += 1;
        }
        served_counts[1] += usize::from(is_served(&mut cluster, PublicKey([2; 32])));
        cluster.run_for(10);
    }
    assert_eq!(served_counts[1], 100);
    // A chunk costs about 1.5 ms, and both addresses together have 1 s and two bursts of 128 ms.
    assert!((500..900).contains(&(served_counts[0] + served_counts[1])), "{served_counts:?}");
}

#[test]
fn pins_are_bounded_and_expire() {
    let mut cluster = Cluster::new(1, 10);
    let observer = cluster.identities[CLIENT];
    for height in 1..=12 {
        cluster.commit_transfers(1);
        cluster.publish_blocks();
        request_chunk(&mut cluster, observer, Height(height));
    }
    let list_served_heights = |cluster: &mut Cluster| -> Vec<_> {
        let is_served = |height: &u64| {
            matches!(request_chunk(cluster, observer, Height(*height)), Response::Bytes(_))
        };
        (1..=12).filter(is_served).collect()
    };
    assert_eq!(list_served_heights(&mut cluster), [1, 2, 3, 9, 10, 11, 12]);
    cluster.run_for(6000);
    assert_eq!(list_served_heights(&mut cluster), [9, 10, 11, 12]);
}

#[test]
fn server_responds_to_exactly_the_mutated_requests_that_decode() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(2);
    let (height, sender) = (cluster.chain.ledger.get_head().height, cluster.identities[1]);
    let mut requests = vec![Request::Blob(Hash::default())];
    for number in [0, 1, height.0, u64::MAX] {
        let (height, epoch, id) =
            (Height(number), Epoch(number), ChunkId::ApplicationTable(number as u32));
        requests.extend([
            Request::CatchUp(CatchUpRequest {
                height,
                log_size: number,
                epoch,
                accepts_blocks: true,
                generation_number: 0,
                state_hash: None,
                max_page_bytes: 1 << 22,
            }),
            Request::Chunk { height, id },
            Request::LogPage { from: Position(number), size: 80, is_exact: number == 1 },
            Request::LogPage { from: Position(0), size: number, is_exact: false },
            Request::LogRange { from: Position(0), end: number, size: 80 },
            Request::BlockRange {
                from: height,
                count: number as u32,
                max_bytes: 4096,
                generation_number: 0,
            },
        ]);
    }
    for request in requests {
        let bytes = Message::Request { id: 1, request }.to_bytes();
        for bit in 0..bytes.len() * 8 {
            let mut mutated = bytes.clone();
            mutated[bit / 8] ^= 1 << (bit % 8);
            cluster.elapsed += std::time::Duration::from_secs(1);
            let is_request = matches!(Message::from_bytes(&mutated), Ok(Message::Request { .. }));
            assert_eq!(deliver_bytes(&mut cluster, sender, &mutated).is_some(), is_request);
        }
    }
}

#[test]
fn wire_format_is_unchanged() {
    let request = Request::Chunk { height: Height(3), id: ChunkId::ApplicationTable(5) };
    let expected = [0, 2, 0, 0, 0, 0, 0, 0, 0, 1, 3, 0, 0, 0, 0, 0, 0, 0, 4, 5, 0, 0, 0];
    assert_eq!(Message::Request { id: 2, request }.to_bytes(), expected);
}

#[test]
fn a_request_for_a_damaged_block_gets_a_snapshot_offer() {
    let mut cluster = Cluster::new(1, 10);
    cluster.commit_transfers(40);
    cluster.publish_blocks();
    let disk = &cluster.nodes[0].disk;
    let path = disk.list_paths().into_iter().find(|path| path.ends_with(".segment")).unwrap();
    disk.edit_file(&path, |bytes| bytes[1000] ^= 1);
    let (height, epoch) = (Height(0), Epoch(0));
    let request = Request::CatchUp(CatchUpRequest {
        height,
        log_size: 0,
        epoch,
        accepts_blocks: true,
        generation_number: 0,
        state_hash: None,
        max_page_bytes: u32::MAX,
    });
    let (sender, bytes) = (cluster.identities[1], Message::Request { id: 1, request }.to_bytes());
    let response = deliver_bytes(&mut cluster, sender, &bytes);
    assert!(matches!(response, Some(Message::Response { response: Response::Offer(_), .. })));
}

#[test]
fn only_a_near_peer_with_a_private_address_is_served_at_four_times_the_rate() {
    let count_chunks = |has_private_address, round_trip_ms| {
        let mut cluster = Cluster::new(1, round_trip_ms);
        let observer = cluster.identities[CLIENT];
        cluster.nodes[0].transport.has_sources = has_private_address;
        let responses = std::iter::repeat_with(|| request_chunk(&mut cluster, observer, Height(0)));
        responses.take_while(|response| matches!(response, Response::Bytes(_))).count()
    };
    // A chunk costs about 1.5 ms or 0.5 ms of a burst of 128 ms.
    assert!((70..100).contains(&count_chunks(true, 10)));
    assert!((70..100).contains(&count_chunks(false, 0)));
    assert!((220..300).contains(&count_chunks(true, 0)));
}

#[test]
fn a_loaded_proposer_serves_one_part_of_the_rate_for_each_validator() {
    let [normal_count, loaded_count] = [false, true].map(|is_loaded_proposer| {
        let mut cluster = Cluster::new(1, 10);
        cluster.commit_transfers(2000);
        cluster.publish_blocks();
        cluster.nodes[0].synchronizer.set_load(is_loaded_proposer, false);
        let request =
            Request::BlockRange { from: Height(1), count: 1, max_bytes: 0, generation_number: 0 };
        let (sender, bytes) =
            (cluster.identities[1], Message::Request { id: 1, request }.to_bytes());
        let responses = (0..100).map(|_| deliver_bytes(&mut cluster, sender, &bytes));
        let has_blocks = |message: &_| {
            matches!(message, Some(Message::Response { response: Response::BlockRange(_), .. }))
        };
        responses.filter(has_blocks).count()
    });
    assert!((1..=normal_count / 3).contains(&loaded_count), "{loaded_count} of {normal_count}");
}
