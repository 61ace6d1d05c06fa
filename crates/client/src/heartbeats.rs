//! Reads the lines of one response of `GET /v1/heartbeats`.

use std::time::Duration;

use bytes::BytesMut;
use handoff_api::Heartbeat;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;

use crate::NodeClient;
use crate::node::TransportError;

const MAX_STREAM_BYTES: usize = 64 << 10;

pub(crate) struct HeartbeatStream {
    body: Limited<Incoming>,
    buffer: BytesMut,
}

impl HeartbeatStream {
    /// Returns `None` if the node or its proxy responds with an error.
    pub async fn open(
        node: &NodeClient,
        duration: Duration,
    ) -> Result<Option<Self>, TransportError> {
        let url = format!("{}/v1/heartbeats?wait_ms={}", node.get_url(), duration.as_millis());
        let (head, body) = node.start_request(&url, None).await?.into_parts();
        let body = Limited::new(body, MAX_STREAM_BYTES);
        Ok(head.status.is_success().then(|| Self { body, buffer: BytesMut::new() }))
    }

    /// Returns `None` at the end of the stream.
    pub async fn read_heartbeat(&mut self) -> Result<Option<Heartbeat>, TransportError> {
        loop {
            if let Some(index) = self.buffer.iter().position(|byte| *byte == b'\n') {
                return Ok(Some(serde_json::from_slice(&self.buffer.split_to(index + 1))?));
            }
            let Some(frame) = self.body.frame().await else { return Ok(None) };
            self.buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
    }
}
