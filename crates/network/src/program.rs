//! The header of every handshake message, on peer connections and on a remote signer's.
//!
//! This encoding never changes, so any two programs can tell each other why they cannot connect.

use std::fmt::{self, Display, Formatter};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{ProtocolVersion, VersionRange, decode, encode};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Programs up to release 0.5.0 send and require a lower number here, and log the one that they get.
const HANDSHAKE_TAG: u16 = 8;
const PROGRAM_BYTES: usize = 8;

/// The major, minor and patch numbers. Only diagnostics may use another program's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release(pub [u16; 3]);

impl Display for Release {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// What one end of a connection runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Program {
    pub versions: VersionRange,
    pub release: Release,
}

/// Two programs have no protocol version in common. One of them must be replaced, so a prompt retry
/// is useless.
#[derive(Debug, thiserror::Error)]
pub enum NegotiationError {
    #[error(
        "the other end runs release 0.5.0 or an earlier one (wire version {0}), and needs release \
         0.6.0 or a later one"
    )]
    LegacyProgram(u16),
    #[error(
        "this program is too old: it is {own}, and the other end is {other}. Upgrade this program \
         to release {}, or to another that speaks version {}",
        other.release, other.versions.oldest
    )]
    OwnProgramTooOld { own: Program, other: Program },
    #[error(
        "the other end is too old: it is {other}, and this program is {own}. It needs release {}, \
         or another that speaks version {}",
        own.release, own.versions.oldest
    )]
    OtherProgramTooOld { own: Program, other: Program },
}

impl NegotiationError {
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl From<NegotiationError> for io::Error {
    fn from(error: NegotiationError) -> Self {
        Self::new(io::ErrorKind::PermissionDenied, error)
    }
}

impl Display for Program {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "release {} (protocol version {})", self.release, self.versions)
    }
}

impl Program {
    /// Describes this program, if it speaks `versions`.
    pub fn new(versions: VersionRange) -> Self {
        let numbers = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let numbers = numbers.map(|number| number.parse().expect("a version number fits 16 bits"));
        Self { versions, release: Release(numbers) }
    }

    pub fn encode_header(self) -> Vec<u8> {
        encode(&(HANDSHAKE_TAG, self))
    }

    pub async fn read_header(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        match reader.read_u16_le().await? {
            HANDSHAKE_TAG => {}
            tag @ ..HANDSHAKE_TAG => return Err(NegotiationError::LegacyProgram(tag).into()),
            tag => {
                let message = format!("the handshake's tag is {tag}, expected {HANDSHAKE_TAG}");
                return Err(io::Error::other(message));
            }
        }
        let mut bytes = [0; PROGRAM_BYTES];
        reader.read_exact(&mut bytes).await?;
        decode(&bytes).map_err(io::Error::other)
    }

    /// Returns the newest version that both programs speak.
    pub fn negotiate_version(self, other: Self) -> Result<ProtocolVersion, NegotiationError> {
        self.versions.find_common_version(other.versions).ok_or(
            match self.versions.newest < other.versions.oldest {
                true => NegotiationError::OwnProgramTooOld { own: self, other },
                false => NegotiationError::OtherProgramTooOld { own: self, other },
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_of_disjoint_ranges_name_the_release_that_the_older_one_needs() {
        let [old, new] = [(5, 6), (7, 8)].map(|(version, minor)| Program {
            versions: VersionRange::ending_at(ProtocolVersion(version)),
            release: Release([0, minor, 0]),
        });
        assert_eq!(
            old.negotiate_version(new).unwrap_err().to_string(),
            "this program is too old: it is release 0.6.0 (protocol version 5), and the other end \
             is release 0.8.0 (protocol version 6 to 7). Upgrade this program to release 0.8.0, or \
             to another that speaks version 6"
        );
        let error = new.negotiate_version(old).unwrap_err().to_string();
        assert!(error.ends_with("It needs release 0.8.0, or another that speaks version 6"));
    }

    #[tokio::test]
    async fn the_header_of_an_earlier_release_is_a_version_error() {
        let program = Program::new(VersionRange::SUPPORTED);
        assert_eq!(Program::read_header(&mut &program.encode_header()[..]).await.unwrap(), program);
        let error = Program::read_header(&mut &[6, 0][..]).await.unwrap_err();
        assert!(NegotiationError::is_cause_of(&error), "{error}");
    }
}
