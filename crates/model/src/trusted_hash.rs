//! A node with expired trust that enters the next epoch of a stopped chain by `--trusted-hash`.
//!
//! Each of the old set's four equal members stays, rotates its consensus key or leaves, and one member
//! joins with any stake up to 6. The adversary holds every retired key, the old group key, and the
//! keys of less than 1/3 of the new set's stake. The node has executed the new epoch's transcript.
//!
//! If the hash is that of the old epoch, the operator asserts that no retired key has leaked.

use stateright::{Model, Property};

pub const NO_FORGED_STATE: &str = "the node accepts no state that only the adversary has signed";
pub const ONLY_COMMITTED_STATE: &str = "the node accepts only the committed state";
pub const NODE_CATCHES_UP: &str =
    "the node follows the new epoch, given an honest third in it, no retired key, or the old hash";

const OLD_MEMBER_COUNT: usize = 4;
const QUORUM_SIZE: u32 = 3;
const OLD_SET_MASK: u8 = (1 << OLD_MEMBER_COUNT) - 1;
/// The joiner has the last index.
const MEMBER_COUNT: usize = OLD_MEMBER_COUNT + 1;
const MAX_JOINER_STAKE: u32 = 6;

/// The product's rules, or the product's rules with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A checkpoint of the old group key counts after the trusting period.
    AcceptExpiredCheckpoint,
    /// Attestations of a quarter of the stake suffice.
    AcceptQuarter,
    /// Attestations of different states count together.
    SumDifferentAttestations,
    /// Retired keys count toward the old set's quorum.
    CountRetiredKeys,
    /// A signer counts as unretired if the new set has its identity key.
    CompareOnlyIdentityKeys,
    /// The unretired signers need no share of the new set's stake.
    IgnoreNewStake,
    /// The trust stays with the epoch of the hash.
    SkipTrustTransfer,
}

#[derive(Clone, Copy, Debug)]
pub struct TrustedHashModel {
    pub rule: Rule,
    /// Whether the adversary's unretired keys also hold less than 1/3 of the old set's stake.
    pub has_old_set_bound: bool,
}

/// A tail of the old epoch, and the state that results from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Branch {
    Committed,
    /// It was prepared, and then a quorum without its lock timed out. So at most one honest member,
    /// here the first, signed a commit vote for it.
    Abandoned,
    Forged,
}

/// Each mask has one bit for each member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Membership {
    leaver_mask: u8,
    /// The leavers, and the members that have rotated their consensus keys.
    retired_mask: u8,
    /// The members of the new set whose current keys the adversary holds.
    byzantine_mask: u8,
    joiner_stake: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    membership: Membership,
    is_old_epoch_trusted: bool,
    attestations: [Option<Branch>; MEMBER_COUNT],
    /// The branch by which the node has entered the new epoch.
    accepted_branch: Option<Branch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message {
    Attestation {
        member: usize,
        branch: Branch,
    },
    /// The tail with a commit certificate of the old set.
    Page {
        signer_mask: u8,
        branch: Branch,
    },
    /// A snapshot whose checkpoint the old group key has signed.
    OldCheckpoint(Branch),
}

impl Membership {
    fn sum_new_stake(self, mask: u8) -> u32 {
        (mask & OLD_SET_MASK & !self.leaver_mask).count_ones()
            + u32::from(mask >> OLD_MEMBER_COUNT & 1) * self.joiner_stake
    }

    /// Compares the stake of `mask` with 1/3 of the new set's.
    fn compare_with_third(self, mask: u8) -> std::cmp::Ordering {
        (3 * self.sum_new_stake(mask)).cmp(&self.sum_new_stake(u8::MAX))
    }
}

impl TrustedHashModel {
    fn is_unretired_quorum(&self, membership: Membership, signer_mask: u8) -> bool {
        let unretired_mask = match self.rule {
            Rule::CompareOnlyIdentityKeys => signer_mask & !membership.leaver_mask,
            _ => signer_mask & !membership.retired_mask,
        };
        let voter_mask =
            if self.rule == Rule::CountRetiredKeys { signer_mask } else { unretired_mask };
        voter_mask.count_ones() >= QUORUM_SIZE
            && (membership.compare_with_third(unretired_mask).is_gt()
                || self.rule == Rule::IgnoreNewStake)
    }

    fn is_attested(&self, state: &State, branch: Branch) -> bool {
        let is_counted = |other| other == branch || self.rule == Rule::SumDifferentAttestations;
        let members =
            (0..MEMBER_COUNT).filter(|member| state.attestations[*member].is_some_and(is_counted));
        let (membership, mask) = (state.membership, members.map(|member| 1 << member).sum());
        match self.rule {
            Rule::AcceptQuarter => {
                4 * membership.sum_new_stake(mask) >= membership.sum_new_stake(u8::MAX)
            }
            _ => membership.compare_with_third(mask).is_ge(),
        }
    }

    fn receive_message(&self, mut state: State, message: Message) -> State {
        if state.accepted_branch.is_some() {
            return state;
        }
        let is_trusted = state.is_old_epoch_trusted;
        state.accepted_branch = match message {
            Message::Attestation { .. } if is_trusted => None,
            Message::Attestation { member, branch } => {
                state.attestations[member] = Some(branch);
                self.is_attested(&state, branch).then_some(branch)
            }
            Message::Page { signer_mask, branch } => (is_trusted
                || self.is_unretired_quorum(state.membership, signer_mask))
            .then_some(branch),
            Message::OldCheckpoint(branch) => {
                (is_trusted || self.rule == Rule::AcceptExpiredCheckpoint).then_some(branch)
            }
        };
        if state.accepted_branch.is_some() {
            state.attestations = Default::default();
            state.is_old_epoch_trusted &= self.rule == Rule::SkipTrustTransfer;
        }
        state
    }

    /// Returns whether the node, after `messages`, is in the new epoch and accepts its certificates.
    fn can_catch_up(&self, state: State, messages: impl IntoIterator<Item = Message>) -> bool {
        let state =
            messages.into_iter().fold(state, |state, message| self.receive_message(state, message));
        state.accepted_branch.is_some() && !state.is_old_epoch_trusted
    }
}

impl Model for TrustedHashModel {
    type State = State;
    type Action = Message;

    fn init_states(&self) -> Vec<State> {
        let iter_subsets =
            |mask: u8| (0..1 << MEMBER_COUNT).filter(move |subset| subset & !mask == 0);
        let mut memberships = Vec::new();
        for retired_mask in iter_subsets(OLD_SET_MASK) {
            for leaver_mask in iter_subsets(retired_mask) {
                for byzantine_mask in iter_subsets(!leaver_mask) {
                    memberships.extend((0..=MAX_JOINER_STAKE).map(|joiner_stake| Membership {
                        leaver_mask,
                        retired_mask,
                        byzantine_mask,
                        joiner_stake,
                    }));
                }
            }
        }
        memberships.retain(|membership| {
            let old_mask = membership.byzantine_mask & OLD_SET_MASK & !membership.retired_mask;
            membership.compare_with_third(membership.byzantine_mask).is_lt()
                && (old_mask.count_ones() <= 1 || !self.has_old_set_bound)
        });
        let build_states = |membership| {
            [false, self.has_old_set_bound].map(|is_old_epoch_trusted| State {
                membership,
                is_old_epoch_trusted,
                attestations: Default::default(),
                accepted_branch: None,
            })
        };
        memberships.into_iter().flat_map(build_states).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Message>) {
        let Membership { leaver_mask, retired_mask, byzantine_mask, .. } = state.membership;
        let leaked_mask = match state.is_old_epoch_trusted {
            true => byzantine_mask & !retired_mask,
            false => byzantine_mask | retired_mask,
        };
        for (branch, voter_mask) in [
            (Branch::Committed, OLD_SET_MASK),
            (Branch::Abandoned, leaked_mask | 1),
            (Branch::Forged, leaked_mask),
        ] {
            let is_committed = branch == Branch::Committed;
            let attester_mask = if is_committed { !leaver_mask } else { byzantine_mask };
            let members = (0..MEMBER_COUNT).filter(|member| attester_mask >> member & 1 == 1);
            actions.extend(members.map(|member| Message::Attestation { member, branch }));
            let masks = (0..=OLD_SET_MASK)
                .filter(|mask| mask & !voter_mask == 0 && mask.count_ones() >= QUORUM_SIZE);
            actions.extend(masks.map(|signer_mask| Message::Page { signer_mask, branch }));
            if is_committed || !state.is_old_epoch_trusted {
                actions.push(Message::OldCheckpoint(branch));
            }
        }
    }

    fn next_state(&self, previous: &State, message: Message) -> Option<State> {
        Some(self.receive_message(*previous, message)).filter(|state| state != previous)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NO_FORGED_STATE, |_, state| {
                state.accepted_branch != Some(Branch::Forged)
            }),
            Property::<Self>::always(NODE_CATCHES_UP, |model, state| {
                let (membership, branch) = (state.membership, Branch::Committed);
                let page = Message::Page { signer_mask: OLD_SET_MASK, branch };
                let accepts_page = model.can_catch_up(*state, [page]);
                if state.is_old_epoch_trusted {
                    return accepts_page;
                }
                let mut honest_thirds = (0..1 << MEMBER_COUNT).filter(|mask| {
                    mask & (membership.byzantine_mask | membership.leaver_mask) == 0
                        && membership.compare_with_third(*mask).is_ge()
                });
                (accepts_page || membership.retired_mask != 0)
                    && honest_thirds.all(|mask| {
                        let members = (0..MEMBER_COUNT).filter(|member| mask >> member & 1 == 1);
                        let messages =
                            members.map(|member| Message::Attestation { member, branch });
                        model.can_catch_up(*state, messages)
                    })
            }),
        ];
        properties.push(match self.has_old_set_bound {
            true => Property::<Self>::always(ONLY_COMMITTED_STATE, |_, state| {
                state.accepted_branch.is_none_or(|branch| branch == Branch::Committed)
            }),
            false => {
                Property::<Self>::sometimes("the node accepts an abandoned tail", |_, state| {
                    state.accepted_branch == Some(Branch::Abandoned)
                })
            }
        });
        properties
    }
}
