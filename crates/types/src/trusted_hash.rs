//! The value with which an operator renews a node's expired trust.

use std::fmt;
use std::str::FromStr;

use handoff_crypto::hash_parts;
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Hash, Lineage, encode};

/// The text form is `STATEMENT_HASH` or `STATEMENT_HASH:STATE_HASH`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct TrustedHash {
    /// The hash of the statement that began the trusted epoch, or of genesis.
    pub statement_hash: Hash,
    /// Authenticates the state in which that epoch began, for an epoch without a signed checkpoint.
    pub state_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a hash of 64 hexadecimal digits, or two such hashes joined by a colon")]
pub struct TrustedHashError;

impl TrustedHash {
    /// `checkpoint` describes the epoch's initial state. That state may precede the `Recover` command
    /// of the newest generation, so the hash also covers the `lineage` that continues from it.
    pub fn with_state(statement_hash: Hash, checkpoint: &Checkpoint, lineage: &Lineage) -> Self {
        let preimage = encode(&(statement_hash, checkpoint, lineage.compute_id()));
        let state_hash = hash_parts(&[b"handoff/trusted-state/v1", &preimage]);
        Self { statement_hash, state_hash: Some(state_hash) }
    }
}

impl From<Hash> for TrustedHash {
    fn from(statement_hash: Hash) -> Self {
        Self { statement_hash, state_hash: None }
    }
}

impl fmt::Display for TrustedHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.statement_hash)?;
        self.state_hash.map_or(Ok(()), |state_hash| write!(formatter, ":{state_hash}"))
    }
}

impl FromStr for TrustedHash {
    type Err = TrustedHashError;

    fn from_str(text: &str) -> Result<Self, TrustedHashError> {
        let parse_hash = |text: &str| text.parse::<Hash>().map_err(|_| TrustedHashError);
        let (statement_text, state_text) =
            text.split_once(':').map_or((text, None), |(left, right)| (left, Some(right)));
        Ok(Self {
            statement_hash: parse_hash(statement_text)?,
            state_hash: state_text.map(parse_hash).transpose()?,
        })
    }
}

impl From<TrustedHash> for String {
    fn from(hash: TrustedHash) -> Self {
        hash.to_string()
    }
}

impl TryFrom<String> for TrustedHash {
    type Error = TrustedHashError;

    fn try_from(text: String) -> Result<Self, TrustedHashError> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_is_one_hash_or_two() {
        let (statement_hash, state_hash) = (Hash([1; 32]), Hash([2; 32]));
        for (text, state_hash) in [
            (format!("{statement_hash}"), None),
            (format!("{statement_hash}:{state_hash}"), Some(state_hash)),
        ] {
            let expected = TrustedHash { statement_hash, state_hash };
            assert_eq!((text.parse(), expected.to_string()), (Ok(expected), text));
        }
        for text in [
            String::new(),
            format!("{statement_hash}:"),
            format!(":{state_hash}"),
            format!("{statement_hash}:02"),
            format!("{statement_hash}:{state_hash}:{state_hash}"),
        ] {
            assert_eq!(text.parse::<TrustedHash>(), Err(TrustedHashError), "{text}");
        }
    }
}
