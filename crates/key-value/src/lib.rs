//! A key-value store that runs on `handoff` nodes instead of the ledger. It uses only the public
//! interfaces of the other crates. `docs/integrators/applications.md` describes them.

mod balances;
mod cluster;
mod legacy;
mod store;
mod write;

pub use cluster::{Cluster, TIMEOUT, get_value};
pub use legacy::LegacyStore;
pub use store::{KeyValueStore, StoreError};
pub use write::{AtomicWrite, MAX_OPERATION_COUNT, Operation, WriteResult};
