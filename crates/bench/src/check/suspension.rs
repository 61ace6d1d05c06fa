//! The limits on the suspensions that a freeze reports.
//!
//! The log does not list the placements, so the evidence of inactivity is taken as reported.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{AccountId, Feature, Parameters, Validator};

use crate::history::EpochRecord;

/// The pending set directly before a freeze.
pub(super) struct PendingSet<'a> {
    pub members: &'a BTreeMap<AccountId, Validator>,
    pub changed_accounts: &'a BTreeSet<AccountId>,
    pub departing_count: usize,
}

/// Returns why the freeze of `record` must not have suspended the validators that it reports.
/// `parameters` are those of the next epoch.
pub(super) fn find_suspension_error(
    record: &EpochRecord,
    parameters: &Parameters,
    PendingSet { members, changed_accounts, departing_count }: PendingSet,
) -> Option<String> {
    let accounts = Some(&record.suspended_validators).filter(|accounts| !accounts.is_empty())?;
    let (epoch_count, min_count) = (parameters.max_inactive_epochs, parameters.min_validators);
    if !record.protocol_version.has_feature(Feature::Suspension)
        || !(1..=record.response.epoch.0 + 1).contains(&epoch_count.into())
    {
        let version = record.protocol_version;
        return Some(format!("max_inactive_epochs is {epoch_count}, under version {version}"));
    }
    let is_protected =
        |account: &&AccountId| !members.contains_key(account) || changed_accounts.contains(account);
    if let Some(account) = accounts.iter().find(is_protected) {
        return Some(format!("{account} has an accepted change, or is not a pending validator"));
    }
    let remaining_count = (members.len() - departing_count).saturating_sub(accounts.len());
    if remaining_count < min_count.into() {
        return Some(format!("{remaining_count} validators remain, expected at least {min_count}"));
    }
    let get_stake = |member: &Validator| u128::from(member.stake.0);
    let stake: u128 = accounts.iter().map(|account| get_stake(&members[account])).sum();
    let total_stake: u128 = members.values().map(get_stake).sum();
    let is_bounded = 6 * stake <= total_stake || (accounts.len() == 1 && 3 * stake < total_stake);
    (!is_bounded).then(|| format!("they hold {stake} of {total_stake} stake"))
}
