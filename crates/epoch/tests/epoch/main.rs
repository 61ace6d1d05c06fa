//! Tests of the handoff state machine through its public interface.
#![allow(clippy::unwrap_used)]

mod fixture;
mod leaders;
mod readiness;
mod transitions;
mod trust;
mod versions;
