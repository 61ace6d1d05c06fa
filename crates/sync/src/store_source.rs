//! Reading the chunks that a download lacks from the snapshot in an object store.
//!
//! That snapshot is up to a day old, so its chunks count like those of an old local state: the peers
//! send the differences, and the result is verified against the offered manifest. The store begins at
//! the last chunk and the peers at the first, so a slow or failed store delays nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};

use handoff_chain::{ChunkId, ChunkVersion, SnapshotBuilder, SnapshotError, StoredChunk};

use crate::ObjectStores;
use crate::worker_pool::WorkerPool;

/// With fewer chunks to fetch, the peers finish before a store has responded.
const MIN_CHUNK_COUNT: usize = 64;
const MAX_DECODING_COUNT: usize = 64;

pub struct StoreSource {
    /// `None` once the stores have finished, or have reached the peers.
    chunks: Option<Receiver<(ChunkId, StoredChunk)>>,
    pool: WorkerPool<(ChunkId, Result<ChunkVersion, SnapshotError>)>,
    /// The chunks that the builder has got from a store.
    pub read_ids: BTreeSet<ChunkId>,
}

fn is_absent(builder: &SnapshotBuilder, id: ChunkId) -> bool {
    !builder.has_chunk(id) && builder.find_outdated_height(id).is_none()
}

impl StoreSource {
    pub fn new(
        stores: Option<Arc<dyn ObjectStores>>,
        builder: &SnapshotBuilder,
        thread_count: usize,
    ) -> Self {
        let mut ids =
            Vec::from_iter(builder.iter_missing_chunks().filter(|id| {
                matches!(id, ChunkId::ApplicationTable(_)) && is_absent(builder, *id)
            }));
        ids.reverse();
        let chunks =
            stores.filter(|_| ids.len() >= MIN_CHUNK_COUNT).map(|stores| stores.read_chunks(ids));
        let pool =
            WorkerPool::new("stored-chunks", if chunks.is_some() { thread_count } else { 0 });
        Self { chunks, pool, read_ids: BTreeSet::new() }
    }

    pub fn is_active(&self) -> bool {
        self.chunks.is_some() || self.pool.count_pending() > 0
    }

    /// Gives `builder` the chunks that have arrived.
    pub fn collect_chunks(&mut self, builder: &mut SnapshotBuilder) {
        while self.pool.count_pending() < MAX_DECODING_COUNT
            && let Some(chunks) = &self.chunks
        {
            match chunks.try_recv() {
                Ok((id, chunk)) if is_absent(builder, id) => {
                    let verifier = builder.create_verifier(id);
                    self.pool.submit_job(move || {
                        (id, verifier.and_then(|verifier| verifier.decode_unverified(&chunk)))
                    });
                }
                Err(TryRecvError::Empty) => break,
                _ => self.chunks = None,
            }
        }
        while let Some((id, result)) = self.pool.take_result() {
            match result {
                Ok(chunk) if is_absent(builder, id) => {
                    builder.insert_chunk(chunk);
                    self.read_ids.insert(id);
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(?id, %error, "discarding a chunk from a store"),
            }
        }
    }
}
