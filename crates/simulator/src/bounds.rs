//! Checks the bounds on delay and work while generative adversaries and insolvent clients act on an
//! otherwise healthy network. Memory and the safety properties are checked after every step.

use std::time::Duration;

use handoff_consensus::ConsensusMessage;
use handoff_crypto::VerificationWork;
use handoff_types::{Epoch, Randomness, Term};

use crate::sampler::Sampler;
use crate::violation::require;
use crate::{Fault, NodeIndex, Simulation, Verdict, Violation};

/// The limit allows for a few Byzantine leaders in a row, each of which costs up to two seconds.
pub(crate) const MAX_BYZANTINE_LATENCY: Duration = Duration::from_secs(10);
/// A leader that gets nothing committed is replaced within this time, even if its blocks are full.
const MAX_TERM_STALL: Duration = Duration::from_secs(5);
/// One validator, or all other peers together, may cost a node this much. Each rate is about a
/// tenth of a core.
pub const MAX_PEER_WORK_PER_SECOND: WorkLimit =
    WorkLimit { signature_count: 5000, pairing_count: 300 };
/// This is about 25 ms of each kind.
pub const MAX_REPLICA_STEP_WORK: WorkLimit = WorkLimit { signature_count: 1000, pairing_count: 80 };
/// Apart from their blocks, the honest peers of a campaign's network cost a node less than this.
const HONEST_WORK_PER_SECOND: WorkLimit = WorkLimit { signature_count: 1000, pairing_count: 200 };
/// What a node may keep once the adversaries have stopped. It has capacity for recent full blocks.
const MAX_RESIDUAL_BYTES: usize = 32 << 20;

const START_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// The run lasts this long after the last stall.
const MIN_ACTIVE_DURATION: Duration = Duration::from_millis(700);
const MAX_ACTIVE_DURATION: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
pub struct WorkLimit {
    pub signature_count: u64,
    pub pairing_count: u64,
}

impl WorkLimit {
    pub fn allows_work(self, work: VerificationWork) -> bool {
        work.signature_count <= self.signature_count && work.pairing_count <= self.pairing_count
    }
}

impl Simulation {
    /// Whether any other node takes `node` for its leader.
    pub(crate) fn is_followed(&self, node: NodeIndex) -> bool {
        let others = (0..self.nodes.len()).filter(|other| *other != node);
        others.filter_map(|other| self.get_status(other)).any(|status| {
            let members = status.view.get_validators().get_members();
            let leader = status.leader.and_then(|index| members.get(usize::from(index)));
            leader.is_some_and(|leader| leader.account == self.get_account(node))
        })
    }

    /// Whether an honest leader has handed `first_term` or a later one over to `node`. A status
    /// changes with a commit, so [`Self::is_followed`] misses a successor that gets none.
    fn has_received_handover(&self, node: NodeIndex, first_term: (Epoch, Term)) -> bool {
        self.checker.handover_terms.get(&self.get_account(node)) >= Some(&first_term)
    }

    /// Waits, without clients, until every node is current.
    pub(crate) fn wait_until_current(&mut self) -> Result<(), Violation> {
        self.clients.is_stopped = true;
        self.run_until(START_TIMEOUT, |simulation| {
            (0..simulation.nodes.len())
                .all(|node| simulation.get_status(node).is_some_and(|status| status.is_current))
        })
    }

    /// Causes a takeover or a timeout, and returns as the next leader begins. Waiting for the end of
    /// a default term would take most of a seed's CPU time.
    pub(crate) fn replace_leader(&mut self, randomness: &mut Randomness) -> Result<(), Violation> {
        let Some(leader) = self.find_leader() else { return Ok(()) };
        if randomness.sample_chance(50) {
            self.inject_fault(&[leader], Fault::Pause, START_TIMEOUT)?;
        } else {
            self.set_filter(|packet| match packet.content.get_consensus_message() {
                Some(ConsensusMessage::Vote(_) | ConsensusMessage::PartialAggregate(_)) => {
                    Verdict::Drop
                }
                _ => Verdict::Deliver,
            });
        }
        self.run_while(MAX_TERM_STALL, |simulation| {
            simulation.find_leader().is_none_or(|successor| successor == leader)
        })?;
        self.heal_faults()
    }

    /// Whether every node has voted in the current term. One that resumed late has abandoned it.
    pub(crate) fn are_all_nodes_voting(&self) -> bool {
        let epoch = self.get_model().get_epoch();
        let term = self.checker.get_current_term(epoch);
        let mut histories = self.nodes.iter().flat_map(|node| &node.signing);
        histories.all(|history| history.get_last_voted_round(epoch).get_term() >= term)
    }

    fn count_timeouts(&self) -> u64 {
        let statuses = (0..self.nodes.len()).filter_map(|node| self.get_status(node));
        statuses.map(|status| status.timeout_count).max().unwrap_or(0)
    }

    /// Runs for `min_duration`, and then until blocks commit without a stall.
    fn run_until_steady(&mut self, min_duration: Duration) -> Result<(), Violation> {
        let get_progress = |simulation: &Self| {
            let model = simulation.get_model();
            (model.get_height(), simulation.checker.get_current_term(model.get_epoch()))
        };
        let (mut ends_at, deadline) = (self.now + min_duration, self.now + MAX_ACTIVE_DURATION);
        while self.now < ends_at.min(deadline) {
            let (progress, waiting_since) = (get_progress(self), self.now);
            let is_stalled =
                self.run_while(MAX_TERM_STALL, |simulation| get_progress(simulation) == progress)?;
            require!(
                !is_stalled,
                BoundedLatency,
                "at {:?}: term {} has had no commit for {MAX_TERM_STALL:?}\n{}",
                self.now,
                progress.1,
                self.describe_nodes()
            );
            if self.now - waiting_since > 2 * PROBE_INTERVAL {
                ends_at = ends_at.max(self.now + MIN_ACTIVE_DURATION);
            }
        }
        Ok(())
    }

    /// Requires that the clients of the honest nodes get their responses in time and at a bounded cost.
    /// If the network `is_settled`, no term may time out unless an adversary has led.
    pub(crate) fn check_bounds(
        &mut self,
        byzantine_nodes: &[NodeIndex],
        is_settled: bool,
        randomness: &mut Randomness,
    ) -> Result<(), Violation> {
        let honest_nodes = self.list_honest_nodes();
        honest_nodes.iter().for_each(|node| _ = self.take_usage(*node));
        let (started_at, initial_timeout_count) = (self.now, self.count_timeouts());
        let initial_block_count = self.checker.blocks.len();
        let epoch = self.get_model().get_epoch();
        let first_term = (epoch, self.checker.get_current_term(epoch));
        // On an idle chain, no overdue transfer or read replaces a leader.
        let is_idle = !byzantine_nodes.is_empty() && randomness.sample_chance(40);
        self.clients.is_stopped = is_idle;
        self.start_probes(if is_idle { &[] } else { &honest_nodes }, PROBE_INTERVAL);
        self.run_until_steady(randomness.sample_choice([1, 1, 4]) * MIN_ACTIVE_DURATION)?;
        let first_summary = self.finish_probes(MAX_BYZANTINE_LATENCY)?;
        let last_summary =
            self.check_latency(&honest_nodes, PROBE_INTERVAL, MAX_BYZANTINE_LATENCY)?;
        let commit_gap = first_summary.longest_commit_gap.max(last_summary.longest_commit_gap);
        require!(
            commit_gap <= MAX_BYZANTINE_LATENCY,
            BoundedLatency,
            "expected a commit every {MAX_BYZANTINE_LATENCY:?}, found a gap of {commit_gap:?}\n{}",
            self.describe_nodes()
        );
        self.recovery_times.insert("a commit beside generative adversaries", commit_gap);
        let timeout_count = self.count_timeouts() - initial_timeout_count;
        // Only a generative adversary records whether it has led.
        require!(
            timeout_count == 0
                || !is_settled
                || byzantine_nodes.iter().any(|node| {
                    self.has_generator_led(*node) != Some(false)
                        || self.has_received_handover(*node, first_term)
                }),
            BoundedLatency,
            "expected no timeout under honest leaders, found {timeout_count}"
        );
        let block_count = self.checker.blocks.len() - initial_block_count;
        let (duration, peer_count) = (self.now - started_at, byzantine_nodes.len() as u64);
        honest_nodes
            .iter()
            .try_for_each(|node| self.check_work(*node, (duration, block_count), peer_count))?;
        self.inject_fault(byzantine_nodes, Fault::Kill, START_TIMEOUT)?;
        honest_nodes.iter().try_for_each(|node| self.check_memory_release(*node))
    }

    fn check_memory_release(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let get_retained_bytes = |simulation: &Self| {
            simulation.nodes[node]
                .process
                .as_ref()
                .map_or(0, |process| process.meter.memory.get_retained_bytes())
        };
        let is_retained = self.run_while(MAX_BYZANTINE_LATENCY, |simulation| {
            get_retained_bytes(simulation) > MAX_RESIDUAL_BYTES
        })?;
        require!(
            !is_retained,
            BoundedMemory,
            "node {node}: expected at most {MAX_RESIDUAL_BYTES} retained bytes after the adversaries \
             have stopped, found {}",
            get_retained_bytes(self)
        );
        Ok(())
    }

    fn check_work(
        &mut self,
        node: NodeIndex,
        (duration, block_count): (Duration, usize),
        byzantine_count: u64,
    ) -> Result<(), Violation> {
        let Some(usage) = self.take_usage(node) else { return Ok(()) };
        let (work, step_work) = (usage.work, usage.peak_replica_step_work);
        require!(
            MAX_REPLICA_STEP_WORK.allows_work(step_work),
            BoundedWork,
            "node {node}: expected at most {MAX_REPLICA_STEP_WORK:?} in a step, found {step_work:?}"
        );
        let seconds = duration.as_secs() + 1;
        let compute_limit = |get_count: fn(WorkLimit) -> u64| {
            let peer_rate = byzantine_count * get_count(MAX_PEER_WORK_PER_SECOND);
            seconds * (get_count(HONEST_WORK_PER_SECOND) + peer_rate)
        };
        // A leader may fill the blocks that get votes.
        let payloads = self.checker.blocks.values().map(|block| &block.payload);
        let transaction_count: usize = payloads.map(|payload| payload.transactions.len()).sum();
        // An aggregator may verify a sum after each vote of either kind.
        let vote_pairing_count = 4 * self.nodes.len() * block_count;
        let limit = WorkLimit {
            signature_count: compute_limit(|work| work.signature_count) + transaction_count as u64,
            pairing_count: compute_limit(|work| work.pairing_count) + vote_pairing_count as u64,
        };
        require!(
            limit.allows_work(work),
            BoundedWork,
            "node {node}: expected at most {limit:?} in {duration:?}, found {work:?}"
        );
        Ok(())
    }
}
