//! Outbound connections: one task for each listed peer and each seed.
//!
//! A task dials only while no connection in either direction reaches its peer.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_types::{PublicKey, Randomness};
use tokio::time::{sleep, timeout};

use crate::handshake::{self, HANDSHAKE_TIMEOUT};
use crate::mesh::Mesh;

const MIN_BACKOFF: Duration = Duration::from_millis(25);
/// A listed peer that refuses is not running, and dials this node when it starts. Prompt retries
/// would only add load when leavers stop, just after a switch.
const MIN_REFUSED_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Target {
    pub(crate) address: String,
    /// `None` for a seed.
    pub(crate) identity: Option<PublicKey>,
}

pub(crate) async fn maintain_connection(mesh: Arc<Mesh>, target: Target) {
    let Target { address, identity: expected_identity } = target;
    let mut identity = expected_identity;
    let mut backoff = MIN_BACKOFF;
    let mut last_refusal = String::new();
    loop {
        let started_at = Instant::now();
        if identity.and_then(|identity| mesh.find_connection(&identity)).is_none() {
            // The handshake's state is large and short-lived, so it stays out of this task's.
            let dial = Box::pin(handshake::dial(&mesh, &address, expected_identity));
            match timeout(HANDSHAKE_TIMEOUT, dial).await.unwrap_or_else(|error| Err(error.into())) {
                Ok(None) => return,
                Ok(Some(session)) => {
                    if expected_identity.is_none() {
                        identity = session.peer.get_identities().last().copied();
                        mesh.set_seed_identity(&address, identity);
                    }
                    mesh.add_session(session);
                }
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    if last_refusal != error.to_string() && !mesh.is_address_in_use(&address) {
                        tracing::warn!(address, %error, "cannot connect to a peer");
                        last_refusal = error.to_string();
                    }
                }
                Err(error) => {
                    tracing::debug!(address, %error, "cannot reach a peer");
                    if error.kind() == ErrorKind::ConnectionRefused && expected_identity.is_some() {
                        backoff = backoff.max(MIN_REFUSED_BACKOFF);
                    }
                }
            }
        }
        while let Some(connection) = identity.and_then(|identity| mesh.find_connection(&identity)) {
            connection.closed.cancelled().await;
            mesh.remove_connection(&connection);
            if started_at.elapsed() > MAX_BACKOFF {
                backoff = MIN_BACKOFF;
            }
        }
        let jitter_percent = 50 + Randomness::from_os().sample_index(100) as u32;
        sleep(backoff * jitter_percent / 100).await;
        backoff = MAX_BACKOFF.min(backoff * 2);
    }
}
