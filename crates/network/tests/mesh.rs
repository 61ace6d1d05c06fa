//! Real connections on the loopback interface.
#![cfg(test)]

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use handoff_network::{Activity, Event, Network, Settings};
use handoff_signer::{Keyring, OnlineKeys};
use handoff_types::{
    ChainId, Channel, Hash, Peer, ProtocolVersion, PublicKey, Transport, VersionRange,
};
use socket2::{Domain, Socket, Type};

const TIMEOUT: Duration = Duration::from_secs(30);

struct TestNode {
    network: Network,
    events: mpsc::Receiver<Event>,
    identity: PublicKey,
}

fn derive_identity(seed: u8) -> PublicKey {
    OnlineKeys::from_seed(&[seed; 32]).public.identity_key
}

fn start_node(seed: u8, configure: impl FnOnce(&mut Settings)) -> TestNode {
    let keyring = Keyring::from_seeds(&[[seed; 32]]);
    let mut settings = Settings {
        genesis_hash: Some(Hash([1; 32])),
        max_observers: 8,
        heartbeat_interval: Duration::from_secs(600),
        ..Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into())
    };
    configure(&mut settings);
    let (sender, events) = mpsc::channel();
    let network = Network::start(settings, move |event| drop(sender.send(event))).unwrap();
    TestNode { network, events, identity: derive_identity(seed) }
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

impl TestNode {
    fn get_entry(&self) -> (PublicKey, String) {
        (self.identity, self.network.get_local_address().to_string())
    }

    #[track_caller]
    fn wait_for_peer(&self, other: &Self) {
        wait_until(|| self.network.is_connected(&other.identity));
        wait_until(|| other.network.is_connected(&self.identity));
    }

    #[track_caller]
    fn receive_message(&self) -> (Peer, Channel, Vec<u8>) {
        match self.events.recv_timeout(TIMEOUT).unwrap() {
            Event::Message { peer, channel, bytes, .. } => (peer, channel, bytes.into()),
            Event::Disconnected(peer) => panic!("expected a message, but {peer:?} disconnected"),
        }
    }

    #[track_caller]
    fn assert_disconnection(&self, identity: PublicKey) {
        let event = self.events.recv_timeout(TIMEOUT).unwrap();
        assert!(matches!(event, Event::Disconnected(peer) if peer == Peer::new([identity])));
    }

    #[track_caller]
    fn assert_delivery(&mut self, recipient: &Self) {
        self.network.send(&[recipient.identity], Channel::Consensus, b"probe".to_vec());
        let expected = (Peer::new([self.identity]), Channel::Consensus, b"probe".to_vec());
        assert_eq!(recipient.receive_message(), expected);
    }
}

fn start_pair() -> (TestNode, TestNode) {
    let (first, second) = (start_node(1, |_| {}), start_node(2, |_| {}));
    first.network.set_peers(vec![second.get_entry()]);
    first.wait_for_peer(&second);
    (first, second)
}

fn connect_from(source_address: [u8; 4], target: &str) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((source_address, 0)).into()).unwrap();
    socket.connect(&target.parse::<SocketAddr>().unwrap().into()).unwrap();
    socket.into()
}

/// Forwards one connection from `source_address` to `target`, and discards its bytes once the
/// returned flag is set.
fn start_proxy(target: String, source_address: [u8; 4]) -> (String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let result = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicBool::new(false)));
    let is_discarding = result.1.clone();
    std::thread::spawn(move || {
        let client = listener.accept().unwrap().0;
        let server = connect_from(source_address, &target);
        std::thread::scope(|scope| {
            for (mut source, mut destination) in [(&client, &server), (&server, &client)] {
                let (is_discarding, mut buffer) = (&is_discarding, [0; 4096]);
                scope.spawn(move || {
                    while let Ok(length @ 1..) = source.read(&mut buffer) {
                        if !is_discarding.load(Relaxed) {
                            destination.write_all(&buffer[..length]).ok();
                        }
                    }
                });
            }
        });
    });
    result
}

#[test]
fn simultaneous_dials_form_a_mesh_without_loss_or_disconnections() {
    let mut nodes: Vec<_> = (0..8).map(|seed| start_node(seed, |_| {})).collect();
    let entries: Vec<_> = nodes.iter().map(TestNode::get_entry).collect();
    let identities: Vec<_> = nodes.iter().map(|node| node.identity).collect();
    nodes.iter().for_each(|node| node.network.set_peers(entries.clone()));
    for node in &mut nodes {
        wait_until(|| node.network.list_peers().len() == 7);
        node.network.send(&identities, Channel::Consensus, node.identity.0.to_vec());
    }
    for node in &nodes {
        let mut senders: Vec<_> = (0..7).map(|_| node.receive_message()).collect();
        assert!(senders.iter().all(|(peer, _, bytes)| peer.get_identity().0[..] == bytes[..]));
        senders.sort();
        assert!(senders.iter().map(|sender| sender.0.get_identity()).eq(node.network.list_peers()));
    }
}

#[test]
fn messages_of_every_size_arrive_in_order() {
    let (mut sender, recipient) = start_pair();
    for channel in [Channel::Consensus, Channel::Keys, Channel::Sync] {
        let max_bytes = if channel == Channel::Consensus { 4 << 20 } else { 24 << 20 };
        let sizes = [0, 1, 16_381, 16_382, 300_000, max_bytes];
        let messages = sizes.map(|size| (0..size).map(|index| (index % 251) as u8).collect());
        for message in &messages {
            sender.network.send(&[recipient.identity], channel, Vec::clone(message));
        }
        for message in messages {
            assert!(
                recipient.receive_message() == (Peer::new([sender.identity]), channel, message)
            );
        }
    }
}

#[test]
fn closed_peer_is_reported_and_redialed() {
    let (mut first, second) = start_pair();
    let address = second.network.get_local_address();
    drop(second);
    first.assert_disconnection(derive_identity(2));
    wait_until(|| TcpListener::bind(address).is_ok());
    let second = start_node(2, |settings| settings.listen_address = address);
    first.wait_for_peer(&second);
    first.assert_delivery(&second);
}

#[test]
fn restarted_peer_replaces_its_dead_connection() {
    let mut stable = start_node(1, |_| {});
    let (proxy_address, is_discarding) = start_proxy(stable.get_entry().1, [127, 0, 0, 1]);
    let crashed = start_node(2, |settings| settings.seeds = vec![proxy_address]);
    stable.wait_for_peer(&crashed);
    is_discarding.store(true, Relaxed);
    let mut restarted = start_node(2, |settings| settings.seeds = vec![stable.get_entry().1]);
    stable.wait_for_peer(&restarted);
    restarted.assert_delivery(&stable);
    stable.assert_delivery(&restarted);
}

#[test]
fn silent_peer_is_disconnected() {
    let interval = Duration::from_millis(100);
    let first = start_node(1, |settings| settings.heartbeat_interval = interval);
    let second = start_node(2, |settings| settings.heartbeat_interval = interval);
    let (proxy_address, is_discarding) = start_proxy(second.get_entry().1, [127, 0, 0, 1]);
    first.network.set_peers(vec![(second.identity, proxy_address)]);
    first.wait_for_peer(&second);
    is_discarding.store(true, Relaxed);
    first.assert_disconnection(second.identity);
}

#[test]
fn identities_change_on_a_live_connection() {
    let (mut first, second) = start_pair();
    second.network.set_keyring(Keyring::from_seeds(&[[2; 32], [3; 32]]));
    wait_until(|| first.network.is_connected(&derive_identity(3)));
    assert_eq!(first.network.list_peers(), [second.identity]);
    first.network.send(&[derive_identity(3)], Channel::Keys, vec![7]);
    assert_eq!(second.receive_message().2, [7]);
    second.network.set_keyring(Keyring::from_seeds(&[[3; 32]]));
    wait_until(|| first.network.list_peers() == [derive_identity(3)]);
    assert!(first.events.try_recv().is_err());
}

#[test]
fn observers_other_chains_and_idle_sockets_do_not_displace_a_validator() {
    let host = start_node(1, |settings| settings.max_observers = 1);
    let address = host.get_entry().1;
    let _idle_sockets: Vec<_> = (0..50).map(|_| TcpStream::connect(&address).unwrap()).collect();
    let start_observer = |seed| start_node(seed, |settings| settings.seeds = vec![address.clone()]);
    let admitted = start_observer(2);
    host.wait_for_peer(&admitted);
    let refused = start_observer(3);
    let other_chain = start_node(4, |settings| settings.chain_id = ChainId::from_name("other"));
    let (validator, impostor) = (start_node(5, |_| {}), start_node(6, |_| {}));
    let absent_validator = (derive_identity(7), impostor.get_entry().1);
    host.network.set_peers(vec![other_chain.get_entry(), absent_validator, validator.get_entry()]);
    host.wait_for_peer(&validator);
    let mut expected = [admitted.identity, validator.identity];
    expected.sort();
    assert_eq!(host.network.list_peers(), expected);
    assert!(!impostor.network.is_connected(&host.identity));
    drop(admitted);
    host.wait_for_peer(&refused);
}

/// Only Linux has a second loopback address by default.
#[cfg(target_os = "linux")]
#[test]
fn an_observer_takes_a_slot_from_an_address_that_holds_all() {
    let host = start_node(1, |settings| settings.max_observers = 2);
    let connect_observer = |seed, address| {
        let observer = start_node(seed, |settings| settings.seeds = vec![address]);
        host.wait_for_peer(&observer);
        observer
    };
    let [_oldest, newest] = [2, 3].map(|seed| connect_observer(seed, host.get_entry().1));
    let _other = connect_observer(4, start_proxy(host.get_entry().1, [127, 0, 0, 2]).0);
    host.assert_disconnection(newest.identity);
    assert_eq!(host.network.get_peer_count(), 2);
}

#[test]
fn failed_handshakes_are_throttled_before_tls_and_the_host_still_dials_validators() {
    let host = start_node(1, |_| {});
    // TLS responds to these bytes with an alert. A throttled connection gets no response.
    wait_until(|| {
        let mut socket = TcpStream::connect(host.get_entry().1).unwrap();
        socket.write_all(b"not a TLS record").unwrap();
        !matches!(socket.read(&mut [0]), Ok(1))
    });
    let validator = start_node(2, |_| {});
    host.network.set_peers(vec![validator.get_entry()]);
    host.wait_for_peer(&validator);
}

#[test]
fn stalled_recipient_bounds_the_sender_and_resumes() {
    let (mut sender, recipient) = start_pair();
    for _ in 0..256 {
        sender.network.send(&[recipient.identity], Channel::Consensus, vec![0; 1 << 20]);
    }
    let traffic = sender.network.get_traffic(Channel::Consensus);
    let admitted_count = traffic.sent_bytes.load(Relaxed) >> 20;
    assert!(admitted_count < 64, "{admitted_count} MiB were buffered");
    assert_eq!(traffic.dropped_messages.load(Relaxed), 256 - admitted_count);
    (0..admitted_count).for_each(|_| assert_eq!(recipient.receive_message().2.len(), 1 << 20));
    sender.assert_delivery(&recipient);
}

#[test]
fn peers_that_do_not_read_are_disconnected_once_their_queues_exceed_the_global_limit() {
    const STALLED_COUNT: u8 = 60;
    // Heartbeats alone would disconnect a peer only after 90 s.
    let mut sender = start_node(100, |settings| settings.heartbeat_interval = TIMEOUT);
    let recipients: Vec<_> = (0..=STALLED_COUNT).map(|seed| start_node(seed, |_| {})).collect();
    sender.network.set_peers(recipients.iter().map(TestNode::get_entry).collect());
    recipients.iter().for_each(|recipient| sender.wait_for_peer(recipient));
    for recipient in &recipients[1..] {
        (0..4).for_each(|_| {
            sender.network.send(&[recipient.identity], Channel::Consensus, vec![0; 1 << 20])
        });
        let traffic = recipient.network.get_traffic(Channel::Consensus);
        wait_until(|| traffic.received_bytes.load(Relaxed) == 4 << 20);
        (0..3).for_each(|_| {
            sender.network.send(&[recipient.identity], Channel::Consensus, vec![0; 4_000_000])
        });
    }
    // The kernel's socket buffers take a varying part of those bytes, which the limit does not count.
    // So the queues are refilled. A full queue refuses a message and disconnects no peer.
    let deadline = Instant::now() + TIMEOUT;
    let event = loop {
        if let Ok(event) = sender.events.recv_timeout(Duration::from_secs(1)) {
            break event;
        }
        assert!(Instant::now() < deadline, "none of {STALLED_COUNT} peers was disconnected");
        for recipient in &recipients[1..] {
            (0..4).for_each(|_| {
                sender.network.send(&[recipient.identity], Channel::Consensus, vec![0; 1 << 20])
            });
        }
    };
    assert!(
        matches!(event, Event::Disconnected(peer) if peer.get_identity() != recipients[0].identity)
    );
    sender.assert_delivery(&recipients[0]);
}

#[test]
fn slow_names_have_one_look_up_each_and_delay_no_other_name() {
    const SLOW_NAME_COUNT: usize = 20;
    let (second, gate) = (start_node(2, |_| {}), Arc::new(std::sync::OnceLock::new()));
    let (address, look_up_count) =
        (second.network.get_local_address(), Arc::new(AtomicUsize::new(0)));
    let first = start_node(1, |settings| {
        let (gate, look_up_count) = (gate.clone(), look_up_count.clone());
        settings.resolve_name = Arc::new(move |name| {
            if name.starts_with("slow") {
                look_up_count.fetch_add(1, Relaxed);
                let () = *gate.wait();
                return Ok(Vec::new());
            }
            Ok(vec![address])
        });
    });
    let create_entry =
        |index| (derive_identity(10 + index as u8), format!("slow{index}.invalid:1"));
    let mut peers: Vec<_> = (0..SLOW_NAME_COUNT).map(create_entry).collect();
    first.network.set_peers(peers.clone());
    // A dialer that abandoned its look-up at the handshake timeout of 5 s would start another.
    std::thread::sleep(Duration::from_secs(6));
    peers.push((second.identity, "fast.invalid:1".into()));
    first.network.set_peers(peers);
    first.wait_for_peer(&second);
    assert_eq!(look_up_count.load(Relaxed), SLOW_NAME_COUNT);
    gate.set(()).unwrap();
}

#[test]
fn later_address_is_tried_after_a_silent_one_and_a_wrong_one() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let (second, impostor) = (start_node(2, |_| {}), start_node(3, |_| {}));
    let mut addresses = vec![silent.local_addr().unwrap()];
    addresses.extend([&impostor, &second].map(|node| node.network.get_local_address()));
    let first =
        start_node(1, |config| config.resolve_name = Arc::new(move |_| Ok(addresses.clone())));
    first.network.set_peers(vec![(second.identity, "second.invalid:1".into())]);
    first.wait_for_peer(&second);
}

#[test]
fn reconnecting_does_not_renew_the_quota_of_a_validator() {
    let host = start_node(1, |_| {});
    host.network.set_peers(vec![(derive_identity(2), host.get_entry().1)]);
    let traffic = host.network.get_traffic(Channel::Keys);
    for attempt in 1..=4 {
        let mut validator = start_node(2, |settings| settings.seeds = vec![host.get_entry().1]);
        host.wait_for_peer(&validator);
        validator.network.send(&[host.identity], Channel::Keys, vec![0; 2 << 20]);
        wait_until(|| traffic.received_bytes.load(Relaxed) == attempt * (2 << 20));
        drop(validator);
        wait_until(|| host.network.get_peer_count() == 0);
    }
    assert_eq!(traffic.dropped_messages.load(Relaxed), 3);
}

#[test]
fn additional_connections_of_a_validator_count_as_observers() {
    let host = start_node(1, |settings| settings.max_observers = 1);
    host.network.set_peers(vec![(derive_identity(2), host.get_entry().1)]);
    let connect_validator = |extra_seed| {
        let validator = start_node(2, |settings| {
            settings.keyring = Keyring::from_seeds(&[[2; 32], [extra_seed; 32]]);
            settings.seeds = vec![host.get_entry().1];
        });
        wait_until(|| host.network.is_connected(&derive_identity(extra_seed)));
        validator
    };
    let _validators = [10, 11, 12].map(connect_validator);
    assert!(matches!(host.events.recv_timeout(TIMEOUT), Ok(Event::Disconnected(_))));
}

#[test]
fn validators_without_a_connection_exchange_messages_through_two_relays() {
    let mut nodes: Vec<_> = (0..4).map(|seed| start_node(seed, |_| {})).collect();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    for (index, node) in nodes.iter().enumerate() {
        let create_entry =
            |(other_index, other): (usize, &TestNode)| match index.abs_diff(other_index) {
                1 => other.get_entry(),
                _ => (other.identity, silent.local_addr().unwrap().to_string()),
            };
        node.network.set_peers(nodes.iter().enumerate().map(create_entry).collect());
    }
    let (mut last, mut first) = (nodes.remove(3), nodes.remove(0));
    first.wait_for_peer(&last);
    wait_until(|| first.network.list_peers().len() == 3);
    assert_eq!((first.network.get_peer_count(), first.network.get_relayed_peer_count()), (1, 2));
    last.assert_delivery(&first);
    first.network.send(&[last.identity], Channel::Sync, vec![7; 24 << 20]);
    assert!(
        last.receive_message() == (Peer::new([first.identity]), Channel::Sync, vec![7; 24 << 20])
    );
    drop(last);
    first.assert_disconnection(derive_identity(3));
}

#[test]
fn a_validator_that_pauses_reading_is_not_taken_for_silent() {
    let heartbeat_interval = Duration::from_millis(500);
    let [mut sender, receiver] = [0, 1]
        .map(|seed| start_node(seed, |settings| settings.heartbeat_interval = heartbeat_interval));
    sender.network.set_peers(vec![receiver.get_entry()]);
    receiver.network.set_peers(vec![sender.get_entry()]);
    sender.wait_for_peer(&receiver);
    // The loser of a simultaneous dial closes after one interval.
    std::thread::sleep(2 * heartbeat_interval);
    // The receiver's events keep their permits, so these exhaust the sender's quota.
    (0..6).for_each(|_| {
        sender.network.send(&[receiver.identity], Channel::Consensus, vec![0; 1 << 20])
    });
    assert!(
        sender.events.recv_timeout(6 * heartbeat_interval).is_err(),
        "the sender has disconnected"
    );
}

#[test]
fn validators_connect_although_their_handshake_threads_get_no_cpu_time() {
    let starve_thread = || std::thread::sleep(2 * TIMEOUT);
    let [first, second] = [0, 1]
        .map(|seed| start_node(seed, |settings| settings.lower_thread_priority = starve_thread));
    first.network.set_peers(vec![second.get_entry()]);
    second.network.set_peers(vec![first.get_entry()]);
    first.wait_for_peer(&second);
}

#[test]
fn a_validator_does_not_wait_for_every_observer_that_floods_the_network_thread() {
    const OBSERVER_COUNT: u8 = 16;
    const MESSAGE_COUNT: usize = 200;
    // The network thread blocks at each event until the test receives it.
    let (sender, events) = mpsc::sync_channel(0);
    let keyring = Keyring::from_seeds(&[[100; 32]]);
    let settings = Settings {
        max_observers: OBSERVER_COUNT.into(),
        ..Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into())
    };
    let network = Network::start(settings, move |event| drop(sender.send(event))).unwrap();
    let host = TestNode { network, events, identity: derive_identity(100) };
    let mut validator = start_node(101, |_| {});
    host.network.set_peers(vec![validator.get_entry()]);
    host.wait_for_peer(&validator);
    let start_observer =
        |seed| start_node(seed, |settings| settings.seeds = vec![host.get_entry().1]);
    let mut observers: Vec<_> = (0..OBSERVER_COUNT).map(start_observer).collect();
    observers.iter().for_each(|observer| host.wait_for_peer(observer));
    for observer in &mut observers {
        for _ in 0..MESSAGE_COUNT {
            observer.network.send(&[host.identity], Channel::Consensus, Vec::new());
        }
    }
    let mut senders = std::iter::repeat_with(|| host.receive_message().0.get_identity());
    senders.nth(MESSAGE_COUNT);
    validator.network.send(&[host.identity], Channel::Consensus, Vec::new());
    let preceding_count = senders.take_while(|sender| *sender != validator.identity).count();
    assert!(preceding_count <= 4 * MESSAGE_COUNT, "{preceding_count} messages came first");
}

#[cfg(target_os = "linux")]
#[test]
fn idle_sockets_do_not_abort_the_handshake_of_another_address() {
    // These descriptors allow 16 pending handshakes.
    let host = start_node(1, |settings| settings.max_descriptors = 16);
    let mut other_socket = connect_from([127, 0, 0, 2], &host.get_entry().1);
    let mut idle_sockets: Vec<_> =
        (0..20).map(|_| connect_from([127, 0, 0, 1], &host.get_entry().1)).collect();
    assert_eq!(idle_sockets[0].read(&mut [0]).unwrap(), 0);
    // TLS responds to these bytes with an alert.
    other_socket.write_all(b"not a TLS record").unwrap();
    assert_eq!(other_socket.read(&mut [0]).unwrap(), 1);
}

#[test]
fn a_seed_that_once_led_to_the_node_itself_is_dialed_again() {
    let (validator, (sender, addresses)) = (start_node(2, |_| {}), mpsc::channel());
    let validator_address = validator.network.get_local_address();
    let node = start_node(1, |settings| {
        let addresses = parking_lot::Mutex::new(addresses);
        settings.seeds = vec!["seed.invalid:1".into()];
        settings.resolve_name =
            Arc::new(move |_| Ok(vec![addresses.lock().recv().unwrap_or(validator_address)]));
    });
    sender.send(node.network.get_local_address()).unwrap();
    drop(sender);
    node.wait_for_peer(&validator);
}

#[test]
fn a_duplicate_process_loses_only_the_key_that_it_shares() {
    let (mut peer, original, replacement) =
        (start_node(1, |_| {}), start_node(2, |_| {}), start_node(2, |_| {}));
    original.network.set_activity(Activity::Committing);
    let entries = vec![peer.get_entry(), original.get_entry()];
    original.network.set_peers(entries.clone());
    peer.wait_for_peer(&original);
    replacement.network.set_peers(entries);
    wait_until(|| replacement.network.find_duplicate_process().is_some());
    let keyring = Keyring::from_seeds(&[[2; 32], [3; 32]]);
    replacement.network.set_keyring(replacement.network.exclude_lost_keys(&keyring));
    wait_until(|| peer.network.is_connected(&derive_identity(3)));
    peer.assert_delivery(&original);

    // The earlier loss gives no priority to a copy with the new key.
    replacement.network.set_activity(Activity::Committing);
    let copy = start_node(3, |_| {});
    copy.network.set_peers(vec![(copy.identity, replacement.get_entry().1)]);
    wait_until(|| copy.network.find_duplicate_process().is_some());
    assert!(copy.network.find_duplicate_process().unwrap().has_priority);
}

#[test]
fn a_seed_keeps_its_address_after_a_key_rotation() {
    let seed = start_node(1, |settings| settings.max_observers = 1);
    let address = seed.get_entry().1;
    let node = start_node(2, |settings| settings.seeds = vec![address.clone()]);
    wait_until(|| node.network.is_connected(&seed.identity));
    wait_until(|| node.network.find_seed(&address) == Some(seed.identity));
    seed.network.set_keyring(Keyring::from_seeds(&[[3; 32]]));
    wait_until(|| node.network.find_seed(&address) == Some(derive_identity(3)));
}

#[test]
fn a_seed_that_restarts_at_another_address_loses_the_old_one() {
    let seed = start_node(1, |settings| settings.max_observers = 1);
    let (identity, address) = seed.get_entry();
    let node = start_node(2, |settings| settings.seeds = vec![address.clone()]);
    wait_until(|| node.network.find_seed(&address) == Some(identity));
    drop(seed);
    wait_until(|| !node.network.is_connected(&identity));
    let moved = start_node(1, |settings| settings.seeds = vec![node.get_entry().1]);
    wait_until(|| node.network.is_connected(&identity));
    // The operating system may assign the same port again.
    assert!(node.network.find_seed(&address).is_none() || moved.get_entry().1 == address);
}

#[test]
fn a_seed_loses_its_name_when_the_name_moves_to_another_host() {
    let (previous, next) = (start_node(1, |_| {}), start_node(2, |_| {}));
    let addresses = [&previous, &next].map(|node| node.network.get_local_address());
    let (name, has_moved) = ("archive.invalid:1", Arc::new(AtomicBool::new(false)));
    let node = start_node(3, |settings| {
        let has_moved = has_moved.clone();
        settings.seeds = vec![name.into()];
        settings.resolve_name =
            Arc::new(move |_| Ok(vec![addresses[usize::from(has_moved.load(Relaxed))]]));
    });
    let is_previous_host = || node.network.find_seed(name) == Some(previous.identity);
    wait_until(is_previous_host);
    has_moved.store(true, Relaxed);
    let deadline = Instant::now() + TIMEOUT / 2;
    wait_until(|| !is_previous_host() || Instant::now() >= deadline);
    assert!(!is_previous_host(), "the previous host still counts as the seed");
    wait_until(|| node.network.find_seed(name) == Some(next.identity));
    wait_until(|| previous.network.get_peer_count() == 0);
}

#[test]
fn a_seed_keeps_one_connection_while_its_name_rotates_among_hosts() {
    let hosts = [1, 2].map(|seed| start_node(seed, |_| {}));
    let addresses = hosts.each_ref().map(|host| host.network.get_local_address());
    let (name, look_up_count) = ("archive.invalid:1", AtomicUsize::new(0));
    let node = start_node(3, |settings| {
        settings.seeds = vec![name.into()];
        settings.resolve_name =
            Arc::new(move |_| Ok(vec![addresses[look_up_count.fetch_add(1, Relaxed) % 2]]));
    });
    for expected in [Some(hosts[0].identity), None, Some(hosts[0].identity)] {
        wait_until(|| node.network.find_seed(name) == expected);
    }
    assert_eq!(node.network.list_peers(), [hosts[0].identity]);
    assert!(node.events.try_recv().is_err());
}

#[test]
fn a_search_reaches_every_address_of_a_seed_a_rotated_key_and_an_extra_address() {
    let hosts = [1, 2, 3, 4].map(|seed| start_node(seed, |_| {}));
    let [first, second, rotated, unlisted] = &hosts;
    let addresses = [first, second].map(|host| host.network.get_local_address());
    let look_up_count = Arc::new(AtomicUsize::new(0));
    let node = start_node(5, |settings| {
        let look_up_count = look_up_count.clone();
        settings.seeds = vec!["seeds.invalid:1".into()];
        settings.heartbeat_interval = Duration::from_secs(1);
        settings.resolve_name = Arc::new(move |name| {
            look_up_count.fetch_add(usize::from(name == "empty.invalid:1"), Relaxed);
            Ok(if name == "seeds.invalid:1" { addresses.to_vec() } else { Vec::new() })
        });
    });
    let retired_identity = derive_identity(6);
    node.network.set_peers(vec![(retired_identity, rotated.get_entry().1)]);
    node.wait_for_peer(first);
    wait_until(|| node.network.get_refusal(&retired_identity).is_some());
    assert_eq!(node.network.list_peers(), [first.identity]);

    node.network.set_peer_search(Some(vec![unlisted.get_entry().1, "empty.invalid:1".into()]));
    hosts.iter().for_each(|host| node.wait_for_peer(host));
    wait_until(|| look_up_count.load(Relaxed) >= 3);
    assert_eq!(node.network.get_peer_count(), hosts.len());
    assert!(node.events.try_recv().is_err(), "a repeated search has disconnected a peer");
    assert_eq!(node.network.find_seed("seeds.invalid:1"), Some(first.identity));
}

fn build_range(newest: u8) -> VersionRange {
    VersionRange::ending_at(ProtocolVersion(newest))
}

fn start_versioned_node(seed: u8, newest: u8) -> TestNode {
    start_node(seed, |settings| settings.versions = build_range(newest))
}

#[test]
fn peers_with_a_common_version_connect_and_know_each_others_range() {
    let (mut old, mut new) = (start_versioned_node(1, 5), start_versioned_node(2, 6));
    assert_eq!(old.network.find_versions(&new.identity), None);
    old.network.set_peers(vec![new.get_entry()]);
    old.wait_for_peer(&new);
    assert_eq!(old.network.find_versions(&new.identity), Some(build_range(6)));
    assert_eq!(new.network.find_versions(&old.identity), Some(build_range(5)));
    old.assert_delivery(&new);
    new.assert_delivery(&old);
}

#[test]
fn disjoint_ranges_are_refused_without_a_prompt_retry_until_the_peer_is_upgraded() {
    let dial_count = Arc::new(AtomicUsize::new(0));
    let old = start_versioned_node(1, 5);
    let (old_address, counter) = (old.network.get_local_address(), dial_count.clone());
    let new = start_node(2, |settings| {
        settings.versions = build_range(7);
        settings.resolve_name = Arc::new(move |_| {
            counter.fetch_add(1, Relaxed);
            Ok(vec![old_address])
        });
    });
    old.network.set_peers(vec![new.get_entry()]);
    new.network.set_peers(vec![(old.identity, "old.test:1".into())]);
    let has_refusal = |node: &TestNode, peer: &TestNode, text| {
        node.network.get_refusal(&peer.identity).is_some_and(|cause| cause.starts_with(text))
    };
    wait_until(|| has_refusal(&old, &new, "this program is too old"));
    wait_until(|| has_refusal(&new, &old, "the other end is too old"));
    let refused_dial_count = dial_count.load(Relaxed);
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(dial_count.load(Relaxed), refused_dial_count);
    assert_eq!(new.network.get_peer_count(), 0);

    let mut upgraded = start_versioned_node(1, 6);
    upgraded.network.set_peers(vec![new.get_entry()]);
    upgraded.wait_for_peer(&new);
    upgraded.assert_delivery(&new);
    wait_until(|| new.network.get_refusal(&old.identity).is_none());
}

#[test]
fn an_identity_stays_with_the_higher_lease_number_although_the_other_process_dials_later() {
    let (mut peer, standby) = (start_node(1, |_| {}), start_node(3, |_| {}));
    standby.network.set_peers(vec![peer.get_entry()]);
    standby.wait_for_peer(&peer);
    let replaced = start_node(2, |settings| settings.lease_number = 1);
    replaced.network.set_peers(vec![peer.get_entry()]);
    replaced.wait_for_peer(&peer);

    standby.network.set_leased_keyring(Keyring::from_seeds(&[[2; 32]]), 2);
    // The first is the connection that the lease has superseded, and the second is a later one.
    replaced.assert_disconnection(peer.identity);
    replaced.assert_disconnection(peer.identity);
    assert!(standby.events.try_recv().is_err());
    peer.assert_delivery(&TestNode { identity: replaced.identity, ..standby });
}
