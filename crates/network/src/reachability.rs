//! Whether a validator's listed address works. Only diagnostics may use it.
//!
//! A validator dials its peers, so it keeps voting although its own address leads nowhere. Its probes
//! of that address show the fault. An observer cannot tell such a validator from a stopped one, so
//! the validators tell their observers whom they miss.
//!
//! While the chain commits, an observer lists a validator as missing only if most of the stake that
//! is connected to the observer misses it too.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use handoff_types::{PublicKey, encode};

use crate::Network;
use crate::connection::{Connection, Control};
use crate::dialer::Target;
use crate::framing::Stream;
use crate::mesh::Mesh;

/// One probe may time out on a busy machine.
const MIN_FAILED_PROBES: u32 = 2;
/// A longer list would not fit a control message, and is reported as unknown.
const MAX_MISSING_VALIDATORS: usize = 60;

/// The identities of the validators that a validator misses, if it knows them.
pub(crate) type MissingValidators = Option<Arc<[PublicKey]>>;

struct ProbeFailures {
    /// When the first of these consecutive probes began.
    started_at: Instant,
    count: u32,
    last_error: String,
}

#[derive(Default)]
pub(crate) struct ReachabilityState {
    failures: HashMap<Target, ProbeFailures>,
    /// When a listed peer last reached this node by dialing one of its listed addresses.
    pub dialed_at: Option<Instant>,
    missing_validators: MissingValidators,
}

/// The lists of missing validators that one connection has carried.
#[derive(Default)]
pub(crate) struct MissingReports {
    sent: MissingValidators,
    pub received: MissingValidators,
}

/// Publishes the failed probes of one listed address of this node, until it is dropped.
pub(crate) struct ProbeRecord<'a>(pub &'a Mesh, pub &'a Target);

impl ProbeRecord<'_> {
    pub fn record_probe(&self, started_at: Instant, error: Option<&io::Error>) {
        let failures = &mut self.0.reachability.lock().failures;
        let previous = failures.remove(self.1);
        if let Some(error) = error {
            let (started_at, count) =
                previous.map_or((started_at, 0), |previous| (previous.started_at, previous.count));
            let (count, last_error) = (count.saturating_add(1), error.to_string());
            failures.insert(self.1.clone(), ProbeFailures { started_at, count, last_error });
        }
    }
}

impl Drop for ProbeRecord<'_> {
    fn drop(&mut self) {
        self.0.reachability.lock().failures.remove(self.1);
    }
}

impl Mesh {
    /// Sends the list to each observer that does not have it.
    pub(crate) fn report_missing_validators(&self, connections: &[Arc<Connection>]) {
        let missing = self.reachability.lock().missing_validators.clone();
        for connection in connections.iter().filter(|connection| connection.is_observer()) {
            let sent = &mut connection.missing_reports.lock().sent;
            let encode_report =
                || encode(&Control::MissingValidators(missing.as_deref().map(Vec::from)));
            if *sent != missing && connection.send(Stream::Control, &encode_report().into()) {
                sent.clone_from(&missing);
            }
        }
    }
}

impl Network {
    /// Returns why this node's probes of its listed `address` fail. They fail behind a NAT without
    /// hairpinning too, so a validator that has dialed this node since then refutes them.
    pub fn find_address_error(&self, identity: PublicKey, address: &str) -> Option<String> {
        let state = self.mesh.reachability.lock();
        let failures =
            state.failures.get(&Target { address: address.into(), identity: Some(identity) })?;
        (failures.count >= MIN_FAILED_PROBES && state.dialed_at < Some(failures.started_at))
            .then(|| failures.last_error.clone())
    }

    /// Every observer learns `identities` within a tenth of a heartbeat interval.
    pub fn set_missing_validators(&self, identities: Option<Vec<PublicKey>>) {
        let identities = identities.filter(|list| list.len() <= MAX_MISSING_VALIDATORS);
        self.mesh.reachability.lock().missing_validators = identities.map(Arc::from);
    }

    /// Returns the validators that a direct peer has last reported as missing.
    pub fn find_missing_validators(&self, peer: &PublicKey) -> Option<Arc<[PublicKey]>> {
        self.mesh.find_connection(peer)?.missing_reports.lock().received.clone()
    }
}
