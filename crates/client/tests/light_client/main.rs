//! The light client against mock providers that serve real signatures.

mod anchors;
mod cases;
mod comparison;
mod entries;
mod generations;
mod mock;
mod prefixes;
mod responses;
mod silence;
