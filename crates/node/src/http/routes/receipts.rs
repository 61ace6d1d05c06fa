//! Pages of the log and of an account, each with one proof against a signed checkpoint.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use futures_util::future::try_join_all;
use handoff_api::{Cursor, MAX_RECEIPT_PAGE_SIZE, ReceiptPage};
use handoff_storage::{AccountPage, ReadError};
use handoff_types::merkle::list_multiproof_subtrees;
use handoff_types::{AccountId, Amount, Position, ProvedPage, SignedCheckpoint};

use crate::http::cursors::RequestCursor;
use crate::http::held_pages::HeldPage;
use crate::http::page_cache::PageKey;
use crate::http::request::{PathAccount, PathParameter, Query};
use crate::http::response::encode_json;
use crate::http::stored::{LogReader, LogResult};
use crate::http::{Api, ApiState, Result};

/// A page of scattered entries ends early, so that its proof has at most this many hashes.
const MAX_PROOF_LENGTH: usize = 16_384;
/// The hashes of a proof are computed in concurrent jobs of this length.
const PROOF_JOB_LENGTH: usize = 4096;

/// Returns how many of `positions` fit a proof of [`MAX_PROOF_LENGTH`], and that proof's subtrees.
fn limit_proof_length(mut positions: &[u64], log_size: u64) -> (usize, Vec<Range<u64>>) {
    loop {
        let subtrees = list_multiproof_subtrees(positions, log_size);
        if subtrees.len() <= MAX_PROOF_LENGTH {
            return (positions.len(), subtrees);
        }
        positions = &positions[..positions.len() * MAX_PROOF_LENGTH / subtrees.len()];
    }
}

impl LogReader<'_> {
    /// Reads up to `limit` entries of `account` or of the log, and lists the subtrees of their proof.
    /// The first one is at `first`, which is below `log_size`.
    fn read_provable_page(
        &self,
        account: Option<AccountId>,
        first: Position,
        limit: usize,
        log_size: u64,
    ) -> LogResult<(AccountPage, Vec<Range<u64>>)> {
        let AccountPage { mut entries, mut next_position } = match account {
            Some(account) => self.read_account_page(&account, first.0..log_size, limit)?,
            None => {
                let entries = self.read_entries(first, limit.min((log_size - first.0) as usize))?;
                AccountPage { next_position: Position(first.0 + entries.len() as u64), entries }
            }
        };
        if entries.is_empty() {
            return Err(ReadError::Gap { position: first }.into());
        }
        let positions = Vec::from_iter(entries.iter().map(|entry| entry.position.0));
        let (entry_count, subtrees) = limit_proof_length(&positions, log_size);
        if let Some(omitted) = entries.drain(entry_count..).next() {
            next_position = omitted.position;
        }
        Ok((AccountPage { entries, next_position }, subtrees))
    }
}

impl Api {
    async fn prove_page(
        self: &Arc<Self>,
        account: Option<AccountId>,
        first: Position,
        limit: usize,
        checkpoint: SignedCheckpoint,
    ) -> Result<HeldPage<ProvedPage>> {
        let log_size = checkpoint.checkpoint.log_size;
        let read_page =
            move |log: &LogReader| log.read_provable_page(account, first, limit, log_size);
        let HeldPage { value: (AccountPage { entries, next_position }, subtrees), charge } =
            self.read_page(None, |(page, _): &(AccountPage, _)| &page.entries, read_page).await?;
        let jobs = subtrees.chunks(PROOF_JOB_LENGTH).map(Arc::<[_]>::from).map(|subtrees| {
            self.read_log(None, move |log: &LogReader| log.read_subtree_roots(&subtrees))
        });
        let proof = try_join_all(Vec::from_iter(jobs)).await?.concat();
        Ok(HeldPage { value: ProvedPage { entries, proof, checkpoint, next_position }, charge })
    }

    /// Responds with the page whose first entry is at `first`, once a checkpoint covers that.
    async fn send_receipts(
        self: &Arc<Self>,
        account: Option<AccountId>,
        first: Position,
        cursor: Cursor,
        query: &Query,
    ) -> Result<Response> {
        let checkpoint = self.wait_for_checkpoint(first.next().0).await?;
        self.wait_for_history(checkpoint.checkpoint.log_size).await?;
        let limit = query.get_limit(MAX_RECEIPT_PAGE_SIZE);
        let key = PageKey::Receipts { account, first, limit, height: checkpoint.checkpoint.height };
        let checkpoint = &checkpoint;
        let encode_page = |generation| async move {
            let HeldPage { value: page, charge } =
                self.prove_page(account, first, limit, checkpoint.clone()).await?;
            let state = self.read_fee_state(&page.entries).await?;
            self.run_blocking(move |_| {
                let _charge = charge;
                let mut fees =
                    Vec::from_iter(page.entries.iter().map(|entry| state.get_paid_fee(entry)));
                if fees.iter().all(|fee| *fee == Some(Amount(0))) {
                    fees.clear();
                }
                encode_json(&ReceiptPage { generation, fees, ..ReceiptPage::from(&page) })
            })
            .await
        };
        self.send_page(key, cursor, encode_page).await
    }

    /// Responds that the stream has no entry from `cursor` to `end`.
    async fn send_no_receipts(&self, cursor: Cursor, end: Position) -> Result<Response> {
        let checkpoint = self.wait_for_checkpoint(0).await?;
        let next_position = cursor.position.max(end.min(Position(checkpoint.checkpoint.log_size)));
        let (entries, proof) = (Vec::new(), vec![checkpoint.checkpoint.log_root]);
        let page = ReceiptPage::from(&ProvedPage { entries, proof, checkpoint, next_position });
        self.encode_large_response(&ReceiptPage { generation: self.check_cursor(cursor)?, ..page })
    }
}

/// Returns consecutive log entries with one proof against this node's newest checkpoint.
///
/// Repeat it with `next_position` and `generation` for a stream whose completeness is proved.
#[utoipa::path(
    get,
    path = "/v1/receipts",
    params(
        ("from" = Option<u64>, Query, description = "The first position. Default 0."),
        ("handoff-generation" = Option<u64>, Header, nullable = false, description = "That of the previous page. Default 0."),
        ("limit" = Option<u64>, Query, minimum = 1, description = "Default 100, at most 5,000."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for the first entry."),
    ),
    responses((status = 200, body = ReceiptPage, description = "A page."))
)]
pub async fn get_log_receipts(
    State(api): ApiState,
    RequestCursor(cursor): RequestCursor,
    query: Query,
) -> Result<Response> {
    api.check_cursor(cursor)?;
    let (has_entry, _) = api.wait_for_entry(cursor.position, &query).await?;
    match has_entry {
        true => api.send_receipts(None, cursor.position, cursor, &query).await,
        false => api.send_no_receipts(cursor, cursor.position).await,
    }
}

/// Returns the entries that an account sent or received, with one proof against this node's newest
/// checkpoint.
///
/// The proof shows that the entries are in the log, not that the node has omitted none.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/receipts",
    params(
        ("id" = AccountId, Path),
        ("from" = Option<u64>, Query, description = "The first position. Default 0."),
        ("handoff-generation" = Option<u64>, Header, nullable = false, description = "That of the previous page. Default 0."),
        ("limit" = Option<u64>, Query, minimum = 1, description = "Default 100, at most 5,000."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for the first entry."),
    ),
    responses((status = 200, body = ReceiptPage, description = "A page."))
)]
pub async fn get_account_receipts(
    State(api): ApiState,
    PathParameter(PathAccount(account)): PathParameter<PathAccount>,
    RequestCursor(cursor): RequestCursor,
    query: Query,
) -> Result<Response> {
    api.check_cursor(cursor)?;
    let (page, _) = api.wait_for_account_page(account, cursor.position, 1, &query).await?;
    let first_position = page.value.entries.first().map(|entry| entry.position);
    let next_position = page.value.next_position;
    drop(page);
    match first_position {
        Some(first) => api.send_receipts(Some(account), first, cursor, &query).await,
        None => api.send_no_receipts(cursor, next_position).await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_page_of_scattered_entries_ends_early_and_near_the_limit() {
        // An entry among 2^n needs n hashes.
        for (level, expected_counts) in [(3, 5000..=5000), (4, 4080..=4096), (40, 400..=409)] {
            let positions = Vec::from_iter((0..5000).map(|index| index << level));
            let (count, subtrees) = limit_proof_length(&positions, u64::MAX);
            assert!(expected_counts.contains(&count), "{count} entries at level {level}");
            assert_eq!(subtrees, list_multiproof_subtrees(&positions[..count], u64::MAX));
        }
    }
}
