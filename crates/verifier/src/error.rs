//! Why a proof was refused.

use handoff_crypto::CryptoError;
use handoff_types::{AccountId, Amount, ChainId, Epoch, Hash, Height, Position};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("the proof is for chain {actual}, expected {expected}")]
    WrongChain { expected: ChainId, actual: ChainId },
    #[error(
        "trust in the key of epoch {epoch} expired at {expired_at_ms} ms, and the time is \
         {now_ms} ms: restore it with the hash of a recent handoff from a source that you trust"
    )]
    TrustExpired { epoch: Epoch, expired_at_ms: u64, now_ms: u64 },
    #[error("the proof's timestamp is {timestamp_ms} ms, but the time is only {now_ms} ms")]
    FutureTimestamp { timestamp_ms: u64, now_ms: u64 },
    #[error("expected the handoff to epoch {expected}, found the handoff to epoch {actual}")]
    EpochGap { expected: Epoch, actual: Epoch },
    #[error("the handoff to epoch {epoch} follows statement {actual}, expected {expected}")]
    WrongPredecessor { epoch: Epoch, expected: Hash, actual: Hash },
    #[error("the handoff to epoch {epoch} has hash {actual}, but {expected} is already trusted")]
    ConflictingHandoff { epoch: Epoch, expected: Hash, actual: Hash },
    #[error("the checkpoint at height {height} contradicts the trusted checkpoint")]
    ConflictingCheckpoint { height: Height },
    #[error(
        "the proof does not lead from {old_size} entries to the root of the log of {new_size} entries"
    )]
    InvalidConsistencyProof { old_size: u64, new_size: u64 },
    #[error("the log of {new_size} entries does not extend the log of {old_size} entries")]
    ConflictingLog { old_size: u64, new_size: u64 },
    #[error("the signature by the key of epoch {epoch} is invalid: {cause}")]
    InvalidSignature { epoch: Epoch, cause: CryptoError },
    #[error(
        "the key of epoch {epoch} is retired, since epoch {current_epoch} has started: request \
         the proof again for a newer checkpoint"
    )]
    RetiredKey { epoch: Epoch, current_epoch: Epoch },
    #[error("the key of epoch {epoch} is unknown: verify the handoffs after epoch {latest_epoch}")]
    UnknownKey { epoch: Epoch, latest_epoch: Epoch },
    #[error("the proof does not place the entry at position {position} of the checkpoint's log")]
    InvalidInclusionProof { position: Position },
    #[error("the proof does not place the page's {entry_count} entries in the checkpoint's log")]
    InvalidMultiproof { entry_count: usize },
    #[error("the page does not match the request from position {from}: {cause}")]
    InvalidPage { from: Position, cause: String },
    #[error(
        "the proof does not show a balance of {balance} for account {account} in the checkpoint's state"
    )]
    InvalidBalanceProof { account: AccountId, balance: Amount },
    #[error("the proof does not show the value of key {key:?}: {cause}")]
    InvalidStateProof { key: String, cause: String },
    #[error("neither the trusted state nor any of the handoffs has the hash {0}")]
    UnknownTrustedHash(Hash),
    #[error("the two signed messages do not conflict")]
    NoConflict,
}
