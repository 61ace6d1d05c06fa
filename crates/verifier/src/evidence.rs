//! Proof that a chain's group keys signed two messages that cannot both be true.
//!
//! Evidence shows that a key is compromised, or that the operators discarded a part of the log. It
//! does not show which message is the chain's, and a threshold signature does not name its signers.

use std::fmt::{self, Display, Formatter};
use std::num::NonZeroUsize;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Checkpoint, Epoch, Hash, SignedCheckpoint, SignedHandoff, hex_encoded};
use serde::{Deserialize, Serialize};

use crate::{FormatVersion, TrustedState, VerifyError, verify_consistency};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Conflict {
    /// Two different statements that enter one epoch.
    Handoffs(Box<[SignedHandoff; 2]>),
    /// Two checkpoints of any epochs that are not on one chain.
    Checkpoints(Box<[SignedCheckpoint; 2]>),
    /// Two checkpoints of any epochs, and the proof that the longer log has another prefix.
    Logs(Box<[SignedCheckpoint; 2]>, Vec<Hash>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    pub format_version: FormatVersion,
    #[serde(with = "hex_encoded")]
    pub conflict: Conflict,
}

/// Whether no single chain has both checkpoints, as far as they show without a consistency proof.
pub(crate) fn are_checkpoints_in_conflict(first: &Checkpoint, second: &Checkpoint) -> bool {
    let (low, high) = if first.height <= second.height { (first, second) } else { (second, first) };
    (low.height == high.height && low != high)
        || (low.log_size == high.log_size && low.log_root != high.log_root)
        || low.log_size > high.log_size
        || low.epoch > high.epoch
}

impl Evidence {
    /// Returns evidence if the statements conflict. It verifies no signature.
    pub fn from_handoffs(first: &SignedHandoff, second: &SignedHandoff) -> Option<Self> {
        Self::from_conflict(Conflict::Handoffs(Box::new([first.clone(), second.clone()])))
    }

    /// Returns evidence if the checkpoints conflict. It verifies no signature.
    pub fn from_checkpoints(first: &SignedCheckpoint, second: &SignedCheckpoint) -> Option<Self> {
        Self::from_conflict(Conflict::Checkpoints(Box::new([first.clone(), second.clone()])))
    }

    /// Returns evidence if `proof` shows that neither log extends the other. It verifies no signature.
    pub fn from_logs(
        first: &SignedCheckpoint,
        second: &SignedCheckpoint,
        proof: Vec<Hash>,
    ) -> Option<Self> {
        Self::from_conflict(Conflict::Logs(Box::new([first.clone(), second.clone()]), proof))
    }

    fn from_conflict(conflict: Conflict) -> Option<Self> {
        let evidence = Self { format_version: FormatVersion, conflict };
        evidence.has_conflict().then_some(evidence)
    }

    /// Returns the earliest epoch whose key signed one of the messages.
    pub fn get_signer_epoch(&self) -> Epoch {
        match &self.conflict {
            Conflict::Handoffs(pair) => Epoch(pair[0].statement.epoch.0.saturating_sub(1)),
            Conflict::Checkpoints(pair) | Conflict::Logs(pair, _) => {
                pair[0].checkpoint.epoch.min(pair[1].checkpoint.epoch)
            }
        }
    }

    fn has_conflict(&self) -> bool {
        match &self.conflict {
            Conflict::Handoffs(pair) => {
                let [first, second] = pair.each_ref().map(|signed| &signed.statement);
                first.epoch == second.epoch && first != second
            }
            Conflict::Checkpoints(pair) => {
                let [first, second] = pair.each_ref().map(|signed| &signed.checkpoint);
                are_checkpoints_in_conflict(first, second)
            }
            Conflict::Logs(pair, proof) => {
                let result = verify_consistency(&pair[0].checkpoint, &pair[1].checkpoint, proof);
                matches!(result, Err(VerifyError::ConflictingLog { .. }))
            }
        }
    }

    /// Verifies the conflict and both signatures, at any age.
    ///
    /// `handoffs` lead from `state` to the signing keys. Later ones are ignored.
    pub fn verify(
        &self,
        state: &TrustedState,
        handoffs: &[SignedHandoff],
    ) -> Result<(), VerifyError> {
        if !self.has_conflict() {
            return Err(VerifyError::NoConflict);
        }
        let messages = match &self.conflict {
            Conflict::Handoffs(pair) => pair.each_ref().map(|signed| {
                (self.get_signer_epoch(), signed.statement.encode_message(), signed.signature)
            }),
            Conflict::Checkpoints(pair) | Conflict::Logs(pair, _) => {
                pair.each_ref().map(|signed| {
                    (signed.checkpoint.epoch, signed.checkpoint.encode_message(), signed.signature)
                })
            }
        };
        messages.into_iter().try_for_each(|(epoch, message, signature)| {
            let count =
                handoffs.iter().take_while(|handoff| handoff.statement.epoch <= epoch).count();
            let state = state.verify_handoff_signatures(&handoffs[..count], NonZeroUsize::MIN)?;
            let result = state.get_key(epoch)?.verify(&message, &signature);
            result.map_err(|cause| VerifyError::InvalidSignature { epoch, cause })
        })
    }
}

impl Display for Evidence {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        if let Conflict::Logs(pair, proof) = &self.conflict
            && let Err(error) = verify_consistency(&pair[0].checkpoint, &pair[1].checkpoint, proof)
        {
            return write!(
                formatter,
                "{error}: the chain was restored from a backup, or a key is compromised"
            );
        }
        if let Conflict::Checkpoints(pair) = &self.conflict
            && let [first, second] = pair.each_ref().map(|signed| signed.checkpoint.epoch)
            && first != second
        {
            return write!(
                formatter,
                "the keys of epochs {first} and {second} signed conflicting checkpoints"
            );
        }
        write!(
            formatter,
            "the key of epoch {} signed two conflicting messages",
            self.get_signer_epoch()
        )
    }
}
