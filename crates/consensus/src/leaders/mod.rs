//! Who leads, when it proposes and when it is replaced. This module affects liveness only.
//!
//! | The leader | Is followed by | Module |
//! | --- | --- | --- |
//! | Has served its term | The next running candidate of the schedule | `succession` |
//! | Is silent | Its standby, in the same term | `leadership` |
//! | Gets nothing committed, censors or overstays | A view change | `monitor`, `view_change` |

mod leadership;
mod monitor;
mod pacer;
mod schedule;
mod succession;
mod view_change;

pub(crate) use leadership::{Leadership, Tip};
pub(crate) use monitor::{LeaderFault, LeaderMonitor};
pub(crate) use pacer::Pacer;
pub use schedule::Schedule;
pub(crate) use succession::Succession;
pub(crate) use view_change::ViewChange;
