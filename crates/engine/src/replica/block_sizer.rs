//! How large a leader's blocks may be: congestion control for the stream of payloads.
//!
//! Blocks that exceed what the validators can take in only queue up in their links and mailboxes,
//! where they cause fetches and timeouts. So blocks grow while commits are quick and shrink while
//! they are late, and a backlog stays in the queues of the leader and the origins.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_mempool::FlowTuning;

const MIN_CONTENT_BYTES: usize = FlowTuning::DEFAULT.min_block_bytes;
const TRANSFER_BYTES: usize = 165;
const SECOND: Duration = Duration::from_secs(1);
/// While commits are quick, a burst starts at this rate, which is 38,000 transfers a second.
const INITIAL_BYTES_PER_SECOND: f64 = (6 << 20) as f64;
/// The most by which the stream may exceed its recent peak.
const MAX_GROWTH: f64 = 1.4;
/// The peak outlasts a pause, so that the backlog of a timeout or a switch drains at once.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(4);
/// A block makes up for at most this much time since the previous one.
const MAX_BLOCK_SPAN: Duration = Duration::from_millis(150);
const MIN_BLOCK_SPAN: Duration = Duration::from_millis(25);
/// How much longer than a small block's a commit may take, if that exceeds the commit timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct BlockSizer {
    /// The arrival time and the transaction count of each block of the last second.
    recent_counts: VecDeque<(Duration, usize)>,
    /// It decays from `last_block_at` on.
    peak_bytes_per_second: f64,
    last_block_at: Duration,
    /// The mean commit delay while blocks were small. Slow disks or a distant quorum raise it.
    small_block_delay: Duration,
}

impl BlockSizer {
    /// Returns the number of transactions that were proposed in the last second.
    pub fn get_transaction_rate(&self, now: Duration) -> usize {
        let recent = self.recent_counts.iter().filter(|(at, _)| now < *at + SECOND);
        recent.map(|(_, count)| count).sum()
    }

    /// Follows every leader's blocks.
    pub fn record_block(&mut self, transaction_count: usize, now: Duration) {
        while self.recent_counts.pop_front_if(|(at, _)| now >= *at + SECOND).is_some() {}
        self.recent_counts.push_back((now, transaction_count));
        self.record_rate(self.get_transaction_rate(now) * TRANSFER_BYTES, now);
    }

    fn record_rate(&mut self, bytes_per_second: usize, now: Duration) {
        self.peak_bytes_per_second = self.get_peak_rate(now).max(bytes_per_second as f64);
        self.last_block_at = now;
    }

    /// Returns the highest recent rate, in bytes a second.
    pub fn get_peak_rate(&self, now: Duration) -> f64 {
        let half_lives = now.saturating_sub(self.last_block_at).div_duration_f64(PEAK_HALF_LIFE);
        self.peak_bytes_per_second / half_lives.exp2()
    }

    /// Whether the previous block is too recent for the next to carry much.
    pub fn has_just_sent(&self, now: Duration) -> bool {
        now < self.last_block_at + MIN_BLOCK_SPAN
    }

    /// Returns the most bytes for the next block. `commit_delay` is the age of the oldest
    /// uncommitted one. At `commit_timeout`, the stream stays at its peak.
    pub fn update_limit(
        &mut self,
        commit_delay: Duration,
        commit_timeout: Duration,
        now: Duration,
    ) -> usize {
        let target_delay = commit_timeout.max(self.small_block_delay + MAX_QUEUE_DELAY);
        let growth = target_delay.div_duration_f64(commit_delay).powi(2).min(MAX_GROWTH);
        let span = now.saturating_sub(self.last_block_at).min(MAX_BLOCK_SPAN);
        let min_rate = if growth < MAX_GROWTH { 0.0 } else { INITIAL_BYTES_PER_SECOND };
        let rate = self.get_peak_rate(now).max(min_rate);
        let limit_bytes = (rate * span.as_secs_f64() * growth) as usize;
        if limit_bytes <= 2 * MIN_CONTENT_BYTES {
            self.small_block_delay = (7 * self.small_block_delay + commit_delay) / 8;
        }
        limit_bytes.max(MIN_CONTENT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);
    const TIMEOUT: Duration = Duration::from_millis(500);
    const BLOCK_BYTES: usize = 1 << 20;

    fn create_loaded_sizer() -> BlockSizer {
        let mut sizer = BlockSizer::default();
        sizer.record_rate(10 * BLOCK_BYTES, Duration::ZERO);
        sizer
    }

    #[test]
    fn blocks_grow_while_commits_are_quick_and_shrink_while_they_are_late() {
        let [quick, late, stalled] = [Duration::ZERO, 2 * TIMEOUT, 100 * TIMEOUT]
            .map(|delay| create_loaded_sizer().update_limit(delay, TIMEOUT, INTERVAL));
        assert!((BLOCK_BYTES * 5 / 4..BLOCK_BYTES * 3 / 2).contains(&quick), "{quick} bytes");
        assert!((BLOCK_BYTES / 5..BLOCK_BYTES / 4).contains(&late), "{late} bytes");
        assert_eq!(stalled, MIN_CONTENT_BYTES);
    }

    #[test]
    fn the_rate_resumes_after_a_second_without_blocks() {
        let (mut sizer, now) = (create_loaded_sizer(), Duration::from_secs(1));
        sizer.record_rate(0, now);
        assert!(sizer.update_limit(Duration::ZERO, TIMEOUT, now + INTERVAL) > BLOCK_BYTES);
    }

    #[test]
    fn blocks_grow_again_if_commits_are_late_at_any_size() {
        let (mut sizer, mut block_bytes) = (create_loaded_sizer(), 0);
        for now in (1..200).map(|index| index * INTERVAL) {
            block_bytes = sizer.update_limit(2 * TIMEOUT, TIMEOUT, now);
            sizer.record_rate(10 * block_bytes, now);
        }
        assert!(block_bytes > BLOCK_BYTES, "{block_bytes} bytes");
    }
}
