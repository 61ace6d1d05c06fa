//! How an application's state is hashed, stored and restored.

use std::any::Any;
use std::sync::Arc;

use handoff_types::DecodeError;
use parking_lot::Mutex;

use super::load_state;
use crate::{Application, Chunk, ChunkId, Hashed, Storable};

/// The state has three parts: one [`Hashed`] value, and two [`crate::MerkleVector`]s, the queue and
/// the table. Either vector may stay empty. Anything else that the application holds must be derived
/// from these parts.
pub trait Persistence {
    /// Returns a copy that later execution does not change. It must take constant time.
    fn take_snapshot(&self) -> Box<dyn Application>;

    fn get_layout(&self) -> ApplicationLayout;

    /// Returns `None` if `id` is not a chunk of this state.
    fn get_chunk(&self, id: ChunkId) -> Option<Chunk>;

    /// Decodes the untrusted `bytes` of one of the application's chunks.
    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError>
    where
        Self: Sized;

    /// Returns `None` if `chunks` do not form a state. `earlier` is an earlier state of the same
    /// chain, whose derived data the result may share.
    fn restore_snapshot(chunks: ApplicationChunks, earlier: Option<&Self>) -> Option<Self>
    where
        Self: Sized;
}

/// The sizes of the parts of an application's state.
#[derive(Clone, Copy, Debug, Default)]
pub struct ApplicationLayout {
    pub queue_chunk_count: u32,
    /// The number of queue items that the application has consumed.
    pub queue_offset: usize,
    pub table_chunk_count: u32,
    /// The number of table items, from which a node estimates the cost of loading the state.
    pub table_length: usize,
}

/// The verified chunks of an application's state, in order.
pub struct ApplicationChunks {
    pub value: Chunk,
    pub queue: Vec<Chunk>,
    pub queue_offset: usize,
    pub table: Vec<Chunk>,
}

/// Keeps the hash of a value that consists of several modules' states. Clones share the cache.
///
/// Each field of `T` should be an `Arc` of an `Eq` type, so that comparing unchanged fields takes
/// constant time.
#[derive(Clone)]
pub struct ValueCache<T>(Arc<Mutex<Option<Arc<Hashed<T>>>>>);

impl<T> Default for ValueCache<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Storable + Eq> ValueCache<T> {
    /// Returns `value` as a chunk, which is not hashed again if the previous call had an equal value.
    pub fn get_chunk(&self, value: T) -> Chunk {
        let cached = self.0.lock().clone().filter(|cached| ***cached == value);
        let hashed = cached.unwrap_or_else(|| Hashed::new(value));
        *self.0.lock() = Some(hashed.clone());
        Chunk::from_value(&hashed)
    }
}

type RestoreFunction =
    fn(ApplicationChunks, Option<&dyn Application>) -> Option<Box<dyn Application>>;

/// The constructors of one application type, so that no state needs a type parameter.
#[derive(Clone, Copy)]
pub(crate) struct Restorer {
    pub decode_chunk: fn(ChunkId, &[u8]) -> Result<Chunk, DecodeError>,
    pub restore_snapshot: RestoreFunction,
}

impl Restorer {
    pub fn new<A: Application>() -> Self {
        Self {
            decode_chunk: |id, bytes| load_state(|| A::decode_chunk(id, bytes)),
            restore_snapshot: |chunks, earlier| {
                let earlier = earlier.and_then(|state| (state as &dyn Any).downcast_ref());
                Some(Box::new(A::restore_snapshot(chunks, earlier)?))
            },
        }
    }
}

impl Clone for Box<dyn Application> {
    fn clone(&self) -> Self {
        self.take_snapshot()
    }
}
