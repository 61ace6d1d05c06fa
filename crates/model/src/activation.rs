//! One handoff that may activate a protocol version, while operators upgrade and go back at any time.
//!
//! The old epoch's consensus is a committed log here, and each of its steps needs the votes of a
//! quorum. Nodes learn of commits at any time. A collector may commit any command that verifies.

use stateright::{Model, Property};

pub const SUPPORTED: &str = "5/6 of the stake had the new program when it signed Ready";
pub const COMPLETES: &str = "the old epoch can end without a further upgrade";
pub const READABLE: &str = "the old program never runs on data of the new version";
pub const REVERSIBLE: &str = "an operator can go back until an activating switch has committed";

const STAKES: [u8; 4] = [5, 4, 2, 1];
const QUORUM_STAKE: u8 = 9;
const SUPPORT_STAKE: u8 = 10;

/// The product's rules, or the product's rules with one of them weakened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// The selection at the freeze is final.
    NoConfirmation,
    /// A quorum of confirmations suffices.
    ConfirmWithQuorum,
    /// After a selection, only a transcript with confirmations commits.
    NoFallback,
    /// A node with the old program stops voting once it knows that the version is confirmed.
    StopAtConfirmation,
    /// A node marks its directory at the freeze that selects the version.
    MarkAtSelection,
    /// A node marks its directory only on entering the new epoch, whose blocks it journals in the tail.
    MarkAtBoundary,
}

pub struct ActivationModel(pub Rule);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Active,
    Frozen,
    KeyCommitted,
    Switching,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_upgraded: bool,
    known_phase: Phase,
    has_announced: bool,
    has_signed_ready: bool,
    has_confirmed: bool,
    is_marked: bool,
    has_new_data: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    phase: Phase,
    /// Whether the next epoch is to have the new version.
    is_selected: bool,
    nodes: [Node; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ChangeProgram(usize),
    Announce(usize),
    SignReady(usize),
    LearnCommit(usize),
    JournalNewBlock(usize),
    CommitNextPhase { is_selected: bool },
}

impl State {
    fn sum_stake(&self, is_counted: impl Fn(&Node) -> bool) -> u8 {
        self.nodes.iter().zip(STAKES).filter(|(node, _)| is_counted(node)).map(|pair| pair.1).sum()
    }
}

impl ActivationModel {
    /// Lists the values of [`State::is_selected`] with which the next phase can begin.
    fn list_selections(&self, state: &State) -> Vec<bool> {
        let has_stopped = |node: &Node| {
            self.0 == Rule::StopAtConfirmation
                && state.is_selected
                && !node.is_upgraded
                && node.known_phase >= Phase::KeyCommitted
        };
        if state.sum_stake(|node| !has_stopped(node)) < QUORUM_STAKE {
            return Vec::new();
        }
        let required = if self.0 == Rule::ConfirmWithQuorum { QUORUM_STAKE } else { SUPPORT_STAKE };
        let is_confirmed = state.sum_stake(|node| node.has_confirmed) >= required;
        match state.phase {
            Phase::Active => vec![state.sum_stake(|node| node.has_announced) >= SUPPORT_STAKE],
            Phase::Frozen if state.sum_stake(|node| node.has_signed_ready) < QUORUM_STAKE => vec![],
            Phase::Frozen if state.is_selected => match (self.0, is_confirmed) {
                (Rule::NoConfirmation, _) | (Rule::NoFallback, true) => vec![true],
                (Rule::NoFallback, false) => vec![],
                (_, true) => vec![true, false],
                (_, false) => vec![false],
            },
            Phase::Frozen | Phase::KeyCommitted | Phase::Switching => vec![state.is_selected],
            Phase::Ended => vec![],
        }
    }

    /// Lists the steps that lead toward the end of the epoch without an operator.
    fn list_protocol_actions(&self, state: &State) -> Vec<Action> {
        let selections = self.list_selections(state).into_iter();
        let mut actions: Vec<_> =
            selections.map(|is_selected| Action::CommitNextPhase { is_selected }).collect();
        for (index, node) in state.nodes.iter().enumerate() {
            let can_confirm = node.is_upgraded && state.is_selected && !node.has_confirmed;
            if node.known_phase < state.phase {
                actions.push(Action::LearnCommit(index));
            } else if state.phase == Phase::Frozen && (!node.has_signed_ready || can_confirm) {
                actions.push(Action::SignReady(index));
            }
        }
        actions
    }
}

impl Model for ActivationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_protocol_actions(state));
        for (index, node) in state.nodes.iter().enumerate() {
            // The old program refuses a marked directory, so its operator starts the new one again.
            actions.extend((!node.is_marked).then_some(Action::ChangeProgram(index)));
            if node.is_upgraded && state.phase == Phase::Active {
                actions.push(Action::Announce(index));
            }
            if node.is_upgraded && state.is_selected && node.known_phase >= Phase::Switching {
                actions.push(Action::JournalNewBlock(index));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let State { phase, is_selected, nodes } = &mut state;
        match action {
            Action::ChangeProgram(index) => nodes[index].is_upgraded ^= true,
            Action::Announce(index) => nodes[index].has_announced = true,
            Action::SignReady(index) => {
                nodes[index].has_signed_ready = true;
                nodes[index].has_confirmed |= nodes[index].is_upgraded && *is_selected;
            }
            Action::LearnCommit(index) => nodes[index].known_phase = *phase,
            Action::JournalNewBlock(index) => nodes[index].has_new_data = true,
            Action::CommitNextPhase { is_selected: next_selection } => {
                let phases = [Phase::Frozen, Phase::KeyCommitted, Phase::Switching, Phase::Ended];
                (*phase, *is_selected) = (phases[*phase as usize], next_selection);
            }
        }
        let marking_phase = match self.0 {
            Rule::MarkAtSelection => Phase::Frozen,
            Rule::MarkAtBoundary => Phase::Ended,
            _ => Phase::Switching,
        };
        for node in nodes {
            node.is_marked |= node.is_upgraded && *is_selected && node.known_phase >= marking_phase;
            // No rule reads these flags after their phase, so such states are merged.
            node.has_announced &= *phase == Phase::Active;
            node.has_signed_ready &= *phase == Phase::Frozen;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SUPPORTED, |_, state| {
                !(state.is_selected && state.phase >= Phase::KeyCommitted)
                    || state.sum_stake(|node| node.has_confirmed) >= SUPPORT_STAKE
            }),
            Property::<Self>::always(COMPLETES, |model, state| {
                state.phase == Phase::Ended || !model.list_protocol_actions(state).is_empty()
            }),
            Property::<Self>::always(READABLE, |_, state| {
                state.nodes.iter().all(|node| node.is_upgraded || !node.has_new_data)
            }),
            Property::<Self>::always(REVERSIBLE, |_, state| {
                (state.is_selected && state.phase >= Phase::Switching)
                    || state.nodes.iter().all(|node| !node.is_marked)
            }),
            Property::<Self>::sometimes("the version begins beside an old program", |_, state| {
                state.phase == Phase::Ended
                    && state.is_selected
                    && state.nodes.iter().any(|node| !node.is_upgraded)
            }),
        ]
    }
}
