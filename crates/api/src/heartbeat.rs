//! The heartbeats by which a client notices a silent node.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The time between two heartbeats of a stream, unless the node announces another.
pub const HEARTBEAT_INTERVAL_MS: u64 = 20;

/// A client avoids a node whose `forwarding_ms` exceeds 1.5 times that of most others by this much. The nodes of
/// one region differ by a block interval and a gateway's turn.
pub const FORWARDING_MARGIN_MS: u64 = 100;

/// One line of a heartbeat stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Heartbeat {
    /// The time since the node's API started, on a monotonic clock.
    pub uptime_ms: u64,
    /// The height of the node's last committed block.
    pub height: u64,
    /// The time between two heartbeats of this node.
    #[serde(default = "get_default_interval_ms")]
    #[schema(required = true)]
    pub interval_ms: u64,
    /// How long the node's last transactions took, or have taken so far, to return to it in a proposal.
    /// The value is null on a node that receives no proposals.
    pub forwarding_ms: Option<u64>,
    /// How long the node has known of a commit that it has not executed.
    #[serde(default)]
    #[schema(required = true)]
    pub lag_ms: u64,
}

fn get_default_interval_ms() -> u64 {
    HEARTBEAT_INTERVAL_MS
}
