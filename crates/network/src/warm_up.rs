//! Opening the congestion window of a connection before a leader needs it.
//!
//! A window starts at ten packets. At an MTU of 1,500 that is less than one block, so a new leader's
//! first blocks would wait for two round trips. The window counts packets, not bytes, and BBR keeps it
//! while the connection is idle. So about 100 packets of 26 bytes open it, until a loss closes it.
//! See `journal/measurements/cold-connections.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use handoff_types::Randomness;
use tokio::time::sleep;

use crate::connection::Connection;
use crate::tcp::{Congestion, read_congestion};

/// This window holds the blocks of the longest round trip at the reference load.
const MIN_WINDOW_PACKET_COUNT: usize = 100;
/// Ten larger segments hold those blocks.
const MAX_SMALL_SEGMENT_BYTES: usize = 16 << 10;
/// Each burst widens the window by half, so six suffice without a loss.
const MAX_BURST_COUNT: usize = 10;
/// A node starts this many warm-ups a second on average, and so do all the peers of a restarted one.
const WARM_UPS_PER_SECOND: usize = 8;
/// With a shorter round trip, the window opens between two blocks.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// Covers a delayed acknowledgement.
const BURST_MARGIN: Duration = Duration::from_millis(50);

pub(crate) struct WarmUp {
    is_requested: AtomicBool,
    is_running: AtomicBool,
}

impl WarmUp {
    pub(crate) fn new(is_requested: bool) -> Self {
        Self { is_requested: is_requested.into(), is_running: false.into() }
    }

    pub(crate) fn check_window(&self, congestion: Congestion) {
        self.is_requested.store(is_window_small(congestion), Relaxed);
    }

    fn try_start(&self) -> bool {
        self.is_requested.swap(false, Relaxed) && !self.is_running.swap(true, Relaxed)
    }
}

fn is_window_small(congestion: Congestion) -> bool {
    congestion.window_packet_count < MIN_WINDOW_PACKET_COUNT
        && congestion.segment_bytes <= MAX_SMALL_SEGMENT_BYTES
}

/// Starts the warm-up of each distant validator's connection that needs one, at a random time.
pub(crate) fn start_warm_ups(connections: &[Arc<Connection>], randomness: &mut Randomness) {
    let max_delay_ms = 1 + 1000 * connections.len() / WARM_UPS_PER_SECOND;
    for connection in connections {
        if connection.get_round_trip() >= MIN_ROUND_TRIP
            && !connection.is_observer()
            && connection.warm_up.try_start()
        {
            let delay = Duration::from_millis(randomness.sample_index(max_delay_ms) as u64);
            let connection = connection.clone();
            tokio::spawn(async move {
                connection.closed.run_until_cancelled(send_bursts(&connection, delay)).await;
                connection.warm_up.is_running.store(false, Relaxed);
            });
        }
    }
}

async fn send_bursts(connection: &Connection, delay: Duration) {
    sleep(delay).await;
    for _ in 0..MAX_BURST_COUNT {
        let congestion = read_congestion(&connection.socket).ok();
        let Some(congestion) = congestion.filter(|congestion| is_window_small(*congestion)) else {
            return;
        };
        if !congestion.is_recovering {
            // The other half remains for messages. A stream of votes needs little of it, and
            // never opens the window by itself.
            let free_count = (congestion.window_packet_count)
                .saturating_sub(congestion.unacknowledged_packet_count);
            (0..free_count / 2).for_each(|_| connection.send_padding());
        }
        sleep(connection.get_round_trip() + BURST_MARGIN).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warm_up_starts_again_only_for_a_small_window_of_small_segments() {
        let warm_up = WarmUp::new(true);
        let check_and_start = |window_packet_count, segment_bytes| {
            let congestion = Congestion {
                window_packet_count,
                unacknowledged_packet_count: 0,
                segment_bytes,
                is_recovering: false,
            };
            warm_up.check_window(congestion);
            warm_up.try_start()
        };
        assert!(warm_up.try_start());
        assert!(!check_and_start(10, 1448), "the first warm-up is still running");
        warm_up.is_running.store(false, Relaxed);
        assert!(!check_and_start(160, 1448));
        assert!(!check_and_start(10, 59_948));
        assert!(check_and_start(18, 1448));
    }
}
