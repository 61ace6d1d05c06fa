//! Pages of verified entries, with one multiproof for each page.
//!
//! One provider supplies a page. Its entries are returned only if they lie within the trusted log, which
//! all providers were compared with. So a backlog costs one comparison, and not one for each page.
//!
//! A provider is skipped if its page names another generation than the handoffs, or serves a cursor
//! that the newest recovery has replaced. Until a recovered chain has reached its
//! `first_trusted_epoch`, a call fails with `stale`.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_api::{Cursor, Entry, MAX_RECEIPT_PAGE_SIZE, OutcomeKind, ReceiptPage};
use handoff_types::{
    AccountId, Action, Amount, Position, ProvedPage, SignedCheckpoint, TransactionId,
};
use handoff_verifier::{PageRequest, TrustedState, VerifyError};
use serde::Serialize;

use super::LightClient;
use super::error::{LightClientError, Result, create_stale_error, select_error};
use super::pages::fetch_checkpoint;
use super::update::Proof;
use crate::{ClientError, NodeClient, get_unix_time_ms};

/// Entries that are proved to be in the log. Only an empty page means that a provider has no more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedPage {
    /// They include rejected transactions. The proof does not cover their `fee`.
    pub entries: Vec<Entry>,
    pub next_cursor: Cursor,
}

/// A successful transfer from another account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Deposit<'a> {
    pub position: Position,
    pub id: TransactionId,
    pub sender: AccountId,
    pub amount: Amount,
    pub reference: &'a str,
}

impl VerifiedPage {
    /// Yields the entries that have increased the balance of `account`.
    pub fn iter_deposits(&self, account: AccountId) -> impl Iterator<Item = Deposit<'_>> {
        self.entries.iter().filter_map(move |Entry { commit, transaction, .. }| {
            let Action::Transfer { recipient, amount, reference } = &transaction.body.action else {
                return None;
            };
            let (position, id, sender) = (commit.position, commit.id, transaction.body.sender);
            (commit.outcome == OutcomeKind::Success && *recipient == account && sender != account)
                .then_some(Deposit { position, id, sender, amount: *amount, reference })
        })
    }
}

/// A page with the request that it must match.
struct PageProof {
    page: ProvedPage,
    request: PageRequest,
}

impl Proof for PageProof {
    fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.page.checkpoint
    }

    fn verify_content(&self, state: &TrustedState) -> Result<()> {
        Ok(state.verify_page(&self.page, self.request, get_unix_time_ms()).map(drop)?)
    }
}

impl LightClient {
    /// Returns up to 5,000 verified entries from `cursor` on, after waiting up to `wait` for the first.
    /// They are those that `account` sent or received, or all entries without one.
    ///
    /// A provider can omit an account's entries, which [`LightClient::fetch_balance`] exposes. After a
    /// recovery has replaced entries below `cursor`, the error has [`LightClientError::get_resume_cursor`].
    pub async fn fetch_entries(
        &mut self,
        account: Option<AccountId>,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<VerifiedPage> {
        self.check_conflict()?;
        let link_provider = |provider: &NodeClient| provider.with_alternatives(&self.providers);
        let mut providers = VecDeque::from_iter(self.providers.iter().map(link_provider));
        let is_preferred = |provider: &NodeClient| provider.get_url() == self.page_provider_url;
        providers.rotate_left(providers.iter().position(is_preferred).unwrap_or(0));
        let request = PageRequest { from: cursor.position, account };
        let (mut errors, mut is_updated) = (Vec::new(), false);
        while let Some(provider) = providers.pop_front() {
            let response = provider.get_receipt_page(account, cursor, MAX_RECEIPT_PAGE_SIZE, wait);
            let response = match response.await {
                Ok(response) => response,
                // A silent provider is asked again last, with the full timeout.
                Err(ClientError::Silent { .. }) => {
                    providers.push_back(provider.with_alternatives(&[]));
                    continue;
                }
                // Only a node of the discarded history could serve this cursor.
                Err(error) if error.get_resume_cursor().is_some() => return Err(error.into()),
                Err(error) => {
                    errors.push(error.into());
                    continue;
                }
            };
            let is_update_due = !self.is_compared
                || response.leaves.is_empty()
                || response.generation != cursor.generation
                || response.next_position.0 > self.get_trusted_log_size();
            if is_update_due {
                self.update_state().await?;
            }
            let is_first_update = is_update_due && !std::mem::replace(&mut is_updated, true);
            let result = self.verify_response(&provider, response, request).await?;
            let check_page = |page: VerifiedPage| {
                let result = self.check_generation(cursor, page.next_cursor.generation);
                result.map(|()| page).map_err(|cause| create_stale_error(&provider, cause))
            };
            match result.and_then(check_page) {
                Ok(page) => {
                    self.page_provider_url = provider.get_url().into();
                    return Ok(page);
                }
                Err(error) => {
                    // The update may have retired the key of the page's checkpoint.
                    let is_retryable =
                        matches!(&error, LightClientError::Request(cause) if cause.is_retryable());
                    if is_first_update && is_retryable {
                        providers.push_back(provider);
                    }
                    errors.push(error);
                }
            }
        }
        // A comparison distinguishes invalid pages from a recovery and from a fork.
        let error = select_error(errors).unwrap_or(LightClientError::NoProviders);
        if !is_updated && matches!(error, LightClientError::Verify(_)) {
            self.update_state().await?;
        }
        Err(error)
    }

    /// Returns the log size of the trusted checkpoint, or 0 without one.
    pub fn get_trusted_log_size(&self) -> u64 {
        self.state.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.log_size)
    }

    /// No proof of a page covers its generation `actual`. With a higher one, all other nodes would refuse
    /// the next cursor. With a lower one, or without `history_replaced`, the caller would miss a recovery.
    fn check_generation(&self, cursor: Cursor, actual: u64) -> std::result::Result<(), String> {
        let newest = self.history.find_newest_generation();
        let recovery = newest.filter(|generation| generation.number > cursor.generation);
        let expected = recovery.map_or(cursor.generation, |generation| generation.number);
        match recovery {
            _ if actual != expected => Err(format!(
                "sent generation {actual}, expected {expected} from the cursor and the handoffs"
            )),
            Some(recovery) if recovery.log_size < cursor.position.0 => Err(format!(
                "served position {}, but generation {expected} has replaced the log from position {}",
                cursor.position, recovery.log_size
            )),
            _ => Ok(()),
        }
    }

    /// The outer error ends the call, and the inner one concerns only `provider`.
    async fn verify_response(
        &mut self,
        provider: &NodeClient,
        response: ReceiptPage,
        request: PageRequest,
    ) -> Result<Result<VerifiedPage>> {
        let page = match response.decode() {
            Ok(page) => page,
            Err(error) => return Ok(Err(error.into())),
        };
        let checkpoint = page.checkpoint.clone();
        let proof = std::future::ready(Ok(PageProof { page, request }));
        let entries = match self.fetch_update(provider, proof).await.1 {
            Ok(proof) => proof.page.entries,
            // Only a comparison with all providers shows whether this is a fork or a discarded history.
            Err(LightClientError::Conflict(_)) => {
                let checkpoint = &checkpoint;
                let fetch_proof = |other: NodeClient| async move {
                    if other.has_same_endpoint(provider) {
                        return Ok(checkpoint.clone());
                    }
                    Ok(fetch_checkpoint(&other).await?.decode()?)
                };
                self.adopt_highest(fetch_proof).await?;
                return Ok(Err(create_stale_error(provider, "is on a discarded history".into())));
            }
            Err(error @ LightClientError::Verify(VerifyError::TrustExpired { .. })) => {
                return Err(error);
            }
            Err(error) => return Ok(Err(error)),
        };
        let log_size = self.get_trusted_log_size();
        if let Some(last) = entries.last().filter(|last| last.position.0 >= log_size) {
            let cause =
                format!("sent position {}, but proved only {log_size} entries", last.position);
            return Ok(Err(create_stale_error(provider, cause)));
        }
        let mut entries = Vec::from_iter(
            entries.into_iter().map(|entry| Entry::new(&self.state.chain_id, entry)),
        );
        entries.iter_mut().zip(&response.fees).for_each(|(entry, fee)| entry.fee = *fee);
        Ok(Ok(VerifiedPage { entries, next_cursor: response.get_next_cursor() }))
    }
}
