//! Asks all providers at once, and decides how long to wait for the silent ones.
//!
//! Each provider has the full request timeout. Providers that are linked by `with_alternatives`
//! leave one that has ignored a probe for 5 s only if more than half of the providers agree, and
//! one of them has proved a higher checkpoint from after the start of the call. Short pages of
//! handoffs share one request timeout for every 1,000 handoffs.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};

use super::LightClient;
use super::error::Result;
use super::update::{Proof, UpdateResult};
use crate::{NodeClient, get_unix_time_ms};

/// A linked provider that responds to its probes within this time always gets the full request timeout.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl LightClient {
    /// Returns the providers with a valid proof of the highest generation, if they are more than half
    /// of all providers and at least `min_provider_count`. A conflict among them fails the call anyway.
    fn find_majority<'a, T>(
        &self,
        results: &[(usize, UpdateResult<'a, T>)],
    ) -> Option<Vec<&'a NodeClient>> {
        let results = results.iter().map(|(_, result)| result);
        let generation = self.find_highest_generation(results.clone());
        let providers: Vec<_> = results
            .filter(|(update, result)| {
                result.is_ok() && update.history.get_generation_number() == generation
            })
            .map(|(update, _)| update.provider)
            .collect();
        let count = count_urls(providers.iter().copied());
        (2 * count > count_urls(&self.providers) && count >= self.min_provider_count.get())
            .then_some(providers)
    }

    /// Waits for every provider, since a slow one may have a conflict or the only progress. Silent
    /// ones are abandoned only after a majority has responded, and has proved that its chain is running.
    pub(super) async fn fetch_updates<'a, T: Proof, F: Future<Output = Result<T>>>(
        &self,
        unlinked_providers: &'a [NodeClient],
        fetch_proof: &impl Fn(NodeClient) -> F,
    ) -> Vec<UpdateResult<'a, T>> {
        let started_at_ms = get_unix_time_ms();
        let mut requests = FuturesUnordered::new();
        for (index, provider) in unlinked_providers.iter().enumerate() {
            let request = self.fetch_update(provider, fetch_proof(provider.clone()));
            requests.push(async move { (index, request.await) });
        }
        let mut open_indexes: Vec<_> = (0..self.providers.len()).collect();
        let (mut results, mut repeated_results) = (Vec::new(), Vec::new());
        let mut max_height = None;
        while !open_indexes.is_empty() {
            let mut silences = Vec::new();
            for index in &open_indexes {
                silences.push(self.providers[*index].wait_for_silence(SILENCE_TIMEOUT));
            }
            let majority = self.find_majority(&results);
            let wait_for_progress = async {
                let Some(valid_providers) = majority else { return std::future::pending().await };
                join_all(silences).await;
                loop {
                    for provider in &valid_providers {
                        let request = fetch_proof((*provider).clone());
                        let (update, result) = self.fetch_update(provider, request).await;
                        let has_progressed = result.as_ref().is_ok_and(|proof| {
                            let checkpoint = &proof.get_checkpoint().checkpoint;
                            Some(checkpoint.height) > max_height
                                && checkpoint.timestamp_ms >= started_at_ms
                        });
                        repeated_results.push((update, result));
                        if has_progressed {
                            return;
                        }
                    }
                    tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
                }
            };
            let (index, (update, result)) = tokio::select! {
                biased;
                Some(response) = requests.next() => response,
                () = wait_for_progress => break,
            };
            open_indexes.retain(|other| *other != index);
            if let Ok(proof) = &result {
                max_height = max_height.max(Some(proof.get_checkpoint().checkpoint.height));
            }
            results.push((index, (update, result)));
        }
        results.sort_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).chain(repeated_results).collect()
    }
}

/// A URL that is listed twice is one provider.
pub(super) fn count_urls<'a>(providers: impl IntoIterator<Item = &'a NodeClient>) -> usize {
    providers.into_iter().map(NodeClient::get_url).collect::<BTreeSet<_>>().len()
}
