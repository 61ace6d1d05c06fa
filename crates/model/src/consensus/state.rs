//! The records of the three honest validators, and everything that they have signed.
//!
//! The Byzantine validator has signed every message, so two honest signatures are a certificate.
//! Any validator may learn of any certificate at any time, or never.

use super::block::{Block, Round, Term};

pub const HONEST_COUNT: usize = 3;
const MAX_BLOCK_COUNT: usize = 7;
/// The size of the tables of timeouts, which are indexed by term or by legacy round.
const TIMEOUT_TABLE_SIZE: usize = 8;

/// A set of indexes into the blocks of a [`State`].
pub type BlockSet = u8;
/// The lowest lock that a validator has reported for each term.
pub type TimeoutTable = [Option<Round>; TIMEOUT_TABLE_SIZE];

/// The durable safety record. The default is that of a validator that never signed in the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Record {
    pub last_voted_round: Round,
    pub tip: Option<Block>,
    pub lock: Round,
    pub abandoned_term: Term,
}

impl Default for Record {
    fn default() -> Self {
        let tip = Some(Block::ROOT);
        Self { last_voted_round: Round::ROOT, tip, lock: Round::ROOT, abandoned_term: 0 }
    }
}

impl Record {
    pub fn get_highest_term(&self) -> Term {
        self.abandoned_term.max(self.last_voted_round.max(self.lock).get_term())
    }
}

/// A validator that has restarted, and signs nothing until it has recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Restart {
    /// `old_blocks` existed before the restart, so they cannot contain the nonce.
    AwaitingNonce { old_blocks: BlockSet },
    /// The highest term of a lost signature, and the lost lock. The validator cannot read them.
    Resuming { signed_term: Term, lock: Round },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Validator {
    pub record: Record,
    pub prepare_votes: BlockSet,
    pub commit_votes: BlockSet,
    pub timeouts: TimeoutTable,
    pub backup: Option<Record>,
    pub restart: Option<Restart>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The blocks that have an honest vote and their ancestors, in ascending order, without the root.
    blocks: [Block; MAX_BLOCK_COUNT],
    block_count: u8,
    pub validators: [Validator; HONEST_COUNT],
    pub restart_count: u8,
    /// Whether the validators still run release 0.3.0.
    pub is_legacy: bool,
}

impl State {
    pub fn get_blocks(&self) -> &[Block] {
        &self.blocks[..usize::from(self.block_count)]
    }

    /// Returns the set that holds only `block`, or the empty set if `block` is unknown or the root.
    pub fn get_singleton(&self, block: Block) -> BlockSet {
        self.get_blocks().iter().position(|known| *known == block).map_or(0, |index| 1 << index)
    }

    pub fn iter_blocks(&self, set: BlockSet) -> impl Iterator<Item = Block> {
        let indexed = self.get_blocks().iter().enumerate();
        indexed.filter(move |(index, _)| set >> index & 1 != 0).map(|(_, block)| *block)
    }

    /// Adds `block` and its ancestors, and renumbers every [`BlockSet`].
    pub fn insert_block(&mut self, block: Block) {
        if block == Block::ROOT {
            return;
        }
        self.insert_block(block.get_parent());
        let Err(index) = self.get_blocks().binary_search(&block) else { return };
        self.blocks.copy_within(index..usize::from(self.block_count), index + 1);
        self.blocks[index] = block;
        self.block_count += 1;
        let renumber = |set: &mut BlockSet| *set += *set >> index << index;
        for validator in &mut self.validators {
            renumber(&mut validator.prepare_votes);
            renumber(&mut validator.commit_votes);
            if let Some(Restart::AwaitingNonce { old_blocks }) = &mut validator.restart {
                renumber(old_blocks);
            }
        }
    }

    fn get_certified(&self, get_votes: impl Fn(&Validator) -> BlockSet) -> BlockSet {
        let [first, second, third] = self.validators.each_ref().map(get_votes);
        first & second | first & third | second & third
    }

    pub fn get_prepared(&self) -> BlockSet {
        self.get_certified(|validator| validator.prepare_votes)
    }

    /// Returns the blocks that have a commit certificate.
    pub fn get_committed(&self) -> BlockSet {
        self.get_certified(|validator| validator.commit_votes)
    }

    /// The root counts as prepared.
    pub fn is_prepared(&self, block: Block) -> bool {
        block == Block::ROOT || self.get_prepared() & self.get_singleton(block) != 0
    }

    pub fn iter_prepared(&self) -> impl Iterator<Item = Block> {
        self.iter_blocks(self.get_prepared()).chain([Block::ROOT])
    }

    /// Returns the lowest parent round that any timeout certificate of `term` allows.
    pub fn get_lowest_parent_round(&self, term: Term) -> Option<Round> {
        let [first, second, third] =
            self.validators.each_ref().map(|validator| validator.timeouts[usize::from(term)]);
        let pairs = [first.zip(second), first.zip(third), second.zip(third)];
        pairs.into_iter().flatten().map(|(left, right)| left.max(right)).min()
    }

    /// Returns the current term of a validator that knows every certificate.
    pub fn get_highest_term(&self) -> Term {
        let mut terms = (1..TIMEOUT_TABLE_SIZE as Term).rev();
        let timed_out = terms.find(|term| self.get_lowest_parent_round(*term).is_some());
        self.iter_prepared()
            .map(Block::get_entered_term)
            .fold(timed_out.unwrap_or(0) + 1, Term::max)
    }

    pub fn add_timeout(&mut self, validator: usize, term: Term, lock: Round) {
        let lowest = &mut self.validators[validator].timeouts[usize::from(term)];
        *lowest = Some(lowest.map_or(lock, |earlier| earlier.min(lock)));
    }

    /// Merges equivalent states: no rule reads the signers of a certificate or a validator's index.
    pub fn normalize(&mut self) {
        let (prepared, committed) = (self.get_prepared(), self.get_committed());
        for validator in &mut self.validators {
            validator.prepare_votes |= prepared;
            validator.commit_votes |= committed;
        }
        self.validators.sort_unstable();
    }
}
