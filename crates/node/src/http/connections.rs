//! Accepting connections, and closing those that make no progress.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Request, StatusCode, Version, header};
use axum::middleware::{self, Next};
use axum::response::IntoResponse;
use handoff_api::MAX_WAIT_MS;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;
use tower::ServiceBuilder;

use super::memory::{Account, ReceiveBuffer};
use super::read_buffer::{MeteredReader, ReadMeter};
use super::unread_body::UnreadBody;
use super::{Api, Limit};
use crate::process::get_socket_limit;

/// A low limit on open files lowers this and [`MAX_REFUSED_CONNECTIONS`].
const MAX_CONNECTIONS: usize = 4096;
/// Connections above the limit, which get a 429 response except to health checks and metrics.
/// Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 256;
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
/// No connection is read while this many HTTP/2 streams wait for the first poll of their tasks.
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
    let overload = connections.describe_overload();
    let restrict_request = move |request: Request<Body>, next: Next| {
        let (path, overload) = (request.uri().path(), overload.clone());
        let is_exempt = path.starts_with("/health/") || path == "/metrics";
        async move {
            let result = if is_exempt { Ok(next.run(request).await) } else { Err(overload) };
            ([("connection", "close")], result)
        }
    };
    let refusal = router.clone().layer(middleware::from_fn(restrict_request));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        if let Ok(permit) = connections.acquire_permits(1) {
            tokio::spawn(serve_connection(stream, router.clone(), api.clone(), permit));
        } else if let Ok(permit) = refused_connections.acquire_permits(1) {
            let connection = serve_connection(stream, refusal.clone(), api.clone(), permit);
            tokio::spawn(tokio::time::timeout(REFUSED_CONNECTION_LIFETIME, connection));
        }
    }
}

/// Closes the account also if the connection's future is cancelled.
struct OpenConnection(Account);

impl Drop for OpenConnection {
    fn drop(&mut self) {
        self.0.close();
    }
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    api: Arc<Api>,
    _permit: OwnedSemaphorePermit,
) {
    if stream.set_nodelay(true).is_err() {
        return;
    }
    let is_active = Arc::new(AtomicBool::new(false));
    let (service, activity) = (TowerToHyperService::new(router), is_active.clone());
    let connection = OpenConnection(api.memory.open_account());
    let admitted_account = connection.0.clone();
    let admit_request = move |request: Request<Body>| {
        let account = admitted_account.clone();
        // A refusal frees the body at once. The second check sees the responses of earlier streams.
        let handler = account.check_admission().map(|()| service.call(request));
        async move {
            Ok::<_, Infallible>(match account.check_admission().and(handler) {
                Ok(handler) => handler.await.into_response(),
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
    let (reader, writer) = stream.into_split();
    let stream = tokio::io::join(MeteredReader { reader, meter: meter.clone() }, writer);
    let (connection_account, request_api) = (connection.0.clone(), api.clone());
    let handle_request = move |request: Request<Incoming>| {
        activity.store(true, Ordering::Relaxed);
        let (account, api) = (connection_account.clone(), request_api.clone());
        let is_http2 = request.version() == Version::HTTP_2;
        let meter = meter.clone();
        meter.start_request(is_http2);
        let token = is_http2.then(|| api.unstarted_streams.clone());
        let request_charge = account.charge_request(&request);
        let (mut request, unread_body) = UnreadBody::watch_request(request);
        if is_http2 {
            request = request.map(|body| receive_buffer.charge_body(body));
        }
        // The service is always ready.
        let handler = tower::Service::call(&mut service.clone(), request);
        async move {
            drop(token);
            let _request_charge = request_charge;
            let mut response = handler.await.into_response();
            api.insert_headers(response.headers_mut());
            if response.status() == StatusCode::TOO_MANY_REQUESTS {
                api.node.metrics.overloaded_responses.inc();
            }
            let mut response = account.charge_response(response).await.into_response();
            if meter.has_large_buffer() {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            unread_body.discard_bytes().await;
            meter.finish_request();
            Ok::<_, Infallible>(response)
        }
    };
    let service = service_fn(handle_request);
    let wait_until_idle = async {
        sleep(IDLE_PERIOD).await;
        while is_active.swap(false, Ordering::Relaxed) {
            sleep(IDLE_PERIOD).await;
        }
    };
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_BUFFER_BYTES).header_read_timeout(None);
    builder.http2().max_concurrent_streams(MAX_STREAMS_PER_CONNECTION);
    builder.http2().initial_connection_window_size(RECEIVE_WINDOW_BYTES);
    // A client cancels the requests that it has hedged. By default, 20 cancellations that arrive
    // before their requests are accepted close the connection and fail all of its other requests.
    builder.http2().max_pending_accept_reset_streams(MAX_STREAMS_PER_CONNECTION as usize);
    let mut serving = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let serve_in_turn = poll_fn(|context| {
        if Arc::strong_count(&api.unstarted_streams) > MAX_UNSTARTED_STREAMS {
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
