//! Bases and increments on a disk that loses power or is damaged.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_engine::*;
use handoff_ledger::Ledger;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
use handoff_storage::{Disk, MemoryDisk, Storage};
use handoff_types::*;

use crate::fixture::*;

const ACCOUNT_COUNT: u64 = 20_000;
const STATE_BYTES: u64 = 48 * ACCOUNT_COUNT;
const MINUTE: Duration = Duration::from_secs(60);

/// A chain, and a node that only writes its snapshots.
struct Writer {
    chain: TestChain,
    disk: MemoryDisk,
    engine: Engine,
    randomness: Randomness,
}

impl Writer {
    fn new(account_count: u64, seed: u64) -> Self {
        let chain = TestChain::with_current_rules(account_count, build_parameters());
        let disk = MemoryDisk::new();
        let engine = start_engine(&chain, &disk).unwrap();
        Self { chain, disk, engine, randomness: Randomness::from_seed(seed) }
    }

    /// Commits uniform transfers, of which about one in twenty creates an account.
    fn commit_transfers(&mut self, transfer_count: usize, delay_ms: u64) {
        let account_count = self.chain.balances.len() as u64;
        self.chain.time_ms += delay_ms;
        let transfers = (0..transfer_count).map(|_| {
            let sender = self.randomness.sample_u64() % account_count;
            let recipient = self.randomness.sample_u64() % (account_count + account_count / 20);
            self.chain.build_transaction(sender, build_transfer(recipient, 100))
        });
        let transfers = transfers.collect();
        self.chain.commit_block(transfers, None);
    }

    /// Returns the checkpoint of the head, and whether the node has reported its snapshot as durable.
    fn write_snapshot(&mut self) -> (Checkpoint, bool) {
        let (ledger, host) = (&self.chain.ledger, &mut RecordingHost::default());
        let checkpoint = ledger.compute_checkpoint();
        let signed = SignedSnapshot {
            snapshot: ledger.take_snapshot(),
            checkpoint: SignedCheckpoint {
                checkpoint: checkpoint.clone(),
                signature: Default::default(),
            },
        };
        let actor = &mut self.engine.actors.snapshots;
        actor.handle_input(SnapshotsInput::Persist(Box::new(signed)), host).unwrap();
        (checkpoint, actor.poll(host).is_ok() && !host.inputs.is_empty())
    }

    /// Writes a base and three increments.
    fn write_four_snapshots(&mut self) -> [Checkpoint; 4] {
        [(); 4].map(|()| {
            self.commit_transfers(20, 1000);
            self.write_snapshot().0
        })
    }

    /// Polls the actor at the times that it requests, during `period`.
    fn poll_actor(&mut self, period: Range<Duration>) {
        let host = &mut RecordingHost::default();
        host.elapsed = period.start;
        while host.elapsed < period.end {
            host.elapsed = self.engine.actors.snapshots.poll(host).unwrap().unwrap_or(period.end);
        }
    }

    fn restart_node(&mut self) {
        self.engine = start_engine(&self.chain, &self.disk).unwrap();
    }

    /// Returns the checkpoint of the state that a start would load, and the number of its files.
    fn load_state(&self, disk: &MemoryDisk) -> Option<(Checkpoint, usize)> {
        let (storage, _) = Storage::open(Arc::new(disk.deep_copy())).unwrap();
        let loaded = load_snapshot::<Ledger>(&storage, &self.chain.genesis, None).unwrap()?;
        assert_eq!(loaded.chain.compute_checkpoint(), loaded.checkpoint.checkpoint);
        Some((loaded.checkpoint.checkpoint, loaded.files.len()))
    }

    fn list_paths(&self) -> Vec<String> {
        self.disk.list_paths().into_iter().filter(|path| path.ends_with(".snapshot")).collect()
    }

    fn list_file_sizes(&self) -> Vec<u64> {
        let files = self.engine.storage.snapshots.list_files().unwrap();
        files.iter().map(|file| file.byte_count).collect()
    }
}

#[test]
fn each_snapshot_loads_across_restarts_epochs_expiries_and_new_bases() {
    for seed in 0..3 {
        let (mut writer, mut file_counts) = (Writer::new(5000, seed), Vec::new());
        for step in 0..40 {
            let delay_ms = [0, 0, 700, 20_000][writer.randomness.sample_index(4)];
            writer.commit_transfers(200, delay_ms);
            if step % 13 == 5 {
                writer.chain.finish_epoch();
            }
            let (expected, _) = writer.write_snapshot();
            let (actual, file_count) = writer.load_state(&writer.disk).unwrap();
            assert_eq!(actual, expected, "seed {seed}, step {step}");
            file_counts.push(file_count);
            if step == 1 {
                writer.restart_node();
            }
        }
        assert_eq!(file_counts[..3], [1, 2, 3], "seed {seed}");
        assert!(file_counts[3..].contains(&1), "seed {seed}: {file_counts:?}");
    }
}

#[test]
fn the_written_bytes_follow_the_transfers_and_the_directory_stays_bounded() {
    let (mut writer, mut written_bytes) = (Writer::new(ACCOUNT_COUNT, 1), 0);
    writer.write_snapshot();
    let (snapshot_count, transfer_count) = (80, 200);
    for _ in 0..snapshot_count {
        writer.commit_transfers(transfer_count, 31_000);
        writer.write_snapshot();
        let sizes = writer.list_file_sizes();
        written_bytes += sizes.last().unwrap();
        assert!(sizes.iter().sum::<u64>() < 2 * STATE_BYTES, "{sizes:?}");
    }
    // Whole snapshots would take 4,800 bytes for each transfer.
    assert!(written_bytes < 500 * (snapshot_count * transfer_count) as u64, "{written_bytes}");
}

#[test]
fn an_increment_has_only_the_new_ids_of_a_growing_bucket() {
    let mut writer = Writer::new(100, 1);
    writer.commit_transfers(10_000, 0);
    writer.write_snapshot();
    writer.commit_transfers(10, 0);
    let (expected, _) = writer.write_snapshot();
    assert!(writer.list_file_sizes()[1] < 5000, "{:?}", writer.list_file_sizes());
    assert_eq!(writer.load_state(&writer.disk), Some((expected, 2)));
}

#[test]
fn a_power_loss_leaves_the_previous_state_or_the_new_one() {
    for is_base_due in [false, true] {
        let mut writer = Writer::new(100, 1);
        let [.., previous] = writer.write_four_snapshots();
        let original = writer.disk.deep_copy();
        writer.commit_transfers(20, 1000);
        let mut outcomes = Vec::new();
        for seed in 0..120 {
            writer.disk = original.deep_copy();
            writer.restart_node();
            if is_base_due {
                writer.disk.create_file("snapshots/00000000000000000000.snapshot").unwrap();
            }
            writer.disk.fail_after(seed / 4);
            let (new, is_confirmed) = writer.write_snapshot();
            writer.disk.crash(seed);
            let (actual, file_count) = writer.load_state(&writer.disk).unwrap();
            assert!(actual == new || (actual == previous && !is_confirmed), "seed {seed}");
            outcomes.push(file_count);
        }
        let expected = [4, if is_base_due { 1 } else { 5 }];
        assert_eq!([outcomes[0], outcomes[119]], expected);
    }
}

#[test]
fn a_damaged_or_missing_file_leaves_the_state_before_it() {
    let mut writer = Writer::new(100, 1);
    let checkpoints = writer.write_four_snapshots();
    let load_checkpoint = |disk| writer.load_state(&disk).map(|(checkpoint, _)| checkpoint);
    for (index, path) in writer.list_paths().iter().enumerate() {
        let expected = index.checked_sub(1).map(|index| checkpoints[index].clone());
        let length = writer.list_file_sizes()[index] as usize;
        let mut detected_count = 0;
        for offset in (0..length).step_by(length / 60) {
            let [changed, truncated] = [(); 2].map(|()| writer.disk.deep_copy());
            changed.edit_file(path, |bytes| bytes[offset] ^= 1);
            truncated.edit_file(path, |bytes| bytes.truncate(offset));
            for actual in [changed, truncated].map(load_checkpoint) {
                // A start does not read the parts that the newest state has replaced.
                assert!(actual == expected || actual.as_ref() == checkpoints.last(), "{offset}");
                detected_count += usize::from(actual == expected);
            }
        }
        assert!(detected_count > 80, "{path}: {detected_count}");
        let disk = writer.disk.deep_copy();
        disk.remove_file(path).unwrap();
        assert_eq!(load_checkpoint(disk), expected);
    }
}

#[test]
fn an_intact_increment_of_another_history_leaves_the_base() {
    let [mut writer, mut other] = [1, 2].map(|seed| Writer::new(100, seed));
    let [base, ..] = writer.write_four_snapshots();
    other.write_four_snapshots();
    let path = &writer.list_paths()[2];
    other
        .disk
        .edit_file(path, |source| writer.disk.edit_file(path, |bytes| bytes.clone_from(source)));
    assert_eq!(writer.load_state(&writer.disk), Some((base, 1)));
}

#[test]
fn a_base_follows_a_file_that_is_removed_or_truncated_while_the_node_runs() {
    for is_removed in [true, false] {
        let mut writer = Writer::new(100, 1);
        writer.write_four_snapshots();
        let path = &writer.list_paths()[1];
        match is_removed {
            true => writer.disk.remove_file(path).unwrap(),
            false => writer.disk.edit_file(path, |bytes| bytes.truncate(100)),
        }
        writer.commit_transfers(20, 1000);
        let (expected, _) = writer.write_snapshot();
        assert_eq!(writer.load_state(&writer.disk), Some((expected, 1)));
    }
}

#[test]
fn an_idle_node_replaces_a_damaged_file_with_a_base_and_keeps_intact_ones() {
    const FAULTS: [fn(&MemoryDisk, &str); 6] = [
        |disk, path| disk.edit_file(path, |bytes| bytes[10] ^= 1),
        |disk, path| disk.edit_file(path, |bytes| bytes[600] ^= 1),
        |disk, path| disk.edit_file(path, |bytes| *bytes.last_mut().unwrap() ^= 1),
        |disk, path| disk.edit_file(path, |bytes| bytes.truncate(bytes.len() - 9)),
        |disk, path| disk.remove_file(path).unwrap(),
        |disk, path| disk.fail_pages(path, 0..1),
    ];
    for (fault_index, damage_file) in FAULTS.iter().enumerate() {
        for (file_index, is_restarted) in [(0, false), (0, true), (3, false)] {
            let mut writer = Writer::new(100, 1);
            let [.., expected] = writer.write_four_snapshots();
            if is_restarted {
                writer.restart_node();
            }
            writer.poll_actor(Duration::ZERO..MINUTE);
            damage_file(&writer.disk, &writer.list_paths()[file_index]);
            assert!(writer.list_paths().len() >= 3);
            writer.poll_actor(MINUTE..2 * MINUTE);
            assert_eq!(writer.load_state(&writer.disk), Some((expected, 1)), "fault {fault_index}");
        }
    }
}

#[test]
fn no_increment_follows_a_damaged_base_that_cannot_be_replaced_yet() {
    let mut writer = Writer::new(ACCOUNT_COUNT, 1);
    let [.., expected] = writer.write_four_snapshots();
    writer.disk.edit_file(&writer.list_paths()[0], |bytes| bytes[STATE_BYTES as usize / 2] ^= 1);
    writer.disk.set_available_bytes(STATE_BYTES / 10);
    writer.poll_actor(Duration::ZERO..MINUTE);
    writer.commit_transfers(20, 1000);
    assert!(!writer.write_snapshot().1);
    writer.disk.set_available_bytes(10 * STATE_BYTES);
    writer.poll_actor(MINUTE..2 * MINUTE);
    assert_eq!(writer.load_state(&writer.disk), Some((expected, 1)));
}

#[test]
fn increments_continue_while_a_due_base_does_not_fit() {
    let mut writer = Writer::new(ACCOUNT_COUNT, 1);
    writer.write_snapshot();
    writer.disk.set_available_bytes(STATE_BYTES / 10);
    while writer.list_file_sizes().iter().sum::<u64>() < 2 * STATE_BYTES {
        writer.commit_transfers(200, 31_000);
        assert!(writer.write_snapshot().1);
    }
    writer.disk.set_available_bytes(10 * STATE_BYTES);
    writer.commit_transfers(200, 31_000);
    let (expected, _) = writer.write_snapshot();
    assert_eq!(writer.load_state(&writer.disk), Some((expected, 1)));
}
