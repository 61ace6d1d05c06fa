//! Who has which role in one DKG session.

use std::time::Duration;

use handoff_crypto::DkgSession;
use handoff_types::{
    EpochState, Hash, KeySession, ProtocolVersion, PublicKey, Validator, ValidatorIndex,
    ValidatorSet,
};

use crate::Message;
use crate::context::Context;
use crate::schedule::{GATE_FANOUT, double, get_aggregator_delay, is_small, order_gate_collectors};
use crate::summation::SUMMED_MEMBERS_PERCENT;
use crate::tree::RelayTree;

/// A dealing has this size for each share, and a candidate has about the same.
const DEALING_BYTES_PER_SHARE: usize = 96;

pub(crate) fn iter_identities<'a>(
    validators: &'a ValidatorSet,
    indices: impl IntoIterator<Item = ValidatorIndex> + 'a,
) -> impl Iterator<Item = PublicKey> + 'a {
    indices.into_iter().map(|index| validators[index].keys.identity_key)
}

/// What all roles know about a session.
pub(crate) struct Session {
    pub key_session: KeySession,
    pub dkg_session: DkgSession,
    /// The version that the incoming validators may confirm.
    pub selected_version: Option<ProtocolVersion>,
    /// This is false while the freeze is only predicted.
    pub is_committed: bool,
    /// When this process learned of the freeze, or predicted it.
    pub started_at: Duration,
    /// The outgoing validators, in the order in which they aggregate and collect.
    pub collector_order: Vec<ValidatorIndex>,
    /// The outgoing validators by descending stake.
    pub stake_order: Vec<ValidatorIndex>,
    /// This many of the largest validators use no relays.
    pub direct_count: usize,
    /// The relays that add dealings. Small validators are not in it, and deal only on request.
    pub dealer_tree: RelayTree,
    /// The relays that pass candidates on to both sets.
    pub verifier_tree: RelayTree,
}

impl Session {
    pub fn new(view: &EpochState, key_session: &KeySession, context: &Context) -> Self {
        let KeySession { dealers, recipients, session_id, .. } = key_session;
        let (dkg_session, profile) = (key_session.build_dkg_session(), &context.local.profile);
        let dealing_bytes = dkg_session.get_weights().get_total() * DEALING_BYTES_PER_SHARE;
        let direct_count = profile.direct_bytes / dealing_bytes;
        let build_tree = |members: Vec<PublicKey>| {
            let relayed = members.get(direct_count..).unwrap_or_default();
            RelayTree::new(relayed, profile.group_size, *session_id)
        };
        let stake_order = dealers.order_by_stake();
        let tree_dealers = stake_order.iter().copied().filter(|index| !is_small(dealers, *index));
        let leavers = iter_identities(dealers, stake_order.iter().copied())
            .filter(|identity| recipients.find_identity(identity).is_none());
        let verifiers = iter_identities(recipients, recipients.order_by_stake()).chain(leavers);
        Self {
            key_session: key_session.clone(),
            dkg_session,
            selected_version: view.get_selected_version(),
            is_committed: false,
            started_at: context.now,
            collector_order: order_gate_collectors(view, *session_id),
            direct_count,
            dealer_tree: build_tree(iter_identities(dealers, tree_dealers).collect()),
            verifier_tree: build_tree(verifiers.collect()),
            stake_order,
        }
    }

    pub fn find_validator(&self, identity: &PublicKey) -> Option<&Validator> {
        let sets = [&self.key_session.dealers, &self.key_session.recipients];
        sets.into_iter().find_map(|set| Some(&set[set.find_identity(identity)?]))
    }

    /// Ignores `dealers` for the rest of the epoch, because of their dealings or partial sums.
    pub fn exclude_dealers(&self, dealers: &[ValidatorIndex], context: &mut Context) {
        for dealer in dealers {
            context.exclude_validator(&self.key_session.dealers[*dealer], "dealing");
        }
    }

    pub fn get_id(&self) -> Hash {
        self.key_session.session_id
    }

    /// Counts the reachable aggregators before `aggregator`.
    pub fn get_rank(&self, aggregator: ValidatorIndex, context: &Context) -> usize {
        let predecessors = self.collector_order.iter().take_while(|index| **index != aggregator);
        predecessors
            .filter(|index| context.is_reachable(&self.key_session.dealers, **index))
            .count()
    }

    /// Whether `aggregator` may have started by now. The margin allows for differences in clocks
    /// and connections, and its resends cover the rest.
    pub fn may_aggregate(&self, aggregator: ValidatorIndex, context: &Context) -> bool {
        let rank = (self.get_rank(aggregator, context) / 2).saturating_sub(GATE_FANOUT - 1);
        context.now >= self.started_at + get_aggregator_delay(rank, context.local)
    }

    /// Returns the validators that deal unprompted. A group deals as a whole, and counts only with
    /// the part of its stake that its relays wait for.
    pub fn select_first_dealers(&self, context: &Context) -> &[ValidatorIndex] {
        let dealers = &self.key_session.dealers;
        let percent = context.local.profile.first_dealers_percent;
        let stake = (dealers.get_total_stake() * percent).div_ceil(100);
        let direct = context.select_prefix(dealers, &self.stake_order, stake);
        if direct.len() <= self.direct_count {
            return direct;
        }
        let (direct, relayed) = self.stake_order.split_at(self.direct_count);
        let reachable = context.select_reachable(dealers, direct.iter().copied(), usize::MAX);
        // More dealers may have connected since `select_prefix`.
        let relayed_stake = stake.saturating_sub(dealers.sum_stake(reachable)) * 100
            / SUMMED_MEMBERS_PERCENT as u128;
        let relayed_count = context.select_prefix(dealers, relayed, relayed_stake).len();
        let max_count = relayed.partition_point(|index| !is_small(dealers, *index));
        let relayed_count = relayed_count.next_multiple_of(context.local.profile.group_size);
        &self.stake_order[..direct.len() + relayed_count.min(max_count)]
    }

    /// Returns the relays of `dealer`, or nothing if it deals to the aggregators directly.
    pub fn select_dealer_relays(
        &self,
        dealer: ValidatorIndex,
        context: &Context,
    ) -> Vec<ValidatorIndex> {
        let dealers = &self.key_session.dealers;
        let relays = self.dealer_tree.select_relays(&dealers[dealer].keys.identity_key, context);
        relays.iter().filter_map(|relay| dealers.find_identity(relay)).collect()
    }

    /// Returns the first reachable collectors, twice as many with each attempt.
    pub fn select_collectors(&self, attempt: u32, context: &Context) -> Vec<ValidatorIndex> {
        let order = self.collector_order.iter().copied();
        context.select_reachable(&self.key_session.dealers, order, double(GATE_FANOUT, attempt))
    }

    pub fn send_to_collectors(&self, attempt: u32, message: Message, context: &mut Context) {
        context.send(&self.key_session.dealers, self.select_collectors(attempt, context), message);
    }
}
