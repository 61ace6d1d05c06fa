//! The background tasks. Each has a thread of low priority, and no failure of theirs is fatal.

mod counter;
mod cursor;
mod identity;
mod merger;
mod progress;
mod publisher;
mod restorer;
mod scrubber;
mod snapshots;
mod state;
mod verifier;

use std::io;
use std::thread::Scope;
use std::time::Duration;

pub(crate) use counter::Counter;
pub use state::{EpochRecord, StateSource};

use handoff_types::Backoff;

use crate::error::Result;
use crate::stores::{Store, Task};
use crate::{StopSignal, StoredLog};

/// The delay of a task that has no work.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(64));

impl StoredLog {
    /// Repeats `run_step`, which returns the delay before its next call.
    fn spawn_task<'a>(
        &'a self,
        (scope, stop): (&'a Scope<'a, '_>, &'a StopSignal),
        name: &str,
        mut run_step: impl FnMut() -> Duration + Send + 'a,
    ) -> io::Result<()> {
        let builder = std::thread::Builder::new().name(format!("store-{name}"));
        let thread = builder.spawn_scoped(scope, move || {
            (self.stores.lower_thread_priority)();
            while !stop.wait_for_stop(run_step()) {}
        });
        thread.map(drop).inspect_err(|_| stop.stop_tasks())
    }

    /// Like [`StoredLog::spawn_task`], and shows a failure in the status of `store`.
    fn spawn_store_task<'a>(
        &'a self,
        threads: (&'a Scope<'a, '_>, &'a StopSignal),
        (store, task, name): (&'a Store, Task, &str),
        mut run_step: impl FnMut() -> Result<Duration> + Send + 'a,
    ) -> io::Result<()> {
        self.spawn_task(threads, name, move || {
            let result = run_step();
            store.record_result(task, &result);
            result.unwrap_or(2 * RETRY_BACKOFF.first_delay)
        })
    }

    /// Starts only the tasks that confirm entries for pruning, which need no space on the node's disk.
    pub fn spawn_verifiers<'a>(
        &'a self,
        scope: &'a Scope<'a, '_>,
        stop: &'a StopSignal,
    ) -> io::Result<()> {
        for store in &self.stores.stores {
            let mut verifier = verifier::Verifier::new(self, store);
            self.spawn_store_task((scope, stop), (store, Task::Verifier, "verify"), move || {
                verifier.run_step()
            })?;
        }
        Ok(())
    }

    /// Runs all tasks until `stop` is signaled.
    pub fn run_tasks(&self, source: &dyn StateSource, stop: &StopSignal) -> io::Result<()> {
        std::thread::scope(|scope| {
            let threads = (scope, stop);
            self.spawn_verifiers(scope, stop)?;
            for store in &self.stores.stores {
                let mut publisher = publisher::Publisher::new(self, store);
                self.spawn_store_task(threads, (store, Task::Publisher, "publish"), move || {
                    publisher.run_step()
                })?;
                let mut scrubber = scrubber::Scrubber::new(self, store);
                self.spawn_store_task(threads, (store, Task::Scrubber, "scrub"), move || {
                    scrubber.run_step()
                })?;
                if !store.bucket.config.read_only {
                    let mut publisher = state::StatePublisher::new(self, store, source);
                    self.spawn_store_task(threads, (store, Task::State, "state"), move || {
                        publisher.run_step()
                    })?;
                }
            }
            if self.settings.merges_indexes {
                let mut merger = merger::Merger::new(self);
                self.spawn_task(threads, "merge", move || merger.run_step())?;
            }
            let mut restorer = restorer::Restorer::new(self, stop);
            self.spawn_task(threads, "restore", move || restorer.run_pass())
        })
    }
}
