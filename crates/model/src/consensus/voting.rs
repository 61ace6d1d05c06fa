//! The rules for prepare votes, commit votes and timeouts.

use super::block::{Block, Round, Term};
use super::state::{HONEST_COUNT, Record, State};
use super::{Action, ConsensusModel, Rule};

impl ConsensusModel {
    /// The first block of any term may be its last, as it is in a takeover from the root.
    fn is_regular(&self, block: Block) -> bool {
        let parent = block.get_parent();
        if block.get_term() == parent.get_term() {
            let is_next = block.get_round() == parent.get_round().get_next();
            return block.get_term() > 0 && (is_next || block.is_last());
        }
        (parent.is_last() || parent == Block::ROOT) && block.get_term() == parent.get_term() + 1
    }

    pub(super) fn is_justified(&self, state: &State, block: Block) -> bool {
        let parent = block.get_parent();
        let covers_locks =
            |lowest| parent.get_round() >= lowest || self.rule == Rule::IgnoreReportedLocks;
        block.get_term() > parent.get_term()
            && state.get_lowest_parent_round(block.get_term() - 1).is_some_and(covers_locks)
            && (state.is_prepared(parent) || self.rule == Rule::UncertifiedParent)
    }

    fn is_anchor(&self, state: &State, record: &Record, block: Block) -> bool {
        let round = block.get_round();
        let is_high = round >= record.last_voted_round || self.rule == Rule::LowCertificateAnchor;
        let is_first_vote = block.get_term() > record.last_voted_round.get_term()
            || self.rule == Rule::LateJustifiedAnchor;
        // The product also refuses a tip in an abandoned term, which safety does not require.
        record.tip == Some(block)
            || is_high && state.is_prepared(block)
            || is_first_vote && self.is_justified(state, block)
    }

    pub(super) fn can_prepare(&self, state: &State, record: &Record, block: Block) -> bool {
        let has_anchor = || {
            block.iter_path().find_map(|ancestor| {
                let is_anchor = self.is_anchor(state, record, ancestor);
                (is_anchor || !self.is_regular(ancestor)).then_some(is_anchor)
            })
        };
        let is_exempt = self.rule == Rule::TakeoverBelowLastVote
            && block.is_last()
            && self.is_regular(block)
            && block.get_parent().get_round() >= record.lock
            && record.tip.is_some_and(|tip| tip.descends_from(block.get_parent()));
        block.get_round() > record.last_voted_round
            && block.get_term() > record.abandoned_term
            && (is_exempt || has_anchor() == Some(true))
    }

    /// Returns the highest certified term that a signer can have. Its node may show it any
    /// certificate with any request, so a lower persisted value only removes executions.
    fn get_certified_term(&self, highest_term: Term, record: &Record) -> Term {
        highest_term.max(match self.rule {
            Rule::VoteRaisesCertifiedTerm => record.last_voted_round.get_term(),
            Rule::SharedCertifiedTerm => 2,
            _ => 0,
        })
    }

    pub(super) fn can_commit(&self, record: &Record, block: Block) -> bool {
        match self.rule {
            Rule::CommitAfterTimeout => block.get_term() > 0,
            Rule::CommitLegacyBlock if block.get_term() == 0 => record.abandoned_term == 0,
            _ => block.get_term() > record.abandoned_term,
        }
    }

    /// Appends the children of `parent` that are not in `state`. A block with the other payload is
    /// symmetric to one without it, so it appears only as the second of the two.
    fn push_new_children(&self, state: &State, parent: Block, children: &mut Vec<Block>) {
        let index = parent.get_round().get_index() + 1;
        let in_term = (parent.get_term() > 0 && index < self.rounds_per_term)
            .then(|| parent.get_round().get_next());
        let first_rounds =
            (parent.get_term() + 1..=self.term_count).map(|term| Round::new(term, 0));
        for round in first_rounds.chain(in_term) {
            let can_hand_over = self.has_handovers && round.get_term() < self.term_count;
            let last_round = can_hand_over.then(|| Round::get_last(round.get_term()));
            for round in last_round.into_iter().chain([round]) {
                let twins = [false, true].map(|other| parent.create_child(round, other));
                children.extend(twins.into_iter().find(|twin| state.get_singleton(*twin) == 0));
            }
        }
    }

    /// Returns the known blocks, and the end of every new branch that fits in `block_count`.
    fn list_proposals(&self, state: &State) -> Vec<Block> {
        let mut proposals = vec![Block::ROOT];
        proposals.extend(state.get_blocks());
        let mut parents = 0..proposals.len();
        for _ in state.get_blocks().len()..self.block_count {
            for index in parents.clone() {
                self.push_new_children(state, proposals[index], &mut proposals);
            }
            parents = parents.end..proposals.len();
        }
        proposals
    }

    /// Unless the model checks progress, it omits a signature that only restricts its signer: a
    /// third vote, and a timeout of the final term.
    pub(super) fn push_voting_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let highest_term = state.get_highest_term();
        let mut proposals = self.list_proposals(state);
        proposals.retain(|block| self.checks_progress || !state.is_prepared(*block));
        let omitted = if self.checks_progress { 0 } else { state.get_committed() };
        let final_term = self.term_count - Term::from(!self.checks_progress);
        for validator in
            (0..HONEST_COUNT).filter(|index| state.validators[*index].restart.is_none())
        {
            let record = &state.validators[validator].record;
            let certified_term = self.get_certified_term(highest_term, record);
            let votable = proposals.iter().filter(|block| {
                (block.get_term() <= certified_term + 1 || self.rule == Rule::UnlimitedLookahead)
                    && self.can_prepare(state, record, **block)
            });
            actions.extend(votable.map(|&block| Action::Prepare { validator, block }));
            let prepared = state.iter_blocks(state.get_prepared() & !omitted);
            let committable = prepared.filter(|block| self.can_commit(record, *block));
            actions.extend(committable.map(|block| Action::Commit { validator, block }));
            // A restart may lower the current term, but not below the term of the lock.
            let last_term = certified_term + Term::from(self.rule == Rule::EarlyTimeout);
            let terms = record.lock.get_term().max(1)..=last_term.min(final_term);
            actions.extend(terms.map(|term| Action::Timeout { validator, term }));
        }
    }

    pub(super) fn sign_prepare(&self, state: &mut State, validator: usize, block: Block) {
        state.insert_block(block);
        let vote = state.get_singleton(block);
        let signer = &mut state.validators[validator];
        signer.prepare_votes |= vote;
        if self.rule == Rule::UnrecordedTakeoverVote && block.is_last() {
            return;
        }
        signer.record.last_voted_round = block.get_round();
        signer.record.tip = Some(block);
    }

    pub(super) fn sign_commit(&self, state: &mut State, validator: usize, block: Block) {
        let vote = state.get_singleton(block);
        let signer = &mut state.validators[validator];
        signer.commit_votes |= vote;
        signer.record.lock = match self.rule {
            Rule::CommitWithoutLock => signer.record.lock,
            Rule::OverwriteLock => block.get_round(),
            _ => signer.record.lock.max(block.get_round()),
        };
    }

    /// The timeout reports the lock itself, since a higher certificate only allows fewer parents.
    pub(super) fn sign_timeout(&self, state: &mut State, validator: usize, term: Term) {
        let record = &mut state.validators[validator].record;
        record.abandoned_term = record.abandoned_term.max(term);
        let lock = record.lock;
        state.add_timeout(validator, term, lock);
    }

    /// Returns whether the three honest validators commit a new block without the Byzantine one,
    /// after at most two timeout certificates. They first exchange their certificates.
    pub(super) fn can_progress(&self, mut state: State) -> bool {
        let Some(parent) = state.iter_prepared().max_by_key(|block| block.get_round()) else {
            return false;
        };
        let first_term = state.get_highest_term();
        (first_term..first_term + 2).any(|term| {
            (0..HONEST_COUNT).for_each(|validator| self.sign_timeout(&mut state, validator, term));
            let block = parent.create_child(Round::new(term + 1, 0), false);
            state.validators.iter().all(|validator| {
                validator.record.lock <= parent.get_round()
                    && self.can_prepare(&state, &validator.record, block)
                    && self.can_commit(&validator.record, block)
            })
        })
    }
}
