//! Committing blocks, from the tree or from a page that a peer sent.

use handoff_types::{
    Certificate, ChainHead, CommitProof, CommittedBlocks, Header, Height, Round, is_regular_link,
    planted_bug,
};

use super::{Node, OrderingCore, check_payload_hash};
use crate::effect::Outbox;
use crate::{ConsensusError, Effect};

impl OrderingCore {
    /// Moves the head to a later block of this epoch, whose state was verified by other means.
    pub(crate) fn skip_to(&mut self, head: ChainHead, boundary: Option<Height>) {
        self.tree.set_head(head);
        (self.boundary, self.next_proposer) = (boundary, None);
    }

    /// Whether a committed block has yet to arrive.
    pub(crate) fn lacks_committed_block(&self) -> bool {
        let target = self.get_certificates().commit.as_ref().map(Certificate::get_target);
        target.is_some_and(|target| match self.tree.find_path((target.round, target.block_hash)) {
            Ok(path) => path.iter().any(|node| node.payload.is_none()),
            Err(error) => matches!(error, super::tree::PathError::Missing(_)),
        })
    }

    /// Returns the blocks up to the highest commit certificate for which the tree has all of them. So
    /// a node whose payloads lag behind its certificates keeps committing.
    pub(crate) fn find_decided_blocks(&self) -> Option<CommittedBlocks> {
        if self.is_executing_backlog() {
            return self.find_backlog_prefix();
        }
        let is_pending = |certificate: &&Certificate| {
            certificate.get_round() > self.get_head().round && !self.is_finished()
        };
        self.store.iter_commits().take_while(is_pending).find_map(|certificate| {
            let target = certificate.get_target();
            let path = self.tree.find_path((target.round, target.block_hash)).ok()?;
            let blocks = path.into_iter().map(Node::get_block).collect::<Option<_>>()?;
            let proof =
                CommitProof { descendants: Vec::new(), certificate: certificate.quorum.clone() };
            Some(CommittedBlocks { blocks, proof })
        })
    }

    /// Reduces `page` to the blocks above the head. If any remain, verifies them against the
    /// page's proof, and returns its certificate.
    pub(crate) fn verify_page(
        &self,
        CommittedBlocks { blocks, proof }: &mut CommittedBlocks,
    ) -> Result<Option<Certificate>, ConsensusError> {
        blocks.retain(|block| block.header.height > self.get_head().height);
        if blocks.is_empty() || self.is_finished() {
            return Ok(None);
        }
        let ChainHead { height, block_hash: local_hash, .. } = *self.get_head();
        // A page from the next height with another parent proves a fork, if the rest of it is valid.
        let first = &blocks[0].header;
        let other_hash =
            if first.height == height.next() { first.get_parent_hash() } else { local_hash };
        let mut hash = other_hash;
        for header in blocks.iter().map(|block| &block.header).chain(&proof.descendants) {
            self.context.check_epoch(header.epoch)?;
            if header.get_parent_hash() != hash {
                return Err(ConsensusError::BrokenChain);
            }
            hash = header.compute_hash();
        }
        let (certificate, committed_hash) = proof.get_commit();
        if committed_hash != Some(hash) {
            return Err(ConsensusError::BrokenChain);
        }
        self.store.verify_certificate(&certificate)?;
        if !planted_bug!("unverified-block-page") {
            blocks.iter().try_for_each(check_payload_hash)?;
        }
        if other_hash != local_hash {
            let page = Box::new(CommittedBlocks { blocks: blocks.clone(), proof: proof.clone() });
            return Err(ConsensusError::Fork { height, local_hash, other_hash, page });
        }
        Ok(Some(certificate))
    }

    /// Commits the blocks of `page` up to the epoch's boundary. The later ones become part of its
    /// proof.
    pub(crate) fn commit_blocks(
        &mut self,
        CommittedBlocks { blocks, proof }: &mut CommittedBlocks,
        outbox: &mut Outbox,
    ) {
        let switch = blocks.iter().find(|block| block.payload.get_switch().is_some());
        self.boundary = self.boundary.or(switch.map(|block| block.header.get_switch_boundary()));
        if let Some(boundary) = self.boundary {
            let count = blocks.partition_point(|block| block.header.height <= boundary);
            proof.descendants.splice(..0, blocks.drain(count..).map(|block| block.header));
        }
        let mut head = *self.get_head();
        for block in blocks.iter() {
            let Header { height, round, timestamp_ms, proposer, .. } = block.header;
            let timestamp_ms = timestamp_ms.max(head.timestamp_ms);
            let expected = self.next_proposer.replace(block.header.get_next_proposer());
            if expected.is_some_and(|index| index != proposer) && is_regular_link(head.round, round)
            {
                outbox.effects.push_back(Effect::TakeoverCommitted);
            }
            head =
                ChainHead { height, block_hash: block.header.compute_hash(), round, timestamp_ms };
            if !self.tree.get_node(&head.block_hash).is_some_and(|node| node.is_journaled) {
                outbox.effects.push_back(Effect::Append(block.clone()));
            }
        }
        assert!(head.round > Round(0), "a commit has a block at or below the boundary");
        self.tree.set_head(head);
    }
}
