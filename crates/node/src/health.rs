//! The faults of a node that its replica cannot see, and the threads that look for them.
//!
//! The replica knows only whether it commits. Readiness also requires usable keys and a disk that
//! makes progress, and the replica's own report counts only while it is recent.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use handoff_api::{AbsenceReason, DiskUsage};
use handoff_engine::{Freshness, MemberIdentity, ReplicaInput, ReplicaStatus};
use handoff_network::DuplicateProcess;
use handoff_staking::Staking;
use handoff_storage::{StorageError, ValidatorRecord};
use handoff_types::{AccountId, ClockFault, PublicKey, Transport, Validator, ValidatorIndex};

use crate::NodeHandle;
use crate::diagnosis::DiagnosisMonitor;
use crate::disk_usage::DiskMonitor;
use crate::files::is_run_confirmed;
use crate::handle::Node;
use crate::mailbox::Mailbox;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long the replica, the journal or the history may make no progress on its work.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HealthFault {
    #[error("the key file is unusable, so this node runs on the keys that it read before: {0}")]
    KeyFile(String),
    #[error("the remote signer needs attention: {0}")]
    Signer(String),
    #[error(
        "this node ran validator {account}, which is still in the set, but its identity key \
         {identity_key} is neither in the key file nor on a connected peer"
    )]
    MissingKey { account: AccountId, identity_key: PublicKey },
    #[error(
        "another process, at {}, runs the same identity key {}, so this one signs nothing with \
         that key: stop it, or stop the other and restart it",
        .0.ip_address, .0.identity_key
    )]
    DuplicateProcess(DuplicateProcess),
    #[error("this validator cannot decrypt its shares of the current group key")]
    InvalidShares,
    #[error("a thread has failed, so the process is ending")]
    Failed,
    #[error("this validator signs no votes: check its signer, its clock and its disk")]
    NoVotes,
    #[error(
        "this node also has the keys of validator {0}, but votes for only one validator: move that \
         one to a node of its own"
    )]
    SecondValidator(AccountId),
    #[error("{0} has made no progress for {STALL_TIMEOUT:?}: check the disk and the CPU")]
    Stalled(&'static str),
}

/// What the monitor and the reloading of the key file have found.
#[derive(Clone, Default)]
pub struct Findings {
    pub key_file_error: Option<String>,
    /// The validator whose keys this node has or had, until it leaves or runs elsewhere.
    pub validator: Option<ValidatorRecord>,
    pub stalled_component: Option<&'static str>,
    pub has_failed: bool,
    pub disk_usage: Option<DiskUsage>,
}

fn is_recorded_validator(member: &MemberIdentity, record: &ValidatorRecord) -> bool {
    member.account == record.account || record.identity_keys.contains(&member.identity_key)
}

/// Returns the accounts that the current, the frozen or the pending set names with `record.address`.
/// One that registered its validator itself is a joiner that copied the address, and is omitted.
fn list_accounts_at_address(replica: &ReplicaStatus, record: &ValidatorRecord) -> Vec<AccountId> {
    let sets =
        [replica.view.get_validators()].into_iter().chain(replica.view.get_next_validators());
    let staking = Staking::find_in_snapshot(&replica.head_state);
    (sets.flat_map(|set| set.get_members()).chain(replica.head_state.iter_registered_validators()))
        .filter(|member| record.address.as_ref() == Some(&member.address))
        .map(|member| member.account)
        .filter(|account| staking.is_none_or(|staking| staking.has_changed_owner(account)))
        .collect()
}

/// Describes the validator whose entry in some set satisfies `is_match`. If no pending entry does,
/// the owner and the keys may both have changed, so the address in `previous` matches too.
fn build_validator_record(
    replica: &ReplicaStatus,
    previous: Option<&ValidatorRecord>,
    is_match: impl Fn(&MemberIdentity) -> bool,
) -> Option<ValidatorRecord> {
    let mut accounts: Vec<_> =
        replica.iter_members().filter(is_match).map(|member| member.account).collect();
    let pending: Vec<_> = replica.head_state.iter_registered_validators().collect();
    if !pending.iter().any(|member| accounts.contains(&member.account)) {
        accounts
            .extend(previous.iter().flat_map(|record| list_accounts_at_address(replica, record)));
    }
    let members = replica.iter_members().filter(|member| accounts.contains(&member.account));
    let keys: BTreeSet<_> = members.map(|member| member.identity_key).collect();
    let account = *accounts.last()?;
    let address = find_unique_address(&pending, account);
    Some(ValidatorRecord { account, identity_keys: keys.into_iter().collect(), address })
}

/// Any member can copy an address, which must not keep a leaver's node from retiring.
fn find_unique_address(members: &[&Validator], account: AccountId) -> Option<String> {
    let address = &members.iter().find(|member| member.account == account)?.address;
    let member_count = members.iter().filter(|member| member.address == *address).count();
    (member_count == 1).then(|| address.clone())
}

impl Node {
    /// Whether another node holds the lease of this node's remote signer.
    pub(crate) fn is_standby(&self) -> bool {
        self.latest.identities.borrow().contains(&self.standby_identity)
    }

    fn has_identity(&self, member: &MemberIdentity) -> bool {
        self.latest.identities.borrow().contains(&member.identity_key)
    }

    fn is_running_elsewhere(&self, member: &MemberIdentity) -> bool {
        !self.has_identity(member) && self.network.is_connected(&member.identity_key)
    }

    /// Whether a current, frozen, pending or suspended set names this node, or the validator that it ran.
    pub(crate) fn is_in_any_set(&self, replica: &ReplicaStatus) -> bool {
        if replica.own_index.is_some() || self.is_standby() {
            return true;
        }
        let record = self.latest.findings.borrow().validator.clone();
        // The record follows `replica` by one check.
        let accounts: Vec<_> =
            record.iter().flat_map(|record| list_accounts_at_address(replica, record)).collect();
        let is_own = |member: MemberIdentity| {
            let is_recorded = accounts.contains(&member.account)
                || record.iter().any(|record| is_recorded_validator(&member, record));
            self.has_identity(&member) || (is_recorded && !self.is_running_elsewhere(&member))
        };
        replica.iter_members().any(is_own)
    }

    /// A validator of the current set is not at fault if its next keys are on another machine.
    fn find_missing_key(
        &self,
        replica: &ReplicaStatus,
        record: &ValidatorRecord,
    ) -> Option<HealthFault> {
        let member @ MemberIdentity { account, identity_key } =
            replica.iter_live_members().find(|member| is_recorded_validator(member, record))?;
        let is_missing = !self.has_identity(&member) && !self.is_running_elsewhere(&member);
        is_missing.then_some(HealthFault::MissingKey { account, identity_key })
    }

    fn find_second_validator(&self, replica: &ReplicaStatus) -> Option<AccountId> {
        let (set, own_index) = (replica.view.get_validators(), replica.own_index?);
        let identities = self.latest.identities.borrow();
        let mut indices = identities.iter().filter_map(|identity| set.find_identity(identity));
        let is_local =
            |index: ValidatorIndex| !self.network.is_connected(&set[index].keys.identity_key);
        indices
            .find(|index| *index != own_index && is_local(*index))
            .map(|index| set[index].account)
    }

    /// A restart or a busy machine also costs votes, so only a clock fault counts at once.
    fn has_stopped_voting(&self, replica: &ReplicaStatus) -> bool {
        let account = replica.own_index.map(|index| replica.view.get_validators()[index].account);
        self.latest.diagnosis.borrow().missing_validators.iter().any(|missing| {
            (Some(missing.account), missing.reason) == (account, AbsenceReason::NotVoting)
                && (Duration::from_millis(missing.missing_for_ms) >= STALL_TIMEOUT
                    || replica.clock.fault.is_some())
        })
    }

    /// Returns why this node is not ready, whatever `replica.is_current` says.
    pub(crate) fn find_health_fault(&self, replica: &ReplicaStatus) -> Option<HealthFault> {
        let Findings { key_file_error, validator, stalled_component, has_failed, .. } =
            self.latest.findings.borrow().clone();
        let has_invalid_shares = self.latest.dkg_status.borrow().has_valid_shares == Some(false);
        let duplicate = self.network.find_duplicate_validator(replica.view.get_validators());
        let duplicate = duplicate.filter(|other| other.has_priority);
        (duplicate.map(HealthFault::DuplicateProcess))
            .or(has_failed.then_some(HealthFault::Failed))
            .or(key_file_error.map(HealthFault::KeyFile))
            .or_else(|| self.signer.as_ref()?.get_status().fault.map(HealthFault::Signer))
            .or_else(|| self.find_missing_key(replica, &validator.filter(|_| !self.is_standby())?))
            .or(has_invalid_shares.then_some(HealthFault::InvalidShares))
            .or(stalled_component.map(HealthFault::Stalled))
            .or_else(|| self.find_second_validator(replica).map(HealthFault::SecondValidator))
            .or_else(|| self.has_stopped_voting(replica).then_some(HealthFault::NoVotes))
    }

    pub(crate) fn is_ready(&self, replica: &ReplicaStatus) -> bool {
        // The diagnosis follows the replica by one check, and no status may contradict itself.
        let has_stopped = self.latest.diagnosis.borrow().chain_stopped_for_ms.is_some();
        replica.is_current && !has_stopped && self.find_health_fault(replica).is_none()
    }
}

/// Detects a counter that stands still although its component has work.
#[derive(Default)]
struct StallDetector {
    progress: Option<u64>,
    /// Checks are counted instead of time, so that a paused process does not report a stall.
    unchanged_check_count: u32,
}

impl StallDetector {
    /// `progress` is `None` while the component has no work. Returns whether it is stalled.
    fn record_progress(&mut self, progress: Option<u64>) -> bool {
        let is_unchanged = std::mem::replace(&mut self.progress, progress) == progress;
        self.unchanged_check_count = match is_unchanged && progress.is_some() {
            true => self.unchanged_check_count.saturating_add(1),
            false => 0,
        };
        CHECK_INTERVAL * self.unchanged_check_count >= STALL_TIMEOUT
    }
}

/// The monitor never accesses the disk, so that it can report a file system that hangs.
pub(crate) struct HealthMonitor {
    node: NodeHandle,
    diagnosis: DiagnosisMonitor,
    directory_check_count: Arc<AtomicU64>,
    stall_detectors: [StallDetector; 4],
    logged_fault: Option<HealthFault>,
    logged_clock_fault: Option<ClockFault>,
}

impl HealthMonitor {
    pub(crate) fn new(node: NodeHandle, directory_monitor: &DirectoryMonitor) -> Self {
        Self {
            node,
            diagnosis: DiagnosisMonitor::default(),
            directory_check_count: directory_monitor.check_count.clone(),
            stall_detectors: Default::default(),
            logged_fault: None,
            logged_clock_fault: None,
        }
    }

    /// Never returns.
    pub(crate) fn run_checks(mut self) -> Result<(), Infallible> {
        loop {
            let latest = &self.node.latest;
            let has_snapshot = latest.snapshot.borrow().is_some();
            let replica = latest.replica_status.borrow().clone();
            if let Some(replica) = replica.filter(|_| has_snapshot) {
                self.detect_stalls(&replica);
                self.log_faults(&replica);
                self.diagnosis.update_diagnosis(&self.node, &replica);
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
    }

    fn detect_stalls(&mut self, replica: &ReplicaStatus) {
        let Node { latest, storage, .. } = &*self.node;
        let round_timeout = Duration::from_millis(replica.parameters.min_round_timeout_ms);
        let now = self.node.get_time().monotonic;
        let is_commit_overdue =
            replica.is_current && replica.last_commit_at.is_some_and(|at| now > at + round_timeout);
        let archived_size = *latest.archived_log_size.borrow();
        let components = [
            ("the journal", storage.journal.get_active_write_id()),
            ("the log history", (archived_size < replica.log_size).then_some(archived_size)),
            ("the replica", is_commit_overdue.then_some(replica.head.height.0)),
            ("the file system", Some(self.directory_check_count.load(Ordering::Relaxed))),
        ];
        let mut stalled = None;
        for ((name, progress), detector) in components.into_iter().zip(&mut self.stall_detectors) {
            stalled = stalled.or(detector.record_progress(progress).then_some(name));
        }
        latest.findings.send_if_modified(|findings| {
            std::mem::replace(&mut findings.stalled_component, stalled) != stalled
        });
    }

    fn log_faults(&mut self, replica: &ReplicaStatus) {
        let fault = self.node.find_health_fault(replica);
        if fault != self.logged_fault {
            match &fault {
                Some(fault) => tracing::error!(%fault, "the node is not ready"),
                None => tracing::info!("the node's fault has ended"),
            }
            self.logged_fault = fault;
        }
        let fault = replica.clock.fault;
        let get_kind = |fault: Option<ClockFault>| fault.as_ref().map(std::mem::discriminant);
        if get_kind(fault) != get_kind(std::mem::replace(&mut self.logged_clock_fault, fault)) {
            match fault {
                Some(fault) => tracing::error!(%fault, "clock fault"),
                None => tracing::info!("the clock fault has ended"),
            }
        }
    }
}

/// Runs the checks that block on the data directory.
pub(crate) struct DirectoryMonitor {
    node: NodeHandle,
    replica: Arc<Mailbox<ReplicaInput>>,
    data_directory: PathBuf,
    disk: DiskMonitor,
    check_count: Arc<AtomicU64>,
}

impl DirectoryMonitor {
    pub(crate) fn new(
        node: NodeHandle,
        replica: Arc<Mailbox<ReplicaInput>>,
        data_directory: PathBuf,
    ) -> Result<Self, StorageError> {
        let record = node.storage.read_validator_record()?;
        node.latest.findings.send_modify(|findings| findings.validator = record);
        let mut monitor = Self {
            node,
            replica,
            disk: DiskMonitor::new(data_directory.clone()),
            data_directory,
            check_count: Arc::default(),
        };
        monitor.update_disk_usage();
        Ok(monitor)
    }

    /// Never returns.
    pub(crate) fn run_checks(mut self) -> Result<(), Infallible> {
        loop {
            self.update_disk_usage();
            let replica = self.node.latest.replica_status.borrow().clone();
            if let Some(replica) = replica {
                self.track_account(&replica);
                self.forward_confirmation(&replica);
            }
            self.check_count.fetch_add(1, Ordering::Relaxed);
            std::thread::sleep(CHECK_INTERVAL);
        }
    }

    fn update_disk_usage(&mut self) {
        let usage = self.disk.measure_usage(self.node.get_time().monotonic);
        // No long poll waits for this field, so none is woken.
        self.node.latest.findings.send_if_modified(|findings| {
            findings.disk_usage = usage;
            false
        });
    }

    fn forward_confirmation(&self, replica: &ReplicaStatus) {
        if replica.freshness == Freshness::Unknown
            && is_run_confirmed(&self.data_directory, self.node.run_id)
        {
            tracing::info!("the operator has confirmed that the data directory is intact");
            self.replica.push(ReplicaInput::RecordConfirmed);
        }
    }

    /// Stores the validator, so that a node that restarts without its keys knows what it lacks.
    fn track_account(&self, replica: &ReplicaStatus) {
        let node = &self.node;
        let previous = node.latest.findings.borrow().validator.clone();
        let own_account =
            replica.own_index.map(|index| replica.view.get_validators()[index].account);
        let is_own = |member: &MemberIdentity| {
            Some(member.account) == own_account || node.has_identity(member)
        };
        let record = match &previous {
            _ if replica.iter_members().any(|member| is_own(&member)) => {
                build_validator_record(replica, previous.as_ref(), is_own)
            }
            // Only the present state shows that the validator has changed, left or moved.
            Some(previous) if replica.is_current => {
                let is_match = |member: &MemberIdentity| is_recorded_validator(member, previous);
                build_validator_record(replica, Some(previous), is_match)
                    .filter(|_| node.is_in_any_set(replica))
            }
            _ => previous.clone(),
        };
        if record != previous {
            node.latest.findings.send_modify(|findings| findings.validator.clone_from(&record));
            if let Err(error) = node.storage.write_validator_record(record.as_ref()) {
                tracing::warn!(%error, "cannot record which validator this node runs");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::StallDetector;

    #[test]
    fn only_pending_work_without_progress_is_a_stall() {
        let mut detector = StallDetector::default();
        assert!(!(0..1000).any(|_| detector.record_progress(None)));
        assert!(!(0..1000).any(|index| detector.record_progress(Some(index / 90))));
        assert_eq!((0..1000).position(|_| detector.record_progress(Some(77))), Some(100));
        assert!(!detector.record_progress(Some(78)));
    }
}
