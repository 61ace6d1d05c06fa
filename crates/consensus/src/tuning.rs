//! Every tuned number of consensus, with its reason. None of them affects safety.

use std::time::Duration;

use handoff_types::Parameters;

/// Reads wait 3 s for a commit, and nodes take a few seconds without one for a stop.
const MAX_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// The part of `min_round_timeout_ms` that counts toward `stall_margin`.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A number of uncommitted blocks, and the sum of their payloads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    pub block_count: usize,
    pub payload_bytes: usize,
}

impl Window {
    pub(crate) fn add_block(&mut self, payload_bytes: usize) {
        self.block_count += 1;
        self.payload_bytes += payload_bytes;
    }

    pub(crate) fn exceeds(self, limit: Self) -> bool {
        self.block_count > limit.block_count || self.payload_bytes > limit.payload_bytes
    }
}

/// The numbers of one epoch on one node. Timeouts add the measured delays of the network to them.
#[derive(Clone, Copy, Debug)]
pub struct TuningProfile {
    /// The shortest time between two proposals. It grows with the set, as an aggregator's work does.
    pub block_interval: Duration,
    /// The time between two proposals while there is nothing to propose.
    pub idle_interval: Duration,
    /// Late commits stretch the block interval by up to this factor. The window does the rest.
    pub max_slowdown: u32,
    /// A commit is late if it takes this much longer than its message delays and syncs.
    pub slowdown_margin: Duration,
    /// A standby takes over once a proposal is this much later than its leader announced. A shorter margin
    /// splits the votes at the onset of a CPU shortage (`journal/bugs/short-takeover-margin.md`).
    pub takeover_margin: Duration,
    /// A node that wakes later than this cannot tell a silent leader from a busy one.
    pub max_wake_delay: Duration,
    /// A leader resigns once its own delay exceeds twice that of the previous leader by this much.
    pub max_leader_delay: Duration,
    /// One stage of a commit may take this much longer than its message delays.
    pub stage_margin: Duration,
    /// A commit, or the inclusion of a transaction, may take this much longer than its message delays.
    pub processing_margin: Duration,
    /// Replaces `processing_margin` where a timeout only detects a stall, and replaces no leader.
    pub stall_margin: Duration,
    /// An aggregator waits this long for a group's last votes, which is about their spread. It waits
    /// as long for a partner's confirmation before it serves that partner's members.
    pub vote_linger: Duration,
    /// A validator measures one round trip through a mailbox in each such interval.
    pub ping_interval: Duration,
    /// The median of this many pings follows a change within a second.
    pub ping_sample_count: usize,

    /// A leader hands over after this many blocks, or after `term_duration`.
    pub term_rounds: u64,
    pub term_duration: Duration,
    /// A leader names its successor this long ahead, so that no transaction in flight misses both.
    pub handover_notice: Duration,
    /// A restarted validator cannot vote until the term ends. So a term ends after
    /// `short_term_duration` once `abstention_percent` of the stake abstains. It is also the term of a
    /// leader outside the best location.
    pub short_term_duration: Duration,
    pub abstention_percent: u128,
    /// A validator shortens at most one term in this time, which bounds what a false claim gains.
    pub abstention_interval: Duration,

    /// The validators within this round trip of a node form its locality. A distant quorum raises it.
    pub max_near_round_trip: Duration,
    /// Up to this many validators in one locality vote directly to the leader, which saves two hops.
    pub max_direct_voters: usize,
    /// Direct voters with this share of the stake get a prepare certificate at once, and the others
    /// only if the commit is late. Its excess over 2/3 is the stake that can be slow at no cost.
    pub first_voters_percent: u128,
    /// A larger locality is split. The limit grows with the square root of a large set, at which an
    /// aggregator has as many packets from its peers as from its members.
    pub max_group_size: usize,
    /// From this size, one pair of two-core aggregators cannot do all of a group's work in time.
    pub min_shared_group_size: usize,

    /// A leader proposes nothing past this. At 25 ms a block, it covers a commit of 800 ms.
    pub leader_window: Window,
    /// A voter waits for commits past this. It is larger, since a voter's head may lag the leader's.
    pub voter_window: Window,
    /// Past this, the block tree takes only what a certificate vouches for.
    pub tree_limit: Window,
    /// A voter keeps each block until a later one is certified, since the block may have a
    /// certificate that the voter has not seen. So after this many terms without a certificate, a
    /// term has only one empty block.
    pub max_uncertified_terms: u64,
    /// A validator whose disk is this many syncs behind skips votes instead of queueing more.
    pub max_pending_syncs: u64,
}

impl TuningProfile {
    /// With `has_shared_cores`, all validators pay for each block on the same cores and may wait
    /// long for one. So blocks are further apart, and margins are wider.
    pub fn new(parameters: &Parameters, validator_count: usize, has_shared_cores: bool) -> Self {
        let shared_interval_ms = (validator_count as u64 * 2 / 3).max(50);
        let (min_interval_ms, margin_factor) =
            if has_shared_cores { (shared_interval_ms, 3_u32) } else { (0, 1) };
        let min_timeout = Duration::from_millis(parameters.min_round_timeout_ms);
        // A leader's longest steps, such as the start of a term, grow with the validator set.
        let size_factor = (validator_count as f64 / 200.0).max(1.0);
        let scale_margin = |timeout: Duration| (timeout * margin_factor).mul_f64(size_factor);
        let processing_margin = scale_margin(min_timeout);
        let interval_ms = parameters.block_interval_ms.max(validator_count as u64 / 10);
        let block_interval =
            Duration::from_millis(interval_ms.max(min_interval_ms)).min(MAX_BLOCK_INTERVAL);
        let stage_margin = processing_margin * 2 / 5;
        let mut profile = Self {
            block_interval,
            idle_interval: block_interval.max(min_timeout * 2 / 5).min(MAX_BLOCK_INTERVAL),
            max_slowdown: 4,
            slowdown_margin: stage_margin.max(4 * block_interval),
            takeover_margin: processing_margin * 6 / 25,
            max_wake_delay: processing_margin * 6 / 25,
            // On shared cores, no other leader would be faster.
            max_leader_delay: if has_shared_cores {
                Duration::MAX
            } else {
                processing_margin * 3 / 25
            },
            stage_margin,
            processing_margin,
            stall_margin: scale_margin(min_timeout.min(MAX_STALL_TIMEOUT)),
            vote_linger: Duration::from_millis(5),
            ping_interval: Duration::from_millis(100),
            ping_sample_count: 15,
            term_rounds: parameters.leader_term_rounds,
            term_duration: Duration::from_secs(10),
            handover_notice: Duration::from_millis(300),
            short_term_duration: Duration::from_secs(2),
            abstention_percent: 2,
            abstention_interval: Duration::from_secs(600),
            max_near_round_trip: Duration::from_millis(15),
            max_direct_voters: 16,
            first_voters_percent: 100,
            max_group_size: (validator_count * 5 / 2).isqrt().max(40),
            min_shared_group_size: 14,
            leader_window: Window { block_count: 32, payload_bytes: 16 << 20 },
            voter_window: Window { block_count: 64, payload_bytes: 20 << 20 },
            tree_limit: Window { block_count: 384, payload_bytes: 64 << 20 },
            max_uncertified_terms: 3,
            max_pending_syncs: 8,
        };
        if has_shared_cores {
            // A commit occupies every core, so the DKG runs only in the rest of the interval.
            profile.slowdown_margin = block_interval * 4 / 5;
            (profile.takeover_margin, profile.max_wake_delay) = (stage_margin, stage_margin);
            // Round trips measure only waits for a core, and aggregators add pairings but no core.
            (profile.max_near_round_trip, profile.max_direct_voters) = (Duration::MAX, 256);
            profile.first_voters_percent = 75;
            profile.ping_interval = 2 * block_interval;
        }
        assert!(
            !profile.leader_window.exceeds(profile.voter_window)
                && !profile.voter_window.exceeds(profile.tree_limit)
                && profile.handover_notice < profile.short_term_duration,
            "expected nested windows and a notice within the shortest term, found {profile:?}"
        );
        profile
    }
}
