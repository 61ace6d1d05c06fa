//! The JSON of the HTTP API, shared by the server and its clients. `docs/integrators/api.md` lists the routes.
//!
//! Bytes are lower-case hex. Amounts and stakes are decimal strings. Responses may gain fields, so
//! their types accept unknown ones. Requests do not.

mod account;
mod balance;
pub mod binary;
mod cursor;
mod diagnosis;
mod epoch;
mod error;
mod governance;
mod heartbeat;
mod participation;
mod profile;
mod proof;
mod receipt_page;
mod schema;
mod state;
mod status;
mod transaction;
mod upgrade;

pub use account::{ParseAccountError, format_checksummed_account, parse_account};
pub use balance::{AccountEntries, BalanceInfo, BalanceProofInfo, MAX_REWOUND_ENTRIES};
pub use cursor::Cursor;
pub use diagnosis::{
    AbsenceReason, DiskUsage, HandoffGate, LateHandoff, MissingValidator, Suspension,
};
pub use epoch::*;
pub use error::*;
pub use governance::*;
pub use heartbeat::{FORWARDING_MARGIN_MS, HEARTBEAT_INTERVAL_MS, Heartbeat};
pub use participation::{ChainStop, ConflictProof, Participation, ValidatorParticipation};
pub use profile::{ValidatorProfile, ValidatorProfiles};
pub use proof::*;
pub use receipt_page::{MAX_RECEIPT_PAGE_SIZE, ReceiptPage};
pub use schema::normalize_openapi_document;
pub use state::{StateProofInfo, StateValue};
pub use status::*;
pub use transaction::*;
pub use upgrade::{OutdatedValidator, ProtocolStatus, UpgradeProgress, UpgradeStage};

/// The largest request body: enough for a full batch of transfers.
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// The most transactions in a batch.
pub const MAX_BATCH_SIZE: usize = 1000;
/// The most items in a page. A larger `limit` is lowered to this.
pub const MAX_PAGE_SIZE: usize = 1000;
/// The page size without a `limit`.
pub const DEFAULT_PAGE_SIZE: usize = 100;
/// The longest long poll. A larger `wait_ms` is lowered to this.
pub const MAX_WAIT_MS: u64 = 30_000;
/// How long a submission waits for its commit before it fails with [`ErrorCode::CommitTimeout`].
pub const COMMIT_TIMEOUT_MS: u64 = 10_000;

/// Headers of every response. They describe the responding node, which may be behind the chain.
pub mod headers {
    pub const CHAIN_ID: &str = "handoff-chain-id";
    /// A `/v1` request may have it too. A node of another chain then responds with `wrong_chain`.
    pub const GENESIS_HASH: &str = "handoff-genesis-hash";
    /// The number of the newest recovery with a loss that the node knows, or 0. In a `/v1` request
    /// it is that of the [`crate::Cursor`], and a node with a lower one responds with `stale`.
    pub const GENERATION: &str = "handoff-generation";
    pub const LOCAL_EPOCH: &str = "handoff-local-epoch";
    pub const LOG_SIZE: &str = "handoff-log-size";
    pub const TIMESTAMP_MS: &str = "handoff-timestamp-ms";
    pub const OLDEST_POSITION: &str = "handoff-oldest-position";
}
