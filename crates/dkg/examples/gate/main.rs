//! Measures the gate with real participants and cryptography, on modelled cores, links and commits.
//!
//!     cargo run --release -p handoff-dkg --example gate -- --help
//!
//! The benchmark needs one core, for about ten minutes at 1,000 validators. `journal/decisions/dkg-without-timers.md` has
//! results.

mod cpu_time;
#[path = "../../tests/protocol/fixtures.rs"]
mod fixtures;
mod regions;
mod simulation;

use std::time::Duration;

use clap::Parser;
use simulation::{Measurement, NodeCost, Scenario, measure_gate};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    scenario: Scenario,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seed_count: u64,
}

/// Prints the cost of the median node and of the busiest one, as the mean over `results`.
fn print_node_cost(name: &str, results: &[Measurement], select: fn(&NodeCost) -> f64) {
    let (mut median, mut maximum, mut total) = (0.0, 0.0, 0.0);
    for result in results {
        let scale_cost = |cost| select(cost) / results.len() as f64;
        let mut values: Vec<_> = result.node_costs.iter().map(scale_cost).collect();
        values.sort_by(f64::total_cmp);
        median += values[values.len() / 2];
        maximum += values[values.len() - 1];
        total += values.iter().sum::<f64>();
    }
    println!("{name}: median node {median:.2}, busiest node {maximum:.1}, all nodes {total:.0}");
}

fn main() {
    let Arguments { scenario, first_seed, seed_count } = Arguments::parse();
    let seeds = first_seed..first_seed + seed_count;
    let mut results: Vec<_> = seeds.map(|seed| measure_gate(&scenario, seed)).collect();
    results.sort_by_key(|result| result.gate);
    let list_ms = |select: fn(&Measurement) -> Duration| -> Vec<_> {
        results.iter().map(|result| select(result).as_millis()).collect()
    };
    println!("gate ms: {:?}", list_ms(|result| result.gate));
    println!("certified transcript ms: {:?}", list_ms(|result| result.certification_time));
    print_node_cost("CPU ms", &results, |cost| cost.cpu_time.as_secs_f64() * 1e3);
    print_node_cost("sent MB", &results, |cost| cost.sent_bytes as f64 / 1e6);
    print_node_cost("received MB", &results, |cost| cost.received_bytes as f64 / 1e6);
    print_node_cost("sent messages", &results, |cost| cost.sent_count as f64);
    print_node_cost("received messages", &results, |cost| cost.received_count as f64);
}
