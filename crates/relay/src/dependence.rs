//! Whether the validators may lack a quorum without one relay.

use std::collections::BTreeMap;

use handoff_types::{PublicKey, Threshold, ValidatorSet};

/// `routes` has the origin and the destination of each route through the relay, once. An origin
/// depends on the relay if the other validators form no quorum. The result is whether those origins
/// hold more than 1/3 of the stake, which Byzantine validators cannot cause by closing their links.
pub fn does_quorum_depend_on(routes: &[(PublicKey, PublicKey)], validators: &ValidatorSet) -> bool {
    let mut relayed_stakes = BTreeMap::<_, u128>::new();
    for (origin, destination) in routes {
        if let Some(origin) = validators.find_identity(origin) {
            *relayed_stakes.entry(origin).or_default() +=
                validators.sum_stake(validators.find_identity(destination));
        }
    }
    let max_stake =
        validators.get_total_stake() - validators.get_required_stake(Threshold::TwoThirds);
    relayed_stakes.retain(|_, stake| *stake > max_stake);
    validators.sum_stake(relayed_stakes.into_keys())
        >= validators.get_required_stake(Threshold::OneThird)
}
