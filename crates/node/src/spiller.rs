//! The thread that moves a large replay window from memory to an unnamed file in the data directory.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use crate::handle::Node;

const SPILL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// With less free space, the window stays in memory and leaves the disk to the journal.
const MIN_AVAILABLE_BYTES: u64 = 256 << 20;

/// Never returns. A failure is not fatal, since the window then stays in memory.
pub(crate) fn run_spiller(node: &Node, data_directory: &Path) -> Result<(), Infallible> {
    crate::process::lower_thread_priority();
    let mut spill_file = None;
    loop {
        std::thread::sleep(SPILL_INTERVAL);
        let disk = node.latest.diagnosis.borrow().disk;
        if disk.is_some_and(|usage| usage.available_bytes < MIN_AVAILABLE_BYTES) {
            continue;
        }
        let state = node.latest.snapshot.borrow().clone();
        let create_file = || tempfile::tempfile_in(data_directory);
        if let Some(Err(error)) =
            state.map(|state| state.spill_replay_window(&mut spill_file, create_file))
        {
            tracing::warn!(%error, "cannot move the replay window to the disk");
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
