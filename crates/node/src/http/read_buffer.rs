//! Keeps the read buffer of an HTTP/1.1 connection small, or else charges it to a memory budget.
//!
//! hyper doubles that buffer after a read that fills it, and grows it for an incomplete request head.
//! Short reads prevent the former, and the bytes between a response and the next request measure the
//! latter. The buffer may never shrink, so the largest head is charged until the connection closes.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::memory::{Account, Charge};

/// Just below hyper's initial buffer size.
const MAX_READ_BYTES: usize = (8 << 10) - 1;
/// An idle connection may keep this charge. A small head incurs one too, if it arrives in two reads
/// and the second includes a body.
const MAX_IDLE_CHARGE_BYTES: usize = 4 << 10;

#[derive(Default)]
struct State {
    is_http2: bool,
    has_open_request: bool,
    head_bytes: usize,
    charged_bytes: usize,
    charge: Option<Charge>,
}

#[derive(Clone)]
pub(super) struct ReadMeter {
    account: Account,
    state: Arc<Mutex<State>>,
}

impl ReadMeter {
    pub fn new(account: &Account) -> Self {
        Self { account: account.clone(), state: Arc::default() }
    }

    /// HTTP/2 has its own accounting, so its first request ends the metering.
    pub fn start_request(&self, is_http2: bool) {
        let state = &mut *self.state.lock();
        (state.is_http2, state.has_open_request, state.head_bytes) = (is_http2, true, 0);
        state.charge.take_if(|_| is_http2);
    }

    pub fn finish_request(&self) {
        self.state.lock().has_open_request = false;
    }

    /// Whether the connection should close after its response, which releases its read buffer.
    pub fn has_large_buffer(&self) -> bool {
        let state = self.state.lock();
        !state.is_http2 && state.charged_bytes > MAX_IDLE_CHARGE_BYTES
    }

    fn record_read(&self, read_bytes: usize) {
        let state = &mut *self.state.lock();
        if state.has_open_request {
            return;
        }
        state.head_bytes += read_bytes;
        // The capacity doubles when the buffer grows.
        let bytes = 2 * state.head_bytes.saturating_sub(MAX_READ_BYTES);
        if bytes > state.charged_bytes {
            drop(state.charge.take());
            (state.charged_bytes, state.charge) = (bytes, Some(self.account.charge_bytes(bytes)));
        }
    }
}

pub(super) struct MeteredReader<'a, R> {
    pub reader: R,
    pub meter: &'a ReadMeter,
}

impl<R: AsyncRead + Unpin> AsyncRead for MeteredReader<'_, R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, meter } = self.get_mut();
        if meter.state.lock().is_http2 {
            return Pin::new(reader).poll_read(context, buffer);
        }
        let initial_bytes = buffer.filled().len();
        let result = pin!(reader.take(MAX_READ_BYTES as u64)).poll_read(context, buffer);
        meter.record_read(buffer.filled().len() - initial_bytes);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::memory::MemoryBudget;

    #[tokio::test]
    async fn a_body_is_read_in_small_parts_and_only_a_head_is_charged() -> io::Result<()> {
        let meter = ReadMeter::new(&MemoryBudget::default().open_account());
        let mut reader = MeteredReader { reader: tokio::io::repeat(0), meter: &meter };
        let mut buffer = vec![0; 3 * MAX_READ_BYTES];
        for expected_bytes in [0, 4 * MAX_READ_BYTES, 4 * MAX_READ_BYTES] {
            meter.start_request(false);
            for _ in 0..10 {
                assert_eq!(reader.read(&mut buffer).await?, MAX_READ_BYTES);
            }
            assert_eq!(meter.state.lock().charged_bytes, expected_bytes);
            meter.finish_request();
            reader.read_exact(&mut buffer).await?;
        }
        meter.start_request(true);
        assert_eq!(reader.read(&mut buffer).await?, buffer.len());
        assert!(meter.state.lock().charge.is_none());
        Ok(())
    }
}
