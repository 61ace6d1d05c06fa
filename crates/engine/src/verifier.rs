//! The actor that verifies signatures for the replica and the payload actor, so that a peer cannot
//! occupy their threads.
//!
//! The replica's jobs come first, since votes wait for them. A job of the payload actor is one
//! batch of signatures, whatever its streams.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use handoff_epoch::{CommandError, verify_command};
use handoff_mempool::Batch;
use handoff_types::limits::{
    MAX_BARRIERS_PER_BLOCK, MAX_KEY_PROOFS_PER_BLOCK, MAX_PAYLOAD_BYTES,
    MAX_STAKE_CHANGES_PER_BLOCK,
};
use handoff_types::{
    Action, Block, Epoch, EpochState, Hash, HashedTransaction, ProtocolVersion, PublicKey,
    Randomness, ReconfigurationCommand, SharedPayload, SigningDomain, TransactionError,
    TransactionVerifier, VerifiedTransaction, planted_bug,
};

use crate::{Actor, EngineError, Host, PayloadInput, ReplicaInput, VerifierInput};

#[derive(Debug, thiserror::Error)]
pub enum PayloadError {
    #[error("it names the execution rules of an earlier release")]
    LegacyRules,
    #[error("it has an action of protocol version {actual}, but its epoch has version {expected}")]
    Version { expected: ProtocolVersion, actual: ProtocolVersion },
    #[error("it has {actual} {name}, above the limit of {limit}")]
    Limit { name: &'static str, actual: usize, limit: usize },
    #[error(transparent)]
    Transaction(#[from] TransactionError),
    #[error(transparent)]
    Command(#[from] CommandError),
}

pub enum VerificationJob {
    /// Asks whether a vote may vouch for the payload. Its command is verified against `state`, and
    /// without one the command will not execute.
    Payload {
        block: Box<Block>,
        state: Option<Arc<EpochState>>,
        /// The version of the block's epoch.
        version: ProtocolVersion,
    },
    Command {
        peer: PublicKey,
        command: ReconfigurationCommand,
        state: Arc<EpochState>,
    },
}

pub enum VerificationResult {
    Payload { epoch: Epoch, block_hash: Hash, result: Result<(), PayloadError> },
    Command { peer: PublicKey, result: Result<ReconfigurationCommand, CommandError> },
}

pub struct VerifiedBatches {
    pub valid: Vec<Batch<VerifiedTransaction>>,
    /// The peer that sent each of the other batches.
    pub invalid: Vec<(PublicKey, TransactionError)>,
}

pub(crate) struct Verifier {
    transactions: TransactionVerifier,
    batch_jobs: VecDeque<Vec<Batch<HashedTransaction>>>,
}

impl Verifier {
    pub fn new(domain: SigningDomain, thread_count: usize, randomness: Randomness) -> Self {
        Self {
            transactions: TransactionVerifier::new(domain, thread_count, randomness),
            batch_jobs: VecDeque::new(),
        }
    }

    fn run_job(&mut self, job: VerificationJob) -> VerificationResult {
        match job {
            VerificationJob::Payload { block, state, version } => {
                let Block { header, payload } = *block;
                let result = self.verify_payload(&payload, state.as_deref(), version);
                VerificationResult::Payload {
                    epoch: header.epoch,
                    block_hash: header.compute_hash(),
                    result,
                }
            }
            VerificationJob::Command { peer, command, state } => VerificationResult::Command {
                peer,
                result: verify_command(&state, &command).map(|()| command),
            },
        }
    }

    fn verify_batches(&mut self, mut batches: Vec<Batch<HashedTransaction>>) -> VerifiedBatches {
        let groups = batches.iter_mut().map(|batch| std::mem::take(&mut batch.transactions));
        let results = self.transactions.verify_groups(groups.collect());
        let (mut valid, mut invalid) = (Vec::new(), Vec::new());
        for (Batch { lane_id, barriers, .. }, result) in batches.into_iter().zip(results) {
            match result {
                Ok(transactions) => valid.push(Batch { lane_id, barriers, transactions }),
                Err(error) => invalid.push((lane_id.0.peer, error)),
            }
        }
        VerifiedBatches { valid, invalid }
    }

    fn verify_payload(
        &mut self,
        payload: &SharedPayload,
        state: Option<&EpochState>,
        version: ProtocolVersion,
    ) -> Result<(), PayloadError> {
        if payload.is_legacy() {
            return Err(PayloadError::LegacyRules);
        }
        let actions = payload.transactions.iter().map(|transaction| &transaction.body.action);
        if let Some(actual) =
            actions.clone().map(Action::get_first_version).find(|first| *first > version)
        {
            return Err(PayloadError::Version { expected: version, actual });
        }
        let key_proof_count = actions.clone().filter(|action| action.has_key_proof()).count();
        let stake_change_count = actions.filter(|action| action.is_stake_change()).count();
        for (name, actual, limit) in [
            ("bytes", payload.compute_weight(), MAX_PAYLOAD_BYTES),
            ("barriers", payload.barriers.len(), MAX_BARRIERS_PER_BLOCK),
            ("stake changes", stake_change_count, MAX_STAKE_CHANGES_PER_BLOCK),
            ("key proofs", key_proof_count, MAX_KEY_PROOFS_PER_BLOCK),
        ] {
            if actual > limit {
                return Err(PayloadError::Limit { name, actual, limit });
            }
        }
        if let (Some(command), Some(state)) = (&payload.command, state) {
            verify_command(state, command)?;
        }
        if planted_bug!("no-signature-check") {
            return Ok(());
        }
        Ok(self.transactions.verify_payload(payload)?)
    }
}

impl Actor for Verifier {
    type Input = VerifierInput;

    fn handle_input(
        &mut self,
        input: VerifierInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        match input {
            VerifierInput::Verify(job) => host.post(ReplicaInput::Verified(self.run_job(job))),
            VerifierInput::VerifyBatches(batches) => self.batch_jobs.push_back(batches),
            VerifierInput::RecordSignatures(signatures) => {
                self.transactions.record_signatures(signatures)
            }
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        if let Some(batches) = self.batch_jobs.pop_front() {
            host.post(PayloadInput::Verified(self.verify_batches(batches)));
        }
        Ok((!self.batch_jobs.is_empty()).then(|| host.get_time().monotonic))
    }
}

#[cfg(test)]
mod tests {
    use handoff_crypto::SigningKey;
    use handoff_types::limits::MAX_APPLICATION_WORK;
    use handoff_types::{ChainId, Nonce, Payload, TransactionBody};

    use super::*;

    #[test]
    fn no_vote_vouches_for_an_action_of_a_later_version_or_for_too_much_work() {
        let (chain_id, key) = (ChainId::from_name("test"), SigningKey::from_seed(&[1; 32]));
        let mut verifier = Verifier::new((&chain_id).into(), 1, Randomness::from_seed(1));
        let mut verify_transactions = |count, version| {
            let sign_body = |nonce| {
                let action = Action::Application { work: MAX_APPLICATION_WORK, data: [].into() };
                let (sender, nonce) = (key.get_public_key(), Nonce(nonce));
                TransactionBody { sender, nonce, expires_at_ms: 1, action }.sign(&chain_id, &key)
            };
            let payload =
                Payload { transactions: (0..count).map(sign_body).collect(), ..Payload::default() };
            verifier.verify_payload(&payload.into(), None, version)
        };
        assert!(matches!(
            verify_transactions(1, ProtocolVersion::V5),
            Err(PayloadError::Version { .. })
        ));
        assert!(verify_transactions(31, ProtocolVersion::V6).is_ok());
        assert!(matches!(
            verify_transactions(32, ProtocolVersion::V6),
            Err(PayloadError::Limit { .. })
        ));
    }
}
