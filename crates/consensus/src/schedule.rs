//! Terms and their possible leaders.
//!
//! Each term has four candidates, sampled by stake. A leader that completes its term names the
//! candidate that succeeds it, and so skips those that it has not heard from. After a timeout the
//! first candidate leads. Byzantine leaders keep the lead only while every term has a Byzantine
//! candidate, and cannot choose the term that a timeout leads to.

use std::sync::Arc;

use handoff_types::{ChainId, Domain, Epoch, Round, ValidatorIndex, ValidatorSet};

use crate::Term;

const CANDIDATES_PER_TERM: usize = 4;
/// See [`Schedule::allows_payload`]. The payloads of this many terms fit the block tree.
const MAX_PAYLOAD_TERM_DISTANCE: u64 = 8;

#[derive(Clone)]
pub struct Schedule {
    pub chain_id: ChainId,
    pub epoch: Epoch,
    pub validators: Arc<ValidatorSet>,
    /// At least 1.
    pub term_rounds: u64,
    /// The leader of term 0.
    pub first_leader: ValidatorIndex,
}

impl Schedule {
    pub fn get_term(&self, round: Round) -> Term {
        Term(round.0.saturating_sub(1) / self.term_rounds)
    }

    pub fn get_last_round(&self, term: Term) -> Round {
        Round(term.next().0.saturating_mul(self.term_rounds))
    }

    pub fn is_last_round(&self, round: Round) -> bool {
        round == self.get_last_round(self.get_term(round))
    }

    /// Whether a block of `round` on a parent of `parent_round` may have a payload.
    ///
    /// A voter keeps each block until a later one is certified, since it may have a certificate
    /// that the voter has not seen. So a long run of timeouts continues with empty blocks.
    pub fn allows_payload(&self, round: Round, parent_round: Round) -> bool {
        let term_distance = self.get_term(round).0.saturating_sub(self.get_term(parent_round).0);
        term_distance <= MAX_PAYLOAD_TERM_DISTANCE
    }

    pub fn list_candidates(&self, term: Term) -> [ValidatorIndex; CANDIDATES_PER_TERM] {
        std::array::from_fn(|rank| match term {
            Term(0) => self.first_leader,
            _ => {
                let input = (self.chain_id, self.epoch, term, rank as u8);
                self.validators.sample_by_stake(&Domain::Leader.hash(&input))
            }
        })
    }

    /// The leader of a term that a timeout began.
    pub fn get_fallback_leader(&self, term: Term) -> ValidatorIndex {
        self.list_candidates(term)[0]
    }
}
