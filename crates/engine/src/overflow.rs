//! What bounds each actor's mailbox. Posting never waits, whatever the policy.

use handoff_chain::ExecutedBlock;
use handoff_storage::JournalRecord;
use handoff_types::{LogEntry, Transaction};

use crate::payload::ReplicaEvent;
use crate::{
    ArchiveInput, ExecutorInput, HasherInput, JournalInput, KeysInput, PayloadInput, ReplicaInput,
    SnapshotsInput, SyncInput, VerifierInput,
};

/// The storage is backlogged while an actor has this much unprocessed input in blocks.
pub const MAX_BACKLOG_BYTES: usize = 32 << 20;

/// Estimates of the memory of a transaction or a log entry, with its heap data.
const TRANSACTION_BYTES: usize = size_of::<Transaction>() + 64;
const LOG_ENTRY_BYTES: usize = size_of::<LogEntry>() + 128;
/// An estimate of the memory of a journal record or an executed block without its transactions.
const RECORD_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverflowPolicy {
    /// The sender is limited: a peer by the network's permits, a client by the runner, and an
    /// actor by its outstanding requests or by the rate of commits.
    BoundedBySender,
    /// The runner may discard a queued input of the same variant.
    KeepNewest,
    /// The input counts towards [`MAX_BACKLOG_BYTES`] until it has been processed. See
    /// [`crate::Host::is_storage_backlogged`].
    BackPressure { size_bytes: usize },
}

impl OverflowPolicy {
    pub fn get_backlog_bytes(self) -> usize {
        match self {
            Self::BackPressure { size_bytes } => size_bytes,
            Self::BoundedBySender | Self::KeepNewest => 0,
        }
    }
}

pub trait QueuedInput {
    fn get_overflow_policy(&self) -> OverflowPolicy {
        OverflowPolicy::BoundedBySender
    }
}

impl QueuedInput for ReplicaInput {}

impl QueuedInput for PayloadInput {
    fn get_overflow_policy(&self) -> OverflowPolicy {
        let Self::Update(update) = self else { return OverflowPolicy::BoundedBySender };
        let outcomes = update.events.iter().flat_map(|event| match event {
            ReplicaEvent::Executed { outcomes, .. } => outcomes.as_slice(),
            _ => &[],
        });
        let size_bytes = outcomes.map(|outcome| estimate_executed_bytes(&outcome.executed)).sum();
        OverflowPolicy::BackPressure { size_bytes }
    }
}

fn estimate_executed_bytes(block: &ExecutedBlock) -> usize {
    RECORD_BYTES + block.entries.len() * LOG_ENTRY_BYTES + block.application_bytes
}

impl QueuedInput for JournalInput {
    fn get_overflow_policy(&self) -> OverflowPolicy {
        let estimate_bytes = |record: &JournalRecord| {
            let JournalRecord::Block(block) = record else { return RECORD_BYTES };
            RECORD_BYTES
                + (block.payload.transactions.len() * TRANSACTION_BYTES)
                    .max(block.payload.get_size())
        };
        match self {
            Self::Append { records, .. } => OverflowPolicy::BackPressure {
                size_bytes: records.iter().map(estimate_bytes).sum(),
            },
            Self::Lineage(_)
            | Self::HistoryConfirmed
            | Self::AppliedPlan(_)
            | Self::FormerRelays(_) => OverflowPolicy::BackPressure { size_bytes: RECORD_BYTES },
            Self::Persist(_) => OverflowPolicy::KeepNewest,
        }
    }
}

impl QueuedInput for ArchiveInput {
    fn get_overflow_policy(&self) -> OverflowPolicy {
        match self {
            Self::Executed(block) => {
                OverflowPolicy::BackPressure { size_bytes: estimate_executed_bytes(block) }
            }
            Self::Installed(_) | Self::Checkpoint(_) => OverflowPolicy::BoundedBySender,
        }
    }
}

impl QueuedInput for SnapshotsInput {
    fn get_overflow_policy(&self) -> OverflowPolicy {
        OverflowPolicy::KeepNewest
    }
}

impl QueuedInput for KeysInput {
    fn get_overflow_policy(&self) -> OverflowPolicy {
        match self {
            Self::InitialState(_) | Self::Snapshot(_) => OverflowPolicy::KeepNewest,
            _ => OverflowPolicy::BoundedBySender,
        }
    }
}

impl QueuedInput for SyncInput {}

impl QueuedInput for VerifierInput {}

impl QueuedInput for ExecutorInput {}

impl QueuedInput for HasherInput {}
