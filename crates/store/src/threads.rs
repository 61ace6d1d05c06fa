//! Stopping and spreading blocking work.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Ends the background tasks after their present step.
#[derive(Default)]
pub struct StopSignal {
    is_stopped: Mutex<bool>,
    condition: Condvar,
}

impl StopSignal {
    pub fn stop_tasks(&self) {
        *self.is_stopped.lock() = true;
        self.condition.notify_all();
    }

    /// Waits for at most `timeout`, and returns whether the tasks must end.
    pub(crate) fn wait_for_stop(&self, timeout: Duration) -> bool {
        let mut is_stopped = self.is_stopped.lock();
        self.condition.wait_while_for(&mut is_stopped, |is_stopped| !*is_stopped, timeout);
        *is_stopped
    }
}

/// Maps `items` in order, on the caller's thread and at most `thread_count - 1` others.
pub(crate) fn map_concurrently<T: Sync, U: Send>(
    items: &[T],
    thread_count: usize,
    map_item: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    let (next_index, results) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let map_items = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && let Some(item) = items.get(index)
        {
            let result = map_item(item);
            results.lock().push((index, result));
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..thread_count.min(items.len()) {
            // Without a further thread, the others take its items.
            std::thread::Builder::new()
                .name("store-worker".into())
                .spawn_scoped(scope, map_items)
                .ok();
        }
        map_items();
    });
    let mut results = results.into_inner();
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}
