//! The committed blocks of a node that is too far behind to vote.
//!
//! Such a node keeps each new block, so that it has to fetch only a gap of a fixed size. But it needs few
//! of them at a time, so the others are compressed, which takes a quarter of the memory.

use handoff_types::{Certificate, CommitProof, CommittedBlocks, Hash, Height, SharedPayload};

use super::{Node, OrderingCore};

/// The blocks after the head that stay decoded, and so the executor's next job, have about one part in
/// this many of a leader's window.
const JOBS_PER_WINDOW: usize = 4;
/// A full tree of smaller payloads is within a voter's window.
const MIN_COMPRESSED_BYTES: usize = 32 << 10;

/// Converts the payloads of a backlog.
pub trait PayloadCodec {
    fn compress_payload(&self, payload: &SharedPayload) -> Vec<u8>;
    /// Returns `None` for a payload that exceeds the limit of a block.
    fn decompress_payload(&self, bytes: &[u8]) -> Option<SharedPayload>;
}

impl OrderingCore {
    /// Whether the blocks above the head exceed a voter's window, and the committed ones half of it.
    pub fn has_backlog(&self) -> bool {
        let (max_bytes, commit_round) =
            (self.context.tuning.voter_window.payload_bytes, self.store.get_commit_round());
        let committed = self.tree.iter_nodes().filter(|node| node.header.round <= commit_round);
        self.tree.get_size().payload_bytes > max_bytes
            && committed.map(|node| node.payload_bytes).sum::<usize>() > max_bytes / 2
    }

    /// Whether the committed blocks execute a few at a time.
    pub(super) fn is_executing_backlog(&self) -> bool {
        self.has_backlog() || self.tree.iter_nodes().any(|node| node.compressed_payload.is_some())
    }

    /// Returns the oldest certificate that commits the head's child, and the path to its block.
    fn find_committed_path(&self) -> Option<(&Certificate, Vec<&Node>)> {
        let is_pending = |commit: &&Certificate| commit.get_round() > self.get_head().round;
        let certificate = self.store.iter_commits().take_while(is_pending).last()?;
        let target = certificate.get_target();
        Some((certificate, self.tree.find_path((target.round, target.block_hash)).ok()?))
    }

    /// Returns the first blocks of a backlog. This node may no longer have their own certificates.
    pub(super) fn find_backlog_prefix(&self) -> Option<CommittedBlocks> {
        let (certificate, path) = self.find_committed_path().filter(|_| !self.is_finished())?;
        let blocks: Vec<_> = path.iter().map_while(|node| node.get_block()).collect();
        (!blocks.is_empty()).then(|| {
            let descendants = path[blocks.len()..].iter().map(|node| node.header.clone()).collect();
            let proof = CommitProof { descendants, certificate: certificate.quorum.clone() };
            CommittedBlocks { blocks, proof }
        })
    }

    /// Returns the lowest height from which the tree has every block up to a recent commit.
    pub fn find_first_held_height(&self) -> Option<Height> {
        let oldest = self.store.iter_commits().find_map(|certificate| {
            let target = certificate.get_target();
            let ancestors = self.tree.iter_ancestors((target.round, target.block_hash));
            ancestors.take_while(|node| node.has_payload()).last()
        })?;
        let (head, header) = (self.get_head(), &oldest.header);
        (header.height > head.height.next() || header.get_parent_hash() == head.block_hash)
            .then_some(header.height)
    }

    /// Lists the blocks that execute next.
    fn list_next_blocks(&self) -> Vec<Hash> {
        let (mut byte_count, path) = (0, self.find_committed_path().map(|(_, path)| path));
        let max_bytes = self.context.tuning.leader_window.payload_bytes / JOBS_PER_WINDOW;
        let is_next = |node: &&Node| {
            let has_capacity = byte_count < max_bytes;
            byte_count += node.payload_bytes;
            has_capacity && node.has_payload()
        };
        path.into_iter().flatten().take_while(is_next).map(|node| node.hash).collect()
    }

    /// Compresses the payloads of a backlog, and decodes the next ones. It decodes all once the head is
    /// at the highest commit, since votes need them. Returns whether any has changed its form.
    pub(crate) fn convert_payloads(&mut self, codec: &dyn PayloadCodec) -> bool {
        if !self.is_executing_backlog() {
            return false;
        }
        let (has_backlog, needs_all) = (self.has_backlog(), self.has_all_commits());
        let (next_blocks, mut has_changed) = (self.list_next_blocks(), false);
        self.tree.edit_nodes(|node| {
            if needs_all || next_blocks.contains(&node.hash) {
                if let Some(bytes) = node.compressed_payload.take() {
                    (node.payload, has_changed) = (codec.decompress_payload(&bytes), true);
                }
            } else if has_backlog && node.payload_bytes >= MIN_COMPRESSED_BYTES {
                // A command may end the epoch, which decides what its descendants are.
                if let Some(payload) = node.payload.take_if(|payload| payload.command.is_none()) {
                    node.compressed_payload = Some(codec.compress_payload(&payload));
                    has_changed = true;
                }
            }
        });
        // Peers serve the oldest blocks as pages. A tree that refused the newest would have gaps instead.
        let tuning = &self.context.tuning;
        let max_bytes = tuning.tree_limit.payload_bytes - tuning.leader_window.payload_bytes / 2;
        if self.tree.get_size().payload_bytes > max_bytes {
            // If each new block displaced one, the end of the gap would recede as fast as the chain grows.
            self.tree.remove_compressed_payloads(max_bytes / 2, self.store.get_commit_round());
        }
        has_changed
    }
}
