//! Lets the reads of a flood share their barriers, so that the payload actor sees few of them.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::Snapshot;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Api;
use super::reads::BARRIER_TIMEOUT;
use super::scheduler::Executor;
use super::shares::RequestClass;
use crate::handle::ReadError;

const COLLECTION_INTERVAL: Duration = Duration::from_millis(2);

type BarrierResult = Result<Arc<Snapshot>, ReadError>;

/// The result of the group that is still open. A group closes before it requests its barrier.
#[derive(Default)]
pub(super) struct BarrierGroup(Arc<Mutex<Option<watch::Receiver<Option<BarrierResult>>>>>);

impl Api {
    fn start_barrier_group(&self) -> watch::Receiver<Option<BarrierResult>> {
        let (sender, receiver) = watch::channel(None);
        let (node, open_group) = (self.node.clone(), self.barrier_group.0.clone());
        self.scheduler.get_handle(Executor::ReadPool).spawn(async move {
            tokio::time::sleep(COLLECTION_INTERVAL).await;
            open_group.lock().take();
            sender.send_replace(Some(node.read_current_snapshot(BARRIER_TIMEOUT).await));
        });
        receiver
    }

    /// Returns a state that holds everything committed anywhere before this call.
    pub(super) async fn request_barrier(&self, timeout: Duration) -> BarrierResult {
        if RequestClass::get_current() == RequestClass::Submission
            || !self.scheduler.is_read_share_exceeded()
        {
            return self.node.read_current_snapshot(timeout).await;
        }
        let mut group =
            self.barrier_group.0.lock().get_or_insert_with(|| self.start_barrier_group()).clone();
        let result = tokio::time::timeout(timeout, group.wait_for(Option::is_some)).await;
        result.ok().and_then(|result| result.ok()?.clone()).unwrap_or(Err(ReadError::Timeout))
    }
}
