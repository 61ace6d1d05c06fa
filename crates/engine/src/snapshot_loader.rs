//! Loading the newest intact snapshot: a base and its increments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use handoff_chain::{Application, Chain, PartReader, Snapshot, SnapshotError, SpillDirectory};
use handoff_storage::{SnapshotFile, SnapshotPart, SnapshotReader, Storage, StorageError};
use handoff_types::{Genesis, SignedCheckpoint, decode};

use crate::EngineError;

pub struct LoadedSnapshot {
    pub chain: Chain,
    pub checkpoint: SignedCheckpoint,
    /// The base, and then its increments.
    pub files: Vec<SnapshotFile>,
}

impl LoadedSnapshot {
    pub fn build_offer(&self) -> (Snapshot, SignedCheckpoint) {
        (self.chain.take_snapshot(), self.checkpoint.clone())
    }
}

/// Each part stores the height of its file in `damaged_height` if it cannot be read.
fn iter_parts(
    mut reader: SnapshotReader,
    damaged_height: &AtomicU64,
) -> impl Iterator<Item = PartReader<'_>> {
    let height = reader.description.height;
    let report_damage = move |error: StorageError| {
        damaged_height.store(height.0, Ordering::Relaxed);
        SnapshotError::Read(error.to_string())
    };
    std::iter::from_fn(move || reader.locate_part()).map(move |part| -> PartReader {
        // The part may be skipped, and the file ends after an error.
        let part = part.map_err(report_damage);
        Box::new(move || SnapshotPart::read_bytes(part?).map_err(report_damage))
    })
}

/// A damaged file counts as absent, with all increments that depend on it. The node then replays its
/// journal from an earlier snapshot, or catches up from its peers.
pub fn load_snapshot<A: Application>(
    storage: &Storage,
    genesis: &Genesis,
    spill_directory: Option<&Arc<dyn SpillDirectory>>,
) -> Result<Option<LoadedSnapshot>, EngineError> {
    let mut heights = storage.snapshots.list_heights()?;
    while let Some(&height) = heights.last() {
        let mut readers = vec![storage.snapshots.read_snapshot(height)?];
        while let Some(previous) =
            readers[0].previous_height.filter(|height| heights.contains(height))
        {
            readers.insert(0, storage.snapshots.read_snapshot(previous)?);
        }
        // Without a read error, any file can be the cause, so only the base gets another attempt.
        let suspect_index = usize::from(readers[0].previous_height.is_none() && readers.len() > 1);
        let damaged_height = AtomicU64::new(readers[suspect_index].description.height.0);
        match load_files::<A>(readers, &damaged_height, spill_directory.cloned()) {
            Ok(loaded) => {
                let (stored, configured) =
                    (loaded.chain.get_genesis_hash(), genesis.compute_hash());
                if stored != configured {
                    return Err(StorageError::Genesis { stored, configured }.into());
                }
                return Ok(Some(loaded));
            }
            Err(error @ SnapshotError::Version(_)) => {
                return Err(EngineError::State(error.to_string()));
            }
            Err(error) => tracing::warn!(%height, %error, "ignoring a damaged snapshot"),
        }
        heights.retain(|height| height.0 < damaged_height.load(Ordering::Relaxed));
    }
    Ok(None)
}

/// `readers` are in increasing order of height.
fn load_files<A: Application>(
    readers: Vec<SnapshotReader>,
    damaged_height: &AtomicU64,
    spill_directory: Option<Arc<dyn SpillDirectory>>,
) -> Result<LoadedSnapshot, SnapshotError> {
    if let Some(height) = readers[0].previous_height {
        return Err(SnapshotError::Read(format!("the file of height {height} is missing")));
    }
    let files = readers.iter().map(|reader| reader.description).collect();
    let mut readers: Vec<_> =
        readers.into_iter().map(|reader| iter_parts(reader, damaged_height)).collect();
    let mut last_checkpoint = Vec::new();
    for reader in &mut readers {
        last_checkpoint =
            reader.next().map_or(Ok(None), |read_part| read_part())?.unwrap_or_default();
    }
    let checkpoint = decode(&last_checkpoint)?;
    let chain = Chain::from_increments::<A, _>(readers.remove(0), readers, spill_directory)?;
    Ok(LoadedSnapshot { chain, checkpoint, files })
}
