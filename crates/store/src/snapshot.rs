//! A snapshot in a store: a catalog, and for each chunk an earlier version with the change since.
//!
//! A catalog vouches for nothing. A node verifies what it builds from these objects against the
//! manifest of a checkpoint that it has verified itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use handoff_chain::{ChunkChange, ChunkId, Manifest, StoredChunk};
use handoff_crypto::hash_parts;
use handoff_types::{Hash, SignedCheckpoint, decode};

use crate::bucket::Bucket;
use crate::error::Result;
use crate::threads::map_concurrently;
use crate::{Stores, names};

/// The limit is the limit of a chunk between peers too.
const MAX_CHUNK_BYTES: usize = 12 << 20;
/// This suffices for 2 billion accounts.
const MAX_CATALOG_BYTES: usize = 64 << 20;
/// This is one for each day of 270 years.
const MAX_LISTED_CATALOGS: usize = 100_000;
/// If this many of the newest catalogs are damaged, the store counts as having none.
const MAX_READ_CATALOGS: usize = 3;
const CONCURRENT_READ_COUNT: usize = 32;

/// The SHA-256 hashes of the objects in `chunks/` that give one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkObjects {
    /// The whole encoding of this version or an earlier one.
    pub content_hash: Hash,
    /// A [`ChunkChange`] from that version.
    pub change_hash: Option<Hash>,
}

/// The content of an object in `snapshots/`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotCatalog {
    pub checkpoint: SignedCheckpoint,
    pub manifest: Manifest,
    /// `objects` has one element for each chunk of `manifest`.
    pub objects: Vec<ChunkObjects>,
}

impl SnapshotCatalog {
    /// Returns the objects and the hash of each chunk.
    pub(crate) fn index_chunks(&self) -> BTreeMap<ChunkId, (ChunkObjects, Hash)> {
        let chunks = self.manifest.get_chunk_hashes().iter().zip(&self.objects);
        chunks.map(|((id, hash), objects)| (*id, (*objects, *hash))).collect()
    }
}

impl Bucket {
    /// Returns the newest intact catalog with its day of chain time.
    pub(crate) fn read_newest_catalog(&self) -> Result<Option<(u64, SnapshotCatalog)>> {
        let listed = self.list_names(names::SNAPSHOT_DIRECTORY, MAX_LISTED_CATALOGS)?;
        let mut catalogs =
            Vec::from_iter(listed.iter().filter_map(|name| names::parse_snapshot(name)));
        catalogs.sort_unstable();
        for (day, hash) in catalogs.into_iter().rev().take(MAX_READ_CATALOGS) {
            let name = names::format_snapshot(day, hash);
            match self
                .read_hashed_object(&name, hash, MAX_CATALOG_BYTES)
                .map(|bytes| decode(&bytes))
            {
                Ok(Ok(catalog)) => return Ok(Some((day, catalog))),
                Err(error) if !error.is_damage() => return Err(error),
                _ => tracing::warn!(store = self.name, name, "ignoring a damaged snapshot"),
            }
        }
        Ok(None)
    }

    fn read_hashed_object(&self, name: &str, hash: Hash, max_bytes: usize) -> Result<Bytes> {
        let (bytes, _) = self.read_or_diagnose(name, || self.read_object(name, max_bytes))?;
        (hash_parts(&[&bytes]) == hash).then_some(bytes).ok_or_else(|| self.report_alteration(name))
    }

    pub(crate) fn read_chunk_object(&self, hash: Hash) -> Result<Bytes> {
        self.read_hashed_object(&names::format_chunk(hash), hash, MAX_CHUNK_BYTES)
    }

    pub(crate) fn read_chunk(&self, objects: &ChunkObjects) -> Result<StoredChunk> {
        let mut chunk = StoredChunk::default();
        chunk
            .add_change(ChunkChange::Content(self.read_chunk_object(objects.content_hash)?.into()));
        if let Some(hash) = objects.change_hash {
            let change = decode(&self.read_chunk_object(hash)?);
            chunk.add_change(
                change.map_err(|_| self.report_alteration(&names::format_chunk(hash)))?,
            );
        }
        Ok(chunk)
    }

    /// Sends the chunks `ids` of the newest snapshot, and removes those from `ids`. It skips damaged
    /// ones. It clears `ids` if the receiver is gone.
    fn send_chunks(
        &self,
        ids: &mut Vec<ChunkId>,
        sender: &SyncSender<(ChunkId, StoredChunk)>,
    ) -> Result<()> {
        let Some((_, catalog)) = self.read_newest_catalog()? else { return Ok(()) };
        let (chunks, is_finished) = (catalog.index_chunks(), AtomicBool::new(false));
        let results = map_concurrently(ids, CONCURRENT_READ_COUNT, |id| {
            let (objects, _) = chunks.get(id).filter(|_| !is_finished.load(Ordering::Relaxed))?;
            let result = match self.read_chunk(objects) {
                Err(error) if error.is_damage() => return None,
                result => result.map(|chunk| sender.send((*id, chunk)).is_ok()),
            };
            is_finished.fetch_or(!matches!(result, Ok(true)), Ordering::Relaxed);
            Some(result)
        });
        let mut are_sent = results.iter().map(|result| matches!(result, Some(Ok(true))));
        ids.retain(|_| are_sent.next() == Some(false));
        if results.iter().any(|result| matches!(result, Some(Ok(false)))) {
            ids.clear();
        }
        results.into_iter().flatten().try_for_each(|result| result.map(drop))
    }
}

impl Stores {
    /// Reads each chunk from the first store that has it intact, on threads that end with the receiver.
    pub(crate) fn spawn_chunk_reader(
        self: Arc<Self>,
        mut ids: Vec<ChunkId>,
    ) -> Receiver<(ChunkId, StoredChunk)> {
        let (sender, receiver) = sync_channel(CONCURRENT_READ_COUNT);
        let read_chunks = move || {
            (self.lower_thread_priority)();
            for store in &self.stores {
                if !ids.is_empty()
                    && let Err(error) = store.bucket.send_chunks(&mut ids, &sender)
                {
                    tracing::warn!(%error, "cannot read a snapshot from an object store");
                }
            }
        };
        // Without the thread, the peers send all chunks.
        std::thread::Builder::new().name("store-chunks".into()).spawn(read_chunks).ok();
        receiver
    }
}
