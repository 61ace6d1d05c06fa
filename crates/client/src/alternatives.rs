//! Ends a call early if its node is silent while another node responds.
//!
//! A short-lived program has no history of a node's heartbeats, and cannot tell their absence from a
//! proxy that buffers them. So a slow call probes `/health/live` instead, which every release serves.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use crate::NodeClient;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The timeout counts from another node's response, and covers a TLS handshake with a distant node.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl NodeClient {
    /// Returns a client whose calls fail with [`crate::ClientError::Silent`] once the node has ignored
    /// a probe for a second after one of `alternatives` responded to its own. They may include this node.
    #[must_use]
    pub fn with_alternatives(&self, alternatives: &[Self]) -> Self {
        let others = alternatives.iter().filter(|other| !self.has_same_endpoint(other));
        let mut client = self.clone();
        client.alternatives = others.cloned().collect();
        client
    }

    async fn probe_liveness(&self) -> bool {
        let url = format!("{}/health/live", self.get_url());
        self.exchange_messages(&url, None).await.is_ok_and(|response| response.status() == 200)
    }

    async fn wait_for_live_alternative(&self) {
        let mut probes: FuturesUnordered<_> =
            self.alternatives.iter().map(Self::probe_liveness).collect();
        while let Some(is_live) = probes.next().await {
            if is_live {
                return;
            }
        }
        std::future::pending().await
    }

    pub(crate) async fn wait_for_silence(&self, probe_timeout: Duration) {
        if self.alternatives.is_empty() {
            return std::future::pending().await;
        }
        loop {
            sleep(PROBE_INTERVAL).await;
            let wait_for_timeout = async {
                self.wait_for_live_alternative().await;
                sleep(probe_timeout).await;
            };
            tokio::select! {
                biased;
                _ = self.probe_liveness() => {}
                () = wait_for_timeout => return,
            }
        }
    }
}
