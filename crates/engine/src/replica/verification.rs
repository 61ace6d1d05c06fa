//! The replica's bounded queue in front of the verifier.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use handoff_epoch::match_command;
use handoff_types::{
    Block, EpochState, Hash, Lineage, Peer, Phase, PublicKey, ReconfigurationCommand,
};

use super::Replica;
use super::commands::CommandPool;
use super::epochs::LiveEpochs;
use crate::penalties::Sender;
use crate::{Host, VerificationJob, VerificationResult, VerifierInput};

/// The most jobs of each kind that wait for the verifier. The first holds at most 8 MiB.
const MAX_PAYLOAD_JOBS: usize = 4;
const MAX_COMMAND_JOBS: usize = 4;

#[derive(Default)]
pub(super) struct VerificationQueue {
    /// Blocks whose vote awaits the verification of their payload, oldest first.
    blocks: VecDeque<(Hash, Block)>,
    payload_job_count: usize,
    command_senders: BTreeSet<PublicKey>,
    /// The sessions that the current handoff has had, oldest first. Each restart drops a member.
    session_ids: Vec<Hash>,
}

impl VerificationQueue {
    pub fn add_block(&mut self, block: Block) {
        self.blocks.push_back((block.header.compute_hash(), block));
    }

    /// A block's command waits until this node has executed the phase that the leader had. A block
    /// that is certified in the meantime needs no verification.
    pub fn request_payloads(
        &mut self,
        epochs: &mut LiveEpochs,
        lineage: &Lineage,
        host: &mut dyn Host,
    ) {
        match epochs.current.state.phase.get_session().map(|session| session.session_id) {
            None => self.session_ids.clear(),
            Some(id) if self.session_ids.last() != Some(&id) => self.session_ids.push(id),
            Some(_) => {}
        }
        let superseded_ids = &self.session_ids[..self.session_ids.len().saturating_sub(1)];
        self.blocks.retain(|(hash, block)| {
            let live = epochs.find_epoch(block.header.epoch);
            let Some(live) =
                live.filter(|live| live.consensus.get_core().is_awaiting_approval(hash))
            else {
                return false;
            };
            let command = block.payload.command.as_ref();
            let ready = command.and_then(ReconfigurationCommand::get_ready_transcript);
            let state = match command {
                Some(ReconfigurationCommand::Recover(generation))
                    if lineage.get_generations().contains(generation) =>
                {
                    None
                }
                // The freeze overtook the command, so execution will ignore it.
                Some(
                    ReconfigurationCommand::Placement(_) | ReconfigurationCommand::Announcements(_),
                ) if !matches!(live.state.phase, Phase::Active) => None,
                // A restart of the session overtook the transcript, so execution will ignore it.
                _ if ready
                    .is_some_and(|ready| superseded_ids.contains(&ready.certified.session_id)) =>
                {
                    None
                }
                // The statement of this transcript must name the newest generation.
                _ if ready.is_some() && live.state.lineage != *lineage => {
                    return true;
                }
                Some(command) if match_command(&live.state, command).is_err() => return true,
                _ => Some(live.state.clone()),
            };
            if block.payload.is_empty() {
                live.consensus.approve_payload(hash);
            } else if self.payload_job_count < MAX_PAYLOAD_JOBS {
                self.payload_job_count += 1;
                host.post(VerifierInput::Verify(VerificationJob::Payload {
                    block: Box::new(block.clone()),
                    state,
                    version: live.state.get_active_version(),
                }));
            } else {
                return true;
            }
            false
        });
    }

    /// Verifies a peer's command if the current phase still waits for one.
    pub fn request_command(
        &mut self,
        peer: PublicKey,
        command: ReconfigurationCommand,
        commands: &CommandPool,
        state: &Arc<EpochState>,
        host: &mut dyn Host,
    ) {
        if commands.is_needed(state, &command)
            && self.command_senders.len() < MAX_COMMAND_JOBS
            && self.command_senders.insert(peer)
        {
            host.post(VerifierInput::Verify(VerificationJob::Command {
                peer,
                command,
                state: state.clone(),
            }));
        }
    }
}

impl Replica {
    pub(super) fn receive_verification(&mut self, result: VerificationResult, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        match result {
            VerificationResult::Payload { epoch, block_hash, result } => {
                self.verification.payload_job_count -= 1;
                if let Err(error) = result {
                    tracing::warn!(%epoch, %block_hash, %error, "refusing a payload");
                } else if let Some(live) = self.epochs.find_epoch(epoch) {
                    tracing::trace!(%epoch, %block_hash, "verified");
                    live.consensus.approve_payload(&block_hash);
                }
            }
            VerificationResult::Command { peer, result } => {
                self.verification.command_senders.remove(&peer);
                match result {
                    Ok(command) => self.add_command(command),
                    Err(error) => self.penalize_identity(peer, &error, now),
                }
            }
        }
    }

    pub(super) fn penalize_identity(
        &mut self,
        identity: PublicKey,
        cause: &dyn std::fmt::Display,
        now: Duration,
    ) {
        let sender = Sender::new(Peer::new([identity]), self.get_state());
        self.penalties.penalize_peer(&sender, cause, now);
    }
}
