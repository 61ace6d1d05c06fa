//! Decides from the verified handoffs whether a recovery has replaced entries below a cursor.
//!
//! A provider's `history_replaced` only causes this check. Its `resume_from` is never used.

use futures_util::stream::{FuturesUnordered, StreamExt};
use handoff_api::{ApiError, Cursor, ErrorCode};
use handoff_types::Position;
use handoff_verifier::{HandoffHistory, Replacement};

use super::LightClient;
use super::error::{LightClientError, Result};
use super::pages::fetch_generations;

/// Returns `history_replaced` if `cursor` is in the part of the log that `replacement` discards.
fn create_replaced_error(cursor: Cursor, replacement: Replacement) -> Option<LightClientError> {
    let Replacement { generation, log_size } = replacement;
    if cursor.generation >= generation || cursor.position.0 <= log_size {
        return None;
    }
    let message = format!(
        "the cursor is at position {} of generation {}, but a recovery has replaced that log from \
         position {log_size}: discard what you read from there on, and resume at that position in \
         generation {generation}",
        cursor.position, cursor.generation
    );
    let resume_from = Some(Cursor { position: Position(log_size), generation });
    let error = ApiError { resume_from, ..ApiError::new(ErrorCode::HistoryReplaced, message) };
    Some(LightClientError::Request(error.into()))
}

/// Returns the error with the resume cursor, if the recovery that has replaced the trusted `history`,
/// or an earlier one, has also replaced entries below `cursor`.
pub fn find_cursor_error(
    cursor: Cursor,
    history: &HandoffHistory,
    replacement: Replacement,
) -> Option<LightClientError> {
    let shared_size = history.find_shared_log_size(cursor.generation, &[]).unwrap_or(0);
    let log_size = replacement.log_size.min(shared_size);
    create_replaced_error(cursor, Replacement { log_size, ..replacement })
}

impl LightClient {
    /// Fails unless every generation since that of `cursor` has kept the entries below it.
    pub(super) async fn check_cursor(&self, cursor: Cursor) -> Result<()> {
        if cursor.position == Position(0) {
            return Ok(());
        }
        let generation = self.history.get_generation_number();
        let Some(log_size) = self.fetch_shared_log_size(cursor.generation).await else {
            let message = format!(
                "no provider serves the generations from {} to {generation} at /v1/generations, \
                 so a recovery may have replaced entries below position {}",
                cursor.generation, cursor.position
            );
            return Err(LightClientError::Request(ApiError::new(ErrorCode::Stale, message).into()));
        };
        create_replaced_error(cursor, Replacement { generation, log_size }).map_or(Ok(()), Err)
    }

    /// Asks the providers only for the generations that have no handoff in the history.
    async fn fetch_shared_log_size(&self, generation: u64) -> Option<u64> {
        let mut requests =
            FuturesUnordered::from_iter(self.providers.iter().map(fetch_generations));
        let mut ancestors = Vec::new();
        loop {
            if let Some(log_size) = self.history.find_shared_log_size(generation, &ancestors) {
                return Some(log_size);
            }
            ancestors = requests.next().await?;
        }
    }
}
