//! The roles that a leader assigns with each proposal.
//!
//! A locality spans about 15 ms, and a large one is split into groups. A group of 14 or more has
//! three gateways, two collectors for even rounds and two for odd rounds. In a smaller group, one
//! pair has all roles. The loss of two gateways or one collector costs a few milliseconds, and that
//! of a pair of collectors a block interval.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Round, Signers, ValidatorIndex, VoteKind};

use crate::ConsensusError;
use crate::context::EpochContext;
use crate::ordering::is_common_vote;

/// The validators of any further groups vote directly to the leader.
pub(super) const MAX_GROUPS: usize = 32;
/// This many validators share each role, so the failure of one costs no time.
pub(super) const REDUNDANCY: usize = 2;
/// The slots of a large group's roles: the gateways, and the collectors of even and of odd rounds. A
/// later round covers for both collectors of a pair, but nothing covers for the gateways.
pub(super) const ROLE_SLOTS: [Range<usize>; 3] = [0..3, 3..5, 5..7];
pub(super) const MAX_AGGREGATORS: usize = ROLE_SLOTS[2].end;

/// Validators that are near each other. Their aggregators pass proposals and certificates on to
/// them, and sum their votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteGroup {
    pub members: Signers,
    pub aggregators: Vec<ValidatorIndex>,
}

impl VoteGroup {
    /// Whether each role has its own holders. Otherwise the first two aggregators have all roles.
    pub(super) fn has_separate_roles(&self) -> bool {
        self.aggregators.len() == MAX_AGGREGATORS
    }

    fn get_holders(&self, role_index: usize) -> &[ValidatorIndex] {
        match self.has_separate_roles() {
            true => &self.aggregators[ROLE_SLOTS[role_index].clone()],
            false => &self.aggregators[..self.aggregators.len().min(REDUNDANCY)],
        }
    }

    /// Returns the aggregators that pass on the proposals, and the members' transactions.
    pub fn get_gateways(&self) -> &[ValidatorIndex] {
        self.get_holders(0)
    }

    /// Returns the aggregators that sum the votes of `round`, and pass on its certificates.
    pub fn get_collectors(&self, round: Round) -> &[ValidatorIndex] {
        self.get_holders(1 + (round.0 % 2) as usize)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routing {
    /// A validator that is in no group votes directly to the leader.
    pub groups: Vec<VoteGroup>,
    /// The validators that continue the term, in this order, if the leader falls silent.
    pub standbys: Vec<ValidatorIndex>,
    /// In a term's last block, the restarted validators for whose sake the term ends. In any other
    /// block, the candidates from which the leader receives nothing.
    pub absent_validators: Signers,
    /// Whether the leader needs the groups' sums only to judge their aggregators. It then gets its
    /// certificates from its own group's collectors.
    pub samples_sums: bool,
    /// Whether the holders of a role divide the copies for their group.
    pub divides_copies: bool,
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

    pub fn find_gateway_group(&self, gateway: ValidatorIndex) -> Option<&VoteGroup> {
        self.groups.iter().find(|group| group.get_gateways().contains(&gateway))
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
        for bitmap in
            self.groups.iter().map(|group| &group.members).chain([&self.absent_validators])
        {
            bitmap.list(&context.validators)?;
        }
        let mut indices = self.iter_aggregators().chain(self.standbys.iter().copied());
        indices.try_for_each(|index| context.check_index(index))
    }
}
