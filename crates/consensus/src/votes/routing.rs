//! The roles that a leader assigns with each proposal.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Signers, ValidatorIndex, ValidatorSet};

use crate::ConsensusError;
use crate::context::EpochContext;

/// The validators of any further groups vote directly to the leader.
pub(super) const MAX_GROUPS: usize = 32;
/// Each group has this many aggregators, and a leader has this many standbys.
pub(super) const REDUNDANCY: usize = 2;

/// Validators that are near each other. Each aggregator passes every proposal and certificate on to
/// all members, and sums all of their votes, so the failure of one costs no time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteGroup {
    pub members: Signers,
    pub aggregators: Vec<ValidatorIndex>,
}

impl VoteGroup {
    /// Lists the members in the order in which `aggregator` serves them. The copies leave one after
    /// another, so each aggregator begins with another half, and with the largest in it.
    pub fn list_members(
        &self,
        validators: &ValidatorSet,
        aggregator: ValidatorIndex,
    ) -> Vec<ValidatorIndex> {
        let mut members = self.members.list(validators).unwrap_or_default();
        let is_first = self.aggregators.first() == Some(&aggregator);
        members
            .sort_by_key(|index| ((index % 2 == 0) == is_first, Reverse(validators[*index].stake)));
        members
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routing {
    /// A validator that is in no group votes directly to the leader.
    pub groups: Vec<VoteGroup>,
    /// The validators that continue the term, in this order, if the leader falls silent.
    pub standbys: Vec<ValidatorIndex>,
    /// In a term's last block, the restarted validators for whose sake the term ends.
    pub abstainers: Signers,
}

impl Routing {
    pub fn find_group(&self, member: ValidatorIndex) -> Option<&VoteGroup> {
        self.groups.iter().find(|group| group.members.contains(member))
    }

    /// Returns the group that `aggregator` serves.
    pub fn find_served_group(&self, aggregator: ValidatorIndex) -> Option<&VoteGroup> {
        self.groups.iter().find(|group| group.aggregators.contains(&aggregator))
    }

    pub fn iter_aggregators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.groups.iter().flat_map(|group| group.aggregators.iter().copied())
    }

    pub(crate) fn check_form(&self, context: &EpochContext) -> Result<(), ConsensusError> {
        let has_valid_size =
            |group: &VoteGroup| (1..=REDUNDANCY).contains(&group.aggregators.len());
        if self.groups.len() > MAX_GROUPS
            || self.standbys.len() > REDUNDANCY
            || !self.groups.iter().all(has_valid_size)
        {
            return Err(ConsensusError::Routing);
        }
        for bitmap in self.groups.iter().map(|group| &group.members).chain([&self.abstainers]) {
            bitmap.list(&context.validators)?;
        }
        let mut indices = self.iter_aggregators().chain(self.standbys.iter().copied());
        indices.try_for_each(|index| context.check_index(index))
    }
}
