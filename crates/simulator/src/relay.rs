//! Each process's router, which reaches the validators that the process has no link to.
//!
//! Filters and Byzantine senders act on a message before its origin's router signs it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use handoff_engine::ReplicaInput;
use handoff_relay::{Output, Router};
use handoff_types::{Channel, Peer, PublicKey, Randomness};

use crate::simulation::Event;
use crate::{NodeIndex, Simulation};

/// Links change without an event, so a router is polled even if it asks for no timer.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum RelayEvent {
    Poll,
    Send { recipient: PublicKey, channel: Channel, bytes: Bytes },
    Packet { sender: NodeIndex, bytes: Bytes },
}

pub(crate) struct Relay {
    pub router: Router,
    /// Samples the delays of packets, so that they do not shift the other choices of a run.
    randomness: Randomness,
}

impl Simulation {
    pub(crate) fn start_relay(&mut self, node: NodeIndex) {
        let (state, hasher) = (&mut self.nodes[node], BuildHasherDefault::<DefaultHasher>::new());
        let mut randomness =
            Randomness::from_seed(hasher.hash_one((self.config.seed, node, state.generation)));
        let genesis_hash = self.chain.genesis.compute_hash();
        let mut router = Router::new(genesis_hash, state.keyring.clone(), randomness.fork());
        router.set_start_time(self.now);
        state.relay = Some(Relay { router, randomness });
        self.schedule_relay_event(node, POLL_INTERVAL, RelayEvent::Poll);
    }

    pub(crate) fn schedule_relay_event(
        &mut self,
        node: NodeIndex,
        delay: Duration,
        event: RelayEvent,
    ) {
        let generation = self.nodes[node].generation;
        self.schedule_event(delay, Event::Relay { node, generation, event });
    }

    /// Returns each node that `sender` reaches by `identity`, with that identity if it takes a route.
    pub(crate) fn list_recipients(
        &self,
        sender: NodeIndex,
        identity: &PublicKey,
    ) -> Vec<(NodeIndex, Option<PublicKey>)> {
        let linked = self.network.iter_connected(sender, identity, self.now);
        let recipients: Vec<_> = linked.map(|node| (node, None)).collect();
        let has_route = |relay: &Relay| relay.router.get_round_trip(identity).is_some();
        if recipients.is_empty() && self.nodes[sender].relay.as_ref().is_some_and(has_route) {
            return vec![(self.network.nodes_by_identity[identity][0], Some(*identity))];
        }
        recipients
    }

    pub(crate) fn handle_relay_event(&mut self, node: NodeIndex, event: RelayEvent) {
        let (state, network, now) = (&mut self.nodes[node], &self.network, self.now);
        let (Some(_), Some(Relay { router, .. })) = (&state.process, &mut state.relay) else {
            return;
        };
        if now < state.paused_until {
            let delay = state.paused_until - now;
            return self.schedule_relay_event(node, delay, event);
        }
        match &event {
            RelayEvent::Poll => {
                router.set_keyring(state.keyring.clone());
                router.poll(|peer| network.iter_connected(node, peer, now).next().is_some(), now);
            }
            RelayEvent::Send { recipient, channel, bytes } => {
                router.send_message(recipient, *channel, bytes);
            }
            RelayEvent::Packet { sender, bytes } => {
                router.handle_packet(&network.endpoints[*sender].peer, bytes, now);
            }
        }
        for output in router.take_outputs() {
            match output {
                Output::Packet { next_hop, channel, bytes } => {
                    self.transmit_packet(node, &next_hop, channel, &bytes);
                }
                Output::Message { peer, channel, bytes } => {
                    self.count_event("relayed messages");
                    self.deliver_message(node, peer, channel, bytes);
                }
                Output::Unreachable(member) => {
                    self.post_input(node, ReplicaInput::Disconnected { peer: Peer::new([member]) });
                }
            }
        }
        if matches!(event, RelayEvent::Poll) {
            self.schedule_relay_event(node, POLL_INTERVAL, event);
        }
    }

    fn transmit_packet(
        &mut self,
        sender: NodeIndex,
        next_hop: &PublicKey,
        channel: Channel,
        bytes: &Bytes,
    ) {
        let recipients: Vec<_> = self.network.iter_connected(sender, next_hop, self.now).collect();
        for node in recipients {
            let relay = self.nodes[sender].relay.as_mut().expect("a router made the packet");
            let delays = self.network.sample_delays(sender, node, &mut relay.randomness);
            for delay in delays.into_iter().flatten() {
                let arrival = self.network.order_arrival((sender, node), channel, self.now + delay);
                let event = RelayEvent::Packet { sender, bytes: bytes.clone() };
                self.schedule_relay_event(node, arrival - self.now, event);
            }
        }
    }
}
