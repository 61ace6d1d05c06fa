//! What a client has learned of one node's health.
//!
//! A node has *failed* while it is silent (see [`super::detector`]) or suspect. It becomes suspect by
//! an error, or by not responding while other nodes do. A background task then probes `/health/ready`
//! until that succeeds or the node leaves the pool. If no node is available, a suspect one gets one
//! request in each [`TRIAL_INTERVAL`], so the backlog of an outage waits in order in the client.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use handoff_api::Heartbeat;
use handoff_types::Backoff;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::detector::{Liveness, SilenceDetector};
use super::monitor::Monitor;
use super::progress::Progress;
use super::window::SendWindow;
use crate::NodeClient;

const PROBE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(2));
/// The time between two requests to a suspect node, which may admit transactions although it is not ready.
const TRIAL_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node with an overtaken request is suspect only after this long without an acknowledgement.
/// Suspicion moves all of its requests, and healthy nodes on a busy machine are late now and then.
const MIN_UNRESPONSIVE_DURATION: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Health {
    detector: SilenceDetector,
    is_suspect: bool,
    /// While the node is suspect, it has no capacity before this time.
    next_trial_at: Option<Instant>,
    last_acknowledgement_at: Option<Instant>,
    /// The start of the first request that was overtaken since the last acknowledgement.
    overtaken_since: Option<Instant>,
    monitored_request_count: usize,
    has_monitor: bool,
}

impl Health {
    fn has_failed(&self) -> bool {
        self.is_suspect || self.detector.get_liveness() == Liveness::Silent
    }

    fn is_live(&self) -> bool {
        self.detector.get_liveness() == Liveness::Live
    }
}

pub(super) struct Node {
    pub client: NodeClient,
    health: Mutex<Health>,
    window: Mutex<SendWindow>,
    /// The flag is derived from `health`, so that a scan of the pool takes no locks.
    is_available: AtomicBool,
    failure: Notify,
    /// Ends the backoff of the probes.
    probe_request: Arc<Notify>,
    pub progress: Progress,
    /// Whether a selection has passed over the node for its progress, since the last stream ended.
    was_avoided: AtomicBool,
    /// The height in the newest heartbeat of any available node of the pool.
    chain_height: Arc<AtomicU64>,
}

/// Until this is dropped, a request counts toward its node's window.
pub(super) struct RequestGuard {
    node: Arc<Node>,
    transaction_count: usize,
    /// Whether the request keeps the node's heartbeat stream open.
    is_monitored: bool,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.node.window.lock().finish_request(self.transaction_count);
        self.node.health.lock().monitored_request_count -= usize::from(self.is_monitored);
    }
}

impl Node {
    pub fn new(client: NodeClient, chain_height: Arc<AtomicU64>) -> Arc<Self> {
        let (health, window, failure, probe_request, progress, was_avoided) = Default::default();
        let is_available = true.into();
        Arc::new(Self {
            client,
            health,
            window,
            is_available,
            failure,
            probe_request,
            progress,
            was_avoided,
            chain_height,
        })
    }

    fn update_health<T>(&self, update: impl FnOnce(&mut Health) -> T) -> T {
        let mut health = self.health.lock();
        let (had_failed, was_suspect) = (health.has_failed(), health.is_suspect);
        let result = update(&mut health);
        if was_suspect && !health.is_suspect {
            health.next_trial_at = None;
            self.window.lock().restart();
        }
        self.is_available.store(health.is_live() && !health.is_suspect, Ordering::Relaxed);
        if health.has_failed() && !had_failed {
            self.failure.notify_waiters();
        }
        result
    }

    pub fn update_detector<T>(&self, update: impl FnOnce(&mut SilenceDetector) -> T) -> T {
        self.update_health(|health| update(&mut health.detector))
    }

    /// Returns whether the node has neither failed nor is catching up after a silence.
    pub fn is_available(&self) -> bool {
        self.is_available.load(Ordering::Relaxed)
    }

    pub async fn wait_for_failure(&self) {
        let notification = self.failure.notified();
        if !self.health.lock().has_failed() {
            notification.await;
        }
    }

    pub fn update_window<T>(&self, update: impl FnOnce(&mut SendWindow) -> T) -> T {
        update(&mut self.window.lock())
    }

    pub fn has_capacity(&self) -> bool {
        let is_trial_due = || self.health.lock().next_trial_at <= Some(Instant::now());
        (self.is_available() || is_trial_due()) && self.window.lock().has_capacity()
    }

    /// Has a suspect node probed at the shortest interval, because a submission waits for capacity.
    pub fn request_probe(&self) {
        if !self.is_available() {
            self.probe_request.notify_one();
        }
    }

    pub fn start_request(
        self: &Arc<Self>,
        transaction_count: usize,
        is_monitored: bool,
    ) -> RequestGuard {
        self.window.lock().start_request(transaction_count);
        if !self.is_available() {
            let health = &mut *self.health.lock();
            health.next_trial_at = health.is_suspect.then(|| Instant::now() + TRIAL_INTERVAL);
        }
        if is_monitored {
            self.start_monitor();
        }
        RequestGuard { node: self.clone(), transaction_count, is_monitored }
    }

    fn start_monitor(self: &Arc<Self>) {
        let mut health = self.health.lock();
        health.monitored_request_count += 1;
        if !std::mem::replace(&mut health.has_monitor, true) {
            let monitor = Monitor { node: Arc::downgrade(self), client: self.client.clone() };
            tokio::spawn(monitor.follow_heartbeats());
        }
    }

    /// Returns whether the monitor must end.
    pub fn stop_monitor_if_idle(&self) -> bool {
        let mut health = self.health.lock();
        let was_avoided = self.was_avoided.swap(false, Ordering::Relaxed);
        let is_idle = health.monitored_request_count == 0 && health.is_live() && !was_avoided;
        if is_idle {
            self.progress.clear_figures();
            health.has_monitor = false;
            health.detector.stop_monitoring();
        }
        is_idle
    }

    /// Keeps the heartbeat stream open, which shows when the node is no longer slow.
    pub fn record_avoidance(&self) {
        self.was_avoided.store(true, Ordering::Relaxed);
    }

    pub fn record_heartbeat(&self, heartbeat: Heartbeat) {
        let (chain_height, now) = (self.chain_height.load(Ordering::Relaxed), Instant::now());
        let interval = self.update_detector(|detector| {
            detector.record_heartbeat(heartbeat, chain_height, now);
            detector.get_interval()
        });
        self.progress.record_heartbeat(&heartbeat, interval, now);
        if self.is_available() {
            self.chain_height.store(heartbeat.height, Ordering::Relaxed);
        }
    }

    /// Returns `None` unless a heartbeat stream is open.
    pub fn get_last_heartbeat(&self) -> Option<Instant> {
        self.health.lock().detector.get_last_arrival()
    }

    pub fn get_last_acknowledgement(&self) -> Option<Instant> {
        self.health.lock().last_acknowledgement_at
    }

    pub fn is_heartbeat_overdue(&self) -> bool {
        self.health.lock().detector.is_heartbeat_overdue(Instant::now())
    }

    pub fn record_acknowledgements(&self, transaction_count: usize, now: Instant) {
        self.window.lock().record_acknowledgements(transaction_count);
        self.update_health(|health| {
            (health.last_acknowledgement_at, health.is_suspect) = (Some(now), false);
            health.overtaken_since = None;
        });
    }

    /// Records that another node has acknowledged a request that started after one of this node's.
    pub fn record_overtaken_request(self: &Arc<Self>, started_at: Instant, now: Instant) {
        let unresponsive_since = {
            let Health { last_acknowledgement_at, overtaken_since, .. } = &mut *self.health.lock();
            let since = last_acknowledgement_at.map_or(started_at, |time| time.max(started_at));
            *overtaken_since.insert(overtaken_since.map_or(since, |time| time.min(since)))
        };
        if now >= unresponsive_since + MIN_UNRESPONSIVE_DURATION {
            self.mark_suspect();
        }
    }

    pub fn mark_suspect(self: &Arc<Self>) {
        if !self.update_health(|health| std::mem::replace(&mut health.is_suspect, true)) {
            tokio::spawn(probe_until_ready(Arc::downgrade(self), self.probe_request.clone()));
        }
    }

    /// Marks the node as suspect unless it has acknowledged a request at or after `since`.
    pub fn suspect_if_unresponsive(self: &Arc<Self>, since: Instant) {
        if self.get_last_acknowledgement() < Some(since) {
            self.mark_suspect();
        }
    }
}

async fn probe_until_ready(node: Weak<Node>, probe_request: Arc<Notify>) {
    let mut interval = PROBE_BACKOFF.first_delay;
    loop {
        sleep(PROBE_BACKOFF.first_delay).await;
        let _ = timeout(interval - PROBE_BACKOFF.first_delay, probe_request.notified()).await;
        let Some(node) = node.upgrade().filter(|node| node.health.lock().is_suspect) else {
            return;
        };
        if node.client.with_timeout(PROBE_TIMEOUT).check_readiness().await.is_ok() {
            return node.update_health(|health| health.is_suspect = false);
        }
        interval = PROBE_BACKOFF.get_next_delay(interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_is_suspect_only_after_200_ms_without_an_acknowledgement() {
        // No request is sent to this URL, since the test ends before the first probe.
        let client = NodeClient::new("http://node.invalid").expect("the URL is valid");
        let (node, start) = (Node::new(client, Arc::default()), Instant::now());
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        node.record_overtaken_request(get_time(0), get_time(150));
        node.record_acknowledgements(1, get_time(160));
        node.record_overtaken_request(get_time(100), get_time(300));
        assert!(node.is_available());
        node.record_overtaken_request(get_time(300), get_time(360));
        assert!(!node.is_available());
    }
}
