//! Which transfers a proposer knows to be paid. `docs/protocol/flow-control.md` has the rule and its proof.
//!
//! A block is ordered before its ancestors execute. So the proposer sums what the uncommitted blocks
//! may debit from each sender, and omits a transfer whose fee the committed balance may then not cover.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use handoff_chain::{Refusal, Spending};
use handoff_types::{Amount, Block, ChainId, Hash, Header, Transaction, get_encoded_size};

use crate::Conditions;
use crate::notices::{AccountPrefix, NOTICE_BYTES};
use crate::proposed::ProposedBlocks;

/// The state of this many transactions fits the L1 cache. A full payload has unused capacity for at most
/// this many omitted ones.
const CHECK_BATCH_LENGTH: usize = 64;

/// An amount for each account. No amount is 0.
#[derive(Default)]
struct Sums(HashMap<AccountPrefix, u128>);

impl Sums {
    fn get_sum(&self, account: AccountPrefix) -> u128 {
        self.0.get(&account).copied().unwrap_or(0)
    }

    /// Returns `account` with the part of `amount` that fits its sum.
    fn add_amount(&mut self, account: AccountPrefix, mut amount: u128) -> (AccountPrefix, u128) {
        if amount > 0 {
            let sum = self.0.entry(account).or_default();
            amount = amount.min(u128::MAX - *sum);
            *sum += amount;
        }
        (account, amount)
    }

    fn subtract_amount(&mut self, (account, amount): (AccountPrefix, u128)) {
        match self.0.entry(account) {
            Entry::Occupied(entry) if *entry.get() == amount => _ = entry.remove(),
            entry => _ = entry.and_modify(|sum| *sum -= amount),
        }
    }
}

/// What one transaction may move.
struct Reservation {
    debit: (AccountPrefix, u128),
    credit: (AccountPrefix, u128),
}

/// The reservations of one payload.
#[derive(Default)]
struct Reservations {
    items: Vec<Reservation>,
    /// The credits of this many items are in [`FeeBudget::credits`].
    summed_credit_count: usize,
}

impl Reservations {
    fn sum_credits(&mut self, credits: &mut Sums) {
        for Reservation { credit, .. } in &mut self.items[self.summed_credit_count..] {
            *credit = credits.add_amount(credit.0, credit.1);
        }
        self.summed_credit_count = self.items.len();
    }
}

/// The block for which transactions are counted.
#[derive(Clone, Copy)]
enum Target {
    /// The payload that is being filled.
    Payload,
    /// Another proposer's block. Its transactions count even if this node's state does not show their
    /// fees, since that proposer may have executed a credit that is still uncommitted here.
    Ancestor { timestamp_ms: u64 },
}

/// Why a proposer omits a transaction.
enum Omission {
    /// The debits before it may leave its sender without the fee.
    SenderExhausted,
    /// Execution may skip it for another reason.
    Invalid,
}

#[derive(Default)]
pub(crate) struct FeeBudget {
    /// The most that the counted transactions debit from each account.
    debits: Sums,
    /// The most that they credit to each account. Only an overdraft needs it, and brings it up to date.
    credits: Sums,
    counted_blocks: Vec<(Header, Reservations)>,
    /// The reservations of the payload that is being filled, or that was filled last.
    reservations: Reservations,
    /// The digests of that payload's checked transactions, by which its block is recognized.
    checked_digests: Vec<Hash>,
}

impl FeeBudget {
    fn release_reservations(&mut self, Reservations { items, summed_credit_count }: Reservations) {
        items.iter().for_each(|item| self.debits.subtract_amount(item.debit));
        items[..summed_credit_count]
            .iter()
            .for_each(|item| self.credits.subtract_amount(item.credit));
    }

    /// Stops counting the blocks that have been executed or orphaned.
    pub fn release_blocks(&mut self, proposed: &ProposedBlocks) {
        let removed = self.counted_blocks.extract_if(.., |(header, _)| !proposed.has_block(header));
        for (_, reservations) in Vec::from_iter(removed) {
            self.release_reservations(reservations);
        }
    }

    /// Counts exactly the `proposed` blocks, before a payload that extends them is filled. Only the
    /// blocks of other proposers need a pass over their transactions.
    pub fn begin_payload(
        &mut self,
        proposed: &ProposedBlocks,
        chain_id: &ChainId,
        conditions: Conditions,
    ) {
        self.release_blocks(proposed);
        let is_counted =
            |block: &Block| self.counted_blocks.iter().any(|(header, _)| *header == block.header);
        let mut blocks = Vec::from_iter(proposed.iter_blocks().filter(|block| !is_counted(block)));
        let reservations = std::mem::take(&mut self.reservations);
        let is_own = |block: &&Block| block.payload.get_digests(chain_id) == self.checked_digests;
        match blocks.iter().position(is_own).map(|index| blocks.remove(index)) {
            Some(block) => self.counted_blocks.push((block.header.clone(), reservations)),
            None => self.release_reservations(reservations),
        }
        self.checked_digests.clear();
        blocks.sort_by_key(|block| (block.header.epoch, block.header.round));
        for Block { header, payload } in blocks {
            let digests = payload.get_digests(chain_id).chunks(CHECK_BATCH_LENGTH);
            for (transactions, digests) in
                payload.transactions.chunks(CHECK_BATCH_LENGTH).zip(digests)
            {
                let target = Target::Ancestor { timestamp_ms: header.timestamp_ms };
                self.reserve_batch(transactions, digests, target, conditions);
            }
            self.counted_blocks.push((header.clone(), std::mem::take(&mut self.reservations)));
        }
    }

    /// Whether a payload with `transaction_count` transactions has a whole batch of unchecked ones.
    pub fn is_check_due(&self, transaction_count: usize) -> bool {
        transaction_count >= self.checked_digests.len() + CHECK_BATCH_LENGTH
    }

    /// Counts the transactions of the payload that have been added since the last call, and removes
    /// those whose fees may be unpaid. Returns the bytes that this frees, after those for the notices of
    /// the senders that it adds to `exhausted_senders`.
    pub fn remove_unpaid(
        &mut self,
        (transactions, digests): (&mut Vec<Transaction>, &mut Vec<Hash>),
        exhausted_senders: &mut Vec<AccountPrefix>,
        conditions: Conditions,
    ) -> usize {
        let (start, target) = (self.checked_digests.len(), Target::Payload);
        let omissions =
            self.reserve_batch(&transactions[start..], &digests[start..], target, conditions);
        let mut freed_bytes = 0;
        for (index, omission) in omissions.into_iter().rev() {
            digests.remove(start + index);
            let transaction = transactions.remove(start + index);
            freed_bytes += get_encoded_size(&transaction) - NOTICE_BYTES;
            if let Omission::SenderExhausted = omission {
                exhausted_senders.push((&transaction.body.sender).into());
            }
        }
        self.checked_digests.extend_from_slice(&digests[start..]);
        freed_bytes
    }

    /// Counts `transactions` for `target`, and returns the indices of the omitted ones.
    /// Each step is a pass over the batch, so that its cache misses overlap.
    fn reserve_batch(
        &mut self,
        transactions: &[Transaction],
        digests: &[Hash],
        target: Target,
        conditions: Conditions,
    ) -> Vec<(usize, Omission)> {
        let time_ms = match target {
            Target::Payload => conditions.time_ms + conditions.min_lifetime_ms,
            Target::Ancestor { timestamp_ms } => timestamp_ms,
        };
        let state = conditions.state;
        if transactions.first().is_none_or(|transaction| state.get_cost(transaction).is_none()) {
            return Vec::new();
        }
        state.prefetch_spendings(&Vec::from_iter(transactions));
        let ids =
            transactions.iter().zip(digests).map(|(other, digest)| other.body.build_id(digest));
        let ids = Vec::from_iter(ids);
        let are_new = state.are_ids_new(&ids);
        let are_executable = Vec::from_iter(transactions.iter().zip(&ids).map(|(other, id)| {
            other.body.expires_at_ms > time_ms && (are_new || state.find_position(id).is_none())
        }));
        for Transaction { body, .. } in transactions {
            std::hint::black_box(self.debits.get_sum((&body.sender).into()));
        }
        let results =
            transactions.iter().zip(are_executable).map(|(transaction, is_executable)| {
                match is_executable {
                    true => self.reserve_cost(transaction, target, conditions),
                    false => Err(Omission::Invalid),
                }
            });
        results.enumerate().filter_map(|(index, result)| Some((index, result.err()?))).collect()
    }

    fn compute_credit(&mut self, account: AccountPrefix) -> u128 {
        let blocks = self.counted_blocks.iter_mut().map(|(_, reservations)| reservations);
        for reservations in blocks.chain([&mut self.reservations]) {
            reservations.sum_credits(&mut self.credits);
        }
        self.credits.get_sum(account)
    }

    /// Counts `transaction` after the earlier ones, unless it is for the payload and its fee may be unpaid.
    /// Whatever it counts must get a log entry, or follow entries that leave its sender without the fee,
    /// since only those show an origin that an omission was justified.
    fn reserve_cost(
        &mut self,
        transaction: &Transaction,
        target: Target,
        conditions: Conditions,
    ) -> Result<(), Omission> {
        let (state, sender) = (conditions.state, AccountPrefix::from(&transaction.body.sender));
        let Some(cost) = state.get_cost(transaction) else { return Ok(()) };
        let can_omit = matches!(target, Target::Payload);
        match state.check_transaction(transaction) {
            Ok(()) => {}
            Err(
                Refusal::UnpaidFee { .. }
                | Refusal::UnknownSender(_)
                | Refusal::NotOperator(_)
                | Refusal::FreeEntryLimit { .. },
            ) if !can_omit => {}
            Err(Refusal::UnpaidFee { .. }) => return Err(Omission::SenderExhausted),
            Err(_) => return Err(Omission::Invalid),
        }
        let (debit, credit) = match state.get_spending(transaction) {
            // A stake change may be free, and a block has few of them.
            None => (cost.compute_max_debit(), 0),
            Some(Spending { max_debit, balance_after_fee: Amount(spendable) }) => {
                if can_omit && self.debits.get_sum(sender) > spendable {
                    return Err(Omission::SenderExhausted);
                } else if max_debit > cost.fee {
                    (max_debit.0, cost.amount.0)
                } else if cost.amount.0 <= spendable.saturating_add(self.compute_credit(sender)) {
                    // The committed state would reject the transfer, but the counted ones may change that.
                    (cost.compute_max_debit(), cost.amount.0)
                } else {
                    (cost.fee.0, 0)
                }
            }
        };
        // Only a validator's stream has such an expiry, and it would complain about an omission.
        if !conditions.is_expiry_too_late(transaction.body.expires_at_ms) {
            let credit = ((&cost.recipient.unwrap_or_default()).into(), credit);
            self.reservations
                .items
                .push(Reservation { debit: self.debits.add_amount(sender, debit), credit });
        }
        Ok(())
    }
}
