//! What consensus asks its caller to do.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_types::{Block, ConflictingVotes, ValidatorIndex};

use crate::ConsensusMessage;

#[derive(Debug)]
pub enum Recipients {
    Validators(Vec<ValidatorIndex>),
    AllValidators,
    /// The nodes that get this epoch's proposals without being in its set.
    NonVoters,
}

/// The caller applies effects in order.
#[derive(Debug)]
pub enum Effect {
    /// Append the block to the journal, before the next safety record or commit.
    Append(Block),
    /// Call [`crate::Consensus::approve_payload`] if a vote may vouch for the payload.
    VerifyPayload(Block),
    Send(Recipients, ConsensusMessage),
    /// This node has left the branch that it followed, so some proposed blocks may never commit.
    BranchChanged,
    /// A timeout certificate has ended a term, with the same consequence.
    TermTimedOut,
    /// The first block of a standby has committed.
    TakeoverCommitted,
    /// The signatures are unverified. Each validator is reported at most once.
    ReportConflict(Box<ConflictingVotes>),
}

/// Collects the effects of the components, and the time at which they need the next poll.
#[derive(Default)]
pub(crate) struct Outbox {
    pub own_index: Option<ValidatorIndex>,
    pub effects: VecDeque<Effect>,
    pub deadline: Option<Duration>,
}

impl Outbox {
    pub fn is_own(&self, index: impl Into<Option<ValidatorIndex>>) -> bool {
        self.own_index.is_some() && index.into() == self.own_index
    }

    /// This node is never among the recipients.
    pub fn send_message(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorIndex>,
        message: ConsensusMessage,
    ) {
        let others: Vec<_> = recipients.into_iter().filter(|index| !self.is_own(*index)).collect();
        if !others.is_empty() {
            self.effects.push_back(Effect::Send(Recipients::Validators(others), message));
        }
    }

    /// Returns whether `deadline` has passed. Otherwise it requests a poll at that time.
    pub fn poll_deadline(&mut self, deadline: Duration, now: Duration) -> bool {
        if now < deadline {
            self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
        }
        now >= deadline
    }
}
