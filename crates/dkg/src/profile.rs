//! The numbers that depend on where the validators run. None of them affects safety, and nodes with
//! different profiles interoperate through requests. `journal/decisions/dkg-without-timers.md` has the measurements.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DkgProfile {
    /// The reachable outgoing stake that deals without a request. Its excess over 50% is the stake
    /// that can be silent at no cost in time.
    pub first_dealers_percent: u128,
    /// The responsive stake of each set that gets a candidate at once. Its excess over 2/3 is the
    /// stake that can be silent at no cost in time.
    pub first_verifiers_percent: u128,
    /// The step timeouts between the starts of two later aggregators. A lower value replaces a
    /// silent aggregator sooner, and duplicates the work of a slow one more often.
    pub steps_per_rank: u32,
    /// The part of a step timeout that an aggregator waits for each predecessor's candidate before
    /// it sums. Each further candidate can cost every validator one verification.
    pub sum_delay_percent: u32,
    /// The time between two validators' verifications of a committed transcript that they have not
    /// seen. Simultaneous verifications delay the blocks of all nodes on the same cores.
    pub verification_stagger: Duration,
    /// The time between two validators' computations of a state root, for the same reason.
    pub checkpoint_stagger: Duration,
    /// The same time for an epoch's first checkpoint, which is shorter because it ends the gate.
    pub first_checkpoint_stagger: Duration,
    /// The bytes of dealings that an aggregator receives directly. Further validators use relays,
    /// which add a message delay and a verification in each direction.
    pub direct_bytes: usize,
    /// The validators in a group that shares relays. About the square root of the largest set
    /// balances the traffic of relays and aggregators.
    pub group_size: usize,
}

impl DkgProfile {
    /// Spends spare CPU time on redundancy, so that 1/3 of the stake can be silent without a timeout.
    pub const DEDICATED_CORES: Self = Self {
        first_dealers_percent: 84,
        first_verifiers_percent: 100,
        steps_per_rank: 1,
        sum_delay_percent: 0,
        verification_stagger: Duration::ZERO,
        checkpoint_stagger: Duration::ZERO,
        first_checkpoint_stagger: Duration::ZERO,
        // These take 50 ms at 1 Gbit/s.
        direct_bytes: 6 << 20,
        group_size: 32,
    }
    .assert_valid();

    /// On one machine the gate is the sum of all validators' CPU time, and a request costs little.
    pub const SHARED_CORES: Self = Self {
        first_dealers_percent: 53,
        first_verifiers_percent: 72,
        steps_per_rank: 2,
        sum_delay_percent: 33,
        verification_stagger: Duration::from_millis(25),
        checkpoint_stagger: Duration::from_millis(4),
        first_checkpoint_stagger: Duration::from_millis(1),
        ..Self::DEDICATED_CORES
    }
    .assert_valid();

    pub fn for_host(has_shared_cores: bool) -> Self {
        if has_shared_cores { Self::SHARED_CORES } else { Self::DEDICATED_CORES }
    }

    pub(crate) const fn assert_valid(self) -> Self {
        assert!(
            matches!(self.first_dealers_percent, 51..=100),
            "first_dealers_percent must be from 51 to 100"
        );
        assert!(
            matches!(self.first_verifiers_percent, 67..=100),
            "first_verifiers_percent must be from 67 to 100"
        );
        assert!(self.steps_per_rank > 0, "steps_per_rank must be positive");
        assert!(self.sum_delay_percent <= 100, "sum_delay_percent must be at most 100");
        assert!(self.group_size > 0, "group_size must be positive");
        self
    }
}
