//! A path that passes handshakes and drops large packets, as a tunnel with a wrong MTU does.
#![cfg(test)]

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use handoff_network::{Event, Network, Settings};
use handoff_signer::{Keyring, OnlineKeys};
use handoff_types::{ChainId, Channel, Hash, Transport};

const MESSAGE_BYTES: usize = 16 << 10;
const SEND_INTERVAL: Duration = Duration::from_millis(100);

/// Each connection stalls within its first large message, as TCP does behind a dropped packet.
fn start_proxy(target: SocketAddr) -> SocketAddr {
    start_limited_proxy(target, [MESSAGE_BYTES as u64; 2])
}

/// Each connection forwards at most `byte_limits` to `target` and from it.
fn start_limited_proxy(target: SocketAddr, byte_limits: [u64; 2]) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { return };
            for (streams, limit) in
                [[&client, &server], [&server, &client]].into_iter().zip(byte_limits)
            {
                let [mut source, mut destination] =
                    streams.map(|stream| stream.try_clone().unwrap());
                std::thread::spawn(move || {
                    io::copy(&mut (&source).take(limit), &mut destination)?;
                    io::copy(&mut source, &mut io::sink()).ok();
                    destination.shutdown(Shutdown::Both)
                });
            }
        }
    });
    address
}

#[test]
fn large_messages_take_a_relay_around_a_path_that_drops_them() {
    let identities = [0, 1, 2].map(|seed| OnlineKeys::from_seed(&[seed; 32]).public.identity_key);
    let (sender, deliveries) = mpsc::channel();
    let mut networks = [0, 1, 2].map(|seed| {
        let (keyring, sender) = (Keyring::from_seeds(&[[seed; 32]]), sender.clone());
        let settings =
            Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into());
        let settings = Settings { genesis_hash: Some(Hash([1; 32])), max_observers: 8, ..settings };
        let record_delivery = move |event| {
            if matches!(event, Event::Message { .. }) {
                sender.send(()).ok();
            }
        };
        Network::start(settings, record_delivery).unwrap()
    });
    let addresses = networks.each_ref().map(Network::get_local_address);
    for (index, network) in networks.iter().enumerate() {
        let peers = (0..3).map(|peer| {
            let is_faulty = matches!((index, peer), (0, 1) | (1, 0));
            let address = if is_faulty { start_proxy(addresses[peer]) } else { addresses[peer] };
            (identities[peer], address.to_string())
        });
        network.set_peers(peers.collect());
    }
    let is_connected = (0..600).any(|_| {
        std::thread::sleep(SEND_INTERVAL);
        networks.iter().all(|network| network.get_peer_count() == 2)
    });
    assert!(is_connected);

    // The heartbeat timeout closes the stalled connection within the first 100 messages.
    for _ in 0..250 {
        networks[0].send(&[identities[1]], Channel::Consensus, vec![7; MESSAGE_BYTES]);
        std::thread::sleep(SEND_INTERVAL);
    }
    let delivery_count = deliveries.try_iter().count();
    assert!(
        delivery_count >= 100,
        "the relay is not used: {delivery_count} of 250 messages arrived"
    );
}

#[test]
fn a_seed_dial_does_not_restore_a_path_that_drops_large_packets_in_one_direction() {
    let create_settings = |seed| {
        let keyring = Keyring::from_seeds(&[[seed; 32]]);
        let settings =
            Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into());
        Settings { max_observers: 8, ..settings }
    };
    let mut seed = Network::start(create_settings(0), drop).unwrap();
    let proxy = start_limited_proxy(seed.get_local_address(), [u64::MAX, MESSAGE_BYTES as u64]);
    let (sender, events) = mpsc::channel();
    let settings = Settings { seeds: vec![proxy.to_string()], ..create_settings(1) };
    let node = Network::start(settings, move |event| drop(sender.send(event))).unwrap();
    let is_connected = || {
        std::thread::sleep(SEND_INTERVAL);
        node.get_peer_count() == 1 && seed.get_peer_count() == 1
    };
    assert!((0..600).any(|_| is_connected()));
    seed.send(&seed.list_peers(), Channel::Consensus, vec![7; MESSAGE_BYTES]);
    assert!(matches!(events.recv_timeout(600 * SEND_INTERVAL), Ok(Event::Disconnected(_))));
    for _ in 0..80 {
        std::thread::sleep(SEND_INTERVAL);
        assert_eq!(node.get_peer_count(), 0, "the dial has restored the path");
    }
}

#[test]
fn a_listed_path_that_drops_large_packets_does_not_replace_a_seeds_connection() {
    let create_settings = |seed| {
        let keyring = Keyring::from_seeds(&[[seed; 32]]);
        let settings =
            Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into());
        Settings { max_observers: 8, ..settings }
    };
    let (sender, events) = mpsc::channel();
    let seed = Network::start(create_settings(0), move |event| drop(sender.send(event))).unwrap();
    let seeds = vec![seed.get_local_address().to_string()];
    let mut node = Network::start(Settings { seeds, ..create_settings(1) }, drop).unwrap();
    let is_connected = || {
        std::thread::sleep(SEND_INTERVAL);
        node.get_peer_count() == 1 && seed.get_peer_count() == 1
    };
    assert!((0..600).any(|_| is_connected()));

    let identity = OnlineKeys::from_seed(&[0; 32]).public.identity_key;
    node.set_peers(vec![(identity, start_proxy(seed.get_local_address()).to_string())]);
    for _ in 0..30 {
        std::thread::sleep(SEND_INTERVAL);
        node.send(&[identity], Channel::Consensus, vec![7; MESSAGE_BYTES]);
        assert!(matches!(events.recv_timeout(600 * SEND_INTERVAL), Ok(Event::Message { .. })));
    }
}
