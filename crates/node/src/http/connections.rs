//! Accepting connections, and closing those that make no progress.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::ready;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use handoff_api::MAX_WAIT_MS;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::futures::Notified;
use tokio::time::sleep;
use tower::{Layer, Service};

use super::memory::{Account, ReceiveBuffer};
use super::read_buffer::ReadMeter;
use super::request::handle_request;
use super::scheduler::{Executor, Schedule, StreamExecutor};
use super::socket::Socket;
use super::unread_body::UnreadBody;
use super::{Api, Error, Limit, Result};
use crate::process::get_socket_limit;

/// A low limit on open files lowers this and [`MAX_REFUSED_CONNECTIONS`].
const MAX_CONNECTIONS: usize = 4096;
/// Connections above the limit, which get a 429 response except to health checks and metrics.
/// Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 256;
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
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
            let refusal = Some(connections.describe_overload());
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

/// What the requests of one connection share.
struct Connection {
    api: Arc<Api>,
    router: Router,
    account: Account,
    meter: ReadMeter,
    /// If it is set, only health checks and metrics are served, and keep-alive is off.
    refusal: Option<Error>,
}

impl Connection {
    /// A refusal keeps the head for CORS, and frees the body at once.
    fn admit_request(&self, request: &mut Request<Body>) -> Result<()> {
        let path = request.uri().path();
        let result = match &self.refusal {
            Some(refusal) if !path.starts_with("/health/") && path != "/metrics" => {
                Err(refusal.clone())
            }
            _ => self.account.check_admission(),
        };
        result.inspect_err(|_| *request.body_mut() = Body::empty())
    }

    async fn respond_to_request(&self, request: Request<Body>, admission: Result<()>) -> Response {
        // This second check sees the responses of earlier streams.
        match admission.and_then(|()| self.account.check_admission()) {
            Ok(()) => handle_request(&self.api, &self.router, request).await.into_response(),
            Err(overload) => overload.into_response(),
        }
    }

    /// Runs in the connection's task. With HTTP/2, the result runs in a task of its own.
    fn start_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        schedule: &Schedule,
        receive_buffer: &ReceiveBuffer,
    ) -> impl Future<Output = std::result::Result<Response, Infallible>> + use<> {
        let is_http2 = request.version() == Version::HTTP_2;
        self.meter.start_request(is_http2);
        let previous_executor = schedule.get_executor();
        match *request.method() {
            Method::POST => schedule.record_submission(is_http2, Instant::now()),
            _ => schedule.record_read(Instant::now()),
        }
        let executor = schedule.get_executor();
        let token = is_http2.then(|| self.api.unstarted_streams[executor as usize].add_stream());
        let request_charge = self.account.charge_request(&request);
        let (mut request, unread_body) = UnreadBody::watch_request(request);
        if is_http2 {
            request = request.map(|body| receive_buffer.charge_body(body));
        }
        let admission = self.admit_request(&mut request);
        // hyper and tokio move the future several times.
        Box::pin(async move {
            if !is_http2 && executor != previous_executor {
                // The handler is a part of the connection's task, which moves when it yields.
                tokio::task::yield_now().await;
            }
            drop(token);
            let _request_charge = request_charge;
            let response = match &self.api.cors {
                // CORS is outside the admission, so that a page can read a 429 too. It responds
                // preflight requests itself, so it is inside the accounting.
                Some(cors) => {
                    let respond = |request| {
                        self.respond_to_request(request, admission.clone()).map(Ok::<_, Infallible>)
                    };
                    let mut service = cors.layer(tower::service_fn(respond));
                    Box::pin(service.call(request)).await.into_response()
                }
                None => self.respond_to_request(request, admission).await,
            };
            let response = self.finish_response(response).await;
            unread_body.discard_bytes().await;
            self.meter.finish_request();
            Ok(response)
        })
    }

    async fn finish_response(&self, mut response: Response) -> Response {
        self.api.insert_headers(response.headers_mut());
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            self.api.node.metrics.overloaded_responses.inc();
        }
        let mut response = self.account.charge_response(response).await.into_response();
        if self.refusal.is_some() || self.meter.has_large_buffer() {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

async fn serve_connection(
    stream: TcpStream,
    schedule: Arc<Schedule>,
    router: Router,
    api: Arc<Api>,
    refusal: Option<Error>,
    _permit: OwnedSemaphorePermit,
) {
    if stream.set_nodelay(true).is_err() {
        return;
    }
    let is_active = Arc::new(AtomicBool::new(false));
    let activity = is_active.clone();
    let connection = OpenConnection(api.memory.open_account());
    let receive_buffer = ReceiveBuffer::new(&connection.0, RECEIVE_WINDOW_BYTES as usize);
    let read_buffer = OpenConnection(api.read_buffers.open_account());
    let meter = ReadMeter::new(&read_buffer.0);
    let socket = Socket::new(stream, schedule.clone(), meter.clone());
    let (account, schedule_copy) = (connection.0.clone(), schedule.clone());
    let shared = Arc::new(Connection { api: api.clone(), router, account, meter, refusal });
    let service = service_fn(move |request: Request<Incoming>| {
        activity.store(true, Ordering::Relaxed);
        shared.clone().start_request(request, &schedule_copy, &receive_buffer)
    });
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
    let mut progress = pin!(None::<Notified>);
    let serve_in_turn = poll_fn(|context| {
        loop {
            if let Some(progress) = progress.as_mut().as_pin_mut() {
                ready!(progress.poll(context));
            }
            progress.set(api.unstarted_streams[schedule.get_executor() as usize].check_limit());
            if progress.is_none() {
                break;
            }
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
