//! Test networks: key and genesis generation, local processes, load and churn.
//!
//! [`Network`] is a client's view of a running network, wherever its nodes are. [`LocalCluster`]
//! runs the nodes as child processes. `handoff devnet` and `handoff-bench` are built from these.

mod accounts;
mod churn;
mod cluster;
mod command;
mod distribution;
mod generation;
mod latency;
mod load;
mod load_key;
mod monitor;
mod network;
mod ports;
mod process;
mod records;
mod signer;
mod test_directory;
mod timeline;
mod usage;
mod workers;

pub use accounts::KeySource;
pub use churn::{ChurnSettings, LeaveOrder, NodePool, run_churn};
pub use cluster::{LocalCluster, LocalNode, MIN_SHARED_CORES_VALIDATORS};
pub use command::{DevnetArguments, build_runtime, run_devnet, wait_for_interrupt};
pub use distribution::{Generator, StakeDistribution, derive_generator, derive_seed};
pub use generation::*;
pub use latency::{Percentiles, convert_to_ms};
pub use load::{Burst, Load, LoadSettings, LoadShare};
pub use monitor::run_monitor;
pub use network::{Membership, Network, Node, describe_error};
pub use ports::PortAllocator;
pub use process::{Process, Signal};
pub use records::{Acknowledgement, Clock, Submission, SubmissionKind};
pub use signer::LocalSigner;
pub use test_directory::TestDirectory;
pub use timeline::{Event, EventKind, Timeline};
pub use usage::{Usage, is_process_paused};
