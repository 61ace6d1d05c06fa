//! A verified handoff step that has not committed.
//!
//! It is too large and too urgent for a gateway to verify, so it goes directly to every proposer.

use std::time::Duration;

use handoff_epoch::match_command;
use handoff_mempool::{InclusionTimer, Lateness};
use handoff_types::{
    EpochState, PublicKey, ReconfigurationCommand, compute_transfer_time, get_encoded_size,
};

use super::PayloadActor;
use crate::{Host, Message};

pub(super) struct PendingCommand {
    command: ReconfigurationCommand,
    timer: InclusionTimer,
    /// The validators get the command once for each leader that omits it.
    has_appealed: bool,
}

impl PendingCommand {
    pub fn new(command: ReconfigurationCommand, now: Duration) -> Self {
        Self { command, timer: InclusionTimer::new(now), has_appealed: false }
    }

    pub fn is_needed(&self, state: &EpochState) -> bool {
        match_command(state, &self.command).is_ok()
    }

    pub fn send_to(&self, recipients: &[PublicKey], host: &mut dyn Host) {
        Message::Command(self.command.clone()).send(recipients, host);
    }
}

impl PayloadActor {
    /// Applies the inclusion bound to the command, and returns whether it is overdue.
    pub(super) fn check_command_inclusion(&mut self, host: &mut dyn Host) -> bool {
        let Some(pending) = &mut self.command else { return false };
        let (state, now) = (self.chain.get_view(), host.get_time().monotonic);
        if self
            .mempool
            .iter_proposed_commands()
            .any(|command| match_command(state, command).is_ok())
        {
            pending.timer = InclusionTimer::new(now);
        }
        let mut bound = self.view.bound;
        bound.timeout += compute_transfer_time(get_encoded_size(&pending.command));
        let (is_resend_due, lateness) =
            pending.timer.assess_delay(Duration::ZERO, bound, self.mempool.arrivals);
        if is_resend_due {
            pending.timer.record_resend(now);
            pending.send_to(&self.view.targets.proposers, host);
        }
        let is_appealable = self.view.is_appealable(lateness);
        if !std::mem::replace(&mut pending.has_appealed, is_appealable) && is_appealable {
            pending.send_to(&self.view.list_validators(), host);
        }
        lateness > Lateness::Timely
    }
}
