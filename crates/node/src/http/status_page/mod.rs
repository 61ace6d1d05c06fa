//! The status page: static files that call the public API.

use std::sync::Arc;

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

use super::Api;

/// No inline script and nothing from another origin.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/status-page.css", "text/css; charset=utf-8", include_str!("status-page.css")),
    ("/status-page.js", SCRIPT, include_str!("status-page.js")),
    ("/api.js", SCRIPT, include_str!("api.js")),
    ("/elements.js", SCRIPT, include_str!("elements.js")),
    ("/epochs.js", SCRIPT, include_str!("epochs.js")),
    ("/latency.js", SCRIPT, include_str!("latency.js")),
    ("/overview.js", SCRIPT, include_str!("overview.js")),
    ("/participation.js", SCRIPT, include_str!("participation.js")),
];

pub(super) fn build_router() -> Router<Arc<Api>> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, body)| {
        let headers = [(CONTENT_TYPE, content_type), (CONTENT_SECURITY_POLICY, POLICY)];
        router.route(path, get((headers, body)))
    })
}
