//! What the payload actor and the replica publish between commits, when a current replica reports no status.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

#[derive(Debug, Default)]
pub struct StreamGauges {
    pending_count: AtomicUsize,
    forwarding_ms: AtomicU64,
    lag_ms: AtomicU64,
    receives_proposals: AtomicBool,
    needs_measurement: AtomicBool,
}

impl StreamGauges {
    /// Returns the number of this node's clients' transactions that await their commit.
    pub fn get_pending_count(&self) -> usize {
        self.pending_count.load(Relaxed)
    }

    /// Returns how long this node's last acknowledged item took, or the age of an older item in flight
    /// if that is longer. A node that receives only commits has no comparable figure.
    pub fn get_forwarding_ms(&self) -> Option<u64> {
        self.receives_proposals.load(Relaxed).then(|| self.forwarding_ms.load(Relaxed))
    }

    /// Returns how long this node has known of a commit that it has not executed.
    pub fn get_lag(&self) -> Duration {
        Duration::from_millis(self.lag_ms.load(Relaxed))
    }

    pub(crate) fn set_lag(&self, lag: Duration) {
        self.lag_ms.store(lag.as_millis() as u64, Relaxed);
    }

    /// Makes an idle node send a barrier, which renews [`StreamGauges::get_forwarding_ms`].
    pub fn request_measurement(&self) {
        self.needs_measurement.store(true, Relaxed);
    }

    pub(super) fn set_pending_count(&self, count: usize) {
        self.pending_count.store(count, Relaxed);
    }

    /// `age` is that of the oldest item in flight before a block, if there was one. Returns whether a
    /// barrier must be sent.
    pub(super) fn record_forwarding(
        &self,
        age: Option<Duration>,
        is_acknowledged: bool,
        is_proposal: bool,
    ) -> bool {
        if let Some(age_ms) = age.map(|age| age.as_millis() as u64).filter(|_| is_proposal)
            && (is_acknowledged || age_ms > self.forwarding_ms.load(Relaxed))
        {
            self.forwarding_ms.store(age_ms, Relaxed);
        }
        self.receives_proposals.store(is_proposal, Relaxed);
        self.needs_measurement.swap(false, Relaxed) && age.is_none()
    }
}
