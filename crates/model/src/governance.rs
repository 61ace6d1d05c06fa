//! One handoff in which withdrawals, votes and stake changes race the transcript's commit.
//!
//! Owners 0 to 3 are the current set, and owner 4 may join. All stakes are equal. Each step is one
//! committed transaction or command, in any order. A transcript that was certified for any session
//! may commit at any later time, which covers a leader that withholds it. The handoff counts as
//! late from its freeze on, which allows more orders than the product does.

use stateright::{Model, Property};

pub const ENDORSED_SET_STARTS: &str = "P1, P3: the old key endorses only the set that starts";
pub const CHANGES_KEEP_EPOCHS: &str =
    "P4: the next set is the frozen or replaced set without the logged drops";
pub const DROPS_AUTHORIZED: &str = "a drop needs its member's owner or more than 2/3 of stake";
pub const STAKE_CONSERVED: &str = "each stake is free, bonded or unbonding exactly once";
pub const EXIT_EXISTS: &str = "three owners can end a stalled handoff that has a running member";
pub const REPLACEMENT_EXISTS: &str = "three owners can end every stalled handoff";

const OWNER_COUNT: u8 = 5;
const CURRENT_SET: Members = 0b1111;
const JOINER: u8 = 4;
/// These have no running node. The other three are a quorum of the current set.
const ABSENT: Members = 1 | 1 << JOINER;
/// The accounts that each proposal drops.
const PROPOSALS: [Members; 2] = [ABSENT, 1 << 1];

/// One bit for each owner.
type Members = u8;

/// The product's rules, or the product's rules with one of them weakened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A member can be dropped after the transcript has committed.
    DropAfterTranscript,
    /// A transcript of the session before a drop can still commit.
    KeepSessionId,
    /// A drop freezes the pending set again.
    FreezeAgain,
    /// Half of the stake passes a proposal.
    HalfOfStakePasses,
    /// A drop unbonds the stake of a member that has left already.
    AlwaysUnbond,
    /// A vote cannot take the frozen set below `min_validators`, which is 3.
    VoteKeepsMinValidators,
    /// No vote replaces the frozen set.
    NoReplacement,
}

pub struct GovernanceModel {
    pub rule: Rule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Join,
    Leave(u8),
    Freeze,
    Withdraw(u8),
    Vote {
        owner: u8,
        proposal_index: usize,
    },
    RetractVote {
        owner: u8,
        proposal_index: usize,
    },
    /// The running owners join again, or change their address, and pass a vote to drop every member.
    Replace,
    /// More than 2/3 of the current session's recipients sign `Ready`.
    Certify,
    /// Commits the transcript that was certified for these recipients.
    CommitTranscript(Members),
    Endorse,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pending: Members,
    has_joined: bool,
    unbonding_count: u32,
    /// The number of stakes that owners have bonded for a replacement. A run has one replacement.
    rejoin_count: Option<u32>,
    /// The pending set at the freeze, or its replacement.
    frozen: Option<Members>,
    /// The recipients of the current session, which also identify it.
    recipients: Members,
    dropped: Members,
    voters: [Members; 2],
    /// One bit for each set of recipients that has a certified transcript.
    certified: u32,
    committed: Option<Members>,
    endorsed: Option<Members>,
    has_unauthorized_drop: bool,
}

fn has_ready_quorum(recipients: Members) -> bool {
    3 * (recipients & !ABSENT).count_ones() > 2 * recipients.count_ones()
}

impl GovernanceModel {
    fn can_drop(&self, state: &State, accounts: Members, min_count: u32) -> bool {
        let accounts = accounts & state.recipients;
        let is_open = state.committed.is_none() || self.rule == Rule::DropAfterTranscript;
        let keeps_members = |set: Members| (set & !accounts).count_ones() >= min_count;
        is_open && accounts != 0 && keeps_members(state.recipients) && keeps_members(state.pending)
    }

    fn drop_members(&self, state: &mut State, accounts: Members) {
        let accounts = accounts & state.recipients;
        let bonded =
            if self.rule == Rule::AlwaysUnbond { accounts } else { accounts & state.pending };
        state.unbonding_count += bonded.count_ones();
        state.pending &= !accounts;
        state.dropped |= accounts;
        state.recipients &= !accounts;
        if self.rule == Rule::FreezeAgain {
            state.recipients = state.pending;
        }
        state.committed = None;
    }

    fn cast_vote(&self, state: &mut State, owner: u8, proposal_index: usize) -> Option<()> {
        let min_count = if self.rule == Rule::VoteKeepsMinValidators { 3 } else { 1 };
        self.can_drop(state, PROPOSALS[proposal_index], min_count).then_some(())?;
        state.voters[proposal_index] |= 1 << owner;
        let voter_count = state.voters[proposal_index].count_ones();
        if voter_count >= if self.rule == Rule::HalfOfStakePasses { 2 } else { 3 } {
            state.has_unauthorized_drop |= 3 * voter_count <= 2 * CURRENT_SET.count_ones();
            state.voters[proposal_index] = 0;
            self.drop_members(state, PROPOSALS[proposal_index]);
        }
        Some(())
    }

    fn replace_frozen_set(&self, state: &mut State) -> Option<()> {
        let is_open = state.committed.is_none() || self.rule == Rule::DropAfterTranscript;
        let is_allowed = state.rejoin_count.is_none() && self.rule != Rule::NoReplacement;
        (state.frozen.is_some() && is_open && is_allowed).then_some(())?;
        let running = CURRENT_SET & !ABSENT;
        state.rejoin_count = Some((running & !state.pending).count_ones());
        state.pending |= running;
        self.drop_members(state, !running);
        (state.frozen, state.recipients, state.dropped) = (Some(running), running, 0);
        Some(())
    }

    /// Whether the votes of the running owners to drop the absent members lead to an endorsement.
    fn has_exit(&self, state: &State) -> bool {
        let try_step = |state: State, step| self.next_state(&state, step).unwrap_or(state);
        let votes = (1..4).map(|owner| Step::Vote { owner, proposal_index: 0 });
        let state = votes.fold(state.clone(), try_step);
        let steps = [Step::Certify, Step::CommitTranscript(state.recipients), Step::Endorse];
        steps.into_iter().fold(state, try_step).endorsed.is_some()
    }
}

impl Model for GovernanceModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { pending: CURRENT_SET, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Join, Step::Freeze, Step::Replace, Step::Certify, Step::Endorse]);
        steps
            .extend((0..OWNER_COUNT).flat_map(|owner| [Step::Leave(owner), Step::Withdraw(owner)]));
        steps.extend((1..1 << OWNER_COUNT).map(Step::CommitTranscript));
        for (owner, proposal_index) in (0..JOINER).flat_map(|owner| [(owner, 0), (owner, 1)]) {
            steps.push(Step::Vote { owner, proposal_index });
            steps.push(Step::RetractVote { owner, proposal_index });
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::Join if !state.has_joined => {
                (state.has_joined, state.pending) = (true, state.pending | 1 << JOINER);
            }
            Step::Leave(owner)
                if state.pending & 1 << owner != 0 && state.pending.count_ones() > 3 =>
            {
                state.pending &= !(1 << owner);
                state.unbonding_count += 1;
            }
            Step::Freeze if state.frozen.is_none() => {
                (state.frozen, state.recipients) = (Some(state.pending), state.pending);
            }
            Step::Withdraw(owner) if self.can_drop(&state, 1 << owner, 3) => {
                self.drop_members(&mut state, 1 << owner);
            }
            Step::Vote { owner, proposal_index } => {
                self.cast_vote(&mut state, owner, proposal_index)?
            }
            Step::RetractVote { owner, proposal_index } => {
                state.voters[proposal_index] &= !(1 << owner)
            }
            Step::Replace => self.replace_frozen_set(&mut state)?,
            Step::Certify if has_ready_quorum(state.recipients) => {
                state.certified |= 1 << state.recipients
            }
            Step::CommitTranscript(recipients)
                if state.committed.is_none()
                    && state.certified & 1 << recipients != 0
                    && (recipients == state.recipients || self.rule == Rule::KeepSessionId) =>
            {
                state.committed = Some(recipients);
            }
            Step::Endorse if state.endorsed.is_none() => state.endorsed = state.committed,
            _ => return None,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ENDORSED_SET_STARTS, |_, state| {
                state.endorsed.is_none_or(|set| set == state.recipients && has_ready_quorum(set))
            }),
            Property::<Self>::always(CHANGES_KEEP_EPOCHS, |_, state| {
                state.frozen.is_none_or(|frozen| state.recipients == frozen & !state.dropped)
            }),
            Property::<Self>::always(DROPS_AUTHORIZED, |_, state| !state.has_unauthorized_drop),
            Property::<Self>::always(STAKE_CONSERVED, |_, state| {
                let free_count = u32::from(!state.has_joined);
                free_count + state.pending.count_ones() + state.unbonding_count
                    == u32::from(OWNER_COUNT) + state.rejoin_count.unwrap_or(0)
            }),
            Property::<Self>::always(EXIT_EXISTS, |model, state| {
                state.recipients & state.pending & !ABSENT == 0 || model.has_exit(state)
            }),
            Property::<Self>::always(REPLACEMENT_EXISTS, |model, state| {
                let replaced = model.next_state(state, Step::Replace);
                state.frozen.is_none() || model.has_exit(replaced.as_ref().unwrap_or(state))
            }),
            Property::<Self>::sometimes("a drop discards a certified transcript", |_, state| {
                state.endorsed.is_some() && state.certified.count_ones() > 1
            }),
            Property::<Self>::sometimes("a transcript overtakes two votes", |_, state| {
                state.committed.is_some() && state.voters[0].count_ones() == 2
            }),
        ]
    }
}
