//! Runs `vectors/provider_cases.json`, which the TypeScript client and the relayer run too.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::Cursor;
use handoff_client::{LightClient, LightClientError, NodeClient};
use handoff_types::{AccountId, Position};
use handoff_verifier::TrustedState;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::mock::{parse_parameter, start_gateway};

#[derive(Deserialize)]
struct Response {
    status: u16,
    body: Value,
}

#[derive(Deserialize)]
struct Vectors {
    state: TrustedState,
    account: AccountId,
    responses: BTreeMap<String, Response>,
}

/// The field `history` names the responses to serve, and each other field replaces those of one route.
type Provider = BTreeMap<String, String>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Method {
    Update,
    Balance,
    AccountPage,
    LogPage,
}

#[derive(Deserialize)]
struct Call {
    method: Method,
    #[serde(default)]
    from: u64,
    min_providers: Option<NonZeroUsize>,
}

#[derive(Deserialize)]
struct Case {
    reason: String,
    /// The history that the state has followed before the call.
    trusted: Option<String>,
    providers: Vec<Provider>,
    call: Call,
    expected: BTreeMap<String, Value>,
}

static VECTORS: LazyLock<Vectors> = LazyLock::new(|| read_vectors("provider_responses.json"));

pub fn get_vector_path(file_name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../vectors", file_name].iter().collect()
}

fn read_vectors<T: DeserializeOwned>(file_name: &str) -> T {
    let text = std::fs::read_to_string(get_vector_path(file_name)).expect("the file is readable");
    serde_json::from_str(&text).expect("the file has the expected format")
}

fn find_response(provider: &Provider, uri: &Uri) -> (StatusCode, Json<Value>) {
    let get_number = |name| parse_parameter(uri, name);
    let (route, key) = match uri.path().rsplit('/').next().unwrap_or_default() {
        "receipts" => ("page", format!("page/{}", get_number("from"))),
        "proof" if uri.query().is_some() => ("balance_from", "balance".into()),
        "proof" => ("balance", "balance".into()),
        "consistency-proof" => {
            let sizes = ["old_size", "new_size"].map(get_number);
            ("consistency", format!("consistency/{}/{}", sizes[0], sizes[1]))
        }
        route => (route, route.into()),
    };
    let name = provider.get(route).cloned().unwrap_or(format!("{}/{key}", provider["history"]));
    let response = VECTORS.responses.get(&name);
    let Response { status, body } =
        response.unwrap_or(&VECTORS.responses["error/history_unavailable"]);
    let mut body = body.clone();
    if let Some(Value::Array(handoffs)) = body.get_mut("handoffs") {
        handoffs.retain(|handoff| handoff["epoch"].as_u64() >= Some(get_number("from") as u64));
    }
    (StatusCode::from_u16(*status).expect("the status is valid"), Json(body))
}

async fn start_provider(provider: Provider) -> NodeClient {
    let serve = async move |uri: Uri| {
        if uri.path().ends_with("/receipts")
            && provider.get("page").is_some_and(|name| name == "silence")
        {
            std::future::pending::<()>().await;
        }
        find_response(&provider, &uri)
    };
    let router = Router::new().route("/health/live", get(async || ()));
    let provider = start_gateway(router.route("/v1/{*path}", get(serve))).await;
    provider.with_timeout(Duration::from_secs(3600))
}

async fn run_call(client: &mut LightClient, call: &Call) -> Result<Value, LightClientError> {
    let account = match call.method {
        Method::Update => {
            client.update_state().await?;
            return Ok(json!({ "log_size": client.get_trusted_log_size() }));
        }
        Method::Balance => {
            let proof = client.fetch_balance(&VECTORS.account, None).await?;
            return Ok(json!({ "log_size": proof.checkpoint.checkpoint.log_size }));
        }
        Method::AccountPage => Some(VECTORS.account),
        Method::LogPage => None,
    };
    let page =
        client.fetch_entries(account, Cursor::from(Position(call.from)), Duration::ZERO).await?;
    let positions = Vec::from_iter(page.entries.iter().map(|entry| entry.commit.position));
    Ok(json!({ "positions": positions, "next_position": page.next_cursor.position }))
}

fn describe_error(error: &LightClientError) -> Value {
    let resume_from = error.get_resume_cursor();
    let name = match error {
        _ if resume_from.is_some() || error.get_replacement().is_some() => "history_replaced",
        LightClientError::Conflict(_) => "conflict",
        LightClientError::Verify(_) => "invalid",
        LightClientError::TooFewProviders { .. } => "retryable",
        LightClientError::Request(error) if error.is_retryable() => "retryable",
        _ => "other",
    };
    json!({ "error": name, "resume_from": resume_from, "message": error.to_string() })
}

/// Returns the result of the call, with the providers in their order or in the opposite one.
async fn run_case(case: &Case, is_reversed: bool) -> Value {
    let mut state = VECTORS.state.clone();
    if let Some(history) = &case.trusted {
        let provider = start_provider([("history".into(), history.clone())].into()).await;
        let mut client = LightClient::new(state, vec![provider]);
        client.update_state().await.expect("the trusted history is valid");
        state = client.get_state().clone();
    }
    let mut providers = Vec::new();
    for provider in &case.providers {
        providers.push(start_provider(provider.clone()).await);
    }
    let urls = Vec::from_iter(providers.iter().map(|provider| provider.get_url().to_string()));
    if is_reversed {
        providers.reverse();
    }
    let min_count = case.call.min_providers.unwrap_or(NonZeroUsize::MIN);
    let mut client = LightClient::new(state, providers).with_min_providers(min_count);
    let mut result = match run_call(&mut client, &case.call).await {
        Ok(result) => result,
        Err(error) => return describe_error(&error),
    };
    let uncompared = client.get_uncompared_providers();
    let is_uncompared = |index: &usize| uncompared.iter().any(|other| other.url == urls[*index]);
    result["uncompared"] = (0..urls.len()).filter(is_uncompared).collect();
    result["epoch"] = json!(client.get_state().current.epoch);
    result
}

#[tokio::test]
async fn every_case_has_its_expected_result_in_either_order_of_the_providers() {
    let mut failures = Vec::new();
    for mut case in read_vectors::<Vec<Case>>("provider_cases.json") {
        case.expected.entry("resume_from".into()).or_default();
        for is_reversed in [false, true] {
            let actual = run_case(&case, is_reversed).await;
            if case.expected.iter().any(|(name, expected)| actual[name] != *expected) {
                failures.push(format!("{} (is_reversed: {is_reversed}): {actual}", case.reason));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The refusal causes an update, which the honest provider passes after the page's witnesses were selected.
#[tokio::test]
async fn a_provider_that_was_not_asked_for_an_accounts_page_is_reported() {
    let build_provider = |route: &str, name: &str| {
        Provider::from([("history".into(), "main".into()), (route.into(), name.into())])
    };
    let is_available = Arc::new(AtomicBool::new(false));
    let serve_refusals = {
        let is_available = is_available.clone();
        async move |uri: Uri| {
            is_available.fetch_or(uri.path().ends_with("/receipts"), Ordering::Relaxed);
            find_response(&build_provider("page", "error/history_replaced"), &uri)
        }
    };
    let serve_honest = async move |uri: Uri| {
        let is_available = is_available.load(Ordering::Relaxed);
        let name = if is_available { "main/checkpoint" } else { "error/overloaded" };
        find_response(&build_provider("checkpoint", name), &uri)
    };
    let providers = vec![
        start_provider(build_provider("page", "main/page/1")).await,
        start_gateway(Router::new().route("/v1/{*path}", get(serve_refusals))).await,
        start_gateway(Router::new().route("/v1/{*path}", get(serve_honest))).await,
    ];
    let honest_url = providers[2].get_url().to_string();
    let mut client = LightClient::new(VECTORS.state.clone(), providers);
    let call = Call { method: Method::AccountPage, from: 0, min_providers: None };
    let page = run_call(&mut client, &call).await.expect("the first provider's page is valid");
    assert_eq!(page["positions"], json!([1, 2, 3]));
    let uncompared = client.get_uncompared_providers();
    assert!(uncompared.iter().any(|provider| provider.url == honest_url), "{uncompared:?}");
}
