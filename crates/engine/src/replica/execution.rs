//! Executing committed blocks, and bringing the rest of the node in line with the new state.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_chain::Chain;
use handoff_consensus::ConsensusError;
use handoff_storage::JournalRecord;
use handoff_types::{CommittedBlocks, Time};

use super::Replica;
use super::epochs::Environment;
use crate::{ArchiveInput, Host, KeysInput, Notification};

impl Replica {
    /// Executes what the current epoch has decided, and returns whether there was anything. The
    /// next epoch's blocks wait until it is the current one.
    pub(super) fn execute_decided_blocks(&mut self, host: &mut dyn Host) -> bool {
        if host.is_storage_backlogged() {
            return false;
        }
        let committed =
            self.epochs.current.consensus.take_committed_blocks(host.get_time().monotonic);
        committed.map(|committed| self.execute_committed(committed, true, host)).is_some()
    }

    /// Takes a page from an observer's upstream. After a gap, its blocks wait in the tree while the
    /// missing ones are fetched, since the synchronizer alone would always be a round trip behind.
    pub(super) fn receive_live_page(
        &mut self,
        page: CommittedBlocks,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let (consensus, now) = (&mut self.epochs.current.consensus, host.get_time().monotonic);
        let next_height = consensus.core.get_head().height.next();
        let (certificate, _) = page.proof.get_commit();
        if page.blocks.first().is_none_or(|block| block.header.height <= next_height)
            || certificate.get_target().epoch != consensus.core.get_epoch()
        {
            let (head, blocks) = (consensus.core.get_head().height, page.blocks.clone());
            self.apply_page(page, true, host);
            let executed = head.next()..=self.chain.get_head().height;
            for block in blocks.iter().filter(|it| executed.contains(&it.header.height)) {
                self.block_sizer.record_block(block.payload.transactions.len(), now);
            }
            return Ok(());
        }
        consensus.handle_certificate(&certificate, now)?;
        self.receive_fetched_blocks(page.blocks.into_iter().rev().collect(), now)
    }

    /// `is_live` is false for a page of blocks that may have committed long ago.
    pub(super) fn apply_page(&mut self, page: CommittedBlocks, is_live: bool, host: &mut dyn Host) {
        let now = host.get_time();
        if !self.has_trust_expired(now) {
            match self.epochs.current.consensus.handle_committed_blocks(page, now.monotonic) {
                Ok(committed) => {
                    committed.into_iter().for_each(|it| self.execute_committed(it, is_live, host))
                }
                Err(error) => tracing::debug!(%error, "discarding a page of blocks"),
            }
        }
        if !is_live {
            self.post_records(None, host);
            self.report_progress(host);
        }
    }

    fn execute_committed(
        &mut self,
        committed: CommittedBlocks,
        is_live: bool,
        host: &mut dyn Host,
    ) {
        let now = host.get_time();
        self.apply_effects(host);
        let last_header = &committed.blocks.last().expect("a commit has at least one block").header;
        let (epoch, height) = (last_header.epoch, last_header.height);
        tracing::trace!(%epoch, round = %last_header.round, "committing");
        let (block_hash, proof) = (last_header.compute_hash(), committed.proof.clone());
        self.unposted_records.push(JournalRecord::Commit { height, block_hash, proof });
        self.progress.record_commit(is_live, now.monotonic);
        self.recovery.clear_answers();
        if is_live {
            let signers = committed.proof.get_commit().0.quorum.votes.signers;
            host.notify(Notification::CommitSigners(
                self.get_state().get_validators().clone(),
                signers,
            ));
        }
        self.observers.feed_subscribers(&committed, host);

        let (mut last_read_id, mut executed_blocks) = (None, Vec::new());
        for block in committed.blocks {
            let previous_state = self.chain.get_view().clone();
            let executed = Arc::new(self.chain.execute_block(&block));
            let entries = executed.ids.iter().zip(&executed.entries);
            if let Some(barrier) =
                self.use_mempool(now, |mempool, it| mempool.record_commit(&block, entries, it))
            {
                last_read_id = last_read_id.max(barrier.last_read_id);
                let follows_switch = previous_state.get_next_epoch().is_some();
                let consensus = &mut self.epochs.current.consensus;
                self.recovery.record_barrier(
                    barrier.index,
                    follows_switch,
                    consensus,
                    &mut self.safety,
                );
            }
            if !Arc::ptr_eq(&previous_state, self.chain.get_view()) {
                // The other actors need the state before a checkpoint or an entry that follows it.
                host.post(KeysInput::EpochState(self.chain.get_view().clone()));
            }
            if let Some(snapshot) = &executed.checkpoint {
                // The journal is synced before a snapshot is written. Without the commit record, a
                // restarted node could not serve the blocks before its own snapshot.
                self.post_records(None, host);
                host.post(KeysInput::Snapshot(Box::new(snapshot.clone())));
            }
            host.post(ArchiveInput::Executed(executed.clone()));
            executed_blocks.push(executed);
            self.recent_blocks.add_block(block);
        }
        // The status goes out first, so that no answer is ahead of the headers that come with it.
        self.adopt_chain_state(host);
        self.notify_resolutions(host);
        executed_blocks.into_iter().for_each(|it| host.notify(Notification::Executed(it)));
        if let Some(last_read_id) = last_read_id {
            let snapshot = self.chain.take_snapshot();
            host.notify(Notification::ReadReady { last_read_id, snapshot });
        }
    }

    /// Replaces the chain by a verified one from a peer, unless this node has passed it.
    pub(super) fn install_chain(&mut self, chain: Chain, host: &mut dyn Host) {
        let head = chain.get_head();
        if head.height > self.chain.get_head().height {
            let epoch = chain.get_view().get_epoch();
            tracing::info!(height = %head.height, %epoch, "installing a snapshot");
            self.chain = chain;
            self.progress.record_commit(false, host.get_time().monotonic);
            self.recovery.clear_answers();
            host.post(ArchiveInput::Installed(Box::new(self.chain.take_snapshot())));
            host.post(KeysInput::EpochState(self.chain.get_view().clone()));
            self.adopt_chain_state(host);
            self.use_mempool(host.get_time(), |mempool, conditions| {
                mempool.record_snapshot((epoch, head.round), conditions)
            });
        }
        self.report_progress(host);
    }

    fn adopt_chain_state(&mut self, host: &mut dyn Host) {
        let (previous, state) = (self.get_state().clone(), self.chain.get_view().clone());
        let (head, now) = (self.chain.get_head(), host.get_time().monotonic);
        let environment = Environment { keyring: &self.keyring, safety: &self.safety, now };
        self.epochs.follow_state(&self.chain, environment);
        if !Arc::ptr_eq(&previous, &state) {
            let (epoch, phase) = (state.get_epoch(), state.phase.get_name());
            let is_switching = state.get_next_epoch().is_some();
            tracing::info!(%epoch, phase, is_switching, height = %head.height, "the epoch state changed");
            self.publish_peers(host);
            self.commands.follow_state(&state);
            self.predicted_leader = None;
            let is_member =
                |identity: &_| state.iter_sets().any(|set| set.find_identity(identity).is_some());
            self.limits.retain_validators(is_member);
            self.renew_subscription(host);
        }
        self.update_sync_status(host);
        self.report_status(host);
    }

    /// Publishes the previous, current and next sets. A later set's address replaces an earlier one.
    pub(super) fn publish_peers(&self, host: &mut dyn Host) {
        let members = self.get_state().iter_sets().flat_map(|set| set.get_members());
        let peers: BTreeMap<_, _> =
            members.map(|member| (member.keys.identity_key, member.address.clone())).collect();
        host.notify(Notification::Peers(peers.into_iter().collect()));
    }

    pub(super) fn has_trust_expired(&self, now: Time) -> bool {
        let (head, trusted_hash) = (self.chain.get_head(), self.options.trusted_hash);
        handoff_epoch::has_trust_expired(
            &self.spec,
            self.get_state(),
            &head,
            trusted_hash,
            now.wall_ms,
        )
    }
}
