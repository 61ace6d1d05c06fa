//! Why a chain has stopped or a handoff is late, as one node sees it. Peers report their own
//! states, and nothing verifies those reports.

use handoff_dkg::{DkgPhase, DkgStatus};
use handoff_types::{AccountId, Amount, Epoch, Stake};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AbsenceReason {
    /// There is no connection or relay route to its identity key.
    Unreachable,
    /// The validator's connection is open, but its heartbeats have stopped.
    Silent,
    /// The validator has restarted, and waits for its nonce or for the other validators.
    Recovering,
    /// The validator has restarted without a witness, and waits for its nonce or for `handoff confirm-intact`.
    AwaitingConfirmation,
    /// The validator's disk was lost or restored, so it votes only after the others commit its nonce.
    AwaitingNonce,
    CatchingUp,
    /// The validator's disk or its replica makes no progress.
    Stalled,
    /// The validator reports that it signs no votes, or it reports nothing and is in no recent certificate.
    NotVoting,
    /// The validator's program lacks the chain's protocol version.
    Outdated,
    /// The validator is connected, but has not done the step that a late handoff waits for.
    StepPending,
}

impl AbsenceReason {
    /// Returns the name that JSON uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::Silent => "silent",
            Self::Recovering => "recovering",
            Self::AwaitingConfirmation => "awaiting_confirmation",
            Self::AwaitingNonce => "awaiting_nonce",
            Self::CatchingUp => "catching_up",
            Self::Stalled => "stalled",
            Self::NotVoting => "not_voting",
            Self::Outdated => "outdated",
            Self::StepPending => "step_pending",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingValidator {
    pub account: AccountId,
    pub stake: Stake,
    pub address: String,
    /// The validator's own text, which nobody verifies. It is empty unless the validator has set it.
    #[serde(default)]
    pub name: String,
    /// Likewise its own text, which says whom to call.
    #[serde(default)]
    pub contact: String,
    pub reason: AbsenceReason,
    /// How long this node has observed the absence. It counts from 0 again after a restart.
    pub missing_for_ms: u64,
    /// Why the last handshake at `address` failed, such as another genesis. The text may be the
    /// peer's, and is not authenticated.
    pub refusal: Option<String>,
}

/// A handoff that has run for more than 10 s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LateHandoff {
    /// The time since the freeze.
    pub delay_ms: u64,
    pub waiting_for: String,
    /// The validators that have not done that step, largest first. For readiness, they are
    /// members of the incoming set, with their stakes and addresses in it.
    pub missing_validators: Vec<MissingValidator>,
    pub missing_stake: Amount,
    /// The stake of the set that owes the step.
    pub total_stake: Amount,
}

/// A validator that is in no future set until `handoff validator resume`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Suspension {
    /// The validator's present owner.
    pub account: AccountId,
    /// The first epoch whose set lacks it.
    pub first_epoch: Epoch,
}

/// The file system of the data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskUsage {
    pub available_bytes: u64,
    pub total_bytes: u64,
    /// Extrapolated from the last hour. `null` in the first 10 minutes, and without growth.
    pub full_in_ms: Option<u64>,
}

/// The first condition of a handoff that does not hold yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoffGate {
    Freeze,
    /// The node has executed the freeze, but its DKG thread has yet to reach it.
    DkgStart,
    Dealings,
    Attestations,
    Readiness,
    TranscriptCommit,
    Endorsement,
    SwitchCommit,
}

impl HandoffGate {
    /// `epoch` and `is_frozen` describe the replica, behind which `dkg` may lag.
    pub fn from_status(dkg: &DkgStatus, epoch: Epoch, is_frozen: bool) -> Self {
        match dkg.phase {
            _ if !is_frozen => Self::Freeze,
            _ if dkg.epoch != epoch => Self::DkgStart,
            DkgPhase::Active => Self::DkgStart,
            DkgPhase::Frozen if dkg.dealer_stake_received < dkg.dealer_stake_required => {
                Self::Dealings
            }
            DkgPhase::Frozen if dkg.attested_stake < dkg.attested_stake_required => {
                Self::Attestations
            }
            _ if dkg.ready_stake < dkg.ready_stake_required => Self::Readiness,
            DkgPhase::Frozen => Self::TranscriptCommit,
            DkgPhase::KeyCommitted if dkg.endorsed_weight < dkg.endorsed_weight_required => {
                Self::Endorsement
            }
            DkgPhase::KeyCommitted => Self::SwitchCommit,
        }
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Freeze => "the freeze, at the end of the epoch",
            Self::DkgStart => "this node's DKG thread: check its CPU, and ask another node",
            Self::Dealings => "dealings: start or reconnect the missing_dealers",
            Self::Attestations => {
                "attestations of a transcript: check the current validators' CPU and connections"
            }
            Self::Readiness => {
                "readiness: start or reconnect the incoming validators that are not_ready, or see \
                 \"Dropping an absent member\" in the runbook"
            }
            Self::TranscriptCommit => "the commit of the transcript",
            Self::Endorsement => {
                "the endorsement by the current key: start or reconnect the missing_endorsers"
            }
            Self::SwitchCommit => "the commit of the switch",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{DkgPhase, DkgStatus, Epoch, HandoffGate};

    #[test]
    fn a_dkg_status_that_lags_the_replica_never_names_a_wrong_step() {
        for (dkg_epoch, phase, is_frozen, expected) in [
            (5, DkgPhase::Active, false, HandoffGate::Freeze),
            (5, DkgPhase::Active, true, HandoffGate::DkgStart),
            (4, DkgPhase::KeyCommitted, false, HandoffGate::Freeze),
            (4, DkgPhase::KeyCommitted, true, HandoffGate::DkgStart),
            (5, DkgPhase::KeyCommitted, true, HandoffGate::SwitchCommit),
        ] {
            let dkg = DkgStatus { epoch: Epoch(dkg_epoch), phase, ..DkgStatus::default() };
            assert_eq!(HandoffGate::from_status(&dkg, Epoch(5), is_frozen), expected);
        }
    }
}
