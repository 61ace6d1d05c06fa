//! The file system operations that storage uses.
//!
//! A path is `directory/name`, where `directory` may be a subdirectory. After a crash, each unsynced 512-byte sector holds its old or its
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
const DEFAULT_SHARD_LENGTH: usize = 1024;

pub trait Disk: Send + Sync {
    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Creates an empty file.
    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Replaces `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove_file(&self, path: &str) -> io::Result<()>;

    fn create_directory(&self, path: &str) -> io::Result<()>;

    /// Removes an empty directory.
    fn remove_directory(&self, path: &str) -> io::Result<()>;

    /// Lists the names of the files and subdirectories, without the directory.
    fn list_files(&self, directory: &str) -> io::Result<Vec<String>>;

    fn sync_directory(&self, directory: &str) -> io::Result<()>;

    /// Returns the free space, or `None` if it is unknown or unlimited.
    fn get_available_bytes(&self) -> Option<u64> {
        None
    }

    /// The size after which the journal and the history start a new file, at the latest. A journal
    /// segment that begins with large blocks may be four times as long.
    fn get_segment_bytes(&self) -> u64;

    /// The number of segments after which the history starts a new directory.
    fn get_shard_length(&self) -> usize {
        DEFAULT_SHARD_LENGTH
    }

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

    /// Asks for `range` to be written to the device soon, and for its clean pages to leave the page cache.
    /// It guarantees nothing.
    fn start_writeback(&self, range: Range<u64>);
}

pub(crate) fn get_directory(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}

/// The error's kind is not `NotFound`, which callers take for an absent file that they can do without.
fn report_detached_file() -> io::Error {
    io::Error::other("it was deleted, replaced, renamed or unmounted while this process used it")
}
