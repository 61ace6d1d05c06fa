//! Applies the changes of a running node's keys: those of the key file, the loss of a key to a
//! duplicate process, and a remote signer's decisions between this node and a standby.

use std::io;
use std::path::Path;

use handoff_engine::{Failover, ReplicaInput};
use handoff_remote_signer::LeaseState;
use handoff_signer::{Keyring, Seed};
use handoff_types::PublicKey;
use tokio::sync::watch;

use crate::handle::Node;
use crate::host::Mailboxes;
use crate::key_retention::retain_named_keys;

/// The keys that a node has, and those that it uses.
#[derive(Clone)]
pub(crate) struct NodeKeys {
    /// The content of the key file, which may be the signer's.
    loaded: Keyring,
    /// `lease` is [`LeaseState::Undecided`] without a remote signer.
    lease: LeaseState,
    /// A standby follows the chain as an observer, with this key in place of the validator's.
    standby_keyring: Keyring,
    pub active: Keyring,
}

impl NodeKeys {
    pub fn new(loaded: Keyring, lease: LeaseState) -> Self {
        let standby_keyring = Keyring::from_iter([Seed::generate().derive_online_keys()]);
        let is_standby = matches!(lease, LeaseState::Standby);
        let active = if is_standby { &standby_keyring } else { &loaded }.clone();
        Self { loaded, lease, standby_keyring, active }
    }

    pub fn is_standby(&self) -> bool {
        matches!(self.lease, LeaseState::Standby)
    }

    pub fn get_standby_identity(&self) -> PublicKey {
        self.standby_keyring.0[0].get_public_keys().identity_key
    }

    pub fn get_lease_number(&self) -> u64 {
        match &self.lease {
            LeaseState::Active(lease) => lease.number,
            LeaseState::Undecided | LeaseState::Standby => 0,
        }
    }
}

pub(crate) struct KeyUpdater<'a> {
    pub node: &'a Node,
    pub mailboxes: &'a Mailboxes,
    pub data_directory: &'a Path,
    pub keys: NodeKeys,
}

impl KeyUpdater<'_> {
    /// Tells the node's parts what the keys of the start do not.
    pub fn publish_first_keys(&self) {
        self.node.latest.identities.send_replace(self.keys.active.iter_identities().collect());
        if let Some(input) = self.build_failover() {
            self.mailboxes.replica.push(input);
        }
        self.report_generated_keys();
        if self.keys.is_standby() {
            tracing::info!("another node holds the signer's lease, so this node is a standby");
        }
    }

    /// Returns only with an error.
    pub async fn follow_keys(
        mut self,
        mut keyrings: watch::Receiver<Option<Keyring>>,
    ) -> io::Result<()> {
        let mut leases = self.node.signer.as_ref().map(|signer| signer.subscribe_lease());
        // The lease may have changed while the state was loading.
        leases.iter_mut().for_each(watch::Receiver::mark_changed);
        loop {
            let wait_for_lease = async {
                let leases = leases.as_mut()?;
                leases.changed().await.ok()?;
                Some(leases.borrow_and_update().clone())
            };
            let mut is_new_lease = false;
            tokio::select! {
                result = crate::key_source::wait_for_keyring(&mut keyrings) => self.keys.loaded = result?,
                () = self.node.network.wait_for_key_loss() => {}
                Some(lease) = wait_for_lease => {
                    if lease.get_role() == self.keys.lease.get_role() {
                        continue;
                    }
                    (self.keys.lease, is_new_lease) = (lease, true);
                    match self.keys.is_standby() {
                        true => tracing::warn!("another node has the signer's lease now, so this node is a standby"),
                        false => tracing::warn!("this node has the signer's lease now, so it runs the validator"),
                    }
                }
            }
            self.apply_keys(is_new_lease);
        }
    }

    /// Applies the keys that no duplicate process has taken, unless none is left.
    fn apply_keys(&mut self, is_new_lease: bool) {
        let (node, keys) = (self.node, &mut self.keys);
        let loaded = match keys.is_standby() {
            true => keys.standby_keyring.clone(),
            false if is_new_lease => keys.loaded.clone(),
            false => node.network.exclude_lost_keys(&keys.loaded),
        };
        if loaded.0.is_empty() {
            return;
        }
        node.latest.identities.send_replace(loaded.iter_identities().collect());
        let was_standby = keys.active.has_identity(&keys.get_standby_identity());
        keys.active = if keys.is_standby() || was_standby {
            loaded
        } else {
            let status = node.latest.replica_status.borrow().clone();
            let state = status.map(|status| status.head_state.take_snapshot());
            retain_named_keys(&node.network.exclude_lost_keys(&keys.active), loaded, state.as_ref())
        };
        let (keyring, failover) =
            (keys.active.clone(), self.build_failover().filter(|_| is_new_lease));
        // The replica drops a lost key before any peer can reach it again.
        self.mailboxes.replica.push(failover.unwrap_or(ReplicaInput::Keyring(keyring.clone())));
        self.report_generated_keys();
        node.network.set_leased_keyring(keyring, self.keys.get_lease_number());
    }

    /// Returns `None` unless this node holds the lease of a signer that has had a standby.
    fn build_failover(&self) -> Option<ReplicaInput> {
        let LeaseState::Active(lease) = &self.keys.lease else { return None };
        Some(ReplicaInput::Failover(Box::new(Failover {
            keyring: self.keys.active.clone(),
            record: lease.record.clone()?,
            generation_number: lease.generation_number,
            is_record_current: lease.is_record_current,
            is_witness: self.node.signer.as_ref()?.get_status().witnessed_progress.is_some(),
        })))
    }

    fn report_generated_keys(&self) {
        match crate::files::retain_generated_keys(self.data_directory, &self.keys.active) {
            Ok(identities) => self.mailboxes.replica.push(ReplicaInput::GeneratedKeys(identities)),
            Err(error) => {
                tracing::error!(%error, "cannot use generated_keys/, so an added key waits for a nonce")
            }
        }
    }
}
