//! Accepting connections, and closing those that make no progress.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, StatusCode, Version, header};
use axum::response::IntoResponse;
use handoff_api::MAX_WAIT_MS;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;
use tower::ServiceBuilder;

use super::memory::{Account, ReceiveBuffer};
use super::read_buffer::ReadMeter;
use super::request::handle_request;
use super::scheduler::{Executor, Schedule, StreamExecutor};
use super::socket::Socket;
use super::unread_body::UnreadBody;
use super::{Api, Error, Limit};
use crate::process::get_socket_limit;

/// A low limit on open files lowers this and [`MAX_REFUSED_CONNECTIONS`].
const MAX_CONNECTIONS: usize = 4096;
/// Connections above the limit, which get a 429 response except to health checks and metrics.
/// Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 256;
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
/// An executor reads no connection while this many of its HTTP/2 streams wait for their first poll.
/// Otherwise each connection would start all of its streams before any is charged for a response.
const MAX_UNSTARTED_STREAMS: usize = 1024;
/// Bounds the request head, and the read buffer of an HTTP/1.1 connection.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The unread request bodies that an HTTP/2 connection may buffer.
const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
/// A connection is closed after a whole period in which no request began. No request is this slow,
/// so this one rule covers idle clients, incomplete heads and clients that do not read.
const IDLE_PERIOD: Duration = Duration::from_millis(MAX_WAIT_MS + 15_000);
/// After an error such as a lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) async fn accept_connections(listener: TcpListener, router: Router, api: Arc<Api>) -> ! {
    let socket_limit = get_socket_limit();
    let max_refused = MAX_REFUSED_CONNECTIONS.min(socket_limit / 16);
    let max_connections = MAX_CONNECTIONS.min(socket_limit - max_refused);
    if max_connections < MAX_CONNECTIONS {
        tracing::warn!(max_connections, "the limit on open files restricts HTTP connections");
    }
    let connections = Limit::new("connections", max_connections);
    let refused_connections = Limit::new("refused connections", max_refused);
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (router, api) = (router.clone(), api.clone());
        let schedule = Schedule::new(api.scheduler.clone());
        if let Ok(permit) = connections.acquire_permits(1) {
            let connection = serve_connection(stream, schedule.clone(), router, api, None, permit);
            schedule.spawn_connection(Executor::Main, Box::pin(connection));
        } else if let Ok(permit) = refused_connections.acquire_permits(1) {
            let refusal = Some(Arc::new(connections.describe_overload()));
            let connection = serve_connection(stream, schedule, router, api, refusal, permit);
            tokio::spawn(tokio::time::timeout(REFUSED_CONNECTION_LIFETIME, connection));
        }
        // The open connections get a turn between two new ones.
        tokio::task::yield_now().await;
    }
}

/// Closes the account also if the connection's future is cancelled.
struct OpenConnection(Account);

impl Drop for OpenConnection {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// With a `refusal`, only health checks and metrics are served, and keep-alive is off.
async fn serve_connection(
    stream: TcpStream,
    schedule: Arc<Schedule>,
    router: Router,
    api: Arc<Api>,
    refusal: Option<Arc<Error>>,
    _permit: OwnedSemaphorePermit,
) {
    if stream.set_nodelay(true).is_err() {
        return;
    }
    let is_active = Arc::new(AtomicBool::new(false));
    let (activity, is_refused) = (is_active.clone(), refusal.is_some());
    let connection = OpenConnection(api.memory.open_account());
    let (admitted_account, admitting_api) = (connection.0.clone(), api.clone());
    let admit_request = move |request: Request<Body>| {
        let (account, api, mut router) =
            (admitted_account.clone(), admitting_api.clone(), router.clone());
        let is_exempt = |path: &str| path.starts_with("/health/") || path == "/metrics";
        // A refusal frees the body at once. The second check sees the responses of earlier streams.
        let request = match refusal.as_deref().filter(|_| !is_exempt(request.uri().path())) {
            Some(refusal) => Err(refusal.clone()),
            None => account.check_admission().map(|()| request),
        };
        async move {
            Ok::<_, Infallible>(match account.check_admission().and(request) {
                Ok(request) => handle_request(&api, &mut router, request).await.into_response(),
                Err(overload) => overload.into_response(),
            })
        }
    };
    // CORS is outside the admission, so that a page can read a 429 too. It answers preflight
    // requests itself, so it is inside the accounting.
    let cors = ServiceBuilder::new().option_layer(api.cors.clone());
    let service = cors.service_fn(admit_request);
    let receive_buffer = ReceiveBuffer::new(&connection.0, RECEIVE_WINDOW_BYTES as usize);
    let read_buffer = OpenConnection(api.read_buffers.open_account());
    let meter = ReadMeter::new(&read_buffer.0);
    let socket = Socket::new(stream, schedule.clone(), meter.clone());
    let (connection_account, request_api) = (connection.0.clone(), api.clone());
    let request_schedule = schedule.clone();
    let start_request = move |request: Request<Incoming>| {
        activity.store(true, Ordering::Relaxed);
        let (account, api) = (connection_account.clone(), request_api.clone());
        let is_http2 = request.version() == Version::HTTP_2;
        let meter = meter.clone();
        meter.start_request(is_http2);
        let previous_executor = request_schedule.get_executor();
        match *request.method() {
            Method::POST => request_schedule.record_submission(is_http2, Instant::now()),
            _ => request_schedule.record_read(Instant::now()),
        }
        let executor = request_schedule.get_executor();
        let token = is_http2.then(|| api.unstarted_streams[executor as usize].clone());
        let request_charge = account.charge_request(&request);
        let (mut request, unread_body) = UnreadBody::watch_request(request);
        if is_http2 {
            request = request.map(|body| receive_buffer.charge_body(body));
        }
        // The service is always ready.
        let handler = tower::Service::call(&mut service.clone(), request);
        async move {
            if !is_http2 && executor != previous_executor {
                // The handler is a part of the connection's task, which moves when it yields.
                tokio::task::yield_now().await;
            }
            drop(token);
            let _request_charge = request_charge;
            let mut response = handler.await.into_response();
            api.insert_headers(response.headers_mut());
            if response.status() == StatusCode::TOO_MANY_REQUESTS {
                api.node.metrics.overloaded_responses.inc();
            }
            let mut response = account.charge_response(response).await.into_response();
            if is_refused || meter.has_large_buffer() {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            unread_body.discard_bytes().await;
            meter.finish_request();
            Ok::<_, Infallible>(response)
        }
    };
    let service = service_fn(start_request);
    let wait_until_idle = async {
        sleep(IDLE_PERIOD).await;
        while is_active.swap(false, Ordering::Relaxed) {
            sleep(IDLE_PERIOD).await;
        }
    };
    let mut builder = Builder::new(StreamExecutor(schedule.clone()));
    builder.http1().max_buf_size(MAX_BUFFER_BYTES).header_read_timeout(None);
    builder.http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    builder.http2().initial_connection_window_size(RECEIVE_WINDOW_BYTES);
    // A client cancels the requests that it has hedged. By default, 20 cancellations that arrive
    // before their requests are accepted close the connection and fail all of its other requests.
    builder.http2().max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
    let mut serving = pin!(builder.serve_connection(TokioIo::new(socket), service));
    let serve_in_turn = poll_fn(|context| {
        let unstarted_streams = &api.unstarted_streams[schedule.get_executor() as usize];
        if Arc::strong_count(unstarted_streams) > MAX_UNSTARTED_STREAMS {
            // Those tasks are runnable, so they are ahead of this one in the run queue.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        serving.as_mut().poll(context)
    });
    tokio::select! {
        result = serve_in_turn => {
            if let Err(error) = result {
                tracing::debug!(%error, "an HTTP connection failed");
            }
        }
        () = wait_until_idle => {}
        () = connection.0.wait_for_eviction() => {
            tracing::debug!("closing the HTTP connection that holds the most memory");
        }
        () = read_buffer.0.wait_for_eviction() => {
            tracing::debug!("closing the HTTP connection that has the largest read buffer");
        }
    }
}
