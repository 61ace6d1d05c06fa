//! The stages of a transfer's latency, from the nodes' histograms.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const METRIC_PREFIX: &str = "handoff_transfer_stage_seconds_";
/// Other nodes measure these stages, and `forwarding` includes them.
const FORWARDING_PARTS: [&str; 2] = ["gateway", "queue"];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    pub count: u64,
    pub mean_ms: f64,
    /// The upper bound of the bucket that holds the p99. It is `None` above the last bound.
    pub p99_bound_ms: Option<f64>,
}

pub type StageReports = BTreeMap<String, StageReport>;

/// Returns the mean latency inside a node, or `None` if the nodes export no stages.
pub fn sum_stage_means(stages: &StageReports) -> Option<f64> {
    let stages = stages.iter().filter(|(name, _)| !FORWARDING_PARTS.contains(&name.as_str()));
    stages.map(|(_, stage)| stage.mean_ms).reduce(|sum_ms, mean_ms| sum_ms + mean_ms)
}

#[derive(Clone, Debug, Default)]
struct Histogram {
    sum_seconds: f64,
    count: f64,
    /// By the upper bound of the bucket in microseconds.
    cumulative_counts: BTreeMap<u64, f64>,
}

/// A histogram for each stage's name.
#[derive(Clone, Debug, Default)]
pub struct StageHistograms(BTreeMap<String, Histogram>);

fn find_label<'a>(sample: &'a str, name: &str) -> Option<&'a str> {
    let mut labels = sample.split(['{', ',', '}']);
    labels.find_map(|label| label.strip_prefix(name)?.strip_prefix("=\"")?.strip_suffix('"'))
}

impl StageHistograms {
    pub fn parse_metrics(text: &str) -> Self {
        let mut histograms = Self::default();
        for sample in text.lines().filter_map(|line| line.strip_prefix(METRIC_PREFIX)) {
            histograms.add_sample(sample);
        }
        histograms
    }

    fn add_sample(&mut self, sample: &str) -> Option<()> {
        let value = sample.rsplit(' ').next()?.parse().ok()?;
        let histogram = self.0.entry(find_label(sample, "stage")?.into()).or_default();
        match sample.split('{').next()? {
            "sum" => histogram.sum_seconds = value,
            "count" => histogram.count = value,
            _ => {
                let bound = find_label(sample, "le").filter(|bound| *bound != "+Inf")?;
                let bound_us = (bound.parse::<f64>().ok()? * 1e6).round() as u64;
                histogram.cumulative_counts.insert(bound_us, value);
            }
        }
        Some(())
    }

    /// Adds `factor` times each value of `other`.
    pub fn add_scaled(&mut self, other: &Self, factor: f64) {
        for (stage, addend) in &other.0 {
            let histogram = self.0.entry(stage.clone()).or_default();
            histogram.sum_seconds += factor * addend.sum_seconds;
            histogram.count += factor * addend.count;
            for (bound_us, count) in &addend.cumulative_counts {
                *histogram.cumulative_counts.entry(*bound_us).or_default() += factor * count;
            }
        }
    }

    pub fn summarize_stages(self) -> StageReports {
        let summarize_stage = |(stage, Histogram { sum_seconds, count, cumulative_counts })| {
            let p99 = cumulative_counts.into_iter().find(|(_, total)| *total >= 0.99 * count);
            let p99_bound_ms = p99.map(|(bound_us, _)| bound_us as f64 / 1000.0);
            let mean_ms = 1000.0 * sum_seconds / count;
            (count > 0.0)
                .then_some((stage, StageReport { count: count as u64, mean_ms, p99_bound_ms }))
        };
        self.0.into_iter().filter_map(summarize_stage).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_difference_of_two_scrapes_has_the_mean_and_the_p99_of_their_interval() {
        let parse_scrape = |sum, fast_count, count| {
            StageHistograms::parse_metrics(&format!(
                "{METRIC_PREFIX}sum{{stage=\"sync\"}} {sum}\n\
                 {METRIC_PREFIX}count{{stage=\"sync\"}} {count}\n\
                 {METRIC_PREFIX}bucket{{le=\"0.002\",stage=\"sync\"}} {fast_count}\n\
                 {METRIC_PREFIX}bucket{{le=\"0.5\",stage=\"sync\"}} {count}\n\
                 {METRIC_PREFIX}bucket{{le=\"+Inf\",stage=\"sync\"}} {count}\n"
            ))
        };
        let mut histograms = parse_scrape(1.5, 1000, 1002);
        histograms.add_scaled(&parse_scrape(1.0, 1000, 1000), -1.0);
        let expected = StageReport { count: 2, mean_ms: 250.0, p99_bound_ms: Some(500.0) };
        assert_eq!(histograms.summarize_stages(), [("sync".into(), expected)].into());
    }
}
