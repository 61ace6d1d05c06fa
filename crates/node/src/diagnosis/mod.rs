//! Whether the chain has stopped or the handoff is late, and which validators are missing.
//!
//! The inputs are the connections, the [`Activity`] that each peer reports, the evidence of votes
//! and local state. The diagnosis also works on a stopped chain. Nothing in consensus depends on it.

mod suspension;
mod upgrade;
mod warnings;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use handoff_api::{
    AbsenceReason, DiskUsage, HandoffGate, LateHandoff, MissingValidator, Suspension,
    UpgradeProgress,
};
use handoff_engine::{RecoveryState, ReplicaStatus};
use handoff_network::{Activity, Presence};
use handoff_remote_signer::RemoteSigner;
use handoff_types::{
    AccountId, Amount, Epoch, Metadata, PublicKey, Threshold, Time, Validator, ValidatorSet,
};

use crate::handle::Node;
use crate::profiles::get_metadata;
use crate::resources::Usage;
use suspension::{SuspensionLog, describe_suspension, find_own_suspension};
use upgrade::UpgradeMonitor;
pub(crate) use upgrade::describe_needed_upgrade;
use warnings::{
    WarningKind, describe_foreign_keys, describe_unreachable_address, list_history_warnings,
    list_signing_warnings, list_warnings,
};

/// The shortest time without a commit that counts as a stop. It also applies after a start.
pub(crate) const MIN_STOP_DURATION: Duration = Duration::from_secs(3);
const LATE_HANDOFF_DELAY_MS: u64 = 10_000;
/// A node that commits and has no warning examines its peers only this often.
const QUIET_INTERVAL: Duration = Duration::from_millis(500);
const LOG_INTERVAL: Duration = Duration::from_secs(60);
const MAX_LOGGED_VALIDATORS: usize = 20;

/// [`handoff_api::Status`] documents these fields.
#[derive(Clone, Default)]
pub(crate) struct Diagnosis {
    /// The epoch whose set the other fields describe.
    pub epoch: Epoch,
    pub warnings: Vec<String>,
    pub chain_stopped_for_ms: Option<u64>,
    pub missing_validators: Vec<MissingValidator>,
    pub missing_stake: Amount,
    pub unconfirmed_validators: Vec<AccountId>,
    /// The validators that are connected but report no activity, as a relayed peer does.
    pub unreported_validators: Vec<AccountId>,
    pub total_stake: Amount,
    pub late_handoff: Option<LateHandoff>,
    pub disk: Option<DiskUsage>,
    pub is_address_unreachable: bool,
    pub has_foreign_next_keys: bool,
    pub upgrade: Option<UpgradeProgress>,
    pub suspension: Option<Suspension>,
}

/// Whether a peer advertises blocks that do not arrive by themselves.
pub(crate) fn is_catching_up(replica: &ReplicaStatus) -> bool {
    replica.peer_height > replica.head.height.next().next()
}

fn get_own_activity(node: &Node, replica: &ReplicaStatus, lacks_votes: bool) -> Activity {
    match replica.recovery {
        _ if replica.version_error.is_some() => Activity::Outdated,
        _ if node.latest.findings.borrow().stalled_component.is_some() => Activity::Stalled,
        RecoveryState::Recovered if lacks_votes => Activity::NotVoting,
        _ if replica.is_current => Activity::Committing,
        _ if is_catching_up(replica) => Activity::CatchingUp,
        RecoveryState::AwaitingNonceOrQuorum => Activity::Recovering,
        RecoveryState::AwaitingNonceOrConfirmation => Activity::AwaitingConfirmation,
        RecoveryState::AwaitingNonce => Activity::AwaitingNonce,
        RecoveryState::Recovered => Activity::Waiting,
    }
}

/// Whether the node's sets and handoff may have ended long ago.
fn has_old_state(activity: Activity) -> bool {
    matches!(activity, Activity::CatchingUp | Activity::Outdated)
}

fn find_absence_reason(presence: Presence) -> Option<AbsenceReason> {
    match presence {
        Presence::Unreachable => Some(AbsenceReason::Unreachable),
        Presence::Silent => Some(AbsenceReason::Silent),
        Presence::Connected(activity) => match activity? {
            Activity::Committing | Activity::Waiting => None,
            Activity::Recovering => Some(AbsenceReason::Recovering),
            Activity::AwaitingConfirmation => Some(AbsenceReason::AwaitingConfirmation),
            Activity::AwaitingNonce => Some(AbsenceReason::AwaitingNonce),
            Activity::CatchingUp => Some(AbsenceReason::CatchingUp),
            Activity::Outdated => Some(AbsenceReason::Outdated),
            Activity::Stalled => Some(AbsenceReason::Stalled),
            Activity::NotVoting => Some(AbsenceReason::NotVoting),
        },
    }
}

fn sum_stake<'a>(validators: impl IntoIterator<Item = &'a MissingValidator>) -> Amount {
    Amount(validators.into_iter().map(|validator| u128::from(validator.stake.0)).sum())
}

/// An observer has no relays and nobody dials it, so it misses validators that vote. While it
/// commits, it therefore omits each that most of the stake connected to it does not miss.
fn apply_peer_reports(
    node: &Node,
    set: &ValidatorSet,
    presences: &mut HashMap<PublicKey, Presence>,
) {
    let (unreachable, connected): (Vec<_>, Vec<_>) = (set.get_members().iter())
        .partition(|member| presences[&member.keys.identity_key] == Presence::Unreachable);
    if unreachable.is_empty() {
        return;
    }
    let get_report = |member: &Validator| {
        (
            u128::from(member.stake.0),
            node.network.find_missing_validators(&member.keys.identity_key),
        )
    };
    let reports: Vec<_> = connected.into_iter().map(get_report).collect();
    let connected_stake: u128 = reports.iter().map(|(stake, _)| stake).sum();
    for identity in unreachable.into_iter().map(|member| member.keys.identity_key) {
        let refutations = (reports.iter())
            .filter(|(_, missing)| missing.as_ref().is_some_and(|list| !list.contains(&identity)));
        let refuting_stake: u128 = refutations.map(|(stake, _)| stake).sum();
        // Behind another observer, a node knows only that a quorum runs.
        if reports.is_empty() || 2 * refuting_stake > connected_stake {
            presences.insert(identity, Presence::Connected(Some(Activity::Committing)));
        }
    }
}

/// The inputs of one diagnosis.
struct Observation<'a> {
    node: &'a Node,
    replica: &'a ReplicaStatus,
    now: Time,
    loaded_at: Duration,
    own_activity: Activity,
    /// Of the current and the next set.
    presences: HashMap<PublicKey, Presence>,
    missing_since: &'a HashMap<PublicKey, Duration>,
}

impl Observation<'_> {
    /// Lists the absent members of the `set` of `epoch`, and those for which `get_pending_ms` returns a duration.
    fn list_missing_validators(
        &self,
        (epoch, set): (Epoch, &ValidatorSet),
        get_pending_ms: impl Fn(&AccountId) -> Option<u64>,
    ) -> Vec<MissingValidator> {
        let describe_member = |Validator { account, stake, address, keys, .. }: &Validator| {
            let (reason, missing_for_ms) =
                match find_absence_reason(self.presences[&keys.identity_key]) {
                    Some(reason) => {
                        let since = self.missing_since[&keys.identity_key];
                        (reason, self.now.monotonic.saturating_sub(since).as_millis() as u64)
                    }
                    None => (AbsenceReason::StepPending, get_pending_ms(account)?),
                };
            let (account, stake, address) = (*account, *stake, address.clone());
            let refusal = (reason == AbsenceReason::Unreachable)
                .then(|| self.node.network.get_refusal(&keys.identity_key))
                .flatten();
            let Metadata { name, contact } = get_metadata(&self.replica.head_state, epoch, account);
            Some(MissingValidator {
                account,
                stake,
                address,
                name,
                contact,
                reason,
                missing_for_ms,
                refusal,
            })
        };
        let mut missing: Vec<_> = set.get_members().iter().filter_map(describe_member).collect();
        missing.sort_by_key(|validator| Reverse(validator.stake));
        missing
    }

    fn measure_chain_stop_ms(&self) -> Option<u64> {
        let Self { replica, now, .. } = *self;
        let set = replica.view.get_validators();
        let committing_members = set.get_members().iter().filter(|member| {
            self.presences[&member.keys.identity_key]
                == Presence::Connected(Some(Activity::Committing))
        });
        let committing_stake: u128 =
            committing_members.map(|member| u128::from(member.stake.0)).sum();
        let idle_duration =
            now.monotonic.saturating_sub(replica.last_commit_at.unwrap_or(self.loaded_at));
        if matches!(
            self.own_activity,
            Activity::Committing | Activity::CatchingUp | Activity::Outdated
        ) || idle_duration < MIN_STOP_DURATION
            || committing_stake >= set.get_required_stake(Threshold::OneThird)
        {
            return None;
        }
        // The last block may be older than this process. Before the first, its timestamp is 0.
        let block_timestamp_ms = Some(replica.head.timestamp_ms).filter(|ms| *ms > 0);
        let block_age_ms = block_timestamp_ms.map_or(0, |ms| now.wall_ms.saturating_sub(ms));
        Some(block_age_ms.max(idle_duration.as_millis() as u64))
    }

    fn find_late_handoff(&self) -> Option<LateHandoff> {
        let Self { node, replica, now, .. } = *self;
        let state = &replica.view;
        let now_ms = now.wall_ms.max(replica.head.timestamp_ms);
        let delay_ms = now_ms.saturating_sub(state.summary.freeze_timestamp_ms?);
        if delay_ms < LATE_HANDOFF_DELAY_MS || has_old_state(self.own_activity) {
            return None;
        }
        let dkg = node.latest.dkg_status.borrow().clone();
        let gate = HandoffGate::from_status(&dkg, state.get_epoch(), true);
        let current = (state.get_epoch(), state.get_validators());
        let next = state.get_next_validators().map(|set| (state.get_epoch().next(), set));
        let ((epoch, set), pending_accounts) = match gate {
            HandoffGate::Dealings => (current, dkg.missing_dealers),
            HandoffGate::Readiness => (next?, dkg.not_ready),
            HandoffGate::TranscriptCommit if !dkg.awaiting_connections.is_empty() => {
                (next?, dkg.awaiting_connections)
            }
            HandoffGate::Endorsement => (current, dkg.missing_endorsers),
            _ => (current, Vec::new()),
        };
        // The lists of the DKG are in the order of their set, which is by account.
        let missing_validators = self.list_missing_validators((epoch, set), |account| {
            pending_accounts.binary_search(account).ok().map(|_| delay_ms)
        });
        Some(LateHandoff {
            delay_ms,
            waiting_for: gate.get_description().into(),
            missing_stake: sum_stake(&missing_validators),
            missing_validators,
            total_stake: Amount(set.get_total_stake()),
        })
    }
}

#[derive(Default)]
pub(crate) struct DiagnosisMonitor {
    /// The monotonic time of the first diagnosis. Before it, the node was loading its state.
    loaded_at: Option<Duration>,
    /// The monotonic time at which each absent identity was first observed to be absent.
    missing_since: HashMap<PublicKey, Duration>,
    /// The monotonic time from which this node has been a current validator.
    voter_since: Option<Duration>,
    upgrades: UpgradeMonitor,
    suspensions: SuspensionLog,
    logged_kinds: Vec<WarningKind>,
    logged_at: Duration,
    next_update_at: Duration,
}

impl DiagnosisMonitor {
    /// Whether this node is a validator that does not vote, or could not if the chain needed it.
    fn detect_missing_votes(
        &mut self,
        node: &Node,
        replica: &ReplicaStatus,
        now: Duration,
    ) -> bool {
        let is_voter = replica.is_current && replica.own_index.is_some();
        self.voter_since = is_voter.then(|| self.voter_since.unwrap_or(now));
        let signer = node.signer.as_ref().map(RemoteSigner::get_status);
        if signer.as_ref().is_some_and(|signer| !signer.is_connected || signer.is_refusing) {
            return replica.own_index.is_some();
        }
        let started_at = node.clock.started_at;
        let signed_at = signer.map(|signer| signer.signed_at.unwrap_or(started_at) - started_at);
        self.voter_since.zip(replica.last_commit_at).is_some_and(|(start, end)| {
            node.latest.vote_times.borrow().lacks_own_votes(start..end, signed_at)
        })
    }

    /// Publishes this node's activity to its peers, and the diagnosis to the HTTP layer.
    pub(crate) fn update_diagnosis(&mut self, node: &Node, replica: &ReplicaStatus) {
        let now = node.get_time();
        let loaded_at = *self.loaded_at.get_or_insert(now.monotonic);
        let running_duration = now.monotonic - loaded_at;
        let lacks_votes = self.detect_missing_votes(node, replica, now.monotonic);
        let own_activity = get_own_activity(node, replica, lacks_votes);
        node.network.set_activity(own_activity);
        let is_quiet = own_activity == Activity::Committing
            && self.logged_kinds.iter().all(|kind| {
                matches!(
                    kind,
                    WarningKind::ScarceResource
                        | WarningKind::NeededUpgrade
                        | WarningKind::Suspension
                )
            })
            && node.latest.diagnosis.borrow().epoch == replica.view.get_epoch();
        if is_quiet && now.monotonic < self.next_update_at {
            return;
        }
        self.next_update_at =
            now.monotonic + if is_quiet { QUIET_INTERVAL } else { Duration::ZERO };
        let (state, own_identities) = (&replica.view, node.latest.identities.borrow().clone());
        let set = state.get_validators();
        let own_identity = replica.own_index.map(|index| set[index].keys.identity_key);
        let get_presence =
            |identity| match own_identities.contains(&identity) || own_identity == Some(identity) {
                true => (identity, Presence::Connected(Some(own_activity))),
                false => (identity, node.network.get_presence(&identity)),
            };
        let sets = [set].into_iter().chain(state.get_next_validators());
        let mut presences: HashMap<_, _> =
            sets.flat_map(|set| set.iter_identities()).map(get_presence).collect();
        if replica.is_current && replica.own_index.is_none() {
            apply_peer_reports(node, set, &mut presences);
        }
        let unreported_validators = (set.get_members().iter())
            .filter(|member| presences[&member.keys.identity_key] == Presence::Connected(None))
            .map(|member| member.account)
            .collect();
        let (votes, mut unconfirmed_validators) =
            (node.latest.vote_times.borrow().clone(), Vec::new());
        // A process reports one activity for all of its keys, but votes with the first in the set.
        let find_voting_identity = |identity: &PublicKey| match node.network.find_peer(identity) {
            Some(peer) => {
                peer.get_identities().iter().copied().find(|key| set.find_identity(key).is_some())
            }
            None => own_identity.filter(|_| own_identities.contains(identity)),
        };
        let expects_votes = !has_old_state(own_activity) && running_duration >= MIN_STOP_DURATION;
        for member in set.get_members().iter().filter(|_| expects_votes) {
            let identity = member.keys.identity_key;
            match presences[&identity] {
                _ if votes.is_certified(&member.account, now.monotonic) => {}
                // A relayed peer reports no activity, so only a certificate can show that it votes.
                Presence::Connected(None) => {
                    presences.insert(identity, Presence::Connected(Some(Activity::NotVoting)));
                }
                presence if find_absence_reason(presence).is_some() => {}
                _ if find_voting_identity(&identity).is_some_and(|voter| voter != identity) => {
                    presences.insert(identity, Presence::Connected(Some(Activity::NotVoting)));
                }
                _ if !replica.is_current => {}
                _ => unconfirmed_validators.push(member.account),
            }
        }
        let absent =
            presences.iter().filter(|(_, presence)| find_absence_reason(**presence).is_some());
        self.missing_since = absent
            .map(|(key, _)| (*key, self.missing_since.get(key).copied().unwrap_or(now.monotonic)))
            .collect();

        let missing_since = &self.missing_since;
        let observation =
            Observation { node, replica, now, loaded_at, own_activity, presences, missing_since };
        let missing_validators =
            observation.list_missing_validators((state.get_epoch(), set), |_| None);
        let address_warning = describe_unreachable_address(node, replica, &own_identities)
            .filter(|_| !has_old_state(own_activity));
        let recorded_account =
            (node.latest.findings.borrow().validator.as_ref()).map(|record| record.account);
        let recorded_account = recorded_account.filter(|_| !node.is_standby());
        let key_warning = describe_foreign_keys(replica, &own_identities, recorded_account)
            .filter(|_| !has_old_state(own_activity));
        let mut diagnosis = Diagnosis {
            has_foreign_next_keys: key_warning.is_some(),
            is_address_unreachable: address_warning.is_some(),
            epoch: state.get_epoch(),
            warnings: Vec::new(),
            unreported_validators,
            chain_stopped_for_ms: observation.measure_chain_stop_ms(),
            missing_stake: sum_stake(&missing_validators),
            missing_validators,
            unconfirmed_validators,
            total_stake: Amount(set.get_total_stake()),
            late_handoff: observation.find_late_handoff(),
            upgrade: self.upgrades.update_progress(node, replica),
            suspension: find_own_suspension(&replica.head_state, &own_identities, recorded_account)
                .filter(|_| !has_old_state(own_activity)),
            disk: node.latest.findings.borrow().disk_usage,
        };
        // A node that has just started is still connecting, and one that lags has an old set.
        let is_informed = !has_old_state(own_activity)
            && running_duration >= MIN_STOP_DURATION
            && node.network.find_duplicate_process().is_none_or(|other| !other.has_priority);
        node.network.set_missing_validators((is_informed && own_identity.is_some()).then(|| {
            let absent = set.iter_identities().filter(|key| self.missing_since.contains_key(key));
            absent.collect()
        }));
        let mut warnings = list_warnings(&diagnosis);
        warnings.retain(|(kind, _)| is_informed || *kind == WarningKind::FillingDisk);
        let unproven = node.storage.history.list_unproven();
        warnings.extend(list_history_warnings(&node.latest.sync_status.borrow(), &unproven));
        warnings.extend(list_signing_warnings(node, own_activity));
        warnings.extend(address_warning.map(|message| (WarningKind::UnreachableAddress, message)));
        self.suspensions.log_suspensions(&replica.head_state);
        let suspension_warning = diagnosis.suspension.map(describe_suspension);
        warnings.extend(suspension_warning.map(|message| (WarningKind::Suspension, message)));
        warnings.extend(key_warning.map(|message| (WarningKind::ForeignKeys, message)));
        let protocol = node.describe_protocol(replica, diagnosis.upgrade.clone());
        let upgrade_warning = (replica
            .version_error
            .map(|error| (WarningKind::OutdatedProgram, error.to_string())))
        .or_else(|| Some((WarningKind::NeededUpgrade, describe_needed_upgrade(&protocol)?)));
        warnings.extend(upgrade_warning);
        let resources = node.latest.resources.borrow().clone();
        let shortages = resources.iter().filter_map(Usage::describe_shortage);
        warnings.extend(shortages.map(|message| (WarningKind::ScarceResource, message)));
        self.log_warnings(&warnings, &diagnosis, now.monotonic);
        diagnosis.warnings = warnings.into_iter().map(|(_, message)| message).collect();
        node.latest.diagnosis.send_replace(diagnosis);
    }

    fn log_warnings(
        &mut self,
        warnings: &[(WarningKind, String)],
        diagnosis: &Diagnosis,
        now: Duration,
    ) {
        let kinds: Vec<_> = warnings.iter().map(|(kind, _)| *kind).collect();
        let has_changed = kinds != self.logged_kinds;
        if !has_changed && now < self.logged_at + LOG_INTERVAL {
            return;
        }
        if has_changed && kinds.is_empty() {
            tracing::info!("every warning has ended");
        }
        for (kind, message) in warnings {
            let validators = match (kind, &diagnosis.late_handoff) {
                (WarningKind::LateHandoff, Some(late)) => &late.missing_validators,
                (WarningKind::StoppedChain | WarningKind::MissingStake, _) => {
                    &diagnosis.missing_validators
                }
                _ => &[][..],
            };
            tracing::warn!("{message}");
            // At a launch, the other validators are still starting.
            let max_count = if now < LOG_INTERVAL { 0 } else { MAX_LOGGED_VALIDATORS };
            for validator in validators.iter().take(max_count) {
                let (account, stake, reason) =
                    (validator.account, validator.stake.0, validator.reason.get_name());
                let [name, contact] = [&validator.name, &validator.contact]
                    .map(|text| Some(text.as_str()).filter(|text| !text.is_empty()));
                tracing::warn!(%account, stake, address = validator.address, reason, name, contact, "missing validator");
            }
        }
        (self.logged_kinds, self.logged_at) = (kinds, now);
    }
}
