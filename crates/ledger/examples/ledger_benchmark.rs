//! Times execution, state roots and loading on one core.
//!
//! `cargo run --release -p handoff-ledger --example ledger_benchmark -- ACCOUNTS RATE SECONDS [FLAG...]`
//!
//! Accounts are drawn with a Zipf exponent of 1, and blocks are 40 ms apart. With `cold`, each
//! block starts with evicted caches, as when many processes share a core. With `reads`, a snapshot
//! is held during every block, as under constant balance queries. With `uniform`, all accounts are
//! equally likely.

use std::time::{Duration, Instant};

use handoff_chain::Chain;
use handoff_ledger::Ledger;
use handoff_ledger::testing::*;
use handoff_types::Randomness;

const BLOCKS_PER_SECOND: u64 = 25;
const EVICTION_BYTES: usize = 64 << 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let parse =
        |index: usize, default| arguments.get(index).map_or(Ok(default), |text| text.parse());
    let (account_count, rate, seconds): (u64, u64, u64) =
        (parse(1, 100_000)?, parse(2, 4000)?, parse(3, 40)?);
    let [is_cold, has_reads, is_uniform] =
        ["cold", "reads", "uniform"].map(|flag| arguments.iter().any(|argument| argument == flag));
    let mut eviction_buffer = vec![0u8; if is_cold { EVICTION_BYTES } else { 0 }];

    let mut chain = TestChain::with_current_rules(account_count, build_parameters());
    chain.balances = Vec::new();
    chain.ledger.compute_checkpoint();
    let mut randomness = Randomness::from_seed(1);
    let mut sample_account = || {
        if is_uniform {
            return randomness.sample_u64() % account_count;
        }
        let rank = (account_count as f64).powf(randomness.sample_u64() as f64 / u64::MAX as f64);
        (rank as u64).wrapping_mul(2_654_435_761) % account_count
    };
    let (mut block_times, mut root_times) = (Vec::new(), Vec::new());
    let mut retained = std::collections::VecDeque::new();
    for _ in 0..seconds * BLOCKS_PER_SECOND {
        chain.time_ms += 1000 / BLOCKS_PER_SECOND - 1;
        eviction_buffer.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        let transfers = (0..rate / BLOCKS_PER_SECOND)
            .map(|_| chain.build_transaction(sample_account(), build_transfer(sample_account(), 1)))
            .collect();
        let block = chain.build_block(transfers, None);
        let read_snapshot = has_reads.then(|| chain.ledger.take_snapshot());
        let start = Instant::now();
        let executed = chain.ledger.execute_block(&block);
        block_times.push(start.elapsed());
        drop(read_snapshot);
        if let Some(snapshot) = executed.checkpoint {
            let start = Instant::now();
            snapshot.compute_checkpoint();
            retained.push_front(snapshot);
            retained.truncate(4);
            root_times.push(start.elapsed());
        }
    }
    std::hint::black_box(eviction_buffer);
    let transfer_ns = block_times.iter().sum::<Duration>().as_nanos() / u128::from(rate * seconds);
    println!("execution: {transfer_ns} ns per transfer");
    for (name, mut times) in [("block", block_times), ("state root", root_times)] {
        times.sort();
        println!(
            "{name}: median {:.2?}, maximum {:.2?}",
            times[times.len() / 2],
            times[times.len() - 1]
        );
    }

    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));

    let start = Instant::now();
    let chunks: Vec<_> = chain.ledger.encode_chunks().collect();
    let byte_count: usize = chunks.iter().map(Vec::len).sum();
    println!("encoding: {:.2?} for {} chunks, {byte_count} bytes", start.elapsed(), chunks.len());
    let start = Instant::now();
    let loaded = Chain::from_chunks::<Ledger>(chunks.into_iter().map(Ok::<_, std::io::Error>))?;
    println!("loading: {:.2?}", start.elapsed());
    assert_eq!(loaded.compute_checkpoint(), chain.ledger.compute_checkpoint());
    Ok(())
}
