//! Catch-up and backfill. `docs/protocol/catch-up.md` describes the protocol.
//!
//! Nothing that a peer sends is trusted. Blocks go to the replica, which verifies them. Everything
//! else is verified here. Calls block on storage, and never on the network or a clock.

mod archives;
mod backfill;
mod block_pipeline;
mod budget;
mod catch_up;
mod download;
mod evidence;
mod fork_check;
mod gap_search;
mod initial_state;
mod local_blocks;
mod log_check;
mod message;
mod pruning;
mod requests;
mod restore;
mod retention;
mod retirement;
mod server;
mod status;
mod store_source;
mod stores;
mod subtree_backfill;
mod synchronizer;
mod trust;
mod worker_pool;

pub use evidence::ProgressEvidence;
pub use message::{
    BlockRange, CatchUpRequest, HistoryExtent, HistoryReport, InitialStateOffer, Message, Offer,
    Request, Response,
};
pub use pruning::{Archives, PruningPolicy};
pub use retention::push_unmatched;
pub use status::{SyncStage, SyncStatus};
pub use stores::{MAX_STORE_COUNT, ObjectStores, StoreReport, StoreStatus};
pub use synchronizer::{StateProof, SyncEvent, Synchronizer};
