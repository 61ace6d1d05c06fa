//! Binds requests to one chain. A node of another chain would return a cursor of another log, or
//! respond with `expired` for a transaction that has committed.
//!
//! The node behind a URL may be replaced at any time. So each request names the expected genesis
//! hash, which a node of another chain refuses, and each response must carry the same hash.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use handoff_api::headers;
use handoff_types::Hash;
use hyper::Response;

use crate::ClientError;

/// Without a configured hash, the first response that has one sets it. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct ChainCheck(Arc<OnceLock<Hash>>);

impl ChainCheck {
    pub fn new(genesis_hash: Option<Hash>) -> Self {
        Self(Arc::new(genesis_hash.map(OnceLock::from).unwrap_or_default()))
    }

    pub fn get_genesis_hash(&self) -> Option<Hash> {
        self.0.get().copied()
    }

    pub fn check_response(&self, url: &str, response: &Response<Bytes>) -> Result<(), ClientError> {
        let header = response.headers().get(headers::GENESIS_HASH);
        let Some(actual) = header.and_then(|value| value.to_str().ok()?.parse().ok()) else {
            let status = response.status().as_u16();
            // A proxy sends these statuses itself, and they describe no chain.
            if self.0.get().is_none() || matches!(status, 401 | 403 | 408 | 429 | 500..) {
                return Ok(());
            }
            let cause = format!(
                "it lacks the header {}, which nodes send since 0.5.0 and a proxy must pass",
                headers::GENESIS_HASH
            );
            return Err(ClientError::InvalidResponse { url: url.into(), status, cause });
        };
        let expected = *self.0.get_or_init(|| actual);
        if actual != expected {
            return Err(ClientError::WrongChain { url: url.into(), expected, actual });
        }
        Ok(())
    }
}
