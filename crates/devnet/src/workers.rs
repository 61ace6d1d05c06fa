//! The threads that send a load's requests.

use anyhow::Result;
use handoff_client::Client;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Network;

/// A request costs its thread 50 to 100 µs. Threads that share a client mostly wait for its locks.
const REQUEST_RATE_PER_WORKER: f64 = 7000.0;
const MAX_WORKER_COUNT: usize = 32;

/// A generator that is behind its schedule hands over its requests after this many transfers.
const MAX_QUEUED_TRANSFER_COUNT: usize = 256;

struct Worker {
    handle: Handle,
    client: Client,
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
fn start_workers(network: &Network, request_rate: f64) -> Result<Vec<Worker>> {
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

/// Assigns requests to the workers in turn. Those of one timer tick reach a worker together, since a
/// wake-up for each would cost more than the request.
pub(crate) struct Dispatcher<T> {
    /// Each worker, with the requests that it has yet to get.
    queues: Vec<(Worker, Vec<T>)>,
    next_index: usize,
    queued_transfer_count: usize,
}

impl<T: Send + 'static> Dispatcher<T> {
    pub fn start(network: &Network, request_rate: f64) -> Result<Self> {
        let workers = start_workers(network, request_rate)?.into_iter();
        let queues = workers.map(|worker| (worker, Vec::new())).collect();
        Ok(Self { queues, next_index: 0, queued_transfer_count: 0 })
    }

    /// Returns whether [`Dispatcher::spawn_requests`] is due.
    pub fn add_request(&mut self, request: T, transfer_count: usize) -> bool {
        self.queues[self.next_index].1.push(request);
        self.next_index = (self.next_index + 1) % self.queues.len();
        self.queued_transfer_count += transfer_count;
        self.queues.len() == 1 || self.queued_transfer_count >= MAX_QUEUED_TRANSFER_COUNT
    }

    /// Runs `send_request` for each queued request, in a task of its own.
    pub fn spawn_requests<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        send_request: &(impl Fn(Client, T) -> F + Clone + Send + 'static),
    ) {
        self.queued_transfer_count = 0;
        for (Worker { handle, client, .. }, requests) in &mut self.queues {
            if requests.len() > 1 {
                let (client, send_request) = (client.clone(), send_request.clone());
                let requests = std::mem::take(requests);
                handle.spawn(async move {
                    for request in requests {
                        tokio::spawn(send_request(client.clone(), request));
                    }
                });
            } else if let Some(request) = requests.pop() {
                handle.spawn(send_request(client.clone(), request));
            }
        }
    }
}
