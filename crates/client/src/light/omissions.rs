//! Compares an account's page with those of the other providers, since no proof shows that it is complete.
//!
//! | Another provider's page | Effect |
//! | --- | --- |
//! | Proves an entry that the page lacks | It replaces the page, and the comparison starts again |
//! | Lacks an entry of the page | That provider is not compared |
//! | Agrees up to its `next_position` | It confirms the page up to that position |
//!
//! The result ends at the highest position that more than half of the agreeing providers have
//! confirmed, and at least `min_provider_count`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use handoff_api::{Cursor, ErrorCode, MAX_RECEIPT_PAGE_SIZE, ReceiptPage};
use handoff_types::{AccountId, Position};

use super::entries::VerifiedPage;
use super::error::{LightClientError, Result, create_stale_error};
use super::{LightClient, UncomparedProvider};
use crate::{ClientError, NodeClient};

enum Comparison {
    AgreesBelow(Position),
    Lacks(Position),
    Adds(Position),
}

/// `other` is unverified. It was requested after `page` had arrived, so it cannot be empty unless `page` is.
fn compare_page(page: &VerifiedPage, from: Position, other: &ReceiptPage) -> Result<Comparison> {
    let positions = BTreeSet::from_iter(page.entries.iter().map(|entry| entry.commit.position));
    let other_positions =
        BTreeSet::from_iter(other.decode()?.entries.iter().map(|entry| entry.position));
    let end = page.next_cursor.position;
    let added = other_positions.difference(&positions).next();
    if let Some(position) = added.filter(|position| **position < end || positions.is_empty()) {
        return Ok(Comparison::Adds(*position));
    }
    let min_end = positions.first().map_or(from, |first| first.next());
    let other_end = other.next_position.max(min_end).min(end);
    Ok(match positions.difference(&other_positions).next() {
        Some(position) if *position < other_end => Comparison::Lacks(*position),
        _ => Comparison::AgreesBelow(other_end),
    })
}

fn create_omission_error(provider: &NodeClient, position: Position) -> LightClientError {
    create_stale_error(provider, format!("omits the account's entry at position {position}"))
}

impl LightClient {
    /// Returns the confirmed part of `page`, which `source` has sent, or of a more complete page.
    pub(super) async fn confirm_page(
        &mut self,
        (mut source, mut page): (NodeClient, VerifiedPage),
        account: AccountId,
        cursor: Cursor,
    ) -> Result<(NodeClient, VerifiedPage)> {
        let (mut errors, mut repeated_urls) = (BTreeMap::new(), BTreeSet::new());
        let mut ends = 'comparison: loop {
            let witnesses: BTreeMap<String, NodeClient> = (self.providers.iter())
                .map(|provider| (provider.get_url().into(), provider.with_alternatives(&[])))
                .filter(|(url, _)| self.responsive_urls.contains(url))
                .filter(|(url, _)| url != source.get_url() && !errors.contains_key(url))
                .collect();
            let responses = join_all(witnesses.values().map(|witness| {
                witness.get_receipt_page(
                    Some(account),
                    cursor,
                    MAX_RECEIPT_PAGE_SIZE,
                    Duration::ZERO,
                )
            }));
            let (responses, mut ends) = (responses.await, vec![page.next_cursor.position]);
            for ((url, witness), response) in witnesses.into_iter().zip(responses) {
                let response = match response {
                    Ok(response) => response,
                    Err(error) => {
                        // The next comparison excludes a provider that has become silent.
                        self.is_compared &= !matches!(error, ClientError::Timeout { .. });
                        errors.insert(url, self.verify_refusal(&witness, cursor, error).await?);
                        continue;
                    }
                };
                let error = match compare_page(&page, cursor.position, &response) {
                    Ok(Comparison::AgreesBelow(end)) => {
                        ends.push(end);
                        continue;
                    }
                    Ok(Comparison::Lacks(position)) => create_omission_error(&witness, position),
                    Ok(Comparison::Adds(position)) => {
                        match self.verify_page(&witness, response, Some(account), cursor).await? {
                            Ok(other) => {
                                if position < page.next_cursor.position {
                                    let error = create_omission_error(&source, position);
                                    errors.insert(source.get_url().into(), error);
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
                    Err(error) => error,
                };
                errors.insert(url, error);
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
        if actual < expected {
            self.is_compared = false;
            // That provider confirms the page after its next checkpoint.
            let delay =
                errors.into_values().find(|error| error.has_code(ErrorCode::HistoryUnavailable));
            return Err(delay.unwrap_or(LightClientError::TooFewProviders { expected, actual }));
        }
        ends.sort_unstable();
        let end = ends[actual - expected.max(actual / 2 + 1)];
        page.entries.retain(|entry| entry.commit.position < end);
        page.next_cursor.position = end;
        Ok((source, page))
    }
}
