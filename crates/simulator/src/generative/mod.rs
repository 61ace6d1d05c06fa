//! The generative adversary: a Byzantine validator that follows sampled strategies, not scripts.
//!
//! The adversary runs an honest engine, and mutates, recombines, drops and repeats that engine's messages and
//! those that it receives ([`fields`]). It also generates branches of blocks, and delivers them in
//! every message that can carry a block ([`branches`]). It then recomputes hashes and signs with the
//! validator's keys ([`repair`]), so that the result reaches the checks behind the signatures.
//!
//! A new message needs no code here, unless it has a signature of its own or carries blocks.

mod branches;
mod fields;
mod repair;
mod strategy;

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use handoff_dkg::Envelope;
use handoff_engine::Message;
use handoff_types::{Channel, PublicKey, Randomness, decode, encode};

use self::branches::Branches;
use self::fields::FieldPool;
use self::strategy::Strategy;
use crate::relay::RelayEvent;
use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::{Content, NodeIndex, Simulation};

/// What one adversary may send in a run, which limits the cost of a seed. It exceeds every buffer.
const BUDGET_BYTES: usize = 224 << 20;
/// A smaller message counts as this much.
const MIN_CHARGED_BYTES: usize = 16 << 10;
/// A larger message is neither remembered nor mutated.
const MAX_OBSERVED_BYTES: usize = 64 << 10;
const OBSERVED_MESSAGES_PER_KIND: usize = 3;
/// The adversary sends 8 Gbit/s to each peer.
const TIME_PER_BYTE: Duration = Duration::from_nanos(1);

/// A version byte precedes each message on [`Channel::Sync`].
type SyncEnvelope = (u8, handoff_sync::Message);

pub(crate) struct Generator {
    node: NodeIndex,
    randomness: Randomness,
    strategy: Strategy,
    strategy_ends_at: Duration,
    observed_messages: BTreeMap<u64, (Channel, Bytes)>,
    pool: FieldPool,
    branches: Branches,
    remaining_bytes: usize,
    link_idle_at: Duration,
    has_led: bool,
}

impl Simulation {
    /// Makes `node` a generative adversary, in addition to any misbehaviors that it has.
    pub fn make_generative(&mut self, node: NodeIndex) {
        if self.nodes[node].adversary.is_none() {
            self.make_byzantine(node, &[], 0);
        }
        let mut randomness = self.randomness.fork();
        let generator = Generator {
            node,
            strategy: Strategy::sample(&mut randomness),
            randomness,
            strategy_ends_at: self.now,
            observed_messages: BTreeMap::new(),
            pool: FieldPool::default(),
            branches: Branches::default(),
            remaining_bytes: BUDGET_BYTES,
            link_idle_at: self.now,
            has_led: false,
        };
        self.store_generator(Box::new(generator));
        self.run_generator(node);
    }

    /// If `node` is a generative adversary, returns whether any node has taken it for its leader.
    pub(crate) fn has_generator_led(&mut self, node: NodeIndex) -> Option<bool> {
        self.use_generator(node, |generator, _| generator.has_led)
    }

    fn store_generator(&mut self, generator: Box<Generator>) {
        if let Some(adversary) = &mut self.nodes[generator.node].adversary {
            adversary.generator = Some(generator);
        }
    }

    /// Returns `None` unless `node` is a generative adversary.
    fn use_generator<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut Generator, &mut Self) -> T,
    ) -> Option<T> {
        let mut generator = self.nodes[node].adversary.as_mut()?.generator.take()?;
        let result = operation(&mut generator, self);
        self.store_generator(generator);
        Some(result)
    }

    /// Lets a generative adversary react to a message from `sender`, before its engine does.
    pub(crate) fn show_to_generator(
        &mut self,
        (sender, node): (NodeIndex, NodeIndex),
        channel: Channel,
        bytes: &Bytes,
    ) {
        self.use_generator(node, |generator, simulation| {
            let (content, _) = Content::decode(channel, bytes).remove_signature();
            generator.observe_message(channel, &content, bytes);
            if let Content::Consensus(message) = &content {
                generator.handle_block_message(simulation, sender, message);
            }
        });
    }

    /// Returns whether a message of the engine of `node` still goes to `recipients`.
    pub(crate) fn offer_to_generator(
        &mut self,
        node: NodeIndex,
        recipients: &[(NodeIndex, Option<PublicKey>)],
        message: (Channel, &Content, &Bytes),
    ) -> bool {
        let is_sent = self.use_generator(node, |generator, simulation| {
            let recipients: Vec<_> = recipients.iter().map(|(recipient, _)| *recipient).collect();
            generator.handle_outgoing_message(simulation, &recipients, message)
        });
        is_sent.unwrap_or(true)
    }

    /// Sends what the strategy of `node` sends in each interval, and schedules the next one.
    pub(crate) fn run_generator(&mut self, node: NodeIndex) {
        self.use_generator(node, |generator, simulation| {
            if simulation.now >= generator.strategy_ends_at {
                let strategy = Strategy::sample(&mut generator.randomness);
                tracing::info!(now = ?simulation.now, node, ?strategy, "starting a strategy");
                simulation.count_event("generative: strategies");
                generator.strategy = strategy;
                generator.strategy_ends_at = simulation.now + strategy.duration;
            }
            generator.has_led |= simulation.is_followed(node);
            if generator.remaining_bytes > 0 && simulation.nodes[node].process.is_some() {
                generator.send_branch(simulation);
                generator.send_unprompted_message(simulation);
            }
            simulation.schedule_event(generator.strategy.interval, Event::Generate { node });
        });
    }
}

impl Generator {
    fn observe_message(&mut self, channel: Channel, content: &Content, bytes: &Bytes) {
        // The later slots are replaced rarely, so they hold old messages.
        let slot = (self.randomness.sample_u64().trailing_zeros() as usize / 3)
            .min(OBSERVED_MESSAGES_PER_KIND - 1);
        let key = content.get_kind().wrapping_add(slot as u64);
        match content {
            _ if bytes.len() > MAX_OBSERVED_BYTES => return,
            Content::Consensus(message) => self.pool.insert_value(key, message),
            Content::Keys(message) => self.pool.insert_value(key, message),
            Content::Sync(message) => self.pool.insert_value(key, message),
            Content::Malformed => return,
        }
        self.observed_messages.insert(key, (channel, bytes.clone()));
    }

    fn handle_outgoing_message(
        &mut self,
        simulation: &mut Simulation,
        recipients: &[NodeIndex],
        (channel, content, bytes): (Channel, &Content, &Bytes),
    ) -> bool {
        self.observe_message(channel, content, bytes);
        let (strategy, kind) = (self.strategy, content.get_kind());
        if self.remaining_bytes == 0 {
            return true;
        }
        if self.intercept_proposal(simulation, content)
            || strategy.is_selected(!kind, strategy.dropped_kind_percent)
        {
            return false;
        }
        if !strategy.is_selected(kind, strategy.mutated_kind_percent) {
            return true;
        }
        let mut randomness = strategy.derive_randomness(kind, &mut self.randomness);
        let is_original_sent = randomness.sample_chance(40);
        let Some(mutant) = self.mutate_message(simulation, channel, bytes, &mut randomness) else {
            return true;
        };
        for _ in 0..strategy.copy_count {
            self.send_bytes(simulation, recipients, channel, &mutant);
        }
        is_original_sent
    }

    fn mutate_encoding<T: BorshSerialize + BorshDeserialize>(
        &self,
        bytes: &[u8],
        randomness: &mut Randomness,
    ) -> Option<T> {
        let mutant = self.pool.mutate_value(&decode::<T>(bytes).ok()?, randomness)?;
        let bytes = encode(&mutant);
        match bytes.len() <= MAX_OBSERVED_BYTES && randomness.sample_chance(25) {
            true => self.mutate_encoding(&bytes, randomness),
            false => Some(mutant),
        }
    }

    fn mutate_message(
        &mut self,
        simulation: &mut Simulation,
        channel: Channel,
        bytes: &[u8],
        randomness: &mut Randomness,
    ) -> Option<Bytes> {
        let mutant = match channel {
            _ if bytes.len() > MAX_OBSERVED_BYTES => return None,
            Channel::Consensus => {
                let mut message: Message = self.mutate_encoding(bytes, randomness)?;
                if randomness.sample_chance(90) {
                    self.repair_message(simulation, &mut message);
                }
                encode(&message)
            }
            Channel::Keys => {
                let mut envelope: Envelope = self.mutate_encoding(bytes, randomness)?;
                if randomness.sample_chance(90) {
                    self.repair_key_message(simulation, &mut envelope.message);
                }
                encode(&envelope)
            }
            Channel::Sync => encode(&self.mutate_encoding::<SyncEnvelope>(bytes, randomness)?),
        };
        simulation.count_event("generative: mutated messages");
        Some(mutant.into())
    }

    fn send_unprompted_message(&mut self, simulation: &mut Simulation) -> Option<()> {
        let strategy = self.strategy;
        self.randomness.sample_chance(strategy.unprompted_percent).then_some(())?;
        let mut randomness = strategy.derive_randomness(0, &mut self.randomness);
        // With the same multiplier, the choice stays the same while other kinds are observed.
        let multiplier = randomness.sample_u64();
        let messages = self.observed_messages.iter();
        let (_, message) = messages.min_by_key(|(key, _)| key.wrapping_mul(multiplier))?;
        let (channel, mut bytes) = message.clone();
        if randomness.sample_chance(75) {
            bytes = self.mutate_message(simulation, channel, &bytes, &mut randomness)?;
        }
        for _ in 0..strategy.copy_count {
            if strategy.is_unstaked {
                // Such messages arrive without a delay, so only the link's idle time limits them.
                (self.link_idle_at < simulation.now + Duration::from_millis(1)).then_some(())?;
                self.reserve_link(simulation.now, bytes.len())?;
                let identity = PublicKey(randomness.sample_bytes());
                for node in 0..simulation.get_node_count() {
                    simulation.inject_from_unstaked_peer(identity, node, channel, bytes.clone());
                }
            } else {
                self.broadcast_bytes(simulation, channel, &bytes);
            }
        }
        Some(())
    }

    /// Returns the time until the link has sent `byte_count` more bytes, or `None` past the budget.
    fn reserve_link(&mut self, now: Duration, byte_count: usize) -> Option<Duration> {
        self.remaining_bytes =
            self.remaining_bytes.saturating_sub(byte_count.max(MIN_CHARGED_BYTES));
        self.link_idle_at = self.link_idle_at.max(now) + TIME_PER_BYTE * byte_count as u32;
        (self.remaining_bytes > 0).then(|| self.link_idle_at - now)
    }

    fn broadcast_bytes(&mut self, simulation: &mut Simulation, channel: Channel, bytes: &Bytes) {
        let recipients: Vec<_> = (0..simulation.get_node_count()).collect();
        self.send_bytes(simulation, &recipients, channel, bytes);
    }

    /// Sends to those of `recipients` that the strategy selects, by a link or by a route.
    fn send_bytes(
        &mut self,
        simulation: &mut Simulation,
        recipients: &[NodeIndex],
        channel: Channel,
        bytes: &Bytes,
    ) {
        let Some(delay) = self.reserve_link(simulation.now, bytes.len()) else { return };
        let (strategy, now) = (self.strategy, simulation.now);
        tracing::trace!(
            ?now,
            self.node,
            "generated {}",
            Content::decode(channel, bytes).summarize()
        );
        let selected = (recipients.iter())
            .filter(|node| strategy.is_selected(**node as u64, strategy.recipient_percent))
            .flat_map(|node| {
                simulation.list_recipients(self.node, &simulation.get_identity(*node))
            });
        for (node, routed_identity) in selected.collect::<Vec<_>>() {
            match routed_identity {
                None => simulation.transmit_bytes(self.node, node, channel, bytes, delay),
                Some(recipient) => {
                    let event = RelayEvent::Send { recipient, channel, bytes: bytes.clone() };
                    simulation.schedule_relay_event(self.node, delay, event);
                }
            }
        }
    }
}
