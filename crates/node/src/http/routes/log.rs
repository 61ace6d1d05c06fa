//! Log entries, receipts, checkpoints and accounts.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::Response;
use futures_util::FutureExt;
use handoff_api::binary::BinaryLogPage;
use handoff_api::{
    AccountInfo, CheckpointInfo, ConsistencyProof, Entry, ErrorCode, LogPage, PrefixProof,
    ReceiptInfo, Unbonding,
};
use handoff_chain::Snapshot;
use handoff_ledger::LedgerQueries;
use handoff_types::{AccountId, LogEntry, Position, Receipt, SignedCheckpoint, encode};

use crate::http::cursors::RequestCursor;
use crate::http::held_pages::HeldPage;
use crate::http::page_cache::PageKey;
use crate::http::reads::wait_until;
use crate::http::request::{PathAccount, PathParameter, Query, describe_invalid_input, is_binary};
use crate::http::response::{build_binary_response, encode_json};
use crate::http::stored::LogReader;
use crate::http::{Api, ApiState, Error, Result, ThreadPermit};

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(3);

impl Api {
    /// Returns the newest checkpoint once it covers `log_size` entries.
    pub(super) async fn wait_for_checkpoint(&self, log_size: u64) -> Result<SignedCheckpoint> {
        let latest = &self.node.latest.checkpoint;
        let has_entries = |signed: &SignedCheckpoint| signed.checkpoint.log_size >= log_size;
        // Just after a switch, the newest checkpoint is under a key that clients may have retired.
        let epoch = self.node.get_replica_status().view.get_epoch();
        wait_until(latest, CHECKPOINT_TIMEOUT, |signed| {
            signed
                .as_ref()
                .is_some_and(|signed| has_entries(signed) && signed.checkpoint.epoch >= epoch)
        })
        .await;
        latest.borrow().clone().filter(has_entries).ok_or_else(|| {
            let message = format!("this node has no checkpoint of {log_size} or more entries yet");
            Error::new(ErrorCode::HistoryUnavailable, message)
        })
    }

    /// Returns whether the log has `position` by the end of the query's long poll.
    pub(super) async fn wait_for_entry(
        &self,
        position: Position,
        query: &Query,
    ) -> Result<(bool, Option<ThreadPermit>)> {
        let mut log_size = self.node.latest.archived_log_size.subscribe();
        let new_entry = log_size.wait_for(|size| *size > position.0).map(drop);
        let wakeup = self.run_long_poll(query, self.wait_for_wakeup(new_entry)).await?;
        Ok((self.locate_position(position).await?, wakeup.and_then(|((), permit)| permit)))
    }

    /// Returns a state that shows the fees of `entries`. The executed state does, unless a
    /// restart has left it behind the stored history.
    pub(super) async fn read_fee_state(&self, entries: &[LogEntry]) -> Result<Arc<Snapshot>> {
        let state = Snapshot::clone(&self.node.get_replica_status().head_state);
        let is_sufficient = entries.iter().all(|entry| {
            entry.position.0 < state.get_log_size() || state.get_paid_fee(entry).is_some()
        });
        if is_sufficient { Ok(Arc::new(state)) } else { self.read_present_state().await }
    }

    /// The history has reached `from`.
    async fn encode_log_page(
        self: &Arc<Self>,
        from: Position,
        limit: usize,
        generation: u64,
        permit: Option<ThreadPermit>,
    ) -> Result<Bytes> {
        let read_entries = move |log: &LogReader| log.read_entries(from, limit);
        let HeldPage { value: entries, charge } =
            self.read_page(permit.clone(), Vec::as_slice, read_entries).await?;
        let last = entries.last().ok_or(handoff_storage::ReadError::Gap { position: from })?;
        let (next_position, state) = (last.position.next(), self.read_fee_state(&entries).await?);
        self.run_with_permit(permit, move |api| {
            let _charge = charge;
            let entries = entries.into_iter().map(|entry| api.describe_entry(&state, entry));
            encode_json(&LogPage { entries: entries.collect(), next_position, generation })
        })
        .await
    }

    /// The history has reached `from`.
    async fn encode_binary_log_page(
        self: &Arc<Self>,
        from: Position,
        limit: usize,
        generation: u64,
        permit: Option<ThreadPermit>,
    ) -> Result<Bytes> {
        let encode_page = move |log: &LogReader| {
            let entries = log.read_entries(from, limit)?;
            let last = entries.last().ok_or(handoff_storage::ReadError::Gap { position: from })?;
            let next_position = last.position.next();
            Ok(encode(&BinaryLogPage { entries, next_position, generation }).into_boxed_slice())
        };
        Ok(self.read_log(permit, encode_page).await?.into())
    }

    pub(super) fn describe_entry(&self, state: &Snapshot, entry: LogEntry) -> Entry {
        Entry { fee: state.get_paid_fee(&entry), ..Entry::new(&self.node.chain_id, entry) }
    }
}

/// Returns consecutive log entries.
///
/// Repeat it with `next_position` and `generation` for a stream without gaps. Only an empty page
/// means that the log ended when the request arrived. With `accept: application/vnd.handoff.binary`,
/// the page is in the binary format of the API manual.
#[utoipa::path(
    get,
    path = "/v1/log",
    params(
        ("from" = Option<u64>, Query, description = "The first position. Default 0."),
        ("handoff-generation" = Option<u64>, Header, nullable = false, description = "That of the previous page. Default 0."),
        ("limit" = Option<u64>, Query, minimum = 1, description = "Default 100, at most 1,000."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for the first entry."),
    ),
    responses((status = 200, body = LogPage, description = "A page."))
)]
pub async fn get_log(
    State(api): ApiState,
    RequestCursor(cursor): RequestCursor,
    query: Query,
    headers: HeaderMap,
) -> Result<Response> {
    api.check_cursor(cursor)?;
    let (from, is_binary) = (cursor.position, is_binary(&headers, header::ACCEPT));
    let (has_entries, permit) = api.wait_for_entry(from, &query).await?;
    if !has_entries {
        let generation = api.check_cursor(cursor)?;
        if is_binary {
            let page = BinaryLogPage { entries: Vec::new(), next_position: from, generation };
            return Ok(build_binary_response(encode(&page).into()));
        }
        let entries = Vec::new();
        return api.encode_large_response(&LogPage { entries, next_position: from, generation });
    }
    let entry_count = api.node.latest.archived_log_size.borrow().saturating_sub(from.0);
    let limit = query.get_page_size().min(entry_count as usize);
    if is_binary {
        let encode_page =
            |generation| api.encode_binary_log_page(from, limit, generation, permit.clone());
        return api.send_page(PageKey::BinaryLog { from, limit }, cursor, encode_page).await;
    }
    let encode_page = |generation| api.encode_log_page(from, limit, generation, permit.clone());
    api.send_page(PageKey::Log { from, limit }, cursor, encode_page).await
}

/// Returns one log entry.
#[utoipa::path(
    get,
    path = "/v1/log/{position}",
    params(("position" = u64, Path)),
    responses((status = 200, body = Entry, description = "The entry."))
)]
pub async fn get_entry(
    State(api): ApiState,
    PathParameter(position): PathParameter<Position>,
) -> Result<Json<Entry>> {
    let entry = api.read_entry(position).await?;
    let state = api.read_fee_state(std::slice::from_ref(&entry)).await?;
    Ok(Json(api.describe_entry(&state, entry)))
}

/// Returns an entry with its inclusion proof against this node's newest checkpoint.
#[utoipa::path(
    get,
    path = "/v1/receipts/{position}",
    params(
        ("position" = u64, Path),
        ("log_size" = Option<u64>, Query, description = "Also prove the entry in the log of this size."),
    ),
    responses((status = 200, body = ReceiptInfo, description = "The receipt."))
)]
pub async fn get_receipt(
    State(api): ApiState,
    PathParameter(position): PathParameter<Position>,
    query: Query,
) -> Result<Json<ReceiptInfo>> {
    if let Some(prefix_size) = query.log_size.filter(|size| *size <= position.0) {
        let cause = format!("the log of {prefix_size} entries lacks position {position}");
        return Err(describe_invalid_input("log_size", cause));
    }
    let entry = api.read_entry(position).await?;
    api.wait_for_requested_size("log_size", query.log_size.unwrap_or(0)).await?;
    let checkpoint = api.wait_for_checkpoint(position.next().0).await?;
    let log_size = checkpoint.checkpoint.log_size;
    api.wait_for_history(log_size).await?;
    let generation = api.node.read_replica_status(|status| status.lineage.get_number());
    let generation = (generation > 0).then_some(generation);
    api.read_log(None, move |log| {
        let prove_inclusion = |size| log.prove_inclusion(position, size);
        let prove_prefix =
            |log_size| prove_inclusion(log_size).map(|proof| PrefixProof { log_size, proof });
        let prefix = query.log_size.map(prove_prefix).transpose()?;
        let receipt = Receipt { entry, proof: prove_inclusion(log_size)?, checkpoint };
        Ok(Json(ReceiptInfo { prefix, generation, ..ReceiptInfo::from(&receipt) }))
    })
    .await
}

/// Returns the newest checkpoint that this node has. Its timestamp tells how recent it is.
#[utoipa::path(
    get,
    path = "/v1/checkpoint",
    responses((status = 200, body = CheckpointInfo, description = "The checkpoint."))
)]
pub async fn get_checkpoint(State(api): ApiState) -> Result<Json<CheckpointInfo>> {
    Ok(Json((&api.wait_for_checkpoint(0).await?).into()))
}

/// Returns the proof that the log of `new_size` entries extends the log of `old_size` entries.
#[utoipa::path(
    get,
    path = "/v1/consistency-proof",
    params(
        ("old_size" = u64, Query, minimum = 1, description = "The `log_size` of a checkpoint."),
        ("new_size" = u64, Query, description = "The `log_size` of a later checkpoint."),
    ),
    responses((status = 200, body = ConsistencyProof, description = "The proof."))
)]
pub async fn get_consistency_proof(
    State(api): ApiState,
    query: Query,
) -> Result<Json<ConsistencyProof>> {
    let (old_size, new_size) = (query.old_size.zip(query.new_size))
        .ok_or_else(|| describe_invalid_input("query", "old_size and new_size are required"))?;
    if new_size < old_size.get() {
        let cause = format!("{new_size} is less than old_size {old_size}");
        return Err(describe_invalid_input("new_size", cause));
    }
    api.wait_for_requested_size("new_size", new_size).await?;
    let proof = api.read_log(None, move |log| log.prove_consistency(old_size, new_size)).await?;
    Ok(Json(ConsistencyProof { proof }))
}

/// Returns an account's present balance and stake, and the log size at which they hold.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    params(("id" = AccountId, Path)),
    responses((status = 200, body = AccountInfo, description = "The account."))
)]
pub async fn get_account(
    State(api): ApiState,
    PathParameter(PathAccount(account)): PathParameter<PathAccount>,
) -> Result<Json<AccountInfo>> {
    let state = api.read_present_state().await?;
    let handoff_ledger::Account { balance, bonded_stake, unbondings } = state.get_account(&account);
    let unbondings = unbondings.into_iter().map(|unbonding| Unbonding {
        amount: unbonding.amount,
        effective_epoch: unbonding.effective_epoch,
        release_at_ms: unbonding.release_at_ms,
    });
    Ok(Json(AccountInfo {
        account,
        balance,
        bonded_stake,
        unbondings: unbondings.collect(),
        free_actions: state.list_free_actions(&account),
        account_fee: state.find_account_fee().filter(|_| !state.has_account(&account)),
        log_size: state.get_log_size(),
        epoch: state.get_view().get_epoch(),
        height: state.get_head().height,
        timestamp_ms: state.get_head().timestamp_ms,
    }))
}
