//! Restoring a node's state from its disk and creating its actors.

use std::sync::Arc;

use handoff_chain::{Application, BalanceTable, Chain, Snapshot};
use handoff_dkg::Participant;
use handoff_resume::WitnessVerdict;
use handoff_signer::Keyring;
use handoff_storage::{JournalRecord, Storage, StorageError};
use handoff_sync::Archives;
use handoff_types::{
    Epoch, Genesis, Hash, Height, Lineage, Position, Randomness, SafetyRecord, SignedCheckpoint,
    VersionRange, planted_bug,
};

use crate::archive::Archive;
use crate::executor::Executor;
use crate::freshness::{check_record, refuse_missing_key, refuse_observer_membership};
use crate::hasher::StateHasher;
use crate::journal::JournalWriter;
use crate::keys::KeyManager;
use crate::payload::PayloadActor;
use crate::replay::Replay;
use crate::replayed_checkpoints::ReplayedCheckpoints;
use crate::replica::{ConflictGuard, ListedPeers, Replica, lacks_generation};
use crate::snapshot_loader::{LoadedSnapshot, load_snapshot};
use crate::snapshots::SnapshotWriter;
use crate::synchronizer::SyncActor;
use crate::verifier::Verifier;
use crate::{Actors, Engine, EngineError, Options, Setup, read_last_entry};

type LoadBalances<'a> = &'a dyn Fn() -> Result<BalanceTable, String>;

/// Loads the newest snapshot, or genesis, and replays the journal after it. This blocks.
pub fn open_engine<A: Application>(mut setup: Setup) -> Result<Engine, EngineError> {
    let versions = setup.options.versions;
    let (storage, recovered) = Storage::open_with_versions(setup.disk.clone(), versions)?;
    storage.bind_genesis(setup.genesis.compute_hash())?;
    storage.check_conflict()?;
    let last_entry = read_last_entry(&storage.history);
    storage.history.withhold_entries();

    let is_record_lost = setup.options.is_restored || recovered.safety.is_none();
    let mut record = recovered.safety.unwrap_or_default();
    let applied_plan = match storage.read_applied_plan() {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "the state of the last recovery plan is unknown");
            require_nonce(&storage, &mut record)?;
            storage.write_applied_plan(None).map(|()| None)?
        }
        result => result?,
    };
    if is_record_lost && !setup.options.is_observer {
        require_nonce(&storage, &mut record)?;
    }

    if setup.options.retained_log_entries.is_none() {
        storage.history.clear_floor()?;
    }
    let snapshot_interval = setup.options.snapshot_interval;
    let mut archive = Archive::new(storage.clone(), snapshot_interval, setup.randomness.fork());
    let loaded =
        load_snapshot::<A>(&storage, setup.genesis, setup.options.spill_directory.as_ref())?;
    let snapshots = SnapshotWriter::new(storage.clone(), loaded.as_ref());
    let offer = loaded.as_ref().map(LoadedSnapshot::build_offer);
    let mut checkpoints = ReplayedCheckpoints::new(offer, recovered.checkpoint);
    let mut ledger = match loaded {
        Some(loaded) => loaded.chain,
        None if setup.options.avoids_opening_balances
            && !needs_opening_balances(&storage, &record, (setup.genesis, &setup.keyring))? =>
        {
            tracing::info!("this node starts from a peer's snapshot, without the opening balances");
            create_placeholder::<A>(setup.genesis, &mut setup.randomness)?
        }
        None => {
            let ledger =
                load_genesis::<A>(setup.genesis, setup.load_balances, &mut setup.randomness)?;
            archive.add_replay_cost(ledger.get_application_layout().table_length);
            ledger
        }
    };
    prune_without_archives(&storage, ledger.get_log_size(), &setup.options)?;
    archive.skip_to_state(ledger.take_snapshot())?;
    tracing::info!(height = %ledger.get_head().height, "loaded the snapshot or genesis");
    let has_threads = setup.options.verifier_thread_count > 1;
    let replay = Replay { storage: &storage, versions, appends_entries: true, has_threads };
    replay.execute_journal(&mut ledger, |executed| {
        archive.record_execution(executed)?;
        archive.discard_snapshot();
        checkpoints.record_block(executed);
        Ok(())
    })?;
    tracing::info!(height = %ledger.get_head().height, "replayed the journal");
    if setup.options.is_observer {
        refuse_observer_membership(&setup.keyring, ledger.get_view())?;
        suspend_voting(&storage, &mut record)?;
        storage.write_validator_record(None)?;
    }
    if !setup.options.is_standby {
        refuse_missing_key(&record, &setup.keyring, ledger.get_view(), setup.genesis)?;
    }
    let lineage = read_lineage(&storage, &ledger)?;
    let verdict = (!is_record_lost && !setup.options.is_observer)
        .then(|| check_record(&record, &lineage, &setup.keyring, &setup.options));
    if verdict == Some(WitnessVerdict::RolledBack) {
        require_nonce(&storage, &mut record)?;
    }
    archive.skip_to_state(ledger.take_snapshot())?;
    // Without the snapshot that precedes the journal, the last file may hold entries that nothing replays.
    if recovered.last_commit.as_ref().is_some_and(|(height, _)| *height <= ledger.get_head().height)
    {
        storage.history.remove_torn_write(ledger.get_log_size())?;
    }
    checkpoints.unsigned.take_if(|snapshot| lacks_generation(snapshot, &lineage));
    // A balance proof needs the state of a checkpoint, and a stopped chain has no further one.
    let signed_state = checkpoints.signed.as_ref().map(|(snapshot, _)| snapshot);
    if let Some(snapshot) = checkpoints.unsigned.as_ref().or(signed_state)
        && snapshot.get_view().get_epoch() == ledger.get_view().get_epoch()
    {
        archive.replace_snapshot(snapshot.clone());
    }

    let Setup { genesis, keyring, options, mut randomness, .. } = setup;
    let participant = Participant::new(keyring.clone(), randomness.fork(), options.dkg_profile)
        .with_versions(versions);
    let keys = KeyManager::new(participant, checkpoints.unsigned.clone());
    let mut sync =
        SyncActor::new(genesis, storage.clone(), &ledger, &keyring, &options, randomness.fork());
    sync.restore_checkpoints(&checkpoints);
    if let Some((_, checkpoint)) = checkpoints.signed {
        archive.add_checkpoint(checkpoint);
    }
    let verifier = Verifier::new(genesis.into(), options.verifier_thread_count, randomness.fork());
    let payload = PayloadActor::new(ledger.clone(), &options, randomness.fork());
    let spec = Arc::new(genesis.spec.clone());
    let block_heights = recovered.blocks.iter().map(|block| block.header.height);
    let committed_height = recovered.last_commit.as_ref().map(|(height, _)| *height);
    let journaled_height = block_heights.chain(committed_height).max().unwrap_or_default();
    let journal = JournalWriter::new(storage.clone(), &options);
    let mut replica = Replica::new(
        spec,
        ledger.clone(),
        (record, lineage),
        recovered.blocks,
        keyring,
        options,
        randomness,
    );
    replica.set_resume_floor(recovered.resume_floor);
    replica.set_journaled_height(journaled_height);
    replica.set_last_entry(last_entry);
    replica.set_applied_plan(applied_plan);
    match storage.read_former_relays() {
        Ok(relays) => replica.listed_peers = ListedPeers::new(relays),
        Err(error) => tracing::warn!(%error, "cannot read the former relays, so none is dialed"),
    }
    if ledger.get_head().height == Height(0) {
        storage.mark_history_unconfirmed()?;
    }
    replica.status.is_history_unconfirmed = storage.is_history_unconfirmed()?;
    if verdict == Some(WitnessVerdict::Current) {
        replica.record_witness();
    }
    let head_commit =
        recovered.last_commit.filter(|(height, _)| *height == ledger.get_head().height);
    replica.set_journaled_commit(head_commit.map(|(_, proof)| proof.get_commit().0));
    replica.status.stream_gauges = payload.gauges.clone();
    let actors = Actors {
        replica: Box::new(ConflictGuard { replica, storage: storage.clone() }),
        journal: Box::new(journal),
        archive: Box::new(archive),
        snapshots: Box::new(snapshots),
        keys: Box::new(keys),
        sync: Box::new(sync),
        verifier: Box::new(verifier),
        executor: Box::new(Executor::new(ledger, storage.clone(), versions)?),
        payload: Box::new(payload),
        hasher: Box::new(StateHasher),
    };
    Ok(Engine { actors, storage })
}

/// Durably makes `record` cover no key, so that every later start waits for a committed nonce.
pub fn suspend_voting(storage: &Storage, record: &mut SafetyRecord) -> Result<(), StorageError> {
    let mut metadata = storage.read_recovery_metadata()?;
    if metadata.suspend_keys(record) {
        storage.write_recovery_metadata(&metadata)?;
    }
    storage.journal.append(&JournalRecord::Safety(record.clone()))?;
    storage.journal.sync()?;
    Ok(())
}

/// Returns the newest lineage of the node with `storage` and `chain`.
pub fn read_lineage(storage: &Storage, chain: &Chain) -> Result<Lineage, StorageError> {
    let (stored, committed) = (storage.read_lineage()?, chain.get_view().lineage.clone());
    Ok(std::cmp::max_by_key(stored, committed, Lineage::get_number))
}

/// Returns the state in which [`open_engine`] would start, and writes nothing. This blocks.
pub fn read_chain<A: Application>(
    storage: &Storage,
    genesis: &Genesis,
    load_balances: LoadBalances,
    randomness: &mut Randomness,
) -> Result<Chain, EngineError> {
    let mut chain = match load_snapshot::<A>(storage, genesis, None)? {
        Some(loaded) => loaded.chain,
        None => load_genesis::<A>(genesis, load_balances, randomness)?,
    };
    build_read_only_replay(storage, false).execute_journal(&mut chain, |_| Ok(()))?;
    Ok(chain)
}

/// Like [`read_chain`], but also returns the state in which the last epoch began, unless the node
/// would offer a signed checkpoint of that epoch. `journaled` is the journal's checkpoint record.
/// With `allows_placeholder`, it loads the opening balances only to replay the first block.
pub fn read_states<A: Application>(
    storage: &Storage,
    genesis: &Genesis,
    (load_balances, allows_placeholder): (LoadBalances, bool),
    journaled: Option<(SignedCheckpoint, Hash)>,
    randomness: &mut Randomness,
) -> Result<(Chain, Option<Snapshot>), EngineError> {
    let mut chain = match load_snapshot::<A>(storage, genesis, None)? {
        Some(loaded) => loaded.chain,
        None if allows_placeholder && !has_first_block(storage)? => {
            create_placeholder::<A>(genesis, randomness)?
        }
        None => load_genesis::<A>(genesis, load_balances, randomness)?,
    };
    let mut checkpoints = ReplayedCheckpoints::new(None, journaled);
    build_read_only_replay(storage, true).execute_journal(&mut chain, |executed| {
        checkpoints.record_block(executed);
        Ok(())
    })?;
    Ok((chain, checkpoints.initial_state))
}

fn has_first_block(storage: &Storage) -> Result<bool, StorageError> {
    Ok(storage.journal.read_committed(Height(1), 0)?.is_some())
}

fn require_nonce(storage: &Storage, record: &mut SafetyRecord) -> Result<(), StorageError> {
    if planted_bug!("no-recovery-nonce") {
        return Ok(());
    }
    tracing::warn!(
        "the data directory is new or restored, so this node does not vote until the other \
         validators commit its nonce; if 1/3 or more of the stake waits like this, the chain \
         stops, and only `handoff recover` restarts it"
    );
    suspend_voting(storage, record)
}

/// Prunes a full disk before the replay writes to it, if that needs no confirmation.
fn prune_without_archives(
    storage: &Storage,
    snapshot_log_size: u64,
    options: &Options,
) -> Result<(), StorageError> {
    match (options.retained_log_entries, &options.archives) {
        (Some(retained_count), Archives::Listed(addresses))
            if addresses.is_empty()
                && options.stores.is_none()
                && storage.history.is_disk_full() =>
        {
            storage.history.prune_below(Position(snapshot_log_size.saturating_sub(retained_count)))
        }
        _ => Ok(()),
    }
}

/// Whether the journal has the first block, or this node may have to vote before any checkpoint exists.
fn needs_opening_balances(
    storage: &Storage,
    record: &SafetyRecord,
    (genesis, keyring): (&Genesis, &Keyring),
) -> Result<bool, StorageError> {
    let mut keys = genesis.spec.validators.iter().map(|member| &member.keys.keys.identity_key);
    let can_vote = keys.any(|key| {
        keyring.has_identity(key)
            && record.covered_keys.as_ref().is_none_or(|covered| covered.contains(key))
    });
    Ok((can_vote && record.get_progress().0 == Epoch(0)) || has_first_block(storage)?)
}

fn describe_genesis_error(error: impl std::fmt::Display) -> EngineError {
    EngineError::State(format!("genesis: {error}"))
}

fn create_placeholder<A: Application>(
    genesis: &Genesis,
    randomness: &mut Randomness,
) -> Result<Chain, EngineError> {
    genesis.verify(randomness).map_err(describe_genesis_error)?;
    Chain::create_placeholder::<A>(genesis).map_err(describe_genesis_error)
}

fn load_genesis<A: Application>(
    genesis: &Genesis,
    load_balances: LoadBalances,
    randomness: &mut Randomness,
) -> Result<Chain, EngineError> {
    genesis.verify(randomness).map_err(describe_genesis_error)?;
    let balances = load_balances().map_err(EngineError::State)?;
    Chain::from_genesis::<A>(genesis, balances).map_err(describe_genesis_error)
}

fn build_read_only_replay(storage: &Storage, has_threads: bool) -> Replay<'_> {
    Replay { storage, versions: VersionRange::SUPPORTED, appends_entries: false, has_threads }
}
