//! The marker that keeps an earlier program from a directory with data of a later protocol version.

use std::sync::Arc;

use handoff_storage::{MemoryDisk, Storage, StorageError};
use handoff_types::{ProtocolVersion, VersionRange};

const OLD: ProtocolVersion = ProtocolVersion::NEWEST;
const NEW: ProtocolVersion = OLD.next();

fn open_storage(disk: &MemoryDisk, newest: ProtocolVersion) -> Result<Storage, StorageError> {
    let versions = VersionRange::ending_at(newest);
    Storage::open_with_versions(Arc::new(disk.clone()), versions).map(|(storage, _)| storage)
}

#[test]
fn the_previous_program_opens_a_directory_until_the_activation() {
    let disk = MemoryDisk::new();
    open_storage(&disk, NEW).unwrap().activate_version(OLD).unwrap();
    open_storage(&disk, OLD).unwrap();
    let storage = open_storage(&disk, NEW).unwrap();
    storage.activate_version(NEW).unwrap();
    // A start activates the version of its state, which a crash can have set back.
    storage.activate_version(OLD).unwrap();
    let error = open_storage(&disk, OLD).err().unwrap().to_string();
    assert!(error.contains(&format!("install release 0.{NEW}.0")), "{error}");
    let result = Storage::open_for_recovery(Arc::new(disk.clone()));
    assert!(matches!(result, Err(StorageError::Protocol(error)) if error.required == NEW));
    open_storage(&disk, NEW).unwrap();
}

#[test]
fn a_completed_activation_survives_a_power_loss_and_an_interrupted_one_damages_nothing() {
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        let storage = open_storage(&disk, NEW).unwrap();
        disk.fail_after(operation_count);
        let is_activated = storage.activate_version(NEW).is_ok();
        for seed in 0..8 {
            let disk = disk.deep_copy();
            disk.clear_failure();
            disk.crash(seed);
            match open_storage(&disk, OLD) {
                Ok(_) => assert!(!is_activated, "seed {seed}"),
                Err(error) => assert!(matches!(error, StorageError::Protocol(_)), "{error}"),
            }
            open_storage(&disk, NEW).unwrap().activate_version(NEW).unwrap();
        }
        if is_activated {
            return assert!(operation_count > 0);
        }
    }
}

/// The previous program must understand this file, so a new format version must not apply to it.
#[test]
fn the_marker_keeps_its_bytes() {
    let disk = MemoryDisk::new();
    open_storage(&disk, NEW).unwrap().activate_version(ProtocolVersion(200)).unwrap();
    disk.edit_file("journal/protocol", |bytes| assert_eq!(bytes[8..], *b"HOFFprot\x06\0\0\0\xc8"));
}
