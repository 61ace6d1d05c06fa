//! The blocks, the certificates and the commit rule. This module knows no peer and no timer.
//!
//! Every header without a certificate passes `OrderingCore::can_admit`, whether it came in a
//! proposal, from a relay or as a fetched ancestor.

mod backlog;
mod certificates;
mod committing;
mod tree;
mod voting;

use std::sync::Arc;

use handoff_types::{
    Block, ChainHead, Epoch, Hash, Header, Height, QuorumCertificate, Round, SharedPayload, Term,
    ValidatorIndex, VoteTarget, is_regular_link, planted_bug,
};

pub use backlog::PayloadCodec;
pub(crate) use certificates::CertificateStore;
pub(crate) use tree::{BlockId, Node, PathError, Verification};
pub(crate) use voting::{MAX_SYNC_DELAY, OwnVotes, is_common_vote};

use crate::context::EpochContext;
use crate::{Certificates, ConsensusError};
use tree::BlockTree;

/// A block that this node needs in order to commit or to vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingBlock {
    pub round: Round,
    pub hash: Hash,
    /// Whether only its payload is missing. Otherwise its ancestors may be missing too.
    pub has_header: bool,
    pub is_certified: bool,
}

pub struct OrderingCore {
    context: Arc<EpochContext>,
    pub(crate) store: CertificateStore,
    /// The last committed block that was fetched and then discarded as too far ahead of the head.
    discarded_block: Option<(Round, Height)>,
    pub(crate) tree: BlockTree,
    /// The height of the epoch's last block, once its switch has committed.
    pub(crate) boundary: Option<Height>,
    /// Who proposes the head's child, unless a standby takes over. It is unknown after a restart.
    next_proposer: Option<ValidatorIndex>,
}

impl OrderingCore {
    pub(crate) fn new(
        context: Arc<EpochContext>,
        head: ChainHead,
        boundary: Option<Height>,
        first_leader: ValidatorIndex,
    ) -> Self {
        let (store, tree) = (CertificateStore::new(context.clone()), BlockTree::new(head));
        let next_proposer = (head.round == Round(0)).then_some(first_leader);
        Self { discarded_block: None, context, store, tree, boundary, next_proposer }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.context.epoch
    }

    pub fn get_head(&self) -> &ChainHead {
        self.tree.get_head()
    }

    pub fn get_certificates(&self) -> &Certificates {
        self.store.get_certificates()
    }

    /// Returns the term that the certificates justify.
    pub fn get_term(&self) -> Term {
        self.store.get_term()
    }

    /// Returns the lowest round that can still be certified.
    pub fn get_round(&self) -> Round {
        self.store.get_highest().get_round().next().max(self.get_term().get_first_round())
    }

    pub fn get_block(&self, hash: &Hash) -> Option<Block> {
        self.tree.get_node(hash)?.get_block()
    }

    /// Whether the epoch's last block has committed.
    pub fn is_finished(&self) -> bool {
        self.boundary.is_some_and(|boundary| self.get_head().height >= boundary)
    }

    pub(crate) fn get_highest_id(&self) -> BlockId {
        let target = self.store.get_highest().get_target();
        (target.round, target.block_hash)
    }

    /// Returns the height of the epoch's last block, if `path` or an earlier block has fixed it.
    pub(crate) fn find_boundary(&self, path: &[&Node]) -> Option<Height> {
        let find_switch = |node: &&Node| {
            node.payload.as_ref()?.get_switch().map(|_| node.header.get_switch_boundary())
        };
        self.boundary.or_else(|| path.iter().find_map(find_switch))
    }

    /// Whether `target` is that of a block in the tree, or of the highest certificate.
    pub(crate) fn is_known_target(&self, target: &VoteTarget) -> bool {
        let is_match = |node: &Node| {
            node.header.round == target.round
                && node.get_parent_id() == (target.parent_round, target.parent_hash)
        };
        self.tree.get_node(&target.block_hash).is_some_and(is_match)
            || target == self.store.get_highest().get_target()
    }

    /// Checks what a header must satisfy on its own. Only a term's first block may skip rounds.
    pub(crate) fn check_header_form(&self, header: &Header) -> Result<(), ConsensusError> {
        let (round, parent) = (header.round, &header.parent.target);
        self.context.check_epoch(header.epoch)?;
        self.context.check_index(header.proposer)?;
        self.context.check_index(header.next_leader)?;
        let expected = QuorumCertificate::from_block(header.epoch, parent.round, parent.block_hash);
        let has_link = round.get_index() == 0 || is_regular_link(parent.round, round);
        if round.is_legacy() || round <= parent.round || !has_link || header.parent != expected {
            return Err(ConsensusError::Unjustified { round, parent_round: parent.round });
        }
        Ok(())
    }

    /// Whether the tree takes `header`, which no certificate vouches for. `is_exempt` lifts the
    /// limit on the number of blocks.
    pub(crate) fn can_admit(&self, header: &Header, is_exempt: bool) -> bool {
        let has_capacity =
            self.tree.get_size().block_count < self.context.tuning.tree_limit.block_count;
        self.check_header_form(header).is_ok()
            && header.round > self.get_head().round
            && (header.round.get_term() <= self.get_term().next()
                || planted_bug!("fetched-handovers", "future-term-ancestors"))
            && self.is_within_reach(header.height)
            && (has_capacity || is_exempt)
            && !self.is_finished()
    }

    /// Whether the head is at the highest known commit, so that no page of blocks can advance it.
    fn has_all_commits(&self) -> bool {
        self.store.get_commit_round() <= self.get_head().round
    }

    /// A node that is further behind than half of the tree catches up through pages of committed
    /// blocks. Each term of an outage can add a certified block without a commit, so the distance
    /// then counts from the highest of those.
    pub fn is_within_reach(&self, height: Height) -> bool {
        let certified = self.tree.get_node(&self.get_highest_id().1);
        let certified = certified.filter(|_| self.has_all_commits());
        let base = certified.map_or(self.get_head().height, |node| node.header.height);
        height.0 <= base.0 + self.context.tuning.tree_limit.block_count as u64 / 2
    }

    /// Certified blocks have capacity for one more window than the others.
    fn get_max_tree_bytes(&self, is_certified: bool) -> usize {
        let tuning = &self.context.tuning;
        tuning.tree_limit.payload_bytes
            + usize::from(is_certified) * tuning.voter_window.payload_bytes
    }

    /// Stores the payload of an accepted proposal. Returns the block if this completes it.
    pub(crate) fn add_payload(
        &mut self,
        block_hash: &Hash,
        payload: &SharedPayload,
    ) -> Result<Option<Block>, ConsensusError> {
        let Some(node) = self.tree.get_node(block_hash).filter(|node| !node.has_payload()) else {
            return Ok(None);
        };
        let block = Block { header: node.header.clone(), payload: payload.clone() };
        check_payload_hash(&block)?;
        let max_bytes = self.get_max_tree_bytes(false);
        Ok(self.tree.insert_payload(block_hash, payload.clone(), max_bytes).then_some(block))
    }

    /// Responds to [`crate::Effect::VerifyPayload`].
    pub(crate) fn approve_payload(&mut self, block_hash: &Hash) {
        if let Some(node) = self.tree.get_node_mut(block_hash) {
            node.verification = node.verification.max(Verification::Approved);
        }
    }

    /// Whether a vote still waits for [`crate::Consensus::approve_payload`].
    pub fn is_awaiting_approval(&self, block_hash: &Hash) -> bool {
        self.tree.get_node(block_hash).is_some_and(|node| {
            node.verification == Verification::Requested
                && node.header.round > self.store.get_highest().get_round()
        })
    }

    /// Stores a block of this epoch from this node's own journal.
    pub(crate) fn add_journaled_block(&mut self, Block { header, payload }: Block) {
        if header.round > self.get_head().round {
            let hash = header.compute_hash();
            self.tree.insert_header(hash, &header).is_journaled = true;
            self.tree.insert_payload(&hash, payload, usize::MAX);
        }
    }

    /// Lists what the commit certificate, the highest certificate and the `followed` block lack,
    /// in that order and oldest first.
    pub(crate) fn list_missing_blocks(&self, followed: Option<BlockId>) -> Vec<MissingBlock> {
        let certificates = self.get_certificates();
        let targets = certificates.commit.iter().chain([&certificates.highest]);
        let certified = targets.map(|certificate| certificate.get_target());
        let certified = certified.map(|target| ((target.round, target.block_hash), true));
        let mut missing: Vec<MissingBlock> = Vec::new();
        for (id, is_certified) in certified.chain(followed.map(|id| (id, false))) {
            let absent_id = match self.tree.find_path(id) {
                Ok(_) => None,
                Err(PathError::Missing(id)) => Some(id),
                Err(PathError::Abandoned) => continue,
            };
            let incomplete = self.tree.iter_ancestors(id).filter(|node| !node.has_payload());
            let incomplete = incomplete.map(|node| ((node.header.round, node.hash), true));
            let blocks: Vec<_> = incomplete.chain(absent_id.map(|id| (id, false))).collect();
            for ((round, hash), has_header) in blocks.into_iter().rev() {
                if missing.iter().all(|known| known.hash != hash) {
                    missing.push(MissingBlock { round, hash, has_header, is_certified });
                }
            }
        }
        // A discarded block's descendants would be discarded too, and fetching them slows the catch-up.
        if let Some((round, height)) = self.discarded_block
            && !self.is_within_reach(height)
            && !self.has_all_commits()
        {
            missing.retain(|block| block.round < round);
        }
        missing
    }

    /// Stores `block` if [`OrderingCore::list_missing_blocks`] names it, and returns that entry. The
    /// sender of a malformed block that a Byzantine leader named may be honest, so that is no error.
    pub(crate) fn add_missing_block(
        &mut self,
        block: &Block,
        followed: Option<BlockId>,
    ) -> Result<Option<MissingBlock>, ConsensusError> {
        let (header, hash) = (&block.header, block.header.compute_hash());
        let is_match = |block: &MissingBlock| {
            block.hash == hash
                && (block.round == header.round
                    || planted_bug!("fetched-handovers", "future-term-ancestors"))
        };
        let missing = self.list_missing_blocks(followed).into_iter().find(is_match);
        let Some(MissingBlock { is_certified, .. }) = missing else { return Ok(None) };
        check_payload_hash(block)?;
        let is_admitted = match is_certified {
            true => self.is_within_reach(header.height) || self.has_all_commits(),
            false => self.can_admit(header, false),
        };
        if is_admitted {
            self.tree.insert_header(hash, header);
        } else if is_certified && header.round <= self.store.get_commit_round() {
            self.discarded_block = Some((header.round, header.height));
        }
        let max_bytes = self.get_max_tree_bytes(is_certified);
        Ok(missing.filter(|_| self.tree.insert_payload(&hash, block.payload.clone(), max_bytes)))
    }
}

fn check_payload_hash(block: &Block) -> Result<(), ConsensusError> {
    let is_match = block.payload.get_hash() == block.header.payload_hash;
    is_match.then_some(()).ok_or(ConsensusError::PayloadHash)
}
