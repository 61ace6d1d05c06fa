//! Linking a saved receipt to a later checkpoint, without a node that has its entry.
//!
//! Every node keeps the root of each *subtree*, an aligned run of [`SUBTREE_LENGTH`] entries. If the
//! entry's subtree was complete at the receipt's checkpoint, the receipt has the path up to that root.
//! The consistency proof from the subtree's end has the rest of the path in any later log.
//!
//! The result has the first `k` hashes of the receipt, and all but the first hash of the
//! consistency proof, where `2^k` is the largest power of two that divides the link size. The link
//! fails if a recovery has replaced any of the `2^k` entries before that size.

use handoff_types::merkle::{SUBTREE_LENGTH, compute_proof_root};
use handoff_types::{Hash, Position, Receipt, SignedCheckpoint};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("a link requires checkpoints of at least {expected} entries, but one has {actual}")]
    IncompleteSubtree { expected: u64, actual: u64 },
    #[error(
        "the receipt and the consistency proof do not place the entry at position {position} of \
         the checkpoint's log"
    )]
    Mismatch { position: Position },
}

/// Returns the `old_size` of the consistency proof that [`link_receipt`] requires, which is the end of
/// the subtree with `position`. Only a receipt whose checkpoint has that many entries can be linked.
pub fn get_link_size(position: Position) -> u64 {
    (position.0 | (SUBTREE_LENGTH - 1)).saturating_add(1)
}

/// Returns the receipt of the same entry for `checkpoint`. It verifies no signature, so pass the result
/// to [`crate::TrustedState::verify_receipt`]. The key that signed `receipt` may be retired.
///
/// `proof` is the consistency proof from [`get_link_size`] to the `log_size` of `checkpoint`.
pub fn link_receipt(
    receipt: &Receipt,
    checkpoint: SignedCheckpoint,
    proof: &[Hash],
) -> Result<Receipt, LinkError> {
    let (entry, log_size) = (receipt.entry.clone(), checkpoint.checkpoint.log_size);
    let (position, expected) = (entry.position, get_link_size(entry.position));
    let actual = log_size.min(receipt.checkpoint.checkpoint.log_size);
    if actual < expected {
        return Err(LinkError::IncompleteSubtree { expected, actual });
    }
    // The first hash of `proof` is the largest complete node that ends with the subtree.
    let lower_siblings = receipt.proof.iter().take(expected.trailing_zeros() as usize);
    let proof: Vec<_> = lower_siblings.chain(proof.iter().skip(1)).copied().collect();
    let root = compute_proof_root(entry.compute_leaf_hash(), position.0, log_size, &proof);
    if root != Some(checkpoint.checkpoint.log_root) {
        return Err(LinkError::Mismatch { position });
    }
    Ok(Receipt { entry, proof, checkpoint })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use handoff_types::merkle::Frontier;
    use handoff_types::{
        Action, ChainId, Checkpoint, Epoch, Height, LogEntry, Nonce, Outcome, Transaction,
        TransactionBody,
    };

    use super::{
        Hash, LinkError, Position, Receipt, SUBTREE_LENGTH, SignedCheckpoint, get_link_size,
        link_receipt,
    };

    /// A log in which every leaf is `entry`, so that its roots take a few hashes to compute.
    struct UniformLog(LogEntry);

    impl UniformLog {
        fn compute_root(&self, leaves: Range<u64>) -> Hash {
            let (count, mut node) = (leaves.end - leaves.start, self.0.compute_leaf_hash());
            let mut peaks = Vec::new();
            for level in 0..20 {
                peaks.splice(0..0, (count >> level & 1 == 1).then_some(node));
                node = handoff_types::merkle::hash_node(&node, &node);
            }
            Frontier::from_peaks(count, peaks).unwrap().compute_root()
        }

        fn list_siblings(&self, levels: Range<u32>, size: u64) -> Vec<Hash> {
            let starts = levels.map(|level| (level, (self.0.position.0 >> level ^ 1) << level));
            let siblings = starts.map(|(level, start)| start..size.min(start + (1 << level)));
            siblings
                .filter(|leaves| !leaves.is_empty())
                .map(|leaves| self.compute_root(leaves))
                .collect()
        }

        fn build_receipt(&self, log_size: u64) -> Receipt {
            let log_root = self.compute_root(0..log_size);
            let checkpoint = Checkpoint {
                chain_id: ChainId([1; 32]),
                epoch: Epoch(0),
                height: Height(1),
                block_hash: Hash::default(),
                log_size,
                log_root,
                state_root: Hash::default(),
                timestamp_ms: 0,
            };
            let checkpoint = SignedCheckpoint { checkpoint, signature: Default::default() };
            Receipt {
                entry: self.0.clone(),
                proof: self.list_siblings(0..20, log_size),
                checkpoint,
            }
        }
    }

    #[test]
    fn a_linked_receipt_equals_the_one_that_a_node_with_the_entry_would_serve() {
        let (sender, action) = (Default::default(), Action::Leave {});
        let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action };
        let transaction = Transaction { body, signature: Default::default() };
        for position in (0..8 * SUBTREE_LENGTH).step_by(21_845).map(Position) {
            let (transaction, outcome) = (transaction.clone(), Outcome::Transferred);
            let log = UniformLog(LogEntry {
                position,
                epoch: Epoch(0),
                timestamp_ms: 0,
                transaction,
                outcome,
            });
            let size = get_link_size(position);
            for (saved_size, new_size) in [(size, size), (size, size + 1), (size + 70_000, 999_999)]
            {
                let (mut saved, expected) =
                    (log.build_receipt(saved_size), log.build_receipt(new_size));
                let mut proof = log.list_siblings(size.trailing_zeros()..20, new_size);
                proof.insert(0, log.compute_root(0..1 << size.trailing_zeros()));
                let link =
                    |saved: &Receipt| link_receipt(saved, expected.checkpoint.clone(), &proof);
                assert_eq!(link(&saved).as_ref(), Ok(&expected));
                saved.entry.timestamp_ms += 1;
                assert_eq!(link(&saved), Err(LinkError::Mismatch { position }));
                saved.checkpoint.checkpoint.log_size = size - 1;
                let error = LinkError::IncompleteSubtree { expected: size, actual: size - 1 };
                assert_eq!(link(&saved), Err(error));
            }
        }
    }
}
