//! Stopping the node once the replica has proof of a fork. The replica itself has no storage.

use std::time::Duration;

use handoff_storage::Storage;

use super::Replica;
use crate::{Actor, EngineError, Host, ReplicaInput};

/// Runs the replica, and records its conflict at the end of the step that found it.
pub(crate) struct ConflictGuard {
    pub replica: Replica,
    pub storage: Storage,
}

impl ConflictGuard {
    fn check_conflict(&mut self) -> Result<(), EngineError> {
        let conflict = self.replica.forks.take_conflict();
        conflict.map_or(Ok(()), |conflict| Err(self.storage.record_conflict(conflict).into()))
    }
}

impl Actor for ConflictGuard {
    type Input = ReplicaInput;

    fn handle_input(
        &mut self,
        input: ReplicaInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        self.replica.handle_input(input, host)?;
        self.check_conflict()
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        let deadline = self.replica.poll(host)?;
        self.check_conflict().map(|()| deadline)
    }
}
