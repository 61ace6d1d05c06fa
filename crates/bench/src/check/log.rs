//! P2: the final log against acknowledgements, signed roots, receipts and a model of balances.

use std::collections::HashSet;
use std::iter::Peekable;

use handoff_devnet::{Acknowledgement, Submission, SubmissionKind};
use handoff_types::merkle::Frontier;
use handoff_types::{
    AccountId, Action, Amount, ChainId, Genesis, Hash, LogEntry, Outcome, Position, Rejection,
    TransactionId,
};
use rayon::prelude::*;

use super::{Findings, ModelBalances, Promise, require};
use crate::history::{BalanceResponse, History, ReceiptResponse};

const MIN_HASHES_PER_TASK: usize = 125;

/// A chain without `account_fee` charges none for this many new accounts.
const FREE_ACCOUNT_COUNT: usize = 1_100_000;
const ACCOUNTS_PER_SUPPLY: u128 = 10_000_000_000;

/// The transaction fee of an entry, and the parameter `account_fee` of its epoch.
#[derive(Clone, Copy)]
pub(super) struct Fees {
    pub fee: Amount,
    pub account_fee: Amount,
}

/// Claims in the order of the position or log size at which each is checked.
struct Claims<T>(Peekable<std::vec::IntoIter<(u64, T)>>);

impl<T: Send> Claims<T> {
    fn new(claims: impl Iterator<Item = (u64, T)>) -> Self {
        let mut claims: Vec<_> = claims.collect();
        claims.par_sort_unstable_by_key(|(key, _)| *key);
        Self(claims.into_iter().peekable())
    }

    fn take_claim(&mut self, key: u64) -> Option<T> {
        self.0.next_if(|(next_key, _)| *next_key == key).map(|(_, claim)| claim)
    }
}

pub(super) struct LogChecker<'a> {
    chain_id: ChainId,
    frontier: Frontier,
    balances: ModelBalances,
    default_account_fee: Amount,
    /// The log does not show the block in which the free accounts end, so the first payment does.
    has_paid_default_fee: bool,
    /// Their balances also change through bonding and unbonding, which the model omits.
    owners: HashSet<AccountId>,
    /// The last 16 bytes of each entry's id.
    id_suffixes: Vec<u128>,
    unsigned_ids: HashSet<TransactionId>,
    acknowledgements: Claims<&'a Submission>,
    receipts: Claims<&'a ReceiptResponse>,
    balance_reads: Claims<(usize, &'a BalanceResponse)>,
    signed_roots: Claims<&'a Hash>,
    served_leaves: Claims<&'a Hash>,
}

impl<'a> LogChecker<'a> {
    pub fn new(genesis: &Genesis, balances: ModelBalances, history: &'a History) -> Self {
        let History { submissions, receipts, balance_reads, handoffs, .. } = history;
        let unsigned =
            submissions.iter().filter(|submission| submission.kind == SubmissionKind::BadSignature);
        let statements = handoffs.iter().map(|handoff| &handoff.statement);
        let signed = receipts
            .iter()
            .map(|response| &response.receipt.checkpoint)
            .chain(&history.checkpoints);
        let checkpoints = signed.chain(&history.page_checkpoints).map(|signed| &signed.checkpoint);
        let stakes = genesis.spec.validators.iter().map(|validator| u128::from(validator.stake.0));
        let supply = balances.sum_opening_balances() + stakes.sum::<u128>();
        Self {
            default_account_fee: Amount(supply.div_ceil(ACCOUNTS_PER_SUPPLY)),
            has_paid_default_fee: false,
            chain_id: genesis.spec.get_chain_id(),
            frontier: Frontier::default(),
            balances,
            owners: genesis.spec.validators.iter().map(|validator| validator.account).collect(),
            id_suffixes: Vec::new(),
            unsigned_ids: unsigned.map(|submission| submission.id).collect(),
            acknowledgements: Claims::new(submissions.iter().filter_map(|submission| {
                Some((submission.acknowledgement.as_ref()?.position.0, submission))
            })),
            receipts: Claims::new(receipts.iter().map(|response| (response.position.0, response))),
            balance_reads: Claims::new(balance_reads.iter().filter_map(|read| {
                read.response
                    .as_ref()
                    .map(|response| (response.log_size, (read.node_index, response)))
            })),
            served_leaves: Claims::new(
                history.served_leaves.iter().map(|(position, hash)| (*position, hash)),
            ),
            signed_roots: Claims::new(
                (statements.map(|statement| (statement.log_size, &statement.log_root))).chain(
                    checkpoints.map(|checkpoint| (checkpoint.log_size, &checkpoint.log_root)),
                ),
            ),
        }
    }

    pub fn get_size(&self) -> u64 {
        self.frontier.get_size()
    }

    /// Returns each entry's transaction id and leaf hash.
    pub fn compute_hashes(&self, entries: &[LogEntry]) -> Vec<(TransactionId, Hash)> {
        let chain_id = &self.chain_id;
        let compute = |entry: &LogEntry| {
            (entry.transaction.body.compute_id(chain_id), entry.compute_leaf_hash())
        };
        entries.par_iter().with_min_len(MIN_HASHES_PER_TASK).map(compute).collect()
    }

    pub fn check_entry(
        &mut self,
        entry: &LogEntry,
        (id, leaf_hash): (TransactionId, Hash),
        fees: Fees,
        findings: &mut Findings,
    ) {
        self.check_prefix(findings);
        let position = self.get_size();
        let actual = entry.into();
        let Acknowledgement { position: Position(served), .. } = actual;
        require!(findings, P2, served == position, "entry {served} is at position {position}");
        require!(
            findings,
            P2,
            !self.unsigned_ids.contains(&id),
            "position {position} holds transaction {id}, which was never validly signed"
        );
        while let Some(submission) = self.acknowledgements.take_claim(position) {
            require!(
                findings,
                P2,
                (submission.id, submission.acknowledgement.clone()) == (id, Some(actual.clone())),
                "a client recorded {submission:?}, but the final log has {id} with {actual:?}"
            );
        }
        while let Some(ReceiptResponse { node_index, receipt, .. }) =
            self.receipts.take_claim(position)
        {
            require!(
                findings,
                P2,
                receipt.entry == *entry,
                "the receipt of node {node_index} for position {position} differs from the final log"
            );
        }
        require!(
            findings,
            P2,
            self.served_leaves.take_claim(position).is_none_or(|served| *served == leaf_hash),
            "the entry of a page at position {position} differs from the final log"
        );
        self.apply_entry(entry, fees, findings);
        self.id_suffixes.push(u128::from_be_bytes(std::array::from_fn(|index| id.0[16 + index])));
        self.frontier.append_leaf(leaf_hash);
    }

    /// Returns what `entry`, a transfer to `recipient`, must pay instead of a lower transaction fee.
    fn find_account_fee(
        &mut self,
        entry: &LogEntry,
        recipient: &AccountId,
        fees: Fees,
    ) -> Option<Amount> {
        let is_charged = matches!(entry.outcome, Outcome::AccountCreated { .. });
        // Unbonded stake may have created an owner's account.
        if self.balances.find_balance(recipient).is_some()
            || (self.owners.contains(recipient) && !is_charged)
        {
            return None;
        }
        let mut account_fee = fees.account_fee;
        if account_fee.0 == 0 {
            let new_count = self.balances.created_count;
            self.has_paid_default_fee |= is_charged && new_count >= FREE_ACCOUNT_COUNT;
            account_fee = self.has_paid_default_fee.then_some(self.default_account_fee)?;
        }
        (account_fee > fees.fee).then_some(account_fee)
    }

    fn apply_entry(&mut self, entry: &LogEntry, fees: Fees, findings: &mut Findings) {
        let (sender, fee) = (entry.transaction.body.sender, fees.fee);
        let is_transfer = !entry.transaction.body.action.is_stake_change();
        let is_paid = fee.0 == 0 || self.charge_fee(sender, fee);
        require!(
            findings,
            P2,
            is_paid || !is_transfer || self.owners.contains(&sender),
            "the sender of position {} could not pay the fee of {fee}",
            entry.position
        );
        let Action::Transfer { recipient, amount, .. } = entry.transaction.body.action else {
            self.owners.insert(sender);
            return;
        };
        let account_fee = self.find_account_fee(entry, &recipient, fees);
        let remaining_fee = account_fee.map_or(0, |account_fee| account_fee.0 - fee.0);
        let success = account_fee
            .map_or(Outcome::Transferred, |account_fee| Outcome::AccountCreated { account_fee });
        let balance = self.balances.get_balance_mut(sender);
        let expected = match *balance >= amount.0.saturating_add(remaining_fee) {
            true => success.clone(),
            false => Outcome::Rejected(Rejection::InsufficientBalance),
        };
        require!(
            findings,
            P2,
            entry.outcome == expected || self.owners.contains(&sender),
            "position {}: a transfer of {amount} from a balance of {balance} has outcome {:?}",
            entry.position,
            entry.outcome
        );
        if entry.outcome == success {
            *balance = balance.saturating_sub(amount.0.saturating_add(remaining_fee));
            if remaining_fee > 0 {
                *self.balances.get_balance_mut(AccountId::default()) += remaining_fee;
            }
            let balance = self.balances.get_balance_mut(recipient);
            *balance = balance.saturating_add(amount.0);
        }
    }

    /// Returns whether `sender` could pay `fee` to the zero account.
    fn charge_fee(&mut self, sender: AccountId, fee: Amount) -> bool {
        let balance = self.balances.get_balance_mut(sender);
        let Some(rest) = balance.checked_sub(fee.0) else { return false };
        *balance = rest;
        *self.balances.get_balance_mut(AccountId::default()) += fee.0;
        true
    }

    /// Checks the claims about the state after the entries seen so far.
    fn check_prefix(&mut self, findings: &mut Findings) {
        let size = self.get_size();
        while let Some(signed) = self.signed_roots.take_claim(size) {
            let actual = self.frontier.compute_root();
            require!(
                findings,
                P2,
                actual == *signed,
                "a group key signed root {signed} for {size} entries, but the final log has {actual}"
            );
        }
        while let Some((node_index, response)) = self.balance_reads.take_claim(size) {
            let BalanceResponse { account, balance, .. } = response;
            let expected = self.balances.find_balance(account).unwrap_or_default();
            require!(
                findings,
                P5,
                balance.0 == expected || self.owners.contains(account),
                "node {node_index} responded with balance {balance} for {account} at log size {size}, \
                 expected {expected}"
            );
        }
    }

    pub fn finish_check(mut self, findings: &mut Findings) {
        self.check_prefix(findings);
        let size = self.get_size();
        let acknowledged =
            self.acknowledgements.0.map(|(key, _)| ("an acknowledged position", key));
        let proved = self.receipts.0.map(|(key, _)| ("a receipt's position", key));
        let read = self.balance_reads.0.map(|(key, _)| ("a balance read's log size", key));
        let served = self.served_leaves.0.map(|(key, _)| ("a page's position", key));
        for (claim, key) in acknowledged.chain(proved).chain(read).chain(served) {
            let message = format_args!("{claim} is {key}, but the final log has {size} entries");
            findings.add_violation(Promise::P2, message);
        }
        self.id_suffixes.par_sort_unstable();
        for pair in self.id_suffixes.windows(2) {
            require!(
                findings,
                P2,
                pair[0] != pair[1],
                "the transaction whose id ends in {:032x} is in the log twice",
                pair[0]
            );
        }
    }
}
