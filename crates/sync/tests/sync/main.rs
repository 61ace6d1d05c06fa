//! Tests of several synchronizers over an in-memory network with a virtual clock.
#![allow(clippy::unwrap_used)]

mod backfill;
mod block_ranges;
mod catch_up;
mod cluster;
mod differences;
mod evidence;
mod limits;
mod pruning;
mod restore;
mod serving;
mod stores;
mod trust;
