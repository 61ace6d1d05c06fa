//! How slow the network is at present, and the timeouts that follow from that.
//!
//! A validator pings its peers in a rotation by stake, and each pong passes through both
//! replicas' mailboxes. The estimates are medians of the last pings. Many small validators can get
//! most of those, so a median counts only as far as more than 1/3 of stake or this node confirms it.
//! A quorum may also need validators that are much slower than the median, such as those behind a relay.
//! No timeout depends on the leader, except for an allowance for the bytes that this node has stored.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_types::{Threshold, ValidatorIndex, ValidatorSet, compute_transfer_time, planted_bug};

use crate::health::{PeerHealth, is_within};
use crate::{RoundTrips, TuningProfile};

/// Validators with a tenth of the stake can raise `distant_round_trip` to this, by delaying their pongs.
const MAX_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(400);

/// The network counts as congested from this `late_pong_count`, which stops at twice as much.
const CONGESTED_PONG_COUNT: u8 = 3;

/// A validator is near within this fraction of the round trip to a quorum, or within the tuning's
/// limit. A locality then tolerates as much jitter as is small beside a commit's message delays.
const NEAR_ROUND_TRIP_DIVISOR: u32 = 5;

/// A validator is slow if its vote delay exceeds twice the median by this much. It loses a role only
/// at twice that limit, since the role itself raises its delay.
const SLOW_MARGIN: Duration = Duration::from_millis(3);

/// Blocks have this mean size from about 40,000 transfers/s.
const MIN_LOADED_BLOCK_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Default)]
struct Delays {
    /// The time that a ping and its pong took beyond the connection's round trip.
    queue: Duration,
    /// The time that the peer's votes wait for its disk and its signer.
    sync: Duration,
}

/// Returns the highest delay that validators with `required_stake` reach.
fn find_confirmed_delay(
    validators: &ValidatorSet,
    required_stake: u128,
    get_delay: impl Fn(ValidatorIndex) -> Duration,
) -> Duration {
    let indices = 0..validators.get_members().len() as ValidatorIndex;
    let mut delays: Vec<_> = indices.map(|index| (get_delay(index), index)).collect();
    delays.sort_unstable_by_key(|(delay, _)| Reverse(*delay));
    let mut stake = 0;
    let confirmed = delays.into_iter().find(|(_, index)| {
        stake += validators.sum_stake([*index]);
        stake >= required_stake
    });
    confirmed.unwrap_or_default().0
}

/// Returns the median by stake of the announced vote delays.
pub(crate) fn find_median_vote_delay(validators: &ValidatorSet, health: &PeerHealth) -> Duration {
    let half_stake = validators.get_required_stake(Threshold::OneHalf);
    find_confirmed_delay(validators, half_stake, |index| health[index].vote_delay)
}

/// Returns the announced vote delay above which a validator is slow. None is slow until most of the
/// stake has announced a delay.
pub(crate) fn compute_max_vote_delay(median_vote_delay: Duration) -> Duration {
    if median_vote_delay.is_zero() { Duration::MAX } else { 2 * median_vote_delay + SLOW_MARGIN }
}

#[derive(Clone)]
enum Sample {
    Pending { id: u64, peer: ValidatorIndex, expected_at: Duration },
    Complete(Delays),
}

#[derive(Clone)]
pub(crate) struct NetworkCondition {
    pub tuning: TuningProfile,
    /// The round trip within which the transport reaches a quorum.
    pub quorum_round_trip: Duration,
    /// The round trip that a commit is proportional to. It is the same near and far from the leader.
    pub commit_round_trip: Duration,
    /// The round trip within which the transport reaches nearly all of the connected stake.
    distant_round_trip: Duration,
    /// A validator that announces a longer vote delay is slow.
    pub max_vote_delay: Duration,
    /// The mean payload size of the recently committed blocks.
    pub block_bytes: usize,
    /// The factor by which late commits stretch the block interval.
    pub slowdown: f64,
    samples: VecDeque<Sample>,
    median: Delays,
    /// The last delays of each validator that this node has pinged in this epoch.
    reports: BTreeMap<ValidatorIndex, Delays>,
    /// The previous epoch's median, which stands in for the other validators.
    initial_report: Delays,
    /// The highest delays that more than 1/3 of stake, or this node itself, has shown.
    confirmed: Delays,
    /// The sync time of the slowest connected validator that a quorum needs.
    quorum_sync: Duration,
    /// The highest queue delay that more than 1/3 of stake has shown, so that no quorum avoids it.
    quorum_queue: Duration,
    /// The part of `quorum_queue` that the last pings still show, beyond the processing margin.
    excess_quorum_queue: Duration,
    /// A decaying maximum of how late this node has woken. It shows a shortage before any ping does.
    pub own_delay: Duration,
    pub ping_count: u64,
    /// The recent pongs that were late, less those that were not.
    late_pong_count: u8,
}

impl NetworkCondition {
    pub fn new(tuning: TuningProfile) -> Self {
        Self {
            tuning,
            quorum_round_trip: Duration::ZERO,
            commit_round_trip: Duration::ZERO,
            distant_round_trip: Duration::ZERO,
            max_vote_delay: Duration::MAX,
            block_bytes: 0,
            slowdown: 1.0,
            samples: vec![Sample::Complete(Delays::default()); tuning.ping_sample_count].into(),
            median: Delays::default(),
            reports: BTreeMap::new(),
            initial_report: Delays::default(),
            confirmed: Delays { queue: Duration::MAX, sync: Duration::MAX },
            quorum_sync: Duration::ZERO,
            quorum_queue: Duration::ZERO,
            excess_quorum_queue: Duration::ZERO,
            own_delay: Duration::ZERO,
            ping_count: 0,
            late_pong_count: 0,
        }
    }

    /// Returns the estimates for the next epoch, which gets no pongs to this epoch's pings.
    pub fn carry_over(&self, tuning: TuningProfile) -> Self {
        let samples = vec![Sample::Complete(self.median); tuning.ping_sample_count].into();
        Self {
            tuning,
            samples,
            reports: BTreeMap::new(),
            initial_report: self.median,
            ..self.clone()
        }
    }

    /// Limits the next median. `own_sync` is how long this node's votes wait.
    pub fn confirm_delays(&mut self, validators: &ValidatorSet, own_sync: Duration) {
        let required_stake = validators.get_required_stake(Threshold::OneThird);
        let find_confirmed = |select_delay: fn(&Delays) -> Duration| {
            find_confirmed_delay(validators, required_stake, |index| {
                select_delay(self.reports.get(&index).unwrap_or(&self.initial_report))
            })
        };
        let (queue, sync) =
            (find_confirmed(|delays| delays.queue), find_confirmed(|delays| delays.sync));
        self.quorum_queue = queue;
        self.confirmed = Delays { queue: queue.max(self.own_delay), sync: sync.max(own_sync) };
    }

    /// Updates the estimates that depend on every connection.
    pub fn update_quorum_delays(
        &mut self,
        validators: &ValidatorSet,
        (health, get_round_trip): (&PeerHealth, RoundTrips),
        now: Duration,
    ) {
        let indices = 0..validators.get_members().len() as ValidatorIndex;
        let round_trips: Vec<_> = indices.map(get_round_trip).collect();
        let get_round_trip = |index: ValidatorIndex| round_trips[usize::from(index)];
        self.update_quorum_sync(validators, (health, &get_round_trip), now);
        self.max_vote_delay = compute_max_vote_delay(find_median_vote_delay(validators, health));
        let distant_stake = validators.get_total_stake() / 10 + 1;
        let get_delay = |index| get_round_trip(index).unwrap_or_default();
        self.distant_round_trip =
            find_confirmed_delay(validators, distant_stake, get_delay).min(MAX_DISTANT_ROUND_TRIP);
    }

    /// A validator that is disconnected or has long been unable to sign counts as slower than any.
    /// Another without a recent pong counts as fast, so a shortage does not linger in a large set.
    fn update_quorum_sync(
        &mut self,
        validators: &ValidatorSet,
        (health, get_round_trip): (&PeerHealth, RoundTrips),
        now: Duration,
    ) {
        let get_sync = |index| match &health[index] {
            peer if get_round_trip(index).is_none() || peer.is_silent(now) => Duration::MAX,
            peer if is_within(peer.last_pong_at, self.tuning.term_duration, now) => peer.sync_delay,
            _ => Duration::ZERO,
        };
        // No quorum remains without this much stake, which may be exactly 1/3.
        let quorum_stake = validators.get_required_stake(Threshold::TwoThirds);
        let required_stake = validators.get_total_stake() - quorum_stake + 1;
        let sync = find_confirmed_delay(validators, required_stake, get_sync);
        self.quorum_sync = if sync == Duration::MAX { Duration::ZERO } else { sync };
    }

    pub fn get_sync_delay(&self) -> Duration {
        if planted_bug!("median-sync-delay") {
            return self.median.sync;
        }
        self.median.sync.max(self.quorum_sync)
    }

    /// Records the ping with id `ping_count`. An idle `peer` would respond to it at `expected_at`.
    pub fn record_ping(&mut self, peer: ValidatorIndex, expected_at: Duration, now: Duration) {
        let get_delays = |sample: &Sample| match *sample {
            Sample::Complete(delays) => delays,
            Sample::Pending { expected_at, .. } => {
                Delays { queue: now.saturating_sub(expected_at), sync: self.median.sync }
            }
        };
        let mut delays: Vec<_> = self.samples.iter().map(get_delays).collect();
        for (sample, delays) in self.samples.iter().zip(&delays) {
            if let Sample::Pending { peer, .. } = sample {
                let report = self.reports.entry(*peer).or_insert(self.initial_report);
                report.queue = report.queue.max(delays.queue);
            }
        }
        let middle = delays.len() / 2;
        let queue = delays.select_nth_unstable_by_key(middle, |delays| delays.queue).1.queue;
        let sync = delays.select_nth_unstable_by_key(middle, |delays| delays.sync).1.sync;
        self.median =
            Delays { queue: queue.min(self.confirmed.queue), sync: sync.min(self.confirmed.sync) };
        // A large set's reports outlast a shortage, so the slowest fifth of the pings must confirm them.
        let upper_index = delays.len() * 4 / 5;
        let upper_queue =
            delays.select_nth_unstable_by_key(upper_index, |delays| delays.queue).1.queue;
        self.excess_quorum_queue =
            upper_queue.min(self.quorum_queue).saturating_sub(self.tuning.processing_margin);
        self.own_delay = self.own_delay * 3 / 4;
        self.samples.pop_front();
        self.samples.push_back(Sample::Pending { id: self.ping_count, peer, expected_at });
    }

    /// A long pause extends the timeouts no further than a slow machine does.
    pub fn record_lateness(&mut self, lateness: Duration) {
        self.own_delay = self.own_delay.max(lateness.min(self.tuning.processing_margin));
    }

    /// Returns the queue delay of the sampled `ping`, which is an id and a peer.
    pub fn record_pong(
        &mut self,
        ping: (u64, ValidatorIndex),
        sync: Duration,
        now: Duration,
    ) -> Option<Duration> {
        self.samples.iter_mut().find_map(|sample| match *sample {
            Sample::Pending { id, peer, expected_at } if (id, peer) == ping => {
                let delays = Delays { queue: now.saturating_sub(expected_at), sync };
                *sample = Sample::Complete(delays);
                self.reports.insert(peer, delays);
                Some(delays.queue)
            }
            _ => None,
        })
    }

    /// Records the queue delay of a pong from another validator.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.late_pong_count = match delay > self.tuning.max_wake_delay / 4 {
            true => (self.late_pong_count + 1).min(2 * CONGESTED_PONG_COUNT),
            false => self.late_pong_count.saturating_sub(1),
        };
    }

    /// Whether most of the last few pongs were late. That shows a shortage sooner than the medians do,
    /// which also miss the longer queues of the leader and the aggregators.
    pub fn is_congested(&self) -> bool {
        self.late_pong_count >= CONGESTED_PONG_COUNT
    }

    pub fn record_committed_block(&mut self, payload_bytes: usize) {
        self.block_bytes = (7 * self.block_bytes + payload_bytes) / 8;
    }

    /// A commit that is later than the farthest region explains has waited in a queue. Each block
    /// costs the same packets and pairings at any size, so fewer blocks drain that queue.
    pub fn record_commit_delay(&mut self, delay: Duration) {
        let max_slowdown = self.tuning.max_slowdown;
        let expected_delay =
            3 * self.commit_round_trip + 2 * self.median.sync + self.tuning.slowdown_margin;
        let step = delay.div_duration_f64(expected_delay).sqrt().clamp(0.8, 1.1);
        self.slowdown = (self.slowdown * step).clamp(1.0, max_slowdown.into());
    }

    /// Returns the vote delay above which a validator declines a term. Under load, leading takes half as
    /// much CPU time again as following, so about the slowest quarter of the hosts could not keep up.
    pub fn get_max_leader_vote_delay(&self) -> Duration {
        match self.block_bytes >= MIN_LOADED_BLOCK_BYTES {
            true => self.max_vote_delay / 3 * 2,
            false => self.max_vote_delay,
        }
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.median.queue
    }

    /// Returns how long a message may wait for this node, or for a typical peer.
    pub fn get_wake_delay(&self) -> Duration {
        self.median.queue.max(self.own_delay)
    }

    /// Returns what the present shortage of CPU time, disk or bandwidth may add to one vote phase.
    /// A quorum waits for validators that are slower than the median, hence the factors.
    pub fn get_load_allowance(&self) -> Duration {
        4 * self.get_wake_delay().max(self.excess_quorum_queue) + 2 * self.get_sync_delay()
    }

    /// Returns how long one stage of a commit may take beyond its message delays.
    pub fn get_stage_timeout(&self) -> Duration {
        self.tuning.stage_margin
            + self.get_load_allowance()
            + compute_transfer_time(2 * self.block_bytes)
    }

    /// Returns how long a commit takes at most in a healthy network.
    pub fn get_base_timeout(&self) -> Duration {
        self.tuning.processing_margin + 2 * self.quorum_round_trip
    }

    /// Returns the round trip within which validators form a locality.
    pub fn get_near_round_trip(&self) -> Duration {
        (self.quorum_round_trip / NEAR_ROUND_TRIP_DIVISOR).max(self.tuning.max_near_round_trip)
    }

    /// Returns the round trip to a quorum that votes. Validators that hang stay connected, so it may
    /// need nearly all of the others.
    pub fn get_voting_round_trip(&self) -> Duration {
        self.quorum_round_trip.max(self.distant_round_trip)
    }

    /// Returns how long a voter waits for a candidate's response. The rest of a commit timeout covers a
    /// round trip between the leader and that voter.
    pub fn get_presence_timeout(&self) -> Duration {
        self.get_commit_timeout() / 2
    }

    /// Returns what a commit may take beyond its usual round trips. The quorum that votes may be twice
    /// as distant as the measured one, or as distant as nearly all of the stake.
    pub fn get_distance_allowance(&self) -> Duration {
        2 * (self.distant_round_trip.max(2 * self.commit_round_trip) - self.commit_round_trip)
    }

    /// Returns how long a commit of empty blocks may take.
    pub fn get_commit_timeout(&self) -> Duration {
        self.tuning.processing_margin
            + 2 * (self.commit_round_trip + self.get_load_allowance())
            + self.get_distance_allowance()
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Parameters;

    use super::{Duration, NetworkCondition, TuningProfile};

    /// Pings three equal peers for two seconds. Peer `index` responds after `delays_ms[index]`.
    fn measure_allowance(condition: &mut NetworkCondition, delays_ms: [Option<u64>; 3]) -> u128 {
        for _ in 0..20 {
            condition.ping_count += 1;
            let (id, peer) = (condition.ping_count, (condition.ping_count % 3) as u16);
            let now = condition.tuning.ping_interval * id as u32;
            condition.record_ping(peer, now, now);
            if let Some(delay) = delays_ms[usize::from(peer)].map(Duration::from_millis) {
                condition.record_pong((id, peer), delay, now + delay);
            }
        }
        condition.get_load_allowance().as_millis()
    }

    #[test]
    fn only_a_majority_extends_the_timeouts_and_only_while_it_is_slow() {
        let tuning = TuningProfile::new(&Parameters::default(), 3, false);
        let mut condition = NetworkCondition::new(tuning);
        for (delays_ms, expected_ms) in [
            ([Some(1), Some(1), Some(60_000)], 6),
            ([Some(1), Some(1), None], 6),
            ([Some(1), Some(90), Some(90)], 540),
            ([Some(1), Some(1), Some(1)], 6),
        ] {
            assert_eq!(measure_allowance(&mut condition, delays_ms), expected_ms, "{delays_ms:?}");
        }
    }

    #[test]
    fn a_third_of_the_stake_extends_the_timeouts_while_its_pongs_exceed_the_margin() {
        let tuning = TuningProfile::new(&Parameters::default(), 3, false);
        let mut condition = NetworkCondition::new(tuning);
        condition.quorum_queue = Duration::from_millis(750);
        for (delay_ms, expected_ms) in [(200, 6), (400, 602), (2000, 2002), (1, 6)] {
            let delays_ms = [Some(1), Some(1), Some(delay_ms)];
            assert_eq!(measure_allowance(&mut condition, delays_ms), expected_ms, "{delays_ms:?}");
        }
    }
}
