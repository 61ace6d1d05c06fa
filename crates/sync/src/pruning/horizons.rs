//! Finding the old entries that a pruning node need not backfill while an archive is down.
//!
//! If more than 2/3 of the stake has pruned an entry or keeps the whole log, an archive holds it.
//! Such entries are only skipped: one that this node holds still needs its own archives' confirmation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use handoff_types::{Channel, Peer, PublicKey, Threshold};

use crate::requests::Context;
use crate::synchronizer::LocalState;
use crate::{HistoryReport, Message};

/// The retained entries wait this long for the responses, and for the snapshot that permits the skip.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Horizons {
    /// When the present gap was first seen.
    started_at: Option<Duration>,
    next_query_at: Duration,
    /// Where each validator's log begins, by its identity key. It is `None` for a complete archive.
    reported: BTreeMap<PublicKey, Option<u64>>,
    pruned_end: u64,
    /// While too few validators have responded, backfill requests no entry below this position.
    pub deferred_end: Option<u64>,
}

impl Horizons {
    /// Returns the position below which backfill may skip the entries.
    pub fn get_pruned_end(&self) -> u64 {
        self.pruned_end
    }

    pub fn record_report(&mut self, peer: &Peer, report: &HistoryReport, context: &Context) {
        if let Some(index) = context.validators.find_peer(peer) {
            let horizon = report.pruning_horizon.map_or(0, |horizon| horizon.0);
            let is_archive = report.pruning_horizon.is_none() && report.extent.is_some();
            let identity = context.validators[index].keys.identity_key;
            self.reported.insert(identity, (!is_archive).then_some(horizon));
        }
    }

    /// Queries periodically unless `old_gap` is empty. Returns whether backfill must wait.
    pub fn query_validators(
        &mut self,
        old_gap: Range<u64>,
        local: &LocalState,
        context: &mut Context,
    ) -> bool {
        if old_gap.is_empty() {
            *self = Self::default();
            return false;
        }
        let (now, validators) = (context.now.monotonic, context.validators);
        if now >= self.next_query_at {
            self.next_query_at = now + context.get_query_interval();
            self.reported.retain(|identity, _| validators.find_identity(identity).is_some());
            let recipients: Vec<_> = validators.iter_identities().collect();
            let query = Message::HistoryQuery { sent_at_ms: now.as_millis() as u64 };
            context.transport.send(&recipients, Channel::Sync, query.to_bytes());
        }
        let quorum_horizon = self.find_quorum_horizon(local, context);
        self.pruned_end = quorum_horizon.unwrap_or(0);
        // Later responses can raise the horizon of a quorum, so the wait lasts until they expire.
        let is_applied = quorum_horizon.is_some_and(|horizon| horizon <= old_gap.start);
        let timeout = if is_applied { context.get_report_lifetime() } else { RESPONSE_TIMEOUT };
        let is_waiting = now < *self.started_at.get_or_insert(now) + timeout;
        // `old_gap` shrinks with each fetched page, so its first end is kept.
        let is_deferred = !is_waiting && !self.has_quorum_responded(local, context);
        self.deferred_end = self.deferred_end.or(Some(old_gap.end)).filter(|_| is_deferred);
        is_waiting
    }

    fn has_quorum_responded(&self, local: &LocalState, context: &Context) -> bool {
        let members = context.validators.get_members().iter().filter(|member| {
            let identity = &member.keys.identity_key;
            self.reported.contains_key(identity) || local.keyring.has_identity(identity)
        });
        members.map(|member| u128::from(member.stake.0)).sum::<u128>()
            >= context.validators.get_required_stake(Threshold::TwoThirds)
    }

    /// Returns the highest reported horizon that more than 2/3 of the stake reaches. This node's
    /// own stake counts, since it lacks the entries too, and so does that of archives.
    fn find_quorum_horizon(&self, local: &LocalState, context: &Context) -> Option<u64> {
        let (mut stake, mut stakes_by_horizon) = (0, BTreeMap::<u64, u128>::new());
        for member in context.validators.get_members() {
            let (identity, member_stake) = (&member.keys.identity_key, u128::from(member.stake.0));
            if local.keyring.has_identity(identity) {
                stake += member_stake;
            } else if let Some(horizon) = self.reported.get(identity) {
                let horizon_stake = stakes_by_horizon.entry(horizon.unwrap_or(0)).or_default();
                match horizon {
                    Some(_) => *horizon_stake += member_stake,
                    None => stake += member_stake,
                }
            }
        }
        let required_stake = context.validators.get_required_stake(Threshold::TwoThirds);
        stakes_by_horizon.into_iter().rev().find_map(|(horizon, horizon_stake)| {
            stake += horizon_stake;
            (stake >= required_stake).then_some(horizon)
        })
    }
}
