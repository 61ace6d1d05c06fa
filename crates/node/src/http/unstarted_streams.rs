//! Limits the HTTP/2 streams of one executor that wait for their first poll.
//!
//! Otherwise each connection would start all of its streams before any is charged for a response.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::Notify;
use tokio::sync::futures::Notified;

/// An executor reads no connection while more streams than this are unstarted.
const MAX_UNSTARTED_COUNT: usize = 1024;
/// The waiting connections check the limit again each time that this many streams have started.
const NOTIFICATION_INTERVAL: usize = MAX_UNSTARTED_COUNT / 4;

#[derive(Default)]
pub(super) struct UnstartedStreams {
    unstarted_count: AtomicUsize,
    started_count: AtomicUsize,
    progress: Notify,
}

/// Counts one stream as unstarted until this is dropped.
pub(super) struct UnstartedStream(Arc<UnstartedStreams>);

impl Drop for UnstartedStream {
    fn drop(&mut self) {
        self.0.unstarted_count.fetch_sub(1, Ordering::SeqCst);
        if self.0.started_count.fetch_add(1, Ordering::SeqCst).is_multiple_of(NOTIFICATION_INTERVAL)
        {
            self.0.progress.notify_waiters();
        }
    }
}

impl UnstartedStreams {
    pub fn add_stream(self: &Arc<Self>) -> UnstartedStream {
        self.unstarted_count.fetch_add(1, Ordering::SeqCst);
        UnstartedStream(self.clone())
    }

    /// Returns `None` within the limit. Above it, returns a future that ends when more streams have
    /// started. A connection that yielded instead would be polled dozens of times for each stream,
    /// because tokio moves the overflow of a thread's run queue to a queue that it rarely reads.
    pub fn check_limit(&self) -> Option<Notified<'_>> {
        let progress = self.progress.notified();
        (self.unstarted_count.load(Ordering::SeqCst) > MAX_UNSTARTED_COUNT).then_some(progress)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_connection_above_the_limit_sleeps_until_streams_have_started() {
        let streams = Arc::new(UnstartedStreams::default());
        for initial_count in [0, 1, NOTIFICATION_INTERVAL - 1] {
            (0..initial_count).for_each(|_| drop(streams.add_stream()));
            let mut tokens = Vec::from_iter((0..MAX_UNSTARTED_COUNT).map(|_| streams.add_stream()));
            assert!(streams.check_limit().is_none());
            tokens.push(streams.add_stream());
            let mut progress = Box::pin(streams.check_limit().unwrap());
            assert_eq!(progress.as_mut().now_or_never(), None);
            tokens.truncate(tokens.len() - NOTIFICATION_INTERVAL);
            assert_eq!(progress.now_or_never(), Some(()));
            assert!(streams.check_limit().is_none());
        }
    }
}
