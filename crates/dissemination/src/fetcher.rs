//! When to request the blocks that did not arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{Hash, compute_transfer_time};

use crate::Assembler;

/// The most blocks that are being requested at once. Fewer large ones are, down to two.
const MAX_FETCH_COUNT: usize = 8;
const MAX_FETCH_BYTES: usize = 3 << 20;
/// A connection that was idle takes a round trip for this much, and then for each doubling.
const INITIAL_WINDOW_BYTES: usize = 64 << 10;

pub struct Fetcher {
    /// How long shards or a response may take beyond the network's delay.
    margin: Duration,
    /// For each requested block, the number of attempts and when to make the next.
    attempts: BTreeMap<Hash, (u32, Duration)>,
}

impl Fetcher {
    pub fn new(margin: Duration) -> Self {
        Self { margin, attempts: BTreeMap::new() }
    }

    /// Calls `request_block` for each of the first `missing_blocks` that is overdue, with the number
    /// of earlier attempts. That returns the round trip to the peer that it asked. Each block comes
    /// with the time for which it may still be on its way. `block_bytes` is the size of recent blocks,
    /// and `load_allowance` is the delay that a shortage of CPU time adds at the relays.
    ///
    /// Returns when to call this again.
    pub fn request_overdue_blocks(
        &mut self,
        missing_blocks: impl Iterator<Item = (Hash, Duration)>,
        assembler: &Assembler,
        (block_bytes, quorum_round_trip, load_allowance): (usize, Duration, Duration),
        now: Duration,
        mut request_block: impl FnMut(Hash, u32) -> Duration,
    ) -> Option<Duration> {
        let previous = std::mem::take(&mut self.attempts);
        let fetch_count = (MAX_FETCH_BYTES / block_bytes.max(1)).clamp(2, MAX_FETCH_COUNT);
        let slow_start_rounds = (block_bytes / INITIAL_WINDOW_BYTES).max(1).ilog2();
        // Shards pause for a round trip while their connection's window grows.
        let pause = quorum_round_trip * slow_start_rounds.min(1);
        for (hash, first_delay) in missing_blocks.take(fetch_count) {
            let progress = assembler.get_progress(&hash);
            let payload_bytes = progress.map_or(0, |(_, payload_bytes)| payload_bytes);
            let timeout = self.margin
                + load_allowance
                + compute_transfer_time(payload_bytes.max(block_bytes));
            let (mut attempt_count, mut due_at) =
                previous.get(&hash).copied().unwrap_or((0, now + first_delay));
            if attempt_count == 0 {
                due_at = due_at.min(now + first_delay);
            }
            due_at = due_at.max(progress.map_or(Duration::ZERO, |(at, _)| at + timeout + pause));
            if now >= due_at {
                let response_time = request_block(hash, attempt_count) * (1 + slow_start_rounds);
                due_at = now + response_time + timeout * (attempt_count.min(3) + 1);
                attempt_count = attempt_count.saturating_add(1);
            }
            self.attempts.insert(hash, (attempt_count, due_at));
        }
        self.attempts.values().map(|(_, due_at)| *due_at).min()
    }
}
