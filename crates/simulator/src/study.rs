//! The reference run in simulation: one handoff with churn, load and a fault, across several regions,
//! on nodes with limited [`Hardware`].

use std::ops::Range;
use std::time::Duration;

use handoff_engine::ReplicaStatus;
use handoff_types::{Epoch, Randomness, ReconfigurationCommand};

use crate::machine::parse_positive_number;
use crate::round_trips::RoundTripJitter;
use crate::study_report::{Phase, StudyReport, Timeline};
use crate::violation::require;
use crate::{
    Conditions, Config, Fault, GENESIS_TIME_MS, Hardware, NodeIndex, Regions, Report, Simulation,
    Stage, StakeChange, Violation,
};

const SECOND: Duration = Duration::from_secs(1);
const TOP_STAKE: f64 = 1e9;
const STAKE_EXPONENT: f64 = 0.6;
/// The churn of one epoch. A set of fewer than 150 validators has proportionally less.
const JOIN_COUNT: usize = 8;
const STAKE_CHANGE_COUNT: usize = 40;
const FAULTY_COUNT: usize = 10;
const EPOCH_DURATION_MS: u64 = 9000;
/// The time that the nodes get to measure the network and place the leaders.
const WARM_UP: Duration = Duration::from_secs(5);
/// The run continues for this time after both the gate and the fault have ended.
const COOL_DOWN: Duration = Duration::from_secs(2);
const MAX_LATENCY: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The time in which a client notices that its node is silent.
const FAILOVER_DELAY: Duration = Duration::from_millis(50);
const SLOW_PROPOSAL_GAP: Duration = Duration::from_millis(1900);
const LATE_DELAY_MS: u16 = 300;
const SLOW_SYNC_MS: u16 = 200;
const SLOW_HOST_CORES: f64 = 0.8;
const SLOW_HOST_SYNC_MS: u16 = 20;
/// A stalling leader pauses once in each interval, for a time around the deadline of its standby.
const STALL_INTERVAL: Duration = Duration::from_millis(500);
const STALL_RANGE_MS: Range<u64> = 40..160;

/// Unless its name says otherwise, a fault begins at the freeze. A set of fewer than 150 validators
/// has proportionally fewer than ten faulty ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum StudyFault {
    None,
    /// Ten random validators are killed.
    KilledRandom,
    /// The ten largest validators pause, and their connections stay open.
    PausedLargest,
    /// The leader and the nine largest other validators pause.
    PausedLeaderAndLargest,
    /// The ten largest validators send every message 300 ms late.
    LateLargest,
    /// Each sync of the ten largest validators takes 200 ms.
    SlowSyncLargest,
    /// The leader pauses.
    StoppedLeader,
    /// The leader pauses when the first node commits the transcript.
    StoppedLeaderAtTranscript,
    /// The leader pauses when it has proposed the switch block.
    StoppedLeaderAtSwitch,
    /// The leader pauses when the first node commits the switch block.
    StoppedLeaderInTail,
    /// The ten largest other validators pause, and the leader stalls for 40 to 160 ms twice a second.
    StallingLeader,
    /// The leader has only --shortage-cores.
    SlowLeaderHost,
    SlowLeader,
    Censor,
    /// Every link retransmits 1% of its messages.
    Loss,
    /// Every node in the leader's region pauses.
    LostRegion,
    /// The leader's region is cut off, and its connections stay open.
    PartitionedRegion,
    /// Every node has only --shortage-cores.
    CpuShortage,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Study {
    /// Transfers a second.
    #[arg(long, default_value_t = Self::default().rate, value_parser = parse_positive_number)]
    pub rate: f64,
    /// How long the fault lasts.
    #[arg(long, default_value_t = Self::default().fault_seconds)]
    pub fault_seconds: u16,
    /// Replaces the ten faulty validators, so that a small set can lose the same share of its stake.
    #[arg(long)]
    pub faulty_count: Option<usize>,
    /// Lengthens the epoch by a seeded time of up to this, so that it ends at any point of a term.
    #[arg(long, default_value_t = 0)]
    pub epoch_spread_ms: u64,
    /// Delays the fault by a seeded time of up to this.
    #[arg(long, default_value_t = 0)]
    pub fault_spread_ms: u64,
    /// Begins the fault this long before the freeze block is due, so that faulty dealers do not deal.
    #[arg(long)]
    pub fault_lead_ms: Option<u64>,
    /// The cores of a node during the faults `cpu-shortage` and `slow-leader-host`.
    #[arg(long, default_value_t = Self::default().shortage_cores, value_parser = parse_positive_number)]
    pub shortage_cores: f64,
    /// Adds --jitter-ms to the round trips that nodes measure: each is the lowest of this many pings
    /// in 20 s. A real node with 150 peers has about 3. With 0, round trips have no jitter.
    #[arg(long, default_value_t = Self::default().round_trip_samples)]
    pub round_trip_samples: u8,
    /// This many seeded validators have 0.8 cores and syncs of 20 ms, like hosts with much CPU steal.
    #[arg(long, default_value_t = Self::default().slow_host_count)]
    pub slow_host_count: u16,
    #[command(flatten)]
    pub hardware: Hardware,
}

impl Default for Study {
    fn default() -> Self {
        Self {
            rate: 400.0,
            fault_seconds: 6,
            faulty_count: None,
            epoch_spread_ms: 0,
            fault_spread_ms: 0,
            fault_lead_ms: None,
            shortage_cores: 0.15,
            round_trip_samples: 0,
            slow_host_count: 0,
            hardware: Hardware::default(),
        }
    }
}

/// Scales a count of the reference run down to a smaller set.
fn scale_count(count: usize, validator_count: usize) -> usize {
    count.min(count * validator_count / 150)
}

/// Returns a value below `limit`, or 0. It changes no other random value of the seed.
fn sample_offset(seed: u64, limit: u64) -> u64 {
    Randomness::from_seed(seed.rotate_left(32) ^ limit).sample_u64() % limit.max(1)
}

/// Measures from the end of the warm-up until shortly after the first handoff and the fault.
pub fn run_study(
    seed: u64,
    validator_count: usize,
    regions: &Regions,
    fault: StudyFault,
    study: &Study,
) -> Result<(StudyReport, Report), Violation> {
    let compute_stake = |rank| (TOP_STAKE * (rank as f64).powf(-STAKE_EXPONENT)) as u64;
    let stakes = (1..=validator_count).map(compute_stake).collect();
    let mut config = Config::with_default_parameters(seed, stakes);
    config.chain.epoch_duration_ms = EPOCH_DURATION_MS + sample_offset(seed, study.epoch_spread_ms);
    config.chain.name = Some(format!("study-{seed}"));
    (config.regions, config.hardware) = (Some(regions.clone()), Some(study.hardware));
    let mut simulation = Simulation::new(config)?;
    simulation.network.round_trip_jitter = RoundTripJitter {
        seed,
        max_jitter: Duration::from_millis(study.hardware.jitter_ms.into()),
        sample_count: study.round_trip_samples,
    };
    for node in
        simulation.sample_validators(usize::from(study.slow_host_count).min(validator_count))
    {
        let hardware = simulation.get_hardware_mut(node);
        (hardware.cores, hardware.sync_ms) = (SLOW_HOST_CORES, SLOW_HOST_SYNC_MS);
    }
    let traffic = simulation.track_traffic();
    simulation.submit_churn()?;
    simulation.run_for(WARM_UP)?;
    let nodes = Vec::from_iter(0..simulation.get_node_count());
    simulation.start_probes(&nodes, SECOND.div_f64(study.rate));
    simulation.probes.has_failover = true;
    let initial_counts = simulation.count_failed_terms();
    simulation.run_for(SECOND)?;
    let timeline = Timeline { start: simulation.now, ..Timeline::default() };
    let mut run = StudyRun { simulation, timeline, nodes, study, regions };

    run.finish_phase("warm-up", Duration::ZERO);
    traffic.lock().clear_counts();
    run.run_until(StudyRun::is_fault_due)?;
    let steady_phase = run.finish_phase("steady", run.timeline.start);
    let (frozen_at, locality_sizes) = (run.simulation.now, traffic.lock().list_locality_sizes());
    let role_loads = traffic.lock().describe_roles(&run.simulation, &steady_phase);
    run.run_fault(fault, Duration::from_millis(sample_offset(seed, study.fault_spread_ms)))?;
    run.run_until(|run| run.timeline.gate_end.is_some())?;
    run.run_for(COOL_DOWN)?;
    let phases = [steady_phase, run.finish_phase("from the freeze", frozen_at)];

    let StudyRun { mut simulation, timeline, .. } = run;
    let summary = simulation.finish_probes(MAX_LATENCY)?;
    let final_counts = simulation.count_failed_terms();
    let [timeout_count, takeover_count] =
        [0, 1].map(|index| final_counts[index].saturating_sub(initial_counts[index]));
    let report = StudyReport {
        fault,
        summary,
        timeout_count,
        takeover_count,
        locality_sizes,
        role_loads,
        transfers: std::mem::take(&mut simulation.probes.resolved_transfers),
        timeline,
        phases,
    };
    Ok((report, simulation.get_report()))
}

impl Simulation {
    fn sample_validators(&mut self, count: usize) -> Vec<NodeIndex> {
        let mut nodes = Vec::from_iter(0..self.config.chain.stakes.len());
        (0..count).map(|_| nodes.swap_remove(self.randomness.sample_index(nodes.len()))).collect()
    }

    fn submit_churn(&mut self) -> Result<(), Violation> {
        let stakes = self.config.chain.stakes.clone();
        let [join_count, change_count] =
            [JOIN_COUNT, STAKE_CHANGE_COUNT].map(|count| scale_count(count, stakes.len()));
        let nodes = self.sample_validators(join_count + change_count);
        for &node in &nodes[..join_count] {
            self.change_stake(StakeChange::Join { stake: stakes[stakes.len() / 2] })?;
            self.change_stake(StakeChange::Leave { node })?;
        }
        for &node in &nodes[join_count..] {
            let exponent = self.randomness.sample_index(201) as f64 / 100.0 - 1.0;
            let stake = (stakes[node] as f64 * exponent.exp2()) as u64;
            self.change_stake(StakeChange::SetStake { node, stake })?;
        }
        Ok(())
    }

    /// Returns the timeouts and the takeovers of the median node, which ignores the faulty ones.
    fn count_failed_terms(&self) -> [u64; 2] {
        let counters: [fn(&ReplicaStatus) -> u64; 2] =
            [|status| status.timeout_count, |status| status.takeover_count];
        counters.map(|counter| {
            let get_count = |node| self.get_status(node).map_or(0, counter);
            let mut counts: Vec<_> = (0..self.get_node_count()).map(get_count).collect();
            counts.sort_unstable();
            counts[counts.len() / 2]
        })
    }

    fn is_switch_proposed(&self) -> bool {
        let mut commands = self.checker.blocks.values().flat_map(|block| &block.payload.command);
        commands.any(|command| matches!(command, ReconfigurationCommand::Switch { .. }))
    }
}

struct StudyRun<'a> {
    simulation: Simulation,
    timeline: Timeline,
    nodes: Vec<NodeIndex>,
    study: &'a Study,
    regions: &'a Regions,
}

impl StudyRun<'_> {
    fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        (0..duration.div_duration_f64(POLL_INTERVAL) as u64).try_for_each(|_| self.poll_events())
    }

    fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        let deadline = self.simulation.now + MAX_LATENCY;
        while !condition(self) {
            require!(
                self.simulation.now < deadline,
                Liveness,
                "the handoff made no progress in {MAX_LATENCY:?}\n{}",
                self.simulation.describe_nodes()
            );
            self.poll_events()?;
        }
        Ok(())
    }

    fn poll_events(&mut self) -> Result<(), Violation> {
        let Self { simulation, timeline, .. } = self;
        simulation.run_for(POLL_INTERVAL)?;
        let (now, model) = (simulation.now, simulation.get_model());
        let has_reached = |stage| (model.get_epoch(), model.get_stage()) >= (Epoch(0), stage);
        let processes = simulation.nodes.iter().flat_map(|node| &node.process);
        let mut checkpoints = processes.flat_map(|process| &process.checkpoint);
        for (time, has_happened) in [
            (&mut timeline.freeze, has_reached(Stage::Frozen)),
            (&mut timeline.transcript, has_reached(Stage::KeyCommitted)),
            (&mut timeline.switch, has_reached(Stage::Switching)),
            (&mut timeline.boundary, model.get_epoch() > Epoch(0)),
            (&mut timeline.gate_end, checkpoints.any(|checkpoint| checkpoint.epoch > Epoch(0))),
        ] {
            *time = time.or(has_happened.then_some(now));
        }
        if let Some(leader) = simulation.find_leader()
            && timeline.leaders.last().is_none_or(|(_, previous)| *previous != leader)
        {
            timeline.leaders.push((now, leader));
        }
        Ok(())
    }

    fn finish_phase(&mut self, name: &'static str, started_at: Duration) -> Phase {
        let loads = self.nodes.iter().map(|node| self.simulation.take_machine_load(*node));
        Phase { name, loads: loads.collect(), duration: self.simulation.now - started_at }
    }

    fn is_fault_due(&self) -> bool {
        let get_due_ms = |lead_ms| {
            let freeze_ms = self.simulation.get_status(0)?.head_state.get_freeze_time_ms()?;
            Some(freeze_ms.saturating_sub(lead_ms))
        };
        let now_ms = GENESIS_TIME_MS + self.simulation.now.as_millis() as u64;
        self.timeline.freeze.is_some()
            || self.study.fault_lead_ms.and_then(get_due_ms).is_some_and(|due_ms| now_ms >= due_ms)
    }

    fn get_leader(&self) -> NodeIndex {
        self.timeline.leaders.last().map_or(0, |(_, leader)| *leader)
    }

    fn stall_leaders(&mut self, duration: Duration) -> Result<(), Violation> {
        for _ in 0..duration.div_duration_f64(STALL_INTERVAL) as u64 {
            let Range { start, end } = STALL_RANGE_MS;
            let stall_ms = start + self.simulation.randomness.sample_u64() % (end - start);
            let stall = Duration::from_millis(stall_ms);
            self.run_for(stall)?;
            self.simulation.inject_fault(&[self.get_leader()], Fault::Pause, stall)?;
            self.run_for(STALL_INTERVAL - stall)?;
        }
        Ok(())
    }

    fn select_nodes(&mut self, fault: StudyFault) -> Vec<NodeIndex> {
        use StudyFault::*;
        let count = scale_count(FAULTY_COUNT, self.simulation.config.chain.stakes.len()).max(1);
        let (count, leader) = (self.study.faulty_count.unwrap_or(count), self.get_leader());
        let nodes = self.nodes.iter().copied();
        match fault {
            None | Loss => Vec::new(),
            KilledRandom => self.simulation.sample_validators(count),
            PausedLargest | LateLargest | SlowSyncLargest => nodes.take(count).collect(),
            PausedLeaderAndLargest => nodes
                .filter(|node| *node != leader)
                .take(count.max(1) - 1)
                .chain([leader])
                .collect(),
            StallingLeader => nodes.filter(|node| *node != leader).take(count).collect(),
            StoppedLeader
            | StoppedLeaderAtTranscript
            | StoppedLeaderAtSwitch
            | StoppedLeaderInTail
            | SlowLeaderHost
            | SlowLeader
            | Censor => vec![leader],
            LostRegion | PartitionedRegion => {
                let region = self.regions.get_region(leader);
                nodes.filter(|node| self.regions.get_region(*node) == region).collect()
            }
            CpuShortage => nodes.collect(),
        }
    }

    fn set_hardware(&mut self, nodes: &[NodeIndex], hardware: Hardware) {
        nodes.iter().for_each(|node| *self.simulation.get_hardware_mut(*node) = hardware);
    }

    /// Returns at the end of the fault.
    fn run_fault(&mut self, fault: StudyFault, delay: Duration) -> Result<(), Violation> {
        use StudyFault::*;
        match fault {
            None => return Ok(()),
            StoppedLeaderAtTranscript => self.run_until(|run| run.timeline.transcript.is_some())?,
            StoppedLeaderAtSwitch => self.run_until(|run| run.simulation.is_switch_proposed())?,
            StoppedLeaderInTail => self.run_until(|run| run.timeline.switch.is_some())?,
            _ => {}
        }
        self.run_for(delay)?;
        let (nodes, mut hardware) = (self.select_nodes(fault), self.study.hardware);
        let duration = SECOND * self.study.fault_seconds.into();
        let mut inject_fault = |fault| self.simulation.inject_fault(&nodes, fault, duration);
        let loss = Conditions { retransmitted_percent: 1, ..Conditions::default() };
        match fault {
            LateLargest => hardware.delay_ms = LATE_DELAY_MS,
            SlowSyncLargest => hardware.sync_ms = SLOW_SYNC_MS,
            CpuShortage | SlowLeaderHost => hardware.cores = self.study.shortage_cores,
            KilledRandom => inject_fault(Fault::Kill)?,
            SlowLeader => inject_fault(Fault::SlowLeader { max_gap: SLOW_PROPOSAL_GAP })?,
            Censor => inject_fault(Fault::Censor { victim: Option::None })?,
            Loss => inject_fault(Fault::Network(loss))?,
            PartitionedRegion => {
                inject_fault(Fault::Partition { is_silent: true, is_one_way: false })?;
            }
            _ => inject_fault(Fault::Pause)?,
        }
        self.set_hardware(&nodes, hardware);
        self.run_for(FAILOVER_DELAY)?;
        if !matches!(fault, SlowSyncLargest | CpuShortage | SlowLeaderHost) {
            self.simulation.move_probes(&nodes);
        }
        match fault {
            StallingLeader => self.stall_leaders(duration)?,
            _ => self.run_for(duration.saturating_sub(FAILOVER_DELAY))?,
        }
        self.set_hardware(&nodes, self.study.hardware);
        Ok(())
    }
}
