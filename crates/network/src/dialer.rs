//! Outbound connections: one task for each listed peer and each seed.
//!
//! A task dials only while no connection in either direction reaches its peer. For a listed peer,
//! that connection must be [direct](crate::handshake::Rank). The task waits for
//! each look-up, which cannot be cancelled, so a slow name holds one thread and delays no other.
//! A seed is also dialed again once its name has moved to another address.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_types::{Backoff, PublicKey, Randomness};
use tokio::time::{sleep, timeout, timeout_at};

use crate::handshake::{self, HANDSHAKE_TIMEOUT, Session};
use crate::mesh::Mesh;
use crate::program::NegotiationError;
use crate::tcp::connect_to_peer;

const DIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_secs(2));
/// A listed peer that refuses is not running, and dials this node when it starts. Prompt retries
/// would only add load when leavers stop, just after a switch.
const MIN_REFUSED_BACKOFF: Duration = Duration::from_secs(1);
/// Follows a [`NegotiationError`]. A validator whose program is replaced dials this node when it starts.
pub(crate) const VERSION_ERROR_BACKOFF: Duration = Duration::from_secs(30);
/// Limits the wait for the probe of this node's own address, which a firewall may leave without a response.
const MAX_PROBE_DELAY: Duration = Duration::from_secs(1);
/// The dials in progress, so that a launch does not start a handshake between all pairs at once.
pub(crate) const MAX_CONCURRENT_DIALS: usize = 64;
/// A longer dial no longer counts against that limit, so unresponsive peers cannot exhaust it.
const DIAL_SLOT_DURATION: Duration = Duration::from_millis(500);
/// Further addresses of one name are not tried.
pub(crate) const MAX_ADDRESSES: usize = 8;
const MAX_REFUSAL_CHARACTERS: usize = 300;
const SEED_LOOKUP_INTERVAL: Duration = Duration::from_secs(5);
/// A name that rotates among several hosts causes a dial only after this many consecutive look-ups
/// without the connected one.
const MAX_SEED_LOOKUP_MISSES: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Target {
    pub(crate) address: String,
    /// `None` for a seed.
    pub(crate) identity: Option<PublicKey>,
}

pub(crate) async fn resolve_address(mesh: &Mesh, address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let (resolve_name, address) = (mesh.settings.resolve_name.clone(), address.to_owned());
    tokio::task::spawn_blocking(move || resolve_name(&address)).await?
}

pub(crate) async fn dial_socket(
    mesh: &Arc<Mesh>,
    address: SocketAddr,
    expected_identity: Option<PublicKey>,
) -> io::Result<Option<Session>> {
    let started_at = Instant::now();
    let deadline = (started_at + HANDSHAKE_TIMEOUT).into();
    let socket = timeout_at(deadline, connect_to_peer(address)).await??;
    let (task_mesh, source) = (mesh.clone(), address.ip().into());
    let handshake = async move { handshake::dial(&task_mesh, socket, expected_identity).await };
    let result = timeout_at(deadline, mesh.handshakes.run_handshake(source, handshake)).await;
    // The other end may have timed out first, and the next handshake may take longer still.
    if started_at.elapsed() >= HANDSHAKE_TIMEOUT / 2 && expected_identity.is_some() {
        mesh.handshakes.record_late_handshake(source);
    }
    result?
}

/// Tries each address of a name, each with its own timeout, and returns the successful one too.
/// Returns `None` if all of them lead to a process with this node's keys, or if any does and has
/// `expected_identity`: the others may be standbys. Among errors, a refusal takes precedence.
pub(crate) async fn dial_addresses(
    mesh: &Arc<Mesh>,
    address: &str,
    expected_identity: Option<PublicKey>,
) -> io::Result<Option<(Session, SocketAddr)>> {
    let addresses = resolve_address(mesh, address).await?;
    let mut failure = addresses.is_empty().then(|| io::Error::other("the name has no address"));
    let mut has_own_identity = false;
    for address in addresses.into_iter().take(MAX_ADDRESSES) {
        match dial_socket(mesh, address, expected_identity).await {
            Ok(Some(session)) => return Ok(Some((session, address))),
            Ok(None) => has_own_identity = expected_identity.is_some(),
            Err(error) => {
                let refusal =
                    failure.filter(|failure| failure.kind() == ErrorKind::PermissionDenied);
                failure = refusal.or(Some(error));
            }
        }
    }
    failure.filter(|_| !has_own_identity).map_or(Ok(None), Err)
}

/// The cause of the last refusal by a target. It is published until the dialer ends.
struct Refusal<'a> {
    mesh: &'a Mesh,
    identity: Option<PublicKey>,
}

impl Refusal<'_> {
    fn set_cause(&self, cause: Option<&str>) {
        let Some(identity) = self.identity else { return };
        let mut refusals = self.mesh.refusals.lock();
        match cause {
            Some(cause) if self.mesh.find_connection(&identity).is_none() => {
                refusals.insert(identity, cause.chars().take(MAX_REFUSAL_CHARACTERS).collect())
            }
            _ => refusals.remove(&identity),
        };
    }
}

impl Drop for Refusal<'_> {
    fn drop(&mut self) {
        self.set_cause(None);
    }
}

/// Keeps an identity in [`Mesh::first_dials`] until it is dropped.
struct FirstDial<'a>(&'a Mesh, PublicKey);

impl Drop for FirstDial<'_> {
    fn drop(&mut self) {
        self.0.first_dials.lock().remove(&self.1);
        self.0.relay.report_link_change();
    }
}

/// The process that a seed's dial has reached.
#[derive(Clone, Copy)]
struct DialedSeed {
    socket_address: SocketAddr,
    instance_id: u128,
}

/// Returns once `address` has stopped resolving to `seed`, which is `None` for a listed peer. The
/// process counts as the seed only while the last look-up has returned its address.
async fn wait_for_seed_move(mesh: &Mesh, address: &str, seed: Option<DialedSeed>) {
    let Some(seed) = seed else { return std::future::pending().await };
    let mut miss_count = 0;
    while miss_count < MAX_SEED_LOOKUP_MISSES {
        sleep(SEED_LOOKUP_INTERVAL).await;
        let addresses = resolve_address(mesh, address).await.unwrap_or_default();
        let is_current = addresses.contains(&seed.socket_address);
        mesh.set_seed_instance_id(address, is_current.then_some(seed.instance_id));
        miss_count = if is_current { 0 } else { miss_count + 1 };
    }
}

pub(crate) async fn maintain_connection(mesh: Arc<Mesh>, target: Target) {
    let Target { address, identity: expected_identity } = target;
    let (mut identity, mut seed) = (expected_identity, None);
    // A seed that has restarted may be at another address, so only the dialed process counts.
    let find_connection = |identity: Option<PublicKey>, seed: Option<DialedSeed>| {
        let connection = mesh.find_connection(&identity?)?;
        let is_sufficient = seed.is_none_or(|seed| seed.instance_id == connection.instance_id)
            && (expected_identity.is_none() || connection.rank.is_direct);
        is_sufficient.then_some(connection)
    };
    // The connection to a seed's previous host stays open until a dial reaches the next one.
    let mut previous_host: Option<PublicKey> = None;
    let mut backoff = DIAL_BACKOFF.first_delay;
    let mut last_refusal = String::new();
    let refusal = Refusal { mesh: &mesh, identity: expected_identity };
    mesh.first_dials.lock().extend(identity);
    let mut first_dial = identity.map(|identity| FirstDial(&mesh, identity));
    timeout(MAX_PROBE_DELAY, mesh.has_probed.cancelled()).await.ok();
    loop {
        let slot = mesh.dial_slots.acquire().await.expect("the semaphore is never closed");
        let started_at = Instant::now();
        let is_needed = mesh.is_enabled() && find_connection(identity, seed).is_none();
        if let Some(slot) = is_needed.then_some(slot) {
            // The handshake's state is large and short-lived, so it stays out of this task's.
            let mut dial = Box::pin(dial_addresses(&mesh, &address, expected_identity));
            let early_result = timeout(DIAL_SLOT_DURATION, &mut dial).await;
            drop(slot);
            let result = match early_result {
                Ok(result) => result,
                Err(_) => dial.await,
            };
            match result {
                // A load balancer or a name may lead to another node the next time.
                Ok(None) => {}
                Ok(Some((session, socket_address))) => {
                    if expected_identity.is_none() {
                        identity = session.peer.get_identities().last().copied();
                        seed =
                            Some(DialedSeed { socket_address, instance_id: session.instance_id });
                        identity.inspect(|identity| {
                            mesh.set_seed_identity(&address, (*identity, Some(session.instance_id)))
                        });
                    }
                    mesh.add_session(session);
                    if let Some(previous) = find_connection(previous_host.take(), None)
                        && previous.is_observer()
                    {
                        previous.close("the seed's name has moved to another host");
                    }
                }
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    refusal.set_cause(Some(&error.to_string()));
                    if NegotiationError::is_cause_of(&error) {
                        backoff = VERSION_ERROR_BACKOFF;
                    }
                    if last_refusal != error.to_string() && !mesh.is_address_in_use(&address) {
                        tracing::warn!(address, %error, "cannot connect to a peer");
                        last_refusal = error.to_string();
                    }
                }
                Err(error) => {
                    refusal.set_cause(None);
                    tracing::debug!(address, %error, "cannot reach a peer");
                    if error.kind() == ErrorKind::ConnectionRefused && expected_identity.is_some() {
                        backoff = backoff.max(MIN_REFUSED_BACKOFF);
                    }
                }
            }
        }
        drop(first_dial.take());
        while let Some(connection) = find_connection(identity, seed) {
            refusal.set_cause(None);
            tokio::select! {
                () = connection.closed.cancelled() => mesh.remove_connection(&connection),
                () = wait_for_seed_move(&mesh, &address, seed) => previous_host = identity.take(),
            }
            if started_at.elapsed() > DIAL_BACKOFF.max_delay {
                backoff = DIAL_BACKOFF.first_delay;
            }
        }
        let jitter_percent = 50 + Randomness::from_os().sample_index(100) as u32;
        // A connection that the peer dials meanwhile ends a long backoff, and its cause.
        let retry_at = Instant::now() + backoff * jitter_percent / 100;
        while Instant::now() < retry_at && find_connection(identity, seed).is_none() {
            let delay = DIAL_BACKOFF.max_delay.min(retry_at - Instant::now());
            if timeout(delay, mesh.keyring_change.notified()).await.is_ok() {
                break;
            }
        }
        backoff = DIAL_BACKOFF.get_next_delay(backoff);
    }
}
