//! Why a peer's message was refused.

use handoff_types::{CertificateError, Epoch, Height, Round, ValidatorIndex};

#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    #[error("expected epoch {expected}, found {actual}")]
    Epoch { expected: Epoch, actual: Epoch },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the certificate of round 0 does not name the block that began the epoch")]
    StartCertificate,
    #[error("no certificate justifies a proposal in round {round} on round {parent_round}")]
    Unjustified { round: Round, parent_round: Round },
    #[error("validator {proposer} cannot lead round {round}")]
    Proposer { proposer: ValidatorIndex, round: Round },
    #[error("validator {next_leader} cannot succeed the proposer of round {round}")]
    NextLeader { next_leader: ValidatorIndex, round: Round },
    #[error("expected height {expected}, found {actual}")]
    Height { expected: Height, actual: Height },
    #[error("timestamp_ms is {actual}, outside {min}..={max}")]
    Timestamp { actual: u64, min: u64, max: u64 },
    #[error("a descendant of a switch block has a payload")]
    PayloadAfterSwitch,
    #[error("round {round} is too many terms after parent round {parent_round} to have a payload")]
    PayloadAfterTimeouts { round: Round, parent_round: Round },
    #[error("the payload does not match the header's payload_hash")]
    PayloadHash,
    #[error("the blocks do not form a chain from the committed head to their commit proof")]
    BrokenChain,
}
