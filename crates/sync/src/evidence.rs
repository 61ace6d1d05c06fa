//! Threshold signatures that show how far the chain has advanced, and their comparison with a
//! node's own state.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::Snapshot;
use handoff_storage::Conflict;
use handoff_types::{
    Checkpoint, Epoch, EpochKey, HandoffStatement, Phase, ResumeFloor, SignedCheckpoint,
    SignedHandoff,
};

/// A signed statement about committed blocks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProgressEvidence {
    Handoff(SignedHandoff),
    Checkpoint(SignedCheckpoint),
}

impl ProgressEvidence {
    /// Returns the epoch whose key signs this evidence.
    pub fn get_signing_epoch(&self) -> Epoch {
        match self {
            Self::Handoff(signed) => Epoch(signed.statement.epoch.0.saturating_sub(1)),
            Self::Checkpoint(signed) => signed.checkpoint.epoch,
        }
    }

    /// Whether `key` has signed the first element of `proof`, and the key in each handoff the next.
    pub fn is_valid_proof(proof: &[Self], mut key: EpochKey) -> bool {
        proof.iter().all(|evidence| match evidence {
            _ if evidence.get_signing_epoch() != key.epoch => false,
            Self::Handoff(SignedHandoff { statement, signature }) => {
                let is_valid = key.verify(&statement.encode_message(), signature).is_ok();
                (key.epoch, key.group_key) = (statement.epoch, statement.group_key);
                is_valid
            }
            Self::Checkpoint(SignedCheckpoint { checkpoint, signature }) => {
                key.verify(&checkpoint.encode_message(), signature).is_ok()
            }
        })
    }

    /// Whether `state` has yet to enter the handoff's epoch, or to reach the checkpoint's height.
    pub fn is_ahead_of(&self, state: &Snapshot) -> bool {
        match self {
            Self::Handoff(signed) => signed.statement.epoch > state.get_view().get_epoch(),
            Self::Checkpoint(signed) => signed.checkpoint.height > state.get_head().height,
        }
    }

    /// Returns `floor`, raised to what this evidence shows.
    pub fn raise_floor(&self, floor: ResumeFloor) -> ResumeFloor {
        match self {
            // The old key endorses a handoff before the switch commits.
            Self::Handoff(_) => {
                ResumeFloor { epoch: floor.epoch.max(self.get_signing_epoch()), ..floor }
            }
            Self::Checkpoint(SignedCheckpoint { checkpoint, .. }) => {
                ResumeFloor { height: floor.height.max(checkpoint.height), ..floor }
            }
        }
    }

    /// Returns the conflict if this evidence and `state` provably belong to different histories.
    pub fn find_conflict(&self, state: &Snapshot) -> Option<Conflict> {
        let height = state.get_head().height;
        match self {
            Self::Handoff(signed) => (!is_handoff_consistent(&signed.statement, state))
                .then(|| Conflict::Handoff { height, handoff: Box::new(signed.clone()) }),
            Self::Checkpoint(signed) => (!is_checkpoint_consistent(&signed.checkpoint, state))
                .then(|| Conflict::Checkpoint { height, signed: Box::new(signed.clone()) }),
        }
    }
}

/// A statement that `state` lacks must describe a later block.
fn is_handoff_consistent(statement: &HandoffStatement, state: &Snapshot) -> bool {
    let next_statement = match &state.get_view().phase {
        Phase::KeyCommitted { statement, .. } => Some(statement),
        Phase::Switching { next, .. } => next.summary.handoff.as_ref().map(|own| &own.statement),
        Phase::Active | Phase::Frozen { .. } => None,
    };
    let summary = state.get_epoch_summary(statement.epoch);
    let own_statement = summary.and_then(|summary| Some(&summary.handoff.as_ref()?.statement));
    match own_statement.or(next_statement.filter(|next| next.epoch == statement.epoch)) {
        Some(own_statement) => own_statement == statement,
        None => {
            statement.timestamp_ms >= state.get_head().timestamp_ms
                && statement.log_size >= state.get_log_size()
        }
    }
}

/// The epoch, the chain time and the log size never decrease with the height.
fn is_checkpoint_consistent(checkpoint: &Checkpoint, state: &Snapshot) -> bool {
    let head = state.get_head();
    let height_order = checkpoint.height.cmp(&head.height);
    let orders = [
        checkpoint.epoch.cmp(&state.get_view().get_epoch()),
        checkpoint.timestamp_ms.cmp(&head.timestamp_ms),
        checkpoint.log_size.cmp(&state.get_log_size()),
    ];
    orders.iter().all(|order| order.is_eq() || *order == height_order)
        && (height_order.is_ne() || checkpoint.block_hash == head.block_hash)
}
