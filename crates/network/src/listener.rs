//! Inbound connections.
//!
//! Past the limit on pending handshakes, the source with the most loses its oldest, so idle sockets
//! cannot keep another source out.
//! A source that exceeds its [`Throttle`] is disconnected before any cryptography.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_types::{PeerSource, TokenBucket, select_evicted_index};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::dialer::VERSION_ERROR_BACKOFF;
use crate::handshake::{self, HANDSHAKE_TIMEOUT};
use crate::mesh::Mesh;
use crate::program::NegotiationError;
use crate::throttle::Throttle;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

async fn accept_session(
    mesh: &Arc<Mesh>,
    throttle: &Throttle,
    socket: TcpStream,
    source: PeerSource,
) -> io::Result<()> {
    // A socket that sends nothing, such as a load balancer's probe, is not charged.
    if socket.peek(&mut [0]).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    if !throttle.charge_handshake(source, Instant::now()) {
        return Err(io::Error::other("its address exceeds the rate limit of handshakes"));
    }
    let task_mesh = mesh.clone();
    let handshake = async move { handshake::accept(&task_mesh, socket).await };
    if let Some(session) = mesh.handshakes.run_handshake(source, handshake).await? {
        if mesh.is_listed(&session.peer) {
            throttle.refund_handshake(source);
        }
        mesh.add_session(session);
    }
    Ok(())
}

pub(crate) async fn accept_connections(mesh: Arc<Mesh>, listener: TcpListener) {
    // Newest first.
    let mut handshakes = VecDeque::<(PeerSource, JoinHandle<()>)>::new();
    let throttle = Arc::new(Throttle::new());
    let (started_at, log_budget) = (Instant::now(), Arc::new(Mutex::new(TokenBucket::default())));
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        handshakes.retain(|(_, handshake)| !handshake.is_finished());
        let max_count = mesh.get_limits().max_pending_handshakes;
        while handshakes.len() >= max_count
            && let Some(index) =
                select_evicted_index(handshakes.iter().map(|(source, _)| Some(*source)))
            && let Some((_, handshake)) = handshakes.remove(index)
        {
            handshake.abort();
        }
        let (mesh, throttle, source) = (mesh.clone(), throttle.clone(), address.ip().into());
        let log_budget = log_budget.clone();
        let handshake = tokio::spawn(async move {
            let accept = accept_session(&mesh, &throttle, socket, source);
            let result = timeout(HANDSHAKE_TIMEOUT, accept).await;
            let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) else { return };
            // Anyone can cause this line, so it is written once in each backoff of a dialer.
            let (cost, now) = (VERSION_ERROR_BACKOFF, started_at.elapsed());
            if NegotiationError::is_cause_of(&error)
                && log_budget.lock().try_charge_cost(cost, Duration::from_nanos(1), now)
            {
                tracing::warn!(%address, %error, "refused a peer");
            } else {
                tracing::debug!(%address, %error, "an inbound handshake failed");
            }
        });
        handshakes.push_front((source, handshake));
        // Established connections are read between two accepted sockets.
        tokio::task::yield_now().await;
    }
}
