//! Fetches checkpoints, generations and pages of handoffs. It verifies no signature.

use std::time::{Duration, Instant};

use handoff_api::{CheckpointInfo, GenerationList, HandoffPage, MAX_PAGE_SIZE};
use handoff_types::{Epoch, Generation, GenerationPreimage, SignedHandoff};
use handoff_verifier::VerifyError;

use super::error::{Result, create_stale_error, replace_not_found};
use crate::{ClientError, NodeClient};

/// Consecutive handoffs, and the preimages that the provider served with them.
#[derive(Default)]
pub(super) struct Page {
    pub handoffs: Vec<SignedHandoff>,
    pub preimages: Vec<GenerationPreimage>,
}

pub(super) async fn fetch_checkpoint(provider: &NodeClient) -> Result<CheckpointInfo> {
    replace_not_found(provider, "checkpoint", provider.get_checkpoint().await)
}

/// Returns the unverified generations of the provider's history, or none if the request fails.
pub(super) async fn fetch_generations(provider: &NodeClient) -> Vec<Generation> {
    let result =
        provider.with_alternatives(&[]).get_json::<GenerationList>("/v1/generations").await;
    result.map(|list| list.generations).unwrap_or_default()
}

/// Fetches one page of the handoffs from epoch `from` to epoch `last`. It is never empty.
///
/// The epochs are consecutive, because the verifier skips a known epoch without verifying it.
pub(super) async fn fetch_page(provider: &NodeClient, from: Epoch, last: Epoch) -> Result<Page> {
    PageReader::new(provider).fetch_page(from, last).await
}

/// Fetches consecutive pages of handoffs. Short pages share the time of a full one, so that a
/// provider cannot take a request timeout for each handoff.
pub struct PageReader<'a> {
    provider: &'a NodeClient,
    handoff_count: usize,
    /// The duration excludes the verification.
    elapsed: Duration,
}

impl<'a> PageReader<'a> {
    pub fn new(provider: &'a NodeClient) -> Self {
        Self { provider, handoff_count: 0, elapsed: Duration::ZERO }
    }

    pub(super) async fn fetch_page(&mut self, from: Epoch, last: Epoch) -> Result<Page> {
        let limit =
            last.0.saturating_sub(from.0).saturating_add(1).min(MAX_PAGE_SIZE as u64) as usize;
        let result = self.get_handoffs(from, limit, Duration::from_secs(1)).await;
        let mut page = replace_not_found(self.provider, "handoffs", result)?;
        page.handoffs.truncate(limit);
        let handoffs = page.decode()?;
        if handoffs.is_empty() {
            return Err(create_stale_error(
                self.provider,
                format!("lacks the handoff to epoch {from}"),
            ));
        }
        for (handoff, expected) in handoffs.iter().zip((from.0..).map(Epoch)) {
            let actual = handoff.statement.epoch;
            if actual != expected {
                return Err(VerifyError::EpochGap { expected, actual }.into());
            }
        }
        Ok(Page { handoffs, preimages: page.list_preimages() })
    }

    /// Like [`NodeClient::get_handoffs`], but fails once the earlier pages have used their timeout.
    pub async fn get_handoffs(
        &mut self,
        from: Epoch,
        limit: usize,
        wait: Duration,
    ) -> std::result::Result<HandoffPage, ClientError> {
        let full_page_count = (self.handoff_count / MAX_PAGE_SIZE) as u32;
        let timeout = self.provider.timeout.saturating_mul(full_page_count + 1);
        if self.elapsed > timeout {
            let url = format!("{}/v1/handoffs", self.provider.get_url());
            return Err(ClientError::Timeout { url, timeout });
        }
        let started_at = Instant::now();
        let page = self.provider.get_handoffs(from, limit, wait).await?;
        self.handoff_count += page.handoffs.len().min(limit);
        self.elapsed += started_at.elapsed();
        Ok(page)
    }
}
