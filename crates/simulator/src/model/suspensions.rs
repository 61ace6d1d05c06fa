//! The reference model's rules for suspensions. It predicts each one from the committed placements.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use handoff_staking_model::StakingModel;
use handoff_types::limits::MAX_SUSPENSIONS_PER_EPOCH;
use handoff_types::{
    AccountId, Epoch, MAX_LANDMARK_COUNT, Placement, UNKNOWN_ROUND_TRIP_MS, Validator, ValidatorSet,
};

#[derive(Default)]
pub(crate) struct InactivityRecord {
    /// The epochs in which each current validator was unreachable, since a placement last reached it.
    pub inactive_epochs: BTreeMap<AccountId, BTreeSet<Epoch>>,
}

impl InactivityRecord {
    pub fn apply_placement(
        &mut self,
        epoch: Epoch,
        validators: &ValidatorSet,
        placement: &Placement,
    ) {
        for (member, index) in validators.get_members().iter().zip(0..) {
            let sum_reporter_stake = |is_unreachable: bool| {
                let reports = placement.reports.iter().filter(|report| {
                    let round_trip_ms = report.get_round_trip_ms(validators, index);
                    (round_trip_ms == UNKNOWN_ROUND_TRIP_MS) == is_unreachable
                });
                validators.sum_stake(reports.map(|report| report.reporter))
            };
            if 3 * sum_reporter_stake(false) > validators.get_total_stake() {
                self.inactive_epochs.remove(&member.account);
            } else if 3 * sum_reporter_stake(true) > 2 * validators.get_total_stake() {
                self.inactive_epochs.entry(member.account).or_default().insert(epoch);
            }
        }
    }

    /// Returns the accounts that the freeze of `epoch` suspends, in increasing order, and resets their counts.
    pub fn take_suspended(
        &mut self,
        epoch: Epoch,
        validators: &ValidatorSet,
        staking: &StakingModel,
    ) -> Vec<AccountId> {
        let (parameters, pending_set) =
            (staking.get_parameters(epoch.next()), staking.get_pending_members());
        let min_epoch_count = parameters.max_inactive_epochs as usize;
        if min_epoch_count == 0 {
            return Vec::new();
        }
        let member_count = validators.get_members().len();
        assert!(member_count <= MAX_LANDMARK_COUNT, "the model has no sample of {member_count}");
        let is_due = |member: &&Validator| {
            let epochs = self.inactive_epochs.get(&member.account);
            epochs.is_some_and(|epochs| epochs.len() >= min_epoch_count && epochs.contains(&epoch))
                && !staking.has_changed(&member.account)
        };
        let mut candidates: Vec<_> = pending_set.values().filter(is_due).collect();
        candidates.sort_by_key(|member| (Reverse(member.stake), member.account));
        let total_stake: u64 = pending_set.values().map(|member| member.stake.0).sum();
        let (mut accounts, mut suspended_stake) = (BTreeSet::new(), 0);
        for member in candidates {
            let stake = suspended_stake + member.stake.0;
            if (6 * stake <= total_stake || (accounts.is_empty() && 3 * stake < total_stake))
                && accounts.len() < MAX_SUSPENSIONS_PER_EPOCH
                && pending_set.len() - accounts.len() > parameters.min_validators.into()
            {
                suspended_stake = stake;
                accounts.insert(member.account);
                self.inactive_epochs.remove(&member.account);
            }
        }
        accounts.into_iter().collect()
    }
}
