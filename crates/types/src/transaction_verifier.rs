//! Verifies each transaction's signature once, although a node may receive it from two gateways
//! and then in a block. No result leaves the process.

use foldhash::HashMap;
use handoff_crypto::{Hash, Signature};

use crate::signature_cache::SignatureCache;
use crate::transaction::verify_with_digests;
use crate::{
    HashedTransaction, Randomness, SharedPayload, SigningDomain, Transaction, TransactionError,
    VerifiedTransaction,
};

/// The blocks in flight may precede a cached signature's own, so a few misses prove nothing.
const MAX_MISSED_BLOCK_COUNT: usize = 32;
/// A smaller part costs much more for each signature, since a batch has a fixed cost.
const MIN_ITEMS_PER_THREAD: usize = 2048;

/// A signature that this process has found valid, with the digest that it signs.
pub struct VerifiedSignature(Hash, Signature);

impl From<&VerifiedTransaction> for VerifiedSignature {
    fn from(verified: &VerifiedTransaction) -> Self {
        Self(verified.get_digest(), verified.get_transaction().signature)
    }
}

pub struct TransactionVerifier {
    domain: SigningDomain,
    randomness: Randomness,
    thread_count: usize,
    cache: SignatureCache,
    /// The number of consecutive blocks without a cached signature, since the last insertion.
    missed_block_count: usize,
}

impl TransactionVerifier {
    /// A large batch is split over up to `thread_count` threads, including the caller's.
    pub fn new(domain: SigningDomain, thread_count: usize, randomness: Randomness) -> Self {
        Self {
            domain,
            randomness,
            thread_count,
            cache: SignatureCache::default(),
            missed_block_count: 0,
        }
    }

    /// Remembers `signatures`, which must have been verified for this verifier's domain.
    pub fn record_signatures(&mut self, signatures: impl IntoIterator<Item = VerifiedSignature>) {
        for VerifiedSignature(digest, signature) in signatures {
            self.cache.insert_signature(digest, signature);
            self.missed_block_count = 0;
        }
    }

    /// Checks the form and the signature of each transaction of `payload`.
    pub fn verify_payload(&mut self, payload: &SharedPayload) -> Result<(), TransactionError> {
        let (transactions, digests) =
            (&payload.transactions, payload.get_digests(&self.domain.chain_id));
        let mut items: Vec<_> = transactions.iter().zip(digests).collect();
        if !items.is_empty() && !self.cache.is_empty() {
            self.cache.prefetch_digests(digests.iter());
            items.retain(|(transaction, digest)| {
                !self.cache.contains(digest, &transaction.signature)
            });
            self.missed_block_count =
                if items.len() == transactions.len() { self.missed_block_count + 1 } else { 0 };
            // A node that no longer receives streams thus frees its cache, and skips the lookups.
            if self.missed_block_count == MAX_MISSED_BLOCK_COUNT {
                self.cache = SignatureCache::default();
            }
        }
        self.verify_in_parallel(&items)
    }

    /// Returns one result for each group. It takes one batch if all are valid, and otherwise one more
    /// for each group, so an invalid group costs no search for the transactions at fault.
    pub fn verify_groups(
        &mut self,
        groups: Vec<Vec<HashedTransaction>>,
    ) -> Vec<Result<Vec<VerifiedTransaction>, TransactionError>> {
        let are_all_valid = groups.len() > 1 && self.verify_batch(groups.iter().flatten()).is_ok();
        let verify_group = |group: Vec<HashedTransaction>| {
            if !are_all_valid {
                self.verify_batch(group.iter())?;
            }
            Ok(group.into_iter().map(HashedTransaction::into_verified).collect())
        };
        groups.into_iter().map(verify_group).collect()
    }

    fn verify_batch<'a>(
        &mut self,
        batch: impl Iterator<Item = &'a HashedTransaction>,
    ) -> Result<(), TransactionError> {
        let mut items =
            Vec::from_iter(batch.map(|hashed| (hashed.get_transaction(), &hashed.digest)));
        self.cache.prefetch_digests(items.iter().map(|(_, digest)| *digest));
        // The key is only a part of the digest, so that the table is small.
        let mut new_items = HashMap::with_capacity_and_hasher(items.len(), Default::default());
        items.retain(|&item @ (transaction, digest)| {
            let key = u64::from_le_bytes(*digest.0.last_chunk().expect("a hash has 32 bytes"));
            let is_copy = |(other, other_digest): (&Transaction, &Hash)| {
                other_digest == digest && other.signature == transaction.signature
            };
            !self.cache.contains(digest, &transaction.signature)
                && !new_items.insert(key, item).is_some_and(is_copy)
        });
        self.verify_in_parallel(&items)?;
        self.cache.prefetch_digests(items.iter().map(|(_, digest)| *digest));
        let build_signature = |(transaction, digest): (&Transaction, &Hash)| {
            VerifiedSignature(*digest, transaction.signature)
        };
        self.record_signatures(items.into_iter().map(build_signature));
        Ok(())
    }

    fn verify_in_parallel(
        &mut self,
        items: &[(&Transaction, &Hash)],
    ) -> Result<(), TransactionError> {
        let part_count = (items.len() / MIN_ITEMS_PER_THREAD).min(self.thread_count).max(1);
        let sorted_items = (part_count > 1).then(|| group_by_sender(items, part_count));
        let items = sorted_items.as_deref().unwrap_or(items);
        let mut tasks = items.chunks(items.len().div_ceil(part_count).max(1)).map(|part| {
            let (domain, mut randomness) = (self.domain, self.randomness.fork());
            move || verify_with_digests(domain, part.iter().copied(), &mut randomness)
        });
        let Some(mut own_task) = tasks.next() else { return Ok(()) };
        std::thread::scope(|scope| {
            let threads: Vec<_> = tasks.map(|task| scope.spawn(task)).collect();
            own_task()?;
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("verification does not panic"))
        })
    }
}

/// Orders `items` so that `part_count` equal parts have few senders in common. A batch spends as much on
/// each distinct sender as on a signature.
fn group_by_sender<'a>(
    items: &[(&'a Transaction, &'a Hash)],
    part_count: usize,
) -> Vec<(&'a Transaction, &'a Hash)> {
    let mut groups = vec![Vec::new(); part_count];
    for &item @ (transaction, _) in items {
        groups[(usize::from(transaction.body.sender.0[0]) * part_count) >> u8::BITS].push(item);
    }
    groups.concat()
}

impl AsRef<Self> for Transaction {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<Transaction> for HashedTransaction {
    fn as_ref(&self) -> &Transaction {
        self.get_transaction()
    }
}

impl AsRef<Transaction> for VerifiedTransaction {
    fn as_ref(&self) -> &Transaction {
        self.get_transaction()
    }
}

#[cfg(test)]
mod tests {
    use handoff_crypto::SigningKey;

    use super::*;
    use crate::{Action, ChainId, Nonce, TransactionBody};

    fn build_payload(transactions: Vec<Transaction>) -> SharedPayload {
        crate::Payload { transactions, ..Default::default() }.into()
    }

    fn sign_leave(key: &SigningKey, chain_id: &ChainId) -> Transaction {
        let (sender, action) = (key.get_public_key(), Action::Leave {});
        TransactionBody { sender, nonce: Nonce(0), expires_at_ms: 1, action }.sign(chain_id, key)
    }

    #[test]
    fn an_invalid_signature_is_found_in_the_part_of_any_thread() {
        let (key, chain_id) = (SigningKey::from_seed(&[1; 32]), ChainId::from_name("test"));
        let valid = vec![sign_leave(&key, &chain_id); 3 * MIN_ITEMS_PER_THREAD + 1];
        let mut verifier =
            TransactionVerifier::new((&chain_id).into(), 3, Randomness::from_seed(1));
        assert_eq!(verifier.verify_payload(&build_payload(valid.clone())), Ok(()));
        for index in [0, valid.len() / 2, valid.len() - 1] {
            let mut transactions = valid.clone();
            transactions[index].body.nonce = Nonce(1);
            assert_eq!(
                verifier.verify_payload(&build_payload(transactions)),
                Err(TransactionError::Signature)
            );
        }
    }

    #[test]
    fn a_cached_transaction_is_refused_with_another_signature_or_body() {
        let (key, chain_id) = (SigningKey::from_seed(&[1; 32]), ChainId::from_name("test"));
        let valid = sign_leave(&key, &chain_id);
        let (mut other_signature, mut other_body) = (valid.clone(), valid.clone());
        other_signature.signature = key.sign(b"another message");
        other_body.body.nonce = Nonce(1);
        let transactions = [valid, other_signature, other_body];
        let mut verifier =
            TransactionVerifier::new((&chain_id).into(), 1, Randomness::from_seed(1));
        for _ in 0..2 {
            let groups =
                transactions.clone().map(|raw| vec![HashedTransaction::new(&chain_id, raw)]);
            let results = verifier.verify_groups(groups.into());
            assert_eq!(results.iter().map(Result::is_ok).collect::<Vec<_>>(), [true, false, false]);
            let results = transactions
                .clone()
                .map(|raw| verifier.verify_payload(&build_payload(vec![raw])).is_ok());
            assert_eq!(results, [true, false, false]);
        }
    }
}
