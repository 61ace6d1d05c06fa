//! The node's object stores, which `handoff-store` implements.

use std::sync::Arc;

use handoff_chain::Snapshot;
use handoff_storage::Storage;
use handoff_store::{EpochRecord, LogSettings, StateSource, StoreError, StoredLog, Stores};
use handoff_sync::StoreStatus;
use handoff_types::{Epoch, Genesis, SignedCheckpoint};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::files::Config;
use crate::handle::Node;

/// Checks the stores' credentials in the environment, and sends no request.
pub(crate) fn open_stores(
    config: &Config,
    genesis: &Genesis,
) -> Result<Option<Arc<Stores>>, StoreError> {
    if config.stores.is_empty() {
        return Ok(None);
    }
    let stores = Stores::open(
        &config.stores,
        genesis.compute_hash(),
        &config.data_directory,
        &|name| std::env::var(name).ok(),
        crate::process::lower_thread_priority,
    );
    stores.map(|stores| Some(Arc::new(stores)))
}

pub(crate) fn create_stored_log(
    stores: Arc<Stores>,
    storage: &Storage,
    config: &Config,
    genesis: &Genesis,
) -> StoredLog {
    let defaults = LogSettings::new(genesis.spec.get_chain_id());
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let settings = LogSettings {
        merges_indexes: config.account_index,
        verifies_publications: config.retained_log_entries.is_none(),
        restore_thread_count: defaults.restore_thread_count.min(2 * core_count),
        ..defaults
    };
    StoredLog::new(stores, storage, settings)
}

/// Returns the log in the stores of a node that is not running, if it has any.
pub fn open_stored_log(
    config: &Config,
    genesis: &Genesis,
    storage: &Storage,
) -> Result<Option<StoredLog>, StoreError> {
    Ok(open_stores(config, genesis)?
        .map(|stores| create_stored_log(stores, storage, config, genesis)))
}

#[rustfmt::skip]
pub(crate) fn register_metrics(registry: &mut Registry, node: &Node) {
    let statuses = node.latest.sync_status.borrow().stores.clone();
    let mut register_gauge = |name, help, get_value: fn(&StoreStatus) -> Option<u64>| {
        let family = Family::<_, Gauge>::default();
        for status in &statuses {
            if let Some(value) = get_value(status) {
                family.get_or_create(&[("store", status.name.clone())]).set(value as i64);
            }
        }
        registry.register(name, help, family);
    };
    register_gauge("store_has_error", "1 if requests to a store fail", |status| Some(status.error.is_some().into()));
    register_gauge("store_is_copy", "1 unless a store shares its disk or server with the node or an earlier store", |status| Some(status.uncounted_reason.is_none().into()));
    register_gauge("store_unpublished_entries", "Entries of this node and its other stores that it does not know to be in a store", |status| status.unpublished_entry_count);
    register_gauge("store_damaged_entries", "Entries in missing, altered or unreadable objects that this node cannot repair", |status| Some(status.count_damaged_entries()));
    let [repairs, read_bytes, written_bytes] = [(); 3].map(|()| Family::<_, Counter>::default());
    let traffic = node.stored_log.iter().flat_map(|log| log.get_stores().iter_traffic());
    for (status, traffic) in statuses.iter().zip(traffic) {
        let labels = [("store", status.name.clone())];
        repairs.get_or_create(&labels).inc_by(status.repair_count);
        read_bytes.get_or_create(&labels).inc_by(traffic.read_bytes);
        written_bytes.get_or_create(&labels).inc_by(traffic.written_bytes);
    }
    registry.register("store_repairs", "Missing or altered objects that this node has written again", repairs);
    registry.register("store_read_bytes", "Object bytes read from a store", read_bytes);
    registry.register("store_written_bytes", "Object bytes written to a store", written_bytes);
}

impl StateSource for Node {
    fn find_epoch(&self, epoch: Epoch) -> Option<EpochRecord> {
        let state = self.latest.snapshot.borrow().clone()?;
        state.get_epoch_summary(epoch).map(|summary| EpochRecord {
            handoff: summary.handoff.clone(),
            validator_set_hash: summary.validator_set_hash,
            transcript_hash: summary.transcript_hash,
        })
    }

    fn find_newest_state(&self) -> Option<Snapshot> {
        self.latest.snapshot.borrow().clone()
    }

    fn find_newest_checkpoint(&self) -> Option<SignedCheckpoint> {
        self.latest.checkpoint.borrow().clone()
    }
}
