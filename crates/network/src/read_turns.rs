//! Limits how long observers and flooding validators delay the other connections.
//!
//! The cost of a read follows its number of messages, which the peer chooses. So these connections
//! share one turn for each round of the network thread, and their sources get it in rotation.

use std::hash::{BuildHasher, RandomState};

use handoff_types::PeerSource;
use tokio::sync::{Mutex, MutexGuard};

/// Sources share this many queues by a keyed hash.
const QUEUE_COUNT: usize = 256;

/// Tokio's mutex serves its waiters in order. A connection waits in at most one queue.
pub(crate) struct ReadTurns {
    seed: RandomState,
    source_queues: Vec<Mutex<()>>,
    shared_queue: Mutex<()>,
}

impl ReadTurns {
    pub(crate) fn new() -> Self {
        let source_queues = (0..QUEUE_COUNT).map(|_| Mutex::new(())).collect();
        Self { seed: RandomState::new(), source_queues, shared_queue: Mutex::new(()) }
    }

    /// The turn lasts until the guards are dropped.
    pub(crate) async fn acquire_turn(&self, source: Option<PeerSource>) -> [MutexGuard<'_, ()>; 2] {
        let source_queue = &self.source_queues[self.seed.hash_one(source) as usize % QUEUE_COUNT];
        [source_queue.lock().await, self.shared_queue.lock().await]
    }
}
