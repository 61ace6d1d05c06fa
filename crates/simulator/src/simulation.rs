//! The event loop. Without [`Config::hardware`], an actor's step takes no simulated time, and a random
//! delay before it stands for that.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher as _};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use handoff_engine::*;
use handoff_signer::Keyring;
use handoff_types::*;

use crate::chain::Chain;
use crate::checker::Checker;
use crate::clients::Clients;
use crate::faults::Undo;
use crate::floods::{ActiveFlood, RecentMessages};
use crate::latency::Probes;
use crate::leader_faults::Censorship;
use crate::machine::{Machine, MachineEvent, Step};
use crate::network::Network;
use crate::process::{Node, StepHost};
use crate::relay::RelayEvent;
use crate::resources::copy_message_bytes;
use crate::sampler::Sampler;
use crate::violation::require;
use crate::{Config, Model, NodeIndex, Packet, Verdict, Violation};

const MIN_STEP_DELAY: Duration = Duration::from_micros(50);

/// The summary of a run without a violation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub simulated_time: Duration,
    /// The time that each step of [`Simulation::finish`] took.
    pub recovery_times: BTreeMap<&'static str, Duration>,
    /// How often each kind of event happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// Covers the time, the ends and the bytes of every message.
    pub trace_hash: u64,
}

pub(crate) enum Event {
    Step { node: NodeIndex, generation: u32, actor_id: ActorId },
    Delivery { sender: NodeIndex, node: NodeIndex, generation: u32, channel: Channel, bytes: Bytes },
    Relay { node: NodeIndex, generation: u32, event: RelayEvent },
    Machine { node: NodeIndex, generation: u32, event: MachineEvent },
    Request,
    Probe,
    Volley { flood_id: u64 },
    Generate { node: NodeIndex },
    Undo(Undo),
}

type Filter = Box<dyn FnMut(&Packet) -> Verdict>;

pub struct Simulation {
    pub(crate) config: Config,
    pub(crate) chain: Arc<Chain>,
    pub(crate) randomness: Randomness,
    pub(crate) now: Duration,
    /// By time, then in the order of scheduling.
    pub(crate) events: BTreeMap<(Duration, u64), Event>,
    pub(crate) event_count: u64,
    pub(crate) nodes: Vec<Node>,
    /// By node. It is empty without [`Config::hardware`].
    pub(crate) machines: Vec<Machine>,
    pub(crate) network: Network,
    pub(crate) filter: Option<Filter>,
    pub(crate) checker: Checker,
    pub(crate) clients: Clients,
    pub(crate) probes: Probes,
    pub(crate) censorship: Censorship,
    /// By fault id.
    pub(crate) floods: BTreeMap<u64, ActiveFlood>,
    pub(crate) recent_messages: RecentMessages,
    pub(crate) recovery_times: BTreeMap<&'static str, Duration>,
    counts: BTreeMap<&'static str, u64>,
    pub(crate) trace: DefaultHasher,
}

impl Simulation {
    /// Starts the genesis validators and the clients.
    pub fn new(config: Config) -> Result<Self, Violation> {
        let chain = Chain::get_shared(&config);
        let mut simulation = Self {
            randomness: Randomness::from_seed(config.seed),
            checker: Checker::new(chain.clone()),
            network: Network::new(config.regions.clone()),
            config,
            chain,
            now: Duration::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            nodes: Vec::new(),
            machines: Vec::new(),
            filter: None,
            clients: Clients::default(),
            probes: Probes::default(),
            censorship: Censorship::default(),
            floods: BTreeMap::new(),
            recent_messages: RecentMessages::default(),
            recovery_times: BTreeMap::new(),
            counts: BTreeMap::new(),
            trace: DefaultHasher::new(),
        };
        for owner in 0..simulation.config.chain.stakes.len() {
            simulation.add_node(owner)?;
        }
        simulation.schedule_event(Duration::ZERO, Event::Request);
        Ok(simulation)
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// The committed chain.
    pub fn get_model(&self) -> &Model {
        &self.checker.model
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// `None` if the node is down or has yet to report.
    pub fn get_status(&self, node: NodeIndex) -> Option<&ReplicaStatus> {
        self.nodes[node].process.as_ref()?.status.as_ref()
    }

    /// Returns what the journal or the archive has yet to process, or `None` if the node is down.
    pub fn get_backlog_bytes(&self, node: NodeIndex) -> Option<usize> {
        Some(self.nodes[node].process.as_ref()?.get_backlog_bytes())
    }

    pub fn get_dkg_status(&self, node: NodeIndex) -> Option<&handoff_dkg::DkgStatus> {
        self.nodes[node].process.as_ref()?.dkg_status.as_ref()
    }

    pub fn get_sync_status(&self, node: NodeIndex) -> Option<&handoff_sync::SyncStatus> {
        Some(&self.nodes[node].process.as_ref()?.sync_status)
    }

    /// Decides the fate of each message until [`Simulation::heal_faults`]. Replaces the last filter.
    pub fn set_filter(&mut self, filter: impl FnMut(&Packet) -> Verdict + 'static) {
        self.filter = Some(Box::new(filter));
    }

    /// Sends `bytes` from `sender`, past the filter and the checks of what honest nodes send.
    pub fn inject_message(
        &mut self,
        sender: NodeIndex,
        recipient: NodeIndex,
        channel: Channel,
        bytes: Vec<u8>,
    ) {
        self.transmit_bytes(sender, recipient, channel, &bytes.into(), Duration::ZERO);
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.chain.genesis
    }

    pub fn get_identity(&self, node: NodeIndex) -> PublicKey {
        self.network.endpoints[node].peer.get_identity()
    }

    pub fn get_keyring(&self, node: NodeIndex) -> &Keyring {
        &self.nodes[node].keyring
    }

    pub fn get_report(&self) -> Report {
        let (model, mut counts) = (self.get_model(), self.counts.clone());
        counts.insert("blocks", model.get_height().0);
        counts.insert("handoffs", model.get_epoch().0);
        let is_activated = model.get_current().versions.active > self.config.protocol_version;
        counts.extend(is_activated.then_some(("activations", 1)));
        counts.insert("log entries", model.log.len() as u64);
        counts.insert("checkpoints", self.checker.count_checkpoints() as u64);
        Report {
            simulated_time: self.now,
            recovery_times: self.recovery_times.clone(),
            counts,
            trace_hash: self.trace.finish(),
        }
    }

    pub(crate) fn count_event(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_while(duration, |_| true).map(drop)
    }

    /// Runs until `condition` holds, and reports a liveness violation after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<(), Violation> {
        let has_timed_out = self.run_while(timeout, |simulation| !condition(simulation))?;
        require!(!has_timed_out, Liveness, "no progress in {timeout:?}\n{}", self.describe_nodes());
        Ok(())
    }

    /// Returns whether `condition` still held after `timeout`.
    pub fn run_while(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.now + timeout;
        while condition(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= deadline)
            else {
                self.now = deadline;
                return Ok(true);
            };
            let ((time, _), event) = next.remove_entry();
            self.now = time;
            self.handle_event(event).map_err(|violation| Violation {
                description: format!("at {time:?}: {}", violation.description),
                ..violation
            })?;
        }
        Ok(false)
    }

    /// Returns a number that no other event has.
    pub(crate) fn schedule_event(&mut self, delay: Duration, event: Event) -> u64 {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), event);
        self.event_count
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Step { node, generation, actor_id }
                if self.nodes[node].generation == generation =>
            {
                self.run_step(node, actor_id).map_err(|violation| Violation {
                    description: format!("node {node}: {}", violation.description),
                    ..violation
                })?;
            }
            Event::Delivery { sender, node, generation, channel, bytes }
                if self.nodes[node].generation == generation =>
            {
                let peer = self.network.endpoints[sender].peer.clone();
                self.deliver_message(node, peer, channel, bytes);
            }
            Event::Relay { node, generation, event }
                if self.nodes[node].generation == generation =>
            {
                self.handle_relay_event(node, event);
            }
            Event::Machine { node, generation, event }
                if self.nodes[node].generation == generation =>
            {
                self.handle_machine_event(node, event)?;
            }
            Event::Step { .. }
            | Event::Delivery { .. }
            | Event::Relay { .. }
            | Event::Machine { .. } => {}
            Event::Request => self.send_request(),
            Event::Probe => self.send_probe(),
            Event::Volley { flood_id } => self.send_volley(flood_id),
            Event::Generate { node } => self.run_generator(node),
            Event::Undo(undo) => self.undo_fault(undo)?,
        }
        Ok(())
    }

    pub(crate) fn deliver_message(
        &mut self,
        node: NodeIndex,
        peer: Peer,
        channel: Channel,
        bytes: Bytes,
    ) {
        if self.nodes[node].adversary.is_some()
            && let Some(sender) =
                self.network.endpoints.iter().position(|endpoint| endpoint.peer == peer)
        {
            self.observe_as_adversary((sender, node), channel, &bytes);
        }
        if let Some(bytes) = self.censor_message(node, channel, bytes) {
            self.post_input(node, Input::from_message(peer, channel, bytes));
        }
    }

    pub(crate) fn post_input(&mut self, node: NodeIndex, input: impl Into<Input>) {
        let input = input.into();
        if let (Some(adversary), Input::Keys(KeysInput::PredictedFreeze(view))) =
            (&mut self.nodes[node].adversary, &input)
        {
            adversary.predicted_view = Some(view.clone());
        }
        let actor_id = input.get_actor_id();
        let process = self.nodes[node].process.as_mut();
        let Some(state) = process.and_then(|process| process.mailboxes.get_mut(&actor_id)) else {
            return;
        };
        state.queue.push_back(input);
        if state.queue.len() == 1 {
            self.wake_actor(node, actor_id, self.now);
        }
    }

    /// Schedules a step a little after `time`, unless an earlier one is scheduled.
    pub(crate) fn wake_actor(&mut self, node: NodeIndex, actor_id: ActorId, time: Duration) {
        let Node { process: Some(process), actor_delays, generation, paused_until, .. } =
            &mut self.nodes[node]
        else {
            return;
        };
        let usual_delay_ms = match actor_id {
            _ if self.config.hardware.is_some() => 0,
            ActorId::Replica
            | ActorId::Verifier
            | ActorId::Executor
            | ActorId::Payload
            | ActorId::Hasher => 1,
            _ => 5,
        };
        let max_delay =
            actor_delays.get(&actor_id).copied().unwrap_or(Duration::from_millis(usual_delay_ms));
        let delay = MIN_STEP_DELAY + self.randomness.sample_duration(max_delay);
        let time = time.max(self.now).max(*paused_until) + delay;
        let wake_at =
            &mut process.mailboxes.get_mut(&actor_id).expect("each actor has a mailbox").wake_at;
        if wake_at.is_none_or(|wake_at| time < wake_at) {
            *wake_at = Some(time);
            let event = Event::Step { node, generation: *generation, actor_id };
            self.schedule_event(time - self.now, event);
        }
    }

    fn run_step(&mut self, node: NodeIndex, actor_id: ActorId) -> Result<(), Violation> {
        let Node { process: Some(process), relay: Some(relay), clock_skew, paused_until, .. } =
            &mut self.nodes[node]
        else {
            return Ok(());
        };
        let (now, started_at) = (self.now, process.started_at);
        let is_storage_backlogged = process.get_backlog_bytes() >= self.config.max_backlog_bytes;
        let state = process.mailboxes.get_mut(&actor_id).expect("each actor has a mailbox");
        if state.wake_at.take_if(|wake_at| *wake_at == now).is_none() {
            return Ok(());
        }
        if state.is_busy {
            return Ok(());
        }
        if now < *paused_until {
            self.wake_actor(node, actor_id, now);
            return Ok(());
        }
        let _span = tracing::error_span!("step", ?now, node).entered();
        let clock_skew = *clock_skew;
        let mut host = StepHost {
            network: &self.network,
            router: &relay.router,
            node,
            now,
            monotonic: now - started_at,
            clocks: clock_skew.read_clocks(now),
            is_storage_backlogged,
            outputs: Vec::new(),
        };
        let (initial_work, input_count) = (handoff_crypto::get_thread_work(), state.queue.len());
        let result = process.meter.measure_step(actor_id, || {
            (state.queue.drain(..).map(|input| copy_message_bytes(clock_skew.shift_report(input))))
                .try_for_each(|input| process.actors.handle_input(input, &mut host))
                .and_then(|()| process.actors.poll_actor(actor_id, &mut host))
        });
        let mut outputs = host.outputs;
        if let (Some(_), Ok(deadline)) = (&self.config.hardware, &result) {
            state.is_busy = true;
            let deadline = deadline.map(|deadline| started_at + deadline);
            let step = Step { actor_id, input_count, initial_work, outputs, deadline };
            return self.charge_step(node, step);
        }
        // The model learns of a commit from its execution, so that precedes the step's other outputs.
        outputs.sort_by_key(|(output, _)| output.count_executed_entries().is_none());
        if let Ok(Some(deadline)) = result {
            self.wake_actor(node, actor_id, started_at + deadline);
        }
        outputs.into_iter().try_for_each(|(output, _)| self.handle_output(node, output))?;
        if let Some(process) = &mut self.nodes[node].process {
            process.meter.check_retained_bytes()?;
        }
        result.map(drop).or_else(|error| self.handle_engine_error(node, &error))
    }
}
