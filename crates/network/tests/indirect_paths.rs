//! A third party's address that forwards to a validator never carries a link that has a direct path.
#![cfg(test)]

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use handoff_network::{Event, Network, Settings};
use handoff_signer::{Keyring, OnlineKeys};
use handoff_types::{ChainId, Channel, PublicKey, Transport};

const TIMEOUT: Duration = Duration::from_secs(60);

fn derive_identity(seed: u8) -> PublicKey {
    OnlineKeys::from_seed(&[seed; 32]).public.identity_key
}

fn start_node(seed: u8, seeds: Vec<String>) -> (Network, mpsc::Receiver<Event>) {
    let keyring = Keyring::from_seeds(&[[seed; 32]]);
    let defaults = Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into());
    let settings = Settings { seeds, max_observers: 8, ..defaults };
    let (sender, events) = mpsc::channel();
    (Network::start(settings, move |event| drop(sender.send(event))).unwrap(), events)
}

fn wait_for_peer(network: &Network, seed: u8) {
    let is_connected = (0..TIMEOUT.as_millis()).any(|_| {
        std::thread::sleep(Duration::from_millis(1));
        network.is_connected(&derive_identity(seed))
    });
    assert!(is_connected);
}

/// Forwards one connection to `target`. The receiver gets a message when that connection has ended.
fn start_proxy(target: SocketAddr) -> (String, mpsc::Receiver<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, closures) = mpsc::channel();
    std::thread::spawn(move || {
        let (client, server) = (listener.accept().unwrap().0, TcpStream::connect(target).unwrap());
        std::thread::scope(|scope| {
            for (mut source, mut destination) in [(&client, &server), (&server, &client)] {
                scope.spawn(move || {
                    io::copy(&mut source, &mut destination).ok();
                    destination.shutdown(Shutdown::Both).ok();
                });
            }
        });
        sender.send(()).ok();
    });
    (address, closures)
}

fn check_delivery(sender: &mut Network, recipient_seed: u8, events: &mpsc::Receiver<Event>) {
    sender.send(&[derive_identity(recipient_seed)], Channel::Consensus, b"probe".to_vec());
    assert!(matches!(events.recv_timeout(TIMEOUT), Ok(Event::Message { .. })));
}

#[test]
fn either_end_replaces_a_connection_through_a_seeds_address() {
    for is_listed_by_dialer in [true, false] {
        let (acceptor, events) = start_node(1, Vec::new());
        let (proxy_address, closures) = start_proxy(acceptor.get_local_address());
        let (mut dialer, _dialer_events) = start_node(2, vec![proxy_address]);
        wait_for_peer(&dialer, 1);
        wait_for_peer(&acceptor, 2);

        let (node, peer_seed, peer) =
            if is_listed_by_dialer { (&dialer, 1, &acceptor) } else { (&acceptor, 2, &dialer) };
        node.set_peers(vec![(derive_identity(peer_seed), peer.get_local_address().to_string())]);
        closures.recv_timeout(TIMEOUT).expect("the link still passes the proxy");
        check_delivery(&mut dialer, 1, &events);
    }
}

#[test]
fn a_search_does_not_replace_a_direct_connection() {
    let (acceptor, events) = start_node(1, Vec::new());
    let (mut dialer, _dialer_events) = start_node(2, Vec::new());
    dialer.set_peers(vec![(derive_identity(1), acceptor.get_local_address().to_string())]);
    wait_for_peer(&dialer, 1);
    wait_for_peer(&acceptor, 2);

    let (proxy_address, closures) = start_proxy(acceptor.get_local_address());
    dialer.set_peer_search(Some(vec![proxy_address]));
    closures.recv_timeout(TIMEOUT).expect("the link passes the proxy");
    check_delivery(&mut dialer, 1, &events);
}
