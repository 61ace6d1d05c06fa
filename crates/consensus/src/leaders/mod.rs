//! Who leads, when it proposes and when it is replaced. This module affects liveness only.
//!
//! | The leader | Is followed by | Module |
//! | --- | --- | --- |
//! | Has served its term | The next running candidate of the schedule | `succession`, `absence` |
//! | Is silent | Its standby, in the same term | `policy`, `leadership` |
//! | Finds its own host slow | Its standby too | `resignation` |
//! | Gets nothing committed, censors or overstays | A view change | `policy`, `view_change` |

mod absence;
mod leadership;
mod monitor;
mod pacer;
mod policy;
mod resignation;
mod schedule;
mod succession;
mod timeout_scale;
mod view_change;

pub(crate) use leadership::{Leadership, Tip};
pub(crate) use monitor::LeaderMonitor;
pub(crate) use pacer::Pacer;
pub(crate) use policy::{LeaderFault, LeaderLink, Observation, Policy, Role};
pub(crate) use resignation::Resignation;
pub use schedule::Schedule;
pub(crate) use succession::Succession;
use timeout_scale::TimeoutScale;
pub(crate) use view_change::ViewChange;
