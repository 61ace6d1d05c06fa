//! The transaction of each row. It depends only on the plan and on chain time. This module performs no I/O.
//!
//! Chain time is divided into *periods*, and every transaction of a period expires at its end. A row
//! has one nonce, so it has one transaction id in each period, whichever process signs it. A process
//! signs a row only after it has seen chain time in that period, and then read the sender's entries up
//! to that time without finding the row. The row's earlier transactions can then never commit. So a
//! row commits at most once.
//!
//! A recovery with a loss can take chain time back, which makes the transactions of later periods valid
//! again. So the journal records each period before its first signature, and no run signs in an earlier one.
//! An old copy of the journal lacks those records, so the local clock bounds the periods too: no run signs
//! in a period that this clock has not reached, and after a recovery none signs in one that it had passed.

use std::num::NonZeroU64;

use handoff_node::files::Payment;
use handoff_types::{AccountId, Action, Hash, Nonce, TransactionBody};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub genesis_hash: Hash,
    pub sender: AccountId,
    /// The nonce of the first row. It is random, and the other rows have the following ones.
    pub first_nonce: Nonce,
    /// The start of the first period, in chain time.
    pub started_at_ms: u64,
    pub period_ms: NonZeroU64,
    pub payments: Vec<Payment>,
}

impl Plan {
    /// Returns the end of the period that contains `chain_time_ms`.
    pub fn compute_expiry_ms(&self, chain_time_ms: u64) -> u64 {
        let period_index = chain_time_ms.saturating_sub(self.started_at_ms) / self.period_ms;
        self.started_at_ms + (period_index + 1) * self.period_ms.get()
    }

    /// Returns the start of the period that ends at `expiry_ms`.
    pub fn compute_start_ms(&self, expiry_ms: u64) -> u64 {
        expiry_ms.saturating_sub(self.period_ms.get())
    }

    pub fn build_body(&self, row_index: usize, expires_at_ms: u64) -> TransactionBody {
        let nonce = Nonce(self.first_nonce.0.wrapping_add(row_index as u64));
        let action = Action::from(self.payments[row_index].clone());
        TransactionBody { sender: self.sender, nonce, expires_at_ms, action }
    }

    /// Returns the index of the row that `body` pays, if any.
    pub fn find_row(&self, body: &TransactionBody) -> Option<usize> {
        let row_index = usize::try_from(body.nonce.0.wrapping_sub(self.first_nonce.0)).ok()?;
        let is_row = row_index < self.payments.len()
            && *body == self.build_body(row_index, body.expires_at_ms);
        is_row.then_some(row_index)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use handoff_types::{Amount, PublicKey};

    use super::*;

    /// Returns a plan with three identical rows, whose nonces wrap around.
    pub fn build_plan() -> Plan {
        let payment =
            Payment { recipient: PublicKey([2; 32]), amount: Amount(5), reference: "é\n".into() };
        Plan {
            genesis_hash: Hash::default(),
            sender: PublicKey([1; 32]),
            first_nonce: Nonce(u64::MAX),
            started_at_ms: 500,
            period_ms: NonZeroU64::new(1000).expect("it is positive"),
            payments: vec![payment; 3],
        }
    }

    /// A transaction commits only in a block whose time is before its expiry.
    #[test]
    fn the_expiry_changes_exactly_when_the_previous_one_has_passed() {
        let times_ms = [0, 500, 1499, 1500, 2499, 9000];
        let expiries_ms = times_ms.map(|time_ms| build_plan().compute_expiry_ms(time_ms));
        assert_eq!(expiries_ms, [1500, 1500, 1500, 2500, 2500, 9500]);
    }

    #[test]
    fn only_the_transactions_of_a_row_are_attributed_to_it() {
        let plan = build_plan();
        for row_index in 0..3 {
            assert_eq!(plan.find_row(&plan.build_body(row_index, 7)), Some(row_index));
        }
        let body = plan.build_body(0, 7);
        for other in [
            TransactionBody { sender: PublicKey([3; 32]), ..body.clone() },
            TransactionBody { nonce: Nonce(2), ..body.clone() },
            TransactionBody { action: Action::Leave {}, ..body },
        ] {
            assert_eq!(plan.find_row(&other), None);
        }
    }
}
