//! Rollbacks beside Byzantine stake. It drives the product's `ResumeMachine` and `compare_witnesses`.
//!
//! A block B is prepared in term 1, and the network delivers its certificate to any validator at any
//! time. The chain forks if B gets a quorum of commit votes, and term 1 gets a quorum of timeouts that
//! report no lock on B. Every signature that a validator has released stays available, and Byzantine
//! validators sign both kinds. Any number of honest validators may be killed, lose power or be rolled
//! back, any number of times. The consensus model covers recoveries by a nonce.

use handoff_resume::{
    Freshness, RecordState, RecordVersion, ResumeMachine, Witness, WitnessVerdict,
    compare_witnesses,
};
use handoff_types::{Round, SafetyRecord, Term};
use stateright::{Model, Property};

use crate::machine_driver::poll_after_longest_wait;

pub const NO_FORK: &str = "no timeout certificate omits the lock on a committed block";
pub const CURRENT_QUORUM_RESUMES: &str =
    "a quorum of honest validators resumes once each has a witness or a confirmation";

/// The product's rules and assumptions, or those with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// Every covered record resumes, as it would with an unlimited `max_unwitnessed_downtime_ms`.
    NoWitnessRequired,
    /// A signature may leave before its witness is written.
    LateWitness,
    /// A start writes the witness of whatever record it finds.
    WitnessAtStart,
    /// A confirmation survives a restart.
    DurableConfirmation,
    /// An operator confirms a rolled-back record.
    FalseConfirmation,
    /// A rollback restores the witness too.
    RestoredWitness,
    /// A validator with neither a witness nor a confirmation resumes if `peer_count` others respond
    /// that they have one, or that they have kept running. If `is_fenced`, such a response counts only
    /// after its sender has abandoned the term.
    PeerResponses {
        peer_count: usize,
        is_fenced: bool,
    },
}

/// The validators have equal stakes.
#[derive(Clone, Copy, Debug)]
pub struct FreshnessModel {
    pub rule: Rule,
    pub validator_count: usize,
    pub byzantine_count: usize,
}

/// The default is also the backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    has_lock: bool,
    has_abandoned_term: bool,
}

impl Record {
    /// A lock needs a certificate, so the last voted round represents it.
    fn get_version(self) -> RecordVersion {
        let mut record = SafetyRecord::default();
        record.epochs[0].last_voted_round = Round(self.has_lock.into());
        record.epochs[0].abandoned_term = Term(self.has_abandoned_term.into());
        RecordVersion::new(&record, 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Run {
    Signing,
    Recovering(Freshness),
    AwaitingNonce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    record: Record,
    witness: Option<Record>,
    run: Run,
    /// Whether a rollback has changed the record since the last recovery. The operator knows this.
    is_rolled_back: bool,
    has_signed_commit: bool,
    has_signed_timeout_without_lock: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    SignCommit,
    SignTimeout,
    Restart {
        loses_witness: bool,
        restores_backup: bool,
    },
    Confirm,
    /// The honest validators in `peer_mask` respond. The Byzantine ones respond that they have a current
    /// record without a lock, which is what lets the most validators resume.
    Challenge {
        peer_mask: u8,
    },
}

impl Validator {
    fn get_record_state(&self) -> RecordState {
        match self.run {
            Run::Signing => RecordState::Present,
            Run::Recovering(freshness) => {
                ResumeMachine::new(freshness).get_record_state(RecordState::Present)
            }
            Run::AwaitingNonce => RecordState::Missing,
        }
    }
}

impl FreshnessModel {
    fn get_quorum_size(&self) -> usize {
        self.validator_count * 2 / 3 + 1
    }

    fn write_witness(&self, validator: &mut Validator) {
        if self.rule != Rule::LateWitness {
            validator.witness = Some(validator.record);
        }
    }

    fn restart_validator(&self, validator: &mut Validator) {
        let witness = validator.witness.map(|record| Witness::Current(record.get_version()));
        let verdict = compare_witnesses(validator.record.get_version(), witness.as_slice());
        let keeps_confirmation = self.rule == Rule::DurableConfirmation
            && validator.run == Run::Recovering(Freshness::Confirmed);
        validator.run = match verdict {
            WitnessVerdict::RolledBack => Run::AwaitingNonce,
            WitnessVerdict::Current => Run::Recovering(Freshness::Witnessed),
            WitnessVerdict::Unknown
                if keeps_confirmation || self.rule == Rule::NoWitnessRequired =>
            {
                Run::Recovering(Freshness::Confirmed)
            }
            WitnessVerdict::Unknown => Run::Recovering(Freshness::Unknown),
        };
        if self.rule == Rule::WitnessAtStart {
            validator.witness.get_or_insert(validator.record);
        }
    }

    /// Returns the validator at `index` after its resumption, if the responses allow one.
    fn challenge_peers(
        &self,
        validators: &[Validator],
        index: usize,
        peer_mask: u8,
        byzantine_count: usize,
    ) -> Option<Validator> {
        let mut validator = validators[index];
        let Run::Recovering(freshness) = validator.run else { return None };
        let is_peer = |peer: &usize| *peer != index && peer_mask >> peer & 1 == 1;
        let peers = (0..validators.len()).filter(is_peer).map(|peer| &validators[peer]);
        let mut responses = vec![RecordState::Present; byzantine_count];
        responses.extend(peers.clone().map(Validator::get_record_state));
        let has_enough_peers = match self.rule {
            Rule::PeerResponses { peer_count, is_fenced } if freshness == Freshness::Unknown => {
                let counted_peers = peers.clone().filter(|peer| {
                    peer.get_record_state() == RecordState::Present
                        && (peer.record.has_abandoned_term || !is_fenced)
                });
                byzantine_count + counted_peers.count() >= peer_count
            }
            _ => false,
        };
        let own_response = (RecordState::Present, true);
        let may_resume = has_enough_peers
            || poll_after_longest_wait(freshness, self.validator_count, own_response, &responses);
        validator.record.has_lock |= peers.clone().any(|peer| peer.record.has_lock);
        validator.record.has_abandoned_term = true;
        (validator.run, validator.is_rolled_back) = (Run::Signing, false);
        self.write_witness(&mut validator);
        may_resume.then_some(validator)
    }

    fn apply_step(&self, validators: &[Validator], index: usize, step: Step) -> Option<Validator> {
        let mut validator = validators[index];
        match (step, validator.run) {
            (Step::SignCommit, Run::Signing) if !validator.record.has_abandoned_term => {
                (validator.record.has_lock, validator.has_signed_commit) = (true, true);
                self.write_witness(&mut validator);
            }
            (Step::SignTimeout, Run::Signing) => {
                validator.record.has_abandoned_term = true;
                validator.has_signed_timeout_without_lock |= !validator.record.has_lock;
                self.write_witness(&mut validator);
            }
            (Step::Restart { loses_witness, restores_backup }, _) => {
                if restores_backup {
                    validator.is_rolled_back |= validator.record != Record::default();
                    validator.record = Record::default();
                }
                if restores_backup && self.rule == Rule::RestoredWitness {
                    validator.witness = Some(Record::default());
                }
                validator.witness.take_if(|_| loses_witness);
                self.restart_validator(&mut validator);
            }
            (Step::Confirm, Run::Recovering(Freshness::Unknown))
                if !validator.is_rolled_back || self.rule == Rule::FalseConfirmation =>
            {
                validator.run = Run::Recovering(Freshness::Confirmed);
            }
            (Step::Challenge { peer_mask }, _) => {
                return self.challenge_peers(validators, index, peer_mask, self.byzantine_count);
            }
            _ => return None,
        }
        Some(validator)
    }

    /// The Byzantine validators do not respond.
    fn can_current_quorum_resume(&self, validators: &[Validator]) -> bool {
        let is_current =
            |index: &usize| validators[*index].get_record_state() == RecordState::Present;
        let indices: Vec<_> = (0..validators.len()).filter(is_current).collect();
        indices.len() < self.get_quorum_size()
            || indices.into_iter().all(|index| {
                validators[index].run == Run::Signing
                    || self.challenge_peers(validators, index, u8::MAX, 0).is_some()
            })
    }
}

impl Model for FreshnessModel {
    /// The honest validators, sorted.
    type State = Vec<Validator>;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Self::State> {
        let validator = Validator {
            record: Record::default(),
            witness: Some(Record::default()),
            run: Run::Signing,
            is_rolled_back: false,
            has_signed_commit: false,
            has_signed_timeout_without_lock: false,
        };
        vec![vec![validator; self.validator_count - self.byzantine_count]]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Self::Action>) {
        for index in 0..state.len() {
            let mut steps = vec![Step::SignCommit, Step::SignTimeout, Step::Confirm];
            for (loses_witness, restores_backup) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                steps.push(Step::Restart { loses_witness, restores_backup });
            }
            let masks = (0..1 << state.len()).filter(|peer_mask| peer_mask >> index & 1 == 0);
            steps.extend(masks.map(|peer_mask| Step::Challenge { peer_mask }));
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &Self::State, (index, step): Self::Action) -> Option<Self::State> {
        let validator = self.apply_step(state, index, step).filter(|next| *next != state[index])?;
        let mut state = state.clone();
        state[index] = validator;
        state.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_FORK, |model, state| {
                let has_quorum = |has_signed: fn(&&Validator) -> bool| {
                    model.byzantine_count + state.iter().filter(has_signed).count()
                        >= model.get_quorum_size()
                };
                !(has_quorum(|validator| validator.has_signed_commit)
                    && has_quorum(|validator| validator.has_signed_timeout_without_lock))
            }),
            Property::<Self>::always(CURRENT_QUORUM_RESUMES, |model, state| {
                model.can_current_quorum_resume(state)
            }),
            Property::<Self>::sometimes("every honest commit vote is lost", |_, state| {
                state
                    .iter()
                    .all(|validator| validator.has_signed_commit && !validator.record.has_lock)
            }),
        ]
    }
}
