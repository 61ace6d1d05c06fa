//! What a leader has been sent and has not yet proposed.
//!
//! Dropping anything here is safe: the node that a client submitted to resends until the commit.
//!
//! Transfers wait in arrival order. Those that find that queue full compete for an overflow queue
//! by earliest expiry, so a transfer that was dropped wins against newer ones when it is resent. A
//! client chooses its expiry, so the overflow queue gets only every second slot of a payload.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use handoff_crypto::Signature;
use handoff_ledger::Ledger;
use handoff_types::limits::*;
use handoff_types::*;

use super::batch_cache::MAX_BATCHES_PER_PAYLOAD;

/// Past this many transfers (two full blocks), senders are told to refuse new ones.
const CONGESTED_COUNT: usize = 24_000;
/// Past these, transactions are dropped.
const MAX_UNVERIFIED_COUNT: usize = 48_000;
const MAX_TRANSFER_COUNT: usize = 36_000;
const MAX_OVERFLOW_COUNT: usize = 12_000;
const MAX_STAKE_CHANGE_COUNT: usize = 4096;
/// Of a batch that is sent ahead.
pub(super) const MAX_BATCH_BYTES: usize = 256 << 10;
/// A younger batch would reach the voters after its header, so it waits for the next proposal.
const MIN_BATCH_AGE: Duration = Duration::from_millis(10);

/// Transfers that were sent ahead of their proposal.
pub(super) struct SentBatch {
    pub id: Hash,
    pub sent_at: Duration,
    pub encoded_bytes: usize,
    pub transfers: Vec<VerifiedTransaction>,
}

#[derive(Default)]
pub(super) struct ProposalQueue {
    unverified: Vec<(PublicKey, Transaction)>,
    transfers: VecDeque<VerifiedTransaction>,
    /// Ordered by id, and therefore by expiry.
    overflow: BTreeMap<TransactionId, VerifiedTransaction>,
    /// Oldest first. Together they fit one payload.
    batches: VecDeque<SentBatch>,
    /// Apart from the transfers, so that overload does not delay them.
    stake_changes: VecDeque<VerifiedTransaction>,
    /// Of the transactions in the four collections above.
    verified_ids: HashSet<TransactionId>,
    /// Each peer's newest barrier, which answers its older ones too.
    barriers: BTreeMap<PublicKey, Barrier>,
    last_added_at: Duration,
}

/// Tells which transactions a new block should leave out.
pub(super) struct Filter<'a> {
    chain_id: &'a ChainId,
    ledger: &'a Ledger,
    /// Of the transactions in the uncommitted blocks that the new block extends.
    proposed_signatures: HashSet<&'a Signature>,
}

impl<'a> Filter<'a> {
    pub fn new(chain_id: &'a ChainId, ledger: &'a Ledger, uncommitted: Vec<&'a Block>) -> Self {
        let transactions = uncommitted.into_iter().flat_map(|block| &block.payload.transactions);
        let proposed_signatures = transactions.map(|transaction| &transaction.signature).collect();
        Self { chain_id, ledger, proposed_signatures }
    }

    fn is_new(&self, id: &TransactionId, transaction: &Transaction) -> bool {
        id.get_expiry_ms() > self.ledger.get_head().timestamp_ms
            && !self.proposed_signatures.contains(&transaction.signature)
            && self.ledger.find_position(id).is_none()
    }
}

impl ProposalQueue {
    pub fn is_empty(&self) -> bool {
        self.unverified.is_empty() && self.verified_ids.is_empty() && self.barriers.is_empty()
    }

    pub fn is_congested(&self) -> bool {
        self.count_unsent() >= CONGESTED_COUNT
    }

    /// Counts the transfers that are in no batch, and the unverified transactions.
    pub fn count_unsent(&self) -> usize {
        self.transfers.len() + self.overflow.len() + self.unverified.len()
    }

    pub fn count_unverified(&self) -> usize {
        self.unverified.len()
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Drops what was sent to this node in the mistaken belief that it would lead.
    pub fn clear_if_idle(&mut self, idle_since: Duration) {
        if self.last_added_at < idle_since {
            self.clear();
        }
    }

    pub fn add_barrier(&mut self, peer: PublicKey, barrier: Barrier, now: Duration) {
        self.last_added_at = now;
        if self.barriers.len() < MAX_BARRIERS_PER_BLOCK {
            self.barriers.insert(peer, barrier);
        }
    }

    pub fn add_unverified(
        &mut self,
        peer: PublicKey,
        transactions: Vec<Transaction>,
        now: Duration,
    ) {
        self.last_added_at = now;
        let room = MAX_UNVERIFIED_COUNT.saturating_sub(self.unverified.len());
        self.unverified.extend(transactions.into_iter().take(room).map(|t| (peer, t)));
    }

    pub fn add_verified(&mut self, transaction: VerifiedTransaction, now: Duration) {
        self.last_added_at = self.last_added_at.max(now);
        let (id, action) = (transaction.get_id(), &transaction.get_transaction().body.action);
        if !self.admit_transaction(&id, action) {
            return;
        }
        self.verified_ids.insert(id);
        if action.is_stake_change() {
            self.stake_changes.push_back(transaction);
        } else if self.transfers.len() < MAX_TRANSFER_COUNT {
            self.transfers.push_back(transaction);
        } else {
            self.overflow.insert(id, transaction);
            if self.overflow.len() > MAX_OVERFLOW_COUNT
                && let Some((latest_id, _)) = self.overflow.pop_last()
            {
                self.verified_ids.remove(&latest_id);
            }
        }
    }

    /// Returns whether the transaction is not queued and would be. One that is resent while it is in
    /// the overflow queue moves to the other if it can, so that a late expiry never holds it back.
    fn admit_transaction(&mut self, id: &TransactionId, action: &Action) -> bool {
        let has_room = self.transfers.len() < MAX_TRANSFER_COUNT;
        if self.verified_ids.contains(id) {
            self.transfers.extend(has_room.then(|| self.overflow.remove(id)).flatten());
            false
        } else if action.is_stake_change() {
            self.stake_changes.len() < MAX_STAKE_CHANGE_COUNT
        } else {
            has_room
                || self.overflow.len() < MAX_OVERFLOW_COUNT
                || self.overflow.last_key_value().is_some_and(|(latest_id, _)| id < latest_id)
        }
    }

    /// Verifies the new transactions in one batch, and returns the senders of invalid ones.
    pub fn verify_batch(&mut self, filter: &Filter, randomness: &mut Randomness) -> Vec<PublicKey> {
        let unverified = std::mem::take(&mut self.unverified);
        let select_needed = |(peer, transaction)| {
            let hashed = HashedTransaction::new(filter.chain_id, transaction);
            let (id, transaction) = (hashed.get_id(), hashed.get_transaction());
            (self.admit_transaction(&id, &transaction.body.action)
                && filter.is_new(&id, transaction))
            .then_some((peer, hashed))
        };
        let (peers, transactions): (Vec<_>, Vec<_>) =
            unverified.into_iter().filter_map(select_needed).unzip();
        let results = verify_hashed_transactions(transactions, randomness);
        let mut invalid_senders = Vec::new();
        for (peer, result) in peers.into_iter().zip(results) {
            match result {
                Ok(transaction) => self.add_verified(transaction, Duration::ZERO),
                Err(_) => invalid_senders.push(peer),
            }
        }
        invalid_senders
    }

    pub fn has_batches(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Whether the next payload could hold another batch of any size, and a remainder.
    pub fn has_room_for_batch(&self) -> bool {
        let sent_bytes: usize = self.batches.iter().map(|batch| batch.encoded_bytes).sum();
        sent_bytes + MAX_BATCH_BYTES <= MAX_PAYLOAD_BYTES
            && self.batches.len() + 1 < MAX_BATCHES_PER_PAYLOAD
    }

    /// Removes transfers, alternately from both queues, within both limits.
    pub fn take_transfers(
        &mut self,
        filter: &Filter,
        max_count: usize,
        mut max_bytes: usize,
    ) -> Vec<VerifiedTransaction> {
        let mut transfers = Vec::new();
        while transfers.len() < max_count {
            let is_overflow_next = !self.overflow.is_empty()
                && (transfers.len() % 2 == 1 || self.transfers.is_empty());
            let next = match is_overflow_next {
                true => self.overflow.pop_first().map(|(_, transfer)| transfer),
                false => self.transfers.pop_front(),
            };
            let Some(next) = next else { break };
            let Some(remaining) = max_bytes.checked_sub(get_encoded_size(next.get_transaction()))
            else {
                self.transfers.push_front(next);
                break;
            };
            self.verified_ids.remove(&next.get_id());
            if filter.is_new(&next.get_id(), next.get_transaction()) {
                max_bytes = remaining;
                transfers.push(next);
            }
        }
        transfers
    }

    pub fn add_batch(&mut self, batch: SentBatch) {
        self.verified_ids.extend(batch.transfers.iter().map(VerifiedTransaction::get_id));
        self.batches.push_back(batch);
    }

    /// For when the followers may lack the batches: their transfers are sent again first.
    pub fn requeue_batches(&mut self) {
        let transfers = self.batches.drain(..).flat_map(|batch| batch.transfers);
        transfers.rev().for_each(|transfer| self.transfers.push_front(transfer));
    }

    /// Removes the next payload: sent batches, and a remainder with everything else. Only without
    /// batches does the remainder have transfers, at most `max_transfer_count`.
    pub fn take_payload(
        &mut self,
        filter: &Filter,
        handoff_step: Option<HandoffStep>,
        max_transfer_count: usize,
        now: Duration,
    ) -> (Vec<SentBatch>, Payload) {
        let barriers = std::mem::take(&mut self.barriers).into_values().collect();
        let mut remainder = Payload { transactions: Vec::new(), barriers, handoff_step };
        while remainder.transactions.len() < MAX_STAKE_CHANGES_PER_BLOCK
            && let Some(change) = self.stake_changes.pop_front()
        {
            self.verified_ids.remove(&change.get_id());
            if filter.is_new(&change.get_id(), change.get_transaction()) {
                remainder.transactions.push(change.into_transaction());
            }
        }
        let mut free_bytes = MAX_PAYLOAD_BYTES.saturating_sub(get_encoded_size(&remainder));
        let mut batches = Vec::new();
        while let Some(batch) = self.batches.pop_front_if(|next| {
            next.encoded_bytes <= free_bytes
                && (batches.is_empty() || now >= next.sent_at + MIN_BATCH_AGE)
        }) {
            free_bytes -= batch.encoded_bytes;
            for transfer in &batch.transfers {
                self.verified_ids.remove(&transfer.get_id());
            }
            batches.push(batch);
        }
        if batches.is_empty() && self.batches.is_empty() {
            let transfers = self.take_transfers(filter, max_transfer_count, free_bytes).into_iter();
            remainder.transactions.extend(transfers.map(VerifiedTransaction::into_transaction));
        }
        (batches, remainder)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use handoff_crypto::SigningKey;
    use handoff_ledger::testing::*;

    use super::*;

    const CAPACITY: usize = MAX_TRANSFER_COUNT + MAX_OVERFLOW_COUNT;

    /// In order of expiry.
    static TRANSFERS: LazyLock<Vec<VerifiedTransaction>> = LazyLock::new(|| {
        let (chain_id, key) = (ChainId::from_name("test"), SigningKey::from_seed(&[1; 32]));
        let sign_transfer = |expires_at_ms| {
            let (sender, action) = (key.get_public_key(), build_transfer(1, 1));
            TransactionBody { sender, nonce: Nonce(0), expires_at_ms, action }.sign(&chain_id, &key)
        };
        let transfers = (START_TIME_MS..).take(CAPACITY + 1).map(sign_transfer).collect();
        let results = verify_each_transaction(&chain_id, transfers, &mut Randomness::from_seed(1));
        results.into_iter().map(Result::unwrap).collect()
    });

    fn use_filter(operation: impl FnOnce(&Filter)) {
        let (chain_id, chain) =
            (&ChainId::from_name("test"), TestChain::new(4, build_parameters()));
        operation(&Filter::new(chain_id, &chain.ledger, Vec::new()));
    }

    fn create_queue(transfers: &[VerifiedTransaction]) -> ProposalQueue {
        let mut queue = ProposalQueue::default();
        transfers.iter().for_each(|transfer| queue.add_verified(transfer.clone(), Duration::ZERO));
        queue
    }

    fn send_batches(queue: &mut ProposalQueue, filter: &Filter) {
        while queue.has_room_for_batch() {
            let transfers = queue.take_transfers(filter, usize::MAX, MAX_BATCH_BYTES);
            queue.add_batch(SentBatch {
                id: Hash::default(),
                sent_at: Duration::ZERO,
                encoded_bytes: MAX_BATCH_BYTES,
                transfers,
            });
        }
    }

    #[test]
    fn a_full_queue_gives_every_second_slot_to_the_earliest_expiry() {
        let mut queue = create_queue(&TRANSFERS[1..]);
        queue.add_verified(TRANSFERS[0].clone(), Duration::ZERO);
        assert_eq!(queue.count_unsent(), CAPACITY);
        assert!(!queue.verified_ids.contains(&TRANSFERS[CAPACITY].get_id()));
        use_filter(|filter| {
            let transfers = queue.take_transfers(filter, 4, usize::MAX);
            let ids: Vec<_> = transfers.iter().map(VerifiedTransaction::get_id).collect();
            assert_eq!(
                ids,
                [1, 0, 2, MAX_TRANSFER_COUNT + 1].map(|index| TRANSFERS[index].get_id())
            );
        });
    }

    #[test]
    fn a_batch_that_does_not_fit_beside_the_barriers_waits_for_the_next_payload() {
        let mut queue = create_queue(&TRANSFERS);
        queue.add_barrier(PublicKey::default(), Barrier::default(), Duration::ZERO);
        use_filter(|filter| {
            send_batches(&mut queue, filter);
            let (batches, remainder) = queue.take_payload(filter, None, 100, MIN_BATCH_AGE);
            assert_eq!((batches.len(), remainder.barriers.len()), (7, 1));
            assert!(remainder.transactions.is_empty());
            let (batches, remainder) = queue.take_payload(filter, None, 100, MIN_BATCH_AGE);
            assert_eq!((batches.len(), remainder.transactions.len()), (1, 0));
        });
    }

    #[test]
    fn a_proposal_waits_for_no_young_batch_but_the_first() {
        let mut queue = create_queue(&TRANSFERS);
        use_filter(|filter| {
            send_batches(&mut queue, filter);
            assert_eq!(queue.take_payload(filter, None, 100, Duration::ZERO).0.len(), 1);
        });
    }

    #[test]
    fn a_transfer_in_a_batch_is_proposed_once_despite_a_resend_and_a_timeout() {
        let mut queue = create_queue(&TRANSFERS[..3]);
        use_filter(|filter| {
            send_batches(&mut queue, filter);
            queue.add_verified(TRANSFERS[0].clone(), Duration::ZERO);
            queue.requeue_batches();
            let (batches, remainder) = queue.take_payload(filter, None, 100, MIN_BATCH_AGE);
            assert!(batches.is_empty() && queue.is_empty());
            let expected = TRANSFERS[..3].iter().map(VerifiedTransaction::get_transaction);
            assert!(remainder.transactions.iter().eq(expected));
        });
    }
}
