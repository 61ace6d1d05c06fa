//! The digests and ids of many transactions at once, which is faster than one at a time.

use handoff_crypto::{Hash, hash_messages};

use crate::{ChainId, Domain, Transaction, TransactionId, encode_into};

/// Returns [`TransactionBody::compute_digest`](crate::TransactionBody::compute_digest) of each of
/// `transactions`.
pub fn compute_transaction_digests(chain_id: &ChainId, transactions: &[Transaction]) -> Vec<Hash> {
    let prefix = Domain::Transaction.encode(chain_id);
    hash_messages(transactions, |transaction, message| {
        message.extend_from_slice(&prefix);
        encode_into(&transaction.body, message);
    })
}

/// Returns the id of each of `transactions`.
pub fn compute_transaction_ids(
    chain_id: &ChainId,
    transactions: &[Transaction],
) -> Vec<TransactionId> {
    let digests = compute_transaction_digests(chain_id, transactions).into_iter();
    digests
        .zip(transactions)
        .map(|(digest, Transaction { body, .. })| body.build_id(&digest))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Amount, Nonce, PublicKey, TransactionBody};

    #[test]
    fn the_ids_of_a_slice_equal_those_of_its_transactions() {
        let chain_id = ChainId::from_name("test");
        let transactions = Vec::from_iter((0..100).map(|index| {
            let (sender, recipient) = (PublicKey([index; 32]), PublicKey([!index; 32]));
            let reference = "r".repeat(index.into());
            let action = Action::Transfer { recipient, amount: Amount(1), reference };
            let body = TransactionBody { sender, nonce: Nonce(1), expires_at_ms: 7, action };
            Transaction { body, signature: Default::default() }
        }));
        let expected =
            transactions.iter().map(|transaction| transaction.body.compute_id(&chain_id));
        assert_eq!(compute_transaction_ids(&chain_id, &transactions), Vec::from_iter(expected));
    }
}
