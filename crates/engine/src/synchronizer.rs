//! The actor that serves and fetches blocks, snapshots and history.

use std::time::Duration;

use handoff_chain::Chain;
use handoff_signer::Keyring;
use handoff_storage::Storage;
use handoff_sync::{PruningPolicy, StateProof, SyncEvent, SyncStatus, Synchronizer};
use handoff_types::{Genesis, Randomness};

use crate::replayed_checkpoints::ReplayedCheckpoints;
use crate::{
    Actor, ArchiveInput, EngineError, FetchedChain, Host, Notification, Options, ReplicaInput,
    SyncInput,
};

pub(crate) struct SyncActor {
    synchronizer: Synchronizer,
    reported_status: Option<SyncStatus>,
}

impl SyncActor {
    pub fn new(
        genesis: &Genesis,
        storage: Storage,
        ledger: &Chain,
        keyring: &Keyring,
        options: &Options,
        randomness: Randomness,
    ) -> Self {
        let (snapshot, keyring) = (ledger.take_snapshot(), keyring.clone());
        let mut synchronizer = Synchronizer::new(
            genesis,
            storage,
            snapshot,
            keyring,
            options.trusted_hash,
            randomness,
        );
        if options.verifier_thread_count > 1 {
            synchronizer.enable_worker_threads(options.verifier_thread_count);
        }
        synchronizer.set_versions(options.versions);
        synchronizer.set_stores(options.stores.clone());
        synchronizer.set_spill_directory(options.spill_directory.clone());
        if let Some(retained_log_entries) = options.retained_log_entries {
            let archives = options.archives.clone();
            synchronizer.enable_pruning(PruningPolicy { retained_log_entries, archives });
        }
        Self { synchronizer, reported_status: None }
    }

    pub fn restore_checkpoints(&mut self, replayed: &ReplayedCheckpoints) {
        let synchronizer = &mut self.synchronizer;
        synchronizer.record_durable_snapshot(replayed.durable_log_size);
        if let Some((snapshot, checkpoint)) = replayed.signed.clone() {
            synchronizer.restore_offer(snapshot, checkpoint);
        }
        if let Some((signed, statement_hash)) = &replayed.journaled {
            synchronizer.restore_trust(*statement_hash, signed.checkpoint.timestamp_ms);
        }
        if let Some(snapshot) = replayed.unsigned.clone() {
            synchronizer.restore_unsigned(snapshot);
        }
        if let Some(snapshot) = replayed.initial_state.clone() {
            synchronizer.update_initial_state(snapshot);
        }
    }
}

impl Actor for SyncActor {
    type Input = SyncInput;

    fn handle_input(&mut self, input: SyncInput, host: &mut dyn Host) -> Result<(), EngineError> {
        let synchronizer = &mut self.synchronizer;
        match input {
            SyncInput::Message { peer, bytes } => {
                synchronizer.handle_message(&peer, &bytes, host.get_time(), host)?;
            }
            SyncInput::Progress { epoch_state, head, peer_ahead, first_held_height, is_busy } => {
                synchronizer.update_head(&epoch_state, head, peer_ahead);
                synchronizer.set_first_held_height(first_held_height);
                synchronizer.set_replica_busy(is_busy);
            }
            SyncInput::Load { is_loaded_proposer, has_backlog } => {
                synchronizer.set_load(is_loaded_proposer, has_backlog)
            }
            SyncInput::ValidatorBehind(peer) => {
                synchronizer.compare_handoffs(peer, host.get_time(), host);
            }
            SyncInput::Snapshot(snapshot) => synchronizer.update_snapshot(*snapshot),
            SyncInput::Checkpoint(checkpoint) => synchronizer.update_checkpoint(*checkpoint),
            SyncInput::SnapshotWritten { log_size } => {
                synchronizer.record_durable_snapshot(log_size)
            }
            SyncInput::InitialState(snapshot) => synchronizer.update_initial_state(*snapshot),
            SyncInput::Lineage(lineage) => synchronizer.adopt_lineage(&lineage),
            SyncInput::TrustedHash(hash) => synchronizer.set_trusted_hash(hash),
            SyncInput::Keyring(keyring) => synchronizer.set_keyring(keyring),
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        let deadline = self.synchronizer.handle_timeout(host.get_time(), host)?;
        // The status comes first, so that a node is never ready before it reports a snapshot's gap.
        let status = self.synchronizer.get_status();
        if self.reported_status.as_ref() != Some(&status) {
            self.reported_status = Some(status.clone());
            host.notify(Notification::SyncStatus(status));
        }
        for event in self.synchronizer.take_events() {
            match event {
                SyncEvent::Blocks(page) => host.post(ReplicaInput::Blocks(page)),
                SyncEvent::Chain(chain, proof) => {
                    let lineage = match proof {
                        StateProof::Checkpoint(signed) => {
                            host.post(ArchiveInput::Checkpoint(signed));
                            chain.get_view().lineage.clone()
                        }
                        StateProof::TrustedHash(lineage) => lineage,
                    };
                    host.post(ReplicaInput::Chain(Box::new(FetchedChain { chain, lineage })));
                }
                SyncEvent::UnknownVersion(version) => {
                    host.post(ReplicaInput::UnknownVersion(version))
                }
                SyncEvent::Evidence(evidence) => host.post(ReplicaInput::Evidence(evidence)),
            }
        }
        Ok(Some(deadline))
    }
}
