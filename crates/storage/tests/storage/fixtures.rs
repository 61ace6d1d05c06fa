//! Deterministic blocks and log entries. Storage verifies no signature, so they carry none.

use std::ops::Range;
use std::sync::Arc;

use handoff_storage::{History, JournalRecord, MemoryDisk, Recovered, Storage, StorageError};
use handoff_types::SharedPayload;
use handoff_types::merkle::{Frontier, compute_proof_root};
use handoff_types::*;

pub const CHAIN_ID: ChainId = ChainId([1; 32]);
pub const MAX_EXPIRY_MS: u64 = 1000;

pub fn try_open(disk: &MemoryDisk) -> Result<(Storage, Recovered), StorageError> {
    Storage::open(Arc::new(disk.clone()))
}

pub fn open_storage(disk: &MemoryDisk) -> Storage {
    try_open(disk).unwrap().0
}

pub fn list_paths(disk: &MemoryDisk, suffix: &str) -> Vec<String> {
    disk.list_paths().into_iter().filter(|path| path.ends_with(suffix)).collect()
}

pub fn build_entry(position: u64) -> LogEntry {
    let timestamp_ms = 10 * position;
    let reference = "r".repeat(position as usize % 40);
    let body = TransactionBody {
        sender: AccountId::default(),
        nonce: Nonce(position),
        expires_at_ms: timestamp_ms + 1 + position * 37 % MAX_EXPIRY_MS,
        action: Action::Transfer { recipient: AccountId::default(), amount: Amount(1), reference },
    };
    let transaction = Transaction { body, signature: Default::default() };
    let (position, epoch) = (Position(position), Epoch(0));
    LogEntry { position, epoch, timestamp_ms, transaction, outcome: Outcome::Transferred }
}

pub struct Log {
    pub entries: Vec<LogEntry>,
    pub ids: Vec<TransactionId>,
    pub leaf_hashes: Vec<Hash>,
    /// Indexed by size.
    pub frontiers: Vec<Frontier>,
}

impl Log {
    pub fn new(size: u64) -> Self {
        Self::from_entries((0..size).map(build_entry).collect())
    }

    pub fn from_entries(entries: Vec<LogEntry>) -> Self {
        let ids =
            entries.iter().map(|entry| entry.transaction.body.compute_id(&CHAIN_ID)).collect();
        let leaf_hashes: Vec<_> = entries.iter().map(LogEntry::compute_leaf_hash).collect();
        let mut frontiers = vec![Frontier::default()];
        for (size, leaf_hash) in leaf_hashes.iter().enumerate() {
            frontiers.push(frontiers[size].clone());
            frontiers[size + 1].append_leaf(*leaf_hash);
        }
        Self { entries, ids, leaf_hashes, frontiers }
    }

    pub fn append_to(&self, history: &History, range: Range<usize>) -> Result<(), StorageError> {
        history.append(
            &self.entries[range.clone()],
            &self.ids[range.clone()],
            &self.leaf_hashes[range],
        )
    }

    pub fn build_history(&self, disk: &MemoryDisk) -> History {
        let history = open_storage(disk).history;
        self.append_to(&history, 0..self.entries.len()).unwrap();
        history.sync().unwrap();
        history
    }

    pub fn is_valid_proof(&self, position: usize, size: usize, proof: &[Hash]) -> bool {
        compute_proof_root(self.leaf_hashes[position], position as u64, size as u64, proof)
            == Some(self.frontiers[size].compute_root())
    }

    /// Checks the entry, its look-up by id and its proof at each of `positions`.
    pub fn assert_served(
        &self,
        history: &History,
        positions: impl Iterator<Item = usize>,
        size: usize,
    ) {
        for index in positions {
            let entry = &self.entries[index];
            assert_eq!(history.get_entry(entry.position).unwrap(), *entry);
            let found = history.find_transaction(&CHAIN_ID, &self.ids[index], MAX_EXPIRY_MS);
            assert_eq!(found.unwrap().as_ref(), Some(entry));
            let proof = history.prove_inclusion(entry.position, size as u64).unwrap();
            assert!(self.is_valid_proof(index, size, &proof), "position {index}, size {size}");
            if let Some(old_size) = std::num::NonZeroU64::new(index as u64) {
                let proof = history.prove_consistency(old_size, size as u64).unwrap();
                let roots = merkle::compute_consistency_roots(old_size.get(), size as u64, &proof);
                let expected = [index, size].map(|size| self.frontiers[size].compute_root());
                assert_eq!(roots, Some(expected), "old_size {index}, new_size {size}");
            }
        }
    }
}

/// Builds blocks for heights 1 to `count`, in epochs of `epoch_length` blocks.
pub fn build_chain(count: u64, epoch_length: u64) -> Vec<Block> {
    let mut parent = QuorumCertificate::default();
    let build_block = |height: u64| {
        let transactions = (0..height % 4).map(|index| build_entry(index).transaction).collect();
        let header = Header {
            epoch: Epoch((height - 1) / epoch_length),
            round: Round(height),
            height: Height(height),
            parent: parent.clone(),
            ..Header::default()
        };
        parent.target = header.compute_vote_target();
        Block {
            header,
            payload: SharedPayload::from(Payload { transactions, ..Payload::default() }),
        }
    };
    (1..=count).map(build_block).collect()
}

pub fn build_commit(block: &Block) -> JournalRecord {
    let (height, block_hash) = (block.header.height, block.header.compute_hash());
    let mut proof = CommitProof::default();
    proof.certificate.target =
        VoteTarget { epoch: block.header.epoch, parent_hash: block_hash, ..VoteTarget::default() };
    JournalRecord::Commit { height, block_hash, proof }
}
