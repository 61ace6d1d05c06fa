//! Pruning the log before a start, because a running node would fill the disk before the archives respond.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_chain::Application;
use handoff_engine::{Message, load_snapshot, read_chain};
use handoff_network::{Event, Network, Settings};
use handoff_signer::Keyring;
use handoff_storage::{Disk, Storage};
use handoff_store::StopSignal;
use handoff_sync::{PruningPolicy, Synchronizer};
use handoff_types::{Channel, Genesis, Randomness, Time, Transport, encode};

use crate::NodeError;
use crate::files::{Config, read_balances};
use crate::runtime::{build_network_settings, select_archives};
use crate::stores::{create_stored_log, open_stores};

/// A start with less free space prunes first.
const MIN_AVAILABLE_BYTES: u64 = 1 << 30;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Deletes the entries that the archives confirm, and requires no free space. Returns once the disk
/// has 1 GiB of free space, no entry is due for deletion, or pruning is suspended. This blocks.
///
/// Returns the warning for the operator, if pruning is suspended.
pub fn prune_full_disk<A: Application>(
    disk: &Arc<dyn Disk>,
    config: &Config,
    genesis: &Genesis,
    keyring: &Keyring,
) -> Result<Option<String>, NodeError> {
    let is_full = || disk.get_available_bytes().is_some_and(|bytes| bytes < MIN_AVAILABLE_BYTES);
    let Some(retained_log_entries) = config.retained_log_entries.filter(|_| is_full()) else {
        return Ok(None);
    };
    let storage = Storage::open_full_disk(disk, genesis.compute_hash())?;
    storage.check_conflict()?;
    let snapshot_log_size = storage.snapshots.read_log_size()?;
    if snapshot_log_size.saturating_sub(retained_log_entries)
        <= storage.history.get_first_retained().0
    {
        return Ok(None);
    }
    tracing::warn!(
        "the disk has less than 1 GiB of free space, so the log is pruned before the start"
    );
    let load_balances = || read_balances(&config.balances_file).map_err(|error| error.to_string());
    let mut randomness = Randomness::from_os();
    let chain = read_chain::<A>(&storage, genesis, &load_balances, &mut randomness)?;
    let offer = load_snapshot::<A>(&storage, genesis, None)?.map(|loaded| loaded.build_offer());
    let stores = open_stores(config, genesis)?;
    let stored_log =
        stores.clone().map(|stores| create_stored_log(stores, &storage, config, genesis));
    let mut synchronizer = Synchronizer::new(
        genesis,
        storage,
        chain.take_snapshot(),
        keyring.clone(),
        None,
        randomness,
    );
    synchronizer.set_stores(stores.map(|stores| stores as _));
    let mut offer_description = String::new();
    if let Some((state, checkpoint)) = offer {
        // No API runs yet, and the hash of a later epoch would not verify this offer.
        offer_description = format!(
            "; this node offers a snapshot of epoch {}, for which an archive with expired trust \
             needs --trusted-hash {}",
            state.get_view().get_epoch(),
            state.get_view().compute_statement_hash()
        );
        synchronizer.restore_offer(state, checkpoint);
    }
    synchronizer
        .enable_pruning(PruningPolicy { retained_log_entries, archives: select_archives(config) });
    // The chain is shorter than the snapshot's if that is damaged.
    synchronizer.record_durable_snapshot(snapshot_log_size.min(chain.get_log_size()));

    // This network only dials, and leaves `listen_address` to the node's own.
    let listen_address = (Ipv4Addr::LOCALHOST, 0).into();
    let settings = Settings { listen_address, ..build_network_settings(config, genesis, keyring) };
    // The permits of the messages limit this queue.
    let (event_sender, events) = std::sync::mpsc::channel();
    let mut network = Network::start(settings, move |event| _ = event_sender.send(event))?;
    let members = chain.get_view().get_validators().get_members().iter();
    network.set_peers(
        members.map(|member| (member.keys.identity_key, member.address.clone())).collect(),
    );

    let advertisement = encode(&Message::advertise_head(&chain));
    let started_at = Instant::now();
    let get_time =
        || Time { monotonic: started_at.elapsed(), wall_ms: chain.get_head().timestamp_ms };
    let mut run_rounds = || -> Result<(), NodeError> {
        while is_full() && synchronizer.run_pruning_round(get_time(), &mut network)? {
            // An archive that is behind requests blocks only after a peer has claimed to be ahead.
            let peers = network.list_peers();
            network.send(&peers, Channel::Consensus, advertisement.clone());
            let deadline = Instant::now() + POLL_INTERVAL;
            while let Some(timeout) = deadline.checked_duration_since(Instant::now())
                && let Ok(event) = events.recv_timeout(timeout)
            {
                // This also serves requests, since an archive may lack entries that only this node has.
                if let Event::Message { peer, channel: Channel::Sync, bytes, permit: _permit } =
                    event
                {
                    synchronizer.handle_message(&peer, &bytes, get_time(), &mut network)?;
                }
            }
        }
        Ok(())
    };
    let stop = StopSignal::default();
    std::thread::scope(|scope| {
        stored_log.iter().try_for_each(|log| log.spawn_verifiers(scope, &stop))?;
        let result = run_rounds();
        stop.stop_tasks();
        result
    })?;
    Ok(synchronizer.get_status().pruning_error.map(|error| error + &offer_description))
}
