//! One seed's configuration and faults.
//!
//! Each seed enables a random subset of the fault kinds, so that some runs have many faults of few
//! kinds. Crashes, pauses and network faults are unlimited. Byzantine nodes and lost disks together
//! stay below 1/3 of the stake in every past set and in every set that could still be frozen. Beside
//! them, a new key counts like a lost disk until it has recovered.

mod suspensions;

use std::time::Duration;

use handoff_consensus::Schedule;
use handoff_engine::ActorId;
use handoff_types::*;

use crate::bounds::MAX_BYZANTINE_LATENCY;
use crate::decisions::Decision;
use crate::filters::{filter_by_kind, hide_certificates};
use crate::prolonged_faults::run_prolonged_fault;
use crate::sampler::Sampler;
use crate::staking::{Stakes, collect_stakes};
use crate::*;

const FAULT_KIND_COUNT: usize = 21;
const HIDING_KIND: usize = 13;
const MAX_FAULT_PERIOD: Duration = Duration::from_secs(20);
/// From this size, a burst of transfers makes a payload travel through relays.
const MIN_RELAY_NODE_COUNT: usize = 100;
const GROUPED_VALIDATOR_COUNT: usize = 10;
const ONE_REGION: &str = "region,local\nlocal,2";
const TWO_REGIONS: &str = "region,east,west\neast,2,60\nwest,60,2";
const MAX_JOIN_COUNT: usize = 2;
const MAX_KEY_RECOVERY_BLOCKS: usize = 4;
const FLOOD_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_DURATION: Duration = Duration::from_secs(1);
const SLOW_PROPOSAL_GAP: Duration = Duration::from_millis(1900);

/// An even `seed` injects faults, heals them and checks liveness. An odd one checks the bounds on
/// delay and work beside generative adversaries. `validator_count` defaults to a number from 4 to 10.
/// Without it, some even seeds then run a prolonged fault, or suspensions, on a second network. Every
/// other even seed also repeats its faults during a rolling upgrade.
pub fn run_seed(seed: u64, validator_count: Option<usize>) -> Result<Report, Violation> {
    let mut report = run_random_faults(seed, validator_count, false)?;
    if seed % 4 == 2 {
        let counts = run_random_faults(seed, validator_count, true)?.counts;
        let names = ["upgrades", "downgrades", "refused downgrades", "activations"];
        report.counts.extend(counts.into_iter().filter(|(name, _)| names.contains(name)));
    }
    if validator_count.is_none() {
        run_prolonged_fault(seed, &mut report)?;
        suspensions::run_suspensions(seed, &mut report)?;
    }
    Ok(report)
}

fn run_random_faults(
    seed: u64,
    validator_count: Option<usize>,
    has_upgrade: bool,
) -> Result<Report, Violation> {
    let mut randomness = Randomness::from_seed(seed).fork();
    let mut config = sample_config(seed, validator_count, &mut randomness);
    if has_upgrade {
        config.protocol_version = OLD_VERSION;
    }
    tracing::info!(?config, "starting");
    let mut campaign = Campaign {
        simulation: Simulation::new(config)?,
        randomness,
        change: None,
        decision: Decision::default(),
    };
    campaign.simulation.clients.insolvent_percent = campaign.randomness.sample_choice([0, 10, 50]);
    if seed % 2 == 1 {
        campaign.run_generative_adversaries()?;
        return Ok(campaign.simulation.get_report());
    }
    campaign.add_byzantine_nodes()?;
    let mut kinds: Vec<_> = (0..FAULT_KIND_COUNT).collect();
    let kind_percent = campaign.randomness.sample_choice([10, 25, 45]);
    kinds.retain(|_| campaign.randomness.sample_chance(kind_percent));
    let mean_gap = Duration::from_millis(campaign.randomness.sample_choice([100, 300, 700]));
    let change_percent = campaign.randomness.sample_choice([0, 30, 100]);
    // A burst makes a payload travel in shards.
    let burst_percent = campaign.randomness.sample_choice([0, 0, 40]);
    let is_long_epoch = campaign.simulation.config.chain.epoch_duration_ms > 2000;
    let last_epoch =
        Epoch(if is_long_epoch { 1 } else { campaign.randomness.sample_choice([1, 2, 3]) });
    let last_epoch = if has_upgrade { last_epoch.next() } else { last_epoch };
    if has_upgrade {
        let percent = campaign.randomness.sample_choice([50, 85, 100]);
        campaign.upgrade_nodes(percent, Duration::ZERO)?;
    }
    if campaign.randomness.sample_chance(85) {
        campaign.wait_for_blocks(1)?;
    }
    if campaign.randomness.sample_chance(if is_long_epoch { 70 } else { 15 }) {
        let filter = hide_certificates(MAX_FAULT_PERIOD, &mut campaign.randomness);
        campaign.simulation.set_filter(filter);
    }
    while campaign.simulation.now < MAX_FAULT_PERIOD
        && campaign.simulation.get_model().get_epoch() < last_epoch
    {
        campaign.wait_for_moment(mean_gap)?;
        if has_upgrade {
            campaign.change_programs()?;
        }
        if let Some(kind) = campaign.randomness.sample_item(&kinds) {
            campaign.inject_fault(kind)?;
        }
        if campaign.simulation.get_node_count() >= MIN_RELAY_NODE_COUNT
            && campaign.randomness.sample_chance(10)
        {
            let node = campaign.randomness.sample_index(MIN_RELAY_NODE_COUNT);
            campaign.simulation.submit_burst(node, campaign.randomness.sample_choice([300, 900]));
        }
        if campaign.randomness.sample_chance(burst_percent) {
            let node = campaign.randomness.sample_index(campaign.simulation.get_node_count());
            campaign.simulation.submit_burst(node, campaign.randomness.sample_choice([60, 150]));
        }
        if seed % 10 == 6 {
            campaign.simulation.change_profiles(&mut campaign.randomness);
        }
        if campaign.randomness.sample_chance(change_percent) {
            campaign.change_membership()?;
        }
    }
    campaign.simulation.finish()?;
    campaign.check_latency()?;
    Ok(campaign.simulation.get_report())
}

fn sample_config(seed: u64, validator_count: Option<usize>, randomness: &mut Randomness) -> Config {
    let (default_count, regions) = match randomness.sample_index(12) {
        0 => (7, Some(Regions::load_benchmark())),
        // Each region is large enough for its aggregators to relay proposals.
        1 => (GROUPED_VALIDATOR_COUNT, Some(TWO_REGIONS.parse().expect("the matrix is valid"))),
        2 | 3 => (5, Some(Regions::load_benchmark())),
        4 | 5 => (4, Some(TWO_REGIONS.parse().expect("the matrix is valid"))),
        _ => (randomness.sample_choice([4, 4, 5, 5, 6, 7]), None),
    };
    // A healthy link keeps its messages in order, which only regions model.
    let regions =
        regions.or((seed % 2 == 1).then(|| ONE_REGION.parse().expect("the matrix is valid")));
    let count = validator_count.unwrap_or(default_count) as u64;
    let stakes = match randomness.sample_index(4) {
        0 | 1 => vec![100; count as usize],
        2 => (0..count).map(|rank| 100 + 600 / (rank + 2)).collect(),
        _ => (0..count).map(|rank| if rank == 1 { 1 } else { 90 + rank % 3 * 10 }).collect(),
    };
    let defaults = Parameters::default();
    // Short terms put many handovers into a run.
    let (leader_term_rounds, block_interval_ms) = match randomness.sample_chance(65) {
        true => (defaults.leader_term_rounds, defaults.block_interval_ms),
        false => (randomness.sample_choice([1, 2, 3, 8]), randomness.sample_choice([125, 125, 25])),
    };
    // A seed with faults must reach a handoff.
    let long_epoch_ms = if seed % 2 == 1 { defaults.epoch_duration_ms } else { 8000 };
    let has_long_epochs = randomness.sample_chance(if seed % 2 == 1 { 65 } else { 25 });
    Config {
        hardware: None,
        avoids_opening_balances: false,
        max_backlog_bytes: handoff_engine::MAX_BACKLOG_BYTES,
        seed,
        protocol_version: NEW_VERSION,
        has_stake_limits: randomness.sample_chance(85),
        transaction_fee: Amount(randomness.sample_choice([0, 3])),
        max_inactive_epochs: 0,
        chain: ChainConfig {
            stakes,
            epoch_duration_ms: if has_long_epochs {
                long_epoch_ms
            } else {
                randomness.sample_choice([300, 800, 1500])
            },
            leader_term_rounds,
            block_interval_ms,
            name: None,
        },
        max_latency: Duration::from_millis(randomness.sample_choice([1, 20, 80])),
        regions,
        has_shared_cores: randomness.sample_chance(10),
        has_dkg_relays: seed % 8 >= 6,
        confirmation_policy: match seed % 3 {
            0 => crate::ConfirmationPolicy::EveryStart,
            _ => crate::ConfirmationPolicy::IntactDisks,
        },
        request_interval: Duration::from_millis(randomness.sample_choice([50, 150])),
        snapshot_interval: randomness.sample_choice([1, 300, 500_000]),
        retained_log_entries: randomness.sample_chance(15).then_some(20),
        segment_bytes: randomness.sample_choice([2048, 16_384, 1 << 20]),
    }
}

struct Campaign {
    simulation: Simulation,
    randomness: Randomness,
    /// The last stake change, and the set that results from it. The next waits for its commit.
    change: Option<(TransactionId, Stakes)>,
    /// The last withdrawal or votes. The next change or decision waits for their commits.
    decision: Decision,
}

impl Campaign {
    fn can_be_faulty(&self, nodes: &[NodeIndex]) -> bool {
        let model = self.simulation.get_model();
        let next = model.get_current().next_session.iter().map(|session| &session.recipients);
        let sets = model.epochs.iter().map(|epoch| &epoch.validators).chain(next);
        (sets.map(|set| collect_stakes(set.get_members())))
            .chain([collect_stakes(model.staking.get_pending_members().values())])
            .chain(self.change.iter().map(|(_, stakes)| stakes.clone()))
            .chain(self.decision.sets.iter().cloned())
            .all(|stakes| self.simulation.is_within_budget(&stakes, nodes))
    }

    /// Upgrades each node that has the old program with a probability of `percent`.
    fn upgrade_nodes(&mut self, percent: usize, downtime: Duration) -> Result<(), Violation> {
        for node in 0..self.simulation.get_node_count() {
            if self.simulation.get_versions(node).newest == OLD_VERSION
                && self.randomness.sample_chance(percent)
            {
                self.simulation.install_program(&[node], NEW_VERSION, downtime)?;
            }
        }
        Ok(())
    }

    /// An operator goes back most often while a handoff has selected the new version.
    fn change_programs(&mut self) -> Result<(), Violation> {
        let downtime = self.randomness.sample_scaled([0, 100, 1000]);
        let VersionRecord { active, next, .. } = self.simulation.get_model().get_current().versions;
        if self.randomness.sample_chance(if next > active { 30 } else { 3 }) {
            let node = self.randomness.sample_index(self.simulation.get_node_count());
            return self.simulation.install_program(&[node], OLD_VERSION, downtime);
        }
        self.upgrade_nodes(10, downtime)
    }

    /// In most seeds, the leader becomes one of the adversaries.
    fn run_generative_adversaries(&mut self) -> Result<(), Violation> {
        let (count, mut nodes) = (self.simulation.get_node_count(), Vec::new());
        if self.randomness.sample_chance(30) {
            self.simulation.add_observer()?;
        }
        self.simulation.wait_until_current()?;
        let is_leader_replaced = self.randomness.sample_chance(50);
        if is_leader_replaced {
            self.simulation.replace_leader(&mut self.randomness)?;
        }
        let is_settled = !is_leader_replaced && self.simulation.are_all_nodes_voting();
        let leader = self.simulation.find_leader();
        let mut leader = leader.filter(|_| !is_settled || self.randomness.sample_chance(40));
        let is_honest = is_settled && self.randomness.sample_chance(15);
        for _ in 0..if is_honest { 0 } else { count / 2 } {
            let node = leader.take().unwrap_or_else(|| self.randomness.sample_index(count));
            if !nodes.contains(&node) && self.can_be_faulty(&[&nodes[..], &[node]].concat()) {
                nodes.push(node);
            }
        }
        // With default terms, a scripted adversary rarely leads in a seed with faults.
        let is_scripted = self.randomness.sample_chance(15);
        for node in &nodes {
            if is_scripted {
                let (misbehaviors, percent) = self.sample_misbehaviors();
                self.simulation.make_byzantine(*node, &misbehaviors, percent);
            } else {
                self.simulation.make_generative(*node);
            }
        }
        self.simulation.check_bounds(&nodes, is_settled, &mut self.randomness)
    }

    /// Also returns the share of the messages to which they apply.
    fn sample_misbehaviors(&mut self) -> (Vec<Misbehavior>, usize) {
        let mut misbehaviors = Misbehavior::ALL.to_vec();
        // Peers ignore a node for some seconds after a corrupt message, which hides the rest.
        misbehaviors.retain(|misbehavior| {
            self.randomness.sample_chance(if *misbehavior == Misbehavior::Corruptor {
                15
            } else {
                40
            })
        });
        let percent = self.randomness.sample_choice([20, 50, 90]);
        (misbehaviors, percent)
    }

    fn add_byzantine_nodes(&mut self) -> Result<(), Violation> {
        let count = self.simulation.get_node_count();
        let EpochRecord { validators, group_key, .. } = self.simulation.get_model().get_current();
        let members: Vec<_> = (0..count as ValidatorIndex).collect();
        let schedule = Schedule::new(validators.clone(), Domain::Leader.hash(group_key), &members);
        // Every start is a recovery, which abandons the first term.
        let first_leader = self.simulation.find_node(schedule.list_candidates(Term(2), 1)[0]);
        for _ in 0..self.randomness.sample_choice([0, count / 3, 2 * count / 3]) {
            let any_node = self.randomness.sample_index(count);
            let node = self.randomness.sample_choice([any_node, first_leader.unwrap_or(any_node)]);
            if self.simulation.nodes[node].is_faulty() || !self.can_be_faulty(&[node]) {
                continue;
            }
            let (misbehaviors, percent) = self.sample_misbehaviors();
            if self.randomness.sample_chance(35) {
                let twin = self.simulation.add_twin(node)?;
                self.simulation.make_byzantine(twin, &misbehaviors, percent);
            } else {
                self.simulation.make_byzantine(node, &misbehaviors, percent);
                if self.randomness.sample_chance(35) {
                    self.simulation.make_generative(node);
                }
            }
        }
        Ok(())
    }

    /// On a healed network, the Byzantine validators also lead slowly or censor. They must still not
    /// delay the clients of honest validators beyond a bound.
    fn check_latency(&mut self) -> Result<(), Violation> {
        let simulation = &mut self.simulation;
        let is_byzantine = |node: &NodeIndex| simulation.nodes[*node].adversary.is_some();
        let byzantine_nodes: Vec<_> =
            (0..simulation.get_node_count()).filter(is_byzantine).collect();
        let honest_nodes = simulation.list_honest_nodes();
        if byzantine_nodes.is_empty() {
            return Ok(());
        }
        let fault = match self.randomness.sample_index(3) {
            0 => Fault::SlowLeader { max_gap: self.randomness.sample_duration(SLOW_PROPOSAL_GAP) },
            1 => Fault::Censor { victim: self.randomness.sample_item(&honest_nodes) },
            _ => Fault::Censor { victim: None },
        };
        simulation.inject_fault(&byzantine_nodes, fault, 2 * MAX_BYZANTINE_LATENCY)?;
        let summary =
            simulation.check_latency(&honest_nodes, PROBE_DURATION, MAX_BYZANTINE_LATENCY)?;
        let latency = summary.transfers.max.max(summary.reads.max);
        simulation.recovery_times.insert("a response beside Byzantine validators", latency);
        Ok(())
    }

    /// Lets the chain recover, since faults in a chain that has stopped test little.
    fn wait_for_blocks(&mut self, count: u64) -> Result<(), Violation> {
        let height = Height(self.simulation.get_model().get_height().0 + count);
        let is_waiting = |simulation: &Simulation| simulation.get_model().get_height() < height;
        self.simulation.run_while(Duration::from_secs(4), is_waiting).map(drop)
    }

    /// Waits for a random time, or until shortly after the first node enters the next phase.
    fn wait_for_moment(&mut self, mean_gap: Duration) -> Result<(), Violation> {
        if self.randomness.sample_chance(25) {
            self.wait_for_blocks(1)?;
        }
        let get_phase = |simulation: &Simulation| {
            (simulation.get_model().get_epoch(), simulation.get_model().get_stage())
        };
        let (phase, gap) =
            (get_phase(&self.simulation), self.randomness.sample_duration(2 * mean_gap));
        if !self.simulation.run_while(gap, |simulation| get_phase(simulation) == phase)? {
            self.simulation.run_for(self.randomness.sample_scaled([0, 0, 10, 100]))?;
        }
        Ok(())
    }

    fn sample_nodes(&mut self) -> Vec<NodeIndex> {
        let mut nodes: Vec<_> = (0..self.simulation.get_node_count()).collect();
        nodes.retain(|node| !self.simulation.nodes[*node].is_removed);
        match self.randomness.sample_index(8) {
            0 => nodes,
            1 | 2 => nodes.into_iter().filter(|_| self.randomness.sample_chance(45)).collect(),
            3..=5 => Vec::from_iter(self.simulation.find_leader()),
            _ => Vec::from_iter(self.randomness.sample_item(&nodes)),
        }
    }

    fn inject_fault(&mut self, kind: usize) -> Result<(), Violation> {
        let nodes = self.sample_nodes();
        let randomness = &mut self.randomness;
        let duration = randomness.sample_scaled([30, 300, 300, 1000, 1000, 4000]);
        let fault = match kind {
            0 => Fault::Kill,
            1 => Fault::PowerLoss,
            2 | 3 => Fault::CrashAtOperation {
                operation_count: randomness.sample_index(24) as u64,
                is_power_loss: randomness.sample_chance(80),
            },
            4 => Fault::WipeDisk,
            5 if randomness.sample_chance(40) => {
                nodes.iter().for_each(|node| self.simulation.take_backup(*node));
                return Ok(());
            }
            5 if randomness.sample_chance(30) => Fault::RollbackDataDirectory,
            5 => Fault::RollbackDisk { is_declared: randomness.sample_chance(50) },
            6 => Fault::CorruptDisk,
            7 => Fault::Pause,
            8 => Fault::SlowActor {
                actor_id: randomness.sample_choice(ActorId::ALL),
                max_delay: randomness.sample_scaled([100, 1000]),
            },
            9 => {
                let skew_ms = randomness.sample_scaled([300, 3000]).as_millis() as i64;
                let skew_ms = skew_ms * randomness.sample_choice([-1, 1]);
                // The parity selects the kind, so that each seed keeps its other random choices.
                match skew_ms % 2 {
                    0 => Fault::ClockSkew { skew_ms: 100 * skew_ms },
                    _ => Fault::NetworkTimeSkew { skew_ms },
                }
            }
            10 | 11 => Fault::Partition {
                is_silent: randomness.sample_chance(50),
                is_one_way: randomness.sample_chance(25),
            },
            12 | HIDING_KIND => {
                let simulation = &mut self.simulation;
                simulation.count_event("fault: selective message loss");
                match kind {
                    12 => simulation.set_filter(filter_by_kind(
                        nodes,
                        simulation.now + 2 * duration,
                        randomness,
                    )),
                    _ => simulation
                        .set_filter(hide_certificates(simulation.now + 6 * duration, randomness)),
                }
                return Ok(());
            }
            14 => return self.separate_twins(duration),
            15 => return self.cut_single_links(4 * duration),
            16 => Fault::SlowLeader { max_gap: randomness.sample_scaled([300, 2000]) },
            17 => {
                let victim = randomness.sample_index(self.simulation.get_node_count());
                Fault::Censor { victim: randomness.sample_choice([None, Some(victim)]) }
            }
            18 => {
                let nodes = &self.simulation.nodes;
                let sender = nodes.iter().position(|node| node.adversary.is_some());
                let source = sender.map_or(FloodSource::UnstakedPeers, FloodSource::Node);
                let flood = randomness.sample_choice(Flood::ALL);
                Fault::Flood { flood, source, interval: FLOOD_INTERVAL }
            }
            _ => Fault::Network(Conditions {
                retransmitted_percent: randomness.sample_choice([0, 1]),
                loss_percent: randomness.sample_choice([0, 1, 3, 15, 40]),
                duplicate_percent: randomness.sample_choice([0, 20]),
                delayed_percent: randomness.sample_choice([0, 10, 50]),
                max_extra_delay: randomness.sample_scaled([200, 600, 3000]),
            }),
        };
        let loses_data = matches!(
            fault,
            Fault::WipeDisk
                | Fault::RollbackDisk { .. }
                | Fault::RollbackDataDirectory
                | Fault::CorruptDisk
        );
        if loses_data && !self.can_be_faulty(&nodes) {
            return Ok(());
        }
        self.simulation.inject_fault(&nodes, fault, duration)
    }

    /// Cuts the links between the leader or another node, and one or two of its peers.
    fn cut_single_links(&mut self, duration: Duration) -> Result<(), Violation> {
        let [any_node, first, second] =
            [(); 3].map(|()| self.randomness.sample_index(self.simulation.get_node_count()));
        let leader = self.simulation.find_leader().unwrap_or(any_node);
        let fault = Fault::Link {
            peer: self.randomness.sample_choice([any_node, leader]),
            is_silent: self.randomness.sample_chance(50),
            is_one_way: self.randomness.sample_chance(25),
        };
        let peer_count = self.randomness.sample_choice([1, 2]);
        self.simulation.inject_fault(&[first, second][..peer_count], fault, duration)
    }

    /// Waits for a twin to lead, then gives each half of the network one twin of each pair.
    fn separate_twins(&mut self, duration: Duration) -> Result<(), Violation> {
        let nodes = &self.simulation.nodes;
        let find_original =
            |node: NodeIndex| nodes.iter().position(|other| other.owner == nodes[node].owner);
        let (originals, mut half): (Vec<_>, Vec<_>) = (0..nodes.len())
            .filter_map(|node| {
                Some((find_original(node).filter(|original| *original != node)?, node))
            })
            .unzip();
        if half.is_empty() {
            return Ok(());
        }
        let mut others: Vec<_> = (0..nodes.len()).collect();
        others.retain(|node| !originals.contains(node) && !half.contains(node));
        for _ in 0..others.len() / 2 {
            half.push(others.swap_remove(self.randomness.sample_index(others.len())));
        }
        let (mut last_height, mut is_leading) = (None, false);
        self.simulation.run_while(Duration::from_secs(2), |simulation| {
            let height = Some(simulation.get_model().get_height());
            if std::mem::replace(&mut last_height, height) != height {
                is_leading =
                    simulation.find_leader().is_some_and(|leader| originals.contains(&leader));
            }
            !is_leading
        })?;
        let fault = Fault::Partition { is_silent: true, is_one_way: false };
        self.simulation.inject_fault(&half, fault, duration + Duration::from_millis(500))
    }

    fn has_uncommitted_change(&self) -> bool {
        let mut ids = self.change.iter().map(|(id, _)| id).chain(&self.decision.ids);
        ids.any(|id| !self.simulation.get_model().positions.contains_key(id))
    }

    fn change_membership(&mut self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let is_removable = |node: &NodeIndex| {
            simulation.get_sync_status(*node).is_some_and(|status| status.is_safe_to_remove)
                && !simulation.network.endpoints[*node].is_seed
        };
        if let Some(node) = (0..simulation.get_node_count()).find(is_removable) {
            return self.simulation.remove_node(node);
        }
        let model = simulation.get_model();
        if self.has_uncommitted_change() {
            return Ok(());
        }
        if self.randomness.sample_chance(20) {
            self.decision = self.simulation.start_random_decision(&mut self.randomness)?;
            return Ok(());
        }
        let mut stakes = collect_stakes(model.staking.get_pending_members().values());
        let node = self.randomness.sample_index(simulation.get_node_count());
        let (account, stake) =
            (simulation.get_account(node), self.randomness.sample_choice([1, 60, 100, 250]));
        let owner = simulation.get_next_owner();
        let change = match self.randomness.sample_index(8) {
            0 | 1 if owner < simulation.config.chain.stakes.len() + MAX_JOIN_COUNT => {
                stakes.insert(simulation.chain.get_account(owner), stake);
                StakeChange::Join { stake }
            }
            2 | 3 => {
                stakes.remove(&account);
                StakeChange::Leave { node }
            }
            4 if simulation.nodes[node].keyring.0.len() < 3 => StakeChange::RotateKeys { node },
            5 => StakeChange::SetAddress { node },
            _ => {
                stakes.entry(account).and_modify(|current| *current = stake);
                StakeChange::SetStake { node, stake }
            }
        };
        if simulation.is_within_budget(&stakes, &[]) && self.prepare_change(change)? {
            self.change = Some((self.simulation.change_stake(change)?, stakes));
        }
        Ok(())
    }

    /// Returns whether `change` stays within the fault budget. If a rotation's new keys would exceed
    /// it, the node gets them first, and has some time to recover them.
    fn prepare_change(&mut self, change: StakeChange) -> Result<bool, Violation> {
        let StakeChange::RotateKeys { node } = change else { return Ok(true) };
        if !self.simulation.nodes[node].has_unregistered_keys {
            self.simulation.add_next_keys(node);
        }
        for _ in 0..MAX_KEY_RECOVERY_BLOCKS {
            if self.can_be_faulty(&[]) {
                return Ok(true);
            }
            self.wait_for_blocks(1)?;
        }
        Ok(false)
    }
}
