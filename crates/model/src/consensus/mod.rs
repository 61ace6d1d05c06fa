//! One epoch of the pipelined two-phase protocol, with recovery and the upgrade from Jolteon.
//!
//! Each signature of an honest validator is one step. Any block may be proposed to any validator at
//! any time, which covers equivocation, skipped votes and every network schedule. Complaints are
//! absent, because a validator may time out at any time.
//!
//! Blocks have no proposer, so the model covers both forms of takeover. A standby that continues the
//! term proposes a second block for a round. One that ends the term proposes its last round, on any
//! block of the term or on the root. In both, the leader's branch continues to grow.

mod block;
mod recovery;
mod state;
mod upgrade;
mod voting;

use stateright::{Model, Property};

use block::{Block, Round, Term};
pub use recovery::Fault;
use state::State;

pub const NO_FORK: &str = "no two committed blocks conflict";
pub const COMMIT_EXTENDED: &str =
    "each prepared block at or above a committed one descends from it";
pub const PROGRESS: &str = "the honest validators alone can commit after two timeout certificates";
pub const PLAN_COVERS: &str = "a plan from two intact records covers every signature and commit";

/// The product's rules, or the product's rules with one of them weakened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A certified block below the last voted round is an anchor.
    LowCertificateAnchor,
    /// A justified first block is an anchor even after a vote in its term.
    LateJustifiedAnchor,
    /// The parent of a justified block may be below the locks in the timeout certificate.
    IgnoreReportedLocks,
    /// The parent of a justified block needs no certificate.
    UncertifiedParent,
    /// A validator signs commit votes in an abandoned term.
    CommitAfterTimeout,
    /// A commit vote leaves the lock unchanged.
    CommitWithoutLock,
    /// A commit vote for an earlier block lowers the lock.
    OverwriteLock,
    /// A validator votes any number of terms beyond its certified term.
    UnlimitedLookahead,
    /// A prepare vote raises the certified term to the term of its block.
    VoteRaisesCertifiedTerm,
    /// The two live epochs share one certified term, and the other epoch has certified term 2.
    SharedCertifiedTerm,
    /// A validator signs a timeout for the term after its certified term, to end a split vote sooner.
    EarlyTimeout,
    /// A takeover may extend an ancestor of the last vote, if that is at least as high as the lock.
    TakeoverBelowLastVote,
    /// A vote for a takeover leaves the record unchanged, so its signer can return to the leader.
    UnrecordedTakeoverVote,
    /// The operators' plan abandons only the terms that the intact records name.
    PlanWithoutMargin,
    /// The operators' plan has no lock.
    PlanWithoutLock,
    /// A nonce from before the restart recovers a validator.
    StaleNonce,
    /// Recovery adopts the certificate, but abandons no term.
    RecoverWithoutAbandoning,
    /// Recovery leaves the last voted round and the tip unchanged.
    KeepAnchorsAfterRecovery,
    /// A rolled-back validator resumes below a term in which it has signed.
    ResumeBelowSignedTerm,
    /// A rolled-back validator resumes with a lock below one of its commit votes.
    ResumeBelowLock,
    /// The migration drops the highest certificate.
    MigrateWithoutLock,
    /// The root is an anchor for a validator that has voted under release 0.3.0.
    MigrateWithRootAnchor,
    /// A timeout of release 0.3.0 verifies as a new timeout with the same number.
    ReplayLegacyTimeouts,
    /// A validator signs commit votes for the blocks of term 0.
    CommitLegacyBlock,
    /// Two consecutive prepare certificates commit a block in any term.
    TwoChainCommitInNewTerms,
}

#[derive(Clone, Copy, Debug)]
pub struct ConsensusModel {
    pub rule: Rule,
    pub term_count: Term,
    pub rounds_per_term: u8,
    /// The limit on the blocks of all branches together, including those with skipped votes.
    pub block_count: usize,
    pub has_handovers: bool,
    /// If this is not 0, the epoch starts under release 0.3.0.
    pub legacy_round_count: u8,
    pub fault: Fault,
    pub restart_count: u8,
    pub checks_progress: bool,
}

/// The validators are interchangeable, and may swap indexes from one step to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prepare { validator: usize, block: Block },
    Commit { validator: usize, block: Block },
    Timeout { validator: usize, term: Term },
    BackUp { validator: usize },
    Restart { validator: usize },
    CommitNonce { validator: usize, block: Block },
    Resume { validator: usize, term: Term, block: Block },
    ApplyPlan { lost_validator: usize },
    LegacyVote { validator: usize, block: Block },
    LegacyTimeout { validator: usize, round: Round },
    Migrate,
}

impl ConsensusModel {
    fn iter_commits<'a>(&self, state: &'a State) -> impl Iterator<Item = Block> + use<'a> {
        state.iter_blocks(state.get_committed() | self.get_two_chain_commits(state))
    }

    /// Returns whether each of `blocks` at or above a committed block descends from it.
    fn are_commits_extended(&self, state: &State, mut blocks: impl Iterator<Item = Block>) -> bool {
        blocks.all(|block| {
            self.iter_commits(state)
                .all(|commit| block.get_round() < commit.get_round() || block.descends_from(commit))
        })
    }

    /// Returns the reachability properties, which fail a test whose bounds are too small.
    fn list_coverage_properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::sometimes(
            "a block commits after a timeout certificate",
            |model, state| {
                let mut commits = state.iter_blocks(state.get_committed());
                commits.any(|block| model.is_justified(state, block))
            },
        )];
        let name = "a block commits despite a vote for another proposer's block of its round";
        properties.push(Property::<Self>::sometimes(name, |_, state| {
            iter_split_votes(state)
                .any(|(winner, loser)| winner != loser && winner.get_round() == loser.get_round())
        }));
        if self.has_handovers {
            let name = "a handover commits despite a timeout certificate of its term";
            properties.push(Property::<Self>::sometimes(name, |_, state| {
                state.iter_blocks(state.get_committed()).map(Block::get_parent).any(|parent| {
                    parent.is_last() && state.get_lowest_parent_round(parent.get_term()).is_some()
                })
            }));
            let name = "a takeover from the root commits despite a vote for the leader's block";
            properties.push(Property::<Self>::sometimes(name, |_, state| {
                iter_split_votes(state).any(|(winner, loser)| {
                    winner.is_last() && !loser.is_last() && winner.get_parent() == Block::ROOT
                })
            }));
            let name = "the leader's block commits despite a vote for a takeover";
            properties.push(Property::<Self>::sometimes(name, |_, state| {
                iter_split_votes(state).any(|(winner, loser)| !winner.is_last() && loser.is_last())
            }));
        }
        if self.fault == Fault::LostQuorum {
            let name = "blocks commit before and after a plan";
            properties.push(Property::<Self>::sometimes(name, |model, state| {
                let has_commit =
                    |term| model.iter_commits(state).any(|block| block.get_term() == term);
                state.restart_count > 0 && has_commit(1) && has_commit(model.term_count)
            }));
        }
        if self.restart_count > 0 {
            properties.push(Property::<Self>::sometimes(
                "every restart recovers",
                |model, state| {
                    state.restart_count == model.restart_count
                        && state.validators.iter().all(|validator| validator.restart.is_none())
                },
            ));
        }
        if self.legacy_round_count > 0 {
            let name = "blocks commit under both protocols";
            properties.push(Property::<Self>::sometimes(name, |model, state| {
                model.get_two_chain_commits(state) != 0 && state.get_committed() != 0
            }));
        }
        properties
    }
}

/// Yields each committed block with each block of the same term and parent, including itself.
fn iter_split_votes(state: &State) -> impl Iterator<Item = (Block, Block)> {
    let get_origin = |block: Block| (block.get_parent(), block.get_term());
    let commits = state.iter_blocks(state.get_committed());
    commits
        .flat_map(|winner| state.get_blocks().iter().map(move |loser| (winner, *loser)))
        .filter(move |(winner, loser)| get_origin(*winner) == get_origin(*loser))
}

impl Model for ConsensusModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.is_legacy = self.legacy_round_count > 0;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_legacy {
            self.push_legacy_actions(state, actions);
        } else {
            self.push_voting_actions(state, actions);
            self.push_recovery_actions(state, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut next = *previous;
        let state = &mut next;
        match action {
            Action::Prepare { validator, block } => self.sign_prepare(state, validator, block),
            Action::Commit { validator, block } => self.sign_commit(state, validator, block),
            Action::Timeout { validator, term } => self.sign_timeout(state, validator, term),
            Action::BackUp { validator } => {
                state.validators[validator].backup = Some(state.validators[validator].record);
            }
            Action::Restart { validator } => self.restart_validator(state, validator),
            Action::CommitNonce { validator, block } => {
                self.finish_recovery(state, validator, block.get_term(), block);
            }
            Action::Resume { validator, term, block } => {
                self.finish_recovery(state, validator, term, block);
            }
            Action::ApplyPlan { lost_validator } => self.apply_plan(state, lost_validator),
            Action::LegacyVote { validator, block } => {
                self.sign_legacy_vote(state, validator, block)
            }
            Action::LegacyTimeout { validator, round } => {
                self.sign_legacy_timeout(state, validator, round);
            }
            Action::Migrate => self.migrate_records(state),
        }
        if next == *previous {
            return None;
        }
        next.normalize();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = self.list_coverage_properties();
        properties.push(Property::<Self>::always(NO_FORK, |model, state| {
            model.are_commits_extended(state, model.iter_commits(state))
        }));
        properties.push(Property::<Self>::always(COMMIT_EXTENDED, |model, state| {
            model.are_commits_extended(state, state.iter_prepared())
        }));
        properties.push(Property::<Self>::always(PLAN_COVERS, Self::do_plans_cover_signatures));
        if self.checks_progress {
            // A validator that is recovering counts as stopped, so progress needs the fourth one.
            properties.push(Property::<Self>::always(PROGRESS, |model, state| {
                state.is_legacy
                    || state.validators.iter().any(|validator| validator.restart.is_some())
                    || model.can_progress(*state)
            }));
        }
        properties
    }
}
