//! Reading back the subtrees that pruning is about to delete, and watching the store's identity.

use std::time::{Duration, Instant};

use handoff_types::{Hash, LogEntry};

use super::IDLE_INTERVAL;
use crate::catalog::NodeId;
use crate::error::Result;
use crate::stores::{Store, Verification};
use crate::threads::map_concurrently;
use crate::{StoredLog, names};

/// How often the identity and the metadata of each verified object are read again.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// After this time, unchanged metadata no longer replaces a download.
const MAX_VERIFICATION_AGE: Duration = Duration::from_secs(3600);
/// A copy of a store is recognized after two increments, which take less than a minute.
const COUNTER_INTERVAL: Duration = Duration::from_secs(25);
const CONCURRENT_SUBTREE_COUNT: usize = 2;

/// A subtree that a store has just served whole and intact.
pub struct VerifiedSubtree<T> {
    /// The fold of its entries.
    pub output: T,
    pub verification: Verification,
    pub is_repaired: bool,
}

impl StoredLog {
    /// Downloads a subtree from `store`. If it is damaged there, this first writes it again from the
    /// history or another store, and returns the damage as the error if neither has it.
    pub(super) fn verify_subtree<T: Default>(
        &self,
        store: &Store,
        index: u64,
        root: Hash,
        fold: impl Fn(&mut T, &[LogEntry]),
    ) -> Result<VerifiedSubtree<T>> {
        let (bucket, name) = (&store.bucket, names::format_subtree(index, root));
        let download = || bucket.scan_durable_subtree(index, root, &fold);
        let was_published = store.state.lock().is_published(index);
        let (mut result, mut is_repaired) = (download(), false);
        if let Some(error) =
            result.as_ref().err().filter(|error| error.is_damage() && !bucket.config.read_only)
        {
            let mut others = self.stores.stores.iter().filter(|other| !std::ptr::eq(*other, store));
            let find_copy = || {
                others
                    .find_map(|other| Some(other.bucket.scan_subtree(index, root, |_| {}).ok()?.0))
            };
            if let Some(copy) = self.scan_local_subtree(index, root, |_| {})?.or_else(find_copy) {
                self.write_subtree(bucket, copy)?;
                if was_published {
                    store.state.lock().repair_count += 1;
                    tracing::warn!(%error, "wrote an object again");
                }
                (result, is_repaired) = (download(), true);
            }
        }
        let (output, metadata) = result?;
        let now = Instant::now();
        let verification = Verification { name, metadata, read_at: now, confirmed_at: now };
        Ok(VerifiedSubtree { output, verification, is_repaired })
    }
}

pub struct Verifier<'a> {
    log: &'a StoredLog,
    store: &'a Store,
    next_refresh_at: Instant,
    /// The time of the last increment of the counter, and the store's identity at that time.
    last_increment: Option<(Instant, Hash)>,
}

impl<'a> Verifier<'a> {
    pub fn new(log: &'a StoredLog, store: &'a Store) -> Self {
        Self { log, store, next_refresh_at: Instant::now(), last_increment: None }
    }

    fn update_counter(&mut self, identity: Hash) {
        let is_current = (self.last_increment)
            .is_some_and(|(time, hash)| time.elapsed() < COUNTER_INTERVAL && hash == identity);
        if is_current || self.store.bucket.config.read_only {
            return;
        }
        self.last_increment = Some((Instant::now(), identity));
        // A store that refuses writes still holds its objects, and the publishers report the failure.
        if let Err(error) = self.log.increment_counter(self.store, identity) {
            tracing::debug!(%error, "cannot increment the counter in a store");
        }
    }

    /// Extends each verification whose object is unchanged.
    fn refresh_verifications(&mut self) -> Result<()> {
        let Store { bucket, state } = self.store;
        let identity = self.log.identify_store(self.store)?;
        self.update_counter(identity.hash);
        let verifications = {
            let mut state = state.lock();
            state.update_identity(identity);
            state.responded_at = Some(Instant::now());
            state
                .verifications
                .retain(|_, verification| verification.read_at.elapsed() < MAX_VERIFICATION_AGE);
            Vec::from_iter(state.verifications.clone())
        };
        let results = map_concurrently(&verifications, 8, |(index, verification)| {
            let confirmed_at = Instant::now();
            match bucket
                .read_or_diagnose(&verification.name, || bucket.read_metadata(&verification.name))
            {
                Ok(metadata) if metadata == verification.metadata => {
                    state
                        .lock()
                        .verifications
                        .entry(*index)
                        .and_modify(|entry| entry.confirmed_at = confirmed_at);
                }
                result => {
                    state.lock().verifications.remove(index);
                    result
                        .map(drop)
                        .or_else(|error| if error.is_damage() { Ok(()) } else { Err(error) })?;
                }
            }
            Ok(())
        });
        self.log.compare_buckets(self.store);
        results.into_iter().collect()
    }

    fn verify_demanded_subtree(&self, &(index, root): &(u64, Hash)) -> Result<()> {
        let result = self
            .log
            .verify_subtree(self.store, index, root, |(), _| {})
            .map(|verified| verified.verification);
        // The download may have come from what is below an unmounted directory.
        let identity = self.store.state.lock().identity.as_ref().map(|identity| identity.hash);
        identity.map_or(Ok(()), |hash| self.store.check_identity(hash))?;
        let mut state = self.store.state.lock();
        match result {
            // Another read has found damage during the download.
            Ok(_) if state.damage.contains_key(&index) => {}
            Ok(verification) => _ = state.verifications.insert(index, verification),
            Err(error) if error.is_damage() => _ = state.record_damage(index),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn verify_demand(&mut self) -> Result<Duration> {
        if Instant::now() >= self.next_refresh_at {
            self.refresh_verifications()?;
            self.next_refresh_at = Instant::now() + REFRESH_INTERVAL;
        }
        let mut indices = self.log.stores.demand.lock().clone();
        let state = self.store.state.lock();
        indices.retain(|index| {
            !state.verifications.contains_key(index) && !state.damage.contains_key(index)
        });
        drop(state);
        let mut subtrees = Vec::new();
        for index in indices {
            if subtrees.len() < CONCURRENT_SUBTREE_COUNT
                && let Some(root) = self.log.find_root(NodeId::from_subtree(index))?
                && !subtrees.contains(&(index, root))
            {
                subtrees.push((index, root));
            }
        }
        self.store.state.lock().is_verifying = !subtrees.is_empty();
        let results = map_concurrently(&subtrees, subtrees.len(), |subtree| {
            self.verify_demanded_subtree(subtree)
        });
        self.store.state.lock().is_verifying = false;
        results.into_iter().collect::<Result<()>>()?;
        Ok(if subtrees.is_empty() { IDLE_INTERVAL } else { Duration::ZERO })
    }

    pub fn run_step(&mut self) -> Result<Duration> {
        self.verify_demand().inspect_err(|_| {
            self.next_refresh_at = Instant::now();
            self.store.state.lock().responded_at = None;
        })
    }
}
