//! Compares the providers' proofs with each other, and selects the highest valid one.
//!
//! - A provider that refuses a receipt or a balance is compared by its newest checkpoint. Its
//!   `not_found` counts only if that checkpoint verifies.
//! - A missing consistency proof is tolerated only after `pruned`, and only if the client trusts no
//!   log yet.
//! - A provider counts as compared only after a consistency proof between its log and the selected one.
//! - No proof is returned under a key that another provider's checkpoint has retired.
//! - A provider whose checkpoint has a retired key counts as unavailable, with the retryable code
//!   `stale`, unless that checkpoint is newer in time than the trusted one.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures_util::future::join_all;
use handoff_types::SignedCheckpoint;
use handoff_verifier::Evidence;

use super::LightClient;
use super::error::{LightClientError, Result, create_stale_error, is_not_found, select_error};
use super::update::{Proof, Update, UpdateResult, check_log};
use crate::NodeClient;

pub(super) struct Selection<'a, T> {
    pub update: Update<'a>,
    pub proof: T,
    /// The providers whose checkpoints were proved to share one log with that of `update`.
    pub compared: Vec<(&'a NodeClient, SignedCheckpoint)>,
    /// The longest log among all providers' valid checkpoints.
    pub max_log_size: u64,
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
        let highest = checkpoints.first().map(|signed| &signed.checkpoint);
        let (max_epoch, max_log_size) =
            highest.map(|highest| (highest.epoch, highest.log_size)).unwrap_or_default();
        // These are the providers' URLs, each with a shorter log that it was proved to extend.
        let mut extensions = BTreeSet::new();
        let (mut errors, mut is_proof_missing) = (Vec::new(), false);
        for (update, result) in results {
            // A lagging provider has proved nothing about the trusted log, so it is no fallback.
            let is_lagging = !T::IS_RETURNED
                && update.get_log_size() < self.state.checkpoint.as_ref().map(get_log_size);
            let comparison = self.check_shorter_logs(&update, &checkpoints).await;
            is_proof_missing |= comparison.is_err();
            if let Ok(log_sizes) = &comparison
                && !matches!(result, Err(LightClientError::Verify(_)))
            {
                extensions.extend(log_sizes.iter().map(|size| (update.provider.get_url(), *size)));
            }
            match (comparison, result) {
                (Err(conflict @ LightClientError::Conflict(_)), _) => return Err(conflict),
                (_, Err(error)) | (Err(error), _) => errors.push(error),
                (Ok(_), Ok(_)) if is_proof_missing && is_lagging => {}
                (Ok(_), Ok(proof))
                    if T::IS_RETURNED && proof.get_checkpoint().checkpoint.epoch < max_epoch =>
                {
                    let epoch = proof.get_checkpoint().checkpoint.epoch;
                    let cause = format!("has a checkpoint of epoch {epoch}, expected {max_epoch}");
                    errors.push(create_stale_error(update.provider, cause));
                }
                (Ok(prefix_sizes), Ok(proof)) => {
                    let selected_size = get_log_size(proof.get_checkpoint());
                    compared.retain(|(provider, signed)| match get_log_size(signed) {
                        size if size < selected_size => prefix_sizes.contains(&size),
                        size if size == selected_size => true,
                        _ => extensions.contains(&(provider.get_url(), selected_size)),
                    });
                    return Ok(Selection { update, proof, compared, max_log_size });
                }
            }
        }
        Err(select_error(errors).unwrap_or(LightClientError::NoProviders))
    }

    /// Returns the sizes of the shorter logs among the verified `checkpoints` that the log of `update`
    /// is proved to extend.
    ///
    /// A fork's provider can claim to have pruned any proof. That is tolerated only without a trusted
    /// log, where a lagging provider's checkpoint may be of any epoch. A missing proof from a known
    /// prefix of the trusted log is no error, because the comparison with the trusted log decides it.
    async fn check_shorter_logs(
        &self,
        update: &Update<'_>,
        checkpoints: &[SignedCheckpoint],
    ) -> Result<Vec<u64>> {
        let Some(longer) = &update.checkpoint else { return Ok(Vec::new()) };
        let trusted_size = self.state.checkpoint.as_ref().map_or(0, get_log_size);
        let is_trusted_prefix = |signed: &SignedCheckpoint| {
            get_log_size(signed) == trusted_size
                || self.proven_checkpoints.values().any(|proven| *proven == signed.into())
        };
        let is_consistent = update.is_consistent || is_trusted_prefix(longer);
        let shorter_logs =
            checkpoints.iter().filter(|other| get_log_size(other) < get_log_size(longer));
        let checks = shorter_logs
            .map(async |shorter| (shorter, check_log(update.provider, shorter, longer).await));
        let (mut errors, mut log_sizes) = (Vec::new(), Vec::new());
        for (shorter, result) in join_all(checks).await {
            match result {
                Ok(()) => log_sizes.push(get_log_size(shorter)),
                Err(conflict @ LightClientError::Conflict(_)) => return Err(conflict),
                Err(_) if is_trusted_prefix(shorter) => {
                    log_sizes.extend(is_consistent.then_some(get_log_size(shorter)));
                }
                Err(LightClientError::PrunedLog { .. }) if trusted_size == 0 => {}
                Err(error) => errors.push(error),
            }
        }
        select_error(errors).map_or(Ok(log_sizes), Err)
    }
}
