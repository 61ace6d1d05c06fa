//! Compares the providers' proofs with each other, and selects the highest valid one.
//!
//! - A provider that refuses a receipt or a balance is compared by its newest checkpoint. Its
//!   `not_found` counts only if that checkpoint verifies.
//! - A missing consistency proof is tolerated only after `pruned`, and only if the client trusts no
//!   log yet.
//! - A provider whose checkpoint has a retired key counts as unavailable, with the retryable code
//!   `stale`, unless that checkpoint is newer in time than the trusted one.

use std::cmp::Reverse;

use futures_util::future::join_all;
use handoff_types::SignedCheckpoint;
use handoff_verifier::Evidence;

use super::LightClient;
use super::error::{LightClientError, Result, is_not_found, select_error};
use super::update::{Proof, Update, UpdateResult, check_log};
use crate::NodeClient;

pub(super) struct Selection<'a, T> {
    pub update: Update<'a>,
    pub proof: T,
    /// The providers whose checkpoints were proved to share one log with that of `update`.
    pub compared: Vec<(&'a NodeClient, SignedCheckpoint)>,
}

fn get_log_size(signed: &SignedCheckpoint) -> u64 {
    signed.checkpoint.log_size
}

/// Both updates start at one state, so the first handoffs that differ have the same signer.
fn find_conflict(first: &Update, second: &Update) -> Option<Evidence> {
    let mut pairs = first.handoffs.iter().zip(&second.handoffs);
    let evidence = pairs.find_map(|(first, second)| Evidence::from_handoffs(first, second));
    evidence.or_else(|| {
        Evidence::from_checkpoints(first.checkpoint.as_ref()?, second.checkpoint.as_ref()?)
    })
}

impl LightClient {
    /// Returns a conflict if there is one, else the highest valid update, else a provider's error.
    pub(super) async fn select_update<'a, T: Proof>(
        &self,
        mut results: Vec<UpdateResult<'a, T>>,
    ) -> Result<Selection<'a, T>> {
        for (index, (update, result)) in results.iter().enumerate() {
            let evidence = match result {
                Err(LightClientError::Conflict(evidence)) => Some(evidence.clone()),
                _ => results[..index].iter().find_map(|(other, _)| find_conflict(other, update)),
            };
            if let Some(evidence) = evidence {
                return Err(LightClientError::Conflict(evidence));
            }
        }
        if results
            .iter()
            .any(|(update, result)| !update.is_not_found_discarded && is_not_found(result))
        {
            results.retain(|(update, _)| !update.is_not_found_discarded);
        }
        results.sort_by_key(|(update, _)| {
            Reverse(update.checkpoint.as_ref().map(|signed| signed.checkpoint.height))
        });
        // No two checkpoints conflict, so they are sorted by log size, and equal sizes have equal roots.
        let mut compared: Vec<_> = (results.iter())
            .filter_map(|(update, _)| Some((update.provider, update.checkpoint.clone()?)))
            .collect();
        let mut checkpoints: Vec<_> = compared.iter().map(|(_, signed)| signed.clone()).collect();
        checkpoints.dedup_by_key(|signed| signed.checkpoint.log_size);
        let (mut errors, mut failed_providers, mut is_proof_missing) =
            (Vec::new(), Vec::new(), false);
        for (update, result) in results {
            // A lagging provider has proved nothing about the trusted log, so it is no fallback.
            let is_lagging = !T::IS_RETURNED
                && update.get_log_size() < self.state.checkpoint.as_ref().map(get_log_size);
            let comparison = self.check_shorter_logs(&update, &checkpoints).await;
            is_proof_missing |= comparison.is_err();
            // A refusal leaves the checkpoint valid, but a failed consistency proof does not.
            if comparison.is_err()
                || matches!(
                    result,
                    Err(LightClientError::Verify(_) | LightClientError::PrunedLog { .. })
                )
            {
                failed_providers.push(update.provider.get_url());
            }
            match (comparison, result) {
                (Err(conflict @ LightClientError::Conflict(_)), _) => return Err(conflict),
                (_, Err(error)) | (Err(error), _) => errors.push(error),
                (Ok(_), Ok(_)) if is_proof_missing && is_lagging => {}
                (Ok(unproven_log_sizes), Ok(proof)) => {
                    compared.retain(|(provider, signed)| {
                        let log_size = get_log_size(signed);
                        match Some(log_size) <= update.get_log_size() {
                            true => !unproven_log_sizes.contains(&log_size),
                            false => !failed_providers.contains(&provider.get_url()),
                        }
                    });
                    return Ok(Selection { update, proof, compared });
                }
            }
        }
        Err(select_error(errors).unwrap_or(LightClientError::NoProviders))
    }

    /// Verifies that the log of `update` extends the shorter logs among the verified `checkpoints`.
    ///
    /// A fork's provider can claim to have pruned any proof. That is tolerated only without a trusted
    /// log, where a lagging provider's checkpoint may be of any epoch. `fetch_update` has compared the
    /// log of the trusted size, which extends those of `proven_checkpoints`. Returns the sizes whose
    /// pruned proofs were tolerated.
    async fn check_shorter_logs(
        &self,
        update: &Update<'_>,
        checkpoints: &[SignedCheckpoint],
    ) -> Result<Vec<u64>> {
        let Some(longer) = &update.checkpoint else { return Ok(Vec::new()) };
        let trusted_size = self.state.checkpoint.as_ref().map_or(0, get_log_size);
        let mut checks = Vec::new();
        for shorter in checkpoints {
            if get_log_size(shorter) >= get_log_size(longer) {
                continue;
            }
            let is_proven =
                self.proven_checkpoints.values().any(|proven| *proven == shorter.into());
            checks.push(async move {
                check_log(update.provider, shorter, longer).await.err().filter(
                    |error| match error {
                        LightClientError::Conflict(_) => true,
                        _ => !is_proven && get_log_size(shorter) != trusted_size,
                    },
                )
            });
        }
        let (mut errors, mut unproven_log_sizes) = (Vec::new(), Vec::new());
        for error in join_all(checks).await.into_iter().flatten() {
            match error {
                LightClientError::PrunedLog { log_size } if trusted_size == 0 => {
                    unproven_log_sizes.push(log_size);
                }
                error => errors.push(error),
            }
        }
        select_error(errors).map_or(Ok(unproven_log_sizes), Err)
    }
}
