//! The file system operations that storage uses.
//!
//! A path is `directory/name`. After a crash, each unsynced 512-byte sector holds its old or its
//! new content, and each unsynced creation, rename or removal has happened entirely or not at all.

mod frozen;
mod memory;
mod os;

use std::io;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use frozen::FrozenDisk;
pub use memory::MemoryDisk;
pub use os::{
    OsDisk, check_file_identity, find_inherited_owner, inherit_owner, read_available_bytes,
};

pub(crate) const DIRECTORIES: [&str; 4] = ["blobs", "history", "journal", "snapshots"];

pub trait Disk: Send + Sync {
    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Creates an empty file.
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Replaces `to`, which is in the same directory as `from`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove_file(&self, path: &str) -> io::Result<()>;

    /// Lists names, without the directory.
    fn list_files(&self, directory: &str) -> io::Result<Vec<String>>;

    fn sync_directory(&self, directory: &str) -> io::Result<()>;

    /// Returns the free space, or `None` if it is unknown or unlimited.
    fn get_available_bytes(&self) -> Option<u64> {
        None
    }

    /// The size after which the journal and the history start a new file, at the latest.
    fn get_segment_bytes(&self) -> u64;

    /// Samples a number that peers cannot predict.
    fn sample_salt(&self) -> u32;
}

pub trait DiskFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;

    fn read_exact_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Fails unless `path` names this file, so that a restart would open it.
    fn check_identity(&self, path: &str) -> io::Result<()>;

    /// Makes the content and the length durable.
    fn sync(&self) -> io::Result<()>;

    /// Asks for `range` to be written to the device soon. It guarantees nothing.
    fn start_writeback(&self, range: Range<u64>);
}

pub(crate) fn get_directory(path: &str) -> &str {
    path.split_once('/').map_or("", |(directory, _)| directory)
}

/// Its kind is not `NotFound`, which callers take for an absent file that they can do without.
fn report_detached_file() -> io::Error {
    io::Error::other("it was deleted, replaced, renamed or unmounted while this process used it")
}
