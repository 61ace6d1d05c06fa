//! The signer's rules against requests that no honest node sends, its record, and its connections.

#![allow(clippy::unwrap_used, reason = "a failure fails the test")]

mod connections;
mod failover;
mod fixture;
mod generations;
mod keys;
mod record;
mod votes;
