//! Obtains the handoffs that precede the trusted state: at a trusted hash, and for a state that
//! lacks them. Without them, a client cannot detect that a recovery has discarded its epoch.
//!
//! A trusted hash changes nothing if the state has advanced beyond its statement within the
//! trusting period. It also resolves a fork, since an older message of the same generation is no
//! conflict.
//!
//! A clock that is ahead when trust is restored leaves no trace, because the first checkpoint
//! replaces the period's start with its own timestamp. If the clock was ahead by more than the
//! trusting period, the client counts from the stored checkpoint once the clock is right. Without a
//! checkpoint, or after that period, it needs the trusted hash again.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::future::join_all;
use handoff_api::MAX_PAGE_SIZE;
use handoff_types::{Epoch, Hash, SignedHandoff};
use handoff_verifier::{HandoffHistory, TrustedEpoch, TrustedState, VerifyError};

use super::error::{LightClientError, Result, replace_not_found};
use super::pages::{PageReader, fetch_checkpoint, fetch_page};
use super::update::{Update, UpdateResult};
use super::{LightClient, get_thread_count, run_blocking};
use crate::{ClientError, NodeClient, get_unix_time_ms};

impl LightClient {
    /// Restores a saved [`LightClient::get_history`]. Handoffs that do not lead to the state are ignored.
    #[must_use]
    pub fn with_history(self, mut history: HandoffHistory) -> Self {
        history.retain_trusted(&self.state, get_unix_time_ms());
        if history.is_empty() { self } else { Self { history, is_history_complete: false, ..self } }
    }

    /// Returns the handoffs that prove a fork before the state's epoch. The state includes them, so
    /// only a caller that stores the two separately needs this.
    pub fn get_history(&self) -> &HandoffHistory {
        &self.history
    }

    /// Fetches the handoffs that the history lacks, and compares the providers whose proofs were
    /// refused with them. After a failure, the call must verify nothing.
    pub(super) async fn complete_history<T>(
        &mut self,
        results: &mut [UpdateResult<'_, T>],
    ) -> Result<()> {
        let (old_range, mut errors) = (self.history.get_epoch_range(), Vec::new());
        for (update, _) in results.iter().filter(|(update, _)| update.checkpoint.is_some()) {
            if self.is_history_complete {
                break;
            }
            match self.fetch_older_history(update.provider).await {
                Ok(history) => (self.history, self.is_history_complete) = (history, true),
                Err(error) => errors.push(error),
            }
        }
        if !self.is_history_complete {
            let epoch = self.state.get_latest().epoch;
            let error = errors.into_iter().find(LightClientError::is_retryable);
            return Err(error.unwrap_or(LightClientError::MissingHistory { epoch }));
        }
        if self.history.get_epoch_range() == old_range {
            return Ok(());
        }
        let comparisons = results.iter_mut().map(async |(update, result)| {
            let is_refused = match result {
                Err(LightClientError::Request(error)) => error.get_code().is_some(),
                Err(LightClientError::Verify(_)) => true,
                _ => false,
            };
            if !update.is_fork {
                update.history = self.extend_history(update);
                if let (Err(_), Some(epoch)) = (&result, update.claimed_epoch) {
                    update.history.truncate_after(epoch);
                }
            }
            if is_refused && let Some(evidence) = self.fetch_fork(update).await {
                *result = Err(LightClientError::Conflict(evidence));
            }
        });
        join_all(comparisons).await;
        Ok(())
    }

    /// Returns the trusted history, followed by the handoffs of `update`.
    pub(super) fn extend_history(&self, update: &Update) -> HandoffHistory {
        let mut history = self.history.clone();
        history.append_handoffs(&self.state, &update.handoffs);
        history.add_preimages(&update.history.iter_preimages().cloned().collect::<Vec<_>>());
        history
    }

    /// Returns the providers whose errors may result from a fork that the state cannot prove for lack
    /// of any history.
    pub(super) fn list_fork_suspects<'a, T>(
        &self,
        results: &[UpdateResult<'a, T>],
    ) -> Vec<&'a NodeClient> {
        use VerifyError::{InvalidSignature, RetiredKey, WrongPredecessor};
        let lacks_history = self.history.is_empty() && self.state.get_latest().epoch > Epoch(0);
        let suspects = results.iter().filter(|(_, result)| {
            lacks_history
                && matches!(
                    result,
                    Err(LightClientError::Verify(
                        InvalidSignature { .. } | RetiredKey { .. } | WrongPredecessor { .. }
                    ))
                )
        });
        suspects.map(|(update, _)| update.provider).collect()
    }

    /// Whether one of `providers` shows a history without the state's latest statement. An invalid
    /// signature alone says nothing about the state.
    pub(super) async fn has_other_history(&self, providers: &[&NodeClient]) -> bool {
        let latest = self.state.get_latest();
        let requests =
            providers.iter().map(|provider| provider.get_handoffs(latest.epoch, 1, Duration::ZERO));
        let pages =
            join_all(requests).await.into_iter().filter_map(|page| page.ok()?.decode().ok());
        let mut hashes = pages.map(|page| Some(page.first()?.statement.compute_hash()));
        hashes.any(|hash| hash != Some(latest.statement_hash))
    }

    async fn fetch_older_history(&self, provider: &NodeClient) -> Result<HandoffHistory> {
        let (state, mut history) = (self.state.clone(), self.history.clone());
        let Some((last, hash)) = history.find_missing_handoff(&state) else { return Ok(history) };
        let min_timestamp_ms = get_unix_time_ms().saturating_sub(state.trusting_period_ms);
        let is_expired =
            |handoff: &SignedHandoff| handoff.statement.timestamp_ms <= min_timestamp_ms;
        let newest = fetch_page(provider, last, last).await?.handoffs.remove(0);
        if newest.statement.compute_hash() != hash {
            return Err(VerifyError::UnknownTrustedHash(hash).into());
        }
        if is_expired(&newest) {
            return Ok(history);
        }
        let first = Epoch(last.0.saturating_sub(MAX_PAGE_SIZE as u64) + 1);
        let mut page = fetch_page(provider, first, last).await?;
        let signer = match page.handoffs.iter().rposition(is_expired) {
            None if first == Epoch(1) => {
                let genesis = provider.get_genesis().await?;
                let invalid = |_| VerifyError::UnknownTrustedHash(hash);
                TrustedState::from_genesis(&genesis).map_err(invalid)?.current
            }
            index => {
                let index = index.unwrap_or(0);
                let signer = TrustedEpoch::from(&page.handoffs[index].statement);
                page.handoffs.drain(..=index);
                signer
            }
        };
        let verify = move || {
            history.prepend_handoffs(&state, signer, &page.handoffs, get_thread_count())?;
            history.add_preimages(&page.preimages);
            Ok(history)
        };
        run_blocking(verify).await
    }

    /// Starts a new trusting period: see [`TrustedState::restore_trust`]. The state keeps the handoffs
    /// that lead to `trusted_hash`. It changes nothing if the history shows that the state has already
    /// advanced beyond that statement.
    pub async fn restore_trust(&mut self, trusted_hash: Hash) -> Result<()> {
        self.check_conflict()?;
        self.history.retain_trusted(&self.state, get_unix_time_ms());
        if self.history.has_predecessor(trusted_hash) {
            return Ok(());
        }
        let (mut providers, mut errors) = (VecDeque::from(self.providers.clone()), Vec::new());
        while let Some(provider) = providers.pop_front() {
            match self.find_trusted_statement(&provider, trusted_hash).await {
                Ok(state) => {
                    (self.history, self.state) = (state.history.clone(), state);
                    self.is_compared = false;
                    return Ok(());
                }
                Err(LightClientError::Request(ClientError::Silent { .. })) => {
                    providers.push_back(provider.with_alternatives(&[]))
                }
                Err(error) => errors.push(error),
            }
        }
        // An unavailable provider may have the statement that a lagging one lacks.
        Err(errors
            .into_iter()
            .max_by_key(LightClientError::is_retryable)
            .unwrap_or(LightClientError::NoProviders))
    }

    async fn find_trusted_statement(
        &self,
        provider: &NodeClient,
        hash: Hash,
    ) -> Result<TrustedState> {
        let mut last_epoch = fetch_checkpoint(provider).await?.epoch;
        let (mut state, mut history) = (self.state.clone(), self.history.clone());
        let mut reader = PageReader::new(provider);
        while state.get_latest().statement_hash != hash {
            let next_epoch = state.get_latest().epoch.next();
            // The checkpoint may be outdated, whereas an empty page follows a read barrier.
            if next_epoch > last_epoch {
                let result = reader.get_handoffs(next_epoch, 1, Duration::ZERO).await;
                if replace_not_found(provider, "handoffs", result)?.handoffs.is_empty() {
                    return Err(VerifyError::UnknownTrustedHash(hash).into());
                }
                last_epoch = next_epoch;
            }
            let mut page = reader.fetch_page(next_epoch, last_epoch).await?;
            let is_trusted = |handoff: &SignedHandoff| handoff.statement.compute_hash() == hash;
            if let Some(index) = page.handoffs.iter().position(is_trusted) {
                page.handoffs.truncate(index + 1);
            }
            history.append_handoffs(&state, &page.handoffs);
            history.add_preimages(&page.preimages);
            let verify =
                move || state.verify_handoff_signatures(&page.handoffs, get_thread_count());
            state = run_blocking(verify).await?;
        }
        history.mark_anchor();
        Ok(TrustedState { history, ..state.restore_trust(&[], hash, get_unix_time_ms())? })
    }
}
