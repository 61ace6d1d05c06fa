//! Measures a history with the segment count of an old chain, and one entry in each segment.
//!
//!     cargo run --release -p handoff-storage --example history_age -- DIRECTORY 1000000 sparse
//!
//! A year at 4,000 transfers/s has a million segments. Each takes three files, or 12 KiB on most file
//! systems. The files are written under DIRECTORY without syncs, and removed. The last argument is:
//!
//! - `complete`: all files exist.
//! - `sparse`: three of every four cataloged shards keep only their catalog, which is all that a start
//!   reads of them. Queries use the other shards.
//! - `flat`: all files begin in one directory, as in release 0.5.0, and the first start divides it.
//!
//! With `generate` before the arguments, it only writes the history into the data directory DIRECTORY.

use std::error::Error;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use handoff_storage::{Disk, DiskFile, History, OsDisk, Scrubber, Storage};
use handoff_types::{
    AccountId, Action, Amount, ChainId, Epoch, LogEntry, Nonce, Outcome, Position, Randomness,
    Transaction, TransactionBody,
};

const CHAIN_ID: ChainId = ChainId([1; 32]);
const SEGMENT_DURATION_MS: u64 = 31_536;
const MAX_EXPIRY_MS: u64 = 300_000;
const SHARD_LENGTH: u64 = 1024;
const QUERY_COUNT: usize = 2000;
const CONCURRENT_QUERY_COUNT: usize = 200;
const CLIENT_ROUND_TRIP: Duration = Duration::from_millis(1);

type Fallible<T = ()> = Result<T, Box<dyn Error>>;

/// Ends each segment at its first append, and never syncs.
struct GeneratingDisk {
    disk: OsDisk,
    is_flat: bool,
}

struct UnsyncedFile(Arc<dyn DiskFile>);

impl Disk for GeneratingDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(path)
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(UnsyncedFile(self.disk.create_file(path)?)))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.disk.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.disk.create_directory(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.disk.remove_directory(path)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.disk.list_files(directory)
    }

    fn sync_directory(&self, _directory: &str) -> io::Result<()> {
        Ok(())
    }

    fn get_segment_bytes(&self) -> u64 {
        2
    }

    fn get_shard_length(&self) -> usize {
        if self.is_flat { u32::MAX as usize } else { self.disk.get_shard_length() }
    }

    fn sample_salt(&self) -> u32 {
        0
    }
}

impl DiskFile for UnsyncedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn read_exact_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(offset, bytes)
    }

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(offset, bytes)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.0.truncate(length)
    }

    fn check_identity(&self, path: &str) -> io::Result<()> {
        self.0.check_identity(path)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn start_writeback(&self, _range: Range<u64>) {}
}

/// The expiry is as late as possible.
fn build_entry(position: u64) -> LogEntry {
    let timestamp_ms = position * SEGMENT_DURATION_MS;
    let (recipient, reference) = (AccountId::default(), String::new());
    let body = TransactionBody {
        sender: recipient,
        nonce: Nonce(position),
        expires_at_ms: timestamp_ms + MAX_EXPIRY_MS,
        action: Action::Transfer { recipient, amount: Amount(1), reference },
    };
    let transaction = Transaction { body, signature: Default::default() };
    let (position, epoch) = (Position(position), Epoch(0));
    LogEntry { position, epoch, timestamp_ms, transaction, outcome: Outcome::Transferred }
}

fn append_entry(history: &History, position: u64) -> Fallible {
    let entry = build_entry(position);
    let (id, leaf_hash) = (entry.transaction.body.compute_id(&CHAIN_ID), entry.compute_leaf_hash());
    Ok(history.append(&[entry], &[id], &[leaf_hash])?)
}

/// The layout `sparse` keeps the files of every fourth shard, and of the last ones.
fn has_files(position: u64, size: u64) -> bool {
    let index = position / SHARD_LENGTH;
    index.is_multiple_of(4) || index + 3 >= size / SHARD_LENGTH
}

fn generate_history(directory: &Path, size: u64, layout: &str) -> Fallible {
    let disk = GeneratingDisk { disk: OsDisk::open(directory)?, is_flat: layout == "flat" };
    let history = Storage::open(Arc::new(disk))?.0.history;
    for position in 0..size {
        append_entry(&history, position)?;
        let shard = position.saturating_sub(2 * SHARD_LENGTH);
        if layout == "sparse" && shard.is_multiple_of(SHARD_LENGTH) && !has_files(shard, size) {
            for file in directory.join(format!("history/{shard:020}.shard")).read_dir()? {
                let path = file?.path();
                if !path.ends_with("catalog") {
                    std::fs::remove_file(path)?;
                }
            }
        }
    }
    Ok(())
}

fn print_percentiles(label: &str, mut run_query: impl FnMut() -> Fallible) -> Fallible {
    let mut times = Vec::new();
    for _ in 0..QUERY_COUNT {
        let started_at = Instant::now();
        run_query()?;
        times.push(started_at.elapsed());
    }
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!("{label}: p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

fn measure_start(directory: &Path) -> Fallible<History> {
    let started_at = Instant::now();
    let history = Storage::open(Arc::new(OsDisk::open(directory)?))?.0.history;
    let duration = started_at.elapsed();
    let status = std::fs::read_to_string("/proc/self/status")?;
    let read_field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let [resident, peak] = ["VmRSS:", "VmHWM:"].map(|name| read_field(name).unwrap_or("?"));
    let file_count = std::fs::read_dir("/proc/self/fd")?.count();
    println!("start: {duration:.2?}, {resident} resident, {peak} at most, {file_count} open files");
    Ok(history)
}

fn measure_queries(history: &History) -> Fallible {
    let size = history.get_size();
    let find_transaction = |randomness: &mut Randomness, is_stored: bool| -> Fallible {
        let mut positions =
            std::iter::repeat_with(|| randomness.sample_index(size as usize) as u64);
        let entry = build_entry(positions.find(|position| has_files(*position, size)).ok_or("")?);
        let mut id = entry.transaction.body.compute_id(&CHAIN_ID);
        id.0[6] ^= u8::from(!is_stored);
        let found = history.find_transaction(&CHAIN_ID, &id, MAX_EXPIRY_MS)?;
        assert_eq!(found, is_stored.then_some(entry));
        Ok(())
    };
    let randomness = &mut Randomness::from_seed(1);
    print_percentiles("look-up of a stored id", || find_transaction(randomness, true))?;
    print_percentiles("look-up of an absent id", || find_transaction(randomness, false))?;
    print_percentiles("gaps, stored and present ranges", || {
        assert!(history.list_gaps()?.is_empty() && history.list_stored() == history.list_present());
        Ok(())
    })?;
    let mut read_entry = || Ok(history.get_entry(Position(0)).map(drop)?);
    print_percentiles("entry by position", &mut read_entry)?;
    let is_running = AtomicBool::new(true);
    std::thread::scope(|scope| {
        for seed in 0..CONCURRENT_QUERY_COUNT as u64 {
            let (is_running, find_transaction) = (&is_running, &find_transaction);
            scope.spawn(move || {
                let mut randomness = Randomness::from_seed(seed);
                while is_running.load(Ordering::Relaxed) {
                    find_transaction(&mut randomness, false).expect("the look-up succeeds");
                    std::thread::sleep(CLIENT_ROUND_TRIP);
                }
            });
        }
        let result = print_percentiles("the same beside look-ups of absent ids", || {
            std::thread::yield_now();
            read_entry()
        });
        is_running.store(false, Ordering::Relaxed);
        result
    })?;
    let started_at = Instant::now();
    history.check_cataloged_files()?;
    Scrubber::new(history.clone()).run_step()?;
    println!("one step of the scrubber: {:.1?}", started_at.elapsed());
    let started_at = Instant::now();
    history.prune_below(Position(1))?;
    println!("pruning one segment: {:.1?}", started_at.elapsed());
    Ok(())
}

fn main() -> Fallible {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        // Each start has its own process, so that its memory is measured alone.
        ["start", directory] => measure_start(directory.as_ref()).map(drop),
        ["generate", directory, count, layout] => {
            generate_history(directory.as_ref(), count.parse()?, layout)
        }
        [directory, count, layout @ ("complete" | "sparse" | "flat")] => {
            let directory = tempfile::tempdir_in(directory)?;
            generate_history(directory.path(), count.parse()?, layout)?;
            for _ in 0..3 {
                Command::new(std::env::current_exe()?)
                    .arg("start")
                    .arg(directory.path())
                    .status()?;
            }
            measure_queries(&Storage::open(Arc::new(OsDisk::open(&directory)?))?.0.history)
        }
        _ => Err("expected DIRECTORY SEGMENT_COUNT complete|sparse|flat".into()),
    }
}
