//! Runs a scenario's load, churn and reads against a network, then checks the history.
//!
//! `run` and `drive` differ only in their [`Environment`].
//!
//! The load starts when every genesis validator is ready. It ends 2 s after the last handoff, or
//! once every timed fault and burst has ended and the faulted nodes serve again. Transfers go to
//! all nodes in turn through the SDK's failover client, which is not told of faults. About 40 reads
//! a second go to random nodes, and more to faulted and recovering ones.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use handoff_devnet::{
    Clock, EventKind, Load, LoadShare, Network, Node, NodePool, Timeline, Usage, run_churn,
};
use handoff_types::Epoch;
use tokio::task::{JoinSet, block_in_place};

use crate::check::{Checker, ModelBalances, check_real_time_order};
use crate::collection::{ChainReader, read_statuses, sample_nodes};
use crate::history::{History, HistoryWriter};
use crate::latency::compute_window;
use crate::probes::Probes;
use crate::read_load::ReadLoad;
use crate::report::Report;
use crate::scenario::Scenario;
use crate::scraper::{NodeReport, Scraper};
use crate::upload::{DriverReport, RunIdentity, Summary, Upload, send_upload};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Replaces the scenario's timeout in the final reads of a run that has already failed.
const FAILED_RUN_TIMEOUT: Duration = Duration::from_secs(8);
const BYTES_PER_MIB: f64 = (1 << 20) as f64;

#[derive(clap::Args)]
pub struct OutputArguments {
    /// The JSON report to write.
    #[arg(long)]
    report: PathBuf,
    /// Also write everything that clients sent and got back, as JSON lines.
    #[arg(long)]
    history: Option<PathBuf>,
}

/// The output files, created before the run so that a bad path costs no time.
pub struct Output {
    report: File,
    history: Option<HistoryWriter>,
}

impl Output {
    pub fn create(arguments: OutputArguments) -> Result<Self> {
        let report = File::create(&arguments.report)
            .with_context(|| format!("cannot create {}", arguments.report.display()))?;
        let history = arguments.history.as_deref().map(HistoryWriter::create).transpose()?;
        Ok(Self { report, history })
    }

    pub fn write_report(mut self, report: &Report) -> Result<ExitCode> {
        let text = serde_json::to_string_pretty(report)?;
        writeln!(self.report, "{text}").context("cannot write the report")?;
        report.print_summary();
        Ok(if report.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Where the nodes run.
pub trait Environment {
    /// Applies the scenario's faults, and returns once those that end have ended.
    async fn run_faults(&self) -> Result<()> {
        Ok(())
    }

    /// When the last of the faults so far that have a `duration_ms` ends.
    fn get_fault_end_us(&self) -> u64 {
        0
    }

    fn check_health(&self) -> Result<()> {
        Ok(())
    }

    /// `None` if only the nodes' metrics tell.
    fn read_usage(&self) -> Option<Usage> {
        None
    }

    /// Waits for the records of the further drivers.
    async fn collect_uploads(&self, _run: RunIdentity) -> Vec<Result<Upload>> {
        Vec::new()
    }

    /// The indices of the nodes whose program lacks the version that the run has activated.
    fn list_outdated_indices(&self) -> Vec<usize> {
        Vec::new()
    }

    /// The nodes that must serve at the end of the run.
    async fn list_running_nodes(&self) -> Vec<Arc<Node>>;
}

pub struct Driver<'a> {
    scenario: &'a Scenario,
    network: Arc<Network>,
    pub probes: Arc<Probes>,
    /// The epoch that the scenario calls 0.
    first_epoch: Epoch,
    share: LoadShare,
}

pub fn print_progress(clock: Clock, message: impl std::fmt::Display) {
    eprintln!("{:8.3} s  {message}", clock.get_time_us() as f64 / 1e6);
}

fn read_own_usage() -> Usage {
    Usage::read_process(std::process::id()).unwrap_or_default()
}

impl<'a> Driver<'a> {
    pub fn new(
        scenario: &'a Scenario,
        network: Arc<Network>,
        first_epoch: Epoch,
        share: LoadShare,
    ) -> Result<Self> {
        let load = Arc::new(Load::new(network.clone(), scenario.load.clone(), share)?);
        Ok(Self {
            scenario,
            probes: Arc::new(Probes::new(network.clone(), load)),
            network,
            first_epoch,
            share,
        })
    }

    fn list_epochs(&self) -> Range<u64> {
        self.first_epoch.0..self.first_epoch.0 + self.scenario.handoffs
    }

    fn identify_run(&self) -> RunIdentity {
        RunIdentity {
            genesis_hash: self.network.genesis.compute_hash(),
            first_epoch: self.first_epoch,
            handoff_count: self.scenario.handoffs,
            driver_count: self.share.count,
            rate: self.scenario.load.rate,
        }
    }

    /// `start_usage` is this process's from the start of the load.
    fn summarize_load(&self, start_usage: &Usage) -> Summary {
        let driver = DriverReport {
            index: self.share.index,
            submissions: self.network.submissions.lock().len(),
            request_count: self.network.get_submission_count(),
            cpu_seconds: read_own_usage().cpu_seconds - start_usage.cpu_seconds,
            send_delay: self.probes.load.summarize_send_delays(),
            clock_error_ms: 0,
        };
        Summary {
            driver,
            failed_attempts: self.network.failed_attempts.lock().clone(),
            ..Summary::default()
        }
    }

    /// Returns at the end of the last handoff's window, or fails when a handoff is missed.
    async fn wait_for_handoffs(&self, environment: &impl Environment) -> Result<()> {
        let (network, clock) = (&self.network, self.network.clock);
        let mut switch_us = 0;
        for epoch in self.list_epochs().map(Epoch) {
            let due_us = network.predict_freeze_us(epoch).await;
            let timeout = self.scenario.get_timeout();
            let get_deadline_us =
                || due_us.max(environment.get_fault_end_us()) + timeout.as_micros() as u64;
            let find_times = |timeline: &Timeline| {
                let find_event = |kind| timeline.find_event_us(epoch, kind);
                Some((
                    find_event(EventKind::Freeze)?,
                    find_event(EventKind::Switch)?,
                    timeline.find_signature_us(epoch)?,
                ))
            };
            loop {
                tokio::select! {
                    (freeze_us, time_us, signature_us) = network.wait_for_timeline(find_times) => {
                        switch_us = time_us;
                        let gate_ms = signature_us.saturating_sub(freeze_us) / 1000;
                        break print_progress(clock, format_args!("epoch {} started; gate {gate_ms} ms", epoch.next()));
                    }
                    () = clock.sleep_until(get_deadline_us()) => {}
                }
                if clock.get_time_us() >= get_deadline_us() {
                    let last_event = network.timeline.borrow().get_last_event();
                    bail!(
                        "missed handoff: the key of epoch {} has not signed {timeout:?} after the \
                         freeze was due; the last event was {last_event:?}",
                        epoch.next()
                    );
                }
            }
        }
        clock.sleep_until(compute_window(switch_us).end).await;
        Ok(())
    }

    /// Returns the interval in which load was offered, once every transfer has been resolved or
    /// the run has failed. `churn` runs meanwhile.
    async fn run_load(
        &self,
        environment: &impl Environment,
        churn: impl Future<Output = Result<()>>,
        errors: &mut Vec<String>,
    ) -> Range<u64> {
        let clock = self.network.clock;
        let start_us = clock.get_time_us();
        print_progress(clock, "starting the load");
        let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel();
        let schedule = async {
            tokio::try_join!(self.wait_for_handoffs(environment), environment.run_faults())?;
            stop_sender.send(()).ok();
            Ok(())
        };
        let load = self.probes.load.run_load(self.first_epoch, async { _ = stop_receiver.await });
        let find_failure = async {
            loop {
                tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
                if let Err(error) = environment.check_health() {
                    return error;
                }
            }
        };
        let result: Result<_> = tokio::select! {
            result = async { tokio::try_join!(load, schedule) } => result.map(|(load_us, ())| load_us),
            Err(error) = churn => Err(error),
            error = find_failure => Err(error),
        };
        result.unwrap_or_else(|error| {
            print_progress(clock, format_args!("the run failed: {error:#}"));
            errors.push(format!("{error:#}"));
            start_us..clock.get_time_us()
        })
    }

    /// Offers a further driver's share of the load, and uploads its records to the first driver at
    /// `address`. The report covers only this share, and is not checked against the log.
    pub async fn run_share(&self, environment: &impl Environment, address: &str) -> Report {
        let (network, start_usage) = (&self.network, read_own_usage());
        let mut report = Report::new(self.scenario);
        let load_us = self.run_load(environment, std::future::pending(), &mut report.errors).await;
        let mut summary = self.summarize_load(&start_usage);
        let submissions = std::mem::take(&mut *network.submissions.lock());
        let history = History { submissions, ..History::default() };
        summary.violations = check_real_time_order(&history);
        report.add_driver(summary.clone());
        summary.errors = report.errors.clone();
        print_progress(
            network.clock,
            format_args!("uploading {} records", history.submissions.len()),
        );
        let result =
            send_upload(address, network.clock, self.identify_run(), summary, &history.submissions);
        report
            .errors
            .extend(result.err().map(|error| format!("cannot upload to {address}: {error:#}")));
        let timeline = network.timeline.borrow().clone();
        report.add_latencies(&history.submissions, &timeline, self.list_epochs(), load_us, None);
        report.harness_max_rss_mib = read_own_usage().max_rss_bytes as f64 / BYTES_PER_MIB;
        report
    }

    pub async fn run_scenario(
        &self,
        environment: &impl Environment,
        pool: Arc<impl NodePool>,
        output: &mut Output,
    ) -> Report {
        let (network, clock) = (&self.network, self.network.clock);
        let mut report = Report::new(self.scenario);
        let scraper = Arc::new(Scraper::new(network.clone()));
        scraper.scrape_nodes(Duration::ZERO).await;
        let mut background = JoinSet::new();
        background.spawn(scraper.clone().run_scrapes());
        background.spawn(self.probes.clone().run_random_reads());

        let (start_usage, own_start_usage) = (environment.read_usage(), read_own_usage());
        let churn = run_churn(network.clone(), pool, self.scenario.churn, self.list_epochs());
        let read_load = ReadLoad::new(self.probes.clone());
        let read_threads = read_load.start_threads(self.scenario.load.read_rate);
        let load_us = self.run_load(environment, churn, &mut report.errors).await;
        report
            .errors
            .extend(read_threads.err().map(|error| format!("cannot send reads: {error:#}")));
        report.read_latency = read_load.summarize_latencies();
        report.unsent_reads = read_load.get_unsent_count();
        background.shutdown().await;
        report.add_driver(self.summarize_load(&own_start_usage));
        let usage = environment.read_usage().zip(start_usage);
        scraper.scrape_nodes(Duration::ZERO).await;
        add_usage(&mut report, &scraper, usage);

        report.add_leaders(network);
        for result in environment.collect_uploads(self.identify_run()).await {
            match result {
                Ok(Upload { summary, submissions }) => {
                    report.add_driver(summary);
                    network.submissions.lock().extend(submissions);
                }
                Err(error) => report.errors.push(format!("{error:#}")),
            }
        }

        print_progress(clock, "waiting for every running node to serve");
        let timeout =
            if report.is_success() { self.scenario.get_timeout() } else { FAILED_RUN_TIMEOUT };
        let (nodes, late_names) =
            sample_nodes(&self.probes, environment.list_running_nodes().await, timeout).await;
        report.checked.insert("serving_nodes", nodes.len());
        if !late_names.is_empty() {
            report.errors.push(format!("not serving after {timeout:?}: {}", late_names.join(", ")));
        }
        if !report.is_success() {
            report.statuses = read_statuses(&network.list_nodes()).await;
        }
        let check_start = Instant::now();
        let timeline = network.timeline.borrow().clone();
        let mut history = std::mem::take(&mut *self.probes.history.lock());
        history.submissions = std::mem::take(&mut *network.submissions.lock());
        history.checkpoints =
            timeline.first_checkpoints.values().map(|(_, signed)| signed.clone()).collect();
        history.outdated_node_indices = environment.list_outdated_indices();
        // A slow upgrade extends the run until its activation.
        let Range { start, end } = self.list_epochs();
        let activation_end = timeline.find_activation().map_or(0, |(epoch, _)| epoch.0);
        report.add_latencies(
            &history.submissions,
            &timeline,
            start..end.max(activation_end),
            load_us,
            Some(&scraper),
        );
        report.refused_reads = self.probes.refusals.lock().clone();
        let check = async {
            self.check_history(&ChainReader::new(&nodes, timeout)?, history, output, &mut report)
                .await
        };
        if let Err(error) = check.await.context("the history was not checked") {
            report.errors.push(format!("{error:#}"));
        }
        report.check_seconds = check_start.elapsed().as_secs_f64();
        report.harness_max_rss_mib = read_own_usage().max_rss_bytes as f64 / BYTES_PER_MIB;
        report
    }

    async fn check_history(
        &self,
        reader: &ChainReader,
        mut history: History,
        output: &mut Output,
        report: &mut Report,
    ) -> Result<()> {
        let genesis = &self.network.genesis;
        let log_size = reader.read_chain(&mut history).await?;
        print_progress(self.network.clock, format_args!("checking {log_size} log entries"));
        report.add_history(&history, log_size);
        if let Some(writer) = &mut output.history {
            writer.write_history(genesis, &history)?;
        }
        let spec = self.scenario.build_network_spec()?;
        let balances = block_in_place(|| ModelBalances::new(spec.iter_balances()));
        ensure!(
            balances.opening_hash == genesis.spec.balances_hash,
            "the opening balances differ from the genesis"
        );
        let mut checker = Checker::new(genesis, balances, &history);
        let check_page = |entries: &[_]| {
            checker.check_entries(entries);
            output.history.as_mut().map_or(Ok(()), |writer| writer.write_entries(entries))
        };
        reader.stream_log(log_size, check_page).await?;
        report.violations.extend(checker.finish_check());
        let has_acknowledgement =
            history.submissions.iter().any(|submission| submission.acknowledgement.is_some());
        if has_acknowledgement && history.receipts.is_empty() {
            report.errors.push("no node served a receipt".into());
        }
        Ok(())
    }
}

/// The median ignores the nodes that were stopped for a part of the run.
fn find_median(nodes: &[NodeReport], get_count: fn(&NodeReport) -> f64) -> u64 {
    let mut counts: Vec<_> = nodes.iter().map(|node| get_count(node) as u64).collect();
    counts.sort_unstable();
    counts.get(counts.len() / 2).copied().unwrap_or_default()
}

/// `usage` holds the readings from the end and the start of the load.
fn add_usage(report: &mut Report, scraper: &Scraper, usage: Option<(Usage, Usage)>) {
    report.nodes = scraper.list_reports();
    report.term_timeout_count = find_median(&report.nodes, |node| node.term_timeout_count);
    report.takeover_count = find_median(&report.nodes, |node| node.takeover_count);
    report.bytes_sent = report.nodes.iter().map(|node| node.bytes_sent).sum();
    if let Some((mut usage, start_usage)) = usage {
        report.cpu_seconds = usage.cpu_seconds;
        report.max_rss_mib = usage.max_rss_bytes as f64 / BYTES_PER_MIB;
        usage.subtract_usage(&start_usage);
        report.load_written_bytes = usage.written_bytes;
        (report.load_cpu_seconds, report.thread_cpu_seconds) =
            (usage.cpu_seconds, usage.thread_cpu_seconds);
    } else {
        report.cpu_seconds = report.nodes.iter().map(|node| node.cpu_seconds).sum();
        report.load_cpu_seconds = report.cpu_seconds;
        report.max_rss_mib = report.nodes.iter().map(|node| node.max_rss_mib).fold(0.0, f64::max);
    }
}
