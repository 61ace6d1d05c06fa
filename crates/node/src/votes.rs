//! The evidence that validators vote: the signers of verified certificates, and this node's own votes.
//!
//! A certificate closes at a quorum, so it shows that its signers vote and nothing about the others.
//! Only a validator itself can tell a vote that came late from one that was never signed. So it
//! measures its own votes, whatever may prevent them, and reports their absence to its peers.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_types::{AccountId, Signers, ValidatorSet};

/// Evidence of a vote counts for this long.
const VOTE_LIFETIME: Duration = Duration::from_secs(3);

/// Every time is monotonic.
#[derive(Clone, Default)]
pub(crate) struct VoteTimes {
    validators: Option<Arc<ValidatorSet>>,
    /// When each of `validators` was last a signer of a commit certificate.
    certified_at: Vec<Option<Duration>>,
    /// When the record of one of this node's prepare votes last became durable in time.
    recorded_at: Duration,
}

impl VoteTimes {
    pub(crate) fn record_signers(
        &mut self,
        validators: Arc<ValidatorSet>,
        signers: &Signers,
        now: Duration,
    ) {
        if self.validators.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &validators)) {
            let known = self.validators.iter().flat_map(|set| set.get_members());
            let times: HashMap<_, _> =
                known.map(|member| member.account).zip(&self.certified_at).collect();
            let members = validators.get_members().iter();
            self.certified_at = members.map(|member| **times.get(&member.account)?).collect();
            self.validators = Some(validators);
        }
        for (time, index) in self.certified_at.iter_mut().zip(0..) {
            if signers.contains(index) {
                *time = Some(now);
            }
        }
    }

    /// Records an own vote whose sync took `sync_times`, unless that is too late for a certificate.
    pub(crate) fn record_own_vote(&mut self, sync_times: Range<Duration>) {
        if sync_times.end < sync_times.start + VOTE_LIFETIME {
            self.recorded_at = sync_times.end;
        }
    }

    /// Whether a recent certificate has a vote of `account`.
    pub(crate) fn is_certified(&self, account: &AccountId, now: Duration) -> bool {
        let index = self.validators.as_ref().and_then(|set| set.find_account(account));
        let time = index.and_then(|index| self.certified_at[usize::from(index)]);
        time.is_some_and(|time| now < time + VOTE_LIFETIME)
    }

    /// Whether this node signed no vote in the last part of `commit_times`, in which it should have.
    /// `signed_at` is the time of the last signature of a remote signer, if the node has one.
    pub(crate) fn lacks_own_votes(
        &self,
        commit_times: Range<Duration>,
        signed_at: Option<Duration>,
    ) -> bool {
        let signed_at = signed_at.unwrap_or(self.recorded_at);
        self.recorded_at.min(signed_at).max(commit_times.start) + VOTE_LIFETIME < commit_times.end
    }
}
