//! What the replica tells the other actors and the operator about itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use handoff_types::{Epoch, ProtocolVersion, Round, VersionError};

use super::Replica;
use crate::{Host, JournalInput, KeysInput, Notification, ReplicaStatus};

/// A node is stale after this long, plus two commit timeouts, without a commit.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// A node signs no `Ready` while one sync of its safety record has been pending for this long.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
/// A joiner syncs its safety record at this interval, so that [`SYNC_TIMEOUT`] applies to it.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Past this many unexecuted commits, a new one shares the time of its predecessor.
const MAX_UNEXECUTED_COMMITS: usize = 256;

#[derive(Default)]
pub(crate) struct StatusTracker {
    /// Whether this node has recovered and is committing.
    is_current: bool,
    /// Whether it is current, or has only been waiting for a quorum that is running.
    pub admits_transactions: bool,
    /// Whether it is current and every key has recovered durably, so that it can vote in the next epoch.
    is_ready: bool,
    /// The oldest pending sync of the safety record, and since when it is that.
    pending_sync: Option<(u64, Duration)>,
    next_disk_probe_at: Duration,
    /// Whether the node began with an empty directory, and has not recovered since. It may then have
    /// copied a discarded history, on which no nonce can commit.
    pub is_history_unconfirmed: bool,
    /// The version of a verified snapshot that the synchronizer has refused as too new.
    pub offered_version: Option<ProtocolVersion>,
    /// The error that was last logged.
    version_error: Option<VersionError>,
    /// The payload actor's gauge of the transactions that clients wait for.
    pub stream_gauges: Arc<crate::StreamGauges>,
    /// The commits that this node has not executed, each with the time at which it learned of it.
    unexecuted_commits: VecDeque<((Epoch, Round), Duration)>,
    pub timeout_count: u64,
    pub takeover_count: u64,
}

impl StatusTracker {
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Returns whether the value has changed.
    fn set_current(&mut self, is_current: bool) -> bool {
        std::mem::replace(&mut self.is_current, is_current) != is_current
    }

    /// Returns whether this node may sign `Ready`, if that has changed.
    fn update_readiness(
        &mut self,
        has_recovered: bool,
        pending_sync_id: Option<u64>,
        now: Duration,
    ) -> Option<bool> {
        self.pending_sync.take_if(|(known_id, _)| Some(*known_id) != pending_sync_id);
        let has_sync_timed_out = pending_sync_id
            .is_some_and(|id| now >= self.pending_sync.get_or_insert((id, now)).1 + SYNC_TIMEOUT);
        let is_ready = self.is_current && has_recovered && !has_sync_timed_out;
        (std::mem::replace(&mut self.is_ready, is_ready) != is_ready).then_some(is_ready)
    }

    /// Returns the age of the oldest commit above `executed`. `newest` is the highest known commit.
    fn update_lag(
        &mut self,
        newest: Option<(Epoch, Round)>,
        executed: (Epoch, Round),
        now: Duration,
    ) -> Duration {
        let commits = &mut self.unexecuted_commits;
        if let Some(newest) = newest.filter(|id| commits.back().is_none_or(|(last, _)| last < id)) {
            let last = (commits.len() == MAX_UNEXECUTED_COMMITS).then(|| commits.pop_back());
            commits.push_back((newest, last.flatten().map_or(now, |(_, known_at)| known_at)));
        }
        while commits.pop_front_if(|(id, _)| *id <= executed).is_some() {}
        commits.front().map_or(Duration::ZERO, |(_, known_at)| now.saturating_sub(*known_at))
    }

    /// Returns whether a probe is due. A stopped chain cannot prune the journal, so only a current
    /// node appends the record.
    fn start_disk_probe(&mut self, now: Duration) -> bool {
        let is_due = self.is_current && now >= self.next_disk_probe_at;
        if is_due {
            self.next_disk_probe_at = now + DISK_PROBE_INTERVAL;
        }
        is_due
    }
}

impl Replica {
    pub(super) fn publish_lag(&mut self, now: Duration) {
        let commits = self.epochs.iter().filter_map(|live| {
            let commit = live.consensus.get_core().get_certificates().commit.as_ref()?;
            Some((live.state.get_epoch(), commit.get_round()))
        });
        let executed = (self.get_state().get_epoch(), self.chain.get_head().round);
        let lag = self.status.update_lag(commits.max(), executed, now);
        self.status.stream_gauges.set_lag(lag);
    }

    /// Syncs the safety record of a joiner, which has no votes whose syncs would show a hung disk.
    pub(super) fn probe_disk(&mut self, now: Duration) {
        if self.safety.count_pending_syncs() > 0
            || self.epochs.iter().any(|live| live.consensus.get_own_index().is_some())
            || !self.status.start_disk_probe(now)
        {
            return;
        }
        let frozen_set = self.get_state().get_next_validators();
        let is_joiner = (frozen_set.into_iter().flat_map(|set| set.get_members()))
            .chain(self.chain.list_pending_validators())
            .any(|member| {
                self.keyring.iter_identities().any(|key| key == member.keys.identity_key)
            });
        if is_joiner {
            self.safety.request_sync();
        }
    }

    /// The error begins with the confirmation, so that clients move to other nodes while their
    /// pending transactions can still commit. The node votes until the old epoch ends.
    pub(super) fn find_version_error(&self) -> Option<VersionError> {
        let version = self.get_state().get_confirmed_version();
        let version = self.status.offered_version.map_or(version, |offered| offered.max(version));
        self.options.versions.check_implemented(version).err()
    }

    pub(super) fn update_sync_status(&mut self, host: &mut dyn Host) {
        let version_error = self.find_version_error();
        if std::mem::replace(&mut self.status.version_error, version_error) != version_error
            && let Some(error) = version_error
        {
            tracing::error!("this node stops serving: {error}");
        }
        let timeout = self.epochs.current.get_progress_timeout()
            + 2 * self.epochs.current.consensus.get_sync_delay();
        let (max_age, now) = (STALE_AFTER + 2 * timeout, host.get_time().monotonic);
        if self.safety.has_recovered_any_key()
            && std::mem::take(&mut self.status.is_history_unconfirmed)
        {
            host.post(JournalInput::HistoryConfirmed);
        }
        // A nonce in the tail recovers only the epoch that is ending, which makes no node current.
        let can_follow = super::resumption::has_recovered(&self.epochs.current, &self.safety)
            && self.safety.has_recovered_any_key()
            && version_error.is_none();
        let has_commit_within =
            |age| can_follow && self.progress.last_live_commit_at.is_some_and(|at| now < at + age);
        let is_current = has_commit_within(max_age);
        // While the quorum waits for a slow disk, only a node that is ahead would serve a client better.
        let admits_transactions = is_current
            || (self.status.admits_transactions
                && has_commit_within(max_age + SYNC_TIMEOUT)
                && self.progress.get_credible_height(|| true).is_none()
                && self.epochs.current.consensus.is_quorum_responding(now));
        if self.status.set_current(is_current) {
            tracing::info!(is_current, height = %self.chain.get_head().height, "the sync status changed");
        }
        if std::mem::replace(&mut self.status.admits_transactions, admits_transactions)
            != admits_transactions
        {
            self.post_update(host);
        }
        let has_recovered =
            self.safety.has_recovered_all_keys() && self.safety.is_coverage_durable();
        let pending_sync_id = self.safety.find_pending_sync_id();
        if let Some(is_ready) = self.status.update_readiness(has_recovered, pending_sync_id, now) {
            host.post(KeysInput::Ready(is_ready));
        }
        if !is_current {
            self.report_status(host);
        }
    }

    pub(super) fn report_status(&self, host: &mut dyn Host) {
        let (live, head) = (&self.epochs.current, self.chain.get_head());
        let advertised_height = self.progress.get_credible_height(|| {
            live.state
                .get_validators()
                .iter_identities()
                .any(|identity| host.is_connected(&identity))
        });
        // A node with expired trust can verify no claim.
        let now = host.get_time();
        let is_refuted =
            self.progress.has_claim_timed_out(now.monotonic) && !self.has_trust_expired(now);
        let peer_height = match advertised_height {
            Some(_) if is_refuted => self
                .progress
                .find_confirmed_height(live.state.get_validators())
                .max(self.forks.pending_evidence.find_checkpoint_height()),
            height => height,
        };
        host.notify(Notification::ReplicaStatus(ReplicaStatus {
            parameters: self.chain.get_parameters().clone(),
            view: live.state.clone(),
            lineage: self.generations.lineage.clone(),
            registered_members: self.chain.iter_registered_validators().map(Into::into).collect(),
            head,
            head_state: self.chain.clone().into(),
            log_size: self.chain.get_log_size(),
            round: live.consensus.get_core().get_round(),
            leader: live.consensus.get_leader(),
            own_index: live.consensus.get_own_index(),
            recovery: self.resumption.get_recovery_state(live, &self.safety),
            freshness: self.resumption.get_freshness(),
            is_current: self.status.is_current(),
            version_error: self.status.version_error,
            is_history_unconfirmed: self.status.is_history_unconfirmed,
            clock: self.network_time.get_status(),
            last_commit_at: self.progress.last_commit_at,
            peer_height: peer_height.unwrap_or_default().max(head.height),
            stream_gauges: self.status.stream_gauges.clone(),
            timeout_count: self.status.timeout_count,
            takeover_count: self.status.takeover_count,
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Epoch, Round, StatusTracker};

    #[test]
    fn the_lag_is_the_age_of_the_oldest_unexecuted_commit() {
        let mut status = StatusTracker::default();
        for (now_ms, newest, executed, expected_ms) in [
            (0, (0, 1), (0, 0), 0),
            (100, (0, 2), (0, 0), 100),
            (250, (0, 2), (0, 1), 150),
            (300, (0, 2), (0, 2), 0),
            (400, (0, 9), (0, 2), 0),
            (500, (1, 1), (0, 8), 100),
            (650, (1, 1), (1, 0), 150),
        ] {
            let [newest, executed] =
                [newest, executed].map(|(epoch, round)| (Epoch(epoch), Round(round)));
            let lag = status.update_lag(Some(newest), executed, Duration::from_millis(now_ms));
            assert_eq!(lag.as_millis(), expected_ms, "at {now_ms} ms");
        }
    }

    #[test]
    fn readiness_ends_only_while_one_sync_is_overdue() {
        let mut status = StatusTracker::default();
        assert_eq!(status.update_readiness(true, None, Duration::ZERO), None);
        assert!(status.set_current(true));
        for (seconds, pending_sync_id, expected) in [
            (0, Some(1), Some(true)),
            (9, Some(2), None),
            (18, Some(2), None),
            (19, Some(2), Some(false)),
            (20, None, Some(true)),
        ] {
            let actual =
                status.update_readiness(true, pending_sync_id, Duration::from_secs(seconds));
            assert_eq!(actual, expected, "at {seconds} s");
        }
    }
}
