//! The TCP options of peer connections. They need no privilege and no change of the kernel's settings.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::{TcpListener, TcpSocket, TcpStream};

const BACKLOG: u32 = 4096;
/// The kernel takes little more than it can send, so priorities apply until shortly before that.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// Covers the blocks that a leader sends in the longest round trip at the reference load.
#[cfg(target_os = "linux")]
const INITIAL_RECEIVE_WINDOW_BYTES: libc::c_int = 1 << 20;
/// BBR probes the round trip 10 s after its start, which leaves 5 s for the acknowledgements.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(5);

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Linux starts a connection with a receive window of 64 KiB, and widens it only under traffic, so
/// a new leader's fourth block would wait for a round trip. A raised `SO_RCVLOWAT` widens the window
/// for good. Unlike `SO_RCVBUF`, it leaves the automatic tuning on, and `rmem_max` does not limit it.
/// See `journal/measurements/cold-connections.md`.
fn create_peer_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = create_socket(address)?;
    #[cfg(target_os = "linux")]
    for low_water_bytes in [INITIAL_RECEIVE_WINDOW_BYTES, 1] {
        set_receive_low_water_mark(&socket, low_water_bytes)?;
    }
    Ok(socket)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_receive_low_water_mark(socket: &TcpSocket, bytes: libc::c_int) -> io::Result<()> {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
    let (value, length) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: `descriptor` is open, and `value` points to `length` bytes that outlive the call.
    match unsafe {
        libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn listen_on(socket: TcpSocket, address: SocketAddr) -> io::Result<TcpListener> {
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Binds with a backlog that takes a connection from every peer at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    listen_on(create_socket(address)?, address)
}

/// The accepted sockets inherit the wide receive window.
pub(crate) fn bind_peer_listener(address: SocketAddr) -> io::Result<TcpListener> {
    listen_on(create_peer_socket(address)?, address)
}

pub(crate) async fn connect_to_peer(address: SocketAddr) -> io::Result<TcpStream> {
    create_peer_socket(address)?.connect(address).await
}

/// `congestion_control` applies only to a connection that leaves this host.
pub(crate) fn configure_stream(
    socket: &TcpStream,
    congestion_control: Option<&str>,
) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let options = socket2::SockRef::from(socket);
        options.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        if let Some(name) = congestion_control
            && !socket.peer_addr()?.ip().is_loopback()
            && let Err(error) = options.set_tcp_congestion(name.as_bytes())
        {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| tracing::warn!(name, %error, "cannot set congestion_control"));
        }
    }
    socket.set_nodelay(true)
}

/// The state of a socket's congestion control.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Congestion {
    pub window_packet_count: usize,
    pub unacknowledged_packet_count: usize,
    pub segment_bytes: usize,
    /// The window is reduced until the kernel has repaired a loss.
    pub is_recovering: bool,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn read_congestion(socket: &TcpStream) -> io::Result<Congestion> {
    /// The value of `tcpi_ca_state` without a loss or reordering.
    const TCP_CA_OPEN: u8 = 0;
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
    // SAFETY: `tcp_info` has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: `descriptor` is open, and `value` points to `length` bytes that outlive the call.
    match unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length)
    } {
        0 => Ok(Congestion {
            window_packet_count: info.tcpi_snd_cwnd as usize,
            unacknowledged_packet_count: info.tcpi_unacked as usize,
            segment_bytes: info.tcpi_snd_mss as usize,
            is_recovering: info.tcpi_ca_state != TCP_CA_OPEN,
        }),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_congestion(_: &TcpStream) -> io::Result<Congestion> {
    Err(io::ErrorKind::Unsupported.into())
}

#[derive(Clone, Copy)]
pub(crate) enum PacketBoundary {
    Anywhere,
    /// The kernel appends no later bytes to the last packet.
    AfterWrite,
}

/// Writes without blocking, from any thread.
pub(crate) struct SocketWriter<'a> {
    pub socket: &'a TcpStream,
    pub boundary: PacketBoundary,
}

impl io::Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let flags = match self.boundary {
            PacketBoundary::AfterWrite if cfg!(target_os = "linux") => libc::MSG_EOR,
            _ => 0,
        };
        socket2::SockRef::from(self.socket).send_vectored_with_flags(parts, flags)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Keeps BBR from delaying a connection that does not fill its path.
///
/// Every 10 s, BBR drains its queue to measure the round trip: it allows only four packets in flight
/// for more than 200 ms. A stream of blocks or votes builds no queue, and is only delayed by that, by up
/// to two round trips. Selecting BBR anew restarts those 10 s and keeps the congestion window. A
/// connection with a backlog is left alone. So is one that is repairing a loss, since the new
/// instance would not restore the earlier window afterwards. See `journal/measurements/cold-connections.md`.
pub(crate) struct BbrRestarter {
    restarted_at: Instant,
}

#[cfg(target_os = "linux")]
impl BbrRestarter {
    /// Returns `None` unless `socket` uses BBR and leaves this host.
    pub(crate) fn new(socket: &TcpStream) -> Option<Self> {
        let name = socket2::SockRef::from(socket).tcp_congestion().ok()?;
        (name.starts_with(b"bbr\0") && !socket.peer_addr().ok()?.ip().is_loopback())
            .then(|| Self { restarted_at: Instant::now() })
    }

    /// Call this before each write to a connection without a backlog. After a restart, it returns
    /// the state with which BBR continues.
    pub(crate) fn restart_if_due(
        &mut self,
        socket: &TcpStream,
        now: Instant,
    ) -> io::Result<Option<Congestion>> {
        if now < self.restarted_at + BBR_RESTART_INTERVAL {
            return Ok(None);
        }
        let congestion = read_congestion(socket)?;
        if congestion.is_recovering {
            return Ok(None);
        }
        self.restarted_at = now;
        // Selecting the present algorithm has no effect. Every process may select Reno.
        let options = socket2::SockRef::from(socket);
        options.set_tcp_congestion(b"reno")?;
        options.set_tcp_congestion(b"bbr")?;
        Ok(Some(congestion))
    }
}

#[cfg(not(target_os = "linux"))]
impl BbrRestarter {
    pub(crate) fn new(_: &TcpStream) -> Option<Self> {
        None
    }

    pub(crate) fn restart_if_due(
        &mut self,
        _: &TcpStream,
        _: Instant,
    ) -> io::Result<Option<Congestion>> {
        Ok(None)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::SockRef;

    use super::*;

    #[tokio::test]
    async fn both_ends_have_a_wide_receive_buffer_and_wake_for_one_byte() -> io::Result<()> {
        let listener = bind_peer_listener(([127, 0, 0, 1], 0).into())?;
        let dialed = connect_to_peer(listener.local_addr()?).await?;
        let (accepted, _) = listener.accept().await?;
        for (sender, receiver) in [(&dialed, &accepted), (&accepted, &dialed)] {
            let buffer_bytes = SockRef::from(receiver).recv_buffer_size()?;
            assert!(buffer_bytes >= INITIAL_RECEIVE_WINDOW_BYTES as usize, "{buffer_bytes} bytes");
            SockRef::from(sender).send(&[1])?;
            assert_eq!(receiver.peek(&mut [0; 2]).await?, 1);
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_new_connection_has_the_initial_congestion_window() -> io::Result<()> {
        let listener = bind_peer_listener(([127, 0, 0, 1], 0).into())?;
        let socket = connect_to_peer(listener.local_addr()?).await?;
        let congestion = read_congestion(&socket)?;
        assert_eq!((congestion.window_packet_count, congestion.is_recovering), (10, false));
        assert_eq!(congestion.segment_bytes, SockRef::from(&socket).tcp_mss()? as usize);
        Ok(())
    }
}
