//! A read-only look at a data directory. It takes no lock, so a node may be running.

use std::fs::DirEntry;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use handoff_types::Hash;

use crate::account_index::run;
use crate::disk::FrozenDisk;
use crate::error::WithPath;
use crate::frame::Format;
use crate::journal::segment::SegmentReader;
use crate::journal::{bounds, segment};
use crate::volume::Volume;
use crate::{
    GENESIS_PATH, HISTORY_GENESIS_PATH, Recovered, Storage, StorageError, check_genesis_files,
    snapshots,
};

/// The conversion of a directory without the journal's bounds creates at most 2 MB of files. The rest
/// is for the file system's own blocks.
const CONVERSION_BYTES: u64 = 4 << 20;
/// A running node may start or prune a segment while its files are being opened, which looks like damage.
const MAX_READ_ATTEMPTS: usize = 3;

fn read_frozen<T>(
    data_directory: &Path,
    read: impl Fn(Arc<FrozenDisk>) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    let attempt = || read(Arc::new(FrozenDisk::open(data_directory)?));
    (1..MAX_READ_ATTEMPTS).fold(attempt(), |result, _| result.or_else(|_| attempt()))
}

impl Storage {
    /// Opens the journal and the snapshot as they are now. The history and the blobs appear empty,
    /// and no write reaches the directory.
    pub fn open_read_only(data_directory: &Path) -> Result<(Self, Recovered), StorageError> {
        read_frozen(data_directory, |disk| Self::open(disk))
    }
}

/// Returns the format version of the release that last opened the directory, or `None` if it has no
/// journal. Fails if this build cannot read that version.
pub fn read_format_version(data_directory: &Path) -> Result<Option<u32>, StorageError> {
    read_frozen(data_directory, |disk| {
        let volume = Volume::open(disk)?;
        let newest = segment::list_segments(&volume)?.pop();
        newest.map(|newest| Ok(SegmentReader::open(&volume, newest)?.version)).transpose()
    })
}

/// Returns the free space that the conversion to this build's format version requires. With
/// `can_remove_index`, the account index supplies a part of it, as in [`Storage::open_full_disk`].
pub fn count_conversion_bytes(
    data_directory: &Path,
    can_remove_index: bool,
) -> Result<u64, StorageError> {
    if read_format_version(data_directory)?.is_none_or(|version| version >= bounds::FIRST_VERSION) {
        return Ok(0);
    }
    let runs = iter_files(&data_directory.join(run::DIRECTORY), run::EXTENSION);
    let run_bytes =
        runs.filter(|_| can_remove_index).filter_map(|run| Some(run.metadata().ok()?.len()));
    Ok(CONVERSION_BYTES.saturating_sub(run_bytes.sum()))
}

/// Fails if the directory has an unsupported version or belongs to another genesis.
pub fn check_stored_genesis(data_directory: &Path, configured: Hash) -> Result<(), StorageError> {
    let read_hash = |path: &str| match std::fs::read(data_directory.join(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(Format::Genesis.decode_header(path, &result.with_path(path)?)?.0)),
    };
    check_genesis_files(configured, read_hash).map(drop)
}

fn iter_files(directory: &Path, extension: &'static str) -> impl Iterator<Item = DirEntry> + use<> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    entries.filter(move |entry| entry.path().extension() == Some(extension.as_ref()))
}

fn has_file(directory: &Path, extension: &'static str) -> bool {
    iter_files(directory, extension).next().is_some()
}

/// Returns whether the directory has a snapshot file. It does not verify the content.
pub fn has_snapshot_file(data_directory: &Path) -> bool {
    has_file(&data_directory.join(snapshots::DIRECTORY), snapshots::EXTENSION)
}

/// Returns whether the directory has a journal, which holds the safety record.
pub fn has_journal_file(data_directory: &Path) -> bool {
    has_file(&data_directory.join(segment::DIRECTORY), segment::EXTENSION)
}

/// Returns whether a genesis has been bound to the directory, which then refuses every other one.
pub fn has_genesis_file(data_directory: &Path) -> bool {
    [GENESIS_PATH, HISTORY_GENESIS_PATH].iter().any(|path| data_directory.join(path).exists())
}
