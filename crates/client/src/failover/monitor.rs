//! The background task that feeds one node's heartbeats to its [`SilenceDetector`].
//!
//! The task runs while a request to the node is in flight or the node is not live. It holds a weak
//! reference, so it also ends when the node leaves the pool.

use std::sync::Weak;
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::detector::SilenceDetector;
use super::health::Node;
use crate::NodeClient;
use crate::heartbeats::HeartbeatStream;

/// A short stream costs a node little after a wallet's only transfer, and leaves its connection open.
const STREAM_DURATION: Duration = Duration::from_secs(2);
const STREAM_TIMEOUT: Duration = Duration::from_secs(10);
/// The shortest time between two requests, which matters if a stream fails or ends early.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Monitor {
    pub node: Weak<Node>,
    pub client: NodeClient,
}

impl Monitor {
    pub async fn follow_heartbeats(self) {
        self.update_detector(|detector| detector.start_monitoring(Instant::now()));
        loop {
            let next_request_at = Instant::now() + MIN_REQUEST_INTERVAL;
            let is_complete = timeout(STREAM_TIMEOUT, self.read_stream()).await == Ok(Some(()));
            if !is_complete || Instant::now() < next_request_at {
                self.update_detector(SilenceDetector::stop_monitoring);
                self.node.upgrade().inspect(|node| node.progress.clear_figures());
                sleep_until(next_request_at).await;
                self.update_detector(|detector| detector.start_monitoring(Instant::now()));
            }
            if self.node.upgrade().is_none_or(|node| node.stop_monitor_if_idle()) {
                return;
            }
        }
    }

    /// Returns `None` if the stream fails or the node has left the pool.
    async fn read_stream(&self) -> Option<()> {
        let mut requested_at = Some(Instant::now());
        let request = HeartbeatStream::open(&self.client, STREAM_DURATION);
        let Some(mut stream) = self.run_with_deadline_checks(request).await?.ok()? else {
            self.update_detector(SilenceDetector::record_refusal);
            return None;
        };
        while let Some(heartbeat) =
            self.run_with_deadline_checks(stream.read_heartbeat()).await?.ok()?
        {
            if let Some(requested_at) = requested_at.take() {
                self.update_detector(|detector| detector.record_round_trip(requested_at.elapsed()));
            }
            self.node.upgrade()?.record_heartbeat(heartbeat);
        }
        Some(())
    }

    async fn run_with_deadline_checks<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut future = std::pin::pin!(future);
        while let Some(deadline) = self.update_detector(|detector| detector.get_deadline())? {
            match timeout_at(deadline, &mut future).await {
                Ok(output) => return Some(output),
                Err(_) => {
                    self.update_detector(|detector| detector.check_deadline(Instant::now()))?
                }
            }
        }
        Some(future.await)
    }

    fn update_detector<T>(&self, update: impl FnOnce(&mut SilenceDetector) -> T) -> Option<T> {
        self.node.upgrade().map(|node| node.update_detector(update))
    }
}
