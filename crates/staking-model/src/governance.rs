//! Owners, operators and votes. A proposal passes exactly when more than 2/3 of stake has voted for it.

use std::collections::BTreeMap;

use handoff_types::{
    AccountId, Epoch, Feature, LogEntry, Parameters, Proposal, ProtocolVersion, Stake,
};

use crate::Members;

const VOTE_LIFETIME_MS: u64 = 7 * 24 * 60 * 60 * 1000;
const MAX_VOTES_PER_OWNER: usize = 8;

pub(crate) struct GovernanceModel {
    /// The parameters from each epoch on.
    parameters: BTreeMap<Epoch, Parameters>,
    /// The owner, the proposal and the timestamp of each vote, oldest first.
    votes: Vec<(AccountId, Proposal, u64)>,
    pub admissions: BTreeMap<AccountId, Stake>,
    pub owner_lock_ends_ms: BTreeMap<AccountId, u64>,
    /// The account to which each owner has offered its validator.
    pub ownership_offers: BTreeMap<AccountId, AccountId>,
    /// The operator key that each owner has named.
    pub operators: BTreeMap<AccountId, AccountId>,
    /// The effective epoch, the old owner and the new owner of each owner change, oldest first.
    owner_changes: Vec<(Epoch, AccountId, AccountId)>,
    /// The epoch and the timestamp of the latest vote that passed a `freeze_now` proposal.
    pub freeze_request: Option<(Epoch, u64)>,
}

impl GovernanceModel {
    pub fn new(parameters: Parameters) -> Self {
        let parameters = [(Epoch(0), parameters)].into();
        Self {
            parameters,
            votes: Vec::new(),
            admissions: BTreeMap::new(),
            owner_lock_ends_ms: BTreeMap::new(),
            ownership_offers: BTreeMap::new(),
            operators: BTreeMap::new(),
            owner_changes: Vec::new(),
            freeze_request: None,
        }
    }

    pub fn get_parameters(&self, epoch: Epoch) -> &Parameters {
        self.parameters.range(..=epoch).next_back().expect("epoch 0 has parameters").1
    }

    pub fn is_owner_locked(&self, owner: &AccountId, entry: &LogEntry) -> bool {
        self.owner_lock_ends_ms.get(owner).is_some_and(|end_ms| entry.timestamp_ms < *end_ms)
    }

    /// Returns the present owner of the member that the set of `epoch` names `account`.
    pub fn get_owner(&self, epoch: Epoch, account: AccountId) -> AccountId {
        let changes = self.owner_changes.iter().filter(|change| change.0 > epoch);
        changes.fold(account, |owner, (_, old, new)| if owner == *old { *new } else { owner })
    }

    /// Fails unless `old_owner` has offered its validator to the sender of `entry`.
    pub fn change_owner(
        &mut self,
        entry: &LogEntry,
        old_owner: AccountId,
        effective_epoch: Epoch,
    ) -> Option<()> {
        let new_owner = entry.transaction.body.sender;
        self.ownership_offers.remove(&old_owner).filter(|offered| *offered == new_owner)?;
        self.owner_lock_ends_ms.insert(new_owner, entry.timestamp_ms + VOTE_LIFETIME_MS);
        self.owner_changes.push((effective_epoch, old_owner, new_owner));
        self.votes.retain(|vote| vote.0 != old_owner);
        self.operators.retain(|owner, _| ![old_owner, new_owner].contains(owner));
        Some(())
    }

    /// The emergency votes of `owner` end with its previous operator.
    pub fn set_operator(&mut self, owner: AccountId, operator: Option<AccountId>) {
        if self.operators.remove(&owner).is_some_and(|previous| Some(previous) != operator) {
            self.votes.retain(|vote| vote.0 != owner || !vote.1.is_emergency());
        }
        self.operators.extend(operator.map(|operator| (owner, operator)));
    }

    pub fn schedule_parameters(&mut self, epoch: Epoch, parameters: Parameters) {
        self.parameters.insert(epoch, parameters);
    }

    /// Returns whether `owner` had a vote for `proposal`.
    pub fn remove_vote(&mut self, owner: &AccountId, proposal: &Proposal) -> bool {
        self.votes.extract_if(.., |vote| vote.0 == *owner && vote.1 == *proposal).count() > 0
    }

    /// Records the vote in `entry`, and returns whether it passes `proposal` among `members`.
    pub fn add_vote(
        &mut self,
        entry: &LogEntry,
        proposal: &Proposal,
        members: &Members,
        protocol_version: ProtocolVersion,
    ) -> bool {
        let owner = entry.transaction.body.sender;
        let stakes: BTreeMap<_, _> = (members.values())
            .map(|member| (self.get_owner(entry.epoch, member.account), u128::from(member.stake.0)))
            .collect();
        let find_stake = |owner: &AccountId| stakes.get(owner);
        self.remove_vote(&owner, proposal);
        self.votes.retain(|(voter, proposal, timestamp_ms)| {
            find_stake(voter).is_some()
                && entry.timestamp_ms < timestamp_ms + VOTE_LIFETIME_MS
                && !matches!(proposal, Proposal::Drop { epoch, .. } if *epoch <= entry.epoch)
        });
        let has_two_limits = protocol_version.has_feature(Feature::ValidatorProfiles);
        let shares_limit = |(voter, other, _): &(AccountId, Proposal, u64)| {
            *voter == owner && (!has_two_limits || other.is_emergency() == proposal.is_emergency())
        };
        let own_indices: Vec<_> =
            (0..self.votes.len()).filter(|index| shares_limit(&self.votes[*index])).collect();
        if own_indices.len() == MAX_VOTES_PER_OWNER {
            self.votes.remove(own_indices[0]);
        }
        self.votes.push((owner, proposal.clone(), entry.timestamp_ms));
        let votes = self.votes.iter().filter(|vote| vote.1 == *proposal);
        let stake: u128 = votes.filter_map(|vote| find_stake(&vote.0)).sum();
        let total_stake: u128 = stakes.values().sum();
        let has_passed = 3 * stake > 2 * total_stake;
        self.votes.retain(|vote| !has_passed || vote.1 != *proposal);
        has_passed
    }
}
