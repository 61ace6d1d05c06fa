//! Proposals, parameters and the limits on stake changes.

use handoff_types::{AccountId, Amount, Epoch, Parameters, Proposal, Stake, ValidatorKeys};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A proposal that has votes and has not passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenProposal {
    pub proposal: Proposal,
    pub voters: Vec<AccountId>,
    /// The stake of `voters` in the current set.
    pub stake: Amount,
    /// When its oldest vote expires.
    pub expires_at_ms: u64,
}

/// The approval for one join of `account` with at most `stake`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Admission {
    pub account: AccountId,
    pub stake: Stake,
}

/// The parameters from `epoch` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScheduledParameters {
    pub epoch: Epoch,
    pub parameters: Parameters,
}

/// A handoff from which members can withdraw or be dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DropWindow {
    /// The epoch that it would begin.
    pub epoch: Epoch,
    pub late_since_ms: u64,
    /// The chain time from which a member can withdraw. Each restart of the DKG postpones it.
    #[serde(default)]
    pub withdrawal_at_ms: u64,
}

/// The offer of the validator of `account`, which `new_owner` has yet to accept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OwnershipOffer {
    pub account: AccountId,
    pub new_owner: AccountId,
}

/// A current validator that more than 2/3 of the stake has reported as unreachable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InactiveEpochs {
    /// The validator's present owner.
    pub account: AccountId,
    /// The epochs with such a report since it was last reached. See `max_inactive_epochs`.
    pub epoch_count: u32,
}

/// A validator that is in no future set until it resumes. Its stake is bonded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SuspendedValidator {
    /// The validator's present owner.
    pub account: AccountId,
    pub stake: Stake,
    pub keys: ValidatorKeys,
    pub address: String,
    /// The first epoch whose set lacks it.
    pub first_epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GovernanceInfo {
    pub epoch: Epoch,
    /// The parameters of `epoch`. Those of genesis may be outdated.
    pub parameters: Parameters,
    pub scheduled_parameters: Vec<ScheduledParameters>,
    /// What a transfer to a new account pays now. It is omitted unless it exceeds the transaction fee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub account_fee: Option<Amount>,
    /// The first epoch that requires signatures to cover the genesis hash, once that vote has passed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bound_signature_epoch: Option<Epoch>,
    pub proposals: Vec<OpenProposal>,
    /// The stake whose votes pass a proposal.
    pub required_stake: Amount,
    pub admissions: Vec<Admission>,
    #[serde(default)]
    pub ownership_offers: Vec<OwnershipOffer>,
    pub late_handoff: Option<DropWindow>,
    /// The least stake of a join.
    pub min_stake: Stake,
    /// The total stake of the pending set.
    pub pending_stake: Amount,
    /// The part of `pending_stake` that is new or inactive. A change may not raise it to 1/3.
    pub unproven_stake: Amount,
    /// The current validators that the log shows as unreachable.
    pub inactive_validators: Vec<AccountId>,
    /// The displaced members that leave the pending set after the next freeze. It is omitted if
    /// there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departing_validators: Vec<AccountId>,
    /// The validators that are on the way to a suspension. It is omitted if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inactive_epochs: Vec<InactiveEpochs>,
    /// The list is ordered by account, and omitted if it is empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended_validators: Vec<SuspendedValidator>,
}
