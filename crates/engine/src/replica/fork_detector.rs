//! Comparing the executed state with everything else that the replica has verified.
//!
//! The first conflict stops the node at the end of the step that found it, and the replica executes and
//! acknowledges nothing in between. The executor and the synchronizer compare the stored log, which
//! the replica cannot read, and raise the other variants of [`Conflict`].

use handoff_chain::Snapshot;
use handoff_storage::Conflict;
use handoff_sync::ProgressEvidence;
use handoff_types::Lineage;

use super::evidence::PendingEvidence;
use super::resumption::Nonce;
use crate::ExecutionResult;

#[derive(Default)]
pub(super) struct ForkDetector {
    /// The evidence of this run that is ahead of the executed state.
    pub pending_evidence: PendingEvidence,
    conflict: Option<Conflict>,
}

impl ForkDetector {
    pub fn record_conflict(&mut self, conflict: Option<Conflict>) {
        self.conflict = self.conflict.take().or(conflict);
    }

    pub fn has_conflict(&self) -> bool {
        self.conflict.is_some()
    }

    pub fn take_conflict(&mut self) -> Option<Conflict> {
        self.conflict.take()
    }

    /// Compares `evidence` with `state`, and with each later state until one has passed it.
    pub fn check_evidence(&mut self, evidence: &ProgressEvidence, state: &Snapshot) {
        self.record_conflict(evidence.find_conflict(state));
        if evidence.is_ahead_of(state) {
            self.pending_evidence.add_evidence(evidence);
        }
    }

    /// Call it before any block of `result` is acknowledged.
    pub fn check_execution(&mut self, result: &ExecutionResult, nonce: Option<&Nonce>) {
        let conflict =
            self.pending_evidence.iter().find_map(|known| known.find_conflict(&result.chain));
        self.record_conflict(conflict);
        self.pending_evidence.remove_reached(&result.chain);
        let Some(Nonce { barrier, floor }) = nonce else { return };
        // The floor's blocks are older than the nonce, so they cannot contain it.
        let block = result.outcomes.iter().map(|outcome| &outcome.block).find(|block| {
            (block.header.epoch < floor.epoch || block.header.height <= floor.height)
                && block.payload.barriers.contains(barrier)
        });
        self.record_conflict(block.map(|block| Conflict::NonceBelowFloor {
            header: Box::new(block.header.clone()),
            floor: floor.clone(),
        }));
    }

    /// Checks that the proven `lineage` keeps `state`, which this node has executed under `previous`.
    pub fn check_lineage(&mut self, lineage: &Lineage, previous: &Lineage, state: &Snapshot) {
        let is_discarded =
            lineage.discards_head(previous, state.get_view().get_epoch(), state.get_head().round);
        self.record_conflict(is_discarded.then(|| Conflict::HistoryReplaced {
            log_size: lineage.find_shared_log_size(previous.get_number()).unwrap_or(0),
            lineage: lineage.clone(),
        }));
    }
}
