//! The state that votes and stake changes are checked against.

use axum::extract::State;
use axum::response::Response;
use handoff_api::{
    Admission, DropWindow, GovernanceInfo, InactiveEpochs, OpenProposal, OwnershipOffer,
    ScheduledParameters, SuspendedValidator, ValidatorProfiles,
};
use handoff_chain::Snapshot;
use handoff_ledger::{Ledger, LedgerQueries};
use handoff_staking::Staking;
use handoff_types::{Amount, Threshold};

use crate::http::{ApiState, Result};
use crate::list_profiles;

fn describe_governance(state: &Snapshot) -> GovernanceInfo {
    let staking = Staking::find_in_snapshot(state).expect("the route requires the staking module");
    let (summary, view) = (staking.summarize_governance(state.get_context()), state.get_view());
    let convert_proposal = |open| {
        let handoff_staking::OpenProposal { proposal, voters, stake, expires_at_ms } = open;
        OpenProposal { proposal, voters, stake, expires_at_ms }
    };
    let late_since_ms =
        summary.late_at_ms.filter(|late_ms| state.get_head().timestamp_ms >= *late_ms);
    GovernanceInfo {
        epoch: view.get_epoch(),
        parameters: state.get_parameters().clone(),
        scheduled_parameters: (summary.scheduled_parameters.into_iter())
            .map(|(epoch, parameters)| ScheduledParameters { epoch, parameters })
            .collect(),
        account_fee: state.get_application::<Ledger>().and_then(|_| state.find_account_fee()),
        bound_signature_epoch: state.get_bound_signature_epoch(),
        proposals: summary.proposals.into_iter().map(convert_proposal).collect(),
        required_stake: Amount(view.get_validators().get_required_stake(Threshold::TwoThirds)),
        admissions: (summary.admissions.into_iter())
            .map(|(account, stake)| Admission { account, stake })
            .collect(),
        ownership_offers: (summary.ownership_offers.into_iter())
            .map(|(account, new_owner)| OwnershipOffer { account, new_owner })
            .collect(),
        late_handoff: late_since_ms.zip(summary.withdrawal_at_ms).map(
            |(late_since_ms, withdrawal_at_ms)| DropWindow {
                epoch: view.get_epoch().next(),
                late_since_ms,
                withdrawal_at_ms,
            },
        ),
        min_stake: summary.min_stake,
        pending_stake: Amount(
            state.list_pending_validators().iter().map(|member| u128::from(member.stake.0)).sum(),
        ),
        unproven_stake: summary.unproven_stake,
        inactive_validators: summary.inactive_validators,
        departing_validators: summary.departing_validators,
        inactive_epochs: (staking.iter_inactive_epoch_counts())
            .map(|(account, epoch_count)| InactiveEpochs { account, epoch_count })
            .collect(),
        suspended_validators: (staking.iter_suspended_members())
            .map(|(member, first_epoch)| SuspendedValidator {
                account: member.account,
                stake: member.stake,
                keys: member.keys.clone(),
                address: member.address.clone(),
                first_epoch,
            })
            .collect(),
    }
}

/// Returns the parameters, the open proposals and the stake limits, from behind the read barrier.
#[utoipa::path(
    get,
    path = "/v1/governance",
    responses((status = 200, body = GovernanceInfo, description = "The governance state."))
)]
pub async fn get_governance(State(api): ApiState) -> Result<Response> {
    let state = api.read_present_state().await?;
    api.run_blocking(move |api| api.encode_large_response(&describe_governance(&state))).await
}

/// Returns each validator's operator key, name and contact, from behind the read barrier.
#[utoipa::path(
    get,
    path = "/v1/validators/profiles",
    responses((status = 200, body = ValidatorProfiles, description = "The validators' profiles."))
)]
pub async fn get_validator_profiles(State(api): ApiState) -> Result<Response> {
    let state = api.read_present_state().await?;
    api.run_blocking(move |api| {
        api.encode_large_response(&ValidatorProfiles { profiles: list_profiles(&state) })
    })
    .await
}
