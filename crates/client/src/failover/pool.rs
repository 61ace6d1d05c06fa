//! The nodes that a client may use. An unavailable node gets no transactions while another is available.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use handoff_types::Randomness;

use super::health::{Node, RequestGuard};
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
    pub fn start_request(&self, node: &Arc<Node>, transaction_count: usize) -> RequestGuard {
        node.start_request(transaction_count, self.nodes.len() > 1)
    }

    /// Returns false if [`Pool::select_any`] would return a node without capacity.
    pub fn has_capacity(&self, excluded: &[Arc<Node>]) -> bool {
        let iter_nodes = || self.nodes.iter().filter(|node| !contains_node(excluded, node));
        let has_available_node = iter_nodes().any(|node| node.is_available());
        let mut candidates =
            iter_nodes().filter(|node| node.is_available() || !has_available_node).peekable();
        candidates.peek().is_none() || candidates.any(|node| node.has_capacity())
    }

    pub fn has_available_node(&self) -> bool {
        self.nodes.iter().any(|node| node.is_available())
    }

    pub fn request_probes(&self) {
        self.nodes.iter().for_each(|node| node.request_probe());
    }

    pub fn has_other_node(&self, excluded: &[Arc<Node>]) -> bool {
        self.nodes.iter().any(|node| !contains_node(excluded, node))
    }

    /// Yields the nodes that are unavailable or have no capacity.
    pub fn iter_unusable_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.iter().filter(|node| !(node.is_available() && node.has_capacity()))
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

    pub fn is_slow(&self, node: &Node) -> bool {
        node.progress.is_slow(self.nodes.iter().map(|other| &other.progress))
    }

    pub fn is_lagging(&self, node: &Node) -> bool {
        node.progress.is_lagging(self.nodes.iter().map(|other| &other.progress))
    }

    /// Returns whichever of the next two results of [`Pool::select_next_fast`] has less in flight. A
    /// leader serves the nodes in turn, so that one responds sooner under a backlog.
    pub fn select_fast(&mut self, predicate: impl Fn(&Arc<Node>) -> bool) -> Option<Arc<Node>> {
        let count_in_flight =
            |node: &Arc<Node>| node.update_window(|window| window.get_in_flight_count());
        let first = self.select_next_fast(&predicate)?;
        let first_index = self.next_index;
        let second = (count_in_flight(&first) > 0).then(|| self.select_next_fast(&predicate));
        self.next_index = first_index;
        [first].into_iter().chain(second.flatten()).min_by_key(count_in_flight)
    }

    /// Returns the next node that satisfies `predicate`, is available, has capacity and is not slow.
    fn select_next_fast(&mut self, predicate: impl Fn(&Arc<Node>) -> bool) -> Option<Arc<Node>> {
        (0..self.nodes.len()).find_map(|_| {
            self.next_index = (self.next_index + 1) % self.nodes.len();
            let node = &self.nodes[self.next_index];
            if !(node.is_available() && predicate(node) && node.has_capacity()) {
                return None;
            }
            if self.is_slow(node) {
                node.record_avoidance();
                return None;
            }
            Some(node.clone())
        })
    }

    /// Selects a node that is not `excluded`. It prefers available ones, then those with capacity, and
    /// then those that are not slow.
    pub fn select_any(&mut self, excluded: &[Arc<Node>]) -> Option<Arc<Node>> {
        if let Some(node) = self.select_fast(|node| !contains_node(excluded, node)) {
            return Some(node);
        }
        let preferences: [fn(&Node) -> bool; 4] = [
            |node| node.is_available() && node.has_capacity(),
            Node::is_available,
            Node::has_capacity,
            |_| true,
        ];
        preferences.into_iter().find_map(|is_preferred| {
            self.select_next(|node| !contains_node(excluded, node) && is_preferred(node))
        })
    }

    /// Like [`Pool::select_any`], and prefers a node that is not among `failed_nodes`.
    pub fn select_untried(
        &mut self,
        excluded: &[Arc<Node>],
        failed_nodes: &[Arc<Node>],
    ) -> Option<Arc<Node>> {
        let is_untried = |node: &Arc<Node>| !contains_node(failed_nodes, node);
        self.select_fast(is_untried)
            .or_else(|| {
                self.select_next(|node| {
                    node.is_available() && is_untried(node) && node.has_capacity()
                })
            })
            .or_else(|| self.select_any(excluded))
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
        let is_candidate = |node: &Arc<Node>| {
            is_allowed(node) && !contains_node(failed_nodes, node) && node.has_capacity()
        };
        let first_index = self.next_index;
        let candidates = (0..RETRY_CANDIDATE_COUNT).map_while(|_| self.select_next(is_candidate));
        let node = Vec::from_iter(candidates).into_iter().max_by_key(|node| {
            (!self.is_slow(node), node.get_last_acknowledgement().max(node.get_last_heartbeat()))
        });
        // Scanning the candidates must not take their turns at first attempts.
        self.next_index = first_index;
        node.or_else(|| self.select_next(is_allowed))
    }
}

#[cfg(test)]
mod tests {
    use handoff_api::Heartbeat;
    use tokio::time::{Duration, advance};

    use super::*;

    /// No request is sent to its nodes.
    fn create_pool() -> Pool {
        let create_client = |index| NodeClient::new(&format!("http://node{index}.invalid"));
        let mut pool = Pool::new(&mut Randomness::from_seed(1));
        pool.replace_nodes((0..4).flat_map(create_client).collect());
        pool
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_with_timely_heartbeats_take_turns() {
        let (mut pool, interval_ms) = (create_pool(), 20);
        let first_index = pool.next_index;
        for height in 1..=40 {
            let (uptime_ms, forwarding_ms) = (height * interval_ms, Some(0));
            let heartbeat = Heartbeat { uptime_ms, height, interval_ms, forwarding_ms, lag_ms: 0 };
            pool.nodes.iter().for_each(|node| node.record_heartbeat(heartbeat));
            let node = pool.select_any(&[]).expect("the pool has nodes");
            let expected_index = (first_index + height as usize) % pool.nodes.len();
            assert!(Arc::ptr_eq(&node, &pool.nodes[expected_index]), "at height {height}");
            advance(Duration::from_millis(interval_ms)).await;
        }
    }

    #[test]
    fn a_node_with_a_long_queue_gets_nothing_until_the_others_have_as_much() {
        let mut pool = create_pool();
        let busy_node = pool.nodes[0].clone();
        let mut guards = vec![busy_node.start_request(1000, false)];
        for _ in 0..27 {
            let node = pool.select_any(&[]).expect("the pool has nodes");
            assert!(!Arc::ptr_eq(&node, &busy_node), "after {} requests", guards.len());
            guards.push(node.start_request(100, false));
        }
    }
}
