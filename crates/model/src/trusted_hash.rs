//! A node with expired trust that enters the next epoch of a stopped chain by `--trusted-hash`.
//!
//! The adversary holds every key of the old epoch, unless the operator trusts that epoch, and less
//! than 1/3 of the new one's stake. All branches share the new epoch's statement, which does not cover
//! the old epoch's last blocks. A recovery may have begun a generation that no state names yet.

use stateright::{Model, Property};

pub const ONLY_COMMITTED_STATE: &str = "the node accepts only the committed state";
pub const ONLY_TRUE_GENERATION: &str = "the node adopts only the generation of the recovery";
pub const NO_FALSE_STOP: &str = "the node does not stop when it learns the generation";
pub const NODE_CATCHES_UP: &str =
    "one honest peer suffices, given a state hash, a signed checkpoint or the old epoch's hash";

/// The product's rules, or the product's rules with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A checkpoint of the old group key counts after the trusting period.
    AcceptExpiredCheckpoint,
    /// A certificate of the old set counts after the trusting period.
    AcceptExpiredCertificate,
    /// Any initial state that holds the trusted statement counts.
    CompareOnlyStatement,
    /// The state hash does not cover the offered lineage.
    OmitLineageFromHash,
    /// The node installs the initial state and keeps its own lineage.
    IgnoreOfferedLineage,
    /// An initial state that does not name the generation is refused, like a signed one.
    RequireGenerationInState,
    /// A state hash excludes a signed checkpoint, although that replaces the offered initial state.
    RequireInitialState,
    /// The trust stays with the epoch of the hash.
    SkipTrustTransfer,
}

#[derive(Clone, Copy, Debug)]
pub struct TrustedHashModel {
    pub rule: Rule,
}

/// The last blocks of the old epoch, and the state that results from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Branch {
    Committed,
    Forged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Generation {
    Genesis,
    Recovered,
    Forged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Trust {
    Expired,
    OldStatement,
    NewStatement,
    /// With the hash of the committed initial state and of the chain's generation.
    NewStatementAndState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    chain_generation: Generation,
    /// Whether the new key has signed a checkpoint. Its state names `chain_generation`.
    has_signed_checkpoint: bool,
    trust: Trust,
    node_generation: Generation,
    /// The branch by which the node has entered the new epoch.
    accepted_branch: Option<Branch>,
    has_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message {
    /// The branch with a commit certificate of the old set.
    Page(Branch),
    /// A snapshot whose checkpoint the old group key has signed.
    OldCheckpoint(Branch),
    /// A snapshot whose checkpoint the new group key has signed.
    NewCheckpoint,
    InitialState(Branch, Generation),
    GenerationProof,
    /// The honest members of the new epoch sign its first checkpoint.
    SignCheckpoint,
}

impl State {
    fn trusts_own_epoch(&self) -> bool {
        match self.trust {
            Trust::Expired => false,
            Trust::OldStatement => self.accepted_branch.is_none(),
            Trust::NewStatement | Trust::NewStatementAndState => self.accepted_branch.is_some(),
        }
    }

    /// Returns what an honest member of the new epoch sends for this node's request.
    fn build_honest_response(&self) -> Message {
        match self.trust {
            Trust::OldStatement => Message::Page(Branch::Committed),
            _ if self.has_signed_checkpoint => Message::NewCheckpoint,
            _ => Message::InitialState(Branch::Committed, self.chain_generation),
        }
    }
}

impl TrustedHashModel {
    fn accepts_initial_state(&self, state: &State, branch: Branch, generation: Generation) -> bool {
        state.trust == Trust::NewStatementAndState
            && (branch == Branch::Committed || self.rule == Rule::CompareOnlyStatement)
            && (generation == state.chain_generation || self.rule == Rule::OmitLineageFromHash)
            && (generation == Generation::Genesis || self.rule != Rule::RequireGenerationInState)
    }

    fn receive_message(&self, mut state: State, message: Message) -> State {
        let is_trusted = state.trusts_own_epoch();
        match message {
            Message::SignCheckpoint => state.has_signed_checkpoint = true,
            Message::GenerationProof => {
                if is_trusted && state.node_generation != state.chain_generation {
                    // Any head in the epoch after the branch may be of the discarded history.
                    state.has_stopped = state.accepted_branch.is_some();
                    state.node_generation = state.chain_generation;
                }
            }
            _ if state.accepted_branch.is_some() => {}
            Message::Page(branch) => {
                let is_accepted = is_trusted || self.rule == Rule::AcceptExpiredCertificate;
                state.accepted_branch = is_accepted.then_some(branch);
            }
            Message::OldCheckpoint(branch) => {
                let is_accepted = is_trusted || self.rule == Rule::AcceptExpiredCheckpoint;
                state.accepted_branch = is_accepted.then_some(branch);
            }
            Message::NewCheckpoint => {
                let is_excluded = state.trust == Trust::NewStatementAndState
                    && self.rule == Rule::RequireInitialState;
                if state.trust != Trust::Expired && !is_excluded {
                    state.accepted_branch = Some(Branch::Committed);
                    state.node_generation = state.chain_generation;
                }
            }
            Message::InitialState(branch, generation) => {
                if self.accepts_initial_state(&state, branch, generation) {
                    state.accepted_branch = Some(branch);
                    if self.rule != Rule::IgnoreOfferedLineage {
                        state.node_generation = generation;
                    }
                }
            }
        }
        if state.trust == Trust::OldStatement
            && state.accepted_branch.is_some()
            && self.rule != Rule::SkipTrustTransfer
        {
            state.trust = Trust::NewStatement;
        }
        state
    }
}

impl Model for TrustedHashModel {
    type State = State;
    type Action = Message;

    fn init_states(&self) -> Vec<State> {
        use Generation::{Genesis, Recovered};
        use Trust::{Expired, NewStatement, NewStatementAndState, OldStatement};
        let mut states = Vec::new();
        for (chain_generation, node_generation) in
            [(Genesis, Genesis), (Recovered, Recovered), (Recovered, Genesis)]
        {
            for trust in [Expired, OldStatement, NewStatement, NewStatementAndState] {
                // The old epoch's hash asserts that its keys have signed no other history.
                if trust != OldStatement || node_generation == chain_generation {
                    states.push(State {
                        chain_generation,
                        has_signed_checkpoint: false,
                        trust,
                        node_generation,
                        accepted_branch: None,
                        has_stopped: false,
                    });
                }
            }
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Message>) {
        actions.extend([Message::SignCheckpoint, Message::GenerationProof]);
        actions.extend(state.has_signed_checkpoint.then_some(Message::NewCheckpoint));
        for branch in [Branch::Committed, Branch::Forged] {
            if branch == Branch::Committed || state.trust != Trust::OldStatement {
                actions.extend([Message::Page(branch), Message::OldCheckpoint(branch)]);
            }
            let generations = [Generation::Genesis, Generation::Recovered, Generation::Forged];
            actions.extend(generations.map(|generation| Message::InitialState(branch, generation)));
        }
    }

    fn next_state(&self, previous: &State, message: Message) -> Option<State> {
        Some(self.receive_message(*previous, message)).filter(|state| state != previous)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONLY_COMMITTED_STATE, |_, state| {
                state.accepted_branch != Some(Branch::Forged)
            }),
            Property::<Self>::always(ONLY_TRUE_GENERATION, |_, state| {
                [Generation::Genesis, state.chain_generation].contains(&state.node_generation)
            }),
            Property::<Self>::always(NO_FALSE_STOP, |_, state| !state.has_stopped),
            Property::<Self>::always(NODE_CATCHES_UP, |model, state| {
                let is_sufficient = match state.trust {
                    Trust::Expired => false,
                    Trust::NewStatement => state.has_signed_checkpoint,
                    Trust::OldStatement | Trust::NewStatementAndState => true,
                };
                let state = model.receive_message(*state, state.build_honest_response());
                !is_sufficient || (state.accepted_branch.is_some() && state.trusts_own_epoch())
            }),
        ]
    }
}
