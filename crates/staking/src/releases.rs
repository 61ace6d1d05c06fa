//! The return of unbonded stake. Its queue is ordered by effective epoch, and so by release time.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ExecutionContext, MerkleVector};
use handoff_types::{AccountId, Amount, Epoch, Feature, Stake};

use crate::{StakeFunds, Staking};

/// Bounds the work of one block. The rest is released by the following blocks.
const MAX_RELEASES_PER_BLOCK: usize = 256;

/// Further decreases of an account with the same effective epoch add to its last release.
const MAX_RELEASES_PER_ACCOUNT_AND_EPOCH: usize = 16;

pub const RELEASES_PER_PAGE: usize = 32;
pub type Releases = MerkleVector<Release, RELEASES_PER_PAGE>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Release {
    pub account: AccountId,
    pub stake: Stake,
    pub effective_epoch: Epoch,
}

impl Release {
    pub fn describe_unbonding(&self, context: &ExecutionContext) -> Unbonding {
        let Self { stake, effective_epoch, .. } = *self;
        let release_at_ms = context.get_epoch_summary(effective_epoch).map(|summary| {
            summary.start_timestamp_ms.saturating_add(context.parameters.unbonding_period_ms)
        });
        Unbonding { amount: Amount(stake.0.into()), effective_epoch, release_at_ms }
    }
}

/// Stake that will return to its owner's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unbonding {
    pub amount: Amount,
    /// The unbonding period starts with this epoch.
    pub effective_epoch: Epoch,
    /// `None` until `effective_epoch` has started.
    pub release_at_ms: Option<u64>,
}

impl Staking {
    /// Moves the later releases of `accounts` to `epoch`, and keeps `releases` ordered by epoch.
    pub(crate) fn advance_releases(&mut self, accounts: &BTreeSet<AccountId>, epoch: Epoch) {
        let start_index = self.released_count
            + self.iter_unreleased().take_while(|release| release.effective_epoch <= epoch).count();
        let mut releases: Vec<_> = self.releases.iter_from(start_index).cloned().collect();
        for release in releases.iter_mut().filter(|release| accounts.contains(&release.account)) {
            release.effective_epoch = epoch;
        }
        releases.sort_by_key(|release| release.effective_epoch);
        for (index, release) in (start_index..).zip(releases) {
            *self.releases.get_item_mut(index) = release;
        }
    }

    /// `release` has the latest effective epoch.
    pub(crate) fn add_release(&mut self, context: &ExecutionContext, release: Release) {
        let own_releases: Vec<_> = (self.released_count..self.releases.get_length())
            .rev()
            .filter_map(|index| Some((index, self.releases.get_item(index)?)))
            .take_while(|(_, other)| other.effective_epoch == release.effective_epoch)
            .filter(|(_, other)| other.account == release.account)
            .take(MAX_RELEASES_PER_ACCOUNT_AND_EPOCH)
            .collect();
        if context.has_feature(Feature::MergedReleases)
            && own_releases.len() == MAX_RELEASES_PER_ACCOUNT_AND_EPOCH
            && let (index, last) = own_releases[0]
            && let Some(sum) = last.stake.0.checked_add(release.stake.0)
        {
            self.releases.get_item_mut(index).stake = Stake(sum);
        } else {
            *Arc::make_mut(&mut self.release_counts).entry(release.account).or_default() += 1;
            self.releases.push_item(release);
        }
    }

    pub fn iter_unreleased(&self) -> impl Iterator<Item = &Release> {
        self.releases.iter_from(self.released_count)
    }

    /// Returns the releases that have been credited, oldest first.
    pub fn iter_released(&self) -> impl Iterator<Item = &Release> {
        self.releases.iter_from(0).take(self.released_count)
    }

    pub(crate) fn release_unbonded_stake(
        &mut self,
        context: &ExecutionContext,
        funds: &mut dyn StakeFunds,
    ) {
        for _ in 0..MAX_RELEASES_PER_BLOCK {
            let Some(release) = self.iter_unreleased().next() else { return };
            let Unbonding { amount, release_at_ms, .. } = release.describe_unbonding(context);
            if release_at_ms.is_none_or(|release_at_ms| context.timestamp_ms < release_at_ms) {
                return;
            }
            let account = release.account;
            funds.credit_stake(&account, amount);
            self.released_count += 1;
            let counts = Arc::make_mut(&mut self.release_counts);
            if let Some(count @ 2..) = counts.remove(&account) {
                counts.insert(account, count - 1);
            }
        }
    }
}
