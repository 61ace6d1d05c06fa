//! The routes. One declaration gives both the router and the OpenAPI document.

mod accounts;
mod batches;
mod diagnostics;
mod epochs;
mod generations;
mod governance;
mod heartbeats;
mod log;
mod receipts;
mod state;
mod transactions;

use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::{map_request_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use handoff_api::ApiError;
use handoff_chain::Snapshot;
use handoff_ledger::Ledger;
use handoff_staking::Staking;
use handoff_types::Height;
use tower::Service;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::{Content, Paths, Ref, RefOr, ResponseBuilder};
use utoipa::{OpenApi, PartialSchema, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(super) use self::transactions::MAX_TRANSACTION_BYTES;
use super::request::describe_invalid_input;
use super::response::build_json_response;
use super::{Api, Result};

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
        .description(Some("Respond only once this node's log has the entry at this position."))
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

/// Refuses a query parameter that the `/v1` route does not declare, and would therefore ignore.
async fn check_query_names(
    State(paths): State<Arc<Paths>>,
    route: MatchedPath,
    Query(pairs): Query<Vec<(String, String)>>,
    request: Request,
) -> Result<Request> {
    let route = route.as_str();
    let is_declared = |name: &str| {
        let item = &paths.paths[route];
        let operations = item.get.iter().chain(&item.post);
        let mut parameters = operations.flat_map(|operation| operation.parameters.iter().flatten());
        parameters.any(|parameter| match parameter {
            RefOr::T(parameter) => {
                parameter.parameter_in == ParameterIn::Query && parameter.name == name
            }
            RefOr::Ref(_) => false,
        })
    };
    match pairs.iter().find(|(name, _)| route.starts_with("/v1/") && !is_declared(name)) {
        Some((name, _)) => {
            Err(describe_invalid_input("query", format!("{route} has no parameter `{name}`")))
        }
        None => Ok(request),
    }
}

/// Replaces a response about the chain while this node's copy of it may be a discarded history. The
/// check follows the handler, since a long poll can outlast the installation of a snapshot.
async fn require_confirmed_history(
    State(api): State<Arc<Api>>,
    response: Response,
) -> Result<Response> {
    check_confirmed_history(&api).map(|()| response)
}

fn check_confirmed_history(api: &Api) -> Result<()> {
    let is_unconfirmed = (api.node).read_replica_status(|status| {
        (status.is_history_unconfirmed && status.head.height > Height(0))
            || status.head_state.is_placeholder()
    });
    match is_unconfirmed {
        true => Err(api.describe_stale(
            "this node began with an empty data directory, and its nonce has not committed yet",
        )),
        false => Ok(()),
    }
}

/// Responds like the router. A peak consists of `POST /v1/transactions` without a query, so that
/// request skips the router's boxed layers.
pub(super) async fn route_request(api: &Arc<Api>, router: &Router, request: Request) -> Response {
    let target = request.uri().path_and_query();
    if request.method() != Method::POST || target.is_none_or(|target| target != "/v1/transactions")
    {
        return Box::pin(router.clone().call(request)).await.into_response();
    }
    let result = transactions::run_submission(api, request.into_body(), true).await;
    check_confirmed_history(api).and(result).into_response()
}

/// Returns the routes that read the application's state. Each panics on a state that lacks its module.
fn build_application_router(state: &Snapshot) -> OpenApiRouter<Arc<Api>> {
    let mut router = OpenApiRouter::new();
    if Staking::find_in_snapshot(state).is_some() {
        router = router
            .routes(routes!(governance::get_governance))
            .routes(routes!(governance::get_validator_profiles));
    }
    if state.get_application::<Ledger>().is_none() {
        return router
            .routes(routes!(state::get_state_value))
            .routes(routes!(state::get_state_proof));
    }
    router
        .routes(routes!(log::get_account))
        .routes(routes!(accounts::get_balance))
        .routes(routes!(accounts::get_balance_proof))
}

pub(super) fn build_router(api: &Arc<Api>, state: &Snapshot) -> Router<Arc<Api>> {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(batches::submit_batch))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(log::get_log))
        .routes(routes!(log::get_entry))
        .routes(routes!(log::get_receipt))
        .routes(routes!(receipts::get_log_receipts))
        .routes(routes!(receipts::get_account_receipts))
        .routes(routes!(log::get_checkpoint))
        .routes(routes!(log::get_consistency_proof))
        .routes(routes!(generations::get_generations))
        .routes(routes!(accounts::get_account_entries))
        .routes(routes!(epochs::get_current_epoch))
        .routes(routes!(epochs::get_epoch))
        .routes(routes!(epochs::get_epoch_start))
        .routes(routes!(epochs::get_weights))
        .routes(routes!(epochs::get_participation))
        .routes(routes!(epochs::get_transcript))
        .routes(routes!(epochs::get_next_validators))
        .routes(routes!(epochs::get_handoffs))
        .merge(build_application_router(state))
        .route_layer(map_response_with_state(api.clone(), require_confirmed_history))
        .routes(routes!(epochs::get_genesis))
        .routes(routes!(diagnostics::get_status))
        .routes(routes!(diagnostics::get_latency))
        .routes(routes!(heartbeats::stream_heartbeats))
        .routes(routes!(diagnostics::check_liveness))
        .routes(routes!(diagnostics::check_readiness))
        .routes(routes!(diagnostics::get_metrics))
        .split_for_parts();
    complete_document(&mut document);
    let paths = Arc::new(document.paths.clone());
    let router = router.route_layer(map_request_with_state(paths, check_query_names));
    let mut document = serde_json::json!(document);
    handoff_api::normalize_openapi_document(&mut document);
    let json = Bytes::from(document.to_string());
    router.route("/openapi.json", get(async move || build_json_response(json)))
}
