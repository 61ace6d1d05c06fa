//! The replicated state machine: the epoch machine, the log and the replay window, joined with an
//! [`Application`]. `docs/protocol/ledger.md` describes its rules.
//!
//! Equal blocks give equal entries and equal state roots. Nothing here reads a clock, and the only
//! I/O is that of [`Snapshot::spill_replay_window`].

mod application;
mod bucket;
mod bucket_index;
mod buffered_vector;
mod builder;
mod chain;
mod chunk;
mod chunk_spiller;
mod compact_index;
mod difference;
mod fingerprints;
mod increment;
mod index;
mod manifest;
mod parallel;
mod placeholder;
mod prediction;
mod proof;
mod reader;
mod replay;
mod segment;
mod snapshot;
mod state_map;
mod table;
mod vector;
mod verification;

pub use application::{
    Admission, Application, ApplicationChunks, ApplicationLayout, Cost, Execution,
    ExecutionContext, Persistence, ProvedItem, ProvenSet, ProvenValidator, Queries, Refusal,
    Spending, ValidatorPolicy, ValueCache,
};
pub use buffered_vector::{Buffered, BufferedTable, BufferedVector, PersistentVector};
pub use builder::{SnapshotBuilder, SnapshotError};
pub use chain::{Chain, ExecutedBlock};
pub use chunk::{Chunk, ChunkId, Storable};
pub use chunk_spiller::SpillDirectory;
pub use fingerprints::PageFingerprints;
pub use handoff_epoch::Reachability;
pub use increment::{ChunkChange, PartReader, StoredChunk};
pub use index::HashIndex;
pub use manifest::{Manifest, SNAPSHOT_FORMAT_VERSION};
pub use parallel::{map_in_parallel, process_in_parallel};
pub use proof::compute_table_proof_root;
pub use reader::ChainReader;
pub use segment::SpillFile;
pub use snapshot::Snapshot;
pub use state_map::{
    MAX_STATE_KEY_BYTES, MAX_STATE_VALUE_BYTES, StateMap, StateMapError, find_proved_value,
    is_state_map_page,
};
pub use table::{BalanceRow, BalanceTable};
pub use vector::{Hashed, MerkleVector};
pub use verification::{ChunkVerifier, ChunkVersion};
