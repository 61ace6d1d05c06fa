//! The event loop. Without [`Config::hardware`], an actor's step takes no simulated time, and a random
//! delay before it stands for that.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash as _, Hasher as _};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use handoff_engine::*;
use handoff_signer::Keyring;
use handoff_storage::JournalRecord;
use handoff_types::*;

use crate::chain::{Chain, ChainConfig};
use crate::checker::Checker;
use crate::clients::Clients;
use crate::faults::Undo;
use crate::floods::{ActiveFlood, RecentMessages};
use crate::latency::Probes;
use crate::leader_faults::Censorship;
use crate::machine::{Hardware, Machine, MachineEvent, Step, Transmission};
use crate::network::Network;
use crate::process::{Node, Output, StepHost};
use crate::relay::RelayEvent;
use crate::resources::copy_message_bytes;
use crate::sampler::Sampler;
use crate::violation::require;
use crate::{ConfirmationPolicy, Content, Model, NodeIndex, Packet, Regions, Verdict, Violation};

const MIN_STEP_DELAY: Duration = Duration::from_micros(50);

#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    pub chain: ChainConfig,
    /// The genesis parameter. Without the limits, a third of the stake or more can join at once.
    pub has_stake_limits: bool,
    /// The genesis parameter.
    pub transaction_fee: Amount,
    /// The genesis parameter. Unless it is 0, a set may have at most 160 validators.
    pub max_inactive_epochs: u32,
    /// The version of epoch 0, and the newest one of the program with which each node starts.
    pub protocol_version: ProtocolVersion,
    /// The largest one-way delay between two nodes, without faults.
    pub max_latency: Duration,
    /// If this is set, it replaces `max_latency`.
    pub regions: Option<Regions>,
    /// Without this, CPU time, bandwidth and syncs cost nothing.
    pub hardware: Option<Hardware>,
    /// The mean time between two client requests.
    pub request_interval: Duration,
    pub snapshot_interval: u64,
    /// See [`Options::avoids_opening_balances`].
    pub avoids_opening_balances: bool,
    /// For one node. The others keep everything.
    pub retained_log_entries: Option<u64>,
    pub segment_bytes: u64,
    /// See [`Options::has_shared_cores`].
    pub has_shared_cores: bool,
    /// Makes the DKG use relays in groups of three, which otherwise takes hundreds of validators.
    pub has_dkg_relays: bool,
    /// Replaces [`MAX_BACKLOG_BYTES`].
    pub max_backlog_bytes: usize,
    pub confirmation_policy: ConfirmationPolicy,
}

impl Config {
    pub fn new(seed: u64, stakes: Vec<u64>) -> Self {
        Self {
            seed,
            has_stake_limits: true,
            transaction_fee: Amount(0),
            max_inactive_epochs: 0,
            protocol_version: crate::NEW_VERSION,
            chain: ChainConfig {
                stakes,
                epoch_duration_ms: 1500,
                leader_term_rounds: 4,
                block_interval_ms: 125,
                name: None,
            },
            regions: None,
            hardware: None,
            max_latency: Duration::from_millis(10),
            request_interval: Duration::from_millis(100),
            snapshot_interval: 400,
            avoids_opening_balances: false,
            retained_log_entries: None,
            segment_bytes: 8192,
            has_shared_cores: false,
            has_dkg_relays: false,
            max_backlog_bytes: MAX_BACKLOG_BYTES,
            confirmation_policy: ConfirmationPolicy::IntactDisks,
        }
    }

    /// Returns a configuration with the timing of a new chain, and without background clients.
    pub fn with_default_parameters(seed: u64, stakes: Vec<u64>) -> Self {
        let Parameters { epoch_duration_ms, leader_term_rounds, block_interval_ms, .. } =
            Parameters::default();
        Self {
            chain: ChainConfig {
                stakes,
                epoch_duration_ms,
                leader_term_rounds,
                block_interval_ms,
                name: None,
            },
            request_interval: Duration::from_secs(1_000_000),
            snapshot_interval: Options::default().snapshot_interval,
            segment_bytes: 1 << 20,
            ..Self::new(seed, Vec::new())
        }
    }
}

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
    trace: DefaultHasher,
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
            && let Some(sender) = self.network.endpoints.iter().position(|it| it.peer == peer)
        {
            self.observe_as_adversary((sender, node), channel, &bytes);
        }
        if let Some(bytes) = self.censor_message(node, channel, bytes) {
            self.post_input(node, Input::from_message(peer, channel, bytes));
        }
    }

    pub(crate) fn post_input(&mut self, node: NodeIndex, input: impl Into<Input>) {
        let input = input.into();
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
            ActorId::Replica | ActorId::Verifier | ActorId::Executor | ActorId::Payload => 1,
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

    pub(crate) fn handle_output(
        &mut self,
        node: NodeIndex,
        output: Output,
    ) -> Result<(), Violation> {
        match output {
            Output::Send { recipients, channel, bytes } => {
                // The copy keeps a message in flight from counting as the sender's memory.
                self.send_message(node, &recipients, channel, Bytes::copy_from_slice(&bytes))
            }
            Output::Post(input) => {
                if let Input::Journal(JournalInput::Append { records, .. }) = &*input {
                    for record in records {
                        match record {
                            JournalRecord::Block(block) => self.checker.record_block(block),
                            // A node may form a certificate that it has nobody to send to.
                            JournalRecord::Safety(record) => {
                                let locks = record.epochs.iter().flat_map(|it| &it.lock);
                                locks.for_each(|lock| self.checker.record_certificate(lock));
                            }
                            _ => {}
                        }
                    }
                }
                if let Input::Replica(ReplicaInput::Executed(result)) = &*input {
                    self.checker.record_execution_time(result.chain.get_head().timestamp_ms);
                }
                if let Input::Archive(ArchiveInput::Executed(executed)) = &*input
                    && let Some(status) = self.get_status(node)
                {
                    let (reported, archived) = (status.head.height, executed.head.height);
                    require!(
                        reported >= archived,
                        FreshReads,
                        "node {node} archives height {archived} while its status has {reported}"
                    );
                }
                if let Input::Replica(ReplicaInput::Command(step)) = &*input {
                    self.send_forged_steps(step);
                }
                self.post_input(node, *input);
                Ok(())
            }
            Output::Notify(notification) => self.handle_notification(node, *notification),
        }
    }

    fn is_own_proposal(&self, sender: NodeIndex, content: &Content) -> bool {
        let Content::Consensus(Message::Proposal { proposal, .. }) = content else { return false };
        let record = self.get_model().find_epoch(proposal.header.epoch);
        let member =
            record.and_then(|it| self.nodes[sender].keyring.find_membership(&it.validators));
        member.is_some_and(|member| member.index == proposal.header.proposer)
    }

    fn send_message(
        &mut self,
        sender: NodeIndex,
        identities: &[PublicKey],
        channel: Channel,
        bytes: Bytes,
    ) -> Result<(), Violation> {
        let (content, is_signed) = Content::decode(channel, &bytes).remove_signature();
        let is_relayed = is_signed && !self.is_own_proposal(sender, &content);
        require!(
            bytes.len() <= limits::MAX_MESSAGE_BYTES,
            NoFatalError,
            "a message has {} bytes",
            bytes.len()
        );
        self.check_sent_version(sender, &content)?;
        if let Content::Consensus(message) = &content {
            self.checker.record_certificates(&content);
            if !is_relayed {
                self.check_signing(sender, message)?;
            }
            if matches!(message, Message::Proposal { payload: Delivery::Shards { .. }, .. }) {
                self.count_event("proposals with shards");
            }
        }
        let find_nodes = |identity| self.list_recipients(sender, identity);
        let recipients: Vec<_> = identities.iter().flat_map(find_nodes).collect();
        tracing::trace!("to {recipients:?}: {}", content.summarize());
        if !self.offer_to_generator(sender, &recipients, (channel, &content, &bytes)) {
            return Ok(());
        }
        self.censorship.record_origins(sender, &content);
        self.recent_messages.add_message(channel, bytes.clone());
        let throttle = self.nodes[sender].throttle.as_mut().filter(|_| !is_relayed);
        let hold_time = throttle.map(|it| it.compute_delay(&content, self.now)).unwrap_or_default();
        let mut variants = self.rewrite_as_adversary(sender, channel, &content, bytes);
        if is_signed {
            self.count_event(if is_relayed { "relayed proposals" } else { "signed proposals" });
            self.sign_forged_proposals(sender, is_relayed, &mut variants);
        }
        for (recipient, relayed_identity) in recipients {
            let packet = Packet { sent_at: self.now, sender, recipient, content: &content };
            let extra_delay = match self.filter.as_mut().map(|filter| filter(&packet)) {
                Some(Verdict::Drop) => continue,
                Some(Verdict::Delay(delay)) => delay,
                Some(Verdict::Deliver) | None => Duration::ZERO,
            };
            let variant = match &content {
                // A recipient stays on one side of a fork for a whole term.
                Content::Consensus(Message::Proposal { proposal, .. }) if variants.len() > 1 => {
                    let seed = self.config.seed ^ proposal.header.round.get_term().0 << 32;
                    Randomness::from_seed(seed ^ (recipient as u64) << 48).sample_item(&variants)
                }
                _ => self.randomness.sample_item(&variants),
            };
            if let Some(bytes) = variant.flatten() {
                let delay = hold_time + extra_delay;
                match relayed_identity {
                    None => self.transmit_bytes(sender, recipient, channel, &bytes, delay),
                    Some(recipient) => {
                        let event = RelayEvent::Send { recipient, channel, bytes };
                        self.schedule_relay_event(sender, delay, event);
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) fn transmit_bytes(
        &mut self,
        sender: NodeIndex,
        node: NodeIndex,
        channel: Channel,
        bytes: &Bytes,
        extra_delay: Duration,
    ) {
        (self.now, sender, node, bytes).hash(&mut self.trace);
        self.count_event("messages");
        if self.config.hardware.is_some() {
            let (recipient, bytes) = (node, bytes.clone());
            return self.charge_send(Transmission {
                sender,
                recipient,
                channel,
                bytes,
                extra_delay,
            });
        }
        let generation = self.nodes[node].generation;
        for delay in
            self.network.sample_delays(sender, node, &mut self.randomness).into_iter().flatten()
        {
            let event = Event::Delivery { sender, node, generation, channel, bytes: bytes.clone() };
            let arrival = self.network.order_arrival((sender, node), channel, self.now + delay);
            self.schedule_event(arrival - self.now + extra_delay, event);
        }
    }

    fn handle_notification(
        &mut self,
        node: NodeIndex,
        notification: Notification,
    ) -> Result<(), Violation> {
        match &notification {
            Notification::Committed { state, .. } => {
                self.check_spoken_epoch(node, state.get_epoch(), "executed a block")?
            }
            Notification::ReplicaStatus(ReplicaStatus { version_error: Some(error), .. }) => {
                self.check_version_error(error)?
            }
            _ => {}
        }
        let Node { process: Some(process), relay: Some(relay), .. } = &mut self.nodes[node] else {
            return Ok(());
        };
        match notification {
            Notification::Executed(executed) => {
                if executed.head.height > self.checker.model.get_height() {
                    self.probes.record_commit(self.now);
                }
                self.checker.check_executed(&executed)?;
            }
            Notification::Admissions(admissions) => {
                let refusals = (admissions.into_iter())
                    .filter_map(|admission| Some((admission.id, admission.result.err()?)));
                self.handle_notification(node, Notification::Resolved(refusals.collect()))?;
            }
            Notification::Resolved(resolutions) => {
                for (id, resolution) in resolutions {
                    self.checker.check_resolution(id, resolution.clone())?;
                    self.clients.record_resolution(id, resolution.clone());
                    self.probes.record_resolution(node, id, resolution, self.now);
                }
            }
            Notification::ReadReady { last_read_id, snapshot } => {
                process.answered_read_count = last_read_id as usize + 1;
                self.checker.check_read(&snapshot, process.read_heights[last_read_id as usize])?;
                self.probes.record_answer(node, last_read_id, self.now);
                self.count_event("answered reads");
            }
            Notification::Snapshot(snapshot) if snapshot.is_placeholder() => {
                self.count_event("starts without the opening balances");
            }
            Notification::Snapshot(snapshot) => self.checker.check_snapshot(&snapshot)?,
            Notification::Checkpoint(signed) => {
                self.checker.check_checkpoint(&signed)?;
                process.checkpoint = Some(signed.checkpoint);
            }
            Notification::Peers(peers) => {
                relay.router.set_members(peers.iter().map(|(identity, _)| *identity));
                let nodes =
                    peers.iter().filter_map(|(peer, _)| self.network.nodes_by_identity.get(peer));
                let mut dialed: Vec<_> = nodes.flatten().copied().collect();
                dialed.sort_unstable();
                self.network.endpoints[node].dialed = dialed;
            }
            Notification::ReplicaStatus(status) => {
                self.checker.check_view(status.head, &status.view)?;
                process.status = Some(status);
            }
            Notification::DkgStatus(status) => process.dkg_status = Some(status),
            Notification::SyncStatus(status) => process.sync_status = status,
            Notification::VoteCounter(counter) => {
                let state = &mut self.nodes[node];
                state.options.vote_counter = state.options.vote_counter.max(counter);
                state.highest_vote_counter = state.highest_vote_counter.max(counter);
            }
            Notification::Archived { .. }
            | Notification::VoteRecorded
            | Notification::Committed { .. }
            | Notification::Conflict(..)
            | Notification::QueueFull(_)
            | Notification::CommitSigners(..) => {}
        }
        Ok(())
    }
}
