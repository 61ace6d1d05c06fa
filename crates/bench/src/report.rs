//! The report of a run. `docs/operators/benchmarking.md` defines its main fields.
//!
//! A `time_ms` counts from the start of the harness's clock. A figure without samples is `null`.
//!
//! An event's time is when the first of five long polls shows it. The harness keeps at most 200,000
//! transfers in flight, or 4 s of its highest rate if that is more. A transfer that it cannot send
//! within 30 s counts as unacknowledged.

use std::collections::BTreeMap;
use std::ops::Range;

use handoff_devnet::{
    EventKind, Network, Percentiles, Submission, SubmissionKind, Timeline, convert_to_ms,
};
use handoff_types::{AccountId, Epoch, Outcome, Validator, get_encoded_size};
use serde::{Deserialize, Serialize};

use crate::activation::ActivationReport;
use crate::check::Violation;
use crate::faults::FaultReport;
use crate::history::{EpochRecord, History};
use crate::latency::{Bucket, Gap, Latencies, compute_window};
use crate::scenario::{FaultAction, Scenario};
use crate::scraper::{NodeReport, Scraper};
use crate::stages::{StageReports, sum_stage_means};
use crate::upload::{DriverReport, Summary};

const REPORT_FORMAT_VERSION: u32 = 1;

#[derive(Default, Serialize)]
pub struct Report {
    pub format_version: u32,
    pub seed: u64,
    pub validators: usize,
    pub handoffs_completed: usize,
    pub committed_per_second: f64,
    pub violations: Vec<Violation>,
    /// Missed handoffs, exits of nodes, faults without effect and failures of the harness.
    pub errors: Vec<String>,
    pub unacknowledged: usize,
    /// With `retry_overloaded = false`, the valid transfers that got a 429. Only this field and
    /// `refusal_latency` count them.
    pub refused: usize,
    pub refusal_latency: Percentiles,
    pub steady_p50_ms: Option<f64>,
    pub steady_p99_ms: Option<f64>,
    pub handoff_p99_ms: Option<f64>,
    pub worst_window_p99_ms: Option<f64>,
    pub worst_window_time_ms: Option<f64>,
    pub max_commit_gap_ms: Option<f64>,
    pub max_commit_gap_time_ms: Option<f64>,
    pub max_gate_ms: Option<f64>,
    /// The terms that timed out under load, at the median node.
    pub term_timeout_count: u64,
    /// The terms that a standby took over under load, at the median node.
    pub takeover_count: u64,
    /// The submissions of each valid transfer, with hedges and retries.
    pub requests_per_transfer: Option<f64>,
    /// The size of the largest transcript.
    pub transcript_bytes: usize,
    /// The nodes' CPU time since their start.
    pub cpu_seconds: f64,
    /// The largest node's peak memory.
    pub max_rss_mib: f64,

    /// The Unix time at which every `time_ms` is 0.
    pub start_unix_ms: u64,
    pub load_start_time_ms: f64,
    pub load_seconds: f64,
    /// The nodes' CPU time under load.
    pub load_cpu_seconds: f64,
    /// The nodes' writes to files under load.
    pub load_written_bytes: u64,
    pub harness_cpu_seconds: f64,
    pub check_seconds: f64,
    pub harness_max_rss_mib: f64,
    /// The nodes' CPU time by thread name.
    pub thread_cpu_seconds: BTreeMap<String, f64>,
    /// The peer traffic of all nodes.
    pub bytes_sent: f64,
    /// The longest time from a fault's end until its nodes responded about the current epoch.
    pub max_time_to_serve_ms: Option<f64>,
    pub overall_latency: Percentiles,
    pub send_delay: Percentiles,
    pub steady_stages: StageReports,
    /// The mean latency outside the stages: HTTP, the client's round trip, and requests to failed
    /// nodes.
    pub client_mean_ms: Option<f64>,
    /// The failed submissions, by error code.
    pub failed_attempts: BTreeMap<String, u64>,
    pub rejections: BTreeMap<String, u64>,
    /// The latency of the reads of `load.read_rate`.
    pub read_latency: Percentiles,
    /// The reads that were not sent because too many were open.
    pub unsent_reads: usize,
    pub refused_reads: BTreeMap<String, u64>,
    /// The number of records of each kind that the checker has checked.
    pub checked: BTreeMap<&'static str, usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub activation: Option<ActivationReport>,
    pub handoffs: Vec<HandoffReport>,
    /// If the `incoming_stake_fraction` of stopped nodes reaches 1/3, the gate lasts until they
    /// return.
    pub faults: Vec<FaultReport>,
    pub drivers: Vec<DriverReport>,
    pub nodes: Vec<NodeReport>,
    pub leaders: Vec<LeaderReport>,
    /// The percentiles of each 100 ms.
    pub latency_series: Vec<Bucket>,
    /// Each node's `/v1/status` at the time of a failure.
    pub statuses: BTreeMap<String, handoff_api::Status>,
}

/// The node that led from `time_ms` until the next entry, as far as the status polls show.
#[derive(Serialize)]
pub struct LeaderReport {
    pub time_ms: f64,
    pub duration_ms: f64,
    pub account: AccountId,
    /// `None` if the node has been removed since.
    pub node_index: Option<usize>,
}

/// The handoff that ends `epoch`. Durations count from the freeze's commit.
#[derive(Default, Serialize, Deserialize)]
pub struct HandoffReport {
    pub epoch: Epoch,
    pub freeze_time_ms: f64,
    pub transcript_ms: f64,
    pub switch_ms: f64,
    pub gate_ms: Option<f64>,
    pub freeze_window: Percentiles,
    pub switch_window: Percentiles,
    pub longest_gap: Option<Gap>,
    pub transcript_bytes: usize,
    pub dealers: usize,
    pub validators: usize,
    pub joined: usize,
    pub left: usize,
    /// Those of the `left` validators that the freeze has suspended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended_validators: Vec<AccountId>,
    /// The share of the ten largest outgoing validators in the outgoing and in the incoming set.
    #[serde(default)]
    pub ten_largest_stake_fractions: [f64; 2],
    #[serde(default)]
    pub p99_ms: Option<f64>,
    #[serde(default)]
    /// Nodes are scraped every 5 s, so these include up to 6 s before and after the handoff.
    pub stages: StageReports,
}

impl HandoffReport {
    pub fn get_worst_p99_ms(&self) -> Option<f64> {
        find_maximum([self.freeze_window.p99_ms, self.switch_window.p99_ms])
    }

    fn describe_sets(&mut self, outgoing: &EpochRecord, incoming: &EpochRecord) {
        let is_outgoing =
            |account| outgoing.validators.iter().any(|member| member.account == account);
        self.validators = incoming.validators.len();
        self.joined =
            incoming.validators.iter().filter(|member| !is_outgoing(member.account)).count();
        self.left = outgoing.validators.len() + self.joined - self.validators;
        self.suspended_validators.clone_from(&outgoing.suspended_validators);
        self.transcript_bytes = get_encoded_size(&incoming.transcript);
        let mut largest = Vec::from_iter(outgoing.validators.iter());
        largest.sort_by_key(|member| std::cmp::Reverse(member.stake));
        largest.truncate(10);
        let is_largest =
            |member: &&Validator| largest.iter().any(|large| large.account == member.account);
        let get_stake = |member: &Validator| member.stake.0 as f64;
        self.ten_largest_stake_fractions =
            [outgoing, incoming].map(|EpochRecord { validators, .. }| {
                validators.iter().filter(is_largest).map(get_stake).sum::<f64>()
                    / validators.iter().map(get_stake).sum::<f64>()
            });
        self.dealers = incoming.transcript.get_dealers().len();
    }
}

pub fn find_maximum(values: impl IntoIterator<Item = Option<f64>>) -> Option<f64> {
    values.into_iter().flatten().reduce(f64::max)
}

fn describe_handoff(
    epoch: Epoch,
    timeline: &Timeline,
    latencies: &Latencies,
) -> Option<HandoffReport> {
    let find_event = |kind| timeline.find_event_us(epoch, kind);
    let (freeze_us, switch_us) = (find_event(EventKind::Freeze)?, find_event(EventKind::Switch)?);
    let get_delay_ms = |time_us: u64| convert_to_ms(time_us.saturating_sub(freeze_us));
    let (freeze_window, switch_window) = (compute_window(freeze_us), compute_window(switch_us));
    let report = HandoffReport {
        epoch,
        freeze_time_ms: convert_to_ms(freeze_us),
        transcript_ms: get_delay_ms(find_event(EventKind::Transcript)?),
        switch_ms: get_delay_ms(switch_us),
        gate_ms: timeline.find_signature_us(epoch).map(get_delay_ms),
        longest_gap: latencies.find_longest_gap(freeze_window.start..switch_window.end),
        freeze_window: latencies.summarize_interval(freeze_window),
        switch_window: latencies.summarize_interval(switch_window),
        ..HandoffReport::default()
    };
    Some(HandoffReport { p99_ms: report.get_worst_p99_ms(), ..report })
}

impl Report {
    pub fn new(scenario: &Scenario) -> Self {
        let Scenario { seed, validators, .. } = *scenario;
        Self { format_version: REPORT_FORMAT_VERSION, seed, validators, ..Self::default() }
    }

    /// `epochs` are those whose handoffs the scenario asks for. The windows of any other handoff
    /// under load also count towards `handoff_p99_ms`.
    pub fn add_latencies(
        &mut self,
        submissions: &[Submission],
        timeline: &Timeline,
        epochs: Range<u64>,
        load_us: Range<u64>,
        scraper: Option<&Scraper>,
    ) {
        let latencies = Latencies::new(submissions);
        let events = timeline.events.iter();
        let events =
            events.filter(|(event, _)| matches!(event.kind, EventKind::Freeze | EventKind::Switch));
        // A run that begins with an epoch offered no load through the switch before it.
        let events = events.filter(|(_, time_us)| **time_us > load_us.start);
        let windows: Vec<_> = events.map(|(_, time_us)| compute_window(*time_us)).collect();
        let steady = latencies.summarize_steady(load_us.start, &windows);
        (self.steady_p50_ms, self.steady_p99_ms) = (steady.p50_ms, steady.p99_ms);
        let worst = latencies.find_worst_window(load_us.clone());
        self.worst_window_p99_ms = worst.map(|(_, p99_ms)| p99_ms);
        self.worst_window_time_ms = worst.map(|(start_us, _)| convert_to_ms(start_us));
        self.handoff_p99_ms = find_maximum(
            windows.iter().cloned().map(|window| latencies.summarize_interval(window).p99_ms),
        );
        self.overall_latency = latencies.summarize_interval(0..u64::MAX);
        let gap = latencies.find_longest_gap(latencies.first_acknowledged_us..u64::MAX);
        self.max_commit_gap_ms = gap.map(|gap| gap.duration_ms);
        self.max_commit_gap_time_ms = gap.map(|gap| gap.time_ms);

        self.handoffs = epochs
            .map_while(|epoch| describe_handoff(Epoch(epoch), timeline, &latencies))
            .collect();
        self.handoffs_completed = self.handoffs.len();
        scraper.inspect(|scraper| self.add_stages(scraper, &windows, &latencies));
        self.max_gate_ms = find_maximum(self.handoffs.iter().map(|handoff| handoff.gate_ms));

        let busy_us = load_us.end.max(latencies.last_acknowledged_us) - load_us.start;
        self.committed_per_second =
            latencies.acknowledged_count as f64 * 1e6 / busy_us.max(1) as f64;
        self.unacknowledged = latencies.unacknowledged_count;
        let refused =
            submissions.iter().filter(|submission| submission.kind == SubmissionKind::Refused);
        self.refusal_latency = Percentiles::compute(
            refused
                .map(|submission| submission.finished_us.saturating_sub(submission.scheduled_us)),
        );
        self.refused = self.refusal_latency.count;
        self.requests_per_transfer = self.compute_requests_per_transfer(submissions);
        self.load_start_time_ms = convert_to_ms(load_us.start);
        self.load_seconds = convert_to_ms(load_us.end - load_us.start) / 1000.0;
        self.latency_series = latencies.build_series(load_us);
    }

    /// Each other submission counts as one request, so its retries make the result slightly too high.
    fn compute_requests_per_transfer(&self, submissions: &[Submission]) -> Option<f64> {
        let is_valid = |submission: &&Submission| {
            matches!(submission.kind, SubmissionKind::Transfer | SubmissionKind::Refused)
        };
        let valid_count = submissions.iter().filter(is_valid).count();
        let other_count = (submissions.len() - valid_count) as u64;
        let request_count: u64 = self.drivers.iter().map(|driver| driver.request_count).sum();
        (valid_count > 0)
            .then(|| request_count.saturating_sub(other_count) as f64 / valid_count as f64)
    }

    fn add_stages(&mut self, scraper: &Scraper, windows_us: &[Range<u64>], latencies: &Latencies) {
        let has_overlap = |left: &Range<u64>, right: &Range<u64>| {
            left.start < right.end && right.start < left.end
        };
        self.steady_stages = scraper.summarize_stages(|interval_us| {
            !windows_us.iter().any(|window_us| has_overlap(window_us, &interval_us))
        });
        for HandoffReport { freeze_time_ms, switch_ms, stages, .. } in &mut self.handoffs {
            let [freeze_us, switch_us] =
                [0.0, *switch_ms].map(|offset_ms| (1000.0 * (*freeze_time_ms + offset_ms)) as u64);
            let handoff_us = freeze_us..compute_window(switch_us).end;
            *stages =
                scraper.summarize_stages(|interval_us| has_overlap(&handoff_us, &interval_us));
        }
        let node_mean_ms = sum_stage_means(&scraper.summarize_stages(|_| true));
        self.client_mean_ms =
            node_mean_ms.map(|node_mean_ms| latencies.compute_mean_ms() - node_mean_ms);
    }

    pub fn add_driver(&mut self, Summary { driver, failed_attempts, violations, errors }: Summary) {
        for (code, count) in failed_attempts {
            *self.failed_attempts.entry(code).or_default() += count;
        }
        self.violations.extend(violations);
        self.errors.extend(errors.iter().map(|error| format!("driver {}: {error}", driver.index)));
        self.harness_cpu_seconds += driver.cpu_seconds;
        if driver.send_delay.p99_ms > self.send_delay.p99_ms {
            self.send_delay = driver.send_delay;
        }
        self.drivers.push(driver);
        self.drivers.sort_by_key(|driver| driver.index);
    }

    pub fn add_leaders(&mut self, network: &Network) {
        let nodes = network.list_nodes();
        let changes = network.leader_changes.lock();
        let ends_us = changes.iter().skip(1).map(|(time_us, _)| *time_us);
        let ends_us = ends_us.chain([network.clock.get_time_us()]);
        let describe_leader = |((time_us, account), end_us): (&(u64, _), u64)| LeaderReport {
            time_ms: convert_to_ms(*time_us),
            duration_ms: convert_to_ms(end_us.saturating_sub(*time_us)),
            account: *account,
            node_index: nodes.iter().find(|node| node.account == *account).map(|node| node.index),
        };
        self.leaders = changes.iter().zip(ends_us).map(describe_leader).collect();
        self.start_unix_ms = network.clock.convert_to_unix_ms(0);
    }

    pub fn add_history(&mut self, history: &History, log_size: u64) {
        for handoff in &mut self.handoffs {
            if let Some([outgoing, incoming, ..]) = history.epochs.get(handoff.epoch.0 as usize..) {
                handoff.describe_sets(outgoing, incoming);
            }
        }
        let transcript_sizes =
            history.epochs.iter().map(|record| get_encoded_size(&record.transcript));
        self.transcript_bytes = transcript_sizes.max().unwrap_or_default();
        let responses = || {
            history.submissions.iter().filter_map(|submission| submission.acknowledgement.as_ref())
        };
        for response in responses() {
            if let Outcome::Rejected(reason) = response.outcome {
                let code = serde_json::json!(reason).as_str().unwrap_or_default().to_owned();
                *self.rejections.entry(code).or_default() += 1;
            }
        }
        let count_kind =
            |kind| history.submissions.iter().filter(|submission| submission.kind == kind).count();
        self.checked.extend([
            ("log_entries", log_size as usize),
            ("acknowledgements", responses().count()),
            ("resubmissions", count_kind(SubmissionKind::Resubmission)),
            ("bad_signatures", count_kind(SubmissionKind::BadSignature)),
            (
                "stake_changes",
                responses()
                    .filter(|response| matches!(response.outcome, Outcome::StakeChanged { .. }))
                    .count(),
            ),
            ("epoch_reads", history.epoch_reads.iter().filter_map(|read| read.response).count()),
            (
                "balance_reads",
                history.balance_reads.iter().filter_map(|read| read.response).count(),
            ),
            ("past_epoch_reads", history.past_epochs.len()),
            ("receipts", history.receipts.len()),
            ("page_entries", history.served_leaves.len()),
            ("handoffs", history.handoffs.len()),
        ]);
    }

    pub fn is_success(&self) -> bool {
        self.violations.is_empty() && self.errors.is_empty()
    }

    pub fn print_summary(&self) {
        let format_ms =
            |value: Option<f64>| value.map_or("none".into(), |ms| format!("{ms:.0} ms"));
        println!(
            "{} validators, {} handoffs, {:.0} transfers/s, {} unacknowledged",
            self.validators,
            self.handoffs_completed,
            self.committed_per_second,
            self.unacknowledged
        );
        for (name, value) in [
            ("steady p50", self.steady_p50_ms),
            ("steady p99", self.steady_p99_ms),
            ("handoff p99", self.handoff_p99_ms),
            ("worst window p99", self.worst_window_p99_ms),
            ("longest commit gap", self.max_commit_gap_ms),
            ("longest gate", self.max_gate_ms),
            ("slowest recovery", self.max_time_to_serve_ms),
            ("send delay p99", self.send_delay.p99_ms),
        ] {
            println!("  {name:<20}{}", format_ms(value));
        }
        let Self { term_timeout_count, takeover_count, .. } = self;
        println!(
            "  {:<20}{term_timeout_count} timeouts, {takeover_count} takeovers",
            "failed terms"
        );
        if let Some(ActivationReport { p99, commit_gap, has_faults, .. }) = &self.activation {
            let note = if *has_faults { " (with faults)" } else { "" };
            println!(
                "  {:<20}{p99}{note}\n  {:<20}{commit_gap}{note}",
                "activation p99", "activation gap"
            );
        }
        if self.refused > 0 {
            println!(
                "  {:<20}{}, p99 {}",
                "refused",
                self.refused,
                format_ms(self.refusal_latency.p99_ms)
            );
        }
        if self.read_latency.count > 0 {
            let rate = self.read_latency.count as f64 / self.load_seconds.max(1e-3);
            println!("  {:<20}{rate:.0}/s, p99 {}", "reads", format_ms(self.read_latency.p99_ms));
        }
        let count_cores = |cpu_seconds: f64| cpu_seconds / self.load_seconds.max(1e-3);
        println!("  {:<20}{:.0} MiB", "largest node", self.max_rss_mib);
        println!(
            "  {:<20}{:.1} for the nodes, {:.2} for the harness",
            "cores",
            count_cores(self.load_cpu_seconds),
            count_cores(self.harness_cpu_seconds)
        );
        for FaultReport { number, action, max_lead_ms, lead_durations_ms, .. } in &self.faults {
            if max_lead_ms.is_some()
                && !matches!(action, FaultAction::Regions | FaultAction::Upgrade)
            {
                let (count, longest) = (lead_durations_ms.len(), format_ms(*max_lead_ms));
                println!(
                    "  fault {number} ({action:?}): its nodes led {count} times, at most {longest}"
                );
            }
        }
        for Violation { promise, message } in &self.violations {
            println!("violation of {promise:?}: {message}");
        }
        self.errors.iter().for_each(|error| println!("error: {error}"));
        if let Some(entry_count) = self.checked.get("log_entries").filter(|_| self.is_success()) {
            println!("P1 to P5 held over {entry_count} log entries");
        }
    }
}
