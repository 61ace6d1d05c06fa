//! The actor that runs the DKG and signs checkpoints.

use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_dkg::{Event, Participant};
use handoff_types::Phase;

use crate::{Actor, EngineError, Host, KeysInput, Notification, ReplicaInput, SyncInput};

/// The status is rebuilt at most this often, apart from phase changes.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct KeyManager {
    participant: Participant,
    /// The newest checkpoint state. A node that is behind skips the older ones.
    unsigned: Option<Snapshot>,
    /// The state before it, and when its checkpoint is due.
    deferred: Option<(Snapshot, Duration)>,
    is_status_outdated: bool,
    next_status_at: Duration,
}

impl KeyManager {
    /// `unsigned` is a replayed state whose checkpoint was not signed before the start.
    pub fn new(participant: Participant, unsigned: Option<Snapshot>) -> Self {
        Self {
            participant,
            unsigned,
            deferred: None,
            is_status_outdated: true,
            next_status_at: Duration::ZERO,
        }
    }

    /// A deferred checkpoint is signed before a newer one of its epoch replaces it, so that all
    /// validators sign the same heights whatever their delays.
    fn sign_due_checkpoint(&mut self, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        let get_epoch = |snapshot: &Snapshot| snapshot.get_view().get_epoch();
        let newer_epoch = self.unsigned.as_ref().map(get_epoch);
        let due = self.deferred.take_if(|(snapshot, due_at)| match newer_epoch {
            Some(epoch) => epoch == get_epoch(snapshot),
            None => now >= *due_at,
        });
        if let Some((snapshot, _)) = due {
            self.participant.sign_checkpoint(snapshot.compute_checkpoint(), host.get_time(), host);
            host.post(SyncInput::Snapshot(Box::new(snapshot)));
        }
        if let Some(snapshot) = self.unsigned.take() {
            self.deferred = Some((snapshot, now + self.participant.get_checkpoint_delay()));
        }
    }
}

impl Actor for KeyManager {
    type Input = KeysInput;

    fn handle_input(&mut self, input: KeysInput, host: &mut dyn Host) -> Result<(), EngineError> {
        let now = host.get_time();
        self.is_status_outdated = true;
        match input {
            KeysInput::Message { peer, bytes } => {
                self.participant.handle_message(&peer, &bytes, now, host)
            }
            KeysInput::EpochState(epoch_state) => {
                // Otherwise the new set's first certificate would pay for it on the commit path.
                if let Phase::Frozen { session } = &epoch_state.phase {
                    let key_table = session.recipients.get_key_table();
                    key_table.copy_decoded_keys(session.dealers.get_key_table());
                    key_table.decode_keys();
                }
                self.participant.update_view(epoch_state, now, host);
                self.next_status_at = now.monotonic;
            }
            KeysInput::Ready(is_ready) => self.participant.set_ready(is_ready, now, host),
            KeysInput::Keyring(keyring) => self.participant.set_keyring(keyring, now),
            KeysInput::Snapshot(snapshot) => self.unsigned = Some(*snapshot),
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        handoff_dissemination::initialize_erasure_tables();
        self.sign_due_checkpoint(host);
        let now = host.get_time();
        if self.participant.get_deadline().is_some_and(|deadline| now.monotonic >= deadline) {
            self.participant.handle_timeout(now, host);
            self.is_status_outdated = true;
        }
        for event in self.participant.take_events() {
            match event {
                Event::Step(step) => host.post(ReplicaInput::Command(step)),
                Event::Checkpoint(checkpoint) => {
                    host.post(ReplicaInput::Checkpoint(Box::new(checkpoint)));
                }
            }
        }
        if self.is_status_outdated && now.monotonic >= self.next_status_at {
            self.is_status_outdated = false;
            self.next_status_at = now.monotonic + STATUS_INTERVAL;
            host.notify(Notification::DkgStatus(self.participant.get_status()));
        }
        let status_deadline = self.is_status_outdated.then_some(self.next_status_at);
        let checkpoint_deadline = self.deferred.as_ref().map(|(_, due_at)| *due_at);
        let deadlines = [self.participant.get_deadline(), status_deadline, checkpoint_deadline];
        Ok(deadlines.into_iter().flatten().min())
    }
}
