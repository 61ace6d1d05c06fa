//! A read-only look at a data directory. It takes no lock, so a node may be running.

use std::io::ErrorKind;
use std::path::Path;

use handoff_types::Hash;

use crate::error::WithPath;
use crate::frame::Format;
use crate::journal::segment;
use crate::{GENESIS_PATH, HISTORY_GENESIS_PATH, StorageError, check_genesis_files, snapshots};

/// Fails if the directory has an unsupported version or belongs to another genesis.
pub fn check_stored_genesis(data_directory: &Path, configured: Hash) -> Result<(), StorageError> {
    let read_hash = |path: &str| match std::fs::read(data_directory.join(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(Format::Genesis.decode_header(path, &result.with_path(path)?)?.0)),
    };
    check_genesis_files(configured, read_hash).map(drop)
}

fn has_file(directory: &Path, extension: &str) -> bool {
    let entries = directory.read_dir().into_iter().flatten();
    entries.flatten().any(|entry| entry.path().extension() == Some(extension.as_ref()))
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
