//! Runs participants with real cryptography over a simulated network and an ideal log.

#![allow(clippy::duplicate_mod, reason = "the same tests run with each profile")]

mod ceremony;
mod cluster;
mod fixtures;
mod pauses;
mod profiles;
mod relays;

#[path = "."]
mod dedicated_cores {
    const PROFILE: handoff_dkg::DkgProfile = handoff_dkg::DkgProfile::DEDICATED_CORES;
    pub mod any_profile;
}

#[path = "."]
mod shared_cores {
    const PROFILE: handoff_dkg::DkgProfile = handoff_dkg::DkgProfile::SHARED_CORES;
    pub mod any_profile;
}

#[path = "."]
mod small_groups {
    use crate::relays::PROFILE;
    pub mod any_profile;
}
