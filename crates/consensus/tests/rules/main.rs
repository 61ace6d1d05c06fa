//! Scripted checks of the voting, timeout, commit and leadership rules, with real signatures.

mod aggregation;
mod backlog;
mod committee;
mod committing;
mod conflicts;
mod leadership;
mod presence;
mod remote_votes;
mod spare_voters;
mod takeover;
mod voting;
