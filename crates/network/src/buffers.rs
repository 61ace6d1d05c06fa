//! Global limits on partial and unsent messages, which only a disconnection can free.
//!
//! Past a limit, the connections that have held the most bytes for the longest time are closed. An
//! honest peer may hold more than each of many others, but only until its message has been carried.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use handoff_types::Channel;

use crate::connection::Connection;
use crate::framing::Stream;

/// All connections' partial and unsent messages.
const MAX_BUFFERED_BYTES: usize = 384 << 20;
/// The part of that which observers may hold as partial messages and unsent `sync` responses.
const MAX_OBSERVER_BYTES: usize = 128 << 20;

/// `unsent_bytes` counts each message in the send queues once.
pub(crate) fn limit_buffers(connections: &[Arc<Connection>], unsent_bytes: usize) {
    let (mut total_bytes, mut holders, mut observers) = (unsent_bytes, Vec::new(), Vec::new());
    for connection in connections.iter().filter(|connection| !connection.closed.is_cancelled()) {
        let partial_bytes = connection.partial_message_bytes.load(Relaxed);
        let held_bytes = partial_bytes + connection.sum_queued_bytes();
        total_bytes += partial_bytes;
        if held_bytes == 0 {
            connection.held_byte_ticks.store(0, Relaxed);
            continue;
        }
        connection.held_byte_ticks.fetch_add(held_bytes as u64, Relaxed);
        holders.push((connection, held_bytes));
        if connection.is_observer() {
            let response_bytes = connection.get_queued_bytes(Stream::Direct(Channel::Sync));
            observers.push((connection, partial_bytes + response_bytes));
        }
    }
    let observer_bytes = observers.iter().map(|(_, bytes)| bytes).sum();
    close_holders(observers, observer_bytes, MAX_OBSERVER_BYTES);
    close_holders(holders, total_bytes, MAX_BUFFERED_BYTES);
}

fn close_holders(
    mut holders: Vec<(&Arc<Connection>, usize)>,
    mut total_bytes: usize,
    max_bytes: usize,
) {
    holders.sort_by_key(|(connection, _)| Reverse(connection.held_byte_ticks.load(Relaxed)));
    for (connection, bytes) in holders {
        if total_bytes <= max_bytes {
            return;
        }
        connection.close(format_args!("the peers' buffers exceed {max_bytes} bytes"));
        total_bytes = total_bytes.saturating_sub(bytes);
    }
}
