//! The threads that send a load's requests.

use anyhow::Result;
use handoff_client::Client;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Network;

/// A request costs its thread 50 to 100 µs. Threads that share a client mostly wait for its locks.
const REQUEST_RATE_PER_WORKER: f64 = 7000.0;
const MAX_WORKER_COUNT: usize = 32;

pub(crate) struct Worker {
    pub handle: Handle,
    pub client: Client,
    /// `None` for the caller's runtime.
    runtime: Option<Runtime>,
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// A low `request_rate` uses the caller's runtime and the network's client. A higher one is divided
/// among threads, each with a client of its own.
pub(crate) fn start_workers(network: &Network, request_rate: f64) -> Result<Vec<Worker>> {
    let count = ((request_rate / REQUEST_RATE_PER_WORKER).ceil() as usize).min(MAX_WORKER_COUNT);
    if count <= 1 {
        let (handle, client) = (Handle::current(), network.client.clone());
        return Ok(vec![Worker { handle, client, runtime: None }]);
    }
    let start_worker = |_| {
        let client = network.add_client()?;
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("load").enable_all().build()?;
        Ok(Worker { handle: runtime.handle().clone(), client, runtime: Some(runtime) })
    };
    (0..count).map(start_worker).collect()
}
