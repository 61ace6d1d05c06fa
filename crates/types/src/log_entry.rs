//! The outcomes of transactions, and the log entries that record them.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Action, Amount, ApplicationResult, Epoch, Position, Transaction, TransactionBody,
    encode, merkle,
};

/// Why a committed transaction changed nothing, apart from its fee.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    #[error("the sender's balance is too low")]
    InsufficientBalance,
    #[error(
        "the sender is already a validator; a suspended one returns with `handoff validator resume`"
    )]
    AlreadyValidator,
    #[error("the sender is not a validator")]
    NotValidator,
    #[error("the stake is below min_stake")]
    StakeTooLow,
    #[error("the set has max_validators members; join with more stake than its smallest member")]
    TooManyValidators,
    #[error("the set would have fewer than min_validators members")]
    TooFewValidators,
    #[error("a key is already registered")]
    DuplicateKey,
    #[error("a proof of possession is invalid")]
    InvalidKeyProof,
    #[error(
        "the stake is below 1% of the mean stake; `handoff governance show` prints the current \
         min_stake"
    )]
    StakeBelowMeanShare,
    #[error(
        "new and inactive stake would reach 1/3 of the pending set, which could stall the handoff; \
         make a smaller change, retry in the next epoch, or have the owners remove the inactive \
         validators or admit the joiner (`handoff governance show`)"
    )]
    TooMuchUnprovenStake,
    #[error(
        "this chain requires approval for a join; ask the validators' owners to run \
         `handoff governance vote admit` for this account and stake"
    )]
    JoinNotApproved,
    #[error(
        "the handoff to that epoch is not late, has just restarted, or its transcript has \
         committed; check late_handoff in `handoff governance show`, or use a leave or a proposal"
    )]
    HandoffNotLate,
    #[error(
        "it would change nothing: the application does not accept the action or its fields, or the \
         proposal has passed or does not apply to the current epoch"
    )]
    NoEffect,
    #[error(
        "the changed parameters would be out of range; docs/operators/parameters.md lists the ranges"
    )]
    InvalidParameters,
    #[error(
        "the new owner has a validator in the previous, current or a future set; use a new key"
    )]
    OwnerInUse,
    #[error("this validator changed its owner less than 7 days ago; it can still leave")]
    OwnerChangedRecently,
    #[error(
        "that account has not offered its validator to the sender; its owner first runs \
         `handoff validator set-owner`"
    )]
    NoOwnershipOffer,
    #[error(
        "this validator's join displaced a member, so it must keep more stake than that member \
         had until a freeze includes it"
    )]
    DisplacementPending,
    #[error(
        "the sender is not the operator of that account's validator; its owner first runs \
         `handoff validator set-operator`"
    )]
    NotOperator,
    #[error(
        "the sender has no suspended validator; `handoff governance show` lists the suspended_validators"
    )]
    NotSuspended,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// A success without a further result: that of a transfer, an offer of ownership, an operator or metadata.
    Transferred,
    StakeChanged {
        effective_epoch: Epoch,
    },
    Rejected(Rejection),
    /// A join into a full set, and the leave of `account` that it caused.
    Displaced {
        effective_epoch: Epoch,
        account: AccountId,
    },
    /// A vote or a retraction after which the proposal has not passed.
    VoteRecorded,
    ProposalPassed {
        effective_epoch: Epoch,
    },
    /// A successful transfer that created its recipient, and paid `account_fee` instead of the lower
    /// transaction fee.
    AccountCreated {
        account_fee: Amount,
    },
    Application(ApplicationResult),
}

impl Outcome {
    /// Whether the transaction changed nothing, apart from its fee.
    pub fn is_rejection(&self) -> bool {
        match self {
            Self::Rejected(_) => true,
            Self::Application(result) => !result.is_success(),
            _ => false,
        }
    }
}

/// A leaf of the log. Expired and repeated transactions in a block get no entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    pub position: Position,
    pub epoch: Epoch,
    pub timestamp_ms: u64,
    pub transaction: Transaction,
    pub outcome: Outcome,
}

impl LogEntry {
    /// Returns the bytes of an application's data and result. The rest of an entry is small.
    pub fn count_application_bytes(&self) -> usize {
        let result_bytes = if let Outcome::Application(result) = &self.outcome {
            result.get_data().len()
        } else {
            0
        };
        self.transaction.count_application_bytes() + result_bytes
    }

    /// Yields the sender, and another account that receives its transfer or that its `Operate` names.
    pub fn iter_accounts(&self) -> impl Iterator<Item = &AccountId> {
        let TransactionBody { sender, action, .. } = &self.transaction.body;
        let other = match action {
            Action::Transfer { recipient: other, .. } | Action::Operate { account: other, .. } => {
                Some(other).filter(|other| *other != sender)
            }
            _ => None,
        };
        std::iter::once(sender).chain(other)
    }

    pub fn compute_leaf_hash(&self) -> Hash {
        merkle::hash_leaf(&encode(self))
    }
}
