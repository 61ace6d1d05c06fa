//! The inclusion bound, which is the same for every kind of item.
//!
//! Time counts only up to the arrival of the last block: a leader that proposes nothing is the
//! concern of consensus. An item that blocks omit is first resent directly to the proposers, then
//! overdue, and then sent to all validators in an inclusion request. Each term repeats these steps,
//! since its leader may lack a copy that was sent in an earlier one.

use std::time::Duration;

/// What this node has seen of the chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockArrivals {
    pub newest_at: Duration,
    /// When the newest committed block arrived as a proposal.
    pub committed_at: Duration,
    /// The moving average of the time that precedes a block, in which an empty block counts as 0.
    pub mean_gap: Duration,
}

impl BlockArrivals {
    pub(crate) fn record_arrival(&mut self, is_empty: bool, now: Duration) {
        let gap = if is_empty { Duration::ZERO } else { now.saturating_sub(self.newest_at) };
        (self.newest_at, self.mean_gap) = (now, (7 * self.mean_gap + gap) / 8);
    }
}

/// What consensus allows the present leader.
#[derive(Clone, Copy, Debug, Default)]
pub struct InclusionBound {
    /// The time from a direct send to the arrival of a block with the item.
    pub timeout: Duration,
    pub block_interval: Duration,
    pub term_started_at: Duration,
    /// Whether the other nodes may have backlogs too: the load is high, or a term has timed out.
    pub expects_backlog: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lateness {
    #[default]
    Timely,
    /// The node complains about the leader.
    Overdue,
    /// The complaint has not replaced the leader, so the node sends the validators an inclusion request.
    Escalated,
}

/// Follows one item from its first send to its inclusion in a block.
#[derive(Clone, Copy, Debug)]
pub struct InclusionTimer {
    sent_at: Duration,
    /// The first resend in the term of the last one.
    first_resent_at: Option<Duration>,
    /// The [`InclusionBound::term_started_at`] of that resend, which is 0 before a term's first proposal.
    resend_term_started_at: Duration,
    /// Whether a notice has made the standbys and the successor drop their copies.
    is_dropped: bool,
}

impl InclusionTimer {
    pub fn new(sent_at: Duration) -> Self {
        Self {
            sent_at,
            first_resent_at: None,
            resend_term_started_at: Duration::ZERO,
            is_dropped: false,
        }
    }

    pub fn record_resend(&mut self, bound: InclusionBound, now: Duration) {
        self.sent_at = now;
        if self.find_first_resend(bound).is_none() {
            (self.first_resent_at, self.resend_term_started_at) =
                (Some(now), bound.term_started_at);
        }
    }

    pub(crate) fn record_drop(&mut self) {
        self.is_dropped = true;
    }

    fn find_first_resend(&self, bound: InclusionBound) -> Option<Duration> {
        self.first_resent_at.filter(|_| self.resend_term_started_at >= bound.term_started_at)
    }

    /// Returns whether a resend is due, and the lateness. The item is owed from `eligible_at` on.
    pub fn assess_delay(
        &self,
        eligible_at: Duration,
        bound: InclusionBound,
        arrivals: BlockArrivals,
    ) -> (bool, Lateness) {
        let resend_interval = bound.timeout * 2 / 3;
        let eligible_at = eligible_at.max(bound.term_started_at);
        let measure_wait =
            |since: Duration| arrivals.newest_at.saturating_sub(since.max(eligible_at));
        // A block that followed the resend has committed, so the item is in no block that this node
        // missed, and a slow pipeline has had time to drain.
        let resent_at = self.find_first_resend(bound).filter(|at| arrivals.committed_at > *at);
        let lateness = match resent_at.map(measure_wait) {
            Some(wait) if wait >= bound.timeout + resend_interval => Lateness::Escalated,
            Some(wait) if wait >= bound.timeout => Lateness::Overdue,
            _ => Lateness::Timely,
        };
        // A new leader proposes only after it has every earlier notice, so it keeps this copy.
        let send_term_at =
            self.first_resent_at.map_or(self.sent_at, |_| self.resend_term_started_at);
        let is_missing = self.is_dropped && send_term_at < bound.term_started_at;
        (is_missing || measure_wait(self.sent_at) >= resend_interval, lateness)
    }
}
