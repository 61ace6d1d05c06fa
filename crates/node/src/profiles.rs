//! The validators' operator keys and metadata in a state. An application without the staking module has none.

use handoff_api::ValidatorProfile;
use handoff_chain::Snapshot;
use handoff_staking::{Profile, Staking};
use handoff_types::{AccountId, Epoch, Metadata};

/// Returns the profiles in the order of their accounts.
pub fn list_profiles(state: &Snapshot) -> Vec<ValidatorProfile> {
    let staking = Staking::find_in_snapshot(state).into_iter();
    let describe_profile = |(account, profile): (&AccountId, &Profile)| {
        let Profile { operator, metadata: Metadata { name, contact } } = profile.clone();
        ValidatorProfile { account: *account, operator, name, contact }
    };
    staking
        .flat_map(|staking| staking.iter_profiles(state.get_view()))
        .map(describe_profile)
        .collect()
}

/// Returns the metadata, which may be empty, of the member that the set of `epoch` names `account`.
pub(crate) fn get_metadata(state: &Snapshot, epoch: Epoch, account: AccountId) -> Metadata {
    Staking::find_in_snapshot(state)
        .and_then(|staking| staking.get_member_profile(state.get_view(), epoch, account))
        .map(|profile| profile.metadata.clone())
        .unwrap_or_default()
}
