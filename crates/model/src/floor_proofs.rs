//! The proofs of a later history among validators whose old journals end in different epochs.
//!
//! The lost history has four epochs. Each epoch's key has signed a handoff, and a checkpoint above every
//! journal that ends in that epoch. Validator 0 can verify any prefix of that history, and gets none of
//! its blocks. The other validators learn of it only from the proofs that accompany responses.
//!
//! A challenge and its responses are one step. A peer in a later epoch responds with blocks instead. The
//! `resume` model covers heights, snapshots and false responses.

use stateright::{Model, Property};

pub const EVIDENCE_PREVENTS_RESUME: &str =
    "no validator resumes below a floor that it or a responding peer has verified";

const VALIDATOR_COUNT: usize = 4;
const QUORUM_SIZE: usize = 3;
const EPOCH_COUNT: u8 = 4;
/// Every journal ends in an epoch below this one.
const JOURNALED_EPOCH_COUNT: u8 = 3;

/// The product's rules, or the product's rules with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A node sends the proof for its own epoch, whatever the epoch of the asking peer.
    IgnoreFloorQuery,
    /// Catch-up reports only the first two handoffs and the last.
    OmitIntermediateHandoffs,
    /// The journal keeps only the proof for the node's own epoch.
    JournalOneProof,
    /// A node that has recovered journals no evidence.
    SkipJournalAfterRecovery,
    /// A node below its floor ignores the proof of a higher one.
    IgnoreProofBelowFloor,
}

#[derive(Clone, Copy, Debug)]
pub struct FloorProofModel {
    pub rule: Rule,
}

/// Signed statements. Each mask has one bit for each signing epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Evidence {
    handoff_mask: u8,
    checkpoint_mask: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    epoch: u8,
    /// The lowest epoch in which it may resume.
    floor: u8,
    evidence: Evidence,
    /// The floor that its verifications and valid proofs justify. Only a property reads this.
    expected_floor: u8,
    /// Whether it has run since before the loss, and so needs no resumption until its next restart.
    has_recovered: bool,
    has_resumed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State([Validator; VALIDATOR_COUNT]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Catch-up verifies the handoffs that lead to `epoch`, and possibly that epoch's checkpoint.
    VerifyHistory {
        epoch: u8,
        has_checkpoint: bool,
    },
    /// The validator executes the blocks of a peer in a later epoch.
    EnterNextEpoch,
    Restart,
    /// The validators in `peer_mask` respond, and the validator resumes if the rules allow it.
    Challenge {
        peer_mask: u8,
    },
}

impl Evidence {
    /// A handoff proves only its signing epoch, because it is signed before the switch commits.
    fn compute_floor(self) -> u8 {
        (self.handoff_mask | self.checkpoint_mask << 1).checked_ilog2().unwrap_or(0) as u8
    }

    /// Returns at most two statements, the first of which the key of `epoch` has signed.
    fn build_proof(self, epoch: u8) -> Self {
        let (own_bit, next_bit) = (1 << epoch, 2 << epoch);
        let has_handoff = self.handoff_mask & own_bit != 0;
        if has_handoff && self.handoff_mask & next_bit != 0 {
            Self { handoff_mask: own_bit | next_bit, checkpoint_mask: 0 }
        } else if has_handoff && self.checkpoint_mask & next_bit != 0 {
            Self { handoff_mask: own_bit, checkpoint_mask: next_bit }
        } else {
            Self { handoff_mask: 0, checkpoint_mask: self.checkpoint_mask & own_bit }
        }
    }
}

impl Validator {
    fn add_evidence(&mut self, evidence: Evidence) {
        self.evidence.handoff_mask |= evidence.handoff_mask;
        self.evidence.checkpoint_mask |= evidence.checkpoint_mask;
        self.floor = self.floor.max(evidence.compute_floor());
        self.expected_floor = self.expected_floor.max(self.floor);
    }
}

impl FloorProofModel {
    fn challenge_peers(&self, validator: &mut Validator, peers: impl Iterator<Item = Validator>) {
        let (mut response_count, mut peer_floor) = (1, 0);
        for peer in peers {
            let has_own_epoch = peer.epoch == validator.epoch;
            if has_own_epoch || self.rule != Rule::IgnoreFloorQuery {
                let proof = peer.evidence.build_proof(validator.epoch);
                validator.expected_floor = validator.expected_floor.max(proof.compute_floor());
                if validator.epoch >= validator.floor || self.rule != Rule::IgnoreProofBelowFloor {
                    validator.add_evidence(proof);
                }
            }
            response_count += usize::from(has_own_epoch && peer.epoch >= peer.floor);
            peer_floor = peer_floor.max(peer.expected_floor);
        }
        if response_count >= QUORUM_SIZE && validator.epoch >= validator.floor {
            validator.has_resumed = true;
            validator.expected_floor = validator.expected_floor.max(peer_floor);
        }
    }
}

impl Model for FloorProofModel {
    type State = State;
    /// A validator's index and its step. Validators 1 to 3 may swap indexes between steps.
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let build_state = |combination: u8| {
            State(std::array::from_fn(|index| Validator {
                epoch: combination / JOURNALED_EPOCH_COUNT.pow(index as u32)
                    % JOURNALED_EPOCH_COUNT,
                has_recovered: index == 0,
                ..Validator::default()
            }))
        };
        (0..JOURNALED_EPOCH_COUNT.pow(VALIDATOR_COUNT as u32)).map(build_state).collect()
    }

    fn actions(&self, State(validators): &State, actions: &mut Vec<Self::Action>) {
        for (index, validator) in validators.iter().enumerate() {
            if validator.has_resumed {
                continue;
            }
            let mut steps = vec![Step::Restart];
            for epoch in (validator.epoch..=EPOCH_COUNT).filter(|_| index == 0) {
                steps.push(Step::VerifyHistory { epoch, has_checkpoint: false });
                if epoch < EPOCH_COUNT {
                    steps.push(Step::VerifyHistory { epoch, has_checkpoint: true });
                }
            }
            if validators.iter().any(|peer| peer.epoch > validator.epoch) {
                steps.push(Step::EnterNextEpoch);
            }
            if !validator.has_recovered {
                let masks = (1..1 << VALIDATOR_COUNT).filter(|mask| mask >> index & 1 == 0);
                steps.extend(masks.map(|peer_mask| Step::Challenge { peer_mask }));
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, previous: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = *previous;
        let validator = &mut state.0[index];
        let own_epoch = validator.epoch;
        match step {
            Step::VerifyHistory { epoch, has_checkpoint } => {
                let mut handoff_mask = (1 << epoch) - (1 << own_epoch);
                if self.rule == Rule::OmitIntermediateHandoffs {
                    handoff_mask &= 0b11 << own_epoch | 1 << epoch >> 1;
                }
                let checkpoint_mask = u8::from(has_checkpoint) << epoch;
                validator.add_evidence(Evidence { handoff_mask, checkpoint_mask });
            }
            Step::EnterNextEpoch => {
                validator.epoch += 1;
                validator.evidence.handoff_mask &= u8::MAX << validator.epoch;
                validator.evidence.checkpoint_mask &= u8::MAX << validator.epoch;
            }
            Step::Restart => {
                if validator.has_recovered && self.rule == Rule::SkipJournalAfterRecovery {
                    (validator.floor, validator.evidence) = Default::default();
                } else if self.rule == Rule::JournalOneProof {
                    validator.evidence = validator.evidence.build_proof(own_epoch);
                }
                validator.has_recovered = false;
            }
            Step::Challenge { peer_mask } => {
                let indices = (0..VALIDATOR_COUNT).filter(|peer| peer_mask >> peer & 1 == 1);
                let peers = indices.map(|peer| previous.0[peer]);
                self.challenge_peers(validator, peers.filter(|peer| peer.epoch <= own_epoch));
            }
        }
        state.0[1..].sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(EVIDENCE_PREVENTS_RESUME, |_, State(validators)| {
                let mut resumed = validators.iter().filter(|validator| validator.has_resumed);
                resumed.all(|validator| validator.epoch >= validator.expected_floor)
            }),
            Property::<Self>::sometimes(
                "a validator resumes although its own epoch has signed a handoff",
                |_, State([first, ..])| first.has_resumed && first.evidence.handoff_mask != 0,
            ),
            Property::<Self>::sometimes(
                "a proof stops a validator that is two epochs ahead of its sender",
                |_, State([first, .., last])| first.epoch == 0 && last.epoch == 2 && last.floor > 2,
            ),
        ]
    }
}
