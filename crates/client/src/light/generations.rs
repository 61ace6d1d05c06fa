//! Orders the providers' histories by generation.
//!
//! | A provider's generation | Effect |
//! | --- | --- |
//! | Lower than the highest that any provider or the state proves | The provider is ignored |
//! | Equal to the state's | A conflict is a fork |
//! | Higher than the state's | A conflict with the state means that its history was replaced |
//!
//! A handoff without its `generation_preimage` counts as generation 0, so a provider that withholds
//! one only lowers its own rank. The client takes a missing preimage from any provider, at its
//! first call and before it decides a conflict. If none has it, the client may stop although its
//! history is the recovered one.
//!
//! No handoff proves a generation before its `first_trusted_epoch`. A call therefore fails with `stale`
//! instead of a conflict, if that involves a provider that claims such a generation.

use futures_util::future::join_all;
use handoff_types::SignedCheckpoint;
use handoff_verifier::VerifyError;

use super::LightClient;
use super::error::{LightClientError, Result, create_stale_error};
use super::pages::{fetch_generations, fetch_page};
use super::update::UpdateResult;

fn is_conflict<T>(result: &Result<T>) -> bool {
    matches!(result, Err(LightClientError::Conflict(_)))
}

/// Returns the verified checkpoints and handoffs of `results`, and their conflicts with the state.
pub(super) fn copy_updates<'a, T>(
    results: &[UpdateResult<'a, T>],
) -> Vec<UpdateResult<'a, SignedCheckpoint>> {
    let responses = results.iter().filter(|(update, _)| update.claimed_epoch.is_some());
    let copies = responses.map(|(update, result)| {
        let evidence = result.as_ref().err().and_then(LightClientError::get_evidence).cloned();
        (
            update.clone(),
            Err(evidence.map_or(LightClientError::NoProviders, LightClientError::Conflict)),
        )
    });
    copies.collect()
}

impl LightClient {
    /// Replaces `error` by `stale` if it may result from a recovery that no handoff proves yet.
    ///
    /// A conflict remains if it also exists without the providers that claim such a recovery. So a
    /// false claim withholds only the evidence that its provider could have withheld anyway.
    pub(super) async fn defer_during_recovery(
        &self,
        error: LightClientError,
        mut updates: Vec<UpdateResult<'_, SignedCheckpoint>>,
    ) -> LightClientError {
        use LightClientError::{Conflict, Verify};
        use VerifyError::{InvalidConsistencyProof, RetiredKey};
        if !matches!(
            error,
            Conflict(_) | Verify(InvalidConsistencyProof { .. } | RetiredKey { .. })
        ) {
            return error;
        }
        let proven = self.find_highest_generation(updates.iter());
        let claims = join_all(updates.iter().map(async |(update, _)| {
            let number = fetch_generations(update.provider).await.last()?.number;
            (number > proven).then_some((update.provider, number))
        }));
        let claims = Vec::from_iter(claims.await.into_iter().flatten());
        let Some(&(provider, number)) = claims.first() else { return error };
        updates.retain(|(update, _)| {
            claims.iter().all(|(provider, _)| provider.get_url() != update.provider.get_url())
        });
        match self.select_update(updates).await {
            Err(conflict @ Conflict(_)) => conflict,
            _ => create_stale_error(
                provider,
                format!("claims generation {number}, which no handoff proves yet, and {error}"),
            ),
        }
    }

    /// Returns the highest generation number that the state or one of `results` proves.
    pub(super) fn find_highest_generation<'a, 'b: 'a, T: 'a>(
        &self,
        results: impl Iterator<Item = &'a UpdateResult<'b, T>>,
    ) -> u64 {
        let numbers = results.map(|(update, _)| update.history.get_generation_number());
        numbers.fold(self.history.get_generation_number(), u64::max)
    }

    /// Completes the preimages of every history with those of the others, so that one provider
    /// cannot lower the state's generation by withholding one. Each provider is also asked for that
    /// of the state's newest handoff: at the client's first call, and before a conflict is decided.
    pub(super) async fn share_preimages<T>(&mut self, results: &mut [UpdateResult<'_, T>]) {
        let histories = results.iter().map(|(update, _)| &update.history).chain([&self.history]);
        let mut preimages: Vec<_> =
            histories.flat_map(|history| history.iter_preimages().cloned()).collect();
        if let Some(epoch) = self.history.find_missing_preimage()
            && (!self.has_requested_preimage
                || results.iter().any(|(_, result)| is_conflict(result)))
        {
            let providers = results.iter().filter(|(update, _)| update.checkpoint.is_some());
            let requests = providers.map(|(update, _)| fetch_page(update.provider, epoch, epoch));
            for page in join_all(requests).await.into_iter().flatten() {
                self.has_requested_preimage = true;
                preimages.extend(page.preimages);
            }
        }
        self.history.add_preimages(&preimages);
        results.iter_mut().for_each(|(update, _)| update.history.add_preimages(&preimages));
    }

    /// Discards the proofs of lower generations, and fails if a higher one contradicts the state.
    pub(super) fn order_generations<T>(&self, results: &mut [UpdateResult<'_, T>]) -> Result<()> {
        let expected = self.find_highest_generation(results.iter());
        for (update, result) in results.iter_mut() {
            let actual = update.history.get_generation_number();
            let has_proof =
                update.checkpoint.is_some() || !update.handoffs.is_empty() || is_conflict(result);
            if actual < expected && has_proof {
                let cause =
                    format!("is in generation {actual}, which generation {expected} replaces");
                *result = Err(create_stale_error(update.provider, cause));
                (update.handoffs, update.checkpoint) = (Vec::new(), None);
                update.is_not_found_discarded = true;
            }
        }
        // A valid update shows that this generation contains the state, so a conflict is a fork.
        if results.iter().any(|(_, result)| result.is_ok()) {
            return Ok(());
        }
        for (update, result) in results {
            if let Err(LightClientError::Conflict(evidence)) = result
                && let Some(replacement) = self.history.find_replacement(&update.history)
            {
                let evidence = evidence.clone();
                return Err(LightClientError::HistoryReplaced { replacement, evidence });
            }
        }
        Ok(())
    }
}
