//! The roots of the subtrees: what they prove, and how they survive pruning, crashes and damage.

use std::ops::Range;

use handoff_storage::{
    Disk, History, MemoryDisk, PageError, ReadError, SUBTREE_LENGTH, SubtreePage,
};
use handoff_types::merkle::{Frontier, compute_consistency_roots, compute_proof_root};
use handoff_types::*;

use crate::directory::load_version;
use crate::fixtures::*;

const PATH: &str = "history/roots";
const ALL_SUBTREES: Range<u64> = 0..1 << 20;

/// A log of which only the last entry of each subtree exists. The peaks before it are arbitrary.
pub struct SparseLog {
    /// The frontier before each of those entries.
    frontiers: Vec<Frontier>,
    entries: Vec<LogEntry>,
    pub final_frontier: Frontier,
}

impl SparseLog {
    pub fn new(subtree_count: u64, seed: u64) -> Self {
        let (mut frontier, mut randomness) = (Frontier::default(), Randomness::from_seed(seed));
        let (mut frontiers, mut entries) = (Vec::new(), Vec::new());
        for index in 0..subtree_count {
            let entry = build_entry((index + 1) * SUBTREE_LENGTH - 1);
            let mut peaks = frontier.get_peaks().to_vec();
            peaks.extend((0..16).map(|_| Hash(randomness.sample_bytes())));
            frontier = Frontier::from_peaks(entry.position.0, peaks).unwrap();
            frontiers.push(frontier.clone());
            frontier.append_leaf(entry.compute_leaf_hash());
            entries.push(entry);
        }
        Self { frontiers, entries, final_frontier: frontier }
    }

    pub fn append_to(&self, history: &History, indices: Range<usize>) {
        for index in indices {
            history.skip_to(&self.frontiers[index]).unwrap();
            Log::from_entries(vec![self.entries[index].clone()]).append_to(history, 0..1).unwrap();
        }
        history.sync().unwrap();
    }

    /// Returns a history that has executed every subtree, and has pruned all but the last.
    pub fn build_pruned(&self, disk: &MemoryDisk) -> History {
        let history = open_storage(disk).history;
        self.append_to(&history, 0..self.entries.len());
        history.prune_below(Position(history.get_size())).unwrap();
        history
    }

    /// Returns a history with the first entry, and then a snapshot of the whole log.
    fn build_with_gap(&self, disk: &MemoryDisk) -> History {
        let history = open_storage(disk).history;
        self.append_to(&history, 0..1);
        history.skip_to(&self.final_frontier).unwrap();
        history
    }

    /// Whether `history` proves the first entry against the whole log. Panics at a wrong proof.
    fn is_first_entry_provable(&self, history: &History) -> bool {
        let (entry, size) = (&self.entries[0], self.final_frontier.get_size());
        let Ok(proof) = history.prove_inclusion(entry.position, size) else { return false };
        let root = compute_proof_root(entry.compute_leaf_hash(), entry.position.0, size, &proof);
        assert_eq!(root, Some(self.final_frontier.compute_root()));
        true
    }
}

fn read_all_roots(history: &History) -> Option<SubtreePage> {
    history.read_subtree_page(0..history.count_subtrees(), history.count_subtrees()).unwrap()
}

/// Copies roots until `history` lacks none or `source` has no further one.
pub fn fetch_roots(history: &History, source: &History) -> Result<(), PageError> {
    while let Some(gap) = history.scan_subtrees(ALL_SUBTREES)?
        && let Some(page) = source.read_subtree_page(gap.indices.clone(), gap.trusted_count)?
    {
        history.insert_subtree_page(&page, &gap)?;
        if history.scan_subtrees(ALL_SUBTREES)? == Some(gap) {
            break;
        }
    }
    Ok(())
}

#[test]
fn the_roots_of_a_pruning_peer_prove_the_entries_before_a_gap() {
    for subtree_count in [3, 4, 7, 21, 1100] {
        let log = SparseLog::new(subtree_count, 1);
        let source = log.build_pruned(&MemoryDisk::new());
        let history = log.build_with_gap(&MemoryDisk::new());
        assert!(!log.is_first_entry_provable(&history), "{subtree_count} subtrees");
        fetch_roots(&history, &source).unwrap();
        assert!(log.is_first_entry_provable(&history), "{subtree_count} subtrees");
        assert_eq!(history.scan_subtrees(ALL_SUBTREES).unwrap(), None);
        assert_eq!(read_all_roots(&history), read_all_roots(&source));
    }
}

#[test]
fn a_changed_page_of_roots_is_refused_and_any_request_is_served() {
    let log = SparseLog::new(21, 1);
    let source = log.build_pruned(&MemoryDisk::new());
    let history = log.build_with_gap(&MemoryDisk::new());
    let gap = history.scan_subtrees(ALL_SUBTREES).unwrap().unwrap();
    let bytes = encode(&source.read_subtree_page(5..11, gap.trusted_count).unwrap().unwrap());
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        if let Ok(page) = decode(&changed) {
            let result = history.insert_subtree_page(&page, &gap);
            assert!(matches!(result, Err(PageError::Invalid { .. })), "bit {bit}");
        }
    }
    let values = [0, 1, 20, 21, 22, 1 << 48, u64::MAX];
    for (start, end) in values.iter().flat_map(|start| values.map(|end| (*start, end))) {
        for count in values {
            let page = source.read_subtree_page(start..end, count).unwrap();
            assert_eq!(page.is_some(), start < end && end <= count && count <= 21);
        }
    }
}

#[test]
fn no_power_loss_during_pruning_loses_a_root() {
    let (log, original) = (SparseLog::new(21, 1), MemoryDisk::new());
    log.append_to(&open_storage(&original).history, 0..21);
    let expected = read_all_roots(&open_storage(&original).history).unwrap();
    assert_eq!(expected.roots.len(), 21);
    for seed in 0..600 {
        let disk = original.deep_copy();
        let history = open_storage(&disk).history;
        disk.fail_after(seed / 6);
        for index in [9, 21] {
            history.prune_below(Position(index * SUBTREE_LENGTH)).ok();
        }
        drop(history);
        disk.crash(seed);
        assert_eq!(read_all_roots(&open_storage(&disk).history).unwrap(), expected, "seed {seed}");
    }
}

#[test]
fn a_power_loss_during_the_fetch_leaves_only_right_roots() {
    let (log, original) = (SparseLog::new(40, 1), MemoryDisk::new());
    let source = log.build_pruned(&MemoryDisk::new());
    log.build_with_gap(&original);
    for seed in 0..300 {
        let disk = original.deep_copy();
        let history = open_storage(&disk).history;
        disk.fail_after(seed / 10);
        fetch_roots(&history, &source).ok();
        drop(history);
        disk.crash(seed);
        let history = open_storage(&disk).history;
        log.is_first_entry_provable(&history);
        fetch_roots(&history, &source).unwrap();
        drop(history);
        disk.crash(0);
        let history = open_storage(&disk).history;
        assert_eq!(read_all_roots(&history), read_all_roots(&source), "seed {seed}");
        assert!(log.is_first_entry_provable(&history), "seed {seed}");
    }
}

#[test]
fn damaged_roots_are_fetched_again() {
    let (log, original) = (SparseLog::new(150, 1), MemoryDisk::new());
    let source = log.build_pruned(&original);
    let faults: [&dyn Fn(&MemoryDisk); 6] = [
        &|disk| disk.edit_file(PATH, |bytes| bytes[5000] ^= 1),
        &|disk| disk.edit_file(PATH, |bytes| bytes[..100].fill(0)),
        &|disk| disk.edit_file(PATH, |bytes| bytes.truncate(3001)),
        &|disk| disk.remove_file(PATH).unwrap(),
        &|disk| disk.fail_pages(PATH, 0..1),
        &|disk| disk.fail_pages(PATH, 1..3),
    ];
    for (index, inject_fault) in faults.iter().enumerate() {
        let disk = original.deep_copy();
        inject_fault(&disk);
        let history = open_storage(&disk).history;
        assert!(history.scan_subtrees(ALL_SUBTREES).unwrap().is_some(), "fault {index}");
        fetch_roots(&history, &source).unwrap();
        assert_eq!(history.scan_subtrees(ALL_SUBTREES).unwrap(), None, "fault {index}");
        assert_eq!(read_all_roots(&history), read_all_roots(&source), "fault {index}");
    }
}

#[test]
fn a_recovery_removes_the_roots_of_discarded_entries_despite_a_power_loss() {
    let (log, original) = (SparseLog::new(12, 1), MemoryDisk::new());
    let history = open_storage(&original).history;
    log.append_to(&history, 0..12);
    history.scan_subtrees(ALL_SUBTREES).unwrap();
    let peaks = vec![Hash([9; 32]); 2];
    let later_frontier = Frontier::from_peaks(24 * SUBTREE_LENGTH, peaks).unwrap();
    for seed in 0..200 {
        let disk = original.deep_copy();
        let storage = open_storage(&disk);
        disk.fail_after(seed / 4);
        let is_complete = storage.discard_log_from(5 * SUBTREE_LENGTH).is_ok();
        drop(storage);
        disk.crash(seed);
        let storage = open_storage(&disk);
        if !is_complete {
            storage.discard_log_from(5 * SUBTREE_LENGTH).unwrap();
        }
        storage.history.skip_to(&later_frontier).unwrap();
        let gap = storage.history.scan_subtrees(0..12).unwrap().unwrap();
        assert_eq!(gap.indices, 5..12, "seed {seed}");
    }
}

#[test]
fn a_directory_of_version_5_derives_its_roots_and_keeps_them_when_it_prunes() {
    let (disk, log) = (load_version(5), Log::new(65_560));
    let history = open_storage(&disk).history;
    assert!(list_paths(&disk, PATH).is_empty(), "a start reads and writes no root");
    assert_eq!(history.scan_subtrees(ALL_SUBTREES).unwrap(), None);
    history.skip_to(&Log::new(140_000).frontiers[140_000]).unwrap();
    history.prune_below(Position(140_000)).unwrap();
    let page = history.read_subtree_page(0..1, 1).unwrap().unwrap();
    assert_eq!(page.roots, [log.frontiers[65_536].compute_root()]);
}

/// Release 0.5.0 kept no root of the entries that it pruned.
#[test]
fn a_node_that_lacks_the_oldest_roots_serves_the_later_ones() {
    let (log, disk) = (SparseLog::new(21, 1), MemoryDisk::new());
    let source = open_storage(&disk).history;
    log.append_to(&source, 11..21);
    source.prune_below(Position(source.get_size())).unwrap();
    let history = open_storage(&MemoryDisk::new()).history;
    history.skip_to(&log.final_frontier).unwrap();
    fetch_roots(&history, &source).unwrap();
    assert_eq!(read_all_roots(&history), read_all_roots(&source));
    assert!(read_all_roots(&history).unwrap().roots.len() >= 10);
}

#[test]
fn a_failed_write_of_the_roots_does_not_prevent_pruning() {
    let (log, disk) = (SparseLog::new(4, 1), MemoryDisk::new());
    let history = open_storage(&disk).history;
    log.append_to(&history, 0..4);
    // Two syncs of the open segment precede the creation of the file.
    disk.fail_once_after(2);
    history.prune_below(Position(history.get_size())).unwrap();
    assert_eq!((list_paths(&disk, PATH).len(), list_paths(&disk, ".entries").len()), (0, 1));
    assert!(history.scan_subtrees(ALL_SUBTREES).unwrap().is_some());
}

#[test]
fn a_pruned_log_proves_its_consistency_from_the_end_of_each_subtree_only() {
    let (log, disk) = (SparseLog::new(11, 1), MemoryDisk::new());
    drop(log.build_pruned(&disk));
    disk.crash(0);
    let (history, size) = (open_storage(&disk).history, log.final_frontier.get_size());
    for (entry, mut frontier) in log.entries.iter().zip(log.frontiers.clone()).take(10) {
        let prove_from =
            |old_size: u64| history.prove_consistency(old_size.try_into().unwrap(), size);
        assert!(matches!(prove_from(frontier.get_size()), Err(ReadError::Pruned { .. })));
        frontier.append_leaf(entry.compute_leaf_hash());
        let proof = prove_from(frontier.get_size()).unwrap();
        let expected = [&frontier, &log.final_frontier].map(Frontier::compute_root);
        assert_eq!(compute_consistency_roots(frontier.get_size(), size, &proof), Some(expected));
    }
}
