//! Opens the TCP connections to a node. Those to an `https` URL follow `HTTPS_PROXY` and `NO_PROXY`.

use std::time::Duration;

use hyper::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower::ServiceExt;
use tower::util::BoxCloneSyncService;

use crate::ClientError;
use crate::node::TransportError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type Connector = BoxCloneSyncService<Uri, TokioIo<TcpStream>, TransportError>;

fn read_variable(name: &str) -> String {
    std::env::var(name).or_else(|_| std::env::var(name.to_lowercase())).unwrap_or_default()
}

fn find_proxy(url: &str) -> Result<Option<Intercept>, ClientError> {
    let Some(uri) = url.parse::<Uri>().ok().filter(|uri| uri.scheme_str() == Some("https")) else {
        return Ok(None);
    };
    let builder =
        Matcher::builder().https(read_variable("HTTPS_PROXY")).no(read_variable("NO_PROXY"));
    match builder.build_strict().map_err(|_| ClientError::InvalidProxy)?.intercept(&uri) {
        Some(proxy) if proxy.uri().scheme_str() != Some("http") => Err(ClientError::InvalidProxy),
        proxy => Ok(proxy),
    }
}

pub(crate) fn build_connector(url: &str) -> Result<Connector, ClientError> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.enforce_http(false);
    let Some(proxy) = find_proxy(url)? else {
        return Ok(Connector::new(connector.map_err(TransportError::from)));
    };
    let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
    if let Some(authorization) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(authorization.clone());
    }
    Ok(Connector::new(tunnel.map_err(TransportError::from)))
}
