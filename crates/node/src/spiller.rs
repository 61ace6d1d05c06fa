//! The thread that moves a large replay window from memory to an unnamed file in the data directory.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use handoff_chain::SpillDirectory;

use crate::handle::Node;

const SPILL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// With less free space, the window stays in memory and leaves the disk to the journal.
const MIN_AVAILABLE_BYTES: u64 = 256 << 20;

#[derive(Debug)]
pub(crate) struct DataDirectory(pub PathBuf);

impl SpillDirectory for DataDirectory {
    fn create_file(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.0)
    }

    /// A file system that does not report its size has space.
    fn has_space(&self) -> bool {
        let statistics =
            rustix::fs::statvfs(&self.0).ok().filter(|statistics| statistics.f_blocks > 0);
        statistics.is_none_or(|statistics| {
            statistics.f_bavail.saturating_mul(statistics.f_frsize) >= MIN_AVAILABLE_BYTES
        })
    }
}

/// Never returns. A failure is not fatal, since the window then stays in memory.
pub(crate) fn run_spiller(node: &Node, directory: &DataDirectory) -> Result<(), Infallible> {
    crate::process::lower_thread_priority();
    let mut spill_file = None;
    loop {
        std::thread::sleep(SPILL_INTERVAL);
        if !directory.has_space() {
            continue;
        }
        let state = node.latest.snapshot.borrow().clone();
        let create_file = || directory.create_file();
        if let Some(Err(error)) =
            state.map(|state| state.spill_replay_window(&mut spill_file, create_file))
        {
            tracing::warn!(%error, "cannot move the replay window to the disk");
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
