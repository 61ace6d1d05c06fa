//! The peers that the transport dials and admits as relays: the members of the previous, the current
//! and the next set, and the former validators that this node's routes need.
//!
//! No state names a former validator, so the node stores those. After a restart it has no routes, so
//! it lists the stored ones until it has reached every validator again.

use std::collections::{BTreeMap, BTreeSet};

use handoff_signer::Keyring;
use handoff_types::{EpochState, PublicKey, ValidatorSet};

use crate::{Host, JournalInput, Notification};

/// Limits the former relays, which could otherwise grow with each restart while a validator is down.
const MAX_FORMER_RELAY_COUNT: usize = 256;

type Addresses = BTreeMap<PublicKey, String>;

#[derive(Default)]
pub(crate) struct ListedPeers {
    /// The result of [`merge_addresses`] for the newest state.
    members: Vec<(PublicKey, String)>,
    /// The needed relays outside the current set, as they are stored. Those of the previous set count,
    /// so the file is written an epoch before a restart depends on it.
    former_relays: Addresses,
    /// The relays that were stored at the start, while this node may lack their routes.
    restored_relays: BTreeSet<PublicKey>,
}

impl ListedPeers {
    pub fn new(former_relays: Addresses) -> Self {
        let restored_relays = former_relays.keys().copied().collect();
        Self { members: Vec::new(), former_relays, restored_relays }
    }

    /// Call it at the start, and after each change of the epoch state.
    pub(super) fn follow_state(&mut self, state: &EpochState, host: &mut dyn Host) {
        self.update_former_relays(state.get_validators(), host);
        let sets = state.iter_sets().map(|set| {
            let members = set.get_members().iter();
            members.map(|member| (member.keys.identity_key, member.address.clone())).collect()
        });
        self.members = merge_addresses(sets);
        self.publish_peers(host);
    }

    pub(super) fn follow_routes(
        &mut self,
        validators: &ValidatorSet,
        keyring: &Keyring,
        is_current: bool,
        host: &mut dyn Host,
    ) {
        let is_reached = |member| keyring.has_identity(&member) || host.is_connected(&member);
        if !self.restored_relays.is_empty()
            && is_current
            && validators.iter_identities().all(is_reached)
        {
            self.restored_relays.clear();
        }
        if self.update_former_relays(validators, host) {
            self.publish_peers(host);
        }
    }

    /// Returns whether they have changed.
    fn update_former_relays(&mut self, validators: &ValidatorSet, host: &mut dyn Host) -> bool {
        let find_address = |relay: PublicKey| {
            let member = self.members.iter().find(|(identity, _)| *identity == relay);
            let address = member.map(|(_, address)| address).or(self.former_relays.get(&relay))?;
            Some((relay, address.clone()))
        };
        let used_relays = host.list_needed_relays().into_iter();
        let used_relays = used_relays.filter(|relay| validators.find_identity(relay).is_none());
        let relays = used_relays.chain(self.restored_relays.iter().copied());
        let relays: Addresses =
            relays.filter_map(find_address).take(MAX_FORMER_RELAY_COUNT).collect();
        let has_changed = relays != self.former_relays;
        if has_changed {
            self.former_relays.clone_from(&relays);
            host.post(JournalInput::FormerRelays(relays));
        }
        has_changed
    }

    fn publish_peers(&self, host: &mut dyn Host) {
        let mut relays = self.former_relays.clone();
        relays.retain(|relay, _| self.members.iter().all(|(identity, _)| identity != relay));
        host.notify(Notification::Peers(self.members.iter().cloned().chain(relays).collect()));
    }
}

/// Lists the addresses to dial, given those of the previous, the current and any next set. A current
/// address replaces a previous one. A next one is added, since its validator may move at any time.
fn merge_addresses<T: Ord>(mut sets: impl Iterator<Item = Vec<(T, String)>>) -> Vec<(T, String)> {
    let effective: BTreeMap<_, _> = sets.by_ref().take(2).flatten().collect();
    BTreeSet::from_iter(effective.into_iter().chain(sets.flatten())).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::merge_addresses;

    #[test]
    fn the_current_address_is_dialed_until_the_next_one_takes_effect() {
        let build_entry = |address: &&str| ("identity", address.to_string());
        for (addresses, expected) in [
            (&["a:1", "a:1", "b:1"][..], &["a:1", "b:1"][..]),
            (&["a:1", "b:1"], &["b:1"]),
            (&["a:1", "b:1", "b:1"], &["b:1"]),
        ] {
            let sets = addresses.iter().map(|address| vec![build_entry(address)]);
            assert_eq!(merge_addresses(sets), Vec::from_iter(expected.iter().map(build_entry)));
        }
    }
}
