//! Stake changes, with the machines and keys that they require, and the 1/3 fault budget.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::*;

use crate::chain::{derive_keys, format_address};
use crate::process::Crash;
use crate::{NodeIndex, Simulation, Violation};

#[derive(Clone, Copy, Debug)]
pub enum StakeChange {
    /// Starts a node with an empty disk, which gets the next index.
    Join {
        stake: u64,
    },
    Leave {
        node: NodeIndex,
    },
    SetStake {
        node: NodeIndex,
        stake: u64,
    },
    RotateKeys {
        node: NodeIndex,
    },
    SetAddress {
        node: NodeIndex,
    },
    Resume {
        node: NodeIndex,
    },
}

pub(crate) type Stakes = BTreeMap<AccountId, u64>;

pub(crate) fn collect_stakes<'a>(members: impl IntoIterator<Item = &'a Validator>) -> Stakes {
    members.into_iter().map(|member| (member.account, member.stake.0)).collect()
}

impl Simulation {
    pub fn get_account(&self, node: NodeIndex) -> AccountId {
        self.chain.get_account(self.nodes[node].owner)
    }

    /// Returns the node of the validator at `index` in the current set.
    pub fn find_node(&self, index: ValidatorIndex) -> Option<NodeIndex> {
        let member =
            self.get_model().get_current().validators.get_members().get(usize::from(index))?;
        (0..self.nodes.len()).find(|node| self.get_account(*node) == member.account)
    }

    /// Returns the leader according to the node that is furthest ahead.
    pub fn find_leader(&self) -> Option<NodeIndex> {
        let statuses = (0..self.nodes.len()).filter_map(|node| self.get_status(node));
        self.find_node(
            statuses.max_by_key(|status| (status.view.get_epoch(), status.round))?.leader?,
        )
    }

    pub(crate) fn get_next_owner(&self) -> usize {
        self.nodes.iter().map(|node| node.owner + 1).max().unwrap_or(0)
    }

    /// Returns the account that the next [`StakeChange::Join`] uses.
    pub fn get_next_account(&self) -> AccountId {
        self.chain.get_account(self.get_next_owner())
    }

    /// Proves the keys that `owner` has after `rotation_count` rotations.
    pub fn prove_keys(&mut self, owner: usize, rotation_count: usize) -> Box<ProvenKeys> {
        let (account, keys) = (self.chain.get_account(owner), derive_keys(owner, rotation_count));
        Box::new(keys.prove_keys(&self.chain.chain_id, &account, &mut self.randomness))
    }

    /// Gives `node` and its twins the keys that its next [`StakeChange::RotateKeys`] registers.
    pub(crate) fn add_next_keys(&mut self, node: NodeIndex) {
        let (owner, key_count) = (self.nodes[node].owner, self.nodes[node].keyring.0.len());
        for holder in 0..self.nodes.len() {
            if self.nodes[holder].owner == owner {
                self.add_keys(holder, derive_keys(owner, key_count));
            }
        }
        self.nodes[node].has_unregistered_keys = true;
        self.nodes[node].generated_keys.push(derive_keys(owner, key_count).public.identity_key);
        self.report_generated_keys(node);
    }

    pub(crate) fn report_generated_keys(&mut self, node: NodeIndex) {
        let identities = self.nodes[node].generated_keys.clone();
        if !identities.is_empty() {
            self.post_input(node, handoff_engine::ReplicaInput::GeneratedKeys(identities));
        }
    }

    /// Prepares the nodes for `change`, and submits it until it commits.
    pub fn change_stake(&mut self, change: StakeChange) -> Result<TransactionId, Violation> {
        tracing::info!(now = ?self.now, ?change, "changing stake");
        let (node, action, name) = match change {
            StakeChange::Join { stake } => {
                let owner = self.get_next_owner();
                let (keys, address) = (self.prove_keys(owner, 0), format_address(owner));
                (
                    self.add_node(owner)?,
                    Action::Join { stake: Stake(stake), keys, address },
                    "joins",
                )
            }
            StakeChange::Leave { node } => (node, Action::Leave {}, "leaves"),
            StakeChange::Resume { node } => (node, Action::Resume {}, "resumptions"),
            StakeChange::SetStake { node, stake } => {
                (node, Action::SetStake { stake: Stake(stake) }, "stake changes")
            }
            StakeChange::RotateKeys { node } => {
                if !self.nodes[node].has_unregistered_keys {
                    self.add_next_keys(node);
                }
                let state = &mut self.nodes[node];
                state.has_unregistered_keys = false;
                let (owner, rotation_count) = (state.owner, state.keyring.0.len() - 1);
                let keys = self.prove_keys(owner, rotation_count);
                (node, Action::RotateKeys { keys }, "key rotations")
            }
            StakeChange::SetAddress { node } => {
                let address = format!("moved{node}.invalid:2");
                (node, Action::SetAddress { address }, "address changes")
            }
        };
        self.count_event(name);
        Ok(self.submit_validator_action(self.nodes[node].owner, action))
    }

    /// Stops a node for good and deletes its disk.
    pub fn remove_node(&mut self, node: NodeIndex) -> Result<(), Violation> {
        self.count_event("removed leavers");
        self.stop_node(node, Crash { is_power_loss: false, downtime: Duration::ZERO })?;
        self.nodes[node].is_removed = true;
        Ok(())
    }

    /// Whether the faulty nodes and `candidates` together hold less than 1/3 of `stakes`.
    pub(crate) fn is_within_budget(&self, stakes: &Stakes, candidates: &[NodeIndex]) -> bool {
        let is_faulty =
            |node: &NodeIndex| self.nodes[*node].is_faulty() || candidates.contains(node);
        let faulty = (0..self.nodes.len()).filter(is_faulty);
        let accounts: Vec<_> = faulty.map(|node| self.get_account(node)).collect();
        let faulty_stakes = stakes.iter().filter(|(account, _)| accounts.contains(account));
        3 * faulty_stakes.map(|(_, stake)| stake).sum::<u64>() < stakes.values().sum()
    }
}
