//! Limits on received messages that wait for an actor or for the router.
//!
//! - A validator or seed has a quota for each stream. It belongs to the identity, so another
//!   connection gets no new one.
//! - When the quota of its consensus channel is exhausted, reading pauses and TCP slows the peer.
//!   Other messages are dropped, because a pause would hold up its consensus messages too.
//! - All validators also share budgets, with the same two effects. Each keeps an equal part of a
//!   reserve, so the others cannot displace its small messages. No limit grows with the set.
//! - Identities are free, so all observers share one budget for each channel.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use handoff_types::Channel;

use crate::budget::{Budget, Permit};
use crate::framing::{STREAM_COUNT, STREAMS, Stream};

/// One peer's quota for a stream, by channel.
const QUOTA_BYTES: [usize; 3] = [4 << 20, 2 << 20, 32 << 20];
/// All observers' messages, by channel. A lagging node syncs from peers that it does not know.
const OBSERVER_BYTES: [usize; 3] = [16 << 20, 8 << 20, 32 << 20];
/// All validators' droppable messages, by channel. The `keys` channel holds 1,000 dealings.
const VALIDATOR_BYTES: [usize; 3] = [32 << 20, 128 << 20, 64 << 20];
/// All validators' messages on [`PAUSING_STREAM`].
const PAUSING_BYTES: usize = 64 << 20;
/// What all validators, and one of them, may have on each stream beyond its shared budget.
const TOTAL_RESERVED_BYTES: usize = 32 << 20;
const MAX_RESERVED_BYTES: usize = 512 << 10;
const PAUSING_STREAM: Stream = Stream::Direct(Channel::Consensus);

pub(crate) struct Quota {
    budgets: [Arc<Budget>; STREAM_COUNT],
    pub(crate) is_observer: bool,
}

impl Quota {
    pub(crate) fn new(is_observer: bool) -> Arc<Self> {
        let get_bytes = |stream: Stream| {
            stream.get_channel().map_or(0, |channel| QUOTA_BYTES[channel as usize])
        };
        Arc::new(Self { budgets: STREAMS.map(get_bytes).map(Budget::new), is_observer })
    }
}

pub(crate) struct SharedBudgets {
    observers: [Arc<Budget>; 3],
    validators: [Arc<Budget>; 3],
    pausing: Arc<Budget>,
    validator_count: AtomicUsize,
}

impl SharedBudgets {
    pub(crate) fn new() -> Self {
        let [observers, validators] =
            [OBSERVER_BYTES, VALIDATOR_BYTES].map(|sizes| sizes.map(Budget::new));
        Self {
            observers,
            validators,
            pausing: Budget::new(PAUSING_BYTES),
            validator_count: 0.into(),
        }
    }

    pub(crate) fn set_validator_count(&self, count: usize) {
        self.validator_count.store(count, Relaxed);
    }

    /// Returns one validator's reserve on each stream.
    pub(crate) fn get_reserved_bytes(&self) -> usize {
        MAX_RESERVED_BYTES.min(TOTAL_RESERVED_BYTES / self.validator_count.load(Relaxed).max(1))
    }

    /// Waits until a connection may be read. `partial_bytes` of its next messages have arrived.
    pub(crate) async fn wait_until_readable(&self, quota: &Quota, partial_bytes: usize) {
        let own = &quota.budgets[PAUSING_STREAM.get_index()];
        own.wait_until_available().await;
        if own.get_used_bytes() + partial_bytes > self.get_reserved_bytes() {
            self.pausing.wait_until_available().await;
        }
    }

    /// Returns `None` if the message must be dropped.
    pub(crate) fn admit_message(
        &self,
        quota: &Quota,
        stream: Stream,
        message_bytes: usize,
    ) -> Option<Permit> {
        let (own, index) = (&quota.budgets[stream.get_index()], stream.get_channel()? as usize);
        let shared = match (quota.is_observer, stream) {
            (true, Stream::Relayed(_)) => return None,
            (true, _) => &self.observers[index],
            (false, PAUSING_STREAM) => {
                return Some(own.acquire_with(Some(&self.pausing), message_bytes));
            }
            (false, _) => &self.validators[index],
        };
        let is_reserved =
            !quota.is_observer && own.get_used_bytes() + message_bytes <= self.get_reserved_bytes();
        let has_capacity =
            (stream == PAUSING_STREAM || !own.is_exhausted()) && !shared.is_exhausted();
        (is_reserved || has_capacity).then(|| own.acquire_with(Some(shared), message_bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn many_peers_share_a_budget_and_a_validator_keeps_its_reserve() {
        let (shared, stream) = (SharedBudgets::new(), Stream::Direct(Channel::Sync));
        let admit_message =
            |is_observer, bytes| shared.admit_message(&Quota::new(is_observer), stream, bytes);
        let admit_all = |is_observer| -> Vec<_> {
            (0..100).filter_map(|_| admit_message(is_observer, 8 << 20)).collect()
        };
        let (observer_permits, validator_permits) = (admit_all(true), admit_all(false));
        assert_eq!((observer_permits.len(), validator_permits.len()), (4, 8));
        assert!(admit_message(true, 1).is_none());
        assert!(admit_message(false, MAX_RESERVED_BYTES).is_some());
    }

    #[test]
    fn a_thousand_validators_that_fill_every_stream_hold_under_768_mib() {
        const MESSAGE_BYTES: usize = 16 << 10;
        let (shared, mut permits) = (SharedBudgets::new(), Vec::new());
        shared.set_validator_count(1000);
        let is_readable = |quota: &Quota| {
            let context = &mut Context::from_waker(Waker::noop());
            pin!(shared.wait_until_readable(quota, 0)).poll(context).is_ready()
        };
        for _ in 0..1000 {
            let quota = Quota::new(false);
            let droppable = STREAMS[1..].iter().filter(|stream| **stream != PAUSING_STREAM);
            for stream in droppable.chain([&PAUSING_STREAM]) {
                let previous_count = permits.len();
                permits.extend(std::iter::from_fn(|| {
                    is_readable(&quota)
                        .then(|| shared.admit_message(&quota, *stream, MESSAGE_BYTES))?
                }));
                assert!(permits.len() > previous_count, "{stream:?} has no reserve");
            }
        }
        assert!(permits.len() * MESSAGE_BYTES < 768 << 20, "{} messages", permits.len());
    }
}
