//! One established connection and its sending side, which any thread may use.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use handoff_signer::Keyring;
use handoff_types::{Peer, PeerSource, PublicKey, encode};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::framing::{Outbox, STREAMS, Stream};
use crate::handshake::{Binding, Proofs, Rank, Session};
use crate::heartbeats::{Liveness, RoundTrips};
use crate::inbound::Quota;
use crate::presence::{Activity, Presence};
use crate::program::Program;
use crate::reachability::MissingReports;
use crate::tcp::{BbrRestarter, PacketBoundary, SocketWriter};
use crate::warm_up::WarmUp;

/// Plaintext that is encrypted for one system call, whose last packet is usually not full. A shard of
/// most blocks fits.
const WRITE_BATCH_BYTES: usize = 112 << 10;
/// After this many batches, a writer leaves the rest to a later turn of the network thread.
const MAX_BATCHES_PER_TURN: usize = 2;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Control {
    /// The request is acknowledged by [`Control::Pong`].
    Ping,
    /// Replaces the sender's identities and its [lease number](crate::Settings::lease_number).
    Identities {
        proofs: Proofs,
        lease_number: u64,
    },
    Activity(Activity),
    Pong,
    /// Has no effect beyond that of any received byte.
    Padding,
    /// Validators that have not responded to the sender.
    Suspects(Vec<PublicKey>),
    /// See [`crate::Network::set_missing_validators`].
    MissingValidators(Option<Vec<PublicKey>>),
}

pub(crate) struct Wire {
    pub(crate) tls: rustls::Connection,
    outbox: Outbox,
    /// The network thread will continue writing, so senders only enqueue.
    has_backlog: bool,
    bbr_restarter: Option<BbrRestarter>,
}

pub(crate) struct Connection {
    pub(crate) socket: TcpStream,
    pub(crate) source: Option<PeerSource>,
    pub(crate) wire: Mutex<Wire>,
    pub(crate) peer: ArcSwap<Peer>,
    pub(crate) binding: Binding,
    pub(crate) instance_id: u128,
    pub(crate) program: Program,
    pub(crate) lease_number: AtomicU64,
    pub(crate) rank: Rank,
    pub(crate) closed: CancellationToken,
    pub(crate) quota: ArcSwap<Quota>,
    pub(crate) liveness: Mutex<Liveness>,
    /// The messages of any channel that were sent since the last byte arrived.
    pub(crate) unacknowledged_message_count: AtomicUsize,
    pub(crate) warm_up: WarmUp,
    /// Reading waits for the replica, so silence is not the peer's fault.
    pub(crate) is_paused: AtomicBool,
    pub(crate) partial_message_bytes: AtomicUsize,
    /// The sum of its partial and unsent bytes over the ticks since it last had none.
    pub(crate) held_byte_ticks: AtomicU64,
    pub(crate) peer_activity: Mutex<Option<Activity>>,
    sent_activity: Mutex<Option<Activity>>,
    pub(crate) missing_reports: Mutex<MissingReports>,
    backlog: Notify,
    created_at: Instant,
    round_trips: Mutex<RoundTrips>,
    round_trip_us: AtomicU64,
}

impl Connection {
    pub(crate) fn new(session: Session) -> Arc<Self> {
        let Session { stream, binding, peer, instance_id, rank, round_trip, .. } = session;
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        tls.set_buffer_limit(None);
        let round_trip_us = round_trip.as_micros() as u64;
        let bbr_restarter = BbrRestarter::new(&socket);
        Arc::new(Self {
            warm_up: WarmUp::new(bbr_restarter.is_some()),
            source: socket.peer_addr().ok().map(|address| address.ip().into()),
            socket,
            wire: Mutex::new(Wire {
                tls,
                outbox: Outbox::default(),
                has_backlog: false,
                bbr_restarter,
            }),
            peer: ArcSwap::from_pointee(peer),
            binding,
            instance_id,
            program: session.program,
            lease_number: session.lease_number.into(),
            rank,
            closed: CancellationToken::new(),
            quota: ArcSwap::new(Quota::new(true)),
            liveness: Mutex::default(),
            unacknowledged_message_count: AtomicUsize::new(0),
            is_paused: AtomicBool::new(false),
            partial_message_bytes: AtomicUsize::new(0),
            held_byte_ticks: AtomicU64::new(0),
            peer_activity: Mutex::new(None),
            sent_activity: Mutex::new(None),
            missing_reports: Mutex::default(),
            backlog: Notify::new(),
            created_at: Instant::now(),
            round_trips: Mutex::default(),
            round_trip_us: AtomicU64::new(round_trip_us),
        })
    }

    pub(crate) fn get_peer(&self) -> Peer {
        Peer::clone(&self.peer.load())
    }

    pub(crate) fn is_observer(&self) -> bool {
        self.quota.load().is_observer
    }

    pub(crate) fn get_round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_us.load(Relaxed))
    }

    pub(crate) fn get_queued_bytes(&self, stream: Stream) -> usize {
        self.wire.lock().outbox.get_queued_bytes(stream)
    }

    pub(crate) fn sum_queued_bytes(&self) -> usize {
        let wire = self.wire.lock();
        STREAMS.into_iter().map(|stream| wire.outbox.get_queued_bytes(stream)).sum()
    }

    pub(crate) fn close(&self, cause: impl std::fmt::Display) {
        if !self.closed.is_cancelled() {
            tracing::debug!(peer = %self.get_peer().get_identity(), %cause, "closing a connection");
            SockRef::from(&self.socket).shutdown(Shutdown::Both).ok();
            self.closed.cancel();
        }
    }

    /// Returns whether the queue admitted the message. Never waits for the peer.
    pub(crate) fn send(&self, stream: Stream, message: &Bytes) -> bool {
        if stream != Stream::Control {
            self.unacknowledged_message_count.fetch_add(1, Relaxed);
        }
        self.write_message(stream, message, PacketBoundary::Anywhere)
    }

    /// Sends one small packet.
    pub(crate) fn send_padding(&self) {
        let message = encode(&Control::Padding).into();
        self.write_message(Stream::Control, &message, PacketBoundary::AfterWrite);
    }

    fn write_message(&self, stream: Stream, message: &Bytes, boundary: PacketBoundary) -> bool {
        let mut wire = self.wire.lock();
        let is_admitted = wire.outbox.push(stream, message);
        if !wire.has_backlog {
            if let Some(restarter) = &mut wire.bbr_restarter {
                match restarter.restart_if_due(&self.socket, Instant::now()) {
                    Ok(Some(congestion)) => self.warm_up.check_window(congestion),
                    Ok(None) => {}
                    Err(error) => self.close(format_args!("cannot restart BBR: {error}")),
                }
            }
            match self.write_queued(&mut wire, boundary) {
                Ok(false) => {}
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => self.close(error),
                Ok(true) | Err(_) => {
                    wire.has_backlog = true;
                    self.backlog.notify_one();
                }
            }
        }
        is_admitted
    }

    /// Returns whether more may be left to write. A full socket is the error `WouldBlock`.
    fn write_queued(&self, wire: &mut Wire, boundary: PacketBoundary) -> io::Result<bool> {
        for _ in 0..MAX_BATCHES_PER_TURN {
            let mut batch_bytes = 0;
            let has_ciphertext = wire.tls.wants_write();
            while !has_ciphertext && batch_bytes < WRITE_BATCH_BYTES {
                match wire.outbox.write_fragment(&mut wire.tls.writer())? {
                    0 => break,
                    size => batch_bytes += size,
                }
            }
            if !wire.tls.wants_write() {
                return Ok(false);
            }
            wire.tls.write_tls(&mut SocketWriter { socket: &self.socket, boundary })?;
        }
        Ok(true)
    }

    /// Writes what senders could not, until an error.
    pub(crate) async fn write_backlog(&self) -> io::Result<()> {
        loop {
            self.backlog.notified().await;
            loop {
                let write = || {
                    let mut wire = self.wire.lock();
                    wire.has_backlog = self.write_queued(&mut wire, PacketBoundary::Anywhere)?;
                    Ok(wire.has_backlog)
                };
                if !self.socket.async_io(Interest::WRITABLE, write).await? {
                    break;
                }
                tokio::task::yield_now().await;
            }
        }
    }

    pub(crate) fn send_identities(&self, keyring: &Keyring, lease_number: u64) {
        let control =
            Control::Identities { proofs: self.binding.prove_identities(keyring), lease_number };
        if !self.send(Stream::Control, &encode(&control).into()) {
            self.close("the control queue is full");
        }
    }

    pub(crate) fn has_sent_activity(&self, activity: Activity) -> bool {
        *self.sent_activity.lock() == Some(activity)
    }

    pub(crate) fn send_activity(&self, activity: Activity) {
        if self.send(Stream::Control, &encode(&Control::Activity(activity)).into()) {
            *self.sent_activity.lock() = Some(activity);
        }
    }

    pub(crate) fn get_presence(&self) -> Presence {
        match self.liveness.lock().is_silent() {
            true => Presence::Silent,
            false => Presence::Connected(*self.peer_activity.lock()),
        }
    }

    /// The stream is reliable, so no second ping is written while a pong is due.
    pub(crate) fn send_ping(&self) {
        self.liveness.lock().record_ping();
        let now = self.created_at.elapsed();
        let pinged_at = &mut self.round_trips.lock().pinged_at;
        if pinged_at.is_none() && self.send(Stream::Control, &encode(&Control::Ping).into()) {
            *pinged_at = Some(now);
        }
    }

    pub(crate) fn handle_pong(&self) {
        if let Some(round_trip) = self.round_trips.lock().record_pong(self.created_at.elapsed()) {
            self.round_trip_us.store(round_trip.as_micros() as u64, Relaxed);
        }
    }
}
