//! Completes a read barrier before its commit, while the quorum needs a slow disk.
//!
//! A barrier's commit then waits for up to four syncs. Instead, this node sends the barrier to the
//! validators, which respond with the rounds of their locks. A block that had committed before has
//! the lock of an honest validator in every quorum. So once the head has reached the locks of a
//! quorum, it includes every such block. `docs/protocol/safety.md` has the proof.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_mempool::OwnBarrier;
use handoff_signer::{ConsensusKeyHolder, SafetyRules};
use handoff_types::{
    Barrier, Feature, Hash, Round, Threshold, ValidatorIndex, ValidatorSet, planted_bug,
};

use super::Replica;
use super::epochs::LiveEpoch;
use crate::payload::ReplicaEvent;
use crate::penalties::Sender;
use crate::{Host, Message};

/// With shorter syncs, a barrier commits within 2 s, and costs no message to each validator.
const MIN_SYNC_DELAY: Duration = Duration::from_millis(500);
/// A node sends 200 queries a second, but at least one a second to each validator.
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(5);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A query that lacks the responses of a quorum is repeated after this time.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Past this, a query replaces the newest one. It covers 5 s with four validators.
const MAX_QUERY_COUNT: usize = 256;

struct Query {
    barrier: OwnBarrier,
    /// The first response of each validator.
    locks: BTreeMap<ValidatorIndex, Round>,
}

impl Query {
    fn has_quorum_up_to(&self, round: Round, validators: &ValidatorSet) -> bool {
        let is_reached = |lock: Round| lock <= round || planted_bug!("read-below-lock");
        let indices =
            self.locks.iter().filter(|(_, lock)| is_reached(**lock)).map(|(index, _)| *index);
        validators.sum_stake(indices) >= validators.get_required_stake(Threshold::TwoThirds)
    }
}

#[derive(Default)]
pub(super) struct LockQueries {
    /// The payload actor's newest barrier, until it commits or is confirmed.
    newest_barrier: Option<OwnBarrier>,
    /// The vote domain of `queries`, which names an epoch and a generation.
    domain: Hash,
    /// Oldest first.
    queries: VecDeque<Query>,
    sent_at: Duration,
}

impl LockQueries {
    pub fn set_barrier(&mut self, barrier: Option<OwnBarrier>) {
        self.newest_barrier = barrier;
        if barrier.is_none() {
            self.queries.clear();
        }
    }

    /// The locks of one epoch show nothing about the next, so a new domain needs a new query.
    fn set_domain(&mut self, domain: Hash) {
        if std::mem::replace(&mut self.domain, domain) != domain {
            self.queries.clear();
        }
    }

    /// Returns when the newest barrier is due to be sent.
    fn get_deadline(&self, validators: &ValidatorSet) -> Option<Duration> {
        let barrier = self.newest_barrier?;
        let interval = INTERVAL_PER_VALIDATOR * validators.get_members().len() as u32;
        let interval = interval.min(MAX_QUERY_INTERVAL);
        match self.queries.back().filter(|query| query.barrier == barrier) {
            None => Some(self.sent_at + interval),
            Some(query) if query.has_quorum_up_to(Round(u64::MAX), validators) => None,
            Some(_) => Some(self.sent_at + interval.max(RETRY_INTERVAL)),
        }
    }

    /// Returns the nonce to send, if a query is due.
    fn start_query(&mut self, validators: &ValidatorSet, now: Duration) -> Option<Barrier> {
        let barrier = self
            .newest_barrier
            .filter(|_| self.get_deadline(validators).is_some_and(|at| now >= at))?;
        if self.queries.back().is_none_or(|query| query.barrier != barrier) {
            self.queries.truncate(MAX_QUERY_COUNT - 1);
            self.queries.push_back(Query { barrier, locks: BTreeMap::new() });
        }
        self.sent_at = now;
        Some(barrier.get_nonce())
    }

    fn record_lock(&mut self, nonce: Barrier, index: ValidatorIndex, lock: Round) {
        let mut queries = self.queries.iter_mut().rev();
        if let Some(query) = queries.find(|query| query.barrier.get_nonce() == nonce) {
            query.locks.entry(index).or_insert(lock);
        }
    }

    /// Removes and returns the newest barrier for which `head_round` has reached the locks of a quorum.
    fn take_confirmed(
        &mut self,
        head_round: Round,
        validators: &ValidatorSet,
    ) -> Option<OwnBarrier> {
        let mut queries = self.queries.iter();
        let index = queries.rposition(|query| query.has_quorum_up_to(head_round, validators))?;
        let barrier = self.queries.drain(..=index).next_back()?.barrier;
        self.newest_barrier.take_if(|newest| *newest == barrier);
        Some(barrier)
    }
}

/// Returns a round that no commit vote of this validator exceeds in the epoch of `live`. A remote
/// signer may have signed for another node or an earlier disk, so its node cannot state one.
fn find_own_lock(live: &LiveEpoch, safety: &SafetyRules) -> Option<(ValidatorIndex, Round)> {
    let voter = live.consensus.get_voter()?;
    let is_local =
        matches!(voter.membership.keys.get_consensus_key(), ConsensusKeyHolder::Local(_));
    let record = safety.find_voting_record(voter).filter(|_| is_local)?;
    Some((voter.membership.index, record.get_lock_round()))
}

impl Replica {
    /// Whether this node follows a running chain on which a barrier's commit is slow.
    pub(super) fn should_query_locks(&self) -> bool {
        let LiveEpoch { state, consensus, .. } = &self.epochs.current;
        consensus.get_sync_delay() >= MIN_SYNC_DELAY
            && self.status.admits_transactions
            && state.get_active_version().has_feature(Feature::LockQueries)
            && state.lineage.get_number() == self.generations.lineage.get_number()
    }

    /// Sends the query that is due, and reports a confirmed barrier. Returns when to call this again.
    pub(super) fn poll_lock_queries(&mut self, host: &mut dyn Host) -> Option<Duration> {
        if self.lock_queries.newest_barrier.is_none() || !self.should_query_locks() {
            return None;
        }
        let (live, queries) = (&self.epochs.current, &mut self.lock_queries);
        let (validators, domain) =
            (live.state.get_validators(), live.consensus.get_domains().newest);
        queries.set_domain(domain);
        if let Some(nonce) = queries.start_query(validators, host.get_time().monotonic) {
            if let Some((index, lock)) = find_own_lock(live, &self.safety) {
                queries.record_lock(nonce, index, lock);
            }
            let peers = validators.iter_identities().filter(|key| !self.keyring.has_identity(key));
            Message::LockQuery { domain, nonce }.send(&Vec::from_iter(peers), host);
        }
        let confirmed = queries.take_confirmed(self.chain.get_head().round, validators);
        self.payloads.events.extend(confirmed.map(ReplicaEvent::BarrierConfirmed));
        queries.get_deadline(validators)
    }

    pub(super) fn respond_to_lock_query(
        &mut self,
        sender: &Sender,
        (domain, nonce): (Hash, Barrier),
        host: &mut dyn Host,
    ) {
        self.limits.record_response(sender.source, 0);
        let live = self.epochs.iter().find(|live| live.consensus.get_domains().newest == domain);
        if let Some((_, round)) = live.and_then(|live| find_own_lock(live, &self.safety)) {
            Message::Lock { domain, nonce, round }.send(&[sender.identity], host);
        }
    }

    pub(super) fn receive_lock(
        &mut self,
        sender: &Sender,
        (domain, nonce): (Hash, Barrier),
        round: Round,
    ) {
        let live = &self.epochs.current;
        let is_current =
            [self.lock_queries.domain, live.consensus.get_domains().newest] == [domain; 2];
        if is_current && let Some(index) = live.state.get_validators().find_peer(&sender.peer) {
            self.lock_queries.record_lock(nonce, index, round);
        }
    }
}
