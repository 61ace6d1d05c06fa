//! The actors of one node, driven input by input.
#![allow(clippy::unwrap_used)]

mod fixture;
mod generations;
mod slow_state_roots;
mod snapshots;
mod stored_log;
mod unknown_messages;
mod verification_jobs;
