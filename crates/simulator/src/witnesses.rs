//! A machine's volatile witnesses, and the operator who confirms a record that has none.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, MutexGuard};

use handoff_engine::{ReplicaInput, Witness, WitnessStore, WitnessUpdate};
use handoff_types::PublicKey;

use crate::{NodeIndex, Simulation};

/// When the operators run `handoff confirm-intact`. They do so as soon as the node has started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmationPolicy {
    Never,
    /// Unless the disk was replaced, and the node has not recovered since.
    IntactDisks,
    /// Also after a rollback, which makes the node Byzantine.
    EveryStart,
}

#[derive(Debug)]
struct State {
    witnesses: BTreeMap<PublicKey, Witness>,
    /// What the operator knows about the disk.
    is_record_current: bool,
}

#[derive(Debug)]
pub struct MemoryWitnessStore(Mutex<State>);

impl MemoryWitnessStore {
    /// Returns the store of a machine that has just generated the key `identity`.
    pub(crate) fn new(identity: PublicKey) -> Self {
        let witnesses = [(identity, Witness::Unused)].into();
        Self(Mutex::new(State { witnesses, is_record_current: true }))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("the simulation has one thread")
    }

    pub(crate) fn remove_witnesses(&self) {
        self.lock_state().witnesses.clear();
    }

    pub(crate) fn record_disk_replacement(&self) {
        self.lock_state().is_record_current = false;
    }
}

impl WitnessStore for MemoryWitnessStore {
    fn read_witness(&self, identity: &PublicKey) -> Option<Witness> {
        self.lock_state().witnesses.get(identity).copied()
    }

    fn write_witnesses(&self, update: &WitnessUpdate) -> io::Result<()> {
        let WitnessUpdate { identities, version, is_current } = update;
        let witness =
            if *is_current { Witness::Current(*version) } else { Witness::Foreign(*version) };
        let mut state = self.lock_state();
        state.witnesses.extend(identities.iter().map(|identity| (*identity, witness)));
        state.is_record_current |= is_current;
        Ok(())
    }
}

impl Simulation {
    /// Applies from each node's next start.
    pub fn set_confirmation_policy(&mut self, policy: ConfirmationPolicy) {
        self.config.confirmation_policy = policy;
    }

    /// Runs `handoff confirm-intact` on a running node.
    pub fn confirm_record(&mut self, node: NodeIndex) {
        self.post_input(node, ReplicaInput::RecordConfirmed);
    }

    /// Applies from the node's next start.
    pub fn set_max_unwitnessed_downtime_ms(&mut self, node: NodeIndex, downtime_ms: u64) {
        self.nodes[node].options.max_unwitnessed_downtime_ms = downtime_ms;
    }

    /// Deletes the vote counter of a stopped node, so that only its witnesses can reveal a rollback.
    pub fn remove_vote_counter(&mut self, node: NodeIndex) {
        self.nodes[node].options.vote_counter = Default::default();
    }

    pub(crate) fn apply_confirmation_policy(&mut self, node: NodeIndex) {
        let is_confirmed = match self.config.confirmation_policy {
            ConfirmationPolicy::Never => false,
            ConfirmationPolicy::IntactDisks => {
                self.nodes[node].witness_store.lock_state().is_record_current
            }
            ConfirmationPolicy::EveryStart => true,
        };
        if is_confirmed {
            self.confirm_record(node);
        }
    }
}
