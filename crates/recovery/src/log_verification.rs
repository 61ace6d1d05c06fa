//! Verifying the log's checksums for a report, while the chain is stopped.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use handoff_storage::{History, StorageError};

/// The disk, and then the stores, each get half of what remains of this time since the command began.
const TIME_LIMIT: Duration = Duration::from_secs(8);
/// A large state can take all of [`TIME_LIMIT`] to load.
const MIN_VERIFICATION_TIME: Duration = Duration::from_secs(1);
/// Several reads at a time are required to reach an SSD's bandwidth.
const THREAD_COUNT: usize = 8;
const BATCH_LENGTH: u64 = 1 << 16;

/// How much of the log a report reads.
#[derive(Clone, Copy)]
pub enum LogVerification {
    /// The newest entries, for a limited time.
    Newest,
    All,
}

impl LogVerification {
    /// Returns a function that tells whether a further batch is to be read.
    pub(crate) fn start_timer(self, opened_at: Instant) -> impl Fn() -> bool + Sync {
        let remaining = TIME_LIMIT.saturating_sub(opened_at.elapsed());
        let deadline = Instant::now() + MIN_VERIFICATION_TIME.max(remaining / 2);
        move || matches!(self, Self::All) || Instant::now() < deadline
    }
}

/// Returns the position from which the present entries below `log_size` are verified. The history
/// omits the damaged ones from then on.
pub(crate) fn verify_log(
    history: &History,
    log_size: u64,
    has_time: impl Fn() -> bool + Sync,
) -> Result<u64, StorageError> {
    verify_batches(history, log_size, BATCH_LENGTH, has_time)
}

/// Each thread verifies one batch, and further ones while `has_time` returns true.
fn verify_batches(
    history: &History,
    log_size: u64,
    batch_length: u64,
    has_time: impl Fn() -> bool + Sync,
) -> Result<u64, StorageError> {
    let first_retained = history.get_first_retained().0;
    let claimed_count = AtomicU64::new(0);
    let run_thread = || loop {
        let end = log_size.saturating_sub(claimed_count.fetch_add(batch_length, Ordering::Relaxed));
        history.verify_entries(end.saturating_sub(batch_length)..end)?;
        if end <= first_retained || !has_time() {
            return Ok(());
        }
    };
    std::thread::scope(|scope| {
        let threads = [(); THREAD_COUNT].map(|()| scope.spawn(run_thread));
        let mut results = threads.into_iter().map(|thread| thread.join().expect("no read panics"));
        results.try_for_each(|result: Result<(), StorageError>| result)
    })?;
    Ok(log_size.saturating_sub(claimed_count.into_inner()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
    use handoff_storage::{MemoryDisk, Storage};

    use super::{THREAD_COUNT, verify_batches};

    #[test]
    fn damage_is_found_from_the_returned_position_on_and_time_extends_that_to_the_whole_log() {
        let (mut chain, disk) = (TestChain::new(4, build_parameters()), MemoryDisk::new());
        let transfers =
            (0..1024).map(|_| chain.build_transaction(0, build_transfer(1, 1))).collect();
        let executed = chain.commit_block(transfers, None);
        let history = Storage::open(Arc::new(disk.clone())).unwrap().0.history;
        history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
        let path = format!("history/{:020}.entries", 0);

        disk.edit_file(&path, |bytes| bytes[1000] ^= 1);
        let first_verified = verify_batches(&history, 1024, 64, || false).unwrap();
        assert_eq!(first_verified, 1024 - 64 * THREAD_COUNT as u64);
        assert_eq!(history.list_gaps().unwrap(), []);
        assert_eq!(verify_batches(&history, 1024, 64, || true).unwrap(), 0);
        assert_eq!(history.list_present().first(), Some(&(64..1024)));

        disk.edit_file(&path, |bytes| *bytes.last_mut().unwrap() ^= 1);
        verify_batches(&history, 1024, 64, || false).unwrap();
        assert_eq!(history.list_present().first(), Some(&(64..960)));
    }
}
