//! Rebuilding a chain from a trusted manifest and untrusted chunks, in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_epoch::EpochMachine;
use handoff_types::{DecodeError, EpochState, Hash, Height};

use crate::application::Restorer;
use crate::bucket::Bucket;
use crate::chunk_spiller::ChunkSpiller;
use crate::snapshot::EndedEpochs;
use crate::{
    Application, ApplicationChunks, Chain, Chunk, ChunkId, ChunkVerifier, ChunkVersion, Manifest,
    PageFingerprints, SNAPSHOT_FORMAT_VERSION, Snapshot, SpillDirectory, StoredChunk,
    map_in_parallel,
};

/// An estimate, from which the number of threads follows.
const ITEMS_PER_CHUNK: usize = 4096;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error(
        "the snapshot has format version {0}, but this release reads {SNAPSHOT_FORMAT_VERSION}"
    )]
    Version(u32),
    #[error("cannot read the snapshot: {0}")]
    Read(String),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the manifest does not list chunk {0:?}")]
    UnknownChunk(ChunkId),
    #[error("chunk {id:?} has hash {actual}, expected {expected}")]
    ChunkHash { id: ChunkId, expected: Hash, actual: Hash },
    #[error("the snapshot has {actual} chunks, expected {expected}")]
    ChunkCount { expected: usize, actual: usize },
    #[error("the chunks that the manifest lists do not form a state")]
    Layout,
}

pub struct SnapshotBuilder {
    manifest: Manifest,
    /// Each matches its hash in `manifest`.
    chunks: BTreeMap<ChunkId, Chunk>,
    /// Other versions of the missing chunks, each with the height of a state that has it.
    outdated: BTreeMap<ChunkId, (Height, Chunk)>,
    restorer: Restorer,
    /// The application of a local state, whose derived data the result may share.
    local_application: Option<Box<dyn Application>>,
    spiller: Option<ChunkSpiller>,
}

impl SnapshotBuilder {
    /// Builds a state with the application type of `local`. The caller has compared
    /// [`Manifest::compute_state_root`] with a root that it trusts.
    pub fn new(manifest: Manifest, local: &Snapshot) -> Self {
        Self::with_restorer(manifest, local.restorer)
    }

    pub(crate) fn with_restorer(manifest: Manifest, restorer: Restorer) -> Self {
        let (chunks, outdated) = Default::default();
        Self { manifest, chunks, outdated, restorer, local_application: None, spiller: None }
    }

    /// Keeps a large replay window in `directory` as its chunks arrive.
    pub fn with_spilling(self, directory: Option<Arc<dyn SpillDirectory>>) -> Self {
        Self { spiller: directory.map(ChunkSpiller::new), ..self }
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Builds another state of the same chain instead. A changed chunk then needs only a difference.
    pub fn replace_manifest(&mut self, manifest: Manifest) {
        let previous = std::mem::replace(&mut self.manifest, manifest);
        let chunks = std::mem::take(&mut self.chunks).into_iter();
        let chunks = chunks.map(|(id, chunk)| (id, (previous.head.height, chunk)));
        for (id, (height, chunk)) in std::mem::take(&mut self.outdated).into_iter().chain(chunks) {
            self.insert_version(id, height, chunk);
        }
    }

    /// Takes the chunks of `local`, and its application's derived data.
    pub fn reuse_snapshot(&mut self, local: &Snapshot) {
        if local.is_placeholder || local.genesis_hash != self.manifest.genesis_hash {
            return;
        }
        for id in self.iter_missing_chunks().collect::<Vec<_>>() {
            if let Some(chunk) = local.get_chunk(id) {
                self.insert_version(id, local.get_head().height, chunk);
            }
        }
        self.local_application = Some(local.application.clone());
    }

    /// Keeps `chunk` of the state at `height` if it is the required version, or the newest other one.
    fn insert_version(&mut self, id: ChunkId, height: Height, chunk: Chunk) {
        let Some(expected) = self.manifest.find_hash(id).filter(|_| !self.has_chunk(id)) else {
            return;
        };
        if chunk.0.compute_hash(&mut Vec::new()) == expected {
            self.outdated.remove(&id);
            self.chunks.insert(id, chunk);
        } else if self.find_outdated_height(id) < Some(height) {
            self.outdated.insert(id, (height, chunk));
        }
    }

    /// Returns the height of the version that this builder has of the missing chunk `id`.
    pub fn find_outdated_height(&self, id: ChunkId) -> Option<Height> {
        self.outdated.get(&id).map(|(height, _)| *height)
    }

    /// Describes that version. Returns `None` if only the whole chunk can replace it.
    pub fn compute_fingerprints(&self, id: ChunkId, salt: u64) -> Option<PageFingerprints> {
        PageFingerprints::new(&self.outdated.get(&id)?.1, salt)
    }

    pub fn iter_missing_chunks(&self) -> impl Iterator<Item = ChunkId> + '_ {
        self.manifest.chunks.iter().map(|(id, _)| *id).filter(|id| !self.has_chunk(*id))
    }

    pub fn has_chunk(&self, id: ChunkId) -> bool {
        self.chunks.contains_key(&id)
    }

    pub fn get_missing_count(&self) -> usize {
        self.manifest.chunks.len() - self.chunks.len()
    }

    /// Verifies and keeps one chunk. An error changes nothing.
    pub fn add_chunk(&mut self, id: ChunkId, bytes: &[u8]) -> Result<(), SnapshotError> {
        self.insert_chunk(self.create_verifier(id)?.verify_content(bytes)?);
        Ok(())
    }

    pub fn create_verifier(&self, id: ChunkId) -> Result<ChunkVerifier, SnapshotError> {
        Ok(ChunkVerifier {
            id,
            height: self.manifest.head.height,
            expected: self.manifest.find_hash(id).ok_or(SnapshotError::UnknownChunk(id))?,
            restorer: self.restorer,
            earlier: self.outdated.get(&id).map(|(_, chunk)| chunk.clone()),
        })
    }

    /// The manifest may have been replaced since the creation of the chunk's verifier.
    pub fn insert_chunk(&mut self, ChunkVersion { id, height, chunk }: ChunkVersion) {
        // After an error the window stays in memory, and the running node reports the cause.
        self.spiller.take_if(|spiller| spiller.spill_chunk(&chunk).is_err());
        self.insert_version(id, height, chunk);
    }

    /// Calls `locate_chunk` for each missing chunk in increasing order. Other threads call its results,
    /// and verify the chunks.
    pub(crate) fn load_chunks<R: FnOnce() -> Result<StoredChunk, SnapshotError> + Send>(
        &mut self,
        mut locate_chunk: impl FnMut(ChunkId) -> Result<R, SnapshotError>,
    ) -> Result<(), SnapshotError> {
        let verifiers = self.iter_missing_chunks().map(|id| self.create_verifier(id));
        let verifiers = verifiers.collect::<Result<Vec<_>, _>>()?;
        let item_count = verifiers.len() * ITEMS_PER_CHUNK;
        map_in_parallel(
            verifiers.into_iter().map(|verifier| (locate_chunk(verifier.id), verifier)),
            item_count,
            |(read_chunk, verifier)| verifier.verify_stored(&read_chunk?()?),
            |verified| verified.map(|chunk| self.insert_chunk(chunk)),
        )
    }

    pub fn build_chain(self) -> Result<Chain, SnapshotError> {
        let (expected, actual) = (self.manifest.chunks.len(), self.chunks.len());
        if actual != expected {
            return Err(SnapshotError::ChunkCount { expected, actual });
        }
        self.assemble_state().map(Chain::from_snapshot).ok_or(SnapshotError::Layout)
    }

    fn assemble_state(self) -> Option<Snapshot> {
        let Self { manifest, chunks, restorer, local_application, .. } = self;
        let (mut epoch_chunk, mut value) = (None, None);
        let (mut ended_epochs, mut queue, mut table) = (Vec::new(), Vec::new(), Vec::new());
        let mut buckets = BTreeMap::<u64, Vec<Chunk>>::new();
        for (id, chunk) in chunks {
            match id {
                ChunkId::EpochState => epoch_chunk = chunk.into_value::<Arc<EpochState>>(),
                ChunkId::ApplicationValue => value = Some(chunk),
                ChunkId::EndedEpochs(_) => ended_epochs.push(chunk),
                ChunkId::ApplicationQueue(_) => queue.push(chunk),
                ChunkId::ApplicationTable(_) => table.push(chunk),
                ChunkId::ReplayWindow { bucket, .. } => {
                    buckets.entry(bucket).or_default().push(chunk)
                }
            }
        }
        let Manifest { genesis_hash, head, freeze_block_hash, queue_offset, .. } = manifest;
        let (epoch_chunk, chunks) =
            (epoch_chunk?, ApplicationChunks { value: value?, queue, queue_offset, table });
        let buckets = buckets
            .into_iter()
            .map(|(key, chunks)| Some((key, Arc::new(Bucket::from_chunks(chunks)?))));
        let state = Snapshot {
            genesis_hash,
            parameters: manifest.parameters.clone(),
            machine: EpochMachine { head, state: Arc::clone(&epoch_chunk), freeze_block_hash },
            epoch_chunk,
            ended_epochs: EndedEpochs::from_chunks(ended_epochs)?,
            frontier: manifest.frontier.clone(),
            replay_buckets: Arc::new(buckets.collect::<Option<_>>()?),
            application: (restorer.restore_snapshot)(chunks, local_application.as_deref())?,
            restorer,
            is_placeholder: false,
        };
        (state.compute_manifest() == manifest).then_some(state)
    }
}
