//! What a failed run reports.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// P1: one validator set and one group key for each epoch.
    OneSetPerEpoch,
    /// P2: one block at each height, and an acknowledged transaction keeps its position.
    StableLog,
    /// P3: a switch follows a valid transcript, an endorsement and readiness.
    GatedSwitch,
    /// P4: the freeze decides the epoch of each stake change, and none is lost.
    StakeChanges,
    /// P5: a read reflects everything that was committed before it.
    FreshReads,
    /// A version begins only with the announcements and confirmations of 5/6 of the incoming stake, and
    /// no node acts under a version that it lacks.
    AgreedVersion,
    /// Only valid transactions commit, each once, and balances follow from them.
    ValidExecution,
    /// An honest validator never contradicts itself, and signs only what its disk covers.
    HonestSigning,
    /// A node stops only if its disk fails.
    NoFatalError,
    Liveness,
    /// On a good network, an honest node's transfers and reads are served within a bound.
    BoundedLatency,
    /// A process retains at most [`crate::MAX_RETAINED_BYTES`].
    BoundedMemory,
    /// A peer causes a bounded number of pairings and signature checks, in a step and in a second.
    BoundedWork,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {description}")]
pub struct Violation {
    pub property: Property,
    pub description: String,
}

/// Returns a [`Violation`] of `$property` unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $property:ident, $($description:tt)+) => {
        if !$condition {
            return Err($crate::violation::describe!($property, $($description)+));
        }
    };
}

macro_rules! describe {
    ($property:ident, $($description:tt)+) => {
        $crate::Violation {
            property: $crate::Property::$property,
            description: format!($($description)+),
        }
    };
}

pub(crate) use {describe, require};
