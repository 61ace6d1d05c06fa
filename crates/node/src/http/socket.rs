//! A connection's socket, which follows it to another executor.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::read_buffer::{MeteredReader, ReadMeter};
use super::scheduler::Schedule;

pub(super) struct Socket {
    /// `None` after a failed move.
    stream: Option<TcpStream>,
    schedule: Arc<Schedule>,
    meter: ReadMeter,
}

/// Registers a moved stream with the current runtime. Otherwise each of its events would still wake
/// the previous one.
fn get_stream<'a>(
    stream: &'a mut Option<TcpStream>,
    schedule: &Schedule,
) -> io::Result<Pin<&'a mut TcpStream>> {
    if let Some(previous) = stream.take_if(|_| schedule.has_moved.swap(false, Ordering::Relaxed)) {
        *stream = Some(TcpStream::from_std(previous.into_std()?)?);
    }
    stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
}

impl Socket {
    pub fn new(stream: TcpStream, schedule: Arc<Schedule>, meter: ReadMeter) -> Self {
        Self { stream: Some(stream), schedule, meter }
    }

    fn get_writer(self: Pin<&mut Self>) -> io::Result<Pin<&mut TcpStream>> {
        let Self { stream, schedule, .. } = self.get_mut();
        get_stream(stream, schedule)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, schedule, meter } = self.get_mut();
        let reader = get_stream(stream, schedule)?;
        Pin::new(&mut MeteredReader { reader, meter }).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_writer()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_writer()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_writer()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_writer()?.poll_shutdown(context)
    }
}
