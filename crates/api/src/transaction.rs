//! Submissions, log entries and accounts.

use handoff_types::{
    AccountId, Amount, ApplicationResult, ChainId, Epoch, FreeAction, Height, LogEntry, Outcome,
    Position, Rejection, Stake, Transaction, TransactionId,
};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Cursor};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OutcomeKind {
    Success,
    /// The transaction is in the log but changed nothing, apart from its fee.
    Rejected,
}

/// The result of a successful vote or retraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VoteResult {
    /// The proposal has not passed.
    Recorded,
    /// This vote passed the proposal, which takes effect in `effective_epoch`.
    Passed,
}

/// A transaction's position in the log and its result. None of it ever changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Commit {
    pub id: TransactionId,
    pub position: Position,
    pub epoch: Epoch,
    pub outcome: OutcomeKind,
    /// Present for a successful stake change, and for a vote that passed its proposal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub effective_epoch: Option<Epoch>,
    /// Present if `outcome` is `rejected`, unless `result` is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Rejection>,
    /// The validator that a join displaced from a full set. It leaves in `effective_epoch`, or one
    /// epoch later if it has an accepted change for that epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub displaced: Option<AccountId>,
    /// Present for a successful vote or retraction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vote: Option<VoteResult>,
    /// Present if a transfer created its recipient, and paid this instead of the lower transaction
    /// fee. It equals the entry's `fee`, and a receipt proves it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account_fee: Option<Amount>,
    /// Present for an application transaction. `outcome` is `rejected` if its code is not 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result: Option<ApplicationResult>,
}

impl Commit {
    pub fn new(id: TransactionId, position: Position, epoch: Epoch, outcome: Outcome) -> Self {
        let (effective_epoch, reason, displaced, vote) = match outcome {
            Outcome::Transferred | Outcome::AccountCreated { .. } | Outcome::Application(_) => {
                (None, None, None, None)
            }
            Outcome::StakeChanged { effective_epoch } => (Some(effective_epoch), None, None, None),
            Outcome::Rejected(reason) => (None, Some(reason), None, None),
            Outcome::Displaced { effective_epoch, account } => {
                (Some(effective_epoch), None, Some(account), None)
            }
            Outcome::VoteRecorded => (None, None, None, Some(VoteResult::Recorded)),
            Outcome::ProposalPassed { effective_epoch } => {
                (Some(effective_epoch), None, None, Some(VoteResult::Passed))
            }
        };
        let account_fee = match outcome {
            Outcome::AccountCreated { account_fee } => Some(account_fee),
            _ => None,
        };
        let kind =
            if outcome.is_rejection() { OutcomeKind::Rejected } else { OutcomeKind::Success };
        let result = if let Outcome::Application(result) = outcome { Some(result) } else { None };
        Self {
            id,
            position,
            epoch,
            outcome: kind,
            effective_epoch,
            reason,
            displaced,
            vote,
            account_fee,
            result,
        }
    }

    pub fn from_entry(chain_id: &ChainId, entry: &LogEntry) -> Self {
        let id = entry.transaction.body.compute_id(chain_id);
        Self::new(id, entry.position, entry.epoch, entry.outcome.clone())
    }

    pub fn get_outcome(&self) -> Outcome {
        if let Some(result) = &self.result {
            return Outcome::Application(result.clone());
        }
        match (self.reason, self.effective_epoch, self.displaced, self.vote) {
            (Some(reason), ..) => Outcome::Rejected(reason),
            (_, Some(effective_epoch), Some(account), _) => {
                Outcome::Displaced { effective_epoch, account }
            }
            (_, Some(effective_epoch), _, Some(_)) => Outcome::ProposalPassed { effective_epoch },
            (_, Some(effective_epoch), ..) => Outcome::StakeChanged { effective_epoch },
            (.., Some(_)) => Outcome::VoteRecorded,
            _ => (self.account_fee).map_or(Outcome::Transferred, |account_fee| {
                Outcome::AccountCreated { account_fee }
            }),
        }
    }
}

/// What is known of a transaction id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum TransactionStatus {
    /// Not in the log and not queued on this node. It may still commit. The server reports this
    /// status as the error `not_found`.
    Unknown {
        id: TransactionId,
    },
    /// Queued on this node.
    Pending {
        id: TransactionId,
    },
    Committed(Commit),
    /// In the log, with no effect.
    Rejected(Commit),
    /// Not in the log, although the chain's time has passed its expiry. It can never commit.
    Expired {
        id: TransactionId,
    },
}

impl TransactionStatus {
    pub fn get_id(&self) -> TransactionId {
        match self {
            Self::Unknown { id } | Self::Pending { id } | Self::Expired { id } => *id,
            Self::Committed(commit) | Self::Rejected(commit) => commit.id,
        }
    }

    pub fn get_commit(&self) -> Option<Commit> {
        match self {
            Self::Committed(commit) | Self::Rejected(commit) => Some(commit.clone()),
            _ => None,
        }
    }
}

impl From<Commit> for TransactionStatus {
    fn from(commit: Commit) -> Self {
        match commit.outcome {
            OutcomeKind::Success => Self::Committed(commit),
            OutcomeKind::Rejected => Self::Rejected(commit),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    pub transactions: Vec<Transaction>,
}

/// What a single submission of the same transaction would have returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum BatchItem {
    Status(TransactionStatus),
    Error { error: ApiError },
}

impl BatchItem {
    pub fn into_result(self) -> Result<TransactionStatus, ApiError> {
        match self {
            Self::Status(status) => Ok(status),
            Self::Error { error } => Err(error),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchResults {
    /// In the order of the request. The transactions are independent, and commit in any order.
    pub results: Vec<BatchItem>,
}

/// A log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Entry {
    #[serde(flatten)]
    pub commit: Commit,
    pub timestamp_ms: u64,
    pub transaction: Transaction,
    /// What the sender paid for this entry, also if it was rejected. It is omitted if it is 0, and
    /// in a receipt, which does not prove it. It is `null` if the state does not record it.
    #[serde(skip_serializing_if = "is_zero_fee")]
    pub fee: Option<Amount>,
}

fn get_zero_fee() -> Option<Amount> {
    Some(Amount(0))
}

fn is_zero_fee(fee: &Option<Amount>) -> bool {
    *fee == get_zero_fee()
}

/// The fields are listed flat, because an error inside a flattened field does not name the field.
impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields {
            id: TransactionId,
            position: Position,
            epoch: Epoch,
            outcome: OutcomeKind,
            effective_epoch: Option<Epoch>,
            reason: Option<Rejection>,
            displaced: Option<AccountId>,
            vote: Option<VoteResult>,
            account_fee: Option<Amount>,
            result: Option<ApplicationResult>,
            timestamp_ms: u64,
            transaction: Transaction,
            #[serde(default = "get_zero_fee")]
            fee: Option<Amount>,
        }
        let Fields {
            id,
            position,
            epoch,
            outcome,
            effective_epoch,
            reason,
            displaced,
            vote,
            account_fee,
            result,
            timestamp_ms,
            transaction,
            fee,
        } = Fields::deserialize(deserializer)?;
        let commit = Commit {
            id,
            position,
            epoch,
            outcome,
            effective_epoch,
            reason,
            displaced,
            vote,
            account_fee,
            result,
        };
        Ok(Self { commit, timestamp_ms, transaction, fee })
    }
}

impl Entry {
    pub fn new(chain_id: &ChainId, entry: LogEntry) -> Self {
        let commit = Commit::from_entry(chain_id, &entry);
        Self {
            commit,
            timestamp_ms: entry.timestamp_ms,
            transaction: entry.transaction,
            fee: get_zero_fee(),
        }
    }
}

impl From<Entry> for LogEntry {
    fn from(Entry { commit, timestamp_ms, transaction, .. }: Entry) -> Self {
        let Commit { position, epoch, .. } = commit;
        Self { position, epoch, timestamp_ms, transaction, outcome: commit.get_outcome() }
    }
}

/// Consecutive log entries. Only an empty page means that the log ended when the request arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogPage {
    pub entries: Vec<Entry>,
    /// The `from` of the next page.
    pub next_position: Position,
    /// The `handoff-generation` header of the next request. Store it with `next_position`.
    #[serde(default)]
    #[schema(required = true)]
    pub generation: u64,
}

impl LogPage {
    pub fn get_next_cursor(&self) -> Cursor {
        Cursor { position: self.next_position, generation: self.generation }
    }
}

/// An account after exactly the entries below `log_size`. An unused account has balance 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountInfo {
    pub account: AccountId,
    pub balance: Amount,
    /// The account's stake in the pending set, which includes every accepted stake change.
    pub bonded_stake: Stake,
    /// Oldest first.
    pub unbondings: Vec<Unbonding>,
    /// The actions for which it has a free entry now. It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub free_actions: Vec<FreeAction>,
    /// Present if the account does not exist, and the transfer that creates it pays this instead of the
    /// lower transaction fee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account_fee: Option<Amount>,
    pub log_size: u64,
    pub epoch: Epoch,
    pub height: Height,
    pub timestamp_ms: u64,
}

/// Stake that will return to its owner's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unbonding {
    pub amount: Amount,
    /// The unbonding period starts with this epoch.
    pub effective_epoch: Epoch,
    /// `null` until `effective_epoch` has started.
    pub release_at_ms: Option<u64>,
}
