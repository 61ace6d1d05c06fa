//! The routes. One declaration gives both the router and the OpenAPI document.

mod accounts;
mod diagnostics;
mod epochs;
mod governance;
mod heartbeats;
mod log;
mod state;
mod transactions;

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::routing::get;
use handoff_api::ApiError;
use handoff_chain::Snapshot;
use handoff_ledger::Ledger;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{OpenApi, PartialSchema, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(super) use self::transactions::MAX_TRANSACTION_BYTES;
use super::Api;
use super::response::build_json_response;

#[derive(OpenApi)]
#[openapi(
    info(title = "handoff", description = "The HTTP API of one node."),
    components(schemas(ApiError))
)]
struct Document;

/// Adds what all operations share: the error response and the parameter `min_position`.
fn complete_document(document: &mut utoipa::openapi::OpenApi) {
    let error = ResponseBuilder::new()
        .description("An error. Its code is stable.")
        .content("application/json", Content::new(Some(Ref::from_schema_name(ApiError::name()))))
        .build();
    let min_position = ParameterBuilder::new()
        .name("min_position")
        .parameter_in(ParameterIn::Query)
        .description(Some("Answer only once this node's log has the entry at this position."))
        .schema(Some(u64::schema()))
        .build();
    for (path, item) in &mut document.paths.paths {
        for operation in item.get.iter_mut().chain(&mut item.post) {
            operation.tags = None;
            operation.responses.responses.insert("default".into(), error.clone().into());
            if path.starts_with("/v1/") {
                operation.parameters.get_or_insert_default().push(min_position.clone().into());
            }
        }
    }
}

/// Returns the routes that read the application's state. Those of the ledger panic on any other.
fn build_application_router(state: &Snapshot) -> OpenApiRouter<Arc<Api>> {
    if state.get_application::<Ledger>().is_none() {
        return OpenApiRouter::new().routes(routes!(state::get_state_value));
    }
    OpenApiRouter::new()
        .routes(routes!(log::get_account))
        .routes(routes!(accounts::get_balance))
        .routes(routes!(accounts::get_balance_proof))
        .routes(routes!(governance::get_governance))
}

pub(super) fn build_router(state: &Snapshot) -> Router<Arc<Api>> {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::submit_batch))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(log::get_log))
        .routes(routes!(log::get_entry))
        .routes(routes!(log::get_receipt))
        .routes(routes!(log::get_checkpoint))
        .routes(routes!(log::get_consistency_proof))
        .routes(routes!(accounts::get_account_entries))
        .routes(routes!(epochs::get_current_epoch))
        .routes(routes!(epochs::get_epoch))
        .routes(routes!(epochs::get_weights))
        .routes(routes!(epochs::get_participation))
        .routes(routes!(epochs::get_transcript))
        .routes(routes!(epochs::get_next_validators))
        .routes(routes!(epochs::get_handoffs))
        .routes(routes!(epochs::get_genesis))
        .routes(routes!(diagnostics::get_status))
        .routes(routes!(epochs::get_local_epoch))
        .routes(routes!(diagnostics::get_latency))
        .routes(routes!(heartbeats::stream_heartbeats))
        .routes(routes!(diagnostics::check_liveness))
        .routes(routes!(diagnostics::check_readiness))
        .routes(routes!(diagnostics::get_metrics))
        .merge(build_application_router(state))
        .split_for_parts();
    complete_document(&mut document);
    let mut document = serde_json::json!(document);
    handoff_api::normalize_openapi_document(&mut document);
    let json = Bytes::from(document.to_string());
    router.route("/openapi.json", get(async move || build_json_response(json)))
}
