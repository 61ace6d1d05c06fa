//! The states at checkpoints that a start restores. A stopped chain may sign no further checkpoint,
//! and both receipts and a peer's catch-up need one.

use handoff_chain::{ExecutedBlock, Snapshot};
use handoff_types::{Hash, SignedCheckpoint};

pub(crate) struct ReplayedCheckpoints {
    /// The journal's newest checkpoint, which is served only if the replay executes its block, and
    /// the statement hash that this node trusted then.
    pub journaled: Option<(SignedCheckpoint, Hash)>,
    /// The log size of the snapshot on disk, or 0.
    pub durable_log_size: u64,
    /// The newest state with a signed checkpoint.
    pub signed: Option<(Snapshot, SignedCheckpoint)>,
    /// The newest state at a checkpoint height above `signed`.
    pub unsigned: Option<Snapshot>,
    /// The state in which the newest epoch began, unless `signed` is of that epoch.
    pub initial_state: Option<Snapshot>,
}

impl ReplayedCheckpoints {
    /// `loaded` is the snapshot on disk.
    pub fn new(
        loaded: Option<(Snapshot, SignedCheckpoint)>,
        journaled: Option<(SignedCheckpoint, Hash)>,
    ) -> Self {
        let durable_log_size = loaded.as_ref().map_or(0, |(snapshot, _)| snapshot.get_log_size());
        Self { journaled, durable_log_size, signed: loaded, unsigned: None, initial_state: None }
    }

    pub fn record_block(&mut self, ExecutedBlock { head, checkpoint, .. }: &ExecutedBlock) {
        let Some(snapshot) = checkpoint else { return };
        if snapshot.is_initial_state() {
            self.initial_state = Some(snapshot.clone());
        }
        match &self.journaled {
            Some((signed, _)) if signed.checkpoint.block_hash == head.block_hash => {
                self.signed = Some((snapshot.clone(), signed.clone()));
                self.initial_state = None;
            }
            // A retained state would make the replay copy the pages that it shares.
            Some((signed, _)) if signed.checkpoint.height > head.height => {}
            _ => self.unsigned = Some(snapshot.clone()),
        }
    }
}
