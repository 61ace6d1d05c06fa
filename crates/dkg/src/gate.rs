//! Logs when this node finishes each step of a gate, under the target `handoff_dkg::gate`.

use std::collections::BTreeMap;

use handoff_types::{Epoch, EpochState, Phase};
use tracing::debug;

/// A node logs only the steps in which it has a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum GateStep {
    FreezePredicted,
    FreezeCommitted,
    Dealt,
    DealingsReceived,
    CandidateSent,
    CandidateReceived,
    CandidateVerified,
    Attested,
    ReadySent,
    TranscriptCertified,
    TranscriptCommitted,
    Endorsed,
    SwitchSigned,
    SwitchCommitted,
    BoundaryCommitted,
    CheckpointPartSent,
    CheckpointVerified,
}

/// The latest epoch in which each step was logged.
#[derive(Default)]
pub(crate) struct GateLog(BTreeMap<GateStep, Epoch>);

impl GateLog {
    /// Logs the first occurrence of `step` in the handoff that begins `epoch`.
    pub fn record_step(&mut self, epoch: Epoch, step: GateStep) {
        if self.0.insert(step, epoch) != Some(epoch) {
            debug!(epoch = epoch.0, ?step, "finished a step of the gate");
        }
    }

    /// Logs the commit with which the phase of `view` began.
    pub fn record_view(&mut self, view: &EpochState) {
        let epoch = view.get_epoch();
        match view.phase {
            Phase::Active => self.record_step(epoch, GateStep::BoundaryCommitted),
            Phase::Frozen { .. } => self.record_step(epoch.next(), GateStep::FreezeCommitted),
            Phase::KeyCommitted { .. } => {
                self.record_step(epoch.next(), GateStep::TranscriptCommitted)
            }
            Phase::Switching { .. } => self.record_step(epoch.next(), GateStep::SwitchCommitted),
        }
    }
}
