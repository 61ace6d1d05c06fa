//! The serialized form of a state: a manifest, and the chunks whose hashes it lists.
//!
//! The state root is the hash of the manifest. A chunk of a vector has at most 700 KB. The epoch
//! state grows with the validator count, to about 2 MB at 1,000 validators.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_types::merkle::Frontier;
use handoff_types::{ChainHead, EpochState, Hash, Parameters, ProtocolVersion, decode, encode};

use crate::{Chunk, ChunkId, Snapshot, SnapshotError};

pub const SNAPSHOT_FORMAT_VERSION: u32 = 1;

/// The small fields of a state, and the hashes of all the rest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    format_version: u32,
    pub(crate) genesis_hash: Hash,
    pub(crate) parameters: Parameters,
    pub(crate) head: ChainHead,
    pub(crate) frontier: Frontier,
    pub(crate) freeze_block_hash: Hash,
    pub(crate) queue_offset: usize,
    /// In increasing order of id.
    pub(crate) chunks: Vec<(ChunkId, Hash)>,
}

impl Manifest {
    /// Decodes the result of [`encode`], and names a format version that it cannot read.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, SnapshotError> {
        match bytes.first_chunk().copied().map(u32::from_le_bytes) {
            Some(version) if version != SNAPSHOT_FORMAT_VERSION => {
                Err(SnapshotError::Version(version))
            }
            _ => Ok(decode(bytes)?),
        }
    }

    pub fn compute_state_root(&self) -> Hash {
        Self::hash_encoding(&encode(self))
    }

    /// Returns the state root of the encoded manifest in `bytes`, which this program need not decode.
    pub fn hash_encoding(bytes: &[u8]) -> Hash {
        hash_parts(&[b"handoff/state/v1", bytes])
    }

    /// Returns the state's protocol version if `bytes` are its [`ChunkId::EpochState`]. This decodes
    /// nothing else, so it also works for a version that this program lacks.
    pub fn verify_protocol_version(&self, bytes: &[u8]) -> Option<ProtocolVersion> {
        (self.find_hash(ChunkId::EpochState) == Some(crate::chunk::hash_value(bytes)))
            .then(|| EpochState::peek_protocol_version(bytes))
    }

    pub fn get_chunk_hashes(&self) -> &[(ChunkId, Hash)] {
        &self.chunks
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }

    pub(crate) fn find_hash(&self, id: ChunkId) -> Option<Hash> {
        let index = self.chunks.binary_search_by_key(&id, |(id, _)| *id).ok()?;
        Some(self.chunks[index].1)
    }
}

impl Snapshot {
    fn list_chunk_ids(&self) -> Vec<ChunkId> {
        let layout = self.application.get_layout();
        let mut ids = vec![ChunkId::EpochState, ChunkId::ApplicationValue];
        ids.extend((0..self.ended_epochs.get_chunk_count()).map(ChunkId::EndedEpochs));
        ids.extend((0..layout.queue_chunk_count).map(ChunkId::ApplicationQueue));
        ids.extend((0..layout.table_chunk_count).map(ChunkId::ApplicationTable));
        for (&bucket, items) in self.replay_buckets.iter() {
            let indices = 0..items.get_chunk_count();
            ids.extend(indices.map(|index| ChunkId::ReplayWindow { bucket, index }));
        }
        ids
    }

    pub(crate) fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        match id {
            ChunkId::EpochState => Some(Chunk::from_value(&self.epoch_chunk)),
            ChunkId::EndedEpochs(index) => self.ended_epochs.get_chunk(index),
            ChunkId::ReplayWindow { bucket, index } => {
                self.replay_buckets.get(&bucket)?.get_chunk(index)
            }
            _ => self.application.get_chunk(id),
        }
    }

    /// Costs as much as [`Snapshot::compute_checkpoint`].
    pub fn compute_manifest(&self) -> Manifest {
        let mut buffer = Vec::new();
        let hash_chunk = |id| Some((id, self.get_chunk(id)?.0.compute_hash(&mut buffer)));
        Manifest {
            format_version: SNAPSHOT_FORMAT_VERSION,
            genesis_hash: self.genesis_hash,
            parameters: self.parameters.clone(),
            head: self.machine.head,
            frontier: self.frontier.clone(),
            freeze_block_hash: self.machine.freeze_block_hash,
            queue_offset: self.application.get_layout().queue_offset,
            chunks: self.list_chunk_ids().into_iter().filter_map(hash_chunk).collect(),
        }
    }

    /// `None` if this state has no such chunk.
    pub fn encode_chunk(&self, id: ChunkId) -> Option<Vec<u8>> {
        self.get_chunk(id).map(|chunk| chunk.0.encode_content())
    }

    /// The manifest and then each chunk, encoded lazily. [`crate::Chain::from_chunks`] reads them.
    pub fn encode_chunks(&self) -> impl Iterator<Item = Vec<u8>> + '_ {
        let chunks = self.list_chunk_ids().into_iter().filter_map(|id| self.encode_chunk(id));
        std::iter::once(encode(&self.compute_manifest())).chain(chunks)
    }
}
