//! Ignoring the peers that have sent something invalid. A penalty affects only its own peer.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{EpochState, Peer, PublicKey};

/// How long a peer is ignored after it sent something that no honest node sends. For a validator,
/// it is four times as long after each repetition.
const PENALTY: Duration = Duration::from_secs(5);
const MAX_PENALTY_REPETITIONS: u32 = 5;
const MAX_PENALIZED_OTHERS: usize = 4096;

/// Whose budget a peer's messages count against. Identities are free, so all peers outside the
/// validator sets share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Validator(PublicKey),
    Other,
}

/// An authenticated peer, as the budgets know it.
#[derive(Clone)]
pub(crate) struct Sender {
    pub peer: Peer,
    /// A validator's identity in its set, whichever others it presents.
    pub identity: PublicKey,
    pub source: Source,
}

impl Sender {
    pub fn new(peer: Peer, state: &EpochState) -> Self {
        let mut sets = std::iter::once(state.get_validators()).chain(state.iter_sets());
        let member = sets.find_map(|set| Some(set[set.find_peer(&peer)?].keys.identity_key));
        let identity = member.unwrap_or(peer.get_identity());
        Self { peer, identity, source: member.map_or(Source::Other, Source::Validator) }
    }

    pub fn is_validator(&self) -> bool {
        self.source != Source::Other
    }
}

#[derive(Default)]
pub(crate) struct Penalties {
    /// When each validator's penalty ends, and how many it has had.
    validator_penalties: BTreeMap<PublicKey, (Duration, u32)>,
    other_penalties: BTreeMap<PublicKey, Duration>,
}

impl Penalties {
    pub fn penalize_peer(&mut self, sender: &Sender, cause: &dyn std::fmt::Display, now: Duration) {
        let peer = sender.identity;
        if self.is_penalized(sender, now) {
            return;
        }
        if sender.is_validator() {
            let (until, count) = self.validator_penalties.entry(peer).or_default();
            let penalty = PENALTY * 4_u32.pow((*count).min(MAX_PENALTY_REPETITIONS));
            (*until, *count) = (now + penalty, count.saturating_add(1));
            return tracing::warn!(%peer, %cause, "ignoring a validator for {penalty:?}");
        }
        // Identities are free, so only the first of several overlapping penalties is logged.
        if self.other_penalties.is_empty() {
            tracing::warn!(%peer, %cause, "ignoring a peer for {PENALTY:?}");
        }
        if self.other_penalties.len() < MAX_PENALIZED_OTHERS {
            self.other_penalties.insert(peer, now + PENALTY);
        }
    }

    pub fn is_penalized(&self, sender: &Sender, now: Duration) -> bool {
        let until = match sender.is_validator() {
            true => self.validator_penalties.get(&sender.identity).map(|(until, _)| until),
            false => self.other_penalties.get(&sender.identity),
        };
        until.is_some_and(|until| now < *until)
    }

    /// A validator's count of penalties lasts as long as it is in a set of `state`.
    pub fn remove_expired(&mut self, state: &EpochState, now: Duration) {
        self.other_penalties.retain(|_, until| now < *until);
        self.validator_penalties.retain(|identity, _| {
            state.iter_sets().any(|set| set.find_identity(identity).is_some())
        });
    }
}
