//! How votes become certificates. This module does not know the voting rules.

mod aggregator;
mod conflicts;
mod fanout;
mod planner;
mod router;
mod routing;
mod signatures;
mod spare_voters;

pub(crate) use aggregator::Aggregator;
pub(crate) use conflicts::ConflictDetector;
pub use fanout::{Fanout, Role, Shares};
pub(crate) use planner::{PlanningView, RoutePlanner};
pub(crate) use router::VoteRouter;
pub use routing::{Routing, VoteGroup};
pub(crate) use signatures::{Contribution, sum_largest, sum_verified};
pub(crate) use spare_voters::SpareVoters;
