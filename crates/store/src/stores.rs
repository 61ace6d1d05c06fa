//! A node's stores, and what its tasks have learned about them.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use handoff_chain::{ChunkId, StoredChunk};
use handoff_storage::SUBTREE_LENGTH;
use handoff_sync::{ObjectStores, StoreReport, StoreStatus};
use handoff_types::Hash;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::bucket::{Bucket, ReadVariable};
use crate::catalog::{find_covering_subtrees, get_subtree_positions};
use crate::domain::{FailureDomain, Mount};
use crate::error::Result;
use crate::tasks::Counter;
use crate::{StoreConfig, StoreError, StoreLocation, names};

/// A verification counts for this long after the store last showed the same object.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(5);
/// At most this many subtrees of each demanded range are verified ahead.
const VERIFICATION_WINDOW: usize = 16;
const MAX_DAMAGE_COUNT: usize = 64;
const MAX_DIRECTORY_THREAD_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    Verifier,
    Publisher,
    Scrubber,
    State,
}

#[derive(Clone)]
pub(crate) struct Verification {
    pub name: String,
    pub metadata: ObjectMeta,
    pub read_at: Instant,
    pub confirmed_at: Instant,
}

/// A subtree whose entries or indexes a read has found damaged.
#[derive(Clone, Copy)]
pub(crate) struct Damage {
    /// The time of the last read that found it.
    pub found_at: Instant,
    pub failed_repair_count: u32,
    pub retry_at: Instant,
}

/// Whether a mount may yet hide the objects of a store. All but an established one are *provisional*.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IdentityStatus {
    /// The operator has confirmed the store, or release 0.6.0 has used it on this node.
    Established,
    /// It is the first identity that this node has found at the store's `url`.
    Initial,
    Replacement,
}

#[derive(Clone)]
pub(crate) struct Identity {
    pub hash: Hash,
    pub domain: FailureDomain,
    pub status: IdentityStatus,
    /// The keys of the publishers' records derive from it.
    pub progress_key: Hash,
}

#[derive(Default)]
pub(crate) struct StoreState {
    pub identity: Option<Identity>,
    /// The identity that a directory on this node's disk had, which is known also if it fails.
    pub recorded_local_identity: Option<Hash>,
    pub counter: Option<Counter>,
    /// The identities of other stores that this store's bucket lacks, the newest first.
    pub absent_identities: Vec<Hash>,
    pub responded_at: Option<Instant>,
    pub errors: BTreeMap<Task, String>,
    /// The subtrees that this node holds and has yet to publish. It is `None` until they are known.
    pub unpublished: Option<Vec<Range<u64>>>,
    /// The number of subtrees that the log had when `unpublished` was set.
    pub examined_count: u64,
    /// The subtrees that this node has written to the store, or has found there.
    pub present_subtrees: Vec<Range<u64>>,
    /// The positions that `unpublished_entry_count` counts. It is `None` until they are known.
    pub absent_positions: Option<Vec<Range<u64>>>,
    pub verifications: BTreeMap<u64, Verification>,
    /// Whether the verifier is downloading demanded subtrees.
    pub is_verifying: bool,
    pub damage: BTreeMap<u64, Damage>,
    pub repair_count: u64,
}

impl StoreState {
    pub fn record_damage(&mut self, index: u64) -> &mut Damage {
        self.verifications.remove(&index);
        if self.damage.len() == MAX_DAMAGE_COUNT && !self.damage.contains_key(&index) {
            let least_certain =
                self.damage.iter().min_by_key(|(_, damage)| damage.failed_repair_count);
            if let Some(evicted_index) = least_certain.map(|(index, _)| *index) {
                self.damage.remove(&evicted_index);
            }
        }
        let now = Instant::now();
        let damage = self.damage.entry(index).or_insert(Damage {
            found_at: now,
            failed_repair_count: 0,
            retry_at: now,
        });
        damage.found_at = now;
        damage
    }

    /// Has the scrubber check a subtree whose read has failed, unless that would replace other damage.
    pub fn record_suspicion(&mut self, index: u64) {
        if self.damage.len() < MAX_DAMAGE_COUNT && !self.errors.contains_key(&Task::Verifier) {
            self.record_damage(index);
        }
    }

    /// Yields the subtrees whose repair has failed.
    pub fn iter_damaged(&self) -> impl Iterator<Item = u64> {
        let damaged = self.damage.iter().filter(|(_, damage)| damage.failed_repair_count > 0);
        damaged.map(|(index, _)| *index)
    }

    fn get_identity_status(&self) -> Option<IdentityStatus> {
        self.identity.as_ref().map(|identity| identity.status)
    }

    fn has_recent_verification(&self, index: u64) -> bool {
        (self.verifications.get(&index))
            .is_some_and(|verification| verification.confirmed_at.elapsed() < CONFIRMATION_LIFETIME)
    }

    /// Discards what is known about the objects, unless `identity` is the present one.
    pub fn update_identity(&mut self, identity: Identity) {
        let is_same = (self.identity.as_ref()).is_some_and(|present| {
            // A server gains addresses.
            present.hash == identity.hash
                && discriminant(&present.domain) == discriminant(&identity.domain)
                && present.domain.overlaps_domain(&identity.domain)
        });
        self.identity = Some(identity);
        if !is_same {
            (self.unpublished, self.absent_positions) = (None, None);
            self.absent_identities.clear();
            self.present_subtrees.clear();
            self.verifications.clear();
        }
    }

    /// Records that the subtree was intact in a read that began at `started_at`. Damage that was
    /// found since then may be newer, and stays.
    pub fn clear_damage(&mut self, index: u64, started_at: Instant) {
        self.damage.retain(|other, damage| *other != index || damage.found_at >= started_at);
    }

    /// Whether a write of an object of the subtree `index` is a repair, and not its publication. The
    /// caller must ask before it reads the object, because the publisher can finish during that read.
    pub fn is_published(&self, index: u64) -> bool {
        index < self.examined_count
            && (self.unpublished.as_ref())
                .is_some_and(|ranges| !ranges.iter().any(|range| range.contains(&index)))
    }

    pub fn find_first_unpublished(&self) -> Option<u64> {
        self.unpublished.as_ref().map_or(Some(0), |ranges| ranges.first().map(|range| range.start))
    }
}

pub(crate) struct Store {
    pub bucket: Bucket,
    pub state: Mutex<StoreState>,
}

impl Store {
    /// Logs the first error of `task`, and its first success after that.
    pub fn record_result<T>(&self, task: Task, result: &Result<T>) {
        let mut state = self.state.lock();
        let had_error = !state.errors.is_empty();
        match result {
            Ok(_) => state.errors.remove(&task),
            Err(error) => state.errors.insert(task, error.to_string()),
        };
        let has_error = !state.errors.is_empty();
        drop(state);
        match result {
            Err(error) if !had_error => tracing::warn!(%error, "cannot use an object store"),
            Ok(_) if had_error && !has_error => {
                tracing::info!(store = self.bucket.name, "an object store works again");
            }
            _ => {}
        }
    }
}

/// The bytes of objects since the start.
pub struct StoreTraffic {
    pub read_bytes: u64,
    pub written_bytes: u64,
}

pub struct Stores {
    pub(crate) stores: Vec<Store>,
    pub(crate) data_domain: FailureDomain,
    /// The subtrees that pruning needs verified, the most urgent first.
    pub(crate) demand: Mutex<Vec<u64>>,
    pub(crate) retained_start: AtomicU64,
    pub(crate) is_restoring: AtomicBool,
    pub(crate) lower_thread_priority: fn(),
    /// The first one runs the queries and the buckets' requests. Each directory has another, so that a
    /// hung file system blocks only its own threads.
    runtimes: Vec<Runtime>,
}

impl std::fmt::Debug for Stores {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_list().entries(self.stores.iter().map(|store| &store.bucket.name)).finish()
    }
}

/// A runtime that is dropped waits for its threads, which a hung file system may block.
impl Drop for Stores {
    fn drop(&mut self) {
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

/// Joins the adjacent ones of the increasing subtree `indices` into ranges of positions.
pub(crate) fn join_subtrees(indices: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
    let mut ranges = Vec::<Range<u64>>::new();
    for positions in indices.map(get_subtree_positions) {
        match ranges.last_mut() {
            Some(last) if last.end == positions.start => last.end = positions.end,
            _ => ranges.push(positions),
        }
    }
    ranges
}

/// Whether the `holders` of a subtree keep it if a mount hides it in a provisional store. Each is the
/// status and the `copy_index` of a store. Two new stores that are independent do not lack their disks at
/// once. Replacements prove nothing, since two stores can lose their disks one after the other.
fn has_reliable_copy(mut holders: impl Iterator<Item = (IdentityStatus, usize)>) -> bool {
    let mut initial_index = None;
    holders.any(|(status, copy_index)| match status {
        IdentityStatus::Established => true,
        IdentityStatus::Initial => *initial_index.get_or_insert(copy_index) != copy_index,
        IdentityStatus::Replacement => false,
    })
}

impl Stores {
    /// Checks the nonempty `configs` and their credentials, and sends no request. Each thread that works
    /// for the stores calls `lower_thread_priority`.
    pub fn open(
        configs: &[StoreConfig],
        genesis_hash: Hash,
        data_directory: &Path,
        read_variable: ReadVariable,
        lower_thread_priority: fn(),
    ) -> Result<Self> {
        let describe = |error: std::io::Error| StoreError::Config {
            store: configs[0].format_name(),
            cause: error.to_string(),
        };
        let data_mount = Mount::find(&std::path::absolute(data_directory).map_err(describe)?);
        let data_domain = data_mount.map_or(FailureDomain::AnyDisk, |mount| mount.find_domain());
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(2).thread_name("store-io").on_thread_start(lower_thread_priority);
        let mut stores = Self {
            stores: Vec::new(),
            data_domain,
            demand: Mutex::default(),
            retained_start: u64::MAX.into(),
            is_restoring: false.into(),
            lower_thread_priority,
            runtimes: vec![builder.enable_all().build().map_err(describe)?],
        };
        builder.worker_threads(1).max_blocking_threads(MAX_DIRECTORY_THREAD_COUNT);
        for config in configs {
            let mut runtime = stores.get_runtime().clone();
            if matches!(config.parse_location(), Ok(StoreLocation::Directory(_))) {
                let own_runtime = builder.build().map_err(describe)?;
                runtime = own_runtime.handle().clone();
                stores.runtimes.push(own_runtime);
            }
            let bucket = Bucket::open(config, genesis_hash, runtime, read_variable)?;
            stores.stores.push(Store { bucket, state: Mutex::default() });
        }
        Ok(stores)
    }

    pub(crate) fn get_runtime(&self) -> &Handle {
        self.runtimes[0].handle()
    }

    pub fn iter_traffic(&self) -> impl Iterator<Item = StoreTraffic> {
        self.stores.iter().map(|Store { bucket, .. }| StoreTraffic {
            read_bytes: bucket.read_bytes.load(Ordering::Relaxed),
            written_bytes: bucket.written_bytes.load(Ordering::Relaxed),
        })
    }

    /// Returns why two stores with identities are one copy.
    fn find_shared_reason(&self, states: &[&StoreState], indices: [usize; 2]) -> Option<&str> {
        let [state, other_state] = indices.map(|index| states[index]);
        let [bucket, other_bucket] = indices.map(|index| &self.stores[index].bucket);
        let (identity, other) = (state.identity.as_ref()?, other_state.identity.as_ref()?);
        if identity.hash == other.hash {
            Some("it has the `identity` object of")
        } else if identity.domain.overlaps_domain(&other.domain) {
            Some("it has the server, the disk or the file system of")
        } else {
            let is_separate = !bucket.may_share_bucket(other_bucket)
                || state.absent_identities.contains(&other.hash)
                || other_state.absent_identities.contains(&identity.hash);
            (!is_separate).then_some("no request has shown that its bucket differs from that of")
        }
    }

    /// Returns for each store the index of the first one that shares its objects or its failures.
    fn group_copies(&self, states: &[&StoreState]) -> Vec<usize> {
        let mut groups: Vec<_> = (0..states.len()).collect();
        for index in 0..states.len() {
            for other_index in 0..index {
                if self.find_shared_reason(states, [index, other_index]).is_some() {
                    let pair = [groups[index], groups[other_index]];
                    let members = groups.iter_mut().filter(|group| pair.contains(group));
                    members.for_each(|group| *group = pair[0].min(pair[1]));
                }
            }
        }
        groups
    }
}

impl ObjectStores for Stores {
    fn set_verification_demand(&self, positions: [Range<u64>; 3]) {
        let windows = positions
            .iter()
            .flat_map(|range| find_covering_subtrees(range).take(VERIFICATION_WINDOW));
        let indices: Vec<_> = windows.collect();
        for store in &self.stores {
            store.state.lock().verifications.retain(|index, _| indices.contains(index));
        }
        *self.demand.lock() = indices;
    }

    fn set_retained_start(&self, position: u64) {
        self.retained_start.store(position, Ordering::Relaxed);
    }

    fn list_reports(&self) -> Vec<StoreReport> {
        let guards: Vec<_> = self.stores.iter().map(|store| store.state.lock()).collect();
        let states: Vec<_> = guards.iter().map(|state| &**state).collect();
        let groups = self.group_copies(&states);
        let is_recent = |time: Instant| time.elapsed() < CONFIRMATION_LIFETIME;
        let find_local_reason = |state: &StoreState| {
            state.identity.as_ref()?.domain.find_uncounted_reason(&self.data_domain)
        };
        // A store that would be lost with this node's disk supports no other.
        let is_supported = |is_holder: &dyn Fn(&StoreState) -> bool| {
            let holders = (states.iter().zip(&groups))
                .filter(|(state, _)| find_local_reason(state).is_none() && is_holder(state));
            has_reliable_copy(
                holders.filter_map(|(state, group)| Some((state.get_identity_status()?, *group))),
            )
        };
        let is_working = |state: &StoreState| !state.errors.contains_key(&Task::Verifier);
        let may_have_support = is_supported(&is_working)
            || states.iter().any(|state| state.identity.is_none() && is_working(state));
        let build_report = |(index, state): (usize, &StoreState)| {
            let local_reason = find_local_reason(state);
            let mut others =
                (0..states.len()).filter(|other| *other != index && groups[index] != index);
            let shared_reason = others.find_map(|other_index| {
                let reason = self.find_shared_reason(&states, [index, other_index])?;
                Some(format!("{reason} {}", self.stores[other_index].bucket.name))
            });
            let is_established = state.get_identity_status() == Some(IdentityStatus::Established);
            let needs_confirmation =
                state.identity.is_some() && !is_established && !may_have_support;
            let provisional_reason = needs_confirmation.then(|| {
                format!(
                    "it is provisional, because a store without its disk looks like a new one: \
                     check that its disk is mounted, and create an empty file or object `{}` beside \
                     its `identity`",
                    names::CONFIRMATION
                )
            });
            let verified = state.verifications.keys().copied().filter(|index| {
                let is_holder = |state: &StoreState| state.has_recent_verification(*index);
                is_holder(state) && (is_established || is_supported(&is_holder))
            });
            let reasons = [local_reason.map(String::from).or(shared_reason), provisional_reason];
            let reasons = Vec::from_iter(reasons.into_iter().flatten());
            let count_entries = |positions: &Vec<Range<u64>>| {
                positions.iter().map(|range| range.end - range.start).sum()
            };
            let is_publishing = state.errors.keys().all(|task| *task > Task::Publisher);
            StoreReport {
                identity: (state.identity.as_ref().map(|identity| identity.hash))
                    .or(state.recorded_local_identity),
                copy_index: (state.identity.is_some() && local_reason.is_none())
                    .then_some(groups[index]),
                verified_ranges: join_subtrees(verified),
                is_reachable: state.responded_at.is_some_and(is_recent),
                is_verifying: state.is_verifying && !state.errors.contains_key(&Task::Verifier),
                unpublished_start: (state.find_first_unpublished())
                    .filter(|_| is_publishing)
                    .map(|index| index * SUBTREE_LENGTH),
                absent_ranges: state.absent_positions.clone().unwrap_or(vec![0..u64::MAX; 1]),
                is_identifying: self.stores[index].bucket.get_directory().is_some()
                    && state.identity.is_none()
                    && state.errors.is_empty(),
                status: StoreStatus {
                    name: self.stores[index].bucket.name.clone(),
                    uncounted_reason: (!reasons.is_empty()).then(|| reasons.join(", and ")),
                    error: state.errors.values().next().cloned(),
                    unpublished_entry_count: state.absent_positions.as_ref().map(count_entries),
                    damaged_positions: join_subtrees(state.iter_damaged()),
                    repair_count: state.repair_count,
                },
            }
        };
        states.iter().copied().enumerate().map(build_report).collect()
    }

    fn is_restoring(&self) -> bool {
        self.is_restoring.load(Ordering::Relaxed)
    }

    fn read_chunks(self: Arc<Self>, ids: Vec<ChunkId>) -> Receiver<(ChunkId, StoredChunk)> {
        self.spawn_chunk_reader(ids)
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, StoreState};

    #[test]
    fn a_check_that_began_before_the_damage_was_found_does_not_clear_it() {
        let (mut state, started_at) = (StoreState::default(), Instant::now());
        let found_at = state.record_damage(3).found_at;
        state.clear_damage(3, started_at);
        assert!(state.damage.contains_key(&3));
        state.clear_damage(3, found_at + Duration::from_nanos(1));
        assert!(state.damage.is_empty());
    }
}
