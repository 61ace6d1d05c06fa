//! A node's durable state: the consensus journal, the log history, snapshots and blobs.
//!
//! Every call blocks. Every byte on disk is covered by a checksum, and every file names its format
//! version. After one failed write or sync, all writes fail until the storage is opened again,
//! unless the failure concerned a snapshot or an index, which can be recomputed.
//! Readers never wait for a sync, except to rebuild a corrupt history index.
//!
//! A restart loads the newest snapshot and replays the journal after it. So the caller persists in
//! this order: [`History::sync`], blobs, the snapshot, then [`Journal::prune_below`].

mod account_index;
mod applied_plan;
mod blobs;
mod bulk_writes;
mod conflict;
mod disk;
mod error;
mod frame;
mod history;
mod inspection;
mod journal;
mod protocol_version;
mod recovery;
mod relays;
mod snapshots;
mod store_catalog;
mod validator;
mod volume;

use std::sync::Arc;

use handoff_types::{Hash, PublicKey, SafetyRecord, VersionRange};

pub use account_index::{AccountIndex, AccountPage, DEFAULT_RUN_LENGTH};
pub use applied_plan::AppliedPlan;
pub use blobs::Blobs;
pub use conflict::Conflict;
pub use disk::{
    Disk, DiskFile, MemoryDisk, OsDisk, check_file_identity, find_inherited_owner, inherit_owner,
    read_available_bytes,
};
pub use error::{ReadError, StorageError};
pub use frame::VERSION as FORMAT_VERSION;
pub use history::{
    Gap, History, LogPage, MAX_ENTRY_PAGE_BYTES, PageError, SHARD_EXTENSION, SUBTREE_LENGTH,
    SUBTREE_PAGE_LENGTH, Scrubber, SubtreeGap, SubtreePage, VerifiedPage, list_siblings,
};
pub use inspection::{
    check_stored_genesis, count_conversion_bytes, has_genesis_file, has_journal_file,
    has_snapshot_file, read_format_version,
};
pub use journal::{Journal, JournalRecord, Recovered, SPLIT_PAGE_BYTES};
pub use recovery::RecoveryMetadata;
pub use snapshots::{SnapshotFile, SnapshotPart, SnapshotReader, Snapshots};
pub use store_catalog::StoreCatalog;
pub use validator::ValidatorRecord;

use frame::Format;
use volume::Volume;

const GENESIS_PATH: &str = "journal/genesis";
/// This copy binds the history if `journal/` is lost.
const HISTORY_GENESIS_PATH: &str = "history/genesis";

/// A cheap handle to one data directory.
#[derive(Clone)]
pub struct Storage {
    pub journal: Journal,
    pub history: History,
    pub snapshots: Snapshots,
    pub blobs: Blobs,
    volume: Volume,
}

impl Storage {
    /// Writes the first safety record. Only key generation may call this: it asserts that the
    /// keys have never signed. Refuses a disk that has a journal.
    pub fn initialize_for_keys(
        disk: Arc<dyn Disk>,
        identities: Vec<PublicKey>,
    ) -> Result<(), StorageError> {
        let record = SafetyRecord { covered_keys: Some(identities), ..SafetyRecord::default() };
        Journal::initialize(Volume::open(disk)?, record)
    }

    /// Initializes a test network's disk for whichever keys its first start has.
    pub fn initialize(disk: Arc<dyn Disk>) -> Result<(), StorageError> {
        Journal::initialize(Volume::open(disk)?, SafetyRecord::default())
    }

    /// Opens a data directory, which may be empty, and repairs what a crash left incomplete.
    pub fn open(disk: Arc<dyn Disk>) -> Result<(Self, Recovered), StorageError> {
        Self::open_with_versions(disk, VersionRange::SUPPORTED)
    }

    /// Like [`Storage::open`], for a program that supports the protocol `versions`.
    pub fn open_with_versions(
        disk: Arc<dyn Disk>,
        versions: VersionRange,
    ) -> Result<(Self, Recovered), StorageError> {
        protocol_version::check_marker(&disk, versions)?;
        let (storage, recovered) = Self::open_files(disk)?;
        storage.check_unsealed()?;
        Ok((storage, recovered))
    }

    fn open_files(disk: Arc<dyn Disk>) -> Result<(Self, Recovered), StorageError> {
        let volume = Volume::open(disk)?;
        let (journal, recovered) = Journal::open(volume.clone())?;
        let history = History::open(volume.clone())?;
        let (snapshots, blobs) = (Snapshots::new(volume.clone()), Blobs::new(volume.clone()));
        // No start replays the entries before a snapshot, so a scan must not truncate them.
        if matches!(snapshots.read_newest(), Ok(Some(_))) {
            history.create_missing_prefix()?;
        }
        Ok((Self { journal, history, snapshots, blobs, volume }, recovered))
    }

    /// Like [`Storage::open`], but also accepts a sealed directory, and a journal without its bounds,
    /// whose safety record then no longer counts as intact.
    pub fn open_for_recovery(disk: Arc<dyn Disk>) -> Result<(Self, Recovered), StorageError> {
        protocol_version::check_marker(&disk, VersionRange::SUPPORTED)?;
        Journal::replace_lost_bounds(&Volume::open(disk.clone())?)?;
        Self::open_files(disk)
    }

    /// Calls [`Storage::open`] and [`Storage::bind_genesis`], which create files in an older release's
    /// directory. While they lack the space, it removes runs of the account index, which is a cache.
    pub fn open_full_disk(disk: &Arc<dyn Disk>, genesis_hash: Hash) -> Result<Self, StorageError> {
        loop {
            let result = Self::open(disk.clone())
                .and_then(|(storage, _)| storage.bind_genesis(genesis_hash).map(|()| storage));
            if !result.as_ref().is_err_and(StorageError::is_storage_full)
                || !account_index::remove_newest_run(&Volume::open(disk.clone())?)?
            {
                return result;
            }
            tracing::warn!("removed a file of the account index, because the disk is full");
        }
    }

    /// Records `genesis_hash` on the first call, and refuses any other hash from then on.
    pub fn bind_genesis(&self, genesis_hash: Hash) -> Result<(), StorageError> {
        let read_hash = |path: &str| self.volume.read_value(path, Format::Genesis);
        let mut missing_paths = check_genesis_files(genesis_hash, read_hash)?.into_iter();
        missing_paths
            .try_for_each(|path| self.volume.write_value(path, Format::Genesis, &genesis_hash))
    }
}

/// Fails if a stored genesis hash differs from `configured`. Returns the paths that hold none.
fn check_genesis_files(
    configured: Hash,
    read_hash: impl Fn(&str) -> Result<Option<Hash>, StorageError>,
) -> Result<Vec<&'static str>, StorageError> {
    let mut missing_paths = Vec::new();
    for path in [GENESIS_PATH, HISTORY_GENESIS_PATH] {
        match read_hash(path) {
            Ok(Some(stored)) if stored == configured => {}
            Ok(Some(stored)) => return Err(StorageError::Genesis { stored, configured }),
            Ok(None) => missing_paths.push(path),
            Err(error) if error.is_damage() && path == HISTORY_GENESIS_PATH => {
                missing_paths.push(path);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(missing_paths)
}
