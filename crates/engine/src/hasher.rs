//! The actor that computes state roots.
//!
//! Each transaction adds to this work, and postponing it saves nothing in a large state. So it runs
//! at the priority of the actors that commit. At a lower one, each root on a busy machine would take
//! longer than the previous one.

use std::time::Duration;

use crate::{Actor, EngineError, HasherInput, Host, KeysInput, SyncInput};

pub(crate) struct StateHasher;

impl Actor for StateHasher {
    type Input = HasherInput;

    fn handle_input(&mut self, input: HasherInput, host: &mut dyn Host) -> Result<(), EngineError> {
        let HasherInput::ComputeCheckpoint(snapshot) = input;
        let checkpoint = Box::new(snapshot.compute_checkpoint());
        host.post(SyncInput::Snapshot(snapshot));
        host.post(KeysInput::Checkpoint(checkpoint));
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        Ok(None)
    }
}
