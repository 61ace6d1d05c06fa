//! How a leader and its voters agree that a candidate is absent, before a handover skips it.
//!
//! The leader's proposals list each candidate from which it receives nothing. Every voter asks that candidate to
//! sign the proposal's hash, and forwards the signature to the leader, which then does not skip it. A
//! voter that has received no signature in time does not dispute the skip. So a candidate cannot respond only to
//! the voters, and a voter cannot vouch for a candidate that has stopped.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_types::{Hash, Signers, ValidatorIndex};

use crate::condition::NetworkCondition;

/// The leader's queries in its term.
#[derive(Default)]
pub(crate) struct AbsenceQueries {
    /// Since when the proposals have listed each candidate.
    listed_since: BTreeMap<ValidatorIndex, Duration>,
    /// The recent proposals with their times and lists. Nobody could sign their hashes earlier.
    blocks: VecDeque<(Hash, Duration, Signers)>,
    /// When the last signature of each candidate arrived.
    proven_at: BTreeMap<ValidatorIndex, Duration>,
}

impl AbsenceQueries {
    /// Sets the `candidates` that the next proposal lists.
    pub fn set_candidates(&mut self, candidates: &[ValidatorIndex], now: Duration) {
        self.listed_since.retain(|index, _| candidates.contains(index));
        candidates.iter().for_each(|index| _ = self.listed_since.entry(*index).or_insert(now));
    }

    pub fn list_candidates(&self) -> Signers {
        self.listed_since.keys().copied().collect()
    }

    pub fn record_block(&mut self, condition: &NetworkCondition, hash: Hash, now: Duration) {
        let lifetime = condition.get_commit_timeout();
        self.blocks.retain(|(_, proposed_at, _)| now < *proposed_at + lifetime);
        if !self.listed_since.is_empty() {
            self.blocks.push_back((hash, now, self.list_candidates()));
        }
    }

    /// Whether the block lists `candidate`, and no proof has arrived since. The present list does not
    /// matter, since a candidate can leave it for just the time in which its proofs arrive.
    pub fn expects_proof(&self, candidate: ValidatorIndex, block_hash: Hash) -> bool {
        self.blocks.iter().any(|(hash, proposed_at, candidates)| {
            *hash == block_hash
                && candidates.contains(candidate)
                && self.get_proof_time(candidate) < Some(*proposed_at)
        })
    }

    pub fn record_proof(&mut self, candidate: ValidatorIndex, now: Duration) {
        self.listed_since.remove(&candidate);
        self.proven_at.insert(candidate, now);
    }

    pub fn get_proof_time(&self, candidate: ValidatorIndex) -> Option<Duration> {
        self.proven_at.get(&candidate).copied()
    }

    /// Whether any signature that a voter has accepted from `candidate` would have arrived by `now`.
    pub fn has_expired(
        &self,
        condition: &NetworkCondition,
        candidate: ValidatorIndex,
        now: Duration,
    ) -> bool {
        let since = self.listed_since.get(&candidate);
        since.is_some_and(|since| now >= *since + condition.get_commit_timeout())
    }
}

struct Request {
    block_hash: Hash,
    sent_at: Duration,
    deadline: Duration,
    has_response: bool,
}

/// A voter's last request to each candidate in the followed term.
#[derive(Default)]
pub(crate) struct PresenceRequests(BTreeMap<ValidatorIndex, Request>);

impl PresenceRequests {
    /// Records a request to a `candidate` that the proposal of `block_hash` lists, if one is due.
    pub fn start_request(
        &mut self,
        condition: &NetworkCondition,
        (candidate, block_hash): (ValidatorIndex, Hash),
        now: Duration,
    ) -> bool {
        let is_due = (self.0.get(&candidate)).is_none_or(|last| {
            last.has_response && now >= last.sent_at + condition.tuning.ping_interval
        });
        if is_due {
            let deadline = now + condition.get_presence_timeout();
            self.0.insert(
                candidate,
                Request { block_hash, sent_at: now, deadline, has_response: false },
            );
        }
        is_due
    }

    pub fn expects_proof(
        &self,
        candidate: ValidatorIndex,
        block_hash: Hash,
        now: Duration,
    ) -> bool {
        self.0.get(&candidate).is_some_and(|request| {
            request.block_hash == block_hash && !request.has_response && now < request.deadline
        })
    }

    pub fn record_proof(&mut self, candidate: ValidatorIndex) {
        self.0.entry(candidate).and_modify(|request| request.has_response = true);
    }

    /// Whether `candidate` has missed the deadline of a request, which justifies a skip.
    pub fn has_expired(&self, candidate: ValidatorIndex, now: Duration) -> bool {
        self.0
            .get(&candidate)
            .is_some_and(|request| !request.has_response && now >= request.deadline)
    }
}
