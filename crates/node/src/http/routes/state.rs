//! Queries to an application other than the ledger.

use axum::extract::State;
use axum::response::Response;
use handoff_api::{ErrorCode, StateProofInfo, StateValue};
use handoff_types::StateProof;

use crate::http::request::{PathParameter, Query};
use crate::http::{ApiState, Error, Result};

/// Returns the application's value for a key, from behind the read barrier.
#[utoipa::path(
    get,
    path = "/v1/state/{key}",
    params(("key" = String, Path)),
    responses((status = 200, body = StateValue, description = "The value."))
)]
pub async fn get_state_value(
    State(api): ApiState,
    PathParameter(key): PathParameter<String>,
) -> Result<Response> {
    let state = api.read_present_state().await?;
    api.run_blocking(move |api| {
        let (value, log_size) = (state.query_state(&key), state.get_log_size());
        api.encode_large_response(&StateValue { value, log_size })
    })
    .await
}

/// Returns the page that decides a key's value, with its proof against a signed checkpoint.
///
/// The checkpoint includes the entry at `min_position`. Without that parameter, it is not older than
/// the request.
#[utoipa::path(
    get,
    path = "/v1/state/{key}/proof",
    params(("key" = String, Path)),
    responses((status = 200, body = StateProofInfo, description = "The proof."))
)]
pub async fn get_state_proof(
    State(api): ApiState,
    PathParameter(key): PathParameter<String>,
    query: Query,
) -> Result<Response> {
    let (state, checkpoint) = match query.min_position {
        Some(position) => {
            api.wait_for_signed_state(|state| state.get_log_size() > position).await?
        }
        None => {
            // The height counts, since an application can change its state in a block without entries.
            let height = api.read_present_state().await?.get_head().height;
            api.wait_for_signed_state(|state| state.get_head().height >= height).await?
        }
    };
    api.run_blocking(move |api| {
        let path = state.prove_state(&key).ok_or_else(|| {
            Error::new(ErrorCode::NotFound, "the application has no proof for this key")
        })?;
        api.encode_large_response(&StateProofInfo::from(StateProof { key, path, checkpoint }))
    })
    .await
}
