//! How large a leader's blocks may be: congestion control for the stream of payloads.
//!
//! Blocks that exceed what the validators can take in only queue up in their links and mailboxes,
//! where they cause fetches and timeouts. So blocks grow while commits are quick and shrink while
//! they are late, and a backlog stays in the queues of the leader and the origins.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_consensus::TuningProfile;
use handoff_mempool::FlowTuning;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Payload, Transaction, TransactionKind};

const TUNING: FlowTuning = FlowTuning::DEFAULT;
const TRANSFER_BYTES: usize = 165;
const SECOND: Duration = Duration::from_secs(1);
/// The limit grows with the rate in this time, which is about a wide-area commit's delay. A shorter
/// time would let the limit outgrow the feedback, and a longer one leaves a burst waiting.
const BURST_WINDOW: Duration = Duration::from_millis(333);

/// Returns the number of transfers that take as much of a block as the transactions of `payload`.
pub(super) fn count_transfer_equivalents(payload: &Payload) -> usize {
    let count_equivalents = |transaction: &Transaction| match transaction.get_kind() {
        TransactionKind::Application => transaction.compute_weight().div_ceil(TRANSFER_BYTES),
        _ => 1,
    };
    payload.transactions.iter().map(count_equivalents).sum()
}

#[derive(Default)]
pub(super) struct BlockSizer {
    /// The arrival time and the transaction count of each block of the last second.
    recent_counts: VecDeque<(Duration, usize)>,
    /// The peaks decay from `last_block_at` on. The second is of the rates in [`BURST_WINDOW`].
    peak_bytes_per_second: f64,
    burst_bytes_per_second: f64,
    last_block_at: Duration,
    /// The limits of this node's payloads have covered the time until then.
    granted_until: Option<Duration>,
    /// The mean commit delay while blocks were small. Slow disks or a distant quorum raise it.
    small_block_delay: Duration,
}

impl BlockSizer {
    /// Follows every leader's blocks.
    pub fn record_block(&mut self, transaction_count: usize, now: Duration) {
        while self.recent_counts.pop_front_if(|(at, _)| now >= *at + SECOND).is_some() {}
        self.recent_counts.push_back((now, transaction_count));
        let compute_rate = |window: Duration| {
            let counts = self.recent_counts.iter().filter(|(at, _)| now < *at + window);
            let count: usize = counts.map(|(_, count)| count).sum();
            (count * TRANSFER_BYTES) as f64 / window.as_secs_f64()
        };
        self.record_rates([SECOND, BURST_WINDOW].map(compute_rate), now);
    }

    fn record_rates(&mut self, [rate, burst_rate]: [f64; 2], now: Duration) {
        let decay = self.compute_decay(now);
        self.peak_bytes_per_second = (self.peak_bytes_per_second * decay).max(rate);
        self.burst_bytes_per_second = (self.burst_bytes_per_second * decay).max(burst_rate);
        self.last_block_at = now;
    }

    /// Returns the fraction of the peaks that remains at `now`. A stall shows no fall of the load or the
    /// capacity, so at most [`BURST_WINDOW`] of a gap between two blocks counts.
    fn compute_decay(&self, now: Duration) -> f64 {
        let gap = now.saturating_sub(self.last_block_at).min(BURST_WINDOW);
        (-gap.div_duration_f64(TUNING.peak_half_life)).exp2()
    }

    pub fn is_loaded(&self, now: Duration) -> bool {
        self.peak_bytes_per_second * self.compute_decay(now) > TUNING.max_redundant_bytes_per_second
    }

    /// Whether the previous block is too recent for the next to carry much.
    pub fn has_just_sent(&self, block_interval: Duration, now: Duration) -> bool {
        now < self.last_block_at + block_interval
    }

    /// Returns the most bytes that `validator_count` validators may each execute in a block at `now`.
    /// The limit grows with the time since the previous block, so a slowdown lowers no throughput.
    pub fn compute_replication_limit(
        &self,
        (flow, pacing): (&FlowTuning, &TuningProfile),
        validator_count: usize,
        now: Duration,
    ) -> usize {
        let span = now.saturating_sub(self.last_block_at);
        let interval_count =
            span.div_duration_f64(pacing.block_interval).clamp(1.0, pacing.max_slowdown.into());
        ((flow.max_replicated_bytes / validator_count) as f64 * interval_count) as usize
    }

    /// Returns the most bytes for the next block. `commit_delay` is the age of the oldest
    /// uncommitted one. At `commit_timeout`, the stream stays at its peak.
    pub fn update_limit(
        &mut self,
        commit_delay: Duration,
        commit_timeout: Duration,
        now: Duration,
    ) -> usize {
        let target_delay = commit_timeout.max(self.small_block_delay + TUNING.max_link_delay);
        let growth =
            target_delay.div_duration_f64(commit_delay).powi(2).min(TUNING.max_rate_growth);
        // The time in which the previous payload was built counts toward this one. A new leader may
        // have its predecessor's backlog, so its first block makes up for the most time.
        let since = self.granted_until.unwrap_or_default();
        // A commit can make a block due before the time that its limit had assumed.
        let span = now.saturating_sub(since.min(self.last_block_at)).min(TUNING.max_link_delay);
        let min_rate =
            if growth < TUNING.max_rate_growth { 0.0 } else { TUNING.initial_bytes_per_second };
        let rate = (self.burst_bytes_per_second * self.compute_decay(now)).max(min_rate);
        let limit_bytes = (rate * span.as_secs_f64() * growth) as usize;
        // The time that no block can cover remains for the next, which follows a full block sooner.
        let unused_share =
            limit_bytes.saturating_sub(MAX_PAYLOAD_BYTES) as f64 / limit_bytes.max(1) as f64;
        self.granted_until = Some(now.saturating_sub(span.mul_f64(unused_share)));
        if limit_bytes <= 2 * TUNING.min_block_bytes {
            self.small_block_delay = (7 * self.small_block_delay + commit_delay) / 8;
        }
        limit_bytes.max(TUNING.min_block_bytes)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Parameters;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);
    const TIMEOUT: Duration = Duration::from_millis(500);
    const BLOCK_BYTES: usize = 1 << 20;

    fn create_loaded_sizer() -> BlockSizer {
        let mut sizer = BlockSizer::default();
        sizer.record_rates([10.0 * BLOCK_BYTES as f64; 2], Duration::ZERO);
        sizer
    }

    #[test]
    fn blocks_grow_while_commits_are_quick_and_shrink_while_they_are_late() {
        let [quick, late, stalled] = [Duration::ZERO, 2 * TIMEOUT, 100 * TIMEOUT]
            .map(|delay| create_loaded_sizer().update_limit(delay, TIMEOUT, INTERVAL));
        assert!((BLOCK_BYTES * 5 / 4..BLOCK_BYTES * 3 / 2).contains(&quick), "{quick} bytes");
        assert!((BLOCK_BYTES / 5..BLOCK_BYTES / 4).contains(&late), "{late} bytes");
        assert_eq!(stalled, TUNING.min_block_bytes);
    }

    #[test]
    fn a_backlog_on_shared_cores_drains_at_every_slowdown() {
        const TRANSFERS_PER_SECOND: f64 = 4000.0;
        let flow = FlowTuning::new(true);
        for validator_count in [20, 75, 150, 200] {
            let pacing = TuningProfile::new(&Parameters::default(), validator_count, true);
            for slowdown in 1..=pacing.max_slowdown {
                let interval = pacing.block_interval * slowdown;
                let (mut sizer, mut now) = (BlockSizer::default(), Duration::ZERO);
                let mut backlog_count = TRANSFERS_PER_SECOND as usize;
                while now < 4 * SECOND {
                    now += interval;
                    backlog_count += (TRANSFERS_PER_SECOND * interval.as_secs_f64()) as usize;
                    let limit_bytes = sizer
                        .compute_replication_limit((&flow, &pacing), validator_count, now)
                        .min(sizer.update_limit(interval, pacing.processing_margin, now));
                    let transfer_count = backlog_count.min(limit_bytes / TRANSFER_BYTES);
                    sizer.record_block(transfer_count, now);
                    backlog_count -= transfer_count;
                }
                assert_eq!(backlog_count, 0, "{validator_count} validators, slowdown {slowdown}");
            }
        }
    }

    #[test]
    fn a_block_after_a_stall_on_shared_cores_is_bounded_and_inline() {
        let (flow, validator_count) = (FlowTuning::new(true), 150);
        let pacing = TuningProfile::new(&Parameters::default(), validator_count, true);
        let limit_bytes = BlockSizer::default().compute_replication_limit(
            (&flow, &pacing),
            validator_count,
            60 * SECOND,
        );
        assert!(limit_bytes * validator_count <= flow.max_inline_bytes, "{limit_bytes} bytes");
    }

    #[test]
    fn a_burst_reaches_100_000_transfers_a_second_within_a_second_although_builds_take_time() {
        let (mut sizer, build_time) = (BlockSizer::default(), INTERVAL * 2 / 3);
        let counts = Vec::from_iter((1..=10).map(|index| {
            let count = sizer.update_limit(TIMEOUT / 2, TIMEOUT, index * INTERVAL) / TRANSFER_BYTES;
            sizer.record_block(count, index * INTERVAL + build_time);
            count
        }));
        assert!(counts[9] >= 10_000, "{counts:?}");
    }

    /// The intervals are the pacer's, which are shorter after a nearly full block.
    #[test]
    fn a_backlog_grows_the_blocks_until_all_are_full() {
        let (mut sizer, mut now, mut sizes) = (BlockSizer::default(), Duration::ZERO, Vec::new());
        while now < 10 * SECOND {
            let bytes = sizer.update_limit(Duration::ZERO, TIMEOUT, now).min(MAX_PAYLOAD_BYTES);
            sizer.record_block(bytes / TRANSFER_BYTES, now);
            sizes.push(bytes);
            now += Duration::from_millis(if bytes > MAX_PAYLOAD_BYTES * 2 / 3 { 25 } else { 75 });
        }
        assert_eq!(sizes.last_chunk(), Some(&[MAX_PAYLOAD_BYTES; 10]));
    }

    #[test]
    fn a_block_that_left_early_does_not_shrink_the_next() {
        let mut sizer = create_loaded_sizer();
        sizer.update_limit(Duration::ZERO, TIMEOUT, 3 * INTERVAL);
        sizer.record_rates([0.0; 2], INTERVAL);
        assert!(sizer.update_limit(Duration::ZERO, TIMEOUT, 2 * INTERVAL) > BLOCK_BYTES);
    }

    #[test]
    fn the_rate_resumes_after_a_second_without_blocks() {
        let (mut sizer, now) = (create_loaded_sizer(), Duration::from_secs(1));
        sizer.record_rates([0.0; 2], now);
        assert!(sizer.update_limit(Duration::ZERO, TIMEOUT, now + INTERVAL) > BLOCK_BYTES);
    }

    #[test]
    fn a_new_leader_is_not_limited_by_the_time_of_its_predecessors_last_blocks() {
        let mut sizer = create_loaded_sizer();
        (0..2).for_each(|_| sizer.record_block(0, SECOND));
        assert!(sizer.update_limit(Duration::ZERO, TIMEOUT, SECOND) > 3 * BLOCK_BYTES / 2);
    }

    #[test]
    fn the_rate_resumes_after_an_outage_of_12_s() {
        let (mut sizer, now) = (create_loaded_sizer(), Duration::from_secs(12));
        sizer.record_rates([0.0; 2], now);
        assert!(sizer.is_loaded(now));
        assert!(sizer.update_limit(Duration::ZERO, TIMEOUT, now + INTERVAL) > BLOCK_BYTES);
    }

    #[test]
    fn blocks_grow_again_if_commits_are_late_at_any_size() {
        let (mut sizer, mut block_bytes) = (create_loaded_sizer(), 0);
        for now in (1..200).map(|index| index * INTERVAL) {
            block_bytes = sizer.update_limit(2 * TIMEOUT, TIMEOUT, now);
            sizer.record_rates([10.0 * block_bytes as f64; 2], now);
        }
        assert!(block_bytes > BLOCK_BYTES, "{block_bytes} bytes");
    }
}
