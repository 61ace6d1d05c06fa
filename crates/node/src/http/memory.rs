//! One byte budget for the requests and unsent responses of every route, and one for read buffers.
//!
//! Each connection has an [`Account`]. Past [`REFUSAL_BYTES`], the requests of
//! connections that hold more than a reserve get a 429. A client that does not read accumulates
//! those too, so past [`MAX_BYTES`] the connection that holds the most is closed.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderValue, Request, header};
use axum::response::Response;
use handoff_api::ErrorCode;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::routes::MAX_TRANSACTION_BYTES;
use super::{Error, Result};

/// Large responses are refused first, so that they leave capacity for submissions.
const LARGE_RESPONSE_BYTES: usize = 48 << 20;
const REFUSAL_BYTES: usize = 64 << 20;
const MAX_BYTES: usize = 96 << 20;
/// The read buffers of HTTP/1.1 connections have their own budget, so they cause no 429.
pub(super) const MAX_READ_BUFFER_BYTES: usize = 32 << 20;
/// A connection that holds less than this is served although the budget is exhausted.
const RESERVED_BYTES: usize = 256 << 10;
/// The state of a stream and its task, which remain until the response is sent.
const RESPONSE_OVERHEAD_BYTES: usize = 4 << 10;
const HEADER_OVERHEAD_BYTES: usize = 64;

/// The balance of a closed account.
const CLOSED: usize = usize::MAX;

/// Requests take no lock, since a thread of low priority could hold it.
#[derive(Default)]
struct State {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    next_account_id: AtomicU64,
    open_accounts: Mutex<HashMap<u64, Account>>,
}

#[derive(Clone)]
pub(super) struct MemoryBudget(Arc<State>);

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(MAX_BYTES)
    }
}

fn describe_overload(limit_bytes: usize) -> Error {
    let limit = format!("{limit_bytes} bytes of requests and unsent responses");
    Error::new(ErrorCode::Overloaded, format!("this node is at its limit of {limit}"))
}

impl MemoryBudget {
    /// Past `max_bytes`, the account that holds the most is closed.
    pub fn new(max_bytes: usize) -> Self {
        Self(Arc::new(State { max_bytes, ..State::default() }))
    }

    /// The budget holds the account until [`Account::close`].
    pub fn open_account(&self) -> Account {
        let id = self.0.next_account_id.fetch_add(1, Relaxed);
        let (bytes, eviction) = Default::default();
        let account = Account(Arc::new(AccountState { budget: self.clone(), id, bytes, eviction }));
        self.0.open_accounts.lock().insert(id, account.clone());
        account
    }

    fn get_used_bytes(&self) -> usize {
        self.0.used_bytes.load(Relaxed)
    }

    pub fn check_capacity(&self, response_bytes: usize) -> Result<()> {
        let has_capacity = self.get_used_bytes() + response_bytes <= LARGE_RESPONSE_BYTES;
        has_capacity.then_some(()).ok_or_else(|| describe_overload(LARGE_RESPONSE_BYTES))
    }

    fn close_largest_accounts(&self) {
        let accounts = &mut *self.0.open_accounts.lock();
        while self.get_used_bytes() > self.0.max_bytes
            && let Some(largest) =
                accounts.values().max_by_key(|account| account.0.bytes.load(Relaxed))
        {
            largest.clone().remove_from(accounts);
        }
    }
}

struct AccountState {
    budget: MemoryBudget,
    id: u64,
    /// Or [`CLOSED`].
    bytes: AtomicUsize,
    eviction: Notify,
}

#[derive(Clone)]
pub(super) struct Account(Arc<AccountState>);

/// Bytes that count against an account until this is dropped.
pub(super) struct Charge {
    account: Account,
    bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.account.update_bytes(|bytes| bytes - self.bytes) {
            self.account.0.budget.0.used_bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Account {
    pub async fn wait_for_eviction(&self) {
        self.0.eviction.notified().await;
    }

    /// Returns whether the account is open. The order keeps the budget's total from underflowing.
    fn update_bytes(&self, compute_bytes: impl Fn(usize) -> usize) -> bool {
        let update = |bytes| (bytes != CLOSED).then(|| compute_bytes(bytes));
        self.0.bytes.try_update(AcqRel, Relaxed, update).is_ok()
    }

    /// A closed connection releases its memory shortly after this call.
    fn remove_from(&self, open_accounts: &mut HashMap<u64, Account>) {
        if open_accounts.remove(&self.0.id).is_some() {
            self.0.budget.0.used_bytes.fetch_sub(self.0.bytes.swap(CLOSED, AcqRel), Relaxed);
            self.0.eviction.notify_one();
        }
    }

    pub fn close(&self) {
        self.remove_from(&mut self.0.budget.0.open_accounts.lock());
    }

    /// Fails for a connection that is closed, or that is past its reserve in an exhausted budget.
    pub fn check_admission(&self) -> Result<()> {
        let bytes = self.0.bytes.load(Relaxed);
        let is_admitted = bytes <= RESERVED_BYTES
            || (bytes != CLOSED && self.0.budget.get_used_bytes() < REFUSAL_BYTES);
        is_admitted.then_some(()).ok_or_else(|| describe_overload(REFUSAL_BYTES))
    }

    pub fn charge_bytes(&self, bytes: usize) -> Charge {
        let budget = &self.0.budget;
        let used_bytes = budget.0.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        if !self.update_bytes(|previous_bytes| previous_bytes + bytes) {
            budget.0.used_bytes.fetch_sub(bytes, Relaxed);
        } else if used_bytes > budget.0.max_bytes {
            budget.close_largest_accounts();
        }
        Charge { account: self.clone(), bytes }
    }

    /// Covers the head and a body of one transaction. [`ReceiveBuffer`] covers larger bodies.
    pub fn charge_request(&self, request: &Request<impl HttpBody>) -> Charge {
        let headers = request.headers().iter();
        let header_bytes: usize = headers
            .map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD_BYTES)
            .sum();
        let path_bytes = request.uri().path_and_query().map_or(0, |path| path.as_str().len());
        let declared_bytes = request.body().size_hint().upper().unwrap_or(u64::MAX);
        let body_bytes = declared_bytes.min(MAX_TRANSACTION_BYTES as u64) as usize;
        self.charge_bytes(header_bytes + path_bytes + body_bytes)
    }

    fn charge_data(&self, bytes: Bytes) -> Bytes {
        let _charge = self.charge_bytes(bytes.len() + RESPONSE_OVERHEAD_BYTES);
        Bytes::from_owner(ChargedBytes { bytes, _charge })
    }

    /// Returns `response` with a charge that ends when it is sent or its connection closes.
    pub async fn charge_response(&self, response: Response) -> Result<Response> {
        let (mut parts, body) = response.into_parts();
        if body.size_hint().exact().is_none() {
            let account = self.clone();
            let body =
                body.map_frame(move |frame| frame.map_data(|data| account.charge_data(data)));
            return Ok(Response::from_parts(parts, Body::new(body)));
        }
        let bytes = body.collect().await.map_err(Error::report_internal)?.to_bytes();
        if !bytes.is_empty() {
            return Ok(Response::from_parts(parts, self.charge_data(bytes).into()));
        }
        // An empty body is dropped at once, so a header holds the charge. HTTP/2 keeps no
        // sensitive value in its compression table, where the charge would never end.
        let bytes = self.charge_data("no-store".into());
        let mut value = HeaderValue::from_maybe_shared(bytes).map_err(Error::report_internal)?;
        value.set_sensitive(true);
        parts.headers.insert(header::CACHE_CONTROL, value);
        Ok(Response::from_parts(parts, Body::empty()))
    }
}

/// The bodies that an HTTP/2 connection may buffer before a handler reads them. Its streams share
/// one receive window, so their total charge is at most `window_bytes`.
#[derive(Clone)]
pub(super) struct ReceiveBuffer {
    account: Account,
    window_bytes: usize,
    /// The total length of the open bodies, and the charge for it.
    usage: Arc<Mutex<(usize, Option<Charge>)>>,
}

/// A body's part of a [`ReceiveBuffer`], until this is dropped.
struct BodyCharge {
    buffer: ReceiveBuffer,
    bytes: usize,
}

impl Drop for BodyCharge {
    fn drop(&mut self) {
        self.buffer.update_total(|total_bytes| total_bytes - self.bytes);
    }
}

impl ReceiveBuffer {
    pub fn new(account: &Account, window_bytes: usize) -> Self {
        Self { account: account.clone(), window_bytes, usage: Arc::default() }
    }

    fn update_total(&self, compute_total: impl FnOnce(usize) -> usize) {
        let (total_bytes, charge) = &mut *self.usage.lock();
        *total_bytes = compute_total(*total_bytes);
        drop(charge.take());
        *charge = Some(self.account.charge_bytes(self.window_bytes.min(*total_bytes)));
    }

    /// Returns `body` with a charge that ends when it is dropped. A body without a declared length
    /// may fill the window.
    pub fn charge_body(&self, body: Body) -> Body {
        let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX);
        let bytes = declared_bytes.min(self.window_bytes as u64) as usize;
        if bytes <= MAX_TRANSACTION_BYTES {
            return body;
        }
        self.update_total(|total_bytes| total_bytes + bytes);
        let charge = BodyCharge { buffer: self.clone(), bytes };
        // Unlike `map_frame`, `map_err` preserves the size hint.
        Body::new(body.map_err(move |error| {
            let _charge = &charge;
            error
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bodies_of_one_connection_are_charged_at_most_its_window() {
        let budget = MemoryBudget::default();
        let buffer = ReceiveBuffer::new(&budget.open_account(), 100_000);
        let mut bodies = Vec::from([(); 3].map(|()| buffer.charge_body(vec![0; 40_000].into())));
        assert_eq!(bodies[0].size_hint().exact(), Some(40_000));
        for expected_bytes in [100_000, 80_000, 40_000, 0] {
            assert_eq!(budget.get_used_bytes(), expected_bytes);
            bodies.pop();
        }
    }

    #[test]
    fn largest_holder_is_refused_and_then_closed() {
        let budget = MemoryBudget::default();
        let [small, medium, large] = [(); 3].map(|()| budget.open_account());
        let mut charges = vec![small.charge_bytes(100), large.charge_bytes(REFUSAL_BYTES)];
        assert!(small.check_admission().is_ok());
        assert!(large.check_admission().is_err() && budget.check_capacity(1).is_err());
        charges.push(medium.charge_bytes(MAX_BYTES - REFUSAL_BYTES));
        assert!(medium.check_admission().is_ok() && large.check_admission().is_err());
        assert_eq!(budget.get_used_bytes(), 100 + MAX_BYTES - REFUSAL_BYTES);
        drop(charges);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
