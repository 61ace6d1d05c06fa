//! Resuming from a safety record after all validators have restarted.
//!
//! The history has three blocks, and the second ends an epoch. Each journal ends at any height. An
//! observer has a signed checkpoint and its snapshot, but serves no block and no certificate. The
//! consensus model covers what a validator signs after it has resumed. Every operator has confirmed
//! the record, truly or not, and the product's `ResumeMachine` makes each decision.
//!
//! A challenge and its responses are one step, and any quorum's responses suffice, as after the longest
//! wait. The only timing assumption is that a running observer proves its checkpoint to each validator
//! that it can reach within that validator's waits.

use handoff_resume::{Freshness, RecordState};
use stateright::{Model, Property};

use crate::machine_driver::poll_after_longest_wait;

pub const EVIDENCE_PREVENTS_RESUME: &str =
    "if every journal ends below the checkpoint, no validator with access to evidence resumes";
pub const INTACT_QUORUM_RESUMES: &str = "the honest validators can resume with intact journals";

const VALIDATOR_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;
/// The index of the validator that may be Byzantine.
const LAST_INDEX: usize = 3;
const BOUNDARY_HEIGHT: u8 = 2;
const MAX_HEIGHT: u8 = 3;

/// The product's rules, or the product's rules with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A restart resets the floor.
    VolatileFloor,
    /// A restart keeps the floor, but loses its proof.
    VolatileProof,
    /// Any snapshot satisfies the floor.
    SnapshotReachesFloor,
    /// No response reports a journal that ends below the boundary.
    IgnoreBoundaryResponses,
    /// Such responses from 1/3 of the stake prevent a resumption, although another member has the block.
    IgnoreBoundaryBlock,
    /// A validator at height 0 does not wait for peers to connect.
    SkipDelayAtGenesis,
}

#[derive(Clone, Copy, Debug)]
pub struct ResumeModel {
    pub rule: Rule,
    /// If set, the journals are intact and the last validator gives any response. Otherwise all
    /// validators are honest, and every journal ends below the checkpoint.
    pub is_intact: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// The height of the journal's last block, which is also that of the lock.
    journaled_height: u8,
    has_snapshot: bool,
    has_floor: bool,
    has_proof: bool,
    can_reach_observer: bool,
    /// Whether it, or a peer before responding to it, has verified the checkpoint. Only a property reads this.
    is_informed: bool,
    has_resumed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    checkpoint_height: u8,
    validators: [Validator; VALIDATOR_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    VerifyCheckpoint,
    InstallSnapshot,
    DisconnectObserver,
    Restart,
    FetchBlocks {
        peer: usize,
    },
    /// The honest validators in `peer_mask` respond, and the validator resumes if the rules allow it.
    Challenge {
        peer_mask: u8,
        byzantine_response: Option<RecordState>,
    },
}

impl Validator {
    fn verify_checkpoint(&mut self) {
        (self.has_floor, self.has_proof, self.is_informed) = (true, true, true);
    }
}

impl State {
    fn is_in_second_epoch(&self, index: usize) -> bool {
        let validator = &self.validators[index];
        validator.journaled_height >= BOUNDARY_HEIGHT
            || (validator.has_snapshot && self.checkpoint_height >= BOUNDARY_HEIGHT)
    }
}

impl ResumeModel {
    fn count_honest_validators(&self) -> usize {
        if self.is_intact { LAST_INDEX } else { VALIDATOR_COUNT }
    }

    fn list_byzantine_responses(&self) -> &'static [Option<RecordState>] {
        match self.is_intact {
            true => &[None, Some(RecordState::Present), Some(RecordState::BeforeBoundary)],
            false => &[None],
        }
    }

    /// Returns `None` if the validator is below its floor.
    fn get_response(&self, state: &State, index: usize) -> Option<RecordState> {
        let validator = &state.validators[index];
        if validator.has_resumed || validator.journaled_height >= state.checkpoint_height {
            Some(RecordState::Present)
        } else if validator.has_snapshot && state.checkpoint_height == BOUNDARY_HEIGHT {
            let is_ignored = self.rule == Rule::IgnoreBoundaryResponses;
            Some(if is_ignored { RecordState::Present } else { RecordState::BeforeBoundary })
        } else {
            let is_waived = validator.has_snapshot && self.rule == Rule::SnapshotReachesFloor;
            (!validator.has_floor || is_waived).then_some(RecordState::Present)
        }
    }

    fn challenge_peers(
        &self,
        state: &mut State,
        index: usize,
        peer_mask: u8,
        byzantine_response: Option<RecordState>,
    ) {
        let mut validator = state.validators[index];
        let skips_delay = self.rule == Rule::SkipDelayAtGenesis && validator.journaled_height == 0;
        validator.is_informed |= validator.can_reach_observer;
        if validator.can_reach_observer && !skips_delay {
            validator.verify_checkpoint();
        }
        let mut responses = Vec::from_iter(byzantine_response);
        for peer in (0..VALIDATOR_COUNT).filter(|peer| *peer != index && peer_mask >> peer & 1 == 1)
        {
            validator.is_informed |= state.validators[peer].is_informed;
            if state.validators[peer].has_proof {
                validator.verify_checkpoint();
            }
            if state.is_in_second_epoch(peer) == state.is_in_second_epoch(index) {
                responses.extend(self.get_response(state, peer));
            }
        }
        state.validators[index] = validator;
        let own_response = self.get_response(state, index);
        let lagging_responses = responses.iter().chain(&own_response);
        let lagging_count =
            lagging_responses.filter(|response| **response == RecordState::BeforeBoundary).count();
        let is_refused =
            self.rule == Rule::IgnoreBoundaryBlock && VALIDATOR_COUNT - lagging_count < QUORUM_SIZE;
        let own_view = (own_response.unwrap_or(RecordState::Present), own_response.is_some());
        state.validators[index].has_resumed |= !is_refused
            && poll_after_longest_wait(Freshness::Confirmed, VALIDATOR_COUNT, own_view, &responses);
    }

    fn apply_step(&self, state: &mut State, index: usize, step: Step) {
        let State { checkpoint_height, validators } = *state;
        let validator = &mut state.validators[index];
        match step {
            Step::VerifyCheckpoint => validator.verify_checkpoint(),
            Step::InstallSnapshot => {
                validator.verify_checkpoint();
                validator.has_snapshot |= validator.journaled_height < checkpoint_height;
            }
            Step::DisconnectObserver => validator.can_reach_observer = false,
            Step::Restart => {
                validator.has_floor &= self.rule != Rule::VolatileFloor;
                validator.has_proof &= validator.has_floor && self.rule != Rule::VolatileProof;
            }
            Step::FetchBlocks { peer } => {
                // After a snapshot, a node adopts only a lock of a live epoch at or above its head.
                let height = validators[peer].journaled_height;
                if !validator.has_snapshot
                    || height > checkpoint_height
                    || (height == checkpoint_height && height != BOUNDARY_HEIGHT)
                {
                    validator.journaled_height = validator.journaled_height.max(height);
                }
            }
            Step::Challenge { peer_mask, byzantine_response } => {
                self.challenge_peers(state, index, peer_mask, byzantine_response);
            }
        }
    }

    /// Returns whether all honest validators resume once they exchange their blocks and responses.
    fn can_resume(&self, mut state: State, byzantine_response: Option<RecordState>) -> bool {
        let honest_count = self.count_honest_validators();
        let challenge = Step::Challenge { peer_mask: (1 << honest_count) - 1, byzantine_response };
        for step in (0..honest_count).map(|peer| Step::FetchBlocks { peer }).chain([challenge]) {
            (0..honest_count).for_each(|index| self.apply_step(&mut state, index, step));
        }
        state.validators[..honest_count].iter().all(|validator| validator.has_resumed)
    }
}

impl Model for ResumeModel {
    type State = State;
    /// A validator's index and its step. Honest validators may swap indexes between steps.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let height_count = usize::from(MAX_HEIGHT) + 1;
        let mut states = Vec::new();
        for combination in 0..height_count.pow(VALIDATOR_COUNT as u32) {
            let validators = std::array::from_fn(|index| Validator {
                journaled_height: (combination / height_count.pow(index as u32) % height_count)
                    as u8,
                can_reach_observer: true,
                ..Validator::default()
            });
            states.extend(
                (1..=MAX_HEIGHT).map(|checkpoint_height| State { checkpoint_height, validators }),
            );
        }
        states.retain(|state| {
            let has_block =
                |validator: &&Validator| validator.journaled_height >= state.checkpoint_height;
            let voter_count = state.validators.iter().filter(has_block).count();
            if self.is_intact { voter_count >= QUORUM_SIZE } else { voter_count == 0 }
        });
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let honest_count = self.count_honest_validators();
        for index in (0..honest_count).filter(|index| !state.validators[*index].has_resumed) {
            let mut steps = vec![Step::Restart];
            if state.validators[index].can_reach_observer {
                steps.extend([
                    Step::VerifyCheckpoint,
                    Step::InstallSnapshot,
                    Step::DisconnectObserver,
                ]);
            }
            steps.extend((0..honest_count).map(|peer| Step::FetchBlocks { peer }));
            for &byzantine_response in self.list_byzantine_responses() {
                let masks = 0..1 << honest_count;
                steps.extend(
                    masks.map(|peer_mask| Step::Challenge { peer_mask, byzantine_response }),
                );
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, previous: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = *previous;
        self.apply_step(&mut state, index, step);
        state.validators[..self.count_honest_validators()].sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let coverage =
            Property::<Self>::sometimes("a journal ends below the boundary", |model, state| {
                model.get_response(state, 0) == Some(RecordState::BeforeBoundary)
            });
        let invariant = match self.is_intact {
            true => Property::<Self>::always(INTACT_QUORUM_RESUMES, |model, state| {
                model
                    .list_byzantine_responses()
                    .iter()
                    .all(|response| model.can_resume(*state, *response))
            }),
            false => Property::<Self>::always(EVIDENCE_PREVENTS_RESUME, |_, state| {
                !state
                    .validators
                    .iter()
                    .any(|validator| validator.has_resumed && validator.is_informed)
            }),
        };
        vec![coverage, invariant]
    }
}
