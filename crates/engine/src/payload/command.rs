//! A verified handoff step that has not committed.
//!
//! A command is too large and too urgent for a gateway to verify, so it goes directly to every proposer.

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
    /// Since when an uncommitted block has had the command.
    proposed_at: Option<Duration>,
    /// When the last two such blocks were found to be orphaned, oldest first.
    orphaned_at: [Option<Duration>; 2],
    /// The validators get the command once for each leader that omits it.
    has_requested_inclusion: bool,
}

impl PendingCommand {
    pub fn new(command: ReconfigurationCommand, now: Duration) -> Self {
        Self {
            command,
            timer: InclusionTimer::new(now),
            proposed_at: None,
            orphaned_at: [None; 2],
            has_requested_inclusion: false,
        }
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
        if pending.proposed_at.take_if(|at| self.mempool.arrivals.committed_at > *at).is_some() {
            pending.orphaned_at = [pending.orphaned_at[1], Some(now)];
        }
        // A leader could meet the bound with blocks that it never commits, so only two of them count.
        let mut commands = self.mempool.iter_proposed_commands();
        if pending.orphaned_at[0] <= Some(self.view.bound.term_started_at)
            && commands.any(|command| match_command(state, command).is_ok())
        {
            pending.proposed_at.get_or_insert(now);
            pending.timer = InclusionTimer::new(now);
        }
        let mut bound = self.view.bound;
        bound.timeout += compute_transfer_time(get_encoded_size(&pending.command));
        let (is_resend_due, lateness) =
            pending.timer.assess_delay(Duration::ZERO, bound, self.mempool.arrivals);
        if is_resend_due {
            pending.timer.record_resend(bound, now);
            pending.send_to(&self.view.targets.proposers, host);
        }
        let needs_inclusion_request = self.view.needs_inclusion_request(lateness);
        if !std::mem::replace(&mut pending.has_requested_inclusion, needs_inclusion_request)
            && needs_inclusion_request
        {
            pending.send_to(&self.view.list_validators(), host);
        }
        lateness > Lateness::Timely
    }
}
