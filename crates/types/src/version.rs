//! The number of a protocol version, and the range of versions that a program supports.

use std::fmt::{self, Display, Formatter};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Any number is valid, since the chain and the peers name versions that this program lacks.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct ProtocolVersion(pub u8);

impl ProtocolVersion {
    /// Release 0.3.0.
    pub const V1: Self = Self(1);
    /// Release 0.4.0.
    pub const V2: Self = Self(2);
    /// Commit `6d5550b`.
    pub const V3: Self = Self(3);
    /// Release 0.5.0.
    pub const V4: Self = Self(4);
    /// The first version that can be left while the chain runs.
    pub const V5: Self = Self(5);
    /// Release 0.6.0.
    pub const V6: Self = Self(6);
    /// Release 0.7.0.
    pub const V7: Self = Self(7);

    /// The newest version that this program implements. [`VersionRange::SUPPORTED`] follows from it.
    pub const NEWEST: Self = Self::V7;

    /// No program speaks an earlier version, although their blocks still replay.
    pub const OLDEST_SPOKEN: Self = Self::V5;

    /// Names the first release with this version, which must be 6 or later. Releases are numbered by
    /// this rule, so that a program can name one that did not exist when it was built.
    pub fn format_first_release(self) -> String {
        format!("0.{self}.0")
    }

    pub const fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::NEWEST
    }
}

impl Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The versions that a program speaks, including both ends. A peer's range can be empty.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct VersionRange {
    pub oldest: ProtocolVersion,
    pub newest: ProtocolVersion,
}

impl VersionRange {
    /// The range of this program. Protocol code takes a range as an argument instead, so that the
    /// simulator can mix programs. It begins at the version under which a data directory of 0.5.0 or
    /// an earlier release continues.
    pub const SUPPORTED: Self =
        Self { oldest: ProtocolVersion::OLDEST_SPOKEN, newest: ProtocolVersion::NEWEST };

    /// Returns the least that a program which implements `newest` speaks: that version and the one
    /// before it.
    pub const fn ending_at(newest: ProtocolVersion) -> Self {
        let has_predecessor = newest.0 > ProtocolVersion::OLDEST_SPOKEN.0;
        let oldest = if has_predecessor { ProtocolVersion(newest.0 - 1) } else { newest };
        Self { oldest, newest }
    }

    pub fn contains(self, version: ProtocolVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Fails if a program with this range cannot execute the blocks or read the files of `version`.
    pub fn check_implemented(self, version: ProtocolVersion) -> Result<(), VersionError> {
        let error = VersionError { required: version, supported: self };
        if version <= self.newest { Ok(()) } else { Err(error) }
    }

    /// Returns the newest version that both ranges contain.
    pub fn find_common_version(self, other: Self) -> Option<ProtocolVersion> {
        let version = self.newest.min(other.newest);
        (self.contains(version) && other.contains(version)).then_some(version)
    }
}

impl Default for VersionRange {
    fn default() -> Self {
        Self::SUPPORTED
    }
}

impl Display for VersionRange {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => self.newest.fmt(formatter),
            false => write!(formatter, "{} to {}", self.oldest, self.newest),
        }
    }
}

/// The chain has activated a version that is newer than this program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the chain requires protocol version {required}, but this program supports {supported}: install \
     release {} or a later one that supports version {required}, and keep the data directory",
    .required.format_first_release()
)]
pub struct VersionError {
    pub required: ProtocolVersion,
    pub supported: VersionRange,
}

#[cfg(test)]
mod tests {
    use super::{ProtocolVersion, VersionRange};

    #[test]
    fn programs_share_a_version_only_if_they_are_at_most_one_version_apart() {
        let build_range = |newest| VersionRange::ending_at(ProtocolVersion(newest));
        assert_eq!([5, 6, 7].map(|newest| build_range(newest).oldest.0), [5, 5, 6]);
        for (first, second, expected) in
            [(5, 5, Some(5)), (5, 6, Some(5)), (6, 6, Some(6)), (7, 6, Some(6)), (5, 7, None)]
        {
            let actual = build_range(first).find_common_version(build_range(second));
            assert_eq!(actual, expected.map(ProtocolVersion), "{first} and {second}");
        }
    }
}
