//! Writing a state as an increment to an earlier one, and loading a base with its increments.
//!
//! The parts of an increment are the id of the state's last chunk, the manifest, and batches of
//! [`ChunkChange`]s in increasing order of id. So a load reads all files side by side and builds each
//! chunk once. It reads no increment further than the chunks that the final state still has, which
//! skips the expired part of the replay window.

use std::fmt::Display;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{decode, encode};

use crate::application::Restorer;
use crate::{
    Application, Chain, Chunk, ChunkId, Manifest, Snapshot, SnapshotBuilder, SnapshotError,
    SpillDirectory,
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

/// Reads one part of a base or an increment, on any thread. It returns `None` past the last part.
pub type PartReader<'a> = Box<dyn FnOnce() -> Result<Option<Vec<u8>>, SnapshotError> + Send + 'a>;

fn read_part(part: Option<PartReader>) -> Result<Option<Vec<u8>>, SnapshotError> {
    part.map_or(Ok(None), |read_bytes| read_bytes())
}

struct BaseReader<P> {
    parts: P,
    manifest: Manifest,
    /// The number of chunks that have been read or skipped.
    passed_count: usize,
}

impl<'a, P: Iterator<Item = PartReader<'a>>> BaseReader<P> {
    fn new(mut parts: P) -> Result<Self, SnapshotError> {
        let manifest = Manifest::from_bytes(&read_part(parts.next())?.unwrap_or_default())?;
        Ok(Self { parts, manifest, passed_count: 0 })
    }

    /// The result returns no bytes if the base lacks chunk `id`, which must increase with each call.
    fn locate_content(
        &mut self,
        id: ChunkId,
    ) -> impl FnOnce() -> Result<Vec<u8>, SnapshotError> + Send + use<'a, P> {
        let remaining = &self.manifest.chunks[self.passed_count..];
        let part = remaining.binary_search_by_key(&id, |(id, _)| *id).ok().map(|skipped_count| {
            let (expected, actual) =
                (self.manifest.chunks.len(), self.passed_count + skipped_count);
            self.passed_count = actual + 1;
            (self.parts.nth(skipped_count), SnapshotError::ChunkCount { expected, actual })
        });
        move || part.map_or(Ok(Vec::new()), |(part, absence)| read_part(part)?.ok_or(absence))
    }

    /// Fails if a part follows the last chunk, unless that chunk was not required.
    fn check_end(mut self) -> Result<(), SnapshotError> {
        let expected = self.manifest.chunks.len();
        match self.passed_count == expected && read_part(self.parts.next())?.is_some() {
            true => Err(SnapshotError::ChunkCount { expected, actual: expected + 1 }),
            false => Ok(()),
        }
    }
}

/// The encoding of a [`ChunkChange`] up to its bytes, whose length each variant has.
#[derive(Clone, Copy, BorshDeserialize)]
enum ChangeHeader {
    Content(u32),
    Difference(u32),
    Suffix(u32),
}

struct IncrementReader<P> {
    parts: P,
    /// `None` after the last batch.
    last_id: Option<ChunkId>,
    is_manifest_unread: bool,
    /// A load passes millions of changes, so it decodes them in place.
    batch: Vec<u8>,
    offset: usize,
}

impl<'a, P: Iterator<Item = PartReader<'a>>> IncrementReader<P> {
    fn new(mut parts: P) -> Result<Self, SnapshotError> {
        let last_id = decode(&read_part(parts.next())?.unwrap_or_default())?;
        Ok(Self { parts, last_id, is_manifest_unread: true, batch: Vec::new(), offset: 0 })
    }

    fn read_manifest(&mut self) -> Result<Manifest, SnapshotError> {
        self.is_manifest_unread = false;
        Manifest::from_bytes(&read_part(self.parts.next())?.unwrap_or_default())
    }

    /// Returns the change of chunk `id`, which must increase with each call.
    fn read_change(&mut self, id: ChunkId) -> Result<Option<(ChangeHeader, &[u8])>, SnapshotError> {
        let describe_truncation =
            || SnapshotError::Read("a batch of changes is invalid".to_owned());
        while Some(id) <= self.last_id {
            let Some(mut rest @ [_, ..]) = self.batch.get(self.offset..) else {
                let skipped_count = std::mem::take(&mut self.is_manifest_unread).into();
                match read_part(self.parts.nth(skipped_count))? {
                    // A batch begins with the number of its changes.
                    Some(batch) => (self.batch, self.offset) = (batch, size_of::<u32>()),
                    None => self.last_id = None,
                }
                continue;
            };
            let (next_id, header) = <(ChunkId, ChangeHeader)>::deserialize(&mut rest)
                .map_err(|_| describe_truncation())?;
            if next_id > id {
                break;
            }
            let (ChangeHeader::Content(length)
            | ChangeHeader::Difference(length)
            | ChangeHeader::Suffix(length)) = header;
            let start = self.batch.len() - rest.len();
            self.offset = start + length as usize;
            if next_id == id {
                let bytes = self.batch.get(start..self.offset).ok_or_else(describe_truncation)?;
                return Ok(Some((header, bytes)));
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
        let parts = chunks.into_iter().map(|part| -> PartReader {
            let part = part.map(Some).map_err(|error| SnapshotError::Read(error.to_string()));
            Box::new(move || part)
        });
        Self::from_increments::<A, _>(parts, Vec::new(), None)
    }

    /// Like [`Chain::from_chunks`] for `base`, followed by consecutive results of
    /// [`Snapshot::encode_increment`]. It verifies each chunk against the last manifest.
    pub fn from_increments<'a, A: Application, P: Iterator<Item = PartReader<'a>>>(
        base: P,
        increments: Vec<P>,
        spill_directory: Option<Arc<dyn SpillDirectory>>,
    ) -> Result<Self, SnapshotError> {
        let mut base = BaseReader::new(base)?;
        let mut increments =
            increments.into_iter().map(IncrementReader::new).collect::<Result<Vec<_>, _>>()?;
        let manifest = match increments.last_mut() {
            Some(last) => last.read_manifest()?,
            None => base.manifest.clone(),
        };
        let mut builder = SnapshotBuilder::with_restorer(manifest, Restorer::new::<A>())
            .with_spilling(spill_directory);
        let mut difference_bytes = 0;
        builder.load_chunks(|id| {
            let (mut read_base, mut content) = (Some(base.locate_content(id)), Vec::new());
            let mut differences = Vec::with_capacity(2 * difference_bytes);
            for increment in &mut increments {
                match increment.read_change(id)? {
                    Some((ChangeHeader::Content(_), bytes)) => {
                        (read_base, content) = (None, bytes.to_vec());
                        differences.clear();
                    }
                    Some((ChangeHeader::Difference(_), bytes)) => differences.extend(bytes),
                    Some((ChangeHeader::Suffix(_), bytes)) => content.extend(bytes),
                    None => {}
                }
            }
            difference_bytes = differences.len();
            Ok(move || {
                if let Some(read_base) = read_base {
                    let suffix = std::mem::replace(&mut content, read_base()?);
                    content.extend(suffix);
                }
                Ok(StoredChunk { content, differences })
            })
        })?;
        base.check_end()?;
        builder.build_chain()
    }
}
