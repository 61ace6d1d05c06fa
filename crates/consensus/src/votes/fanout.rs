//! How the holders of a role divide the copies of a message for their group.
//!
//! Each holder sends the message to its partners, and to its own share of the other members. The copy
//! from a partner confirms that partner's share. Without it, the holder serves that share too after a
//! short delay. So a member normally gets one copy, and a silent or late holder costs only that delay.
//!
//! A faulty holder can confirm a share that it does not serve. So the shares rotate, and in some
//! rounds every holder serves every member.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{Round, ValidatorIndex, ValidatorSet};

use super::{Routing, VoteGroup};

/// In one of this many rounds, every holder serves every member. It is odd, so that those rounds reach
/// both pairs of collectors, and a multiple of three, so that lagging validators vote in them.
const FULL_ROUND_PERIOD: u64 = 9;

/// A role whose holders pass a message on to their group.
#[derive(Clone, Copy)]
pub enum Role {
    Gateway,
    Collector,
}

/// The members that this node serves, by the order of the holders, beginning with itself.
pub struct Shares {
    round: Round,
    /// The partners and the members that get the message at once.
    pub recipients: Vec<ValidatorIndex>,
    /// Each partner whose confirmation is awaited, with its share.
    deferred: Vec<(ValidatorIndex, Vec<ValidatorIndex>)>,
}

impl Shares {
    /// Returns `None` unless `own_index` holds `role` in `round`.
    pub fn new(
        validators: &ValidatorSet,
        routing: &Routing,
        (role, round): (Role, Round),
        own_index: ValidatorIndex,
    ) -> Option<Self> {
        let (group, holders, rank) = routing.groups.iter().find_map(|group: &VoteGroup| {
            let holders = match role {
                Role::Gateway => group.get_gateways(),
                Role::Collector => group.get_collectors(round),
            };
            Some((group, holders, holders.iter().position(|holder| *holder == own_index)?))
        })?;
        // The copies leave one after another, so the votes that count most should start first.
        let mut members = group.members.list(validators).unwrap_or_default();
        members.retain(|index| !holders.contains(index));
        members.sort_by_key(|index| Reverse(validators[*index].stake));
        let turn = match role {
            Role::Gateway => round.get_index(),
            Role::Collector => round.get_index() / 2,
        };
        let mut shares = (rank..rank + holders.len()).map(|rank| {
            let offset = (rank + (turn % holders.len() as u64) as usize) % holders.len();
            let share = members.iter().copied().skip(offset).step_by(holders.len());
            (holders[rank % holders.len()], share.collect::<Vec<_>>())
        });
        let (_, own_share) = shares.next()?;
        let mut deferred: Vec<_> = shares.collect();
        let mut recipients: Vec<_> =
            deferred.iter().map(|(partner, _)| *partner).chain(own_share).collect();
        if !routing.divides_copies
            || !group.has_separate_roles()
            || round.get_index().is_multiple_of(FULL_ROUND_PERIOD)
        {
            recipients.extend(deferred.drain(..).flat_map(|(_, share)| share));
        }
        Some(Self { round, recipients, deferred })
    }
}

struct DeferredMessage<M> {
    message: M,
    round: Round,
    due_at: Duration,
    delay: Duration,
    shares: Vec<(ValidatorIndex, Vec<ValidatorIndex>)>,
}

/// The messages of one kind that wait for the partners' confirmations.
pub struct Fanout<M> {
    /// The round of the last copy from each validator.
    confirmed_rounds: BTreeMap<ValidatorIndex, Round>,
    /// An entry lasts for one delay for each partner, which bounds their number.
    deferred: Vec<DeferredMessage<M>>,
}

impl<M> Default for Fanout<M> {
    fn default() -> Self {
        Self { confirmed_rounds: BTreeMap::new(), deferred: Vec::new() }
    }
}

impl<M: Clone> Fanout<M> {
    /// Records that `sender` has passed on its message of `round`.
    pub fn record_copy(&mut self, sender: ValidatorIndex, round: Round) {
        self.confirmed_rounds.insert(sender, round);
    }

    /// Keeps `message` for the partners' shares. The caller sends it to [`Shares::recipients`].
    pub fn defer_message(&mut self, message: &M, shares: Shares, delay: Duration, now: Duration) {
        let Shares { round, deferred: shares, .. } = shares;
        if !shares.is_empty() {
            let (message, due_at) = (message.clone(), now + delay);
            self.deferred.push(DeferredMessage { message, round, due_at, delay, shares });
        }
    }

    /// Returns the messages for the overdue shares. A partner that has confirmed its share covers
    /// the shares that follow it, so each overdue share has one sender.
    pub fn take_overdue_messages(&mut self, now: Duration) -> Vec<(Vec<ValidatorIndex>, M)> {
        let mut overdue = Vec::new();
        self.deferred.retain_mut(|DeferredMessage { message, round, due_at, delay, shares }| {
            let (partner, _) = shares[0];
            if self.confirmed_rounds.get(&partner).is_some_and(|confirmed| confirmed >= round) {
                return false;
            }
            if now >= *due_at {
                overdue.push((shares.remove(0).1, message.clone()));
                *due_at = now + *delay;
            }
            !shares.is_empty()
        });
        overdue
    }

    /// Returns when to call [`Fanout::take_overdue_messages`] again.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deferred.iter().map(|deferred| deferred.due_at).min()
    }
}
