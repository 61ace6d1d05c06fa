//! Submission through whichever node works. It is safe because resubmission is idempotent.
//!
//! | The node | The client |
//! | --- | --- |
//! | Refuses the connection or responds with 5xx | Suspects it and retries at once on another node (see [`health`]) |
//! | Responds with 429 | Retries after a backoff, within the node's retry budget (see [`window`]) |
//! | Fails, and is the last one left | Retries after an exponential backoff with jitter |
//! | Stops its heartbeats | Sends all of its open attempts to a live node too (see [`detector`]) |
//! | Forwards or executes much later than most | Starts no attempt there while another node has capacity (see [`progress`]) |
//! | Has more in flight than the next node | Gives its turn to that node |
//! | Does not respond | Keeps the attempt open and hedges on another node (see [`hedging`]) |
//! | Responds with `expired` | Returns [`SubmitError::Refused`] |
//! | Responds with another 4xx | Asks every other node (see [`refusals`]) |
//!
//! A submission has at most [`MAX_CONCURRENT_ATTEMPTS`] requests in flight at nodes that send
//! heartbeats. At most [`MAX_CALLS_IN_FLIGHT`] submissions for each node are active. The others wait
//! in order of arrival, without timers or requests, for up to half of the time to their expiry or
//! timeout, or all of it during an outage (see [`queue`]).

mod backoff;
mod batch;
mod detector;
mod health;
mod hedging;
mod monitor;
mod pool;
mod progress;
mod queue;
mod refusals;
mod window;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{FutureExt, OptionFuture};
use futures_util::stream::{FuturesUnordered, StreamExt};
use handoff_api::{ApiError, Commit};
use handoff_types::{Backoff, Hash, Randomness, Transaction};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::backoff::{RETRY_BACKOFF, RetryDelay};
use self::health::Node;
use self::hedging::HedgePolicy;
use self::pool::Pool;
use self::queue::Queues;
use self::refusals::Refusals;
use crate::chain_check::ChainCheck;
use crate::node::{MAX_CALLS_IN_FLIGHT, encode_json};
use crate::{ClientError, DEFAULT_EXPIRY, NodeClient, Protocol};

const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// Long enough for a transaction with the default expiry to commit or provably expire.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(DEFAULT_EXPIRY.as_secs() + 15);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The transaction is not in the log and can never take effect: the code is `expired` or
    /// `invalid_transaction`, the latter from every node. Only then is it safe to sign a replacement.
    #[error(transparent)]
    Refused(ApiError),
    /// No node accepted the transaction or ruled it out, so it may have committed, and may still.
    /// The usual codes are `pruned`, `expiry_too_far` and `unknown_account`. `overloaded` means that
    /// this client's own queue was too long or no node was available, and that this call sent nothing.
    #[error("the outcome is unknown, and the transaction may have committed or may still: {0}")]
    Unresolved(ClientError),
    /// The transaction may have committed, and may still. Submit it again or look up its id.
    #[error("the outcome is unknown after {timeout:?}: {}", describe_last_error(.last_error))]
    Timeout { timeout: Duration, last_error: Option<ClientError> },
}

fn describe_last_error(error: &Option<ClientError>) -> String {
    error.as_ref().map_or("no node responded".into(), ToString::to_string)
}

/// One request of a submission.
#[derive(Clone, Copy, Debug)]
pub struct Attempt<'a> {
    pub node_url: &'a str,
    pub started_at: std::time::Instant,
    pub finished_at: std::time::Instant,
    pub result: AttemptResult<'a>,
}

#[derive(Clone, Copy, Debug)]
pub enum AttemptResult<'a> {
    Committed(&'a Commit),
    Failed(&'a ClientError),
    /// The submission ended before this request was completed.
    Abandoned,
}

struct State {
    pool: Pool,
    hedging: HedgePolicy,
    randomness: Randomness,
    /// All permits of [`Queues::active_submissions`]. Those above `permit_limit` are removed when acquired.
    permit_count: usize,
    permit_limit: usize,
}

/// Returns the node that takes over `transaction_count` transactions once `node` has failed.
///
/// When many nodes or this client's network fail at once, they are found silent one by one. So a node
/// whose own heartbeat is overdue is no replacement.
async fn wait_for_replacement(
    state: &Mutex<State>,
    node: &Node,
    excluded: Vec<&Arc<Node>>,
    failed_nodes: &[Arc<Node>],
    transaction_count: usize,
) -> Arc<Node> {
    let select_replacement = || {
        let State { pool, hedging, .. } = &mut *state.lock();
        let other = pool.select_responsive(&excluded, failed_nodes)?;
        (!other.is_heartbeat_overdue() && hedging.acquire_budget(transaction_count))
            .then_some(other)
    };
    let backoff = Backoff { first_delay: detector::TIMER_SLACK, ..RETRY_BACKOFF };
    let mut retry_delay = backoff.first_delay;
    loop {
        node.wait_for_failure().await;
        if let Some(replacement) = select_replacement() {
            return replacement;
        }
        sleep(retry_delay).await;
        retry_delay = backoff.get_next_delay(retry_delay);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ClientOptions {
    /// Several nodes require it, since any of them may be the only one that responds.
    pub genesis_hash: Option<Hash>,
    pub protocol: Protocol,
}

/// Clones share their nodes, connections and latency estimate.
#[derive(Clone)]
pub struct Client {
    state: Arc<Mutex<State>>,
    queues: Arc<Queues>,
    chain_check: ChainCheck,
    protocol: Protocol,
    timeout: Duration,
}

impl Client {
    /// Creates a client of one node, whose first response names the chain. Several nodes need
    /// [`Client::with_genesis_hash`].
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, ClientError> {
        Self::with_options(urls, ClientOptions::default())
    }

    /// Creates a client that skips the nodes of other chains. The hash is that of
    /// [`handoff_types::Genesis::compute_hash`].
    pub fn with_genesis_hash(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        genesis_hash: Hash,
    ) -> Result<Self, ClientError> {
        let options = ClientOptions { genesis_hash: Some(genesis_hash), ..Default::default() };
        Self::with_options(urls, options)
    }

    pub fn with_options(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        ClientOptions { genesis_hash, protocol }: ClientOptions,
    ) -> Result<Self, ClientError> {
        let mut randomness = Randomness::from_os();
        let pool = Pool::new(&mut randomness);
        let state = State {
            pool,
            hedging: HedgePolicy::default(),
            randomness,
            permit_count: 0,
            permit_limit: 0,
        };
        let client = Self {
            state: Arc::new(Mutex::new(state)),
            queues: Arc::default(),
            chain_check: ChainCheck::new(genesis_hash),
            protocol,
            timeout: DEFAULT_TIMEOUT,
        };
        client.set_nodes(urls)?;
        Ok(client)
    }

    /// Replaces the timeout of a whole submission, 75 s by default.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        // A deadline must fit an `Instant`.
        Self { timeout: timeout.min(Duration::from_secs(u32::MAX.into())), ..self.clone() }
    }

    /// Replaces the list of nodes. Attempts in flight continue.
    pub fn set_nodes(
        &self,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<(), ClientError> {
        let clients =
            urls.into_iter().map(|url| NodeClient::with_protocol(url.as_ref(), self.protocol));
        let mut clients: Vec<_> = clients.collect::<Result<_, _>>()?;
        if clients.len() > 1 && self.chain_check.get_genesis_hash().is_none() {
            return Err(ClientError::MissingGenesisHash);
        }
        let state = &mut *self.state.lock();
        state.permit_limit = clients.len() * MAX_CALLS_IN_FLIGHT;
        let added_count = state.permit_limit.saturating_sub(state.permit_count);
        state.permit_count += added_count;
        self.queues.active_submissions.add_permits(added_count);
        clients.iter_mut().for_each(|client| client.chain_check = Some(self.chain_check.clone()));
        state.pool.replace_nodes(clients);
        Ok(())
    }

    pub fn get_nodes(&self) -> Vec<NodeClient> {
        self.state.lock().pool.get_clients()
    }

    /// Returns how many transactions this client and its nodes have sent, with hedges and retries.
    pub fn get_submission_count(&self) -> u64 {
        self.state.lock().pool.get_submission_count()
    }

    /// Returns the next available node, or else any node, for a read.
    pub fn select_node(&self) -> Option<NodeClient> {
        self.state.lock().pool.select_any(&[]).map(|node| node.client.clone())
    }

    /// Returns once the transaction is in the log. Its outcome may be a rejection.
    pub async fn submit_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<Commit, SubmitError> {
        self.submit_with_observer(transaction, |_| {}).await
    }

    /// Like [`Client::submit_transaction`], and reports each request to `observer` when it ends.
    pub async fn submit_with_observer(
        &self,
        transaction: &Transaction,
        observer: impl FnMut(Attempt<'_>),
    ) -> Result<Commit, SubmitError> {
        let deadline = Instant::now() + self.timeout;
        let _permit = self.acquire_permits(1, transaction.body.expires_at_ms, deadline).await?;
        let mut submission = Submission {
            client: self,
            observer,
            in_flight: Vec::new(),
            failed_node: None,
            refusals: Refusals::default(),
            backoff: RetryDelay::default(),
            backoff_end: None,
            was_overtaken: false,
            wake_at: Instant::now(),
        };
        let attempts = Box::pin(submission.run_attempts(transaction));
        let result = timeout_at(deadline, attempts).await;
        for request in std::mem::take(&mut submission.in_flight) {
            submission.report_attempt(&request, AttemptResult::Abandoned);
        }
        let last_error = submission.refusals.get_last_error();
        result.unwrap_or(Err(SubmitError::Timeout { timeout: self.timeout, last_error }))
    }
}

#[derive(Clone)]
struct Request {
    node: Arc<Node>,
    started_at: Instant,
}

impl Request {
    const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

    fn is_silent(&self, now: Instant) -> bool {
        !self.is_live() && now >= self.started_at + Self::SILENCE_TIMEOUT
    }

    fn is_live(&self) -> bool {
        self.node.is_available() && self.node.get_last_heartbeat().is_some()
    }
}

/// Requests to silent nodes do not count, or they would keep a submission from every live node.
fn has_reached_attempt_limit(in_flight: &[Request]) -> bool {
    in_flight.len() >= MAX_CONCURRENT_ATTEMPTS
        && in_flight.iter().filter(|request| request.is_live()).count() >= MAX_CONCURRENT_ATTEMPTS
}

struct Submission<'a, Observer> {
    client: &'a Client,
    observer: Observer,
    /// Oldest first, each on another node.
    in_flight: Vec<Request>,
    failed_node: Option<Arc<Node>>,
    refusals: Refusals,
    backoff: RetryDelay,
    /// The last error delays the replacement of a silent node until this time.
    backoff_end: Option<Instant>,
    /// Whether the newest request was already overtaken at the previous wake-up.
    was_overtaken: bool,
    wake_at: Instant,
}

impl<Observer: FnMut(Attempt<'_>)> Submission<'_, Observer> {
    async fn run_attempts(&mut self, transaction: &Transaction) -> Result<Commit, SubmitError> {
        let body = encode_json(transaction);
        let (mut responses, mut replacement) = (FuturesUnordered::new(), None);
        loop {
            if self.refusals.get_last_error().is_some()
                && self.in_flight.iter().all(|request| request.is_silent(Instant::now()))
            {
                let silent_nodes = self.in_flight.iter().map(|request| &request.node);
                self.refusals
                    .check_responsive_nodes(&self.client.state.lock().pool, silent_nodes)?;
            }
            let is_retry = self.failed_node.is_some() && self.in_flight.is_empty();
            if is_retry && replacement.is_none() && Instant::now() >= self.wake_at {
                self.client.wait_for_capacity(self.refusals.get_refusing_nodes()).await;
            }
            let now = Instant::now();
            if let Some(node) = replacement.take().or_else(|| self.select_node(now)) {
                let guard = self.client.state.lock().pool.start_request(&node, 1);
                let (request, body) = (Request { node, started_at: now }, body.clone());
                self.in_flight.push(request.clone());
                self.was_overtaken = false;
                responses.push(async move {
                    (request.node.client.submit_json(transaction, body).await, request, guard)
                });
            }
            let newest =
                self.in_flight.last().filter(|_| !has_reached_attempt_limit(&self.in_flight));
            let failover = OptionFuture::from(newest.map(|Request { node, .. }| {
                let busy_nodes = self.in_flight.iter().map(|request| &request.node);
                let excluded = busy_nodes.chain(self.refusals.get_refusing_nodes()).collect();
                let failed_nodes = self.refusals.get_failed_nodes();
                let replacement =
                    wait_for_replacement(&self.client.state, node, excluded, failed_nodes, 1);
                let backoff = OptionFuture::from(self.backoff_end.map(sleep_until));
                backoff.then(|_| replacement)
            }));
            tokio::select! {
                biased;
                Some((result, request, _guard)) = responses.next() => {
                    self.in_flight.retain(|other| !Arc::ptr_eq(&other.node, &request.node));
                    match result {
                        Ok(commit) => return Ok(self.handle_commit(&request, commit)),
                        Err(error) => self.handle_error(request, error)?,
                    }
                }
                Some(node) = failover => replacement = Some(node),
                () = sleep_until(self.wake_at) => {}
            }
        }
    }

    /// Returns the node for a new request if one is due, and schedules the next wake-up.
    fn select_node(&mut self, now: Instant) -> Option<Arc<Node>> {
        if now < self.wake_at {
            return None;
        }
        let State { pool, hedging, .. } = &mut *self.client.state.lock();
        let delay = hedging.get_delay();
        self.wake_at = now + delay / 4;
        let busy_nodes = self.in_flight.iter().map(|request| &request.node);
        let refusing_nodes = self.refusals.get_refusing_nodes();
        let failed_nodes = self.refusals.get_failed_nodes();
        // A hedge may return to the node that failed last, since the open request may never end.
        let last_failed_node = self.failed_node.as_ref().filter(|_| self.in_flight.is_empty());
        let excluded: Vec<_> = busy_nodes.chain(last_failed_node).chain(refusing_nodes).collect();
        let node = match self.in_flight.last() {
            None if excluded.is_empty() => pool.select_any(&[]),
            None => pool
                .select_responsive(&excluded, failed_nodes)
                .filter(|node| node.has_capacity())
                .or_else(|| pool.select_any(refusing_nodes)),
            Some(Request { node, started_at }) => {
                // After a stall all responses arrive together, so a request must stay overtaken
                // from one wake-up to the next.
                let is_overtaken = hedging.is_overtaken(*started_at);
                let was_overtaken = std::mem::replace(&mut self.was_overtaken, is_overtaken);
                let is_late = now >= *started_at + delay;
                if !is_late || has_reached_attempt_limit(&self.in_flight) {
                    return None;
                }
                if was_overtaken {
                    node.record_overtaken_request(*started_at, now);
                }
                let is_allowed = hedging.acquire_hedge(was_overtaken, now);
                is_allowed.then(|| pool.select_responsive(&excluded, failed_nodes))?
            }
        }?;
        self.wake_at = now + delay * 3 / 4;
        Some(node)
    }

    fn handle_commit(&mut self, request: &Request, commit: Commit) -> Commit {
        let now = Instant::now();
        request.node.record_acknowledgements(1, now);
        self.client.state.lock().hedging.record_acknowledgement(request.started_at, now);
        // Without other traffic, only a lost race reveals a node that is cut off.
        for Request { node, started_at } in &self.in_flight {
            if *started_at < request.started_at {
                node.record_overtaken_request(*started_at, now);
            }
        }
        self.report_attempt(request, AttemptResult::Committed(&commit));
        commit
    }

    /// Schedules the retry, or returns the error that ends the submission.
    fn handle_error(&mut self, request: Request, error: ClientError) -> Result<(), SubmitError> {
        self.report_attempt(&request, AttemptResult::Failed(&error));
        let retry_after = error.get_retry_after();
        if error.is_retryable() && retry_after.is_none() {
            request.node.mark_suspect();
        }
        self.refusals.record_error(&request.node, error)?;
        let State { pool, randomness, .. } = &mut *self.client.state.lock();
        if let Some(retry_after) = retry_after {
            request.node.update_window(|window| window.record_refusals(1, retry_after, randomness));
        }
        if self.in_flight.is_empty() {
            self.refusals.check_remaining_nodes(pool)?;
        }
        self.wake_at = Instant::now();
        if let Some(min_delay) = self.refusals.get_min_backoff(pool, &request.node, retry_after) {
            self.wake_at += self.backoff.sample_delay(min_delay, randomness);
            self.backoff_end = Some(self.wake_at);
        }
        self.failed_node = Some(request.node);
        Ok(())
    }

    fn report_attempt(&mut self, request: &Request, result: AttemptResult<'_>) {
        (self.observer)(Attempt {
            node_url: request.node.client.get_url(),
            started_at: request.started_at.into_std(),
            finished_at: Instant::now().into_std(),
            result,
        });
    }
}
