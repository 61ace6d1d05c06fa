//! The digests, ids and leaf hashes of many transactions at once, which is faster than one at a time.

use handoff_crypto::{Hash, hash_messages};

use crate::merkle::hash_leaves;
use crate::{ChainId, Domain, LogEntry, Transaction, TransactionId, encode_into};

/// Returns [`TransactionBody::compute_digest`](crate::TransactionBody::compute_digest) of each of
/// `transactions`.
pub fn compute_transaction_digests<'a>(
    chain_id: &ChainId,
    transactions: impl IntoIterator<Item = &'a Transaction>,
) -> Vec<Hash> {
    let prefix = Domain::Transaction.encode(chain_id);
    hash_messages(transactions, |transaction, message| {
        message.extend_from_slice(&prefix);
        encode_into(&transaction.body, message);
    })
}

impl LogEntry {
    /// Returns the id of the transaction of each of `entries`.
    pub fn compute_ids(chain_id: &ChainId, entries: &[Self]) -> Vec<TransactionId> {
        let transactions = entries.iter().map(|entry| &entry.transaction);
        let digests = compute_transaction_digests(chain_id, transactions.clone());
        transactions
            .zip(digests)
            .map(|(transaction, digest)| transaction.body.build_id(&digest))
            .collect()
    }

    /// Returns [`LogEntry::compute_leaf_hash`] of each of `entries`.
    pub fn compute_leaf_hashes(entries: &[Self]) -> Vec<Hash> {
        hash_leaves(entries, encode_into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Amount, Epoch, Nonce, Outcome, Position, PublicKey, TransactionBody};

    #[test]
    fn the_ids_and_leaf_hashes_of_a_slice_equal_those_of_its_entries() {
        let chain_id = ChainId::from_name("test");
        let entries = Vec::from_iter((0..100).map(|index| {
            let (sender, recipient) = (PublicKey([index; 32]), PublicKey([!index; 32]));
            let reference = "r".repeat(index.into());
            let action = Action::Transfer { recipient, amount: Amount(1), reference };
            let body = TransactionBody { sender, nonce: Nonce(1), expires_at_ms: 7, action };
            let transaction = Transaction { body, signature: Default::default() };
            let (position, outcome) = (Position(index.into()), Outcome::Transferred);
            LogEntry { position, epoch: Epoch(1), timestamp_ms: 2, transaction, outcome }
        }));
        let ids = entries.iter().map(|entry| entry.transaction.body.compute_id(&chain_id));
        assert_eq!(LogEntry::compute_ids(&chain_id, &entries), Vec::from_iter(ids));
        let leaf_hashes = entries.iter().map(LogEntry::compute_leaf_hash);
        assert_eq!(LogEntry::compute_leaf_hashes(&entries), Vec::from_iter(leaf_hashes));
    }
}
