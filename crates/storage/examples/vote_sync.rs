//! Measures how long a vote waits for the journal, with and without its padding.
//!
//!     cargo run --release -p handoff-storage --example vote_sync -- DIRECTORY 1 10 17000
//!
//! The arguments are a scratch directory, the number of journals, the seconds of each run and the
//! bytes of a block. For each of 40 blocks a second, every journal syncs the block with a safety
//! record, and half an interval later another safety record. A latency begins when its sync is due.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_storage::{JournalRecord, OsDisk, Storage, StorageError};
use handoff_types::{SafetyRecord, get_encoded_size};

const SYNC_INTERVAL: Duration = Duration::from_micros(12_500);
const SETUP_DURATION: Duration = Duration::from_secs(2);
const REPEAT_COUNT: usize = 3;

#[derive(Clone, Copy)]
struct Run {
    start: Instant,
    sync_count: u32,
    block_bytes: usize,
    is_padded: bool,
}

fn measure_syncs(directory: &Path, run: Run) -> Result<Vec<Duration>, StorageError> {
    let journal = Storage::open(Arc::new(OsDisk::open(directory)?))?.0.journal;
    let record = JournalRecord::Safety(SafetyRecord::default());
    let mut latencies = Vec::new();
    for index in 0..run.sync_count {
        // Records of the same total size replace the block.
        let block_bytes = if index % 2 == 0 { run.block_bytes } else { 0 };
        (0..=block_bytes / get_encoded_size(&record)).try_for_each(|_| journal.append(&record))?;
        let due = run.start + SYNC_INTERVAL * index;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        journal.sync()?;
        latencies.push(due.elapsed());
        if run.is_padded {
            journal.prepare_sync()?;
        }
    }
    Ok(latencies)
}

/// Returns the bytes that this process has dirtied in the page cache, or 0 except on Linux.
fn read_written_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    text.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap_or(0)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [parent, journal_count, seconds, block_bytes] = &arguments[..] else {
        return Err("expected DIRECTORY JOURNAL_COUNT SECONDS BLOCK_BYTES".into());
    };
    let sync_count = Duration::from_secs(seconds.parse()?).div_duration_f64(SYNC_INTERVAL) as u32;
    let (journal_count, block_bytes): (usize, _) = (journal_count.parse()?, block_bytes.parse()?);
    for is_padded in [false, true].repeat(REPEAT_COUNT) {
        let (directory, written_bytes) = (tempfile::tempdir_in(parent)?, read_written_bytes());
        let start = Instant::now() + SETUP_DURATION;
        let run = Run { start, sync_count, block_bytes, is_padded };
        let spawn_writer = |index: usize| {
            let path = directory.path().join(index.to_string());
            std::thread::spawn(move || measure_syncs(&path, run))
        };
        let mut latencies = Vec::new();
        for writer in Vec::from_iter((0..journal_count).map(spawn_writer)) {
            latencies.extend(writer.join().map_err(|_| "a writer panicked")??);
        }
        latencies.sort_unstable();
        let last = latencies.len().checked_sub(1).ok_or("no sync was measured")?;
        let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[last * percent / 100]);
        let bytes = 2 * (read_written_bytes() - written_bytes) / latencies.len() as u64;
        println!(
            "padded {is_padded:5}  p50 {p50:.2?}  p90 {p90:.2?}  p99 {p99:.2?}  {bytes} bytes/block"
        );
    }
    Ok(())
}
