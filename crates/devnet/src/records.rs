//! What a client sent and got back, with times on one monotonic clock.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_api::Commit;
use handoff_types::{Epoch, LogEntry, Outcome, Position, Rejection, TransactionId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The time base of a run. Every `_us` field counts microseconds from its creation.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
    origin_unix_us: u64,
}

impl Clock {
    pub fn start() -> Self {
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { origin: Instant::now(), origin_unix_us: unix_time.as_micros() as u64 }
    }

    pub fn get_time_us(self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    /// Returns 0 for a time before the clock's creation.
    pub fn convert_from_unix_ms(self, unix_ms: u64) -> u64 {
        unix_ms.saturating_mul(1000).saturating_sub(self.origin_unix_us)
    }

    pub fn convert_to_unix_ms(self, time_us: u64) -> u64 {
        (self.origin_unix_us + time_us) / 1000
    }

    pub async fn sleep_until(self, time_us: u64) {
        // A timer would round a past time up to its next tick.
        if time_us > self.get_time_us() {
            tokio::time::sleep_until(self.origin + Duration::from_micros(time_us)).await;
        }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionKind {
    /// A valid transfer. Only these count towards latency and throughput.
    Transfer,
    /// A second copy of a valid transfer.
    Resubmission,
    Overdraft,
    BadSignature,
    /// A transfer to the owner of a joiner.
    Funding,
    StakeChange,
    /// A valid transfer that was refused with `overloaded`, in a load that does not retry those.
    Refused,
}

/// The JSON form of [`Outcome`].
#[derive(Serialize, Deserialize)]
#[serde(remote = "Outcome", rename_all = "snake_case")]
enum OutcomeForm {
    Transferred,
    StakeChanged { effective_epoch: Epoch },
    Rejected(Rejection),
    Displaced { effective_epoch: Epoch, account: handoff_types::AccountId },
    VoteRecorded,
    ProposalPassed { effective_epoch: Epoch },
    AccountCreated { account_fee: handoff_types::Amount },
    Application(handoff_types::ApplicationResult),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub position: Position,
    pub epoch: Epoch,
    #[serde(with = "OutcomeForm")]
    pub outcome: Outcome,
}

/// One transaction's submission, retries included.
#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub id: TransactionId,
    pub kind: SubmissionKind,
    /// The transaction was created no earlier than this.
    pub scheduled_us: u64,
    /// When the acknowledgement or the final error arrived.
    pub finished_us: u64,
    pub acknowledgement: Option<Acknowledgement>,
    /// The most by which both times are off. It is 0 unless another machine recorded them.
    #[serde(default)]
    pub clock_error_ms: u16,
}

impl Submission {
    pub(crate) fn new(
        id: TransactionId,
        kind: SubmissionKind,
        Range { start: scheduled_us, end: finished_us }: Range<u64>,
        commit: Option<Commit>,
    ) -> Self {
        let acknowledgement = commit.map(|commit| Acknowledgement {
            position: commit.position,
            epoch: commit.epoch,
            outcome: commit.get_outcome(),
        });
        Self { id, kind, scheduled_us, finished_us, acknowledgement, clock_error_ms: 0 }
    }

    /// Returns times that are surely not after the creation and not before the response.
    pub fn get_time_bounds_us(&self) -> (u64, u64) {
        let error_us = u64::from(self.clock_error_ms) * 1000;
        (self.scheduled_us.saturating_sub(error_us), self.finished_us + error_us)
    }
}

impl From<&LogEntry> for Acknowledgement {
    fn from(entry: &LogEntry) -> Self {
        Self { position: entry.position, epoch: entry.epoch, outcome: entry.outcome.clone() }
    }
}
