//! Restarts with a lost, rolled-back or intact record, and the three ways to sign again.

use super::block::{Block, Round, Term};
use super::state::{HONEST_COUNT, Record, Restart, State};
use super::{Action, ConsensusModel, Rule};

/// A plan abandons this many terms beyond the highest term in an intact record.
const PLAN_TERM_MARGIN: Term = 2;
const INTACT_RESTART: Restart = Restart::Resuming { signed_term: 0, lock: Round::ROOT };

/// What a restart does to the record, and how the validator then recovers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The record is empty, and the validator waits for its nonce.
    LostDisk,
    /// The record is any earlier version, and the validator waits for its nonce.
    DetectedRollback,
    /// The record is any earlier version or intact, and the validator resumes without a nonce. The
    /// resumed record covers every lost signature, which is the condition in the fault model.
    UndetectedRollback,
    /// The record is intact, and the validator resumes with any certificates.
    Crash,
    /// All validators restart together. One has a detected rollback, and the others crash and resume
    /// at any time, so no wait precedes their signatures.
    PowerLoss,
    /// One honest validator and the fourth lose their records, and the operators apply a plan.
    LostQuorum,
}

impl ConsensusModel {
    pub(super) fn push_recovery_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_backup = state.validators.iter().any(|validator| validator.backup.is_some());
        let needs_backup = matches!(
            self.fault,
            Fault::DetectedRollback | Fault::UndetectedRollback | Fault::PowerLoss
        );
        for (validator, signer) in state.validators.iter().enumerate() {
            match signer.restart {
                Some(Restart::AwaitingNonce { old_blocks }) => {
                    let stale = if self.rule == Rule::StaleNonce { 0 } else { old_blocks };
                    let fresh = state.iter_blocks(state.get_committed() & !stale);
                    actions.extend(fresh.map(|block| Action::CommitNonce { validator, block }));
                }
                Some(Restart::Resuming { signed_term, lock }) => {
                    self.push_resume_actions(state, validator, (signed_term, lock), actions);
                }
                None if state.restart_count == self.restart_count => {}
                None if self.fault == Fault::LostQuorum => {
                    actions.push(Action::ApplyPlan { lost_validator: validator });
                }
                None if !needs_backup || signer.backup.is_some() => {
                    actions.push(Action::Restart { validator });
                }
                None if !has_backup => actions.push(Action::BackUp { validator }),
                None => {}
            }
        }
    }

    /// The weakened rules replace one half of the condition by the responses of all honest peers.
    fn push_resume_actions(
        &self,
        state: &State,
        validator: usize,
        (signed_term, lock): (Term, Round),
        actions: &mut Vec<Action>,
    ) {
        let records = state.validators.map(|signer| signer.record);
        let peer_lock = records.iter().map(|record| record.lock).fold(Round::ROOT, Round::max);
        let peer_term = records.iter().map(|record| record.abandoned_term).fold(1, Term::max);
        let (lowest_term, lowest_lock) = match self.rule {
            Rule::ResumeBelowSignedTerm => (peer_term, lock.max(peer_lock)),
            Rule::ResumeBelowLock => (signed_term.max(peer_term), peer_lock),
            _ => (signed_term.max(1), lock),
        };
        for block in state.iter_prepared().filter(|block| block.get_round() >= lowest_lock) {
            let terms = lowest_term.max(block.get_entered_term())..=state.get_highest_term();
            actions.extend(terms.map(|term| Action::Resume { validator, term, block }));
        }
    }

    pub(super) fn restart_validator(&self, state: &mut State, validator: usize) {
        let old_blocks = (1 << state.get_blocks().len()) - 1;
        state.restart_count += 1;
        if self.fault == Fault::PowerLoss {
            state.validators.iter_mut().for_each(|signer| signer.restart = Some(INTACT_RESTART));
        }
        let signer = &mut state.validators[validator];
        let Record { abandoned_term, last_voted_round, lock, .. } = signer.record;
        let signed_term = abandoned_term.max(last_voted_round.get_term());
        signer.restart = Some(match self.fault {
            Fault::Crash => INTACT_RESTART,
            Fault::UndetectedRollback => Restart::Resuming { signed_term, lock },
            _ => Restart::AwaitingNonce { old_blocks },
        });
        if self.fault != Fault::Crash {
            signer.record = signer.backup.take().unwrap_or_default();
        }
    }

    /// Returns the record that the operators compute from the other two honest validators, unless
    /// one of those is recovering.
    fn compute_plan(&self, state: &State, lost_validator: usize) -> Option<Record> {
        let [first, second] =
            [1, 2].map(|offset| &state.validators[(lost_validator + offset) % HONEST_COUNT]);
        let margin = if self.rule == Rule::PlanWithoutMargin { 0 } else { PLAN_TERM_MARGIN };
        let term = first.record.get_highest_term().max(second.record.get_highest_term()) + margin;
        let lock = first.record.lock.max(second.record.lock);
        first.restart.or(second.restart).is_none().then(|| Record {
            last_voted_round: Round::get_last(term),
            tip: None,
            lock: if self.rule == Rule::PlanWithoutLock { Round::ROOT } else { lock },
            abandoned_term: term,
        })
    }

    /// A plan that abandons the final term is omitted, because no vote can follow it.
    pub(super) fn apply_plan(&self, state: &mut State, lost_validator: usize) {
        let plan = self.compute_plan(state, lost_validator);
        if let Some(record) = plan.filter(|record| record.abandoned_term < self.term_count) {
            state.restart_count += 1;
            state.validators.iter_mut().for_each(|signer| signer.record = record);
        }
    }

    /// Returns whether every possible plan covers all votes, timeouts and commits.
    pub(super) fn do_plans_cover_signatures(&self, state: &State) -> bool {
        let timeout_terms = (state.validators.iter())
            .filter_map(|signer| signer.timeouts.iter().rposition(Option::is_some));
        let vote_terms = state.get_blocks().iter().map(|block| block.get_term());
        let signed_term = vote_terms.chain(timeout_terms.map(|term| term as Term)).max();
        let committed_round = self.iter_commits(state).map(Block::get_round).max();
        let mut plans = (0..HONEST_COUNT).filter_map(|index| self.compute_plan(state, index));
        state.is_legacy
            || plans.all(|plan| {
                Some(plan.abandoned_term) >= signed_term && Some(plan.lock) >= committed_round
            })
    }

    /// Abandons `term`, and adopts the certificate of `block`.
    pub(super) fn finish_recovery(
        &self,
        state: &mut State,
        validator: usize,
        term: Term,
        block: Block,
    ) {
        let signer = &mut state.validators[validator];
        signer.restart = None;
        let record = &mut signer.record;
        record.lock = record.lock.max(block.get_round());
        if self.rule == Rule::RecoverWithoutAbandoning {
            return;
        }
        record.abandoned_term = record.abandoned_term.max(term);
        if self.rule != Rule::KeepAnchorsAfterRecovery {
            record.last_voted_round = record.last_voted_round.max(Round::get_last(term));
            record.tip = None;
        }
    }
}
