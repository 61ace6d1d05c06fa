//! The thread for the cryptography of handshakes.
//!
//! Each takes a key exchange and three signature operations, and many peers may connect at once. On
//! this thread they delay no established connection, and yield a busy core to the commit path.
//!
//! While CPU time is short, that thread can get too little to finish any. Validators would then relay
//! each other's messages, which costs far more. So after a late one, the network thread takes over.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use handoff_types::PeerSource;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

const ESCALATION_DURATION: Duration = Duration::from_secs(30);

/// Dropping it ends the thread.
pub(crate) struct HandshakeThread {
    runtime: Handle,
    /// When a handshake with a listed peer was last late, for each such address.
    late_sources: Mutex<HashMap<PeerSource, Instant>>,
    _stop: oneshot::Sender<Infallible>,
}

impl HandshakeThread {
    pub(crate) fn start(lower_thread_priority: fn()) -> io::Result<Self> {
        let (runtime, (stop, stopped)) =
            (Builder::new_current_thread().build()?, oneshot::channel());
        let thread =
            Self { runtime: runtime.handle().clone(), late_sources: Mutex::default(), _stop: stop };
        std::thread::Builder::new().name("handshakes".into()).spawn(move || {
            lower_thread_priority();
            runtime.block_on(stopped).ok();
        })?;
        Ok(thread)
    }

    /// Call this only for a listed peer, so that unlisted peers cannot raise the priority of their handshakes.
    pub(crate) fn record_late_handshake(&self, source: PeerSource) {
        let mut late_sources = self.late_sources.lock();
        late_sources.retain(|_, late_at| late_at.elapsed() < ESCALATION_DURATION);
        late_sources.insert(source, Instant::now());
    }

    /// Dropping the future aborts `handshake`. Its socket stays registered with the network thread.
    pub(crate) async fn run_handshake<T: Send + 'static>(
        &self,
        source: PeerSource,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let late_at = self.late_sources.lock().get(&source).copied();
        if late_at.is_some_and(|time| time.elapsed() < ESCALATION_DURATION) {
            return handshake.await;
        }
        let mut tasks = JoinSet::new();
        tasks.spawn_on(handshake, &self.runtime);
        tasks.join_next().await.expect("the set has one task")?
    }
}
