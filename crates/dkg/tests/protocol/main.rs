//! Runs participants with real cryptography over a simulated network and an ideal log.

mod ceremony;
mod checkpoints;
mod cluster;
mod faults;
mod fixtures;
mod handoffs;
mod pauses;
mod readiness;
mod small_validators;
