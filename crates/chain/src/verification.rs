//! Turning untrusted bytes into one chunk of a manifest, on any thread.

use std::sync::Arc;

use handoff_types::{DecodeError, EpochState, Hash, Height};

use crate::application::Restorer;
use crate::bucket::Bucket;
use crate::snapshot::EndedEpochs;
use crate::{Chunk, ChunkChange, ChunkId, SnapshotError, StoredChunk};

/// Verifies one chunk against its hash in a manifest.
pub struct ChunkVerifier {
    pub(crate) id: ChunkId,
    /// The height of the manifest's state.
    pub(crate) height: Height,
    pub(crate) expected: Hash,
    pub(crate) restorer: Restorer,
    /// Another version of the chunk, to which a difference applies and whose memory the result shares.
    pub(crate) earlier: Option<Chunk>,
}

/// A hashed chunk of the state at `height`. A builder compares that hash with its manifest.
pub struct ChunkVersion {
    pub(crate) id: ChunkId,
    pub(crate) height: Height,
    pub(crate) chunk: Chunk,
}

impl Restorer {
    pub(crate) fn decode_any_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        match id {
            ChunkId::EpochState => Chunk::decode_value::<Arc<EpochState>>(bytes),
            ChunkId::EndedEpochs(_) => EndedEpochs::decode_chunk(bytes),
            ChunkId::ReplayWindow { .. } => Bucket::decode_chunk(bytes),
            _ => (self.decode_chunk)(id, bytes),
        }
    }
}

impl ChunkVerifier {
    /// Verifies the whole encoding of the chunk.
    pub fn verify_content(self, bytes: &[u8]) -> Result<ChunkVersion, SnapshotError> {
        self.check_hash(self.decode_version(bytes, &[])?)
    }

    pub fn verify_stored(self, stored: &StoredChunk) -> Result<ChunkVersion, SnapshotError> {
        self.check_hash(self.decode_version(&stored.content, &stored.differences)?)
    }

    /// Verifies a change of the earlier version that the builder has.
    pub fn verify_change(mut self, change: &ChunkChange) -> Result<ChunkVersion, SnapshotError> {
        match change {
            ChunkChange::Content(bytes) => self.verify_content(bytes),
            ChunkChange::Difference(bytes) if self.earlier.is_some() => {
                let earlier = self.earlier.take().expect("the guard has found it");
                self.check_hash(earlier.apply_difference(bytes)?)
            }
            _ => Err(DecodeError("expected the whole content of the chunk".to_owned()).into()),
        }
    }

    /// Decodes any version of the chunk. It counts as the oldest one.
    pub fn decode_unverified(self, stored: &StoredChunk) -> Result<ChunkVersion, SnapshotError> {
        let chunk = self.decode_version(&stored.content, &stored.differences)?;
        chunk.0.compute_hash(&mut Vec::new());
        Ok(ChunkVersion { id: self.id, height: Height(0), chunk })
    }

    fn decode_version(&self, content: &[u8], differences: &[u8]) -> Result<Chunk, DecodeError> {
        let mut chunk = self.restorer.decode_any_chunk(self.id, content)?;
        if !differences.is_empty() {
            chunk = chunk.apply_difference(differences)?;
        }
        Ok(self.earlier.iter().fold(chunk, Chunk::share_data))
    }

    fn check_hash(&self, chunk: Chunk) -> Result<ChunkVersion, SnapshotError> {
        let (id, expected) = (self.id, self.expected);
        match chunk.0.compute_hash(&mut Vec::new()) {
            hash if hash == expected => Ok(ChunkVersion { id, height: self.height, chunk }),
            actual => Err(SnapshotError::ChunkHash { id, expected, actual }),
        }
    }
}
