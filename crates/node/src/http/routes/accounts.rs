//! An account's entries, its earlier balances, and the proof of its balance.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use handoff_api::{AccountEntries, BalanceInfo, BalanceProofInfo, ErrorCode, MAX_REWOUND_ENTRIES};
use handoff_chain::Snapshot;
use handoff_ledger::{LedgerQueries, prove_balance, rewind_balance};
use handoff_storage::AccountPage;
use handoff_types::{AccountId, BalanceProof, Position, SignedCheckpoint};

use crate::http::activity::wait_for_activity;
use crate::http::cursors::RequestCursor;
use crate::http::held_pages::HeldPage;
use crate::http::request::{PathAccount, PathParameter, Query};
use crate::http::stored::LogReader;
use crate::http::{Api, ApiState, Error, Result, ThreadPermit};

const SIGNED_STATE_TIMEOUT: Duration = Duration::from_secs(3);

impl Api {
    /// Reads from `from` to the end of the local history.
    async fn read_account_page(
        self: &Arc<Self>,
        account: AccountId,
        from: u64,
        limit: usize,
        permit: Option<ThreadPermit>,
    ) -> Result<HeldPage<AccountPage>> {
        let end = *self.node.latest.archived_log_size.borrow();
        let read_page = move |log: &LogReader| log.read_account_page(&account, from..end, limit);
        self.read_page(permit, |page: &AccountPage| &page.entries, read_page).await
    }

    /// Repeats the read until `page` has an entry. It may be cancelled at any time.
    async fn poll_account_page(
        self: &Arc<Self>,
        page: &mut HeldPage<AccountPage>,
        account: AccountId,
        limit: usize,
    ) -> Result<Option<ThreadPermit>> {
        let mut feed = self.activity.subscribe();
        loop {
            let activity = wait_for_activity(&mut feed, &account, page.value.next_position.0);
            let (from, permit) = self.wait_for_wakeup(activity).await;
            *page = self.read_account_page(account, from, limit, permit.clone()).await?;
            if !page.value.entries.is_empty() {
                return Ok(permit);
            }
        }
    }

    /// Returns a page that is empty only if the account has no entry from `from` by the end of the
    /// query's long poll.
    pub(super) async fn wait_for_account_page(
        self: &Arc<Self>,
        account: AccountId,
        from: Position,
        limit: usize,
        query: &Query,
    ) -> Result<(HeldPage<AccountPage>, Option<ThreadPermit>)> {
        let mut page = self.read_account_page(account, from.0, limit, None).await?;
        let mut permit = None;
        if page.value.entries.is_empty() {
            // After an error the poll ends, and the read below meets that error again.
            permit = self
                .run_long_poll(query, self.poll_account_page(&mut page, account, limit))
                .await?
                .and_then(|result| result.ok().flatten());
        }
        if page.value.entries.is_empty() {
            self.wait_for_history(self.read_present_state().await?.get_log_size()).await?;
            page = self.read_account_page(account, page.value.next_position.0, limit, None).await?;
        }
        Ok((page, permit))
    }

    /// Returns the first state that `is_sufficient` accepts and whose checkpoint is signed.
    ///
    /// The request holds the states that await their signature, so an idle node holds none.
    pub(super) async fn wait_for_signed_state(
        &self,
        is_sufficient: impl Fn(&Snapshot) -> bool,
    ) -> Result<(Snapshot, SignedCheckpoint)> {
        let mut newest_state = self.node.latest.snapshot.subscribe();
        let mut newest_checkpoint = self.node.latest.checkpoint.subscribe();
        // Just after a switch, the newest checkpoint is under a key that clients may have retired.
        let epoch = self.node.get_replica_status().view.get_epoch();
        let (mut states, mut checkpoints) = (Vec::new(), Vec::<SignedCheckpoint>::new());
        let search = async {
            loop {
                let state = newest_state.borrow_and_update().clone();
                states.extend(state.filter(|state| state.get_view().get_epoch() >= epoch));
                states.retain(&is_sufficient);
                checkpoints.extend(newest_checkpoint.borrow_and_update().clone());
                for state in states.iter().rev() {
                    let height = state.get_head().height;
                    if let Some(signed) =
                        checkpoints.iter().find(|signed| signed.checkpoint.height == height)
                    {
                        return (state.clone(), signed.clone());
                    }
                }
                tokio::select! {
                    _ = newest_state.changed() => {}
                    _ = newest_checkpoint.changed() => {}
                }
            }
        };
        tokio::time::timeout(SIGNED_STATE_TIMEOUT, search).await.map_err(|_| {
            let message = "this node has no signed checkpoint of a recent enough state yet";
            Error::new(ErrorCode::HistoryUnavailable, message)
        })
    }
}

/// Returns the log entries that an account sent or received, including rejected ones.
///
/// Repeat it with `next_position` and `generation` for a stream without gaps. Only an empty page
/// means that no entry followed when the request arrived.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/entries",
    params(
        ("id" = AccountId, Path),
        ("from" = Option<u64>, Query, description = "The first log position. Default 0."),
        ("handoff-generation" = Option<u64>, Header, nullable = false, description = "That of the previous page. Default 0."),
        ("limit" = Option<u64>, Query, minimum = 1, description = "Default 100, at most 1,000."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for the first entry."),
    ),
    responses((status = 200, body = AccountEntries, description = "A page."))
)]
pub async fn get_account_entries(
    State(api): ApiState,
    PathParameter(PathAccount(account)): PathParameter<PathAccount>,
    RequestCursor(cursor): RequestCursor,
    query: Query,
) -> Result<Response> {
    api.check_cursor(cursor)?;
    let limit = query.get_page_size();
    let (page, permit) = api.wait_for_account_page(account, cursor.position, limit, &query).await?;
    let state = api.read_fee_state(&page.value.entries).await?;
    let generation = api.check_cursor(cursor)?;
    api.run_with_permit(permit, move |api| {
        let HeldPage { value: AccountPage { entries, next_position }, charge: _charge } = page;
        let entries = entries.into_iter().map(|entry| api.describe_entry(&state, entry)).collect();
        api.encode_large_response(&AccountEntries { entries, next_position, generation })
    })
    .await
}

/// Returns an account's balance after exactly the entries below `log_size`.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/balance",
    params(
        ("id" = AccountId, Path),
        ("log_size" = Option<u64>, Query, description = "Default: the present size of the log."),
    ),
    responses((status = 200, body = BalanceInfo, description = "The balance."))
)]
pub async fn get_balance(
    State(api): ApiState,
    PathParameter(PathAccount(account)): PathParameter<PathAccount>,
    query: Query,
) -> Result<Json<BalanceInfo>> {
    let state = api.read_present_state().await?;
    let present_size = state.get_log_size();
    let Some(log_size) = query.log_size else {
        let balance = state.get_balance(&account);
        return Ok(Json(BalanceInfo { account, balance, log_size: present_size }));
    };
    if log_size > present_size {
        let message = format!("log_size is {log_size}, but the log has {present_size} entries");
        return Err(Error::new(ErrorCode::NotFound, message));
    }
    api.wait_for_history(present_size).await?;
    let read_entries = move |log: &LogReader| {
        let (mut entries, mut from) = (Vec::new(), log_size);
        while from < present_size && entries.len() <= MAX_REWOUND_ENTRIES {
            let limit = MAX_REWOUND_ENTRIES + 1 - entries.len();
            let page = log.read_account_page(&account, from..present_size, limit)?;
            from = page.next_position.0;
            entries.extend(page.entries);
        }
        Ok(entries)
    };
    let HeldPage { value: entries, charge } =
        api.read_page(None, Vec::as_slice, read_entries).await?;
    if entries.len() > MAX_REWOUND_ENTRIES {
        let message = format!(
            "the account has more than {MAX_REWOUND_ENTRIES} entries from position {log_size}: \
             choose a larger log_size"
        );
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    api.run_blocking(move |_| {
        let _charge = charge;
        let balance = rewind_balance(&state, &account, &entries).map_err(|cause| {
            let message = format!("the balance at log_size {log_size} is not available: {cause}");
            Error::new(ErrorCode::InvalidRequest, message)
        })?;
        Ok(Json(BalanceInfo { account, balance, log_size }))
    })
    .await
}

/// Returns an account's balance with its proof against a signed checkpoint.
///
/// The checkpoint includes the entry at `min_position`. Without that parameter, it has the balance
/// of the present or a later one. An account that has never been credited is `not_found`, which has
/// no proof.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}/proof",
    params(("id" = AccountId, Path)),
    responses((status = 200, body = BalanceProofInfo, description = "The proof."))
)]
pub async fn get_balance_proof(
    State(api): ApiState,
    PathParameter(PathAccount(account)): PathParameter<PathAccount>,
    query: Query,
) -> Result<Response> {
    let signed_state = match query.min_position {
        Some(position) if api.node.get_snapshot().has_account(&account) => {
            api.wait_for_signed_state(|state| {
                state.get_log_size() > position && state.has_account(&account)
            })
            .await
        }
        min_position => {
            let present = api.read_present_state().await?;
            if !present.has_account(&account) {
                let message = format!("account {account} has never been credited");
                return Err(Error::new(ErrorCode::NotFound, message));
            }
            let (height, balance) = (present.get_head().height, present.get_balance(&account));
            drop(present);
            let is_sufficient = |state: &Snapshot| {
                state.has_account(&account)
                    && min_position.is_none_or(|position| state.get_log_size() > position)
                    && (state.get_head().height >= height || state.get_balance(&account) == balance)
            };
            api.wait_for_signed_state(is_sufficient).await
        }
    };
    let (state, checkpoint) = signed_state?;
    api.run_blocking(move |api| {
        let (balance, path) = prove_balance(&state, &account).expect("the state has the account");
        let proof = BalanceProof { account, balance, path, checkpoint };
        api.encode_large_response(&BalanceProofInfo::from(proof))
    })
    .await
}
