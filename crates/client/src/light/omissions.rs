//! Compares an account's page with those of the other providers, since no proof shows that it is complete.
//!
//! | Another provider's page | Effect |
//! | --- | --- |
//! | Proves an entry that the page lacks | It replaces the page, and the comparison starts again |
//! | Lacks an entry of the page | That provider is not compared |
//! | Is empty like the page, but ends below its provider's checkpoint | That provider is not compared |
//! | Agrees up to its `next_position` | It confirms the page up to that position |
//!
//! The result ends at the lowest confirmed position, so every compared provider has confirmed all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use handoff_api::{Cursor, ErrorCode, MAX_RECEIPT_PAGE_SIZE, ReceiptPage};
use handoff_types::{AccountId, Position};
use tokio::time::{Instant, sleep_until};

use super::collection::count_urls;
use super::entries::VerifiedPage;
use super::error::{LightClientError, Result, create_stale_error};
use super::update::UpdateResult;
use super::{LightClient, UncomparedProvider};
use crate::{ClientError, NodeClient};

/// Once a majority has confirmed a page, the others get this time, or as much again as the majority took.
const MIN_WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

enum Comparison {
    AgreesBelow(Position),
    Adds(Position, Box<ReceiptPage>),
    Refused(ClientError),
    Failed(LightClientError),
}

/// Returns the URLs of the providers with a valid checkpoint, each with the lowest `next_position` of an
/// honest empty page from now on. That is its log size, or the highest one if its key is retired.
pub(super) fn list_witnesses<T>(results: &[UpdateResult<'_, T>]) -> BTreeMap<String, u64> {
    let checkpoints = results.iter().filter_map(|(update, _)| {
        Some((update.provider.get_url(), &update.checkpoint.as_ref()?.checkpoint))
    });
    let newest = checkpoints.clone().map(|(_, checkpoint)| (checkpoint.epoch, checkpoint.log_size));
    let (max_epoch, max_size) = newest.max().unwrap_or_default();
    let sizes = checkpoints.map(|(url, checkpoint)| {
        (url.into(), if checkpoint.epoch < max_epoch { max_size } else { checkpoint.log_size })
    });
    sizes.collect()
}

fn create_omission_error(provider: &NodeClient, position: Position) -> LightClientError {
    create_stale_error(provider, format!("omits the account's entry at position {position}"))
}

impl LightClient {
    /// Whether an empty page of `provider` that ends at `end` would hold the cursor back.
    fn is_outdated(&self, provider: &NodeClient, end: Position) -> bool {
        self.witness_log_sizes.get(provider.get_url()).is_some_and(|size| end.0 < *size)
    }

    /// `other` is unverified. It was requested after `page` had arrived, so it cannot be empty unless
    /// `page` is.
    fn compare_page(
        &self,
        page: &VerifiedPage,
        from: Position,
        witness: &NodeClient,
        other: ReceiptPage,
    ) -> Result<Comparison> {
        let positions = BTreeSet::from_iter(page.entries.iter().map(|entry| entry.commit.position));
        let other_positions =
            BTreeSet::from_iter(other.decode()?.entries.iter().map(|entry| entry.position));
        let (end, other_end) = (page.next_cursor.position, other.next_position);
        let added = other_positions.difference(&positions).next();
        if let Some(position) = added.filter(|position| **position < end || positions.is_empty()) {
            return Ok(Comparison::Adds(*position, other.into()));
        }
        let Some(first) = positions.first() else {
            if self.is_outdated(witness, other_end) {
                let cause =
                    format!("sent an empty page that ends at position {other_end}, below its log");
                return Err(create_stale_error(witness, cause));
            }
            let end = other_end.min(Position(self.get_trusted_log_size()));
            return Ok(Comparison::AgreesBelow(end.max(from)));
        };
        let other_end = other_end.max(first.next()).min(end);
        match positions.difference(&other_positions).next() {
            Some(position) if *position < other_end => {
                Err(create_omission_error(witness, *position))
            }
            _ => Ok(Comparison::AgreesBelow(other_end)),
        }
    }

    /// Returns one comparison for each of `witnesses`. `agreeing_count` others have confirmed `page`.
    async fn fetch_comparisons(
        &self,
        witnesses: &[NodeClient],
        mut agreeing_count: usize,
        page: &VerifiedPage,
        account: AccountId,
        cursor: Cursor,
    ) -> Vec<Comparison> {
        let mut requests = FuturesUnordered::new();
        let mut comparisons = Vec::new();
        for (index, witness) in witnesses.iter().enumerate() {
            let request = witness.get_receipt_page(
                Some(account),
                cursor,
                MAX_RECEIPT_PAGE_SIZE,
                Duration::ZERO,
            );
            requests.push(async move { (index, request.await) });
            let cause = "has not confirmed the page in time".into();
            comparisons.push(Comparison::Failed(create_stale_error(witness, cause)));
        }
        let required_count = self.min_provider_count.get().max(count_urls(&self.providers) / 2 + 1);
        let (started_at, mut deadline) = (Instant::now(), None);
        loop {
            if agreeing_count >= required_count {
                deadline
                    .get_or_insert(Instant::now() + started_at.elapsed().max(MIN_WITNESS_TIMEOUT));
            }
            let response = tokio::select! {
                biased;
                response = requests.next() => response,
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => None,
            };
            let Some((index, response)) = response else { return comparisons };
            comparisons[index] = response.map_or_else(Comparison::Refused, |other| {
                let result = self.compare_page(page, cursor.position, &witnesses[index], other);
                result.unwrap_or_else(Comparison::Failed)
            });
            agreeing_count += usize::from(matches!(comparisons[index], Comparison::AgreesBelow(_)));
        }
    }

    /// Returns the confirmed part of `page`, which `source` has sent, or of a more complete page.
    pub(super) async fn confirm_page(
        &mut self,
        (mut source, mut page): (NodeClient, VerifiedPage),
        account: AccountId,
        cursor: Cursor,
    ) -> Result<(NodeClient, VerifiedPage)> {
        let (mut errors, mut repeated_urls) = (BTreeMap::new(), BTreeSet::new());
        let ends = 'comparison: loop {
            // The source's checkpoint is newer than its page, so it is asked again if they differ.
            let end = page.next_cursor.position;
            let is_source_witness = page.entries.is_empty() && self.is_outdated(&source, end);
            let witnesses: BTreeMap<_, _> = (self.providers.iter())
                .map(|provider| (provider.get_url(), provider.with_alternatives(&[])))
                .filter(|(url, _)| {
                    self.witness_log_sizes.contains_key(*url) && !errors.contains_key(*url)
                })
                .filter(|(url, _)| is_source_witness || *url != source.get_url())
                .collect();
            let witnesses = Vec::from_iter(witnesses.into_values());
            let mut ends = Vec::from_iter((!is_source_witness).then_some(end));
            let asked_urls = BTreeSet::from_iter(
                witnesses.iter().chain([&source]).map(|provider| provider.get_url().to_string()),
            );
            let comparisons =
                self.fetch_comparisons(&witnesses, ends.len(), &page, account, cursor).await;
            for (witness, comparison) in witnesses.into_iter().zip(comparisons) {
                let url = witness.get_url().to_string();
                let error = match comparison {
                    Comparison::AgreesBelow(end) => {
                        ends.push(end);
                        continue;
                    }
                    Comparison::Failed(error) => error,
                    Comparison::Refused(error) => {
                        // The next comparison excludes a provider that has become silent.
                        self.is_compared &= !matches!(error, ClientError::Timeout { .. });
                        self.verify_refusal(&witness, cursor, error).await?
                    }
                    Comparison::Adds(position, response) => {
                        match self.verify_page(&witness, *response, Some(account), cursor).await? {
                            Ok(other) => {
                                if position < end {
                                    let error = create_omission_error(&source, position);
                                    errors.insert(source.get_url().to_string(), error);
                                }
                                (source, page) = (witness, other);
                                continue 'comparison;
                            }
                            // An update may have retired the key of that page's checkpoint.
                            Err(error)
                                if error.is_retryable() && repeated_urls.insert(url.clone()) =>
                            {
                                continue 'comparison;
                            }
                            Err(error) => error,
                        }
                    }
                };
                errors.insert(url, error);
            }
            // A refusal or a page may have caused an update, which a further provider has passed.
            for provider in &self.providers {
                let url = provider.get_url();
                if self.witness_log_sizes.contains_key(url) && !asked_urls.contains(url) {
                    let cause = "was unavailable when the page was compared".into();
                    errors.entry(url.into()).or_insert_with(|| create_stale_error(provider, cause));
                }
            }
            break ends;
        };
        for (url, error) in &errors {
            if self.uncompared_providers.iter().all(|provider| provider.url != *url) {
                let (url, cause) = (url.clone(), error.to_string());
                self.uncompared_providers.push(UncomparedProvider { url, cause });
            }
        }
        let (expected, actual) = (self.min_provider_count.get(), ends.len());
        let Some(end) = ends.into_iter().min().filter(|_| actual >= expected) else {
            self.is_compared = false;
            // That provider confirms the page after its next checkpoint.
            let delay =
                errors.into_values().find(|error| error.has_code(ErrorCode::HistoryUnavailable));
            return Err(delay.unwrap_or(LightClientError::TooFewProviders { expected, actual }));
        };
        page.entries.retain(|entry| entry.commit.position < end);
        page.next_cursor.position = end;
        Ok((source, page))
    }
}
