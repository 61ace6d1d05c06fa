use std::sync::Arc;

use handoff_storage::{
    Journal, JournalRecord, MemoryDisk, Recovered, SPLIT_PAGE_BYTES, Storage, StorageError,
};
use handoff_types::SharedPayload;
use handoff_types::*;

use crate::fixtures::*;

pub fn build_safety(round: u64) -> JournalRecord {
    JournalRecord::Safety(SafetyRecord {
        epochs: [
            handoff_types::VotingRecord { last_voted_round: Round(round), ..Default::default() },
            Default::default(),
        ],
        ..SafetyRecord::default()
    })
}

pub fn get_voted_round(recovered: &Recovered) -> u64 {
    recovered.safety.as_ref().map_or(0, |safety| safety.get_progress().1.0)
}

fn list_heights(blocks: &[Block]) -> Vec<u64> {
    blocks.iter().map(|block| block.header.height.0).collect()
}

/// Appends what a validator does for the block at `index`, which commits its grandparent.
fn record_vote(journal: &Journal, chain: &[Block], index: usize) -> Result<(), StorageError> {
    if index >= 2 {
        journal.append(&build_commit(&chain[index - 2]))?;
        journal.flush()?;
    }
    journal.append(&JournalRecord::Block(chain[index].clone()))?;
    journal.append(&build_safety(index as u64 + 1))?;
    journal.sync()
}

fn build_journal(segment_bytes: u64, block_count: u64) -> MemoryDisk {
    let disk = MemoryDisk::with_segment_bytes(segment_bytes);
    let (journal, chain) = (open_storage(&disk).journal, build_chain(block_count, 100));
    (0..chain.len()).for_each(|index| record_vote(&journal, &chain, index).unwrap());
    disk
}

fn read_heights(journal: &Journal, from: u64, max_bytes: usize) -> Vec<u64> {
    let Some(page) = journal.read_committed(Height(from), max_bytes).unwrap() else {
        return Vec::new();
    };
    let last_hash = page.blocks.last().unwrap().header.compute_hash();
    assert_eq!(page.proof.certificate.target.parent_hash, last_hash);
    list_heights(&page.blocks)
}

#[test]
fn only_initialization_creates_the_first_safety_record() {
    assert!(try_open(&MemoryDisk::new()).unwrap().1.safety.is_none());
    let disk = MemoryDisk::new();
    Storage::initialize(Arc::new(disk.clone())).unwrap();
    disk.crash(0);
    assert_eq!(try_open(&disk).unwrap().1.safety, Some(SafetyRecord::default()));
    let result = Storage::initialize(Arc::new(disk));
    assert!(matches!(result, Err(StorageError::AlreadyInitialized)));
}

#[test]
fn pages_end_at_a_commit_record_within_one_epoch() {
    let (journal, chain) = (open_storage(&MemoryDisk::new()).journal, build_chain(12, 6));
    for block in &chain {
        journal.append(&JournalRecord::Block(block.clone())).unwrap();
        if [3, 6, 10].contains(&block.header.height.0) {
            journal.append(&build_commit(block)).unwrap();
        }
    }
    assert!(read_heights(&journal, 1, usize::MAX).is_empty(), "nothing is flushed");
    journal.flush().unwrap();
    assert_eq!(read_heights(&journal, 1, 0), [1, 2, 3]);
    assert_eq!(read_heights(&journal, 2, usize::MAX), [2, 3, 4, 5, 6]);
    assert_eq!(read_heights(&journal, 7, usize::MAX), [7, 8, 9, 10]);
    for from in [0, 11, u64::MAX] {
        assert!(read_heights(&journal, from, usize::MAX).is_empty());
    }
}

#[test]
fn a_commit_selects_its_fork_and_heights_may_jump() {
    let (disk, chain) = (MemoryDisk::new(), build_chain(9, 100));
    let journal = open_storage(&disk).journal;
    let mut fork = chain[1].clone();
    fork.header.round = Round(77);
    for block in [&chain[0], &chain[1], &fork, &chain[1], &chain[7], &chain[8]] {
        journal.append(&JournalRecord::Block(block.clone())).unwrap();
    }
    for index in [1, 7] {
        journal.append(&build_commit(&chain[index])).unwrap();
    }
    journal.sync().unwrap();
    let (Storage { journal, .. }, recovered) = try_open(&disk).unwrap();
    assert_eq!(read_heights(&journal, 1, usize::MAX), [1, 2]);
    assert_eq!(read_heights(&journal, 8, usize::MAX), [8]);
    assert_eq!(list_heights(&recovered.blocks), [9]);
    assert_eq!(recovered.last_commit.unwrap().0, Height(8));
}

#[test]
fn pruning_keeps_the_safety_record_and_the_uncommitted_blocks() {
    let disk = build_journal(2048, 60);
    let journal = open_storage(&disk).journal;
    journal.prune_below(Height(40)).unwrap();
    assert!(read_heights(&journal, 20, 0).is_empty());
    assert_eq!(read_heights(&journal, 40, usize::MAX), Vec::from_iter(40..=58));
    // These commits name no block, so the last safety record and blocks are in older segments.
    for _ in 0..50 {
        journal.append(&build_commit(&build_chain(1, 1)[0])).unwrap();
        journal.flush().unwrap();
    }
    journal.prune_below(Height(u64::MAX)).unwrap();
    assert_eq!(list_paths(&disk, ".segment").len(), 1);
    let recovered = try_open(&disk).unwrap().1;
    assert_eq!((get_voted_round(&recovered), list_heights(&recovered.blocks)), (60, vec![59, 60]));
    assert_eq!(recovered.last_commit.unwrap().0, Height(58));
}

#[test]
fn synced_votes_survive_a_crash_at_every_operation() {
    let chain = build_chain(24, 100);
    let run_votes = |disk: &MemoryDisk, synced_count: &mut usize| {
        let journal = try_open(disk)?.0.journal;
        for index in *synced_count..chain.len() {
            record_vote(&journal, &chain, index)?;
            *synced_count = index + 1;
            journal.prune_below(Height(index.saturating_sub(8) as u64))?;
        }
        Ok::<_, StorageError>(())
    };
    let operation_count = build_journal(3000, 24).get_operation_count();
    for seed in 0..operation_count * 10 {
        let (disk, mut synced_count) = (MemoryDisk::with_segment_bytes(3000), 0);
        // The second crash may hit the recovery from the first.
        for failing_operation in [seed / 10, seed % 13] {
            disk.fail_after(failing_operation);
            let _ = run_votes(&disk, &mut synced_count);
            disk.crash(seed);
            let (storage, recovered) = try_open(&disk.deep_copy()).unwrap();
            assert!(get_voted_round(&recovered) >= synced_count as u64, "seed {seed}");
            let from = synced_count.saturating_sub(8).max(1) as u64;
            let mut heights = read_heights(&storage.journal, from, usize::MAX);
            heights.extend(list_heights(&recovered.blocks));
            assert!(
                (from..=synced_count as u64).all(|height| heights.contains(&height)),
                "seed {seed}"
            );
        }
        run_votes(&disk, &mut synced_count).unwrap();
        assert_eq!(read_heights(&open_storage(&disk).journal, 16, usize::MAX).len(), 7);
    }
}

#[test]
fn no_changed_byte_lowers_the_safety_record() {
    let disk = build_journal(2048, 8);
    let mut error_count = 0;
    for path in list_paths(&disk, ".segment") {
        let mut length = 0;
        disk.edit_file(&path, |bytes| length = bytes.len());
        for offset in 0..length {
            let copy = disk.deep_copy();
            copy.edit_file(&path, |bytes| bytes[offset] ^= 1 << (offset % 8));
            match try_open(&copy) {
                Ok((_, recovered)) => assert_eq!(get_voted_round(&recovered), 8, "{path} {offset}"),
                Err(StorageError::Corrupt { path: reported, .. }) => {
                    assert_eq!(reported, path);
                    error_count += 1;
                }
                Err(error) => panic!("{path} {offset}: {error}"),
            }
        }
    }
    assert!(error_count > 4000);
}

#[test]
fn garbage_after_the_last_sync_is_removed() {
    let disk = build_journal(1 << 20, 5);
    let path = list_paths(&disk, ".segment").pop().unwrap();
    disk.edit_file(&path, |bytes| bytes.extend((0..3000u32).map(|index| (index * 31) as u8)));
    let journal = open_storage(&disk).journal;
    record_vote(&journal, &build_chain(6, 100), 5).unwrap();
    assert_eq!(get_voted_round(&try_open(&disk).unwrap().1), 6);
}

#[test]
fn a_missing_newest_segment_or_a_truncated_older_one_is_reported() {
    let disk = build_journal(2048, 12);
    let paths = list_paths(&disk, ".segment");
    let [without_newest, truncated] = [disk.deep_copy(), disk];
    handoff_storage::Disk::remove_file(&without_newest, paths.last().unwrap()).unwrap();
    truncated.edit_file(&paths[0], |bytes| bytes.truncate(bytes.len() - 100));
    for disk in [without_newest, truncated] {
        assert!(matches!(try_open(&disk), Err(StorageError::Corrupt { .. })));
    }
}

#[test]
fn one_failed_sync_fails_every_later_write() {
    let disk = MemoryDisk::new();
    let storage = open_storage(&disk);
    storage.journal.append(&build_safety(1)).unwrap();
    storage.journal.flush().unwrap();
    disk.fail_once_after(0);
    assert!(matches!(storage.journal.sync(), Err(StorageError::Io { .. })));
    for result in
        [storage.journal.sync(), storage.history.sync(), storage.blobs.put(Hash([1; 32]), b"x")]
    {
        assert!(matches!(result, Err(StorageError::Failed(_))));
    }
}

fn append_blocks(journal: &Journal, blocks: &[Block]) {
    for block in blocks {
        journal.append(&JournalRecord::Block(block.clone())).unwrap();
        journal.flush().unwrap();
    }
}

/// Builds `count` descendants of `parent` in `epoch`, from `first_height`.
fn build_branch(parent: &Block, epoch: u64, first_height: u64, count: u64) -> Vec<Block> {
    let mut block = parent.clone();
    let build_child = |height| {
        block.header.parent.target = block.header.compute_vote_target();
        (block.header.epoch, block.header.height) = (Epoch(epoch), Height(height));
        block.header.round = Round(height);
        block.clone()
    };
    (first_height..first_height + count).map(build_child).collect()
}

#[test]
fn overlapping_epochs_keep_their_own_blocks_at_shared_heights() {
    // The switch block is at height 4, and the boundary at height 20.
    let old = build_chain(26, 100);
    let new = build_branch(&old[3], 1, 21, 8);
    let disk = MemoryDisk::with_segment_bytes(4096);
    let journal = open_storage(&disk).journal;
    append_blocks(&journal, &old[..18]);
    journal.append(&build_commit(&old[3])).unwrap();
    for (old_block, new_block) in old[18..].iter().zip(&new) {
        append_blocks(&journal, &[new_block.clone(), old_block.clone()]);
    }
    journal.append(&build_commit(&old[19])).unwrap();
    journal.sync().unwrap();

    let (Storage { journal, .. }, recovered) = try_open(&disk).unwrap();
    assert_eq!(encode(&recovered.blocks), encode(&[&old[20..], &new].concat()));
    // A second copy of the switch block must not replace the one that has a commit record.
    append_blocks(&journal, &old[3..4]);
    journal.append(&build_commit(&new[2])).unwrap();
    journal.sync().unwrap();
    let (reopened, recovered) = try_open(&disk.deep_copy()).unwrap();
    assert_eq!(encode(&recovered.blocks), encode(&new[3..].to_vec()));
    for journal in [journal, reopened.journal] {
        assert_eq!(read_heights(&journal, 1, 0), [1, 2, 3, 4]);
        assert_eq!(read_heights(&journal, 1, usize::MAX), Vec::from_iter(1..=20));
        let page = journal.read_committed(Height(21), usize::MAX).unwrap().unwrap();
        assert_eq!(encode(&page.blocks), encode(&new[..3].to_vec()));
    }
}

#[test]
fn a_commit_record_of_32_mib_is_split_into_pages_that_prove_themselves() {
    let mut root = build_chain(1, 1).remove(0);
    let (sender, action) = (AccountId::default(), Action::Leave {});
    let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 0, action };
    let transaction = Transaction { body, signature: Default::default() };
    let count = (32usize << 20).div_ceil(100 * get_encoded_size(&transaction));
    root.payload = SharedPayload::from(Payload {
        transactions: vec![transaction; count],
        ..Payload::default()
    });
    let chain = build_branch(&root, 0, 2, 102);
    let journal = open_storage(&MemoryDisk::with_segment_bytes(32 << 20)).journal;
    append_blocks(&journal, &chain[..100]);
    let JournalRecord::Commit { mut proof, .. } = build_commit(&chain[101]) else { unreachable!() };
    proof.descendants = chain[100..].iter().map(|block| block.header.clone()).collect();
    let (height, block_hash) = (chain[99].header.height, chain[99].header.compute_hash());
    journal.append(&JournalRecord::Commit { height, block_hash, proof: proof.clone() }).unwrap();
    journal.flush().unwrap();

    let mut index = 0;
    while let Some(page) = journal.read_committed(chain[index].header.height, 1 << 20).unwrap() {
        assert!(get_encoded_size(&page.blocks) <= SPLIT_PAGE_BYTES);
        assert_eq!(page.proof.certificate, proof.certificate);
        let headers = page.blocks.iter().map(|block| &block.header).chain(&page.proof.descendants);
        assert!(headers.eq(chain[index..].iter().map(|block| &block.header)));
        index += page.blocks.len();
    }
    assert_eq!(index, 100);
}

#[test]
fn uncommitted_blocks_survive_new_segments_and_pruning() {
    let (disk, chain) = (MemoryDisk::with_segment_bytes(32 << 10), build_chain(512, 1000));
    let journal = open_storage(&disk).journal;
    append_blocks(&journal, &chain);
    journal.sync().unwrap();
    journal.prune_below(Height(u64::MAX)).unwrap();
    disk.crash(0);
    let (Storage { journal, .. }, recovered) = try_open(&disk).unwrap();
    assert_eq!(encode(&recovered.blocks), encode(&chain));
    journal.append(&build_commit(&chain[511])).unwrap();
    journal.flush().unwrap();
    assert_eq!(read_heights(&journal, 1, 0), Vec::from_iter(1..=512));
}

#[test]
fn stored_block_above_a_decoding_limit_is_dropped_without_the_later_records() {
    let (disk, chain) = (MemoryDisk::new(), build_chain(2, 100));
    let journal = open_storage(&disk).journal;
    let barriers = vec![Barrier::default(); limits::MAX_BARRIERS_PER_BLOCK + 1];
    let payload = SharedPayload::from(Payload { barriers, ..Payload::default() });
    journal.append(&JournalRecord::Block(Block { payload, ..chain[1].clone() })).unwrap();
    record_vote(&journal, &chain, 0).unwrap();
    drop(journal);
    let recovered = try_open(&disk).unwrap().1;
    assert_eq!((list_heights(&recovered.blocks), get_voted_round(&recovered)), (vec![1], 1));
}

#[test]
fn synced_votes_survive_a_failed_operation_a_restart_and_a_later_power_loss() {
    let chain = build_chain(24, 100);
    for seed in 0..build_journal(6000, 24).get_operation_count() {
        let (disk, mut synced_count) = (MemoryDisk::with_segment_bytes(6000), 0);
        // The second failure may hit the recovery from the first. The page cache survives both.
        for failing_operation in [seed, seed % 11, u64::MAX / 2] {
            disk.fail_once_after(failing_operation);
            let Ok((Storage { journal, .. }, _)) = try_open(&disk) else { continue };
            while synced_count < 24 && record_vote(&journal, &chain, synced_count).is_ok() {
                synced_count += 1;
            }
        }
        disk.crash(seed);
        let (storage, recovered) =
            try_open(&disk).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(get_voted_round(&recovered), 24, "seed {seed}");
        assert_eq!(read_heights(&storage.journal, 1, usize::MAX).len(), 22, "seed {seed}");
    }
}

fn get_corrupt_path(disk: &MemoryDisk) -> Option<String> {
    match try_open(disk).err()? {
        StorageError::Corrupt { path, .. } => Some(path),
        error => panic!("{error}"),
    }
}

#[test]
fn a_synced_tail_that_is_truncated_or_zeroed_is_reported() {
    let original = build_journal(1 << 20, 8);
    let path = list_paths(&original, ".segment").remove(0);
    for is_truncated in [true, false] {
        let disk = original.deep_copy();
        disk.edit_file(&path, |bytes| match (is_truncated, bytes.len() / 2) {
            (true, offset) => bytes.truncate(offset),
            (false, offset) => bytes[offset..].fill(0),
        });
        assert_eq!(get_corrupt_path(&disk).as_ref(), Some(&path));
    }
}

#[test]
fn any_missing_segment_that_was_not_pruned_is_reported() {
    let original = build_journal(2048, 30);
    open_storage(&original).journal.prune_below(Height(10)).unwrap();
    let paths = list_paths(&original, ".segment");
    assert!(paths.len() > 3);
    for path in paths {
        let disk = original.deep_copy();
        handoff_storage::Disk::remove_file(&disk, &path).unwrap();
        assert_eq!(get_corrupt_path(&disk), Some(path));
    }
}

#[test]
fn a_journal_without_any_segment_starts_again_without_a_safety_record() {
    let disk = build_journal(2048, 30);
    for path in list_paths(&disk, ".segment") {
        handoff_storage::Disk::remove_file(&disk, &path).unwrap();
    }
    (0..2).for_each(|_| assert!(try_open(&disk).unwrap().1.safety.is_none()));
}

#[test]
fn an_unreadable_tail_is_not_removed_as_a_torn_write() {
    let (disk, mut length) = (build_journal(1 << 20, 5), 0);
    let path = list_paths(&disk, ".segment").remove(0);
    disk.edit_file(&path, |bytes| length = bytes.len());
    disk.fail_reads_at(&path, length - 1);
    assert!(matches!(try_open(&disk), Err(StorageError::Unreadable { .. })));
}

/// A node must be able to open a full disk any number of times, and then prune it.
#[test]
fn opening_the_journal_does_not_grow_it() {
    let disk = build_journal(1 << 20, 5);
    append_blocks(&open_storage(&disk).journal, &build_chain(6, 100)[5..]);
    let file = handoff_storage::Disk::open_file(&disk, &list_paths(&disk, ".segment")[0]).unwrap();
    let expected_length = file.get_length().unwrap();
    for _ in 0..3 {
        open_storage(&disk);
        assert_eq!(file.get_length().unwrap(), expected_length);
        disk.crash(0);
    }
    // A record that a start has recovered is durable, so its loss is not a torn write.
    file.truncate(expected_length - 1).unwrap();
    assert!(get_corrupt_path(&disk).is_some());
}

/// Builds a chain in which every other payload has its compressed bytes.
fn build_compressed_chain(count: u64) -> Vec<Block> {
    let mut chain = build_chain(count, 100);
    for Block { payload, .. } in chain.iter_mut().step_by(2) {
        let transactions = (0..40).map(|index| build_entry(index).transaction).collect();
        payload.edit_payload(|payload| payload.transactions = transactions);
        payload.attach_compressed(&zstd::bulk::compress(&encode(payload), 1).unwrap());
    }
    chain
}

#[test]
fn a_compressed_block_is_stored_unchanged_and_counts_with_its_full_size_in_a_page() {
    let (disk, chain) = (MemoryDisk::new(), build_compressed_chain(12));
    let journal = open_storage(&disk).journal;
    (0..chain.len()).for_each(|index| record_vote(&journal, &chain, index).unwrap());
    let compressed = chain[0].payload.get_compressed().unwrap();
    disk.edit_file(&list_paths(&disk, ".segment")[0], |bytes| {
        assert_eq!(bytes.windows(compressed.len()).filter(|part| *part == compressed).count(), 6);
    });
    let max_bytes = chain[..3].iter().map(get_encoded_size).sum();
    for journal in [journal, open_storage(&disk.deep_copy()).journal] {
        assert_eq!(read_heights(&journal, 1, max_bytes), [1, 2, 3]);
        assert_eq!(read_heights(&journal, 1, max_bytes - 1), [1, 2]);
    }
}

#[test]
fn compressed_blocks_survive_a_crash_at_every_operation() {
    let chain = build_compressed_chain(12);
    for operation_count in 0.. {
        let disk = MemoryDisk::with_segment_bytes(4000);
        let journal = open_storage(&disk).journal;
        disk.fail_after(operation_count);
        let is_synced = |index: &usize| record_vote(&journal, &chain, *index).is_ok();
        let synced_count = (0..chain.len()).take_while(is_synced).count();
        disk.crash(operation_count);
        let (storage, recovered) = try_open(&disk).unwrap();
        let page = storage.journal.read_committed(Height(1), usize::MAX).unwrap();
        let blocks = [page.map_or(Vec::new(), |page| page.blocks), recovered.blocks].concat();
        assert!(blocks.len() >= synced_count, "operation {operation_count}");
        assert!(
            encode(&blocks) == encode(&chain[..blocks.len()].to_vec()),
            "operation {operation_count}"
        );
        if synced_count == chain.len() {
            return assert!(list_paths(&disk, ".segment").len() > 1);
        }
    }
}
