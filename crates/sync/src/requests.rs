//! Outstanding requests, and the choice of peers.
//!
//! A peer that fails is skipped for a delay of [`PEER_BACKOFF`], and never banned. A request that times
//! out may be repeated elsewhere, but its late response still counts, so a slow link makes progress.
//!
//! Verification that yields nothing is also charged to a budget, which all peers outside the
//! validator set share. So new identities cannot escape the backoff.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_chain::{ChunkId, PageFingerprints};
use handoff_types::*;

use crate::budget::{BudgetKey, Budgets};
use crate::{CatchUpRequest, Message, Request, Response};

const REQUEST_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(8));
/// A new connection needs several round trips to carry a large response.
const TIMEOUT_ROUND_TRIPS: u32 = 5;
const PEER_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));
/// Each consecutive failure up to this count doubles a peer's timeout and its backoff.
const MAX_FAILURE_COUNT: u32 = 4;
/// The most that a peer's earlier log pages add to the timeout of its next one.
const MAX_PAGE_TIMEOUT_EXTENSION: Duration = Duration::from_secs(2);
/// How long a peer that is busy, or lacks the data, is skipped.
const DEFERRAL: Duration = Duration::from_millis(50);
/// How long a timed-out request and a peer's failures are remembered.
const RECORD_LIFETIME: Duration = Duration::from_secs(30);
/// How long a timed-out request for blocks or a chunk is remembered. 4 MiB take this long at 7 kB/s.
const BLOCK_REQUEST_LIFETIME: Duration = Duration::from_secs(600);
/// Each budget allows fruitless verification for one part in this many of the time.
const VERIFICATION_COST_FACTOR: u32 = 5;
const MAX_VERIFICATION_BURST: Duration = Duration::from_secs(1);
/// An estimate of the time to decode and hash one byte of a response.
const VERIFICATION_TIME_PER_BYTE: Duration = Duration::from_nanos(10);

/// The clocks, the network and the validators, for the duration of one call.
pub struct Context<'a> {
    pub now: Time,
    pub transport: &'a mut dyn Transport,
    /// The set of this node's epoch.
    pub validators: &'a ValidatorSet,
}

impl Context<'_> {
    /// The time between two queries to every validator. A large set costs no more than one of 50.
    pub fn get_query_interval(&self) -> Duration {
        Duration::from_millis(20) * self.validators.get_members().len().max(50) as u32
    }

    /// How long after its query a peer's report of its history counts.
    pub fn get_report_lifetime(&self) -> Duration {
        3 * self.get_query_interval()
    }

    fn get_budget_key(&self, peer: &PublicKey) -> BudgetKey {
        self.validators.find_identity(peer).map(|_| *peer)
    }
}

#[derive(Clone, Copy)]
pub struct SentRequest {
    pub peer: PublicKey,
    pub request: Request,
    pub has_timed_out: bool,
    /// Whether it was sent as a [`Message::ChangeRequest`].
    pub has_fingerprints: bool,
    /// The size of the response, once it has arrived.
    pub response_bytes: usize,
    budget_key: BudgetKey,
    deadline: Duration,
    /// Whether a page of blocks or a chunk may still match this request. A disconnection ends that, and
    /// so does the response to a later request, since a peer responds in order.
    is_page_pending: bool,
    pub sent_at: Duration,
}

impl SentRequest {
    pub fn get_timeout(&self) -> Duration {
        self.deadline - self.sent_at
    }
}

pub enum ReceivedResponse<'a> {
    Decoded(Response),
    /// The encoded page of a [`Request::LogRange`], which the threads of a restore decode.
    EncodedLogPage(&'a [u8]),
}

/// The highest recent latency of a peer's log pages, including the late ones.
struct PageLatency {
    latency: Duration,
    measured_at: Duration,
}

#[derive(Clone, Copy, Default)]
struct PeerFailures {
    failure_count: u32,
    skipped_until: Duration,
}

pub struct Requests {
    randomness: Randomness,
    sent: BTreeMap<u64, SentRequest>,
    backoffs: BTreeMap<PublicKey, PeerFailures>,
    page_latencies: BTreeMap<PublicKey, PageLatency>,
    verification_budgets: Budgets,
}

impl Requests {
    pub fn new(randomness: Randomness) -> Self {
        let verification_budgets = Budgets::new(MAX_VERIFICATION_BURST);
        let (sent, backoffs, page_latencies) = Default::default();
        Self { randomness, sent, backoffs, page_latencies, verification_budgets }
    }

    pub fn send_request(&mut self, peer: PublicKey, request: Request, context: &mut Context) {
        let id = self.record_request(peer, request, false, context);
        context.transport.send(&[peer], Channel::Sync, Message::Request { id, request }.to_bytes());
    }

    /// With `fingerprints`, it requests only the pages that differ from them.
    pub fn send_chunk_request(
        &mut self,
        peer: PublicKey,
        (height, chunk_id): (Height, ChunkId),
        fingerprints: Option<PageFingerprints>,
        context: &mut Context,
    ) {
        let request = Request::Chunk { height, id: chunk_id };
        let id = self.record_request(peer, request, fingerprints.is_some(), context);
        let message = match fingerprints {
            Some(fingerprints) => Message::ChangeRequest { id, height, chunk_id, fingerprints },
            None => Message::Request { id, request },
        };
        context.transport.send(&[peer], Channel::Sync, message.to_bytes());
    }

    pub fn sample_salt(&mut self) -> u64 {
        self.randomness.sample_u64()
    }

    /// Returns the id of the request.
    fn record_request(
        &mut self,
        peer: PublicKey,
        request: Request,
        has_fingerprints: bool,
        context: &Context,
    ) -> u64 {
        let round_trip = context.transport.get_round_trip(&peer).unwrap_or_default();
        // Other requests are sent one at a time, so their timeout delays everything.
        let max_exponent = if let Request::Chunk { .. } = request { MAX_FAILURE_COUNT } else { 2 };
        // On a slow link, other peers' responses to the earlier attempts may still be arriving.
        let attempts = self.sent.values().filter(|sent| sent.request.is_repetition_of(&request));
        let timeout_count = attempts.filter(|sent| sent.has_timed_out).count() as u32;
        let exponent = self.get_failure_count(&peer).max(timeout_count).min(max_exponent);
        // Both ends handle pages at a low priority, so a busy host delays them beyond the round trip.
        let page_latency = self.page_latencies.get(&peer).filter(|_| request.is_for_history_page());
        let extension = page_latency.map_or(Duration::ZERO, |page| 2 * page.latency);
        let timeout = REQUEST_TIMEOUT.get_delay(exponent)
            + round_trip * TIMEOUT_ROUND_TRIPS
            + extension.min(MAX_PAGE_TIMEOUT_EXTENSION);
        // A random id cannot match a response to a request from before a restart.
        let (id, deadline) = (self.randomness.sample_u64(), context.now.monotonic + timeout);
        let budget_key = context.get_budget_key(&peer);
        let sent = SentRequest {
            peer,
            request,
            has_timed_out: false,
            has_fingerprints,
            response_bytes: 0,
            budget_key,
            deadline,
            is_page_pending: matches!(
                request,
                Request::CatchUp(CatchUpRequest { accepts_blocks: true, max_page_bytes: 1.., .. })
                    | Request::BlockRange { .. }
                    | Request::Chunk { .. }
            ),
            sent_at: context.now.monotonic,
        };
        self.sent.insert(id, sent);
        id
    }

    /// Returns the response in `bytes` and removes the request that it matches.
    ///
    /// A response that this node did not request from `peer`, or that exceeds the size limit of its
    /// request, is discarded before it is decoded. Its request then times out, as it does after a
    /// response of a later protocol version.
    pub fn take_response<'a>(
        &mut self,
        (id, bytes): (u64, &'a [u8]),
        peer: &Peer,
        context: &Context,
    ) -> Option<(SentRequest, ReceivedResponse<'a>)> {
        let sent =
            self.sent.get_mut(&id).filter(|sent| peer.get_identities().contains(&sent.peer))?;
        let is_repeated = std::mem::replace(&mut sent.response_bytes, bytes.len()) > 0;
        sent.is_page_pending = false;
        if is_repeated || bytes.len() > sent.request.get_max_response_bytes() {
            return None;
        }
        let sent = *sent;
        let encoded_page = Message::find_log_page(bytes);
        if encoded_page.is_some() || matches!(sent.request, Request::SubtreeRoots { .. }) {
            self.record_page_latency(&sent, context.now.monotonic);
        }
        if let (Request::LogRange { .. }, Some(encoded_page)) = (sent.request, encoded_page) {
            self.remove_request(id, &sent);
            return Some((sent, ReceivedResponse::EncodedLogPage(encoded_page)));
        }
        let response = match Message::from_bytes(bytes) {
            Ok(Message::Response { response, .. }) => response,
            Err(error) if error.is_unknown_tag() => {
                context.transport.record_unknown_message(Channel::Sync);
                return None;
            }
            _ => {
                self.record_invalid_response(&sent, context.now.monotonic);
                return None;
            }
        };
        self.remove_request(id, &sent);
        Some((sent, ReceivedResponse::Decoded(response)))
    }

    /// `sent` is the request with `id`, whose response has arrived.
    fn remove_request(&mut self, id: u64, sent: &SentRequest) {
        self.sent.remove(&id);
        for other in self.sent.values_mut().filter(|other| other.peer == sent.peer) {
            other.is_page_pending &= other.sent_at >= sent.sent_at;
        }
    }

    fn record_page_latency(&mut self, sent: &SentRequest, now: Duration) {
        let latency = now - sent.sent_at;
        if self.page_latencies.get(&sent.peer).is_none_or(|highest| latency >= highest.latency) {
            self.page_latencies.insert(sent.peer, PageLatency { latency, measured_at: now });
        }
    }

    /// The requests for blocks or chunks whose response may be in transit, even after a timeout.
    pub fn iter_pending(&self) -> impl Iterator<Item = &SentRequest> {
        self.sent.values().filter(|sent| sent.is_page_pending)
    }

    /// Whether a page of blocks or a chunk from `peer` may be in transit.
    pub fn has_pending_page(&self, peer: &PublicKey) -> bool {
        self.iter_pending().any(|sent| sent.peer == *peer)
    }

    /// Lists the peers whose next response would wait behind one that has timed out.
    pub fn list_late_peers(&self) -> BTreeSet<PublicKey> {
        self.iter_pending().filter(|sent| sent.has_timed_out).map(|sent| sent.peer).collect()
    }

    /// The requests that have neither a response nor a timeout.
    pub fn iter_outstanding(&self) -> impl Iterator<Item = &SentRequest> {
        self.sent.values().filter(|sent| !sent.has_timed_out)
    }

    /// Returns the requests whose deadline has just passed or whose peer has disconnected.
    pub fn take_timeouts(&mut self, context: &Context) -> Vec<SentRequest> {
        let now = context.now.monotonic;
        self.sent.retain(|_, sent| {
            sent.is_page_pending =
                sent.is_page_pending && context.transport.is_connected(&sent.peer);
            let lifetime =
                if sent.is_page_pending { BLOCK_REQUEST_LIFETIME } else { RECORD_LIFETIME };
            !sent.has_timed_out || now < sent.deadline + lifetime
        });
        self.backoffs.retain(|_, backoff| now < backoff.skipped_until + RECORD_LIFETIME);
        self.page_latencies.retain(|_, page| now < page.measured_at + RECORD_LIFETIME);
        self.verification_budgets.remove_full_budgets(now);
        let mut timeouts = Vec::new();
        for sent in self.sent.values_mut().filter(|sent| !sent.has_timed_out) {
            if now >= sent.deadline || !context.transport.is_connected(&sent.peer) {
                sent.has_timed_out = true;
                timeouts.push(*sent);
            }
        }
        timeouts.iter().for_each(|sent| self.record_failure(sent.peer, now));
        timeouts
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.iter_outstanding().map(|sent| sent.deadline).min()
    }

    pub fn record_success(&mut self, peer: &PublicKey) {
        self.backoffs.remove(peer);
    }

    /// Failures during one backoff count once.
    pub fn record_failure(&mut self, peer: PublicKey, now: Duration) {
        let backoff = self.backoffs.entry(peer).or_default();
        if backoff.skipped_until <= now + DEFERRAL {
            backoff.failure_count = MAX_FAILURE_COUNT.min(backoff.failure_count + 1);
            backoff.skipped_until = now + PEER_BACKOFF.get_delay(backoff.failure_count - 1);
        }
    }

    /// Records a response that failed verification.
    pub fn record_invalid_response(&mut self, sent: &SentRequest, now: Duration) {
        self.record_failure(sent.peer, now);
        self.charge_verification(
            sent,
            VERIFICATION_TIME_PER_BYTE * sent.response_bytes as u32,
            now,
        );
    }

    /// Charges the estimated `duration` of verifying the response to `sent`.
    pub fn charge_verification(&mut self, sent: &SentRequest, duration: Duration, now: Duration) {
        let cost = duration * VERIFICATION_COST_FACTOR;
        self.verification_budgets.charge_cost(sent.budget_key, cost, now);
    }

    /// Cancels the charges, after the response to `sent` has made them worthwhile.
    pub fn refund_verification(&mut self, sent: &SentRequest) {
        self.verification_budgets.refill_budget(sent.budget_key);
    }

    pub fn defer_peer(&mut self, peer: PublicKey, now: Duration) {
        let backoff = self.backoffs.entry(peer).or_default();
        backoff.skipped_until = backoff.skipped_until.max(now + DEFERRAL);
    }

    /// Consecutive timeouts and invalid responses.
    pub fn get_failure_count(&self, peer: &PublicKey) -> u32 {
        self.backoffs.get(peer).map_or(0, |backoff| backoff.failure_count)
    }

    pub fn is_usable(&self, peer: &PublicKey, context: &Context) -> bool {
        let backoff = self.backoffs.get(peer);
        backoff.is_none_or(|backoff| context.now.monotonic >= backoff.skipped_until)
            && !self
                .verification_budgets
                .is_exhausted(context.get_budget_key(peer), context.now.monotonic)
            && context.transport.is_connected(peer)
    }

    /// Returns the better of two samples: one validator by stake, so that many small peers cannot
    /// hide the honest ones, and any peer, since every validator that this node knows may be gone.
    /// Fewer failures are better, then a shorter round trip. One time in four it returns the
    /// validator regardless, so that near peers cannot hide the others either.
    pub fn sample_peer(
        &mut self,
        is_excluded: impl Fn(&PublicKey) -> bool,
        context: &Context,
    ) -> Option<PublicKey> {
        let (validators, seed) = (context.validators, Hash(self.randomness.sample_bytes()));
        let member = validators[validators.sample_by_stake(&seed)].keys.identity_key;
        let mut peers = context.transport.list_peers();
        let offset = self.randomness.sample_index(peers.len().max(1));
        peers.rotate_left(offset);
        let prefers_member = self.randomness.sample_index(4) == 0;
        let is_candidate = |peer: &PublicKey| !is_excluded(peer) && self.is_usable(peer, context);
        let mut samples = Some(member).filter(is_candidate).into_iter();
        let other =
            peers.into_iter().filter(is_candidate).min_by_key(|peer| self.get_failure_count(peer));
        match prefers_member {
            true => samples.next().or(other),
            false => samples.chain(other).min_by_key(|peer| {
                (self.get_failure_count(peer), context.transport.get_round_trip(peer))
            }),
        }
    }
}
