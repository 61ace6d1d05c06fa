//! The client SDK. It needs a Tokio runtime, and no part of the node.
//!
//! - [`NodeClient`] calls one node, once, and trusts its responses.
//! - [`Client`] submits transactions through whichever of many nodes works.
//! - [`LightClient`] follows a chain and trusts no node.
//! - [`audit_chain`] verifies every transcript and handoff from genesis.

mod alternatives;
mod audit;
mod chain_check;
mod connector;
mod endpoint;
mod error;
mod failover;
mod heartbeats;
mod id_check;
mod light;
mod node;
mod signing;
mod state;

pub use audit::{AuditError, AuditedEpoch, audit_chain, audit_to_epoch};
pub use error::ClientError;
pub use failover::{Attempt, AttemptResult, Client, ClientOptions, SubmitError};
pub use handoff_api as api;
pub use handoff_verifier as verifier;
pub use light::{
    Deposit, LightClient, LightClientError, PageReader, ProvenPrefixes, UncomparedProvider,
    VerifiedPage, VerifiedValue, find_cursor_error,
};
pub use node::{NodeClient, Protocol};
pub use signing::{DEFAULT_EXPIRY, build_body, get_unix_time_ms, sign_action};
