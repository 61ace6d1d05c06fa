//! A light client: it fetches proofs from providers that it does not trust, and compares them.
//!
//! One provider that answers correctly is enough for progress. A provider that fails or sends an
//! invalid proof is skipped. Two valid proofs that conflict stop the client, with evidence.
//! The client relies on a checkpoint only after a proof that it shares one log with the trusted one.

use std::num::NonZeroUsize;
use std::time::Duration;

use futures_util::future::join_all;
use handoff_api::{ErrorCode, MAX_PAGE_SIZE};
use handoff_types::{
    AccountId, BalanceProof, DecodeError, Epoch, Hash, Position, Receipt, SignedCheckpoint,
    SignedHandoff,
};
use handoff_verifier::{
    Evidence, TrustedState, VerifyError, get_consistency_sizes, verify_consistency,
};

use crate::{ClientError, NodeClient, get_unix_time_ms};

#[derive(Debug, thiserror::Error)]
pub enum LightClientError {
    #[error("no provider is configured")]
    NoProviders,
    #[error(transparent)]
    Request(#[from] ClientError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error("the provider sent the receipt of position {actual}, expected {expected}")]
    WrongPosition { expected: Position, actual: Position },
    #[error("the provider sent the balance of account {actual}, expected {expected}")]
    WrongAccount { expected: AccountId, actual: AccountId },
    #[error("the provider's checkpoint has {log_size} entries, expected position {min_position}")]
    OldCheckpoint { min_position: Position, log_size: u64 },
    #[error(
        "the provider has pruned the log at position {log_size}, so it cannot prove that its log \
         extends the trusted one: add a provider that keeps that position, or start from a new state"
    )]
    PrunedLog { log_size: u64 },
    #[error("{0}")]
    Conflict(Evidence),
}

type Result<T> = std::result::Result<T, LightClientError>;

/// What one provider has proved: the handoffs from the trusted state to a checkpoint.
struct Update {
    handoffs: Vec<SignedHandoff>,
    checkpoint: SignedCheckpoint,
    state: TrustedState,
}

pub struct LightClient {
    state: TrustedState,
    providers: Vec<NodeClient>,
}

pub(crate) fn get_thread_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

pub(crate) async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(job).await.expect("verification does not panic")
}

/// Fetches one page of the handoffs from epoch `from` to epoch `last`. It is never empty.
async fn fetch_page(provider: &NodeClient, from: Epoch, last: Epoch) -> Result<Vec<SignedHandoff>> {
    let limit = last.0.saturating_sub(from.0).saturating_add(1).min(MAX_PAGE_SIZE as u64) as usize;
    let mut page = provider.get_handoffs(from, limit, Duration::from_secs(1)).await?.decode()?;
    page.truncate(limit);
    match page.first().map(|handoff| handoff.statement.epoch) {
        Some(actual) if actual == from => Ok(page),
        Some(actual) => Err(VerifyError::EpochGap { expected: from, actual }.into()),
        None => {
            let latest_epoch = Epoch(from.0.saturating_sub(1));
            Err(VerifyError::UnknownKey { epoch: last, latest_epoch }.into())
        }
    }
}

/// Verifies each page before it requests the next, so a provider cannot send an endless chain.
async fn fetch_update(
    provider: &NodeClient,
    trusted: &TrustedState,
    checkpoint: SignedCheckpoint,
) -> Result<Update> {
    let (mut state, mut handoffs) = (trusted.clone(), Vec::new());
    let epoch = checkpoint.checkpoint.epoch;
    while state.get_latest().epoch < epoch {
        let page = fetch_page(provider, state.get_latest().epoch.next(), epoch).await?;
        handoffs.extend_from_slice(&page);
        let verify = move || state.verify_handoffs(&page, get_unix_time_ms(), get_thread_count());
        state = run_blocking(verify).await?;
    }
    match state.verify_checkpoint(&checkpoint, get_unix_time_ms()) {
        Ok(state) => Ok(Update { handoffs, checkpoint, state }),
        Err(error) => {
            let known = trusted.checkpoint.as_ref();
            let evidence = known.and_then(|known| Evidence::from_checkpoints(known, &checkpoint));
            let evidence = evidence.filter(|evidence| evidence.verify(trusted, &[]).is_ok());
            Err(evidence.map_or(error.into(), LightClientError::Conflict))
        }
    }
}

/// Verifies that the logs of the trusted checkpoint and of the verified `signed` do not diverge.
async fn check_log(
    provider: &NodeClient,
    trusted: &TrustedState,
    signed: &SignedCheckpoint,
) -> Result<()> {
    let Some(known) = &trusted.checkpoint else { return Ok(()) };
    let sizes = get_consistency_sizes(&known.checkpoint, &signed.checkpoint);
    let Some((old_size, new_size)) = sizes else { return Ok(()) };
    let proof = match provider.get_consistency_proof(old_size, new_size).await {
        Err(error) if error.get_code() == Some(ErrorCode::Pruned) => {
            return Err(LightClientError::PrunedLog { log_size: old_size });
        }
        result => result?.proof,
    };
    verify_consistency(&known.checkpoint, &signed.checkpoint, &proof).map_err(|error| {
        Evidence::from_logs(known, signed, proof).map_or(error.into(), LightClientError::Conflict)
    })
}

/// Both updates start at one state, so the first handoffs that differ have the same signer.
fn find_conflict(first: &Update, second: &Update) -> Option<Evidence> {
    let mut pairs = first.handoffs.iter().zip(&second.handoffs);
    let evidence = pairs.find_map(|(first, second)| Evidence::from_handoffs(first, second));
    evidence.or_else(|| Evidence::from_checkpoints(&first.checkpoint, &second.checkpoint))
}

impl LightClient {
    pub fn new(state: TrustedState, providers: Vec<NodeClient>) -> Self {
        Self { state, providers }
    }

    /// Returns the state to save. It changes only when a call succeeds.
    pub fn get_state(&self) -> &TrustedState {
        &self.state
    }

    /// Asks every provider for its newest checkpoint, and advances to the highest one.
    ///
    /// Returns the handoffs verified on the way. Call it periodically to follow the chain.
    pub async fn update_state(&mut self) -> Result<Vec<SignedHandoff>> {
        let results = join_all(self.providers.iter().map(|provider| async {
            let checkpoint = provider.get_checkpoint().await?.decode()?;
            let update = fetch_update(provider, &self.state, checkpoint).await?;
            // A provider that lags changes nothing, and cannot prove anything about a longer log.
            if update.state != self.state {
                check_log(provider, &self.state, &update.checkpoint).await?;
            }
            Ok(update)
        }));
        let update = select_update(results.await)?;
        self.state = update.state;
        Ok(update.handoffs)
    }

    /// Returns a verified receipt of the entry at `position`, after comparing all providers'.
    pub async fn fetch_receipt(&mut self, position: Position) -> Result<Receipt> {
        let results = join_all(self.providers.iter().map(|provider| async {
            let receipt = provider.get_receipt(position).await?.decode()?;
            let (expected, actual) = (position, receipt.entry.position);
            if actual != expected {
                return Err(LightClientError::WrongPosition { expected, actual });
            }
            let update = fetch_update(provider, &self.state, receipt.checkpoint.clone()).await?;
            update.state.verify_receipt(&receipt, get_unix_time_ms())?;
            check_log(provider, &self.state, &update.checkpoint).await?;
            Ok((update, receipt))
        }));
        let results = results.await;
        self.adopt_highest(results)
    }

    /// Returns the verified balance of `account` at the highest checkpoint that a provider proves.
    ///
    /// That checkpoint includes the entry at `min_position`. Without it, providers that all lie may
    /// present an old balance. An error `not_found` is a provider's word, since it has no proof.
    pub async fn fetch_balance(
        &mut self,
        account: &AccountId,
        min_position: Option<Position>,
    ) -> Result<BalanceProof> {
        let results = join_all(self.providers.iter().map(|provider| async {
            let proof = provider.get_balance_proof(account, min_position).await?.decode()?;
            let (expected, actual) = (*account, proof.account);
            if actual != expected {
                return Err(LightClientError::WrongAccount { expected, actual });
            }
            let log_size = proof.checkpoint.checkpoint.log_size;
            if let Some(min_position) = min_position.filter(|position| position.0 >= log_size) {
                return Err(LightClientError::OldCheckpoint { min_position, log_size });
            }
            let update = fetch_update(provider, &self.state, proof.checkpoint.clone()).await?;
            update.state.verify_balance(&proof, get_unix_time_ms())?;
            check_log(provider, &self.state, &update.checkpoint).await?;
            Ok((update, proof))
        }));
        let results = results.await;
        self.adopt_highest(results)
    }

    /// Advances to the highest update, and returns the proof that came with it.
    fn adopt_highest<T>(&mut self, results: Vec<Result<(Update, T)>>) -> Result<T> {
        let mut proofs = Vec::new();
        let updates = results.into_iter().map(|result| {
            result.map(|(update, proof)| {
                proofs.push((update.checkpoint.clone(), proof));
                update
            })
        });
        let update = select_update(updates.collect())?;
        self.state = update.state;
        let selected = proofs.into_iter().find(|(checkpoint, _)| *checkpoint == update.checkpoint);
        Ok(selected.expect("each update came with a proof").1)
    }

    /// Starts a new trusting period: see [`TrustedState::restore_trust`].
    pub async fn restore_trust(&mut self, trusted_hash: Hash) -> Result<()> {
        let mut result = Err(LightClientError::NoProviders);
        for provider in &self.providers {
            result = self.find_trusted_statement(provider, trusted_hash).await;
            if result.is_ok() {
                break;
            }
        }
        result.map(|state| self.state = state)
    }

    async fn find_trusted_statement(
        &self,
        provider: &NodeClient,
        hash: Hash,
    ) -> Result<TrustedState> {
        let last_epoch = provider.get_checkpoint().await?.epoch;
        let (mut state, mut page) = (self.state.clone(), Vec::new());
        loop {
            let error = match state.restore_trust(&page, hash, get_unix_time_ms()) {
                Ok(restored) => return Ok(restored),
                Err(error) => error,
            };
            let verify = move || state.verify_handoff_signatures(&page, get_thread_count());
            state = run_blocking(verify).await?;
            if state.get_latest().epoch >= last_epoch {
                return Err(error.into());
            }
            page = fetch_page(provider, state.get_latest().epoch.next(), last_epoch).await?;
        }
    }
}

/// Returns a conflict if there is one, else the highest update, else a provider's error.
fn select_update(results: Vec<Result<Update>>) -> Result<Update> {
    let (mut updates, mut error) = (Vec::new(), LightClientError::NoProviders);
    for result in results {
        match result {
            Ok(update) => match updates.iter().find_map(|other| find_conflict(other, &update)) {
                Some(evidence) => return Err(LightClientError::Conflict(evidence)),
                None => updates.push(update),
            },
            Err(conflict @ LightClientError::Conflict(_)) => return Err(conflict),
            // An expired trusting period explains more than an unreachable provider.
            Err(_) if matches!(error, LightClientError::Verify(_)) => {}
            Err(other) => error = other,
        }
    }
    updates.into_iter().max_by_key(|update| update.checkpoint.checkpoint.height).ok_or(error)
}
