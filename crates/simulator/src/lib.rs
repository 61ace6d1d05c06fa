//! A deterministic discrete-event simulator that runs the node's actors, storage and cryptography
//! on one thread. `crates/simulator/README.md` describes its use.
//!
//! A run is a function of its [`Config`] and of the calls made on its [`Simulation`]. Safety is
//! checked after every step, and liveness by [`Simulation::finish`]. [`run_seed`] derives the
//! configuration and a sequence of faults from one number.

mod bounds;
mod byzantine;
mod campaign;
mod chain;
mod checker;
mod clients;
mod clocks;
mod config;
mod costs;
mod decisions;
mod faults;
mod filters;
mod floods;
mod forgery;
mod generative;
mod insolvent_clients;
mod latency;
mod leader_faults;
mod liveness;
mod machine;
mod memory;
mod model;
mod network;
mod operators;
mod outputs;
mod process;
mod processor;
mod prolonged_faults;
mod regions;
mod relay;
mod resources;
mod round_trips;
mod sampler;
mod scripted_leader;
mod sending;
mod sharder;
mod signing;
mod simulation;
mod staking;
mod study;
mod study_report;
mod traffic;
mod upgrades;
mod version_model;
mod violation;
mod witnesses;

pub use bounds::{MAX_PEER_WORK_PER_SECOND, MAX_REPLICA_STEP_WORK, WorkLimit};
pub use byzantine::Misbehavior;
pub use campaign::run_seed;
pub use chain::{ChainConfig, GENESIS_TIME_MS};
pub use config::Config;
pub use faults::Fault;
pub use filters::list_certificates;
pub use floods::{Flood, FloodSource};
pub use forgery::create_proposal_message;
pub use latency::{LatencySummary, Percentiles};
pub use machine::{Hardware, MachineLoad};
pub use model::{EpochRecord, Model, Stage};
pub use network::{Conditions, Content, Packet, Verdict};
pub use prolonged_faults::run_prolonged_fault;
pub use regions::{Regions, RegionsError};
pub use resources::{MAX_RETAINED_BYTES, Usage};
pub use sharder::create_shards;
pub use simulation::{Report, Simulation};
pub use staking::StakeChange;
pub use study::{Study, StudyFault, run_study};
pub use study_report::StudyReport;
pub use upgrades::{NEW_VERSION, OLD_VERSION};
pub use version_model::VersionRecord;
pub use violation::{Property, Violation};

/// The index of a node in a simulation. The genesis validators come first.
pub type NodeIndex = usize;
pub use witnesses::ConfirmationPolicy;
