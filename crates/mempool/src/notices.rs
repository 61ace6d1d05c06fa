//! How a block tells the origins that its proposer has dropped the queued transfers of a sender.
//!
//! The notices follow the payload's barriers and [`NOTICE_SEPARATOR`], in the form of barriers, so
//! consensus and execution ignore them. A notice justifies nothing: an origin acts on it only if the
//! log shows that the sender had exhausted its balance.

use std::time::Duration;

use foldhash::HashMap;
use handoff_types::limits::MAX_BARRIERS_PER_BLOCK;
use handoff_types::{AccountId, Barrier, Payload, Transaction};

use crate::Item;

/// A node ignores this barrier in its peers' streams, so only a proposer can write a notice.
pub(crate) const NOTICE_SEPARATOR: Barrier = Barrier([0xff; 16]);

/// A notice and the separator are smaller than the transaction that they replace.
pub(crate) const NOTICE_BYTES: usize = 2 * size_of::<Barrier>();

/// The most barriers of streams in a block. They have no fee, so they must leave capacity for notices.
pub(crate) const MAX_STREAM_BARRIERS: usize = MAX_BARRIERS_PER_BLOCK - MAX_BARRIERS_PER_BLOCK / 4;

/// The first half of an account id. Two senders share one only after a search of 2^64 keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct AccountPrefix(u128);

impl From<&AccountId> for AccountPrefix {
    fn from(account: &AccountId) -> Self {
        Self(u128::from_le_bytes(*account.0.first_chunk().expect("an account id has 32 bytes")))
    }
}

/// Appends as many notices as the limit on barriers allows. The caller has reserved their bytes.
pub(crate) fn append_notices(payload: &mut Payload, mut senders: Vec<AccountPrefix>) {
    senders.sort_unstable();
    senders.dedup();
    if !senders.is_empty() {
        payload.barriers.push(NOTICE_SEPARATOR);
        payload.barriers.extend(senders.iter().map(|sender| Barrier(sender.0.to_le_bytes())));
        payload.barriers.truncate(MAX_BARRIERS_PER_BLOCK);
    }
}

/// When a proposer last dropped the transfers of each sender.
#[derive(Default)]
pub(crate) struct ExhaustedSenders(HashMap<AccountPrefix, Duration>);

impl ExhaustedSenders {
    pub fn insert_sender(&mut self, sender: AccountPrefix, dropped_at: Duration) {
        let last_dropped_at = self.0.entry(sender).or_default();
        *last_dropped_at = dropped_at.max(*last_dropped_at);
    }

    /// Returns whether `payload`, which arrived at `arrived_at`, has a notice.
    pub fn insert_notices(&mut self, payload: &Payload, arrived_at: Duration) -> bool {
        let barriers = payload.barriers.iter();
        let notices = barriers.skip_while(|barrier| **barrier != NOTICE_SEPARATOR).skip(1);
        let senders = notices.map(|notice| AccountPrefix(u128::from_le_bytes(notice.0)));
        senders.map(|sender| self.insert_sender(sender, arrived_at)).count() > 0
    }

    /// Whether `item` is a transfer whose sender's transfers were dropped at `since` or later.
    pub fn is_dropped<T: AsRef<Transaction>>(&self, item: &Item<T>, since: Duration) -> bool {
        let Some(body) = item.get_transaction().map(|transaction| &transaction.body) else {
            return false;
        };
        !body.action.is_stake_change()
            && self.0.get(&(&body.sender).into()).is_some_and(|dropped_at| *dropped_at >= since)
    }

    pub fn remove_older(&mut self, min_dropped_at: Duration) {
        self.0.retain(|_, dropped_at| *dropped_at >= min_dropped_at);
    }
}
