//! The blocks that the caller adds to the [`OrderingCore`], and those that it takes to execute.

use std::time::Duration;

use handoff_types::{Block, ChainHead, CommittedBlocks, Hash, Height, SharedPayload};

use super::Consensus;
use crate::leaders::Tip;
use crate::{ConsensusError, MissingBlock, OrderingCore, PayloadCodec};

impl Consensus {
    pub fn get_core(&self) -> &OrderingCore {
        &self.core
    }

    /// Stores the payload of an accepted proposal. Returns the block if this completes it.
    pub fn add_payload(
        &mut self,
        block_hash: &Hash,
        payload: &SharedPayload,
    ) -> Result<Option<Block>, ConsensusError> {
        self.core.add_payload(block_hash, payload)
    }

    /// Responds to [`crate::Effect::VerifyPayload`].
    pub fn approve_payload(&mut self, block_hash: &Hash) {
        self.core.approve_payload(block_hash);
    }

    /// Stores a block of this epoch from this node's own journal.
    pub fn add_journaled_block(&mut self, block: Block) {
        self.core.add_journaled_block(block);
    }

    /// Compresses the payloads that a node with a [backlog](OrderingCore::has_backlog) does not need yet,
    /// and decodes those that it does. Call it before [`Consensus::take_committed_blocks`]. Returns
    /// whether any payload has changed its form.
    pub fn convert_payloads(&mut self, codec: &dyn PayloadCodec) -> bool {
        self.core.convert_payloads(codec)
    }

    /// Moves the head to a later block of this epoch, whose state was verified by other means.
    pub fn skip_to(&mut self, head: ChainHead, boundary: Option<Height>) {
        self.core.skip_to(head, boundary);
    }

    /// Removes the blocks that the commit certificate decides, for the caller to execute. The
    /// caller first applies the effects, which put them in the journal.
    pub fn take_committed_blocks(&mut self, now: Duration) -> Option<CommittedBlocks> {
        self.core.find_decided_blocks().map(|page| self.commit_blocks(page, now))
    }

    /// Verifies a page of blocks against its commit proof. Returns those above the head, like
    /// [`Consensus::take_committed_blocks`].
    pub fn handle_committed_blocks(
        &mut self,
        mut page: CommittedBlocks,
        now: Duration,
    ) -> Result<Option<CommittedBlocks>, ConsensusError> {
        Ok(self.core.verify_page(&mut page)?.map(|certificate| {
            self.adopt_certificate(&certificate, now);
            self.commit_blocks(page, now)
        }))
    }

    fn commit_blocks(&mut self, mut page: CommittedBlocks, now: Duration) -> CommittedBlocks {
        for block in &page.blocks {
            let node = self.core.tree.get_node(&block.header.compute_hash());
            let payload_bytes = node.map_or(0, |node| node.payload_bytes);
            self.condition.record_committed_block(payload_bytes);
            self.resignation.record_commit(&self.condition, payload_bytes, now);
        }
        self.core.commit_blocks(&mut page, &mut self.outbox);
        let head = *self.core.get_head();
        if let Some(block) = page.blocks.last() {
            self.follow_header(head.block_hash, &block.header, now);
        }
        page
    }

    /// Lists what the certificates and the leader's newest block lack, the most urgent first.
    pub fn list_missing_blocks(&self) -> Vec<MissingBlock> {
        self.core.list_missing_blocks(self.leadership.tip.map(Tip::get_id))
    }

    /// Stores `block` if [`Consensus::list_missing_blocks`] names it. Returns whether it did.
    pub fn add_missing_block(
        &mut self,
        block: &Block,
        now: Duration,
    ) -> Result<bool, ConsensusError> {
        let added = self.core.add_missing_block(block, self.leadership.tip.map(Tip::get_id))?;
        // A node on another branch may never have the highest certified block, which moves on.
        if let Some(MissingBlock { hash, is_certified: true, .. }) = added {
            self.follow_header(hash, &block.header, now);
        }
        Ok(added.is_some())
    }
}
