//! Why a peer's message was refused. No honest peer sends a message that causes one of these.

use handoff_types::{
    CertificateError, CommittedBlocks, Epoch, Hash, Height, Round, ValidatorIndex,
};

#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    #[error("expected epoch {expected}, found {actual}")]
    Epoch { expected: Epoch, actual: Epoch },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("nothing justifies a proposal in round {round} on round {parent_round}")]
    Unjustified { round: Round, parent_round: Round },
    #[error("validator index {0} is outside the set")]
    Index(ValidatorIndex),
    #[error("the routing has too many groups, aggregators or standbys")]
    Routing,
    #[error("the presence proof lacks the signature of validator {0}")]
    Presence(ValidatorIndex),
    #[error("the payload does not match the header's payload_hash")]
    PayloadHash,
    #[error("the blocks do not form a chain from the committed head to their commit proof")]
    BrokenChain,
    /// The sender is not at fault: `page` has a valid commit certificate.
    #[error("the page continues block {other_hash} at height {height}, expected {local_hash}")]
    Fork { height: Height, local_hash: Hash, other_hash: Hash, page: Box<CommittedBlocks> },
}
