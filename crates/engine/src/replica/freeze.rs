//! What a node does shortly before a freeze commits, so that the gate is shorter.

use handoff_types::{Epoch, Header, MAX_CLOCK_DRIFT_MS};

use super::Replica;
use crate::{ExecutorInput, Host};

#[derive(Default)]
pub(super) struct FreezePreparation {
    /// Whether a received block is late enough to freeze the next set.
    has_due_block: bool,
    /// The latest epoch whose freeze was predicted. A leader can cause one wrong prediction in each.
    predicted_epoch: Option<Epoch>,
}

impl FreezePreparation {
    pub fn record_block(&mut self, header: &Header, freeze_time_ms: Option<u64>) {
        self.has_due_block |= freeze_time_ms.is_some_and(|time_ms| header.timestamp_ms >= time_ms);
    }
}

impl Replica {
    /// Gives the executor the uncommitted blocks up to the freeze, once all of them have arrived.
    pub(super) fn request_freeze_prediction(&mut self, host: &mut dyn Host) {
        let (consensus, epoch) = (&self.epochs.current.consensus, self.get_state().get_epoch());
        let is_due = std::mem::take(&mut self.freeze.has_due_block)
            && self.freeze.predicted_epoch != Some(epoch);
        let Some(freeze_time_ms) = self.chain.get_freeze_time_ms().filter(|_| is_due) else {
            return;
        };
        // Such a block gets no vote, so it must not use the epoch's only prediction.
        if freeze_time_ms
            > self.network_time.get_time(host).wall_ms.saturating_add(MAX_CLOCK_DRIFT_MS)
        {
            return;
        }
        let mut blocks = consensus.list_uncommitted_blocks();
        blocks.reverse();
        let head_height = consensus.get_core().get_head().height;
        let mut consecutive = (blocks.iter().zip(head_height.next().0..))
            .take_while(|(block, height)| block.header.height.0 == *height);
        if let Some(index) =
            consecutive.position(|(block, _)| block.header.timestamp_ms >= freeze_time_ms)
        {
            blocks.truncate(index + 1);
            self.freeze.predicted_epoch = Some(epoch);
            host.post(ExecutorInput::PredictFreeze(blocks));
        }
    }
}
