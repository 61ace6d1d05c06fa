//! The signer's listener and its connections.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{AbortHandle, JoinSet};

use crate::channel::{Stream, limit_time, read_message, write_frame};
use crate::lease::ConnectionId;
use crate::protocol::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Response};
use crate::workers::{Reply, Workers};
use crate::{Credentials, SigningService};

/// Past either limit, the oldest one is closed.
const MAX_HANDSHAKES: usize = 256;
const MAX_CONNECTIONS: usize = 8;
/// The signer reads no further request while this many bytes await their response. A request counts
/// as at least [`MIN_REQUEST_COST_BYTES`], so there are at most 128.
const MAX_QUEUED_BYTES: usize = 2 * MAX_REQUEST_BYTES;
const MIN_REQUEST_COST_BYTES: usize = MAX_QUEUED_BYTES / 128;
/// A node sends five heartbeats a second.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);

/// What the tasks of all connections share.
#[derive(Clone)]
struct Context {
    service: Arc<SigningService>,
    workers: Workers,
    budget: Arc<Semaphore>,
}

/// Frees the connection's lease when its task ends or is aborted.
struct DisconnectionGuard<'a>(&'a Workers, ConnectionId);

impl Drop for DisconnectionGuard<'_> {
    fn drop(&mut self) {
        self.0.post_disconnection(self.1);
    }
}

/// Lets one line through in each [`MIN_LOG_INTERVAL`].
#[derive(Default)]
pub(crate) struct LogLimiter(Option<Instant>);

impl LogLimiter {
    pub fn try_start_line(&mut self) -> bool {
        self.0.take_if(|logged_at| logged_at.elapsed() >= MIN_LOG_INTERVAL);
        let is_due = self.0.is_none();
        self.0.get_or_insert_with(Instant::now);
        is_due
    }
}

async fn serve_connection(
    stream: Stream,
    (connection, address): (ConnectionId, SocketAddr),
    Context { service, workers, budget }: Context,
) {
    tracing::info!(%address, "a node connected");
    let _guard = DisconnectionGuard(&workers, connection);
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (sender, mut responses) = mpsc::unbounded_channel();
    let read_requests = async {
        loop {
            let frame = read_message(&mut reader, MAX_REQUEST_BYTES);
            let (request_id, request, size) = limit_time(IDLE_TIMEOUT, "request", frame).await?;
            let (received_at, cost) = (Instant::now(), size.max(MIN_REQUEST_COST_BYTES) as u32);
            let permit = budget.clone().acquire_many_owned(cost).await;
            let permit = permit.expect("the semaphore is never closed");
            let reply =
                Reply { connection, request_id, received_at, sender: sender.clone(), permit };
            match request {
                Some(request) => workers.post_request(request, reply),
                None => {
                    service.metrics.unknown_requests.inc();
                    let cause = "the request is of a later protocol version: upgrade the signer";
                    reply.send_response(Response::Refused(cause.into()));
                }
            }
        }
    };
    let write_responses = async {
        let mut log_limiter = LogLimiter::default();
        loop {
            let (request_id, response, _permit) = responses.recv().await.expect("a sender remains");
            if let Response::Refused(cause) = &response
                && log_limiter.try_start_line()
            {
                tracing::warn!(%address, cause, "refused a request");
            }
            let body = (request_id, response);
            let write = write_frame(&mut writer, &body, MAX_RESPONSE_BYTES);
            limit_time(IDLE_TIMEOUT, "capacity for a response", write).await?;
        }
    };
    let Err(error): io::Result<Infallible> = tokio::select! {
        result = read_requests => result,
        result = write_responses => result,
    };
    tracing::warn!(%address, %error, "a node disconnected");
}

fn add_limited_task(tasks: &mut VecDeque<AbortHandle>, task: AbortHandle, max_count: usize) {
    tasks.retain(|task| !task.is_finished());
    tasks.push_back(task);
    tasks.drain(..tasks.len().saturating_sub(max_count)).for_each(|oldest| oldest.abort());
}

/// Handles the nodes that connect to `listener`. Returns only if the record cannot be written.
pub async fn serve_nodes(
    listener: TcpListener,
    credentials: Credentials,
    service: Arc<SigningService>,
) -> io::Error {
    let (mut threads, mut handshakes, mut connections) =
        (JoinSet::new(), JoinSet::new(), JoinSet::new());
    let (mut handshake_order, mut connection_order) = Default::default();
    let context = Context {
        workers: Workers::start(service.clone(), &mut threads),
        service,
        budget: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
    };
    let credentials = Arc::new(credentials);
    let (mut log_limiter, mut connection_count) = (LogLimiter::default(), 0);
    loop {
        tokio::select! {
            Some(result) = threads.join_next() => {
                let error = result.unwrap_or_else(|panic| Err(io::Error::other(panic))).err();
                return error.expect("a worker runs while its queue has a sender");
            }
            accepted = listener.accept() => match accepted {
                Ok((socket, address)) => {
                    let credentials = credentials.clone();
                    let handshake = async move { (credentials.accept(socket).await, address) };
                    let task = handshakes.spawn(handshake);
                    add_limited_task(&mut handshake_order, task, MAX_HANDSHAKES);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some(handshake) = handshakes.join_next() => match handshake {
                Ok((Ok(stream), address)) => {
                    connection_count += 1;
                    let peer = (connection_count, address);
                    let task = connections.spawn(serve_connection(stream, peer, context.clone()));
                    add_limited_task(&mut connection_order, task, MAX_CONNECTIONS);
                }
                Ok((Err(error), address)) => {
                    context.service.metrics.refused_connections.inc();
                    if log_limiter.try_start_line() {
                        tracing::warn!(%address, %error, "refused a connection");
                    }
                }
                Err(_) => {}
            },
            Some(_) = connections.join_next() => {}
        }
    }
}
