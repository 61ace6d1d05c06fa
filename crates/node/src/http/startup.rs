//! The HTTP ports of processes without a chain: a node that waits for its remote signer, and that signer.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderValue;
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{ErrorCode, Health, headers};
use handoff_remote_signer::{RemoteSigner, SigningService};
use handoff_types::Genesis;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use super::Limit;
use super::request::encode_hash_header;
use super::response::Error;
use crate::metrics::CONTENT_TYPE;

/// A further connection is closed at once.
const MAX_CONNECTIONS: usize = 256;
const CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Responds to one request on each connection, until it is dropped. Its connections end with the runtime.
async fn serve_requests(listener: TcpListener, build_router: impl Fn() -> Router) -> Infallible {
    let connections = Limit::new("connections", MAX_CONNECTIONS);
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let Ok(permit) = connections.acquire_permits(1) else { continue };
        let service = TowerToHyperService::new(build_router());
        tokio::spawn(async move {
            let (_permit, mut builder) = (permit, Builder::new(TokioExecutor::new()));
            builder.http1().keep_alive(false);
            let connection = builder.serve_connection(TokioIo::new(stream), service);
            tokio::time::timeout(CONNECTION_LIFETIME, connection).await.ok();
        });
    }
}

/// The caller's runtime must have no other work, since a scrape waits for the signer's disk.
pub(crate) async fn serve_signer_metrics(
    listener: TcpListener,
    service: Arc<SigningService>,
) -> Infallible {
    let respond =
        move || async move { ([("content-type", CONTENT_TYPE)], service.encode_metrics()) };
    let router = Router::new().route("/metrics", get(respond));
    serve_requests(listener, || router.clone()).await
}

/// The node is live, and everything else is stale.
pub(crate) async fn serve_without_keys(
    listener: TcpListener,
    genesis: &Genesis,
    signer: &RemoteSigner,
) -> io::Result<Infallible> {
    let chain_id = genesis.spec.get_chain_id().to_string();
    let chain_id = HeaderValue::try_from(chain_id).map_err(io::Error::other)?;
    let genesis_hash = encode_hash_header(genesis.compute_hash());
    let build_router = || {
        let cause = signer.get_status().fault.unwrap_or_else(|| "it has sent no keys yet".into());
        let error = Error::new(ErrorCode::Stale, format!("waiting for the signer: {cause}"));
        let headers = [
            (headers::CHAIN_ID, chain_id.clone()),
            (headers::GENESIS_HASH, genesis_hash.clone()),
            // Every response has these headers, but this node has loaded no state yet.
            (headers::GENERATION, 0.into()),
            (headers::LOCAL_EPOCH, 0.into()),
            (headers::LOG_SIZE, 0.into()),
            (headers::TIMESTAMP_MS, 0.into()),
            (headers::OLDEST_POSITION, 0.into()),
            ("cache-control", HeaderValue::from_static("no-store")),
        ];
        Router::new().fallback((headers.clone(), error)).route(
            "/health/live",
            get(move || async move { (headers, Json(Health { status: "live".into() })) }),
        )
    };
    Ok(serve_requests(listener, build_router).await)
}
