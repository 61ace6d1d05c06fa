//! The thread for the cryptography of handshakes.
//!
//! Each takes a key exchange and three signature operations, and many peers may connect at once. On
//! this thread they delay no established connection, and yield a busy core to the commit path.

use std::convert::Infallible;
use std::io;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

/// Dropping it ends the thread.
pub(crate) struct HandshakeThread {
    runtime: Handle,
    _stop: oneshot::Sender<Infallible>,
}

impl HandshakeThread {
    pub(crate) fn start(lower_thread_priority: fn()) -> io::Result<Self> {
        let (runtime, (stop, stopped)) =
            (Builder::new_current_thread().build()?, oneshot::channel());
        let thread = Self { runtime: runtime.handle().clone(), _stop: stop };
        std::thread::Builder::new().name("handshakes".into()).spawn(move || {
            lower_thread_priority();
            runtime.block_on(stopped).ok();
        })?;
        Ok(thread)
    }

    /// Dropping the future aborts `handshake`. Its socket stays registered with the network thread.
    pub(crate) async fn run_handshake<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(handshake, &self.runtime);
        tasks.join_next().await.expect("the set has one task")?
    }
}
