//! Feeding committed blocks to the executor, and bringing the rest of the node in line with each
//! new state.
//!
//! The executor has one job at a time. Meanwhile consensus goes on, and what it decides waits in
//! its block tree, so a slow executor fills the window instead of a queue.

use std::collections::VecDeque;
use std::mem::discriminant;
use std::sync::Arc;

use handoff_consensus::ConsensusError;
use handoff_storage::{Conflict, JournalRecord};
use handoff_types::{
    Block, ChainHead, CommitProof, CommittedBlocks, Epoch, Height, PublicKey, Time,
    get_encoded_size,
};

use super::Replica;
use super::block_sizer::count_transfer_equivalents;
use super::epochs::Environment;
use super::generations::lacks_generation;
use crate::payload::ReplicaEvent;
use crate::{
    ArchiveInput, BlockOutcome, ExecutionResult, ExecutorInput, FetchedChain, Host, KeysInput,
    MAX_REPLICA_MESSAGE_BYTES, Notification, SyncInput,
};

const MAX_EARLY_PAGES: usize = 1024;

/// Where committed blocks come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Consensus,
    /// The validator to which this observer subscribes.
    Upstream(PublicKey),
    BackupUpstream(PublicKey),
    /// A former upstream, or the source of a validator's feed.
    OtherPeer(PublicKey),
    /// The synchronizer's blocks may have committed long ago.
    Synchronizer,
}

#[derive(Default)]
pub(super) struct ExecutionQueue {
    /// The executor's job, which has no blocks if it installs a state.
    running: Option<(Origin, Vec<Block>)>,
    /// The job's record. It is journaled with the result, so a start replays only what has executed.
    commit_record: Option<JournalRecord>,
    /// Whether the head came from a snapshot, and the journal has no certificate of its commit.
    pub lacks_commit_record: bool,
    /// The pages that wait for the executor or the storage, each with its size in bytes.
    pages: VecDeque<(CommittedBlocks, Origin, usize)>,
    /// The newest streamed pages that follow a gap. They may continue what is being fetched, which
    /// would otherwise always end a round trip behind the stream.
    early_pages: VecDeque<(CommittedBlocks, Origin, usize)>,
    pub fetched_chain: Option<Box<FetchedChain>>,
}

impl ExecutionQueue {
    /// The page is dropped if a full message from the same variant of `origin` is waiting. It is then
    /// fetched again. The synchronizer's pages may each be that large, and two of them may wait.
    pub fn add_page(&mut self, page: CommittedBlocks, origin: Origin) {
        let waiting =
            self.pages.iter().filter(|(_, other, _)| discriminant(other) == discriminant(&origin));
        if (origin == Origin::Synchronizer && waiting.clone().count() < 2)
            || waiting.map(|(.., bytes)| bytes).sum::<usize>() < MAX_REPLICA_MESSAGE_BYTES
        {
            let bytes = get_encoded_size(&page);
            self.pages.push_back((page, origin, bytes));
        }
    }

    /// The oldest pages are dropped beyond [`MAX_EARLY_PAGES`] or the size of one message.
    fn hold_early_page(&mut self, entry: (CommittedBlocks, Origin, usize)) {
        self.early_pages.push_back(entry);
        while self.early_pages.len() > MAX_EARLY_PAGES
            || self.early_pages.iter().map(|(.., bytes)| bytes).sum::<usize>()
                > MAX_REPLICA_MESSAGE_BYTES
        {
            self.early_pages.pop_front();
        }
    }

    /// Returns a waiting page, or else an early one that the head at `height` in `epoch` has reached.
    fn take_page(
        &mut self,
        epoch: Epoch,
        height: Height,
    ) -> Option<(CommittedBlocks, Origin, usize)> {
        self.pages.pop_front().or_else(|| {
            let index =
                self.early_pages.iter().position(|(page, ..)| !is_early(page, epoch, height));
            self.early_pages.remove(index?)
        })
    }

    /// Returns the blocks that have left consensus and are not yet in the state.
    pub fn get_running_blocks(&self) -> &[Block] {
        self.running.as_ref().map_or(&[], |(_, blocks)| blocks)
    }

    /// Whether the synchronizer's blocks or state are executing, or wait for a job or for the storage.
    pub fn is_applying_fetched(&self, is_storage_backlogged: bool) -> bool {
        let is_waiting = self.fetched_chain.is_some()
            || self.pages.iter().any(|(_, origin, _)| *origin == Origin::Synchronizer);
        match &self.running {
            Some((origin, _)) => is_waiting || *origin == Origin::Synchronizer,
            None => is_waiting && is_storage_backlogged,
        }
    }

    pub fn has_running_command(&self) -> bool {
        self.get_running_blocks().iter().any(|block| block.payload.command.is_some())
    }
}

fn is_early(page: &CommittedBlocks, epoch: Epoch, head_height: Height) -> bool {
    page.proof.certificate.target.epoch > epoch
        || page.blocks.first().is_some_and(|block| block.header.height > head_height.next())
}

impl Replica {
    /// Gives an idle executor its next job, and returns whether there was one. The next epoch's
    /// blocks wait until it is the current one.
    pub(super) fn start_execution(&mut self, host: &mut dyn Host) -> bool {
        self.compress_backlog();
        if self.execution.running.is_some() {
            return false;
        }
        if let Some(fetched) = &self.execution.fetched_chain {
            self.generations.record_proven_lineage(fetched.lineage.clone());
        }
        self.adopt_proven_lineage(host);
        // A snapshot waits too, since each installation appends records to the journal.
        if self.forks.has_conflict() || host.is_storage_backlogged() {
            return false;
        }
        if let Some(fetched) = self.execution.fetched_chain.take() {
            let (FetchedChain { chain, lineage }, own_lineage) =
                (*fetched, &self.generations.lineage);
            if chain.get_head().height > self.chain.get_head().height
                && (lineage == *own_lineage || !lacks_generation(&chain, own_lineage))
            {
                self.begin_job(Origin::Synchronizer, Vec::new(), host);
                host.post(ExecutorInput::Install(chain));
                return true;
            }
            self.report_progress(host);
        }
        if self.chain.is_placeholder()
            || self.get_state().get_active_version() > self.options.versions.newest
        {
            return false;
        }
        let now = host.get_time();
        let core = self.epochs.current.consensus.get_core();
        let (epoch, height) = (core.get_epoch(), core.get_head().height);
        while let Some((page, origin, bytes)) = self.execution.take_page(epoch, height) {
            let result = if origin != Origin::Synchronizer && is_early(&page, epoch, height) {
                let result = self.receive_early_page(&page, now);
                result
                    .map(|()| self.execution.hold_early_page((page, origin, bytes)))
                    .map(|()| None)
            } else {
                self.verify_page(page, now)
            };
            match (result, origin) {
                (Ok(Some(committed)), _) => {
                    self.execute_committed(committed, origin, host);
                    return true;
                }
                (
                    Err(error),
                    Origin::Upstream(peer) | Origin::BackupUpstream(peer) | Origin::OtherPeer(peer),
                ) => {
                    self.execution.pages.retain(|(_, other, _)| *other != origin);
                    self.execution.early_pages.retain(|(_, other, _)| *other != origin);
                    self.penalize_identity(peer, &error, now.monotonic)
                }
                (_, Origin::Synchronizer) => self.report_progress(host),
                _ => {}
            }
        }
        // An early page may have added blocks.
        self.compress_backlog();
        let committed = self.epochs.current.consensus.take_committed_blocks(now.monotonic);
        committed
            .map(|committed| self.execute_committed(committed, Origin::Consensus, host))
            .is_some()
    }

    /// The page's certificate makes this node fetch the blocks of a short gap by hash.
    fn receive_early_page(
        &mut self,
        page: &CommittedBlocks,
        now: Time,
    ) -> Result<(), ConsensusError> {
        let (certificate, _) = page.proof.get_commit();
        if self.has_trust_expired(now)
            || certificate.get_target().epoch != self.get_state().get_epoch()
        {
            return Ok(());
        }
        self.epochs.current.consensus.handle_certificate(&certificate, now.monotonic)?;
        self.streams.record_early_page(
            page,
            self.epochs.current.consensus.get_core(),
            now.monotonic,
        );
        self.receive_fetched_blocks(page.blocks.iter().rev().cloned().collect(), now.monotonic)
    }

    /// Returns the page's blocks above the head.
    fn verify_page(
        &mut self,
        page: CommittedBlocks,
        now: Time,
    ) -> Result<Option<CommittedBlocks>, ConsensusError> {
        if self.has_trust_expired(now) {
            return Ok(None);
        }
        let (consensus, now) = (&mut self.epochs.current.consensus, now.monotonic);
        match consensus.handle_committed_blocks(page, now) {
            // An honest peer may be at another height or in another epoch.
            Err(error @ (ConsensusError::Epoch { .. } | ConsensusError::BrokenChain)) => {
                tracing::debug!(%error, "discarding a page");
                Ok(None)
            }
            Err(ConsensusError::Fork { height, local_hash, other_hash, page }) => {
                self.forks.record_conflict(Some(Conflict::CommittedBlock {
                    height,
                    local_hash,
                    other_hash,
                    page,
                }));
                Ok(None)
            }
            result => result,
        }
    }

    fn begin_job(&mut self, origin: Origin, blocks: Vec<Block>, host: &dyn Host) {
        self.progress.record_commit(false, host.get_time().monotonic);
        self.resumption.record_commit(&blocks, host.get_time().monotonic);
        self.execution.running = Some((origin, blocks));
    }

    fn execute_committed(
        &mut self,
        committed: CommittedBlocks,
        origin: Origin,
        host: &mut dyn Host,
    ) {
        host.post(ExecutorInput::Execute(committed.blocks.clone()));
        self.apply_effects(host);
        let last_header = &committed.blocks.last().expect("a commit has at least one block").header;
        let (epoch, height) = (last_header.epoch, last_header.height);
        tracing::trace!(%epoch, round = %last_header.round, "committing");
        let (block_hash, proof) = (last_header.compute_hash(), committed.proof.clone());
        self.execution.commit_record = Some(JournalRecord::Commit { height, block_hash, proof });
        host.notify(Notification::Committed {
            state: self.get_state().clone(),
            chain_time_ms: self.chain.get_head().timestamp_ms,
            headers: committed.blocks.iter().map(|block| block.header.clone()).collect(),
        });
        if origin != Origin::Synchronizer {
            let signers = committed.proof.get_commit().0.quorum.votes.signers;
            let validators = self.get_state().get_validators().clone();
            host.notify(Notification::CommitSigners(validators, signers));
        }
        self.streams.subscribers.send_commit(&committed, host);
        for block in &committed.blocks {
            self.block_server.add_block(block.clone());
            if !matches!(origin, Origin::Consensus | Origin::Synchronizer) {
                self.block_sizer.record_block(
                    count_transfer_equivalents(&block.payload),
                    host.get_time().monotonic,
                );
            }
        }
        self.begin_job(origin, committed.blocks, host);
    }

    pub(super) fn finish_execution(
        &mut self,
        ExecutionResult { outcomes, chain }: ExecutionResult,
        host: &mut dyn Host,
    ) {
        let (origin, blocks) = self.execution.running.take().expect("each result belongs to a job");
        self.execution.lacks_commit_record = self.execution.commit_record.is_none();
        self.journal.add_records(self.execution.commit_record.take());
        self.chain = chain;
        tracing::trace!(round = %self.chain.get_head().round, "executed");
        self.progress.record_commit(origin != Origin::Synchronizer, host.get_time().monotonic);
        self.resumption.record_commit(&blocks, host.get_time().monotonic);
        if outcomes.is_empty() {
            self.adopt_snapshot(host);
        } else {
            self.adopt_outcomes(&outcomes, host);
        }
        // The status has gone out, so that no response is ahead of the headers that come with it.
        self.payloads
            .events
            .push(ReplicaEvent::Executed { outcomes, chain: Box::new(self.chain.clone()) });
        self.post_update(host);
        if origin == Origin::Synchronizer {
            self.post_records(None, host);
            self.report_progress(host);
        }
    }

    /// Journals the commit of a snapshot's head once a peer has sent its certificate. If the chain has
    /// stopped there, no other record gives a recovery plan a lock at that head.
    pub(super) fn journal_snapshot_commit(&mut self) {
        let ChainHead { height, block_hash, .. } = self.chain.get_head();
        if self.execution.lacks_commit_record
            && let Some(commit) =
                &self.epochs.current.consensus.get_core().get_certificates().commit
            && commit.get_target().block_hash == block_hash
            && !commit.get_round().is_legacy()
        {
            let proof = CommitProof { descendants: Vec::new(), certificate: commit.quorum.clone() };
            self.journal.add_records([JournalRecord::Commit { height, block_hash, proof }]);
            self.execution.lacks_commit_record = false;
        }
    }

    fn adopt_outcomes(&mut self, outcomes: &[BlockOutcome], host: &mut dyn Host) {
        let mut previous_state = self.get_state().clone();
        for BlockOutcome { block, executed, epoch_state } in outcomes {
            let follows_switch = previous_state.get_next_epoch().is_some();
            let (barriers, consensus) =
                (&block.payload.barriers, &mut self.epochs.current.consensus);
            self.resumption.record_barriers(barriers, follows_switch, consensus, &mut self.safety);
            if !Arc::ptr_eq(&previous_state, epoch_state) {
                // The other actors need the state before a checkpoint or an entry that follows it.
                host.post(KeysInput::EpochState(epoch_state.clone()));
                previous_state = epoch_state.clone();
            }
            // Without the commit record, a restarted node could serve neither the entries that it has
            // acknowledged nor the blocks before its own snapshot, for which the journal is synced.
            if executed.checkpoint.is_some() || !executed.entries.is_empty() {
                self.post_records(None, host);
            }
            if let Some(snapshot) = &executed.checkpoint
                && snapshot.is_initial_state()
            {
                host.post(SyncInput::InitialState(Box::new(snapshot.clone())));
            }
            if let Some(snapshot) = &executed.checkpoint
                && !lacks_generation(snapshot, &self.generations.lineage)
            {
                host.post(match snapshot.is_initial_state() {
                    true => KeysInput::InitialState(Box::new(snapshot.clone())),
                    false => KeysInput::Snapshot(Box::new(snapshot.clone())),
                });
            }
        }
        self.adopt_chain_state(host);
        // The archive wakes requests, whose headers come from the status that has just gone out.
        for BlockOutcome { executed, .. } in outcomes {
            host.post(ArchiveInput::Executed(executed.clone()));
            host.notify(Notification::Executed(executed.clone()));
        }
    }

    fn adopt_snapshot(&mut self, host: &mut dyn Host) {
        let (head, epoch) = (self.chain.get_head(), self.chain.get_view().get_epoch());
        tracing::info!(height = %head.height, %epoch, "installing a snapshot");
        host.post(KeysInput::EpochState(self.chain.get_view().clone()));
        self.adopt_chain_state(host);
        host.post(ArchiveInput::Installed(Box::new(self.chain.take_snapshot())));
        let ExecutionQueue { pages, early_pages, .. } = &mut self.execution;
        early_pages.drain(..).rev().for_each(|entry| pages.push_front(entry));
        // A skipped block may have had the nonce.
        self.resumption.discard_nonce();
    }

    fn adopt_chain_state(&mut self, host: &mut dyn Host) {
        let (previous, state) = (self.get_state().clone(), self.chain.get_view().clone());
        let (head, now) = (self.chain.get_head(), host.get_time().monotonic);
        let environment = Environment {
            keyring: &self.keyring,
            lineage: &self.generations.lineage,
            safety: &self.safety,
            versions: self.options.versions,
            now,
        };
        self.epochs.follow_state(&self.chain, environment);
        // The responses cover only the members and certificates of the epochs that were live.
        if previous.get_epoch() != state.get_epoch()
            || previous.get_next_epoch().is_some() != state.get_next_epoch().is_some()
        {
            self.resumption.end_stall(now);
        }
        if !Arc::ptr_eq(&previous, &state) {
            let (epoch, phase) = (state.get_epoch(), state.phase.get_name());
            let is_switching = state.get_next_epoch().is_some();
            let protocol_version = state.get_active_version().0;
            tracing::info!(%epoch, phase, is_switching, protocol_version, height = %head.height, "the epoch state changed");
            self.listed_peers.follow_state(&state, host);
            self.commands.follow_state(&state);
            self.payloads.predicted_leader = None;
            self.renew_subscriptions(host);
        }
        self.update_sync_status(host);
        self.report_status(host);
    }

    pub(super) fn has_trust_expired(&self, now: Time) -> bool {
        let head = self.chain.get_head();
        let trusted_hash = self.options.trusted_hash.map(|hash| hash.statement_hash);
        handoff_epoch::has_trust_expired(
            &self.spec,
            self.get_state(),
            &head,
            trusted_hash,
            now.wall_ms,
        )
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Barrier, Header, Payload};

    use super::*;

    #[test]
    fn two_full_pages_of_the_synchronizer_wait_and_one_of_an_upstream() {
        let barriers = vec![Barrier::default(); MAX_REPLICA_MESSAGE_BYTES / size_of::<Barrier>()];
        let payload = Payload { barriers, ..Payload::default() }.into();
        let blocks = vec![Block { header: Header::default(), payload }];
        let page = CommittedBlocks { blocks, proof: CommitProof::default() };
        for (origin, expected_count) in
            [(Origin::Synchronizer, 2), (Origin::Upstream(PublicKey([1; 32])), 1)]
        {
            let mut queue = ExecutionQueue::default();
            (0..3).for_each(|_| queue.add_page(page.clone(), origin));
            assert_eq!(queue.pages.len(), expected_count);
        }
    }
}
