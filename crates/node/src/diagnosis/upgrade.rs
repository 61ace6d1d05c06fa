//! Which validators support the next protocol version.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use handoff_api::{OutdatedValidator, ProtocolStatus, UpgradeProgress, UpgradeStage};
use handoff_engine::ReplicaStatus;
use handoff_types::{
    AccountId, ActivationStage, Amount, Epoch, EpochState, Metadata, ProtocolVersion, PublicKey,
    Threshold, Transport, Validator, VersionRange,
};

use crate::handle::Node;
use crate::profiles::get_metadata;

/// Announcements expire with their epoch. Those of the previous one count here too, so that the
/// progress does not fall to zero until they are repeated.
#[derive(Default)]
pub(super) struct UpgradeMonitor {
    position: (Epoch, ProtocolVersion),
    announced_identities: BTreeSet<PublicKey>,
    previous_identities: BTreeSet<PublicKey>,
}

impl UpgradeMonitor {
    fn follow_state(&mut self, state: &EpochState) {
        let (epoch, version) = (state.get_epoch(), state.get_active_version());
        if self.position != (epoch, version) {
            let is_continued = self.position.1 == version;
            let identities = std::mem::take(&mut self.announced_identities);
            self.previous_identities = if is_continued { identities } else { BTreeSet::new() };
            self.position = (epoch, version);
        }
        self.announced_identities.clone_from(&state.support.announced_identities);
    }

    /// `find_versions` returns what an identity speaks now, if that is known.
    fn measure_progress<'a>(
        &self,
        members: impl IntoIterator<Item = &'a Validator>,
        find_versions: impl Fn(&PublicKey) -> Option<VersionRange>,
        get_metadata: impl Fn(AccountId) -> Metadata,
    ) -> Option<UpgradeProgress> {
        let version = self.position.1.next();
        let (upgraded, mut outdated): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| {
            let identity = &member.keys.identity_key;
            let is_announced = self.announced_identities.contains(identity);
            match find_versions(identity) {
                Some(versions) => {
                    versions.contains(version)
                        && (is_announced || self.previous_identities.contains(identity))
                }
                None => is_announced,
            }
        });
        if upgraded.is_empty() {
            return None;
        }
        outdated.sort_by_key(|member| Reverse(member.stake));
        let [upgraded_stake, outdated_stake] = [&upgraded, &outdated]
            .map(|members| members.iter().map(|member| u128::from(member.stake.0)).sum::<u128>());
        let total_stake = upgraded_stake + outdated_stake;
        let describe_member = |Validator { account, stake, address, .. }: &Validator| {
            let Metadata { name, contact } = get_metadata(*account);
            OutdatedValidator {
                account: *account,
                stake: *stake,
                address: address.clone(),
                name,
                contact,
            }
        };
        Some(UpgradeProgress {
            version,
            release: version.format_first_release(),
            stage: UpgradeStage::Announced,
            upgraded_stake: Amount(upgraded_stake),
            required_stake: Amount(Threshold::FiveSixths.compute_required_stake(total_stake)),
            total_stake: Amount(total_stake),
            outdated_validators: outdated.into_iter().map(describe_member).collect(),
        })
    }

    /// Returns `None` on a node that lacks the chain's version, since its state is then old.
    pub fn update_progress(
        &mut self,
        node: &Node,
        replica: &ReplicaStatus,
    ) -> Option<UpgradeProgress> {
        self.follow_state(&replica.view);
        if replica.version_error.is_some()
            || (self.announced_identities.is_empty() && self.previous_identities.is_empty())
        {
            return None;
        }
        let own_identities = node.latest.identities.borrow().clone();
        let find_versions = |identity: &PublicKey| match own_identities.contains(identity) {
            true => Some(VersionRange::SUPPORTED),
            false => node.network.find_versions(identity),
        };
        let (state, epoch) = (&replica.head_state, replica.view.get_effective_epoch());
        self.measure_progress(state.list_pending_validators(), find_versions, |account| {
            get_metadata(state, epoch, account)
        })
    }
}

impl Node {
    /// `upgrade` is that of the last diagnosis, which may precede a freeze or a switch of `replica`.
    pub(crate) fn describe_protocol(
        &self,
        replica: &ReplicaStatus,
        upgrade: Option<UpgradeProgress>,
    ) -> ProtocolStatus {
        let active_version = replica.view.get_active_version();
        let upgrade = upgrade.filter(|upgrade| upgrade.version > active_version);
        let stage = match replica.view.support.stage {
            ActivationStage::Unselected => UpgradeStage::Announced,
            ActivationStage::Selected => UpgradeStage::Selected,
            ActivationStage::Confirmed(_) => UpgradeStage::Confirmed,
        };
        let signer_versions = self.signer.as_ref().and_then(|signer| signer.get_status().versions);
        ProtocolStatus {
            active_version,
            newest_version: VersionRange::SUPPORTED.newest,
            signer_newest_version: signer_versions.map(|versions| versions.newest),
            required_version: replica.version_error.map(|error| error.required),
            upgrade: upgrade.map(|upgrade| UpgradeProgress { stage, ..upgrade }),
        }
    }
}

/// Warns once more than a third of the stake has a version that this node or its signer lacks, which
/// no Byzantine minority can cause.
pub(crate) fn describe_needed_upgrade(protocol: &ProtocolStatus) -> Option<String> {
    let upgrade = protocol.upgrade.as_ref()?;
    let UpgradeProgress { version, release, upgraded_stake, total_stake, .. } = upgrade;
    let subject = match protocol.signer_newest_version {
        _ if upgraded_stake.0 < Threshold::OneThird.compute_required_stake(total_stake.0) => {
            return None;
        }
        _ if protocol.newest_version < *version => "this node",
        Some(signer_version) if signer_version < *version => "this node's signer",
        _ => return None,
    };
    let percent = 100.0 * upgrade.get_upgraded_fraction();
    Some(format!(
        "{percent:.1}% of the stake supports protocol version {version}, which activates at 83.3%: \
         install release {release} on {subject}, which cannot follow the chain after that"
    ))
}

#[cfg(test)]
mod tests {
    use handoff_signer::OnlineKeys;
    use handoff_types::Stake;

    use super::*;

    #[test]
    fn a_validator_counts_as_upgraded_by_its_announcement_unless_its_handshake_refutes_it() {
        // Each row has a stake, the announcements of this epoch and the previous one, and a handshake.
        let rows = [
            (1, true, false, None),
            (2, true, false, Some(6)),
            (4, false, true, Some(6)),
            (8, true, true, Some(5)),
            (16, false, true, None),
            (29, false, false, Some(6)),
        ];
        let members = rows.map(|(stake, ..)| {
            let keys = OnlineKeys::from_seed(&[stake; 32]).public;
            Validator {
                account: keys.identity_key,
                stake: Stake(stake.into()),
                keys,
                address: String::new(),
            }
        });
        let mut monitor =
            UpgradeMonitor { position: (Epoch(1), ProtocolVersion(5)), ..Default::default() };
        let find_versions = |identity: &PublicKey| {
            let index = members.iter().position(|member| member.account == *identity)?;
            Some(VersionRange::ending_at(ProtocolVersion(rows[index].3?)))
        };
        let get_metadata =
            |account: AccountId| Metadata { name: String::new(), contact: account.to_string() };
        assert_eq!(monitor.measure_progress(&members, find_versions, get_metadata), None);
        for (member, (_, is_announced, was_announced, _)) in members.iter().zip(rows) {
            monitor.announced_identities.extend(is_announced.then_some(member.account));
            monitor.previous_identities.extend(was_announced.then_some(member.account));
        }
        let progress = monitor.measure_progress(&members, find_versions, get_metadata).unwrap();
        let largest = &progress.outdated_validators[0];
        assert_eq!(largest.contact, largest.account.to_string());
        let outdated = progress.outdated_validators.iter().map(|validator| validator.stake.0);
        assert_eq!(Vec::from_iter(outdated), [29, 16, 8]);
        assert_eq!((progress.upgraded_stake, progress.required_stake), (Amount(7), Amount(50)));

        let describe_stake = |stake, newest, signer_newest: Option<u8>| {
            describe_needed_upgrade(&ProtocolStatus {
                newest_version: ProtocolVersion(newest),
                signer_newest_version: signer_newest.map(ProtocolVersion),
                upgrade: Some(UpgradeProgress {
                    upgraded_stake: Amount(stake),
                    ..progress.clone()
                }),
                ..Default::default()
            })
        };
        assert_eq!([describe_stake(20, 5, None), describe_stake(21, 6, Some(6))], [None, None]);
        assert!(describe_stake(21, 5, None).unwrap().contains("release 0.6.0 on this node,"));
        assert!(describe_stake(21, 6, Some(5)).unwrap().contains("on this node's signer"));
    }
}
