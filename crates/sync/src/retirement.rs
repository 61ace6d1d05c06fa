//! Deciding when a node that has left the set may delete its disk.
//!
//! Reports are claims. More than 2/3 of the current stake includes more than 1/3 that is honest.
//! A node outside the set keeps following the chain, so the history that it requires keeps growing.
//!
//! A node that prunes also counts a validator that prunes, if its archives hold what that validator
//! lacks. A node that keeps the whole log may have the last copy, so it does not.
//!
//! A validator may lose its disk or begin to prune. So the queries never end, and a report counts
//! only while it is recent and its sender stays connected.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::*;

use crate::message::HistoryExtent;
use crate::pruning::MIN_COPY_COUNT;
use crate::requests::Context;
use crate::synchronizer::LocalState;
use crate::{HistoryReport, Message, SyncStage, SyncStatus};

/// How much of a leaver's log a validator holds.
struct Holding {
    pruning_horizon: Option<Position>,
    expires_at: Duration,
}

#[derive(Default)]
pub struct Retirement {
    /// On a node that prunes, the position below which validators need not hold its entries.
    pub prunable_end_position: Option<Position>,
    /// What this node held at its last two queries, oldest first. Reports must cover the older one,
    /// because a validator may execute the newest blocks slightly later than this node.
    own_extents: Option<[HistoryExtent; 2]>,
    /// The identity keys of the validators that hold this node's history.
    holders: BTreeMap<PublicKey, Holding>,
    next_query_at: Duration,
}

impl Retirement {
    /// Yields the holders whose holding is sufficient, or those whose holding is not.
    fn iter_holders(
        &self,
        is_sufficient: bool,
        validators: &ValidatorSet,
    ) -> impl Iterator<Item = ValidatorIndex> {
        let holders = (self.holders.iter()).filter(move |(_, holding)| {
            (holding.pruning_horizon <= self.prunable_end_position) == is_sufficient
        });
        holders.filter_map(|(identity, _)| validators.find_identity(identity))
    }

    fn sum_holder_stake(&self, is_sufficient: bool, validators: &ValidatorSet) -> u128 {
        validators.sum_stake(self.iter_holders(is_sufficient, validators))
    }

    pub fn get_highest_horizon(&self) -> Position {
        self.holders
            .values()
            .filter_map(|holding| holding.pruning_horizon)
            .max()
            .unwrap_or(Position(0))
    }

    /// Discards the reports that are no longer current, and periodically asks for new ones.
    /// `log_size` is the size of this node's history.
    pub fn query_validators(&mut self, local: &LocalState, log_size: u64, context: &mut Context) {
        let now = context.now.monotonic;
        if local.is_member() {
            *self = Self { prunable_end_position: self.prunable_end_position, ..Self::default() };
            return;
        }
        self.holders.retain(|identity, holding| {
            now < holding.expires_at && context.transport.is_connected(identity)
        });
        if now >= self.next_query_at {
            self.next_query_at = now + context.get_query_interval();
            let extent = HistoryExtent { epoch: local.view.get_epoch(), log_size };
            self.own_extents = Some([self.own_extents.map_or(extent, |[_, last]| last), extent]);
            let recipients: Vec<_> = context.validators.iter_identities().collect();
            let query = Message::HistoryQuery { sent_at_ms: now.as_millis() as u64 };
            context.transport.send(&recipients, Channel::Sync, query.to_bytes());
        }
    }

    pub fn record_report(&mut self, peer: &Peer, report: HistoryReport, context: &Context) {
        let Some(index) = context.validators.find_peer(peer) else { return };
        let identity = context.validators[index].keys.identity_key;
        if let (Some(actual), Some([required, _])) = (report.extent, self.own_extents)
            && actual.epoch >= required.epoch
            && actual.log_size >= required.log_size
        {
            let queried_at = Duration::from_millis(report.queried_at_ms).min(context.now.monotonic);
            let expires_at = queried_at + context.get_report_lifetime();
            self.holders
                .insert(identity, Holding { pruning_horizon: report.pruning_horizon, expires_at });
        } else {
            self.holders.remove(&identity);
        }
    }

    /// Sets the fields that describe the retirement. `status.stage` must be set.
    pub fn fill_status(&self, validators: &ValidatorSet, status: &mut SyncStatus) {
        let required_stake = validators.get_required_stake(Threshold::TwoThirds);
        status.history_stake = Amount(self.sum_holder_stake(true, validators));
        status.history_stake_required = Amount(required_stake);
        status.is_safe_to_remove = status.stage == SyncStage::Idle
            && status.history_stake >= status.history_stake_required
            && self.iter_holders(true, validators).count()
                >= MIN_COPY_COUNT.min(validators.get_members().len());
        let expiries = self.holders.values().map(|holding| holding.expires_at);
        status.removal_expires_at = expiries.min().filter(|_| status.is_safe_to_remove);
        let (pruned_stake, total_stake) =
            (self.sum_holder_stake(false, validators), validators.get_total_stake());
        let needs_operator =
            self.prunable_end_position.is_none() && total_stake - pruned_stake < required_stake;
        status.removal_error = needs_operator.then(|| {
            format!(
                "validators with {pruned_stake} of {total_stake} stake have pruned their logs or \
                 will, so this node may have the last copy: keep its disk as an archive, or set \
                 retained_log_entries to give the old entries up; a store on this disk is no copy"
            )
        });
    }
}
