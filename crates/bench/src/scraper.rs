//! CPU, memory, traffic, view changes and stage timings of each node, accumulated from its `/metrics`.
//!
//! What a node uses between its last scrape and a crash is not counted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_devnet::{Network, Node};
use parking_lot::Mutex;
use serde::Serialize;

use crate::stages::{StageHistograms, StageReports};

const SCRAPE_INTERVAL: Duration = Duration::from_secs(5);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const SECOND_US: u64 = 1_000_000;
const CPU_SECONDS: &str = "process_cpu_seconds_total";
const SENT_BYTES: &str = "handoff_peer_sent_bytes_total";
const RECEIVED_BYTES: &str = "handoff_peer_received_bytes_total";
const TIMEOUTS: &str = "handoff_round_timeouts_total";
const TAKEOVERS: &str = "handoff_takeovers_total";
const RSS_BYTES: [&str; 2] =
    ["process_resident_memory_bytes", "process_peak_resident_memory_bytes"];

/// One node's totals since its first scrape.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeReport {
    pub name: String,
    /// From the first scrape to the last.
    pub seconds: f64,
    pub cpu_seconds: f64,
    pub bytes_sent: f64,
    pub bytes_received: f64,
    pub max_rss_mib: f64,
    pub term_timeout_count: f64,
    pub takeover_count: f64,
    /// The time and the counters of the last scrape.
    #[serde(skip)]
    previous: Option<(u64, [f64; 5], StageHistograms)>,
}

/// Sums the samples of a metric over all of its labels.
fn sum_samples(text: &str, name: &str) -> f64 {
    let samples = text.lines().filter_map(|line| line.strip_prefix(name));
    let samples = samples.filter(|rest| rest.starts_with([' ', '{']));
    samples.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

impl NodeReport {
    /// Returns the time of the previous scrape, and the stage timings since then.
    fn add_scrape(&mut self, time_us: u64, text: &str) -> Option<(u64, StageHistograms)> {
        let rss_mib = RSS_BYTES.map(|name| sum_samples(text, name) / f64::from(1 << 20));
        self.max_rss_mib = rss_mib.into_iter().fold(self.max_rss_mib, f64::max);
        let totals = [
            (CPU_SECONDS, &mut self.cpu_seconds),
            (SENT_BYTES, &mut self.bytes_sent),
            (RECEIVED_BYTES, &mut self.bytes_received),
            (TIMEOUTS, &mut self.term_timeout_count),
            (TAKEOVERS, &mut self.takeover_count),
        ];
        let counters = totals.each_ref().map(|(name, _)| sum_samples(text, name));
        let mut stages = StageHistograms::parse_metrics(text);
        let (previous_us, previous, previous_stages) =
            self.previous.replace((time_us, counters, stages.clone()))?;
        let has_restarted = counters.iter().zip(previous).any(|(now, before)| *now < before);
        let previous_factor = if has_restarted { 0.0 } else { -1.0 };
        for (index, (_, total)) in totals.into_iter().enumerate() {
            *total += counters[index] + previous_factor * previous[index];
        }
        stages.add_scaled(&previous_stages, previous_factor);
        self.seconds += time_us.saturating_sub(previous_us) as f64 / 1e6;
        Some((previous_us, stages))
    }
}

pub struct Scraper {
    network: Arc<Network>,
    nodes: Mutex<BTreeMap<usize, NodeReport>>,
    /// What all nodes recorded between two scrapes, by the second of each scrape.
    stages: Mutex<BTreeMap<[u64; 2], StageHistograms>>,
}

impl Scraper {
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, nodes: Mutex::default(), stages: Mutex::default() }
    }

    async fn scrape_node(&self, node: &Node) {
        if let Ok(text) = node.client.with_timeout(SCRAPE_TIMEOUT).get_metrics().await {
            let create_report = || NodeReport { name: node.name.clone(), ..NodeReport::default() };
            let mut nodes = self.nodes.lock();
            let report = nodes.entry(node.index).or_insert_with(create_report);
            let time_us = self.network.clock.get_time_us();
            if let Some((previous_us, stages)) = report.add_scrape(time_us, &text) {
                let seconds = [previous_us, time_us].map(|time_us| time_us / SECOND_US);
                self.stages.lock().entry(seconds).or_default().add_scaled(&stages, 1.0);
            }
        }
    }

    /// Scrapes every node once, at times spread evenly over `duration`.
    pub async fn scrape_nodes(&self, duration: Duration) {
        let nodes = self.network.list_nodes();
        let scrape = async |(node, index): (&Arc<Node>, u32)| {
            tokio::time::sleep(duration * index / nodes.len() as u32).await;
            self.scrape_node(node).await;
        };
        futures_util::future::join_all(nodes.iter().zip(1..).map(scrape)).await;
    }

    /// Runs until it is dropped.
    pub async fn run_scrapes(self: Arc<Self>) {
        loop {
            self.scrape_nodes(SCRAPE_INTERVAL).await;
        }
    }

    /// Summarizes the intervals between two scrapes that `is_included` accepts.
    pub fn summarize_stages(&self, is_included: impl Fn(Range<u64>) -> bool) -> StageReports {
        let mut sum = StageHistograms::default();
        for ([start, end], stages) in self.stages.lock().iter() {
            if is_included(start * SECOND_US..(end + 1) * SECOND_US) {
                sum.add_scaled(stages, 1.0);
            }
        }
        sum.summarize_stages()
    }

    pub fn list_reports(&self) -> Vec<NodeReport> {
        self.nodes.lock().values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_across_labels_and_restarts() {
        let mut report = NodeReport::default();
        for (time_us, value) in [(0, 10), (1_000_000, 15), (2_000_000, 2)] {
            let text = format!(
                "{SENT_BYTES}{{c=\"a\"}} {value}\n{SENT_BYTES}{{c=\"b\"}} {value}\n{SENT_BYTES}_x 99"
            );
            report.add_scrape(time_us, &text);
        }
        assert_eq!((report.bytes_sent, report.seconds), (14.0, 2.0));
    }
}
