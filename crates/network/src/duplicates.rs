//! Detects a second process with one of this node's identity keys, and lets only one of them run.
//!
//! A validator dials its own listed address before any peer, and again periodically. That address
//! leads to at most one of two processes, so the other meets it there. Each proves the key in the
//! handshake, so no third party can stop a validator with a false report. They then exchange their
//! [`Priority`], and the lower one loses the shared keys until it restarts. It has no peers while
//! its keyring has a lost key, so a retired key cannot disable the process that has its successor.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{PublicKey, ValidatorSet, encode};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsStream;

use crate::Network;
use crate::dialer::{Target, dial_addresses};
use crate::handshake::{read_message, write_message};
use crate::mesh::Mesh;
use crate::reachability::ProbeRecord;

pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The process that keeps running reports the other until it has missed this many probes.
const MAX_MISSED_PROBES: u32 = 3;

/// The fields are compared in order, and the process with the higher value keeps running.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Priority {
    pub is_enabled: bool,
    /// See [`crate::Settings::lease_number`].
    lease_number: u64,
    /// Whether the process has finished a recovery, and so may have signed.
    pub has_recovered: bool,
    is_at_listed_address: bool,
    instance_id: u128,
}

/// Another process that has proved one of this node's identity keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DuplicateProcess {
    pub identity_key: PublicKey,
    pub ip_address: std::net::IpAddr,
    /// Whether it keeps running, in which case this process has disconnected from its peers.
    pub has_priority: bool,
}

pub(crate) struct DuplicateState {
    pub priority: Priority,
    last_duplicate: Option<(DuplicateProcess, Instant)>,
    pub lost_identities: BTreeSet<PublicKey>,
}

impl DuplicateState {
    pub(crate) fn new(instance_id: u128) -> Self {
        let priority = Priority {
            is_enabled: true,
            lease_number: 0,
            has_recovered: false,
            is_at_listed_address: false,
            instance_id,
        };
        Self { priority, last_duplicate: None, lost_identities: BTreeSet::new() }
    }
}

impl Network {
    /// Like [`Network::find_duplicate_process`], but it also returns one that has taken a key of
    /// `validators` from this node, which runs on with another key.
    pub fn find_duplicate_validator(&self, validators: &ValidatorSet) -> Option<DuplicateProcess> {
        self.find_duplicate_process().or_else(|| {
            let state = self.mesh.duplicates.lock();
            let is_lost = |identity: &PublicKey| state.lost_identities.contains(identity);
            let identity_key = validators.iter_identities().find(is_lost)?;
            Some(DuplicateProcess { identity_key, has_priority: true, ..state.last_duplicate?.0 })
        })
    }
}

impl Mesh {
    /// Follows a change of the lease, since the remote signer has then decided between the processes.
    pub(crate) fn forget_duplicates(&self) {
        let state = &mut *self.duplicates.lock();
        (state.lost_identities, state.last_duplicate) = Default::default();
    }

    pub(crate) fn is_enabled(&self) -> bool {
        let keyring = self.keyring.load();
        !self.duplicates.lock().lost_identities.iter().any(|lost| keyring.has_identity(lost))
    }

    pub(crate) fn find_duplicate(&self) -> Option<DuplicateProcess> {
        let (duplicate, met_at) = self.duplicates.lock().last_duplicate?;
        let is_present = match duplicate.has_priority {
            true => !self.is_enabled(),
            false => met_at.elapsed() < MAX_MISSED_PROBES * PROBE_INTERVAL,
        };
        is_present.then_some(duplicate)
    }

    /// Dials the address at which a validator set lists one of this node's identities.
    pub(crate) async fn probe_own_address(self: Arc<Self>, target: Target, first_delay: Duration) {
        let record = ProbeRecord(&self, &target);
        sleep(first_delay).await;
        loop {
            let started_at = Instant::now();
            let result = Box::pin(dial_addresses(&self, &target.address, target.identity)).await;
            let result = result.map(|session| session.map(drop));
            record.record_probe(started_at, result.as_ref().err());
            // `None` is a process with this node's key. Another one has been recorded by now.
            if let Ok(None) = result {
                let state = &mut self.duplicates.lock();
                state.priority.is_at_listed_address |= state.last_duplicate.is_none();
            }
            self.has_probed.cancel();
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Both ends call this after a handshake in which both have proved `identity_keys`, at least one.
    pub(crate) async fn compare_priorities(
        &self,
        stream: &mut TlsStream<TcpStream>,
        identity_keys: &[PublicKey],
    ) -> io::Result<()> {
        let ip_address = stream.get_ref().0.peer_addr()?.ip();
        let is_enabled = self.is_enabled();
        let lease_number = self.lease_number.load(Ordering::Acquire);
        let own_priority = Priority { is_enabled, lease_number, ..self.duplicates.lock().priority };
        write_message(self, stream, encode(&own_priority)).await?;
        let (_, other_priority) = read_message::<Priority>(self, stream).await?;
        let has_priority = !self.is_enabled() || own_priority <= other_priority;
        {
            let (state, keyring) = (&mut *self.duplicates.lock(), self.keyring.load());
            // The comparison is void if the lease has changed since the handshake began.
            if self.lease_number.load(Ordering::Acquire) != lease_number
                || !identity_keys.iter().any(|identity| keyring.has_identity(identity))
            {
                return Ok(());
            }
            if own_priority <= other_priority {
                state.lost_identities.extend(identity_keys);
                self.key_loss.notify_one();
            }
            let duplicate =
                DuplicateProcess { identity_key: identity_keys[0], ip_address, has_priority };
            state.last_duplicate = Some((duplicate, Instant::now()));
        }
        if has_priority {
            for connection in self.routes.load().by_identity.values() {
                connection.close("another process runs this node's keys");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{Priority, encode};

    #[test]
    fn a_priority_keeps_its_encoding() {
        let priority = Priority {
            is_enabled: true,
            lease_number: 2,
            has_recovered: false,
            is_at_listed_address: true,
            instance_id: 3,
        };
        assert_eq!(encode(&priority), encode(&(true, 2_u64, false, true, 3_u128)));
    }
}
