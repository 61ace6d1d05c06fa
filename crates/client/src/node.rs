//! One method for each route of one node, over persistent connections. No call is retried.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{FutureExt, OptionFuture};
use handoff_api::binary::{BINARY_CONTENT_TYPE, BinaryLogPage, decode_results, encode_batch};
use handoff_api::{
    AccountEntries, AccountInfo, ApiError, BalanceInfo, BalanceProofInfo, BatchItem,
    COMMIT_TIMEOUT_MS, CheckpointInfo, Commit, Cursor, Entry, EpochInfo, EpochTranscript,
    EpochWeights, ErrorCode, HandoffPage, Health, LatencySamples, LogPage, NextValidators,
    Participation, ReceiptInfo, ReceiptPage, Status, TransactionStatus, headers,
};
use handoff_types::{
    AccountId, Epoch, Genesis, Hash, Position, Transaction, TransactionId, decode,
};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{HeaderMap, Method, Request, Response};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::Semaphore;

use crate::ClientError;
use crate::alternatives::PROBE_TIMEOUT;
use crate::chain_check::ChainCheck;
use crate::connector::{Connector, build_connector};
use crate::endpoint::Endpoint;
use crate::id_check::{IdCheck, compare_ids};

/// Longer than the server's longest wait, not counting a long poll.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_millis(COMMIT_TIMEOUT_MS + 5000);
/// Shorter than the server's, so that no request races with the server's close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// An HTTP/2 connection with calls in flight is replaced after twice this much silence.
const PING_INTERVAL: Duration = Duration::from_secs(3);
/// Further calls wait for their turn before their timeout starts. It is below the server's limit of
/// HTTP/2 streams, past which requests would queue, and time out, inside the connection.
pub(crate) const MAX_CALLS_IN_FLIGHT: usize = 2048;
const MAX_RESPONSE_BYTES: usize = 32 << 20;

type Result<T> = std::result::Result<T, ClientError>;
pub(crate) type TransportError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    /// Each call in flight uses one connection, and dropping its future closes that connection.
    #[default]
    Http1,
    /// HTTP/2 without an upgrade: one connection for each node. Use it for thousands of calls in flight.
    /// HTTP/2 is not the default because many proxies refuse it. See `journal/decisions/client-failover.md`.
    Http2,
}

/// Clones share their connections.
#[derive(Clone, Debug)]
pub struct NodeClient {
    endpoint: Arc<Endpoint>,
    http: Client<HttpsConnector<Connector>, Full<Bytes>>,
    calls: Arc<Semaphore>,
    pub(crate) timeout: Duration,
    /// The transactions in all requests so far. The nodes of a [`crate::Client`] share it.
    pub(crate) submission_count: Arc<AtomicU64>,
    pub(crate) alternatives: Arc<[NodeClient]>,
    /// The nodes of a [`crate::Client`] share it.
    pub(crate) chain_check: Option<ChainCheck>,
    id_check: IdCheck,
    /// The `handoff-generation` header of each request. Without the header it is 0.
    generation: u64,
    /// Whether the bodies of requests and of successful responses are binary instead of JSON.
    is_binary: bool,
}

pub(crate) fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("requests have only string keys").into()
}

fn describe_causes(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(Some(error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

impl NodeClient {
    /// `url` is `http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH]`. This opens no connection.
    pub fn new(url: &str) -> Result<Self> {
        Self::with_protocol(url, Protocol::default())
    }

    pub fn with_protocol(url: &str, protocol: Protocol) -> Result<Self> {
        let endpoint = Arc::new(Endpoint::parse_url(url)?);
        let connector = build_connector(&endpoint.url)?;
        let builder = HttpsConnectorBuilder::new()
            .with_tls_config(endpoint.load_tls_config()?)
            .https_or_http();
        let connector = match protocol {
            Protocol::Http1 => builder.enable_http1().wrap_connector(connector),
            Protocol::Http2 => builder.enable_http2().wrap_connector(connector),
        };
        let http = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .timer(TokioTimer::new())
            .http2_only(protocol == Protocol::Http2)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_INTERVAL)
            .build(connector);
        let calls = Arc::new(Semaphore::new(MAX_CALLS_IN_FLIGHT));
        Ok(Self {
            endpoint,
            http,
            calls,
            timeout: DEFAULT_TIMEOUT,
            submission_count: Arc::default(),
            alternatives: Arc::default(),
            chain_check: None,
            id_check: IdCheck::default(),
            generation: 0,
            is_binary: false,
        })
    }

    /// Replaces the timeout of each call, 15 s by default. A long poll adds its `wait`.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a client whose calls fail with [`ClientError::WrongChain`], and have no effect, if the
    /// node belongs to a chain with another genesis hash.
    #[must_use]
    pub fn with_genesis_hash(&self, genesis_hash: Hash) -> Self {
        Self { chain_check: Some(ChainCheck::new(Some(genesis_hash))), ..self.clone() }
    }

    /// Returns the URL without its credentials.
    pub fn get_url(&self) -> &str {
        &self.endpoint.url
    }

    pub(crate) fn has_same_endpoint(&self, other: &Self) -> bool {
        self.endpoint == other.endpoint
    }

    /// Returns the head of a response, with no timeout. A `body` makes the request a POST.
    pub(crate) async fn start_request(
        &self,
        url: &str,
        body: Option<Bytes>,
    ) -> std::result::Result<Response<Incoming>, TransportError> {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let mut request = Request::builder().method(method).uri(url);
        request = match (self.is_binary, &body) {
            (true, None) => request.header(ACCEPT, BINARY_CONTENT_TYPE),
            (true, Some(_)) => request.header(CONTENT_TYPE, BINARY_CONTENT_TYPE),
            (false, _) => {
                request.header(CONTENT_TYPE, HeaderValue::from_static("application/json"))
            }
        };
        if let Some(authorization) = &self.endpoint.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        if let Some(hash) = self.chain_check.as_ref().and_then(ChainCheck::get_genesis_hash) {
            request = request.header(headers::GENESIS_HASH, hash.to_string());
        }
        if self.generation > 0 {
            request = request.header(headers::GENERATION, self.generation);
        }
        Ok(self.http.request(request.body(Full::new(body.unwrap_or_default()))?).await?)
    }

    /// Returns any response, with no timeout.
    pub(crate) async fn exchange_messages(
        &self,
        url: &str,
        body: Option<Bytes>,
    ) -> std::result::Result<Response<Bytes>, TransportError> {
        let (head, body) = self.start_request(url, body).await?.into_parts();
        let body = Limited::new(body, MAX_RESPONSE_BYTES).collect().await?.to_bytes();
        Ok(Response::from_parts(head, body))
    }

    /// Returns the status and the body of a successful response.
    async fn send_request(&self, path: &str, body: Option<Bytes>) -> Result<(u16, Bytes)> {
        self.check_response(path, self.fetch_response(path, body).await?)
    }

    fn check_response(&self, path: &str, response: Response<Bytes>) -> Result<(u16, Bytes)> {
        if let Some(chain_check) = &self.chain_check {
            chain_check.check_response(self.get_url(), &response)?;
        }
        self.check_status(path, response)
    }

    /// Returns any response, from any chain.
    async fn fetch_response(&self, path: &str, body: Option<Bytes>) -> Result<Response<Bytes>> {
        let _permit = self.calls.acquire().await;
        let url = format!("{}{path}", self.get_url());
        let silence =
            (!self.alternatives.is_empty()).then(|| self.wait_for_silence(PROBE_TIMEOUT).boxed());
        let result = tokio::select! {
            biased;
            result = tokio::time::timeout(self.timeout, self.exchange_messages(&url, body)) => result,
            Some(()) = OptionFuture::from(silence) => return Err(ClientError::Silent { url }),
        };
        match result {
            Err(_) => Err(ClientError::Timeout { url, timeout: self.timeout }),
            Ok(Err(error)) => Err(ClientError::Transport { url, cause: describe_causes(&*error) }),
            Ok(Ok(response)) => Ok(response),
        }
    }

    /// Returns the status and the body of `response`, if it is a success.
    fn check_status(&self, path: &str, response: Response<Bytes>) -> Result<(u16, Bytes)> {
        match (response.status().as_u16(), response.into_body()) {
            (status @ 200..300, body) => Ok((status, body)),
            (status @ (401 | 403), _) => {
                Err(ClientError::AccessDenied { url: format!("{}{path}", self.get_url()), status })
            }
            (status, body) => Err(self.parse_json::<ApiError>(status, &body)?.into()),
        }
    }

    fn describe_invalid_response(&self, status: u16, cause: impl ToString) -> ClientError {
        ClientError::InvalidResponse {
            url: self.get_url().into(),
            status,
            cause: cause.to_string(),
        }
    }

    fn parse_json<T: DeserializeOwned>(&self, status: u16, body: &[u8]) -> Result<T> {
        serde_json::from_slice(body).map_err(|error| self.describe_invalid_response(status, error))
    }

    /// Like [`NodeClient::send_request`], and also returns the response's headers.
    async fn send_submission(&self, path: &str, body: Bytes) -> Result<(u16, Bytes, HeaderMap)> {
        let mut response = self.fetch_response(path, Some(body)).await?;
        if let Some(chain_check) = &self.chain_check {
            chain_check.check_response(self.get_url(), &response)?;
        }
        let map = std::mem::take(response.headers_mut());
        let (status, body) = self.check_status(path, response)?;
        Ok((status, body, map))
    }

    /// `body` is the JSON of `transaction`.
    async fn post_transaction<T: DeserializeOwned>(
        &self,
        path: &str,
        transaction: &Transaction,
        body: Bytes,
        get_id: fn(&T) -> TransactionId,
    ) -> Result<T> {
        self.submission_count.fetch_add(1, Ordering::Relaxed);
        let (status, body, map) = self.send_submission(path, body).await?;
        let response = self.parse_json(status, &body)?;
        (self.id_check.check_ids(&map, &[(transaction, get_id(&response))]))
            .map_err(|cause| self.describe_invalid_response(status, cause))?;
        Ok(response)
    }

    /// Like [`NodeClient::get_json`], without parsing the body.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes> {
        Ok(self.send_request(path, None).await?.1)
    }

    /// Requests any route. `path` starts with `/` and may have a query.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let (status, body) = self.send_request(path, None).await?;
        self.parse_json(status, &body)
    }

    async fn poll_json<T: DeserializeOwned>(&self, path: &str, wait: Duration) -> Result<T> {
        let client = self.with_timeout(self.timeout.saturating_add(wait));
        client.get_json(&format!("{path}&wait_ms={}", wait.as_millis())).await
    }

    async fn poll_page<T: DeserializeOwned>(
        &self,
        route: &str,
        Cursor { position, generation }: Cursor,
        limit: usize,
        wait: Duration,
    ) -> Result<T> {
        let client = Self { generation, ..self.clone() };
        client.poll_json(&format!("{route}?from={position}&limit={limit}"), wait).await
    }

    /// Waits for the commit. After a retryable error the transaction may still commit.
    pub async fn submit_transaction(&self, transaction: &Transaction) -> Result<Commit> {
        self.submit_json(transaction, encode_json(transaction)).await
    }

    pub(crate) async fn submit_json(
        &self,
        transaction: &Transaction,
        body: Bytes,
    ) -> Result<Commit> {
        self.post_transaction("/v1/transactions", transaction, body, |commit: &Commit| commit.id)
            .await
    }

    /// Returns once the node has queued the transaction in memory, which promises nothing.
    pub async fn enqueue_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<TransactionStatus> {
        let (path, body) = ("/v1/transactions?wait=false", encode_json(transaction));
        self.post_transaction(path, transaction, body, TransactionStatus::get_id).await
    }

    /// Waits for each commit, and returns one item for each transaction.
    pub async fn submit_batch(&self, transactions: Vec<Transaction>) -> Result<Vec<BatchItem>> {
        self.submit_borrowed_batch(&Vec::from_iter(&transactions)).await
    }

    pub(crate) async fn submit_borrowed_batch(
        &self,
        transactions: &[&Transaction],
    ) -> Result<Vec<BatchItem>> {
        self.submission_count.fetch_add(transactions.len() as u64, Ordering::Relaxed);
        let client = Self { is_binary: true, ..self.clone() };
        let body = encode_batch(transactions.iter().copied()).into();
        let (status, body, map) = client.send_submission("/v1/transactions/batch", body).await?;
        let items =
            decode_results(&body).map_err(|error| self.describe_invalid_response(status, error))?;
        let accepted =
            transactions.iter().zip(&items).filter_map(|(transaction, item)| match item {
                BatchItem::Status(status) => Some((*transaction, status.get_id())),
                BatchItem::Error { .. } => None,
            });
        (self.id_check.check_ids(&map, &Vec::from_iter(accepted)))
            .map_err(|cause| self.describe_invalid_response(status, cause))?;
        Ok(items)
    }

    pub async fn get_transaction(&self, id: &TransactionId) -> Result<TransactionStatus> {
        match self.get_json::<TransactionStatus>(&format!("/v1/transactions/{id}")).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                Ok(TransactionStatus::Unknown { id: *id })
            }
            Err(error) => Err(error),
            Ok(status) => (compare_ids(status.get_id(), *id).map(|()| status))
                .map_err(|cause| self.describe_invalid_response(200, cause)),
        }
    }

    pub async fn get_entry(&self, position: Position) -> Result<Entry> {
        self.get_json(&format!("/v1/log/{position}")).await
    }

    /// Waits up to `wait` for the entry at `from`. Continue from [`LogPage::get_next_cursor`], or after
    /// an error from [`ClientError::get_resume_cursor`] if it has one.
    pub async fn get_log(
        &self,
        from: impl Into<Cursor>,
        limit: usize,
        wait: Duration,
    ) -> Result<LogPage> {
        self.poll_page("/v1/log", from.into(), limit, wait).await
    }

    /// Like [`NodeClient::get_log`], with a third of the bytes and without the ids and the fees.
    pub async fn get_binary_log(
        &self,
        from: impl Into<Cursor>,
        limit: usize,
        wait: Duration,
    ) -> Result<BinaryLogPage> {
        let Cursor { position, generation } = from.into();
        let timeout = self.timeout.saturating_add(wait);
        let client = Self { generation, timeout, is_binary: true, ..self.clone() };
        let path = format!("/v1/log?from={position}&limit={limit}&wait_ms={}", wait.as_millis());
        let response = client.fetch_response(&path, None).await?;
        let is_binary =
            response.headers().get(CONTENT_TYPE).is_some_and(|value| value == BINARY_CONTENT_TYPE);
        let (status, body) = client.check_response(&path, response)?;
        if !is_binary {
            let cause = format!("expected the content type {BINARY_CONTENT_TYPE}");
            return Err(self.describe_invalid_response(status, cause));
        }
        decode(&body).map_err(|error| self.describe_invalid_response(status, error))
    }

    pub async fn get_receipt(&self, position: Position) -> Result<ReceiptInfo> {
        self.get_json(&format!("/v1/receipts/{position}")).await
    }

    /// Like [`NodeClient::get_receipt`], and `prefix` proves the entry in the log of `log_size` entries.
    pub async fn get_prefix_receipt(
        &self,
        position: Position,
        log_size: u64,
    ) -> Result<ReceiptInfo> {
        self.get_json(&format!("/v1/receipts/{position}?log_size={log_size}")).await
    }

    /// Returns an unverified page of the entries of `account`, or of the log without one, with its proof.
    pub async fn get_receipt_page(
        &self,
        account: Option<AccountId>,
        from: Cursor,
        limit: usize,
        wait: Duration,
    ) -> Result<ReceiptPage> {
        let prefix = account.map(|account| format!("/accounts/{account}")).unwrap_or_default();
        self.poll_page(&format!("/v1{prefix}/receipts"), from, limit, wait).await
    }

    /// Returns the unverified proof that the log of `new_size` entries extends that of `old_size`.
    pub async fn get_consistency_proof(
        &self,
        old_size: u64,
        new_size: u64,
    ) -> Result<handoff_api::ConsistencyProof> {
        self.get_json(&format!("/v1/consistency-proof?old_size={old_size}&new_size={new_size}"))
            .await
    }

    /// Returns the present balance, which includes every acknowledged transaction.
    pub async fn get_account(&self, account: &AccountId) -> Result<AccountInfo> {
        self.get_json(&format!("/v1/accounts/{account}")).await
    }

    /// Waits up to `wait` for an entry at or after `from` that `account` sent or received. The
    /// stream continues as with [`NodeClient::get_log`].
    pub async fn get_account_entries(
        &self,
        account: &AccountId,
        from: impl Into<Cursor>,
        limit: usize,
        wait: Duration,
    ) -> Result<AccountEntries> {
        self.poll_page(&format!("/v1/accounts/{account}/entries"), from.into(), limit, wait).await
    }

    /// Returns the balance after the entries below `log_size`, or else the present one.
    pub async fn get_balance(
        &self,
        account: &AccountId,
        log_size: Option<u64>,
    ) -> Result<BalanceInfo> {
        let query = log_size.map(|size| format!("?log_size={size}")).unwrap_or_default();
        self.get_json(&format!("/v1/accounts/{account}/balance{query}")).await
    }

    /// Returns the balance at a checkpoint that includes `min_position`, or else the present one.
    pub async fn get_balance_proof(
        &self,
        account: &AccountId,
        min_position: Option<Position>,
    ) -> Result<BalanceProofInfo> {
        let query =
            min_position.map(|position| format!("?min_position={position}")).unwrap_or_default();
        self.get_json(&format!("/v1/accounts/{account}/proof{query}")).await
    }

    pub async fn get_current_epoch(&self) -> Result<EpochInfo> {
        self.get_json("/v1/epoch").await
    }

    pub async fn get_epoch(&self, epoch: Epoch) -> Result<EpochInfo> {
        self.get_json(&format!("/v1/epochs/{epoch}")).await
    }

    pub async fn get_weights(&self, epoch: Epoch) -> Result<EpochWeights> {
        self.get_json(&format!("/v1/epochs/{epoch}/weights")).await
    }

    pub async fn get_participation(&self, epoch: Epoch) -> Result<Participation> {
        self.get_json(&format!("/v1/epochs/{epoch}/participation")).await
    }

    pub async fn get_transcript(&self, epoch: Epoch) -> Result<EpochTranscript> {
        self.get_json(&format!("/v1/epochs/{epoch}/transcript")).await
    }

    pub async fn get_next_validators(&self) -> Result<NextValidators> {
        self.get_json("/v1/validators/next").await
    }

    pub async fn get_validator_profiles(&self) -> Result<handoff_api::ValidatorProfiles> {
        self.get_json("/v1/validators/profiles").await
    }

    pub async fn get_governance(&self) -> Result<handoff_api::GovernanceInfo> {
        self.get_json("/v1/governance").await
    }

    /// Waits up to `wait` for the handoff that enters epoch `from`.
    pub async fn get_handoffs(
        &self,
        from: Epoch,
        limit: usize,
        wait: Duration,
    ) -> Result<HandoffPage> {
        self.poll_json(&format!("/v1/handoffs?from={from}&limit={limit}"), wait).await
    }

    /// Returns the newest checkpoint that the node has. Its timestamp tells how recent it is.
    pub async fn get_checkpoint(&self) -> Result<CheckpointInfo> {
        self.get_json("/v1/checkpoint").await
    }

    /// The node's word is no root of trust: compare the hash with one from elsewhere.
    pub async fn get_genesis(&self) -> Result<Genesis> {
        self.get_json("/v1/genesis").await
    }

    pub async fn get_status(&self) -> Result<Status> {
        self.get_json("/v1/status").await
    }

    /// Returns the status once its `change_token` differs from the given one, or after `wait`.
    pub async fn wait_for_status_change(
        &self,
        change_token: u32,
        wait: Duration,
    ) -> Result<Status> {
        self.poll_json(&format!("/v1/status?changed_from={change_token}"), wait).await
    }

    pub async fn get_latency(&self) -> Result<LatencySamples> {
        self.get_json("/v1/latency").await
    }

    pub async fn check_liveness(&self) -> Result<()> {
        self.get_json::<Health>("/health/live").await.map(drop)
    }

    pub async fn check_readiness(&self) -> Result<()> {
        self.get_json::<Health>("/health/ready").await.map(drop)
    }

    /// Returns the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.get_bytes("/metrics").await?).into_owned())
    }
}
