//! The state of a stream of log entries.

use handoff_types::Position;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Where a stream continues. A recovery with a loss assigns positions again, so a position alone
/// does not say which entries its holder has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Cursor {
    /// The `from` of the next request.
    pub position: Position,
    /// The `handoff-generation` header of the next request: the generation in which the entries
    /// below `position` were read.
    pub generation: u64,
}

/// A position without a generation belongs to generation 0, the history from genesis.
impl From<Position> for Cursor {
    fn from(position: Position) -> Self {
        Self { position, generation: 0 }
    }
}
