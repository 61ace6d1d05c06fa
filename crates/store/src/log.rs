//! A node's log in its stores: verified reads with failover, and the limits of queries.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use handoff_storage::{History, SUBTREE_LENGTH, Storage, StoreCatalog};
use handoff_types::{ChainId, Hash};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::bucket::Bucket;
use crate::catalog::NodeId;
use crate::error::Result;
use crate::stores::{Store, Task};
use crate::{StoreError, Stores};

const MAX_QUERIES: usize = 32;
/// A client needs no data to send many look-ups by id, so they leave the rest to other queries.
const MAX_ID_QUERIES: usize = MAX_QUERIES / 2;
/// Queries download at most this many whole subtrees at once, each of which takes about 40 MB.
const MAX_DOWNLOADS: usize = 2;
/// A query that exceeds it continues, so that its repetition finds the cache filled.
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// A query makes several requests in sequence, so a slower store may exceed [`QUERY_TIMEOUT`].
const MAX_NORMAL_LATENCY: Duration = Duration::from_millis(300);
const CACHE_BYTES: u64 = 64 << 20;
const MAX_PENDING_MERGES: usize = 1 << 18;

#[derive(Clone, Copy, Debug)]
pub struct LogSettings {
    pub chain_id: ChainId,
    /// Whether to merge the account indexes, without which a query visits each subtree's.
    pub merges_indexes: bool,
    /// Whether to download each subtree before it counts as published. A node that prunes does that
    /// before it deletes the subtree instead.
    pub verifies_publications: bool,
    /// A merged index has `2^fan_out_bits` children. Only tests change it.
    pub fan_out_bits: u32,
    pub restore_thread_count: usize,
}

impl LogSettings {
    pub fn new(chain_id: ChainId) -> Self {
        Self {
            chain_id,
            merges_indexes: true,
            verifies_publications: true,
            fan_out_bits: 6,
            restore_thread_count: 8,
        }
    }
}

#[derive(Clone)]
pub(crate) struct ByteWeighter;

impl quick_cache::Weighter<Hash, Bytes> for ByteWeighter {
    fn weight(&self, _: &Hash, bytes: &Bytes) -> u64 {
        bytes.len() as u64
    }
}

pub struct StoredLog {
    pub(crate) stores: Arc<Stores>,
    pub(crate) storage: Storage,
    pub(crate) history: History,
    pub(crate) catalog: StoreCatalog,
    pub(crate) settings: LogSettings,
    /// Verified headers, pages and groups, by the hash that verified them.
    pub(crate) cache: Cache<Hash, Bytes, ByteWeighter>,
    pub(crate) pending_merges: Mutex<BTreeSet<NodeId>>,
    queries: Arc<Semaphore>,
    id_queries: Arc<Semaphore>,
    pub(crate) downloads: Semaphore,
}

impl StoredLog {
    /// Reads no file and sends no request.
    pub fn new(stores: Arc<Stores>, storage: &Storage, settings: LogSettings) -> Self {
        Self {
            stores,
            storage: storage.clone(),
            history: storage.history.clone(),
            catalog: StoreCatalog::new(storage),
            settings,
            cache: Cache::with_weighter(4096, CACHE_BYTES, ByteWeighter),
            pending_merges: Mutex::default(),
            queries: Arc::new(Semaphore::new(MAX_QUERIES)),
            id_queries: Arc::new(Semaphore::new(MAX_ID_QUERIES)),
            downloads: Semaphore::new(MAX_DOWNLOADS),
        }
    }

    pub fn get_stores(&self) -> &Stores {
        &self.stores
    }

    /// Returns the permit that a query holds while it looks up ids.
    pub fn acquire_id_permit(&self) -> Result<OwnedSemaphorePermit> {
        self.id_queries.clone().try_acquire_owned().map_err(|_| StoreError::Overloaded)
    }

    /// Runs `query` on a thread of the stores, so that a slow store delays no other request.
    pub async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit =
            self.queries.clone().try_acquire_owned().map_err(|_| StoreError::Overloaded)?;
        let log = self.clone();
        let task = self.stores.get_runtime().spawn_blocking(move || {
            let _permit = permit;
            query(&log)
        });
        match tokio::time::timeout(QUERY_TIMEOUT, task).await {
            Ok(result) => {
                result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
            }
            Err(_) => Err(StoreError::Timeout { timeout_ms: QUERY_TIMEOUT.as_millis() }),
        }
    }

    pub(crate) fn schedule_merge(&self, node: NodeId) {
        let mut pending = self.pending_merges.lock();
        if self.settings.merges_indexes && pending.len() < MAX_PENDING_MERGES {
            pending.insert(node);
        }
    }

    /// Returns the first success of `read` on a store, and schedules the repair of `node` in each
    /// store that has damage. The stores that respond come first, and the slow ones last among those.
    pub(crate) fn read_any_store<T>(
        &self,
        node: NodeId,
        read: impl Fn(&Bucket) -> Result<T>,
    ) -> Result<T> {
        let mut stores: Vec<_> = self.stores.stores.iter().collect();
        stores.sort_by_cached_key(|Store { bucket, state }| {
            let latency = bucket.latency.lock().max(MAX_NORMAL_LATENCY);
            (state.lock().errors.contains_key(&Task::Verifier), latency)
        });
        let mut first_error = None;
        for store in stores {
            let error = match read(&store.bucket) {
                Ok(output) => return Ok(output),
                Err(error @ StoreError::Local(_)) => return Err(error),
                Err(error) => error,
            };
            if error.is_damage() && node.level == 0 {
                store.state.lock().record_damage(node.index);
            } else if error.is_damage() && !store.bucket.config.read_only {
                self.schedule_merge(node);
            } else if node.level == 0 {
                store.state.lock().record_suspicion(node.index);
            }
            first_error.get_or_insert(error);
        }
        Err(first_error.expect("there is at least one store"))
    }

    pub(crate) fn read_verified_range<T>(
        &self,
        node: NodeId,
        name: &str,
        range: Range<usize>,
        verify: impl Fn(Bytes) -> Option<T>,
    ) -> Result<T> {
        self.read_any_store(node, |bucket| {
            verify(bucket.read_range(name, range.clone())?)
                .ok_or_else(|| bucket.report_alteration(name))
        })
    }

    pub(crate) fn read_cached(
        &self,
        hash: Hash,
        read: impl FnOnce() -> Result<Bytes>,
    ) -> Result<Bytes> {
        match self.cache.get(&hash) {
            Some(bytes) => Ok(bytes),
            // A slice would keep the rest of its buffer in memory.
            None => read().inspect(|bytes| self.cache.insert(hash, Bytes::copy_from_slice(bytes))),
        }
    }

    /// Lists the maximal ranges of subtrees of which the history has every entry.
    pub(crate) fn list_local_subtrees(&self) -> Vec<Range<u64>> {
        let ranges = self.history.list_present().into_iter();
        let subtrees =
            ranges.map(|range| range.start.div_ceil(SUBTREE_LENGTH)..range.end / SUBTREE_LENGTH);
        subtrees.filter(|range| !range.is_empty()).collect()
    }
}
