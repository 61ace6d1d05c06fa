//! Turning votes and partial aggregates into certificates, at an aggregator or at the leader.
//!
//! An aggregator sends the sum of its group's votes to the other groups' aggregators as soon as most
//! expected votes are in, and again if more follow. It verifies each sum first, so an invalid one
//! is its sender's fault. The leader gets the sums that its routing asks for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use handoff_types::{
    Certificate, QuorumCertificate, Threshold, ValidatorIndex, VoteKind, VoteTarget,
    compute_transfer_time, planted_bug,
};

use super::router::Route;
use super::{Contribution, VoteRouter, sum_largest, sum_verified};
use crate::condition::NetworkCondition;
use crate::context::EpochContext;
use crate::effect::Outbox;
use crate::health::{PeerHealth, is_within};
use crate::ordering::is_common_vote;
use crate::{ConsensusMessage, OrderingCore, PartialAggregate, RoundTrips, VoteGroup};

/// A partial aggregate leaves out the smallest votes, up to this fraction of their stake. So many
/// tiny validators cannot make an aggregator search their signatures.
const NEGLIGIBLE_FRACTION: u128 = 1000;
/// A later sum waits for one linger if it adds this fraction of its group's stake, and proportionally
/// longer if it adds less, up to this many lingers.
const MAX_LINGER_FACTOR: u128 = 8;
/// This many of each sender's contributions wait for a header that has not arrived.
const MAX_EARLY_CONTRIBUTIONS: usize = 4;
/// The leader gets two of this many rounds' certificates from every group, so that faulty
/// aggregators cannot keep the commits from it alone.
const REPORT_PERIOD: u64 = 8;

type TallyKey = (VoteKind, VoteTarget);

struct Tally {
    route: Arc<Route>,
    votes: BTreeMap<ValidatorIndex, Contribution>,
    /// The largest from each aggregator.
    partials: BTreeMap<ValidatorIndex, Contribution>,
    is_changed: bool,
    /// When the oldest vote arrived that no partial aggregate has carried.
    unsent_since: Option<Duration>,
    /// When the votes first held half of the stake that this node expects.
    majority_at: Option<Duration>,
    /// The stake of the votes from which the last partial aggregate was summed.
    sent_stake: u128,
}

pub(crate) struct Aggregator {
    context: Arc<EpochContext>,
    tallies: BTreeMap<TallyKey, Tally>,
    /// The contributions that wait for their header, newest first.
    unassigned: BTreeMap<ValidatorIndex, VecDeque<(TallyKey, Contribution)>>,
}

impl Aggregator {
    pub fn new(context: Arc<EpochContext>) -> Self {
        Self { context, tallies: BTreeMap::new(), unassigned: BTreeMap::new() }
    }

    /// Takes a vote, or a partial aggregate.
    pub fn add_contribution(
        &mut self,
        (core, router): (&OrderingCore, &VoteRouter),
        key @ (kind, target): TallyKey,
        contribution: Contribution,
    ) {
        if !core.store.is_new(kind, target.round) {
            return;
        }
        let sender = contribution.sender;
        let Some(route) = router.find_route(target.round).filter(|_| core.is_known_target(&target))
        else {
            let queue = self.unassigned.entry(sender).or_default();
            queue.truncate(MAX_EARLY_CONTRIBUTIONS - 1);
            return queue.push_front((key, contribution));
        };
        let tally = self.tallies.entry(key).or_insert_with(|| Tally {
            route: route.clone(),
            votes: BTreeMap::new(),
            partials: BTreeMap::new(),
            is_changed: false,
            unsent_since: None,
            majority_at: None,
            sent_stake: 0,
        });
        // A valid sum with one signer from each other group would displace their sums.
        let is_within_group = |group: &VoteGroup| {
            contribution.signers.iter().all(|signer| group.members.contains(*signer))
        };
        if contribution.signers == [sender] && !tally.votes.contains_key(&sender) {
            tally.votes.insert(sender, contribution);
            tally.is_changed = true;
        } else if tally
            .route
            .routing
            .find_served_group(sender, target.round)
            .is_some_and(is_within_group)
            && tally.partials.get(&sender).is_none_or(|known| contribution.stake > known.stake)
        {
            tally.partials.insert(sender, contribution);
            tally.is_changed = true;
        }
    }

    /// Call it after a new header or certificate, for which contributions may be waiting.
    pub fn retry_contributions(&mut self, sources: (&OrderingCore, &VoteRouter)) {
        for queue in std::mem::take(&mut self.unassigned).into_values() {
            for (key, contribution) in queue.into_iter().rev() {
                self.add_contribution(sources, key, contribution);
            }
        }
    }

    /// Sends the partial aggregates that are due. Returns the verified certificates that the new
    /// contributions complete.
    pub fn poll_tallies(
        &mut self,
        core: &OrderingCore,
        (health, condition): (&mut PeerHealth, &NetworkCondition),
        get_round_trip: RoundTrips,
        outbox: &mut Outbox,
        now: Duration,
    ) -> Vec<Certificate> {
        let (context, mut certificates) = (&*self.context, Vec::<Certificate>::new());
        let threshold =
            if planted_bug!("majority-quorum") { Threshold::OneHalf } else { Threshold::TwoThirds };
        let quorum = context.validators.get_required_stake(threshold);
        self.tallies.retain(|(kind, target), _| {
            core.store.is_new(*kind, target.round)
                && (*kind == VoteKind::Commit || core.is_known_target(target))
        });
        // A certificate covers the earlier rounds. So a node that has fallen behind sums the newest
        // round first, and of the others only those for which every lagging validator votes.
        let mut newer_stakes = BTreeMap::<VoteKind, u128>::new();
        for (&(kind, target), tally) in self.tallies.iter_mut().rev() {
            let (route, round) = (tally.route.clone(), target.round);
            let is_skippable = !is_common_vote(round);
            let has_newer_certificate = certificates.iter().any(|newer| newer.kind == kind);
            if is_skippable && has_newer_certificate {
                continue;
            }
            let group =
                outbox.own_index.and_then(|index| route.routing.find_served_group(index, round));
            let is_reported = route.routing.is_reported(kind, round);
            let sum_votes = |selection: &[&Contribution]| {
                let message = target.encode_message(kind, &context.domains);
                sum_verified(&context.validators, &message, selection)
            };
            if let Some((group, own_index)) = group.zip(outbox.own_index)
                && let Some(due_at) = tally.get_send_time(context, group, (health, condition), now)
                && outbox.poll_deadline(due_at, now)
            {
                tally.unsent_since = None;
                let stake: u128 = tally.iter_votes(group).map(|vote| vote.stake).sum();
                tally.sent_stake = stake;
                let stakes = (1, stake - stake / NEGLIGIBLE_FRACTION);
                let newer_stake = newer_stakes.entry(kind).or_default();
                if (stake > *newer_stake || !is_skippable)
                    && let Some(votes) =
                        sum_largest(health, tally.iter_votes(group), stakes, sum_votes)
                {
                    *newer_stake = stake.max(*newer_stake);
                    tracing::trace!(epoch = %target.epoch, round = %target.round, ?kind, stake = %stake, "summed");
                    // The certificate then decodes one signature for the whole group.
                    let signers = votes.signers.list(&context.validators).unwrap_or_default();
                    let sum =
                        Contribution::new(&context.validators, own_index, signers, votes.signature);
                    tally.partials.insert(own_index, sum);
                    let peers = route.routing.iter_collectors(round);
                    let mut peers =
                        Vec::from_iter(peers.filter(|peer| !group.aggregators.contains(peer)));
                    // The copies leave one after another, and a quorum waits for the longest path.
                    peers.sort_by_cached_key(|peer| Reverse(get_round_trip(*peer)));
                    let partial = PartialAggregate { kind, target, votes };
                    let message = ConsensusMessage::PartialAggregate(partial);
                    outbox.send_message(
                        peers.into_iter().chain(is_reported.then_some(route.proposer)),
                        message,
                    );
                }
            }
            let contributions = tally.votes.values().chain(tally.partials.values());
            if std::mem::take(&mut tally.is_changed)
                && let Some(votes) = sum_largest(health, contributions, (quorum, quorum), sum_votes)
            {
                let certificate = Certificate { kind, quorum: QuorumCertificate { target, votes } };
                // A leader that has needed bypassing votes is the only one with the certificate.
                let has_bypass = outbox.is_own(route.proposer)
                    && tally.votes.keys().any(|voter| {
                        *voter != route.proposer
                            && route.routing.find_served_group(*voter, round).is_none()
                    });
                // The other groups may need the votes that no partial aggregate will now carry.
                let has_unsent = tally.unsent_since.is_some();
                let peers =
                    route.routing.iter_collectors(round).filter(|_| has_bypass || has_unsent);
                let message = ConsensusMessage::Certificate(certificate.clone());
                let is_periodic = round.0 % REPORT_PERIOD < 2
                    && (kind == VoteKind::Commit || !route.routing.samples_sums);
                let is_reported = (has_unsent && is_reported) || is_periodic;
                outbox.send_message(peers.chain(is_reported.then_some(route.proposer)), message);
                certificates.push(certificate);
            }
        }
        certificates.reverse();
        certificates
    }
}

/// Returns the stake that the sum of `group` may lack if every group lacks the same fraction of its
/// voting stake, and all of them together make a quorum.
fn compute_spare_stake(
    context: &EpochContext,
    group: &VoteGroup,
    (health, condition): (&PeerHealth, &NetworkCondition),
    now: Duration,
) -> u128 {
    let (validators, lifetime) = (&context.validators, condition.get_stage_timeout());
    let iter_voters = || {
        context.iter_indices().filter(|index| is_within(health[*index].active_at, lifetime, now))
    };
    let quorum_stake = validators.get_required_stake(Threshold::TwoThirds);
    let spare_fraction = 1.0 - quorum_stake as f64 / validators.sum_stake(iter_voters()) as f64;
    let group_stake =
        validators.sum_stake(iter_voters().filter(|index| group.members.contains(*index)));
    (group_stake as f64 * spare_fraction.max(0.0)) as u128
}

impl Tally {
    /// A voter that reached every aggregator would make all partial aggregates overlap, so a sum
    /// has only the votes of its own group.
    fn iter_votes<'a>(&'a self, group: &'a VoteGroup) -> impl Iterator<Item = &'a Contribution> {
        self.votes.values().filter(|vote| group.members.contains(vote.sender))
    }

    /// Returns when the next partial aggregate is due. Each costs a verification and a packet for
    /// every other aggregator.
    ///
    /// A quorum waits only for its most distant group, and needs only a part of that group's stake. So
    /// a large group's first sum leaves with three quarters, and the later ones complete it while the
    /// other groups wait for a more distant one. The less stake a sum adds, the longer it waits.
    ///
    /// While much stake is silent, a quorum needs nearly every vote. So a sum leaves at once when it
    /// first lacks no more than its group's share of the spare stake, and small votes count for more.
    fn get_send_time(
        &mut self,
        context: &EpochContext,
        group: &VoteGroup,
        (health, condition): (&PeerHealth, &NetworkCondition),
        now: Duration,
    ) -> Option<Duration> {
        if !self.is_changed && self.unsent_since.is_none() {
            return None;
        }
        let stake: u128 = self.iter_votes(group).map(|vote| vote.stake).sum();
        (stake > self.sent_stake).then_some(())?;
        let unsent_since = *self.unsent_since.get_or_insert(now);
        let lifetime = 2 * condition.get_stage_timeout();
        let is_missing = |index: &ValidatorIndex| {
            group.members.contains(*index)
                && !self.votes.contains_key(index)
                && is_within(health[*index].active_at, lifetime, now)
        };
        let missing_stake = context.validators.sum_stake(context.iter_indices().filter(is_missing));
        if missing_stake <= stake / NEGLIGIBLE_FRACTION {
            return Some(now);
        }
        let linger = context.tuning.vote_linger.max(condition.get_queue_delay())
            + compute_transfer_time(condition.block_bytes / 8);
        let expected_stake = stake + missing_stake;
        if self.sent_stake > 0 {
            let (added_stake, spare_stake) = (
                stake - self.sent_stake,
                compute_spare_stake(context, group, (health, condition), now),
            );
            if (missing_stake..missing_stake + added_stake).contains(&spare_stake) {
                return Some(now);
            }
            let factor = (expected_stake / MAX_LINGER_FACTOR).min(spare_stake) / added_stake;
            return Some(unsent_since + linger * factor.clamp(1, MAX_LINGER_FACTOR) as u32);
        }
        if group.has_separate_roles()
            && 4 * stake >= 3 * expected_stake
            && condition.get_queue_delay() < context.tuning.block_interval
        {
            return Some(now);
        }
        if stake >= missing_stake {
            self.majority_at.get_or_insert(now);
        }
        let waiting_since = self.majority_at.unwrap_or(Duration::MAX);
        Some(waiting_since.clamp(unsent_since, unsent_since + 4 * linger) + linger)
    }
}
