//! The warnings of the status and the log.

use std::ops::Range;

use handoff_api::{AbsenceReason, DiskUsage, MissingValidator};
use handoff_engine::{MemberIdentity, ReplicaStatus};
use handoff_network::{Activity, DuplicateProcess};
use handoff_sync::SyncStatus;
use handoff_types::{AccountId, Amount, PublicKey, Validator};

use super::{Diagnosis, sum_stake};
use crate::disk_usage::is_disk_filling;
use crate::handle::Node;

/// The warning begins at a sixth of the stake, which is half of what stops the chain.
const MISSING_STAKE_WARNING_DIVISOR: u128 = 6;
/// A warning names at most this many validators.
const MAX_NAMED_VALIDATORS: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WarningKind {
    StoppedChain,
    AwaitingConfirmation,
    NoWitness,
    MissingStake,
    RefusedHandshake,
    LateHandoff,
    FillingDisk,
    SuspendedPruning,
    PermanentGap,
    FailingStore,
    DamagedStore,
    NoOwnVotes,
    DuplicateProcess,
    UnreachableAddress,
    ForeignKeys,
    ScarceResource,
    NeededUpgrade,
    OutdatedProgram,
    Suspension,
}

fn format_duration(duration_ms: u64) -> String {
    match duration_ms / 1000 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds => format!("{} h", seconds / 3600),
    }
}

fn describe_absence(validators: &[MissingValidator], total_stake: Amount) -> String {
    let (stake, total_stake) = (sum_stake(validators).0, total_stake.0);
    let percent = 100.0 * stake as f64 / total_stake as f64;
    let subject = match validators.len() {
        0 => return "no validator is known to be missing".into(),
        1 => "1 validator is".into(),
        count => format!("{count} validators are"),
    };
    format!("{subject} missing, with {percent:.1}% of the stake ({stake} of {total_stake})")
}

/// Names the largest validators that have metadata. Their text is quoted and escaped, so that it cannot
/// pass for a part of the warning.
fn describe_contacts(validators: &[MissingValidator]) -> String {
    let describe_validator = |validator: &MissingValidator| match (
        validator.name.as_str(),
        validator.contact.as_str(),
    ) {
        ("", "") => None,
        (text, "") | ("", text) => Some(format!("{text:?}")),
        (name, contact) => Some(format!("{name:?} at {contact:?}")),
    };
    let contacts = validators.iter().filter_map(describe_validator).take(MAX_NAMED_VALIDATORS);
    match Vec::from_iter(contacts).join(", ") {
        text if text.is_empty() => text,
        text => format!(", so contact {text}"),
    }
}

fn describe_disk(usage: &DiskUsage) -> String {
    let [available, total] =
        [usage.available_bytes, usage.total_bytes].map(|bytes| bytes as f64 / 1e9);
    let forecast = usage.full_in_ms.map(|ms| format!(", and is full in {}", format_duration(ms)));
    format!(
        "the data directory's disk has {available:.1} of {total:.1} GB left{}: enlarge it or set \
         retained_log_entries",
        forecast.unwrap_or_default()
    )
}

impl Diagnosis {
    fn iter_awaiting_confirmation(&self) -> impl Iterator<Item = &MissingValidator> {
        let validators = self.missing_validators.iter();
        validators.filter(|validator| validator.reason == AbsenceReason::AwaitingConfirmation)
    }

    /// Whether the chain has stopped, a validator awaits a confirmation, and the validators that can
    /// resume by themselves are no quorum.
    pub(crate) fn lacks_confirmations(&self) -> bool {
        let validators = self.missing_validators.iter();
        let unable = validators.filter(|validator| validator.reason != AbsenceReason::Recovering);
        self.chain_stopped_for_ms.is_some()
            && self.iter_awaiting_confirmation().next().is_some()
            && sum_stake(unable).0 * 3 >= self.total_stake.0
    }

    fn describe_confirmations(&self) -> Option<String> {
        let mut validators =
            self.iter_awaiting_confirmation().filter(|_| self.lacks_confirmations());
        let mut names: Vec<_> = (validators.by_ref().take(MAX_NAMED_VALIDATORS))
            .map(|validator| validator.address.clone())
            .collect();
        names.extend(
            Some(validators.count())
                .filter(|count| *count > 0)
                .map(|count| format!("{count} more")),
        );
        (!names.is_empty()).then(|| {
            format!(
                "these validators wait for `handoff confirm-intact`: {}. Each operator runs it on the \
                 node's machine, unless the data directory may be a restored copy or its key has \
                 run elsewhere since",
                names.join(", ")
            )
        })
    }

    pub(crate) fn describe_chain_stop(&self) -> Option<String> {
        let duration = format_duration(self.chain_stopped_for_ms?);
        let (restarted, absent): (Vec<_>, Vec<_>) = (self.missing_validators.iter().cloned())
            .partition(|validator| {
                matches!(
                    validator.reason,
                    AbsenceReason::Recovering | AbsenceReason::AwaitingConfirmation
                )
            });
        let (absent_stake, total_stake) = (sum_stake(&absent).0, self.total_stake.0);
        // The validators that are silent to this node may be a quorum by themselves.
        let is_isolated = absent_stake * 3 > total_stake * 2;
        let alternative = if is_isolated { ", or this node is cut off from it" } else { "" };
        let absence = describe_absence(&absent, self.total_stake);
        let mut text = format!("the chain has been stopped for {duration}{alternative}: {absence}");
        let awaiting =
            absent.iter().filter(|validator| validator.reason == AbsenceReason::AwaitingNonce);
        if sum_stake(awaiting).0 * 3 >= total_stake {
            text += ". A third or more awaits a nonce, so no restart helps: \
                     see \"Recover a stopped chain\" in the runbook";
        } else if self.lacks_confirmations() {
            let percent =
                100.0 * sum_stake(self.iter_awaiting_confirmation()).0 as f64 / total_stake as f64;
            text += &format!(
                ". Validators with {percent:.1}% have restarted without a witness, and wait for \
                 `handoff confirm-intact`"
            );
        } else if !restarted.is_empty() && absent_stake * 3 < total_stake {
            let percent = 100.0 * sum_stake(&restarted).0 as f64 / total_stake as f64;
            text += &format!(
                ". The validators that have restarted hold {percent:.1}%, and resume after \
                 waiting up to 30 s for the others, unless they log that their recovery plan lacks \
                 attestations or that their journals have lost writes"
            );
        }
        Some(text)
    }
}

pub(super) fn list_warnings(diagnosis: &Diagnosis) -> Vec<(WarningKind, String)> {
    let Diagnosis { missing_validators, missing_stake, total_stake, .. } = diagnosis;
    let mut warnings = Vec::new();
    if let Some(message) = diagnosis.describe_chain_stop() {
        warnings.push((WarningKind::StoppedChain, message));
    } else if missing_stake.0 * MISSING_STAKE_WARNING_DIVISOR >= total_stake.0 {
        let absence = describe_absence(missing_validators, *total_stake);
        let message = format!("{absence}, and the chain stops at a third");
        warnings.push((WarningKind::MissingStake, message));
    }
    let confirmations = diagnosis.describe_confirmations();
    warnings.extend(confirmations.map(|message| (WarningKind::AwaitingConfirmation, message)));
    let mut refusals = missing_validators
        .iter()
        .filter_map(|validator| Some((&validator.address, validator.refusal.as_ref()?)));
    if let Some((address, cause)) = refusals.next() {
        let count = 1 + refusals.count();
        let message =
            format!("the handshake fails with {count} of the validators, as at {address}: {cause}");
        warnings.push((WarningKind::RefusedHandshake, message));
    }
    if let Some(late) = &diagnosis.late_handoff {
        let step = late.waiting_for.split(':').next().unwrap_or_default();
        let message = format!(
            "the handoff is late, and still waits for {step}, {} after the freeze: {}{}",
            format_duration(late.delay_ms),
            describe_absence(&late.missing_validators, late.total_stake),
            describe_contacts(&late.missing_validators)
        );
        warnings.push((WarningKind::LateHandoff, message));
    }
    let filling_disk = diagnosis.disk.as_ref().filter(|usage| is_disk_filling(usage));
    warnings.extend(filling_disk.map(|usage| (WarningKind::FillingDisk, describe_disk(usage))));
    warnings
}

pub(super) fn list_signing_warnings(
    node: &Node,
    own_activity: Activity,
) -> Vec<(WarningKind, String)> {
    let mut warnings = Vec::new();
    if let Some(DuplicateProcess { identity_key, ip_address, has_priority }) =
        node.network.find_duplicate_validator(node.get_replica_status().view.get_validators())
    {
        let disabled = if has_priority { "this one" } else { "that one" };
        let message = format!(
            "another process, at {ip_address}, runs the same identity key {identity_key}, so \
             {disabled} signs nothing: stop it"
        );
        warnings.push((WarningKind::DuplicateProcess, message));
    }
    if let Some(error) = node.witnesses.get_write_error()
        && node.get_replica_status().own_index.is_some()
    {
        let message = format!(
            "{error}. After a restart of a stopped chain, this validator needs `handoff \
             confirm-intact`: set witness_directory to a private directory on a tmpfs"
        );
        warnings.push((WarningKind::NoWitness, message));
    }
    if own_activity == Activity::NotVoting {
        let message = "this validator signs no votes: unless it restarted during the leader's \
                       term, check its signer, its clock and its disk";
        warnings.push((WarningKind::NoOwnVotes, message.into()));
    }
    warnings
}

/// Examines the address that is in effect, or that of a joiner. A validator may move to its next
/// address at any time before the switch.
pub(super) fn describe_unreachable_address(
    node: &Node,
    replica: &ReplicaStatus,
    own_identities: &[PublicKey],
) -> Option<String> {
    let mut sets =
        [replica.view.get_validators()].into_iter().chain(replica.view.get_next_validators());
    let Validator { keys, address, .. } = sets.find_map(|set| {
        own_identities.iter().find_map(|identity| Some(&set[set.find_identity(identity)?]))
    })?;
    let error = node.network.find_address_error(keys.identity_key, address)?;
    Some(format!(
        "neither this node nor a peer has reached this validator at its address {address}: \
         {error}. Open that port, or send `handoff validator set-address`"
    ))
}

/// Reports a rotation of this node's validator to keys that it lacks, while the owner can still undo it.
/// `recorded_account` identifies a validator outside the current set, such as a suspended one.
pub(super) fn describe_foreign_keys(
    replica: &ReplicaStatus,
    own_identities: &[PublicKey],
    recorded_account: Option<AccountId>,
) -> Option<String> {
    let set = replica.view.get_validators();
    let (account, voting_key) = match replica.own_index {
        Some(index) => (set[index].account, Some(set[index].keys.identity_key)),
        None => (recorded_account.filter(|account| set.find_account(account).is_none())?, None),
    };
    let is_own = |key: &PublicKey| Some(*key) == voting_key || own_identities.contains(key);
    let find_foreign_key = |members: &[MemberIdentity]| {
        let member = members.iter().find(|member| member.account == account)?;
        // After a change of owner, the account may have joined with another validator.
        (!members.iter().any(|member| is_own(&member.identity_key))).then_some(member.identity_key)
    };
    let frozen = replica.view.get_next_validators().into_iter().flat_map(|set| set.get_members());
    let identity_key = find_foreign_key(&Vec::from_iter(frozen.map(MemberIdentity::from)))
        .or_else(|| find_foreign_key(&replica.registered_members))?;
    Some(format!(
        "this validator is rotating to identity key {identity_key}, which this node lacks. Unless \
         you are replacing this node, read `handoff entries {account}`, and revoke the key that sent it"
    ))
}

/// `unproven` are the positions that the history withholds.
pub(super) fn list_history_warnings(
    sync: &SyncStatus,
    unproven: &[Range<u64>],
) -> Vec<(WarningKind, String)> {
    let gap_warning = sync.permanent_gaps.first().map(|first| {
        let mut message = format!(
            "the log has a permanent gap: no reachable peer holds {} of its entries, beginning at \
             position {}; add a node that holds them to `seeds`",
            sync.count_lost_entries(),
            first.start
        );
        if let Some(first) = unproven.first() {
            message += &format!(
                ". Until then, this node withholds {} earlier positions that it cannot prove, \
                 beginning at {}",
                unproven.iter().map(|range| range.end - range.start).sum::<u64>(),
                first.start
            );
        }
        (WarningKind::PermanentGap, message)
    });
    let pruning_warning =
        sync.pruning_error.clone().map(|error| (WarningKind::SuspendedPruning, error));
    let mut warnings: Vec<_> = gap_warning.into_iter().chain(pruning_warning).collect();
    for store in &sync.stores {
        warnings.extend(store.error.clone().map(|error| (WarningKind::FailingStore, error)));
        warnings.extend(store.damaged_positions.first().map(|first| {
            let message = format!(
                "the store {} has missing or altered objects that this node cannot repair, for {} \
                 entries beginning at position {}; add the store to a node that holds them",
                store.name,
                store.count_damaged_entries(),
                first.start
            );
            (WarningKind::DamagedStore, message)
        }));
    }
    warnings
}
