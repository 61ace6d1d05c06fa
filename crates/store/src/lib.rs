//! Archives of the log, the handoffs and the state in object stores. `docs/operators/object-stores.md` is the
//! manual.
//!
//! A store is untrusted. Entries are verified against the roots of the node's own log. An index is
//! verified against the hash that the node computed when it built the same index from verified
//! entries, so that a store can omit no record either.
//!
//! Each object's name includes the hash of its content, and its bytes follow from the log alone. So
//! any number of nodes can publish to one store, and a replaced history has other names. Every
//! name is computed, so no start and no query lists the log's objects.
//!
//! Calls block, apart from those of [`handoff_sync::ObjectStores`] and [`StoredLog::run_query`].

mod account_search;
mod bucket;
mod catalog;
mod config;
mod domain;
mod error;
mod id_search;
mod inventory;
mod log;
#[doc(hidden)]
pub mod names;
mod ranges;
mod reader;
mod snapshot;
mod stores;
mod subtree;
mod table;
mod tasks;
mod threads;
mod transfer;

pub use config::{StoreConfig, StoreLocation};
pub use error::StoreError;
pub use inventory::Inventory;
pub use log::{LogSettings, StoredLog};
pub use ranges::list_uncovered_ranges;
pub use snapshot::{ChunkObjects, SnapshotCatalog};
pub use stores::{StoreTraffic, Stores};
pub use tasks::{EpochRecord, StateSource};
pub use threads::StopSignal;

/// The parsers of a store's bytes, for fuzzing.
#[doc(hidden)]
pub mod parsers {
    pub use crate::subtree::{
        HeaderBuilder, SubtreeHeader, decode_entries, decode_group, verify_object,
    };
}
