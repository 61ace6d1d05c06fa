//! The limits on the suspensions of one freeze.

use handoff_types::{AccountId, Feature};

use crate::{StakingModel, SuspensionError, sum_stake};

impl StakingModel {
    /// Call it directly before the freeze that suspends `accounts`.
    pub(crate) fn check_suspensions(&self, accounts: &[AccountId]) -> Result<(), SuspensionError> {
        if accounts.is_empty() {
            return Ok(());
        }
        let (parameters, version) = (self.get_parameters(self.epoch.next()), self.protocol_version);
        let epoch_count = parameters.max_inactive_epochs;
        if !version.has_feature(Feature::Suspension)
            || !(1..=self.epoch.0 + 1).contains(&epoch_count.into())
        {
            return Err(SuspensionError::Disabled { epoch_count, version });
        }
        let members = &self.pending_members;
        let is_protected =
            |account: &&AccountId| !members.contains_key(account) || self.has_changed(account);
        if let Some(&account) = accounts.iter().find(is_protected) {
            return Err(SuspensionError::Protected { account });
        }
        let remaining_count = self.count_remaining_members().saturating_sub(accounts.len());
        let min_count = parameters.min_validators.into();
        if remaining_count < min_count {
            return Err(SuspensionError::TooFewValidators { remaining_count, min_count });
        }
        let stake = sum_stake(accounts.iter().map(|account| &members[account]));
        let total_stake = sum_stake(members.values());
        if 6 * stake > total_stake && (accounts.len() > 1 || 3 * stake >= total_stake) {
            return Err(SuspensionError::TooMuchStake { stake, total_stake });
        }
        Ok(())
    }
}
