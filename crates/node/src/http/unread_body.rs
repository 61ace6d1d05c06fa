//! Discarding a request body that no handler has read.
//!
//! If an HTTP/1 server responds and closes with unread input, its kernel resets the connection. A
//! proxy that is still sending then reports 502 instead of the response, and a client loses it too.

use std::pin::Pin;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use axum::http::{Request, Version};
use hyper::body::{Frame, Incoming, SizeHint};
use tokio::sync::oneshot;

use super::request::read_body;

/// Sends its body back if it is dropped before its first read.
struct WatchedBody {
    body: Body,
    sender: Option<oneshot::Sender<Body>>,
}

impl HttpBody for WatchedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.sender = None;
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for WatchedBody {
    fn drop(&mut self) {
        if let Some(sender) = self.sender.take() {
            sender.send(std::mem::take(&mut self.body)).ok();
        }
    }
}

pub(super) struct UnreadBody(Option<oneshot::Receiver<Body>>);

impl UnreadBody {
    /// HTTP/2 needs no such care, since it cancels a single stream.
    pub fn watch_request(request: Request<Incoming>) -> (Request<Body>, Self) {
        if request.version() == Version::HTTP_2 || request.body().is_end_stream() {
            return (request.map(Body::new), Self(None));
        }
        let (sender, receiver) = oneshot::channel();
        let watch_body = |body| WatchedBody { body: Body::new(body), sender: Some(sender) };
        (request.map(watch_body).map(Body::new), Self(Some(receiver)))
    }

    /// Call it after the request is dropped. It keeps no bytes, and has the limits of [`read_body`].
    pub async fn discard_bytes(self) {
        if let Some(body) = self.0.and_then(|mut receiver| receiver.try_recv().ok()) {
            Box::pin(read_body(body, 0)).await.ok();
        }
    }
}
