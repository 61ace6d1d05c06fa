//! Which of a validator's nodes may obtain signatures. It does no I/O and reads no clock.
//!
//! One connection holds the *lease*, and every other node is a standby. Safety does not depend on
//! the lease, since the signer applies the voting rules to one record whoever asks. The lease keeps
//! two nodes from splitting that record's votes, and from competing for the validator's identity.
//!
//! A lagging standby cannot be promoted. A standby uses one of each validator's
//! `limits.max_observers` connections.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::{LeaseRequest, NodeProgress, NodeRole, NodeStatus};

/// A standby takes the lease once its holder has been silent, or behind it, for this long.
pub const LEASE_TIMEOUT: Duration = Duration::from_millis(1500);

pub type ConnectionId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseDecision {
    Granted,
    Denied,
    /// The holder may be the starting node's previous process, until its next message arrives.
    Postponed,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PromotionError {
    #[error("{count} running nodes of the signer are named {name:?}, expected 1")]
    NodeCount { name: String, count: usize },
    #[error("the node {0:?} is behind the active one, or has no peers")]
    Lagging(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    name: String,
    progress: Option<NodeProgress>,
    first_request_at: Duration,
    last_request_at: Duration,
    /// The lowest progress of a rival that this node has yet to reach, and when that was reported.
    /// The holder's rivals are the standbys, and a standby's is the holder.
    unreached: Option<(NodeProgress, Duration)>,
}

impl Node {
    fn is_silent(&self, now: Duration) -> bool {
        now >= self.last_request_at + LEASE_TIMEOUT
    }

    fn is_lagging(&self, now: Duration) -> bool {
        self.unreached.is_some_and(|(_, since)| now >= since + LEASE_TIMEOUT)
    }

    fn compare_progress(&mut self, rival: Option<NodeProgress>, now: Duration) {
        self.unreached
            .take_if(|(target, _)| self.progress >= Some(*target) || self.progress >= rival);
        if let Some(rival) = rival.filter(|rival| Some(*rival) > self.progress) {
            self.unreached.get_or_insert((rival, now));
        }
    }
}

/// The connections that have asked for the lease. Times count from the start of the signer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseTable {
    nodes: BTreeMap<ConnectionId, Node>,
    holder: Option<ConnectionId>,
    /// The operator has selected this standby, which gets the lease with its next request.
    promoted: Option<ConnectionId>,
}

impl LeaseTable {
    pub fn is_holder(&self, connection: ConnectionId) -> bool {
        self.holder == Some(connection)
    }

    /// `last_number` is the number of the last lease.
    pub fn request_lease(
        &mut self,
        connection: ConnectionId,
        LeaseRequest { node_name, role, progress }: LeaseRequest,
        last_number: u64,
        now: Duration,
    ) -> LeaseDecision {
        let (first_request_at, unreached) = (self.nodes.remove(&connection))
            .map_or((now, None), |node| (node.first_request_at, node.unreached));
        let mut node =
            Node { name: node_name, progress, first_request_at, last_request_at: now, unreached };
        let is_last_holder = role == NodeRole::Active { lease_number: last_number };
        let best_progress = self.find_best_progress(now).max(progress);
        let is_granted = match self.holder.and_then(|holder| self.nodes.get_mut(&holder)) {
            _ if self.holder == Some(connection) || self.promoted == Some(connection) => true,
            // The signer has yet to notice that this node's previous connection has ended.
            _ if is_last_holder => true,
            Some(holder) => {
                node.compare_progress(holder.progress, now);
                holder.compare_progress(best_progress, now);
                holder.is_silent(now) || (holder.is_lagging(now) && progress > holder.progress)
            }
            // After a restart of the signer, the last holder gets time to reconnect.
            None => role == NodeRole::Starting || now >= LEASE_TIMEOUT,
        };
        self.nodes.insert(connection, node);
        if is_granted && self.holder.replace(connection) != Some(connection) {
            self.promoted = None;
            self.nodes.values_mut().for_each(|node| node.unreached = None);
        }
        let holder = self.holder.and_then(|holder| self.nodes.get(&holder));
        let is_holder_responsive =
            holder.is_some_and(|holder| holder.last_request_at > first_request_at);
        match is_granted {
            true => LeaseDecision::Granted,
            false if role == NodeRole::Starting && !is_holder_responsive => {
                LeaseDecision::Postponed
            }
            false => LeaseDecision::Denied,
        }
    }

    fn find_best_progress(&self, now: Duration) -> Option<NodeProgress> {
        self.nodes
            .values()
            .filter(|node| !node.is_silent(now))
            .filter_map(|node| node.progress)
            .max()
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.nodes.remove(&connection);
        self.holder.take_if(|holder| *holder == connection);
        self.promoted.take_if(|promoted| *promoted == connection);
    }

    /// Selects the node with `name` as the next holder. The present one signs until that node asks.
    pub fn promote_node(&mut self, name: &str, now: Duration) -> Result<(), PromotionError> {
        let matches =
            self.nodes.iter().filter(|(_, node)| node.name == name && !node.is_silent(now));
        let matches: Vec<_> = matches.collect();
        let [(&connection, node)] = matches[..] else {
            return Err(PromotionError::NodeCount { name: name.into(), count: matches.len() });
        };
        let is_holder = self.is_holder(connection);
        if !is_holder && (node.progress.is_none() || node.is_lagging(now)) {
            return Err(PromotionError::Lagging(name.into()));
        }
        self.promoted = (!is_holder).then_some(connection);
        Ok(())
    }

    /// Lists the nodes that are not silent.
    pub fn list_nodes(&self, now: Duration) -> Vec<NodeStatus> {
        let describe_node = |(connection, node): (&ConnectionId, &Node)| NodeStatus {
            name: node.name.clone(),
            is_active: self.is_holder(*connection),
            is_lagging: node.progress.is_none() || node.is_lagging(now),
            height: node.progress.map(|progress| progress.height),
        };
        self.nodes.iter().filter(|(_, node)| !node.is_silent(now)).map(describe_node).collect()
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Height;

    use super::*;

    const LEASE_NUMBER: u64 = 7;
    const ACTIVE: NodeRole = NodeRole::Active { lease_number: LEASE_NUMBER };
    const INTERVAL_MS: usize = 200;

    fn build_progress(height: u64) -> NodeProgress {
        NodeProgress { has_peers: true, generation_number: 0, height: Height(height) }
    }

    fn request_lease(
        table: &mut LeaseTable,
        (connection, role): (ConnectionId, NodeRole),
        progress: NodeProgress,
        time_ms: u64,
    ) -> bool {
        let request = LeaseRequest {
            node_name: format!("node-{connection}"),
            role,
            progress: Some(progress),
        };
        table.request_lease(connection, request, LEASE_NUMBER, Duration::from_millis(time_ms))
            == LeaseDecision::Granted
    }

    #[test]
    fn a_starting_node_becomes_a_standby_only_if_the_holder_still_runs() {
        let start_node = |table: &mut LeaseTable, time_ms| {
            let request =
                LeaseRequest { node_name: "new".into(), role: NodeRole::Starting, progress: None };
            table.request_lease(1, request, LEASE_NUMBER, Duration::from_millis(time_ms))
        };
        let table = &mut LeaseTable::default();
        request_lease(table, (0, ACTIVE), build_progress(1), 2000);
        assert_eq!(start_node(table, 2100), LeaseDecision::Postponed);
        assert_eq!(start_node(&mut table.clone(), 3500), LeaseDecision::Granted);
        request_lease(table, (0, ACTIVE), build_progress(2), 2200);
        assert_eq!(start_node(table, 2300), LeaseDecision::Denied);
    }

    /// Node 0 holds the lease from 2 s on. Returns when node 1 gets it, within 20 s.
    fn find_failover_ms(
        get_holder_progress: fn(u64) -> Option<NodeProgress>,
        get_standby_progress: fn(u64) -> NodeProgress,
    ) -> Option<u64> {
        let table = &mut LeaseTable::default();
        assert!(request_lease(table, (0, ACTIVE), build_progress(2000), 2000));
        (2200..20_000).step_by(INTERVAL_MS).find(|&time_ms| {
            if let Some(progress) = get_holder_progress(time_ms) {
                assert!(request_lease(table, (0, ACTIVE), progress, time_ms));
            }
            request_lease(table, (1, NodeRole::Standby), get_standby_progress(time_ms), time_ms)
        })
    }

    #[test]
    fn a_holder_keeps_the_lease_while_it_is_less_than_the_timeout_behind() {
        let get_progress = |time_ms: u64| Some(build_progress(time_ms - 1000));
        assert_eq!(find_failover_ms(get_progress, build_progress), None);
        assert_eq!(find_failover_ms(|_| Some(build_progress(5)), |_| build_progress(5)), None);
    }

    #[test]
    fn a_silent_stuck_or_isolated_holder_loses_the_lease_after_the_timeout() {
        assert_eq!(find_failover_ms(|_| None, |_| build_progress(0)), Some(3600));
        assert_eq!(find_failover_ms(|_| Some(build_progress(2000)), build_progress), Some(3800));
        let get_isolated = |_| Some(NodeProgress { has_peers: false, ..build_progress(2001) });
        assert_eq!(find_failover_ms(get_isolated, |_| build_progress(2000)), Some(3800));
    }

    #[test]
    fn a_closed_connection_frees_the_lease_and_a_replaced_holder_does_not_regain_it() {
        let (table, progress) = (&mut LeaseTable::default(), build_progress(1));
        assert!(request_lease(table, (0, NodeRole::Starting), progress, 2000));
        assert!(!request_lease(table, (1, NodeRole::Starting), progress, 2000));
        table.remove_connection(0);
        assert!(request_lease(table, (1, NodeRole::Standby), progress, 2001));
        let replaced = NodeRole::Active { lease_number: LEASE_NUMBER - 1 };
        assert!(!request_lease(table, (2, replaced), progress, 2002));
        assert!(request_lease(table, (3, ACTIVE), progress, 2003));
        assert!(!table.is_holder(1));
    }

    #[test]
    fn a_restarted_signer_waits_for_the_last_holder() {
        let progress = build_progress(1);
        let table = &mut LeaseTable::default();
        assert!(!request_lease(table, (0, NodeRole::Standby), progress, 100));
        assert!(request_lease(&mut table.clone(), (1, ACTIVE), progress, 200));
        assert!(request_lease(table, (0, NodeRole::Standby), progress, 1500));
    }

    #[test]
    fn a_promotion_needs_one_running_node_that_does_not_lag() {
        let table = &mut LeaseTable::default();
        for time_ms in (2000..4000).step_by(INTERVAL_MS) {
            request_lease(table, (0, ACTIVE), build_progress(time_ms), time_ms);
            request_lease(table, (1, NodeRole::Standby), build_progress(time_ms - 300), time_ms);
            request_lease(table, (2, NodeRole::Standby), build_progress(9), time_ms);
        }
        let now = Duration::from_millis(3900);
        let unknown = PromotionError::NodeCount { name: "node-3".into(), count: 0 };
        assert_eq!(table.promote_node("node-3", now), Err(unknown));
        assert_eq!(
            table.promote_node("node-2", now),
            Err(PromotionError::Lagging("node-2".into()))
        );
        assert_eq!(table.promote_node("node-1", now), Ok(()));
        assert!(request_lease(table, (0, ACTIVE), build_progress(4000), 4000));
        assert!(request_lease(table, (1, NodeRole::Standby), build_progress(3700), 4000));
        assert!(!table.is_holder(0));
    }
}
