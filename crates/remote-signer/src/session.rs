//! One connection of a node to its signer.
//!
//! Besides the node's requests, it sends heartbeats, asks for the lease, fetches the identity keys when the signer's
//! key file changes, and sends the handoffs and the epochs that the signer lacks. A request that
//! gets no response in time ends the connection.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use handoff_signer::{Keyring, VoteOutcome};
use handoff_types::limits::MAX_KEYRING_KEYS;
use handoff_types::{Epoch, EpochState, Lineage, RecoveryProof, ValidatorKeys};
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::MissedTickBehavior;

use crate::boot_id::are_distinct_kernels;
use crate::channel::{Stream, read_message, write_frame};
use crate::client::{LeaseState, Link, MAX_PENDING_REQUESTS, Waiter};
use crate::protocol::{
    ConsensusRequest, EpochStart, FailoverRequest, LeaseRequest, MAX_HANDOFFS_PER_REQUEST,
    MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Request, Response, SignerStatus,
};
use crate::remote_keys::RemoteKeys;
use crate::server::LogLimiter;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout allows for the verification of the largest transcript on a slow machine.
const DKG_RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// A signer with a slow disk still responds to heartbeats, so the fault of a vote that timed out lasts
/// until the next signature, or this long.
const TIMEOUT_FAULT_DURATION: Duration = Duration::from_secs(30);
/// This many refused votes in a row are a fault. A few follow a crash of the node.
const MAX_REFUSED_VOTES: u32 = 32;

#[derive(Default)]
struct State {
    next_request_id: u64,
    waiters: BTreeMap<u64, (Waiter, Instant)>,
    /// The last one that the signer sent on this connection.
    status: Option<SignerStatus>,
    needs_lease: bool,
    needs_identity_keys: bool,
    needs_follow: bool,
    /// The signer's generation and keys when it last accepted an offer on this connection.
    accepted_offer: Option<(u64, Vec<ValidatorKeys>)>,
    follow_refusal: Option<String>,
    refused_vote_count: u32,
    vote_refusal: Option<String>,
    log_limiter: LogLimiter,
}

pub(crate) struct Session<'a> {
    link: &'a Arc<Link>,
    keyring: &'a watch::Sender<Option<Keyring>>,
    state: RefCell<State>,
    /// Tells the writer that a response has made another request necessary.
    has_work: Notify,
    boot_id: Option<String>,
}

impl<'a> Session<'a> {
    pub fn new(link: &'a Arc<Link>, keyring: &'a watch::Sender<Option<Keyring>>) -> Self {
        Self {
            link,
            keyring,
            state: RefCell::default(),
            has_work: Notify::new(),
            boot_id: crate::read_boot_id(),
        }
    }

    /// Returns when the connection fails. Every request that it carried then fails too.
    pub async fn exchange_messages(
        self,
        stream: Stream,
        calls: &mut mpsc::Receiver<(Request, Waiter)>,
    ) -> io::Result<Infallible> {
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            result = self.read_responses(reader) => result,
            result = self.write_requests(writer, calls) => result,
            result = self.enforce_timeouts() => result,
        }
    }

    async fn enforce_timeouts(&self) -> io::Result<Infallible> {
        loop {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let waiters = &self.state.borrow().waiters;
            for (waiter, sent_at) in waiters.values() {
                let is_dkg = matches!(waiter, Waiter::Dkg(_));
                let timeout = if is_dkg { DKG_RESPONSE_TIMEOUT } else { RESPONSE_TIMEOUT };
                if sent_at.elapsed() > timeout {
                    if waiters.values().any(|(waiter, _)| matches!(waiter, Waiter::Vote(_))) {
                        self.link.status.lock().timed_out_at = Some(Instant::now());
                    }
                    return Err(io::Error::other(format!("no response within {timeout:?}")));
                }
            }
        }
    }

    async fn write_requests(
        &self,
        mut writer: WriteHalf<Stream>,
        calls: &mut mpsc::Receiver<(Request, Waiter)>,
    ) -> io::Result<Infallible> {
        let mut epoch_state = self.link.epoch_state.subscribe();
        let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            // The first status shows which epochs must precede the first vote.
            let has_status = self.state.borrow().status.is_some();
            let call = tokio::select! {
                biased;
                _ = epoch_state.changed() => {
                    self.state.borrow_mut().needs_follow = true;
                    None
                }
                () = self.has_work.notified() => None,
                _ = heartbeats.tick() => {
                    self.state.borrow_mut().needs_lease = true;
                    Some((Request::Consensus(ConsensusRequest::Status), Waiter::Heartbeat))
                }
                call = calls.recv(), if has_status => call,
            };
            // The state may have changed between the polls of the branches.
            let node_state = {
                let node_state = epoch_state.borrow_and_update();
                self.state.borrow_mut().needs_follow |= node_state.has_changed();
                node_state.clone()
            };
            for (request, waiter) in self.take_own_requests(node_state).into_iter().chain(call) {
                if let Some(request_id) = self.add_waiter(waiter) {
                    write_frame(&mut writer, &(request_id, request), MAX_REQUEST_BYTES).await?;
                }
            }
        }
    }

    /// Past the limit, it drops `waiter`, which fails the request.
    fn add_waiter(&self, waiter: Waiter) -> Option<u64> {
        let state = &mut *self.state.borrow_mut();
        state.next_request_id += 1;
        (state.waiters.len() < MAX_PENDING_REQUESTS).then(|| {
            state.waiters.insert(state.next_request_id, (waiter, Instant::now()));
            state.next_request_id
        })
    }

    fn take_own_requests(
        &self,
        node_state: Option<(Arc<EpochState>, Lineage)>,
    ) -> Vec<(Request, Waiter)> {
        let state = &mut *self.state.borrow_mut();
        let mut requests = Vec::new();
        // The role in a request must follow from the response to the previous one.
        if !state.waiters.values().any(|(waiter, _)| matches!(waiter, Waiter::Lease))
            && std::mem::take(&mut state.needs_lease)
        {
            let request = LeaseRequest {
                node_name: self.link.node_name.clone(),
                role: self.link.lease.borrow().get_role(),
                progress: self.link.node.get().and_then(|node| node.get_progress()),
            };
            requests.push((Request::Failover(FailoverRequest::Lease(request)), Waiter::Lease));
        }
        if std::mem::take(&mut state.needs_identity_keys) {
            requests
                .push((Request::Consensus(ConsensusRequest::IdentityKeys), Waiter::IdentityKeys));
        }
        if std::mem::take(&mut state.needs_follow)
            && let (Some(status), Some(node_state)) = (&state.status, node_state)
        {
            match self.build_follow_request(status, &node_state) {
                Some(request) => requests.push((Request::Consensus(request), Waiter::Follow)),
                None => state.follow_refusal = None,
            }
        }
        requests
    }

    /// Returns `None` if the signer is in the node's generation, and has started or passed each of
    /// the node's live epochs.
    fn build_follow_request(
        &self,
        status: &SignerStatus,
        (state, lineage): &(Arc<EpochState>, Lineage),
    ) -> Option<ConsensusRequest> {
        let next = state.get_next_epoch().map(|(next, _)| &**next);
        let iter_live = || [&**state].into_iter().chain(next);
        let is_unknown = |epoch: Epoch| {
            status.generation_number != lineage.get_number()
                || (epoch.next() >= status.trusted_epoch && !status.started_epochs.contains(&epoch))
        };
        let epochs =
            iter_live().filter(|live| is_unknown(live.get_epoch())).map(|live| EpochStart {
                epoch: live.get_epoch(),
                validators: live.get_validators().clone(),
                start_block_hash: live.start_block_hash,
                protocol_version: live.protocol_version,
            });
        let epochs: Vec<_> = epochs.collect();
        let find_summary = |epoch| match iter_live().find(|live| live.get_epoch() == epoch) {
            Some(live) => Some(live.summary.clone()),
            None => self.link.node.get()?.find_epoch_summary(epoch),
        };
        let missing_epochs = (status.trusted_epoch.next().0..=epochs.last()?.epoch.0).map(Epoch);
        let handoffs = missing_epochs.map_while(|epoch| find_summary(epoch)?.handoff);
        Some(ConsensusRequest::Follow {
            lineage: lineage.clone(),
            recovery_proof: RecoveryProof::build(lineage, status.generation_number, find_summary),
            handoffs: handoffs.take(MAX_HANDOFFS_PER_REQUEST).collect(),
            epochs,
        })
    }

    async fn read_responses(&self, mut reader: ReadHalf<Stream>) -> io::Result<Infallible> {
        loop {
            let (request_id, response, _) = read_message(&mut reader, MAX_RESPONSE_BYTES).await?;
            let response = response.unwrap_or_else(|| {
                Response::Refused("the response is of a later protocol version".into())
            });
            let state = &mut *self.state.borrow_mut();
            let (waiter, sent_at) = state.waiters.remove(&request_id).ok_or_else(|| {
                io::Error::other(format!(
                    "the signer responded to the unknown request {request_id}"
                ))
            })?;
            if let Response::Refused(cause) = &response {
                self.link.status.lock().refusal_count += 1;
                if state.log_limiter.try_start_line() {
                    tracing::warn!(cause, "the signer refused a request");
                }
            }
            self.handle_response(state, waiter, response, sent_at.elapsed())?;
            let key_file_error =
                state.status.as_ref().and_then(|status| status.key_file_error.as_ref());
            let fault = (key_file_error.map(|cause| format!("its key file is unusable: {cause}")))
                .or(state
                    .follow_refusal
                    .as_ref()
                    .map(|cause| format!("it refuses this epoch: {cause}")))
                .or(state
                    .vote_refusal
                    .as_ref()
                    .map(|cause| format!("it refuses to vote: {cause}")));
            let status = &mut *self.link.status.lock();
            status.is_refusing = state.follow_refusal.is_some() || state.vote_refusal.is_some();
            let is_slow = status.timed_out_at > status.signed_at
                && status.timed_out_at.is_some_and(|time| time.elapsed() < TIMEOUT_FAULT_DURATION);
            if !is_slow {
                (status.is_connected, status.fault) = (true, fault);
            }
        }
    }

    fn set_lease(&self, lease: LeaseState) {
        self.link.lease.send_if_modified(|known| {
            let is_new = known.get_role() != lease.get_role();
            if is_new {
                *known = lease;
            }
            is_new
        });
    }

    fn handle_response(
        &self,
        state: &mut State,
        waiter: Waiter,
        response: Response,
        latency: Duration,
    ) -> io::Result<()> {
        match (waiter, response) {
            (Waiter::Vote(reply), Response::Signature(signature)) => {
                reply.vote.get_or_init(|| VoteOutcome::Signed(signature));
                self.link.status.lock().signed_at = Some(Instant::now());
                reply.node.get().inspect(|node| node.record_vote_latency(latency));
                (state.refused_vote_count, state.vote_refusal) = (0, None);
            }
            (Waiter::Vote(reply), Response::Locked(lock)) => {
                reply.vote.get_or_init(|| VoteOutcome::Locked(lock));
            }
            (Waiter::Vote(_), Response::Refused(cause)) => {
                state.refused_vote_count = state.refused_vote_count.saturating_add(1);
                state.vote_refusal =
                    (state.refused_vote_count >= MAX_REFUSED_VOTES).then_some(cause);
            }
            (Waiter::Lease, Response::Lease(lease)) => {
                // A signer that has had no standby does not send its record.
                let has_offered =
                    state.status.as_ref().zip(state.accepted_offer.as_ref()).is_some_and(
                        |(status, (number, keys))| {
                            (lease.generation_number, &status.keys) == (*number, keys)
                        },
                    );
                let is_covered = |keyring: &Keyring| {
                    lease.record.as_ref().map_or(has_offered, |record| {
                        let covered_keys = record.covered_keys.as_deref().unwrap_or_default();
                        lease.is_record_current
                            && keyring.iter_identities().all(|key| covered_keys.contains(&key))
                    })
                };
                let needs_offer = !self.keyring.borrow().as_ref().is_some_and(is_covered);
                self.link.needs_offer.store(needs_offer, Ordering::Relaxed);
                self.set_lease(LeaseState::Active(lease.into()));
            }
            (Waiter::Lease, Response::Standby) => {
                (state.refused_vote_count, state.vote_refusal) = (0, None);
                self.set_lease(LeaseState::Standby);
            }
            (Waiter::Lease, Response::LeasePostponed) => {}
            (Waiter::Lease, Response::Refused(cause)) => return Err(io::Error::other(cause)),
            (Waiter::Offer, Response::Status(status)) => {
                state.accepted_offer = Some((status.generation_number, status.keys));
            }
            // The next heartbeat shows whether the signer still needs an offer.
            (Waiter::Offer, _) => {}
            (Waiter::Dkg(sender), response) => _ = sender.send(response),
            (Waiter::Follow, Response::Refused(cause)) => state.follow_refusal = Some(cause),
            (waiter @ (Waiter::Heartbeat | Waiter::Follow), Response::Status(status)) => {
                if state.status.as_ref().is_none_or(|known| {
                    (known.generation_number, known.trusted_epoch)
                        < (status.generation_number, status.trusted_epoch)
                }) {
                    // The signer's record of an epoch that has ended is no longer an obstacle.
                    (state.refused_vote_count, state.vote_refusal) = (0, None);
                    state.needs_follow = true;
                }
                // A request that made no progress is repeated with the next heartbeat.
                state.needs_follow |= matches!(waiter, Waiter::Heartbeat);
                state.needs_identity_keys = self.keyring.borrow().as_ref().is_none_or(|keyring| {
                    !keyring.0.iter().map(|keys| keys.get_public_keys()).eq(&status.keys)
                });
                self.link.status.lock().witnessed_progress =
                    are_distinct_kernels(&status.boot_id, &self.boot_id).then_some(status.progress);
                state.status = Some(status);
                self.has_work.notify_one();
            }
            (Waiter::IdentityKeys, Response::IdentityKeys(identities))
                if (1..=MAX_KEYRING_KEYS).contains(&identities.len()) =>
            {
                let keys =
                    identities.iter().map(|identity| RemoteKeys::new(identity, self.link.clone()));
                self.keyring.send_replace(Some(keys.collect()));
            }
            _ => return Err(io::Error::other("a response does not match its request")),
        }
        Ok(())
    }
}
