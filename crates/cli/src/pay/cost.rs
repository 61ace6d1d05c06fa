//! What the rows of a file cost, with their fees.
//!
//! With an account fee, that takes a look-up of each recipient, which a payment skips if the
//! balance covers that fee for all that no earlier look-up has found.

use std::collections::BTreeSet;

use anyhow::Result;
use handoff_client::ClientError;
use handoff_node::files::Payment;
use handoff_types::{AccountId, Amount};

use super::reader::{ChainReader, ChainState};
use crate::exit::Exit;

pub struct Cost<'a> {
    state: &'a ChainState,
    row_count: usize,
    total_amount: u128,
    /// `recipients` is empty if the chain has no account fee.
    recipients: BTreeSet<AccountId>,
}

impl<'a> Cost<'a> {
    pub fn new<'b>(payments: impl Iterator<Item = &'b Payment>, state: &'a ChainState) -> Self {
        let mut cost = Self { state, row_count: 0, total_amount: 0, recipients: BTreeSet::new() };
        for payment in payments {
            cost.row_count += 1;
            cost.total_amount += payment.amount.0;
            cost.recipients.extend(state.account_fee.map(|_| payment.recipient));
        }
        cost
    }

    /// Returns the sum of the amounts and the fees, or fails if it exceeds the balance.
    pub fn check_balance(&self, new_account_count: usize) -> Result<Amount> {
        let Self {
            state: ChainState { account, fee, account_fee, .. },
            row_count,
            total_amount,
            ..
        } = *self;
        let fees = (fee.0.saturating_mul((row_count - new_account_count) as u128)).saturating_add(
            account_fee.unwrap_or(*fee).0.saturating_mul(new_account_count as u128),
        );
        let cost = total_amount.checked_add(fees).filter(|cost| *cost <= account.balance.0);
        cost.map(Amount).ok_or_else(|| {
            let suffix = match new_account_count {
                0 => String::new(),
                count => format!(", of which {count} create an account"),
            };
            Exit::Rejected.create_error(format!(
                "the sender's balance is {}, below the total of {total_amount} plus the fees of {fees} \
                 for {row_count} open rows{suffix}",
                account.balance
            ))
        })
    }

    /// Returns the number of rows that would pay the account fee.
    pub async fn count_new_accounts(&self, reader: &mut ChainReader) -> Result<usize, ClientError> {
        match self.recipients.is_empty() {
            true => Ok(0),
            false => reader.count_new_accounts(&self.recipients, self.state).await,
        }
    }

    /// Returns why the balance is too low. It looks the recipients up only if that decides the result.
    pub async fn find_shortage(
        &self,
        reader: &mut ChainReader,
    ) -> Result<Option<anyhow::Error>, ClientError> {
        match [0, reader.count_unknown_accounts(&self.recipients)]
            .map(|count| self.check_balance(count))
        {
            [Ok(_), Err(_)] => Ok(self.check_balance(self.count_new_accounts(reader).await?).err()),
            [lower_bound, _] => Ok(lower_bound.err()),
        }
    }
}
