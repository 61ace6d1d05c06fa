//! Pages of verified entries, with one multiproof for each page.
//!
//! One provider supplies a page. Its entries are returned only if they lie within the trusted log, which
//! all providers were compared with. So a backlog costs one comparison, and not one for each page.
//!
//! A provider is skipped if its page names another generation than the handoffs, or is an empty page of
//! the whole log although the trusted log has more entries. Until a recovered chain has reached its
//! `first_trusted_epoch`, a call fails with `stale`.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use handoff_api::{Cursor, Entry, ErrorCode, MAX_RECEIPT_PAGE_SIZE, OutcomeKind, ReceiptPage};
use handoff_types::{
    AccountId, Action, Amount, Position, ProvedPage, SignedCheckpoint, TransactionId,
};
use handoff_verifier::{PageRequest, TrustedState, VerifyError};
use serde::Serialize;

use super::LightClient;
use super::cursors::find_cursor_error;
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
    /// The providers compare an account's page, so only all of those that are compared can omit an
    /// entry. After a recovery has replaced entries below `cursor`, the error has
    /// [`LightClientError::get_resume_cursor`].
    pub async fn fetch_entries(
        &mut self,
        account: Option<AccountId>,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<VerifiedPage> {
        let result = async {
            self.check_conflict()?;
            self.uncompared_providers.truncate(self.uncompared_checkpoint_count);
            let mut candidate = self.find_valid_page(account, cursor, wait).await?;
            if let Some(account) = account {
                candidate = self.confirm_page(candidate, account, cursor).await?;
            }
            let (provider, page) = candidate;
            // The comparison of the pages may have updated the state.
            self.check_cursor(cursor).await?;
            self.page_provider_url = provider.get_url().into();
            Ok(page)
        };
        result.await.map_err(|error: LightClientError| {
            let find_error = |replacement| find_cursor_error(cursor, &self.history, replacement);
            error.get_replacement().and_then(find_error).unwrap_or(error)
        })
    }

    /// Asks one provider after the other.
    async fn find_valid_page(
        &mut self,
        account: Option<AccountId>,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<(NodeClient, VerifiedPage)> {
        let link_provider = |provider: &NodeClient| provider.with_alternatives(&self.providers);
        let mut providers = VecDeque::from_iter(self.providers.iter().map(link_provider));
        let is_preferred = |provider: &NodeClient| provider.get_url() == self.page_provider_url;
        providers.rotate_left(providers.iter().position(is_preferred).unwrap_or(0));
        let (mut errors, mut repeated_urls) = (Vec::new(), BTreeSet::<String>::new());
        while let Some(provider) = providers.pop_front() {
            let response = provider.get_receipt_page(account, cursor, MAX_RECEIPT_PAGE_SIZE, wait);
            let result = match response.await {
                Ok(response) => self.verify_page(&provider, response, account, cursor).await?,
                // A silent provider is asked again last, with the full timeout.
                Err(ClientError::Silent { .. }) => {
                    providers.push_back(provider.with_alternatives(&[]));
                    continue;
                }
                Err(error) => {
                    errors.push(self.verify_refusal(&provider, cursor, error).await?);
                    continue;
                }
            };
            let error = match result {
                Ok(page) => return Ok((provider, page)),
                Err(error) => error,
            };
            // The update may have retired the key of the page's checkpoint, or proved a new entry.
            if error.is_retryable() && repeated_urls.insert(provider.get_url().into()) {
                providers.push_back(provider);
            }
            errors.push(error);
        }
        // A comparison distinguishes invalid pages from a recovery and from a fork.
        if errors.iter().any(|error| matches!(error, LightClientError::Verify(_))) {
            self.update_state().await?;
        }
        Err(select_error(errors).unwrap_or(LightClientError::NoProviders))
    }

    /// Returns the log size of the trusted checkpoint, or 0 without one.
    pub fn get_trusted_log_size(&self) -> u64 {
        self.state.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.log_size)
    }

    /// Fails if `refusal` is a `history_replaced` that the handoffs prove. Otherwise it returns the
    /// error of that provider.
    pub(super) async fn verify_refusal(
        &mut self,
        provider: &NodeClient,
        cursor: Cursor,
        refusal: ClientError,
    ) -> Result<LightClientError> {
        match refusal.get_code() {
            Some(ErrorCode::HistoryReplaced) => {
                self.has_requested_preimage = false;
                self.update_state().await?;
                self.check_cursor(cursor).await?;
            }
            Some(ErrorCode::NotFound) => {
                return Ok(create_stale_error(provider, "serves no page".into()));
            }
            _ => {}
        }
        Ok(refusal.into())
    }

    /// The outer error ends the call, and the inner one concerns only `provider`.
    pub(super) async fn verify_page(
        &mut self,
        provider: &NodeClient,
        response: ReceiptPage,
        account: Option<AccountId>,
        cursor: Cursor,
    ) -> Result<Result<VerifiedPage>> {
        let is_other_generation = response.generation != cursor.generation;
        self.has_requested_preimage &= !is_other_generation;
        if !self.is_compared
            || response.leaves.is_empty()
            || is_other_generation
            || response.next_position.0 > self.get_trusted_log_size()
        {
            self.update_state().await?;
        }
        self.check_cursor(cursor).await?;
        let request = PageRequest { from: cursor.position, account };
        let result = self.verify_response(provider, response, request).await?;
        Ok(result.and_then(|page| {
            let result = self.check_page(&page, request, cursor.generation);
            result.map(|()| page).map_err(|cause| create_stale_error(provider, cause))
        }))
    }

    /// No proof of a page covers its generation. With a higher one, all other nodes would refuse the
    /// next cursor. Nor does an empty page prove the end of the log.
    fn check_page(
        &self,
        page: &VerifiedPage,
        request: PageRequest,
        cursor_generation: u64,
    ) -> std::result::Result<(), String> {
        let expected = self.history.get_generation_number().max(cursor_generation);
        let (actual, log_size) = (page.next_cursor.generation, self.get_trusted_log_size());
        if actual != expected {
            return Err(format!(
                "sent generation {actual}, expected {expected} from the cursor and the handoffs"
            ));
        }
        if request.account.is_none() && page.entries.is_empty() && request.from.0 < log_size {
            return Err(format!(
                "sent no entry from position {}, but the log has {log_size} entries",
                request.from
            ));
        }
        Ok(())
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
        // The cursor must not pass positions that no comparison has covered.
        let mut next_cursor = response.get_next_cursor();
        next_cursor.position = next_cursor.position.min(request.from.max(Position(log_size)));
        if let Some(last) = entries.last().filter(|last| last.position.0 >= log_size) {
            let cause =
                format!("sent position {}, but proved only {log_size} entries", last.position);
            return Ok(Err(create_stale_error(provider, cause)));
        }
        let mut entries = Vec::from_iter(
            entries.into_iter().map(|entry| Entry::new(&self.state.chain_id, entry)),
        );
        entries.iter_mut().zip(&response.fees).for_each(|(entry, fee)| entry.fee = *fee);
        Ok(Ok(VerifiedPage { entries, next_cursor }))
    }
}
