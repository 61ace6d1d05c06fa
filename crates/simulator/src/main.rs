//! Runs a range of seeds on several threads, and prints each one that fails.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use handoff_simulator::{Regions, Report, Study, StudyFault, Violation, run_seed, run_study};
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(20);
const DEFAULT_STUDY_VALIDATOR_COUNT: usize = 30;
const REFERENCE_VALIDATOR_COUNT: usize = 150;

/// Simulates handoff networks under seeded faults. Exits with 1 if any seed violates a property.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The distance between two seeds. With 2, all are of the first seed's kind.
    #[arg(long, default_value_t = 1)]
    stride: u64,
    /// The size of the genesis set [default: 4 to 10, by seed]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    validators: Option<u16>,
    /// Measures latency through a handoff instead of injecting random faults, with the round trips
    /// in this CSV file. --validators then defaults to 30.
    #[arg(long, value_name = "FILE", value_parser = load_regions, group = "measurement")]
    regions: Option<Regions>,
    /// Like --regions, with the five regions and the 150 validators of the reference run.
    #[arg(long, group = "measurement")]
    reference: bool,
    /// The fault in the measured handoff. Each seed runs once for each fault of a list.
    #[arg(long, value_delimiter = ',', default_value = "none", requires = "measurement")]
    fault: Vec<StudyFault>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Starts no more seeds after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Prints events: `info` for faults and phases, `trace` for every message, or a filter such as
    /// `info,handoff_dkg=debug`.
    #[arg(long)]
    log: Option<String>,
    #[command(flatten, next_help_heading = "With --regions or --reference")]
    study: Study,
}

fn load_regions(path: &str) -> Result<Regions, Box<dyn std::error::Error + Send + Sync>> {
    Ok(std::fs::read_to_string(path)?.parse()?)
}

fn run_simulation(
    arguments: &Arguments,
    seed: u64,
    fault: StudyFault,
) -> Result<Report, Violation> {
    let validator_count = arguments.validators.map(usize::from);
    let (regions, default_count) = match &arguments.regions {
        Some(regions) => (regions.clone(), DEFAULT_STUDY_VALIDATOR_COUNT),
        None if arguments.reference => (Regions::load_benchmark(), REFERENCE_VALIDATOR_COUNT),
        None => return run_seed(seed, validator_count),
    };
    let validator_count = validator_count.unwrap_or(default_count);
    let (summary, report) = run_study(seed, validator_count, &regions, fault, &arguments.study)?;
    println!("latency of seed {seed}: {summary}");
    Ok(report)
}

#[derive(Default)]
struct Totals {
    seed_count: u64,
    failed_seeds: Vec<u64>,
    simulated_time: Duration,
    trace_hash: u64,
    /// For each step of the liveness check, its time in each seed.
    recovery_times: BTreeMap<&'static str, Vec<(Duration, u64)>>,
    thread_time: Duration,
    counts: BTreeMap<&'static str, u64>,
}

thread_local!(static CURRENT_SEED: Cell<u64> = const { Cell::new(0) });

fn run_seeds(
    arguments: &Arguments,
    next_index: &AtomicU64,
    totals: &Mutex<Totals>,
    is_reporter: bool,
) {
    #[cfg(feature = "memoize")]
    handoff_crypto::enable_memoization();
    let mut reported_at = Instant::now();
    while totals.lock().failed_seeds.len() < arguments.max_failures {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        let fault_count = arguments.fault.len() as u64;
        let (index, fault) = (index / fault_count, arguments.fault[(index % fault_count) as usize]);
        if index >= arguments.count {
            return;
        }
        let (seed, started_at) =
            (arguments.seed.wrapping_add(index.wrapping_mul(arguments.stride)), Instant::now());
        CURRENT_SEED.set(seed);
        let result = std::panic::catch_unwind(|| run_simulation(arguments, seed, fault));
        let mut totals = totals.lock();
        totals.seed_count += 1;
        totals.thread_time += started_at.elapsed();
        match result {
            Ok(Ok(report)) => {
                totals.simulated_time += report.simulated_time;
                totals.trace_hash ^= report.trace_hash;
                for (goal, time) in report.recovery_times {
                    totals.recovery_times.entry(goal).or_default().push((time, seed));
                }
                for (name, count) in report.counts {
                    *totals.counts.entry(name).or_default() += count;
                }
            }
            failure => {
                totals.failed_seeds.push(seed);
                if let Ok(Err(violation)) = failure {
                    println!("seed {seed}: {violation}");
                }
            }
        }
        if is_reporter && reported_at.elapsed() > PROGRESS_INTERVAL {
            reported_at = Instant::now();
            eprintln!(
                "{} of {} seeds, {} failed",
                totals.seed_count,
                arguments.count,
                totals.failed_seeds.len()
            );
        }
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.log {
        let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
        subscriber.without_time().with_target(false).with_ansi(false).init();
    }
    std::panic::set_hook(Box::new(|panic| println!("seed {}: Panic: {panic}", CURRENT_SEED.get())));
    let threads = arguments.threads.or(std::thread::available_parallelism().ok());
    let (next_index, totals) = (&AtomicU64::new(0), Mutex::new(Totals::default()));
    std::thread::scope(|scope| {
        let (arguments, totals) = (&arguments, &totals);
        for thread in 0..threads.map_or(1, NonZero::get) {
            scope.spawn(move || run_seeds(arguments, next_index, totals, thread == 0));
        }
    });
    let Totals {
        seed_count,
        mut failed_seeds,
        simulated_time,
        trace_hash,
        recovery_times,
        thread_time,
        counts,
    } = totals.into_inner();
    counts.iter().for_each(|(name, count)| println!("{count:>12}  {name}"));
    for (goal, mut times) in recovery_times {
        times.sort_unstable();
        let [(p50, _), (p99, _), (max, seed)] =
            [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("wait for {goal}: p50 {p50:?}, p99 {p99:?}, longest {max:?} (seed {seed})");
    }
    failed_seeds.sort_unstable();
    println!(
        "{seed_count} seeds, {:.0} simulated seconds, {:.2} thread-seconds per seed, \
         trace hash {trace_hash:016x}, failed: {failed_seeds:?}",
        simulated_time.as_secs_f64(),
        thread_time.as_secs_f64() / seed_count.max(1) as f64,
    );
    ExitCode::from(u8::from(!failed_seeds.is_empty()))
}
