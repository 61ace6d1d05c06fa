//! Exhaustive checks of small models of the protocol. `docs/protocol/safety.md` has the rules and their
//! proofs, and `journal/measurements/model-check.md` has the bounds.
//!
//! `resume` and `freshness` drive the product's `ResumeMachine`, and `failover` its merging of records.
//! The other models share no code with the product. They have four validators, and over-approximate
//! the adversary: every leader is Byzantine, and so is the network. Each model has weakened variants,
//! which the checker must refute.

pub mod activation;
pub mod consensus;
pub mod failover;
pub mod floor_proofs;
pub mod freshness;
pub mod generations;
pub mod governance;
mod machine_driver;
pub mod resume;
pub mod switch;
pub mod trusted_hash;

use std::fmt::Debug;
use std::hash::Hash;
use std::num::NonZeroUsize;
use std::thread::available_parallelism;

use stateright::{Checker, HasDiscoveries, Model};

const MAX_THREAD_COUNT: usize = 4;

/// Explores every state, and panics with a trace unless every property holds.
pub fn assert_properties<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Debug + Send + Sync + Clone + PartialEq,
    M::Action: Debug + Clone + PartialEq,
{
    let thread_count = available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_THREAD_COUNT);
    let checker = model.checker().threads(thread_count).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

/// Prints a shortest trace that violates the invariant `property`, and panics if there is none.
pub fn assert_counterexample<M>(model: M, property: &'static str)
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Debug + Send + Sync + Clone + PartialEq,
    M::Action: Debug + Clone + PartialEq,
{
    let goal = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(goal).spawn_bfs().join();
    let trace = checker.assert_any_discovery(property).into_actions();
    println!("{} steps after {} states: {trace:?}", trace.len(), checker.unique_state_count());
}
