//! Wakes the long polls of accounts. One task reads each new entry, however many polls wait.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use handoff_types::{AccountId, LogEntry, Position};
use tokio::sync::{Notify, watch};

use super::Api;

/// Past this many new entries, the subscribers consult the account index instead.
const MAX_READ_ENTRIES: u64 = 16_384;

/// The accounts that sent or received the entries at `positions`.
#[derive(Default)]
pub(super) struct Activity {
    positions: Range<u64>,
    accounts: HashSet<AccountId>,
}

#[derive(Default)]
pub(super) struct ActivityFeed {
    newest: watch::Sender<Activity>,
    new_subscriber: Notify,
}

impl ActivityFeed {
    pub fn subscribe(&self) -> watch::Receiver<Activity> {
        let receiver = self.newest.subscribe();
        self.new_subscriber.notify_one();
        receiver
    }
}

/// Waits until `account` may have an entry from `from`. Returns a position before which it has none.
pub(super) async fn wait_for_activity(
    feed: &mut watch::Receiver<Activity>,
    account: &AccountId,
    mut from: u64,
) -> u64 {
    let may_have_entry = |Activity { positions, accounts }: &Activity| {
        let is_possible = positions.start > from || accounts.contains(account);
        if !is_possible {
            from = from.max(positions.end);
        }
        is_possible && positions.end > from
    };
    feed.wait_for(may_have_entry).await.ok();
    from
}

impl Api {
    /// Follows the log while the feed has subscribers. A subscriber that misses a position, because
    /// this task or the subscriber skipped it, reads the history itself.
    pub(super) async fn publish_activity(self: Arc<Self>) {
        let mut log_size = self.node.latest.archived_log_size.subscribe();
        loop {
            self.activity.new_subscriber.notified().await;
            let mut next = *log_size.borrow();
            self.activity.newest.send_replace(Activity::create_empty(next));
            while self.activity.newest.receiver_count() > 0 {
                let Ok(size) = log_size.wait_for(|size| *size > next).await.map(|size| *size)
                else {
                    return;
                };
                let start = next.max(size.saturating_sub(MAX_READ_ENTRIES));
                let result = self.run_blocking(move |api| {
                    let history = &api.node.storage.history;
                    let entries =
                        history.read_entry_page(Position(start), (size - start) as usize)?;
                    let accounts = entries.iter().flat_map(LogEntry::iter_accounts).copied();
                    let positions = start..start + entries.len() as u64;
                    Ok(Activity { positions, accounts: accounts.collect() })
                });
                let activity = result.await.ok().filter(|activity| activity.positions.end == size);
                self.activity.newest.send_replace(activity.unwrap_or(Activity::create_empty(size)));
                next = size;
            }
        }
    }
}

impl Activity {
    fn create_empty(position: u64) -> Self {
        Self { positions: position..position, accounts: HashSet::new() }
    }
}
