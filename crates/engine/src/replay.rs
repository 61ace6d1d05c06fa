//! Executing the journal's committed blocks after the loaded state.
//!
//! With threads, one reads and hashes the next blocks, and one compares the executed entries with the
//! history or appends them. Together they take two fifths of the CPU time.

use std::sync::mpsc::sync_channel;

use handoff_chain::{Chain, ExecutedBlock};
use handoff_storage::{Storage, StorageError};
use handoff_types::{Block, ChainId, Height, VersionRange};

use crate::EngineError;

const PAGE_BYTES: usize = 1 << 20;
/// The most pages that wait between two threads. They pass whole pages, since on a busy host each
/// wake-up waits for a core.
const QUEUE_LENGTH: usize = 4;

pub(crate) struct Replay<'a> {
    pub storage: &'a Storage,
    pub versions: VersionRange,
    /// Without it, the replay writes nothing.
    pub appends_entries: bool,
    /// With it, the order of the disk operations is not deterministic.
    pub has_threads: bool,
}

impl Replay<'_> {
    /// Yields pages of the blocks above `height`, up to the first block that the journal lacks.
    fn iter_pages(
        &self,
        mut height: Height,
        chain_id: ChainId,
    ) -> impl Iterator<Item = Result<Vec<Block>, StorageError>> {
        std::iter::from_fn(move || {
            let blocks =
                match self.storage.journal.read_committed(height.next(), PAGE_BYTES).transpose()? {
                    Ok(page) => page.blocks,
                    Err(error) => return Some(Err(error)),
                };
            height = blocks.last()?.header.height;
            // Each payload caches its result.
            blocks.iter().for_each(|block| _ = block.payload.get_digests(&chain_id));
            Some(Ok(blocks))
        })
    }

    fn append_entries(&self, executed: &ExecutedBlock) -> Result<(), StorageError> {
        let ExecutedBlock { entries, ids, leaf_hashes, .. } = executed;
        match self.appends_entries {
            true => self.storage.history.append(entries, ids, leaf_hashes),
            false => Ok(()),
        }
    }

    fn execute_block(
        &self,
        chain: &mut Chain,
        block: &Block,
    ) -> Result<ExecutedBlock, EngineError> {
        let (view, head) = (chain.get_view(), chain.get_head());
        self.versions.check_implemented(view.get_active_version()).map_err(StorageError::from)?;
        if !view.is_next_block(&head, &block.header) {
            let message = format!("the journal does not continue from height {}", head.height);
            return Err(EngineError::State(message));
        }
        Ok(chain.execute_block(block))
    }

    /// Calls `record_block` for each block. The history has all of their entries only after the return.
    pub fn execute_journal(
        &self,
        chain: &mut Chain,
        mut record_block: impl FnMut(&ExecutedBlock) -> Result<(), StorageError>,
    ) -> Result<(), EngineError> {
        let mut pages = self.iter_pages(chain.get_head().height, chain.get_view().session.chain_id);
        if !self.has_threads {
            return pages.try_for_each(|page| {
                page?.iter().try_for_each(|block| {
                    let executed = self.execute_block(chain, block)?;
                    self.append_entries(&executed)?;
                    Ok(record_block(&executed)?)
                })
            });
        }
        std::thread::scope(|scope| {
            let (page_sender, read_pages) = sync_channel(QUEUE_LENGTH);
            let (result_sender, results) = sync_channel::<Vec<ExecutedBlock>>(QUEUE_LENGTH);
            scope.spawn(move || pages.try_for_each(|page| page_sender.send(page).ok()));
            let appender = scope.spawn(move || {
                results
                    .into_iter()
                    .flatten()
                    .try_for_each(|executed| self.append_entries(&executed))
            });
            for page in read_pages {
                let mut executed_blocks = Vec::new();
                for block in page? {
                    let mut executed = self.execute_block(chain, &block)?;
                    record_block(&executed)?;
                    // A retained state would make the next blocks copy the pages that it shares.
                    executed.checkpoint = None;
                    executed_blocks.push(executed);
                }
                if result_sender.send(executed_blocks).is_err() {
                    break;
                }
            }
            drop(result_sender);
            Ok(appender.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
        })
    }
}
