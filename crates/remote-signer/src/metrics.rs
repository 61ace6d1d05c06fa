//! The Prometheus metrics of a signer.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use handoff_types::VersionRange;

use crate::SigningService;
use crate::protocol::{NodeStatus, Response};

pub(crate) struct Metrics {
    signatures: Family<[(&'static str, &'static str); 1], Counter>,
    refusals: Counter,
    pub refused_connections: Counter,
    pub unknown_requests: Counter,
    pub lease_changes: Counter,
    pub vote_seconds: Histogram,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            signatures: Family::default(),
            refusals: Counter::default(),
            refused_connections: Counter::default(),
            unknown_requests: Counter::default(),
            lease_changes: Counter::default(),
            vote_seconds: Histogram::new(exponential_buckets(0.000_5, 2.0, 14)),
        }
    }
}

impl Metrics {
    /// `kind` is `consensus` or `dkg`.
    pub fn record_response(&self, kind: &'static str, response: &Response) {
        match response {
            Response::Signature(_) | Response::PartialSignature(_) => {
                self.signatures.get_or_create(&[("kind", kind)]).inc();
            }
            Response::Refused(_) => _ = self.refusals.inc(),
            _ => {}
        }
    }
}

impl SigningService {
    /// Returns the body of `/metrics`. It waits for a sync of the record that is in progress.
    #[rustfmt::skip]
    pub fn encode_metrics(&self) -> String {
        let (metrics, nodes) = (&self.metrics, self.list_nodes());
        let count_nodes = |is_counted: fn(&&NodeStatus) -> bool| nodes.iter().filter(is_counted).count() as u64;
        let gauges = {
            let state = self.state.lock();
            [
                ("active_nodes", "1 if a running node holds the lease", count_nodes(|node| node.is_active)),
                ("standby_nodes", "Other running nodes that follow the chain", count_nodes(|node| !node.is_active && !node.is_lagging)),
                ("lagging_nodes", "Running nodes that are behind another one, or load their state", count_nodes(|node| node.is_lagging)),
                ("is_failover_prompt", "1 if a new holder of the lease would vote without a nonce", state.is_record_current.into()),
                ("epoch", "The epoch of the last verified handoff", state.record.newest_epoch.epoch.0),
                ("keys", "Keys in the key file", state.list_exported_identities().count() as u64),
                ("has_key_file_error", "1 if the key file is unusable", state.key_file_error.is_some().into()),
                ("is_sealed", "1 if the signer is sealed", state.record.is_sealed.into()),
                ("newest_protocol_version", "The newest version that the signer speaks", VersionRange::SUPPORTED.newest.0.into()),
            ]
        };
        let mut registry = Registry::with_prefix("handoff_signer");
        for (name, help, value) in gauges {
            registry.register(name, help, ConstGauge::new(value));
        }
        registry.register("signatures", "Released signatures, by kind", metrics.signatures.clone());
        registry.register("refused_requests", "Requests that a rule or the lease forbids", metrics.refusals.clone());
        registry.register("unknown_requests", "Requests of a later protocol version", metrics.unknown_requests.clone());
        registry.register("refused_connections", "Handshakes that have failed", metrics.refused_connections.clone());
        registry.register("lease_changes", "Leases that were given to another process", metrics.lease_changes.clone());
        registry.register("signing_seconds", "From the arrival of a vote request until its signature", metrics.vote_seconds.clone());
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string accepts any text");
        text
    }
}
