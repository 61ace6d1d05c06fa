//! The rules by which blocks of releases 0.3.0 and 0.4.0 replay, the encoding that keeps their state
//! roots, and the migration of their state. None of this may change.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ExecutionContext, Hashed, Snapshot};
use handoff_types::{
    AccountId, Action, Amount, Epoch, EpochState, Feature, LogEntry, Outcome, Position, Rejection,
    TransactionBody, Validator, ValidatorSet,
};

use crate::fees::Fees;
use crate::owners::{EpochSet, move_value};
use crate::queries::get_ledger;
use crate::staking::{Staking, StakingValue};
use crate::{FEE_ACCOUNT, Ledger};

/// Each release added fields at the end. The encoding omits trailing fields that have their defaults.
impl BorshSerialize for StakingValue {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            pending_set,
            governance,
            owner_lock_ends_ms,
            extension,
            pending_changes,
            paid_entries,
            has_migrated_owners,
            initial_account_count,
            bound_signature_epoch,
        } = self;
        pending_set.serialize(writer)?;
        let revision_4_fields =
            (pending_changes, paid_entries, *has_migrated_owners, *initial_account_count);
        let revision_4_value = (governance, owner_lock_ends_ms, extension, revision_4_fields);
        if bound_signature_epoch.is_some() {
            (revision_4_value, bound_signature_epoch).serialize(writer)
        } else if revision_4_fields != (&Default::default(), &Default::default(), false, None) {
            revision_4_value.serialize(writer)
        } else if *extension != Default::default() {
            (governance, owner_lock_ends_ms, extension).serialize(writer)
        } else if !owner_lock_ends_ms.is_empty() {
            (governance, owner_lock_ends_ms).serialize(writer)
        } else if *governance != Default::default() {
            governance.serialize(writer)
        } else {
            Ok(())
        }
    }
}

/// It reads to the end of the input.
impl BorshDeserialize for StakingValue {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self {
            pending_set: BorshDeserialize::deserialize_reader(reader)?,
            governance: read_unless_ended(reader)?,
            owner_lock_ends_ms: read_unless_ended(reader)?,
            extension: read_unless_ended(reader)?,
            pending_changes: read_unless_ended(reader)?,
            paid_entries: read_unless_ended(reader)?,
            has_migrated_owners: read_unless_ended(reader)?,
            initial_account_count: read_unless_ended(reader)?,
            bound_signature_epoch: read_unless_ended(reader)?,
        })
    }
}

fn read_unless_ended<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.as_slice().chain(reader)),
    }
}

/// Votes and withdrawals were free without a limit for the accounts that the sets name.
pub fn get_fee(context: &ExecutionContext, body: &TransactionBody) -> Amount {
    let state = context.epoch_state;
    let exempt_set = match body.action {
        Action::Vote { .. } | Action::RetractVote { .. } => Some(state.get_validators()),
        Action::Withdraw { .. } => state.get_next_validators(),
        _ => None,
    };
    let is_exempt = exempt_set.is_some_and(|set| set.find_account(&body.sender).is_some());
    if is_exempt { Amount(0) } else { context.parameters.transaction_fee }
}

/// Returns what `entry` paid in an epoch with `fee`. A sender that lacked the fee got an entry for
/// nothing, and a rejected vote does not always show whether its sender was exempt.
pub fn find_paid_fee(entry: &LogEntry, fee: Amount) -> Option<Amount> {
    match (&entry.transaction.body.action, entry.outcome) {
        (_, Outcome::Rejected(Rejection::InsufficientBalance)) => None,
        (Action::Vote { .. } | Action::RetractVote { .. } | Action::Withdraw { .. }, outcome) => {
            (!matches!(outcome, Outcome::Rejected(_))).then_some(Amount(0))
        }
        _ => Some(fee),
    }
}

/// Finds the pending validator `member` by its account, or else by its identity key.
pub fn find_member<'a>(validators: &'a ValidatorSet, member: &Validator) -> Option<&'a Validator> {
    let index = (validators.find_account(&member.account))
        .or_else(|| validators.find_identity(&member.keys.identity_key))?;
    Some(&validators[index])
}

/// Returns the smallest member without a pending change, if its stake is at most the mean.
pub fn find_displaceable_member<'a>(
    staking: &'a Staking,
    context: &ExecutionContext,
) -> Option<&'a Validator> {
    let (pending_set, state) = (&staking.value.pending_set, context.epoch_state);
    let total_stake: u128 = pending_set.values().map(|member| u128::from(member.stake.0)).sum();
    let is_settled = |member: &&Validator| {
        state.iter_sets().skip(1).all(|set| {
            set.find_account(&member.account).is_some_and(|index| set[index] == **member)
        })
    };
    let smallest = pending_set.values().filter(is_settled).min_by_key(|member| member.stake)?;
    let is_small = u128::from(smallest.stake.0) * pending_set.len() as u128 <= total_stake;
    (is_small && context.has_feature(Feature::Displacement)).then_some(smallest)
}

/// Lists the accounts that may have taken over a member of the current set, in a state of release
/// 0.4.0. If there is none, the migration gives every member's vote to its true owner.
///
/// A new owner is no member. It has a lock unless it has left since, and then it has a release. A
/// joiner that has left before its first epoch has one too, so it is listed as well.
pub fn list_pending_owners(state: &Snapshot) -> BTreeSet<AccountId> {
    let (staking, view) = (&get_ledger(state).staking, state.get_view());
    let releases = staking.releases.iter_from(staking.released_count);
    let pending_releases = releases.filter(|release| release.effective_epoch > view.get_epoch());
    let lock_holders = staking.value.owner_lock_ends_ms.keys().copied();
    let accounts = lock_holders.chain(pending_releases.map(|release| release.account));
    accounts.filter(|account| view.get_validators().find_account(account).is_none()).collect()
}

/// Release 0.4.0 did not record changes of owners, so the identity keys reveal them.
fn migrate_owners(value: &mut StakingValue, state: &EpochState) {
    for set in EpochSet::iter_sets(state) {
        for (owner, pending) in &value.pending_set {
            let index = set.validators.find_identity(&pending.keys.identity_key);
            let account = index.map(|index| set.validators[index].account);
            let Some(account) = account.filter(|account| account != owner) else { continue };
            value.extension.owners.changed_owners.insert((set.epoch, account), *owner);
            if set.epoch == state.get_epoch() {
                move_value(&mut value.governance.unreachable_counts, &account, *owner);
            }
        }
    }
}

/// Finds the members of `set` that changed both their owner and their identity key. Such a member's
/// account has less pending and unbonded stake than it had in `set`, and its new owner has a lock.
///
/// Any joiner can copy an address or a stake, so only the absence of any alternative identifies the
/// new owner. Otherwise `FEE_ACCOUNT` becomes the owner, so that no key votes for that member.
fn migrate_rotated_owners(staking: &mut Staking, state: &EpochState, set: EpochSet) {
    let (value, owners) = (&staking.value, staking.get_owners());
    let mut unbonded_stakes = BTreeMap::<_, u128>::new();
    for release in
        staking.releases.iter_from(0).filter(|release| release.effective_epoch > set.epoch)
    {
        *unbonded_stakes.entry(release.account).or_default() += u128::from(release.stake.0);
    }
    let transferred: Vec<_> = (owners.iter_members(set))
        .filter(|(owner, member)| {
            let pending_stake = value.pending_set.get(owner).map_or(0, |pending| pending.stake.0);
            let held_stake = u128::from(pending_stake) + unbonded_stakes.get(owner).unwrap_or(&0);
            // If the new owner is known, the old account may have unbonded a part of the stake.
            *owner == member.account && held_stake < member.stake.0.into()
        })
        .map(|(_, member)| member.account)
        .collect();
    let candidates: Vec<_> = (value.owner_lock_ends_ms.keys())
        .filter(|owner| owners.find_member(set, owner).is_none())
        .filter_map(|owner| value.pending_set.get(owner))
        .collect();
    // A new owner that has left has lost its lock, even if it has joined again.
    let has_other_leaver = |candidate: &Validator| {
        (unbonded_stakes.keys()).any(|account| {
            *account != candidate.account && set.validators.find_account(account).is_none()
        })
    };
    let owner = match (&transferred[..], &candidates[..]) {
        ([_], [candidate]) if !has_other_leaver(candidate) => Some(candidate.account),
        _ => None,
    };
    for account in transferred {
        let StakingValue { extension, governance, .. } = Hashed::make_mut(&mut staking.value);
        extension.owners.changed_owners.insert((set.epoch, account), owner.unwrap_or(FEE_ACCOUNT));
        if let Some(owner) = owner.filter(|_| set.epoch == state.get_epoch()) {
            move_value(&mut governance.unreachable_counts, &account, owner);
        }
    }
}

impl Ledger {
    /// Returns the record of the fees, which a state of an earlier release lacks.
    pub(crate) fn get_fees(&self, context: &ExecutionContext) -> Cow<'_, Fees> {
        let StakingValue { governance, extension, .. } = &**self.staking.value;
        if extension.fees.first_position.is_some() {
            return Cow::Borrowed(&extension.fees);
        }
        let (changes, epoch) = (&governance.scheduled_parameters, context.epoch_state.get_epoch());
        let first_epoch = match changes.range(..=epoch).next_back() {
            Some((first_epoch, _)) => *first_epoch,
            None if changes.is_empty() => Epoch(0),
            // Scheduling a change removes the record of the earlier ones.
            None => epoch,
        };
        let mut fees = Fees { first_position: Some(Position(context.log_size)), ..Fees::default() };
        if !self.accounts.has_account(&FEE_ACCOUNT) {
            fees.history.insert(Epoch(0), Amount(0));
        }
        fees.history.insert(first_epoch, context.parameters.transaction_fee);
        Cow::Owned(fees)
    }

    /// It runs before each block with later rules, and changes the state only before the first.
    pub(crate) fn migrate_state(&mut self, context: &ExecutionContext) {
        if let Cow::Owned(fees) = self.get_fees(context) {
            let value = Hashed::make_mut(&mut self.staking.value);
            value.extension.fees = fees;
            migrate_owners(value, context.epoch_state);
        }
    }

    /// It runs before each block of revision 4, and changes the state only before the first.
    pub(crate) fn migrate_to_revision_4(&mut self, state: &EpochState) {
        if !self.staking.value.has_migrated_owners {
            Hashed::make_mut(&mut self.staking.value).has_migrated_owners = true;
            for set in EpochSet::iter_sets(state) {
                migrate_rotated_owners(&mut self.staking, state, set);
            }
            // A validator that a placement could not reach is not a preferred leader until it returns
            // to the set. So these counts predate a return, and no placement is due to correct them.
            if state.get_preferred_leaders().len() == state.get_validators().get_members().len() {
                Hashed::make_mut(&mut self.staking.value).governance.unreachable_counts.clear();
            }
        }
    }
}
