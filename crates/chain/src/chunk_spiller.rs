//! Moving the replay window to a file while a state is being loaded or downloaded.
//!
//! At 100,000 transfers a second the window has 240 MB, which a running node never has in memory.

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::sync::Arc;

use crate::bucket::Bucket;
use crate::replay::MIN_SPILLED_SEGMENT_COUNT;
use crate::{Chunk, SpillFile};

/// Where a large replay window is kept.
pub trait SpillDirectory: Debug + Send + Sync {
    /// Returns an empty file, which disappears once it is closed.
    fn create_file(&self) -> io::Result<File>;

    /// Whether the files may grow.
    fn has_space(&self) -> bool;
}

pub(crate) struct ChunkSpiller {
    directory: Arc<dyn SpillDirectory>,
    file: Option<SpillFile>,
    /// The segments of the chunks so far.
    segment_count: usize,
}

impl ChunkSpiller {
    pub fn new(directory: Arc<dyn SpillDirectory>) -> Self {
        Self { directory, file: None, segment_count: 0 }
    }

    /// Spills a chunk of the replay window, unless it is among the first. An error loses nothing.
    pub fn spill_chunk(&mut self, chunk: &Chunk) -> io::Result<()> {
        let Some(bucket) = (&*chunk.0 as &dyn std::any::Any).downcast_ref::<Bucket>() else {
            return Ok(());
        };
        self.segment_count += bucket.get_segments().len();
        if self.segment_count < MIN_SPILLED_SEGMENT_COUNT || !self.directory.has_space() {
            return Ok(());
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(SpillFile::new(self.directory.create_file()?)),
        };
        file.spill_segments(bucket.get_segments())
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Position, Randomness, TransactionId};

    use super::*;
    use crate::segment::SEGMENT_LENGTH;

    #[derive(Debug)]
    struct TemporaryDirectory {
        has_space: bool,
    }

    impl SpillDirectory for TemporaryDirectory {
        fn create_file(&self) -> io::Result<File> {
            tempfile::tempfile()
        }

        fn has_space(&self) -> bool {
            self.has_space
        }
    }

    #[test]
    fn only_the_first_chunks_stay_in_memory_unless_the_disk_is_full() {
        for (has_space, expected_count) in [(true, 192), (false, 240)] {
            let (mut bucket, mut randomness) = (Bucket::default(), Randomness::from_seed(1));
            let ids = (0..240 * SEGMENT_LENGTH).map(|_| TransactionId(randomness.sample_bytes()));
            let ids: Vec<_> = ids.collect();
            bucket.push_ids(&ids, Position(0));
            let mut spiller = ChunkSpiller::new(Arc::new(TemporaryDirectory { has_space }));
            for index in 0..bucket.get_chunk_count() {
                spiller.spill_chunk(&bucket.get_chunk(index).unwrap()).unwrap();
            }
            let resident = bucket.get_segments().iter().filter(|segment| segment.is_resident());
            assert_eq!(resident.count(), expected_count);
            let index = ids.len() - 1;
            assert_eq!(bucket.match_item(index, &ids[index]), Some(Position(index as u64)));
        }
    }
}
