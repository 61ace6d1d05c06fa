//! Routers on a graph of links with a fixed delay.
#![cfg(test)]

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use handoff_relay::{FairQueue, MAX_RELAYS, Output, Router, does_quorum_depend_on};
use handoff_signer::{Keyring, OnlineKeys};
use handoff_types::{
    Channel, Hash, Peer, ProtocolVersion, PublicKey, Randomness, Stake, Validator, ValidatorSet,
    VersionRange,
};

const GENESIS_HASH: Hash = Hash([1; 32]);
/// The time step, and the delay of each link.
const STEP: Duration = Duration::from_millis(20);
const MESSAGE: &[u8] = b"application message";
const PING: &[u8] = b"periodic message";

/// The sender, the recipient and the bytes.
type Packet = (usize, usize, Bytes);

struct Graph {
    identities: Vec<PublicKey>,
    routers: Vec<Router>,
    /// Each link is stored in both directions.
    links: BTreeSet<(usize, usize)>,
    is_dropped: Box<dyn Fn(&Packet) -> bool>,
    in_flight: VecDeque<Packet>,
    /// The packets that have arrived at each router.
    queues: Vec<FairQueue<Packet>>,
    /// Without this limit, a router has no backlog, and so handles packets in arrival order.
    max_packets_per_step: Option<usize>,
    sent_packets: Vec<Packet>,
    /// The outputs other than packets, with the index of their router.
    events: Vec<(usize, Output)>,
    now: Duration,
    randomness: Randomness,
}

fn derive_keyring(index: usize) -> Keyring {
    Keyring::from_seeds(&[[index as u8; 32]])
}

fn has_message(packet: &Packet) -> bool {
    packet.2.ends_with(MESSAGE)
}

impl Graph {
    /// `has_link` is called with the lower index first.
    fn new(seed: u64, node_count: usize, has_link: impl Fn(usize, usize) -> bool) -> Self {
        let pairs = (0..node_count).flat_map(|high| (0..high).map(move |low| (low, high)));
        let links = pairs.filter(|(low, high)| has_link(*low, *high));
        let mut graph = Self {
            identities: (0..node_count)
                .map(|index| derive_keyring(index).iter_identities().next().unwrap())
                .collect(),
            routers: Vec::new(),
            links: links.flat_map(|(low, high)| [(low, high), (high, low)]).collect(),
            is_dropped: Box::new(|_| false),
            in_flight: VecDeque::new(),
            queues: (0..node_count).map(|_| FairQueue::default()).collect(),
            max_packets_per_step: None,
            sent_packets: Vec::new(),
            events: Vec::new(),
            now: Duration::ZERO,
            randomness: Randomness::from_seed(seed),
        };
        graph.routers =
            (0..node_count).map(|index| graph.create_router(index, GENESIS_HASH)).collect();
        graph
    }

    /// Nodes 0 and 2 are linked only to node 1, and have routes to each other.
    fn start_triple() -> Self {
        let mut graph = Self::new(0, 3, |low, high| high == low + 1);
        graph.run_for(Duration::from_secs(2));
        graph
    }

    fn create_router(&mut self, index: usize, genesis_hash: Hash) -> Router {
        let mut router = Router::new(genesis_hash, derive_keyring(index), self.randomness.fork());
        router.set_start_time(self.now);
        router.set_members(self.identities.clone());
        router
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let create_peer = |index: usize| Peer::new([self.identities[index]]);
        for packet in std::mem::take(&mut self.in_flight) {
            let (peer, router) = (create_peer(packet.0), &mut self.routers[packet.1]);
            if self.max_packets_per_step.is_some() {
                let flow = router.classify_packet(&peer, &packet.2, |message| message == PING);
                self.queues[packet.1].push_input(flow, packet, self.now);
            } else {
                router.handle_packet(&peer, &packet.2, self.now);
            }
        }
        for (router, queue) in self.routers.iter_mut().zip(&mut self.queues) {
            let packets = std::iter::from_fn(|| queue.pop_input(self.now));
            for (sender, _, bytes) in packets.take(self.max_packets_per_step.unwrap_or(0)) {
                router.handle_packet(&create_peer(sender), &bytes, self.now);
            }
        }
        let find_index =
            |key: &PublicKey| self.identities.iter().position(|identity| identity == key).unwrap();
        for (index, router) in self.routers.iter_mut().enumerate() {
            router.poll(|peer| self.links.contains(&(index, find_index(peer))), self.now);
            for output in router.take_outputs() {
                let Output::Packet { next_hop, bytes, .. } = output else {
                    self.events.push((index, output));
                    continue;
                };
                let packet = (index, find_index(&next_hop), bytes);
                self.sent_packets.push(packet.clone());
                if self.links.contains(&(index, packet.1)) && !(self.is_dropped)(&packet) {
                    self.in_flight.push_back(packet);
                }
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        (0..duration.div_duration_f64(STEP) as usize).for_each(|_| self.run_step());
    }

    /// Sends `count` messages, one every 100 ms, and returns how many arrived.
    fn send_messages(&mut self, origin: usize, destination: usize, count: usize) -> usize {
        self.events.clear();
        for _ in 0..count {
            self.routers[origin].send_message(
                &self.identities[destination],
                Channel::Keys,
                MESSAGE,
            );
            self.run_for(Duration::from_millis(100));
        }
        self.run_for(STEP * (MAX_RELAYS as u32 + 2));
        let peer = Peer::new([self.identities[origin]]);
        let message = Output::Message { peer, channel: Channel::Keys, bytes: MESSAGE.into() };
        self.events
            .iter()
            .filter(|(index, event)| *index == destination && *event == message)
            .count()
    }

    fn find_last_message(&self, sender: usize) -> Packet {
        self.sent_packets
            .iter()
            .rfind(|packet| packet.0 == sender && has_message(packet))
            .unwrap()
            .clone()
    }

    /// Returns the number of messages that `packet` delivers.
    fn inject_packet(&mut self, packet: Packet) -> usize {
        self.events.clear();
        self.in_flight.push_back(packet);
        self.run_for(STEP * 4);
        self.events.iter().filter(|(_, event)| matches!(event, Output::Message { .. })).count()
    }
}

#[test]
fn complete_graph_sends_nothing_and_needs_no_timer() {
    let mut graph = Graph::new(0, 4, |_, _| true);
    graph.run_for(Duration::from_secs(10));
    assert_eq!(graph.sent_packets, []);
    assert_eq!(graph.routers[0].poll(|_| true, graph.now), None);
}

#[test]
fn stopped_members_cost_one_query_a_second_for_each_node() {
    let mut graph = Graph::new(0, 16, |_, high| high < 11);
    graph.run_for(Duration::from_secs(5));
    graph.sent_packets.clear();
    graph.run_for(Duration::from_secs(10));
    assert_eq!(graph.sent_packets.len(), 11 * 10 * 2);
    assert!(graph.routers.iter().all(|router| router.iter_routes().count() == 0));
}

#[test]
fn route_follows_the_links_and_its_loss_is_reported() {
    let mut graph = Graph::start_triple();
    let destination = graph.identities[2];
    assert_eq!(graph.routers[0].get_round_trip(&destination), Some(4 * STEP));
    assert_eq!((graph.send_messages(0, 2, 5), graph.send_messages(2, 0, 5)), (5, 5));
    graph.links.retain(|(first, second)| *first != 2 && *second != 2);
    graph.run_for(Duration::from_secs(3));
    assert_eq!(graph.routers[0].get_round_trip(&destination), None);
    assert!(graph.events.contains(&(0, Output::Unreachable(destination))));
}

#[test]
fn messages_cross_the_longest_path() {
    let mut graph = Graph::new(0, MAX_RELAYS + 2, |low, high| high == low + 1);
    graph.run_for(Duration::from_secs(30));
    assert_eq!(graph.send_messages(0, MAX_RELAYS + 1, 10), 10);
}

#[test]
fn relays_that_drop_messages_or_all_packets_are_replaced_by_a_longer_honest_path() {
    for seed in 0..12 {
        // Nodes 4 to 6 are Byzantine and linked to all. The honest nodes 0 to 3 form a line.
        let mut graph = Graph::new(seed, 7, |low, high| high >= 4 || high == low + 1);
        graph.is_dropped = Box::new(|packet| match packet.0 {
            4 | 5 => has_message(packet),
            6 => packet.1 == 3,
            _ => false,
        });
        graph.send_messages(0, 3, 400);
        assert_eq!(graph.send_messages(0, 3, 50), 50, "seed {seed}");
    }
}

#[test]
fn one_dropped_message_replaces_the_relay() {
    let mut graph = Graph::new(0, 4, |low, high| (low, high) != (0, 3));
    graph.run_for(Duration::from_secs(2));
    graph.send_messages(0, 3, 1);
    let relay = graph.find_last_message(0).1;
    graph.is_dropped = Box::new(move |packet| packet.0 == relay && has_message(packet));
    assert_eq!(graph.send_messages(0, 3, 1), 0);
    graph.is_dropped = Box::new(|_| false);
    assert_eq!(graph.send_messages(0, 3, 50), 50);
    assert_ne!(graph.find_last_message(0).1, relay);
}

#[test]
fn replays_are_dropped_and_restarts_recover() {
    let mut graph = Graph::start_triple();
    assert_eq!(graph.send_messages(0, 2, 3), 3);
    let packet = graph.find_last_message(1);
    assert_eq!(graph.inject_packet(packet.clone()), 0);
    for restarted in [0, 2] {
        graph.routers[restarted] = graph.create_router(restarted, GENESIS_HASH);
        graph.run_for(Duration::from_secs(2));
        assert_eq!(graph.inject_packet(packet.clone()), 0);
        assert_eq!(graph.send_messages(0, 2, 3), 3);
    }
}

#[test]
fn altered_and_truncated_packets_are_dropped() {
    let mut graph = Graph::start_triple();
    graph.is_dropped = Box::new(|packet| packet.0 == 1 && has_message(packet));
    graph.send_messages(0, 2, 1);
    let (bytes, relay) = (graph.find_last_message(1).2, Peer::new([graph.identities[1]]));
    let (router, mut now) = (&mut graph.routers[2], graph.now);
    let mut count_outputs = |bytes: Bytes| {
        // The penalty for the previous packet has ended.
        now += Duration::from_secs(10);
        router.handle_packet(&relay, &bytes, now);
        router.take_outputs().len()
    };
    for index in 0..bytes.len() {
        let mut altered = bytes.to_vec();
        altered[index] ^= 1;
        assert_eq!(count_outputs(altered.into()) + count_outputs(bytes.slice(..index)), 0);
    }
    assert_eq!(count_outputs(bytes), 1);
}

#[test]
fn other_genesis_and_non_members_get_no_route() {
    let mut graph = Graph::new(0, 4, |low, high| low == 1 || high == 1);
    graph.routers[2] = graph.create_router(2, Hash([2; 32]));
    graph.routers[1].set_members(graph.identities[..3].to_vec());
    graph.run_for(Duration::from_secs(10));
    assert!(graph.routers.iter().all(|router| router.iter_routes().count() == 0));
}

#[test]
fn origin_past_its_budget_does_not_displace_another_origin_or_channel() {
    let mut graph = Graph::new(0, 4, |low, _| low == 0);
    graph.run_for(Duration::from_secs(2));
    let destination = graph.identities[3];
    for _ in 0..32 {
        graph.routers[1].send_message(&destination, Channel::Sync, &vec![0; 1 << 20]);
    }
    graph.routers[1].send_message(&destination, Channel::Consensus, MESSAGE);
    graph.routers[2].send_message(&destination, Channel::Sync, MESSAGE);
    graph.run_for(STEP * 4);
    let forwarded: Vec<_> = graph.sent_packets.iter().filter(|packet| packet.0 == 0).collect();
    assert_eq!(forwarded.iter().filter(|packet| packet.2.len() > 1 << 20).count(), 8);
    assert_eq!(forwarded.iter().filter(|packet| has_message(packet)).count(), 2);
}

#[test]
fn message_proves_every_identity_of_its_origin() {
    let mut graph = Graph::start_triple();
    let keyring = Keyring::from_seeds(&[[0; 32], [9; 32]]);
    let peer = Peer::new(keyring.iter_identities());
    graph.routers[0].set_keyring(keyring);
    graph.send_messages(0, 2, 1);
    let expected = Output::Message { peer, channel: Channel::Keys, bytes: MESSAGE.into() };
    assert_eq!(graph.events, [(2, expected)]);
}

#[test]
fn packet_with_one_invalid_signature_among_several_is_dropped() {
    let mut graph = Graph::start_triple();
    add_keys(&mut graph);
    graph.is_dropped = Box::new(|packet| packet.0 == 1 && has_message(packet));
    graph.send_messages(0, 2, 1);
    let bytes = graph.find_last_message(1).2;
    for signature_index in 0..8 {
        let mut altered = bytes.to_vec();
        altered[4 + 64 * signature_index + 32] ^= 1;
        assert_eq!(graph.inject_packet((1, 2, altered.into())), 0, "signature {signature_index}");
        // The penalty for the packet ends.
        graph.run_for(Duration::from_secs(5));
    }
    assert_eq!(graph.inject_packet((1, 2, bytes)), 1);
}

/// Two halves of ten nodes with one link between them. Eight keys multiply the cost of each packet.
fn start_halves() -> Graph {
    let mut graph = Graph::new(0, 20, |low, high| low / 10 == high / 10 || (low, high) == (0, 10));
    add_keys(&mut graph);
    graph.run_for(Duration::from_secs(10));
    graph
}

#[test]
fn probes_of_many_routes_leave_capacity_for_messages_on_their_only_link() {
    let mut graph = start_halves();
    graph.send_messages(5, 15, 40);
    let messages = graph.events.iter().filter(|(_, event)| matches!(event, Output::Message { .. }));
    assert_eq!(messages.count(), 40);
    assert!(!graph.events.iter().any(|(_, event)| matches!(event, Output::Unreachable(_))));
    assert_eq!(graph.routers.iter().flat_map(Router::iter_routes).count(), 2 * (10 * 10 - 1));
}

#[test]
fn one_link_carries_a_vote_of_each_validator_for_each_block() {
    let mut graph = start_halves();
    graph.events.clear();
    for _ in 0..150 {
        for router in &mut graph.routers[1..10] {
            router.send_message(&graph.identities[15], Channel::Consensus, MESSAGE);
        }
        graph.run_step();
    }
    graph.run_for(STEP * (MAX_RELAYS as u32 + 2));
    assert!(graph.events.iter().all(|(_, event)| matches!(event, Output::Message { .. })));
    assert_eq!(graph.events.len(), 9 * 150, "the link's budget dropped honest messages");
}

#[test]
fn one_link_carries_each_block_of_a_leader_to_each_validator() {
    let mut graph = start_halves();
    graph.events.clear();
    for _ in 0..75 {
        for destination in &graph.identities[10..] {
            graph.routers[5].send_message(destination, Channel::Consensus, MESSAGE);
        }
        graph.run_step();
    }
    graph.run_for(STEP * (MAX_RELAYS as u32 + 2));
    assert!(graph.events.iter().all(|(_, event)| matches!(event, Output::Message { .. })));
    assert_eq!(graph.events.len(), 10 * 75);
}

#[test]
fn an_origin_that_exhausts_the_common_budget_is_limited_and_displaces_no_other_origin() {
    let mut graph = start_halves();
    graph.events.clear();
    for _ in 0..2000 {
        graph.routers[1].send_message(&graph.identities[15], Channel::Consensus, MESSAGE);
    }
    graph.routers[2].send_message(&graph.identities[16], Channel::Consensus, MESSAGE);
    graph.run_for(STEP * 4);
    let count_events = |index| graph.events.iter().filter(|event| event.0 == index).count();
    // Each budget allows a burst of half a second, and one more packet of eight signatures.
    assert!(count_events(15) <= (16_384 + 2048) / 2 / 8 + 2, "{} messages", count_events(15));
    assert_eq!(count_events(16), 1);
}

#[test]
fn a_single_distant_node_notices_a_failed_relay_promptly() {
    // Node 0 reaches nodes 3 to 11 through nodes 1 and 2. The other members are absent.
    let mut graph = Graph::new(0, 100, |low, high| high < 12 && (low >= 2 || high == low + 1));
    let seeds = [0, 200, 201, 202, 203, 204, 205, 206].map(|byte| [byte; 32]);
    graph.routers[0].set_keyring(Keyring::from_seeds(&seeds));
    graph.run_for(Duration::from_secs(10));
    assert_eq!(graph.routers[0].iter_routes().count(), 10);
    graph.is_dropped = Box::new(|packet| packet.0 == 2);
    graph.run_for(Duration::from_secs(3));
    assert_eq!(graph.routers[0].iter_routes().count(), 0);
}

/// Two halves of four nodes with one link between nodes 0 and 4. Each router handles 400 packets a
/// second, and the probes across that link take up to 120 of them.
fn start_slow_halves() -> Graph {
    let mut graph = Graph::new(0, 8, |low, high| low / 4 == high / 4 || (low, high) == (0, 4));
    graph.max_packets_per_step = Some(8);
    graph.run_for(Duration::from_secs(10));
    graph.events.clear();
    graph
}

/// For 10 s, each `(origin, count_per_step)` of `origins` sends messages to node 5.
fn send_bursts(graph: &mut Graph, origins: &[(usize, usize)]) {
    for _ in 0..500 {
        for &(origin, count_per_step) in origins {
            for _ in 0..count_per_step {
                let router = &mut graph.routers[origin];
                router.send_message(&graph.identities[5], Channel::Consensus, MESSAGE);
            }
        }
        graph.run_step();
    }
}

fn count_lost_routes(graph: &Graph) -> usize {
    graph.events.iter().filter(|(_, event)| matches!(event, Output::Unreachable(_))).count()
}

#[test]
fn overloaded_relays_keep_their_routes_and_have_no_backlog_afterwards() {
    let mut graph = start_slow_halves();
    send_bursts(&mut graph, &[(1, 5), (2, 5), (3, 5)]);
    graph.run_for(Duration::from_millis(2500));
    assert_eq!(count_lost_routes(&graph), 0);
    graph.events.clear();
    graph.run_for(Duration::from_secs(1));
    assert_eq!(graph.events.len(), 0, "messages arrived 2.5 s after the last one was sent");
}

#[test]
fn an_origin_that_overloads_a_relay_displaces_no_other_origin() {
    let mut graph = start_slow_halves();
    send_bursts(&mut graph, &[(1, 20), (2, 1)]);
    graph.run_for(Duration::from_millis(500));
    let peer = Peer::new([graph.identities[2]]);
    let expected = Output::Message { peer, channel: Channel::Consensus, bytes: MESSAGE.into() };
    assert_eq!(graph.events.iter().filter(|(_, event)| *event == expected).count(), 500);
}

#[test]
fn late_messages_on_keys_and_sync_are_delivered() {
    let mut graph = start_slow_halves();
    for channel in [Channel::Keys, Channel::Sync].repeat(400) {
        graph.routers[1].send_message(&graph.identities[5], channel, MESSAGE);
    }
    graph.run_for(Duration::from_secs(5));
    assert_eq!((graph.events.len(), count_lost_routes(&graph)), (800, 0));
}

/// Gives each router eight keys, which multiply the cost of each packet.
fn add_keys(graph: &mut Graph) {
    for (index, router) in graph.routers.iter_mut().enumerate() {
        let seeds: Vec<_> = (0..8).map(|key_index| [index as u8 + 20 * key_index; 32]).collect();
        router.set_keyring(Keyring::from_seeds(&seeds));
    }
}

#[test]
fn slow_relays_keep_their_routes_while_all_validators_broadcast() {
    let mut graph = start_halves();
    graph.max_packets_per_step = Some(16);
    graph.events.clear();
    for _ in 0..60 {
        for router in &mut graph.routers {
            for recipient in &graph.identities {
                router.send_message(recipient, Channel::Consensus, MESSAGE);
            }
        }
        graph.run_for(STEP * 10);
    }
    assert_eq!(count_lost_routes(&graph), 0);
}

#[test]
fn a_slow_relay_drops_periodic_messages_and_no_others() {
    let mut graph = Graph::start_triple();
    graph.max_packets_per_step = Some(4);
    graph.events.clear();
    for _ in 0..250 {
        for message in [[MESSAGE; 3].as_slice(), &[PING; 8]].concat() {
            graph.routers[0].send_message(&graph.identities[2], Channel::Consensus, message);
        }
        graph.run_step();
    }
    graph.run_for(STEP * 5);
    let count_delivered = |message: &[u8]| {
        let outputs = graph.events.iter().map(|(_, output)| output);
        outputs
            .filter(|output| matches!(output, Output::Message { bytes, .. } if bytes == message))
            .count()
    };
    assert_eq!(count_delivered(MESSAGE), 750);
    assert!((1..300).contains(&count_delivered(PING)), "{} pings", count_delivered(PING));
}

#[test]
fn excessive_probes_of_one_member_cost_no_other_member_a_route() {
    // Nodes 0 and 1 reach node 3 through one relay, and node 4 through two.
    for destination in [3, 4] {
        let mut graph = Graph::new(0, 5, |low, high| high == (low + 1).max(2));
        add_keys(&mut graph);
        graph.run_for(Duration::from_secs(20));
        graph.sent_packets.clear();
        graph.run_for(Duration::from_millis(500));
        // A packet ends with its destination and its body, and 0 is the tag of a probe.
        let pattern = [&graph.identities[destination].0[..], &[0]].concat();
        let is_probe = |bytes: &Bytes| bytes.windows(pattern.len()).any(|part| part == pattern);
        let mut packets = graph.sent_packets.iter();
        let probe = packets.find(|packet| packet.0 == 0 && is_probe(&packet.2)).unwrap().clone();
        graph.events.clear();
        for _ in 0..250 {
            (0..8).for_each(|_| graph.in_flight.push_front(probe.clone()));
            graph.run_step();
        }
        let byzantine_loss = Output::Unreachable(graph.identities[0]);
        graph.events.retain(|(index, event)| *index != 0 && *event != byzantine_loss);
        assert_eq!(count_lost_routes(&graph), 0, "probes to node {destination}");
    }
}

#[test]
fn replays_of_a_former_relay_displace_no_message_on_an_honest_route() {
    // Node 0 reaches node 3 through node 1 or node 2. A line leads from there to node 5.
    let links = [(0, 1), (1, 3), (2, 3), (3, 4), (4, 5)];
    let mut graph = Graph::new(0, 6, |low, high| links.contains(&(low, high)));
    graph.run_for(Duration::from_secs(10));
    graph.routers[0].send_message(&graph.identities[5], Channel::Keys, &[0; 1 << 20]);
    graph.run_for(STEP * 2);
    let mut packets = graph.sent_packets.iter();
    let replay = packets.find(|packet| packet.0 == 1 && packet.2.len() > 1 << 20).unwrap().clone();
    graph.links.retain(|link| ![(0, 1), (1, 0)].contains(link));
    graph.links.extend([(0, 2), (2, 0)]);
    graph.run_for(Duration::from_secs(20));
    assert_eq!(graph.send_messages(0, 5, 5), 5, "node 0 has no route through node 2");
    graph.events.clear();
    let message = [0; 1 << 18];
    for _ in 0..100 {
        graph.in_flight.push_front(replay.clone());
        graph.routers[0].send_message(&graph.identities[5], Channel::Keys, &message);
        graph.run_step();
    }
    graph.run_for(STEP * 4);
    assert_eq!(graph.events.len(), 100, "the replays displaced messages");
}

/// Node 0 reaches node 5 through nodes 1, 3 and 4, until node 2 replaces node 1. Also returns every
/// packet that node 1 has sent to node 3.
fn replace_first_relay(should_restart_origin: bool) -> (Graph, Vec<Packet>) {
    let links = [(0, 1), (1, 3), (2, 3), (3, 4), (4, 5)];
    let mut graph = Graph::new(0, 6, |low, high| links.contains(&(low, high)));
    graph.run_for(Duration::from_secs(10));
    assert_eq!(graph.send_messages(0, 5, 600), 600);
    let mut replays = std::mem::take(&mut graph.sent_packets);
    replays.retain(|packet| (packet.0, packet.1) == (1, 3));
    graph.links.retain(|link| ![(0, 1), (1, 0)].contains(link));
    graph.links.extend([(0, 2), (2, 0)]);
    if should_restart_origin {
        graph.routers[0] = graph.create_router(0, GENESIS_HASH);
    }
    graph.run_for(Duration::from_secs(20));
    graph.events.clear();
    (graph, replays)
}

/// Node 0 sends 500 messages to node 5, beside 32 of `replays` in each step. Returns how many arrived.
fn send_messages_during_replays(graph: &mut Graph, replays: &[Packet]) -> usize {
    let mut replays = replays.iter().cloned().cycle();
    for _ in 0..250 {
        replays.by_ref().take(32).for_each(|replay| graph.in_flight.push_front(replay));
        graph.routers[0].send_message(&graph.identities[5], Channel::Consensus, MESSAGE);
        graph.routers[0].send_message(&graph.identities[5], Channel::Keys, MESSAGE);
        graph.run_step();
    }
    graph.run_for(STEP * 10);
    graph.events.iter().filter(|(_, event)| matches!(event, Output::Message { .. })).count()
}

#[test]
fn replayed_probes_end_no_honest_route_even_after_a_restart_of_the_origin() {
    for should_restart_origin in [false, true] {
        let (mut graph, mut replays) = replace_first_relay(should_restart_origin);
        replays.retain(|packet| !has_message(packet));
        let message_count = send_messages_during_replays(&mut graph, &replays);
        assert_eq!(message_count, 500, "should_restart_origin: {should_restart_origin}");
    }
}

#[test]
fn replays_delay_no_message_on_an_honest_route_at_a_slow_relay() {
    let (mut graph, mut replays) = replace_first_relay(false);
    replays.retain(has_message);
    // The replays arrive at node 4 as if node 3 were fast enough to forward them all.
    replays.iter_mut().for_each(|packet| (packet.0, packet.1) = (3, 4));
    graph.max_packets_per_step = Some(16);
    assert_eq!(send_messages_during_replays(&mut graph, &replays), 500);
}

#[test]
fn an_origin_that_restarts_with_an_earlier_clock_keeps_its_routes() {
    let (mut graph, _) = replace_first_relay(true);
    for restarted in [0, 5] {
        graph.routers[restarted] = graph.create_router(restarted, GENESIS_HASH);
        graph.routers[restarted].set_start_time(Duration::ZERO);
    }
    graph.run_for(Duration::from_secs(20));
    assert_eq!(graph.send_messages(0, 5, 50), 50);
}

#[test]
fn a_relay_is_needed_until_the_link_is_repaired() {
    let mut graph = Graph::start_triple();
    // Routes fail during an outage of the relay, and return with it.
    let links = std::mem::take(&mut graph.links);
    graph.run_for(Duration::from_secs(10));
    assert_eq!(graph.routers[0].list_needed_relays(), [graph.identities[1]].into());
    graph.links = links;
    graph.run_for(Duration::from_secs(3));
    assert_eq!(graph.send_messages(0, 2, 5), 5);
    assert_eq!(graph.routers[0].list_needed_relays(), [graph.identities[1]].into());
    assert_eq!(graph.routers[1].iter_forwarded_routes().len(), 2);
    graph.links.extend([(0, 2), (2, 0)]);
    graph.run_for(Duration::from_secs(6));
    assert_eq!(graph.routers[1].iter_forwarded_routes().len(), 0);
    assert_eq!(graph.routers[0].list_needed_relays(), [].into());
    let members = [graph.identities[0], graph.identities[2]];
    graph.routers.iter_mut().for_each(|router| router.set_members(members));
    graph.links.retain(|(from, to)| from + to != 2);
    graph.run_for(Duration::from_secs(5));
    assert_eq!(graph.send_messages(0, 2, 5), 0);
}

#[test]
fn a_quorum_depends_on_a_relay_only_if_neither_side_has_one() {
    let create_validator = |index: u8| {
        let keys = OnlineKeys::from_seed(&[index; 32]).public;
        let (account, address) = (keys.identity_key, format!("node{index}:7400"));
        Validator { account, stake: Stake(1), keys, address }
    };
    let validators = ValidatorSet::new((0..7).map(create_validator).collect()).unwrap();
    let identities: Vec<_> = validators.iter_identities().collect();
    for (group_size, expected) in [(1, false), (2, false), (3, true)] {
        let (first, second) = identities.split_at(group_size);
        let pairs = first.iter().flat_map(|one| second.iter().map(|other| (*one, *other)));
        let routes: Vec<_> = pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect();
        assert_eq!(does_quorum_depend_on(&routes, &validators), expected, "{group_size}");
    }
}

#[test]
fn a_route_reports_the_versions_of_its_destination_and_needs_a_common_one() {
    let build_range = |newest| VersionRange::ending_at(ProtocolVersion(newest));
    for (newest, has_route) in [(6, true), (7, false)] {
        let mut graph = Graph::new(0, 3, |low, high| high == low + 1);
        for (router, newest) in graph.routers.iter_mut().zip([5, 6, newest]) {
            router.set_versions(build_range(newest));
        }
        graph.run_for(Duration::from_secs(2));
        let expected = has_route.then_some((graph.identities[2], build_range(newest)));
        assert_eq!(Vec::from_iter(graph.routers[0].iter_versions()), Vec::from_iter(expected));
        assert_eq!(graph.send_messages(2, 0, 3), if has_route { 3 } else { 0 });
    }
}

#[test]
fn an_unknown_body_or_channel_earns_no_penalty_and_a_truncated_packet_does() {
    let mut graph = Graph::start_triple();
    graph.send_messages(0, 2, 1);
    let packet = graph.sent_packets.iter().find(|packet| has_message(packet)).unwrap().2.clone();
    // A message's body is its tag, a session, a sequence number, a channel and a list of bytes.
    let channel_offset = packet.len() - MESSAGE.len() - 4 - 1;
    let sender = Peer::new([graph.identities[0]]);
    for offset in [channel_offset - 8 - 16 - 1, channel_offset] {
        let mut unknown = packet.to_vec();
        unknown[offset] = 200;
        graph.routers[1].handle_packet(&sender, &unknown.into(), graph.now);
        assert_eq!(graph.routers[1].take_unknown_packet_count(), 1);
    }
    assert_eq!(graph.send_messages(0, 2, 3), 3);
    graph.routers[1].handle_packet(&sender, &packet.slice(..packet.len() - 1), graph.now);
    assert_eq!(graph.send_messages(0, 2, 3), 0);
}
