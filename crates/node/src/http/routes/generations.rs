//! The recoveries with a loss that lead to this node's history.

use axum::Json;
use axum::extract::State;
use handoff_api::GenerationList;

use crate::http::ApiState;

/// Returns the generations after generation 0 that lead to this node's history.
///
/// Each has the id of its parent, so a handoff that proves the newest one proves them all.
#[utoipa::path(
    get,
    path = "/v1/generations",
    responses((status = 200, body = GenerationList, description = "The generations."))
)]
pub async fn get_generations(State(api): ApiState) -> Json<GenerationList> {
    let lineage = api.node.read_replica_status(|status| status.lineage.clone());
    Json(GenerationList { generations: lineage.get_generations().into() })
}
