//! Probes: transfers and reads whose latency is measured at the node that they were sent to.
//!
//! Outside a study, a probe never moves to another node, so it shows what the clients of one honest
//! node see. If the node refuses a transfer, the probe submits it again and its latency includes the
//! retries.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use handoff_engine::Resolution;
use handoff_types::{Transaction, TransactionId, VerifiedTransaction};

use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::violation::require;
use crate::{NodeIndex, Simulation, Violation};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const READ_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Percentiles {
    pub sample_count: usize,
    pub p50: Duration,
    pub p99: Duration,
    pub max: Duration,
}

impl Percentiles {
    pub(crate) fn from_samples(mut samples: Vec<Duration>) -> Self {
        samples.sort_unstable();
        let sample_count = samples.len();
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let rank = (sample_count * percent).div_ceil(100);
            samples.get(rank.saturating_sub(1)).copied().unwrap_or_default()
        });
        Self { sample_count, p50, p99, max }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99, max] = [self.p50, self.p99, self.max].map(|time| time.as_millis());
        write!(formatter, "p50 {p50} ms, p99 {p99} ms, max {max} ms of {}", self.sample_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LatencySummary {
    pub transfers: Percentiles,
    pub reads: Percentiles,
    /// The longest time in which no node executed a new block.
    pub longest_commit_gap: Duration,
    /// How often a node refused a transfer or gave it up.
    pub refusal_count: usize,
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { transfers, reads, longest_commit_gap, refusal_count } = self;
        write!(
            formatter,
            "transfers: {transfers}; reads: {reads}; longest commit gap {} ms; {refusal_count} refusals",
            longest_commit_gap.as_millis()
        )
    }
}

struct PendingTransfer {
    transaction: VerifiedTransaction,
    node: NodeIndex,
    sent_at: Duration,
    retry_at: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Probes {
    /// The nodes that receive new probes. They must keep running until the measurement ends.
    nodes: Vec<NodeIndex>,
    /// Whether a refused transfer is submitted to a random node next, as the SDKs do.
    pub has_failover: bool,
    interval: Duration,
    /// Whether an [`Event::Probe`] is scheduled.
    is_active: bool,
    next_read_at: Duration,
    transfers: BTreeMap<TransactionId, PendingTransfer>,
    /// The time of each read, by node and read id.
    reads: BTreeMap<(NodeIndex, u64), Duration>,
    /// From the submission to the response of each transfer, in the order of the responses.
    pub resolved_transfers: Vec<Range<Duration>>,
    read_latencies: Vec<Duration>,
    refusal_count: usize,
    last_commit_at: Duration,
    longest_commit_gap: Duration,
}

impl Probes {
    pub fn record_commit(&mut self, now: Duration) {
        self.longest_commit_gap = self.longest_commit_gap.max(now - self.last_commit_at);
        self.last_commit_at = now;
    }

    pub fn record_resolution(
        &mut self,
        node: NodeIndex,
        id: TransactionId,
        resolution: Resolution,
        now: Duration,
    ) {
        let Some(transfer) = self.transfers.get_mut(&id).filter(|transfer| transfer.node == node)
        else {
            return;
        };
        if matches!(resolution, Resolution::Committed { .. } | Resolution::Duplicate { .. }) {
            tracing::debug!(?now, node, latency = ?(now - transfer.sent_at), "a probe committed");
            self.resolved_transfers.push(transfer.sent_at..now);
            self.transfers.remove(&id);
        } else {
            self.refusal_count += 1;
            transfer.retry_at = Some(now + RETRY_INTERVAL);
        }
    }

    pub fn record_response(&mut self, node: NodeIndex, last_read_id: u64, now: Duration) {
        let completed = self.reads.extract_if((node, 0)..=(node, last_read_id), |_, _| true);
        self.read_latencies.extend(completed.map(|(_, sent_at)| now - sent_at));
    }
}

impl Simulation {
    /// Sends a transfer to one of `nodes` every `interval` on average, and a read every 100 ms.
    pub fn start_probes(&mut self, nodes: &[NodeIndex], interval: Duration) {
        if !self.probes.is_active {
            self.schedule_event(Duration::ZERO, Event::Probe);
        }
        let (nodes, last_commit_at) = (nodes.to_vec(), self.now);
        self.probes =
            Probes { nodes, interval, last_commit_at, is_active: true, ..Probes::default() };
    }

    /// Excludes `nodes` from the measurement, because they are about to fail.
    pub fn cancel_probes(&mut self, nodes: &[NodeIndex]) {
        self.probes.nodes.retain(|node| !nodes.contains(node));
        self.probes.transfers.retain(|_, transfer| !nodes.contains(&transfer.node));
        self.probes.reads.retain(|(node, _), _| !nodes.contains(node));
    }

    /// Submits the transfers that wait at `nodes` to other nodes, and excludes `nodes` from then on.
    pub(crate) fn move_probes(&mut self, nodes: &[NodeIndex]) {
        self.probes.nodes.retain(|node| !nodes.contains(node));
        for transfer in self.probes.transfers.values_mut() {
            if nodes.contains(&transfer.node)
                && let Some(other_node) = self.randomness.sample_item(&self.probes.nodes)
            {
                (transfer.node, transfer.retry_at) = (other_node, Some(self.now));
            }
        }
        self.cancel_probes(nodes);
    }

    /// Lists the transactions that probes and other clients wait for.
    pub(crate) fn list_pending_transactions(&self) -> Vec<Transaction> {
        let probes = self.probes.transfers.values().map(|transfer| &transfer.transaction);
        let others = self.clients.unresolved.values().map(|(transaction, _)| transaction);
        probes.chain(others).map(|transaction| transaction.get_transaction().clone()).collect()
    }

    pub(crate) fn send_probe(&mut self) {
        let now = self.now;
        if let Some(node) = self.randomness.sample_item(&self.probes.nodes) {
            let transaction = self.sign_valid_transfer();
            let transfer = PendingTransfer { transaction, node, sent_at: now, retry_at: Some(now) };
            self.probes.transfers.insert(transfer.transaction.get_id(), transfer);
            if now >= self.probes.next_read_at
                && let Some(read_id) = self.send_read(node)
            {
                self.probes.next_read_at = now + READ_INTERVAL;
                self.probes.reads.insert((node, read_id), now);
            }
        }
        let take_due = |transfer: &mut PendingTransfer| {
            transfer.retry_at.take_if(|retry_at| *retry_at <= now)?;
            if self.probes.has_failover && transfer.sent_at < now {
                let other_node = self.randomness.sample_item(&self.probes.nodes);
                transfer.node = other_node.unwrap_or(transfer.node);
            }
            Some((transfer.node, transfer.transaction.clone()))
        };
        let due: Vec<_> = self.probes.transfers.values_mut().filter_map(take_due).collect();
        for (node, transaction) in due {
            self.submit_transactions(node, vec![transaction]);
        }
        self.probes.is_active = !self.probes.nodes.is_empty() || !self.probes.transfers.is_empty();
        if self.probes.is_active {
            let delay = self.randomness.sample_duration(2 * self.probes.interval);
            self.schedule_event(delay, Event::Probe);
        }
    }

    /// Sends no more probes, and requires that each one was served within `max_latency`.
    pub fn finish_probes(&mut self, max_latency: Duration) -> Result<LatencySummary, Violation> {
        self.probes.nodes.clear();
        self.run_while(max_latency, |simulation| {
            !simulation.probes.transfers.is_empty() || !simulation.probes.reads.is_empty()
        })?;
        let (now, probes) = (self.now, &mut self.probes);
        probes.record_commit(now);
        let (transfers, reads) =
            (std::mem::take(&mut probes.transfers), std::mem::take(&mut probes.reads));
        let outstanding_count = transfers.len() + reads.len();
        probes.resolved_transfers.extend(transfers.values().map(|transfer| transfer.sent_at..now));
        let latencies = probes.resolved_transfers.iter().map(|span| span.end - span.start);
        probes.read_latencies.extend(reads.values().map(|sent_at| now - *sent_at));
        let summary = LatencySummary {
            transfers: Percentiles::from_samples(latencies.collect()),
            reads: Percentiles::from_samples(std::mem::take(&mut probes.read_latencies)),
            longest_commit_gap: probes.longest_commit_gap,
            refusal_count: probes.refusal_count,
        };
        require!(
            outstanding_count == 0 && summary.transfers.max.max(summary.reads.max) <= max_latency,
            BoundedLatency,
            "at {now:?}: expected every response within {max_latency:?}, found {outstanding_count} \
             unresolved; {summary}\n{}",
            self.describe_nodes()
        );
        Ok(summary)
    }

    /// Probes `nodes` for `duration`, and requires each response within `max_latency`.
    pub fn check_latency(
        &mut self,
        nodes: &[NodeIndex],
        duration: Duration,
        max_latency: Duration,
    ) -> Result<LatencySummary, Violation> {
        self.start_probes(nodes, READ_INTERVAL);
        self.run_for(duration)?;
        self.finish_probes(max_latency)
    }
}
