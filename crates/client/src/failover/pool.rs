//! The nodes that a client may use. An unavailable node gets no transactions while another is available.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use handoff_types::Randomness;

use super::health::{MonitorGuard, Node};
use crate::NodeClient;

/// A retry or a hedge goes to the most recently responsive of this many nodes.
const RETRY_CANDIDATE_COUNT: usize = 8;

pub(super) fn contains_node(nodes: &[Arc<Node>], node: &Arc<Node>) -> bool {
    nodes.iter().any(|other| Arc::ptr_eq(node, other))
}

pub(super) struct Pool {
    nodes: Vec<Arc<Node>>,
    next_index: usize,
    chain_height: Arc<AtomicU64>,
    submission_count: Arc<AtomicU64>,
}

impl Pool {
    /// Starts at a random node, so that short-lived clients spread over all of them.
    pub fn new(randomness: &mut Randomness) -> Self {
        let (nodes, chain_height, submission_count) = Default::default();
        Self { nodes, next_index: randomness.sample_index(1 << 16), chain_height, submission_count }
    }

    /// Keeps the connections and the health of the nodes that remain.
    pub fn replace_nodes(&mut self, clients: Vec<NodeClient>) {
        let reuse_or_create = |mut client: NodeClient| {
            let known = self.nodes.iter().find(|node| node.client.has_same_endpoint(&client));
            known.cloned().unwrap_or_else(|| {
                client.submission_count = self.submission_count.clone();
                Node::new(client, self.chain_height.clone())
            })
        };
        self.nodes = clients.into_iter().map(reuse_or_create).collect();
    }

    pub fn get_clients(&self) -> Vec<NodeClient> {
        self.nodes.iter().map(|node| node.client.clone()).collect()
    }

    pub fn get_submission_count(&self) -> u64 {
        self.submission_count.load(Ordering::Relaxed)
    }

    /// Requests no heartbeats from the only node, since its requests cannot move.
    pub fn start_monitor(&self, node: &Arc<Node>) -> Option<MonitorGuard> {
        (self.nodes.len() > 1).then(|| node.start_monitor())
    }

    pub fn has_other_node(&self, excluded: &[Arc<Node>]) -> bool {
        self.nodes.iter().any(|node| !contains_node(excluded, node))
    }

    pub fn iter_unavailable_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.iter().filter(|node| !node.is_available())
    }

    /// Returns whether a node is available, and neither `failed_node` nor `excluded`.
    pub fn has_alternative(&self, failed_node: &Arc<Node>, excluded: &[Arc<Node>]) -> bool {
        self.nodes.iter().any(|node| {
            node.is_available() && !Arc::ptr_eq(node, failed_node) && !contains_node(excluded, node)
        })
    }

    /// Returns the next node in round-robin order that satisfies `predicate`.
    fn select_next(&mut self, predicate: impl Fn(&Arc<Node>) -> bool) -> Option<Arc<Node>> {
        (0..self.nodes.len()).find_map(|_| {
            self.next_index = (self.next_index + 1) % self.nodes.len();
            Some(&self.nodes[self.next_index]).filter(|node| predicate(node)).cloned()
        })
    }

    /// Selects a node that is not `excluded`, and if possible available.
    pub fn select_any(&mut self, excluded: &[Arc<Node>]) -> Option<Arc<Node>> {
        self.select_next(|node| node.is_available() && !contains_node(excluded, node))
            .or_else(|| self.select_next(|node| !contains_node(excluded, node)))
    }

    /// Selects an available node that is not `excluded`, for a retry or a hedge. Nodes fail
    /// together, so a recent message counts for more than the absence of suspicion.
    ///
    /// An overloaded node is responsive too, so `failed_nodes` come last, and in turn.
    pub fn select_responsive(
        &mut self,
        excluded: &[&Arc<Node>],
        failed_nodes: &[Arc<Node>],
    ) -> Option<Arc<Node>> {
        let is_allowed = |node: &Arc<Node>| {
            node.is_available() && !excluded.iter().any(|other| Arc::ptr_eq(node, other))
        };
        let is_candidate =
            |node: &Arc<Node>| is_allowed(node) && !contains_node(failed_nodes, node);
        let first_index = self.next_index;
        let candidates = (0..RETRY_CANDIDATE_COUNT).map_while(|_| self.select_next(is_candidate));
        let node = candidates
            .max_by_key(|node| node.get_last_acknowledgement().max(node.get_last_heartbeat()));
        // Scanning the candidates must not take their turns at first attempts.
        self.next_index = first_index;
        node.or_else(|| self.select_next(is_allowed))
    }
}
