//! Deterministic logs, and nodes without consensus. No store verifies a signature, so entries have none.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_crypto::hash_parts;
use handoff_storage::{AccountIndex, DEFAULT_RUN_LENGTH, MemoryDisk, SUBTREE_LENGTH, Storage};
use handoff_store::{
    EpochRecord, LogSettings, StateSource, StopSignal, StoreConfig, StoreError, StoredLog, Stores,
};
use handoff_sync::{ObjectStores, StoreReport};
use handoff_types::merkle::Frontier;
use handoff_types::*;
use tempfile::TempDir;

pub const CHAIN_ID: ChainId = ChainId([1; 32]);
pub const GENESIS_HASH: Hash = Hash([2; 32]);
pub const MAX_EXPIRY_MS: u64 = 50_000;
/// This account sends every entry but those of [`RARE_ACCOUNT`].
pub const ACTIVE_ACCOUNT: AccountId = PublicKey([3; 32]);
pub const RARE_ACCOUNT: AccountId = PublicKey([4; 32]);
pub const RARE_POSITIONS: [u64; 5] = [7, 65_535, 196_608, 196_609, 262_150];

/// Each recipient is another account, so that a merged index has several parts.
pub fn build_entry(position: u64) -> LogEntry {
    let mut recipient = PublicKey([5; 32]);
    recipient.0[..8].copy_from_slice(&position.to_le_bytes());
    let reference = "r".repeat(position as usize % 7);
    let body = TransactionBody {
        sender: if RARE_POSITIONS.contains(&position) { RARE_ACCOUNT } else { ACTIVE_ACCOUNT },
        nonce: Nonce(position),
        expires_at_ms: position + 1 + position * 37 % MAX_EXPIRY_MS,
        action: Action::Transfer { recipient, amount: Amount(1), reference },
    };
    let transaction = Transaction { body, signature: Default::default() };
    LogEntry {
        position: Position(position),
        epoch: Epoch(0),
        timestamp_ms: position,
        transaction,
        outcome: Outcome::Transferred,
    }
}

pub fn compute_id(entry: &LogEntry) -> TransactionId {
    entry.transaction.body.compute_id(&CHAIN_ID)
}

pub fn wait_until(mut is_satisfied: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !is_satisfied() {
        assert!(started_at.elapsed() < Duration::from_secs(200), "the condition never held");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns a directory that is never in memory, also if the target directory is on a tmpfs.
pub fn create_directory() -> TempDir {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    let target_directory = env!("CARGO_TARGET_TMPDIR");
    let is_in_memory = rustix::fs::statfs(target_directory).unwrap().f_type as u32 == TMPFS_MAGIC;
    tempfile::tempdir_in(if is_in_memory { "/var/tmp" } else { target_directory }).unwrap()
}

/// Returns a directory whose disk the operator has confirmed.
pub fn create_store() -> TempDir {
    let directory = create_directory();
    confirm_store(&directory);
    directory
}

pub fn confirm_store(directory: impl AsRef<Path>) {
    std::fs::write(directory.as_ref().join("confirmed"), "").unwrap();
}

pub fn build_config(directory: impl AsRef<Path>) -> StoreConfig {
    StoreConfig::new(directory.as_ref().to_str().unwrap())
}

/// Lists the files below the directory `kind` of a store, in the order of their names.
pub fn list_objects(store: impl AsRef<Path>, kind: &str) -> Vec<PathBuf> {
    let (mut files, mut pending) =
        (Vec::new(), vec![store.as_ref().join(GENESIS_HASH.to_string()).join(kind)]);
    while let Some(path) = pending.pop() {
        match path.read_dir() {
            Ok(entries) => pending.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) if path.is_file() && !path.to_str().unwrap().contains('#') => files.push(path),
            Err(_) => {}
        }
    }
    files.sort();
    files
}

pub fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(path).unwrap();
    edit(&mut bytes);
    std::fs::write(path, bytes).unwrap();
}

/// Runs `run` on a thread on which the system call `number` fails, as on the threads that it starts.
#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
pub fn run_with_failing_system_call(
    number: i64,
    errno: rustix::io::Errno,
    run: impl FnOnce() + Send,
) {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    let filter = SeccompFilter::new(
        [(number, Vec::new())].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(errno.raw_os_error() as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    let program = BpfProgram::try_from(filter.unwrap()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&program).unwrap();
            run();
        });
    });
}

pub struct NoState;

impl StateSource for NoState {
    fn find_epoch(&self, _: Epoch) -> Option<EpochRecord> {
        None
    }

    fn find_newest_state(&self) -> Option<handoff_chain::Snapshot> {
        None
    }

    fn find_newest_checkpoint(&self) -> Option<SignedCheckpoint> {
        None
    }
}

struct StopGuard<'a>(&'a StopSignal);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.stop_tasks();
    }
}

/// Returns a disk with the entries below `size`, and the frontier after them.
pub fn create_disk(size: u64, build_entry: impl Fn(u64) -> LogEntry) -> (MemoryDisk, Frontier) {
    let (disk, mut frontier) = (MemoryDisk::with_segment_bytes(8 << 20), Frontier::default());
    let history = Storage::open(Arc::new(disk.clone())).unwrap().0.history;
    for start in (0..size).step_by(4096) {
        let entries: Vec<_> = (start..size.min(start + 4096)).map(&build_entry).collect();
        let ids: Vec<_> = entries.iter().map(compute_id).collect();
        let leaf_hashes: Vec<_> = entries.iter().map(LogEntry::compute_leaf_hash).collect();
        history.append(&entries, &ids, &leaf_hashes).unwrap();
        leaf_hashes.into_iter().for_each(|hash| frontier.append_leaf(hash));
    }
    history.sync().unwrap();
    (disk, frontier)
}

/// Writes a record of release 0.6.0 for the store whose `identity` has `text`, and returns its hash.
pub fn record_legacy_progress(node: &Node, text: &str) -> Hash {
    let identity = hash_parts(&[text.as_bytes()]);
    let key = hash_parts(&[&identity.0, b"epochs"]);
    handoff_storage::StoreCatalog::new(&node.storage).write_progress(key, &None::<()>).unwrap();
    identity
}

pub struct Node {
    pub storage: Storage,
    pub accounts: AccountIndex,
    pub stores: Arc<Stores>,
    pub log: StoredLog,
}

impl Node {
    /// The node's data directory counts as being on another file system than the stores.
    pub fn open(disk: &MemoryDisk, configs: &[StoreConfig]) -> Self {
        Self::open_at(disk, configs, Path::new("/dev"))
    }

    pub fn open_at(disk: &MemoryDisk, configs: &[StoreConfig], data_directory: &Path) -> Self {
        let storage = Storage::open(Arc::new(disk.clone())).unwrap().0;
        let read_variable = |name: &str| name.contains("ACCESS_KEY").then(|| "credential".into());
        let stores = Arc::new(
            Stores::open(configs, GENESIS_HASH, data_directory, &read_variable, || {}).unwrap(),
        );
        let settings = LogSettings { fan_out_bits: 1, ..LogSettings::new(CHAIN_ID) };
        let accounts = AccountIndex::open(&storage, DEFAULT_RUN_LENGTH).unwrap();
        Self { log: StoredLog::new(stores.clone(), &storage, settings), storage, accounts, stores }
    }

    /// Returns a node that has installed a snapshot at `frontier`, and has fetched the roots from `peer`.
    pub fn join(peer: &Self, frontier: &Frontier, configs: &[StoreConfig]) -> Self {
        let node = Self::open(&MemoryDisk::with_segment_bytes(8 << 20), configs);
        let history = &node.storage.history;
        history.skip_to(frontier).unwrap();
        if let Some(gap) = history.scan_subtrees(0..u64::MAX).unwrap() {
            let page =
                peer.storage.history.read_subtree_page(gap.indices.clone(), gap.trusted_count);
            history.insert_subtree_page(&page.unwrap().unwrap(), &gap).unwrap();
        }
        node
    }

    pub fn run_tasks_during<T>(&self, run: impl FnOnce() -> T) -> T {
        self.run_with_state(&NoState, run)
    }

    pub fn run_with_state<T>(&self, source: &dyn StateSource, run: impl FnOnce() -> T) -> T {
        let stop = StopSignal::default();
        std::thread::scope(|scope| {
            let _guard = StopGuard(&stop);
            scope.spawn(|| self.log.run_tasks(source, &stop).unwrap());
            run()
        })
    }

    pub fn get_report(&self, index: usize) -> StoreReport {
        self.stores.list_reports().swap_remove(index)
    }

    pub fn wait_for_unpublished_count(&self, index: usize, expected_count: u64) {
        wait_until(|| {
            self.get_report(index).status.unpublished_entry_count == Some(expected_count)
        });
    }

    pub fn wait_for_publication(&self) {
        let is_complete = |report: &StoreReport| {
            report.is_reachable
                && report.unpublished_start.is_none()
                && report.status.error.is_none()
        };
        wait_until(|| self.stores.list_reports().iter().all(is_complete));
    }

    pub fn prune_subtrees(&self, count: u64) {
        self.storage.history.prune_below(Position(count * SUBTREE_LENGTH)).unwrap();
    }

    pub fn count_read_bytes(&self) -> u64 {
        self.stores.iter_traffic().map(|traffic| traffic.read_bytes).sum()
    }

    /// Pages through `positions` as a client does, and compares each entry with the log's.
    pub fn list_account_positions(
        &self,
        account: &AccountId,
        positions: Range<u64>,
    ) -> Result<Vec<u64>, StoreError> {
        let (mut found, mut from) = (Vec::new(), positions.start);
        loop {
            let page =
                self.log.read_account_page(&self.accounts, account, from..positions.end, 1000)?;
            if page.entries.is_empty() {
                return Ok(found);
            }
            assert!(page.entries.iter().all(|entry| *entry == build_entry(entry.position.0)));
            found.extend(page.entries.iter().map(|entry| entry.position.0));
            from = page.next_position.0;
        }
    }

    pub fn find_position(&self, id: &TransactionId) -> Result<Option<u64>, StoreError> {
        Ok(self.log.find_transaction(id, 0..u64::MAX, MAX_EXPIRY_MS)?.map(|entry| entry.position.0))
    }
}
