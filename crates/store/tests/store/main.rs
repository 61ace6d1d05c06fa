#![allow(clippy::unwrap_used)]

mod copies;
mod damage;
mod fixtures;
mod power_loss;
mod queries;
mod settings;
