//! Power losses during the writes of the files that a recovery leaves.

use std::fmt::Debug;
use std::sync::Arc;

use handoff_storage::{MemoryDisk, Storage, StorageError};
use handoff_types::{Epoch, Generation, Hash, Lineage, Position, Round};

use crate::fixtures::*;

/// Interrupts `write_value` at each disk operation, after `prepare_storage`. After a power loss,
/// `read_value` must return `new`, or `old` if the write has failed.
fn assert_atomic_write<T: PartialEq + Debug>(
    prepare_storage: impl Fn(&Storage) -> Result<(), StorageError>,
    write_value: impl Fn(&Storage) -> Result<(), StorageError>,
    read_value: impl Fn(&Storage) -> T,
    [old, new]: [T; 2],
) {
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        let storage = open_storage(&disk);
        prepare_storage(&storage).unwrap();
        assert_eq!(read_value(&storage), old);
        disk.fail_after(operation_count);
        let is_written = write_value(&storage).is_ok();
        for seed in 0..8 {
            let disk = disk.deep_copy();
            disk.clear_failure();
            disk.crash(seed);
            let actual = read_value(&Storage::open_for_recovery(Arc::new(disk)).unwrap().0);
            assert!(
                actual == new || (actual == old && !is_written),
                "{actual:?} after {operation_count} operations with seed {seed}"
            );
        }
        if is_written {
            return assert!(operation_count > 0);
        }
    }
}

fn build_lineage(generation_count: u64) -> Lineage {
    let mut lineage = Lineage::default();
    for number in 1..=generation_count {
        let generation = Generation {
            number,
            parent_id: lineage.compute_id(),
            plan_hash: Hash([1; 32]),
            branch_epoch: Epoch(number),
            branch_rounds: [Round(0); 2],
            log_size: number,
            first_trusted_epoch: Epoch(number + 1),
        };
        lineage.append_generation(generation).unwrap();
    }
    lineage
}

#[test]
fn a_power_loss_leaves_the_old_lineage_or_the_new_one() {
    assert_atomic_write(
        |storage| storage.write_lineage(&build_lineage(1)),
        |storage| storage.write_lineage(&build_lineage(2)),
        |storage| storage.read_lineage().unwrap().get_number(),
        [1, 2],
    );
}

#[test]
fn a_written_seal_survives_a_power_loss() {
    let is_sealed =
        |storage: &Storage| matches!(storage.check_unsealed(), Err(StorageError::Sealed));
    assert_atomic_write(|_| Ok(()), Storage::write_seal, is_sealed, [false, true]);
}

#[test]
fn the_creation_and_the_removal_of_the_unconfirmed_marker_survive_a_power_loss() {
    let is_marked = |storage: &Storage| storage.is_history_unconfirmed().unwrap();
    let (create, remove) = (Storage::mark_history_unconfirmed, Storage::mark_history_confirmed);
    assert_atomic_write(|_| Ok(()), create, is_marked, [false, true]);
    assert_atomic_write(create, remove, is_marked, [true, false]);
}

#[test]
fn a_power_loss_releases_unproven_entries_only_with_the_entries_that_prove_them() {
    let log = Log::new(300);
    let prepare_storage = |Storage { history, .. }: &Storage| {
        log.append_to(history, 0..200)?;
        history.sync()?;
        history.withhold_entries();
        history.mark_unproven(150..200)
    };
    let read_positions = |Storage { history, .. }: &Storage| {
        let positions = history.list_unproven().pop();
        if positions.is_none() {
            assert_eq!(history.get_entry(Position(299)).unwrap(), log.entries[299]);
        }
        positions
    };
    let extend_range = |storage: &Storage| storage.history.mark_unproven(100..200);
    let expected = [Some(150..200), Some(100..200)];
    assert_atomic_write(prepare_storage, extend_range, read_positions, expected);
    let extend_log = |storage: &Storage| log.append_to(&storage.history, 200..300);
    assert_atomic_write(prepare_storage, extend_log, read_positions, [Some(150..200), None]);
}
