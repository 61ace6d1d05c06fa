#![allow(clippy::unwrap_used)]

mod copies;
mod damage;
mod faults;
mod fixtures;
mod inventory;
mod large_entries;
mod power_loss;
mod publication;
mod queries;
mod server;
mod settings;
mod snapshots;
