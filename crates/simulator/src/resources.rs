//! The memory that a node retains and the verification work that it does, with their limits.

use bytes::Bytes;
use handoff_crypto::{VerificationWork, measure_verification_work};
use handoff_engine::{ActorId, Input, KeysInput, PayloadInput, ReplicaInput, SyncInput};

use crate::memory::MemoryMeter;
use crate::violation::require;
use crate::{MAX_REPLICA_STEP_WORK, NodeIndex, Simulation, Violation};

/// No process may retain more, whatever its peers send.
pub const MAX_RETAINED_BYTES: usize = 200 << 20;

/// What one process has used since it started, or since [`Simulation::take_usage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The most heap bytes that were live after a step. The initial state is not included.
    pub peak_retained_bytes: usize,
    pub work: VerificationWork,
    /// The largest count of each kind in one step of the replica, which blocks consensus.
    pub peak_replica_step_work: VerificationWork,
}

pub(crate) struct ResourceMeter {
    pub memory: MemoryMeter,
    usage: Usage,
}

/// Copies a peer's message, so that its bytes count if the actor keeps them.
pub(crate) fn copy_message_bytes(mut input: Input) -> Input {
    if let Input::Replica(ReplicaInput::Message { bytes, .. })
    | Input::Payload(PayloadInput::Message { bytes, .. })
    | Input::Keys(KeysInput::Message { bytes, .. })
    | Input::Sync(SyncInput::Message { bytes, .. }) = &mut input
    {
        *bytes = Bytes::copy_from_slice(bytes);
    }
    input
}

impl ResourceMeter {
    pub fn new() -> Self {
        Self { memory: MemoryMeter::new(), usage: Usage::default() }
    }

    /// The allocations of the actors that write the disk are not counted: they are its contents.
    pub fn measure_step<T>(&mut self, actor_id: ActorId, step: impl FnOnce() -> T) -> T {
        let (result, work) = measure_verification_work(|| match actor_id {
            ActorId::Journal | ActorId::Archive | ActorId::Snapshots => step(),
            _ => self.memory.track_allocations(step),
        });
        self.usage.work = self.usage.work + work;
        if actor_id == ActorId::Replica {
            if !MAX_REPLICA_STEP_WORK.allows_work(work) {
                tracing::info!(?work, "a step of the replica exceeds MAX_REPLICA_STEP_WORK");
            }
            let peak = &mut self.usage.peak_replica_step_work;
            peak.signature_count = peak.signature_count.max(work.signature_count);
            peak.pairing_count = peak.pairing_count.max(work.pairing_count);
        }
        result
    }

    /// The caller has dropped the outputs of the step, so that only what the node keeps counts.
    pub fn check_retained_bytes(&mut self) -> Result<(), Violation> {
        let retained_bytes = self.memory.get_retained_bytes();
        self.usage.peak_retained_bytes = self.usage.peak_retained_bytes.max(retained_bytes);
        require!(
            retained_bytes <= MAX_RETAINED_BYTES,
            BoundedMemory,
            "expected at most {MAX_RETAINED_BYTES} retained bytes, found {retained_bytes}"
        );
        Ok(())
    }
}

impl Simulation {
    /// Returns the usage of the node's process, and starts a new measurement.
    pub fn take_usage(&mut self, node: NodeIndex) -> Option<Usage> {
        Some(std::mem::take(&mut self.nodes[node].process.as_mut()?.meter.usage))
    }
}
