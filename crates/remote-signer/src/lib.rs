//! A process that holds a validator's keys and enforces the safety rules, and a node's client of it.
//!
//! The signer does not trust the node. It follows the handoffs from genesis, verifies every
//! certificate and transcript that a rule depends on, and syncs its own record before it responds.
//! The consensus key, the decryption key and the threshold shares never leave it. The node receives
//! the identity key, with which it authenticates connections, proposals and dealings.
//! `docs/protocol/remote-signer.md` states what a compromised node can and cannot obtain.
//!
//! The limits of a connection are:
//!
//! - A request has at most 4 MiB, and a response 2 MiB.
//! - The signer queues 8 MiB or 128 requests. It keeps 8 connections and 256 handshakes, and closes
//!   the oldest beyond that.
//! - A node has 256 requests in flight. Further ones fail at once.
//! - A vote or a heartbeat times out after 3 s. The node then reconnects, ten times a second. After
//!   a vote's timeout, the signer counts as down until it signs again, or for 30 s.
//! - A node is not ready after 32 refused votes in a row.

mod boot_id;
mod channel;
mod client;
mod commands;
mod dkg_rules;
mod failover;
mod generations;
pub mod lease;
mod metrics;
pub mod protocol;
mod record;
mod remote_keys;
mod retired_epochs;
mod server;
mod service;
mod session;
mod workers;

pub use boot_id::read_boot_id;
pub use channel::Credentials;
pub use client::{LeaseState, LinkStatus, NodeLink, RemoteSigner};
pub use commands::{
    fetch_covered_keys, fetch_signed_votes, fetch_status, list_nodes, promote_node, seal_signer,
};
pub use record::{RecordFile, encode_first_record};
pub use server::serve_nodes;
pub use service::SigningService;
