//! The prepared blocks, the generations, and the domain in which each round is signed.

use super::Rule;

pub type Term = u8;
/// An index into [`History::blocks`].
pub type BlockId = u8;
/// An index into [`History::generations`]. It stands for the generation's id and its whole lineage.
pub type GenerationId = u8;

pub const EPOCH_COUNT: usize = 2;
/// The root of both epochs, and the generation of the genesis.
pub const ROOT: u8 = 0;

/// A block with a prepare certificate. Each term has one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Block {
    pub epoch: usize,
    pub term: Term,
    /// The parent of epoch 1's first block is the switch block.
    pub parent: BlockId,
    /// The newest generation of its signers.
    pub generation: GenerationId,
    pub is_committed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Generation {
    pub number: u8,
    pub parent: GenerationId,
    /// The terms of the plan's locks.
    pub branch_terms: [Term; EPOCH_COUNT],
    /// The last terms that verify under the parent. The product's rule uses `branch_terms`.
    pub last_parent_terms: [Term; EPOCH_COUNT],
}

/// Everything that was ever signed. The Byzantine peer can replay all of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct History {
    pub blocks: Vec<Block>,
    pub generations: Vec<Generation>,
}

impl History {
    pub fn new() -> Self {
        let root = Block { is_committed: true, ..Block::default() };
        Self { blocks: vec![root], generations: vec![Generation::default()] }
    }

    pub fn get_block(&self, id: BlockId) -> Block {
        self.blocks[usize::from(id)]
    }

    pub fn get_generation(&self, id: GenerationId) -> Generation {
        self.generations[usize::from(id)]
    }

    pub fn iter_block_ids(&self) -> impl Iterator<Item = BlockId> + use<> {
        0..self.blocks.len() as BlockId
    }

    pub fn get_newest_generation(&self) -> GenerationId {
        self.generations.len() as GenerationId - 1
    }

    /// Yields `id` and its ancestors, without the root.
    pub fn iter_ancestors(&self, id: BlockId) -> impl Iterator<Item = BlockId> {
        std::iter::successors(Some(id), |id| Some(self.get_block(*id).parent))
            .take_while(|id| *id != ROOT)
    }

    pub fn is_descendant(&self, id: BlockId, ancestor: BlockId) -> bool {
        ancestor == ROOT || self.iter_ancestors(id).any(|other| other == ancestor)
    }

    /// Returns the newest generation in the lineage of `id` whose `get_terms` precede `block`.
    fn find_generation(
        &self,
        mut id: GenerationId,
        block: Block,
        get_terms: fn(Generation) -> [Term; EPOCH_COUNT],
    ) -> GenerationId {
        while id != ROOT && block.term <= get_terms(self.get_generation(id))[block.epoch] {
            id = self.get_generation(id).parent;
        }
        id
    }

    /// Whether the certificates of the block `id` verify for a node of `generation`.
    pub fn verify_block(&self, rule: Rule, generation: GenerationId, id: BlockId) -> bool {
        let block = self.get_block(id);
        let get_domain = |id| self.find_generation(id, block, |other| other.last_parent_terms);
        rule == Rule::NoDomain || get_domain(generation) == get_domain(block.generation)
    }

    /// Whether the block `id` is outside the history of `generation`. No rule affects this.
    pub fn is_discarded(&self, generation: GenerationId, id: BlockId) -> bool {
        let block = self.get_block(id);
        block.generation != self.find_generation(generation, block, |other| other.branch_terms)
    }

    /// Yields the committed blocks in the history of `generation`.
    pub fn iter_commits(&self, generation: GenerationId) -> impl Iterator<Item = BlockId> {
        self.iter_block_ids().filter(move |id| {
            self.get_block(*id).is_committed && !self.is_discarded(generation, *id)
        })
    }

    /// Whether no log has both blocks. The epochs share only the switch block.
    pub fn has_conflict(&self, first: BlockId, second: BlockId) -> bool {
        let get_switch = |id| self.iter_ancestors(id).last();
        if self.get_block(first).epoch != self.get_block(second).epoch {
            return get_switch(first)
                .zip(get_switch(second))
                .is_some_and(|(left, right)| left != right);
        }
        !self.is_descendant(first, second) && !self.is_descendant(second, first)
    }
}
