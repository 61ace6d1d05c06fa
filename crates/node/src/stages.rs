//! Divides the latency of a sample of transfers into stages, from the replica's inputs and outputs.
//!
//! The tracer runs on the replica's thread, and keeps a fixed number of recent records. The end of
//! `forwarding` is the leader's timestamp, so the offset between two clocks moves time between that
//! stage and `proposal`. A node that does not verify or vote for a block has zero for those stages.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_chain::ExecutedBlock;
use handoff_engine::{
    ArchiveInput, ExecutorInput, Input, JournalInput, ReplicaInput, VerificationJob,
    VerificationResult, VerifierInput,
};
use handoff_storage::JournalRecord;
use handoff_types::{
    Epoch, Hash, Header, Position, Round, SafetyRecord, Time, TransactionId, ValidatorIndex,
};

/// The trace of a block takes under 250 bytes.
const MAX_BLOCK_COUNT: usize = 128;
/// A sampled transaction that no block includes in this time is replaced.
const MAX_ARRIVAL_AGE: Duration = Duration::from_secs(2);

/// A stage's label and its duration.
pub(crate) type Stage = (&'static str, Duration);

/// The monotonic time of each step of one block at this node.
#[derive(Default)]
struct BlockTrace {
    hash: Hash,
    epoch: Epoch,
    round: Round,
    is_own: bool,
    proposed_at: Duration,
    received_at: Duration,
    verified_at: Option<Duration>,
    vote_sync_id: Option<u64>,
    voted_at: Option<Duration>,
    locked_at: Option<Duration>,
    committed_at: Duration,
    executed_at: Duration,
    positions: Option<(Position, Position)>,
}

#[derive(Default)]
pub(crate) struct StageTracer {
    pub own_index: Option<ValidatorIndex>,
    /// The start of the replica's current call.
    pub step_started_at: Duration,
    /// Newest first.
    blocks: VecDeque<BlockTrace>,
    /// One uncommitted transaction from a peer, with the time at which its verification began.
    arrival: Option<(TransactionId, Duration)>,
}

impl StageTracer {
    fn find_block(&mut self, hash: Hash) -> Option<&mut BlockTrace> {
        self.blocks.iter_mut().find(|block| block.hash == hash)
    }

    fn record_header(&mut self, header: &Header, now: Time) {
        let (hash, received_at) = (header.compute_hash(), now.monotonic);
        if self.find_block(hash).is_none() {
            let age = Duration::from_millis(now.wall_ms.saturating_sub(header.timestamp_ms));
            let block = BlockTrace {
                hash,
                epoch: header.epoch,
                round: header.round,
                is_own: self.own_index == Some(header.proposer),
                proposed_at: received_at.saturating_sub(age),
                received_at,
                ..BlockTrace::default()
            };
            self.blocks.truncate(MAX_BLOCK_COUNT - 1);
            self.blocks.push_front(block);
        }
    }

    fn record_votes(&mut self, safety: &SafetyRecord, sync_id: Option<u64>, now: Duration) {
        for block in &mut self.blocks {
            let Some(record) = safety.get_voting_record(block.epoch) else { continue };
            if block.round <= record.last_voted_round {
                block.vote_sync_id = block.vote_sync_id.or(sync_id);
            }
            if block.round <= record.get_lock_round() {
                block.locked_at.get_or_insert(now);
            }
        }
    }

    fn record_execution(&mut self, executed: &ExecutedBlock, now: Duration) -> Option<Stage> {
        let block = self.blocks.iter_mut().find(|block| block.hash == executed.head.block_hash)?;
        block.executed_at = now;
        let (first, last) = executed.entries.first().zip(executed.entries.last())?;
        block.positions = Some((first.position, last.position));
        let (id, arrived_at) = self.arrival?;
        let is_included = executed.ids.contains(&id);
        let wait = block.proposed_at.saturating_sub(arrived_at);
        if is_included || wait > MAX_ARRIVAL_AGE {
            self.arrival = None;
        }
        is_included.then_some((if block.is_own { "queue" } else { "gateway" }, wait))
    }

    pub fn record_input(&mut self, input: &ReplicaInput) {
        let now = self.step_started_at;
        match input {
            ReplicaInput::Verified(VerificationResult::Payload { block_hash, .. }) => {
                if let Some(block) = self.find_block(*block_hash) {
                    block.verified_at.get_or_insert(now);
                }
            }
            ReplicaInput::Synced { sync_id } => {
                for block in &mut self.blocks {
                    if block.vote_sync_id.is_some_and(|vote_sync_id| vote_sync_id <= *sync_id) {
                        block.voted_at.get_or_insert(now);
                    }
                }
            }
            _ => {}
        }
    }

    /// Returns the time from the arrival of a peer's transaction to its proposal, once it is known.
    pub fn record_output(&mut self, output: &Input, now: Time) -> Option<Stage> {
        match output {
            Input::Verifier(VerifierInput::Verify(VerificationJob::Payload { block, .. })) => {
                self.record_header(&block.header, now);
            }
            Input::Verifier(VerifierInput::VerifyBatches(batches)) => {
                let transaction = batches.first()?.transactions.first()?;
                self.arrival.get_or_insert((transaction.get_id(), now.monotonic));
            }
            Input::Journal(JournalInput::Append { records, sync_id, .. }) => {
                for record in records {
                    match record {
                        JournalRecord::Block(block) => self.record_header(&block.header, now),
                        JournalRecord::Safety(safety) => {
                            self.record_votes(safety, *sync_id, now.monotonic);
                        }
                        _ => {}
                    }
                }
            }
            Input::Executor(ExecutorInput::Execute(blocks)) => {
                for block in blocks {
                    if let Some(block) = self.find_block(block.header.compute_hash()) {
                        block.committed_at = now.monotonic;
                    }
                }
            }
            Input::Archive(ArchiveInput::Executed(executed)) => {
                return self.record_execution(executed, now.monotonic);
            }
            _ => {}
        }
        None
    }

    /// Returns the stages of the entry at `position`, which add up to `now - submitted_at`.
    pub fn list_stages(
        &self,
        position: Position,
        submitted_at: Duration,
        now: Duration,
    ) -> Option<[Stage; 8]> {
        let block = self.blocks.iter().find(|block| {
            block.positions.is_some_and(|(first, last)| (first..=last).contains(&position))
        })?;
        let latency_us = now.saturating_sub(submitted_at).as_micros();
        tracing::trace!(epoch = %block.epoch, round = %block.round, latency_us, "responded");
        let stage_ends = [
            ("forwarding", Some(block.proposed_at)),
            ("proposal", Some(block.received_at)),
            ("verification", block.verified_at),
            ("sync", block.voted_at),
            ("prepare", block.locked_at),
            ("commit", Some(block.committed_at)),
            ("execution", Some(block.executed_at)),
            ("answer", Some(now)),
        ];
        let mut time = submitted_at;
        Some(stage_ends.map(|(name, end)| {
            let duration = end.unwrap_or_default().saturating_sub(time);
            time += duration;
            (name, duration)
        }))
    }
}
