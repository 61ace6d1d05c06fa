//! The rules by which announcements and confirmations change an epoch's [`VersionSupport`].

use std::collections::BTreeSet;

use handoff_types::{
    ActivationStage, Announcements, PublicKey, Threshold, ValidatorSet, VersionSupport, planted_bug,
};

/// Returns `support` after `announcements`. Only `pending_identities` count, which bounds the state.
pub(crate) fn add_announcements(
    support: &VersionSupport,
    Announcements(announcements): &Announcements,
    pending_identities: &BTreeSet<PublicKey>,
) -> VersionSupport {
    let added = announcements.iter().map(|announcement| announcement.identity_key);
    let identities = support.announced_identities.iter().copied().chain(added);
    let announced_identities =
        identities.filter(|identity| pending_identities.contains(identity)).collect();
    VersionSupport { announced_identities, stage: support.stage.clone() }
}

/// Returns the stage with which a session for `incoming` begins.
pub(crate) fn select_version(support: &VersionSupport, incoming: &ValidatorSet) -> ActivationStage {
    let identities = support.announced_identities.iter();
    let stake = incoming.sum_stake(identities.filter_map(|key| incoming.find_identity(key)));
    let threshold =
        if planted_bug!("early-selection") { Threshold::TwoThirds } else { Threshold::FiveSixths };
    match stake >= incoming.get_required_stake(threshold) {
        true => ActivationStage::Selected,
        false => ActivationStage::Unselected,
    }
}
