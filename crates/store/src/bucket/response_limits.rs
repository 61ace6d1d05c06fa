//! Limits each response of an S3 server, which is not trusted.
//!
//! The library reserves the length that a response states, and collects each body without a limit.

use async_trait::async_trait;
use http::header::{CONTENT_LENGTH, CONTENT_RANGE, HeaderMap, HeaderName, RANGE};
use http::{Method, StatusCode};
use http_body_util::{BodyExt, Limited};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};

const MAX_ERROR_BYTES: u64 = 64 << 10;
/// For a success that is not an object. A page of a listing has 1,000 names of up to 1 KiB.
const MAX_DOCUMENT_BYTES: u64 = 2 << 20;

#[derive(Debug)]
pub(super) struct LimitedClient(pub reqwest::Client);

/// Returns the length of the range in `bytes=FIRST-LAST` or in `bytes FIRST-LAST/SIZE`.
fn parse_range_length(text: &str) -> Option<u64> {
    let range = text.trim().strip_prefix("bytes")?.get(1..)?.split('/').next()?;
    let (first, last) = range.split_once('-')?;
    last.parse::<u64>().ok()?.checked_add(1)?.checked_sub(first.parse().ok()?)
}

fn find_text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

#[async_trait]
impl HttpService for LimitedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_object_read = request.method() == Method::GET && request.uri().query().is_none();
        let range_length = find_text(request.headers(), RANGE).and_then(parse_range_length);
        let response = self.0.call(request).await?;
        let (status, headers) = (response.status(), response.headers());
        // The library's own parser overflows at the largest offset.
        if status == StatusCode::PARTIAL_CONTENT
            && find_text(headers, CONTENT_RANGE).and_then(parse_range_length).is_none()
        {
            let cause = std::io::Error::other("the response has no valid Content-Range");
            return Err(HttpError::new(HttpErrorKind::Decode, cause));
        }
        let max_bytes = match (status.is_success(), is_object_read) {
            (false, _) => MAX_ERROR_BYTES,
            (true, false) => MAX_DOCUMENT_BYTES,
            // The caller compares the stated length with its own limit before it reads the body.
            (true, true) => range_length
                .or_else(|| find_text(headers, CONTENT_LENGTH)?.parse().ok())
                .unwrap_or(0),
        };
        Ok(response.map(|body| {
            let body = Limited::new(body, max_bytes.try_into().unwrap_or(usize::MAX));
            HttpResponseBody::new(body.map_err(move |error| match error.downcast() {
                Ok(error) => *error,
                Err(_) => {
                    let cause = format!("the body of status {status} exceeds {max_bytes} bytes");
                    HttpError::new(HttpErrorKind::Decode, std::io::Error::other(cause))
                }
            }))
        }))
    }
}
