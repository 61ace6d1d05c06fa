//! Charges simulated time for CPU work, syncs and bandwidth.
//!
//! An actor's step is computed at its start, and each output is released once the actor's thread has
//! had the CPU time for the work before it. A message then passes the sender's network thread, the links
//! of both nodes and the recipient's network thread. The transport's heartbeats, packets on relayed
//! routes and HTTP requests cost nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use handoff_crypto::{VerificationWork, get_thread_work};
use handoff_engine::{ActorId, Input, ReplicaInput};
use handoff_types::{Channel, Randomness};

use crate::process::Output;
use crate::processor::{Processor, ThreadId};
use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::{NodeIndex, Simulation, Violation, costs};

/// The resources of one node. The defaults are those of the reference run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Hardware {
    /// The cores of each node, possibly a fraction.
    #[arg(long, default_value_t = Self::default().cores, value_parser = parse_positive_number)]
    pub cores: f64,
    /// Multiplies the CPU costs of each node by a seeded factor, uniform from 1 to this value.
    #[arg(long, default_value_t = Self::default().host_speed_spread, value_parser = parse_speed_spread)]
    pub host_speed_spread: f64,
    /// The bandwidth of each node in each direction.
    #[arg(long, default_value_t = Self::default().link_mbit_s, value_parser = parse_positive_number)]
    pub link_mbit_s: f64,
    /// The CPU time to send or to receive a packet. Queued messages for one peer share a packet.
    #[arg(long, default_value_t = Self::default().packet_us)]
    pub packet_us: u16,
    /// The time for which a sync of the journal blocks.
    #[arg(long, default_value_t = Self::default().sync_ms)]
    pub sync_ms: u16,
    /// The delay that is added to each message.
    #[arg(long, default_value_t = Self::default().delay_ms)]
    pub delay_ms: u16,
    /// The largest random delay that is added to each message.
    #[arg(long, default_value_t = Self::default().jitter_ms)]
    pub jitter_ms: u16,
    /// How many of 1,000 messages TCP has to retransmit.
    #[arg(long, default_value_t = Self::default().loss_per_mille)]
    pub loss_per_mille: u16,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            cores: 2.0,
            host_speed_spread: 1.0,
            link_mbit_s: 1000.0,
            packet_us: 150,
            sync_ms: 1,
            delay_ms: 0,
            jitter_ms: 0,
            loss_per_mille: 0,
        }
    }
}

impl Hardware {
    fn compute_link_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * 8e-6 / self.link_mbit_s)
    }
}

pub(crate) fn parse_positive_number(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (1e-3..=1e6).contains(number));
    number.ok_or_else(|| "expected a number from 0.001 to 1000000".into())
}

fn parse_speed_spread(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (1.0..=1000.0).contains(number));
    number.ok_or_else(|| "expected a number from 1 to 1000".into())
}

/// Returns a number from 0, for the fastest possible host, to 1. It has its own generator, so it changes
/// no other random value of the seed.
fn sample_cost_quantile(seed: u64, node: NodeIndex) -> f64 {
    Randomness::from_seed(!seed ^ (node as u64) << 48).sample_u64() as f64 / u64::MAX as f64
}

/// What one node has used. Messages and bytes count in both directions.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineLoad {
    pub cpu_time: Duration,
    pub message_count: u64,
    pub byte_count: u64,
    pub pairing_count: u64,
    pub sync_count: u64,
}

pub(crate) struct Step {
    pub actor_id: ActorId,
    pub input_count: usize,
    pub initial_work: VerificationWork,
    pub outputs: Vec<(Output, VerificationWork)>,
    pub deadline: Option<Duration>,
}

pub(crate) struct Transmission {
    pub sender: NodeIndex,
    pub recipient: NodeIndex,
    pub channel: Channel,
    pub bytes: Bytes,
    pub extra_delay: Duration,
}

/// What happens when a thread has had the CPU time for a job.
pub(crate) enum Job {
    Output(Output),
    /// The thread blocks in a sync, and these jobs follow it.
    Sync(Vec<Job>),
    EndStep {
        actor_id: ActorId,
        deadline: Option<Duration>,
    },
    Send(Box<Transmission>),
    Receive(Box<Transmission>),
}

pub(crate) enum MachineEvent {
    JobFinished,
    Synced(Vec<Job>),
    /// The first byte of the message reaches the recipient's link.
    Arrival(Box<Transmission>),
    Received(Box<Transmission>),
}

/// One direction of a node's network interface.
#[derive(Default)]
struct Link {
    busy_until: Duration,
    /// The number of messages that wait for the network thread, by peer.
    queued_counts: BTreeMap<NodeIndex, usize>,
}

impl Link {
    /// Returns the delay until the link has carried a message that occupies it for `duration`.
    fn reserve_time(&mut self, duration: Duration, now: Duration) -> Duration {
        self.busy_until = self.busy_until.max(now) + duration;
        self.busy_until - now
    }

    fn get_queued_count(&mut self, peer: NodeIndex) -> &mut usize {
        self.queued_counts.entry(peer).or_default()
    }
}

pub(crate) struct Machine {
    pub hardware: Hardware,
    pub load: MachineLoad,
    /// The position of this host's CPU costs within [`Hardware::host_speed_spread`].
    cost_quantile: f64,
    /// The generation of the process to which the jobs belong.
    generation: u32,
    processor: Processor<Job>,
    /// The time of the one [`MachineEvent::JobFinished`] that is not obsolete.
    wake_at: Option<Duration>,
    uplink: Link,
    downlink: Link,
}

impl Machine {
    fn new(hardware: Hardware, load: MachineLoad, cost_quantile: f64, generation: u32) -> Self {
        let (wake_at, uplink, downlink) = Default::default();
        let processor = Processor::new();
        Self { hardware, load, cost_quantile, generation, processor, wake_at, uplink, downlink }
    }

    fn scale_cost(&self, cost: Duration) -> Duration {
        cost + cost.mul_f64((self.hardware.host_speed_spread - 1.0) * self.cost_quantile)
    }
}

fn is_sync_result(output: &Output) -> bool {
    let Output::Post(input) = output else { return false };
    matches!(**input, Input::Replica(ReplicaInput::Synced { .. }))
}

impl Simulation {
    /// Returns the node's resources, which may be changed. It requires [`crate::Config::hardware`].
    pub fn get_hardware_mut(&mut self, node: NodeIndex) -> &mut Hardware {
        &mut self.get_machine(node).hardware
    }

    /// Returns what the node has used since the last call. It requires [`crate::Config::hardware`].
    pub fn take_machine_load(&mut self, node: NodeIndex) -> MachineLoad {
        std::mem::take(&mut self.get_machine(node).load)
    }

    fn get_machine(&mut self, node: NodeIndex) -> &mut Machine {
        while self.machines.len() <= node {
            let hardware = self.config.hardware.expect("the configuration has hardware");
            let cost_quantile = sample_cost_quantile(self.config.seed, self.machines.len());
            self.machines.push(Machine::new(hardware, MachineLoad::default(), cost_quantile, 0));
        }
        let (machine, generation) = (&mut self.machines[node], self.nodes[node].generation);
        if machine.generation != generation {
            *machine =
                Machine::new(machine.hardware, machine.load, machine.cost_quantile, generation);
        }
        machine
    }

    fn schedule_machine_event(&mut self, node: NodeIndex, delay: Duration, event: MachineEvent) {
        let generation = self.nodes[node].generation;
        self.schedule_event(delay, Event::Machine { node, generation, event });
    }

    fn push_job(&mut self, node: NodeIndex, thread_id: ThreadId, cost: Duration, job: Job) {
        let (now, machine) = (self.now, self.get_machine(node));
        let cost = machine.scale_cost(cost);
        machine.load.cpu_time += cost;
        if machine.processor.push_job(thread_id, cost, job, now) {
            self.schedule_next_job(node);
        }
    }

    fn schedule_next_job(&mut self, node: NodeIndex) {
        let earliest_time = self.nodes[node].paused_until.max(self.now);
        let machine = self.get_machine(node);
        let Some(time) = machine.processor.assign_cores(machine.hardware.cores) else { return };
        let time = time.max(earliest_time);
        if machine.wake_at.is_none_or(|wake_at| time < wake_at) {
            machine.wake_at = Some(time);
            self.schedule_machine_event(node, time - self.now, MachineEvent::JobFinished);
        }
    }

    /// The caller has done no cryptographic work since the end of `step`.
    pub(crate) fn charge_step(&mut self, node: NodeIndex, step: Step) -> Result<(), Violation> {
        let Step { actor_id, input_count, initial_work, outputs, deadline } = step;
        let (thread_id, final_work) = (ThreadId::Actor(actor_id), get_thread_work());
        self.get_machine(node).load.pairing_count += (final_work - initial_work).pairing_count;
        let (mut cost, mut charged_work) = (costs::compute_step_cost(input_count), initial_work);
        let mut outputs = outputs.into_iter().peekable();
        while let Some((output, work)) = outputs.next_if(|(output, _)| !is_sync_result(output)) {
            cost += costs::compute_cryptography_cost(work - charged_work);
            charged_work = work;
            if let Some(entry_count) = output.count_executed_entries() {
                // The model must learn of the commit before any other output of the step.
                cost += costs::compute_execution_cost(entry_count);
                self.handle_output(node, output)?;
            } else {
                self.push_job(node, thread_id, std::mem::take(&mut cost), Job::Output(output));
            }
        }
        cost += costs::compute_cryptography_cost(final_work - charged_work);
        let mut job = Job::EndStep { actor_id, deadline };
        if outputs.peek().is_some() {
            cost += costs::SYNC;
            job = Job::Sync(outputs.map(|(output, _)| Job::Output(output)).chain([job]).collect());
        }
        self.push_job(node, thread_id, cost, job);
        Ok(())
    }

    pub(crate) fn charge_send(&mut self, message: Transmission) {
        self.charge_message(ThreadId::Sender, Box::new(message));
    }

    fn charge_message(&mut self, thread_id: ThreadId, message: Box<Transmission>) {
        let Transmission { sender, recipient, .. } = *message;
        let (byte_count, is_sender) = (message.bytes.len(), thread_id == ThreadId::Sender);
        let node = if is_sender { sender } else { recipient };
        let Machine { hardware, load, uplink, downlink, .. } = self.get_machine(node);
        let (queued_count, job) = match is_sender {
            true => (uplink.get_queued_count(recipient), Job::Send(message)),
            false => (downlink.get_queued_count(sender), Job::Receive(message)),
        };
        let packet_us = if *queued_count == 0 { hardware.packet_us } else { 0 };
        *queued_count += 1;
        load.message_count += 1;
        load.byte_count += byte_count as u64;
        let cost = Duration::from_micros(packet_us.into()) + costs::compute_byte_cost(byte_count);
        self.push_job(node, thread_id, cost, job);
    }

    pub(crate) fn handle_machine_event(
        &mut self,
        node: NodeIndex,
        event: MachineEvent,
    ) -> Result<(), Violation> {
        let (now, is_paused) = (self.now, self.now < self.nodes[node].paused_until);
        let machine = self.get_machine(node);
        match event {
            MachineEvent::JobFinished if machine.wake_at == Some(now) => {
                while !is_paused
                    && let Some(job) = self.get_machine(node).processor.pop_finished_job(now)
                {
                    self.finish_job(node, job)?;
                }
                self.get_machine(node).wake_at = None;
                self.schedule_next_job(node);
            }
            MachineEvent::JobFinished => {}
            MachineEvent::Synced(jobs) => {
                jobs.into_iter().try_for_each(|job| self.finish_job(node, job))?;
            }
            MachineEvent::Arrival(message) => {
                let link_time = machine.hardware.compute_link_time(message.bytes.len());
                let delay = machine.downlink.reserve_time(link_time, now);
                self.schedule_machine_event(node, delay, MachineEvent::Received(message));
            }
            MachineEvent::Received(message) => self.charge_message(ThreadId::Receiver, message),
        }
        Ok(())
    }

    fn finish_job(&mut self, node: NodeIndex, job: Job) -> Result<(), Violation> {
        let machine = self.get_machine(node);
        match job {
            Job::Output(output) => self.handle_output(node, output)?,
            Job::Sync(jobs) => {
                machine.load.sync_count += 1;
                let delay = Duration::from_millis(machine.hardware.sync_ms.into());
                self.schedule_machine_event(node, delay, MachineEvent::Synced(jobs));
            }
            Job::EndStep { actor_id, deadline } => {
                let Some(process) = &mut self.nodes[node].process else { return Ok(()) };
                process.meter.check_retained_bytes()?;
                let mailbox = process.mailboxes.entry(actor_id).or_default();
                mailbox.is_busy = false;
                if let Some(time) = if mailbox.queue.is_empty() { deadline } else { Some(self.now) }
                {
                    self.wake_actor(node, actor_id, time);
                }
            }
            Job::Send(message) => self.transmit_message(message),
            Job::Receive(message) => {
                *machine.downlink.get_queued_count(message.sender) -= 1;
                let peer = self.network.endpoints[message.sender].peer.clone();
                self.deliver_message(node, peer, message.channel, message.bytes);
            }
        }
        Ok(())
    }

    fn transmit_message(&mut self, message: Box<Transmission>) {
        let Transmission { sender, recipient, channel, extra_delay, .. } = *message;
        let (now, Machine { hardware, uplink, .. }) = (self.now, self.get_machine(sender));
        *uplink.get_queued_count(recipient) -= 1;
        let link_time = hardware.compute_link_time(message.bytes.len());
        let queue_delay = uplink.reserve_time(link_time, now) - link_time;
        let Hardware { delay_ms, jitter_ms, loss_per_mille, .. } = *hardware;
        let (network, randomness) = (&mut self.network, &mut self.randomness);
        let [Some(mut delay), _] = network.sample_delays(sender, recipient, randomness) else {
            return;
        };
        delay += queue_delay + Duration::from_millis(delay_ms.into());
        delay += randomness.sample_duration(Duration::from_millis(jitter_ms.into()));
        if randomness.sample_index(1000) < loss_per_mille.into() {
            delay += network.get_retransmission_delay(sender, recipient);
        }
        let arrival = network.order_arrival((sender, recipient), channel, now + delay);
        let event = MachineEvent::Arrival(message);
        self.schedule_machine_event(recipient, arrival - now + extra_delay, event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time in ms that each of 150 hosts needs for a job of 100 ms.
    fn list_costs_ms(seed: u64, host_speed_spread: f64) -> Vec<u128> {
        let hardware = Hardware { host_speed_spread, ..Hardware::default() };
        let compute_cost_ms = |node| {
            let quantile = sample_cost_quantile(seed, node);
            let machine = Machine::new(hardware, MachineLoad::default(), quantile, 0);
            machine.scale_cost(Duration::from_millis(100)).as_millis()
        };
        (0..150).map(compute_cost_ms).collect()
    }

    #[test]
    fn cost_factors_depend_on_the_seed_and_cover_the_host_speed_spread() {
        assert_eq!(list_costs_ms(1, 1.0), [100; 150]);
        let costs_ms = list_costs_ms(1, 2.0);
        assert!((100..110).contains(costs_ms.iter().min().unwrap()), "{costs_ms:?}");
        assert!((190..=200).contains(costs_ms.iter().max().unwrap()), "{costs_ms:?}");
        assert_eq!(costs_ms, list_costs_ms(1, 2.0));
        assert_ne!(costs_ms, list_costs_ms(2, 2.0));
    }

    #[test]
    fn a_host_speed_spread_is_a_number_from_1_to_1000() {
        assert_eq!(parse_speed_spread("1.5"), Ok(1.5));
        for text in ["0.9", "-2", "1001", "NaN", "inf", ""] {
            assert!(parse_speed_spread(text).is_err(), "{text:?}");
        }
    }
}
