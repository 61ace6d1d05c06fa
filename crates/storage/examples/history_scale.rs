//! Measures the history at the size of a real epoch.
//!
//!     cargo run --release -p handoff-storage --example history_scale -- DIRECTORY 29000000
//!
//! The benchmark writes about 200 bytes for each entry under DIRECTORY, and removes them.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_storage::{AccountIndex, DEFAULT_RUN_LENGTH, OsDisk, Storage};
use handoff_types::merkle::{Frontier, compute_proof_root};
use handoff_types::{
    AccountId, Action, Amount, ChainId, Epoch, LogEntry, Nonce, Outcome, Position, Randomness,
    Transaction, TransactionBody,
};

const CHAIN_ID: ChainId = ChainId([1; 32]);
const BLOCK_LENGTH: u64 = 120;
const ENTRIES_PER_MS: u64 = 4;
const MAX_EXPIRY_MS: u64 = 300_000;
const QUERY_COUNT: usize = 2000;

fn build_entry(position: u64) -> LogEntry {
    let (timestamp_ms, mut account) = (position / ENTRIES_PER_MS, AccountId::default());
    account.0[..8].copy_from_slice(&position.to_le_bytes());
    let body = TransactionBody {
        sender: account,
        nonce: Nonce(position),
        expires_at_ms: timestamp_ms + 1 + position * 7919 % MAX_EXPIRY_MS,
        action: Action::Transfer {
            recipient: account,
            amount: Amount(1),
            reference: String::new(),
        },
    };
    let transaction = Transaction { body, signature: Default::default() };
    let (position, epoch) = (Position(position), Epoch(0));
    LogEntry { position, epoch, timestamp_ms, transaction, outcome: Outcome::Transferred }
}

fn print_process_state(label: &str) -> Result<(), Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("?");
    let file_count = std::fs::read_dir("/proc/self/fd")?.count();
    println!("{label}: {} resident, {file_count} open files", memory.trim());
    Ok(())
}

fn print_percentiles(label: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!(
        "{label}: p50 {p50:.1?}, p99 {p99:.1?}, mean {:.1?}",
        times.iter().sum::<Duration>() / times.len() as u32
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let [directory, size] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("expected DIRECTORY ENTRY_COUNT".into());
    };
    let (directory, size) = (tempfile::tempdir_in(directory)?, size.parse::<u64>()?);
    let open_storage =
        || Ok::<_, Box<dyn Error>>(Storage::open(Arc::new(OsDisk::open(&directory)?))?.0);

    let (history, mut frontier, mut times) =
        (open_storage()?.history, Frontier::default(), Vec::new());
    for start in (0..size).step_by(BLOCK_LENGTH as usize) {
        let entries: Vec<_> = (start..size.min(start + BLOCK_LENGTH)).map(build_entry).collect();
        let ids: Vec<_> =
            entries.iter().map(|entry| entry.transaction.body.compute_id(&CHAIN_ID)).collect();
        let leaf_hashes: Vec<_> = entries.iter().map(LogEntry::compute_leaf_hash).collect();
        leaf_hashes.iter().for_each(|leaf_hash| frontier.append_leaf(*leaf_hash));
        let started_at = Instant::now();
        history.append(&entries, &ids, &leaf_hashes)?;
        if start % (BLOCK_LENGTH * 11) == 0 {
            times.push(started_at.elapsed() / entries.len() as u32);
        }
        if start % (size / 4).next_multiple_of(BLOCK_LENGTH).max(1) == 0 {
            print_process_state(&format!("at {start} entries"))?;
        }
    }
    print_percentiles("append, per entry", times);
    history.sync()?;
    drop(history);

    let started_at = Instant::now();
    let storage = open_storage()?;
    let history = &storage.history;
    print_process_state(&format!("opened in {:.1?}", started_at.elapsed()))?;
    let (mut randomness, root) = (Randomness::from_seed(1), frontier.compute_root());
    let mut measure_query = |label: &str, is_right: &dyn Fn(&LogEntry) -> bool| {
        let time_query = |_| {
            let entry = build_entry(randomness.sample_index(size as usize) as u64);
            let started_at = Instant::now();
            assert!(is_right(&entry), "{label} failed at position {}", entry.position);
            started_at.elapsed()
        };
        print_percentiles(label, (0..QUERY_COUNT).map(time_query).collect());
    };
    measure_query("get_entry", &|entry| {
        history.get_entry(entry.position).is_ok_and(|stored| stored == *entry)
    });
    measure_query("find_transaction", &|entry| {
        let id = entry.transaction.body.compute_id(&CHAIN_ID);
        history
            .find_transaction(&CHAIN_ID, &id, MAX_EXPIRY_MS)
            .is_ok_and(|found| found.as_ref() == Some(entry))
    });
    measure_query("prove_inclusion", &|entry| {
        history.prove_inclusion(entry.position, size).is_ok_and(|proof| {
            compute_proof_root(entry.compute_leaf_hash(), entry.position.0, size, &proof)
                == Some(root)
        })
    });
    let index = AccountIndex::open(&storage, DEFAULT_RUN_LENGTH)?;
    while index.update_index()? {}
    let names = directory.path().join("history").read_dir()?.flatten().map(|file| file.path());
    let run_count = names.filter(|path| path.extension() == Some("accounts".as_ref())).count();
    measure_query(&format!("account history over {run_count} runs"), &|entry| {
        let page = index.read_page(&entry.transaction.body.sender, 0..size, 100);
        page.is_ok_and(|page| page.entries == [entry.clone()])
    });
    print_process_state("after the queries")
}
