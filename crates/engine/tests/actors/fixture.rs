//! An engine on a memory disk, whose actors the test calls directly.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use handoff_engine::*;
use handoff_ledger::Ledger;
use handoff_ledger::testing::{
    START_TIME_MS, TestChain, build_parameters, build_transfer, derive_keys,
};
use handoff_signer::{Keyring, Signer};
use handoff_storage::{JournalRecord, MemoryDisk, Storage, StorageError};
use handoff_types::*;

/// A host that collects the posted inputs, the sent messages and the last status.
#[derive(Default)]
pub struct RecordingHost {
    pub inputs: Vec<Input>,
    pub messages: Vec<Vec<u8>>,
    pub peers: Vec<PublicKey>,
    pub status: Option<ReplicaStatus>,
    pub elapsed: Duration,
    pub unknown_channels: RefCell<Vec<Channel>>,
}

impl Transport for RecordingHost {
    fn send(&mut self, _: &[PublicKey], _: Channel, message: Vec<u8>) {
        self.messages.push(message);
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.peers.contains(peer).then_some(Duration::ZERO)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        self.peers.clone()
    }

    fn record_unknown_message(&self, channel: Channel) {
        self.unknown_channels.borrow_mut().push(channel);
    }
}

impl Host for RecordingHost {
    fn get_time(&self) -> Time {
        Time { monotonic: self.elapsed, wall_ms: START_TIME_MS + self.elapsed.as_millis() as u64 }
    }

    fn post_input(&mut self, input: Input) {
        self.inputs.push(input);
    }

    fn is_storage_backlogged(&self) -> bool {
        false
    }

    fn notify(&mut self, notification: Notification) {
        if let Notification::ReplicaStatus(status) = notification {
            self.status = Some(status);
        }
    }
}

/// Builds a chain with one block for each of `amounts`, which is empty for an amount of 0.
pub fn build_chain(amounts: &[u128]) -> TestChain {
    let mut chain = TestChain::with_current_rules(8, build_parameters());
    for &amount in amounts {
        let transfer = (amount > 0).then(|| chain.build_transaction(5, build_transfer(6, amount)));
        chain.commit_block(transfer.into_iter().collect(), None);
    }
    chain
}

/// Stores all entries of `chain` in the history, and its first `block_count` blocks in the journal.
pub fn build_disk(chain: &TestChain, block_count: usize) -> MemoryDisk {
    let disk = MemoryDisk::with_segment_bytes(2048);
    let Storage { journal, history, .. } = Storage::open(Arc::new(disk.clone())).unwrap().0;
    for (_, executed) in &chain.history {
        history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
    }
    for (block, executed) in &chain.history[..block_count] {
        let (ChainHead { height, block_hash, .. }, proof) = (executed.head, Default::default());
        journal.append(&JournalRecord::Block(block.clone())).unwrap();
        journal.append(&JournalRecord::Commit { height, block_hash, proof }).unwrap();
        journal.sync().unwrap();
    }
    disk
}

pub fn start_engine(chain: &TestChain, disk: &MemoryDisk) -> Result<Engine, EngineError> {
    start_configured_engine(chain, disk, Options::default())
}

pub fn start_configured_engine(
    chain: &TestChain,
    disk: &MemoryDisk,
    options: Options,
) -> Result<Engine, EngineError> {
    open_engine::<Ledger>(Setup {
        disk: Arc::new(disk.clone()),
        genesis: &chain.genesis,
        load_balances: &|| Ok((&chain.balances).into()),
        keyring: Keyring::from_iter([derive_keys(9)]),
        options,
        randomness: Randomness::from_seed(1),
    })
}

/// Requires that `result`, and a start after a power loss, fail with the same conflict.
#[track_caller]
pub fn assert_stopped(result: Result<(), EngineError>, chain: &TestChain, disk: &MemoryDisk) {
    let error = result.unwrap_err();
    assert!(matches!(error, EngineError::Storage(StorageError::Conflict(_))), "{error}");
    disk.crash(0);
    assert_eq!(start_engine(chain, disk).err().unwrap().to_string(), error.to_string());
}

/// Returns the last block of `chain` with the commit votes of `signer_count` validators.
pub fn certify_last_block(chain: &TestChain, signer_count: u64) -> CommittedBlocks {
    certify_in_lineage(chain, signer_count, &chain.ledger.get_view().lineage)
}

pub fn certify_in_lineage(
    chain: &TestChain,
    signer_count: u64,
    lineage: &Lineage,
) -> CommittedBlocks {
    let block = chain.history.last().unwrap().0.clone();
    let target = block.header.compute_vote_target();
    let state = chain.ledger.get_view();
    let message = target.encode_message(VoteKind::Commit, &state.build_vote_domains(lineage));
    let validators = state.get_validators();
    let (indices, signatures): (Vec<_>, Vec<_>) = (0..signer_count)
        .map(derive_keys)
        .map(|keys| {
            let index = validators.find_identity(&keys.get_public_keys().identity_key).unwrap();
            (index, keys.expose_consensus_key().sign(&message))
        })
        .unzip();
    let signature = handoff_crypto::aggregate_signatures(&signatures).unwrap();
    let votes = MultiSignature { signers: indices.into_iter().collect(), signature };
    let certificate = QuorumCertificate { target, votes };
    CommittedBlocks {
        blocks: vec![block],
        proof: CommitProof { descendants: Vec::new(), certificate },
    }
}
