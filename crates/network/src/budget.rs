//! Byte limits on messages that wait for another thread.
//!
//! A budget admits a message while it is not exhausted, so it is exceeded by at most one message.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tokio::sync::Notify;

/// Added to each message's length, so that empty messages are limited too.
pub(crate) const MESSAGE_OVERHEAD_BYTES: usize = 512;

pub(crate) struct Budget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    available: Notify,
}

/// A message's part of one or two budgets, returned on drop.
pub struct Permit {
    budgets: [Option<Arc<Budget>>; 2],
    bytes: usize,
}

struct ChargedMessage {
    bytes: Bytes,
    _permit: Permit,
}

impl AsRef<[u8]> for ChargedMessage {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Budget {
    pub(crate) fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, used_bytes: AtomicUsize::new(0), available: Notify::new() })
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.get_used_bytes() >= self.max_bytes
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Ordering::Acquire)
    }

    pub(crate) fn acquire(self: &Arc<Self>, message_bytes: usize) -> Permit {
        self.acquire_with(None, message_bytes)
    }

    /// Returns `bytes`, which count against this budget until their last clone is dropped.
    pub(crate) fn charge_message(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(ChargedMessage { _permit: self.acquire(bytes.len()), bytes })
    }

    pub(crate) fn acquire_with(
        self: &Arc<Self>,
        other: Option<&Arc<Self>>,
        message_bytes: usize,
    ) -> Permit {
        let bytes = message_bytes + MESSAGE_OVERHEAD_BYTES;
        let budgets = [Some(self.clone()), other.cloned()];
        for budget in budgets.iter().flatten() {
            budget.used_bytes.fetch_add(bytes, Ordering::AcqRel);
        }
        Permit { budgets, bytes }
    }

    /// Every waiter proceeds after a release, even if another exhausts the budget again first.
    pub(crate) async fn wait_until_available(&self) {
        if self.is_exhausted() {
            // The future is created first, so a release after the second check wakes it.
            let release = self.available.notified();
            if self.is_exhausted() {
                release.await;
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        for budget in self.budgets.iter().flatten() {
            let previous_bytes = budget.used_bytes.fetch_sub(self.bytes, Ordering::AcqRel);
            if (previous_bytes - self.bytes + 1..=previous_bytes).contains(&budget.max_bytes) {
                budget.available.notify_waiters();
            }
        }
    }
}
