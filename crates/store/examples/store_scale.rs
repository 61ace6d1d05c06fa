//! Measures publishing, queries and a restore with a directory store on a real disk.
//!
//! `cargo run --release -p handoff-store --example store_scale -- DIRECTORY SUBTREE_COUNT [THREAD_COUNT]`
//!
//! The benchmark needs 32 MB for each subtree. With `STORE_URL`, it uses that bucket instead of a directory.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_storage::{AccountIndex, DEFAULT_RUN_LENGTH, OsDisk, SUBTREE_LENGTH, Storage};
use handoff_store::{
    EpochRecord, LogSettings, StateSource, StopSignal, StoreConfig, StoredLog, Stores,
};
use handoff_sync::ObjectStores;
use handoff_types::merkle::Frontier;
use handoff_types::*;

const CHAIN_ID: ChainId = ChainId([1; 32]);
const ENTRIES_PER_MS: u64 = 4;
const MAX_EXPIRY_MS: u64 = 300_000;
const ACCOUNT_COUNT: u64 = 200_000_000;
/// The log is five years long at 4,000 transfers/s, and only its last subtrees have real entries.
const START: u64 = 64 * 150_400 * SUBTREE_LENGTH;
const QUERY_COUNT: u64 = 200;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

struct NoState;

impl StateSource for NoState {
    fn find_epoch(&self, _: Epoch) -> Option<EpochRecord> {
        None
    }

    fn find_newest_state(&self) -> Option<handoff_chain::Snapshot> {
        None
    }

    fn find_newest_checkpoint(&self) -> Option<SignedCheckpoint> {
        None
    }
}

fn build_entry(position: u64) -> LogEntry {
    let [sender, recipient] = [2_654_435_761, 40_503_001].map(|factor| {
        let mut account = AccountId::default();
        account.0[..8]
            .copy_from_slice(&(position % ACCOUNT_COUNT * factor % ACCOUNT_COUNT).to_le_bytes());
        account
    });
    let timestamp_ms = position / ENTRIES_PER_MS;
    let action = Action::Transfer { recipient, amount: Amount(1), reference: String::new() };
    let expires_at_ms = timestamp_ms + 1 + position * 7919 % MAX_EXPIRY_MS;
    let body = TransactionBody { sender, nonce: Nonce(position), expires_at_ms, action };
    let transaction = Transaction { body, signature: Default::default() };
    LogEntry {
        position: Position(position),
        epoch: Epoch(0),
        timestamp_ms,
        transaction,
        outcome: Outcome::Transferred,
    }
}

struct Node {
    storage: Storage,
    stores: Arc<Stores>,
    log: StoredLog,
}

impl Node {
    fn open(directory: &Path, config: &StoreConfig, settings: LogSettings) -> Result<Self> {
        let storage = Storage::open(Arc::new(OsDisk::open(directory)?))?.0;
        let read_variable = |name: &str| std::env::var(name).ok();
        let stores = Arc::new(Stores::open(
            std::slice::from_ref(config),
            Hash::default(),
            directory,
            &read_variable,
            || {},
        )?);
        Ok(Self { log: StoredLog::new(stores.clone(), &storage, settings), storage, stores })
    }

    fn count_bytes(&self) -> (u64, u64) {
        self.stores
            .iter_traffic()
            .map(|traffic| (traffic.read_bytes, traffic.written_bytes))
            .next()
            .unwrap_or_default()
    }

    /// Runs the background tasks until `is_complete`, and prints their rate for `entry_count` entries.
    fn measure_tasks(
        &self,
        label: &str,
        entry_count: u64,
        is_complete: impl Fn() -> bool,
    ) -> Result<()> {
        let (stop, started_at, cpu_seconds) =
            (StopSignal::default(), Instant::now(), read_cpu_seconds()?);
        let (read_bytes, written_bytes) = self.count_bytes();
        let seconds = std::thread::scope(|scope| {
            scope.spawn(|| self.log.run_tasks(&NoState, &stop));
            while !is_complete() {
                std::thread::sleep(Duration::from_millis(10));
            }
            stop.stop_tasks();
            started_at.elapsed().as_secs_f64()
        });
        let count = entry_count as f64;
        println!(
            "{label}: {:.0} entries/s; for each entry, {:.2} µs of CPU time, {:.1} bytes read and {:.1} written",
            count / seconds,
            (read_cpu_seconds()? - cpu_seconds) * 1e6 / count,
            (self.count_bytes().0 - read_bytes) as f64 / count,
            (self.count_bytes().1 - written_bytes) as f64 / count,
        );
        Ok(())
    }
}

fn read_cpu_seconds() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<std::result::Result<f64, _>>()? / 100.0)
}

/// Gives each query an empty cache.
fn measure_queries(
    node: &Node,
    size: u64,
    label: &str,
    run_query: impl Fn(&StoredLog, LogEntry) -> Result<bool>,
) -> Result<()> {
    let (mut randomness, mut times, read_bytes) =
        (Randomness::from_seed(1), Vec::new(), node.count_bytes().0);
    for _ in 0..QUERY_COUNT {
        let log = StoredLog::new(node.stores.clone(), &node.storage, LogSettings::new(CHAIN_ID));
        let (entry, started_at) =
            (build_entry(START + randomness.sample_u64() % (size - START)), Instant::now());
        assert!(run_query(&log, entry)?, "{label} gave a wrong result");
        times.push(started_at.elapsed());
    }
    times.sort();
    let kilobytes = (node.count_bytes().0 - read_bytes) / QUERY_COUNT / 1000;
    println!("{label}: median {:.1?}, {kilobytes} kB read", times[times.len() / 2]);
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, subtree_count, thread_count @ ..] = &arguments[..] else {
        return Err("expected DIRECTORY SUBTREE_COUNT [THREAD_COUNT]".into());
    };
    let (directory, size) =
        (tempfile::tempdir_in(directory)?, START + subtree_count.parse::<u64>()? * SUBTREE_LENGTH);
    let url =
        std::env::var("STORE_URL").unwrap_or(directory.path().join("store").display().to_string());
    std::fs::create_dir(directory.path().join("store"))?;
    let (config, mut settings) = (StoreConfig::new(url), LogSettings::new(CHAIN_ID));
    if let [thread_count] = thread_count {
        settings.restore_thread_count = thread_count.parse()?;
    }

    let (source_directory, mut frontier) = (
        directory.path().join("source"),
        Frontier::from_peaks(START, vec![Hash([1; 32]); START.count_ones() as usize])
            .ok_or("START has other peaks")?,
    );
    let source = Node::open(&source_directory, &config, settings)?;
    source.storage.history.skip_to(&frontier)?;
    for start in (START..size).step_by(4096) {
        let entries: Vec<_> = (start..start + 4096).map(build_entry).collect();
        let ids: Vec<_> =
            entries.iter().map(|entry| entry.transaction.body.compute_id(&CHAIN_ID)).collect();
        let leaf_hashes: Vec<_> = entries.iter().map(LogEntry::compute_leaf_hash).collect();
        source.storage.history.append(&entries, &ids, &leaf_hashes)?;
        leaf_hashes.into_iter().for_each(|hash| frontier.append_leaf(hash));
    }
    source.measure_tasks("publishing and merging", size - START, || {
        let report = source.stores.list_reports().remove(0);
        assert_eq!(report.status.error, None);
        report.unpublished_start.is_none()
            && (size - START < 64 * SUBTREE_LENGTH
                || source_directory.join("history/store-catalog-1").exists())
    })?;

    source.storage.history.prune_below(Position(size))?;
    drop(source);
    let started_at = Instant::now();
    let source = Node::open(&source_directory, &config, settings)?;
    source.log.read_entry(Position(START))?;
    println!("restart and first read: {:.1?}", started_at.elapsed());
    let accounts = AccountIndex::open(&source.storage, DEFAULT_RUN_LENGTH)?;
    measure_queries(&source, size, "receipt", |log, entry| {
        let (position, proof) = (entry.position, log.prove_inclusion(entry.position, size)?);
        let root = merkle::compute_proof_root(
            log.read_entry(position)?.compute_leaf_hash(),
            position.0,
            size,
            &proof,
        );
        Ok(root == Some(frontier.compute_root()))
    })?;
    measure_queries(&source, size, "look-up by id", |log, entry| {
        let id = entry.transaction.body.compute_id(&CHAIN_ID);
        Ok(log.find_transaction(&id, START..size, MAX_EXPIRY_MS)? == Some(entry))
    })?;
    measure_queries(&source, size, "account history", |log, entry| {
        let page =
            log.read_account_page(&accounts, &entry.transaction.body.sender, START..size, 100)?;
        Ok(page.entries.contains(&entry))
    })?;

    let joiner = Node::open(&directory.path().join("joiner"), &config, settings)?;
    let history = &joiner.storage.history;
    history.skip_to(&frontier)?;
    while let Some(gap) = history.scan_subtrees(START / SUBTREE_LENGTH..u64::MAX)? {
        let page =
            source.storage.history.read_subtree_page(gap.indices.clone(), gap.trusted_count)?;
        history.insert_subtree_page(&page.ok_or("the source lacks the roots")?, &gap)?;
    }
    joiner.stores.set_retained_start(START);
    joiner.measure_tasks("restore", size - START, || {
        history.list_present().first() == Some(&(START..size))
    })
}
