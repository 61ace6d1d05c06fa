//! The ways in which a log can differ from the model.

use handoff_types::{AccountId, Epoch, Outcome, Position, ProtocolVersion, Rejection};

#[derive(Debug, thiserror::Error)]
pub enum EntryError {
    #[error("position {position} has outcome {actual:?}, but is_operator is {is_operator}")]
    WrongOperator { position: Position, actual: Outcome, is_operator: bool },
    #[error("the stake change at position {position} was wrongly rejected: {rejection}")]
    WronglyRejected { position: Position, rejection: Rejection },
    #[error("the change accepted at position {position} cannot apply")]
    WronglyAccepted { position: Position },
    #[error(
        "position {position} has outcome {actual:?}, expected effective epoch {effective_epoch} \
         and outcome {expected:?}"
    )]
    WrongOutcome { position: Position, actual: Outcome, expected: Outcome, effective_epoch: Epoch },
}

/// Why a freeze must not have suspended the validators that it reports.
#[derive(Debug, thiserror::Error)]
pub enum SuspensionError {
    #[error("max_inactive_epochs is {epoch_count}, under version {version}")]
    Disabled { epoch_count: u32, version: ProtocolVersion },
    #[error("{account} has an accepted change, or is not a pending validator")]
    Protected { account: AccountId },
    #[error("{remaining_count} validators remain, expected at least {min_count}")]
    TooFewValidators { remaining_count: usize, min_count: usize },
    #[error("they hold {stake} of {total_stake} stake")]
    TooMuchStake { stake: u128, total_stake: u128 },
}
