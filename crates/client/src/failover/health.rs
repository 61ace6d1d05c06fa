//! What a client has learned of one node's health.
//!
//! A node has *failed* while it is silent (see [`super::detector`]) or suspect. It becomes suspect by
//! an error, or by not answering while other nodes do. A background task then probes `/health/ready`
//! until that succeeds or the node leaves the pool.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use handoff_api::Heartbeat;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::detector::{Liveness, SilenceDetector};
use super::monitor::Monitor;
use crate::NodeClient;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Health {
    detector: SilenceDetector,
    is_suspect: bool,
    last_acknowledgement_at: Option<Instant>,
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
    /// It is derived from `health`, so that a scan of the pool takes no locks.
    is_available: AtomicBool,
    failure: Notify,
    /// The height in the newest heartbeat of any available node of the pool.
    chain_height: Arc<AtomicU64>,
}

/// The node's heartbeats are followed at least until this is dropped.
pub(super) struct MonitorGuard(Arc<Node>);

impl Drop for MonitorGuard {
    fn drop(&mut self) {
        self.0.health.lock().monitored_request_count -= 1;
    }
}

impl Node {
    pub fn new(client: NodeClient, chain_height: Arc<AtomicU64>) -> Arc<Self> {
        let (health, failure) = Default::default();
        Arc::new(Self { client, health, is_available: true.into(), failure, chain_height })
    }

    fn update_health<T>(&self, update: impl FnOnce(&mut Health) -> T) -> T {
        let mut health = self.health.lock();
        let had_failed = health.has_failed();
        let result = update(&mut health);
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

    pub fn start_monitor(self: &Arc<Self>) -> MonitorGuard {
        let mut health = self.health.lock();
        health.monitored_request_count += 1;
        if !std::mem::replace(&mut health.has_monitor, true) {
            let monitor = Monitor { node: Arc::downgrade(self), client: self.client.clone() };
            tokio::spawn(monitor.follow_heartbeats());
        }
        MonitorGuard(self.clone())
    }

    /// Returns whether the monitor must end.
    pub fn stop_monitor_if_idle(&self) -> bool {
        let mut health = self.health.lock();
        let is_idle = health.monitored_request_count == 0 && health.is_live();
        if is_idle {
            health.has_monitor = false;
            health.detector.stop_monitoring();
        }
        is_idle
    }

    pub fn record_heartbeat(&self, heartbeat: Heartbeat) {
        let (chain_height, now) = (self.chain_height.load(Ordering::Relaxed), Instant::now());
        self.update_detector(|detector| detector.record_heartbeat(heartbeat, chain_height, now));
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

    pub fn record_acknowledgement(&self, now: Instant) {
        self.update_health(|health| {
            (health.last_acknowledgement_at, health.is_suspect) = (Some(now), false);
        });
    }

    pub fn mark_suspect(self: &Arc<Self>) {
        if !self.update_health(|health| std::mem::replace(&mut health.is_suspect, true)) {
            tokio::spawn(probe_until_ready(Arc::downgrade(self)));
        }
    }

    /// Marks the node as suspect unless it has acknowledged a request at or after `since`.
    pub fn suspect_if_unresponsive(self: &Arc<Self>, since: Instant) {
        if self.get_last_acknowledgement() < Some(since) {
            self.mark_suspect();
        }
    }
}

async fn probe_until_ready(node: Weak<Node>) {
    let mut interval = MIN_PROBE_INTERVAL;
    loop {
        sleep(interval).await;
        let Some(node) = node.upgrade().filter(|node| node.health.lock().is_suspect) else {
            return;
        };
        if node.client.with_timeout(PROBE_TIMEOUT).check_readiness().await.is_ok() {
            return node.update_health(|health| health.is_suspect = false);
        }
        interval = (interval * 2).min(MAX_PROBE_INTERVAL);
    }
}
