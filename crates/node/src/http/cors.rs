//! Which web pages of other origins may read the API.

use std::time::Duration;

use axum::http::{HeaderName, HeaderValue, Method, Uri, header};
use handoff_api::headers;
use tower_http::cors::{AllowOrigin, Any, CorsLayer};

const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(3600);

/// Accepts only the form that a browser sends, since any other would never match.
fn parse_origin(text: &str) -> Option<HeaderValue> {
    let uri: Uri = text.parse().ok()?;
    let (scheme, host) = (uri.scheme_str()?, uri.host()?);
    let default_port =
        [("http", 80), ("https", 443)].into_iter().find(|entry| entry.0 == scheme)?.1;
    let port = uri.port_u16().filter(|port| *port != default_port).map(|port| format!(":{port}"));
    let canonical = format!("{scheme}://{host}{}", port.unwrap_or_default()).to_ascii_lowercase();
    text.parse().ok().filter(|_| text == canonical && !host.contains('*'))
}

/// Returns `None` for an empty list, which leaves the API to its own origin.
pub(crate) fn build_cors_layer(origins: &[String]) -> Result<Option<CorsLayer>, String> {
    let parse_entry = |text: &String| {
        parse_origin(text).ok_or_else(|| {
            format!(
                "cors_origins has {text:?}, expected \"*\" alone or a lower-case origin without a \
                 path or a default port, such as \"https://wallet.example\""
            )
        })
    };
    let allowed_origins = match origins {
        [] => return Ok(None),
        [origin] if origin == "*" => AllowOrigin::any(),
        _ => AllowOrigin::list(origins.iter().map(parse_entry).collect::<Result<Vec<_>, _>>()?),
    };
    let layer = CorsLayer::new()
        .allow_origin(allowed_origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([
            header::AUTHORIZATION,
            header::CONTENT_TYPE,
            HeaderName::from_static(headers::GENESIS_HASH),
            HeaderName::from_static(headers::GENERATION),
        ])
        .expose_headers(Any)
        .max_age(PREFLIGHT_MAX_AGE);
    Ok(Some(layer))
}

#[cfg(test)]
mod tests {
    use super::build_cors_layer;

    #[test]
    fn an_origin_that_no_browser_sends_is_refused() {
        for origin in ["*", "https://wallet.example", "http://localhost:3000", "http://[::1]:81"] {
            assert!(build_cors_layer(&[origin.into()]).is_ok(), "{origin}");
        }
        for origin in [
            "",
            "wallet.example",
            "https://wallet.example/",
            "https://Wallet.example",
            "https://wallet.example:443",
            "https://*.example",
        ] {
            assert!(build_cors_layer(&[origin.into()]).is_err(), "{origin}");
        }
        assert!(build_cors_layer(&["*".into(), "https://wallet.example".into()]).is_err());
    }
}
