//! Which transfers a proposer knows to be paid. `docs/flow-control.md` has the rule and its proof.
//!
//! A block is ordered before its ancestors execute. So the proposer sums what the uncommitted blocks
//! may debit from each sender, and omits a transfer whose fee the committed balance may then not cover.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use handoff_chain::{Cost, Refusal, Spending};
use handoff_types::{Amount, Block, ChainId, Hash, Header, Transaction, TransactionId};

use crate::notices::AccountPrefix;
use crate::proposed::ProposedBlocks;
use crate::{Conditions, Item};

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

/// What one transfer has added to the sums.
struct Reservation {
    debit: (AccountPrefix, u128),
    credit: (AccountPrefix, u128),
}

/// Why a proposer omits a transfer.
pub(crate) enum Omission {
    /// The debits before it may leave its sender without the fee.
    SenderExhausted(AccountPrefix),
    /// Execution would skip it for another reason.
    Invalid,
}

#[derive(Default)]
pub(crate) struct FeeBudget {
    /// The most that the counted transfers debit from each account.
    debits: Sums,
    /// The most that they credit to each account.
    credits: Sums,
    counted_blocks: Vec<(Header, Vec<Reservation>)>,
    /// The reservations of the payload that is being filled, or that was filled last.
    reservations: Vec<Reservation>,
    /// The digests of that payload's transactions, by which its block is recognized.
    pub filled_digests: Vec<Hash>,
}

impl FeeBudget {
    fn release_reservations(&mut self, reservations: Vec<Reservation>) {
        for Reservation { debit, credit } in reservations {
            self.debits.subtract_amount(debit);
            self.credits.subtract_amount(credit);
        }
    }

    /// Stops counting the blocks that have been executed or orphaned.
    pub fn release_blocks(&mut self, proposed: &ProposedBlocks) {
        let removed = self.counted_blocks.extract_if(.., |(header, _)| !proposed.has_block(header));
        for (_, reservations) in Vec::from_iter(removed) {
            self.release_reservations(reservations);
        }
    }

    /// Counts exactly the `proposed` blocks, before a payload that extends them is filled. Only the
    /// blocks of other proposers need a pass over their transfers.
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
        let is_own = |block: &&Block| block.payload.get_digests(chain_id) == self.filled_digests;
        match blocks.iter().position(is_own).map(|index| blocks.remove(index)) {
            Some(block) => self.counted_blocks.push((block.header.clone(), reservations)),
            None => self.release_reservations(reservations),
        }
        blocks.sort_by_key(|block| (block.header.epoch, block.header.round));
        for Block { header, payload } in blocks {
            for (transaction, id) in payload.transactions.iter().zip(payload.iter_ids(chain_id)) {
                if id.get_expiry_ms() > header.timestamp_ms
                    && let Some(cost) = conditions.state.get_cost(transaction)
                {
                    _ = self.reserve_cost(transaction, &id, cost, conditions);
                }
            }
            self.counted_blocks.push((header.clone(), std::mem::take(&mut self.reservations)));
        }
    }

    /// Counts the next item of the payload that is being filled, unless the payload must omit it.
    pub fn add_item(&mut self, item: &Item, conditions: Conditions) -> Result<(), Omission> {
        let Item::Transaction(verified) = item else { return Ok(()) };
        let transaction = verified.get_transaction();
        let Some(cost) = conditions.state.get_cost(transaction) else { return Ok(()) };
        if transaction.body.expires_at_ms <= conditions.time_ms + conditions.min_lifetime_ms {
            return Err(Omission::Invalid);
        }
        self.reserve_cost(transaction, &verified.get_id(), cost, conditions)
    }

    /// Counts `transaction` after the earlier ones, unless its fee may be unpaid. Whatever it counts must
    /// get a log entry, since only those show an origin that an omission was justified.
    fn reserve_cost(
        &mut self,
        transaction: &Transaction,
        id: &TransactionId,
        cost: Cost,
        conditions: Conditions,
    ) -> Result<(), Omission> {
        let (state, sender) = (conditions.state, AccountPrefix::from(&transaction.body.sender));
        match state.check_transaction(transaction) {
            Ok(()) if state.find_position(id).is_none() => {}
            Err(Refusal::UnpaidFee { .. }) => return Err(Omission::SenderExhausted(sender)),
            _ => return Err(Omission::Invalid),
        }
        let (debit, credit) = match state.get_spending(transaction) {
            // A stake change may be free, and a block has few of them.
            None => (cost.compute_max_debit(), 0),
            Some(Spending { max_debit, balance_after_fee: Amount(spendable) }) => {
                if self.debits.get_sum(sender) > spendable {
                    return Err(Omission::SenderExhausted(sender));
                } else if max_debit > cost.fee {
                    (max_debit.0, cost.amount.0)
                } else if cost.amount.0 <= spendable.saturating_add(self.credits.get_sum(sender)) {
                    // The committed state would reject the transfer, but the counted ones may change that.
                    (cost.compute_max_debit(), cost.amount.0)
                } else {
                    (cost.fee.0, 0)
                }
            }
        };
        // Only a validator's stream has such an expiry, and it would complain about an omission.
        if !conditions.is_expiry_too_late(id.get_expiry_ms()) {
            self.reservations.push(Reservation {
                debit: self.debits.add_amount(sender, debit),
                credit: self
                    .credits
                    .add_amount((&cost.recipient.unwrap_or_default()).into(), credit),
            });
        }
        Ok(())
    }
}
