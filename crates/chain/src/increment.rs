//! Writing a state as an increment to an earlier one, and loading a base with its increments.
//!
//! The parts of an increment are the id of the state's last chunk, the manifest, and batches of
//! [`ChunkChange`]s in increasing order of id. So a load reads all files side by side and builds each
//! chunk once. It reads no increment further than the chunks that the final state still has, which
//! skips the expired part of the replay window.

use std::fmt::Display;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{decode, encode};

use crate::application::Restorer;
use crate::{
    Application, Chain, Chunk, ChunkId, Manifest, Snapshot, SnapshotBuilder, SnapshotError,
};

/// A load holds one batch of each increment.
const BATCH_BYTES: usize = 128 << 10;

/// How to obtain a version of a chunk from an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChunkChange {
    /// The whole encoding.
    Content(Vec<u8>),
    /// The result of [`Chunk::encode_difference`].
    Difference(Vec<u8>),
    /// The bytes that follow the earlier encoding, for a chunk that has no differences.
    Suffix(Vec<u8>),
}

impl ChunkChange {
    pub fn new(chunk: &Chunk, earlier: Option<&Chunk>) -> Self {
        if let Some(difference) = earlier.and_then(|earlier| chunk.encode_difference(earlier)) {
            return Self::Difference(difference);
        }
        let mut content = chunk.0.encode_content();
        let earlier = earlier.filter(|_| chunk.get_item_count() == 0);
        match earlier.map(|earlier| earlier.0.encode_content()) {
            Some(prefix) if content.starts_with(&prefix) => {
                Self::Suffix(content.split_off(prefix.len()))
            }
            _ => Self::Content(content),
        }
    }

    pub fn count_bytes(&self) -> usize {
        let (Self::Content(bytes) | Self::Difference(bytes) | Self::Suffix(bytes)) = self;
        bytes.len()
    }
}

impl Snapshot {
    /// Returns how chunk `id` differs from the untrusted encoding `earlier`, unless that is invalid.
    pub fn compare_chunk(&self, id: ChunkId, earlier: &[u8]) -> Option<ChunkChange> {
        let earlier = self.restorer.decode_any_chunk(id, earlier).ok()?;
        Some(ChunkChange::new(&self.get_chunk(id)?, Some(&earlier)))
    }

    /// Lazily encodes what has changed since `earlier`. [`Chain::from_increments`] reads the parts.
    pub fn encode_increment<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = Vec<u8>> + 'a {
        let manifest = self.compute_manifest();
        let prefix = [encode(&manifest.chunks.last().map(|(id, _)| *id)), encode(&manifest)];
        let mut changes = manifest.chunks.into_iter().filter_map(move |(id, hash)| {
            let earlier = earlier.get_chunk(id);
            if earlier.as_ref().is_some_and(|chunk| chunk.0.compute_hash(&mut Vec::new()) == hash) {
                return None;
            }
            Some((id, ChunkChange::new(&self.get_chunk(id)?, earlier.as_ref())))
        });
        let batches = std::iter::from_fn(move || {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while byte_count < BATCH_BYTES
                && let Some((id, change)) = changes.next()
            {
                byte_count += change.count_bytes();
                batch.push((id, change));
            }
            (!batch.is_empty()).then(|| encode(&batch))
        });
        prefix.into_iter().chain(batches)
    }
}

fn read_part(
    parts: &mut impl Iterator<Item = Result<Vec<u8>, impl Display>>,
    skipped_count: usize,
) -> Result<Option<Vec<u8>>, SnapshotError> {
    parts.nth(skipped_count).transpose().map_err(|error| SnapshotError::Read(error.to_string()))
}

struct BaseReader<P> {
    parts: P,
    manifest: Manifest,
    /// The number of chunks that have been read or skipped.
    passed_count: usize,
}

impl<E: Display, P: Iterator<Item = Result<Vec<u8>, E>>> BaseReader<P> {
    fn new(mut parts: P) -> Result<Self, SnapshotError> {
        let manifest = Manifest::from_bytes(&read_part(&mut parts, 0)?.unwrap_or_default())?;
        Ok(Self { parts, manifest, passed_count: 0 })
    }

    /// Returns no bytes if the base lacks chunk `id`, which must increase with each call.
    fn read_content(&mut self, id: ChunkId) -> Result<Vec<u8>, SnapshotError> {
        let remaining = &self.manifest.chunks[self.passed_count..];
        let Ok(skipped_count) = remaining.binary_search_by_key(&id, |(id, _)| *id) else {
            return Ok(Vec::new());
        };
        let (expected, actual) = (self.manifest.chunks.len(), self.passed_count + skipped_count);
        self.passed_count = actual + 1;
        read_part(&mut self.parts, skipped_count)?
            .ok_or(SnapshotError::ChunkCount { expected, actual })
    }

    /// Fails if a part follows the last chunk, unless that chunk was not required.
    fn check_end(mut self) -> Result<(), SnapshotError> {
        let expected = self.manifest.chunks.len();
        match self.passed_count == expected && read_part(&mut self.parts, 0)?.is_some() {
            true => Err(SnapshotError::ChunkCount { expected, actual: expected + 1 }),
            false => Ok(()),
        }
    }
}

struct IncrementReader<P> {
    parts: P,
    /// `None` after the last batch.
    last_id: Option<ChunkId>,
    is_manifest_unread: bool,
    /// The rest of the present batch.
    changes: std::vec::IntoIter<(ChunkId, ChunkChange)>,
}

impl<E: Display, P: Iterator<Item = Result<Vec<u8>, E>>> IncrementReader<P> {
    fn new(mut parts: P) -> Result<Self, SnapshotError> {
        let last_id = decode(&read_part(&mut parts, 0)?.unwrap_or_default())?;
        Ok(Self { parts, last_id, is_manifest_unread: true, changes: Default::default() })
    }

    fn read_manifest(&mut self) -> Result<Manifest, SnapshotError> {
        self.is_manifest_unread = false;
        Manifest::from_bytes(&read_part(&mut self.parts, 0)?.unwrap_or_default())
    }

    /// `id` must increase with each call.
    fn read_change(&mut self, id: ChunkId) -> Result<Option<ChunkChange>, SnapshotError> {
        while Some(id) <= self.last_id {
            match self.changes.as_slice().first().map(|(next_id, _)| next_id.cmp(&id)) {
                Some(std::cmp::Ordering::Less) => _ = self.changes.next(),
                Some(std::cmp::Ordering::Equal) => {
                    return Ok(self.changes.next().map(|(_, change)| change));
                }
                Some(std::cmp::Ordering::Greater) => break,
                None => {
                    let skipped_count = std::mem::take(&mut self.is_manifest_unread).into();
                    match read_part(&mut self.parts, skipped_count)? {
                        Some(batch) => self.changes = decode::<Vec<_>>(&batch)?.into_iter(),
                        None => self.last_id = None,
                    }
                }
            }
        }
        Ok(None)
    }
}

/// The encoding of an earlier version of a chunk, and all differences since.
#[derive(Default)]
pub struct StoredChunk {
    pub(crate) content: Vec<u8>,
    pub(crate) differences: Vec<u8>,
}

impl StoredChunk {
    pub fn add_change(&mut self, change: ChunkChange) {
        match change {
            ChunkChange::Content(content) => *self = Self { content, differences: Vec::new() },
            ChunkChange::Difference(bytes) => self.differences.extend(bytes),
            ChunkChange::Suffix(bytes) => self.content.extend(bytes),
        }
    }
}

impl Chain {
    /// Reads what [`Snapshot::encode_chunks`] wrote. The source vouches for the manifest.
    pub fn from_chunks<A: Application>(
        chunks: impl IntoIterator<Item = Result<Vec<u8>, impl Display>>,
    ) -> Result<Self, SnapshotError> {
        Self::from_increments::<A, _>(chunks.into_iter(), Vec::new())
    }

    /// Like [`Chain::from_chunks`] for `base`, followed by consecutive results of
    /// [`Snapshot::encode_increment`]. It verifies each chunk against the last manifest.
    pub fn from_increments<A: Application, P: Iterator<Item = Result<Vec<u8>, impl Display>>>(
        base: P,
        increments: Vec<P>,
    ) -> Result<Self, SnapshotError> {
        let mut base = BaseReader::new(base)?;
        let mut increments =
            increments.into_iter().map(IncrementReader::new).collect::<Result<Vec<_>, _>>()?;
        let manifest = match increments.last_mut() {
            Some(last) => last.read_manifest()?,
            None => base.manifest.clone(),
        };
        let mut builder = SnapshotBuilder::with_restorer(manifest, Restorer::new::<A>());
        builder.load_chunks(|id| {
            let mut stored = StoredChunk::default();
            stored.add_change(ChunkChange::Content(base.read_content(id)?));
            for increment in &mut increments {
                increment.read_change(id)?.into_iter().for_each(|change| stored.add_change(change));
            }
            Ok::<_, SnapshotError>(stored)
        })?;
        base.check_end()?;
        builder.build_chain()
    }
}
