//! Compares a request's generation with this node's, so that no stream skips the entries at
//! positions that a recovery has assigned again.
//!
//! A request without the header has generation 0. Its cursor may be from before a recovery or from
//! after it, and the two requests are the same bytes, so only refusing both is safe.
//!
//! A generation that a later recovery has discarded as a whole resumes from position 0.

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use handoff_api::{ApiError, Cursor, ErrorCode, headers};
use handoff_types::{Lineage, Position};

use super::request::{Query, parse_header};
use super::{Api, Error, Result};

fn parse_generation(map: &HeaderMap) -> Result<u64> {
    Ok(parse_header(map, headers::GENERATION)?.unwrap_or(0))
}

/// The parameter `from` and the request's generation.
pub(super) struct RequestCursor(pub Cursor);

impl<S: Sync> FromRequestParts<S> for RequestCursor {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let position = Position(Query::from_request_parts(parts, state).await?.from.unwrap_or(0));
        Ok(Self(Cursor { position, generation: parse_generation(&parts.headers)? }))
    }
}

/// Returns the generation of `lineage`, if its log has every entry below `cursor`.
fn check_cursor(lineage: &Lineage, cursor: Cursor) -> Result<u64> {
    let generation = lineage.get_number();
    let shared_size = lineage.find_shared_log_size(cursor.generation);
    let Some(shared_size) = shared_size.filter(|size| *size < cursor.position.0) else {
        return Ok(generation);
    };
    let message = format!(
        "the cursor is at position {} of generation {}, but a recovery has replaced that log from \
         position {shared_size}: discard what you read from there on, resume at that position, and \
         send generation {generation} with every later cursor",
        cursor.position, cursor.generation
    );
    let resume_from = Some(Cursor { position: Position(shared_size), generation });
    Err(Error(ApiError { resume_from, ..ApiError::new(ErrorCode::HistoryReplaced, message) }, None))
}

impl Api {
    /// Refuses a request of a newer generation, which may have discarded this node's history.
    pub(super) fn check_generation(&self, map: &HeaderMap) -> Result<()> {
        let expected = parse_generation(map)?;
        if expected > 0
            && let actual = self.node.get_replica_status().lineage.get_number()
            && actual < expected
        {
            let message = format!("this node has generation {actual}, expected {expected}");
            return Err(Error::new(ErrorCode::Stale, message));
        }
        Ok(())
    }

    /// Returns the generation of a page that starts at `cursor`. A node can learn of a generation
    /// during a request, so call this again after the page's entries have been read.
    pub(super) fn check_cursor(&self, cursor: Cursor) -> Result<u64> {
        self.node.read_replica_status(|status| check_cursor(&status.lineage, cursor))
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Epoch, Generation, Hash, Round};

    use super::*;

    #[test]
    fn a_cursor_is_refused_only_above_the_log_that_its_generation_shares() {
        let mut lineage = Lineage::default();
        let far_cursor = Cursor::from(Position(u64::MAX));
        assert_eq!(check_cursor(&lineage, far_cursor).ok(), Some(0));
        for (number, log_size) in [(10, 100), (20, 900), (30, 500)] {
            let generation = Generation {
                number,
                parent_id: lineage.compute_id(),
                plan_hash: Hash::default(),
                branch_epoch: Epoch(1),
                branch_rounds: [Round(1), Round(0)],
                log_size,
                first_trusted_epoch: Epoch(2),
            };
            lineage.append_generation(generation).expect("the generation follows its parent");
        }
        for (generation, position, resume_position) in [
            (0, 100, None),
            (0, 101, Some(100)),
            (10, 500, None),
            (10, 501, Some(500)),
            (20, 901, Some(500)),
            (15, 0, None),
            (15, 1, Some(0)),
            (30, u64::MAX, None),
        ] {
            let cursor = Cursor { position: Position(position), generation };
            let actual = check_cursor(&lineage, cursor).map_err(|error| error.0.resume_from);
            let expected = resume_position.map_or(Ok(30), |position| {
                Err(Some(Cursor { position: Position(position), generation: 30 }))
            });
            assert_eq!(actual, expected, "{cursor:?}");
        }
    }
}
