//! The tests that must pass with any profile.

use super::PROFILE;

mod checkpoints;
mod cpu_shortage;
pub mod faults;
pub mod handoffs;
mod prediction;
mod readiness;
mod small_validators;
