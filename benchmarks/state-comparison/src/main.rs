//! Runs the same transfers on each kind of state, and checks that all end with the same hashes.

mod engines;
mod memory;
mod paged;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use handoff_crypto::hash_parts;
use handoff_types::{AccountId, Amount, Hash, PublicKey, Randomness};

use crate::engines::{Fjall, Lmdb};
use crate::memory::MemoryState;
use crate::paged::PagedState;

const BLOCKS_PER_SECOND: u32 = 25;
const TRANSFERS_PER_BLOCK: u32 = 480;
/// Each has its name, its seconds of traffic, whether that is uniform, and whether caches are evicted.
const PHASES: [(&str, u32, bool, bool); 4] = [
    ("zipf, cached", 10, false, false),
    ("uniform, cached", 10, true, false),
    ("zipf, evicted", 1, false, true),
    ("uniform, evicted", 1, true, true),
];

trait State: Sized {
    /// Adds each amount to its account's balance.
    fn execute_block(&mut self, changes: &[(AccountId, i128)]) -> Result<()>;

    /// Hashes what changed up to the chunks. An engine also stores it.
    fn compute_root(&mut self) -> Result<()>;

    fn evict_caches(self, directory: &Path) -> Result<Self>;

    /// Returns the hashes of the chunks' children.
    fn list_branch_hashes(&self) -> Vec<Hash>;
}

fn derive_account(index: u64) -> AccountId {
    PublicKey(hash_parts(&[&index.to_le_bytes()]).0)
}

fn sample_account(randomness: &mut Randomness, account_count: u64, is_uniform: bool) -> AccountId {
    let sample = randomness.sample_u64();
    let zipf_rank = (account_count as f64).powf(sample as f64 / u64::MAX as f64) as u64;
    derive_account(if is_uniform { sample } else { zipf_rank * 2_654_435_761 } % account_count)
}

fn read_written_bytes() -> Result<u64> {
    let text = std::fs::read_to_string("/proc/self/io")?;
    let value = text.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(value.context("/proc/self/io has no write_bytes")?.parse()?)
}

fn run_phases<S: State>(
    name: &str,
    account_count: u64,
    build_state: impl FnOnce(&Path) -> Result<S>,
) -> Result<Vec<Hash>> {
    let (directory, randomness) = (tempfile::tempdir()?, &mut Randomness::from_seed(1));
    let mut state = build_state(directory.path())?;
    for (phase, seconds, is_uniform, is_evicted) in PHASES {
        if is_evicted {
            state = state.evict_caches(directory.path())?;
        }
        let (mut block_time, mut root_time) = (Duration::ZERO, Duration::ZERO);
        let initial_bytes = read_written_bytes()?;
        for _ in 0..seconds {
            for _ in 0..BLOCKS_PER_SECOND {
                let amounts = (0..TRANSFERS_PER_BLOCK).flat_map(|_| [-1, 1]);
                let sample_change =
                    |amount| (sample_account(randomness, account_count, is_uniform), amount);
                let (changes, start) = (Vec::from_iter(amounts.map(sample_change)), Instant::now());
                state.execute_block(&changes)?;
                block_time += start.elapsed();
            }
            let start = Instant::now();
            state.compute_root()?;
            root_time += start.elapsed();
        }
        let count = seconds * BLOCKS_PER_SECOND * TRANSFERS_PER_BLOCK;
        let bytes = (read_written_bytes()? - initial_bytes) / u64::from(count);
        let (block_time, root_time) = (block_time / count, root_time / count);
        println!(
            "{name}, {phase}: execution {block_time:.1?}, root {root_time:.1?}, {bytes} bytes"
        );
    }
    Ok(state.list_branch_hashes())
}

fn main() -> Result<()> {
    let count = std::env::args().nth(1).map_or(Ok(20_000_000), |argument| argument.parse())?;
    let rows = Vec::from_iter((0..count).map(|index| (derive_account(index), Amount(1 << 50))));
    let expected = run_phases("memory", count, |_| Ok(MemoryState::new(&rows)))?;
    let lmdb = run_phases("LMDB", count, |directory| PagedState::<Lmdb>::new(&rows, directory))?;
    let fjall = run_phases("fjall", count, |directory| PagedState::<Fjall>::new(&rows, directory))?;
    ensure!(lmdb == expected && fjall == expected, "an engine's hashes differ from the table's");
    Ok(())
}
