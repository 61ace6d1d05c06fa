//! The roles that a leader assigns with each proposal.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Round, Signers, ValidatorIndex, ValidatorSet, VoteKind};

use crate::ConsensusError;
use crate::context::EpochContext;
use crate::ordering::is_common_vote;

/// The validators of any further groups vote directly to the leader.
pub(super) const MAX_GROUPS: usize = 32;
/// This many validators share each role, so the failure of one costs no time.
pub(super) const REDUNDANCY: usize = 2;
/// A large group has a pair for proposals, one for even rounds' votes, and one for odd rounds'.
pub(super) const MAX_AGGREGATORS: usize = 3 * REDUNDANCY;

/// Validators that are near each other. Their aggregators pass proposals and certificates on to
/// them, and sum their votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteGroup {
    pub members: Signers,
    pub aggregators: Vec<ValidatorIndex>,
}

impl VoteGroup {
    /// Returns the aggregators that pass on the proposals, and the members' transactions.
    pub fn get_gateways(&self) -> &[ValidatorIndex] {
        self.aggregators.chunks(REDUNDANCY).next().unwrap_or_default()
    }

    /// Returns the aggregators that sum the votes of `round`, and pass on its certificates.
    pub fn get_collectors(&self, round: Round) -> &[ValidatorIndex] {
        let pair = self.aggregators.chunks(REDUNDANCY).nth(1 + (round.0 % 2) as usize);
        pair.unwrap_or(self.get_gateways())
    }

    /// Lists the members in the order in which `aggregator` serves them. The copies leave one after
    /// another, so each aggregator begins with another half, and with the largest in it.
    pub fn list_members(
        &self,
        validators: &ValidatorSet,
        aggregator: ValidatorIndex,
    ) -> Vec<ValidatorIndex> {
        let mut members = self.members.list(validators).unwrap_or_default();
        let is_first = self.aggregators.iter().step_by(REDUNDANCY).any(|it| *it == aggregator);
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
    /// Whether the leader needs the groups' sums only to judge their aggregators. It then gets its
    /// certificates from its own group's collectors.
    pub samples_sums: bool,
}

impl Routing {
    /// Whether the collectors send the leader their sums of this kind and round.
    pub(crate) fn is_reported(&self, kind: VoteKind, round: Round) -> bool {
        !self.samples_sums || (kind == VoteKind::Prepare && is_common_vote(round))
    }

    /// Whether `leader` has two aggregators, and its group has another voter. That voter bypasses
    /// faulty aggregators, which makes the leader form the certificates itself.
    pub(super) fn has_redundant_group(&self, leader: ValidatorIndex) -> bool {
        self.find_group(leader).is_some_and(|VoteGroup { members, aggregators }| {
            aggregators.len() >= REDUNDANCY
                && *members != aggregators.iter().copied().chain([leader]).collect()
        })
    }

    pub fn find_group(&self, member: ValidatorIndex) -> Option<&VoteGroup> {
        self.groups.iter().find(|group| group.members.contains(member))
    }

    /// Returns the group whose votes of `round` the `collector` sums.
    pub fn find_served_group(&self, collector: ValidatorIndex, round: Round) -> Option<&VoteGroup> {
        self.groups.iter().find(|group| group.get_collectors(round).contains(&collector))
    }

    pub fn iter_collectors(&self, round: Round) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.groups.iter().flat_map(move |group| group.get_collectors(round).iter().copied())
    }

    /// Yields each aggregator with its position in its group's list.
    pub(crate) fn iter_slots(&self) -> impl Iterator<Item = (ValidatorIndex, usize)> + '_ {
        self.groups.iter().flat_map(|group| group.aggregators.iter().copied().zip(0..))
    }

    pub fn iter_aggregators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.groups.iter().flat_map(|group| group.aggregators.iter().copied())
    }

    pub(crate) fn check_form(&self, context: &EpochContext) -> Result<(), ConsensusError> {
        let has_valid_size =
            |group: &VoteGroup| (1..=MAX_AGGREGATORS).contains(&group.aggregators.len());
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
