//! The outputs of an actor's step: each is checked, recorded and passed on.

use bytes::Bytes;
use handoff_engine::*;
use handoff_storage::JournalRecord;

use crate::process::{Node, Output};
use crate::violation::require;
use crate::{NodeIndex, Simulation, Violation};

impl Simulation {
    pub(crate) fn handle_output(
        &mut self,
        node: NodeIndex,
        output: Output,
    ) -> Result<(), Violation> {
        match output {
            Output::Send { recipients, channel, bytes } => {
                // The copy keeps a message in flight from counting as the sender's memory.
                self.send_message(node, &recipients, channel, Bytes::copy_from_slice(&bytes))
            }
            Output::Post(input) => {
                if let Input::Journal(JournalInput::Append { records, .. }) = &*input {
                    for record in records {
                        match record {
                            JournalRecord::Block(block) => self.checker.record_block(block),
                            // A node may form a certificate that it has nobody to send to.
                            JournalRecord::Safety(record) => {
                                let locks = record.epochs.iter().flat_map(|epoch| &epoch.lock);
                                locks.for_each(|lock| self.checker.record_certificate(lock));
                            }
                            _ => {}
                        }
                    }
                }
                if let Input::Replica(ReplicaInput::Executed(result)) = &*input {
                    self.checker.record_execution_time(result.chain.get_head().timestamp_ms);
                }
                if let Input::Archive(ArchiveInput::Executed(executed)) = &*input
                    && let Some(status) = self.get_status(node)
                {
                    let (reported, archived) = (status.head.height, executed.head.height);
                    require!(
                        reported >= archived,
                        FreshReads,
                        "node {node} archives height {archived} while its status has {reported}"
                    );
                }
                if let Input::Replica(ReplicaInput::Command(step)) = &*input {
                    self.send_forged_steps(step);
                }
                self.post_input(node, *input);
                Ok(())
            }
            Output::Notify(notification) => self.handle_notification(node, *notification),
        }
    }

    fn handle_notification(
        &mut self,
        node: NodeIndex,
        notification: Notification,
    ) -> Result<(), Violation> {
        match &notification {
            Notification::Committed { state, .. } => {
                self.check_epoch_support(node, state.get_epoch(), "executed a block")?
            }
            Notification::ReplicaStatus(ReplicaStatus { version_error: Some(error), .. }) => {
                self.check_version_error(error)?
            }
            _ => {}
        }
        let Node { process: Some(process), relay: Some(relay), .. } = &mut self.nodes[node] else {
            return Ok(());
        };
        match notification {
            Notification::Executed(executed) => {
                if executed.head.height > self.checker.model.get_height() {
                    self.probes.record_commit(self.now);
                }
                self.checker.check_executed(&executed)?;
            }
            Notification::Admissions(admissions) => {
                let refusals = (admissions.into_iter())
                    .filter_map(|admission| Some((admission.id, admission.result.err()?)));
                self.handle_notification(node, Notification::Resolved(refusals.collect()))?;
            }
            Notification::Resolved(resolutions) => {
                for (id, resolution) in resolutions {
                    self.checker.check_resolution(id, resolution.clone())?;
                    self.clients.record_resolution(id, resolution.clone());
                    self.probes.record_resolution(node, id, resolution, self.now);
                }
            }
            Notification::ReadReady { last_read_id, snapshot } => {
                process.completed_read_count = last_read_id as usize + 1;
                self.checker.check_read(&snapshot, process.read_heights[last_read_id as usize])?;
                self.probes.record_response(node, last_read_id, self.now);
                self.count_event("completed reads");
            }
            Notification::Snapshot(snapshot) if snapshot.is_placeholder() => {
                self.count_event("starts without the opening balances");
            }
            Notification::Snapshot(snapshot) => self.checker.check_snapshot(&snapshot)?,
            Notification::Checkpoint(signed) => {
                self.checker.check_checkpoint(&signed)?;
                process.checkpoint = Some(signed.checkpoint);
            }
            Notification::Peers(peers) => {
                relay.router.set_members(peers.iter().map(|(identity, _)| *identity));
                let nodes =
                    peers.iter().filter_map(|(peer, _)| self.network.nodes_by_identity.get(peer));
                let mut dialed: Vec<_> = nodes.flatten().copied().collect();
                dialed.sort_unstable();
                self.network.endpoints[node].dialed = dialed;
            }
            Notification::ReplicaStatus(status) => {
                self.checker.check_view(status.head, &status.view)?;
                process.status = Some(status);
            }
            Notification::DkgStatus(status) => process.dkg_status = Some(status),
            Notification::SyncStatus(status) => process.sync_status = status,
            Notification::VoteCounter(counter) => {
                let state = &mut self.nodes[node];
                state.options.vote_counter = state.options.vote_counter.max(counter);
                state.highest_vote_counter = state.highest_vote_counter.max(counter);
            }
            Notification::Archived { .. }
            | Notification::VoteRecorded
            | Notification::Committed { .. }
            | Notification::Conflict(..)
            | Notification::QueueFull(_)
            | Notification::CommitSigners(..) => {}
        }
        Ok(())
    }
}
