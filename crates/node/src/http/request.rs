//! What every request passes through, and the parsing of paths, queries and bodies.

use std::cell::RefCell;
use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, RawPathParams, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri, header};
use axum::response::{IntoResponse, Response};
use handoff_api::binary::BINARY_CONTENT_TYPE;
use handoff_api::{
    DEFAULT_PAGE_SIZE, ErrorCode, MAX_PAGE_SIZE, MAX_WAIT_MS, ParseAccountError, headers,
    parse_account,
};
use handoff_types::{AccountId, Hash};
use http_body_util::BodyExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tower::Service;

use super::response::HEADER_COUNT;
use super::routes::route_request;
use super::shares::{REQUEST_CLASS, RequestClass};
use super::{Api, Error, Result};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// This much of an oversized body is read and discarded, so that its sender gets the response.
const MAX_DISCARDED_BYTES: usize = 32 << 20;
/// Parse errors quote the input, which may be long.
const MAX_CAUSE_CHARACTERS: usize = 300;

pub(super) fn describe_invalid_input(name: &str, cause: impl Display) -> Error {
    let cause: String = cause.to_string().chars().take(MAX_CAUSE_CHARACTERS).collect();
    Error::new(ErrorCode::InvalidRequest, format!("invalid {name}: {cause}"))
}

/// The query parameters of all routes. The router refuses those that a route does not declare.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Query {
    pub from: Option<u64>,
    limit: Option<std::num::NonZeroU64>,
    wait_ms: Option<u64>,
    pub wait: Option<bool>,
    pub changed_from: Option<u32>,
    pub log_size: Option<u64>,
    pub min_position: Option<u64>,
    pub old_size: Option<std::num::NonZeroU64>,
    pub new_size: Option<u64>,
}

impl Query {
    fn parse_uri(uri: &Uri) -> Result<Self> {
        if uri.query().is_none() {
            return Ok(Self::default());
        }
        match axum::extract::Query::try_from_uri(uri) {
            Ok(query) => Ok(query.0),
            Err(rejection) => {
                let cause = std::error::Error::source(&rejection).unwrap_or(&rejection);
                Err(describe_invalid_input("query", cause))
            }
        }
    }

    pub fn get_page_size(&self) -> usize {
        self.get_limit(MAX_PAGE_SIZE)
    }

    pub fn get_limit(&self, max_limit: usize) -> usize {
        self.limit.map_or(DEFAULT_PAGE_SIZE, |limit| limit.get().min(max_limit as u64) as usize)
    }

    pub fn get_poll_timeout(&self) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(0).min(MAX_WAIT_MS))
    }
}

impl<S: Sync> FromRequestParts<S> for Query {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Self::parse_uri(&parts.uri)
    }
}

/// The only parameter of a route's path.
pub(super) struct PathParameter<T>(pub T);

impl<S: Send + Sync, T: FromStr<Err: Display>> FromRequestParts<S> for PathParameter<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let parameters = RawPathParams::from_request_parts(parts, state).await;
        let parameters = parameters.map_err(|cause| describe_invalid_input("path", cause))?;
        let (name, text) = parameters.iter().next().expect("the route has a parameter");
        text.parse().map(Self).map_err(|cause| describe_invalid_input(name, cause))
    }
}

/// An account in a path, as hex or in the checksummed form.
pub(super) struct PathAccount(pub AccountId);

impl FromStr for PathAccount {
    type Err = ParseAccountError;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        parse_account(text).map(Self)
    }
}

pub(super) async fn read_body(mut body: Body, max_bytes: usize) -> Result<Vec<u8>> {
    let declared_bytes = body.size_hint().lower().min(max_bytes as u64) as usize;
    let (mut bytes, mut received_bytes) = (Vec::with_capacity(declared_bytes), 0);
    let receive = async {
        while received_bytes <= MAX_DISCARDED_BYTES
            && let Some(frame) = body.frame().await
        {
            let frame = frame.map_err(|cause| describe_invalid_input("body", cause))?;
            let data = frame.into_data().unwrap_or_default();
            received_bytes += data.len();
            if received_bytes <= max_bytes {
                bytes.extend_from_slice(&data);
            }
        }
        Ok(())
    };
    let result = tokio::time::timeout(BODY_TIMEOUT, receive).await;
    if received_bytes > max_bytes {
        let message = format!("the body has more than the limit of {max_bytes} bytes");
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    let message = || format!("the body did not arrive within {BODY_TIMEOUT:?}");
    result.unwrap_or_else(|_| Err(Error::new(ErrorCode::RequestTimeout, message()))).map(|()| bytes)
}

/// Ignores a byte order mark and the content type. An error names the field.
pub(super) fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    serde_json::from_slice(bytes).map_err(|cause| {
        // Tracking the path allocates for each field, so only a failed parse is repeated with it.
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(
            bytes,
        )) {
            Err(cause_with_path) => describe_invalid_input("JSON body", cause_with_path),
            Ok(_) => describe_invalid_input("JSON body", cause),
        }
    })
}

pub(super) async fn refuse_route() -> Error {
    Error::new(ErrorCode::UnknownRoute, "no route has this path: /openapi.json lists the routes")
}

pub(super) async fn refuse_method(method: Method) -> Error {
    Error::new(ErrorCode::MethodNotAllowed, format!("this route does not accept {method}"))
}

/// Applies the limits and the checks that all routes share, before any body is read.
pub(super) async fn handle_request(
    api: &Arc<Api>,
    router: &Router,
    request: Request,
) -> Result<Response> {
    // Health checks and metrics never wait, and must work under overload.
    if !request.uri().path().starts_with("/v1/") {
        return Ok(Box::pin(router.clone().call(request)).await.into_response());
    }
    api.check_genesis_hash(request.headers())?;
    api.check_generation(request.headers())?;
    let query = Query::parse_uri(request.uri())?;
    let class = RequestClass::classify_request(request.method(), request.uri().path(), &query);
    let permit = api.shares.get_share(class).requests.acquire_permits(1);
    let _permit = permit.map_err(|error| api.add_retry_delay(class, error))?;
    if let Some(position) = query.min_position {
        Box::pin(api.wait_for_min_position(position)).await?;
    }
    Ok(REQUEST_CLASS.scope(class, route_request(api, router, request)).await)
}

/// Whether the header `name` selects the binary format. Every other value selects JSON.
pub(super) fn is_binary(map: &HeaderMap, name: HeaderName) -> bool {
    let expected = BINARY_CONTENT_TYPE.as_bytes();
    map.get(name).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(expected))
}

pub(super) fn parse_header<T: FromStr<Err: Display>>(
    map: &HeaderMap,
    name: &str,
) -> Result<Option<T>> {
    let parse_value = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).parse();
    map.get(name).map(parse_value).transpose().map_err(|cause| describe_invalid_input(name, cause))
}

pub(super) fn encode_hash_header(hash: Hash) -> HeaderValue {
    hash.to_string().try_into().expect("hex is a valid header value")
}

/// The responses of one block have the same numbers, so they share the allocations.
fn encode_numbers(numbers: [u64; 5]) -> [HeaderValue; 5] {
    thread_local! {
        static PREVIOUS: RefCell<Option<([u64; 5], [HeaderValue; 5])>> = const { RefCell::new(None) };
    }
    PREVIOUS.with_borrow_mut(|previous| {
        previous.take_if(|(previous_numbers, _)| *previous_numbers != numbers);
        previous.get_or_insert_with(|| (numbers, numbers.map(HeaderValue::from))).1.clone()
    })
}

impl Api {
    /// Refuses a request that is meant for another chain.
    fn check_genesis_hash(&self, map: &HeaderMap) -> Result<()> {
        if map.get(headers::GENESIS_HASH) == Some(&self.genesis_hash_header) {
            return Ok(());
        }
        let Some(expected) = parse_header::<Hash>(map, headers::GENESIS_HASH)? else {
            return Ok(());
        };
        let actual = self.node.genesis_hash;
        if actual != expected {
            let message = format!("this node has genesis hash {actual}, expected {expected}");
            return Err(Error::new(ErrorCode::WrongChain, message));
        }
        Ok(())
    }

    pub(super) fn insert_headers(&self, map: &mut HeaderMap) {
        let [generation, epoch, log_size, timestamp_ms] = self.node.read_replica_status(|status| {
            let (generation, epoch) = (status.lineage.get_number(), status.view.get_epoch());
            [generation, epoch.0, status.log_size, status.head.timestamp_ms]
        });
        let oldest_position = self.oldest_position.load(Ordering::Relaxed);
        let [generation, epoch, log_size, timestamp_ms, oldest_position] =
            encode_numbers([generation, epoch, log_size, timestamp_ms, oldest_position]);
        let values = [
            (const { HeaderName::from_static(headers::CHAIN_ID) }, self.chain_id_header.clone()),
            (
                const { HeaderName::from_static(headers::GENESIS_HASH) },
                self.genesis_hash_header.clone(),
            ),
            (const { HeaderName::from_static(headers::GENERATION) }, generation),
            (const { HeaderName::from_static(headers::LOCAL_EPOCH) }, epoch),
            (const { HeaderName::from_static(headers::LOG_SIZE) }, log_size),
            (const { HeaderName::from_static(headers::TIMESTAMP_MS) }, timestamp_ms),
            (const { HeaderName::from_static(headers::OLDEST_POSITION) }, oldest_position),
        ];
        map.reserve(HEADER_COUNT.saturating_sub(map.len()));
        map.extend(values);
        // A cached response about the present would bypass the read barrier.
        map.insert(header::CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
        map.insert(header::X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
    }
}
