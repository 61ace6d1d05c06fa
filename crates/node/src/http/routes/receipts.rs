//! Pages of the log and of an account, each with one proof against a signed checkpoint.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use handoff_api::{Cursor, MAX_RECEIPT_PAGE_SIZE, ReceiptPage};
use handoff_storage::{AccountPage, ReadError};
use handoff_types::merkle::list_multiproof_subtrees;
use handoff_types::{AccountId, Amount, Position, ProvedPage, SignedCheckpoint};

use crate::http::cursors::RequestCursor;
use crate::http::page_cache::PageKey;
use crate::http::request::{PathAccount, PathParameter, Query};
use crate::http::response::encode_json;
use crate::http::stored::{LogReader, LogResult};
use crate::http::{Api, ApiState, Result};

/// A page of scattered entries ends early, so that its proof has at most this many hashes.
const MAX_PROOF_LENGTH: usize = 8192;

impl LogReader<'_> {
    /// Proves up to `limit` entries of `account` or of the log. The first one is at `first`, which
    /// is in the log of `checkpoint`.
    fn prove_page(
        &self,
        account: Option<AccountId>,
        first: Position,
        limit: usize,
        checkpoint: SignedCheckpoint,
    ) -> LogResult<ProvedPage> {
        let log_size = checkpoint.checkpoint.log_size;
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
        let mut subtrees = list_multiproof_subtrees(&positions, log_size);
        while subtrees.len() > MAX_PROOF_LENGTH {
            entries.truncate(entries.len() / 2);
            next_position = Position(positions[entries.len()]);
            subtrees = list_multiproof_subtrees(&positions[..entries.len()], log_size);
        }
        let proof = self.read_subtree_roots(&subtrees)?;
        Ok(ProvedPage { entries, proof, checkpoint, next_position })
    }
}

impl Api {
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
            let checkpoint = checkpoint.clone();
            let prove_page =
                move |log: &LogReader| log.prove_page(account, first, limit, checkpoint);
            let page = self.read_log(None, prove_page).await?;
            let state = self.read_fee_state(&page.entries).await?;
            self.run_blocking(move |_| {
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
    match page.entries.first() {
        Some(first) => api.send_receipts(Some(account), first.position, cursor, &query).await,
        None => api.send_no_receipts(cursor, page.next_position).await,
    }
}
