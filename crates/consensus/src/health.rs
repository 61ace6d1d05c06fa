//! This node's one view of which validators are running and which have misbehaved.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use handoff_types::{TokenBucket, ValidatorIndex};

/// A validator is silent once this many pings, of which the first is `SILENCE_TIMEOUT` old, have had
/// no response that it can sign.
const SILENT_PING_COUNT: u8 = 3;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A ping without such a response is repeated after this time.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// What this node has observed of one validator. Each time is that of the latest such event.
#[derive(Clone, Copy, Default)]
pub(crate) struct PeerRecord {
    /// The validator took part in consensus, by a message or by a signature in a sum.
    pub active_at: Option<Duration>,
    /// The validator responded to a ping, and was able to lead.
    pub last_pong_at: Option<Duration>,
    /// The validator's last pong said that it is not available to lead.
    pub declined_at: Option<Duration>,
    /// When the validator's budget of presence requests to this node is full again.
    pub presence_refilled_at: Duration,
    /// The budget of this node's responses to the validator's pings.
    pub pong_budget: TokenBucket,
    /// The time of the first ping since it last responded that it can sign, and the number of those pings.
    pub outstanding_pings: Option<(Duration, u8)>,
    /// This node replaced it as an aggregator.
    pub failed_at: Option<Duration>,
    /// The validator complained to this node, or sent it a vote past its aggregators.
    pub bypassed_at: Option<Duration>,
    /// How long its votes usually wait for its threads and its disk, by its own announcement.
    pub vote_delay: Duration,
    /// The sync time in the validator's last pong to a sampled ping. The next epoch inherits it.
    pub sync_delay: Duration,
    /// The next set lacks it, or will lack it unless a further stake change commits.
    pub is_leaving: bool,
    /// A leader ended a term early for it.
    pub abstained_at: Option<Duration>,
    /// The validator has sent an invalid certificate or relayed proposal, so this node does not depend on it.
    pub is_distrusted: bool,
    /// The validator has sent an invalid signature, so all but its pongs are ignored while it keeps its key.
    pub has_invalid_signature: bool,
}

impl PeerRecord {
    pub fn is_faulty(&self) -> bool {
        self.is_distrusted || self.has_invalid_signature
    }

    /// Records that a standby has replaced it. If it is running after all, it gets the standby's
    /// proposals directly.
    pub fn record_replacement(&mut self, now: Duration) {
        (self.active_at, self.bypassed_at, self.failed_at) = (None, Some(now), Some(now));
    }

    pub fn record_ping(&mut self, now: Duration) {
        let (_, count) = self.outstanding_pings.get_or_insert((now, 0));
        *count = count.saturating_add(1);
    }

    pub fn has_overdue_ping(&self, now: Duration) -> bool {
        self.outstanding_pings.is_some_and(|(since, _)| now >= since + PING_TIMEOUT)
    }

    /// Whether it has recently shown that it runs, and has not since failed to say that it can sign.
    pub fn is_responding(&self, now: Duration) -> bool {
        is_within(self.active_at.max(self.last_pong_at), PING_TIMEOUT, now)
            && !self.has_overdue_ping(now)
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        (self.outstanding_pings).is_some_and(|(since, count)| {
            count >= SILENT_PING_COUNT && now >= since + SILENCE_TIMEOUT
        })
    }
}

pub(crate) struct PeerHealth(Vec<PeerRecord>);

impl PeerHealth {
    pub fn record_activity(
        &mut self,
        indices: impl IntoIterator<Item = ValidatorIndex>,
        now: Duration,
    ) {
        indices.into_iter().for_each(|index| self[index].active_at = Some(now));
    }
}

impl FromIterator<PeerRecord> for PeerHealth {
    fn from_iter<I: IntoIterator<Item = PeerRecord>>(records: I) -> Self {
        Self(records.into_iter().collect())
    }
}

impl Index<ValidatorIndex> for PeerHealth {
    type Output = PeerRecord;

    fn index(&self, index: ValidatorIndex) -> &PeerRecord {
        &self.0[usize::from(index)]
    }
}

impl IndexMut<ValidatorIndex> for PeerHealth {
    fn index_mut(&mut self, index: ValidatorIndex) -> &mut PeerRecord {
        &mut self.0[usize::from(index)]
    }
}

/// Whether `event_at` is less than `lifetime` ago.
pub(crate) fn is_within(event_at: Option<Duration>, lifetime: Duration, now: Duration) -> bool {
    event_at.is_some_and(|event_at| now < event_at + lifetime)
}
