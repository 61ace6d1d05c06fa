//! Links that fail between single pairs of nodes, and networks of several regions.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_engine::Message;
use handoff_relay::Class;
use handoff_types::{Channel, encode};

use crate::admission::create_lan_config;
use crate::{
    Config, Content, Fault, Hardware, INDEFINITELY, Outcome, Regions, SECOND, Simulation, Study,
    StudyFault, Verdict, filter_with_state, run_study, start_configured_network, wait_for_commits,
    wait_for_handoffs,
};

/// Cuts the leader from one node and stops a third. The fourth connects the remaining 3/4 of stake.
fn cut_pair_and_stop_third_node(is_silent: bool) -> Outcome {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 3000;
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    let [unreachable_node, stopped_node, connecting_node] =
        [1, 2, 3].map(|offset| (leader + offset) % 4);
    let fault = Fault::Link { peer: leader, is_silent, is_one_way: false };
    simulation.inject_fault(&[unreachable_node], fault, INDEFINITELY)?;
    // A silent link is closed by its heartbeat timeout of 10 s.
    simulation.run_for(if is_silent { 11 * SECOND } else { SECOND })?;
    simulation.check_latency(&[0, 1, 2, 3], 10 * SECOND, 2 * SECOND)?;
    simulation.inject_fault(&[stopped_node], Fault::Kill, INDEFINITELY)?;
    simulation.start_probes(&[leader, unreachable_node, connecting_node], SECOND / 10);
    wait_for_handoffs(&mut simulation, 2)?;
    simulation.finish_probes(2 * SECOND)?;
    simulation.finish().map(drop)
}

#[test]
fn requests_and_handoffs_get_around_a_closed_link_after_a_third_node_stops() -> Outcome {
    cut_pair_and_stop_third_node(false)
}

#[test]
fn requests_and_handoffs_get_around_a_silent_link_after_a_third_node_stops() -> Outcome {
    cut_pair_and_stop_third_node(true)
}

#[test]
fn a_transfer_between_regions_takes_at_least_a_round_trip_to_a_quorum() -> Outcome {
    let (report, _) =
        run_study(1, 10, &Regions::load_benchmark(), StudyFault::None, &Study::default())?;
    let summary = report.summary;
    assert!(summary.transfers.sample_count > 1000, "{summary}");
    assert!((SECOND / 10..SECOND).contains(&summary.transfers.p50), "{summary}");
    Ok(())
}

#[test]
fn jitter_delays_transfers_and_reaches_localities_only_through_round_trip_samples() -> Outcome {
    let regions: Regions = "region,a,b\na,2,100\nb,100,2".parse().unwrap();
    let run_with_jitter = |jitter_ms, round_trip_samples| {
        let hardware = Hardware { jitter_ms, ..Hardware::default() };
        let study = Study { rate: 50.0, round_trip_samples, hardware, ..Study::default() };
        run_study(1, 8, &regions, StudyFault::None, &study).map(|(report, _)| report)
    };
    let (baseline, delayed) = (run_with_jitter(0, 0)?, run_with_jitter(40, 0)?);
    assert!(delayed.summary.transfers.p50 > baseline.summary.transfers.p50, "{delayed}");
    assert_eq!(baseline.locality_sizes, [4, 4]);
    assert_eq!(delayed.locality_sizes, [4, 4]);
    // Most local round trips then exceed the limit of a locality, but none between regions is below it.
    let sampled = run_with_jitter(40, 1)?;
    assert!(sampled.locality_sizes.len() > 2, "{sampled}");
    Ok(())
}

#[test]
fn a_host_speed_spread_multiplies_the_cpu_time_of_each_node_by_its_own_factor() -> Outcome {
    let measure_cpu_times = |host_speed_spread| {
        let mut config = Config::with_default_parameters(1, vec![1; 4]);
        config.hardware = Some(Hardware { host_speed_spread, ..Hardware::default() });
        let mut simulation = start_configured_network(config)?;
        simulation.run_for(2 * SECOND)?;
        Ok([0, 1, 2, 3].map(|node| simulation.take_machine_load(node).cpu_time))
    };
    let (equal_times, unequal_times) = (measure_cpu_times(1.0)?, measure_cpu_times(4.0)?);
    let mut factors =
        [0, 1, 2, 3].map(|node| unequal_times[node].div_duration_f64(equal_times[node]));
    factors.sort_by(f64::total_cmp);
    assert!(factors[0] > 0.9 && factors[3] < 4.4 && factors[3] > 1.2 * factors[0], "{factors:?}");
    Ok(())
}

#[test]
fn honest_leaders_keep_their_terms_while_every_node_lacks_cpu_time() -> Outcome {
    let (regions, study) = (Regions::load_benchmark(), Study::default());
    let (report, _) = run_study(1, 20, &regions, StudyFault::CpuShortage, &study)?;
    assert_eq!(report.timeout_count, 0, "{}", report.summary);
    assert!(report.summary.transfers.p99 < 3 * SECOND, "{}", report.summary);
    Ok(())
}

#[test]
fn an_observer_leaves_an_upstream_that_passes_on_the_commits_at_half_speed() -> Outcome {
    let mut config = Config::with_default_parameters(1, vec![1; 15]);
    config.regions = Some(Regions::load_benchmark());
    let mut simulation = start_configured_network(config)?;
    let observer = simulation.add_observer()?;
    simulation.run_for(6 * SECOND)?;
    let (started_at, mut slow_nodes) = (simulation.get_time(), Vec::new());
    simulation.set_filter(move |packet| {
        if !matches!(packet.content, Content::Consensus(Message::Committed(_))) {
            return Verdict::Deliver;
        }
        let age = packet.sent_at - started_at;
        slow_nodes.extend((age < SECOND / 4).then_some(packet.sender));
        if slow_nodes.contains(&packet.sender) { Verdict::Delay(age) } else { Verdict::Deliver }
    });
    simulation.check_latency(&[observer], 6 * SECOND, SECOND * 3 / 2).map(drop)
}

#[test]
fn an_observer_does_not_wait_for_a_paused_upstream() -> Outcome {
    let mut simulation = start_configured_network(create_lan_config(10))?;
    let observer = simulation.add_observer()?;
    let primary = filter_with_state(&mut simulation, move |primary: &mut usize, packet| {
        if packet.sender == observer
            && matches!(packet.content, Content::Consensus(Message::Subscribe))
        {
            *primary = packet.recipient;
        }
        Verdict::Deliver
    });
    simulation.run_for(3 * SECOND)?;
    let get_height = |simulation: &Simulation| simulation.get_status(observer).unwrap().head.height;
    // The backup takes over each time, and another validator takes its role.
    for _ in 0..3 {
        let upstream = *primary.borrow();
        simulation.inject_fault(&[upstream], Fault::Pause, 2 * SECOND)?;
        for _ in 0..30 {
            let committed_height = simulation.get_model().get_height();
            simulation.submit_transfers(observer, 1);
            simulation.run_for(SECOND / 10)?;
            let height = get_height(&simulation);
            assert!(height >= committed_height, "at {height}, 100 ms after {committed_height}");
        }
    }
    Ok(())
}

const SLOW_OBSERVER: usize = 4;

/// Submits 3 MB of transfers to `origin`, and a read to an observer on a link of 10 Mbit/s in each of
/// the next 30 s. Returns the last of those seconds in which a read had waited for 3 s, or 0.
fn measure_read_outage_s(origin: usize) -> usize {
    let mut config = create_lan_config(4);
    (config.hardware, config.chain.epoch_duration_ms) = (Some(Hardware::default()), 10_000);
    let mut simulation = start_configured_network(config).unwrap();
    assert_eq!(simulation.add_observer().unwrap(), SLOW_OBSERVER);
    simulation.get_hardware_mut(SLOW_OBSERVER).link_mbit_s = 10.0;
    simulation.run_for(3 * SECOND).unwrap();
    let (ids, mut outage_s) = (simulation.submit_transfers(origin, 18_000), 0);
    for elapsed_s in 1..=30 {
        simulation.send_read(SLOW_OBSERVER);
        simulation.run_for(SECOND).unwrap();
        if simulation.count_served_reads(SLOW_OBSERVER) + 2 < elapsed_s {
            outage_s = elapsed_s;
        }
    }
    wait_for_commits(&mut simulation, ids).unwrap();
    outage_s
}

#[test]
fn a_burst_of_submissions_does_not_stall_the_reads_of_an_observer_on_a_slow_link() {
    assert_eq!(measure_read_outage_s(SLOW_OBSERVER), 0);
}

#[test]
fn an_observer_on_a_slow_link_recovers_from_a_burst_of_blocks() {
    let outage_s = measure_read_outage_s(0);
    assert!(outage_s <= 25, "reads have failed for {outage_s} s");
}

#[test]
fn a_burst_of_blocks_delays_an_observer_by_at_most_twice_its_transmission_time() {
    let outage_s = measure_read_outage_s(0);
    assert!(outage_s <= 5, "reads have failed for {outage_s} s");
}

/// The chain commits 1.3 Mbit/s, so the backlog takes 5 s of the link's spare capacity.
#[test]
fn an_observer_whose_link_has_four_times_the_rate_of_the_chain_catches_up_after_a_pause() {
    let mut config = create_lan_config(7);
    (config.hardware, config.chain.epoch_duration_ms) = (Some(Hardware::default()), 600_000);
    let mut simulation = start_configured_network(config).unwrap();
    let observer = simulation.add_observer().unwrap();
    simulation.get_hardware_mut(observer).link_mbit_s = 5.3;
    simulation.run_for(3 * SECOND).unwrap();
    simulation.inject_fault(&[observer], Fault::Pause, 15 * SECOND).unwrap();
    let mut lags = Vec::new();
    for _ in 0..30 {
        for _ in 0..50 {
            simulation.submit_transfers(0, 20);
            simulation.run_for(SECOND / 50).unwrap();
        }
        let status = simulation.get_status(observer).unwrap();
        lags.push(simulation.get_model().get_height().0 - status.head.height.0);
    }
    assert!(lags[24..].iter().all(|lag| *lag <= 5), "the lags in blocks are {lags:?}");
    assert!(simulation.get_status(observer).unwrap().is_current);
}

/// The filter models the relay threads at the only link between two halves, which handle
/// `messages_per_s` and drop those that would wait for 1 s. The classes of messages that have a backlog
/// share that rate by their weights in the relay's queue. The filter omits the probes of the routes.
fn assert_transfers_commit_through_relay(messages_per_s: u32) {
    let mut simulation = start_configured_network(create_lan_config(20)).unwrap();
    let mut busy_until = BTreeMap::<Class, Duration>::new();
    simulation.set_filter(move |packet| {
        if (packet.sender < 10) == (packet.recipient < 10) {
            return Verdict::Deliver;
        }
        let class = match packet.content {
            Content::Consensus(message) => Class::classify_message(
                Channel::Consensus,
                &encode(message),
                Message::is_periodic_encoding,
            ),
            Content::Sync(_) => Class::Background(Channel::Sync),
            _ => Class::Background(Channel::Keys),
        };
        busy_until.retain(|_, time| *time > packet.sent_at);
        let start = *busy_until.entry(class).or_insert(packet.sent_at);
        let total_weight: usize = busy_until.keys().map(|class| class.get_weight()).sum();
        let service_time =
            SECOND * total_weight as u32 / (messages_per_s * class.get_weight() as u32);
        let delay = start + service_time - packet.sent_at;
        if delay > SECOND {
            return Verdict::Drop;
        }
        busy_until.insert(class, packet.sent_at + delay);
        Verdict::Delay(delay)
    });
    simulation.run_for(20 * SECOND).unwrap();
    let mut ids = Vec::new();
    for node in 0..20 {
        ids.extend(simulation.submit_transfers(node, 1));
        simulation.run_for(SECOND).unwrap();
    }
    simulation.run_for(10 * SECOND).unwrap();
    ids.retain(|id| !simulation.get_model().positions.contains_key(id));
    assert!(ids.is_empty(), "{} transfers have not committed through the slow relay", ids.len());
}

#[test]
fn transfers_commit_through_a_relay_that_is_slower_than_the_traffic() {
    assert_transfers_commit_through_relay(500);
}

#[test]
fn transfers_commit_through_a_relay_of_150_messages_a_second() {
    assert_transfers_commit_through_relay(150);
}

#[test]
#[should_panic(expected = "have not committed through the slow relay")]
fn transfers_commit_through_a_relay_of_80_messages_a_second() {
    assert_transfers_commit_through_relay(80);
}
