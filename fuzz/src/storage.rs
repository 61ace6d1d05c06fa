//! Damaged files and peers' log pages. A read may fail, but must never return other data.

use std::sync::{Arc, LazyLock};

use handoff_chain::Chain;
use handoff_dissemination::compress_payload;
use handoff_ledger::Ledger;
use handoff_storage::{History, JournalRecord, LogPage, MemoryDisk, PageError, Storage};
use handoff_types::{ChainHead, Hash, Height, Position, decode, encode, merkle};

use crate::fixtures::{CHAIN, list_entries};
use crate::limit_allocation;

const SEGMENT_BYTES: u64 = 16 << 10;
const PAGE_BYTES: usize = 2000;

static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = MemoryDisk::with_segment_bytes(SEGMENT_BYTES);
    Storage::initialize(Arc::new(disk.clone())).unwrap();
    let (storage, _) = Storage::open(Arc::new(disk.clone())).unwrap();
    storage.bind_genesis(CHAIN.genesis.compute_hash()).unwrap();
    for (block, executed) in &CHAIN.history {
        let ChainHead { height, block_hash, .. } = executed.head;
        let commit = JournalRecord::Commit { height, block_hash, proof: Default::default() };
        let mut block = block.clone();
        if height.0.is_multiple_of(2) {
            // The edit gives the block a payload of its own.
            let compressed =
                block.payload.edit_payload(|payload| compress_payload(&encode(payload)));
            block.payload.attach_compressed(&compressed);
        }
        storage.journal.append(&JournalRecord::Block(block)).unwrap();
        storage.journal.append(&commit).unwrap();
        storage.journal.sync().unwrap();
        storage.history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
    }
    storage.history.sync().unwrap();
    storage.blobs.put(Hash::default(), b"blob").unwrap();
    storage.snapshots.write(CHAIN.ledger.get_head().height, CHAIN.ledger.encode_chunks()).unwrap();
    disk
});

/// Opens an undamaged copy.
pub fn open_storage() -> Storage {
    Storage::open(Arc::new(DISK.deep_copy())).unwrap().0
}

fn check_history(history: &History) {
    let (chain_id, size) = (CHAIN.genesis.spec.get_chain_id(), CHAIN.ledger.get_log_size());
    let (root, max_expiry_ms) =
        (CHAIN.ledger.get_frontier().compute_root(), CHAIN.ledger.get_parameters().max_expiry_ms);
    for entry in list_entries().into_iter().step_by(13) {
        let (position, id) = (entry.position, entry.transaction.body.compute_id(&chain_id));
        if let Ok(proof) = history.prove_inclusion(position, size) {
            let leaf_hash = entry.compute_leaf_hash();
            assert_eq!(merkle::compute_proof_root(leaf_hash, position.0, size, &proof), Some(root));
        }
        history.get_entry(position).iter().for_each(|actual| assert_eq!(*actual, entry));
        if let Ok(actual) = history.find_transaction(&chain_id, &id, max_expiry_ms) {
            assert_eq!(actual, Some(entry));
        }
    }
    history.list_gaps().ok();
}

fn check_storage(storage: &Storage) {
    if storage.history.skip_to(CHAIN.ledger.get_frontier()).is_ok() {
        check_history(&storage.history);
    }
    for height in (1..=CHAIN.history.len() as u64).step_by(5) {
        let page = storage.journal.read_committed(Height(height), PAGE_BYTES).ok().flatten();
        let originals = CHAIN.history[height as usize - 1..].iter();
        for (block, (original, _)) in page.iter().flat_map(|page| &page.blocks).zip(originals) {
            assert!(encode(block) == encode(original), "height {height} has another block");
        }
    }
    if let Ok(Some(blob)) = storage.blobs.get(Hash::default()) {
        assert_eq!(blob, b"blob");
    }
    if let Ok(Some((_, chunks))) = storage.snapshots.read_newest()
        && let Ok(ledger) = Chain::from_chunks::<Ledger>(chunks)
    {
        assert_eq!(ledger.compute_checkpoint(), CHAIN.ledger.compute_checkpoint());
    }
}

/// Each 8 bytes are one damage: a file, an operation, an offset and a value. Checksums are not
/// recomputed, since a disk fails but does not forge.
pub fn check_damage(input: &[u8]) {
    let (disk, paths) = (DISK.deep_copy(), DISK.list_paths());
    for damage in input.as_chunks::<8>().0.iter().take(8) {
        let (file, operation, offset, value): (u8, u8, u16, u32) = decode(damage).unwrap();
        let mut source = Vec::new();
        DISK.edit_file(&paths[value as usize % paths.len()], |bytes| source.clone_from(bytes));
        disk.edit_file(&paths[usize::from(file) % paths.len()], |bytes| {
            let offset = usize::from(offset).min(bytes.len());
            let replacement = match operation % 5 {
                0 => value.to_le_bytes().to_vec(),
                1 => vec![0; 512],
                // A write that reached the wrong location.
                2 => source.into_iter().skip(value as usize >> 16).take(2048).collect(),
                3 => return bytes.truncate(offset),
                _ => return bytes.extend(source.iter().take(offset)),
            };
            bytes[offset..].iter_mut().zip(replacement).for_each(|(old, new)| *old = new);
        });
    }
    // The second start reads what the first one repaired.
    for _ in 0..2 {
        let Ok((storage, _)) = Storage::open(Arc::new(disk.clone())) else { return };
        storage.bind_genesis(CHAIN.genesis.compute_hash()).ok();
        limit_allocation(input, || check_storage(&storage));
    }
}

pub fn list_damage() -> Vec<Vec<u8>> {
    let files = 0..DISK.list_paths().len() as u8;
    let list_seeds = |file| (0..5_u8).map(move |kind| encode(&(file, kind, 600_u16, u32::MAX)));
    files.flat_map(list_seeds).collect()
}

/// A peer's request to a node with the whole log, then its pages to a node with a gap.
pub fn check_page(input: &[u8]) {
    let Ok((from, size, pages)) = decode::<(Position, u64, Vec<LogPage>)>(input) else { return };
    let frontier = CHAIN.ledger.get_frontier();
    open_storage().history.read_page(from, size, PAGE_BYTES).unwrap();
    let history = Storage::open(Arc::new(MemoryDisk::new())).unwrap().0.history;
    history.skip_to(frontier).unwrap();
    let (chain_id, root) = (CHAIN.genesis.spec.get_chain_id(), frontier.compute_root());
    for page in &pages {
        let result = history.insert_page(&chain_id, page, frontier.get_size(), root);
        assert!(!matches!(result, Err(PageError::Storage(_))), "{result:?}");
    }
    history.read_page(from, size, PAGE_BYTES).unwrap();
    check_history(&history);
}

pub fn list_pages() -> Vec<Vec<u8>> {
    let (history, size) = (open_storage().history, CHAIN.ledger.get_log_size());
    let read_page = |from| history.read_page(Position(from), size, PAGE_BYTES).unwrap().unwrap();
    let starts = [[0, 5, 60], [size - 1, 64, 58], [128, 120, 1]];
    starts.map(|starts| encode(&(starts[1], size, starts.map(read_page).to_vec()))).to_vec()
}
