//! When a segment is extended with zeros, so that its next syncs only overwrite.
//!
//! A sync after an append also commits the file system's own journal, which takes two to three
//! times as long. Allocating the space is not enough: its blocks must have been written and synced.
//! Padding writes each byte twice, so it stops under a heavy load, where it also gains least.
//! See `journal/decisions/vote-sync.md`.

use crate::volume::Volume;

/// A step is 256 to 512 KiB with segments of 32 MiB.
const STEPS_PER_SEGMENT: u64 = 64;
/// Padding stops above a mean of 32 KiB for each sync, with segments of 32 MiB.
const MIN_SYNCS_PER_SEGMENT: u64 = 1024;
/// The number of syncs that the moving average covers.
const AVERAGED_SYNC_COUNT: u64 = 16;

pub struct PaddingPolicy {
    max_mean_bytes: u64,
    /// The moving average of the bytes that one sync makes durable.
    mean_sync_bytes: u64,
}

impl PaddingPolicy {
    pub fn new(volume: &Volume) -> Self {
        let max_mean_bytes = volume.get_segment_bytes() / MIN_SYNCS_PER_SEGMENT;
        Self { max_mean_bytes, mean_sync_bytes: 0 }
    }

    pub fn record_sync(&mut self, byte_count: u64) {
        self.mean_sync_bytes =
            (self.mean_sync_bytes * (AVERAGED_SYNC_COUNT - 1) + byte_count) / AVERAGED_SYNC_COUNT;
    }

    /// Returns the free bytes that the next sync should find, or 0 under a heavy load.
    pub fn get_required_bytes(&self) -> u64 {
        if self.mean_sync_bytes <= self.max_mean_bytes { 2 * self.max_mean_bytes } else { 0 }
    }

    /// Samples the length of a step, or returns `None` if the disk is nearly full. The spread keeps
    /// validators, which all write the same bytes, from padding in the same round.
    pub fn sample_step_bytes(volume: &Volume) -> Option<u64> {
        let step_bytes = volume.sample_segment_bytes() / STEPS_PER_SEGMENT;
        volume.has_space(step_bytes, volume.get_segment_bytes()).then_some(step_bytes)
    }
}
