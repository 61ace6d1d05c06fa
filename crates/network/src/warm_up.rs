//! Opening the congestion window of an idle connection before a leader needs it.
//!
//! A window starts at ten packets. At an MTU of 1,500 that is less than one block, so a new leader's
//! first blocks would wait for two round trips. The window counts packets, not bytes, and BBR keeps it
//! while the connection is idle. So 150 packets of 26 bytes open it once and for all.
//! See `journal/measurements/cold-connections.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use handoff_types::Randomness;
use tokio::time::sleep;

use crate::connection::Connection;

/// Each burst fits the window that the previous ones have opened.
const BURST_LENGTHS: [usize; 4] = [10, 20, 40, 80];
/// A node starts this many warm-ups a second on average, and so do all the peers of a restarted one.
const WARM_UPS_PER_SECOND: usize = 8;
/// With a shorter round trip, the window opens between two blocks.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// Covers a delayed acknowledgement.
const BURST_MARGIN: Duration = Duration::from_millis(50);

/// Starts the warm-up of each validator's connection that still needs one, at a random time.
pub(crate) fn start_warm_ups(connections: &[Arc<Connection>], randomness: &mut Randomness) {
    let max_delay_ms = 1 + 1000 * connections.len() / WARM_UPS_PER_SECOND;
    for connection in connections {
        if connection.needs_warm_up.load(Relaxed) && !connection.is_observer() {
            connection.needs_warm_up.store(false, Relaxed);
            let delay = Duration::from_millis(randomness.sample_index(max_delay_ms) as u64);
            let connection = connection.clone();
            tokio::spawn(async move {
                connection.closed.run_until_cancelled(send_bursts(&connection, delay)).await
            });
        }
    }
}

async fn send_bursts(connection: &Connection, delay: Duration) {
    sleep(delay).await;
    for length in BURST_LENGTHS {
        let interval = connection.get_round_trip() + BURST_MARGIN;
        if connection.get_round_trip() < MIN_ROUND_TRIP {
            return;
        }
        // A burst would take the window from the messages of a connection that is in use.
        loop {
            let sent_count = connection.sent_message_count.load(Relaxed);
            sleep(interval).await;
            if connection.sent_message_count.load(Relaxed) == sent_count {
                break;
            }
        }
        (0..length).for_each(|_| connection.send_padding());
    }
}
