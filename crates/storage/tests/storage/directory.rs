use std::io;
use std::path::Path;
use std::sync::Arc;

use handoff_storage::{Disk, DiskFile, MemoryDisk, OsDisk, Storage, StorageError};
use handoff_types::*;

use crate::fixtures::*;

fn read_snapshot(storage: &Storage) -> Result<(Height, Vec<Vec<u8>>), StorageError> {
    let (height, chunks) = storage.snapshots.read_newest().unwrap().unwrap();
    Ok((height, chunks.collect::<Result<_, _>>()?))
}

#[test]
fn a_real_directory_is_locked_bound_to_one_genesis_and_reopened() {
    let (parent, log) = (tempfile::tempdir().unwrap(), Log::new(3000));
    let directory = parent.path().join("new/data");
    let open = || Storage::open(Arc::new(OsDisk::open(&directory).unwrap())).unwrap().0;
    let storage = open();
    assert!(matches!(OsDisk::open(&directory), Err(StorageError::Locked(_))));
    storage.bind_genesis(Hash([1; 32])).unwrap();
    log.append_to(&storage.history, 0..3000).unwrap();
    drop(storage);

    let storage = open();
    log.assert_served(&storage.history, (0..3000).step_by(99), 3000);
    storage.bind_genesis(Hash([1; 32])).unwrap();
    assert!(matches!(storage.bind_genesis(Hash([2; 32])), Err(StorageError::Genesis { .. })));
}

#[test]
fn a_crash_leaves_the_old_snapshot_or_the_new_one() {
    let old = (Height(5), vec![vec![1; 700]]);
    let new = (Height(9), vec![vec![2; 900], Vec::new(), vec![3; 600]]);
    for seed in 0..150 {
        let disk = MemoryDisk::new();
        let snapshots = open_storage(&disk).snapshots;
        snapshots.write(old.0, &old.1).unwrap();
        disk.fail_after(seed / 10);
        let is_confirmed = snapshots.write(new.0, &new.1).is_ok();
        disk.crash(seed);
        let actual = read_snapshot(&open_storage(&disk)).unwrap();
        assert!(actual == new || (actual == old && !is_confirmed), "seed {seed}");
        assert!(list_paths(&disk, ".tmp").is_empty());
    }
}

#[test]
fn a_snapshot_that_would_fill_the_disk_is_abandoned_and_the_storage_stays_writable() {
    let disk = MemoryDisk::new();
    let storage = open_storage(&disk);
    disk.set_available_bytes(1 << 20);
    storage.snapshots.write(Height(1), [[7; 20]]).unwrap();
    storage.snapshots.write(Height(2), vec![vec![8; 1 << 16]; 32]).unwrap_err();
    assert!(list_paths(&disk, ".tmp").is_empty());
    assert_eq!(read_snapshot(&storage).unwrap(), (Height(1), vec![vec![7; 20]]));
    Log::new(10).append_to(&storage.history, 0..10).unwrap();
}

#[test]
fn a_changed_or_truncated_snapshot_is_reported() {
    let disk = MemoryDisk::new();
    open_storage(&disk).snapshots.write(Height(1), [[7; 20], [8; 20]]).unwrap();
    let (path, mut length) = (list_paths(&disk, ".snapshot").remove(0), 0);
    disk.edit_file(&path, |bytes| length = bytes.len());
    for offset in 0..length {
        let [changed, truncated] = [disk.deep_copy(), disk.deep_copy()];
        changed.edit_file(&path, |bytes| bytes[offset] ^= 1);
        truncated.edit_file(&path, |bytes| bytes.truncate(offset));
        for disk in [changed, truncated] {
            assert!(matches!(
                read_snapshot(&open_storage(&disk)),
                Err(StorageError::Corrupt { .. })
            ));
        }
    }
}

#[test]
fn a_corrupt_blob_is_absent_until_it_is_stored_again() {
    let (disk, key) = (MemoryDisk::new(), Hash([4; 32]));
    let blobs = open_storage(&disk).blobs;
    blobs.put(key, b"transcript").unwrap();
    disk.edit_file(&format!("blobs/{key}"), |bytes| bytes[60] ^= 1);
    assert_eq!(blobs.get(key).unwrap(), None);
    blobs.put(key, b"transcript").unwrap();
    disk.crash(0);
    assert_eq!(open_storage(&disk).blobs.get(key).unwrap().unwrap(), b"transcript");
}

fn set_format_version(disk: &MemoryDisk, path: &str, version: u8) {
    disk.edit_file(path, |bytes| {
        bytes[16] = version;
        let body_length = u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize;
        let checksum = crc32fast::hash(&bytes[8..][..body_length]);
        bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
    });
}

fn list_segment_versions(disk: &MemoryDisk) -> Vec<u8> {
    let mut versions = Vec::new();
    for path in list_paths(disk, ".segment") {
        disk.edit_file(&path, |bytes| versions.push(bytes[16]));
    }
    versions
}

#[test]
fn a_newer_format_version_is_named_in_the_error() {
    let disk = MemoryDisk::new();
    open_storage(&disk).bind_genesis(Hash::default()).unwrap();
    set_format_version(&disk, "journal/genesis", 7);
    let result = open_storage(&disk).bind_genesis(Hash::default());
    assert!(matches!(result, Err(StorageError::Version { expected: 6, actual: 7, .. })));
}

/// Copies a data directory. The storage of release 0.3.0 wrote version 2, and that of 0.5.0 version 5.
pub fn load_version(version: u8) -> MemoryDisk {
    let (disk, name) = (MemoryDisk::new(), format!("tests/version_{version}"));
    for directory in ["blobs", "history", "journal", "snapshots"] {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(&name).join(directory);
        for entry in source.read_dir().unwrap().map(Result::unwrap) {
            let file = disk.create_file(&format!("{directory}/{}", entry.file_name().display()));
            let file = file.unwrap();
            file.write_all_at(0, &std::fs::read(entry.path()).unwrap()).unwrap();
            file.sync().unwrap();
        }
        disk.sync_directory(directory).unwrap();
    }
    disk
}

#[test]
fn a_directory_of_version_2_is_upgraded_whole_despite_a_crash_at_any_operation() {
    let (mut chain, log) = (build_chain(5, 100), Log::new(30));
    // The stored payloads must keep the encoding of release 0.3.0, which their hashes cover.
    chain.iter_mut().for_each(|block| {
        block.payload.edit_payload(|payload| {
            payload.legacy_version = Some(handoff_types::ProtocolVersion::V2)
        })
    });
    for seed in 0..300 {
        let disk = load_version(2);
        disk.fail_after(seed / 10);
        drop(try_open(&disk));
        disk.crash(seed);
        let (storage, recovered) = try_open(&disk).unwrap();
        storage.bind_genesis(Hash([1; 32])).unwrap();
        assert_eq!(recovered.safety.unwrap().get_progress().1, Round(5));
        assert_eq!(encode(&recovered.blocks), encode(&chain[3..].to_vec()));
        let page = storage.journal.read_committed(Height(1), 0).unwrap().unwrap();
        assert_eq!(encode(&page.blocks), encode(&chain[..3].to_vec()));
        log.assert_served(&storage.history, 2..30, 30);
        assert_eq!(storage.history.get_first_retained(), Position(2));
        assert_eq!(read_snapshot(&storage).unwrap(), (Height(3), vec![b"chunk".to_vec()]));
        assert_eq!(storage.blobs.get(Hash([4; 32])).unwrap().unwrap(), b"transcript");

        // Release 0.3.0 reads the version of every segment before it changes any.
        disk.crash(0);
        assert_eq!(list_segment_versions(&disk), [6], "seed {seed}");
    }
}

#[test]
fn a_directory_of_version_5_is_upgraded_whole_despite_a_crash_at_any_operation() {
    let (chain, log) = (build_chain(5, 100), Log::new(65_560));
    let list_heights =
        |blocks: &[Block]| Vec::from_iter(blocks.iter().map(|block| block.header.height.0));
    for seed in 0..300 {
        let disk = load_version(5);
        disk.fail_after(seed / 10);
        drop(try_open(&disk));
        disk.crash(seed);
        let (storage, recovered) = try_open(&disk).unwrap();
        storage.bind_genesis(Hash([1; 32])).unwrap();
        let record = recovered.safety.unwrap();
        assert_eq!(record.get_progress(), (Epoch(0), Round(5)));
        assert_eq!(record.covered_keys, Some(vec![PublicKey([2; 32])]));
        assert_eq!(recovered.resume_floor.height, Height(3));
        let page = storage.journal.read_committed(Height(1), 0).unwrap().unwrap();
        let blocks = [page.blocks, recovered.blocks].concat();
        assert_eq!(list_heights(&blocks), [1, 2, 3, 4, 5]);
        for (actual, expected) in blocks.iter().zip(&chain) {
            assert_eq!(actual.payload.transactions, expected.payload.transactions);
        }
        log.assert_served(&storage.history, 2..30, 30);
        log.assert_served(&storage.history, 65_520..65_560, 65_560);
        assert_eq!(storage.history.get_first_retained(), Position(2));
        assert_eq!(read_snapshot(&storage).unwrap(), (Height(3), vec![b"chunk".to_vec()]));
        assert_eq!(storage.blobs.get(Hash([4; 32])).unwrap().unwrap(), b"transcript");
        let metadata = storage.read_recovery_metadata().unwrap();
        assert_eq!(metadata.first_trusted_epoch, Epoch(7));
        assert_eq!(metadata.suspended_keys, [PublicKey([3; 32])]);
        assert_eq!(storage.read_validator_record().unwrap().unwrap().account, PublicKey([5; 32]));

        disk.crash(0);
        assert_eq!(list_segment_versions(&disk), [6], "seed {seed}");
    }
}

#[test]
fn a_full_disk_of_version_5_is_converted_without_a_new_file() {
    let disk = load_version(5);
    open_without_space(&disk, 0).unwrap();
    assert_eq!(list_segment_versions(&disk), [6]);
}

/// An older release would report a current record in a segment of its own version as corruption.
#[test]
fn a_journal_of_version_3_or_4_gets_a_version_that_its_release_refuses() {
    for version in [3, 4] {
        let disk = load_version(2);
        set_format_version(&disk, &list_paths(&disk, ".segment")[0], version);
        let (_, recovered) = try_open(&disk).unwrap();
        assert_eq!(recovered.safety.unwrap().get_progress().1, Round(5));
        assert_eq!(list_segment_versions(&disk), [6]);
    }
}

/// A disk on which each file takes the same space.
struct FullDisk {
    disk: MemoryDisk,
    max_file_count: usize,
}

impl Disk for FullDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(path)
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        if self.disk.list_paths().len() >= self.max_file_count {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.disk.create_file(path)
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

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.disk.sync_directory(directory)
    }

    fn get_segment_bytes(&self) -> u64 {
        self.disk.get_segment_bytes()
    }

    fn sample_salt(&self) -> u32 {
        self.disk.sample_salt()
    }
}

/// Adds `run_count` files of the account index to `disk`, and opens it without free space.
fn open_without_space(disk: &MemoryDisk, run_count: u64) -> Result<Storage, StorageError> {
    for start in 0..run_count {
        disk.create_file(&format!("history/{start:020}.accounts")).unwrap();
    }
    let full_disk: Arc<dyn Disk> =
        Arc::new(FullDisk { disk: disk.clone(), max_file_count: disk.list_paths().len() });
    Storage::open_full_disk(&full_disk, Hash([1; 32]))
}

#[test]
fn an_older_releases_full_disk_opens_at_the_cost_of_account_index_files() {
    let disk = load_version(2);
    let storage = open_without_space(&disk, 10).unwrap();
    assert_eq!(storage.history.read_entries(Position(2), 100).unwrap().len(), 28);
    assert_eq!(list_segment_versions(&disk), [6]);
    // The new files are the bounds, a genesis hash, the prefix and its backup.
    assert_eq!(list_paths(&disk, ".accounts").len(), 6);
    open_without_space(&disk, 0).unwrap();
    assert_eq!(list_paths(&disk, ".accounts").len(), 6);
    disk.crash(0);
    assert_eq!(try_open(&disk).unwrap().1.safety.unwrap().get_progress().1, Round(5));
}

#[test]
fn an_older_releases_full_disk_loses_nothing_and_opens_with_the_space_of_its_precondition() {
    let get_size = |disk: &MemoryDisk| -> u64 {
        let lengths = disk
            .list_paths()
            .into_iter()
            .map(|path| disk.open_file(&path).unwrap().get_length().unwrap());
        lengths.map(|length| length.next_multiple_of(4096)).sum()
    };
    let disk = load_version(2);
    let original_bytes = get_size(&disk);
    let error = open_without_space(&disk, 0).err().unwrap().to_string();
    assert!(error.contains("no storage space"), "{error}");
    assert_eq!(list_segment_versions(&disk), [2], "the earlier release still opens it");

    Log::new(30).assert_served(&open_storage(&disk).history, 2..30, 30);
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/version_2");
    let required_bytes = handoff_storage::count_conversion_bytes(&directory, true).unwrap();
    assert!(get_size(&disk) - original_bytes <= required_bytes);
}

#[test]
fn a_directory_without_its_journal_stays_bound_to_its_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let bind_genesis =
        |hash| Storage::open(Arc::new(OsDisk::open(directory.path())?))?.0.bind_genesis(hash);
    let (own_hash, other_hash) = (Hash([1; 32]), Hash([2; 32]));
    bind_genesis(own_hash).unwrap();
    // A corrupt copy is written again.
    std::fs::write(directory.path().join("history/genesis"), "corrupt").unwrap();
    bind_genesis(own_hash).unwrap();
    std::fs::remove_dir_all(directory.path().join("journal")).unwrap();
    let inspection = handoff_storage::check_stored_genesis(directory.path(), other_hash);
    for result in [inspection, bind_genesis(other_hash)] {
        assert!(matches!(result, Err(StorageError::Genesis { .. })));
    }
    bind_genesis(own_hash).unwrap();
}

#[test]
fn an_unreadable_blob_or_snapshot_counts_as_damaged() {
    let (disk, key) = (MemoryDisk::new(), Hash([4; 32]));
    let storage = open_storage(&disk);
    storage.blobs.put(key, b"transcript").unwrap();
    storage.snapshots.write(Height(1), [[7; 20]]).unwrap();
    disk.fail_reads_at(&format!("blobs/{key}"), 0);
    disk.fail_reads_at(&list_paths(&disk, ".snapshot")[0], 0);
    assert_eq!(storage.blobs.get(key).unwrap(), None);
    assert!(read_snapshot(&storage).unwrap_err().is_damage());
}

#[test]
fn bounds_from_an_interrupted_upgrade_are_ignored_after_the_older_release_has_pruned() {
    let disk = MemoryDisk::with_segment_bytes(2048);
    let (journal, mut stale_bounds) = (open_storage(&disk).journal, Vec::new());
    disk.edit_file("journal/bounds", |bytes| stale_bounds = bytes.clone());
    for block in build_chain(20, 100) {
        journal.append(&handoff_storage::JournalRecord::Block(block)).unwrap();
        journal.sync().unwrap();
    }
    journal.prune_below(Height(u64::MAX)).unwrap();
    disk.edit_file("journal/bounds", |bytes| *bytes = stale_bounds);
    assert!(try_open(&disk).is_err());
    list_paths(&disk, ".segment").iter().for_each(|path| set_format_version(&disk, path, 4));
    (0..2).for_each(|_| assert_eq!(try_open(&disk).unwrap().1.blocks.len(), 20));
}

#[test]
fn damage_before_the_first_snapshot_after_an_upgrade_does_not_truncate_the_history() {
    let disk = load_version(2);
    open_storage(&disk);
    disk.edit_file(&list_paths(&disk, ".entries").pop().unwrap(), |bytes| {
        let offset = bytes.len() / 2;
        bytes[offset] ^= 1;
    });
    assert_eq!(open_storage(&disk).history.get_size(), 30);
}
