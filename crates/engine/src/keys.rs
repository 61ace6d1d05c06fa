//! The actor that runs the DKG and signs checkpoints.

use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_dkg::{Event, Participant};
use handoff_types::{EpochState, Phase};

use crate::checkpoint_schedule::CheckpointSchedule;
use crate::{Actor, EngineError, HasherInput, Host, KeysInput, Notification, ReplicaInput};

/// The status is rebuilt at most this often, apart from phase changes.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct KeyManager {
    participant: Participant,
    schedule: CheckpointSchedule,
    is_status_outdated: bool,
    next_status_at: Duration,
}

impl KeyManager {
    /// `unsigned` is a replayed state whose checkpoint was not signed before the start.
    pub fn new(participant: Participant, unsigned: Option<Snapshot>) -> Self {
        let (schedule, next_status_at) = Default::default();
        let mut manager = Self { participant, schedule, is_status_outdated: true, next_status_at };
        unsigned.into_iter().for_each(|snapshot| manager.add_state(snapshot));
        manager
    }

    fn add_state(&mut self, snapshot: Snapshot) {
        self.participant.expect_checkpoint(snapshot.get_view().get_epoch());
        self.schedule.add_state(snapshot);
    }
}

/// Otherwise the new set's first certificate would decode its keys on the commit path.
fn decode_next_keys(state: &EpochState) {
    if let Phase::Frozen { session } = &state.phase {
        let key_table = session.recipients.get_key_table();
        key_table.copy_decoded_keys(session.dealers.get_key_table());
        key_table.decode_keys();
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
                decode_next_keys(&epoch_state);
                self.participant.update_view(epoch_state, now, host);
                self.next_status_at = now.monotonic;
            }
            KeysInput::PredictedFreeze(epoch_state) => {
                decode_next_keys(&epoch_state);
                self.participant.start_predicted_session(&epoch_state, now, host);
            }
            KeysInput::Ready(is_ready) => self.participant.set_ready(is_ready, now, host),
            KeysInput::Keyring(keyring) => self.participant.set_keyring(keyring, now),
            KeysInput::InitialState(snapshot) | KeysInput::Snapshot(snapshot) => {
                self.add_state(*snapshot)
            }
            KeysInput::Checkpoint(checkpoint) => {
                self.schedule.finish_hashing();
                self.participant.sign_checkpoint(*checkpoint, now, host);
            }
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        handoff_dissemination::initialize_erasure_tables();
        let now = host.get_time();
        let get_delay = || self.participant.get_checkpoint_delay();
        if let Some(snapshot) = self.schedule.take_due_state(now.monotonic, get_delay) {
            host.post(HasherInput::ComputeCheckpoint(Box::new(snapshot)));
        }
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
        let deadlines =
            [self.participant.get_deadline(), status_deadline, self.schedule.get_deadline()];
        Ok(deadlines.into_iter().flatten().min())
    }
}
