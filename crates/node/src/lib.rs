//! A running node: its files, the threads of its actors, its metrics and its HTTP API.

#[cfg(planted_bugs)]
compile_error!(
    "`--cfg planted_bugs` is only for the simulator: a node must not contain those bugs"
);

mod allocator;
mod clock;
mod diagnosis;
mod disk_usage;
pub mod files;
mod full_disk;
pub mod handle;
mod health;
mod host;
mod http;
mod indexer;
mod key_retention;
mod key_source;
mod key_updates;
pub mod logging;
mod mailbox;
mod metrics;
mod participation;
mod preflight;
mod process;
mod profiles;
mod refusal_predictor;
mod resources;
mod runtime;
mod signer_commands;
mod signer_process;
mod spiller;
mod stages;
mod stores;
mod submissions;
mod timeline;
mod upgrade;
mod votes;

pub use allocator::BufferAllocator;
pub use clock::GetClockOffset;
pub use full_disk::prune_full_disk;
pub use handle::NodeHandle;
pub use handoff_remote_signer::protocol::NodeStatus;
pub use key_source::{list_identities, seal_keys};
pub use logging::{LogFormat, LogGuard, init_formatted_logging, init_logging};
pub use preflight::check_start;
pub use process::{abort_on_panic, write_final_output};
pub use profiles::list_profiles;
pub use runtime::{Hooks, NodeError, StartOptions, WrapActors, run_application_node, run_node};
pub use signer_commands::{
    fetch_signer_covered_keys, fetch_signer_status, fetch_signer_votes, get_node_name,
    list_signer_nodes, promote_standby,
};
pub use signer_process::{initialize_signer, run_signer};
pub use stores::open_stored_log;
pub use submissions::{Submission, SubmissionState};
pub use upgrade::{UnmetPrecondition, UpgradeReport, check_conversion, check_upgrade};
