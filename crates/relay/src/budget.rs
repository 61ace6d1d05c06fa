//! Limits on the rate of the packets that this node forwards or accepts.
//!
//! An origin has a budget for each path by which its packets arrive. Every honest member checks the
//! hop before it, so nobody else can spend the budget of a path of honest members. A Byzantine
//! member can invent longer paths, so an origin's packets on all routes with several relays also
//! share one budget for each link. Outdated packets have a second one, since a former relay can
//! repeat them.
//!
//! A probe makes its destination sign an acknowledgement, so acknowledgements are not charged to
//! these budgets. Instead each pair of members may exchange only a few probes and acknowledgements.
//!
//! A leader sends each block to many destinations. So the signatures of messages are first charged
//! to a common budget, and to the origin's only while that is exhausted.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{Channel, PublicKey, TokenBucket};

const BYTES_PER_SECOND: u64 = 16 << 20;
/// A packet is admitted while the deficit of its budget is below this.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// Added for each signature, which limits a budget to 2,048 verifications a second.
const SIGNATURE_COST_BYTES: u64 = 8 << 10;
/// The cost in the common budget, which covers 16,384 verifications a second.
const COMMON_SIGNATURE_COST_BYTES: u64 = 1 << 10;
/// The cost in the budget of a pair, which covers 32 packets a second. An honest member sends up to
/// six probes a second to each of a peer's identities, and has up to three that are members.
const PAIR_PACKET_COST_BYTES: usize = 512 << 10;
/// Past this, packets on further paths are dropped until a budget is full again.
const MAX_BUDGET_COUNT: usize = 1 << 16;

/// Returns the interval at which each of `member_count` members may send probes with
/// `signature_count` signatures in all. Even if all cross one link, they and their acknowledgements
/// then need at most 512 verifications a second in each direction, given keyrings of equal size.
pub(crate) fn compute_probe_interval(member_count: usize, signature_count: usize) -> Duration {
    let cost_bytes = (member_count * signature_count) as u64 * SIGNATURE_COST_BYTES;
    Duration::from_millis(cost_bytes * 1000 / (BYTES_PER_SECOND / 4))
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BudgetOwner {
    /// The origin and the relays before this node.
    Path(Vec<PublicKey>),
    /// `link` is the neighbor that passed the packet on.
    Link { link: PublicKey, origin: PublicKey, is_outdated: bool },
    /// `destination` is `None` if it is no member. Without several relays, the fields fix the path.
    Pair {
        link: PublicKey,
        origin: PublicKey,
        destination: Option<PublicKey>,
        has_several_relays: bool,
        is_outdated: bool,
    },
}

/// Each channel has its own token buckets, so a
/// snapshot transfer does not displace votes. Probes and acknowledgements have the key `None`, so an
/// excess of messages does not make routes time out.
#[derive(Default)]
pub(crate) struct Budgets {
    buckets: BTreeMap<(BudgetOwner, Option<Channel>), TokenBucket>,
    common_bucket: TokenBucket,
    next_pruning_at: Duration,
}

/// Returns whether `bucket` had capacity.
fn charge_bucket(bucket: &mut TokenBucket, cost_bytes: u64, now: Duration) -> bool {
    let cost = Duration::from_nanos(cost_bytes * 1_000_000_000 / BYTES_PER_SECOND);
    bucket.try_charge_cost(cost, BURST_DURATION, now)
}

impl Budgets {
    /// Returns whether the packet is admitted.
    pub fn charge_packet(
        &mut self,
        key: (BudgetOwner, Option<Channel>),
        packet_bytes: usize,
        signature_count: usize,
        now: Duration,
    ) -> bool {
        if now >= self.next_pruning_at {
            self.buckets.retain(|_, bucket| !bucket.is_full(now));
            self.next_pruning_at = now + BURST_DURATION;
        }
        if self.buckets.len() >= MAX_BUDGET_COUNT && !self.buckets.contains_key(&key) {
            return false;
        }
        let cost_bytes = packet_bytes as u64 + signature_count as u64 * SIGNATURE_COST_BYTES;
        charge_bucket(self.buckets.entry(key).or_default(), cost_bytes, now)
    }

    /// Returns whether a probe or an acknowledgement is admitted.
    pub fn charge_pair(&mut self, pair: BudgetOwner, now: Duration) -> bool {
        self.charge_packet((pair, None), PAIR_PACKET_COST_BYTES, 0, now)
    }

    /// Returns whether the common budget covers `signature_count` verifications.
    pub fn charge_common_budget(&mut self, signature_count: usize, now: Duration) -> bool {
        let cost_bytes = signature_count as u64 * COMMON_SIGNATURE_COST_BYTES;
        charge_bucket(&mut self.common_bucket, cost_bytes, now)
    }
}
