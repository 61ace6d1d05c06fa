//! Nodes that run the programs of two consecutive protocol versions.
//!
//! If [`crate::Config::protocol_version`] is [`OLD_VERSION`], every node starts with the older program.

use std::time::Duration;

use handoff_dkg::Message as KeyMessage;
use handoff_engine::Message;
use handoff_types::{Epoch, ProtocolVersion, VersionError, VersionRange};

use crate::violation::require;
use crate::{Content, Fault, NodeIndex, Simulation, Stage, Violation};

pub const OLD_VERSION: ProtocolVersion = ProtocolVersion::NEWEST.previous();
pub const NEW_VERSION: ProtocolVersion = ProtocolVersion::NEWEST;

impl Simulation {
    /// Kills `nodes`, and starts them after `downtime` with the program whose newest version is `newest`.
    pub fn install_program(
        &mut self,
        nodes: &[NodeIndex],
        newest: ProtocolVersion,
        downtime: Duration,
    ) -> Result<(), Violation> {
        self.inject_fault(nodes, Fault::Kill, downtime)?;
        for node in nodes {
            self.count_event(if newest > OLD_VERSION { "upgrades" } else { "downgrades" });
            self.set_versions(*node, VersionRange::ending_at(newest));
        }
        Ok(())
    }

    pub fn get_versions(&self, node: NodeIndex) -> VersionRange {
        self.nodes[node].options.versions
    }

    fn set_versions(&mut self, node: NodeIndex, versions: VersionRange) {
        self.nodes[node].options.versions = versions;
        self.network.endpoints[node].versions = versions;
    }

    /// Gives every node the newest program that any node has had.
    pub(crate) fn complete_upgrade(&mut self) -> Result<(), Violation> {
        let mut nodes: Vec<_> = (0..self.nodes.len()).collect();
        nodes.retain(|node| self.get_versions(*node).newest < NEW_VERSION);
        match self.get_report().counts.contains_key("upgrades") && !nodes.is_empty() {
            true => self.install_program(&nodes, NEW_VERSION, Duration::ZERO),
            false => Ok(()),
        }
    }

    /// Checks that a node which reports `error` is right: the version has been confirmed.
    pub(crate) fn check_version_error(&self, error: &VersionError) -> Result<(), Violation> {
        let (model, required) = (self.get_model(), error.required);
        let versions = &model.get_current().versions;
        let confirmed =
            if model.get_stage() >= Stage::KeyCommitted { versions.next } else { versions.active };
        require!(
            required == confirmed,
            AgreedVersion,
            "a node requires version {required}, expected {confirmed}"
        );
        Ok(())
    }

    /// Follows the message of a program that refuses its data directory, as an operator would.
    pub(crate) fn handle_refused_downgrade(
        &mut self,
        node: NodeIndex,
        error: &VersionError,
    ) -> Result<(), Violation> {
        self.check_version_error(error)?;
        self.count_event("refused downgrades");
        self.set_versions(node, VersionRange::ending_at(error.required));
        self.start_node(node)
    }

    /// Checks that the program of `node` speaks the version of `epoch`, in which it has done `action`.
    pub(crate) fn check_epoch_support(
        &self,
        node: NodeIndex,
        epoch: Epoch,
        action: &str,
    ) -> Result<(), Violation> {
        let version = self.get_model().find_epoch(epoch).map(|record| record.versions.active);
        require!(
            version.is_none_or(|version| self.get_versions(node).contains(version)),
            AgreedVersion,
            "node {node} {action} in epoch {epoch}, whose version it lacks"
        );
        Ok(())
    }

    /// Checks that a node signs nothing for a version that it lacks.
    pub(crate) fn check_sent_version(
        &self,
        node: NodeIndex,
        content: &Content,
    ) -> Result<(), Violation> {
        match content {
            Content::Consensus(message @ (Message::Proposal { .. } | Message::Consensus(_))) => {
                let check = |epoch| self.check_epoch_support(node, epoch, "sent a message");
                message.get_epoch().map_or(Ok(()), check)
            }
            Content::Keys(KeyMessage::CheckpointPart { checkpoint, .. }) => {
                self.check_epoch_support(node, checkpoint.epoch, "signed a checkpoint")
            }
            Content::Keys(KeyMessage::Ready { confirmation: Some(_), .. }) => {
                let is_upgraded = self.get_versions(node).contains(NEW_VERSION);
                require!(
                    is_upgraded,
                    AgreedVersion,
                    "node {node} confirmed a version that it lacks"
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
