//! The consensus journal: blocks, safety records and commits, in the order of their appending.
//!
//! The journal is a sequence of segments. Each begins with a copy of the newest safety record, checkpoint
//! and resume floor, the highest commit and the uncommitted blocks, so a segment depends on no other
//! and pruning loses none of those. Memory holds the uncommitted blocks and about 50 bytes for each
//! unpruned height.

pub(crate) mod bounds;
mod padding;
mod record;
pub(crate) mod segment;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{
    Block, CommitProof, CommittedBlocks, Hash, Height, LegacySafetyRecord, ResumeFloor,
    SafetyRecord, SignedCheckpoint,
};
use parking_lot::{Mutex, RwLock};

use crate::StorageError;
use crate::volume::Volume;
use bounds::{Bounds, BoundsFile};
use padding::PaddingPolicy;
use segment::{SegmentReader, SegmentWriter};
use state::{Location, State};

/// The blocks of one commit record are split into pages of this size, unless the reader allows more.
pub const SPLIT_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "records are few, and only pass through a queue")]
pub enum JournalRecord {
    Block(Block),
    /// Only release 0.3.0 wrote this.
    LegacySafety(LegacySafetyRecord),
    /// Commits a block and its ancestors in the same epoch, which were appended before.
    Commit {
        height: Height,
        block_hash: Hash,
        proof: CommitProof,
    },
    Safety(SafetyRecord),
    /// The newest signed checkpoint of an executed block, and the statement hash of the node's epoch.
    Checkpoint(SignedCheckpoint, Hash),
    ResumeFloor(ResumeFloor),
}

/// What the journal held when it was opened. All of it is durable.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// The last record appended. `None` on a disk that key generation did not initialize.
    pub safety: Option<SafetyRecord>,
    /// Blocks that no commit has reached or ruled out, ordered by epoch and round.
    pub blocks: Vec<Block>,
    /// The highest commit. Heights below it may be missing after a snapshot catch-up.
    pub last_commit: Option<(Height, CommitProof)>,
    /// The last checkpoint appended, with its statement hash.
    pub checkpoint: Option<(SignedCheckpoint, Hash)>,
    /// The last floor appended.
    pub resume_floor: ResumeFloor,
}

/// Consecutive blocks, and the proof that commits the last.
type Page<T> = (Vec<T>, CommitProof);

/// Counts the first blocks that have `max_bytes` together, or else one.
fn count_fitting_blocks(locations: &[Location], max_bytes: usize) -> usize {
    let mut byte_count = 0;
    let is_fitting = |location: &&Location| {
        byte_count += location.encoded_length as usize;
        byte_count <= max_bytes
    };
    locations.iter().take_while(is_fitting).count().max(1)
}

#[derive(Clone)]
pub struct Journal(Arc<Shared>);

struct Shared {
    volume: Volume,
    writer: Mutex<Writer>,
    bounds: BoundsFile,
    /// Incremented before and after each flush or sync.
    write_sequence: AtomicU64,
    /// Only flushed commits, and never locked during I/O.
    committed: RwLock<BTreeMap<Height, Location>>,
    /// Pruning keeps the blocks from this height on.
    pinned_height: AtomicU64,
}

struct Writer {
    segment: SegmentWriter,
    state: State,
    padding: PaddingPolicy,
}

impl Journal {
    pub(crate) fn initialize(volume: Volume, safety: SafetyRecord) -> Result<(), StorageError> {
        if Bounds::load(&volume, &segment::list_segments(&volume)?)?.is_some() {
            return Err(StorageError::AlreadyInitialized);
        }
        BoundsFile::open(&volume, Bounds::default())?;
        SegmentWriter::create(&volume, None, &[JournalRecord::Safety(safety)]).map(drop)
    }

    /// Replaces lost bounds by those of the present segments. Later records may be lost too, so the
    /// safety record then covers no key.
    pub(crate) fn replace_lost_bounds(volume: &Volume) -> Result<(), StorageError> {
        if !Bounds::is_lost(volume)? {
            return Ok(());
        }
        let mut state = State::default();
        let bounds = Bounds::load(volume, &segment::list_segments(volume)?)?.unwrap_or_default();
        let mut segment = segment::recover_segments(volume, bounds.synced_end, &mut state)?;
        if let Some(record) = state.get_recovered().safety {
            let covered_keys = Some(Vec::new());
            segment.append(&JournalRecord::Safety(SafetyRecord { covered_keys, ..record }));
            segment.sync()?;
        }
        crate::recovery::clear_suspended_keys(volume)?;
        BoundsFile::open(volume, bounds).map(drop)
    }

    pub(crate) fn open(volume: Volume) -> Result<(Self, Recovered), StorageError> {
        if Bounds::is_lost(&volume)? {
            return Err(StorageError::MissingBounds);
        }
        let mut state = State::default();
        let bounds = match Bounds::load(&volume, &segment::list_segments(&volume)?)? {
            Some(bounds) => bounds,
            None => BoundsFile::open(&volume, Bounds::default()).map(|_| Bounds::default())?,
        };
        let segment = segment::recover_segments(&volume, bounds.synced_end, &mut state)?;
        let bounds =
            BoundsFile::open(&volume, Bounds { synced_end: segment.get_synced_end(), ..bounds })?;
        // A segment of this version requires the bounds, so those come first.
        segment.write_version()?;
        let recovered = state.get_recovered();
        let committed = RwLock::new(state.take_committed().collect());
        let writer = Mutex::new(Writer { segment, state, padding: PaddingPolicy::new(&volume) });
        let (write_sequence, pinned_height) = (AtomicU64::new(0), AtomicU64::new(u64::MAX));
        let shared = Shared { volume, writer, bounds, write_sequence, committed, pinned_height };
        Ok((Self(Arc::new(shared)), recovered))
    }

    /// Buffers `record` in memory until the next [`Journal::flush`] or [`Journal::sync`].
    pub fn append(&self, record: &JournalRecord) -> Result<(), StorageError> {
        self.0.volume.check_failure()?;
        let writer = &mut *self.0.writer.lock();
        let address = writer.segment.append(record);
        writer.state.apply_record(record.clone(), address);
        Ok(())
    }

    /// Makes the appended records readable, and safe from a crash of the process but not from a
    /// power loss.
    pub fn flush(&self) -> Result<(), StorageError> {
        self.flush_then(|writer| {
            writer.segment.pace_writeback();
            Ok(())
        })
    }

    /// Makes the appended records durable. Fails if a restart would not find them, because another
    /// program has deleted, replaced, renamed or unmounted their file or the bounds.
    pub fn sync(&self) -> Result<(), StorageError> {
        self.flush_then(|writer| {
            writer.padding.record_sync(writer.segment.sync()?);
            self.0.bounds.record_sync(writer.segment.get_synced_end())
        })
    }

    /// Starts the next segment or pads this one if that is nearly due, so that the next
    /// [`Journal::sync`] only overwrites. Call it after a sync, once nothing waits for the journal.
    pub fn prepare_sync(&self) -> Result<(), StorageError> {
        self.flush_then(|writer| {
            let required_bytes = writer.padding.get_required_bytes();
            if writer.segment.is_full_after(required_bytes) {
                self.start_segment(writer)?;
            }
            if writer.segment.get_padding_bytes() < required_bytes
                && let Some(step_bytes) = PaddingPolicy::sample_step_bytes(&self.0.volume)
            {
                writer.segment.extend_padding(step_bytes)?;
            }
            Ok(())
        })
    }

    /// Fails if a file that a restart requires is gone. Call it periodically: [`Journal::sync`] checks
    /// only the newest segment, and an observer never calls that.
    pub fn check_files(&self) -> Result<(), StorageError> {
        self.0.bounds.check_segments(&self.0.volume)
    }

    /// Identifies the flush or sync that is in progress. It does not wait for the disk.
    pub fn get_active_write_id(&self) -> Option<u64> {
        Some(self.0.write_sequence.load(Ordering::Relaxed)).filter(|sequence| sequence % 2 == 1)
    }

    fn flush_then(
        &self,
        finish_write: impl FnOnce(&mut Writer) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut writer = self.0.writer.lock();
        self.0.write_sequence.fetch_add(1, Ordering::Relaxed);
        let result = self.flush_writer(&mut writer).and_then(|()| finish_write(&mut writer));
        self.0.write_sequence.fetch_add(1, Ordering::Relaxed);
        result
    }

    fn flush_writer(&self, writer: &mut Writer) -> Result<(), StorageError> {
        self.0.volume.check_failure()?;
        writer.segment.flush()?;
        self.0.committed.write().extend(writer.state.take_committed());
        if writer.segment.is_full_after(0) { self.start_segment(writer) } else { Ok(()) }
    }

    fn start_segment(&self, writer: &mut Writer) -> Result<(), StorageError> {
        let records = writer.state.list_live_records();
        let (segment, addresses) =
            SegmentWriter::create(&self.0.volume, Some(&mut writer.segment), &records)?;
        writer.segment = segment;
        writer.state.begin_segment();
        for (record, address) in records.into_iter().zip(addresses) {
            writer.state.apply_record(record, address);
        }
        Ok(())
    }

    /// The highest height that [`Journal::read_committed`] has a block for, or 0.
    pub fn get_last_height(&self) -> Height {
        self.0.committed.read().last_key_value().map_or(Height(0), |(height, _)| *height)
    }

    /// Returns consecutive committed blocks of one epoch, from height `from`, or `None` if the
    /// journal lacks that height.
    ///
    /// The page ends at the last commit record within `max_bytes`, or else at the first. If that
    /// exceeds both `max_bytes` and [`SPLIT_PAGE_BYTES`], the page ends earlier, and its proof has
    /// the headers of the remaining blocks as descendants.
    pub fn read_committed(
        &self,
        from: Height,
        max_bytes: usize,
    ) -> Result<Option<CommittedBlocks>, StorageError> {
        let locations = self.select_locations(from, max_bytes);
        let block_count = count_fitting_blocks(&locations, max_bytes.max(SPLIT_PAGE_BYTES));
        let page = self.read_page(from, &locations, block_count, SegmentReader::read_block)?;
        Ok(page.map(|(blocks, proof)| CommittedBlocks { blocks, proof }))
    }

    /// Like [`Journal::read_committed`], but it returns the blocks as they are stored, for
    /// [`Journal::decode_block`]. The page ends at any block, after `max_count` of them or `max_bytes`
    /// without compression. It has at least one.
    pub fn read_encoded(
        &self,
        from: Height,
        (max_count, max_bytes): (usize, usize),
    ) -> Result<Option<Page<Vec<u8>>>, StorageError> {
        let mut locations = self.select_locations(from, max_bytes);
        let block_count = count_fitting_blocks(&locations, max_bytes).min(max_count.max(1));
        let mut commits =
            locations.iter().zip(1..).filter(|(location, _)| location.commit_offset.is_some());
        let end = commits.find(|(_, end)| *end >= block_count).map_or(0, |(_, end)| end);
        locations.truncate(end);
        self.read_page(from, &locations, block_count, SegmentReader::read_body)
    }

    /// Decodes an untrusted block of [`Journal::read_encoded`]. Its payload keeps the compressed form.
    pub fn decode_block(bytes: &[u8]) -> Option<Block> {
        record::decode_block(bytes)
    }

    fn read_page<T>(
        &self,
        from: Height,
        locations: &[Location],
        block_count: usize,
        read_block: impl Fn(&SegmentReader, u32) -> Result<T, StorageError>,
    ) -> Result<Option<Page<T>>, StorageError> {
        match self.read_locations(locations, block_count, read_block) {
            // Pruning removed the segment after the selection.
            Err(error) if error.is_not_found() && !self.0.committed.read().contains_key(&from) => {
                Ok(None)
            }
            result => result,
        }
    }

    fn select_locations(&self, from: Height, max_bytes: usize) -> Vec<Location> {
        let committed = self.0.committed.read();
        let (mut locations, mut byte_count, mut complete_count) = (Vec::<Location>::new(), 0, 0);
        for ((height, location), expected) in committed.range(from..).zip(from.0..=u64::MAX) {
            byte_count += location.encoded_length as usize;
            let is_new_epoch = locations.first().is_some_and(|first| first.epoch != location.epoch);
            if height.0 != expected
                || is_new_epoch
                || (byte_count > max_bytes && complete_count > 0)
            {
                break;
            }
            locations.push(*location);
            if location.commit_offset.is_some() {
                complete_count = locations.len();
            }
        }
        locations.truncate(complete_count);
        locations
    }

    /// Reads the first `block_count` blocks, and the headers of the others.
    fn read_locations<T>(
        &self,
        locations: &[Location],
        block_count: usize,
        read_block: impl Fn(&SegmentReader, u32) -> Result<T, StorageError>,
    ) -> Result<Option<Page<T>>, StorageError> {
        let (mut blocks, mut descendants) = (Vec::new(), Vec::new());
        let mut segments =
            locations.chunk_by(|left, right| left.block.segment == right.block.segment).peekable();
        while let Some(locations) = segments.next() {
            let reader = SegmentReader::open(&self.0.volume, locations[0].block.segment)?;
            for location in locations {
                if blocks.len() < block_count {
                    blocks.push(read_block(&reader, location.block.offset)?);
                } else {
                    descendants.push(reader.read_block_header(location.block.offset)?);
                }
            }
            let commit_offset = locations.last().and_then(|last| last.commit_offset);
            if let (Some(offset), None) = (commit_offset, segments.peek()) {
                let mut proof = reader.read_proof(offset.get())?;
                proof.descendants.splice(..0, descendants);
                return Ok(Some((blocks, proof)));
            }
        }
        Ok(None)
    }

    /// Makes pruning keep the blocks from `height` on, until the next call or a restart.
    pub fn pin_blocks(&self, height: Option<Height>) {
        self.0.pinned_height.store(height.map_or(u64::MAX, |height| height.0), Ordering::Relaxed);
    }

    /// Removes the oldest segments, as long as they hold no committed block at or above `height`, and
    /// no pinned one.
    pub fn prune_below(&self, height: Height) -> Result<(), StorageError> {
        let height = height.min(Height(self.0.pinned_height.load(Ordering::Relaxed)));
        // The writer creates the next segment only after it has published the commits of the last.
        let mut segments = segment::list_segments(&self.0.volume)?;
        let Some(newest) = segments.pop() else { return Ok(()) };
        let first_retained = {
            let mut committed = self.0.committed.write();
            let required = committed.range(height..).map(|(_, location)| location.block.segment);
            let first_retained = required.fold(newest, u32::min);
            committed.retain(|_, location| location.block.segment >= first_retained);
            first_retained
        };
        segments.retain(|segment| *segment < first_retained);
        if !segments.is_empty() {
            self.0.bounds.release_segments_before(first_retained)?;
        }
        segments
            .into_iter()
            .try_for_each(|segment| self.0.volume.remove_file(&segment::get_path(segment)))
    }
}
