//! Writes the data directory of a node of an old chain, for `scripts/benchmark-old-chain.sh`.
//!
//!     cargo run --release -p handoff-cli --example old_chain -- DIRECTORY DAYS archive|pruned ADDRESS
//!
//! The chain ends now, and has a real handoff for each two hours. Its last epochs have real entries.
//!
//! - `archive`: before those, the history has as many segments as 4,000 transfers/s fill, with one entry
//!   in each. A year takes 3 million files, or 12 GB on most file systems.
//! - `pruned`: the log has the positions of 4,000 transfers/s. The roots of the pruned subtrees are
//!   arbitrary hashes, and the directory store has an empty object for each.
//!
//! `validator/` gets the last snapshot alone, for the chain's only validator, which listens on ADDRESS.
//! `ids.txt` gets the ids of some real entries.

use std::fs::File;
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use handoff_chain::{Chain, ExecutedBlock};
use handoff_crypto::hash_parts;
use handoff_ledger::testing::{TestChain, build_transfer, derive_key_seed};
use handoff_node::files::{KeyFile, Seed, WriteMode, write_genesis};
use handoff_storage::{
    Disk, DiskFile, OsDisk, SUBTREE_LENGTH, SUBTREE_PAGE_LENGTH, Storage, SubtreeGap, SubtreePage,
};
use handoff_store::names::{DIRECTORY_LENGTH, format_subtree};
use handoff_types::merkle::Frontier;
use handoff_types::{Hash, Parameters, Position, Term, VersionRange, encode};

const DAY_MS: u64 = 86_400_000;
const ENTRIES_PER_MS: u64 = 4;
/// At that rate, a year has a million segments.
const SEGMENT_DURATION_MS: u64 = 31_536;
const ACCOUNT_COUNT: u64 = 1000;
const REAL_SUBTREE_COUNT: u64 = 16;
const BLOCK_LENGTH: u64 = 4096;
/// `ids.txt` has one of this many segments of one entry, and one entry of each longer block.
const SAMPLED_SEGMENT_INTERVAL: u64 = 100;

/// Ends each segment at its first append.
struct ShortSegmentDisk(OsDisk);

impl Disk for ShortSegmentDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_file(path)
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create_file(path)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.0.remove_directory(path)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list_files(directory)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.0.sync_directory(directory)
    }

    fn get_segment_bytes(&self) -> u64 {
        2
    }

    fn sample_salt(&self) -> u32 {
        0
    }
}

struct Generator {
    chain: TestChain,
    storage: Storage,
    id_file: File,
}

impl Generator {
    fn commit_transfers(&mut self, count: u64) -> Result<()> {
        let build_transaction = |index| {
            let transfer = build_transfer((index + 1) % ACCOUNT_COUNT, 1);
            self.chain.build_transaction(index % ACCOUNT_COUNT, transfer)
        };
        let transactions = (0..count).map(build_transaction).collect();
        let ExecutedBlock { head, entries, ids, leaf_hashes, .. } =
            self.chain.commit_block(transactions, None);
        self.chain.history.clear();
        if count > 1 || head.height.0.is_multiple_of(SAMPLED_SEGMENT_INTERVAL) {
            writeln!(self.id_file, "{}", ids[0])?;
        }
        Ok(self.storage.history.append(&entries, &ids, &leaf_hashes)?)
    }

    fn finish_epoch(&mut self) -> Result<()> {
        let view = self.chain.ledger.get_view();
        self.storage.blobs.put(view.summary.validator_set_hash, &encode(view.get_validators()))?;
        self.storage.blobs.put(view.summary.transcript_hash, &encode(&view.transcript))?;
        self.chain.dkg_seed += 1;
        self.chain.finish_epoch();
        self.chain.history.clear();
        Ok(())
    }

    fn get_epoch_end_ms(&self) -> u64 {
        let ledger = &self.chain.ledger;
        ledger.get_view().summary.start_timestamp_ms + ledger.get_parameters().epoch_duration_ms
    }

    fn write_archived_epochs(&mut self, epoch_count: u64) -> Result<()> {
        for _ in 0..epoch_count {
            while self.chain.time_ms + SEGMENT_DURATION_MS < self.get_epoch_end_ms() {
                self.commit_transfers(1)?;
                self.chain.time_ms += SEGMENT_DURATION_MS;
            }
            self.finish_epoch()?;
        }
        Ok(())
    }

    fn write_pruned_epochs(&mut self, epoch_count: u64, store_directory: &Path) -> Result<()> {
        let (created_at_ms, mut tree) = (self.chain.time_ms, Frontier::default());
        let convert_tree = |tree: &Frontier| {
            Frontier::from_peaks(tree.get_size() * SUBTREE_LENGTH, tree.get_peaks().to_vec())
                .context("the log has other peaks than the tree of its subtrees")
        };
        for _ in 0..epoch_count {
            let count = (self.get_epoch_end_ms() - created_at_ms) * ENTRIES_PER_MS / SUBTREE_LENGTH;
            (tree.get_size()..count).for_each(|index| tree.append_leaf(derive_root(index)));
            let state = self.chain.ledger.take_snapshot().with_frontier(convert_tree(&tree)?);
            self.chain.ledger = Chain::from_snapshot(state);
            self.finish_epoch()?;
        }
        let (history, subtree_count) = (&self.storage.history, tree.get_size());
        history.skip_to(&convert_tree(&tree)?)?;
        let mut tree = Frontier::default();
        for start in (0..subtree_count).step_by(SUBTREE_PAGE_LENGTH as usize) {
            let indices = start..subtree_count.min(start + SUBTREE_PAGE_LENGTH);
            let roots = Vec::from_iter(indices.clone().map(derive_root));
            let page = SubtreePage { frontier: tree.clone(), roots, right_siblings: Vec::new() };
            tree.append_leaves(&page.roots);
            let (trusted_count, trusted_root) = (tree.get_size(), tree.compute_root());
            history
                .insert_subtree_page(&page, &SubtreeGap { indices, trusted_count, trusted_root })?;
        }
        history.prune_below(Position(history.get_size()))?;
        let directory = store_directory.join(self.chain.genesis.compute_hash().to_string());
        write_empty_objects(&directory, subtree_count)
    }
}

fn derive_root(index: u64) -> Hash {
    hash_parts(&[&index.to_le_bytes()])
}

/// The objects of one directory are links to one file, which saves their inodes.
fn write_empty_objects(directory: &Path, subtree_count: u64) -> Result<()> {
    let get_path = |index| directory.join(format_subtree(index, derive_root(index)));
    for start in (0..subtree_count).step_by(DIRECTORY_LENGTH as usize) {
        let first_path = get_path(start);
        std::fs::create_dir_all(first_path.parent().context("an object has a directory")?)?;
        File::create(&first_path)?;
        for index in start + 1..subtree_count.min(start + DIRECTORY_LENGTH) {
            std::fs::hard_link(&first_path, get_path(index))?;
        }
    }
    Ok(())
}

fn create_chain(epoch_count: u64, address: &str) -> Result<TestChain> {
    let parameters = Parameters::default();
    // Each epoch lasts a few milliseconds longer than its parameter.
    let age_ms = epoch_count * (parameters.epoch_duration_ms + 10);
    let TestChain { genesis, balances, .. } = TestChain::new(ACCOUNT_COUNT, parameters);
    let mut spec = genesis.spec;
    spec.validators.truncate(1);
    spec.validators[0].address = address.into();
    spec.protocol_version = Some(VersionRange::SUPPORTED.newest);
    spec.created_at_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64 - age_ms;
    let mut chain = TestChain::from_spec(spec, balances);
    (chain.time_ms, chain.term) = (chain.genesis.spec.created_at_ms, Term::FIRST);
    chain.protocol_version = VersionRange::SUPPORTED.newest;
    // The first block starts the first epoch.
    chain.commit_block(Vec::new(), None);
    Ok(chain)
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, day_count, layout, address] = &arguments[..] else {
        bail!("expected DIRECTORY DAYS archive|pruned ADDRESS");
    };
    let (directory, day_count) = (Path::new(directory), day_count.parse::<NonZeroU64>()?.get());
    let epoch_count = day_count * DAY_MS / Parameters::default().epoch_duration_ms;
    let (chain, data_directory) = (create_chain(epoch_count, address)?, directory.join("data"));
    let storage = Storage::open(Arc::new(ShortSegmentDisk(OsDisk::open(&data_directory)?)))?.0;
    storage.bind_genesis(chain.genesis.compute_hash())?;
    write_genesis(&directory.join("genesis.json"), &chain.genesis)?;
    for (name, seed) in [("validator.key", 0), ("data.key", 1)] {
        let seeds = vec![Seed::from_bytes(derive_key_seed(seed))];
        KeyFile { seeds }.write(&directory.join(name), WriteMode::CreateNew)?;
    }

    let id_file = File::create(directory.join("ids.txt"))?;
    let mut generator = Generator { chain, storage, id_file };
    match layout.as_str() {
        "archive" => generator.write_archived_epochs(epoch_count - 2)?,
        "pruned" => generator.write_pruned_epochs(epoch_count - 2, &directory.join("store"))?,
        _ => bail!("expected the layout archive or pruned, found {layout}"),
    }
    let Generator { chain, storage, id_file } = generator;
    drop(storage);
    let storage = Storage::open(Arc::new(OsDisk::open(&data_directory)?))?.0;
    let mut generator = Generator { chain, storage, id_file };
    // A look-up of the real entries then searches no earlier epoch.
    generator.chain.time_ms += Parameters::default().max_expiry_ms;
    for _ in 0..REAL_SUBTREE_COUNT * SUBTREE_LENGTH / BLOCK_LENGTH {
        generator.commit_transfers(BLOCK_LENGTH)?;
    }
    generator.finish_epoch()?;
    // A node retains the epoch of its newest entries.
    generator.commit_transfers(BLOCK_LENGTH)?;
    generator.finish_epoch()?;

    let Generator { chain, storage, .. } = generator;
    let snapshot = chain.ledger.take_snapshot();
    let checkpoint = encode(&chain.sign_checkpoint(snapshot.compute_checkpoint()));
    storage.history.sync_with_index()?;
    let validator_storage = Storage::open(Arc::new(OsDisk::open(directory.join("validator"))?))?.0;
    for storage in [storage, validator_storage] {
        let parts = std::iter::once(checkpoint.clone()).chain(snapshot.encode_chunks());
        storage.snapshots.write(snapshot.get_head().height, parts)?;
    }
    println!("{epoch_count} epochs and {} entries", snapshot.get_log_size());
    Ok(())
}
