//! Why a recovery cannot proceed. A `file` is the path of a report.

use handoff_engine::EngineError;
use handoff_node::files::FileError;
use handoff_storage::StorageError;
use handoff_types::{Epoch, Hash, Height, LineageError, Term};

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Keys(#[from] handoff_node::NodeError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error("the data directory is not intact, because {reason}; repeat without --intact")]
    NotIntact { reason: &'static str },
    #[error(
        "the node {name:?} uses the same signer and still runs; stop it, and repeat the command"
    )]
    RunningNode { name: String },
    #[error(
        "{file} has format_version {actual}, but this release reads {expected}; write all reports with this release"
    )]
    Version { file: String, expected: u32, actual: u32 },
    #[error("cannot use {file}: {cause}")]
    ProtocolVersion { file: String, cause: handoff_types::VersionError },
    #[error("{file} has genesis hash {actual}, expected {expected}")]
    Genesis { file: String, expected: Hash, actual: Hash },
    #[error("{file} and {other_file} have the same key; supply one report for each node")]
    DuplicateKey { file: String, other_file: String },
    #[error(
        "{file} and {other_file} have different blocks at height {height}; keep only the reports of one history"
    )]
    Fork { file: String, other_file: String, height: Height },
    #[error(
        "{file} holds a history that the recovery of generation {generation} in {other_file} has \
         discarded; on its node, move the data directory aside, delete node.key.counter and write \
         the report again, or omit that report"
    )]
    DiscardedHistory { file: String, other_file: String, generation: u64 },
    #[error("the plan cannot begin a generation: {0}")]
    Lineage(#[from] LineageError),
    #[error("--seal names genesis {given}, but this node has {configured}; nothing was sealed")]
    SealOfOtherChain { given: Hash, configured: Hash },
    #[error("{file} is sealed, so its node cannot apply a plan; omit that report")]
    SealedReport { file: String },
    #[error("{file} is invalid: {cause}")]
    InvalidReport { file: String, cause: String },
    #[error(
        "the reports cover {actual} stake of epoch {epoch}, but {required} is required; \
         these validators are missing: {missing}"
    )]
    InsufficientStake { epoch: Epoch, required: u128, actual: u128, missing: String },
    #[error(
        "{file} has commits that no certified chain in the reports reaches; start the nodes, let \
         them catch up with each other, stop them and write all reports again, add the report \
         of the node from which it caught up, or omit that report"
    )]
    UnreachableCommit { file: String },
    #[error(
        "{file} reports term {actual} of epoch {epoch}, expected at most {max}; omit that report"
    )]
    TermTooHigh { file: String, epoch: Epoch, max: Term, actual: Term },
    #[error(
        "no report matches this node's present state: its report is missing, or the node has run \
         or applied a plan since it was written"
    )]
    NoMatchingReport,
    #[error(
        "this node is at height {actual}, but a report has height {expected}; export that node"
    )]
    BehindReport { expected: Height, actual: Height },
    #[error("{}\nSupply further reports, or pass --accept-loss.", .0.join("\n"))]
    PossibleLoss(Vec<String>),
}
