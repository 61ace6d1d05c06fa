//! A [`MerkleVector`] or a [`BalanceTable`] whose writer copies no page.
//!
//! The executor publishes a clone of the state after each block, so a write to a Merkle vector
//! copies its whole path in each block. Here a block's writes are one batch in a log that all clones
//! share, and a clone is a prefix of that log. The thread that hashes a checkpoint applies its
//! prefix, which copies each path once. The writer then begins a new log on top of that result.
//! An applied clone releases its log, so a retained checkpoint holds only its vector.

use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwapOption;
use foldhash::HashMap;
use handoff_types::AccountId;
use parking_lot::RwLock;

use crate::{BalanceTable, MerkleVector};

/// If no other thread has applied this many changes, the writer does. It bounds the log's memory.
const MAX_CHANGE_COUNT: usize = 1 << 19;

pub type BufferedVector<T, const N: usize> = Buffered<MerkleVector<T, N>>;
pub type BufferedTable = Buffered<BalanceTable>;

/// What [`Buffered`] applies its batches to. Cloning must take constant time.
pub trait PersistentVector: Clone {
    type Item: Clone;

    fn get_length(&self) -> usize;

    fn read_item(&self, index: usize) -> Option<Self::Item>;

    /// All of `indices` are below the length.
    fn visit_items(&self, indices: &[usize], visit: impl FnMut(usize, &Self::Item));

    /// Replaces or appends items. The indices of `changes` increase, and leave no gap. `is_hashed`
    /// says that the caller hashes the result next.
    fn write_items(&mut self, changes: &[&(usize, Self::Item)], is_hashed: bool);
}

/// Item indices, each with its new item.
type Batch<T> = Arc<[(usize, T)]>;

/// Locates one change of an item.
#[derive(Clone, Copy)]
struct Version {
    batch_index: u32,
    offset: u32,
    /// The item's previous version in `Changes::replaced`.
    previous_index: Option<u32>,
}

struct Changes<V: PersistentVector> {
    batches: Vec<Batch<V::Item>>,
    newest: HashMap<usize, Version>,
    replaced: Vec<Version>,
    /// The longest prefix of `batches` that any clone has applied, with the result.
    applied: Option<(usize, V)>,
}

impl<V: PersistentVector> Changes<V> {
    fn append_batch(&mut self, batch: Batch<V::Item>) {
        let batch_index = self.batches.len() as u32;
        for ((item_index, _), offset) in batch.iter().zip(0..) {
            let version = Version { batch_index, offset, previous_index: None };
            let previous_index = Some(self.replaced.len() as u32);
            let replace_version = |newest: &mut Version| {
                self.replaced.push(std::mem::replace(newest, Version { previous_index, ..version }))
            };
            self.newest.entry(*item_index).and_modify(replace_version).or_insert(version);
        }
        self.batches.push(batch);
    }

    /// Returns the last change of item `item_index` in the first `batch_count` batches.
    fn find_item(&self, item_index: usize, batch_count: usize) -> Option<&V::Item> {
        let mut version = self.newest.get(&item_index)?;
        while version.batch_index as usize >= batch_count {
            version = &self.replaced[version.previous_index? as usize];
        }
        Some(&self.batches[version.batch_index as usize][version.offset as usize].1)
    }
}

struct ChangeLog<V: PersistentVector> {
    base: V,
    /// No thread holds this lock while it applies or hashes changes.
    changes: RwLock<Changes<V>>,
}

impl<V: PersistentVector> ChangeLog<V> {
    /// `expected_count` estimates the number of items that will change.
    fn new(base: V, initial_batches: Vec<Batch<V::Item>>, expected_count: usize) -> Self {
        let (batches, newest, replaced) = Default::default();
        let mut changes = Changes { batches, newest, replaced, applied: None };
        changes.newest.reserve(expected_count);
        initial_batches.into_iter().for_each(|batch| changes.append_batch(batch));
        Self { base, changes: RwLock::new(changes) }
    }

    /// Returns the newest result of at most `batch_count` batches, and the rest of those batches.
    fn find_applied_prefix(&self, batch_count: usize) -> Option<(V, Vec<Batch<V::Item>>)> {
        let changes = self.changes.read();
        let (applied_count, vector) = changes.applied.as_ref()?;
        Some((vector.clone(), changes.batches.get(*applied_count..batch_count)?.to_vec()))
    }
}

/// What equal clones share: the first `batch_count` batches of `log`, or their result.
struct Revision<V: PersistentVector> {
    /// `log` is cleared only after `applied` is set.
    log: ArcSwapOption<ChangeLog<V>>,
    batch_count: usize,
    applied: OnceLock<V>,
}

/// Cloning is O(1), and a write to one clone changes no other.
#[derive(Clone)]
pub struct Buffered<V: PersistentVector> {
    revision: Arc<Revision<V>>,
    length: usize,
}

impl<V: PersistentVector> From<V> for Buffered<V> {
    fn from(vector: V) -> Self {
        let (length, log) = (vector.get_length(), ArcSwapOption::empty());
        Self {
            revision: Arc::new(Revision { log, batch_count: 0, applied: vector.into() }),
            length,
        }
    }
}

impl<V: PersistentVector> Buffered<V> {
    pub fn get_length(&self) -> usize {
        self.length
    }

    fn get_applied(&self) -> &V {
        self.revision.applied.get().expect("a revision without a log is applied")
    }

    fn set_log(&mut self, log: Arc<ChangeLog<V>>, batch_count: usize) {
        let (log, applied) = (Some(log).into(), OnceLock::new());
        self.revision = Arc::new(Revision { log, batch_count, applied });
    }

    pub fn get_item(&self, index: usize) -> Option<V::Item> {
        let Some(log) = &*self.revision.log.load() else {
            return self.get_applied().read_item(index);
        };
        let changed = log.changes.read().find_item(index, self.revision.batch_count).cloned();
        changed.or_else(|| log.base.read_item(index))
    }

    /// Passes each existing item of `indices` to `visit`, in any order, with overlapping cache misses.
    pub fn visit_items(&self, mut indices: Vec<usize>, mut visit: impl FnMut(usize, &V::Item)) {
        let log = self.revision.log.load();
        if let Some(log) = &*log {
            let (changes, mut changed) = (log.changes.read(), Vec::with_capacity(indices.len()));
            indices.retain(|index| {
                let item = changes.find_item(*index, self.revision.batch_count);
                item.inspect(|item| changed.push((*index, *item))).is_none()
            });
            // This loop has no branch that depends on an item.
            let changed =
                Vec::from_iter(changed.iter().map(|(index, item)| (*index, (*item).clone())));
            drop(changes);
            changed.iter().for_each(|(index, item)| visit(*index, item));
        }
        let vector = log.as_ref().map_or_else(|| self.get_applied(), |log| &log.base);
        indices.retain(|index| *index < vector.get_length());
        vector.visit_items(&indices, visit);
    }

    /// Replaces or appends the items of `batch`. Its indices are distinct, and leave no gap.
    pub fn write_batch(&mut self, batch: Batch<V::Item>) {
        self.adopt_applied_prefix();
        if batch.is_empty() {
            return;
        }
        let added_count = batch.iter().filter(|(index, _)| *index >= self.length).count();
        let batch_count = self.revision.batch_count;
        let extended_log = self.revision.log.load_full().filter(|log| {
            let mut changes = log.changes.write();
            // Another clone may have extended the log.
            let is_extensible = changes.batches.len() == batch_count
                && changes.newest.len() + changes.replaced.len() < MAX_CHANGE_COUNT;
            if is_extensible {
                changes.append_batch(batch.clone());
            }
            is_extensible
        });
        match extended_log {
            Some(log) => self.set_log(log, batch_count + 1),
            None => {
                let log = ChangeLog::new(self.build_vector(false).clone(), vec![batch], 0);
                self.set_log(Arc::new(log), 1);
            }
        }
        self.length += added_count;
    }

    fn adopt_applied_prefix(&mut self) {
        let Some(log) = self.revision.log.load_full() else { return };
        let Some((vector, batches)) = log.find_applied_prefix(self.revision.batch_count) else {
            return;
        };
        let (batch_count, expected_count) = (batches.len(), log.changes.read().newest.len());
        self.set_log(Arc::new(ChangeLog::new(vector, batches, expected_count)), batch_count);
    }

    /// Returns the vector with all items. The first call for a state copies each path that has
    /// changed since an earlier state's call, so keep it off the commit path.
    pub fn apply_changes(&self) -> &V {
        self.build_vector(true)
    }

    fn build_vector(&self, is_hashed: bool) -> &V {
        let Some(log) = self.revision.log.load_full() else { return self.get_applied() };
        let batch_count = self.revision.batch_count;
        let (mut vector, batches) = log.find_applied_prefix(batch_count).unwrap_or_else(|| {
            (log.base.clone(), log.changes.read().batches[..batch_count].to_vec())
        });
        let mut changes: Vec<_> = batches.iter().rev().flat_map(|batch| batch.iter()).collect();
        changes.sort_by_cached_key(|(index, _)| *index);
        changes.dedup_by_key(|(index, _)| *index);
        vector.write_items(&changes, is_hashed);
        // As with a hash, no thread waits for the work of one that may have a lower priority.
        let vector = self.revision.applied.get_or_init(|| vector);
        self.revision.log.store(None);
        let mut changes = log.changes.write();
        if changes.applied.as_ref().is_none_or(|(count, _)| *count < batch_count) {
            let previous = changes.applied.replace((batch_count, vector.clone()));
            drop(changes);
            drop(previous);
        }
        vector
    }
}

/// A row never changes its account, so these methods need the log only for the newest rows.
impl BufferedTable {
    fn read_base<R>(&self, read: impl FnOnce(&BalanceTable) -> R) -> R {
        let log = self.revision.log.load();
        read(log.as_ref().map_or_else(|| self.get_applied(), |log| &log.base))
    }

    pub fn has_account_at(&self, index: usize, account: &AccountId) -> bool {
        self.read_base(|base| {
            (index < base.get_length()).then(|| base.get_account(index) == account)
        })
        .unwrap_or_else(|| self.get_item(index).is_some_and(|(other, _)| other == *account))
    }

    /// Whether each of `accounts` has the row at its element of `indices`. The cache misses overlap.
    pub fn has_accounts_at(&self, indices: &[usize], accounts: &[&AccountId]) -> bool {
        self.read_base(|base| {
            let is_match =
                |(&index, &account): (&usize, &&AccountId)| match index < base.get_length() {
                    true => base.get_account(index) == account,
                    false => self.has_account_at(index, account),
                };
            indices.iter().zip(accounts).filter(|pair| is_match(*pair)).count() == accounts.len()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use handoff_types::Randomness;

    use super::*;

    type Vector = BufferedVector<u64, 4>;

    fn assert_items(vector: &Vector, expected: &[u64], seed: u64) {
        let indices = 0..expected.len() + 2;
        let items: Vec<_> = indices.clone().filter_map(|index| vector.get_item(index)).collect();
        let mut visited = BTreeMap::new();
        vector.visit_items(indices.collect(), |index, item| _ = visited.insert(index, *item));
        assert_eq!((vector.get_length(), &items[..]), (expected.len(), expected), "seed {seed}");
        assert!(visited.into_iter().eq(expected.iter().copied().enumerate()), "seed {seed}");
    }

    #[test]
    fn each_clone_keeps_its_items_whichever_clones_are_written_or_applied() {
        for seed in 0..40 {
            let mut randomness = Randomness::from_seed(seed);
            let mut sample_below = |limit: usize| randomness.sample_u64() as usize % limit;
            let mut clones = vec![(Vector::from(MerkleVector::default()), Vec::new())];
            for step in 0..60 {
                let is_newest = sample_below(4) > 0;
                let source = if is_newest { clones.len() - 1 } else { sample_below(clones.len()) };
                let (mut vector, mut expected) = clones[source].clone();
                let mut batch = BTreeMap::new();
                for value in 0..sample_below(6) as u64 {
                    let index = sample_below(expected.len() + 3).min(expected.len());
                    expected.resize(expected.len().max(index + 1), 0);
                    expected[index] = 10 * step + value;
                    batch.insert(index, expected[index]);
                }
                vector.write_batch(batch.into_iter().rev().collect());
                clones.push((vector, expected));
                if sample_below(4) == 0 {
                    let age = sample_below(clones.len().min(8));
                    let (vector, expected) = &clones[clones.len() - 1 - age];
                    assert!(vector.apply_changes().iter_from(0).eq(expected), "seed {seed}");
                }
                clones.iter().for_each(|(vector, expected)| assert_items(vector, expected, seed));
            }
        }
    }

    #[test]
    fn a_retained_checkpoint_does_not_keep_its_log() {
        let mut vector = Vector::from(MerkleVector::default());
        vector.write_batch([(0, 1)].into());
        let (checkpoint, log) =
            (vector.clone(), Arc::downgrade(&vector.revision.log.load_full().unwrap()));
        vector.write_batch([(0, 2)].into());
        checkpoint.apply_changes();
        vector.write_batch([].into());
        assert_eq!(log.strong_count(), 0);
        assert_eq!([checkpoint, vector].map(|clone| clone.get_item(0)), [Some(1), Some(2)]);
    }

    #[test]
    fn the_log_is_bounded_whether_or_not_another_clone_is_applied() {
        let mut vector = Vector::from(MerkleVector::default());
        let build_batch = |value| (0..MAX_CHANGE_COUNT / 2).map(|index| (index, value)).collect();
        (0..3).for_each(|value| vector.write_batch(build_batch(value)));
        assert_eq!(vector.revision.batch_count, 1);
        let checkpoint = vector.clone();
        vector.write_batch([(0, 7)].into());
        checkpoint.apply_changes();
        vector.write_batch([].into());
        assert_eq!(vector.revision.log.load_full().unwrap().changes.read().newest.len(), 1);
        assert_eq!([0, 1].map(|index| vector.get_item(index)), [Some(7), Some(2)]);
    }
}
