//! Fills the timeline from long polls of a few nodes' status. It knows nothing of faults.

use std::sync::Arc;
use std::time::Duration;

use handoff_api::{Status, UpgradeStage};
use handoff_client::NodeClient;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use crate::{Event, Network, Timeline};

/// An event is observed late only if all of these watchers are at failed nodes.
const WATCHER_COUNT: usize = 5;
const POLL_WAIT: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Runs until it is dropped.
pub async fn run_monitor(network: Arc<Network>) {
    let watchers: JoinSet<()> = (0..WATCHER_COUNT).map(|_| watch_nodes(network.clone())).collect();
    watchers.join_all().await;
}

async fn watch_nodes(network: Arc<Network>) {
    loop {
        let mut nodes = network.list_nodes();
        nodes.retain(|node| node.is_submit_target);
        let node = nodes.choose(&mut rand::rng());
        if let Some(client) = node.map(|node| node.client.with_timeout(REQUEST_TIMEOUT)) {
            watch_node(&network, &client).await;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Returns once the node fails, is not ready or is behind the timeline.
async fn watch_node(network: &Network, client: &NodeClient) -> Option<()> {
    let mut status = client.get_status().await.ok()?;
    loop {
        record_status(network, &status);
        let is_new_key = status.checkpoint_epoch.is_some_and(|epoch| {
            network.timeline.borrow().first_checkpoints.range(epoch..).next().is_none()
        });
        if is_new_key {
            let signed = client.get_checkpoint().await.ok()?.decode().ok()?;
            let time_us = network.clock.get_time_us();
            network.timeline.send_modify(|timeline| {
                timeline
                    .first_checkpoints
                    .entry(signed.checkpoint.epoch)
                    .or_insert((time_us, signed));
            });
        }
        if !status.is_ready || status.local_epoch < network.get_epoch() {
            return None;
        }
        status = client.wait_for_status_change(status.change_token, POLL_WAIT).await.ok()?;
    }
}

fn record_status(network: &Network, status: &Status) {
    let (epoch, time_us) = (status.local_epoch, network.clock.get_time_us());
    if status.epoch_start_timestamp_ms == 0 {
        return;
    }
    let mut leader = network.leader.lock();
    if (epoch, status.round) >= (leader.0, leader.1) {
        let mut changes = network.leader_changes.lock();
        let new_leader =
            status.leader.filter(|new| changes.last().is_none_or(|change| change.1 != *new));
        changes.extend(new_leader.map(|account| (time_us, account)));
        *leader = (epoch, status.round, status.leader);
    }
    network.timeline.send_if_modified(|timeline: &mut Timeline| {
        timeline.start_timestamps_ms.insert(epoch, status.epoch_start_timestamp_ms);
        timeline
            .freeze_timestamps_ms
            .extend(status.freeze_timestamp_ms.map(|time_ms| (epoch, time_ms)));
        let protocol = status.protocol.as_ref();
        timeline
            .protocol_versions
            .extend(protocol.map(|protocol| (epoch, protocol.active_version)));
        let stage = protocol.and_then(|protocol| Some(protocol.upgrade.as_ref()?.stage));
        let is_selected = stage.is_some_and(|stage| stage != UpgradeStage::Announced);
        let is_new_selection = is_selected && timeline.selecting_epochs.insert(epoch);
        timeline.record_event(Event::new(epoch, status.phase.into()), time_us) || is_new_selection
    });
}
