use std::time::Duration;

use handoff_crypto::Randomness;

use super::{
    ChainTime, ClockFault, ClockReading, ClockReport, ClockSample, ClockStatus, NetworkClock,
    SetClocks,
};

const START_MS: u64 = 1_800_000_000_000;
const HOUR_MS: i64 = 3_600_000;
const TICK: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
struct Node {
    clock: NetworkClock,
    status: ClockStatus,
    system_error_ms: i64,
    /// How long the machine was paused without its uptime advancing.
    lost_uptime: Duration,
    is_down: bool,
    is_observer: bool,
}

/// Validators of equal stake that exchange their clocks at every tick.
struct Network {
    nodes: Vec<Node>,
    /// The errors that further validators report, for both of their clocks.
    byzantine_errors_ms: Vec<i64>,
    elapsed: Duration,
    /// The age of each report when it arrives.
    delay: Duration,
    chain_error_ms: i64,
    is_current: bool,
}

impl Network {
    fn start(system_errors_ms: &[i64]) -> Self {
        let create_node = |&system_error_ms| Node { system_error_ms, ..Node::default() };
        let mut network = Self {
            nodes: system_errors_ms.iter().map(create_node).collect(),
            byzantine_errors_ms: Vec::new(),
            elapsed: Duration::from_secs(1000),
            delay: Duration::ZERO,
            chain_error_ms: 0,
            is_current: true,
        };
        network.run_for(1);
        network
    }

    fn compute_time_ms(&self, error_ms: i64) -> u64 {
        (START_MS + self.elapsed.as_millis() as u64).saturating_add_signed(error_ms)
    }

    fn read_clocks(&self, node: &Node) -> ClockReading {
        let system_ms = self.compute_time_ms(node.system_error_ms);
        ClockReading { uptime: self.elapsed - node.lost_uptime, system_ms }
    }

    fn run_tick(&mut self) {
        self.elapsed += TICK;
        let honest_reports = self.nodes.iter().map(|node| {
            let now = self.read_clocks(node);
            let delay_ms = self.delay.as_millis() as u64;
            let reading = ClockReading {
                uptime: now.uptime - self.delay,
                system_ms: now.system_ms - delay_ms,
            };
            (!node.is_down && !node.is_observer).then(|| node.clock.create_report(reading))
        });
        let byzantine_reports = self.byzantine_errors_ms.iter().map(|&error_ms| {
            let time_ms = self.compute_time_ms(error_ms);
            Some(ClockReport { system_ms: time_ms, network_ms: time_ms, is_synchronized: true })
        });
        let reports: Vec<_> = honest_reports.chain(byzantine_reports).collect();
        let timestamp_ms = self.compute_time_ms(self.chain_error_ms);
        let chain_time =
            ChainTime { timestamp_ms, commit_age: self.is_current.then_some(Duration::ZERO) };
        for index in 0..self.nodes.len() {
            let now = self.read_clocks(&self.nodes[index]);
            let samples = reports.iter().enumerate().filter(|(sender, _)| *sender != index);
            let samples = samples.filter_map(|(_, report)| {
                Some((1, ClockSample::new((*report)?, now.uptime - self.delay, now.uptime)))
            });
            let total_stake = reports.len() as u128;
            let set = SetClocks { total_stake, own_stake: 1, samples: samples.collect() };
            let node = &mut self.nodes[index];
            let set = Some(&set).filter(|_| !node.is_observer);
            node.status = node.clock.update_time(now, chain_time, set);
        }
    }

    /// Returns each node's network time minus the true time, rounded to 100 ms.
    fn run_for(&mut self, seconds: u64) -> Vec<i64> {
        (0..seconds * 10).for_each(|_| self.run_tick());
        let compute_error = |node: &Node| {
            let network_ms = self.read_clocks(node).add_offset(node.clock.get_offset_ms());
            (network_ms as i64 - self.compute_time_ms(0) as i64 + 50).div_euclid(100) * 100
        };
        self.nodes.iter().map(compute_error).collect()
    }

    fn set_errors(&mut self, system_errors_ms: &[i64]) {
        let nodes = self.nodes.iter_mut().zip(system_errors_ms);
        nodes.for_each(|(node, error_ms)| node.system_error_ms = *error_ms);
    }

    fn restart_node(&mut self, index: usize) {
        self.nodes[index].clock = NetworkClock::default();
    }

    fn get_fault(&self, index: usize) -> Option<ClockFault> {
        self.nodes[index].status.fault
    }
}

#[test]
fn a_minority_that_starts_with_wrong_clocks_steps_to_the_majority() {
    let mut network = Network::start(&[0, 0, 0, HOUR_MS, -HOUR_MS]);
    assert_eq!(network.run_for(100), [0; 5]);
    assert_eq!(network.get_fault(0), None);
    assert!(matches!(
        network.get_fault(3),
        Some(ClockFault::SystemClock { offset_ms: 3_599_000.. })
    ));
    assert!(network.nodes.iter().all(|node| node.status.is_synchronized));
}

#[test]
fn a_jump_of_all_clocks_moves_network_time_by_one_percent_until_its_correction() {
    for sign in [1, -1] {
        let mut network = Network::start(&[0; 4]);
        network.set_errors(&[sign * HOUR_MS; 4]);
        assert_eq!(network.run_for(100), [sign * 1000; 4]);
        assert!(matches!(network.get_fault(0), Some(ClockFault::MajorityClocks { .. })));
        network.set_errors(&[0; 4]);
        assert_eq!((network.run_for(200), network.get_fault(0)), (vec![0; 4], None));
    }
}

#[test]
fn a_rolling_restart_keeps_network_time_and_a_simultaneous_one_resets_it() {
    let mut network = Network::start(&[0; 4]);
    network.set_errors(&[HOUR_MS; 4]);
    for index in 0..4 {
        network.restart_node(index);
        network.run_for(5);
    }
    assert_eq!(network.run_for(0), [200; 4]);
    (0..3).for_each(|index| network.restart_node(index));
    assert_eq!(network.run_for(1), [HOUR_MS; 4]);
}

#[test]
fn a_rolling_restart_keeps_network_time_while_a_validator_is_down() {
    for sign in [1, -1] {
        let mut network = Network::start(&[0; 4]);
        network.nodes[3].is_down = true;
        network.set_errors(&[sign * HOUR_MS; 4]);
        for index in 0..3 {
            network.restart_node(index);
            network.run_for(1);
        }
        assert_eq!(network.run_for(0)[..3], [0; 3]);
        assert!(network.nodes[..3].iter().all(|node| node.status.is_synchronized));
    }
}

#[test]
fn a_byzantine_third_moves_no_starting_node_that_reaches_no_majority() {
    for error_ms in [HOUR_MS, -HOUR_MS] {
        let mut network = Network::start(&[0; 4]);
        (1..4).for_each(|index| network.nodes[index].is_down = true);
        (network.byzantine_errors_ms, network.chain_error_ms) = (vec![error_ms; 2], -HOUR_MS);
        network.restart_node(0);
        assert_eq!(network.run_for(10)[0], 0);
    }
}

#[test]
fn unsynchronized_peers_without_a_majority_move_no_starting_node() {
    let mut network = Network::start(&[0; 5]);
    (3..5).for_each(|index| network.nodes[index].is_down = true);
    network.set_errors(&[0, HOUR_MS, HOUR_MS]);
    (0..3).for_each(|index| network.restart_node(index));
    assert_eq!(network.run_for(10)[..3], [0, HOUR_MS, HOUR_MS]);
}

#[test]
fn synchronized_peers_move_no_starting_node_behind_chain_time() {
    let mut network = Network::start(&[0; 4]);
    network.nodes[3].is_down = true;
    (1..3).for_each(|index| network.nodes[index].lost_uptime = Duration::from_secs(600));
    network.restart_node(0);
    assert_eq!(network.run_for(1)[..3], [0, -600_000, -600_000]);
}

#[test]
fn exactly_half_of_the_stake_moves_no_synchronized_clock() {
    let mut network = Network::start(&[0; 4]);
    network.nodes[3].is_down = true;
    network.set_errors(&[0, -HOUR_MS, -HOUR_MS]);
    assert_eq!(network.run_for(100), [0; 4]);
}

#[test]
fn a_restarted_majority_pulls_no_running_node_past_its_clock_and_chain_time() {
    let mut network = Network::start(&[0; 5]);
    network.set_errors(&[HOUR_MS; 3]);
    (0..3).for_each(|index| network.restart_node(index));
    assert_eq!(network.run_for(10)[3..], [100; 2]);
    network.chain_error_ms = HOUR_MS;
    assert_eq!(network.run_for(1), [HOUR_MS; 5]);
}

#[test]
fn a_machine_whose_uptime_stood_still_steps_to_the_majority() {
    let mut network = Network::start(&[0; 3]);
    network.nodes[0].lost_uptime = Duration::from_secs(600);
    network.chain_error_ms = -600_000;
    assert_eq!(network.run_for(1), [0; 3]);
}

#[test]
fn clocks_that_start_before_chain_time_are_corrected_at_once() {
    let mut network = Network::start(&[-HOUR_MS; 4]);
    assert_eq!(network.run_for(10), [-HOUR_MS; 4]);
    assert!(matches!(network.get_fault(0), Some(ClockFault::ChainAhead { .. })));
    for corrected_count in 1..=3 {
        network.set_errors(&vec![0; corrected_count]);
        network.run_for(1);
    }
    assert_eq!(network.run_for(1), [0; 4]);
}

#[test]
fn a_joiner_with_a_slow_clock_keeps_chain_time_without_a_majority() {
    let mut network = Network::start(&[0; 4]);
    network.nodes[3] = Node { system_error_ms: -HOUR_MS, is_observer: true, ..Node::default() };
    network.nodes[2].is_down = true;
    assert_eq!(network.run_for(1)[3], -HOUR_MS);
    network.nodes[3].is_observer = false;
    assert_eq!(network.run_for(100), [0; 4]);
    assert!(network.nodes[3].status.is_synchronized);
}

#[test]
fn delayed_reports_move_no_clock() {
    let mut network = Network::start(&[0; 4]);
    network.delay = Duration::from_secs(3);
    network.restart_node(0);
    assert_eq!((network.run_for(100), network.get_fault(0)), (vec![0; 4], None));
}

/// A Byzantine leader also keeps chain time as far ahead of the fastest node as a voter allows.
#[test]
fn byzantine_and_wrong_clocks_with_half_of_the_stake_never_move_network_time() {
    for seed in 0..50 {
        let mut randomness = Randomness::from_seed(seed);
        let mut network = Network::start(&[0; 7]);
        let errors_ms = [i64::MIN, -HOUR_MS, -600, 600, 3000, HOUR_MS, i64::MAX];
        let mut sample_error = || errors_ms[randomness.sample_index(errors_ms.len())];
        for step_index in 0..20 {
            let shared_error_ms = sample_error();
            network.byzantine_errors_ms = vec![shared_error_ms, shared_error_ms, sample_error()];
            let wrong_errors_ms = [shared_error_ms, sample_error()];
            network.set_errors(&wrong_errors_ms.map(|error_ms| error_ms.clamp(-HOUR_MS, HOUR_MS)));
            network.restart_node(2 + step_index % 5);
            let errors_ms = network.run_for(20);
            assert_eq!(errors_ms, [0; 7], "seed {seed}, step {step_index}");
            network.chain_error_ms = errors_ms.into_iter().max().unwrap_or_default() + 2000;
        }
    }
}

#[test]
fn old_blocks_after_a_pause_are_no_fault_but_a_lasting_lag_is() {
    let mut network = Network::start(&[0]);
    for _ in 0..5 {
        network.elapsed += Duration::from_secs(60);
        // The node first commits the blocks that waited in its sockets.
        for lag_ms in [60_000, 40_000, 20_000, 0] {
            network.chain_error_ms = -lag_ms;
            network.run_tick();
            assert_eq!(network.get_fault(0), None);
        }
    }
    network.chain_error_ms = -20_000;
    for is_current in [true, false].repeat(4) {
        network.is_current = is_current;
        network.run_for(3);
    }
    assert_eq!(network.get_fault(0), Some(ClockFault::ChainBehind { offset_ms: 20_000 }));
}

#[test]
fn without_live_commits_only_a_head_in_the_future_is_a_fault() {
    let mut network = Network::start(&[0]);
    (network.is_current, network.chain_error_ms) = (false, -HOUR_MS);
    network.run_for(20);
    assert_eq!(network.get_fault(0), None);
    network.chain_error_ms = 60_000;
    network.run_tick();
    assert_eq!(network.get_fault(0), Some(ClockFault::ChainAhead { offset_ms: 60_000 }));
}
