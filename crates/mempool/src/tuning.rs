//! The tuned numbers of flow control. `docs/protocol/flow-control.md` has the model that relates them.

use std::time::Duration;

use handoff_types::limits::{
    MAX_KEY_PROOFS_PER_BLOCK, MAX_PAYLOAD_BYTES, MAX_STAKE_CHANGES_PER_BLOCK, MAX_VALIDATORS,
};

/// None of these numbers affects safety. All nodes should agree on the first three.
#[derive(Clone, Copy, Debug)]
pub struct FlowTuning {
    /// A leader may always fill a block to this size, so the quotas are shares of it.
    pub min_block_bytes: usize,
    /// The sum of the validators' quotas in one block. The rest of `min_block_bytes` is slack for
    /// Byzantine validators, each of which can use several lanes.
    pub total_quota_bytes: usize,
    /// The sum of the validators' base credits. It covers one wide-area round trip at 100,000
    /// transfers/s, so an even load never waits for credit.
    pub total_credit_bytes: usize,
    /// The limit of an unstaked node's base credit. Its link may be slow, and its barriers and
    /// subscriptions wait there behind a copy of its window for each proposer.
    pub max_unstaked_credit_bytes: usize,
    /// An unstaked node resends this many of its oldest items before any is known to be lost.
    pub unstaked_resend_length: usize,
    /// The limit of the unverified items, and separately of the verified ones. It covers two copies
    /// of all credits at 100,000 transfers/s. Each lane may still hold one base credit.
    /// The limit also limits the large transactions of this node's clients.
    pub max_queue_bytes: usize,
    /// The limit of one lane, which covers a node's 20,000 pending transfers.
    pub max_lane_bytes: usize,
    /// Unstaked peers together get one in this many turns, and that fraction of `max_queue_bytes`.
    pub unstaked_share_divisor: usize,
    /// The number of unstaked peers' lanes in a queue. A lane outlives its connection, and a new
    /// identity is free, so the network's limits do not bound it.
    pub max_unstaked_lane_count: usize,
    /// The number of an unstaked peer's items that are verified before any has proved valid. It
    /// bounds the work that a new identity can waste.
    pub initial_unstaked_allowance: usize,
    /// The most items of one stream in a message, and in a turn of a verification job.
    pub max_job_length: usize,
    /// The most items of a verification job, which then takes about 15 ms. The lanes share it equally.
    pub max_job_slot_count: usize,
    /// The second job keeps the verifier busy while the payload actor builds a full block.
    pub max_job_count: usize,
    /// Under load, a proposer collects a job for this long. A signature costs twice as much in one
    /// gateway's message as in a block.
    pub loaded_job_interval: Duration,
    /// A payload goes inside its proposal while the leader sends at most this many bytes in all,
    /// which takes 4 ms at 1 Gbit/s.
    pub max_inline_bytes: usize,
    /// The same limit for a compressed payload that gateways pass on. Shards would cost the leader
    /// half as many bytes, but three times as many packets.
    pub max_compressed_bytes: usize,
    /// The limit of a block's size times the number of validators, for each block interval since the
    /// previous block. It keeps a commit short if all copies of the block execute on the same cores.
    pub max_replicated_bytes: usize,
    /// A node's queue counts as full once its oldest unsent transfer has waited this long. A leader
    /// change takes less, so it causes no refusal.
    pub max_queue_delay: Duration,
    /// For this long after that, it also counts as full once this many transfers wait for credit.
    /// The time covers a client's longest backoff and attempt, and the count covers a largest batch.
    pub congestion_duration: Duration,
    pub max_congested_queue_length: usize,
    /// The delay between two stream messages for each item in flight, and its limit. A lightly
    /// loaded node thus sends at once, and a busy one sends batches.
    pub batch_delay_per_item: Duration,
    pub max_batch_delay: Duration,
    /// The gateways of a group send their batches in turn, this far apart, which adds half of it on
    /// average. A proposer gets a batch from each group in this time.
    pub gateway_interval: Duration,
    /// The same under load, when blocks are up to three times as far apart and a leader lacks CPU time.
    pub loaded_gateway_interval: Duration,
    /// More groups than this extend that time, so a proposer gets at most 600 batches a second. Their
    /// packets and wake-ups are the largest part of a leader's load.
    pub gateway_group_count: usize,
    /// Up to this rate of all streams, each takes all of its gateways and also reaches the standbys.
    /// The rate is 18,000 transfers/s, so the backlog after a takeover at 12,000/s does not exceed it.
    pub max_redundant_bytes_per_second: f64,
    /// A node's own backlog extends the inclusion bound by at most this.
    pub max_backlog_allowance: Duration,
    /// A block that arrived this long before a committed one is orphaned. A forged block may have a
    /// round that no commit passes for a whole term. A queued barrier of this age is dropped.
    pub max_proposal_age: Duration,
    /// A payload gets its timestamp within a block interval and this margin after it was filled. With a
    /// fee, a proposer omits what may expire by then.
    pub proposal_margin_ms: u64,
    /// The number of items of each class in an inclusion request, which every validator then forwards.
    pub inclusion_request_length: usize,
    /// A validator may instead request the inclusion of its share of this many transfers, which is its quota for half
    /// a second. An inclusion request thus restores the rate that the leader owes.
    pub total_inclusion_request_length: usize,
    /// The number of unstaked peers with an inclusion request in the stream, which is twice as many as may connect.
    pub max_unstaked_inclusion_request_count: usize,
    /// The time between two barriers. Reads that arrive within it share one.
    pub barrier_interval: Duration,
    /// The number of uncommitted barriers that a node keeps, which covers a commit of 5 s.
    pub max_barrier_count: usize,
    /// While commits are quick, a burst of blocks starts at this rate, which is 38,000 transfers/s.
    pub initial_bytes_per_second: f64,
    /// The factor by which blocks may exceed their recent peak rate.
    pub max_rate_growth: f64,
    /// The peak rate outlasts a pause, so that the backlog of a timeout or a switch drains at once.
    pub peak_half_life: Duration,
    /// A block makes up for at most this much time since the previous one, and its commit may take
    /// this much longer than a small block's. It bounds the queues in the validators' links.
    pub max_link_delay: Duration,
}

impl FlowTuning {
    pub const DEFAULT: Self = Self {
        min_block_bytes: 128 << 10,
        total_quota_bytes: 32 << 10,
        total_credit_bytes: 4 << 20,
        max_unstaked_credit_bytes: 64 << 10,
        unstaked_resend_length: 32,
        max_queue_bytes: 32 << 20,
        max_lane_bytes: 4 << 20,
        unstaked_share_divisor: 4,
        max_unstaked_lane_count: 4096,
        initial_unstaked_allowance: 64,
        max_job_length: 512,
        max_job_slot_count: 6144,
        max_job_count: 2,
        loaded_job_interval: Duration::from_millis(25),
        max_inline_bytes: 512 << 10,
        max_compressed_bytes: 768 << 10,
        max_replicated_bytes: usize::MAX,
        max_queue_delay: Duration::from_secs(1),
        congestion_duration: Duration::from_secs(15),
        max_congested_queue_length: 1024,
        batch_delay_per_item: Duration::from_micros(100),
        max_batch_delay: Duration::from_millis(15),
        gateway_interval: Duration::from_millis(5),
        loaded_gateway_interval: Duration::from_millis(10),
        gateway_group_count: 3,
        max_redundant_bytes_per_second: 3e6,
        max_backlog_allowance: Duration::from_millis(1500),
        max_proposal_age: Duration::from_secs(3),
        proposal_margin_ms: 100,
        inclusion_request_length: 4,
        total_inclusion_request_length: 4000,
        max_unstaked_inclusion_request_count: 256,
        barrier_interval: Duration::from_millis(20),
        max_barrier_count: 256,
        initial_bytes_per_second: (6 << 20) as f64,
        max_rate_growth: 1.4,
        peak_half_life: Duration::from_secs(4),
        max_link_delay: Duration::from_millis(150),
    }
    .assert_valid();

    /// Processes that share cores have no link to fill, but pay for every copy of a block together.
    pub fn new(has_shared_cores: bool) -> Self {
        match has_shared_cores {
            true => Self {
                max_inline_bytes: 128 << 20,
                max_replicated_bytes: 24 << 20,
                ..Self::DEFAULT
            },
            false => Self::DEFAULT,
        }
    }

    /// Returns the number of transfers in a validator's inclusion request.
    pub(crate) fn count_requested_transfers(&self, validator_count: usize) -> usize {
        (self.total_inclusion_request_length / validator_count).max(self.inclusion_request_length)
    }

    /// Panics if the numbers contradict each other. For a constant, that is a compile error.
    pub const fn assert_valid(self) -> Self {
        assert!(self.min_block_bytes <= MAX_PAYLOAD_BYTES / 2);
        assert!(4 * self.total_quota_bytes <= self.min_block_bytes);
        assert!(self.total_quota_bytes >= MAX_VALIDATORS);
        assert!(self.total_credit_bytes >= self.min_block_bytes);
        assert!(self.total_credit_bytes <= self.max_lane_bytes);
        assert!(MAX_STAKE_CHANGES_PER_BLOCK.is_multiple_of(MAX_KEY_PROOFS_PER_BLOCK));
        assert!(self.max_job_length <= self.max_job_slot_count);
        assert!(2 * self.max_lane_bytes <= self.max_queue_bytes);
        assert!(self.unstaked_share_divisor >= 2 && self.initial_unstaked_allowance > 0);
        assert!(
            self.max_job_length > 0
                && self.inclusion_request_length > 0
                && self.max_barrier_count > 0
        );
        assert!(self.max_batch_delay.as_nanos() < self.max_queue_delay.as_nanos());
        assert!(
            self.max_job_count > 1 && self.max_rate_growth > 1.0 && !self.peak_half_life.is_zero()
        );
        self
    }
}
