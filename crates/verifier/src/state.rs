//! The trusted state of a light client and its transitions.
//!
//! Invariants:
//! - `current` has started, and had not ended before `trusted_at_ms`. Keys before it are refused.
//! - `next`, if present, is endorsed by `current`. Any signature by its key shows that it started.
//! - No signature is accepted once `trusting_period_ms` has passed since `trusted_at_ms`.

use std::num::NonZeroUsize;

use handoff_crypto::{CryptoError, Hasher, ThresholdBatchItem, verify_threshold_signatures};
use handoff_types::{
    ChainId, Epoch, EpochKey, Genesis, GroupKey, HandoffStatement, Hash, Randomness, Receipt,
    SignedCheckpoint, SignedHandoff, hex_encoded, merkle,
};
use serde::{Deserialize, Serialize};

use crate::evidence::are_checkpoints_in_conflict;
use crate::{FormatVersion, HandoffHistory, VerifyError};

/// How far a proof's timestamp may be ahead of the verifier's clock.
pub const MAX_CLOCK_DRIFT_MS: u64 = 10 * 60 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedEpoch {
    pub epoch: Epoch,
    pub group_key: GroupKey,
    pub validator_set_hash: Hash,
    /// The hash of the handoff statement that introduced the key, or the genesis hash.
    pub statement_hash: Hash,
}

impl From<&HandoffStatement> for TrustedEpoch {
    fn from(statement: &HandoffStatement) -> Self {
        let HandoffStatement { epoch, group_key, validator_set_hash, .. } = *statement;
        Self { epoch, group_key, validator_set_hash, statement_hash: statement.compute_hash() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedState {
    pub format_version: FormatVersion,
    pub chain_id: ChainId,
    pub trusting_period_ms: u64,
    /// The start of the trusting period: the newest verified timestamp.
    pub trusted_at_ms: u64,
    pub current: TrustedEpoch,
    pub next: Option<TrustedEpoch>,
    /// The highest verified checkpoint.
    #[serde(with = "hex_encoded")]
    pub checkpoint: Option<SignedCheckpoint>,
    /// A light client keeps its handoffs here, so that they are saved too. No verification reads them.
    #[serde(default, skip_serializing_if = "HandoffHistory::is_empty")]
    pub history: HandoffHistory,
}

impl TrustedState {
    /// Trusts `genesis` as it is. [`Genesis::verify`] checks its transcript.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, handoff_types::GenesisError> {
        let current = TrustedEpoch {
            epoch: Epoch(0),
            group_key: genesis.transcript.get_group_key(),
            validator_set_hash: genesis.spec.build_session()?.recipients.get_hash(),
            statement_hash: genesis.compute_hash(),
        };
        Ok(Self {
            format_version: FormatVersion,
            chain_id: genesis.spec.get_chain_id(),
            trusting_period_ms: genesis.spec.parameters.trusting_period_ms,
            trusted_at_ms: genesis.spec.created_at_ms,
            current,
            next: None,
            checkpoint: None,
            history: HandoffHistory::default(),
        })
    }

    /// Returns the newest epoch whose key is known. The next handoff enters the epoch after it.
    pub fn get_latest(&self) -> &TrustedEpoch {
        self.next.as_ref().unwrap_or(&self.current)
    }

    pub fn get_expiry_ms(&self) -> u64 {
        self.trusted_at_ms.saturating_add(self.trusting_period_ms)
    }

    /// Returns the key of the current or the next epoch.
    pub fn get_key(&self, epoch: Epoch) -> Result<EpochKey, VerifyError> {
        match self.find_epoch(epoch) {
            Some(trusted) => {
                Ok(EpochKey { chain_id: self.chain_id, epoch, group_key: trusted.group_key })
            }
            None if epoch < self.current.epoch => {
                Err(VerifyError::RetiredKey { epoch, current_epoch: self.current.epoch })
            }
            None => Err(VerifyError::UnknownKey { epoch, latest_epoch: self.get_latest().epoch }),
        }
    }

    /// Follows consecutive `handoffs`, oldest first, in one batch on `thread_count` threads.
    ///
    /// Handoffs that are already verified are skipped, so concurrent relayers do not fail.
    pub fn verify_handoffs(
        &self,
        handoffs: &[SignedHandoff],
        now_ms: u64,
        thread_count: NonZeroUsize,
    ) -> Result<Self, VerifyError> {
        let state = self.check_expiry(now_ms)?.verify_handoff_signatures(handoffs, thread_count)?;
        check_timestamp(state.trusted_at_ms, now_ms)?;
        Ok(state)
    }

    /// Like [`TrustedState::verify_handoffs`] without the trusting period, for audits.
    ///
    /// The holders of a retired key can sign another history, so the result shows that `handoffs`
    /// are consistent, not that they are the chain's.
    pub fn verify_handoff_signatures(
        &self,
        handoffs: &[SignedHandoff],
        thread_count: NonZeroUsize,
    ) -> Result<Self, VerifyError> {
        let mut state = self.clone();
        let mut signed_messages = Vec::new();
        for SignedHandoff { statement, signature } in handoffs {
            let signer = *state.get_latest();
            if state.append_statement(statement)? {
                signed_messages.push((signer, statement.encode_message(), signature));
            }
        }
        // The batch coefficients are a hash of everything that the batch verifies (Fiat-Shamir).
        let mut hasher = Hasher::default();
        hasher.update(b"handoff/batch-coefficients/v1");
        let mut items = Vec::new();
        for (TrustedEpoch { epoch, group_key, .. }, message, signature) in &signed_messages {
            [&group_key.0[..], message, &signature.0].iter().for_each(|part| hasher.update(part));
            items.push(ThresholdBatchItem { epoch: epoch.0, group_key, message, signature });
        }
        let mut randomness = Randomness::from_key(hasher.finish().0);
        match verify_threshold_signatures(&self.chain_id.0, &items, thread_count, &mut randomness) {
            Ok(()) => Ok(state),
            Err(CryptoError::InvalidBatchItem { index, cause }) => {
                let epoch = Epoch(items[index].epoch);
                Err(VerifyError::InvalidSignature { epoch, cause: *cause })
            }
            Err(cause) => Err(VerifyError::InvalidSignature { epoch: self.current.epoch, cause }),
        }
    }

    /// Like [`TrustedState::verify_handoff_signatures`], but it refuses a known epoch instead of
    /// skipping it, so every one of `handoffs` is verified.
    pub(crate) fn verify_consecutive_signatures(
        &self,
        handoffs: &[SignedHandoff],
        thread_count: NonZeroUsize,
    ) -> Result<Self, VerifyError> {
        for (handoff, offset) in handoffs.iter().zip(1..) {
            let expected = Epoch(self.get_latest().epoch.0.saturating_add(offset));
            let actual = handoff.statement.epoch;
            if actual != expected {
                return Err(VerifyError::EpochGap { expected, actual });
            }
        }
        self.verify_handoff_signatures(handoffs, thread_count)
    }

    /// Verifies a checkpoint. The first one under the next key retires the current key.
    pub fn verify_checkpoint(
        &self,
        signed: &SignedCheckpoint,
        now_ms: u64,
    ) -> Result<Self, VerifyError> {
        let checkpoint = &signed.checkpoint;
        let mut state = self.check_expiry(now_ms)?;
        self.check_chain(checkpoint.chain_id)?;
        let key = self.get_key(checkpoint.epoch)?;
        if self.checkpoint.as_ref() != Some(signed) {
            key.verify(&checkpoint.encode_message(), &signed.signature)
                .map_err(|cause| VerifyError::InvalidSignature { epoch: key.epoch, cause })?;
        }
        check_timestamp(checkpoint.timestamp_ms, now_ms)?;
        let known = self.checkpoint.as_ref().map(|known| &known.checkpoint);
        if known.is_some_and(|known| are_checkpoints_in_conflict(known, checkpoint)) {
            return Err(VerifyError::ConflictingCheckpoint { height: checkpoint.height });
        }
        if let Some(next) = state.next.take_if(|next| next.epoch == checkpoint.epoch) {
            state.current = next;
        }
        if known.is_none_or(|known| known.height < checkpoint.height) {
            state.checkpoint = Some(signed.clone());
        }
        // The newest proof replaces the local time of `restore_trust`, unless that expires the trust.
        let is_newest =
            state.next.is_none() && known.is_none_or(|known| known.height <= checkpoint.height);
        let is_recent = now_ms < checkpoint.timestamp_ms.saturating_add(state.trusting_period_ms);
        if (is_newest && is_recent) || checkpoint.timestamp_ms > state.trusted_at_ms {
            state.trusted_at_ms = checkpoint.timestamp_ms;
        }
        Ok(state)
    }

    /// Verifies that `receipt.entry` is in the log. Its outcome may still be a rejection.
    pub fn verify_receipt(&self, receipt: &Receipt, now_ms: u64) -> Result<Self, VerifyError> {
        let Receipt { entry, proof, checkpoint: signed } = receipt;
        let (position, log_size) = (entry.position, signed.checkpoint.log_size);
        let root =
            merkle::compute_proof_root(entry.compute_leaf_hash(), position.0, log_size, proof);
        if root != Some(signed.checkpoint.log_root) {
            return Err(VerifyError::InvalidInclusionProof { position });
        }
        self.verify_checkpoint(signed, now_ms)
    }

    /// Starts a new trusting period at the statement, or genesis, whose hash is `trusted_hash`.
    ///
    /// The caller has learned from a source that it trusts that this statement began the current
    /// epoch. Handoffs after it are ignored.
    pub fn restore_trust(
        &self,
        handoffs: &[SignedHandoff],
        trusted_hash: Hash,
        now_ms: u64,
    ) -> Result<Self, VerifyError> {
        let mut state = self.clone();
        // Each statement contains the hash of the previous one, so no signature is needed.
        let mut statements = handoffs.iter().map(|handoff| &handoff.statement);
        while state.get_latest().statement_hash != trusted_hash {
            let statement = statements.next();
            state.append_statement(
                statement.ok_or(VerifyError::UnknownTrustedHash(trusted_hash))?,
            )?;
        }
        // A history holds only handoffs whose signatures are verified.
        state.history = HandoffHistory::default();
        Ok(Self { current: *state.get_latest(), next: None, trusted_at_ms: now_ms, ..state })
    }

    fn find_epoch(&self, epoch: Epoch) -> Option<&TrustedEpoch> {
        [&self.current].into_iter().chain(&self.next).find(|trusted| trusted.epoch == epoch)
    }

    /// Checks everything but the signature. Returns whether `statement` is new.
    fn append_statement(&mut self, statement: &HandoffStatement) -> Result<bool, VerifyError> {
        self.check_chain(statement.chain_id)?;
        let (latest, entered) = (*self.get_latest(), TrustedEpoch::from(statement));
        let epoch = entered.epoch;
        if epoch <= latest.epoch {
            return match self.find_epoch(epoch) {
                Some(known) if *known != entered => Err(VerifyError::ConflictingHandoff {
                    epoch,
                    expected: known.statement_hash,
                    actual: entered.statement_hash,
                }),
                _ => Ok(false),
            };
        }
        if epoch != latest.epoch.next() {
            return Err(VerifyError::EpochGap { expected: latest.epoch.next(), actual: epoch });
        }
        let (expected, actual) = (latest.statement_hash, statement.previous_hash);
        if actual != expected {
            return Err(VerifyError::WrongPredecessor { epoch, expected, actual });
        }
        (self.current, self.next) = (latest, Some(entered));
        self.trusted_at_ms = self.trusted_at_ms.max(statement.timestamp_ms);
        Ok(true)
    }

    fn check_chain(&self, actual: ChainId) -> Result<(), VerifyError> {
        let expected = self.chain_id;
        if actual == expected { Ok(()) } else { Err(VerifyError::WrongChain { expected, actual }) }
    }

    /// Returns the state that an operation at `now_ms` starts from, unless its trust has expired.
    ///
    /// [`TrustedState::restore_trust`] with a fast clock leaves a `trusted_at_ms` that fails every
    /// handoff. The stored checkpoint's timestamp replaces it, because `now_ms` would renew expired trust.
    fn check_expiry(&self, now_ms: u64) -> Result<Self, VerifyError> {
        let mut state = self.clone();
        if let Some(signed) = &self.checkpoint
            && let checkpoint_ms = signed.checkpoint.timestamp_ms
            && check_timestamp(self.trusted_at_ms, now_ms.max(checkpoint_ms)).is_err()
        {
            state.trusted_at_ms = checkpoint_ms;
        }
        let (epoch, expired_at_ms) = (state.current.epoch, state.get_expiry_ms());
        if now_ms >= expired_at_ms {
            return Err(VerifyError::TrustExpired { epoch, expired_at_ms, now_ms });
        }
        Ok(state)
    }
}

fn check_timestamp(timestamp_ms: u64, now_ms: u64) -> Result<(), VerifyError> {
    if timestamp_ms > now_ms.saturating_add(MAX_CLOCK_DRIFT_MS) {
        return Err(VerifyError::FutureTimestamp { timestamp_ms, now_ms });
    }
    Ok(())
}
