//! The conditions under which each rejection of a stake change is allowed.

use handoff_types::{Action, LogEntry, Parameters, Rejection, Validator};

use crate::{StakingModel, sum_stake};

impl StakingModel {
    pub(crate) fn is_rejection_justified(&self, entry: &LogEntry, rejection: Rejection) -> bool {
        let (sender, action) = (&entry.transaction.body.sender, &entry.transaction.body.action);
        let parameters = self.get_parameters(self.get_effective_epoch());
        let Parameters { min_stake, min_validators, max_validators, .. } = *parameters;
        let is_member = self.is_registered(sender);
        let member_count = self.count_remaining_members();
        if let Action::Resume {} = action {
            let Some(Validator { stake, .. }) = self.suspended_members.get(sender) else {
                return rejection == Rejection::NotSuspended;
            };
            return match rejection {
                Rejection::StakeTooLow => *stake < min_stake,
                Rejection::TooManyValidators => member_count >= max_validators.into(),
                Rejection::StakeBelowMeanShare | Rejection::TooMuchUnprovenStake => {
                    parameters.has_stake_limits
                }
                _ => false,
            };
        }
        match (rejection, action) {
            (Rejection::AlreadyValidator, Action::Join { .. }) => is_member,
            (Rejection::NotValidator, Action::Join { .. }) => false,
            (Rejection::NotValidator, Action::Vote { .. } | Action::RetractVote { .. }) => {
                self.find_current(sender).is_none()
            }
            (Rejection::NotValidator, Action::Withdraw { .. }) => !self.can_withdraw(sender),
            (Rejection::NotValidator, Action::SetOperator { .. } | Action::SetMetadata { .. }) => {
                !self.has_validator(sender)
            }
            (Rejection::NotValidator, _) => !is_member,
            (Rejection::TooManyValidators, Action::Join { .. }) => {
                member_count >= max_validators.into()
            }
            (Rejection::TooFewValidators, Action::Leave {}) => {
                member_count + usize::from(self.departing_accounts.contains(sender))
                    <= min_validators.into()
            }
            (Rejection::StakeTooLow, Action::Join { stake, .. } | Action::SetStake { stake }) => {
                *stake < min_stake
            }
            (
                Rejection::StakeBelowMeanShare,
                Action::Join { stake, .. } | Action::SetStake { stake },
            ) => {
                u128::from(stake.0) * 100 * (self.current_members.len() as u128)
                    < sum_stake(self.current_members.values())
            }
            (Rejection::JoinNotApproved, Action::Join { stake, .. }) => {
                parameters.requires_join_approval
                    && self.governance.admissions.get(sender).is_none_or(|max| stake > max)
            }
            (
                Rejection::InvalidKeyProof,
                Action::Join { keys, .. } | Action::RotateKeys { keys },
            ) => keys.verify(&self.chain_id, sender).is_err(),
            // The log does not list the placements that show inactivity.
            (
                Rejection::TooMuchUnprovenStake,
                Action::Join { .. } | Action::SetStake { .. } | Action::Leave {},
            ) => parameters.has_stake_limits,
            // The model has neither owners' balances nor the keys of former validators.
            (Rejection::InsufficientBalance, Action::Join { .. } | Action::SetStake { .. })
            | (Rejection::DuplicateKey, Action::Join { .. } | Action::RotateKeys { .. }) => true,
            (Rejection::DisplacementPending, _) => self.is_displacement_pending(entry),
            (Rejection::NoOwnershipOffer, Action::AcceptOwnership { account }) => {
                self.governance.ownership_offers.get(account) != Some(sender)
            }
            (Rejection::OwnerChangedRecently, Action::SetOwner { .. }) => {
                self.governance.is_owner_locked(sender, entry)
            }
            // A rejection of these loses no accepted change, so the model takes it as reported.
            (Rejection::OwnerInUse, Action::SetOwner { .. } | Action::AcceptOwnership { .. })
            | (_, Action::Withdraw { .. } | Action::Vote { .. } | Action::RetractVote { .. }) => {
                true
            }
            _ => false,
        }
    }

    /// Whether `entry` would keep a joiner from entering with more stake than it has displaced.
    pub(crate) fn is_displacement_pending(&self, entry: &LogEntry) -> bool {
        let displaced_stake = self.displaced_stakes.get(&entry.transaction.body.sender);
        displaced_stake.is_some_and(|displaced_stake| match &entry.transaction.body.action {
            Action::SetStake { stake } => stake <= displaced_stake,
            action => matches!(action, Action::Leave {} | Action::Withdraw { .. }),
        })
    }
}
