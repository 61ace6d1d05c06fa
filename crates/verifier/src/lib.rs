//! Verifies handoffs, checkpoints, receipts, pages and balances from a small trusted state.
//!
//! Nothing here does I/O, reads a clock or samples randomness. Each operation takes a
//! [`TrustedState`], a proof and the current time, and returns a new state or a [`VerifyError`].
//! `docs/integrators/light-client.md` explains the trust model.

mod application_state;
mod balance;
mod consistency;
mod error;
mod evidence;
mod history;
mod link;
mod page;
mod state;

pub use application_state::read_state_value;
pub use consistency::{get_consistency_sizes, verify_consistency};
pub use error::VerifyError;
pub use evidence::{Conflict, Evidence};
pub use history::{Fork, HandoffHistory, Replacement};
pub use link::{LinkError, get_link_size, link_receipt};
pub use page::PageRequest;
pub use state::{MAX_CLOCK_DRIFT_MS, TrustedEpoch, TrustedState};

use serde::{Deserialize, Serialize};

/// The version of the serialized [`TrustedState`] and [`Evidence`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> Self {
        1
    }
}

impl TryFrom<u32> for FormatVersion {
    type Error = String;
    fn try_from(actual: u32) -> Result<Self, String> {
        let expected = u32::from(Self);
        let error = || format!("format_version is {actual}, but this release reads {expected}");
        (actual == expected).then_some(Self).ok_or_else(error)
    }
}
